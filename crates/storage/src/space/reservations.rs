//! Requests for space, which are answered before their blocks are appended.
//!
//! Charges are upper bounds, and trims free nothing until they are applied. So a request is refused
//! only after a checkpoint and a measurement have replaced the estimates with the real free space.
//! A request that fits waits for no punch.

use std::collections::BTreeMap;

use mirrorvol_core::{
    bitmap::BlockSet, block::Extent, id::VolumeId, store::space::ReservationPurpose,
};

use super::{
    cost::estimate_extent_bytes,
    ledger::{Ledger, Progress},
};

/// Bounds the reserve file while a client preallocates a whole volume. It also bounds what one
/// checkpoint zeroes in a replica, which takes seconds for each fragmented gigabyte.
const MAX_UNAPPLIED_BYTES: u64 = 1 << 30;

/// Bounds the wait of a request whose space other volumes keep freeing and allocating.
const MAX_MEASUREMENT_COUNT: u8 = 4;

pub type ReservationKey = (VolumeId, ReservationPurpose);

struct Reservation {
    extents: Vec<Extent>,
    zero_blocks: BlockSet,
    /// The free space that must remain.
    min_free_bytes: u64,
    state: State,
}

/// Each list has one entry for each extent.
enum State {
    /// The checksums are being read, to find the blocks that are allocated already.
    Reading { read_number: u64 },
    /// `progress` is that of the last of `measurement_count` requests for an exact measurement.
    Waiting { costs: Vec<u64>, progress: Progress, measurement_count: u8 },
    /// A grant is the extent's cost, or `None` if it was refused or has been used.
    Decided { grants: Vec<Option<u64>>, is_granted: Vec<bool> },
}

impl State {
    fn from_costs(costs: Vec<u64>) -> Self {
        Self::Waiting { costs, progress: Progress::default(), measurement_count: 0 }
    }
}

#[derive(Default)]
pub struct Reservations {
    entries: BTreeMap<ReservationKey, Reservation>,
}

/// Returns whether `cost_bytes` fit even while the reserve file holds a second copy of all charges.
fn fits_without_checkpoint(ledger: &Ledger, cost_bytes: u64, min_free_bytes: u64) -> bool {
    let unapplied_bytes = ledger.get_unapplied_bytes();
    ledger.get_unclaimed_bytes() >= min_free_bytes + cost_bytes + unapplied_bytes
        && unapplied_bytes < MAX_UNAPPLIED_BYTES
}

impl Reservation {
    /// Decides the reservation if possible. Returns the bytes for which the reserve file must grow.
    fn decide_grants(&mut self, (volume, purpose): ReservationKey, ledger: &mut Ledger) -> u64 {
        let State::Waiting { costs, progress, measurement_count } = &mut self.state else {
            return 0;
        };
        let total_bytes = costs.iter().sum();
        let is_zeroing_limited = purpose == ReservationPurpose::Write
            && ledger.get_unapplied_zeroed_bytes(volume) >= MAX_UNAPPLIED_BYTES;
        let room_bytes = ledger.get_unclaimed_bytes().saturating_sub(self.min_free_bytes);
        let can_hold = ledger.can_charge(total_bytes) || ledger.can_grow();
        let is_certain = !is_zeroing_limited
            && can_hold
            && (total_bytes == 0
                || fits_without_checkpoint(ledger, total_bytes, self.min_free_bytes));
        if !is_certain {
            let fits = total_bytes <= room_bytes && can_hold;
            let awaits_punches = !fits && ledger.has_unmeasured_punches();
            // The writes that arrived during the last checkpoint are estimates again. A file system
            // that was full for the running one may have space again.
            let is_doubtful = !fits
                && !awaits_punches
                && (total_bytes > room_bytes || ledger.has_released_space())
                && total_bytes + self.min_free_bytes <= ledger.get_free_bytes()
                && *measurement_count < MAX_MEASUREMENT_COUNT;
            if ledger.has_reached(*progress) && (*measurement_count == 0 || is_doubtful) {
                *progress = ledger.request_exact_measurement();
                *measurement_count += 1;
            }
            if !ledger.has_reached(*progress) || awaits_punches {
                return 0;
            }
        }
        let mut granted_bytes = 0;
        let grant_cost = |&cost_bytes: &u64| {
            let sum_bytes = granted_bytes + cost_bytes;
            let fits =
                sum_bytes <= room_bytes && (ledger.can_charge(sum_bytes) || ledger.can_grow());
            fits.then(|| {
                granted_bytes = sum_bytes;
                cost_bytes
            })
        };
        let grants: Vec<_> = costs.iter().map(grant_cost).collect();
        if !ledger.can_charge(granted_bytes) {
            return granted_bytes;
        }
        ledger.granted_bytes += granted_bytes;
        let is_granted = grants.iter().map(Option::is_some).collect();
        self.state = State::Decided { grants, is_granted };
        0
    }

