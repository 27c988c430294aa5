//! The owner of one volume: takeover, generation changes, ordered I/O and resync control.
//!
//! Inputs only record what happened. `poll_action` then derives everything that follows, so that
//! a batch of inputs is handled once.
//!
//! Invariants:
//! - A write is sequenced only once this owner has committed the head. It is acknowledged once it is
//!   durable on the head's write quorum and, during a generation change, on the proposed entry's.
//! - A sequenced write is never withdrawn or renumbered.
//! - No replica is read or changed, its fence aside, until some member is proven current.
//!
//! `Coordinator` only routes inputs and orders the steps. `RecordAccess`, `Takeover`, `Membership`
//! and `Io` each own one state machine, and no module imports one that imports it.

mod abandonment;
mod advance_schedule;
mod backlog;
mod confirmation;
mod context;
mod dependencies;
mod failure_detector;
mod idle_members;
mod interface;
mod io;
mod latency;
mod membership;
mod planner;
mod quorum;
mod read_queue;
mod record_access;
mod removal_delay;
mod replica;
mod replica_view;
mod report;
mod request_timers;
mod resync;
mod roles;
mod selection;
mod session;
mod stall_timer;
mod stream;
mod takeover;
mod volume;
mod volume_access;
mod window;

use std::time::Duration;

pub use advance_schedule::MAX_ANNOUNCEMENT_DELAY;
pub use interface::*;

use self::{
    context::Context,
    idle_members::IdleMemberCheck,
    io::{Io, IoState},
    latency::HealthReporter,
    membership::Membership,
    record_access::RecordUpdate,
    removal_delay::RemovalDelay,
    replica::Role,
    report::Reporter,
    session::{LatencyState, ReplicaSession, SessionState},
    takeover::Takeover,
    volume::OwnedVolume,
    volume_access::VolumeAccess,
};
use crate::{
    attachment::{ForeignWrites, find_foreign_writes},
    clones::{ParentError, ParentReply},
    continuity::Continuity,
    health::Health,
    id::Name,
    message::{MIN_BATCH_REQUEST_ID, NodeError, OwnerReply, OwnerRequest, SessionId},
    record::{Availability, Owner, OwnerReport, StoredRecord, SwapOutcome, VolumeRecord},
    saved_acked_position::SavedAckedPosition,
};

#[derive(Clone, Hash)]
pub struct Coordinator {
    volume: OwnedVolume,
    takeover: Takeover,
    membership: Membership,
    removal_delay: RemovalDelay,
    idle_member_check: IdleMemberCheck,
    io: Io,
    health_reporter: HealthReporter,
    last_tick: Duration,
    /// A client has sent a read before this owner's first generation.
    has_client_read: bool,
}

impl Coordinator {
    /// Starts a takeover. The caller has decided that it may displace `stored.record.owner`.
    pub fn new(
        config: CoordinatorConfig,
        owner: Owner,
        stored: StoredRecord,
        now: Duration,
    ) -> Self {
        let context = Context::new(config, owner, stored.record.volume.id, now);
        let mut coordinator = Self {
            volume: OwnedVolume::new(context, stored),
            takeover: Takeover::new(None),
            membership: Membership::default(),
            removal_delay: RemovalDelay::default(),
            idle_member_check: IdleMemberCheck::default(),
            io: Io::default(),
            health_reporter: HealthReporter::default(),
            last_tick: now,
            has_client_read: false,
        };
        coordinator.io.create_clone_layer(&mut VolumeAccess::new(&mut coordinator.volume));
        if let Availability::MetadataOutdated { .. } =
            coordinator.get_record().status.report.availability
        {
            coordinator.close(CloseReason::MetadataOutdated);
        }
        coordinator
    }

