//! The engine's part of space accounting: charges, reservations and the reserve file's operations.
//!
//! Whatever allocates blocks in a replica's files must be charged to the ledger first.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_BYTES, Blocks, CHECKSUM_BYTES, Extent},
    id::VolumeId,
    replica::{Content, ReplicaRecord, Write},
    store::{
        ReadResult, ReadToken, StoreHealth,
        space::{ReplicaUsage, ReservationPurpose, SpaceReport, SpaceThreshold},
    },
};

use super::{Engine, Purpose};
use crate::{
    buffer::PAGE_BYTES,
    checkpoint::Work,
    config::StorageConfig,
    disk::{DiskError, Operation},
    read::start_allocation_read,
    replicas::{ReplicaMap, ReplicaState},
    space::{
        SpaceMeasurement,
        cost::{
            compute_extent_costs, estimate_extent_bytes, estimate_overlay_bytes,
            estimate_write_bytes,
        },
        ledger::Ledger,
        reservations::Reservations,
    },
};

/// Added to each release, for the metadata that the file system needs for the failed operation.
const RELEASE_OVERHEAD_BYTES: u64 = 64 << 10;
/// The backlog of one table page has at least its digest and one checksum.
const MIN_BACKLOG_BYTES_PER_PAGE: u64 = 2 * CHECKSUM_BYTES as u64;
/// A measurement includes this many replicas in turn besides the changed ones, since each takes two
/// system calls.
const MAX_UNCHANGED_COUNT: usize = 256;
const WRITE_PURPOSES: [ReservationPurpose; 2] =
    [ReservationPurpose::Write, ReservationPurpose::Resend];

pub(crate) struct Space {
    pub(super) ledger: Ledger,
    reservations: Reservations,
    /// The space of each replica's files.
    used_bytes: BTreeMap<VolumeId, u64>,
    /// The `volumes` of the running `Operation::ResizeReserve`.
    measured_volumes: Vec<VolumeId>,
    /// The checkpoint that had last changed each replica's files at their last measurement.
    measured_checkpoints: BTreeMap<VolumeId, Option<u64>>,
    /// The position of the next unchanged replica to measure.
    measurement_cursor: usize,
}

impl Space {
    pub fn get_used_bytes(&self, volume: VolumeId) -> u64 {
        self.used_bytes.get(&volume).copied().unwrap_or(0)
    }

    /// Measures the file system and allocates the reserve file, through `run_operation`.
    pub(crate) fn open<E>(
        config: &StorageConfig,
        replicas: &ReplicaMap,
        mut run_operation: impl FnMut(Operation) -> Result<Bytes, E>,
    ) -> Result<Self, E> {
        let volumes: Vec<_> = replicas.states.keys().copied().collect();
        let mut resize_reserve = |length| {
            run_operation(Operation::ResizeReserve { length, volumes: volumes.clone() })
                .map(SpaceMeasurement::from_bytes)
        };
        let measurement = resize_reserve(None)?;
        let used_bytes = volumes.iter().copied().zip(measurement.used_bytes.clone()).collect();
        let costs = replicas.states.values().map(|state| estimate_overlay_bytes(&state.active));
        let replayed_bytes = (replicas.active_bytes > 0).then(|| costs.sum());
        let retained_bytes = replicas.retention.get_total_bytes();
        let mut ledger =
            Ledger::new(config, measurement, volumes.len(), retained_bytes, replayed_bytes);
        if let Some(length) = ledger.poll_resize(0, Duration::ZERO) {
            ledger.handle_measurement(resize_reserve(Some(length))?);
        }
        let (reservations, measured_volumes, measured_checkpoints, measurement_cursor) =
            Default::default();
        Ok(Self {
            ledger,
            reservations,
            used_bytes,
            measured_volumes,
            measured_checkpoints,
            measurement_cursor,
        })
    }

    fn choose_measured_volumes(&mut self, replicas: &ReplicaMap) {
        let count = replicas.states.len().max(1);
        self.measurement_cursor = (self.measurement_cursor + MAX_UNCHANGED_COUNT) % count;
        for (index, (&volume, state)) in replicas.states.iter().enumerate() {
            let number = state.stored.files.map(|files| files.stamp.number);
            if self.measured_checkpoints.insert(volume, number) != Some(number)
                || state.iterate_overlays().any(|overlay| !overlay.is_empty())
                || state.has_unsynced_punches
                || (index + count - self.measurement_cursor) % count < MAX_UNCHANGED_COUNT
            {
                self.measured_volumes.push(volume);
            }
        }
    }

