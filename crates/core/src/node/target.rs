//! The target of a resync: it compares checksums with the source and pulls the differing blocks,
//! while the owner streams new writes to it.
//!
//! Three rules make the result exact, with memory that does not depend on the volume's size:
//! - The source reads at a position no earlier than the target's own read of the same region.
//! - A source's reply is used only when the stream has passed the position at which it was read.
//! - A block that the stream has written since the target's read is not copied.

mod holes;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use self::holes::HoleSearch;
use super::{
    DurableAction, Node, NodeAction,
    admission::Admission,
    comparison::{Difference, compute_target_digest, find_differences, split_regions},
    pacer::{Direction, Pacer, Permit, compute_cost},
    require,
};
use crate::{
    bitmap::{REGION_BLOCKS, RegionSet},
    block::{
        BLOCK_BYTES, Blocks, Checksum, Checksums, Extent, MAX_CHECKSUM_BLOCKS, MAX_MESSAGE_BLOCKS,
        ZERO_BLOCK, iterate_blocks,
    },
    id::{Name, VolumeId},
    lineage::Lineage,
    message::{
        NodeError, OwnerReply, PeerReply, PeerRequest, RegionChecksums, Reply, Request, ResyncPlan,
    },
    record::ResyncProgress,
    replica::ReplicaRecord,
    store::{ReadResult, Store},
};

const SOURCE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_UNAVAILABLE_BLOCKS: usize = 512;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// No comparison starts while this many differing blocks wait to be pulled.
const MAX_UNREQUESTED_BLOCKS: usize = 1024;
const MAX_COMPARISON_COUNT: usize = 8;

#[derive(Clone, Hash)]
pub struct Resync {
    plan: ResyncPlan,
    /// The volume's size at the start. Only the stream writes beyond it.
    block_count: u64,
    scope: Option<Scope>,
    next_region: u64,
    /// The last comparison's reply was small, so the next one may cover more regions.
    is_mostly_equal: bool,
    /// By request id.
    operations: BTreeMap<u64, Operation>,
    /// The source's replies, with their request id and position.
    replies: VecDeque<(u64, u64, PeerReply)>,
    /// Blocks that are corrupt on the source. The owner repairs them before the next attempt.
    unavailable_blocks: Vec<u64>,
    /// Differing blocks that the stream has not written.
    unrequested_blocks: BTreeSet<u64>,
    requested_blocks: BTreeSet<u64>,
    progress: ResyncProgress,
    last_activity: Duration,
    next_report: Duration,
    is_copied: bool,
}

/// What follows from the two bitmaps.
#[derive(Clone, Hash)]
struct Scope {
    source_base: u64,
    source_regions: RegionSet,
    /// `None` if all are.
    dirty_regions: Option<RegionSet>,
}

impl Scope {
    fn is_dirty(&self, region: u64) -> bool {
        self.dirty_regions.as_ref().is_none_or(|regions| regions.contains(region))
    }
}

#[derive(Clone, Hash)]
enum Operation {
    Bitmap,
    Comparison(Comparison, Permit),
    Pull(Vec<Extent>, Permit),
    HoleSearch(HoleSearch),
}

#[derive(Clone, Hash)]
struct Comparison {
    extents: Vec<Extent>,
    /// The stream's position when the target's checksums were read.
    sequence: u64,
    /// The target's checksums, in the parts in which they are read.
    parts: Vec<Option<Checksums>>,
    written: Vec<Extent>,
}

impl Resync {
    pub fn is_copied(&self) -> bool {
        self.is_copied
    }

    pub fn count_remaining_regions(&self) -> u64 {
        self.progress.region_count - self.get_progress().finished_region_count
    }

    fn get_progress(&self) -> ResyncProgress {
        let block_count = (self.unrequested_blocks.len() + self.requested_blocks.len()) as u64;
        let finished_region_count =
            self.progress.finished_region_count.saturating_sub(block_count.div_ceil(REGION_BLOCKS));
        ResyncProgress { finished_region_count, ..self.progress }
    }

