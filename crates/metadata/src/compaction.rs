//! Bounds etcd's history by its size. Each process does that for its own writes, so it needs no
//! controller, and an idle process sends nothing.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{
    Client, Error,
    etcd::{
        messages::{CompactionRequest, RangeRequest, StatusRequest},
        transport::{CALL_TIMEOUT, Priority, Transport},
        watch_stream::build_probe_read,
    },
};

/// A process reads etcd's size each time that it has written this much.
const CHECK_INTERVAL_BYTES: u64 = 1 << 20;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Present values can exceed the threshold by themselves, and only a command deletes those.
const MAX_COMMAND_DELAY: Duration = Duration::from_secs(5);
const QUOTA_METRIC_PREFIX: &str = "etcd_server_quota_backend_bytes ";
/// That of etcd. It applies if the member's metrics cannot be read.
const DEFAULT_QUOTA_BYTES: u64 = 2 << 30;
const QUOTA_VALIDITY: Duration = Duration::from_mins(1);

/// Each level after `Low` starts at a further eighth of the quota.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum SpaceUsage {
    Low,
    /// The history is compacted.
    Elevated,
    /// Commands wait for the compaction.
    High,
    Critical,
}

impl SpaceUsage {
    /// The pages of a listing and the start of a watch need the recent history. Under continuous
    /// writes, etcd holds one to three times this much.
    fn get_retention(self) -> Duration {
        match self {
            Self::Low | Self::Elevated => Duration::from_secs(15),
            Self::High => Duration::from_secs(5),
            Self::Critical => POLL_INTERVAL,
        }
    }
}

/// Starts a task that ends with `transport`. Returns the usage during a compaction, and else `Low`.
pub fn start_compactor(transport: &Arc<Transport>) -> watch::Receiver<SpaceUsage> {
    let (usage, receiver) = watch::channel(SpaceUsage::Low);
    let written_bytes = transport.written_bytes.subscribe();
    let compactor = Compactor { usage, quota: None };
    tokio::spawn(compactor.follow_writes(Arc::downgrade(transport), written_bytes));
    receiver
}

struct Compactor {
    usage: watch::Sender<SpaceUsage>,
    /// The quota in bytes, and the time of its read.
    quota: Option<(u64, Instant)>,
}

impl Compactor {
    async fn follow_writes(
        mut self,
        transport: Weak<Transport>,
        mut written_bytes: watch::Receiver<u64>,
    ) {
        // A fleet of processes that each write little must check as often as a single one.
        let mut check_bytes = fastrand::u64(1..=CHECK_INTERVAL_BYTES);
        while let Ok(bytes) = written_bytes.wait_for(|&it| it >= check_bytes).await.map(|it| *it)
            && let Some(transport) = transport.upgrade()
        {
            check_bytes = bytes + CHECK_INTERVAL_BYTES;
            if let Err(error) = self.compact_large_history(&transport).await {
                tracing::warn!(%error, "cannot compact etcd");
            }
            self.usage.send_replace(SpaceUsage::Low);
        }
    }

    async fn compact_large_history(&mut self, transport: &Transport) -> Result<(), Error> {
        let (usage, first_revision) = self.read_usage(transport).await?;
        if usage == SpaceUsage::Low {
            return Ok(());
        }
        let revision = self.wait_for_retention(transport).await?;
        self.wait_for_retention(transport).await?;
        // Each compaction scans all keys, so it is omitted if another process has just made one.
        let read = RangeRequest { revision: first_revision, ..build_probe_read() };
        match transport.call(read, Priority::Background).await {
            Ok(_) => compact_history(transport, select_compactable_revision(revision)).await,
            Err(Error::Compacted) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Returns etcd's revision at the end of the wait.
    async fn wait_for_retention(&mut self, transport: &Transport) -> Result<i64, Error> {
        let start_time = Instant::now();
        loop {
            sleep(POLL_INTERVAL).await;
            let (usage, revision) = self.read_usage(transport).await?;
            if start_time.elapsed() >= usage.get_retention() {
                return Ok(revision);
            }
        }
    }

    /// Publishes the usage, and returns it with etcd's revision.
    async fn read_usage(&mut self, transport: &Transport) -> Result<(SpaceUsage, i64), Error> {
        let status = transport.call(StatusRequest {}, Priority::Background).await?.response;
        let usage = match status.used_bytes.saturating_mul(8) / self.read_quota(transport).await {
            0 => SpaceUsage::Low,
            1 => SpaceUsage::Elevated,
            2 => SpaceUsage::High,
            _ => SpaceUsage::Critical,
        };
        self.usage.send_replace(usage);
        Ok((usage, status.header.revision))
    }

    /// The status of etcd 3.4 and 3.5 lacks the quota.
    async fn read_quota(&mut self, transport: &Transport) -> u64 {
        if self.quota.is_none_or(|(_, time)| time.elapsed() >= QUOTA_VALIDITY) {
            let read = transport.read_member_metrics(transport.get_preferred_index());
            let metrics = timeout(CALL_TIMEOUT, read).await.ok().and_then(Result::ok);
            let bytes = metrics.as_deref().and_then(parse_quota);
            let bytes = bytes.or(self.quota.map(|(bytes, _)| bytes));
            self.quota = Some((bytes.unwrap_or(DEFAULT_QUOTA_BYTES), Instant::now()));
        }
        self.quota.map_or(DEFAULT_QUOTA_BYTES, |(bytes, _)| bytes)
    }
}

/// Returns `None` also if the quota is disabled, which etcd reports as a negative one.
fn parse_quota(metrics: &str) -> Option<u64> {
    let text = metrics.lines().find_map(|line| line.strip_prefix(QUOTA_METRIC_PREFIX))?;
    Some(text.parse::<f64>().ok()? as u64).filter(|&bytes| bytes > 0)
}

/// The newest revision may be a deletion. Before 3.4.32 and 3.5.14, a member that crashes while it
/// compacts such a revision restarts with a lower one.
pub fn select_compactable_revision(newest_revision: i64) -> i64 {
    newest_revision - 1
}

/// Returns once the space is free, so that compactions do not queue up in etcd.
async fn compact_history(transport: &Transport, revision: i64) -> Result<(), Error> {
    let request = CompactionRequest { revision, is_physical: true };
    match transport.call(request, Priority::Background).await {
        Ok(_) | Err(Error::Compacted) => Ok(()),
        Err(error) => Err(error),
    }
}

impl Client {
    /// Discards etcd's history before `revision`. Watches that are further behind list again.
    pub async fn compact_history(&self, revision: i64) -> Result<(), Error> {
        compact_history(&self.transport, revision).await
    }

    /// Waits up to `MAX_COMMAND_DELAY` while the history grows faster than it is compacted.
    pub async fn wait_for_compaction(&self) {
        let mut usage = self.space_usage.clone();
        let _ = timeout(MAX_COMMAND_DELAY, usage.wait_for(|&it| it < SpaceUsage::High)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quota_is_parsed_from_the_metrics_unless_it_is_disabled() {
        let parse_value = |value| {
            parse_quota(&format!(
                "# TYPE {QUOTA_METRIC_PREFIX}gauge\n{QUOTA_METRIC_PREFIX}{value}\n"
            ))
        };
        assert_eq!(["8.589934592e+09", "-1", "0"].map(parse_value), [Some(8 << 30), None, None]);
    }
}
