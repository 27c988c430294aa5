//! Clones: their content while the copy runs, the snapshots that they pin, and both through faults.

use std::{fs, ops::Range, thread};

use mirrorvol_api::{CloneStatus, SnapshotStatus};
use serde_json::Value;

use crate::{
    harness::{
        BLOCK_BYTES, Disk, MIB, TestCluster, Topology, VolumeState,
        data_directory::corrupt_block,
        run_program,
        scenario::{NODE_A, NODE_B, NODE_C, assert_contains, assert_same_content},
        wait_until,
    },
    metadata_loss::{REBUILD_RESTORED, rebuild_metadata, replace_etcd},
};

/// Two pages of a clone's map, and a partial last block.
const PARENT_BYTES: u64 = 130 * MIB + 512;
const DATA_RANGES: [Range<u64>; 2] = [0..6 * MIB, 129 * MIB..PARENT_BYTES];
const RATE_KEY: &str = "clone_copy_bytes_per_second";
const NODES: [&str; 3] = [NODE_A, NODE_B, NODE_C];

/// The expected content of a volume or a snapshot.
#[derive(Clone)]
struct Model(Vec<u8>);

impl Model {
    fn fill_range(&mut self, disk: &Disk, range: Range<u64>, byte: u8) {
        self.0[range.start as usize..range.end as usize].fill(byte);
        disk.fill_range(range, byte);
    }

    fn trim_range(&mut self, disk: &Disk, range: Range<u64>) {
        self.0[range.start as usize..range.end as usize].fill(0);
        let trim = disk.volume.client.trim(range.start, (range.end - range.start) as u32);
        Disk::block_on(trim).unwrap();
    }

    /// An export skips what block status reports as zero, so this checks that too.
    #[track_caller]
    fn assert_export(&self, cluster: &TestCluster, command: &[&str]) {
        let path = cluster.get_scratch_path("export.raw");
        cluster.run(&[command, &["--output", &path]].concat());
        assert_same_content(&fs::read(&path).unwrap(), &self.0);
        fs::remove_file(path).unwrap();
    }

    #[track_caller]
    fn assert_volume(&self, cluster: &TestCluster, name: &str) {
        self.assert_export(cluster, &["volume", "export", name]);
    }
}

/// Creates `base@image`, in which each MiB of `DATA_RANGES` has its own byte, and then changes `base`.
fn create_parent(cluster: &TestCluster) -> Model {
    cluster.create_volume("base", PARENT_BYTES);
    let (disk, mut model) = (cluster.attach("base"), Model(vec![0; PARENT_BYTES as usize]));
    for start in DATA_RANGES.into_iter().flat_map(|range| range.step_by(MIB as usize)) {
        model.fill_range(&disk, start..PARENT_BYTES.min(start + MIB), (start / MIB) as u8 + 1);
    }
    cluster.run(&["snapshot", "create", "base@image"]);
    disk.fill_range(MIB..2 * MIB, 0xee);
    cluster.detach("base", disk);
    model
}

/// Starts a cluster in which only `volume flatten` copies a block within a test's duration.
pub fn start_without_copies(options: &[&str]) -> TestCluster {
    let cluster = TestCluster::start_with_options(Topology::default(), options);
    for role in ["gateway", "controller"] {
        cluster.stop(&[role]);
        cluster.edit_config(role, |config| drop(config.insert(RATE_KEY.into(), 1.into())));
        cluster.start_processes(&[role]);
    }
    cluster
}

pub fn get_clone(cluster: &TestCluster, name: &str) -> CloneStatus {
    cluster.get_status(name).clone.expect("the volume is a clone")
}

#[track_caller]
fn assert_parent_is_pinned(cluster: &TestCluster, clones: &str) {
    let commands =
        [&["snapshot", "delete", "base@image"][..], &["volume", "delete", "base", "--force"]];
    for command in commands {
        assert_contains(&cluster.run_failing(&[command, &["--yes"]].concat()), clones);
    }
}

