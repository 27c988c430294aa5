//! The owner's own reads, writes and allocation queries. They use the queues of client requests,
//! and so have the same verification, repair, space reservation and timeout.

use std::ops::Range;

use bytes::Bytes;

use crate::{
    block::{Extent, MAX_MESSAGE_BLOCKS},
    coordinator::{
        interface::{IoError, IoReply, IoRequest},
        io::{
            inspection::Inspections,
            loss_tracker::LossTracker,
            reads::Reads,
            requests::{BLOCK_LENGTH, Requests, split_bytes},
            writes::Writes,
        },
        volume_access::VolumeAccess,
        window::Serial,
    },
    id::{Name, SnapshotId},
    snapshot::{DirectoryEntry, GroupPhase, SnapshotArea, SnapshotRequest},
};

/// The answer to an allocation query.
pub struct Allocation {
    /// The runs that are known to be zero, and the others, each ascending.
    pub holes: Vec<Range<u64>>,
    pub data: Vec<Range<u64>>,
    /// The answer describes the blocks before this one.
    pub end_block: u64,
}

pub struct SnapshotIo<'a, 'b> {
    pub area: SnapshotArea,
    pub volume: &'a mut VolumeAccess<'b>,
    pub requests: &'a mut Requests,
    pub reads: &'a mut Reads,
    pub writes: &'a mut Writes,
    pub inspections: &'a mut Inspections,
    pub losses: &'a mut LossTracker,
}

fn to_bytes(blocks: Range<u64>) -> Range<u64> {
    blocks.start * BLOCK_LENGTH..blocks.end * BLOCK_LENGTH
}

pub fn build_write(first_block: u64, data: Bytes) -> IoRequest {
    IoRequest::Write { offset_bytes: first_block * BLOCK_LENGTH, data }
}

pub fn build_trim(extent: Extent) -> IoRequest {
    let Range { start, end } = to_bytes(extent.to_range());
    IoRequest::WriteZeros { offset_bytes: start, length_bytes: end - start, keep_allocated: false }
}

/// Returns whether a replica that reads do not reach may have a block which they find lost. Its
/// resync would replace that copy by any write to the block. A quarantined replica gets none.
pub fn has_unread_replica(volume: &VolumeAccess) -> bool {
    let record = volume.get_record();
    volume.list_replicas().any(|replica| {
        let is_blank = replica.is_open() && replica.get_last_epoch().is_none();
        let has_former_disk =
            replica.get_member().is_some_and(|it| record.has_former_disk(&it.node, it.disk_id));
        (has_former_disk || !(replica.is_reader() || replica.is_fallback_reader() || is_blank))
            && record.membership.quarantined.iter().all(|branch| branch.node != *replica.get_node())
    })
}

impl SnapshotIo<'_, '_> {
    fn insert_request(&mut self, serial: Serial, part_count: usize, reply: IoReply) -> Serial {
        self.requests.insert_request(serial, None, part_count, reply, self.volume.get_context());
        self.volume.get_context().request_io();
        serial
    }

    pub fn start_read(&mut self, extents: impl IntoIterator<Item = Extent>) -> Serial {
        let serial = self.requests.allocate_serial();
        let split_extent = |it: Extent| split_bytes(to_bytes(it.to_range()), MAX_MESSAGE_BLOCKS);
        let parts = extents.into_iter().flat_map(split_extent).enumerate();
        let part_count =
            parts.map(|(index, part)| self.reads.queue_client_read(serial, index, part)).count();
        self.insert_request(serial, part_count, IoReply::Data(vec![Bytes::new(); part_count]))
    }

    /// Returns the blocks of all extents, concatenated.
    pub fn poll_read(&mut self, serial: Serial) -> Option<Result<Bytes, IoError>> {
        Some(self.requests.take_own_result(serial)?.map(|reply| match reply {
            IoReply::Data(mut parts) if parts.len() == 1 => parts.remove(0),
            IoReply::Data(parts) => parts.concat().into(),
            reply => unreachable!("a read completed with {reply:?}"),
        }))
    }

    /// Sequences `writes` in their order. After a failure, only a prefix of them takes effect.
    pub fn start_writes(&mut self, writes: impl IntoIterator<Item = IoRequest>) -> Serial {
        let serial = self.requests.allocate_serial();
        let queue_request = |it| self.writes.queue_request(self.volume, self.reads, serial, it);
        let part_count = writes.into_iter().map(queue_request).sum();
        self.insert_request(serial, part_count, IoReply::Written)
    }

