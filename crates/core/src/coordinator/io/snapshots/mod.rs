//! The owner's part of snapshots: it loads and changes the directory, saves blocks before client
//! writes change them, and frees the blocks of deleted snapshots.
//!
//! Invariants:
//! - No client write is queued, and no copy or merge starts, while the directory is unknown, stale
//!   or being written. So each of them is ordered entirely before or after a change of the directory.
//! - If a write's old content cannot be saved, the write waits until every replica was asked for it.
//!   The snapshots' loss is then sequenced before the write, so no later recovery gives wrong data.
//! - A block that a disk has failed to read is not lost: only a successful read shows a loss.
//! - The volume is zero past its size before an intent ends, or the last sign of damage is removed.
//! - A slot is freed only after each write to its map was merged.

mod block_read;
mod catalog;
mod copier;
mod copy_obstacles;
mod copy_stage;
mod dependency_check;
mod directory_check;
mod group_member;
mod held_writes;
mod loader;
mod loss_scan;
mod operations;
mod pool;
mod reclaimer;
mod replica_read;
mod restorer;
mod revert_control;
mod reverter;
mod saved_blocks;
mod source_read;
mod source_repair;
mod tail_sweep;

use std::time::Duration;

pub use self::operations::{SnapshotIo, has_unread_replica};
use self::{
    catalog::{Catalog, Change, Source},
    copier::Copier,
    dependency_check::DependencyCheck,
    group_member::GroupMember,
    held_writes::HeldWrites,
    loader::Loader,
    loss_scan::LossScan,
    reclaimer::Reclaimer,
    restorer::WriteAccess,
    revert_control::RevertControl,
    tail_sweep::TailSweep,
};
use super::{requests::Requests, state::IoState};
use crate::{
    bitmap::BlockSet,
    block::Extent,
    clones::WritePolicy,
    coordinator::{
        dependencies::Dependencies,
        interface::{IoError, IoRequest},
        replica_view::ReplicaView,
        volume_access::VolumeAccess,
        window::Serial,
    },
    counter::Epoch,
    id::{Name, SnapshotId},
    message::{OwnerReply, SessionId},
    snapshot::SnapshotList,
};

/// Follows a failed read or write of the directory.
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Hash)]
enum State {
    Unknown {
        retry_time: Duration,
    },
    /// `is_final` implies that this owner had committed the head. Before that, a late member can
    /// still add writes of the previous owner, which may change the directory.
    Loading {
        loader: Loader,
        is_final: bool,
    },
    /// It was loaded while the volume was read-only, and serves only the record's list.
    Provisional(Catalog),
    Known(Catalog),
    Writing(Serial, Catalog),
}

impl Default for State {
    fn default() -> Self {
        Self::Unknown { retry_time: Duration::ZERO }
    }
}

#[derive(Clone, Default, Hash)]
pub struct Snapshots {
    state: State,
    held: HeldWrites,
    copier: Copier,
    reclaimer: Option<Reclaimer>,
    pub revert: RevertControl,
    tail_sweep: TailSweep,
    pub group: GroupMember,
    loss_scan: LossScan,
    dependency_checks: Vec<DependencyCheck>,
    /// The `LossTracker`'s lost blocks and the last scrub, when they were last examined.
    lost_blocks: BlockSet,
    scrub_request: Option<u64>,
    next_change_time: Duration,
    /// The last read or write of the directory failed.
    has_failed: bool,
    /// A node whose read errors keep the directory from being loaded.
    read_error_node: Option<Name>,
    /// `State::Writing` replaces a lost directory, which damages every snapshot.
    is_replacing_directory: bool,
}

impl Snapshots {
    pub fn hold_write(&mut self, serial: Serial, request: IoRequest) {
        self.held.insert_write(serial, request);
    }

    pub fn has_held_writes(&self) -> bool {
        !self.held.is_empty()
    }

