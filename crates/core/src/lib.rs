//! The replication protocol, as state machines that consume events and emit actions.
//!
//! This crate has no I/O, clock, threads or global randomness. Time is a `Duration` since an
//! arbitrary origin, supplied by the caller. The daemons and the simulator drive the same code.

pub mod attachment;
pub mod bitmap;
pub mod block;
pub mod classification;
pub mod clones;
pub mod continuity;
pub mod coordinator;
pub mod counter;
pub mod digest;
pub mod discarded_writes;
pub mod ended_owner;
pub mod forks;
pub mod format;
pub mod health;
pub mod id;
pub mod index_set;
pub mod labels;
pub mod latency_counts;
pub mod lineage;
pub mod lost_blocks;
pub mod message;
pub mod metadata_trust;
pub mod node;
pub mod proof;
pub mod rebuild;
pub mod record;
pub mod replica;
pub mod resync_latencies;
pub mod saved_acked_position;
pub mod settings;
pub mod snapshot;
pub mod store;
pub mod waiver;
pub mod witness;
