//! The protocol of one storage node: sessions, resync and pacing, over a `Store`.

mod interface;

pub use interface::*;
