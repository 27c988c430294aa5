//! Issues one volume's requests and records their outcomes.
//!
//! Every scheduled request is recorded exactly once, when its [`ScheduledRequest`] is dropped. So
//! one that is abandoned for any reason counts as failed.

use std::{sync::Arc, time::Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{
    RunClock,
    pattern::{Request, RequestSource},
};
use crate::{
    client::NbdUri,
    report::{Operation, Report},
    verified_volume::{VerifiedIoError, VerifiedVolume},
};

/// One worker's results.
pub struct Recorder {
    pub clock: RunClock,
    pub report: Report,
}

impl Recorder {
    pub fn record_error(&mut self, uri: &NbdUri, error: &VerifiedIoError) {
        let log = match error {
            VerifiedIoError::WrongAnswer(_) => &mut self.report.wrong_answers,
            VerifiedIoError::Client(_) => &mut self.report.failures,
        };
        log.record_error(format!(
            "{uri} at Unix time {} ms: {error}",
            self.clock.get_unix_ms(Instant::now())
        ));
    }
}

#[derive(Default)]
struct StallTracker {
    outstanding_count: usize,
    /// The later of the last success and the end of the last idle period.
    waiting_since: Option<Instant>,
}

pub struct VolumeLoad {
    pub uri: NbdUri,
    pub volume: VerifiedVolume,
    pub source: Mutex<RequestSource>,
    group: Arc<str>,
    flushes_each_write: bool,
    /// Requests beyond the depth wait here, without data, and the wait counts as latency.
    slots: Semaphore,
    /// Indexed by `Operation`.
    stall_trackers: Mutex<[StallTracker; 3]>,
}

pub struct ScheduledRequest {
    load: Arc<VolumeLoad>,
    recorder: Arc<Mutex<Recorder>>,
    request: Request,
    scheduled_at: Instant,
    started_at: Option<Instant>,
    result: Option<Result<(), VerifiedIoError>>,
}

impl VolumeLoad {
    pub fn new(
        target: &super::Target,
        volume: VerifiedVolume,
        source: RequestSource,
        depth: usize,
        flushes_each_write: bool,
    ) -> Self {
        Self {
            uri: target.uri.clone(),
            volume,
            source: Mutex::new(source),
            group: target.group.as_str().into(),
            flushes_each_write,
            slots: Semaphore::new(depth),
            stall_trackers: Mutex::default(),
        }
    }

    pub fn schedule_request(
        self: &Arc<Self>,
        request: Request,
        recorder: &Arc<Mutex<Recorder>>,
        scheduled_at: Instant,
    ) -> ScheduledRequest {
        let tracker = &mut self.stall_trackers.lock()[request.operation as usize];
        tracker.outstanding_count += 1;
        tracker.waiting_since.get_or_insert(scheduled_at);
        ScheduledRequest {
            load: self.clone(),
            recorder: recorder.clone(),
            request,
            scheduled_at,
            started_at: None,
            result: None,
        }
    }

    async fn issue_request(&self, request: Request) -> Result<(), VerifiedIoError> {
        let _slot = self.slots.acquire().await;
        match request.operation {
            Operation::Read => self.volume.read(request.offset_bytes, request.length_bytes).await?,
            Operation::Trim => self.volume.trim(request.offset_bytes, request.length_bytes).await?,
            Operation::Write => {
                self.volume.write(request.offset_bytes, request.length_bytes).await?;
                if self.flushes_each_write || request.needs_flush {
                    self.volume.client.flush().await?;
                }
            }
        }
        Ok(())
    }
}

impl ScheduledRequest {
    /// Returns whether the request succeeded.
    pub async fn execute(mut self) -> bool {
        self.started_at = Some(Instant::now());
        let result = self.load.issue_request(self.request).await;
        self.result.insert(result).is_ok()
    }
}

impl Drop for ScheduledRequest {
    fn drop(&mut self) {
        let now = Instant::now();
        let has_succeeded = matches!(self.result, Some(Ok(())));
        let tracker = &mut self.load.stall_trackers.lock()[self.request.operation as usize];
        let stall = now - tracker.waiting_since.expect("this request is outstanding");
        tracker.outstanding_count -= 1;
        if tracker.outstanding_count == 0 {
            tracker.waiting_since = None;
        } else if has_succeeded {
            tracker.waiting_since = Some(now);
        }

        let mut recorder = self.recorder.lock();
        match &self.result {
            Some(Ok(())) => {}
            Some(Err(error)) => recorder.record_error(&self.load.uri, error),
            None => recorder
                .report
                .failures
                .record_error(format!("{}: the request did not finish", self.load.uri)),
        }
        let unix_ms = recorder.clock.get_unix_ms(self.scheduled_at);
        let interval = recorder.report.get_interval_mut(unix_ms);
        if let Some(started_at) = self.started_at {
            interval.scheduling_lag.record_latency(started_at - self.scheduled_at);
        }
        let statistics = interval.get_statistics_mut(&self.load.group, self.request.operation);
        statistics.longest_stall_us = statistics.longest_stall_us.max(stall.as_micros() as u64);
        let latency = has_succeeded.then(|| now - self.scheduled_at);
        statistics.record_request(self.request.length_bytes, latency);
    }
}