    /// Returns the largest table backlog that the free space permits. Merging a backlog allocates
    /// table pages after their writes' charges have ended, so it must shrink as the disk fills.
    pub(super) fn get_max_backlog_bytes(&self) -> u64 {
        let room_bytes =
            self.ledger.get_unclaimed_bytes().saturating_sub(self.ledger.get_margin_bytes());
        room_bytes / 2 / PAGE_BYTES as u64 * MIN_BACKLOG_BYTES_PER_PAGE
    }

    pub(super) fn can_store_write(&self, volume: VolumeId, write: &Write) -> bool {
        self.ledger.can_charge(estimate_write_bytes(write))
            || WRITE_PURPOSES
                .iter()
                .any(|&it| self.reservations.has_grant((volume, it), write.extent))
    }

    /// Charges the cost that was granted for `record`, or else its upper bound. One checkpoint
    /// allocates at most the whole replica, however often its blocks are written.
    pub(super) fn charge_record(&mut self, state: &mut ReplicaState, record: &ReplicaRecord) {
        let (Self { ledger, reservations, .. }, volume) = (self, state.stored.replica.volume);
        let max_bytes = estimate_extent_bytes(Extent::from_range(0..volume.get_block_count()));
        let volume = volume.id;
        let has_zeros =
            |blocks: &Blocks| blocks.data.len() < blocks.checksums.get_count() * BLOCK_BYTES;
        let (cost_bytes, is_trim) = match record {
            ReplicaRecord::Write { write, .. } => {
                let take_grant = |it| reservations.take_grant((volume, it), write.extent, ledger);
                let granted_bytes = WRITE_PURPOSES.into_iter().find_map(take_grant);
                if matches!(write.content, Content::Zeros { keep_allocated: true }) {
                    let length_bytes = write.extent.block_count * BLOCK_BYTES as u64;
                    ledger.add_zeroed_bytes(volume, length_bytes, max_bytes);
                }
                let is_trim = match &write.content {
                    Content::Data(blocks) => has_zeros(blocks),
                    Content::Zeros { keep_allocated } => !keep_allocated,
                    Content::ConflictMark => false,
                };
                (granted_bytes.unwrap_or_else(|| estimate_write_bytes(write)), is_trim)
            }
            ReplicaRecord::Install { extents, blocks } => {
                let take_grant = |it| reservations.remove_reservation((volume, it), ledger);
                let estimate_bytes = || extents.iter().copied().map(estimate_extent_bytes).sum();
                let granted_bytes = ReservationPurpose::INSTALLS.into_iter().find_map(take_grant);
                (granted_bytes.unwrap_or_else(estimate_bytes), has_zeros(blocks))
            }
            _ => return,
        };
        let cost_bytes = cost_bytes.min(max_bytes.saturating_sub(state.charged_bytes));
        state.charged_bytes += cost_bytes;
        ledger.add_charge(cost_bytes, is_trim);
    }

    pub(super) fn cancel_reservation(&mut self, volume: VolumeId, purpose: ReservationPurpose) {
        self.reservations.remove_reservation((volume, purpose), &mut self.ledger);
    }

    pub(super) fn remove_replica(&mut self, volume: VolumeId) {
        self.used_bytes.remove(&volume);
        self.measured_checkpoints.remove(&volume);
        for purpose in WRITE_PURPOSES.into_iter().chain(ReservationPurpose::INSTALLS) {
            self.cancel_reservation(volume, purpose);
        }
    }

    /// Releases the space for `work`, which found the file system full. Returns whether the
    /// reserve file had any.
    pub(super) fn release_for_work(&mut self, work: &Work) -> bool {
        let length_bytes = match work {
            Work::Operation(Operation::Write { segments, .. }) => {
                segments.iter().map(|it| it.get_length().next_multiple_of(PAGE_BYTES as u64)).sum()
            }
            Work::Operation(Operation::ZeroPrefix { ranges, keep_allocated: true, .. }) => {
                ranges.iter().map(|range| range.end - range.start).sum()
            }
            Work::Operation(_) => 0,
            Work::Table(work) => work.estimate_allocation_bytes(),
        };
        self.ledger.release_space(length_bytes + RELEASE_OVERHEAD_BYTES)
    }
}

impl Engine {
    /// Makes `drive` measure the free space. Without this call an idle engine does not notice the
    /// other users of its file system.
    pub fn request_space_measurement(&mut self) {
        self.space.ledger.request_measurement();
    }

