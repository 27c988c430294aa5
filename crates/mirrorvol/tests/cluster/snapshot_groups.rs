//! Group snapshots of volumes on two gateways and without an owner, under dependent writes and crashes.

use std::{
    process::{Child, Stdio},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use mirrorvol_api::{CreationState, SnapshotStatus};
use mirrorvol_bench::client::Client;
use mirrorvol_core::{
    format::{ActiveFormat, Feature, Format},
    record::{StoredRecord, VolumeRecord},
    snapshot::{GroupCreation, GroupPhase, SnapshotArea},
};

use crate::harness::{
    BLOCK_BYTES, Disk, MIB, TIMEOUT, TestCluster, Topology,
    scenario::{assert_contains, assert_same_content},
    wait_until,
};

/// The guest's two volumes, and one that is detached.
const VOLUMES: [&str; 3] = ["root", "data", "idle"];

/// Sends write number `n` to volume `n % 2` after the acknowledgement of `n - 1`. Each volume is on
/// its own gateway, and each write stores its number in block 0.
struct DependentWriter {
    write_count: Arc<AtomicU64>,
    is_stopped: Arc<AtomicBool>,
}

impl DependentWriter {
    fn start(cluster: &TestCluster) -> Self {
        let uris = [0, 1].map(|it| cluster.get_uri(&format!("gateway-{it}"), VOLUMES[it]));
        let writer = Self { write_count: Arc::default(), is_stopped: Arc::default() };
        let (write_count, is_stopped) = (writer.write_count.clone(), writer.is_stopped.clone());
        thread::spawn(move || {
            let mut clients = [None, None];
            while !is_stopped.load(Ordering::Relaxed) {
                let number = write_count.load(Ordering::Relaxed) + 1;
                let (index, data) = (number as usize % 2, number.to_le_bytes().repeat(512));
                let connect = || Disk::block_on(Client::connect(&uris[index], Duration::ZERO)).ok();
                clients[index] = (clients[index].take().or_else(connect))
                    .filter(|client| Disk::block_on(client.write(0, data.into())).is_ok());
                match clients[index] {
                    Some(_) => write_count.store(number, Ordering::Relaxed),
                    None => thread::sleep(Duration::from_millis(20)),
                }
            }
        });
        writer.wait_for_progress();
        writer
    }

    /// Returns the number of acknowledged writes.
    fn wait_for_progress(&self) -> u64 {
        let start_count = self.write_count.load(Ordering::Relaxed);
        wait_until("both volumes acknowledge a write", || {
            let count = self.write_count.load(Ordering::Relaxed);
            if count > start_count + 2 { Ok(count) } else { Err(count) }
        })
    }
}

impl Drop for DependentWriter {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

fn start_cluster() -> (TestCluster, DependentWriter) {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    cluster.create_volumes(&VOLUMES, 8 * MIB).unwrap();
    let writer = DependentWriter::start(&cluster);
    (cluster, writer)
}

fn list_arguments(name: &str) -> Vec<String> {
    let names = VOLUMES.map(|volume| format!("{volume}@{name}"));
    ["snapshot", "create"].map(String::from).into_iter().chain(names).collect()
}

fn create_group(cluster: &TestCluster, name: &str) {
    cluster.run(&Vec::from_iter(list_arguments(name).iter().map(String::as_str)));
}

fn list_snapshots(cluster: &TestCluster, volume: &str) -> Vec<SnapshotStatus> {
    wait_until("the list is served", || cluster.query_json(&["snapshot", "list", volume]))
}

fn read_records(etcd: &mirrorvol_metadata::Client) -> [StoredRecord; 3] {
    VOLUMES.map(|it| Disk::block_on(etcd.read_record(&it.parse().unwrap())).unwrap().unwrap())
}

/// Returns the number of the last write in the group, which has all earlier ones.
#[track_caller]
fn check_group(cluster: &TestCluster, name: &str) -> u64 {
    let [even, odd] = [0, 1].map(|index| {
        let data = cluster.attach(&format!("{}@{name}", VOLUMES[index])).read_range(0..BLOCK_BYTES);
        u64::from_le_bytes(*data.first_chunk().unwrap())
    });
    assert_eq!(even.abs_diff(odd), 1, "group {name} has the writes {even} and {odd}");
    even.max(odd)
}

/// Returns the names of the groups, once no request remains. Each is on all volumes, and consistent.
fn check_all_groups(cluster: &TestCluster) -> Vec<String> {
    let etcd = cluster.connect_etcd();
    wait_until("the owners have no work", || {
        let lists = read_records(&etcd).map(|stored| stored.record.snapshots);
        if lists.iter().any(|list| list.has_work()) { Err(Box::new(lists)) } else { Ok(()) }
    });
    let [names, others @ ..] = VOLUMES.map(|volume| {
        Vec::from_iter(list_snapshots(cluster, volume).into_iter().map(|it| it.name.to_string()))
    });
    assert!(others.iter().all(|other| *other == names), "{names:?} and {others:?}");
    names.iter().for_each(|name| _ = check_group(cluster, name));
    names
}

#[test]
fn group_has_one_point_in_time_on_two_gateways_and_a_detached_volume() {
    let (cluster, writer) = start_cluster();
    for name in (0..8).map(|index| format!("group{index}")) {
        let acknowledged_count = writer.wait_for_progress();
        create_group(&cluster, &name);
        assert!(check_group(&cluster, &name) >= acknowledged_count);
    }
    let [root, data, _] = VOLUMES.map(|volume| list_snapshots(&cluster, volume));
    assert_eq!(root[0].group_snapshots, ["data@group0", "idle@group0"]);
    assert!(root[0].group_id == data[0].group_id && root[0].group_id != root[1].group_id);
    assert_contains(&cluster.run(&["snapshot", "list", "data"]), "idle@group7, root@group7");

    let refusals = [
        (["root@new", "data@group0"], "data: the volume already has a snapshot group0"),
        (["root@new", "missing@new"], "there is no volume missing"),
        (["root@new", "root@other"], "volume root is named twice"),
    ];
    for ([first, second], expected) in refusals {
        assert_contains(&cluster.run_failing(&["snapshot", "create", first, second]), expected);
    }
    assert_eq!(check_all_groups(&cluster).len(), 8);
}

/// The test takes the controller's steps, so that it can stop after exactly one of them.
#[test]
fn requester_that_dies_during_the_hold_or_before_the_commit_leaves_nothing() {
    let (cluster, writer) = start_cluster();
    let etcd = cluster.connect_etcd();
    Disk::block_on(etcd.check_cluster()).unwrap();
    let phases: [fn(&GroupPhase) -> bool; 2] = [
        |phase| *phase == GroupPhase::HoldRequested,
        |phase| matches!(phase, GroupPhase::Taken(_)),
    ];
    for (number, is_last_phase) in (1..).zip(phases) {
        let format = ActiveFormat::new(Format::NEWEST);
        let group_id = format.gate_value(Feature::GroupSnapshots, number).unwrap();
        let ids = read_records(&etcd).map(|stored| stored.record.volume.id);
        let members = ids.map(|id| (id, "dead".parse().unwrap())).into();
        let mut creation = GroupCreation::new(group_id, number, members);
        let has_last_phase = |record: &VolumeRecord| {
            record.snapshots.group.as_ref().is_some_and(|request| is_last_phase(&request.phase))
        };
        // The hold is shorter than the interval of `wait_until`.
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let stored = read_records(&etcd);
            assert!(Instant::now() < deadline, "{stored:?}");
            let mut records = stored.clone().map(|stored| stored.record);
            if records.iter().any(has_last_phase) {
                break;
            }
            creation.advance_records(&mut records, SnapshotArea::DEFAULT).unwrap();
            Disk::block_on(etcd.replace_records(&stored.each_ref(), &records)).unwrap();
            if records.iter().any(has_last_phase) {
                break;
            }
        }
        writer.wait_for_progress();
        assert_eq!(list_snapshots(&cluster, "root"), []);
    }
    assert_eq!(check_all_groups(&cluster), [""; 0]);
    create_group(&cluster, "dead");
    assert_eq!(check_all_groups(&cluster), ["dead"]);
}

/// `GROUP_CRASH_COUNT` sets the number of rounds.
#[test]
fn group_is_on_all_volumes_or_none_after_a_crash_of_the_command_the_controller_or_an_owner() {
    let (cluster, writer) = start_cluster();
    let round_count = std::env::var("GROUP_CRASH_COUNT").map_or(3, |it| it.parse().unwrap());
    let (etcd, mut created_names) = (cluster.connect_etcd(), Vec::new());
    for round in 0..round_count {
        let name = format!("group{round}");
        let arguments = list_arguments(&name);
        let mut command =
            cluster.build_command(&Vec::from_iter(arguments.iter().map(String::as_str)));
        let mut command = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let target = [None, Some("gateway-1"), Some("controller-0")][round % 3];
        let read_version = || read_records(&etcd)[0].record.version;
        let crash_version = read_version() + fastrand::u64(1..9);
        while command.try_wait().unwrap().is_none() && read_version() < crash_version {}
        match target {
            None => command.kill().unwrap(),
            Some(name) => {
                cluster.kill(&[name]);
                cluster.start_processes(&[name]);
            }
        }
        created_names.extend(command.wait().unwrap().success().then_some(name));
        writer.wait_for_progress();
    }
    let names = check_all_groups(&cluster);
    assert!(created_names.iter().all(|name| names.contains(name)), "{created_names:?}: {names:?}");
    println!(
        "{round_count} commands: {} succeeded, {} groups exist",
        created_names.len(),
        names.len()
    );
}

/// Starts a command for the guest's volumes, and pauses the controller just before its commit.
fn start_command_before_commit(cluster: &TestCluster) -> Child {
    let etcd = cluster.connect_etcd();
    let list_phases = || {
        let [root, data, _] = read_records(&etcd);
        [root, data].map(|stored| stored.record.snapshots.group.map(|it| it.phase.clone()))
    };
    let is_taken = |phase: &Option<GroupPhase>| matches!(phase, Some(GroupPhase::Taken(_)));
    let is_released = |phase: &Option<GroupPhase>| *phase == Some(GroupPhase::Released);
    let deadline = Instant::now() + TIMEOUT;
    for number in 0.. {
        let names = ["root", "data"].map(|volume| format!("{volume}@group{number}"));
        let mut command = cluster.build_command(&["snapshot", "create", &names[0], &names[1]]);
        let mut command = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        while command.try_wait().unwrap().is_none() {
            if list_phases().iter().any(|phase| is_released(phase) || is_taken(phase)) {
                cluster.pause(&["controller-0"]);
                let phases = wait_until("the holds end", || {
                    Some(list_phases()).filter(|it| !it.iter().any(is_released)).ok_or(())
                });
                if phases.iter().all(is_taken) {
                    return command;
                }
                cluster.resume(&["controller-0"]);
            }
        }
        assert!(Instant::now() < deadline, "{number} commands have committed before the pause");
    }
    unreachable!("the loop has no end")
}

#[test]
fn command_fails_unless_every_owner_confirms_its_snapshot() {
    let (cluster, _writer) = start_cluster();
    let command = start_command_before_commit(&cluster);
    cluster.pause(&["node"]);
    cluster.resume(&["controller-0"]);
    let output = command.wait_with_output().unwrap();
    assert!(!output.status.success(), "no node has stored a confirmation");

    cluster.resume(&["node"]);
    let etcd = cluster.connect_etcd();
    wait_until("the owners have no work", || {
        let lists = read_records(&etcd).map(|stored| stored.record.snapshots);
        if lists.iter().any(|list| list.has_work()) { Err(Box::new(lists)) } else { Ok(()) }
    });
    let [root, data] = ["root", "data"].map(|volume| {
        Vec::from_iter(
            list_snapshots(&cluster, volume).into_iter().map(|it| (it.name, it.creation)),
        )
    });
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(root, data, "{message}");
    assert!(root.iter().all(|it| it.1 == CreationState::Complete), "{root:?}: {message}");
}

#[test]
fn group_of_clones_has_the_blocks_of_their_parent_and_outlives_it() {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    cluster.create_volume("image", 8 * MIB);
    cluster.attach("image").fill_range(BLOCK_BYTES..8 * MIB, 7);
    cluster.run(&["snapshot", "create", "image@base"]);
    cluster.run(&[&["volume", "create"], &VOLUMES[..], &["--from", "image@base"]].concat());
    let writer = DependentWriter::start(&cluster);
    for name in ["early", "late"] {
        let acknowledged_count = writer.wait_for_progress();
        create_group(&cluster, name);
        assert!(check_group(&cluster, name) >= acknowledged_count);
    }
    let (range, expected) = (BLOCK_BYTES..8 * MIB, vec![7; (8 * MIB - BLOCK_BYTES) as usize]);
    let check_inherited_blocks = || {
        for volume in VOLUMES {
            let snapshot = cluster.attach(&format!("{volume}@early"));
            assert_same_content(&snapshot.read_range(range.clone()), &expected);
        }
    };
    cluster.attach("idle").fill_range(range.clone(), 8);
    check_inherited_blocks();
    for volume in VOLUMES {
        cluster.run(&["volume", "flatten", volume, "--wait"]);
    }
    cluster.run(&["snapshot", "delete", "image@base", "--yes"]);
    check_inherited_blocks();
    assert_eq!(check_all_groups(&cluster), ["early", "late"]);
}

#[test]
fn format_5_refuses_groups_and_keeps_its_snapshots_readable_through_the_finalization() {
    let cluster = TestCluster::start_with_options(Topology::default(), &["--cluster-format", "5"]);
    cluster.create_volumes(&VOLUMES, 8 * MIB).unwrap();
    let disk = cluster.attach("root");
    for byte in 1..=4 {
        disk.fill_range(u64::from(byte) * BLOCK_BYTES..8 * BLOCK_BYTES, byte);
        cluster.run(&["snapshot", "create", &format!("root@{byte}")]);
    }
    let (oldest, mut expected) = (cluster.attach("root@1"), vec![1; 8 * BLOCK_BYTES as usize]);
    expected[..BLOCK_BYTES as usize].fill(0);
    assert_same_content(&oldest.read_range(0..8 * BLOCK_BYTES), &expected);
    let refusal = cluster.run_failing(&["snapshot", "create", "root@group", "data@group"]);
    assert_contains(&refusal, "cluster upgrade finalize");

    cluster.run(&["cluster", "upgrade", "finalize", "--yes"]);
    disk.fill_range(0..8 * BLOCK_BYTES, 5);
    assert_same_content(&oldest.read_range(0..8 * BLOCK_BYTES), &expected);
    create_group(&cluster, "group");
    assert_same_content(&oldest.read_range(0..8 * BLOCK_BYTES), &expected);
}
