//! The state that the driver publishes for metrics, `/health` and the registration in etcd.
//!
//! Readers never wait for the driver, so they can report a driver that is blocked on the disk.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use mirrorvol_core::{
    node::NodeStatistics,
    store::{StoreHealth, space::SpaceReport},
};
use mirrorvol_metadata::{NodeRegistration, Registration};
use mirrorvol_storage::StorageStatistics;
use mirrorvol_telemetry::Health;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    space_reports::{ReportBudget, is_report_due},
    write_stages::WriteStages,
};

/// A disk with an operation that has been running for this long is reported as hung.
const HUNG_DISK_TIMEOUT: Duration = Duration::from_secs(5);
/// What `/health` answers until the node listens.
pub const RECOVERY_REASON: &str = "recovery is running";
const SHUTDOWN_REASON: &str = "the node is shutting down";
const HUNG_DISK_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(crate) struct Snapshot {
    pub node: NodeStatistics,
    pub engine: StorageStatistics,
    /// `None` until recovery has finished.
    pub health: Option<StoreHealth>,
    pub space: SpaceReport,
    pub replica_count: usize,
    pub connection_count: usize,
    pub write_stages: WriteStages,
}

impl Snapshot {
    pub fn is_full(&self) -> bool {
        self.health == Some(StoreHealth::Full) || self.space.is_full()
    }
}

#[derive(Debug, Default)]
pub(crate) struct Status {
    snapshot: Mutex<Snapshot>,
    oldest_operation_time: Mutex<Option<Instant>>,
    health_change: Notify,
    has_registered: AtomicBool,
    is_shutting_down: AtomicBool,
    /// Why recovery has not started.
    startup_error: Mutex<Option<String>>,
}

impl Status {
    pub fn get_snapshot(&self) -> Snapshot {
        self.snapshot.lock().clone()
    }

    /// Returns the previous snapshot.
    pub fn replace_snapshot(&self, snapshot: Snapshot) -> Snapshot {
        let mut current = self.snapshot.lock();
        if current.health != snapshot.health {
            self.health_change.notify_one();
        }
        std::mem::replace(&mut current, snapshot)
    }

    /// Returns the previous error.
    pub fn replace_startup_error(&self, error: Option<String>) -> Option<String> {
        std::mem::replace(&mut self.startup_error.lock(), error)
    }

    pub fn set_oldest_operation_time(&self, time: Option<Instant>) {
        *self.oldest_operation_time.lock() = time;
    }

    /// The drivers have ended, so the operation that they last reported is no sign of a hung disk.
    pub fn begin_shutdown(&self) {
        self.is_shutting_down.store(true, Ordering::Relaxed);
        self.set_oldest_operation_time(None);
    }

    fn is_disk_full(&self) -> bool {
        self.snapshot.lock().health == Some(StoreHealth::Full)
    }

    /// Returns why the disk serves neither reads nor writes, if that is so.
    pub fn find_disk_error(&self) -> Option<String> {
        let oldest_operation_time = *self.oldest_operation_time.lock();
        let is_hung = oldest_operation_time.is_some_and(|time| time.elapsed() >= HUNG_DISK_TIMEOUT);
        match &self.snapshot.lock().health {
            None => Some(RECOVERY_REASON.into()),
            Some(StoreHealth::Failed(cause)) => Some(format!("the disk has failed: {cause}")),
            _ if is_hung => Some(format!("a disk operation has exceeded {HUNG_DISK_TIMEOUT:?}")),
            Some(StoreHealth::Full | StoreHealth::Ready) => None,
        }
    }

    /// Only the first registration counts, because a node keeps serving while etcd is down.
    pub fn get_health(&self) -> Health {
        let startup_error = self.startup_error.lock().clone();
        match startup_error.or_else(|| self.find_disk_error()) {
            Some(error) => Err(error),
            None if self.is_shutting_down.load(Ordering::Relaxed) => Err(SHUTDOWN_REASON.into()),
            None if self.is_disk_full() => Err("the file system is full".into()),
            None if self.has_registered.load(Ordering::Relaxed) => Ok(()),
            None => Err("the node is serving, but has not registered in etcd yet".into()),
        }
    }

    /// Keeps `registration` and `get_health` up to date. It never returns. Without a configured
    /// `capacity_bytes`, the capacity follows the size of the file system.
    pub async fn maintain_registration(
        &self,
        registration: &Registration<NodeRegistration>,
        capacity_bytes: Option<u64>,
    ) {
        let record_registration = async {
            registration.wait_until_registered().await;
            self.has_registered.store(true, Ordering::Relaxed);
        };
        tokio::join!(
            record_registration,
            self.report_disk_errors(registration),
            self.report_space(registration, capacity_bytes)
        );
    }

    async fn report_space(
        &self,
        registration: &Registration<NodeRegistration>,
        capacity_bytes: Option<u64>,
    ) {
        let (mut report_time, mut change_time) = (Instant::now(), Instant::now());
        let (mut previous, mut budget) = (SpaceReport::default(), ReportBudget::default());
        loop {
            tokio::time::sleep(SPACE_CHECK_INTERVAL).await;
            let space = self.snapshot.lock().space.clone();
            if !previous.has_same_replicas(&space) {
                (previous, change_time) = (space.clone(), Instant::now());
            }
            registration.update_value(|value| {
                let age = report_time.elapsed();
                if is_report_due(&value.space, &space, age, change_time.elapsed(), &budget) {
                    if space.is_full() && !value.space.is_full() {
                        tracing::warn!(
                            space.free_bytes,
                            "the node refuses writes that allocate blocks"
                        );
                    }
                    budget.record_report(age);
                    value.capacity_bytes = capacity_bytes.unwrap_or(space.size_bytes);
                    (value.space, report_time) = (space, Instant::now());
                }
            });
        }
    }

    /// Logs each change of the disk's state and copies it to `registration`.
    async fn report_disk_errors(&self, registration: &Registration<NodeRegistration>) {
        let mut reported_state = (None, false);
        loop {
            let change = self.health_change.notified();
            let _ = tokio::time::timeout(HUNG_DISK_CHECK_INTERVAL, change).await;
            let state = (self.find_disk_error(), self.is_disk_full());
            if state != reported_state {
                match &state {
                    (Some(error), _) => tracing::error!(error, "the disk is unusable"),
                    (None, true) => tracing::error!("the file system is full: free some space"),
                    (None, false) => tracing::info!("the disk takes writes again"),
                }
                reported_state = state.clone();
                registration.update_value(|value| (value.disk_error, value.is_disk_full) = state);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn final_checkpoint_is_reported_as_a_shutdown() {
        let status = Status::default();
        status
            .replace_snapshot(Snapshot { health: Some(StoreHealth::Ready), ..Default::default() });
        status.set_oldest_operation_time(Some(Instant::now() - HUNG_DISK_TIMEOUT));
        status.begin_shutdown();
        assert_eq!(status.get_health(), Err(SHUTDOWN_REASON.into()));
        assert_eq!(status.find_disk_error(), None);
    }

    #[test]
    fn old_operation_reports_hung_disk_until_it_completes() {
        let status = Status::default();
        assert_eq!(status.find_disk_error().unwrap(), RECOVERY_REASON);
        status
            .replace_snapshot(Snapshot { health: Some(StoreHealth::Ready), ..Default::default() });
        status.set_oldest_operation_time(Some(Instant::now() - HUNG_DISK_TIMEOUT));
        assert_eq!(status.find_disk_error().unwrap(), "a disk operation has exceeded 5s");
        status.set_oldest_operation_time(None);
        assert_eq!(status.find_disk_error(), None);
    }
}