    /// Starts a takeover that makes the replica on `node` the head, whatever it lacks.
    pub fn new_promotion(
        config: CoordinatorConfig,
        owner: Owner,
        stored: StoredRecord,
        node: Name,
        now: Duration,
    ) -> Self {
        Self { takeover: Takeover::new(Some(node)), ..Self::new(config, owner, stored, now) }
    }

    /// Makes the acquiring swap also write the changes of `record`, which derives from the stored
    /// one. The takeover then ends as `Contended` if any other write comes first. After an etcd
    /// restart it omits a change that `needs_confirmed_record`.
    pub fn with_record_change(mut self, record: Box<VolumeRecord>) -> Self {
        self.volume.record.set_changed_record(record);
        self
    }

    /// Makes the takeover require `position`, which `get_acked_position` returned to an earlier owner,
    /// unless it is `AckedPositionVerdict::Obsolete`.
    pub fn set_saved_acked_position(&mut self, position: Option<SavedAckedPosition>) {
        self.takeover.set_saved_acked_position(position);
    }

    /// Returns a position that includes every write that this owner has acknowledged, if it can have.
    pub fn get_acked_position(&self) -> Option<SavedAckedPosition> {
        let head = self.get_record().membership.head.as_ref()?;
        (self.volume.owns_head() && self.takeover.is_adopted()).then(|| SavedAckedPosition {
            generation: head.id,
            sequence: self.volume.window.get_acked_sequence(),
            generation_number: head.number,
            epoch: head.epoch,
            last_forced_epoch: self.get_record().membership.last_forced_epoch,
            last_forced_id: self.get_record().membership.last_forced_id,
        })
    }

    pub fn find_foreign_writes(&self) -> ForeignWrites {
        match (self.volume.context.owner.get_gateway(), self.membership.get_ancestry()) {
            (Some(_), _) if !self.takeover.is_adopted() => ForeignWrites::Unknown,
            (Some(gateway), Some(ancestry)) => {
                let last_sequence = self.volume.window.get_issued_sequence();
                find_foreign_writes(self.get_record(), gateway, ancestry, last_sequence)
            }
            _ => ForeignWrites::None,
        }
    }

    pub fn get_record(&self) -> &VolumeRecord {
        self.volume.record.get_stored()
    }

    pub fn get_availability(&self) -> Availability {
        self.get_reporter().get_availability()
    }

    /// Returns whether all work that the reachable replicas permit is done and recorded.
    /// Valid once `poll_action` has returned `None`.
    pub fn is_settled(&self) -> bool {
        let record = &self.volume.record;
        record.is_serving()
            && !record.is_draining()
            && record.is_idle()
            && !self.membership.is_changing()
            && !self.removal_delay.is_running()
            && self.get_availability() != Availability::Starting
            && !self.io.has_background_work(self.get_record())
            && self.volume.sessions.iter().all(|session| self.is_session_settled(session))
    }

    /// Returns when `handle_tick` is due. Any input can make that earlier.
    pub fn get_deadline(&self) -> Duration {
        let deadline = self.volume.context.get_control_deadline();
        let tick_time = match self.find_overdue_start() {
            _ if self.health_reporter.is_due() => self.volume.context.get_time(),
            Some(start) if start <= self.last_tick => {
                self.last_tick + failure_detector::get_tick_interval(&self.volume)
            }
            start => start.unwrap_or(Duration::MAX),
        };
        deadline.min(tick_time)
    }

    /// Starts or ends a period in which new bulk writes are paced.
    pub fn set_contended(&mut self, is_contended: bool) {
        let (pacer, now) = (self.io.get_bulk_pacer(), self.volume.context.get_time());
        match is_contended {
            true => pacer.record_report(SessionId::default(), u64::MAX, now),
            false => pacer.clear_reports(),
        }
    }

    /// Tells the nodes that this owner works, so that the controller does not fence it.
    pub fn send_heartbeats(&mut self) {
        let OwnedVolume { context, sessions, .. } = &mut self.volume;
        for session in sessions.iter().filter(|session| session.get_open().is_some()) {
            context.send_request(session, OwnerRequest::Heartbeat);
        }
    }

