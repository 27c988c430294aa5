//! Takeover: waiting for the fenced replicas, proving one current, and adopting its position.

use std::{sync::Arc, time::Duration};

use super::{
    interface::SessionFailure,
    session::{OpenSession, Role, Session},
    volume::OwnedVolume,
};
use crate::{
    id::Name,
    message::{OwnerRequest, SessionId},
    proof::{Answer, Evidence, find_proof, get_recorded_floor},
    replica::Write,
};

const LOAD_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, PartialEq, Hash)]
enum State {
    /// The record does not name this owner yet. `promotion` is the node to force-promote.
    Acquiring { promotion: Option<Name> },
    /// The forced generation of `node` is not committed. Replicas may answer until `deadline`.
    Promoting { node: Name, deadline: Duration },
    /// No member is proven. Until `deadline`, the owner waits for the members that may answer.
    Collecting { deadline: Duration },
    /// The retained writes of the highest proven member are being loaded.
    Loading { session: SessionId, deadline: Duration, was_adopted: bool },
    /// The window ends at a position that includes every acknowledged write.
    Adopted,
}

pub enum LoadOutcome {
    /// The writes that continue the window up to the member's position.
    Writes(Vec<Arc<Write>>),
    /// Every member consulted for the proof was rolled back. The next takeover sees this one.
    NewerReplicaFound,
}

#[derive(Clone, Hash)]
pub struct Takeover {
    state: State,
}

impl Takeover {
    pub fn new(promotion: Option<Name>) -> Self {
        Self { state: State::Acquiring { promotion } }
    }

    pub fn is_adopted(&self) -> bool {
        self.state == State::Adopted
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
            State::Collecting { .. } => self.is_collecting_answers(volume),
            State::Loading { was_adopted, .. } => !was_adopted,
            State::Adopted => false,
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
            State::Collecting { deadline } => (deadline, volume.record.get_stored().head.is_none()),
            _ => return false,
        };
        let now = volume.context.get_time();
        now < deadline
            && volume.sessions.iter().any(|session| {
                (is_any_eligible || volume.is_head_member(session))
                    && session.is_answer_expected(now)
            })
    }

    /// Adopts the highest proven position. A member that answers late can still raise it, until
    /// this owner has committed a generation: otherwise that member would lose its eligibility.
    pub fn prove_replicas(&mut self, volume: &mut OwnedVolume) {
        let now = volume.context.get_time();
        if let State::Loading { session, deadline, was_adopted } = self.state {
            let index = volume.find_session(session);
            if let Some(index) = index.filter(|&index| volume.sessions[index].get_open().is_some())
            {
                if !volume.context.poll_deadline(deadline) {
                    return;
                }
                volume.fail_session(index, SessionFailure::Lagged(LOAD_TIMEOUT));
            }
            self.state =
                if was_adopted { State::Adopted } else { State::Collecting { deadline: now } };
        }
        if self.is_collecting_answers(volume) {
            return;
        }
        let record = volume.record.get_stored();
        if record.head.is_none() {
            self.state = State::Adopted;
            return;
        }
        let Some((index, best)) = self.find_highest_proven(volume) else { return };
        let (sequence, was_adopted) = (best.summary.sequence, self.is_adopted());
        if !was_adopted {
            let acked_sequence = best.summary.acked_sequence.max(get_recorded_floor(record));
            volume.window.start_at(acked_sequence);
        }
        if sequence <= volume.window.get_issued_sequence() {
            self.state = State::Adopted;
        } else {
            let (session, deadline) = (&volume.sessions[index], now + LOAD_TIMEOUT);
            volume.context.send_request(session, OwnerRequest::LoadRetainedWrites);
            self.state = State::Loading { session: session.id, deadline, was_adopted };
            volume.context.schedule_control(deadline);
        }
    }

    /// Returns the idle session with the highest proven position, and its index.
    fn find_highest_proven<'a>(&self, volume: &'a OwnedVolume) -> Option<(usize, &'a OpenSession)> {
        let open_sessions = volume.sessions.iter().filter_map(Session::get_open);
        let answers: Vec<Answer> = open_sessions.map(OpenSession::get_answer).collect();
        let evidence = Evidence {
            record: volume.record.get_stored(),
            answers: &answers,
            is_floor_known_to_owner: volume.owns_head() || self.is_adopted(),
        };
        (volume.sessions.iter().enumerate())
            .filter_map(|(index, session)| Some((index, session.get_open()?)))
            .filter(|(_, open)| matches!(open.role, Role::Idle))
            .filter(|(_, open)| find_proof(&evidence, open.get_answer()).is_some())
            .max_by_key(|(_, open)| (open.summary.sequence, open.summary.acked_sequence))
    }

    /// Validates the retained writes of the session at `index`, and adopts its position.
    pub fn handle_retained_writes(
        &mut self,
        volume: &OwnedVolume,
        index: usize,
        mut writes: Vec<Arc<Write>>,
    ) -> Result<LoadOutcome, SessionFailure> {
        let session = &volume.sessions[index];
        let (&State::Loading { session: id, was_adopted, .. }, Some(open)) =
            (&self.state, session.get_open())
        else {
            return Err(SessionFailure::InvalidReply);
        };
        let issued_sequence = volume.window.get_issued_sequence();
        if was_adopted && open.summary.acked_sequence > issued_sequence {
            return Ok(LoadOutcome::NewerReplicaFound);
        }
        writes.retain(|write| write.sequence > issued_sequence);
        let is_valid = id == session.id
            && writes.iter().all(|write| write.is_well_formed(&volume.record.get_stored().volume))
            && (writes.iter().map(|write| write.sequence))
                .eq(issued_sequence + 1..=open.summary.sequence);
        if !is_valid {
            return Err(SessionFailure::InvalidReply);
        }
        self.state = State::Adopted;
        Ok(LoadOutcome::Writes(writes))
    }
}