    pub fn note_write(&mut self, extent: Extent) {
        for blocks in [&mut self.unrequested_blocks, &mut self.requested_blocks] {
            blocks.extract_if(extent.to_range(), |_| true).count();
        }
        self.plan.lost_blocks.extract_if(extent.to_range(), |_, _| true).count();
        for operation in self.operations.values_mut() {
            if let Operation::Comparison(comparison, _) = operation
                && comparison.extents.iter().any(|compared| compared.overlaps(extent))
                && !comparison.written.contains(&extent)
            {
                comparison.written.push(extent);
            }
        }
    }

    pub fn return_permits(self, pacer: &mut Pacer) {
        for operation in self.operations.into_values() {
            if let Operation::Comparison(_, permit) | Operation::Pull(_, permit) = operation {
                pacer.return_permit(permit);
            }
        }
    }

    /// Advances `next_region` to a region that must be compared, and returns whether there is one.
    fn seek_region(&mut self) -> bool {
        let Some(scope) = &self.scope else { return false };
        let region_count = self.block_count.div_ceil(REGION_BLOCKS);
        let next = (self.next_region..region_count)
            .find(|&region| self.plan.audit || scope.is_dirty(region));
        self.next_region = next.unwrap_or(region_count);
        next.is_some()
    }

    fn take_regions(&mut self, max_count: u64) -> Vec<Extent> {
        let regions = std::iter::from_fn(|| {
            self.seek_region().then(|| {
                self.next_region += 1;
                self.next_region - 1
            })
        });
        let merged = Extent::merge_blocks(regions.take(max_count as usize));
        let to_blocks = |regions: Extent| {
            let end = (regions.get_end() * REGION_BLOCKS).min(self.block_count);
            Extent::from_range(regions.first_block * REGION_BLOCKS..end)
        };
        merged.into_iter().map(to_blocks).collect()
    }

    fn count_compared_regions(&self, regions: Range<u64>) -> u64 {
        match self
            .scope
            .as_ref()
            .and_then(|scope| scope.dirty_regions.as_ref())
            .filter(|_| !self.plan.audit)
        {
            Some(dirty) => regions.filter(|&region| dirty.contains(region)).count() as u64,
            None => regions.end.saturating_sub(regions.start),
        }
    }

    fn count_comparisons(&self) -> usize {
        self.operations.values().filter(|entry| matches!(entry, Operation::Comparison(..))).count()
    }

    /// Queues the blocks that may differ. Returns how many do in regions that the bitmaps call clean.
    fn queue_differences(
        &mut self,
        comparison: &Comparison,
        source_regions: &[RegionChecksums],
    ) -> Option<u64> {
        let checksums =
            comparison.parts.first()?.as_ref().filter(|_| comparison.parts.len() == 1)?;
        let regions: Vec<_> = split_regions(&comparison.extents, checksums).collect();
        let mut audit_mismatch_count = 0;
        for source in source_regions {
            let (first_block, target) = regions.get(source.index)?;
            let is_clean = !self.scope.as_ref()?.is_dirty(first_block / REGION_BLOCKS);
            for (offset, difference) in find_differences(source, target)? {
                let block = first_block + offset;
                // The target has the content that the source lost, and may have its last valid copy.
                let is_kept = (is_clean || difference == Difference::FlippedBits)
                    && self.plan.lost_blocks.get(&block).is_some_and(Option::is_none);
                if !is_kept
                    && !comparison.written.iter().any(|extent| extent.to_range().contains(&block))
                {
                    self.unrequested_blocks.insert(block);
                    audit_mismatch_count +=
                        u64::from(is_clean && difference != Difference::Unreadable);
                }
            }
        }
        self.progress.finished_region_count += regions.len() as u64;
        let sent_count: usize =
            source_regions.iter().map(|region| region.checksums.get_count()).sum();
        self.is_mostly_equal = sent_count * 4 < checksums.get_count();
        Some(audit_mismatch_count)
    }
}

fn report_malformed_reply() -> NodeError {
    NodeError::SourceFailed("its reply is malformed".into())
}

