//! The creation of many volumes outlasts faults, or can be repeated.

use std::thread;

use crate::harness::{MIB, TestCluster, Topology, scenario::assert_contains, wait_until};

const VOLUME_COUNT: usize = 300;
const FAILED_CALLS_METRIC: &str = "mirrorvol_etcd_failed_calls_total";

fn list_names() -> Vec<String> {
    (0..VOLUME_COUNT).map(|index| format!("vm-{index}")).collect()
}

fn build_arguments<'a>(names: &'a [String], options: &[&'a str]) -> Vec<&'a str> {
    let names = names.iter().map(String::as_str);
    ["volume", "create"].into_iter().chain(names).chain(options.iter().copied()).collect()
}

/// The paused nodes keep the creation from finishing before etcd is paused.
#[test]
fn creation_finishes_after_etcd_and_the_nodes_time_out() {
    let cluster = TestCluster::start(Topology::default());
    let names = list_names();
    let get_put_count = || cluster.read_metric("etcd-0", "etcd_mvcc_put_total");
    let initial_put_count = get_put_count();
    cluster.pause(&["rack-0", "rack-1"]);
    thread::scope(|scope| {
        let creation = scope.spawn(|| cluster.run(&build_arguments(&names, &["--size", "1MiB"])));
        wait_until("records are written", || {
            (get_put_count() > initial_put_count + 20).then_some(()).ok_or(())
        });
        cluster.pause(&["etcd"]);
        cluster.wait_for_metric("controller-0", FAILED_CALLS_METRIC, 4);
        cluster.resume(&["etcd", "node"]);
        assert_contains(&creation.join().unwrap(), "Created 300 volumes");
    });
    cluster.wait_for_cluster("is healthy", |status| status.volumes.healthy == VOLUME_COUNT);
}

#[test]
fn skip_existing_finishes_a_creation_whose_controller_was_killed() {
    let cluster = TestCluster::start(Topology::default());
    let names = list_names();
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
