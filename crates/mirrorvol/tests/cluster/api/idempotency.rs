//! `Idempotency-Key`: duplicates, reuse, retryable failures and the expiry.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
    time::Duration,
};

use mirrorvol_metadata::{RequestExpiry, RequestRetention};
use serde_json::{Value, json};

use super::{Api, Request, Response, list_fields};
use crate::harness::{Disk, MIB, NODES, TestCluster, Topology, VolumeState, wait_until};

const CONTROLLERS: [&str; 2] = ["controller-0", "controller-1"];

/// Sends `request` to both controllers at once, and requires one successful response.
fn execute_twice(apis: &[Api; 2], request: Request) -> Value {
    let request = apis[0].add_prefixed_key(request);
    let [first, second]: [Response; 2] = thread::scope(|scope| {
        let senders = apis.each_ref().map(|api| scope.spawn(|| api.send_until_final(&request)));
        senders.map(|sender| sender.join().unwrap())
    });
    assert_eq!((first.status, &first), (200, &second), "{} {}", request.method, request.path);
    first.body
}

/// Returns the volume's id.
fn run_lifecycle(apis: &[Api; 2], volume: &str) -> String {
    let execute = |method, suffix: &str, body| {
        execute_twice(apis, Request::for_volume(method, volume, suffix, body))
    };
    let query = |suffix: &str| apis[0].query(&format!("/v1/volumes/{volume}{suffix}"));
    let id = execute_twice(apis, Request::new_creation(volume))["ids"][0].clone();
    // A second read-only attachment would not be refused.
    let attachment =
        execute("POST", "/attachments", json!({"gateway": "gateway-0", "is_read_only": true}));
    let snapshot = execute("POST", "/snapshots", json!({"name": "daily"}));
    let (status, snapshots) = (query(""), query("/snapshots"));
    assert_eq!(status["id"], id);
    assert_eq!(list_fields(&status["attachments"], "/id"), [attachment["id"].clone()]);
    assert_eq!(list_fields(&snapshots, "/id"), [snapshot["id"].clone()]);
    assert_eq!(snapshots[0]["creation"], "complete");
    execute("DELETE", "/snapshots/daily", Value::Null);
    execute("DELETE", "/attachments", Value::Null);
    execute("DELETE", "", Value::Null);
    id.as_str().unwrap().into()
}

#[test]
fn two_hundred_lifecycles_have_each_effect_once_despite_duplicates_and_crashes() {
    const VOLUME_COUNT: usize = 200;
    const WORKER_COUNT: usize = 20;
    const CRASH_COUNT: usize = 20;
    let cluster = TestCluster::start_with_options(Topology::default(), &["--controllers=2"]);
    let apis = CONTROLLERS.map(|name| Api::new(&cluster, name));
    let next_index = AtomicUsize::new(0);
    let ids: BTreeSet<_> = thread::scope(|scope| {
        let run_worker = || {
            let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Relaxed));
            let indexes = indexes.take_while(|&index| index < VOLUME_COUNT);
            Vec::from_iter(indexes.map(|index| run_lifecycle(&apis, &format!("vm-{index}"))))
        };
        let workers = Vec::from_iter((0..WORKER_COUNT).map(|_| scope.spawn(run_worker)));
        for crash_index in 0..CRASH_COUNT {
            wait_until("further volumes are started", || {
                let index = next_index.load(Relaxed);
                (index > crash_index * VOLUME_COUNT / CRASH_COUNT).then_some(()).ok_or(index)
            });
            let controllers = [&CONTROLLERS[..1], &CONTROLLERS[1..], &CONTROLLERS][crash_index % 3];
            cluster.kill(controllers);
            cluster.start_processes(controllers);
        }
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect()
    });
    assert_eq!(apis[0].query("/v1/volumes"), json!([]));
    // Every volume that has ever existed has a tombstone.
    let prefix = "/mirrorvol/entries/tombstones/";
    let keys = cluster.run_etcdctl("etcd-0", &["get", "--prefix", "--keys-only", prefix]);
    let deleted_ids = keys.lines().filter_map(|key| Some(key.strip_prefix(prefix)?.to_owned()));
    assert_eq!((ids.len(), &ids), (VOLUME_COUNT, &deleted_ids.collect()));
}

