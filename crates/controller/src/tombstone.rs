//! The evidence that a volume was deleted, and the replicas to which it applies.
//!
//! A volume can be revived and written while etcd lacks its tombstone, and a restore can bring that
//! tombstone back. Neither clocks nor epochs order the two. So after an etcd restart or a rebuild,
//! a tombstone applies only to the generations that it names. Each later owner writes in a
//! generation of its own.

use std::collections::BTreeSet;

use mirrorvol_core::{
    continuity::{Continuity, Term},
    counter::Epoch,
    format::{
        conversion::{StoredForm, build_default, define_stored_struct, serialize_as},
        etcd::StoredTerm,
    },
    id::{DiskId, Name, VolumeId},
    lineage::GenerationId,
    message::ReplicaDetails,
    record::VolumeRecord,
};
use mirrorvol_metadata::{Entry, TOMBSTONE_TABLE, get_unix_time_ms};
use mirrorvol_policy::{assessment::is_marked_outdated, lineage::Answer};

use crate::{context::Context, failure::Failure, replicas::query_replicas};

/// Written in the transaction that deletes a volume's record. Formats 1 to 3 have the first two fields.
#[derive(Clone, Debug, PartialEq)]
pub struct Tombstone {
    /// The volume's id, in hexadecimal.
    pub key: Name,
    /// Determines only the retention.
    pub deleted_at_ms: u64,
    /// etcd's term before the deletion.
    term: Term,
    /// The highest epoch that was known at the deletion.
    epoch: Epoch,
    /// The generations in which a replica was known to end at the deletion.
    generations: BTreeSet<GenerationId>,
}

/// Queries the replicas if `record` is marked as outdated, since it may lack their generations.
pub async fn build_tombstone(
    context: &Context,
    record: &VolumeRecord,
) -> Result<Tombstone, Failure> {
    let continuity = match context.metadata.get_continuity() {
        Some(continuity) => continuity,
        None => context.metadata.check_cluster().await?,
    };
    let mut tombstone = Tombstone::new(record, continuity.terms.last);
    if is_marked_outdated(record) {
        let nodes = record.membership.assignments.iter().map(|entry| entry.node.clone()).collect();
        let answers = query_replicas(context, nodes, record.volume.id).await;
        for details in answers.values().filter_map(Answer::get_details) {
            tombstone.epoch = tombstone.epoch.max(details.fence.epoch);
            tombstone.generations.extend(iterate_last_generations(details));
        }
    }
    Ok(tombstone)
}

/// Returns whether `tombstone` applies to the replica of `details`.
pub async fn check_deletion(
    context: &Context,
    mut tombstone: Tombstone,
    details: &ReplicaDetails,
) -> Result<bool, Failure> {
    if tombstone.has_released_format() {
        let members = details.summary.lineage.get_last().into_iter().flat_map(|it| &it.members);
        let nodes = members.map(|member| member.node.clone()).collect();
        let answers = query_replicas(context, nodes, details.volume.id).await;
        // A node may have answered from another disk than the view has shown so far.
        context.synchronize_view().await?;
        let view = &context.watcher.read_state().view;
        let missing = answers.iter().filter(|(_, answer)| matches!(answer, Answer::Missing));
        let disk_ids = missing.filter_map(|(node, _)| Some(view.find_live_process(node)?.disk_id));
        tombstone.infer_generations(details, &Vec::from_iter(disk_ids));
    }
    Ok(tombstone.covers_replica(details, Some(context.metadata.check_cluster().await?)))
}

/// Yields each generation to which the replica's last writes may belong.
fn iterate_last_generations(details: &ReplicaDetails) -> impl Iterator<Item = GenerationId> {
    let summary = &details.summary;
    let entries = summary.lineage.get_last().into_iter().chain(&summary.prepared);
    entries.map(|entry| entry.id).chain(summary.stream_generation)
}

impl Tombstone {
    fn new(record: &VolumeRecord, term: Term) -> Self {
        let positions = record
            .membership
            .forks
            .values()
            .chain(record.membership.quarantined.iter().map(|it| &it.position));
        let head_ids = record.membership.head.iter().flat_map(|head| [head.id, head.parent_id]);
        Self {
            key: Self::format_key(record.volume.id),
            deleted_at_ms: get_unix_time_ms(),
            term,
            epoch: record.membership.epoch,
            generations: positions.map(|position| position.generation).chain(head_ids).collect(),
        }
    }