    /// Describes the metadata store that gives the next answer. `None` trusts no record by itself.
    pub fn set_continuity(&mut self, continuity: Option<Continuity>) {
        self.volume.record.set_continuity(continuity, &mut self.volume.context);
    }

    /// Returns `Continuity::etcd_restart_id` as it was when the last swap began. A swap that changes
    /// `confirmed_term` must not be sent to a metadata store with another one.
    pub fn get_swap_etcd_restart_id(&self) -> Option<u64> {
        self.volume.record.get_swap_etcd_restart_id()
    }

    pub fn submit_request(&mut self, id: RequestId, request: IoRequest, now: Duration) {
        self.note_input(now);
        if matches!(request, IoRequest::Read { .. })
            && !self.volume.owns_head()
            && !std::mem::replace(&mut self.has_client_read, true)
        {
            self.volume.context.request_control();
        }
        self.io.submit_request(&mut VolumeAccess::new(&mut self.volume), id, request);
    }

    /// Forgets the requests of a closed connection. Its sequenced writes still take effect.
    pub fn cancel_client(&mut self, client: u64) {
        self.note_input(self.volume.context.get_time());
        self.volume.context.discard_completions(client);
        self.io.cancel_client(&mut VolumeAccess::new(&mut self.volume), client);
    }

    /// Makes a controller copy a clone's parent, as a gateway always does. `is_settled` then waits for that.
    pub fn enable_clone_copy(&mut self, now: Duration) {
        self.note_input(now);
        self.io.enable_copy();
    }

    pub fn handle_parent_reply(
        &mut self,
        id: u64,
        result: Result<ParentReply, ParentError>,
        now: Duration,
    ) {
        self.note_input(now);
        self.io.handle_parent_reply(id, result);
    }

    /// Answers the outstanding requests, records a clean release and gives up ownership.
    pub fn release(&mut self, now: Duration) {
        self.note_input(now);
        self.volume.record.request_release();
        self.volume.context.request_control();
    }

    /// Gives `health` this volume's latencies, and adopts its verdicts. The caller does this before
    /// each `handle_tick`, and for all its volumes after each `HealthEvent`.
    pub fn exchange_latencies(&mut self, health: &mut Health, now: Duration) {
        self.note_input(now);
        let last_read_block = self.io.get_last_read_block();
        self.health_reporter.exchange_reports(&mut self.volume, health, last_read_block);
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.note_input(now);
        let now = self.volume.context.get_time();
        let last_tick = std::mem::replace(&mut self.last_tick, now);
        self.io.expire_requests(&mut VolumeAccess::new(&mut self.volume));
        failure_detector::detect_lagging_sessions(&mut self.volume, &self.membership, last_tick);
        self.health_reporter.record_tick(&self.volume);
        self.io.expire_attempts(&mut VolumeAccess::new(&mut self.volume));
    }

    pub fn handle_swap_outcome(&mut self, outcome: SwapOutcome, now: Duration) {
        self.note_input(now);
        self.health_reporter.record_swap_end(self.volume.context.get_time());
        let OwnedVolume { record, context, .. } = &mut self.volume;
        context.request_control();
        let update = record.handle_swap_outcome(outcome, self.membership.get_proposal(), context);
        self.apply_record_update(update);
    }

    /// `Err` means that the metadata store did not answer.
    pub fn handle_record_read(&mut self, result: Result<Option<StoredRecord>, ()>, now: Duration) {
        self.note_input(now);
        let OwnedVolume { record, context, .. } = &mut self.volume;
        context.request_control();
        let update = record.handle_read_result(result, self.membership.get_proposal(), context);
        self.apply_record_update(update);
    }

