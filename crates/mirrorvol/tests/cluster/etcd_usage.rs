//! The metadata client against a real etcd: batches, pages, compaction and watches.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    sync::OnceLock,
    time::Instant,
};

use futures_util::future::join_all;
use mirrorvol_core::id::Name;
use mirrorvol_metadata::{
    Client, Entry, Error, Event, EventLevel, GatewayRegistration, MAX_EVENTS_PER_SUBJECT, Stored,
    Witness, WriteOutcome,
};
use serde::{Deserialize, Serialize};

use crate::{
    harness::{
        Disk, MIB, TestCluster, Topology, VolumeState,
        etcd::{EtcdProcess, run_snapshot_restore},
        run_program,
        scenario::assert_contains,
        wait_until,
    },
    metadata_loss::REBUILD_RESTORED,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TestEntry {
    pub name: Name,
}

impl Entry for TestEntry {
    const TABLE: &str = "test-entries";

    fn get_name(&self) -> &Name {
        &self.name
    }
}

/// Creates the entries concurrently, and returns the revisions of their transactions.
async fn create_entries(client: &Client, indexes: std::ops::Range<usize>) -> BTreeSet<i64> {
    let creations = indexes.map(async |index| {
        let entry = TestEntry { name: format!("entry-{index}").parse().unwrap() };
        match client.create_entry(&entry).await.unwrap() {
            WriteOutcome::Written { revision } => revision,
            conflict => panic!("{conflict:?}"),
        }
    });
    join_all(creations).await.into_iter().collect()
}

#[test]
fn concurrent_writes_share_transactions_and_a_listing_spans_pages() {
    const ENTRY_COUNT: usize = 2500;
    let cluster = TestCluster::start(Topology::default());
    let client = cluster.connect_etcd();
    Disk::block_on(async {
        let transaction_count = create_entries(&client, 0..ENTRY_COUNT).await.len();
        assert!(transaction_count < ENTRY_COUNT / 10, "{transaction_count} transactions");
        assert_eq!(client.list_entries::<TestEntry>().await.unwrap().len(), ENTRY_COUNT);
    });
}

#[test]
fn creation_whose_reply_is_lost_does_not_undo_a_deletion() {
    let cluster = TestCluster::start(Topology::default());
    let entry = TestEntry { name: "entry".parse().unwrap() };
    let (client, name, deletion) = (cluster.connect_etcd(), entry.name.clone(), OnceLock::new());
    let endpoint = cluster.start_etcd_proxy(move || {
        if deletion.get().is_none()
            && let Some(stored) = Disk::block_on(client.get_entry::<TestEntry>(&name)).unwrap()
        {
            let delete = client.delete_entry::<TestEntry>(&name, stored.revision);
            return deletion.set(Disk::block_on(delete).unwrap()).is_err();
        }
        true
    });
    let result = Disk::block_on(cluster.connect_endpoints(&[endpoint]).create_entry(&entry));
    assert!(matches!(result, Err(Error::Unavailable(_))), "{result:?}");
    let client = cluster.connect_etcd();
    assert_eq!(Disk::block_on(client.get_entry::<TestEntry>(&entry.name)).unwrap(), None);
}

#[test]
fn watch_misses_nothing_while_each_member_fails_and_the_history_is_compacted() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    let client = cluster.connect_etcd();
    let mut watch = Disk::block_on(async { client.watch_entries::<TestEntry>() });
    let mut table: BTreeMap<Name, Stored<TestEntry>> = BTreeMap::new();
    for index in 0..3 {
        let member = format!("etcd-{index}");
        cluster.pause(&[&member]);
        wait_until("etcd has a leader", || Disk::block_on(client.get_revision()));
        Disk::block_on(async {
            let revisions = create_entries(&client, index * 10..index * 10 + 10).await;
            client.compact_history(*revisions.last().unwrap()).await.unwrap();
            while table.len() < index * 10 + 10 {
                watch.recv().await.unwrap().apply_to_table(&mut table);
            }
        });
        cluster.resume(&[&member]);
    }
    // The daemons' watches have been through the same.
    cluster.wait_for_cluster("has all nodes", |it| it.racks.iter().all(|it| it.up_node_count == 1));
    cluster.create_volume("vm", MIB);
    cluster.kill(&["node-0-0"]);
    cluster.wait_for_state("vm", VolumeState::Degraded);
}

