//! The report of writes that a node saved in a file before they were discarded.
//!
//! Invariant: the volume record names the file before a resync or a deletion discards the writes.
//! Until then the replica keeps them, so whoever takes over after a crash reports them again.

use crate::id::Name;

/// Bounds the size of the volume record.
const MAX_FILE_COUNT: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SavedFile {
    pub node: Name,
    pub path: String,
}

/// The newest files that no operator has acknowledged, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SavedFiles(pub(crate) Vec<SavedFile>);

impl SavedFiles {
    pub fn add_file(&mut self, file: SavedFile) {
        if !self.0.contains(&file) {
            self.0.push(file);
            self.0.drain(..self.0.len().saturating_sub(MAX_FILE_COUNT));
        }
    }

    pub fn remove_files(&mut self, files: &[SavedFile]) {
        self.0.retain(|file| !files.contains(file));
    }

    pub fn get_files(&self) -> &[SavedFile] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_keeps_the_newest_files_once_each() {
        let build_file =
            |index: usize| SavedFile { node: "a".parse().unwrap(), path: index.to_string() };
        let mut files = SavedFiles::default();
        (0..2 * (MAX_FILE_COUNT + 1)).for_each(|index| files.add_file(build_file(index / 2)));
        assert_eq!(files.get_files(), Vec::from_iter((1..=MAX_FILE_COUNT).map(build_file)));
    }
}
