//! The controller replaces lost replicas by itself, and waits for those that are likely to return.

use std::{
    io::{BufRead, BufReader},
    process::Stdio,
};

use crate::{
    fleet::{SLOW_RESYNC, VOLUME, VOLUME_BYTES, list_nodes},
    harness::{MIB, ReplicaState, TestCluster, Topology, VolumeState, get_replica, wait_until},
};

const SHORT_DELAY: &str = "controller.policy.node_replacement_delay=3s";
/// The loss of one node leaves most of its rack up.
const THREE_PER_RACK: Topology =
    Topology { racks: 3, nodes_per_rack: 3, gateways: 1, etcd_members: 1 };

#[test]
fn lost_node_is_replaced_under_load_and_its_replica_is_deleted_when_it_returns() {
    let cluster = TestCluster::start_with_settings(THREE_PER_RACK, &[SHORT_DELAY]);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let load = cluster.start_load(&[VOLUME]);
    let lost_node = &list_nodes(&cluster.get_status(VOLUME))[0];
    cluster.kill(&[lost_node]);
    cluster.wait_for_three_replicas(VOLUME, &[lost_node]);
    cluster.start_processes(&[lost_node]);
    cluster.wait_until_images_are_deleted(lost_node);
    load.finish();
    cluster.assert_images_converge(&[VOLUME]);
}

#[test]
fn old_replica_that_returns_first_is_kept_and_its_replacement_is_deleted() {
    let cluster = TestCluster::start_with_settings(THREE_PER_RACK, &[SHORT_DELAY, SLOW_RESYNC]);
    let nodes = cluster.create_filled_volume(VOLUME_BYTES);
    cluster.stop(&[&nodes[0]]);
    let replacement = cluster.wait_for_copy();
    cluster.start_processes(&[&nodes[0]]);
    assert_eq!(list_nodes(&cluster.wait_for_three_replicas(VOLUME, &[&replacement])), nodes);
    cluster.wait_until_images_are_deleted(&replacement);
    cluster.verify_volume();
}

#[test]
fn volume_below_min_write_replicas_gets_one_replica_without_the_replacement_delay() {
    let cluster = TestCluster::start(Topology { racks: 5, ..Topology::default() });
    let nodes = cluster.create_filled_volume(4 * MIB);
    let disk = cluster.attach(VOLUME);
    cluster.kill(&[&nodes[0], &nodes[1]]);
    disk.write(0..MIB);
    disk.verify_writes();
    let status = cluster.wait_for_state(VOLUME, VolumeState::Degraded);
    assert_eq!(status.replicas.len(), 4, "{status:#?}");

    cluster.start_processes(&[&nodes[0], &nodes[1]]);
    cluster.wait_for_three_replicas(VOLUME, &[]);
    cluster.detach(VOLUME, disk);
    cluster.verify_volume();
}

/// Volumes are created while only their intended nodes are up. The replacement of a node that
/// failed last shows that the node delay has passed for the others too.
#[test]
fn rack_and_node_in_maintenance_are_awaited_while_another_node_is_replaced() {
    let topology = Topology { racks: 5, ..THREE_PER_RACK };
    let cluster = TestCluster::start_with_settings(topology, &[SHORT_DELAY]);
    let failing_nodes = ["node-0-0", "node-1-0", "node-2-0"];
    cluster.stop(&["rack-0", "rack-1", "rack-2"]);
    for node in failing_nodes {
        cluster.start_processes(&[node]);
        cluster.create_volume(&format!("on-{node}"), 16 * MIB);
        cluster.run(&["node", "maintenance", "start", node]);
    }
    cluster.start_processes(&["rack-0", "rack-1", "rack-2"]);
    for node in ["node-0-0", "node-2-0"] {
        cluster.run(&["node", "maintenance", "end", node]);
    }

    cluster.stop(&["rack-0", "node-1-0"]);
    cluster.stop(&["node-2-0"]);
    cluster.wait_for_three_replicas("on-node-2-0", &["node-2-0"]);
    for volume in ["on-node-0-0", "on-node-1-0"] {
        let status = cluster.get_status(volume);
        assert_eq!((status.state, status.replicas.len()), (VolumeState::Degraded, 3));
    }
    cluster.run(&["node", "maintenance", "end", "node-1-0"]);
    cluster.wait_for_three_replicas("on-node-1-0", &["node-1-0"]);
}

