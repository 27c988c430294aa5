//! Ownership of the volume record: acquiring, updating and releasing it.
//!
//! Every write is a compare-and-swap on a revision at which this owner held the record. So a swap
//! with an unknown outcome is settled by any later revision: it is either included or dead.
//!
//! A restore of the metadata store breaks that, since it may have erased a commit and a successor.
//! So after an etcd restart the record settles no commit and confirms no read, until its nodes
//! confirm it. An owner that cannot reach the store sees no etcd restart, so a confirmation is only
//! as recent as the last operation that has **verified** it: a read or a swap that found the
//! confirmed record.

use std::{collections::BTreeMap, time::Duration};

use super::{
    context::Context,
    interface::{Action, CloseReason},
};
use crate::{
    continuity::{Continuity, Term},
    counter::Sequence,
    id::Name,
    lineage::Generation,
    record::{
        AckedPosition, Availability, OwnerKind, OwnerReport, StoredRecord, SwapOutcome,
        VolumeRecord,
    },
};

const RETRY_DELAY: Duration = Duration::from_millis(20);
/// Applies while the metadata store holds an older record than this owner has seen.
const OUTDATED_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Applies while the metadata store is full. Each refused commit delays writes briefly.
const REFUSAL_RETRY_DELAY: Duration = Duration::from_secs(1);
/// An answer this recent shows that the metadata store is working.
const PROBE_VALIDITY: Duration = Duration::from_millis(100);
/// A resync's progress is published at a multiple of this, one to two intervals after it has changed.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
const ACKED_POSITION_STEP_COUNT: u32 = 10;
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, PartialEq, Hash)]
enum Phase {
    Acquiring,
    Owning,
    /// Still serving, until the requests are answered or `deadline` passes.
    Draining {
        deadline: Duration,
    },
    /// Writing the final record.
    Releasing {
        acked_position: AckedPosition,
        report: OwnerReport,
        reason: CloseReason,
    },
    Closed,
}

/// What a later version of the record means for the other parts of the coordinator.
pub enum RecordUpdate {
    Acquired,
    /// The head is unchanged, so no earlier swap can still commit the proposed generation.
    HeadKept,
    /// The proposed generation is the head.
    HeadCommitted,
    /// The last swap has no effect.
    SwapRefused,
    /// The metadata store has lost this owner's version of the record.
    RolledBack,
    OwnershipEnded(CloseReason),
}

/// The metadata store returned a record that derives from a rolled-back one.
struct RolledBack;

#[derive(Clone, Copy, Hash)]
struct RecordRead {
    operation_number: u64,
    /// The stored version when the read began. A linearizable answer cannot be older.
    min_version: u64,
    /// The last round of client reads that began before this read.
    round: u64,
    /// As it was when the read began. If it changes, the answer may come from a restored copy.
    continuity: Option<Continuity>,
}

#[derive(Clone, Hash)]
pub struct RecordAccess {
    phase: Phase,
    stored: StoredRecord,
    /// `stored` with the changes that the acquiring swap also makes. They hold for no later version.
    changed_record: Option<Box<VolumeRecord>>,
    /// The record that the outstanding swap writes.
    swap: Option<VolumeRecord>,
    /// `continuity` as it was when the last swap began.
    swap_continuity: Option<Continuity>,
    /// `None` while the metadata store is marked as outdated, or has not been checked.
    continuity: Option<Continuity>,
    /// `Term::rebuilt_at_ms` when `stored` was last known to be the store's record. A rebuild ends
    /// the earlier etcd restarts only for the records that it has checked, and `stored` may be
    /// another one.
    checked_rebuild_ms: Option<u64>,
    /// The first term in which this owner held the record.
    acquired_term: Option<Term>,
    /// `continuity` when the nodes last confirmed the record to this owner.
    confirmed_continuity: Option<Continuity>,
    /// `NodeSurvey::list_successor_sequences` at that confirmation.
    successor_sequences: BTreeMap<Name, Sequence>,
    read: Option<RecordRead>,
    /// `continuity` during the last read that found this owner's record.
    read_continuity: Option<Continuity>,
    /// Reads and swaps are numbered from 1, in the order of their start.
    operation_count: u64,
    swap_operation_number: u64,
    verified_operation_number: u64,
    /// Reads are repeated until `verified_operation_number` reaches this.
    required_operation_number: u64,
    confirmed_round: u64,
    /// The previous operation got no usable answer. The next one waits until this time.
    retry_time: Option<Duration>,
    /// No swap starts before this time. Reads continue, since a full store answers them.
    refusal_end_time: Duration,
    last_answer: Option<Duration>,
    next_acked_position_time: Duration,
    /// `next_acked_position_time` has passed without a change to publish.
    is_acked_position_idle: bool,
    progress_time: Option<Duration>,
    is_read_needed: bool,
    is_write_needed: bool,
    is_release_requested: bool,
    is_release_delayed: bool,
}

