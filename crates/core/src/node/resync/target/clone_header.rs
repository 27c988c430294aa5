//! Keeps the header of a clone's map from reaching a resync target ahead of the other blocks.
//!
//! The header's cursor is valid only with the blocks before it, and an operator can promote the target
//! at any time. So the target pulls it last. A stream omits no write, so the target stores one that
//! changes the header, invalidates the result at once, and then installs its former header again.

use crate::{
    block::{Checksum, Extent},
    counter::Sequence,
    id::VolumeId,
    node::Context,
    replica::{Content, Replica, ReplicaRecord, Write},
    store::{ReadResult, ReadToken, Store},
};

fn find_header_block(replica: &Replica) -> Option<u64> {
    replica.label.get_parent().map(|parent| parent.map_block)
}

fn invalidate_block(store: &mut impl Store, volume: VolumeId, block: u64) {
    let (extents, checksums) = (vec![Extent::from_block(block)], [Checksum::LOST]);
    let checksums = checksums.into_iter().collect();
    store.append_record(volume, ReplicaRecord::SetChecksums { extents, checksums });
}

/// Runs when a node starts, since its crash may have separated such a write from its invalidation.
pub fn invalidate_streamed_headers(store: &mut impl Store) {
    let headers = Vec::from_iter(store.list_replicas().filter_map(|replica| {
        let (block, write) = (find_header_block(replica)?, replica.retained_writes.back()?);
        (replica.summary.stream_generation.is_some() && write.extent.to_range().contains(&block))
            .then_some((replica.volume.id, block))
    }));
    for (volume, block) in headers {
        if store.has_log_space() {
            invalidate_block(store, volume, block);
        }
    }
}

/// The header of a target that may lack other blocks.
#[derive(Clone, Hash)]
pub struct CloneHeader {
    volume: VolumeId,
    pub block: u64,
    /// It differs from the sources' header.
    pub needs_pull: bool,
    /// The read of the header that preceded a streamed write.
    pub read_token: Option<ReadToken>,
}

impl CloneHeader {
    /// Returns `None` unless `replica` belongs to a clone.
    pub fn new(replica: &Replica) -> Option<Self> {
        let block = find_header_block(replica)?;
        Some(Self { volume: replica.volume.id, block, needs_pull: false, read_token: None })
    }

    /// `record` is a streamed write to the header.
    pub fn append_write(&mut self, context: &mut Context<impl Store>, record: ReplicaRecord) {
        self.read_token.get_or_insert_with(|| {
            let token = context.allocate_read_token();
            context.store.read_blocks(token, self.volume, &[Extent::from_block(self.block)]);
            token
        });
        context.store.append_record(self.volume, record);
        invalidate_block(&mut context.store, self.volume, self.block);
        self.needs_pull = true;
    }

    /// Without a valid copy or without space, the header stays unreadable until it is pulled.
    pub fn restore_header(&mut self, context: &mut Context<impl Store>, result: ReadResult) {
        self.read_token = None;
        let ReadResult::Blocks { blocks, corrupt_blocks, .. } = result else {
            unreachable!("the header's read returned {result:?}")
        };
        let extent = Extent::from_block(self.block);
        let content = Content::Data(blocks.clone());
        let write = Write { sequence: Sequence::ZERO, extent, content };
        if corrupt_blocks.is_empty()
            && context.check_space().is_ok()
            && context.store.can_store_write(self.volume, &write)
        {
            let record = ReplicaRecord::Install { extents: vec![extent], blocks };
            context.store.append_record(self.volume, record);
        }
    }
}
