//! `cluster recover` after a power cut from which some machines do not return.

use std::collections::BTreeSet;

use mirrorvol_api::{
    AwaitedKind, ClusterStatus, NodeState, NodeStatus, RecoveryOutcome, RecoveryReport, RiskKind,
};

use crate::harness::{
    MIB, ReplicaState, TestCluster, Topology, VolumeState,
    scenario::{NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, get_region},
    wait_until,
};
use crate::witness_quorum::wait_for_witnesses;

const VOLUMES: [&str; 6] = ["vm-0", "vm-1", "vm-2", "vm-3", "vm-4", "vm-5"];
const RESYNC_METRIC: &str = "mirrorvol_resync_received_bytes_total";
const WRITTEN_BYTES: u64 = 8 * MIB;

/// Kills every process, and starts all but those that `dead_selectors` select.
fn cut_power(cluster: &TestCluster, dead_selectors: &[&str]) {
    cluster.kill(&["etcd", "gateway", "controller", "node"]);
    let dead = Vec::from_iter(dead_selectors.iter().flat_map(|it| cluster.select_processes(it)));
    let names = cluster.get_processes().iter().map(|process| process.name.as_str());
    cluster.start_processes(&Vec::from_iter(
        names.filter(|name| dead.iter().all(|process| process.name != *name)),
    ));
}

/// Cuts the power while `gateway-1` serves `VOLUMES`. Returns the volumes with a replica on a dead node.
fn start_after_power_cut(dead_selectors: &[&str]) -> (TestCluster, BTreeSet<&'static str>) {
    let cluster =
        TestCluster::start(Topology { nodes_per_rack: 2, gateways: 2, ..Topology::default() });
    wait_for_witnesses(&cluster, 6);
    cluster.create_volumes(&VOLUMES, VOLUME_BYTES).unwrap();
    let disks =
        VOLUMES.map(|volume| wait_until(volume, || cluster.try_attach("gateway-1", volume)));
    disks.iter().for_each(|disk| disk.write(0..WRITTEN_BYTES));
    let dead = Vec::from_iter(dead_selectors.iter().flat_map(|it| cluster.select_processes(it)));
    let has_dead_replica = |volume: &&str| {
        let replicas = cluster.wait_for_state(volume, VolumeState::Healthy).replicas;
        replicas.iter().any(|replica| dead.iter().any(|it| it.name == replica.node.as_str()))
    };
    let affected_volumes = VOLUMES.into_iter().filter(has_dead_replica).collect();
    cut_power(&cluster, dead_selectors);
    (cluster, affected_volumes)
}

/// Waits until `cluster status` has exactly these awaited machines, each with its number of volumes.
fn wait_for_awaited(cluster: &TestCluster, expected: &[(&str, AwaitedKind, usize)]) {
    wait_until(&format!("the awaited machines are {expected:?}"), || {
        let status: ClusterStatus =
            cluster.query_json(&["cluster", "status"]).map_err(|error| error.to_string())?;
        let actual = status.awaited.iter().map(|it| (it.name.as_str(), it.kind, it.volume_count));
        let is_expected = BTreeSet::from_iter(actual) == expected.iter().copied().collect();
        if is_expected { Ok(()) } else { Err(format!("{:?}", status.awaited)) }
    });
}

fn proceed_without(cluster: &TestCluster, names: &[&str]) -> RecoveryReport {
    cluster.query_json(&[&["cluster", "recover", "--yes", "--without"], names].concat()).unwrap()
}

fn list_volumes(report: &RecoveryReport, outcome: RecoveryOutcome) -> BTreeSet<&str> {
    report.volumes.iter().filter(|it| it.outcome == outcome).map(|it| it.name.as_str()).collect()
}

/// Verifies the writes from before the power cut, and adds one.
fn verify_and_write(cluster: &TestCluster, volume: &str) {
    cluster.forget_clients(volume);
    let disk = cluster.attach(volume);
    disk.verify_writes();
    disk.write(get_region(12));
    cluster.detach(volume, disk);
}

fn assert_return_without_quarantine(cluster: &TestCluster, selector: &str) {
    cluster.start_processes(&[selector]);
    VOLUMES.iter().for_each(|volume| _ = cluster.wait_for_state(volume, VolumeState::Healthy));
    let nodes: Vec<NodeStatus> = cluster.query_json(&["node", "list"]).unwrap();
    assert!(nodes.iter().all(|node| node.state == NodeState::Up), "{nodes:#?}");
    assert!(!cluster.read_logs().contains("replica_quarantined"), "a replica was quarantined");
}

