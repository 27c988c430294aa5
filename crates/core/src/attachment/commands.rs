//! What operators' commands change in a volume's attachments.
//!
//! Every command, except as in `unlisted_readers`, has one path. It reads the record and calls `apply_command`. A takeover's first swap
//! writes a result that `has_list_change`. The command succeeds once the record is confirmed and its
//! list `is_list_durable`, unless the metadata store was restarted or rebuilt meanwhile.

use std::collections::BTreeSet;

use super::{
    Attachment, AttachmentState, ListEntry, admission::get_owning_gateway,
    table::MAX_ATTACHMENT_COUNT,
};
use crate::{
    id::{AttachmentId, Name},
    message::ReplicaDetails,
    record::{Availability, ReplicaState, VolumeRecord},
};

/// Bounds the size of a volume's record.
const MAX_DETACHED_ID_COUNT: usize = 16;

/// Each is idempotent.
#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    /// Adds an explicit attachment. With `is_migration`, one other gateway keeps its attachments.
    Attach { attachment: Attachment, is_migration: bool },
    /// Ends one attachment, or all. A migration's gateway loses its readers with its last writer.
    Detach(Option<AttachmentId>),
    /// Ends the attachments of a gateway.
    Evacuate(Name),
    /// Lets several clients of a gateway write, or ends all but its oldest connected writer.
    Share(bool),
    /// Reserves the volume for a gateway, and takes it from the clients of all others.
    TakeOver(Name),
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CommandError {
    #[error("it has {0}")]
    AttachedElsewhere(Box<Attachment>),
    #[error("a live migration between two other gateways has not ended; it has {0}")]
    MigrationInProgress(Box<Attachment>),
    #[error("two gateways have writers, which may be different guests")]
    WritersOnTwoGateways,
    #[error("{0} already writes to it")]
    WriterExists(Box<Attachment>),
    #[error("it has {MAX_ATTACHMENT_COUNT} attachments, which is the limit")]
    TooManyAttachments,
    #[error("it already has an attachment {0}")]
    DuplicateAttachment(AttachmentId),
    #[error("it has no attachment {0}")]
    UnknownAttachment(AttachmentId),
    #[error("its nodes have not confirmed its record since etcd restarted")]
    Unconfirmed,
    #[error("a revert or a backup import of it has not ended")]
    Reverting,
}

impl VolumeRecord {
    /// Returns the changed record. `is_confirmed` is the result of `Continuity::covers_record`.
    pub fn apply_command(
        &self,
        command: &Command,
        is_confirmed: bool,
    ) -> Result<Self, CommandError> {
        let mut record = self.clone();
        match command {
            Command::Attach { attachment, is_migration } => {
                record.add_attachment(attachment, *is_migration)?
            }
            Command::Detach(Some(id)) => record.remove_attachment(*id)?,
            Command::Detach(None) => record.attachments.entries.clear(),
            Command::Evacuate(name) => record.attachments.remove_entries(|it| it.gateway == *name),
            Command::Share(is_shared) => record.set_shared(*is_shared)?,
            Command::TakeOver(name) => record.reserve_for_gateway(name),
        }
        // A restored record may have sharing that was revoked since.
        if !is_confirmed && record.attachments.is_empty() && *command != Command::Share(true) {
            record.attachments.is_shared = false;
        }
        record.note_list_change(&self.attachments);
        if !is_confirmed && record.needs_confirmed_record(self) {
            return Err(CommandError::Unconfirmed);
        }
        Ok(record)
    }

    /// Returns the owning gateway if the takeover that writes `changed` would interrupt a client that
    /// stays attached to it. A reader does not count if that gateway loses its last writer.
    pub fn find_interrupted_gateway(&self, changed: &Self) -> Option<&Name> {
        let gateway = get_owning_gateway(self).filter(|_| changed.has_list_change())?;
        let has_writer = self.attachments.iter_on_gateway(gateway).any(Attachment::is_writer);
        let mut entries = self.attachments.iter_on_gateway(gateway);
        entries
            .any(|it| changed.keeps_attachment(it) && (it.is_writer() || !has_writer))
            .then_some(gateway)
    }

    /// Like `find_interrupted_gateway`, unless the change must fence a writer of that gateway. It needs
    /// the metadata store to acquire the volume again, so the command first waits for it in
    /// `Attachments::unconfirmed_gateways`.
    pub fn needs_owner_probe(&self, changed: &Self) -> Option<&Name> {
        self.find_interrupted_gateway(changed).filter(|&gateway| {
            let mut writers = self.attachments.iter_writers().filter(|it| it.gateway == *gateway);
            let is_deferrable = changed.attachments.is_shared || !self.attachments.is_shared;
            is_deferrable && writers.all(|it| changed.keeps_attachment(it))
        })
    }

    fn keeps_attachment(&self, entry: &Attachment) -> bool {
        self.attachments.find_by_id(entry.id).is_some_and(|it| it.gateway == entry.gateway)
    }

    /// Returns whether `replicas` show that a successor can serve the volume whenever the present
    /// owner can. That one may know the exact acked position, which alone proves a restarted member.
    pub fn can_replace_owner(&self, replicas: &[ReplicaDetails]) -> bool {
        let Some(head) = &self.membership.head else { return !replicas.is_empty() };
        let is_owner_unproven = head.epoch != self.membership.epoch
            && matches!(self.status.report.availability, Availability::Unavailable { .. });
        let is_restart_harmless = is_owner_unproven || self.is_clean_release();
        let members = replicas.iter().filter(|ReplicaDetails { member, summary, .. }| {
            summary.is_intact()
                && (head.members.contains(member)
                    || (is_restart_harmless && head.find_member(&member.node).is_some()))
        });
        members.count() >= head.count_takeover_quorum()
    }

