//! The part of the attachments that the replicas store, and that outlasts the metadata store.

use super::{Access, Attachment, AttachmentState, Attachments, Principal};
use crate::{
    counter::Epoch,
    id::{AttachmentId, Name},
    lineage::Generation,
    message::ReplicaDetails,
    rebuild::REBUILD_EPOCH_STEP,
    record::VolumeRecord,
    replica::ReplicaSummary,
};

/// An attachment without its gateway's reports.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ListEntry {
    pub id: AttachmentId,
    pub gateway: Name,
    pub principal: Principal,
    pub access: Access,
    pub alias: Option<Name>,
    pub listed_epoch: Epoch,
}

impl ListEntry {
    pub(super) fn is_writer(&self) -> bool {
        self.access == Access::ReadWrite
    }
}

/// An owner that a restore has erased is recognized if it made at most this many changes that reached
/// no replica.
pub(super) const MAX_ANCESTOR_COUNT: usize = 4;

/// Identifies an earlier state of a list. `epoch` alone can repeat after a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ListVersion {
    pub epoch: Epoch,
    pub digest: u32,
}

impl ListVersion {
    pub(super) fn from_hasher(epoch: Epoch, hasher: &blake3::Hasher) -> Self {
        let mut digest = [0; 4];
        hasher.finalize_xof().fill(&mut digest);
        Self { epoch, digest: u32::from_le_bytes(digest) }
    }
}

/// The writers, and the explicit readers that a takeover has added. Any other reader's arrival interrupts
/// no writer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct AttachmentList {
    /// The epoch of the last change.
    pub epoch: Epoch,
    pub is_shared: bool,
    pub entries: Vec<ListEntry>,
    /// The last lists before this one, newest first. A rebuilt list has those of all replicas.
    pub ancestors: Vec<ListVersion>,
}

impl AttachmentList {
    /// A list for which this is false is from a record that has lost a change of `earlier`. A higher
    /// epoch does not suffice: an owner that a restore has erased may reach the replicas late.
    pub fn can_follow(&self, earlier: &Self) -> bool {
        self == earlier
            || self.has_ancestor(earlier)
            || (self.may_descend_from(earlier) && !self.reverts_end(earlier))
    }

    /// Returns whether a replica with `stored` and `summary` accepts this list. An owner from before a
    /// rebuild may have stored an addition after the survey, and cannot have committed that.
    pub fn can_replace(&self, stored: &Self, summary: &ReplicaSummary) -> bool {
        let is_rebuilt = self.epoch.0.saturating_sub(stored.epoch.0) > REBUILD_EPOCH_STEP / 2;
        let is_committed = summary.lineage.get_last().is_some_and(|it| it.epoch >= stored.epoch);
        self.can_follow(stored) || (is_rebuilt && !is_committed && !self.reverts_end(stored))
    }

    fn reverts_end(&self, earlier: &Self) -> bool {
        self.entries.iter().any(|it| earlier.has_ended(it))
    }

    pub(super) fn has_ancestor(&self, earlier: &Self) -> bool {
        self.ancestors.contains(&earlier.compute_version())
    }

    /// Every list before the oldest known ancestor counts as one.
    pub(super) fn may_descend_from(&self, earlier: &Self) -> bool {
        let oldest_epoch = self.ancestors.last().map_or(self.epoch, |oldest| oldest.epoch);
        earlier.epoch < oldest_epoch || self.has_ancestor(earlier)
    }

    /// Yields this list's version, and then those of its ancestors.
    pub(super) fn iterate_recent_versions(&self) -> impl Iterator<Item = ListVersion> {
        let ancestors = self.ancestors.iter().copied().take(MAX_ANCESTOR_COUNT);
        [self.compute_version()].into_iter().chain(ancestors)
    }

    /// Returns the epoch of the last version that both lists are known to have had.
    pub(super) fn find_fork_epoch(&self, other: &Self) -> Option<Epoch> {
        let is_common = |version: &_| other.iterate_recent_versions().any(|it| it == *version);
        self.iterate_recent_versions().find(is_common).map(|version| version.epoch)
    }

    /// Replicas store the result, so its computation is part of the format.
    pub(super) fn compute_version(&self) -> ListVersion {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[self.is_shared.into()]);
        for ListEntry { id, gateway, access, .. } in &self.entries {
            hasher.update(&id.0.to_le_bytes()).update(gateway.as_str().as_bytes());
            hasher.update(&[0, (*access == Access::ReadWrite).into()]);
        }
        ListVersion::from_hasher(self.epoch, &hasher)
    }

    /// Returns whether the ancestors show that no change after `epoch` has ended an entry or the sharing.
    fn has_only_additions_after(&self, epoch: Epoch) -> bool {
        let is_subset = |ancestor: &ListVersion| {
            let mut subset = Self { epoch: ancestor.epoch, ..self.clone() };
            subset.entries.retain(|entry| entry.listed_epoch <= ancestor.epoch);
            subset.compute_version() == *ancestor
                || Self { is_shared: false, ..subset }.compute_version() == *ancestor
        };
        self.ancestors.iter().take_while(|it| is_subset(it)).any(|it| it.epoch <= epoch)
    }

    /// Returns whether this list lacks `entry`, although that is not newer.
    pub(super) fn has_ended(&self, entry: &ListEntry) -> bool {
        entry.listed_epoch <= self.epoch && self.entries.iter().all(|it| it.id != entry.id)
    }
}

impl From<ListEntry> for Attachment {
    fn from(ListEntry { id, gateway, principal, access, alias, listed_epoch }: ListEntry) -> Self {
        Self { alias, listed_epoch, ..Self::new(id, gateway, principal, access) }
    }
}

