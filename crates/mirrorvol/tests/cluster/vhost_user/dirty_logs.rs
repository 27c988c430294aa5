//! Which migrations a destination starts, and which it refuses because their dirty page log was lost.

use std::{
    fs::File,
    io::Read,
    os::{fd::AsRawFd, unix::fs::FileExt},
    sync::atomic::Ordering,
    thread,
    time::Duration,
};

use futures_util::poll;
use mirrorvol_bench::client::{
    NbdUri,
    vhost_user::driver::{ControlChannel, DRIVER_FEATURES, GuestDriver, create_shared_file},
};
use mirrorvol_core::attachment::Attachments;
use vhost::{
    VhostBackend, VhostUserDirtyLogRegion, VringConfigData,
    vhost_user::{VhostUserVirtioFeatures, message::VhostUserHeaderFlag},
};

use super::{
    attach_guest,
    incoming_qemu::IncomingQemu,
    scripted_guest::{MEMORY_BYTES, ScriptedGuest, connect_channel},
};
use crate::{
    attachments::start_with_etcd_proxy,
    harness::{Disk, MIB, TestCluster, Topology, wait_until},
    metadata_loss::rebuild_metadata,
};

/// Those of a front end that logs dirty pages.
const MIGRATION_FEATURES: u64 = DRIVER_FEATURES | VhostUserVirtioFeatures::LOG_ALL.bits();
pub const LOG_BYTES: u64 = MEMORY_BYTES / 4096 / 8;
/// The first has only the marker in the ring.
const FORMATS: [&str; 2] = ["--cluster-format=6", "--cluster-format=7"];

fn send_log(guest: &ScriptedGuest, log: &File) {
    let (mmap_size, mmap_handle) = (LOG_BYTES, log.as_raw_fd());
    let region = VhostUserDirtyLogRegion { mmap_size, mmap_offset: 0, mmap_handle };
    guest.call_backend(move |frontend| frontend.set_log_base(0, Some(region)));
}

pub fn start_logging(guest: &ScriptedGuest, log: &File) {
    send_log(guest, log);
    guest.call_backend(|frontend| frontend.set_features(MIGRATION_FEATURES));
}

/// Reconnects like a QEMU that is migrating its guest, or has done so. Returns once the gateway has
/// opened the volume and read the queues.
pub fn reconnect_with_log(guest: &mut ScriptedGuest, uri: &NbdUri, log: &File) {
    guest.channel = connect_channel(uri);
    Disk::block_on(guest.driver.start_queues(&guest.channel, MIGRATION_FEATURES)).unwrap();
    send_log(guest, log);
    Disk::block_on(guest.channel.read_config()).unwrap();
    guest.call_backend(|frontend| frontend.get_features().map(drop));
}

struct Migration {
    cluster: TestCluster,
    source: ScriptedGuest,
    source_uri: NbdUri,
    destination_uri: NbdUri,
    log: File,
}

impl Migration {
    fn attach_gateways(format: &str) -> Self {
        let topology = Topology { gateways: 2, ..Topology::default() };
        let cluster = TestCluster::start_with_options(topology, &[format]);
        cluster.create_volume("vm", MIB);
        Self::attach_volume(cluster)
    }

    fn attach_volume(cluster: TestCluster) -> Self {
        let source_uri = attach_guest(&cluster, "vm", "gateway-0", &[]);
        let mut source = ScriptedGuest::start(&source_uri);
        let destination_uri = attach_guest(&cluster, "vm", "gateway-1", &["--migrate"]);
        source.write_block(0, 1);
        let log = create_shared_file(LOG_BYTES).unwrap();
        Self { cluster, source, source_uri, destination_uri, log }
    }

    fn read_under_logging(&mut self) {
        start_logging(&self.source, &self.log);
        self.source.verify_block(0, 1);
    }

    /// Returns a front end that receives the guest, once the record shows that.
    fn read_beside_incoming_front_end(&mut self) -> (IncomingQemu, ControlChannel) {
        let mut incoming = IncomingQemu::start(&self.destination_uri);
        incoming.0.receive_memory();
        self.read_under_logging();
        self.wait_for_attachments(|it| it.iter_received_logs().next().is_some());
        incoming
    }

    fn wait_for_attachments(&self, is_expected: impl Fn(&Attachments) -> bool) {
        let etcd = self.cluster.connect_etcd();
        wait_until("the record has the expected logs", || {
            let stored = Disk::block_on(etcd.read_record(&"vm".parse().unwrap())).unwrap().unwrap();
            is_expected(&stored.record.attachments)
                .then_some(())
                .ok_or(format!("{:?}", stored.record.attachments))
        })
    }

