//! The specification of one volume: promises P1 to P5, checked on every observable event.
//!
//! It sees client requests and replies, changes of the volume record, and the records that nodes
//! append. It shares no decision logic with the protocol.

mod atomicity;
mod clones;
mod conflicts;
mod copies;
mod current_blocks;
mod faults;
mod final_positions;
mod history;
mod limits;
mod register;
mod replicas;
mod requests;
mod skipped_nodes;
mod snapshots;
mod unlogged_installs;

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_core::{
    counter::{Epoch, Sequence},
    id::Name,
    lineage::{Generation, GenerationId, Member, Position},
    record::{Branch, ReplicaState, VolumeRecord},
};

use self::{
    atomicity::AtomicWrites,
    clones::ParentModel,
    copies::BlockDamage,
    current_blocks::WriteLog,
    faults::NodeFaults,
    final_positions::FinalPositions,
    history::History,
    limits::Adoption,
    register::{Instant, Register},
    replicas::ReplicaModel,
    requests::PendingRequest,
    snapshots::SnapshotModel,
};
pub use self::{
    faults::ALL_BLOCKS,
    limits::OwnerKnowledge,
    replicas::ReplicaSnapshot,
    requests::{Operation, OperationKind},
};
use crate::{
    content::{Layout, Stamp},
    descriptions::describe_record,
    naming::{NodeIndex, get_node_index},
    violation::{CheckResult, ensure, fail},
};

/// A fault after which a node no longer holds what its earlier incarnations stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum DataLoss {
    /// The node can tell: an empty disk, a damaged file, or removal by the operator.
    Detectable,
    /// An older, consistent state.
    Rollback,
}

#[derive(Clone, Debug, Default, Hash)]
struct NodeModel {
    replica: ReplicaModel,
    damage: BlockDamage,
    /// The newest incarnation that has started.
    incarnation: u64,
    /// The data of incarnations up to this one is gone.
    lost_incarnation: u64,
    rolled_back_incarnation: u64,
    /// The last request before an operator gave up the present disk, which a restart does not undo.
    last_removed_write: Option<Stamp>,
    faults: NodeFaults,
    /// `None` for a rack of its own.
    rack: Option<Name>,
}

#[derive(Clone, Debug, Hash)]
pub struct Oracle {
    layout: Layout,
    /// The value in the metadata store.
    record: VolumeRecord,
    clock: Instant,
    registers: Vec<Register>,
    request_count: u32,
    requests: BTreeMap<Stamp, PendingRequest>,
    acknowledged_writes: BTreeSet<Stamp>,
    atomic_writes: AtomicWrites,
    /// The writes that a node has saved in a file before a resync discarded them.
    saved_writes: BTreeSet<Stamp>,
    history: History,
    write_log: WriteLog,
    final_positions: FinalPositions,
    snapshots: SnapshotModel,
    parent: ParentModel,
    nodes: Vec<NodeModel>,
    /// The start and end of each range of blocks that `may_be_lost` covers.
    possibly_lost_ranges: BTreeSet<(u64, u64)>,
    /// By block and node, the old copies with a valid checksum that a scenario has installed.
    old_copies: BTreeMap<(u64, NodeIndex), conflicts::OldCopy>,
    /// The histories that the operator has chosen to discard.
    discards: Vec<Branch>,
    /// The last head of which the operator has named every member as lost.
    lost_head: Option<GenerationId>,
    /// Each head, with a generation that the operator has kept in its place.
    kept_generations: BTreeSet<(GenerationId, GenerationId)>,

    /// Each time that the exemption was granted.
    resets: Vec<Adoption>,

