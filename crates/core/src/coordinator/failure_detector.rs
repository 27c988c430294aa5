//! Detects a replica that makes no progress while others do. A stall that all share counts for none.
//!
//! After the ejection timeout it is stalled: the next generation omits it, but it keeps its session
//! and is sent every write, so it rejoins as soon as it has caught up. Only a much longer stall or a
//! full backlog ends the session, which costs a resync.

use std::time::Duration;

use super::{
    interface::SessionFailure,
    membership::Membership,
    session::{OpenSession, Role, Session},
    volume::{MAX_FAILURE_TIMEOUT, OwnedVolume},
};

/// Multiplies the failure timeout for a replica without which writes cannot continue.
const REQUIRED_REPLICA_MULTIPLE: u32 = 4;
/// For how long a follower that nothing waits for may make no progress.
const TRAILING_TIMEOUT: Duration = Duration::from_secs(3);

pub fn detect_lagging_sessions(
    volume: &mut OwnedVolume,
    membership: &Membership,
    elapsed: Duration,
) {
    for index in 0..volume.sessions.len() {
        if let Some(lag) = measure_lag(volume, membership, index, elapsed) {
            volume.fail_session(index, SessionFailure::Lagged(lag));
        }
    }
}

/// Marks the session as stalled if that is due. Returns the failure timeout if it has exceeded it.
fn measure_lag(
    volume: &mut OwnedVolume,
    membership: &Membership,
    index: usize,
    elapsed: Duration,
) -> Option<Duration> {
    let session = &volume.sessions[index];
    let open = session.get_open()?;
    let is_prepared = |open: &OpenSession| membership.is_prepared_on(open);
    let is_preparing = membership.is_proposed_to(session) && !is_prepared(open);
    let followers = || volume.sessions.iter().filter_map(Session::get_follower);
    let commit_leader_count = followers()
        .filter(|other| {
            (session.has_unconfirmed_writes() && other.durable_sequence > open.durable_sequence)
                || (is_preparing && is_prepared(other))
        })
        .count();
    // A confirmation that is queued behind the writes of a stalled replica adds no information.
    let is_confirming = open.expected_round > open.confirmed_round
        && !(open.is_stalled && session.has_unconfirmed_writes());
    let confirmation_leader_count = followers()
        .filter(|other| is_confirming && other.confirmed_round > open.confirmed_round)
        .count();
    let leader_counts = [commit_leader_count, confirmation_leader_count];

    let timeout = match open.role {
        Role::Resyncing(_) if !open.backlog.is_full() => MAX_FAILURE_TIMEOUT,
        Role::Resyncing(_) if volume.can_acknowledge() => volume.get_failure_timeout(),
        _ if volume.is_awaited(session) => volume.get_failure_timeout() * REQUIRED_REPLICA_MULTIPLE,
        _ => TRAILING_TIMEOUT + volume.get_failure_timeout(),
    };
    let (eject_timeout, min_count) = (session.eject_timeout, volume.get_min_member_count());
    let (progress, round) = ((open.durable_sequence, is_prepared(open)), open.confirmed_round);
    let open = volume.sessions[index].get_open_mut()?;
    let is_outvoted = leader_counts.map(|count| count >= min_count);
    if open.lag_behind_enough.update_timers(progress, round, is_outvoted, elapsed) >= eject_timeout
        && matches!(open.role, Role::Following)
        && !std::mem::replace(&mut open.is_stalled, true)
    {
        volume.context.request_control();
    }
    let is_lagging = leader_counts.map(|count| count > 0);
    (open.lag_behind_any.update_timers(progress, round, is_lagging, elapsed) >= timeout)
        .then_some(timeout)
}
