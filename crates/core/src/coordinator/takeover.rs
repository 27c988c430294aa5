//! Takeover: waiting for the fenced replicas, proving one current, and adopting its position.

mod final_position;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use self::final_position::FinalPosition;
use super::{
    confirmation::RecordConfirmation,
    interface::{CloseReason, SessionFailure},
    replica::RemoteReplica,
    session::ReplicaSession,
    volume::OwnedVolume,
};
use crate::{
    classification::Verdict,
    continuity::NodeSurvey,
    counter::Sequence,
    forks::remove_unproven_forks,
    id::Name,
    lineage::{Lineage, Position},
    message::{OwnerRequest, SessionId},
    proof::{
        Current, Evidence, ReplicaEvidence, ReportedEvidence, Source, StoredPositions, Unconfirmed,
        compute_acked_position, find_current_replica,
    },
    record::VolumeRecord,
    replica::Write,
    saved_acked_position::{AckedPositionVerdict, SavedAckedPosition, classify_acked_position},
};

const MIN_LOAD_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LOAD_TIMEOUT: Duration = Duration::from_secs(128);
const LOAD_TIMEOUT_MULTIPLE: u32 = 4;

#[derive(Clone, PartialEq, Hash)]
enum State {
    /// The record does not name this owner yet. `promotion` is the node to force-promote.
    Acquiring { promotion: Option<Name> },
    /// The forced generation of `node` is not committed. Replicas may answer until `deadline`.
    Promoting { node: Name, deadline: Duration },
    /// No member is proven. Until `deadline`, the owner waits for the members that may answer.
    Collecting { deadline: Duration },
    /// The retained writes up to `sequence` are being loaded.
    Loading { session: SessionId, sequence: Sequence, deadline: Duration, was_adopted: bool },
    /// No client has read a block of the writes up to `sequence`. The record must permit them before
    /// a member stores them.
    Raising { sequence: Sequence },
    /// The window ends at a position that includes every acknowledged write.
    Adopted,
}

#[derive(Clone, Hash)]
pub struct Takeover {
    state: State,
    /// The highest acknowledged position seen so far. It outlives the session that reported it.
    acked_position: Position,
    /// Those of the record, and what the replicas have shown before the adoption.
    stored_positions: StoredPositions,
    /// `stored_positions` has risen since the last attempt at a proof.
    has_later_write: bool,
    /// See `get_answered_nodes`.
    answered_nodes: Option<BTreeSet<Name>>,
    final_position: FinalPosition,
    /// What an earlier owner on this host had acknowledged, until it is found obsolete.
    saved_acked_position: Option<SavedAckedPosition>,
    /// For `saved_acked_position` and those of the record, once a replica has supplied the head's
    /// ancestry.
    acked_position_verdicts: Vec<(SavedAckedPosition, AckedPositionVerdict)>,
    confirmation: RecordConfirmation,
    /// It grows with each expiry, since the reply may share a slow link with those of other volumes,
    /// and with the abandoned ones.
    load_timeout: Duration,
    first_load_time: Option<Duration>,
}

impl Takeover {
    pub fn new(promotion: Option<Name>) -> Self {
        Self {
            state: State::Acquiring { promotion },
            acked_position: Position::default(),
            stored_positions: StoredPositions::default(),
            has_later_write: false,
            answered_nodes: None,
            final_position: FinalPosition::default(),
            saved_acked_position: None,
            acked_position_verdicts: Vec::new(),
            confirmation: RecordConfirmation::default(),
            load_timeout: MIN_LOAD_TIMEOUT,
            first_load_time: None,
        }
    }

    pub fn set_saved_acked_position(&mut self, position: Option<SavedAckedPosition>) {
        self.saved_acked_position = position;
    }

    pub fn get_saved_acked_position(&self) -> Option<SavedAckedPosition> {
        self.saved_acked_position
    }

