//! The main job as a measurement: under load, a rack fails, returns and is resynced.

mod neighbors;
mod phase;
mod plot;
mod rewrite;
mod status;
mod summary;

use std::{
    io,
    sync::atomic::{AtomicBool, Ordering},
    thread::{self, Scope},
    time::{Duration, Instant},
};

use rayon::prelude::*;
use rustix::process::Signal;
use serde::Serialize;

pub use self::{
    neighbors::NeighborKind,
    phase::Phase,
    plot::draw_plot,
    summary::{SUMMARY_LEGEND, format_summary},
};
use self::{
    neighbors::{NeighborRun, Neighbors},
    phase::PhaseRecorder,
    status::{ClusterStatus, VolumeStatus},
};
use crate::{
    cores::CorePartition,
    load::{LoadConfig, LoadError, LoadRun, Target},
    local_cluster::{
        AUDIT_MISMATCH_METRIC, ClusterError, LocalCluster, RESYNC_BYTES_METRIC, Topology,
        compare_image_files,
    },
    replication_probe::LocalProbe,
    report::{Report, get_unix_ms},
};

const FAILED_RACK: &str = "rack-0";
/// The volumes with a replica in the failed rack.
pub const AFFECTED_GROUP: &str = "affected";
const UNAFFECTED_GROUP: &str = "unaffected";
/// Enough for a p99 of a short phase, and a small part of the load on the disk.
const PROBE_WRITES_PER_SECOND: f64 = 200.0;
/// A rate step is the last one if it completes less than this share of its writes.
const MIN_COMPLETED_SHARE: f64 = 0.9;
/// The length of the failure phase, and of the recovered phase.
const TRANSITION_DURATION: Duration = Duration::from_secs(2);
/// Nodes need this long to notice that the load has stopped.
const IDLE_DELAY: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// SIGKILL: connections are reset.
    Kill,
    /// SIGSTOP: the rack goes silent.
    Stop,
    /// SIGKILL, and the nodes return with empty disks.
    Wipe,
}

#[derive(Clone, Debug, Serialize)]
pub struct Scenario {
    pub topology: Topology,
    pub volume_count: usize,
    pub volume_bytes: u64,
    pub load: LoadConfig,
    pub failure: FailureKind,
    pub healthy_duration: Duration,
    pub outage_duration: Duration,
    /// The share of each volume that is also written during the outage, which waits for that.
    pub rewrite_share: f64,
    pub resync_timeout: Duration,
    /// Stops the load and disconnects before the rack returns.
    pub is_resync_idle: bool,
    /// Request rates that follow the recovery, each for `healthy_duration`.
    pub rate_steps: Vec<f64>,
    pub neighbors: Option<NeighborKind>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ResyncSample {
    pub unix_ms: u64,
    pub out_of_sync_replica_count: usize,
    /// By the returned rack: blocks, checksums and framing.
    pub received_bytes: u64,
    /// The controller's estimate of the time to full redundancy.
    pub remaining_seconds: Option<u64>,
}

#[derive(Debug, Serialize)]
pub struct Outcome {
    pub scenario: Scenario,
    pub affected_volume_count: usize,
    /// In order: healthy, failure, degraded, resync, recovered, and the rate steps.
    pub phases: Vec<Phase>,
    /// From the start of the nodes' processes. `None` if the resync timed out.
    pub redundancy_seconds: Option<f64>,
    /// The outage's duration over `redundancy_seconds`.
    pub catch_up_ratio: Option<f64>,
    /// Distinct blocks of the affected volumes that were written while the rack was away.
    pub changed_bytes: u64,
    pub copied_bytes: u64,
    pub ejection_count: u64,
    pub audit_mismatch_count: u64,
    /// One message for each affected volume whose images are not identical.
    pub image_differences: Vec<String>,
    pub resync_samples: Vec<ResyncSample>,
    pub report: Report,
}

#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error(transparent)]
    Load(#[from] LoadError),
    #[error("the replication probe failed: {0}")]
    Probe(io::Error),
    #[error("cannot set the CPU affinity: {0}")]
    Affinity(#[from] io::Error),
    #[error("no volume has a replica in {FAILED_RACK}; use more volumes")]
    NoAffectedVolume,
    #[error("interrupted")]
    Interrupted,
}

pub struct Runner<'a> {
    pub scenario: &'a Scenario,
    pub cluster: &'a LocalCluster,
    pub cores: CorePartition,
    pub is_interrupted: &'a AtomicBool,
    /// Receives one sentence for each step.
    pub log_progress: &'a dyn Fn(String),
}

impl Runner<'_> {
    /// Needs a cluster without volumes, and leaves its nodes stopped.
    pub fn run_scenario(&self) -> Result<Outcome, ScenarioError> {
        self.cores.generator.run_pinned(|| thread::scope(|scope| self.run_phases(scope)))?
    }

