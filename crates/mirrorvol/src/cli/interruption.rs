//! Interruption of an image transfer.

use anyhow::{Result, bail};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Defers SIGINT, SIGTERM and SIGHUP from its creation until `run_until_signal`.
pub struct SignalHandlers([Signal; 3]);

impl SignalHandlers {
    pub fn install_handlers() -> Result<Self> {
        let [interrupt, terminate, hangup] =
            [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
        // A handler would replace the disposition that `nohup` has set.
        let hangup = if is_ignored(hangup) { terminate } else { hangup };
        Ok(Self([signal(interrupt)?, signal(terminate)?, signal(hangup)?]))
    }

    /// Turns a signal into an error, so that the caller removes its incomplete output.
    pub async fn run_until_signal<T>(
        &mut self,
        transfer: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let Self([interrupt, terminate, hangup]) = self;
        tokio::select! {
            result = transfer => return result,
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
            _ = hangup.recv() => {}
        }
        bail!("a signal interrupted the transfer: repeat the command to start again")
    }
}

fn is_ignored(kind: SignalKind) -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|text| u64::from_str_radix(text.trim(), 16).ok());
    mask.is_some_and(|mask| mask & (1 << (kind.as_raw_value() - 1)) != 0)
}
