//! etcd's history must fit into its quota, within the documented limits.

use std::collections::BTreeMap;

use mirrorvol_core::coordinator::CoordinatorConfig;
use mirrorvol_metadata::{Client, Event, EventLevel};

use crate::harness::{Disk, MIB, TestCluster, Topology, scenario::VOLUME, wait_until};

const ETCD_ENVIRONMENT: &str = include_str!("../../../../packaging/examples/etcd.env");
const DEFAULT_QUOTA_BYTES: u64 = 2 << 30;
const FLEET_VOLUME_COUNT: u64 = 6000;
const SNAPSHOT_COUNT: usize = 24;
const SMALL_QUOTA_BYTES: u64 = 128 * MIB;
const VALUE_BYTES: u64 = 256 << 10;

/// A written volume stores its record with each acked position, and etcd's own compactor keeps up
/// to two retention periods.
#[test]
fn history_of_a_written_fleet_fits_while_no_controller_compacts_it() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    for index in 0..SNAPSHOT_COUNT {
        cluster.run(&["snapshot", "create", &format!("{VOLUME}@hourly-{index:056}")]);
    }
    disk.write(0..MIB);
    let query = ["get", &format!("/mirrorvol/entries/volumes/{VOLUME}"), "--write-out=json"];
    let answer: serde_json::Value =
        serde_json::from_str(&cluster.run_etcdctl("etcd-0", &query)).unwrap();
    // The value is in Base64.
    let record_bytes = answer["kvs"][0]["value"].as_str().unwrap().len() as u64 * 3 / 4;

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

fn build_large_event(message: char) -> Event {
    let message = message.to_string().repeat(VALUE_BYTES as usize);
    Event::new(EventLevel::Info, "test".parse().unwrap(), message)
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
    let (client, event) = (cluster.connect_etcd(), build_large_event('x'));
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
