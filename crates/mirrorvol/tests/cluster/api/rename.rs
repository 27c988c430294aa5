//! A renamed volume keeps its data, and no client reaches another volume through its former name.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use mirrorvol_api::ClusterStatus;
use mirrorvol_core::record::VolumeRecord;
use serde_json::{Value, json};

use super::{Api, Request, list_fields};
use crate::{
    harness::{
        Disk, Guest, MIB, NODES, ReplicaState, TestCluster, Topology, VolumeState,
        scenario::assert_contains, wait_until,
    },
    metadata_loss::{back_up_etcd, rebuild_metadata},
};

fn fill_volume(cluster: &TestCluster, volume: &str, byte: u8) {
    let disk = cluster.attach(volume);
    disk.fill_range(0..4096, byte);
    cluster.detach(volume, disk);
}

fn read_first_byte(cluster: &TestCluster, export: &str) -> u8 {
    let disk = cluster.attach(export);
    let byte = disk.read_range(0..4096)[0];
    Disk::block_on(disk.volume.client.disconnect());
    byte
}

#[test]
fn rename_keeps_data_snapshots_and_settings() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, "controller-0");
    cluster.run(&["volume", "create", "old", "taken", "--size=1MiB", "--label=tenant=acme"]);
    fill_volume(&cluster, "old", 1);
    cluster.run(&["snapshot", "create", "old@daily"]);
    fill_volume(&cluster, "old", 2);
    let previous = cluster.get_status("old");
    let rename = |name: &str| {
        api.send(&Request::for_volume("POST", "old", "/rename", json!({"name": name})))
    };

    assert_eq!(rename("taken").get_error(), (409, "already_exists"));
    assert_eq!(rename("../new").get_error(), (400, "invalid_request"));
    for export in ["old", "old@daily"] {
        cluster.run(&["volume", "attach", export, "--gateway=gateway-0"]);
        assert_eq!(rename("new").get_error(), (409, "attached"), "{export}");
        cluster.run(&["volume", "detach", export]);
    }
    cluster.stop(&NODES[1..]);
    cluster.wait_for_state("old", VolumeState::ReadOnly);
    assert_eq!(rename("new").get_error(), (409, "volume_unavailable"));
    cluster.start_processes(&NODES[1..]);
    cluster.wait_for_state("old", VolumeState::Healthy);

    cluster.run(&["volume", "rename", "old", "new"]);
    let status = cluster.get_status("new");
    assert_eq!((&status.id, status.labels), (&previous.id, previous.labels));
    assert_eq!(api.query(&format!("/v1/volumes/id:{}", status.id))["name"], "new");
    assert_eq!(api.query("/v1/volumes/old")["code"], "not_found");
    assert_eq!(["new@daily", "new"].map(|export| read_first_byte(&cluster, export)), [1, 2]);
    assert_contains(&cluster.run(&["volume", "events", "new"]), "renamed from old");
}

#[test]
fn rename_succeeds_while_another_controller_resyncs_the_volume() {
    let options = ["--controllers=2", "--set=node.resync_bytes_per_second=1MiB"];
    let cluster = TestCluster::start_with_options(Topology::default(), &options);
    // `controller-1` loses each race for the released volume against the elected controller.
    let (etcd, is_delayed) = (cluster.connect_etcd(), Arc::new(AtomicBool::new(false)));
    let endpoint = cluster.start_etcd_proxy({
        let is_delayed = is_delayed.clone();
        move || {
            let list_records = || Disk::block_on(etcd.list_entries::<VolumeRecord>()).unwrap();
            while is_delayed.load(Relaxed) && list_records()[0].value.membership.owner.is_none() {
                thread::sleep(Duration::from_millis(10));
            }
            true
        }
    });
    cluster.redirect_etcd_endpoint("controller-1", &endpoint);
    wait_until("controller-0 is elected", || {
        let status: ClusterStatus = cluster.query_json(&["cluster", "status"]).unwrap();
        status.elected_controller.filter(|it| it.as_str() == "controller-0").ok_or(())
    });
    cluster.create_volume("old", 64 * MIB);
    cluster.stop(&NODES[2..]);
    let disk = cluster.attach("old");
    disk.write(0..64 * MIB);
    cluster.detach("old", disk);
    cluster.start_processes(&NODES[2..]);
    cluster.wait_for_replica_state("old", NODES[2], ReplicaState::Resyncing);

    is_delayed.store(true, Relaxed);
    let request = Request::for_volume("POST", "old", "/rename", json!({"name": "new"}));
    let response = Api::new(&cluster, "controller-1").send(&request);
    is_delayed.store(false, Relaxed);
    assert_eq!(
        (response.status, &response.body["state"]),
        (200, &json!("degraded")),
        "{response:?}"
    );
    cluster.wait_for_replica_state("new", NODES[2], ReplicaState::Resyncing);
    cluster.stop(&NODES);
    cluster.edit_config("node", |config| drop(config.remove("resync_bytes_per_second")));
    cluster.start_processes(&NODES);
    cluster.assert_images_converge(&["new"]);
}

