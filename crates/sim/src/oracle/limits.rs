//! The one exemption: an acknowledged write may be lost if faults have erased every trace of it from
//! the record and from each node that the protocol must consult, and no intact replica holds it.
//!
//! The oracle then resets to the last position that has a trace, and the later writes count as
//! unacknowledged. No check is disabled, so a surviving copy must still be quarantined or saved.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_core::{
    continuity::Continuity,
    coordinator::Event,
    counter::{Epoch, Sequence},
    lineage::{Generation, GenerationId, Member, Position},
    message::{OwnerReply, OwnerRequest, SessionId},
    record::VolumeRecord,
    replica::ReplicaSummary,
};

use super::{Oracle, register::Instant};
use crate::{
    content::Stamp,
    naming::{NodeIndex, get_node_index},
    violation::{CheckResult, ensure},
};

/// An owner, or a rebuild, has started to treat a position in `head` as current.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Adoption {
    time: Instant,
    head: GenerationId,
    epoch: Epoch,
    /// The newest committed head at that time.
    replaced_head: GenerationId,
    /// The sequence of the adopted position.
    sequence: Sequence,
    /// For a reset, the highest sequence that a replica had reached until that time.
    max_sequence: Option<Sequence>,
    /// The highest epoch of any record until that time.
    max_epoch: Epoch,
}

/// The `resync_epoch`, `stream_generation` and `stream_acked_sequence` of an unfinished resync.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Stream {
    epoch: Epoch,
    generation: Option<GenerationId>,
    acked_sequence: Sequence,
}

impl Stream {
    pub(super) fn from_summary(summary: &ReplicaSummary) -> Option<Self> {
        Some(Self {
            epoch: summary.resync_epoch?,
            generation: summary.stream_generation,
            acked_sequence: summary.stream_acked_sequence,
        })
    }
}

/// What one owner has been told.
#[derive(Clone, Debug, Default, Hash)]
pub struct OwnerKnowledge {
    /// The position in each answer, until the owner has a proof.
    answers: Vec<(NodeIndex, Position)>,
    /// The same for the nodes that have failed since their last answer.
    former_answers: Vec<(NodeIndex, Position)>,
    /// The resync targets among the answers.
    streams: BTreeMap<NodeIndex, Stream>,
    /// The `acked_sequence` of each replica that has answered as quarantined, or during a resync
    /// from a promotion.
    diverged_sequences: BTreeMap<NodeIndex, Sequence>,
    /// The nodes that have answered with an undamaged history, or during its first copy.
    history_nodes: BTreeSet<NodeIndex>,
    /// Those that had answered while its record was confirmed.
    confirmed_nodes: BTreeSet<NodeIndex>,
    /// The nodes that the answers name as members or as targets of a copy, or that are damaged.
    used_nodes: BTreeSet<NodeIndex>,
    /// What it last learned about etcd's restarts, each of which ends a waiver.
    continuity: Option<Continuity>,
    adoption: Option<Adoption>,
    is_exempt: bool,
    /// The nodes that have answered with an acknowledged sequence that a reset has discarded.
    pre_reset_nodes: BTreeSet<NodeIndex>,
    /// Its present session with each node. It ignores the replies in any other.
    sessions: BTreeMap<NodeIndex, SessionId>,
    /// The nodes whose present session has been sent a generation to prepare.
    proposed_nodes: BTreeSet<NodeIndex>,
    /// The generations that it has proposed since the last commit that it has seen.
    open_proposals: BTreeSet<GenerationId>,
    /// The forced generations that it has proposed.
    proposed_promotions: BTreeSet<GenerationId>,
    /// The members of its last generation that still have the session in which they prepared it,
    /// and the last request before it.
    pub(super) followers: (BTreeSet<NodeIndex>, Stamp),
}

impl OwnerKnowledge {
    pub fn from_continuity(continuity: Option<Continuity>) -> Self {
        Self { continuity, ..Self::default() }
    }

