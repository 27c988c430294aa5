//! etcd's history must fit into its quota, within the documented limits.

use std::collections::BTreeMap;

use mirrorvol_core::{coordinator::CoordinatorConfig, record::VolumeRecord};
use mirrorvol_metadata::{Client, Event, EventLevel, MAX_EVENTS_PER_SUBJECT};

use crate::{
    formats::mixed_versions::read_key,
    harness::{
        Disk, MIB, TestCluster, Topology, VolumeState,
        scenario::{NODE_C, VOLUME},
        wait_until,
    },
};

const ETCD_ENVIRONMENT: &str = include_str!("../../../../packaging/examples/etcd.env");
const DEFAULT_QUOTA_BYTES: u64 = 2 << 30;
const FLEET_VOLUME_COUNT: u64 = 6000;
const SNAPSHOT_COUNT: usize = 24;
const SMALL_QUOTA_BYTES: u64 = 128 * MIB;
const VALUE_BYTES: u64 = 256 << 10;

fn create_snapshots(cluster: &TestCluster) {
    for index in 0..SNAPSHOT_COUNT {
        cluster.run(&["snapshot", "create", &format!("{VOLUME}@hourly-{index:056}")]);
    }
}

fn read_record_bytes(cluster: &TestCluster) -> u64 {
    let answer = read_key(cluster, &format!("/mirrorvol/entries/volumes/{VOLUME}"));
    // The value is in Base64.
    answer["kvs"][0]["value"].as_str().unwrap().len() as u64 * 3 / 4
}

/// Returns the revision of the last write, if the volume has a separate list of snapshots.
fn read_list_revision(cluster: &TestCluster, volume: &str) -> Option<i64> {
    let answer = read_key(cluster, &format!("/mirrorvol/entries/snapshot-lists/{volume}"));
    answer["kvs"][0]["mod_revision"].as_i64()
}

fn count_snapshots(cluster: &TestCluster, volume: &str) -> usize {
    cluster.query_json::<Vec<serde_json::Value>>(&["snapshot", "list", volume]).unwrap().len()
}

/// A written volume stores its record with each acked position, and etcd's own compactor keeps up
/// to two retention periods.
#[test]
fn history_of_a_written_fleet_fits_while_no_controller_compacts_it() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    create_snapshots(&cluster);
    disk.write(0..MIB);
    let record_bytes = read_record_bytes(&cluster);

    let settings =
        BTreeMap::from_iter(ETCD_ENVIRONMENT.lines().filter_map(|it| it.split_once('=')));
    let quota_bytes = settings
        .get("ETCD_QUOTA_BACKEND_BYTES")
        .map_or(DEFAULT_QUOTA_BYTES, |it| it.parse().unwrap());
    let retention = humantime::parse_duration(settings["ETCD_AUTO_COMPACTION_RETENTION"]).unwrap();
    let interval = CoordinatorConfig::default().acked_position_interval;
    let version_count = 2 * retention.as_secs() / interval.as_secs();
    let history_bytes = FLEET_VOLUME_COUNT * version_count * record_bytes;
    assert!(
        history_bytes < quota_bytes,
        "the history exceeds the quota: history_bytes={history_bytes}, record_bytes={record_bytes}"
    );
}

/// Returns the size of etcd's database file, and the part of it that is in use.
fn read_database_bytes(cluster: &TestCluster) -> [u64; 2] {
    let output = cluster.run_etcdctl("etcd-0", &["endpoint", "status", "--write-out=json"]);
    let answer: serde_json::Value = serde_json::from_str(&output).unwrap();
    ["dbSize", "dbSizeInUse"].map(|field| answer[0]["Status"][field].as_u64().unwrap())
}

/// Writes one key repeatedly.
fn write_history(client: &Client, event: &Event, total_bytes: u64) {
    for _ in 0..total_bytes / VALUE_BYTES {
        wait_until("etcd stores the value", || Disk::block_on(client.store_event(event)));
    }
}

#[test]
fn writer_keeps_etcd_below_half_of_its_quota_without_a_controller() {
    let cluster = TestCluster::start(Topology::default());
    cluster.kill(&["controller"]);
    let option = format!("--quota-backend-bytes={SMALL_QUOTA_BYTES}");
    let _etcd = cluster.restart_etcd_with_option("etcd-0", &option);
    let (client, event) = (
        cluster.connect_etcd(),
        Event::new(EventLevel::Info, "test".parse().unwrap(), "x".repeat(VALUE_BYTES as usize)),
    );
    for _ in 0..3 {
        write_history(&client, &event, SMALL_QUOTA_BYTES / 4);
        wait_until("the history is compacted", || match read_database_bytes(&cluster) {
            [_, used_bytes] if used_bytes < SMALL_QUOTA_BYTES / 6 => Ok(()),
            sizes => Err(sizes),
        });
    }
    let [file_bytes, _] = read_database_bytes(&cluster);
    assert!(file_bytes < SMALL_QUOTA_BYTES / 2, "file_bytes={file_bytes}");
}

