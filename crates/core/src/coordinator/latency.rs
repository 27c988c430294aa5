//! Connects a volume's sessions to the `NodeMonitor` of its process, and probes slow nodes.

use std::time::Duration;

use super::{request_timers::TimedRequest, volume::OwnedVolume};
use crate::{
    block::Extent,
    message::{OwnerReply, OwnerRequest},
    node_monitor::{LatencySample, NodeMonitor, RequestKind},
};

/// How often an idle volume asks the monitor about a slow node.
const SLOW_NODE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Client reads are numbered from 1, so the data of this read is discarded.
const PROBE_READ_ID: u64 = 0;

/// `last_read_block` is the block to read in a probe, if the volume has had reads.
pub fn exchange_latencies(
    volume: &mut OwnedVolume,
    monitor: &mut NodeMonitor,
    last_read_block: Option<u64>,
) {
    let now = volume.context.get_time();
    for index in 0..volume.sessions.len() {
        let Some(open) = volume.sessions[index].get_open_mut() else { continue };
        let (samples, load) = open.timers.take_measurements();
        let [can_time_commit, can_time_read] =
            [RequestKind::Commit, RequestKind::Read].map(|kind| !open.timers.is_running(kind));
        let was_read_late = open.slow_until > now;
        let nodes = volume.sessions.iter().map(|session| &session.node);
        let assessment =
            monitor.assess_node(&volume.sessions[index].node, nodes, &samples, load, now);
        let session = &mut volume.sessions[index];
        session.eject_timeout = assessment.eject_timeout;
        if std::mem::replace(&mut session.slowness, assessment.slowness) != assessment.slowness {
            volume.context.request_control();
        }
        let can_read = session.get_writable_follower().is_some() && volume.owns_head();
        if assessment.needs_probe && can_time_commit && volume.owns_head() {
            probe_commits(volume, index);
        }
        if let Some(block) = last_read_block
            && (assessment.needs_probe || was_read_late)
            && can_time_read
            && can_read
        {
            probe_read(volume, index, block);
        }
    }
}

pub fn schedule_probes(volume: &mut OwnedVolume) {
    if volume
        .sessions
        .iter()
        .any(|session| session.slowness.is_some() && session.get_open().is_some())
    {
        volume.context.schedule_control(volume.context.get_time() + SLOW_NODE_POLL_INTERVAL);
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
        OwnerReply::Read { id, .. } => Some(TimedRequest::Read { id }),
        _ => None,
    }
}

/// Times a reply of the session at `index`, and ends that session's stall if it has caught up.
pub fn note_reply(volume: &mut OwnedVolume, index: usize, reply: Option<TimedRequest>) {
    let sample = reply.and_then(|reply| time_reply(volume, index, reply));
    let session = &mut volume.sessions[index];
    let is_punctual = sample.is_some_and(|sample| sample.get_lag() < session.eject_timeout);
    let Some(open) = session.get_open_mut() else { return };
    if is_punctual && matches!(reply, Some(TimedRequest::Read { .. })) {
        open.slow_until = Duration::ZERO;
    }
    // Guests that saturate the other replicas would outrun this one for ever. So it also rejoins,
    // and they wait for it, if it makes progress while half of its backlog is used.
    let is_catching_up = matches!(reply, Some(TimedRequest::Write { .. }))
        && (is_punctual || open.backlog.is_half_full());
    if open.is_stalled && (is_catching_up || !open.has_unanswered_requests()) {
        open.is_stalled = false;
        volume.context.request_control();
    }
}

fn time_reply(
    volume: &mut OwnedVolume,
    index: usize,
    reply: TimedRequest,
) -> Option<LatencySample> {
    let now = volume.context.get_time();
    let others = volume.sessions.iter_mut().enumerate().filter(|&(other, _)| other != index);
    let read_latencies = others.filter_map(|(_, other)| {
        let timers = &mut other.get_open_mut()?.timers;
        timers.note_peer_reply(reply, now);
        timers.get_mean_read_latency()
    });
    let peer_read_latency = read_latencies.min();
    volume.sessions[index].get_open_mut()?.timers.note_reply(reply, peer_read_latency, now)
}
