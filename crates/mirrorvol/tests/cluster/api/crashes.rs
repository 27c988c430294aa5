//! A request with an `Idempotency-Key` has one effect, whichever write its controller's crash follows.
//!
//! If the effect is visible after the crash, another client reverts it. The repetition must leave that.

use std::sync::Arc;

use mirrorvol_metadata::Client;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use super::{Api, Request, list_fields};
use crate::harness::{Disk, TestCluster, Topology, run_program, wait_until};

const CONTROLLER: &str = "controller-0";

/// Signals the controller before it reads any answer from an etcd that has reached a revision.
struct Trigger {
    etcd: Client,
    pending: Arc<Mutex<Option<(i64, Pid, Signal)>>>,
}

impl Trigger {
    fn install(cluster: &TestCluster) -> Self {
        let trigger = Self { etcd: cluster.connect_etcd(), pending: Arc::default() };
        let (etcd, pending) = (trigger.etcd.clone(), trigger.pending.clone());
        let endpoint = cluster.start_etcd_proxy(move || {
            let get_revision = || Disk::block_on(etcd.get_revision()).unwrap();
            let mut pending = pending.lock();
            if let Some((_, pid, signal)) = pending.take_if(|it| get_revision() >= it.0) {
                kill_process(pid, signal).unwrap();
            }
            true
        });
        cluster.redirect_etcd_endpoint(CONTROLLER, &endpoint);
        trigger
    }

    fn arm(&self, cluster: &TestCluster, write_count: i64, signal: Signal) {
        let revision = Disk::block_on(self.etcd.get_revision()).unwrap() + write_count;
        let pid = cluster.get_process(CONTROLLER).read_pid().unwrap();
        *self.pending.lock() = Some((revision, pid, signal));
    }

    /// Returns whether it has sent its signal.
    fn disarm(&self) -> bool {
        self.pending.lock().take().is_none()
    }

    /// Kills and restarts the controller once etcd has the key of `request`, and at most
    /// `write_count` of the request's writes, which include that key.
    fn interrupt_request(
        &self,
        cluster: &TestCluster,
        api: &Api,
        request: &Request,
        write_count: i64,
    ) {
        let initial_count = count_request_records(cluster);
        // Unrelated writes may fire the trigger first. An attempt that stored nothing binds no name.
        while count_request_records(cluster) == initial_count {
            self.arm(cluster, write_count, Signal::KILL);
            let result = api.try_send(request);
            assert!(result.is_err() && self.disarm(), "{result:?}");
            cluster.kill(&[CONTROLLER]);
            cluster.start_processes(&[CONTROLLER]);
        }
    }
}

fn count_request_records(cluster: &TestCluster) -> usize {
    let arguments = ["get", "--prefix", "--keys-only", "/mirrorvol/requests/"];
    cluster.run_etcdctl("etcd-0", &arguments).matches("/record").count()
}

/// Returns a function that leaves a request unfinished: the controller crashes after its first write.
pub fn install_interrupter(cluster: &TestCluster) -> impl Fn(&Request) {
    let (trigger, api) = (Trigger::install(cluster), Api::new(cluster, CONTROLLER));
    move |request| trigger.interrupt_request(cluster, &api, request, 1)
}

/// Each function gets the name of a new volume, which exists unless the request creates it.
struct Scenario {
    prepare: fn(&Api, &str),
    build_request: fn(&str) -> Request,
    /// Returns the state that the request changes.
    read_state: fn(&Api, &str) -> Value,
    /// Returns false if it leaves the effect.
    revert_effect: fn(&Api, &str) -> bool,
    /// The status of a repetition after `revert_effect`.
    statuses: &'static [u16],
}

