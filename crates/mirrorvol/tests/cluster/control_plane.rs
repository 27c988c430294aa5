//! No fault of etcd, and no second process with its name, disturbs a gateway that works.

use std::{
    fs,
    io::Write,
    net::TcpListener,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use mirrorvol_core::counter::Epoch;
use mirrorvol_metadata::{Error, Event, EventLevel};
use mirrorvol_nbd::protocol::CMD_WRITE;
use rustix::process::Signal;

use crate::harness::{
    BINARY, Disk, MIB, NODES, TestCluster, Topology, VolumeState,
    etcd::{EtcdProcess, RequestCapture},
    links::Links,
    run_program,
    scenario::{NODE_A, NODE_C, VOLUME, assert_contains, get_region},
    wait_until,
};
use crate::raw_nbd::RawClient;

const EXPIRY_METRIC: &str = "mirrorvol_etcd_expired_leases_total";

/// Returns the epoch, which every takeover raises.
fn read_epoch(cluster: &TestCluster) -> Epoch {
    let stored = Disk::block_on(cluster.connect_etcd().read_record(&VOLUME.parse().unwrap()));
    stored.unwrap().unwrap().record.membership.epoch
}

#[track_caller]
fn assert_undisturbed(cluster: &TestCluster, disk: &Disk, expected_epoch: Epoch) {
    disk.write(get_region(0));
    disk.verify_writes();
    assert_eq!(read_epoch(cluster), expected_epoch, "the volume was taken over");
}

/// Routes the gateway's link to etcd through a proxy, which passes bytes while the result is true.
fn insert_etcd_proxy(cluster: &TestCluster) -> Arc<AtomicBool> {
    let is_connected = Arc::new(AtomicBool::new(true));
    let flag = is_connected.clone();
    let endpoint = cluster.start_etcd_proxy(move || flag.load(Ordering::SeqCst));
    cluster.redirect_etcd_endpoint("gateway-0", &endpoint);
    is_connected
}

#[track_caller]
fn wait_for_output(cluster: &TestCluster, arguments: &[&str], expected: &str) {
    wait_until(&format!("{arguments:?} prints {expected:?}"), || {
        match cluster.run_command(arguments) {
            Ok(text) if text.contains(expected) => Ok(()),
            other => Err(other),
        }
    });
}

#[test]
fn gateway_without_etcd_keeps_its_volume_until_the_nodes_stop_hearing_from_it() {
    let cluster = TestCluster::start_with_volume(&[]);
    let is_connected = insert_etcd_proxy(&cluster);
    let disk = cluster.attach(VOLUME);
    let epoch = read_epoch(&cluster);
    is_connected.store(false, Ordering::SeqCst);
    wait_for_output(&cluster, &["volume", "events", VOLUME], "still hear from it");
    assert_undisturbed(&cluster, &disk, epoch);

    cluster.pause(&["gateway"]);
    wait_until("the controller fences the gateway", || {
        (read_epoch(&cluster) > epoch).then_some(()).ok_or(())
    });
    cluster.kill(&["gateway"]);
}

#[test]
fn gateway_without_etcd_keeps_its_volume_while_the_controller_reaches_no_node() {
    let cluster = TestCluster::start_with_volume(&[]);
    let links = Arc::new(Links::default());
    for node in NODES {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let proxy_address = listener.local_addr().unwrap().to_string();
        links.start_proxy(listener, node, cluster.read_manifest_field(node, "address"));
        cluster.advertise_node_address(node, &proxy_address);
    }
    // A process keeps the former address of a node to which it has connected.
    cluster.stop(&["controller"]);
    cluster.start_processes(&["controller"]);
    let controller = cluster.get_process("controller-0");
    links.add_process(&controller.name, controller.read_pid().unwrap());
    let is_connected = insert_etcd_proxy(&cluster);
    let disk = cluster.attach(VOLUME);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let epoch = read_epoch(&cluster);
    NODES.iter().for_each(|node| links.set_cutoff(&controller.name, node, Some(Instant::now())));
    is_connected.store(false, Ordering::SeqCst);
    wait_until("the controller has asked the nodes", || {
        assert_eq!(read_epoch(&cluster), epoch, "the volume was taken over");
        let log = fs::read_to_string(&controller.log_file).unwrap();
        log.contains("no member has answered").then_some(()).ok_or(())
    });
    links.release_all();
    wait_for_output(&cluster, &["volume", "events", VOLUME], "still hear from it");
    assert_undisturbed(&cluster, &disk, epoch);
}

#[test]
fn revoked_leases_disturb_no_volume() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    let epoch = read_epoch(&cluster);
    revoke_leases(&cluster);
    cluster.wait_for_status(VOLUME, "is healthy and attached", |status| {
        status.state == VolumeState::Healthy && status.owner.is_some()
    });
    assert_undisturbed(&cluster, &disk, epoch);
}