    /// Returns a saved acked position that the head's history lacks. Only an operator gives it up.
    pub fn find_lost_acked_position(&self) -> Option<SavedAckedPosition> {
        self.acked_position_verdicts
            .iter()
            .find(|it| it.1 == AckedPositionVerdict::Lost)
            .map(|it| it.0)
    }

    pub fn record_acked_position_verdicts(&self, record: &mut VolumeRecord) {
        for &(acked_position, verdict) in &self.acked_position_verdicts {
            match verdict {
                AckedPositionVerdict::Required => {}
                AckedPositionVerdict::Lost => _ = record.add_saved_acked_position(acked_position),
                AckedPositionVerdict::Obsolete => {
                    record.membership.saved_acked_positions.retain(|&it| it != acked_position)
                }
            }
        }
    }

    pub fn handle_fence_checked(&mut self, volume: &mut OwnedVolume, session: SessionId, id: u64) {
        self.confirmation.handle_fence_checked(session, id, &mut volume.context);
    }

    /// Returns whether the record is known not to come from a restored copy of the metadata store.
    pub fn is_record_confirmed(&self, volume: &OwnedVolume) -> bool {
        volume.record.is_confirmed()
    }

    pub fn is_blocked_by_etcd_restart(&self, volume: &OwnedVolume) -> bool {
        self.confirmation.is_service_blocked(volume)
    }

    pub fn is_acquiring_for_promotion(&self) -> bool {
        matches!(self.state, State::Acquiring { promotion: Some(_) })
    }

    fn can_trust_record(&self, volume: &OwnedVolume) -> bool {
        volume.record.is_confirmed() && !volume.has_unverified_member()
    }

    fn is_confirmation_pending(&self, volume: &OwnedVolume) -> bool {
        !self.can_trust_record(volume) && !self.confirmation.is_refused()
    }

    /// Returns the nodes that have answered for the proof, if it is inexact and an operator has
    /// proceeded without another node. That one may have a later acknowledged write.
    pub fn get_answered_nodes(&self) -> Option<&BTreeSet<Name>> {
        self.answered_nodes.as_ref()
    }

    /// Keeps later writes from changing what clients read. No write follows a clean release, so that
    /// needs nothing. Requires an adopted position.
    pub fn finalize_position(&mut self, volume: &mut OwnedVolume) {
        self.final_position.is_final |= may_have_later_writes(volume);
        self.final_position.prepare_entries(volume);
    }

    /// A proposal replaces the members' entries, perhaps before this owner has seen their confirmations.
    pub fn forget_final_entries(&mut self) {
        self.final_position.forget_entries();
    }

    /// Returns the value that `VolumeRecord::get_max_takeover_sequence` should have.
    fn compute_max_sequence(&self, volume: &OwnedVolume) -> Option<Sequence> {
        let stored_sequence = volume.record.get_stored().get_max_takeover_sequence();
        let issued_sequence = volume.window.get_issued_sequence();
        match self.state {
            _ if volume.owns_head() => stored_sequence,
            State::Raising { sequence } => Some(sequence),
            State::Adopted
                if self.final_position.is_final && self.final_position.is_prepared(volume) =>
            {
                Some(issued_sequence)
            }
            State::Adopted => stored_sequence.filter(|&sequence| sequence >= issued_sequence),
            _ => stored_sequence,
        }
    }

    /// Adds the bounds of later takeovers to `record`. `ancestry` ends with its head.
    pub fn record_position(
        &self,
        volume: &OwnedVolume,
        ancestry: Option<&Lineage>,
        record: &mut VolumeRecord,
    ) {
        record.set_max_takeover_sequence(self.compute_max_sequence(volume));
        self.final_position.record_inherited_writes(volume, record);
        if let Some(nodes) = &self.answered_nodes
            && self.final_position.is_final
            && record.get_max_takeover_sequence().is_some()
            && !volume.owns_head()
        {
            remove_unproven_forks(&mut record.membership, ancestry, nodes);
        }
    }