    /// Handles a watch event, which may be late or repeated.
    pub fn handle_record_change(&mut self, stored: Option<StoredRecord>, now: Duration) {
        self.note_input(now);
        let OwnedVolume { record, context, .. } = &mut self.volume;
        let update = record.handle_watch_event(stored, self.membership.get_proposal(), context);
        self.apply_record_update(update);
    }

    /// Returns the index of the session with `node`, if it is open or being opened.
    pub fn find_live_session(&self, node: &Name) -> Option<usize> {
        self.volume.sessions.iter().position(|session| {
            session.node == *node && !matches!(session.state, SessionState::Closed { .. })
        })
    }

    pub fn handle_link_failure(&mut self, node: &Name, now: Duration) {
        self.note_input(now);
        if let Some(index) = self.find_live_session(node) {
            self.volume.fail_session(index, SessionFailure::LinkFailed);
        }
    }

    /// Follows `handle_link_failure`. If an attempt to reconnect has failed too, the volume makes no
    /// further one unless it needs `node`. A result of true requires a call of `resume_session`.
    pub fn suspend_session(&mut self, node: &Name) -> bool {
        let session = self.volume.sessions.iter_mut().find(|session| session.node == *node);
        session.is_some_and(|session| {
            session.failure_count > 1 && !std::mem::replace(&mut session.is_suspended, true)
        })
    }

    pub fn is_session_suspended(&self, node: &Name) -> bool {
        self.volume.sessions.iter().any(|session| session.node == *node && session.is_suspended)
    }

    pub fn resume_session(&mut self, node: &Name, now: Duration) {
        self.note_input(now);
        for session in self.volume.sessions.iter_mut().filter(|session| session.node == *node) {
            session.is_suspended = false;
            self.volume.context.request_control();
        }
    }

    pub fn handle_reply(&mut self, node: &Name, id: SessionId, reply: OwnerReply, now: Duration) {
        self.note_input(now);
        let Some(index) = self.volume.find_session(id) else { return };
        if self.volume.sessions[index].node != *node || !self.volume.record.is_serving() {
            return;
        }
        let timed_reply = latency::identify_reply(&reply);
        match self.dispatch_reply(index, reply) {
            Ok(()) => self.health_reporter.record_reply(&mut self.volume, index, timed_reply),
            Err(failure) => self.volume.fail_session(index, failure),
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        while !self.volume.record.is_closed() && self.volume.context.start_pass() {
            if self.removal_delay.is_running() && !self.is_idle() {
                self.volume.context.request_control();
            }
            if self.volume.context.start_control() {
                self.run_control();
            }
            if !self.io.is_suspended() {
                assert!(self.volume.record.is_serving(), "I/O requires a serving owner");
                self.io.run_queues(&mut VolumeAccess::new(&mut self.volume));
                self.volume.send_due_advances(self.membership.is_changing());
                if self.volume.record.is_draining() && self.is_drained() {
                    self.volume.context.request_control();
                }
            }
            failure_detector::record_progress(&mut self.volume, &self.membership);
            latency::apply_node_stalls(&mut self.volume);
        }
        self.volume.context.pop_action()
    }

    /// A generation change and the reads of a repair are rare, and count as overdue at once.
    fn find_overdue_start(&self) -> Option<Duration> {
        let request_time = self.io.get_oldest_request_time();
        if self.membership.is_changing() || (self.io.has_reads() && request_time.is_none()) {
            return Some(Duration::ZERO);
        }
        failure_detector::find_overdue_start(&self.volume, request_time)
    }

    fn note_input(&mut self, now: Duration) {
        self.volume.context.note_input(now);
        self.io.forget_ended_sessions(&mut VolumeAccess::new(&mut self.volume));
    }

    fn get_reporter(&self) -> Reporter<'_> {
        let Self { volume, takeover, membership, io, .. } = self;
        Reporter { volume, takeover, membership, io, is_final: volume.record.is_draining() }
    }

