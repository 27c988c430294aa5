//! An operator who creates and deletes snapshots, and backup clients that read them from any node.

use std::time::Duration;

use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_LENGTH, Extent, MAX_MESSAGE_BLOCKS},
    lost_blocks::MAX_LOST_EXTENT_COUNT,
    snapshot::{Snapshot, SnapshotArea, SnapshotReadError, request_creation, request_deletion},
};

use super::{Run, Timer, disruptions::Disruption, profile::MAX_REGION_COUNT};
use crate::{
    naming::{NodeIndex, VolumeIndex, create_name, get_node_index},
    simulation::{Query, SnapshotReader},
    violation::{CheckResult, ensure, fail},
};

/// So small that slots and pool blocks are reused within one run.
pub(super) const AREA: SnapshotArea = SnapshotArea {
    first_block: MAX_REGION_COUNT * REGION_BLOCKS,
    end_block: (MAX_REGION_COUNT + 2) * REGION_BLOCKS,
    slot_count: 4,
};
const CHECK_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_READER_COUNT: usize = 6;

impl Run {
    /// Each call takes one step of every reader, so that writes and faults come between its steps.
    pub(super) fn run_snapshot_users(&mut self) -> CheckResult {
        let gap = self.sample_duration(self.profile.max_request_gap / 2);
        self.set_timer(gap + Duration::from_micros(100), Timer::SnapshotUsers);
        for mut reader in std::mem::take(&mut self.snapshot_readers) {
            if reader.poll_query(&mut self.simulation)?.is_none() {
                self.snapshot_readers.push(reader);
            }
        }
        if self.takes_group_snapshots {
            self.advance_group_command()?;
        }
        let volume = self.simulation.rng.usize(..self.simulation.cluster.get_volume_count());
        if self.is_metadata_outdated(volume) {
            return Ok(());
        }
        self.simulation.cluster.get_oracle(volume).check_snapshot_faults()?;
        self.disturb_resync(volume)?;
        self.damage_snapshots(volume)?;
        let queries = self.list_queries(volume);
        if let Some(query) = self.simulation.rng.choice(queries)
            && self.snapshot_readers.len() < MAX_READER_COUNT
        {
            let node = self.simulation.rng.usize(..self.simulation.cluster.get_node_count());
            let only_node = Some(node).filter(|_| self.simulation.rng.u8(..4) > 0);
            let (host, cache) = (self.get_controller(volume), Some(self.map_cache.clone()));
            let reader = SnapshotReader::with_cache(
                &mut self.simulation,
                (volume, host),
                query,
                only_node,
                cache,
            );
            self.snapshot_readers.push(reader);
        }
        let count = self.simulation.cluster.get_record(volume).snapshots.published.len();
        match self.simulation.rng.usize(..20) {
            0..4 => self.create_snapshot(volume),
            choice if choice < 4 + count => self.delete_any_snapshot(volume),
            _ => Ok(()),
        }
    }

