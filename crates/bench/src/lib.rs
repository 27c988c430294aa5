//! An NBD client and a load generator that verifies every read.

pub mod client;
pub mod cores;
pub mod histogram;
pub mod images;
pub mod load;
pub mod local_cluster;
pub mod rack_outage;
pub mod replication_probe;
pub mod report;
pub mod scrape;
pub mod sector;
pub mod usage;
pub mod verified_volume;
pub mod verifier;
