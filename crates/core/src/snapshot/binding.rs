//! Which snapshot a name means to one client.
//!
//! QEMU reconnects by name and continues its copy, so a reused name would mix two snapshots.
//! Invariant: a client reaches no other snapshot through a name until it has ended each of its
//! connections to that name with `NBD_CMD_DISC`. Any other end may precede a reconnect.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::id::SnapshotId;

/// Bounds the size of a binding whose client is interrupted again and again.
const MAX_CONNECTION_COUNT: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotBinding {
    snapshot: SnapshotId,
    /// The open and the interrupted connections. A new connection never replaces an interrupted
    /// one, because it may come from another program on the same host.
    connections: BTreeSet<u64>,
    /// `connections` is incomplete.
    has_overflowed: bool,
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("this client has opened an earlier snapshot of that name (id {0}), and has not closed it")]
pub struct NameReused(SnapshotId);

impl SnapshotBinding {
    pub fn new(snapshot: SnapshotId) -> Self {
        Self { snapshot, connections: BTreeSet::new(), has_overflowed: false }
    }

    pub fn get_snapshot(&self) -> SnapshotId {
        self.snapshot
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = u64> {
        self.connections.iter().copied()
    }

    pub fn has_connection(&self, connection: u64) -> bool {
        self.connections.contains(&connection)
    }

    /// `snapshot` has the name at present. The change must be durable before `connection` is served.
    pub fn admit_connection(
        &mut self,
        snapshot: SnapshotId,
        connection: u64,
    ) -> Result<(), NameReused> {
        if snapshot != self.snapshot {
            return Err(NameReused(self.snapshot));
        }
        if self.connections.len() < MAX_CONNECTION_COUNT {
            self.connections.insert(connection);
        } else {
            self.has_overflowed = true;
        }
        Ok(())
    }

    /// Follows the client's `NBD_CMD_DISC`. Returns whether the binding may be deleted.
    pub fn finish_connection(&mut self, connection: u64) -> bool {
        self.connections.remove(&connection);
        self.connections.is_empty() && !self.has_overflowed
    }
}