    /// Sometimes promotes a replica during its resync, or corrupts one block on every node.
    fn damage_snapshots(&mut self, volume: VolumeIndex) -> CheckResult {
        let node = self.choose_node(volume);
        let (cluster, disruptions) = (&self.simulation.cluster, &self.profile.disruptions);
        let replica = cluster.get_replica(node, volume);
        let is_resyncing = replica.is_some_and(|it| it.summary.resync_epoch.is_some());
        let mut blocks = Vec::from_iter(cluster.get_oracle(volume).list_snapshot_blocks());
        let area = cluster.get_record(volume).volume.snapshot_area.unwrap_or(AREA);
        let rng = &mut self.simulation.rng;
        match rng.u8(..100) {
            0..10 if is_resyncing && disruptions.contains(&Disruption::ForcePromote) => {
                self.force_promote(volume, node)
            }
            10 if !blocks.is_empty() && disruptions.contains(&Disruption::IsolateLastCopy) => {
                rng.shuffle(&mut blocks);
                let blocks = match rng.u8(..4) {
                    0 => area.get_directory_blocks().to_vec(),
                    1 => vec![self.choose_block(volume)],
                    _ => blocks[..1].to_vec(),
                };
                for node in 0..self.simulation.cluster.get_node_count() {
                    for &block in &blocks {
                        let fault = self.generate_corruption(node, volume, block);
                        self.simulation.inject_fault(fault)?;
                    }
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    pub(super) fn create_snapshot(&mut self, volume: VolumeIndex) -> CheckResult {
        let name = create_name(format!("snapshot{}", self.simulation.rng.u8(..6)));
        let mut record = self.simulation.cluster.get_record(volume).clone();
        if request_creation(&mut record, name, self.timer_count, AREA).is_err() {
            return Ok(());
        }
        self.simulation.update_record(volume, "create a snapshot", |stored| *stored = record)
    }

    pub(super) fn delete_any_snapshot(&mut self, volume: VolumeIndex) -> CheckResult {
        let published = &self.simulation.cluster.get_record(volume).snapshots.published;
        let Some(Snapshot { name, .. }) = self.simulation.rng.choice(published).cloned() else {
            return Ok(());
        };
        let mut record = self.simulation.cluster.get_record(volume).clone();
        if request_deletion(&mut record, &name).is_err() {
            return Ok(());
        }
        self.simulation.update_record(volume, &format!("delete {name}"), |stored| *stored = record)
    }

    /// Lists every read of tracked blocks, and every scan, of the readable snapshots.
    pub(super) fn list_queries(&self, volume: VolumeIndex) -> Vec<Query> {
        let cluster = &self.simulation.cluster;
        let (record, layout) =
            (cluster.get_record(volume), cluster.get_oracle(volume).get_layout());
        let list = &record.snapshots;
        let snapshots = Vec::from_iter(list.published.iter().filter(|it| !list.is_damaged(it)));
        let mut queries = Vec::new();
        for (index, &snapshot) in snapshots.iter().enumerate() {
            for tracked in layout.list_extents(AREA.first_block) {
                let indexes = Vec::from_iter(tracked.to_range());
                for part in indexes.chunk_by(|_, next| next % MAX_MESSAGE_BLOCKS != 0) {
                    let extent = Extent { first_block: part[0], block_count: part.len() as u64 };
                    queries.push(Query::Read(snapshot.clone(), extent));
                }
            }
            queries.push(Query::FindData(snapshot.clone()));
            for &later in &snapshots[index + 1..] {
                queries.push(Query::FindChanges(snapshot.clone(), later.clone()));
            }
        }
        queries
    }

    fn start_reader(
        &mut self,
        volume: VolumeIndex,
        query: Query,
        only_node: Option<NodeIndex>,
    ) -> SnapshotReader {
        let host = self.get_controller(volume);
        SnapshotReader::new(&mut self.simulation, (volume, host), query, only_node)
    }

    /// Requires every member of a healthy, scrubbed volume to serve every snapshot, also after each
    /// deletion of another one, and to free the whole area after the last.
    pub(super) fn check_snapshots(&mut self, volume: VolumeIndex) -> CheckResult {
        self.wait_for_snapshot_work(volume)?;
        self.check_last_snapshot_copy(volume)?;
        loop {
            self.wait_for_snapshot_work(volume)?;
            let record = self.simulation.cluster.get_record(volume);
            let members = record.membership.head.iter().flat_map(|head| &head.members);
            let nodes = Vec::from_iter(members.map(|member| get_node_index(&member.node)));
            let oracle = self.simulation.cluster.get_oracle(volume);
            oracle.check_snapshot_list()?;
            let is_provisional = record.snapshots.is_provisional;
            ensure!(!is_provisional, WrongSnapshot, "a writable owner's list is provisional");
            let (list, coverage) = (&record.snapshots, &mut self.simulation.coverage);
            list.damaged.iter().for_each(|_| coverage.count_state("snapshot: damaged"));
            list.lost_ranges.keys().for_each(|_| coverage.count_state("snapshot: lost range"));
            if record.snapshots.published.is_empty() {
                return nodes.into_iter().try_for_each(|node| self.check_empty_area(volume, node));
            }
            nodes.into_iter().try_for_each(|node| self.check_member_snapshots(volume, node))?;
            self.delete_any_snapshot(volume)?;
        }
    }

    pub(super) fn wait_for_snapshot_work(&mut self, volume: VolumeIndex) -> CheckResult {
        let deadline = self.simulation.get_time() + CHECK_TIMEOUT;
        loop {
            self.wait_until_healthy(volume, true)?;
            let list = &self.simulation.cluster.get_record(volume).snapshots;
            if !list.has_work() {
                return Ok(());
            }
            ensure!(self.simulation.get_time() < deadline, NoConvergence, "{list:?}");
        }
    }

    /// A read must fail exactly if the record reports a lost range in it, unless `cover_runs` may
    /// have merged that range across the read's blocks.
    fn check_member_snapshots(&mut self, volume: VolumeIndex, node: NodeIndex) -> CheckResult {
        for query in self.list_queries(volume) {
            let reader = self.start_reader(volume, query.clone(), Some(node));
            let outcome = reader.wait_for_outcome(&mut self.simulation)?;
            self.handle_notifications();
            let is_reported_lost = self.is_reported_lost(volume, &query);
            if outcome.is_ok() && is_reported_lost && self.recover_lost_blocks(volume, &query)? {
                return self.check_member_snapshots(volume, node);
            }
            let cluster = &self.simulation.cluster;
            let (oracle, list) =
                (cluster.get_oracle(volume), &cluster.get_record(volume).snapshots);
            let is_reported = matches!(&query, Query::Read(snapshot, extent)
                if list.list_lost_extents(snapshot).iter().any(|it| it.overlaps(*extent)));
            let is_expected = match (&outcome, &query) {
                (Ok(()), _) => !is_reported_lost,
                // The snapshots of a clone that is not flat need its map.
                (Err(SnapshotReadError::Corrupt { block }), _)
                    if cluster.get_record(volume).needs_parent()
                        && oracle.may_clone_need_block(*block, 0..0) =>
                {
                    oracle.may_be_lost(*block)
                }
                // No client can read past the snapshot's size, so the ranges end there.
                (Err(SnapshotReadError::Corrupt { .. }), Query::Read(snapshot, extent))
                    if extent.get_end() <= snapshot.size_bytes.div_ceil(BLOCK_LENGTH) =>
                {
                    is_reported
                }
                (Err(SnapshotReadError::Corrupt { .. }), Query::Read(snapshot, extent)) => extent
                    .to_range()
                    .any(|block| oracle.may_lose_snapshot_block(snapshot.id, block)),
                (Err(SnapshotReadError::Corrupt { block }), _) => oracle.may_be_lost(*block),
                (Err(_), _) => false,
            };
            ensure!(
                is_expected || self.simulation.has_failed_disk(node),
                WrongSnapshot,
                "member {node} answers {outcome:?} to {query:?}, with {:?}",
                list.lost_ranges
            );
        }
        Ok(())
    }

    /// Returns whether the record's lost ranges imply that `query` fails.
    fn is_reported_lost(&self, volume: VolumeIndex, query: &Query) -> bool {
        let list = &self.simulation.cluster.get_record(volume).snapshots;
        matches!(query, Query::Read(snapshot, extent)
            if must_contain_lost_block(&list.list_lost_extents(snapshot), *extent))
    }

    /// A write can make a lost page of checksums verifiable again, which the owner detects only at
    /// its next retry or scrub. Returns whether the record has a lost block that `query` may need,
    /// and a scrub reduces its count of lost blocks.
    fn recover_lost_blocks(&mut self, volume: VolumeIndex, query: &Query) -> CheckResult<bool> {
        let lost_blocks = &self.simulation.cluster.get_record(volume).status.lost_blocks;
        let may_be_needed = |lost: &Extent| {
            lost.get_end() > AREA.first_block
                || matches!(query, Query::Read(_, extent) if lost.overlaps(*extent))
        };
        if !lost_blocks.extents.iter().any(may_be_needed) {
            return Ok(false);
        }
        let old_count = lost_blocks.block_count;
        self.simulation.request_scrub(volume)?;
        self.wait_for_snapshot_work(volume)?;
        Ok(self.simulation.cluster.get_record(volume).status.lost_blocks.block_count < old_count)
    }

    /// Reads a copy of the disk, since the node paces its own reads behind other volumes' resyncs.
    fn check_empty_area(&mut self, volume: VolumeIndex, node: NodeIndex) -> CheckResult {
        self.run_for(POLL_INTERVAL * 100)?;
        let area = self.simulation.cluster.get_record(volume).volume.snapshot_area.unwrap_or(AREA);
        let extent = Extent::from_range(area.first_block..area.end_block);
        match self.simulation.probe_blocks(node, volume, |_| vec![extent]) {
            Some((blocks, _)) if blocks.checksums.is_all_zero() => {
                self.simulation.coverage.count_state("snapshot: area freed")
            }
            _ if self.simulation.has_failed_disk(node) => {}
            _ => fail!(WrongSnapshot, "member {node} keeps blocks of deleted snapshots"),
        }
        Ok(())
    }
}

/// Returns whether `extent` has a block of the runs from which `cover_runs` computed `lost_extents`.
/// That merges runs only at `MAX_LOST_EXTENT_COUNT`, and across no gap longer than a remaining one.
fn must_contain_lost_block(lost_extents: &[Extent], extent: Extent) -> bool {
    let may_be_merged_gap = |lost: &Extent| {
        let mut gaps = lost_extents.windows(2).map(|it| it[1].first_block - it[0].get_end());
        lost_extents.len() == MAX_LOST_EXTENT_COUNT
            && lost.first_block < extent.first_block
            && extent.get_end() < lost.get_end()
            && gaps.all(|gap_length| extent.block_count <= gap_length)
    };
    lost_extents.iter().any(|lost| lost.overlaps(extent) && !may_be_merged_gap(lost))
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::lost_blocks::cover_runs;

    use super::*;

    #[test]
    fn only_a_possibly_merged_gap_of_a_lost_range_may_be_readable() {
        let starts = (0..MAX_LOST_EXTENT_COUNT as u64).map(|index| index * 10);
        let runs = Vec::from_iter(starts.flat_map(|it| [it..it + 3, it + 4..it + 8]));
        let merged = cover_runs(&runs);
        assert!(!must_contain_lost_block(&merged, Extent::from_block(3)));
        assert!(!must_contain_lost_block(&merged, Extent::from_block(8)));
        for blocks in [0..1, 7..8, 2..5] {
            assert!(must_contain_lost_block(&merged, Extent::from_range(blocks)));
        }
        assert!(must_contain_lost_block(&merged[1..], Extent::from_block(13)));
    }
}