impl RecordAccess {
    pub fn new(stored: StoredRecord) -> Self {
        Self {
            phase: Phase::Acquiring,
            stored,
            changed_record: None,
            swap: None,
            swap_continuity: None,
            continuity: None,
            checked_rebuild_ms: None,
            acquired_term: None,
            confirmed_continuity: None,
            successor_sequences: BTreeMap::new(),
            read: None,
            read_continuity: None,
            operation_count: 0,
            swap_operation_number: 0,
            verified_operation_number: 0,
            required_operation_number: 0,
            confirmed_round: 0,
            retry_time: None,
            refusal_end_time: Duration::ZERO,
            last_answer: None,
            next_acked_position_time: Duration::ZERO,
            is_acked_position_idle: false,
            progress_time: None,
            is_read_needed: false,
            is_write_needed: false,
            is_release_requested: false,
            is_release_delayed: false,
        }
    }

    pub fn set_changed_record(&mut self, record: Box<VolumeRecord>) {
        self.changed_record = Some(record);
    }

    /// Returns the newest version of the record that this owner knows to be stored.
    pub fn get_stored(&self) -> &VolumeRecord {
        &self.stored.record
    }

    /// Returns the last round of client reads after whose start the record still named this owner.
    pub fn get_confirmed_round(&self) -> u64 {
        self.confirmed_round
    }

    pub fn get_continuity(&self) -> Option<Continuity> {
        self.continuity
    }

    pub fn get_swap_etcd_restart_id(&self) -> Option<u64> {
        self.swap_continuity.map(|continuity| continuity.etcd_restart_id)
    }

    pub fn set_continuity(&mut self, continuity: Option<Continuity>, context: &mut Context) {
        if std::mem::replace(&mut self.continuity, continuity) != continuity {
            context.request_control();
        }
        self.note_acquired_term();
    }

    fn get_rebuild_ms(&self) -> Option<u64> {
        self.continuity.map(|continuity| continuity.terms.last.rebuilt_at_ms)
    }

    /// Returns whether no read since the last rebuild has shown that this owner holds the record.
    pub fn may_precede_rebuild(&self) -> bool {
        self.is_acquired()
            && self.get_rebuild_ms().is_some_and(|time| Some(time) != self.checked_rebuild_ms)
    }

    fn note_acquired_term(&mut self) {
        if self.is_acquired() {
            self.acquired_term = self.acquired_term.or(self.continuity.map(|it| it.terms.last));
        }
    }

    /// Returns whether the stored record is known not to come from a restored copy.
    pub fn is_confirmed(&self) -> bool {
        self.continuity.is_some_and(|continuity| continuity.covers_record(&self.stored.record))
            && !self.may_precede_rebuild()
    }

    pub fn get_next_operation_number(&self) -> u64 {
        self.operation_count + 1
    }

