//! Sets of changes that begin at a given write.

use super::{BlockSet, MAX_CHANGED_BLOCK_BYTES, REGION_BLOCKS, RegionSet, list_regions};
use crate::{
    block::Extent,
    counter::Sequence,
    id::{DiskId, MAX_NAME_LENGTH, Name},
    lineage::{Generation, Member},
};

/// The largest encoding of a `Changes` without blocks. The log has space for a record with that much.
pub const MAX_ADOPTED_BYTES: usize = 1920 << 10;
const MAX_EXTENT_BYTES: usize = 11;
/// Covers a peer dirty set's node, disk id, base and length prefixes.
const MAX_PEER_DIRTY_SET_HEADER_BYTES: usize = MAX_NAME_LENGTH + 64;

/// What a replica has changed after sequence `base`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Changes {
    pub base: Sequence,
    pub regions: RegionSet,
    /// `None` if only the regions are known.
    pub blocks: Option<BlockSet>,
}

impl Changes {
    pub fn new(base: Sequence) -> Self {
        Self { base, regions: RegionSet::default(), blocks: Some(BlockSet::default()) }
    }

    pub fn from_blocks(base: Sequence, blocks: BlockSet) -> Self {
        let (mut regions, mut next_region) = (RegionSet::default(), 0);
        while let Some(run) = blocks.iterate_ranges(next_region * REGION_BLOCKS..u64::MAX).next() {
            let run_regions = list_regions(Extent::from_range(run));
            next_region = run_regions.end;
            regions.insert_range(run_regions);
        }
        Self { base, regions, blocks: Some(blocks) }
    }

    pub fn may_contain(&self, block: u64) -> bool {
        self.regions.contains(block / REGION_BLOCKS)
            && self.blocks.as_ref().is_none_or(|blocks| blocks.contains(block))
    }

    pub fn get_encoded_bytes(&self) -> usize {
        self.blocks.iter().chain([&self.regions]).map(BlockSet::get_encoded_bytes).sum()
    }

    /// Adds the changes of `other`, and keeps `base`.
    pub fn insert_all(&mut self, other: &Self) {
        self.regions.insert_all(&other.regions);
        self.blocks = self.blocks.take().zip(other.blocks.as_ref()).and_then(|(mut all, added)| {
            all.insert_all(added);
            all.compress_to(MAX_CHANGED_BLOCK_BYTES).then_some(all)
        });
    }

    fn insert_extent(&mut self, extent: Extent) {
        self.regions.insert_range(list_regions(extent));
        self.blocks.iter_mut().for_each(|blocks| blocks.insert_range(extent.to_range()));
    }
}

/// The changes since a replica left the generation. Its position is not known: it may have stored
/// any prefix of the writes that not every member had confirmed then.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PeerDirtySet {
    /// `None` for the replica that holds the bitmap, from the start of its own resync. Outside a resync,
    /// `None` stands for the member of a majority that lagged at the last `Advance`.
    pub node: Option<Name>,
    /// The extents of those writes, in order. The last one has the sequence `changes.base`.
    pub last_writes: Vec<Extent>,
    pub changes: Changes,
    /// The disk that left. Its node may join with another one, and later return with this one.
    pub disk_id: Option<DiskId>,
}

/// Yields the members of `parent` whose disks `entry` lacks.
pub fn list_departed_members<'a>(
    parent: &'a Generation,
    entry: &Generation,
) -> impl Iterator<Item = &'a Member> {
    (parent.members.iter())
        .filter(|it| entry.find_member(&it.node).is_none_or(|member| member.disk_id != it.disk_id))
}

impl PeerDirtySet {
    pub fn new(member: Option<&Member>, last_writes: Vec<Extent>, changes: Changes) -> Self {
        let (node, disk_id) = member.map(|it| (it.node.clone(), it.disk_id)).unzip();
        Self { node, last_writes, changes, disk_id }
    }

    pub fn is_of_member(&self, member: &Member) -> bool {
        self.node.as_ref() == Some(&member.node) && self.disk_id == Some(member.disk_id)
    }

    /// Returns whether this includes every write after `sequence`.
    pub fn covers_sequence(&self, sequence: Sequence) -> bool {
        self.changes.base.count_writes_since(sequence) <= self.last_writes.len() as u64
    }

    /// Requires `covers_sequence`.
    pub fn list_changes_since(&self, sequence: Sequence) -> Changes {
        let mut changes = Changes { base: self.changes.base.min(sequence), ..self.changes.clone() };
        let missed_count = self.changes.base.count_writes_since(sequence) as usize;
        self.last_writes.iter().rev().take(missed_count).for_each(|&it| changes.insert_extent(it));
        changes
    }

    pub fn get_encoded_bytes(&self) -> usize {
        MAX_PEER_DIRTY_SET_HEADER_BYTES
            + self.changes.get_encoded_bytes()
            + self.last_writes.len() * MAX_EXTENT_BYTES
    }
}

/// What a resync target adopts of its source's bitmap, so that it can be a source for any other replica.
#[derive(Clone, Debug, PartialEq, Hash)]
pub struct BitmapSummary {
    pub base: Sequence,
    pub regions: RegionSet,
    /// Oldest first.
    pub peer_dirty_sets: Vec<PeerDirtySet>,
}

impl BitmapSummary {
    /// Reduces the peer dirty sets to regions, or removes them, until the summary fits
    /// `MAX_ADOPTED_BYTES`. The newest has priority, because its replica has the most current
    /// blocks.
    pub fn limit_size(&mut self) {
        let mut free_bytes = MAX_ADOPTED_BYTES.saturating_sub(self.regions.get_encoded_bytes());
        self.peer_dirty_sets.reverse();
        self.peer_dirty_sets.retain_mut(|peer_dirty_set| {
            peer_dirty_set
                .changes
                .blocks
                .iter_mut()
                .for_each(|it| _ = it.compress_to(free_bytes / 2));
            if peer_dirty_set.get_encoded_bytes() > free_bytes {
                peer_dirty_set.changes.blocks = None;
            }
            let rest = free_bytes.checked_sub(peer_dirty_set.get_encoded_bytes());
            rest.inspect(|&rest| free_bytes = rest).is_some()
        });
        self.peer_dirty_sets.reverse();
    }

    pub fn get_encoded_bytes(&self) -> usize {
        let peer_dirty_sets = self.peer_dirty_sets.iter().map(PeerDirtySet::get_encoded_bytes);
        self.regions.get_encoded_bytes() + peer_dirty_sets.sum::<usize>()
    }

    /// Adds the writes that the target has received, which begin no later than the source's reply.
    /// `departed_members` left during that stream, and so perhaps after the reply.
    pub fn add_stream<'a>(
        &mut self,
        streamed: &Changes,
        departed_members: impl Iterator<Item = &'a Member>,
    ) {
        self.regions.insert_all(&streamed.regions);
        self.peer_dirty_sets
            .iter_mut()
            .for_each(|peer_dirty_set| peer_dirty_set.changes.insert_all(streamed));
        for member in departed_members {
            let is_recorded = (self.peer_dirty_sets.iter()).any(|peer_dirty_set| {
                peer_dirty_set.is_of_member(member) && peer_dirty_set.changes.base >= streamed.base
            });
            if !is_recorded {
                let peer_dirty_set = PeerDirtySet::new(Some(member), Vec::new(), streamed.clone());
                super::push_peer_dirty_set(&mut self.peer_dirty_sets, peer_dirty_set);
            }
        }
        self.limit_size();
    }
}
