//! Runs the simulator or the exhaustive search from the command line.

use std::{collections::BTreeMap, process::ExitCode};

use clap::{Args, Parser};
use mirrorvol_sim::{
    attachments::run_attachment_seed,
    search::{Bounds, run_search},
    simulation::Coverage,
    swarm::{Outcome, Workload, run_seeds},
    trace::Trace,
    violation::Violation,
};

/// The search clones its state for each transition, so allocation dominates its time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Args)]
struct Mode {
    #[command(flatten)]
    workload: Workload,
    /// Mutates messages in transit, and fails only on a panic.
    #[arg(long)]
    fuzz: bool,
    /// Simulates guests and their attachments instead of the replication.
    #[arg(long, conflicts_with_all = ["fuzz", "focus", "has_snapshots", "has_clones"])]
    attachments: bool,
}

impl Mode {
    fn run_seed(&self, seed: u64, trace: Trace) -> (Outcome, Coverage) {
        if self.attachments {
            run_attachment_seed(seed, trace)
        } else if self.fuzz {
            self.workload.fuzz_messages(seed, trace)
        } else {
            self.workload.run_seed(seed, trace)
        }
    }

    /// Returns one line, whose fields are separated by ` | `.
    fn describe_failure(&self, seed: u64, violation: &Violation) -> String {
        let (options, settings) = if self.attachments {
            ("--attachments".into(), String::new())
        } else {
            let fuzz = if self.fuzz { " --fuzz" } else { "" };
            (format!("{}{fuzz}", self.workload), self.workload.describe_settings(seed))
        };
        let (signature, detail) = (violation.get_signature(), violation.detail.replace('\n', " "));
        format!("FAILED seed {seed} {options} | {settings} | {signature} | {detail}")
    }
}

#[derive(Parser)]
enum Command {
    /// Runs consecutive seeds, and prints the counts of rare states, the failures, and the count
    /// of each failure's signature.
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 10_000)]
        seed_count: u64,
        /// Stops after this many failures.
        #[arg(long, default_value_t = 1000)]
        max_failures: usize,
        #[command(flatten)]
        mode: Mode,
    },
    /// Prints every message, fault and event of one seed.
    Trace {
        seed: u64,
        /// Injects only the disruptions with these indexes, which `minimize` prints.
        #[arg(long, value_delimiter = ',', num_args = 0.., conflicts_with_all = ["fuzz", "attachments"])]
        disruptions: Option<Vec<u32>>,
        #[command(flatten)]
        mode: Mode,
    },
    /// Removes the disruptions of a failing seed that its failure does not need.
    Minimize {
        seed: u64,
        #[command(flatten)]
        workload: Workload,
    },
    /// Prints the options of each kind of seeded run, one kind in each line.
    ListModes,
    /// Explores every interleaving within the given bounds.
    Search(Bounds),
}

fn print_failures(mode: &Mode, failures: &[(u64, Violation)]) {
    let mut signature_counts = BTreeMap::<_, usize>::new();
    for (seed, violation) in failures {
        println!("{}", mode.describe_failure(*seed, violation));
        *signature_counts.entry(violation.get_signature()).or_default() += 1;
    }
    for (signature, count) in signature_counts {
        println!("{count:>12} signature: {signature}");
    }
}

fn replay_disruptions(workload: Workload, seed: u64, indexes: &[u32], trace: Trace) -> Outcome {
    let (_, mut entries) = workload.list_disruptions(seed);
    if let Some(index) = indexes.iter().find(|&&index| index as usize >= entries.len()) {
        eprintln!("--disruptions has index {index}, but seed {seed} has {} entries", entries.len());
        std::process::exit(2);
    }
    entries.retain(|entry| indexes.contains(&entry.index));
    workload.replay_disruptions(seed, &entries, trace)
}

/// Returns `false` if `seed` passes.
fn print_minimal_disruptions(workload: Workload, seed: u64) -> bool {
    let Some(entries) = workload.minimize_disruptions(seed) else {
        eprintln!("seed {seed} passes with {workload}, so it has no failure to minimize");
        return false;
    };
    entries.iter().for_each(|entry| println!("{entry}"));
    let indexes = Vec::from_iter(entries.iter().map(|entry| entry.index.to_string()));
    println!("trace {seed} {workload} --disruptions {}", indexes.join(","));
    true
}

fn main() -> ExitCode {
    let is_success = match Command::parse() {
        Command::Run { first_seed, seed_count, max_failures, mode } => {
            let seeds = first_seed..first_seed.saturating_add(seed_count);
            let (failures, coverage) =
                run_seeds(|seed, trace| mode.run_seed(seed, trace), seeds, max_failures);
            coverage.0.iter().for_each(|(state, count)| println!("{count:>12} {state}"));
            print_failures(&mode, &failures);
            failures.is_empty()
        }
        Command::ListModes => {
            Workload::iterate_all().for_each(|workload| println!("{workload}"));
            println!("--attachments");
            true
        }
        Command::Search(bounds) => {
            let result = run_search(bounds);
            match &result {
                Ok(counts) => println!("{counts:?}"),
                Err(failure) => println!("{}FAILED search: {}", failure.trace, failure.violation),
            }
            result.is_ok()
        }
        Command::Trace { seed, disruptions, mode } => {
            let trace = Trace::new();
            let outcome = match disruptions {
                Some(indexes) => replay_disruptions(mode.workload, seed, &indexes, trace.clone()),
                None => mode.run_seed(seed, trace.clone()).0,
            };
            print!("{}", trace.take_text());
            match &outcome {
                Outcome::Failed(violation) => {
                    println!("{}", mode.describe_failure(seed, violation));
                }
                outcome => println!("{outcome:?}"),
            }
            !matches!(outcome, Outcome::Failed(_))
        }
        Command::Minimize { seed, workload } => print_minimal_disruptions(workload, seed),
    };
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
