//! The space that unapplied writes may need, and the reserve file that holds it for them.
//!
//! Free space can be taken by any other user of the file system between a write's acknowledgement
//! and its checkpoint. So the engine allocates that space ahead of time, in the reserve file, and
//! shrinks the file when a checkpoint finds the file system full.
//!
//! Invariant: a charge is accepted only if the reserve file then holds all charges, plus half of
//! `min_reserve_bytes` for checkpoint slots, stamps and the file system's own metadata, plus the
//! space for retained writes: those that the replicas hold, and a shared allowance for further ones.

use std::{collections::BTreeMap, time::Duration};

use mirrorvol_core::{
    block::{Extent, MAX_WRITE_BLOCKS},
    id::VolumeId,
};

use super::{SpaceMeasurement, cost::estimate_extent_bytes, retention::WINDOW_SLOT_BYTES};
use crate::config::StorageConfig;

const MARGIN_PERCENT: u64 = 5;
/// While blocks change, the free space is measured at least this often.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(1);
/// The free space that a file system needs for its own metadata to grow the reserve file.
const GROWTH_OVERHEAD_BYTES: u64 = 64 << 10;
/// The least allowance for further retained writes, in full windows.
const MIN_ALLOWANCE_WINDOW_COUNT: u64 = 3;
/// Limits the space for retained writes, as a percentage of the file system.
const MAX_RETAINED_PERCENT: u64 = 5;

/// The changes of one checkpoint.
#[derive(Default)]
struct Charges {
    cost_bytes: u64,
    /// Applying the changes may free space.
    has_trims: bool,
    /// The length of each replica's zero writes that keep their blocks allocated.
    zeroed_bytes: BTreeMap<VolumeId, u64>,
}

impl Charges {
    fn is_empty(&self) -> bool {
        self.cost_bytes == 0 && !self.has_trims && self.zeroed_bytes.is_empty()
    }
}

/// Counts of checkpoints and measurements. A measurement includes the checkpoints before its start.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    checkpoint_count: u64,
    measurement_count: u64,
}

/// The running `Operation::ResizeReserve`.
struct Resize {
    length: u64,
    progress: Progress,
    /// The part of `unmeasured_bytes` that its measurement includes.
    applied_bytes: u64,
}

pub struct Ledger {
    min_reserve_bytes: u64,
    replica_count: usize,
    /// The space in one slot of the writes that the replicas retain now.
    retained_bytes: u64,
    /// The largest `retained_bytes` since the last checkpoint ended. It covers the running one, and
    /// keeps the reserve file from shrinking with each acknowledgement.
    peak_retained_bytes: u64,
    /// The durable allocation of each checkpoint slot. The files never shrink. Only the first
    /// measurement sets it, since later ones can include writes that a power loss undoes.
    slot_bytes: [u64; 2],
    /// The most that the reserve file keeps beyond its required length. It exceeds the variation
    /// of the charges under a steady load.
    max_excess_bytes: u64,
    max_margin_bytes: u64,
    max_write_cost_bytes: u64,
    /// While the reserve file shrinks, this shows the expected result.
    measurement: SpaceMeasurement,
    active: Charges,
    frozen: Option<Charges>,
    /// The cost of the finished checkpoints that `measurement` may not include.
    unmeasured_bytes: u64,
    /// The cost of the granted reservations that no record has used yet.
    pub granted_bytes: u64,
    /// The cost of the reservations that are not decided yet.
    pub waiting_bytes: u64,
    /// The finished checkpoints and the started measurements.
    progress: Progress,
    measured_progress: Progress,
    /// The progress that some reservation waits for.
    awaited_progress: Progress,
    resize: Option<Resize>,
    next_measurement_time: Duration,
    has_new_charges: bool,
    has_growth_failed: bool,
    /// Trimmed blocks are being punched, so no measurement is exact.
    is_freeing: bool,
    /// The first measurement that includes all of those punches.
    freed_measurement_count: u64,
    /// Set from a checkpoint's first `NoSpace` until its end, to the bytes that are yet to be
    /// released. The reserve file must not grow meanwhile, or it would take that space back.
    release_bytes: Option<u64>,
}

pub fn compute_margin_bytes(measurement: &SpaceMeasurement, max_margin_bytes: u64) -> u64 {
    (measurement.size_bytes / 100 * MARGIN_PERCENT).min(max_margin_bytes)
}

