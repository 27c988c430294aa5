//! Every build opens the data directories, etcd records and credentials of every released format.
//!
//! `scripts/create-format-fixture` wrote the fixtures, and describes their content.

pub mod mixed_versions;
mod negotiation;
mod rolling_upgrade;

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    process::Command,
};

use mirrorvol_api::{AttachmentStatus, ByteRange, SnapshotStatus};
use mirrorvol_core::snapshot::SnapshotArea;

use crate::{
    harness::{
        BLOCK_BYTES, Guest, MIB, NODES, TestCluster, Topology, VolumeState,
        data_directory::corrupt_block,
        run_program,
        scenario::{assert_contains, assert_same_content},
        wait_until,
    },
    inspection::list_tree,
    metadata_loss::rebuild_metadata,
    raw_nbd::LOOPBACK_TCP_OPTION,
};

const PATTERN_BYTES: usize = 64 << 10;
/// The largest `raft_index - revision` of a fixture's cluster record.
const MAX_FIXTURE_ENTRIES_WITHOUT_REVISION: usize = 11;
const COPIED_BYTES_METRIC: &str = "mirrorvol_resync_copied_bytes_total";

/// Leaves only etcd running.
fn replace_cluster_state(cluster: &TestCluster, fixture: &str) {
    cluster.kill(&["node", "gateway", "controller", "etcd"]);
    let directory = cluster.get_directory();
    for name in ["credentials", "data"] {
        fs::remove_dir_all(directory.join(name)).unwrap();
    }
    let archive = format!("{}/tests/fixtures/{fixture}", env!("CARGO_MANIFEST_DIR"));
    run_program("tar", &["-xf", &archive, "-C", directory.to_str().unwrap()]);
    cluster.start_processes(&["etcd"]);
    let records = directory.join("records");
    for path in list_tree(&records).iter().filter(|path| path.is_file()) {
        let key = Path::new("/").join(path.strip_prefix(&records).unwrap());
        store_value(cluster, key.to_str().unwrap(), &fs::read(path).unwrap());
    }
    // With fewer such entries than the fixture's etcd had, this etcd would count as restored.
    for _ in 0..MAX_FIXTURE_ENTRIES_WITHOUT_REVISION {
        let output = build_etcdctl_command(cluster).args(["del", "absent"]).output().unwrap();
        assert!(output.status.success(), "cannot append an entry: {output:?}");
    }
}

fn build_etcdctl_command(cluster: &TestCluster) -> Command {
    let mut command = Command::new("etcdctl");
    command.current_dir(cluster.get_credentials_dir("operator/admin"));
    command.args(["--cacert=ca-cert.pem", "--cert=cert.pem", "--key=key.pem", "--endpoints"]);
    command.arg(format!("https://{}", cluster.read_manifest_field("etcd-0", "address")));
    command
}

fn store_value(cluster: &TestCluster, key: &str, value: &[u8]) {
    let mut command = build_etcdctl_command(cluster);
    command.args(["put", key]).args(value.is_empty().then_some(""));
    let path = cluster.get_scratch_path("value");
    fs::write(&path, value).unwrap();
    let output = command.stdin(File::open(path).unwrap()).output().unwrap();
    assert!(output.status.success(), "cannot store {key}: {output:?}");
}

#[test]
fn state_of_version_0_1_0_is_recovered_read_and_resynced() {
    let cluster = TestCluster::start(Topology::default());
    replace_cluster_state(&cluster, "0.1.0.tar.gz");
    cluster.start_processes(&["node"]);
    cluster.start_processes(&["gateway", "controller"]);

    let mut expected = vec![0; 4 * MIB as usize];
    expected[..PATTERN_BYTES].fill(1);
    expected[2 * MIB as usize..][..PATTERN_BYTES].fill(2);
    assert!(cluster.attach("vm").read_range(0..4 * MIB) == expected, "the content differs");
    assert!(cluster.run(&["volume", "limits", "vm", "--json"]).contains(":5000"));
    assert!(cluster.run(&["volume", "events", "vm"]).contains("created"));

    // The stale replica's image and checksums were understood if only the second write is copied.
    cluster.wait_for_state("vm", VolumeState::Healthy);
    wait_until("the resync has copied one write", || {
        let actual = cluster.get_process(NODES[2]).read_metric(COPIED_BYTES_METRIC).unwrap();
        (actual == PATTERN_BYTES as u64).then_some(()).ok_or(actual)
    });
    cluster.assert_images_converge(&["vm"]);
}