    /// Returns whether the operation with `operation_number`, or a later one, has verified the record.
    pub fn is_verified_since(&self, operation_number: u64) -> bool {
        self.is_confirmed() && self.verified_operation_number >= operation_number
    }

    /// Has the record read until `is_verified_since` holds for `operation_number`.
    pub fn request_verification(&mut self, operation_number: u64) {
        self.required_operation_number = self.required_operation_number.max(operation_number);
    }

    pub fn is_verification_due(&self) -> bool {
        self.is_confirmed() && !self.is_verified_since(self.required_operation_number)
    }

    /// The operation with `operation_number` has been answered, and no etcd restart was seen since
    /// its start.
    fn note_verification(&mut self, operation_number: u64) {
        if self.is_confirmed() && !self.is_failing() {
            self.verified_operation_number = self.verified_operation_number.max(operation_number);
        }
    }

    /// Makes the next swap record that the nodes have confirmed the record.
    pub fn note_confirmation(&mut self, successor_sequences: BTreeMap<Name, Sequence>) {
        self.successor_sequences = successor_sequences;
        self.confirmed_continuity = self.continuity;
    }

    /// Returns `term` if no etcd restart has followed it.
    fn filter_continuous_term(&self, term: Option<Term>) -> Option<Term> {
        term.filter(|&term| self.continuity.is_some_and(|it| it.terms.first <= term))
    }

    /// A forced generation needs no confirmation, unless an etcd restart has followed the
    /// operator's command.
    pub fn can_commit(&self, entry: &Generation) -> bool {
        self.is_confirmed()
            || (entry.is_forced() && self.filter_continuous_term(self.acquired_term).is_some())
    }

    /// Raises `record.confirmed_term` if the nodes have confirmed it, or if it commits a promotion.
    pub fn add_confirmation(&self, record: &mut VolumeRecord) {
        let is_promotion = record.membership.head != self.stored.record.membership.head
            && record.membership.head.as_ref().is_some_and(Generation::is_forced);
        let etcd_restart_id = self.continuity.map(|continuity| continuity.etcd_restart_id);
        let confirmation =
            self.confirmed_continuity.filter(|it| Some(it.etcd_restart_id) == etcd_restart_id);
        let term =
            if is_promotion { self.acquired_term } else { confirmation.map(|it| it.terms.last) };
        if let Some(term) = self.filter_continuous_term(term)
            && self.is_serving()
            && !self.is_confirmed()
            && !self.may_precede_rebuild()
        {
            record.membership.confirmed_term = term;
            if !is_promotion {
                record.raise_min_takeover_position(&self.successor_sequences);
            }
        }
    }

    pub fn is_idle(&self) -> bool {
        self.swap.is_none() && !self.is_write_needed && !self.is_verification_due()
    }

    pub fn is_failing(&self) -> bool {
        self.retry_time.is_some()
    }

    /// Returns false for a while after a refused swap.
    pub fn poll_refusal_end(&self, context: &mut Context) -> bool {
        context.poll_deadline(self.refusal_end_time)
    }

    pub fn is_acquired(&self) -> bool {
        self.phase != Phase::Acquiring
    }

    pub fn is_serving(&self) -> bool {
        matches!(self.phase, Phase::Owning | Phase::Draining { .. })
    }

    pub fn is_draining(&self) -> bool {
        matches!(self.phase, Phase::Draining { .. })
    }

    pub fn is_closed(&self) -> bool {
        self.phase == Phase::Closed
    }

    pub fn is_acked_position_due(&self, now: Duration) -> bool {
        now >= self.next_acked_position_time
    }

    pub fn is_release_requested(&self) -> bool {
        self.is_release_requested
    }

    pub fn request_release(&mut self) {
        self.is_release_requested = true;
    }

    /// While `is_delayed`, a requested release does not start.
    pub fn set_release_delayed(&mut self, is_delayed: bool) {
        self.is_release_delayed = is_delayed;
    }

