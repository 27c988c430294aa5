//! Release 0.1.0 wrote the files in `fixtures`. They must always decode to these values.

use std::sync::Arc;

use mirrorvol_core::{
    block::{BLOCK_BYTES, Blocks, ChecksumKey, Extent},
    counter::{Epoch, Sequence},
    id::{DiskId, Incarnation, InstanceId, OwnerId, VolumeId},
    lineage::{ChangeReason, Generation, Member},
    replica::{Content, Fence, Replica, ReplicaRecord, VolumeDescriptor, VolumeLabel, Write},
};

use super::{
    batch::BatchHeader, checkpoint::CheckpointHeader, frame::UNKEYED_HASHER, log_entry::LogEntry,
};

const VOLUME: VolumeId = VolumeId(1);

/// Log entries, and the replica after each record.
struct History {
    entries: Vec<LogEntry>,
    replicas: Vec<Replica>,
}

impl History {
    fn get_replica(&self) -> &Replica {
        self.replicas.last().unwrap()
    }

    fn append_record(&mut self, record: ReplicaRecord) {
        let mut replica = self.get_replica().clone();
        replica.apply_record(&record);
        self.replicas.push(replica);
        self.entries.push(LogEntry::Record(VOLUME, record));
    }

    fn append_write(&mut self, block: u64, content: Content) {
        let (sequence, extent) =
            (self.get_replica().stream_sequence.get_next(), Extent::from_block(block));
        let write = Arc::new(Write { sequence, extent, content });
        self.append_record(ReplicaRecord::Write { write, acked_sequence: Sequence::ZERO });
    }
}

/// Returns every kind of entry, record, content and change reason of format 1.
fn build_history() -> History {
    use ChangeReason::{
        Created, Forced, MemberAdded, MemberRemoved, MemberRestarted, OwnerChanged,
    };
    let volume = VolumeDescriptor::new(VOLUME, 1 << 30, ChecksumKey(2));
    let label = VolumeLabel::new("disk".parse().unwrap(), 3);
    let replica = Replica::new(volume, label, InstanceId(4));
    let mut history = History { entries: Vec::new(), replicas: vec![replica] };
    history.append_record(ReplicaRecord::Fence(Fence { epoch: Epoch(5), owner_id: OwnerId(6) }));
    for reason in [Created, OwnerChanged, MemberRemoved, MemberAdded, MemberRestarted, Forced] {
        let members = vec![Member {
            node: "node".parse().unwrap(),
            disk_id: DiskId(7),
            incarnation: Incarnation(8),
            instance: InstanceId(4),
        }];
        let parent = history.get_replica().summary.lineage.get_last();
        let entry = Generation::new(parent, Sequence::ZERO, Epoch(5), members, reason, 9);
        history.append_record(ReplicaRecord::Prepare(entry));
        history.append_record(ReplicaRecord::Activate);
    }
    let blocks = Blocks::from_data(&UNKEYED_HASHER, 10, vec![11; BLOCK_BYTES].into());
    history.append_write(10, Content::Data(blocks.clone()));
    history.append_record(ReplicaRecord::Advance {
        acked_sequence: Sequence(1),
        base_limit: Some(Sequence(1)),
    });
    history.append_write(12_000, Content::Zeros { keep_allocated: true });
    history.append_record(ReplicaRecord::Resize { size_bytes: 2 << 30 });
    history
        .append_record(ReplicaRecord::BeginResync { stream_start: Sequence(13), generation: None });
    history.append_record(ReplicaRecord::Install { extents: vec![Extent::from_block(10)], blocks });
    let Replica { summary, bitmap, .. } = history.get_replica();
    history.append_record(ReplicaRecord::FinishResync {
        lineage: summary.lineage.clone(),
        acked_sequence: Sequence(12),
        source_base: Sequence(1),
        source_regions: bitmap.get_regions(),
        covers_stream: false,
        source_peer_dirty_sets: Vec::new(),
    });
    history.append_record(ReplicaRecord::Quarantine);
    history.append_record(ReplicaRecord::MarkDamaged);
    history.append_record(ReplicaRecord::DiscardHistory);
    history.entries.push(LogEntry::Delete(VOLUME));
    // Format 1 lacks these fields.
    for replica in &mut history.replicas {
        (replica.bitmap.older_blocks.0, replica.bitmap.newer_blocks.0) = (None, None);
        replica.summary.stream_acked_sequence = Sequence::ZERO;
    }
    history.entries.insert(0, LogEntry::Create(Box::new(history.replicas[0].clone())));
    history
}

#[test]
fn batch_of_format_1_is_decoded() {
    let batch = include_bytes!("fixtures/batch-1.bin");
    let (header, _) = BatchHeader::decode_header(&UNKEYED_HASHER, batch).unwrap();
    assert_eq!(header.decode_entries(&UNKEYED_HASHER, batch).unwrap(), build_history().entries);
}

#[test]
fn write_drops_its_owners_prepared_generation_only_in_a_released_format() {
    let mut history = build_history();
    history.replicas.truncate(1);
    history.entries.clear();
    history.append_record(ReplicaRecord::Fence(Fence { epoch: Epoch(5), owner_id: OwnerId(6) }));
    let fenced = history.get_replica().clone();
    let build_entry = |parent: Option<&Generation>| {
        let (sequence, reason) = (fenced.summary.sequence, ChangeReason::OwnerChanged);
        Generation::new(parent, sequence, Epoch(5), Vec::new(), reason, 9)
    };
    // Only the owner of the last generation writes behind a prepared entry.
    let head = build_entry(fenced.summary.lineage.get_last());
    history.append_record(ReplicaRecord::Prepare(head.clone()));
    history.append_record(ReplicaRecord::Activate);
    history.append_record(ReplicaRecord::Prepare(build_entry(Some(&head))));
    history.append_write(10, Content::Zeros { keep_allocated: false });
    let current_batch = BatchHeader::encode_unused_marker(&UNKEYED_HASHER);
    let released_batch = include_bytes!("fixtures/batch-1.bin");
    for (batch, is_kept) in [(&released_batch[..], false), (&current_batch[..], true)] {
        let mut replica = fenced.clone();
        for entry in super::batch::upgrade_entries(batch, history.entries.clone()) {
            let LogEntry::Record(_, record) = entry else { panic!("{entry:?} is no record") };
            replica.apply_record(&record);
        }
        assert_eq!(replica.summary.prepared.is_some(), is_kept);
    }
}

#[test]
fn checkpoint_of_format_1_is_decoded() {
    let file = include_bytes!("fixtures/checkpoint-1.bin");
    let stored = CheckpointHeader::decode_header(file).unwrap().decode_replicas(file).unwrap();
    let replicas: Vec<_> = stored.into_iter().map(|stored| stored.replica).collect();
    assert_eq!(replicas, build_history().replicas);
}