#[test]
fn block_whose_write_a_disk_lost_under_version_0_1_0_is_never_returned() {
    let mut cluster = TestCluster::start(Topology::default());
    cluster.has_damaged_files = true;
    replace_cluster_state(&cluster, "0.1.0.tar.gz");
    let overwrite_file = |extension: &str, offset_bytes, data: &[u8]| {
        let paths = list_tree(cluster.get_process(NODES[0]).get_data_dir());
        let path = paths.iter().find(|path| path.extension().is_some_and(|it| it == extension));
        let file = File::options().write(true).open(path.unwrap()).unwrap();
        file.write_all_at(data, offset_bytes).unwrap();
    };
    // Block 0 and its checksum are zero again. Block 1 has only a wrong checksum.
    overwrite_file("img", 0, &[0; BLOCK_BYTES as usize]);
    overwrite_file("checksums", BLOCK_BYTES, &[[0; 16], [9; 16]].concat());
    cluster.start_processes(&["node"]);
    cluster.start_processes(&["gateway"]);

    let disk = cluster.attach("vm");
    let expected = build_content(&[(1, 0, 64), (2, 2048, 64)]);
    // Reads take turns among the replicas.
    let assert_first_block_fails = |export| {
        for _ in 0..6 {
            let output = Command::new("qemu-io")
                .args(["-r", "-f", "raw", "-c", "read 0 4k"])
                .arg(cluster.get_uri("gateway-0", export).to_string())
                .output()
                .unwrap();
            assert_contains(&String::from_utf8_lossy(&output.stdout), "Input/output error");
        }
    };
    assert_first_block_fails("vm");
    assert_same_content(&disk.read_range(BLOCK_BYTES..4 * MIB), &expected[BLOCK_BYTES as usize..]);
    cluster.start_processes(&["controller"]);
    cluster.wait_for_status("vm", "has one lost block", |status| status.lost_block_count == 1);
    cluster.run(&["snapshot", "create", "vm@first"]);
    assert_first_block_fails("vm@first");
    for (node, byte) in NODES.into_iter().zip([0, 1, 1]) {
        let path = cluster.get_scratch_path(node);
        let export = ["replica", "export", "vm", "--node", node, "--output", &path];
        cluster.assert_refused(&export, "copies of the block at offset 0 disagreed");
        cluster.run(&[&export[..], &["--skip-corrupt-blocks"]].concat());
        assert_eq!(
            std::fs::read(path).unwrap()[..BLOCK_BYTES as usize],
            [byte; BLOCK_BYTES as usize]
        );
    }

    disk.fill_range(0..BLOCK_BYTES, 1);
    assert_same_content(&disk.read_range(0..4 * MIB), &expected);
    cluster.run(&["snapshot", "delete", "vm@first", "--yes"]);
    cluster.wait_for_status("vm", "has no lost block", |status| status.lost_block_count == 0);
}

/// Returns 4 MiB of zeros with each `(byte, offset_kib, length_kib)` written over them in order.
fn build_content(writes: &[(u8, usize, usize)]) -> Vec<u8> {
    let mut content = vec![0; 4 * MIB as usize];
    for &(byte, offset_kib, length_kib) in writes {
        content[offset_kib << 10..][..length_kib << 10].fill(byte);
    }
    content
}

