//! Reads blocks of a snapshot from an outdated replica. That does not change before its resync, so
//! its separate replies have one position.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::operations::SnapshotIo;
use crate::{
    block::ZERO_BLOCK,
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
