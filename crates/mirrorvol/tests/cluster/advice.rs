//! Following the first option of `volume status` recovers the volume with all its writes.

use std::{
    fs,
    time::{Duration, Instant},
};

use crate::harness::{
    MIB, NODES, ReplicaState, TestCluster, VolumeState, VolumeStatus,
    scenario::{NODE_A, NODE_B, NODE_C, VOLUME, assert_contains},
    wait_until,
};

/// The controller reacts to a node's start within this time, which can change the advice.
const SETTLING_DURATION: Duration = Duration::from_secs(3);
const MAX_STEP_COUNT: usize = 3;

fn start_with_data() -> TestCluster {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(0..MIB);
    cluster
}

impl TestCluster {
    /// Returns a status that shows each stopped node, and whose options have stopped changing.
    fn wait_for_settled_status(&self) -> VolumeStatus {
        let mut last_change = (Instant::now(), None);
        wait_until("the status settles", || {
            let status = self.get_status(VOLUME);
            let is_current = status.replicas.iter().all(|replica| {
                let is_running = self.get_process(replica.node.as_str()).scrape_metrics().is_ok();
                is_running != (replica.state == ReplicaState::Offline)
            });
            let advice = Some((status.state, status.options.clone()));
            if !is_current || last_change.1 != advice {
                last_change = (Instant::now(), advice);
            }
            if last_change.0.elapsed() > SETTLING_DURATION {
                Ok(status)
            } else {
                Err(Box::new(status))
            }
        })
    }

    /// Moves the data directory of a stopped node away, as if its file system were not mounted.
    fn unmount_data_dir(&self, node: &str) {
        fs::rename(self.get_process(node).get_data_dir(), self.get_scratch_path(node)).unwrap();
    }

    /// Does what `option` says, to the nodes that it names.
    fn follow_option(&self, option: &str) {
        let nodes: Vec<_> = NODES.into_iter().filter(|node| option.contains(node)).collect();
        match option.split(' ').next().unwrap() {
            "Start" => self.start_processes(&nodes),
            "Mount" => {
                self.stop(&nodes);
                nodes
                    .iter()
                    .for_each(|node| self.restore_data_dir(node, &self.get_scratch_path(node)));
                self.start_processes(&nodes);
            }
            "Choose" => drop(self.run(&["volume", "resolve", VOLUME, "--keep", nodes[0], "--yes"])),
            "Wait" => drop(self.wait_for_status(VOLUME, "has other advice", |status| {
                status.options.first().is_none_or(|first| first != option)
            })),
            _ => panic!("the first option loses data or is unknown: {option}"),
        }
    }

    #[track_caller]
    fn assert_advice_recovers(&self, expected_state: VolumeState, expected_option: &str) {
        let mut status = self.wait_for_settled_status();
        assert_eq!(status.state, expected_state, "{status:#?}");
        assert!(status.options[0].starts_with(expected_option), "{status:#?}");
        for _ in 0..MAX_STEP_COUNT {
            let Some(option) = status.options.first() else { break };
            self.follow_option(option);
            status = self.wait_for_settled_status();
        }
        self.wait_for_state(VOLUME, VolumeState::Healthy);
        self.attach(VOLUME).verify_writes();
    }
}

#[test]
fn degraded_volume_recovers() {
    let cluster = start_with_data();
    cluster.stop(&[NODE_A]);
    cluster.write_detached(0..MIB);
    cluster.assert_advice_recovers(VolumeState::Degraded, "Start or reconnect node-0-0.");
}

#[test]
fn detached_volume_with_one_restarted_node_recovers() {
    let cluster = start_with_data();
    cluster.kill(&["node"]);
    cluster.start_processes(&[NODE_A]);
    cluster.assert_advice_recovers(VolumeState::ReadOnly, "Start or reconnect node-1-0, node-2-0.");
}

#[test]
fn volume_with_only_an_unproven_replica_recovers() {
    let cluster = start_with_data();
    let disk = cluster.attach(VOLUME);
    disk.write(0..MIB);
    cluster.kill(&["gateway", "node"]);
    cluster.start_processes(&["gateway", NODE_A]);
    cluster.assert_advice_recovers(VolumeState::Unavailable, "Start or reconnect");
}

#[test]
fn volume_with_only_a_stale_replica_recovers() {
    let cluster = start_with_data();
    cluster.stop(&[NODE_C]);
    cluster.write_detached(0..MIB);
    cluster.stop(&[NODE_A, NODE_B]);
    cluster.start_processes(&[NODE_C]);
    cluster
        .assert_advice_recovers(VolumeState::Unavailable, "Start or reconnect node-0-0, node-1-0.");
}

#[test]
fn promoted_replica_without_a_spare_node_recovers() {
    let cluster = start_with_data();
    cluster.stop(&[NODE_C]);
    cluster.write_detached(0..MIB);
    cluster.stop(&[NODE_A, NODE_B]);
    cluster.start_processes(&[NODE_C]);
    cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_C, "--accept-data-loss"]);
    cluster.start_processes(&[NODE_A, NODE_B]);
    cluster.wait_for_quarantine(&[NODE_A, NODE_B]);
    cluster.assert_advice_recovers(VolumeState::ReadOnly, "Choose between");
}

#[test]
fn volume_on_unmounted_data_directories_recovers_and_keeps_its_events() {
    let cluster = start_with_data();
    cluster.stop(&["node"]);
    NODES.iter().for_each(|node| cluster.unmount_data_dir(node));
    cluster.start_processes(&["node"]);
    for _ in 0..120 {
        assert!(cluster.try_attach("gateway-0", VOLUME).is_err());
    }
    for replica in cluster.wait_for_settled_status().replicas {
        assert_contains(&replica.reason.unwrap(), "disk has changed");
    }
    assert_contains(&cluster.run(&["cluster", "status"]), "disk has changed");
    let events = cluster.run(&["volume", "events", VOLUME]);
    assert_contains(&events, "committed generation 1 ");
    assert_contains(&events, "the volume is unavailable");
    cluster.assert_advice_recovers(VolumeState::Unavailable, "Mount");
}

#[test]
fn volume_with_two_unmounted_nodes_and_a_stopped_one_recovers() {
    let cluster = start_with_data();
    cluster.stop(&["node"]);
    [NODE_A, NODE_B].iter().for_each(|node| cluster.unmount_data_dir(node));
    cluster.start_processes(&[NODE_A, NODE_B]);
    cluster.assert_advice_recovers(VolumeState::Unavailable, "Mount");
}
