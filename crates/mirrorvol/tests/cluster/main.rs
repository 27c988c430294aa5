//! Tests against real processes. Each test starts its own cluster through `harness`.

mod access;
mod bad_input;
mod clients;
mod corruption;
mod crashes;
mod disk_faults;
mod divergence;
mod etcd_usage;
mod field_scenarios;
mod fleet;
mod formats;
pub mod harness;
mod inspection;
mod interface;
mod metadata_loss;
mod migration;
mod monitoring;
mod moves;
mod old_disks;
mod raw_nbd;
mod rejoin;
mod repair;
mod rolling_restart;
mod status;
mod takeover;
mod volumes;
mod volumes_transfer;
