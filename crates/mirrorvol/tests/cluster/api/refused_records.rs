//! No command trusts a record that a rebuild has refused, or a snapshot list that no owner has read.

use mirrorvol_api::{CreationState, RebuildReport, SnapshotStatus};
use mirrorvol_core::record::VolumeRecord;
use serde_json::{Value, json};

use super::{Api, Request};
use crate::{
    harness::{
        Disk, Guest, MIB, NODES, TestCluster, Topology, VolumeState, scenario::assert_contains,
        wait_until,
    },
    metadata_loss::{
        REBUILD, REBUILD_RESTORED, back_up_etcd, replace_etcd, wait_for_live_nodes, wait_for_nodes,
    },
};

/// Returns the report of a rebuild that has refused a volume.
fn run_refused_rebuild(cluster: &TestCluster, command: &[&str]) -> RebuildReport {
    wait_until("the rebuild refuses a volume", || {
        let output = cluster.build_command(&[command, &["--json"]].concat()).output().unwrap();
        let report = serde_json::from_slice::<RebuildReport>(&output.stdout).ok();
        report.filter(|report| !report.refused.is_empty()).ok_or(output)
    })
}

/// Returns once the nodes have deleted their replicas of `vm`.
fn erase_volume(cluster: &TestCluster) {
    // Only a written replica has an image, whose removal shows its deletion.
    let disk = cluster.attach("vm");
    disk.fill_range(0..4096, 1);
    cluster.detach("vm", disk);
    let images = NODES.map(|node| cluster.get_image_path("vm", node));
    let wait_for_images = |should_exist: bool| {
        wait_until(&format!("the images have should_exist={should_exist}"), || {
            images.iter().find(|path| path.exists() != should_exist).map_or(Ok(()), Err)
        })
    };
    wait_for_images(true);
    cluster.run(&["volume", "delete", "vm", "--yes"]);
    wait_for_images(false);
}

#[test]
fn commands_change_no_refused_record() {
    let cluster = TestCluster::start(Topology::default());
    cluster.run(&["volume", "create", "vm", "--size=1MiB", "--label=tenant=acme"]);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    let guest = Guest::start(&cluster.get_uri("gateway-0", "vm"));
    guest.write_block(1);
    let expected = cluster.get_status("vm");
    // With an absent node instead, the whole cluster would stay marked.
    cluster.stop(&NODES[2..]);
    let disk = cluster.back_up_data_dir(NODES[2]);
    cluster.wipe_data_dir(NODES[2]);
    replace_etcd(&cluster, None);
    cluster.start_processes(&NODES[2..]);
    wait_for_live_nodes(&cluster, &NODES);
    run_refused_rebuild(&cluster, &REBUILD);

    for command in [
        "volume limits vm --iops=500",
        "volume label vm tier=gold",
        "volume resize vm --size=2MiB",
        "volume confirm-import vm --yes",
        "volume flatten vm",
        "snapshot delete vm@daily --yes",
        "gateway evacuate gateway-0 --yes",
        "gateway remove gateway-0",
    ] {
        cluster.assert_refused(&Vec::from_iter(command.split(' ')), "cluster rebuild");
    }
    cluster.stop(&NODES[2..]);
    cluster.restore_data_dir(NODES[2], &disk);
    cluster.start_processes(&NODES[2..]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD));
    let status = cluster.get_status("vm");
    assert_eq!((status.labels, status.limits), (expected.labels, expected.limits));
    guest.verify_block(1);
}

#[test]
fn volume_whose_nodes_all_miss_a_rebuild_keeps_its_name_and_its_guest() {
    let cluster = TestCluster::start(Topology { nodes_per_rack: 2, ..Topology::default() });
    cluster.create_volume("vm", MIB);
    let guest = Guest::start(&cluster.get_uri("gateway-0", "vm"));
    guest.write_block(1);
    let expected = cluster.get_status("vm");
    let nodes = Vec::from_iter(expected.replicas.iter().map(|replica| replica.node.as_str()));
    cluster.pause(&nodes);
    replace_etcd(&cluster, None);
    wait_for_nodes(&cluster, 3);
    cluster.assert_refused(&REBUILD, "did not answer");
    cluster.assert_refused(&["volume", "create", "vm", "--size=1MiB"], "cluster rebuild");

    cluster.resume(&nodes);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD));
    assert_eq!(cluster.get_status("vm").id, expected.id);
    guest.verify_block(1);
}

