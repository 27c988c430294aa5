//! Which replicas the next generation should have.

use super::{session::Pace, volume::OwnedVolume};

/// Returns the indexes of the sessions that can be members.
pub fn list_candidates(volume: &OwnedVolume) -> Vec<usize> {
    let is_candidate = |&index: &usize| {
        let session = &volume.sessions[index];
        session.can_be_member() && !volume.is_surplus(session)
    };
    (0..volume.sessions.len()).filter(is_candidate).collect()
}

/// Returns the candidates, without the slow and stalled ones that writes can do without.
pub fn select_members(volume: &OwnedVolume) -> Vec<usize> {
    let mut indexes = list_candidates(volume);
    let get_pace = |index: usize| volume.sessions[index].get_pace();
    indexes
        .sort_by_key(|&index| (get_pace(index), !volume.is_head_member(&volume.sessions[index])));
    let normal_count = indexes.partition_point(|&index| get_pace(index) == Pace::Normal);
    let member_count = normal_count.max(volume.get_min_member_count());
    // While writes wait for one stalled replica, ejecting another would gain nothing.
    if indexes.get(member_count - 1).is_some_and(|&index| get_pace(index) != Pace::Stalled) {
        indexes.truncate(member_count);
    }
    indexes.sort_unstable();
    indexes
}
