//! The checks on replica state: P1 across restarts, P3, P4 and P5.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use mirrorvol_core::{
    block::{Checksums, Extent, iterate_blocks},
    counter::Sequence,
    id::OwnerId,
    lineage::{Generation, GenerationId, Member, Position},
    record::Branch,
    replica::{Content, Replica, ReplicaRecord, Write},
    store::LogIndex,
};

use super::{DataLoss, Oracle, limits::Stream, unlogged_installs::UnloggedInstalls};
use crate::{
    content::{BLOCK_SECTORS, Image, Layout, Stamp, list_unreadable_blocks},
    descriptions::describe_summary,
    naming::{NodeIndex, get_node_index, get_node_name},
    observed_store::StoreChange,
    violation::{CheckResult, ensure, fail},
};

#[derive(Clone, Debug, Hash)]
pub struct ReplicaSnapshot {
    pub replica: Replica,
    pub image: Image,
}

impl ReplicaSnapshot {
    fn has_generation(&self, entry: &Generation) -> bool {
        let summary = &self.replica.summary;
        summary.prepared.as_ref() == Some(entry) || summary.lineage.contains(entry)
    }

    /// Counts a prepared `head` as active, since a crash may lose the activation.
    fn get_position(&self, head: GenerationId) -> Position {
        let summary = &self.replica.summary;
        let prepared = summary.prepared.as_ref().map(|entry| entry.id).filter(|&id| id == head);
        Position {
            generation: prepared.unwrap_or(summary.lineage.get_last_id()),
            sequence: summary.sequence,
        }
    }

    /// Lists each block's first sector.
    fn describe_state(&self, layout: &Layout) -> String {
        let indexes = (0..self.image.len()).step_by(BLOCK_SECTORS as usize);
        let blocks: Vec<_> =
            indexes.map(|index| (layout.get_block(index), self.image[index].0)).collect();
        format!(
            "{}, {:?}, blocks {blocks:?}",
            describe_summary(&self.replica.summary),
            self.replica.fence
        )
    }

    fn matches(&self, other: &Self) -> bool {
        self.replica == other.replica
            && self.image.iter().zip(&other.image).all(|(stamp, other)| stamp.matches(*other))
    }

    /// Each recovery marks the replica again until its damaged file is replaced. That restores the
    /// `resync_epoch` which a `DiscardHistory` has cleared.
    fn matches_recovery(&self, recovered: &Self) -> bool {
        self.matches(recovered)
            || (self.replica.summary.is_damaged && {
                let mut marked = self.clone();
                marked.replica.apply_record(&ReplicaRecord::MarkFileDamaged);
                marked.matches(recovered)
            })
    }
}

/// The states that a crash may leave on one node. `None` means that there is no replica.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct ReplicaModel {
    durable: Option<Arc<ReplicaSnapshot>>,
    unsynced: VecDeque<(u64, Option<Arc<ReplicaSnapshot>>)>,
    /// The writes of the histories that an operator has discarded. Their blocks may remain here.
    discarded_writes: BTreeSet<Stamp>,
    /// Where those histories ended. An old copy of the image can return any of their writes.
    discarded_positions: Vec<Position>,
    /// The blocks of the image that a fault has changed since the last recovery.
    pub faulty_image_blocks: BTreeSet<u64>,
    /// The blocks that a resync has ever copied to this node.
    installed_blocks: BTreeSet<u64>,
    unlogged_installs: UnloggedInstalls,
    /// A recovery that replays the log over a lost trailer leaves it to the next one to notice.
    has_damaged_trailer: bool,
    /// A promotion has cleared the damage mark without waiting until the damaged file is replaced.
    has_unmarked_damage: bool,
}

impl ReplicaModel {
    pub fn get_latest(&self) -> Option<&Arc<ReplicaSnapshot>> {
        self.unsynced.back().map_or(&self.durable, |(_, snapshot)| snapshot).as_ref()
    }

    pub fn iterate_states(&self) -> impl Iterator<Item = &Option<Arc<ReplicaSnapshot>>> {
        self.unsynced.iter().map(|(_, snapshot)| snapshot).chain([&self.durable])
    }