    /// Returns whether neither a later owner nor a rebuild will change what a client reads now.
    pub fn is_position_recorded(&self, volume: &OwnedVolume) -> bool {
        let stored_sequence = volume.record.get_stored().get_max_takeover_sequence();
        !may_have_later_writes(volume)
            || (self.final_position.is_final
                && stored_sequence == Some(volume.window.get_issued_sequence())
                && self.final_position.is_prepared(volume))
    }

    /// Returns whether a release waits for the retained writes. An abandoned reply still uses the link,
    /// and the next owner would request it again. Another gateway has its own link.
    fn is_release_delayed(&self, volume: &OwnedVolume) -> bool {
        let end_time = self.first_load_time.map(|time| time + MAX_LOAD_TIMEOUT);
        matches!(self.state, State::Loading { was_adopted: false, .. })
            && Some(volume.context.get_time()) < end_time
            && volume.record.get_stored().membership.handover_request.is_none()
    }

    pub fn is_adopted(&self) -> bool {
        self.state == State::Adopted
    }

    /// Returns the highest sequence of the head that the record or a replica showed to be acknowledged.
    pub fn get_recorded_acked_sequence(&self, record: &VolumeRecord) -> Sequence {
        let is_of_head = self.acked_position.generation == record.get_head_id();
        let known_sequence = if is_of_head { self.acked_position.sequence } else { Sequence::ZERO };
        compute_acked_position(record, &[]).max(known_sequence)
    }

    pub fn get_stored_positions(&self) -> &StoredPositions {
        &self.stored_positions
    }

    /// Returns the node to force-promote, until its generation is committed.
    pub fn get_promoted_node(&self) -> Option<&Name> {
        match &self.state {
            State::Promoting { node, .. } => Some(node),
            _ => None,
        }
    }

    /// Returns whether the takeover has neither adopted a position nor found the proof lacking.
    pub fn is_undecided(&self, volume: &OwnedVolume) -> bool {
        match self.state {
            State::Acquiring { .. } | State::Promoting { .. } => true,
            State::Collecting { .. } => {
                self.is_collecting_answers(volume) || self.is_confirmation_pending(volume)
            }
            State::Loading { was_adopted, .. } => !was_adopted,
            State::Raising { .. } | State::Adopted => false,
        }
    }

    /// Starts to wait for the replicas, now that the record names this owner.
    pub fn note_acquisition(&mut self, volume: &OwnedVolume) {
        let State::Acquiring { promotion } = &mut self.state else {
            panic!("the record was acquired twice");
        };
        let deadline = volume.context.get_time() + volume.context.config.takeover_timeout;
        self.state = match promotion.take() {
            Some(node) => State::Promoting { node, deadline },
            None => State::Collecting { deadline },
        };
    }

    pub fn note_forced_commit(&mut self) {
        let State::Promoting { deadline, .. } = self.state else {
            panic!("a forced generation was committed without a promotion");
        };
        self.state = State::Collecting { deadline };
    }

    /// Returns whether the takeover still waits for a replica that may be eligible.
    pub fn is_collecting_answers(&self, volume: &OwnedVolume) -> bool {
        let (deadline, is_any_eligible) = match self.state {
            State::Promoting { deadline, .. } => (deadline, true),
            State::Collecting { deadline } => {
                (deadline, volume.record.get_stored().membership.head.is_none())
            }
            _ => return false,
        };
        let now = volume.context.get_time();
        now < deadline
            && volume.sessions.iter().any(|session| {
                (is_any_eligible || volume.is_head_member(session))
                    && session.is_answer_expected(now)
            })
    }

    /// Adopts the highest position once a member is proven. A member that answers late can still
    /// raise it, unless that changes what a client has read, or this owner has committed a generation. It
    /// then needs no resync.
    pub fn prove_replicas(&mut self, volume: &mut OwnedVolume) -> Result<(), CloseReason> {
        let result = self.advance_proof(volume);
        volume.record.set_release_delayed(self.is_release_delayed(volume));
        result
    }

