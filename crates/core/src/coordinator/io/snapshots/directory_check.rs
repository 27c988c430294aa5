//! Delays the resync of a replica that holds snapshots which the sources' directory has lost.
//!
//! A directory that has not changed is repaired in place. Otherwise the sources' maps may miss writes,
//! so no restoration is possible, and the delay ends only when those snapshots are deleted.

use std::{collections::BTreeSet, time::Duration};

use super::{
    operations::SnapshotIo, replica_read::BlockMap, source_read::SourceRead,
    source_repair::SourceRepair,
};
use crate::{
    block::Extent,
    coordinator::{io::session_batch::SessionBatch, volume_access::VolumeAccess},
    id::SnapshotId,
    message::{OwnerReply, SessionId},
    snapshot::{Directory, DirectoryEntry},
};

/// Follows a failed read, and each result that delays the resync.
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Hash)]
enum Step {
    Paused {
        resume_time: Duration,
    },
    ReadingSource(SourceRead),
    /// The source's directory is `None` if it is lost.
    ReadingReplica(Option<Directory>, SessionBatch),
    RepairingSource(SourceRepair),
}

#[derive(Clone, Hash)]
pub struct DirectoryCheck {
    /// The snapshots that only the replica holds, according to the last result.
    blocking_snapshots: Vec<SnapshotId>,
    /// The replica's snapshots, if the source's directory has a loss intent.
    endangered_snapshots: Vec<DirectoryEntry>,
    step: Step,
}

/// Returns whether an operator has promoted another replica since the last generation of this one,
/// and has so accepted the damage that the promotion caused.
fn precedes_promotion(volume: &VolumeAccess, index: usize) -> bool {
    volume
        .get_replica(index)
        .get_last_epoch()
        .is_none_or(|epoch| epoch < volume.get_record().membership.last_forced_epoch)
}

/// Returns whether a copy of `source_directory` may damage a snapshot that `is_selected` selects.
fn may_lose_snapshot(
    source_directory: Option<&Directory>,
    is_selected: impl Fn(SnapshotId) -> bool,
) -> bool {
    source_directory.is_none_or(|directory| {
        directory.0.iter().any(|it| it.is_damaged && !it.is_deleted && is_selected(it.id))
    })
}

/// Yields the readable snapshots of a directory that has a loss intent.
fn list_loss_intents(directory: Option<&Directory>) -> impl Iterator<Item = DirectoryEntry> {
    let entries = directory.into_iter().flat_map(|directory| &directory.0);
    entries.filter(|it| it.has_loss_intent && !it.is_deleted && !it.is_damaged).copied()
}

/// Returns the snapshots that are intact in the replica's `directory`, and that its resync would damage.
/// `directory` is `None` after a read error, and may then have any snapshot.
fn find_blocking_snapshots(
    io: &SnapshotIo,
    directory: Option<&Directory>,
    source_directory: Option<&Directory>,
) -> Vec<SnapshotId> {
    let list = &io.volume.get_record().snapshots;
    let stored_ids = directory.into_iter().flat_map(|it| &it.0).map(|entry| entry.id);
    let ids = BTreeSet::from_iter(stored_ids.chain(list.published.iter().map(|it| it.id)));
    Vec::from_iter(ids.into_iter().filter(|&id| {
        directory.is_none_or(|it| it.find_layers(id).is_some())
            && (list.is_unconfirmed || list.published.iter().any(|it| it.id == id))
            && io.is_snapshot_kept(id)
            && may_lose_snapshot(source_directory, |it| it == id)
    }))
}

impl DirectoryCheck {
    pub fn new() -> Self {
        Self {
            blocking_snapshots: Vec::new(),
            endangered_snapshots: Vec::new(),
            step: Step::Paused { resume_time: Duration::ZERO },
        }
    }

    pub fn list_blocking_snapshots(&self) -> &[SnapshotId] {
        &self.blocking_snapshots
    }

    pub fn take_endangered_snapshots(&mut self) -> Vec<DirectoryEntry> {
        std::mem::take(&mut self.endangered_snapshots)
    }

    pub fn handle_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        match &mut self.step {
            Step::Paused { .. } => {}
            Step::ReadingSource(read) => read.handle_reply(session, id, reply),
            Step::ReadingReplica(_, batch) => batch.handle_reply(session, id, reply),
            Step::RepairingSource(repair) => repair.handle_reply(session, id, reply),
        }
    }

    pub fn note_write(&mut self, extent: Extent) {
        if let Step::RepairingSource(repair) = &mut self.step {
            repair.note_write(extent);
        }
    }

    /// Returns `Some` once the directory permits the resync of the open session at `index`.
    pub fn poll_permission(&mut self, io: &mut SnapshotIo, index: usize) -> Option<()> {
        let (area, blocks) = (io.area, io.area.get_directory_blocks());
        if precedes_promotion(io.volume, index) {
            return Some(());
        }
        loop {
            let pause = Step::Paused { resume_time: io.volume.get_time() + RETRY_DELAY };
            self.step = match &mut self.step {
                Step::Paused { resume_time } => {
                    io.volume.get_context().poll_deadline(*resume_time).then_some(())?;
                    Step::ReadingSource(SourceRead::start(io, blocks.into())?)
                }
                Step::ReadingSource(read) => match read.poll_contents(io)? {
                    Ok(contents) => {
                        let directory = Directory::from_copies(&area, &contents);
                        if !may_lose_snapshot(directory.as_ref(), |_| true)
                            && list_loss_intents(directory.as_ref()).next().is_none()
                        {
                            return Some(());
                        }
                        let batch = SessionBatch::start_read(io.volume, index, &blocks);
                        Step::ReadingReplica(directory, batch)
                    }
                    Err(_) => pause,
                },
                Step::ReadingReplica(source_directory, batch) => {
                    let Ok(contents) = batch.poll_contents(io.volume)? else {
                        self.step = pause;
                        continue;
                    };
                    let directory = Directory::from_copies(&area, &contents)
                        .or_else(|| (!batch.has_read_error()).then(Directory::default));
                    let directory = directory.as_ref();
                    self.endangered_snapshots = list_loss_intents(source_directory.as_ref())
                        .filter(|entry| {
                            directory.is_none_or(|it| it.find_layers(entry.id).is_some())
                        })
                        .collect();
                    self.blocking_snapshots =
                        find_blocking_snapshots(io, directory, source_directory.as_ref());
                    match (self.blocking_snapshots.first(), source_directory, directory) {
                        (None, ..) => return Some(()),
                        (Some(_), Some(_), _) | (Some(_), _, None) => pause,
                        (Some(_), None, Some(directory)) => {
                            let candidates = blocks.map(|block| (block, directory.to_block()));
                            let candidates = BlockMap::from(candidates);
                            Step::RepairingSource(SourceRepair::start(
                                io,
                                index,
                                vec![],
                                candidates,
                            ))
                        }
                    }
                }
                Step::RepairingSource(repair) => repair.poll_result(io).map(|_| pause)?,
            };
        }
    }
}
