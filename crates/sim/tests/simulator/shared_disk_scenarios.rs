//! Volumes that together write more than their nodes' disks store.

use std::time::Duration;

use fastrand::Rng;
use mirrorvol_core::{
    block::{BLOCK_LENGTH, MAX_MESSAGE_BLOCKS},
    coordinator::CoordinatorConfig,
    node::NodeConfig,
    record::OwnerKind,
};
use mirrorvol_sim::{
    cluster::{ClusterConfig, Notification, Process, create_record},
    content::{BLOCK_SECTORS, Layout},
    oracle::{Operation, OperationKind},
    simulation::{Fault, NodeDelay, Simulation, Timing},
    trace::Trace,
};
use mirrorvol_storage::StorageConfig;

use crate::script::{A, B, C, SECOND, Script, expect_no_violation};

/// Each volume has a gateway of its own, and each disk commits 256 KiB in `commit_time`.
fn start_volumes(volume_count: usize, commit_time: Duration) -> Script {
    let create_volume = |index| {
        let record = create_record(index, MAX_MESSAGE_BLOCKS * BLOCK_LENGTH, 2, &[A, B, C]);
        (record, Layout::new(0..MAX_MESSAGE_BLOCKS))
    };
    let config = ClusterConfig {
        node_count: 3,
        volumes: (0..volume_count).map(create_volume).collect(),
        hosts: (0..volume_count).map(|volume| (OwnerKind::Gateway, volume)).collect(),
        coordinator: CoordinatorConfig::default(),
        node: NodeConfig::default(),
    };
    let mut simulation =
        Simulation::new(config, Timing::default(), Rng::with_seed(1), Trace::default());
    simulation.storage_config = StorageConfig {
        log_bytes: 64 << 20,
        overlay_bytes: 64 << 20,
        min_checkpoint_bytes: 32 << 20,
        batch_bytes: 256 << 10,
        max_append_bytes: 1 << 20,
        idle_timeout: Duration::from_secs(600),
        ..simulation.storage_config
    };
    simulation.enlarge_disks(1 << 30);
    let mut script = Script { simulation, host: 0 };
    script.start_nodes(&[A, B, C]);
    (0..volume_count).for_each(|it| expect_no_violation(script.simulation.start_owner(it, None)));
    script.run_for(5 * SECOND);
    for node in [A, B, C] {
        script.inject_fault(Fault::SetNodeDelay(node, NodeDelay::from_disk(commit_time)));
    }
    script
}

fn submit_bulk_write(script: &mut Script, host: usize) {
    let sectors = 0..MAX_MESSAGE_BLOCKS * BLOCK_SECTORS;
    script.submit_operation(host, Operation { kind: OperationKind::Write, sectors });
}

/// Runs for `duration`. Returns the host of each request that has ended, and whether it succeeded.
fn collect_results(script: &mut Script, duration: Duration) -> Vec<(usize, bool)> {
    script.run_for(duration);
    let notifications = script.simulation.take_notifications().into_iter();
    Vec::from_iter(notifications.filter_map(|(host, notification)| match notification {
        Notification::Completed { result, .. } => Some((host, result.is_ok())),
        _ => None,
    }))
}

/// Each of `volume_count` volumes gets one write of 256 KiB, and each disk commits one such write
/// every 2 s. Returns how many writes fail.
fn count_failed_writes(volume_count: usize) -> usize {
    let mut script = start_volumes(volume_count, 2 * SECOND);
    (0..volume_count).for_each(|host| submit_bulk_write(&mut script, host));
    let mut results = Vec::new();
    while results.len() < volume_count {
        assert!(script.simulation.get_time() < 600 * SECOND, "only {results:?} have ended");
        results.extend(collect_results(&mut script, SECOND));
    }
    results.iter().filter(|(_, is_ok)| !is_ok).count()
}

#[test]
fn write_that_queues_behind_those_of_other_volumes_does_not_time_out() {
    assert_eq!(count_failed_writes(4), 0);
    assert_eq!(count_failed_writes(40), 0, "overload has failed writes");
}

#[test]
fn queued_writes_time_out_once_the_disks_hang() {
    let mut script = start_volumes(40, 2 * SECOND);
    (0..40).for_each(|host| submit_bulk_write(&mut script, host));
    let completed_count = collect_results(&mut script, 20 * SECOND).len();
    [A, B, C].into_iter().for_each(|node| script.inject_fault(Fault::SetDiskHung(node, true)));
    let results = collect_results(&mut script, CoordinatorConfig::default().io_timeout + SECOND);
    assert_eq!(results.iter().filter(|(_, is_ok)| !is_ok).count(), 40 - completed_count);
}

/// The disks need 16 s for the writes that the other volumes keep outstanding.
#[test]
fn quiet_volume_passes_the_bulk_writes_of_others_and_no_replica_is_ejected() {
    let mut script = start_volumes(21, SECOND / 10);
    let get_head_ids = |script: &Script| {
        Vec::from_iter((0..21).map(|it| script.simulation.cluster.get_record(it).get_head_id()))
    };
    let head_ids = get_head_ids(&script);
    (0..160).for_each(|index| submit_bulk_write(&mut script, 1 + index % 20));
    for round in 0..12 {
        script.submit_operation(0, Operation::from_block(OperationKind::Write, 0));
        let results = collect_results(&mut script, SECOND);
        assert!(round < 3 || results.contains(&(0, true)), "round={round}");
        for (host, is_ok) in results.into_iter().filter(|&(host, _)| host > 0) {
            assert!(is_ok, "host={host}");
            submit_bulk_write(&mut script, host);
        }
    }
    assert_eq!(get_head_ids(&script), head_ids);
}

/// Returns the longest time without a completed write of some volume. C's disk commits in
/// `slow_commit_time` instead of `commit_time`, and its node is paused for the first `pause_time`.
fn measure_longest_wait(
    commit_time: Duration,
    slow_commit_time: Duration,
    pause_time: Duration,
) -> Duration {
    const VOLUME_COUNT: usize = 8;
    let (mut script, step) = (start_volumes(VOLUME_COUNT, commit_time), SECOND / 10);
    script.inject_fault(Fault::SetNodeDelay(C, NodeDelay::from_disk(slow_commit_time)));
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    (0..8 * VOLUME_COUNT).for_each(|index| submit_bulk_write(&mut script, index / 8));
    let (mut last_step_indexes, mut longest_wait) = ([0; VOLUME_COUNT], Duration::ZERO);
    for step_index in 1..=300 {
        for (host, is_ok) in collect_results(&mut script, step) {
            assert!(is_ok, "host={host} step_index={step_index}");
            last_step_indexes[host] = step_index;
            submit_bulk_write(&mut script, host);
        }
        if step * step_index == pause_time {
            script.inject_fault(Fault::SetPaused(Process::Node(C), false));
        }
        longest_wait =
            longest_wait.max(step * (step_index - last_step_indexes.iter().min().unwrap()));
    }
    longest_wait
}

/// C needs 10 to over 20 s for the backlogs that it has at its return.
#[test]
fn ejected_replica_on_a_slow_disk_does_not_stop_the_writes_by_rejoining() {
    for millis in [[40, 500, 1000], [40, 200, 1000], [40, 200, 2000], [10, 66, 500], [10, 66, 1000]]
    {
        let [commit_time, slow_commit_time, pause_time] = millis.map(Duration::from_millis);
        let wait = measure_longest_wait(commit_time, slow_commit_time, pause_time);
        assert!(wait < 8 * SECOND, "wait={wait:?} with millis={millis:?}");
    }
}