#[test]
fn volumes_proceed_without_a_dead_node_which_later_gets_only_the_missed_writes() {
    let (cluster, affected) = start_after_power_cut(&[NODE_A]);
    wait_for_awaited(&cluster, &[(NODE_A, AwaitedKind::Node, affected.len())]);
    assert!((1..VOLUMES.len()).contains(&affected.len()), "affected={affected:?}");
    for volume in VOLUMES.iter().filter(|volume| !affected.contains(*volume)) {
        cluster.wait_for_state(volume, VolumeState::Healthy);
    }
    assert_contains(&cluster.run(&["cluster", "status"]), "`mirrorvol cluster recover`");
    assert_contains(&cluster.run(&["cluster", "recover"]), "--without node-0-0 --yes");
    let plan: RecoveryReport = cluster.query_json(&["cluster", "recover"]).unwrap();
    let risk = plan.risks.iter().find(|it| it.kind == RiskKind::RollbackOfAllRemaining).unwrap();
    assert_eq!(BTreeSet::from_iter(risk.volumes.iter().map(|it| it.as_str())), affected);

    cluster.assert_refused(&["cluster", "recover", "--without", NODE_A], "nothing was changed");
    let refuse = |name, message| {
        let arguments = ["cluster", "recover", "--yes", "--without", NODE_A, name];
        cluster.assert_refused(&arguments, message);
    };
    refuse("node-9", "there is no node, rack or gateway node-9");
    refuse("rack-1", "rack-1 is running");
    affected.iter().for_each(|volume| _ = cluster.wait_for_state(volume, VolumeState::Unavailable));

    let report = proceed_without(&cluster, &[NODE_A]);
    assert_eq!(list_volumes(&report, RecoveryOutcome::Recovered), affected, "{report:#?}");
    for volume in &affected {
        assert_eq!(cluster.get_status(volume).state, VolumeState::Degraded);
    }
    assert_eq!(proceed_without(&cluster, &[NODE_A]), RecoveryReport::default());
    VOLUMES.iter().for_each(|volume| verify_and_write(&cluster, volume));
    assert_return_without_quarantine(&cluster, NODE_A);
    let missed_bytes = affected.len() as u64 * MIB;
    let received_bytes = cluster.read_metric(NODE_A, RESYNC_METRIC);
    assert!((missed_bytes..2 * missed_bytes).contains(&received_bytes), "{received_bytes}");
    cluster.assert_images_converge(&VOLUMES);
}

#[test]
fn one_command_ends_the_waits_for_a_dead_rack_and_a_dead_gateway() {
    let (cluster, affected) = start_after_power_cut(&["rack-2", "gateway-1"]);
    assert_eq!(affected, BTreeSet::from(VOLUMES));
    // The gateway's registration has not expired yet.
    let report = proceed_without(&cluster, &["rack-2", "gateway-1"]);
    assert_eq!(list_volumes(&report, RecoveryOutcome::Recovered), affected, "{report:#?}");
    assert_eq!(report.awaited, []);
    VOLUMES.iter().for_each(|volume| verify_and_write(&cluster, volume));
    cluster.start_processes(&["gateway-1"]);
    assert_return_without_quarantine(&cluster, "rack-2");
    cluster.assert_images_converge(&VOLUMES);
}

#[test]
fn first_status_after_a_power_cut_trusts_no_dead_registration_and_an_idle_gateway_can_be_named() {
    let dead = ["rack-2", "gateway-0", "gateway-1"];
    let (cluster, affected) = start_after_power_cut(&dead);
    let status: ClusterStatus = cluster.query_json(&["cluster", "status"]).unwrap();
    assert_eq!((status.volumes.unavailable, status.volumes.degraded), (VOLUMES.len(), 0));
    let awaited = BTreeSet::from_iter(status.awaited.iter().map(|it| it.name.as_str()));
    assert_eq!(awaited, BTreeSet::from(["gateway-1", "node-2-0", "node-2-1"]));
    assert_eq!(cluster.get_status(VOLUMES[0]).state, VolumeState::Unavailable);

    // No volume's record names `gateway-0`. Its registration has expired by the second command.
    let report = proceed_without(&cluster, &dead);
    assert_eq!(list_volumes(&report, RecoveryOutcome::Recovered), affected, "{report:#?}");
    assert_eq!(proceed_without(&cluster, &dead), RecoveryReport::default());
}

#[test]
fn first_status_after_a_power_cut_trusts_no_report_of_a_dead_controller() {
    let options = ["--controllers=2", "--set=node.resync_bytes_per_second=1MiB"];
    let cluster = TestCluster::start_with_options(Topology::default(), &options);
    cluster.create_volume(VOLUME, 64 * MIB);
    cluster.stop(&[NODE_C]);
    cluster.write_detached(0..64 * MIB);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_replica_state(VOLUME, NODE_C, ReplicaState::Resyncing);
    let status: ClusterStatus = cluster.query_json(&["cluster", "status"]).unwrap();
    cut_power(&cluster, &[status.elected_controller.unwrap().as_str(), NODE_B]);
    let status = cluster.get_status(VOLUME);
    assert_eq!(status.state, VolumeState::Unavailable, "{status:#?}");
}

