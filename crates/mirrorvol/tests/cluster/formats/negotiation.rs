//! The active format: its finalization, its durability, and daemons that support only format 5.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
};

use mirrorvol_api::UpgradeStatus;
use mirrorvol_core::{format::Format, id::Incarnation};
use mirrorvol_metadata::{ControllerRegistration, Error};
use tokio_util::sync::CancellationToken;

use super::{
    mixed_versions::{FORMAT_KEY, read_key, wait_for_log},
    store_value,
};
use crate::{
    harness::{Disk, MIB, NODES, TestCluster, Topology, scenario::assert_contains, wait_until},
    metadata_loss::back_up_etcd,
};

pub const FINALIZE: [&str; 4] = ["cluster", "upgrade", "finalize", "--yes"];
const DAEMONS: [&str; 5] = [NODES[0], NODES[1], NODES[2], "gateway-0", "controller-0"];
const GUARD_KEY: &str = "/mirrorvol/registration-guard";
const FORMER_KEY: &str = "/mirrorvol/entries/live-gateways/g9";

fn start_at_format_5() -> TestCluster {
    TestCluster::start_with_options(Topology::default(), &["--cluster-format=5"])
}

pub fn get_upgrade_status(cluster: &TestCluster) -> UpgradeStatus {
    cluster.query_json(&["cluster", "upgrade", "status"]).unwrap()
}

fn read_stored_format(cluster: &TestCluster) -> String {
    cluster.run_etcdctl("etcd-0", &["get", FORMAT_KEY, "--print-value-only"]).trim().into()
}

/// Imitates the gateway `g9` of a release that supports only format 5.
fn register_former_gateway(cluster: &TestCluster) {
    let fields = serde_json::json!({
        "name": "g9",
        "incarnation": 1,
        "load": {"write_p99_us": 0, "writes_per_second": 0},
        "version": {"etcd_format": 5, "min_format": 5, "release": "0.3.0", "active_format": 5},
    });
    store_value(cluster, FORMER_KEY, &[vec![5; 17], rmp_serde::to_vec(&fields).unwrap()].concat());
    store_value(cluster, GUARD_KEY, b"");
}

#[test]
fn new_cluster_has_the_newest_format() {
    let cluster = TestCluster::start(Topology::default());
    let status = get_upgrade_status(&cluster);
    assert_eq!((status.active_format, status.max_format, status.daemon_count), (7, 7, 5));
    assert!(status.pending_daemons.is_empty() && status.disabled_features.is_empty());
    cluster.run(&FINALIZE);
    let up = ["local", "up", "--dir", cluster.get_directory().to_str().unwrap()];
    for (format, expected) in [("5", "only to a new cluster"), ("4", "supports formats 5 to 7")] {
        let error = cluster.run_failing(&[&up[..], &["--cluster-format", format]].concat());
        assert_contains(&error, expected);
    }
}

#[test]
fn finalization_names_former_and_absent_daemons_and_activates_the_running_ones() {
    let cluster = start_at_format_5();
    register_former_gateway(&cluster);
    cluster.stop(&[NODES[2]]);
    assert_contains(
        &cluster.run_failing(&FINALIZE),
        "format 7 needs a later release on gateway/g9",
    );
    assert_contains(
        &cluster.run(&["cluster", "status"]),
        "upgrade to 7 installed on 4 of 5 daemons",
    );
    cluster.run_etcdctl("etcd-0", &["del", FORMER_KEY]);
    assert_contains(&cluster.run_failing(&FINALIZE[..3]), "add --yes");
    let text = cluster.run(&["cluster", "upgrade", "status"]);
    for expected in ["node/node-2-0", "a release that supports format 7", "unlogged installs"] {
        assert_contains(&text, expected);
    }
    assert_eq!(cluster.read_metric("gateway-0", "mirrorvol_active_format"), 5);

    assert_contains(&cluster.run(&FINALIZE), "node/node-2-0");
    for daemon in DAEMONS.into_iter().filter(|daemon| *daemon != NODES[2]) {
        assert_eq!(cluster.read_metric(daemon, "mirrorvol_active_format"), 7, "{daemon}");
    }
    assert_contains(&cluster.run(&["cluster", "events"]), "finalized the upgrade to format 7");
    cluster.start_processes(&[NODES[2]]);
    cluster.wait_for_metric(NODES[2], "mirrorvol_active_format", 7);
}

