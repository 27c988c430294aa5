//! The migration permit, and which of its two gateways wrote last.
//!
//! The state of an attachment does not show that: a source stays active through its gateway's crash,
//! and a destination is suspended by a reset. Nor does the owner, which may only have read. So under a
//! permit a gateway forwards writes only while the record names it as `last_writing_gateway`.

use std::collections::BTreeSet;

use super::{
    CommandError,
    admission::get_owning_gateway,
    table::{Access, Attachment, Attachments},
};
use crate::{id::Name, record::VolumeRecord};

impl Attachments {
    /// Applies at the end of a migration permit. Their resent writes would replace later ones.
    pub(super) fn fence_earlier_writers(&mut self) {
        self.fence_entries(|entry| entry.has_later_writer);
        self.last_writing_gateway = None;
    }

    /// A socket without a writing process has no write to resend. Requires that the entries of
    /// `gateway` have all its `WriterChanges`.
    pub(super) fn reset_unused_sockets(&mut self, gateway: &Name) {
        for entry in self.edit_entries().filter(|it| it.gateway == *gateway && it.is_explicit()) {
            entry.has_later_writer &= !entry.writers.is_empty();
        }
    }
}

/// Returns the gateway of `entries`, if they have exactly one.
fn find_sole_gateway<'a>(mut entries: impl Iterator<Item = &'a Attachment>) -> Option<&'a Name> {
    let gateway = &entries.next()?.gateway;
    entries.all(|entry| entry.gateway == *gateway).then_some(gateway)
}

impl VolumeRecord {
    pub(super) fn can_forward_writes(&self, gateway: &Name) -> bool {
        !self.migration_gateways.contains(gateway)
            || self.attachments.last_writing_gateway.as_ref() == Some(gateway)
    }

    /// Returns whether `gateway` has the only writers, and can be recorded before their first write, which
    /// then needs no metadata store.
    pub(super) fn is_next_writing_gateway(&self, gateway: &Name) -> bool {
        let mut writers =
            self.attachments.iter_unfenced().filter(|it| it.access == Access::ReadWrite);
        !self.can_forward_writes(gateway)
            && writers.clone().any(Attachment::is_active)
            && writers.all(|entry| entry.gateway == *gateway && !entry.has_later_writer)
    }

    /// Requires that `gateway` owns the volume, or acquires it with this change.
    pub(super) fn note_writing_gateway(&mut self, gateway: &Name) {
        if self.can_forward_writes(gateway)
            || !self.attachments.iter_on_gateway(gateway).any(Attachment::is_active_writer)
        {
            return;
        }
        let previous = self.attachments.last_writing_gateway.replace(gateway.clone());
        for entry in self.attachments.edit_entries().filter(|it| it.access == Access::ReadWrite) {
            if previous.as_ref() == Some(&entry.gateway) {
                entry.has_later_writer = true;
            } else if entry.gateway == *gateway && entry.is_active() {
                entry.has_later_writer = false;
            }
        }
    }

    /// Precedes `set_migration_permit`. The record names a crashed owner until its lease has expired, and
    /// its clients must not be kept in place of running ones.
    pub fn probe_owner(&mut self) {
        self.attachments.probed_gateway = get_owning_gateway(self).cloned();
    }

    /// Returns whether `set_migration_permit` fails for `permit` until the owner answers or is replaced.
    pub fn is_awaiting_probe(&self, permit: &[Name]) -> bool {
        get_owning_gateway(self) != self.get_responsive_owner()
            && self.clone().set_migration_permit(permit.into()).is_err()
    }

    fn get_responsive_owner(&self) -> Option<&Name> {
        get_owning_gateway(self).filter(|&it| self.attachments.probed_gateway.as_ref() != Some(it))
    }

    /// `volume migration`, with two `gateways` or none.
    pub fn set_migration_permit(&mut self, gateways: Vec<Name>) -> Result<(), CommandError> {
        let mut record = self.clone();
        if record.is_permit_ended_by(&gateways) {
            record.check_sole_writer()?;
            record.revoke_attachments(|it| it.fence_entries(|entry| entry.has_later_writer));
        }
        if let Some(kept) = record.select_kept_gateway(&gateways)? {
            record.revoke_attachments(|it| it.fence_entries(|entry| entry.gateway != kept));
        }
        record.handover_request.take_if(|gateway| !gateways.contains(gateway));
        if !gateways.is_empty() {
            record.end_reservation();
        }
        record.replace_permit(gateways);
        record.attachments.probed_gateway = None;
        *self = record;
        Ok(())
    }

    /// Fails if the only writer may be either the resumed source of a failed migration, or a source
    /// with an old write in a half-open connection.
    fn check_sole_writer(&self) -> Result<(), CommandError> {
        let writers = self.attachments.iter_unfenced().filter(|it| it.access == Access::ReadWrite);
        match Vec::from_iter(writers)[..] {
            [entry]
                if entry.has_later_writer
                    && entry.is_active()
                    && get_owning_gateway(self) == Some(&entry.gateway) =>
            {
                Err(CommandError::EarlierWriter(entry.clone().into()))
            }
            _ => Ok(()),
        }
    }

    fn is_permit_ended_by(&self, gateways: &[Name]) -> bool {
        self.migration_gateways.iter().any(|gateway| !gateways.contains(gateway))
    }

    /// If the clients cannot coexist under `permit`, returns the only gateway with a writer, or else
    /// the owner. A suspended writer counts if it wrote last, and no writer is active.
    fn select_kept_gateway(&self, permit: &[Name]) -> Result<Option<Name>, CommandError> {
        let attachments = &self.attachments;
        let mut writers = attachments.iter_all().filter(|it| it.is_active_writer()).peekable();
        if self.is_permit_ended_by(permit)
            && writers.peek().is_none()
            && let Some(last) = &attachments.last_writing_gateway
            && attachments.iter_suspended_writers().any(|entry| entry.gateway == *last)
        {
            return Ok(Some(last.clone()));
        }
        let Some(attached) = self.find_unpermitted_gateways(permit) else { return Ok(None) };
        match find_sole_gateway(writers).or(self.get_responsive_owner()) {
            Some(kept) if attached.contains(kept) => Ok(Some(kept.clone())),
            _ => Err(CommandError::AmbiguousMigration(attached)),
        }
    }

    pub(super) fn replace_permit(&mut self, gateways: Vec<Name>) {
        let is_ended = self.is_permit_ended_by(&gateways);
        if is_ended {
            self.revoke_attachments(|attachments| {
                let last = attachments.last_writing_gateway.clone();
                attachments.fence_suspended_writers_except(last.as_ref());
                attachments.fence_earlier_writers();
            });
        }
        self.attachments.fence_displaced_entries(&gateways);
        if !gateways.is_empty() && (is_ended || self.migration_gateways.is_empty()) {
            // The owner forwards writes until it has read the permit.
            let writers =
                self.attachments.iter_unfenced().filter(|it| it.access == Access::ReadWrite);
            let owner = get_owning_gateway(self).filter(|owner| gateways.contains(owner));
            self.attachments.last_writing_gateway = owner.or(find_sole_gateway(writers)).cloned();
        }
        self.migration_gateways = gateways;
    }

    /// Returns the gateways with active attachments, unless they can coexist under `permit`.
    pub fn find_unpermitted_gateways(&self, permit: &[Name]) -> Option<BTreeSet<Name>> {
        let attached: BTreeSet<_> =
            self.attachments.iter_active().map(|entry| entry.gateway.clone()).collect();
        (attached.len() > 1 && !attached.iter().all(|name| permit.contains(name)))
            .then_some(attached)
    }
}
