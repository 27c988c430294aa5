//! A restored etcd serves no old data, also if no process has seen its revision decrease.

use std::{
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use mirrorvol_api::{ClusterStatus, NodeState, NodeStatus};
use mirrorvol_core::record::{Assignment, Availability, ReplicaState, SwapOutcome};
use mirrorvol_metadata::{Client, Error, Event, EventLevel};

use crate::{
    harness::{
        Disk, MIB, TestCluster, Topology, VolumeState,
        etcd::run_snapshot_restore,
        scenario::{
            NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_same_content, build_content,
            get_region,
        },
        wait_until,
    },
    metadata_loss::{
        REBUILD, find_offered_generation, replace_etcd, wait_for_detection, wait_for_nodes,
    },
};

const DAEMONS: [&str; 3] = ["gateway", "controller", "node"];

/// Returns a cluster with three spare nodes, the volume's nodes, and a backup of etcd.
fn start_with_backup() -> (TestCluster, [String; 3], String) {
    let cluster = TestCluster::start(Topology { nodes_per_rack: 2, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.write_detached(get_region(0));
    let replicas = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas;
    // The confirmation after a restart of etcd would leave a later epoch on every replica.
    let backup = cluster.snapshot_data_dir("etcd-0");
    (cluster, [0, 1, 2].map(|index| replicas[index].node.to_string()), backup)
}

/// Also deletes the gateways' saved acked positions, so that only the nodes can show a restore.
fn kill_daemons(cluster: &TestCluster) {
    cluster.kill(&DAEMONS);
    cluster.clear_saved_acked_positions();
}

fn start_daemons_except(cluster: &TestCluster, excluded: &[&str]) {
    let processes = DAEMONS.iter().flat_map(|role| cluster.select_processes(role));
    let names = processes.map(|process| process.name.as_str());
    cluster.start_processes(&Vec::from_iter(names.filter(|name| !excluded.contains(name))));
}

#[track_caller]
fn assert_not_served(cluster: &TestCluster) {
    assert!(cluster.try_attach("gateway-0", VOLUME).is_err(), "{:#?}", cluster.get_status(VOLUME));
}

#[test]
fn lone_stale_replica_is_not_served_after_a_restore_that_nothing_detects() {
    let (cluster, [a, b, c], backup) = start_with_backup();
    cluster.kill(&[&a]);
    cluster.write_detached(get_region(0));
    kill_daemons(&cluster);
    replace_etcd(&cluster, Some(&backup));
    for node in cluster.select_processes("node") {
        std::fs::remove_file(node.get_data_dir().join("etcd-witness.json")).unwrap();
    }
    start_daemons_except(&cluster, &[&b, &c]);
    cluster.assert_unavailable();
    cluster.wait_for_status_text("all of etcd has restarted");
    cluster.wait_for_status(VOLUME, "waits for both", |status| status.waiting_for.len() == 2);
    assert_eq!(cluster.assert_unavailable().replicas.len(), 3, "a spare node was assigned");

    cluster.start_processes(&[&b, &c]);
    cluster.wait_for_status_text("cluster rebuild");
    cluster.run(&REBUILD);
    cluster.assert_recovery();
}

#[test]
fn writes_on_a_wiped_member_and_an_absent_replacement_block_the_rebuild() {
    let (cluster, [a, b, c], backup) = start_with_backup();
    let disk = cluster.attach(VOLUME);
    cluster.kill(&[&a, &b]);
    disk.write(get_region(0));
    cluster.detach(VOLUME, disk);
    let replacement = cluster.get_status(VOLUME).replicas[3].node.to_string();
    kill_daemons(&cluster);
    replace_etcd(&cluster, Some(&backup));
    cluster.wipe_data_dir(&c);
    start_daemons_except(&cluster, &[&replacement]);
    wait_for_detection(&cluster, 5);
    for options in [&["--restored"][..], &["--lost-node", &c]] {
        cluster.assert_refused(&[&REBUILD[..], options].concat(), "refused 1 volume");
        assert_not_served(&cluster);
    }
    cluster.start_processes(&[&replacement]);
    wait_for_nodes(&cluster, 6);
    cluster.run(&[&REBUILD[..], &["--lost-node", &c]].concat());
    cluster.attach(VOLUME).verify_writes();
}

#[test]
fn writes_on_absent_nodes_that_no_lineage_names_block_the_rebuild() {
    let (cluster, old_nodes, _) = start_with_backup();
    let old_nodes = old_nodes.each_ref().map(String::as_str);
    let node_backups = old_nodes.map(|node| cluster.back_up_data_dir(node));
    // A witness counter that is newer on a node than in etcd would show the restore.
    let etcd_backup = cluster.snapshot_data_dir("etcd-0");
    for node in old_nodes {
        cluster.run(&["node", "drain", node, "--wait"]);
    }
    cluster.write_detached(get_region(0));
    let replicas = cluster.get_status(VOLUME).replicas;
    let new_nodes = Vec::from_iter(replicas.iter().map(|replica| replica.node.as_str()));
    kill_daemons(&cluster);
    replace_etcd(&cluster, Some(&etcd_backup));
    for (node, backup) in old_nodes.iter().zip(&node_backups) {
        cluster.restore_data_dir(node, backup);
    }
    start_daemons_except(&cluster, &new_nodes);
    wait_until("exactly the old nodes are up", || {
        let nodes: Vec<NodeStatus> = cluster.query_json(&["node", "list"]).unwrap_or_default();
        let is_expected = |node: &NodeStatus| {
            (node.state == NodeState::Up) == old_nodes.contains(&node.name.as_str())
        };
        if !nodes.is_empty() && nodes.iter().all(is_expected) { Ok(()) } else { Err(nodes) }
    });
    cluster.wait_for_status_text("cluster recover --without");
    assert_not_served(&cluster);
    // The operator ignores the risk of a restore, so the old nodes start a branch of their own.
    cluster.run(&[&["cluster", "recover", "--yes", "--without"], &new_nodes[..]].concat());
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    for options in [&["--restored"][..], &["--lost-node", new_nodes[0]]] {
        cluster.assert_refused(&[&REBUILD[..], options].concat(), "refused 1 volume");
        assert_not_served(&cluster);
    }
    cluster.start_processes(&new_nodes);
    wait_for_nodes(&cluster, 6);
    cluster.assert_refused(&REBUILD, "refused 1 volume");
    assert_not_served(&cluster);
    let generation = find_offered_generation(&cluster, new_nodes[0]);
    cluster.run(&[&REBUILD[..], &["--keep-generation", &generation]].concat());
    cluster.attach(VOLUME).verify_writes();
}

#[test]
fn restored_snapshot_is_detected_although_its_revision_is_higher() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    let snapshot = cluster.get_scratch_path("snapshot.db");
    cluster.run_etcdctl("etcd-0", &["snapshot", "save", &snapshot]);
    cluster.kill(&[NODE_A]);
    cluster.write_detached(get_region(0));
    cluster.kill(&["controller", NODE_B, NODE_C]);
    cluster.pause(&["gateway"]);
    let lost_revision = Disk::block_on(cluster.connect_etcd().get_revision()).unwrap();

    cluster.kill(&["etcd-0"]);
    cluster.wipe_data_dir("etcd-0");
    let peer_url = cluster.read_manifest_field("etcd-0", "peer_url");
    let options = [
        format!("--data-dir={}", cluster.get_process("etcd-0").get_data_dir().display()),
        format!("--initial-cluster=etcd-0={peer_url}"),
        format!("--initial-advertise-peer-urls={peer_url}"),
    ];
    let mut arguments = vec![&snapshot, "--name=etcd-0"];
    arguments.extend(options.iter().map(String::as_str));
    let can_bump_revision = run_snapshot_restore(&["--help"]).contains("--bump-revision");
    if can_bump_revision {
        arguments.extend(["--bump-revision=1000000", "--mark-compacted"]);
    }
    run_snapshot_restore(&arguments);
    cluster.start_processes(&["etcd-0"]);
    let client = cluster.connect_etcd();
    let revision = Disk::block_on(client.get_revision()).unwrap();
    assert_eq!(revision > lost_revision, can_bump_revision);
    // These writes have the effect of `--bump-revision`, which older releases lack.
    let event = Event::new(EventLevel::Info, "test".parse().unwrap(), String::new());
    (revision..=lost_revision).for_each(|_| Disk::block_on(client.store_event(&event)).unwrap());

    cluster.resume(&["gateway"]);
    wait_until("the gateway reports the restore", || {
        match cluster.try_attach("gateway-0", VOLUME) {
            Err(error) if error.to_string().contains("Raft log was replaced") => Ok(()),
            other => Err(other.err().expect("the volume is served")),
        }
    });
    cluster.start_processes(&["controller", "node"]);
    wait_for_detection(&cluster, 3);
    cluster.run(&REBUILD);
    cluster.assert_recovery();
}

#[test]
fn lone_survivor_is_served_after_a_rolling_restart_of_etcd() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.write_detached(get_region(0));
    cluster.kill(&[NODE_B, NODE_C]);
    for member in ["etcd-0", "etcd-1", "etcd-2"] {
        cluster.kill(&[member]);
        let address = cluster.read_manifest_field(member, "address");
        let is_named =
            |status: &ClusterStatus| status.warnings.iter().any(|it| it.contains(&address));
        cluster.wait_for_cluster("warns of the member", is_named);
        cluster.start_processes(&[member]);
        cluster.wait_for_cluster("has the member again", |status| !is_named(status));
    }
    cluster.attach(VOLUME).verify_writes();
}

#[test]
fn controller_confirms_records_after_a_restart_of_etcd() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    let generation = cluster.get_status(VOLUME).generation;
    cluster.kill(&["etcd"]);
    cluster.start_processes(&["etcd"]);
    cluster.wait_for_status(VOLUME, "is confirmed", |status| status.generation > generation);
    cluster.kill(&[NODE_B, NODE_C]);
    cluster.attach(VOLUME).verify_writes();
}

