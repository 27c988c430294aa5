//! What the machine and a local cluster's processes consumed between two moments.

use std::{collections::BTreeMap, fs, os::unix::fs::MetadataExt, path::Path, time::Instant};

use rustix::fs::{major, minor};
use serde::Serialize;

use crate::local_cluster::{ClusterError, LocalCluster, describe_file_error};

const GENERATOR_ROLE: &str = "generator";
/// The unit of a block device's statistics, whatever its sector size.
const SECTOR_BYTES: f64 = 512.0;

pub struct UsageCounters {
    time: Instant,
    /// The columns of the line `cpu` in /proc/stat.
    machine_ticks: Vec<u64>,
    context_switch_count: u64,
    /// The columns of the block device's `stat` file. Empty on tmpfs.
    device_counters: Vec<u64>,
    /// By role and process id.
    process_ticks: BTreeMap<(String, i32), u64>,
}

/// Means over a period. Only `cores_by_role` is limited to the cluster and the generator.
#[derive(Debug, Serialize)]
pub struct Usage {
    pub busy_cores: f64,
    /// The time for which the hypervisor withheld runnable virtual CPUs.
    pub stolen_cores: f64,
    /// Omits a process that ended during the period.
    pub cores_by_role: BTreeMap<String, f64>,
    pub context_switches_per_second: f64,
    /// `None` if the cluster's directory is on no block device.
    pub device: Option<DeviceUsage>,
}

#[derive(Debug, Serialize)]
pub struct DeviceUsage {
    pub reads_per_second: f64,
    pub read_bytes_per_second: f64,
    pub writes_per_second: f64,
    pub written_bytes_per_second: f64,
    pub flushes_per_second: f64,
}

fn parse_numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().filter_map(|word| word.parse().ok()).collect()
}

/// Returns the user and system time of all threads, or `None` if the process has ended.
fn read_process_ticks(pid: i32) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // These are fields 14 and 15. Field 2, the command in parentheses, may contain spaces.
    let fields = status.rsplit(')').next()?.split_whitespace();
    fields.skip(11).take(2).map(|field| field.parse::<u64>().ok()).sum()
}

fn read_device_counters(directory: &Path) -> Result<Vec<u64>, ClusterError> {
    let device = fs::metadata(directory).map_err(describe_file_error(directory))?.dev();
    let path = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
    Ok(parse_numbers(&fs::read_to_string(path).unwrap_or_default()))
}

impl UsageCounters {
    pub fn read(cluster: &LocalCluster) -> Result<Self, ClusterError> {
        let (time, path) = (Instant::now(), Path::new("/proc/stat"));
        let machine = fs::read_to_string(path).map_err(describe_file_error(path))?;
        let parse_line = |prefix| {
            parse_numbers(machine.lines().find_map(|line| line.strip_prefix(prefix)).unwrap_or(""))
        };
        let device_counters = read_device_counters(cluster.get_directory())?;
        let mut processes = vec![(GENERATOR_ROLE.to_owned(), std::process::id() as i32)];
        for process in cluster.get_processes() {
            processes.push((process.role.clone(), process.read_pid()?.as_raw_pid()));
        }
        Ok(Self {
            time,
            machine_ticks: parse_line("cpu "),
            context_switch_count: parse_line("ctxt ").iter().sum(),
            device_counters,
            process_ticks: (processes.into_iter())
                .filter_map(|(role, pid)| Some(((role, pid), read_process_ticks(pid)?)))
                .collect(),
        })
    }

    pub fn compute_usage_since(&self, start: &Self) -> Usage {
        let seconds = (self.time - start.time).as_secs_f64();
        let compute_rate = |start: Option<&u64>, end: Option<&u64>| {
            end.unwrap_or(&0).saturating_sub(*start.unwrap_or(&0)) as f64 / seconds
        };
        let ticks_per_second = rustix::param::clock_ticks_per_second() as f64;
        let compute_cores = |column: usize| {
            compute_rate(start.machine_ticks.get(column), self.machine_ticks.get(column))
                / ticks_per_second
        };
        let compute_device_rate = |column: usize| {
            compute_rate(start.device_counters.get(column), self.device_counters.get(column))
        };
        let mut cores_by_role = BTreeMap::new();
        for (key, ticks) in &self.process_ticks {
            *cores_by_role.entry(key.0.clone()).or_default() +=
                compute_rate(start.process_ticks.get(key), Some(ticks)) / ticks_per_second;
        }
        Usage {
            // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
            busy_cores: [0, 1, 2, 5, 6].map(compute_cores).iter().sum(),
            stolen_cores: compute_cores(7),
            cores_by_role,
            context_switches_per_second: compute_rate(
                Some(&start.context_switch_count),
                Some(&self.context_switch_count),
            ),
            // The kernel's Documentation/block/stat.rst lists the columns.
            device: (!self.device_counters.is_empty()).then(|| DeviceUsage {
                reads_per_second: compute_device_rate(0),
                read_bytes_per_second: compute_device_rate(2) * SECTOR_BYTES,
                writes_per_second: compute_device_rate(4),
                written_bytes_per_second: compute_device_rate(6) * SECTOR_BYTES,
                flushes_per_second: compute_device_rate(15),
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn restarted_process_counts_from_zero() {
        let second_ticks = rustix::param::clock_ticks_per_second();
        let create_counters = |time, stolen_ticks, processes: [(i32, u64); 2]| UsageCounters {
            time,
            machine_ticks: vec![0, 0, 0, 0, 0, 0, 0, stolen_ticks],
            context_switch_count: 0,
            device_counters: Vec::new(),
            process_ticks: processes
                .map(|(pid, seconds)| (("node".to_owned(), pid), seconds * second_ticks))
                .into(),
        };
        let start = create_counters(Instant::now(), 0, [(1, 10), (2, 50)]);
        let end_time = start.time + Duration::from_secs(2);
        let usage =
            create_counters(end_time, second_ticks, [(1, 12), (3, 1)]).compute_usage_since(&start);
        assert_eq!((usage.cores_by_role["node"], usage.stolen_cores), (1.5, 0.5));
        assert!(usage.device.is_none());
    }
}
