//! The generations that a rebuild can make the head. They come from the replicas alone.
//!
//! Branches are never ranked. Epochs repeat after a restore, so neither they nor the generation
//! numbers show which of two branches an operator's promotion has replaced.

use std::collections::BTreeSet;

use super::RebuildInput;
use crate::{
    counter::Sequence,
    id::Name,
    lineage::{Generation, GenerationId, Lineage},
    message::ReplicaDetails,
    record::REPLICA_COUNT,
};

#[derive(Clone, Copy)]
pub struct Candidate<'a> {
    pub entry: &'a Generation,
    /// Otherwise it is only prepared, and may have been committed.
    pub is_committed: bool,
    /// A lineage with its ancestors, if a replica has one.
    pub history: Option<&'a Lineage>,
}

impl<'a> Candidate<'a> {
    fn new(input: &RebuildInput<'a>, entry: &'a Generation, is_committed: bool) -> Self {
        let mut lineages = input.replicas.iter().map(|details| &details.summary.lineage);
        let history = lineages.find(|lineage| lineage.contains(entry) || lineage.can_append(entry));
        Self { entry, is_committed, history }
    }

    /// Returns the parent of an entry that is only prepared, unless that entry is a promotion, which
    /// gives up the parent's other successors.
    pub fn find_unreplaced_parent(&self) -> Option<Self> {
        let history = self.history.filter(|_| !self.is_committed && !self.entry.is_forced())?;
        let entry = history.iter().find(|entry| entry.id == self.entry.parent_id)?;
        Some(Self { entry, is_committed: true, history: self.history })
    }

    /// Returns the disproved entry at whose start this generation ends. See `find_torn_takeover`.
    pub fn find_ending_entry(&self, input: &RebuildInput<'a>) -> Option<&'a Generation> {
        find_torn_takeover(input, self.find_unreplaced_parent().unwrap_or(*self).entry.id)
    }

    /// Beyond the known history, every generation of an earlier epoch counts as an ancestor. The
    /// next owner quarantines such a replica if a promotion may lie in between.
    pub fn descends_from(&self, ancestor: &Generation) -> bool {
        let first = self.history.and_then(Lineage::get_first).unwrap_or(self.entry);
        if ancestor.number >= self.entry.number {
            false
        } else if ancestor.number >= first.number {
            self.history.is_some_and(|lineage| lineage.contains(ancestor))
        } else if ancestor.number + 1 == first.number {
            ancestor.id == first.parent_id
        } else {
            ancestor.epoch <= first.epoch
        }
    }

    pub fn iterate_holders(
        &self,
        input: &RebuildInput<'a>,
    ) -> impl Iterator<Item = &'a ReplicaDetails> + use<'a> {
        let entry = self.entry;
        input.replicas.iter().filter(move |details| holds_generation(details, entry))
    }

    /// Only the activation of a promotion ends a quarantine.
    pub fn can_serve(&self, input: &RebuildInput<'a>) -> bool {
        self.iterate_holders(input).any(|ReplicaDetails { summary, .. }| {
            let is_promoted = self.entry.is_forced() && !summary.lineage.contains(self.entry);
            is_promoted || !summary.is_quarantined
        })
    }

    pub fn list_recent_members(&self) -> BTreeSet<Name> {
        list_recent_members(self.entry, self.history)
    }

    /// Returns the nodes that were members of any generation in the retained history.
    pub fn list_former_members(&self) -> BTreeSet<Name> {
        let entries = self.history.into_iter().flat_map(Lineage::iter);
        let nodes = BTreeSet::from_iter(entries.flat_map(|it| &it.members).map(|it| &it.node));
        nodes.into_iter().cloned().collect()
    }
}

/// Returns the nodes of `head`'s members, and of earlier generations until there are `REPLICA_COUNT`.
/// A rebuild waits for them before it accepts `head`.
pub fn list_recent_members(head: &Generation, history: Option<&Lineage>) -> BTreeSet<Name> {
    let mut nodes = BTreeSet::new();
    for entry in [head].into_iter().chain(history.into_iter().flat_map(|it| it.iter().rev())) {
        nodes.extend(entry.members.iter().map(|member| member.node.clone()));
        if nodes.len() >= REPLICA_COUNT {
            break;
        }
    }
    nodes
}

/// Returns the newest generation of each branch that may have been committed.
pub fn list_heads<'a>(input: &RebuildInput<'a>) -> Vec<Candidate<'a>> {
    let tips = list_tips(input);
    if tips.is_empty() {
        return Vec::from_iter(find_prepared_child(input, GenerationId::NONE));
    }
    tips.into_iter().map(|tip| find_prepared_child(input, tip.entry.id).unwrap_or(tip)).collect()
}