/// Changes whole and partial blocks at `offset`, in each way that can make a block zero.
fn change_blocks(disk: &Disk, model: &mut Model, offset: u64) {
    let get_offset = |block: u64| offset + block * BLOCK_BYTES;
    model.fill_range(disk, get_offset(0)..get_offset(2), 0xa1);
    model.fill_range(disk, get_offset(3) + 512..get_offset(5) + 1024, 0xa2);
    model.fill_range(disk, get_offset(7)..get_offset(9), 0);
    model.trim_range(disk, get_offset(1)..get_offset(2));
    model.trim_range(disk, get_offset(10) + 512..get_offset(90) + 512);
    model.trim_range(disk, get_offset(10)..get_offset(10) + 512);
}

#[test]
fn clone_and_its_descendants_keep_their_content_until_and_after_they_are_flat() {
    let cluster = start_without_copies(&[]);
    let mut model = create_parent(&cluster);
    model.0.resize(140 * MIB as usize, 0);
    cluster.run(&["volume", "create", "vm", "--from", "base@image", "--size", "140MiB"]);

    let disk = cluster.attach("vm");
    change_blocks(&disk, &mut model, 3 * MIB);
    model.trim_range(&disk, 129 * MIB..129 * MIB + 8192);
    model.fill_range(&disk, PARENT_BYTES..PARENT_BYTES + MIB, 0xb1);
    cluster.run(&["snapshot", "create", "vm@first"]);
    let snapshot_model = model.clone();
    change_blocks(&disk, &mut model, 3 * MIB + 6 * BLOCK_BYTES);
    change_blocks(&disk, &mut model, 5 * MIB);
    cluster.detach("vm", disk);
    cluster.run(&["volume", "create", "child", "--from", "vm@first"]);

    let uri = cluster.get_uri("gateway-0", "vm").to_string();
    let totals: Value =
        serde_json::from_str(&run_program("nbdinfo", &["--map", "--totals", "--json", &uri]))
            .unwrap();
    let data_bytes = totals[0]["size"].as_u64().unwrap();
    assert!((7 * MIB..8 * MIB).contains(&data_bytes), "block status has {totals}");

    for has_rebuilt in [false, true] {
        if has_rebuilt {
            rebuild_metadata(&cluster, None);
            cluster.wait_for_state("base", VolumeState::Healthy);
        }
        assert_parent_is_pinned(&cluster, "clones: vm.");
        model.assert_volume(&cluster, "vm");
        snapshot_model.assert_volume(&cluster, "vm@first");
        snapshot_model.assert_volume(&cluster, "child");
        let clone = get_clone(&cluster, "child");
        assert_eq!((clone.source.as_str(), clone.is_flat), ("vm@first", false));
    }

    cluster.run(&["volume", "flatten", "vm", "child", "base", "--wait"]);
    cluster.run(&["volume", "delete", "base", "--force", "--yes"]);
    cluster.kill(&["gateway"]);
    cluster.start_processes(&["gateway"]);
    model.assert_volume(&cluster, "vm");
    snapshot_model.assert_volume(&cluster, "vm@first");
    snapshot_model.assert_volume(&cluster, "child");
    let used_bytes = cluster.get_status("child").used_bytes;
    assert!(used_bytes < 16 * MIB, "the copy has filled holes: used_bytes={used_bytes}");
}

#[test]
fn parent_outlasts_a_replica_that_missed_the_copy() {
    let cluster = start_without_copies(&[]);
    let model = create_parent(&cluster);
    cluster.run(&["volume", "create", "vm", "--from", "base@image"]);
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.stop(&[NODE_C]);
    cluster.run(&["volume", "flatten", "vm"]);
    cluster.wait_for_status("vm", "waits for the stopped node", |status| {
        status.clone.iter().flat_map(|it| &it.error).any(|error| error.contains(NODE_C))
    });
    assert_parent_is_pinned(&cluster, "clones: vm.");

    cluster.stop(&[NODE_A, NODE_B]);
    cluster.start_processes(&[NODE_C]);
    cluster.wait_for_state("vm", VolumeState::Unavailable);
    cluster.run(&["volume", "force-promote", "vm", "--node", NODE_C, "--accept-data-loss"]);
    model.assert_volume(&cluster, "vm");
}

