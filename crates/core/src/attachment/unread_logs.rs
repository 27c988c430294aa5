//! The evidence that a migration may leave a vhost-user guest's memory stale.
//!
//! Before a source changes the memory of a migrating guest, it adds an `UnreadLog` to each attachment
//! that the guest can move to. It removes them once QEMU has read its dirty page log. A source that
//! dies removes none, so the destination refuses the guest. The entries end with the destination's
//! attachment, and so do not affect a later migration to a new one.
//!
//! The source also adds one to the volume itself, for a guest that is saved to a file and then loses the
//! marker in its rings. That entry outlasts the source's attachment, until a guest runs on the volume.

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
    /// The destination's front end has received memory since the addition. Otherwise the source's QEMU
    /// may send the memory elsewhere, such as to a file.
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

    /// Replaces an earlier entry of the same source, and keeps at most one whose source has ended.
    pub fn add_volume_log(&mut self, log: Gated<UnreadLog, 7>) {
        let mut logs = std::mem::take(&mut self.unread_logs);
        let mut has_orphan = false;
        logs.retain(|other| {
            other.source_id != log.source_id
                && !(self.is_orphan(other) && std::mem::replace(&mut has_orphan, true))
        });
        logs.push(log);
        self.unread_logs = logs;
    }

    fn is_orphan(&self, log: &UnreadLog) -> bool {
        self.find_by_id(log.source_id).is_none()
    }

    /// Returns the nonces of the volume's entries whose sources have ended.
    pub fn list_orphaned_logs(&self) -> Vec<u64> {
        self.unread_logs.iter().filter(|log| self.is_orphan(log)).map(|log| log.nonce).collect()
    }

    pub fn remove_volume_logs(&mut self, nonces: &[u64]) {
        self.unread_logs.retain(|log| !nonces.contains(&log.nonce));
    }

    /// Returns the sources that a restored guest without a marker has to wait for.
    pub fn query_volume_logs(&mut self) -> Vec<AttachmentId> {
        self.unread_logs.iter_mut().for_each(|log| log.is_queried = true);
        self.unread_logs.iter().map(|log| log.source_id).collect()
    }

    pub fn has_unread_log(&self, is_selected: impl Fn(&UnreadLog) -> bool) -> bool {
        let logs = self.entries.iter().flat_map(|entry| &entry.unread_logs);
        logs.chain(&self.unread_logs).any(|log| is_selected(log))
    }

    pub fn remove_unread_logs(&mut self, is_selected: impl Fn(&UnreadLog) -> bool) {
        self.entries.iter_mut().for_each(|entry| entry.retain_unread_logs(|log| !is_selected(log)));
        self.unread_logs.retain(|log| !is_selected(log));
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

    /// Only its source does this, while it still logs. Later, a destination could receive a file.
    pub fn mark_log_received(&mut self, nonce: u64) {
        self.unread_logs.iter_mut().for_each(|log| log.is_awaited |= log.nonce == nonce);
    }

    /// Returns the volume's entries whose memory has gone to a destination, and so to no file.
    pub fn iter_received_logs(&self) -> impl Iterator<Item = &UnreadLog> {
        self.unread_logs.iter().map(|log| &**log).filter(|log| log.is_awaited)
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