    pub fn has_durable_generation(&self, entry: &Generation) -> bool {
        self.durable.as_ref().is_some_and(|snapshot| snapshot.has_generation(entry))
    }
}

impl Oracle {
    /// Returns the stamp in the first sector of `block`, which is tracked.
    pub fn get_stored_stamp(&self, node: NodeIndex, block: u64) -> Stamp {
        let index = self.layout.find_indexes(block * BLOCK_SECTORS..u64::MAX).start;
        self.nodes[node].replica.get_latest().map_or(Stamp::ZERO, |snapshot| snapshot.image[index])
    }

    pub fn record_durable_index(&mut self, node: NodeIndex, durable_index: LogIndex) {
        let model = &mut self.nodes[node].replica;
        while let Some((index, snapshot)) =
            model.unsynced.pop_front_if(|(index, _)| *index <= durable_index.0)
        {
            if snapshot.as_ref().is_none_or(|it| it.replica.summary.resync_epoch.is_none()) {
                model.unlogged_installs.forget_installs(LogIndex(index));
            }
            model.durable = snapshot;
        }
    }

    /// The recovery of `node` has left data in `blocks`, whose checksums are that of zeros.
    pub fn record_stray_blocks(&mut self, node: NodeIndex, blocks: BTreeSet<u64>) {
        self.nodes[node].replica.unlogged_installs.stray_blocks = blocks;
    }

    pub fn record_damaged_trailer(&mut self, node: NodeIndex) {
        self.nodes[node].replica.has_damaged_trailer = true;
    }

    /// Returns whether a fault that did not count as a data loss lets a recovery mark the replica
    /// as damaged. A lost install, which bypasses the log, looks like an old copy of the image.
    fn has_unnoticed_damage(&self, node: NodeIndex) -> bool {
        let model = &self.nodes[node].replica;
        model.has_damaged_trailer
            || model.has_unmarked_damage
            || (model.faulty_image_blocks.intersection(&model.installed_blocks)).any(|&block| {
                // The oracle does not know the bytes of a snapshot area.
                self.layout
                    .find_indexes(block * BLOCK_SECTORS..(block + 1) * BLOCK_SECTORS)
                    .is_empty()
                    || self.is_unreadable_hole(node, block)
                    || model.unlogged_installs.has_overwritten(block)
                        && self.has_outdated_bytes(node, block)
            })
    }

    /// Checks what `node` found on its disk when `incarnation` started.
    pub fn check_recovery(
        &mut self,
        node: NodeIndex,
        incarnation: u64,
        mut recovered: Option<ReplicaSnapshot>,
    ) -> CheckResult {
        recovered.iter_mut().for_each(|found| self.mask_old_copies(node, &mut found.image));
        let is_damaged = recovered.as_ref().is_some_and(|found| found.replica.summary.is_damaged);
        if is_damaged && self.has_unnoticed_damage(node) {
            self.record_data_loss(node, DataLoss::Detectable);
        }
        let (model, mut torn_blocks) = (&mut self.nodes[node], Vec::new());
        if model.incarnation > model.lost_incarnation {
            let (durable, mut states) = (&model.replica.durable, model.replica.iterate_states());
            let is_expected = states.any(|expected| match (expected, &recovered) {
                (Some(expected), Some(actual)) => {
                    let installs = &model.replica.unlogged_installs;
                    let (expected, torn) = installs.undo_installs(&self.layout, expected, actual);
                    torn_blocks = torn;
                    expected.matches_recovery(actual)
                }
                (expected, actual) => expected.is_none() && actual.is_none(),
            });
            let describe = |snapshot: &ReplicaSnapshot| snapshot.describe_state(&self.layout);
            ensure!(
                is_expected,
                LostDurableState,
                "node {node} recovered {:?}, but {:?} was durable",
                recovered.as_ref().map(describe),
                durable.as_deref().map(describe)
            );
        } else if let Some(actual) = &recovered {
            torn_blocks = model.replica.unlogged_installs.list_torn_blocks(&self.layout, actual);
        }
        model.incarnation = incarnation;
        model.faults.record_restart();
        model.replica.unsynced.clear();
        model.replica.unlogged_installs.forget_installs(LogIndex(u64::MAX));
        model.replica.faulty_image_blocks.clear();
        model.replica.has_unmarked_damage &= !is_damaged;
        model.replica.durable = recovered.map(Arc::new);
        torn_blocks.into_iter().for_each(|block| self.record_corruption(node, block));
        self.record_possible_losses();
        let Some(snapshot) = self.nodes[node].replica.durable.clone() else { return Ok(()) };

        for block in iterate_blocks(&self.layout.list_extents(u64::MAX)) {
            let stamps = self.layout.get_block_stamps(&snapshot.image, block);
            if stamps.is_some_and(|stamps| stamps.contains(&Stamp::UNREADABLE)) {
                let is_explained = self.nodes[node].faults.has_affected(block);
                ensure!(is_explained, LostDurableState, "node {node} cannot read block {block}");
                self.record_corruption(node, block);
            } else {
                self.record_repair(node, block..block + 1);
            }
        }
        self.check_position(node, &snapshot)
    }

