//! The fault runner: injects seeded faults into a cluster of real processes under load, records
//! every request and reply, and checks the promises of `docs/internals/fault-model.md`.

pub mod checker;
mod cluster;
pub mod disk;
mod faults;
pub mod history;
mod invariants;
pub mod latency;
pub mod network;
pub mod options;
pub mod run;
pub mod workload;

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};

pub use self::faults::{FaultKind, SiteRecovery};

/// Polls `probe` until it succeeds. Its last error explains a timeout.
fn wait_until<T>(
    condition: &str,
    timeout: Duration,
    mut probe: impl FnMut() -> Result<T>,
) -> Result<T> {
    let start = Instant::now();
    loop {
        let result = probe();
        if result.is_ok() || start.elapsed() >= timeout {
            return result
                .with_context(|| format!("timed out after {timeout:?} until {condition}"));
        }
        thread::sleep(
            (start.elapsed() / 4).clamp(Duration::from_millis(2), Duration::from_millis(200)),
        );
    }
}
