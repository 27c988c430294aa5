//! Ejection of a replica that lags behind the others. A stall that all share ejects nobody.

use std::time::Duration;

use super::{
    interface::SessionFailure,
    membership::Membership,
    session::{OpenSession, Role, Session},
    stall_timer::LagTimers,
    volume::{MAX_EJECT_TIMEOUT, OwnedVolume},
};

/// Multiplies the timeout when the ejection would not let writes continue.
const READ_ONLY_MULTIPLE: u32 = 4;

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

/// Returns the timeout that the session has exceeded, if any.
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
    let is_confirming = open.expected_round > open.confirmed_round;
    let confirmation_leader_count = followers()
        .filter(|other| is_confirming && other.confirmed_round > open.confirmed_round)
        .count();

    let timeout = match &open.role {
        Role::Resyncing(stream) if !stream.is_full() => MAX_EJECT_TIMEOUT,
        _ if commit_leader_count.max(confirmation_leader_count)
            >= volume.record.get_stored().min_write_replicas =>
        {
            volume.get_eject_timeout()
        }
        _ => volume.get_eject_timeout() * READ_ONLY_MULTIPLE,
    };
    let progress = (open.durable_sequence, is_prepared(open));
    let open = volume.sessions[index].get_open_mut()?;
    let LagTimers { commit, confirmation } = &mut open.lag;
    let stalled = commit
        .update(progress, commit_leader_count > 0, elapsed)
        .max(confirmation.update(open.confirmed_round, confirmation_leader_count > 0, elapsed));
    (stalled >= timeout).then_some(timeout)
}
