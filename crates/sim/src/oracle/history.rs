//! The tree of generations, and the content at every position that a replica has reached.

use std::collections::BTreeMap;

use mirrorvol_core::{
    counter::{Epoch, Sequence},
    lineage::{Generation, GenerationId, Position},
};

use super::register::Instant;
use crate::content::{Image, Stamp};

#[derive(Clone, Debug, Default, Hash)]
pub struct History {
    /// Each generation's epoch, and the position at which it leaves its parent.
    forks: BTreeMap<GenerationId, (Epoch, Position)>,
    /// The generations that have their parent's owner, and when a replica first prepared each. Its
    /// writes follow the entry before the commit, and so have a position in both generations.
    prepare_times: BTreeMap<GenerationId, Instant>,
    images: BTreeMap<(GenerationId, Sequence), Image>,
    /// The blocks of each write that a resync target stored, by epoch and sequence. The target may
    /// be the only replica that ever gets the write, and it passes through no position.
    streamed_writes: BTreeMap<(Epoch, Sequence), Image>,
}

impl History {
    /// Returns the position at which `entry` starts.
    pub fn insert_generation(&mut self, entry: &Generation) -> Position {
        let sequence = entry.start_sequence;
        self.forks
            .insert(entry.id, (entry.epoch, Position { generation: entry.parent_id, sequence }));
        Position { generation: entry.id, sequence }
    }

    /// Notes that a replica has prepared `entry` at `now`.
    pub fn record_prepare(&mut self, entry: &Generation, now: Instant) {
        let parent_epoch = self.forks.get(&entry.parent_id).map(|fork| fork.0);
        if parent_epoch == Some(entry.epoch) && !entry.is_forced() {
            self.prepare_times.entry(entry.id).or_insert(now);
        }
    }

    /// Returns `None` unless writes may have followed the entry before its commit.
    pub fn get_prepare_time(&self, generation: GenerationId) -> Option<Instant> {
        self.prepare_times.get(&generation).copied()
    }

    pub fn get_image(&self, position: Position) -> Option<&Image> {
        self.images.get(&(position.generation, position.sequence))
    }

    pub fn find_max_sequence(&self) -> Option<Sequence> {
        self.images.keys().map(|key| key.1).max()
    }

    pub fn has_later_position(&self, Position { generation, sequence }: Position) -> bool {
        let later_keys = (generation, sequence.get_next())..=(generation, Sequence::MAX);
        self.images.range(later_keys).next().is_some()
    }

    /// Returns whether the history that leads to `end` passes through `position`.
    pub fn is_ancestor(&self, position: Position, mut end: Position) -> bool {
        while end.generation != position.generation {
            let Some(&(_, fork)) = self.forks.get(&end.generation) else { return false };
            let keys = (end.generation, Sequence::ZERO)..=(end.generation, end.sequence);
            let last_shared = (self.images.range(keys).next_back())
                .filter(|_| self.prepare_times.contains_key(&end.generation))
                .map_or(fork.sequence, |(key, _)| key.1);
            end = Position { sequence: last_shared, ..fork };
        }
        position.sequence <= end.sequence
    }

    /// Returns the content at each position that descends from `position`, or belongs to `head`.
    pub fn list_later_images(&self, position: Position, head: GenerationId) -> Vec<&Image> {
        let is_later = |&(generation, sequence): &(GenerationId, Sequence)| {
            self.is_ancestor(position, Position { generation, sequence })
                || generation == head && head != position.generation
        };
        self.images.iter().filter(|(key, _)| is_later(key)).map(|(_, image)| image).collect()
    }

    pub fn get_newest_image(&self, generation: GenerationId) -> Option<&Image> {
        let keys = (generation, Sequence::ZERO)..=(generation, Sequence::MAX);
        Some(self.images.range(keys).next_back()?.1)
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

    pub fn insert_streamed_write(&mut self, epoch: Epoch, sequence: Sequence, blocks: Image) {
        self.streamed_writes.insert((epoch, sequence), blocks);
    }

    /// Returns whether a replica or a resync target has ever stored write `sequence` of `generation`.
    /// Until a prepared generation is committed, its writes have positions in its parent. Any other
    /// generation has discarded its parent's writes after its start.
    pub fn has_stored_write(&self, generation: &Generation, sequence: Sequence) -> bool {
        let has_image = |id| self.images.contains_key(&(id, sequence));
        let shares_parent_writes = sequence <= generation.start_sequence
            || self.prepare_times.contains_key(&generation.id);
        has_image(generation.id)
            || (shares_parent_writes && has_image(generation.parent_id))
            || self.streamed_writes.contains_key(&(generation.epoch, sequence))
    }

    /// Returns whether sector `index` held `stamp` at any point in the history that leads to `end`.
    pub fn contains_stamp(&self, mut end: Position, index: usize, stamp: Stamp) -> bool {
        while let Some(&(epoch, fork)) = self.forks.get(&end.generation) {
            let Position { generation, sequence } = end;
            let images = self.images.range((generation, Sequence::ZERO)..=(generation, sequence));
            let writes = self.streamed_writes.range((epoch, Sequence::ZERO)..=(epoch, sequence));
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
