//! Random but valid sequences of every kind of log entry and read.

use mirrorvol_core::{
    bitmap::RegionSet,
    block::{BLOCK_BYTES, Extent},
    counter::Sequence,
    id::{OwnerId, VolumeId},
    lineage::{ChangeReason, Generation, GenerationId},
    replica::{Content, Fence, Replica, ReplicaRecord},
    store::Store,
};
use mirrorvol_storage::Disk;

use crate::model::TestStore;

pub const VOLUME_COUNT: u64 = 3;

pub fn build_finish_record(replica: &Replica) -> ReplicaRecord {
    ReplicaRecord::FinishResync {
        lineage: replica.summary.lineage.clone(),
        acked_sequence: replica.stream_sequence,
        source_base: Sequence::ZERO,
        source_regions: RegionSet::default(),
        covers_stream: true,
        source_peer_dirty_sets: Vec::new(),
    }
}

impl<D: Disk> TestStore<D> {
    /// Appends one entry if there is capacity, or starts one read.
    pub fn run_random_action(&mut self) {
        let volume = VolumeId(self.random.u64(0..VOLUME_COUNT));
        let Some(replica) = self.get_state().get(&volume).map(|state| state.replica.clone()) else {
            let block_count = self.random.u64(8..24);
            return if self.engine.has_capacity() && self.engine.has_log_space() {
                self.create_replica(volume, block_count)
            };
        };
        let block_count = replica.volume.get_block_count();
        let scattered =
            Extent::merge_blocks((0..block_count).filter(|_| self.random.u8(0..4) == 0).take(6));
        let first_block = self.random.u64(0..block_count);
        let extent =
            Extent::from_range(first_block..block_count.min(first_block + self.random.u64(1..5)));
        match self.random.u8(0..100) {
            0..20 => self.start_read(volume, scattered),
            _ if !self.engine.has_capacity() || !self.engine.has_log_space() => {}
            20..65 => {
                let blocks = self.generate_blocks(volume, &[extent], 15);
                self.append_write(volume, extent, Content::Data(blocks));
            }
            65..72 => {
                let (end, keep_allocated) =
                    (self.random.u64(first_block..block_count), self.random.bool());
                let extent = Extent::from_range(first_block..end + 1);
                self.append_write(volume, extent, Content::Zeros { keep_allocated });
            }
            72..82 if replica.summary.resync_epoch.is_some() => {
                let blocks = self.generate_blocks(volume, &scattered, 15);
                self.append_record(volume, ReplicaRecord::Install { extents: scattered, blocks });
            }
            82..86 => {
                let size_bytes = (block_count + self.random.u64(0..3)) * BLOCK_BYTES as u64;
                self.append_record(volume, ReplicaRecord::Resize { size_bytes });
            }
            86..88 => self.delete_replica(volume),
            _ => {
                let record = self.generate_state_record(&replica);
                self.append_record(volume, record);
            }
        }
    }

    /// Returns a step of a takeover, a generation change, a bitmap clear or a resync.
    fn generate_state_record(&mut self, replica: &Replica) -> ReplicaRecord {
        let (summary, sequence) = (&replica.summary, replica.stream_sequence);
        match self.random.u8(0..4) {
            0 => ReplicaRecord::Fence(Fence {
                epoch: replica.fence.epoch.get_next(),
                owner_id: OwnerId(1),
            }),
            1 => ReplicaRecord::Advance { acked_sequence: sequence, base_limit: Some(sequence) },
            _ if summary.resync_epoch.is_some() => build_finish_record(replica),
            2 => ReplicaRecord::BeginResync {
                stream_start: sequence + 10,
                generation: Some(GenerationId(sequence.0.into())),
            },
            _ if summary.prepared.is_some() => ReplicaRecord::Activate,
            _ => {
                let (parent, epoch) = (summary.lineage.get_last(), replica.fence.epoch);
                let reason = ChangeReason::OwnerChanged;
                ReplicaRecord::Prepare(Generation::new(
                    parent,
                    sequence,
                    epoch,
                    Vec::new(),
                    reason,
                    0,
                ))
            }
        }
    }
}

impl TestStore {
    /// Runs a few actions, lets time pass, and completes at most one disk operation.
    pub fn run_random_step(&mut self) {
        if self.random.u8(0..5) == 0 {
            (0..self.random.u8(1..4)).for_each(|_| self.run_random_action());
        }
        self.now += self.config.idle_timeout * u32::from(self.random.u8(0..50) == 0);
        self.drive();
        self.disk.complete_random_operation();
    }

    pub fn run_random_steps(&mut self, step_count: usize) {
        (0..step_count).for_each(|_| self.run_random_step());
    }
}
