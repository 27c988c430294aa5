//! The names on which operators' scripts depend, checked as text and not through the API's types.

use std::{fs, path::Path};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{MIB, NODES, ReplicaState, TestCluster, Topology, VolumeState, wait_until};

#[test]
fn manifest_status_and_metrics_keep_their_names() {
    let cluster = TestCluster::start(Topology::default());
    let fields: [(_, &[_]); 4] = [
        ("node-0-0", &["data_dir"]),
        ("gateway-0", &["nbd_socket"]),
        ("controller-0", &[]),
        ("etcd-0", &["data_dir"]),
    ];
    for (process, own_fields) in fields {
        assert!(process.starts_with(&cluster.read_manifest_field(process, "role")));
        for field in ["pid_file", "log_file"].iter().chain(own_fields) {
            let path = cluster.read_manifest_field(process, field);
            assert!(path.starts_with('/') && Path::new(&path).exists(), "{field} is {path}");
        }
    }
    assert_eq!(cluster.read_manifest_field("node-1-0", "rack"), "rack-1");
    assert!(cluster.read_manifest_field("controller-0", "url").starts_with("http://127.0.0.1:"));
    assert!(cluster.get_process("gateway-0").scrape_metrics().unwrap().contains("mirrorvol_"));
    let metrics = cluster.get_process(NODES[0]).scrape_metrics().unwrap();
    for name in ["resync_received_bytes_total", "bitmap_audit_mismatch_total"] {
        assert!(metrics.lines().any(|line| line == format!("mirrorvol_{name} 0")), "{metrics}");
    }

    cluster.run(&["volume", "create", "vm-17", "--size", "1G", "--min-write-replicas", "3"]);
    let query_json = |arguments: &[&str]| cluster.query_json::<Value>(arguments).unwrap();
    let status = query_json(&["volume", "status", "vm-17"]);
    let actual = ["name", "size_bytes", "state", "owner", "generation"].map(|key| status.get(key));
    assert_eq!(json!(actual), json!(["vm-17", 1 << 30, "healthy", null, 1]));
    assert_eq!(query_json(&["volume", "list"]), json!([status]));
    for replica in status["replicas"].as_array().unwrap() {
        let node = cluster.get_process(replica["node"].as_str().unwrap());
        assert_eq!(json!([replica["rack"], replica["state"]]), json!([node.rack, "in_sync"]));
        assert!(
            Path::new(replica["image_path"].as_str().unwrap()).starts_with(node.get_data_dir())
        );
    }
    for query in [&["volume", "lineage", "vm-17"][..], &["node", "list"], &["cluster", "status"]] {
        assert!(!query_json(query).is_null() && !cluster.run(query).is_empty(), "{query:?}");
    }

    let disk = cluster.attach("vm-17");
    disk.write(0..MIB);
    assert_eq!(query_json(&["volume", "status", "vm-17"])["owner"], "gateway-0");
    cluster.run_local_command("kill", &["rack-1"]).unwrap();
    cluster.wait_for_replica_state("vm-17", "node-1-0", ReplicaState::Offline);
    let text = cluster.run(&["volume", "status", "vm-17", "--json"]);
    assert!(text.contains("\"read_only\"") && text.contains("\"offline\""), "{text}");
}

#[test]
fn summary_of_local_up_suffices_to_sign_in() {
    let cluster = TestCluster::start(Topology::default());
    let summary = cluster.run(&["local", "up", "--dir", cluster.get_directory().to_str().unwrap()]);
    let find_value = |label: &str| {
        let value = summary.lines().find_map(|line| line.trim().strip_prefix(label));
        value.unwrap_or_else(|| panic!("{label:?} is not in {summary}")).trim()
    };
    let token_path = find_value("Sign-in token:").strip_prefix("cat ").unwrap();
    let token = fs::read_to_string(token_path).unwrap();
    let request = ureq::get(format!("{}/v1/cluster", find_value("Web page:")))
        .header("Authorization", format!("Bearer {}", token.trim()))
        .config()
        .proxy(None)
        .build();
    assert_eq!(request.call().unwrap().status(), 200);
}

#[test]
fn processes_start_after_an_external_sigkill_while_etcd_is_down() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    cluster.attach("vm").write(0..MIB);
    for process in cluster.get_processes() {
        process.send_signal(Signal::KILL).unwrap();
    }
    let names = ["rack-0", "rack-1", "rack-2", "gateway-0", "controller-0"];
    cluster.run_local_command("start", &names).unwrap();
    for process in cluster.get_processes().iter().filter(|process| process.role != "etcd") {
        wait_until("the process serves metrics", || process.scrape_metrics());
    }
    cluster.run_local_command("start", &["etcd-0"]).unwrap();
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.attach("vm").verify_writes();
}
