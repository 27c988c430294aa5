//! The owner's part of a resync: its start, its sources, the stream and the rejoin.

use std::time::Duration;

use super::{
    context::Context,
    interface::{Event, SessionFailure},
    session::{Dependencies, OpenSession, Role, Session},
    stream::Stream,
    volume::OwnedVolume,
};
use crate::{
    classification::{Verdict, is_member_at_head},
    discarded_writes::SavedFile,
    lineage::Lineage,
    message::{OwnerReply, OwnerRequest, Priority, ResyncPlan, ResyncSource, SessionId},
    proof::is_fork_exact,
    record::REPLICA_COUNT,
};

const UNIQUE_WRITES_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A working target reports its progress far more often than this.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
/// A read-only volume stops relying on a resync that has not advanced for this long.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// A full replica gets no writes, so it is a source only while no other member has more of them,
/// and no majority has acknowledged one without it.
fn list_sources(volume: &OwnedVolume) -> impl Iterator<Item = &Session> {
    let get_sequence = |session: &Session| {
        let has_head = volume.record.get_stored().head.is_some();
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
/// is not assessed as slow, so the sources that have timed out come last.
pub fn find_fastest_source(volume: &OwnedVolume) -> Option<usize> {
    let source = list_sources(volume).min_by_key(|it| (it.batch_timeout_time, it.get_pace()))?;
    volume.find_session(source.id)
}

/// Returns whether `session` is one of several sources.
pub fn is_replaceable_source(volume: &OwnedVolume, session: SessionId) -> bool {
    list_sources(volume).count() > 1 && list_sources(volume).any(|source| source.id == session)
}

/// Returns the latest `Stream::last_advance` of the replicas other than that at `index`. One whose
/// resync needs no check and has not started counts as zero. `None` if no replica is joining.
fn find_last_join_advance(volume: &OwnedVolume, index: usize) -> Option<Duration> {
    let others = volume.sessions.iter().enumerate().filter(|it| it.0 != index);
    let targets = others.map(|it| it.1).filter(|session| is_resync_possible(volume, session));
    let times = targets.filter_map(Session::get_open).filter_map(|open| match &open.role {
        Role::Resyncing(stream) => Some(stream.last_advance),
        _ => may_overwrite_replica(volume, open).then_some(Duration::ZERO),
    });
    times.max()
}

/// Returns whether a replica other than that at `index` is joining, and has not stalled.
pub fn poll_other_join(
    volume: &mut OwnedVolume,
    index: usize,
    start_time: &mut Option<Duration>,
) -> bool {
    let Some(last_advance) = find_last_join_advance(volume, index) else { return false };
    let start_time = *start_time.get_or_insert(volume.context.get_time());
    !volume.context.poll_deadline(last_advance.max(start_time) + STALL_TIMEOUT)
}

pub fn count_followers_with_space(volume: &OwnedVolume) -> usize {
    let followers = volume.sessions.iter().filter(|it| it.get_writable_follower().is_some());
    followers.filter(|it| !it.is_space_low).count()
}

/// Returns whether `min_write_replicas` followers have space once the replica at `index` has joined.
pub fn can_resync_provide_space(volume: &OwnedVolume, index: usize) -> bool {
    !volume.sessions[index].is_space_low
        && count_followers_with_space(volume) + 1 >= volume.record.get_stored().min_write_replicas
}

pub fn is_resync_possible(volume: &OwnedVolume, session: &Session) -> bool {
    session.get_open().is_some_and(|open| !open.is_full && volume.is_outdated(open))
        && !volume.is_surplus(session)
        && !may_hold_unknown_promotion(volume, session)
        && list_sources(volume).next().is_some()
}

/// A resync removes a prepared entry. Only a confirmed record shows that a forced one, which needs
/// no fence on the head's members, is not committed.
fn may_hold_unknown_promotion(volume: &OwnedVolume, session: &Session) -> bool {
    let prepared = session.get_open().and_then(|open| open.summary.prepared.as_ref());
    prepared.is_some_and(|entry| entry.is_forced()) && !volume.record.is_confirmed()
}

/// Returns whether the replica may hold a snapshot whole, which its resync would overwrite.
fn may_hold_snapshots(volume: &OwnedVolume, open: &OpenSession) -> bool {
    let list = &volume.record.get_stored().snapshots;
    open.summary.is_intact()
        && open.summary.lineage.get_last().is_some()
        && volume.record.get_stored().volume.snapshot_area.is_some()
        && (!list.published.is_empty() || list.has_work())
}

fn may_overwrite_replica(volume: &OwnedVolume, open: &OpenSession) -> bool {
    match open.dependencies {
        Dependencies::Unchecked => !may_hold_snapshots(volume, open),
        Dependencies::Checking | Dependencies::OnlyCopy | Dependencies::OnlyDirectory => false,
        Dependencies::Readable => true,
    }
}

pub fn needs_dependency_check(volume: &OwnedVolume, session: &Session) -> bool {
    session.get_open().is_some_and(|open| {
        matches!((&open.role, open.dependencies), (Role::Idle, Dependencies::Unchecked))
            && may_hold_snapshots(volume, open)
    }) && is_resync_possible(volume, session)
}

/// Requires an adopted position: no replica is changed until some member is proven current.
pub fn drive_resyncs(volume: &mut OwnedVolume) {
    for index in 0..volume.sessions.len() {
        let session = &volume.sessions[index];
        match session.get_role() {
            Some(Role::Idle) if is_resync_possible(volume, session) => begin_resync(volume, index),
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

/// Returns whether writes wait for a copy whose plan lacks a replica that has become a source since.
fn is_missing_source(volume: &OwnedVolume, stream: &Stream) -> bool {
    !stream.is_copied
        && is_resync_urgent(volume)
        && list_sources(volume).any(|source| stream.sources.iter().all(|it| it.node != source.node))
}

fn is_resync_urgent(volume: &OwnedVolume) -> bool {
    volume.count_writable_followers() < volume.record.get_stored().min_write_replicas
}

pub fn choose_priority(volume: &OwnedVolume) -> Priority {
    match volume.count_writable_followers() {
        _ if is_resync_urgent(volume) => Priority::Urgent,
        ..REPLICA_COUNT => Priority::Normal,
        _ => Priority::Move,
    }
}

fn send_priority(volume: &mut OwnedVolume) {
    let priority = choose_priority(volume);
    for session in &mut volume.sessions {
        if let Some(OpenSession { role: Role::Resyncing(stream), .. }) = session.get_open_mut()
            && std::mem::replace(&mut stream.priority, priority) != priority
        {
            volume.context.send_request(session, OwnerRequest::SetResyncPriority(priority));
        }
    }
}

pub fn get_common_sequence(volume: &OwnedVolume, open: &OpenSession) -> Option<u64> {
    let common_sequence = match open.verdict {
        Verdict::Behind { common_sequence } => common_sequence,
        Verdict::HoldsHead => Some(open.summary.sequence),
        _ => None,
    };
    common_sequence.map(|sequence| sequence.min(volume.window.get_issued_sequence()))
}

/// Returns whether `target` holds writes that are stored nowhere else. The start of a resync clears
/// its retained writes and keeps its position, which would then stop the proof of a lower member.
fn has_unique_writes(volume: &OwnedVolume, target: &OpenSession) -> bool {
    let is_at_head = is_member_at_head(volume.record.get_stored(), &target.member, &target.summary);
    let sequence = target.summary.sequence.min(volume.window.get_issued_sequence());
    let mut followers = volume.sessions.iter().filter_map(Session::get_writable_follower);
    target.is_saving_writes
        || volume.unreported_files.get_files().iter().any(|file| file.node == target.member.node)
        || (is_at_head && followers.any(|follower| follower.durable_sequence < sequence))
}

/// Has the node of `session` save its retained writes past `fork_sequence` before its next resync.
pub fn request_save(context: &mut Context, session: &mut Session, fork_sequence: u64) {
    let open = session.get_open_mut().expect("a classified session is open");
    if !std::mem::replace(&mut open.is_save_requested, true) {
        open.is_saving_writes = true;
        context.send_request(session, OwnerRequest::SaveRetainedWrites { fork_sequence });
    }
}

/// Like `find_unproven_fork`, for an earlier owner's stream that no generation follows yet. A resync
/// can precede this owner's first generation, and the fork is then the adopted position.
fn find_uncommitted_fork(volume: &OwnedVolume, target: &Session) -> Option<u64> {
    let record = volume.record.get_stored();
    let (head, resync_epoch) = (record.head.as_ref()?, target.get_open()?.summary.resync_epoch?);
    let followers = volume.sessions.iter().filter_map(Session::get_follower);
    let is_exact = is_fork_exact(head, followers.map(|open| &open.member));
    ((head.epoch..record.epoch).contains(&resync_epoch) && !is_exact)
        .then(|| volume.window.get_issued_sequence())
}

fn begin_resync(volume: &mut OwnedVolume, index: usize) {
    if let Some(fork_sequence) = find_uncommitted_fork(volume, &volume.sessions[index]) {
        request_save(&mut volume.context, &mut volume.sessions[index], fork_sequence);
    }
    if volume.sessions[index].get_open().is_some_and(|open| has_unique_writes(volume, open)) {
        return volume
            .context
            .schedule_control(volume.context.get_time() + UNIQUE_WRITES_POLL_INTERVAL);
    }
    let current_replica_count = volume.count_writable_followers();
    let is_urgent = is_resync_urgent(volume);
    if !is_urgent && !volume.context.poll_deadline(volume.sessions[index].rejoin.not_before) {
        return;
    }
    let session = &volume.sessions[index];
    let open = session.get_open().expect("the target's session is open");
    if !may_overwrite_replica(volume, open) {
        return;
    }
    let sources = list_sources(volume)
        .map(|source| ResyncSource { node: source.node.clone(), session: source.id });
    let plan = ResyncPlan {
        sources: sources.collect(),
        priority: choose_priority(volume),
        current_replica_count,
        stream_start: volume.window.get_acked_sequence(),
        common_sequence: get_common_sequence(volume, open),
        is_source_space_low: list_sources(volume).any(|source| source.is_space_low),
    };
    let stream = Stream::new(plan.sources.clone(), plan.priority, volume.context.get_time());
    let session = &mut volume.sessions[index];
    let event =
        Event::ResyncStarted { node: session.node.clone(), sources: stream.describe_sources() };
    volume.context.report_event(event);
    let open = session.get_open_mut().expect("the target's session is open");
    (open.sent_sequence, open.durable_sequence) = (plan.stream_start, plan.stream_start);
    open.role = Role::Resyncing(stream);
    volume.context.send_request(session, OwnerRequest::BeginResync(Box::new(plan)));
    volume.window.send_writes(session, &mut volume.context);
}

pub fn handle_resync_reply(
    volume: &mut OwnedVolume,
    index: usize,
    reply: OwnerReply,
) -> Result<(), SessionFailure> {
    let open = volume.sessions[index].get_open_mut().expect("replies belong to open sessions");
    match (&mut open.role, reply) {
        (_, OwnerReply::RetainedWritesSaved { path }) => {
            if let (true, Some(path)) = (std::mem::take(&mut open.is_saving_writes), path) {
                let node = open.member.node.clone();
                volume
                    .unreported_files
                    .add_file(SavedFile { node: node.clone(), path: path.clone() });
                volume.context.report_event(Event::WritesDiscarded { node, path });
            }
        }

        (Role::Resyncing(stream), OwnerReply::ResyncProgress(progress)) => {
            stream.note_progress(progress, volume.context.get_time());
        }
        (Role::Resyncing(stream), OwnerReply::ResyncCopied) => {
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
    if let Role::Resyncing(_) = open.role {
        open.role = Role::Following;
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