    pub fn record_continuity(&mut self, continuity: Option<Continuity>) {
        self.continuity = continuity;
    }

    /// Returns whether the oracle was reset to this owner's position.
    pub fn is_exempt(&self) -> bool {
        self.is_exempt
    }

    /// Returns whether `node` has answered with an acknowledged sequence that a reset has discarded.
    pub fn has_pre_reset_answer(&self, node: NodeIndex) -> bool {
        self.pre_reset_nodes.contains(&node)
    }

    pub fn has_proof(&self) -> bool {
        self.adoption.is_some()
    }

    pub fn get_adopted_sequence(&self) -> Option<Sequence> {
        self.adoption.map(|adoption| adoption.sequence)
    }

    fn has_answer(&self, node: NodeIndex) -> bool {
        self.answers.iter().any(|answer| answer.0 == node)
    }

    /// A node that fails before the proof is like an absent one.
    pub fn end_session(&mut self, node: NodeIndex) {
        self.sessions.remove(&node);
        self.proposed_nodes.remove(&node);
        self.former_answers.extend(self.answers.extract_if(.., |answer| answer.0 == node));
        self.streams.remove(&node);
        self.followers.0.remove(&node);
    }

    /// A node that has failed since its answer was consulted, if it had no write after `position`.
    fn restore_former_answers(&mut self, position: Position) {
        let has_no_later_write = |answer: &(NodeIndex, Position)| {
            answer.1.generation == position.generation && answer.1.sequence <= position.sequence
        };
        self.answers.extend(self.former_answers.drain(..).filter(has_no_later_write));
    }

    /// Follows a reply that arrives while the owner's record has been confirmed since the last etcd
    /// restart.
    pub fn record_confirmed_answers(&mut self) {
        self.confirmed_nodes.clone_from(&self.history_nodes);
    }

    /// Checks a swap from `previous` to `record`. A new owner that confirms a record from before an
    /// etcd restart needs two histories, unless an operator has promoted a replica or removed the
    /// others, or they never had data. Under a waiver, it needs those of the members that remain.
    /// An owner is not new if it had a proof, or the answers of all members, before that etcd restart.
    pub fn check_confirmation(
        &self,
        previous: &VolumeRecord,
        record: &VolumeRecord,
    ) -> CheckResult {
        let is_confirmation = record.membership.confirmed_term
            != previous.membership.confirmed_term
            && record.membership.head.is_some()
            && record.membership.head == previous.membership.head;
        let mut members = record.membership.head.iter().flat_map(|head| &head.members);
        let has_all_sources =
            members.clone().all(|it| self.history_nodes.contains(&get_node_index(&it.node)));
        let is_unused = |node| has_all_sources && !self.used_nodes.contains(&node);
        let mut nodes = (record.membership.assignments.iter())
            .filter(|it| !record.membership.removed_members.contains(&it.node))
            .map(|it| get_node_index(&it.node))
            .filter(|&node| !is_unused(node));
        let waived_nodes = previous.list_waived_nodes(self.continuity);
        let has_remaining_members = !waived_nodes.is_empty()
            && !self.history_nodes.is_empty()
            && members.clone().all(|it| {
                waived_nodes.contains(&it.node)
                    || record.membership.removed_members.contains(&it.node)
                    || self.history_nodes.contains(&get_node_index(&it.node))
            });
        ensure!(
            !is_confirmation
                || self.adoption.is_some()
                || members.all(|it| self.confirmed_nodes.contains(&get_node_index(&it.node)))
                || self.history_nodes.len() >= 2
                || has_remaining_members
                || nodes.all(|node| self.history_nodes.contains(&node)),
            StaleReplicaUsed,
            "only the nodes {:?} confirm the record",
            self.history_nodes
        );
        Ok(())
    }