    fn detach_destination(&self) {
        let id = &self.cluster.get_status("vm").attachments[1].id;
        self.cluster.run(&["volume", "detach", "vm", "--attachment", id]);
    }

    fn replace_destination(&mut self) {
        self.detach_destination();
        self.destination_uri = attach_guest(&self.cluster, "vm", "gateway-1", &["--migrate"]);
    }

    fn crash_source_gateway(&self) {
        self.cluster.kill(&["gateway-0"]);
        self.cluster.start_processes(&["gateway-0"]);
    }

    /// QEMU clears the bits that it reads.
    fn read_log(&self) {
        self.log.write_all_at(&[0; LOG_BYTES as usize], 0).unwrap();
    }

    #[track_caller]
    fn assert_destination_starts(&self) {
        let mut destination = self.source.copy_guest(&self.destination_uri);
        destination.start_queues();
        destination.verify_block(0, 1);
        Disk::block_on(destination.channel.disconnect()).unwrap();
    }

    #[track_caller]
    fn assert_destination_is_refused(&self) {
        let (cluster, mut destination) =
            (&self.cluster, self.source.copy_guest(&self.destination_uri));
        let _announcements = destination.open_backend_channel();
        let id = cluster.get_status("vm").attachments[1].id.clone();
        destination.start_write(1, 0, 2);
        let mut start =
            Box::pin(destination.driver.start_queues(&destination.channel, DRIVER_FEATURES));
        assert!(Disk::block_on(async { poll!(&mut start) }).is_pending());
        cluster.wait_for_status("vm", "has only the source", |it| it.attachments.len() == 1);
        cluster.wait_for_log("gateway-1", "memory may be stale");
        // QEMU would run the guest after a reply, and also after a close.
        for command in ["restart", "kill"] {
            cluster.control_processes(command, &["gateway-1"]).unwrap();
        }
        cluster.start_processes(&["gateway-1"]);
        cluster.run(&["volume", "detach", "vm", "--attachment", &id]);
        assert!(Disk::block_on(async { poll!(&mut start) }).is_pending());
    }
}

#[test]
fn destination_starts_unless_the_source_has_lost_its_dirty_log() {
    for format in FORMATS {
        let mut migration = Migration::attach_gateways(format);
        // The migration is cancelled before the source reconnects.
        migration.read_under_logging();
        migration.crash_source_gateway();
        migration.source.reconnect(&migration.source_uri);
        migration.read_under_logging();
        migration.source.stop_queues();
        migration.assert_destination_starts();

        // The source reconnects in time, and marks all pages.
        migration.source.start_queues();
        migration.read_under_logging();
        migration.crash_source_gateway();
        reconnect_with_log(&mut migration.source, &migration.source_uri, &migration.log);
        migration.cluster.control_processes("restart", &["gateway-0"]).unwrap();
        migration.source.stop_queues();
        migration.assert_destination_starts();

        // The source reconnects after the migration's end, so QEMU never reads that log.
        migration.source.start_queues();
        migration.read_under_logging();
        migration.crash_source_gateway();
        reconnect_with_log(&mut migration.source, &migration.source_uri, &migration.log);
        migration.assert_destination_is_refused();
        migration.source.verify_block(0, 1);
    }
}

#[test]
fn death_after_the_last_reply_is_refused_and_the_next_migration_is_not() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    migration.read_under_logging();
    migration.source.stop_queues();
    migration.crash_source_gateway();
    migration.assert_destination_is_refused();
    migration.destination_uri = attach_guest(&migration.cluster, "vm", "gateway-1", &["--migrate"]);
    migration.assert_destination_starts();
}

#[test]
fn guest_leaves_a_gateway_that_died_during_a_cancelled_migration() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    migration.read_beside_incoming_front_end();
    migration.cluster.kill(&["gateway-0"]);
    migration.replace_destination();
    migration.assert_destination_starts();
}

#[test]
fn destination_starts_after_the_source_has_read_its_log_and_is_detached() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    migration.read_under_logging();
    migration.source.stop_queues();
    migration.read_log();
    let id = &migration.cluster.get_status("vm").attachments[0].id;
    migration.cluster.run(&["volume", "detach", "vm", "--attachment", id]);
    migration.assert_destination_starts();
}

#[test]
fn paused_guest_migrates_after_a_restart_of_its_gateway() {
    for format in FORMATS {
        let mut migration = Migration::attach_gateways(format);
        migration.source.stop_queues();
        migration.crash_source_gateway();
        migration.source.reconnect(&migration.source_uri);
        start_logging(&migration.source, &migration.log);
        migration.assert_destination_starts();
    }
}

