//! Reads the watermark and both checkpoints, and checks whose directory this is. Writes nothing.

use std::cmp::Reverse;

use bytes::Bytes;

use super::{OpenError, Recovery, check_frame};
use crate::{
    buffer::PAGE_BYTES,
    disk::{Disk, FileId},
    format::{
        DiskLabel, LogCursor, NodeIdentity, Stamp,
        checkpoint::{CheckpointHeader, StoredReplica},
        stamp::{INSTALL_WATERMARK_SLOT, WATERMARK_SLOT_COUNT, Watermark},
    },
};

pub struct LoadedCheckpoint {
    pub slot: u8,
    pub header: CheckpointHeader,
    pub replicas: Vec<StoredReplica>,
    /// The other slot has a newer header, and invalid frames.
    pub is_fallback: bool,
}

pub struct Headers {
    pub watermark: Option<Stamp>,
    /// Images may hold the unlogged installs before this cursor.
    pub install_cursor: Option<LogCursor>,
    /// The newest one that is valid.
    pub checkpoint: Option<LoadedCheckpoint>,
}

impl<D: Disk> Recovery<'_, D> {
    pub(super) fn read_headers(&mut self, identity: &NodeIdentity) -> Result<Headers, OpenError> {
        let mut watermarks = Vec::new();
        for slot in 0..WATERMARK_SLOT_COUNT {
            let page = self.read_pages(FileId::Watermark, slot, 1)?;
            watermarks.extend(check_frame(FileId::Watermark, Watermark::decode_page(&page))?);
        }
        let watermark = watermarks.into_iter().max_by_key(|watermark| watermark.stamp.number);
        let mut candidates = Vec::new();
        for slot in [0, 1] {
            let file = FileId::Checkpoint(slot);
            let page = self.read_pages(file, 0, 1)?;
            let header = check_frame(file, CheckpointHeader::decode_header(&page))?;
            candidates.extend(header.map(|header| (slot, header)));
        }

        let labels =
            candidates.iter().map(|(slot, header)| (FileId::Checkpoint(*slot), &header.label));
        let labels = labels.chain(watermark.iter().map(|mark| (FileId::Watermark, &mark.label)));
        let label = choose_label(&labels.collect::<Vec<_>>(), identity)?;
        let watermark = watermark.filter(|mark| Some(&mark.label) == label.as_ref());
        let watermark = watermark.map(|mark| mark.stamp);
        let page = self.read_pages(FileId::Watermark, INSTALL_WATERMARK_SLOT, 1)?;
        let install_cursor = check_frame(FileId::Watermark, Watermark::decode_page(&page))?
            .filter(|mark| Some(&mark.label) == label.as_ref())
            .map(|mark| mark.stamp.cursor);
        candidates.retain(|(_, header)| Some(&header.label) == label.as_ref());
        candidates.sort_by_key(|(_, header)| Reverse(header.stamp.number));

        for (index, (slot, header)) in candidates.into_iter().enumerate() {
            let file = FileId::Checkpoint(slot);
            let page_count = header.length.min(self.lengths[&file]) / PAGE_BYTES as u64;
            let pages = self.read_pages(file, 0, page_count)?;
            if let Some(replicas) = check_frame(file, header.decode_replicas(&pages))? {
                let checkpoint =
                    Some(LoadedCheckpoint { slot, header, replicas, is_fallback: index > 0 });
                return Ok(Headers { watermark, install_cursor, checkpoint });
            }
        }
        Ok(Headers { watermark, install_cursor, checkpoint: None })
    }

    /// Returns no bytes if the file is missing.
    fn read_pages(
        &mut self,
        file: FileId,
        first_page: u64,
        page_count: u64,
    ) -> Result<Bytes, OpenError> {
        if !self.lengths.contains_key(&file) {
            return Ok(Bytes::new());
        }
        let [start, end] =
            [first_page, first_page + page_count].map(|page| page * PAGE_BYTES as u64);
        Ok(self.read_range(file, start..end)?.unwrap_or_default())
    }
}

/// Returns the label that most files have, since one may be from before the latest format. A tie
/// goes to the last one, which is the watermark's.
fn choose_label(
    labels: &[(FileId, &DiskLabel)],
    identity: &NodeIdentity,
) -> Result<Option<DiskLabel>, OpenError> {
    if let Some(&(file, label)) = labels.iter().find(|(_, label)| label.identity != *identity) {
        let NodeIdentity { cluster, node } = label.identity.clone();
        return Err(OpenError::ForeignDirectory { file, cluster, node });
    }
    let count_copies =
        |label: &&DiskLabel| labels.iter().filter(|(_, other)| other == label).count();
    Ok(labels.iter().map(|&(_, label)| label).max_by_key(count_copies).cloned())
}
