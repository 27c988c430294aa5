//! Verification of blocks on every member: of the whole volume for a scrub, and of the suspect
//! blocks for the `LossTracker`.
//!
//! Invariant: a repair replaces only copies that fail their checksum. Valid copies that disagree
//! are all kept and marked, because the minority may be the only one with the acknowledged write.

use std::{collections::BTreeMap, time::Duration};

use super::{
    inspection::{Inspection, InspectionIo, Inspections, MAX_INSPECTION_COUNT, StoredCopy},
    state::IoState,
    writes::MAX_REPAIR_COUNT,
};
use crate::{
    block::{Checksum, Extent, MAX_MESSAGE_BLOCKS},
    coordinator::interface::Event,
    id::Name,
    lineage::Member,
    record::{REPLICA_COUNT, ScrubProgress, ScrubResult, VolumeRecord},
};

/// A scrub fails once one node has this many timeouts. Each can restart the scrub, and the node
/// rejoins after each.
const MAX_TIMEOUT_COUNT: usize = 3;
/// An owner records its progress at intervals that double, so that a short ownership advances the
/// scrub and a long one writes little to the metadata store.
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Hash)]
struct Scrub {
    result: ScrubResult,
    next_block: u64,
    /// The replicas that were assigned at the start, and have answered every inspection since.
    read_nodes: Vec<Name>,
    checkpoint_time: Duration,
    checkpoint_interval: Duration,
}

impl Scrub {
    /// Resumes the record's unfinished scrub if its findings still apply.
    fn new(io: &InspectionIo) -> Self {
        let record = io.volume.get_record();
        let (request, epoch) = (record.specification.scrub_request, record.membership.epoch);
        let scrub = Self {
            result: ScrubResult {
                request,
                epoch,
                replica_count: u64::MAX,
                ..ScrubResult::default()
            },
            next_block: 0,
            read_nodes: record
                .membership
                .assignments
                .iter()
                .map(|entry| entry.node.clone())
                .collect(),
            checkpoint_time: io.volume.get_time(),
            checkpoint_interval: MIN_CHECKPOINT_INTERVAL,
        };
        let progress = record.status.scrub_progress.clone().filter(|progress| {
            progress.result.request == request
                && progress.result.epoch
                    >= io.volume.get_min_scrub_epoch().max(record.membership.last_forced_epoch)
                && progress.members == list_members(record)
                && progress.confirmed_term == record.membership.confirmed_term
        });
        match progress {
            Some(ScrubProgress { result, next_block, read_nodes, .. }) => {
                Self { result, next_block, read_nodes, ..scrub }
            }
            None => scrub,
        }
    }

    /// A checkpoint waits for every running inspection, so their limit doubles with its interval.
    fn get_max_inspection_count(&self) -> usize {
        (self.checkpoint_interval.as_millis() / MIN_CHECKPOINT_INTERVAL.as_millis()) as usize
    }

    /// Requires that no verification and no repair is running.
    fn create_checkpoint(&mut self, record: &VolumeRecord, now: Duration) -> ScrubProgress {
        self.checkpoint_time = now;
        self.checkpoint_interval = MAX_CHECKPOINT_INTERVAL.min(self.checkpoint_interval * 2);
        ScrubProgress {
            result: self.result.clone(),
            next_block: self.next_block,
            read_nodes: self.read_nodes.clone(),
            members: list_members(record),
            confirmed_term: record.membership.confirmed_term,
        }
    }

    fn list_unread_nodes(&self, record: &VolumeRecord) -> Vec<Name> {
        let has_read_enough = self.read_nodes.len() >= REPLICA_COUNT;
        let required =
            record.membership.assignments.iter().filter(|it| !(it.is_retiring && has_read_enough));
        required
            .map(|entry| &entry.node)
            .filter(|it| !self.read_nodes.contains(it))
            .cloned()
            .collect()
    }
}

fn list_members(record: &VolumeRecord) -> Vec<Member> {
    record.membership.head.as_ref().map(|head| head.members.clone()).unwrap_or_default()
}

#[derive(Clone, Default, Hash)]
pub struct Scrubber {
    scrub: Option<Scrub>,
    checkpoint: Option<ScrubProgress>,
    last_result: Option<ScrubResult>,
    /// By node, for all attempts since `last_result`.
    timeout_counts: BTreeMap<Name, usize>,
}

impl Scrubber {
    pub fn is_scrubbing(&self) -> bool {
        self.scrub.is_some()
    }

    pub fn get_result(&self) -> Option<ScrubResult> {
        self.last_result.clone()
    }

    pub fn get_checkpoint(&self) -> Option<ScrubProgress> {
        self.checkpoint.clone()
    }

    pub fn note_repair(&mut self) {
        if let Some(scrub) = &mut self.scrub {
            scrub.result.repaired_block_count += 1;
        }
    }

    pub fn note_timeouts(&mut self, nodes: Vec<Name>) {
        if self.scrub.is_some() {
            nodes.into_iter().for_each(|node| *self.timeout_counts.entry(node).or_default() += 1);
        }
    }