#[test]
fn former_clients_do_not_reach_the_volume_that_takes_the_name() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volumes(&["vm", "other"], MIB).unwrap();
    fill_volume(&cluster, "other", 7);
    let guest = Guest::start(&cluster.get_uri("gateway-0", "vm"));
    guest.write_block(1);
    for volume in ["vm", "other"] {
        cluster.run(&["snapshot", "create", &format!("{volume}@daily")]);
    }
    let reader = Guest::start_reader(&cluster.get_uri("gateway-0", "vm@daily"));
    reader.verify_block(1);
    cluster.run(&["volume", "detach", "vm"]);
    let former_id = cluster.get_status("vm").id;
    cluster.run(&["volume", "rename", "vm", "archive"]);
    cluster.run(&["volume", "rename", "other", "vm"]);

    // Both processes reconnect by name, and resend their requests.
    cluster.kill(&["gateway-0"]);
    cluster.start_processes(&["gateway-0"]);
    guest.start_write(2);
    reader.start_read(7);
    guest.assert_request_waits();
    reader.assert_request_waits();
    drop((guest, reader));
    assert_eq!(["vm", "archive"].map(|volume| read_first_byte(&cluster, volume)), [7, 1]);
    let deletion = Request::for_volume("DELETE", "vm", "?force=true", Value::Null);
    let response =
        Api::new(&cluster, "controller-0").send(&deletion.add_header("If-Match", &former_id));
    assert_eq!(response.get_error(), (412, "precondition_failed"));
}

#[test]
fn names_survive_a_restore_and_a_loss_of_etcd() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, "controller-0");
    for (volume, byte) in [("a", 1), ("b", 2), ("c", 3)] {
        cluster.create_volume(volume, MIB);
        fill_volume(&cluster, volume, byte);
    }
    let backup = back_up_etcd(&cluster, "etcd-0");
    // Two volumes exchange their names, and a new one takes the former name of the third.
    for (name, new_name) in [("a", "temporary"), ("b", "a"), ("temporary", "b"), ("c", "d")] {
        cluster.run(&["volume", "rename", name, new_name]);
    }
    cluster.create_volume("c", MIB);
    fill_volume(&cluster, "c", 4);
    let guest = Guest::start(&cluster.get_uri("gateway-0", "d"));
    guest.verify_block(3);
    let expected_ids = list_fields(&api.query("/v1/volumes"), "/id");
    for backup in [Some(backup.as_str()), None] {
        rebuild_metadata(&cluster, backup);
        let volumes = api.query("/v1/volumes");
        assert_eq!(list_fields(&volumes, "/name"), ["a", "b", "c", "d"], "backup={backup:?}");
        assert_eq!(list_fields(&volumes, "/id"), expected_ids, "backup={backup:?}");
        assert_eq!(["a", "b", "c"].map(|volume| read_first_byte(&cluster, volume)), [2, 1, 4]);
        guest.verify_block(3);
        guest.write_block(3);
    }
}
