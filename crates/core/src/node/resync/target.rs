//! The target of one resync. It pulls the blocks that differ from its sources, while the owner
//! streams new writes to it.
//!
//! Three rules make the result exact:
//! - A source reads at a position no earlier than the stream's start.
//! - A source's reply is used only when the stream has passed the position at which it was read.
//! - A block that the stream has written is never copied, except for a clone's header.
//!
//! The resync ends only after a comparison of the digest trees. So the bitmaps decide only how
//! fast it is, and an attempt after a failure finds what the previous one left.

mod clone_header;
mod comparisons;
mod pulls;
mod scan;
mod scope;
mod sources;

use std::time::Duration;

use bytes::Bytes;

pub use self::{clone_header::invalidate_streamed_headers, scan::ScanProgress};
use self::{
    comparisons::Comparisons,
    pulls::Pulls,
    scan::Scan,
    scope::Scope,
    sources::{SourceReply, Sources, report_malformed_reply},
};
use crate::{
    block::{BLOCK_BYTES, Extent},
    counter::Sequence,
    id::Name,
    lineage::Lineage,
    message::{NodeError, OwnerReply, PeerReply, Priority, ResyncPlan},
    node::{
        Context, OwnerAddress, require,
        scheduler::{Direction, Scheduler},
    },
    record::ResyncProgress,
    replica::ReplicaRecord,
    store::{ReadResult, ReadToken, Store},
};

/// A resync that has made no progress reports after this, so that its owner keeps waiting.
const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(5);

/// The priority, the current replicas, and the missed writes. The lowest goes first.
pub type Rank = (Priority, usize, u64);

#[derive(Clone, PartialEq, Hash)]
enum Phase {
    /// `inexact_nodes` are the sources that have answered without their changed blocks.
    ReadingBitmap {
        inexact_nodes: Vec<Name>,
    },
    /// It pulls the blocks that are known to differ without a comparison.
    Copying,
    Comparing,
    /// It looks for digests that prove its own copies of the blocks that no source could supply.
    Proving,
    /// Only the stream remains.
    Copied,
}

#[derive(Clone, Hash)]
pub struct Resync {
    owner: OwnerAddress,
    phase: Phase,
    scope: Scope,
    sources: Sources,
    scan: Scan,
    comparisons: Comparisons,
    pulls: Pulls,
    current_replica_count: usize,
    /// `u64::MAX` if it is unknown.
    missed_write_count: u64,
    has_started: bool,
    is_waiting_for_store: bool,
    last_report: (Duration, ResyncProgress),
}

impl Resync {
    pub fn begin(
        context: &mut Context<impl Store>,
        owner: OwnerAddress,
        plan: ResyncPlan,
        scan_progress: ScanProgress,
    ) -> Result<Self, NodeError> {
        context.check_space()?;
        let replica = context.get_replica(owner.volume)?;
        require(!replica.summary.is_quarantined, "the replica must not be quarantined")?;
        require(!plan.sources.is_empty(), "the plan must name a source")?;
        let missed_write_count =
            plan.common_sequence.map(|sequence| plan.stream_start.count_writes_since(sequence));
        let record = ReplicaRecord::BeginResync {
            stream_start: plan.stream_start,
            generation: Some(plan.generation),
        };
        context.store.append_record(owner.volume, record);
        let (replica, now) = (context.get_replica(owner.volume)?, context.get_time());
        let mut resync = Self {
            owner,
            phase: Phase::ReadingBitmap { inexact_nodes: Vec::new() },
            scope: Scope::new(
                context.name.clone(),
                replica,
                context.store.has_exact_digests(owner.volume),
                &plan,
            ),
            sources: Sources::new(owner.volume, &plan),
            scan: Scan::new(replica, scan_progress),
            comparisons: Comparisons::new(replica.volume),
            pulls: Pulls::new(owner, replica, plan.is_source_space_low),
            current_replica_count: plan.current_replica_count,
            missed_write_count: missed_write_count.unwrap_or(u64::MAX),
            has_started: false,
            is_waiting_for_store: false,
            last_report: (now, ResyncProgress::default()),
        };
        resync.sources.send_request(context, resync.scope.build_bitmap_request(), &[]);
        if missed_write_count > Some(0) {
            context.scheduler.expect_foreground_load(now);
        }
        Ok(resync)
    }

    pub fn is_copied(&self) -> bool {
        self.phase == Phase::Copied
    }

    /// Returns whether the scheduler has given it a permit yet.
    pub fn has_started(&self) -> bool {
        self.has_started
    }

    /// Returns whether `advance` must be called again when the store has made progress.
    pub fn is_waiting_for_store(&self) -> bool {
        self.is_waiting_for_store
    }

    pub fn get_rank(&self) -> Rank {
        (self.sources.get_priority(), self.current_replica_count, self.missed_write_count)
    }

