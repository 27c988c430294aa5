//! Makes the volumes of a seed clones, and requires that they become flat once the faults end.

use std::time::Duration;

use fastrand::Rng;
use mirrorvol_core::{
    block::{BLOCK_LENGTH, MAX_MESSAGE_BLOCKS},
    clones::{CloneConfig, CloneState},
    coordinator::IoError,
    format::{ActiveFormat, Format},
    record::ReplicaState,
};

use super::{
    Run,
    profile::{COLD_BLOCK, Profile},
    snapshots::AREA,
};
use crate::{
    cluster::{ClusterConfig, convert_to_clone},
    content::SECTOR_BYTES,
    naming::VolumeIndex,
    simulation::ParentBehavior,
    violation::{CheckResult, ensure},
};

/// It exceeds the copy's longest delay before a retry.
const FLATTEN_TIMEOUT: Duration = Duration::from_secs(40);

pub fn generate_clones(
    rng: &mut Rng,
    config: &mut ClusterConfig,
    profile: &Profile,
) -> ParentBehavior {
    for (record, _) in &mut config.volumes {
        // Half of the clones are larger than their parents.
        let sector_count = record.volume.size_bytes / SECTOR_BYTES;
        let added_count =
            rng.u64(..2) * rng.u64(..sector_count - COLD_BLOCK * BLOCK_LENGTH / SECTOR_BYTES);
        convert_to_clone(record, (sector_count - added_count) * SECTOR_BYTES, AREA);
        // A quarter of the clones are from before format 7.
        let format = if rng.get_seed().is_multiple_of(4) { Format(6) } else { Format::NEWEST };
        if let Some(state) = record.clone_state.as_deref_mut() {
            *state = CloneState::for_new_clone(state.parent.clone(), &ActiveFormat::new(format));
        }
    }
    config.coordinator.clones = CloneConfig {
        chunk_blocks: [1, 2, MAX_MESSAGE_BLOCKS][rng.usize(..3)],
        scan_blocks: [MAX_MESSAGE_BLOCKS, 1 << 18][rng.usize(..2)],
        cursor_interval: profile.max_disruption_gap * rng.u32(..3) / 2,
        ..CloneConfig::default()
    };
    ParentBehavior {
        max_guest_delay: Duration::from_micros(200 << rng.u32(..8)),
        max_copy_delay: profile.max_disruption_gap * [0, 1, 4, 16][rng.usize(..4)],
        error_percent: [0, 0, 5, 30][rng.usize(..4)],
        corrupt_block: (rng.u8(..4) == 0).then_some(COLD_BLOCK + rng.u64(..4)),
    }
}

fn names_block(error: &str, block: u64) -> bool {
    error.ends_with(&IoError::Corrupt { block }.to_string())
}

impl Run {
    /// Returns whether the status reports a stopped copy and a lost block, and a fault explains that
    /// block. No overwrite succeeds beside a snapshot if it belongs to the map, or if a replica or a
    /// former disk is absent.
    pub(super) fn is_copy_stopped_by_lost_block(&self, volume: VolumeIndex) -> bool {
        let record = self.simulation.cluster.get_record(volume);
        let error = record.clone_state.as_ref().and_then(|state| state.progress.error.as_ref());
        // A lack of space replaces the error that would name the block.
        let is_listed = |block| {
            record.status.lost_blocks.extents.iter().any(|it| it.to_range().contains(&block))
        };
        let membership = &record.membership;
        let reports = record.status.report.replicas.iter();
        let has_read_all = !membership.assignments.iter().any(|it| it.has_replaced_disk)
            && reports.filter(|it| it.state == ReplicaState::InSync).count()
                == membership.assignments.len();
        error.is_some_and(|error| {
            self.iterate_possibly_lost_blocks(volume)
                .filter(|&block| !has_read_all || block >= record.volume.get_client_block_count())
                .any(|it| names_block(error, it) || is_listed(it))
        })
    }

    /// Yields the blocks of the clone and of its map whose loss the faults explain.
    fn iterate_possibly_lost_blocks(&self, volume: VolumeIndex) -> impl Iterator<Item = u64> {
        let cluster = &self.simulation.cluster;
        let area = cluster.get_record(volume).volume.snapshot_area;
        (0..area.map_or(0, |area| area.first_block))
            .filter(move |&block| cluster.get_oracle(volume).may_be_lost(block))
    }

    /// The volume has an owner. Only a lost block that its status names may keep it from
    /// becoming flat.
    pub(super) fn wait_until_flat(&mut self, volume: VolumeIndex) -> CheckResult {
        let deadline = self.simulation.get_time() + FLATTEN_TIMEOUT;
        loop {
            let record = self.simulation.cluster.get_record(volume);
            let Some(state) = record.clone_state.as_ref().filter(|it| !it.is_flat()) else {
                return Ok(());
            };
            if state.progress.error.as_ref().is_some_and(|error| {
                self.iterate_possibly_lost_blocks(volume).any(|block| names_block(error, block))
            }) {
                self.simulation.coverage.count_state("clone: a lost block stops the copy");
                return Ok(());
            }
            let is_in_time = self.simulation.get_time() < deadline;
            ensure!(is_in_time, NoConvergence, "the copy of v{volume} has {:?}", state.progress);
            self.run_poll_interval()?;
            self.wait_until_healthy(volume, true)?;
        }
    }
}
