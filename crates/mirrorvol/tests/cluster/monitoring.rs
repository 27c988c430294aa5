//! Metrics, health endpoints, the OpenAPI document and the event history.

use std::collections::BTreeSet;

use regex::Regex;
use serde_json::Value;

use crate::harness::{MIB, TestCluster, Topology, VolumeState, wait_until};

const ALERT_RULES: &str = include_str!("../../../../packaging/prometheus/alerts.yml");
const MONITORING_PAGE: &str = include_str!("../../../../docs/monitoring.md");
const METRICS_PAGE: &str = include_str!("../../../../docs/metrics.md");
const DAEMONS: [&str; 3] = ["node-0-0", "gateway-0", "controller-0"];

/// Returns the status code and the body.
fn fetch_url(url: &str) -> (u16, String) {
    let request = ureq::get(url).config().proxy(None).http_status_as_error(false).build();
    let mut response = request.call().unwrap();
    (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
}

#[test]
fn alert_rules_and_manual_name_only_exported_series() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    // A gateway exports the series of a volume only after a periodic sample has found it busy.
    let disk = cluster.attach("vm");
    let metrics = wait_until("the gateway has sampled the volume", || {
        disk.write(0..MIB);
        let metrics =
            DAEMONS.map(|name| cluster.get_process(name).scrape_metrics().unwrap()).concat();
        if metrics.contains("mirrorvol_volume_requests_total{") { Ok(metrics) } else { Err(()) }
    });
    let selector_pattern = Regex::new(r"(mirrorvol_\w+)(\{[^}]*\})?").unwrap();
    // Prometheus adds the label `job`.
    let label_pattern = Regex::new(r#"(state|operation)="\w+""#).unwrap();
    for text in [ALERT_RULES, METRICS_PAGE] {
        assert!(selector_pattern.is_match(text));
        for selector in selector_pattern.captures_iter(text) {
            let labels = selector.get(2).map_or("", |labels| labels.as_str());
            let is_match = |line: &str| {
                line.split([' ', '{']).next() == Some(&selector[1])
                    && label_pattern.find_iter(labels).all(|label| line.contains(label.as_str()))
            };
            assert!(metrics.lines().any(is_match), "no daemon exports {}", &selector[0]);
        }
    }
}

#[test]
fn monitoring_page_lists_every_alert() {
    let alert_pattern = Regex::new(r"alert: Mirrorvol(\w+)").unwrap();
    assert!(alert_pattern.is_match(ALERT_RULES));
    for alert in alert_pattern.captures_iter(ALERT_RULES) {
        let name = format!("`{}`", &alert[1]);
        assert!(MONITORING_PAGE.contains(&name), "docs/monitoring.md lacks {name}");
    }
}

#[test]
fn health_endpoints_follow_an_etcd_outage() {
    let cluster = TestCluster::start(Topology::default());
    let wait_for_statuses = |expected: [u16; 4]| {
        let urls = DAEMONS.map(|name| cluster.read_manifest_field(name, "metrics_url"));
        let mut urls = urls.map(|url| url.replace("/metrics", "/health")).to_vec();
        urls.push(cluster.read_manifest_field("controller-0", "url") + "/health");
        wait_until(&format!("the health statuses are {expected:?}"), || {
            let actual: Vec<_> = urls.iter().map(|url| fetch_url(url)).collect();
            actual.iter().map(|(status, _)| *status).eq(expected).then_some(()).ok_or(actual)
        });
    };
    wait_for_statuses([200; 4]);
    cluster.kill(&["etcd"]);
    wait_for_statuses([200, 503, 503, 503]);
    let controller = cluster.get_process("controller-0");
    assert_eq!(controller.read_metric("mirrorvol_metadata_available").unwrap(), 0);
    assert_eq!(controller.read_metric("mirrorvol_controller_elected").unwrap(), 0);
    let (_, metrics) = fetch_url(&cluster.read_manifest_field("controller-0", "metrics_url"));
    assert!(!metrics.contains("mirrorvol_nodes{"), "gauges of a stale view are exported");
    let gateway = cluster.get_process("gateway-0");
    assert_ne!(gateway.read_metric("mirrorvol_etcd_failed_calls_total").unwrap(), 0);
    cluster.start_processes(&["etcd"]);
    wait_for_statuses([200; 4]);
}

#[test]
fn openapi_document_resolves_its_references_and_describes_each_operation() {
    let cluster = TestCluster::start(Topology::default());
    let (_, text) =
        fetch_url(&(cluster.read_manifest_field("controller-0", "url") + "/openapi.json"));
    let document: Value = serde_json::from_str(&text).unwrap();
    assert!(document.pointer("/components/schemas/VolumeStatus").is_some());
    for reference in Regex::new(r##""\$ref":"#([^"]+)""##).unwrap().captures_iter(&text) {
        assert!(document.pointer(&reference[1]).is_some(), "{} is undefined", &reference[1]);
    }
    let mut operation_ids = BTreeSet::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for operation in operations.as_object().unwrap().values() {
            assert!(operation["summary"].is_string(), "{path} has no summary");
            assert!(operation_ids.insert(operation["operationId"].to_string()), "{operation}");
        }
    }
}

