//! The attachments of a rebuilt record, from the replicas' labels.
//!
//! An owner that a restore of the metadata store has erased can reach a replica late, so two labels can
//! diverge. Only their ancestors order them. A successful attach is on one member at least, and a
//! successful detach on all.

use super::{Attachment, AttachmentList, Attachments, ListEntry, ListVersion, Principal};
use crate::{
    lineage::Generation, message::ReplicaDetails, record::VolumeRecord, replica::VolumeLabel,
};

/// No certificate has this serial. It stands for those with which a client connected before a rebuild.
pub const UNKNOWN_SERIAL: &str = "unknown";

impl VolumeLabel {
    fn descends_from(&self, earlier: &Self) -> bool {
        let (list, earlier_list) = (&self.attachments, &earlier.attachments);
        (list == earlier_list || list.may_descend_from(earlier_list))
            && !self.has_outdated_readers(earlier)
    }

    fn has_attachment(&self, entry: &ListEntry) -> bool {
        self.attachments.entries.iter().chain(self.get_readers()).any(|it| it.id == entry.id)
    }

    /// Returns whether a change that `origin` lacks may have ended its list's `entry`.
    fn has_ended(&self, entry: &ListEntry, origin: &Self) -> bool {
        let (list, origin_list) = (&self.attachments, &origin.attachments);
        let fork_epoch = list.find_fork_epoch(origin_list).unwrap_or(list.epoch);
        let is_ended_in_list = entry.listed_epoch <= fork_epoch
            && !origin_list.has_ancestor(list)
            && list.has_ended(entry);
        // The list of `origin` may have added an unlisted reader.
        let is_ended_as_reader =
            !entry.is_writer() && origin.has_outdated_readers(self) && !self.has_attachment(entry);
        is_ended_in_list || is_ended_as_reader
    }
}

/// Returns the labels without a descendant. The first has the list that others are merged into.
fn list_tips<'a>(labels: &[&'a VolumeLabel]) -> Vec<&'a VolumeLabel> {
    let is_tip = |label: &&VolumeLabel| {
        labels.iter().all(|other| !other.descends_from(label) || label.descends_from(other))
    };
    let mut tips = Vec::from_iter(labels.iter().copied().filter(is_tip));
    // Sharing needs the consent of both histories.
    tips.sort_by_key(|it| (it.attachments.is_shared, std::cmp::Reverse(it.attachments.epoch)));
    tips
}

/// Omits each label that diverges from those of all members of `head`. No command has succeeded with it.
fn list_valid_labels<'a>(
    head: Option<&Generation>,
    replicas: &'a [ReplicaDetails],
) -> Vec<&'a VolumeLabel> {
    let is_member = |ReplicaDetails { member, summary, .. }: &&ReplicaDetails| {
        head.is_some_and(|head| {
            head.find_member(&member.node).is_some()
                && (summary.lineage.contains(head) || summary.prepared.as_ref() == Some(head))
        })
    };
    let member_labels = Vec::from_iter(replicas.iter().filter(is_member).map(|it| &it.label));
    let is_valid = |label: &&VolumeLabel| {
        member_labels.is_empty()
            || member_labels.iter().any(|it| it.descends_from(label) || label.descends_from(it))
    };
    replicas.iter().map(|details| &details.label).filter(is_valid).collect()
}

/// Returns the entries of `tips` that none of `labels` has ended. An earlier tip wins a conflict.
fn merge_entries(tips: &[&VolumeLabel], labels: &[&VolumeLabel]) -> Vec<ListEntry> {
    let is_shared = tips[0].attachments.is_shared;
    let mut entries: Vec<ListEntry> = Vec::new();
    for tip in tips {
        let list = &tip.attachments;
        for entry in &list.entries {
            let is_conflicting = |other: &ListEntry| {
                other.id == entry.id
                    || (other.gateway != entry.gateway && !list.entries.contains(other))
                    || (other.gateway == entry.gateway
                        && other.is_writer()
                        && entry.is_writer()
                        && !is_shared)
            };
            if !labels.iter().any(|label| label.has_ended(entry, tip))
                && !entries.iter().any(is_conflicting)
            {
                entries.push(entry.clone());
            }
        }
    }
    entries
}

