//! Writes that the disk confirms, and then does not hold. No operation reports an error.

use std::ops::Range;

use super::{
    SimulatedDisk,
    file::{Change, FileContent, PAGE},
};
use crate::{
    disk::{DiskError, FileId},
    format::stamp::has_stamp_magic,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SilentFaultKind {
    /// The write changes nothing.
    Lost,
    /// The pages of the write replace random other pages of `SilentFaults::files`.
    Misdirected,
    /// The write is stored until `SimulatedDisk::revert_writes`.
    Reverted,
}

/// Selects the writes that a silent fault affects. Each buffer of an operation, and each punched
/// hole, counts as one write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SilentFaults {
    pub kind: SilentFaultKind,
    pub files: Vec<FileId>,
    /// The share of the writes to `files` that are affected.
    pub percent: u8,
    /// The faults end after this many more affected writes.
    pub remaining_count: u64,
}

#[derive(Clone, Default)]
pub(super) struct SilentDamage {
    damaged_ranges: Vec<(FileId, Range<u64>)>,
    damaged_stamps: Vec<FileId>,
    /// The range of each `Reverted` write, and the content of its file before it.
    revertible_writes: Vec<(FileId, Range<u64>, FileContent)>,
}

fn contains_stamp(content: &FileContent, range: &Range<u64>) -> bool {
    let mut pages = content.pages.range(range.start / PAGE..range.end.div_ceil(PAGE));
    pages.any(|(_, page)| has_stamp_magic(page))
}

impl SilentDamage {
    /// `expected` is the content that `file` would have without the fault.
    fn record_range(&mut self, file: FileId, range: Range<u64>, expected: &FileContent) {
        if contains_stamp(expected, &range) {
            self.damaged_stamps.push(file);
        }
        self.damaged_ranges.push((file, range));
    }
}

impl SimulatedDisk {
    /// Returns whether a page that overlaps `range` holds a stamp. While an image grows, that need
    /// not be its last page.
    pub fn has_stamp(&self, file: FileId, range: &Range<u64>) -> bool {
        self.get_file(file).is_ok_and(|file| contains_stamp(&file.visible, range))
    }

    /// Yields the pages of `file` that hold a stamp.
    pub fn iterate_stamps(&self, file: FileId) -> impl Iterator<Item = Vec<u8>> {
        let pages = self.get_file(file).into_iter().flat_map(|file| file.visible.pages.values());
        pages.filter(|page| has_stamp_magic(page)).map(|page| page.to_vec())
    }

    /// Returns the files in which the faults of `take_damaged_ranges` have lost or replaced a stamp
    /// since the last call.
    pub fn take_damaged_stamps(&mut self) -> Vec<FileId> {
        std::mem::take(&mut self.silent_damage.damaged_stamps)
    }

    /// Durably undoes the writes that `SilentFaultKind::Reverted` has affected, and any later ones
    /// to the same bytes.
    pub fn revert_writes(&mut self) {
        while let Some((file, range, content)) = self.silent_damage.revertible_writes.pop() {
            self.copy_range(&content, file, range);
        }
    }

    /// Durably replaces `range` of `file` with its data and holes in `snapshot`.
    pub fn restore_range(&mut self, snapshot: &Self, file: FileId, range: Range<u64>) {
        if let Ok(source) = snapshot.get_file(file) {
            self.copy_range(&source.visible, file, range);
        }
    }

    /// Returns the byte ranges that silent faults and `restore_range` have left with wrong content
    /// since the last call.
    pub fn take_damaged_ranges(&mut self) -> Vec<(FileId, Range<u64>)> {
        std::mem::take(&mut self.silent_damage.damaged_ranges)
    }

    /// Applies `change`, which covers `range`, unless `Faults::silent` selects it.
    pub(super) fn store_change(
        &mut self,
        file: FileId,
        range: Range<u64>,
        change: Change,
        is_durable: bool,
    ) -> Result<(), DiskError> {
        let Some(kind) = self.select_silent_fault(file) else {
            self.get_file_mut(file)?.apply_change(change, is_durable);
            return Ok(());
        };
        let mut content = self.get_file(file)?.visible.clone();
        if kind == SilentFaultKind::Reverted {
            self.silent_damage.revertible_writes.push((file, range, content));
            self.get_file_mut(file)?.apply_change(change, is_durable);
            return Ok(());
        }
        content.apply_change(&change);
        if kind == SilentFaultKind::Misdirected && matches!(change, Change::Write { .. }) {
            let pages = range.start / PAGE * PAGE..range.end.next_multiple_of(PAGE);
            self.overwrite_random_pages(&content.read_range(pages));
        }
        self.silent_damage.record_range(file, range, &content);
        Ok(())
    }

