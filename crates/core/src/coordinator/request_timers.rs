//! The timers of one session. As in TCP, one request of each kind is sampled at a time.

use std::{
    hash::{Hash, Hasher},
    time::Duration,
};

use super::{
    read_queue::{MIN_BULK_BYTES, ReadQueue},
    stall_timer::{Lag, StallTimer},
};
use crate::{
    counter::Sequence,
    health::{Answer, LatencySample, RequestKind},
    lineage::GenerationId,
};

/// A node is presumed to serve a request in this time, plus 10 ns for each byte.
const NOMINAL_REQUEST_TIME: Duration = Duration::from_micros(50);
const NOMINAL_NANOS_PER_BYTE: u64 = 10;
/// While a replica works through a long backlog, the wait so far counts as a sample this often.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_SAMPLE_COUNT: usize = 64;

/// Identifies a request, or the reply to it.
#[derive(Clone, Copy, PartialEq)]
pub enum TimedRequest {
    Write {
        sequence: Sequence,
    },
    Probe {
        id: u64,
    },
    Confirmation {
        round: u64,
    },
    Read {
        id: u64,
    },
    /// A reply that ends the timer of its read without a sample.
    UntimedRead {
        id: u64,
    },
}

impl TimedRequest {
    fn get_kind(self) -> RequestKind {
        match self {
            Self::Write { .. } | Self::Probe { .. } => RequestKind::Commit,
            Self::Confirmation { .. } => RequestKind::Confirmation,
            Self::Read { .. } | Self::UntimedRead { .. } => RequestKind::Read,
        }
    }

    fn is_answered_by(self, reply: Self) -> bool {
        match (self, reply) {
            (Self::Write { sequence }, Self::Write { sequence: last }) => sequence <= last,
            (Self::Confirmation { round }, Self::Confirmation { round: last }) => round <= last,
            _ => self == reply,
        }
    }
}

#[derive(Clone)]
struct Timer {
    request: TimedRequest,
    start_time: Duration,
    /// The start, or the last sample of the wait so far.
    sample_time: Duration,
    /// Of this request and the later ones of its kind.
    data_bytes: usize,
    /// The session index and the latency of the first two peers that answered.
    peer_replies: [Option<(usize, Duration)>; 2],
}

#[derive(Clone, Default)]
pub struct RequestTimers {
    /// The progress is the durable sequence, and the last prepared generation.
    pub commit: StallTimer<(Sequence, Option<GenerationId>)>,
    /// The last prepared generation when an unanswered `Prepare` was sent, and that time. It outlasts
    /// an abandoned change, or a series of those would hide a hung disk.
    pub prepare_wait: Option<(Option<GenerationId>, Duration)>,
    pub last_prepared_time: Duration,
    /// Separate from `commit`, because a node with a hung disk still confirms reads.
    pub confirmation: StallTimer<u64>,
    /// This, `load`, `last_answer` and `unreported_stall` are for the next `NodeReport`.
    pub samples: Vec<LatencySample>,
    pub load: Duration,
    pub last_answer: Option<Answer>,
    pub unreported_stall: Option<Duration>,
    /// No stall of the node that began before this time applies to this replica.
    pub last_timely_commit_time: Duration,
    /// The replica's durable sequence and the volume's acked one, at its first commit in a stall.
    pub replay_start: Option<(Sequence, Sequence)>,
    /// Reads avoid the replica until this time.
    pub demotion_end: Duration,
    pub read_queue: ReadQueue,
    timers: [Option<Timer>; RequestKind::COUNT],
    mean_read_latency: Option<Duration>,
}

/// The exhaustive search must not tell apart states that differ only in their statistics.
impl Hash for RequestTimers {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (&self.commit, &self.confirmation, self.demotion_end).hash(state);
    }
}

impl RequestTimers {
    pub fn new(now: Duration) -> Self {
        Self { last_timely_commit_time: now, ..Self::default() }
    }