/// Returns `versions` without repetitions, newest first.
fn sort_versions(versions: impl Iterator<Item = ListVersion>) -> Vec<ListVersion> {
    let mut versions = Vec::from_iter(versions);
    versions.sort_by_key(|it| std::cmp::Reverse((it.epoch, it.digest)));
    versions.dedup();
    versions
}

/// Returns the ancestors with which each of `labels` accepts `list`, and no label with a later change does.
fn list_ancestors(list: AttachmentList, labels: &[&VolumeLabel]) -> Vec<ListVersion> {
    let tips = list_tips(labels).into_iter();
    let ancestors = sort_versions(tips.flat_map(|it| it.attachments.iterate_recent_versions()));
    let list = AttachmentList { ancestors, ..list };
    let is_refused = labels.iter().any(|it| !list.can_follow(&it.attachments));
    let versions = labels.iter().filter(|_| is_refused).map(|it| it.attachments.compute_version());
    sort_versions(versions.chain(list.ancestors))
}

impl VolumeRecord {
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

    /// Replaces the attachments and the reservation of a rebuilt record by those of `replicas`. None
    /// remains if the rebuild `has_given_up_replicas` that may hold a later detach, or writes that a
    /// client has seen. That list has no ancestors, so a replica that returns accepts it.
    pub fn rebuild_attachments(
        &mut self,
        replicas: &[ReplicaDetails],
        has_given_up_replicas: bool,
    ) {
        self.attachments = Attachments { epoch: self.membership.epoch, ..Attachments::default() };
        if has_given_up_replicas {
            return;
        }
        let labels = list_valid_labels(self.membership.head.as_ref(), replicas);
        let tips = list_tips(&labels);
        self.attachments.is_shared = tips[0].attachments.is_shared;
        self.attachments.entries.extend(merge_entries(&tips, &labels).into_iter().map(Into::into));
        let all_labels = Vec::from_iter(replicas.iter().map(|details| &details.label));
        self.attachments.ancestors = list_ancestors(self.attachments.build_list(), &all_labels);
        self.rebuild_unlisted_state(&tips, &all_labels);
        let entries = self.attachments.entries.iter_mut();
        for entry in
            entries.filter(|it| matches!(it.principal, Principal::Certificate { name: Some(_) }))
        {
            entry.certificate_serials.insert(UNKNOWN_SERIAL.into());
        }
    }

    /// Keeps the readers and the reservation that all `tips` have.
    fn rebuild_unlisted_state(&mut self, tips: &[&VolumeLabel], all_labels: &[&VolumeLabel]) {
        let mut all_settings = all_labels.iter().filter_map(|it| it.settings.as_deref());
        let Some((settings, gate)) = all_settings.find_map(|it| Some((it, it.unlisted.as_ref()?)))
        else {
            return;
        };
        let gate = gate.clone().map(|_| true);
        let histories = list_tips(all_labels).into_iter().map(VolumeLabel::get_reader_versions);
        let versions = sort_versions(histories.flatten().copied());
        let properties = &mut self.specification.properties;
        properties
            .get_or_insert_with(|| settings.clone().map(|it| it.properties))
            .reader_versions = Some(gate.map(|_| versions));
        // No label shows whether a change of the list has ended an unlisted reader.
        self.attachments.reader_end_epoch = Some(gate.map(|_| self.membership.epoch));
        for reader in tips.iter().flat_map(|tip| tip.get_readers()) {
            if tips.iter().all(|tip| tip.has_attachment(reader))
                && self.attachments.find_by_id(reader.id).is_none()
            {
                let reader = Attachment { is_unlisted: Some(gate), ..reader.clone().into() };
                self.attachments.entries.push(reader);
            }
        }
        let gateway = tips[0].get_reserved_gateway();
        self.membership.reserved_gateway =
            gateway.filter(|_| tips.iter().all(|it| it.get_reserved_gateway() == gateway)).cloned();
    }
}
