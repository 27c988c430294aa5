//! Man pages and shell completions, generated from the command-line definition.

use std::{fs, io::Write, path::Path};

use anyhow::{Context, Result};
use clap::CommandFactory;

use crate::Arguments;

pub fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    // The generator panics if a write fails, so it gets a buffer.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Arguments::command(), "mirrorvol", &mut script);
    Ok(std::io::stdout().write_all(&script)?)
}

pub fn write_man_pages(output_directory: &Path) -> Result<()> {
    fs::create_dir_all(output_directory)
        .and_then(|()| clap_mangen::generate_to(Arguments::command(), output_directory))
        .with_context(|| format!("cannot write man pages to {output_directory:?}"))
}
