//! Whether an unanswered write may be repeated, although a migration has a second writer.
//!
//! Such a write may have taken effect. If the other gateway has written since, a repetition could
//! replace that later data. So the write fails, which is a valid result whether it took effect or not.
//! The lineage is the evidence: an idle owner on the other gateway fails nothing.
//! See `journal/bugs/repeated-write-in-a-migration.md`.

use std::time::Duration;

use crate::{
    coordinator::IoError,
    counter::{Epoch, Sequence},
    id::Name,
    lineage::Lineage,
    record::VolumeRecord,
};

/// What other gateways have written between this gateway's last write and its present ownership.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ForeignWrites {
    /// The owner has not proven a replica current.
    Unknown,
    None,
    /// The last of them has this epoch.
    Until(Epoch),
}

/// `record` names the owner `gateway`. `ancestry` ends with its head, which ends at `last_sequence`.
/// Writes of `gateway` that precede its present writers do not count.
pub fn find_foreign_writes(
    record: &VolumeRecord,
    gateway: &Name,
    ancestry: &Lineage,
    last_sequence: Sequence,
) -> ForeignWrites {
    let writers = record.attachments.iter_on_gateway(gateway).filter(|it| it.is_writer());
    let first_epoch = writers.map(|it| it.listed_epoch).min().unwrap_or(record.membership.epoch);
    let (mut end_sequence, mut foreign_epoch) = (last_sequence, None);
    for generation in ancestry.iter().rev().take_while(|it| it.epoch >= first_epoch) {
        let has_writes = generation.start_sequence < end_sequence;
        end_sequence = generation.start_sequence;
        match generation.gateway.as_ref().filter(|_| has_writes) {
            Some(other) if other != gateway => _ = foreign_epoch.get_or_insert(generation.epoch),
            Some(_) if generation.epoch < record.membership.epoch => {
                return foreign_epoch.map_or(ForeignWrites::None, ForeignWrites::Until);
            }
            _ => {}
        }
    }
    ForeignWrites::None
}

/// Identifies a write by the time of its first attempt. That is zero if an earlier process made it.
#[derive(Default)]
pub(super) struct RepetitionGuard {
    /// When any owner last got a write.
    last_forward_time: Duration,
    /// The same for the former owners, until the present one knows its `ForeignWrites`.
    unchecked_until: Option<Duration>,
    /// The epoch of the last foreign write, and when an owner last got a write before that.
    superseded_until: Option<(Epoch, Duration)>,
}

impl RepetitionGuard {
    pub fn start_ownership(&mut self) {
        self.unchecked_until = Some(self.last_forward_time);
    }

    pub fn needs_foreign_writes(&self) -> bool {
        self.unchecked_until.is_some()
    }

    pub fn note_foreign_writes(&mut self, writes: ForeignWrites) {
        let time = self.unchecked_until.take_if(|_| writes != ForeignWrites::Unknown);
        if let (ForeignWrites::Until(epoch), Some(time)) = (writes, time)
            && self.superseded_until.is_none_or(|(known_epoch, _)| known_epoch != epoch)
        {
            self.superseded_until = Some((epoch, time));
        }
    }

    /// Returns whether only `note_foreign_writes` can decide about the write.
    pub fn is_unchecked(&self, first_attempt_time: Duration) -> bool {
        self.unchecked_until.is_some_and(|time| first_attempt_time <= time)
    }

    /// The write goes to the owner unless this fails. After a `Timeout` it may be repeated again.
    pub fn admit_write(
        &mut self,
        first_attempt_time: Option<Duration>,
        now: Duration,
    ) -> Result<(), IoError> {
        if let Some(first_attempt_time) = first_attempt_time {
            if self.superseded_until.is_some_and(|(_, time)| first_attempt_time <= time) {
                return Err(IoError::Superseded);
            } else if self.is_unchecked(first_attempt_time) {
                return Err(IoError::Timeout);
            }
        }
        self.last_forward_time = now;
        Ok(())
    }
}

#[cfg(test)]
mod tests;
