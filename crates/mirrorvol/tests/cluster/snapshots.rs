//! Snapshots: their content through writes and faults, their exports, and backups with standard tools.

use std::{fs, ops::Range};

use mirrorvol_api::{AttachmentStatus, ByteRange, SnapshotStatus};
use serde_json::Value;

use crate::{
    harness::{
        BLOCK_BYTES, Disk, Guest, MIB, TestCluster, Topology, VolumeState, run_program,
        scenario::{NODE_A, NODE_B, NODE_C, assert_contains, assert_same_content},
        wait_until,
    },
    metadata_loss::{REBUILD, replace_etcd, wait_for_nodes},
};

/// Three pages of a map, and a partial last block.
const SIZE_BYTES: u64 = 10 * MIB + 512;

/// The attached volume `vm`, and its expected content.
struct Model {
    disk: Disk,
    content: Vec<u8>,
}

impl Model {
    fn create(cluster: &TestCluster) -> Self {
        cluster.create_volume("vm", SIZE_BYTES);
        let mut model = Self { disk: cluster.attach("vm"), content: vec![0; SIZE_BYTES as usize] };
        model.fill_range(0..6 * MIB, 1);
        model
    }

    fn fill_range(&mut self, range: Range<u64>, byte: u8) {
        self.content[range.start as usize..range.end as usize].fill(byte);
        self.disk.fill_range(range, byte);
    }

    /// Returns the snapshot's expected content.
    fn take_snapshot(&self, cluster: &TestCluster, name: &str) -> Vec<u8> {
        cluster.run(&["snapshot", "create", name]);
        self.content.clone()
    }
}

fn get_uri(cluster: &TestCluster, export: &str) -> String {
    cluster.get_uri("gateway-0", export).to_string()
}

#[track_caller]
fn assert_export_content(cluster: &TestCluster, name: &str, expected: &[u8]) {
    let path = cluster.get_scratch_path("export.raw");
    cluster.run(&["volume", "export", name, "--output", &path]);
    assert_same_content(&fs::read(&path).unwrap(), expected);
    fs::remove_file(path).unwrap();
}

fn list_names(cluster: &TestCluster) -> Vec<String> {
    let snapshots: Vec<SnapshotStatus> = cluster.query_json(&["snapshot", "list", "vm"]).unwrap();
    snapshots.iter().map(|snapshot| snapshot.name.to_string()).collect()
}

fn list_used_bytes(cluster: &TestCluster) -> Vec<u64> {
    wait_until("each snapshot is measured", || {
        let snapshots: Vec<SnapshotStatus> =
            cluster.query_json(&["snapshot", "list", "vm"]).unwrap();
        snapshots.iter().map(|snapshot| snapshot.used_bytes).collect::<Option<_>>().ok_or(snapshots)
    })
}

fn list_changes(cluster: &TestCluster, old: &str, new: &str) -> Vec<Range<u64>> {
    let ranges: Vec<ByteRange> = cluster.query_json(&["snapshot", "diff", old, new]).unwrap();
    ranges.iter().map(|it| it.offset_bytes..it.offset_bytes + it.length_bytes).collect()
}

