//! The one binary: the daemons, the operator's commands, the local cluster and the load generator.

mod bench;
mod checklist;
mod cli;
mod config_check;
mod credentials;
mod descriptor_table;
mod init;
mod local;
mod manual;
mod serve;
mod settings;
mod text_file;

use std::{
    io::{self, Write},
    process::ExitCode,
    sync::LazyLock,
};

use clap::{Parser, Subcommand};
use mirrorvol_metadata::Version;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The exit status of a process that SIGPIPE ended.
const BROKEN_PIPE_STATUS: u8 = 141;

static VERSION: LazyLock<String> = LazyLock::new(|| Version::get_current().to_string());

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Replicated block storage for virtual machines, served over vhost-user-blk and NBD
#[derive(Parser)]
#[command(name = "mirrorvol", version = VERSION.as_str(), max_term_width = 100)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: cli::GlobalOptions,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Operator(cli::Command),
    /// Run a daemon in the foreground
    #[command(subcommand)]
    Serve(serve::Command),
    /// Run a whole cluster on this machine
    #[command(subcommand)]
    Local(local::Command),
    Bench(Box<bench::Options>),
    /// Create, renew and revoke a cluster's certificates and tokens
    #[command(subcommand)]
    Credentials(credentials::Command),
    /// Initialize a new cluster's empty etcd
    Init(init::Options),
    /// Print a shell completion script
    Completions {
        shell: clap_complete::Shell,
    },
    /// Write the man pages to a directory
    ManPages {
        output_directory: std::path::PathBuf,
    },
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    match run_command(arguments) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // A bare broken pipe means that the reader of standard output has seen enough.
            let cause = error.chain().next().and_then(|cause| cause.downcast_ref::<io::Error>());
            if cause.is_some_and(|cause| cause.kind() == io::ErrorKind::BrokenPipe) {
                return BROKEN_PIPE_STATUS.into();
            }
            let _ = writeln!(io::stderr(), "error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit })?;
    // reqwest needs a process-wide provider even for plain HTTP.
    #[expect(deprecated, reason = "ring builds with only a C compiler")]
    rustls::crypto::ring::default_provider()
        .install_default()
        .expect("no provider is installed before main runs");
    match arguments.command {
        Command::Operator(command) => run_future(cli::run_command(arguments.options, command)),
        Command::Serve(command) => serve::run_command(command),
        Command::Local(command) => run_future(local::run_command(command)),
        Command::Bench(options) => run_future(bench::run_command(*options, arguments.options.json)),
        Command::Credentials(command) => {
            run_future(credentials::run_command(arguments.options, command))
        }
        Command::Init(options) => run_future(init::run_command(options)),
        Command::Completions { shell } => manual::print_completions(shell),
        Command::ManPages { output_directory } => manual::write_man_pages(&output_directory),
    }
}

fn run_future(future: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()?
        .block_on(future)
}
