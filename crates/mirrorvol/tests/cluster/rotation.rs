//! Credentials are renewed without downtime, revoked on open connections, and named in events.

use std::{
    fs,
    io::{self, Read, Write},
    net::TcpStream,
    path::Path,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::Duration,
};

use mirrorvol_api::ClusterEvent;
use mirrorvol_bench::client::{Client, NbdUri};
use mirrorvol_metadata::GatewayRegistration;
use mirrorvol_wire::{
    Authority, Role,
    credentials::{CredentialsTree, Serial},
};
use rustix::process::{Pid, Signal, kill_process};

use crate::{
    access::{exchange_bytes, load_tls_config},
    backups::Shell,
    harness::{
        BINARY, Disk, Guest, MIB, ReplicaState, TestCluster, Topology, VolumeState, run_program,
        scenario::{NODE_A, NODE_C, VOLUME, assert_contains, get_region},
        wait_until,
    },
    metadata_loss::{REBUILD, rebuild_metadata, replace_etcd, wait_for_detection, wait_for_nodes},
};

const FAILED_CALLS: &str = "mirrorvol_etcd_failed_calls_total";

impl TestCluster {
    /// Runs `mirrorvol credentials` on this cluster's tree.
    pub fn run_credentials_command(&self, arguments: &[&str]) -> Result<String, String> {
        let tree = self.get_credentials_dir("");
        let arguments = [&["credentials"], arguments, &["--dir", tree.to_str().unwrap()]].concat();
        self.run_command(&arguments).map_err(|error| error.to_string())
    }

    pub fn read_token(&self, subject: &str) -> String {
        fs::read_to_string(self.get_credentials_dir(subject).join("api-token")).unwrap()
    }

    /// Returns the HTTP status of a request without a body.
    pub fn call_with_token(&self, token: &str, method_and_path: &str) -> u16 {
        let request =
            format!("{method_and_path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n");
        let response = exchange_bytes(self, "controller-0", None, request.as_bytes());
        response.split(' ').nth(1).unwrap().parse().unwrap()
    }
}

#[test]
fn rotation_of_all_credentials_under_load_ends_only_the_old_ones() {
    let cluster = TestCluster::start_with_volume(&[]);
    let old_token = cluster.read_token("operator/admin");
    let old_config = load_tls_config(&cluster.get_credentials_dir("operator/admin"));
    let is_served_by_etcd = || {
        let request = b"GET /version HTTP/1.0\r\n\r\n";
        exchange_bytes(&cluster, "etcd-0", Some(old_config.clone()), request).contains("etcdserver")
    };
    let disk = cluster.attach(VOLUME);
    cluster.run_credentials_command(&["renew", "--valid-for", "30d"]).unwrap();
    assert_eq!(
        (cluster.call_with_token(&old_token, "GET /v1/nodes"), is_served_by_etcd()),
        (200, true)
    );
    wait_until("every daemon has loaded its new certificate", || {
        disk.write(get_region(0));
        cluster.run_credentials_command(&["revoke", "--replaced", "--yes"])
    });
    wait_until("the old connections are closed", || {
        disk.write(get_region(0));
        cluster.read_logs().contains("certificate was revoked").then_some(()).ok_or(())
    });
    disk.write(get_region(1));
    assert_eq!(
        (cluster.call_with_token(&old_token, "GET /v1/nodes"), is_served_by_etcd()),
        (401, false)
    );
    // `etcdctl` verifies the address in the member's renewed certificate.
    cluster.run_etcdctl("etcd-0", &["endpoint", "health"]);
    cluster.wait_for_cluster("warns of the expiry", |status| {
        status.warnings.iter().any(|warning| warning.contains("expires in 29 days"))
    });
    cluster.detach(VOLUME, disk);
    cluster.assert_recovery();
}

/// Returns the URI of a new read-only attachment for `nbd-client/CERTIFICATE`.
pub fn attach_tls_reader(cluster: &TestCluster, certificate: &str) -> NbdUri {
    let options = ["--read-only", "--certificate", certificate];
    let (_, uri) = cluster.create_tcp_attachment(VOLUME, "gateway-0", &options);
    add_certificates(&uri, &cluster.get_credentials_dir(&format!("nbd-client/{certificate}")))
}