#[test]
fn state_of_format_2_keeps_its_data_snapshots_and_attachments() {
    check_data_snapshots_and_attachments("format-2.tar.gz");
}

#[test]
fn state_of_format_3_keeps_its_data_snapshots_and_attachments() {
    check_data_snapshots_and_attachments("format-3.tar.gz");
}

#[test]
fn state_of_format_4_keeps_its_data_snapshots_and_attachments() {
    check_data_snapshots_and_attachments("format-4.tar.gz");
}

#[test]
fn state_of_version_0_2_0_keeps_its_data_snapshots_and_attachments() {
    check_data_snapshots_and_attachments("0.2.0.tar.gz");
}

#[test]
fn active_tcp_client_of_format_4_keeps_its_export_name_and_fenced_ones_stay_refused() {
    let options = [LOOPBACK_TCP_OPTION, "--set=gateway.nbd_tls=required"];
    let cluster = TestCluster::start_with_options(Topology::default(), &options);
    replace_cluster_state(&cluster, "format-4.tar.gz");
    cluster.start_processes(&["node"]);
    cluster.start_processes(&["gateway", "controller"]);
    let try_start_guest = |export: &str, certificate: &str| {
        let address = cluster.get_tcp_address("gateway-0");
        let directory = cluster.get_credentials_dir(&format!("nbd-client/{certificate}"));
        let uri = format!("nbds://{address}/{export}?tls-certificates={}", directory.display());
        Guest::try_start(&uri.parse().unwrap(), |command| command)
    };
    let guest = wait_until("the guest starts", || try_start_guest("tcp/guest", "guest"));
    guest.verify_block(7);
    guest.write_block(1);
    guest.disconnect();
    cluster.create_volume("deleted", MIB);
    for (export, certificate) in [
        ("tcp/former", "guest"),
        ("deleted/guest", "guest"),
        ("tcp", "guest"),
        ("tcp/guest", "other"),
    ] {
        let output = try_start_guest(export, certificate).err();
        assert_contains(&output.unwrap_or_else(|| panic!("{export} is served")), "volume attach");
    }
    let keys =
        cluster.run_etcdctl("etcd-0", &["get", "--prefix", "--keys-only", "/mirrorvol/entries/"]);
    assert!(!keys.contains("/fences/") && !keys.contains("/known-gateways/"), "{keys}");

    // The fixture's third node has missed the deletion, and only etcd has the tombstone.
    let image = cluster.get_process("node-2-0").get_data_dir().join("907bfa37f90ae755.img");
    wait_until("the deleted volume's image is gone", || (!image.exists()).then_some(()).ok_or(()));
    // The first owner has stored the converted attachments on the replicas.
    cluster.wait_for_state("attached", VolumeState::Healthy);
    rebuild_metadata(&cluster, None);
    assert_eq!(cluster.get_status("attached").attachments.len(), 1);
    wait_until("the guest starts", || try_start_guest("tcp/guest", "guest")).verify_block(1);
}

