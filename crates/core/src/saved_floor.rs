//! Saved floors: the positions that a gateway's ended owners had acknowledged.
//!
//! If every disk that stored a write is rolled back, a saved floor is the only evidence of that write.
//! Its gateway adds it to `VolumeRecord::saved_floors`, and an owner compares it with the head's ancestry.

use crate::{
    lineage::{Lineage, Position},
    record::VolumeRecord,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FloorVerdict {
    /// No other owner has committed a generation since, so the next one must reach the floor.
    Required,
    /// Another owner has continued below the floor. Later writes may have reused the lost sequences,
    /// so no position satisfies it.
    Lost,
    /// Another owner has continued from the floor, or an operator has given up its history.
    Obsolete,
}

/// `ancestry` ends with the head of `record`, or with a generation that a promotion would continue.
pub fn classify_floor(record: &VolumeRecord, ancestry: &Lineage, floor: Position) -> FloorVerdict {
    let entry = (ancestry.find_since_promotion(floor.generation))
        .filter(|entry| Some(entry.epoch) >= record.min_floor_epoch);
    match entry.map(|entry| ancestry.find_takeover(entry)) {
        Some(None) => FloorVerdict::Required,
        Some(Some(takeover)) if takeover.start_sequence < floor.sequence => FloorVerdict::Lost,
        _ => FloorVerdict::Obsolete,
    }
}

impl VolumeRecord {
    /// Returns whether a takeover has yet to reach `floor`, which was given to `add_saved_floor`.
    /// Until then its gateway keeps it, since etcd may lose the record.
    pub fn is_floor_pending(&self, floor: Position) -> bool {
        self.saved_floors.iter().any(|it| it.generation == floor.generation)
            || (self.get_head_id() == floor.generation && !self.is_sealed())
    }

    /// Adds `floor` to `saved_floors`, unless the record implies it. Returns whether it did.
    pub fn add_saved_floor(&mut self, floor: Position) -> bool {
        let head_start = (self.head.as_ref())
            .map(|head| Position { generation: head.parent_id, sequence: head.start_sequence });
        let head_floor = self.get_head_floor().map(|floor| floor.position);
        let is_implied = (self.saved_floors.iter().chain(&head_start).chain(&head_floor))
            .any(|it| it.generation == floor.generation && it.sequence >= floor.sequence);
        if !is_implied {
            self.saved_floors.push(floor);
        }
        !is_implied
    }
}