    /// Starts to drain if a release is requested. Returns the deadline of the drain, if any.
    pub fn poll_drain_deadline(&mut self, now: Duration) -> Option<Duration> {
        if self.phase == Phase::Owning && self.is_release_requested && !self.is_release_delayed {
            self.phase = Phase::Draining { deadline: now + DRAIN_TIMEOUT };
        }
        match self.phase {
            Phase::Draining { deadline } => Some(deadline),
            _ => None,
        }
    }

    pub fn start_release(
        &mut self,
        acked_position: AckedPosition,
        report: OwnerReport,
        reason: CloseReason,
    ) {
        assert!(self.is_serving(), "a release for reason={reason:?} requires a serving owner");
        self.phase = Phase::Releasing { acked_position, report, reason };
    }

    /// Stops serving because `node` has seen more than the record shows. The final swap succeeds
    /// only if no successor explains that, and then blocks takeovers until the record is rebuilt.
    pub fn halt_as_outdated(&mut self, node: Name, context: &mut Context) {
        let availability = Availability::MetadataOutdated { node };
        let report = OwnerReport { availability, ..OwnerReport::default() };
        self.start_release(
            self.stored.record.membership.acked_position,
            report,
            CloseReason::MetadataOutdated,
        );
        context.request_control();
    }

    pub fn mark_closed(&mut self) {
        self.phase = Phase::Closed;
    }

    /// Here and below, `proposal` is the generation that this owner is trying to commit.
    pub fn handle_swap_outcome(
        &mut self,
        outcome: SwapOutcome,
        proposal: Option<&Generation>,
        context: &Context,
    ) -> Option<RecordUpdate> {
        let record = self.swap.take().expect("a swap is outstanding");
        match outcome {
            SwapOutcome::Written { revision } => {
                let stored = StoredRecord { revision, record };
                let update = self.handle_answer(Some(stored), 0, proposal, context);
                if self.continuity == self.swap_continuity {
                    self.note_verification(self.swap_operation_number);
                }
                update
            }
            SwapOutcome::Conflict(stored) => {
                self.handle_answer(stored.map(|stored| *stored), record.version, proposal, context)
            }
            SwapOutcome::Refused => {
                self.refusal_end_time = context.get_time() + REFUSAL_RETRY_DELAY;
                // The driver reports a refusal only after it has read the unchanged record.
                self.read_continuity = self.continuity;
                // A full store may apply a swap that it fails, and a restore may then erase it.
                let is_continuous =
                    self.continuity.is_some() && self.continuity == self.swap_continuity;
                is_continuous.then_some(RecordUpdate::SwapRefused)
            }
            SwapOutcome::Unknown => {
                self.retry_time = Some(context.get_time() + RETRY_DELAY);
                None
            }
        }
    }

    pub fn handle_read_result(
        &mut self,
        result: Result<Option<StoredRecord>, ()>,
        proposal: Option<&Generation>,
        context: &Context,
    ) -> Option<RecordUpdate> {
        let RecordRead { operation_number, min_version, round, continuity } =
            self.read.take().expect("a read is outstanding");
        let update = match result {
            Ok(stored) => self.handle_answer(stored, min_version, proposal, context),
            Err(()) => {
                self.retry_time = Some(context.get_time() + RETRY_DELAY);
                None
            }
        };
        if self.is_failing() {
            self.is_read_needed = true;
        } else if continuity == self.continuity {
            self.checked_rebuild_ms = self.get_rebuild_ms();
            self.read_continuity = continuity;
            self.note_verification(operation_number);
            if self.is_confirmed() {
                self.confirmed_round = round;
            }
        }
        update
    }

