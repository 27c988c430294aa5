//! The creation of many volumes outlasts faults, or can be repeated.

use std::{collections::HashMap, sync::Arc, thread};

use mirrorvol_api::{CreatedVolumes, VolumeStatus};

use crate::harness::{
    MIB, TestCluster, Topology, etcd::RequestCapture, scenario::assert_contains, wait_until,
};

const VOLUME_COUNT: usize = 300;
const PUT_METRIC: &str = "etcd_mvcc_put_total";

fn list_names(count: usize) -> Vec<String> {
    (0..count).map(|index| format!("vm-{index}")).collect()
}

fn build_arguments<'a>(names: &'a [String], options: &[&'a str]) -> Vec<&'a str> {
    let names = names.iter().map(String::as_str);
    ["volume", "create"].into_iter().chain(names).chain(options.iter().copied()).collect()
}

#[test]
fn creation_finishes_after_the_writes_of_its_records_time_out() {
    // Enough that most records are unwritten when etcd is paused.
    const LARGE_COUNT: usize = 2000;
    let cluster = TestCluster::start(Topology::default());
    let names = list_names(LARGE_COUNT);
    let put_count = cluster.read_metric("etcd-0", PUT_METRIC);
    thread::scope(|scope| {
        let creation = scope.spawn(|| cluster.run(&build_arguments(&names, &["--size", "1MiB"])));
        cluster.wait_for_metric("etcd-0", PUT_METRIC, put_count + 20);
        cluster.pause(&["etcd"]);
        cluster.wait_for_metric("controller-0", "mirrorvol_etcd_failed_calls_total", 4);
        cluster.resume(&["etcd"]);
        creation.join().unwrap();
    });
    cluster.wait_for_cluster("is healthy", |status| status.volumes.healthy == LARGE_COUNT);
}

/// The captured writes never reach etcd, so their volumes are written again with new ids.
#[test]
fn creation_returns_the_stored_ids_after_its_writes_are_lost() {
    const FAILURE_METRIC: &str = "mirrorvol_etcd_failed_calls_total";
    let cluster = TestCluster::start(Topology::default());
    let capture = Arc::new(RequestCapture::default());
    cluster.redirect_etcd_endpoint("controller-0", &cluster.start_capturing_proxy(capture.clone()));
    cluster.wait_for_cluster("has its controller", |status| status.controllers.len() == 1);
    capture.arm_capture();
    let names = list_names(12);
    let created: CreatedVolumes = thread::scope(|scope| {
        let creation =
            scope.spawn(|| cluster.query_json(&build_arguments(&names, &["--size", "1MiB"])));
        wait_until("the records are sent", || capture.has_captured().then_some(()).ok_or(()));
        let failure_count = cluster.read_metric("controller-0", FAILURE_METRIC);
        cluster.wait_for_metric("controller-0", FAILURE_METRIC, failure_count + 4);
        drop(capture.take_request());
        creation.join().unwrap().unwrap()
    });
    let volumes: Vec<VolumeStatus> = cluster.query_json(&["volume", "list"]).unwrap();
    let returned_ids: HashMap<_, _> = names.iter().map(String::as_str).zip(created.ids).collect();
    assert_eq!(volumes.len(), names.len());
    for VolumeStatus { name, id, .. } in volumes {
        assert_eq!(returned_ids[name.as_str()], id, "the returned id of {name}");
    }
}

/// The killed nodes stay registered for some seconds, so the volumes are placed on them.
#[test]
fn creation_finishes_after_its_first_takeovers_reach_too_few_nodes() {
    let cluster = TestCluster::start(Topology::default());
    let names = list_names(VOLUME_COUNT);
    cluster.kill(&["rack-0", "rack-1"]);
    thread::scope(|scope| {
        let creation = scope.spawn(|| cluster.run(&build_arguments(&names, &["--size", "1MiB"])));
        cluster.wait_for_log("controller-0", "ownership_released");
        cluster.start_processes(&["rack-0", "rack-1"]);
        creation.join().unwrap();
    });
    cluster.wait_for_cluster("is healthy", |status| status.volumes.healthy == VOLUME_COUNT);
}

#[test]
fn skip_existing_finishes_a_creation_whose_controller_was_killed() {
    let cluster = TestCluster::start(Topology::default());
    let names = list_names(VOLUME_COUNT);
    cluster.pause(&["rack-0", "rack-1"]);
    thread::scope(|scope| {
        scope.spawn(|| cluster.run_failing(&build_arguments(&names[..100], &["--size", "1MiB"])));
        cluster.wait_for_cluster("has records", |status| status.volumes.total == 100);
        cluster.kill(&["controller"]);
    });
    cluster.resume(&["node"]);
    cluster.start_processes(&["controller"]);
    cluster.wait_for_cluster("is healthy", |status| status.volumes.healthy == 100);

    let other_size = build_arguments(&names, &["--size", "2MiB", "--skip-existing"]);
    assert_contains(&cluster.run_failing(&other_size), "already exists");
    let arguments = build_arguments(&names, &["--size", "1MiB", "--skip-existing"]);
    assert_contains(&cluster.run(&arguments), "Created 200 volumes");
    assert_contains(&cluster.run(&arguments), "Created 0 volumes");
    cluster.wait_for_cluster("is healthy", |status| status.volumes.healthy == VOLUME_COUNT);
    let disk = cluster.attach(&names[0]);
    disk.write(0..MIB);
    disk.verify_writes();
}

#[test]
fn concurrent_changes_of_different_limits_both_take_effect() {
    let cluster = &TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    for limit in MIB..MIB + 20 {
        thread::scope(|scope| {
            for option in ["--iops", "--bandwidth"] {
                scope.spawn(move || {
                    cluster.run(&["volume", "limits", "vm", option, &limit.to_string()])
                });
            }
        });
        let limits = cluster.get_status("vm").limits;
        let actual = [limits.requests_per_second, limits.bytes_per_second];
        assert_eq!(actual, [Some(limit); 2], "a confirmed limit was reverted");
    }
}