fn check_every_crash(scenarios: &[Scenario]) {
    let cluster = TestCluster::start(Topology::default());
    let (trigger, api) = (Trigger::install(&cluster), Api::new(&cluster, CONTROLLER));
    for (index, scenario) in scenarios.iter().enumerate() {
        let mut interrupted_effect_count = 0;
        for write_count in 1.. {
            let volume = &format!("vm-{index}-{write_count}");
            (scenario.prepare)(&api, volume);
            let initial_state = (scenario.read_state)(&api, volume);
            let request = api.add_prefixed_key((scenario.build_request)(volume));
            trigger.arm(&cluster, write_count, Signal::KILL);
            let first_response = api.try_send(&request).ok();
            if trigger.disarm() {
                cluster.kill(&[CONTROLLER]);
                cluster.start_processes(&[CONTROLLER]);
            }
            let has_effect = (scenario.read_state)(&api, volume) != initial_state;
            let is_reverted = has_effect && (scenario.revert_effect)(&api, volume);
            let previous_state = (scenario.read_state)(&api, volume);

            let response = api.send_until_final(&request);
            let state = (scenario.read_state)(&api, volume);
            let context = format!("{} {}: {response:?}", request.method, request.path);
            assert_eq!(
                state == previous_state,
                has_effect,
                "{context}: {previous_state} became {state}"
            );
            let statuses = if is_reverted { scenario.statuses } else { &[200] };
            assert!(statuses.contains(&response.status), "{context}");
            assert_eq!(api.send_until_final(&request), response, "{context}");
            if let Some(first_response) = first_response {
                assert_eq!(first_response, response, "{context}");
                break;
            }
            interrupted_effect_count += usize::from(has_effect);
        }
        assert!(
            interrupted_effect_count > 0,
            "no crash has followed the effect of scenario {index}"
        );
    }
}

fn create_volume(api: &Api, volume: &str) {
    api.execute(Request::new_creation(volume));
}

fn build_deletion(volume: &str) -> Request {
    Request::for_volume("DELETE", volume, "", Value::Null)
}

fn build_attachment(volume: &str) -> Request {
    Request::for_volume("POST", volume, "/attachments", json!({"gateway": "gateway-0"}))
}

fn build_detachment(volume: &str) -> Request {
    Request::for_volume("DELETE", volume, "/attachments", Value::Null)
}

fn build_snapshot(volume: &str) -> Request {
    Request::for_volume("POST", volume, "/snapshots", json!({"name": "daily"}))
}

fn build_limits(volume: &str, requests_per_second: u64) -> Request {
    Request::for_volume(
        "PUT",
        volume,
        "/limits",
        json!({"requests_per_second": requests_per_second}),
    )
}

fn read_id(api: &Api, volume: &str) -> Value {
    api.query(&format!("/v1/volumes/{volume}"))["id"].clone()
}

fn read_limit(api: &Api, volume: &str) -> Value {
    api.query(&format!("/v1/volumes/{volume}"))["limits"]["requests_per_second"].clone()
}

fn read_attachment_ids(api: &Api, volume: &str) -> Value {
    list_fields(&api.query(&format!("/v1/volumes/{volume}"))["attachments"], "/id").into()
}

/// Waits until the owner has executed any request of the crashed controller.
fn read_snapshot_ids(api: &Api, volume: &str) -> Value {
    api.execute(Request::for_volume("POST", volume, "/snapshots", json!({"name": "barrier"})));
    api.execute(Request::for_volume("DELETE", volume, "/snapshots/barrier", Value::Null));
    list_fields(&api.query(&format!("/v1/volumes/{volume}/snapshots")), "/id").into()
}

fn execute_reversion(api: &Api, request: Request) -> bool {
    api.execute(request);
    true
}

const CREATION: Scenario = Scenario {
    prepare: |_, _| {},
    build_request: Request::new_creation,
    read_state: read_id,
    revert_effect: |api, volume| execute_reversion(api, build_deletion(volume)),
    statuses: &[200],
};

const DELETION: Scenario = Scenario {
    prepare: create_volume,
    build_request: build_deletion,
    read_state: read_id,
    revert_effect: |api, volume| execute_reversion(api, Request::new_creation(volume)),
    statuses: &[200],
};

const ATTACHMENT: Scenario = Scenario {
    prepare: create_volume,
    build_request: build_attachment,
    read_state: read_attachment_ids,
    revert_effect: |api, volume| execute_reversion(api, build_detachment(volume)),
    statuses: &[200, 409],
};

#[test]
fn interrupted_creation_and_deletions_have_one_effect() {
    let build_request =
        |volume: &str| Request::new("POST", "/v1/volume-deletions", json!({"volumes": [volume]}));
    check_every_crash(&[CREATION, DELETION, Scenario { build_request, ..DELETION }]);
}

