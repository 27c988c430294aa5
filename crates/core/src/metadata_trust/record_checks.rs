//! The checks around an owner's swaps, reads and watch. In each function, `known` is the record that
//! the owner held when the operation began.

use crate::{
    continuity::{Continuity, is_record_rolled_back, needs_continuity},
    record::{Availability, StoredRecord, VolumeRecord},
};

/// What the owner's process learns about the store's history before it calls `may_send_swap`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SwapPreparation {
    None,
    /// Check the cluster record, unless the last check covers the new record.
    RefreshContinuity,
    /// Check the cluster record. A node may have marked it while the owner waited for the absent ones.
    CheckCluster,
}

pub fn select_swap_preparation(known: &VolumeRecord, next: &VolumeRecord) -> SwapPreparation {
    if next.membership.confirmed_term != known.membership.confirmed_term {
        SwapPreparation::CheckCluster
    } else if needs_continuity(known, next) {
        SwapPreparation::RefreshContinuity
    } else {
        SwapPreparation::None
    }
}

/// Returns whether a swap to `next` may reach the store that `continuity` describes, which is `None`
/// for an outdated one. `etcd_restart_id` is `Coordinator::get_swap_etcd_restart_id`: the nodes'
/// answers confirm a record only for the etcd restart after which they were given.
pub fn may_send_swap(
    known: &VolumeRecord,
    next: &VolumeRecord,
    etcd_restart_id: Option<u64>,
    continuity: Option<Continuity>,
) -> bool {
    let is_confirmation = next.membership.confirmed_term != known.membership.confirmed_term;
    !needs_continuity(known, next)
        || continuity.is_some_and(|continuity| {
            continuity.covers_record(next)
                && (!is_confirmation || etcd_restart_id == Some(continuity.etcd_restart_id))
        })
}

/// A further read of the store, which starts after the answer that requires it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AnswerRequirement {
    /// The cluster record exists, and is not marked as outdated.
    TrustedCluster,
    /// The volume's record is still absent, and no rebuild has yet to write it.
    DeletedVolume,
}

/// Returns what must hold, in this order, before the coordinator is given `stored`. `None` means that
/// the store has lost the record.
///
/// A missing or rebuilt record ends the ownership only if the store is trusted, since no successor can
/// start before that. Otherwise the operation counts as unanswered, and the volume keeps serving.
pub fn list_answer_requirements(
    known: &VolumeRecord,
    stored: Option<&VolumeRecord>,
) -> Option<&'static [AnswerRequirement]> {
    use AnswerRequirement::{DeletedVolume, TrustedCluster};
    match stored {
        // In this order, the second read finds the record of a rebuild that has just ended.
        None => Some(&[TrustedCluster, DeletedVolume]),
        // The restored record of an earlier volume of this name keeps a rebuild from writing this one.
        Some(stored) if stored.volume.id != known.volume.id => {
            (!is_marked_outdated(stored)).then_some(&[TrustedCluster])
        }
        Some(stored) if may_be_rebuilt(known, stored) => Some(&[TrustedCluster]),
        Some(_) => Some(&[]),
    }
}

/// Returns whether the answer `stored` is a reason to mark the whole cluster as outdated. A marked
/// record blocks its own volume, and may be the placeholder of a finished rebuild.
pub fn shows_rollback(known: &VolumeRecord, stored: Option<&VolumeRecord>) -> bool {
    stored.is_some_and(|stored| is_record_rolled_back(known, stored) && !is_marked_outdated(stored))
}

/// Removes a record that a rebuild may have written. The coordinator then reads it, so that the
/// answer's requirements are checked.
pub fn filter_watch_event(
    known: &VolumeRecord,
    stored: Option<StoredRecord>,
) -> Option<StoredRecord> {
    stored.filter(|stored| !may_be_rebuilt(known, &stored.record))
}

/// A rebuild raises the epoch and names no owner, and so does a successor that has ended.
fn may_be_rebuilt(known: &VolumeRecord, stored: &VolumeRecord) -> bool {
    stored.membership.epoch > known.membership.epoch && stored.membership.owner.is_none()
}

fn is_marked_outdated(record: &VolumeRecord) -> bool {
    matches!(record.status.report.availability, Availability::MetadataOutdated { .. })
}