#[test]
fn swap_of_a_lost_record_fails_although_its_revision_is_in_use_again() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.stop(&["controller"]);
    let client = cluster.connect_etcd();
    let stored = Disk::block_on(client.read_record(&VOLUME.parse().unwrap())).unwrap().unwrap();
    let mut lost = stored.record.clone();
    lost.membership.epoch += 1;
    let swap = |previous| Disk::block_on(client.replace_record(stored.revision, previous, &lost));
    assert_eq!(swap(&lost), SwapOutcome::Conflict(Some(stored.clone().into())));
    assert!(matches!(swap(&stored.record), SwapOutcome::Written { .. }));
}

/// Copies etcd's data directory without a restart, which would be an etcd restart.
fn back_up_running_etcd(cluster: &TestCluster) -> String {
    cluster.pause(&["etcd-0"]);
    let backup = cluster.back_up_data_dir("etcd-0");
    cluster.resume(&["etcd-0"]);
    backup
}

#[test]
fn displaced_owner_neither_writes_nor_reads_after_a_restore() {
    let topology = Topology { nodes_per_rack: 2, gateways: 2, ..Topology::default() };
    let cluster = TestCluster::start(topology);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let former = cluster.attach(VOLUME);
    former.fill_range(get_region(0), 1);
    let replicas = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas;
    let [a, b, c] = [0, 1, 2].map(|index| replicas[index].node.to_string());
    let nodes = cluster.select_processes("node");
    let mut spares = Vec::from_iter(nodes.iter().map(|node| node.name.as_str()));
    spares.retain(|&node| node != a && node != b && node != c);
    let d = spares[0];
    cluster.kill(&[&spares[..], &["controller"]].concat());
    let (client, name) = (cluster.connect_etcd(), VOLUME.parse().unwrap());
    Disk::block_on(client.update_record(&name, |record| {
        record.membership.assignments.push(Assignment::new(d.parse().unwrap()));
        Ok::<(), Error>(())
    }))
    .unwrap();
    let read_record = |client: &Client| Disk::block_on(client.read_record(&name)).unwrap().unwrap();
    wait_until("the owner reports the replacement", || {
        let reports = read_record(&client).record.status.report.replicas;
        let is_offline = reports.get(3).is_some_and(|it| it.state == ReplicaState::Offline);
        if is_offline { Ok(()) } else { Err(reports) }
    });
    drop(client);
    cluster.pause(&["gateway-0", &a, &b]);
    let backup = back_up_running_etcd(&cluster);

    cluster.start_processes(&["controller", d]);
    let successor =
        wait_until("gateway-1 serves the volume", || cluster.try_attach("gateway-1", VOLUME));
    successor.fill_range(get_region(0), 2);
    cluster.kill(&["gateway-1", "controller", &c, d]);
    replace_etcd(&cluster, Some(&backup));
    let client = cluster.connect_etcd();
    let head = read_record(&client).record.membership.head;
    let write = former.spawn_write(get_region(1));
    cluster.resume(&["gateway-0", &a, &b]);
    wait_until("the former owner reports that it cannot continue", || {
        let record = read_record(&client).record;
        assert_eq!(record.membership.head, head, "the former owner has committed a generation");
        match record.status.report.availability {
            Availability::Unavailable { .. } => Ok(()),
            other => Err(other),
        }
    });
    assert!(!write.is_finished() || Disk::block_on(write).unwrap().is_err());

    cluster.kill(&["gateway-0"]);
    cluster.start_processes(&[&spares[..], &["controller", "gateway-1", &c]].concat());
    wait_for_nodes(&cluster, 6);
    cluster.run(&[&REBUILD[..], &["--restored"]].concat());
    // This process has lost two connections without NBD_CMD_DISC, so it may be fenced.
    let uri = cluster.get_uri("gateway-1", VOLUME).to_string();
    let content = wait_until("gateway-1 serves the volume to a new process", || {
        let output = Command::new("nbdcopy").args([&uri, "-"]).output().unwrap();
        output.status.success().then_some(output.stdout).ok_or(String::from_utf8(output.stderr))
    });
    assert_same_content(&content[..MIB as usize], &[2; MIB as usize]);
    cluster.start_processes(&["gateway-0"]);
    cluster.forget_clients(VOLUME);
    let disk = wait_until("gateway-1 serves the volume to this process", || {
        cluster.try_attach("gateway-1", VOLUME)
    });
    assert_same_content(&disk.read_range(get_region(0)), &[2; MIB as usize]);
}

