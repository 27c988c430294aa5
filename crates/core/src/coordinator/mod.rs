//! The owner of one volume: takeover, generation changes, ordered I/O and resync control.

mod interface;

pub use interface::*;