    /// `Overwrite` means that a write which is held now would be released at once, with nothing saved.
    pub fn get_write_policy(&self) -> WritePolicy {
        let State::Known(catalog) = &self.state else { return WritePolicy::Wait };
        if !catalog.is_directory_stored() || catalog.directory.find_newest_layers().is_some() {
            WritePolicy::Save
        } else if self.held.is_empty() && !self.group.is_holding_writes() {
            WritePolicy::Overwrite
        } else {
            WritePolicy::Wait
        }
    }

    /// Requires a volume without a snapshot area.
    pub fn pop_held_write(&mut self) -> Option<(Serial, IoRequest)> {
        self.held.pop_write()
    }

    pub fn discard_orphans(&mut self, requests: &Requests) {
        self.held.discard_orphans(requests);
    }

    /// Returns whether the request completes when it is sequenced, and not when it is acknowledged.
    pub fn is_copy_write(&self, serial: Serial) -> bool {
        self.copier.is_copy_write(serial)
    }

    /// Work that has failed does not count, since it may be waiting for space or for an operator.
    pub fn has_work(&self, list: &SnapshotList, io_state: &IoState) -> bool {
        let has_failed =
            self.has_failed || self.reclaimer.as_ref().is_some_and(Reclaimer::is_retrying);
        match (io_state, &self.state) {
            (IoState::Writable, _) if !self.dependency_checks.is_empty() => true,
            (IoState::Writable, _) if self.revert.has_work() && !self.has_failed => true,
            _ if has_failed => false,
            (IoState::ReadOnly, _) => list.is_unconfirmed,
            (IoState::Writable, State::Known(catalog)) if catalog.source == Source::Lost => {
                list.is_unconfirmed || !list.requests.is_empty() || list.group.is_some()
            }
            (IoState::Writable, State::Known(catalog)) => {
                list.has_work()
                    || catalog.needs_repair()
                    || catalog.needs_copy()
                    || catalog.find_snapshot_to_keep(list).is_some()
                    || catalog.needs_intent_change(false)
                    || self.loss_scan.is_pending()
                    || self.tail_sweep.has_work()
            }
            (IoState::Writable, _) => true,
            _ => false,
        }
    }

    pub fn publish_snapshots(&self, list: &mut SnapshotList) {
        list.read_error_node =
            self.read_error_node.as_ref().or(self.copier.obstacles.get_read_error_node()).cloned();
        match &self.state {
            State::Provisional(catalog) => {
                catalog.publish_snapshots(list);
                self.revert.publish_revert(list, catalog);
                list.is_provisional = true;
                self.group.publish_phase(list, None);
            }
            State::Known(catalog)
                if (catalog.is_directory_stored() || !catalog.needs_repair())
                    && catalog.find_snapshot_to_keep(list).is_none() =>
            {
                self.loss_scan.publish_ranges(list);
                catalog.publish_snapshots(list);
                self.revert.publish_revert(list, catalog);
                list.is_provisional = false;
                catalog.remove_answered_requests(list);
                list.is_reclaiming = catalog.directory.0.iter().any(|entry| entry.is_deleted)
                    || self.reclaimer.as_ref().is_some_and(|it| !it.is_finished());
                list.blocking_snapshots = self.copier.obstacles.list_blocking_snapshots();
                list.is_pool_unreadable = self.copier.obstacles.is_pool_unreadable();
                let has_creation = list.list_requested_names().next().is_some();
                list.reclaim_progress = (self.reclaimer.as_ref().map(Reclaimer::get_progress))
                    .filter(|&progress| progress > 0 && has_creation && list.is_reclaiming);
                if catalog.source == Source::Stored {
                    (list.format_2_damage_epoch, list.unknown_damage_epoch) = (Epoch::ZERO, None);
                }
                self.group.publish_phase(list, Some(catalog));
            }
            _ => self.group.publish_phase(list, None),
        }
    }

