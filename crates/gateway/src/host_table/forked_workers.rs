//! Which workers of a forwarder have exited, and so pass their bindings to later ones.
//!
//! A forwarder's worker exits with its connection, and a later one may serve the same guest. Workers
//! that run side by side are separate clients.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use mirrorvol_core::attachment::{Binding, ClientConnection, ProcessIdentity};
use tokio::time::{Instant, sleep};

use super::HostTable;
use crate::{connection::Connection, process::list_exited};

/// `socat` runs for up to half a second after one side of its connection has closed.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct WorkerConnection {
    name: String,
    process: ProcessIdentity,
    connection: Weak<Connection>,
}

/// Returns the workers among the processes of `bindings` that have exited.
pub async fn list_exited_workers(bindings: &[Binding]) -> Vec<ProcessIdentity> {
    let workers = bindings.iter().map(|it| &it.process).filter(|it| it.parent.is_some());
    let remove_parent = |it: &ProcessIdentity| ProcessIdentity { parent: None, ..it.clone() };
    let exited = list_exited(workers.clone().map(remove_parent).collect()).await;
    workers.filter(|it| exited.contains(&remove_parent(it))).cloned().collect()
}

impl HostTable {
    /// Lets the siblings of `process` that have lost their connections to `name` exit first.
    pub async fn wait_for_siblings(
        &self,
        name: &str,
        process: &ProcessIdentity,
        connection: &Arc<Connection>,
    ) {
        if process.parent.is_none() {
            return;
        }
        self.worker_connections.lock().push(WorkerConnection {
            name: name.to_owned(),
            process: process.clone(),
            connection: Arc::downgrade(connection),
        });
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while self.has_exiting_sibling(name, process).await && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn has_exiting_sibling(&self, name: &str, process: &ProcessIdentity) -> bool {
        let connected: Vec<_> = {
            let mut connections = self.worker_connections.lock();
            connections
                .retain(|it| it.connection.upgrade().is_some_and(|it| !it.is_disconnected()));
            connections.iter().filter(|it| it.name == name).map(|it| it.process.clone()).collect()
        };
        // The volume's task refuses the connection if the table is unreadable.
        let mut bindings = self.list_stored(name).unwrap_or_default();
        if bindings.iter().any(|it| it.process.is_same_process(process)) {
            return false;
        }
        bindings
            .retain(|it| it.process.has_same_parent(process) && !connected.contains(&it.process));
        list_exited_workers(&bindings).await.len() < bindings.len()
    }
}