    /// Checks one change that `node` made to its replica of this volume.
    pub fn check_change(&mut self, node: NodeIndex, change: StoreChange) -> CheckResult {
        let StoreChange { index, record, replica, .. } = change;
        let before = self.nodes[node].replica.get_latest().cloned();
        if let (Some(before), Some(record)) = (&before, &record) {
            self.check_current_blocks(node, before, record)?;
            self.check_conflict_marks(node, record)?;
        }
        let after = replica.map(|replica| {
            let image = match (&before, &record) {
                (Some(before), Some(ReplicaRecord::SetChecksums { extents, checksums })) => {
                    self.apply_checksums(node, before, extents, checksums)
                }
                (Some(before), Some(ReplicaRecord::Write { write, .. }))
                    if write.content == Content::ConflictMark =>
                {
                    let checksums = Checksums::from_conflicts(write.extent.block_count);
                    self.apply_checksums(node, before, &[write.extent], &checksums)
                }
                (Some(before), Some(record)) => self.apply_blocks(before.image.clone(), record),
                _ => self.layout.create_image(),
            };
            Arc::new(ReplicaSnapshot { replica, image })
        });
        self.nodes[node].replica.unsynced.push_back((index.0, after.clone()));
        if after.is_none() && self.record.membership.head.is_some() {
            self.record_data_loss(node, DataLoss::Detectable);
        }
        let (Some(before), Some(record), Some(after)) = (before, record, after) else {
            return Ok(());
        };
        self.check_overwrite(node, &before, &record)?;
        let installs = &mut self.nodes[node].replica.unlogged_installs;
        installs.record_change(&self.layout, index, &record, [&before, &after]);
        if let ReplicaRecord::Install { extents, .. } = &record {
            self.nodes[node].replica.installed_blocks.extend(iterate_blocks(extents));
        }
        self.nodes[node].replica.has_unmarked_damage |= record == ReplicaRecord::Activate
            && before.replica.summary.is_damaged
            && !after.replica.summary.is_damaged;
        if let ReplicaRecord::Write { write, .. } = &record {
            self.check_logged_write(write.extent, &after.image)?;
            self.record_snapshot_write(write, &after);
            self.check_revert_write(write, &after)?;
        }
        if let ReplicaRecord::Write { write, .. } = &record
            && before.replica.summary.resync_epoch.is_some()
        {
            let blocks = self.apply_blocks(self.layout.create_image(), &record);
            self.history.insert_streamed_write(before.replica.fence.epoch, write.sequence, blocks);
        }
        match &record {
            ReplicaRecord::Prepare(entry) => {
                let (start, now) = (self.history.insert_generation(entry), self.advance_clock());
                self.history.record_prepare(entry, now);
                self.check_image(node, start, &after.image)?;
                if !entry.is_forced() {
                    self.history.inherit_unreadable_blocks(
                        start,
                        Position { generation: entry.parent_id, ..start },
                    );
                } else if before.replica.summary.resync_epoch.is_some() {
                    self.incomplete_promotions.insert(entry.id);
                }
            }
            ReplicaRecord::Fence(_) | ReplicaRecord::FenceWithList(..) => {
                self.final_positions.record_fence(&after.replica)
            }
            ReplicaRecord::Quarantine => {
                // A resync target's blocks are not those of its position.
                let summary = &before.replica.summary;
                let is_explained = self.may_diverge()
                    && (Stream::from_summary(summary)
                        .is_some_and(|it| self.may_have_abandoned_stream(it))
                        || self.has_diverged(summary.get_position())
                        || (self.committed_generations.iter())
                            .any(|&head| self.precedes_incomplete_promotion(&before, head)));
                let is_unproven = self.has_unproven_stream(node, &before.replica)
                    || (self.precedes_unproven_takeover(node, summary)
                        && (self.has_diverged(summary.get_position())
                            || (self.record.get_max_takeover_sequence())
                                .is_some_and(|sequence| sequence < summary.sequence)));
                ensure!(is_explained || is_unproven, FalseQuarantine, "on node {node}");
            }
            ReplicaRecord::DiscardHistory => {
                let branch = Branch::from_summary(get_node_name(node), &before.replica.summary);
                let is_chosen = self.discards.contains(&branch);
                ensure!(is_chosen, SilentDiscard, "no operator chose to discard {branch:?}");
                let model = &mut self.nodes[node].replica;
                model.discarded_writes.extend(&before.image);
                model.discarded_positions.push(before.replica.summary.get_position());
            }
            &ReplicaRecord::BeginResync { generation, .. } => {
                // An owner that a promotion has displaced may keep resyncing within its own history.
                let head = (generation.filter(|&it| self.lacks_promotion(it)))
                    .unwrap_or_else(|| self.find_served_head(&before));
                self.check_writes_in_history(node, &before, head, "a resync")?;
            }
            // An operator's promotion marks the snapshots of a partly resynced replica as damaged.
            ReplicaRecord::Install { extents, .. }
                if before.replica.summary.prepared.as_ref().is_some_and(Generation::is_forced)
                    && before.replica.volume.snapshot_area.is_some_and(|area| {
                        iterate_blocks(extents).all(|it| area.get_directory_blocks().contains(&it))
                    }) => {}
            ReplicaRecord::Write { .. } | ReplicaRecord::Install { .. } => {
                let is_quarantined = before.replica.summary.is_quarantined;
                ensure!(!is_quarantined, SilentDiscard, "quarantined node {node} changed blocks");
            }
            _ => {}
        }
        self.check_position(node, &after)
    }

