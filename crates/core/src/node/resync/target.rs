//! The target of one resync. It pulls the blocks that differ from its sources, while the owner
//! streams new writes to it.
//!
//! Three rules make the result exact:
//! - A source reads at a position no earlier than the stream's start.
//! - A source's reply is used only when the stream has passed the position at which it was read.
//! - A block that the stream has written is never copied.
//!
//! The resync ends only after a comparison of the digest trees. So the bitmaps decide only how
//! fast it is, and an attempt after a failure finds what the previous one left.

mod comparisons;
mod pulls;
mod scan;
mod scope;
mod sources;

use std::time::Duration;

use bytes::Bytes;

use self::{
    comparisons::Comparisons,
    pulls::Pulls,
    scan::Scan,
    scope::Scope,
    sources::{SourceReply, Sources, report_malformed_reply},
};
use crate::{
    bitmap::REGION_BLOCKS,
    block::Extent,
    id::Name,
    lineage::Lineage,
    message::{Changes, NodeError, OwnerReply, PeerReply, PeerRequest, Priority, ResyncPlan},
    node::{
        Context, OwnerAddress, require,
        scheduler::{Direction, Scheduler},
    },
    record::ResyncProgress,
    replica::ReplicaRecord,
    store::{ReadResult, ReadToken, Store},
};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, PartialEq, Hash)]
enum Phase {
    /// `inexact_nodes` are the sources that have answered without their changed blocks.
    ReadingBitmap {
        inexact_nodes: Vec<Name>,
    },
    /// It pulls the blocks that are known to differ without a comparison.
    Copying,
    Comparing,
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
    next_report: Duration,
}

impl Resync {
    pub fn begin(
        context: &mut Context<impl Store>,
        owner: OwnerAddress,
        plan: ResyncPlan,
    ) -> Result<Self, NodeError> {
        context.check_space()?;
        let replica = context.get_replica(owner.volume)?;
        require(!replica.summary.is_quarantined, "the replica must not be quarantined")?;
        require(!plan.sources.is_empty(), "the plan must name a source")?;
        let mut resync = Self {
            owner,
            phase: Phase::ReadingBitmap { inexact_nodes: Vec::new() },
            scope: Scope::new(replica, &plan),
            sources: Sources::new(owner.volume, &plan),
            scan: Scan::new(replica),
            comparisons: Comparisons::new(replica.volume),
            pulls: Pulls::new(owner, replica.volume),
            next_report: context.get_time() + PROGRESS_INTERVAL,
        };
        let record = ReplicaRecord::BeginResync { stream_start: plan.stream_start };
        context.store.append_record(owner.volume, record);
        resync.sources.send_request(context, PeerRequest::ReadBitmap, &[]);
        Ok(resync)
    }

    pub fn is_copied(&self) -> bool {
        self.phase == Phase::Copied
    }

    pub fn count_remaining_regions(&self) -> u64 {
        self.pulls.count_remaining_blocks().div_ceil(REGION_BLOCKS)
            + self.comparisons.count_differing_regions()
    }

    fn get_progress(&self) -> ResyncProgress {
        let finished_region_count = self.pulls.count_finished_blocks() / REGION_BLOCKS;
        ResyncProgress {
            region_count: finished_region_count + self.count_remaining_regions(),
            finished_region_count,
            copied_bytes: self.pulls.get_copied_bytes(),
        }
    }

    pub fn set_priority(&mut self, priority: Priority) {
        self.sources.set_priority(priority);
    }

    pub fn note_write(&mut self, extent: Extent) {
        self.pulls.note_write(extent);
    }

    pub fn install_repairs(
        &mut self,
        context: &mut Context<impl Store>,
        repairs: Vec<(u64, Bytes)>,
    ) -> Result<(), NodeError> {
        self.pulls.install_repairs(context, repairs)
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
        sequence: u64,
        body: PeerReply,
    ) {
        self.sources.handle_reply(context, SourceReply { node: node.clone(), id, sequence, body });
    }

    pub fn handle_link_failure(&mut self, context: &mut Context<impl Store>, node: &Name) {
        self.sources.handle_link_failure(context, node);
    }

