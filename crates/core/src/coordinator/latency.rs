//! Reports a volume's latencies to the `Health` of its process, and applies its verdicts.

use std::{
    hash::{Hash, Hasher},
    time::Duration,
};

use super::{
    Coordinator,
    replica::Role,
    request_timers::TimedRequest,
    session::{LatencyState, ReplicaSession},
    volume::OwnedVolume,
};
use crate::{
    block::Extent,
    health::{Answer, Health, LatencySample, NodeReport, RequestKind},
    message::{OwnerReply, OwnerRequest},
};

/// A volume without an overdue request reports at most this often, and sets no timer for it.
const REPORT_INTERVAL: Duration = Duration::from_millis(40);
/// How often an idle volume asks about a node that has a verdict.
const VERDICT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A volume without requests ejects a stalled node only after this time, which most pauses end in.
const IDLE_EJECTION_DELAY: Duration = Duration::from_millis(200);
/// Client reads are numbered from 1, so the data of this read is discarded.
const PROBE_READ_ID: u64 = 0;

#[derive(Clone, Default)]
pub struct HealthReporter {
    is_due: bool,
    next_report_time: Duration,
    swap_start: Duration,
    /// Until it is reported.
    swap_latency: Option<Duration>,
    last_swap_latency: Duration,
    /// The longest one that has ended since the last report.
    shared_wait: Duration,
    last_notice_time: Duration,
}

impl Coordinator {
    /// Returns when a node last reported that this owner's requests wait for a disk that works.
    pub fn get_last_notice_time(&self) -> Duration {
        self.health_reporter.last_notice_time
    }
}

/// The exhaustive search must not tell apart states that differ only in their statistics.
impl Hash for HealthReporter {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl HealthReporter {
    pub fn is_due(&self) -> bool {
        self.is_due
    }

    /// Only a serving owner reports a stall, so for any other one the report would stay due for ever.
    pub fn record_tick(&mut self, volume: &OwnedVolume) {
        let mut open_sessions = volume.sessions.iter().filter_map(ReplicaSession::get_open);
        self.is_due |= volume.record.is_serving()
            && open_sessions.any(|open| open.timers.unreported_stall.is_some());
    }

    pub fn record_swap_start(&mut self, now: Duration) {
        self.swap_start = now;
    }

    pub fn record_swap_end(&mut self, now: Duration) {
        self.last_swap_latency = now - self.swap_start;
        (self.swap_latency, self.is_due) = (Some(self.last_swap_latency), true);
    }

    pub fn get_last_swap_latency(&self) -> Duration {
        self.last_swap_latency
    }

    /// `last_read_block` is the block to read in a probe, if the volume has had reads.
    pub fn exchange_reports(
        &mut self,
        volume: &mut OwnedVolume,
        health: &mut Health,
        last_read_block: Option<u64>,
    ) {
        let now = volume.context.get_time();
        (self.is_due, self.next_report_time) = (false, now + REPORT_INTERVAL);
        if let Some(latency) = self.swap_latency.take() {
            health.record_metadata_latency(latency, now);
        }
        if volume.record.is_serving() {
            let shared_wait =
                std::mem::take(&mut self.shared_wait).max(measure_shared_wait(volume));
            for index in 0..volume.sessions.len() {
                report_replica(volume, index, health, shared_wait, last_read_block);
            }
        }
    }

    /// The node at `index` is neither silent nor hung, so only a verdict of slowness can eject it.
    pub fn record_node_progress(&mut self, volume: &mut OwnedVolume, index: usize) {
        let (now, shared_queue_start) =
            (volume.context.get_time(), find_shared_commit_start(volume));
        self.last_notice_time = now;
        let Some(open) = volume.sessions[index].get_open_mut() else { return };
        open.deferral_time = now;
        open.timers.commit.reset_lag();
        open.timers.confirmation.reset_lag();
        let queue_start = open.timers.get_bulk_commit_start();
        open.timers.last_answer =
            Some(Answer { time: now, queue_start, shared_queue_start, is_notice: true });
        self.is_due = true;
    }

