//! The node's part of space admission: it tells owners when space is low, answers their
//! reservations, and refuses a write for which the store holds no space.
//!
//! Invariant: no write is appended, and so none is confirmed, unless the store can apply it.

use std::{collections::BTreeMap, time::Duration};

use super::{Context, OwnerAddress, require, sessions::Sessions};
use crate::{
    bitmap::BlockSet,
    block::{Blocks, Checksum, Extent, iterate_blocks},
    id::VolumeId,
    message::{MAX_RESERVED_BLOCKS, MAX_RESERVED_EXTENTS, NodeError, OwnerReply},
    replica::{Content, Write},
    store::{Store, space::ReservationPurpose},
};

/// While the disk works on a reservation, its owner is told so this often.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);
/// The time between two attempts to reserve the space of a refused write.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The owner may have ejected the replica, and then never resends the refused write.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Hash)]
struct PendingReservation {
    owner: OwnerAddress,
    id: u64,
    extents: Vec<Extent>,
    zero_blocks: BlockSet,
    /// The time of the request or the last progress reply, and the store's completion count then.
    last_progress: (Duration, u64),
}

#[derive(Clone, Hash)]
struct RefusedWrite {
    extent: Extent,
    zero_blocks: BlockSet,
    retry_time: Duration,
    deadline: Duration,
    is_granted: bool,
}

#[derive(Clone, Default, Hash)]
pub struct SpaceAdmission {
    /// What the owners of all open sessions were last told.
    is_low: bool,
    is_exhausted: bool,
    reservations: BTreeMap<VolumeId, PendingReservation>,
    refused_writes: BTreeMap<VolumeId, RefusedWrite>,
}

impl SpaceAdmission {
    /// Precedes `Opened`, so that the owner sequences no write before it knows of the shortage.
    pub fn announce_shortage(&self, context: &mut Context<impl Store>, owner: OwnerAddress) {
        let Self { is_low, is_exhausted, .. } = *self;
        if is_low || is_exhausted {
            context.reply_to_owner(owner, OwnerReply::Space { is_low, is_exhausted });
        }
    }

    /// Repeats what `owner` was last told, which shows it that the disk works. A session that is not
    /// open yet has been told of no shortage.
    pub fn repeat_announcement(
        &self,
        context: &mut Context<impl Store>,
        sessions: &Sessions,
        owner: OwnerAddress,
    ) {
        let is_open = sessions.is_open(owner);
        let (is_low, is_exhausted) = (is_open && self.is_low, is_open && self.is_exhausted);
        context.reply_to_owner(owner, OwnerReply::Space { is_low, is_exhausted });
    }

    /// Returns whether the replica would refuse the next write that its owner has sequenced.
    pub fn is_full(&self, context: &Context<impl Store>, volume: VolumeId) -> bool {
        context.check_space().is_err()
            || self.refused_writes.get(&volume).is_some_and(|refused| !refused.is_granted)
    }

    pub fn admit_write(
        &mut self,
        context: &mut Context<impl Store>,
        volume: VolumeId,
        write: &Write,
    ) -> Result<(), NodeError> {
        context.check_space()?;
        if context.store.can_store_write(volume, write) {
            return Ok(());
        }
        let (extent, retry_time) = (write.extent, context.get_time());
        let deadline = retry_time + REFUSAL_TIMEOUT;
        let zero_blocks = find_zero_blocks(write);
        let refused = RefusedWrite { extent, zero_blocks, retry_time, deadline, is_granted: false };
        self.refused_writes.insert(volume, refused);
        Err(NodeError::DiskFull)
    }

    /// Keeps the session of a full resync source open, since its end would fail the resync.
    pub fn note_peer_request(&mut self, volume: VolumeId, now: Duration) {
        if let Some(refused) = self.refused_writes.get_mut(&volume) {
            refused.deadline = now + REFUSAL_TIMEOUT;
        }
    }

    pub fn start_reservation(
        &mut self,
        context: &mut Context<impl Store>,
        owner: OwnerAddress,
        id: u64,
        extents: Vec<Extent>,
        zero_blocks: BlockSet,
    ) -> Result<(), NodeError> {
        let volume = context.get_replica(owner.volume)?.volume;
        require(
            extents.len() <= MAX_RESERVED_EXTENTS
                && extents.iter().all(|&extent| volume.contains_extent(extent))
                && extents.is_sorted_by(|first, second| first.get_end() <= second.first_block)
                && extents.iter().map(|it| it.block_count).sum::<u64>() <= MAX_RESERVED_BLOCKS,
            "the extents must be ascending, disjoint, inside the volume and within the limits",
        )?;
        self.cancel_reservations(context, owner.volume);
        if extents.is_empty() {
            return Ok(());
        }
        context.check_space()?;
        let last_progress = (context.get_time(), context.store.get_completion_count());
        let mut reservation = PendingReservation { owner, id, extents, zero_blocks, last_progress };
        if !reservation.send_answer(context) {
            self.reservations.insert(owner.volume, reservation);
        }
        Ok(())
    }

