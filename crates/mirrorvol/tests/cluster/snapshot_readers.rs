//! What a snapshot's readers get: from unproven and corrupt replicas, through a reused name, and
//! after an interrupted creation.

use std::{
    fs,
    process::{Child, Command, Stdio},
    thread,
};

use mirrorvol_api::{ByteRange, CreationState, SnapshotStatus};
use mirrorvol_bench::client::{Address, NbdUri};
use mirrorvol_core::record::VolumeRecord;
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    harness::{
        Disk, Guest, MIB, NODES, ReplicaState, TestCluster, Topology, VolumeState,
        data_directory::corrupt_block,
        run_program,
        scenario::{
            NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, assert_same_content,
            build_content, get_region,
        },
        wait_until,
    },
    metadata_loss::{REBUILD_RESTORED, clear_cluster_mark, replace_etcd, wait_for_live_nodes},
    raw_nbd::LOOPBACK_TCP_OPTION,
};

const SNAPSHOT: &str = "vm@nightly";

fn list_all_regions(byte: u8) -> Vec<(u64, u8)> {
    (0..VOLUME_BYTES / MIB).map(|index| (index, byte)).collect()
}

/// Every byte of the snapshot is 1.
fn start_with_snapshot(options: &[&str]) -> TestCluster {
    let cluster = TestCluster::start_with_volume(options);
    cluster.fill_regions(&list_all_regions(1));
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    cluster
}

fn replace_snapshot(cluster: &TestCluster, byte: u8) {
    cluster.run(&["snapshot", "delete", SNAPSHOT, "--yes"]);
    cluster.fill_regions(&list_all_regions(byte));
    cluster.run(&["snapshot", "create", SNAPSHOT]);
}

fn list_snapshots(cluster: &TestCluster) -> Vec<SnapshotStatus> {
    wait_until("the controller answers", || cluster.query_json(&["snapshot", "list", VOLUME]))
}

fn read_record(cluster: &TestCluster) -> VolumeRecord {
    let (client, name) = (cluster.connect_etcd(), VOLUME.parse().unwrap());
    Disk::block_on(client.read_record(&name)).unwrap().unwrap().record
}

/// Dropping it kills the process.
struct Program(Child);