    fn has_released_format(&self) -> bool {
        self.term == Term::default() && self.epoch == Epoch::ZERO
    }

    /// Completes a tombstone of a released format. The deletion has followed the replica's last
    /// generation if a member's disk is among `emptied_disks`, which have no replica of the volume.
    /// It has not if a generation is of this format.
    fn infer_generations(&mut self, details: &ReplicaDetails, emptied_disks: &[DiskId]) {
        let summary = &details.summary;
        let has_later_format = (summary.lineage.iter().chain(&summary.prepared))
            .any(|entry| entry.gateway.is_some() || entry.is_compared);
        let last_entry = summary.prepared.as_ref().or(summary.lineage.get_last());
        let mut members = last_entry.into_iter().flat_map(|entry| &entry.members);
        if !has_later_format && members.any(|member| emptied_disks.contains(&member.disk_id)) {
            self.epoch = details.fence.epoch;
            self.generations.extend(iterate_last_generations(details));
        }
    }

    /// `continuity` was read after this tombstone. It is `None` if the metadata is outdated.
    pub fn covers_replica(&self, details: &ReplicaDetails, continuity: Option<Continuity>) -> bool {
        let is_continuous = continuity.is_some_and(|Continuity { terms, .. }| {
            terms.first <= self.term && terms.last.rebuilt_at_ms == self.term.rebuilt_at_ms
        });
        is_continuous
            || (details.fence.epoch <= self.epoch
                && iterate_last_generations(details).all(|id| self.generations.contains(&id)))
    }

    pub fn format_key(id: VolumeId) -> Name {
        id.to_string().parse().expect("hexadecimal digits are a valid name")
    }
}

define_stored_struct!(StoredTombstone for Tombstone {
    key: Name,
    deleted_at_ms: u64,
    #[serde(default = "build_default::<Term, _>")]
    term: StoredTerm,
    #[serde(default)]
    epoch: u64,
    #[serde(default)]
    generations: Vec<u128>,
});

serialize_as!(Tombstone => StoredTombstone,);

impl Entry for Tombstone {
    const TABLE: &str = TOMBSTONE_TABLE;

    fn get_name(&self) -> &Name {
        &self.key
    }
}

#[cfg(test)]
mod tests {
    use std::slice;

    use mirrorvol_core::{
        block::ChecksumKey,
        continuity::TermRange,
        counter::Sequence,
        id::{Incarnation, InstanceId, OwnerId},
        lineage::{ChangeReason, Generation, Member},
        rebuild::{RebuildInput, rebuild_record},
        replica::{Fence, ReplicaSummary, VolumeDescriptor, VolumeLabel},
    };
    use mirrorvol_policy::rebuild_plan::compute_min_epoch;

    use super::*;

    const DELETION_TERM: Term = Term { rebuilt_at_ms: 0, raft_term: 2 };

    /// Returns a replica of epoch 1, and the tombstone of its volume.
    fn build_deleted_replica() -> (ReplicaDetails, Tombstone) {
        let member = Member {
            node: "node-0".parse().unwrap(),
            disk_id: DiskId(1),
            incarnation: Incarnation(1),
            instance: InstanceId::default(),
        };
        let (members, reason) = (vec![member.clone()], ChangeReason::Created);
        let head = Generation::new(None, Sequence::ZERO, Epoch(1), members, reason, 0);
        let mut details = ReplicaDetails {
            member,
            volume: VolumeDescriptor::new(VolumeId(1), 1 << 20, ChecksumKey(0)),
            label: VolumeLabel::new("volume-0".parse().unwrap(), 1),
            fence: Fence { epoch: Epoch(1), owner_id: OwnerId(1) },
            summary: ReplicaSummary::default(),
        };
        details.summary.lineage.append_generation(head.clone());
        let mut record = VolumeRecord::new(details.label.name.clone(), details.volume, 1, []);
        record.membership.epoch = Epoch(1);
        record.membership.head = Some(head);
        (details, Tombstone::new(&record, DELETION_TERM))
    }

