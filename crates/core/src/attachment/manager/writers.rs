//! Changes to the writers of this gateway's sockets that the record does not hold yet.
//!
//! A guest may restart on its socket while the metadata store is down. So a change takes effect at
//! once, and the caller keeps it on the gateway's host until a swap has written it.

use serde::{Deserialize, Serialize};

use crate::{
    attachment::{
        Attachment, Attachments, ProcessIdentity,
        table::{Preemption, SocketWriter},
    },
    id::AttachmentId,
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriterEvent {
    Admitted,
    /// The process has closed its last connection. A fence outlasts that.
    Disconnected,
    Exited,
    /// The process has closed its last connection with `CloseCause::HangupWithoutWrites`, or the
    /// process that preempted it has left without a write.
    Suspended,
    Preempted,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriterChange {
    id: AttachmentId,
    process: ProcessIdentity,
    event: WriterEvent,
}

impl WriterChange {
    fn apply_to(&self, writers: &mut Vec<SocketWriter>, is_shared: bool) {
        let index = writers.iter().position(|writer| writer.process == self.process);
        match (self.event, index) {
            (WriterEvent::Exited, Some(index)) => _ = writers.remove(index),
            (_, Some(index)) if writers[index].is_fenced => {}
            (WriterEvent::Disconnected, Some(index)) => _ = writers.remove(index),
            (WriterEvent::Disconnected | WriterEvent::Exited, None) => {}
            (WriterEvent::Admitted, Some(index)) if writers[index].is_active() => {}
            (WriterEvent::Admitted, _) => {
                let is_fenced = !is_shared && writers.iter().any(SocketWriter::is_active);
                writers.retain(|writer| writer.process != self.process);
                writers.push(SocketWriter { is_fenced, ..self.build_writer() });
            }
            (_, Some(index)) => writers[index] = self.build_writer(),
            (_, None) => writers.push(self.build_writer()),
        }
    }

    fn build_writer(&self) -> SocketWriter {
        let preemption = match self.event {
            WriterEvent::Suspended => Preemption::Enabled,
            WriterEvent::Preempted => Preemption::Preempted,
            _ => Preemption::Disabled,
        };
        SocketWriter { process: self.process.clone(), is_fenced: false, preemption }
    }
}

#[derive(Default)]
pub struct WriterChanges {
    /// Oldest first, and one at most for each pair of an attachment and a process.
    changes: Vec<WriterChange>,
    is_unsaved: bool,
}

impl WriterChanges {
    pub fn new(changes: Vec<WriterChange>) -> Self {
        Self { changes, is_unsaved: false }
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    pub fn add_change(&mut self, id: AttachmentId, process: ProcessIdentity, event: WriterEvent) {
        self.changes.retain(|change| (change.id, &change.process) != (id, &process));
        self.changes.push(WriterChange { id, process, event });
        self.is_unsaved = true;
    }

    /// Returns all changes if they differ from those of the previous call.
    pub fn take_unsaved(&mut self) -> Option<Vec<WriterChange>> {
        std::mem::take(&mut self.is_unsaved).then(|| self.changes.clone())
    }

    pub fn iter_admitted(&self) -> impl Iterator<Item = &ProcessIdentity> {
        let is_removal = |event| matches!(event, WriterEvent::Disconnected | WriterEvent::Exited);
        self.changes
            .iter()
            .filter(move |change| !is_removal(change.event))
            .map(|change| &change.process)
    }

    /// Returns the writers of `entry` with the changes. Removals come first, since they make room.
    pub fn list_writers(&self, entry: &Attachment, is_shared: bool) -> Vec<SocketWriter> {
        let changes = self.changes.iter().filter(|change| change.id == entry.id);
        let (admissions, removals): (Vec<_>, Vec<_>) =
            changes.partition(|change| change.event == WriterEvent::Admitted);
        let mut writers = entry.writers.clone();
        for change in removals.into_iter().chain(admissions) {
            change.apply_to(&mut writers, is_shared);
        }
        writers
    }

    pub fn apply_changes(&self, attachments: &mut Attachments) {
        let is_shared = attachments.is_shared();
        for change in &self.changes {
            if let Some(entry) = attachments.edit_entry(change.id) {
                entry.writers = self.list_writers(entry, is_shared);
            }
        }
    }

    /// Requires that no swap can still change `attachments`.
    pub fn forget_recorded(&mut self, attachments: &Attachments) {
        let previous_count = self.changes.len();
        self.changes.retain(|change| {
            attachments.find_by_id(change.id).is_some_and(|entry| {
                let mut writers = entry.writers.clone();
                change.apply_to(&mut writers, attachments.is_shared());
                writers != entry.writers
            })
        });
        self.is_unsaved |= self.changes.len() < previous_count;
    }
}
