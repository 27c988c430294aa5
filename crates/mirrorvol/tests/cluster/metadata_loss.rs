//! An etcd that lost data is detected, nothing is guessed, and `cluster rebuild` recovers.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    thread,
    time::Duration,
};

use mirrorvol_api::{NodeState, NodeStatus, RebuildReport, VolumeStatus};

use crate::harness::{
    Disk, MIB, ReplicaState, TestCluster, Topology, VolumeState,
    etcd::EtcdProcess,
    get_replica,
    scenario::{NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, get_region},
    wait_until,
};

pub const REBUILD: [&str; 3] = ["cluster", "rebuild", "--yes"];
pub const REBUILD_RESTORED: [&str; 4] = ["cluster", "rebuild", "--yes", "--restored"];
pub const DAEMONS: [&str; 3] = ["gateway", "controller", "node"];

/// Kills `etcd-0` and replaces its data. `None` leaves it empty.
fn replace_etcd_data(cluster: &TestCluster, backup: Option<&str>) {
    cluster.kill(&["etcd-0"]);
    match backup {
        Some(backup) => cluster.restore_data_dir("etcd-0", backup),
        None => cluster.wipe_data_dir("etcd-0"),
    }
}

pub fn replace_etcd(cluster: &TestCluster, backup: Option<&str>) {
    replace_etcd_data(cluster, backup);
    cluster.start_processes(&["etcd-0"]);
}

/// After a loss of etcd, each node registers again when it next renews its lease.
pub fn wait_for_nodes(cluster: &TestCluster, expected_count: usize) {
    wait_until(&format!("{expected_count} nodes are up"), || {
        let nodes: Vec<NodeStatus> = cluster.query_json(&["node", "list"]).unwrap_or_default();
        let up_count = nodes.iter().filter(|node| node.state == NodeState::Up).count();
        if up_count >= expected_count { Ok(()) } else { Err(nodes) }
    });
}

/// Waits until exactly the nodes in `expected`, which is sorted, are up.
pub fn wait_for_live_nodes(cluster: &TestCluster, expected: &[&str]) {
    wait_until(&format!("exactly {expected:?} are up"), || {
        let mut nodes: Vec<NodeStatus> = cluster.query_json(&["node", "list"]).unwrap_or_default();
        nodes.retain(|node| node.state == NodeState::Up);
        let is_expected = nodes.iter().map(|node| node.name.as_str()).eq(expected.iter().copied());
        if is_expected { Ok(()) } else { Err(nodes) }
    });
}

/// Replaces the data of etcd in the default topology, and rebuilds. `None` leaves etcd empty.
pub fn rebuild_metadata(cluster: &TestCluster, backup: Option<&str>) {
    replace_etcd(cluster, backup);
    wait_for_live_nodes(cluster, &[NODE_A, NODE_B, NODE_C]);
    let command = if backup.is_some() { &REBUILD_RESTORED[..] } else { &REBUILD };
    wait_until("the rebuild succeeds", || cluster.run_command(command));
}

/// Follows a rebuild that lacked nodes. Only the marks of the refused records remain, as they do after
/// any other refusal.
pub fn clear_cluster_mark(cluster: &TestCluster) {
    let client = cluster.connect_etcd();
    wait_until("the mark is cleared", || {
        Disk::block_on(client.finish_rebuild(client.get_change_count()))
    });
}

/// Returns `None` if the read fails.
pub fn read_first_byte(disk: &Disk) -> Option<u8> {
    Disk::block_on(disk.volume.client.read(0, 4096)).ok().map(|data| data[0])
}

/// Reads through a new connection to `gateway-0`. Returns `None` if it is refused.
pub fn probe_first_byte(cluster: &TestCluster) -> Option<u8> {
    wait_until("the volume is served, or refused because of its metadata", || {
        match cluster.try_attach("gateway-0", VOLUME).map_err(|error| error.to_string()) {
            Ok(disk) => Ok(read_first_byte(&disk)),
            Err(error) if error.contains("cluster rebuild") => Ok(None),
            Err(error) => Err(error),
        }
    })
}