    pub fn count_pulls(&self) -> usize {
        self.pulls.count_running()
    }

    pub fn get_progress(&self) -> ResyncProgress {
        self.pulls.get_progress()
    }

    pub fn set_priority(&mut self, priority: Priority) {
        self.sources.set_priority(priority);
    }

    pub fn append_write(
        &mut self,
        context: &mut Context<impl Store>,
        extent: Extent,
        record: ReplicaRecord,
    ) {
        // The header is pulled later, and a source that lags would supply an older one.
        if let (Some(header), ReplicaRecord::Write { write, .. }) =
            (&self.pulls.clone_header, &record)
            && extent.to_range().contains(&header.block)
        {
            self.sources.min_sequence = write.sequence;
        }
        self.pulls.append_write(context, extent, record);
    }

    pub fn install_repairs(
        &mut self,
        context: &mut Context<impl Store>,
        repairs: Vec<(u64, Bytes)>,
    ) -> Result<(), NodeError> {
        self.pulls.install_repairs(context, repairs)
    }

    pub fn save_scan_progress(&self) -> ScanProgress {
        self.scan.save_progress(self.pulls.get_invalidated_blocks())
    }

    pub fn return_permits(self, scheduler: &mut Scheduler) {
        let permits = self.pulls.into_permits().chain(self.comparisons.into_permits());
        permits.chain(self.scan.into_permits()).for_each(|permit| scheduler.return_permit(permit));
    }

    pub fn handle_peer_reply(
        &mut self,
        context: &mut Context<impl Store>,
        node: &Name,
        id: u64,
        sequence: Sequence,
        body: PeerReply,
    ) {
        self.sources.handle_reply(context, SourceReply { node: node.clone(), id, sequence, body });
    }

    pub fn handle_link_failure(&mut self, context: &mut Context<impl Store>, node: &Name) {
        self.sources.handle_link_failure(context, node);
    }

    pub fn has_token(&self, token: ReadToken) -> bool {
        self.scan.has_token(token)
            || self.comparisons.has_token(token)
            || self.pulls.clone_header.as_ref().is_some_and(|it| it.read_token == Some(token))
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context<impl Store>,
        token: ReadToken,
        result: ReadResult,
    ) {
        if let Some(header) = &mut self.pulls.clone_header
            && header.read_token == Some(token)
        {
            header.restore_header(context, result);
        } else if self.scan.has_token(token) {
            self.scan.finish_read(context, token, result, &mut self.pulls);
        } else {
            self.comparisons.finish_read(context, token, result, &mut self.sources);
        }
    }

    /// Gives the replica the stream's position.
    pub fn adopt_position(
        self,
        context: &mut Context<impl Store>,
        lineage: Lineage,
        acked_sequence: Sequence,
    ) {
        assert!(self.is_copied(), "the copy of volume={:?} is incomplete", self.owner.volume);
        assert!(self.comparisons.is_finished(), "a running comparison would leak its permit");
        let summary = self.scope.into_summary(self.pulls.into_streamed_blocks(), &lineage);
        let record = ReplicaRecord::FinishResync {
            lineage,
            acked_sequence,
            source_base: summary.base,
            source_regions: summary.regions,
            covers_stream: true,
            source_peer_dirty_sets: summary.peer_dirty_sets,
        };
        context.store.append_record(self.owner.volume, record);
        context.statistics.finished_resync_count += 1;
    }

    /// Does the work that needs no permit of the scheduler. An error ends the resync.
    pub fn advance(
        &mut self,
        context: &mut Context<impl Store>,
        should_report: bool,
    ) -> Result<(), NodeError> {
        if self.is_copied() {
            return Ok(());
        }
        context.check_space()?;
        self.sources.check_progress(context)?;
        let stream_sequence = context.get_replica(self.owner.volume)?.stream_sequence;
        self.pulls.install_pending_repairs(context)?;
        while context.store.has_background_capacity()
            && !self.pulls.has_pending_repairs()
            && let Some(reply) = self.sources.peek_reply(stream_sequence)
            && self.pulls.poll_space(context, reply)?
        {
            let reply = self.sources.pop_reply();
            self.use_reply(context, reply)?;
        }
        self.is_waiting_for_store =
            self.pulls.has_pending_repairs() || self.sources.peek_reply(Sequence::MAX).is_some();
        self.advance_phase(context)?;
        if should_report && !self.is_copied() {
            self.pulls.check_memory()?;
            let (now, progress) = (context.get_time(), self.get_progress());
            if progress != self.last_report.1 || now >= self.last_report.0 + MAX_REPORT_INTERVAL {
                self.last_report = (now, progress);
                context.reply_to_owner(self.owner, OwnerReply::ResyncProgress(progress));
            }
        }
        Ok(())
    }

