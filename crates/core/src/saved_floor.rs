//! Saved floors: the positions that a gateway's ended owners had acknowledged.
//!
//! If every disk that stored a write is rolled back, a saved floor is the only evidence of that write.
//! Its gateway adds it to `VolumeRecord::saved_floors`, and an owner compares it with the head's ancestry.
//! A proof that is not exact waits for that.

use crate::{
    id::Name,
    lineage::{Lineage, Position},
    record::{Availability, VolumeRecord},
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
    /// Returns the gateway that may have acknowledged writes in the head which no floor here includes.
    pub fn find_awaited_gateway(&self) -> Option<&Name> {
        let head = self.head.as_ref()?;
        let is_final = self.is_sealed() || self.final_floor_generation == Some(head.id);
        head.gateway.as_ref().filter(|_| !is_final)
    }

    /// Like `find_awaited_gateway`, once a later owner has found no proof.
    pub fn find_requested_gateway(&self) -> Option<&Name> {
        let is_refused = matches!(self.report.availability, Availability::Unavailable { .. })
            && self.head.as_ref().is_some_and(|head| head.epoch < self.epoch);
        self.find_awaited_gateway().filter(|_| is_refused)
    }

    /// Ends the wait for `gateway`, whose earlier owners have all ended, and returns whether there was
    /// one. `floor` is its saved floor.
    pub fn add_final_floor(&mut self, gateway: &Name, floor: Option<Position>) -> bool {
        let is_awaited = self.find_awaited_gateway() == Some(gateway);
        if is_awaited {
            self.final_floor_generation = Some(self.get_head_id());
            floor.inspect(|&floor| _ = self.add_saved_floor(floor));
        }
        is_awaited
    }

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
