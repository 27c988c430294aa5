//! Explicit readers that come and go without a takeover, and so without a pause of other clients.
//!
//! Such a reader is not in the `AttachmentList`. The replicas store it with the settings, which the
//! running owner sends. It belongs to one list: the next change of that list adds or ends it.
//!
//! Its detach marks the entry as ended. The command removes it once the owner's process has read that,
//! and every member has the new settings. Otherwise a takeover removes it, like any other entry.

use super::{
    Attachment, AttachmentList, AttachmentState, Attachments, Command, ListEntry,
    admission::get_owning_gateway, table::MAX_ATTACHMENT_COUNT,
};
use crate::{
    format::{ActiveFormat, Feature, Gated},
    id::AttachmentId,
    message::ReplicaDetails,
    record::{Availability, VolumeRecord},
    replica::VolumeLabel,
};

impl Attachments {
    pub(crate) fn build_unlisted_readers(&self) -> Vec<Gated<ListEntry, 7>> {
        self.iter_all()
            .filter_map(|it| Some(it.is_unlisted?.map(|_| it.build_list_entry())))
            .collect()
    }

    /// Returns the reader `id`, if its detach has begun and may not have taken effect.
    pub fn find_ending_reader(&self, id: AttachmentId) -> Option<&Attachment> {
        let mut readers = self.entries.iter().filter(|it| it.is_unlisted.is_some());
        readers.find(|it| it.id == id && it.state == AttachmentState::Ended)
    }

    /// Requires that the owner has read the end, and that `VolumeRecord::has_readers_on_members`.
    pub fn remove_ending_reader(&mut self, id: AttachmentId) {
        if self.find_ending_reader(id).is_some() {
            self.remove_entries(|it| it.id == id);
        }
    }

    /// Returns the gate of an unlisted reader of `previous` that has no entry any more.
    fn find_removed_reader(&self, previous: &Self) -> Option<Gated<bool, 7>> {
        let is_kept = |id| self.entries.iter().any(|it| it.id == id && it.is_unlisted.is_some());
        previous.entries.iter().filter(|it| !is_kept(it.id)).find_map(|it| it.is_unlisted)
    }

    pub(super) fn lacks_unlisted_reader(&self, previous: &Self) -> bool {
        self.find_removed_reader(previous).is_some()
    }

    /// Accompanies each change of the list from `previous`.
    pub(super) fn list_unlisted_readers(&mut self, previous: &Self) {
        if let Some(gate) = self.find_removed_reader(previous) {
            self.reader_end_epoch = Some(gate.map(|_| self.epoch));
        }
        self.entries.iter_mut().for_each(|entry| entry.is_unlisted = None);
    }
}

impl VolumeLabel {
    fn get_readers(&self) -> &[Gated<ListEntry, 7>] {
        self.settings.as_ref().map_or(&[], |settings| &settings.readers)
    }

    /// Returns whether this label is from a record that has lost a change of the readers of `stored`.
    pub fn has_outdated_readers(&self, stored: &Self) -> bool {
        self.attachments == stored.attachments
            && self.get_settings_version() <= stored.get_settings_version()
            && self.get_readers() != stored.get_readers()
    }
}

/// Returns the readers that each of the newest labels with `list` has.
pub(super) fn rebuild_unlisted_readers(
    list: &AttachmentList,
    replicas: &[ReplicaDetails],
) -> Vec<Attachment> {
    let labels = replicas.iter().map(|it| &it.label).filter(|it| it.attachments == *list);
    let version = labels.clone().map(VolumeLabel::get_settings_version).max();
    let newest = labels.filter(|it| Some(it.get_settings_version()) == version);
    let readers = newest.clone().take(1).flat_map(VolumeLabel::get_readers);
    let restore_reader = |reader: &Gated<ListEntry, 7>| Attachment {
        is_unlisted: Some(reader.clone().map(|_| true)),
        ..ListEntry::clone(reader).into()
    };
    readers
        .filter(|&it| newest.clone().all(|label| label.get_readers().contains(it)))
        .map(restore_reader)
        .collect()
}

impl VolumeRecord {
    /// Like `apply_command`, with the same list. Returns `None` unless `command` adds a reader to the
    /// gateway that serves the volume, or ends such a one. Requires a confirmed record.
    pub fn apply_reader_command(&self, command: &Command, format: &ActiveFormat) -> Option<Self> {
        let (gateway, attachments) = (get_owning_gateway(self)?, &self.attachments);
        let is_serving = self.membership.head.as_ref()?.epoch == self.membership.epoch
            && self.status.report.availability == Availability::Writable
            && attachments.list_gateways().into_iter().eq([gateway]);
        let mut record = is_serving.then(|| self.clone())?;
        match command {
            Command::Attach { attachment, is_migration: false }
                if !attachment.is_writer()
                    && attachment.gateway == *gateway
                    && attachments.entries.len() < MAX_ATTACHMENT_COUNT
                    && attachments.entries.iter().all(|it| it.id != attachment.id) =>
            {
                let is_unlisted = Some(format.gate_value(Feature::UnlistedReaders, true).ok()?);
                record
                    .add_attachment(&Attachment { is_unlisted, ..attachment.clone() }, false)
                    .ok()?;
            }
            Command::Detach(Some(id)) => {
                let entry = attachments.find_by_id(*id).filter(|it| it.is_unlisted.is_some())?;
                record.remove_attachment(*id).ok()?;
                let ended = Attachment { state: AttachmentState::Ended, ..entry.clone() };
                record.attachments.entries.push(ended);
            }
            _ => return None,
        }
        record.edit_properties(format).ok()?;
        Some(record)
    }

    /// Returns whether every member has this record's readers, or later ones of the same list.
    pub fn has_readers_on_members(&self, replicas: &[ReplicaDetails]) -> bool {
        let list = self.attachments.build_list();
        let is_stored = |it: &&ReplicaDetails| {
            it.label.attachments == list
                && it.label.get_settings_version() >= self.get_settings_version()
        };
        self.membership.head.as_ref().is_some_and(|head| {
            let mut members = head.members.iter();
            members.all(|member| replicas.iter().filter(is_stored).any(|it| it.member == *member))
        })
    }
}