/// Hangs each member in turn, since every daemon selects its own.
fn hang_each_etcd_leader(check: impl Fn(&TestCluster, &str)) {
    let cluster = TestCluster::start(Topology { etcd_members: 3, ..Topology::default() });
    for (member, other) in [("etcd-0", "etcd-1"), ("etcd-1", "etcd-2"), ("etcd-2", "etcd-0")] {
        cluster.move_etcd_leader(member);
        let tracer = cluster.block_syncs(member);
        // The first write makes the member hang. A later attempt succeeds under the next leader.
        cluster.run_etcdctl(other, &["put", "trigger", "1", "--command-timeout=1s"]);
        check(&cluster, other);
        // A deposed leader that resumes revokes every lease (etcd issue 15247), which
        // `revoked_leases_disturb_no_volume` covers.
        cluster.get_process(member).send_signal(Signal::KILL).unwrap();
        drop(tracer);
        cluster.kill(&[member]);
        cluster.start_processes(&[member]);
    }
}

#[test]
fn hung_etcd_disk_expires_no_lease() {
    hang_each_etcd_leader(|cluster, member| {
        // This lease is never renewed, and outlasts every other one that is not.
        let grant = cluster.run_etcdctl(member, &["lease", "grant", "9"]);
        let sentinel = grant.split(' ').nth(1).unwrap();
        wait_until("the sentinel lease has expired", || {
            let leases = cluster.run_etcdctl(member, &["lease", "list"]);
            if leases.contains(sentinel) { Err(leases) } else { Ok(()) }
        });
        assert_contains(&cluster.run_etcdctl(member, &["lease", "list"]), "found 5 leases");
        for process in NODES.into_iter().chain(["gateway-0", "controller-0"]) {
            assert_eq!(cluster.read_metric(process, EXPIRY_METRIC), 0, "{process}");
        }
    });
}

#[test]
fn hung_etcd_disk_stops_no_command() {
    hang_each_etcd_leader(|cluster, volume| {
        wait_until("the volume exists", || {
            cluster.create_volumes(&[volume], MIB).ok();
            cluster.run_command(&["volume", "status", volume])
        });
        cluster.wait_for_state(volume, VolumeState::Healthy);
    });
}

/// Does what an etcd leader does after a long stall of its disk.
fn revoke_leases(cluster: &TestCluster) {
    for lease in cluster.run_etcdctl("etcd-0", &["lease", "list"]).lines().skip(1) {
        cluster.run_etcdctl("etcd-0", &["lease", "revoke", lease]);
    }
    cluster.wait_for_metric("gateway-0", EXPIRY_METRIC, 1);
}

/// Stores large events until etcd refuses a swap.
fn fill_etcd(cluster: &TestCluster) {
    let (client, name) = (cluster.connect_etcd(), VOLUME.parse().unwrap());
    wait_until("etcd is full", || {
        let event = Event::new(EventLevel::Info, "test".parse().unwrap(), "x".repeat(256 << 10));
        match Disk::block_on(client.store_event(&event)) {
            Err(Error::NoSpace) => Ok(()),
            other => Err(other),
        }
    });
    let swap = client.update_record(&name, |record| {
        record.specification.limits.requests_per_second = Some(1 << 20);
        Ok::<(), Error>(())
    });
    assert!(Disk::block_on(swap).is_err(), "a full etcd accepted a swap");
}

fn free_etcd(cluster: &TestCluster) {
    cluster.run_etcdctl("etcd-0", &["del", "--prefix", "/mirrorvol/events/cluster/"]);
    let revision = Disk::block_on(cluster.connect_etcd().get_revision()).unwrap().to_string();
    for command in [&["compact", "--physical", &revision][..], &["defrag"], &["alarm", "disarm"]] {
        cluster.run_etcdctl("etcd-0", command);
    }
}

#[test]
fn ejection_that_a_full_etcd_refuses_stops_writes_only_until_the_member_answers() {
    let cluster = TestCluster::start_with_volume(&[]);
    let _etcd = cluster.restart_etcd_with_option("etcd-0", "--quota-backend-bytes=2000000");
    let disk = wait_until("the volume attaches", || cluster.try_attach("gateway-0", VOLUME));
    disk.write(get_region(0));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let epoch = read_epoch(&cluster);
    fill_etcd(&cluster);

    let count_refusals = || {
        let log = std::fs::read_to_string(&cluster.get_process("gateway-0").log_file).unwrap();
        log.lines().filter(|it| it.contains("volume record") && it.contains("quota")).count()
    };
    let refusal_count = count_refusals();
    cluster.pause(&[NODE_C]);
    let write = disk.spawn_write(get_region(1));
    wait_until("etcd refuses a swap of the gateway", || {
        (count_refusals() > refusal_count).then_some(()).ok_or(())
    });
    cluster.resume(&[NODE_C]);
    Disk::block_on(write).unwrap().unwrap();
    assert_undisturbed(&cluster, &disk, epoch);

    free_etcd(&cluster);
    cluster.stop(&[NODE_C]);
    assert_undisturbed(&cluster, &disk, epoch);
}

