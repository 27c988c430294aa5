//! The owner's part of a resync: its start, its sources, the stream and the rejoin.

use std::time::Duration;

use super::{
    context::Context,
    interface::{Event, SessionFailure},
    replica::{RemoteReplica, Role},
    session::{ReplicaSession, SessionState},
    stream::Stream,
    volume::OwnedVolume,
};
use crate::{
    classification::{Divergence, Verdict},
    counter::Sequence,
    discarded_writes::SavedFile,
    forks::has_recorded_fork,
    lineage::Lineage,
    lost_blocks::UnmarkedConflicts,
    message::{OwnerReply, OwnerRequest, Priority, ResyncPlan, ResyncSource, SessionId},
    proof::is_fork_exact,
    record::REPLICA_COUNT,
};

const UNIQUE_WRITES_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A working target reports its progress far more often than this.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// A read-only volume stops relying on a resync that has not advanced for this long.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// An attempt that has lasted this long has made progress, so the next one starts without a backoff.
const MIN_USEFUL_ATTEMPT_TIME: Duration = Duration::from_secs(1);
/// A source that comes last gets no batch that could show its recovery, so its timeout expires.
const SOURCE_DEMOTION_PERIOD: Duration = Duration::from_secs(300);

/// A full replica gets no writes, so it is a source only while no other member has more of them,
/// and no majority has acknowledged one without it.
pub fn list_sources(volume: &OwnedVolume) -> impl Iterator<Item = &ReplicaSession> {
    let get_sequence = |session: &ReplicaSession| {
        let has_head = volume.record.get_stored().membership.head.is_some();
        let member = session.get_follower().filter(|_| !has_head || volume.is_head_member(session));
        member
            .map(|open| open.sent_sequence)
            .filter(|&sequence| sequence >= volume.window.get_acked_sequence())
    };
    let max_sequence = volume.sessions.iter().filter_map(get_sequence).max();
    volume
        .sessions
        .iter()
        .filter(move |it| max_sequence.is_some() && get_sequence(it) == max_sequence)
}

/// Returns the index of a source's session. A node with a hung disk opens a new session at once and
/// is not assessed as slow, so the sources that have timed out recently come last.
pub fn find_fastest_source(volume: &OwnedVolume) -> Option<usize> {
    let is_recent = |&time: &Duration| volume.context.get_time() < time + SOURCE_DEMOTION_PERIOD;
    let source = list_sources(volume)
        .min_by_key(|it| (it.batch_timeout_time.filter(is_recent), it.get_latency_state()))?;
    volume.find_session(source.id)
}

/// Returns whether `session` is one of several sources.
pub fn is_replaceable_source(volume: &OwnedVolume, session: SessionId) -> bool {
    list_sources(volume).count() > 1 && list_sources(volume).any(|source| source.id == session)
}

pub fn is_resync_possible(volume: &OwnedVolume, session: &ReplicaSession) -> bool {
    session.get_open().is_some_and(|open| {
        !open.is_full && volume.is_outdated(open) && !volume.needs_verification(open)
    }) && !volume.is_surplus(session)
        && !volume.record.get_stored().awaits_witnesses(&session.node)
        && list_sources(volume).next().is_some()
}

/// Requires an adopted position: no replica is changed until some member is proven current.
pub fn drive_resyncs(volume: &mut OwnedVolume, conflicts: &UnmarkedConflicts) {
    for index in 0..volume.sessions.len() {
        let session = &volume.sessions[index];
        match session.get_role() {
            Some(Role::Idle) if is_resync_possible(volume, session) => {
                begin_resync(volume, index, conflicts)
            }
            Some(Role::Resyncing(_)) if volume.is_surplus(session) => volume.restart_session(index),
            Some(Role::Resyncing(stream))
                if !stream.is_copied
                    && volume.context.get_time() > stream.last_report + PROGRESS_TIMEOUT =>
            {
                volume.fail_session(index, SessionFailure::Lagged(PROGRESS_TIMEOUT));
            }
            Some(Role::Resyncing(stream)) if is_missing_source(volume, stream) => {
                let deadline = stream.last_advance + STALL_TIMEOUT;
                if volume.context.poll_deadline(deadline) {
                    volume.restart_session(index);
                }
            }
            _ => {}
        }
    }
    send_priority(volume);
}

