//! An NBD client and a load generator that verifies every read.

pub mod client;
