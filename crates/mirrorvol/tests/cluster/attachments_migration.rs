//! A live migration is two attached writers, and the detach of either one ends it.

use futures_util::poll;
use mirrorvol_bench::client::ClientError;

use crate::{
    attachments_rebuild::start_tcp_cluster,
    attachments_revocation::{
        CLIENT_KINDS, ClientKind, FIRST_BYTE, STALE_BYTE, SUCCESSOR_BYTE, Writer,
        assert_first_block,
    },
    harness::{Disk, Guest, NODES, TestCluster, Topology, VolumeState, scenario::VOLUME},
    raw_nbd::LOOPBACK_TCP_OPTION,
};

const GATEWAYS: [&str; 2] = ["gateway-0", "gateway-1"];

/// Returns the source, which has written `FIRST_BYTE`, and the destination.
fn start_migration(cluster: &TestCluster, volume: &str, source_kind: ClientKind) -> [Writer; 2] {
    let source = Writer::start_with_volume(cluster, volume, source_kind);
    [source, Writer::start(cluster, volume, GATEWAYS[1], ClientKind::Tcp, &["--migrate"])]
}

#[test]
fn detach_keeps_the_other_side_whichever_guest_has_read_or_written_last() {
    let cluster = start_tcp_cluster();
    let mut detached_writers = Vec::new();
    for kind in CLIENT_KINDS {
        for (last_index, kept_index) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let volume = format!("{kind:?}-{last_index}-{kept_index}");
            let mut writers = start_migration(&cluster, &volume, kind);
            writers[last_index].guest.write_block(SUCCESSOR_BYTE);
            writers[1 - last_index].guest.verify_block(SUCCESSOR_BYTE);
            writers.swap(0, kept_index);
            let [kept, detached] = writers;
            detached.detach_guest(&cluster);
            detached.guest.start_write(STALE_BYTE);
            kept.guest.verify_block(SUCCESSOR_BYTE);
            kept.guest.write_block(FIRST_BYTE);
            detached_writers.push((detached, kept));
        }
    }
    for (detached, kept) in detached_writers {
        detached.assert_locked_out(&cluster);
        kept.guest.verify_block(FIRST_BYTE);
    }
}

#[test]
fn either_side_continues_after_the_detach_of_a_crashed_owners_guest() {
    for crashed_index in [0, 1] {
        let cluster = start_tcp_cluster();
        let writers = start_migration(&cluster, "migrated", ClientKind::Tcp);
        let (detached, kept) = (&writers[crashed_index], &writers[1 - crashed_index]);
        detached.guest.verify_block(FIRST_BYTE);
        cluster.kill(&[GATEWAYS[crashed_index]]);
        detached.guest.start_write(STALE_BYTE);
        kept.guest.start_write(SUCCESSOR_BYTE);
        detached.detach_guest(&cluster);
        kept.guest.finish_request();
        cluster.start_processes(&[GATEWAYS[crashed_index]]);
        detached.assert_locked_out(&cluster);
        kept.guest.verify_block(SUCCESSOR_BYTE);
    }
}

#[test]
fn exit_of_a_guest_ends_neither_attachment_and_a_takeover_ends_the_other_gateways() {
    let cluster = start_tcp_cluster();
    let [source, destination] = start_migration(&cluster, "migrated", ClientKind::Tcp);
    destination.guest.write_block(SUCCESSOR_BYTE);
    destination.guest.disconnect();
    drop(source.guest);
    let status = cluster.wait_for_status("migrated", "is released", |it| it.owner.is_none());
    assert_eq!(status.attachments.len(), 2);
    // An attachment is valid only on its own gateway.
    let mut moved_uri = destination.uri.clone();
    moved_uri.export.clone_from(&source.uri.export);
    assert!(Guest::try_start(&moved_uri, |it| it).is_err(), "the source has moved");

    cluster.run(&["volume", "takeover", "migrated", "--gateway", GATEWAYS[1]]);
    assert!(Guest::try_start(&source.uri, |it| it).is_err(), "the source is served");
    assert_first_block(&cluster, "migrated", SUCCESSOR_BYTE);
    Guest::start(&destination.uri).write_block(FIRST_BYTE);
}

#[test]
fn migration_admits_one_more_writer_on_one_more_gateway() {
    let topology = Topology { gateways: 3, ..Topology::default() };
    let cluster = TestCluster::start_with_options(topology, &[LOOPBACK_TCP_OPTION]);
    let _source = Writer::start_with_volume(&cluster, VOLUME, ClientKind::Unix);
    let assert_attach_refused = |options: &[&str], expected| {
        cluster.assert_refused(&[&["volume", "attach", VOLUME], options].concat(), expected);
    };
    assert_attach_refused(&["--gateway=gateway-1"], "--migrate");
    assert_attach_refused(&["--gateway=gateway-0", "--migrate"], "already writes");
    cluster.create_attachment(VOLUME, GATEWAYS[1], &["--migrate"]);
    assert_attach_refused(&["--gateway=gateway-1", "--migrate"], "already writes");
    assert_attach_refused(&["--gateway=gateway-2", "--migrate"], "volume detach");
    assert_eq!(cluster.get_status(VOLUME).attachments.len(), 2);
}

#[test]
fn destination_that_owns_the_volume_needs_no_etcd_for_its_first_write() {
    for is_source_detached in [false, true] {
        let cluster = start_tcp_cluster();
        let [source, destination] = start_migration(&cluster, "migrated", ClientKind::Tcp);
        if is_source_detached {
            source.detach_guest(&cluster);
        }
        // The read makes `gateway-1` the owner, so the write needs no handover.
        destination.guest.verify_block(FIRST_BYTE);
        cluster.wait_for_state("migrated", VolumeState::Healthy);
        cluster.kill(&["etcd-0"]);
        destination.guest.write_block(SUCCESSOR_BYTE);
    }
}

#[test]
fn unanswered_write_fails_instead_of_replacing_a_later_write_of_the_other_gateway() {
    let cluster = start_tcp_cluster();
    let uri = cluster.create_attachment(VOLUME, GATEWAYS[0], &[]).1;
    let source = cluster.try_attach_uri(&uri, VOLUME).unwrap();
    let destination = Writer::start(&cluster, VOLUME, GATEWAYS[1], ClientKind::Tcp, &["--migrate"]);
    source.fill_range(0..4096, FIRST_BYTE);
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    cluster.kill(&NODES[1..]);
    cluster.wait_for_state(VOLUME, VolumeState::ReadOnly);
    let mut write = Box::pin(source.volume.client.write(0, vec![STALE_BYTE; 4096].into()));
    assert!(Disk::block_on(async { poll!(&mut write) }).is_pending());
    // Its answer shows that the owner has the write.
    source.read_range(4096..8192);
    cluster.pause(&[GATEWAYS[0]]);
    cluster.start_processes(&NODES[1..]);
    destination.guest.write_block(SUCCESSOR_BYTE);

    cluster.resume(&[GATEWAYS[0]]);
    let result = Disk::block_on(write);
    destination.guest.verify_block(SUCCESSOR_BYTE);
    assert!(matches!(result, Err(ClientError::Request { .. })), "{result:?}");
    source.fill_range(0..4096, FIRST_BYTE);
}