    pub fn record_saved_writes(&mut self, writes: &[Arc<Write>]) {
        for write in writes {
            let record =
                ReplicaRecord::Write { write: write.clone(), acked_sequence: Sequence::ZERO };
            self.saved_writes.extend(self.apply_blocks(self.layout.create_image(), &record));
        }
    }

    /// Returns the replica on `node`, unless it has lost data since its last start.
    pub(super) fn find_intact_snapshot(&self, node: NodeIndex) -> Option<&ReplicaSnapshot> {
        let model = &self.nodes[node];
        Some(model.replica.get_latest().filter(|_| model.incarnation > model.lost_incarnation)?)
    }

    fn apply_blocks(&self, mut image: Image, record: &ReplicaRecord) -> Image {
        match record {
            ReplicaRecord::Write { write, .. } => match &write.content {
                Content::Data(blocks) => {
                    self.layout.store_blocks(&mut image, write.extent.to_range(), blocks);
                }
                Content::Zeros { .. } => {
                    self.layout.fill_extent(&mut image, write.extent, Stamp::ZERO)
                }
                Content::ConflictMark => {
                    self.layout.fill_extent(&mut image, write.extent, Stamp::UNREADABLE)
                }
            },
            ReplicaRecord::Install { extents, blocks } => {
                self.layout.store_blocks(&mut image, iterate_blocks(extents), blocks);
                for block in
                    list_unreadable_blocks(self.record.volume.checksum_key, extents, blocks)
                        .into_keys()
                {
                    self.layout.fill_extent(
                        &mut image,
                        Extent::from_block(block),
                        Stamp::UNREADABLE,
                    );
                }
            }
            _ => {}
        }
        image
    }