    fn advance_proof(&mut self, volume: &mut OwnedVolume) -> Result<(), CloseReason> {
        volume.request_verification();
        self.raise_acked_position(volume)?;
        self.raise_stored_positions(volume);
        self.confirmation.confirm_record(volume, self.state == State::Adopted);
        if let State::Raising { sequence } = self.state {
            if volume.record.get_stored().get_max_takeover_sequence() != Some(sequence) {
                return Ok(());
            }
            (self.state, self.final_position.is_final) = (State::Adopted, false);
        }
        if self.poll_loading(volume) || self.is_collecting_answers(volume) {
            return Ok(());
        }
        self.has_later_write = false;
        let replicas = list_replica_evidence(volume);
        let evidence = self.build_evidence(volume, &replicas, self.can_trust_record(volume));
        let (mut max_sequence, mut answered_nodes) = (evidence.get_max_sequence(), None);
        let source = if self.is_adopted() {
            if self.final_position.is_final {
                max_sequence = self.final_position.max_sequence;
            }
            // A late member needs no confirmation, since its resync needs none. That resync clears its
            // retained writes, and its position would then stop every later proof.
            evidence.select_source(max_sequence).filter(|_| !evidence.has_lost_acked_position)
        } else {
            match find_current_replica(&evidence) {
                Ok(Current::Member { proof, source }) => {
                    answered_nodes = (!proof.is_exact() && evidence.has_skipped_node())
                        .then(|| evidence.list_answered_nodes());
                    Some(source)
                }
                Ok(Current::Empty) => {
                    self.state = State::Adopted;
                    None
                }
                Err(_) => None,
            }
        };
        if let Some(Source { node, sequence }) = source {
            let index = volume.sessions.iter().position(|session| session.node == *node);
            if !self.is_adopted() {
                (self.answered_nodes, self.final_position.max_sequence) =
                    (answered_nodes, max_sequence);
            }
            self.adopt_position(volume, index.expect("a source has a session"), sequence);
        }
        Ok(())
    }

    /// Fails if this owner has adopted a position that lacks a saved acked position. A gateway can
    /// add one to the record at any time. `ancestry` ends with the head.
    pub fn check_saved_acked_positions(
        &mut self,
        volume: &OwnedVolume,
        ancestry: &Lineage,
    ) -> Result<(), CloseReason> {
        let record = volume.record.get_stored();
        self.acked_position_verdicts =
            (record.membership.saved_acked_positions.iter().chain(&self.saved_acked_position))
                .map(|&acked_position| {
                    (acked_position, classify_acked_position(record, ancestry, acked_position))
                })
                .collect();
        for (acked_position, verdict) in self.acked_position_verdicts.clone() {
            let is_missing = match verdict {
                AckedPositionVerdict::Required => {
                    !self.require_sequence(volume, acked_position.sequence)
                }
                AckedPositionVerdict::Lost => self.has_position(),
                AckedPositionVerdict::Obsolete => {
                    self.saved_acked_position.take_if(|it| *it == acked_position);
                    false
                }
            };
            if is_missing {
                return Err(CloseReason::SavedAckedPositionMissing {
                    sequence: acked_position.sequence,
                });
            }
        }
        Ok(())
    }

    fn has_position(&self) -> bool {
        matches!(
            self.state,
            State::Adopted | State::Raising { .. } | State::Loading { was_adopted: true, .. }
        )
    }

    /// Raises the acked position to `sequence`. Returns `false` if that voids the adopted position.
    fn require_sequence(&mut self, volume: &OwnedVolume, sequence: Sequence) -> bool {
        let record = volume.record.get_stored();
        if sequence <= self.get_recorded_acked_sequence(record) {
            return true;
        }
        self.acked_position = Position { generation: record.get_head_id(), sequence };
        !(self.has_position() && sequence > volume.window.get_issued_sequence())
    }