/// Each node advances its witness counter after every new etcd restart.
#[test]
fn etcd_restart_that_a_full_etcd_cannot_store_keeps_its_id() {
    const QUOTA_OPTION: &str = "--quota-backend-bytes=2000000";
    let cluster = TestCluster::start_with_volume(&[]);
    let command_line = cluster.read_command_line("etcd-0");
    let etcd = cluster.restart_etcd_with_option("etcd-0", QUOTA_OPTION);
    let client = cluster.connect_etcd();
    let read_continuity = || wait_until("etcd answers", || Disk::block_on(client.check_cluster()));
    let term = read_continuity().terms.last;
    fill_etcd(&cluster);
    drop(etcd);
    let _etcd = EtcdProcess::start(&command_line, QUOTA_OPTION);
    wait_until("two checks find the same etcd restart", || {
        let results = [read_continuity(), read_continuity()];
        (results[0] == results[1] && results[0].terms.first > term).then_some(()).ok_or(results)
    });
}

#[test]
fn ejection_that_times_out_on_a_full_etcd_is_cancelled() {
    let cluster = TestCluster::start_with_volume(&[]);
    let _etcd = cluster.restart_etcd_with_option("etcd-0", "--quota-backend-bytes=2000000");
    let capture = Arc::new(RequestCapture::default());
    cluster.redirect_etcd_endpoint("gateway-0", &cluster.start_capturing_proxy(capture.clone()));
    let disk = wait_until("the volume attaches", || cluster.try_attach("gateway-0", VOLUME));
    disk.write(get_region(0));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let epoch = read_epoch(&cluster);

    capture.arm_capture();
    cluster.pause(&[NODE_C]);
    let write = disk.spawn_write(get_region(1));
    wait_until("the commit is sent", || capture.has_captured().then_some(()).ok_or(()));
    fill_etcd(&cluster);
    let (mut etcd_connection, delayed_commit) = capture.take_request();
    // The write needs no cancellation once its member answers, so it does not show one.
    wait_until("the gateway cancels its commits", || {
        let guard = cluster.run_etcdctl("etcd-0", &["get", "/mirrorvol/commit-guard"]);
        guard.trim().is_empty().then_some(()).ok_or(guard)
    });
    cluster.resume(&[NODE_C]);
    Disk::block_on(write).unwrap().unwrap();
    assert_undisturbed(&cluster, &disk, epoch);

    // The paused gateway writes no later version of the record, which would also fail the commit.
    cluster.pause(&["gateway-0", "controller-0"]);
    free_etcd(&cluster);
    let (client, name) = (cluster.connect_etcd(), VOLUME.parse().unwrap());
    let read_head =
        || Disk::block_on(client.read_record(&name)).unwrap().unwrap().record.membership.head;
    let head = read_head();
    etcd_connection.write_all(&delayed_commit).unwrap();
    for _ in 0..100 {
        assert_eq!(read_head(), head, "the cancelled commit took effect");
    }
    cluster.resume(&["gateway-0"]);
    cluster.stop(&[NODE_C]);
    assert_undisturbed(&cluster, &disk, epoch);
    cluster.resume(&["controller-0"]);
}

#[test]
fn full_etcd_is_reported_and_stops_no_io() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    // From now on, etcd confirms every read.
    cluster.stop(&[NODE_C]);
    disk.write(get_region(0));
    let (client, epoch) = (cluster.connect_etcd(), read_epoch(&cluster));
    let event = Event::new(EventLevel::Info, "test".parse().unwrap(), "x".repeat(256 << 10));
    (0..16).for_each(|_| Disk::block_on(client.store_event(&event)).unwrap());
    let _etcd = cluster.restart_etcd_with_option("etcd-0", "--quota-backend-bytes=2000000");
    fill_etcd(&cluster);
    cluster.wait_for_metric("controller-0", "mirrorvol_etcd_alarms", 1);

    // The gateway's load report cannot be written, which must not stop its renewals.
    assert_undisturbed(&cluster, &disk, epoch);
    let renewal_metric = r#"mirrorvol_etcd_requests_total{method="LeaseKeepAlive"}"#;
    cluster.wait_for_metric("gateway-0", renewal_metric, 1);
    let renewal_count = cluster.read_metric("gateway-0", renewal_metric);
    cluster.wait_for_metric("gateway-0", renewal_metric, renewal_count + 3);
    revoke_leases(&cluster);
    wait_for_output(&cluster, &["cluster", "status"], "alarm NOSPACE");
    assert_undisturbed(&cluster, &disk, epoch);

    free_etcd(&cluster);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert_undisturbed(&cluster, &disk, epoch);
}

