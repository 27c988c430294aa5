//! The operator's commands. They use only the controller's HTTP API and, for images, NBD.
//!
//! Results go to standard output, as text or JSON. Progress and errors go to standard error.

mod attachment;
pub mod authority_rotation;
mod backup;
mod choice;
mod client;
mod clones;
mod cluster;
mod cluster_file;
mod controller;
mod deletion;
mod drain;
mod duration;
mod format;
mod gateway;
mod image_file;
mod image_format;
mod interruption;
mod labels;
mod limits;
mod lineage;
mod losses;
mod node;
mod output;
mod recovery;
mod replica;
mod revert;
pub mod revocation;
mod scrub;
mod size;
mod snapshot;
mod snapshot_list;
mod top;
mod transfer;
mod transfer_connection;
mod upgrade;
mod upgrade_check;
mod volume;
mod volume_list;
mod volume_or_snapshot;
mod volume_view;

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::{Args, Subcommand};
use serde::Serialize;

use self::{client::ApiClient, cluster_file::ClusterFile};
pub use self::{
    duration::parse_duration,
    size::{parse_rate, parse_size},
};

/// How often a command that waits asks for the status.
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Args)]
#[command(next_help_heading = "Cluster options")]
pub struct GlobalOptions {
    /// A cluster file, or a directory that holds cluster.json
    #[arg(long, global = true, env = "MIRRORVOL_CLUSTER", value_name = "DIR_OR_FILE")]
    cluster: Option<PathBuf>,
    /// Print the result as JSON
    #[arg(long, global = true)]
    pub json: bool,
}

#[derive(Subcommand)]
pub enum Command {
    /// Create, inspect and repair volumes
    #[command(subcommand)]
    Volume(volume::VolumeCommand),
    /// Take, compare and delete snapshots of a volume, or revert it to one
    #[command(subcommand)]
    Snapshot(snapshot::SnapshotCommand),
    /// Export and import full and incremental backups of snapshots
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    /// Read one replica of a volume
    #[command(subcommand)]
    Replica(replica::ReplicaCommand),
    /// List, drain and remove storage nodes
    #[command(subcommand)]
    Node(node::NodeCommand),
    /// End a gateway's attachments, or remove a retired gateway
    #[command(subcommand)]
    Gateway(gateway::GatewayCommand),
    /// Remove a retired controller
    #[command(subcommand)]
    Controller(controller::ControllerCommand),
    /// Show the cluster's status, upgrade it, recover from a power cut, or rebuild its metadata
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
}

struct Context {
    cluster_file: ClusterFile,
    api: ApiClient,
    is_json: bool,
}

impl Context {
    /// Prints `value` as one line of JSON, or as the text that `render` returns.
    fn print_result<T: Serialize>(&self, value: &T, render: impl Fn(&T) -> String) -> Result<()> {
        format::print_line(&if self.is_json {
            serde_json::to_string(value)?
        } else {
            render(value)
        })
    }
}

pub async fn run_command(options: GlobalOptions, command: Command) -> Result<()> {
    let cluster_file = ClusterFile::load(options.cluster.as_deref())?;
    let api = ApiClient::new(&cluster_file)?;
    let context = Context { cluster_file, api, is_json: options.json };
    match command {
        Command::Volume(command) => volume::run_command(&context, command).await,
        Command::Snapshot(command) => snapshot::run_command(&context, command).await,
        Command::Backup(command) => backup::run_command(&context, command).await,
        Command::Replica(command) => replica::run_command(&context, command).await,
        Command::Node(command) => node::run_command(&context, command).await,
        Command::Controller(command) => controller::run_command(&context, command).await,
        Command::Gateway(command) => gateway::run_command(&context, command).await,
        Command::Cluster(command) => cluster::run_command(&context, command).await,
    }
}