/// Returns the committed generations and prepared promotions that have no descendant among them.
fn list_tips<'a>(input: &RebuildInput<'a>) -> Vec<Candidate<'a>> {
    let summaries = || input.replicas.iter().map(|details| &details.summary);
    let committed = summaries().filter_map(|summary| summary.lineage.get_last());
    let promotions =
        summaries().filter_map(|summary| summary.prepared.as_ref()).filter(|it| it.is_forced());
    let mut candidates: Vec<_> = (committed.map(|entry| Candidate::new(input, entry, true)))
        .chain(promotions.map(|entry| Candidate::new(input, entry, false)))
        .collect();
    candidates.sort_by_key(|candidate| (candidate.entry.id, !candidate.is_committed));
    candidates.dedup_by_key(|candidate| candidate.entry.id);
    let is_tip = |tip: &&Candidate| !candidates.iter().any(|other| other.descends_from(tip.entry));
    candidates.iter().filter(is_tip).copied().collect()
}

/// A prepared entry counts unless a replica disproves it: it may have been committed, and writes
/// may have been acknowledged because of that. Until it is disproved, its quorum stores every
/// acknowledged write. Prepared children of one parent do not diverge, and the later attempt includes
/// what the earlier acknowledged. An entry that none of its members holds could never be proven.
fn find_prepared_child<'a>(
    input: &RebuildInput<'a>,
    parent_id: GenerationId,
) -> Option<Candidate<'a>> {
    let max_sequence =
        find_torn_takeover(input, parent_id).map_or(Sequence::MAX, |entry| entry.start_sequence);
    iterate_children(input, parent_id)
        .map(|(_, entry)| entry)
        .filter(|entry| !is_torn(input, entry) && entry.start_sequence <= max_sequence)
        .max_by_key(|entry| (entry.epoch, entry.start_sequence))
        .map(|entry| Candidate::new(input, entry, false))
}

/// Returns the last attempt at a child of `parent_id`, if it is a takeover's and is disproved. It may
/// have replaced the entry of a final position, so no write after its start may take effect.
fn find_torn_takeover<'a>(
    input: &RebuildInput<'a>,
    parent_id: GenerationId,
) -> Option<&'a Generation> {
    let (ReplicaDetails { summary, .. }, entry) =
        iterate_children(input, parent_id).max_by_key(|(details, entry)| {
            (entry.epoch, entry.start_sequence, !is_torn(input, entry), details.summary.is_intact())
        })?;
    let is_takeover = summary.lineage.get_last().is_some_and(|parent| parent.epoch < entry.epoch);
    (is_takeover && summary.is_intact() && is_torn(input, entry)).then_some(entry)
}

/// Yields the unforced children of `parent_id` that their own members have prepared.
fn iterate_children<'a>(
    input: &RebuildInput<'a>,
    parent_id: GenerationId,
) -> impl Iterator<Item = (&'a ReplicaDetails, &'a Generation)> + use<'a> {
    (input.replicas.iter())
        .filter_map(|details| Some((details, details.summary.prepared.as_ref()?)))
        .filter(|(details, entry)| entry.find_member(&details.member.node).is_some())
        .filter(move |(_, entry)| entry.parent_id == parent_id && !entry.is_forced())
}

fn is_torn(input: &RebuildInput, entry: &Generation) -> bool {
    input.replicas.iter().any(|details| disproves_commit(details, entry))
}

/// Returns whether the replica shows that `entry` was never committed. It lacks the entry, although it
/// is a member that has every earlier write, or has later writes of the owner that prepared the entry.
/// A member that lacks earlier writes may have been rolled back.
fn disproves_commit(details: &ReplicaDetails, entry: &Generation) -> bool {
    let ReplicaDetails { member, summary, .. } = details;
    let is_member =
        entry.find_member(&member.node).is_some_and(|named| named.instance == member.instance);
    let is_in_parent = summary
        .lineage
        .get_last()
        .is_some_and(|last| (last.id, last.epoch) == (entry.parent_id, entry.epoch));
    let has_parent = entry.number == 1 || summary.lineage.iter().any(|it| it.id == entry.parent_id);
    let has_earlier_writes =
        has_parent && summary.sequence >= entry.start_sequence && !summary.is_damaged;
    let has_later_writes = is_in_parent && summary.sequence > entry.start_sequence;
    !holds_generation(details, entry) && ((is_member && has_earlier_writes) || has_later_writes)
}

fn holds_generation(details: &ReplicaDetails, entry: &Generation) -> bool {
    details.summary.lineage.contains(entry) || details.summary.prepared.as_ref() == Some(entry)
}