    fn dispatch_reply(&mut self, index: usize, reply: OwnerReply) -> Result<(), SessionFailure> {
        let session_id = self.volume.sessions[index].id;
        let open = match (&mut self.volume.sessions[index].state, &reply) {
            (SessionState::Closed { .. }, _) => return Ok(()),
            (_, OwnerReply::Closed(error)) => return self.handle_refusal(index, error.clone()),
            (_, &OwnerReply::Space { is_low, is_exhausted }) => {
                let session = &mut self.volume.sessions[index];
                let is_repeated =
                    (session.is_space_low, session.is_space_exhausted) == (is_low, is_exhausted);
                (session.is_space_low, session.is_space_exhausted) = (is_low, is_exhausted);
                if is_repeated {
                    self.restart_timeouts(index);
                    self.health_reporter.record_node_progress(&mut self.volume, index);
                }
                return Ok(());
            }
            (_, OwnerReply::Stopping) => {
                self.volume.sessions[index].is_stopping = true;
                self.volume.context.request_control();
                return Ok(());
            }
            (SessionState::Opening { .. }, _) => return self.volume.handle_opened(index, reply),
            (SessionState::Open(open), _) => open,
        };
        match reply {
            OwnerReply::Durable { sequence } if sequence <= open.sent_sequence => {
                let counted = self.membership.abandonments.limit_sequence(session_id, sequence);
                let window = &self.volume.window;
                let has_caught_up = [window.get_acked_sequence(), window.get_inherited_sequence()]
                    .iter()
                    .any(|&required| open.durable_sequence < required && counted >= required);
                open.durable_sequence = open.durable_sequence.max(counted);
                open.backlog.confirm_writes(sequence);
                if has_caught_up && !self.volume.can_acknowledge() {
                    // The report may name this member as behind.
                    self.volume.context.request_control();
                }
            }
            OwnerReply::Abandoned => {
                open.durable_sequence = self.membership.abandonments.finish_request(session_id)?;
            }
            OwnerReply::ResyncFinished => {
                self.membership.note_finished_resync(session_id);
                self.volume.context.request_control();
            }
            OwnerReply::Confirmed { round } if round <= open.sent_round => {
                open.confirmed_round = open.confirmed_round.max(round);
            }
            OwnerReply::Read { id, .. }
            | OwnerReply::Inspected { id, .. }
            | OwnerReply::Changes { id, .. }
            | OwnerReply::BlockRewritten { id, .. }
                if id >= MIN_BATCH_REQUEST_ID =>
            {
                self.io.handle_batch_reply(self.volume.sessions[index].id, id, &reply);
            }
            OwnerReply::Read { id, blocks, corrupt_blocks, has_read_error } => {
                self.io.handle_read_reply(
                    &mut VolumeAccess::new(&mut self.volume),
                    index,
                    id,
                    blocks,
                    corrupt_blocks,
                    has_read_error,
                )?;
            }
            OwnerReply::Inspected { id, checksums, corrupt_blocks, hole_block_count } => {
                self.io.handle_inspected(
                    &mut VolumeAccess::new(&mut self.volume),
                    index,
                    id,
                    checksums,
                    corrupt_blocks,
                    hole_block_count,
                )?;
            }
            OwnerReply::Reserved { id, grants } => {
                if grants.is_none() {
                    self.restart_timeouts(index);
                }
                self.io.handle_reserved(self.volume.sessions[index].id, id, grants)?;
            }
            OwnerReply::SourceCorrupt { extents, is_lost } => {
                self.io.handle_corrupt_source(
                    &mut VolumeAccess::new(&mut self.volume),
                    index,
                    extents,
                    is_lost,
                )?;
            }
            OwnerReply::Probed { .. } => {}
            OwnerReply::FenceChecked { id } => {
                let session = self.volume.sessions[index].id;
                self.idle_member_check.handle_fence_checked(session, id);
                self.takeover.handle_fence_checked(&mut self.volume, session, id);
            }
            OwnerReply::Contended => self.set_contended(true),
            // A resync target or an ejected replica must not slow the guest down.
            OwnerReply::BulkRate(rate) => {
                if self.volume.get_reader(&self.volume.sessions[index]).is_some() {
                    let now = self.volume.context.get_time();
                    self.io.get_bulk_pacer().record_report(session_id, *rate, now);
                }
            }
            OwnerReply::Prepared(id) => {
                open.prepared_id = Some(id);
                self.volume.context.request_control();
            }
            OwnerReply::RetainedWrites(writes) => {
                for write in
                    self.takeover.handle_retained_writes(&mut self.volume, index, writes)?
                {
                    self.io.issue_write(&mut VolumeAccess::new(&mut self.volume), write, None);
                }
                self.volume.context.request_control();
            }
            reply => resync::handle_resync_reply(&mut self.volume, index, reply)?,
        }
        Ok(())
    }

