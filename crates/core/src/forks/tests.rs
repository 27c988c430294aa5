use super::*;
use crate::{
    block::ChecksumKey,
    counter::Epoch,
    id::{DiskId, Incarnation, InstanceId, VolumeId},
    lineage::{ChangeReason, Member},
    replica::VolumeDescriptor,
};

struct History {
    record: VolumeRecord,
    ancestry: Lineage,
}

fn parse_name(node: &str) -> Name {
    node.parse().unwrap()
}

impl History {
    fn new() -> Self {
        let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
        let nodes = ["a", "b", "c"];
        let record = VolumeRecord::new(parse_name("volume"), volume, 2, nodes.map(parse_name));
        let mut history = Self { record, ancestry: Lineage::default() };
        history.commit_generation(1, &nodes, false);
        history
    }

    /// Each epoch has other incarnations, so no takeover has an exact fork.
    fn commit_generation(&mut self, epoch: u64, nodes: &[&str], has_skipped_node: bool) {
        let members = nodes.iter().map(|node| Member {
            node: parse_name(node),
            disk_id: DiskId(1),
            incarnation: Incarnation(epoch),
            instance: InstanceId(1),
        });
        let parent = self.ancestry.get_last();
        let start = parent.map_or(Sequence::ZERO, |parent| parent.start_sequence + 10);
        let reason = ChangeReason::OwnerChanged;
        let entry = Generation::new(parent, start, Epoch(epoch), members.collect(), reason, 0);
        let answered_nodes = BTreeSet::from_iter(nodes.iter().copied().map(parse_name));
        let answered_nodes = has_skipped_node.then_some(&answered_nodes);
        self.record.membership.epoch = Epoch(epoch);
        record_forks(&mut self.record.membership, Some(&self.ancestry), &entry, answered_nodes);
        self.ancestry.append_generation(entry.clone());
        self.record.membership.head = Some(entry);
    }

    /// Returns whether the record covers a replica on "c" that has `lineage`.
    fn covers_lineage(&self, lineage: &Lineage) -> bool {
        let summary = ReplicaSummary { lineage: lineage.clone(), ..ReplicaSummary::default() };
        find_recorded_fork(&self.record, &parse_name("c"), &summary).is_some()
    }
}

#[test]
fn fork_covers_only_the_generations_of_the_ejecting_owner() {
    let mut history = History::new();
    let lineages = [1, 1, 1, 2].map(|epoch| {
        history.commit_generation(epoch, &["a", "b"], false);
        history.ancestry.clone()
    });
    assert_eq!(lineages.map(|it| history.covers_lineage(&it)), [true, true, true, false]);
}

#[test]
fn takeover_without_a_node_removes_only_the_forks_of_the_previous_owner() {
    for (previous_epoch, expected) in [(1, false), (2, true)] {
        let mut history = History::new();
        history.commit_generation(1, &["a", "b"], false);
        let lineage = history.ancestry.clone();
        history.commit_generation(previous_epoch, &["a", "b"], false);
        history.commit_generation(3, &["a", "b"], true);
        assert_eq!(history.covers_lineage(&lineage), expected, "previous_epoch={previous_epoch}");
    }
}

#[test]
fn stream_origin_covers_a_resynced_replica_that_never_became_a_member() {
    let mut history = History::new();
    history.commit_generation(1, &["a", "b"], false);
    history.commit_generation(2, &["a", "b"], false);
    let lineage = history.ancestry.clone();
    assert!(!history.covers_lineage(&lineage));
    history.record.membership.assignments[2].stream_origin =
        Some((lineage.get_last_id(), Epoch(2)));
    history.commit_generation(3, &["a", "b"], false);
    assert!(history.covers_lineage(&lineage));
}

#[test]
fn only_the_newest_forks_of_unassigned_nodes_are_kept() {
    let mut history = History::new();
    for index in 0..MAX_UNASSIGNED_FORK_COUNT + 2 {
        history.commit_generation(1, &["a", "b", &format!("moved-{index}")], false);
    }
    let forks = &history.record.membership.forks;
    let kept = ["c", "moved-0", "moved-1"].map(|node| forks.contains_key(&parse_name(node)));
    assert_eq!((kept, forks.len()), ([true, false, true], MAX_UNASSIGNED_FORK_COUNT + 1));
}

#[test]
fn origin_covers_the_streams_of_later_owners_until_a_takeover_skips_its_node() {
    for has_skipped_node in [false, true] {
        let mut history = History::new();
        history.commit_generation(1, &["a", "b"], false);
        history.record.add_missing_stream_origins();
        history.commit_generation(2, &["a", "b"], false);
        let summary = ReplicaSummary {
            stream_generation: Some(history.record.get_head_id()),
            resync_epoch: Some(Epoch(2)),
            ..ReplicaSummary::default()
        };
        history.commit_generation(3, &["a", "b"], has_skipped_node);
        assert_eq!(
            has_recorded_fork(&history.record, &parse_name("c"), &summary),
            !has_skipped_node
        );
    }
}