    /// The acked position in the metadata store, unless a write has lowered it within its generation.
    stored_acked_position: Position,
    /// The highest epoch that the metadata store has held.
    max_epoch: Epoch,
    /// The highest size in bytes, and block count, that the metadata store has held.
    max_size: (u64, u64),
    /// `max_epoch` at the last loss or restore of the metadata store.
    restored_epoch: Option<Epoch>,
    /// The first epoch above `restored_epoch` whose owner has committed a generation.
    recovered_epoch: Option<Epoch>,
    /// The epoch of the restored record, until the next owner or rebuild changes it.
    backup_epoch: Option<Epoch>,
    /// A rebuild has checked the record since the last restore.
    is_rebuilt: bool,
    committed_generations: BTreeSet<GenerationId>,
    /// The start of each committed forced generation.
    promotions: Vec<Position>,
    /// The forced generations that a damaged or partly resynced replica has prepared.
    incomplete_promotions: BTreeSet<GenerationId>,
    /// The value of `clock` at the last commit of a forced generation.
    promotion_time: Instant,
    /// The record that each of those generations replaced.
    replaced_records: BTreeMap<GenerationId, VolumeRecord>,
    /// No member of these generations was a member of the next, so none of them knows of it.
    abandoned_generations: BTreeSet<GenerationId>,
    /// Each node that an operator has waived or removed, with the epoch of the head at that time.
    skipped_nodes: BTreeSet<(Epoch, NodeIndex)>,
    /// Those of them, and the unassigned nodes, if the next takeover had no member that had kept running.
    /// Each has the lowest position at which such a takeover has ended that head.
    unproven_nodes: BTreeMap<(Epoch, NodeIndex), Sequence>,
}

impl Oracle {
    pub fn new(layout: Layout, record: VolumeRecord, node_count: usize) -> Self {
        let parent = ParentModel::new(&layout, &record);
        let stamps = layout.create_image().into_iter().enumerate();
        Self {
            registers: stamps
                .map(|(index, stamp)| parent.create_register(index, stamp, 0))
                .collect(),
            parent,
            layout,
            record,
            clock: 0,
            request_count: 0,
            requests: BTreeMap::new(),
            acknowledged_writes: BTreeSet::new(),
            atomic_writes: AtomicWrites::default(),
            saved_writes: BTreeSet::new(),
            history: History::default(),
            write_log: WriteLog::default(),
            final_positions: FinalPositions::default(),
            snapshots: SnapshotModel::default(),
            nodes: vec![NodeModel::default(); node_count],
            possibly_lost_ranges: BTreeSet::new(),
            old_copies: BTreeMap::new(),
            discards: Vec::new(),
            lost_head: None,
            kept_generations: BTreeSet::new(),

            resets: Vec::new(),
            stored_acked_position: Position::default(),
            max_epoch: Epoch::ZERO,
            max_size: (0, 0),
            restored_epoch: None,
            recovered_epoch: None,
            backup_epoch: None,
            is_rebuilt: false,
            promotions: Vec::new(),
            incomplete_promotions: BTreeSet::new(),
            promotion_time: 0,
            replaced_records: BTreeMap::new(),
            abandoned_generations: BTreeSet::new(),
            skipped_nodes: BTreeSet::new(),
            unproven_nodes: BTreeMap::new(),
            committed_generations: BTreeSet::from([GenerationId::NONE]),
        }
    }

    pub fn get_record(&self) -> &VolumeRecord {
        &self.record
    }

    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    /// Yields the head's members that still hold everything they stored.
    pub fn iterate_intact_members(&self) -> impl Iterator<Item = NodeIndex> {
        self.iterate_members().filter_map(|member| {
            let node = get_node_index(&member.node);
            (member.incarnation.0 > self.nodes[node].lost_incarnation).then_some(node)
        })
    }

    /// Precedes `check_record`, and also gets the records that name an outdated head.
    pub fn record_write(&mut self, record: &VolumeRecord) {
        self.max_epoch = self.max_epoch.max(record.membership.epoch);
        let acked_position = record.membership.acked_position.position;
        if acked_position.generation != self.stored_acked_position.generation
            || acked_position.sequence > self.stored_acked_position.sequence
        {
            self.stored_acked_position = acked_position;
        }
        self.backup_epoch.take_if(|epoch| *epoch != record.membership.epoch);
        self.max_size.0 = self.max_size.0.max(record.volume.size_bytes);
        self.max_size.1 = self.max_size.1.max(record.volume.get_block_count());
        self.record_skipped_nodes(record);
        self.write_log.record_assignments(record, self.nodes.len());
        self.discards.retain(|branch| !record.membership.discards.contains(branch));
        self.discards.extend_from_slice(&record.membership.discards);
    }

