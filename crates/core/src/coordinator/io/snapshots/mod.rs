//! The owner's part of snapshots: it loads and changes the directory, saves blocks before client
//! writes change them, and frees the blocks of deleted snapshots.
//!
//! Invariant: no client write is queued, and no copy or merge runs, while the directory is unknown or
//! being written. So each of them is ordered entirely before or after a change of the directory.

mod catalog;
mod copier;
mod held_writes;
mod operations;
mod pool;
mod reclaimer;

use std::time::Duration;

pub use self::operations::SnapshotIo;
use self::{
    catalog::{Catalog, Change},
    copier::Copier,
    held_writes::HeldWrites,
    operations::build_write,
    reclaimer::Reclaimer,
};
use super::requests::Requests;
use crate::{
    block::Extent,
    coordinator::{
        interface::{IoError, IoRequest},
        window::Serial,
    },
    id::SnapshotId,
    snapshot::{Directory, SnapshotList, SnapshotRequest, encode_header},
};

/// Follows a failed read or write of the directory.
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Hash)]
enum State {
    Unknown { retry_time: Duration },
    ReadingDirectory(Serial),
    ReadingHeaders(Serial, Directory),
    Known(Catalog),
    Writing(Serial, Catalog),
}

#[derive(Clone, Hash)]
pub struct Snapshots {
    state: State,
    held: HeldWrites,
    copier: Copier,
    reclaimer: Option<Reclaimer>,
    next_change_time: Duration,
    /// The last read or write of the directory failed.
    has_failed: bool,
}

impl Default for Snapshots {
    fn default() -> Self {
        let (held, copier, reclaimer, next_change_time, has_failed) = Default::default();
        let state = State::Unknown { retry_time: Duration::ZERO };
        Self { state, held, copier, reclaimer, next_change_time, has_failed }
    }
}

impl Snapshots {
    pub fn hold_write(&mut self, serial: Serial, request: IoRequest) {
        self.held.insert_write(serial, request);
    }

