//! When the end of an attachment has taken effect.
//!
//! A gateway that is cut off from the metadata store serves its clients whatever the record says.
//! So the record lists each ended attachment until its gateway confirms that it has closed the
//! connections, or until the replicas refuse every owner that may not know of the end.

use serde::{Deserialize, Serialize};

use super::{
    admission::get_owning_gateway,
    table::{Access, Attachment, Attachments},
};
use crate::{
    counter::Epoch,
    id::{AttachmentId, Name},
    lineage::Generation,
    record::{Availability, VolumeRecord},
};

/// Clients of attachment `id` have lost the volume, and `gateway` has not confirmed that yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Revocation {
    pub id: AttachmentId,
    pub gateway: Name,
    pub access: Access,
    /// Every owner of a later epoch has read the revocation.
    pub(super) epoch: Epoch,
}

/// The attachments that have ended, for an owner that cannot read the record. The nodes relay it.
#[derive(Clone, Debug, Default, PartialEq, Hash, Serialize, Deserialize)]
pub struct RevocationNotice {
    /// The epoch and the version of the record.
    record_age: (Epoch, u64),
    ids: Vec<AttachmentId>,
}

impl RevocationNotice {
    pub fn is_newer_than(&self, other: &Self) -> bool {
        self.record_age > other.record_age
    }

    /// Returns whether attachment `id` of `record` has ended since. In a later record,
    /// `volume attach --id` may have created it again.
    pub(super) fn has_ended(&self, record: &VolumeRecord, id: AttachmentId) -> bool {
        (record.epoch, record.version) < self.record_age && self.ids.contains(&id)
    }
}

/// What a command must do before it reports that its clients have lost the volume.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Enforcement {
    Complete,
    /// A takeover would interrupt the remaining clients. It may follow a timeout if `can_fence`.
    AwaitGateway {
        can_fence: bool,
    },
    FenceOwner,
}

impl VolumeRecord {
    /// Applies `change`, and adds a revocation for each attachment that it ends.
    pub(super) fn revoke_attachments(&mut self, change: impl FnOnce(&mut Attachments)) {
        let previous = self.attachments.clone();
        // The change may end the attachment that displaces a suspended one, or add it.
        self.attachments.fence_displaced_entries(&self.migration_gateways);
        change(&mut self.attachments);
        self.attachments.fence_displaced_entries(&self.migration_gateways);
        let present = &self.attachments;
        // The socket's gateway may have admitted writers that the record does not name yet.
        let has_lost_sharing = |entry: &Attachment| {
            previous.is_shared
                && !present.is_shared
                && entry.is_explicit()
                && entry.is_active_writer()
        };
        let has_ended = |id| !present.find_by_id(id).is_some_and(Attachment::is_active);
        let added: Vec<_> = (previous.iter_active())
            .filter(|entry| has_ended(entry.id) || has_lost_sharing(entry))
            .map(|entry| Revocation::new(entry, self.epoch))
            .collect();
        let revocations = (present.revocations.iter())
            .filter(|earlier| !added.iter().any(|later| later.has_same_subject(earlier)))
            .chain(&added)
            .filter(|revocation| self.is_revocation_pending(revocation));
        self.attachments.revocations = revocations.cloned().collect();
    }

    /// An owner has stopped if it has sealed its own head, or if a successor has committed another
    /// one. An owner without a head of its own answers reads, and leaves an earlier seal in place.
    fn is_revocation_pending(&self, revocation: &Revocation) -> bool {
        let is_owner =
            get_owning_gateway(self) == Some(&revocation.gateway) && self.epoch == revocation.epoch;
        let has_unfenced_predecessor = self.head.as_ref().is_some_and(|head| {
            let has_stopped = head.epoch == revocation.epoch && self.is_sealed();
            head.epoch <= revocation.epoch && head.epoch < self.epoch && !has_stopped
        });
        is_owner || has_unfenced_predecessor
    }

    /// Returns the revocations of attachment `id`, or of all, whose clients may still be served.
    pub fn iter_pending_revocations(
        &self,
        id: Option<AttachmentId>,
    ) -> impl Iterator<Item = &Revocation> + Clone {
        let revocations = self.attachments.revocations.iter();
        revocations
            .filter(move |it| id.is_none_or(|id| it.id == id) && self.is_revocation_pending(it))
    }

    pub fn build_revocation_notice(&self) -> RevocationNotice {
        let is_active = |id| self.attachments.find_by_id(id).is_some_and(Attachment::is_active);
        let ids = self.iter_pending_revocations(None).map(|it| it.id).filter(|&id| !is_active(id));
        RevocationNotice { record_age: (self.epoch, self.version), ids: ids.collect() }
    }