    pub fn record_request(&mut self, node: NodeIndex, session: SessionId, request: &OwnerRequest) {
        match request {
            OwnerRequest::Open { .. } => {
                self.end_session(node);
                self.sessions.insert(node, session);
            }
            OwnerRequest::Close => self.end_session(node),
            OwnerRequest::Prepare(entry) => {
                self.proposed_nodes.insert(node);
                self.open_proposals.insert(entry.id);
                self.proposed_promotions.extend(entry.is_forced().then_some(entry.id));
            }
            _ => {}
        }
    }

    pub fn record_reply(
        &mut self,
        oracle: &Oracle,
        node: NodeIndex,
        session: SessionId,
        reply: &OwnerReply,
    ) {
        if self.sessions.get(&node) != Some(&session) {
            return;
        }
        match reply {
            OwnerReply::Opened { summary, .. } => {
                self.pre_reset_nodes.extend(oracle.has_discarded_sequence(summary).then_some(node));
                self.record_answer(oracle, node, summary);
            }
            OwnerReply::Closed(_) => self.end_session(node),
            _ => {}
        }
    }

    fn record_answer(&mut self, oracle: &Oracle, node: NodeIndex, summary: &ReplicaSummary) {
        let is_blank = summary.lineage.get_last().is_none()
            && summary.prepared.is_none()
            && summary.resync_epoch.is_none();
        if !is_blank && !summary.is_damaged {
            self.history_nodes.insert(node);
        }
        let members = summary.lineage.iter().chain(&summary.prepared).flat_map(|it| &it.members);
        let targets = summary.copy_targets.iter().map(|target| &target.node);
        self.used_nodes.extend(members.map(|it| &it.node).chain(targets).map(get_node_index));
        self.used_nodes.extend(summary.is_damaged.then_some(node));
        if self.adoption.is_none() {
            if let Some(stream) = Stream::from_summary(summary).filter(|_| !summary.is_quarantined)
            {
                self.streams.insert(node, stream);
            }
            self.diverged_sequences.remove(&node);
            if summary.is_quarantined || oracle.is_copying_promotion(summary) {
                self.diverged_sequences.insert(node, summary.acked_sequence);
            }
            self.former_answers.retain(|answer| answer.0 != node);
            let position = summary.get_position();
            let prepared =
                summary.prepared.iter().map(|it| Position { generation: it.id, ..position });
            self.answers.extend(prepared.chain([position]).map(|position| (node, position)));
            self.answers.sort_by_key(|answer| answer.0);
        }
    }
}

impl Oracle {
    pub fn has_reached_limit(&self) -> bool {
        !self.resets.is_empty()
    }

    /// Returns whether a reset has returned to below `sequence` after a replica had reached it.
    pub fn has_reset_below(&self, sequence: Sequence) -> bool {
        self.resets.iter().any(|it| it.sequence < sequence && Some(sequence) <= it.max_sequence)
    }

    /// Returns whether the restored `record` has a saved acked position of `sequence` in a
    /// generation that the restore has erased, and its owner, at `acked_sequence`, is below that
    /// acked position.
    pub fn lacks_erased_acked_position(
        &self,
        record: &VolumeRecord,
        acked_sequence: Sequence,
        sequence: Sequence,
    ) -> bool {
        let head = Position { generation: record.get_head_id(), sequence: Sequence::ZERO };
        acked_sequence < sequence
            && self.is_restored()
            && record.membership.saved_acked_positions.iter().any(|acked_position| {
                acked_position.sequence == sequence
                    && acked_position.generation != head.generation
                    && self.history.is_ancestor(head, acked_position.get_position())
            })
    }

    /// Returns whether the unfinished resync of `summary` copies a promotion that its position precedes.
    fn is_copying_promotion(&self, summary: &ReplicaSummary) -> bool {
        self.lacks_promotion(summary.lineage.get_last_id())
            && summary.stream_generation.is_some_and(|it| !self.lacks_promotion(it))
    }

