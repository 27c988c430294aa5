//! The position at which an owner serves reads while it cannot commit a generation.
//!
//! Invariant: no later owner changes what such a read has returned, unless an operator promotes a replica.
//! The record bounds the position of every takeover. A rebuild has no record, so each member that serves
//! also prepares a generation at that position. It is never committed, and a rebuild takes it for the head.
//! The record follows that entry, without which a confirmation could not tell its owner from earlier ones.

use crate::{
    coordinator::{session::ReplicaSession, volume::OwnedVolume},
    counter::Sequence,
    lineage::{ChangeReason, Generation, Position},
    message::{OwnerRequest, SessionId},
    record::VolumeRecord,
};

#[derive(Clone, Default, Hash)]
pub struct FinalPosition {
    /// A client may read the volume at the adopted position.
    pub is_final: bool,
    /// A later write may change a block that a client has read.
    pub max_sequence: Option<Sequence>,
    entries: Vec<Entry>,
    /// The start of the last entry that a member has stored.
    prepared_sequence: Option<Sequence>,
}

/// A generation that has one member.
#[derive(Clone, Hash)]
struct Entry {
    session: SessionId,
    generation: Generation,
    is_prepared: bool,
}

/// Yields the indexes of the sessions that can prepare a generation at the adopted position.
fn iterate_holders(volume: &OwnedVolume) -> impl Iterator<Item = usize> {
    let sequence = volume.window.get_issued_sequence();
    (0..volume.sessions.len()).filter(move |&index| {
        volume.get_reader(&volume.sessions[index]).is_some_and(|it| it.sent_sequence == sequence)
    })
}

impl FinalPosition {
    pub fn forget_entries(&mut self) {
        self.entries.clear();
    }

    pub fn prepare_entries(&mut self, volume: &mut OwnedVolume) {
        if !self.is_final {
            return;
        }
        let start_sequence = volume.window.get_issued_sequence();
        self.entries.retain_mut(|entry| {
            let index = volume.find_session(entry.session);
            let Some(open) = index.and_then(|it| volume.sessions[it].get_open_mut()) else {
                return false;
            };
            entry.is_prepared = open.prepared_id == Some(entry.generation.id);
            if entry.is_prepared {
                // This owner's confirmation of the record must see it, as that of a successor would.
                open.summary.prepared = Some(entry.generation.clone());
            }
            entry.generation.start_sequence == start_sequence
        });
        if self.entries.iter().any(|entry| entry.is_prepared) {
            self.prepared_sequence = Some(start_sequence);
        }
        // A full member's log has room for an entry unless its checkpoints have failed for long. Its
        // refusal ends the session, so it is asked only if no other member can store one.
        let (full_indexes, mut indexes): (Vec<_>, Vec<_>) = iterate_holders(volume)
            .partition(|&index| volume.sessions[index].get_writable_follower().is_none());
        if indexes.is_empty() && self.prepared_sequence != Some(start_sequence) {
            indexes = full_indexes;
        }
        for index in indexes {
            let session = volume.sessions[index].id;
            if self.entries.iter().all(|entry| entry.session != session) {
                let head = volume.record.get_stored().membership.head.clone();
                let reason = ChangeReason::MemberRemoved;
                let entry = volume.build_entry(head.as_ref(), start_sequence, &[index], reason);
                self.entries.push(Entry { session, generation: entry.clone(), is_prepared: false });
                let request = OwnerRequest::Prepare(Box::new(entry));
                volume.context.send_request(&volume.sessions[index], request);
            }
        }
    }

    pub fn is_prepared(&self, volume: &OwnedVolume) -> bool {
        self.prepared_sequence == Some(volume.window.get_issued_sequence())
    }

    /// Makes every takeover adopt the inherited writes, once a read waits for one of them. They must be in
    /// two racks, so that the loss of one still needs no operator.
    pub fn record_inherited_writes(&self, volume: &OwnedVolume, record: &mut VolumeRecord) {
        let (generation, sequence) = (record.get_head_id(), volume.window.get_issued_sequence());
        let is_holder = |session: &ReplicaSession| {
            (self.entries.iter()).any(|it| {
                it.session == session.id
                    && it.is_prepared
                    && it.generation.start_sequence == sequence
            })
        };
        if volume.needs_inherited_writes
            && !volume.owns_head()
            && volume.count_racks(is_holder) >= 2
        {
            record.membership.min_takeover_position = Some(Position { generation, sequence });
            record.membership.successor_sequences.clear();
        }
    }
}
