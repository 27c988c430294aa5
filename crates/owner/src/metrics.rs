//! Request metrics. They have no volume label, so their number is fixed.

use std::time::{Duration, Instant};

use mirrorvol_core::{
    attachment::FinishedRequest,
    coordinator::{IoError, IoRequest},
};
use mirrorvol_metadata::GatewayLoad;
use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge, histogram::Histogram},
    registry::Registry,
};

const LATENCY_BOUNDS_SECONDS: [f64; 15] =
    [1e-4, 25e-5, 5e-4, 1e-3, 2e-3, 5e-3, 0.01, 0.025, 0.05, 0.1, 0.3, 1.0, 3.0, 10.0, 30.0];
const MAX_RECORDED_MICROS: u64 = 3_600_000_000;

type Label = [(&'static str, &'static str); 1];

#[derive(Clone, Copy, PartialEq)]
pub enum Operation {
    Read,
    Write,
    WriteZeros,
    BlockStatus,
}

impl Operation {
    /// In the order of the variants.
    const LABELS: [&str; 4] = ["read", "write", "write_zeros", "block_status"];

    /// Returns the request's operation and length.
    fn classify_request(request: &IoRequest) -> (Self, u64) {
        match *request {
            IoRequest::Read { length_bytes, .. } => (Self::Read, length_bytes),
            IoRequest::Write { ref data, .. } => (Self::Write, data.len() as u64),
            IoRequest::WriteZeros { length_bytes, .. } => (Self::WriteZeros, length_bytes),
            IoRequest::ReadAllocation { length_bytes, .. } => (Self::BlockStatus, length_bytes),
        }
    }
}

pub struct RequestSample {
    pub operation: Operation,
    pub length_bytes: u64,
    pub latency: Duration,
    pub error: Option<IoError>,
}

impl RequestSample {
    pub fn new(finished: FinishedRequest, now: Duration) -> Self {
        let (operation, length_bytes) = Operation::classify_request(&finished.request);
        Self { operation, length_bytes, latency: now - finished.start_time, error: finished.error }
    }
}

struct OperationMetrics {
    duration: Histogram,
    bytes: Counter,
    errors: Counter,
}

struct RecentWrites {
    latency_micros: hdrhistogram::Histogram<u64>,
    start_time: Instant,
}

pub struct Metrics {
    operations: [OperationMetrics; 4],
    recent_writes: Mutex<RecentWrites>,
    pub owned_volumes: Gauge,
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let durations = Family::<Label, Histogram, fn() -> Histogram>::new_with_constructor(|| {
            Histogram::new(LATENCY_BOUNDS_SECONDS)
        });
        let [bytes, errors]: [Family<Label, Counter>; 2] = Default::default();
        let owned_volumes = Gauge::default();
        let operations = Operation::LABELS.map(|label| {
            let label = [("operation", label)];
            OperationMetrics {
                duration: durations.get_or_create_owned(&label),
                bytes: bytes.get_or_create_owned(&label),
                errors: errors.get_or_create_owned(&label),
            }
        });
        let help = "Time from the submission of a request to its result";
        registry.register("request_duration_seconds", help, durations);
        registry.register("request_bytes", "Bytes that successful requests covered", bytes);
        registry.register("request_errors", "Requests that failed", errors);
        registry.register("owned_volumes", "Volumes that this process owns", owned_volumes.clone());
        let latency_micros = hdrhistogram::Histogram::new_with_max(MAX_RECORDED_MICROS, 2)
            .expect("the bound and the precision are valid");
        let recent_writes = Mutex::new(RecentWrites { latency_micros, start_time: Instant::now() });
        Self { operations, recent_writes, owned_volumes }
    }

    /// Leaves `samples` empty.
    pub fn record_requests(&self, samples: &mut Vec<RequestSample>) {
        if samples.is_empty() {
            return;
        }
        let mut recent_writes = self.recent_writes.lock();
        for RequestSample { operation, length_bytes, latency, error } in samples.drain(..) {
            let metrics = &self.operations[operation as usize];
            metrics.duration.observe(latency.as_secs_f64());
            match error {
                None => metrics.bytes.inc_by(length_bytes),
                Some(_) => metrics.errors.inc(),
            };
            if operation == Operation::Write {
                recent_writes.latency_micros.saturating_record(latency.as_micros() as u64);
            }
        }
    }

    pub fn take_recent_load(&self) -> GatewayLoad {
        let RecentWrites { latency_micros, start_time } = &mut *self.recent_writes.lock();
        let interval = std::mem::replace(start_time, Instant::now()).elapsed();
        let load = GatewayLoad {
            write_p99_us: latency_micros.value_at_quantile(0.99),
            writes_per_second: (latency_micros.len() as f64 / interval.as_secs_f64()).ceil() as u64,
        };
        latency_micros.reset();
        load
    }
}
