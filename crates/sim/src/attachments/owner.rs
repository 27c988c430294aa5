//! A model of the coordinator: it acquires the record, fences the replicas, commits a generation, and
//! then executes requests in order until a later epoch fences it.

use std::{collections::VecDeque, time::Duration};

use mirrorvol_core::{
    attachment::RequestSink,
    continuity::is_record_rolled_back,
    coordinator::{CloseReason, IoRequest, RequestId},
    counter::Sequence,
    lineage::{ChangeReason, Generation},
    record::{Availability, Owner, SwapOutcome, VolumeRecord},
};

use super::{REPLICA_COUNT, World, guest::decode_request, replicas::Replicas};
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
    /// A replica has refused this owner.
    is_refused: bool,
    unsequenced: VecDeque<(RequestId, IoRequest)>,
    /// Requests that have taken effect, and have no reply yet.
    unacknowledged: VecDeque<RequestId>,
}

fn commit_generation(record: &mut VolumeRecord) {
    let members = Replicas::new(record).0.into_iter().map(|replica| replica.member).collect();
    let (parent, reason) = (record.membership.head.as_ref(), ChangeReason::Created);
    record.membership.head =
        Some(Generation::new(parent, Sequence::ZERO, record.membership.epoch, members, reason, 0));
}

/// Returns what the first swap of a takeover writes.
pub fn build_acquired_record(mut record: VolumeRecord, owner: Owner) -> VolumeRecord {
    record.membership.reserved_gateway.take_if(|gateway| *gateway == owner.name);
    (record.version, record.membership.epoch) =
        (record.version + 1, record.membership.epoch.get_next());
    (record.membership.owner, record.membership.handover_request) = (Some(owner), None);
    record
}

/// A replica has refused the owner that `record` names.
pub fn mark_outdated(record: &mut VolumeRecord) {
    let node = record.membership.assignments[0].node.clone();
    (record.membership.owner, record.status.report.availability) =
        (None, Availability::MetadataOutdated { node });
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
    pub fn new(owner: Owner, expected_revision: i64, record: VolumeRecord) -> Self {
        Self {
            record: build_acquired_record(record, owner),
            availability: Availability::Starting,
            is_releasing: false,
            expected_revision: Some(expected_revision),
            is_refused: false,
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
        let (term, is_confirmed) = (metadata.term, metadata.is_confirmed());
        let has_all_replicas = world.replicas[&self.record.volume.id].are_all_open(&self.record);
        match metadata.get_record().filter(|record| record.volume.id == self.record.volume.id) {
            None => OwnerEvent::Closed(CloseReason::Deleted),
            // It keeps serving, until a rebuild or a takeover of the restored record has a later epoch.
            Some(record) if is_record_rolled_back(&self.record, record) => OwnerEvent::Status,
            Some(record) if record.membership.owner != self.record.membership.owner => {
                OwnerEvent::Closed(CloseReason::Fenced)
            }
            Some(_) if self.is_refused => {
                metadata.update_record(mark_outdated);
                OwnerEvent::Closed(CloseReason::MetadataOutdated)
            }
            Some(_) if self.is_releasing && !self.is_busy() => {
                metadata.update_record(|record| record.membership.owner = None);
                OwnerEvent::Closed(CloseReason::Released)
            }
            Some(_) if has_all_replicas && !is_confirmed => {
                metadata.update_record(|record| record.membership.confirmed_term = term);
                self.record.clone_from(metadata.get_record().expect("it was just written"));
                OwnerEvent::Status
            }
            Some(_) if has_all_replicas && self.availability != Availability::Writable => {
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
        let (volume, epoch) = (self.record.volume.id, self.record.membership.epoch);
        // Nodes that are slow, or that a successor has fenced, leave a takeover without a proof.
        if self.availability == Availability::Starting && world.rng.u8(..20) == 0 {
            self.availability = Availability::Unavailable { waiting_for: Vec::new() };
            return Ok(OwnerEvent::Status);
        }
        let is_serving = self.availability == Availability::Writable;
        if !world.replicas[&volume].are_all_open(&self.record) {
            if is_serving {
                return Ok(OwnerEvent::Closed(CloseReason::Fenced));
            }
            // An interrupted takeover leaves its list on only some replicas.
            let (first_index, count) = (world.rng.usize(..REPLICA_COUNT), world.rng.usize(1..6));
            for index in (first_index..).take(count) {
                self.is_refused |= !world.open_session(index % REPLICA_COUNT, &self.record);
            }
        }
        if !is_serving {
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