#[test]
fn commit_is_not_sent_to_an_etcd_that_restarted_after_the_last_check() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    kill_daemons(&cluster);
    let (client, name) = (cluster.connect_etcd(), VOLUME.parse().unwrap());
    Disk::block_on(client.check_cluster()).unwrap();
    let stored = Disk::block_on(client.read_record(&name)).unwrap().unwrap();
    let mut record = stored.record.clone();
    record.membership.head = None;
    cluster.kill(&["etcd"]);
    cluster.start_processes(&["etcd"]);
    assert!(client.get_continuity().unwrap().covers_record(&record));
    let outcome = Disk::block_on(client.replace_record(stored.revision, &stored.record, &record));
    assert_eq!(outcome, SwapOutcome::Unknown);
    assert_eq!(Disk::block_on(client.read_record(&name)).unwrap(), Some(stored));
}

#[test]
fn stale_replica_and_two_blank_ones_are_served_only_after_a_promotion() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&[NODE_A]);
    let backup = back_up_running_etcd(&cluster);
    cluster.fill_regions(&[(0, 2)]);
    kill_daemons(&cluster);
    replace_etcd(&cluster, Some(&backup));
    [NODE_B, NODE_C].into_iter().for_each(|node| cluster.wipe_data_dir(node));
    cluster.start_processes(&DAEMONS);
    wait_for_nodes(&cluster, 3);
    cluster.assert_unavailable();
    cluster.wait_for_status_text("all of etcd has restarted");
    cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_A, "--accept-data-loss"]);
    cluster.assert_volume_content(&build_content(&[(0, 1)]));
}