    /// Handles a watch event, which may be late or repeated.
    pub fn handle_watch_event(
        &mut self,
        stored: Option<StoredRecord>,
        proposal: Option<&Generation>,
        context: &mut Context,
    ) -> Option<RecordUpdate> {
        let update = match stored.filter(|stored| self.is_same_volume(stored)) {
            // A rebuilt record has a later epoch, and may have an earlier version.
            Some(stored)
                if stored.record.version <= self.stored.record.version
                    && stored.record.membership.epoch <= self.stored.record.membership.epoch =>
            {
                return None;
            }
            Some(stored) => self.adopt_record(stored, proposal, context).unwrap_or(None),
            None => {
                self.is_read_needed = true;
                None
            }
        };
        context.request_control();
        update
    }

    fn is_same_volume(&self, stored: &StoredRecord) -> bool {
        stored.record.volume.id == self.stored.record.volume.id
    }

    /// Handles a linearizable answer, which cannot be older than `min_version`.
    fn handle_answer(
        &mut self,
        stored: Option<StoredRecord>,
        min_version: u64,
        proposal: Option<&Generation>,
        context: &Context,
    ) -> Option<RecordUpdate> {
        let Some(stored) = stored.filter(|stored| self.is_same_volume(stored)) else {
            return Some(RecordUpdate::OwnershipEnded(CloseReason::Deleted));
        };
        let (ours, theirs) = (&self.stored.record, &stored.record);
        let result = if theirs.version > ours.version
            || theirs.membership.epoch > ours.membership.epoch
        {
            self.adopt_record(stored, proposal, context)
        } else if theirs.version >= min_version && (theirs.version < ours.version || theirs == ours)
        {
            Ok(None)
        } else {
            Err(RolledBack)
        };
        match result {
            Ok(update) => {
                self.last_answer = Some(context.get_time());
                self.retry_time =
                    self.continuity.is_none().then(|| context.get_time() + RETRY_DELAY);
                update
            }
            // The members still fence this owner, so the present generation can keep serving.
            Err(RolledBack) if self.is_serving() => {
                self.retry_time = Some(context.get_time() + OUTDATED_RETRY_DELAY);
                Some(RecordUpdate::RolledBack)
            }
            Err(RolledBack) => Some(RecordUpdate::OwnershipEnded(CloseReason::MetadataOutdated)),
        }
    }

    /// Adopts a later version of the record.
    fn adopt_record(
        &mut self,
        stored: StoredRecord,
        proposal: Option<&Generation>,
        context: &Context,
    ) -> Result<Option<RecordUpdate>, RolledBack> {
        let (ours, theirs) = (&self.stored.record, &stored.record);
        let is_owner = theirs.membership.owner.as_ref() == Some(&context.owner);
        let is_marked_in_epoch = theirs.membership.epoch == ours.membership.epoch
            && matches!(theirs.status.report.availability, Availability::MetadataOutdated { .. });
        let end_ownership = |reason| Ok(Some(RecordUpdate::OwnershipEnded(reason)));
        let update = match &self.phase {
            Phase::Closed => return Ok(None),
            Phase::Acquiring if is_owner => {
                (self.phase, self.changed_record) = (Phase::Owning, None);
                self.note_acquired_term();
                self.schedule_acked_position(ACKED_POSITION_STEP_COUNT, context);
                Some(RecordUpdate::Acquired)
            }
            // The epoch is unchanged, so the outdated mark, not another owner, ends the takeover.
            Phase::Acquiring if is_marked_in_epoch => {
                return end_ownership(CloseReason::MetadataOutdated);
            }
            Phase::Acquiring
                if self.changed_record.is_none()
                    && theirs.membership.epoch == ours.membership.epoch
                    && theirs.membership.reserved_gateway == ours.membership.reserved_gateway =>
            {
                None
            }
            Phase::Acquiring => return end_ownership(CloseReason::Contended),
            _ if theirs.membership.epoch < ours.membership.epoch => return Err(RolledBack),
            Phase::Releasing { reason, .. } if !is_owner => {
                // A later epoch means that a successor, not old metadata, explains a refusal.
                let is_fenced = theirs.membership.epoch > ours.membership.epoch
                    && *reason != CloseReason::Released;
                let reason = if is_fenced { CloseReason::Fenced } else { reason.clone() };
                Some(RecordUpdate::OwnershipEnded(reason))
            }
            // A rebuild has refused the record. It admits no successor, like any other restored one.
            _ if is_marked_in_epoch => return Err(RolledBack),
            _ if !is_owner || theirs.membership.epoch > ours.membership.epoch => {
                return end_ownership(CloseReason::Fenced);
            }
            // The nodes compare the descriptor only when an owner first opens a session.
            _ if !theirs.volume.can_follow(&ours.volume) => return Err(RolledBack),
            _ if theirs.membership.head == ours.membership.head => {
                let is_continuous = self.is_confirmed() && self.continuity == self.swap_continuity;
                is_continuous.then_some(RecordUpdate::HeadKept)
            }
            _ if proposal.is_some() && proposal == theirs.membership.head.as_ref() => {
                Some(RecordUpdate::HeadCommitted)
            }
            _ => return Err(RolledBack),
        };
        self.stored = stored;
        Ok(update)
    }

