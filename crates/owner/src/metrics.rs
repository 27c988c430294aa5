//! Request metrics. They have no volume label, so their number is fixed.
//!
//! Each shard counts in a `RequestMeter` of its own, and a scrape adds those up.

use std::{
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use hdrhistogram::Histogram;
use mirrorvol_core::{
    attachment::FinishedRequest,
    coordinator::{IoError, IoRequest},
};
use mirrorvol_metadata::GatewayLoad;
use mirrorvol_telemetry::{LatencyHistogram, encode_write_stages};
use parking_lot::Mutex;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, MetricEncoder, NoLabelSet},
    metrics::{MetricType, gauge::Gauge},
    registry::Registry,
};

const MAX_RECORDED_MICROS: u64 = 3_600_000_000;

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
    /// The part of a write's `latency` after it was sent to the replicas.
    pub replication_time: Option<Duration>,
    pub error: Option<IoError>,
    /// The frontend repeats the request, so its client sees no `error`.
    pub is_repeated: bool,
}

impl RequestSample {
    pub fn new(finished: FinishedRequest, issue_time: Option<Duration>, now: Duration) -> Self {
        let (operation, length_bytes) = Operation::classify_request(&finished.request);
        Self {
            operation,
            length_bytes,
            latency: now - finished.start_time,
            replication_time: issue_time.map(|time| now.saturating_sub(time)),
            error: finished.error,
            is_repeated: finished.is_repeated,
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct OperationTotals {
    latency: LatencyHistogram,
    covered_bytes: u64,
    error_count: u64,
}

#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    operations: [OperationTotals; 4],
    /// The two stages of the writes that succeeded.
    gateway_queue: LatencyHistogram,
    replication: LatencyHistogram,
}

#[derive(Debug)]
struct MeterState {
    totals: Totals,
    /// Of the writes that succeeded since the last `take_recent_load`.
    write_latency_micros: Histogram<u64>,
    /// The requests that failed in that time.
    recent_error_count: u64,
}

#[derive(Debug)]
pub struct RequestMeter(Mutex<MeterState>);

impl RequestMeter {
    /// Counts a failed request whose latency is not comparable to that of a guest.
    pub fn record_error(&self, request: &IoRequest) {
        let state = &mut *self.0.lock();
        state.totals.operations[Operation::classify_request(request).0 as usize].error_count += 1;
        state.recent_error_count += 1;
    }

    /// Leaves `samples` empty.
    pub fn record_requests(&self, samples: &mut Vec<RequestSample>) {
        if samples.is_empty() {
            return;
        }
        let state = &mut *self.0.lock();
        for RequestSample {
            operation,
            length_bytes,
            latency,
            replication_time,
            error,
            is_repeated,
        } in samples.drain(..)
        {
            if let Some(replication_time) = replication_time {
                state
                    .totals
                    .gateway_queue
                    .record_latency(latency.saturating_sub(replication_time), 1);
                state.totals.replication.record_latency(replication_time, 1);
            }
            let totals = &mut state.totals.operations[operation as usize];
            totals.latency.record_latency(latency, 1);
            match error {
                None => totals.covered_bytes = totals.covered_bytes.wrapping_add(length_bytes),
                Some(_) => totals.error_count += u64::from(!is_repeated),
            }
            if error.is_some() {
                state.recent_error_count += u64::from(!is_repeated);
            } else if operation == Operation::Write {
                state.write_latency_micros.saturating_record(latency.as_micros() as u64);
            }
        }
    }
}

#[derive(Clone, Debug, Default)]
struct MeterList(Arc<Mutex<Vec<Arc<RequestMeter>>>>);

impl MeterList {
    fn sum_totals(&self) -> Totals {
        let mut sums = Totals::default();
        for meter in self.0.lock().iter() {
            let totals = meter.0.lock().totals;
            sums.gateway_queue += totals.gateway_queue;
            sums.replication += totals.replication;
            for (sum, totals) in sums.operations.iter_mut().zip(totals.operations) {
                sum.latency += totals.latency;
                sum.covered_bytes = sum.covered_bytes.wrapping_add(totals.covered_bytes);
                sum.error_count += totals.error_count;
            }
        }
        sums
    }
}

impl Collector for MeterList {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        type EncodeSeries = fn(MetricEncoder, &OperationTotals) -> fmt::Result;
        let sums = self.sum_totals();
        let stages = [("gateway_queue", sums.gateway_queue), ("replication", sums.replication)];
        encode_write_stages(&mut encoder, &stages)?;
        let mut encode_family = |name, help, kind, encode_series: EncodeSeries| {
            let mut family = encoder.encode_descriptor(name, help, None, kind)?;
            Operation::LABELS.into_iter().zip(&sums.operations).try_for_each(|(label, totals)| {
                encode_series(family.encode_family(&[("operation", label)])?, totals)
            })
        };
        let help = "Time from the submission of a request to its result.";
        encode_family("request_duration_seconds", help, MetricType::Histogram, |series, it| {
            it.latency.encode_series(series)
        })?;
        let help = "Bytes that successful requests covered.";
        encode_family("request_bytes", help, MetricType::Counter, |mut series, it| {
            series.encode_counter::<NoLabelSet, _, f64>(&it.covered_bytes, None)
        })?;
        encode_family(
            "request_errors",
            "Requests that failed.",
            MetricType::Counter,
            |mut series, it| series.encode_counter::<NoLabelSet, _, f64>(&it.error_count, None),
        )
    }
}

pub struct Metrics {
    meters: MeterList,
    last_load_time: Mutex<Instant>,
    pub owned_volumes: Gauge,
}

fn create_latency_histogram() -> Histogram<u64> {
    Histogram::new_with_max(MAX_RECORDED_MICROS, 2).expect("the bound and the precision are valid")
}

impl Metrics {
    pub fn register(registry: &mut Registry) -> Self {
        let (meters, owned_volumes) = (MeterList::default(), Gauge::default());
        registry.register_collector(Box::new(meters.clone()));
        registry.register("owned_volumes", "Volumes that this process owns", owned_volumes.clone());
        Self { meters, last_load_time: Instant::now().into(), owned_volumes }
    }

    pub fn create_meter(&self) -> Arc<RequestMeter> {
        let (totals, write_latency_micros) = (Default::default(), create_latency_histogram());
        let state = MeterState { totals, write_latency_micros, recent_error_count: 0 };
        let meter = Arc::new(RequestMeter(state.into()));
        self.meters.0.lock().push(meter.clone());
        meter
    }

    pub fn take_recent_load(&self, stalled_volume_count: u64) -> GatewayLoad {
        let (mut latency_micros, mut error_count) = (create_latency_histogram(), 0);
        for meter in self.meters.0.lock().iter() {
            let state = &mut *meter.0.lock();
            latency_micros += &state.write_latency_micros;
            state.write_latency_micros.reset();
            error_count += std::mem::take(&mut state.recent_error_count);
        }
        let interval =
            std::mem::replace(&mut *self.last_load_time.lock(), Instant::now()).elapsed();
        let compute_rate = |count: u64| (count as f64 / interval.as_secs_f64()).ceil() as u64;
        GatewayLoad {
            write_p99_us: latency_micros.value_at_quantile(0.99),
            writes_per_second: compute_rate(latency_micros.len()),
            failed_requests_per_second: compute_rate(error_count),
            stalled_volume_count,
        }
    }
}
