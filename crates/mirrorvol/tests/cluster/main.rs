//! Tests against real processes. Each test starts its own cluster through `harness`.

mod access;
mod bad_input;
mod clients;
mod crashes;
pub mod harness;
mod inspection;
mod interface;
mod migration;
mod raw_nbd;
mod volumes;
mod volumes_transfer;
