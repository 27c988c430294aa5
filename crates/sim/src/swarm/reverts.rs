//! An operator who reverts volumes and imports deltas. The clients return at any moment, as if no
//! gateway refused them, so only the owners keep them from a half-done revert.

use std::time::Duration;

use mirrorvol_core::{
    block::BLOCK_LENGTH,
    format::{ActiveFormat, Format},
    id::SnapshotId,
    snapshot::{
        ImportedSnapshot, Revert, RevertGoal, RevertObstacle, RevertOutcome, RevertStage,
        SnapshotRequest, request_deletion,
    },
};

use super::{Run, Timer, disruptions::Disruption};
use crate::{
    cluster::Process,
    content::{BLOCK_SECTORS, SECTOR_BYTES},
    naming::{HostIndex, VolumeIndex, create_name},
    oracle::{Operation, OperationKind},
    simulation::{Fault, SCRIPT_CLIENT},
    violation::CheckResult,
};

impl Run {
    pub(super) fn run_revert_operator(&mut self) -> CheckResult {
        let volume = self.simulation.rng.usize(..self.simulation.cluster.get_volume_count());
        let is_detached = self.simulation.get_time() < self.attach_time;
        let result = self.run_revert_step(volume, is_detached);
        let gap = match self.simulation.get_time() < self.attach_time {
            true => Duration::from_millis(6),
            false => self.profile.max_disruption_gap * 2,
        };
        let gap = self.sample_duration(gap);
        self.set_timer(gap + Duration::from_micros(100), Timer::RevertOperator);
        result
    }

    fn run_revert_step(&mut self, volume: VolumeIndex, is_detached: bool) -> CheckResult {
        let host = self.get_controller(volume);
        if self.is_metadata_outdated(volume) || self.simulation.cluster.is_deleted(volume) {
            return Ok(());
        }
        let record = self.simulation.cluster.get_record(volume).clone();
        let revert = record.snapshots.revert.as_deref();
        revert.inspect(|revert| self.count_stage(revert.stage));
        match revert {
            Some(revert @ Revert { stage: RevertStage::Importing, .. }) => {
                self.continue_import(volume, host, revert)
            }
            _ if !is_detached && !record.snapshots.published.is_empty() => {
                let duration = Duration::from_millis(4 << self.simulation.rng.u32(..7));
                self.attach_time = self.simulation.get_time() + duration;
                self.detach_volume(volume)
            }
            _ if record.membership.owner.is_some() && self.simulation.rng.u8(..20) > 0 => Ok(()),
            _ => {
                let Some(snapshot) = self.simulation.rng.choice(&record.snapshots.published) else {
                    return self.create_snapshot(volume);
                };
                // Until a client writes, the volume equals the last revert's snapshot.
                let base_id = revert.and_then(|it| it.goal.get_snapshot_id());
                let goal = match self.simulation.rng.u8(..8) {
                    0 => self.generate_import(volume, snapshot.id),
                    1..6 if base_id.is_some() => {
                        self.generate_import(volume, base_id.unwrap_or(snapshot.id))
                    }
                    choice => {
                        RevertGoal::Snapshot { id: snapshot.id, skips_lost_blocks: choice == 7 }
                    }
                };
                self.corrupt_saved_block(volume)?;
                self.start_revert(volume, goal)
            }
        }
    }

    /// Sometimes corrupts one block of the snapshot area on every node, unnoticed.
    fn corrupt_saved_block(&mut self, volume: VolumeIndex) -> CheckResult {
        let blocks =
            Vec::from_iter(self.simulation.cluster.get_oracle(volume).list_snapshot_blocks());
        let is_enabled = self.profile.disruptions.contains(&Disruption::IsolateLastCopy);
        let rng = &mut self.simulation.rng;
        let Some(block) = rng.choice(blocks).filter(|_| is_enabled && rng.u8(..8) == 0) else {
            return Ok(());
        };
        for node in 0..self.simulation.cluster.get_node_count() {
            let fault = self.generate_corruption(node, volume, block);
            self.simulation.inject_fault(fault)?;
        }
        Ok(())
    }

    fn count_stage(&mut self, stage: RevertStage) {
        self.simulation.coverage.count_state(match stage {
            RevertStage::Requested { .. } => "revert: requested",
            RevertStage::Importing | RevertStage::Committing => "revert: importing",
            RevertStage::Reverting(progress) => match progress.obstacle {
                None => "revert: rewriting",
                Some(RevertObstacle::FailedRequest) => "revert: failed request",
                Some(RevertObstacle::NoSpace) => "revert: no space",
                Some(RevertObstacle::LostBlock(_)) => "revert: lost block",
                Some(RevertObstacle::DamagedSnapshot) => "revert: damaged snapshot",
            },
            RevertStage::Ended(RevertOutcome::Completed) => "revert: completed",
            RevertStage::Ended(RevertOutcome::Cancelled) => "revert: cancelled",
            RevertStage::Ended(RevertOutcome::BaseChanged(_)) => "revert: base changed",
            RevertStage::Ended(RevertOutcome::Abandoned) => "revert: abandoned",
        });
    }

