//! Verified pages, by digest. A digest identifies its content, so no entry is ever outdated.

use std::sync::Arc;

use mirrorvol_core::digest::Page;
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

    pub fn insert_page(&self, digest: u128, page: Arc<Page>) {
        let Some(index) = self.choose_set(digest) else { return };
        let mut sets = self.sets.lock();
        sets.resize(self.set_count, Default::default());
        sets[index].rotate_right(1);
        sets[index][0] = Some((digest, page));
    }

    pub fn release_pages(&self) {
        *self.sets.lock() = Vec::new();
    }

    fn choose_set(&self, digest: u128) -> Option<usize> {
        ((digest >> 64) as usize).checked_rem(self.set_count)
    }
}
