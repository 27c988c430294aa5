mod cli;

use clap::Parser;

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: cli::Command,
    #[command(flatten)]
    options: cli::GlobalOptions,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments { command, options } = Arguments::parse();
    cli::run_command(options, command).await
}