    /// Handles the reply to a request with an `id` from `MIN_BATCH_REQUEST_ID` on.
    pub fn handle_batch_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        self.dependency_checks.iter_mut().for_each(|check| check.handle_reply(session, id, reply));
    }

    pub fn note_write(&mut self, extent: Extent) {
        self.copier.saved.note_write(extent);
        self.dependency_checks.iter_mut().for_each(|check| check.note_write(extent));
    }

    /// Discards each check and each result. An inherited write may be a lost entry or the overwrite
    /// of its block, and the checks have listed and read the sources' pages without it.
    pub fn restart_dependency_checks(&mut self, volume: &mut VolumeAccess) {
        self.dependency_checks.clear();
        for index in 0..volume.count_replicas() {
            volume.set_dependencies(index, Dependencies::Unchecked);
        }
    }

    fn check_dependencies(&mut self, io: &mut SnapshotIo, may_start: bool) {
        // A check could pass on a directory that this write is about to replace.
        if self.is_replacing_directory {
            return;
        }
        for index in io.volume.list_indexes(|replica| replica.needs_dependency_check()) {
            io.volume.set_dependencies(index, Dependencies::Checking);
            self.dependency_checks
                .push(DependencyCheck::new(io.volume.get_replica(index).get_session_id()));
        }
        if self.dependency_checks.is_empty() {
            return;
        }
        let list = &io.volume.get_record().snapshots;
        let may_have_lost_entries = list.is_loss_scan_pending
            || !list.lost_ranges.is_empty()
            || self.loss_scan.may_have_ranges();
        let merged_page = self.reclaimer.as_ref().and_then(Reclaimer::get_merged_page);
        let access = &mut match &self.state {
            State::Known(catalog)
                if may_start
                    && (catalog.is_directory_stored() || catalog.source == Source::Lost) =>
            {
                Some(WriteAccess {
                    directory: &catalog.directory,
                    copier: &mut self.copier,
                    merged_page,
                })
            }
            _ => None,
        };
        let check_count = self.dependency_checks.len();
        self.dependency_checks.retain_mut(|it| it.advance_check(io, may_have_lost_entries, access));
        if self.dependency_checks.len() < check_count {
            io.volume.get_context().request_control();
            // The check may have relied on a directory that is readable again, so no client write
            // may replace it on account of an earlier read.
            match &mut self.state {
                State::Loading { loader, .. } => loader.mark_outdated(),
                State::Known(catalog) if catalog.source == Source::Lost => {
                    self.state = State::default();
                    io.volume.get_context().request_io();
                }
                _ => {}
            }
        }
    }

    pub fn run_operations(&mut self, io: &mut SnapshotIo, io_state: &IoState) {
        let is_writable = can_change_area(io, io_state);
        let may_start = is_writable && !io.volume.is_draining();
        while let Some(state) = self.poll_next_state(io, io_state) {
            (self.state, self.is_replacing_directory) = (state, false);
        }
        self.check_dependencies(io, may_start);
        self.follow_losses(io);
        if let State::Provisional(catalog) = &self.state {
            self.revert.follow_provisional_catalog(io, catalog);
        }
        let Self {
            state: State::Known(catalog),
            held,
            copier,
            reclaimer,
            loss_scan,
            revert,
            tail_sweep,
            group,
            ..
        } = self
        else {
            return;
        };
        revert.advance_revert(io, catalog, held, reclaimer.as_ref(), may_start);
        let (layers, is_stored) =
            (catalog.directory.find_newest_layers(), catalog.is_directory_stored());
        copier.advance_copies(io, layers.unwrap_or_default(), held);
        reclaimer.iter_mut().for_each(|reclaimer| reclaimer.advance_step(io));
        for map_block in copier.take_written_pages() {
            reclaimer.iter_mut().for_each(|it| it.note_written_page(&io.area, map_block));
        }
        let reached_goal =
            reclaimer.as_ref().filter(|it| it.is_finished()).map(Reclaimer::get_goal);
        let group_change = group.advance_member(io.volume, catalog, reached_goal, may_start);
        if !group.is_holding_writes() {
            held.release_writes(io, |write| {
                is_stored && (layers.is_none() || write.unsaved.is_empty())
            });
        }
        if copier.poll_changed_losses() {
            loss_scan.request_scan();
            io.volume.get_context().request_control();
        }
        loss_scan.advance_scan(io, catalog, copier.get_pool_mut(), may_start);

        let record = io.volume.get_record();
        // The stream would replace the directory of a resync target, which may be the only valid one.
        let is_target = |it: ReplicaView| it.is_resyncing() && it.get_last_epoch().is_some();
        let has_writes = !held.is_empty() && !io.volume.list_replicas().any(is_target);
        let has_loss_intent = copier.obstacles.poll_loss_intent(held);
        let change = group_change.or_else(|| {
            catalog.choose_change(
                &record.snapshots,
                reached_goal,
                has_writes,
                has_loss_intent,
                revert.get_change(),
            )
        });
        // A damaged directory may have lost the intent of an import. If not even the name of a snapshot
        // remains, its replacement is empty, and no longer shows that damage.
        let ends_intent = matches!(change, Some(Change::SetRevertIntent(it)) if !it.is_active());
        let hides_damage = !is_stored && catalog.directory.0.is_empty();
        let has_damage = hides_damage || (is_stored && catalog.list_damaged().next().is_some());
        if revert.may_continue_import() {
            *tail_sweep = TailSweep::default();
        }
        let needs_zero_tail = (ends_intent || has_damage) && !revert.may_continue_import();
        tail_sweep
            .advance_sweep(io, needs_zero_tail && (may_start || (is_writable && hides_damage)));
        let awaits_sweep = needs_zero_tail
            && !tail_sweep.is_finished()
            && (ends_intent || hides_damage || matches!(change, Some(Change::Delete(_))));
        let record = io.volume.get_record();
        if let Some(change) = change.filter(|_| !awaits_sweep)
            // A snapshot is read from one replica, so every conflict must have its mark first.
            && (record.membership.are_members_compared || !matches!(change, Change::Create { .. }))
            && (may_start || (is_writable && (!is_stored || matches!(change, Change::SetLossIntent(_)))))
            && io.volume.get_context().poll_deadline(self.next_change_time)
        {
            if copier.is_idle() && reclaimer.as_ref().is_none_or(Reclaimer::is_idle) {
                let (mut catalog, new_id) = (catalog.clone(), SnapshotId(io.generate_number()));
                if catalog.source == Source::Lost {
                    self.is_replacing_directory = true;
                    self.restart_dependency_checks(io.volume);
                }
                let writes = catalog.apply_change(change, io.volume.get_record(), new_id);
                self.state = State::Writing(io.start_writes(writes), catalog);
            }
            return;
        }
        if let Some(reclaimer) =
            reclaimer.as_mut().filter(|_| may_start && is_stored && !revert.excludes_merges())
        {
            reclaimer.start_step(io, |page_index| copier.is_using_page(page_index));
        }
        if let Some(layers) = layers.filter(|_| is_writable && is_stored) {
            let merged_page = reclaimer.as_ref().and_then(Reclaimer::get_merged_page);
            let entries = &catalog.directory.0;
            let earlier_layers = &entries[..entries.len() - layers.len()];
            copier.start_copies(io, earlier_layers, layers, held, merged_page);
        }
    }

    /// Requests a scan after each scrub, each change of the lost blocks, and a takeover that needs one.
    fn follow_losses(&mut self, io: &mut SnapshotIo) {
        let State::Known(catalog) = &mut self.state else { return };
        let (lost_blocks, record) = (io.losses.get_lost_blocks(), io.volume.get_record());
        let has_changed = self.lost_blocks != *lost_blocks;
        if has_changed {
            self.lost_blocks.clone_from(lost_blocks);
            catalog.note_lost_blocks(lost_blocks);
        }
        let is_due = match self.scrub_request.replace(record.status.last_scrub.request) {
            Some(request) => request != record.status.last_scrub.request,
            None => {
                record.snapshots.is_loss_scan_pending || !record.snapshots.lost_ranges.is_empty()
            }
        };
        if has_changed || is_due {
            self.loss_scan.request_scan();
            io.volume.get_context().request_control();
        }
    }

    fn poll_next_state(&mut self, io: &mut SnapshotIo, io_state: &IoState) -> Option<State> {
        let (now, is_writable) = (io.volume.get_time(), can_change_area(io, io_state));
        let is_recovered = |block| self.lost_blocks.contains(block) && !io.losses.is_lost(block);
        let is_recovered = io.area.get_directory_blocks().into_iter().any(is_recovered);
        Some(match &mut self.state {
            State::Unknown { retry_time } => {
                let list = &io.volume.get_record().snapshots;
                // An operator can delete only a listed snapshot.
                let is_list_incomplete = list.is_unconfirmed
                    || (self.dependency_checks.iter())
                        .any(|check| check.is_blocked_by_unlisted_snapshot(list));
                let is_needed =
                    is_writable || (matches!(io_state, IoState::ReadOnly) && is_list_incomplete);
                if !is_needed || !io.volume.get_context().poll_deadline(*retry_time) {
                    return None;
                }
                State::Loading { loader: Loader::start(io), is_final: is_writable }
            }
            State::Loading { loader, is_final } => match loader.poll_catalog(io)? {
                Ok(catalog) if *is_final => self.adopt_catalog(io, catalog),
                Ok(catalog) => {
                    self.read_error_node = None;
                    io.volume.get_context().request_control();
                    State::Provisional(catalog)
                }
                Err(error) => {
                    if let IoError::ReadFailed { node, .. } = error {
                        self.read_error_node = Some(node);
                        io.volume.get_context().request_control();
                    }
                    self.has_failed = true;
                    State::Unknown { retry_time: now + RETRY_DELAY }
                }
            },
            State::Provisional(_) if is_writable => State::default(),
            State::Known(catalog) if catalog.source == Source::Lost && is_recovered => {
                State::default()
            }
            State::Provisional(_) | State::Known(_) => return None,
            State::Writing(serial, catalog) => match io.poll_writes(*serial)? {
                Ok(()) => {
                    let catalog = catalog.clone();
                    self.adopt_catalog(io, catalog)
                }
                // The outcome is unknown, and only a read of the directory shows it.
                Err(_) => {
                    (self.next_change_time, self.has_failed) = (now + RETRY_DELAY, true);
                    State::default()
                }
            },
        })
    }

    fn adopt_catalog(&mut self, io: &mut SnapshotIo, mut catalog: Catalog) -> State {
        if catalog.source == Source::Lost {
            // The tracker reads it again from time to time, and on each new member.
            io.losses.mark_lost(Extent::from_block(io.area.get_directory_block()));
        }
        catalog.note_lost_blocks(io.losses.get_lost_blocks());
        if self.lost_blocks != *io.losses.get_lost_blocks() {
            self.lost_blocks.clone_from(io.losses.get_lost_blocks());
            self.loss_scan.request_scan();
        }
        self.has_failed = io.volume.get_time() < self.next_change_time;
        self.read_error_node = None;
        self.held.restart_writes();
        self.copier.reset_layers();
        self.reclaimer = Reclaimer::new(&io.area, &catalog.directory);
        io.volume.get_context().request_control();
        State::Known(catalog)
    }
}

/// Writes are also sequenced while an absent member is ejected, but the area's queries need its answer.
fn can_change_area(io: &SnapshotIo, io_state: &IoState) -> bool {
    io_state.is_writable() && io.volume.can_acknowledge()
}
