//! Every listener refuses a client without this cluster's credentials for a permitted role.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use mirrorvol_bench::client::Client;
use mirrorvol_core::record::VolumeRecord;
use mirrorvol_wire::{Credentials, Role, list_protocol_names};
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, pem::PemObject},
};
use serde_json::Value;

use crate::{
    clients::write_random_image,
    harness::{Disk, MIB, NODES, TIMEOUT, TestCluster, Topology, run_program, wait_until},
    inspection::list_tree,
};

const NBD_CLIENT: &str = "nbd-client/backup";

fn start_cluster(options: &[&str]) -> TestCluster {
    let cluster = TestCluster::start_with_options(Topology::default(), options);
    let tree = cluster.get_credentials_dir("");
    cluster.run(&[
        "credentials",
        "issue",
        "--dir",
        tree.to_str().unwrap(),
        "--nbd-client",
        "backup",
    ]);
    cluster.create_volume("vm", MIB);
    cluster
}

/// Returns another cluster's operator credentials, which trust the servers of `cluster`.
fn create_foreign_operator(cluster: &TestCluster) -> PathBuf {
    let tree = cluster.get_scratch_path("foreign");
    cluster.run(&["credentials", "create", "--dir", &tree]);
    let directory = Path::new(&tree).join("operator/admin");
    let authority = cluster.get_credentials_dir("operator/admin/ca-cert.pem");
    fs::copy(authority, directory.join("ca-cert.pem")).unwrap();
    directory
}

pub fn load_tls_config(directory: &Path) -> ClientConfig {
    Credentials::load(directory).unwrap().build_client_config()
}

fn build_config_without_certificate(cluster: &TestCluster) -> ClientConfig {
    let authority = cluster.get_credentials_dir("operator/admin/ca-cert.pem");
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(authority).unwrap()).unwrap();
    let provider =
        load_tls_config(&cluster.get_credentials_dir(NBD_CLIENT)).crypto_provider().clone();
    let builder =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    builder.unwrap().with_root_certificates(roots).with_no_client_auth()
}

/// Sends `request` to `process`, over TLS if there is a `config`, and returns everything that
/// arrives before the server ends the connection.
pub fn exchange_bytes(
    cluster: &TestCluster,
    process: &str,
    config: Option<ClientConfig>,
    request: &[u8],
) -> String {
    fn exchange_on_stream(mut stream: impl Read + Write, request: &[u8]) -> String {
        let mut response = Vec::new();
        // A refusal can appear as a failure of either call.
        let result = stream.write_all(request).and_then(|()| stream.read_to_end(&mut response));
        let is_timeout = result.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock);
        assert!(!is_timeout, "the server kept the connection open");
        String::from_utf8_lossy(&response).into_owned()
    }

    let socket = TcpStream::connect(cluster.read_manifest_field(process, "address")).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let Some(mut config) = config else { return exchange_on_stream(socket, request) };
    let role: Role = cluster.get_process(process).role.parse().unwrap();
    if role == Role::Node {
        config.alpn_protocols = list_protocol_names();
    }
    let connection = ClientConnection::new(Arc::new(config), role.get_server_name()).unwrap();
    exchange_on_stream(StreamOwned::new(connection, socket), request)
}

#[test]
fn etcd_requires_a_certificate_of_a_daemon_or_an_operator() {
    let cluster = start_cluster(&[]);
    let is_served = |config| {
        exchange_bytes(&cluster, "etcd-0", config, b"GET /version HTTP/1.0\r\n\r\n")
            .contains("etcdserver")
    };
    for (subject, expected) in
        [("operator/admin", true), ("node/node-0-0", true), (NBD_CLIENT, false)]
    {
        let config = load_tls_config(&cluster.get_credentials_dir(subject));
        assert_eq!(is_served(Some(config)), expected, "{subject}");
    }
    assert!(!is_served(Some(load_tls_config(&create_foreign_operator(&cluster)))));
    assert!(!is_served(Some(build_config_without_certificate(&cluster))));
    assert!(!is_served(None));
}

#[test]
fn node_refuses_other_roles_and_clusters() {
    let cluster = start_cluster(&[]);
    let load_subject = |subject| load_tls_config(&cluster.get_credentials_dir(subject));
    // The `Owner` request of docs/internals/wire-format.md, which only gateways and controllers may send.
    let request = b"\x17\0\0\0\x81\xa5Owner\x93\x07\x92\0\0\x81\xa7Confirm\x91\x03";
    let cases = [
        (load_subject("operator/admin"), "operator admin"),
        (load_subject(NBD_CLIENT), "nbd-client backup"),
        (load_subject("node/node-1-0"), "node node-1-0 of cluster"),
        (load_tls_config(&create_foreign_operator(&cluster)), "invalid peer certificate"),
        (build_config_without_certificate(&cluster), "no certificates"),
    ];
    for (config, expected) in cases {
        assert_eq!(exchange_bytes(&cluster, NODES[0], Some(config), request), "");
        cluster.wait_for_log(NODES[0], expected);
    }
}