/// Returns whether the replica has received its writes through a resync, and acknowledgements do not
/// depend on it yet.
fn is_optional_target(volume: &OwnedVolume, session: &ReplicaSession) -> bool {
    let is_voter =
        volume.is_head_member(session) && !volume.record.get_stored().has_majority_head();
    let is_target = |open: &RemoteReplica| {
        matches!(open.get_role(), Role::Resyncing(_)) || (open.was_resynced() && !is_voter)
    };
    session.get_open().is_some_and(is_target) && volume.can_acknowledge()
}

/// Ends the attempts whose targets would make the next write wait.
///
/// A stream never omits a write: the target keeps a prefix, which remains valid evidence for a takeover.
/// The next attempt has a new stream, and its comparison finds the blocks that were written in between.
pub fn end_lagging_resyncs(volume: &mut OwnedVolume) {
    for index in 0..volume.sessions.len() {
        let (session, now) = (&volume.sessions[index], volume.context.get_time());
        let is_lagging = session.get_open().is_some_and(|open| {
            let lag_count =
                volume.window.get_acked_sequence().count_writes_since(open.durable_sequence);
            open.backlog.is_full() || lag_count >= volume.context.config.max_target_lag_count
        });
        if !is_lagging || !is_optional_target(volume, session) {
            continue;
        }
        let was_useful = matches!(session.get_role(), Some(Role::Resyncing(stream))
            if now >= stream.start_time + MIN_USEFUL_ATTEMPT_TIME);
        volume.fail_session(index, SessionFailure::BacklogFull);
        if was_useful {
            // Each write before the next attempt adds to its copy.
            let session = &mut volume.sessions[index];
            session.state = SessionState::Closed { reopen_time: now };
            (session.failure_count, session.rejoin.not_before) = (0, now);
        }
    }
}

/// Returns whether writes wait for a copy whose plan lacks a replica that has become a source since.
fn is_missing_source(volume: &OwnedVolume, stream: &Stream) -> bool {
    !stream.is_copied
        && is_resync_urgent(volume)
        && list_sources(volume).any(|source| stream.sources.iter().all(|it| it.node != source.node))
}

fn is_resync_urgent(volume: &OwnedVolume) -> bool {
    !volume.has_enough_followers()
}

pub fn choose_priority(volume: &OwnedVolume) -> Priority {
    match volume.count_writable_racks() {
        _ if is_resync_urgent(volume) => Priority::Urgent,
        ..2 => Priority::Urgent,
        2..REPLICA_COUNT => Priority::Normal,
        _ => Priority::Move,
    }
}

fn send_priority(volume: &mut OwnedVolume) {
    let priority = choose_priority(volume);
    for session in &mut volume.sessions {
        if let Some(stream) = session.get_open_mut().and_then(RemoteReplica::get_stream_mut)
            && std::mem::replace(&mut stream.priority, priority) != priority
        {
            volume.context.send_request(session, OwnerRequest::SetResyncPriority(priority));
        }
    }
}

/// Like `find_shared_sequence`, unless the replica is damaged and so may lack any write.
pub fn get_common_sequence(volume: &OwnedVolume, open: &RemoteReplica) -> Option<Sequence> {
    find_shared_sequence(volume, open).filter(|_| !open.summary.is_damaged)
}

/// Returns the last write that the histories of the replica and of the sources share.
fn find_shared_sequence(volume: &OwnedVolume, open: &RemoteReplica) -> Option<Sequence> {
    let common_sequence = match open.verdict {
        Verdict::Behind { common_sequence } => common_sequence,
        Verdict::HoldsHead => Some(open.summary.sequence),
        _ => None,
    };
    common_sequence.map(|sequence| sequence.min(volume.window.get_issued_sequence()))
}

