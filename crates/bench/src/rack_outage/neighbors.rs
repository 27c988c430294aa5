//! Traffic of other guests and of an operator, which runs beside the measured load.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread::{Scope, ScopedJoinHandle},
    time::{Duration, Instant},
};

use serde::Serialize;

use super::ScenarioError;
use crate::{
    client::{Client, ClientError},
    load::{LoadConfig, LoadError, LoadRun, Pattern, Target},
    local_cluster::LocalCluster,
    report::{Operation, Report, get_unix_ms},
    verifier::InitialContent,
};

const GROUP: &str = "neighbor";
const TRIMMED_BYTES: u32 = 256 << 20;
const FILL_REQUEST_BYTES: usize = 1 << 20;
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(200);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NeighborKind {
    Bulk,
    BulkTrim,
    Stream,
    BootStorm,
    Trim,
    Snapshots,
}

pub struct Neighbors<'a> {
    kind: NeighborKind,
    cluster: &'a LocalCluster,
    /// The volumes that it uses.
    names: Vec<String>,
}

/// Dropping it stops the traffic.
pub struct NeighborRun<'scope> {
    is_stopped: Arc<AtomicBool>,
    thread: Option<ScopedJoinHandle<'scope, Result<Report, ScenarioError>>>,
}

impl NeighborRun<'_> {
    pub fn stop(mut self) -> Result<Report, ScenarioError> {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.thread.take().expect("a run stops once").join().expect("the neighbors panicked")
    }
}

impl Drop for NeighborRun<'_> {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

impl<'a> Neighbors<'a> {
    /// Creates the neighbors' volumes. Snapshots are of the `measured_names` instead.
    pub fn create(
        kind: NeighborKind,
        cluster: &'a LocalCluster,
        measured_names: &[String],
    ) -> Result<Self, ScenarioError> {
        let volume_count = match kind {
            NeighborKind::Snapshots => {
                return Ok(Self { kind, cluster, names: measured_names.to_vec() });
            }
            NeighborKind::Stream | NeighborKind::Trim => 1,
            NeighborKind::Bulk => 2,
            NeighborKind::BulkTrim => 6,
            NeighborKind::BootStorm => 32,
        };
        let names: Vec<_> = (0..volume_count).map(|index| format!("{GROUP}-{index}")).collect();
        cluster.create_volumes(&names, 1 << 30)?;
        Ok(Self { kind, cluster, names })
    }