#[test]
fn snapshots_keep_their_content_and_return_their_space() {
    let cluster = TestCluster::start(Topology::default());
    let mut model = Model::create(&cluster);
    let first = model.take_snapshot(&cluster, "vm@first");
    model.fill_range(3 * MIB..5 * MIB, 2);
    model.fill_range(MIB..2 * MIB, 1);
    model.fill_range(SIZE_BYTES - 512..SIZE_BYTES, 3);
    let second = model.take_snapshot(&cluster, "vm@second");
    model.fill_range(512..1024, 4);
    model.fill_range(4 * MIB..7 * MIB, 0);
    let third = model.take_snapshot(&cluster, "vm@third");
    model.fill_range(0..SIZE_BYTES, 5);
    cluster.run(&["volume", "resize", "vm", "--size", "1GiB"]);

    assert_eq!(list_names(&cluster), ["first", "second", "third"]);
    // A block that was zero, or that a write has left unchanged, needs no space.
    assert_eq!(list_used_bytes(&cluster), [2 * MIB, 2 * MIB + BLOCK_BYTES, 4 * MIB + BLOCK_BYTES]);
    assert_contains(&cluster.run(&["snapshot", "list", "vm"]), "2.00 MiB");
    for (name, expected) in [("vm@first", &first), ("vm@second", &second), ("vm@third", &third)] {
        assert_export_content(&cluster, name, expected);
    }
    let unaligned = cluster.attach("vm@first").read_range(3 * MIB - 700..5 * MIB + 9);
    assert_same_content(&unaligned, &first[(3 * MIB - 700) as usize..(5 * MIB + 9) as usize]);
    let last_block = 10 * MIB..SIZE_BYTES;
    assert_eq!(
        list_changes(&cluster, "vm@first", "vm@second"),
        [3 * MIB..5 * MIB, last_block.clone()]
    );

    cluster.run(&["snapshot", "delete", "vm@second", "--yes"]);
    let expected = [0..BLOCK_BYTES, 3 * MIB..6 * MIB, last_block];
    assert_eq!(list_changes(&cluster, "vm@first", "vm@third"), expected);
    assert_eq!(list_used_bytes(&cluster), [3 * MIB + BLOCK_BYTES, 4 * MIB + BLOCK_BYTES]);
    cluster.wait_for_status("vm", "counts its snapshots", |it| it.used_bytes > 17 * MIB);
    cluster.detach("vm", model.disk);
    cluster.run(&["snapshot", "delete", "vm@third", "--yes"]);
    cluster.wait_for_status("vm", "keeps one snapshot", |it| it.used_bytes < 17 * MIB);
    assert_export_content(&cluster, "vm@first", &first);
    cluster.run(&["snapshot", "delete", "vm@first", "--yes"]);
    cluster.wait_for_status("vm", "keeps no snapshot", |it| it.used_bytes < 11 * MIB);
}

#[test]
fn resynced_and_rebuilt_replicas_serve_snapshots_alone() {
    let cluster = TestCluster::start(Topology::default());
    let mut model = Model::create(&cluster);
    cluster.kill(&[NODE_C]);
    let first = model.take_snapshot(&cluster, "vm@first");
    model.fill_range(MIB..5 * MIB, 2);
    model.take_snapshot(&cluster, "vm@deleted");
    model.fill_range(0..2 * MIB, 3);
    let last = model.take_snapshot(&cluster, "vm@last");
    model.fill_range(0..8 * MIB, 4);
    cluster.run(&["snapshot", "delete", "vm@deleted", "--yes"]);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.kill(&[NODE_B]);
    cluster.wipe_data_dir(NODE_B);
    model.fill_range(0..BLOCK_BYTES, 5);
    cluster.start_processes(&[NODE_B]);
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.detach("vm", model.disk);

    replace_etcd(&cluster, None);
    wait_for_nodes(&cluster, 3);
    cluster.run(&REBUILD);
    wait_until("the snapshots are listed", || match list_names(&cluster) {
        names if names == ["first", "last"] => Ok(()),
        names => Err(names),
    });
    for node in [NODE_A, NODE_B, NODE_C] {
        cluster.stop(&["node"]);
        cluster.start_processes(&[node]);
        assert_export_content(&cluster, "vm@first", &first);
        assert_export_content(&cluster, "vm@last", &last);
    }
}

/// Each request can reach the record while that still names the gateway as its owner.
#[test]
fn snapshot_is_created_when_the_owner_ends_without_answering() {
    let cluster = TestCluster::start(Topology::default());
    let model = Model::create(&cluster);
    Disk::block_on(model.disk.volume.client.disconnect());
    cluster.run(&["snapshot", "create", "vm@released"]);
    assert_export_content(&cluster, "vm@released", &model.content);

    let mut model = Model { disk: cluster.attach("vm"), content: model.content };
    model.fill_range(0..MIB, 2);
    cluster.kill(&["gateway-0"]);
    let expected = model.take_snapshot(&cluster, "vm@killed");
    cluster.start_processes(&["gateway-0"]);
    assert_export_content(&cluster, "vm@killed", &expected);
}

