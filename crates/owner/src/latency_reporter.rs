//! Collects a volume's write latencies in its process's `ResyncLatencies`, and reports those to the
//! volume's nodes. A report shares the packet of a write.

use std::time::Duration;

use mirrorvol_core::{
    format::{ActiveFormat, Feature},
    id::Name,
    latency_counts::LatencyCounts,
    message::{MIN_PACED_WRITE_BYTES, OwnerRequest, Request},
    resync_latencies::ResyncLatencies,
};
use parking_lot::Mutex;

use crate::metrics::{Operation, RequestSample};

/// A volume counts for this long after its resync. The busiest volumes finish last, and would
/// otherwise be the only ones in the last reports.
const RETENTION_TIME: Duration = Duration::from_secs(60);
/// A volume with more large writes than this waits mostly for its own data, and does not count.
/// The length of one write does not show that, since the frontends split requests.
const MAX_LARGE_WRITE_SHARE: f64 = 0.75;
const AVERAGED_WRITE_COUNT: f64 = 64.0;
/// A guest also waits in its socket, for all parts of a split request, and for its flush. See
/// `journal/shared-latency-reports.md`.
const GUEST_LATENCY_MULTIPLE: f64 = 1.1;

#[derive(Default)]
pub struct LatencyReporter {
    /// Set while the volume counts.
    end_time: Option<Duration>,
    /// The moving share of the writes that have `MIN_PACED_WRITE_BYTES` or more.
    large_write_share: f64,
}

impl LatencyReporter {
    pub fn record_requests(
        &mut self,
        shared: &Mutex<ResyncLatencies>,
        samples: &[RequestSample],
        has_resync: bool,
        now: Duration,
    ) {
        let writes =
            samples.iter().filter(|it| it.operation == Operation::Write && it.error.is_none());
        for write in writes.clone() {
            let is_large = write.length_bytes >= MIN_PACED_WRITE_BYTES as u64;
            self.large_write_share +=
                (f64::from(is_large) - self.large_write_share) / AVERAGED_WRITE_COUNT;
        }
        self.end_time.take_if(|time| *time <= now);
        if has_resync {
            self.end_time = Some(now + RETENTION_TIME);
        } else if self.end_time.is_none() || samples.is_empty() {
            return;
        }
        let mut latencies = LatencyCounts::default();
        if self.large_write_share < MAX_LARGE_WRITE_SHARE {
            writes.for_each(|write| {
                latencies.record_latency(write.latency.mul_f64(GUEST_LATENCY_MULTIPLE))
            });
        }
        shared.lock().add_latencies(&latencies, has_resync, now);
    }

    /// Returns the report that follows `request` to `node`, if one is due.
    pub fn poll_report(
        &self,
        shared: &Mutex<ResyncLatencies>,
        active_format: &ActiveFormat,
        (node, request): (&Name, &Request),
        now: Duration,
    ) -> Option<Request> {
        self.end_time?;
        let &Request::Owner { volume, session, body: OwnerRequest::Write { .. } } = request else {
            return None;
        };
        let latencies = shared.lock().poll_report(node, now)?;
        let latencies = active_format.gate_value(Feature::LatencyReports, latencies).ok()?;
        Some(Request::Owner { volume, session, body: OwnerRequest::ReportLatencies(latencies) })
    }
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::{
        block::Extent,
        counter::Sequence,
        format::Format,
        id::VolumeId,
        message::SessionId,
        replica::{Content, Write},
    };

    use super::*;

    /// Three volumes of one process. The first two have a resync at the time 0.
    struct Volumes {
        shared: Mutex<ResyncLatencies>,
        reporters: [LatencyReporter; 3],
        active_format: ActiveFormat,
        length_bytes: u64,
    }

    impl Volumes {
        fn new(format: Format) -> Self {
            let (shared, mut reporters) = <(Mutex<_>, [LatencyReporter; 3])>::default();
            for reporter in &mut reporters[..2] {
                reporter.record_requests(&shared, &[], true, Duration::ZERO);
            }
            Self { shared, reporters, active_format: ActiveFormat::new(format), length_bytes: 4096 }
        }

        /// Completes a read and a write on each volume. Then returns the number of latencies that
        /// the next write to the first volume reports.
        fn run_requests(&mut self, has_resync: bool, now: Duration) -> Option<u32> {
            let samples = [Operation::Read, Operation::Write].map(|operation| RequestSample {
                is_repeated: false,
                operation,
                length_bytes: self.length_bytes,
                latency: Duration::from_millis(2),
                replication_time: None,
                error: None,
            });
            for (index, reporter) in self.reporters.iter_mut().enumerate() {
                reporter.record_requests(&self.shared, &samples, has_resync && index == 0, now);
            }
            let (extent, content) =
                (Extent::from_block(0), Content::Zeros { keep_allocated: false });
            let write = Write { sequence: Sequence::ZERO, extent, content }.into();
            let body =
                OwnerRequest::Write { write, acked_sequence: Sequence::ZERO, latency_micros: 0 };
            let request =
                Request::Owner { volume: VolumeId(1), session: SessionId::default(), body };
            let message = (&"node".parse().unwrap(), &request);
            match self.reporters[0].poll_report(&self.shared, &self.active_format, message, now)? {
                Request::Owner { body: OwnerRequest::ReportLatencies(latencies), .. } => {
                    Some(latencies.counts.iter().sum())
                }
                other => panic!("{other:?} is no report"),
            }
        }
    }

    #[test]
    fn reports_cover_each_write_of_the_volumes_with_recent_resyncs_once() {
        let mut volumes = Volumes::new(Format::NEWEST);
        for (millis, has_resync, expected_count) in [
            (0, true, None),
            (10, true, None),
            (50, true, Some(4)),
            (100, false, Some(2)),
            // Latencies from before a long gap are outdated.
            (2000, true, None),
            (2050, true, Some(2)),
            // No resync has run for three seconds.
            (6000, false, None),
            (6050, false, None),
            // The second volume no longer counts.
            (61_000, true, None),
            (61_050, true, Some(1)),
        ] {
            let count = volumes.run_requests(has_resync, Duration::from_millis(millis));
            assert_eq!(count, expected_count, "millis={millis}");
        }
    }

    #[test]
    fn batch_of_large_writes_counts_and_a_stream_of_them_does_not() {
        let mut volumes = Volumes { length_bytes: 256 << 10, ..Volumes::new(Format::NEWEST) };
        let times = (0..200).map(|index| Duration::from_millis(50 * index));
        let counts: Vec<_> = times.map(|now| volumes.run_requests(true, now)).collect();
        assert_eq!((counts[24], counts[199]), (Some(2), None));
    }

    #[test]
    fn former_format_has_no_reports() {
        let mut volumes = Volumes::new(Format(6));
        for millis in [0, 50, 100] {
            assert_eq!(volumes.run_requests(true, Duration::from_millis(millis)), None);
        }
    }
}
