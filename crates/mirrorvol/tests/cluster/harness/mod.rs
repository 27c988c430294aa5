//! Starts a local cluster for one test, and removes it afterwards.
//!
//! Methods panic on failure, and a failing test prints the end of every log. A "selector" is a
//! process name, a rack or a role. Every node's bitmap audit counter is checked before the node
//! stops and when the test ends.

pub mod data_directory;
mod disk;
pub mod etcd;
mod guest;
pub mod links;
mod load;
pub mod rollback;
pub mod scenario;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    ops::Deref,
    path::{Path, PathBuf},
    process::Command,
    sync::{Arc, Condvar, Mutex},
    thread,
    time::{Duration, Instant},
};

pub use mirrorvol_api::{ReplicaState, ReplicaStatus, VolumeState, VolumeStatus};
pub use mirrorvol_bench::local_cluster::Topology;
use mirrorvol_bench::{
    local_cluster::{AUDIT_MISMATCH_METRIC, LocalCluster, compare_images},
    verifier::Verifier,
};
use rustix::process::Signal;
use tempfile::TempDir;

pub use self::{disk::Disk, guest::Guest};

pub const BINARY: &str = env!("CARGO_BIN_EXE_mirrorvol");
pub const MIB: u64 = 1 << 20;
pub const BLOCK_BYTES: u64 = 4096;
/// The nodes of the default topology.
pub const NODES: [&str; 3] = ["node-0-0", "node-1-0", "node-2-0"];
/// Detects a hang. It is not a performance requirement.
pub const TIMEOUT: Duration = Duration::from_secs(90);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LOG_TAIL_LINE_COUNT: usize = 25;
/// If this environment variable is set, a failing test keeps its cluster's logs and data.
const KEEP_FAILED_VARIABLE: &str = "MIRRORVOL_KEEP_FAILED";

/// Polls `probe` until it returns `Ok`. The last `Err` explains a timeout.
#[track_caller]
pub fn wait_until<T, E: std::fmt::Debug>(
    condition: &str,
    mut probe: impl FnMut() -> Result<T, E>,
) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match probe() {
            Ok(value) => return value,
            Err(last) => {
                assert!(Instant::now() < deadline, "timed out until {condition}: {last:#?}")
            }
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// Runs a program that must succeed, and returns its standard output.
#[track_caller]
pub fn run_program(program: &str, arguments: &[&str]) -> String {
    let output = Command::new(program).args(arguments).output();
    let output =
        output.unwrap_or_else(|error| panic!("cannot run {program}: {error}; run scripts/setup"));
    let (stdout, stderr) =
        (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{program} {arguments:?} failed: {stdout}{stderr}");
    stdout.into_owned()
}

#[track_caller]
pub fn get_replica<'a>(status: &'a VolumeStatus, node: &str) -> &'a ReplicaStatus {
    let replica = status.replicas.iter().find(|replica| replica.node.as_str() == node);
    replica.unwrap_or_else(|| panic!("{node} has no replica: {status:#?}"))
}

static RUNNING_CLUSTER_COUNT: Mutex<usize> = Mutex::new(0);
static CLUSTER_STOPPED: Condvar = Condvar::new();

/// Limits how many clusters run at once. A test holds one at most.
pub struct ClusterPermit(());

impl ClusterPermit {
    pub fn acquire() -> Self {
        let limit = (thread::available_parallelism().unwrap().get() / 4).max(2);
        *CLUSTER_STOPPED
            .wait_while(RUNNING_CLUSTER_COUNT.lock().unwrap(), |count| *count >= limit)
            .unwrap() += 1;
        Self(())
    }
}

impl Drop for ClusterPermit {
    fn drop(&mut self) {
        *RUNNING_CLUSTER_COUNT.lock().unwrap() -= 1;
        CLUSTER_STOPPED.notify_one();
    }
}