    /// The requests of the session at `index` wait in a node whose disk makes progress.
    fn restart_timeouts(&mut self, index: usize) {
        if self.volume.is_awaited(&self.volume.sessions[index]) {
            self.io.restart_timeouts(self.volume.context.get_time());
        }
    }

    fn handle_refusal(&mut self, index: usize, error: NodeError) -> Result<(), SessionFailure> {
        if let NodeError::Fenced { epoch } = error {
            // A lower `epoch` means that the replica has a size or a list that the record lost. And after
            // an etcd restart the record may lack the successor, so that it would name this owner
            // for ever.
            let record = &self.volume.record;
            let may_be_outdated = epoch < record.get_stored().membership.epoch
                || (record.get_continuity().is_some() && !record.is_confirmed());
            if self.volume.owns_head() && !may_be_outdated {
                self.close(CloseReason::Fenced);
            } else {
                let node = self.volume.sessions[index].node.clone();
                self.volume.record.halt_as_outdated(node, &mut self.volume.context);
            }
        }
        Err(SessionFailure::Node(error))
    }

    fn apply_record_update(&mut self, update: Option<RecordUpdate>) {
        let Some(update) = update else { return };
        match update {
            RecordUpdate::Acquired => {
                self.takeover.note_acquisition(&self.volume);
                if self.takeover.get_promoted_node().is_none() {
                    self.io.adopt_copy_progress(self.volume.record.get_stored());
                }
            }
            RecordUpdate::HeadKept => self.membership.note_head_kept(),
            RecordUpdate::SwapRefused => self.membership.note_refusal(&mut self.volume),
            RecordUpdate::HeadCommitted => {
                let entry = self.membership.activate_change(&mut self.volume);
                if entry.is_forced() {
                    self.takeover.note_forced_commit();
                } else {
                    self.io.complete_writes(
                        &mut VolumeAccess::new(&mut self.volume),
                        entry.start_sequence,
                    );
                }
                self.volume.context.report_event(Event::GenerationCommitted(entry));
            }
            // No replica may have this owner's fence, so a rebuild may not exceed its epoch.
            // And a commit can never succeed on that record, while writes may wait for it. But a
            // marked store admits no successor, so the members of both generations keep serving.
            RecordUpdate::RolledBack
                if !self.takeover.is_adopted()
                    || (self.volume.record.may_precede_rebuild() && !self.volume.owns_head())
                    || (self.membership.get_unsettled_entry().is_some()
                        && (self.volume.record.get_continuity().is_some()
                            || !self.volume.owns_head())) =>
            {
                self.close(CloseReason::MetadataOutdated);
            }
            RecordUpdate::RolledBack => {}
            RecordUpdate::OwnershipEnded(reason) => self.close(reason),
        }
        self.volume.context.request_control();
    }

