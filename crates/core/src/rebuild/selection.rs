//! The choice among the heads that the replicas offer.
//!
//! A rebuild selects a head by itself only if neither a replica nor the stored record shows another
//! history. Otherwise the operator names it: the lost metadata may have held a promotion of the other
//! history, and that promotion's only other trace may be on a disk that was wiped or rolled back.

use std::{collections::BTreeSet, fmt};

use super::{RebuildInput, RebuildRefusal, find_acked_sequence, head::Candidate};
use crate::{
    classification::{Verdict, classify_replica, extract_ancestry, settle_prepared},
    counter::Sequence,
    id::{Name, join_names},
    lineage::GenerationId,
    message::ReplicaDetails,
    record::VolumeRecord,
};

/// A head that `RebuildInput::kept_generations` can name.
#[derive(Debug, PartialEq)]
pub struct HeadDescription {
    pub generation_id: GenerationId,
    pub generation_number: u64,
    pub acked_sequence: Sequence,
    pub nodes: BTreeSet<Name>,
}

impl HeadDescription {
    fn new<'a>(input: &RebuildInput<'a>, head: Candidate<'a>) -> Self {
        Self {
            generation_id: head.entry.id,
            generation_number: head.entry.number,
            acked_sequence: find_acked_sequence(input, head).max(head.entry.start_sequence),
            nodes: head.iterate_holders(input).map(|it| it.member.node.clone()).collect(),
        }
    }
}

impl fmt::Display for HeadDescription {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { generation_id, generation_number, acked_sequence, nodes } = self;
        write!(
            formatter,
            "generation {generation_number} with write {acked_sequence} on {} (id {generation_id})",
            join_names(nodes)
        )
    }
}

/// Returns the only one of `heads`, or the one that the operator has kept.
pub fn select_head<'a>(
    input: &RebuildInput<'a>,
    heads: &[Candidate<'a>],
) -> Result<Candidate<'a>, RebuildRefusal> {
    // Keeping a history that cannot serve would quarantine the one that can.
    let can_any_serve = heads.iter().any(|head| head.can_serve(input));
    let is_kept = |head: &Candidate<'a>| {
        input.kept_generations.contains(&head.entry.id) && head.can_serve(input) == can_any_serve
    };
    match (heads, &Vec::from_iter(heads.iter().copied().filter(is_kept))[..]) {
        ([], _) => Err(RebuildRefusal::NoHistory),
        (&[head], _) | (_, &[head]) => Ok(head),
        _ => Err(RebuildRefusal::DivergentBranches(
            heads.iter().map(|&head| HeadDescription::new(input, head)).collect(),
        )),
    }
}

/// Fails if `head` replaces another history, unless the operator has kept it. `rebuilt` has that head.
pub fn check_other_histories<'a>(
    input: &RebuildInput<'a>,
    head: Candidate<'a>,
    rebuilt: &VolumeRecord,
) -> Result<(), RebuildRefusal> {
    if input.kept_generations.contains(&head.entry.id) {
        return Ok(());
    }
    check_replicas(input, head, rebuilt, input.replicas.iter())
}

/// Returns whether clients may have used another history than `head`, which is not quarantined yet.
pub fn has_live_alternative<'a>(
    input: &RebuildInput<'a>,
    head: Candidate<'a>,
    heads: &[Candidate<'a>],
    rebuilt: &VolumeRecord,
) -> bool {
    let live_replicas = input.replicas.iter().filter(|it| !it.summary.is_quarantined);
    heads.iter().any(|it| it.can_serve(input) != (it.entry.id == head.entry.id))
        || check_replicas(input, head, rebuilt, live_replicas).is_err()
}

/// Fails if the stored record or one of `replicas` has another history than `head`.
fn check_replicas<'a>(
    input: &RebuildInput<'a>,
    head: Candidate<'a>,
    rebuilt: &VolumeRecord,
    replicas: impl Iterator<Item = &'a ReplicaDetails>,
) -> Result<(), RebuildRefusal> {
    if let Some(recorded) = input.record.and_then(|record| record.membership.head.as_ref())
        && recorded.id != head.entry.id
        && !head.descends_from(recorded)
    {
        return Err(RebuildRefusal::MissingGeneration {
            number: recorded.number,
            members: recorded.members.iter().map(|member| member.node.clone()).collect(),
            head: HeadDescription::new(input, head),
        });
    }
    let ancestry = input.replicas.iter().find_map(|it| extract_ancestry(rebuilt, &it.summary));
    let has_diverged = |ReplicaDetails { member, summary, .. }: &&ReplicaDetails| {
        let mut summary = summary.clone();
        settle_prepared(rebuilt, ancestry.as_ref(), &mut summary);
        let verdict = classify_replica(rebuilt, ancestry.as_ref(), member, &summary);
        matches!(verdict, Verdict::Diverged(_))
    };
    let diverged = replicas.filter(has_diverged);
    let nodes = BTreeSet::from_iter(diverged.map(|details| details.member.node.clone()));
    if nodes.is_empty() {
        return Ok(());
    }
    Err(RebuildRefusal::DivergedReplicas { nodes, head: HeadDescription::new(input, head) })
}
