//! The controller restores the redundancy that a quarantine, a failed disk or a shared rack took.

use mirrorvol_faults::disk::{DiskFault, FaultyDisk};
use mirrorvol_metadata::{Error, NodeRecord};

use crate::{
    fleet::{VOLUME, list_nodes},
    harness::{
        Disk, MIB, ReplicaState, TestCluster, Topology, VolumeState, VolumeStatus, get_replica,
        scenario::{NODE_A, NODE_B, NODE_C, VOLUME_BYTES, assert_contains, assert_same_content},
    },
};

const SHORT_DELAYS: [&str; 2] =
    ["controller.policy.node_replacement_delay=3s", "controller.policy.rack_replacement_delay=3s"];
const TWO_PER_RACK: Topology =
    Topology { racks: 3, nodes_per_rack: 2, gateways: 1, etcd_members: 1 };
/// The nodes of `TWO_PER_RACK` beside `NODE_A`, `NODE_B` and `NODE_C`.
const SPARE_NODES: [&str; 3] = ["node-0-1", "node-1-1", "node-2-1"];

/// Creates `VOLUME` on `NODE_A`, `NODE_B` and `NODE_C`, and leaves the spare nodes stopped.
fn create_volume_without_spares(cluster: &TestCluster, min_write_replicas: &str) {
    cluster.stop(&SPARE_NODES);
    let size = VOLUME_BYTES.to_string();
    let options = ["--size", &size, "--min-write-replicas", min_write_replicas];
    cluster.run(&[&["volume", "create", VOLUME][..], &options].concat());
}

fn count_replicas(status: &VolumeStatus, state: ReplicaState) -> usize {
    status.replicas.iter().filter(|replica| replica.state == state).count()
}

#[test]
fn quarantined_replicas_are_replaced_and_kept_until_the_resolution() {
    let cluster = TestCluster::start_with_settings(TWO_PER_RACK, &SHORT_DELAYS);
    create_volume_without_spares(&cluster, "1");
    let (quarantined_content, current_content) = cluster.create_divergence();
    cluster.start_processes(&SPARE_NODES);
    let status = cluster.wait_for_quarantine_with_spares();
    assert_eq!(list_nodes(&status), [NODE_A, SPARE_NODES[0], NODE_B, SPARE_NODES[1], NODE_C]);
    for node in &SPARE_NODES[..2] {
        assert_same_content(&cluster.export_replica(node), &current_content);
    }
    for node in [NODE_A, NODE_B] {
        assert_same_content(&cluster.export_replica(node), &quarantined_content);
    }

    cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_C, "--yes"]);
    cluster.wait_for_three_replicas(VOLUME, &[NODE_A, NODE_B]);
    cluster.wait_until_images_are_deleted(NODE_A);
    cluster.wait_until_images_are_deleted(NODE_B);
    cluster.assert_volume_content(&current_content);
    cluster.assert_images_converge(&[VOLUME]);
}

#[test]
fn quarantined_history_can_be_kept_after_its_replicas_were_replaced() {
    let cluster = TestCluster::start_with_settings(TWO_PER_RACK, &SHORT_DELAYS);
    create_volume_without_spares(&cluster, "1");
    let (quarantined_content, _) = cluster.create_divergence();
    cluster.start_processes(&SPARE_NODES);
    cluster.wait_for_quarantine_with_spares();

    cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_A, "--yes"]);
    cluster.wait_for_three_replicas(VOLUME, &[]);
    cluster.assert_volume_content(&quarantined_content);
    cluster.assert_images_converge(&[VOLUME]);
}

impl TestCluster {
    /// Sets the maintenance flag of `nodes`, so that their replacement delay never expires. Owners
    /// still eject them. `node maintenance start` fails for a second member of one volume.
    fn suspend_replacement(&self, nodes: &[&str]) {
        let client = self.connect_etcd();
        for node in nodes {
            Disk::block_on(client.update_entry(
                &node.parse().unwrap(),
                |record: &mut NodeRecord| {
                    record.is_in_maintenance = true;
                    Ok::<(), Error>(())
                },
            ))
            .unwrap();
        }
    }

    #[track_caller]
    fn wait_for_quarantine_with_spares(&self) -> VolumeStatus {
        self.wait_for_status(VOLUME, "has three replicas beside the retiring ones", |status| {
            count_replicas(status, ReplicaState::InSync) == 3
                && [NODE_A, NODE_B].map(|node| get_replica(status, node)).iter().all(|replica| {
                    replica.state == ReplicaState::Quarantined && replica.is_retiring
                })
        })
    }
}