#[test]
fn removed_node_is_replaced_at_once() {
    let cluster = TestCluster::start(Topology { racks: 4, ..Topology::default() });
    let nodes = cluster.create_filled_volume(4 * MIB);
    cluster.kill(&[&nodes[0]]);
    cluster.assert_refused(&["node", "remove", &nodes[0]], "add --yes");
    cluster.run(&["node", "remove", &nodes[0], "--yes"]);
    cluster.wait_for_three_replicas(VOLUME, &[&nodes[0]]);
    cluster.verify_volume();
}

#[test]
fn creation_and_growth_past_the_overcommit_limit_are_refused() {
    let settings = ["node.capacity_bytes=1GiB", "controller.policy.overcommit_ratio=2"];
    let cluster = TestCluster::start_with_settings(Topology::default(), &settings);
    cluster.run(&["volume", "create", "first", "--size", "1GiB"]);
    cluster.assert_refused(&["volume", "create", "a", "b", "--size", "1GiB"], "overcommit");
    cluster.assert_refused(&["volume", "resize", "first", "--size", "3GiB"], "overcommit");
    cluster.run(&["volume", "create", "a", "--size", "1GiB"]);
    cluster.run(&["volume", "delete", "first", "--yes"]);
    cluster.run(&["volume", "create", "b", "--size", "1GiB"]);
}

#[test]
fn growth_past_the_overcommit_limit_of_a_node_that_accepts_no_replicas_is_refused() {
    let settings = ["node.capacity_bytes=1GiB", "controller.policy.overcommit_ratio=2"];
    let cluster = TestCluster::start_with_settings(Topology::default(), &settings);
    cluster.run(&["volume", "create", "first", "--size", "1GiB"]);
    for rack in ["rack-0", "rack-1", "rack-2"] {
        cluster.run(&["node", "drain", rack]);
    }
    cluster.assert_refused(&["volume", "resize", "first", "--size", "3GiB"], "overcommit");
    cluster.run(&["volume", "resize", "first", "--size", "2GiB"]);
}

