//! Runs the simulator or the exhaustive search from the command line.

use std::process::ExitCode;

use clap::{Args, Parser};
use mirrorvol_sim::{
    attachments::run_attachment_seed,
    search::{Bounds, run_search},
    swarm::{Outcome, Runner, fuzz_messages, run_seed, run_seeds, run_snapshot_seed},
    trace::Trace,
};

/// The search clones its state for each transition, so allocation dominates its time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Args)]
struct Mode {
    /// Mutates messages in transit, and fails only on a panic.
    #[arg(long)]
    fuzz: bool,
    /// Simulates guests and their attachments instead of the replication.
    #[arg(long, conflicts_with = "fuzz")]
    attachments: bool,
    /// Also creates, reads and deletes snapshots.
    #[arg(long, conflicts_with_all = ["fuzz", "attachments"])]
    snapshots: bool,
}

impl Mode {
    fn get_runner(&self) -> Runner {
        if self.fuzz {
            fuzz_messages
        } else if self.snapshots {
            run_snapshot_seed
        } else if self.attachments {
            run_attachment_seed
        } else {
            run_seed
        }
    }
}

#[derive(Parser)]
enum Command {
    /// Runs consecutive seeds, and prints the failures and the counts of rare states.
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 10_000)]
        seed_count: u64,
        /// Stops after this many failures.
        #[arg(long, default_value_t = 10)]
        max_failures: usize,
        #[command(flatten)]
        mode: Mode,
    },
    /// Prints every message, fault and event of one seed.
    Trace {
        seed: u64,
        #[command(flatten)]
        mode: Mode,
    },
    /// Explores every interleaving within the given bounds.
    Search(Bounds),
}

fn main() -> ExitCode {
    let is_success = match Command::parse() {
        Command::Run { first_seed, seed_count, max_failures, mode } => {
            let seeds = first_seed..first_seed.saturating_add(seed_count);
            let (failures, coverage) = run_seeds(mode.get_runner(), seeds, max_failures);
            coverage.0.iter().for_each(|(state, count)| println!("{count:>12} {state}"));
            failures
                .iter()
                .for_each(|(seed, violation)| println!("FAILED seed {seed}: {violation}"));
            failures.is_empty()
        }
        Command::Search(bounds) => {
            let result = run_search(bounds);
            match &result {
                Ok(counts) => println!("{counts:?}"),
                Err(failure) => println!("{}FAILED search: {}", failure.trace, failure.violation),
            }
            result.is_ok()
        }
        Command::Trace { seed, mode } => {
            let trace = Trace::new();
            let (outcome, _) = mode.get_runner()(seed, trace.clone());
            println!("{}{outcome:?}", trace.take_text());
            !matches!(outcome, Outcome::Failed(_))
        }
    };
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
