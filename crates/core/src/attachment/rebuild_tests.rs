//! Which gateway may restore its clients after a rebuild.

use std::collections::BTreeSet;

use super::{Access, Attachment, ClientIdentity};
use crate::{
    block::ChecksumKey,
    counter::{Epoch, Sequence},
    id::{AttachmentId, DiskId, Incarnation, InstanceId, Name, OwnerId, VolumeId},
    lineage::{ChangeReason, Generation, Member},
    message::ReplicaDetails,
    rebuild::{RebuildInput, rebuild_record},
    record::{Owner, OwnerKind, VolumeRecord},
    replica::{Fence, ReplicaSummary, VolumeDescriptor, VolumeLabel},
};

/// Returns a record whose head has epoch 2, and a replica with a later generation of epoch 3.
fn build_restored_volume() -> (VolumeRecord, ReplicaDetails) {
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
    let replica = ReplicaDetails {
        member,
        volume,
        label: VolumeLabel { name: name.clone(), min_write_replicas: 1 },
        fence: Fence { epoch: head.epoch, owner_id: OwnerId(9) },
        summary: ReplicaSummary { lineage, ..ReplicaSummary::default() },
    };
    let mut record = VolumeRecord::new(name.clone(), volume, 1, []);
    record.head = Some(recorded_head);
    (record, replica)
}

fn run_rebuild(record: &VolumeRecord, replica: &ReplicaDetails) -> VolumeRecord {
    let input = RebuildInput {
        record: Some(record),
        replicas: std::slice::from_ref(replica),
        answered_nodes: &[replica.member.node.clone()].into(),
        absent_nodes: &BTreeSet::new(),
        lost_nodes: &BTreeSet::new(),
        kept_generations: &[],
        term: Default::default(),
        min_epoch: Epoch::ZERO,
    };
    rebuild_record(&input).unwrap()
}

#[test]
fn missed_owner_restores_its_clients_after_a_takeover_of_the_restored_record() {
    let (mut record, replica) = build_restored_volume();
    let head = replica.summary.lineage.get_last().unwrap();
    for record_epoch in [2, 3] {
        record.epoch = Epoch(record_epoch);
        assert!(
            run_rebuild(&record, &replica).can_restore_clients(head.epoch, head.id),
            "the last owner's clients are fenced if record_epoch={record_epoch}"
        );
        assert!(
            !run_rebuild(&record, &replica).can_restore_clients(record.epoch, record.get_head_id()),
            "the backup's clients are restored if record_epoch={record_epoch}"
        );
    }
}

#[test]
fn controllers_takeover_without_a_generation_keeps_the_clients_unless_one_was_detached() {
    for (kind, is_detached, is_expected) in [
        (OwnerKind::Controller, false, true),
        (OwnerKind::Controller, true, false),
        (OwnerKind::Gateway, false, false),
    ] {
        let (mut record, mut replica) = build_restored_volume();
        let head = replica.summary.lineage.get_last().unwrap().clone();
        (record.epoch, record.head) = (head.epoch, Some(head.clone()));
        for id in [1, 2].map(AttachmentId) {
            let client = ClientIdentity::Explicit { id, owner_uid: None };
            record.insert_attachment(Attachment::new(
                id,
                record.name.clone(),
                client,
                Access::ReadOnly,
            ));
        }
        if is_detached {
            let previous = record.clone();
            record.detach_clients(Some(AttachmentId(1))).unwrap();
            record.note_unsaved_revocations(&previous);
        }
        let (id, name, incarnation) = (OwnerId(10), record.name.clone(), Incarnation(1));
        (record.epoch, record.owner) = (Epoch(4), Some(Owner { id, kind, name, incarnation }));
        replica.fence = Fence { epoch: record.epoch, owner_id: id };
        let can_restore = run_rebuild(&record, &replica).can_restore_clients(head.epoch, head.id);
        assert_eq!(can_restore, is_expected, "kind={kind:?} is_detached={is_detached}");
    }
}

/// Known issue: journal/controller-epoch-fences-restored-guest.md.
#[test]
#[should_panic(expected = "the clients are fenced")]
fn controllers_takeover_without_a_generation_keeps_the_clients_after_a_loss_of_etcd() {
    let (lost, mut replica) = build_restored_volume();
    let head = replica.summary.lineage.get_last().unwrap().clone();
    replica.fence = Fence { epoch: head.epoch.get_next(), owner_id: OwnerId(10) };
    let rebuilt = run_rebuild(&VolumeRecord::new(lost.name, lost.volume, 1, []), &replica);
    assert!(rebuilt.can_restore_clients(head.epoch, head.id), "the clients are fenced");
}
