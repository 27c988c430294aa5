//! Daemons and commands beside those of another release, which their registrations and replies imitate.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    thread,
};

use mirrorvol_api::ClusterStatus;
use mirrorvol_metadata::Error;

use super::{build_content, replace_cluster_state, store_value};
use crate::{
    harness::{
        BINARY, Disk, MIB, NODES, TestCluster, Topology, run_program,
        scenario::{assert_contains, assert_same_content},
        wait_until,
    },
    inspection::list_tree,
};

pub const FORMAT_KEY: &str = "/mirrorvol/format";
const OLD_KEY: &str = "/mirrorvol/entries/live-controllers/c1";
/// The registration of the controller `c1`, without a header.
const OLD_FIELDS: &[u8] = b"\x83\xa4name\xa2c1\xabincarnation\x0f\xa3url\xa0";

fn register_old_controller(cluster: &TestCluster, format: u8) {
    let header = vec![format; if format == 1 { 1 } else { 17 }];
    store_value(cluster, OLD_KEY, &[&header, OLD_FIELDS].concat());
}

/// Returns the output of `etcdctl get --write-out json`.
pub fn read_key(cluster: &TestCluster, key: &str) -> serde_json::Value {
    serde_json::from_str(&cluster.run_etcdctl("etcd-0", &["get", "-w", "json", key])).unwrap()
}

fn read_node_files(cluster: &TestCluster) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = NODES.iter().flat_map(|node| list_tree(cluster.get_process(node).get_data_dir()));
    // The sparse files of a volume with snapshots are too long to read.
    let is_readable = |path: &PathBuf| path.is_file() && path.metadata().unwrap().len() < 1 << 30;
    paths.filter(is_readable).map(|it| (it.clone(), fs::read(it).unwrap())).collect()
}

pub fn wait_for_log(cluster: &TestCluster, process: &str, expected: &str) {
    wait_until(&format!("{process} logs {expected:?}"), || {
        let log = fs::read_to_string(&cluster.get_process(process).log_file).unwrap();
        log.contains(expected).then_some(()).ok_or(log)
    });
}

#[test]
fn no_format_changes_while_an_older_daemon_is_registered() {
    let cluster = TestCluster::start(Topology::default());
    replace_cluster_state(&cluster, "0.1.0.tar.gz");
    register_old_controller(&cluster, 1);
    let read_revision = || read_key(&cluster, FORMAT_KEY)["header"]["revision"].as_i64().unwrap();
    let (expected_revision, expected_files) = (read_revision(), read_node_files(&cluster));

    cluster.start_processes(&["node", "gateway", "controller"]);
    let expected_error = "waiting for the daemons of an older release to stop: controller/c1";
    for process in NODES.into_iter().chain(["gateway-0", "controller-0"]) {
        wait_for_log(&cluster, process, expected_error);
    }
    assert_contains(&cluster.run_failing(&["volume", "scrub", "vm"]), expected_error);
    assert!(cluster.try_attach("gateway-0", "vm").is_err());
    cluster.stop(&[NODES[0]]);
    assert_eq!(read_revision(), expected_revision, "a daemon wrote to etcd");
    assert!(read_node_files(&cluster) == expected_files, "a node changed its data_dir");

    cluster.run_etcdctl("etcd-0", &["del", OLD_KEY]);
    cluster.start_processes(&[NODES[0]]);
    let disk = wait_until("the volume attaches", || cluster.try_attach("gateway-0", "vm"));
    assert_same_content(&disk.read_range(0..4 * MIB), &build_content(&[(1, 0, 64), (2, 2048, 64)]));
    let status: ClusterStatus = wait_until("five daemons are registered", || {
        let status: ClusterStatus = cluster.query_json(&["cluster", "status"]).unwrap();
        let daemon_counts: Vec<_> = status.versions.iter().map(|it| it.daemons.len()).collect();
        (daemon_counts == [5]).then_some(status).ok_or(daemon_counts)
    });
    assert_eq!(status.versions[0].release, env!("CARGO_PKG_VERSION"));
    let version = concat!(env!("CARGO_PKG_VERSION"), " (formats 5 to ");
    assert_contains(&cluster.run(&["cluster", "status"]), version);
    assert_contains(&run_program(BINARY, &["--version"]), version);

    // Only the first start of a node needs etcd.
    cluster.kill(&["etcd", NODES[1]]);
    fs::write(&cluster.get_process(NODES[1]).log_file, "").unwrap();
    cluster.start_processes(&[NODES[1]]);
    wait_for_log(&cluster, NODES[1], "node started");
}

#[test]
fn directory_of_format_2_changes_only_after_the_older_daemons_stop() {
    let cluster = TestCluster::start(Topology::default());
    replace_cluster_state(&cluster, "format-2.tar.gz");
    register_old_controller(&cluster, 2);
    // An older release refuses the directory if one of these headers has a later version.
    let read_versions = |node| {
        let data_dir = cluster.get_process(node).get_data_dir();
        let read_version = |slot| {
            let bytes = fs::read(data_dir.join(format!("mirrorvol.checkpoint-{slot}"))).unwrap();
            u32::from_le_bytes(bytes[24..28].try_into().unwrap())
        };
        read_version(0).max(read_version(1))
    };
    let expected_files = read_node_files(&cluster);
    assert_eq!(NODES.map(read_versions), [2; 3]);
    NODES.iter().for_each(|node| fs::write(&cluster.get_process(node).log_file, "").unwrap());

    cluster.start_processes(&["node"]);
    NODES.iter().for_each(|node| wait_for_log(&cluster, node, "release to stop: controller/c1"));
    assert!(read_node_files(&cluster) == expected_files, "a node changed its data_dir");

    cluster.run_etcdctl("etcd-0", &["del", OLD_KEY]);
    NODES.iter().for_each(|node| wait_for_log(&cluster, node, "node started"));
    cluster.stop(&["node"]);
    assert_eq!(NODES.map(read_versions), [4; 3]);
}