    /// Times a reply of the session at `index`, and ends that replica's stall if it has caught up.
    pub fn record_reply(
        &mut self,
        volume: &mut OwnedVolume,
        index: usize,
        reply: Option<TimedRequest>,
    ) {
        self.shared_wait = self.shared_wait.max(measure_shared_wait(volume));
        reply.inspect(|&reply| record_answer(volume, index, reply));
        let sample = reply.and_then(|reply| time_reply(volume, index, reply));
        let acked_sequence = volume.window.get_acked_sequence();
        let (session, now) = (&mut volume.sessions[index], volume.context.get_time());
        let timely_sample = sample.filter(|it| it.get_lag() < session.health.base_timeout / 2);
        let stall_start = session.health.stall_start;
        if sample.is_some_and(|it| {
            it.kind == RequestKind::Commit && it.latency < session.health.base_timeout
        }) {
            session.min_required_timeout = Duration::ZERO;
        }
        let Some(open) = session.get_open_mut() else { return };
        match timely_sample {
            Some(LatencySample { kind: RequestKind::Read, .. }) => {
                open.timers.demotion_end = Duration::ZERO
            }
            Some(LatencySample { kind: RequestKind::Commit, start_time, .. }) => {
                open.timers.last_timely_commit_time = start_time;
            }
            _ => {}
        }
        // A request's last reply is the one that can lag, and completes its samples.
        let is_complete =
            |it: LatencySample| it.kind == RequestKind::Read || !it.get_lag().is_zero();
        self.is_due |= sample.is_some_and(|sample| {
            (now >= self.next_report_time && is_complete(sample))
                || open.is_stalled()
                || stall_start.is_some()
        });
        if !open.is_stalled() {
            open.timers.replay_start = None;
            return;
        }
        // Guests that saturate the other replicas would outrun this one for ever. So it also rejoins,
        // and they wait for it, if it has about their rate while half of its backlog is used.
        let is_catching_up = match reply {
            Some(TimedRequest::Write { sequence }) => {
                let start = *open.timers.replay_start.get_or_insert((sequence, acked_sequence));
                let has_peer_rate = are_counts_similar(
                    sequence.count_writes_since(start.0),
                    acked_sequence.count_writes_since(start.1),
                );
                timely_sample.is_some() || (has_peer_rate && open.backlog.is_half_full())
            }
            _ => false,
        };
        if is_catching_up {
            open.timers.last_timely_commit_time = now;
        }
        if is_catching_up
            || (!open.has_unanswered_requests() && find_node_stall(volume, index).is_none())
        {
            set_stalled(volume, index, false);
        }
    }
}

/// A much slower replica would stop the writes for its whole backlog, and a much faster one catches up.
fn are_counts_similar(replayed_count: u64, acked_count: u64) -> bool {
    replayed_count.max(acked_count) < 2 * replayed_count.min(acked_count)
}

/// Notes the queue in which `reply` has waited. A queue of writes is shared while every follower has
/// one outstanding. Reads go to one replica, so no peer shows whether it is slow or the link is full.
fn record_answer(volume: &mut OwnedVolume, index: usize, reply: TimedRequest) {
    let commit_start = find_shared_commit_start(volume);
    let Some(open) = volume.sessions[index].get_open_mut() else { return };
    let (queue_start, shared_queue_start) = match reply {
        TimedRequest::Write { .. } => (open.timers.get_bulk_commit_start(), commit_start),
        TimedRequest::Read { id } | TimedRequest::UntimedRead { id } => {
            (None, open.timers.read_queue.remove_read(id))
        }
        _ => return,
    };
    let time = volume.context.get_time();
    open.timers.last_answer =
        Some(Answer { time, queue_start, shared_queue_start, is_notice: false });
}

/// Returns since when every follower has had a write outstanding.
fn find_shared_commit_start(volume: &OwnedVolume) -> Option<Duration> {
    let followers = volume.sessions.iter().filter_map(ReplicaSession::get_writable_follower);
    (followers.map(|open| open.timers.get_commit_start()))
        .reduce(|first, second| Some(first?.max(second?)))
        .flatten()
}

/// Returns for how long all followers have waited. The wait of a single one may be its own fault.
fn measure_shared_wait(volume: &OwnedVolume) -> Duration {
    let start = find_shared_commit_start(volume).filter(|_| volume.count_writable_followers() > 1);
    start.map_or(Duration::ZERO, |start| volume.context.get_time() - start)
}

fn report_replica(
    volume: &mut OwnedVolume,
    index: usize,
    health: &mut Health,
    shared_wait: Duration,
    last_read_block: Option<u64>,
) {
    let (now, owns_head) = (volume.context.get_time(), volume.owns_head());
    let tolerated_lag = volume.get_tolerated_lag();
    let had_node_stall = find_node_stall(volume, index).is_some();
    let session = &mut volume.sessions[index];
    let can_read = owns_head && session.get_writable_follower().is_some();
    let is_resyncing = matches!(session.get_role(), Some(Role::Resyncing(_)));
    let Some((node, open)) = session.get_node_and_open_mut() else { return };
    let is_idle = !open.has_unanswered_requests();
    let timers = &mut open.timers;
    let report = NodeReport {
        answer: timers.last_answer.take(),
        load: std::mem::take(&mut timers.load),
        lag: timers.get_lag().behind_enough,
        stall_start: timers.unreported_stall.take(),
        shared_wait,
        tolerated_lag,
        is_resyncing,
        can_probe: owns_head && !timers.is_running(RequestKind::Commit),
        samples: &timers.samples,
    };
    let assessment = health.assess_node(node, &report, now);
    timers.samples.clear();
    let needs_read = (assessment.needs_probe || timers.demotion_end > now)
        && !timers.is_running(RequestKind::Read);
    let previous = std::mem::replace(&mut session.health, assessment);
    if (previous.slowness, previous.stall_start) != (assessment.slowness, assessment.stall_start) {
        volume.context.request_control();
    }
    if had_node_stall && is_idle && find_node_stall(volume, index).is_none() {
        set_stalled(volume, index, false);
    }
    if assessment.needs_probe {
        probe_commits(volume, index);
    }
    if let Some(block) = last_read_block.filter(|_| needs_read && can_read) {
        probe_read(volume, index, block);
    }
}

/// Returns the start of the node's stall, unless this replica has shown that the node works since.
fn find_node_stall(volume: &OwnedVolume, index: usize) -> Option<Duration> {
    let session = &volume.sessions[index];
    let start = session.health.stall_start?;
    let last_timely_commit_time = session.get_writable_follower()?.timers.last_timely_commit_time;
    (last_timely_commit_time <= start && volume.owns_head()).then_some(start)
}

/// Marks the replicas on stalled nodes, without waiting for their own timeouts.
pub fn apply_node_stalls(volume: &mut OwnedVolume) {
    for index in 0..volume.sessions.len() {
        let Some(start) = find_node_stall(volume, index) else { continue };
        let is_awaited =
            volume.sessions[index].get_open().is_some_and(|it| it.has_unanswered_requests());
        if is_awaited || volume.context.poll_deadline(start + IDLE_EJECTION_DELAY) {
            set_stalled(volume, index, true);
        }
    }
}

pub fn set_stalled(volume: &mut OwnedVolume, index: usize, is_stalled: bool) {
    if volume.sessions[index].get_open_mut().is_some_and(|open| open.set_stalled(is_stalled)) {
        volume.context.request_control();
    }
}

pub fn schedule_probes(volume: &mut OwnedVolume) {
    let has_verdict = |session: &ReplicaSession| {
        session.get_open().is_some()
            && (session.health.slowness.is_some() || session.health.stall_start.is_some())
    };
    if volume.sessions.iter().any(has_verdict) {
        volume.context.schedule_control(volume.context.get_time() + VERDICT_POLL_INTERVAL);
    }
}

/// The followers commit a probe too, since only the difference to them says anything about the node.
fn probe_commits(volume: &mut OwnedVolume, slow_index: usize) {
    let id = volume.context.allocate_attempt_number();
    for (index, session) in volume.sessions.iter_mut().enumerate() {
        if index == slow_index || session.get_writable_follower().is_some() {
            let open = session.get_open_mut().expect("only open sessions are probed");
            open.timers.note_request(TimedRequest::Probe { id }, 0, volume.context.get_time());
            volume.context.send_request(session, OwnerRequest::Probe { id });
        }
    }
}

fn probe_read(volume: &mut OwnedVolume, index: usize, block: u64) {
    let (session, id) = (&mut volume.sessions[index], PROBE_READ_ID);
    let open = session.get_open_mut().expect("only open sessions are probed");
    open.timers.note_request(TimedRequest::Read { id }, 0, volume.context.get_time());
    volume
        .context
        .send_request(session, OwnerRequest::Read { id, extent: Extent::from_block(block) });
}

/// Returns the request that `reply` answers, if it is of a kind that is timed.
pub fn identify_reply(reply: &OwnerReply) -> Option<TimedRequest> {
    match *reply {
        OwnerReply::Durable { sequence } => Some(TimedRequest::Write { sequence }),
        OwnerReply::Probed { id } => Some(TimedRequest::Probe { id }),
        OwnerReply::Confirmed { round } => Some(TimedRequest::Confirmation { round }),
        // This reply follows a commit, unlike its peers' replies, and every probe would repeat it.
        OwnerReply::Read { id: PROBE_READ_ID, ref corrupt_blocks, .. }
            if !corrupt_blocks.is_empty() =>
        {
            Some(TimedRequest::UntimedRead { id: PROBE_READ_ID })
        }
        OwnerReply::Read { id, .. } => Some(TimedRequest::Read { id }),
        _ => None,
    }
}

fn time_reply(
    volume: &mut OwnedVolume,
    index: usize,
    reply: TimedRequest,
) -> Option<LatencySample> {
    let is_peer = |session: &ReplicaSession| {
        session.get_latency_state() == LatencyState::Normal
            && session.get_writable_follower().is_some()
    };
    let (now, is_peer_reply) = (volume.context.get_time(), is_peer(&volume.sessions[index]));
    let (mut peer_count, mut peer_read_latency) = (0, None);
    for (_, other) in volume.sessions.iter_mut().enumerate().filter(|&(other, _)| other != index) {
        peer_count += usize::from(is_peer(other));
        let Some(open) = other.get_open_mut() else { continue };
        if is_peer_reply {
            open.timers.note_peer_reply(index, reply, now);
        }
        peer_read_latency =
            open.timers.get_mean_read_latency().into_iter().chain(peer_read_latency).min();
    }
    volume.sessions[index].get_open_mut()?.timers.note_reply(
        reply,
        peer_count,
        peer_read_latency,
        now,
    )
}
