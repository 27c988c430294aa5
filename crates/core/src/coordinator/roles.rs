//! What happens to each classified replica once the owner has adopted a proven position.

use super::{interface::Event, session::Role, volume::OwnedVolume};
use crate::{classification::Verdict, message::OwnerRequest, record::Branch};

/// Makes current replicas follow the writes, and isolates diverged ones.
pub fn assign_roles(volume: &mut OwnedVolume) {
    let has_head = volume.record.get_stored().head.is_some();
    let window = volume.window.get_acked_sequence()..=volume.window.get_issued_sequence();
    for index in 0..volume.sessions.len() {
        let session = &volume.sessions[index];
        let Some(open) = session.get_open().filter(|open| matches!(open.role, Role::Idle)) else {
            continue;
        };
        match open.verdict {
            Verdict::HoldsHead if window.contains(&open.summary.sequence) => {
                start_following(volume, index);
            }
            // Nothing is written before generation 1, so a blank replica is complete.
            Verdict::Blank if !has_head => start_following(volume, index),
            // A damaged one is replaced instead of resynced, since there may be no source.
            Verdict::Behind { .. } if !has_head => {
                volume.context.send_request(session, OwnerRequest::DeleteEmpty);
                volume.restart_session(index);
            }
            // After a gap the replica may hold a promotion that the record lacks. A quarantine would
            // hide that from the confirmation.
            Verdict::Diverged(_) if volume.record.is_confirmed() => isolate_replica(volume, index),
            _ => {}
        }
    }
}

fn start_following(volume: &mut OwnedVolume, index: usize) {
    let session = &mut volume.sessions[index];
    (session.failure, session.failure_count) = (None, 0);
    let open = session.get_open_mut().expect("a classified session is open");
    open.role = Role::Following;
    if !open.is_full {
        volume.window.send_writes(session, &mut volume.context);
    }
}

/// Quarantines a diverged replica, or erases its history if an operator chose that.
fn isolate_replica(volume: &mut OwnedVolume, index: usize) {
    let session = &mut volume.sessions[index];
    let node = session.node.clone();
    let summary = &mut session.get_open_mut().expect("a classified session is open").summary;
    if volume.record.get_stored().discards.contains(&Branch::from_summary(node.clone(), summary)) {
        volume.context.send_request(session, OwnerRequest::DiscardHistory);
        volume.context.report_event(Event::HistoryDiscarded { node });
        volume.restart_session(index);
    } else if !std::mem::replace(&mut summary.is_quarantined, true) {
        volume.context.send_request(session, OwnerRequest::Quarantine);
    }
}