#[test]
fn elected_controller_compacts_the_history_and_trims_the_events() {
    let cluster = TestCluster::start(Topology::default());
    let volume: Name = "vm".parse().unwrap();
    let client = cluster.connect_etcd();
    for index in 0..MAX_EVENTS_PER_SUBJECT + 20 {
        let event = Event::new(EventLevel::Info, volume.clone(), index.to_string());
        let event = Event { volume: Some(volume.clone()), ..event };
        Disk::block_on(client.store_event(&event)).unwrap();
    }
    wait_until("only the newest events remain", || {
        let events = Disk::block_on(client.list_events(Some(&volume), usize::MAX)).unwrap();
        let actual = (events.len(), events[0].1.message.clone());
        if actual == (MAX_EVENTS_PER_SUBJECT, "20".into()) { Ok(()) } else { Err(actual) }
    });
    wait_until("etcd is compacted", || {
        match cluster.get_process("etcd-0").read_metric("etcd_debugging_mvcc_compact_revision") {
            Ok(1..) => Ok(()),
            other => Err(other),
        }
    });
}

#[test]
fn witness_notices_a_changed_cluster_record_between_two_advances() {
    let cluster = TestCluster::start(Topology::default());
    let data_dir = tempfile::tempdir().unwrap();
    let client = cluster.connect_etcd();
    Disk::block_on(async {
        let witness =
            Witness::start(&client, "node-9-9".parse().unwrap(), data_dir.path().to_owned());
        witness.advance_counter().await.unwrap();
        witness.advance_counter().await.unwrap();
        client.mark_outdated("a test reported a restore".into()).await.unwrap();
        assert!(matches!(witness.advance_counter().await, Err(Error::Outdated(_))));
        client.finish_rebuild(client.get_change_count()).await.unwrap();
        witness.advance_counter().await.unwrap();
    });
}

/// Waits until the processes of `node-0-0` have logged `count` connections to etcd members. A node is
/// ready before it has connected to all of them.
fn wait_for_member_connections(cluster: &TestCluster, count: usize) {
    wait_until("the node has connected to the etcd members", || {
        let log = fs::read_to_string(&cluster.get_process("node-0-0").log_file).unwrap();
        (log.matches("connected to an etcd member").count() >= count).then_some(()).ok_or(log)
    });
}

/// Asserts that `node-0-0` repeats only its keep-alive and its reconnections, once a call has failed.
#[track_caller]
fn assert_request_rate(cluster: &TestCluster) {
    const REQUEST_METRIC: &str = "mirrorvol_etcd_requests_total";
    const FAILURE_METRIC: &str = "mirrorvol_etcd_failed_calls_total";
    const REQUEST_COUNT: u64 = 25;
    cluster.wait_for_metric("node-0-0", FAILURE_METRIC, 1);
    // Each task that etcd's failure has interrupted makes one more call.
    let first_count = cluster.read_metric("node-0-0", REQUEST_METRIC);
    cluster.wait_for_metric("node-0-0", REQUEST_METRIC, first_count + REQUEST_COUNT / 2);
    let start_time = Instant::now();
    let [start_count, start_failure_count] =
        [REQUEST_METRIC, FAILURE_METRIC].map(|metric| cluster.read_metric("node-0-0", metric));
    cluster.wait_for_metric("node-0-0", REQUEST_METRIC, start_count + REQUEST_COUNT);
    let failure_count = cluster.read_metric("node-0-0", FAILURE_METRIC) - start_failure_count;
    let limit = 2 + (start_time.elapsed().as_secs_f64() * 1.7) as u64;
    assert!(REQUEST_COUNT <= limit, "{REQUEST_COUNT} requests, limit {limit}");
    // Only the keep-alive is repeated, and each call lasts 5 s. A space report can add one call.
    let limit = 2 + start_time.elapsed().as_secs() / 5;
    assert!(failure_count <= limit, "{failure_count} failed calls, limit {limit}");
}

/// A slow machine can only lower the rate.
#[test]
fn node_does_not_flood_a_member_that_has_no_quorum() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    wait_for_member_connections(&cluster, 3);
    cluster.pause(&["etcd-0", "etcd-1"]);
    assert_request_rate(&cluster);
    cluster.resume(&["etcd-0", "etcd-1"]);
    cluster.wait_for_cluster("has all nodes", |it| it.racks.iter().all(|it| it.up_node_count == 1));
}

