//! Verification of blocks on every member: of the whole volume for a scrub, and of the suspect
//! blocks for the `LossTracker`.
//!
//! Invariant: a repair replaces only copies that fail their checksum. Valid copies that disagree
//! are all kept, because the minority may be the only one with the acknowledged write.

use super::{
    inspection::{Inspection, InspectionIo, Inspections, MAX_INSPECTION_COUNT, StoredCopy},
    state::IoState,
    writes::MAX_REPAIR_COUNT,
};
use crate::{
    block::{Checksum, Extent, MAX_MESSAGE_BLOCKS},
    coordinator::{
        interface::Event,
        session::{Role, Session},
    },
    record::ScrubResult,
};

#[derive(Clone, Hash)]
struct Scrub {
    result: ScrubResult,
    next_block: u64,
}

#[derive(Clone, Default, Hash)]
pub struct Scrubber {
    scrub: Option<Scrub>,
    last_result: Option<ScrubResult>,
}

impl Scrubber {
    pub fn is_scrubbing(&self) -> bool {
        self.scrub.is_some()
    }

    pub fn get_result(&self) -> Option<ScrubResult> {
        self.last_result
    }

    pub fn note_repair(&mut self) {
        if let Some(scrub) = &mut self.scrub {
            scrub.result.repaired_block_count += 1;
        }
    }

    pub fn finish_verification(&mut self, io: &mut InspectionIo, inspection: &Inspection) {
        let extent = inspection.get_extent();
        if let Some(Scrub { result, next_block }) = &mut self.scrub {
            result.replica_count = result.replica_count.min(inspection.count_answers() as u64);
            // An inspection of suspect blocks or of an abandoned scrub may be ahead of this scrub.
            if extent.get_end() <= *next_block {
                *next_block = inspection.get_hole_end().max(*next_block);
            }
        }
        for block in extent.to_range().filter(|&block| !inspection.is_written(block)) {
            compare_copies(io, inspection, block);
        }
        if !inspection.is_complete() {
            io.losses.repeat_extent(extent);
        }
    }

    pub fn start_verifications(&mut self, io: &mut InspectionIo, inspections: &mut Inspections) {
        let is_joining = |session: &Session| {
            session.get_role().is_some_and(|role| !matches!(role, Role::Idle | Role::Following))
                || session
                    .get_open()
                    .is_some_and(|open| open.is_stalled && session.slowness.is_none())
        };
        if matches!(io.state, IoState::ReadOnly) {
            // Nothing can be repaired. The scrub starts again when the volume is writable.
            self.scrub = None;
            return;
        }
        let record = io.volume.record.get_stored();
        let request = record.scrub_request;
        let is_scrub_due = request > self.last_result.unwrap_or(record.last_scrub).request;
        io.losses.retry_lost_blocks(io.volume.context.get_time());
        if io.state.is_changing() || io.volume.sessions.iter().any(is_joining) {
            return;
        }
        while has_capacity(io, inspections)
            && let Some(extent) = io.losses.take_unchecked_extent()
        {
            inspections.start_verification(io, extent);
        }
        if is_idle(io, inspections) && io.losses.finish_check() {
            io.volume.context.request_control();
        }
        if is_scrub_due {
            self.run_scrub(io, inspections, request);
        }
    }

    fn run_scrub(&mut self, io: &mut InspectionIo, inspections: &mut Inspections, request: u64) {
        let record = io.volume.record.get_stored();
        let (block_count, epoch) = (record.volume.get_block_count(), record.epoch);
        let result =
            ScrubResult { request, epoch, replica_count: u64::MAX, ..ScrubResult::default() };
        let scrub = self.scrub.get_or_insert(Scrub { result, next_block: 0 });
        while scrub.next_block < block_count && has_capacity(io, inspections) {
            let end = (scrub.next_block + MAX_MESSAGE_BLOCKS).min(block_count);
            inspections.start_verification(io, Extent::from_range(scrub.next_block..end));
            scrub.next_block = end;
        }
        if scrub.next_block == block_count && is_idle(io, inspections) {
            let result =
                ScrubResult { lost_block_count: io.losses.count_lost_blocks(), ..scrub.result };
            (self.scrub, self.last_result) = (None, Some(result));
            io.volume.context.report_event(Event::ScrubFinished(result));
            io.volume.context.request_control();
        }
    }
}

/// Leaves room for an allocation query, and for the repairs that the running inspections may need.
fn has_capacity(io: &InspectionIo, inspections: &Inspections) -> bool {
    let max_repair_count = MAX_REPAIR_COUNT - MAX_INSPECTION_COUNT * MAX_MESSAGE_BLOCKS as usize;
    inspections.count_running() < MAX_INSPECTION_COUNT - 1
        && io.writes.get_repair_count() <= max_repair_count
}

fn is_idle(io: &InspectionIo, inspections: &Inspections) -> bool {
    !inspections.is_verifying() && io.writes.get_repair_count() == 0
}

fn compare_copies(io: &mut InspectionIo, inspection: &Inspection, block: u64) {
    let copies = || inspection.list_copies(block);
    let mut valid = copies().filter(|(_, copy)| copy.is_valid).map(|(_, copy)| copy.checksum);
    let valid_checksum = valid.next();
    let is_conflicting = valid.any(|checksum| Some(checksum) != valid_checksum);
    let suspect_copies = copies().filter(|(_, copy)| is_conflicting || !copy.is_valid);
    let suspect_nodes: Vec<_> = suspect_copies.map(|(node, _)| node.clone()).collect();
    if suspect_nodes.is_empty() {
        if inspection.is_complete() {
            io.losses.note_verified(block, inspection.count_answers());
        }
        return;
    }
    let was_lost = io.losses.is_lost(block);
    for node in suspect_nodes.iter().filter(|_| !was_lost) {
        io.volume.context.report_event(Event::CorruptionFound { node: node.clone(), block });
    }
    // The data of a member that lost its checksum may match the checksum of another member.
    let has_checksum = |(_, copy): (_, StoredCopy)| copy.checksum != Checksum::LOST;
    let may_combine = copies().any(has_checksum) && !copies().all(has_checksum);
    if is_conflicting {
        io.losses.mark_conflicting(block);
    } else if valid_checksum.is_some() {
        io.writes.start_repair(io.volume, io.reads, block, suspect_nodes);
    } else if !was_lost || may_combine {
        // The repair marks the block as lost if its reads fail too.
        io.writes.start_repair(io.volume, io.reads, block, Vec::new());
    }
}