/// Returns whether `target` holds writes that are stored nowhere else. The start of a resync clears
/// its retained writes and keeps its position, which would then stop the proof of a lower member.
/// A replica that was about to join can be the highest too, and its sources must reach it first.
fn has_unique_writes(volume: &OwnedVolume, target: &RemoteReplica) -> bool {
    let last_write = target.find_last_head_write(volume.record.get_stored());
    let sequence = last_write.min(Some(volume.window.get_issued_sequence()));
    let followers = || volume.sessions.iter().filter_map(ReplicaSession::get_follower);
    let lacks_writes = |follower: &RemoteReplica| Some(follower.durable_sequence) < sequence;
    // A full follower stores nothing, so it is awaited only for writes that may have been acknowledged.
    let may_be_acknowledged = !volume.owns_head() && !has_exact_followers(volume);
    target.is_saving_writes()
        || volume.has_unreported_file(&target.member.node)
        || followers().any(|follower| !follower.is_full && lacks_writes(follower))
        || (may_be_acknowledged && followers().all(lacks_writes))
}

/// Has the node of `session` save its retained writes past `fork_sequence` before its next resync.
pub fn request_save(context: &mut Context, session: &mut ReplicaSession, fork_sequence: Sequence) {
    let open = session.get_open_mut().expect("a classified session is open");
    if open.start_save() {
        context.send_request(session, OwnerRequest::SaveRetainedWrites { fork_sequence });
    }
}

/// Like `find_unproven_fork`, for an earlier owner's writes that no generation follows yet. A resync
/// can precede this owner's first generation, and the fork is then the adopted position.
fn find_uncommitted_fork(volume: &OwnedVolume, target: &RemoteReplica) -> Option<Sequence> {
    let (record, sequence) = (volume.record.get_stored(), volume.window.get_issued_sequence());
    let epochs = record.membership.head.as_ref()?.epoch..record.membership.epoch;
    let may_have_later_writes = target.summary.resync_epoch.is_some_and(|it| epochs.contains(&it))
        || target.find_last_retained_write(record) > Some(sequence);
    (may_have_later_writes && !has_exact_followers(volume)).then_some(sequence)
}

/// Returns whether a write in the head that no follower has is known to be unacknowledged.
fn has_exact_followers(volume: &OwnedVolume) -> bool {
    let followers = volume.sessions.iter().filter_map(ReplicaSession::get_follower);
    let head = volume.record.get_stored().membership.head.as_ref();
    head.is_some_and(|head| is_fork_exact(head, followers.map(|open| &open.member)))
}

/// Returns whether the only source may have old blocks of disk format 1 that an absent member would
/// show. A generation of that source and its copy would end the comparison without that member.
fn is_comparison_interrupted(volume: &OwnedVolume) -> bool {
    volume.record.get_stored().needs_second_member()
        && list_sources(volume).count() == 1
        && volume.sessions.iter().any(|it| it.get_open().is_none() && volume.is_head_member(it))
}

/// Returns whether `target` has every acknowledged write, and another member's resync is unfinished. A
/// second one could leave the source as the only intact member. An absent or stalled one counts for
/// `STALL_TIMEOUT`.
fn awaits_other_resync(volume: &OwnedVolume, target: &RemoteReplica) -> bool {
    let is_unfinished = |session: &ReplicaSession| match session.get_open() {
        Some(open) if open.is_idle() => {
            open.summary.resync_epoch.is_some() && is_resync_possible(volume, session)
        }
        Some(open) => matches!(open.get_role(), Role::Resyncing(stream)
            if volume.context.get_time() < stream.last_advance + STALL_TIMEOUT),
        None => (session.resync_interruption_time)
            .is_some_and(|time| volume.context.get_time() < time + STALL_TIMEOUT),
    };
    target.verdict == Verdict::HoldsHead
        && target.summary.sequence > volume.window.get_issued_sequence()
        && volume.sessions.iter().any(|it| volume.is_head_member(it) && is_unfinished(it))
}

