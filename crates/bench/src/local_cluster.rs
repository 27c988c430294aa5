//! Drives a disposable local cluster as an operator would: through commands, signals and metrics.

use std::{
    ffi::OsStr,
    fs, io,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Duration,
};

use mirrorvol_api::VolumeStatus;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{client::NbdUri, images::find_first_difference};

pub const RESYNC_BYTES_METRIC: &str = "mirrorvol_resync_received_bytes_total";
pub const AUDIT_MISMATCH_METRIC: &str = "mirrorvol_bitmap_audit_mismatch_total";
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Topology {
    pub racks: usize,
    pub nodes_per_rack: usize,
    pub gateways: usize,
    pub etcd_members: usize,
}

/// The smallest cluster. Every volume has a replica on each of `node-0-0`, `node-1-0`, `node-2-0`.
impl Default for Topology {
    fn default() -> Self {
        Self { racks: 3, nodes_per_rack: 1, gateways: 1, etcd_members: 1 }
    }
}

/// An entry of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Process {
    pub name: String,
    pub role: String,
    pub rack: Option<String>,
    pub pid_file: PathBuf,
    pub log_file: PathBuf,
    pub config_file: Option<PathBuf>,
    pub address: Option<std::net::SocketAddr>,
    pub data_dir: Option<PathBuf>,
    pub nbd_socket: Option<PathBuf>,
    pub metrics_url: Option<String>,
    pub url: Option<String>,
}

#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error("`mirrorvol {arguments}` failed: {stderr}")]
    Command { arguments: String, stderr: String },
    #[error("cannot access {}: {error}", path.display())]
    File { path: PathBuf, error: io::Error },
    #[error("the cluster's JSON is invalid: {0}")]
    Json(#[from] serde_json::Error),
    #[error("cannot scrape the metrics of {process}: {error}")]
    Scrape { process: String, error: ureq::Error },
    #[error("{process} exports no metric {metric}")]
    MissingMetric { process: String, metric: String },
    #[error("the images {} and {} differ at offset {offset_bytes}", paths[0].display(), paths[1].display())]
    ImagesDiffer { paths: [PathBuf; 2], offset_bytes: u64 },
}

pub fn describe_file_error(path: &Path) -> impl FnOnce(io::Error) -> ClusterError {
    move |error| ClusterError::File { path: path.to_owned(), error }
}

/// Dropping it kills the processes. The caller owns the directory.
pub struct LocalCluster {
    binary: PathBuf,
    directory: PathBuf,
    processes: Vec<Process>,
}

impl LocalCluster {
    /// `options` are passed to `local up`.
    pub fn start(
        binary: &Path,
        directory: &Path,
        topology: Topology,
        options: &[&str],
    ) -> Result<Self, ClusterError> {
        #[derive(Deserialize)]
        struct ClusterFile {
            processes: Vec<Process>,
        }

        let mut cluster = Self {
            binary: binary.to_owned(),
            directory: directory.to_owned(),
            processes: Vec::new(),
        };
        let mut arguments = vec![
            format!("--racks={}", topology.racks),
            format!("--nodes-per-rack={}", topology.nodes_per_rack),
            format!("--gateways={}", topology.gateways),
            format!("--etcd-members={}", topology.etcd_members),
        ];
        arguments.extend(options.iter().map(|option| option.to_string()));
        cluster.run_local_command("up", &arguments)?;
        let path = directory.join("cluster.json");
        let file: ClusterFile =
            serde_json::from_slice(&fs::read(&path).map_err(describe_file_error(&path))?)?;
        cluster.processes = file.processes;
        Ok(cluster)
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_processes(&self) -> &[Process] {
        &self.processes
    }

    /// `selector` is a process name, a rack or a role. Panics if it matches nothing.
    pub fn select_processes(&self, selector: &str) -> Vec<&Process> {
        let is_selected = |process: &&Process| {
            process.name == selector
                || process.role == selector
                || process.rack.as_deref() == Some(selector)
        };
        let processes: Vec<_> = self.processes.iter().filter(is_selected).collect();
        assert!(!processes.is_empty(), "no process matches selector {selector:?}");
        processes
    }

    pub fn get_process(&self, name: &str) -> &Process {
        self.select_processes(name)[0]
    }

    pub fn get_uri(&self, gateway: &str, volume: &str) -> NbdUri {
        NbdUri::from_socket(
            self.get_process(gateway).nbd_socket.as_ref().expect("a gateway has a socket"),
            volume,
        )
    }

    /// Returns a `mirrorvol` command that addresses this cluster.
    pub fn build_command(&self, arguments: &[impl AsRef<OsStr>]) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments).env("MIRRORVOL_CLUSTER", &self.directory).stdin(Stdio::null());
        command
    }

    /// Returns the command's standard output.
    pub fn run_command(&self, arguments: &[&str]) -> Result<String, ClusterError> {
        let output =
            self.build_command(arguments).output().map_err(describe_file_error(&self.binary))?;
        if !output.status.success() {
            let stderr = String::from_utf8_lossy(&output.stderr).trim().to_owned();
            return Err(ClusterError::Command {
                arguments: arguments[..arguments.len().min(10)].join(" "),
                stderr,
            });
        }
        Ok(String::from_utf8_lossy(&output.stdout).into_owned())
    }

    /// Runs `mirrorvol local ACTION --dir DIRECTORY ARGUMENTS`.
    pub fn run_local_command(
        &self,
        action: &str,
        arguments: &[impl AsRef<str>],
    ) -> Result<(), ClusterError> {
        let directory = self.directory.to_string_lossy();
        let mut all_arguments = vec!["local", action, "--dir", &directory];
        all_arguments.extend(arguments.iter().map(AsRef::as_ref));
        self.run_command(&all_arguments).map(drop)
    }

    /// Runs `local start`, `local stop` or `local kill` on the selected processes.
    pub fn control_processes(&self, action: &str, selectors: &[&str]) -> Result<(), ClusterError> {
        let processes = selectors.iter().flat_map(|selector| self.select_processes(selector));
        self.run_local_command(action, &processes.map(|process| &process.name).collect::<Vec<_>>())
    }

    /// Removes the data of stopped nodes. A file system that discards freed blocks takes minutes to
    /// remove fragmented images one by one.
    pub fn wipe_nodes(&self, selector: &str) -> Result<(), ClusterError> {
        let nodes = self.select_processes(selector);
        std::thread::scope(|scope| {
            let removals: Vec<_> =
                nodes.iter().map(|node| scope.spawn(|| node.wipe_data_dir())).collect();
            removals.into_iter().try_for_each(|removal| removal.join().expect("a removal panicked"))
        })
    }

    pub fn query_json<T: DeserializeOwned>(&self, arguments: &[&str]) -> Result<T, ClusterError> {
        Ok(serde_json::from_str(&self.run_command(&[arguments, &["--json"]].concat())?)?)
    }

    pub fn create_volumes(
        &self,
        names: &[impl AsRef<str>],
        size_bytes: u64,
    ) -> Result<(), ClusterError> {
        let size = format!("--size={size_bytes}");
        let mut arguments = vec!["volume", "create", &size];
        arguments.extend(names.iter().map(AsRef::as_ref));
        self.run_command(&arguments).map(drop)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        // If `local up` failed, the process list is unknown. Nothing can act on a further error.
        let names: Vec<_> = self.processes.iter().map(|process| &process.name).collect();
        let _ = self.run_local_command(if names.is_empty() { "down" } else { "kill" }, &names);
    }
}