    /// Frees the space that the owner of `volume` has reserved and not used.
    pub fn cancel_reservations(&mut self, context: &mut Context<impl Store>, volume: VolumeId) {
        self.reservations.remove(&volume);
        context.store.cancel_reservation(volume, ReservationPurpose::Write);
    }

    /// Sends the answers that are due. Returns the volumes for which `is_full` may have ended.
    pub fn update_owners(
        &mut self,
        context: &mut Context<impl Store>,
        sessions: &Sessions,
    ) -> Vec<VolumeId> {
        let (is_low, is_exhausted) =
            (context.store.is_space_low(), context.store.is_space_exhausted());
        if (self.is_low, self.is_exhausted) != (is_low, is_exhausted) {
            (self.is_low, self.is_exhausted) = (is_low, is_exhausted);
            for owner in sessions.list_owners() {
                context.reply_to_owner(owner, OwnerReply::Space { is_low, is_exhausted });
            }
        }
        self.reservations.retain(|_, reservation| !reservation.send_answer(context));
        let mut writable_volumes = Vec::new();
        self.refused_writes.retain(|&volume, refused| {
            let is_expired =
                context.get_time() >= refused.deadline || context.get_replica(volume).is_err();
            if is_expired {
                context.store.cancel_reservation(volume, ReservationPurpose::Resend);
            } else {
                context.schedule_advance(refused.deadline);
            }
            if !refused.is_granted && (is_expired || refused.poll_grant(context, volume)) {
                writable_volumes.push(volume);
            }
            !is_expired
        });
        writable_volumes
    }
}

/// Returns the blocks of zeros within the data of `write`.
fn find_zero_blocks(write: &Write) -> BlockSet {
    let mut zero_blocks = BlockSet::default();
    if let Content::Data(blocks) = &write.content {
        let checksums = write.extent.to_range().zip(blocks.checksums.iter());
        for (block, _) in checksums.filter(|&(_, checksum)| checksum == Checksum::ZERO) {
            zero_blocks.insert_range(block..block + 1);
        }
    }
    zero_blocks
}

impl PendingReservation {
    /// Returns whether the store has decided the reservation.
    fn send_answer(&mut self, context: &mut Context<impl Store>) -> bool {
        let Self { owner, id, extents, zero_blocks, last_progress } = self;
        let grants = context.store.poll_reservation(
            owner.volume,
            ReservationPurpose::Write,
            extents,
            zero_blocks,
        );
        let Some(grants) = grants else {
            let (now, count) = (context.get_time(), context.store.get_completion_count());
            if now >= last_progress.0 + PROGRESS_INTERVAL && count > last_progress.1 {
                *last_progress = (now, count);
                context.reply_to_owner(*owner, OwnerReply::Reserved { id: *id, grants: None });
            }
            return false;
        };
        context.statistics.refused_write_count += grants.iter().filter(|it| !**it).count() as u64;
        context.reply_to_owner(*owner, OwnerReply::Reserved { id: *id, grants: Some(grants) });
        true
    }
}

impl RefusedWrite {
    fn poll_grant(&mut self, context: &mut Context<impl Store>, volume: VolumeId) -> bool {
        let purpose = ReservationPurpose::Resend;
        if context.get_time() >= self.retry_time {
            let Some(grants) =
                context.store.poll_reservation(volume, purpose, &[self.extent], &self.zero_blocks)
            else {
                return false;
            };
            self.is_granted = grants == [true];
            self.retry_time = context.get_time() + RETRY_INTERVAL;
        }
        if !self.is_granted {
            context.store.cancel_reservation(volume, purpose);
            context.schedule_advance(self.retry_time);
        }
        self.is_granted
    }
}

/// Reserves the space for one `Install` record of `blocks`, or of a part of them. Repeat the call
/// until it returns whether the space is granted.
pub fn poll_install_space(
    context: &mut Context<impl Store>,
    volume: VolumeId,
    purpose: ReservationPurpose,
    extents: &[Extent],
    blocks: &Blocks,
) -> Option<bool> {
    let checksums = iterate_blocks(extents).zip(blocks.checksums.iter());
    let stored = checksums.filter_map(|(block, it)| (it != Checksum::ZERO).then_some(block));
    let extents = Extent::merge_blocks(stored);
    let grants = context.store.poll_reservation(volume, purpose, &extents, &BlockSet::default())?;
    Some(grants.into_iter().all(|is_granted| is_granted))
}
