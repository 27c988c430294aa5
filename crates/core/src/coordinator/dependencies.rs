//! Whether a resync may overwrite an outdated replica, which may hold snapshots whole.
//!
//! Invariant: it may only once another replica durably stores each block of a snapshot that this
//! replica can read. No such block is ever only in the owner's memory.

use crate::{id::SnapshotId, record::VolumeRecord, replica::ReplicaSummary};

/// Whether other replicas can read what the snapshots of an outdated replica would need after a resync.
#[derive(Clone, PartialEq, Hash)]
pub enum Dependencies {
    Unchecked,
    Checking,
    /// It has the only copy of blocks of these snapshots, and the sources cannot store them now.
    OnlyCopy(Vec<SnapshotId>),
    /// It holds these snapshots, which the members' directory has lost.
    OnlyDirectory(Vec<SnapshotId>),
    /// It holds this snapshot, and an absent replica may have a write that gives up blocks of it.
    UnsettledLoss(SnapshotId),
    Readable,
}

impl Dependencies {
    /// Returns whether a resync may overwrite the replica that `summary` describes.
    pub fn permits_overwrite(&self, record: &VolumeRecord, summary: &ReplicaSummary) -> bool {
        match self {
            Self::Unchecked => !may_hold_snapshots(record, summary),
            Self::Checking
            | Self::OnlyCopy(_)
            | Self::OnlyDirectory(_)
            | Self::UnsettledLoss(_) => false,
            Self::Readable => true,
        }
    }

    /// Returns the replica's reason in the volume's status, if its resync may need an operator.
    pub fn explain_delay(&self, record: &VolumeRecord) -> Option<String> {
        let format_name = |&id: &SnapshotId| {
            let snapshot = record.snapshots.published.iter().find(|it| it.id == id);
            let name = snapshot.map_or_else(|| id.to_string(), |it| it.name.to_string());
            format!("{}@{name}", record.name)
        };
        let format_names = |ids: &[SnapshotId]| {
            Vec::from_iter(ids.iter().map(format_name)).join(") and of another's (")
        };
        match self {
            Self::Unchecked | Self::Checking | Self::Readable => None,
            Self::OnlyDirectory(ids) => Some(format!(
                "it has the only intact copy of a snapshot ({}), because the other replicas have \
                 lost the snapshot directory, or their disks fail to read it; unless such errors \
                 end, its resync waits for `mirrorvol snapshot delete`, or for a promotion of \
                 this replica",
                format_names(ids)
            )),
            Self::UnsettledLoss(id) => Some(format!(
                "it may have the only copy of a snapshot's blocks ({}), which the last owner was \
                 about to overwrite; its resync waits until the absent replicas return or are \
                 removed with `mirrorvol node remove`, or until that snapshot is deleted",
                format_name(id)
            )),
            Self::OnlyCopy(ids) => Some(format!(
                "it has the only copy of a snapshot's blocks ({}); its resync waits until the \
                 other replicas can store them, which needs a writable volume, free space and \
                 disks without read errors, or until each named snapshot is deleted",
                format_names(ids)
            )),
        }
    }
}

fn may_hold_snapshots(record: &VolumeRecord, summary: &ReplicaSummary) -> bool {
    summary.is_intact()
        && summary.lineage.get_last().is_some()
        && record.volume.snapshot_area.is_some()
        && (!record.snapshots.published.is_empty() || record.snapshots.has_work())
}