#[test]
fn replica_that_missed_the_copy_gives_the_parent_or_an_error_but_never_zeros() {
    let cluster = start_without_copies(&[]);
    let mut model = create_parent(&cluster);
    cluster.run(&["volume", "create", "vm", "--from", "base@image"]);
    let disk = cluster.attach("vm");
    change_blocks(&disk, &mut model, 3 * MIB);
    cluster.detach("vm", disk);

    // Only a rollback leaves an assigned replica without the copy of a flat clone.
    cluster.stop(&[NODE_C]);
    let backup = cluster.back_up_data_dir(NODE_C);
    cluster.start_processes(&[NODE_C]);
    cluster.run(&["volume", "flatten", "vm", "--wait"]);
    cluster.stop(&["node"]);
    cluster.restore_data_dir(NODE_C, &backup);
    cluster.start_processes(&[NODE_C]);
    let export_replica = ["replica", "export", "vm", "--node", NODE_C];
    cluster.wait_for_status("vm", "has only the stale replica", |it| {
        it.state == VolumeState::Unavailable
    });
    model.assert_export(&cluster, &export_replica);

    cluster.run(&["volume", "delete", "base", "--force", "--yes"]);
    let path = cluster.get_scratch_path("incomplete.raw");
    let error = cluster.run_failing(&[&export_replica[..], &["--output", &path]].concat());
    assert_contains(&error, "base@image is missing or damaged");

    cluster.run(&["volume", "force-promote", "vm", "--node", NODE_C, "--accept-data-loss"]);
    let disk = cluster.attach("vm");
    let written = 3 * MIB..3 * MIB + 2 * BLOCK_BYTES;
    assert_same_content(
        &disk.read_range(written.clone()),
        &model.0[written.start as usize..written.end as usize],
    );
    let read = Disk::block_on(disk.volume.client.read(5 * MIB, BLOCK_BYTES as u32));
    assert!(read.is_err(), "an unset block was read without the parent");
    assert!(!get_clone(&cluster, "vm").is_flat);
}

#[test]
fn copy_passes_a_lost_block_of_the_parent_and_finishes_once_it_is_overwritten() {
    let cluster = TestCluster::start(Topology::default());
    let mut model = create_parent(&cluster);
    cluster.stop(&["node"]);
    NODES.iter().for_each(|node| corrupt_block(&cluster.get_image_path("base", node), 5));
    cluster.start_processes(&["node"]);
    cluster.wait_for_state("base", VolumeState::Healthy);
    cluster.run(&["volume", "create", "vm", "--from", "base@image"]);
    let status = cluster.wait_for_status("vm", "reports the block", |it| it.reason.is_some());
    assert_contains(&status.reason.unwrap(), "at offset 20480");

    let disk = cluster.attach("vm");
    let lost = 5 * BLOCK_BYTES..6 * BLOCK_BYTES;
    assert!(Disk::block_on(disk.volume.client.read(lost.start, 512)).is_err());
    assert_same_content(&disk.read_range(lost.end..MIB), &model.0[lost.end as usize..MIB as usize]);
    model.fill_range(&disk, lost, 0xc1);
    cluster.detach("vm", disk);
    wait_until("the clone is flat", || {
        Some(get_clone(&cluster, "vm")).filter(|it| it.is_flat).ok_or(())
    });
    model.assert_volume(&cluster, "vm");
}