#[test]
fn former_daemon_that_registers_at_any_step_before_the_finalization_prevents_it() {
    let cluster = Arc::new(start_at_format_5());
    cluster.stop(&["gateway", "controller", "node"]);
    let mut refusal_count = 0;
    for step in 0.. {
        store_value(&cluster, FORMAT_KEY, b"5");
        cluster.run_etcdctl("etcd-0", &["del", FORMER_KEY]);
        let (reply_count, is_registered) = (AtomicUsize::new(0), Arc::new(AtomicBool::new(false)));
        let (weak_cluster, flag) = (Arc::downgrade(&cluster), is_registered.clone());
        let (sender, receiver) = mpsc::channel();
        let endpoint = cluster.start_etcd_proxy(move || {
            if reply_count.fetch_add(1, SeqCst) == step && !flag.swap(true, SeqCst) {
                register_former_gateway(&weak_cluster.upgrade().unwrap());
                sender.send(()).unwrap();
            }
            true
        });
        let result = Disk::block_on(cluster.connect_endpoints(&[endpoint]).raise_format(Format(6)));
        if !is_registered.swap(true, SeqCst) {
            assert!(result.unwrap());
            break;
        }
        receiver.recv().unwrap();
        let [format_revision, guard_revision] = [FORMAT_KEY, GUARD_KEY]
            .map(|key| read_key(&cluster, key)["kvs"][0]["mod_revision"].as_i64());
        assert!(format_revision < guard_revision, "step={step}: {result:?}");
        refusal_count += usize::from(matches!(result, Err(Error::UnsupportedFormat { .. })));
    }
    assert!(refusal_count > 0);
}

#[test]
fn daemon_never_registers_after_a_raise_beyond_its_formats() {
    let cluster = Arc::new(TestCluster::start(Topology::default()));
    cluster.stop(&["gateway", "controller", "node"]);
    let get_revision = |key: &str| read_key(&cluster, key)["kvs"][0]["mod_revision"].as_i64();
    for step in 0.. {
        store_value(&cluster, FORMAT_KEY, b"7");
        let (reply_count, is_raised) = (AtomicUsize::new(0), Arc::new(AtomicBool::new(false)));
        let (weak_cluster, flag) = (Arc::downgrade(&cluster), is_raised.clone());
        let (sender, receiver) = mpsc::channel();
        let endpoint = cluster.start_etcd_proxy(move || {
            if reply_count.fetch_add(1, SeqCst) == step && !flag.swap(true, SeqCst) {
                store_value(&weak_cluster.upgrade().unwrap(), FORMAT_KEY, b"8");
                sender.send(()).unwrap();
            }
            true
        });
        let client = cluster.connect_endpoints(&[endpoint]);
        let name = format!("c{step}").parse().unwrap();
        let value =
            ControllerRegistration { name, incarnation: Incarnation(1), url: String::new() };
        let _registration = Disk::block_on(async {
            let (registration, shutdown) =
                (client.register_process(value), CancellationToken::new());
            tokio::select! {
                () = registration.wait_until_registered() => {}
                result = registration.wait_for_shutdown(&shutdown) => {
                    assert!(matches!(result, Err(Error::LaterFormat(Format(8)))), "{result:?}");
                }
            }
            registration
        });
        let revision = get_revision(&format!("/mirrorvol/entries/live-controllers/c{step}"));
        if !is_raised.swap(true, SeqCst) {
            assert_eq!(revision, get_revision(GUARD_KEY));
            break;
        }
        receiver.recv().unwrap();
        assert!(revision < get_revision(FORMAT_KEY), "step={step}");
    }
}

#[test]
fn each_role_restores_the_format_from_its_file_after_a_restore_or_loss_of_etcd() {
    let cluster = start_at_format_5();
    let backup = back_up_etcd(&cluster, "etcd-0");
    wait_until("the finalization succeeds", || cluster.run_command(&FINALIZE));
    cluster.kill(&["node", "gateway", "controller"]);
    for daemon in [NODES[0], "gateway-0", "controller-0"] {
        for is_lost in [false, true] {
            cluster.kill(&["etcd"]);
            match is_lost {
                true => cluster.wipe_data_dir("etcd-0"),
                false => cluster.restore_data_dir("etcd-0", &backup),
            }
            cluster.start_processes(&["etcd"]);
            assert_eq!(read_stored_format(&cluster), if is_lost { "" } else { "5" });
            cluster.start_processes(&[daemon]);
            wait_until(&format!("{daemon} restores the format"), || {
                let format = read_stored_format(&cluster);
                if format == "7" { Ok(()) } else { Err(format) }
            });
            cluster.kill(&[daemon]);
        }
    }
}

