//! Tests against real processes. Each test starts its own cluster through `harness`.

mod access;
mod bad_input;
mod clients;
mod crashes;
mod field_scenarios;
pub mod harness;
mod inspection;
mod interface;
mod migration;
mod monitoring;
mod raw_nbd;
mod rejoin;
mod rolling_restart;
mod status;
mod volumes;
mod volumes_transfer;
