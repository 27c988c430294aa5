//! Moves to the replicas the knowledge that format 2 has not damaged a snapshot.
//!
//! Under format 2, only the record showed whether a promotion had damaged the earlier snapshots.
//! Without `ReplicaSummary::intact_snapshot_epoch`, a rebuild must assume that it had.

use crate::{
    counter::Epoch,
    lineage::{Generation, GenerationId},
    record::VolumeRecord,
    replica::ReplicaSummary,
};

/// In the history up to `head_id`, format 2 has damaged no snapshot of `min_epoch` or later.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct IntactSnapshots {
    pub(crate) head_id: GenerationId,
    pub(crate) min_epoch: Epoch,
}

impl IntactSnapshots {
    /// A promotion damages all earlier snapshots, so one intact snapshot is a bound for the later ones.
    pub fn from_record(record: &VolumeRecord) -> Option<Self> {
        let list = &record.snapshots;
        let intact = (list.published.iter())
            .filter(|it| !list.is_damaged(it) && Some(it.epoch) >= list.unknown_damage_epoch);
        let min_epoch = intact.map(|snapshot| snapshot.epoch).min()?;
        Some(Self { head_id: record.get_head_id(), min_epoch })
    }
}

/// Returns the `intact_snapshot_epoch` that the replica's lineage or its owner's record proves.
pub fn find_intact_epoch(
    summary: &ReplicaSummary,
    recorded: Option<&IntactSnapshots>,
) -> Option<Epoch> {
    let ReplicaSummary { lineage, prepared, .. } = summary;
    if lineage.get_first()?.number == 1
        && !lineage.iter().chain(prepared).any(Generation::is_forced)
    {
        return Some(Epoch::ZERO);
    }
    let last = prepared.as_ref().or(lineage.get_last())?;
    recorded.filter(|it| it.head_id == last.id).map(|it| it.min_epoch)
}