    /// Handles membership and metadata. It is off the path of healthy I/O.
    fn run_control(&mut self) {
        let removal_delay = std::mem::take(&mut self.removal_delay);
        if self.volume.record.is_serving() {
            self.idle_member_check.check_members(&mut self.volume);
            self.volume.update_sessions();
            latency::schedule_probes(&mut self.volume);
            self.membership.abort_broken_change(&mut self.volume);
            self.abort_change_after_etcd_restart();
            if self.membership.is_changing() {
                self.membership.resume_members(&mut self.volume);
            } else {
                self.membership.classify_sessions(&mut self.volume);
            }
        }
        if self.volume.record.is_serving()
            && let Some(ancestry) = self.membership.get_ancestry()
            && let Err(reason) = self.takeover.check_saved_acked_positions(&self.volume, ancestry)
        {
            self.start_release(reason);
        }
        if self.volume.record.is_serving() && !self.membership.is_changing() {
            self.run_takeover();
            if self.volume.record.is_serving() && self.takeover.is_adopted() {
                self.update_members(removal_delay);
                if self.needs_final_position() && !self.membership.is_changing() {
                    self.takeover.finalize_position(&mut self.volume);
                }
            }
        }
        if self.membership.is_changing() {
            self.takeover.forget_final_entries();
        }
        self.finish_draining();
        self.write_record();
        self.io.set_state(self.derive_io_state());
    }

    /// A commit that was sent before an etcd restart may be part of a history that a restore has
    /// erased, so neither the head nor the entry can be served alone. A new takeover asks the
    /// members of both. None can follow a restore, so a serving owner first reads its record, which
    /// may show one.
    fn abort_change_after_etcd_restart(&mut self) {
        let owns_head = self.volume.owns_head();
        let record = &mut self.volume.record;
        let Some(entry) = self.membership.get_proposal().filter(|it| !record.can_commit(it)) else {
            return;
        };
        if self.membership.get_unsettled_entry().is_none() && !entry.is_forced() {
            self.membership.abandon_change(&mut self.volume);
        } else if record.get_continuity().is_some()
            && (!owns_head || record.poll_read_after_etcd_restart())
        {
            let acked_position = record.get_stored().membership.acked_position;
            record.start_release(
                acked_position,
                OwnerReport::default(),
                CloseReason::MetadataRestarted,
            );
        }
    }

    fn run_takeover(&mut self) {
        let Some(node) = self.takeover.get_promoted_node() else {
            if let Err(reason) = self.takeover.prove_replicas(&mut self.volume) {
                self.start_release(reason);
            }
            return;
        };
        if !self.takeover.is_collecting_answers(&self.volume)
            && self.get_record().membership.unwitnessed_promotion.is_none()
            && let Err(error) = self.membership.propose_promotion(&mut self.volume, node)
        {
            let (node, reason) = (node.clone(), error.to_string());
            self.start_release(CloseReason::PromotionFailed { node, reason });
        }
    }

    /// Returns whether nothing waits for a generation change.
    fn is_idle(&self) -> bool {
        !self.io.has_requests()
            && self.volume.window.is_empty()
            && !self.io.has_background_work(self.get_record())
            && !self.volume.record.is_release_requested()
    }

    fn update_members(&mut self, removal_delay: RemovalDelay) {
        let is_idle = self.is_idle();
        let volume = &mut self.volume;
        roles::assign_roles(volume, &mut self.membership.abandonments);
        let conflicts = self.io.get_unmarked_conflicts(volume.record.get_stored());
        resync::drive_resyncs(volume, conflicts);
        self.removal_delay = removal_delay.advance_state(volume, is_idle);
        if volume.record.is_confirmed() && !self.removal_delay.is_running() {
            self.membership.propose_members(volume, self.health_reporter.get_last_swap_latency());
        }
    }

    /// Returns whether a client's read would be answered before this owner has committed a generation. An
    /// earlier owner's write must not take effect after that read.
    fn needs_final_position(&self) -> bool {
        self.has_client_read && !self.volume.owns_head() && !self.volume.has_enough_followers()
    }

