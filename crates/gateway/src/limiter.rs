//! Per-volume limits on requests and bytes per second.
//!
//! Each limit is a token bucket, stored as the time at which its balance returns to zero. A request
//! passes while no balance is negative, so one that exceeds a bucket's capacity passes too.
//!
//! Burst credits are further capacity of the requests' bucket. A third bucket limits their use.
//!
//! An allocating zero write can be gigabytes long, so it is paid for in steps before it passes.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use mirrorvol_core::{coordinator::IoRequest, id::VolumeId, record::IoLimits};
use mirrorvol_session::Submission;
use parking_lot::Mutex;

/// An idle volume saves up this much of its rate.
const BASE_CAPACITY: Duration = Duration::from_millis(100);
/// About 30 years, which keeps any burst limit within the range of an `Instant`.
const MAX_CREDIT_SECONDS: f64 = 1e9;
const PREPAYMENT_STEP_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub struct RateLimiter {
    limits: IoLimits,
    /// For bytes, for requests, and for requests in a burst. `None` is a full bucket.
    ready_times: [Option<Instant>; 3],
    /// The bytes that are charged for allocating zero writes that have not passed yet.
    prepaid_bytes: u64,
}

/// A throttled connection holds the lock while it waits, so connections pass in FIFO order.
pub type SharedLimiter = Arc<tokio::sync::Mutex<RateLimiter>>;

/// A volume's limiter outlasts its clients until its buckets are full again.
#[derive(Clone, Default)]
pub struct RateLimiters(Arc<Mutex<HashMap<VolumeId, SharedLimiter>>>);

impl RateLimiters {
    pub fn get_limiter(&self, volume_id: VolumeId, now: Instant) -> SharedLimiter {
        let mut limiters = self.0.lock();
        if !limiters.contains_key(&volume_id) {
            limiters.retain(|_, it| Arc::get_mut(it).is_none_or(|it| !it.get_mut().is_full(now)));
        }
        limiters.entry(volume_id).or_default().clone()
    }
}

impl RateLimiter {
    fn is_full(&self, now: Instant) -> bool {
        let refill_time = BASE_CAPACITY + compute_credit_time(self.limits);
        self.ready_times.iter().flatten().all(|&time| time + refill_time <= now)
    }

    /// Charges the longest permitted prefix of `batch` and returns its length, or else the time at
    /// which the first request can pass.
    pub fn admit_prefix(
        &mut self,
        limits: IoLimits,
        batch: &[Submission],
        now: Instant,
    ) -> Result<usize, Instant> {
        if limits != self.limits {
            *self = Self { limits, ..Self::default() };
        }
        for (index, submission) in batch.iter().enumerate() {
            loop {
                if let Some(ready_time) = self.find_ready_time(limits, submission, now) {
                    return if index > 0 { Ok(index) } else { Err(ready_time) };
                }
                if self.charge_request(submission, now) {
                    break;
                }
            }
        }
        Ok(batch.len())
    }

    /// Returns when `submission` can be charged, or `None` if it can be at `now`.
    pub fn find_ready_time(
        &self,
        limits: IoLimits,
        submission: &Submission,
        now: Instant,
    ) -> Option<Instant> {
        // The rest of a long command has been charged as a request already.
        let bucket_count = if submission.is_continuation { 1 } else { self.ready_times.len() };
        let ready_time = self.ready_times[..bucket_count].iter().flatten().max().copied();
        ready_time.filter(|&time| time > now && limits == self.limits)
    }

    /// Returns whether `submission` is paid for in full.
    fn charge_request(&mut self, submission: &Submission, now: Instant) -> bool {
        let transferred_bytes = match &submission.request {
            IoRequest::Read { length_bytes, .. } => *length_bytes,
            IoRequest::Write { data, .. } => data.len() as u64,
            &IoRequest::WriteZeros { length_bytes, keep_allocated: true, .. }
                if self.limits.bytes_per_second.is_some() =>
            {
                let unpaid_bytes = length_bytes.saturating_sub(self.prepaid_bytes);
                if unpaid_bytes > PREPAYMENT_STEP_BYTES {
                    self.prepaid_bytes += PREPAYMENT_STEP_BYTES;
                    self.charge_buckets(0, PREPAYMENT_STEP_BYTES, now);
                    return false;
                }
                self.prepaid_bytes = self.prepaid_bytes.saturating_sub(length_bytes);
                unpaid_bytes
            }
            IoRequest::WriteZeros { .. } | IoRequest::ReadAllocation { .. } => 0,
        };
        self.charge_buckets(u64::from(!submission.is_continuation), transferred_bytes, now);
        true
    }

    fn charge_buckets(&mut self, request_count: u64, transferred_bytes: u64, now: Instant) {
        let IoLimits { requests_per_second, bytes_per_second, burst } = self.limits;
        let charges = [
            (bytes_per_second, transferred_bytes, Duration::ZERO),
            (requests_per_second, request_count, compute_credit_time(self.limits)),
            (burst.map(|burst| burst.requests_per_second), request_count, Duration::ZERO),
        ];
        for (ready_time, (rate, amount, credit_time)) in self.ready_times.iter_mut().zip(charges) {
            let Some(rate) = rate else { continue };
            let full_time = now.checked_sub(BASE_CAPACITY + credit_time).unwrap_or(now);
            let cost = Duration::from_secs_f64(amount as f64 / rate.max(1) as f64);
            *ready_time = Some(ready_time.map_or(full_time, |time| time.max(full_time)) + cost);
        }
    }
}

