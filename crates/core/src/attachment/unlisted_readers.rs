//! Explicit readers that come and go without a takeover, and so without a pause of other clients.
//!
//! Such a reader is not in the `AttachmentList`. The replicas store it with the settings, which the
//! running owner sends. It belongs to one list: the next change of that list adds or ends it.
//!
//! `VolumeProperties::reader_versions` orders these changes, like the ancestors of a list.
//!
//! Its detach marks the entry as ended. The command removes it once the owner's process has read that,
//! and every member has the new settings. Otherwise a takeover removes it, like any other entry.

use super::{
    Attachment, AttachmentState, Attachments, Command, ListEntry, ListVersion,
    admission::get_owning_gateway, list::MAX_ANCESTOR_COUNT, table::MAX_ATTACHMENT_COUNT,
};
use crate::{
    counter::Epoch,
    format::{ActiveFormat, Feature, Gated},
    id::{AttachmentId, Name},
    message::ReplicaDetails,
    record::{Availability, VolumeRecord},
    replica::VolumeLabel,
};

/// What the replicas store of the attachments besides their list.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct UnlistedState {
    pub readers: Vec<ListEntry>,
    /// The owner that uses a reservation ends it, without a change of the list.
    pub reserved_gateway: Option<Name>,
}

impl Attachments {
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
    fn get_unlisted_state(&self) -> Option<&UnlistedState> {
        self.settings.as_ref()?.unlisted.as_deref()
    }

    pub(super) fn get_readers(&self) -> &[ListEntry] {
        self.get_unlisted_state().map_or(&[], |state| &state.readers)
    }

    pub(super) fn get_reserved_gateway(&self) -> Option<&Name> {
        self.get_unlisted_state()?.reserved_gateway.as_ref()
    }

    pub(super) fn get_reader_versions(&self) -> &[ListVersion] {
        let versions = self.settings.as_ref().and_then(|it| it.properties.reader_versions.as_ref());
        versions.map_or(&[], |versions| versions)
    }

    /// Returns whether this label is from a record that has lost a change of the readers of `stored`.
    /// A list before the oldest known ancestor of this one has no such change.
    pub fn has_outdated_readers(&self, stored: &Self) -> bool {
        let (list, versions) = (&self.attachments, self.get_reader_versions());
        let is_lost = |newest: &ListVersion| {
            !versions.contains(newest) && versions.last().is_none_or(|it| it.epoch <= newest.epoch)
        };
        stored.get_reader_versions().first().is_some_and(is_lost)
            && (list.has_ancestor(&stored.attachments)
                || !list.may_descend_from(&stored.attachments))
    }
}

impl VolumeRecord {
    pub(crate) fn build_unlisted_state(&self) -> Option<Gated<UnlistedState, 7>> {
        let gate = self.specification.properties.as_ref()?.reader_versions.clone()?;
        let readers = self.attachments.iter_all().filter(|it| it.is_unlisted.is_some());
        Some(gate.map(|_| UnlistedState {
            readers: readers.map(Attachment::build_list_entry).collect(),
            reserved_gateway: self.membership.reserved_gateway.clone(),
        }))
    }

    /// Raises the version of the settings. Returns `None` before format 7.
    fn edit_reader_versions(&mut self, format: &ActiveFormat) -> Option<&mut Vec<ListVersion>> {
        let initial = format.gate_value(Feature::UnlistedReaders, Vec::new()).ok()?;
        Some(self.edit_properties(format).ok()?.reader_versions.get_or_insert(initial))
    }

    /// Makes a reservation that `previous` lacks a change of the list, so that the replicas store it.
    /// Before format 7, only the record has it.
    pub fn note_reservation(&mut self, previous: &Self, format: &ActiveFormat) {
        let Some(gateway) = &self.membership.reserved_gateway else { return };
        if previous.membership.reserved_gateway.as_ref() != Some(gateway)
            && (self.has_list_change() || get_owning_gateway(previous) != Some(gateway))
            && self.edit_reader_versions(format).is_some()
            && !self.has_list_change()
        {
            self.start_list_version(&previous.attachments);
        }
    }

    /// Like `apply_command`, with the same list. Returns `None` unless `command` adds a reader to the
    /// gateway that serves the volume, or ends such a one. Requires a confirmed record.
    pub fn apply_reader_command(&self, command: &Command, format: &ActiveFormat) -> Option<Self> {
        let (gateway, attachments) = (get_owning_gateway(self)?, &self.attachments);
        let is_serving = self.membership.head.as_ref()?.epoch == self.membership.epoch
            && self.status.report.availability == Availability::Writable
            && attachments.list_gateways().into_iter().eq([gateway]);
        let mut record = is_serving.then(|| self.clone())?;
        let AttachmentId(id) = match command {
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
                attachment.id
            }
            Command::Detach(Some(id)) => {
                let entry = attachments.find_by_id(*id).filter(|it| it.is_unlisted.is_some())?;
                record.remove_attachment(*id).ok()?;
                let ended = Attachment { state: AttachmentState::Ended, ..entry.clone() };
                record.attachments.entries.push(ended);
                *id
            }
            _ => return None,
        };
        let versions = record.edit_reader_versions(format)?;
        let ListVersion { epoch, digest } =
            versions.first().copied().unwrap_or(ListVersion { epoch: Epoch::ZERO, digest: 0 });
        let mut hasher = blake3::Hasher::new();
        hasher.update(&digest.to_le_bytes()).update(&id.to_le_bytes());
        versions.insert(0, ListVersion::from_hasher(epoch.get_next(), &hasher));
        versions.truncate(1 + MAX_ANCESTOR_COUNT);
        Some(record)
    }

    /// Returns whether every member has this record's readers, or later ones of the same list.
    pub fn has_readers_on_members(&self, replicas: &[ReplicaDetails]) -> bool {
        let label = self.build_label();
        let is_stored = |it: &&ReplicaDetails| {
            it.label.attachments == label.attachments && !it.label.has_outdated_readers(&label)
        };
        self.membership.head.as_ref().is_some_and(|head| {
            let mut members = head.members.iter();
            members.all(|member| replicas.iter().filter(is_stored).any(|it| it.member == *member))
        })
    }
}
