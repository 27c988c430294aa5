//! After a power cut, a quorum of nodes shows any restore of etcd, so dead nodes stop only their own volumes.

use std::{
    collections::BTreeSet,
    fs,
    time::{Duration, Instant},
};

use mirrorvol_core::witness::WitnessCheck;

use crate::{
    harness::{
        Disk, MIB, ReplicaState, TestCluster, Topology, VolumeState,
        scenario::{
            NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, assert_same_content,
            get_region,
        },
        wait_until,
    },
    metadata_loss::{REBUILD, replace_etcd, wait_for_detection},
};

const DAEMONS: [&str; 3] = ["gateway", "controller", "node"];
/// The promised time from the start of a volume's processes to its service.
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(10);

/// Waits until exactly `node_count` nodes count toward the quorum.
pub fn wait_for_witnesses(cluster: &TestCluster, node_count: usize) {
    let client = cluster.connect_etcd();
    wait_until("the witnesses are stored", || match Disk::block_on(client.get_witnesses()) {
        Ok(Some(it)) if it.next.is_none() && it.current.iterate_nodes().len() == node_count => {
            Ok(())
        }
        other => Err(other),
    });
}

fn start_cluster(racks: usize, nodes_per_rack: usize) -> TestCluster {
    let cluster =
        TestCluster::start(Topology { racks, nodes_per_rack, gateways: 2, etcd_members: 1 });
    wait_for_witnesses(&cluster, racks * nodes_per_rack);
    cluster
}

fn list_processes(cluster: &TestCluster, selectors: &[&str]) -> BTreeSet<String> {
    let processes = selectors.iter().flat_map(|selector| cluster.select_processes(selector));
    processes.map(|process| process.name.to_string()).collect()
}

fn list_assigned_nodes(cluster: &TestCluster, volume: &str) -> BTreeSet<String> {
    cluster.get_status(volume).replicas.iter().map(|replica| replica.node.to_string()).collect()
}

fn convert_names(names: &BTreeSet<String>) -> Vec<&str> {
    names.iter().map(String::as_str).collect()
}

fn start_daemons_except(cluster: &TestCluster, excluded: &BTreeSet<String>) {
    cluster.start_processes(&convert_names(&(&list_processes(cluster, &DAEMONS) - excluded)));
}

/// Kills every process while `gateway-0` serves some volumes, and starts all but `dead_processes`.
fn check_power_cut(cluster: &TestCluster, dead_processes: &[&str]) {
    let volumes = Vec::from_iter((0..12).map(|index| format!("vm-{index}")));
    let mut disks = Vec::new();
    for (index, volume) in volumes.iter().enumerate() {
        cluster.create_volume(volume, 4 * MIB);
        let disk = cluster.attach(volume);
        disk.write(0..MIB);
        if index % 3 == 0 { cluster.detach(volume, disk) } else { disks.push(disk) }
    }
    let dead_processes = list_processes(cluster, dead_processes);
    let (unaffected, affected): (Vec<_>, Vec<_>) = volumes
        .iter()
        .partition(|it| list_assigned_nodes(cluster, it).is_disjoint(&dead_processes));
    assert!(!unaffected.is_empty() && !affected.is_empty(), "affected={affected:?}");
    cluster.kill(&[&DAEMONS[..], &["etcd"]].concat());
    drop(disks);

    cluster.start_processes(&["etcd"]);
    start_daemons_except(cluster, &dead_processes);
    let start_time = Instant::now();
    let attach = |volume: &str| {
        wait_until("the volume is served", || cluster.try_attach("gateway-0", volume))
    };
    for volume in unaffected {
        let disk = attach(volume);
        disk.verify_writes();
        disk.write(MIB..2 * MIB);
    }
    let recovery_time = start_time.elapsed();
    println!("recovery_time={recovery_time:?}");
    assert!(recovery_time < MAX_RECOVERY_TIME, "recovery_time={recovery_time:?}");
    for volume in &affected {
        assert!(cluster.try_attach("gateway-0", volume).is_err(), "{volume} is served");
    }
    cluster.start_processes(&convert_names(&dead_processes));
    affected.into_iter().for_each(|volume| attach(volume).verify_writes());
}