    pub fn build_space_report(&self) -> SpaceReport {
        let ledger = &self.space.ledger;
        let replicas = self.replicas.states.iter().map(|(&volume, state)| ReplicaUsage {
            volume,
            used_bytes: self.space.get_used_bytes(volume),
            is_blank: state.stored.replica.summary.lineage.get_last().is_none(),
        });
        SpaceReport {
            file_system_id: ledger.get_measurement().file_system_id,
            size_bytes: ledger.get_measurement().size_bytes,
            free_bytes: ledger.get_free_bytes(),
            margin_bytes: ledger.get_margin_bytes(),
            replicas: replicas.collect(),
        }
    }

    pub(super) fn poll_grants(
        &mut self,
        volume: VolumeId,
        purpose: ReservationPurpose,
        extents: &[Extent],
        zero_blocks: &BlockSet,
    ) -> Option<Vec<bool>> {
        let (key, Space { ledger, reservations, .. }) = ((volume, purpose), &mut self.space);
        if self.health == StoreHealth::Full {
            reservations.remove_reservation(key, ledger);
            return Some(vec![false; extents.len()]);
        }
        if !reservations.has_reservation(key, extents, zero_blocks) {
            let summary = &self.replicas.states[&volume].stored.replica.summary;
            let is_new_copy =
                summary.lineage.get_last().is_none() && summary.resync_epoch.is_some();
            let margin_bytes = ledger.get_margin_bytes();
            let min_free_bytes = match purpose {
                ReservationPurpose::Resend if summary.resync_epoch.is_none() => 0,
                _ if is_new_copy => SpaceThreshold::NewReplica.to_bytes(margin_bytes),
                ReservationPurpose::CatchUp => margin_bytes / 2,
                _ => SpaceThreshold::Allocation.to_bytes(margin_bytes),
            };
            let number = self.next_read_number;
            if reservations.insert_reservation(
                key,
                extents,
                zero_blocks,
                min_free_bytes,
                number,
                ledger,
            ) {
                self.begin_read(
                    None,
                    start_allocation_read(&self.replicas.states[&volume], extents),
                );
            }
        }
        self.space.reservations.poll_grants(key, &mut self.space.ledger)
    }

    /// Passes the result of the read `number` to `poll_read` or, without a token, to its reservation.
    pub(super) fn complete_read(
        &mut self,
        number: u64,
        token: Option<ReadToken>,
        result: ReadResult,
    ) {
        if let Some(token) = token {
            return self.completed_reads.push_back((token, result));
        }
        self.finish_page_verification(number, &result);
        if let Some((key, extents, zero_blocks)) = self.space.reservations.find_reader(number)
            && let ReadResult::Checksums(checksums) = result
        {
            let preallocated = &self.replicas.states[&key.0].stored.preallocated;
            let needs_no_space =
                |block| preallocated.contains(block) || zero_blocks.contains(block);
            let costs = compute_extent_costs(extents, &checksums, needs_no_space);
            self.space.reservations.set_costs(key, costs);
            self.space.reservations.decide_all(&mut self.space.ledger);
        }
    }

    /// Decides reservations, and starts the resize or the measurement that is due.
    pub(super) fn maintain_reserve(&mut self, now: Duration) {
        let Space { ledger, reservations, .. } = &mut self.space;
        ledger.set_retention(self.replicas.states.len(), self.replicas.retention.get_total_bytes());
        let requested_bytes = reservations.decide_all(ledger);
        if let Some(length) = ledger.poll_resize(requested_bytes, now) {
            self.space.choose_measured_volumes(&self.replicas);
            let (length, volumes) = (Some(length), self.space.measured_volumes.clone());
            self.submit_operation(Operation::ResizeReserve { length, volumes }, Purpose::Reserve);
        }
    }

    pub(super) fn handle_measurement(&mut self, result: Result<Bytes, DiskError>) {
        match result.map(SpaceMeasurement::from_bytes) {
            Ok(mut measurement) => {
                let volumes = self.space.measured_volumes.drain(..);
                let results = volumes.zip(measurement.used_bytes.drain(..));
                // A deletion has ended the measurement of its replica.
                let is_awaited =
                    |(volume, _): &(_, _)| self.space.measured_checkpoints.contains_key(volume);
                self.space.used_bytes.extend(results.filter(is_awaited));
                self.space.ledger.handle_measurement(measurement);
            }
            Err(error) => {
                self.health = StoreHealth::Failed(format!("resize of the reserve file: {error}"));
            }
        }
    }
}
