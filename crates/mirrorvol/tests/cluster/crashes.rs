//! A crash or pause under load loses no acknowledged write, fails no request and needs no operator.

use crate::harness::{
    MIB, TestCluster, Topology, VolumeState,
    scenario::{VOLUME, VOLUME_BYTES},
    wait_until,
};

const VOLUMES: [&str; 4] = ["vm-0", "vm-1", "vm-2", "vm-3"];

/// Runs verified traffic before, during and after `fault`, then compares the images.
/// `fault` receives a function that waits for writes to be acknowledged on every volume.
fn run_under_load(topology: Topology, fault: impl FnOnce(&TestCluster, &dyn Fn())) {
    let cluster = TestCluster::start(topology);
    cluster.create_volumes(&VOLUMES, 32 * MIB).unwrap();
    let load = cluster.start_load(&VOLUMES);
    fault(&cluster, &|| load.wait_for_progress());
    for volume in VOLUMES {
        cluster.wait_for_state(volume, VolumeState::Healthy);
    }
    load.wait_for_progress();
    load.finish();
    cluster.assert_images_converge(&VOLUMES);
}

fn kill_and_restart(cluster: &TestCluster, selector: &str, wait_for_progress: &dyn Fn()) {
    cluster.kill(&[selector]);
    wait_for_progress();
    cluster.start_processes(&[selector]);
}

/// Starts the stopped `member`, and waits until it serves the gateway. It can take seconds to join, and
/// until then the loss of another member is a second one.
fn restart_etcd_member(cluster: &TestCluster, member: &str) {
    let address = cluster.read_manifest_field(member, "address");
    let count_connections = || {
        let log = std::fs::read_to_string(&cluster.get_process("gateway-0").log_file).unwrap();
        log.lines().filter(|it| it.contains("connected to") && it.contains(&address)).count()
    };
    let previous_count = count_connections();
    cluster.start_processes(&[member]);
    wait_until("the gateway reconnects to the member", || {
        (count_connections() > previous_count).then_some(()).ok_or(member)
    });
}

#[test]
fn writes_continue_while_each_rack_is_killed_in_turn() {
    run_under_load(
        Topology { nodes_per_rack: 2, ..Topology::default() },
        |cluster, wait_for_progress| {
            for selector in ["node-1-1", "rack-0", "rack-1", "rack-2"] {
                kill_and_restart(cluster, selector, wait_for_progress);
                for volume in VOLUMES {
                    cluster.wait_for_state(volume, VolumeState::Healthy);
                }
            }
        },
    );
}

#[test]
fn writes_continue_while_a_rack_is_paused() {
    run_under_load(Topology::default(), |cluster, wait_for_progress| {
        cluster.pause(&["rack-1"]);
        wait_for_progress();
        cluster.resume(&["rack-1"]);
    });
}

#[test]
fn clients_resend_to_a_restarted_gateway() {
    run_under_load(Topology::default(), |cluster, wait_for_progress| {
        for _ in 0..3 {
            cluster.kill(&["gateway-0"]);
            cluster.start_processes(&["gateway-0"]);
            wait_for_progress();
        }
    });
}

#[test]
fn failover_needs_no_controller() {
    run_under_load(Topology::default(), |cluster, wait_for_progress| {
        cluster.kill(&["controller"]);
        kill_and_restart(cluster, "rack-0", wait_for_progress);
        // Two replicas are needed, so progress proves that rack-0 has rejoined.
        kill_and_restart(cluster, "rack-1", wait_for_progress);
        cluster.start_processes(&["controller"]);
    });
}

#[test]
fn failover_survives_the_loss_of_any_etcd_member() {
    run_under_load(
        Topology { etcd_members: 3, ..Topology::default() },
        |cluster, wait_for_progress| {
            for (member, rack) in [("etcd-0", "rack-0"), ("etcd-1", "rack-1"), ("etcd-2", "rack-2")]
            {
                cluster.kill(&[member]);
                kill_and_restart(cluster, rack, wait_for_progress);
                restart_etcd_member(cluster, member);
            }
        },
    );
}

#[test]
fn healthy_volumes_serve_io_without_an_etcd_quorum() {
    run_under_load(
        Topology { etcd_members: 3, ..Topology::default() },
        |cluster, wait_for_progress| {
            cluster.kill(&["etcd-0", "etcd-1"]);
            // About 12 s of traffic, which outlasts every lease.
            (0..20).for_each(|_| wait_for_progress());
            cluster.start_processes(&["etcd-0", "etcd-1"]);
        },
    );
}

#[test]
fn killing_every_process_at_once_loses_nothing() {
    run_under_load(Topology::default(), |cluster, wait_for_progress| {
        for _ in 0..2 {
            cluster.kill(&["node", "gateway", "controller", "etcd"]);
            cluster.run_local_command("up", &[] as &[&str]).unwrap();
            wait_for_progress();
        }
    });
}

#[test]
fn removed_node_rejoins_only_with_an_empty_disk() {
    run_under_load(Topology::default(), |cluster, wait_for_writes| {
        cluster.kill(&["node-1-0"]);
        cluster.run(&["node", "remove", "node-1-0", "--yes"]);
        cluster.run_local_command("up", &[""; 0]).unwrap();
        wait_for_writes();
        assert!(cluster.run(&["node", "list"]).contains("removed"));
        cluster.kill(&["node-1-0"]);
        cluster.get_process("node-1-0").wipe_data_dir().unwrap();
        cluster.start_processes(&["node-1-0"]);
    });
}

/// After an etcd restart, a volume would wait for the nodes of the lost rack.
#[test]
fn loss_of_a_rack_and_the_etcd_leader_is_no_etcd_restart_after_the_followers_have_restarted() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.write_detached(0..MIB);
    // An election would make the daemons connect to every member.
    let leader = wait_until("etcd has a leader", || cluster.find_etcd_leader().ok_or(()));
    for member in ["etcd-0", "etcd-1", "etcd-2"].into_iter().filter(|member| *member != leader) {
        cluster.kill(&[member]);
        restart_etcd_member(&cluster, member);
    }
    cluster.kill(&[leader, "rack-2", "controller"]);
    let disk = cluster.attach(VOLUME);
    disk.verify_writes();
    disk.write(0..MIB);
}
