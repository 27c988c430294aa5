//! Whether a forked worker continues the client of its siblings, or is a client of its own.
//!
//! A forwarder's worker exits with its connection, and the next one serves the same guest. Workers that
//! run side by side are separate clients. Those lose their `ProcessIdentity::parent`, and with it the
//! shared bindings.

use std::{
    fs,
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

/// A connection of a worker that has kept its parent. It may have no binding yet.
pub struct WorkerConnection {
    name: String,
    process: ProcessIdentity,
    connection: Weak<Connection>,
}

fn is_sibling(process: &ProcessIdentity, other: &ProcessIdentity) -> bool {
    process.is_same_client(other) && !process.is_same_process(other)
}

/// Removes the closed ones from `connections`.
fn has_connected_sibling(
    connections: &mut Vec<WorkerConnection>,
    name: &str,
    process: &ProcessIdentity,
) -> bool {
    let mut found = false;
    connections.retain(|WorkerConnection { name: opened_name, process: other, connection }| {
        let Some(connection) = connection.upgrade() else { return false };
        found |= opened_name == name && is_sibling(process, other) && !connection.is_disconnected();
        true
    });
    found
}

fn remove_parent(process: &ProcessIdentity) -> ProcessIdentity {
    ProcessIdentity { parent: None, ..process.clone() }
}

impl HostTable {
    /// Removes the parent of `process`, which opens `name`, if it is a client of its own.
    pub async fn classify_worker(
        &self,
        name: &str,
        process: &mut ProcessIdentity,
        connection: &Arc<Connection>,
    ) {
        if process.parent.is_none() {
            return;
        }
        // The volume's task refuses the connection if the table is unreadable.
        let mut bindings = self.list_stored(name).unwrap_or_default();
        let is_inherited = match bindings.iter().find(|it| it.process.is_same_process(process)) {
            Some(own) => Some(own.process.parent.is_some()),
            None => {
                bindings.retain(|binding| is_sibling(process, &binding.process));
                self.can_inherit_binding(name, process, &bindings).await
            }
        };
        let mut connections = self.worker_connections.lock();
        let is_alone = !has_connected_sibling(&mut connections, name, process);
        if is_inherited.unwrap_or(is_alone) {
            let (name, connection) = (name.to_owned(), Arc::downgrade(connection));
            connections.push(WorkerConnection { name, process: process.clone(), connection });
        } else {
            process.parent = None;
        }
    }

    /// Returns whether the worker of one of `siblings` has exited, or `None` if there is no such
    /// binding. Workers that keep running without a connection become clients of their own.
    async fn can_inherit_binding(
        &self,
        name: &str,
        process: &ProcessIdentity,
        siblings: &[Binding],
    ) -> Option<bool> {
        siblings.first()?;
        let workers = Vec::from_iter(siblings.iter().map(|it| remove_parent(&it.process)));
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while list_exited(workers.clone()).await.is_empty() {
            if has_connected_sibling(&mut self.worker_connections.lock(), name, process) {
                return Some(false);
            } else if Instant::now() >= deadline {
                for (binding, process) in siblings.iter().zip(workers) {
                    let separate = Binding { process, ..binding.clone() };
                    // Its gateway may have removed it meanwhile.
                    fs::rename(self.get_path(name, binding), self.get_path(name, &separate)).ok();
                }
                return Some(false);
            }
            sleep(POLL_INTERVAL).await;
        }
        Some(true)
    }
}
