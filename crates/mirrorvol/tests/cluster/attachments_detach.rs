//! `volume detach` succeeds only once its clients have stopped, and disturbs no other client.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use crate::{
    attachments::start_with_etcd_proxy,
    harness::{Guest, TestCluster, wait_until},
};

const UNCONFIRMED: &str = "may still use";

#[test]
fn detach_fails_until_the_gateway_or_a_node_confirms_it() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let (id, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let (_, read_only_uri) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
    let guest = Guest::start(&uri);
    guest.write_block(1);
    let detach = ["volume", "detach", "vm", "--attachment", &id];

    is_reachable.store(false, Ordering::SeqCst);
    let nodes = cluster.select_processes("node");
    nodes.iter().for_each(|node| cluster.pause_all_threads(node.name.as_str()));
    for _ in 0..2 {
        cluster.assert_refused(&detach, UNCONFIRMED);
    }
    cluster.kill(&["controller"]);
    cluster.resume(&["node"]);
    cluster.start_processes(&["controller"]);
    cluster.run(&detach);
    cluster.kill(&["controller"]);

    guest.start_write(2);
    wait_until("the gateway is fenced", || {
        guest.assert_request_waits();
        let count = cluster.read_metric("gateway-0", "mirrorvol_owned_volumes");
        (count == 0).then_some(()).ok_or(count)
    });
    is_reachable.store(true, Ordering::SeqCst);
    let start_reader = || Guest::try_start(&read_only_uri, |command| command.arg("--read-only"));
    wait_until("a reader starts", start_reader).verify_block(1);
    guest.assert_request_waits();
}

#[test]
fn readers_that_attach_and_detach_cause_no_takeover() {
    let cluster = TestCluster::start_for_guests();
    let disk = cluster.attach("vm");
    disk.write_blocks(0..1);
    let (epoch, is_finished) = (cluster.get_status("vm").epoch, AtomicBool::new(false));
    let run_readers = || {
        for _ in 0..10 {
            let (id, uri) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
            let reader = Guest::start_reader(&uri);
            cluster.run(&["volume", "detach", "vm", "--attachment", &id]);
            reader.start_read(0);
            reader.assert_request_waits();
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::SeqCst) {
                disk.write_blocks(0..16);
                disk.verify_writes();
            }
        });
        let results = [scope.spawn(run_readers), scope.spawn(run_readers)].map(|it| it.join());
        is_finished.store(true, Ordering::SeqCst);
        results.into_iter().for_each(Result::unwrap);
    });
    assert_eq!(cluster.get_status("vm").epoch, epoch);
}

#[test]
fn detach_of_a_reader_fails_rather_than_stop_a_writer_whose_gateway_cannot_reach_etcd() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    let (id, uri) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
    let reader = Guest::start_reader(&uri);
    guest.write_block(1);
    let detach = ["volume", "detach", "vm", "--attachment", &id];

    is_reachable.store(false, Ordering::SeqCst);
    cluster.assert_refused(&detach, UNCONFIRMED);
    guest.write_block(2);
    reader.verify_block(2);
}