impl Ledger {
    /// `replayed_bytes` bounds the cost of the replayed changes, if there are any. Their charges are
    /// unknown. The reserve file held all of them unless it was lost, so it grows for the estimate
    /// only as far as the margin.
    pub fn new(
        config: &StorageConfig,
        measurement: SpaceMeasurement,
        replica_count: usize,
        retained_bytes: u64,
        replayed_bytes: Option<u64>,
    ) -> Self {
        let min_reserve_bytes = config.get_min_reserve_bytes();
        let margin_bytes = compute_margin_bytes(&measurement, config.max_margin_bytes);
        let room_bytes = measurement.available_bytes.saturating_sub(margin_bytes);
        let slot_bytes = measurement.slot_bytes;
        let usable_bytes = measurement.reserve_bytes.saturating_add(room_bytes);
        // This extent crosses a page boundary in every file.
        let largest_write = Extent { first_block: (1 << 31) - 1, block_count: MAX_WRITE_BLOCKS };
        let mut ledger = Self {
            min_reserve_bytes,
            replica_count,
            retained_bytes,
            peak_retained_bytes: retained_bytes,
            slot_bytes,
            max_excess_bytes: 3 * config.overlay_bytes.min(config.log_bytes),
            max_margin_bytes: config.max_margin_bytes,
            max_write_cost_bytes: estimate_extent_bytes(largest_write),
            measurement,
            active: Charges::default(),
            frozen: None,
            unmeasured_bytes: 0,
            granted_bytes: 0,
            waiting_bytes: 0,
            progress: Progress::default(),
            measured_progress: Progress::default(),
            awaited_progress: Progress::default(),
            resize: None,
            next_measurement_time: Duration::ZERO,
            has_new_charges: false,
            has_growth_failed: false,
            is_freeing: false,
            freed_measurement_count: 0,
            release_bytes: None,
        };
        if let Some(bytes) = replayed_bytes {
            let max_bytes = usable_bytes.saturating_sub(ledger.get_metadata_bytes());
            (ledger.active.cost_bytes, ledger.active.has_trims) = (bytes.min(max_bytes), true);
        }
        ledger
    }

    pub fn set_retention(&mut self, replica_count: usize, retained_bytes: u64) {
        (self.replica_count, self.retained_bytes) = (replica_count, retained_bytes);
        self.peak_retained_bytes = self.peak_retained_bytes.max(retained_bytes);
    }

    /// Returns the space that both slots need for retained writes, less what they occupy and the
    /// three eighths of `min_reserve_bytes` that hold a part of it. Overwrites need that space too,
    /// and cannot be refused, so an allowance for them is reserved in advance.
    fn get_slot_growth_bytes(&self) -> u64 {
        let allowance_bytes =
            (self.min_reserve_bytes / 2).max(MIN_ALLOWANCE_WINDOW_COUNT * WINDOW_SLOT_BYTES);
        let required_bytes = (self.peak_retained_bytes + allowance_bytes)
            .min(self.replica_count as u64 * WINDOW_SLOT_BYTES);
        // One slot cannot use the other's excess.
        let occupied_bytes = self.slot_bytes.map(|bytes| bytes.min(required_bytes));
        (2 * required_bytes)
            .saturating_sub(self.min_reserve_bytes / 8 * 3)
            .min(self.measurement.size_bytes / 100 * MAX_RETAINED_PERCENT)
            .saturating_sub(occupied_bytes.iter().sum())
    }

    /// Returns the part of the reserve file that no charge may use.
    fn get_metadata_bytes(&self) -> u64 {
        self.get_idle_reserve_bytes() - self.min_reserve_bytes / 2
    }

    pub fn get_measurement(&self) -> &SpaceMeasurement {
        &self.measurement
    }

    pub fn get_margin_bytes(&self) -> u64 {
        compute_margin_bytes(&self.measurement, self.max_margin_bytes)
    }

    /// Returns the length of the reserve file without any charge.
    fn get_idle_reserve_bytes(&self) -> u64 {
        self.min_reserve_bytes + self.get_slot_growth_bytes()
    }

    /// Returns the free space as if the reserve file had its smallest length.
    pub fn get_free_bytes(&self) -> u64 {
        let SpaceMeasurement { available_bytes, reserve_bytes, .. } = self.measurement;
        available_bytes.saturating_add(reserve_bytes).saturating_sub(self.get_idle_reserve_bytes())
    }

    /// Returns the least free space that remains once all charges and grants are applied.
    pub fn get_unclaimed_bytes(&self) -> u64 {
        self.get_free_bytes().saturating_sub(self.get_claimed_bytes() + self.unmeasured_bytes)
    }

    pub fn get_unapplied_bytes(&self) -> u64 {
        self.active.cost_bytes + self.frozen.as_ref().map_or(0, |frozen| frozen.cost_bytes)
    }