impl<S: Store> Node<S> {
    pub fn handle_peer_reply(&mut self, node: &Name, reply: Reply, now: Duration) {
        self.now = self.now.max(now);
        if let Reply::Peer { volume, id, sequence, body } = reply
            && let Some(resync) = self.resyncs.get_mut(&volume)
            && resync.plan.source == *node
            && resync.operations.contains_key(&id)
        {
            resync.replies.push_back((id, sequence, body));
            resync.last_activity = self.now;
        }
    }

    pub fn handle_link_failure(&mut self, node: &Name, now: Duration) {
        self.now = self.now.max(now);
        let affected = (self.resyncs.iter())
            .filter(|(_, resync)| resync.plan.source == *node && !resync.operations.is_empty());
        for volume in affected.map(|(&volume, _)| volume).collect::<Vec<_>>() {
            self.close_session(volume, Some(NodeError::SourceFailed("the link failed".into())));
        }
    }

    pub(super) fn begin_resync(
        &mut self,
        volume: VolumeId,
        plan: ResyncPlan,
    ) -> Result<(), NodeError> {
        self.check_space()?;
        let replica = self.get_replica(volume)?;
        require(
            !replica.summary.is_quarantined && !self.resyncs.contains_key(&volume),
            "the replica must be neither quarantined nor in a resync",
        )?;
        require(
            plan.lost_blocks.values().flatten().all(|data| data.len() == BLOCK_BYTES),
            "each repair must be one block",
        )?;
        let (block_count, stream_start) = (replica.volume.get_block_count(), plan.stream_start);
        self.store.append_record(volume, ReplicaRecord::BeginResync { stream_start });
        self.set_admission(volume, Admission::None);
        let resync = Resync {
            plan,
            block_count,
            scope: None,
            next_region: 0,
            is_mostly_equal: false,
            operations: BTreeMap::new(),
            replies: VecDeque::new(),
            unavailable_blocks: Vec::new(),
            unrequested_blocks: BTreeSet::new(),
            requested_blocks: BTreeSet::new(),
            progress: ResyncProgress::default(),
            last_activity: self.now,
            next_report: self.now + PROGRESS_INTERVAL,
            is_copied: false,
        };
        self.resyncs.insert(volume, resync);
        // The source's bitmap must cover every write that the stream does not deliver.
        let id = self.add_operation(volume, Operation::Bitmap);
        self.send_to_source(volume, id, stream_start, PeerRequest::ReadBitmap);
        Ok(())
    }

    pub(super) fn finish_resync(
        &mut self,
        volume: VolumeId,
        lineage: Lineage,
        acked_sequence: u64,
    ) -> Result<(), NodeError> {
        let is_copied = self.resyncs.get(&volume).is_some_and(Resync::is_copied);
        require(is_copied && lineage.is_authentic(), "the copy and the lineage must be complete")?;
        let scope = self.resyncs.remove(&volume).and_then(|resync| resync.scope);
        let Scope { source_base, source_regions, .. } = scope.expect("the copy needed a scope");
        let record =
            ReplicaRecord::FinishResync { lineage, acked_sequence, source_base, source_regions };
        self.store.append_record(volume, record);
        self.statistics.finished_resync_count += 1;
        Ok(())
    }

    fn get_resync(&mut self, volume: VolumeId) -> &mut Resync {
        self.resyncs.get_mut(&volume).expect("the resync is running")
    }

    fn add_operation(&mut self, volume: VolumeId, operation: Operation) -> u64 {
        let (id, now) = (self.allocate_serial(), self.now);
        let resync = self.get_resync(volume);
        if resync.operations.is_empty() {
            resync.last_activity = now;
        }
        resync.operations.insert(id, operation);
        id
    }

    fn send_to_source(&mut self, volume: VolumeId, id: u64, min_sequence: u64, body: PeerRequest) {
        let ResyncPlan { source, source_session: session, .. } = &self.resyncs[&volume].plan;
        let request = Request::Peer { volume, session: *session, id, min_sequence, body };
        self.actions.push_back(NodeAction::Send { node: source.clone(), request });
    }