#[test]
fn node_does_not_flood_a_member_that_had_no_leader_when_it_connected() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    wait_for_member_connections(&cluster, 3);
    cluster.stop(&["node-0-0"]);
    cluster.pause(&["etcd-2"]);
    cluster.start_processes(&["node-0-0"]);
    wait_for_member_connections(&cluster, 5);
    // The second replica makes an advance of the witness counter due during the outage.
    ["first", "second"].into_iter().for_each(|name| cluster.create_volume(name, MIB));
    cluster.pause(&["node-0-0", "etcd-0", "etcd-1"]);
    cluster.resume(&["etcd-2"]);
    wait_until("etcd-2 has no leader", || {
        match cluster.get_process("etcd-2").read_metric("etcd_server_has_leader") {
            Ok(0) => Ok(()),
            other => Err(other),
        }
    });
    cluster.resume(&["node-0-0"]);
    assert_request_rate(&cluster);
    cluster.resume(&["etcd-0", "etcd-1"]);
    wait_for_member_connections(&cluster, 6);
}

/// Returns a cluster with three etcd members, and the path of a snapshot of etcd.
fn start_with_snapshot() -> (TestCluster, String) {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    cluster.create_volume("first", MIB);
    let snapshot = cluster.get_scratch_path("snapshot.db");
    cluster.run_etcdctl("etcd-0", &["snapshot", "save", &snapshot]);
    (cluster, snapshot)
}

/// Restores `snapshot` on the stopped `members`, as one etcd cluster.
fn restore_as_cluster(cluster: &TestCluster, snapshot: &str, members: &[&str]) {
    let read_peer_url = |member| cluster.read_manifest_field(member, "peer_url");
    let peers = Vec::from_iter(members.iter().map(|it| format!("{it}={}", read_peer_url(it))));
    for member in members {
        cluster.wipe_data_dir(member);
        let options = [
            format!("--name={member}"),
            format!("--data-dir={}", cluster.get_process(member).get_data_dir().display()),
            format!("--initial-cluster={}", peers.join(",")),
            format!("--initial-advertise-peer-urls={}", read_peer_url(member)),
        ];
        let arguments = [snapshot, "--initial-cluster-token=restored"];
        run_snapshot_restore(&[&arguments[..], &options.each_ref().map(String::as_str)].concat());
    }
}

#[test]
fn members_that_were_restored_as_separate_clusters_are_refused() {
    const MEMBERS: [&str; 3] = ["etcd-0", "etcd-1", "etcd-2"];
    let (cluster, snapshot) = start_with_snapshot();
    let client = cluster.connect_etcd();
    wait_until("the client is connected", || Disk::block_on(client.get_revision()));
    let command_lines = MEMBERS.map(|member| cluster.read_command_line(member));
    cluster.kill(&MEMBERS);
    // The default options give all three clusters the same id.
    for member in MEMBERS {
        cluster.wipe_data_dir(member);
        let option = format!("--data-dir={}", cluster.get_process(member).get_data_dir().display());
        run_snapshot_restore(&[&snapshot, &option]);
    }
    let processes = command_lines.map(|it| EtcdProcess::start(&it, "--pre-vote"));
    let read_values =
        || MEMBERS.map(|it| cluster.run_etcdctl(it, &["get", "/mirrorvol/cluster", "--hex"]));
    let original_values = read_values();
    let error = Disk::block_on(client.get_revision()).expect_err("a split etcd was used");
    assert_contains(&error.to_string(), "etcd is unavailable");
    let check_refusal = || {
        let error = cluster.run_failing(&REBUILD_RESTORED);
        if error.contains("separate etcd cluster") { Ok(()) } else { Err(error) }
    };
    wait_until("the rebuild names the cause", check_refusal);
    cluster.kill(&["controller"]);
    cluster.start_processes(&["controller"]);
    wait_until("a controller that starts on the split etcd names the cause", check_refusal);
    assert_eq!(read_values(), original_values);

    drop(processes);
    restore_as_cluster(&cluster, &snapshot, &MEMBERS);
    cluster.start_processes(&MEMBERS);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD_RESTORED));
    cluster.wait_for_state("first", VolumeState::Healthy);
}

