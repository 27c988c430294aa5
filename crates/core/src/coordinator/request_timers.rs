//! Latency samples of one session. As in TCP, one request of each kind is timed at a time.

use std::{
    hash::{Hash, Hasher},
    time::Duration,
};

use crate::node_monitor::{LatencySample, RequestKind};

/// A node is presumed to serve a request in this time, plus 10 ns for each byte.
const NOMINAL_REQUEST_TIME: Duration = Duration::from_micros(50);
const NOMINAL_NANOS_PER_BYTE: u64 = 10;
/// While a replica works through a long backlog, the wait so far counts as a sample this often.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_SAMPLE_COUNT: usize = 64;

/// Identifies a request, or the reply to it.
#[derive(Clone, Copy, PartialEq)]
pub enum TimedRequest {
    Write { sequence: u64 },
    Probe { id: u64 },
    Confirmation { round: u64 },
    Read { id: u64 },
}

impl TimedRequest {
    fn get_kind(self) -> RequestKind {
        match self {
            Self::Write { .. } | Self::Probe { .. } => RequestKind::Commit,
            Self::Confirmation { .. } => RequestKind::Confirmation,
            Self::Read { .. } => RequestKind::Read,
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
    peer_latency: Option<Duration>,
}

#[derive(Clone, Default)]
pub struct RequestTimers {
    timers: [Option<Timer>; RequestKind::COUNT],
    samples: Vec<LatencySample>,
    load: Duration,
    mean_read_latency: Option<Duration>,
}

/// The exhaustive search must not tell apart states that differ only in their statistics.
impl Hash for RequestTimers {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl RequestTimers {
    pub fn is_running(&self, kind: RequestKind) -> bool {
        self.timers[kind as usize].is_some()
    }

    pub fn get_mean_read_latency(&self) -> Option<Duration> {
        self.mean_read_latency
    }

    pub fn note_request(&mut self, request: TimedRequest, data_bytes: usize, now: Duration) {
        self.load +=
            NOMINAL_REQUEST_TIME + Duration::from_nanos(NOMINAL_NANOS_PER_BYTE * data_bytes as u64);
        let timer = Timer { request, start_time: now, peer_latency: None };
        self.timers[request.get_kind() as usize].get_or_insert(timer);
    }

    /// Notes that another replica has sent `reply`.
    pub fn note_peer_reply(&mut self, reply: TimedRequest, now: Duration) {
        if let Some(timer) = &mut self.timers[reply.get_kind() as usize]
            && timer.request.is_answered_by(reply)
        {
            timer.peer_latency.get_or_insert(now - timer.start_time);
        }
    }

    /// A read goes to one replica only, so it is compared with `peer_read_latency`.
    pub fn note_reply(
        &mut self,
        reply: TimedRequest,
        peer_read_latency: Option<Duration>,
        now: Duration,
    ) -> Option<LatencySample> {
        let kind = reply.get_kind();
        let slot = &mut self.timers[kind as usize];
        let Timer { request, start_time, mut peer_latency } = slot.clone()?;
        let latency = now - start_time;
        if request.is_answered_by(reply) {
            *slot = None;
        } else if latency >= MAX_SAMPLE_INTERVAL && peer_latency.is_some() {
            *slot = Some(Timer { request, start_time: now, peer_latency });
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

    /// Returns the samples, and the nominal service time of the requests, since the previous call.
    pub fn take_measurements(&mut self) -> (Vec<LatencySample>, Duration) {
        (std::mem::take(&mut self.samples), std::mem::take(&mut self.load))
    }
}