    /// Every input that can change the result requests a control pass, which precedes the next I/O.
    fn derive_io_state(&self) -> IoState {
        if !self.volume.record.is_serving()
            || !self.takeover.is_adopted()
            || (self.needs_final_position() && !self.takeover.is_position_recorded(&self.volume))
        {
            IoState::Suspended
        } else if let Some(entry) = self.membership.get_proposed_entry() {
            let is_commit_sent = self.membership.get_unsettled_entry().is_some();
            let is_writable = self.volume.can_write_during(entry);
            IoState::Changing { entry: entry.clone(), is_commit_sent, is_writable }
        } else if self.volume.can_acknowledge() {
            IoState::Writable
        } else {
            IoState::ReadOnly
        }
    }

    /// Starts a swap if the record should differ from what is stored.
    fn write_record(&mut self) {
        let acked_position = self.get_reporter().compute_acked_position(false);
        self.volume.record.align_acked_position(acked_position, &self.volume.context);
        let reporter = self.get_reporter();
        let mut record = reporter.build_record();
        let is_progress_report = reporter.is_progress_report(&record.status.report);
        let OwnedVolume { record: access, context, .. } = &mut self.volume;
        access.add_confirmation(&mut record);
        if access.poll_swap(&record, self.io.get_read_round(), context)
            && !self.removal_delay.is_running()
            && !(is_progress_report && access.defer_progress(&record, context))
        {
            self.membership.note_swap(record.membership.head.as_ref());
            self.health_reporter.record_swap_start(context.get_time());
            access.start_swap(record, acked_position, context);
        }
    }

    fn is_drained(&self) -> bool {
        let volume = &self.volume;
        let is_storing = |session: &ReplicaSession| {
            session.has_unconfirmed_writes()
                && volume.get_reader(session).is_some()
                && volume.is_awaited(session)
        };
        !self.io.has_requests()
            && !self.membership.is_changing()
            && (!volume.can_acknowledge()
                || (volume.window.is_empty() && !volume.sessions.iter().any(is_storing)))
    }

    fn finish_draining(&mut self) {
        let OwnedVolume { record, context, .. } = &mut self.volume;
        let Some(deadline) = record.poll_drain_deadline(context.get_time()) else { return };
        if (context.poll_deadline(deadline) || self.is_drained())
            && self.membership.get_unsettled_entry().is_none()
        {
            self.membership.abandon_change(&mut self.volume);
            self.start_release(CloseReason::Released);
        }
    }

    fn start_release(&mut self, reason: CloseReason) {
        self.volume.clear_bitmaps();
        let reporter = Reporter { is_final: true, ..self.get_reporter() };
        let acked_position = reporter.compute_acked_position(self.volume.window.is_empty());
        let report = reporter.build_report();
        self.volume.record.start_release(acked_position, report, reason);
    }

    fn close(&mut self, reason: CloseReason) {
        let volume = &mut self.volume;
        if !volume.record.is_closed() {
            volume.record.mark_closed();
            volume.context.cancel_control();
            (0..volume.sessions.len()).for_each(|index| volume.send_close(index));
            volume.context.push_action(Action::Close(reason));
        }
    }

    fn is_session_settled(&self, session: &ReplicaSession) -> bool {
        let volume = &self.volume;
        match session.get_role() {
            None => !session.is_answer_expected(volume.context.get_time()),
            Some(Role::Idle) => {
                !self.takeover.is_adopted() || !resync::is_resync_possible(volume, session)
            }
            Some(Role::Following) if session.get_latency_state() == LatencyState::Slow => {
                !session.has_unconfirmed_writes()
            }
            Some(Role::Following) => {
                !session.has_unconfirmed_writes()
                    && (volume.is_head_member(session) || !volume.can_acknowledge())
            }

            Some(Role::Resyncing(_)) => false,
        }
    }
}
