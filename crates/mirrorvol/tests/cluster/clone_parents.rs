//! Reads of a clone's ancestors: in deep chains, through outages, and beside a lost block.

use std::{fs, thread, time::Duration};

use futures_util::future::join_all;
use mirrorvol_api::SnapshotStatus;
use mirrorvol_core::record::VolumeRecord;

use crate::{
    clones::{get_clone, start_without_copies},
    harness::{
        BLOCK_BYTES, Disk, MIB, TestCluster, Topology, VolumeState,
        data_directory::corrupt_block,
        scenario::{NODE_A, NODE_B, NODE_C, assert_contains, assert_same_content},
        wait_until,
    },
    metadata_loss::replace_etcd,
};

const MAX_CHAIN_DEPTH: usize = 64;
const IMAGE_BYTE: u8 = 7;
const LOST_BLOCK: u64 = 5;

fn create_image(cluster: &TestCluster, size_bytes: u64) {
    cluster.create_volume("base", size_bytes);
    let disk = cluster.attach("base");
    disk.fill_range(0..size_bytes, IMAGE_BYTE);
    cluster.detach("base", disk);
}

/// Creates the clone `name` of `parent@image`, and its own snapshot `image`.
fn create_template(cluster: &TestCluster, name: &str, parent: &str) {
    cluster.run(&["volume", "create", name, "--from", &format!("{parent}@image")]);
    cluster.run(&["snapshot", "create", &format!("{name}@image")]);
}

#[track_caller]
fn assert_image_block(disk: &Disk, block: u64) {
    let data = disk.read_range(block * BLOCK_BYTES..(block + 1) * BLOCK_BYTES);
    assert_same_content(&data, &[IMAGE_BYTE; BLOCK_BYTES as usize]);
}

#[test]
fn new_chain_has_a_bounded_depth_and_an_existing_deeper_one_reads_and_flattens() {
    let cluster = start_without_copies(&[]);
    create_image(&cluster, 16 * BLOCK_BYTES);
    cluster.run(&["snapshot", "create", "base@image"]);
    let create_chain = |prefix: &str| {
        (1..=MAX_CHAIN_DEPTH).fold("base".to_string(), |parent, depth| {
            let name = format!("{prefix}-{depth}");
            create_template(&cluster, &name, &parent);
            name
        })
    };
    let last_names = thread::scope(|scope| {
        ["a", "b", "c"].map(|it| scope.spawn(move || create_chain(it))).map(|it| it.join().unwrap())
    });
    let source = format!("{}@image", last_names[0]);
    let error = cluster.run_failing(&["volume", "create", "vm", "--from", &source]);
    assert_contains(&error, &format!("mirrorvol volume flatten {} --wait", last_names[0]));

    // Version 0.2.0 had no bound. All ancestors have the same content, so the chains can be joined.
    cluster.kill(&["controller"]);
    let etcd = cluster.connect_etcd();
    for (first_name, parent_name) in ["b-1", "c-1"].into_iter().zip(&last_names) {
        let parent = Disk::block_on(etcd.read_record(&parent_name.parse().unwrap()));
        let parent = parent.unwrap().unwrap().record;
        let replace_parent = |record: &mut VolumeRecord| {
            let source = &mut record.clone_state.as_mut().unwrap().parent;
            (source.volume_id, source.volume_name) = (parent.volume.id, parent.name.clone());
            source.snapshot_id = parent.snapshots.published[0].id;
            Ok::<_, mirrorvol_metadata::Error>(())
        };
        Disk::block_on(etcd.update_record(&first_name.parse().unwrap(), replace_parent)).unwrap();
    }
    cluster.start_processes(&["controller"]);
    let (name, disk) = (&last_names[2], cluster.attach(&last_names[2]));
    assert_image_block(&disk, 3);
    cluster.run(&["volume", "flatten", name, "--wait"]);
    assert_image_block(&disk, 15);
    cluster.run(&["volume", "create", "vm", "--from", &format!("{name}@image")]);
}

