//! `mirrorvol local`: a whole cluster as separate processes on this machine.
//!
//! There is no supervisor. Each command finds the processes through the files in the directory.

mod creation;
mod directories;
mod etcd;
mod manifest;
mod ports;
mod process;
mod restart;
mod startup;

use std::{
    env::current_exe,
    io::{Write, stdout},
    path::PathBuf,
};

use anyhow::Result;
use manifest::Manifest;
use mirrorvol_wire::{Role, credentials::TOKEN_FILE};
use process::{StopMethod, stop_processes};
use startup::{Readiness, start_processes};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create and start a cluster, or restart the one in DIR
    Up {
        #[command(flatten)]
        directory: Directory,
        #[command(flatten)]
        options: creation::Options,
    },
    /// Start stopped processes
    Start(Selection),
    /// Restart processes as the packaged units do. Gateways keep their clients' Unix connections
    Restart {
        #[command(flatten)]
        selection: Selection,
        /// The mirrorvol program to run instead of this one
        #[arg(long, value_name = "FILE")]
        binary: Option<PathBuf>,
    },
    /// Stop processes with SIGTERM, and wait
    Stop(Selection),
    /// Kill processes with SIGKILL, and wait
    Kill(Selection),
    /// Stop all processes and keep their data
    Down(Directory),
}

#[derive(clap::Args)]
pub struct Directory {
    /// The cluster's directory
    #[arg(long)]
    dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Selection {
    #[command(flatten)]
    directory: Directory,
    /// Processes, such as node-0-1, or racks, such as rack-0
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
}

pub async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Up { directory, options } => {
            let manifest = creation::open_or_create_cluster(&directory.dir, &options)?;
            start_cluster(&manifest).await?;
            print_summary(&manifest)
        }
        Command::Start(Selection { directory, names }) => {
            let manifest = Manifest::load(&directory.dir)?;
            let processes = manifest.select_by_names(&names)?;
            start_processes(&manifest, &processes, &current_exe()?, Readiness::Running).await
        }
        Command::Restart { selection: Selection { directory, names }, binary } => {
            let manifest = Manifest::load(&directory.dir)?;
            let program = binary.map_or_else(current_exe, std::path::absolute)?;
            restart::restart_processes(&manifest, &manifest.select_by_names(&names)?, &program)
                .await
        }
        Command::Stop(selection) => stop_selection(selection, StopMethod::Terminate).await,
        Command::Kill(selection) => stop_selection(selection, StopMethod::Kill).await,
        Command::Down(directory) => stop_cluster(&Manifest::load(&directory.dir)?).await,
    }
}

async fn stop_selection(selection: Selection, method: StopMethod) -> Result<()> {
    let manifest = Manifest::load(&selection.directory.dir)?;
    stop_processes(&manifest.select_by_names(&selection.names)?, method).await
}

async fn start_cluster(manifest: &Manifest) -> Result<()> {
    let (program, members) = (current_exe()?, manifest.select_by_roles(&[Role::Etcd]));
    start_processes(manifest, &members, &program, Readiness::Running).await?;
    etcd::wait_for_quorum(manifest).await?;
    let daemons = manifest.select_by_roles(&[Role::Controller, Role::Node, Role::Gateway]);
    start_processes(manifest, &daemons, &program, Readiness::Healthy).await
}

/// Owners stop first, so that they can cleanly release their volumes on the nodes and in etcd.
async fn stop_cluster(manifest: &Manifest) -> Result<()> {
    process::resume_processes(&manifest.processes)?;
    let stages = [
        (&[Role::Gateway, Role::Controller][..], StopMethod::Terminate),
        (&[Role::Node], StopMethod::Terminate),
        // On SIGTERM, etcd's leader spends seconds on a transfer to members that are stopping too.
        (&[Role::Etcd], StopMethod::Kill),
    ];
    let mut result = Ok(());
    for (roles, method) in stages {
        result = result.and(stop_processes(&manifest.select_by_roles(roles), method).await);
    }
    result
}

fn print_summary(manifest: &Manifest) -> Result<()> {
    let directory = manifest.directory.display();
    let gateways = manifest.select_by_roles(&[Role::Gateway]);
    let socket = gateways.first().and_then(|gateway| gateway.nbd_socket.as_ref());
    let mut output = stdout();
    writeln!(output, "The cluster is ready: {}.", manifest.topology)?;
    writeln!(
        output,
        "  Create a volume:  mirrorvol volume create vm-1 --size 1GiB --cluster {directory}"
    )?;
    if let Some(socket) = socket {
        writeln!(output, "  Its NBD URI:      nbd+unix:///vm-1?socket={}", socket.display())?;
    }
    writeln!(output, "  Web page:         {}", manifest.controller_urls.join(" "))?;
    let token_path = manifest.credentials_dir.join(TOKEN_FILE);
    writeln!(output, "  Sign-in token:    cat {}", token_path.display())?;
    Ok(writeln!(output, "  Stop it:          mirrorvol local down --dir {directory}")?)
}
