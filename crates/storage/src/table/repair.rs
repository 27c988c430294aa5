//! Rebuilds a table page from two unreliable versions of its entries.

use mirrorvol_core::{
    block::CHECKSUM_BYTES,
    digest::{PAGE_ENTRIES, Page},
};

const SECTOR_ENTRIES: usize = 512 / CHECKSUM_BYTES;
/// The search tries every combination of this many choices.
const MAX_CHOICE_COUNT: usize = PAGE_ENTRIES / SECTOR_ENTRIES;

/// Returns a combination of the entries of `stored` and `computed` for which `has_digest` holds.
///
/// `computed` comes from the image, so it is wrong for a block that is corrupt or was overwritten
/// by an interrupted checkpoint. A few differing entries are chosen one by one, and many by sector.
pub fn find_matching_page(
    stored: &Page,
    computed: &Page,
    has_digest: impl Fn(&Page) -> bool,
) -> Option<Page> {
    let is_different = |&index: &usize| stored.get_entry(index) != computed.get_entry(index);
    let indexes: Vec<_> = (0..PAGE_ENTRIES).filter(is_different).collect();
    let unit = if indexes.len() <= MAX_CHOICE_COUNT { 1 } else { SECTOR_ENTRIES };
    let choices: Vec<_> = indexes.chunk_by(|left, right| left / unit == right / unit).collect();
    let build_candidate = |computed_mask: u32| {
        let mut candidate = stored.clone();
        let chosen = choices.iter().enumerate().filter(|(bit, _)| computed_mask >> bit & 1 == 1);
        for &index in chosen.flat_map(|(_, indexes)| *indexes) {
            candidate.set_entry(index, computed.get_entry(index));
        }
        candidate
    };
    (1..1 << choices.len()).rev().map(build_candidate).find(has_digest)
}