    /// Like `can_replace_owner`, from the owner's report.
    pub(super) fn has_reported_proof(&self) -> bool {
        self.membership.head.as_ref().is_none_or(|head| {
            let members = self.status.report.replicas.iter().filter(|report| {
                let member =
                    head.find_member(&report.node).filter(|_| report.state == ReplicaState::InSync);
                member.is_some_and(|it| report.incarnation == Some(it.incarnation))
            });
            self.is_clean_release() || members.count() >= head.count_takeover_quorum()
        })
    }

    /// It replaces only the implicit attachments whose processes have closed their connections.
    pub(super) fn add_attachment(
        &mut self,
        new: &Attachment,
        is_migration: bool,
    ) -> Result<(), CommandError> {
        assert!(new.is_explicit(), "{new} must be explicit");
        let attachments = &mut self.attachments;
        match attachments.find_by_id(new.id).map(Attachment::build_list_entry) {
            Some(entry)
                if entry
                    == (ListEntry {
                        listed_epoch: entry.listed_epoch,
                        ..new.build_list_entry()
                    }) =>
            {
                return Ok(());
            }
            Some(_) => return Err(CommandError::DuplicateAttachment(new.id)),
            None if self.snapshots.find_active_revert().is_some() => {
                return Err(CommandError::Reverting);
            }
            None => {}
        }
        // A gateway of a running migration may get further readers.
        let can_join = is_migration || (!new.is_writer() && attachments.has_gateway(&new.gateway));
        let is_exclusive = new.is_writer() && !attachments.is_shared;
        let is_conflicting = |entry: &Attachment| match entry.gateway == new.gateway {
            true => is_exclusive && entry.is_writer(),
            false => !can_join,
        };
        if let Some(other) =
            attachments.iter_all().find(|it| is_conflicting(it) && !it.is_disconnected())
        {
            return Err(match other.gateway == new.gateway {
                true => CommandError::WriterExists(other.clone().into()),
                false => CommandError::AttachedElsewhere(other.clone().into()),
            });
        }
        attachments.remove_entries(is_conflicting);
        if attachments.is_migrating() && !attachments.has_gateway(&new.gateway) {
            let other = attachments.iter_all().next().expect("two gateways have attachments");
            return Err(CommandError::MigrationInProgress(other.clone().into()));
        }
        if attachments.is_full() {
            return Err(CommandError::TooManyAttachments);
        }
        attachments.entries.push(new.clone());
        self.membership.reserved_gateway.take_if(|reserved| *reserved != new.gateway);
        self.specification.writer_permit_count += u64::from(is_migration);
        Ok(())
    }

    pub(super) fn remove_attachment(&mut self, id: AttachmentId) -> Result<(), CommandError> {
        let attachments = &mut self.attachments;
        if !attachments.detached_ids.contains(&id) {
            attachments.find_by_id(id).ok_or(CommandError::UnknownAttachment(id))?;
            attachments.detached_ids.insert(0, id);
            attachments.detached_ids.truncate(MAX_DETACHED_ID_COUNT);
        }
        let writer = attachments.find_by_id(id).filter(|it| it.is_writer()).cloned();
        attachments.remove_entries(|entry| entry.id == id);
        // These readers would keep moving the volume between the two gateways.
        if let Some(Attachment { gateway, .. }) = writer
            && attachments.is_migrating()
            && attachments.iter_writers().all(|other| other.gateway != gateway)
        {
            attachments.remove_entries(|entry| entry.gateway == gateway);
        }
        Ok(())
    }

    fn set_shared(&mut self, is_shared: bool) -> Result<(), CommandError> {
        let attachments = &mut self.attachments;
        let was_shared = std::mem::replace(&mut attachments.is_shared, is_shared);
        if is_shared && !was_shared {
            self.specification.writer_permit_count += 1;
            // No later writer would replace them, and a takeover may have moved them.
            attachments.remove_entries(|entry| entry.is_writer() && entry.is_disconnected());
        } else if was_shared && !is_shared {
            // A disconnected writer would resend writes that another may have replaced since.
            let mut gateways = BTreeSet::new();
            attachments.entries.retain(|entry| {
                !entry.is_writer()
                    || (entry.state == AttachmentState::Active
                        && gateways.insert(entry.gateway.clone()))
            });
            if gateways.len() > 1 {
                return Err(CommandError::WritersOnTwoGateways);
            }
        }
        Ok(())
    }

    /// No other client has written since an implicit attachment that moves to an unused `gateway`.
    /// So its process may continue there, until a new client replaces it. On a shared volume none would.
    fn reserve_for_gateway(&mut self, gateway: &Name) {
        let attachments = &mut self.attachments;
        let is_in_use = attachments.iter_on_gateway(gateway).any(|entry| !entry.is_disconnected());
        self.membership.reserved_gateway = (!is_in_use).then(|| gateway.clone());
        self.membership.handover_request = None;
        let can_move = !attachments.has_gateway(gateway)
            && !attachments.is_migrating()
            && !attachments.is_shared;
        attachments.remove_entries(|entry| {
            let is_movable = !entry.is_explicit() && entry.state != AttachmentState::Ended;
            entry.gateway != *gateway && !(can_move && is_movable)
        });
        for entry in attachments.entries.iter_mut().filter(|it| it.gateway != *gateway) {
            (entry.gateway, entry.state) = (gateway.clone(), AttachmentState::Disconnected);
        }
    }
}
