//! Per-volume load, paged lists, and limits at creation.

use mirrorvol_api::VolumeLoad;
use serde_json::{Value, json};

use crate::harness::{MIB, TestCluster, Topology, scenario::assert_contains, wait_until};

#[test]
fn top_and_the_metrics_name_the_busiest_volumes_of_all_gateways() {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    cluster.create_volumes(&["idle", "large-reads", "small-writes"], MIB).unwrap();
    let [_idle, writer] = ["idle", "small-writes"].map(|volume| cluster.attach(volume));
    let reader = wait_until("it is attached", || cluster.try_attach("gateway-1", "large-reads"));
    let query_top = |order| {
        writer.write_blocks(0..64);
        reader.verify_range(0..MIB);
        cluster.query_json::<Vec<VolumeLoad>>(&["volume", "top", "--sort", order]).unwrap()
    };
    for (order, expected) in [("requests", "small-writes"), ("bytes", "large-reads")] {
        let mut loads = wait_until(&format!("{expected} is first"), || match query_top(order) {
            loads if loads.len() == 2 && loads[0].name.as_str() == expected => Ok(loads),
            loads => Err(loads),
        });
        loads.sort_by_key(|load| load.gateway.clone());
        let (write, read) = (loads[0].write, loads[1].read);
        assert_eq!(write.bytes_per_second.div_ceil(4096), write.requests_per_second);
        assert!(write.p99_latency_micros > 0 && read.mean_latency_micros > 0, "{loads:#?}");
        assert_eq!([loads[0].read, loads[1].write], [Default::default(); 2]);
    }
    wait_until("the metrics show only the active volume", || {
        writer.write_blocks([0]);
        let metrics = cluster.get_process("gateway-0").scrape_metrics().unwrap();
        assert!(!metrics.contains("\"idle\""), "{metrics}");
        let series = r#"mirrorvol_volume_bytes_total{volume="small-writes",operation="write"}"#;
        if metrics.contains(series) { Ok(()) } else { Err(metrics) }
    });
    wait_until("no volume is active", || match cluster.run(&["volume", "top"]) {
        text if text.contains("No volume") => Ok(()),
        text => {
            assert_contains(&text, "WRITE P99");
            Err(text)
        }
    });
}

fn fetch_names(cluster: &TestCluster, path: &str) -> Vec<String> {
    let token = std::fs::read_to_string(cluster.get_credentials_dir("operator/admin/api-token"));
    let request = ureq::get(cluster.read_manifest_field("controller-0", "url") + path)
        .header("Authorization", format!("Bearer {}", token.unwrap().trim()));
    let mut response = request.config().proxy(None).build().call().unwrap();
    list_names(serde_json::from_reader(response.body_mut().as_reader()).unwrap())
}

fn list_names(items: Vec<Value>) -> Vec<String> {
    items.iter().map(|item| item["name"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn lists_are_whole_unless_a_page_is_requested() {
    let cluster = TestCluster::start(Topology::default());
    // The CLI requests 250 volumes at a time.
    let names: Vec<_> = (0..251).map(|index| format!("vm-{index:03}")).collect();
    cluster.create_volumes(&names, MIB).unwrap();
    assert_eq!(fetch_names(&cluster, "/v1/volumes"), names);
    assert_eq!(list_names(cluster.query_json(&["volume", "list"]).unwrap()), names);

    cluster.run(&["volume", "delete", "vm-001", "--yes"]);
    assert_eq!(fetch_names(&cluster, "/v1/volumes?after=vm-001&limit=2"), names[2..4]);
    assert_eq!(fetch_names(&cluster, "/v1/volumes?after=vm-249&limit=2"), names[250..]);
    assert_eq!(fetch_names(&cluster, "/v1/nodes").len(), 3);
    assert_eq!(fetch_names(&cluster, "/v1/nodes?after=node-0-0&limit=1"), ["node-1-0"]);
}

#[test]
fn limits_apply_from_the_creation() {
    let cluster = TestCluster::start(Topology::default());
    cluster.assert_refused(&["volume", "create", "vm", "--size=1M", "--iops=0"], "positive limit");
    let arguments = [
        "volume",
        "create",
        "vm",
        "--size=1M",
        "--skip-existing",
        "--iops=500",
        "--bandwidth=2MiB",
    ];
    cluster.run(&arguments);
    let limits: Value = cluster.query_json(&["volume", "limits", "vm"]).unwrap();
    assert_eq!(limits, json!({"requests_per_second": 500, "bytes_per_second": 2 * MIB}));
    cluster.run(&arguments);
    cluster.assert_refused(&arguments[..6], "already exists");
}