#[test]
fn failed_disk_is_replaced_under_load_and_emptied_after_a_restart() {
    let settings = [SHORT_DELAYS[0], "node.disk_backend=thread-pool", "node.log_bytes=4MiB"];
    let cluster = TestCluster::start_with_settings(TWO_PER_RACK, &settings);
    cluster.stop(&[NODE_A]);
    let faulty_disk = FaultyDisk::mount(cluster.get_process(NODE_A).get_data_dir());
    let faulty_disk = faulty_disk.expect("this test needs FUSE: run it as root, or install fuse3");
    cluster.start_processes(&[NODE_A]);
    cluster.wait_for_cluster("has all nodes", |it| it.racks.iter().all(|it| it.up_node_count == 2));
    create_volume_without_spares(&cluster, "2");
    // On a loaded machine, B or C can stay slow for the short delay.
    cluster.suspend_replacement(&[NODE_B, NODE_C]);
    cluster.start_processes(&SPARE_NODES);

    let load = cluster.start_load(&[VOLUME]);
    faulty_disk.set_fault(Some(DiskFault::WriteErrors));
    let status = cluster.wait_for_three_replicas(VOLUME, &[NODE_A]);
    assert_eq!(list_nodes(&status), [SPARE_NODES[0], NODE_B, NODE_C]);
    assert_contains(&cluster.run(&["cluster", "status"]), "Nodes with a failed disk: node-0-0.");
    load.wait_for_progress();

    faulty_disk.set_fault(None);
    cluster.kill(&[NODE_A]);
    cluster.start_processes(&[NODE_A]);
    cluster.wait_until_images_are_deleted(NODE_A);
    load.finish();
    cluster.verify_volume();
}

#[test]
fn urgent_replacement_in_a_used_rack_is_reported_and_dropped_when_the_third_rack_returns() {
    let cluster = TestCluster::start(TWO_PER_RACK);
    create_volume_without_spares(&cluster, "2");
    cluster.start_processes(&[SPARE_NODES[1]]);
    // A replacement needs half of the nodes.
    for node in [SPARE_NODES[0], SPARE_NODES[2]] {
        cluster.run(&["node", "remove", node, "--yes"]);
    }
    crate::witness_quorum::wait_for_witnesses(&cluster, 4);
    let disk = cluster.attach(VOLUME);
    cluster.kill(&[NODE_B, NODE_C]);
    disk.write(0..MIB);
    cluster.start_processes(&[NODE_B]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.wait_for_status_text("fewer than 3 racks");
    cluster.wait_for_metric("controller-0", "mirrorvol_volumes_in_shared_racks", 1);

    cluster.start_processes(&[NODE_C]);
    let status = cluster.wait_for_three_replicas(VOLUME, &[SPARE_NODES[1]]);
    assert_eq!(status.reason, None);
    cluster.detach(VOLUME, disk);
    cluster.verify_volume();
}

#[test]
fn new_volume_avoids_registered_nodes_that_do_not_answer() {
    let cluster = TestCluster::start(TWO_PER_RACK);
    cluster.stop(&SPARE_NODES);
    cluster.create_volume("existing", 16 * VOLUME_BYTES);
    // It completes connections and never reads them, like a node behind a broken network.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    SPARE_NODES.into_iter().for_each(|node| cluster.advertise_node_address(node, &address));
    // The controller would keep using the former addresses, at which the nodes still listen.
    cluster.stop(&["controller"]);
    cluster.start_processes(&["controller"]);
    cluster.wait_for_cluster("the spare nodes are reported", |status| {
        let mut warnings = status.warnings.iter().filter(|text| text.contains("do not answer"));
        warnings.any(|text| SPARE_NODES.iter().all(|node| text.contains(node)))
    });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    assert_eq!(list_nodes(&cluster.get_status(VOLUME)), [NODE_A, NODE_B, NODE_C]);
}

#[test]
fn idle_volume_is_unavailable_while_its_members_hang() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.write(0..MIB);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.pause(&[NODE_A, NODE_B, NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Unavailable);
    cluster.resume(&[NODE_A, NODE_B, NODE_C]);
    disk.verify_writes();
}