    /// Returns whether a client could have writes acknowledged after the volume's deletion. Removed
    /// nodes do not count, or a volume that has lost its gateway and its nodes could not be deleted.
    pub fn is_deletion_awaiting_revocation(&self) -> bool {
        let has_write_quorum = self.head.as_ref().is_none_or(|head| {
            self.iter_assigned_members(head).count() >= head.count_write_quorum()
        });
        has_write_quorum && self.iter_pending_revocations(None).next().is_some()
    }

    fn iter_assigned_members<'a>(&self, head: &'a Generation) -> impl Iterator<Item = &'a Name> {
        let nodes = head.members.iter().map(|member| &member.node);
        nodes.filter(|node| self.find_assignment(node).is_some())
    }

    /// Returns the epoch of the last rebuild if no owner has fenced the replicas since. An owner that
    /// the record does not name may then still acknowledge writes.
    pub fn find_unenforced_rebuild(&self) -> Option<Epoch> {
        let epoch = self.attachments.last_rebuild_epoch;
        self.head.as_ref().is_some_and(|head| head.epoch < epoch).then_some(epoch)
    }

    /// Decides how the revocation of attachment `id`, or all of them, can take effect.
    pub fn plan_enforcement(&self, id: Option<AttachmentId>) -> Enforcement {
        let mut pending = self.iter_pending_revocations(id).peekable();
        let owner = get_owning_gateway(self);
        let is_owner_displaced = (owner.zip(self.reserved_gateway.as_ref()))
            .is_some_and(|(owner, reserved)| id.is_none() && owner != reserved);
        if is_owner_displaced {
            return Enforcement::FenceOwner;
        }
        if pending.peek().is_none() {
            return Enforcement::Complete;
        }
        let mut remaining = self.attachments.iter_active();
        let can_fence = self.can_fence_for(pending);
        if can_fence && !remaining.any(|entry| owner == Some(&entry.gateway)) {
            Enforcement::FenceOwner
        } else {
            Enforcement::AwaitGateway { can_fence }
        }
    }

    /// Returns whether a takeover may enforce `revocations`. Those of readers interrupt no writer.
    pub fn can_fence_for<'a>(&self, mut revocations: impl Iterator<Item = &'a Revocation>) -> bool {
        revocations.any(|revocation| revocation.access == Access::ReadWrite)
            || !self.attachments.iter_all().any(Attachment::is_active_writer)
    }

    /// Returns whether the takeover of this record's owner has reached a member of every write
    /// quorum, so that no earlier owner can acknowledge a write.
    pub fn has_fenced_former_owners(&self, availability: &Availability) -> bool {
        match (availability, &self.head) {
            (Availability::Starting | Availability::MetadataOutdated { .. }, _) => false,
            (Availability::Unavailable { waiting_for }, Some(head)) => {
                let fenced_nodes =
                    self.iter_assigned_members(head).filter(|node| !waiting_for.contains(node));
                fenced_nodes.count() >= head.count_takeover_quorum()
            }
            _ => true,
        }
    }
}

impl Revocation {
    pub(super) fn new(entry: &Attachment, epoch: Epoch) -> Self {
        Self { id: entry.id, gateway: entry.gateway.clone(), access: entry.access, epoch }
    }

    pub(super) fn has_same_subject(&self, other: &Self) -> bool {
        (self.id, &self.gateway, self.access) == (other.id, &other.gateway, other.access)
    }
}

impl Attachments {
    /// The end of its clients' right to the former size counts too.
    pub(super) fn has_revocation_for(&self, gateway: &Name) -> bool {
        self.revocations.iter().any(|revocation| revocation.gateway == *gateway)
            || self.unconfirmed_size_gateways.contains(gateway)
            || self.is_probe_pending(gateway)
    }

    /// Requires that `gateway` has closed the connections that these attachments do not permit.
    pub(super) fn confirm_revocations(&mut self, gateway: &Name) {
        self.revocations.retain(|revocation| revocation.gateway != *gateway);
        self.unconfirmed_size_gateways.remove(gateway);
    }

    /// Requires `has_fenced_former_owners` for the owner of `epoch`.
    pub fn confirm_revocations_before(&mut self, epoch: Epoch) {
        self.revocations.retain(|revocation| revocation.epoch >= epoch);
        self.unsaved_revocations.retain(|revocation| revocation.epoch >= epoch);
    }
}