/// Returns a cluster whose nodes may be allocated 2 GiB, and a cluster file for each controller.
fn start_with_two_controllers() -> (TestCluster, [(&'static str, String); 2]) {
    let options = [
        "--controllers=2",
        "--set=node.capacity_bytes=1GiB",
        "--set=controller.policy.overcommit_ratio=2",
    ];
    let cluster = TestCluster::start_with_options(Topology::default(), &options);
    let manifest = std::fs::read(cluster.get_scratch_path("cluster/cluster.json")).unwrap();
    let mut manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
    let targets = ["controller-0", "controller-1"].map(|name| {
        manifest["controller_urls"] = vec![cluster.read_manifest_field(name, "url")].into();
        let path = cluster.get_scratch_path(&format!("cluster/{name}.json"));
        std::fs::write(&path, manifest.to_string()).unwrap();
        (name, path)
    });
    (cluster, targets)
}

#[test]
fn creation_that_outlasts_the_lease_of_its_controller_respects_the_overcommit_limit() {
    const LIMIT_BYTES: u64 = 2048 * MIB;
    let (cluster, [_, (controller, path)]) = start_with_two_controllers();
    let capture = std::sync::Arc::new(crate::harness::etcd::RequestCapture::default());
    cluster.redirect_etcd_endpoint(controller, &cluster.start_capturing_proxy(capture.clone()));
    cluster.wait_for_cluster("has both controllers", |it| it.controllers.len() == 2);
    capture.arm_capture();
    let mut command =
        cluster.build_command(&["--cluster", &path, "volume", "create", "--size=160MiB"]);
    let mut child = command.args((0..12).map(|index| format!("delayed-{index}"))).spawn().unwrap();
    wait_until("the records are sent", || capture.has_captured().then_some(()).ok_or(()));
    cluster.kill(&[controller]);
    child.wait().unwrap();
    cluster.wait_for_cluster("has one controller", |it| it.controllers.len() == 1);

    let read_allocated_bytes = || cluster.list_node_statuses()[0].allocated_bytes;
    cluster.create_volume("later", LIMIT_BYTES - read_allocated_bytes());
    let (mut etcd_connection, delayed_request) = capture.take_request();
    std::io::Write::write_all(&mut etcd_connection, &delayed_request).unwrap();
    for _ in 0..200 {
        assert_eq!(
            read_allocated_bytes(),
            LIMIT_BYTES,
            "a delayed creation passed the overcommit limit"
        );
    }
}

#[test]
fn concurrent_creations_on_two_controllers_respect_the_overcommit_limit() {
    let (cluster, targets) = start_with_two_controllers();
    for _ in 0..10 {
        let children = targets.each_ref().map(|(name, path)| {
            let mut command = cluster.build_command(&[
                "--cluster",
                path,
                "volume",
                "create",
                name,
                "--size=1536MiB",
            ]);
            (name, command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
        });
        let created = children
            .into_iter()
            .filter_map(|(name, mut child)| child.wait().unwrap().success().then_some(name));
        let created: Vec<_> = created.collect();
        assert_eq!(created.len(), 1, "exactly one volume fits: {created:?}");
        cluster.run(&["volume", "delete", created[0], "--yes"]);
    }
}

#[test]
fn status_watch_shows_progress_rate_and_remaining_time_of_a_resync() {
    let cluster = TestCluster::start_with_settings(Topology::default(), &[SLOW_RESYNC]);
    let nodes = cluster.create_filled_volume(VOLUME_BYTES);
    cluster.kill(&[&nodes[0]]);
    cluster.get_process(&nodes[0]).wipe_data_dir().unwrap();
    cluster.start_processes(&[&nodes[0]]);
    cluster.wait_for_copy();
    assert_eq!(get_replica(&cluster.get_status(VOLUME), &nodes[0]).state, ReplicaState::Resyncing);

    let mut command = cluster.build_command(&["cluster", "status", "--watch"]);
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
    let line = lines.into_iter().find(|it| it.contains("remaining") || it.contains("idle"));
    child.kill().unwrap();
    child.wait().unwrap();
    let line = line.unwrap();
    for expected in ["0 of 1 healthy", "% of 1 running", "iB/s, about "] {
        assert!(line.contains(expected), "{line}");
    }
}

#[test]
fn rebuild_revives_no_volume_that_another_controller_creates_and_deletes_meanwhile() {
    let (cluster, [(_, rebuild_path), (_, other_path)]) = start_with_two_controllers();
    // These lengthen each survey.
    let mut command = cluster.build_command(&["volume", "create", "--size=1MiB"]);
    assert!(
        command
            .args((0..200).map(|index| format!("idle-{index}")))
            .output()
            .unwrap()
            .status
            .success()
    );
    let run_command = |path: &str, command: &[&str]| {
        cluster.run_command(&[&["--cluster", path], command].concat())
    };
    std::thread::scope(|scope| {
        let changes = scope.spawn(|| {
            for name in (0..100).map(|index| format!("deleted-{index}")) {
                run_command(&other_path, &["volume", "create", &name, "--size=1MiB"]).unwrap();
                run_command(&other_path, &["volume", "delete", &name, "--yes"]).unwrap();
            }
        });
        while !changes.is_finished() {
            let result = run_command(&rebuild_path, &crate::metadata_loss::REBUILD);
            let output = result.unwrap_or_else(|error| error.to_string());
            assert!(!output.contains("deleted-"), "the rebuild found an orphan: {output}");
        }
    });
    assert!(
        !cluster.run(&["volume", "list", "--json"]).contains("deleted-"),
        "a volume was revived"
    );
}