    /// Returns whether `summary` has an acknowledged sequence from before a reset to a lower one.
    fn has_discarded_sequence(&self, summary: &ReplicaSummary) -> bool {
        self.resets.iter().any(|reset| {
            let holds_head = summary.lineage.get_last_id() == reset.head;
            let has_earlier_stream = summary.resync_epoch.is_some_and(|it| it <= reset.max_epoch);
            (holds_head && summary.acked_sequence > reset.sequence)
                || (has_earlier_stream && summary.stream_acked_sequence > reset.sequence)
        })
    }

    /// Returns whether a reset has given up the history that the owner serves, after the start of a
    /// request at `request_start`. A later request of that owner must not succeed in that history.
    pub(super) fn is_superseded(&self, knowledge: &OwnerKnowledge, request_start: Instant) -> bool {
        knowledge.adoption.is_some_and(|adoption| {
            self.resets.iter().any(|reset| {
                adoption.time.max(request_start) < reset.time
                    && (adoption.head != reset.head || adoption.epoch < reset.epoch)
            })
        })
    }

    /// Returns whether another owner's promotion has followed this owner's proof. After a restore,
    /// that promotion need not have a higher epoch.
    pub(super) fn precedes_promotion(&self, knowledge: &OwnerKnowledge) -> bool {
        self.promotions.last().is_some_and(|start| {
            self.is_restored()
                && !knowledge.proposed_promotions.contains(&start.generation)
                && knowledge.adoption.is_some_and(|it| it.time <= self.promotion_time)
        })
    }

    pub fn record_event(&mut self, knowledge: &mut OwnerKnowledge, event: &Event) {
        if let Event::Ejected { node, .. } | Event::ResyncStarted { node, .. } = event {
            self.record_ejection(get_node_index(node));
        }
        if let Event::GenerationCommitted(entry) = event {
            let members = entry.members.iter().map(|member| get_node_index(&member.node));
            let (followers, others): (BTreeSet<_>, _) =
                members.partition(|node| knowledge.proposed_nodes.contains(node));
            knowledge.open_proposals.clear();
            knowledge.followers = (followers, Stamp(self.request_count));
            others.into_iter().for_each(|node| self.record_ejection(node));
        }
    }

    /// Does what `record_event` will do once the owner learns that it has committed the head.
    pub(super) fn record_unanswered_commit(&mut self, knowledge: &OwnerKnowledge) {
        let head = self.record.membership.head.as_ref();
        let unanswered = head.filter(|it| knowledge.open_proposals.contains(&it.id));
        let nodes = unanswered.iter().flat_map(|it| &it.members).map(|it| get_node_index(&it.node));
        for node in Vec::from_iter(nodes.filter(|node| !knowledge.proposed_nodes.contains(node))) {
            self.record_ejection(node);
        }
    }

    /// The owner of `record` treats a position in its head as current. `stored_head` is the head in
    /// the metadata store, and other running owners have acknowledged `live_positions`.
    pub fn record_proof(
        &mut self,
        knowledge: &mut OwnerKnowledge,
        record: &VolumeRecord,
        stored_head: GenerationId,
        live_positions: &[Position],
    ) {
        if knowledge.adoption.is_some() {
            return;
        }
        let head = record.get_head_id();
        let acked_position =
            record.get_head_acked_position().map(|acked_position| acked_position.position);
        let streamed = (knowledge.streams.values())
            .filter(|&&stream| !self.may_have_abandoned_stream(stream))
            .map(|stream| Position { generation: head, sequence: stream.acked_sequence })
            .filter(|&position| self.history.get_image(position).is_some());
        // If the newest head is lost, the reset makes the highest trace acknowledged. No owner may
        // adopt a diverged replica's position, so only its `acked_sequence` is a trace then.
        let is_head_lost = head != self.record.get_head_id();
        let answered = knowledge.answers.iter().map(|&(node, position)| {
            let acked_sequence = knowledge.diverged_sequences.get(&node).filter(|_| is_head_lost);
            acked_sequence.map_or(position, |&sequence| Position { sequence, ..position })
        });
        let traces =
            answered.chain(acked_position).chain([self.stored_acked_position]).chain(streamed);
        let sequence = traces.filter(|it| it.generation == head).map(|it| it.sequence).max();
        // The answers precede the head if this owner has promoted it.
        let sequence =
            sequence.max(record.membership.head.as_ref().map(|head| head.start_sequence));
        let position = Position { generation: head, sequence: sequence.unwrap_or(Sequence::ZERO) };
        knowledge.restore_former_answers(position);
        knowledge.is_exempt = if head == self.record.get_head_id() {
            self.history.has_later_position(position)
                && !self.excludes_later_acknowledgement(position)
                && self.is_rollback_untraceable(knowledge)
                && !self.has_unconsulted_stream(knowledge, position)
                && !live_positions
                    .iter()
                    .any(|it| it.generation == head && it.sequence > position.sequence)
        } else {
            head == stored_head && self.may_revert_head(head, knowledge)
        };
        if knowledge.is_exempt {
            self.reset_to_position(position, record.membership.epoch);
        }
        knowledge.adoption = Some(self.create_adoption(position, record.membership.epoch));
        knowledge.answers.clear();
        knowledge.streams.clear();
    }

