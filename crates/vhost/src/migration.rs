//! Keeps a guest from running with memory that a migration has left stale.
//!
//! QEMU discards the dirty page log of a closed connection unread, and still completes the migration.
//! The destination then lacks the data of reads that the guest has seen answered. So:
//!
//! - **A source stores nothing under logging without a permit.** The gateway grants it once the
//!   destination can find that the log is unread, and withdraws that record once QEMU has read it.
//! - **A front end whose guest has never run gets no further reply once it has enabled a queue,** until
//!   the gateway has found no such record. QEMU starts its devices before its processors.
//!
//! See `journal/bugs/lost-dirty-page-log.md`.

use std::{os::fd::AsFd, time::Duration};

use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::{channel::send_config_change, device::Device, error::DeviceError, queue::Queue};

/// Neither QEMU's read of the log nor a request behind untaken ones causes a notification.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The most that an outage of etcd adds to a migration's pause.
const RECORD_PROBE_TIMEOUT: Duration = Duration::from_millis(500);

/// Whether QEMU has all pages that a device has changed for this attachment.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum LogState {
    /// An earlier connection may have lost its log.
    #[default]
    Unknown,
    /// The guest runs during a migration, and the log has every page that QEMU lacks. The value numbers
    /// these periods.
    Storing(u64),
    /// The queues have stopped, and the log has every page that QEMU lacks.
    Unread,
    /// QEMU has read the log since the last store.
    Read,
    /// No migration runs.
    Disabled,
}

/// What a device tells its gateway.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct MigrationStatus {
    pub log: LogState,
    /// Set while the front end waits for `is_memory_current`. It is false if no queue has had a request.
    pub has_used_queues: Option<bool>,
    /// Accompanies `has_used_queues`. Without an answer, the rings may be newer than the last marker.
    pub has_answered_queues: bool,
    /// A ring has the marker of another memory. See `log_marker`.
    pub has_foreign_marker: bool,
    /// The front end has created its device on this connection, in this process of the gateway.
    pub is_new_device: bool,
    /// The rings show that QEMU has read the source's log. See `log_marker`.
    pub is_log_complete: bool,
    /// The reply to the stop of the last queue waits for `MigrationDecisions::removable_period`.
    pub is_stopping: bool,
}

/// How a destination learns of a death after the last marker is cleared.
#[derive(Clone, Copy, PartialEq)]
pub enum LogEvidence {
    Record,
    /// It needs not, since the connection outlasts that death. See `log_marker`.
    Marker,
}

/// What a gateway tells its device.
#[derive(Clone, Copy, Default)]
pub struct MigrationDecisions {
    /// Applies to the `LogState::Storing` with this number.
    pub permit: Option<(u64, LogEvidence)>,
    pub is_memory_current: Option<bool>,
    /// The markers are those of an abandoned migration, which this one has replaced.
    pub accepts_markers: bool,
    /// A source has not answered in time, so the memory is probably stale.
    pub is_overdue: bool,
    /// At the end of the `LogState::Storing` with this number, the gateway could change the record.
    pub removable_period: Option<u64>,
}

pub(crate) struct Migration {
    pub log: LogState,
    /// The permit for `log`.
    pub evidence: Option<LogEvidence>,
    pub is_memory_current: Option<bool>,
    pub is_new_device: bool,
    pub has_foreign_marker: bool,
    is_blocked: bool,
    period_count: u64,
    status: watch::Sender<MigrationStatus>,
    decisions: (watch::Sender<MigrationDecisions>, watch::Receiver<MigrationDecisions>),
}

impl Default for Migration {
    fn default() -> Self {
        let (log, evidence, is_memory_current, is_new_device, is_blocked, period_count, status) =
            Default::default();
        let decisions = watch::channel(MigrationDecisions::default());
        Self {
            log,
            evidence,
            is_memory_current,
            is_new_device,
            has_foreign_marker: false,
            is_blocked,
            period_count,
            status,
            decisions,
        }
    }
}

impl Migration {
    /// Returns false if the gateway may be unable to tell the destination that QEMU has read the log.
    pub async fn can_remove_record(&mut self) -> bool {
        let (LogState::Storing(number), Some(_)) = (self.log, self.evidence) else { return true };
        self.status.send_modify(|it| it.is_stopping = true);
        let answer = self.decisions.1.wait_for(|it| it.removable_period == Some(number));
        timeout(RECORD_PROBE_TIMEOUT, answer).await.is_ok()
    }
}

impl Device {
    /// The device serves no guest unless the caller answers. The status closes with the device.
    pub fn follow_migrations(
        &self,
    ) -> (watch::Receiver<MigrationStatus>, watch::Sender<MigrationDecisions>) {
        (self.migration.status.subscribe(), self.migration.decisions.0.clone())
    }

    /// Returns whether the device leaves the front end's messages unread, and so its guest paused.
    pub fn is_awaiting_verdict(&self) -> bool {
        self.migration.is_memory_current.is_none() && self.has_active_queue()
    }