    /// A process's volumes share its clock. Rounding to a tenth of the interval makes their acked
    /// positions due in groups, each of which is one etcd transaction and too small to delay an
    /// ejection.
    fn schedule_acked_position(&mut self, step_count: u32, context: &Context) {
        let (now, interval) = (context.get_time(), context.config.acked_position_interval);
        let step = (interval / ACKED_POSITION_STEP_COUNT).max(Duration::from_nanos(1));
        let excess = Duration::from_nanos((now.as_nanos() % step.as_nanos()) as u64);
        self.next_acked_position_time = now - excess + step * step_count;
        self.is_acked_position_idle = false;
    }

    /// Makes the first change after an idle interval join the next group.
    pub fn align_acked_position(&mut self, acked_position: AckedPosition, context: &Context) {
        if acked_position == self.stored.record.membership.acked_position {
            self.is_acked_position_idle = self.is_acked_position_due(context.get_time());
        } else if self.is_acked_position_idle {
            self.schedule_acked_position(1, context);
        }
    }

    /// Returns whether the metadata store has just answered, and otherwise asks it.
    pub fn probe_store(&mut self, now: Duration) -> bool {
        let is_recent = self.last_answer.is_some_and(|time| now <= time + PROBE_VALIDITY);
        self.is_read_needed |= !is_recent && self.read.is_none();
        is_recent
    }

    /// Returns whether a read under the present continuity has found the record, and otherwise
    /// requests one.
    pub fn poll_read_after_etcd_restart(&mut self) -> bool {
        let is_read = self.read_continuity == self.continuity;
        self.is_read_needed |= !is_read && self.read.is_none();
        is_read
    }

    /// Starts a linearizable read, if that can confirm the client reads up to `round`.
    pub fn start_read(&mut self, round: u64, context: &mut Context) {
        if self.is_confirmed() {
            self.send_read(round, context);
        }
    }

    fn send_read(&mut self, round: u64, context: &mut Context) {
        if self.read.is_none() && self.retry_time.is_none_or(|time| context.poll_deadline(time)) {
            self.is_read_needed = false;
            let (min_version, continuity) = (self.stored.record.version, self.continuity);
            self.operation_count += 1;
            let operation_number = self.operation_count;
            self.read = Some(RecordRead { operation_number, min_version, round, continuity });
            context.push_action(Action::ReadRecord);
        }
    }

