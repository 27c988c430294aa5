//! Decides whether an unanswered write may be repeated. Frontends only report its `FirstAttempt`.
//!
//! Such a write may have taken effect. If the other gateway of a migration has written since, a
//! repetition could replace that later data. The lineage is the evidence. Only the writes since this
//! gateway's present writer was listed count:
//!
//! | first attempt | no foreign write | foreign writes, before all own ones | a foreign write after an own one |
//! | --- | --- | --- | --- |
//! | `NotBefore`, `Inherited` | runs | runs | fails, if the attempt precedes that write |
//! | `Unconfirmed` | runs, after the migration | waits | fails |
//!
//! A write also fails if `interrupted_writes` finds it replaced through this gateway.
//! A failure is a valid result whether the write took effect or not.
//! See `journal/repeated-writes.md`.

mod interrupted_writes;

use std::{ops::Range, time::Duration};

use self::interrupted_writes::InterruptedWrites;
use super::{Attachments, Principal};
use crate::{
    coordinator::IoError,
    counter::{Epoch, Sequence},
    id::Name,
    lineage::Lineage,
    record::VolumeRecord,
};

/// What a frontend knows about the earlier attempts of a write that it repeats.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FirstAttempt<Time = Duration> {
    /// This connection submitted it at that time or later.
    NotBefore(Time),
    /// The guest had it before this connection, and is known to run behind this gateway.
    Inherited,
    /// The same, but the memory that holds it may be a paused copy of a guest that runs elsewhere.
    Unconfirmed,
}

impl<Time> FirstAttempt<Time> {
    pub fn map_time<T>(self, convert: impl FnOnce(Time) -> T) -> FirstAttempt<T> {
        match self {
            Self::NotBefore(time) => FirstAttempt::NotBefore(convert(time)),
            Self::Inherited => FirstAttempt::Inherited,
            Self::Unconfirmed => FirstAttempt::Unconfirmed,
        }
    }
}

/// What other gateways have written before the present ownership.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ForeignWrites {
    /// The owner has not proven a replica current.
    Unknown,
    None,
    /// There are none, and this gateway has written, perhaps for a guest that has left it.
    Own,
    /// There are some, and this gateway has made none.
    Only,
    /// They precede this gateway's last write.
    Earlier,
    /// Some follow that write, and the last of them has this epoch.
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
    let (mut end_sequence, mut foreign_epoch, mut has_later_own_write) =
        (last_sequence, None, false);
    for generation in ancestry.iter().rev().take_while(|it| it.epoch >= first_epoch) {
        let has_only_readers = |other: &Name| {
            other != gateway && record.attachments.had_only_readers(other, generation.epoch)
        };
        // A gateway without a writer writes only for snapshots, which changes no client's data.
        let has_writes = generation.start_sequence < end_sequence
            && !generation.gateway.as_ref().is_some_and(has_only_readers);
        end_sequence = generation.start_sequence;
        match generation.gateway.as_ref().filter(|_| has_writes) {
            Some(other) if other != gateway && has_later_own_write => {
                return ForeignWrites::Earlier;
            }
            Some(other) if other != gateway => _ = foreign_epoch.get_or_insert(generation.epoch),
            Some(_) if generation.epoch < record.membership.epoch => match foreign_epoch {
                Some(epoch) => return ForeignWrites::Until(epoch),
                None => has_later_own_write = true,
            },
            _ => {}
        }
    }
    match foreign_epoch {
        Some(_) => ForeignWrites::Only,
        None if has_later_own_write => ForeignWrites::Own,
        None => ForeignWrites::None,
    }
}

/// What the attachments show of other guests that may have the memory of a paused one.
#[derive(Clone, Copy, Default)]
pub struct GuestCopies {
    /// Another gateway has an attachment, or this one has a second guest.
    pub may_exist: bool,
    /// The list has changed since the guest's attachment, so a second one may have written and left.
    pub may_have_left: bool,
}

impl Attachments {
    /// Returns false unless the owner of `epoch` had the present list. An ended writer counts.
    fn had_only_readers(&self, gateway: &Name, epoch: Epoch) -> bool {
        epoch >= self.epoch
            && self.has_gateway(gateway)
            && !self.entries.iter().any(|it| it.gateway == *gateway && it.is_writer())
    }