    /// Returns whether the device may change the guest's memory.
    pub(crate) fn can_store(&self) -> bool {
        let is_permitted = self.memory.has_log() && self.migration.evidence.is_some();
        self.migration.is_memory_current == Some(true) && (!self.memory.is_logging || is_permitted)
    }

    /// Returns when `update_migration` is due, unless a message comes first.
    pub(crate) fn wait_for_migration_event(&self) -> impl Future<Output = ()> + use<> {
        let mut decisions = self.migration.decisions.1.clone();
        let needs_poll = self.memory.is_logging
            && (self.may_be_paused || self.migration.log == LogState::Unread);
        async move {
            tokio::select! {
                biased;
                _ = decisions.changed() => {}
                () = sleep(POLL_INTERVAL), if needs_poll => {}
            }
        }
    }

    /// Precedes each reply, and follows the end of the rings that its message has stopped.
    pub fn update_migration(&mut self) -> Result<(), DeviceError> {
        let MigrationDecisions { permit, is_memory_current, accepts_markers, is_overdue, .. } =
            *self.migration.decisions.1.borrow_and_update();
        let verdict = &mut self.migration.is_memory_current;
        *verdict = verdict.or(is_memory_current).or(self.has_run.then_some(true));
        if self.migration.has_foreign_marker && !accepts_markers {
            *verdict = verdict.map(|_| false);
        }
        if *verdict == Some(false) {
            return Err(DeviceError::StaleMemory);
        }
        if is_overdue && self.is_awaiting_verdict() {
            self.block_front_end();
        }
        self.update_presence();
        let log = self.find_log_state();
        let permit = permit.filter(|&(number, _)| log == LogState::Storing(number));
        (self.migration.log, self.migration.evidence) = (log, permit.map(|it| it.1));
        self.update_log_markers()?;
        let is_used = |queue: &Queue| queue.has_had_requests(&self.memory);
        let has_used_queues = self.is_awaiting_verdict().then(|| self.queues.iter().any(is_used));
        // A guest that has migrated may have missed a growth that this front end has read, and its
        // queues do not show a migration if they are unused.
        self.reported_size_bytes.take_if(|_| has_used_queues.is_some());
        let status = MigrationStatus {
            log,
            has_used_queues,
            has_answered_queues: has_used_queues.is_some()
                && self.queues.iter().any(|queue| queue.has_had_answers(&self.memory)),
            has_foreign_marker: self.migration.has_foreign_marker,
            is_new_device: self.migration.is_new_device,
            is_log_complete: self.queues.iter().any(|it| it.has_completion_marker),
            is_stopping: false,
        };
        self.migration.status.send_if_modified(|it| std::mem::replace(it, status) != status);
        Ok(())
    }

    /// QEMU clears each bit that it reads. It reads none while it waits for a reply, and then reads the
    /// whole log at once. So one bit that is set before a reply shows that.
    fn find_log_state(&mut self) -> LogState {
        let (log, is_started) =
            (self.migration.log, self.queues.iter().any(|it| it.kick.is_some()));
        let layout = self.queues.iter().filter(|it| it.was_started).find_map(Queue::get_layout);
        let Some(address) = layout.map(|layout| layout.used) else { return log };
        match log {
            // This may be a saved copy of the guest whose log was lost.
            _ if is_started && self.migration.is_memory_current.is_none() => log,
            _ if !self.memory.is_logging => LogState::Disabled,
            LogState::Storing(_) if is_started => log,
            // QEMU stops the queues of a running guest before its last read of the log. For a paused
            // one that read can come at any moment, and would miss a later store.
            _ if is_started && !self.may_be_paused => {
                self.migration.period_count += 1;
                LogState::Storing(self.migration.period_count)
            }
            LogState::Storing(_) | LogState::Unknown if !self.may_be_paused => {
                self.memory.log_pages(address, 1).ok();
                LogState::Unread
            }
            // A connection that begins with logging has marked all pages.
            LogState::Unknown | LogState::Unread
                if self.memory.is_page_logged(address) == Ok(false) =>
            {
                LogState::Read
            }
            _ => log,
        }
    }

    /// QEMU closes a connection with started queues only at its exit, so no migration has completed.
    pub fn note_hangup(&mut self) {
        if let LogState::Storing(_) = self.migration.log {
            self.migration.status.send_modify(|it| it.log = LogState::Disabled);
        }
    }

    /// Keeps the guest paused even after the end of this process. QEMU would run it once the connection
    /// has closed, and reads no announcement while it waits for a reply.
    pub fn block_front_end(&mut self) {
        if let Some(channel) = &self.backend_channel
            && !std::mem::replace(&mut self.migration.is_blocked, true)
        {
            send_config_change(channel, &[channel.as_fd(), self.socket.as_fd()]);
        }
    }
}