    /// Returns the stored record with the changes that acquire or release it, if either is due.
    pub fn build_ownership_record(&self, context: &Context) -> VolumeRecord {
        let mut record = self.stored.record.clone();
        match &self.phase {
            Phase::Acquiring => {
                // After an etcd restart no such swap is sent, and only a takeover gets the record
                // confirmed.
                let has_etcd_restart = self.continuity.is_some_and(|it| !it.covers_record(&record));
                if let Some(changed) = &self.changed_record
                    && !(has_etcd_restart && changed.needs_confirmed_record(&record))
                {
                    record.clone_from(changed);
                }
                if record.membership.owner.is_some() || !record.is_clean_release() {
                    record.snapshots.note_takeover_without_clean_release();
                }
                record.add_missing_stream_origins();
                record.membership.epoch += 1;
                record.membership.owner = Some(context.owner.clone());
                let evidence = record.status.report.evidence.take();
                record.status.report = OwnerReport { evidence, ..OwnerReport::default() };
                record.membership.handover_request = None;
                record.attachments.is_converted = false;
                if context.owner.kind == OwnerKind::Gateway
                    && record.membership.reserved_gateway.as_ref() == Some(&context.owner.name)
                {
                    record.membership.reserved_gateway = None;
                }
            }
            Phase::Releasing { acked_position, report, reason } => {
                (record.membership.owner, record.membership.acked_position, record.status.report) =
                    (None, *acked_position, report.clone());
                if let (CloseReason::Released, Some(gateway)) =
                    (reason, context.owner.get_gateway())
                    && record.matches_acked_position_file(context.config.acked_position_file_id)
                {
                    record.add_final_acked_position(gateway, None);
                }
            }
            Phase::Owning | Phase::Draining { .. } | Phase::Closed => {}
        }
        record
    }

    /// Starts a read if one is due, and returns whether a swap to `record` is needed and may start.
    pub fn poll_swap(
        &mut self,
        record: &VolumeRecord,
        read_round: u64,
        context: &mut Context,
    ) -> bool {
        context.poll_deadline(self.next_acked_position_time);
        self.is_write_needed = *record != self.stored.record;
        // After a failure, some operation must succeed before a generation change can start.
        let is_answer_needed = self.is_failing() || self.continuity.is_none();
        if self.is_read_needed
            || self.may_precede_rebuild()
            || self.is_verification_due()
            || (is_answer_needed && !self.is_write_needed)
        {
            self.send_read(read_round, context);
        }
        self.is_write_needed
            && self.swap.is_none()
            && self.poll_refusal_end(context)
            && self.retry_time.is_none_or(|time| context.poll_deadline(time))
    }

    /// Returns whether `record`, whose report adds only the progress of a resync, is not due yet.
    /// Volumes share the due times, so that their writes are batched, and a short resync writes none.
    pub fn defer_progress(&mut self, record: &VolumeRecord, context: &mut Context) -> bool {
        let stored = &self.stored.record;
        if self.is_failing() || !record.differs_only_in_report(stored) {
            return false;
        }
        let interval_count = context.get_time().div_duration_f64(PROGRESS_INTERVAL) as u32;
        let time = *self.progress_time.get_or_insert(PROGRESS_INTERVAL * (interval_count + 2));
        !context.poll_deadline(time)
    }

    /// Every swap of a serving owner also publishes `acked_position`, which postpones the periodic one.
    pub fn start_swap(
        &mut self,
        mut record: VolumeRecord,
        acked_position: AckedPosition,
        context: &mut Context,
    ) {
        assert!(self.swap.is_none(), "a swap is already outstanding");
        (self.progress_time, self.swap_continuity) = (None, self.continuity);
        if !self.is_acquired() {
            self.checked_rebuild_ms = self.checked_rebuild_ms.or(self.get_rebuild_ms());
        }
        if self.is_serving() {
            record.membership.acked_position = acked_position;
            self.schedule_acked_position(ACKED_POSITION_STEP_COUNT, context);
        }
        self.operation_count += 1;
        self.swap_operation_number = self.operation_count;
        record.version += 1;
        self.swap = Some(record.clone());
        let (expected_revision, record) = (self.stored.revision, Box::new(record));
        context.push_action(Action::SwapRecord { expected_revision, record });
    }
}