/// Without the other nodes' counters, a restore of etcd could hide that generation.
#[test]
fn every_running_node_advances_its_counter_for_a_generation_with_one_member() {
    let cluster = start_cluster(4, 1);
    cluster.run(&["volume", "create", VOLUME, "--size=4M", "--min-write-replicas=1"]);
    let disk = cluster.attach(VOLUME);
    disk.write(0..MIB);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let assigned_nodes = list_assigned_nodes(&cluster, VOLUME);
    let killed_nodes = &convert_names(&assigned_nodes)[1..];
    let mut nodes = cluster.select_processes("node");
    nodes.retain(|node| !killed_nodes.contains(&node.name.as_str()));
    let read_counters = || {
        let paths = nodes.iter().map(|node| node.get_data_dir().join("etcd-witness.json"));
        Vec::from_iter(paths.map(|path| fs::read(path).unwrap()))
    };
    let count_requests = || cluster.read_logs().matches("asked for a witness advance").count();
    let (earlier_counters, earlier_request_count) = (read_counters(), count_requests());

    cluster.kill(killed_nodes);
    disk.write(MIB..2 * MIB);
    wait_until("every running node has advanced its counter on request", || {
        let request_count = count_requests() - earlier_request_count;
        let pairs = read_counters().into_iter().zip(&earlier_counters);
        let advanced_count = pairs.filter(|(new, old)| new != *old).count();
        let is_advanced = request_count.min(advanced_count) == nodes.len();
        is_advanced.then_some(()).ok_or((request_count, advanced_count))
    });
}

#[test]
fn dead_node_and_gateway_stop_only_the_nodes_volumes_after_a_power_cut() {
    check_power_cut(&start_cluster(5, 1), &["node-4-0", "gateway-1"]);
}

#[test]
fn dead_rack_stops_only_its_own_volumes_after_a_power_cut() {
    check_power_cut(&start_cluster(5, 2), &["rack-4"]);
}

/// Half of five nodes would tolerate only one that is dead.
#[test]
fn dead_rack_with_two_of_five_nodes_stops_no_other_volume_after_a_power_cut() {
    let cluster = start_cluster(4, 2);
    for node in ["node-0-1", "node-1-1", "node-2-1"] {
        cluster.stop(&[node]);
        cluster.run(&["node", "remove", node, "--yes"]);
    }
    wait_for_witnesses(&cluster, 5);
    for node in ["node-3-0", "node-3-1"] {
        cluster.run(&["node", "drain", node, "--wait"]);
    }
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.write_detached(get_region(0));
    cluster.kill(&["gateway", "controller", NODE_A, NODE_B, NODE_C, "rack-3", "etcd"]);
    cluster.start_processes(&["etcd", "gateway", NODE_A, NODE_B, NODE_C]);
    wait_until("the volume is served", || cluster.try_attach("gateway-0", VOLUME)).verify_writes();
}

/// Only the replacement has the last write. It is down, and the other member's disk is rolled back.
#[test]
fn witnesses_show_a_restore_that_erases_a_replacement() {
    let cluster = start_cluster(7, 1);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.write_detached(get_region(0));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let original_nodes = list_assigned_nodes(&cluster, VOLUME);
    let [a, b, c] = convert_names(&original_nodes)[..] else { panic!("{original_nodes:?}") };
    let disk_backup = cluster.snapshot_data_dir(a);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.pause(&["etcd-0"]);
    let etcd_backup = cluster.back_up_data_dir("etcd-0");
    cluster.resume(&["etcd-0"]);
    cluster.kill(&[b, c]);
    let disk = wait_until("the volume attaches", || cluster.try_attach("gateway-0", VOLUME));
    disk.write(get_region(0));
    let replacements = &list_assigned_nodes(&cluster, VOLUME) - &original_nodes;
    cluster.detach(VOLUME, disk);

    cluster.kill(&DAEMONS);
    cluster.clear_saved_acked_positions();
    cluster.restore_data_dir(a, &disk_backup);
    replace_etcd(&cluster, Some(&etcd_backup));
    cluster.start_processes(&["gateway", "controller", a, b, c]);
    // One of these may have advanced its counter since the backup, and then shows the restore too.
    wait_until("the gateway refuses the volume", || {
        let refusal =
            cluster.try_attach("gateway-0", VOLUME).err().expect("it is served").to_string();
        (refusal.contains("proven current") || refusal.contains("later state"))
            .then_some(())
            .ok_or(refusal)
    });
    start_daemons_except(
        &cluster,
        &(&replacements | &list_processes(&cluster, &["gateway", "controller", a, b, c])),
    );
    wait_for_detection(&cluster, 7 - replacements.len());
    assert!(cluster.try_attach("gateway-0", VOLUME).is_err());

    cluster.start_processes(&convert_names(&replacements));
    wait_for_detection(&cluster, 7);
    cluster.run(&[&REBUILD[..], &["--lost-node", a]].concat());
    wait_until("the volume is served", || cluster.try_attach("gateway-0", VOLUME)).verify_writes();
}

