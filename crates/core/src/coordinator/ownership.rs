//! Ownership of the volume record: acquiring, updating and releasing it.
//!
//! Every write is a compare-and-swap on a revision at which this owner held the record. So a swap
//! with an unknown outcome is settled by any later revision: it is either included or dead.

use std::time::Duration;

use super::{Action, CloseReason, Coordinator, session::Role, takeover::Proof};
use crate::{
    classification::Verdict,
    id::Name,
    lineage::Position,
    message::OwnerRequest,
    record::{Availability, Branch, Floor, OwnerReport, StoredRecord, SwapOutcome, VolumeRecord},
};

const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Applies while the metadata store holds an older record than this owner has seen.
const OUTDATED_RETRY_DELAY: Duration = Duration::from_secs(1);
/// An answer this recent shows that the metadata store is working.
const PROBE_VALIDITY: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, PartialEq, Hash)]
pub enum Phase {
    Acquiring,
    Owning,
    /// Still serving, until the requests are answered or `deadline` passes.
    Draining {
        deadline: Duration,
    },
    /// Writing the final record.
    Releasing {
        floor: Floor,
        report: OwnerReport,
        reason: CloseReason,
    },
    Closed,
}

#[derive(Clone, Default, Hash)]
pub struct RecordAccess {
    /// The record that the outstanding swap writes.
    swap: Option<VolumeRecord>,
    /// The record's version and the read round, when the outstanding read began.
    read: Option<(u64, u64)>,
    /// The previous operation got no usable answer. The next one waits until this time.
    retry_time: Option<Duration>,
    last_answer: Option<Duration>,
    next_floor_time: Duration,
    progress_time: Option<Duration>,
    is_read_needed: bool,
    is_write_needed: bool,
    is_release_requested: bool,
}

impl RecordAccess {
    pub fn is_idle(&self) -> bool {
        self.swap.is_none() && !self.is_write_needed
    }

    pub fn is_failing(&self) -> bool {
        self.retry_time.is_some()
    }
}

impl Coordinator {
    /// Answers the outstanding requests, seals the record and gives up ownership.
    pub fn release(&mut self, now: Duration) {
        self.note_input(now);
        self.record_access.is_release_requested = true;
        self.request_control();
    }

    pub fn handle_swap_outcome(&mut self, outcome: SwapOutcome, now: Duration) {
        self.note_input(now);
        let record = self.record_access.swap.take().expect("a swap is outstanding");
        match outcome {
            SwapOutcome::Written { revision } => {
                self.handle_answer(Some(StoredRecord { revision, record }), 0)
            }
            SwapOutcome::Conflict(stored) => {
                self.handle_answer(stored.map(|stored| *stored), record.version)
            }
            SwapOutcome::Unknown => self.note_record_failure(RETRY_DELAY),
        }
        self.request_control();
    }

    /// `Err` means that the metadata store did not answer.
    pub fn handle_record_read(&mut self, result: Result<Option<StoredRecord>, ()>, now: Duration) {
        self.note_input(now);
        let (version, round) = self.record_access.read.take().expect("a read is outstanding");
        match result {
            Ok(stored) => self.handle_answer(stored, version),
            Err(()) => self.note_record_failure(RETRY_DELAY),
        }
        if self.record_access.is_failing() {
            self.record_access.is_read_needed = true;
        } else {
            self.reads.confirm_by_record(round);
        }
        self.request_control();
    }

    /// Handles a watch event, which may be late or repeated.
    pub fn handle_record_change(&mut self, stored: Option<StoredRecord>, now: Duration) {
        self.note_input(now);
        match stored.filter(|stored| stored.record.volume.id == self.outbox.volume) {
            Some(stored) if stored.record.version <= self.stored.record.version => return,
            Some(stored) => _ = self.adopt_record(stored),
            None => self.record_access.is_read_needed = true,
        }
        self.request_control();
    }

    /// Handles a linearizable answer, which cannot be older than `min_version`.
    fn handle_answer(&mut self, stored: Option<StoredRecord>, min_version: u64) {
        let Some(stored) = stored.filter(|stored| stored.record.volume.id == self.outbox.volume)
        else {
            return self.close(CloseReason::Deleted);
        };
        let (ours, theirs) = (&self.stored.record, &stored.record);
        let is_usable = if theirs.version > ours.version || theirs.epoch > ours.epoch {
            self.adopt_record(stored)
        } else {
            theirs.version >= min_version && (theirs.version < ours.version || theirs == ours)
        };
        if is_usable {
            (self.record_access.retry_time, self.record_access.last_answer) =
                (None, Some(self.now));
        } else if matches!(self.phase, Phase::Owning | Phase::Draining { .. }) {
            // The members still fence this owner, so the present generation can keep serving.
            self.note_record_failure(OUTDATED_RETRY_DELAY);
        } else {
            self.close(CloseReason::MetadataOutdated);
        }
    }

    fn note_record_failure(&mut self, delay: Duration) {
        self.record_access.retry_time = Some(self.now + delay);
    }