    /// Returns whether an owner with `knowledge` cannot know that `old_head` has a successor.
    ///
    /// An inactive promotion excuses only its own loss. The head that it replaced must be `old_head`,
    /// or be untraceable too.
    pub fn may_revert_head(&self, old_head: GenerationId, knowledge: &OwnerKnowledge) -> bool {
        if self.may_have_lost_all_copies() || self.is_head_untraceable(old_head, knowledge) {
            return true;
        }
        let replaced = self.replaced_records.get(&self.record.get_head_id());
        replaced.filter(|_| self.is_promotion_inactive() && !self.is_rebuilt).is_some_and(
            |record| {
                record.get_head_id() == old_head
                    || Self { record: record.clone(), ..self.clone() }
                        .may_revert_head(old_head, knowledge)
            },
        )
    }

    /// Returns whether a promotion, a reset or a restore may have given up the writes of `stream`.
    ///
    /// Only its generation orders it against a promotion, since a rebuild can commit a prepared
    /// promotion of a lower epoch. A rebuild also counts a truncated lineage in `last_forced_epoch`.
    pub(super) fn may_have_abandoned_stream(&self, stream: Stream) -> bool {
        let Stream { epoch, generation, .. } = stream;
        generation.is_some_and(|generation| self.lacks_promotion(generation))
            || (epoch < self.record.membership.last_forced_epoch
                && (self.is_rebuilt || generation.is_none()))
            || self.resets.iter().any(|reset| epoch < reset.epoch)
            || self.is_affected_by_restore(epoch)
    }

    /// Returns the head of the last reset, if the owner of `epoch` adopted it and has committed no other.
    pub(super) fn find_reset_head(&self, epoch: Epoch) -> Option<GenerationId> {
        let reset = self.resets.last().filter(|reset| reset.epoch == epoch)?;
        (reset.replaced_head == self.record.get_head_id()).then_some(reset.head)
    }

    /// Returns whether an operator has given up `previous`, and the owner of `head` has had the
    /// oracle reset from it to its parent.
    pub(super) fn follows_reset(&self, head: &Generation, previous: GenerationId) -> bool {
        let expected = (head.epoch, previous, head.parent_id);
        self.lost_head == Some(previous)
            && self
                .resets
                .last()
                .is_some_and(|it| (it.epoch, it.replaced_head, it.head) == expected)
    }

    /// Returns whether the operator has kept the parent of both `head` and the head of `previous`, in
    /// which no replica has stored a write. This resets nothing, so `head` still needs every write.
    pub(super) fn follows_kept_parent(&self, head: &Generation, previous: &VolumeRecord) -> bool {
        previous.membership.head.as_ref().is_some_and(|replaced| {
            let start = Position { generation: replaced.id, sequence: replaced.start_sequence };
            replaced.parent_id == head.parent_id
                && self.kept_generations.contains(&(replaced.id, head.parent_id))
                && !self.history.has_later_position(start)
        })
    }

