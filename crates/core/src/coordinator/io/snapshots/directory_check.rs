//! Delays the resync of a replica that holds snapshots which the sources' directory has lost.
//!
//! The sources' maps miss the writes since that loss, so no restoration is possible. The delay ends
//! when those snapshots are deleted, or when the guest's writes need this replica.

use std::time::Duration;

use super::{operations::SnapshotIo, restorer::is_kept, source_read::SourceRead};
use crate::{
    coordinator::{
        io::session_batch::SessionBatch, replica_view::ReplicaView, resync::STALL_TIMEOUT,
        volume_access::VolumeAccess,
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
    ReadingSource(SourceRead),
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
fn precedes_promotion(volume: &VolumeAccess, index: usize) -> bool {
    volume
        .get_replica(index)
        .get_last_epoch()
        .is_none_or(|epoch| epoch < volume.get_record().last_forced_epoch)
}

/// Returns when the resync of a replica other than that at `index` last advanced, if one is joining.
fn find_last_join_advance(volume: &VolumeAccess, index: usize) -> Option<Duration> {
    let others = volume.list_replicas().filter(|it| it.get_index() != index);
    others.filter_map(|it| it.find_resync_advance()).max()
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
        match &mut self.step {
            Step::Paused { .. } => {}
            Step::ReadingSource(read) => read.handle_reply(session, id, reply),
            Step::ReadingReplica(_, batch) => batch.handle_reply(session, id, reply),
        }
    }

    /// Returns `Some` once the directory permits the resync of the open session at `index`.
    pub fn poll_permission(&mut self, io: &mut SnapshotIo, index: usize) -> Option<()> {
        let (area, blocks) = (io.area, io.area.get_directory_blocks());
        if precedes_promotion(io.volume, index) {
            return Some(());
        }
        while !(self.has_only_copy && self.is_replica_required(io.volume, index)) {
            let pause = Step::Paused { resume_time: io.volume.get_time() + RETRY_DELAY };
            self.step = match &mut self.step {
                Step::Paused { resume_time } => {
                    io.volume.get_context().poll_deadline(*resume_time).then_some(())?;
                    Step::ReadingSource(SourceRead::start(io, blocks.into())?)
                }
                Step::ReadingSource(read) => match read.poll_contents(io)? {
                    Ok(contents) => {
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
                        let list = &io.volume.get_record().snapshots;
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
    fn is_replica_required(&mut self, volume: &mut VolumeAccess, index: usize) -> bool {
        let min_count = volume.get_record().min_write_replicas;
        let is_usable = |it: &ReplicaView| it.is_writable_follower() && !it.is_space_low();
        let provides_space = !volume.get_replica(index).is_space_low()
            && volume.list_replicas().filter(is_usable).count() + 1 == min_count;
        if volume.has_enough_followers() && !provides_space {
            return false;
        }
        // Another replica that is joining makes this one unnecessary, unless it has stalled.
        find_last_join_advance(volume, index).is_none_or(|last_advance| {
            let start_time = *self.wait_start_time.get_or_insert(volume.get_time());
            volume.get_context().poll_deadline(last_advance.max(start_time) + STALL_TIMEOUT)
        })
    }
}