/// Known issue: such a guest looks like a paused one, whose log QEMU can read for the last time at once.
#[test]
#[should_panic(expected = "the guest is frozen")]
fn only_request_of_a_migrating_guest_is_answered_after_a_restart_of_its_gateway() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    migration.read_under_logging();
    migration.cluster.kill(&["gateway-0"]);
    migration.source.start_write(1, 0, 2);
    migration.cluster.start_processes(&["gateway-0"]);
    reconnect_with_log(&mut migration.source, &migration.source_uri, &migration.log);
    // Nothing shows that the gateway has decided to wait.
    thread::sleep(Duration::from_secs(3));
    migration.source.driver.take_answer(0).expect("the guest is frozen");
}

/// QEMU before 9.1 does this after a second crash under a guest that was paused during the first.
#[test]
fn migration_starts_on_a_connection_without_a_memory_table() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    migration.crash_source_gateway();
    migration.source.channel = connect_channel(&migration.source_uri);
    start_logging(&migration.source, &migration.log);
    let (queue_max_size, queue_size) = (16, 16);
    let ring = VringConfigData { queue_max_size, queue_size, ..VringConfigData::default() };
    migration.source.call_backend(move |frontend| frontend.set_vring_addr(0, &ring));
    // A position of 0 would break the destination's queue. QEMU reads the right one after a failure.
    Disk::block_on(migration.source.channel.stop_queues()).unwrap_err();
}

#[test]
fn destination_announces_its_size_to_a_migrated_guest() {
    for has_used_queues in [true, false] {
        let migration = Migration::attach_gateways(FORMATS[1]);
        migration.source.stop_queues();
        let mut destination = migration.source.copy_guest(&migration.destination_uri);
        if !has_used_queues {
            destination.driver = GuestDriver::new(MEMORY_BYTES).unwrap();
        }
        let mut announcements = destination.open_backend_channel();
        destination.start_queues();
        announcements.read_exact(&mut [0; 12]).unwrap();
    }
}

#[test]
fn guest_waits_for_a_source_that_has_lost_its_registration_and_then_starts() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    migration.read_under_logging();
    migration.source.stop_queues();
    migration.cluster.pause(&["gateway-0"]);
    migration.read_log();
    thread::scope(|scope| {
        scope.spawn(|| {
            migration.cluster.wait_for_log("gateway-1", "memory may be stale");
            migration.cluster.resume(&["gateway-0"]);
        });
        migration.assert_destination_starts();
    });
}

#[test]
fn guest_starts_without_a_source_that_had_lost_etcd_at_the_stop() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let mut migration = Migration::attach_volume(cluster);
    let _announcements = migration.source.open_backend_channel();
    migration.read_beside_incoming_front_end();
    is_reachable.store(false, Ordering::SeqCst);
    migration.source.stop_queues();
    migration.read_log();
    migration.assert_destination_starts();
}

#[test]
fn evidence_of_a_read_log_does_not_outlast_the_next_start_of_the_queues() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let mut migration = Migration::attach_volume(cluster);
    let _announcements = migration.source.open_backend_channel();
    migration.read_beside_incoming_front_end();
    is_reachable.store(false, Ordering::SeqCst);
    migration.source.stop_queues();
    is_reachable.store(true, Ordering::SeqCst);
    migration.source.start_queues();
    migration.read_beside_incoming_front_end();
    migration.cluster.kill(&["gateway-0"]);
    assert_stale_copy_does_not_start(&migration, &migration.destination_uri);
}

#[test]
fn guest_boots_at_the_destination_after_the_death_of_its_source() {
    for has_incoming_front_end in [true, false] {
        let mut migration = Migration::attach_gateways(FORMATS[1]);
        match has_incoming_front_end {
            true => drop(migration.read_beside_incoming_front_end()),
            false => migration.read_under_logging(),
        }
        drop(migration.source);
        ScriptedGuest::start(&migration.destination_uri).verify_block(0, 1);
    }
}

#[test]
fn memory_that_was_saved_without_a_destination_is_refused_if_its_log_was_lost() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    migration.detach_destination();
    migration.source.verify_block(0, 1);
    migration.read_under_logging();
    migration.cluster.kill(&["gateway-0"]);
    migration.destination_uri = attach_guest(&migration.cluster, "vm", "gateway-1", &["--migrate"]);
    migration.assert_destination_is_refused();
}

fn assert_stale_copy_does_not_start(migration: &Migration, uri: &NbdUri) {
    assert_stale_guest_does_not_start(migration, &migration.source.copy_guest(uri));
}