    fn use_reply(
        &mut self,
        context: &mut Context<impl Store>,
        reply: SourceReply,
    ) -> Result<(), NodeError> {
        let Self { phase, scope, sources, comparisons, pulls, .. } = self;
        let Phase::ReadingBitmap { inexact_nodes } = phase else {
            return match reply.body {
                PeerReply::Pulled { .. } => pulls.finish_pull(context, reply, scope, sources),
                _ => comparisons.finish_comparison(context, reply, scope, pulls, sources),
            };
        };
        let PeerReply::Bitmap { changes, summary, used_bytes } = reply.body else {
            return Err(report_malformed_reply());
        };
        inexact_nodes.push(reply.node);
        if changes.blocks.is_none() && sources.has_source_except(inexact_nodes) {
            sources.send_request(context, scope.build_bitmap_request(), inexact_nodes);
        } else {
            scope.set_source_bitmap(changes, *summary);
            if let Some(blocks) = scope.list_missed_blocks() {
                pulls.queue_missed_blocks(&blocks);
                pulls.set_estimate(blocks.get_count());
            } else {
                // What a blank replica holds is from an earlier attempt.
                let is_blank =
                    context.get_replica(self.owner.volume)?.summary.lineage.get_last().is_none();
                let copied_bytes =
                    if is_blank { context.store.get_used_bytes(self.owner.volume) } else { 0 };
                let block_count = used_bytes.saturating_sub(copied_bytes) / BLOCK_BYTES as u64;
                pulls.set_estimate(block_count.min(scope.count_dirty_blocks().unwrap_or(u64::MAX)));
            }
            pulls.queue_blocks(scope.get_blocks_to_mark());
            *phase = Phase::Copying;
        }
        Ok(())
    }

    fn advance_phase(&mut self, context: &mut Context<impl Store>) -> Result<(), NodeError> {
        let next_phase = match self.phase {
            Phase::Copying if self.scan.is_finished() => Phase::Comparing,
            Phase::Comparing if self.comparisons.is_finished() => Phase::Proving,
            // The stream can overwrite the unproven blocks of a running comparison.
            Phase::Proving
                if self.pulls.find_unproven_region(0).is_none()
                    && self.comparisons.is_finished() =>
            {
                Phase::Copied
            }
            _ => return Ok(()),
        };
        if self.pulls.is_finished() {
            let is_header_due = next_phase == Phase::Proving && self.pulls.clone_header.is_some();
            // The end of the resync would otherwise write those blocks again, to the log.
            if (next_phase == Phase::Copied || is_header_due)
                && !context.store.poll_install_durability(self.owner.volume)
            {
                self.is_waiting_for_store = true;
                return Ok(());
            }
            if is_header_due {
                self.pulls.check_space()?;
                self.pulls.release_clone_header();
                return self.advance_phase(context);
            }
            self.phase = next_phase;
            if self.phase == Phase::Proving {
                // An incomplete copy cannot have a source's digest, so it must settle no region.
                self.pulls.check_space()?;
                return self.advance_phase(context);
            }
            if self.is_copied() {
                context.reply_to_owner(self.owner, OwnerReply::ResyncCopied);
            }
        }
        Ok(())
    }

    fn can_search(&self) -> bool {
        match self.phase {
            Phase::Copying => self.scan.can_start(),
            Phase::Comparing => self.comparisons.can_start(),
            Phase::Proving => self.comparisons.can_start_proof(&self.pulls),
            Phase::ReadingBitmap { .. } | Phase::Copied => false,
        }
    }

    pub fn has_operation(&self) -> bool {
        (self.can_search() || self.pulls.has_unrequested_blocks())
            && !self.pulls.is_waiting_for_owner()
    }

    /// Starts one pull, comparison or read of the scan, and returns whether the scheduler permitted
    /// that. Requires `has_operation`.
    pub fn start_operation(&mut self, context: &mut Context<impl Store>) -> bool {
        let (now, priority) = (context.get_time(), self.sources.get_priority());
        if !context.scheduler.can_start(Direction::Incoming, priority, now) {
            return false;
        }
        self.has_started = true;
        let batch_blocks = context.scheduler.get_batch_blocks(now);
        // The search runs ahead of the pulls, so that neither waits for a round trip of the other.
        let should_search =
            self.can_search() && self.pulls.count_unrequested_blocks() < 16 * batch_blocks;
        match self.phase {
            Phase::Copying if should_search => self.scan.start_read(context),
            Phase::Comparing if should_search => {
                self.comparisons.start_comparison(context, batch_blocks)
            }
            Phase::Proving => self.comparisons.start_proof(context, &self.pulls),
            _ => self.pulls.start_pull(context, batch_blocks, &mut self.sources),
        }
        true
    }
}
