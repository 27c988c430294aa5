//! An NBD client and a load generator that verifies every read.

pub mod client;
pub mod histogram;
pub mod load;
pub mod report;
mod sector;
pub mod verified_volume;
pub mod verifier;
