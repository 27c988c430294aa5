//! Pulls: the target requests blocks in ascending batches, verifies them, and installs them.
//!
//! Invariant: the target's data is replaced only by a block that matches its checksum. For a block
//! that no source can read, only the target's checksum changes, and the owner is told.
//! A block whose valid copies disagree is never installed.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use super::{
    clone_header::CloneHeader,
    scope::Scope,
    sources::{SourceReply, Sources, report_malformed_reply},
};
use crate::{
    bitmap::{BlockSet, REGION_BLOCKS},
    block::{
        BLOCK_BYTES, BlockHasher, Blocks, Checksum, Extent, MAX_MESSAGE_BLOCKS, iterate_blocks,
    },
    digest::GROUP_BLOCKS,
    id::Name,
    message::{NodeError, OwnerReply, PeerReply, PeerRequest},
    node::{
        Context, OwnerAddress, require,
        scheduler::{Direction, Permit, compute_cost},
        space::poll_install_space,
    },
    record::ResyncProgress,
    replica::{Replica, ReplicaRecord},
    store::{Store, space::ReservationPurpose},
};

/// No pull starts while this many reports of corrupt blocks are unanswered.
const MAX_REPORT_COUNT: usize = 16;
/// A run that fills a message may lack a few blocks, which the stream has written.
const MIN_RUN_BLOCKS: u64 = MAX_MESSAGE_BLOCKS * 7 / 8;
const MIN_COMPARED_RUN_BLOCKS: u64 = 1024;
/// About 16 million scattered writes. The attempt then ends, and the next one resumes its work.
const MAX_STREAMED_SET_BYTES: usize = 32 << 20;

/// The blocks that a source could not read, each with its checksum if some source knew that.
type CorruptBlocks = BTreeMap<u64, Option<Checksum>>;

#[derive(Clone, Hash)]
struct Pull {
    extents: Vec<Extent>,
    permit: Permit,
    /// The sources on which all of `extents` are corrupt.
    failed_nodes: Vec<Name>,
    earlier_answers: CorruptBlocks,
}

#[derive(Clone, Hash)]
pub struct Pulls {
    owner: OwnerAddress,
    hasher: BlockHasher,
    streamed_blocks: BlockSet,
    /// Disjoint from `streamed_blocks`.
    unrequested_blocks: BlockSet,
    /// Only the bitmaps have asked for these. A comparison finds any that differ.
    optional_blocks: BlockSet,
    /// It ends with `release_clone_header`. Until then, its block is not in `streamed_blocks`.
    pub clone_header: Option<CloneHeader>,
    /// The stream has written these, and the target has not kept that content.
    reverted_blocks: BlockSet,
    /// No source knows their checksums, and the bitmaps do not prove the target's copies current.
    unproven_blocks: BlockSet,
    /// This attempt has replaced their checksums without their data.
    invalidated_blocks: BlockSet,
    /// By request id.
    running: BTreeMap<u64, Pull>,
    /// A report counts until the repairs of its answer are installed.
    unanswered_report_count: usize,
    /// The owner's answers that wait for a reservation, without the blocks streamed since.
    pending_repairs: VecDeque<Vec<(u64, Bytes)>>,
    /// An install was refused for lack of space. The attempt fails, but first copies the source's
    /// zero blocks: they may free the space for the next attempt.
    lacks_space: bool,
    space_purpose: ReservationPurpose,
    estimated_block_count: u64,
    finished_block_count: u64,
    copied_bytes: u64,
}

