//! The controller's decisions, as functions of a `View` and a time. They perform no I/O.
//!
//! A pass over the fleet costs at most a logarithmic factor more than its number of replicas.

pub mod assessment;
pub mod choice;
pub mod clones;
pub mod collection;
pub mod daemons;
mod evacuation;
#[cfg(test)]
mod fixture;
pub mod garbage;
mod guidance;
pub mod lineage;
mod losses;
pub mod maintenance;
mod move_budget;
pub mod move_meter;
mod observations;
pub mod outages;
pub mod ownership;
pub mod placement;
pub mod planner;
mod prediction;
pub mod reachability;
pub mod rebalance;
pub mod rebuild_names;
pub mod rebuild_plan;
#[cfg(test)]
mod rebuild_tests;
pub mod recovery;
mod remedies;
pub mod repair;
pub mod resync_meter;
pub mod reverts;
#[cfg(test)]
mod scale_tests;
pub mod settings;
pub mod slowness;
pub mod space;
#[cfg(test)]
mod space_tests;
mod stalled_resyncs;
pub mod status;
pub mod summary;
pub mod targets;
mod verification;
pub mod view;
mod wait_causes;
pub mod wait_status;