    /// Blocks until the traffic begins.
    pub fn start(self, scope: &'a Scope<'a, '_>) -> Result<NeighborRun<'a>, ScenarioError> {
        let (is_stopped, (ready_sender, ready_receiver)) =
            (Arc::new(AtomicBool::new(false)), mpsc::channel());
        let thread = scope.spawn({
            let is_stopped = is_stopped.clone();
            move || self.run_until_stopped(move || _ = ready_sender.send(()), &is_stopped)
        });
        let run = NeighborRun { is_stopped, thread: Some(thread) };
        match ready_receiver.recv() {
            Ok(()) => Ok(run),
            Err(_) => Err(run.stop().expect_err("neighbors that never became ready have failed")),
        }
    }

    fn run_until_stopped(
        &self,
        report_ready: impl FnOnce(),
        is_stopped: &AtomicBool,
    ) -> Result<Report, ScenarioError> {
        let create_writer = |size_bytes, rate, depth| LoadConfig {
            rate,
            depth,
            pattern: Pattern {
                sizes: vec![(size_bytes, 1.0)],
                is_sequential: true,
                ..Pattern::default()
            },
            initial_content: InitialContent::Zeros,
            ..LoadConfig::default()
        };
        let config = match self.kind {
            NeighborKind::Bulk => create_writer(1 << 20, None, 8),
            NeighborKind::BulkTrim => {
                let mut config = create_writer(1 << 20, Some(50.0), 64);
                config.pattern.max_batch_count = 8;
                config.pattern.trim_share = 0.02;
                config.pattern.working_set_bytes = Some(TRIMMED_BYTES.into());
                LoadConfig { reads_back: true, ..config }
            }
            NeighborKind::Stream => create_writer(128 << 10, Some(1000.0), 1024),
            NeighborKind::BootStorm => LoadConfig {
                depth: 1,
                pattern: Pattern {
                    sizes: vec![(4 << 10, 5.0), (32 << 10, 3.0), (128 << 10, 2.0)],
                    read_share: 1.0,
                    working_set_bytes: Some(16 << 20),
                    ..Pattern::default()
                },
                initial_content: InitialContent::Prefilled,
                ..LoadConfig::default()
            },
            NeighborKind::Trim => {
                report_ready();
                return self.run_trims(is_stopped);
            }
            NeighborKind::Snapshots => {
                report_ready();
                return self.run_snapshots(is_stopped);
            }
        };
        let load = LoadRun::start(&self.list_targets(), &LoadConfig { thread_count: 2, ..config })?;
        report_ready();
        while !is_stopped.load(Ordering::Relaxed) {
            std::thread::sleep(STOP_POLL_INTERVAL);
        }
        Ok(load.stop()?)
    }

    fn list_targets(&self) -> Vec<Target> {
        let gateways = self.cluster.select_processes("gateway");
        let targets = self.names.iter().zip(gateways.iter().cycle()).map(|(name, gateway)| {
            Target { uri: self.cluster.get_uri(&gateway.name, name), group: GROUP.to_owned() }
        });
        targets.collect()
    }

    /// Fills a range and trims it, in turns. The report has the trims.
    fn run_trims(&self, is_stopped: &AtomicBool) -> Result<Report, ScenarioError> {
        let uri = self.list_targets().remove(0).uri;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let result: Result<_, ClientError> = runtime.map_err(LoadError::from)?.block_on(async {
            let client = Client::connect(&uri, Duration::ZERO).await?;
            let mut report = Report::new(get_unix_ms()..u64::MAX);
            while !is_stopped.load(Ordering::Relaxed) {
                for offset_bytes in (0..TRIMMED_BYTES).step_by(FILL_REQUEST_BYTES) {
                    let mut data = vec![0; FILL_REQUEST_BYTES];
                    fastrand::fill(&mut data);
                    client.write(offset_bytes.into(), data.into()).await?;
                }
                let started_at = Instant::now();
                client.trim(0, TRIMMED_BYTES).await?;
                record_operation(&mut report, started_at, TRIMMED_BYTES.into());
            }
            client.disconnect().await;
            Ok(report)
        });
        Ok(result.map_err(|error| LoadError::Volume { uri, error })?)
    }

    /// Gives one volume after another a new snapshot, and deletes its previous one. The report has
    /// the creations.
    fn run_snapshots(&self, is_stopped: &AtomicBool) -> Result<Report, ScenarioError> {
        let mut report = Report::new(get_unix_ms()..u64::MAX);
        let steps = (0_u64..).flat_map(|round| self.names.iter().map(move |name| (name, round)));
        for (name, round) in steps.take_while(|_| !is_stopped.load(Ordering::Relaxed)) {
            let started_at = Instant::now();
            self.cluster.run_command(&["snapshot", "create", &format!("{name}@s{round}")])?;
            record_operation(&mut report, started_at, 0);
            if let Some(previous) = round.checked_sub(1) {
                let snapshot = format!("{name}@s{previous}");
                self.cluster.run_command(&["snapshot", "delete", &snapshot, "--yes"])?;
            }
            std::thread::sleep(SNAPSHOT_INTERVAL.saturating_sub(started_at.elapsed()));
        }
        Ok(report)
    }
}

impl NeighborKind {
    pub fn get_operation(self) -> Operation {
        if self == Self::BootStorm { Operation::Read } else { Operation::Write }
    }
}

fn record_operation(report: &mut Report, started_at: Instant, length_bytes: u64) {
    let interval = report.get_interval_mut(get_unix_ms());
    let statistics = interval.get_statistics_mut(&GROUP.into(), Operation::Write);
    statistics.latency.record_latency(started_at.elapsed());
    statistics.completed_bytes += length_bytes;
}
