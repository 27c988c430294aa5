//! The authority's key is replaced without a stop, and the old key opens nothing afterwards.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use mirrorvol_bench::client::{Client, NbdUri};
use mirrorvol_wire::{
    Credentials, Role,
    credentials::{CA_CERTIFICATE_FILE, CredentialsTree, DEFAULT_VALIDITY},
};

use crate::{
    access::{exchange_bytes, load_tls_config},
    harness::{
        Disk, Guest, MIB, TestCluster, Topology, run_program,
        scenario::{NODE_A, NODE_C, VOLUME, VOLUME_BYTES, assert_contains},
        wait_until,
    },
    inspection::list_tree,
    metadata_loss::{replace_etcd, wait_for_nodes},
    rotation::{add_certificates, attach_tls_reader, start_with_nbd_tls},
};

const START: [&str; 2] = ["rotate-authority", "start"];
const CONTINUE: [&str; 2] = ["rotate-authority", "continue"];

/// Waits until `expected` is the only obstacle to the next step.
#[track_caller]
fn wait_for_sole_obstacle(cluster: &TestCluster, expected: &str) {
    wait_until(&format!("only {expected:?} remains"), || {
        let message = cluster.run_credentials_command(&CONTINUE).expect_err("the step was taken");
        let obstacles: Vec<_> = message.lines().filter(|line| line.starts_with("  ")).collect();
        let is_sole = !obstacles.is_empty() && obstacles.iter().all(|it| it.contains(expected));
        if is_sole { Ok(()) } else { Err(message) }
    });
}

#[track_caller]
fn take_step(cluster: &TestCluster, expected: &str) {
    let output = wait_until("the step is taken", || cluster.run_credentials_command(&CONTINUE));
    assert_contains(&output, expected);
}

fn restart_member(cluster: &TestCluster, member: &str) {
    cluster.stop(&[member]);
    cluster.start_processes(&[member]);
    cluster.run_etcdctl(member, &["endpoint", "health"]);
}

/// Takes the steps up to the one that retires the old authority.
fn reissue_everything(cluster: &TestCluster) {
    cluster.run_credentials_command(&START).unwrap();
    restart_member(cluster, "etcd-0");
    take_step(cluster, "Step 2 of 4");
    take_step(cluster, "Step 3 of 4");
}

fn finish_rotation(cluster: &TestCluster) {
    take_step(cluster, "Step 4 of 4");
    restart_member(cluster, "etcd-0");
    take_step(cluster, "The rotation is complete");
}

fn copy_tree(cluster: &TestCluster) -> PathBuf {
    let (tree, copy) = (cluster.get_credentials_dir(""), cluster.get_scratch_path("old-tree"));
    run_program("cp", &["-rL", tree.to_str().unwrap(), &copy]);
    copy.into()
}

/// Returns credentials that the cluster's tree has never seen. They trust the cluster's present
/// servers, so only a server can refuse the handshake.
fn issue_from_copy(cluster: &TestCluster, copy: &Path, role: Role, name: &str) -> PathBuf {
    let tree = CredentialsTree::open(copy).unwrap();
    let name = name.parse().unwrap();
    let directory = tree.issue_credentials(role, &name, &[], DEFAULT_VALIDITY).unwrap();
    let bundles = [&directory, &cluster.get_credentials_dir("operator/admin")]
        .map(|it| fs::read_to_string(it.join(CA_CERTIFICATE_FILE)).unwrap());
    fs::write(directory.join(CA_CERTIFICATE_FILE), bundles.concat()).unwrap();
    directory
}

