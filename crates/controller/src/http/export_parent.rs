//! The part of a replica's export that comes from the parent of a clone.
//!
//! The replica's own map decides which blocks those are, since it may be behind the record.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use mirrorvol_api::{ErrorCode, export::ExportFrame};
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_LENGTH, Extent},
    clones::{CloneParent, PAGE_BLOCKS, ParentError, decode_page},
    snapshot::ReadPriority,
};
use mirrorvol_owner::ParentReader;

use crate::{context::Context, failure::Failure};

pub struct ParentBlocks {
    size_bytes: u64,
    /// The blocks that are unset if the replica has zeros there, without the parent's holes.
    candidates: BlockSet,
    /// The error makes every unset block count as corrupt, so that the others can still be saved.
    reader: Result<Arc<ParentReader>, ParentError>,
}

impl ParentBlocks {
    /// `read_map_block` returns a verified block of the replica.
    pub async fn load_map<F: Future<Output = Result<Bytes, Failure>>>(
        context: &Context,
        parent: &CloneParent,
        read_map_block: impl Fn(u64) -> F,
    ) -> Result<Self, Failure> {
        let (layout, mut candidates) = (parent.get_layout(), BlockSet::default());
        let blocks =
            layout.decode_cursor(&read_map_block(layout.header_block).await?)..layout.block_count;
        let mut reader = Ok(context.owners.get_parent_reader(parent));
        candidates.insert_range(blocks.clone());
        if let Some(open) = reader.as_ref().ok().filter(|_| !blocks.is_empty()) {
            match open.find_data(blocks, ReadPriority::Background).await {
                Ok(data_blocks) => candidates = data_blocks,
                Err(ParentError::Corrupt) => {}
                Err(error) => reader = Err(error),
            }
        }
        for index in 0..layout.block_count.div_ceil(PAGE_BLOCKS) {
            if candidates.count_in_range(index * PAGE_BLOCKS..(index + 1) * PAGE_BLOCKS) > 0 {
                let page = read_map_block(layout.get_page_block(index)).await?;
                candidates.remove_all(&decode_page(index, &page));
            }
        }
        Ok(Self { size_bytes: parent.size_bytes, candidates, reader })
    }

    pub fn get_warning(&self) -> Option<String> {
        let error = self.reader.as_ref().err()?;
        Some(format!(
            "the blocks that the replica has not copied yet count as corrupt, because {error}"
        ))
    }

    /// Returns the unset runs of `blocks`, in which only `data_extents` are not zero on the replica.
    pub fn list_unset_extents(&self, blocks: Range<u64>, data_extents: &[Extent]) -> Vec<Extent> {
        let mut unset = BlockSet::default();
        unset.insert_range(blocks.clone());
        unset.retain_all(&self.candidates);
        data_extents.iter().for_each(|extent| unset.remove_range(extent.to_range()));
        unset.iterate_ranges(blocks).map(Extent::from_range).collect()
    }

    pub async fn read_frames(&self, extent: Extent) -> Result<Vec<ExportFrame>, Failure> {
        if let Some(frame) = self.read_frame(extent).await? {
            return Ok(vec![frame]);
        }
        let mut frames = Vec::new();
        for block in extent.to_range() {
            let frame = self.read_frame(Extent::from_block(block)).await?;
            frames
                .push(frame.unwrap_or(ExportFrame::Corrupt { offset_bytes: block * BLOCK_LENGTH }));
        }
        Ok(frames)
    }

    /// Returns `None` if a block of `extent` is lost.
    async fn read_frame(&self, extent: Extent) -> Result<Option<ExportFrame>, Failure> {
        let Ok(reader) = &self.reader else { return Ok(None) };
        let offset_bytes = extent.first_block * BLOCK_LENGTH;
        match reader.read_extent(extent, ReadPriority::Background).await {
            Ok(mut data) => {
                data.truncate((self.size_bytes - offset_bytes) as usize);
                Ok(Some(ExportFrame::Data { offset_bytes, data }))
            }
            Err(ParentError::Corrupt) => Ok(None),
            Err(error) => Err(Failure::new(ErrorCode::VolumeUnavailable, error.to_string())),
        }
    }
}
