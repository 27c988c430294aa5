//! Creates a local cluster's directory: credentials, configuration files and the manifest.
//!
//! The manifest is written last, and no process starts before it exists.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use mirrorvol_core::format::Format;
use mirrorvol_node::StorageConfig;
use mirrorvol_wire::{
    Role,
    credentials::{CredentialsTree, DEFAULT_VALIDITY},
    durable_file::replace_file,
};
use toml::{Table, Value, toml};

use super::{
    directories::{PRIVATE_MODE, SEARCHABLE_MODE, create_directories, open_socket_directory},
    etcd,
    manifest::{self, Manifest, Process, Topology, lock_directory},
    ports::reserve_ports,
};
use crate::{
    credentials::{self, DEFAULT_OPERATOR, Subject},
    init::parse_format,
    serve,
};

const SUBDIRECTORIES: [&str; 5] = ["config", "credentials", "data", "logs", "run"];
const MAX_NODE_COUNT: u64 = 4096;
/// The size of `sun_path`, less its terminator.
/// It leaves room for the suffix of an attachment's socket.
const MAX_SOCKET_PATH_BYTES: usize = 107 - ".d/0123456789abcdef.sock".len();
/// The nodes divide these amounts, up to the production defaults.
const TOTAL_LOG_BYTES: u64 = 8 << 30;
const TOTAL_MEMORY_BYTES: u64 = 8 << 30;
const MIN_SHARE_BYTES: u64 = 4 << 20;

#[derive(clap::Args)]
pub struct Options {
    /// The number of racks [default: 3]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    racks: Option<u16>,
    /// The number of storage nodes in each rack [default: 2]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    nodes_per_rack: Option<u16>,
    /// The number of gateways [default: 1]
    #[arg(long, value_parser = value_parser!(u16).range(1..=1000))]
    gateways: Option<u16>,
    /// The number of controllers [default: 1]
    #[arg(long, value_parser = value_parser!(u16).range(1..=9))]
    controllers: Option<u16>,
    /// The number of etcd members [default: 3]
    #[arg(long, value_parser = value_parser!(u16).range(1..=9))]
    etcd_members: Option<u16>,
    /// A new cluster's format, from which `cluster upgrade finalize` raises it [default: the newest]
    #[arg(long, value_name = "N", value_parser = parse_format)]
    cluster_format: Option<Format>,
    /// Change a setting in a new cluster's configuration files, such as gateway.io_timeout=5s
    #[arg(long = "set", value_name = "ROLE.KEY=VALUE", value_parser = parse_override)]
    overrides: Vec<Override>,
}

#[derive(Clone)]
struct Override {
    role: Role,
    key: String,
    value: String,
}

fn parse_override(text: &str) -> Result<Override> {
    let parts = text.split_once('=').and_then(|(path, value)| Some((path.split_once('.')?, value)));
    let ((role, key), value) = parts.context("expected ROLE.KEY=VALUE")?;
    let role = role.parse().ok().filter(|role| serve::ROLES.contains(role));
    let role = role.context("ROLE must be node, gateway or controller")?;
    Ok(Override { role, key: key.into(), value: value.into() })
}

impl Options {
    fn resolve_topology(&self, default: Topology) -> Topology {
        Topology {
            racks: self.racks.unwrap_or(default.racks),
            nodes_per_rack: self.nodes_per_rack.unwrap_or(default.nodes_per_rack),
            gateways: self.gateways.unwrap_or(default.gateways),
            controllers: self.controllers.unwrap_or(default.controllers),
            etcd_members: self.etcd_members.unwrap_or(default.etcd_members),
        }
    }
}

pub fn open_or_create_cluster(directory: &Path, options: &Options) -> Result<Manifest> {
    etcd::find_executable()?;
    let directory = create_directory(directory, SEARCHABLE_MODE)?.canonicalize()?;
    ensure!(directory.to_str().is_some(), "{directory:?} is not UTF-8: choose another directory");
    let _lock = lock_directory(&directory)?;
    if directory.join(manifest::FILE_NAME).exists() {
        let manifest = Manifest::load(&directory)?;
        ensure!(
            options.resolve_topology(manifest.topology) == manifest.topology,
            "{directory:?} holds a cluster of another size ({}): omit the size options, or choose \
             a new directory",
            manifest.topology
        );
        ensure!(
            options.overrides.is_empty(),
            "--set applies only to a new cluster: edit the files in {:?}",
            directory.join("config")
        );
        ensure!(
            options.cluster_format.is_none(),
            "--cluster-format applies only to a new cluster: omit it, and see `mirrorvol cluster \
             upgrade status`"
        );
        return Ok(manifest);
    }
    let subdirectories = SUBDIRECTORIES.map(|name| directory.join(name));
    if let Some(path) = subdirectories.iter().find(|path| path.exists()) {
        anyhow::bail!("{path:?} exists and belongs to no cluster: choose a new directory");
    }
    create_cluster(&directory, options).inspect_err(|_| {
        subdirectories.iter().for_each(|path| drop(fs::remove_dir_all(path)));
    })
}