#[test]
fn failover_does_not_rewrite_a_long_list_of_snapshots_after_the_finalization() {
    let cluster = TestCluster::start_with_options(Topology::default(), &["--cluster-format=6"]);
    cluster.create_volume(VOLUME, MIB);
    let disk = cluster.attach(VOLUME);
    create_snapshots(&cluster);
    let whole_bytes = read_record_bytes(&cluster);
    assert_eq!(read_list_revision(&cluster, VOLUME), None);

    cluster.run(&["cluster", "upgrade", "finalize", "--yes"]);
    let list_revision = wait_until("the list has its own key", || {
        disk.write(0..MIB);
        read_list_revision(&cluster, VOLUME).ok_or(())
    });
    assert!(read_record_bytes(&cluster) < whole_bytes * 2 / 3, "whole_bytes={whole_bytes}");
    cluster.kill(&[NODE_C]);
    disk.write(0..MIB);
    cluster.wait_for_state(VOLUME, VolumeState::Degraded);
    assert_eq!(read_list_revision(&cluster, VOLUME), Some(list_revision));
    assert_eq!(count_snapshots(&cluster, VOLUME), SNAPSHOT_COUNT);
}

#[test]
fn separate_list_of_snapshots_follows_each_change_of_its_volume() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.create_volume("other", MIB);
    let disk = cluster.attach(VOLUME);
    create_snapshots(&cluster);
    cluster.run(&["snapshot", "create", &format!("{VOLUME}@hourly-group"), "other@hourly-group"]);
    cluster.kill(&["controller"]);
    cluster.start_processes(&["controller"]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert_eq!(count_snapshots(&cluster, VOLUME), SNAPSHOT_COUNT + 1);
    let records = Disk::block_on(cluster.connect_etcd().list_entries::<VolumeRecord>()).unwrap();
    let counts = Vec::from_iter(records.iter().map(|it| it.value.snapshots.published.len()));
    assert_eq!(counts, [1, SNAPSHOT_COUNT + 1]);

    drop(disk);
    wait_until("the volume is renamed", || {
        cluster.run_command(&["volume", "rename", VOLUME, "new"])
    });
    assert_eq!(read_list_revision(&cluster, VOLUME), None);
    assert!(read_list_revision(&cluster, "new").is_some());
    cluster.run(&["snapshot", "delete", "new@hourly-group", "--yes"]);
    assert_eq!(count_snapshots(&cluster, "new"), SNAPSHOT_COUNT);
    cluster.run(&["volume", "delete", "new", "--yes", "--force"]);
    assert_eq!(read_list_revision(&cluster, "new"), None);
}

#[test]
fn events_are_trimmed_without_a_controller_and_a_flood_displaces_no_other_volume() {
    const VOLUME_COUNT: usize = 110;
    let cluster = TestCluster::start(Topology::default());
    cluster.kill(&["controller"]);
    let client = cluster.connect_etcd();
    let build_event = |volume: &str, index: usize| Event {
        volume: volume.parse().ok(),
        ..Event::new(EventLevel::Info, "test".parse().unwrap(), index.to_string())
    };
    let wait_for_count = |volume: &str, expected: usize| {
        wait_until("the volume has the expected events", || {
            let events =
                Disk::block_on(client.list_events(volume.parse().ok().as_ref(), usize::MAX));
            let count = events.unwrap().len();
            (count == expected).then_some(()).ok_or((volume, count))
        })
    };
    for index in 0..MAX_EVENTS_PER_SUBJECT + 20 {
        Disk::block_on(client.store_event(&build_event("earlier", index))).unwrap();
    }
    for index in 0..VOLUME_COUNT * MAX_EVENTS_PER_SUBJECT {
        client.publish_event(build_event(&format!("busy-{}", index % VOLUME_COUNT), index));
    }
    client.publish_event(build_event("quiet", 0));
    wait_for_count("quiet", 1);
    wait_for_count("earlier", MAX_EVENTS_PER_SUBJECT);
}
