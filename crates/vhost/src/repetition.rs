//! Keeps the order of overlapping requests while a write is repeated.
//!
//! A write that has timed out may have taken effect, and takes effect again when it is repeated. A
//! later write that was answered in between would be undone, and a read would show that. So such
//! requests are repeated too, until the earlier write is answered.

use std::{collections::BTreeMap, ops::Range};

struct UnansweredWrite {
    range: Range<u64>,
    /// Otherwise only a crash repeats it: it has several segments, which are answered together.
    is_repeated: bool,
}

/// The unanswered writes that can start more than once, by the order of their arrival.
#[derive(Default)]
pub struct RepeatedWrites(BTreeMap<u64, UnansweredWrite>);

impl RepeatedWrites {
    pub fn add_write(&mut self, serial: u64, range: Range<u64>, is_repeated: bool) {
        self.0.insert(serial, UnansweredWrite { range, is_repeated });
    }

    pub fn remove_write(&mut self, serial: u64) {
        self.0.remove(&serial);
    }

    /// Returns whether a result for `range` counts. A write needs to follow only the earlier writes.
    pub fn accepts_result(&self, serial: u64, range: &Range<u64>, is_read: bool) -> bool {
        let writes = self.0.iter().take_while(|&(&other, _)| is_read || other < serial);
        let mut writes = writes.map(|(_, write)| write).filter(|it| it.is_repeated || !is_read);
        !writes.any(|other| other.range.start < range.end && range.start < other.range.end)
    }
}
