//! Describes the sessions to the planner.

use super::{
    planner::{self, Candidate},
    session::ReplicaSession,
    volume::OwnedVolume,
};

/// Returns the replicas that can be members.
pub fn list_candidates<'a>(volume: &'a OwnedVolume) -> Vec<Candidate<'a>> {
    let describe_session = |(index, session): (usize, &'a ReplicaSession)| {
        let open = session
            .get_open()
            .filter(|_| session.can_be_member() && !volume.is_surplus(session))?;
        let is_resynced = !open.is_following() || open.was_resynced();
        Some(Candidate {
            index,
            member: &open.member,
            latency_state: session.get_latency_state(),
            is_resynced,
        })
    };
    volume.sessions.iter().enumerate().filter_map(describe_session).collect()
}

pub fn list_candidate_indexes(volume: &OwnedVolume) -> Vec<usize> {
    list_candidates(volume).iter().map(|candidate| candidate.index).collect()
}

/// Returns the indexes of the sessions that the next generation should have.
pub fn list_selected_indexes(volume: &OwnedVolume) -> Vec<usize> {
    let selected = planner::select_members(volume.record.get_stored(), &list_candidates(volume));
    selected.iter().map(|candidate| candidate.index).collect()
}