/// The restart of `member` is an etcd restart. Returns once the volumes that were healthy are
/// confirmed again, after which they no longer need all their nodes.
pub fn back_up_etcd(cluster: &TestCluster, member: &str) -> String {
    let volumes: Vec<VolumeStatus> = cluster.query_json(&["volume", "list"]).unwrap();
    cluster.kill(&[member]);
    let backup = cluster.back_up_data_dir(member);
    cluster.start_processes(&[member]);
    let client = cluster.connect_etcd();
    for volume in volumes.iter().filter(|volume| volume.state == VolumeState::Healthy) {
        wait_until("the record is confirmed", || {
            let continuity = Disk::block_on(client.check_cluster()).map_err(|it| it.to_string())?;
            let stored =
                Disk::block_on(client.read_record(&volume.name)).map_err(|it| it.to_string())?;
            continuity
                .covers_record(&stored.unwrap().record)
                .then_some(())
                .ok_or(format!("{continuity:?}"))
        });
    }
    backup
}

/// Returns a cluster, and a backup of etcd. `NODE_C` is stopped, and both lack the last writes.
fn start_with_stale_replica_and_backup() -> (TestCluster, String) {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(0..2 * MIB);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.stop(&[NODE_C]);
    // After a restart of etcd, the volume would wait for `NODE_C`.
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.write_detached(get_region(1));
    (cluster, backup)
}

/// Waits until the operator is told to rebuild, and asserts that the volume is not served.
pub fn wait_for_detection(cluster: &TestCluster, node_count: usize) {
    wait_for_nodes(cluster, node_count);
    wait_until("the cluster's status asks for a rebuild", || {
        match cluster.run_command(&["cluster", "status"]) {
            Ok(text) if text.contains("mirrorvol cluster rebuild") => Ok(()),
            other => Err(other),
        }
    });
    let refusal = cluster.try_attach("gateway-0", VOLUME).err().expect("the volume is served");
    assert_contains(&refusal.to_string(), "cluster rebuild");
    assert_eq!(cluster.read_metric("controller-0", "mirrorvol_metadata_outdated"), 1);
}

#[track_caller]
fn assert_refusal_until_current_replicas_return(cluster: &TestCluster) {
    assert!(cluster.try_attach("gateway-0", VOLUME).is_err());
    cluster.start_processes(&[NODE_A, NODE_B]);
    wait_for_nodes(cluster, 3);
    cluster.run(&REBUILD);
    cluster.assert_recovery();
}

#[test]
fn lost_etcd_is_rebuilt_from_the_replicas() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.create_volume("unwritten", MIB);
    cluster.create_volume("deleted", MIB);
    cluster.run(&["volume", "delete", "deleted", "--yes"]);
    cluster.wait_for_metric("controller-0", "mirrorvol_deleted_replicas_total", 3);
    cluster.write_detached(0..2 * MIB);
    cluster.stop(&[NODE_C]);
    cluster.write_detached(get_region(1));
    replace_etcd(&cluster, None);
    cluster.start_processes(&[NODE_C]);
    wait_for_detection(&cluster, 3);
    cluster.assert_refused(&["volume", "list"], "cluster rebuild");
    cluster.assert_refused(&["volume", "create", VOLUME, "--size", "1MiB"], "cluster rebuild");
    cluster.assert_refused(&["cluster", "rebuild"], "nothing was changed");

    let report: RebuildReport = cluster.query_json(&REBUILD).unwrap();
    assert_eq!((report.rebuilt.len(), report.refused.len()), (2, 0), "{report:#?}");
    assert_eq!(cluster.attach("unwritten").read_range(0..MIB), vec![0; MIB as usize]);
    cluster.write_detached(get_region(2));
    cluster.assert_recovery();
}

#[test]
fn old_backup_is_detected_after_a_restart_of_every_process() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(0..2 * MIB);
    let backup = back_up_etcd(&cluster, "etcd-0");
    cluster.stop(&[NODE_C]);
    cluster.write_detached(get_region(1));
    cluster.start_processes(&[NODE_C]);
    cluster.create_volume("later", MIB);
    let disk = cluster.attach("later");
    disk.write(0..MIB);
    cluster.detach("later", disk);
    cluster.kill(&["gateway", "controller", "node"]);
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&["gateway", "controller", "node"]);
    wait_for_detection(&cluster, 3);
    cluster.run(&REBUILD);
    cluster.attach("later").verify_writes();
    cluster.assert_recovery();
}