fn check_data_snapshots_and_attachments(fixture: &str) {
    let cluster = TestCluster::start(Topology::default());
    replace_cluster_state(&cluster, fixture);
    cluster.start_processes(&["node"]);
    cluster.start_processes(&["gateway", "controller"]);

    let writes = [(1, 0, 64), (3, 32, 64), (2, 2048, 64), (5, 0, 4)];
    let assert_contents = || {
        for (export, write_count) in [("vm", 4), ("vm@first", 1), ("vm@second", 2)] {
            let actual = cluster.attach(export).read_range(0..4 * MIB);
            assert_same_content(&actual, &build_content(&writes[..write_count]));
        }
    };
    assert_contents();
    assert!(cluster.run(&["volume", "limits", "vm", "--json"]).contains(":5000"));
    let snapshots: Vec<SnapshotStatus> = cluster.query_json(&["snapshot", "list", "vm"]).unwrap();
    let names: Vec<_> = snapshots.iter().map(|snapshot| snapshot.name.as_str()).collect();
    assert_eq!((names, snapshots[0].attachments.len()), (vec!["first", "second"], 1));
    let changes: Vec<ByteRange> =
        cluster.query_json(&["snapshot", "diff", "vm@first", "vm@second"]).unwrap();
    assert_eq!(changes, [ByteRange { offset_bytes: 32 << 10, length_bytes: 64 << 10 }]);

    let expected_id = fs::read_to_string(cluster.get_directory().join("attachment-id")).unwrap();
    // The stored socket path is that of the fixture's cluster, until the gateway replaces it.
    let wait_for_uri = |get_attachment: &dyn Fn() -> AttachmentStatus| {
        wait_until("the attachment has a socket", || {
            let AttachmentStatus { socket, uri, .. } = get_attachment();
            let has_socket = socket.as_ref().is_some_and(|path| Path::new(path).exists());
            uri.filter(|_| has_socket).map(|uri| uri.parse().unwrap()).ok_or(socket)
        })
    };
    assert_eq!(cluster.get_status("attached").attachments[0].id, expected_id.trim());
    let uri = wait_for_uri(&|| cluster.get_status("attached").attachments.remove(0));
    Guest::start(&uri).verify_block(4);
    let uri = wait_for_uri(&|| {
        let snapshots = cluster.query_json::<Vec<SnapshotStatus>>(&["snapshot", "list", "vm"]);
        snapshots.unwrap().remove(0).attachments.remove(0)
    });
    Guest::start_reader(&uri).verify_block(1);

    // The replica that was stale must serve the same snapshots.
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.stop(&[NODES[0]]);
    assert_contents();
    cluster.start_processes(&[NODES[0]]);
    cluster.assert_images_converge(&["vm", "attached"]);
}

#[test]
fn snapshots_of_format_2_survive_a_corrupt_directory_after_the_first_writable_owner() {
    let cluster = TestCluster::start(Topology::default());
    replace_cluster_state(&cluster, "format-2.tar.gz");
    cluster.start_processes(&["node"]);
    cluster.start_processes(&["gateway", "controller"]);
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.run(&["volume", "scrub", "vm", "--wait"]);

    let paths = NODES.map(|node| cluster.get_image_path("vm", node));
    cluster.stop(&["controller"]);
    cluster.stop(&["node"]);
    for path in paths {
        corrupt_block(&path, SnapshotArea::DEFAULT.get_directory_block());
    }
    cluster.start_processes(&["node"]);
    let actual = cluster.attach("vm@first").read_range(0..4 * MIB);
    assert_same_content(&actual, &build_content(&[(1, 0, 64)]));
    cluster.start_processes(&["controller"]);
    cluster.run(&["volume", "scrub", "vm", "--wait"]);
}

#[test]
fn credentials_of_version_0_1_0_can_be_renewed_and_revoked() {
    let cluster = TestCluster::start(Topology::default());
    // The fixture has no authority, so this gives a new tree the two differences of an old one.
    let shared_token = "5".repeat(64);
    fs::write(cluster.get_credentials_dir("controller/controller-0/api-token"), &shared_token)
        .unwrap();
    fs::remove_file(cluster.get_credentials_dir("authority/issued.txt")).unwrap();
    cluster.stop(&["controller"]);
    cluster.start_processes(&["controller"]);
    let tokens = [shared_token, cluster.read_token("operator/admin")];
    let get_statuses = || tokens.each_ref().map(|it| cluster.call_with_token(it, "GET /v1/nodes"));
    assert_eq!(get_statuses(), [200; 2]);
    cluster.run_credentials_command(&["renew", "operator/admin"]).unwrap();
    cluster.run_credentials_command(&["revoke", "--replaced", "--shared-token", "--yes"]).unwrap();
    assert_eq!(get_statuses(), [401; 2]);
}