    pub fn get_unapplied_zeroed_bytes(&self, volume: VolumeId) -> u64 {
        self.frozen.iter().chain([&self.active]).filter_map(|it| it.zeroed_bytes.get(&volume)).sum()
    }

    fn get_claimed_bytes(&self) -> u64 {
        self.get_unapplied_bytes() + self.granted_bytes
    }

    /// Returns whether owners must reserve space before they sequence a write. Claims count twice,
    /// because a checkpoint allocates their space while the reserve file still holds it.
    pub fn is_low(&self) -> bool {
        self.get_unclaimed_bytes().saturating_sub(self.waiting_bytes)
            < self.get_margin_bytes() + self.get_claimed_bytes() + self.min_reserve_bytes
    }

    /// Returns whether a checkpoint can do without the space of the blocks that it trims. That ends
    /// only if another program takes the margin.
    pub fn can_defer_punches(&self) -> bool {
        self.get_free_bytes() >= self.get_margin_bytes() / 2 + self.get_claimed_bytes()
    }

    /// Returns whether the reserve file holds a further charge of `cost_bytes`.
    pub fn can_charge(&self, cost_bytes: u64) -> bool {
        let required_bytes = self.get_metadata_bytes() + self.get_claimed_bytes() + cost_bytes;
        cost_bytes == 0 || required_bytes <= self.measurement.reserve_bytes
    }

    /// Returns whether the reserve file has too little room for a write, and waiting may add some.
    pub fn must_writers_wait(&self) -> bool {
        !self.can_charge(self.max_write_cost_bytes)
            && (self.can_grow() || self.get_unapplied_bytes() + self.unmeasured_bytes > 0)
    }

    pub fn can_grow(&self) -> bool {
        self.measurement.available_bytes > GROWTH_OVERHEAD_BYTES
            && !self.has_growth_failed
            && !self.has_released_space()
    }

    /// Returns whether the reserve file must not grow before a checkpoint ends.
    pub fn has_released_space(&self) -> bool {
        self.release_bytes.is_some()
    }

    /// One checkpoint zeroes at most `replica_bytes`, however often the blocks are written.
    pub fn add_zeroed_bytes(&mut self, volume: VolumeId, length_bytes: u64, replica_bytes: u64) {
        let zeroed_bytes = self.active.zeroed_bytes.entry(volume).or_default();
        *zeroed_bytes = replica_bytes.min(*zeroed_bytes + length_bytes);
    }

    pub fn add_charge(&mut self, cost_bytes: u64, is_trim: bool) {
        self.active.cost_bytes += cost_bytes;
        self.active.has_trims |= is_trim;
        self.has_new_charges = true;
    }

    pub fn request_measurement(&mut self) {
        self.awaited_progress.measurement_count = self.progress.measurement_count + 1;
    }

    /// Requests the checkpoints and the measurement that replace the present estimates with the
    /// real free space. Returns the argument for `has_reached`.
    pub fn request_exact_measurement(&mut self) -> Progress {
        let checkpoint_count = match &self.frozen {
            frozen if !self.active.is_empty() => 1 + u64::from(frozen.is_some()),
            _ if self.has_released_space() => 1,
            frozen => u64::from(frozen.as_ref().is_some_and(|frozen| !frozen.is_empty())),
        };
        self.awaited_progress.checkpoint_count = self.progress.checkpoint_count + checkpoint_count;
        self.request_measurement();
        self.awaited_progress
    }

    pub fn has_reached(&self, progress: Progress) -> bool {
        self.measured_progress.checkpoint_count >= progress.checkpoint_count
            && self.measured_progress.measurement_count >= progress.measurement_count
    }

    /// Returns whether punches may free space that the measurement does not include.
    pub fn has_unmeasured_punches(&self) -> bool {
        self.is_freeing || self.measured_progress.measurement_count < self.freed_measurement_count
    }

    pub fn set_freeing(&mut self, is_freeing: bool) {
        self.has_new_charges |= is_freeing;
        if std::mem::replace(&mut self.is_freeing, is_freeing) && !is_freeing {
            self.request_measurement();
            self.freed_measurement_count = self.awaited_progress.measurement_count;
        }
    }

    /// Returns whether a request waits for a checkpoint, which must therefore run at full speed.
    pub fn is_checkpoint_urgent(&self) -> bool {
        self.awaited_progress.checkpoint_count > self.progress.checkpoint_count
            || self.has_released_space()
            || (!self.can_charge(self.max_write_cost_bytes) && self.get_unapplied_bytes() > 0)
    }

