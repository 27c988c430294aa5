//! Volume ids in paths, the list of all snapshots, the events' cursor, and the deletion of many volumes.

use serde_json::{Value, json};

use super::{Api, Request, list_fields};
use crate::{
    harness::{MIB, TestCluster, Topology, scenario::assert_contains},
    metadata_loss::{back_up_etcd, rebuild_metadata},
};

#[test]
fn id_reaches_no_other_volume() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, "controller-0");
    cluster.create_volume("vm", MIB);
    let id = cluster.get_status("vm").id;
    let reference = format!("id:{id}");
    api.execute(Request::for_volume("POST", &reference, "/snapshots", json!({"name": "daily"})));
    assert_eq!(api.query(&format!("/v1/volumes/id%3A{id}/snapshots/daily"))["name"], "daily");
    assert_eq!(api.query("/v1/volumes/vm/snapshots/weekly")["code"], "not_found");
    assert_eq!(api.query("/v1/volumes/id:123")["code"], "invalid_request");
    assert_eq!(api.query("/v1/volume/vm")["code"], "unknown_route");
    let anonymous = Api { token: String::new(), ..api.clone() };
    assert_eq!(anonymous.query(&format!("/v1/volumes/{reference}"))["code"], "unauthorized");

    let deletion = Request::for_volume("DELETE", &reference, "?force=true", Value::Null);
    let keyed_deletion = api.add_prefixed_key(deletion.clone());
    assert_eq!(api.send(&keyed_deletion).status, 200);
    cluster.create_volumes(&["vm", &id], MIB).unwrap();
    assert_eq!(api.send(&keyed_deletion).status, 200);
    assert_eq!(api.send(&deletion).get_error(), (404, "not_found"));
    assert_eq!(api.query(&format!("/v1/volumes/{reference}/events"))["code"], "not_found");
    assert_eq!(list_fields(&api.query("/v1/volumes"), "/name"), [id.as_str(), "vm"]);
}

#[test]
fn stopped_gateway_is_a_retryable_error() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    cluster.stop(&["gateway-0"]);
    let request =
        Request::for_volume("POST", "vm", "/attachments", json!({"gateway": "gateway-0"}));
    let response = Api::new(&cluster, "controller-0").send(&request);
    assert_eq!(response.get_error(), (503, "gateway_unavailable"));
    assert_eq!(response.body["is_retryable"], true);
}

#[test]
fn pages_list_each_snapshot_once() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, "controller-0");
    cluster.run(&["volume", "create", "a", "a-1", "--size=1MiB", "--label=tenant=acme"]);
    cluster.create_volumes(&["b", "c"], MIB).unwrap();
    for name in ["a@z", "a@y", "a@x", "a-1@x", "c@x"] {
        cluster.run(&["snapshot", "create", name]);
    }
    let list_names = |page: &Value| {
        let names =
            list_fields(page, "/volume").into_iter().zip(list_fields(page, "/snapshot/name"));
        Vec::from_iter(names.map(|(volume, name)| format!("{volume}@{name}").replace('"', "")))
    };
    let pages = ["", "&after=a@y", "&after=a-1@x", "&after=c@x"]
        .map(|after| list_names(&api.query(&format!("/v1/snapshots?limit=2{after}"))));
    assert_eq!(pages, [&["a@x", "a@y"][..], &["a@z", "a-1@x"], &["c@x"], &[]]);
    let labeled = cluster.query_json(&["snapshot", "list", "--label=tenant=acme"]).unwrap();
    assert_eq!(list_names(&labeled), ["a@x", "a@y", "a@z", "a-1@x"]);
    assert_contains(&cluster.run(&["snapshot", "list"]), "c@x");
    for query in ["limit=0", "after=a", "label=%3D", "volume=a"] {
        assert_eq!(
            api.query(&format!("/v1/snapshots?{query}"))["code"],
            "invalid_request",
            "{query}"
        );
    }
}

#[test]
fn cursor_returns_each_event_once_and_skips_none_after_a_restore() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, "controller-0");
    let mut cursor = String::new();
    // Returns the volumes of the new events with `message`.
    let mut follow_events = |message: &str| {
        let mut volumes = Vec::new();
        loop {
            let page = api.query(&format!("/v1/cluster/events?limit=7&after={cursor}"));
            let events = page.as_array().unwrap();
            let Some(last) = events.last() else { return volumes };
            cursor = last["cursor"].as_str().unwrap().into();
            let selected = events.iter().filter(|event| event["message"] == message);
            volumes.extend(selected.map(|event| event["volume"].as_str().unwrap().to_owned()));
            volumes.sort();
        }
    };
    // The events of one request share their time, their message and a transaction.
    let names = Vec::from_iter((10..40).map(|index| format!("vm-{index}")));
    api.execute(Request::new("POST", "/v1/volumes", json!({"names": names, "size_bytes": MIB})));
    assert_eq!(follow_events("created"), names);
    // The restored etcd then has a lower revision than the cursor.
    let backup = back_up_etcd(&cluster, "etcd-0");
    for name in &names {
        api.execute(Request::for_volume(
            "PUT",
            name,
            "/write-quorum",
            json!({"write_quorum": "all"}),
        ));
    }
    assert_eq!(follow_events("write quorum set: all"), names);

    rebuild_metadata(&cluster, Some(&backup));
    cluster.create_volume("later", MIB);
    assert_eq!(follow_events("created"), [vec!["later".into()], names].concat());
    assert_eq!(api.query("/v1/cluster/events?after=1")["code"], "invalid_request");
}

#[test]
fn deletion_of_many_volumes_reports_each_failure() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, "controller-0");
    cluster.create_volumes(&["a", "b", "c", "d", "attached", "snapshotted"], MIB).unwrap();
    cluster.run(&["volume", "attach", "attached", "--gateway=gateway-0"]);
    cluster.run(&["snapshot", "create", "snapshotted@daily"]);
    let delete = |volumes: Value| {
        api.send(&Request::new("POST", "/v1/volume-deletions", json!({"volumes": volumes})))
    };
    let reference = format!("id:{}", cluster.get_status("b").id);

    for volumes in [json!([]), json!(["a", "-"]), json!(["a", "b", reference])] {
        assert_eq!(delete(volumes).get_error(), (400, "invalid_request"));
    }
    assert_contains(&cluster.run_failing(&["volume", "delete", "a", "b"]), "2 volumes (2.00 MiB)");
    assert_contains(
        &cluster.run_failing(&["volume", "delete", "a", "absent", "--yes"]),
        "no volume absent",
    );
    let result = delete(json!(["attached", "a", "absent", reference, "snapshotted"])).body;
    assert_eq!(result["deleted_count"], 2);
    assert_eq!(list_fields(&result["failures"], "/volume"), ["attached", "absent", "snapshotted"]);
    assert_eq!(
        list_fields(&result["failures"], "/error/code"),
        ["attached", "not_found", "has_snapshots"]
    );

    let stderr = cluster.run_failing(&["volume", "delete", "c", "snapshotted", "--yes"]);
    assert_contains(&stderr, "cannot delete 1 volume:\n  volume snapshotted has snapshot daily");
    cluster.run(&["volume", "delete", "attached", "snapshotted", "--yes", "--force"]);
    assert_eq!(list_fields(&api.query("/v1/volumes"), "/name"), ["d"]);
}