fn begin_resync(volume: &mut OwnedVolume, index: usize, conflicts: &UnmarkedConflicts) {
    let open = volume.sessions[index].get_open().expect("the target's session is open");
    if let Some(fork_sequence) = find_uncommitted_fork(volume, open) {
        request_save(&mut volume.context, &mut volume.sessions[index], fork_sequence);
    }
    let must_wait = |open| has_unique_writes(volume, open) || awaits_other_resync(volume, open);
    if volume.sessions[index].get_open().is_some_and(must_wait) {
        return volume
            .context
            .schedule_control(volume.context.get_time() + UNIQUE_WRITES_POLL_INTERVAL);
    }
    if is_comparison_interrupted(volume) {
        return;
    }
    let current_replica_count = volume.count_writable_followers();
    let is_urgent = is_resync_urgent(volume);
    if !is_urgent && !volume.context.poll_deadline(volume.sessions[index].rejoin.not_before) {
        return;
    }
    let session = &volume.sessions[index];
    let open = session.get_open().expect("the target's session is open");
    if !open.dependencies.permits_overwrite(volume.record.get_stored(), &open.summary) {
        return;
    }
    let sources = list_sources(volume)
        .map(|source| ResyncSource { node: source.node.clone(), session: source.id });
    let plan = ResyncPlan {
        sources: sources.collect(),
        priority: choose_priority(volume),
        current_replica_count,
        stream_start: volume.window.get_acked_sequence(),
        generation: volume.record.get_stored().get_head_id(),
        // The target can be ahead of a full source, which may lack every unacknowledged write.
        common_sequence: find_shared_sequence(volume, open)
            .map(|sequence| sequence.min(volume.window.get_acked_sequence())),
        is_source_space_low: list_sources(volume).any(|source| source.is_space_low),
        conflicts: conflicts.clone(),
    };
    let stream = Stream::new(&plan, volume.context.get_time());
    let session = &mut volume.sessions[index];
    let event =
        Event::ResyncStarted { node: session.node.clone(), sources: stream.describe_sources() };
    volume.context.report_event(event);
    let open = session.get_open_mut().expect("the target's session is open");
    open.start_resync(stream, plan.stream_start);
    volume.context.send_request(session, OwnerRequest::BeginResync(Box::new(plan)));
    volume.window.send_writes(session, &mut volume.context);
}

pub fn handle_resync_reply(
    volume: &mut OwnedVolume,
    index: usize,
    reply: OwnerReply,
) -> Result<(), SessionFailure> {
    let open = volume.sessions[index].get_open_mut().expect("replies belong to open sessions");
    match (open.get_stream_mut(), reply) {
        (_, OwnerReply::RetainedWritesSaved { path }) => {
            if let (true, Some(path)) = (open.finish_save(), path) {
                let node = open.member.node.clone();
                volume
                    .unreported_files
                    .add_file(SavedFile { node: node.clone(), path: path.clone() });
                if !has_recorded_fork(volume.record.get_stored(), &node, &open.summary) {
                    open.verdict = Verdict::Diverged(Divergence::UnprovenWrites);
                    let event = Event::Classified { node: node.clone(), verdict: open.verdict };
                    volume.context.report_event(event);
                }
                volume.context.report_event(Event::WritesDiscarded { node, path });
            }
        }

        (Some(stream), OwnerReply::ResyncProgress(progress)) => {
            stream.note_progress(progress, volume.context.get_time());
        }
        (Some(stream), OwnerReply::ResyncCopied) => {
            stream.is_copied = true;
            volume.window.send_writes(&mut volume.sessions[index], &mut volume.context);
        }
        (_, OwnerReply::InspectionDeferred) => open.deferral_time = volume.context.get_time(),
        _ => return Err(SessionFailure::InvalidReply),
    }
    volume.context.request_control();
    Ok(())
}

/// Gives a target whose copy is complete the position of its stream. No change is in progress,
/// so the ancestry is that of the stream's last write.
pub fn finish_resync(volume: &mut OwnedVolume, index: usize, ancestry: &Lineage) {
    let session = &mut volume.sessions[index];
    let Some(open) = session.get_open_mut() else { return };
    if open.finish_resync() {
        let lineage = ancestry.copy_suffix(open.summary.lineage.get_last());
        (session.failure, session.failure_count) = (None, 0);
        session.rejoin.note_join(volume.context.get_time());

        let acked_sequence = volume.window.get_acked_sequence();
        volume
            .context
            .send_request(session, OwnerRequest::FinishResync { lineage, acked_sequence });
        volume.context.report_event(Event::ResyncFinished { node: session.node.clone() });
    }
}
