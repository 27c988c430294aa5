//! The owner's part of a resync: admission, the choice of a source, the stream and the rejoin.

use std::{collections::VecDeque, time::Duration};

use super::{
    Coordinator, Event, SessionFailure,
    session::{OpenSession, Role, Session},
    takeover::Proof,
};
use crate::{
    classification::Verdict,
    id::Name,
    lineage::Member,
    message::{NodeError, OwnerReply, OwnerRequest, ResyncPlan, ResyncSource, SessionId},
    record::ResyncProgress,
    replica::{MAX_WINDOW_BYTES, MAX_WINDOW_WRITES, Write},
};

/// A working target reports its progress far more often than this.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

/// The writes sent to a resync target. Acknowledgements do not wait for them.
#[derive(Clone, Hash)]
pub struct Stream {
    pub source: Name,
    source_session: SessionId,
    pub progress: Option<ResyncProgress>,
    last_report: Duration,
    pub is_copied: bool,
    /// The sequence and data size of each write that the target has not confirmed.
    backlog: VecDeque<(u64, usize)>,
    backlog_bytes: usize,
}

impl Stream {
    pub fn add_write(&mut self, write: &Write) {
        self.backlog.push_back((write.sequence, write.get_data_bytes()));
        self.backlog_bytes += write.get_data_bytes();
    }

    pub fn confirm_writes(&mut self, durable_sequence: u64) {
        while let Some((_, bytes)) = self.backlog.pop_front_if(|entry| entry.0 <= durable_sequence)
        {
            self.backlog_bytes -= bytes;
        }
    }

    /// A full stream holds new writes back. Abandoning it instead would let a bulk writer that is
    /// faster than the target prevent the resync for ever.
    pub fn is_full(&self) -> bool {
        self.backlog.len() >= 2 * MAX_WINDOW_WRITES || self.backlog_bytes >= 4 * MAX_WINDOW_BYTES
    }
}

impl Coordinator {
    fn list_sources(&self) -> impl Iterator<Item = &Session> {
        self.sessions.iter().filter(|session| {
            let has_head = self.stored.record.head.is_some();
            // A full replica gets no writes, so it is a source only while it lacks none.
            session.get_follower().is_some_and(|open| {
                open.sent_sequence == self.window.get_issued_sequence()
                    && (!has_head || self.is_head_member(session))
            })
        })
    }

    pub(super) fn count_sources(&self) -> usize {
        self.list_sources().count()
    }

    /// Returns whether the replica can become current only through a resync.
    fn is_outdated(&self, open: &OpenSession) -> bool {
        match open.verdict {
            _ if matches!(open.role, Role::Following) => false,
            Verdict::Blank | Verdict::Behind { .. } => true,
            Verdict::HoldsHead => open.summary.sequence < self.window.get_acked_sequence(),
            _ => false,
        }
    }

    /// Such a replica cannot supply a block that is corrupt elsewhere: its resync needs that block.
    pub(super) fn is_waiting_for_resync(&self, session: &Session) -> bool {
        match session.get_open() {
            Some(open) => self.is_outdated(open),
            None => {
                matches!(session.failure, Some(SessionFailure::Node(NodeError::SourceCorrupt(_))))
            }
        }
    }

    pub(super) fn is_resync_possible(&self, session: &Session) -> bool {
        self.proof == Proof::Adopted
            && session.get_open().is_some_and(|open| !open.is_full && self.is_outdated(open))
            && !self.is_surplus(session)
            && self.count_sources() > 0
    }

    pub(super) fn drive_resyncs(&mut self) {
        for index in 0..self.sessions.len() {
            let session = &self.sessions[index];
            match session.get_role() {
                Some(Role::Idle) if self.is_resync_possible(session) => self.request_resync(index),
                Some(Role::Admitted) if self.is_resync_possible(session) => {
                    self.begin_resync(index)
                }
                Some(Role::Admitted) => self.restart_session(index),
                Some(Role::Resyncing(_)) if self.is_surplus(session) => self.restart_session(index),
                Some(Role::Resyncing(stream))
                    if !stream.is_copied && self.now > stream.last_report + PROGRESS_TIMEOUT =>
                {
                    self.fail_session(index, SessionFailure::Lagged(PROGRESS_TIMEOUT));
                }
                _ => {}
            }
        }
        self.send_urgency();
    }

    fn is_resync_urgent(&self) -> bool {
        self.count_writable_followers() < self.stored.record.min_write_replicas
    }

    fn send_urgency(&mut self) {
        let is_resyncing =
            |session: &Session| matches!(session.get_role(), Some(Role::Resyncing(_)));
        let is_urgent = self.is_resync_urgent() && self.sessions.iter().any(is_resyncing);
        for session in &mut self.sessions {
            if let Some(open) = session.get_open_mut()
                && std::mem::replace(&mut open.is_resync_urgent, is_urgent) != is_urgent
            {
                self.outbox.send_request(session, OwnerRequest::SetResyncUrgency { is_urgent });
            }
        }
    }

    fn get_common_sequence(&self, open: &OpenSession) -> Option<u64> {
        let common_sequence = match open.verdict {
            Verdict::Behind { common_sequence } => common_sequence,
            Verdict::HoldsHead => Some(open.summary.sequence),
            _ => None,
        };
        common_sequence.map(|sequence| sequence.min(self.window.get_issued_sequence()))
    }

