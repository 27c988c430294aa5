//! Which snapshot a plain name means to one process.
//!
//! QEMU reconnects by name and continues its copy, so a reused name would mix two snapshots.
//! Invariant: a process reaches no other snapshot through a name until it has ended each of its
//! connections to that name with `NBD_CMD_DISC`. Any other end may precede a reconnect.

use std::{collections::HashMap, sync::Arc};

use mirrorvol_core::{
    attachment::{Binding, BindingKind, ProcessIdentity},
    id::{AttachmentId, SnapshotId},
    snapshot::SnapshotName,
};
use mirrorvol_nbd::Refusal;
use parking_lot::Mutex;

use crate::daemon::Gateway;

/// The open connections of each process to each snapshot name. It is locked throughout a change of
/// their bindings in the host's table.
pub type SnapshotReaders = Mutex<HashMap<(String, ProcessIdentity), OpenConnections>>;

pub struct OpenConnections {
    count: usize,
    has_interruption: bool,
}

/// Dropping it counts as an interruption.
pub struct BoundConnection {
    gateway: Arc<Gateway>,
    name: String,
    /// Its `id` is the snapshot's.
    binding: Binding,
    is_finished: bool,
}

/// Returns whether the binding of `process` for `name` may have to outlast its open connections.
pub fn has_interruption(gateway: &Gateway, name: &SnapshotName, process: ProcessIdentity) -> bool {
    let readers = gateway.snapshot_readers.lock();
    readers.get(&(name.to_string(), process)).is_none_or(|open| open.has_interruption)
}

impl BoundConnection {
    /// Refuses a process to which `name` means another snapshot than `snapshot_id`. For a restored
    /// connection, `was_interrupted` is the predecessor's result of `has_interruption`.
    pub fn bind_process(
        gateway: &Arc<Gateway>,
        name: &SnapshotName,
        snapshot_id: SnapshotId,
        process: ProcessIdentity,
        was_interrupted: Option<bool>,
    ) -> Result<Self, Refusal> {
        let (name, id, table) =
            (name.to_string(), AttachmentId(snapshot_id.0), gateway.get_host_table());
        let binding = Binding {
            process: process.clone(),
            id,
            gateway: gateway.name.clone(),
            kind: BindingKind::Name,
        };
        let refuse_client = |reason: &dyn std::fmt::Display| {
            let client = format!("process {}", binding.process.pid);
            tracing::warn!(snapshot = %name, %client, "refused a client: {reason}");
            Refusal::Denied(format!("cannot open snapshot {name}: {reason}"))
        };
        let mut readers = gateway.snapshot_readers.lock();
        let stored = table.list_for_process(&name, &process).map_err(|it| refuse_client(&it))?;
        if let Some(Binding { id, .. }) = stored.iter().find(|other| other.id != id) {
            return Err(refuse_client(&format!(
                "this process has opened an earlier snapshot of that name (id {id}), and has not \
                 closed it; restart it, or run `mirrorvol volume attach {name} --gateway {}`",
                gateway.name
            )));
        }
        table.add_binding(&name, &binding).map_err(|error| refuse_client(&error))?;
        let has_interruption = was_interrupted.is_none() && stored.contains(&binding);
        let initial = OpenConnections { count: 0, has_interruption };
        let open = readers.entry((name.clone(), process)).or_insert(initial);
        open.count += 1;
        open.has_interruption |= was_interrupted == Some(true);
        Ok(Self { gateway: gateway.clone(), name, binding, is_finished: false })
    }

    /// The client has sent `NBD_CMD_DISC`.
    pub fn finish_connection(mut self) {
        self.is_finished = true;
    }
}

impl Drop for BoundConnection {
    fn drop(&mut self) {
        let key = (self.name.clone(), self.binding.process.clone());
        let mut readers = self.gateway.snapshot_readers.lock();
        let open = readers.get_mut(&key).expect("the connection is counted");
        open.count -= 1;
        open.has_interruption |= !self.is_finished;
        if open.count == 0 && readers.remove(&key).is_some_and(|open| !open.has_interruption) {
            self.gateway.get_host_table().remove_binding(&self.name, &self.binding);
        }
    }
}