/// The old branch has the higher epoch, since the promotion followed a restore.
fn lose_metadata_beside_divergent_promotion() -> TestCluster {
    let cluster = TestCluster::start_with_single_writer_volume();
    cluster.fill_regions(&[(0, 1)]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&[NODE_C]);
    let backup = back_up_running_etcd(&cluster);
    (0..20).for_each(|_| cluster.fill_regions(&[(1, 2)]));
    cluster.kill(&DAEMONS);
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&["gateway", "controller", NODE_C]);
    cluster.assert_unavailable();
    cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_C, "--accept-data-loss"]);
    cluster.fill_regions(&[(1, 3)]);
    cluster.kill(&DAEMONS);
    replace_etcd(&cluster, None);
    cluster.start_processes(&DAEMONS);
    wait_for_detection(&cluster, 3);
    cluster.assert_refused(&REBUILD, "refused 1 volume");
    assert_not_served(&cluster);
    cluster
}

#[test]
fn kept_generation_selects_a_history_whose_node_is_named_as_lost() {
    let cluster = lose_metadata_beside_divergent_promotion();
    let command = [&REBUILD[..], &["--lost-node", NODE_C, "--keep-generation"]].concat();
    cluster.assert_refused(&[&command[..], &["7"]].concat(), "invalid generation id");
    cluster.run(&[&command[..], &[&find_offered_generation(&cluster, NODE_C)]].concat());
    cluster.assert_volume_content(&build_content(&[(0, 1), (1, 3)]));
    cluster.wait_for_quarantine(&[NODE_A, NODE_B]);
}