    fn find_grant_index(&self, extent: Extent) -> Option<usize> {
        let State::Decided { grants, .. } = &self.state else { return None };
        self.extents.iter().zip(grants).position(|(&it, grant)| it == extent && grant.is_some())
    }
}

impl Reservations {
    pub fn has_reservation(
        &self,
        key: ReservationKey,
        extents: &[Extent],
        zero_blocks: &BlockSet,
    ) -> bool {
        self.entries
            .get(&key)
            .is_some_and(|it| it.extents == extents && it.zero_blocks == *zero_blocks)
    }

    /// Replaces the reservation of `key`. Returns whether the caller must read the checksums of
    /// `extents`, under `read_number`, and call `set_costs`.
    pub fn insert_reservation(
        &mut self,
        key: ReservationKey,
        extents: &[Extent],
        zero_blocks: &BlockSet,
        min_free_bytes: u64,
        read_number: u64,
        ledger: &mut Ledger,
    ) -> bool {
        self.remove_reservation(key, ledger);
        let costs: Vec<u64> = extents.iter().copied().map(estimate_extent_bytes).collect();
        let needs_read = ledger.is_low()
            || !fits_without_checkpoint(ledger, 2 * costs.iter().sum::<u64>(), min_free_bytes);
        let state = match needs_read {
            true => State::Reading { read_number },
            false => State::from_costs(costs),
        };
        let (extents, zero_blocks) = (extents.to_vec(), zero_blocks.clone());
        self.entries.insert(key, Reservation { extents, zero_blocks, min_free_bytes, state });
        needs_read
    }

    /// Returns the reservation that waits for the read `number`.
    pub fn find_reader(&self, number: u64) -> Option<(ReservationKey, &[Extent], &BlockSet)> {
        let mut entries = self.entries.iter();
        let (&key, entry) = entries.find(
            |(_, entry)| matches!(entry.state, State::Reading { read_number } if read_number == number),
        )?;
        Some((key, &entry.extents, &entry.zero_blocks))
    }

    pub fn set_costs(&mut self, key: ReservationKey, costs: Vec<u64>) {
        let entry = self.entries.get_mut(&key).expect("the key is from `find_reader`");
        entry.state = State::from_costs(costs);
    }

    /// Decides what can be decided. Returns the bytes for which the reserve file must grow.
    pub fn decide_all(&mut self, ledger: &mut Ledger) -> u64 {
        let growth_bytes =
            self.entries.iter_mut().map(|(&key, entry)| entry.decide_grants(key, ledger)).max();
        let waiting_costs = self.entries.values().flat_map(|entry| match &entry.state {
            State::Waiting { costs, .. } => &costs[..],
            _ => &[],
        });
        ledger.waiting_bytes = waiting_costs.sum();
        growth_bytes.unwrap_or(0)
    }

    /// Returns whether each extent is granted, once that is decided.
    pub fn poll_grants(&mut self, key: ReservationKey, ledger: &mut Ledger) -> Option<Vec<bool>> {
        let entry = self.entries.get_mut(&key)?;
        entry.decide_grants(key, ledger);
        let State::Decided { is_granted, .. } = &entry.state else { return None };
        Some(is_granted.clone())
    }

    pub fn has_grant(&self, key: ReservationKey, extent: Extent) -> bool {
        self.entries.get(&key).is_some_and(|entry| entry.find_grant_index(extent).is_some())
    }

    /// Ends the grant for `extent`, and returns its cost, which the caller charges.
    pub fn take_grant(
        &mut self,
        key: ReservationKey,
        extent: Extent,
        ledger: &mut Ledger,
    ) -> Option<u64> {
        let entry = self.entries.get_mut(&key)?;
        let index = entry.find_grant_index(extent)?;
        let State::Decided { grants, .. } = &mut entry.state else { return None };
        let cost_bytes = grants[index].take()?;
        ledger.granted_bytes -= cost_bytes;
        if grants.iter().rev().all(Option::is_none) {
            self.entries.remove(&key);
        }
        Some(cost_bytes)
    }

    /// Returns the cost of the grants that were unused, if the reservation was decided.
    pub fn remove_reservation(&mut self, key: ReservationKey, ledger: &mut Ledger) -> Option<u64> {
        let State::Decided { grants, .. } = self.entries.remove(&key)?.state else { return None };
        let cost_bytes = grants.into_iter().flatten().sum();
        ledger.granted_bytes -= cost_bytes;
        Some(cost_bytes)
    }
}
