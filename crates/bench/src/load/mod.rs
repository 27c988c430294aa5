//! The load generator.
//!
//! Each volume has one connection and belongs to one worker thread, so workers share nothing.

mod arrivals;
mod pattern;
mod timer;
mod volume_load;
mod worker;

use std::{
    io,
    sync::Arc,
    thread::JoinHandle,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use parking_lot::Mutex;
use rand::{SeedableRng, rngs::SmallRng, seq::SliceRandom};
use serde::Serialize;
use tokio::sync::watch;

use self::worker::{Assignment, Worker};
pub(crate) use self::{arrivals::Arrivals, pattern::RequestSource, timer::PreciseTimer};
pub use self::{arrivals::Bursts, pattern::Pattern};
use crate::{
    client::{ClientError, NbdUri},
    report::Report,
    verifier::{InitialContent, Verifier},
};

#[derive(Clone, Debug)]
pub struct Target {
    pub uri: NbdUri,
    pub group: String,
}

#[derive(Clone, Debug, Serialize)]
pub struct LoadConfig {
    /// Requests per second over all volumes, in an open loop. `None` is a closed loop.
    pub rate: Option<f64>,
    /// Outstanding requests per volume: the mean in a closed loop, the limit in an open loop.
    pub depth: u32,
    /// The Zipf exponent across volumes. It divides the rate, or a closed loop's total depth.
    pub volume_skew: f64,
    pub bursts: Option<Bursts>,
    pub pattern: Pattern,
    /// Follows each write with a flush, and includes it in the write's latency.
    pub flushes_each_write: bool,
    /// `Prefilled` writes the working set before the run.
    pub initial_content: InitialContent,
    /// After the run, reads and verifies everything that was written.
    pub reads_back: bool,
    /// How long requests wait for a new connection, and for completion after the run.
    pub timeout: Duration,
    pub thread_count: usize,
    /// Determines the traffic. The data is new in every run.
    pub seed: u64,
}

impl Default for LoadConfig {
    fn default() -> Self {
        Self {
            rate: None,
            depth: 16,
            volume_skew: 0.0,
            bursts: None,
            pattern: Pattern::default(),
            flushes_each_write: false,
            initial_content: InitialContent::Unknown,
            reads_back: false,
            timeout: Duration::from_secs(60),
            thread_count: 1,
            seed: 0,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error("invalid workload: {0}")]
    Invalid(String),
    #[error("cannot prepare {uri}: {error}")]
    Volume { uri: NbdUri, error: ClientError },
    #[error("cannot run a worker thread: {0}")]
    Worker(#[from] io::Error),
}

impl LoadConfig {
    pub(crate) fn validate(&self) -> Result<(), LoadError> {
        let message = if let Some(rate) = self.rate.filter(|rate| !(1e-3..=1e8).contains(rate)) {
            format!("rate {rate} is not between 0.001 and 100,000,000")
        } else if !(1..=65_536).contains(&self.depth) {
            format!("depth {} is not between 1 and 65,536", self.depth)
        } else if !(0.0..=10.0).contains(&self.volume_skew) {
            format!("volume skew {} is not between 0 and 10", self.volume_skew)
        } else if let Some(bursts) = self.bursts.filter(|bursts| {
            !((0.0..=1.0).contains(&bursts.volume_share)
                && (1.1..=1e4).contains(&bursts.rate_factor)
                && bursts.mean_duration >= Duration::from_millis(1))
        }) {
            format!(
                "{bursts:?} needs a share between 0 and 1, a factor between 1.1 and 10,000, and at least 1 ms"
            )
        } else {
            return Ok(());
        };
        Err(LoadError::Invalid(message))
    }
}

fn validate_targets(targets: &[Target]) -> Result<(), LoadError> {
    let mut uris = std::collections::BTreeSet::new();
    match targets.iter().find(|target| !uris.insert(target.uri.to_string())) {
        _ if targets.is_empty() => Err(LoadError::Invalid("no URI was given".to_owned())),
        Some(target) => Err(LoadError::Invalid(format!(
            "{} is listed twice; a second writer would look like wrong answers",
            target.uri
        ))),
        None => Ok(()),
    }
}

/// Converts monotonic instants to Unix time, ignoring later steps of the system clock.
#[derive(Clone, Copy)]
pub(crate) struct RunClock {
    pub start: Instant,
    start_unix: Duration,
    /// Arrival times are generated for the configured rate. From `rate_change`, which is arrival
    /// time `rate_change_offset`, they pass `rate_factor` times as fast as real time.
    rate_factor: f64,
    rate_change: Instant,
    rate_change_offset: Duration,
}

impl RunClock {
    pub fn new() -> Self {
        let start = Instant::now();
        Self {
            start,
            start_unix: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default(),
            rate_factor: 1.0,
            rate_change: start,
            rate_change_offset: Duration::ZERO,
        }
    }

    fn set_rate_factor(&mut self, rate_factor: f64, now: Instant) {
        self.rate_change_offset += (now - self.rate_change).mul_f64(self.rate_factor);
        (self.rate_factor, self.rate_change) = (rate_factor, now);
    }

    pub fn get_scheduled_time(self, arrival: Duration) -> Instant {
        self.rate_change + arrival.saturating_sub(self.rate_change_offset).div_f64(self.rate_factor)
    }

    pub fn get_unix_ms(self, instant: Instant) -> u64 {
        (self.start_unix + instant.saturating_duration_since(self.start)).as_millis() as u64
    }
}

/// A running load. Dropping it stops the load and discards the results.
pub struct LoadRun {
    /// Workers start when this is set, and stop when it is dropped.
    control: watch::Sender<Option<RunClock>>,
    workers: Vec<JoinHandle<Result<Report, LoadError>>>,
    verifiers: Vec<Arc<Mutex<Verifier>>>,
}

impl LoadRun {
    /// Blocks until every volume is connected and prefilled, and the load has begun.
    pub fn start(targets: &[Target], config: &LoadConfig) -> Result<Self, LoadError> {
        validate_targets(targets)?;
        config.validate()?;
        let run_id = rand::random();
        let verifiers: Vec<_> = (0..targets.len() as u64)
            .map(|index| Arc::new(Mutex::new(Verifier::new(run_id, index, config.initial_content))))
            .collect();
        let (control, control_receiver) = watch::channel(None);
        let (ready_sender, ready_receiver) = std::sync::mpsc::channel();
        let mut workers = Vec::new();
        for assignments in assign_volumes(targets, &verifiers, config) {
            let worker =
                Worker { config: config.clone(), assignments, control: control_receiver.clone() };
            let ready = ready_sender.clone();
            workers
                .push(std::thread::Builder::new().name("load".into()).spawn(|| worker.run(ready))?);
        }
        drop(ready_sender);
        let run = Self { control, workers, verifiers };
        if ready_receiver.iter().count() < run.workers.len() {
            return Err(run.stop().expect_err("a worker that never became ready has failed"));
        }
        run.control.send_replace(Some(RunClock::new()));
        Ok(run)
    }

    /// Makes an open loop's rate `rate_factor` times the configured one. The factor is positive.
    pub fn set_rate_factor(&self, rate_factor: f64) {
        self.control.send_modify(|clock| {
            clock
                .as_mut()
                .expect("the load has begun")
                .set_rate_factor(rate_factor, Instant::now());
        });
    }

    /// Returns each target's verifier, for its counters.
    pub fn get_verifiers(&self) -> &[Arc<Mutex<Verifier>>] {
        &self.verifiers
    }

    /// Blocks until outstanding requests, the read-back and the disconnection have finished.
    pub fn stop(self) -> Result<Report, LoadError> {
        drop(self.control);
        let mut reports =
            self.workers.into_iter().map(|worker| worker.join().expect("a load worker panicked"));
        let mut total = reports.next().expect("a run has a worker")?;
        for report in reports {
            total.merge(report?);
        }
        Ok(total)
    }
}

/// Returns each volume's index and its share of the load, heaviest first. `skew` is a Zipf exponent.
pub(crate) fn draw_volume_shares(count: usize, skew: f64, rng: &mut SmallRng) -> Vec<(usize, f64)> {
    let mut indexes_by_rank: Vec<_> = (0..count).collect();
    indexes_by_rank.shuffle(rng);
    let weights: Vec<_> = (1..=count).map(|rank| (rank as f64).powf(-skew)).collect();
    let total_weight: f64 = weights.iter().sum();
    indexes_by_rank.into_iter().zip(weights.iter().map(|weight| weight / total_weight)).collect()
}

/// Gives each volume a share of the load, and the least loaded worker, heaviest volumes first.
fn assign_volumes(
    targets: &[Target],
    verifiers: &[Arc<Mutex<Verifier>>],
    config: &LoadConfig,
) -> Vec<Vec<Assignment>> {
    let mut rng = SmallRng::seed_from_u64(config.seed);
    let mut workers: Vec<(f64, Vec<_>)> = Vec::new();
    workers.resize_with(config.thread_count.clamp(1, targets.len()), Default::default);
    for (index, share) in draw_volume_shares(targets.len(), config.volume_skew, &mut rng) {
        let (worker_share, assignments) = workers
            .iter_mut()
            .min_by(|a, b| a.0.total_cmp(&b.0))
            .expect("there is at least one worker");
        *worker_share += share;
        assignments.push(Assignment {
            target: targets[index].clone(),
            verifier: verifiers[index].clone(),
            rate: config.rate.map(|rate| rate * share),
            depth: match config.rate {
                Some(_) => config.depth as usize,
                None => (f64::from(config.depth) * targets.len() as f64 * share).round().max(1.0)
                    as usize,
            },
            rng: SmallRng::from_rng(&mut rng),
        });
    }
    workers.into_iter().map(|(_, assignments)| assignments).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_factor_applies_from_the_time_of_its_change() {
        let mut clock = RunClock::new();
        let start = clock.start;
        let get_time = |seconds| start + Duration::from_secs(seconds);
        clock.set_rate_factor(4.0, get_time(10));
        assert_eq!(clock.get_scheduled_time(Duration::from_secs(18)), get_time(12));
        clock.set_rate_factor(0.5, get_time(12));
        assert_eq!(clock.get_scheduled_time(Duration::from_secs(19)), get_time(14));
    }
}
