//! Applies the timeouts to a replica that makes no progress while others do.
//!
//! After the stall timeout, which `Health` sets, the next generation omits it. But it keeps its
//! session and is sent every write, so it rejoins as soon as it has caught up. Only a much longer
//! stall or a full backlog ends the session, which costs a resync.

use std::time::Duration;

use super::{
    interface::SessionFailure,
    membership::Membership,
    replica::{RemoteReplica, Role},
    session::ReplicaSession,
    stall_timer::Tick,
    volume::{MAX_FAILURE_TIMEOUT, OwnedVolume, REQUIRED_REPLICA_MULTIPLE},
};

/// For how long a follower that nothing waits for may make no progress.
pub const TRAILING_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(5);
const MAX_TICK_INTERVAL: Duration = Duration::from_millis(40);
const TICKS_PER_TIMEOUT: u32 = 8;

/// Returns the resolution of all timeouts, while a request is overdue. Under overload that is true of
/// every volume, and frequent ticks would add to the load.
pub fn get_tick_interval(volume: &OwnedVolume) -> Duration {
    let open_sessions = volume.sessions.iter().filter(|session| session.get_open().is_some());
    let timeout = open_sessions.map(|session| session.health.base_timeout).min();
    (timeout.unwrap_or_default() / TICKS_PER_TIMEOUT).clamp(MIN_TICK_INTERVAL, MAX_TICK_INTERVAL)
}

/// Starts and stops the stall timers. It must follow every batch of input.
pub fn record_progress(volume: &mut OwnedVolume, membership: &Membership) {
    let now = volume.context.get_time();
    for session in &mut volume.sessions {
        let is_proposed = membership.is_proposed_to(session);
        let Some(open) = session.get_open_mut() else { continue };
        if open.timers.prepare_wait.take_if(|(id, _)| *id != open.prepared_id).is_some() {
            open.timers.last_prepared_time = now;
        }
        if is_proposed && !membership.is_prepared_on(open) {
            open.timers.prepare_wait.get_or_insert((open.prepared_id, now));
        }
        let is_storing = open.has_unconfirmed_writes();
        let is_committing = is_storing || open.timers.prepare_wait.is_some();
        // A confirmation that is queued behind the writes of a stalled replica adds no information.
        let is_confirming =
            open.expected_round > open.confirmed_round && !(open.is_stalled() && is_storing);
        let timers = &mut open.timers;
        timers.commit.record_progress(
            is_committing.then_some((open.durable_sequence, open.prepared_id)),
            now,
        );
        timers.confirmation.record_progress(is_confirming.then_some(open.confirmed_round), now);
    }
}

/// Returns when the first request becomes overdue. `request_time` is that of the oldest client request.
pub fn find_overdue_start(
    volume: &OwnedVolume,
    request_time: Option<Duration>,
) -> Option<Duration> {
    let find_start = |session: &ReplicaSession| {
        let wait_start = session.get_open().and_then(|open| open.timers.get_wait_start());
        Some(wait_start.into_iter().chain(request_time).min()? + session.get_overdue_time())
    };
    volume.sessions.iter().filter_map(find_start).min()
}

pub fn detect_lagging_sessions(
    volume: &mut OwnedVolume,
    membership: &Membership,
    last_tick: Duration,
) {
    record_progress(volume, membership);
    for index in 0..volume.sessions.len() {
        if let Some(timeout) = measure_lag(volume, membership, index, last_tick) {
            volume.fail_session(index, SessionFailure::Lagged(timeout));
        }
    }
}

/// Marks the replica as stalled if that is due. Returns the failure timeout if it has exceeded it.
fn measure_lag(
    volume: &mut OwnedVolume,
    membership: &Membership,
    index: usize,
    last_tick: Duration,
) -> Option<Duration> {
    let session = &volume.sessions[index];
    let open = session.get_open().filter(|open| open.timers.get_wait_start().is_some())?;
    let is_preparing = membership.is_proposed_to(session) && !membership.is_prepared_on(open);
    let compare_followers = |is_ahead: &dyn Fn(&RemoteReplica) -> bool| {
        let count = volume.count_racks(|other| other.get_follower().is_some_and(is_ahead));
        [count > 0, count >= volume.get_min_member_count()]
    };
    let is_commit_behind = compare_followers(&|other| {
        (open.has_unconfirmed_writes() && other.durable_sequence > open.durable_sequence)
            || (is_preparing && membership.is_prepared_on(other))
            || open
                .timers
                .prepare_wait
                .is_some_and(|(_, start)| other.timers.last_prepared_time > start)
    });
    let is_round_behind = compare_followers(&|other| other.confirmed_round > open.confirmed_round);

    let failure_timeout = volume.get_failure_timeout();
    let timeout = match open.get_role() {
        Role::Resyncing(_) if !open.backlog.is_full() && volume.is_required(session) => {
            MAX_FAILURE_TIMEOUT.max(session.min_required_timeout)
        }
        Role::Resyncing(_) if !open.backlog.is_full() => MAX_FAILURE_TIMEOUT,
        Role::Resyncing(_) if volume.can_acknowledge() => failure_timeout,
        _ if volume.is_awaited(session) => volume.get_awaited_timeout(session),
        _ => TRAILING_TIMEOUT + failure_timeout,
    };
    // An ejection is cheaper than the end of the session, so it comes first.
    let stall_timeout =
        session.health.stall_timeout.min(failure_timeout * (REQUIRED_REPLICA_MULTIPLE - 1));
    let tolerated_lag = volume.get_tolerated_lag().max(session.health.overload_lag);
    let stall_timeout = match session.health.is_silent {
        true => volume.context.config.eject_timeout,
        false => stall_timeout.max(tolerated_lag),
    };
    let timeout = timeout.max(tolerated_lag * 4 / 3);
    let (overdue_time, now) = (session.get_overdue_time(), volume.context.get_time());
    // A pause of this process must not count against replicas whose replies it has not read.
    let tick =
        Tick { last_time: last_tick, time: now, max_duration: 2 * get_tick_interval(volume) };
    let open = volume.sessions[index].get_open_mut()?;
    open.timers.commit.record_tick(is_commit_behind, overdue_time, tick);
    open.timers.confirmation.record_tick(is_round_behind, overdue_time, tick);
    let lag = open.timers.get_lag();
    if lag.behind_enough >= stall_timeout && open.set_stalled(true) {
        open.timers.unreported_stall = open.timers.get_wait_start();
        volume.context.request_control();
    }
    (lag.behind_any >= timeout).then_some(timeout)
}
