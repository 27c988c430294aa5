//! Clients of snapshots: the end of their access, and a loss or restore of etcd.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use mirrorvol_bench::client::{Client, NbdUri};
use mirrorvol_metadata::{GatewayRecord, SnapshotSocket};

use crate::{
    attachments::start_with_etcd_proxy,
    attachments_explicit::get_socket,
    attachments_rebuild::get_state_directory,
    harness::{
        Disk, Guest, NODES, TestCluster, VolumeState,
        scenario::{NODE_A, VOLUME},
        wait_until,
    },
    metadata_loss::{read_first_byte, rebuild_metadata},
};

const SNAPSHOT: &str = "vm@daily";

#[test]
fn reader_does_not_reach_a_recreated_snapshot_after_a_loss_of_etcd() {
    check_recreated_snapshot(|_| {});
}

#[test]
fn reader_does_not_reach_a_recreated_snapshot_if_etcd_was_lost_while_its_gateway_was_down() {
    check_recreated_snapshot(|cluster| cluster.kill(&["gateway-0"]));
}

#[test]
fn reader_does_not_reach_a_recreated_snapshot_after_a_loss_of_etcd_and_of_the_state_dir() {
    check_recreated_snapshot(|cluster| {
        cluster.stop(&["gateway-0"]);
        std::fs::remove_dir_all(get_state_directory(cluster, "gateway-0")).unwrap();
    });
}

fn check_recreated_snapshot(prepare_gateway: impl FnOnce(&TestCluster)) {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    let reader = Guest::start_reader(&cluster.get_uri("gateway-0", SNAPSHOT));
    reader.verify_block(1);
    prepare_gateway(&cluster);
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);
    wait_until("the snapshot is deleted", || {
        cluster.run_command(&["snapshot", "delete", SNAPSHOT, "--yes"])
    });
    cluster.fill_regions(&[(0, 2)]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    cluster.restart_gateway("gateway-0");
    Guest::start_reader(&cluster.get_uri("gateway-0", SNAPSHOT)).verify_block(2);
    // The second refusal shows that the first one did not remove the binding.
    let count_refusals = || cluster.read_logs().matches("has opened an earlier snapshot").count();
    let expected_count = count_refusals() + 2;
    reader.start_read(2);
    wait_until("the reader is refused twice", || {
        let refusal_count = count_refusals();
        reader.assert_request_waits();
        (refusal_count >= expected_count).then_some(()).ok_or(refusal_count)
    });
}

#[test]
fn restore_does_not_reopen_a_detached_snapshot_socket() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    let (_, uri) = cluster.create_attachment(SNAPSHOT, "gateway-0", &[]);
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.run(&["volume", "detach", SNAPSHOT]);
    wait_until("the socket is removed", || (!get_socket(&uri).exists()).then_some(()).ok_or(&uri));
    rebuild_metadata(&cluster, Some(&backup));
    synchronize_snapshot_sockets(&cluster);
    let reader = Guest::try_start(&uri, |command| command.arg("--read-only"));
    assert!(reader.is_err(), "the detached socket serves the snapshot again");
}

#[test]
fn snapshot_attachment_survives_a_loss_of_etcd() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    let (_, uri) = cluster.create_attachment(SNAPSHOT, "gateway-0", &[]);
    let reader = Guest::start_reader(&uri);
    reader.verify_block(0);
    rebuild_metadata(&cluster, None);
    synchronize_snapshot_sockets(&cluster);
    assert!(get_socket(&uri).exists(), "the socket of the snapshot attachment was removed");
    reader.verify_block(0);
}

/// Attaches a new snapshot. The gateway applies all stored attachments before it binds that socket.
fn synchronize_snapshot_sockets(cluster: &TestCluster) {
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    wait_until("vm@barrier is created", || {
        cluster.run_command(&["snapshot", "create", "vm@barrier"])
    });
    wait_until("vm@barrier is attached", || {
        cluster.run_command(&["volume", "attach", "vm@barrier", "--gateway", "gateway-0"])
    });
}

/// Returns a reader whose gateway reaches the nodes, and no longer etcd.
fn start_isolated_reader() -> (TestCluster, Arc<AtomicBool>, NbdUri, Client) {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    let (_, uri) = cluster.create_attachment(SNAPSHOT, "gateway-0", &[]);
    let reader = Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();
    Disk::block_on(reader.read(0, 4096)).unwrap();
    is_reachable.store(false, Ordering::SeqCst);
    (cluster, is_reachable, uri, reader)
}

