//! `mirrorvol serve`: runs one daemon in the foreground until SIGTERM or SIGINT.

use std::{io::Write, num::NonZeroUsize, path::Path};

use anyhow::{Context, Result, ensure};
use mirrorvol_telemetry::{LogFormat, initialize_logging};
use mirrorvol_wire::Role;
use rustix::fs::Mode;
use schemars::JsonSchema;
use serde::{Serialize, de::DeserializeOwned};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use toml::Table;

use crate::{
    config_check::{CheckedConfig, check_config},
    settings::{ConfigOptions, Settings},
};

pub const ROLES: [Role; 3] = [Role::Node, Role::Gateway, Role::Controller];
const MAX_WORKER_THREADS: usize = 256;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Store replicas
    Node(Options<mirrorvol_node::Config>),
    /// Serve volumes over vhost-user-blk and NBD
    Gateway(Options<mirrorvol_gateway::Config>),
    /// Place and repair replicas, and serve the HTTP API and the web page
    Controller(Options<mirrorvol_controller::Config>),
    /// Replace the running gateway by this program, and keep its clients' Unix connections
    ///
    /// The new process gets the running one's arguments, and reads its configuration file again.
    ReloadGateway(ConfigOptions<mirrorvol_gateway::Config>),
}

#[derive(clap::Args)]
pub struct Options<T: DaemonConfig> {
    #[command(flatten)]
    config: ConfigOptions<T>,
    /// Print the effective configuration and exit
    #[arg(long)]
    print_config: bool,
    /// Check the configuration, the credentials and the access to etcd, change nothing, and exit
    #[arg(long, conflicts_with = "print_config")]
    check: bool,
    /// A level such as "debug", or a list such as "info,mirrorvol_wire=debug"
    #[arg(long, env = "MIRRORVOL_LOG", default_value = "info", value_name = "FILTER")]
    log_level: String,
    /// "text" or "json"
    #[arg(long, env = "MIRRORVOL_LOG_FORMAT", default_value = "text", value_name = "FORMAT")]
    log_format: LogFormat,
}

pub trait DaemonConfig: CheckedConfig + JsonSchema + Serialize + DeserializeOwned {
    /// Applies if the setting `worker_threads` is absent and the machine has that many cores.
    const DEFAULT_WORKER_THREADS: usize;

    fn get_worker_threads(&self) -> Option<usize>;

    async fn run_daemon(self, shutdown: CancellationToken) -> Result<()>;
}

macro_rules! define_daemons {
    ($($daemon:ident => $default_worker_threads:literal,)*) => {$(
        impl DaemonConfig for $daemon::Config {
            const DEFAULT_WORKER_THREADS: usize = $default_worker_threads;

            fn get_worker_threads(&self) -> Option<usize> {
                self.worker_threads
            }

            async fn run_daemon(self, shutdown: CancellationToken) -> Result<()> {
                Ok($daemon::run(self, shutdown).await?)
            }
        }
    )*};
}

define_daemons! {
    mirrorvol_node => 2,
    mirrorvol_gateway => 4,
    mirrorvol_controller => 4,
}

pub fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Node(options) => serve_daemon(options),
        Command::Gateway(options) => serve_daemon(options),
        Command::Controller(options) => serve_daemon(options),
        Command::ReloadGateway(options) => reload_gateway(options.load_config()?),
    }
}

fn reload_gateway(config: mirrorvol_gateway::Config) -> Result<()> {
    let socket = config.nbd_socket.context("the gateway has no nbd_socket: stop and start it")?;
    let restart = mirrorvol_gateway::restart_gateway(&socket, std::env::current_exe()?, |_| {});
    Ok(tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(restart)?)
}

fn serve_daemon<T: DaemonConfig>(options: Options<T>) -> Result<()> {
    if options.check {
        return crate::run_future(check_config(options.config.load_config()));
    }
    let config = options.config.load_config()?;
    if options.print_config {
        return Ok(write!(std::io::stdout(), "{}", toml::to_string(&config)?)?);
    }
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    let thread_count =
        config.get_worker_threads().unwrap_or(T::DEFAULT_WORKER_THREADS.min(core_count));
    ensure!(
        (1..=MAX_WORKER_THREADS).contains(&thread_count),
        "worker_threads is {thread_count}: use 1 to {MAX_WORKER_THREADS}"
    );
    initialize_logging(options.log_format, &options.log_level)?;
    rustix::process::umask(Mode::RWXO | Mode::WGRP);
    // After a failure the table still grows on demand.
    let _ = crate::descriptor_table::preallocate_descriptor_table();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(thread_count).enable_all().build()?;
    let result = runtime.block_on(async {
        let shutdown = CancellationToken::new();
        for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
            let (mut signals, shutdown) = (signal(kind)?, shutdown.clone());
            tokio::spawn(async move {
                signals.recv().await;
                shutdown.cancel();
            });
        }
        config.run_daemon(shutdown).await
    });
    // A blocking task may be stuck on a hung disk or a DNS query.
    runtime.shutdown_background();
    result
}

/// Applies `(key, value)` pairs to a configuration of `role`, and validates the result.
pub fn override_config<'a>(
    role: Role,
    config: &mut Table,
    overrides: impl Iterator<Item = (&'a str, &'a str)>,
) -> Result<()> {
    fn apply_overrides<'a, T: DaemonConfig>(
        config: &mut Table,
        mut overrides: impl Iterator<Item = (&'a str, &'a str)>,
    ) -> Result<()> {
        let settings = Settings::<T>::new();
        overrides.try_for_each(|(key, text)| settings.apply_override(config, key, text))?;
        settings.parse_table(config.clone(), Path::new("")).map(drop)
    }
    let result = match role {
        Role::Node => apply_overrides::<mirrorvol_node::Config>(config, overrides),
        Role::Gateway => apply_overrides::<mirrorvol_gateway::Config>(config, overrides),
        _ => apply_overrides::<mirrorvol_controller::Config>(config, overrides),
    };
    result.with_context(|| format!("invalid {role} setting"))
}
