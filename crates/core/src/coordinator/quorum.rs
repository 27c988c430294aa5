//! The quorum rules, as pure functions of generations and of what their members have confirmed.
//!
//! Every write quorum of a generation shares a member with every takeover quorum. So a write that
//! one has stored, or a read round that one has confirmed, precedes any successor's position.

use crate::{
    counter::{Epoch, Sequence},
    lineage::{Generation, Member},
    record::VolumeRecord,
};

/// Returns the highest value that `quorum_count` members of `entry` have reached.
fn find_quorum_value<T: Copy + Ord>(
    entry: &Generation,
    quorum_count: usize,
    get_value: impl Fn(&Member) -> Option<T>,
) -> Option<T> {
    let values = entry.members.iter().map(get_value);
    if quorum_count == values.len() {
        return values.min().flatten();
    }
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values[values.len() - quorum_count]
}

/// Returns the last write that a write quorum of `entry` has stored.
pub fn find_stored_sequence(
    entry: &Generation,
    get_sequence: impl Fn(&Member) -> Option<Sequence>,
) -> Option<Sequence> {
    find_quorum_value(entry, entry.count_write_quorum(), get_sequence)
}

/// Returns the last write that may be acknowledged.
///
/// While `proposal` is neither committed nor abandoned, a successor could start from it or from
/// `head`, so both store each write. Its members have prepared it only after the writes up to its start.
pub fn find_acknowledged_sequence(
    head: &Generation,
    proposal: Option<&Generation>,
    get_head_sequence: impl Fn(&Member) -> Option<Sequence>,
    get_proposal_sequence: impl Fn(&Member) -> Option<Sequence>,
) -> Option<Sequence> {
    let head_sequence = find_stored_sequence(head, get_head_sequence);
    let Some(entry) = proposal else { return head_sequence };
    let entry_sequence = find_stored_sequence(entry, get_proposal_sequence);
    head_sequence.min(entry_sequence.max(Some(entry.start_sequence)))
}

/// Returns whether every write quorum of `head` includes one of a generation with `members`. Its
/// unsettled commit then stops no write that `head` could acknowledge.
pub fn includes_quorum<'a>(
    head: &Generation,
    mut members: impl Iterator<Item = &'a Member>,
) -> bool {
    !head.has_majority_quorum() && members.all(|member| head.members.contains(member))
}

/// Returns whether the members of `entry` for which `can_store` holds can acknowledge a write.
pub fn has_write_quorum(
    entry: &Generation,
    record: &VolumeRecord,
    can_store: impl Fn(&Member) -> bool,
) -> bool {
    let members = entry.members.iter().filter(|member| can_store(member));
    members.clone().count() >= entry.count_write_quorum()
        && record.has_min_write_racks(members.map(|member| &member.node))
}

/// Returns how many members of `entry` must keep the fence of `owner_epoch` to exclude a successor.
///
/// A successor of the owner that committed `entry` fences a takeover quorum. Any other owner's
/// successor may need only one member, because of a clean release.
pub fn count_fence_quorum(entry: &Generation, owner_epoch: Epoch) -> usize {
    if entry.epoch == owner_epoch { entry.count_write_quorum() } else { entry.members.len() }
}

/// Returns the last read round that enough members of `entry` have confirmed to exclude a successor.
pub fn find_confirmed_round(
    entry: &Generation,
    owner_epoch: Epoch,
    get_round: impl Fn(&Member) -> Option<u64>,
) -> Option<u64> {
    find_quorum_value(entry, count_fence_quorum(entry, owner_epoch), get_round)
}

#[cfg(test)]
pub(super) mod tests;
