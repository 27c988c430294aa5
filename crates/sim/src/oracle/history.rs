//! The tree of generations, and the content at every position that a replica has reached.

use std::collections::BTreeMap;

use mirrorvol_core::lineage::{Generation, GenerationId, Position};

use crate::content::{Image, Stamp};

#[derive(Clone, Debug, Default, Hash)]
pub struct History {
    /// Each generation's epoch, and the position at which it leaves its parent.
    forks: BTreeMap<GenerationId, (u64, Position)>,
    images: BTreeMap<(GenerationId, u64), Image>,
    /// The blocks of each write that a resync target stored, by epoch and sequence. The target may
    /// be the only replica that ever gets the write, and it passes through no position.
    streamed_writes: BTreeMap<(u64, u64), Image>,
}

impl History {
    /// Returns the position at which `entry` starts.
    pub fn insert_generation(&mut self, entry: &Generation) -> Position {
        let sequence = entry.start_sequence;
        self.forks
            .insert(entry.id, (entry.epoch, Position { generation: entry.parent_id, sequence }));
        Position { generation: entry.id, sequence }
    }

    pub fn get_image(&self, position: Position) -> Option<&Image> {
        self.images.get(&(position.generation, position.sequence))
    }

    pub fn has_later_position(&self, Position { generation, sequence }: Position) -> bool {
        self.images.range((generation, sequence + 1)..=(generation, u64::MAX)).next().is_some()
    }

    /// Returns whether the history that leads to `end` passes through `position`.
    pub fn is_ancestor(&self, position: Position, mut end: Position) -> bool {
        while end.generation != position.generation {
            let Some(&(_, fork)) = self.forks.get(&end.generation) else { return false };
            end = fork;
        }
        position.sequence <= end.sequence
    }

    /// Returns the content at each position that descends from `position`, or belongs to `head`.
    pub fn list_later_images(&self, position: Position, head: GenerationId) -> Vec<&Image> {
        let is_later = |&(generation, sequence): &(GenerationId, u64)| {
            self.is_ancestor(position, Position { generation, sequence })
                || generation == head && head != position.generation
        };
        self.images.iter().filter(|(key, _)| is_later(key)).map(|(_, image)| image).collect()
    }

    pub fn get_newest_image(&self, generation: GenerationId) -> Option<&Image> {
        Some(self.images.range((generation, 0)..=(generation, u64::MAX)).next_back()?.1)
    }

    /// No write stores an unreadable block, so such a block at `position` still has its content of
    /// `previous`, the position before it.
    pub fn inherit_unreadable_blocks(&mut self, position: Position, previous: Position) {
        let has_unreadable =
            self.get_image(position).is_some_and(|it| it.contains(&Stamp::UNREADABLE));
        if has_unreadable
            && let Some(previous) = self.get_image(previous).cloned()
            && let Some(image) = self.images.get_mut(&(position.generation, position.sequence))
        {
            let unreadable = image.iter_mut().zip(previous).filter(|it| *it.0 == Stamp::UNREADABLE);
            unreadable.for_each(|(stamp, previous)| *stamp = previous);
        }
    }

    /// Records the content at `position`. Returns the first index, and the stamp there, at which
    /// the content recorded earlier differs.
    pub fn insert_image(&mut self, position: Position, image: &Image) -> Option<(usize, Stamp)> {
        let key = (position.generation, position.sequence);
        let known = self.images.entry(key).or_insert_with(|| image.clone());
        for (index, (known, &stamp)) in known.iter_mut().zip(image).enumerate() {
            if !known.matches(stamp) {
                return Some((index, *known));
            }
            if *known == Stamp::UNREADABLE {
                *known = stamp;
            }
        }
        None
    }

    pub fn insert_streamed_write(&mut self, epoch: u64, sequence: u64, blocks: Image) {
        self.streamed_writes.insert((epoch, sequence), blocks);
    }

    /// Returns whether sector `index` held `stamp` at any point in the ancestry of `head`.
    pub fn contains_stamp(&self, head: GenerationId, index: usize, stamp: Stamp) -> bool {
        let mut end = Position { generation: head, sequence: u64::MAX };
        while let Some(&(epoch, fork)) = self.forks.get(&end.generation) {
            let images = self.images.range((end.generation, 0)..=(end.generation, end.sequence));
            let writes = self.streamed_writes.range((epoch, 0)..=(epoch, end.sequence));
            let mut contents =
                images.map(|(_, image)| image).chain(writes.map(|(_, blocks)| blocks));
            if contents.any(|image| image[index] == stamp) {
                return true;
            }
            end = fork;
        }
        false
    }
}