#[test]
fn rebuild_does_not_revert_a_promotion() {
    let cluster = lose_metadata_beside_divergent_promotion();
    let command = [&REBUILD[..], &["--lost-node", NODE_A, "--lost-node", NODE_B]].concat();
    cluster.assert_refused(&command, "refused 1 volume");
    let generation = find_offered_generation(&cluster, NODE_C);
    cluster.run(&[&REBUILD[..], &["--keep-generation", &generation]].concat());
    cluster.assert_volume_content(&build_content(&[(0, 1), (1, 3)]));
    cluster.wait_for_quarantine(&[NODE_A, NODE_B]);
}

#[test]
fn majority_refuses_an_old_copy_and_a_lagging_member_beside_a_blank_one() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    cluster.run(&["volume", "quorum", VOLUME, "majority"]);
    cluster.wait_for_status(VOLUME, "has the chosen quorum", |status| {
        status.active_write_quorum == status.write_quorum
    });
    disk.write(get_region(0));
    cluster.pause(&[NODE_A]);
    let backup = cluster.back_up_data_dir(NODE_A);
    cluster.resume(&[NODE_A]);
    cluster.kill(&[NODE_C]);
    disk.write(get_region(0));
    kill_daemons(&cluster);
    cluster.restore_data_dir(NODE_A, &backup);
    cluster.wipe_data_dir(NODE_B);
    cluster.start_processes(&DAEMONS);
    wait_for_nodes(&cluster, 3);
    cluster.assert_unavailable();
}

/// The removal of a surplus replica waits for this confirmation.
#[test]
fn idle_owner_confirms_its_record_after_an_etcd_restart() {
    let cluster = TestCluster::start_with_volume(&[]);
    let (client, name) = (cluster.connect_etcd(), VOLUME.parse().unwrap());
    let read_record = || Some(Disk::block_on(client.read_record(&name)).ok()??.record);
    let _disk = cluster.attach(VOLUME);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let previous = read_record().unwrap();
    assert!(previous.membership.owner.is_some());
    cluster.kill(&["etcd"]);
    cluster.start_processes(&["etcd"]);
    let confirmed = wait_until("the record is confirmed", || match read_record() {
        Some(record) if record.membership.confirmed_term > previous.membership.confirmed_term => {
            Ok(record)
        }
        other => Err(other.map(|record| record.membership.confirmed_term)),
    });
    assert_eq!(confirmed.membership.owner, previous.membership.owner);
}