    fn generate_import(&mut self, volume: VolumeIndex, base_id: SnapshotId) -> RevertGoal {
        let (descriptor, rng) =
            (self.simulation.cluster.get_record(volume).volume, &mut self.simulation.rng);
        let size_bytes =
            if rng.bool() { descriptor.size_bytes } else { descriptor.get_max_size_bytes() };
        RevertGoal::Import(ImportedSnapshot {
            base_id: Some(base_id),
            origin_id: SnapshotId(self.timer_count),
            name: create_name(format!("imported{}", rng.u8(..6))),
            size_bytes,
            created_millis: self.timer_count,
        })
    }

    /// Often makes the next disruption strike while it runs.
    fn start_revert(&mut self, volume: VolumeIndex, goal: RevertGoal) -> CheckResult {
        let (host, record) =
            (self.get_controller(volume), self.simulation.cluster.get_record(volume));
        self.timer_count += 1;
        let request =
            record.request_revert(&ActiveFormat::new(Format::NEWEST), self.timer_count, goal);
        if request.is_err() || !self.simulation.reaches_metadata(Process::Host(host)) {
            return Ok(());
        }
        if self.simulation.cluster.get_coordinator(host).is_some() {
            self.simulation.inject_fault(Fault::CrashHost(host))?;
        }
        if self.simulation.rng.u8(..6) == 0 {
            let max_delay = Duration::from_millis(2 << self.simulation.rng.u32(..5));
            let delay = self.sample_duration(max_delay);
            self.timers.retain(|_, timer| !matches!(timer, Timer::Disruption));
            self.set_timer(delay, Timer::Disruption);
        }
        request.map_or(Ok(()), |changed| self.simulation.start_owner_with_change(host, changed))
    }

    /// Writes one more block, commits the import, or gives it up.
    fn continue_import(
        &mut self,
        volume: VolumeIndex,
        host: HostIndex,
        revert: &Revert,
    ) -> CheckResult {
        let (cluster, rng) = (&self.simulation.cluster, &mut self.simulation.rng);
        let is_importer = cluster.get_record(volume).membership.epoch == revert.epoch
            && cluster
                .get_coordinator(host)
                .is_some_and(|it| it.get_record().snapshots.find_active_revert() == Some(revert));
        let RevertGoal::Import(ImportedSnapshot { size_bytes, .. }) = revert.goal else {
            unreachable!("{revert:?} is importing");
        };
        if !is_importer || cluster.find_owner(volume) != Some(host) || cluster.is_releasing(host) {
            return Ok(());
        }
        let extents =
            cluster.get_oracle(volume).get_layout().list_extents(size_bytes / BLOCK_LENGTH);
        match rng.u8(..10) {
            0 => self.simulation.release_owner(host),
            1..4 if cluster.count_requests(host, SCRIPT_CLIENT) == 0 => {
                self.simulation.coverage.count_state("revert: import committed");
                self.simulation.update_record(volume, "commit the import", |record| {
                    record.volume.size_bytes = record.volume.size_bytes.max(size_bytes);
                    record.request_import_commit(revert.id);
                })
            }
            choice => {
                let blocks = rng.choice(extents).expect("a layout has blocks").to_range();
                let sectors = blocks.start * BLOCK_SECTORS
                    ..(blocks.end * BLOCK_SECTORS).min(size_bytes / SECTOR_BYTES);
                let kind = if choice == 9 {
                    OperationKind::WriteZeros { keep_allocated: false }
                } else {
                    OperationKind::Write
                };
                self.simulation
                    .submit_operation(host, SCRIPT_CLIENT, Operation { kind, sectors })
                    .map(drop)
            }
        }
    }

    /// Does what the status of a blocked revert advises. The oracle has checked that faults explain it.
    pub(super) fn unblock_revert(&mut self, volume: VolumeIndex) -> CheckResult {
        let list = &self.simulation.cluster.get_record(volume).snapshots;
        let Some(Revert { goal, stage, .. }) = list.find_active_revert() else { return Ok(()) };
        let snapshot =
            list.published.iter().find(|it| Some(it.id) == goal.get_snapshot_id()).cloned();
        match (*stage, snapshot) {
            (RevertStage::Importing | RevertStage::Committing, _) => {
                self.simulation.release_owner(self.get_controller(volume))
            }
            (RevertStage::Reverting(progress), Some(snapshot)) => match progress.obstacle {
                Some(RevertObstacle::LostBlock(_)) => self.start_revert(
                    volume,
                    RevertGoal::Snapshot { id: snapshot.id, skips_lost_blocks: true },
                ),
                Some(RevertObstacle::DamagedSnapshot)
                    if !list.requests.contains(&SnapshotRequest::Delete(snapshot.id)) =>
                {
                    self.simulation.update_record(volume, "give the revert up", |record| {
                        request_deletion(record, &snapshot.name).expect("the snapshot is damaged");
                    })
                }
                _ if list.is_pool_unreadable => self.delete_any_snapshot(volume),
                _ => self.remove_blocking_disks(volume).map(drop),
            },
            _ => Ok(()),
        }
    }
}
