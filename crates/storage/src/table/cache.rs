//! Verified pages, by digest. A digest identifies its content, so no entry is ever outdated.

use std::sync::Arc;

use mirrorvol_core::digest::{DigestLevel, Page};
use parking_lot::Mutex;

/// Each digest can be in this many slots. The least recently used one is replaced.
const SET_SLOTS: usize = 4;

type Slot = Option<(u128, Arc<Page>)>;

pub struct PageCache {
    set_count: usize,
    /// Empty until the first insertion.
    sets: Mutex<Vec<[Slot; SET_SLOTS]>>,
}

impl PageCache {
    pub fn new(capacity_bytes: u64) -> Self {
        let set_count = capacity_bytes as usize / (SET_SLOTS * size_of::<Page>());
        Self { set_count, sets: Mutex::default() }
    }

    pub fn find_page(&self, digest: u128) -> Option<Arc<Page>> {
        let mut sets = self.sets.lock();
        let set = sets.get_mut(self.choose_set(digest)?)?;
        let index = set.iter().flatten().position(|(found, _)| *found == digest)?;
        set[..=index].rotate_right(1);
        set[0].as_ref().map(|(_, page)| page.clone())
    }

    /// `level` is that of `digest`. A table page counts as the least recently used until its second
    /// use. So scattered reads do not evict the digest pages, each of which 256 table pages need.
    pub fn insert_page(&self, digest: u128, page: Arc<Page>, level: DigestLevel) {
        let Some(index) = self.choose_set(digest) else { return };
        let mut sets = self.sets.lock();
        sets.resize(self.set_count, Default::default());
        let set = &mut sets[index];
        let slot = set.iter().flatten().count().min(SET_SLOTS - 1);
        set[slot] = Some((digest, page));
        if level == DigestLevel::Group {
            set[..=slot].rotate_right(1);
        }
    }

    pub fn release_pages(&self) {
        *self.sets.lock() = Vec::new();
    }

    fn choose_set(&self, digest: u128) -> Option<usize> {
        ((digest >> 64) as usize).checked_rem(self.set_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_pages_that_are_used_once_evict_no_other_page() {
        let cache = PageCache::new((SET_SLOTS * size_of::<Page>()) as u64);
        cache.insert_page(0, Arc::new(Page::ZERO), DigestLevel::Group);
        for digest in 1..100 {
            cache.insert_page(digest, Arc::new(Page::ZERO), DigestLevel::Region);
            assert!(digest != 50 || cache.find_page(digest).is_some());
        }
        assert!([0, 50, 99].into_iter().all(|digest| cache.find_page(digest).is_some()));
        assert!(cache.find_page(98).is_none());
    }
}
