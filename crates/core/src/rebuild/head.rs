//! The generation that a rebuild makes the head.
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

    /// Beyond the known history, every generation of an earlier epoch counts as an ancestor. The
    /// next owner quarantines such a replica if a promotion may lie in between.
    fn descends_from(&self, ancestor: &Generation) -> bool {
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

    /// Returns whether the branch has a forced generation that one of `tips` lacks.
    fn has_own_promotion(&self, tips: &[Self]) -> bool {
        let lineage = self.history.into_iter().flat_map(Lineage::iter);
        let ancestors = lineage.filter(|entry| entry.number < self.entry.number);
        ancestors.chain([self.entry]).filter(|entry| entry.is_forced()).any(|forced| {
            tips.iter().any(|tip| tip.entry.id != forced.id && !tip.descends_from(forced))
        })
    }

    pub fn iterate_holders(
        &self,
        input: &RebuildInput<'a>,
    ) -> impl Iterator<Item = &'a ReplicaDetails> + use<'a> {
        let entry = self.entry;
        input.replicas.iter().filter(move |details| holds_generation(details, entry))
    }

    /// Returns the nodes that hold the entry or, if none does, its members.
    pub fn list_nodes(&self, input: &RebuildInput<'a>) -> BTreeSet<Name> {
        let holders: BTreeSet<_> =
            self.iterate_holders(input).map(|details| details.member.node.clone()).collect();
        if holders.is_empty() {
            self.entry.members.iter().map(|member| member.node.clone()).collect()
        } else {
            holders
        }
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

    /// Returns whether only the record names the entry, and the operator has given up its members.
    fn is_erased(&self, input: &RebuildInput<'a>) -> bool {
        self.iterate_holders(input).next().is_none()
            && self.list_nodes(input).is_subset(input.lost_nodes)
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

/// Returns the newest generation of each branch that neither an owner nor the operator has rejected.
pub fn list_heads<'a>(input: &RebuildInput<'a>) -> Vec<Candidate<'a>> {
    let mut tips = list_tips(input);
    let find_head = |tip: &Candidate<'a>| find_prepared_child(input, tip.entry.id).unwrap_or(*tip);
    // Only the activation of a promotion ends a quarantine. Keeping a history that cannot serve would
    // quarantine the one that can.
    let can_serve = |tip: &Candidate<'a>| {
        tip.iterate_holders(input)
            .any(|it| !it.summary.is_quarantined || !it.summary.lineage.contains(tip.entry))
    };
    let can_any_serve = tips.iter().any(can_serve);
    reject_tips(&mut tips, |tip| {
        !input.kept_generations.contains(&find_head(tip).entry.id)
            || (can_any_serve && !can_serve(tip))
    });
    reject_tips(&mut tips, |tip| tip.is_erased(input));
    // A quarantine does not show that a promotion was replaced. It may precede the promotion, or
    // come from an owner whose record a restore has erased.
    let promoted_ids: BTreeSet<_> =
        tips.iter().filter(|tip| tip.has_own_promotion(&tips)).map(|tip| tip.entry.id).collect();
    let is_quarantined_except_on = |tip: &Candidate<'a>, nodes: &BTreeSet<Name>| {
        let mut holders = tip.iterate_holders(input).peekable();
        !promoted_ids.contains(&tip.entry.id)
            && holders.peek().is_some()
            && holders.all(|it| it.summary.is_quarantined || nodes.contains(&it.member.node))
    };
    reject_tips(&mut tips, |tip| is_quarantined_except_on(tip, &BTreeSet::new()));
    let is_given_up = |tip: &Candidate<'a>| {
        tip.list_nodes(input).is_subset(input.lost_nodes)
            || is_quarantined_except_on(tip, input.lost_nodes)
    };
    if !tips.iter().any(can_serve) || tips.iter().any(|tip| can_serve(tip) && !is_given_up(tip)) {
        reject_tips(&mut tips, is_given_up);
    }
    if tips.is_empty() {
        return Vec::from_iter(find_prepared_child(input, GenerationId::NONE));
    }
    tips.iter().map(find_head).collect()
}

/// Removes the tips for which `is_rejected` holds, unless it holds for all.
fn reject_tips<'a>(tips: &mut Vec<Candidate<'a>>, is_rejected: impl Fn(&Candidate<'a>) -> bool) {
    if !tips.iter().all(&is_rejected) {
        tips.retain(|tip| !is_rejected(tip));
    }
}

/// Returns the record's head, unless it is erased and nothing shows a write in it. Its members have
/// then only prepared it, and an owner with an older record has replaced that entry.
fn find_recorded_head<'a>(input: &RebuildInput<'a>) -> Option<&'a Generation> {
    let record = input.record?;
    let head = record.head.as_ref()?;
    let floor_sequence =
        record.get_head_floor().map_or(Sequence::ZERO, |floor| floor.position.sequence);
    let is_unused = floor_sequence <= head.start_sequence
        && !head.is_forced()
        && (head.number == 1 || is_disproved(input, head))
        && Candidate::new(input, head, true).is_erased(input);
    (!is_unused).then_some(head)
}

/// Returns the committed generations and prepared promotions that have no descendant among them.
fn list_tips<'a>(input: &RebuildInput<'a>) -> Vec<Candidate<'a>> {
    let summaries = || input.replicas.iter().map(|details| &details.summary);
    let committed = (summaries().filter_map(|summary| summary.lineage.get_last()))
        .chain(find_recorded_head(input));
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
    let is_torn = |entry| is_disproved(input, entry);
    let get_own_entry = |details: &'a ReplicaDetails| {
        let prepared = details.summary.prepared.as_ref();
        prepared.filter(|entry| entry.find_member(&details.member.node).is_some())
    };
    (input.replicas.iter().filter_map(get_own_entry))
        .filter(|entry| entry.parent_id == parent_id && !entry.is_forced())
        .filter(|entry| !is_torn(entry))
        .max_by_key(|entry| (entry.epoch, entry.start_sequence))
        .map(|entry| Candidate::new(input, entry, false))
}

fn is_disproved(input: &RebuildInput, entry: &Generation) -> bool {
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
