//! Changes to the writers of this gateway's sockets that the record does not hold yet.
//!
//! A guest may restart on its socket while the metadata store is down. So a change takes effect at
//! once, and the caller keeps it on the gateway's host until a swap has written it.

use serde::{Deserialize, Serialize};

use crate::{
    attachment::{Attachment, Attachments, ProcessIdentity, table::SocketWriter},
    id::AttachmentId,
};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum WriterEvent {
    Admitted,
    /// The process has closed its last connection. A fence outlasts that.
    Disconnected,
    Exited,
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
            (WriterEvent::Admitted, None) => {
                let is_fenced = !is_shared && writers.iter().any(|writer| !writer.is_fenced);
                writers.push(SocketWriter { process: self.process.clone(), is_fenced });
            }
            (WriterEvent::Disconnected, Some(index)) if writers[index].is_fenced => {}
            (WriterEvent::Disconnected | WriterEvent::Exited, Some(index)) => {
                writers.remove(index);
            }
            _ => {}
        }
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
        let admissions = self.changes.iter().filter(|change| change.event == WriterEvent::Admitted);
        admissions.map(|change| &change.process)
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