    fn create_adoption(&mut self, position: Position, epoch: Epoch) -> Adoption {
        Adoption {
            time: self.advance_clock(),
            head: position.generation,
            epoch,
            replaced_head: self.record.get_head_id(),
            sequence: position.sequence,
            max_sequence: None,
            max_epoch: self.max_epoch,
        }
    }

    /// Returns whether an undamaged replica or resync target, which no operator has given up, holds
    /// the acknowledged content of sector `index`. It need not be assigned or running. If the head
    /// is lost, a partial copy of it has no position from which the volume could continue.
    /// Nor does a copy then count if the history of `adopted` has replaced it by a later request, or
    /// if the operator has kept that history and the copy's has diverged from it.
    fn has_intact_copy(&self, index: usize, adopted: Position) -> bool {
        let is_head_lost = adopted.generation != self.record.get_head_id();
        let is_replaced = |stamp| {
            is_head_lost
                && self.history.contains_stamp(adopted, index, stamp)
                && self
                    .history
                    .get_image(adopted)
                    .is_some_and(|it| (stamp.0 + 1..=self.request_count).contains(&it[index].0))
        };
        let head = self.record.get_head_id();
        let is_given_up = |position| {
            is_head_lost
                && self.kept_generations.contains(&(head, adopted.generation))
                && !self.history.is_ancestor(position, adopted)
                && !self.history.is_ancestor(adopted, position)
        };
        let has_copy = |node: NodeIndex| {
            self.find_intact_snapshot(node).is_some_and(|snapshot| {
                let (summary, stamp) = (&snapshot.replica.summary, snapshot.image[index]);
                !(summary.is_damaged || (is_head_lost && summary.resync_epoch.is_some()))
                    && self.nodes[node].last_removed_write < Some(stamp)
                    && self.acknowledged_writes.contains(&stamp)
                    && !self.registers[index].is_stale(stamp)
                    && !is_replaced(stamp)
                    && !is_given_up(summary.get_position())
            })
        };
        !self.is_promotion_inactive() && (0..self.nodes.len()).any(has_copy)
    }

    /// Makes `position` the last acknowledged one, on behalf of the owner of `epoch`. A sector with an
    /// intact copy of a later write keeps that write, so serving `position` fails a check.
    pub(super) fn reset_to_position(&mut self, position: Position, epoch: Epoch) {
        let max_sequence = self.history.find_max_sequence();
        let reset = Adoption { max_sequence, ..self.create_adoption(position, epoch) };
        self.resets.push(reset);
        self.atomic_writes.forget_reads();
        let blank_image = self.layout.create_image();
        let image = self.history.get_image(position).unwrap_or(&blank_image);
        let later_images = self.history.list_later_images(position, self.record.get_head_id());
        for (index, &stamp) in image.iter().enumerate() {
            let (stamp, other_stamp) = self.parent.resolve_stamp(index, stamp);
            if !(self.registers[index].is_stale(stamp) && self.has_intact_copy(index, position)) {
                let later_stamps =
                    later_images.iter().map(|it| self.parent.resolve_stamp(index, it[index]));
                let later_stamps =
                    later_stamps.map(|(first, second)| second.unwrap_or(first)).chain(other_stamp);
                self.registers[index].reset_value(stamp, later_stamps, reset.time);
            }
        }
    }