impl Attachment {
    pub(super) fn is_listed(&self) -> bool {
        (self.is_explicit() && self.is_unlisted.is_none()) || self.is_writer()
    }

    pub fn build_list_entry(&self) -> ListEntry {
        let Self { id, gateway, principal, access, alias, listed_epoch, .. } = self.clone();
        ListEntry { id, gateway, principal, access, alias, listed_epoch }
    }
}

impl Attachments {
    pub fn build_list(&self) -> AttachmentList {
        let listed = self.entries.iter().filter(|entry| entry.is_listed());
        let entries = listed.map(Attachment::build_list_entry).collect();
        let ancestors = self.ancestors.clone();
        AttachmentList { epoch: self.epoch, is_shared: self.is_shared, entries, ancestors }
    }
}

impl VolumeRecord {
    /// Returns whether this unwritten record may be written only by the first swap of a takeover.
    pub fn has_list_change(&self) -> bool {
        self.attachments.epoch > self.membership.epoch
    }

    /// Follows each change from `previous` that a gateway or a command has decided on. The removal
    /// of an implicit reader counts too, since only a fence stops a gateway that cannot read it.
    pub(super) fn note_list_change(&mut self, previous: &Attachments) {
        self.set_listed_epochs(previous);
        let attachments = &self.attachments;
        let is_revoked = |entry: &Attachment| {
            attachments.find_by_id(entry.id).is_none_or(|it| it.gateway != entry.gateway)
        };
        if attachments.build_list() != previous.build_list()
            || previous.iter_all().any(is_revoked)
            || attachments.lacks_unlisted_reader(previous)
        {
            self.start_list_version(previous);
        }
    }

    /// Makes the next takeover store the list with its own epoch.
    pub(super) fn start_list_version(&mut self, previous: &Attachments) {
        let attachments = &mut self.attachments;
        attachments.epoch = self.membership.epoch.get_next();
        // The changes of one swap share an epoch.
        if previous.epoch < attachments.epoch {
            attachments.ancestors.insert(0, previous.build_list().compute_version());
            attachments.ancestors.truncate(MAX_ANCESTOR_COUNT);
        }
        attachments.remove_entries(|entry| entry.state == AttachmentState::Ended);
        attachments.list_unlisted_readers(previous);
        self.set_listed_epochs(previous);
    }

    fn set_listed_epochs(&mut self, previous: &Attachments) {
        for entry in self.attachments.entries.iter_mut().filter(|entry| entry.is_listed()) {
            let former = previous.entries.iter().find(|it| it.id == entry.id && it.is_listed());
            entry.listed_epoch =
                former.map_or(self.membership.epoch.get_next(), |it| it.listed_epoch);
        }
    }

    /// Returns whether a change from `previous` needs a record that is known not to be restored. It
    /// could otherwise give a detached id a later epoch than that of its removal.
    pub fn needs_confirmed_record(&self, previous: &Self) -> bool {
        let Attachments { epoch, is_shared, .. } = self.attachments;
        epoch != previous.attachments.epoch && (is_shared || !self.attachments.is_empty())
    }

    /// Returns whether the head's owner had the present list, which all its members have then stored.
    pub fn is_list_committed(&self) -> bool {
        self.get_head_epoch() >= self.attachments.epoch
    }

    fn get_head_epoch(&self) -> Epoch {
        self.membership.head.as_ref().map(|head| head.epoch).unwrap_or_default()
    }

    /// Returns whether `replicas` show that no owner with another list can acknowledge a request.
    /// Such an owner can still send a write to the other members, and its successor may adopt that.
    ///
    /// Requires a confirmed record: an absent replica may have a list that a restored one has lost.
    pub fn is_list_stored(&self, replicas: &[ReplicaDetails]) -> bool {
        let head = self.membership.head.as_ref();
        self.has_list_on_members(head.map_or(1, Generation::count_takeover_quorum), replicas)
    }

    /// Like `is_list_stored`, and each end of an attachment is as durable as a write. No later write
    /// of its client can be adopted: a committed generation forks before it, or every member refuses it.
    pub fn is_list_durable(&self, replicas: &[ReplicaDetails]) -> bool {
        if self.is_list_committed() {
            true
        } else if self.attachments.build_list().has_only_additions_after(self.get_head_epoch())
            && self.attachments.reader_end_epoch.is_none_or(|it| *it <= self.get_head_epoch())
        {
            self.is_list_stored(replicas)
        } else {
            // No owner sends a write before its first commit.
            let count_without_head = self.specification.min_write_replicas;
            let head = self.membership.head.as_ref();
            self.has_list_on_members(
                head.map_or(count_without_head, |it| it.members.len()),
                replicas,
            )
        }
    }

    /// Returns whether `gateway` has an attachment, or may still send the write of a detached client.
    /// Only the owner that committed the head sends writes.
    pub fn may_have_client_on(&self, gateway: &Name) -> bool {
        let head_gateway = self.membership.head.as_ref().and_then(|head| head.gateway.as_ref());
        self.attachments.has_gateway(gateway)
            || (head_gateway == Some(gateway) && !self.is_clean_release())
    }

    /// Returns whether `required_count` members have the list, or all that are not removed.
    fn has_list_on_members(&self, required_count: usize, replicas: &[ReplicaDetails]) -> bool {
        let list = self.attachments.build_list();
        let nodes: Vec<_> = match &self.membership.head {
            Some(head) => {
                let nodes = head.members.iter().map(|member| &member.node);
                nodes.filter(|it| !self.is_member_removed(it)).collect()
            }
            None => self.membership.assignments.iter().map(|assignment| &assignment.node).collect(),
        };
        let stored = replicas.iter().filter(|details| {
            nodes.contains(&&details.member.node) && details.label.attachments == list
        });
        stored.count() >= required_count.min(nodes.len())
    }
}
