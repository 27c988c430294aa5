//! Reads blocks of a snapshot from an outdated replica. That does not change before its resync, so
//! its separate replies have one position.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::operations::SnapshotIo;
use crate::{
    block::ZERO_BLOCK,
    clones::{MapLayout, PAGE_BLOCKS, decode_page},
    coordinator::io::session_batch::{SessionBatch, SessionEnded},
    id::SnapshotId,
    message::{OwnerReply, SessionId},
    snapshot::{Directory, LayerPages, MAP_PAGE_ENTRIES},
};

/// Contents by the index of their block.
pub type BlockMap = BTreeMap<u64, Bytes>;

/// What the running batch reads.
#[derive(Clone, Copy, Hash)]
enum Stage {
    Directory,
    Pages,
    Blocks,
    /// The header and the page of a clone's map, which show whether the replica has its zero blocks.
    CloneMap(MapLayout),
}

#[derive(Clone, Hash)]
pub struct ReplicaRead {
    snapshot: SnapshotId,
    /// The requested blocks that may be readable, and are not in `contents`.
    blocks: Vec<u64>,
    contents: BlockMap,
    stage: Stage,
    batch: SessionBatch,
    /// The pages or blocks that `batch` reads. Empty for the directory.
    addresses: Vec<u64>,
    has_read_error: bool,
}

impl ReplicaRead {
    /// `blocks` belong to one map page, and are not empty.
    pub fn start(
        io: &mut SnapshotIo,
        index: usize,
        snapshot: SnapshotId,
        blocks: Vec<u64>,
    ) -> Self {
        let batch = SessionBatch::start_read(io.volume, index, &io.area.get_directory_blocks());
        Self {
            snapshot,
            blocks,
            contents: BlockMap::new(),
            stage: Stage::Directory,
            batch,
            addresses: Vec::new(),
            has_read_error: false,
        }
    }

    pub fn get_session(&self) -> SessionId {
        self.batch.get_session()
    }

    /// Returns whether the replica may have blocks that `poll_blocks` has not returned.
    pub fn has_read_error(&self) -> bool {
        self.has_read_error
    }

    pub fn handle_reply(&mut self, session: SessionId, id: u64, reply: &OwnerReply) {
        self.batch.handle_reply(session, id, reply);
    }

    /// Returns the requested blocks that the replica can read. Its copy at one of the sources'
    /// `marked_blocks` may be the old one of that conflict, and so does not count.
    pub fn poll_blocks(
        &mut self,
        io: &mut SnapshotIo,
        marked_blocks: &BTreeSet<u64>,
    ) -> Option<Result<BlockMap, SessionEnded>> {
        let mut contents = match self.batch.poll_contents(io.volume)? {
            Ok(contents) => contents,
            Err(error) => return Some(Err(error)),
        };
        self.has_read_error |= self.batch.has_read_error();
        let unmarked_blocks = &io.losses.get_unmarked_conflicts().exact;
        for (address, content) in std::mem::take(&mut self.addresses).iter().zip(&mut contents) {
            content
                .take_if(|_| marked_blocks.contains(address) || unmarked_blocks.contains(*address));
        }
        let mut addresses = Vec::new();
        match self.stage {
            Stage::Directory => {
                let directory = Directory::from_copies(&io.area, &contents).unwrap_or_default();
                let layers = directory.find_layers(self.snapshot).unwrap_or_default();
                addresses
                    .extend(io.area.list_map_blocks(layers, self.blocks[0] / MAP_PAGE_ENTRIES));
                self.stage = Stage::Pages;
            }
            Stage::Pages => {
                let pages = LayerPages::from_blocks(&contents);
                self.blocks.retain(|&block| {
                    let location = pages.locate_block(&io.area, block);
                    if location == Ok(None) {
                        self.contents.insert(block, Bytes::from_static(&ZERO_BLOCK));
                    }
                    location.ok().flatten().inspect(|&it| addresses.push(it)).is_some()
                });
                self.stage = Stage::Blocks;
            }
            Stage::Blocks => {
                let pairs = self.blocks.drain(..).zip(contents);
                self.contents.extend(pairs.filter_map(|(block, data)| Some((block, data?))));
            }
            Stage::CloneMap(layout) => {
                // The members may have filled an unset block since, so its zeros are not the snapshot's.
                let cursor = contents[0].as_ref().map_or(0, |header| layout.decode_cursor(header));
                let first_block = self.contents.keys().next().copied().unwrap_or_default();
                let marks =
                    contents[1].as_ref().map(|it| decode_page(first_block / PAGE_BLOCKS, it));
                self.contents.retain(|&block, content| {
                    *content != ZERO_BLOCK[..]
                        || !(cursor..layout.block_count).contains(&block)
                        || marks.as_ref().is_some_and(|marks| marks.contains(block))
                });
                return Some(Ok(std::mem::take(&mut self.contents)));
            }
        }
        if addresses.is_empty()
            && let Some(layout) =
                io.volume.get_record().clone_state.as_ref().map(|it| it.parent.get_layout())
            && let Some((block, _)) =
                self.contents.range(..layout.block_count).find(|it| *it.1 == ZERO_BLOCK[..])
        {
            addresses = vec![layout.header_block, layout.get_page_block(block / PAGE_BLOCKS)];
            self.stage = Stage::CloneMap(layout);
        }
        if addresses.is_empty() {
            return Some(Ok(std::mem::take(&mut self.contents)));
        }
        let index = io
            .volume
            .find_replica(self.get_session())
            .expect("the replica has answered")
            .get_index();
        self.batch = SessionBatch::start_read(io.volume, index, &addresses);
        self.addresses = addresses;
        None
    }
}