#[test]
fn stale_pair_is_not_served_after_a_restore() {
    let cluster = TestCluster::start(Topology { racks: 4, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let disk = cluster.attach(VOLUME);
    disk.write(get_region(0));
    let replicas = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas;
    let stale_nodes = [0, 1].map(|index| replicas[index].node.as_str());
    cluster.pause(&["gateway"]);
    cluster.kill(&stale_nodes);
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.resume(&["gateway"]);
    disk.write(get_region(0));
    kill_daemons(&cluster);
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&[stale_nodes, ["controller", "gateway"]].concat());
    cluster.assert_awaited(replicas[2].node.as_str());
    // Longer than any timeout of a confirmation.
    std::thread::sleep(std::time::Duration::from_secs(8));
    assert_not_served(&cluster);

    start_daemons_except(&cluster, &[stale_nodes[0], stale_nodes[1], "controller-0", "gateway-0"]);
    wait_for_detection(&cluster, 4);
    cluster.run(&REBUILD);
    cluster.attach(VOLUME).verify_writes();
}

/// Restarts all processes but the one node without a replica. Returns once the volume waits for that
/// node, as it does in a cluster of fewer than five.
fn restart_without_spare_node() -> (TestCluster, String) {
    let cluster = TestCluster::start(Topology { racks: 4, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.write_detached(get_region(0));
    let replicas = cluster.wait_for_state(VOLUME, VolumeState::Healthy).replicas;
    let members = Vec::from_iter(replicas.iter().map(|replica| replica.node.to_string()));
    let mut nodes = cluster.select_processes("node").into_iter().map(|node| node.name.to_string());
    let spare_node = nodes.find(|node| !members.contains(node)).unwrap();
    cluster.kill(&DAEMONS);
    cluster.kill(&["etcd-0"]);
    cluster.start_processes(&["etcd-0"]);
    start_daemons_except(&cluster, &[&spare_node]);
    cluster.wait_for_status_text("cluster recover --without");
    assert_not_served(&cluster);
    (cluster, spare_node)
}

#[test]
fn start_of_the_last_node_ends_the_wait_after_an_etcd_restart() {
    let (cluster, spare_node) = restart_without_spare_node();
    cluster.start_processes(&[&spare_node]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.attach(VOLUME).verify_writes();
}

#[test]
fn removal_of_the_last_node_ends_the_wait_after_an_etcd_restart() {
    let (cluster, spare_node) = restart_without_spare_node();
    cluster.run(&["node", "remove", &spare_node, "--yes"]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.attach(VOLUME).verify_writes();
}

#[test]
fn proceeding_without_the_last_node_ends_the_wait_after_an_etcd_restart() {
    let (cluster, spare_node) = restart_without_spare_node();
    cluster.run(&["cluster", "recover", "--without", &spare_node, "--yes"]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.attach(VOLUME).verify_writes();
}

#[test]
fn election_during_a_network_outage_is_an_etcd_restart_only_if_etcd_has_restarted() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    // No connection of the test may outlast an election.
    let read_terms = || {
        wait_until("etcd answers", || Disk::block_on(cluster.connect_etcd().check_cluster())).terms
    };
    let is_link_up = Arc::new(AtomicBool::new(true));
    let endpoint = cluster.start_etcd_proxy({
        let is_link_up = is_link_up.clone();
        move || is_link_up.load(Ordering::SeqCst)
    });
    cluster.stop(&DAEMONS);
    cluster.redirect_etcd_endpoint("controller-0", &endpoint);

    let term = read_terms().last;
    is_link_up.store(false, Ordering::SeqCst);
    // Each member leads a later term, so none still reports `term`.
    for member in ["etcd-0", "etcd-1", "etcd-2", "etcd-0"] {
        cluster.move_etcd_leader(member);
    }
    assert!(read_terms().first > term, "a connection has outlasted the election");
    is_link_up.store(true, Ordering::SeqCst);
    let term = wait_until("the controller dismisses the etcd restart", || {
        let terms = read_terms();
        if terms.first <= term { Ok(terms.last) } else { Err(terms) }
    });

    cluster.kill(&["etcd"]);
    let previous_count = cluster.count_identifications("controller-0");
    cluster.start_processes(&["etcd"]);
    cluster.wait_for_identification("controller-0", previous_count);
    // A deletion begins with a check of the cluster, which stores the controller's terms.
    wait_until("the controller checks the cluster", || {
        let error = cluster.run_failing(&["volume", "delete", "missing", "--yes"]);
        if error.contains("missing") { Ok(()) } else { Err(error) }
    });
    assert!(read_terms().first > term, "the restart of all members is no etcd restart");
}

#[test]
fn election_that_no_controller_and_no_connection_outlasts_is_no_etcd_restart() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    let read_terms = || {
        wait_until("etcd answers", || Disk::block_on(cluster.connect_etcd().check_cluster())).terms
    };
    cluster.wait_for_identification("controller-0", 2);
    cluster.stop(&DAEMONS);
    let term = read_terms().last;
    for member in ["etcd-0", "etcd-1", "etcd-2", "etcd-0"] {
        cluster.move_etcd_leader(member);
    }
    assert!(read_terms().first > term, "a connection has outlasted the election");
    cluster.start_processes(&["controller"]);
    let term = wait_until("the controller dismisses the etcd restart", || {
        let terms = read_terms();
        if terms.first <= term { Ok(terms.last) } else { Err(terms) }
    });

    // The controller's files name the earlier processes of two members.
    cluster.stop(&["controller"]);
    cluster.kill(&["etcd-1", "etcd-2"]);
    cluster.start_processes(&["etcd-1", "etcd-2"]);
    for member in ["etcd-1", "etcd-2", "etcd-0"] {
        cluster.move_etcd_leader(member);
    }
    let previous_count = cluster.count_identifications("controller-0");
    cluster.start_processes(&["controller"]);
    cluster.wait_for_identification("controller-0", previous_count + 2);
    wait_until("the controller checks the cluster", || {
        let error = cluster.run_failing(&["volume", "delete", "missing", "--yes"]);
        if error.contains("missing") { Ok(()) } else { Err(error) }
    });
    assert!(read_terms().first > term, "the restart of two members is no etcd restart");
}
