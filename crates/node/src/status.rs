//! The node's state for metrics, `/health` and the registration in etcd.
//!
//! Readers take a snapshot on demand, so the driver needs no timer to publish one.

use std::{
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use mirrorvol_core::{
    node::{Node, NodeStatistics},
    store::{Store, StoreHealth, space::SpaceReport},
};
use mirrorvol_metadata::{NodeRegistration, Registration};
use mirrorvol_storage::{Engine, StorageStatistics};
use mirrorvol_telemetry::Health;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::space_reports::{have_same_replicas, is_report_due};

/// A disk with an operation that has been running for this long is reported as hung.
const HUNG_DISK_TIMEOUT: Duration = Duration::from_secs(5);
/// What `/health` answers until the node listens.
pub const RECOVERY_REASON: &str = "recovery is running";
const SHUTDOWN_REASON: &str = "the node is shutting down";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(crate) struct Snapshot {
    pub node: NodeStatistics,
    pub engine: StorageStatistics,
    /// `None` until recovery has finished.
    pub health: Option<StoreHealth>,
    pub oldest_operation_age: Duration,
    pub space: SpaceReport,
    pub replica_count: usize,
    pub connection_count: usize,
}

impl Snapshot {
    pub fn is_full(&self) -> bool {
        self.is_disk_full() || self.space.is_full()
    }

    fn is_disk_full(&self) -> bool {
        self.health == Some(StoreHealth::Full)
    }

    /// Returns why the disk serves neither reads nor writes, if that is so.
    pub fn find_disk_error(&self) -> Option<String> {
        match &self.health {
            None => Some(RECOVERY_REASON.into()),
            Some(StoreHealth::Failed(cause)) => Some(format!("the disk has failed: {cause}")),
            _ if self.oldest_operation_age >= HUNG_DISK_TIMEOUT => {
                Some(format!("a disk operation has exceeded {HUNG_DISK_TIMEOUT:?}"))
            }
            Some(StoreHealth::Full | StoreHealth::Ready) => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Status {
    /// With the origin of the times that it sees. `None` during recovery and the final checkpoint.
    node: Mutex<Option<(Node<Engine>, Instant)>>,
    /// Set before `node` is taken for the final checkpoint.
    final_snapshot: OnceLock<Snapshot>,
    connection_count: AtomicUsize,
    health_change: Notify,
    has_registered: AtomicBool,
    /// Why recovery has not started.
    startup_error: Mutex<Option<String>>,
}

impl Status {
    pub fn set_node(&self, node: Node<Engine>) {
        *self.node.lock() = Some((node, Instant::now()));
    }

    pub fn take_node(&self) -> Node<Engine> {
        self.final_snapshot.get_or_init(|| self.get_snapshot());
        self.node.lock().take().expect("set_node was called").0
    }

    /// `update` must not block, because readers wait for it.
    pub fn update_node<T>(&self, update: impl FnOnce(&mut Node<Engine>, Instant) -> T) -> T {
        let mut guard = self.node.lock();
        let (node, origin) = guard.as_mut().expect("set_node was called");
        update(node, *origin)
    }

    pub fn get_snapshot(&self) -> Snapshot {
        let Some((node, origin)) = &*self.node.lock() else {
            return self.final_snapshot.get().cloned().unwrap_or_default();
        };
        let (engine, now) = (node.get_store(), origin.elapsed());
        Snapshot {
            node: node.get_statistics(),
            engine: engine.get_statistics(),
            health: Some(engine.get_health().clone()),
            oldest_operation_age: now - engine.get_oldest_operation_time().unwrap_or(now),
            space: engine.build_space_report(),
            replica_count: engine.list_replicas().count(),
            connection_count: self.connection_count.load(Ordering::Relaxed),
        }
    }

    pub fn set_connection_count(&self, connection_count: usize) {
        self.connection_count.store(connection_count, Ordering::Relaxed);
    }

    pub fn notify_health_change(&self) {
        self.health_change.notify_one();
    }

    /// Returns the previous error.
    pub fn replace_startup_error(&self, error: Option<String>) -> Option<String> {
        std::mem::replace(&mut self.startup_error.lock(), error)
    }

    /// Only the first registration counts, because a node keeps serving while etcd is down.
    pub fn get_health(&self) -> Health {
        let (startup_error, snapshot) = (self.startup_error.lock().clone(), self.get_snapshot());
        match startup_error.or_else(|| snapshot.find_disk_error()) {
            Some(error) => Err(error),
            None if self.final_snapshot.get().is_some() => Err(SHUTDOWN_REASON.into()),
            None if snapshot.is_disk_full() => Err("the file system is full".into()),
            None if self.has_registered.load(Ordering::Relaxed) => Ok(()),
            None => Err("the node is serving, but has not registered in etcd yet".into()),
        }
    }

    /// Keeps `registration` and `get_health` up to date. It never returns.
    pub async fn maintain_registration(&self, registration: &Registration<NodeRegistration>) {
        let record_registration = async {
            registration.wait_until_registered().await;
            self.has_registered.store(true, Ordering::Relaxed);
        };
        tokio::join!(record_registration, self.report_changes(registration));
    }

    async fn report_changes(&self, registration: &Registration<NodeRegistration>) {
        let (mut report_time, mut change_time) = (Instant::now(), Instant::now());
        let mut previous = SpaceReport::default();
        loop {
            let _ = tokio::time::timeout(CHECK_INTERVAL, self.health_change.notified()).await;
            let snapshot = self.get_snapshot();
            if !have_same_replicas(&previous, &snapshot.space) {
                (previous, change_time) = (snapshot.space.clone(), Instant::now());
            }
            registration.update_value(|value| {
                report_disk_state(value, &snapshot);
                let space = snapshot.space;
                if is_report_due(&value.space, &space, report_time.elapsed(), change_time.elapsed())
                {
                    if space.is_full() && !value.space.is_full() {
                        tracing::warn!(
                            space.free_bytes,
                            "the node refuses writes that allocate blocks"
                        );
                    }
                    (value.space, report_time) = (space, Instant::now());
                }
            });
        }
    }
}

/// Logs a change of the disk's state and copies it to `value`.
fn report_disk_state(value: &mut NodeRegistration, snapshot: &Snapshot) {
    let (disk_error, is_disk_full) = (snapshot.find_disk_error(), snapshot.is_disk_full());
    if (&disk_error, is_disk_full) == (&value.disk_error, value.is_disk_full) {
        return;
    }
    match (&disk_error, is_disk_full) {
        (Some(error), _) => tracing::error!(error, "the disk is unusable"),
        (None, true) => tracing::error!("the file system is full: free some space"),
        (None, false) => tracing::info!("the disk takes writes again"),
    }
    (value.disk_error, value.is_disk_full) = (disk_error, is_disk_full);
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::{
        id::{ClusterId, Incarnation},
        node::NodeConfig,
    };
    use mirrorvol_storage::{Backend, FileDisk, NodeIdentity, StorageConfig};

    use super::*;

    #[test]
    fn final_checkpoint_is_reported_as_a_shutdown() {
        let directory = tempfile::tempdir().unwrap();
        let mut disk = FileDisk::open(directory.path(), Backend::default()).unwrap();
        let identity = NodeIdentity { cluster: ClusterId(1), node: "a".parse().unwrap() };
        let (engine, _) =
            Engine::open(&mut disk, StorageConfig::for_simulation(), &identity, 1).unwrap();
        let status = Status::default();
        status.set_node(Node::new(NodeConfig::default(), identity.node, Incarnation(1), engine));
        status.take_node();
        assert_eq!(status.get_health(), Err(SHUTDOWN_REASON.into()));
        assert_eq!(status.get_snapshot().find_disk_error(), None);
    }

    #[test]
    fn old_operation_reports_hung_disk_until_it_completes() {
        let mut snapshot = Status::default().get_snapshot();
        assert_eq!(snapshot.find_disk_error().unwrap(), RECOVERY_REASON);
        snapshot.health = Some(StoreHealth::Ready);
        snapshot.oldest_operation_age = HUNG_DISK_TIMEOUT;
        assert_eq!(snapshot.find_disk_error().unwrap(), "a disk operation has exceeded 5s");
        snapshot.oldest_operation_age = Duration::ZERO;
        assert_eq!(snapshot.find_disk_error(), None);
    }
}