#[test]
fn rotation_under_load_fails_no_request_and_the_old_key_opens_nothing() {
    let topology = Topology { etcd_members: 3, ..Topology::default() };
    let options = ["--set=gateway.nbd_address=127.0.0.1:0", "--set=gateway.nbd_tls=required"];
    let cluster = TestCluster::start_with_options(topology, &options);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.create_volume("loaded", 8 * MIB);
    let issue = ["issue", "--nbd-client", "host", "--operator", "alice"];
    cluster.run_credentials_command(&issue).unwrap();
    cluster.run_credentials_command(&["revoke", "operator/alice", "--yes"]).unwrap();
    let (_, uri) = cluster.create_tcp_attachment(VOLUME, "gateway-0", &["--certificate=host"]);
    let guest_uri = add_certificates(&uri, &cluster.get_credentials_dir("nbd-client/host"));
    let (guest, load) = (Guest::start(&guest_uri), cluster.start_load(&["loaded"]));
    guest.write_block(1);
    let old_tree = copy_tree(&cluster);
    let read_cluster_id = || {
        Credentials::load(&cluster.get_credentials_dir("operator/admin")).unwrap().get_cluster_id()
    };
    let cluster_id = read_cluster_id();
    let restart_members = |obstacle: &str| {
        for member in ["etcd-0", "etcd-1", "etcd-2"] {
            if member == "etcd-2" {
                let address = cluster.read_manifest_field(member, "address");
                wait_for_sole_obstacle(&cluster, &format!("{address} {obstacle}"));
            }
            restart_member(&cluster, member);
            load.wait_for_progress();
        }
    };

    assert_contains(&cluster.run_credentials_command(&START).unwrap(), "Step 1 of 4");
    restart_members("does not trust");
    take_step(&cluster, "Step 2 of 4");
    wait_for_sole_obstacle(&cluster, "with a replaced certificate");
    guest.write_block(2);
    guest.disconnect();
    let guest = Guest::start(&guest_uri);
    guest.verify_block(2);
    take_step(&cluster, "Step 3 of 4");
    load.wait_for_progress();
    take_step(&cluster, "Step 4 of 4");
    restart_members("still trusts \"mirrorvol CA\"");
    take_step(&cluster, "The rotation is complete");
    guest.write_block(3);
    guest.disconnect();
    Guest::start(&guest_uri).verify_block(3);
    load.wait_for_progress();
    load.finish();
    assert_eq!(read_cluster_id(), cluster_id);

    let old_key = fs::read(old_tree.join("authority/ca-key.pem")).unwrap();
    let files = list_tree(&cluster.get_credentials_dir(""));
    assert!(!files.iter().any(|path| fs::read(path).is_ok_and(|content| content == old_key)));
    assert_key_opens_nothing(&cluster, &old_tree, &uri);
    cluster.assert_images_converge(&[VOLUME, "loaded"]);
}

fn assert_key_opens_nothing(cluster: &TestCluster, old_tree: &Path, uri: &NbdUri) {
    let operator = issue_from_copy(cluster, old_tree, Role::Operator, "late");
    let token = fs::read_to_string(operator.join("api-token")).unwrap();
    assert_eq!(cluster.call_with_token(&token, "GET /v1/nodes"), 401);
    for member in ["etcd-0", "etcd-1", "etcd-2"] {
        let (config, request) = (load_tls_config(&operator), b"GET /version HTTP/1.0\r\n\r\n");
        assert_eq!(exchange_bytes(cluster, member, Some(config), request), "", "{member}");
    }
    let gateway = load_tls_config(&issue_from_copy(cluster, old_tree, Role::Gateway, "late"));
    assert_eq!(exchange_bytes(cluster, NODE_A, Some(gateway), b"\0"), "");
    cluster.wait_for_log(NODE_A, "invalid peer certificate: UnknownIssuer");
    fs::remove_dir_all(old_tree.join("nbd-client/host")).unwrap();
    let uri = add_certificates(uri, &issue_from_copy(cluster, old_tree, Role::NbdClient, "host"));
    assert!(Disk::block_on(Client::connect(&uri, Duration::ZERO)).is_err());
    cluster.wait_for_log("gateway-0", "invalid peer certificate: UnknownIssuer");
    let old_tree = CredentialsTree::open(old_tree).unwrap();
    let list = old_tree.get_authority().sign_revocation_list(&[].into()).unwrap();
    let credentials = Credentials::load(&cluster.get_credentials_dir("node/node-0-0")).unwrap();
    assert!(credentials.verify_revocation_list(list.get_der().into()).is_err());
}

#[test]
fn retirement_closes_a_connection_whose_certificate_the_tree_never_issued() {
    let (cluster, _) = start_with_nbd_tls();
    let old_tree = copy_tree(&cluster);
    reissue_everything(&cluster);
    let options = ["--read-only", "--certificate=late"];
    let (_, uri) = cluster.create_tcp_attachment(VOLUME, "gateway-0", &options);
    let uri =
        add_certificates(&uri, &issue_from_copy(&cluster, &old_tree, Role::NbdClient, "late"));
    let connect_client =
        |uri: &NbdUri| Disk::block_on(Client::connect(uri, Duration::ZERO)).unwrap();
    let old_client = connect_client(&uri);
    let new_client = connect_client(&attach_tls_reader(&cluster, "backup"));
    let registered_obstacle = "nbd-client/late is connected to gateway-0";
    wait_until("the gateway has published the certificate", || {
        let usage = cluster.fetch_certificate_usage();
        if usage.contains(registered_obstacle) { Ok(()) } else { Err(usage) }
    });
    wait_for_sole_obstacle(&cluster, "with a replaced certificate");
    Disk::block_on(old_client.read(0, 4096)).unwrap();

    cluster.run_credentials_command(&[&CONTINUE[..], &["--force"]].concat()).unwrap();
    wait_until("the connection is closed", || {
        Disk::block_on(old_client.read(0, 4096)).err().ok_or(())
    });
    Disk::block_on(new_client.read(0, 4096)).unwrap();
}