impl Process {
    pub fn read_pid(&self) -> Result<Pid, ClusterError> {
        fs::read_to_string(&self.pid_file)
            .and_then(|text| {
                text.trim()
                    .parse()
                    .ok()
                    .and_then(Pid::from_raw)
                    .ok_or(io::ErrorKind::InvalidData.into())
            })
            .map_err(describe_file_error(&self.pid_file))
    }

    pub fn send_signal(&self, signal: Signal) -> Result<(), ClusterError> {
        kill_process(self.read_pid()?, signal)
            .map_err(io::Error::from)
            .map_err(describe_file_error(&self.pid_file))
    }

    pub fn get_data_dir(&self) -> &Path {
        self.data_dir.as_deref().expect("nodes and etcd members have a data directory")
    }

    /// The process must be stopped.
    pub fn wipe_data_dir(&self) -> Result<(), ClusterError> {
        fs::remove_dir_all(self.get_data_dir()).map_err(describe_file_error(self.get_data_dir()))
    }

    pub fn scrape_metrics(&self) -> Result<String, ClusterError> {
        let url = self.metrics_url.as_deref().unwrap_or_default();
        (ureq::get(url).config().proxy(None).timeout_global(Some(SCRAPE_TIMEOUT)).build().call())
            .and_then(|mut response| response.body_mut().read_to_string())
            .map_err(|error| ClusterError::Scrape { process: self.name.clone(), error })
    }

    /// Sums the series whose name and labels start with `metric`.
    pub fn read_metric(&self, metric: &str) -> Result<u64, ClusterError> {
        (self.scrape_metrics()?.lines())
            .filter_map(|line| line.strip_prefix(metric)?.rsplit(' ').next()?.parse::<f64>().ok())
            .reduce(|a, b| a + b)
            .map(|sum| sum as u64)
            .ok_or_else(|| ClusterError::MissingMetric {
                process: self.name.clone(),
                metric: metric.to_owned(),
            })
    }
}

/// Checks that all replicas of the volume have equal images. Their nodes must be stopped cleanly.
pub fn compare_images(volume: &VolumeStatus) -> Result<(), ClusterError> {
    let paths: Vec<_> = (volume.replicas.iter())
        .map(|replica| Path::new(replica.image_path.as_deref().unwrap_or_default()))
        .collect();
    compare_image_files(&paths, volume.size_bytes)
}

pub fn compare_image_files(paths: &[&Path], size_bytes: u64) -> Result<(), ClusterError> {
    for pair in paths.windows(2) {
        let paths = [pair[0], pair[1]];
        if let Some(offset_bytes) =
            find_first_difference(paths, size_bytes).map_err(describe_file_error(paths[1]))?
        {
            return Err(ClusterError::ImagesDiffer {
                paths: paths.map(Path::to_owned),
                offset_bytes,
            });
        }
    }
    Ok(())
}