    pub fn has_active_trims(&self) -> bool {
        self.active.has_trims
    }

    pub fn is_checkpoint_due(&self) -> bool {
        self.is_checkpoint_urgent() || (self.active.has_trims && self.is_low())
    }

    pub fn begin_checkpoint(&mut self) {
        self.frozen = Some(std::mem::take(&mut self.active));
    }

    /// The checkpoint has written `length_bytes` to `slot`.
    pub fn finish_checkpoint(&mut self, slot: u8, length_bytes: u64) {
        let slot_bytes = &mut self.slot_bytes[usize::from(slot)];
        *slot_bytes = length_bytes.max(*slot_bytes);
        self.peak_retained_bytes = self.retained_bytes;
        self.unmeasured_bytes += self.frozen.take().map_or(0, |frozen| frozen.cost_bytes);
        self.progress.checkpoint_count += 1;
        self.release_bytes = None;
        self.request_measurement();
    }

    /// Schedules the release of `length_bytes` to the running checkpoint. Returns whether the
    /// reserve file has anything left to release.
    pub fn release_space(&mut self, length_bytes: u64) -> bool {
        let is_shrinking = self.release_bytes.is_some() && self.resize.is_some();
        let length_bytes = length_bytes.min(self.measurement.reserve_bytes);
        *self.release_bytes.get_or_insert(0) += length_bytes;
        length_bytes > 0 || is_shrinking
    }

    /// Returns whether the running checkpoint must wait for the reserve file to shrink.
    pub fn is_releasing(&self) -> bool {
        self.release_bytes.is_some_and(|bytes| bytes > 0 || self.resize.is_some())
    }

    /// Returns the length for the next `Operation::ResizeReserve`, if one is due. Reservations wait
    /// for the reserve file to grow by `requested_bytes`.
    pub fn poll_resize(&mut self, requested_bytes: u64, now: Duration) -> Option<u64> {
        if self.resize.is_some() {
            return None;
        }
        let length = self.choose_length(requested_bytes);
        if length == self.measurement.reserve_bytes
            && self.awaited_progress.measurement_count <= self.progress.measurement_count
            && !(self.has_new_charges && self.next_measurement_time <= now)
            && !self.is_releasing()
        {
            return None;
        }
        let freed_bytes = self.measurement.reserve_bytes.saturating_sub(length);
        self.measurement.reserve_bytes -= freed_bytes;
        self.measurement.available_bytes += freed_bytes;
        self.release_bytes = self.release_bytes.and(Some(0));
        self.progress.measurement_count += 1;
        (self.has_new_charges, self.next_measurement_time) = (false, now + MEASUREMENT_INTERVAL);
        let (progress, applied_bytes) = (self.progress, self.unmeasured_bytes);
        self.resize = Some(Resize { length, progress, applied_bytes });
        Some(length)
    }

    fn choose_length(&self, requested_bytes: u64) -> u64 {
        let SpaceMeasurement { available_bytes, reserve_bytes, .. } = self.measurement;
        if let Some(release_bytes) = self.release_bytes {
            return reserve_bytes.saturating_sub(release_bytes);
        }
        let claimed_bytes = self.get_claimed_bytes() + requested_bytes;
        let required_bytes = self.get_idle_reserve_bytes() + claimed_bytes;
        // The tolerance and the spare space keep the number of resizes logarithmic in the load.
        let tolerance_bytes = self.min_reserve_bytes / 8;
        let excess_bytes = reserve_bytes.saturating_sub(required_bytes);
        if reserve_bytes + tolerance_bytes < required_bytes && self.can_grow() {
            let has_spare = claimed_bytes > 0 && !self.is_low();
            let spare_bytes = if has_spare {
                (self.get_unapplied_bytes() / 4).min(available_bytes / 16)
            } else {
                0
            };
            let max_bytes = reserve_bytes.saturating_add(available_bytes - GROWTH_OVERHEAD_BYTES);
            (required_bytes + spare_bytes).min(max_bytes)
        } else if claimed_bytes == 0
            || excess_bytes > tolerance_bytes
                && (self.is_low() || excess_bytes > self.max_excess_bytes.min(available_bytes / 4))
        {
            reserve_bytes - excess_bytes
        } else {
            reserve_bytes
        }
    }

    pub fn handle_measurement(&mut self, measurement: SpaceMeasurement) {
        let resize = self.resize.take().expect("a measurement is the result of a resize");
        self.has_growth_failed = measurement.reserve_bytes < resize.length;
        self.unmeasured_bytes -= resize.applied_bytes;
        (self.measurement, self.measured_progress) = (measurement, resize.progress);
    }
}
