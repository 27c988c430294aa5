//! When the end of an attachment outlasts a loss of the metadata store.
//!
//! After a rebuild, a gateway restores the clients that it has cached or saved, unless the replicas
//! have a later epoch than its copy. So the record lists each attachment that a command has ended
//! until its gateway has saved the end, or until the replicas have a later epoch.

use super::{
    revocation::Revocation,
    table::{Attachment, AttachmentState},
};
use crate::{
    id::AttachmentId,
    record::{OwnerKind, VolumeRecord},
};

impl Attachment {
    /// Returns whether only a command can give the volume back to this client.
    pub(super) fn has_lost_volume(&self, is_reserved_elsewhere: bool) -> bool {
        match self.state {
            AttachmentState::Active => false,
            AttachmentState::Suspended => is_reserved_elsewhere,
            AttachmentState::Fenced => self.displaced_by.is_none(),
        }
    }
}

impl VolumeRecord {
    pub(super) fn has_attachment_ended(&self, id: AttachmentId) -> bool {
        self.attachments.find_by_id(id).is_none_or(|entry| {
            let reserved = self.reserved_gateway.as_ref();
            entry.has_lost_volume(reserved.is_some_and(|it| *it != entry.gateway))
        })
    }

    /// Lists the attachments of `previous` that a command has ended in this record.
    pub fn note_unsaved_revocations(&mut self, previous: &Self) {
        let added: Vec<_> = (previous.attachments.iter_all())
            .filter(|it| self.has_attachment_ended(it.id) && !previous.has_attachment_ended(it.id))
            .map(|entry| Revocation::new(entry, self.epoch))
            .collect();
        let kept = (self.iter_unsaved_revocations(None))
            .filter(|earlier| !added.iter().any(|later| later.has_same_subject(earlier)));
        self.attachments.unsaved_revocations = kept.chain(&added).cloned().collect();
    }

    /// Returns whether a controller has directly followed the head's owner, and has no end of an
    /// attachment to enforce. Its epoch then need not keep a gateway from restoring its clients.
    pub fn does_owner_keep_clients(&self) -> bool {
        self.owner.as_ref().is_some_and(|owner| owner.kind == OwnerKind::Controller)
            && self.head.as_ref().is_some_and(|head| self.epoch <= head.epoch.get_next())
            && self.attachments.iter_unfenced().next().is_some()
            && self
                .iter_unsaved_revocations(None)
                .chain(self.iter_pending_revocations(None))
                .next()
                .is_none()
            && self.reserved_gateway.is_none()
            && self.migration_gateways.is_empty()
    }

    /// Returns the revocations of attachment `id`, or of all, that a rebuild could revert.
    pub fn iter_unsaved_revocations(
        &self,
        id: Option<AttachmentId>,
    ) -> impl Iterator<Item = &Revocation> {
        self.attachments.unsaved_revocations.iter().filter(move |revocation| {
            id.is_none_or(|id| revocation.id == id)
                && self.head.as_ref().is_none_or(|head| head.epoch <= revocation.epoch)
        })
    }
}
