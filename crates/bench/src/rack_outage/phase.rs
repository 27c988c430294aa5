//! Divides a run into phases, and collects the figures of each.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use serde::Serialize;

use super::{AFFECTED_GROUP, FAILED_RACK, UNAFFECTED_GROUP};
use crate::{
    local_cluster::{ClusterError, LocalCluster, Process},
    replication_probe::ALL_GROUP,
    report::{INTERVAL_MS, Operation, Report, Summary, get_unix_ms},
    scrape::{Scrape, StageSummary},
    usage::{Usage, UsageCounters},
};

const EJECTION_SERIES: &str = "mirrorvol_volume_events_total{kind=\"replica_ejected\"}";
/// Scraping every node of a large cluster would disturb the measurement.
const MAX_SCRAPED_NODE_COUNT: usize = 30;

#[derive(Debug, Serialize)]
pub struct Phase {
    pub name: String,
    pub window_unix_ms: Range<u64>,
    /// Of the affected volumes.
    pub write: Summary,
    pub read: Summary,
    pub unaffected_write: Summary,
    pub neighbors: Option<Summary>,
    pub probe: Summary,
    pub scheduling_lag_p99_ms: f64,
    pub usage: Usage,
    pub ejection_count: u64,
    /// This and the nodes' stages are of a sample of the nodes outside the failed rack.
    pub commits_per_replica_write: f64,
    pub stages: BTreeMap<String, StageSummary>,
}

struct Boundary {
    next_phase_name: String,
    unix_ms: u64,
    counters: UsageCounters,
    scrape: Scrape,
}

pub struct PhaseRecorder<'a> {
    cluster: &'a LocalCluster,
    scraped_processes: Vec<&'a Process>,
    boundaries: Vec<Boundary>,
}

impl<'a> PhaseRecorder<'a> {
    pub fn new(cluster: &'a LocalCluster) -> Self {
        let mut nodes = cluster.select_processes("node");
        nodes.retain(|node| node.rack.as_deref() != Some(FAILED_RACK));
        let mut scraped_processes = cluster.select_processes("gateway");
        scraped_processes
            .extend(nodes.iter().step_by(nodes.len().div_ceil(MAX_SCRAPED_NODE_COUNT)));
        Self { cluster, scraped_processes, boundaries: Vec::new() }
    }

    /// Ends the current phase at the start of the next report interval, and returns shortly after
    /// it. The delay keeps requests that the caller's next step stalls out of the ended phase.
    pub fn begin_phase(&mut self, name: &str) -> Result<(), ClusterError> {
        let scrape = Scrape::read(&self.scraped_processes)?;
        let counters = UsageCounters::read(self.cluster)?;
        let now_ms = get_unix_ms();
        let unix_ms = now_ms.next_multiple_of(INTERVAL_MS);
        std::thread::sleep(Duration::from_millis(unix_ms - now_ms + INTERVAL_MS / 5));
        self.boundaries.push(Boundary { next_phase_name: name.into(), unix_ms, counters, scrape });
        Ok(())
    }

    pub fn end_last_phase(&mut self) -> Result<(), ClusterError> {
        self.begin_phase("")
    }

    pub fn summarize_phases(
        &self,
        report: &Report,
        probe_report: &Report,
        neighbors: Option<(&Report, Operation)>,
    ) -> Vec<Phase> {
        let phases = self.boundaries.iter().zip(&self.boundaries[1..]).map(|(start, end)| {
            let (window, scrape) = (start.unix_ms..end.unix_ms, end.scrape.subtract(&start.scrape));
            Phase {
                name: start.next_phase_name.clone(),
                write: report.summarize(&window, Some(AFFECTED_GROUP), Operation::Write),
                read: report.summarize(&window, Some(AFFECTED_GROUP), Operation::Read),
                unaffected_write: report.summarize(
                    &window,
                    Some(UNAFFECTED_GROUP),
                    Operation::Write,
                ),
                neighbors: neighbors
                    .map(|(report, operation)| report.summarize(&window, None, operation)),
                probe: probe_report.summarize(&window, Some(ALL_GROUP), Operation::Write),
                scheduling_lag_p99_ms: report.get_scheduling_lag(&window).get_quantile_ms(0.99),
                usage: end.counters.compute_usage_since(&start.counters),
                ejection_count: scrape.get_value(EJECTION_SERIES) as u64,
                commits_per_replica_write: scrape.get_value("mirrorvol_storage_commits_total")
                    / scrape.get_value("mirrorvol_node_writes_total"),
                stages: scrape.summarize_stages(),
                window_unix_ms: window,
            }
        });
        phases.collect()
    }
}
