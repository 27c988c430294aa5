//! What operators' commands change in a volume's attachments. An error leaves the record unchanged.

use super::{
    admission::can_coexist,
    table::{Access, Attachment, MAX_ATTACHMENT_COUNT},
};
use crate::{
    id::{AttachmentId, Name},
    record::VolumeRecord,
};

/// Bounds the size of a volume's record.
const MAX_DETACHED_ID_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CommandError {
    #[error("it has {0}, and no migration permit names both gateways")]
    AttachedElsewhere(Box<Attachment>),
    #[error("{0} already writes to it")]
    WriterExists(Box<Attachment>),
    #[error("it has {MAX_ATTACHMENT_COUNT} attachments and fenced clients, which is the limit")]
    TooManyAttachments,
    #[error("it already has an attachment {0}")]
    DuplicateAttachment(AttachmentId),
    #[error("it has no attachment {0}")]
    UnknownAttachment(AttachmentId),
    #[error("its gateways cannot show which guest continues; it has {}", join_attachments(.0))]
    AmbiguousMigration(Vec<Attachment>),
}

fn join_attachments(attachments: &[Attachment]) -> String {
    Vec::from_iter(attachments.iter().map(Attachment::to_string)).join(" and ")
}

impl VolumeRecord {
    /// `volume attach`. It never displaces an active client.
    pub fn add_explicit_attachment(&mut self, attachment: Attachment) -> Result<(), CommandError> {
        assert!(attachment.is_explicit() && attachment.is_active(), "{attachment:?}");
        let Self { attachments, migration_gateways, .. } = &*self;
        if attachments.find_by_id(attachment.id).is_some() {
            return Err(CommandError::DuplicateAttachment(attachment.id));
        }
        let is_foreign = |entry: &&Attachment| {
            !can_coexist(migration_gateways, &entry.gateway, &attachment.gateway)
        };
        if let Some(other) = attachments.iter_active().find(is_foreign) {
            return Err(CommandError::AttachedElsewhere(other.clone().into()));
        }
        if let Some(writer) = attachments.find_exclusive_writer(&attachment.gateway)
            && attachment.access == Access::ReadWrite
        {
            return Err(CommandError::WriterExists(writer.clone().into()));
        }
        if attachments.is_full() {
            return Err(CommandError::TooManyAttachments);
        }
        let previous = attachments.clone();
        self.insert_attachment(attachment);
        self.note_departed_writers(&previous, |_| true);
        Ok(())
    }

    /// `volume detach`: fences the client of attachment `id`, or all clients.
    pub fn detach_clients(&mut self, id: Option<AttachmentId>) -> Result<(), CommandError> {
        if let Some(id) = id.filter(|id| !self.attachments.detached_ids.contains(id)) {
            let is_known = self.attachments.find_by_id(id).is_some()
                || self.attachments.revocations.iter().any(|revocation| revocation.id == id);
            if !is_known {
                return Err(CommandError::UnknownAttachment(id));
            }
            let detached_ids = &mut self.attachments.detached_ids;
            detached_ids.insert(0, id);
            detached_ids.truncate(MAX_DETACHED_ID_COUNT);
        }
        self.revoke_attachments(|attachments| match id {
            Some(id) => attachments.fence_client(id),
            None => attachments.fence_all(),
        });
        Ok(())
    }

    /// `volume unfence`.
    pub fn remove_client_fences(&mut self) {
        self.attachments.remove_fences(self.reserved_gateway.as_ref());
    }

    /// `volume share`. Revoking it fences all but the oldest writer of each gateway.
    pub fn set_shared(&mut self, is_shared: bool) {
        let previous = self.attachments.clone();
        self.revoke_attachments(|attachments| {
            if attachments.is_shared && !is_shared {
                attachments.fence_suspended_writers();
            }
            attachments.is_shared = is_shared;
            if !is_shared {
                attachments.fence_surplus_writers();
            }
        });
        self.note_departed_writers(&previous, |_| true);
    }

    /// `volume takeover`. `is_owner` tells whether the running process of `gateway` is the owner.
    /// Requires `check_kept_writers`.
    pub fn reserve_for_gateway(&mut self, gateway: &Name, is_owner: bool) {
        (self.reserved_gateway, self.attachments.rebuild_epoch) = (Some(gateway.clone()), None);
        if !self.migration_gateways.is_empty() {
            self.end_permit(Some(gateway));
            self.migration_gateways.clear();
        }
        self.handover_request = None;
        self.attachments.resume_entries(|entry| entry.gateway == *gateway);
        self.revoke_attachments(|it| it.suspend_entries(|entry| entry.gateway != *gateway));
        if is_owner {
            self.end_reservation();
        }
    }

    /// Returns whether the record has a socket, or permits several writers. No replica shows that a
    /// command has revoked those.
    pub fn has_revocable_access(&self) -> bool {
        self.attachments.is_shared
            || !self.migration_gateways.is_empty()
            || self.attachments.iter_all().any(Attachment::is_explicit)
    }

    /// `cluster rebuild`: ends what `has_revocable_access` finds. Running gateways restore their own.
    pub fn remove_revocable_access(&mut self) {
        if self.has_competing_writers() {
            self.attachments.fence_entries(|entry| entry.access == Access::ReadWrite);
        }
        if self.attachments.is_shared || !self.migration_gateways.is_empty() {
            self.attachments.fence_suspended_writers();
        }
        self.attachments.has_departed_writer = false;
        self.migration_gateways.clear();
        self.attachments.is_shared = false;
        self.attachments.remove_entries(Attachment::is_explicit);
        let has_several_gateways = self.find_unpermitted_gateways(&[]).is_some();
        self.attachments.fence_entries(|_| has_several_gateways);
        self.attachments.fence_surplus_writers();
        self.attachments.fence_displaced_entries(&[]);
    }
}