#[test]
fn resumed_bulk_deletion_spares_a_later_volume_of_a_name_that_it_had_not_reached() {
    let cluster = TestCluster::start(Topology::default());
    let (trigger, api) = (Trigger::install(&cluster), Api::new(&cluster, CONTROLLER));
    let mut resumed_count = 0;
    for write_count in 1..=3 {
        let volume = &format!("vm-{write_count}");
        create_volume(&api, volume);
        let first_id = read_id(&api, volume);
        let body = json!({"volumes": [volume]});
        let request = api.add_prefixed_key(Request::new("POST", "/v1/volume-deletions", body));
        trigger.interrupt_request(&cluster, &api, &request, write_count);
        if read_id(&api, volume) == first_id {
            resumed_count += 1;
            api.execute(build_deletion(volume));
        }
        create_volume(&api, volume);
        let expected_id = read_id(&api, volume);
        api.send_until_final(&request);
        assert_eq!(read_id(&api, volume), expected_id);
    }
    assert_ne!(resumed_count, 0, "no crash has preceded the deletion");
}

#[test]
fn interrupted_deletion_has_one_event() {
    let cluster = TestCluster::start(Topology::default());
    let (trigger, api) = (Trigger::install(&cluster), Api::new(&cluster, CONTROLLER));
    for write_count in 1.. {
        let volume = &format!("vm-{write_count}");
        create_volume(&api, volume);
        let request = api.add_prefixed_key(build_deletion(volume));
        trigger.arm(&cluster, write_count, Signal::KILL);
        let is_answered = api.try_send(&request).is_ok();
        if trigger.disarm() {
            cluster.kill(&[CONTROLLER]);
            cluster.start_processes(&[CONTROLLER]);
        }
        assert_eq!(api.send_until_final(&request).status, 200);
        let messages = list_fields(&api.query(&format!("/v1/volumes/{volume}/events")), "/message");
        let event_count =
            messages.iter().filter(|message| **message == "controller-0: deleted").count();
        assert_eq!(event_count, 1, "write_count={write_count}: {messages:?}");
        if is_answered {
            break;
        }
    }
}

#[test]
fn interrupted_attachment_has_one_effect() {
    check_every_crash(&[ATTACHMENT, Scenario { revert_effect: |_, _| false, ..ATTACHMENT }]);
}

#[test]
fn interrupted_detachment_spares_a_later_attachment() {
    check_every_crash(&[Scenario {
        prepare: |api, volume| {
            create_volume(api, volume);
            api.execute(build_attachment(volume));
        },
        build_request: build_detachment,
        read_state: read_attachment_ids,
        revert_effect: |api, volume| execute_reversion(api, build_attachment(volume)),
        statuses: &[200],
    }]);
}

#[test]
fn interrupted_change_of_settings_spares_a_later_one() {
    let limits = Scenario {
        prepare: create_volume,
        build_request: |volume| build_limits(volume, 100),
        read_state: read_limit,
        revert_effect: |api, volume| execute_reversion(api, build_limits(volume, 200)),
        statuses: &[200],
    };
    let build_request = |volume: &str| {
        Request::for_volume("POST", volume, "/rename", json!({"name": format!("{volume}-renamed")}))
    };
    check_every_crash(&[limits, Scenario { build_request, ..DELETION }]);
}

#[test]
fn interrupted_snapshot_is_taken_once() {
    check_every_crash(&[Scenario {
        prepare: create_volume,
        build_request: build_snapshot,
        read_state: read_snapshot_ids,
        revert_effect: |_, _| false,
        statuses: &[],
    }]);
}

#[test]
fn interrupted_group_snapshot_is_taken_once() {
    check_every_crash(&[Scenario {
        prepare: |api, volume| {
            create_volume(api, volume);
            create_volume(api, &format!("{volume}-data"));
        },
        build_request: |volume| {
            let members = [volume, &format!("{volume}-data")]
                .map(|it| json!({"volume": it, "name": "daily"}));
            Request::new("POST", "/v1/snapshot-groups", json!({"snapshots": members}))
        },
        read_state: |api, volume| {
            // After the commit, each owner lists its snapshot without the controller.
            wait_until("no snapshot is pending", || {
                let states = list_fields(&api.query("/v1/snapshots"), "/snapshot/creation");
                if states.contains(&json!("pending")) { Err(states) } else { Ok(()) }
            });
            let snapshots = api.query(&format!("/v1/volumes/{volume}/snapshots"));
            list_fields(&snapshots, "/group_snapshots").into()
        },
        revert_effect: |_, _| false,
        statuses: &[],
    }]);
}