#[test]
fn guest_reconnects_after_a_hangup_while_etcd_is_full() {
    const METRIC: &str = r#"mirrorvol_etcd_requests_total{method="Txn"}"#;
    let cluster = TestCluster::start_with_volume(&[]);
    let mut guest = RawClient::open_export(&cluster, VOLUME);
    assert_eq!(guest.call_command(CMD_WRITE, 0, 0, 4096), 0);
    let client = cluster.connect_etcd();
    let event = Event::new(EventLevel::Info, "test".parse().unwrap(), "x".repeat(256 << 10));
    (0..16).for_each(|_| Disk::block_on(client.store_event(&event)).unwrap());
    let _etcd = cluster.restart_etcd_with_option("etcd-0", "--quota-backend-bytes=2000000");
    fill_etcd(&cluster);
    let request_count = cluster.read_metric("gateway-0", METRIC);
    drop(guest);
    // The gateway repeats the swap that suspends the guest.
    cluster.wait_for_metric("gateway-0", METRIC, request_count + 20);
    let mut guest = RawClient::open_export(&cluster, VOLUME);
    assert_eq!(guest.call_command(CMD_WRITE, 0, 0, 4096), 0);
}

#[test]
fn clone_of_any_daemon_is_refused_and_reported() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    let (epoch, nodes) = (read_epoch(&cluster), cluster.connect_etcd());
    let resolve_node =
        || Disk::block_on(nodes.clone().resolve_node_address(NODE_A.parse().unwrap()));
    let node_address = resolve_node();
    let clones = [("gateway", "gateway-0"), ("controller", "controller-0"), ("node", NODE_A)];
    std::thread::scope(|scope| {
        for (role, name) in clones {
            let mut command = build_clone_command(&cluster, role, name);
            scope.spawn(move || {
                let output = command.output().unwrap();
                assert_eq!(output.status.code(), Some(1), "{output:?}");
                let expected = format!("another running process is registered as {name}");
                assert_contains(&String::from_utf8_lossy(&output.stderr), &expected);
            });
        }
    });
    let events = Disk::block_on(nodes.list_events(None, 100)).unwrap();
    let reports = events.iter().filter(|(_, it)| it.message.contains("refused a second process"));
    assert_eq!((reports.count(), resolve_node()), (clones.len(), node_address));
    assert_undisturbed(&cluster, &disk, epoch);
}

/// Returns a daemon with copies of the credentials and the configuration of `name`.
fn build_clone_command(cluster: &TestCluster, role: &str, name: &str) -> Command {
    let path = cluster.get_directory().join(format!("config/{name}.toml"));
    let mut config: toml::Table = std::fs::read_to_string(path).unwrap().parse().unwrap();
    let directory = cluster.get_scratch_path(name);
    run_program("cp", &["-a", config["credentials_dir"].as_str().unwrap(), &directory]);
    for (key, value) in &mut config {
        match key.as_str() {
            "credentials_dir" => *value = directory.clone().into(),
            "data_dir" | "nbd_socket" => *value = format!("{directory}/{key}").into(),
            key if key.ends_with("address") => *value = "127.0.0.1:0".into(),
            _ => {}
        }
    }
    let path = format!("{directory}/config.toml");
    std::fs::write(&path, config.to_string()).unwrap();
    let mut command = Command::new("timeout");
    command.args(["90", BINARY, "serve", role, "--config", &path]);
    command
}

#[test]
fn restarted_daemon_does_not_wait_for_the_lease_of_its_predecessor() {
    let cluster = TestCluster::start_with_volume(&[]);
    let daemons = ["gateway-0", "controller-0", NODE_A];
    cluster.kill(&daemons);
    cluster.start_processes(&daemons);
    cluster.write_detached(get_region(0));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    for daemon in daemons {
        let metrics = cluster.get_process(daemon).scrape_metrics().unwrap();
        assert!(
            metrics.contains("LeaseGrant") && !metrics.contains("LeaseTimeToLive"),
            "{metrics}"
        );
    }
}

/// Only a release of etcd that ignores such a progress request can fail this test.
#[test]
fn idle_watch_stream_passes_its_probes() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.stop(&["gateway", "controller", "node"]);
    let client = cluster.connect_etcd();
    Disk::block_on(async {
        let mut updates = client.watch_store();
        assert!(updates.recv().await.unwrap().is_snapshot);
        let next_update = tokio::time::timeout(std::time::Duration::from_secs(7), updates.recv());
        assert!(next_update.await.is_err(), "the store was listed again");
    });
}
