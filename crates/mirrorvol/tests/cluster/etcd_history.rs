//! The history that the packaged etcd keeps must fit into its quota, within the documented limits.

use std::collections::BTreeMap;

use mirrorvol_core::coordinator::CoordinatorConfig;

use crate::harness::{MIB, TestCluster, scenario::VOLUME};

const ETCD_ENVIRONMENT: &str = include_str!("../../../../packaging/examples/etcd.env");
const DEFAULT_QUOTA_BYTES: u64 = 2 << 30;
const FLEET_VOLUME_COUNT: u64 = 6000;
const SNAPSHOT_COUNT: usize = 24;

/// Known issue: a written volume stores its whole record with each acked position, and etcd's own
/// compactor keeps up to two retention periods.
#[test]
#[should_panic(expected = "the history exceeds the quota")]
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