#[test]
fn flattening_waits_on_a_gateway_to_which_the_guest_has_not_migrated() {
    let options = ["gateway", "controller"].map(|role| format!("--set={role}.{RATE_KEY}=1"));
    let topology = Topology { gateways: 2, ..Topology::default() };
    let cluster = TestCluster::start_with_options(topology, &[&options[0], &options[1]]);
    create_parent(&cluster);
    cluster.run(&["volume", "create", "vm", "--from", "base@image"]);
    cluster.create_attachment("vm", "gateway-0", &[]);
    let (_, uri) = cluster.create_attachment("vm", "gateway-1", &["--migrate"]);
    let destination = cluster.try_attach_uri(&uri, "vm").unwrap();
    destination.read_range(0..BLOCK_BYTES);
    cluster.run(&["volume", "flatten", "vm"]);
    cluster.wait_for_status("vm", "waits for the migration", |status| {
        status.clone.iter().flat_map(|it| &it.error).any(|error| error.contains("migration"))
    });
    destination.fill_range(0..BLOCK_BYTES, 1);
    cluster.run(&["volume", "flatten", "vm", "--wait"]);
}

#[test]
fn creation_and_deletion_that_race_never_both_succeed() {
    let cluster = start_without_copies(&["--controllers=2"]);
    create_parent(&cluster);
    for round in 0..8 {
        let (clone, snapshot) = (format!("vm-{round}"), format!("base@round-{round}"));
        cluster.run(&["snapshot", "create", &snapshot]);
        let commands = [
            &["volume", "create", &clone, "--from", &snapshot][..],
            &["snapshot", "delete", &snapshot, "--yes"],
        ];
        let results = thread::scope(|scope| {
            commands
                .map(|command| scope.spawn(|| cluster.run_command(command)))
                .map(|it| it.join().unwrap())
        });
        let snapshots: Vec<SnapshotStatus> =
            cluster.query_json(&["snapshot", "list", "base"]).unwrap();
        let is_listed = snapshots.iter().any(|it| snapshot.ends_with(it.name.as_str()));
        assert_eq!(results.each_ref().map(Result::is_ok), [is_listed, !is_listed], "{results:?}");
    }
}

#[test]
fn clone_that_a_restored_etcd_lacks_pins_its_parent() {
    let cluster = start_without_copies(&[]);
    let model = create_parent(&cluster);
    cluster.stop(&["etcd-0"]);
    let backup = cluster.back_up_data_dir("etcd-0");
    cluster.start_processes(&["etcd-0"]);
    cluster.wait_for_state("base", VolumeState::Healthy);
    wait_until("the clone exists", || {
        cluster.run_command(&["volume", "create", "vm", "--from", "base@image", "--skip-existing"])
    });

    replace_etcd(&cluster, Some(&backup));
    wait_until("the deletion is refused", || {
        let error = cluster.run_failing(&["snapshot", "delete", "base@image", "--yes"]);
        if error.contains("mirrorvol cluster rebuild") { Ok(()) } else { Err(error) }
    });
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD_RESTORED));
    cluster.wait_for_state("base", VolumeState::Healthy);
    assert_parent_is_pinned(&cluster, "clones: vm.");
    model.assert_volume(&cluster, "vm");
}

#[test]
fn invalid_clone_requests_create_nothing() {
    let cluster = TestCluster::start_with_options(Topology::default(), &["--cluster-format=5"]);
    cluster.create_volume("base", 2 * MIB);
    cluster.run(&["snapshot", "create", "base@image"]);
    let assert_refused = |options: &[&str], expected: &str| {
        assert_contains(
            &cluster.run_failing(&[&["volume", "create", "vm"], options].concat()),
            expected,
        );
    };
    assert_refused(&["--from", "base@image"], "upgrade finalize");
    cluster.run(&["cluster", "upgrade", "finalize", "--yes"]);
    assert_refused(&["--from", "base"], "use VOLUME@SNAPSHOT");
    assert_refused(&["--from", "base@other"], "has no snapshot other");
    assert_refused(&["--from", "other@image"], "no volume other");
    assert_refused(
        &["--from", "base@image", "--size", "1MiB"],
        "has 2097152 to 4398046511104 bytes",
    );
    assert_refused(
        &["--from", "base@image", "--size", "5TiB"],
        "has 2097152 to 4398046511104 bytes",
    );
    cluster.run(&["volume", "create", "vm", "--from", "base@image"]);
    let error = cluster.run_failing(&["volume", "resize", "vm", "--size", "4398046511616"]);
    assert_contains(&error, "at most 4398046511104 bytes");
}