fn assert_stale_guest_does_not_start(migration: &Migration, guest: &ScriptedGuest) {
    let mut start = Box::pin(guest.driver.start_queues(&guest.channel, DRIVER_FEATURES));
    wait_until("the guest is reported", || {
        let is_started = Disk::block_on(async { poll!(&mut start) }).is_ready();
        assert!(!is_started, "the guest runs with stale memory");
        migration
            .cluster
            .read_logs()
            .contains("memory may be stale")
            .then_some(())
            .ok_or("it is not")
    });
}

/// QEMU sends a further message after the last reply, and reads the log only if that succeeds.
#[test]
fn connection_outlasts_a_death_after_the_last_marker_until_the_log_is_read() {
    for format in FORMATS {
        let mut migration = Migration::attach_gateways(format);
        migration.detach_destination();
        let mut announcements = migration.source.open_backend_channel();
        migration.read_under_logging();
        migration.source.stop_queues();
        migration.cluster.kill(&["gateway-0"]);
        let message = Disk::block_on(migration.source.channel.call_backend(|frontend| {
            frontend.set_hdr_flags(VhostUserHeaderFlag::empty());
            frontend.set_owner()
        }));
        message.expect("the connection has closed before the read of the log");
        // Its main loop then reads the second channel.
        announcements.read_to_end(&mut Vec::new()).unwrap();
        migration.source.wait_until_closed();
    }
}

#[test]
fn memory_that_was_saved_beside_an_unused_destination_is_refused_if_its_log_was_lost() {
    for is_restored_at_source in [true, false] {
        let mut migration = Migration::attach_gateways(FORMATS[1]);
        migration.read_under_logging();
        migration.crash_source_gateway();
        migration.replace_destination();
        let Migration { source_uri, destination_uri, .. } = &migration;
        let uri = if is_restored_at_source { source_uri } else { destination_uri };
        assert_stale_copy_does_not_start(&migration, uri);
    }
}

#[test]
fn memory_that_was_saved_beside_an_incoming_qemu_is_refused_at_its_source() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    migration.read_beside_incoming_front_end();
    migration.crash_source_gateway();
    assert_stale_copy_does_not_start(&migration, &migration.source_uri);
}

#[test]
fn memory_that_was_saved_beside_an_incoming_qemu_is_refused_at_a_later_destination() {
    for loads_file in [false, true] {
        let mut migration = Migration::attach_gateways(FORMATS[1]);
        let mut incoming = IncomingQemu::start(&migration.destination_uri);
        migration.read_under_logging();
        migration.cluster.kill(&["gateway-0"]);
        if loads_file {
            incoming.0.receive_memory();
            migration.wait_for_attachments(|it| it.has_unread_log(|log| log.is_awaited));
        }
        drop(incoming);
        migration.replace_destination();
        assert_stale_copy_does_not_start(&migration, &migration.destination_uri);
    }
}

/// Known issue: the destination sees what it does in
/// `guest_leaves_a_gateway_that_died_during_a_cancelled_migration`.
#[test]
#[should_panic(expected = "the guest runs with stale memory")]
fn copy_of_a_received_stream_is_refused_at_a_later_destination() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    migration.read_beside_incoming_front_end();
    migration.cluster.kill(&["gateway-0"]);
    migration.replace_destination();
    assert_stale_copy_does_not_start(&migration, &migration.destination_uri);
}

/// The first destination never starts its queues, and passes the memory on.
#[test]
fn stale_guest_that_arrived_paused_is_refused_after_the_detach_of_its_source() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    migration.read_beside_incoming_front_end();
    migration.cluster.kill(&["gateway-0"]);
    migration.cluster.run(&["volume", "detach", "vm"]);
    let uri = attach_guest(&migration.cluster, "vm", "gateway-1", &[]);
    assert_stale_copy_does_not_start(&migration, &uri);
}

#[test]
fn lost_log_is_refused_although_a_rebuild_has_erased_its_entries() {
    for crashes_first in [false, true] {
        let mut migration = Migration::attach_gateways(FORMATS[1]);
        let (_qemu, channel) = migration.read_beside_incoming_front_end();
        if crashes_first {
            migration.crash_source_gateway();
        }
        rebuild_metadata(&migration.cluster, None);
        if !crashes_first {
            migration.wait_for_attachments(|it| it.has_unread_log(|_| true));
            migration.cluster.kill(&["gateway-0"]);
        }
        let guest =
            ScriptedGuest { driver: migration.source.driver.copy_driver().unwrap(), channel };
        assert_stale_guest_does_not_start(&migration, &guest);
    }
}