    /// P4: `action` must not remove an acknowledged write that the head's history lacks.
    pub(super) fn check_discarded_writes(
        &self,
        node: NodeIndex,
        target: &ReplicaSnapshot,
        action: &str,
    ) -> CheckResult {
        self.check_writes_in_history(node, target, self.find_served_head(target), action)
    }

    /// An exempt owner serves an older head, which replaces the lost one only at its first commit.
    fn find_served_head(&self, target: &ReplicaSnapshot) -> GenerationId {
        self.find_reset_head(target.replica.fence.epoch).unwrap_or(self.record.get_head_id())
    }

    /// Returns whether the head descends from a promotion from which `generation` does not.
    pub(super) fn lacks_promotion(&self, generation: GenerationId) -> bool {
        let descends_from = |start, generation| {
            self.history.is_ancestor(start, Position { generation, sequence: Sequence::MAX })
        };
        self.promotions.iter().any(|&start| {
            descends_from(start, self.record.get_head_id()) && !descends_from(start, generation)
        })
    }

    /// Returns whether `head` descends from the promotion of an incomplete replica, and `target` has a
    /// history that does not. It may then hold the last copy of any block.
    fn precedes_incomplete_promotion(&self, target: &ReplicaSnapshot, head: GenerationId) -> bool {
        let summary = &target.replica.summary;
        let descends_from = |start, generation| {
            self.history.is_ancestor(start, Position { generation, sequence: Sequence::MAX })
        };
        summary.lineage.get_last().is_some_and(|last| {
            self.promotions.iter().any(|&start| {
                self.incomplete_promotions.contains(&start.generation)
                    && descends_from(start, head)
                    && !descends_from(start, last.id)
            })
        })
    }

    /// Returns whether the head is a promotion that its member has only prepared. It has acknowledged
    /// no write and its command has not succeeded. Without the record it looks like a failed one.
    pub(super) fn is_promotion_inactive(&self) -> bool {
        self.record.membership.head.as_ref().filter(|head| head.is_forced()).is_some_and(|head| {
            let member =
                self.iterate_intact_members().find_map(|node| self.find_intact_snapshot(node));
            member.is_some_and(|it| !it.replica.summary.lineage.contains(head))
        })
    }

    fn check_writes_in_history(
        &self,
        node: NodeIndex,
        target: &ReplicaSnapshot,
        head: GenerationId,
        action: &str,
    ) -> CheckResult {
        ensure!(
            !self.precedes_incomplete_promotion(target, head),
            SilentDiscard,
            "{action} of node {node} discards a history that precedes an incomplete promotion"
        );
        let head_end = Position { generation: head, sequence: Sequence::MAX };
        let ReplicaModel { discarded_writes, discarded_positions, .. } = &self.nodes[node].replica;
        // A discard gives up no write that the replica's present history has again.
        let is_discarded = |index, stamp| {
            let has_stamp = |&end: &Position| self.history.contains_stamp(end, index, stamp);
            (discarded_writes.contains(&stamp) || discarded_positions.iter().any(has_stamp))
                && !has_stamp(&target.replica.summary.get_position())
        };
        let may_save = !self.must_keep_later_writes(node, &target.replica.summary);
        for (index, &stamp) in target.image.iter().enumerate() {
            ensure!(
                !self.acknowledged_writes.contains(&stamp)
                    || (may_save && self.saved_writes.contains(&stamp))
                    || self.history.contains_stamp(head_end, index, stamp)
                    || is_discarded(index, stamp),
                SilentDiscard,
                "{action} of node {node} discards {stamp:?} in {}",
                self.layout.describe_sector(index)
            );
        }
        Ok(())
    }

    /// P5: equal positions mean equal content, unless a replica is marked as resyncing.
    fn check_position(&mut self, node: NodeIndex, snapshot: &ReplicaSnapshot) -> CheckResult {
        let summary = &snapshot.replica.summary;
        if summary.resync_epoch.is_some() || summary.lineage.get_last().is_none() {
            return Ok(());
        }
        // The writes after a prepared entry belong to it or to its parent, as its commit decides.
        let entry = summary.prepared.as_ref().filter(|it| it.start_sequence < summary.sequence);
        for generation in entry.map(|it| it.id).into_iter().chain([summary.lineage.get_last_id()]) {
            let position = Position { generation, sequence: summary.sequence };
            self.check_image(node, position, &snapshot.image)?;
            let previous = Position { sequence: position.sequence.saturating_sub(1), ..position };
            self.history.inherit_unreadable_blocks(position, previous);
        }
        Ok(())
    }

