//! Tests of the storage engine against a reference model, on simulated and real disks.

mod backends;
mod capacity;
mod crashes;
mod damage;
mod model;
mod space;
mod workload;