#[test]
fn migration_is_not_refused_for_the_log_of_another_guest() {
    for is_sibling_destroyed in [true, false] {
        let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
        cluster.create_volume("vm", MIB);
        cluster.run(&["volume", "share", "vm"]);
        let mut sibling = ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-0", &[]));
        let mut migration = Migration::attach_volume(cluster);
        start_logging(&sibling, &migration.log);
        sibling.verify_block(0, 1);
        migration.wait_for_attachments(|it| it.has_unread_log(|_| true));
        if is_sibling_destroyed {
            drop(sibling);
            migration.wait_for_attachments(|it| !it.has_unread_log(|_| true));
        } else {
            migration.crash_source_gateway();
            migration.source.reconnect(&migration.source_uri);
        }
        migration.read_under_logging();
        migration.source.stop_queues();
        migration.assert_destination_starts();
    }
}

/// The guest's own driver starts with new rings, after its firmware has read the kernel.
fn assert_new_driver_does_not_start(migration: &Migration, channel: ControlChannel) {
    let driver = GuestDriver::new(MEMORY_BYTES).unwrap();
    assert_stale_guest_does_not_start(migration, &ScriptedGuest { driver, channel });
}

#[test]
fn guest_that_migrated_between_two_drivers_is_refused_if_its_log_was_lost() {
    for reloads_destination in [false, true] {
        let mut migration = Migration::attach_gateways(FORMATS[1]);
        let (_qemu, incoming) = migration.read_beside_incoming_front_end();
        migration.cluster.kill(&["gateway-0"]);
        if reloads_destination {
            migration.cluster.control_processes("restart", &["gateway-1"]).unwrap();
        }
        assert_new_driver_does_not_start(&migration, incoming);
    }
}

/// Saves the guest while its gateway dies, and returns the URI of a new attachment on the other gateway.
fn lose_log_and_move_attachment(migration: &mut Migration) -> NbdUri {
    migration.detach_destination();
    migration.read_under_logging();
    migration.cluster.kill(&["gateway-0"]);
    migration.cluster.run(&["volume", "detach", "vm"]);
    attach_guest(&migration.cluster, "vm", "gateway-1", &[])
}

#[test]
fn guest_that_was_saved_between_two_drivers_is_refused_if_its_log_was_lost() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    // The saved guest's process must exit before another one writes through its socket.
    migration.source.stop_queues();
    Disk::block_on(migration.source.channel.disconnect()).unwrap();
    let saved_qemu;
    (saved_qemu, migration.source.channel) = IncomingQemu::start(&migration.source_uri);
    migration.source.start_queues();
    migration.read_under_logging();
    migration.crash_source_gateway();
    drop(saved_qemu);
    let (_qemu, channel) = IncomingQemu::start(&migration.source_uri);
    assert_new_driver_does_not_start(&migration, channel);
}

/// Known issue: without the volume's entry, this looks like a complete save.
#[test]
#[should_panic(expected = "the guest runs with stale memory")]
fn guest_that_was_saved_between_two_drivers_is_refused_before_format_7() {
    let mut migration = Migration::attach_gateways(FORMATS[0]);
    let (_qemu, channel) = IncomingQemu::start(&lose_log_and_move_attachment(&mut migration));
    assert_new_driver_does_not_start(&migration, channel);
}

#[test]
fn guest_whose_driver_started_after_the_loss_of_its_log_is_refused_at_a_later_attachment() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    let (_qemu, channel) = IncomingQemu::start(&lose_log_and_move_attachment(&mut migration));
    let mut guest = ScriptedGuest { driver: GuestDriver::new(MEMORY_BYTES).unwrap(), channel };
    guest.start_write(0, 0, 2);
    assert_stale_guest_does_not_start(&migration, &guest);
}

#[test]
fn guest_that_was_saved_between_two_drivers_starts_after_a_boot_and_a_complete_save() {
    let mut migration = Migration::attach_gateways(FORMATS[1]);
    let uri = lose_log_and_move_attachment(&mut migration);
    migration.source = ScriptedGuest::start(&uri);
    migration.wait_for_attachments(|it| !it.has_unread_log(|_| true));
    migration.read_under_logging();
    migration.source.stop_queues();
    migration.read_log();
    Disk::block_on(migration.source.channel.disconnect()).unwrap();

    let (_qemu, channel) = IncomingQemu::start(&uri);
    let mut guest = ScriptedGuest { driver: GuestDriver::new(MEMORY_BYTES).unwrap(), channel };
    guest.start_queues();
    guest.verify_block(0, 1);
}
