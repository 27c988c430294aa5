//! Reverts, and imports of backups: their state in the record, and their intent in the directory.
//!
//! A revert rewrites the blocks that have changed since a snapshot. An import writes a backup's
//! blocks and creates its snapshot, and is reverted to its base if it does not get that far.
//!
//! Invariants:
//! - No block changes before the intent is stored, and the intent ends only after the last change.
//!   So every position of a replica has the former content, the new one, or an active intent.
//! - A request is written by a takeover's first swap, and only that owner starts it. So it runs at
//!   most once, and a restored record that lacks it is older than the replicas' fences.
//! - While the directory has an active intent, the record has an active `Revert` or an unconfirmed
//!   list. Either makes an owner read the directory before it serves a client.

use bytes::{Buf, BufMut, Bytes};

use super::{Directory, Snapshot, SnapshotArea, SnapshotError, SnapshotList, SnapshotRequest};
use crate::{
    counter::Epoch,
    format::{ActiveFormat, Feature, FeatureDisabled},
    id::{Name, SnapshotId},
    record::{Availability, VolumeRecord},
};

/// The intent's position in the directory's block, after the last possible entry.
const INTENT_OFFSET: usize = 4064;

/// The last revert or import of a volume.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Revert {
    /// Chosen at random by the requester.
    pub id: u64,
    /// The epoch of the only owner that may start it.
    pub epoch: Epoch,
    pub goal: RevertGoal,
    pub stage: RevertStage,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RevertGoal {
    /// With `skips_lost_blocks`, the volume gets zeros where the snapshot has lost a saved block.
    Snapshot {
        id: SnapshotId,
        skips_lost_blocks: bool,
    },
    Import(ImportedSnapshot),
}

/// The snapshot that an import creates.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ImportedSnapshot {
    /// The snapshot that the volume must equal. A full backup has none, and needs a new volume.
    pub base_id: Option<SnapshotId>,
    pub origin_id: SnapshotId,
    pub name: Name,
    pub size_bytes: u64,
    pub created_millis: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RevertStage {
    /// `is_replacement` implies that the former `Revert` was still active.
    Requested {
        is_replacement: bool,
    },
    /// The owner accepts the importer's writes.
    Importing,
    /// All of those are acknowledged, and the volume has grown to the snapshot's size.
    Committing,
    Reverting(RevertProgress),
    Ended(RevertOutcome),
}

/// Counts the map pages that have entries. An owner starts again at zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RevertProgress {
    pub finished_page_count: u64,
    pub page_count: u64,
    pub obstacle: Option<RevertObstacle>,
}

