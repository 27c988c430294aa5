//! What happens to each classified replica once the owner has adopted a proven position.

use super::{
    abandonment::Abandonments, interface::Event, replica::RemoteReplica, volume::OwnedVolume,
};
use crate::{
    classification::Verdict,
    lineage::Generation,
    message::{OwnerRequest, SessionId},
    record::Branch,
};

/// Makes current replicas follow the writes, and isolates diverged ones.
pub fn assign_roles(volume: &mut OwnedVolume, abandonments: &mut Abandonments) {
    let has_head = volume.record.get_stored().membership.head.is_some();
    let window = volume.window.get_acked_sequence()..=volume.window.get_issued_sequence();
    for index in 0..volume.sessions.len() {
        let session = &volume.sessions[index];
        let Some(open) = session.get_open().filter(|open| open.is_idle()) else {
            continue;
        };
        match open.verdict {
            _ if volume.needs_verification(open) => {}
            // No owner asks a quarantined replica for its file.
            Verdict::Diverged(_) if volume.has_unreported_file(&session.node) => {}
            Verdict::Diverged(_) => isolate_replica(volume, index),
            _ if volume.record.get_stored().awaits_witnesses(&session.node) => {}
            Verdict::HoldsHead if window.contains(&open.summary.sequence) => {
                start_following(volume, abandonments, index, None);
            }
            // Nothing is written before generation 1, so a blank replica is complete.
            Verdict::Blank if !has_head => start_following(volume, abandonments, index, None),
            // A damaged one is replaced instead of resynced, since there may be no source.
            Verdict::Behind { .. } if !has_head => {
                volume.context.send_request(session, OwnerRequest::DeleteEmpty);
                volume.restart_session(index);
            }
            _ => {}
        }
    }
}

/// Makes the returning members of the head and of `proposal` follow the writes, and returns their
/// sessions. The commit may stay unsettled for long, and no write is acknowledged without them.
pub fn resume_members(
    volume: &mut OwnedVolume,
    abandonments: &mut Abandonments,
    proposal: &Generation,
) -> Vec<SessionId> {
    let mut sessions = Vec::new();
    for index in 0..volume.sessions.len() {
        if volume.sessions[index].get_open().is_some_and(|it| can_resume(volume, it, proposal)) {
            start_following(volume, abandonments, index, Some(proposal));
            sessions.push(volume.sessions[index].id);
        }
    }
    sessions
}

fn can_resume(volume: &OwnedVolume, open: &RemoteReplica, proposal: &Generation) -> bool {
    let mut generations = volume.record.get_stored().membership.head.iter().chain([proposal]);
    let last_sequence = if open.summary.prepared.as_ref() == Some(proposal) {
        volume.window.get_issued_sequence()
    } else {
        proposal.start_sequence
    };
    open.is_idle()
        && !open.is_full
        && generations.any(|entry| entry.members.contains(&open.member))
        && open.summary.is_intact()
        && open.summary.lineage.get_last_id() == proposal.parent_id
        && (volume.window.get_acked_sequence()..=last_sequence).contains(&open.summary.sequence)
}

/// Sends the replica the part of the stream that it lacks, with `proposal` at its start sequence.
fn start_following(
    volume: &mut OwnedVolume,
    abandonments: &mut Abandonments,
    index: usize,
    proposal: Option<&Generation>,
) {
    let owns_head = volume.owns_head();
    let session = &mut volume.sessions[index];
    (session.failure, session.failure_count) = (None, 0);
    let open = session.get_open_mut().expect("a classified session is open");
    open.start_following();
    if open.is_full {
        return;
    }
    let own_entry = open.summary.prepared.as_ref().filter(|_| owns_head);
    if own_entry == proposal {
        open.prepared_id = proposal.map(|entry| entry.id);
    } else {
        if let Some(start_sequence) = own_entry.map(|entry| entry.start_sequence) {
            abandonments.send_request(volume, index, start_sequence);
        }
        if let Some(entry) = proposal {
            send_entry(volume, index, entry);
        }
    }
    volume.window.send_writes(&mut volume.sessions[index], &mut volume.context);
}

/// Sends `entry` to the session at `index`, after the writes that precede it.
pub fn send_entry(volume: &mut OwnedVolume, index: usize, entry: &Generation) {
    let OwnedVolume { sessions, window, context, .. } = volume;
    window.send_writes_until(&mut sessions[index], context, entry.start_sequence);
    context.send_request(&sessions[index], OwnerRequest::Prepare(Box::new(entry.clone())));
}

/// Quarantines a diverged replica, or erases its history if an operator chose that.
fn isolate_replica(volume: &mut OwnedVolume, index: usize) {
    let session = &mut volume.sessions[index];
    let node = session.node.clone();
    let summary = &mut session.get_open_mut().expect("a classified session is open").summary;
    if volume
        .record
        .get_stored()
        .membership
        .discards
        .contains(&Branch::from_summary(node.clone(), summary))
    {
        volume.context.send_request(session, OwnerRequest::DiscardHistory);
        volume.context.report_event(Event::HistoryDiscarded { node });
        volume.restart_session(index);
    } else if !std::mem::replace(&mut summary.is_quarantined, true) {
        volume.context.send_request(session, OwnerRequest::Quarantine);
    }
}