    /// Returns since when some request has waited without progress.
    pub fn get_wait_start(&self) -> Option<Duration> {
        self.commit.get_wait_start().into_iter().chain(self.confirmation.get_wait_start()).min()
    }

    pub fn get_lag(&self) -> Lag {
        let (commit, confirmation) = (self.commit.get_lag(), self.confirmation.get_lag());
        Lag {
            behind_any: commit.behind_any.max(confirmation.behind_any),
            behind_enough: commit.behind_enough.max(confirmation.behind_enough),
        }
    }

    pub fn is_running(&self, kind: RequestKind) -> bool {
        self.timers[kind as usize].is_some()
    }

    pub fn get_commit_start(&self) -> Option<Duration> {
        self.timers[RequestKind::Commit as usize].as_ref().map(|timer| timer.start_time)
    }

    pub fn get_bulk_commit_start(&self) -> Option<Duration> {
        let timer = self.timers[RequestKind::Commit as usize].as_ref()?;
        (timer.data_bytes >= MIN_BULK_BYTES).then_some(timer.start_time)
    }

    pub fn get_mean_read_latency(&self) -> Option<Duration> {
        self.mean_read_latency
    }

    pub fn note_request(&mut self, request: TimedRequest, data_bytes: usize, now: Duration) {
        self.load +=
            NOMINAL_REQUEST_TIME + Duration::from_nanos(NOMINAL_NANOS_PER_BYTE * data_bytes as u64);
        if let TimedRequest::Read { id } = request {
            self.read_queue.add_read(id, data_bytes, now);
        }
        let timer = Timer {
            request,
            start_time: now,
            sample_time: now,
            data_bytes: 0,
            peer_replies: [None; 2],
        };
        self.timers[request.get_kind() as usize].get_or_insert(timer).data_bytes += data_bytes;
    }

    /// Notes that the session at `peer_index` has sent `reply`.
    pub fn note_peer_reply(&mut self, peer_index: usize, reply: TimedRequest, now: Duration) {
        if let Some(timer) = &mut self.timers[reply.get_kind() as usize]
            && timer.request.is_answered_by(reply)
        {
            let is_second = timer.peer_replies[0].is_some_and(|(index, _)| index != peer_index);
            timer.peer_replies[usize::from(is_second)]
                .get_or_insert((peer_index, now - timer.start_time));
        }
    }

    /// A commit is compared with the second of `peer_count` peers, which it would wait for anyway.
    /// A round's reader sends no confirmation, so that is compared with the first. A read goes to
    /// one replica only, so it is compared with `peer_read_latency`.
    pub fn note_reply(
        &mut self,
        reply: TimedRequest,
        peer_count: usize,
        peer_read_latency: Option<Duration>,
        now: Duration,
    ) -> Option<LatencySample> {
        let kind = reply.get_kind();
        let slot = &mut self.timers[kind as usize];
        if let TimedRequest::UntimedRead { id } = reply {
            slot.take_if(|timer| timer.request == TimedRequest::Read { id });
            return None;
        }
        let timer = slot.clone()?;
        let Timer { request, start_time, sample_time, peer_replies, .. } = timer;
        let latency = now - start_time;
        let peer_reply = peer_replies[usize::from(kind == RequestKind::Commit && peer_count > 1)];
        let mut peer_latency = peer_reply.map(|(_, latency)| latency);
        if request.is_answered_by(reply) {
            *slot = None;
        } else if now >= sample_time + MAX_SAMPLE_INTERVAL && peer_latency.is_some() {
            *slot = Some(Timer { sample_time: now, ..timer });
        } else {
            return None;
        }
        if kind == RequestKind::Read {
            self.mean_read_latency =
                Some((self.mean_read_latency.unwrap_or(latency) * 3 + latency) / 4);
            peer_latency = peer_read_latency;
        }
        let peer_latency = peer_latency.map_or(latency, |peer_latency| peer_latency.min(latency));
        let sample = LatencySample { kind, start_time, latency, peer_latency };
        if self.samples.len() < MAX_SAMPLE_COUNT {
            self.samples.push(sample);
        }
        Some(sample)
    }
}
