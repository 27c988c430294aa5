//! Metadata contexts: which ones an export offers, and which ones a client has selected.

use crate::{
    protocol::{BASE_ALLOCATION, BASE_ALLOCATION_ID},
    state::ContextSelection,
};

/// QEMU's extension. The name of a bitmap follows.
const DIRTY_BITMAP_PREFIX: &str = "qemu:dirty-bitmap:";

pub fn get_context_id(bitmap_index: Option<usize>) -> u32 {
    bitmap_index.map_or(BASE_ALLOCATION_ID, |index| BASE_ALLOCATION_ID + 1 + index as u32)
}

/// The queries of one `OPT_LIST_META_CONTEXT` or `OPT_SET_META_CONTEXT`.
#[derive(Debug, PartialEq)]
pub struct ContextQueries<'a> {
    pub export_name: &'a str,
    pub queries: Vec<&'a str>,
    /// In a listing, a query that ends with a colon matches by prefix, and no query matches all.
    pub is_listing: bool,
}

impl ContextQueries<'_> {
    fn matches_context(&self, context: &str) -> bool {
        let is_prefix = |query: &&str| query.ends_with(':') && context.starts_with(query);
        self.queries.contains(&context)
            || self.is_listing && (self.queries.is_empty() || self.queries.iter().any(is_prefix))
    }

    pub fn may_match_bitmaps(&self) -> bool {
        self.matches_context(DIRTY_BITMAP_PREFIX)
            || self.queries.iter().any(|query| query.starts_with(DIRTY_BITMAP_PREFIX))
    }

    pub fn select_contexts(&self, mut bitmap_names: Vec<String>) -> ContextSelection {
        bitmap_names.retain(|name| self.matches_context(&format!("{DIRTY_BITMAP_PREFIX}{name}")));
        let has_allocation = self.matches_context(BASE_ALLOCATION);
        ContextSelection { export_name: self.export_name.to_owned(), has_allocation, bitmap_names }
    }
}

impl ContextSelection {
    /// Yields each context's id and name.
    pub(crate) fn list_contexts(&self) -> impl Iterator<Item = (u32, String)> {
        let allocation = self.has_allocation.then(|| (BASE_ALLOCATION_ID, BASE_ALLOCATION.into()));
        let bitmaps = (self.bitmap_names.iter().enumerate()).map(|(index, name)| {
            (get_context_id(Some(index)), format!("{DIRTY_BITMAP_PREFIX}{name}"))
        });
        allocation.into_iter().chain(bitmaps)
    }
}