#[test]
fn reported_restore_blocks_a_stale_replica_that_no_process_would_notice() {
    let (cluster, backup) = start_with_stale_replica_and_backup();
    cluster.kill(&["gateway", "controller", NODE_A, NODE_B]);
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&["controller", NODE_C]);
    cluster.wait_for_status(VOLUME, "has a live replica", |status| {
        get_replica(status, NODE_C).state != ReplicaState::Offline
    });
    cluster.assert_refused(&[&REBUILD[..], &["--restored"]].concat(), "refused 1 volume");
    cluster.start_processes(&["gateway"]);
    assert_refusal_until_current_replicas_return(&cluster);
}

#[test]
fn stale_replica_that_matches_an_old_backup_is_not_served() {
    let (cluster, backup) = start_with_stale_replica_and_backup();
    cluster.kill(&[NODE_A, NODE_B]);
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&[NODE_C]);
    wait_for_detection(&cluster, 1);
    cluster.assert_refused(&REBUILD, "refused 1 volume");
    assert_refusal_until_current_replicas_return(&cluster);
}

fn wait_for_gateway_log(cluster: &TestCluster, expected: &str) {
    wait_until(&format!("gateway-0 logs {expected:?}"), || {
        let log = fs::read_to_string(&cluster.get_process("gateway-0").log_file).unwrap();
        log.contains(expected).then_some(()).ok_or(())
    });
}

/// A commit that is unsettled at the restore may end the ownership until the rebuild. With the
/// default `eject_timeout`, a replica that lags for 20 ms starts one, even while etcd is down.
#[test]
fn attached_volume_loses_nothing_across_a_restore_and_a_loss_of_etcd() {
    let cluster = TestCluster::start_with_volume(&[]);
    let backup = back_up_etcd(&cluster, "etcd-0");
    let load = cluster.start_load(&[VOLUME]);
    for backup in [Some(backup.as_str()), None] {
        // etcd stores a generation before its owner receives the reply.
        let generation = cluster.wait_for_state(VOLUME, VolumeState::Healthy).generation;
        wait_for_gateway_log(&cluster, &format!("committed generation {generation} ("));
        replace_etcd(&cluster, backup);
        cluster.wait_for_metric("controller-0", "mirrorvol_metadata_outdated", 1);
        // Longer than the interval at which the owner writes its acked position.
        (0..25).for_each(|_| load.wait_for_progress());
        cluster.run(&REBUILD);
        load.wait_for_progress();
        cluster.kill(&[NODE_A]);
        load.wait_for_progress();
        cluster.start_processes(&[NODE_A]);
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    }
    load.finish();
    cluster.assert_recovery();
}

/// The commit of the ejection never settles, and writes continue on the members of both generations.
#[test]
fn restore_of_etcd_during_an_ejection_loses_no_write() {
    const PAUSE_DURATION: Duration = Duration::from_millis(300);
    let cluster = TestCluster::start_with_volume(&[]);
    let backup = back_up_etcd(&cluster, "etcd-0");
    let load = cluster.start_load(&[VOLUME]);
    load.wait_for_progress();
    let generation = cluster.wait_for_state(VOLUME, VolumeState::Healthy).generation;
    wait_for_gateway_log(&cluster, &format!("committed generation {generation} ("));
    cluster.kill(&["etcd-0"]);
    cluster.pause(&[NODE_A]);
    thread::sleep(PAUSE_DURATION);
    cluster.resume(&[NODE_A]);
    replace_etcd(&cluster, Some(&backup));
    cluster.wait_for_metric("controller-0", "mirrorvol_metadata_outdated", 1);
    wait_for_nodes(&cluster, 3);
    (0..25).for_each(|_| load.wait_for_progress());
    cluster.run(&REBUILD);
    load.wait_for_progress();
    load.finish();
    cluster.assert_recovery();
}

#[test]
fn rebuild_waits_for_an_absent_node_until_it_is_declared_lost() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(0..VOLUME_BYTES);
    cluster.kill(&[NODE_C]);
    replace_etcd(&cluster, None);
    wait_for_detection(&cluster, 2);
    cluster.assert_refused(&REBUILD, "refused 1 volume");
    assert_eq!(cluster.get_status(VOLUME).state, VolumeState::Unavailable);
    cluster.run(&[&REBUILD[..], &["--lost-node", NODE_C]].concat());
    cluster.write_detached(get_region(0));
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_replica_state(VOLUME, NODE_C, ReplicaState::InSync);
    cluster.assert_recovery();
}