#[test]
fn snapshot_commands_wait_for_an_unconfirmed_list() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, "controller-0");
    cluster.create_volume("vm", MIB);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    // This is the list after a loss of etcd, while no owner can read the directory.
    cluster.pause(&NODES);
    let (etcd, name) = (cluster.connect_etcd(), "vm".parse().unwrap());
    let forget_snapshots = |record: &mut VolumeRecord| {
        record.snapshots.published.clear();
        record.snapshots.note_rebuild();
        Ok::<_, mirrorvol_metadata::Error>(())
    };
    Disk::block_on(etcd.update_record(&name, forget_snapshots)).unwrap();
    let group = json!({"snapshots": [{"volume": "vm", "name": "daily"}]});
    let requests = [
        Request::for_volume("DELETE", "vm", "/snapshots/daily", Value::Null),
        Request::for_volume("POST", "vm", "/snapshots", json!({"name": "daily"})),
        Request::new("POST", "/v1/snapshot-groups", group),
        Request::for_volume("PUT", "vm", "/size", json!({"size_bytes": 2 * MIB})),
    ];
    std::thread::scope(|scope| {
        for sender in requests.each_ref().map(|request| scope.spawn(|| api.send(request))) {
            assert_eq!(sender.join().unwrap().get_error(), (409, "volume_unavailable"));
        }
    });
    cluster.resume(&NODES);
    let snapshots: Vec<SnapshotStatus> =
        wait_until("the list is confirmed", || cluster.query_json(&["snapshot", "list", "vm"]));
    assert_eq!(Vec::from_iter(snapshots.iter().map(|it| it.creation)), [CreationState::Complete]);
}

#[test]
fn refused_record_is_not_deleted_under_its_former_name() {
    let cluster = TestCluster::start(Topology { racks: 4, ..Topology::default() });
    cluster.create_volume("vm", MIB);
    let replicas = cluster.wait_for_state("vm", VolumeState::Healthy).replicas;
    let nodes = Vec::from_iter(replicas.iter().map(|replica| replica.node.as_str()));
    let backup = back_up_etcd(&cluster, "etcd-0");
    cluster.run(&["volume", "rename", "vm", "kept"]);
    let disk = cluster.attach("kept");
    disk.fill_range(0..4096, 1);
    cluster.detach("kept", disk);
    cluster.stop(&nodes);
    replace_etcd(&cluster, Some(&backup));
    let options = Vec::from_iter(nodes.iter().flat_map(|node| ["--lost-node", node]));
    run_refused_rebuild(&cluster, &[&REBUILD_RESTORED[..], &options].concat());
    let creation = ["volume", "create", "vm", "--size=1MiB", "--skip-existing"];
    cluster.assert_refused(&creation, "is unavailable");
    cluster.start_processes(&nodes);
    wait_for_nodes(&cluster, 4);

    wait_until("the deletion names the rename", || {
        let error = cluster.run_failing(&["volume", "delete", "vm", "--force", "--yes"]);
        error.contains("was renamed to kept").then_some(()).ok_or(error)
    });
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD));
    assert_eq!(cluster.attach("kept").read_range(0..4096)[0], 1);
}

#[test]
fn nodes_of_a_volume_without_a_record_are_neither_drained_nor_stopped() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    let backup = back_up_etcd(&cluster, "etcd-0");
    erase_volume(&cluster);
    cluster.create_volume("vm", MIB);
    replace_etcd(&cluster, Some(&backup));
    wait_for_live_nodes(&cluster, &NODES);
    run_refused_rebuild(&cluster, &REBUILD_RESTORED);
    cluster.run(&["volume", "delete", "vm", "--force", "--yes"]);

    cluster
        .assert_refused(&["node", "remove", NODES[0]], "only copy of some writes of 1 volume (vm)");
    for command in
        [["node", "drain", NODES[0], "--wait"], ["node", "maintenance", "start", NODES[0]]]
    {
        cluster.assert_refused(&command, "volume vm has replicas there, but no record");
    }
}

#[test]
fn guest_keeps_a_volume_that_was_renamed_to_the_name_of_a_deleted_one() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volumes(&["vm", "restored"], MIB).unwrap();
    let [deleted_id, expected_id] = ["vm", "restored"].map(|name| cluster.get_status(name).id);
    let backup = back_up_etcd(&cluster, "etcd-0");
    erase_volume(&cluster);
    cluster.run(&["volume", "rename", "restored", "vm"]);
    let guest = Guest::start(&cluster.get_uri("gateway-0", "vm"));
    guest.write_block(1);
    replace_etcd(&cluster, Some(&backup));
    wait_for_live_nodes(&cluster, &NODES);

    let reference = format!("id:{deleted_id}");
    let report = run_refused_rebuild(&cluster, &REBUILD_RESTORED);
    assert_eq!((report.rebuilt.len(), report.refused.len()), (0, 2), "{report:?}");
    let advice = report.refused.iter().find(|it| it.volume.as_str() == "vm").unwrap();
    assert_contains(
        &advice.message,
        &format!("`mirrorvol volume delete {reference} --force --yes`"),
    );
    cluster.run(&["volume", "delete", &reference, "--force", "--yes"]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD));
    assert_eq!(cluster.get_status("vm").id, expected_id);
    guest.verify_block(1);
    guest.write_block(2);
}
