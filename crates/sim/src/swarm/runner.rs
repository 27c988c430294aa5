//! The entry points of seeded runs: one seed, a subset of its disruptions, or many seeds.

use std::{fmt, ops::Range, sync::Mutex};

use clap::{Args, ValueEnum};
use rayon::prelude::*;

use super::{
    Focus, Outcome, Run,
    schedule::{Entry, Schedule, minimize_list},
};
use crate::{
    simulation::Coverage,
    trace::Trace,
    violation::{Check, Violation, catch_panic},
};

/// The options that determine a run, together with its seed.
#[derive(Args, Clone, Copy, Debug, Default)]
pub struct Workload {
    /// The faults that the seeds concentrate on.
    #[arg(long = "profile", value_name = "PROFILE", value_enum, default_value_t)]
    pub focus: Focus,
    /// Also creates, reads and deletes snapshots.
    #[arg(long = "snapshots")]
    pub has_snapshots: bool,
    /// Makes the volumes clones.
    #[arg(long = "clones")]
    pub has_clones: bool,
}

impl Workload {
    /// Returns each profile without snapshots, then each one with them, and then the same for clones.
    pub fn iterate_all() -> impl Iterator<Item = Self> {
        let features = [(false, false), (true, false), (false, true), (true, true)];
        features.into_iter().flat_map(|(has_snapshots, has_clones)| {
            Focus::value_variants().iter().map(move |&focus| Self {
                focus,
                has_snapshots,
                has_clones,
            })
        })
    }

    /// Runs `seed`, writing to `trace`. The result depends on nothing else.
    pub fn run_seed(self, seed: u64, trace: Trace) -> (Outcome, Coverage) {
        let mut run = Run::new(seed, self, trace);
        (run.execute_to_end(), run.simulation.coverage)
    }

    /// Runs `seed`, and returns the disruptions up to its end or its violation.
    pub fn list_disruptions(self, seed: u64) -> (Outcome, Vec<Entry>) {
        let mut run = Run::new(seed, self, Trace::default());
        (run.execute_to_end(), run.schedule.executed)
    }

    /// Runs `seed` with only `entries`, a subset of its `list_disruptions`.
    pub fn replay_disruptions(self, seed: u64, entries: &[Entry], trace: Trace) -> Outcome {
        let mut run = Run::new(seed, self, trace);
        run.schedule = Schedule::from_entries(entries);
        run.execute_to_end()
    }

    /// Returns a minimal subset of the disruptions of `seed` that fails with the same signature,
    /// or `None` if the seed passes.
    pub fn minimize_disruptions(self, seed: u64) -> Option<Vec<Entry>> {
        let (Outcome::Failed(violation), entries) = self.list_disruptions(seed) else {
            return None;
        };
        Some(minimize_list(entries, |entries| {
            matches!(self.replay_disruptions(seed, entries, Trace::default()),
                Outcome::Failed(other) if other.get_signature() == violation.get_signature())
        }))
    }

    /// Returns the generated settings of `seed` that most often decide whether a rule applies.
    pub fn describe_settings(self, seed: u64) -> String {
        let cluster = Run::new(seed, self, Trace::default()).simulation.cluster;
        let volumes = (0..cluster.get_volume_count()).map(|volume| {
            let record = cluster.get_record(volume);
            format!(
                " v{volume}: min_write_replicas={} write_quorum={:?}",
                record.specification.min_write_replicas, record.specification.write_quorum
            )
        });
        format!("node_count={}{}", cluster.get_node_count(), String::from_iter(volumes))
    }

    /// Runs the disruptions of `seed` while messages are mutated, up to the first violation. The
    /// promises are void then, so only a panic is a failure.
    pub fn fuzz_messages(self, seed: u64, trace: Trace) -> (Outcome, Coverage) {
        let mut run = Run::new(seed, self, trace);
        run.simulation.mutation_percent = 2;
        let outcome = match catch_panic(|| run.inject_disruptions()) {
            Err(violation) if violation.check == Check::Panic => Outcome::Failed(violation),
            _ => Outcome::DocumentedLimit,
        };
        (outcome, run.simulation.coverage)
    }
}

/// Formats the command-line options.
impl fmt::Display for Workload {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let snapshots = if self.has_snapshots { " --snapshots" } else { "" };
        let clones = if self.has_clones { " --clones" } else { "" };
        write!(formatter, "--profile {}{snapshots}{clones}", self.focus)
    }
}

/// Runs `seed` in the general profile, with snapshots.
pub fn run_snapshot_seed(seed: u64, trace: Trace) -> (Outcome, Coverage) {
    Workload { has_snapshots: true, ..Workload::default() }.run_seed(seed, trace)
}

/// Runs `seeds` on all cores, until `max_failure_count` of them have failed. The failures are
/// sorted by seed.
pub fn run_seeds(
    run_seed: impl Fn(u64, Trace) -> (Outcome, Coverage) + Sync,
    seeds: Range<u64>,
    max_failure_count: usize,
) -> (Vec<(u64, Violation)>, Coverage) {
    let results = Mutex::new((Vec::new(), Coverage::default()));
    seeds.par_bridge().any(|seed| {
        let (outcome, coverage) = run_seed(seed, Trace::default());
        let (failures, total) = &mut *results.lock().expect("merging does not panic");
        total.merge_counts(&coverage);
        if let Outcome::Failed(violation) = outcome {
            failures.push((seed, violation));
        }
        failures.len() >= max_failure_count
    });
    let (mut failures, coverage) = results.into_inner().expect("merging does not panic");
    failures.sort_by_key(|&(seed, _)| seed);
    (failures, coverage)
}
