//! Random faults and operator commands.

use std::ops::Range;

use mirrorvol_sim::{
    simulation::Coverage,
    swarm::{FIRST_QUEUE_SEED, Focus, Outcome, Workload, run_seeds},
    trace::Trace,
};

const SEED_COUNT: u64 = 4000;
const FOCUSED_SEED_COUNT: u64 = 400;
const QUEUE_SEED_COUNT: u64 = 40;
const PRINTED_LINE_COUNT: usize = 200;
/// These are built to erase every trace of a write, which is the documented limit.
const ERASING_DISRUPTIONS: [&str; 2] = ["injected: RollBackMembers", "injected: RestoreMetadata"];

/// If the seeds stop reaching one of these, the checks no longer cover it.
const EXPECTED_STATES: &[&str] = &[
    "commit: after its timeout or its owner's end",
    "commit: forced",
    "controller: deleted volume collected",
    "controller: drain",
    "controller: rebalancing move",
    "controller: replacement",
    "controller: surplus replica deleted",
    "controller: urgent replacement",
    "corruption: repaired",
    "disk: confirmed write lost",
    "ejection: disk failed",
    "ejection: disk full",
    "ejection: lag",
    "metadata: lost",
    "metadata: rebuilt",
    "metadata: restored unnoticed",
    "node: backpressure ended",
    "node: raw images checked",
    "node: recovery interrupted",
    "open: damaged replica",
    "open: interrupted resync",
    "open: prepared generation",
    "owner: volume deleted",
    "request: resent",
    "resolve: history discarded",
    "resync: by bitmap, audited",
    "resync: failed",
    "resync: with lost blocks",
    "service: with one faulty node",
    "service: with two faulty nodes",
    "takeover: unacknowledged writes loaded",
    "verdict: diverged, not an ancestor",
    "verdict: diverged, resync before a promotion",
    "verdict: diverged, writes past the fork",
];

fn trace_seed(workload: Workload, seed: u64) -> String {
    let trace = Trace::new();
    workload.run_seed(seed, trace.clone());
    trace.take_text()
}

/// Panics with the end of a failed seed's trace.
fn check_seeds(workload: Workload, seeds: Range<u64>) -> Coverage {
    let run_seed = |seed, trace| {
        let (outcome, mut coverage) = workload.run_seed(seed, trace);
        if ERASING_DISRUPTIONS.iter().all(|state| coverage.get_count(state) == 0) {
            coverage.count_state(match outcome {
                Outcome::Converged => "other disruptions: converged",
                _ => "other disruptions: not converged",
            });
        }
        (outcome, coverage)
    };
    let (failures, coverage) = run_seeds(run_seed, seeds, 1);
    if let Some((seed, violation)) = failures.first() {
        let text = trace_seed(workload, *seed);
        let lines: Vec<_> = text.lines().collect();
        println!("{}", lines[lines.len().saturating_sub(PRINTED_LINE_COUNT)..].join("\n"));
        panic!(
            "seed {seed}: {violation}. `mirrorvol-sim trace {seed} {workload}` prints the trace"
        );
    }
    coverage
}

#[test]
fn promises_hold_and_volumes_converge() {
    let coverage = check_seeds(Workload::default(), 0..SEED_COUNT);
    for state in EXPECTED_STATES {
        assert!(coverage.get_count(state) > 0, "no seed reached {state:?}");
    }
    // A documented limit counts as a failure to converge, unless a disruption aimed at it.
    let converged_count = coverage.get_count("other disruptions: converged");
    let other_count = coverage.get_count("other disruptions: not converged");
    assert!(converged_count > other_count * 99, "{other_count} runs beside {converged_count}");
    let limit_count = coverage.get_count("outcome: documented limit");
    assert!(limit_count < SEED_COUNT / 100, "limit_count={limit_count}");
    assert!(coverage.get_count("outcome: converged") + limit_count > SEED_COUNT * 99 / 100);
}

#[test]
fn promises_hold_in_each_focused_profile() {
    let (mut total_converged_count, mut total_count) = (0, 0);
    let is_focused = |workload: &Workload| workload.focus != Focus::General && !workload.has_clones;
    for workload in Workload::iterate_all().filter(is_focused) {
        let seed_count =
            if workload.has_snapshots { FOCUSED_SEED_COUNT / 4 } else { FOCUSED_SEED_COUNT };
        let converged_count = check_seeds(workload, 0..seed_count).get_count("outcome: converged");
        assert!(converged_count > seed_count * 9 / 10, "{workload}: {converged_count} converged");
        total_converged_count += converged_count;
        total_count += seed_count;
    }
    assert!(total_converged_count > total_count * 98 / 100, "{total_converged_count} converged");
}

#[test]
fn promises_hold_for_clones() {
    let mut coverage = Coverage::default();
    for workload in Workload::iterate_all().filter(|workload| workload.has_clones) {
        let seed_count = if workload.focus == Focus::General { 400 } else { 50 };
        coverage.merge_counts(&check_seeds(workload, 0..seed_count));
    }
    for state in ["parent failed", "parent read for a guest", "parent read for the copy"] {
        assert!(
            coverage.get_count(&format!("clone: {state}")) > 1000,
            "too few seeds reach {state:?}"
        );
    }
}

#[test]
fn promises_hold_with_the_nodes_queues_in_every_mode() {
    let (mut converged_count, mut total_count) = (0, 0);
    for workload in Workload::iterate_all().filter(|workload| workload.focus != Focus::Queues) {
        let seeds = FIRST_QUEUE_SEED..FIRST_QUEUE_SEED + QUEUE_SEED_COUNT;
        converged_count += check_seeds(workload, seeds).get_count("outcome: converged");
        total_count += QUEUE_SEED_COUNT;
    }
    assert!(converged_count > total_count * 98 / 100, "{converged_count} converged");
}

#[test]
fn seed_determines_the_whole_run() {
    for seed in 0..20 {
        let [first, second] = [seed; 2].map(|seed| trace_seed(Workload::default(), seed));
        assert!(first == second, "two runs of seed {seed} differ");
    }
}

#[test]
fn replay_of_all_disruptions_repeats_the_run_and_a_subset_injects_no_other() {
    let workload = Workload { focus: Focus::DiskFaults, ..Workload::default() };
    let replay = |seed, entries: &[_]| {
        let trace = Trace::new();
        workload.replay_disruptions(seed, entries, trace.clone());
        trace.take_text()
    };
    for seed in 0..10 {
        let (trace, (_, entries)) = (Trace::new(), workload.list_disruptions(seed));
        workload.run_seed(seed, trace.clone());
        assert!(replay(seed, &entries) == trace.take_text(), "the replay of seed {seed} differs");

        let text = replay(seed, &entries[1..3]);
        let injected = text.lines().filter_map(|line| Some(line.split_once("DISRUPTION ")?.1));
        assert_eq!(Vec::from_iter(injected), [entries[1].to_string(), entries[2].to_string()]);
    }
}

#[test]
fn mutated_messages_cause_no_panic() {
    let fuzz_messages = |seed, trace| Workload::default().fuzz_messages(seed, trace);
    let (failures, coverage) = run_seeds(fuzz_messages, 0..SEED_COUNT, 1);
    assert_eq!(failures, [], "`mirrorvol-sim trace --fuzz SEED` prints the trace");
    assert!(coverage.get_count("fuzz: message mutated") > SEED_COUNT);
}