    /// The report in `backup` describes the past, so only a later change of it is checked.
    pub fn record_restore(&mut self, backup: &VolumeRecord) {
        if backup.membership.head == self.record.membership.head {
            self.record.status.report = backup.status.report.clone();
        }
        (self.restored_epoch, self.recovered_epoch) = (Some(self.max_epoch), None);
        self.snapshots.is_list_restored = true;
        self.stored_acked_position = backup.membership.acked_position.position;
        (self.backup_epoch, self.is_rebuilt) = (Some(backup.membership.epoch), false);
    }

    /// Follows `record_restore` if the metadata store is empty instead.
    pub fn record_metadata_loss(&mut self) {
        self.stored_acked_position = Position::default();
    }

    pub fn record_rebuild(&mut self) {
        self.is_rebuilt = true;
    }

    pub fn is_restored(&self) -> bool {
        self.restored_epoch.is_some()
    }

    /// Returns whether the owner of `epoch` may have a record that lacks a change, or share its epoch.
    pub fn is_affected_by_restore(&self, epoch: Epoch) -> bool {
        self.is_restored() && self.recovered_epoch.is_none_or(|recovered| epoch < recovered)
    }

    /// Returns whether a restore has undone a growth of the volume, which a replica may still have.
    pub fn has_lost_growth(&self, record: &VolumeRecord) -> bool {
        self.is_restored()
            && (record.volume.size_bytes < self.max_size.0
                || record.volume.get_block_count() < self.max_size.1)
    }

    /// Returns whether a later generation has replaced the head of `record`.
    pub fn is_outdated(&self, record: &VolumeRecord) -> bool {
        record.membership.head != self.record.membership.head
            && self.committed_generations.contains(&record.get_head_id())
    }

    /// Returns whether histories may have diverged: by a forced promotion, by the exemption, or
    /// because a generation without writes was lost with the metadata.
    fn may_diverge(&self) -> bool {
        self.record.membership.last_forced_epoch > Epoch::ZERO
            || self.is_restored()
            || self.has_reached_limit()
    }

    /// Returns whether the history that leads to the end of `generation` passes through `position`.
    pub fn precedes_generation(&self, position: Position, generation: GenerationId) -> bool {
        self.history.is_ancestor(position, Position { generation, sequence: Sequence::MAX })
    }

    /// Returns whether a committed generation neither precedes nor continues `position`.
    fn has_diverged(&self, position: Position) -> bool {
        self.committed_generations.iter().any(|&generation| {
            let [start, end] =
                [Sequence::ZERO, Sequence::MAX].map(|sequence| Position { generation, sequence });
            !self.history.is_ancestor(start, position) && !self.history.is_ancestor(position, end)
        })
    }

    fn iterate_members(&self) -> impl Iterator<Item = &Member> {
        self.record.membership.head.iter().flat_map(|head| &head.members)
    }

    fn advance_clock(&mut self) -> Instant {
        self.clock += 1;
        self.clock
    }

    pub fn record_data_loss(&mut self, node: NodeIndex, loss: DataLoss) {
        let model = &mut self.nodes[node];
        model.lost_incarnation = model.incarnation;
        if loss == DataLoss::Rollback {
            model.rolled_back_incarnation = model.incarnation;
        }
        self.record_possible_losses();
    }

    pub fn set_rack(&mut self, node: NodeIndex, rack: Name) {
        self.nodes[node].rack = Some(rack);
    }

    pub fn set_node_removal(&mut self, node: NodeIndex, is_removed: bool) {
        self.nodes[node].last_removed_write = is_removed.then_some(Stamp(self.request_count));
    }