impl TestCluster {
    fn fetch_certificate_usage(&self) -> String {
        let token = self.read_token("operator/admin");
        let request = format!(
            "GET /v1/cluster/certificates HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n"
        );
        exchange_bytes(self, "controller-0", None, request.as_bytes())
    }
}

#[test]
fn step_is_refused_while_a_daemon_is_stopped_or_lacks_its_files() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.write_detached(0..MIB);
    let message = cluster.run_credentials_command(&CONTINUE).unwrap_err();
    assert_contains(&message, "no rotation is in progress");
    // This node's machine has its own copy of the directory, as in a deployment.
    let (subject, directory) = (format!("node/{NODE_C}"), cluster.get_scratch_path("installed"));
    let install_files = || {
        let source = cluster.get_credentials_dir(&subject).join(".");
        run_program("cp", &["-r", source.to_str().unwrap(), &directory]);
    };
    install_files();
    cluster.stop(&[NODE_C]);
    cluster.edit_config(NODE_C, |config| {
        config.insert("credentials_dir".into(), directory.as_str().into());
    });
    cluster.run_credentials_command(&START).unwrap();
    let message = cluster.run_credentials_command(&START).unwrap_err();
    assert_contains(&message, "a rotation is in progress");
    restart_member(&cluster, "etcd-0");
    wait_for_sole_obstacle(&cluster, &format!("{subject} is not registered"));
    wait_for_sole_obstacle(&cluster, &format!("credentials revoke {subject} --yes --dir /"));
    cluster.start_processes(&[NODE_C]);
    wait_for_sole_obstacle(&cluster, &format!("{subject} does not trust"));
    install_files();
    take_step(&cluster, "Step 2 of 4");
    wait_for_sole_obstacle(&cluster, &format!("{subject} has a certificate of \"mirrorvol CA\""));
    install_files();
    take_step(&cluster, "Step 3 of 4");
    take_step(&cluster, "Step 4 of 4");
    restart_member(&cluster, "etcd-0");
    wait_for_sole_obstacle(&cluster, &format!("{subject} still trusts"));
    install_files();
    take_step(&cluster, "The rotation is complete");
    cluster.assert_recovery();
}

#[test]
fn revocations_outlast_two_rotations_and_a_loss_of_etcd() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run_credentials_command(&["issue", "--operator", "alice", "bob"]).unwrap();
    cluster.run_credentials_command(&["revoke", "operator/alice", "--yes"]).unwrap();
    let expected = CredentialsTree::open(&cluster.get_credentials_dir("")).unwrap();
    let expected = expected.read_revocation_list().unwrap().get_serials().clone();
    for _ in 0..2 {
        reissue_everything(&cluster);
        finish_rotation(&cluster);
        let directory = cluster.get_credentials_dir(&format!("node/{NODE_A}"));
        let saved_list = fs::read(cluster.get_process(NODE_A).get_data_dir().join("revoked.crl"));
        let list =
            Credentials::load(&directory).unwrap().verify_revocation_list(saved_list.unwrap());
        assert_eq!(list.unwrap().get_serials(), &expected);
    }
    let call_as = |subject| cluster.call_with_token(&cluster.read_token(subject), "GET /v1/nodes");
    assert_eq!(["operator/alice", "operator/bob"].map(call_as), [401, 200]);

    cluster.run_credentials_command(&["revoke", "operator/bob", "--yes"]).unwrap();
    let expected = fs::read(cluster.get_credentials_dir("authority/revoked.crl")).unwrap();
    let saved_list = cluster.get_process(NODE_A).get_data_dir().join("revoked.crl");
    wait_until("a node has saved the list", || {
        (fs::read(&saved_list).unwrap() == expected).then_some(()).ok_or(())
    });
    cluster.kill(&["gateway", "controller", "node"]);
    replace_etcd(&cluster, None);
    cluster.start_processes(&["controller", "node"]);
    wait_for_nodes(&cluster, 3);
    cluster.run_credentials_command(&["renew", "operator/alice"]).unwrap();
    assert_eq!(["operator/alice", "operator/bob"].map(call_as), [200, 401]);
}
