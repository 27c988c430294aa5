//! Saved floors: the positions that a gateway's ended owners had acknowledged.
//!
//! If every disk that stored a write is rolled back, or a restore of etcd hides the nodes that have it,
//! a saved floor is the only evidence of that write.
//! Its gateway adds it to `VolumeRecord::saved_floors`, and an owner compares it with the head's ancestry.
//! A proof that is not exact waits for that.

use serde::{Deserialize, Serialize};

use crate::{
    counter::{Epoch, Sequence},
    id::{FloorFileId, Name},
    lineage::{GenerationId, Lineage, Position},
    record::{Availability, VolumeRecord},
};

/// An acknowledged position, with what orders it against a history that lacks its generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SavedFloor {
    pub generation: GenerationId,
    pub sequence: Sequence,
    pub generation_number: u64,
    pub epoch: Epoch,
    /// `VolumeRecord::last_forced_epoch` in that generation.
    pub last_forced_epoch: Epoch,
    /// `VolumeRecord::last_forced_id` in that generation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_forced_id: Option<GenerationId>,
}

impl SavedFloor {
    pub fn get_position(self) -> Position {
        Position { generation: self.generation, sequence: self.sequence }
    }
}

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
pub fn classify_floor(
    record: &VolumeRecord,
    ancestry: &Lineage,
    floor: SavedFloor,
) -> FloorVerdict {
    let mut generation = floor.generation;
    // A restore has erased that generation. Its writes survive if the members had only prepared it, so
    // the floor applies to the last generation that can be its ancestor.
    if ancestry.iter().rev().all(|entry| entry.id != generation) && !record.may_have_given_up(floor)
    {
        match ancestry
            .iter()
            .rfind(|it| it.number < floor.generation_number && it.epoch <= floor.epoch)
        {
            Some(ancestor) => generation = ancestor.id,
            None if record.head.is_none() && floor.sequence > Sequence::ZERO => {
                return FloorVerdict::Lost;
            }
            None => {}
        }
    }
    let Some(entry) = ancestry.find_since_promotion(generation) else {
        return FloorVerdict::Obsolete;
    };
    match ancestry.find_takeover(entry) {
        // The members that a rebuild has kept lack this floor only if they were rolled back.
        None => FloorVerdict::Required,
        Some(_) if Some(entry.epoch) < record.get_min_floor_epoch() => FloorVerdict::Obsolete,
        Some(takeover) if takeover.start_sequence < floor.sequence => FloorVerdict::Lost,
        _ => FloorVerdict::Obsolete,
    }
}

impl VolumeRecord {
    /// Returns whether a promotion, or a rebuild that gives up writes, may have followed `floor`. After
    /// a restore, that promotion can have any epoch, also that of the promotion before `floor`.
    pub fn may_have_given_up(&self, floor: SavedFloor) -> bool {
        ![Epoch::ZERO, floor.last_forced_epoch].contains(&self.last_forced_epoch)
            || self
                .last_forced_id
                .zip(floor.last_forced_id)
                .is_some_and(|(own, other)| own != other)
            || Some(floor.epoch) < self.get_min_floor_epoch()
    }

    /// Returns the epoch below which a rebuild has given up the saved floors.
    pub fn get_min_floor_epoch(&self) -> Option<Epoch> {
        self.min_floor_epoch.max(self.head.as_ref().and_then(|head| head.min_floor_epoch))
    }

    /// Returns false if the head's gateway saved its floors in another file than `file_id`. That file
    /// may be intact and not mounted, so the gateway must not call `add_final_floor`.
    pub fn matches_floor_file(&self, file_id: Option<FloorFileId>) -> bool {
        self.head.as_ref().and_then(|head| head.floor_file_id).is_none_or(|id| Some(id) == file_id)
    }

    /// Returns whether the head can have continued from `floor`.
    pub fn may_descend_from(&self, floor: SavedFloor) -> bool {
        (self.head.as_ref()).is_some_and(|head| {
            head.number > floor.generation_number
                && head.epoch >= floor.epoch
                && head.start_sequence >= floor.sequence
        })
    }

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
    pub fn add_final_floor(&mut self, gateway: &Name, floor: Option<SavedFloor>) -> bool {
        let is_awaited = self.find_awaited_gateway() == Some(gateway);
        if is_awaited {
            self.final_floor_generation = Some(self.get_head_id());
            floor.inspect(|&floor| _ = self.add_saved_floor(floor));
        }
        is_awaited
    }

    /// Returns whether a takeover has yet to reach `floor`, which was given to `add_saved_floor`.
    /// Until then its gateway adds it after each gap, since etcd may lose the record.
    pub fn is_floor_pending(&self, floor: SavedFloor) -> bool {
        self.saved_floors.iter().any(|it| it.generation == floor.generation)
            || (self.get_head_id() == floor.generation && !self.is_sealed())
    }

    /// Adds `floor` to `saved_floors`, unless the record implies it. Returns whether it did.
    pub fn add_saved_floor(&mut self, floor: SavedFloor) -> bool {
        let head_start = (self.head.as_ref())
            .map(|head| Position { generation: head.parent_id, sequence: head.start_sequence });
        let head_floor = self.get_head_floor().map(|floor| floor.position);
        let is_implied = (self
            .saved_floors
            .iter()
            .map(|it| it.get_position())
            .chain(head_start)
            .chain(head_floor))
        .any(|it| it.generation == floor.generation && it.sequence >= floor.sequence);
        if !is_implied {
            self.saved_floors.push(floor);
        }
        !is_implied
    }
}