/// Why the last attempt has left blocks unchanged. The owner keeps trying.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RevertObstacle {
    NoSpace,
    /// No member can read this block of the snapshot.
    LostBlock(u64),
    DamagedSnapshot,
    /// A read or write has failed as a client's would, for a cause that the record has elsewhere.
    FailedRequest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RevertOutcome {
    Completed,
    /// It did not start, or the import was reverted. The volume has its former content.
    Cancelled,
    /// The import did not start, because this block differs from the base or is unreadable.
    BaseChanged(u64),
    /// An operator has deleted its damaged snapshot, or has promoted a replica without its intent.
    Abandoned,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum IntentState {
    Reverting = 1,
    RevertingWithZeros = 2,
    /// Any owner but the requester's reverts the volume.
    Importing = 3,
    Completed = 4,
    Undone = 5,
}

/// It stays in the directory after its end, so that a successor can report the outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RevertIntent {
    pub revert_id: u64,
    pub snapshot_id: SnapshotId,
    pub state: IntentState,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum RevertError {
    #[error(transparent)]
    Snapshot(#[from] SnapshotError),
    #[error(transparent)]
    FeatureDisabled(#[from] FeatureDisabled),
    #[error("the volume has a client; disconnect it first")]
    Attached,
    #[error("a snapshot of the volume is being created or deleted; try again when that has ended")]
    SnapshotRequestPending,
    #[error("snapshot {0} has lost blocks")]
    LostBlocks(Name),
}

impl RevertIntent {
    pub fn from_directory_block(data: &[u8]) -> Option<Self> {
        use IntentState::*;
        let mut data = &data[INTENT_OFFSET..];
        let (revert_id, snapshot_id) = (data.get_u64_le(), SnapshotId(data.get_u64_le()));
        let mut states = [Reverting, RevertingWithZeros, Importing, Completed, Undone].into_iter();
        Some(Self { revert_id, snapshot_id, state: states.find(|&it| it as u8 == data[0])? })
    }

    /// Returns whether `SnapshotArea::get_directory_blocks` have an active intent, or `None` if
    /// `blocks` hold no directory.
    pub fn is_active_in_copies(blocks: &[Option<Bytes>]) -> Option<bool> {
        let intent = Self::from_directory_block(Directory::select_copy(blocks)?);
        Some(intent.is_some_and(|intent| intent.is_active()))
    }

    pub fn write_to_directory_block(&self, data: &mut [u8]) {
        let mut data = &mut data[INTENT_OFFSET..];
        data.put_u64_le(self.revert_id);
        data.put_u64_le(self.snapshot_id.0);
        data.put_u8(self.state as u8);
    }

    pub fn is_active(&self) -> bool {
        !matches!(self.state, IntentState::Completed | IntentState::Undone)
    }
}

impl RevertGoal {
    /// Returns the snapshot that the volume may have to be reverted to.
    pub fn get_snapshot_id(&self) -> Option<SnapshotId> {
        match self {
            Self::Snapshot { id, .. } => Some(*id),
            Self::Import(import) => import.base_id,
        }
    }
}

impl Snapshot {
    /// Returns the id that this snapshot shares with all its copies, in any volume and cluster.
    pub fn get_content_id(&self) -> SnapshotId {
        self.origin_id.map_or(self.id, |id| *id)
    }
}

impl SnapshotList {
    pub fn find_active_revert(&self) -> Option<&Revert> {
        self.revert.as_deref().filter(|revert| !matches!(revert.stage, RevertStage::Ended(_)))
    }

    /// Returns whether `request` must wait for the end of a revert. A new snapshot would hold a part
    /// of it. A damaged snapshot may be deleted, which gives the revert up.
    pub fn conflicts_with_revert(&self, request: &SnapshotRequest) -> bool {
        self.find_active_revert().is_some_and(|revert| match *request {
            SnapshotRequest::Confirm(_) => false,
            SnapshotRequest::Delete(id) => {
                revert.goal.get_snapshot_id() == Some(id) && !self.damaged.contains(&id)
            }
            _ => true,
        })
    }
}

impl VolumeRecord {
    /// Returns whether a revert needs the snapshot `id`. Without a write quorum, the request for its
    /// deletion may be what lets a resync start. The owner then executes it after the revert.
    pub fn refuses_deletion(&self, id: SnapshotId) -> bool {
        self.snapshots.conflicts_with_revert(&SnapshotRequest::Delete(id))
            && self.status.report.availability != Availability::ReadOnly
    }

    /// Returns the record that `Coordinator::with_record_change` must write to start a revert. It
    /// replaces one that is rewriting blocks, which may be unable to finish.
    pub fn request_revert(
        &self,
        active_format: &ActiveFormat,
        id: u64,
        goal: RevertGoal,
    ) -> Result<Self, RevertError> {
        let (mut record, list) = (self.clone(), &self.snapshots);
        if list.is_unconfirmed || list.is_provisional {
            return Err(SnapshotError::UnconfirmedList.into());
        }
        let is_replacement = match (list.find_active_revert().map(|it| it.stage), &goal) {
            (None, _) => false,
            (Some(RevertStage::Reverting(_)), RevertGoal::Snapshot { .. }) => true,
            (Some(_), _) => return Err(SnapshotError::RevertRunning.into()),
        };
        let stage = RevertStage::Requested { is_replacement };
        let revert =
            Revert { id, epoch: self.membership.epoch.get_next(), goal: goal.clone(), stage };
        record.snapshots.revert = Some(active_format.gate_value(Feature::Reverts, revert)?);
        if !self.attachments.is_empty() {
            return Err(RevertError::Attached);
        }
        let is_conflicting = |request| record.snapshots.conflicts_with_revert(request);
        if !is_replacement && (list.group.is_some() || list.requests.iter().any(is_conflicting)) {
            return Err(RevertError::SnapshotRequestPending);
        }
        if let Some(snapshot_id) = goal.get_snapshot_id() {
            let snapshot = list.published.iter().find(|it| it.id == snapshot_id);
            let name = &snapshot.ok_or(RevertError::SnapshotRequestPending)?.name;
            list.find_readable(name)?;
            let may_skip = matches!(goal, RevertGoal::Snapshot { skips_lost_blocks: true, .. });
            if list.lost_ranges.contains_key(&snapshot_id) && !may_skip {
                return Err(RevertError::LostBlocks(name.clone()));
            }
        }
        if let RevertGoal::Import(ImportedSnapshot { name, size_bytes, .. }) = goal {
            let new_area = SnapshotArea::for_format(active_format);
            let area = *record.volume.snapshot_area.get_or_insert(new_area);
            let mut grown = self.clone();
            grown.volume.size_bytes = size_bytes.max(self.volume.size_bytes);
            super::request_creation(&mut grown, name, 0, area)?;
        }
        Ok(record)
    }

    /// Requests the snapshot of the import `id`. Returns false unless that accepts writes.
    pub fn request_import_commit(&mut self, id: u64) -> bool {
        let is_running = self.is_import_running(id);
        let revert = self.snapshots.revert.as_deref_mut().filter(|_| is_running);
        revert.map(|revert| revert.stage = RevertStage::Committing).is_some()
    }

    fn is_import_running(&self, id: u64) -> bool {
        self.snapshots.revert.as_deref().is_some_and(|it| {
            (it.id, it.epoch) == (id, self.membership.epoch)
                && matches!(it.stage, RevertStage::Importing | RevertStage::Committing)
        })
    }

    /// Fails while an import's data may lie past the size. An owner zeroes that range before a revert
    /// ends, a damaged snapshot is deleted, or a lost directory is replaced. Only the running import
    /// `import_id` may make its data part of the volume.
    pub fn check_growth(&self, import_id: Option<u64>) -> Result<(), SnapshotError> {
        let list = &self.snapshots;
        if let Some(id) = import_id {
            self.is_import_running(id).then_some(()).ok_or(SnapshotError::RevertRunning)
        } else if list.is_unconfirmed {
            Err(SnapshotError::UnconfirmedList)
        } else if list.find_active_revert().is_some() {
            Err(SnapshotError::RevertRunning)
        } else {
            let damaged = list.published.iter().find(|it| list.damaged.contains(&it.id));
            damaged.map_or(Ok(()), |it| Err(SnapshotError::Damaged(it.name.clone())))
        }
    }
}
