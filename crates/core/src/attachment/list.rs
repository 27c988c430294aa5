//! The part of the attachments that the replicas store, and that outlasts the metadata store.

use super::{
    Access, Attachment, AttachmentState, Attachments, Principal,
    unlisted_readers::rebuild_unlisted_readers,
};
use crate::{
    counter::Epoch,
    id::{AttachmentId, Name},
    lineage::Generation,
    message::ReplicaDetails,
    record::VolumeRecord,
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

/// An owner that a restore has erased is recognized if it made at most this many changes that reached
/// no replica.
const MAX_ANCESTOR_COUNT: usize = 4;

/// Identifies an earlier state of a list. `epoch` alone can repeat after a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ListVersion {
    pub epoch: Epoch,
    pub digest: u32,
}

/// The writers, and the explicit readers that a takeover has added. Any other reader's arrival interrupts
/// no writer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct AttachmentList {
    /// The epoch of the last change.
    pub epoch: Epoch,
    pub is_shared: bool,
    pub entries: Vec<ListEntry>,
    /// The last lists before this one, newest first. A rebuilt list has none.
    pub ancestors: Vec<ListVersion>,
}

impl AttachmentList {
    /// A list for which this is false is from a record that has lost a change of `earlier`. A higher
    /// epoch does not suffice: an owner that a restore has erased may reach the replicas late.
    pub fn can_follow(&self, earlier: &Self) -> bool {
        self == earlier
            || (self.may_descend_from(earlier)
                && !self.entries.iter().any(|it| earlier.has_ended(it)))
    }

    /// Every list before the oldest known ancestor counts as one.
    fn may_descend_from(&self, earlier: &Self) -> bool {
        let oldest_epoch = self.ancestors.last().map_or(self.epoch, |oldest| oldest.epoch);
        earlier.epoch < oldest_epoch || self.ancestors.contains(&earlier.compute_version())
    }

    /// Replicas store the result, so its computation is part of the format.
    fn compute_version(&self) -> ListVersion {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[self.is_shared.into()]);
        for ListEntry { id, gateway, access, .. } in &self.entries {
            hasher.update(&id.0.to_le_bytes()).update(gateway.as_str().as_bytes());
            hasher.update(&[0, (*access == Access::ReadWrite).into()]);
        }
        let mut digest = [0; 4];
        hasher.finalize_xof().fill(&mut digest);
        ListVersion { epoch: self.epoch, digest: u32::from_le_bytes(digest) }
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
    fn has_ended(&self, entry: &ListEntry) -> bool {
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
        let attachments = &mut self.attachments;
        let set_listed_epochs = |attachments: &mut Attachments| {
            for entry in attachments.entries.iter_mut().filter(|entry| entry.is_listed()) {
                let former = previous.entries.iter().find(|it| it.id == entry.id && it.is_listed());
                entry.listed_epoch =
                    former.map_or(self.membership.epoch.get_next(), |it| it.listed_epoch);
            }
        };
        set_listed_epochs(attachments);
        let is_revoked = |entry: &Attachment| {
            attachments.find_by_id(entry.id).is_none_or(|it| it.gateway != entry.gateway)
        };
        let previous_list = previous.build_list();
        if attachments.build_list() != previous_list
            || previous.iter_all().any(is_revoked)
            || attachments.lacks_unlisted_reader(previous)
        {
            attachments.epoch = self.membership.epoch.get_next();
            // The changes of one swap share an epoch.
            if previous.epoch < attachments.epoch {
                attachments.ancestors.insert(0, previous_list.compute_version());
                attachments.ancestors.truncate(MAX_ANCESTOR_COUNT);
            }
            attachments.remove_entries(|entry| entry.state == AttachmentState::Ended);
            attachments.list_unlisted_readers(previous);
            set_listed_epochs(attachments);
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

    /// Returns whether `replicas` have every write that the head has acknowledged, whichever nodes are
    /// lost: all members, or all but one of three or more, have not restarted, and so were not rolled
    /// back. One of them has each successful detach too; see `is_list_durable`.
    pub fn has_running_members(&self, replicas: &[ReplicaDetails]) -> bool {
        self.membership.head.as_ref().is_some_and(|head| {
            let is_running =
                |it: &&ReplicaDetails| head.members.contains(&it.member) && it.summary.is_intact();
            let required_count = head.members.len().min(2).max(head.members.len() - 1);
            replicas.iter().filter(is_running).count() >= required_count
        })
    }

    /// Replaces the attachments of a rebuilt record by the newest list of `replicas`. None remains if
    /// the rebuild `has_given_up_replicas` that may hold a later detach, or writes that a client has seen.
    pub fn rebuild_attachments(
        &mut self,
        replicas: &[ReplicaDetails],
        has_given_up_replicas: bool,
    ) {
        let lists = replicas.iter().map(|details| &details.label.attachments);
        // Nothing orders the lists of two histories, so sharing needs the consent of both.
        let tips = lists.clone().filter(|list| !lists.clone().any(|it| it.may_descend_from(list)));
        let newest = tips.max_by_key(|list| (!list.is_shared, list.epoch));
        let newest = newest.filter(|_| !has_given_up_replicas);
        let mut list = newest.cloned().unwrap_or_default();
        list.entries.retain(|entry| !lists.clone().any(|other| other.has_ended(entry)));
        let readers =
            newest.map_or(Vec::new(), |newest| rebuild_unlisted_readers(newest, replicas));
        self.attachments = Attachments {
            epoch: self.membership.epoch,
            entries: list.entries.into_iter().map(Attachment::from).chain(readers).collect(),
            is_shared: list.is_shared,
            ..Attachments::default()
        };
    }
}
