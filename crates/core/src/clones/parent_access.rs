//! The layer's outstanding queries of the parent, and the scans that find its holes.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;

use super::{CloneHost, ParentError, ParentPriority, ParentQuery, ParentReply, map::CloneMap};
use crate::{bitmap::BlockSet, block::Extent};

#[derive(Clone, Hash)]
enum Scan {
    Running {
        id: u64,
    },
    /// In the present pass.
    Failed(ParentError),
}

#[derive(Clone, Hash)]
pub struct ParentAccess {
    /// The blocks of one scan.
    window_blocks: u64,
    next_id: u64,
    /// An entry for each query whose result is still needed.
    results: BTreeMap<u64, Option<Result<ParentReply, ParentError>>>,
    /// By first block.
    scans: BTreeMap<u64, Scan>,
    /// The first block of each finished scan.
    scanned_windows: BlockSet,
}

impl ParentAccess {
    pub fn new(window_blocks: u64) -> Self {
        let (next_id, results, scans, scanned_windows) = Default::default();
        Self { window_blocks, next_id, results, scans, scanned_windows }
    }

    pub fn store_result(&mut self, id: u64, result: Result<ParentReply, ParentError>) {
        self.results.entry(id).and_modify(|entry| *entry = Some(result));
    }

    fn start_query(&mut self, host: &mut dyn CloneHost, query: ParentQuery) -> u64 {
        self.next_id += 1;
        self.results.insert(self.next_id, None);
        host.query_parent(self.next_id, query);
        self.next_id
    }

    fn poll_query(&mut self, id: u64) -> Option<Result<ParentReply, ParentError>> {
        let result = self.results.get_mut(&id)?.take()?;
        self.cancel_query(id);
        Some(result)
    }

    pub fn cancel_query(&mut self, id: u64) {
        self.results.remove(&id);
    }

    pub fn start_read(
        &mut self,
        host: &mut dyn CloneHost,
        extent: Extent,
        priority: ParentPriority,
    ) -> u64 {
        self.start_query(host, ParentQuery::Read(extent, priority))
    }

    pub fn poll_read(&mut self, id: u64) -> Option<Result<Bytes, ParentError>> {
        Some(self.poll_query(id)?.map(|reply| match reply {
            ParentReply::Data(data) => data,
            ParentReply::Blocks(_) => unreachable!("the reply to read {id} has no data"),
        }))
    }

    /// Returns the blocks of the scan that includes `block`.
    pub fn get_window(&self, map: &CloneMap, block: u64) -> Range<u64> {
        let start = block - block % self.window_blocks;
        start..map.layout.block_count.min(start + self.window_blocks)
    }

    /// Begins a pass. Where the parent has a hole, the volume's content is the clone's.
    pub fn poll_scans(&mut self, map: &mut CloneMap) {
        for (first_block, scan) in std::mem::take(&mut self.scans) {
            let Scan::Running { id } = scan else { continue };
            let scan = match self.poll_query(id) {
                None => scan,
                // A lost page of the parent's maps hides its holes, and only reads show what is lost.
                Some(Err(ParentError::Corrupt)) => {
                    self.scanned_windows.insert_range(first_block..first_block + 1);
                    continue;
                }
                Some(Err(error)) => Scan::Failed(error),
                Some(Ok(ParentReply::Blocks(data_blocks))) => {
                    let mut holes = BlockSet::default();
                    holes.insert_range(self.get_window(map, first_block));
                    holes.remove_all(&data_blocks);
                    map.remove_candidates(&holes);
                    self.scanned_windows.insert_range(first_block..first_block + 1);
                    continue;
                }
                Some(Ok(ParentReply::Data(_))) => unreachable!("the reply to scan {id} has data"),
            };
            self.scans.insert(first_block, scan);
        }
    }

    /// Returns whether the parent's holes around `block` are known, and otherwise scans for them.
    pub fn poll_scan(
        &mut self,
        host: &mut dyn CloneHost,
        map: &CloneMap,
        block: u64,
    ) -> Result<bool, ParentError> {
        let window = self.get_window(map, block);
        match self.scans.get(&window.start) {
            _ if self.scanned_windows.contains(window.start) => Ok(true),
            Some(Scan::Running { .. }) => Ok(false),
            Some(Scan::Failed(error)) => Err(error.clone()),
            None => {
                let id = self.start_query(host, ParentQuery::FindData(window.clone()));
                self.scans.insert(window.start, Scan::Running { id });
                Ok(false)
            }
        }
    }
}
