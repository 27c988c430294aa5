//! Release 0.1.0 wrote the files in `fixtures`. They must always decode to these values.

use std::sync::Arc;

use mirrorvol_core::{
    block::{BLOCK_BYTES, Blocks, ChecksumKey, Extent},
    id::{DiskId, Incarnation, InstanceId, OwnerId, VolumeId},
    lineage::{ChangeReason, Generation, Member},
    replica::{Content, Fence, Replica, ReplicaRecord, VolumeDescriptor, VolumeLabel, Write},
};

use super::{
    batch::{BatchHeader, LogEntry},
    checkpoint::CheckpointHeader,
    frame::UNKEYED_HASHER,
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
            (self.get_replica().stream_sequence + 1, Extent::from_block(block));
        let write = Arc::new(Write { sequence, extent, content });
        self.append_record(ReplicaRecord::Write { write, acked_sequence: 0 });
    }
}

/// Returns every kind of entry, record, content and change reason of format 1.
fn build_history() -> History {
    use ChangeReason::{
        Created, Forced, MemberAdded, MemberRemoved, MemberRestarted, OwnerChanged,
    };
    let volume = VolumeDescriptor::new(VOLUME, 1 << 30, ChecksumKey(2));
    let label = VolumeLabel { name: "disk".parse().unwrap(), min_write_replicas: 3 };
    let replica = Replica::new(volume, label, InstanceId(4));
    let mut history = History { entries: Vec::new(), replicas: vec![replica] };
    history.append_record(ReplicaRecord::Fence(Fence { epoch: 5, owner_id: OwnerId(6) }));
    for reason in [Created, OwnerChanged, MemberRemoved, MemberAdded, MemberRestarted, Forced] {
        let members = vec![Member {
            node: "node".parse().unwrap(),
            disk_id: DiskId(7),
            incarnation: Incarnation(8),
            instance: InstanceId(4),
        }];
        let parent = history.get_replica().summary.lineage.get_last();
        let entry = Generation::new(parent, 0, 5, members, reason, 9);
        history.append_record(ReplicaRecord::Prepare(entry));
        history.append_record(ReplicaRecord::Activate);
    }
    let blocks = Blocks::from_data(&UNKEYED_HASHER, 10, vec![11; BLOCK_BYTES].into());
    history.append_write(10, Content::Data(blocks.clone()));
    history.append_record(ReplicaRecord::Advance { acked_sequence: 1, base_limit: Some(1) });
    history.append_write(12_000, Content::Zeros { keep_allocated: true });
    history.append_record(ReplicaRecord::Resize { size_bytes: 2 << 30 });
    history.append_record(ReplicaRecord::BeginResync { stream_start: 13 });
    history.append_record(ReplicaRecord::Install { extents: vec![Extent::from_block(10)], blocks });
    let Replica { summary, bitmap, .. } = history.get_replica();
    history.append_record(ReplicaRecord::FinishResync {
        lineage: summary.lineage.clone(),
        acked_sequence: 12,
        source_base: 1,
        source_regions: bitmap.get_regions(),
        covers_stream: false,
    });
    history.append_record(ReplicaRecord::Quarantine);
    history.append_record(ReplicaRecord::MarkDamaged);
    history.append_record(ReplicaRecord::DiscardHistory);
    history.entries.push(LogEntry::Delete(VOLUME));
    // Format 1 lacks these fields.
    for replica in &mut history.replicas {
        (replica.bitmap.older_blocks.0, replica.bitmap.newer_blocks.0) = (None, None);
        replica.summary.stream_acked_sequence = 0;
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
fn checkpoint_of_format_1_is_decoded() {
    let file = include_bytes!("fixtures/checkpoint-1.bin");
    let stored = CheckpointHeader::decode_header(file).unwrap().decode_replicas(file).unwrap();
    let replicas: Vec<_> = stored.into_iter().map(|stored| stored.replica).collect();
    assert_eq!(replicas, build_history().replicas);
}