#[test]
fn interrupted_deletion_of_a_snapshot_spares_a_later_one() {
    check_every_crash(&[Scenario {
        prepare: |api, volume| {
            create_volume(api, volume);
            api.execute(build_snapshot(volume));
        },
        build_request: |volume| {
            Request::for_volume("DELETE", volume, "/snapshots/daily", Value::Null)
        },
        read_state: read_snapshot_ids,
        revert_effect: |api, volume| execute_reversion(api, build_snapshot(volume)),
        statuses: &[200],
    }]);
}

/// Returns the output of the `qemu-io` command, once no revert excludes clients.
fn access_volume(api: &Api, volume: &str, command: &str) -> String {
    let path = format!("/v1/volumes/{volume}");
    wait_until("no revert is running", || match api.query(&path)["revert"]["state"].as_str() {
        None | Some("completed" | "cancelled") => Ok(()),
        Some(state) => Err(state.to_owned()),
    });
    let uri = format!("nbd+unix:///{volume}?socket={}", api.nbd_socket);
    run_program("qemu-io", &["-f", "raw", "-c", command, &uri])
}

#[test]
fn interrupted_revert_spares_later_writes() {
    check_every_crash(&[Scenario {
        prepare: |api, volume| {
            create_volume(api, volume);
            api.execute(build_snapshot(volume));
            access_volume(api, volume, "write -P 1 0 4k");
        },
        build_request: |volume| {
            Request::for_volume("POST", volume, "/snapshots/daily/revert", json!({}))
        },
        read_state: |api, volume| access_volume(api, volume, "read -v 0 16").lines().next().into(),
        revert_effect: |api, volume| !access_volume(api, volume, "write -P 2 0 4k").is_empty(),
        statuses: &[200],
    }]);
}

#[test]
fn interrupted_creation_of_a_clone_has_one_effect() {
    check_every_crash(&[Scenario {
        prepare: |api, volume| {
            let parent = &format!("{volume}-parent");
            create_volume(api, parent);
            api.execute(build_snapshot(parent));
        },
        build_request: |volume| {
            let body = json!({"names": [volume], "source": format!("{volume}-parent@daily")});
            Request::new("POST", "/v1/volumes", body)
        },
        ..CREATION
    }]);
}

/// Each route, and the rack of the node that it changes.
const NODE_PATHS: [(&str, usize); 4] = [
    ("/v1/nodes/node-0-0/drain", 0),
    ("/v1/drains/rack-0", 0),
    ("/v1/maintenance/node-0-0", 0),
    ("/v1/maintenance/rack-1", 1),
];

/// `INDEX` selects one of `NODE_PATHS`.
const fn build_node_scenario<const INDEX: usize, const IS_ENABLED: bool>() -> Scenario {
    fn build_request(index: usize, is_enabled: bool) -> Request {
        Request::new("PUT", NODE_PATHS[index].0, json!({"is_enabled": is_enabled}))
    }

    Scenario {
        prepare: |api, _| drop(api.execute(build_request(INDEX, !IS_ENABLED))),
        build_request: |_| build_request(INDEX, IS_ENABLED),
        read_state: |api, _| {
            let rack_index = NODE_PATHS[INDEX].1;
            let node = api.query(&format!("/v1/nodes/node-{rack_index}-0"));
            let rack = api.query(&format!("/v1/maintenance/rack-{rack_index}"));
            json!([node["is_draining"], node["is_in_maintenance"], rack["other_requests"]])
        },
        revert_effect: |api, _| execute_reversion(api, build_request(INDEX, !IS_ENABLED)),
        statuses: &[200],
    }
}

#[test]
fn interrupted_change_of_a_drain_spares_a_later_one() {
    check_every_crash(&[build_node_scenario::<0, true>(), build_node_scenario::<1, false>()]);
}