#[test]
fn one_member_in_a_separate_cluster_is_ignored_and_reported() {
    let (cluster, snapshot) = start_with_snapshot();
    cluster.kill(&["etcd-0"]);
    restore_as_cluster(&cluster, &snapshot, &["etcd-0"]);
    cluster.start_processes(&["etcd-0"]);
    cluster.run_etcdctl("etcd-0", &["get", "/mirrorvol/format"]);
    let entry = TestEntry { name: "later".parse().unwrap() };
    wait_until("the entry is stored", || {
        Disk::block_on(cluster.connect_etcd().create_entry(&entry))
    });
    // Each client starts with a random member.
    for client in (0..30).map(|_| cluster.connect_etcd()) {
        let read_entry = || Disk::block_on(client.get_entry::<TestEntry>(&entry.name));
        assert!(wait_until("etcd answers", read_entry).is_some(), "a committed entry is missing");
    }
    cluster.wait_for_cluster("names the member", |status| {
        status.warnings.iter().any(|warning| warning.contains("separate etcd cluster"))
    });
    cluster.create_volume("second", MIB);
}

#[test]
fn format_is_stored_again_after_a_loss_of_etcd() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("first", MIB);
    let command_line = cluster.read_command_line("etcd-0");
    cluster.kill(&["etcd-0"]);
    cluster.wipe_data_dir("etcd-0");
    // `local start` would store the format itself.
    let _etcd = EtcdProcess::start(&command_line, "--pre-vote");
    wait_until("etcd holds the format", || {
        let text =
            cluster.run_etcdctl("etcd-0", &["get", "/mirrorvol/format", "--print-value-only"]);
        if text.trim() == mirrorvol_core::format::Format::NEWEST.to_string() {
            Ok(())
        } else {
            Err(text)
        }
    });
}

/// With `has_rebooted`, the gateway's lock differs from its predecessor's.
fn assert_restored_registration_is_replaced(has_rebooted: bool) {
    let cluster = TestCluster::start(Topology::default());
    let (client, name) = (cluster.connect_etcd(), "gateway-0".parse().unwrap());
    let read_incarnation = || {
        let stored = wait_until("the gateway is registered", || {
            Disk::block_on(client.get_entry::<GatewayRegistration>(&name)).ok().flatten().ok_or(())
        });
        stored.value.incarnation
    };
    // This lease outlasts the test, so the registration in the snapshot never expires.
    let grant = cluster.run_etcdctl("etcd-0", &["lease", "grant", "3600"]);
    let lease_id = grant.split_whitespace().nth(1).unwrap();
    wait_until("the dead gateway's registration has that lease", || {
        cluster.start_processes(&["gateway-0"]);
        read_incarnation();
        cluster.kill(&["gateway-0"]);
        let key = "/mirrorvol/entries/live-gateways/gateway-0";
        cluster.try_etcdctl("etcd-0", &["put", key, "--ignore-value", "--lease", lease_id])
    });
    let (predecessor, snapshot) = (read_incarnation(), cluster.get_scratch_path("snapshot.db"));
    cluster.run_etcdctl("etcd-0", &["snapshot", "save", &snapshot]);
    let check_replacement = || (read_incarnation() != predecessor).then_some(()).ok_or(());
    if has_rebooted {
        let directory = cluster.get_credentials_dir("gateway/gateway-0");
        let (directory, original) =
            (directory.to_str().unwrap(), cluster.get_scratch_path("original"));
        run_program("mv", &[directory, &original]);
        run_program("cp", &["-aT", &original, directory]);
        cluster.run_etcdctl("etcd-0", &["lease", "revoke", lease_id]);
    }
    cluster.start_processes(&["gateway-0"]);
    wait_until("the restarted gateway is registered", check_replacement);
    // This returns once the gateway itself knows that it is registered.
    cluster.run(&["local", "up", "--dir", cluster.get_directory().to_str().unwrap()]);

    cluster.kill(&["etcd-0"]);
    restore_as_cluster(&cluster, &snapshot, &["etcd-0"]);
    cluster.start_processes(&["etcd-0"]);
    wait_until("the gateway replaces the restored registration", check_replacement);
}

#[test]
fn daemon_replaces_the_restored_registration_of_its_predecessor() {
    assert_restored_registration_is_replaced(false);
}

#[test]
fn daemon_replaces_the_restored_registration_from_before_a_reboot() {
    assert_restored_registration_is_replaced(true);
}