#[test]
fn rebuild_is_repeated_if_a_record_changes_after_its_survey() {
    const LISTING_METRIC: &str = r#"mirrorvol_etcd_requests_total{method="Range"}"#;
    const LISTINGS_PER_SURVEY: u64 = 2;
    let (cluster, backup) = start_with_stale_replica_and_backup();
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&[NODE_C]);
    wait_for_detection(&cluster, 3);
    let (client, controller) =
        (cluster.connect_etcd(), cluster.get_process("controller-0").clone());
    let listing_limit = Arc::new(AtomicU64::new(0));
    // Until the controller reaches `listing_limit`, the record changes before each of its replies.
    let endpoint = cluster.start_etcd_proxy({
        let listing_limit = listing_limit.clone();
        move || {
            let limit = listing_limit.load(Ordering::SeqCst);
            if limit > 0 && controller.read_metric(LISTING_METRIC).is_ok_and(|it| it < limit) {
                Disk::block_on(client.update_record(&VOLUME.parse().unwrap(), |record| {
                    record.specification.min_connection_bytes += 1;
                    Ok::<(), mirrorvol_metadata::Error>(())
                }))
                .unwrap();
            }
            true
        }
    });
    cluster.redirect_etcd_endpoint("controller-0", &endpoint);
    wait_for_detection(&cluster, 3);
    let limit = cluster.read_metric("controller-0", LISTING_METRIC) + 12 * LISTINGS_PER_SURVEY;
    listing_limit.store(limit, Ordering::SeqCst);

    let report: RebuildReport = cluster.query_json(&REBUILD).unwrap();
    assert_eq!((report.rebuilt.len(), report.unchanged_volume_count), (1, 0), "{report:#?}");
    assert!(cluster.read_metric("controller-0", LISTING_METRIC) >= limit, "no survey was repeated");
    cluster.assert_recovery();
}

/// Returns the id for `--keep-generation` that the rebuild's review gives for the history on `node`.
pub fn find_offered_generation(cluster: &TestCluster, node: &str) -> String {
    let review = cluster.build_command(&["cluster", "rebuild", "--json"]).output().unwrap().stdout;
    let review = String::from_utf8(review).unwrap();
    let mut heads = review.split(" with write ").skip(1).filter_map(|it| it.split_once(" (id "));
    let (_, suffix) = heads.find(|(nodes, _)| nodes.contains(node)).expect(&review);
    suffix.split_once(')').unwrap().0.into()
}

#[test]
fn rebuild_keeps_a_quarantine() {
    let cluster = TestCluster::start_with_single_writer_volume();
    let (content_a, content_c) = cluster.create_divergence();
    replace_etcd(&cluster, None);
    wait_for_detection(&cluster, 3);
    cluster.assert_refused(&REBUILD, "refused 1 volume");
    let generation = find_offered_generation(&cluster, NODE_C);
    cluster.run(&[&REBUILD[..], &["--keep-generation", &generation]].concat());
    cluster.assert_volume_content(&content_c);
    cluster.wait_for_quarantine(&[NODE_A, NODE_B]);
    cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_A, "--yes"]);
    cluster.assert_volume_content(&content_a);
}

#[test]
fn rebuild_of_an_intact_cluster_changes_nothing() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    let report: RebuildReport = cluster.query_json(&REBUILD).unwrap();
    assert_eq!((report.unchanged_volume_count, report.rebuilt.len()), (1, 0));
    disk.write(get_region(0));
}

#[test]
fn etcd_member_that_returns_empty_or_old_causes_no_wrong_answer_and_can_rejoin() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let backup = back_up_etcd(&cluster, "etcd-0");
    let etcd_arguments = cluster.read_command_line("etcd-0");
    let load = cluster.start_load(&[VOLUME]);
    for (backup, node) in [(Some(backup.as_str()), NODE_A), (None, NODE_B)] {
        replace_etcd_data(&cluster, backup);
        // etcd may refuse to run on such a directory.
        let _ = cluster.control_processes("start", &["etcd-0"]);
        cluster.kill(&[node]);
        load.wait_for_progress();
        cluster.start_processes(&[node]);
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    }
    rejoin_etcd_member(&cluster, &etcd_arguments);
    // The new member is now part of every quorum.
    cluster.kill(&["etcd-1", NODE_C]);
    load.wait_for_progress();
    cluster.start_processes(&[NODE_C]);
    load.finish();
    cluster.assert_recovery();
}

