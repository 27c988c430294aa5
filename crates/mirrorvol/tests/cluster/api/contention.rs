//! Many simultaneous commands on one volume.

use std::thread;

use serde_json::json;

use super::{Api, Request};
use crate::harness::{TestCluster, scenario::VOLUME};

const CONTROLLER: &str = "controller-0";
const COMMAND_COUNT: usize = 64;
/// One run has measured 30.
const MAX_OPERATIONS_PER_COMMAND: u64 = 60;

#[test]
fn simultaneous_commands_on_one_volume_succeed_with_few_repeated_writes() {
    let cluster = TestCluster::start_with_volume(&[]);
    let _disk = cluster.attach(VOLUME);
    let api = Api::new(&cluster, CONTROLLER);
    let count_operations = || cluster.read_metric(CONTROLLER, "mirrorvol_etcd_operations_total");
    let initial_count = count_operations();
    thread::scope(|scope| {
        for index in 0..COMMAND_COUNT {
            let path = format!("/v1/volumes/{VOLUME}/snapshots");
            let request = Request::new("POST", &path, json!({"name": format!("s{index}")}));
            let (api, request) = (&api, api.add_prefixed_key(request));
            scope.spawn(move || assert_eq!(api.send_until_final(&request).status, 200));
        }
    });
    let mean_count = (count_operations() - initial_count) / COMMAND_COUNT as u64;
    assert!(mean_count <= MAX_OPERATIONS_PER_COMMAND, "mean_count={mean_count}");
}
