//! One member is absent while the others change the snapshots, and then lose one block of theirs.

use std::time::Duration;

use mirrorvol_core::{
    block::{BLOCK_LENGTH, iterate_blocks},
    record::{REPLICA_COUNT, ReplicaState},
    snapshot::{Snapshot, SnapshotRequest, request_deletion},
};

use super::Run;
use crate::{
    naming::{VolumeIndex, get_node_index},
    oracle::{Operation, OperationKind},
    simulation::{Corruption, Fault},
    violation::{CheckResult, ensure},
};

/// The owner crashes at most this long after the return of the replica that writes need.
const MAX_CRASH_DELAY: Duration = Duration::from_millis(500);

impl Run {
    /// Requires a healthy volume, whose whole snapshots must stay so.
    pub(super) fn check_last_snapshot_copy(&mut self, volume: VolumeIndex) -> CheckResult {
        let Some([absent, corrupt, third]) = self.shuffle_members(volume) else { return Ok(()) };
        let (cluster, record) =
            (&self.simulation.cluster, self.simulation.cluster.get_record(volume));
        let mut snapshots = record.snapshots.published.clone();
        if cluster.get_oracle(volume).has_corruption()
            || record.specification.min_write_replicas > 2
            || !record.snapshots.damaged.is_empty()
        {
            return Ok(());
        }
        self.simulation.inject_fault(Fault::KillNode(absent))?;
        for _ in 0..self.simulation.rng.u8(1..8) {
            self.change_snapshots(volume)?;
        }
        self.wait_until_applied()?;
        let list = &self.simulation.cluster.get_record(volume).snapshots;
        snapshots.retain(|it| {
            list.published.contains(it) && !list.requests.contains(&SnapshotRequest::Delete(it.id))
        });
        let oracle = self.simulation.cluster.get_oracle(volume);
        let blocks = Vec::from_iter(oracle.list_snapshot_blocks());
        let Some(block) = self.simulation.rng.choice(blocks) else {
            return self.simulation.heal_faults();
        };
        let corrupt_block =
            |node| Fault::CorruptBlock { node, volume, block, corruption: Corruption::DataBit };
        let is_wiped =
            self.simulation.rng.bool() && self.simulation.cluster.get_volume_count() == 1;
        self.simulation.inject_fault(corrupt_block(corrupt))?;
        self.simulation.inject_fault(if is_wiped {
            Fault::WipeDisk(third)
        } else {
            corrupt_block(third)
        })?;
        if self.simulation.rng.bool() {
            self.simulation.inject_fault(Fault::KillNode(third))?;
            self.simulation.inject_fault(Fault::StartNode(absent))?;
            let delay = self.sample_duration(MAX_CRASH_DELAY);
            self.run_for(delay)?;
            if let Some(host) = self.find_live_gateway(volume) {
                self.simulation.inject_fault(Fault::CrashHost(host))?;
                self.handle_notifications();
            }
        }
        self.simulation.heal_faults()?;
        self.wait_until_healthy(volume, true)?;
        self.simulation.request_scrub(volume)?;
        self.wait_until_healthy(volume, true)?;
        self.wait_for_snapshot_work(volume)?;

        let list = &self.simulation.cluster.get_record(volume).snapshots;
        for snapshot in &snapshots {
            // The faults can make a promotion necessary. The operator chooses any replica, and deletes
            // the snapshots that this damages.
            let oracle = self.simulation.cluster.get_oracle(volume);
            let is_damaged = oracle.must_be_damaged(snapshot.id);
            ensure!(
                list.published.contains(snapshot)
                    || (is_damaged && oracle.is_deletion_requested(snapshot.id)),
                LastCopyRemoved,
                "{snapshot:?} is missing"
            );
            if is_damaged {
                continue;
            }
            let lost = list.list_lost_extents(snapshot);
            ensure!(
                lost.is_empty(),
                LastCopyRemoved,
                "{snapshot:?} has lost {lost:?}, which node {absent} held"
            );
            self.simulation.coverage.count_state("snapshot: last copy kept");
        }
        Ok(())
    }