    fn check_image(&mut self, node: NodeIndex, position: Position, image: &Image) -> CheckResult {
        let Some((index, expected)) = self.history.insert_image(position, image) else {
            return Ok(());
        };
        let sector = self.layout.describe_sector(index);
        let actual = image[index];
        fail!(
            ContentMismatch,
            "node {node} at {position:?}: {sector} is {actual:?}, not {expected:?}"
        )
    }

    /// P1: every acknowledged write is durable on a write quorum of the head, lost members aside.
    pub(super) fn check_intact_members(&self, indexes: Range<usize>) -> CheckResult {
        self.check_members_from(Sequence::ZERO, indexes)
    }

    /// Like `check_intact_members`, for those that have reached `min_sequence`.
    pub(super) fn check_members_from(
        &self,
        min_sequence: Sequence,
        indexes: Range<usize>,
    ) -> CheckResult {
        let Some(head) = &self.record.membership.head else { return Ok(()) };
        let mut reasons = Vec::new();
        for node in self.iterate_intact_members() {
            let Some(durable) = &self.nodes[node].replica.durable else {
                fail!(LostWrite, "member {node} has no durable replica");
            };
            // The resync of a member with later writes replays the writes before the final position.
            let summary = &durable.replica.summary;
            let is_replayed = summary.resync_epoch.is_some()
                && self.record.get_max_takeover_sequence().is_some_and(|it| it < summary.sequence);
            if summary.sequence < min_sequence || is_replayed {
                continue;
            }
            let reason = self.explain_stale(&durable.image, indexes.clone());
            reasons.extend(reason.map(|reason| format!("on the disk of member {node}, {reason}")));
        }
        ensure!(
            reasons.len() <= usize::from(head.has_majority_quorum()),
            LostWrite,
            "{}",
            reasons.join("; ")
        );
        Ok(())
    }

    /// Requires that the members which have the registers' values, or have lost their data, are in two racks.
    pub(super) fn check_holder_racks(&self, indexes: Range<usize>) -> CheckResult {
        let is_stale = |node: &NodeIndex| {
            let durable = self.nodes[*node].replica.durable.as_ref();
            durable.is_none_or(|it| self.explain_stale(&it.image, indexes.clone()).is_some())
        };
        let stale_nodes = Vec::from_iter(self.iterate_intact_members().filter(is_stale));
        let members = self.iterate_members().map(|member| get_node_index(&member.node));
        let holders = members.filter(|node| !stale_nodes.contains(node));
        let racks = BTreeSet::from_iter(holders.map(|it| self.nodes[it].rack.as_ref().ok_or(it)));
        ensure!(
            stale_nodes.is_empty() || racks.len() >= 2,
            LostWrite,
            "a read returns what one rack has, and the members {stale_nodes:?} lack"
        );
        Ok(())
    }

    /// Returns whether an intact member shows that no write after `position` was acknowledged.
    pub(super) fn excludes_later_acknowledgement(&self, position: Position) -> bool {
        let members = self.iterate_intact_members();
        let mut snapshots = members.filter_map(|node| self.nodes[node].replica.durable.as_ref());
        !self.record.has_majority_head()
            && snapshots.any(|snapshot| {
                let stored = snapshot.get_position(position.generation);
                snapshot.replica.summary.resync_epoch.is_none()
                    && stored.generation == position.generation
                    && stored.sequence <= position.sequence
            })
    }

    /// Returns whether enough members of the head are intact for a proof without an operator.
    pub fn has_provable_head(&self) -> bool {
        self.iterate_intact_members().count() > usize::from(self.record.has_majority_head())
    }

    /// Returns the number of sectors on `node` whose content an acknowledged write has replaced.
    pub fn count_stale_sectors(&self, node: NodeIndex) -> usize {
        let image = self.nodes[node].replica.get_latest().into_iter().flat_map(|it| &it.image);
        image
            .enumerate()
            .filter(|&(index, &stamp)| self.is_stored_stamp_stale(index, stamp))
            .count()
    }