/// These are the commands of docs/snapshots.md.
#[test]
fn incremental_backup_restores_a_file_system() {
    let cluster = TestCluster::start(Topology::default());
    let [image, file] = ["fs.raw", "file"].map(|it| cluster.get_scratch_path(it));
    run_program("mkfs.ext4", &["-q", &image, "32M"]);
    cluster.run(&["volume", "import", "vm", "--input", &image]);
    cluster.run(&["snapshot", "create", "vm@monday"]);
    fs::write(&file, "text\n".repeat(50_000)).unwrap();
    run_program("debugfs", &["-w", "-R", &format!("write {file} file"), &image]);
    run_program("nbdcopy", &[&image, &get_uri(&cluster, "vm")]);
    cluster.run(&["snapshot", "create", "vm@tuesday"]);
    run_program(
        "qemu-io",
        &["-f", "raw", "-d", "unmap", "-c", "discard 0 32M", &get_uri(&cluster, "vm")],
    );

    let uri = get_uri(&cluster, "vm@tuesday");
    assert_contains(&run_program("nbdinfo", &[&uri]), "qemu:dirty-bitmap:monday");
    let map = run_program("nbdinfo", &["--json", "--map=qemu:dirty-bitmap:monday", &uri]);
    let map: Vec<Value> = serde_json::from_str(&map).unwrap();
    let dirty: Vec<_> = (map.iter().filter(|extent| extent["type"] == 1))
        .map(|extent| ["offset", "length"].map(|key| extent[key].as_u64().unwrap()))
        .map(|[offset, length]| offset..offset + length)
        .collect();
    assert_eq!(dirty, list_changes(&cluster, "vm@monday", "vm@tuesday"));
    let dirty_bytes: u64 = dirty.iter().map(|range| range.end - range.start).sum();
    assert!((250_000..300_000).contains(&dirty_bytes), "dirty_bytes={dirty_bytes}");

    let restored = cluster.get_scratch_path("restored.raw");
    run_program("nbdcopy", &[&uri, &restored]);
    assert_same_content(&fs::read(&restored).unwrap(), &fs::read(&image).unwrap());
    run_program("e2fsck", &["-fn", &restored]);
}

#[test]
fn attached_snapshot_is_read_only_and_never_reaches_a_later_one_of_its_name() {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    let mut model = Model::create(&cluster);
    model.take_snapshot(&cluster, "vm@daily");
    model.fill_range(0..MIB, 2);
    let by_name = cluster.try_attach("gateway-0", "vm@daily").unwrap();
    let attachment: AttachmentStatus =
        cluster.query_json(&["volume", "attach", "vm@daily", "--gateway", "gateway-1"]).unwrap();
    let uri = attachment.uri.unwrap().parse().unwrap();
    cluster.kill(&["gateway-1"]);
    cluster.start_processes(&["gateway-1"]);
    Guest::assert_read_only(&uri);
    run_program("qemu-io", &["-r", "-f", "raw", "-c", "read -P 1 0 6M", &uri.to_string()]);
    assert_contains(&cluster.run(&["snapshot", "list", "vm"]), &attachment.id);

    cluster.run(&["snapshot", "delete", "vm@daily", "--yes"]);
    model.take_snapshot(&cluster, "vm@daily");
    let socket = attachment.socket.unwrap();
    wait_until("the socket is removed", || fs::metadata(&socket).map_or(Ok(()), |_| Err(&socket)));
    assert!(Disk::block_on(by_name.volume.client.read(0, 512)).is_err());
}

