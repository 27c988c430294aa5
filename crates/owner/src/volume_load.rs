//! The load of each owned volume, for `volume top` and the per-volume metrics.
//!
//! A request costs a few additions under the lock that its volume already holds. Everything else
//! happens once per `SAMPLE_INTERVAL`.

use std::{fmt, sync::Arc, time::Duration};

use hdrhistogram::Histogram;
use mirrorvol_api::{LoadOrder, OperationLoad, VolumeLoad};
use mirrorvol_core::id::Name;
use parking_lot::Mutex;
use prometheus_client::{collector::Collector, encoding::DescriptorEncoder, metrics::MetricType};

use crate::metrics::{Operation, RequestSample};

pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
/// The metrics cover this many of the active volumes for each `LoadOrder`.
const METRIC_VOLUMES_PER_ORDER: usize = 10;

/// The counters of one ownership's reads or writes.
#[derive(Clone, Copy, Debug, Default)]
struct Totals {
    request_count: u64,
    transferred_bytes: u64,
    error_count: u64,
    latency_micros: u64,
}

struct OperationMeter {
    totals: Totals,
    /// `totals` at the last sample.
    sampled_totals: Totals,
    /// Since the last sample. It grows to 2 KiB, and its values are at most 7% too high.
    latency_micros: Histogram<u32>,
}

impl Default for OperationMeter {
    fn default() -> Self {
        let latency_micros = Histogram::new(1).expect("the precision is valid");
        Self { totals: Totals::default(), sampled_totals: Totals::default(), latency_micros }
    }
}

impl OperationMeter {
    fn take_load(&mut self, interval: Duration) -> OperationLoad {
        let (new, old) = (self.totals, std::mem::replace(&mut self.sampled_totals, self.totals));
        let compute_rate = |count: u64| (count as f64 / interval.as_secs_f64()).ceil() as u64;
        let load = OperationLoad {
            requests_per_second: compute_rate(new.request_count - old.request_count),
            bytes_per_second: compute_rate(new.transferred_bytes - old.transferred_bytes),
            errors_per_second: compute_rate(new.error_count - old.error_count),
            mean_latency_micros: (new.latency_micros - old.latency_micros)
                / self.latency_micros.len().max(1),
            p99_latency_micros: self.latency_micros.value_at_quantile(0.99),
        };
        self.latency_micros.reset();
        load
    }
}

#[derive(Default)]
pub struct VolumeMeter {
    /// For reads and for writes.
    operations: [OperationMeter; 2],
    throttled_time: Duration,
    /// `throttled_time` at the last sample.
    sampled_throttled_time: Duration,
}

impl VolumeMeter {
    pub fn record_throttled_time(&mut self, duration: Duration) {
        self.throttled_time += duration;
    }

    pub fn record_requests(&mut self, samples: &[RequestSample]) {
        for RequestSample { operation, length_bytes, latency, error, .. } in samples {
            let is_write = matches!(operation, Operation::Write | Operation::WriteZeros);
            let OperationMeter { totals, latency_micros, .. } =
                &mut self.operations[usize::from(is_write)];
            let micros = latency.as_micros() as u64;
            latency_micros.record(micros).expect("the histogram grows");
            totals.latency_micros += micros;
            if error.is_some() {
                totals.error_count += 1;
                continue;
            }
            totals.request_count += 1;
            if matches!(operation, Operation::Read | Operation::Write) {
                totals.transferred_bytes += length_bytes;
            }
        }
    }

    /// Describes the `interval` since the previous call. Returns `None` if the volume was idle.
    pub fn take_sample(
        &mut self,
        name: &Name,
        gateway: &Name,
        interval: Duration,
    ) -> Option<VolumeSample> {
        let throttled_time = self.throttled_time;
        let recent_time =
            throttled_time - std::mem::replace(&mut self.sampled_throttled_time, throttled_time);
        if recent_time.is_zero()
            && self.operations.iter().all(|meter| meter.latency_micros.is_empty())
        {
            return None;
        }
        let [read, write] = self.operations.each_mut().map(|meter| meter.take_load(interval));
        let throttled_percent =
            Some((recent_time.div_duration_f64(interval).min(1.0) * 100.0).ceil() as u8);
        let load = VolumeLoad {
            name: name.clone(),
            gateway: gateway.clone(),
            read,
            write,
            throttled_percent,
        };
        Some(VolumeSample {
            load,
            totals: self.operations.each_ref().map(|meter| meter.totals),
            throttled_time,
        })
    }
}

#[derive(Clone, Debug)]
pub struct VolumeSample {
    load: VolumeLoad,
    totals: [Totals; 2],
    throttled_time: Duration,
}

