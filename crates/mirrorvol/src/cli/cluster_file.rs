//! The cluster file, which tells the operator's commands where the controllers are.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use serde::Deserialize;

use crate::text_file::{read_text_file, truncate_error};

#[derive(Deserialize)]
pub struct ClusterFile {
    pub controller_urls: Vec<String>,
    /// The operator's credentials. In the file, a relative path starts at the file's directory.
    pub credentials_dir: PathBuf,
    /// Present for a local cluster.
    #[serde(default)]
    processes: Vec<Process>,
}

#[derive(Deserialize)]
struct Process {
    nbd_socket: Option<PathBuf>,
}

impl ClusterFile {
    pub fn load(location: Option<&Path>) -> Result<Self> {
        let location = location.context(
            "no cluster is selected: pass --cluster DIR_OR_FILE or set MIRRORVOL_CLUSTER",
        )?;
        let path = if location.is_dir() { &location.join("cluster.json") } else { location };
        let text = read_text_file(path).with_context(|| {
            format!(
                "cannot read the cluster file {path:?}; correct --cluster, or create a cluster \
                 with `mirrorvol local up --dir DIR`"
            )
        })?;
        let mut file: Self = serde_json::from_str(&text)
            .map_err(truncate_error)
            .with_context(|| format!("{path:?} is not a valid cluster file in JSON"))?;
        ensure!(!file.controller_urls.is_empty(), "add a URL to controller_urls in {path:?}");
        file.credentials_dir = path.with_file_name("").join(&file.credentials_dir);
        Ok(file)
    }

    pub fn list_gateway_sockets(&self) -> impl Iterator<Item = &Path> {
        self.processes.iter().filter_map(|process| process.nbd_socket.as_deref())
    }
}
