//! The Grafana dashboard's queries, in a Prometheus that scrapes a local cluster.

use std::{
    fs::{self, File},
    process::{Child, Command},
};

use regex::Regex;
use serde_json::{Value, json};

use crate::harness::{MIB, TestCluster, Topology, wait_until};

const DASHBOARD: &str = include_str!("../../../../packaging/grafana/dashboard.json");
const PACKAGED_CONFIG: &str = include_str!("../../../../packaging/prometheus/prometheus.yml");

/// Dropping it kills the process.
struct Prometheus {
    process: Child,
    address: String,
}

impl Prometheus {
    fn start(cluster: &TestCluster) -> Self {
        let jobs = ["node", "controller", "gateway", "etcd"].map(|role| {
            let job_name = format!("mirrorvol-{role}");
            assert!(PACKAGED_CONFIG.contains(&format!("job_name: {job_name}\n")), "{job_name}");
            let targets = Vec::from_iter(cluster.select_processes(role).iter().map(|process| {
                let url = cluster.read_manifest_field(&process.name, "metrics_url");
                url.trim_start_matches("http://").trim_end_matches("/metrics").to_owned()
            }));
            json!({"job_name": job_name, "static_configs": [{"targets": targets}]})
        });
        let config = json!({"global": {"scrape_interval": "1s"}, "scrape_configs": jobs});
        let [config_path, data_path, log_path] = ["prometheus.yml", "prometheus", "prometheus.log"]
            .map(|name| cluster.get_scratch_path(name));
        fs::write(&config_path, config.to_string()).unwrap();
        let process = Command::new("prometheus")
            .args(["--config.file", &config_path, "--storage.tsdb.path", &data_path])
            .arg("--web.listen-address=127.0.0.1:0")
            .stderr(File::create(&log_path).unwrap())
            .spawn()
            .expect("cannot run prometheus; run scripts/setup");
        let mut prometheus = Self { process, address: String::new() };
        let pattern = Regex::new(r#""Listening on".* address=(127\.0\.0\.1:[1-9]\d*)\s"#).unwrap();
        prometheus.address = wait_until("Prometheus listens", || {
            let log = fs::read_to_string(&log_path).unwrap();
            pattern.captures(&log).map(|captures| captures[1].to_owned()).ok_or(log.clone())
        });
        prometheus
    }

    /// Returns whether `query` has at least one series, and only finite values.
    fn has_data(&self, query: &str) -> bool {
        let request = ureq::get(format!("http://{}/api/v1/query", self.address))
            .query("query", query.replace("$__rate_interval", "1m"));
        let Ok(mut response) = request.config().proxy(None).build().call() else { return false };
        let body: Value = serde_json::from_reader(response.body_mut().as_reader()).unwrap();
        let series = body["data"]["result"].as_array().unwrap();
        let parse_value = |it: &Value| it["value"][1].as_str().unwrap().parse::<f64>().unwrap();
        !series.is_empty() && series.iter().map(parse_value).all(f64::is_finite)
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

#[test]
fn every_query_of_the_dashboard_returns_data() {
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let targets =
        panels.filter(|it| it["type"] != "row").flat_map(|it| it["targets"].as_array().unwrap());
    let mut queries = Vec::from_iter(targets.map(|target| target["expr"].as_str().unwrap()));
    assert!(!queries.is_empty());

    let cluster = TestCluster::start(Topology::default());
    let prometheus = Prometheus::start(&cluster);
    cluster.create_volume("vm", MIB);
    let disk = cluster.attach("vm");
    wait_until("every query has returned data", || {
        disk.write(0..MIB);
        queries.retain(|query| !prometheus.has_data(query));
        queries.is_empty().then_some(()).ok_or(queries.clone())
    });
    assert!(!prometheus.has_data("sum(mirrorvol_absent_metric)"));
}