#[test]
fn invalid_snapshot_commands_change_nothing() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", 200_000_000_000);
    cluster.create_volume("large", 5 << 40);
    for name in ["vm@old", "vm@new"] {
        cluster.run(&["snapshot", "create", name]);
    }
    for (command, expected) in [
        ("snapshot create vm", "VOLUME@SNAPSHOT"),
        ("snapshot create vm@old", "already has a snapshot old"),
        ("snapshot create large@old", "at most 4398046511104"),
        ("snapshot delete vm@old", "--yes"),
        ("snapshot delete vm@other --yes", "no snapshot other"),
        ("snapshot diff vm@new vm@old", "older one first"),
        ("snapshot diff vm@old large@new", "different volumes"),
        ("volume detach vm@old", "no such attachment"),
        ("volume resize vm --size 5TiB", "at most 4398046511104"),
        ("volume delete vm --yes", "has snapshot old"),
    ] {
        assert_contains(&cluster.run_failing(&Vec::from_iter(command.split(' '))), expected);
    }
    assert_eq!(list_names(&cluster), ["old", "new"]);
    assert_eq!(list_changes(&cluster, "vm@old", "vm@new"), []);
    cluster.run(&["volume", "scrub", "vm", "--wait"]);
}

/// The nodes need 32 s for the reads that these copies queue, which exceeds every timeout.
#[test]
fn paced_backup_is_slow_and_complete() {
    let settings = ["node.resync_bytes_per_second=1MiB"];
    let cluster = TestCluster::start_with_settings(Topology::default(), &settings);
    cluster.create_volume("vm", 8 * MIB);
    cluster.attach("vm").fill_range(0..8 * MIB, 1);
    cluster.run(&["snapshot", "create", "vm@first"]);
    let uri = &get_uri(&cluster, "vm@first");
    std::thread::scope(|scope| {
        for index in 0..12 {
            let path = cluster.get_scratch_path(&format!("backup-{index}.raw"));
            scope.spawn(move || {
                run_program("nbdcopy", &[uri, &path]);
                assert_same_content(&fs::read(&path).unwrap(), &vec![1; 8 * MIB as usize]);
            });
        }
    });
}

/// The owner pauses for 2 ms after each map page, so the merge outlasts the request's timeout of 15 s.
#[test]
fn creation_waits_for_the_slot_of_a_deleted_snapshot() {
    const PAGE_COUNT: u64 = 8192;
    let settings = ["controller.policy.overcommit_ratio=1000000"];
    let cluster = TestCluster::start_with_settings(Topology::default(), &settings);
    cluster.create_volume("vm", PAGE_COUNT * 4 * MIB);
    let disk = cluster.attach("vm");
    cluster.run(&["snapshot", "create", "vm@s0"]);
    for first_page in (0..PAGE_COUNT).step_by(64) {
        let write_page = |page| disk.volume.client.write(page * 4 * MIB, vec![1; 512].into());
        let writes = (first_page..first_page + 64).map(write_page);
        Disk::block_on(futures_util::future::try_join_all(writes)).unwrap();
    }
    (1..256).for_each(|index| _ = cluster.run(&["snapshot", "create", &format!("vm@s{index}")]));
    cluster.run(&["snapshot", "delete", "vm@s0", "--yes"]);
    cluster.run(&["snapshot", "create", "vm@s256"]);
    assert_eq!(list_names(&cluster).len(), 256);
}

#[test]
fn failed_first_snapshot_limits_no_size() {
    let settings = ["controller.policy.overcommit_ratio=1000000"];
    let cluster = TestCluster::start_with_settings(Topology::default(), &settings);
    cluster.create_volume("vm", SIZE_BYTES);
    cluster.stop(&[NODE_B, NODE_C]);
    cluster.run_failing(&["snapshot", "create", "vm@first"]);
    cluster.start_processes(&[NODE_B, NODE_C]);
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.run(&["volume", "resize", "vm", "--size", "5TiB"]);
}