#[test]
fn key_belongs_to_one_request_and_one_caller() {
    let cluster = TestCluster::start(Topology::default());
    let directory = cluster.get_directory().join("credentials");
    cluster.run(&["credentials", "issue", "--dir", directory.to_str().unwrap(), "--operator=bob"]);
    let api = Api::new(&cluster, CONTROLLERS[0]);
    let key = api.read_key_prefix() + "key-1";
    let add_key = |request: Request| request.add_header("Idempotency-Key", &key);
    let creation = add_key(Request::new_creation("vm"));
    let response = api.send(&creation);
    assert_eq!(response.status, 200);
    let quoted = Request::new_creation("vm").add_header("Idempotency-Key", &format!("\"{key}\""));
    assert_eq!(api.send(&quoted), response);

    let other_caller = Api::for_operator(&cluster, CONTROLLERS[0], "bob");
    for (api, request) in [
        (&other_caller, creation.clone()),
        (&api, add_key(Request::new_creation("other"))),
        (&api, add_key(Request::for_volume("DELETE", "vm", "", Value::Null))),
        (&api, creation.clone().add_header("If-Match", "*")),
    ] {
        assert_eq!(api.send(&request).get_error(), (422, "idempotency_key_reused"));
    }
    for key in ["", "\"\"", &"k".repeat(256)] {
        let request = Request::new_creation("other").add_header("Idempotency-Key", key);
        assert_eq!(api.send(&request).get_error(), (400, "invalid_request"), "{key}");
    }
    assert_eq!(list_fields(&api.query("/v1/volumes"), "/name"), ["vm"]);
    let events = api.query("/v1/cluster/events");
    let operator_events = events.as_array().unwrap().iter().filter(|it| !it["actor"].is_null());
    assert_eq!(Vec::from_iter(operator_events.map(|event| &event["message"])), ["created"]);

    // A delayed duplicate of a refused request stays refused.
    api.execute(Request::for_volume("POST", "vm", "/snapshots", json!({"name": "daily"})));
    let deletion = api.add_prefixed_key(Request::for_volume("DELETE", "vm", "", Value::Null));
    assert_eq!(api.send(&deletion).get_error(), (409, "has_snapshots"));
    api.execute(Request::for_volume("DELETE", "vm", "/snapshots/daily", Value::Null));
    assert_eq!(api.send(&deletion).get_error(), (409, "has_snapshots"));
}

#[test]
fn key_applies_whatever_the_content_type() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, CONTROLLERS[0]);
    let deletion = Request::for_volume("DELETE", "vm", "", Value::Null)
        .add_header("Content-Type", "application/octet-stream");
    let deletion = api.add_prefixed_key(deletion);
    for _ in 0..2 {
        cluster.create_volume("vm", MIB);
        assert_eq!(api.send_until_final(&deletion).status, 200);
    }
    assert_eq!(list_fields(&api.query("/v1/volumes"), "/name"), ["vm"]);
}