    pub fn poll_writes(&mut self, serial: Serial) -> Option<Result<(), IoError>> {
        Some(self.requests.take_own_result(serial)?.map(drop))
    }

    /// One member's answer suffices, so the query waits for no slow member.
    pub fn start_query(&mut self, blocks: Range<u64>) -> Serial {
        let serial = self.requests.allocate_serial();
        self.inspections.queue_hole_search(serial, to_bytes(blocks));
        self.insert_request(serial, 1, IoReply::Allocation(Vec::new()))
    }

    /// `first_block` is the start of the query. The answer to a failed one describes no block.
    pub fn poll_query(&mut self, serial: Serial, first_block: u64) -> Option<Allocation> {
        let mut answer = Allocation { holes: Vec::new(), data: Vec::new(), end_block: first_block };
        if let Ok(IoReply::Allocation(runs)) = self.requests.take_own_result(serial)? {
            for run in runs {
                let blocks = answer.end_block..answer.end_block + run.length_bytes / BLOCK_LENGTH;
                answer.end_block = blocks.end;
                if run.is_zero { &mut answer.holes } else { &mut answer.data }.push(blocks);
            }
        }
        Some(answer)
    }

    /// Returns whether every assigned replica has been asked for `block`, and has no valid copy.
    pub fn is_lost_on_all_replicas(&self, block: u64) -> bool {
        self.losses.is_lost(block) && self.are_all_replicas_readable()
    }

    pub fn are_all_replicas_readable(&self) -> bool {
        self.volume.list_replicas().all(|replica| replica.is_reader())
    }

    pub fn has_unread_replica(&self) -> bool {
        has_unread_replica(self.volume)
    }

    /// Returns a node that has a former disk, if reads reach all assigned replicas. Only an operator
    /// can then end `has_unread_replica`.
    pub fn find_former_disk_node(&self) -> Option<Name> {
        let mut assignments = self.volume.get_record().membership.assignments.iter();
        let node = &assignments.find(|assignment| assignment.has_replaced_disk)?.node;
        self.are_all_replicas_readable().then(|| node.clone())
    }

    /// Returns whether no operator has requested the deletion of `snapshot`.
    pub fn is_snapshot_kept(&self, snapshot: SnapshotId) -> bool {
        !self.volume.get_record().snapshots.requests.contains(&SnapshotRequest::Delete(snapshot))
    }

    /// Like `is_snapshot_kept`, for an `entry` of the members' directory. It is also false for the
    /// snapshot of an aborted group, which only a writable owner can delete.
    pub fn is_entry_kept(&self, entry: &DirectoryEntry) -> bool {
        let list = &self.volume.get_record().snapshots;
        // The tentative snapshot of an earlier, committed group is pending or listed.
        let is_aborted = entry.is_tentative
            && list.group.as_ref().is_some_and(|group| group.phase == GroupPhase::Aborted)
            && list.iterate_pending().next().is_none()
            && list.published.iter().all(|snapshot| snapshot.id != entry.id);
        !is_aborted && self.is_snapshot_kept(entry.id)
    }

    /// Returns whether a replica may still supply writes of an earlier owner.
    pub fn may_inherit_writes(&self) -> bool {
        let record = self.volume.get_record();
        record.membership.head.as_ref().is_some_and(|head| head.epoch != record.membership.epoch)
            && self.volume.list_replicas().any(|replica| {
                !(replica.is_follower() || replica.is_waiting_for_resync())
                    && record
                        .membership
                        .quarantined
                        .iter()
                        .all(|branch| branch.node != *replica.get_node())
            })
    }

    /// Returns a number that no other call returns, in this owner or another. It is never 0.
    pub fn generate_number(&mut self) -> u64 {
        let (epoch, context) =
            (self.volume.get_record().membership.epoch, self.volume.get_context());
        let inputs = [context.owner.id.0, epoch.0, context.allocate_attempt_number()];
        (self.volume.get_hasher().compute_digest(inputs.map(u64::to_le_bytes).as_flattened())
            as u64)
            .max(1)
    }
}
