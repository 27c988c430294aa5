//! Measures the latency that guests see while one node is slow or one rack fails.

use std::{
    fs,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use mirrorvol_api::{VolumeState, VolumeStatus};
use mirrorvol_bench::{
    load::{LoadConfig, LoadRun, Pattern, Target},
    local_cluster::{LocalCluster, Topology},
    report::{Operation, get_unix_ms},
    verifier::InitialContent,
};
use rustix::process::Signal;
use serde::Serialize;

use crate::{cluster::RECOVERY_TIMEOUT, disk::FaultyDisk, network::Network, wait_until};

const GATEWAY: &str = "gateway-0";
const NODE: &str = "node-0-0";
const RACK: &str = "rack-0";
const VOLUME_BYTES: u64 = 64 << 20;
const WARM_UP_TIME: Duration = Duration::from_secs(2);
/// The percentiles exclude this long after the start of the fault.
const DETECTION_TIME_MS: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Impairment {
    None,
    /// Each disk operation of one node takes --delay longer
    SlowDisk,
    /// Each message to one node takes --delay longer
    SlowLink,
    /// One node is stopped for --delay, runs for four times as long, and so on
    SlowCpu,
    /// One rack is stopped once, for --delay
    PausedRack,
    KilledRack,
}

#[derive(clap::Parser)]
pub struct LatencyOptions {
    impairment: Impairment,
    /// The mirrorvol executable
    #[arg(long)]
    binary: PathBuf,
    /// A new directory for the cluster, on the disk to measure
    #[arg(long)]
    directory: PathBuf,
    #[arg(long, default_value = "60ms", value_parser = humantime::parse_duration)]
    delay: Duration,
    /// For how long to measure, from the start of the impairment
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// 4 KiB requests per second over all volumes, in an open loop; 0 saturates the cluster
    #[arg(long, default_value_t = 2000.0)]
    rate: f64,
    #[arg(long, default_value_t = 0.3)]
    read_share: f64,
    #[arg(long, default_value_t = 8)]
    volume_count: u16,
    /// Acknowledge each write on two of three replicas
    #[arg(long)]
    majority: bool,
}

#[derive(Serialize)]
pub struct LatencyReport {
    impairment: Impairment,
    delay_ms: u128,
    requests_per_second: u64,
    write_p99_ms: f64,
    read_p99_ms: f64,
    longest_write_ms: f64,
    longest_read_ms: f64,
    ejection_count: u64,
    resync_count: u64,
    /// From the end of the impairment until every ejected replica is a member again.
    rejoin_ms: u128,
}

struct Measurement {
    // Dropped first: the node must exit before its disk is unmounted.
    cluster: LocalCluster,
    network: Network,
    disk: Option<FaultyDisk>,
    options: LatencyOptions,
}

pub fn measure_latency(options: LatencyOptions) -> Result<LatencyReport> {
    ensure!(!options.directory.exists(), "--directory {:?} exists", options.directory);
    let measurement = Measurement::start(options)?;
    let load = measurement.start_load()?;
    thread::sleep(WARM_UP_TIME);
    let start_ms = get_unix_ms();
    let end_ms = start_ms + measurement.options.duration.as_millis() as u64;
    measurement.apply_impairment()?;
    let rejoin_ms = measurement.measure_rejoin()?.as_millis();
    thread::sleep(Duration::from_millis(end_ms.saturating_sub(get_unix_ms())));
    let report = load.stop()?;
    report.check_success()?;
    measurement.wait_until_healthy()?;

    let summarize_from = |start_ms| {
        [Operation::Write, Operation::Read]
            .map(|kind| report.summarize(&(start_ms..end_ms), None, kind))
    };
    let ([writes, reads], [late_writes, late_reads]) =
        (summarize_from(start_ms), summarize_from(start_ms + DETECTION_TIME_MS));
    let [ejection_count, resync_count] =
        measurement.read_counters(["replica_ejected", "resync_started"])?;
    Ok(LatencyReport {
        impairment: measurement.options.impairment,
        delay_ms: measurement.options.delay.as_millis(),
        requests_per_second: (writes.requests_per_second + reads.requests_per_second) as u64,
        write_p99_ms: late_writes.p99_ms,
        read_p99_ms: late_reads.p99_ms,
        longest_write_ms: writes.max_ms,
        longest_read_ms: reads.max_ms,
        ejection_count,
        resync_count,
        rejoin_ms,
    })
}

impl Measurement {
    /// Only the impaired node gets a proxy or a FUSE disk, since those add latency of their own.
    fn start(options: LatencyOptions) -> Result<Self> {
        let topology = Topology { racks: 3, nodes_per_rack: 2, gateways: 1, etcd_members: 3 };
        let cluster = LocalCluster::start(&options.binary, &options.directory, topology, &[])?;
        let (network, node) = (Network::new(cluster.get_processes())?, cluster.get_process(NODE));
        cluster.control_processes("stop", &[NODE])?;
        let path = node.config_file.as_ref().context("cluster.json lacks config_file")?;
        let mut config: toml::Table = fs::read_to_string(path)?.parse()?;
        let mut disk = None;
        if options.impairment == Impairment::SlowDisk {
            config.insert("disk_backend".into(), "thread-pool".into());
            disk = Some(FaultyDisk::mount(node.get_data_dir())?);
        } else if options.impairment == Impairment::SlowLink {
            let address =
                network.add_proxy(NODE, node.address.context("the node has no address")?)?;
            config.insert("advertised_address".into(), address.to_string().into());
        }
        fs::write(path, config.to_string())?;
        cluster.run_local_command("up", &[""; 0])?;
        Ok(Self { cluster, network, disk, options })
    }

    fn start_load(&self) -> Result<LoadRun> {
        let LatencyOptions { rate, read_share, volume_count, .. } = self.options;
        let names: Vec<_> = (0..volume_count).map(|index| format!("volume-{index}")).collect();
        self.cluster.create_volumes(&names, VOLUME_BYTES)?;
        for name in names.iter().filter(|_| self.options.majority) {
            self.cluster.run_command(&["volume", "quorum", name, "majority"])?;
        }
        let targets: Vec<_> = (names.iter())
            .map(|name| Target { uri: self.cluster.get_uri(GATEWAY, name), group: "all".into() })
            .collect();
        let config = LoadConfig {
            rate: (rate > 0.0).then_some(rate),
            depth: if rate > 0.0 { 1024 } else { 32 },
            volume_skew: 0.9,
            pattern: Pattern { read_share, block_skew: 0.9, ..Pattern::default() },
            initial_content: InitialContent::Zeros,
            thread_count: 2,
            ..LoadConfig::default()
        };
        Ok(LoadRun::start(&targets, &config)?)
    }

    fn apply_impairment(&self) -> Result<()> {
        let LatencyOptions { delay, duration, .. } = self.options;
        match self.options.impairment {
            Impairment::None => thread::sleep(duration),
            Impairment::SlowDisk | Impairment::SlowLink => {
                self.set_delay(delay);
                thread::sleep(duration);
                self.set_delay(Duration::ZERO);
            }
            Impairment::SlowCpu => {
                let start = Instant::now();
                while start.elapsed() < duration {
                    self.pause_nodes(NODE, delay)?;
                    thread::sleep(4 * delay);
                }
            }
            Impairment::PausedRack => self.pause_nodes(RACK, delay)?,
            Impairment::KilledRack => {
                self.send_signal(RACK, Signal::KILL)?;
                thread::sleep(duration);
                self.cluster.control_processes("start", &[RACK])?;
            }
        }
        Ok(())
    }

    fn set_delay(&self, delay: Duration) {
        self.disk.iter().for_each(|disk| disk.set_delay(delay));
        self.network.set_delay(NODE, delay);
    }

    fn pause_nodes(&self, selector: &str, duration: Duration) -> Result<()> {
        self.send_signal(selector, Signal::STOP)?;
        thread::sleep(duration);
        self.send_signal(selector, Signal::CONT)
    }

    fn send_signal(&self, selector: &str, signal: Signal) -> Result<()> {
        let nodes = self.cluster.select_processes(selector);
        Ok(nodes.iter().try_for_each(|node| node.send_signal(signal))?)
    }

    /// Returns the gateway's counter with each of the label `values`, from one scrape.
    fn read_counters<const COUNT: usize>(&self, values: [&str; COUNT]) -> Result<[u64; COUNT]> {
        let text = self.cluster.get_process(GATEWAY).scrape_metrics()?;
        Ok(values.map(|value| {
            let label = format!("=\"{value}\"}} ");
            text.lines().filter_map(|line| line.split_once(&label)?.1.parse::<u64>().ok()).sum()
        }))
    }

    /// Polls the gateway's counters, because a status query takes longer than a replay.
    fn measure_rejoin(&self) -> Result<Duration> {
        let start = Instant::now();
        loop {
            let counts = self.read_counters([
                "replica_ejected",
                "resync_finished",
                "replay_finished",
                "member_removed",
                "member_added",
            ])?;
            let [ejected, resynced, replayed, removed, added] = counts;
            if ejected <= resynced + replayed && removed <= added {
                return Ok(start.elapsed());
            }
            ensure!(start.elapsed() < RECOVERY_TIMEOUT, "ejections and rejoins differ: {counts:?}");
            thread::sleep(Duration::from_millis(2).max(start.elapsed() / 50));
        }
    }

    fn wait_until_healthy(&self) -> Result<()> {
        wait_until("every volume is healthy", RECOVERY_TIMEOUT, || {
            let volumes: Vec<VolumeStatus> = self.cluster.query_json(&["volume", "list"])?;
            let unhealthy = volumes.iter().find(|volume| volume.state != VolumeState::Healthy);
            ensure!(unhealthy.is_none(), "{unhealthy:?}");
            Ok(())
        })
    }
}
