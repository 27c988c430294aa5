//! Tests of the storage engine against a reference model, on simulated and real disks.

mod backends;
mod bitmaps;
mod capacity;
mod checkpoint_delays;
mod conformance;
mod crashes;
mod damage;
mod installs;
mod migration;
mod model;
mod pacing;
mod page_cache;
mod punches;
mod read_errors;
mod released_direct;
mod space;
mod tables;
mod unverified_tables;
mod workload;
