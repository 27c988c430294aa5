//! The metadata client against a real etcd: batches, pages, compaction and watches.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::OnceLock,
    time::Instant,
};

use futures_util::future::join_all;
use mirrorvol_core::id::Name;
use mirrorvol_metadata::{
    Client, Entry, Error, Event, EventLevel, MAX_EVENTS_PER_SUBJECT, Stored, Witness, WriteOutcome,
};
use serde::{Deserialize, Serialize};

use crate::harness::{Disk, MIB, TestCluster, Topology, VolumeState, wait_until};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct TestEntry {
    name: Name,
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
        let actual = (events.len(), events[0].message.clone());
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

/// A slow machine can only lower the rate.
#[test]
fn node_does_not_flood_a_member_that_has_no_quorum() {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    let read_metric = |name| cluster.get_process("node-0-0").read_metric(name).unwrap();
    let wait_for_failed_calls = |count| {
        wait_until("calls to etcd fail", || {
            (read_metric("mirrorvol_etcd_failed_calls_total") >= count).then_some(()).ok_or(())
        });
    };
    cluster.pause(&["etcd-0", "etcd-1"]);
    wait_for_failed_calls(1);
    let (start_time, start_count) = (Instant::now(), read_metric("mirrorvol_etcd_requests_total"));
    wait_for_failed_calls(3);
    let request_count = read_metric("mirrorvol_etcd_requests_total") - start_count;
    // Up to two calls are in progress: the keep-alive and the witness's.
    let limit = 2 + (start_time.elapsed().as_secs_f64() * 1.7) as u64;
    assert!(request_count <= limit, "{request_count} requests, limit {limit}");
    cluster.resume(&["etcd-0", "etcd-1"]);
    cluster.wait_for_cluster("has all nodes", |it| it.racks.iter().all(|it| it.up_node_count == 1));
}
