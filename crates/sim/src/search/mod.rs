//! An exhaustive search over the production coordinator and node, on three replicas.
//!
//! It explores every order of message deliveries, client requests and faults within `Bounds`. The
//! oracle checks each transition, and each state without messages in transit must be recoverable.
//! States are compared by a 128-bit hash.

mod memory_store;
mod state;

use std::{
    collections::HashSet,
    hash::{Hash, Hasher},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use rayon::prelude::*;
use twox_hash::XxHash3_128;

use self::state::{Backups, State, Transition};
use crate::{
    trace::Trace,
    violation::{CheckResult, Violation, catch_panic},
};

const SHARD_COUNT: usize = 256;
const STACK_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Start {
    /// The first owner is about to create generation 1.
    Created,
    /// An owner has acknowledged one write on three members.
    #[default]
    Healthy,
    /// The third replica missed that write. Its owner has just reconnected to it.
    OneBehind,
    /// It has since been resynced, and the owner has just proposed the generation that adds it.
    Joining,
}

/// How often each event may occur in one execution. Messages are not limited.
#[derive(Clone, Copy, Debug, Default, Hash, clap::Args)]
pub struct Bounds {
    #[arg(long, value_enum, default_value_t)]
    pub start: Start,
    /// The volume starts with a majority quorum.
    #[arg(long)]
    pub majority: bool,
    #[arg(long, default_value_t)]
    pub quorum_switches: u8,
    #[arg(long, default_value_t)]
    pub writes: u8,
    #[arg(long, default_value_t)]
    pub reads: u8,
    #[arg(long, default_value_t, value_parser = clap::value_parser!(u8).range(..=2))]
    pub takeovers: u8,
    /// Takeovers whose former owners have crashed, which need far fewer states.
    #[arg(long, default_value_t, value_parser = clap::value_parser!(u8).range(..=1))]
    pub crashes: u8,
    #[arg(long, default_value_t, value_parser = clap::value_parser!(u8).range(..=1))]
    pub promotions: u8,
    #[arg(long, default_value_t)]
    pub releases: u8,
    #[arg(long, default_value_t)]
    pub restarts: u8,
    #[arg(long, default_value_t)]
    pub wipes: u8,
    #[arg(long, default_value_t)]
    pub rollbacks: u8,
    /// The record returns to that of the start state, and its owners keep running.
    #[arg(long, default_value_t, value_parser = clap::value_parser!(u8).range(..=1))]
    pub restores: u8,
    /// All owners crash, the record is restored, and a rebuild replaces it.
    #[arg(long, default_value_t, value_parser = clap::value_parser!(u8).range(..=1))]
    pub rebuilds: u8,
    #[arg(long, default_value_t)]
    pub link_failures: u8,
    #[arg(long, default_value_t)]
    pub metadata_timeouts: u8,
    /// Any other reply arrives in one step with its request, which can be delayed without limit.
    #[arg(long, default_value_t)]
    pub delayed_replies: u8,
    /// Expiries of all timers of one owner: ejection, takeover, retry and reconnection.
    #[arg(long, default_value_t)]
    pub timeouts: u8,
}

#[derive(Debug, PartialEq)]
pub struct SearchCounts {
    pub state_count: usize,
    pub recovery_count: u64,
    /// The recovery checks that started beyond the documented limit.
    pub documented_limit_count: u64,
}

#[derive(Debug)]
pub struct Counterexample {
    pub violation: Violation,
    pub trace: String,
}

/// Collects the hashed bytes, because hashing them at once is faster than streaming small fields.
struct ByteCollector(Vec<u8>);

impl Hasher for ByteCollector {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    fn finish(&self) -> u64 {
        XxHash3_128::oneshot(&self.0) as u64
    }
}

/// A violation, and the transitions that lead to it, last first.
type Failure = (Violation, Vec<Transition>);

struct Search {
    backups: Backups,
    visited: Vec<Mutex<HashSet<u128>>>,
    recovery_count: AtomicU64,
    documented_limit_count: AtomicU64,
}

impl Search {
    fn mark_visited(&self, state: &State) -> bool {
        let mut collector = ByteCollector(Vec::with_capacity(64 << 10));
        state.hash(&mut collector);
        let fingerprint = XxHash3_128::oneshot(&collector.0);
        let shard = &self.visited[fingerprint as usize % SHARD_COUNT];
        shard.lock().expect("insertion does not panic").insert(fingerprint)
    }

    fn explore_state(&self, state: &State) -> Result<(), Failure> {
        if state.cluster.network.iterate_channels().next().is_none() {
            self.recovery_count.fetch_add(1, Ordering::Relaxed);
            let has_reached_limit = state.cluster.get_oracle(0).has_reached_limit();
            self.documented_limit_count.fetch_add(has_reached_limit.into(), Ordering::Relaxed);
            catch_panic(|| state.clone().check_recovery(&Trace::default()))
                .map_err(|violation| (violation, Vec::new()))?;
        }
        state.list_transitions().into_par_iter().try_for_each(|transition| {
            let mut next = Box::new(state.clone());
            let result = match catch_panic(|| {
                next.apply_transition(transition, &self.backups, &Trace::default())
            }) {
                Ok(()) if self.mark_visited(&next) => self.explore_state(&next),
                Ok(()) => Ok(()),
                Err(violation) => Err((violation, Vec::new())),
            };
            result.map_err(|(violation, mut path)| {
                path.push(transition);
                (violation, path)
            })
        })
    }
}

fn replay_path(
    mut state: State,
    backups: &Backups,
    path: &[Transition],
    trace: &Trace,
) -> CheckResult {
    path.iter()
        .rev()
        .try_for_each(|&transition| state.apply_transition(transition, backups, trace))?;
    state.check_recovery(trace)
}

/// Explores every state within `bounds`, on all cores.
pub fn run_search(bounds: Bounds) -> Result<SearchCounts, Counterexample> {
    let (start, backups) = catch_panic(|| State::create(bounds))
        .map_err(|violation| Counterexample { violation, trace: "in the start state\n".into() })?;
    let search = Search {
        backups,
        visited: (0..SHARD_COUNT).map(|_| Mutex::default()).collect(),
        recovery_count: AtomicU64::new(0),
        documented_limit_count: AtomicU64::new(0),
    };
    let pool = rayon::ThreadPoolBuilder::new().stack_size(STACK_BYTES).build();
    if let Err((violation, path)) =
        pool.expect("threads can start").install(|| search.explore_state(&start))
    {
        let trace = Trace::new();
        let replayed = catch_panic(|| replay_path(start, &search.backups, &path, &trace));
        assert_eq!(replayed, Err(violation.clone()), "the search must be deterministic");
        return Err(Counterexample { violation, trace: trace.take_text() });
    }
    let shards = search.visited.into_iter();
    Ok(SearchCounts {
        state_count: shards.map(|shard| shard.into_inner().map_or(0, |set| set.len())).sum(),
        recovery_count: search.recovery_count.into_inner(),
        documented_limit_count: search.documented_limit_count.into_inner(),
    })
}
