//! Formats a run's phases compactly.

use std::collections::BTreeSet;

use super::{Outcome, Phase};
use crate::usage::DeviceUsage;

const MIB: f64 = (1 << 20) as f64;

/// Keeps three significant digits, or fewer below 1.
fn format_number(value: f64) -> String {
    match value {
        _ if value.is_nan() => "-".to_owned(),
        ..9.995 => format!("{value:.2}"),
        ..99.95 => format!("{value:.1}"),
        _ => format!("{value:.0}"),
    }
}

/// Aligns the first column to the left, and the others to the right.
fn align_columns(rows: &[Vec<String>]) -> String {
    let get_width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let format_cell = |(column, cell): (usize, &String)| match (column, get_width(column)) {
        (0, width) => format!("{cell:<width$}"),
        (_, width) => format!(" {cell:>width$}"),
    };
    rows.iter()
        .map(|row| row.iter().enumerate().map(format_cell).collect::<String>() + "\n")
        .collect()
}

/// Returns each column's heading and value. A value that does not apply is NaN.
fn list_columns(phase: &Phase) -> Vec<(&'static str, f64)> {
    let Phase { write, usage, .. } = phase;
    let neighbors = phase.neighbors.as_ref();
    let get_cores = |role| usage.cores_by_role.get(role).copied().unwrap_or(f64::NAN);
    let get_device_rate =
        |get: fn(&DeviceUsage) -> f64| usage.device.as_ref().map_or(f64::NAN, get);
    // Only a series without requests has a quantile of 0.
    let get_latency = |latency_ms: f64| if latency_ms > 0.0 { latency_ms } else { f64::NAN };
    vec![
        ("p50", get_latency(write.p50_ms)),
        ("p99", get_latency(write.p99_ms)),
        ("small", get_latency(write.small_p99_ms)),
        ("max", get_latency(write.max_ms)),
        ("other", get_latency(phase.unaffected_write.p99_ms)),
        ("read", get_latency(phase.read.p99_ms)),
        ("probe", get_latency(phase.probe.p99_ms)),
        ("lag", phase.scheduling_lag_p99_ms),
        ("nb", get_latency(neighbors.map_or(0.0, |summary| summary.p99_ms))),
        ("nbMiB/s", neighbors.map_or(f64::NAN, |summary| summary.bytes_per_second / MIB)),
        ("node", get_cores("node")),
        ("gate", get_cores("gateway")),
        ("etcd", get_cores("etcd")),
        ("gen", get_cores("generator")),
        ("busy", usage.busy_cores),
        ("steal", usage.stolen_cores),
        ("commit", phase.commits_per_replica_write),
        ("r/s", get_device_rate(|device| device.reads_per_second)),
        ("w/s", get_device_rate(|device| device.writes_per_second)),
        ("wMiB/s", get_device_rate(|device| device.written_bytes_per_second / MIB)),
    ]
}

pub const SUMMARY_LEGEND: &str = "\
Milliseconds: p50, p99, the p99 up to 16 KiB and max of the affected volumes' writes. Then the p99
  of the other volumes' writes, of reads, of a replication probe on the same disk, and of the lag.
With --neighbors: their p99 and their throughput.
Cores: nodes, gateways, etcd, the generator; the whole machine's busy and stolen time.
Then the commits for each replica's write, the device's reads and writes, and the ejections.
First the writes' stages in ms: the mean, and the upper bound of the p99's bucket.";

fn format_phases(phases: &[Phase]) -> String {
    let values: Vec<_> = phases.iter().map(list_columns).collect();
    let mut rows = vec![vec![String::new()]];
    rows.extend(phases.iter().map(|phase| vec![phase.name.clone()]));
    for (column, (heading, _)) in values[0].iter().enumerate() {
        if values.iter().any(|row| !row[column].1.is_nan()) {
            rows[0].push((*heading).to_owned());
            for (row, values) in rows[1..].iter_mut().zip(&values) {
                row.push(format_number(values[column].1));
            }
        }
    }
    rows[0].push("eject".to_owned());
    for (row, phase) in rows[1..].iter_mut().zip(phases) {
        row.push(phase.ejection_count.to_string());
    }
    align_columns(&rows)
}

fn format_stages(phases: &[Phase]) -> String {
    let stages: BTreeSet<_> = phases.iter().flat_map(|phase| phase.stages.keys()).collect();
    if stages.is_empty() {
        return String::new();
    }
    let mut rows = vec![vec!["mean/p99".to_owned()]];
    rows[0].extend(stages.iter().map(|stage| stage.to_string()));
    for phase in phases {
        let values = stages.iter().map(|stage| phase.stages.get(*stage));
        let cells = values.map(|summary| {
            summary
                .map_or("-".to_owned(), |it| format!("{}/{}", format_number(it.mean_ms), it.p99_ms))
        });
        rows.push([phase.name.clone()].into_iter().chain(cells).collect());
    }
    align_columns(&rows)
}

pub fn format_summary(outcome: &Outcome) -> String {
    format!(
        "{}{}redundancy {} s, copied {:.0} of {:.0} MiB changed, wrong {}, failed {}, unequal {} of {}",
        format_stages(&outcome.phases),
        format_phases(&outcome.phases),
        format_number(outcome.redundancy_seconds.unwrap_or(f64::INFINITY)),
        outcome.copied_bytes as f64 / MIB,
        outcome.changed_bytes as f64 / MIB,
        outcome.report.wrong_answers.count,
        outcome.report.failures.count,
        outcome.image_differences.len(),
        outcome.affected_volume_count,
    )
}
