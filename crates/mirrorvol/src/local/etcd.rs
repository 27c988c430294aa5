//! The etcd members of a local cluster.

use std::{
    env, fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use mirrorvol_core::format::Format;
use mirrorvol_metadata::{Client, Error};
use mirrorvol_wire::{
    Credentials, Role,
    credentials::{
        CA_CERTIFICATE_FILE, CERTIFICATE_FILE, KEY_FILE, METADATA_CLIENT_HOST_NAME, REVOCATION_FILE,
    },
    durable_file::replace_file,
};

use super::manifest::{Manifest, Process};
use crate::init::parse_format;

const EXECUTABLE_VARIABLE: &str = "MIRRORVOL_ETCD";
/// Exists from a cluster's creation to its initialization. An etcd that is empty at any later time
/// has lost its data, and must not be initialized.
const INITIALIZATION_REQUEST_FILE: &str = "run/needs-initialization";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const QUORUM_TIMEOUT: Duration = Duration::from_secs(60);

pub fn find_executable() -> Result<PathBuf> {
    let is_executable = |path: &PathBuf| {
        path.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o111 != 0)
    };
    let path = if let Some(value) = env::var_os(EXECUTABLE_VARIABLE) {
        Some(PathBuf::from(&value)).filter(is_executable).with_context(|| {
            format!("{EXECUTABLE_VARIABLE} is {value:?}: set it to the path of an etcd executable")
        })?
    } else {
        let own_path = env::current_exe()?;
        // The executable of a source checkout is target/PROFILE/mirrorvol.
        let checkout_tools = own_path.ancestors().nth(3).map(|root| root.join(".tools/bin"));
        let search_path = env::var_os("PATH").unwrap_or_default();
        let directories = env::split_paths(&search_path).chain(checkout_tools);
        directories.map(|directory| directory.join("etcd")).find(is_executable).with_context(
            || {
                format!(
                    "etcd 3.4 or later is not on PATH: run scripts/setup in the source checkout, \
                 install it (on Debian: apt-get install etcd-server), or set \
                 {EXECUTABLE_VARIABLE} to its path"
                )
            },
        )?
    };
    Ok(std::path::absolute(path)?)
}

pub fn format_client_url(member: &Process) -> String {
    format!("https://{}", member.address.as_deref().unwrap_or_default())
}

pub fn build_command(manifest: &Manifest, member: &Process) -> Result<Command> {
    let peers = manifest.processes.iter();
    let peers = peers.filter_map(|it| Some(format!("{}={}", it.name, it.peer_url.as_ref()?)));
    let peer_url = member.peer_url.as_deref().context("an etcd member has no peer_url")?;
    let data_dir = member.data_dir.as_deref().context("an etcd member has no data_dir")?;
    let client_url = format_client_url(member);
    let mut command = Command::new(find_executable()?);
    // etcd reads ETCD_* and proxy variables, which may be meant for another etcd.
    command.env_clear().env("GOMAXPROCS", "4").arg("--data-dir").arg(data_dir).args([
        format!("--name={}", member.name),
        format!("--listen-client-urls={client_url}"),
        format!("--advertise-client-urls={client_url}"),
        format!("--listen-peer-urls={peer_url}"),
        format!("--initial-advertise-peer-urls={peer_url}"),
        format!("--listen-metrics-urls={}", member.metrics_url.trim_end_matches("/metrics")),
        format!("--initial-cluster={}", peers.collect::<Vec<_>>().join(",")),
        format!("--client-cert-allowed-hostname={METADATA_CLIENT_HOST_NAME}"),
        format!("--peer-cert-allowed-hostname={}", Role::Etcd.get_host_name()),
    ]);
    command.args(["--client-cert-auth", "--peer-client-cert-auth", "--enable-grpc-gateway=false"]);
    // Writes wait for an election if a replica and etcd's leader fail together. But among hundreds
    // of runnable processes a leader misses short timeouts, and each election adds to the load.
    let election_timeout_ms = if manifest.processes.len() > 200 { 3000 } else { 500 };
    command.arg(format!("--election-timeout={election_timeout_ms}"));
    command.args(["--heartbeat-interval=50", "--pre-vote"]);
    command.args(["--snapshot-count=10000", "--logger=zap"]);
    for (option, file) in [
        ("trusted-ca-file", CA_CERTIFICATE_FILE),
        ("cert-file", CERTIFICATE_FILE),
        ("key-file", KEY_FILE),
    ] {
        let path = member.credentials_dir.join(file);
        command.arg(format!("--{option}")).arg(&path).arg(format!("--peer-{option}")).arg(&path);
    }
    // Version 0.1.0 issued no list, and etcd refuses every client if the file is missing.
    let revocation_list = member.credentials_dir.join(REVOCATION_FILE);
    if revocation_list.exists() {
        command
            .arg("--client-crl-file")
            .arg(&revocation_list)
            .arg("--peer-crl-file")
            .arg(&revocation_list);
    }
    Ok(command)
}

pub fn request_initialization(directory: &Path, format: Format) -> Result<()> {
    Ok(replace_file(&directory.join(INITIALIZATION_REQUEST_FILE), format.to_string().as_bytes())?)
}

/// Returns once etcd answers, and initializes it if the cluster is new.
pub async fn wait_for_quorum(manifest: &Manifest) -> Result<()> {
    let credentials = Credentials::load(&manifest.credentials_dir)?;
    let client = Client::new(&manifest.etcd_endpoints, &credentials)?;
    let request_file = manifest.directory.join(INITIALIZATION_REQUEST_FILE);
    let deadline = Instant::now() + QUORUM_TIMEOUT;
    loop {
        let result = if let Ok(text) = fs::read_to_string(&request_file) {
            let format = parse_format(&text).unwrap_or(Format::NEWEST);
            client.initialize_cluster(format).await.map(|_| drop(fs::remove_file(&request_file)))
        } else {
            client.get_revision().await.map(drop)
        };
        // The registrations of an earlier release that crashed remain until their leases expire.
        let is_transient = matches!(result, Err(Error::Unavailable(_) | Error::OlderDaemons(_)));
        if !is_transient || Instant::now() >= deadline {
            let logs = manifest.directory.join("logs");
            return result
                .with_context(|| format!("etcd did not start (its logs are in {logs:?})"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