#[test]
fn dead_gateway_is_named_by_each_of_its_volumes() {
    let (cluster, _) = start_after_power_cut(&["gateway-1"]);
    wait_for_awaited(&cluster, &[("gateway-1", AwaitedKind::Gateway, VOLUMES.len())]);
    assert_eq!(cluster.get_status(VOLUMES[0]).waiting_for, ["gateway-1".parse().unwrap()]);
    let report = proceed_without(&cluster, &["gateway-1"]);
    assert_eq!(list_volumes(&report, RecoveryOutcome::Recovered), BTreeSet::from(VOLUMES));
    VOLUMES.iter().for_each(|volume| verify_and_write(&cluster, volume));
    cluster.assert_images_converge(&VOLUMES);
}

#[test]
fn node_that_has_returned_is_awaited_again_in_the_next_outage() {
    let cluster = TestCluster::start_with_volume(&[]);
    for region in 0..2 {
        let disk = cluster.attach(VOLUME);
        disk.write(get_region(region));
        cut_power(&cluster, &[NODE_C]);
        wait_for_awaited(&cluster, &[(NODE_C, AwaitedKind::Node, 1)]);
        cluster.assert_unavailable();
        proceed_without(&cluster, &[NODE_C]);
        cluster.start_processes(&[NODE_C]);
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        cluster.forget_clients(VOLUME);
    }
    cluster.assert_recovery();
}

#[test]
fn sole_survivor_is_readable_at_the_risk_of_one_rollback() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.write(get_region(0));
    cut_power(&cluster, &[NODE_B, NODE_C]);
    wait_for_awaited(&cluster, &[(NODE_B, AwaitedKind::Node, 1), (NODE_C, AwaitedKind::Node, 1)]);
    let report = proceed_without(&cluster, &[NODE_B]);
    assert_eq!(list_volumes(&report, RecoveryOutcome::Waiting), BTreeSet::from([VOLUME]));
    wait_for_awaited(&cluster, &[(NODE_C, AwaitedKind::Node, 1)]);

    let report = proceed_without(&cluster, &[NODE_C]);
    assert_eq!(list_volumes(&report, RecoveryOutcome::ReadOnly), BTreeSet::from([VOLUME]));
    let risks = Vec::from_iter(report.risks.iter().map(|risk| risk.kind));
    assert_eq!(risks, [RiskKind::OneRollback, RiskKind::RestoredEtcd]);
    cluster.forget_clients(VOLUME);
    let disk = cluster.attach(VOLUME);
    disk.verify_writes();
    cluster.detach(VOLUME, disk);
    cluster.start_processes(&[NODE_B, NODE_C]);
    cluster.assert_recovery();
}

#[test]
fn running_node_stands_for_its_former_disk() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    disk.write(get_region(0));
    cut_power(&cluster, &[NODE_C]);
    cluster.wipe_data_dir(NODE_C);
    cluster.start_processes(&[NODE_C]);
    wait_for_awaited(&cluster, &[(NODE_C, AwaitedKind::FormerDisk, 1)]);
    let report = proceed_without(&cluster, &[NODE_C]);
    assert_eq!(list_volumes(&report, RecoveryOutcome::Recovered), BTreeSet::from([VOLUME]));
    cluster.forget_clients(VOLUME);
    cluster.assert_recovery();
}

#[test]
fn volume_without_a_member_at_its_acked_position_stays_unavailable_and_is_reported() {
    let mut cluster = TestCluster::start_without_ejections();
    cluster.has_damaged_files = true;
    cluster.write_detached(get_region(0));
    let backups = [NODE_A, NODE_B].map(|node| (node, cluster.snapshot_data_dir(node)));
    cluster.write_detached(get_region(0));
    cluster.kill(&["node"]);
    backups.iter().for_each(|(node, backup)| cluster.restore_data_dir(node, backup));
    cluster.start_processes(&[NODE_A, NODE_B]);
    cluster.wait_for_replica_state(VOLUME, NODE_C, ReplicaState::Offline);
    cluster.assert_unavailable();

    let arguments = ["cluster", "recover", "--without", NODE_C, "--yes"];
    cluster.assert_refused(&arguments, "1 volume cannot proceed");
    let plan = cluster.run(&["cluster", "recover"]);
    assert_contains(&plan, "Cannot proceed, and stays unavailable: 1 volume");
    assert_contains(&plan, "vm (waits for node-2-0)");
    cluster.assert_unavailable();
    cluster.start_processes(&[NODE_C]);
    cluster.assert_recovery();
}
