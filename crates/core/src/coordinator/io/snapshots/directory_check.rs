//! Delays the resync of a replica that holds snapshots which the sources' directory has lost.
//!
//! The sources' maps miss the writes since that loss, so no restoration is possible. The delay ends
//! when those snapshots are deleted, or when the guest's writes need this replica.

use std::time::Duration;

use super::{operations::SnapshotIo, restorer::is_kept};
use crate::{
    block::Extent,
    coordinator::{
        io::session_batch::SessionBatch,
        resync::{
            can_resync_provide_space, count_followers_with_space, find_fastest_source,
            poll_other_join,
        },
        volume::OwnedVolume,
    },
    id::SnapshotId,
    message::{OwnerReply, SessionId},
    snapshot::Directory,
};

/// Follows a failed read, and each result that delays the resync.
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Hash)]
enum Step {
    Paused {
        resume_time: Duration,
    },
    ReadingSource(SessionBatch),
    /// The source's directory is `None` if it is lost.
    ReadingReplica(Option<Directory>, SessionBatch),
}

#[derive(Clone, Hash)]
pub struct DirectoryCheck {
    /// Otherwise the resync keeps the replica's directory, which then repairs that of the sources.
    is_directory_changed: bool,
    /// The last result found a snapshot that only the replica holds.
    has_only_copy: bool,
    /// When it first waited for the resync of another replica.
    wait_start_time: Option<Duration>,
    step: Step,
}

/// Returns whether an operator has promoted another replica since the last generation of this one,
/// and has so accepted the damage that the promotion caused.
fn precedes_promotion(volume: &OwnedVolume, index: usize) -> bool {
    let generation = volume.sessions[index].get_open().and_then(|it| it.summary.lineage.get_last());
    generation.is_none_or(|it| it.epoch < volume.record.get_stored().last_forced_epoch)
}

impl DirectoryCheck {
    pub fn new(is_directory_changed: bool) -> Self {
        let step = Step::Paused { resume_time: Duration::ZERO };
        Self { is_directory_changed, has_only_copy: false, wait_start_time: None, step }
    }

    pub fn has_only_copy(&self) -> bool {
        self.has_only_copy
    }

    pub fn handle_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        if let Step::ReadingSource(batch) | Step::ReadingReplica(_, batch) = &mut self.step {
            batch.handle_reply(session, id, reply);
        }
    }

    /// Returns `Some` once the directory permits the resync of the open session at `index`.
    pub fn poll_permission(&mut self, io: &mut SnapshotIo, index: usize) -> Option<()> {
        let (area, blocks) = (io.area, io.area.get_directory_blocks());
        if precedes_promotion(io.volume, index) {
            return Some(());
        }
        while !(self.has_only_copy && self.is_replica_required(io.volume, index)) {
            let pause = Step::Paused { resume_time: io.volume.context.get_time() + RETRY_DELAY };
            self.step = match &mut self.step {
                Step::Paused { resume_time } => {
                    io.volume.context.poll_deadline(*resume_time).then_some(())?;
                    let source_index = find_fastest_source(io.volume)?;
                    Step::ReadingSource(SessionBatch::start_read(io.volume, source_index, &blocks))
                }
                Step::ReadingSource(batch) => match batch.poll_contents(io.volume)? {
                    Ok(contents) => {
                        // Another member, or the owner's catalog, may be able to repair them.
                        for (block, content) in blocks.into_iter().zip(&contents) {
                            if content.is_none() && !io.losses.has_suspect_block(block..block + 1) {
                                io.losses.mark_suspect(Extent::from_block(block));
                                io.volume.context.request_control();
                            }
                        }
                        let directory = Directory::from_copies(&area, &contents);
                        if !self.may_lose_snapshot(directory.as_ref(), |_| true) {
                            break;
                        }
                        let batch = SessionBatch::start_read(io.volume, index, &blocks);
                        Step::ReadingReplica(directory, batch)
                    }
                    Err(_) => pause,
                },
                Step::ReadingReplica(source_directory, batch) => {
                    if let Ok(contents) = batch.poll_contents(io.volume)? {
                        let source_directory = source_directory.take();
                        let directory = Directory::from_copies(&area, &contents);
                        let list = &io.volume.record.get_stored().snapshots;
                        self.has_only_copy = directory.iter().any(|directory| {
                            let ids = directory.0.iter().map(|entry| entry.id);
                            ids.filter(|&id| directory.find_layers(id).is_some()).any(|id| {
                                (list.is_unconfirmed || list.published.iter().any(|it| it.id == id))
                                    && is_kept(io, id)
                                    && self
                                        .may_lose_snapshot(source_directory.as_ref(), |it| it == id)
                            })
                        });
                        if !self.has_only_copy {
                            break;
                        }
                    }
                    pause
                }
            };
        }
        Some(())
    }

    /// Returns whether a copy of `source_directory` may damage a snapshot that `is_selected` selects.
    fn may_lose_snapshot(
        &self,
        source_directory: Option<&Directory>,
        is_selected: impl Fn(SnapshotId) -> bool,
    ) -> bool {
        source_directory.map_or(self.is_directory_changed, |directory| {
            directory.0.iter().any(|it| it.is_damaged && !it.is_deleted && is_selected(it.id))
        })
    }

    /// Returns whether the guest's writes wait for the resync of the replica at `index`.
    fn is_replica_required(&mut self, volume: &mut OwnedVolume, index: usize) -> bool {
        let min_count = volume.record.get_stored().min_write_replicas;
        let needs_space = count_followers_with_space(volume) < min_count
            && can_resync_provide_space(volume, index);
        (volume.count_writable_followers() < min_count || needs_space)
            && !poll_other_join(volume, index, &mut self.wait_start_time)
    }
}
