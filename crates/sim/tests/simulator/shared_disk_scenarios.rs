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
    cluster::{ClusterConfig, Notification, create_record},
    content::{BLOCK_SECTORS, Layout},
    oracle::{Operation, OperationKind},
    simulation::{Fault, NodeDelay, Simulation, Timing},
    trace::Trace,
};
use mirrorvol_storage::StorageConfig;

use crate::script::{A, B, C, SECOND, Script, expect_no_violation};

/// Each of `volume_count` volumes gets one write of 256 KiB, and each disk commits one such write
/// every 2 s. Returns how many writes fail.
fn count_failed_writes(volume_count: usize) -> usize {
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
        script.inject_fault(Fault::SetNodeDelay(node, NodeDelay::from_disk(2 * SECOND)));
    }
    for host in 0..volume_count {
        let sectors = 0..MAX_MESSAGE_BLOCKS * BLOCK_SECTORS;
        script.submit_operation(host, Operation { kind: OperationKind::Write, sectors });
    }
    let mut results = Vec::new();
    while results.len() < volume_count {
        assert!(script.simulation.get_time() < 600 * SECOND, "only {results:?} have ended");
        script.run_for(SECOND);
        for (_, notification) in script.simulation.take_notifications() {
            if let Notification::Completed { result, .. } = notification {
                results.push(result);
            }
        }
    }
    results.iter().filter(|result| result.is_err()).count()
}

/// Known issue: only the progress of its own volume restarts a request's timeout, and a node admits
/// writes by its memory instead of its disk's rate.
#[test]
#[should_panic(expected = "overload has failed writes")]
fn write_that_queues_behind_those_of_other_volumes_does_not_time_out() {
    assert_eq!(count_failed_writes(4), 0);
    assert_eq!(count_failed_writes(40), 0, "overload has failed writes");
}
