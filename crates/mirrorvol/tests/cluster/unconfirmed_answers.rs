//! Commands report no state that only an outdated record shows, or that an owner has not applied.

use std::sync::atomic::Ordering;

use mirrorvol_api::SnapshotStatus;
use mirrorvol_core::{lineage::WriteQuorum, record::VolumeRecord};

use crate::{
    attachments::start_with_etcd_proxy,
    harness::{Disk, Guest, MIB, TestCluster, Topology, scenario::VOLUME, wait_until},
    metadata_loss::{REBUILD_RESTORED, clear_cluster_mark},
};

#[test]
fn no_stop_or_drain_is_approved_beside_a_refused_volume() {
    let cluster = TestCluster::start(Topology { racks: 5, ..Topology::default() });
    cluster.create_volume(VOLUME, MIB);
    let nodes = cluster.list_node_statuses();
    let unassigned = nodes.iter().filter(|node| node.replica_count == 0);
    let [absent_node, node] = Vec::from_iter(unassigned.map(|it| it.name.as_str()))[..] else {
        panic!("expected two unassigned nodes: {nodes:?}");
    };
    cluster.stop(&[absent_node]);
    cluster.assert_refused(&REBUILD_RESTORED, "refused 1 volume");
    clear_cluster_mark(&cluster);
    cluster.assert_refused(&["node", "maintenance", "start", node], "cluster rebuild");
    cluster.assert_refused(&["node", "maintenance", "check", node], "Resolve that first");
    cluster.run(&["node", "maintenance", "end", node]);
    cluster.assert_refused(&["node", "remove", node], "may hold the only copy");
    cluster.assert_refused(&["node", "drain", node, "--wait"], "cluster rebuild");
    cluster.assert_refused(&["node", "drain", node, "--node-only"], "cluster rebuild");
    cluster.run(&["node", "drain", node, "--cancel"]);

    cluster.start_processes(&[absent_node]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD_RESTORED));
    cluster.run(&["node", "drain", node, "--wait"]);
    cluster.run(&["node", "maintenance", "start", node, "--wait"]);
}

#[test]
fn unconfirmed_snapshot_list_is_neither_listed_nor_resolved() {
    const LIST: [&str; 3] = ["snapshot", "list", VOLUME];
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    cluster.wait_for_status(VOLUME, "is released", |status| status.owner.is_none());
    cluster.stop(&["controller"]);
    cluster.stop(&["node"]);
    let rebuild_list = |record: &mut VolumeRecord| {
        record.snapshots.note_rebuild();
        Ok::<_, mirrorvol_metadata::Error>(())
    };
    let name = VOLUME.parse().unwrap();
    Disk::block_on(cluster.connect_etcd().update_record(&name, rebuild_list)).unwrap();
    cluster.start_processes(&["controller"]);
    wait_until("the controller answers", || cluster.run_command(&["volume", "status", VOLUME]));
    cluster.assert_refused(&LIST, "no owner has read");
    let error = cluster.try_attach("gateway-0", "vm@daily").err().expect("the name is resolved");
    assert!(error.to_string().contains("no owner has read"), "{error}");

    cluster.start_processes(&["node"]);
    let snapshots: Vec<SnapshotStatus> = wait_until("the list", || cluster.query_json(&LIST));
    assert_eq!(snapshots.len(), 1);
}

#[test]
fn change_to_the_quorum_all_fails_until_the_owner_has_applied_it() {
    const SET_ALL: [&str; 4] = ["volume", "quorum", VOLUME, "all"];
    let (cluster, is_reachable) = start_with_etcd_proxy();
    cluster.run(&["volume", "quorum", VOLUME, "majority"]);
    let guest = Guest::start(&cluster.get_uri("gateway-0", VOLUME));
    guest.write_block(1);
    cluster.wait_for_status(VOLUME, "has a majority head", |status| {
        status.active_write_quorum == WriteQuorum::Majority
    });
    is_reachable.store(false, Ordering::SeqCst);
    let result = cluster.run_command(&SET_ALL);
    // An ejection just before the partition also ends the majority.
    let is_applied = cluster.get_status(VOLUME).active_write_quorum == WriteQuorum::All;
    assert!(result.is_err() || is_applied, "the command succeeded without the owner");

    is_reachable.store(true, Ordering::SeqCst);
    wait_until("the change succeeds", || cluster.run_command(&SET_ALL));
    assert_eq!(cluster.get_status(VOLUME).active_write_quorum, WriteQuorum::All);
}