    pub fn finish_verification(&mut self, io: &mut InspectionIo, inspection: &Inspection) {
        let extent = inspection.get_extent();
        if let Some(Scrub { result, next_block, read_nodes, .. }) = &mut self.scrub {
            read_nodes.retain(|node| inspection.has_answer_from(node));
            result.replica_count = result.replica_count.min(inspection.count_answers() as u64);
            // An inspection of suspect blocks or of an abandoned scrub may be ahead of this scrub.
            if extent.get_end() <= *next_block {
                *next_block = inspection.get_hole_end().max(*next_block);
            }
        }
        for block in extent.to_range().filter(|&block| !inspection.is_written(block)) {
            compare_copies(io, inspection, block);
        }
        // A member that has joined since the inspection began has restarted the check.
        let mut members =
            io.volume.get_record().membership.head.iter().flat_map(|head| &head.members);
        let answer_count = inspection.count_answers();
        if answer_count >= REPLICA_COUNT || members.all(|it| inspection.has_answer_from(&it.node)) {
            io.losses.note_hole(extent.get_end()..inspection.get_hole_end(), answer_count);
        }
        if !inspection.is_complete() {
            io.losses.repeat_extent(extent);
        }
    }

    pub fn start_verifications(&mut self, io: &mut InspectionIo, inspections: &mut Inspections) {
        if self.timeout_counts.values().any(|&count| count >= MAX_TIMEOUT_COUNT)
            && let Some(scrub) = &mut self.scrub
        {
            // The remaining blocks are read on no replica.
            scrub.result.replica_count = 0;
            scrub.read_nodes.clear();
            self.finish_scrub(io);
        }
        if matches!(io.state, IoState::ReadOnly) {
            // Nothing can be repaired. The scrub starts again when the volume is writable.
            self.scrub = None;
            return;
        }
        let record = io.volume.get_record();
        let last_result = self.last_result.as_ref().unwrap_or(&record.status.last_scrub);
        let is_scrub_due = record.specification.scrub_request > last_result.request;
        io.losses.retry_lost_blocks(io.volume.get_time());
        if io.state.is_changing() || io.volume.list_replicas().any(|it| it.is_joining()) {
            return;
        }
        while has_capacity(io, inspections)
            && let Some(extent) = io.losses.take_unchecked_extent()
        {
            inspections.start_verification(io, extent);
        }
        if is_idle(io, inspections) && io.losses.finish_check() {
            io.volume.get_context().request_control();
        }
        if is_scrub_due {
            self.run_scrub(io, inspections);
        }
    }

    fn run_scrub(&mut self, io: &mut InspectionIo, inspections: &mut Inspections) {
        let block_count = io.volume.get_record().volume.get_block_count();
        self.scrub.take_if(|scrub| scrub.result.epoch < io.volume.get_min_scrub_epoch());
        let scrub = self.scrub.get_or_insert_with(|| Scrub::new(io));
        let now = io.volume.get_time();
        if scrub.next_block < block_count
            && now >= scrub.checkpoint_time + scrub.checkpoint_interval
        {
            if !is_idle(io, inspections) {
                return;
            }
            self.checkpoint = Some(scrub.create_checkpoint(io.volume.get_record(), now));
            io.volume.get_context().request_control();
        }
        while scrub.next_block < block_count
            && inspections.count_running() < scrub.get_max_inspection_count()
            && has_capacity(io, inspections)
        {
            let end = (scrub.next_block + MAX_MESSAGE_BLOCKS).min(block_count);
            inspections.start_verification(io, Extent::from_range(scrub.next_block..end));
            scrub.next_block = end;
        }
        if scrub.next_block == block_count && is_idle(io, inspections) {
            self.finish_scrub(io);
        }
    }

    fn finish_scrub(&mut self, io: &mut InspectionIo) {
        let scrub = self.scrub.take().expect("a scrub is running");
        let result = ScrubResult {
            lost_block_count: io.losses.count_lost_blocks(),
            unread_nodes: scrub.list_unread_nodes(io.volume.get_record()),
            ..scrub.result
        };
        self.last_result = Some(result.clone());
        self.checkpoint = None;
        self.timeout_counts.clear();
        io.volume.get_context().report_event(Event::ScrubFinished(result));
        io.volume.get_context().request_control();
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
    let list_valid = || copies().filter(|(_, copy)| copy.is_valid).map(|(_, copy)| copy.checksum);
    let valid_checksum = list_valid().next();
    let is_marked = |(_, copy): (_, StoredCopy)| copy.checksum == Checksum::CONFLICT;
    let has_mark = copies().any(is_marked);
    if has_mark && valid_checksum.is_none() {
        let (extent, sequence) =
            (Extent::from_block(block), io.volume.get_window().get_acked_sequence());
        return match (inspection.is_complete(), copies().all(is_marked)) {
            (false, _) => io.losses.mark_lost(extent),
            (true, true) => io.losses.note_stored_mark(extent, sequence),
            // A member has lost the mark with its checksum.
            (true, false) => io.losses.add_conflict(block),
        };
    }
    let is_conflicting = has_mark || list_valid().any(|checksum| Some(checksum) != valid_checksum);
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
        io.volume
            .get_context()
            .report_event(Event::CorruptionFound { node: node.clone(), blocks: block.into() });
    }
    // The data of a member that lost its checksum may match the checksum of another member.
    let has_checksum = |(_, copy): (_, StoredCopy)| copy.checksum != Checksum::LOST;
    let may_combine = copies().any(has_checksum) && !copies().all(has_checksum);
    if is_conflicting {
        io.losses.add_conflict(block);
    } else if valid_checksum.is_some() {
        io.writes.start_repair(io.volume, io.reads, block, suspect_nodes);
    } else if !was_lost || may_combine {
        // The repair marks the block as lost if its reads fail too.
        io.writes.start_repair(io.volume, io.reads, block, Vec::new());
    }
}