pub fn add_certificates(uri: &NbdUri, directory: &Path) -> NbdUri {
    format!("{uri}?tls-certificates={}", directory.display()).parse().unwrap()
}

/// Also returns the volume's URI for the client `nbd-client/backup`.
pub fn start_with_nbd_tls() -> (TestCluster, NbdUri) {
    start_with_nbd_tls_and_options(&[])
}

fn start_with_nbd_tls_and_options(options: &[&str]) -> (TestCluster, NbdUri) {
    let settings = ["--set=gateway.nbd_address=127.0.0.1:0", "--set=gateway.nbd_tls=required"];
    let cluster = TestCluster::start_with_volume(&[&settings, options].concat());
    cluster.run_credentials_command(&["issue", "--nbd-client", "backup"]).unwrap();
    let uri = attach_tls_reader(&cluster, "backup");
    (cluster, uri)
}

#[test]
fn rotation_is_refused_while_an_nbd_client_uses_a_replaced_certificate() {
    let (cluster, uri) = start_with_nbd_tls();
    let connect_client = || Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();
    let old_client = connect_client();
    drop(connect_client());
    wait_until("the gateway has published the certificate", || {
        let listing = Disk::block_on(cluster.connect_etcd().list_entries::<GatewayRegistration>());
        listing
            .ok()
            .and_then(|mut gateways| gateways.pop()?.value.client_certificates.pop())
            .ok_or(())
    });
    cluster.run_credentials_command(&["renew", "nbd-client/backup"]).unwrap();
    let revoke = ["revoke", "nbd-client/backup", "--replaced", "--yes"];
    let message = cluster.run_credentials_command(&revoke).unwrap_err();
    assert_contains(&message, "nbd-client/backup is connected to gateway-0");
    Disk::block_on(old_client.read(0, 4096)).unwrap();

    let new_client = connect_client();
    drop(old_client);
    wait_until("the rotation succeeds", || cluster.run_credentials_command(&revoke));
    Disk::block_on(new_client.read(0, 4096)).unwrap();
}

#[test]
fn rotation_does_not_lock_out_a_disconnected_tls_guest() {
    let (cluster, _) = start_with_nbd_tls();
    let (_, uri) = cluster.create_tcp_attachment(VOLUME, "gateway-0", &["--certificate=backup"]);
    let connect_client = |uri: &NbdUri| Disk::block_on(Client::connect(uri, Duration::ZERO));
    let directory = cluster.get_credentials_dir("nbd-client/backup");
    let old_directory = cluster.get_scratch_path("old-credentials");
    run_program("cp", &["-rL", directory.to_str().unwrap(), &old_directory]);
    let old_uri = add_certificates(&uri, Path::new(&old_directory));
    drop(connect_client(&old_uri).unwrap());
    cluster.wait_for_status(VOLUME, "is released", |status| status.owner.is_none());

    let guest = Guest::start(&add_certificates(&uri, &directory));
    guest.write_block(1);
    // The idle guest stays attached, and reconnects only for its next request.
    cluster.restart_tcp_gateway("gateway-0");
    wait_until("the gateway has registered without a client certificate", || {
        let listing = Disk::block_on(cluster.connect_etcd().list_entries::<GatewayRegistration>());
        let gateway = listing.ok().and_then(|mut gateways| gateways.pop());
        gateway.filter(|it| it.value.client_certificates.is_empty()).ok_or(())
    });
    cluster.run_credentials_command(&["renew", "nbd-client/backup"]).unwrap();
    let revoke = ["revoke", "nbd-client/backup", "--replaced", "--yes"];
    let result = cluster.run_credentials_command(&revoke);

    // Revocation lists are cumulative, so the gateway has the first once it closes this client.
    cluster.run_credentials_command(&["issue", "--nbd-client", "probe"]).unwrap();
    let probe = connect_client(&attach_tls_reader(&cluster, "probe")).unwrap();
    cluster.run_credentials_command(&["revoke", "nbd-client/probe", "--yes"]).unwrap();
    wait_until("the probe is disconnected", || Disk::block_on(probe.read(0, 4096)).err().ok_or(()));

    // QEMU retries a refused handshake silently, so a reader presents its certificate first.
    let refusal = connect_client(&old_uri).err();
    assert!(
        refusal.is_none(),
        "the rotation locked out an attached guest: {refusal:?}, {result:?}"
    );
    guest.write_block(2);
}

