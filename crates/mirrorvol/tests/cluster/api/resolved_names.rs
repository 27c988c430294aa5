//! A resumed request reaches only the objects that its names referred to at its first attempt.

use serde_json::{Value, json};

use super::{Api, Request, crashes::install_interrupter, list_fields};
use crate::harness::{MIB, TestCluster, Topology, wait_until};

fn rename_volume(api: &Api, name: &str, new_name: &str) {
    api.execute(Request::for_volume("POST", name, "/rename", json!({"name": new_name})));
}

#[test]
fn resumed_requests_spare_older_volumes_that_were_renamed_to_their_names() {
    let cluster = TestCluster::start(Topology::default());
    let (interrupt_request, api) =
        (install_interrupter(&cluster), Api::new(&cluster, "controller-0"));
    cluster.create_volumes(&["a", "unchanged", "by-id", "older-0", "older-1"], MIB).unwrap();
    let reference = format!("id:{}", cluster.get_status("by-id").id);
    let volumes = json!({"volumes": ["a", "absent", "unchanged", "vacant", reference]});
    let requests = [
        Request::new(
            "POST",
            "/v1/snapshot-groups",
            json!({"snapshots": [{"volume": "a", "name": "daily"}]}),
        ),
        Request::for_volume("DELETE", "absent", "", Value::Null),
        Request::new("POST", "/v1/volume-deletions", volumes),
    ]
    .map(|request| api.add_prefixed_key(request));
    requests.iter().for_each(interrupt_request);
    for (name, new_name) in
        [("a", "saved"), ("older-0", "a"), ("older-1", "absent"), ("by-id", "vacant")]
    {
        rename_volume(&api, name, new_name);
    }

    let [group, deletion, bulk_deletion] = requests.map(|request| api.send_until_final(&request));
    assert_eq!(list_fields(&api.query("/v1/volumes"), "/name"), ["a", "absent", "saved"]);
    assert_eq!(api.query("/v1/snapshots"), json!([]));
    assert_eq!([group.get_error(), deletion.get_error()], [(404, "not_found"); 2]);
    assert_eq!(bulk_deletion.body["deleted_count"], 2, "{bulk_deletion:?}");
    assert_eq!(list_fields(&bulk_deletion.body["failures"], "/volume"), ["a", "absent", "vacant"]);
}

#[test]
fn resumed_requests_spare_a_later_snapshot_and_its_attachment() {
    let cluster = TestCluster::start(Topology::default());
    let (interrupt_request, api) =
        (install_interrupter(&cluster), Api::new(&cluster, "controller-0"));
    let build_request = |method, suffix: &str, body| {
        Request::for_volume(method, "vm", &format!("/snapshots/daily{suffix}"), body)
    };
    let build_attachment =
        || build_request("POST", "/attachments", json!({"gateway": "gateway-0"}));
    let create_attached_snapshot = || {
        api.execute(Request::for_volume("POST", "vm", "/snapshots", json!({"name": "daily"})));
        api.execute(build_attachment())
    };
    cluster.create_volume("vm", MIB);
    create_attached_snapshot();
    let requests = [
        build_request("POST", "/revert", json!({})),
        Request::new("POST", "/v1/volumes", json!({"names": ["clone"], "source": "vm@daily"})),
        build_attachment(),
        build_request("DELETE", "/attachments", Value::Null),
        build_request("DELETE", "", Value::Null),
    ]
    .map(|request| api.add_prefixed_key(request));
    requests.iter().for_each(interrupt_request);
    api.execute(build_request("DELETE", "", Value::Null));
    let attachment = create_attached_snapshot();

    let responses = requests.map(|request| api.send_until_final(&request));
    assert_eq!(responses.each_ref().map(|it| it.get_error()), [(404, "not_found"); 5]);
    let snapshot = api.query("/v1/volumes/vm/snapshots/daily");
    assert_eq!(list_fields(&snapshot["attachments"], "/id"), [attachment["id"].clone()]);
    assert_eq!(list_fields(&api.query("/v1/volumes"), "/revert"), [Value::Null]);
}

/// As after an attempt whose request the owner has executed although it was withdrawn.
#[test]
fn resumed_deletion_succeeds_once_its_snapshot_is_gone() {
    let cluster = TestCluster::start(Topology::default());
    let (interrupt_request, api) =
        (install_interrupter(&cluster), Api::new(&cluster, "controller-0"));
    let build_deletion = || Request::for_volume("DELETE", "vm", "/snapshots/daily", Value::Null);
    cluster.create_volume("vm", MIB);
    api.execute(Request::for_volume("POST", "vm", "/snapshots", json!({"name": "daily"})));
    let deletion = api.add_prefixed_key(build_deletion());
    interrupt_request(&deletion);
    api.execute(build_deletion());

    assert_eq!(api.send_until_final(&deletion).status, 200);
    let response = api.send_until_final(&api.add_prefixed_key(build_deletion()));
    assert_eq!(response.get_error(), (404, "not_found"));
}

#[test]
fn resumed_removals_spare_a_node_with_another_disk() {
    let cluster = TestCluster::start(Topology::default());
    let (interrupt_request, api) =
        (install_interrupter(&cluster), Api::new(&cluster, "controller-0"));
    let requests = ["/v1/nodes/node-0-0/former-disk", "/v1/nodes/node-0-0"]
        .map(|path| api.add_prefixed_key(Request::new("DELETE", path, Value::Null)));
    requests.iter().for_each(interrupt_request);
    cluster.stop(&["node-0-0"]);
    cluster.wipe_data_dir("node-0-0");
    cluster.start_processes(&["node-0-0"]);
    let read_state = || api.query("/v1/nodes/node-0-0")["state"].clone();
    wait_until("the node is up", || (read_state() == "up").then_some(()).ok_or(()));

    let responses = requests.map(|request| api.send_until_final(&request));
    assert_eq!(responses.each_ref().map(|it| it.get_error()), [(409, "conflict"); 2]);
    assert_eq!(read_state(), "up");
}

#[test]
fn clone_of_an_earlier_snapshot_of_that_name_is_not_skipped_as_existing() {
    let cluster = TestCluster::start(Topology::default());
    let creation = ["volume", "create", "clone", "--from=vm@daily", "--skip-existing"];
    cluster.create_volume("vm", MIB);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    cluster.run(&creation);
    cluster.run(&creation);
    cluster.run(&["volume", "flatten", "clone", "--wait"]);
    wait_until("the source is deleted", || {
        cluster.run_command(&["snapshot", "delete", "vm@daily", "--yes"])
    });
    cluster.run(&creation);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    cluster.assert_refused(&creation, "already exists");
}