    /// Adopts a later version of the record. Returns false if it derives from a rolled-back one.
    fn adopt_record(&mut self, stored: StoredRecord) -> bool {
        let (ours, theirs) = (&self.stored.record, &stored.record);
        let is_owner = theirs.owner.as_ref() == Some(&self.owner);
        match &self.phase {
            Phase::Closed => {}
            Phase::Acquiring if is_owner => {
                self.stored = stored;
                self.phase = Phase::Owning;
                let deadline = self.now + self.config.takeover_timeout;
                self.proof = Proof::Collecting { deadline };
                self.schedule_floor();
            }
            Phase::Acquiring
                if theirs.epoch == ours.epoch
                    && theirs.reserved_gateway == ours.reserved_gateway
                    && !matches!(
                        theirs.report.availability,
                        Availability::MetadataOutdated { .. }
                    ) =>
            {
                self.stored = stored;
            }
            Phase::Acquiring => self.close(CloseReason::Contended),
            _ if theirs.epoch < ours.epoch => return false,
            Phase::Releasing { reason, .. } if !is_owner => {
                // A later epoch means that a successor, not old metadata, explains a refusal.
                let is_fenced = theirs.epoch > ours.epoch && *reason != CloseReason::Released;
                let reason = if is_fenced { CloseReason::Fenced } else { reason.clone() };
                self.stored = stored;
                self.close(reason);
            }
            _ if !is_owner || theirs.epoch > ours.epoch => self.close(CloseReason::Fenced),
            _ if theirs.head == ours.head => {
                self.stored = stored;
                if let Some(change) = &mut self.change {
                    change.is_commit_sent = false;
                }
            }
            _ if self.change.as_ref().map(|change| &change.entry) == theirs.head.as_ref() => {
                self.stored = stored;
                self.activate_change();
            }
            _ => return false,
        }
        true
    }

    pub(super) fn is_acquired(&self) -> bool {
        self.phase != Phase::Acquiring
    }

    pub(super) fn is_serving(&self) -> bool {
        matches!(self.phase, Phase::Owning | Phase::Draining { .. })
    }

    pub(super) fn close(&mut self, reason: CloseReason) {
        if std::mem::replace(&mut self.phase, Phase::Closed) != Phase::Closed {
            for session in &self.sessions {
                self.outbox.send_request(session, OwnerRequest::Close);
            }
            self.outbox.actions.push_back(Action::Close(reason));
            self.control_deadline = Duration::MAX;
        }
    }

    /// Stops serving because `node` has seen more than the record shows. The final swap succeeds
    /// only if no successor explains that, and then blocks takeovers until the record is rebuilt.
    pub(super) fn halt_as_outdated(&mut self, node: Name) {
        let availability = Availability::MetadataOutdated { node };
        self.phase = Phase::Releasing {
            floor: self.stored.record.floor,
            report: OwnerReport { availability, replicas: Vec::new() },
            reason: CloseReason::MetadataOutdated,
        };
        self.request_control();
    }

    pub(super) fn is_drained(&self) -> bool {
        self.requests.is_empty()
            && self.change.is_none()
            && (self.window.is_empty() || !self.can_acknowledge())
    }

    pub(super) fn finish_draining(&mut self) {
        if self.phase == Phase::Owning && self.record_access.is_release_requested {
            self.phase = Phase::Draining { deadline: self.now + DRAIN_TIMEOUT };
        }
        let Phase::Draining { deadline } = self.phase else { return };
        let is_outcome_unknown = self.change.as_ref().is_some_and(|change| change.is_commit_sent);
        if (self.poll_deadline(deadline) || self.is_drained()) && !is_outcome_unknown {
            self.change = None;
            self.start_release(CloseReason::Released);
        }
    }

    pub(super) fn start_release(&mut self, reason: CloseReason) {
        self.send_advance();
        let floor = self.compute_floor(self.window.is_empty());
        self.phase = Phase::Releasing { floor, report: self.build_report(), reason };
    }

    /// A process's volumes share its clock. Rounding to a tenth of the interval makes their floors
    /// due in groups, each of which is one etcd transaction and too small to delay an ejection.
    fn schedule_floor(&mut self) {
        let step = (self.config.floor_interval / 10).max(Duration::from_nanos(1));
        let excess = Duration::from_nanos((self.now.as_nanos() % step.as_nanos()) as u64);
        self.record_access.next_floor_time = self.now - excess + self.config.floor_interval;
    }

    /// Only the owner that committed the head knows what was acknowledged in it.
    fn compute_floor(&self, is_sealed: bool) -> Floor {
        let record = &self.stored.record;
        if !self.owns_head() || self.proof != Proof::Adopted {
            return record.floor;
        }
        let sequence = self.window.get_acked_sequence();
        Floor { position: Position { generation: record.get_head_id(), sequence }, is_sealed }
    }

