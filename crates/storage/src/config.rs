//! Sizes and intervals of the storage engine.

use std::time::Duration;

use mirrorvol_core::format::{ActiveFormat, Feature, Format};

use crate::buffer::PAGE_BYTES;

/// A commit starts beside running ones only if they are smaller than this. Large ones keep the
/// device busy, and a further commit would only add a flush.
pub const MAX_OVERLAPPED_BYTES: u64 = 256 << 10;

/// The smallest log that fits the default `max_append_bytes`.
pub const MIN_LOG_BYTES: u64 = 4 << 20;
/// The smallest overlay that holds several writes of the largest size.
pub const MIN_OVERLAY_BYTES: u64 = 1 << 20;
/// The smallest reserve file that always has room for a write of the largest size.
const MIN_RESERVE_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct StorageConfig {
    /// The size of the log in a newly formatted directory. An existing log keeps its size.
    pub log_bytes: u64,
    /// The memory for blocks that are not yet in their images. A checkpoint applies a quarter of
    /// it, or up to half after it has yielded to commits.
    pub overlay_bytes: u64,
    /// A checkpoint starts early only with this much work. A smaller one consists mostly of its
    /// stamps and syncs, whose number does not fall with its size.
    pub min_checkpoint_bytes: u64,
    /// The memory for checksums that are not yet in their table files. The more there are, the
    /// more of them share each write of a table page.
    pub table_backlog_bytes: u64,
    /// Merges can be postponed until the backlog exceeds `table_backlog_bytes` by this much.
    pub max_excess_backlog_bytes: u64,
    /// The memory for verified pages of checksums and digests.
    pub table_cache_bytes: u64,
    /// The most that the caller appends after one call of `has_capacity`. The default covers a
    /// full lineage with the longest node names, the bitmap of the largest volume and one write.
    pub max_append_bytes: u64,
    /// A log batch is closed once it has this size.
    pub batch_bytes: u64,
    /// The cluster's format. The engine writes nothing that needs a later one.
    pub active_format: ActiveFormat,
    /// The most log batches that are written concurrently.
    pub commit_depth: usize,
    /// The most checkpoint I/O in flight. It bounds the delay that a checkpoint adds to a commit.
    pub apply_window_bytes: u64,
    /// The rate of a checkpoint that writers do not drive. A seek counts as 32 KiB.
    pub min_apply_bytes_per_second: u64,
    /// The overlay is applied and freed once no block has been written for this long.
    pub idle_timeout: Duration,
    /// The time between attempts to continue a checkpoint on a full file system.
    pub retry_interval: Duration,
    /// Limits the margin, which is otherwise 5% of the file system. No block is allocated in it.
    pub max_margin_bytes: u64,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("storage setting {name} is {value}, but must be at least {minimum}")]
pub struct ConfigError {
    name: &'static str,
    value: u64,
    minimum: u64,
}

impl Default for StorageConfig {
    fn default() -> Self {
        Self {
            log_bytes: 512 << 20,
            overlay_bytes: 320 << 20,
            min_checkpoint_bytes: 8 << 20,
            table_backlog_bytes: 96 << 20,
            max_excess_backlog_bytes: 32 << 20,
            table_cache_bytes: 32 << 20,
            max_append_bytes: 3584 << 10,
            batch_bytes: 1 << 20,
            active_format: ActiveFormat::default(),
            commit_depth: 4,
            apply_window_bytes: 2 << 20,
            min_apply_bytes_per_second: 8 << 20,
            idle_timeout: Duration::from_secs(10),
            retry_interval: Duration::from_secs(1),
            max_margin_bytes: u64::MAX,
        }
    }
}

impl StorageConfig {
    /// Checkpoints every few writes and wraps the log constantly. A write of any size still fits.
    pub fn for_simulation() -> Self {
        Self {
            log_bytes: 512 << 10,
            overlay_bytes: 64 << 10,
            min_checkpoint_bytes: 16 << 10,
            table_backlog_bytes: 128,
            active_format: ActiveFormat::new(Format::NEWEST),
            max_excess_backlog_bytes: 32 << 20,
            table_cache_bytes: 16 << 10,
            max_append_bytes: 384 << 10,
            batch_bytes: 16 << 10,
            apply_window_bytes: 256 << 10,
            min_apply_bytes_per_second: 64 << 20,
            idle_timeout: Duration::from_millis(500),
            retry_interval: Duration::from_millis(100),
            ..Self::default()
        }
    }

    /// Returns this configuration for a log of `log_bytes`, rounded down to whole pages.
    pub(crate) fn validate_for_log(&self, log_bytes: u64) -> Result<Self, ConfigError> {
        let page_bytes = PAGE_BYTES as u64;
        let limits = [
            ("max_append_bytes", self.max_append_bytes, 4 * page_bytes),
            ("log_bytes", log_bytes, self.max_append_bytes.saturating_add(4 * page_bytes)),
            ("overlay_bytes", self.overlay_bytes, 4 * page_bytes),
            ("commit_depth", self.commit_depth as u64, 1),
            ("min_apply_bytes_per_second", self.min_apply_bytes_per_second, 1),
        ];
        match limits.into_iter().find(|(_, value, minimum)| value < minimum) {
            Some((name, value, minimum)) => Err(ConfigError { name, value, minimum }),
            None => Ok(Self { log_bytes: log_bytes / page_bytes * page_bytes, ..self.clone() }),
        }
    }

    /// Returns the length of an idle node's reserve file. Half of it takes the writes that arrive
    /// while the file grows, and the other half is for metadata.
    pub fn get_min_reserve_bytes(&self) -> u64 {
        (self.log_bytes / 8).max(2 * self.max_append_bytes).max(MIN_RESERVE_BYTES)
    }

    pub fn has_unlogged_installs(&self) -> bool {
        self.active_format.is_enabled(Feature::UnloggedInstalls)
    }

    /// Returns the data of unfinished unlogged installs at which a resync waits.
    pub(crate) fn get_install_window_bytes(&self) -> u64 {
        (self.overlay_bytes / 6).min(self.log_bytes / 16)
    }

    /// Returns the cost of one background write while the device has time for commits.
    pub(crate) fn get_step_bytes(&self) -> u64 {
        self.apply_window_bytes / 8
    }

    /// Returns how much a resync installs without an image before a checkpoint starts early, to
    /// create one.
    pub(crate) fn get_early_checkpoint_bytes(&self) -> u64 {
        self.overlay_bytes / 48
    }

    /// Returns the most log space that concurrent commits cover. Earlier releases overlapped two
    /// batches of any size.
    pub(crate) fn get_in_flight_bytes(&self) -> u64 {
        let batch_bytes = self.batch_bytes + self.max_append_bytes;
        batch_bytes + batch_bytes.max(MAX_OVERLAPPED_BYTES)
    }

    /// The log space that one checkpoint covers. Two of these leave a quarter of the log for
    /// records without blocks while the file system is full.
    pub(crate) fn get_checkpoint_log_bytes(&self) -> u64 {
        (self.log_bytes / 8 * 3).min(self.log_bytes - self.max_append_bytes)
    }
}
