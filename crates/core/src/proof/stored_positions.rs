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

    /// Yields each node that has shown a write of `generation`, and the last such write.
    pub fn iterate_sequences(
        &self,
        generation: GenerationId,
    ) -> impl Iterator<Item = (&Name, Sequence)> {
        let positions = self.0.iter().filter(move |(_, it)| it.generation == generation);
        positions.map(|(node, position)| (node, position.sequence))
    }
}
