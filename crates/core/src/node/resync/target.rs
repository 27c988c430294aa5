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
use crate::{
    bitmap::{REGION_BLOCKS, RegionSet},
    block::{BLOCK_BYTES, BlockHasher, Extent},
    id::Name,
    lineage::Lineage,
    message::{
        NodeError, OwnerReply, PeerReply, PeerRequest, Priority, Request, ResyncPlan, ResyncSource,
    },
    node::{
        Context, DurableAction, OwnerAddress, require,
        scheduler::{Direction, Permit, Scheduler},
    },
    record::ResyncProgress,
    replica::ReplicaRecord,
    store::{ReadResult, ReadToken, Store},
};

const SOURCE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_UNAVAILABLE_BLOCKS: usize = 512;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
/// No comparison starts while this many differing blocks wait to be pulled.
const MAX_UNREQUESTED_BLOCKS: usize = 1024;
const MAX_COMPARISON_COUNT: usize = 8;

#[derive(Clone, Hash)]
pub struct Resync {
    owner: OwnerAddress,
    hasher: BlockHasher,
    plan: ResyncPlan,
    /// The volume's size at the start. Only the stream writes beyond it.
    block_count: u64,
    scope: Option<Scope>,
    next_region: u64,
    /// The last comparison's reply was small, so the next one may cover more regions.
    is_mostly_equal: bool,
    /// By request id.
    operations: BTreeMap<u64, Operation>,
    /// The target's own reads, each with its operation's id and its index within that operation.
    reads: BTreeMap<ReadToken, (u64, usize)>,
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
    /// An install was refused for lack of space. The attempt fails, but first copies the source's
    /// zero blocks: they may free the space for the next attempt.
    lacks_space: bool,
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