    pub fn find_guest_copies(&self) -> GuestCopies {
        let mut guests =
            self.iter_writers().filter(|it| matches!(it.principal, Principal::VhostUser(_)));
        let may_have_left = guests.next().is_some_and(|it| it.listed_epoch < self.epoch);
        GuestCopies { may_exist: self.is_migrating() || guests.next().is_some(), may_have_left }
    }
}

/// A write that an owner may have had before.
#[derive(Clone, Copy)]
pub(super) struct Repetition {
    /// No attempt precedes it, except for those that `RepetitionGuard::get_inherited_time` covers.
    time: Duration,
    is_unconfirmed: bool,
}

impl Repetition {
    /// `inherited_time` is the result of `get_inherited_time` when the connection was added.
    pub fn new(first_attempt: FirstAttempt, inherited_time: Duration) -> Self {
        let time = match first_attempt {
            FirstAttempt::NotBefore(time) => time,
            FirstAttempt::Inherited | FirstAttempt::Unconfirmed => inherited_time,
        };
        Self { time, is_unconfirmed: first_attempt == FirstAttempt::Unconfirmed }
    }
}

#[derive(Default)]
pub(super) struct RepetitionGuard {
    /// When any owner last got a write.
    last_forward_time: Duration,
    /// The same for the former owners, until the present one knows its `ForeignWrites`.
    unchecked_until: Option<Duration>,
    /// The epoch of the last foreign write, and when an owner last got a write before that.
    superseded_until: Option<(Epoch, Duration)>,
    foreign_writes: Option<ForeignWrites>,
    pub interrupted_writes: InterruptedWrites,
    pub guest_copies: GuestCopies,
    /// The guest may have run under a release that records no evidence of that. An own write after the
    /// foreign ones then counts as such, although a clone's copy or a snapshot may have made it.
    pub trusts_own_writes: bool,
}

impl RepetitionGuard {
    pub fn start_ownership(&mut self) {
        self.unchecked_until = Some(self.last_forward_time);
    }

    pub fn needs_foreign_writes(&self) -> bool {
        self.unchecked_until.is_some()
    }

    pub fn note_foreign_writes(&mut self, writes: ForeignWrites) {
        let Some(time) = self.unchecked_until.take_if(|_| writes != ForeignWrites::Unknown) else {
            return;
        };
        self.foreign_writes = Some(writes);
        if let ForeignWrites::Until(epoch) = writes
            && self.superseded_until.is_none_or(|(known_epoch, _)| known_epoch != epoch)
        {
            self.superseded_until = Some((epoch, time));
        }
    }

    /// A new connection's inherited writes count as attempted with this gateway's last write. A new
    /// process concludes the same from the lineage.
    pub fn get_inherited_time(&self) -> Duration {
        self.last_forward_time
    }

    /// Returns whether the write waits whatever the lineage shows, and so must cause no handover.
    pub fn awaits_migration(&self, repetition: Repetition) -> bool {
        repetition.is_unconfirmed && self.guest_copies.may_exist
    }

    /// Returns whether only `note_foreign_writes` can decide about the write.
    pub fn is_unchecked(&self, repetition: Repetition) -> bool {
        self.unchecked_until.is_some_and(|time| repetition.time <= time)
    }

    fn may_have_other_guest(&self) -> bool {
        match self.foreign_writes {
            Some(ForeignWrites::None) => false,
            Some(ForeignWrites::Own) => self.guest_copies.may_have_left && !self.trusts_own_writes,
            Some(ForeignWrites::Earlier) => !self.trusts_own_writes,
            _ => true,
        }
    }

    /// The write goes to the owner unless this fails. After a `Timeout` it may be repeated again.
    pub fn admit_write(
        &mut self,
        client: u64,
        bytes: Range<u64>,
        repetition: Option<Repetition>,
        now: Duration,
    ) -> Result<(), IoError> {
        if let Some(repetition) = repetition {
            if self.superseded_until.is_some_and(|(_, time)| repetition.time <= time)
                || self.interrupted_writes.is_replaced(client, &bytes, repetition.time)
            {
                self.interrupted_writes.remove_write(client, &bytes);
                return Err(IoError::Superseded);
            } else if self.is_unchecked(repetition)
                || self.awaits_migration(repetition)
                || (repetition.is_unconfirmed && self.may_have_other_guest())
            {
                return Err(IoError::Timeout);
            }
            self.interrupted_writes.remove_write(client, &bytes);
        }
        self.interrupted_writes.note_write(client, &bytes, now);
        self.last_forward_time = now;
        Ok(())
    }
}

#[cfg(test)]
mod tests;