    pub(super) fn run_resyncs(&mut self) {
        let copying = self.resyncs.iter().filter(|(_, resync)| !resync.is_copied);
        let mut volumes: Vec<VolumeId> = copying.map(|(&volume, _)| volume).collect();
        volumes.retain(|&volume| {
            let result = self.use_replies(volume).and_then(|()| self.report_progress(volume));
            result.map_err(|error| self.close_session(volume, Some(error))).is_ok()
        });
        // Resyncs take turns at the pacer, starting with a different one each time.
        let rotation = self.next_serial as usize % volumes.len().max(1);
        volumes.rotate_left(rotation);
        while !volumes.is_empty() && self.store.has_background_capacity() {
            volumes.retain(|&volume| self.start_operation(volume));
        }
    }

    fn use_replies(&mut self, volume: VolumeId) -> Result<(), NodeError> {
        self.check_space()?;
        while self.store.has_capacity() {
            let stream_sequence = self.get_replica(volume)?.stream_sequence;
            let resync = self.get_resync(volume);
            let Some((id, _, reply)) =
                resync.replies.pop_front_if(|reply| reply.1 <= stream_sequence)
            else {
                break;
            };
            match (resync.operations.remove(&id), reply) {
                (Some(Operation::Bitmap), PeerReply::Bitmap { base, regions, baseline_micros }) => {
                    self.pacer
                        .feedback
                        .adopt_baseline(Duration::from_micros(baseline_micros.into()));
                    self.set_scope(volume, base, regions)?;
                }
                (Some(Operation::Comparison(comparison, permit)), PeerReply::Compared(regions)) => {
                    let mismatch_count = resync.queue_differences(&comparison, &regions);
                    self.pacer.charge_checksums(&regions);
                    self.pacer.return_permit(permit);
                    self.statistics.bitmap_audit_mismatch_count +=
                        mismatch_count.ok_or_else(report_malformed_reply)?;
                    if regions.is_empty()
                        && comparison.parts.iter().flatten().all(Checksums::is_all_zero)
                    {
                        self.start_hole_search(volume);
                    }
                }
                (Some(Operation::HoleSearch(search)), PeerReply::NextData(block)) => {
                    resync.skip_hole(&search, block)?;
                }
                (
                    Some(Operation::Pull(extents, permit)),
                    PeerReply::Pulled { blocks, corrupt_blocks },
                ) => {
                    let result = self.install_blocks(volume, &extents, &blocks, corrupt_blocks);
                    self.await_durability(DurableAction::ReturnPermit(permit));
                    result?;
                }
                (operation, reply) => {
                    resync.operations.extend(operation.map(|operation| (id, operation)));
                    return Err(match reply {
                        PeerReply::Refused(error) => NodeError::SourceFailed(error.to_string()),
                        _ => report_malformed_reply(),
                    });
                }
            }
        }
        Ok(())
    }

    fn set_scope(
        &mut self,
        volume: VolumeId,
        source_base: u64,
        source_regions: RegionSet,
    ) -> Result<(), NodeError> {
        let bitmap = &self.get_replica(volume)?.bitmap;
        let (base, mut regions) = (bitmap.get_base().max(source_base), bitmap.get_regions());
        regions.insert_all(&source_regions);
        let resync = self.get_resync(volume);
        let are_bitmaps_valid = resync.plan.common_sequence.is_some_and(|common| base <= common);
        let scope = Scope {
            source_base,
            source_regions,
            dirty_regions: are_bitmaps_valid.then_some(regions),
        };
        resync.scope = Some(scope);
        resync.progress.region_count =
            resync.count_compared_regions(0..resync.block_count.div_ceil(REGION_BLOCKS));
        Ok(())
    }

