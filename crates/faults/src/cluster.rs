//! A local cluster whose links pass through proxies and whose nodes may have faulty disks.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    ops::Deref,
    path::Path,
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use mirrorvol_bench::local_cluster::{AUDIT_MISMATCH_METRIC, LocalCluster, Process, Topology};
use parking_lot::Mutex;
use rustix::process::Signal;
use toml::{Table, Value};

use crate::{disk::FaultyDisk, network::Network, options::Options};

/// Detects a stuck volume.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

/// Resyncs do not yield to the latency of a busy test machine. Small logs wrap within seconds.
/// Replicas move only when a fault asks for it, so that none moves
/// between the last status and the comparison of the images.
const SETTINGS: [&str; 4] = [
    "--set=node.latency_target=100ms",
    "--set=node.log_bytes=8MiB",
    "--set=node.memory_bytes=4MiB",
    "--set=controller.policy.rebalance_delay=1000h",
];

/// The index of the gateway whose `io_timeout` is 1 s.
pub const SHORT_TIMEOUT_GATEWAY: usize = 1;

pub struct Cluster {
    // Dropped first: the processes must exit before their disks are unmounted.
    local: LocalCluster,
    pub network: Network,
    disks: BTreeMap<String, FaultyDisk>,
    /// Until this is set, every bitmap audit counter must be zero.
    pub has_damaged_files: AtomicBool,
    pub audit_check_count: AtomicU64,
    /// The nodes and etcd members that were started since the last recovery.
    pub restarted_servers: Mutex<BTreeSet<String>>,
}

impl Deref for Cluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.local
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.disks.values().for_each(|disk| disk.set_fault(None));
    }
}

impl Cluster {
    pub fn start(options: &Options, directory: &Path, topology: Topology) -> Result<Self> {
        let format = options.cluster_format.map(|format| format!("--cluster-format={format}"));
        let arguments = Vec::from_iter(SETTINGS.into_iter().chain(format.as_deref()));
        let local = LocalCluster::start(&options.binary, directory, topology, &arguments)?;
        local.control_processes("stop", &["gateway", "controller", "node"])?;
        let mut cluster = Self {
            network: Network::new(local.get_processes())?,
            local,
            disks: BTreeMap::new(),
            has_damaged_files: false.into(),
            audit_check_count: 0.into(),
            restarted_servers: Mutex::default(),
        };
        cluster.rewrite_configs()?;
        for node in cluster.local.select_processes("node").into_iter().filter(|_| !options.no_fuse)
        {
            let disk = FaultyDisk::mount(node.get_data_dir());
            let disk = disk.context("cannot mount a FUSE file system: use --no-fuse")?;
            cluster.disks.insert(node.name.clone(), disk);
        }
        cluster.run_local_command("up", &[""; 0])?;
        Ok(cluster)
    }

    /// Inserts the proxies. Links between etcd members, and from the CLI, stay direct.
    fn rewrite_configs(&self) -> Result<()> {
        let mut etcd_endpoints = Vec::new();
        let add_proxy = |process: &Process| {
            let address = process.address.context("cluster.json lacks an address")?;
            anyhow::Ok(self.network.add_proxy(&process.name, address)?)
        };
        for member in self.select_processes("etcd") {
            etcd_endpoints.push(format!("https://{}", add_proxy(member)?));
        }
        for process in self.get_processes() {
            let Some(path) = &process.config_file else { continue };
            let mut config: Table = fs::read_to_string(path)?.parse()?;
            config.insert("etcd_endpoints".into(), etcd_endpoints.clone().into());
            if process.role != "node" {
                // The volumes are small, and their copies must outlast some faults.
                config.insert("clone_copy_bytes_per_second".into(), (256 << 10).into());
            }
            if process.role == "node" {
                let address = Value::from(add_proxy(process)?.to_string());
                config.insert("advertised_address".into(), address);
                // On FUSE io_uring blocks the submitting thread, so a hung disk would also silence its node.
                if process.name.ends_with('1') {
                    config.insert("disk_backend".into(), "thread-pool".into());
                }
            }
            // Few faults outlast the default, so no request would fail with EIO.
            if process.name == format!("gateway-{SHORT_TIMEOUT_GATEWAY}") {
                config.insert("io_timeout".into(), "1s".into());
            }
            fs::write(path, config.to_string())?;
        }
        Ok(())
    }

