//! The tree of generations, and the content at every position that a replica has reached.

use std::collections::BTreeMap;

use mirrorvol_core::lineage::{Generation, GenerationId, Position};

use crate::content::{Image, Stamp};

#[derive(Clone, Debug, Default, Hash)]
pub struct History {
    /// The position at which each generation leaves its parent.
    forks: BTreeMap<GenerationId, Position>,
    images: BTreeMap<(GenerationId, u64), Image>,
}

impl History {
    /// Returns the position at which `entry` starts.
    pub fn insert_generation(&mut self, entry: &Generation) -> Position {
        let sequence = entry.start_sequence;
        self.forks.insert(entry.id, Position { generation: entry.parent_id, sequence });
        Position { generation: entry.id, sequence }
    }

    pub fn get_image(&self, position: Position) -> Option<&Image> {
        self.images.get(&(position.generation, position.sequence))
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

    /// Returns whether sector `index` held `stamp` at any point in the ancestry of `head`.
    pub fn contains_stamp(&self, head: GenerationId, index: usize, stamp: Stamp) -> bool {
        let end = Position { generation: head, sequence: u64::MAX };
        std::iter::successors(Some(end), |end| self.forks.get(&end.generation).copied())
            .flat_map(|end| self.images.range((end.generation, 0)..=(end.generation, end.sequence)))
            .any(|(_, image)| image[index] == stamp)
    }
}
