//! The evidence that a migration may leave a vhost-user guest's memory stale.
//!
//! Before a source changes the memory of a migrating guest, it adds an `UnreadLog` to each attachment
//! that the guest can move to. It removes them once QEMU has read its dirty page log. A source that
//! dies removes none, so the destination refuses the guest. The entries end with the destination's
//! attachment, and so do not affect a later migration to a new one.

use super::{Attachment, AttachmentState, Attachments, Principal};
use crate::{format::Gated, id::AttachmentId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct UnreadLog {
    pub source_id: AttachmentId,
    /// Random. So each addition changes the record, and a delayed removal of an earlier one fails.
    pub nonce: u64,
    /// The destination's guest is starting, so the source's QEMU has read its log for the last time.
    /// A source whose connection has lasted until now may therefore remove the entry.
    pub is_queried: bool,
    /// A front end that has not started its guest was connected to the destination at the addition.
    /// Without one, the source's QEMU sends the memory elsewhere, such as to a file.
    pub is_awaited: bool,
}

impl Attachment {
    fn retain_unread_logs(&mut self, is_kept: impl Fn(&UnreadLog) -> bool) {
        self.unread_logs.retain(|log| is_kept(log));
    }
}

impl Attachments {
    /// Returns the attachments to which the guest of `source` can migrate.
    pub fn list_destinations(&self, source: &Attachment) -> Vec<AttachmentId> {
        let is_destination = |entry: &&Attachment| {
            matches!(entry.principal, Principal::VhostUser(_))
                && entry.id != source.id
                && entry.access == source.access
        };
        self.iter_all().filter(is_destination).map(|entry| entry.id).collect()
    }

    /// Replaces an earlier entry of the same source.
    pub fn add_unread_log(&mut self, destination_id: AttachmentId, log: Gated<UnreadLog, 7>) {
        if let Some(entry) = self.edit_entry(destination_id) {
            entry.retain_unread_logs(|other| other.source_id != log.source_id);
            entry.unread_logs.push(log);
        }
    }

    pub fn has_unread_log(&self, is_selected: impl Fn(&UnreadLog) -> bool) -> bool {
        self.entries.iter().flat_map(|entry| &entry.unread_logs).any(|log| is_selected(log))
    }

    pub fn remove_unread_logs(&mut self, is_selected: impl Fn(&UnreadLog) -> bool) {
        self.entries.iter_mut().for_each(|entry| entry.retain_unread_logs(|log| !is_selected(log)));
    }

    pub fn iter_unread_logs(&self, id: AttachmentId) -> impl Iterator<Item = &UnreadLog> {
        self.find_by_id(id).into_iter().flat_map(|entry| &entry.unread_logs).map(|log| &**log)
    }

    pub fn mark_logs_awaited(
        &mut self,
        id: AttachmentId,
        is_selected: impl Fn(&UnreadLog) -> bool,
    ) {
        for log in self.edit_entry(id).into_iter().flat_map(|entry| &mut entry.unread_logs) {
            log.is_awaited |= is_selected(log);
        }
    }

    /// Returns the sources that the guest which starts under `id` has to wait for. It discards the
    /// entries for which `may_be_source` is false.
    pub fn query_unread_logs(
        &mut self,
        id: AttachmentId,
        may_be_source: impl Fn(&UnreadLog) -> bool,
    ) -> Vec<AttachmentId> {
        let Some(entry) = self.edit_entry(id) else { return Vec::new() };
        entry.retain_unread_logs(may_be_source);
        entry.unread_logs.iter_mut().for_each(|log| log.is_queried = true);
        entry.unread_logs.iter().map(|log| log.source_id).collect()
    }

    /// Ends the attachment of a refused guest. A detach of it still succeeds.
    pub fn end_refused_attachment(&mut self, id: AttachmentId) {
        if let Some(entry) = self.edit_entry(id) {
            entry.state = AttachmentState::Ended;
            self.detached_ids.insert(0, id);
        }
    }
}