#[test]
fn daemon_refuses_to_start_with_the_credentials_of_another() {
    let cluster = start_cluster(&[]);
    let cases = [
        (NODES[0], "node/node-1-0"),
        ("gateway-0", "node/node-0-0"),
        ("controller-0", "gateway/gateway-0"),
    ];
    for (process, subject) in cases {
        cluster.stop(&[process]);
        let (config, directory) = (
            cluster.read_manifest_field(process, "config_file"),
            cluster.get_credentials_dir(subject),
        );
        let role = &cluster.get_process(process).role;
        let arguments =
            ["serve", role, "--config", &config, "--credentials-dir", directory.to_str().unwrap()];
        cluster.assert_refused(&arguments, &format!("not of {role} {process}"));
    }
}

#[test]
fn every_api_route_requires_the_operator_token() {
    let cluster = start_cluster(&[]);
    let call_route = |method: &str, path: &str, token: &str| {
        let request = format!("{method} {path} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n");
        exchange_bytes(&cluster, "controller-0", None, request.as_bytes())
    };
    let read_token = |directory: PathBuf| fs::read_to_string(directory.join("api-token"));
    let foreign_token = read_token(create_foreign_operator(&cluster)).unwrap();
    assert!(call_route("GET", "/", "").starts_with("HTTP/1.0 200"));
    let response = call_route("GET", "/openapi.json", "");
    let description: Value =
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    let paths = description["paths"].as_object().unwrap();
    assert!(paths.contains_key("/v1/volumes/{volume}"), "{description}");
    for (path, operations) in paths {
        let path = path
            .replace("{volume}", "vm")
            .replace("{node}", NODES[0])
            .replace("{target}", "rack-0");
        for method in operations.as_object().unwrap().keys() {
            for token in ["", foreign_token.trim()] {
                let response = call_route(&method.to_uppercase(), &path, token);
                assert!(response.starts_with("HTTP/1.0 401"), "{method} {path}: {response}");
            }
        }
    }
    let token = read_token(cluster.get_credentials_dir("operator/admin")).unwrap();
    assert!(call_route("GET", "/v1/volumes/vm", token.trim()).starts_with("HTTP/1.0 200"));
    for subject in ["node/node-0-0", "gateway/gateway-0", NBD_CLIENT] {
        assert!(read_token(cluster.get_credentials_dir(subject)).is_err(), "{subject} has a token");
    }
}

#[test]
fn nbd_beyond_loopback_requires_starttls_with_a_client_certificate() {
    let cluster = start_cluster(&["--set=gateway.nbd_address=0.0.0.0:0"]);
    let address = cluster.get_tcp_address("gateway-0");
    let option = format!("--certificate={}", NBD_CLIENT.split_once('/').unwrap().1);
    let export = cluster.create_tcp_attachment("vm", "gateway-0", &[&option]).1.export;
    let generation = cluster.get_status("vm").generation;
    let build_uri = |directory: &Path| {
        format!("nbds://{address}/{export}?tls-certificates={}", directory.display())
    };
    let cases = [
        (format!("nbd://{address}/{export}"), "TLS"),
        (build_uri(&cluster.get_credentials_dir("node/node-0-0")), "nbd-client or operator"),
        (build_uri(&create_foreign_operator(&cluster)), "connection failed"),
    ];
    for (uri, expected) in cases {
        let result = Disk::block_on(Client::connect(&uri.parse().unwrap(), Duration::ZERO));
        let error = result.err().unwrap_or_else(|| panic!("{uri} was served"));
        assert!(error.to_string().contains(expected), "{uri}: {error}");
    }
    let directory = cluster.get_credentials_dir(NBD_CLIENT);
    let authority_only = PathBuf::from(cluster.get_scratch_path("authority-only"));
    fs::create_dir(&authority_only).unwrap();
    fs::copy(directory.join("ca-cert.pem"), authority_only.join("ca-cert.pem")).unwrap();
    let output = std::process::Command::new("nbdinfo").arg(build_uri(&authority_only)).output();
    assert!(!output.unwrap().status.success());
    cluster.wait_for_log("gateway-0", "no certificates");
    let mut socket = TcpStream::connect(address).unwrap();
    let flags_without_fixed_newstyle = 0u32;
    socket.write_all(&flags_without_fixed_newstyle.to_be_bytes()).unwrap();
    cluster.wait_for_log("gateway-0", "did not use STARTTLS");
    assert_eq!(
        cluster.get_status("vm").generation,
        generation,
        "a refused client attached the volume"
    );

    let [image, copy] = ["image.raw", "copy.raw"].map(|name| cluster.get_scratch_path(name));
    write_random_image(&image, MIB);
    run_program("nbdcopy", &[&image, &build_uri(&directory)]);
    // The NBD specification requires TLS 1.2. The other clients choose 1.3.
    let object = format!(
        "tls-creds-x509,id=tls,endpoint=client,dir={},priority=NORMAL:-VERS-ALL:+VERS-TLS1.2",
        directory.display()
    );
    let export =
        format!("driver=nbd,host=127.0.0.1,port={},export={export},tls-creds=tls", address.port());
    let file = format!("driver=file,filename={image}");
    run_program("qemu-img", &["compare", "--object", &object, "--image-opts", &export, &file]);
    cluster.run(&["volume", "detach", "vm"]);
    let export =
        ["volume", "export", "vm", "--output", &copy, "--overwrite", "--gateway=gateway-0"];
    for options in [&[][..], &["--gateway-uri", &format!("nbds://{address}")]] {
        cluster.run(&[&export, options].concat());
        assert!(fs::read(&image).unwrap() == fs::read(&copy).unwrap());
    }
}