#[test]
fn event_history_explains_an_outage_and_outlasts_the_volume() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    let disk = cluster.attach("vm");
    disk.write(0..MIB);
    cluster.kill(&["rack-1"]);
    disk.write(0..MIB);
    cluster.start_processes(&["rack-1"]);
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.detach("vm", disk);
    cluster.run(&["volume", "delete", "vm", "--yes"]);
    let expected = "(?s)created.*ejected the replica on node-1-0.*finished the resync.*deleted";
    wait_until("the events are stored", || {
        let actual = cluster.run(&["volume", "events", "vm"]);
        Regex::new(expected).unwrap().is_match(&actual).then_some(()).ok_or(actual)
    });
}

/// Returns the controller's series that are positive, and that a critical rule compares with 0.
fn list_critical_series(cluster: &TestCluster) -> Vec<String> {
    let metrics = cluster.get_process("controller-0").scrape_metrics().unwrap();
    let rule_pattern = r"expr: max\((\S+)\) > 0\s+(for: \w+\s+)?labels: \{ severity: critical";
    let rules = Vec::from_iter(Regex::new(rule_pattern).unwrap().captures_iter(ALERT_RULES));
    let samples = metrics.lines().filter_map(|line| line.rsplit_once(' '));
    samples
        .filter(|&(series, value)| value != "0" && rules.iter().any(|rule| &rule[1] == series))
        .map(|(series, _)| series.to_owned())
        .collect()
}

fn wait_for_critical_series(cluster: &TestCluster, expected: Option<&str>) {
    wait_until(&format!("a critical alert has the series {expected:?}"), || {
        let actual = list_critical_series(cluster);
        let is_expected = expected.map_or(actual.is_empty(), |it| actual.contains(&it.into()));
        is_expected.then_some(()).ok_or(actual)
    });
}

#[test]
fn dead_gateway_with_a_guest_raises_a_critical_alert() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    wait_until("the socket serves", || cluster.try_attach_uri(&uri, "vm")).write(0..MIB);
    cluster.kill(&["gateway-0"]);
    wait_for_critical_series(&cluster, Some("mirrorvol_down_gateways_with_attachments"));
    cluster.run(&["gateway", "evacuate", "gateway-0", "--yes"]);
    wait_for_critical_series(&cluster, None);
}

#[test]
fn stalled_request_raises_a_critical_alert() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    let disk = cluster.attach("vm");
    disk.write(0..MIB);
    cluster.pause(&["node"]);
    std::thread::scope(|scope| {
        scope.spawn(|| disk.write(0..MIB));
        wait_for_critical_series(&cluster, Some("mirrorvol_stalled_volumes"));
        cluster.resume(&["node"]);
    });
    wait_for_critical_series(&cluster, None);
}