/// Returns the idle time in which a volume earns its full burst credits.
fn compute_credit_time(limits: IoLimits) -> Duration {
    let Some((rate, burst)) = limits.requests_per_second.zip(limits.burst) else {
        return Duration::ZERO;
    };
    let credit_count =
        burst.requests_per_second.saturating_sub(rate) as f64 * burst.duration_seconds as f64;
    Duration::from_secs_f64((credit_count / rate.max(1) as f64).min(MAX_CREDIT_SECONDS))
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::{
        format::{ActiveFormat, Feature, Format},
        record::RequestBurst,
    };

    use super::*;

    fn build_reads(length_bytes: u64, segment_count: u64) -> Vec<Submission> {
        let request = IoRequest::Read { offset_bytes: 0, length_bytes };
        let build_read = |tag| Submission {
            bitmap_index: None,
            first_attempt: None,
            tag,
            request: request.clone(),
            is_continuation: tag % segment_count > 0,
        };
        (0..4000).map(build_read).collect()
    }

    /// Returns how many of `batch` pass in 10 s.
    fn count_admitted(limits: IoLimits, batch: &[Submission]) -> usize {
        let (mut limiter, start) = (RateLimiter::default(), Instant::now());
        let (mut now, mut count) = (start, 0);
        while now <= start + Duration::from_secs(10) && count < batch.len() {
            match limiter.admit_prefix(limits, &batch[count..], now) {
                Ok(admitted_count) => count += admitted_count,
                Err(ready_time) => now = ready_time,
            }
        }
        count
    }

    #[test]
    fn the_lower_limit_sets_the_rate() {
        let limits = IoLimits {
            requests_per_second: Some(100),
            bytes_per_second: Some(1_000_000),
            burst: None,
        };
        assert_eq!(count_admitted(limits, &build_reads(1000, 1)), 1011);
        assert_eq!(count_admitted(limits, &build_reads(100_000, 1)), 102);
        assert_eq!(count_admitted(limits, &build_reads(1000, 2)), 2 * 1011);
    }

    #[test]
    fn only_allocating_zero_writes_wait_for_their_bytes() {
        let limits = IoLimits { bytes_per_second: Some(1 << 20), ..IoLimits::default() };
        for (length_mib, keep_allocated, expected_count) in
            [(900, false, 9), (900, true, 0), (3, true, 3)]
        {
            let length_bytes = length_mib << 20;
            let request = IoRequest::WriteZeros { offset_bytes: 0, length_bytes, keep_allocated };
            let build_write = |tag| Submission {
                tag,
                request: request.clone(),
                is_continuation: false,
                bitmap_index: None,
                first_attempt: None,
            };
            let batch: Vec<_> = (0..9).map(build_write).collect();
            assert_eq!(count_admitted(limits, &batch), expected_count, "{request:?}");
        }
    }

    fn build_burst_limits(sustained_rate: u64, burst: RequestBurst) -> IoLimits {
        let burst = ActiveFormat::new(Format::NEWEST).gate_value(Feature::BurstCredits, burst).ok();
        IoLimits { requests_per_second: Some(sustained_rate), bytes_per_second: None, burst }
    }

    #[test]
    fn burst_lasts_for_its_duration_and_idle_time_earns_it_again() {
        let limits = build_burst_limits(
            100,
            RequestBurst { requests_per_second: 1000, duration_seconds: 3 },
        );
        let (mut limiter, start, batch) =
            (RateLimiter::default(), Instant::now(), build_reads(512, 1));
        // The first 100 ms of the burst rate pass at once. Nine idle seconds earn one of the burst.
        let expected_counts = [
            (0, 1100),
            (1, 1000),
            (2, 910),
            (3, 100),
            (13, 1000),
            (14, 100),
            (999, 1100),
            (1000, 1000),
            (1001, 910),
            (1002, 100),
        ];
        for (second, expected) in expected_counts {
            let (mut now, mut count) = (start + Duration::from_secs(second), 0);
            while now < start + Duration::from_secs(second + 1) {
                match limiter.admit_prefix(limits, &batch, now) {
                    Ok(admitted_count) => count += admitted_count,
                    Err(ready_time) => now = ready_time,
                }
            }
            assert!(count.abs_diff(expected) <= 1, "{count} requests passed in second {second}");
        }
    }

    #[test]
    fn highest_burst_limit_admits_every_request() {
        let burst = RequestBurst { requests_per_second: u64::MAX, duration_seconds: u64::MAX };
        assert_eq!(count_admitted(build_burst_limits(1, burst), &build_reads(512, 1)), 4000);
    }

    #[test]
    fn raised_limit_applies_at_once() {
        let (mut limiter, now) = (RateLimiter::default(), Instant::now());
        let batch = build_reads(4096, 1);
        let limit_bytes = |rate| IoLimits { bytes_per_second: Some(rate), ..IoLimits::default() };
        assert_eq!(limiter.admit_prefix(limit_bytes(1), &batch, now), Ok(1));
        assert!(limiter.admit_prefix(limit_bytes(1), &batch, now).is_err());
        assert_eq!(limiter.admit_prefix(limit_bytes(1 << 40), &batch, now), Ok(batch.len()));
    }
}
