//! A former owner neither acknowledges a write nor returns old data after a takeover.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use mirrorvol_bench::client::ClientError;

use crate::harness::{
    Disk, MIB, TestCluster, Topology, VolumeState,
    scenario::{
        NODE_A, NODE_B, NODE_C, VOLUME, VOLUME_BYTES, assert_contains, assert_same_content,
        get_region,
    },
    wait_until,
};

const TAKEOVER: [&str; 5] = ["volume", "takeover", VOLUME, "--gateway", "gateway-1"];

/// Returns a cluster and a connection through `gateway-0` that has filled region 0 with 1.
fn start_with_owner() -> (TestCluster, Disk) {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let disk = cluster.attach(VOLUME);
    disk.fill_range(get_region(0), 1);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    (cluster, disk)
}

fn attach_successor(cluster: &TestCluster) -> Disk {
    wait_until("gateway-1 serves the volume", || cluster.try_attach("gateway-1", VOLUME))
}

/// Sends a read and a write of region 0, and calls `resume` once both are queued.
fn assert_fenced(former: &Disk, resume: impl FnOnce()) {
    let client = &former.volume.client;
    let (read, write, ()) = Disk::block_on(async {
        tokio::join!(biased; client.read(0, 4096), client.write(0, vec![9; 4096].into()), async {
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
            resume()
        })
    });
    assert!(read.is_err() && write.is_err(), "read={read:?} write={write:?}");
}

fn assert_successor_content(cluster: &TestCluster, successor: Disk) {
    assert_same_content(&successor.read_range(get_region(0)), &[2; MIB as usize]);
    assert_eq!(cluster.get_status(VOLUME).owner.unwrap().as_str(), "gateway-1");
    cluster.detach(VOLUME, successor);
    cluster.assert_images_converge(&[VOLUME]);
}

#[test]
fn takeover_fences_a_live_owner_before_the_successor_has_a_client() {
    let (cluster, former) = start_with_owner();
    let refusal = cluster.try_attach("gateway-1", VOLUME).err();
    assert!(matches!(refusal, Some(ClientError::Refused(_))), "{refusal:?}");
    cluster.run(&TAKEOVER);
    assert_fenced(&former, || ());
    // The former client reconnects, as QEMU does.
    assert!(cluster.try_attach("gateway-0", VOLUME).is_err());
    let successor = cluster.try_attach("gateway-1", VOLUME).unwrap();
    successor.fill_range(get_region(0), 2);
    assert!(cluster.try_attach("gateway-0", VOLUME).is_err());
    assert_successor_content(&cluster, successor);
}

#[test]
fn paused_owner_is_fenced_by_a_takeover_or_by_the_expiry_of_its_lease() {
    for uses_command in [true, false] {
        let (cluster, former) = start_with_owner();
        cluster.pause(&["gateway-0"]);
        if uses_command {
            cluster.run(&TAKEOVER);
        }
        let successor = attach_successor(&cluster);
        successor.fill_range(get_region(0), 2);
        assert_fenced(&former, || cluster.resume(&["gateway-0"]));
        assert_successor_content(&cluster, successor);
    }
}

#[test]
fn former_owner_serves_nothing_from_a_replica_that_missed_the_takeover() {
    let (cluster, former) = start_with_owner();
    cluster.pause(&["gateway-0", NODE_C]);
    cluster.run(&TAKEOVER);
    let successor = attach_successor(&cluster);
    successor.fill_range(get_region(0), 2);
    // The former owner now reaches only C, which holds the old data.
    cluster.pause(&["gateway-1", "controller", "etcd", NODE_A, NODE_B]);
    assert_fenced(&former, || {
        cluster.resume(&["gateway-0", NODE_C]);
        std::thread::sleep(std::time::Duration::from_secs(2));
        cluster.resume(&["gateway-1", "controller", "etcd", NODE_A, NODE_B]);
    });
    assert_successor_content(&cluster, successor);
}

#[test]
fn no_client_is_accepted_while_a_timed_out_takeover_has_not_fenced_the_replicas() {
    let cluster = TestCluster::start_with_volume(&[]);
    cluster.wait_for_status(VOLUME, "has no owner", |status| status.owner.is_none());
    // It would take the volume over once the gateway's registration has expired.
    cluster.stop(&["controller"]);
    let (client, is_healed) = (cluster.connect_etcd(), Arc::new(AtomicBool::new(false)));
    // The gateway becomes the owner in etcd, but does not learn that, and so fences nothing.
    let endpoint = cluster.start_etcd_proxy({
        let is_healed = is_healed.clone();
        move || {
            is_healed.load(Ordering::SeqCst)
                || Disk::block_on(client.read_record(&VOLUME.parse().unwrap()))
                    .is_ok_and(|stored| stored.unwrap().record.membership.owner.is_none())
        }
    });
    cluster.redirect_etcd_endpoint("gateway-0", &endpoint);
    for _ in 0..2 {
        let refusal = cluster.try_attach("gateway-0", VOLUME).err().expect("the volume is served");
        assert_contains(&refusal.to_string(), "the takeover did not finish");
    }
    is_healed.store(true, Ordering::SeqCst);
    cluster.attach(VOLUME).write(get_region(0));
}

#[test]
fn takeover_by_a_gateway_that_is_not_running_changes_nothing() {
    let (cluster, owner) = start_with_owner();
    cluster.stop(&["gateway-1"]);
    cluster.assert_refused(&TAKEOVER, "gateway-1 is not running");
    owner.fill_range(get_region(0), 2);
}

#[test]
fn client_reconnects_and_resends_after_a_takeover_and_its_reversal() {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    let load = cluster.start_load(&[VOLUME]);
    for _ in 0..3 {
        cluster.run(&TAKEOVER);
        cluster.run(&["volume", "takeover", VOLUME, "--gateway", "gateway-0"]);
        load.wait_for_progress();
    }
    load.finish();
    cluster.assert_recovery();
}