    /// Returns the deleted replica after a rebuild at `rebuild_ms` and the next owner's fence.
    fn build_revived_replica(rebuild_ms: u64) -> ReplicaDetails {
        let mut details = build_deleted_replica().0;
        let rebuilt = rebuild_record(&RebuildInput {
            record: None,
            replicas: slice::from_ref(&details),
            answered_nodes: &BTreeSet::from([details.member.node.clone()]),
            absent_nodes: &BTreeSet::new(),
            lost_nodes: &BTreeSet::new(),
            kept_generations: &[],
            term: Term::default(),
            min_epoch: compute_min_epoch(rebuild_ms),
        });
        details.fence =
            Fence { epoch: Epoch(rebuilt.unwrap().membership.epoch.0 + 1), owner_id: OwnerId(2) };
        details
    }

    #[test]
    fn tombstone_does_not_cover_a_replica_revived_with_clock_skew() {
        let (details, tombstone) = build_deleted_replica();
        assert!(tombstone.covers_replica(&details, None));
        for rebuild_ms in [tombstone.deleted_at_ms + 60_000, tombstone.deleted_at_ms - 60_000] {
            assert!(
                !tombstone.covers_replica(&build_revived_replica(rebuild_ms), None),
                "the tombstone covers a replica that was revived at rebuild_ms={rebuild_ms}"
            );
        }
    }

    /// A tombstone of a released format has no `term`, `epoch` or `generations`.
    fn is_covered_after_upgrade(details: &ReplicaDetails, emptied_disks: &[DiskId]) -> bool {
        let mut tombstone = build_deleted_replica().1;
        (tombstone.term, tombstone.epoch, tombstone.generations) = Default::default();
        assert!(tombstone.has_released_format());
        tombstone.infer_generations(details, emptied_disks);
        let terms = TermRange { first: DELETION_TERM, last: DELETION_TERM };
        tombstone.covers_replica(details, Some(Continuity { terms, ..Default::default() }))
    }

    /// Returns a replica whose last generation has `gateway`, and a second member on `DiskId(2)`.
    fn build_replica_with_peer(gateway: Option<Name>) -> ReplicaDetails {
        let mut details = build_deleted_replica().0;
        let member = details.member.clone();
        let peer = Member { node: "node-1".parse().unwrap(), disk_id: DiskId(2), ..member };
        let (parent, reason) = (details.summary.lineage.get_last(), ChangeReason::MemberAdded);
        let entry =
            Generation::new(parent, Sequence::ZERO, Epoch(1), vec![member, peer], reason, 0);
        details.summary.lineage.append_generation(entry.with_gateway(gateway, None));
        details
    }

    #[test]
    fn tombstone_of_a_released_format_covers_its_replica_after_the_upgrade() {
        let is_covered = is_covered_after_upgrade(&build_replica_with_peer(None), &[DiskId(2)]);
        assert!(is_covered, "the upgrade has forgotten the deletion");
    }

    #[test]
    fn tombstone_of_a_released_format_covers_no_replica_that_may_be_revived() {
        assert!(!is_covered_after_upgrade(&build_replica_with_peer(None), &[DiskId(3)]));
        let written_replica = build_replica_with_peer(Some("gateway-0".parse().unwrap()));
        assert!(!is_covered_after_upgrade(&written_replica, &[DiskId(2)]));
    }

    #[test]
    fn tombstone_covers_an_unknown_generation_only_until_an_etcd_restart_or_a_rebuild() {
        let (mut details, tombstone) = build_deleted_replica();
        let (parent, members) = (details.summary.lineage.get_last(), vec![details.member.clone()]);
        let reason = ChangeReason::OwnerChanged;
        let entry = Generation::new(parent, Sequence::ZERO, Epoch(1), members, reason, 0);
        details.summary.lineage.append_generation(entry);
        let later = Term { raft_term: 3, ..DELETION_TERM };
        let rebuilt = Term { rebuilt_at_ms: 1, ..DELETION_TERM };
        for (first, last, expected) in
            [(DELETION_TERM, later, true), (later, later, false), (Term::default(), rebuilt, false)]
        {
            let continuity = Continuity { terms: TermRange { first, last }, ..Default::default() };
            let is_covered = tombstone.covers_replica(&details, Some(continuity));
            assert_eq!(is_covered, expected, "first={first:?}, last={last:?}");
        }
    }
}

#[cfg(test)]
mod fixture_tests {
    use mirrorvol_fixtures::{Encoding, check_fixtures};

    use super::*;

    #[test]
    fn etcd_value_matches_its_format_fixtures() {
        check_fixtures::<Tombstone>("etcd-tombstone", Encoding::Named);
    }
}
