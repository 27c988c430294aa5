//! The target of a resync: it compares checksums with the source and pulls the differing blocks,
//! while the owner streams new writes to it.
//!
//! Three rules make the result exact, with memory that does not depend on the volume's size:
//! - The source reads at a position no earlier than the target's own read of the same region.
//! - A source's reply is used only when the stream has passed the position at which it was read.
//! - A block that the stream has written since the target's read is not copied.

mod comparisons;
mod cross_checks;
mod holes;
mod pulls;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use self::{comparisons::Comparison, cross_checks::CrossCheck, holes::HoleSearch};
use super::{
    DurableAction, Node, NodeAction,
    admission::Admission,
    pacer::{Direction, Pacer, Permit},
    require,
};
use crate::{
    bitmap::{REGION_BLOCKS, RegionSet},
    block::{BLOCK_BYTES, Extent},
    id::{Name, VolumeId},
    lineage::Lineage,
    message::{
        NodeError, OwnerReply, PeerReply, PeerRequest, Reply, Request, ResyncPlan, ResyncSource,
    },
    record::ResyncProgress,
    replica::ReplicaRecord,
    store::Store,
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
    /// Those of `plan.lost_blocks` that the stream has written. The source may have applied such a
    /// write before its copy became corrupt.
    rewritten_blocks: BTreeSet<u64>,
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
    CrossCheck(CrossCheck),
    Pull(Vec<Extent>, Permit),
    HoleSearch(HoleSearch),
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
        let rewritten = self.plan.lost_blocks.extract_if(extent.to_range(), |_, _| true);
        self.rewritten_blocks.extend(rewritten.map(|(block, _)| block));
        for operation in self.operations.values_mut() {
            if let Operation::Comparison(Comparison { extents, written, .. }, _)
            | Operation::CrossCheck(CrossCheck { extents, written, .. }) = operation
            {
                written.note_write(extents, extent);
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
        let is_comparison = |entry: &&Operation| {
            matches!(entry, Operation::Comparison(..) | Operation::CrossCheck(_))
        };
        self.operations.values().filter(is_comparison).count()
    }

    fn is_second_source(&self, node: &Name) -> bool {
        self.plan.second_source.as_ref().is_some_and(|source| source.node == *node)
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
            && (resync.plan.source.node == *node || resync.is_second_source(node))
            && resync.operations.contains_key(&id)
        {
            resync.replies.push_back((id, sequence, body));
            resync.last_activity = self.now;
        }
    }

    pub fn handle_link_failure(&mut self, node: &Name, now: Duration) {
        self.now = self.now.max(now);
        for resync in self.resyncs.values_mut().filter(|resync| resync.is_second_source(node)) {
            resync.abandon_cross_checks();
        }
        let affected = (self.resyncs.iter()).filter(|(_, resync)| {
            resync.plan.source.node == *node && !resync.operations.is_empty()
        });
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
            rewritten_blocks: BTreeSet::new(),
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
        self.send_to_peer(
            self.resyncs[&volume].plan.source.clone(),
            volume,
            id,
            min_sequence,
            body,
        );
    }

    fn send_to_peer(
        &mut self,
        ResyncSource { node, session }: ResyncSource,
        volume: VolumeId,
        id: u64,
        min_sequence: u64,
        body: PeerRequest,
    ) {
        let request = Request::Peer { volume, session, id, min_sequence, body };
        self.actions.push_back(NodeAction::Send { node, request });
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
                    self.pacer.charge_checksums(&regions);
                    self.pacer.return_permit(permit);
                    self.finish_comparison(volume, comparison, &regions)?;
                }
                (Some(Operation::CrossCheck(check)), PeerReply::Compared(regions)) => {
                    resync
                        .finish_cross_check(&check, &regions)
                        .ok_or_else(report_malformed_reply)?;
                    self.pacer.charge_checksums(&regions);
                }
                (Some(Operation::CrossCheck(_)), PeerReply::Refused(_)) => {
                    resync.abandon_cross_checks();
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

    fn report_progress(&mut self, volume: VolumeId) -> Result<(), NodeError> {
        let (now, is_urgent) = (self.now, self.sessions[&volume].is_resync_urgent);
        let resync = self.get_resync(volume);
        // A silent second source may be the reason why writes are waiting for this resync.
        if (is_urgent || now >= resync.last_activity + SOURCE_TIMEOUT)
            && resync.abandon_cross_checks()
        {
            resync.last_activity = now;
        }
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
        } else {
            self.start_pull(volume, batch_blocks);
        }
        true
    }
}