    fn run_phases<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
    ) -> Result<Outcome, ScenarioError> {
        let Self { scenario, cluster, log_progress, .. } = self;
        let names: Vec<_> = (0..scenario.volume_count).map(|index| format!("vm-{index}")).collect();
        let targets = self.create_targets(&names)?;
        let affected_volume_count =
            targets.iter().filter(|target| target.group == AFFECTED_GROUP).count();
        if affected_volume_count == 0 {
            return Err(ScenarioError::NoAffectedVolume);
        }
        log_progress(format!("Created {} volumes. Connecting over NBD.", targets.len()));
        let probe =
            LocalProbe::start(cluster.get_directory(), PROBE_WRITES_PER_SECOND, self.cores.cluster)
                .map_err(ScenarioError::Probe)?;
        let load = LoadRun::start(&targets, &scenario.load)?;
        let neighbors =
            (scenario.neighbors.map(|kind| Neighbors::create(kind, cluster, &names)?.start(scope)))
                .transpose()?;
        let verifiers = load.get_verifiers().to_vec();
        let take_changed_bytes = || -> u64 {
            let affected =
                verifiers.iter().zip(&targets).filter(|(_, target)| target.group == AFFECTED_GROUP);
            affected.map(|(verifier, _)| verifier.lock().take_changed_bytes()).sum()
        };
        let mut recorder = PhaseRecorder::new(cluster);
        recorder.begin_phase("healthy")?;
        log_progress("The load is running, and every read is verified.".into());
        self.sleep_for(scenario.healthy_duration)?;

        let initial_bytes = self.sum_metric(FAILED_RACK, RESYNC_BYTES_METRIC)?;
        recorder.begin_phase("failure")?;
        take_changed_bytes();
        self.fail_rack()?;
        log_progress(format!(
            "{FAILED_RACK} is down. {affected_volume_count} volumes continue on two replicas."
        ));
        let transition = TRANSITION_DURATION.min(scenario.outage_duration / 2);
        self.sleep_for(transition)?;
        recorder.begin_phase("degraded")?;
        let degraded_at = Instant::now();
        if scenario.rewrite_share > 0.0 {
            let share = scenario.rewrite_share;
            rewrite::rewrite_volumes(&targets, &verifiers, share, self.is_interrupted)?;
        }
        let outage_duration = scenario.outage_duration.max(transition + degraded_at.elapsed());
        self.sleep_for((outage_duration - transition).saturating_sub(degraded_at.elapsed()))?;

        let mut load = Some(load);
        let early_report =
            load.take_if(|_| scenario.is_resync_idle).map(LoadRun::stop).transpose()?;
        if early_report.is_some() {
            self.sleep_for(IDLE_DELAY)?;
        }
        log_progress(format!(
            "{FAILED_RACK} returns. Its replicas are classified by lineage and resynced."
        ));
        recorder.begin_phase("resync")?;
        let changed_bytes = take_changed_bytes();
        let returned_at = Instant::now();
        self.cores.cluster.run_pinned(|| self.restore_rack())??;
        // A restart resets the counter, and a pause does not.
        let resync_samples = self.observe_resync(if scenario.failure == FailureKind::Stop {
            initial_bytes
        } else {
            0
        })?;
        let last_sample = resync_samples[resync_samples.len() - 1];
        let redundancy_seconds = (last_sample.out_of_sync_replica_count == 0)
            .then(|| returned_at.elapsed().as_secs_f64());
        recorder.begin_phase("recovered")?;
        self.sleep_for(TRANSITION_DURATION)?;
        if let Some(load) = &load {
            self.run_rate_steps(load, &mut recorder)?;
        }
        recorder.end_last_phase()?;
        let probe_report = probe.stop().map_err(ScenarioError::Probe)?;
        let neighbor_report = neighbors.map(NeighborRun::stop).transpose()?;

        log_progress(
            "Stopping the load, reading back every write and comparing the images.".into(),
        );
        let mut report =
            load.map(LoadRun::stop).transpose()?.or(early_report).expect("the load ran");
        let audit_mismatch_count = self.sum_metric("node", AUDIT_MISMATCH_METRIC)?;
        let volumes = self.wait_for_final_volumes()?;
        cluster.control_processes("stop", &["node"])?;
        let differences =
            volumes.par_iter().filter(|volume| volume.has_replica_in(FAILED_RACK)).filter_map(
                |volume| compare_image_files(&volume.list_image_paths(), volume.size_bytes).err(),
            );

        let phases = recorder.summarize_phases(
            &report,
            &probe_report,
            neighbor_report.as_ref().zip(scenario.neighbors.map(NeighborKind::get_operation)),
        );
        if let Some(Report { wrong_answers, failures, .. }) = neighbor_report {
            report.merge(Report {
                wrong_answers,
                failures,
                ..Report::new(report.window_unix_ms.clone())
            });
        }
        Ok(Outcome {
            scenario: (*scenario).clone(),
            affected_volume_count,
            ejection_count: phases.iter().map(|phase| phase.ejection_count).sum(),
            phases,
            redundancy_seconds,
            catch_up_ratio: redundancy_seconds
                .map(|seconds| outage_duration.as_secs_f64() / seconds),
            changed_bytes,
            copied_bytes: last_sample.received_bytes,
            audit_mismatch_count,
            image_differences: differences.map(|error| error.to_string()).collect(),
            resync_samples,
            report,
        })
    }

    fn run_rate_steps(
        &self,
        load: &LoadRun,
        recorder: &mut PhaseRecorder,
    ) -> Result<(), ScenarioError> {
        let Scenario { load: config, healthy_duration, rate_steps, .. } = self.scenario;
        let count_writes = || -> u64 {
            let verifiers = load.get_verifiers().iter();
            verifiers.map(|verifier| verifier.lock().get_acknowledged_write_count()).sum()
        };
        for &rate in rate_steps {
            (self.log_progress)(format!("The rate is now {rate} requests/s."));
            recorder.begin_phase(&format!("{rate}/s"))?;
            load.set_rate_factor(rate / config.rate.expect("the scenario is an open loop"));
            let initial_count = count_writes();
            self.sleep_for(*healthy_duration)?;
            let expected_count =
                rate * (1.0 - config.pattern.read_share) * healthy_duration.as_secs_f64();
            if ((count_writes() - initial_count) as f64) < MIN_COMPLETED_SHARE * expected_count {
                break;
            }
        }
        Ok(())
    }

    fn create_targets(&self, names: &[String]) -> Result<Vec<Target>, ClusterError> {
        self.cluster.create_volumes(names, self.scenario.volume_bytes)?;
        let volumes: Vec<VolumeStatus> = self.cluster.query_json(&["volume", "list"])?;
        let gateways = self.cluster.select_processes("gateway");
        let targets = volumes.iter().zip(gateways.iter().cycle()).map(|(volume, gateway)| Target {
            uri: self.cluster.get_uri(&gateway.name, &volume.name),
            group: if volume.has_replica_in(FAILED_RACK) {
                AFFECTED_GROUP
            } else {
                UNAFFECTED_GROUP
            }
            .to_owned(),
        });
        Ok(targets.collect())
    }

    fn fail_rack(&self) -> Result<(), ClusterError> {
        let nodes = self.cluster.select_processes(FAILED_RACK);
        if self.scenario.failure == FailureKind::Stop {
            return nodes.iter().try_for_each(|node| node.send_signal(Signal::STOP));
        }
        self.cluster.control_processes("kill", &[FAILED_RACK])?;
        if self.scenario.failure == FailureKind::Wipe {
            self.cluster.wipe_nodes(FAILED_RACK)?;
        }
        Ok(())
    }

    fn restore_rack(&self) -> Result<(), ClusterError> {
        match self.scenario.failure {
            FailureKind::Stop => self
                .cluster
                .select_processes(FAILED_RACK)
                .iter()
                .try_for_each(|node| node.send_signal(Signal::CONT)),
            FailureKind::Kill | FailureKind::Wipe => {
                self.cluster.control_processes("start", &[FAILED_RACK])
            }
        }
    }

    /// Samples until every replica is in sync or the timeout expires. Returns at least one sample.
    fn observe_resync(&self, initial_bytes: u64) -> Result<Vec<ResyncSample>, ScenarioError> {
        let started_at = Instant::now();
        let mut next_log_time = started_at;
        let mut samples = Vec::new();
        loop {
            let status = self.query_status()?;
            let out_of_sync_replica_count = status.count_out_of_sync_replicas();
            let received_bytes =
                self.sum_metric(FAILED_RACK, RESYNC_BYTES_METRIC)?.saturating_sub(initial_bytes);
            samples.push(ResyncSample {
                unix_ms: get_unix_ms(),
                out_of_sync_replica_count,
                received_bytes,
                remaining_seconds: status.resync.remaining_seconds,
            });
            let is_finished = out_of_sync_replica_count == 0
                || started_at.elapsed() > self.scenario.resync_timeout;
            if is_finished || Instant::now() >= next_log_time {
                next_log_time += Duration::from_secs(1);
                (self.log_progress)(format!(
                    "  {out_of_sync_replica_count} replicas out of sync, {} MiB copied",
                    received_bytes >> 20
                ));
            }
            if is_finished {
                return Ok(samples);
            }
            // Each sample starts a process, which would compete with the cluster.
            self.sleep_for((started_at.elapsed() / 10).clamp(POLL_INTERVAL, MAX_POLL_INTERVAL))?;
        }
    }

    fn query_status(&self) -> Result<ClusterStatus, ClusterError> {
        self.cluster.query_json(&["cluster", "status"])
    }

    /// A replica that was ejected late in the run must catch up before the images are compared.
    fn wait_for_final_volumes(&self) -> Result<Vec<VolumeStatus>, ScenarioError> {
        let deadline = Instant::now() + self.scenario.resync_timeout;
        while self.query_status()?.count_out_of_sync_replicas() > 0 && Instant::now() < deadline {
            self.sleep_for(POLL_INTERVAL)?;
        }
        Ok(self.cluster.query_json(&["volume", "list"])?)
    }

    fn sum_metric(&self, selector: &str, metric: &str) -> Result<u64, ClusterError> {
        self.cluster
            .select_processes(selector)
            .iter()
            .map(|process| process.read_metric(metric))
            .sum()
    }

    fn sleep_for(&self, duration: Duration) -> Result<(), ScenarioError> {
        let started_at = Instant::now();
        while let Some(remaining) = duration.checked_sub(started_at.elapsed()) {
            if self.is_interrupted.load(Ordering::Relaxed) {
                return Err(ScenarioError::Interrupted);
            }
            std::thread::sleep(remaining.min(POLL_INTERVAL));
        }
        Ok(())
    }
}