fn create_directory(path: &Path, mode: u32) -> Result<&Path> {
    create_directories(path, mode)
        .map(|()| path)
        .with_context(|| format!("cannot create the directory {path:?}"))
}

fn create_cluster(directory: &Path, options: &Options) -> Result<Manifest> {
    let default =
        Topology { racks: 3, nodes_per_rack: 2, gateways: 1, controllers: 1, etcd_members: 3 };
    let topology = options.resolve_topology(default);
    let node_count = u64::from(topology.racks) * u64::from(topology.nodes_per_rack);
    ensure!(
        node_count <= MAX_NODE_COUNT,
        "a local cluster has at most {MAX_NODE_COUNT} nodes, not {node_count}: lower --racks or \
         --nodes-per-rack"
    );
    for name in SUBDIRECTORIES {
        let mode = if name == "run" { SEARCHABLE_MODE } else { PRIVATE_MODE };
        create_directory(&directory.join(name), mode)?;
    }
    let mut manifest = plan_cluster(directory, topology)?;
    let mut controller_scheme = "http";
    for process in &manifest.processes {
        let Some(config_file) = &process.config_file else { continue };
        let mut config = build_config(&manifest, process, node_count)?;
        let overrides = options.overrides.iter().filter(|it| it.role == process.role);
        serve::override_config(
            process.role,
            &mut config,
            overrides.map(|it| (&*it.key, &*it.value)),
        )?;
        if config.get("loopback_https") == Some(&true.into()) {
            controller_scheme = "https";
        }
        replace_file(config_file, config.to_string().as_bytes())?;
    }
    for process in manifest.processes.iter_mut().filter(|it| it.role == Role::Controller) {
        process.url = process.address.as_ref().map(|it| format!("{controller_scheme}://{it}"));
        manifest.controller_urls.extend(process.url.clone());
    }
    let subjects = manifest.processes.iter().map(|process| {
        let hosts = vec!["127.0.0.1".into(), "localhost".into()];
        (process.role, Subject { name: process.name.clone(), hosts })
    });
    let root = directory.join("credentials");
    let directories = credentials::create_tree(&root, subjects.collect(), DEFAULT_VALIDITY)?;
    credentials::sync_tree(&root, directories, directory)?;
    etcd::request_initialization(directory, options.cluster_format.unwrap_or(Format::NEWEST))?;
    manifest.save()?;
    Ok(manifest)
}

