//! What memory holds of one group of a checksum table: its digest and its backlog.

use std::sync::Arc;

use mirrorvol_core::{
    block::Checksum,
    digest::{PAGE_ENTRIES, Page},
};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, little_endian::U128};

use crate::index::Blob;

/// A backlog with this many entries for each of its regions is merged by the next checkpoint, since
/// that adds at most 3% to the bytes written.
const DENSE_REGION_ENTRIES: usize = 32;

/// A checksum that the table file may not hold yet. The journal stores this layout.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct BacklogEntry {
    /// The index of the region in its group.
    pub region: u8,
    /// The index of the block in its region.
    pub block: u8,
    pub checksum: U128,
}

/// A region that changed since its group was merged. The journal stores this layout.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct BacklogRegion {
    pub region: u8,
    blank_flag: u8,
    digest: U128,
}

impl BacklogRegion {
    pub fn new(region: u8, is_blank: bool, digest: Checksum) -> Self {
        Self { region, blank_flag: is_blank.into(), digest: digest.0.into() }
    }

    /// Returns whether the entries outside the backlog are zero, whatever the table file holds.
    pub fn is_blank(&self) -> bool {
        self.blank_flag != 0
    }

    /// Covers the backlog too. It is `Checksum::LOST` if the last update could not verify the page.
    pub fn get_digest(&self) -> Checksum {
        Checksum(self.digest.get())
    }
}

/// One update of a group. All lists are ascending.
#[derive(Default)]
pub struct GroupChange {
    /// The group digest afterwards.
    pub digest: Checksum,
    /// The regions whose earlier backlog entries are dropped.
    pub cleared_regions: Vec<u8>,
    pub regions: Vec<BacklogRegion>,
    pub entries: Vec<BacklogEntry>,
}

/// Immutable, so that a read keeps the state as of its start. Both lists are ascending.
#[derive(Default)]
pub struct Group {
    pub digest: Checksum,
    /// The region digests as of the last merge. `None` stands for zeros.
    pub digest_page: Option<Arc<Blob>>,
    pub regions: Box<[BacklogRegion]>,
    pub entries: Box<[BacklogEntry]>,
}

impl Group {
    pub fn apply_change(&self, change: &GroupChange) -> Self {
        let is_kept =
            |entry: &&BacklogEntry| change.cleared_regions.binary_search(&entry.region).is_err();
        let kept_entries: Vec<_>;
        let old_entries = if change.cleared_regions.is_empty() {
            &self.entries[..]
        } else {
            kept_entries = self.entries.iter().filter(is_kept).copied().collect();
            &kept_entries
        };
        Self {
            digest: change.digest,
            digest_page: self.digest_page.clone(),
            regions: merge_sorted(&self.regions, &change.regions, |region| region.region),
            entries: merge_sorted(old_entries, &change.entries, |it| (it.region, it.block)),
        }
    }

    pub fn find_region(&self, region: u8) -> Option<&BacklogRegion> {
        let index = self.regions.binary_search_by_key(&region, |found| found.region).ok()?;
        Some(&self.regions[index])
    }

    pub fn get_entries(&self, region: u8) -> &[BacklogEntry] {
        let entries = &self.entries[self.entries.partition_point(|it| it.region < region)..];
        let entries = &entries[..entries.len().min(PAGE_ENTRIES)];
        &entries[..entries.partition_point(|entry| entry.region == region)]
    }

    /// Overwrites the entries of `page` that the backlog has for `region`.
    pub fn apply_backlog(&self, region: u8, page: &mut Page) {
        for entry in self.get_entries(region) {
            page.set_entry(entry.block.into(), Checksum(entry.checksum.get()));
        }
    }

    /// Returns the current region digests, given those as of the last merge.
    pub fn get_region_digests(&self, merged_digests: &Page) -> Page {
        let mut digests = merged_digests.clone();
        for region in &self.regions {
            digests.set_entry(region.region.into(), region.get_digest());
        }
        digests
    }

    pub fn get_backlog_bytes(&self) -> u64 {
        (size_of_val(&*self.regions) + size_of_val(&*self.entries)) as u64
    }

    /// Returns whether a merge is cheap: the backlog is dense, or it only punches a hole.
    pub fn should_merge(&self) -> bool {
        self.digest == Checksum::ZERO
            || self.entries.len() >= DENSE_REGION_ENTRIES * self.regions.len().max(1)
    }
}

/// An element of `newer` replaces the element of `older` that has its key.
fn merge_sorted<T: Copy, K: Ord>(
    mut older: &[T],
    newer: &[T],
    get_key: impl Fn(&T) -> K,
) -> Box<[T]> {
    let mut merged = Vec::with_capacity(older.len() + newer.len());
    for element in newer {
        let position = older.binary_search_by_key(&get_key(element), &get_key);
        let (Ok(index) | Err(index)) = position;
        merged.extend_from_slice(&older[..index]);
        merged.push(*element);
        older = &older[index + usize::from(position.is_ok())..];
    }
    merged.extend_from_slice(older);
    merged.into()
}
