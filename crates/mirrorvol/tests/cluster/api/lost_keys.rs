//! A repetition takes no effect after etcd has lost the record of its `Idempotency-Key`.

use serde_json::{Value, json};

use super::{Api, Request, crashes::install_interrupter, list_fields};
use crate::{
    harness::{MIB, NODES, TestCluster, Topology, wait_until},
    metadata_loss::{back_up_etcd, rebuild_metadata},
};

const OUTDATED: (u16, &str) = (409, "idempotency_key_outdated");

fn build_deletion(volume: &str) -> Request {
    Request::for_volume("DELETE", volume, "", Value::Null)
}

#[test]
fn repetitions_after_a_rebuild_are_refused_and_new_requests_are_not() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, "controller-0");
    let backup = back_up_etcd(&cluster, "etcd-0");
    cluster.create_volumes(&["plain", "prefixed"], MIB).unwrap();
    let images =
        ["plain", "prefixed"].map(|it| NODES.map(|node| cluster.get_image_path(it, node))).concat();
    // Only a written replica has an image, whose removal then shows the replica's deletion.
    for volume in ["plain", "prefixed"] {
        let disk = cluster.attach(volume);
        disk.write(0..MIB);
        cluster.detach(volume, disk);
    }
    wait_until("the images exist", || images.iter().find(|it| !it.exists()).map_or(Ok(()), Err));
    let mut requests = vec![
        api.add_prefixed_key(build_deletion("plain")),
        api.add_prefixed_key(build_deletion("prefixed")),
        api.add_prefixed_key(Request::new_creation("temporary")),
    ];
    for request in &requests {
        assert_eq!(api.send_until_final(request).status, 200);
    }
    cluster.run(&["volume", "rename", "temporary", "renamed"]);
    cluster.create_volumes(&["plain", "prefixed"], MIB).unwrap();
    let expected_ids = list_fields(&api.query("/v1/volumes"), "/id");
    // Only etcd has the tombstones.
    wait_until("the deleted volumes' images are gone", || {
        images.iter().find(|path| path.exists()).map_or(Ok(()), Err)
    });

    for backup in [Some(backup.as_str()), None] {
        rebuild_metadata(&cluster, backup);
        for request in &requests {
            assert_eq!(api.send_until_final(request).get_error(), OUTDATED, "{}", request.path);
        }
        assert_eq!(list_fields(&api.query("/v1/volumes"), "/id"), expected_ids);
        let labels =
            Request::for_volume("POST", "plain", "/labels", json!({"set": {"tier": "gold"}}));
        requests.push(api.add_prefixed_key(labels));
        assert_eq!(api.send_until_final(requests.last().unwrap()).status, 200);
        cluster.run(&["volume", "label", "plain", "--remove=tier"]);
    }
    let rebuild = Request::new("POST", "/v1/cluster/rebuild", json!({})).add_unprefixed_key();
    assert_eq!(api.send_until_final(&rebuild).status, 200);
}

/// Without a rebuild, a restore looks like a restart.
#[test]
fn unreported_restore_lets_no_request_run_again() {
    let cluster = TestCluster::start(Topology::default());
    let (interrupt_request, api) =
        (install_interrupter(&cluster), Api::new(&cluster, "controller-0"));
    let build_drain = |node: &str, is_enabled: bool| {
        Request::new("PUT", format!("/v1/nodes/{node}/drain"), json!({"is_enabled": is_enabled}))
    };
    let unfinished = api.add_prefixed_key(build_drain("node-0-0", true));
    interrupt_request(&unfinished);
    cluster.kill(&["etcd"]);
    let backup = cluster.back_up_data_dir("etcd-0");
    cluster.start_processes(&["etcd"]);
    assert_eq!(api.send_until_final(&unfinished).get_error(), OUTDATED);
    let prefixed = api.add_prefixed_key(build_drain("node-1-0", true));
    let plain = build_drain("node-2-0", true).add_unprefixed_key();
    assert_eq!([&prefixed, &plain].map(|it| api.send_until_final(it).status), [200, 409]);

    cluster.kill(&["etcd", "controller", "gateway", "node"]);
    cluster.restore_data_dir("etcd-0", &backup);
    // A node's witness counter would reveal the restore.
    cluster.start_processes(&["etcd", "controller"]);
    let responses = [&unfinished, &prefixed, &plain].map(|it| api.send_until_final(it));
    assert_eq!(responses.each_ref().map(|it| it.get_error()), [OUTDATED; 3]);
    assert_eq!(list_fields(&api.query("/v1/nodes"), "/is_draining"), [false; 3]);
}