#[test]
fn open_connection_to_a_snapshot_of_a_clone_reads_a_grandparent_while_etcd_is_down() {
    let cluster = start_without_copies(&[]);
    create_image(&cluster, MIB);
    cluster.run(&["snapshot", "create", "base@image"]);
    create_template(&cluster, "template", "base");
    create_template(&cluster, "vm", "template");
    let snapshot = cluster.attach("vm@image");
    // The gateway opens the ancestors in the background, with fewer calls of etcd than these need.
    cluster.create_volume("other", MIB);
    cluster.detach("other", cluster.attach("other"));
    cluster.kill(&["etcd"]);
    assert_image_block(&snapshot, 100);
}

#[test]
fn guest_outlasts_an_outage_of_a_parent_that_a_restored_etcd_lacks() {
    let cluster = start_without_copies(&[]);
    create_image(&cluster, MIB);
    cluster.stop(&["etcd-0"]);
    let backup = cluster.back_up_data_dir("etcd-0");
    cluster.start_processes(&["etcd-0"]);
    cluster.wait_for_state("base", VolumeState::Healthy);
    wait_until("the snapshot exists", || {
        cluster.run_command(&["snapshot", "create", "base@image"])
    });
    let snapshot = cluster.attach("base@image");
    assert_image_block(&snapshot, 0);
    create_template(&cluster, "template", "base");
    let template = cluster.attach("template@image");
    assert_image_block(&template, 0);

    replace_etcd(&cluster, Some(&backup));
    cluster.pause(&["node"]);
    thread::scope(|scope| {
        let reads =
            [&snapshot, &template].map(|disk| scope.spawn(|| assert_image_block(disk, 100)));
        // Each read fails its first round after 1 s for each node, and then reads the record.
        thread::sleep(Duration::from_secs(5));
        cluster.resume(&["node"]);
        reads.into_iter().for_each(|read| read.join().unwrap());
    });
    assert_image_block(&template, 200);
}

#[test]
fn snapshot_of_a_clone_waits_for_its_parent_as_long_as_for_its_own_nodes() {
    let cluster = TestCluster::start_with_options(
        Topology { nodes_per_rack: 2, ..Topology::default() },
        &["--set=controller.clone_copy_bytes_per_second=1"],
    );
    create_image(&cluster, MIB);
    cluster.run(&["snapshot", "create", "base@image"]);
    create_template(&cluster, "vm", "base");
    let snapshot = cluster.attach("vm@image");
    let [parent_nodes, clone_nodes] = ["base", "vm"].map(|name| {
        Vec::from_iter(cluster.get_status(name).replicas.into_iter().map(|it| it.node))
    });
    assert_ne!(parent_nodes, clone_nodes);
    let parent_nodes = Vec::from_iter(parent_nodes.iter().map(|node| node.as_str()));
    cluster.kill(&parent_nodes);
    thread::scope(|scope| {
        let read = scope.spawn(|| assert_image_block(&snapshot, 100));
        // A background read of the parent gives up after 3 s.
        thread::sleep(Duration::from_secs(6));
        cluster.start_processes(&parent_nodes);
        read.join().unwrap();
    });
}

#[test]
fn all_reads_of_an_unreachable_snapshot_fail_and_not_only_the_running_ones() {
    let cluster =
        TestCluster::start_with_options(Topology::default(), &["--set=gateway.io_timeout=5s"]);
    create_image(&cluster, MIB);
    cluster.run(&["snapshot", "create", "base@image"]);
    let snapshot = cluster.attach("base@image");
    cluster.kill(&["node"]);
    // In batches of 32, these reads would wait for 60 timeouts.
    let reads = (0..1920).map(|index| snapshot.volume.client.read(index * 512, 512));
    assert!(Disk::block_on(join_all(reads)).iter().all(Result::is_err));
}