    fn request_resync(&mut self, index: usize) {
        let current_replica_count = self.count_writable_followers();
        let is_urgent = self.is_resync_urgent();
        if !is_urgent && !self.poll_deadline(self.sessions[index].rejoin.not_before) {
            return;
        }
        let open = self.sessions[index].get_open().expect("the target's session is open");
        let missed_write_count = (self.get_common_sequence(open))
            .map_or(u64::MAX, |sequence| self.window.get_issued_sequence() - sequence);
        let session = &mut self.sessions[index];
        session.get_open_mut().expect("the target's session is open").role = Role::Queued;
        let request =
            OwnerRequest::RequestResync { current_replica_count, missed_write_count, is_urgent };
        self.outbox.send_request(session, request);
    }

    /// A queued request carries the redundancy at the time of asking, so it is renewed on a loss.
    fn requeue_resyncs(&mut self) {
        for index in 0..self.sessions.len() {
            if let Some(Role::Queued) = self.sessions[index].get_role() {
                self.restart_session(index);
            }
        }
    }

    fn begin_resync(&mut self, index: usize) {
        let session = &self.sessions[index];
        let open = session.get_open().expect("the target's session is open");
        // Spreads volumes over their sources, and tries the other source after a failure.
        let first_index = (self.outbox.volume.0 % self.count_sources() as u64) as usize;
        let (_, source) = (self.list_sources().enumerate())
            .min_by_key(|&(index, source)| {
                (session.unfinished_source.as_ref() == Some(&source.node), index != first_index)
            })
            .expect("there is a source");
        let has_restarted = |member: &Member| {
            open.summary.lineage.get_last().is_none_or(|last| !last.members.contains(member))
        };
        let second_source = (self.list_sources())
            .find(|other| other.id != source.id && other.get_writable_follower().is_some());
        let describe_source =
            |source: &Session| ResyncSource { node: source.node.clone(), session: source.id };
        let plan = ResyncPlan {
            source: describe_source(source),
            second_source: second_source.map(describe_source),
            stream_start: self.window.get_acked_sequence(),
            common_sequence: self.get_common_sequence(open),
            audit: has_restarted(&open.member)
                || source.get_open().is_some_and(|source| has_restarted(&source.member)),
            lost_blocks: self.writes.list_lost_blocks(),
        };
        let session = &mut self.sessions[index];
        session.unfinished_source = Some(plan.source.node.clone());
        let event =
            Event::ResyncStarted { node: session.node.clone(), source: plan.source.node.clone() };
        self.outbox.report_event(event);
        let open = session.get_open_mut().expect("the target's session is open");
        (open.sent_sequence, open.durable_sequence) = (plan.stream_start, plan.stream_start);
        open.role = Role::Resyncing(Stream {
            source: plan.source.node.clone(),
            source_session: plan.source.session,
            progress: None,
            last_report: self.now,
            is_copied: false,
            backlog: VecDeque::new(),
            backlog_bytes: 0,
        });
        self.outbox.send_request(session, OwnerRequest::BeginResync(Box::new(plan)));
        self.window.send_writes(session, &mut self.outbox);
    }

    pub(super) fn handle_resync_reply(
        &mut self,
        index: usize,
        reply: OwnerReply,
    ) -> Result<(), SessionFailure> {
        let open = self.sessions[index].get_open_mut().expect("replies belong to open sessions");
        match (&mut open.role, reply) {
            (Role::Queued, OwnerReply::ResyncAdmitted) => open.role = Role::Admitted,
            (Role::Resyncing(stream), OwnerReply::ResyncProgress(progress)) => {
                (stream.progress, stream.last_report) = (Some(progress), self.now);
            }
            (Role::Resyncing(stream), OwnerReply::ResyncCopied) => stream.is_copied = true,
            _ => return Err(SessionFailure::InvalidReply),
        }
        self.request_control();
        Ok(())
    }

    /// Gives a target whose copy is complete the position of its stream. No change is in progress,
    /// so the ancestry is that of the stream's last write.
    pub(super) fn finish_resync(&mut self, index: usize) {
        let session = &mut self.sessions[index];
        let Some(open) = session.get_open_mut() else { return };
        if let Role::Resyncing(_) = open.role {
            open.role = Role::Following;
            (session.failure, session.failure_count, session.unfinished_source) = (None, 0, None);
            session.rejoin.note_join(self.now);
            let lineage = self.ancestry.clone().expect("a proof requires the ancestry");
            let acked_sequence = self.window.get_acked_sequence();
            self.outbox
                .send_request(session, OwnerRequest::FinishResync { lineage, acked_sequence });
            self.outbox.report_event(Event::ResyncFinished { node: session.node.clone() });
        }
    }

    /// Ends the resyncs that still read from `source`, a follower whose session has ended.
    pub(super) fn fail_resyncs_from(&mut self, source: SessionId) {
        for index in 0..self.sessions.len() {
            if let Some(Role::Resyncing(stream)) = self.sessions[index].get_role()
                && stream.source_session == source
                && !stream.is_copied
            {
                self.fail_session(index, SessionFailure::SourceLost);
            }
        }
        self.requeue_resyncs();
    }
}