#[test]
fn reader_of_a_gateway_without_etcd_is_not_served_after_a_detach() {
    let (cluster, is_reachable, uri, reader) = start_isolated_reader();
    cluster.run(&["volume", "detach", SNAPSHOT]);
    assert!(Disk::block_on(reader.read(0, 4096)).is_err(), "the detached reader is served");
    is_reachable.store(true, Ordering::SeqCst);
    wait_until("the socket is removed", || (!get_socket(&uri).exists()).then_some(()).ok_or(&uri));
}

#[test]
fn reader_of_an_unregistered_gateway_is_served_until_the_evacuation() {
    let (cluster, _is_reachable, _, reader) = start_isolated_reader();
    cluster.kill(&[NODE_A]);
    wait_until("the gateway's registration expires", || {
        Disk::block_on(reader.read(0, 4096)).unwrap();
        let keys = ["get", "/mirrorvol/entries/live-gateways/gateway-0", "--keys-only"];
        cluster.run_etcdctl("etcd-0", &keys).trim().is_empty().then_some(()).ok_or(())
    });
    cluster.run(&["gateway", "evacuate", "gateway-0", "--yes"]);
    assert!(Disk::block_on(reader.read(0, 4096)).is_err(), "the evacuated reader is served");
}

/// Known issue: only etcd stores the evacuation, so the gateway restores the attachment.
#[test]
#[should_panic(expected = "the evacuated attachment is served")]
fn evacuated_attachment_is_not_served_if_its_gateway_returns_after_a_rebuild() {
    let (cluster, is_reachable, uri, _reader) = start_isolated_reader();
    let evacuation = ["gateway", "evacuate", "gateway-0", "--yes"];
    wait_until("the evacuation succeeds", || cluster.run_command(&evacuation));
    rebuild_metadata(&cluster, None);
    is_reachable.store(true, Ordering::SeqCst);
    synchronize_snapshot_sockets(&cluster);
    let is_served = wait_until("the socket is removed or serves a read", || {
        if !get_socket(&uri).exists() {
            return Ok(false);
        }
        let disk = cluster.try_attach_uri(&uri, SNAPSHOT).map_err(|error| error.to_string())?;
        read_first_byte(&disk).map(|_| true).ok_or("the read has failed".to_owned())
    });
    assert!(!is_served, "the evacuated attachment is served");
}

/// The controller cannot tell the two silent members from ones that share the gateway's partition.
#[test]
fn evacuation_fails_while_most_members_of_an_earlier_head_may_serve_the_reader() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    cluster.run(&["volume", "create", "db", "--size=1M", "--min-write-replicas=1"]);
    cluster.run(&["snapshot", "create", "db@daily"]);
    let (_, uri) = cluster.create_attachment("db@daily", "gateway-0", &[]);
    let reader = Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();
    Disk::block_on(reader.read(0, 4096)).unwrap();
    is_reachable.store(false, Ordering::SeqCst);
    let guest = Guest::start(&cluster.get_uri("gateway-1", "db"));
    guest.write_block(1);
    cluster.kill(&NODES[..2]);
    guest.write_block(2);
    let evacuation = ["gateway", "evacuate", "gateway-0", "--yes"];
    cluster.assert_refused(&evacuation, "former members of volume db may still serve it");
    cluster.start_processes(&NODES[..1]);
    wait_until("the evacuation succeeds", || cluster.run_command(&evacuation));
    assert!(Disk::block_on(reader.read(0, 4096)).is_err(), "the evacuated reader is served");
}

#[test]
fn reader_of_a_gateway_without_etcd_outlasts_an_unrelated_generation() {
    let (cluster, _is_reachable, _, reader) = start_isolated_reader();
    let uri = cluster.get_uri("gateway-1", VOLUME);
    wait_until("a guest starts", || Guest::try_start(&uri, |it| it)).write_block(1);
    thread::sleep(SnapshotSocket::LEASE_DURATION);
    assert!(Disk::block_on(reader.read(0, 4096)).is_ok(), "the attached reader has stopped");
}