    /// Fails if a replica shows that every member consulted for the adopted proof was rolled back.
    fn raise_acked_position(&mut self, volume: &OwnedVolume) -> Result<(), CloseReason> {
        let record = volume.record.get_stored();
        for open in volume.sessions.iter().filter_map(ReplicaSession::get_open) {
            if !self.require_sequence(volume, compute_acked_position(record, &[open.get_answer()]))
            {
                return Err(CloseReason::NewerReplicaFound { node: open.member.node.clone() });
            }
        }
        Ok(())
    }

    fn raise_stored_positions(&mut self, volume: &OwnedVolume) {
        if self.has_position() {
            return;
        }
        let record = volume.record.get_stored();
        let (generation, acked_sequence) =
            (record.get_head_id(), self.get_recorded_acked_sequence(record));
        // No owner adopts a diverged replica's writes, so only its `acked_sequence` counts.
        let shown = (volume.sessions.iter().filter_map(ReplicaSession::get_open))
            .filter(|open| matches!(open.verdict, Verdict::HoldsHead | Verdict::Behind { .. }))
            .filter_map(|open| Some((&open.member.node, open.find_last_retained_write(record)?)))
            .filter(|&(_, sequence)| sequence > acked_sequence);
        for (node, sequence) in
            shown.chain(record.membership.stored_positions.iterate_sequences(generation))
        {
            let position = Position { generation, sequence };
            self.has_later_write |= self.stored_positions.raise_position(node, position);
        }
    }

    /// Returns whether retained writes are still being loaded, and abandons a load that has failed.
    fn poll_loading(&mut self, volume: &mut OwnedVolume) -> bool {
        let State::Loading { session, deadline, was_adopted, .. } = self.state else {
            return false;
        };
        let index = volume.find_session(session);
        if let Some(index) = index.filter(|&index| volume.sessions[index].get_open().is_some()) {
            if !volume.context.poll_deadline(deadline) {
                return true;
            }
            volume.fail_session(index, SessionFailure::Lagged(self.load_timeout));
            self.load_timeout = MAX_LOAD_TIMEOUT.min(self.load_timeout * LOAD_TIMEOUT_MULTIPLE);
        }
        self.abandon_load(was_adopted, volume.context.get_time());
        false
    }

    fn abandon_load(&mut self, was_adopted: bool, now: Duration) {
        self.state = if was_adopted { State::Adopted } else { State::Collecting { deadline: now } };
    }

    fn adopt_position(&mut self, volume: &mut OwnedVolume, index: usize, sequence: Sequence) {
        let was_adopted = self.is_adopted();
        if !was_adopted {
            volume.window.start_at(self.get_recorded_acked_sequence(volume.record.get_stored()));
        }
        if sequence <= volume.window.get_issued_sequence() {
            self.state = State::Adopted;
            return;
        }
        let session = &volume.sessions[index];
        let deadline = volume.context.get_time() + self.load_timeout;
        self.first_load_time.get_or_insert(volume.context.get_time());
        volume.context.send_request(session, OwnerRequest::LoadRetainedWrites);
        self.state = State::Loading { session: session.id, sequence, deadline, was_adopted };
        volume.context.schedule_control(deadline);
    }

