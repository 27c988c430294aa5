//! The comparison of the target's digest tree with a source's: all groups, then the regions of the
//! groups that differ, then the checksums of the regions that differ.
//!
//! The replicas read at different positions. That makes only streamed blocks differ, and those are
//! not copied.

use std::{collections::BTreeMap, ops::Range};

use super::{
    pulls::Pulls,
    scope::Scope,
    sources::{SourceReply, Sources, report_malformed_reply},
};
use crate::{
    bitmap::REGION_BLOCKS,
    block::{BlockHasher, Checksums, Extent, MAX_CHECKSUM_BLOCKS},
    digest::{DigestLevel, GROUP_REGIONS, MAX_DIGEST_COUNT},
    index_set::IndexSet,
    message::{NodeError, PeerReply, PeerRequest},
    node::{
        Context,
        resync::comparison::{
            Difference, compute_target_digest, decode_region, find_differences, split_regions,
        },
        scheduler::{DIGEST_COST, Direction, Permit, compute_cost},
    },
    replica::VolumeDescriptor,
    store::{ReadResult, ReadToken, Store},
};

const MAX_COMPARISON_COUNT: usize = 8;

#[derive(Clone, Hash)]
enum Subject {
    Digests(DigestLevel, Range<u64>),
    /// Whole regions.
    Checksums(Vec<Extent>),
}

#[derive(Clone, Hash)]
pub struct Comparisons {
    /// As of the start. Only the stream writes beyond its size.
    volume: VolumeDescriptor,
    hasher: BlockHasher,
    next_group: u64,
    differing_groups: IndexSet,
    differing_regions: IndexSet,
    reads: BTreeMap<ReadToken, (Subject, Permit)>,
    /// By request id, each with the target's digests or checksums.
    requests: BTreeMap<u64, (Subject, Permit, Checksums)>,
}

impl Comparisons {
    pub fn new(volume: VolumeDescriptor) -> Self {
        Self {
            volume,
            hasher: BlockHasher::new(volume.checksum_key),
            next_group: 0,
            differing_groups: IndexSet::default(),
            differing_regions: IndexSet::default(),
            reads: BTreeMap::new(),
            requests: BTreeMap::new(),
        }
    }

    fn count_digests(&self, level: DigestLevel) -> u64 {
        self.volume.get_block_count().div_ceil(level.get_block_count())
    }

    fn has_unstarted_work(&self) -> bool {
        !self.differing_regions.is_empty()
            || !self.differing_groups.is_empty()
            || self.next_group < self.count_digests(DigestLevel::Group)
    }

    pub fn can_start(&self) -> bool {
        self.has_unstarted_work() && self.reads.len() + self.requests.len() < MAX_COMPARISON_COUNT
    }

    pub fn is_finished(&self) -> bool {
        !self.has_unstarted_work() && self.reads.is_empty() && self.requests.is_empty()
    }

    pub fn has_token(&self, token: ReadToken) -> bool {
        self.reads.contains_key(&token)
    }

    pub fn into_permits(self) -> impl Iterator<Item = Permit> {
        let reads = self.reads.into_values().map(|(_, permit)| permit);
        reads.chain(self.requests.into_values().map(|(_, permit, _)| permit))
    }

    /// Descends before it moves on, so that blocks are found, and so copied, in ascending order.
    fn take_subject(&mut self, max_region_count: u64) -> Subject {
        let regions = self.differing_regions.pop_first(max_region_count);
        if !regions.is_empty() {
            let to_blocks = |regions: Extent| {
                let end = (regions.get_end() * REGION_BLOCKS).min(self.volume.get_block_count());
                Extent::from_range(regions.first_block * REGION_BLOCKS..end)
            };
            return Subject::Checksums(
                Extent::merge_blocks(regions).into_iter().map(to_blocks).collect(),
            );
        }
        let (level, start, count) = match self.differing_groups.pop_first(1)[..] {
            [group] => (DigestLevel::Region, group * GROUP_REGIONS, GROUP_REGIONS),
            _ => {
                self.next_group += MAX_DIGEST_COUNT;
                (DigestLevel::Group, self.next_group - MAX_DIGEST_COUNT, MAX_DIGEST_COUNT)
            }
        };
        Subject::Digests(level, start..self.count_digests(level).min(start + count))
    }

