//! The comparison of the target's digest tree with a source's: all groups, then the regions of the
//! groups that differ, then the checksums of the regions that differ.
//!
//! The replicas read at different positions. That makes only streamed blocks differ, and those are
//! not copied.
//!
//! A source that has lost a region's checksums may still have its digest. So a region with blocks
//! that no source could supply is compared again after the last pull, with each source in turn.

use std::{collections::BTreeMap, ops::Range};

use super::{
    pulls::Pulls,
    scope::Scope,
    sources::{SourceReply, Sources, report_malformed_reply},
};
use crate::{
    bitmap::REGION_BLOCKS,
    block::{BlockHasher, Checksums, Extent, MAX_CHECKSUM_BLOCKS},
    digest::{DigestLevel, GROUP_REGIONS},
    id::Name,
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
/// A read collects the unapplied changes of all its groups in one step, which delays writes.
const BATCH_GROUP_COUNT: u64 = 64;

#[derive(Clone, Hash)]
enum Subject {
    Digests(DigestLevel, Range<u64>),
    /// Whole regions.
    Checksums(Vec<Extent>),
    /// The digest of `region`, which differs on `differing_nodes`.
    UnprovenRegion {
        region: u64,
        differing_nodes: Vec<Name>,
    },
}

#[derive(Clone, Hash)]
pub struct Comparisons {
    /// As of the start. Only the stream writes beyond its size.
    volume: VolumeDescriptor,
    hasher: BlockHasher,
    next_group: u64,
    next_unproven_region: u64,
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
            next_unproven_region: 0,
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

    fn has_capacity(&self) -> bool {
        self.reads.len() + self.requests.len() < MAX_COMPARISON_COUNT
    }

    pub fn can_start(&self) -> bool {
        self.has_unstarted_work() && self.has_capacity()
    }

    pub fn can_start_proof(&self, pulls: &Pulls) -> bool {
        pulls.find_unproven_region(self.next_unproven_region).is_some() && self.has_capacity()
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
                self.next_group += BATCH_GROUP_COUNT;
                (DigestLevel::Group, self.next_group - BATCH_GROUP_COUNT, BATCH_GROUP_COUNT)
            }
        };
        Subject::Digests(level, start..self.count_digests(level).min(start + count))
    }

    pub fn start_comparison(&mut self, context: &mut Context<impl Store>, batch_blocks: u64) {
        // A region's checksums are as large as one block.
        let subject = self.take_subject(batch_blocks.min(MAX_CHECKSUM_BLOCKS / REGION_BLOCKS));
        self.start_read(context, subject);
    }

    /// Requires `can_start_proof`.
    pub fn start_proof(&mut self, context: &mut Context<impl Store>, pulls: &Pulls) {
        let region =
            pulls.find_unproven_region(self.next_unproven_region).expect("a region is unproven");
        self.next_unproven_region = region + 1;
        self.start_read(context, Subject::UnprovenRegion { region, differing_nodes: Vec::new() });
    }

    /// Starts the target's own read. The request to a source follows it.
    fn start_read(&mut self, context: &mut Context<impl Store>, subject: Subject) {
        let token = context.allocate_read_token();
        let cost = match &subject {
            &Subject::UnprovenRegion { region, .. } => {
                let indexes = region..region + 1;
                context.store.read_digests(token, self.volume.id, DigestLevel::Region, indexes);
                DIGEST_COST
            }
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
        self.send_request(context, sources, (subject, permit, own));
    }

    fn send_request(
        &mut self,
        context: &mut Context<impl Store>,
        sources: &mut Sources,
        (subject, permit, own): (Subject, Permit, Checksums),
    ) {
        let compare_digests = |level, indexes| {
            let digests = Checksums::from_iter([compute_target_digest(&self.hasher, &own)]);
            PeerRequest::CompareDigests { level, indexes, digests }
        };
        let mut avoided_nodes = Vec::new();
        let request = match subject.clone() {
            Subject::Digests(level, indexes) => compare_digests(level, indexes),
            Subject::UnprovenRegion { region, differing_nodes } => {
                avoided_nodes = differing_nodes;
                compare_digests(DigestLevel::Region, region..region + 1)
            }
            Subject::Checksums(extents) => {
                let regions = split_regions(&extents, &own);
                let digests = regions
                    .map(|(_, region)| compute_target_digest(&self.hasher, &region))
                    .collect();
                PeerRequest::Compare { extents, digests }
            }
        };
        let id = sources.send_request(context, request, &avoided_nodes);
        self.requests.insert(id, (subject, permit, own));
    }

    pub fn finish_comparison(
        &mut self,
        context: &mut Context<impl Store>,
        reply: SourceReply,
        scope: &Scope,
        pulls: &mut Pulls,
        sources: &mut Sources,
    ) -> Result<(), NodeError> {
        let (subject, permit, own) =
            self.requests.remove(&reply.id).ok_or_else(report_malformed_reply)?;
        context.scheduler.return_permit(permit);
        let PeerReply::Compared(differing) = reply.body else {
            return Err(report_malformed_reply());
        };
        context.scheduler.charge_checksums(&differing);
        let pages: Vec<_> = match &subject {
            &Subject::UnprovenRegion { region, ref differing_nodes } => {
                let differing_nodes = [differing_nodes, &[reply.node][..]].concat();
                if !differing.is_empty() && sources.has_source_except(&differing_nodes) {
                    let subject = Subject::UnprovenRegion { region, differing_nodes };
                    let permit = context.scheduler.take_permit(Direction::Incoming, DIGEST_COST);
                    self.send_request(context, sources, (subject, permit, own));
                } else {
                    pulls.settle_region(context, region, differing.is_empty());
                }
                return Ok(());
            }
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
                    Subject::UnprovenRegion { .. } => unreachable!("it has no pages"),
                    Subject::Checksums(_)
                        if !pulls.can_install(source_entries[offset as usize]) => {}
                    Subject::Checksums(_) => {
                        let is_mismatch = pulls.queue_block(index)
                            && difference == Difference::Content
                            && scope.is_unchanged(index)
                            && !scope.is_conflicting(index);
                        context.statistics.bitmap_audit_mismatch_count += u64::from(is_mismatch);
                    }
                }
            }
        }
        Ok(())
    }
}
