//! The report of a command that checks several preconditions, and names each that fails.

use std::io::{Write, stdout};

use anyhow::{Result, ensure};
use serde::Serialize;

#[derive(Serialize)]
struct Check {
    precondition: String,
    /// The cause and the next step, or null if the precondition holds.
    failure: Option<String>,
}

#[derive(Default, Serialize)]
pub struct Checklist {
    checks: Vec<Check>,
}

impl Checklist {
    /// Returns the value of `result`, so that a caller can skip the checks that need it.
    pub fn add_result<T>(&mut self, precondition: &str, result: Result<T>) -> Option<T> {
        let failure = result.as_ref().err().map(|error| format!("{error:#}"));
        self.checks.push(Check { precondition: precondition.into(), failure });
        result.ok()
    }

    /// Prints every check, and fails if any has failed.
    pub fn print_report(&self, is_json: bool) -> Result<()> {
        if is_json {
            writeln!(stdout(), "{}", serde_json::to_string(self)?)?;
        }
        for Check { precondition, failure } in self.checks.iter().filter(|_| !is_json) {
            match failure {
                None => writeln!(stdout(), "ok      {precondition}")?,
                Some(failure) => writeln!(stdout(), "FAILED  {precondition}: {failure}")?,
            }
        }
        let failure_count = self.checks.iter().filter(|check| check.failure.is_some()).count();
        ensure!(
            failure_count == 0,
            "{failure_count} of {} checks failed: correct each, and run this command again",
            self.checks.len()
        );
        Ok(())
    }
}
