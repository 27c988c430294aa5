//! `mirrorvol init`: declares that an empty etcd belongs to a new cluster.

use std::{io::Write, path::PathBuf};

use anyhow::{Context, Result};
use mirrorvol_core::format::Format;
use mirrorvol_metadata::Client;
use mirrorvol_wire::Credentials;

#[derive(clap::Args)]
#[command(after_help = "If an existing cluster lost its etcd, run `mirrorvol cluster rebuild`.")]
pub struct Options {
    /// The https://HOST:PORT of each etcd member, separated by commas
    #[arg(long, value_delimiter = ',', required = true, value_name = "URLS")]
    etcd_endpoints: Vec<String>,
    /// An operator's credentials directory
    #[arg(long, value_name = "DIR")]
    credentials_dir: PathBuf,
    /// The cluster's first format. Choose the former one if any daemon runs the former release
    #[arg(long, value_name = "N", value_parser = parse_format, default_value_t = Format::NEWEST)]
    cluster_format: Format,
}

pub fn parse_format(text: &str) -> Result<Format> {
    let format = text.trim().parse().ok().map(Format).filter(|it| Format::SUPPORTED.contains(it));
    format.with_context(|| {
        format!("this build supports formats {} to {}", Format::OLDEST, Format::NEWEST)
    })
}

pub async fn run_command(options: Options) -> Result<()> {
    let credentials = Credentials::load(&options.credentials_dir)?;
    let client = Client::new(&options.etcd_endpoints, &credentials)?;
    let is_new = client.initialize_cluster(options.cluster_format).await?;
    client.check_cluster().await?;
    let state = if is_new { "is now" } else { "was already" };
    Ok(writeln!(
        std::io::stdout(),
        "Cluster {} {state} initialized.",
        credentials.get_cluster_id()
    )?)
}