impl Drop for Program {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

impl Program {
    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    fn wait_for_success(&mut self) -> bool {
        wait_until("the program exits", || self.0.try_wait().unwrap().ok_or(())).success()
    }
}

#[test]
fn discarded_replica_serves_no_snapshot() {
    const RATE_KEY: &str = "resync_bytes_per_second";
    const NODE_D: &str = "node-3-0";
    let cluster = TestCluster::start(Topology { racks: 4, ..Topology::default() });
    cluster.stop(&[NODE_D]);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.fill_regions(&list_all_regions(1));
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    cluster.stop(&[NODE_C]);
    cluster.fill_regions(&list_all_regions(2));
    cluster.edit_config(NODE_C, |config| drop(config.insert(RATE_KEY.into(), (1 << 20).into())));
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_metric(NODE_C, "mirrorvol_resync_copied_bytes_total", MIB);
    cluster.kill(&["node"]);
    cluster.edit_config(NODE_C, |config| drop(config.remove(RATE_KEY)));
    cluster.start_processes(&[NODE_A]);
    cluster.run(&["volume", "force-promote", VOLUME, "--node", NODE_A, "--accept-data-loss"]);
    cluster.start_processes(&[NODE_B, NODE_C]);
    cluster.wait_for_quarantine(&[NODE_C]);
    cluster.stop(&[NODE_C]);
    cluster.run(&["volume", "resolve", VOLUME, "--keep", NODE_A, "--yes"]);

    // A surplus replica is not resynced, and without a controller it stays assigned.
    let _writer = cluster.attach(VOLUME);
    cluster.start_processes(&[NODE_D]);
    cluster.run(&["node", "drain", NODE_C]);
    cluster.wait_for_status(VOLUME, "has three replicas in sync", |status| {
        status.replicas.iter().filter(|it| it.state == ReplicaState::InSync).count() == 3
    });
    cluster.kill(&["controller"]);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_log("gateway-0", "history_discarded");
    cluster.wait_for_log("gateway-0", &format!("{NODE_C}: blank"));
    assert!(read_record(&cluster).find_assignment(&NODE_C.parse().unwrap()).is_some());
    // An owner that saw the members fail one by one would start to resync C.
    cluster.kill(&["gateway-0"]);
    cluster.kill(&[NODE_A, NODE_B, NODE_D]);
    cluster.start_processes(&["gateway-0"]);

    let disk = cluster.attach(SNAPSHOT);
    let read = thread::spawn(move || disk.read_range(0..VOLUME_BYTES));
    cluster.start_processes(&[NODE_A]);
    assert_same_content(&read.join().unwrap(), &build_content(&list_all_regions(1)));
}

#[test]
fn corrupt_copies_are_combined_reported_and_repaired() {
    let cluster = start_with_snapshot(&[]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let paths = NODES.map(|node| cluster.get_image_path(VOLUME, node));
    cluster.stop(&["node"]);
    (0..).zip(&paths).for_each(|(block, path)| corrupt_block(path, block));
    cluster.start_processes(&["node"]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);

    let expected = build_content(&list_all_regions(1));
    assert_same_content(&cluster.attach(SNAPSHOT).read_range(0..VOLUME_BYTES), &expected);
    cluster.wait_for_log("gateway-0", "is corrupt");
    wait_until("the event is stored", || {
        let events = cluster.run(&["cluster", "events"]);
        if events.contains("is corrupt") { Ok(()) } else { Err(events) }
    });
    wait_until("a scrub has repaired the blocks", || {
        match read_record(&cluster).status.last_scrub {
            scrub if scrub.repaired_block_count == 3 => Ok(()),
            scrub => Err(scrub),
        }
    });
    NODES.iter().for_each(|node| assert_same_content(&cluster.export_replica(node), &expected));
}

/// Returns the options of QEMU's NBD driver for `uri`.
fn format_source(uri: &NbdUri) -> String {
    let server = match &uri.address {
        Address::Unix(socket) => format!("type=unix,server.path={}", socket.display()),
        Address::Tcp(address) => {
            format!("type=inet,server.host={}", address.replace(':', ",server.port="))
        }
        Address::Tls { .. } | Address::VhostUser(_) => panic!("{uri} is not plain NBD"),
    };
    format!("driver=nbd,server.{server},export={},reconnect-delay=3", uri.export)
}

/// Returns a `qemu-img convert` that is stopped after a part of its copy.
fn start_backup(source: &str, output_path: &str) -> Program {
    let arguments = ["convert", "-m", "1", "-r", "4M", "--image-opts", source, output_path];
    let backup =
        Program(Command::new("qemu-img").args(arguments).stderr(Stdio::null()).spawn().unwrap());
    wait_until("the copy has begun", || match fs::read(output_path) {
        Ok(content) if content.first() == Some(&1) => Ok(()),
        result => Err(result.map(drop)),
    });
    backup.send_signal(Signal::STOP);
    backup
}

/// A copy that was complete before its process was stopped may succeed.
fn assert_backup_is_not_mixed(mut backup: Program, output_path: &str) {
    backup.send_signal(Signal::CONT);
    let is_success = backup.wait_for_success();
    let content = fs::read(output_path).unwrap();
    assert!(!content.contains(&2), "the backup has blocks of the later snapshot");
    assert_eq!(is_success, !content.contains(&0));
}

fn read_with_new_client(source: &str, expected: u8) {
    let command = format!("read -P {expected} 0 {VOLUME_BYTES}");
    run_program("qemu-io", &["-r", "--image-opts", "-c", &command, source]);
}

#[test]
fn process_never_reaches_a_recreated_snapshot() {
    for restarts_gateway in [false, true] {
        let cluster = start_with_snapshot(&[]);
        let (source, path) = (
            format_source(&cluster.get_uri("gateway-0", SNAPSHOT)),
            cluster.get_scratch_path("copy"),
        );
        let backup = start_backup(&source, &path);
        // The restart comes first, since the deletion would fail a read that is in flight.
        if restarts_gateway {
            cluster.kill(&["gateway-0"]);
            cluster.start_processes(&["gateway-0"]);
        }
        replace_snapshot(&cluster, 2);
        read_with_new_client(&source, 2);
        assert_backup_is_not_mixed(backup, &path);
        cluster.wait_for_binding_count(0);
    }
}

#[test]
fn process_resumes_its_snapshot_after_a_restart_of_the_gateway() {
    let cluster = start_with_snapshot(&[]);
    let path = cluster.get_scratch_path("copy");
    let mut backup = start_backup(&format_source(&cluster.get_uri("gateway-0", SNAPSHOT)), &path);
    cluster.kill(&["gateway-0"]);
    cluster.start_processes(&["gateway-0"]);
    backup.send_signal(Signal::CONT);
    assert!(backup.wait_for_success());
    assert_same_content(&fs::read(path).unwrap(), &build_content(&list_all_regions(1)));
    cluster.wait_for_binding_count(0);
}

#[test]
fn tcp_attachment_never_reaches_a_recreated_snapshot_and_blocks_no_other() {
    for restarts_gateway in [false, true] {
        let cluster = start_with_snapshot(&[LOOPBACK_TCP_OPTION]);
        let attach_snapshot =
            || format_source(&cluster.create_tcp_attachment(SNAPSHOT, "gateway-0", &[]).1);
        let (source, path) = (attach_snapshot(), cluster.get_scratch_path("copy"));
        let backup = start_backup(&source, &path);
        if restarts_gateway {
            cluster.restart_tcp_gateway("gateway-0");
        }
        // The disconnect of a second client must not let `backup` reach the later snapshot.
        read_with_new_client(&source, 1);
        replace_snapshot(&cluster, 2);
        read_with_new_client(&attach_snapshot(), 2);
        assert_backup_is_not_mixed(backup, &path);
        let refused = Command::new("qemu-img").args(["info", "--image-opts", &source]).output();
        assert!(!refused.unwrap().status.success(), "the attachment reached the later snapshot");
    }
}

#[test]
fn process_reaches_a_recreated_snapshot_only_if_it_has_announced_the_end_of_every_connection() {
    let cluster = start_with_snapshot(&[]);
    let disconnect = |disk: Disk| Disk::block_on(disk.volume.client.disconnect());
    let [first, second] = [(); 2].map(|()| cluster.attach(SNAPSHOT));
    disconnect(first);
    replace_snapshot(&cluster, 2);
    let assert_refused = || {
        let error = cluster.try_attach("gateway-0", SNAPSHOT).err().expect("the name was rebound");
        assert_contains(
            &error.to_string(),
            "mirrorvol volume attach vm@nightly --gateway gateway-0",
        );
    };
    assert_refused();
    disconnect(second);
    cluster.wait_for_binding_count(0);

    let [interrupted, finished] = [(); 2].map(|()| cluster.attach(SNAPSHOT));
    assert_eq!(finished.read_range(0..512), vec![2; 512]);
    interrupted.volume.client.abort_connection();
    disconnect(finished);
    disconnect(cluster.attach(SNAPSHOT));
    replace_snapshot(&cluster, 1);
    assert_refused();
}

#[test]
fn diff_page_covers_its_first_block_and_belongs_to_the_requested_ids() {
    let cluster = start_with_snapshot(&[]);
    cluster.fill_regions(&[(0, 2)]);
    cluster.run(&["snapshot", "create", "vm@next"]);
    let (url, token) =
        (cluster.read_manifest_field("controller-0", "url"), cluster.read_token("operator/admin"));
    let fetch_page = |query: &str| {
        let request =
            ureq::get(format!("{url}/v1/volumes/vm/snapshots/next/diff?base=nightly&{query}"))
                .header("Authorization", format!("Bearer {token}"));
        let mut response = request.config().proxy(None).build().call()?;
        Ok(serde_json::from_reader::<_, Vec<ByteRange>>(response.body_mut().as_reader()).unwrap())
    };
    let snapshots = list_snapshots(&cluster);
    let ids = format!("base_id={}&snapshot_id={}", snapshots[0].id, snapshots[1].id);
    let page = fetch_page(&format!("{ids}&offset_bytes={}", MIB - 512)).unwrap();
    assert_eq!(page, [ByteRange { offset_bytes: MIB - 4096, length_bytes: 4096 }]);

    cluster.run(&["snapshot", "delete", "vm@next", "--yes"]);
    cluster.run(&["snapshot", "create", "vm@next"]);
    let page = fetch_page(&ids);
    assert!(matches!(page, Err(ureq::Error::StatusCode(409))), "{page:?}");
}

/// Pauses the owner's gateway first, so that the request stays in the record.
fn start_creation(cluster: &TestCluster) -> Program {
    cluster.pause(&["gateway-0"]);
    let mut command = cluster.build_command(&["snapshot", "create", SNAPSHOT]);
    let creation = Program(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    wait_until("the creation is listed", || match &list_snapshots(cluster)[..] {
        [snapshot] if snapshot.creation == CreationState::Pending => Ok(()),
        snapshots => Err(snapshots.to_vec()),
    });
    creation
}

fn wait_for_withdrawal(cluster: &TestCluster) {
    wait_until("the request is withdrawn", || match read_record(cluster).snapshots.requests {
        requests if requests.is_empty() => Ok(()),
        requests => Err(requests),
    });
}

#[test]
fn creation_whose_requester_died_is_listed_and_does_not_run() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    for kills_controller in [false, true] {
        cluster.wait_for_state(VOLUME, VolumeState::Healthy);
        cluster.kill(&[NODE_B, NODE_C]);
        cluster.wait_for_state(VOLUME, VolumeState::ReadOnly);
        let creation = start_creation(&cluster);
        if kills_controller {
            cluster.kill(&["controller"]);
        } else {
            drop(creation);
            wait_for_withdrawal(&cluster);
        }
        cluster.resume(&["gateway-0"]);
        wait_for_withdrawal(&cluster);
        cluster.start_processes(&[NODE_B, NODE_C]);
        disk.fill_range(get_region(0), 2);
        if kills_controller {
            cluster.start_processes(&["controller"]);
        }
        wait_until("nothing is listed", || match list_snapshots(&cluster) {
            snapshots if snapshots.is_empty() => Ok(()),
            snapshots => Err(snapshots),
        });
    }

    cluster.kill(&[NODE_B, NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::ReadOnly);
    let mut creation = start_creation(&cluster);
    cluster.resume(&["gateway-0"]);
    wait_for_withdrawal(&cluster);
    cluster.start_processes(&[NODE_B, NODE_C]);
    assert!(creation.wait_for_success());
    assert_eq!(list_snapshots(&cluster)[0].creation, CreationState::Complete);
}

/// The running owner refuses each request, so only the controller's retries could take the snapshot.
#[test]
fn controller_stops_retrying_a_creation_whose_client_has_exited() {
    let cluster = TestCluster::start_with_volume(&[]);
    let disk = cluster.attach(VOLUME);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&[NODE_B, NODE_C]);
    cluster.wait_for_state(VOLUME, VolumeState::ReadOnly);
    drop(start_creation(&cluster));
    cluster.resume(&["gateway-0"]);
    wait_for_withdrawal(&cluster);
    cluster.start_processes(&[NODE_B, NODE_C]);
    disk.fill_range(get_region(0), 2);
    let events = wait_until("the request has left its event", || {
        let events = cluster.run(&["volume", "events", VOLUME]);
        let has_ended = events.contains("/snapshots failed") || events.contains("nightly created");
        if has_ended { Ok(events) } else { Err(events) }
    });
    assert!(!events.contains("nightly created"), "{events}");
    wait_until("nothing is listed", || match list_snapshots(&cluster) {
        snapshots if snapshots.is_empty() => Ok(()),
        snapshots => Err(snapshots),
    });
}

/// The paused owner cannot withdraw the request, and is writable when it learns of it.
#[test]
fn snapshot_that_is_taken_after_its_controller_died_is_unconfirmed() {
    let cluster = TestCluster::start_with_volume(&[]);
    let _disk = cluster.attach(VOLUME);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let creation = start_creation(&cluster);
    cluster.kill(&["controller"]);
    // A running command would repeat its request, and so confirm the snapshot.
    drop(creation);
    cluster.resume(&["gateway-0"]);
    cluster.start_processes(&["controller"]);
    wait_until("the snapshot is unconfirmed", || match &list_snapshots(&cluster)[..] {
        [snapshot] if snapshot.creation == CreationState::Unconfirmed => Ok(()),
        snapshots => Err(snapshots.to_vec()),
    });
    let text = cluster.run(&["snapshot", "list", VOLUME]);
    ["unconfirmed", "after 20"].iter().for_each(|expected| assert_contains(&text, expected));
    assert_eq!(read_state_after_rebuild(&cluster), CreationState::Unconfirmed);
    cluster.run(&["snapshot", "delete", SNAPSHOT, "--yes"]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    assert_eq!(list_snapshots(&cluster)[0].creation, CreationState::Complete);
    assert_eq!(read_state_after_rebuild(&cluster), CreationState::Complete);
}

/// Returns the state of the only snapshot after a loss of etcd.
fn read_state_after_rebuild(cluster: &TestCluster) -> CreationState {
    crate::metadata_loss::rebuild_metadata(cluster, None);
    wait_until("the snapshot is listed", || {
        let list: Result<Vec<SnapshotStatus>, _> =
            cluster.query_json(&["snapshot", "list", VOLUME]);
        list.ok().and_then(|mut list| list.pop()).map(|it| it.creation).ok_or("no snapshot")
    })
}

#[test]
fn idle_reader_follows_moved_replicas_while_etcd_is_down() {
    let cluster = TestCluster::start(Topology { nodes_per_rack: 2, ..Topology::default() });
    cluster.create_volume(VOLUME, 16 * MIB);
    cluster.fill_regions(&[(0, 1)]);
    cluster.run(&["snapshot", "create", "vm@first"]);
    let reader = Guest::start_reader(&cluster.get_uri("gateway-0", "vm@first"));
    reader.verify_block(1);
    for replica in cluster.get_status(VOLUME).replicas {
        cluster.run(&["node", "drain", replica.node.as_str(), "--wait"]);
        cluster.stop(&[replica.node.as_str()]);
    }
    // The gateway has received the moves once it serves the volume.
    cluster.fill_regions(&[(0, 2)]);
    cluster.kill(&["etcd"]);
    reader.verify_block(1);
}

#[test]
fn opening_of_a_snapshot_closes_no_link() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    for _ in 0..3 {
        Guest::start_reader(&cluster.get_uri("gateway-0", SNAPSHOT)).verify_block(1);
    }
    let has_forbidden_request = cluster.read_logs().contains("does not permit this request");
    assert!(!has_forbidden_request, "a node has closed the gateway's link");
}

/// Leaves a refused record from before `change`. Only `NODE_C`, which has missed `change`, runs.
fn restore_refused_record(cluster: &TestCluster, change: impl FnOnce()) {
    cluster.wait_for_status(VOLUME, "is released", |status| status.owner.is_none());
    let backup = cluster.snapshot_data_dir("etcd-0");
    cluster.stop(&[NODE_C]);
    change();
    cluster.stop(&[NODE_A, NODE_B]);
    replace_etcd(cluster, Some(&backup));
    cluster.start_processes(&[NODE_C]);
    wait_for_live_nodes(cluster, &[NODE_C]);
    wait_until("the rebuild refuses the volume", || {
        let error = cluster.run_failing(&REBUILD_RESTORED);
        if error.contains("refused 1 volume") { Ok(()) } else { Err(error) }
    });
    clear_cluster_mark(cluster);
}

#[test]
fn restored_record_resolves_no_name_of_a_deleted_snapshot() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.fill_regions(&[(0, 1)]);
    cluster.run(&["snapshot", "create", SNAPSHOT]);
    restore_refused_record(&cluster, || {
        cluster.run(&["snapshot", "delete", SNAPSHOT, "--yes"]);
        cluster.fill_regions(&[(0, 2)]);
        cluster.run(&["snapshot", "create", SNAPSHOT]);
    });
    let uri = cluster.get_uri("gateway-0", SNAPSHOT);
    wait_until("the gateway names the rebuild", || {
        let result = cluster.try_attach("gateway-0", SNAPSHOT);
        let error = result.err().expect("the deleted snapshot is served").to_string();
        if error.contains("cluster rebuild") { Ok(()) } else { Err(error) }
    });
    cluster.assert_refused(&["snapshot", "diff", SNAPSHOT, SNAPSHOT], "cluster rebuild");
    cluster
        .assert_refused(&["volume", "attach", SNAPSHOT, "--gateway=gateway-0"], "cluster rebuild");

    cluster.start_processes(&[NODE_A, NODE_B]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD_RESTORED));
    Guest::start_reader(&uri).verify_block(2);
}

#[test]
fn refused_volume_does_not_grow_into_its_snapshot_area() {
    let cluster = TestCluster::start_with_volume(&[]);
    restore_refused_record(&cluster, || drop(cluster.run(&["snapshot", "create", SNAPSHOT])));
    cluster.assert_refused(&["volume", "resize", VOLUME, "--size=1GiB"], "cluster rebuild");
    assert_eq!(cluster.get_status(VOLUME).size_bytes, VOLUME_BYTES, "the volume has grown");

    // A resize can also precede the detection of the restore.
    let grow = |record: &mut VolumeRecord| {
        record.volume.size_bytes = 5 << 40;
        Ok::<_, mirrorvol_metadata::Error>(())
    };
    Disk::block_on(cluster.connect_etcd().update_record(&VOLUME.parse().unwrap(), grow)).unwrap();
    cluster.start_processes(&[NODE_A, NODE_B]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD_RESTORED));
    assert_eq!(cluster.get_status(VOLUME).size_bytes, VOLUME_BYTES, "the size overlaps the area");
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
}
