//! Tests against real processes. Each test starts its own cluster through `harness`.

mod crashes;
pub mod harness;
