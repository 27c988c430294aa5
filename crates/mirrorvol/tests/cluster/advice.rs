//! Following the first option of `volume status` recovers the volume with all its writes.

use std::{
    fs,
    time::{Duration, Instant},
};

use mirrorvol_api::ClusterStatus;

use crate::harness::{
    MIB, NODES, ReplicaState, TestCluster, Topology, VolumeState, VolumeStatus,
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

#[test]
fn previews_and_events_name_the_last_copy_and_the_lost_snapshots() {
    let cluster = TestCluster::start_with_single_writer_volume();
    cluster.run(&["snapshot", "create", "vm@shared"]);
    cluster.stop(&[NODE_C]);
    cluster.fill_regions(&[(0, 1)]);
    cluster.run(&["snapshot", "create", "vm@missed"]);
    cluster.stop(&[NODE_A, NODE_B]);
    cluster.start_processes(&[NODE_C]);
    assert_contains(&cluster.assert_unavailable().options.join("\n"), "missed");
    cluster
        .assert_refused(&["node", "remove", NODE_A], "only copy of some writes of 1 volume (vm)");

    let expected = "because node-2-0 lacks them or some of their blocks: missed. ";
    let promotion = ["volume", "force-promote", VOLUME, "--node", NODE_C, "--accept-data-loss"];
    assert_contains(&cluster.run(&promotion), expected);
    cluster.start_processes(&[NODE_A, NODE_B]);
    cluster.wait_for_quarantine(&[NODE_A, NODE_B]);
    assert_contains(
        &cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_C, "--yes"]),
        expected,
    );
    wait_until("both events name the snapshot", || {
        let events = cluster.run(&["volume", "events", VOLUME]);
        if events.matches("snapshots given up: missed").count() == 2 { Ok(()) } else { Err(events) }
    });
}

#[test]
fn maintenance_does_not_count_a_silent_node_that_is_still_registered() {
    let cluster = start_with_data();
    cluster.run(&["node", "maintenance", "start", "rack-0", "--wait"]);
    cluster.pause(&[NODE_A]);
    cluster.run(&["node", "maintenance", "end", "rack-0"]);
    cluster.assert_refused(&["node", "maintenance", "check", "rack-1"], "too few replicas");
}

#[test]
fn node_stays_in_maintenance_while_any_request_covers_it() {
    let cluster = start_with_data();
    for [ended, open] in [[NODE_A, "rack-0"], ["rack-0", NODE_A]] {
        cluster.run(&["node", "maintenance", "start", ended, "--wait"]);
        cluster.run(&["node", "maintenance", "start", open, "--wait"]);
        cluster.run(&["node", "maintenance", "end", ended]);
        cluster.assert_refused(&["node", "maintenance", "check", "rack-1"], "too few replicas");
        cluster.assert_refused(&["node", "maintenance", "end", ended], open);
        cluster.run(&["node", "maintenance", "end", open]);
        cluster.run(&["node", "maintenance", "check", "rack-1"]);
    }
}

#[test]
fn maintenance_is_refused_while_etcd_tolerates_no_further_failure() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    cluster.stop(&["etcd-0"]);
    wait_until("the check names the etcd member", || {
        let error = cluster.run_failing(&["node", "maintenance", "check", "rack-1"]);
        if error.contains("would end etcd's quorum") { Ok(()) } else { Err(error) }
    });
    cluster.start_processes(&["etcd-0"]);
    cluster.run(&["node", "maintenance", "start", "rack-1", "--wait"]);
}

#[test]
fn overlapping_maintenance_is_refused_while_both_could_stop_an_etcd_member() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    cluster.run(&["node", "maintenance", "start", "rack-0"]);
    let error = cluster.run_failing(&["node", "maintenance", "start", "rack-1"]);
    assert_contains(&error, "the earlier maintenance of rack-0 may stop an etcd member");
    cluster.run(&["node", "maintenance", "check", "rack-0"]);
    cluster.stop(&["rack-0"]);
    cluster.run(&["node", "maintenance", "start", "rack-1", "--wait"]);
}

#[test]
fn empty_etcd_approves_no_stop_drain_or_removal() {
    let cluster = start_with_data();
    cluster.kill(&["etcd"]);
    fs::remove_dir_all(cluster.get_process("etcd-0").get_data_dir()).unwrap();
    cluster.start_processes(&["etcd"]);
    wait_until("the controller lists the nodes, and no volume", || {
        let status = cluster.query_json::<ClusterStatus>(&["cluster", "status"]).ok();
        status.filter(|it| it.racks.len() == NODES.len() && it.volumes.total == 0).ok_or(())
    });
    cluster.assert_refused(&["node", "maintenance", "check", NODE_A], "cluster rebuild");
    cluster.assert_refused(&["node", "drain", NODE_A, "--wait"], "cluster rebuild");
    cluster.assert_refused(&["node", "remove", NODE_A], "cluster rebuild");
}