    /// Deletes the snapshots for which a replica's resync or removal waits, according to the status.
    pub(super) fn delete_blocking_snapshots(&mut self, volume: VolumeIndex) -> CheckResult {
        let record = self.simulation.cluster.get_record(volume);
        let in_sync =
            record.status.report.replicas.iter().filter(|it| it.state == ReplicaState::InSync);
        // No replica is left whose return could restore a damaged snapshot.
        let has_surplus_in_sync = record.membership.assignments.len() > REPLICA_COUNT
            && in_sync.count() == record.membership.assignments.len();
        if has_surplus_in_sync || self.has_replica_reason(volume, "lost the snapshot directory") {
            // The deletion would hide a snapshot that is marked as damaged without a cause.
            if !self.is_metadata_outdated(volume) {
                self.simulation.cluster.get_oracle(volume).check_snapshot_faults()?;
            }
            self.delete_snapshots_if(volume, |run, it| {
                run.simulation.cluster.get_record(volume).snapshots.is_damaged(it)
            })?;
        }
        self.delete_named_snapshots(volume).map(drop)
    }

    /// Deletes the snapshots that a replica's status names. Writes may wait for no other deletion.
    /// Returns whether it requested a deletion.
    pub(super) fn delete_named_snapshots(&mut self, volume: VolumeIndex) -> CheckResult<bool> {
        self.delete_snapshots_if(volume, |run, it| {
            if run
                .simulation
                .cluster
                .get_record(volume)
                .snapshots
                .blocking_snapshots
                .contains(&it.id)
            {
                return run.may_have_unreadable_dependency(volume);
            }
            if run.is_copy_stopped_by_lost_block(volume) {
                return true;
            }
            if run.has_replica_reason(volume, &format!("@{}), because", it.name)) {
                return run.may_have_lost_directory(volume);
            }
            // A read-only owner keeps listing the damage after it has repaired the directory.
            let list = &run.simulation.cluster.get_record(volume).snapshots;
            (!list.is_damaged(it) || (list.is_provisional && run.may_have_lost_directory(volume)))
                && run.has_replica_reason(volume, &format!("@{})", it.name))
                && run.may_have_lost_entry(volume)
        })
    }

    /// Returns whether the volume is such a clone, once its snapshots are gone.
    pub(super) fn delete_snapshots_of_unfinished_clone(
        &mut self,
        volume: VolumeIndex,
    ) -> CheckResult<bool> {
        let needs_fills = self.simulation.cluster.get_oracle(volume).may_need_fills();
        if needs_fills {
            self.delete_snapshots_if(volume, |_, _| true)?;
            self.wait_for_snapshot_work(volume)?;
        }
        Ok(needs_fills)
    }

    /// Gives up the former disks for which a write waits according to the status, if faults explain
    /// that no member can read its block. Returns whether there was such a disk.
    pub(super) fn remove_blocking_disks(&mut self, volume: VolumeIndex) -> CheckResult<bool> {
        let record = self.simulation.cluster.get_record(volume);
        let members = record.membership.head.iter().flat_map(|head| &head.members);
        let members = Vec::from_iter(
            members.filter(|it| record.has_former_disk(&it.node, it.disk_id)).cloned(),
        );
        if members.is_empty()
            || record.snapshots.blocking_snapshots.is_empty()
            || !self.may_have_unreadable_dependency(volume)
        {
            return Ok(false);
        }
        self.simulation.coverage.count_state("snapshot: former disk removed for a write");
        self.simulation.update_record(volume, "remove", |record| {
            members.iter().for_each(|it| record.remove_former_disk(&it.node, it.disk_id))
        })?;
        Ok(true)
    }

    fn has_replica_reason(&self, volume: VolumeIndex, text: &str) -> bool {
        let replicas = &self.simulation.cluster.get_record(volume).status.report.replicas;
        replicas.iter().flat_map(|it| &it.reason).any(|it| it.contains(text))
    }