/// Dereferences to [`LocalCluster`], whose methods return errors instead of panicking.
pub struct TestCluster {
    cluster: LocalCluster,
    /// Each volume's history, shared by all its connections.
    verifiers: parking_lot::Mutex<BTreeMap<String, Arc<parking_lot::Mutex<Verifier>>>>,
    paused_processes: parking_lot::Mutex<BTreeSet<String>>,
    /// Set this in a test that damages a node's files, to permit bitmap audit mismatches.
    pub has_damaged_files: bool,
    directory: TempDir,
    _permit: ClusterPermit,
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl TestCluster {
    pub fn start(topology: Topology) -> Self {
        Self::start_with_options(topology, &[])
    }

    /// `options` are passed to `local up`.
    pub fn start_with_options(topology: Topology, options: &[&str]) -> Self {
        let permit = ClusterPermit::acquire();
        let directory = TempDir::with_prefix("mirrorvol-").unwrap();
        // A gateway has several shards on a production machine, however few cores this one has.
        let settings = ["node.log_bytes=16MiB", "gateway.shard_count=3"];
        let options = [settings.map(|setting| ["--set", setting]).as_flattened(), options].concat();
        let cluster = LocalCluster::start(
            Path::new(BINARY),
            &directory.path().join("cluster"),
            topology,
            &options,
        );
        Self {
            cluster: cluster.unwrap_or_else(|error| panic!("{error}")),
            verifiers: Default::default(),
            paused_processes: Default::default(),
            has_damaged_files: false,
            directory,
            _permit: permit,
        }
    }

    /// Returns a path for a scratch file, which is removed with the cluster.
    pub fn get_scratch_path(&self, name: &str) -> String {
        self.directory.path().join(name).to_str().unwrap().to_owned()
    }

    /// Runs a `mirrorvol` command that must succeed, and returns its standard output.
    #[track_caller]
    pub fn run(&self, arguments: &[&str]) -> String {
        self.run_command(arguments).unwrap_or_else(|error| panic!("{error}"))
    }

    /// Runs a `mirrorvol` command that must fail without a panic, and returns its standard error.
    #[track_caller]
    pub fn run_failing(&self, arguments: &[&str]) -> String {
        let output = self.build_command(arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr).into_owned();
        assert!(
            matches!(output.status.code(), Some(1 | 2)),
            "{arguments:?} ended with {}: {stderr}",
            output.status
        );
        stderr
    }

    #[track_caller]
    pub fn create_volume(&self, name: &str, size_bytes: u64) {
        self.create_volumes(&[name], size_bytes).unwrap();
    }

    #[track_caller]
    pub fn start_processes(&self, selectors: &[&str]) {
        self.control_processes("start", selectors).unwrap();
    }

    /// Sends SIGTERM and waits.
    #[track_caller]
    pub fn stop(&self, selectors: &[&str]) {
        self.check_audit_counters(selectors);
        self.control_processes("stop", selectors).unwrap();
    }

    /// Sends SIGKILL and waits.
    #[track_caller]
    pub fn kill(&self, selectors: &[&str]) {
        self.check_audit_counters(selectors);
        self.control_processes("kill", selectors).unwrap();
        self.mark_paused(selectors, false);
    }

    /// Sends SIGSTOP.
    pub fn pause(&self, selectors: &[&str]) {
        self.check_audit_counters(selectors);
        for process in self.mark_paused(selectors, true) {
            process.send_signal(Signal::STOP).unwrap();
            // The other threads run until one of them has been scheduled to take the signal.
            let path = format!("/proc/{}/task", process.read_pid().unwrap().as_raw_nonzero());
            wait_until("every thread has stopped", || {
                let states = fs::read_dir(&path).unwrap().filter_map(|task| {
                    let stat = fs::read_to_string(task.ok()?.path().join("stat")).ok()?;
                    stat.rsplit_once(") ")?.1.chars().next()
                });
                let states: String = states.collect();
                if states.contains(['R', 'S']) { Err(states) } else { Ok(()) }
            });
        }
    }

    pub fn resume(&self, selectors: &[&str]) {
        self.mark_paused(selectors, false)
            .for_each(|process| process.send_signal(Signal::CONT).unwrap());
    }

    /// Kills every process, and starts all but the nodes.
    #[track_caller]
    pub fn crash_cluster(&self) {
        self.kill(&["gateway", "controller", "node", "etcd"]);
        // Only the replicas and etcd then show what was acknowledged.
        self.clear_saved_acked_positions();
        self.start_processes(&["etcd", "controller", "gateway"]);
    }

    /// Changes the configuration files of the selected processes, for their next start.
    pub fn edit_config(&self, selector: &str, edit: impl Fn(&mut toml::Table)) {
        for process in self.select_processes(selector) {
            let path = self.get_directory().join(format!("config/{}.toml", process.name));
            let mut config = fs::read_to_string(&path).unwrap().parse().unwrap();
            edit(&mut config);
            fs::write(&path, config.to_string()).unwrap();
        }
    }

    #[track_caller]
    pub fn read_metric(&self, process: &str, metric: &str) -> u64 {
        self.get_process(process).read_metric(metric).unwrap()
    }

    #[track_caller]
    pub fn wait_for_metric(&self, process: &str, metric: &str, minimum: u64) {
        wait_until(&format!("{metric} of {process} reaches {minimum}"), || {
            match self.get_process(process).read_metric(metric) {
                Ok(value) if value >= minimum => Ok(()),
                other => Err(other),
            }
        });
    }

    /// Returns the logs of all processes, concatenated.
    pub fn read_logs(&self) -> String {
        let logs = self.get_processes().iter().map(|process| fs::read(&process.log_file).unwrap());
        logs.map(|log| String::from_utf8_lossy(&log).into_owned()).collect()
    }

    #[track_caller]
    pub fn get_status(&self, volume: &str) -> VolumeStatus {
        self.query_json(&["volume", "status", volume]).unwrap()
    }

    pub fn get_image_path(&self, volume: &str, node: &str) -> PathBuf {
        get_replica(&self.get_status(volume), node).image_path.as_ref().unwrap().into()
    }

    #[track_caller]
    pub fn wait_for_status(
        &self,
        volume: &str,
        condition: &str,
        predicate: impl Fn(&VolumeStatus) -> bool,
    ) -> VolumeStatus {
        wait_until(&format!("{volume} {condition}"), || {
            match self.query_json(&["volume", "status", volume]) {
                Ok(status) if predicate(&status) => Ok(status),
                other => Err(Box::new(other)),
            }
        })
    }

    #[track_caller]
    pub fn wait_for_state(&self, volume: &str, state: VolumeState) -> VolumeStatus {
        self.wait_for_status(volume, &format!("is {state:?}"), |status| status.state == state)
    }

    #[track_caller]
    pub fn wait_for_replica_state(
        &self,
        volume: &str,
        node: &str,
        state: ReplicaState,
    ) -> VolumeStatus {
        self.wait_for_status(volume, &format!("is {state:?} on {node}"), |status| {
            status
                .replicas
                .iter()
                .any(|replica| replica.node.as_str() == node && replica.state == state)
        })
    }

    /// Waits until `volumes` are healthy, compares their images, and leaves every node stopped.
    #[track_caller]
    pub fn assert_images_converge(&self, volumes: &[&str]) {
        let is_converged = |status: &VolumeStatus| {
            status.state == VolumeState::Healthy
                && status.replicas.iter().all(|replica| replica.state == ReplicaState::InSync)
        };
        let mut statuses = Vec::new();
        for volume in volumes {
            statuses.push(self.wait_for_status(volume, "has only in-sync replicas", is_converged));
        }
        self.stop(&["node"]);
        for status in &statuses {
            compare_images(status).unwrap();
        }
    }

    fn mark_paused(
        &self,
        selectors: &[&str],
        is_paused: bool,
    ) -> std::vec::IntoIter<&mirrorvol_bench::local_cluster::Process> {
        let processes: Vec<_> =
            selectors.iter().flat_map(|selector| self.select_processes(selector)).collect();
        let mut paused = self.paused_processes.lock();
        for process in &processes {
            match is_paused {
                true => paused.insert(process.name.clone()),
                false => paused.remove(&process.name),
            };
        }
        processes.into_iter()
    }

    #[track_caller]
    fn check_audit_counters(&self, selectors: &[&str]) {
        use mirrorvol_bench::local_cluster::ClusterError;

        for process in selectors.iter().flat_map(|selector| self.select_processes(selector)) {
            if process.role != "node"
                || self.has_damaged_files
                || self.paused_processes.lock().contains(&process.name)
            {
                continue;
            }
            match process.read_metric(AUDIT_MISMATCH_METRIC) {
                // The node is down, and was checked before it stopped.
                Err(ClusterError::Scrape { .. }) => {}
                count => {
                    assert_eq!(count.unwrap(), 0, "{AUDIT_MISMATCH_METRIC} of {}", process.name)
                }
            }
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let logs = self.cluster.get_processes().iter().map(|process| {
            (
                &process.name,
                String::from_utf8_lossy(&fs::read(&process.log_file).unwrap_or_default())
                    .into_owned(),
            )
        });
        if thread::panicking() {
            eprintln!("--- the cluster in {:?}", self.cluster.get_directory());
            for (name, log) in logs {
                let lines: Vec<_> = log.lines().collect();
                eprintln!(
                    "--- {name}\n{}",
                    lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
                );
            }
            self.directory.disable_cleanup(std::env::var_os(KEEP_FAILED_VARIABLE).is_some());
            return;
        }
        for (name, log) in logs {
            assert!(!log.contains("panicked at"), "{name} panicked:\n{log}");
        }
        self.check_audit_counters(&["node"]);
    }
}