    /// The operator has named `lost_nodes` with `cluster rebuild --lost-node`.
    pub fn record_lost_nodes(&mut self, lost_nodes: &[NodeIndex]) {
        if self.iterate_members().all(|it| lost_nodes.contains(&get_node_index(&it.node))) {
            self.lost_head = Some(self.record.get_head_id());
        }
        for &node in lost_nodes {
            self.set_node_removal(node, self.nodes[node].last_removed_write.is_some());
        }
    }

    pub fn has_stored_write(&self, generation: &Generation, sequence: Sequence) -> bool {
        self.history.has_stored_write(generation, sequence)
    }

    /// The operator has named `generations` with `cluster rebuild --keep-generation`.
    pub fn record_kept_generations(&mut self, generations: &[GenerationId]) {
        let head_id = self.record.get_head_id();
        self.kept_generations.extend(generations.iter().map(|&kept| (head_id, kept)));
    }

    /// Checks a successful write to the metadata store.
    pub fn check_record(&mut self, record: &VolumeRecord) -> CheckResult {
        if let Some(head) = &record.membership.head
            && record.membership.owner.is_none()
            && record.membership.head != self.record.membership.head
        {
            self.record_rebuilt_head(head, record.membership.epoch);
        }
        let previous = std::mem::replace(&mut self.record, record.clone());
        self.record_snapshot_list(&previous);
        self.record_detectable_blocks(&previous);
        if let Some(head) =
            record.membership.head.as_ref().filter(|head| head.id != previous.get_head_id())
        {
            self.committed_generations.insert(head.id);
            self.record_possible_losses();
            let abandoned = previous.membership.head.as_ref().filter(|parent| {
                parent.members.iter().all(|member| head.find_member(&member.node).is_none())
            });
            self.abandoned_generations.extend(abandoned.map(|parent| parent.id));
            self.record_takeover(&previous, head);
            self.check_commit(head, &previous)?;
            if self.restored_epoch.is_some_and(|restored| restored < head.epoch) {
                self.recovered_epoch.get_or_insert(head.epoch);
            }
        }
        self.check_revert_stage(&previous)?;
        self.check_final_position()?;
        let reports = record.status.report.replicas.iter();
        let reported =
            reports.filter(|it| it.state == ReplicaState::Quarantined).map(|it| &it.node);
        let mut quarantined =
            record.membership.quarantined.iter().map(|it| &it.node).chain(reported);
        ensure!(
            self.may_diverge()
                || quarantined.all(|it| self.has_missed_takeover(get_node_index(it))),
            FalseQuarantine,
            "{}",
            describe_record(record)
        );
        if record.status.report != previous.status.report {
            self.check_report(&previous)?;
        }
        Ok(())
    }

    /// A rebuild may choose an entry that only some of its members have prepared. It cannot find a
    /// head of which no member is intact.
    fn record_rebuilt_head(&mut self, head: &Generation, epoch: Epoch) {
        if self.may_have_lost_all_copies() {
            let start = self.history.insert_generation(head);
            self.reset_to_position(start, epoch);
        }
        for node in head.members.iter().map(|member| get_node_index(&member.node)) {
            if !self.nodes[node].replica.has_durable_generation(head) {
                self.record_data_loss(node, DataLoss::Detectable);
            }
        }
    }