fn plan_cluster(directory: &Path, topology: Topology) -> Result<Manifest> {
    let list_role =
        |role: Role, count| (0..count).map(move |i| (role, format!("{role}-{i}"), None));
    let nodes = (0..topology.racks).flat_map(|rack| {
        let indexes = 0..topology.nodes_per_rack;
        indexes.map(move |i| (Role::Node, format!("node-{rack}-{i}"), Some(format!("rack-{rack}"))))
    });
    let members: Vec<_> = nodes
        .chain(list_role(Role::Gateway, topology.gateways))
        .chain(list_role(Role::Controller, topology.controllers))
        .chain(list_role(Role::Etcd, topology.etcd_members))
        .collect();

    const MAX_PORTS_PER_PROCESS: usize = 3;
    let ports = reserve_ports(&directory.join("config"), members.len() * MAX_PORTS_PER_PROCESS)?;
    let credentials_tree = directory.join("credentials");
    let mut processes = Vec::new();
    for ((role, name, rack), ports) in members.into_iter().zip(ports.chunks(MAX_PORTS_PER_PROCESS))
    {
        let [metrics_address, address, peer_address] =
            [0, 1, 2].map(|i| format!("127.0.0.1:{}", ports[i]));
        let is_gateway = role == Role::Gateway;
        processes.push(Process {
            role,
            rack: rack.map(|rack| rack.parse()).transpose()?,
            pid_file: directory.join(format!("run/{name}.pid")),
            log_file: directory.join(format!("logs/{name}.log")),
            credentials_dir: CredentialsTree::get_directory(&credentials_tree, role, &name),
            config_file: (role != Role::Etcd)
                .then(|| directory.join(format!("config/{name}.toml"))),
            data_dir: matches!(role, Role::Node | Role::Etcd)
                .then(|| directory.join("data").join(&name)),
            nbd_socket: is_gateway
                .then(|| choose_socket_path(directory, &name, ports[0]))
                .transpose()?,
            peer_url: (role == Role::Etcd).then(|| format!("https://{peer_address}")),
            url: None,
            address: (!is_gateway).then_some(address),
            metrics_url: format!("http://{metrics_address}/metrics"),
            name: name.parse()?,
        });
    }
    let etcd_members = processes.iter().filter(|process| process.role == Role::Etcd);
    Ok(Manifest {
        format_version: manifest::FORMAT_VERSION,
        directory: directory.into(),
        topology,
        controller_urls: Vec::new(),
        credentials_dir: CredentialsTree::get_directory(
            &credentials_tree,
            Role::Operator,
            DEFAULT_OPERATOR,
        ),
        etcd_endpoints: etcd_members.map(etcd::format_client_url).collect(),
        processes,
    })
}

/// If the path in `directory` is too long for a socket, `reserved_port` makes a short one unique.
fn choose_socket_path(directory: &Path, name: &str, reserved_port: u16) -> Result<PathBuf> {
    let path = directory.join(format!("run/{name}.sock"));
    if path.as_os_str().len() <= MAX_SOCKET_PATH_BYTES {
        return Ok(path);
    }
    Ok(open_socket_directory()?.join(format!("{reserved_port}.sock")))
}

fn build_config(manifest: &Manifest, process: &Process, node_count: u64) -> Result<Table> {
    // Serialization omits the keys whose value is `None`.
    #[derive(serde::Serialize)]
    struct Identity<'a> {
        name: &'a str,
        rack: Option<&'a str>,
        data_dir: Option<&'a Path>,
        nbd_socket: Option<&'a Path>,
        credentials_dir: &'a Path,
        etcd_endpoints: &'a [String],
        listen_address: Option<&'a str>,
        metrics_address: &'a str,
    }
    let mut config = Table::try_from(Identity {
        name: process.name.as_str(),
        rack: process.rack.as_ref().map(|rack| rack.as_str()),
        data_dir: process.data_dir.as_deref(),
        nbd_socket: process.nbd_socket.as_deref(),
        credentials_dir: &process.credentials_dir,
        etcd_endpoints: &manifest.etcd_endpoints,
        listen_address: process.address.as_deref(),
        metrics_address: process.get_metrics_address(),
    })?;
    match process.role {
        Role::Node => {
            config.extend(choose_node_sizes(node_count));
            // A workstation's disk may be 95% full and still have room for a test cluster.
            config.insert("max_margin_bytes".into(), "1GiB".into());
        }
        // The nodes share one file system and each reports all of it, so the limit means little.
        Role::Controller => config.extend(toml! { policy.overcommit_ratio = 1000.0 }),
        _ => {}
    }
    Ok(config)
}

fn choose_node_sizes(node_count: u64) -> [(String, Value); 2] {
    let defaults = StorageConfig::default();
    [
        ("log_bytes", TOTAL_LOG_BYTES, defaults.log_bytes),
        ("memory_bytes", TOTAL_MEMORY_BYTES, defaults.overlay_bytes),
    ]
    .map(|(key, total_bytes, default_bytes)| {
        let share_bytes = (total_bytes / node_count).clamp(MIN_SHARE_BYTES, default_bytes);
        (key.to_owned(), format!("{}MiB", share_bytes >> 20).into())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_have_the_production_sizes_or_their_share() {
        for (node_count, expected) in
            [(3, ["512MiB", "320MiB"]), (900, ["9MiB", "9MiB"]), (4096, ["4MiB", "4MiB"])]
        {
            let sizes = choose_node_sizes(node_count).map(|(_, size)| size);
            assert_eq!(sizes, expected.map(Value::from), "node_count={node_count}");
        }
    }
}