    /// Returns whether the answers can lack a write that a quorum of the head has stored.
    ///
    /// An intact member must be consulted, and a sole survivor needs the removal of the others.
    /// Under a majority, every retained member must answer with the head, and without damage.
    fn is_rollback_untraceable(&self, knowledge: &OwnerKnowledge) -> bool {
        let (answered, absent): (Vec<_>, Vec<_>) =
            self.iterate_intact_members().partition(|&node| knowledge.has_answer(node));
        let rollback_count =
            self.iterate_rolled_back_members().filter(|&node| knowledge.has_answer(node)).count();
        let holds_head = |member: &Member| {
            let answer = (get_node_index(&member.node), self.record.get_head_id());
            knowledge.history_nodes.contains(&answer.0)
                && knowledge.answers.iter().any(|it| (it.0, it.1.generation) == answer)
        };
        let mut retained =
            self.iterate_members().filter(|it| !self.record.is_member_removed(&it.node));
        let have_enough_answered = match self.record.has_majority_head() {
            true => {
                answered.len() <= 1
                    && retained.all(holds_head)
                    && self.iterate_members().filter(|it| holds_head(it)).count() >= 2
            }
            false => answered.is_empty() && rollback_count >= retained.count().min(2),
        };
        rollback_count > 0 && absent.is_empty() && have_enough_answered
    }

    /// Returns whether an assigned resync target knows of a write after `position`, and has not answered.
    fn has_unconsulted_stream(&self, knowledge: &OwnerKnowledge, position: Position) -> bool {
        let nodes = self.record.membership.assignments.iter().map(|it| get_node_index(&it.node));
        let summaries = (nodes.filter(|&node| !knowledge.has_answer(node)))
            .filter_map(|node| Some(&self.find_intact_snapshot(node)?.replica.summary));
        summaries.filter(|it| !it.is_quarantined).filter_map(Stream::from_summary).any(|stream| {
            stream.acked_sequence > position.sequence && !self.may_have_abandoned_stream(stream)
        })
    }

    /// Without the metadata, only the head's members know of it. So it cannot be found if none of
    /// them is intact, or if the intact ones are absent and the members of `old_head` do not know
    /// of its successor. A rebuild must wait for `min_write_replicas` absent nodes even then.
    fn is_head_untraceable(&self, old_head: GenerationId, knowledge: &OwnerKnowledge) -> bool {
        let is_found_by_rebuild = self.is_rebuilt
            && self.iterate_intact_members().count()
                >= self.record.specification.min_write_replicas;
        let is_denied = (self.abandoned_generations.contains(&old_head) && !is_found_by_rebuild)
            || self.nodes.iter().any(|node| node.rolled_back_incarnation > 0);
        self.iterate_intact_members().all(|node| is_denied && !knowledge.has_answer(node))
    }

    /// Returns whether no member is intact or, under a majority, only one that lacks a write.
    pub(super) fn may_have_lost_all_copies(&self) -> bool {
        let lacks_write = |node| {
            self.record.has_majority_head()
                && self
                    .find_intact_snapshot(node)
                    .is_some_and(|it| self.explain_stale(&it.image, 0..it.image.len()).is_some())
        };
        self.record.membership.head.is_some()
            && self.iterate_intact_members().count() < 2
            && self.iterate_intact_members().all(lacks_write)
    }

    /// Returns whether the current record comes from a rebuild that found no intact member of the
    /// head of `previous`, whose acked position shows no write in that head.
    pub(super) fn is_rebuilt_without_trace(&self, previous: &VolumeRecord) -> bool {
        let recorded_acked_sequence = previous
            .get_head_acked_position()
            .map_or(Sequence::ZERO, |acked_position| acked_position.position.sequence);
        self.is_rebuilt_by_reset()
            && previous
                .membership
                .head
                .as_ref()
                .is_some_and(|head| recorded_acked_sequence <= head.start_sequence)
    }

    /// Returns whether the current record comes from a rebuild that found no intact member of the last head.
    pub(super) fn is_rebuilt_by_reset(&self) -> bool {
        let rebuilt = (self.record.get_head_id(), self.record.membership.epoch);
        self.record.membership.owner.is_none()
            && self.resets.last().is_some_and(|reset| (reset.head, reset.epoch) == rebuilt)
    }

    fn iterate_rolled_back_members(&self) -> impl Iterator<Item = NodeIndex> {
        self.iterate_members().filter_map(|member: &Member| {
            let node = get_node_index(&member.node);
            (member.incarnation.0 <= self.nodes[node].rolled_back_incarnation).then_some(node)
        })
    }
}