/// Replaces `etcd-0` as docs/runbook.md describes. `arguments` are its former command line.
fn rejoin_etcd_member(cluster: &TestCluster, arguments: &str) {
    cluster.kill(&["etcd-0"]);
    let _ = fs::remove_dir_all(cluster.get_process("etcd-0").get_data_dir());
    let members = cluster.run_etcdctl("etcd-1", &["member", "list"]);
    let member = members.lines().find(|line| line.contains("etcd-0")).unwrap();
    cluster.run_etcdctl("etcd-1", &["member", "remove", member.split(',').next().unwrap()]);
    let peer_url = cluster.read_manifest_field("etcd-0", "peer_url");
    cluster.run_etcdctl("etcd-1", &["member", "add", "etcd-0", "--peer-urls", &peer_url]);

    let previous_count = cluster.count_identifications("controller-0");
    let etcd = EtcdProcess::start(arguments, "--initial-cluster-state=existing");
    cluster.run_etcdctl("etcd-0", &["endpoint", "health"]);
    cluster.wait_for_identification("controller-0", previous_count);
    drop(etcd);
    let previous_count = cluster.count_identifications("controller-0");
    cluster.start_processes(&["etcd-0"]);
    // Until the member serves, the failure of another one is a loss of the quorum.
    cluster.wait_for_identification("controller-0", previous_count);
}

#[test]
fn init_on_a_lost_etcd_does_not_hide_the_loss() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(get_region(0));
    cluster.stop(&["gateway", "controller", "node"]);
    replace_etcd(&cluster, None);
    let endpoint = format!("https://{}", cluster.read_manifest_field("etcd-0", "address"));
    let credentials = cluster.get_credentials_dir("operator/admin");
    let credentials = credentials.to_str().unwrap();
    cluster.run(&["init", "--etcd-endpoints", &endpoint, "--credentials-dir", credentials]);
    cluster.start_processes(&["gateway", "controller", "node"]);
    wait_for_detection(&cluster, 3);
    cluster.run(&REBUILD);
    cluster.assert_recovery();
}

#[test]
fn write_that_needs_an_ejection_waits_for_the_quorum() {
    check_ejection_without_a_quorum(false);
}

/// The restarted member may have been restored, and the running one may have lagged.
#[test]
fn write_that_needs_an_ejection_waits_for_its_node_after_a_crash_of_the_quorum() {
    check_ejection_without_a_quorum(true);
}

fn check_ejection_without_a_quorum(has_crashed: bool) {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let disk = cluster.attach(VOLUME);
    disk.write(get_region(0));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.wait_for_identification("controller-0", 2);
    if has_crashed {
        // A surviving leader would keep the ejection in its log, and commit it with the next quorum.
        cluster.move_etcd_leader("etcd-0");
        cluster.kill(&["etcd-0", "etcd-1"]);
    } else {
        cluster.pause(&["etcd-0", "etcd-1"]);
    }
    cluster.kill(&[NODE_C]);
    let write = disk.spawn_write(get_region(0));
    cluster.assert_refused(&["volume", "status", VOLUME], "etcd is unavailable");
    assert!(!write.is_finished());
    if has_crashed {
        cluster.start_processes(&["etcd-0"]);
        wait_until("the volume waits for the node", || {
            let text = cluster.run_command(&["volume", "status", VOLUME]).unwrap_or_default();
            text.contains(&format!("--without {NODE_C}")).then_some(()).ok_or(text)
        });
        assert!(!write.is_finished());
        cluster.start_processes(&[NODE_C]);
    } else {
        cluster.resume(&["etcd-0"]);
    }
    Disk::block_on(write).unwrap().unwrap();
    cluster.start_processes(&[NODE_C]);
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

#[test]
fn volume_that_a_rebuild_refused_is_not_assumed_unused() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run(&["snapshot", "create", &format!("{VOLUME}@first")]);
    cluster.stop(&[NODE_C]);
    replace_etcd(&cluster, None);
    wait_for_detection(&cluster, 2);
    cluster.run_failing(&REBUILD);
    clear_cluster_mark(&cluster);
    cluster.assert_refused(&["volume", "delete", VOLUME, "--yes"], "are unknown");
    cluster.assert_refused(&["snapshot", "list", VOLUME], "are unknown");
}