    pub fn get_disk(&self, node: &Process) -> Option<&FaultyDisk> {
        self.disks.get(&node.name)
    }

    /// Call this before a node exits, which resets its counter.
    pub fn check_audit_counters(&self, processes: &[&Process]) -> Result<()> {
        for node in processes.iter().filter(|process| process.role == "node") {
            let mismatch_count = node.read_metric(AUDIT_MISMATCH_METRIC)?;
            if !self.has_damaged_files.load(Ordering::SeqCst) {
                ensure!(
                    mismatch_count == 0,
                    "{} has {AUDIT_MISMATCH_METRIC} {mismatch_count}",
                    node.name
                );
                self.audit_check_count.fetch_add(1, Ordering::Relaxed);
            }
        }
        Ok(())
    }

    /// Fails if a process had exited by itself.
    pub fn send_signal(&self, processes: &[&Process], signal: Signal) -> Result<()> {
        processes.iter().try_for_each(|process| {
            process.send_signal(signal).with_context(|| format!("{} is not running", process.name))
        })
    }

    pub fn kill_processes(&self, processes: &[&Process]) -> Result<()> {
        self.check_audit_counters(processes)?;
        self.send_signal(processes, Signal::KILL)?;
        self.apply_action("kill", processes)
    }

    pub fn stop_processes(&self, processes: &[&Process]) -> Result<()> {
        self.check_audit_counters(processes)?;
        self.send_signal(processes, Signal::CONT)?;
        self.apply_action("stop", processes)
    }

    pub fn start_processes(&self, processes: &[&Process]) -> Result<()> {
        let servers = processes.iter().filter(|it| it.role == "node" || it.role == "etcd");
        self.restarted_servers.lock().extend(servers.map(|process| process.name.clone()));
        self.apply_action("start", processes)
    }

    pub fn apply_action(&self, action: &str, processes: &[&Process]) -> Result<()> {
        Ok(self.run_local_command(action, &get_names(processes))?)
    }
}

/// Removes the traces of a killed daemon that a reboot of its machine removes.
pub fn simulate_reboot(process: &Process) -> Result<()> {
    let Some(config_file) = &process.config_file else { return Ok(()) };
    if let Some(socket) = &process.nbd_socket {
        fs::remove_file(socket)?;
        // The first has the attachments' sockets and the newest acked positions. The gateways share
        // the second.
        let directories =
            [socket.with_extension("sock.d"), socket.with_file_name("mirrorvol-bindings")];
        directories.iter().filter(|path| path.exists()).try_for_each(fs::remove_dir_all)?;
    }
    // A daemon recognizes its predecessor by the boot id and the inode of this directory. A new
    // inode has the effect of a new boot id: the predecessor's registration must expire first.
    let config: Table = fs::read_to_string(config_file)?.parse()?;
    let directory = config.get("credentials_dir").and_then(Value::as_str);
    let directory = Path::new(directory.context("the configuration lacks credentials_dir")?);
    let replacement = directory.with_extension("new");
    fs::create_dir(&replacement)?;
    fs::set_permissions(&replacement, fs::metadata(directory)?.permissions())?;
    for entry in fs::read_dir(directory)?.collect::<Result<Vec<_>, _>>()? {
        fs::rename(entry.path(), replacement.join(entry.file_name()))?;
    }
    Ok(fs::rename(replacement, directory)?)
}

pub fn get_names<'a>(processes: &[&'a Process]) -> Vec<&'a str> {
    processes.iter().map(|process| process.name.as_str()).collect()
}