#[test]
fn raise_alone_converts_the_values_that_older_daemons_read_first() {
    let cluster = TestCluster::start(Topology::default());
    replace_cluster_state(&cluster, "format-2.tar.gz");
    Disk::block_on(cluster.connect_etcd().confirm_format()).unwrap();
    for key in ["/mirrorvol/cluster", "/mirrorvol/revocations"] {
        let value = cluster.run_etcdctl("etcd-0", &["get", "--hex", "--print-value-only", key]);
        assert!(value.starts_with(r"\x05"), "{key} is {value}");
    }
}

#[test]
fn older_daemon_that_registers_at_any_step_before_the_raise_prevents_it() {
    let cluster = Arc::new(TestCluster::start(Topology::default()));
    cluster.stop(&["gateway", "controller", "node"]);
    let mut refusal_count = 0;
    for step in 0.. {
        cluster.run_etcdctl("etcd-0", &["del", FORMAT_KEY]);
        cluster.run_etcdctl("etcd-0", &["del", OLD_KEY]);
        let (reply_count, is_registered) = (AtomicUsize::new(0), Arc::new(AtomicBool::new(false)));
        let (weak_cluster, flag) = (Arc::downgrade(&cluster), is_registered.clone());
        let (sender, receiver) = mpsc::channel();
        let endpoint = cluster.start_etcd_proxy(move || {
            if reply_count.fetch_add(1, SeqCst) == step && !flag.swap(true, SeqCst) {
                register_old_controller(&weak_cluster.upgrade().unwrap(), 2);
                sender.send(()).unwrap();
            }
            true
        });
        let result = Disk::block_on(cluster.connect_endpoints(&[endpoint]).confirm_format());
        if !is_registered.swap(true, SeqCst) {
            result.unwrap();
            break;
        }
        receiver.recv().unwrap();
        let [format_revision, old_revision] = [FORMAT_KEY, OLD_KEY]
            .map(|key| read_key(&cluster, key)["kvs"][0]["mod_revision"].as_i64());
        assert!(format_revision < old_revision, "step={step}: {result:?}");
        refusal_count += usize::from(matches!(result, Err(Error::OlderDaemons(_))));
    }
    assert!(refusal_count > 0);
}

#[test]
fn older_controller_that_registers_after_the_raise_is_reported_and_not_elected() {
    let cluster = TestCluster::start(Topology::default());
    cluster.stop(&["controller"]);
    register_old_controller(&cluster, 2);
    cluster.start_processes(&["controller"]);
    cluster.wait_for_metric("controller-0", "mirrorvol_controller_elected", 1);
    assert_contains(
        &cluster.run(&["cluster", "status"]),
        "0.1.0 (formats 2 to 2) cannot work in this cluster. Upgrade controller/c1.",
    );
}

#[test]
fn cluster_of_a_later_format_is_refused() {
    let cluster = TestCluster::start(Topology::default());
    store_value(&cluster, FORMAT_KEY, b"8");
    let error = Disk::block_on(cluster.connect_etcd().get_revision()).unwrap_err();
    assert_contains(&error.to_string(), "the cluster has format 8");
}

#[test]
fn command_sends_no_change_to_a_controller_of_another_version() {
    let cluster = TestCluster::start(Topology::default());
    let path = cluster.get_directory().join("cluster.json");
    let mut file: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let current_url = file["controller_urls"][0].clone();
    for (header, expected) in
        [("", "is older than 0.2"), ("mirrorvol-version: 0.9.1\r\n", "is mirrorvol 0.9.1")]
    {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = serde_json::Value::from(format!("http://{}", listener.local_addr().unwrap()));
        let (sender, request_lines) = mpsc::channel();
        thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
                sender.send(lines.next().unwrap_or_default()).ok();
                lines.find(String::is_empty);
                write!(stream, "HTTP/1.1 200 OK\r\n{header}connection: close\r\n\r\n{{}}").ok();
            }
        });
        file["controller_urls"] = vec![url.clone()].into();
        fs::write(&path, file.to_string()).unwrap();
        assert_contains(&cluster.run_failing(&["cluster", "status"]), expected);
        assert_contains(&cluster.run_failing(&["node", "drain", NODES[0]]), expected);

        file["controller_urls"] = vec![url, current_url.clone()].into();
        fs::write(&path, file.to_string()).unwrap();
        cluster.run(&["node", "maintenance", "end", NODES[0]]);
        let lines: Vec<_> = request_lines.try_iter().collect();
        assert!(lines.len() >= 2 && lines.iter().all(|it| !it.starts_with('P')), "{lines:?}");
    }
}

#[test]
fn local_up_waits_until_the_registration_of_a_crashed_older_daemon_expires() {
    let cluster = TestCluster::start(Topology::default());
    replace_cluster_state(&cluster, "format-2.tar.gz");
    register_old_controller(&cluster, 2);
    let grant = cluster.run_etcdctl("etcd-0", &["lease", "grant", "7"]);
    let lease = format!("--lease={}", grant.split(' ').nth(1).unwrap());
    cluster.run_etcdctl("etcd-0", &["put", OLD_KEY, "--ignore-value", &lease]);
    cluster.kill(&["etcd"]);
    run_program(BINARY, &["local", "up", "--dir", cluster.get_directory().to_str().unwrap()]);
    assert_contains(&cluster.run(&["volume", "list"]), "vm");
}