    fn check_commit(&mut self, head: &Generation, previous: &VolumeRecord) -> CheckResult {
        for node in self.iterate_intact_members() {
            let is_prepared = self.nodes[node].replica.has_durable_generation(head);
            ensure!(is_prepared, UnpreparedCommit, "node {node} has not prepared {head:?}");
        }
        let start = self.history.insert_generation(head);
        let Some(image) = self.history.get_image(start).cloned() else {
            fail!(UnpreparedCommit, "no node has prepared {head:?}");
        };
        if head.is_forced() {
            self.promotions.push(start);
            self.promotion_time = self.clock;
            self.replaced_records.entry(head.id).or_insert_with(|| previous.clone());
            if self.incomplete_promotions.contains(&head.id) {
                self.parent.record_zeroing(0..image.len());
            }
            let create_register =
                |(index, stamp)| self.parent.create_register(index, stamp, self.clock);
            self.registers = image.into_iter().enumerate().map(create_register).collect();
            let waiting = self.requests.iter().filter(|(_, request)| request.epoch >= head.epoch);
            for (&stamp, request) in waiting {
                request.register_write(stamp, &self.layout, &mut self.registers);
            }
            return Ok(());
        }
        let previous_id = previous.get_head_id();
        ensure!(
            head.parent_id == previous_id
                || self.is_affected_by_restore(head.epoch)
                || self.follows_reset(head, previous_id)
                || self.follows_kept_parent(head, previous)
                || (self.is_rebuilt_by_reset() && self.lost_head == Some(previous_id))
                || self.is_rebuilt_without_trace(previous),
            LostWrite,
            "{head:?} replaces {previous_id:?}"
        );
        let now = self.advance_clock();
        // The writes after the entry are checked on the members' disks below.
        let start_time = self.history.get_prepare_time(head.id).unwrap_or(now);
        // A promotion has dropped the registers' values of that time, if the rebuild has returned from it.
        // A register then keeps requiring a later write of the head, which the next commit must have.
        let is_reset = self.is_rebuilt_by_reset();
        let newest_image = self.history.get_newest_image(head.id).filter(|_| is_reset);
        for (index, (register, stamp)) in self.registers.iter_mut().zip(image).enumerate() {
            // `check_intact_members` covers a stored zero that has two meanings.
            let (stamp, None) = self.parent.resolve_stamp(index, stamp) else { continue };
            if newest_image
                .is_some_and(|it| register.is_stale(stamp) && !register.is_stale(it[index]))
            {
                continue;
            }
            ensure!(
                register.observe_value(stamp, start_time, now),
                LostWrite,
                "generation {:?} starts with {stamp:?} in {}",
                head.id,
                self.layout.describe_sector(index)
            );
        }
        // A lost successor has acknowledged writes without some members of this head. The record must
        // keep every takeover from adopting the position of such a member.
        let min_sequence = self.record.get_min_takeover_sequence().filter(|_| is_reset);
        self.check_members_from(min_sequence.unwrap_or(Sequence::ZERO), 0..self.registers.len())
    }

    /// A report is about one incarnation, and says nothing once that has ended.
    fn check_report(&self, previous: &VolumeRecord) -> CheckResult {
        for report in &self.record.status.report.replicas {
            let node = get_node_index(&report.node);
            let NodeModel { incarnation, lost_incarnation, .. } = self.nodes[node];
            let is_live = report.incarnation.is_some_and(|id| id.0 == incarnation)
                && incarnation > lost_incarnation;
            // Under a majority, a resync can begin while an earlier report is in transit.
            let is_overtaken = self.record.has_majority_head()
                && self.find_intact_snapshot(node).is_some_and(|it| {
                    it.replica.summary.resync_epoch == Some(self.record.membership.epoch)
                });
            // A restore lets the backup's owner write again although it is fenced. It repeats what the
            // backup says about a node until that node tells it of the successor.
            let is_fenced = (self.nodes[node].replica.get_latest())
                .is_some_and(|it| it.replica.fence.epoch > self.record.membership.epoch);
            let is_repeated = previous.status.report.replicas.iter().any(|it| {
                (&it.node, it.state, it.incarnation)
                    == (&report.node, report.state, report.incarnation)
            });
            let is_from_backup = self.backup_epoch.is_some() && is_fenced && is_repeated;
            if report.state == ReplicaState::InSync && is_live && !is_overtaken && !is_from_backup {
                let is_member = self.record.membership.head.is_none()
                    || self.iterate_members().any(|member| member.node == report.node);
                ensure!(is_member, ContentMismatch, "node {node} is in sync, but not a member");
                if let Some(reason) = self.explain_not_current(node) {
                    fail!(StaleReplicaUsed, "node {node} is in sync, but {reason}");
                }
            }
        }
        Ok(())
    }
}