    /// `replicas` is the result of `list_replica_evidence`.
    pub fn build_evidence<'a>(
        &'a self,
        volume: &'a OwnedVolume,
        replicas: &'a [ReplicaEvidence],
        is_confirmed: bool,
    ) -> Evidence<'a> {
        let record = volume.record.get_stored();
        let unconfirmed = Unconfirmed { lacks_answers: true, ..Unconfirmed::default() };
        Evidence {
            record,
            confirmation: if is_confirmed { Ok(()) } else { Err(unconfirmed) },
            replicas,
            waived_nodes: record.list_waived_nodes(volume.record.get_continuity()),
            awaited_gateway: record.find_awaited_gateway(),
            is_acked_position_known_to_owner: volume.owns_head() || self.is_adopted(),
            recorded_acked_sequence: self.get_recorded_acked_sequence(record),
            stored_positions: &self.stored_positions,
            has_lost_acked_position: self.find_lost_acked_position().is_some(),
        }
    }

    pub fn report_evidence(&self, volume: &OwnedVolume) -> ReportedEvidence {
        let record = volume.record.get_stored();
        let (mut replicas, mut survey) = (list_replica_evidence(volume), NodeSurvey::new(record));
        let open_sessions = volume.sessions.iter().filter_map(ReplicaSession::get_open);
        // The summary of a replica that follows this owner is from before its generation.
        for (replica, open) in replicas.iter_mut().zip(open_sessions).filter(|it| it.1.is_idle()) {
            survey.add_answer(&open.member.node, &open.summary);
            replica.history = Some(survey.get_history(&open.member.node));
        }
        let recorded_acked_sequence = self.get_recorded_acked_sequence(record);
        ReportedEvidence {
            replicas,
            recorded_acked_sequence,
            has_lost_acked_position: self.find_lost_acked_position().is_some(),
        }
    }

    /// Returns the writes that continue the window up to the position of the session at `index`,
    /// which is then adopted. If that replica is not intact and lacks some, the result is empty.
    pub fn handle_retained_writes(
        &mut self,
        volume: &mut OwnedVolume,
        index: usize,
        mut writes: Vec<Arc<Write>>,
    ) -> Result<Vec<Arc<Write>>, SessionFailure> {
        let session = &mut volume.sessions[index];
        let (sequence, was_adopted) = match self.state {
            State::Loading { session: id, sequence, was_adopted, .. } if id == session.id => {
                (sequence, was_adopted)
            }
            _ => return Err(SessionFailure::InvalidReply),
        };
        let open = session.get_open_mut().expect("replies belong to open sessions");
        let issued_sequence = volume.window.get_issued_sequence();
        let missing_sequences = issued_sequence.get_next()..=sequence;
        writes.retain(|write| missing_sequences.contains(&write.sequence));
        if !writes.iter().all(|write| write.is_well_formed(&volume.record.get_stored().volume)) {
            return Err(SessionFailure::InvalidReply);
        }
        let expected_sequences = issued_sequence.iterate_until(sequence);
        // A replica that has answered during the load may have voided the proof, by a later write or
        // a higher acked position.
        let is_proof_void = self.has_later_write
            || sequence < self.get_recorded_acked_sequence(volume.record.get_stored());
        if !was_adopted && is_proof_void {
            self.abandon_load(was_adopted, volume.context.get_time());
            Ok(Vec::new())
        } else if writes.iter().map(|write| write.sequence).eq(expected_sequences) {
            self.state = State::Adopted;
            if self.final_position.is_final {
                let is_read = |write: &Arc<Write>| {
                    volume.read_blocks.count_in_range(write.extent.to_range()) > 0
                };
                if writes.drain(..).any(|write| is_read(&write)) {
                    self.final_position.max_sequence = Some(issued_sequence);
                } else {
                    self.state = State::Raising { sequence };
                }
            }
            Ok(writes)
        } else if open.summary.is_intact() {
            Err(SessionFailure::InvalidReply)
        } else {
            open.lacks_retained_writes = true;
            self.abandon_load(was_adopted, volume.context.get_time());
            Ok(Vec::new())
        }
    }
}

/// Returns whether a replica may have an earlier owner's write that follows the adopted position.
fn may_have_later_writes(volume: &OwnedVolume) -> bool {
    let record = volume.record.get_stored();
    record.membership.head.is_some() && !record.is_clean_release()
}

/// Returns one entry for each open session.
pub fn list_replica_evidence(volume: &OwnedVolume) -> Vec<ReplicaEvidence> {
    let record = volume.record.get_stored();
    let describe = |open: &RemoteReplica| {
        let last_head_write = open.find_last_head_write(record).filter(|_| open.is_idle());
        ReplicaEvidence::from_answer(record, open.get_answer(), last_head_write)
    };
    volume.sessions.iter().filter_map(ReplicaSession::get_open).map(describe).collect()
}