    pub fn has_token(&self, token: ReadToken) -> bool {
        self.scan.has_token(token) || self.comparisons.has_token(token)
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context<impl Store>,
        token: ReadToken,
        result: ReadResult,
    ) {
        if self.scan.has_token(token) {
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
        acked_sequence: u64,
    ) {
        assert!(self.is_copied(), "the copy of volume={:?} is incomplete", self.owner.volume);
        let Changes { base: source_base, regions: source_regions, .. } =
            self.scope.into_source_changes();
        let record =
            ReplicaRecord::FinishResync { lineage, acked_sequence, source_base, source_regions };
        context.store.append_record(self.owner.volume, record);
        context.statistics.finished_resync_count += 1;
    }

    /// Does the work that needs no permit of the scheduler. An error ends the resync.
    pub fn advance(&mut self, context: &mut Context<impl Store>) -> Result<(), NodeError> {
        context.check_space()?;
        self.sources.check_progress(context)?;
        let stream_sequence = context.get_replica(self.owner.volume)?.stream_sequence;
        while context.store.has_background_capacity()
            && let Some(reply) = self.sources.peek_reply(stream_sequence)
            && self.pulls.poll_space(context, reply)?
        {
            let reply = self.sources.pop_reply();
            self.use_reply(context, reply)?;
        }
        self.advance_phase(context)?;
        if !self.is_copied() && context.get_time() >= self.next_report {
            self.pulls.check_memory()?;
            self.next_report = context.get_time() + PROGRESS_INTERVAL;
            context.reply_to_owner(self.owner, OwnerReply::ResyncProgress(self.get_progress()));
        }
        context.schedule_advance(self.next_report);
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
                _ => comparisons.finish_comparison(context, reply, scope, pulls),
            };
        };
        let PeerReply::Bitmap { changes, baseline_micros } = reply.body else {
            return Err(report_malformed_reply());
        };
        context.scheduler.adopt_baseline(Duration::from_micros(baseline_micros.into()));
        inexact_nodes.push(reply.node);
        if changes.blocks.is_none() && sources.has_source_except(inexact_nodes) {
            sources.send_request(context, PeerRequest::ReadBitmap, inexact_nodes);
        } else {
            scope.set_source_changes(changes);
            if let Some(blocks) = scope.list_missed_blocks() {
                pulls.queue_missed_blocks(&blocks);
            }
            *phase = Phase::Copying;
        }
        Ok(())
    }

    fn advance_phase(&mut self, context: &mut Context<impl Store>) -> Result<(), NodeError> {
        let next_phase = match self.phase {
            Phase::Copying if self.scan.is_finished() => Phase::Comparing,
            Phase::Comparing if self.comparisons.is_finished() => Phase::Copied,
            _ => return Ok(()),
        };
        if self.pulls.is_finished() {
            self.phase = next_phase;
            if self.is_copied() {
                self.pulls.check_space()?;
                context.reply_to_owner(self.owner, OwnerReply::ResyncCopied);
            }
        }
        Ok(())
    }

    /// Starts one pull, comparison or read of the scan, and returns whether it did.
    pub fn start_operation(&mut self, context: &mut Context<impl Store>) -> bool {
        let (now, priority) = (context.get_time(), self.sources.get_priority());
        let batch_blocks = context.scheduler.get_batch_blocks(now);
        let queued_count = self.pulls.count_unrequested_blocks();
        // The search runs ahead of the pulls, so that neither waits for a round trip of the other.
        let should_search = queued_count < 4 * batch_blocks
            && match self.phase {
                Phase::Copying => self.scan.can_start(),
                Phase::Comparing => self.comparisons.can_start(),
                Phase::ReadingBitmap { .. } | Phase::Copied => false,
            };
        if !(should_search || queued_count > 0)
            || self.pulls.is_waiting_for_owner()
            || !context.scheduler.can_start(Direction::Incoming, priority, now)
        {
            return false;
        }
        match self.phase {
            Phase::Copying if should_search => self.scan.start_read(context),
            Phase::Comparing if should_search => {
                self.comparisons.start_comparison(context, batch_blocks)
            }
            _ => self.pulls.start_pull(context, batch_blocks, &mut self.sources),
        }
        true
    }
}