    fn delete_snapshots_if(
        &mut self,
        volume: VolumeIndex,
        is_selected: impl Fn(&Self, &Snapshot) -> bool,
    ) -> CheckResult<bool> {
        let list = &self.simulation.cluster.get_record(volume).snapshots;
        let is_blocking = |it: &&Snapshot| {
            !list.requests.contains(&SnapshotRequest::Delete(it.id))
                && !self.simulation.cluster.get_record(volume).refuses_deletion(it.id)
                && is_selected(self, it)
        };
        let snapshots = Vec::from_iter(list.published.iter().filter(is_blocking).cloned());
        for snapshot in &snapshots {
            self.simulation.coverage.count_state("snapshot: deleted for a resync");
            self.simulation.update_record(volume, "delete a blocking snapshot", |record| {
                request_deletion(record, &snapshot.name).expect("the snapshot is published");
            })?;
        }
        Ok(!snapshots.is_empty())
    }

    /// Returns whether faults explain that a source lacks a map's entry. A saved block that is only
    /// corrupt is repaired in place, and never needs an operator.
    fn may_have_lost_entry(&self, volume: VolumeIndex) -> bool {
        let (cluster, oracle) =
            (&self.simulation.cluster, self.simulation.cluster.get_oracle(volume));
        let Some(area) = cluster.get_record(volume).volume.snapshot_area else { return false };
        let is_corrupt =
            |block| (0..cluster.get_node_count()).any(|node| oracle.may_be_corrupt(node, block));
        (area.get_map(0).start..area.get_pool().start).any(is_corrupt)
            || (0..area.get_pool().start).any(|block| oracle.may_be_lost(block))
    }

    /// Returns whether some replica is in sync, and faults explain that none of those can read `block`.
    fn may_be_unreadable_on_sources(&self, volume: VolumeIndex, block: u64) -> bool {
        let cluster = &self.simulation.cluster;
        let replicas = cluster.get_record(volume).status.report.replicas.iter();
        let mut sources = replicas.filter(|it| it.state == ReplicaState::InSync).peekable();
        sources.peek().is_some()
            && sources.all(|it| {
                cluster.get_oracle(volume).may_be_corrupt(get_node_index(&it.node), block)
            })
    }

    /// Returns whether faults explain that no source can read the block of the service check, of
    /// an unanswered write or of a running revert, or its map page.
    fn may_have_unreadable_dependency(&self, volume: VolumeIndex) -> bool {
        let cluster = &self.simulation.cluster;
        let descriptor = cluster.get_record(volume).volume;
        let Some(area) = descriptor.snapshot_area else { return false };
        let layout = cluster.get_oracle(volume).get_layout();
        let extents = layout.list_extents(descriptor.get_client_block_count());
        let is_reverting = cluster.get_record(volume).snapshots.find_active_revert().is_some();
        iterate_blocks(&extents)
            .filter(|&block| {
                is_reverting
                    || block == layout.get_block(0)
                    || cluster.get_oracle(volume).has_pending_write(block)
            })
            .any(|block| {
                let page_index = block * size_of::<u32>() as u64 / BLOCK_LENGTH;
                let pages = (0..area.slot_count).map(|slot| area.get_map_block(slot, page_index));
                pages.chain([block]).any(|block| self.may_be_unreadable_on_sources(volume, block))
            })
    }

    /// Returns whether faults explain that the sources can read neither the directory nor its copy,
    /// or have replaced both as lost.
    fn may_have_lost_directory(&self, volume: VolumeIndex) -> bool {
        let cluster = &self.simulation.cluster;
        let Some(area) = cluster.get_record(volume).volume.snapshot_area else { return false };
        area.get_directory_blocks().into_iter().all(|block| {
            cluster.get_oracle(volume).may_be_lost(block)
                || self.may_be_unreadable_on_sources(volume, block)
        })
    }

    fn change_snapshots(&mut self, volume: VolumeIndex) -> CheckResult {
        match self.simulation.rng.u8(..8) {
            0 => self.create_snapshot(volume)?,
            1 => self.delete_any_snapshot(volume)?,
            _ => {}
        }
        let cluster = &self.simulation.cluster;
        let block_count = cluster.get_record(volume).volume.size_bytes / BLOCK_LENGTH;
        let extents = cluster.get_oracle(volume).get_layout().list_extents(block_count);
        let block = self.simulation.rng.choice(Vec::from_iter(iterate_blocks(&extents)));
        if let Some((host, block)) = self.find_live_gateway(volume).zip(block) {
            self.simulation
                .execute_operation(host, Operation::from_block(OperationKind::Write, block))?;
            self.handle_notifications();
        }
        Ok(())
    }
}