#[test]
fn rotation_after_a_rebuild_waits_for_the_certificate_of_a_disconnected_tls_guest() {
    let (cluster, _) = start_with_nbd_tls();
    cluster.run(&["volume", "detach", VOLUME]);
    let (_, uri) = cluster.create_tcp_attachment(VOLUME, "gateway-0", &["--certificate=backup"]);
    let uri = add_certificates(&uri, &cluster.get_credentials_dir("nbd-client/backup"));
    let guest = Guest::start(&uri);
    guest.write_block(1);
    cluster.restart_tcp_gateway("gateway-0");
    rebuild_metadata(&cluster, None);
    let rotate = |subject| {
        cluster.run_credentials_command(&["renew", subject]).unwrap();
        cluster.run_credentials_command(&["revoke", subject, "--replaced", "--yes"])
    };
    let error = rotate("nbd-client/backup").expect_err("the rotation locks out an attached guest");
    assert!(error.contains("has not connected since a rebuild"), "{error}");
    cluster.run_credentials_command(&["issue", "--nbd-client", "other"]).unwrap();
    rotate("nbd-client/other").unwrap();

    drop(guest);
    // The gateway records the certificate after it has accepted the connection, which must still be open.
    let _guest = wait_until("a guest with the renewed certificate starts", || {
        Guest::try_start(&uri, |it| it)
    });
    let revoke = ["revoke", "nbd-client/backup", "--replaced", "--yes"];
    wait_until("the rotation succeeds", || cluster.run_credentials_command(&revoke));
}

#[test]
fn revocation_closes_the_connections_of_a_client_and_a_node() {
    let (cluster, uri) = start_with_nbd_tls();
    let client = Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();

    let revoke_node = ["revoke", &format!("node/{NODE_C}"), "--yes", "--force"];
    assert_contains(&cluster.run_credentials_command(&revoke_node[..2]).unwrap_err(), "add --yes");
    assert_contains(&cluster.run_credentials_command(&revoke_node[..3]).unwrap_err(), "is running");
    cluster.run_credentials_command(&revoke_node).unwrap();
    cluster.wait_for_replica_state(VOLUME, NODE_C, ReplicaState::Offline);
    Disk::block_on(client.read(0, 4096)).unwrap();

    cluster.run_credentials_command(&["revoke", "nbd-client/backup", "--yes"]).unwrap();
    wait_until("the client is disconnected", || {
        Disk::block_on(client.read(0, 4096)).err().ok_or(())
    });
    assert!(Disk::block_on(Client::connect(&uri, Duration::ZERO)).is_err());

    cluster.run_credentials_command(&["renew", revoke_node[1]]).unwrap();
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
}

#[test]
fn gateway_without_etcd_learns_of_a_revocation_from_a_node() {
    check_revocation_without_etcd(7);
}

#[test]
fn gateway_of_format_6_learns_of_a_revocation_when_it_reconnects_to_etcd() {
    check_revocation_without_etcd(6);
}

fn check_revocation_without_etcd(format: u8) {
    let (cluster, uri) = start_with_nbd_tls_and_options(&[&format!("--cluster-format={format}")]);
    let is_forwarding = Arc::new(AtomicBool::new(true));
    let proxy_flag = is_forwarding.clone();
    let endpoint = cluster.start_etcd_proxy(move || proxy_flag.load(Ordering::SeqCst));
    let address = cluster.get_tcp_address("gateway-0").to_string();
    cluster.edit_config("gateway-0", |config| {
        drop(config.insert("nbd_address".into(), address.as_str().into()))
    });
    cluster.redirect_etcd_endpoint("gateway-0", &endpoint);
    let connect_client = || Disk::block_on(Client::connect(&uri, Duration::ZERO));
    let client = wait_until("the restarted gateway serves the client", connect_client);
    Disk::block_on(client.read(0, 4096)).unwrap();

    is_forwarding.store(false, Ordering::SeqCst);
    cluster.run_credentials_command(&["revoke", "nbd-client/backup", "--yes"]).unwrap();
    let saved_list = cluster.get_process(NODE_A).get_data_dir().join("revoked.crl");
    wait_until("a daemon with etcd has the list", || fs::metadata(&saved_list));
    let failed_call_count = cluster.read_metric("gateway-0", FAILED_CALLS);
    cluster.wait_for_metric("gateway-0", FAILED_CALLS, failed_call_count + 1);
    is_forwarding.store(format < 7, Ordering::SeqCst);
    wait_until("the client is disconnected", || {
        Disk::block_on(client.read(0, 4096)).err().ok_or(())
    });
    cluster.wait_for_log("gateway-0", "closed an NBD connection: its certificate was revoked");
    assert!(connect_client().is_err(), "the revoked client opened a new connection");
}