/// The last interval's samples.
#[derive(Clone, Debug, Default)]
pub struct RecentSamples(pub Arc<Mutex<Vec<VolumeSample>>>);

impl RecentSamples {
    pub fn list_loads(&self) -> Vec<VolumeLoad> {
        self.0.lock().iter().map(|sample| sample.load.clone()).collect()
    }

    fn select_busiest_volumes(&self) -> Vec<VolumeSample> {
        let (mut loads, mut names) = (self.list_loads(), Vec::new());
        for order in
            [LoadOrder::Requests, LoadOrder::Bytes, LoadOrder::Latency, LoadOrder::Throttled]
        {
            order.sort_volumes(&mut loads);
            names.extend(loads.iter().take(METRIC_VOLUMES_PER_ORDER).map(|load| load.name.clone()));
        }
        let samples = self.0.lock();
        let selected = samples.iter().filter(|sample| names.contains(&sample.load.name));
        selected.cloned().collect()
    }
}

impl Collector for RecentSamples {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let volumes = self.select_busiest_volumes();
        let mut encode_family = |name, help, get_value: fn(&Totals) -> f64| -> fmt::Result {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            for VolumeSample { load, totals, .. } in &volumes {
                for (operation, totals) in ["read", "write"].into_iter().zip(totals) {
                    let labels = [("volume", load.name.as_str()), ("operation", operation)];
                    let mut series = family.encode_family(&labels)?;
                    series.encode_counter::<[(&str, &str); 0], _, f64>(&get_value(totals), None)?;
                }
            }
            Ok(())
        };
        encode_family("volume_requests", "Successful requests", |it| it.request_count as f64)?;
        encode_family("volume_bytes", "Transferred bytes", |it| it.transferred_bytes as f64)?;
        encode_family("volume_errors", "Failed requests", |it| it.error_count as f64)?;
        encode_family("volume_latency_seconds", "The sum of all requests' latencies", |it| {
            it.latency_micros as f64 / 1e6
        })?;
        let help = "The time during which a request waited for the volume's limits";
        let mut family = encoder.encode_descriptor(
            "volume_throttled_seconds",
            help,
            None,
            MetricType::Counter,
        )?;
        volumes.iter().try_for_each(|VolumeSample { load, throttled_time, .. }| {
            let labels = [("volume", load.name.as_str())];
            let mut series = family.encode_family(&labels)?;
            series.encode_counter::<[(&str, &str); 0], _, f64>(&throttled_time.as_secs_f64(), None)
        })
    }
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::coordinator::IoError;

    use super::*;

    fn build_request(
        operation: Operation,
        length_bytes: u64,
        latency_micros: u64,
    ) -> RequestSample {
        let latency = Duration::from_micros(latency_micros);
        RequestSample {
            operation,
            length_bytes,
            latency,
            replication_time: None,
            error: None,
            is_repeated: false,
        }
    }

    #[test]
    fn sample_covers_one_interval_and_counts_no_failure_as_throughput() {
        let (mut meter, name) = (VolumeMeter::default(), "vm".parse().unwrap());
        let failure = RequestSample {
            error: Some(IoError::Timeout),
            ..build_request(Operation::Write, 512, 25)
        };
        let requests = [
            build_request(Operation::Write, 4096, 3),
            build_request(Operation::WriteZeros, 1 << 30, 2),
            failure,
        ];
        let expected = OperationLoad {
            requests_per_second: 4,
            bytes_per_second: 8192,
            errors_per_second: 2,
            mean_latency_micros: 10,
            p99_latency_micros: 25,
        };
        for _ in 0..2 {
            meter.record_requests(&requests);
            let load = meter.take_sample(&name, &name, Duration::from_millis(500)).unwrap().load;
            assert_eq!((load.read, load.write), (OperationLoad::default(), expected));
        }
        assert!(meter.take_sample(&name, &name, SAMPLE_INTERVAL).is_none());
    }

    #[test]
    fn metrics_cover_only_the_first_volumes_of_each_order() {
        let samples = (0..6000).filter_map(|index| {
            let (mut meter, name) =
                (VolumeMeter::default(), format!("{index:04}").parse().unwrap());
            meter.record_requests(&[build_request(
                Operation::Read,
                index,
                u64::from(index / 10 == 300),
            )]);
            meter.take_sample(&name, &name, Duration::from_secs(1))
        });
        let volumes =
            RecentSamples(Arc::new(Mutex::new(samples.collect()))).select_busiest_volumes();
        let indexes =
            volumes.iter().map(|sample| sample.load.name.as_str().parse::<u64>().unwrap());
        assert!(indexes.eq((0..10).chain(3000..3010).chain(5990..6000)));
    }
}
