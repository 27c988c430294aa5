//! The durable form of a table's groups: a queue of segments in the index file.
//!
//! A checkpoint appends one segment with a record for each group that changed. It also repeats, in
//! full, the groups whose last complete record is oldest, which lets it drop the oldest segments.
//!
//! Invariant: the segments hold a complete record of every group, and all its later changes.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use mirrorvol_core::block::Checksum;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes};

use super::group::{BacklogEntry, BacklogRegion, Group, GroupChange};
use crate::{
    format::frame::{FrameError, take_value},
    index::{Blob, BlobAddress, IndexFile},
};

/// Each segment repeats at least one in this many groups, which bounds the number of segments.
const MAX_SEGMENT_COUNT: usize = 64;

pub type GroupMap = BTreeMap<u64, Arc<Group>>;

#[derive(Serialize, Deserialize)]
struct Record {
    group: u64,
    /// The change applies to a group with `digest_page` and no backlog.
    is_complete: bool,
    digest_page: Option<BlobAddress>,
    digest: u128,
    cleared_regions: Bytes,
    regions: Bytes,
    entries: Bytes,
}

impl Record {
    fn new(
        group: u64,
        digest: Checksum,
        regions: &[BacklogRegion],
        entries: &[BacklogEntry],
    ) -> Self {
        Self {
            group,
            is_complete: false,
            digest_page: None,
            digest: digest.0,
            cleared_regions: Bytes::new(),
            regions: Bytes::copy_from_slice(regions.as_bytes()),
            entries: Bytes::copy_from_slice(entries.as_bytes()),
        }
    }

    fn decode_change(&self) -> Option<GroupChange> {
        Some(GroupChange {
            digest: Checksum(self.digest),
            cleared_regions: self.cleared_regions.to_vec(),
            regions: <[BacklogRegion]>::ref_from_bytes(&self.regions).ok()?.to_vec(),
            entries: <[BacklogEntry]>::ref_from_bytes(&self.entries).ok()?.to_vec(),
        })
    }
}

#[derive(Default)]
pub struct Journal {
    segments: VecDeque<Blob>,
    /// The number of the segment that `records` will become. Numbers are not stored.
    next_number: u64,
    records: Vec<u8>,
    /// For each group, the number of the segment with its last complete record.
    numbers: BTreeMap<u64, u64>,
    /// The pairs of `numbers`, as (number, group).
    groups_by_age: BTreeSet<(u64, u64)>,
}

impl Journal {
    pub fn list_segments(&self) -> Vec<BlobAddress> {
        self.segments.iter().map(|segment| segment.address).collect()
    }

    pub fn get_unwritten_bytes(&self) -> u64 {
        self.records.len() as u64
    }

    pub fn record_group(&mut self, index: u64, group: &Group) {
        let record = Record::new(index, group.digest, &group.regions, &group.entries);
        let digest_page = group.digest_page.as_ref().map(|blob| blob.address);
        self.append_record(&Record { is_complete: true, digest_page, ..record });
        self.mark_complete(index);
    }

    pub fn record_change(&mut self, index: u64, change: &GroupChange) {
        let record = Record::new(index, change.digest, &change.regions, &change.entries);
        let cleared_regions = Bytes::copy_from_slice(&change.cleared_regions);
        self.append_record(&Record { cleared_regions, ..record });
    }

    /// Stops repeating a group whose last record is complete and empty.
    pub fn forget_group(&mut self, index: u64) {
        if let Some(number) = self.numbers.remove(&index) {
            self.groups_by_age.remove(&(number, index));
        }
    }

    /// Returns the next segment, or `None` if nothing changed. The repeated groups take as many
    /// bytes as the changes, so the journal stays within a small multiple of the backlog.
    pub fn build_segment(&mut self, groups: &GroupMap) -> Option<Vec<u8>> {
        let min_bytes = Some(2 * self.records.len()).filter(|&bytes| bytes > 0)?;
        let mut remaining_count = groups.len().div_ceil(MAX_SEGMENT_COUNT);
        while let Some(&(number, index)) = self.groups_by_age.first()
            && number < self.next_number
            && (remaining_count > 0 || self.records.len() < min_bytes)
        {
            self.record_group(index, &groups[&index]);
            remaining_count = remaining_count.saturating_sub(1);
        }
        Some(self.records.clone())
    }

    /// `segment` holds the result of the last call of `build_segment`.
    pub fn append_segment(&mut self, segment: Blob) {
        self.segments.push_back(segment);
        self.records = Vec::new();
        self.next_number += 1;
        let oldest_number = self.groups_by_age.first().map_or(self.next_number, |oldest| oldest.0);
        let needed_count = (self.next_number - oldest_number) as usize;
        self.segments.drain(..self.segments.len() - needed_count);
    }

    fn append_record(&mut self, record: &Record) {
        rmp_serde::encode::write(&mut self.records, record).expect("records have an encoding");
    }

    fn mark_complete(&mut self, index: u64) {
        self.forget_group(index);
        self.numbers.insert(index, self.next_number);
        self.groups_by_age.insert((self.next_number, index));
    }
}

/// Rebuilds a journal and its groups from the segments, oldest first.
#[derive(Default)]
pub struct JournalReplay {
    journal: Journal,
    /// A digest page is reserved only at the end, since a replaced one may be another blob by now.
    groups: BTreeMap<u64, (Group, Option<BlobAddress>)>,
}

impl JournalReplay {
    /// `records` is the verified content of `segment`.
    pub fn apply_segment(&mut self, segment: Blob, mut records: &[u8]) -> Result<(), FrameError> {
        while !records.is_empty() {
            let record: Record = take_value(&mut records)?;
            let change = record.decode_change().ok_or(FrameError::Invalid)?;
            if record.is_complete {
                self.groups.insert(record.group, (Group::default(), record.digest_page));
                self.journal.mark_complete(record.group);
            }
            if let Some((group, _)) = self.groups.get_mut(&record.group) {
                *group = group.apply_change(&change);
            }
        }
        self.journal.append_segment(segment);
        Ok(())
    }

    pub fn finish_replay(self, index_file: &IndexFile) -> (Journal, GroupMap) {
        let reserve_page = |address| Arc::new(index_file.reserve_blob(address));
        let groups = self.groups.into_iter().map(|(index, (group, address))| {
            (index, Arc::new(Group { digest_page: address.map(reserve_page), ..group }))
        });
        (self.journal, groups.collect())
    }

    /// Returns the groups without their digest pages, for a journal that lacks a segment.
    pub fn into_backlogs(self) -> GroupMap {
        self.groups.into_iter().map(|(index, (group, _))| (index, Arc::new(group))).collect()
    }
}