#[test]
fn node_without_etcd_learns_of_a_revocation_from_a_gateway() {
    let cluster = TestCluster::start_with_volume(&[]);
    let is_forwarding = Arc::new(AtomicBool::new(true));
    let proxy_flag = is_forwarding.clone();
    let endpoint = cluster.start_etcd_proxy(move || proxy_flag.load(Ordering::SeqCst));
    cluster.redirect_etcd_endpoint(NODE_A, &endpoint);
    let disk = cluster.attach(VOLUME);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    is_forwarding.store(false, Ordering::SeqCst);
    cluster.run_credentials_command(&["issue", "--operator", "alice"]).unwrap();
    cluster.run_credentials_command(&["revoke", "operator/alice", "--yes"]).unwrap();
    let saved_list = cluster.get_process(NODE_A).get_data_dir().join("revoked.crl");
    wait_until("the node has the list", || {
        disk.write(0..4096);
        fs::read(&saved_list).ok().filter(|der| !der.is_empty()).ok_or(())
    });
}

#[test]
fn controller_alone_keeps_a_revocation_through_a_loss_of_etcd() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run_credentials_command(&["issue", "--operator", "alice"]).unwrap();
    let token = cluster.read_token("operator/alice");
    cluster.run_credentials_command(&["revoke", "operator/alice", "--yes"]).unwrap();
    let saved_list =
        cluster.get_credentials_dir("controller/controller-0").join("state/revoked.crl");
    wait_until("the controller has saved the list", || fs::metadata(&saved_list));
    cluster.kill(&["controller", "gateway", "node"]);
    replace_etcd(&cluster, None);
    cluster.start_processes(&["controller"]);
    assert_eq!(cluster.call_with_token(&token, "GET /v1/nodes"), 401);
}

#[test]
fn revocation_survives_a_loss_of_etcd_and_of_the_controller() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run_credentials_command(&["issue", "--operator", "alice"]).unwrap();
    cluster.run_credentials_command(&["revoke", "operator/alice", "--yes"]).unwrap();
    cluster.write_detached(get_region(0));
    cluster.kill(&["controller"]);
    replace_etcd(&cluster, None);
    cluster.start_processes(&["controller"]);
    wait_for_detection(&cluster, 3);
    cluster.run(&REBUILD);
    // A renewal of the whole tree must not admit her again.
    cluster.run_credentials_command(&["renew"]).unwrap();
    wait_until("the token is refused", || {
        let status =
            cluster.call_with_token(&cluster.read_token("operator/alice"), "GET /v1/nodes");
        (status == 401).then_some(()).ok_or(status)
    });
}

#[test]
fn revocation_survives_a_loss_of_etcd_and_of_every_process() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run_credentials_command(&["issue", "--operator", "alice"]).unwrap();
    cluster.run_credentials_command(&["revoke", "operator/alice", "--yes"]).unwrap();
    let saved_list = cluster.get_process(NODE_A).get_data_dir().join("revoked.crl");
    wait_until("a node has saved the list", || fs::metadata(&saved_list));
    cluster.kill(&["gateway", "controller", "node"]);
    replace_etcd(&cluster, None);
    cluster.start_processes(&["controller", "node"]);
    wait_for_nodes(&cluster, 3);
    let token = cluster.read_token("operator/alice");
    assert_eq!(cluster.call_with_token(&token, "GET /v1/nodes"), 401);
}

