//! Which gateway may restore its clients after a rebuild.

use std::collections::BTreeSet;

use crate::{
    block::ChecksumKey,
    counter::{Epoch, Sequence},
    id::{DiskId, Incarnation, InstanceId, Name, OwnerId, VolumeId},
    lineage::{ChangeReason, Generation, Member},
    message::ReplicaDetails,
    rebuild::{RebuildInput, rebuild_record},
    record::VolumeRecord,
    replica::{Fence, ReplicaSummary, VolumeDescriptor, VolumeLabel},
};

/// Known issue: journal/backup-attachment-survived-rebuild.md.
#[test]
#[should_panic(expected = "the last owner's clients are fenced if record_epoch=3")]
fn missed_owner_restores_its_clients_after_a_takeover_of_the_restored_record() {
    let name: Name = "name".parse().unwrap();
    let member = Member {
        node: name.clone(),
        disk_id: DiskId(1),
        incarnation: Incarnation(1),
        instance: InstanceId(1),
    };
    let build_entry = |parent: Option<&Generation>, epoch| {
        let (members, reason) = (vec![member.clone()], ChangeReason::OwnerChanged);
        Generation::new(parent, Sequence::ZERO, Epoch(epoch), members, reason, 0)
    };
    let recorded_head = build_entry(None, 2);
    let head = build_entry(Some(&recorded_head), 3);
    let lineage = [recorded_head.clone(), head.clone()].into_iter().collect();
    let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
    let replicas = [ReplicaDetails {
        member,
        volume,
        label: VolumeLabel { name: name.clone(), min_write_replicas: 1 },
        fence: Fence { epoch: head.epoch, owner_id: OwnerId(9) },
        summary: ReplicaSummary { lineage, ..ReplicaSummary::default() },
    }];
    let mut record = VolumeRecord::new(name.clone(), volume, 1, []);
    record.head = Some(recorded_head);
    for record_epoch in [2, 3] {
        record.epoch = Epoch(record_epoch);
        let rebuilt = rebuild_record(&RebuildInput {
            record: Some(&record),
            replicas: &replicas,
            answered_nodes: &[name.clone()].into(),
            absent_nodes: &BTreeSet::new(),
            lost_nodes: &BTreeSet::new(),
            kept_generations: &[],
            term: Default::default(),
            min_epoch: Epoch::ZERO,
        });
        assert!(
            rebuilt.unwrap().can_restore_clients(head.epoch, head.id),
            "the last owner's clients are fenced if record_epoch={record_epoch}"
        );
    }
}
