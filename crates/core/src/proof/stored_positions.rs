//! The last writes that replicas have shown before a proof.
//!
//! An announcement is deferred, so any stored write may be acknowledged. These positions keep that
//! evidence if the replica's session ends, or its disk loses the write.

use std::collections::BTreeMap;

use crate::{
    counter::Sequence,
    id::Name,
    lineage::{GenerationId, Position},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StoredPositions(pub BTreeMap<Name, Position>);

impl StoredPositions {
    /// Returns whether that changed anything. A position in another generation is replaced.
    pub fn raise_position(&mut self, node: &Name, position: Position) -> bool {
        let is_known = self.0.get(node).is_some_and(|known| {
            known.generation == position.generation && known.sequence >= position.sequence
        });
        if !is_known {
            self.0.insert(node.clone(), position);
        }
        !is_known
    }

    /// Returns the last write of `generation` that a replica has shown, if it follows `sequence`.
    pub fn find_write_after(
        &self,
        generation: GenerationId,
        sequence: Sequence,
    ) -> Option<(&Name, Sequence)> {
        self.iterate_sequences(generation).filter(|it| it.1 > sequence).max_by_key(|it| it.1)
    }

    /// Yields each node that has shown a write of `generation`, and the last such write.
    pub fn iterate_sequences(
        &self,
        generation: GenerationId,
    ) -> impl Iterator<Item = (&Name, Sequence)> {
        let positions = self.0.iter().filter(move |(_, it)| it.generation == generation);
        positions.map(|(node, position)| (node, position.sequence))
    }
}