/// Revokes `serial_count` generated serial numbers, and then two operators.
fn revoke_with_long_list(serial_count: u128) -> TestCluster {
    let cluster = TestCluster::start(Topology::default());
    let tree = CredentialsTree::open(&cluster.get_credentials_dir("")).unwrap();
    let serials = (0..serial_count).map(|index| format!("7{index:031x}"));
    let serials = serials.map(|text| Serial::from_hex(&text).unwrap()).collect();
    let list = tree.get_authority().sign_revocation_list(&serials).unwrap();
    tree.save_revocation_list(&list).unwrap();
    for name in ["alice", "bob"] {
        let subject = format!("operator/{name}");
        cluster.run_credentials_command(&["issue", "--operator", name]).unwrap();
        let result = cluster.run_credentials_command(&["revoke", &subject, "--yes"]);
        let status = cluster.call_with_token(&cluster.read_token(&subject), "GET /v1/nodes");
        assert_eq!(status, 401, "the operator is not revoked: {result:?}");
    }
    cluster
}

#[test]
fn revocation_succeeds_after_40_000_others() {
    revoke_with_long_list(40_000);
}

#[test]
fn revocation_succeeds_after_50_000_others() {
    let cluster = revoke_with_long_list(50_000);
    let expected = fs::read(cluster.get_credentials_dir("authority/revoked.crl")).unwrap();
    let saved_list = cluster.get_process(NODE_A).get_data_dir().join("revoked.crl");
    wait_until("a node has saved the list", || {
        fs::read(&saved_list).is_ok_and(|actual| actual == expected).then_some(()).ok_or(())
    });
    let arguments = ["get", "--prefix", "--keys-only", "/mirrorvol/revocation-parts/"];
    assert_eq!(cluster.run_etcdctl("etcd-0", &arguments).split_whitespace().count(), 2);

    cluster.kill(&["gateway", "controller", "node"]);
    cluster.start_processes(&["controller"]);
    wait_until("the controller answers", || cluster.run_command(&["node", "list"]));
    assert_eq!(cluster.call_with_token(&cluster.read_token("operator/bob"), "GET /v1/nodes"), 401);
}

#[test]
fn viewer_can_only_query() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run_credentials_command(&["issue", "--viewer", "dashboard"]).unwrap();
    let token = cluster.read_token("viewer/dashboard");
    let response =
        exchange_bytes(&cluster, "controller-0", None, b"GET /openapi.json HTTP/1.0\r\n\r\n");
    let description: serde_json::Value =
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    for (route, operations) in description["paths"].as_object().unwrap() {
        let path = route.replace("{volume}", VOLUME).replace(['{', '}'], "");
        for method in operations.as_object().unwrap().keys() {
            let status =
                cluster.call_with_token(&token, &format!("{} {path}", method.to_uppercase()));
            assert_eq!(
                status == 403,
                method != "get" || path.ends_with("/image") || path.ends_with("/backup"),
                "{method} {path}"
            );
        }
    }
    assert_eq!(cluster.call_with_token(&token, "GET /v1/volumes/vm"), 200);
    let config = load_tls_config(&cluster.get_credentials_dir("viewer/dashboard"));
    assert_eq!(
        exchange_bytes(&cluster, "etcd-0", Some(config), b"GET /version HTTP/1.0\r\n\r\n"),
        ""
    );
}

#[test]
fn export_that_a_viewer_may_not_attach_reports_no_remaining_attachment() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run_credentials_command(&["issue", "--viewer", "dashboard"]).unwrap();
    let script = r#"jq '.credentials_dir = "cluster/credentials/viewer/dashboard"' cluster/cluster.json >viewer.json
        ! mirrorvol --cluster viewer.json volume export vm --output image --gateway gateway-0 2>&1"#;
    let output = String::from_utf8(Shell(&cluster).run_script(script)).unwrap();
    assert!(output.starts_with("error: viewer dashboard may not"), "{output}");
}

#[test]
fn each_change_leaves_one_event_that_names_its_actor() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run(&["node", "drain", NODE_A]);
    cluster.run(&REBUILD);
    cluster.run_credentials_command(&["issue", "--operator", "alice"]).unwrap();
    assert_eq!(
        cluster.call_with_token(&cluster.read_token("operator/alice"), "DELETE /v1/volumes/vm"),
        200
    );
    let expected = [
        "admin: created",
        "admin: drain started",
        "admin: POST /v1/cluster/rebuild",
        "alice: deleted",
    ];
    wait_until("the events are stored", || {
        let actual = list_operator_events(&cluster);
        (actual == expected).then_some(()).ok_or(actual)
    });
    assert_contains(&cluster.run(&["volume", "events", VOLUME]), "alice");
}