/// Nothing shows that the isolated gateway has a release with leases.
#[test]
fn detach_relies_on_the_lease_only_of_a_gateway_that_has_run_since_the_finalization() {
    let cluster = TestCluster::start_with_volume(&["--cluster-format=6"]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    let ids = [(); 2].map(|()| cluster.create_attachment(SNAPSHOT, "gateway-0", &[]).0);
    cluster.stop(&["gateway-0"]);
    cluster.run(&["cluster", "upgrade", "finalize", "--yes"]);
    let detach = |index: usize| ["volume", "detach", SNAPSHOT, "--attachment", &ids[index]];
    cluster.assert_refused(&detach(0), "has not run since the upgrade was finalized");

    cluster.start_processes(&["gateway-0"]);
    let (etcd, name) = (cluster.connect_etcd(), "gateway-0".parse().unwrap());
    wait_until("the gateway's record shows its leases", || {
        let stored = Disk::block_on(etcd.get_entry::<GatewayRecord>(&name)).ok().flatten();
        stored.and_then(|stored| stored.value.0.has_snapshot_leases).ok_or(())
    });
    cluster.stop(&["gateway-0"]);
    cluster.run(&detach(1));
}

#[test]
fn evacuation_of_a_gateway_that_has_just_died_needs_no_finalization() {
    let cluster = TestCluster::start_with_volume(&["--cluster-format=6"]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    cluster.create_attachment(SNAPSHOT, "gateway-0", &[]);
    cluster.kill(&["gateway-0"]);
    cluster.run(&["gateway", "evacuate", "gateway-0", "--yes"]);
    cluster.assert_refused(&["volume", "detach", SNAPSHOT], "no such attachment");
}

#[test]
fn idle_reader_outlasts_an_outage_of_etcd_and_of_a_member_after_generation_changes() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    let (_, uri) = cluster.create_attachment(SNAPSHOT, "gateway-0", &[]);
    let reader = Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();
    cluster.fill_regions(&[(0, 1)]);
    synchronize_snapshot_sockets(&cluster);
    cluster.kill(&["etcd", NODE_A]);
    assert_eq!(Disk::block_on(reader.read(0, 4096)).unwrap(), vec![0; 4096]);
}

#[test]
fn detach_of_a_snapshot_fails_until_its_gateway_or_the_members_confirm_it() {
    let (cluster, is_reachable, uri, reader) = start_isolated_reader();
    cluster.stop(&NODES[..2]);
    cluster.assert_refused(&["volume", "detach", SNAPSHOT], "may still read");
    is_reachable.store(true, Ordering::SeqCst);
    wait_until("the socket is removed", || (!get_socket(&uri).exists()).then_some(()).ok_or(&uri));
    assert!(Disk::block_on(reader.read(0, 4096)).is_err(), "the detached reader is served");
}

#[test]
fn deleted_snapshot_is_not_read_from_a_replica_that_missed_the_deletion() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    let reader: Disk = cluster.attach(SNAPSHOT);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&[NODE_A]);
    cluster.run(&["snapshot", "delete", SNAPSHOT, "--yes"]);
    assert_eq!(read_first_byte(&reader), None);
    cluster.stop(&["controller"]);
    cluster.start_processes(&[NODE_A]);
    // No state shows when the gateway has connected to the node again.
    for _ in 0..20 {
        assert_eq!(read_first_byte(&reader), None, "the deleted snapshot was read");
        thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn attachments_and_opens_succeed_while_etcd_answers_late() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    let run_cycles = |name| {
        for _ in 0..10 {
            let (id, _) = cluster.create_attachment(name, "gateway-0", &["--read-only"]);
            cluster.try_attach("gateway-0", SNAPSHOT).unwrap();
            cluster.run(&["volume", "detach", name, "--attachment", &id]);
        }
    };
    thread::scope(|scope| {
        let names = [VOLUME, VOLUME, VOLUME, VOLUME, VOLUME, VOLUME, SNAPSHOT, SNAPSHOT];
        let threads = names.map(|name| scope.spawn(move || run_cycles(name)));
        // The transport repeats a call that has no answer after 100 ms.
        while !threads.iter().all(|thread| thread.is_finished()) {
            cluster.pause(&["etcd-0"]);
            thread::sleep(Duration::from_millis(250));
            cluster.resume(&["etcd-0"]);
            thread::sleep(Duration::from_millis(250));
        }
    });
    assert_eq!(cluster.get_status(VOLUME).attachments, []);
}