    pub fn set_priority(&mut self, priority: Priority) {
        self.plan.priority = priority;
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

    pub fn return_permits(self, scheduler: &mut Scheduler) {
        for operation in self.operations.into_values() {
            if let Operation::Comparison(_, permit) | Operation::Pull(_, permit) = operation {
                scheduler.return_permit(permit);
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

    pub fn queue_reply(
        &mut self,
        node: &Name,
        id: u64,
        sequence: u64,
        body: PeerReply,
        now: Duration,
    ) {
        if (self.plan.source.node == *node || self.is_second_source(node))
            && self.operations.contains_key(&id)
        {
            if body != PeerReply::Deferred {
                self.replies.push_back((id, sequence, body));
            }
            self.last_activity = now;
        }
    }

    /// Returns whether the resync can continue.
    pub fn handle_link_failure(&mut self, node: &Name) -> bool {
        if self.is_second_source(node) {
            self.abandon_cross_checks();
        }
        self.plan.source.node != *node || self.operations.is_empty()
    }

    pub fn has_token(&self, token: ReadToken) -> bool {
        self.reads.contains_key(&token)
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context<impl Store>,
        token: ReadToken,
        result: ReadResult,
    ) {
        let (id, part_index) = self.reads.remove(&token).expect("the read is of this resync");
        match result {
            ReadResult::NextData(block) => self.handle_own_hole(context, id, block),
            result => self.handle_own_checksums(context, id, part_index, result),
        }
    }

    fn register_read(
        &mut self,
        context: &mut Context<impl Store>,
        id: u64,
        part_index: usize,
    ) -> ReadToken {
        let token = context.allocate_read_token();
        self.reads.insert(token, (id, part_index));
        token
    }

    pub fn begin(
        context: &mut Context<impl Store>,
        owner: OwnerAddress,
        plan: ResyncPlan,
    ) -> Result<Self, NodeError> {
        context.check_space()?;
        let replica = context.get_replica(owner.volume)?;
        require(!replica.summary.is_quarantined, "the replica must not be quarantined")?;
        require(
            plan.lost_blocks.values().flatten().all(|data| data.len() == BLOCK_BYTES),
            "each repair must be one block",
        )?;
        let hasher = BlockHasher::new(replica.volume.checksum_key);
        let (block_count, stream_start) = (replica.volume.get_block_count(), plan.stream_start);
        context.store.append_record(owner.volume, ReplicaRecord::BeginResync { stream_start });
        let mut target = Self {
            owner,
            hasher,
            reads: BTreeMap::new(),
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
            last_activity: context.get_time(),
            next_report: context.get_time() + PROGRESS_INTERVAL,
            is_copied: false,
            lacks_space: false,
        };

        // The source's bitmap must cover every write that the stream does not deliver.
        let id = target.add_operation(context, Operation::Bitmap);
        target.send_to_source(context, id, stream_start, PeerRequest::ReadBitmap);
        Ok(target)
    }

    /// Gives the replica the stream's position. Requires `is_copied`.
    pub fn adopt_position(
        self,
        context: &mut Context<impl Store>,
        lineage: Lineage,
        acked_sequence: u64,
    ) {
        let Scope { source_base, source_regions, .. } =
            self.scope.expect("the copy needed a scope");
        let record =
            ReplicaRecord::FinishResync { lineage, acked_sequence, source_base, source_regions };
        context.store.append_record(self.owner.volume, record);
        context.statistics.finished_resync_count += 1;
    }

    fn add_operation(&mut self, context: &mut Context<impl Store>, operation: Operation) -> u64 {
        let (id, now) = (context.allocate_serial(), context.get_time());
        if self.operations.is_empty() {
            self.last_activity = now;
        }
        self.operations.insert(id, operation);
        id
    }

    fn send_to_source(
        &mut self,
        context: &mut Context<impl Store>,
        id: u64,
        min_sequence: u64,
        body: PeerRequest,
    ) {
        self.send_to_peer(context, self.plan.source.clone(), id, min_sequence, body);
    }

    fn send_to_peer(
        &mut self,
        context: &mut Context<impl Store>,
        ResyncSource { node, session }: ResyncSource,
        id: u64,
        min_sequence: u64,
        body: PeerRequest,
    ) {
        let request = Request::Peer {
            volume: self.owner.volume,
            session,
            id,
            min_sequence,
            priority: self.plan.priority,
            body,
        };
        context.send_request(node, request);
    }

    pub fn use_replies(&mut self, context: &mut Context<impl Store>) -> Result<(), NodeError> {
        context.check_space()?;
        while context.store.has_capacity() {
            let stream_sequence = context.get_replica(self.owner.volume)?.stream_sequence;
            if self.replies.front().is_none_or(|reply| reply.1 > stream_sequence)
                || !self.poll_pull_space(context)?
            {
                break;
            }
            let (id, _, reply) = self.replies.pop_front().expect("there is a first reply");
            match (self.operations.remove(&id), reply) {
                (Some(Operation::Bitmap), PeerReply::Bitmap { base, regions, baseline_micros }) => {
                    context.scheduler.adopt_baseline(Duration::from_micros(baseline_micros.into()));
                    self.set_scope(context, base, regions)?;
                }
                (Some(Operation::Comparison(comparison, permit)), PeerReply::Compared(regions)) => {
                    context.scheduler.charge_checksums(&regions);
                    context.scheduler.return_permit(permit);
                    self.finish_comparison(context, comparison, &regions)?;
                }
                (Some(Operation::CrossCheck(check)), PeerReply::Compared(regions)) => {
                    self.finish_cross_check(&check, &regions).ok_or_else(report_malformed_reply)?;
                    context.scheduler.charge_checksums(&regions);
                }
                (Some(Operation::CrossCheck(_)), PeerReply::Refused(_)) => {
                    self.abandon_cross_checks();
                }
                (Some(Operation::HoleSearch(search)), PeerReply::NextData(block)) => {
                    self.skip_hole(&search, block)?;
                }
                (
                    Some(Operation::Pull(extents, permit)),
                    PeerReply::Pulled { blocks, corrupt_blocks },
                ) => {
                    let result = self.install_blocks(context, &extents, &blocks, corrupt_blocks);
                    context.await_durability(DurableAction::ReturnPermit(permit));
                    result?;
                }
                (operation, reply) => {
                    self.operations.extend(operation.map(|operation| (id, operation)));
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
        context: &mut Context<impl Store>,
        source_base: u64,
        source_regions: RegionSet,
    ) -> Result<(), NodeError> {
        let bitmap = &context.get_replica(self.owner.volume)?.bitmap;
        let (base, mut regions) = (bitmap.get_base().max(source_base), bitmap.get_regions());
        regions.insert_all(&source_regions);
        let are_bitmaps_valid = self.plan.common_sequence.is_some_and(|common| base <= common);
        let scope = Scope {
            source_base,
            source_regions,
            dirty_regions: are_bitmaps_valid.then_some(regions),
        };
        self.scope = Some(scope);
        self.progress.region_count =
            self.count_compared_regions(0..self.block_count.div_ceil(REGION_BLOCKS));
        Ok(())
    }

    pub fn report_progress(&mut self, context: &mut Context<impl Store>) -> Result<(), NodeError> {
        let (now, is_urgent) = (context.get_time(), self.plan.priority == Priority::Urgent);
        // A silent second source may be the reason why writes are waiting for this resync.
        if (is_urgent || now >= self.last_activity + SOURCE_TIMEOUT) && self.abandon_cross_checks()
        {
            self.last_activity = now;
        }
        if self.operations.is_empty() {
            self.is_copied = self.unrequested_blocks.is_empty() && !self.seek_region();
        } else if now >= self.last_activity + SOURCE_TIMEOUT {
            return Err(NodeError::SourceFailed(format!("no progress for {SOURCE_TIMEOUT:?}")));
        }
        // Each attempt compares the checksums again, so one attempt collects many such blocks.
        let unavailable_count = self.unavailable_blocks.len();
        if unavailable_count >= MAX_UNAVAILABLE_BLOCKS || self.is_copied && unavailable_count > 0 {
            return Err(NodeError::SourceCorrupt(std::mem::take(&mut self.unavailable_blocks)));
        }
        if self.is_copied && self.lacks_space {
            return Err(NodeError::DiskFull);
        }
        if self.is_copied {
            context.reply_to_owner(self.owner, OwnerReply::ResyncCopied);
            return Ok(());
        }
        if now >= self.next_report {
            self.next_report = now + PROGRESS_INTERVAL;
            let progress = self.get_progress();
            context.reply_to_owner(self.owner, OwnerReply::ResyncProgress(progress));
        }
        context.schedule_advance(self.next_report);
        Ok(())
    }

    /// Starts one comparison or pull, and returns whether it did.
    pub fn start_operation(&mut self, context: &mut Context<impl Store>) -> bool {
        let batch_blocks = context.scheduler.get_batch_blocks(context.get_time());
        let (comparison_count, block_count) =
            (self.count_comparisons(), self.unrequested_blocks.len());
        // Comparisons run ahead of pulls, so that neither waits for a round trip of the other.
        let can_compare = comparison_count < MAX_COMPARISON_COUNT
            && block_count < MAX_UNREQUESTED_BLOCKS
            && (comparison_count == 0 || block_count < batch_blocks as usize)
            && self.seek_region();
        if !(can_compare || block_count > 0)
            || !context.scheduler.can_start(
                Direction::Incoming,
                self.plan.priority,
                context.get_time(),
            )
        {
            return false;
        }
        if can_compare {
            self.start_comparison(context, batch_blocks);
        } else {
            self.start_pull(context, batch_blocks);
        }
        true
    }
}

fn report_malformed_reply() -> NodeError {
    NodeError::SourceFailed("its reply is malformed".into())
}