    fn install_blocks(
        &mut self,
        volume: VolumeId,
        extents: &[Extent],
        pulled: &Blocks,
        mut corrupt_blocks: Vec<u64>,
    ) -> Result<(), NodeError> {
        if !pulled.has_block_count(iterate_blocks(extents).count() as u64) {
            return Err(report_malformed_reply());
        }
        let hasher = &self.sessions[&volume].hasher;
        corrupt_blocks.extend(pulled.find_mismatches(hasher, iterate_blocks(extents)));
        let resync = self.resyncs.get_mut(&volume).expect("the resync is running");
        let mut installed = Vec::new();
        for (block, content) in iterate_blocks(extents).zip(pulled.iter()) {
            if !resync.requested_blocks.remove(&block) {
                continue;
            }
            if !corrupt_blocks.contains(&block) {
                installed.push((block, content));
            } else if let Some(Some(data)) = resync.plan.lost_blocks.get(&block) {
                installed.push((block, (hasher.compute_checksum(block, data), data)));
            } else if resync.plan.lost_blocks.contains_key(&block) {
                // The source's checksum still identifies a valid copy, should a replica return
                // with one. A zero checksum would make the placeholder itself valid.
                let checksum = if content.0 == Checksum::ZERO { Checksum::LOST } else { content.0 };
                installed.push((block, (checksum, &ZERO_BLOCK[..])));
            } else {
                resync.unavailable_blocks.push(block);
            }
        }
        if !installed.is_empty() {
            let is_unchanged =
                installed.len() == pulled.checksums.get_count() && corrupt_blocks.is_empty();
            let blocks: Blocks = if is_unchanged {
                pulled.clone()
            } else {
                installed.iter().map(|&(_, content)| content).collect()
            };
            resync.progress.copied_bytes += blocks.data.len() as u64;
            self.statistics.resync_copied_bytes += blocks.data.len() as u64;
            let extents = Extent::merge_blocks(installed.iter().map(|&(block, _)| block));
            self.store.append_record(volume, ReplicaRecord::Install { extents, blocks });
        }
        Ok(())
    }

    fn report_progress(&mut self, volume: VolumeId) -> Result<(), NodeError> {
        let now = self.now;
        let resync = self.get_resync(volume);
        if resync.operations.is_empty() {
            resync.is_copied = resync.unrequested_blocks.is_empty() && !resync.seek_region();
        } else if now >= resync.last_activity + SOURCE_TIMEOUT {
            return Err(NodeError::SourceFailed(format!("no progress for {SOURCE_TIMEOUT:?}")));
        }
        // Each attempt compares the checksums again, so one attempt collects many such blocks.
        let unavailable_count = resync.unavailable_blocks.len();
        if unavailable_count >= MAX_UNAVAILABLE_BLOCKS || resync.is_copied && unavailable_count > 0
        {
            return Err(NodeError::SourceCorrupt(std::mem::take(&mut resync.unavailable_blocks)));
        }
        if resync.is_copied {
            self.reply_to_owner(volume, OwnerReply::ResyncCopied);
            return Ok(());
        }
        if now >= resync.next_report {
            resync.next_report = now + PROGRESS_INTERVAL;
            let progress = resync.get_progress();
            self.reply_to_owner(volume, OwnerReply::ResyncProgress(progress));
        }
        self.schedule_advance(self.resyncs[&volume].next_report);
        Ok(())
    }

    /// Starts one comparison or pull, and returns whether it did.
    fn start_operation(&mut self, volume: VolumeId) -> bool {
        let batch_blocks = self.pacer.get_batch_blocks(self.now);
        let resync = self.get_resync(volume);
        let (comparison_count, block_count) =
            (resync.count_comparisons(), resync.unrequested_blocks.len());
        // Comparisons run ahead of pulls, so that neither waits for a round trip of the other.
        let can_compare = comparison_count < MAX_COMPARISON_COUNT
            && block_count < MAX_UNREQUESTED_BLOCKS
            && (comparison_count == 0 || block_count < batch_blocks as usize)
            && resync.seek_region();
        if !(can_compare || block_count > 0)
            || !self.can_start_background(volume, Direction::Incoming)
        {
            return false;
        }
        if can_compare {
            self.start_comparison(volume, batch_blocks);
            return true;
        }
        let resync = self.get_resync(volume);
        let blocks = std::iter::from_fn(|| resync.unrequested_blocks.pop_first());
        let extents = Extent::merge_blocks(blocks.take(batch_blocks as usize));
        resync.requested_blocks.extend(iterate_blocks(&extents));
        let cost = compute_cost(&extents, false);
        let permit = self.pacer.take_permit(Direction::Incoming, cost);
        let id = self.add_operation(volume, Operation::Pull(extents.clone(), permit));
        self.send_to_source(volume, id, 0, PeerRequest::Pull { extents });
        true
    }

