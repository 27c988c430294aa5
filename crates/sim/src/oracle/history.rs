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

    /// Yields the content at `position` and at the later positions of its generation.
    pub fn iterate_images_from(&self, position: Position) -> impl Iterator<Item = &Image> {
        let Position { generation, sequence } = position;
        self.images.range((generation, sequence)..=(generation, u64::MAX)).map(|(_, image)| image)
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