#[test]
fn read_only_clone_serves_the_blocks_that_a_controller_was_copying() {
    const SIZE_BYTES: u64 = 32 * MIB;
    let option = "--set=controller.clone_copy_bytes_per_second=1MiB";
    let cluster = TestCluster::start_with_options(Topology::default(), &[option]);
    create_image(&cluster, SIZE_BYTES);
    cluster.run(&["snapshot", "create", "base@image"]);
    cluster.run(&["volume", "create", "vm", "--from", "base@image"]);
    cluster.wait_for_metric("controller-0", "mirrorvol_clone_parent_served_bytes_total", MIB);
    // The copy's writes reach only the third node from here on.
    cluster.pause(&[NODE_A, NODE_B]);
    cluster.wait_for_status("vm", "is not writable", |it| it.state < VolumeState::Degraded);
    cluster.kill(&[NODE_A, NODE_B]);
    let disk = cluster.attach("vm");
    assert_same_content(&disk.read_range(0..SIZE_BYTES), &vec![IMAGE_BYTE; SIZE_BYTES as usize]);
}

/// Creates `vm` and `vm@image`, and then corrupts `LOST_BLOCK` on every replica of their parent.
fn start_with_corrupt_parent() -> TestCluster {
    let cluster = start_without_copies(&[]);
    create_image(&cluster, MIB);
    cluster.run(&["snapshot", "create", "base@image"]);
    create_template(&cluster, "vm", "base");
    cluster.stop(&["node"]);
    for node in [NODE_A, NODE_B, NODE_C] {
        corrupt_block(&cluster.get_image_path("base", node), LOST_BLOCK);
    }
    cluster.start_processes(&["node"]);
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster
}

#[test]
fn block_beside_a_corrupt_one_is_readable_while_a_replica_of_the_parent_is_down() {
    let cluster = start_with_corrupt_parent();
    cluster.stop(&[NODE_C]);
    assert_image_block(&cluster.attach("vm"), LOST_BLOCK + 1);
}

#[test]
fn snapshot_that_needs_a_lost_block_of_its_parent_is_incomplete_and_the_advice_ends_the_loss() {
    let cluster = start_with_corrupt_parent();
    let lost_bytes = LOST_BLOCK * BLOCK_BYTES..(LOST_BLOCK + 1) * BLOCK_BYTES;
    cluster.run_failing(&["volume", "scrub", "base", "--wait"]);
    let status =
        cluster.wait_for_status("vm", "lists the loss", |it| !it.unreadable_snapshots.is_empty());
    assert_contains(&status.options.join("\n"), "within: 4096 bytes at offset 20480.");
    assert_contains(&cluster.get_status("base").options.join("\n"), "mirrorvol volume status vm");
    let snapshots: Vec<SnapshotStatus> = cluster.query_json(&["snapshot", "list", "vm"]).unwrap();
    let offsets = Vec::from_iter(snapshots[0].lost_ranges.iter().map(|it| it.offset_bytes));
    assert_eq!(offsets, [lost_bytes.start]);
    let error = cluster.run_failing(&["volume", "create", "child", "--from", "vm@image"]);
    assert_contains(&error, "it has lost blocks");

    let (path, mut expected) =
        (cluster.get_scratch_path("saved.raw"), vec![IMAGE_BYTE; MIB as usize]);
    expected[lost_bytes.start as usize..lost_bytes.end as usize].fill(0);
    cluster.run(&["volume", "export", "vm@image", "--output", &path, "--skip-corrupt-blocks"]);
    assert_same_content(&fs::read(path).unwrap(), &expected);
    cluster.run(&["snapshot", "delete", "vm@image", "--yes"]);
    let disk = cluster.attach("vm");
    disk.fill_range(lost_bytes, 1);
    cluster.run(&["volume", "flatten", "vm", "--wait"]);
    assert!(get_clone(&cluster, "vm").is_flat);
    cluster.run(&["snapshot", "delete", "base@image", "--yes"]);
}