#[test]
#[should_panic(expected = "a node's certificate changed a volume's record")]
fn node_certificate_cannot_change_a_volume() {
    let cluster = start_cluster(&[]);
    let credentials = Credentials::load(&cluster.get_credentials_dir("node/node-0-0")).unwrap();
    let endpoints = [format!("https://{}", cluster.read_manifest_field("etcd-0", "address"))];
    let result = Disk::block_on(async {
        let client = mirrorvol_metadata::Client::new(&endpoints, &credentials)?;
        let change = |record: &mut VolumeRecord| {
            record.specification.min_write_replicas = 1;
            Ok::<(), mirrorvol_metadata::Error>(())
        };
        client.update_record(&"vm".parse().unwrap(), change).await
    });
    assert!(result.is_err(), "a node's certificate changed a volume's record");
}

#[test]
fn client_certificate_does_not_open_every_volume() {
    let cluster = start_cluster(&["--set=gateway.nbd_address=0.0.0.0:0"]);
    let (address, directory) =
        (cluster.get_tcp_address("gateway-0"), cluster.get_credentials_dir(NBD_CLIENT));
    let (_, foreign_uri) =
        cluster.create_tcp_attachment("vm", "gateway-0", &["--certificate=other"]);
    for export in ["vm", "vm/client", &foreign_uri.export] {
        let uri = format!("nbds://{address}/{export}?tls-certificates={}", directory.display());
        let is_open =
            Disk::block_on(Client::connect(&uri.parse().unwrap(), Duration::ZERO)).is_ok();
        assert!(!is_open, "a client certificate opened {export}, which was never granted to it");
    }
}

#[test]
fn client_refuses_a_revoked_controller() {
    let cluster = start_cluster(&[]);
    cluster
        .run_credentials_command(&["revoke", "controller/controller-0", "--yes", "--force"])
        .unwrap();
    cluster.stop(&["controller"]);
    cluster.edit_config("controller", |config| {
        drop(config.insert("loopback_https".into(), true.into()))
    });
    cluster.start_processes(&["controller"]);
    let config = load_tls_config(&cluster.get_credentials_dir("operator/admin"));
    let send_request = || {
        exchange_bytes(&cluster, "controller-0", Some(config.clone()), b"GET / HTTP/1.0\r\n\r\n")
    };
    assert!(send_request().is_empty(), "a client sent its request to a revoked controller");
    cluster.run_credentials_command(&["renew", "controller/controller-0"]).unwrap();
    wait_until("the client accepts the renewed certificate", || {
        send_request().starts_with("HTTP/").then_some(()).ok_or(())
    });
}

#[test]
fn sockets_keys_and_images_are_not_world_accessible() {
    let cluster = start_cluster(&[]);
    cluster.attach("vm").write(0..MIB);
    let image_path = cluster.get_image_path("vm", NODES[0]);
    cluster.stop(&["node"]);
    let mut paths = list_tree(&cluster.get_credentials_dir(""));
    paths.extend(NODES.iter().flat_map(|node| list_tree(cluster.get_process(node).get_data_dir())));
    paths.extend(cluster.get_process("gateway-0").nbd_socket.clone());
    assert!(paths.contains(&image_path) && paths.iter().any(|path| path.ends_with("ca-key.pem")));
    for path in paths {
        assert_eq!(path.metadata().unwrap().mode() & 0o007, 0, "{path:?}");
    }
}