impl Pulls {
    pub fn new(owner: OwnerAddress, replica: &Replica, is_source_space_low: bool) -> Self {
        Self {
            owner,
            space_purpose: match is_source_space_low {
                true => ReservationPurpose::CatchUp,
                false => ReservationPurpose::Install,
            },
            hasher: BlockHasher::new(replica.volume.checksum_key),
            streamed_blocks: BlockSet::default(),
            unrequested_blocks: BlockSet::default(),
            optional_blocks: BlockSet::default(),
            clone_header: CloneHeader::new(replica),
            reverted_blocks: BlockSet::default(),
            unproven_blocks: BlockSet::default(),
            invalidated_blocks: BlockSet::default(),
            running: BTreeMap::new(),
            unanswered_report_count: 0,
            pending_repairs: VecDeque::new(),
            lacks_space: false,
            estimated_block_count: 0,
            finished_block_count: 0,
            copied_bytes: 0,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.unrequested_blocks.is_empty()
            && self.running.is_empty()
            && self.unanswered_report_count == 0
            && self.clone_header.as_ref().is_none_or(|header| header.read_token.is_none())
    }

    pub fn is_waiting_for_owner(&self) -> bool {
        self.unanswered_report_count >= MAX_REPORT_COUNT
    }

    pub fn has_unrequested_blocks(&self) -> bool {
        !self.unrequested_blocks.is_empty()
    }

    pub fn count_unrequested_blocks(&self) -> u64 {
        self.unrequested_blocks.get_count()
    }

    pub fn count_running(&self) -> usize {
        self.running.len()
    }

    /// Sets the expected number of differing blocks.
    pub fn set_estimate(&mut self, block_count: u64) {
        self.estimated_block_count = block_count;
    }

    pub fn get_progress(&self) -> ResyncProgress {
        let requested = self.running.values().flat_map(|pull| &pull.extents);
        let known_count = self.finished_block_count
            + self.count_unrequested_blocks()
            + requested.map(|extent| extent.block_count).sum::<u64>();
        ResyncProgress {
            total_bytes: known_count.max(self.estimated_block_count) * BLOCK_BYTES as u64,
            finished_bytes: self.finished_block_count * BLOCK_BYTES as u64,
            copied_bytes: self.copied_bytes,
        }
    }

    pub fn into_permits(self) -> impl Iterator<Item = Permit> {
        self.running.into_values().map(|pull| pull.permit)
    }

    pub fn check_memory(&self) -> Result<(), NodeError> {
        if self.streamed_blocks.get_encoded_bytes() > MAX_STREAMED_SET_BYTES {
            return Err(NodeError::ResyncRestarted);
        }
        Ok(())
    }

    /// Appends `record`, which is a streamed write to `extent`.
    pub fn append_write(
        &mut self,
        context: &mut Context<impl Store>,
        extent: Extent,
        record: ReplicaRecord,
    ) {
        self.note_write(extent);
        match self.clone_header.as_mut().filter(|it| extent.to_range().contains(&it.block)) {
            Some(header) => {
                self.streamed_blocks.remove_range(header.block..header.block + 1);
                self.reverted_blocks.insert_range(header.block..header.block + 1);
                header.append_write(context, record);
            }
            None => context.store.append_record(self.owner.volume, record),
        }
    }

    fn note_write(&mut self, extent: Extent) {
        self.streamed_blocks.insert_range(extent.to_range());
        self.finished_block_count += self.unrequested_blocks.count_in_range(extent.to_range());
        self.unrequested_blocks.remove_range(extent.to_range());
        self.unproven_blocks.remove_range(extent.to_range());
        for repairs in &mut self.pending_repairs {
            repairs.retain(|(block, _)| !extent.to_range().contains(block));
        }
    }

    pub fn into_streamed_blocks(mut self) -> BlockSet {
        self.streamed_blocks.insert_all(&self.reverted_blocks);
        self.streamed_blocks
    }

    /// Returns whether `block` will be pulled, which it is unless the stream has written it.
    pub fn queue_block(&mut self, block: u64) -> bool {
        let is_needed = !self.streamed_blocks.contains(block);
        if is_needed {
            self.unrequested_blocks.insert_range(block..block + 1);
            self.optional_blocks.remove_range(block..block + 1);
            self.postpone_clone_header();
        }
        is_needed
    }

    pub fn queue_blocks(&mut self, blocks: &BlockSet) {
        self.unrequested_blocks.insert_all(blocks);
        self.unrequested_blocks.remove_all(&self.streamed_blocks);
        self.optional_blocks.remove_all(blocks);
        self.postpone_clone_header();
    }

    fn postpone_clone_header(&mut self) {
        if let Some(header) = &mut self.clone_header
            && self.unrequested_blocks.contains(header.block)
        {
            self.unrequested_blocks.remove_range(header.block..header.block + 1);
            header.needs_pull = true;
        }
    }

    /// Requires that all other blocks are copied and durable.
    pub fn release_clone_header(&mut self) {
        if let Some(header) = self.clone_header.take().filter(|header| header.needs_pull) {
            self.queue_block(header.block);
        }
    }

    /// Queues `blocks`, except long runs. Those may be trims, which a comparison finds at less cost.
    pub fn queue_missed_blocks(&mut self, blocks: &BlockSet) {
        self.queue_blocks(blocks);
        for run in blocks.iterate_ranges(0..u64::MAX).map(Extent::from_range) {
            if run.block_count >= MIN_COMPARED_RUN_BLOCKS {
                self.unrequested_blocks.remove_range(run.to_range());
            }
        }
        self.optional_blocks = blocks.clone();
    }

    /// Leaves the missed blocks in the group of `block` to the comparison.
    fn skip_missed_group(&mut self, block: u64) {
        let first_block = block / GROUP_BLOCKS * GROUP_BLOCKS;
        let group = first_block..first_block + GROUP_BLOCKS;
        for run in self.optional_blocks.iterate_ranges(group.clone()) {
            self.finished_block_count += self.unrequested_blocks.count_in_range(run.clone());
            self.unrequested_blocks.remove_range(run);
        }
        self.optional_blocks.remove_range(group);
    }

    pub fn start_pull(
        &mut self,
        context: &mut Context<impl Store>,
        batch_blocks: u64,
        sources: &mut Sources,
    ) {
        // One long run costs as little as a few scattered blocks, and the store can write it directly.
        let first_block =
            self.unrequested_blocks.iterate_from(0).next().expect("a block is queued");
        let is_run =
            self.unrequested_blocks.count_in_range(first_block..first_block + MAX_MESSAGE_BLOCKS)
                >= MIN_RUN_BLOCKS;
        let block_count = if is_run { MAX_MESSAGE_BLOCKS } else { batch_blocks };
        let extents = Extent::merge_blocks(self.unrequested_blocks.pop_first(block_count));
        self.send_pull(context, sources, extents, Vec::new(), CorruptBlocks::new());
    }

    fn send_pull(
        &mut self,
        context: &mut Context<impl Store>,
        sources: &mut Sources,
        extents: Vec<Extent>,
        failed_nodes: Vec<Name>,
        earlier_answers: CorruptBlocks,
    ) {
        let permit =
            context.scheduler.take_permit(Direction::Incoming, compute_cost(&extents, false));
        let id = sources.send_request(
            context,
            PeerRequest::Pull { extents: extents.clone() },
            &failed_nodes,
        );
        self.running.insert(id, Pull { extents, permit, failed_nodes, earlier_answers });
    }

    pub fn check_space(&self) -> Result<(), NodeError> {
        if self.lacks_space { Err(NodeError::DiskFull) } else { Ok(()) }
    }

    /// Returns whether a block with `checksum` can still be installed.
    pub fn can_install(&self, checksum: Checksum) -> bool {
        !self.lacks_space || checksum == Checksum::ZERO
    }

    /// Returns whether `reply` can be used without waiting for a reservation.
    pub fn poll_space(
        &mut self,
        context: &mut Context<impl Store>,
        reply: &SourceReply,
    ) -> Result<bool, NodeError> {
        let (PeerReply::Pulled { blocks, .. }, Some(pull), false) =
            (&reply.body, self.running.get(&reply.id), self.lacks_space)
        else {
            return Ok(true);
        };
        match poll_install_space(
            context,
            self.owner.volume,
            self.space_purpose,
            &pull.extents,
            blocks,
        ) {
            Some(false) => {}
            is_granted => return Ok(is_granted.is_some()),
        }
        self.note_refusal(context)?;
        Ok(true)
    }

    fn note_refusal(&mut self, context: &Context<impl Store>) -> Result<(), NodeError> {
        if context.get_replica(self.owner.volume)?.summary.lineage.get_last().is_none() {
            return Err(NodeError::DiskFull);
        }
        self.lacks_space = true;
        Ok(())
    }

    pub fn finish_pull(
        &mut self,
        context: &mut Context<impl Store>,
        reply: SourceReply,
        scope: &Scope,
        sources: &mut Sources,
    ) -> Result<(), NodeError> {
        let PeerReply::Pulled { blocks, mut corrupt_blocks } = reply.body else {
            return Err(report_malformed_reply());
        };
        let has_expected_size = |_: &u64, pull: &mut Pull| {
            blocks.has_block_count(iterate_blocks(&pull.extents).count() as u64)
        };
        let pull = self.running.extract_if(reply.id..=reply.id, has_expected_size).next();
        let (_, Pull { extents, permit, mut failed_nodes, earlier_answers }) =
            pull.ok_or_else(report_malformed_reply)?;

        context.scheduler.refund_zero_blocks(&blocks);
        // These were trims. The target may have holes there already, which only a comparison shows.
        if blocks.data.is_empty()
            && let Some(last) = extents.last().map(|extent| extent.get_end() - 1)
            && self.optional_blocks.contains(last)
        {
            self.skip_missed_group(last);
        }
        corrupt_blocks.extend(blocks.find_mismatches(&self.hasher, iterate_blocks(&extents)));
        extents.iter().for_each(|extent| self.unproven_blocks.remove_range(extent.to_range()));
        let mut missing =
            self.install_valid_blocks(context, scope, &extents, &blocks, &corrupt_blocks);
        context.scheduler.return_permit(permit);
        if missing.is_empty() {
            return Ok(());
        }
        for (block, checksum) in &mut missing {
            *checksum = checksum.or(earlier_answers.get(block).copied().flatten());
        }
        failed_nodes.push(reply.node);
        let extents = Extent::merge_blocks(missing.keys().copied());
        let is_lost = !sources.has_source_except(&failed_nodes);
        if is_lost {
            self.keep_own_blocks(context, scope, missing);
        } else {
            self.send_pull(context, sources, extents.clone(), failed_nodes, missing);
        }
        self.unanswered_report_count += 1;
        context.reply_to_owner(self.owner, OwnerReply::SourceCorrupt { extents, is_lost });
        Ok(())
    }

    /// Returns the blocks that are still needed.
    fn install_valid_blocks(
        &mut self,
        context: &mut Context<impl Store>,
        scope: &Scope,
        extents: &[Extent],
        pulled: &Blocks,
        corrupt_blocks: &[u64],
    ) -> CorruptBlocks {
        let (mut valid, mut missing) = (Vec::new(), CorruptBlocks::new());
        let mut invalidated = Vec::new();
        for (block, (checksum, data)) in iterate_blocks(extents).zip(pulled.iter()) {
            if self.streamed_blocks.contains(block) || !self.can_install(checksum) {
                continue;
            }
            if scope.is_conflicting(block) {
                let needs_mark = scope.get_blocks_to_mark().contains(block);
                invalidated.extend(needs_mark.then_some((block, Checksum::CONFLICT)));
            } else if corrupt_blocks.contains(&block) {
                // A zero entry beside data is contradictory, and would make the block valid zeros.
                let is_known = ![Checksum::ZERO, Checksum::LOST].contains(&checksum);
                missing.insert(block, is_known.then_some(checksum));
            } else {
                valid.push((block, (checksum, data)));
            }
        }
        self.set_checksums(context, invalidated);
        self.finished_block_count += (pulled.checksums.get_count() - missing.len()) as u64;
        if valid.len() == pulled.checksums.get_count() {
            self.install_blocks(context, extents.to_vec(), pulled.clone());
        } else if !valid.is_empty() {
            let extents = Extent::merge_blocks(valid.iter().map(|&(block, _)| block));
            self.install_blocks(context, extents, valid.into_iter().map(|entry| entry.1).collect());
        }
        missing
    }

    fn install_blocks(
        &mut self,
        context: &mut Context<impl Store>,
        extents: Vec<Extent>,
        blocks: Blocks,
    ) {
        self.copied_bytes += blocks.data.len() as u64;
        context.statistics.resync_copied_bytes += blocks.data.len() as u64;
        context.store.append_record(self.owner.volume, ReplicaRecord::Install { extents, blocks });
    }

    fn keep_own_blocks(
        &mut self,
        context: &mut Context<impl Store>,
        scope: &Scope,
        missing: CorruptBlocks,
    ) {
        self.finished_block_count += missing.len() as u64;
        let mut entries = Vec::new();
        for (block, source_checksum) in missing {
            match scope.choose_checksum(block, source_checksum) {
                Some(Checksum::LOST) => self.unproven_blocks.insert_range(block..block + 1),
                checksum => entries.extend(checksum.map(|checksum| (block, checksum))),
            }
        }
        self.set_checksums(context, entries);
    }

    /// Returns the first region from `first_region` on that has an unproven block.
    pub fn find_unproven_region(&self, first_region: u64) -> Option<u64> {
        let block = self.unproven_blocks.iterate_from(first_region * REGION_BLOCKS).next()?;
        Some(block / REGION_BLOCKS)
    }

    /// Makes the unproven blocks of `region` unreadable, unless a source has the same digest for it.
    pub fn settle_region(
        &mut self,
        context: &mut Context<impl Store>,
        region: u64,
        has_equal_digest: bool,
    ) {
        let range = region * REGION_BLOCKS..(region + 1) * REGION_BLOCKS;
        if !has_equal_digest {
            let blocks = self.unproven_blocks.iterate_ranges(range.clone()).flatten();
            self.set_checksums(context, blocks.map(|block| (block, Checksum::LOST)).collect());
        }
        self.unproven_blocks.remove_range(range);
    }

    pub fn get_invalidated_blocks(&self) -> &BlockSet {
        &self.invalidated_blocks
    }

    fn set_checksums(&mut self, context: &mut Context<impl Store>, entries: Vec<(u64, Checksum)>) {
        let (blocks, checksums): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        blocks.iter().for_each(|&block| self.invalidated_blocks.insert_range(block..block + 1));
        if !blocks.is_empty() {
            let (extents, checksums) =
                (Extent::merge_blocks(blocks), checksums.into_iter().collect());
            context.store.append_record(
                self.owner.volume,
                ReplicaRecord::SetChecksums { extents, checksums },
            );
        }
    }

    /// Handles the owner's answer to a report: the present content of the reported blocks whose
    /// repair waits to be sequenced. The owner's memory may hold their only valid copy.
    pub fn install_repairs(
        &mut self,
        context: &mut Context<impl Store>,
        repairs: Vec<(u64, Bytes)>,
    ) -> Result<(), NodeError> {
        let block_count = context.get_replica(self.owner.volume)?.volume.get_block_count();
        require(
            self.unanswered_report_count > self.pending_repairs.len()
                && repairs.len() as u64 <= MAX_MESSAGE_BLOCKS
                && repairs.is_sorted_by(|left, right| left.0 < right.0)
                && repairs
                    .iter()
                    .all(|(block, data)| *block < block_count && data.len() == BLOCK_BYTES),
            "the repairs must answer a report, and be ascending blocks of the volume",
        )?;
        self.pending_repairs.push_back(repairs);
        self.install_pending_repairs(context)
    }

    /// A replica has one reservation for installs, so `poll_space` must wait while this is true.
    pub fn has_pending_repairs(&self) -> bool {
        !self.pending_repairs.is_empty()
    }

    /// Installs the repairs whose space is granted. A refusal fails the attempt, because a target
    /// that joined without a repair would leave its only valid copy in the owner's memory.
    pub fn install_pending_repairs(
        &mut self,
        context: &mut Context<impl Store>,
    ) -> Result<(), NodeError> {
        while let Some(repairs) = self.pending_repairs.front() {
            if !repairs.is_empty() {
                let extents = Extent::merge_blocks(repairs.iter().map(|&(block, _)| block));
                let blocks = repairs
                    .iter()
                    .map(|(block, data)| (self.hasher.compute_checksum(*block, data), &data[..]))
                    .collect();
                match poll_install_space(
                    context,
                    self.owner.volume,
                    self.space_purpose,
                    &extents,
                    &blocks,
                ) {
                    None => break,
                    Some(false) => self.note_refusal(context)?,
                    Some(true) => {
                        extents.iter().for_each(|&extent| self.note_write(extent));
                        self.install_blocks(context, extents, blocks);
                    }
                }
            }
            self.pending_repairs.pop_front();
            self.unanswered_report_count -= 1;
        }
        Ok(())
    }
}
