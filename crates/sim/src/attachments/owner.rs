//! A model of the coordinator: it acquires the record, fences the replicas, commits a generation, and
//! then executes requests in order until a later epoch fences it.

use std::{collections::VecDeque, time::Duration};

use mirrorvol_core::{
    attachment::RequestSink,
    coordinator::{CloseReason, IoRequest, RequestId},
    counter::Sequence,
    id::{DiskId, Incarnation, InstanceId},
    lineage::{ChangeReason, Generation, Member, Position},
    record::{Assignment, Availability, Floor, Owner, SwapOutcome, VolumeRecord},
};

use super::{World, guest::decode_request};
use crate::violation::CheckResult;

pub enum OwnerEvent {
    Status,
    Completed(RequestId),
    Closed(CloseReason),
}

pub struct ModelOwner {
    /// The record that the acquiring swap writes, and afterwards the newest known one.
    pub record: VolumeRecord,
    pub availability: Availability,
    pub is_releasing: bool,
    /// The revision that the acquiring swap expects, until it has succeeded.
    pub expected_revision: Option<i64>,
    has_fenced_replicas: bool,
    unsequenced: VecDeque<(RequestId, IoRequest)>,
    /// Requests that have taken effect, and have no reply yet.
    unacknowledged: VecDeque<RequestId>,
}

fn owns_head(record: &VolumeRecord) -> bool {
    record.head.as_ref().is_some_and(|head| head.epoch == record.epoch)
}

fn commit_generation(record: &mut VolumeRecord) {
    let build_member = |Assignment { node, .. }: &Assignment| Member {
        node: node.clone(),
        disk_id: DiskId(1),
        incarnation: Incarnation(1),
        instance: InstanceId(1),
    };
    let (parent, members) = (record.head.as_ref(), record.assignments.iter().map(build_member));
    let reason = ChangeReason::Created;
    record.head =
        Some(Generation::new(parent, Sequence::ZERO, record.epoch, members.collect(), reason, 0));
}

fn release_record(record: &mut VolumeRecord) {
    record.owner = None;
    if owns_head(record) {
        let position = Position { generation: record.get_head_id(), sequence: Sequence::ZERO };
        record.floor = Floor { position, is_sealed: true };
    }
}

impl RequestSink for ModelOwner {
    fn submit_request(&mut self, id: RequestId, request: IoRequest, _: Duration) {
        self.unsequenced.push_back((id, request));
    }

    fn cancel_client(&mut self, client: u64) {
        self.unsequenced.retain(|(id, _)| id.client != client);
        self.unacknowledged.retain(|id| id.client != client);
    }
}

impl ModelOwner {
    pub fn new(owner: Owner, expected_revision: i64, mut record: VolumeRecord) -> Self {
        record.reserved_gateway.take_if(|gateway| *gateway == owner.name);
        (record.version, record.epoch) = (record.version + 1, record.epoch.get_next());
        (record.owner, record.handover_request) = (Some(owner), None);
        Self {
            record,
            availability: Availability::Starting,
            is_releasing: false,
            expected_revision: Some(expected_revision),
            has_fenced_replicas: false,
            unsequenced: VecDeque::new(),
            unacknowledged: VecDeque::new(),
        }
    }

    pub fn is_busy(&self) -> bool {
        !self.unsequenced.is_empty() || !self.unacknowledged.is_empty()
    }

    /// Performs one exchange with the metadata store.
    pub fn contact_metadata(&mut self, world: &mut World) -> OwnerEvent {
        let metadata = &mut world.metadata;
        if let Some(revision) = self.expected_revision.take() {
            return match metadata.swap_record(revision, self.record.clone()) {
                SwapOutcome::Written { .. } => OwnerEvent::Status,
                _ => OwnerEvent::Closed(CloseReason::Contended),
            };
        }
        match metadata.get_record().filter(|record| record.volume.id == self.record.volume.id) {
            None => OwnerEvent::Closed(CloseReason::Deleted),
            Some(record) if record.owner != self.record.owner => {
                OwnerEvent::Closed(CloseReason::Fenced)
            }
            Some(_) if self.is_releasing && !self.is_busy() => {
                metadata.update_record(release_record);
                OwnerEvent::Closed(CloseReason::Released)
            }
            Some(record) if self.has_fenced_replicas && !owns_head(record) => {
                metadata.update_record(commit_generation);
                self.record.clone_from(metadata.get_record().expect("it was just written"));
                self.availability = Availability::Writable;
                OwnerEvent::Status
            }
            Some(record) => {
                self.record.clone_from(record);
                OwnerEvent::Status
            }
        }
    }

    /// Performs one exchange with the replicas, after the acquiring swap.
    pub fn contact_replicas(&mut self, world: &mut World) -> CheckResult<OwnerEvent> {
        let (volume, epoch) = (self.record.volume.id, self.record.epoch);
        // Nodes that are slow, or that a successor has fenced, leave a takeover without a proof.
        if self.availability == Availability::Starting && world.rng.u8(..20) == 0 {
            self.availability = Availability::Unavailable { waiting_for: Vec::new() };
            return Ok(OwnerEvent::Status);
        }
        world.oracle.raise_fence(volume, epoch);
        if world.oracle.fence_epochs[&volume] > epoch {
            return Ok(OwnerEvent::Closed(CloseReason::Fenced));
        }
        self.has_fenced_replicas = true;
        if self.availability != Availability::Writable {
            return Ok(OwnerEvent::Status);
        }
        if world.rng.bool() {
            return Ok(self
                .unacknowledged
                .pop_front()
                .map_or(OwnerEvent::Status, OwnerEvent::Completed));
        }
        if let Some((id, request)) = self.unsequenced.pop_front() {
            let (guest, block, write) = decode_request(&request);
            world.record_line(format_args!(
                "epoch {epoch}: guest {guest}, block {block}, {write:?}"
            ));
            world.oracle.check_access(guest, volume)?;
            write.map_or(Ok(()), |write| world.oracle.check_write(write, block))?;
            self.unacknowledged.push_back(id);
        }
        Ok(OwnerEvent::Status)
    }
}