/// The documented limit: two nodes of the quorum are rolled back with etcd, and the third is down. The
/// running processes then equal a cluster after a power cut with one dead node.
#[test]
fn restore_with_two_rolled_back_witnesses_is_noticed_only_when_the_third_returns() {
    let cluster = start_cluster(5, 1);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.fill_regions(&[(0, 1)]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let members = list_assigned_nodes(&cluster, VOLUME);
    let nodes = list_processes(&cluster, &["node"]);
    cluster.kill(&[&DAEMONS[..], &["etcd"]].concat());
    let etcd_backup = cluster.back_up_data_dir("etcd-0");
    let disk_backups =
        Vec::from_iter(nodes.iter().map(|node| (node, cluster.back_up_data_dir(node))));
    cluster.start_processes(&[&["etcd"], &DAEMONS[..]].concat());
    let disk = wait_until("the volume attaches", || cluster.try_attach("gateway-0", VOLUME));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&convert_names(&members)[1..]);
    disk.fill_range(get_region(0), 2);
    let replacement = cluster.get_status(VOLUME).replicas[3].node.to_string();
    cluster.detach(VOLUME, disk);

    cluster.kill(&DAEMONS);
    cluster.clear_saved_acked_positions();
    // The stopped members are rolled back too, since their counters advanced at the restart.
    for (node, backup) in disk_backups.iter().filter(|it| *it.0 != replacement) {
        cluster.restore_data_dir(node, backup);
    }
    replace_etcd(&cluster, Some(&etcd_backup));
    start_daemons_except(&cluster, &[replacement.clone()].into());
    let disk = wait_until("the volume is served", || cluster.try_attach("gateway-0", VOLUME));
    assert_same_content(&disk.read_range(get_region(0)), &[1; MIB as usize]);
    cluster.detach(VOLUME, disk);
    cluster.start_processes(&[&replacement]);
    wait_for_detection(&cluster, 5);
}

#[test]
fn replacement_waits_until_half_of_the_nodes_have_recorded_it() {
    let cluster = start_cluster(7, 1);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let disk = cluster.attach(VOLUME);
    let members = list_assigned_nodes(&cluster, VOLUME);
    let spares = &list_processes(&cluster, &["node"]) - &members;
    let (members, spares) = (convert_names(&members), convert_names(&spares));
    cluster.kill(&[&spares[2..], &members[1..]].concat());
    let write = disk.spawn_write(get_region(0));
    cluster.wait_for_status_text("once half of all nodes have recorded it");
    assert!(!write.is_finished());

    cluster.start_processes(&[spares[2]]);
    Disk::block_on(write).unwrap().unwrap();
    let status = cluster.get_status(VOLUME);
    assert!(status.replicas[3..].iter().any(|it| it.state == ReplicaState::InSync), "{status:#?}");
}

#[test]
fn check_of_a_wiped_node_counts_toward_no_quorum() {
    let cluster = start_cluster(5, 1);
    cluster.kill(&[&DAEMONS[..], &["etcd"]].concat());
    fs::remove_file(cluster.get_process(NODE_A).get_data_dir().join("etcd-witness.json")).unwrap();
    cluster.start_processes(&["etcd"]);
    start_daemons_except(&cluster, &list_processes(&cluster, &["node-4-0"]));
    let client = cluster.connect_etcd();
    let wait_for_check = |expected| {
        wait_until("the check has its result", || match Disk::block_on(client.check_cluster()) {
            Ok(continuity) if continuity.witness_check == expected => Ok(()),
            other => Err(other),
        })
    };
    wait_until("only the stopped node is awaited", || {
        match Disk::block_on(client.list_awaited_witnesses()) {
            Ok(nodes) if nodes == ["node-4-0".parse().unwrap()].into() => Ok(()),
            other => Err(other),
        }
    });
    wait_for_check(WitnessCheck::Partial);
    cluster.start_processes(&["node-4-0"]);
    wait_for_check(WitnessCheck::Complete);
}

#[test]
fn promotion_warns_only_without_a_quorum() {
    for has_quorum in [true, false] {
        let cluster = start_cluster(if has_quorum { 5 } else { 3 }, 1);
        cluster.create_volume(VOLUME, VOLUME_BYTES);
        cluster.write_detached(get_region(0));
        let members = list_assigned_nodes(&cluster, VOLUME);
        let members = convert_names(&members);
        cluster.kill(&members[..1]);
        cluster.write_detached(get_region(1));
        cluster.kill(&members[1..]);
        cluster.start_processes(&members[..1]);
        cluster.wait_for_state(VOLUME, VolumeState::Unavailable);
        let command =
            ["volume", "force-promote", VOLUME, "--node", members[0], "--accept-data-loss"];
        let output = cluster.run_command(&command).unwrap();
        let warning = "Too few nodes are up to record the promotion";
        assert_eq!(output.contains(warning), !has_quorum, "{output}");
        assert_eq!(cluster.read_logs().contains(warning), !has_quorum);
        assert_contains(&cluster.run(&["volume", "lineage", VOLUME]), "forced");
    }
}
