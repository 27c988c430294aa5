//! Admission of resyncs: a node receives a few at a time, the least redundant volume first.

use std::{collections::BTreeMap, time::Duration};

use crate::{
    id::VolumeId,
    message::OwnerReply,
    node::{Context, OwnerAddress},
    store::Store,
};

/// For how long a slot stays reserved for an owner that has not begun its resync.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether the volume can take writes, its current replicas, and the writes that this one missed.
/// The lowest goes first.
pub type Rank = (bool, usize, u64);

#[derive(Clone, Hash)]
pub struct Admission {
    slot_count: usize,
    requests: BTreeMap<VolumeId, (Rank, OwnerAddress)>,
    /// When each reservation expires.
    reservations: BTreeMap<VolumeId, Duration>,
}

impl Admission {
    pub fn new(slot_count: usize) -> Self {
        Self { slot_count, requests: BTreeMap::new(), reservations: BTreeMap::new() }
    }

    pub fn add_request(&mut self, owner: OwnerAddress, rank: Rank) {
        self.remove_volume(owner.volume);
        self.requests.insert(owner.volume, (rank, owner));
    }

    pub fn remove_volume(&mut self, volume: VolumeId) {
        self.requests.remove(&volume);
        self.reservations.remove(&volume);
    }

    pub fn count_requests(&self) -> usize {
        self.requests.len()
    }

    pub fn admit_requests(&mut self, context: &mut Context<impl Store>, copying_count: usize) {
        let now = context.get_time();
        self.reservations.retain(|_, deadline| *deadline > now);
        while let Some(&((is_writable, ..), owner)) =
            self.requests.values().min_by_key(|(rank, _)| rank)
        {
            if is_writable && self.reservations.len() + copying_count >= self.slot_count {
                if let Some(&deadline) = self.reservations.values().min() {
                    context.schedule_advance(deadline);
                }
                return;
            }
            self.requests.remove(&owner.volume);
            self.reservations.insert(owner.volume, now + RESERVATION_TIMEOUT);
            context.reply_to_owner(owner, OwnerReply::ResyncAdmitted);
        }
    }
}
