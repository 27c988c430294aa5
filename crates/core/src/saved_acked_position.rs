//! Saved acked positions: the positions that a gateway's ended owners had acknowledged.
//!
//! If every disk that stored a write is rolled back, or a restore of etcd hides the nodes that have it,
//! a saved acked position is the only evidence of that write.
//! Its gateway adds it to `VolumeRecord::saved_acked_positions`, and an owner compares it with the
//! head's ancestry. A proof that is not exact waits for that.

use crate::{
    counter::{Epoch, Sequence},
    id::{AckedPositionFileId, Name},
    lineage::{GenerationId, Lineage, Position},
    record::{Availability, VolumeRecord},
};

/// An acknowledged position, with what orders it against a history that lacks its generation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct SavedAckedPosition {
    pub generation: GenerationId,
    pub sequence: Sequence,
    pub generation_number: u64,
    pub epoch: Epoch,
    /// `VolumeRecord::last_forced_epoch` in that generation.
    pub last_forced_epoch: Epoch,
    /// `VolumeRecord::last_forced_id` in that generation.
    pub last_forced_id: Option<GenerationId>,
}

impl SavedAckedPosition {
    pub fn get_position(self) -> Position {
        Position { generation: self.generation, sequence: self.sequence }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum AckedPositionVerdict {
    /// No other owner has committed a generation since, so the next one must reach the acked position.
    Required,
    /// Another owner has continued below the acked position. Later writes may have reused the lost
    /// sequences, so no position satisfies it.
    Lost,
    /// Another owner has continued from the acked position, or an operator has given up its history.
    Obsolete,
}

/// `ancestry` ends with the head of `record`, or with a generation that a promotion would continue.
pub fn classify_acked_position(
    record: &VolumeRecord,
    ancestry: &Lineage,
    acked_position: SavedAckedPosition,
) -> AckedPositionVerdict {
    let mut generation = acked_position.generation;
    // A restore has erased that generation. Its writes survive if the members had only prepared it, so
    // the acked position applies to the last generation that can be its ancestor.
    if ancestry.iter().rev().all(|entry| entry.id != generation)
        && !record.may_have_given_up(acked_position)
    {
        match ancestry.iter().rfind(|it| {
            it.number < acked_position.generation_number && it.epoch <= acked_position.epoch
        }) {
            Some(ancestor) => generation = ancestor.id,
            None if record.membership.head.is_none()
                && acked_position.sequence > Sequence::ZERO =>
            {
                return AckedPositionVerdict::Lost;
            }
            None => {}
        }
    }
    let Some(entry) = ancestry.find_since_promotion(generation) else {
        return AckedPositionVerdict::Obsolete;
    };
    match ancestry.find_takeover(entry) {
        // The members that a rebuild has kept lack this acked position only if they were rolled back.
        None => AckedPositionVerdict::Required,
        Some(_) if Some(entry.epoch) < record.get_min_acked_position_epoch() => {
            AckedPositionVerdict::Obsolete
        }
        Some(takeover) if takeover.start_sequence < acked_position.sequence => {
            AckedPositionVerdict::Lost
        }
        _ => AckedPositionVerdict::Obsolete,
    }
}

impl VolumeRecord {
    /// Returns whether a promotion, or a rebuild that gives up writes, may have followed
    /// `acked_position`. After a restore, that promotion can have any epoch, also that of the
    /// promotion before `acked_position`.
    pub fn may_have_given_up(&self, acked_position: SavedAckedPosition) -> bool {
        ![Epoch::ZERO, acked_position.last_forced_epoch]
            .contains(&self.membership.last_forced_epoch)
            || self
                .membership
                .last_forced_id
                .zip(acked_position.last_forced_id)
                .is_some_and(|(own, other)| own != other)
            || Some(acked_position.epoch) < self.get_min_acked_position_epoch()
    }

    /// Returns the epoch below which a rebuild has given up the saved acked positions.
    pub fn get_min_acked_position_epoch(&self) -> Option<Epoch> {
        self.membership
            .min_acked_position_epoch
            .max(self.membership.head.as_ref().and_then(|head| head.min_acked_position_epoch))
    }

    /// Returns false if the head's gateway saved its acked positions in another file than
    /// `file_id`. That file may be intact and not mounted, so the gateway must not call
    /// `add_final_acked_position`.
    pub fn matches_acked_position_file(&self, file_id: Option<AckedPositionFileId>) -> bool {
        self.membership
            .head
            .as_ref()
            .and_then(|head| head.acked_position_file_id)
            .is_none_or(|id| Some(id) == file_id)
    }

    /// Returns whether the head can have continued from `acked_position`.
    pub fn may_descend_from(&self, acked_position: SavedAckedPosition) -> bool {
        (self.membership.head.as_ref()).is_some_and(|head| {
            head.number > acked_position.generation_number
                && head.epoch >= acked_position.epoch
                && head.start_sequence >= acked_position.sequence
        })
    }

    /// Returns the gateway that may have acknowledged writes in the head which no acked position
    /// here includes.
    pub fn find_awaited_gateway(&self) -> Option<&Name> {
        let head = self.membership.head.as_ref()?;
        let is_final = self.is_clean_release()
            || self.membership.final_acked_position_generation == Some(head.id);
        head.gateway.as_ref().filter(|_| !is_final)
    }

    /// Like `find_awaited_gateway`, once a later owner has found no proof.
    pub fn find_requested_gateway(&self) -> Option<&Name> {
        let is_refused =
            matches!(self.status.report.availability, Availability::Unavailable { .. })
                && self
                    .membership
                    .head
                    .as_ref()
                    .is_some_and(|head| head.epoch < self.membership.epoch);
        self.find_awaited_gateway().filter(|_| is_refused)
    }

    /// Ends the wait for `gateway`, whose earlier owners have all ended, and returns whether there was
    /// one. `acked_position` is its saved acked position.
    pub fn add_final_acked_position(
        &mut self,
        gateway: &Name,
        acked_position: Option<SavedAckedPosition>,
    ) -> bool {
        let is_awaited = self.find_awaited_gateway() == Some(gateway);
        if is_awaited {
            self.membership.final_acked_position_generation = Some(self.get_head_id());
            acked_position
                .inspect(|&acked_position| _ = self.add_saved_acked_position(acked_position));
        }
        is_awaited
    }

    /// Returns whether a takeover has yet to reach `acked_position`, which was given to
    /// `add_saved_acked_position`. Until then its gateway adds it after each etcd restart, since
    /// etcd may lose the record.
    pub fn is_acked_position_pending(&self, acked_position: SavedAckedPosition) -> bool {
        self.membership
            .saved_acked_positions
            .iter()
            .any(|it| it.generation == acked_position.generation)
            || (self.get_head_id() == acked_position.generation && !self.is_clean_release())
    }

    /// Adds `acked_position` to `saved_acked_positions`, unless the record implies it. Returns
    /// whether it did.
    pub fn add_saved_acked_position(&mut self, acked_position: SavedAckedPosition) -> bool {
        let head_start = (self.membership.head.as_ref())
            .map(|head| Position { generation: head.parent_id, sequence: head.start_sequence });
        let head_acked_position =
            self.get_head_acked_position().map(|acked_position| acked_position.position);
        let is_implied = (self
            .membership
            .saved_acked_positions
            .iter()
            .map(|it| it.get_position())
            .chain(head_start)
            .chain(head_acked_position))
        .any(|it| {
            it.generation == acked_position.generation && it.sequence >= acked_position.sequence
        });
        if !is_implied {
            self.membership.saved_acked_positions.push(acked_position);
        }
        !is_implied
    }
}
