//! The replicas' content, and the checks of every request that reaches it.
//!
//! It knows which guests ran and what the operator permitted, but reads no attachment.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_core::{
    attachment::Access,
    id::{Name, VolumeId},
};

use crate::violation::{CheckResult, ensure};

/// The pid of a guest's process.
pub type GuestId = i32;

/// The data of a write. A guest numbers its writes in ascending order.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WriteId {
    pub guest: GuestId,
    pub number: u64,
}

#[derive(Default)]
pub struct Oracle {
    pub running_guests: BTreeSet<GuestId>,
    /// The last requests of a guest that has exited may still be in transit.
    pub exited_guests: BTreeSet<GuestId>,
    /// The volume that each guest has reached.
    guest_volumes: BTreeMap<GuestId, VolumeId>,
    writers: BTreeSet<GuestId>,
    /// The gateways from which each guest has had a writable export.
    writable_exports: BTreeSet<(GuestId, Name)>,
    /// In the order of their first writable exports.
    admitted_writers: Vec<GuestId>,
    /// Those of `admitted_writers` after whom a later one has written without a permit.
    overwritten_guests: BTreeSet<GuestId>,
    /// Guests after whom another has written without a permit, or whom the operator has detached.
    displaced_guests: BTreeSet<GuestId>,
    /// The pairs of guests that `volume share` or a migration has allowed to write together.
    permitted_pairs: BTreeSet<(GuestId, GuestId)>,
    /// The pairs that `volume share --revoke` has removed from `permitted_pairs`.
    revoked_pairs: BTreeSet<(GuestId, GuestId)>,
    /// The last write that took effect, for each guest and block.
    last_write_numbers: BTreeMap<(GuestId, u64), u64>,
}

impl Oracle {
    pub fn permit_running_writers(&mut self) {
        for &first in self.running_guests.union(&self.exited_guests) {
            for &second in &self.running_guests {
                self.permitted_pairs.extend([(first, second), (second, first)]);
            }
        }
    }

    /// `volume share --revoke` has succeeded, so the next guest that writes is the only writer.
    pub fn forget_permits(&mut self) {
        self.revoked_pairs.append(&mut self.permitted_pairs);
        self.writers.clear();
    }

    pub fn list_served_guests(&self) -> Vec<GuestId> {
        self.guest_volumes.keys().copied().collect()
    }

    /// `volume detach` has succeeded for `guests`.
    pub fn note_detach(&mut self, guests: &[GuestId]) {
        self.displaced_guests.extend(guests);
    }

    /// `gateway` gives `guest` an export.
    pub fn check_export(&mut self, guest: GuestId, gateway: &Name, access: Access) -> CheckResult {
        if access == Access::ReadOnly {
            ensure!(
                !self.writable_exports.contains(&(guest, gateway.clone()))
                    || self.exited_guests.contains(&guest),
                Unavailable,
                "guest {guest} was a writer, and got a read-only export"
            );
            return Ok(());
        }
        self.writable_exports.insert((guest, gateway.clone()));
        if !self.admitted_writers.contains(&guest) {
            self.admitted_writers.push(guest);
        }
        Ok(())
    }

    /// `guest` and `connected_writers` hold writable exports of one gateway. `is_revocation_unknown`:
    /// the replicas refuse that gateway's owner, and its cached record is still shared.
    pub fn check_exclusive_writer(
        &self,
        guest: GuestId,
        mut connected_writers: impl Iterator<Item = GuestId>,
        is_revocation_unknown: bool,
    ) -> CheckResult {
        let is_rival = |&other: &_| {
            other != guest
                && !self.permitted_pairs.contains(&(guest, other))
                && !(is_revocation_unknown && self.revoked_pairs.contains(&(guest, other)))
        };
        let rival = connected_writers.find(is_rival);
        ensure!(rival.is_none(), ForeignAccess, "guests {guest} and {rival:?} can both write");
        Ok(())
    }

    pub fn check_access(&mut self, guest: GuestId, volume: VolumeId) -> CheckResult {
        let first_volume = *self.guest_volumes.entry(guest).or_insert(volume);
        ensure!(first_volume == volume, ForeignAccess, "guest {guest} reached a second volume");
        let is_displaced = self.displaced_guests.contains(&guest);
        ensure!(!is_displaced, ForeignAccess, "guest {guest} reached a volume that it had lost");
        Ok(())
    }

    /// A guest has one unanswered write per block at most, so its writes of a block are ordered.
    pub fn check_write(&mut self, write: WriteId, block: u64) -> CheckResult {
        let WriteId { guest, number } = write;
        let last_number = self.last_write_numbers.insert((guest, block), number).unwrap_or(0);
        ensure!(
            last_number <= number,
            LostWrite,
            "{write:?} replaced write {last_number} of block {block}"
        );
        let is_exclusive =
            |&&other: &&GuestId| other != guest && !self.permitted_pairs.contains(&(guest, other));
        self.displaced_guests.extend(self.writers.iter().filter(is_exclusive));
        self.writers.insert(guest);
        let earlier = self.admitted_writers.iter().take_while(|&&other| other != guest);
        self.overwritten_guests.extend(earlier.filter(is_exclusive));
        ensure!(
            !self.overwritten_guests.contains(&guest),
            ForeignAccess,
            "guest {guest} wrote after its successor"
        );
        Ok(())
    }
}