    /// Returns whether the metadata store has just answered, and otherwise asks it.
    pub(super) fn probe_record(&mut self) -> bool {
        let access = &mut self.record_access;
        let is_recent = access.last_answer.is_some_and(|time| self.now <= time + PROBE_VALIDITY);
        access.is_read_needed |= !is_recent && access.read.is_none();
        is_recent
    }

    /// Starts a linearizable read, which confirms the client reads of all rounds so far.
    pub(super) fn read_record(&mut self) {
        if self.record_access.read.is_none()
            && self.record_access.retry_time.is_none_or(|time| self.poll_deadline(time))
        {
            self.record_access.is_read_needed = false;
            self.record_access.read = Some((self.stored.record.version, self.reads.get_round()));
            self.outbox.actions.push_back(Action::ReadRecord);
        }
    }

    /// Starts a swap if the record should differ from what is stored.
    pub(super) fn write_record(&mut self) {
        if self.phase == Phase::Closed {
            return;
        }
        self.poll_deadline(self.record_access.next_floor_time);
        let mut record = self.build_record();
        self.record_access.is_write_needed = record != self.stored.record;
        let access = &self.record_access;
        // After a failure, some operation must succeed before a generation change can start.
        if access.is_read_needed || (access.is_failing() && !access.is_write_needed) {
            self.read_record();
        }
        if !self.record_access.is_write_needed
            || self.record_access.swap.is_some()
            || self.record_access.retry_time.is_some_and(|time| !self.poll_deadline(time))
            || self.defer_progress(&record)
        {
            return;
        }
        self.record_access.progress_time = None;
        if self.is_serving() {
            record.floor = self.compute_floor(false);
            self.schedule_floor();
        }
        if let Some(change) = &mut self.change {
            change.is_commit_sent |= record.head.as_ref() == Some(&change.entry);
        }
        record.version += 1;
        self.record_access.swap = Some(record.clone());
        let (expected_revision, record) = (self.stored.revision, Box::new(record));
        self.outbox.actions.push_back(Action::SwapRecord { expected_revision, record });
    }

    /// Returns whether `record` adds only the progress of a resync, and is not due yet. Volumes
    /// share the due times, so that their writes are batched, and a short resync writes none.
    fn defer_progress(&mut self, record: &VolumeRecord) -> bool {
        let stored = &self.stored.record;
        if self.record_access.is_failing()
            || !self.is_progress_report(&record.report)
            || *record != (VolumeRecord { report: record.report.clone(), ..stored.clone() })
        {
            return false;
        }
        let next_time =
            PROGRESS_INTERVAL * (self.now.div_duration_f64(PROGRESS_INTERVAL) as u32 + 1);
        let time = *self.record_access.progress_time.get_or_insert(next_time);
        !self.poll_deadline(time)
    }

    fn build_record(&self) -> VolumeRecord {
        let mut record = self.stored.record.clone();
        match &self.phase {
            Phase::Acquiring => {
                record.epoch += 1;
                record.owner = Some(self.owner.clone());
                record.report = OwnerReport::default();
                record.handover_request = None;
                if record.reserved_gateway.as_ref() == Some(&self.owner.name) {
                    record.reserved_gateway = None;
                }
                return record;
            }
            Phase::Releasing { floor, report, .. } => {
                (record.owner, record.floor, record.report) = (None, *floor, report.clone());
            }
            _ => {
                let entry = self.get_committable_entry();
                if let Some(entry) = entry {
                    if entry.is_forced() {
                        record.last_forced_epoch = entry.epoch;
                    }
                    record.head = Some(entry.clone());
                } else if self.change.is_some() {
                    // Keep the record free for the commit, which writes are waiting for.
                    return record;
                }
                if self.now >= self.record_access.next_floor_time {
                    record.floor = self.compute_floor(false);
                }
                if entry.is_some() || self.get_availability() != Availability::Starting {
                    record.report = self.build_report();
                }
            }
        }
        if let Some(result) = self.inspections.get_scrub_result() {
            record.last_scrub = result;
        }
        if self.proof == Proof::Adopted {
            self.record_quarantines(&mut record);
        }
        record
    }

    fn record_quarantines(&self, record: &mut VolumeRecord) {
        let is_assigned =
            |branch: &Branch| self.stored.record.find_assignment(&branch.node).is_some();
        record.quarantined.retain(is_assigned);
        record.discards.retain(is_assigned);
        for session in &self.sessions {
            let Some(open) = session.get_open() else { continue };
            let is_other = |branch: &Branch| branch.node != session.node;
            match open.verdict {
                Verdict::Pending => {}
                Verdict::Diverged(_) if matches!(open.role, Role::Idle) => {
                    let branch = Branch::from_summary(session.node.clone(), &open.summary);
                    if !record.quarantined.contains(&branch) {
                        record.quarantined.retain(is_other);
                        record.quarantined.push(branch);
                    }
                }
                _ => {
                    record.quarantined.retain(is_other);
                    record.discards.retain(is_other);
                }
            }
        }
    }
}