#[test]
fn starting_controller_never_accepts_a_revoked_token() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run_credentials_command(&["issue", "--operator", "alice"]).unwrap();
    cluster.run_credentials_command(&["revoke", "operator/alice", "--yes"]).unwrap();
    cluster.stop(&["controller"]);
    // The request arrives before the controller can have read the revocation list.
    cluster.pause(&["etcd"]);
    let mut stream = thread::scope(|scope| {
        scope.spawn(|| cluster.start_processes(&["controller"]));
        let stream = send_request(&cluster, "operator/alice", "DELETE /v1/volumes/vm");
        exchange_bytes(&cluster, "controller-0", None, b"GET /openapi.json HTTP/1.0\r\n\r\n");
        cluster.resume(&["etcd"]);
        stream
    });
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(matches!(response.split(' ').nth(1), Some("401" | "503")), "{response}");
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
}

fn send_request(cluster: &TestCluster, subject: &str, method_and_path: &str) -> TcpStream {
    let address = cluster.read_manifest_field("controller-0", "address");
    let mut stream = wait_until("the controller listens", || TcpStream::connect(&address));
    let token = cluster.read_token(subject);
    let token = token.trim();
    write!(stream, "{method_and_path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n").unwrap();
    stream
}

#[test]
fn revocation_ends_a_running_export() {
    const SIZE_BYTES: u64 = 64 * MIB;
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.create_volume("large", SIZE_BYTES);
    let disk = cluster.attach("large");
    (0..SIZE_BYTES / MIB).for_each(|index| disk.fill_range(index * MIB..(index + 1) * MIB, 1));
    cluster.detach("large", disk);
    cluster.run_credentials_command(&["issue", "--operator", "alice"]).unwrap();
    let route = format!("GET /v1/volumes/large/replicas/{NODE_A}/image");
    let mut stream = send_request(&cluster, "operator/alice", &route);
    stream.read_exact(&mut [0; 4096]).unwrap();
    cluster.run_credentials_command(&["revoke", "operator/alice", "--yes"]).unwrap();
    let received_bytes = io::copy(&mut stream, &mut io::sink()).unwrap();
    assert!(received_bytes < SIZE_BYTES / 2, "received_bytes={received_bytes}");
}

#[test]
fn revocation_list_cannot_replace_one_that_its_writer_has_not_seen() {
    let cluster = TestCluster::start_with_volume(&[]);
    let tree = CredentialsTree::open(&cluster.get_credentials_dir("")).unwrap();
    let store_list = |digits: &[&str]| {
        let serials = digits.iter().map(|it| Serial::from_hex(&it.repeat(16)).unwrap()).collect();
        let list = tree.get_authority().sign_revocation_list(&serials).unwrap();
        Disk::block_on(cluster.connect_etcd().replace_revocations(list)).unwrap()
    };
    assert_eq!([&["1"][..], &["2"], &["1", "2"]].map(store_list), [true, false, true]);
}

/// A daemon that a forced rotation has left behind sees such a list.
#[test]
fn daemons_keep_a_longer_revocation_list_that_they_cannot_verify() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.run_credentials_command(&["issue", "--operator", "alice"]).unwrap();
    cluster.run_credentials_command(&["revoke", "operator/alice", "--yes"]).unwrap();
    let read_version = || {
        let output = cluster.run_etcdctl("etcd-0", &["get", "/mirrorvol/revocations", "-w=json"]);
        serde_json::from_str::<serde_json::Value>(&output).unwrap()["kvs"][0]["version"].as_u64()
    };
    let previous_version = read_version().unwrap();
    let tree = CredentialsTree::open(&cluster.get_credentials_dir("")).unwrap();
    let mut serials = tree.list_serials(Role::Operator, &"alice".parse().unwrap()).unwrap();
    serials.insert(Serial::from_hex(&"1".repeat(16)).unwrap());
    let list = Authority::generate().unwrap().sign_revocation_list(&serials).unwrap();
    assert!(Disk::block_on(cluster.connect_etcd().replace_revocations(list)).unwrap());

    // A daemon synchronizes the list before it registers.
    cluster.stop(&[NODE_A]);
    cluster.start_processes(&[NODE_A]);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    assert_eq!(read_version(), Some(previous_version + 1));
}

