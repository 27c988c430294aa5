//! Every build opens the data directories, etcd records and credentials of every released format.
//!
//! `scripts/create-format-fixture` wrote the fixtures, and describes their content.

use std::{
    fs::{self, File},
    path::Path,
    process::Command,
};

use crate::{
    harness::{MIB, NODES, TestCluster, Topology, VolumeState, run_program, wait_until},
    inspection::list_tree,
};

const PATTERN_BYTES: usize = 64 << 10;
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
        let mut command = Command::new("etcdctl");
        command.current_dir(cluster.get_credentials_dir("operator/admin"));
        command.args(["--cacert=ca-cert.pem", "--cert=cert.pem", "--key=key.pem", "--endpoints"]);
        command.arg(format!("https://{}", cluster.read_manifest_field("etcd-0", "address")));
        command.arg("put").arg(Path::new("/").join(path.strip_prefix(&records).unwrap()));
        let output = command.stdin(File::open(path).unwrap()).output().unwrap();
        assert!(output.status.success(), "cannot store {path:?}: {output:?}");
    }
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