    /// Reads the target's checksums. A damaged replica verifies its blocks against them too.
    fn start_comparison(&mut self, volume: VolumeId, batch_blocks: u64) {
        let replica = self.store.get_replica(volume).expect("a session implies a replica");
        let (is_damaged, sequence) = (replica.summary.is_damaged, replica.stream_sequence);
        let resync = self.get_resync(volume);
        // A region's checksums are as large as one block.
        let max_count = MAX_CHECKSUM_BLOCKS / REGION_BLOCKS;
        let region_count =
            if resync.is_mostly_equal { max_count } else { batch_blocks.min(max_count) };
        let extents = resync.take_regions(if is_damaged { 1 } else { region_count });

        let permit =
            self.pacer.take_permit(Direction::Incoming, compute_cost(&extents, !is_damaged));
        let part_count =
            if is_damaged { extents[0].block_count.div_ceil(MAX_MESSAGE_BLOCKS) } else { 1 };
        let parts = vec![None; part_count as usize];
        let comparison =
            Comparison { extents: extents.clone(), sequence, parts, written: Vec::new() };
        let id = self.add_operation(volume, Operation::Comparison(comparison, permit));
        for part_index in 0..part_count {
            let token = self.reads.register_comparison(volume, id, part_index as usize);
            if is_damaged {
                let start = extents[0].first_block + part_index * MAX_MESSAGE_BLOCKS;
                let part = Extent::from_range(
                    start..(start + MAX_MESSAGE_BLOCKS).min(extents[0].get_end()),
                );
                self.store.read_blocks(token, volume, &[part]);
            } else {
                self.store.read_checksums(token, volume, &extents);
            }
        }
    }

    pub(super) fn handle_own_checksums(
        &mut self,
        volume: VolumeId,
        id: u64,
        part_index: usize,
        result: ReadResult,
    ) {
        if let ReadResult::NextData(block) = result {
            return self.handle_own_hole(volume, id, block);
        }
        let operation =
            self.resyncs.get_mut(&volume).and_then(|resync| resync.operations.get_mut(&id));
        let Some(Operation::Comparison(comparison, _)) = operation else { return };
        comparison.parts[part_index] = Some(match result {
            ReadResult::Checksums(checksums) => checksums,
            ReadResult::NextData(_) => unreachable!("a comparison reads blocks or checksums"),
            ReadResult::Blocks { blocks, corrupt_blocks } => {
                let first_block =
                    comparison.extents[0].first_block + part_index as u64 * MAX_MESSAGE_BLOCKS;
                let entries = (first_block..).zip(blocks.checksums.iter());
                entries
                    .map(
                        |(block, entry)| {
                            if corrupt_blocks.contains(&block) { Checksum::LOST } else { entry }
                        },
                    )
                    .collect()
            }
        });
        if comparison.parts.contains(&None) {
            return;
        }
        if comparison.parts.len() > 1 {
            let joined = comparison.parts.iter().flatten().flat_map(Checksums::iter).collect();
            comparison.parts = vec![Some(joined)];
        }
        let (hasher, extents) = (&self.sessions[&volume].hasher, comparison.extents.clone());
        let checksums = comparison.parts[0].as_ref().expect("all parts were read");
        let regions = split_regions(&extents, checksums);
        let digests = regions.map(|(_, region)| compute_target_digest(hasher, &region)).collect();
        let min_sequence = comparison.sequence;
        self.send_to_source(volume, id, min_sequence, PeerRequest::Compare { extents, digests });
    }
}