    /// Starts the target's own read. The request to a source follows it.
    pub fn start_comparison(&mut self, context: &mut Context<impl Store>, batch_blocks: u64) {
        // A region's checksums are as large as one block.
        let subject = self.take_subject(batch_blocks.min(MAX_CHECKSUM_BLOCKS / REGION_BLOCKS));
        let token = context.allocate_read_token();
        let cost = match &subject {
            Subject::Digests(level, indexes) => {
                context.store.read_digests(token, self.volume.id, *level, indexes.clone());
                DIGEST_COST
            }
            Subject::Checksums(extents) => {
                context.store.read_checksums(token, self.volume.id, extents);
                compute_cost(extents, true)
            }
        };
        self.reads
            .insert(token, (subject, context.scheduler.take_permit(Direction::Incoming, cost)));
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context<impl Store>,
        token: ReadToken,
        result: ReadResult,
        sources: &mut Sources,
    ) {
        let (Some((subject, permit)), ReadResult::Checksums(own)) =
            (self.reads.remove(&token), result)
        else {
            unreachable!("a comparison reads digests or checksums");
        };
        let request = match subject.clone() {
            Subject::Digests(level, indexes) => {
                let digest = compute_target_digest(&self.hasher, &own);
                PeerRequest::CompareDigests {
                    level,
                    indexes,
                    digests: Checksums::from_iter([digest]),
                }
            }
            Subject::Checksums(extents) => {
                let regions = split_regions(&extents, &own);
                let digests = regions
                    .map(|(_, region)| compute_target_digest(&self.hasher, &region))
                    .collect();
                PeerRequest::Compare { extents, digests }
            }
        };
        self.requests.insert(sources.send_request(context, request, &[]), (subject, permit, own));
    }

    pub fn finish_comparison(
        &mut self,
        context: &mut Context<impl Store>,
        reply: SourceReply,
        scope: &Scope,
        pulls: &mut Pulls,
    ) -> Result<(), NodeError> {
        let (subject, permit, own) =
            self.requests.remove(&reply.id).ok_or_else(report_malformed_reply)?;
        context.scheduler.return_permit(permit);
        let PeerReply::Compared(differing) = reply.body else {
            return Err(report_malformed_reply());
        };
        context.scheduler.charge_checksums(&differing);
        let pages: Vec<_> = match &subject {
            Subject::Digests(_, indexes) => vec![(indexes.start, own)],
            Subject::Checksums(extents) => split_regions(extents, &own).collect(),
        };
        for encoded in &differing {
            let (first_index, target) =
                pages.get(encoded.index).ok_or_else(report_malformed_reply)?;
            let source =
                decode_region(encoded, target.get_count()).ok_or_else(report_malformed_reply)?;
            let source_entries: Vec<_> = source.iter().collect();
            for (offset, difference) in find_differences(&source, target) {
                let index = first_index + offset;
                match subject {
                    Subject::Digests(DigestLevel::Group, _) => {
                        self.differing_groups.insert_range(index..index + 1)
                    }
                    Subject::Digests(DigestLevel::Region, _) => {
                        self.differing_regions.insert_range(index..index + 1)
                    }
                    Subject::Checksums(_)
                        if !pulls.can_install(source_entries[offset as usize]) => {}
                    Subject::Checksums(_) => {
                        let is_mismatch = pulls.queue_block(index)
                            && difference == Difference::Content
                            && scope.is_unchanged(index);
                        context.statistics.bitmap_audit_mismatch_count += u64::from(is_mismatch);
                    }
                }
            }
        }
        Ok(())
    }
}
