//! Explicit readers beside a running writer, whose changes need no takeover.

use std::{sync::atomic::Ordering, time::Duration};

use mirrorvol_bench::client::{Client, NbdUri};
use mirrorvol_core::{
    attachment::Command,
    format::{ActiveFormat, Format},
    id::AttachmentId,
    record::VolumeRecord,
};

use crate::{
    attachments::start_with_etcd_proxy,
    attachments_explicit::get_socket,
    harness::{Disk, Guest, NODES, TestCluster, VolumeState, wait_until},
    metadata_loss::rebuild_metadata,
};

struct Reader {
    id: String,
    uri: NbdUri,
    client: Client,
}

impl Reader {
    fn attach_reader(cluster: &TestCluster) -> Self {
        let (id, uri) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
        let client = Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();
        let reader = Self { id, uri, client };
        assert!(reader.is_served());
        reader
    }

    fn build_detach(&self) -> [&str; 5] {
        ["volume", "detach", "vm", "--attachment", &self.id]
    }

    fn is_served(&self) -> bool {
        Disk::block_on(self.client.read(0, 512)).is_ok()
    }
}

fn start_writer(cluster: &TestCluster) -> Guest {
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    guest.write_block(1);
    wait_until("the gateway has reported a writable volume", || {
        let record = read_record(cluster);
        let is_reported = record.membership.head.unwrap().epoch == record.membership.epoch
            && record.status.report.availability == mirrorvol_core::record::Availability::Writable;
        is_reported.then_some(()).ok_or(record.status.report)
    });
    guest
}

fn read_record(cluster: &TestCluster) -> VolumeRecord {
    let stored = Disk::block_on(cluster.connect_etcd().read_record(&"vm".parse().unwrap()));
    stored.unwrap().unwrap().record
}

#[test]
fn readers_come_and_go_without_a_takeover() {
    let cluster = TestCluster::start_for_guests();
    let guest = start_writer(&cluster);
    let epoch = read_record(&cluster).membership.epoch;
    for reader in [(); 3].map(|()| Reader::attach_reader(&cluster)) {
        cluster.run(&reader.build_detach());
        assert!(!reader.is_served(), "the detached reader is served");
        cluster.run(&reader.build_detach());
    }
    assert_eq!(read_record(&cluster).membership.epoch, epoch, "the volume was taken over");
    guest.write_block(2);
}

#[test]
fn rebuild_keeps_a_reader_and_its_detach() {
    for restores_backup in [false, true] {
        let cluster = TestCluster::start_for_guests();
        let guest = start_writer(&cluster);
        let detached = Reader::attach_reader(&cluster);
        let backup =
            restores_backup.then(|| crate::metadata_loss::back_up_etcd(&cluster, "etcd-0"));
        let kept = Reader::attach_reader(&cluster);
        cluster.run(&detached.build_detach());
        cluster.kill(&["gateway-0"]);
        rebuild_metadata(&cluster, backup.as_deref());
        cluster.start_processes(&["gateway-0"]);
        guest.write_block(2);
        cluster.wait_for_state("vm", VolumeState::Healthy);
        Guest::start_reader(&kept.uri).verify_block(2);
        assert!(Disk::block_on(Client::connect(&detached.uri, Duration::ZERO)).is_err());
        cluster.run(&kept.build_detach());
        assert_eq!(cluster.get_status("vm").attachments.len(), 1);
    }
}

#[test]
fn detach_of_a_reader_outlasts_a_dead_member() {
    let cluster = TestCluster::start_for_guests();
    let guest = start_writer(&cluster);
    let reader = Reader::attach_reader(&cluster);
    cluster.kill(&NODES[..1]);
    cluster.run(&reader.build_detach());
    assert!(!reader.is_served(), "the detached reader is served");
    guest.write_block(2);
    cluster.start_processes(&NODES[..1]);
    rebuild_metadata(&cluster, None);
    guest.write_block(3);
    assert!(!get_socket(&reader.uri).exists());
}

/// The test makes the first write of a detach whose controller then crashes.
#[test]
fn interrupted_detach_of_a_reader_succeeds_only_once_its_gateway_has_read_it() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let guest = start_writer(&cluster);
    let reader = Reader::attach_reader(&cluster);
    is_reachable.store(false, Ordering::SeqCst);
    let command = Command::Detach(Some(AttachmentId(u64::from_str_radix(&reader.id, 16).unwrap())));
    let mark_ended = |record: &mut VolumeRecord| {
        *record =
            record.apply_reader_command(&command, &ActiveFormat::new(Format::NEWEST)).unwrap();
        Ok::<_, anyhow::Error>(())
    };
    Disk::block_on(cluster.connect_etcd().update_record(&"vm".parse().unwrap(), mark_ended))
        .unwrap();
    cluster.assert_refused(&reader.build_detach(), "gateway-0");
    guest.write_block(2);
    is_reachable.store(true, Ordering::SeqCst);
    wait_until("the detach succeeds", || cluster.run_command(&reader.build_detach()));
    assert!(!reader.is_served(), "the detached reader is served");
    guest.write_block(3);
}