#[test]
fn retryable_failures_succeed_later_with_the_same_key() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, CONTROLLERS[0]);
    let volumes = ["attached", "snapshotted", "labeled", "replaced"];
    cluster.create_volumes(&volumes, MIB).unwrap();
    let requests = [
        Request::for_volume("POST", volumes[0], "/attachments", json!({"gateway": "gateway-0"})),
        Request::for_volume("POST", volumes[1], "/snapshots", json!({"name": "daily"})),
        Request::for_volume("POST", volumes[2], "/labels", json!({"set": {"tenant": "acme"}})),
        Request::for_volume("POST", volumes[3], "/attachments", json!({"gateway": "gateway-0"})),
    ];
    let requests = requests.map(|request| api.add_prefixed_key(request));
    cluster.stop(&NODES[1..]);
    cluster.wait_for_state(volumes[1], VolumeState::ReadOnly);
    // The attachments are written, and removed again after the timeout.
    cluster.pause(&["gateway-0"]);
    thread::scope(|scope| {
        for sender in requests.each_ref().map(|request| scope.spawn(|| api.send(request))) {
            let response = sender.join().unwrap();
            assert_eq!(response.body["is_retryable"], true, "{response:?}");
        }
    });
    cluster.resume(&["gateway-0"]);
    cluster.start_processes(&NODES[1..]);
    for request in &requests[..3] {
        let response = api.send_until_final(request);
        assert_eq!(response.status, 200, "{}: {response:?}", request.path);
    }
    assert_eq!(cluster.get_status(volumes[0]).attachments.len(), 1);

    // The name stays resolved to the first attempt's volume.
    api.execute(Request::for_volume("DELETE", volumes[3], "", Value::Null));
    api.execute(Request::new_creation(volumes[3]));
    assert_eq!(api.send_until_final(&requests[3]).get_error(), (404, "not_found"));
    assert_eq!(cluster.get_status(volumes[3]).attachments, []);
}

#[test]
fn records_are_bounded_and_expire() {
    let cluster = TestCluster::start(Topology::default());
    let (api, etcd) = (Api::new(&cluster, CONTROLLERS[0]), cluster.connect_etcd());
    let requests = ["a", "b", "c"].map(|name| api.add_prefixed_key(Request::new_creation(name)));
    let responses = requests.each_ref().map(|request| api.send(request));
    let expire = |min_age| {
        let retention = RequestRetention { min_age, max_count: 1, ..Default::default() };
        Disk::block_on(RequestExpiry::new(retention).delete_expired_requests(&etcd)).unwrap();
    };
    let count_keys = || {
        let keys = cluster
            .run_etcdctl("etcd-0", &["get", "--prefix", "--keys-only", "/mirrorvol/requests/"]);
        keys.split_whitespace().count()
    };
    wait_until("only the responses remain", || (count_keys() == 3).then_some(()).ok_or(()));

    // The controller's own expiry has higher bounds, and ends the overflow every 30 s.
    let request = || api.add_prefixed_key(Request::new_creation("a"));
    wait_until("a new key is refused", || {
        expire(Duration::from_hours(1));
        Some(api.send(&request())).filter(|it| it.get_error() == (503, "overloaded")).ok_or(())
    });
    assert_eq!(api.send(&requests[0]), responses[0]);

    expire(Duration::ZERO);
    assert_eq!(count_keys(), 1);
    assert_eq!(api.send(&requests[0]).get_error(), (409, "already_exists"));
}

#[test]
fn format_5_refuses_keys_labels_and_renames_until_it_is_finalized() {
    let cluster = TestCluster::start_with_options(Topology::default(), &["--cluster-format=5"]);
    let api = Api::new(&cluster, CONTROLLERS[0]);
    cluster.run(&["volume", "create", "vm", "--size=1MiB", "--iops=100"]);
    let labeled = json!({"names": ["labeled"], "size_bytes": MIB, "labels": {"tenant": "acme"}});
    let requests = [
        api.add_prefixed_key(Request::new_creation("other")),
        Request::new("POST", "/v1/volumes", labeled),
        Request::for_volume("POST", "vm", "/labels", json!({"set": {"tenant": "acme"}})),
        Request::for_volume("POST", "vm", "/rename", json!({"name": "renamed"})),
    ];
    for request in &requests {
        assert_eq!(api.send(request).get_error(), (409, "needs_finalize"), "{}", request.path);
    }
    cluster.run(&["cluster", "upgrade", "finalize", "--yes"]);
    for request in &requests {
        assert_eq!(api.send(request).status, 200, "{}", request.path);
    }
    assert_eq!(cluster.get_status("renamed").created_millis, None);
}