    pub fn has_held_writes(&self) -> bool {
        !self.held.is_empty()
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
    pub fn has_work(&self, list: &SnapshotList) -> bool {
        let has_failed =
            self.has_failed || self.reclaimer.as_ref().is_some_and(Reclaimer::is_retrying);
        !has_failed && (list.has_work() || !matches!(self.state, State::Known(_)))
    }

    pub fn publish_snapshots(&self, list: &mut SnapshotList) {
        if let State::Known(catalog) = &self.state {
            catalog.publish_snapshots(list);
            list.is_reclaiming = catalog.directory.0.iter().any(|entry| entry.is_deleted)
                || self.reclaimer.as_ref().is_some_and(|it| !it.is_finished());
        }
    }

    /// `is_writable` implies that this owner has committed the head. Before that, a late member can
    /// still add writes of the previous owner, which may change the directory.
    pub fn run_operations(&mut self, io: &mut SnapshotIo, is_writable: bool) {
        let may_start = is_writable && !io.volume.record.is_draining();
        if let Some(state) = self.poll_next_state(io, is_writable) {
            self.state = state;
        }
        let Self { state: State::Known(catalog), held, copier, reclaimer, .. } = self else {
            return;
        };
        let layers = catalog.directory.find_newest_layers();
        copier.advance_copies(io, layers.unwrap_or_default(), held);
        held.release_writes(io, |write| layers.is_none() || write.unsaved.is_empty());
        reclaimer.iter_mut().for_each(|reclaimer| reclaimer.advance_step(io));

        let reached_goal =
            reclaimer.as_ref().filter(|it| it.is_finished()).map(Reclaimer::get_goal);
        let list = &io.volume.record.get_stored().snapshots;
        if let Some(change) = catalog.choose_change(list, reached_goal)
            && may_start
            && io.volume.context.poll_deadline(self.next_change_time)
        {
            if copier.is_idle() && reclaimer.as_ref().is_none_or(Reclaimer::is_idle) {
                self.state = start_change(io, catalog.clone(), change);
            }
            return;
        }
        if let Some(reclaimer) = reclaimer.as_mut().filter(|_| may_start) {
            reclaimer.start_step(io, |page_index| copier.is_using_page(page_index));
        }
        if let Some(layers) = layers.filter(|_| is_writable) {
            let merged_page = reclaimer.as_ref().and_then(Reclaimer::get_merged_page);
            copier.start_copies(io, layers, held, merged_page);
        }
    }

    fn poll_next_state(&mut self, io: &mut SnapshotIo, is_writable: bool) -> Option<State> {
        let (area, now) = (io.area, io.volume.context.get_time());
        let result = match &self.state {
            State::Known(_) => return None,
            State::Unknown { retry_time } => {
                let is_due = is_writable && io.volume.context.poll_deadline(*retry_time);
                let extent = Extent::from_block(area.get_directory_block());
                return is_due.then(|| State::ReadingDirectory(io.start_read([extent])));
            }
            State::ReadingDirectory(serial) => io.poll_read(*serial)?.map(|data| {
                let directory = Directory::from_block(&area, &data);
                let entries = directory.0.iter().filter(|entry| !entry.is_deleted);
                let headers = entries.map(|entry| area.get_header_block(entry.slot));
                State::ReadingHeaders(io.start_read(Extent::merge_blocks(headers)), directory)
            }),
            State::ReadingHeaders(serial, directory) => io
                .poll_read(*serial)?
                .map(|headers| State::Known(Catalog::new(&area, directory.clone(), &headers))),
            State::Writing(serial, catalog) => match io.poll_writes(*serial)? {
                Ok(()) => Ok(State::Known(catalog.clone())),
                // The outcome is unknown, and only a read of the directory shows it.
                Err(_) => {
                    (self.next_change_time, self.has_failed) = (now + RETRY_DELAY, true);
                    io.volume.context.request_io();
                    Ok(State::Unknown { retry_time: now })
                }
            },
        };
        if let Ok(State::Known(catalog)) = &result {
            self.has_failed = now < self.next_change_time;
            self.held.restart_writes();
            self.copier.forget_saved_blocks();
            self.reclaimer = Reclaimer::new(&area, &catalog.directory);
            io.volume.context.request_control();
        }
        Some(result.unwrap_or_else(|error| self.handle_load_failure(io, error)))
    }

    /// Without its directory a volume takes no writes, until an operator deletes all its snapshots.
    fn handle_load_failure(&mut self, io: &mut SnapshotIo, error: IoError) -> State {
        self.has_failed = true;
        if matches!(error, IoError::Corrupt { .. }) {
            let SnapshotList { requests, published, .. } = &io.volume.record.get_stored().snapshots;
            if !published.is_empty()
                && published.iter().all(|it| requests.contains(&SnapshotRequest::Delete(it.id)))
            {
                let empty = Catalog::new(&io.area, Directory::default(), &[]);
                return write_catalog(io, None, empty);
            }
            self.held.fail_all(io, &error);
        }
        let retry_time = io.volume.context.get_time() + RETRY_DELAY;
        io.volume.context.schedule_control(retry_time);
        State::Unknown { retry_time }
    }
}

fn start_change(io: &mut SnapshotIo, mut catalog: Catalog, change: Change) -> State {
    let new_id = SnapshotId(io.generate_number());
    let created = catalog.apply_change(change, io.volume.record.get_stored(), new_id);
    let header_write = created.map(|(slot, snapshot)| {
        build_write(io.area.get_header_block(slot), encode_header(snapshot))
    });
    write_catalog(io, header_write, catalog)
}

fn write_catalog(io: &mut SnapshotIo, header_write: Option<IoRequest>, catalog: Catalog) -> State {
    let write = build_write(io.area.get_directory_block(), catalog.directory.to_block());
    State::Writing(io.start_writes(header_write.into_iter().chain([write])), catalog)
}