#[test]
fn loss_of_etcd_does_not_finalize() {
    let cluster = start_at_format_5();
    cluster.create_volume("vm", MIB);
    crate::metadata_loss::rebuild_metadata(&cluster, None);
    assert_eq!(get_upgrade_status(&cluster).active_format, 5);
}

#[test]
fn daemon_keeps_the_former_format_until_it_has_stored_the_new_one() {
    let cluster = start_at_format_5();
    let path = cluster.get_process(NODES[0]).get_data_dir().join("cluster-format");
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    assert_contains(&cluster.run_failing(&FINALIZE), "not stored yet by node/node-0-0;");
    assert_eq!(cluster.read_metric(NODES[0], "mirrorvol_active_format"), 5);
    fs::remove_dir(&path).unwrap();
    cluster.run(&FINALIZE);
    assert_eq!(cluster.read_metric(NODES[0], "mirrorvol_active_format"), 7);
}

#[test]
fn daemons_stop_at_a_format_that_is_too_new_and_refuse_it_in_their_file() {
    let cluster = TestCluster::start(Topology::default());
    let expected = "the cluster has format 8, and this build supports formats up to 7";
    store_value(&cluster, FORMAT_KEY, b"8");
    DAEMONS.iter().for_each(|daemon| wait_for_log(&cluster, daemon, &format!("error: {expected}")));

    cluster.kill(&["etcd", "node"]);
    let path = cluster.get_process(NODES[0]).get_data_dir().join("cluster-format");
    fs::write(&path, fs::read_to_string(&path).unwrap().replacen('7', "8", 1)).unwrap();
    fs::write(&cluster.get_process(NODES[0]).log_file, "").unwrap();
    let error = cluster.control_processes("start", &[NODES[0]]).unwrap_err();
    assert_contains(&error.to_string(), expected);
}

#[test]
fn checks_name_each_failed_precondition_and_do_not_raise_the_format() {
    let cluster = start_at_format_5();
    cluster.create_volume("vm", MIB);
    let run_check = |arguments: &[&str]| {
        let output = cluster.build_command(arguments).output().unwrap();
        (output.status.success(), String::from_utf8(output.stdout).unwrap())
    };
    let check_daemon = |role: &str, name: &str, options: &[&str]| {
        let file = cluster.read_manifest_field(name, "config_file");
        run_check(&[&["serve", role, "--check", "--config", &file], options].concat())
    };
    wait_until("the cluster is ready", || cluster.run_command(&["cluster", "upgrade", "check"]));
    cluster.stop(&[NODES[0]]);
    let (is_ready, report) = run_check(&["cluster", "upgrade", "check"]);
    assert!(!is_ready);
    assert_contains(&report, "FAILED  every volume is healthy: vm.");
    assert_contains(&report, "FAILED  every node is up: node-0-0.");

    cluster.stop(&["gateway", "controller", "node"]);
    store_value(&cluster, FORMAT_KEY, b"4");
    for (role, name) in
        [("node", NODES[0]), ("gateway", "gateway-0"), ("controller", "controller-0")]
    {
        let (is_ready, report) = check_daemon(role, name, &[]);
        assert!(is_ready, "{report}");
    }
    let endpoints = [cluster.read_manifest_field("etcd-0", "address").as_str(); 2]
        .map(|address| format!("https://{address}"));
    let (is_ready, report) =
        check_daemon("node", NODES[0], &["--etcd-endpoints", &endpoints.join(",")]);
    assert!(!is_ready);
    assert_contains(&report, "twice: list every etcd member exactly once");
    assert_eq!(read_stored_format(&cluster), "4");
    store_value(&cluster, FORMAT_KEY, b"8");
    let file = cluster.read_manifest_field("gateway-0", "config_file");
    let options = ["--state-dir", &format!("{file}/state"), "--tcp-timeout", "1s"];
    let (is_ready, report) = check_daemon("gateway", "gateway-0", &options);
    assert!(!is_ready);
    for expected in
        ["FAILED  state_dir is writable", "tcp_timeout must", "the cluster has format 8"]
    {
        assert_contains(&report, expected);
    }
}