    pub(super) fn explain_stale(&self, image: &Image, mut indexes: Range<usize>) -> Option<String> {
        let index = indexes.find(|&index| self.is_stored_stamp_stale(index, image[index]))?;
        Some(format!(
            "{} holds the replaced {:?}",
            self.layout.describe_sector(index),
            image[index]
        ))
    }

    /// Returns why the replica on `node` must not serve reads or count as in sync, if so.
    pub(super) fn explain_not_current(&self, node: NodeIndex) -> Option<String> {
        let head = self.record.membership.head.as_ref()?;
        let Some(snapshot) = self.nodes[node].replica.get_latest() else {
            return Some("it has no replica".into());
        };
        let mut summary = snapshot.replica.summary.clone();
        if summary.prepared.as_ref() == Some(head) {
            summary.activate_prepared();
        }
        if summary.is_quarantined || summary.resync_epoch.is_some() {
            return Some("it is quarantined or resyncing".into());
        }
        if !snapshot.has_generation(head) {
            return Some("it lacks the head".into());
        }
        // A majority acknowledges writes that are still on their way to the third member.
        let may_lag = head.has_majority_quorum() && !self.record.is_clean_release();
        self.explain_stale(&snapshot.image, 0..snapshot.image.len()).filter(|_| !may_lag)
    }

    /// Returns whether a power loss could change the position of a member, or resume its resync.
    pub fn has_unsynced_position(&self) -> bool {
        let get_state = |snapshot: &Arc<ReplicaSnapshot>| {
            (
                snapshot.get_position(self.record.get_head_id()),
                snapshot.replica.summary.resync_epoch,
            )
        };
        let mut models =
            self.iterate_members().map(|it| &self.nodes[get_node_index(&it.node)].replica);
        models.any(|it| it.durable.as_ref().map(get_state) != it.get_latest().map(get_state))
    }

    /// Checks that the members of an idle volume are at one position, with the same readable blocks.
    pub fn check_identical_members(&self) -> CheckResult {
        let get_snapshot =
            |member: &Member| self.nodes[get_node_index(&member.node)].replica.get_latest();
        let snapshots = || self.iterate_members().map(get_snapshot);
        let states: Vec<_> = snapshots()
            .map(|found| {
                found.map(|found| (found.get_position(self.record.get_head_id()), &found.image))
            })
            .collect();
        ensure!(
            states.iter().all(|state| state.is_some() && *state == states[0]),
            ContentMismatch,
            "the members differ at the end: {:#?}",
            snapshots()
                .flatten()
                .map(|found| found.describe_state(&self.layout))
                .collect::<Vec<_>>()
        );
        Ok(())
    }

    /// P3: checks the replica on `node` when it answers a read or a resync target. `reading_owner`
    /// has sent a client's read. A reply that waits for a commit can follow the fence of its successor.
    pub fn check_source(&self, node: NodeIndex, reading_owner: Option<OwnerId>) -> CheckResult {
        let Some(snapshot) = self.nodes[node].replica.get_latest() else { return Ok(()) };
        let Replica { summary, fence, .. } = &snapshot.replica;
        let is_unmarked = summary.resync_epoch.is_none() && !summary.is_quarantined;
        ensure!(
            is_unmarked,
            StaleReplicaUsed,
            "node {node} answers while resyncing or quarantined"
        );
        // The owner ignores the answer if it is fenced, has released the volume, or has since
        // excluded the node. Only its id identifies it, since epochs repeat after a restore.
        let is_excluded = self.record.membership.head.as_ref().is_some_and(|head| {
            head.epoch == fence.epoch && head.find_member(&get_node_name(node)).is_none()
        });
        if self
            .record
            .membership
            .owner
            .as_ref()
            .is_some_and(|owner| Some(owner.id) == reading_owner)
            && !is_excluded
            && let Some(reason) = self.explain_not_current(node)
        {
            fail!(StaleReplicaUsed, "node {node} serves a read, but {reason}");
        }
        Ok(())
    }
}
