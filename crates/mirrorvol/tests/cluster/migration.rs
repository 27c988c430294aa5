//! Two gateways and one volume: refusal, live migration and takeover.

use std::thread;

use crate::harness::{Disk, Guest, MIB, NODES, TestCluster, Topology, VolumeState, wait_until};

const GATEWAYS: [&str; 2] = ["gateway-0", "gateway-1"];

/// Returns a cluster whose volume `vm` has been written through the returned source connection.
fn start_source() -> (TestCluster, Disk) {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    cluster.create_volume("vm", 16 * MIB);
    let source = cluster.attach("vm");
    source.write(0..MIB);
    (cluster, source)
}

fn attach_destination(cluster: &TestCluster) -> Disk {
    let (_, uri) = cluster.create_attachment("vm", GATEWAYS[1], &["--migrate"]);
    cluster.try_attach_uri(&uri, "vm").unwrap()
}

#[track_caller]
fn assert_owner(cluster: &TestCluster, expected: &str) {
    assert_eq!(cluster.get_status("vm").owner.unwrap().as_str(), expected);
}

#[track_caller]
fn assert_attach_refused(cluster: &TestCluster, gateway: &str, expected: &str) {
    let error = cluster.try_attach(gateway, "vm").err().expect("the gateway served the volume");
    assert!(error.to_string().contains(expected), "{error}");
}

#[track_caller]
fn assert_write_fails(disk: &Disk) {
    Disk::block_on(disk.spawn_write(0..4096)).unwrap().unwrap_err();
}

#[test]
fn second_gateway_is_served_only_during_a_migration() {
    let (cluster, source) = start_source();
    assert_attach_refused(&cluster, GATEWAYS[1], "in use through gateway gateway-0");

    let destination = attach_destination(&cluster);
    source.write(MIB..2 * MIB);
    assert_owner(&cluster, GATEWAYS[0]);
    // A failed migration returns to the source, so the volume moves in both directions.
    for (index, disk) in [(1, &destination), (0, &source), (1, &destination)] {
        disk.verify_writes();
        disk.write(512..2 * MIB);
        assert_owner(&cluster, GATEWAYS[index]);
    }

    let source_id = &cluster.get_status("vm").attachments[0].id;
    cluster.run(&["volume", "detach", "vm", "--attachment", source_id]);
    assert_write_fails(&source);
    assert_attach_refused(&cluster, GATEWAYS[0], "this client is fenced");
    Guest::assert_refused(&cluster.get_uri(GATEWAYS[0], "vm"), "in use through gateway gateway-1");
    destination.verify_writes();
    cluster.assert_images_converge(&["vm"]);
}

#[test]
fn concurrent_writes_through_both_gateways_are_ordered_during_a_rack_outage() {
    let (cluster, source) = start_source();
    let destination = attach_destination(&cluster);
    // Both write parts of the same blocks, so two gateways that ordered writes would lose some.
    let write_concurrently = || {
        thread::scope(|scope| {
            for (disk, start) in [(&source, 0), (&destination, 512)] {
                scope.spawn(move || {
                    for index in 0..300 {
                        let offset_bytes = start + index % 32 * 1024;
                        disk.write(offset_bytes..offset_bytes + 512);
                        disk.verify_range(0..32 << 10);
                    }
                });
            }
        })
    };
    write_concurrently();
    cluster.kill(&[NODES[1]]);
    write_concurrently();
    cluster.start_processes(&[NODES[1]]);
    write_concurrently();
    cluster.assert_images_converge(&["vm"]);
}

#[test]
fn destination_continues_when_the_source_leaves_or_its_gateway_dies() {
    for is_killed in [false, true] {
        let (cluster, source) = start_source();
        let destination = attach_destination(&cluster);
        if is_killed {
            cluster.kill(&[GATEWAYS[0]]);
        }
        drop(source);
        destination.verify_writes();
        destination.write(0..2 * MIB);
        assert_owner(&cluster, GATEWAYS[1]);
        cluster.assert_images_converge(&["vm"]);
    }
}

#[test]
fn takeover_fences_a_live_gateway() {
    let (cluster, source) = start_source();
    cluster.run(&["volume", "takeover", "vm", "--gateway", GATEWAYS[1]]);
    assert_write_fails(&source);
    assert_attach_refused(&cluster, GATEWAYS[0], "reserved for gateway gateway-1");
    let destination = cluster.try_attach(GATEWAYS[1], "vm").unwrap();
    destination.verify_writes();
    destination.write(0..MIB);
    assert_owner(&cluster, GATEWAYS[1]);

    // Once its client has left, the other gateway needs no command.
    drop(destination);
    wait_until("gateway-0 serves the volume", || cluster.try_attach(GATEWAYS[0], "vm"))
        .verify_writes();
    cluster.wait_for_state("vm", VolumeState::Healthy);
}
