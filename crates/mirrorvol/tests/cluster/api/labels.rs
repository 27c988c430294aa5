//! Labels and the other settings that the replicas store.

use mirrorvol_api::VolumeStatus;
use mirrorvol_metadata::get_unix_time_ms;
use serde_json::{Value, json};

use super::{Api, Request, list_fields};
use crate::{
    harness::{MIB, TestCluster, Topology, scenario::assert_contains},
    metadata_loss::{back_up_etcd, rebuild_metadata},
};

const MARKUP: &str = "<b>\"a\", b=c&d %41 ü";

fn list_names(cluster: &TestCluster, options: &[&str]) -> Vec<Value> {
    list_fields(&cluster.query_json(&[&["volume", "list"], options].concat()).unwrap(), "/name")
}

#[test]
fn lists_filter_by_labels_and_gateway() {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    let start_millis = get_unix_time_ms();
    cluster.run(&[
        "volume",
        "create",
        "a",
        "b",
        "--size=1MiB",
        "--label=tenant=acme",
        "--label=tier=",
    ]);
    let created_millis = cluster.get_status("a").created_millis.unwrap();
    assert!((start_millis..=get_unix_time_ms()).contains(&created_millis));
    cluster.create_volume("c", MIB);
    let note = format!("note={MARKUP}");
    cluster.run(&["volume", "label", "b", &note, "--remove=tier", "--remove=absent"]);
    cluster.run(&["volume", "label", "c", "tenant=other"]);
    cluster.run(&["volume", "attach", "c", "--gateway=gateway-1"]);

    let labels: Value = cluster.query_json(&["volume", "label", "b"]).unwrap();
    assert_eq!(labels, json!({"tenant": "acme", "note": MARKUP}));
    let expected = r#"note="<b>\"a\", b=c&d %41 ü", tenant=acme"#;
    assert_contains(&cluster.run(&["volume", "status", "b"]), expected);
    assert_contains(&cluster.run(&["volume", "list"]), expected);
    for (options, expected) in [
        (&["--label=tenant"][..], &["a", "b", "c"][..]),
        (&["--label=tenant=acme"], &["a", "b"]),
        (&["--label=tenant=acm"], &[]),
        (&["--label=tenant=acme", "--label=tier="], &["a"]),
        (&["--label", &note], &["b"]),
        (&["--gateway=gateway-1"], &["c"]),
        (&["--gateway=gateway-0"], &[]),
    ] {
        assert_eq!(list_names(&cluster, options), expected, "{options:?}");
    }
    for process in ["controller-0", "gateway-1"] {
        assert!(!cluster.get_process(process).scrape_metrics().unwrap().contains("<b>"));
    }
}

#[test]
fn invalid_labels_change_nothing() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, "controller-0");
    cluster.run(&["volume", "create", "vm", "--size=1MiB", "--label=tenant=acme"]);
    let many_labels = Value::from_iter((0..32).map(|index| (format!("key-{index}"), "")));
    for (body, expected) in [
        (json!({"set": {"a": "\u{1b}[2J"}}), (400, "invalid_request")),
        (json!({"set": {"a b": ""}}), (400, "invalid_request")),
        (json!({"set": {"a": ""}, "remove": ["a"]}), (400, "invalid_request")),
        (json!({"set": many_labels}), (409, "limit_exceeded")),
    ] {
        assert_eq!(
            api.send(&Request::for_volume("POST", "vm", "/labels", body)).get_error(),
            expected
        );
    }
    for (arguments, expected) in [
        (&["label", "vm", "tenant"][..], "use KEY=VALUE"),
        (&["label", "vm", "a=1", "a=2"], "given twice"),
        (&["list", "--label", "=acme"], "invalid label key"),
        (&["create", "other", "--size=1MiB", "--label", "a=\n"], "control characters"),
    ] {
        assert_contains(&cluster.run_failing(&[&["volume"], arguments].concat()), expected);
    }
    assert_eq!(list_fields(&api.query("/v1/volumes"), "/labels"), [json!({"tenant": "acme"})]);
}

#[test]
fn settings_survive_a_restore_and_a_loss_of_etcd() {
    let cluster = TestCluster::start(Topology::default());
    let volumes = ["attached", "detached", "unchanged"];
    let options = ["--size=1MiB", "--iops=1000", "--label=tenant=acme", "--label=tier=gold"];
    cluster.run(&[&["volume", "create"][..], &volumes, &options].concat());
    let backup = back_up_etcd(&cluster, "etcd-0");
    let disk = cluster.attach(volumes[0]);
    disk.write(0..MIB);
    let epoch = cluster.get_status(volumes[0]).epoch;
    for volume in &volumes[..2] {
        cluster.run(&["volume", "label", volume, "tenant=other", "--remove=tier"]);
        cluster.run(&["volume", "limits", volume, "--iops=2000"]);
    }
    assert_eq!(cluster.get_status(volumes[0]).epoch, epoch, "the change has caused a takeover");
    let read_settings = || {
        volumes.map(|volume| {
            let VolumeStatus { labels, limits, created_millis, .. } = cluster.get_status(volume);
            (labels, limits, created_millis)
        })
    };
    let expected = read_settings();
    for backup in [Some(backup.as_str()), None] {
        cluster.kill(&["node"]);
        cluster.start_processes(&["node"]);
        rebuild_metadata(&cluster, backup);
        assert_eq!(read_settings(), expected, "backup={backup:?}");
    }
}

#[test]
fn limits_from_format_5_survive_a_loss_of_etcd_after_the_finalization() {
    let cluster = TestCluster::start_with_options(Topology::default(), &["--cluster-format=5"]);
    cluster.run(&["volume", "create", "vm", "--size=1MiB", "--iops=100"]);
    cluster.run(&["cluster", "upgrade", "finalize", "--yes"]);
    rebuild_metadata(&cluster, None);
    assert_eq!(cluster.get_status("vm").limits.requests_per_second, Some(100));
}
