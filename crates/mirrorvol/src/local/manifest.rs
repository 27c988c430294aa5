//! `DIR/cluster.json`: the processes of a local cluster. It is also a cluster file for the CLI.

use std::{
    fmt,
    fs::File,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use mirrorvol_core::id::Name;
use mirrorvol_wire::Role;
use mirrorvol_wire::durable_file::replace_file;
use serde::{Deserialize, Serialize};

use crate::text_file::{read_text_file, truncate_error};

pub const FILE_NAME: &str = "cluster.json";
pub const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    pub racks: u16,
    pub nodes_per_rack: u16,
    pub gateways: u16,
    pub controllers: u16,
    pub etcd_members: u16,
}

impl fmt::Display for Topology {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { racks, nodes_per_rack, gateways, controllers, etcd_members } = self;
        write!(
            formatter,
            "racks {racks}, nodes per rack {nodes_per_rack}, gateways {gateways}, \
             controllers {controllers}, etcd members {etcd_members}"
        )
    }
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub format_version: u32,
    pub directory: PathBuf,
    pub topology: Topology,
    pub controller_urls: Vec<String>,
    /// The operator's.
    pub credentials_dir: PathBuf,
    pub etcd_endpoints: Vec<String>,
    pub processes: Vec<Process>,
}

#[serde_with::skip_serializing_none]
#[derive(Serialize, Deserialize)]
pub struct Process {
    pub name: Name,
    pub role: Role,
    pub rack: Option<Name>,
    pub pid_file: PathBuf,
    pub log_file: PathBuf,
    pub credentials_dir: PathBuf,
    pub config_file: Option<PathBuf>,
    pub data_dir: Option<PathBuf>,
    pub nbd_socket: Option<PathBuf>,
    /// The `HOST:PORT` of a node's, a controller's or an etcd member's listener for clients.
    pub address: Option<String>,
    pub peer_url: Option<String>,
    pub url: Option<String>,
    pub metrics_url: String,
}

impl Process {
    pub fn get_metrics_address(&self) -> &str {
        self.metrics_url.trim_start_matches("http://").trim_end_matches("/metrics")
    }
}

impl Manifest {
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let text = read_text_file(&path).with_context(|| {
            format!("cannot read {path:?} (`mirrorvol local up --dir {directory:?}` creates it)")
        })?;
        let manifest: Self = serde_json::from_str(&text)
            .map_err(truncate_error)
            .with_context(|| format!("{path:?} does not describe a local cluster"))?;
        ensure!(
            manifest.format_version == FORMAT_VERSION,
            "{path:?} has format_version {}, and this build reads {FORMAT_VERSION}",
            manifest.format_version
        );
        ensure!(
            directory.canonicalize()? == manifest.directory,
            "the cluster in {directory:?} was created in {:?}: move it back there",
            manifest.directory
        );
        Ok(manifest)
    }

    pub fn save(&self) -> Result<()> {
        Ok(replace_file(&self.directory.join(FILE_NAME), &serde_json::to_vec_pretty(self)?)?)
    }

    pub fn select_by_roles(&self, roles: &[Role]) -> Vec<&Process> {
        self.processes.iter().filter(|process| roles.contains(&process.role)).collect()
    }

    pub fn select_by_names(&self, names: &[String]) -> Result<Vec<&Process>> {
        let has_name = |process: &Process, name: &String| {
            process.rack.iter().chain([&process.name]).any(|own| own.as_str() == name)
        };
        for name in names {
            if !self.processes.iter().any(|process| has_name(process, name)) {
                let path = self.directory.join(FILE_NAME);
                bail!("no process or rack is named {name:?}: the names are listed in {path:?}");
            }
        }
        let is_selected = |process: &&Process| names.iter().any(|name| has_name(process, name));
        Ok(self.processes.iter().filter(is_selected).collect())
    }
}

/// Excludes other commands that create the cluster or spawn its processes, until it is dropped.
pub fn lock_directory(directory: &Path) -> Result<File> {
    let lock = File::open(directory).and_then(|file| file.lock().map(|()| file));
    lock.with_context(|| format!("cannot lock {directory:?}"))
}