fn list_operator_events(cluster: &TestCluster) -> Vec<String> {
    let events: Vec<ClusterEvent> = cluster.query_json(&["cluster", "events"]).unwrap();
    events.into_iter().filter_map(|it| Some(format!("{}: {}", it.actor?, it.message))).collect()
}

#[test]
fn event_of_each_repeated_change_is_stored_when_its_command_returns() {
    let cluster = TestCluster::start_with_volume(&[]);
    for change_count in 1..=6 {
        cluster.run(&["volume", "limits", VOLUME, "--iops", ["100", "200"][change_count % 2]]);
        let events = list_operator_events(&cluster);
        assert_eq!(events.len(), 1 + change_count, "{events:?}");
    }
}

#[test]
fn change_leaves_an_event_although_its_client_disconnects() {
    check_event_of_interrupted_change(|_, process| process.kill().unwrap());
}

#[test]
fn change_leaves_an_event_although_its_controller_stops() {
    check_event_of_interrupted_change(|cluster, _| {
        cluster.stop(&["controller"]);
        cluster.start_processes(&["controller"]);
    });
}

#[test]
fn change_leaves_an_event_although_its_controller_crashes() {
    check_event_of_interrupted_change(|cluster, process| {
        // The command's repetition has a provisional event of its own while it runs.
        let pid = Pid::from_child(process);
        kill_process(pid, Signal::STOP).unwrap();
        cluster.kill(&["controller"]);
        cluster.start_processes(&["controller"]);
        let event_count = list_operator_events(cluster).len();
        kill_process(pid, Signal::CONT).unwrap();
        assert_eq!(event_count, 2, "the change has no event");
    });
}

fn check_event_of_interrupted_change(interrupt: impl Fn(&TestCluster, &mut std::process::Child)) {
    let cluster = TestCluster::start_with_volume(&[]);
    let _disk = cluster.attach(VOLUME);
    cluster.pause(&["gateway", "node"]);
    let mut command = Command::new(BINARY);
    command.arg("--cluster").arg(cluster.get_directory()).args(["volume", "detach", VOLUME]);
    let mut process = command.spawn().unwrap();
    cluster.wait_for_status(VOLUME, "has no attachment", |status| status.attachments.is_empty());
    interrupt(&cluster, &mut process);
    process.wait().unwrap();
    cluster.resume(&["gateway", "node"]);
    wait_until("the event is stored", || {
        let events = list_operator_events(&cluster);
        (events.len() == 2).then_some(()).ok_or(events)
    });
}

#[test]
fn delayed_revocation_does_not_revert_a_later_one_in_the_tree() {
    let cluster = TestCluster::start(Topology::default());
    let root = cluster.get_credentials_dir("");
    let [first_serial, second_serial] = ["1", "2"].map(|digit| digit.repeat(32));
    let mut command = Command::new("strace");
    command.args(["-f", "-qq", "-o", "/dev/null", "-e", "inject=/^rename:delay_exit=3s:when=1"]);
    command.args([BINARY, "--cluster"]).arg(cluster.get_directory());
    command.args(["credentials", "revoke", "--yes", "--serial", &first_serial, "--dir"]).arg(&root);
    let mut delayed = command.stdout(std::process::Stdio::null()).spawn().unwrap();
    wait_until("the cluster has the first revocation", || {
        let events = cluster.run(&["cluster", "events"]);
        if events.contains("revoked 1 certificates") { Ok(()) } else { Err(events) }
    });
    cluster.run_credentials_command(&["revoke", "--yes", "--serial", &second_serial]).unwrap();
    let exit_status = delayed.wait().unwrap();
    let tree = CredentialsTree::open(&root).unwrap();
    let serial_count = tree.read_revocation_list().unwrap().get_serials().len();
    assert_eq!((serial_count, exit_status.success()), (2, true), "a revocation was reverted");
}