    fn select_silent_fault(&mut self, file: FileId) -> Option<SilentFaultKind> {
        let faults = self.faults.silent.as_mut()?;
        if !faults.files.contains(&file) || self.random.u8(..100) >= faults.percent {
            return None;
        }
        faults.remaining_count = faults.remaining_count.checked_sub(1)?;
        Some(faults.kind)
    }

    /// No file grows, since the device does not know the file system's metadata.
    fn overwrite_random_pages(&mut self, data: &[u8]) -> Option<()> {
        let file = *self.random.choice(&self.faults.silent.as_ref()?.files)?;
        let content = self.get_file(file).ok()?.visible.clone();
        let start = self.random.choice(content.pages.keys())? * PAGE;
        let end = content.length.min(start + data.len() as u64);
        self.overwrite_bytes(file, start, &data[..(end - start) as usize]);
        self.silent_damage.record_range(file, start..end, &content);
        Some(())
    }

    fn copy_range(&mut self, source: &FileContent, file: FileId, range: Range<u64>) {
        let Ok(target) = self.get_file_mut(file) else { return };
        let range = range.start..range.end.min(target.visible.length);
        if range.is_empty() {
            return;
        }
        let expected = target.visible.clone();
        target.apply_change(Change::Zero(range.clone()), true);
        for part in source.list_allocated_parts(range.clone()) {
            let change = Change::Write { offset: part.start, data: source.read_range(part) };
            target.apply_change(change, true);
        }
        self.silent_damage.record_range(file, range, &expected);
    }
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::id::VolumeId;

    use super::*;
    use crate::disk::{Disk, Operation};

    const FILE: FileId = FileId::Table(VolumeId(1));
    const PAGE_COUNT: u64 = 64;

    /// Fills `FILE` with ones, and then confirms writes of twos to its pages 0 and 1. A fault of
    /// `kind` affects the first of those.
    fn write_with_fault(kind: SilentFaultKind) -> SimulatedDisk {
        let mut disk = SimulatedDisk::new(1);
        let length = PAGE_COUNT * PAGE;
        disk.execute_operation(Operation::SetLength { file: FILE, length, discard: false })
            .unwrap();
        disk.overwrite_bytes(FILE, 0, &vec![1; length as usize]);
        disk.faults.silent =
            Some(SilentFaults { kind, files: vec![FILE], percent: 100, remaining_count: 1 });
        for offset in [0, PAGE] {
            let data = vec![2; PAGE as usize].into();
            disk.execute_operation(Operation::from_buffer(FILE, offset, data, true)).unwrap();
        }
        disk
    }

    fn list_new_pages(disk: &SimulatedDisk) -> Vec<u64> {
        let is_new = |index: &u64| disk.read_bytes(FILE, index * PAGE..index * PAGE + 1)[0] == 2;
        (0..PAGE_COUNT).filter(is_new).collect()
    }

    #[test]
    fn lost_write_changes_nothing() {
        let mut disk = write_with_fault(SilentFaultKind::Lost);
        assert_eq!(list_new_pages(&disk), [1]);
        assert_eq!(disk.take_damaged_ranges(), [(FILE, 0..PAGE)]);
    }

    #[test]
    fn misdirected_write_replaces_another_page() {
        let mut disk = write_with_fault(SilentFaultKind::Misdirected);
        let [1, index] = list_new_pages(&disk)[..] else { panic!("{:?}", list_new_pages(&disk)) };
        let expected = [(FILE, index * PAGE..(index + 1) * PAGE), (FILE, 0..PAGE)];
        assert_eq!(disk.take_damaged_ranges(), expected);
    }

    #[test]
    fn reverted_write_is_readable_until_it_is_reverted() {
        let mut disk = write_with_fault(SilentFaultKind::Reverted);
        assert_eq!((list_new_pages(&disk), disk.take_damaged_ranges()), (vec![0, 1], vec![]));
        disk.revert_writes();
        assert_eq!(list_new_pages(&disk), [1]);
        assert_eq!(disk.take_damaged_ranges(), [(FILE, 0..PAGE)]);
    }
}