#[test]
fn interrupted_start_of_maintenance_spares_a_later_end() {
    check_every_crash(&[build_node_scenario::<3, true>()]);
}

#[test]
fn interrupted_end_of_maintenance_spares_a_later_start() {
    check_every_crash(&[build_node_scenario::<2, false>(), build_node_scenario::<3, false>()]);
}

#[test]
fn paused_controller_writes_nothing_after_another_has_finished_its_request() {
    let cluster = TestCluster::start_with_options(Topology::default(), &["--controllers=2"]);
    let trigger = Trigger::install(&cluster);
    let [first, second] = [CONTROLLER, "controller-1"].map(|name| Api::new(&cluster, name));
    create_volume(&second, "vm");
    second.execute(build_attachment("vm"));
    // The update and the takeover take different paths to etcd.
    let requests = [build_limits("vm", 100), build_detachment("vm")]
        .map(|request| second.add_prefixed_key(request));
    std::thread::scope(|scope| {
        // The first attempts stop at their claims, since the controller reads no answer from then on.
        trigger.arm(&cluster, 1, Signal::STOP);
        let attempts = requests.each_ref().map(|request| scope.spawn(|| first.send(request)));
        wait_until("the controller is paused", || {
            trigger.pending.lock().is_none().then_some(()).ok_or(())
        });
        let responses = requests.each_ref().map(|request| second.send_until_final(request));
        assert_eq!(responses.each_ref().map(|response| response.status), [200; 2], "{responses:?}");
        second.execute(build_limits("vm", 200));
        let attachment = second.execute(build_attachment("vm"));

        cluster.resume(&[CONTROLLER]);
        for (attempt, expected) in attempts.into_iter().zip(responses) {
            let response = attempt.join().unwrap();
            assert!(response == expected || response.body["is_retryable"] == true, "{response:?}");
        }
        assert_eq!(read_limit(&first, "vm"), 200);
        assert_eq!(read_attachment_ids(&first, "vm"), json!([attachment["id"]]));
    });
}

#[test]
fn command_repeats_a_change_whose_controller_has_crashed() {
    let cluster = TestCluster::start_with_options(Topology::default(), &["--controllers=2"]);
    let (trigger, api) = (Trigger::install(&cluster), Api::new(&cluster, "controller-1"));
    create_volume(&api, "vm");
    // The command prefers the first controller, but a loaded one loses to the second.
    for attempt_count in 1.. {
        trigger.arm(&cluster, 4, Signal::KILL);
        let arguments = ["volume", "attach", "vm", "--gateway=gateway-0", "--read-only"];
        let output = cluster.build_command(&arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{stderr}");
        assert_eq!(read_attachment_ids(&api, "vm").as_array().unwrap().len(), attempt_count);
        if stderr.contains("The outcome is unknown") {
            break;
        }
        trigger.disarm();
        cluster.kill(&[CONTROLLER]);
        cluster.start_processes(&[CONTROLLER]);
    }
}

#[test]
fn resumed_evacuation_spares_an_attachment_that_followed_its_first_attempt() {
    let cluster = TestCluster::start(Topology::default());
    let (interrupt_request, api) = (install_interrupter(&cluster), Api::new(&cluster, CONTROLLER));
    ["earlier", "later"].into_iter().for_each(|volume| create_volume(&api, volume));
    api.execute(build_attachment("earlier"));
    let evacuation = Request::new("DELETE", "/v1/gateways/gateway-0/attachments", Value::Null);
    let evacuation = api.add_prefixed_key(evacuation);
    interrupt_request(&evacuation);
    api.execute(build_attachment("later"));
    api.execute(build_snapshot("later"));
    let (path, body) = ("/snapshots/daily/attachments", json!({"gateway": "gateway-0"}));
    api.execute(Request::for_volume("POST", "later", path, body));

    assert_eq!(api.send_until_final(&evacuation).status, 200);
    let ids = read_attachment_ids(&api, "later");
    assert_ne!(ids, json!([]), "the resumed evacuation has ended a later attachment");
    assert_eq!(read_attachment_ids(&api, "earlier"), json!([]));
    assert_ne!(api.query("/v1/volumes/later/snapshots/daily")["attachments"], json!([]));
}
