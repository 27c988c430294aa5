//! A sparse file in memory that remembers every unsynced version of each page.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use fastrand::Rng;
use mirrorvol_bench::sector::SECTOR_BYTES;

pub const PAGE_BYTES: u64 = 4096;
const ZERO_PAGE: [u8; PAGE_BYTES as usize] = [0; _];

/// `None` is a hole.
type Page = Option<Arc<[u8; PAGE_BYTES as usize]>>;

#[derive(Default)]
pub struct VolatileFile {
    pages: BTreeMap<u64, Arc<[u8; PAGE_BYTES as usize]>>,
    /// The former versions of each unsynced page. The first one is durable.
    former_pages: BTreeMap<u64, Vec<Page>>,
    length_bytes: u64,
    durable_length_bytes: u64,
}

fn get_page_indexes(range: &Range<u64>) -> Range<u64> {
    range.start / PAGE_BYTES..range.end.div_ceil(PAGE_BYTES)
}

/// Returns the part of `range` in the page, as offsets in that page.
fn get_page_part(range: &Range<u64>, page_index: u64) -> Range<usize> {
    let start = page_index * PAGE_BYTES;
    range.start.saturating_sub(start) as usize..(range.end - start).min(PAGE_BYTES) as usize
}

impl VolatileFile {
    pub fn get_length_bytes(&self) -> u64 {
        self.length_bytes
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        self.pages.len() as u64 * PAGE_BYTES
    }

    pub fn is_allocated(&self, range: &Range<u64>) -> bool {
        get_page_indexes(range).all(|index| self.pages.contains_key(&index))
    }

    pub fn find_data(&self, offset_bytes: u64) -> Option<u64> {
        let (index, _) = self.pages.range(offset_bytes / PAGE_BYTES..).next()?;
        Some(offset_bytes.max(index * PAGE_BYTES)).filter(|offset| *offset < self.length_bytes)
    }

    pub fn find_hole(&self, offset_bytes: u64) -> Option<u64> {
        let index = (offset_bytes / PAGE_BYTES..).find(|index| !self.pages.contains_key(index))?;
        (offset_bytes < self.length_bytes)
            .then(|| (index * PAGE_BYTES).clamp(offset_bytes, self.length_bytes))
    }

    pub fn read_range(&self, range: Range<u64>) -> Vec<u8> {
        let range = range.start..range.end.min(self.length_bytes).max(range.start);
        let mut data = Vec::new();
        for index in get_page_indexes(&range) {
            let page = self.pages.get(&index).map_or(&ZERO_PAGE, Arc::as_ref);
            data.extend_from_slice(&page[get_page_part(&range, index)]);
        }
        data
    }

    pub fn write_data(&mut self, offset_bytes: u64, mut data: &[u8]) {
        let range = offset_bytes..offset_bytes + data.len() as u64;
        for index in get_page_indexes(&range) {
            let part = get_page_part(&range, index);
            let mut page = self.pages.get(&index).map_or(ZERO_PAGE, |page| **page);
            page[part.clone()].copy_from_slice(&data[..part.len()]);
            data = &data[part.len()..];
            self.replace_page(index, Some(Arc::new(page)));
        }
        self.length_bytes = self.length_bytes.max(range.end);
    }

    pub fn punch_hole(&mut self, range: Range<u64>) {
        let pages: Vec<_> = self
            .pages
            .range(get_page_indexes(&range))
            .map(|(index, page)| (*index, page.clone()))
            .collect();
        for (index, mut page) in pages {
            let part = get_page_part(&range, index);
            let is_partial = part.len() < page.len();
            Arc::make_mut(&mut page)[part].fill(0);
            self.replace_page(index, is_partial.then_some(page));
        }
    }

    pub fn allocate_range(&mut self, range: &Range<u64>) {
        let page = Arc::new(ZERO_PAGE);
        for index in get_page_indexes(range) {
            self.pages.entry(index).or_insert_with(|| page.clone());
        }
    }

    pub fn set_length(&mut self, length_bytes: u64) {
        self.punch_hole(length_bytes..u64::MAX - PAGE_BYTES);
        self.length_bytes = length_bytes;
    }

    /// Leaves the other pages unsynced, as a direct `O_DSYNC` write may.
    pub fn sync_range(&mut self, range: &Range<u64>) {
        get_page_indexes(range).for_each(|index| drop(self.former_pages.remove(&index)));
        self.durable_length_bytes = self.durable_length_bytes.max(range.end);
    }

    pub fn sync_all(&mut self) {
        self.former_pages.clear();
        self.durable_length_bytes = self.length_bytes;
    }

    /// Each unsynced sector, and the length, stays with probability `keep_ratio`, and otherwise
    /// returns to a former version. Returns the number of sectors that changed.
    pub fn lose_unsynced_changes(&mut self, keep_ratio: f64, random: &mut Rng) -> u64 {
        let mut lost_sector_count = 0;
        for (index, versions) in std::mem::take(&mut self.former_pages) {
            let mut page = self.pages.get(&index).map_or(ZERO_PAGE, |page| **page);
            for (sector_index, sector) in page.chunks_mut(SECTOR_BYTES).enumerate() {
                if random.f64() >= keep_ratio {
                    let is_durable = random.f64() >= keep_ratio;
                    let version =
                        &versions[if is_durable { 0 } else { random.usize(..versions.len()) }];
                    let former =
                        &version.as_deref().unwrap_or(&ZERO_PAGE)[sector_index * SECTOR_BYTES..];
                    lost_sector_count += u64::from(*sector != former[..SECTOR_BYTES]);
                    sector.copy_from_slice(&former[..SECTOR_BYTES]);
                }
            }
            let is_allocated = page != ZERO_PAGE || versions[0].is_some();
            self.replace_page(index, is_allocated.then(|| Arc::new(page)));
        }
        let is_length_kept = random.f64() < keep_ratio;
        self.set_length(if is_length_kept { self.length_bytes } else { self.durable_length_bytes });
        self.sync_all();
        lost_sector_count
    }

    fn replace_page(&mut self, index: u64, page: Page) {
        let former = match page {
            Some(page) => self.pages.insert(index, page),
            None => self.pages.remove(&index),
        };
        self.former_pages.entry(index).or_default().push(former);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn power_loss_keeps_only_synced_pages_and_length() {
        let mut file = VolatileFile::default();
        file.write_data(0, &[1; 3 * 4096]);
        file.sync_all();
        file.write_data(0, &[2; 2 * 4096]);
        file.sync_range(&(4096..8192));
        file.punch_hole(8192..3 * 4096);
        file.write_data(1 << 20, &[3]);
        assert_eq!(file.read_range(8190..8194), [2, 2, 0, 0]);

        assert_eq!(file.lose_unsynced_changes(0.0, &mut Rng::with_seed(0)), 8 + 8 + 1);
        assert_eq!(file.read_range(0..2 << 20), [[1; 4096], [2; 4096], [1; 4096]].concat());
    }

    #[test]
    fn power_loss_tears_pages_between_all_their_versions() {
        let mut file = VolatileFile::default();
        file.set_length(1 << 16);
        file.sync_all();
        (1..=2).for_each(|byte| file.write_data(0, &[byte; 1 << 16]));
        file.lose_unsynced_changes(0.5, &mut Rng::with_seed(0));
        let data = file.read_range(0..1 << 16);
        assert!(data.chunks(SECTOR_BYTES).all(|sector| sector == [sector[0]; SECTOR_BYTES]));
        assert!(data.chunks(4096).any(|page| (0..=2).all(|byte| page.contains(&byte))));
    }
}
