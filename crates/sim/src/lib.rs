//! A deterministic simulator and an exhaustive checker for the production protocol and storage.
//!
//! - `cluster` joins the production state machines, and `oracle` checks their every step.
//! - `simulation` adds time, disks and faults, and `swarm` drives it from a seed.
//! - `search` explores every interleaving within small bounds.
//! - `attachments` runs the gateways' decisions on which client may use a volume.

pub mod attachments;
pub mod cluster;
pub mod content;
mod descriptions;
pub mod naming;
pub mod observed_store;
pub mod oracle;
mod rebuild;
pub mod search;
pub mod simulation;
pub mod swarm;
pub mod trace;
pub mod violation;
pub mod witnesses;
