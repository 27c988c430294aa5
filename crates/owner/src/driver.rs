//! One coordinator behind a mutex, driven by whichever task has input for it.
//!
//! That task also performs the resulting actions, before it unlocks: messages reach the link queues
//! in the coordinator's order, and a request passes through no other task. Link and reply queues
//! are locked after the driver, never before.
//!
//! Only a task on an offload thread queues its input for the shard instead, so that the coordinator
//! stays in one core's cache and nobody waits for its lock. Queued inputs precede every later input.

use std::{
    collections::{HashMap, VecDeque},
    future::poll_fn,
    sync::{Arc, Once},
    task::Waker,
    time::Duration,
};

use mirrorvol_core::{
    attachment::AttachmentList,
    clones::ParentQuery,
    coordinator::{Action, CloseReason, Coordinator},
    counter::Epoch,
    id::{Name, OwnerId},
    metadata_trust::{
        AnswerRequirement, SwapPreparation, filter_watch_event, list_answer_requirements,
        may_send_swap, select_swap_preparation, shows_rollback,
    },
    record::{OwnerKind, StoredRecord, SwapOutcome, VolumeRecord},
    resync_latencies::ResyncLatencies,
    saved_acked_position::SavedAckedPosition,
};
use mirrorvol_metadata::{Client, Error as MetadataError};
use mirrorvol_wire::{PollingPolicy, is_offload_thread, measure_load};
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::{Notify, watch},
    time::sleep,
};

use crate::{
    OwnerPool, ParentReader, VolumeStatus,
    client::Requests,
    latency_reporter::LatencyReporter,
    metrics::RequestSample,
    pool::PoolState,
    saved_acked_positions::SavedAckedPositions,
    timer::Timer,
    volume_load::{VolumeMeter, VolumeSample},
};

const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
const STALL_DURATION: Duration = Duration::from_secs(1);
const LOST_RECORD_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Keyed by ownership, not by volume: a late reply must not reach a later coordinator.
pub type Drivers = RwLock<HashMap<OwnerId, Arc<Driver>>>;

/// The list that a takeover writes with a command's change, and the client that makes this a write
/// of the command's request.
pub type ListChange = (AttachmentList, Client);

type QueuedInput = Box<dyn FnOnce(&mut DriverState, Duration) + Send>;

pub struct Driver {
    pool: Arc<PoolState>,
    pub name: Name,
    state: Mutex<DriverState>,
    /// Bounded by the outstanding requests of the connections. It is locked after `state`.
    queued_inputs: Mutex<VecDeque<QueuedInput>>,
    input_queued: Notify,
    /// A second report could arrive after the rebuild, and would undo it.
    rollback_report: Once,
    list_change: Option<Box<ListChange>>,
    pub status: watch::Sender<VolumeStatus>,
}

pub struct DriverState {
    pub coordinator: Coordinator,
    pub requests: Requests,
    owner_kind: OwnerKind,
    close_reason: Option<CloseReason>,
    /// The last position that this owner has given to `SavedAckedPositions`, and its epoch.
    saved_acked_position: Option<(SavedAckedPosition, Epoch)>,
    timer: Timer,
    samples: Vec<RequestSample>,
    link_wakers: Vec<Waker>,
    meter: VolumeMeter,
    latency_reporter: LatencyReporter,
    polling_policy: PollingPolicy,
}

impl Driver {
    pub fn new(
        pool: Arc<PoolState>,
        mut coordinator: Coordinator,
        list_change: Option<ListChange>,
    ) -> Self {
        coordinator.set_continuity(pool.process.metadata.get_continuity());
        if let Some(acked_positions) = &pool.process.saved_acked_positions {
            coordinator.set_saved_acked_position(
                acked_positions.find_acked_position(coordinator.get_record().volume.id),
            );
        }
        let state = DriverState {
            coordinator,
            requests: Requests::default(),
            owner_kind: pool.process.identity.kind,
            close_reason: None,
            saved_acked_position: None,
            timer: Timer::new(pool.process.start_time),
            samples: Vec::new(),
            link_wakers: Vec::new(),
            meter: VolumeMeter::default(),
            latency_reporter: LatencyReporter::default(),
            polling_policy: PollingPolicy::default(),
        };
        let record = Arc::new(state.coordinator.get_record().clone());
        Self {
            pool,
            name: record.name.clone(),
            status: watch::Sender::new(state.build_status(record)),
            state: Mutex::new(state),
            queued_inputs: Mutex::default(),
            input_queued: Notify::new(),
            rollback_report: Once::new(),
            list_change: list_change.map(Box::new),
        }
    }

    /// Supplies ticks and record changes until the coordinator closes.
    pub async fn run_until_closed(self: Arc<Self>) {
        let supply_ticks = async {
            let mut next_heartbeat_time = Duration::ZERO;
            loop {
                poll_fn(|context| self.state.lock().timer.poll_expiry(context)).await;
                self.apply_input(|state, now| {
                    if now >= next_heartbeat_time {
                        next_heartbeat_time = now + MIN_HEARTBEAT_INTERVAL;
                        if self.pool.process.metadata.is_registration_at_risk() {
                            state.coordinator.send_heartbeats();
                        }
                    }
                });
                if self.state.lock().close_reason.is_some() {
                    break;
                }
            }
        };
        let supply_changes = async {
            let mut watch = self.pool.process.metadata.watch_entry::<VolumeRecord>(&self.name);
            while let Some(entry) = watch.recv().await {
                let known = self.status.borrow().record.clone();
                let stored = filter_watch_event(&known, entry.map(StoredRecord::from));
                self.apply_answer(|coordinator, now| coordinator.handle_record_change(stored, now));
            }
            std::future::pending().await
        };
        // The reader is shared, and lasts only while some clone holds it.
        let hold_parent = async {
            let mut status = self.status.subscribe();
            while status.wait_for(|status| status.record.needs_parent()).await.is_ok() {
                let reader = self.get_parent_reader();
                reader.prepare_reads().await;
                let _ = status.wait_for(|status| !status.record.needs_parent()).await;
            }
        };
        let mut status = self.status.subscribe();
        tokio::select! {
            () = hold_parent => {}
            () = supply_ticks => {}
            () = supply_changes => {}
            _ = status.wait_for(|status| status.close_reason.is_some()) => {}
        }
    }

    /// Applies the inputs that offload threads queue. It must run on the shard until the close.
    pub async fn run_queued_inputs(self: Arc<Self>) {
        loop {
            self.input_queued.notified().await;
            while !self.queued_inputs.lock().is_empty() {
                measure_load(|| self.apply_queued_input());
                // The shard's other volumes wait for one batch at most.
                tokio::task::yield_now().await;
            }
        }
    }

    /// Like `apply_input`, but an offload thread only queues `input`.
    pub fn submit_input(
        self: &Arc<Self>,
        input: impl FnOnce(&mut DriverState, Duration) + Send + 'static,
    ) {
        if !is_offload_thread() {
            return self.apply_input(input);
        }
        self.queued_inputs.lock().push_back(Box::new(input));
        self.input_queued.notify_one();
    }

    /// Gives the coordinator one batch of input, and performs everything that follows from it.
    pub fn apply_input<T>(
        self: &Arc<Self>,
        input: impl FnOnce(&mut DriverState, Duration) -> T,
    ) -> T {
        let input_count = self.queued_inputs.lock().len();
        (0..input_count).for_each(|_| self.apply_queued_input());
        self.apply_single_input(input)
    }

    /// The input leaves the queue under the lock of `state`, so no other thread's input overtakes it.
    fn apply_queued_input(self: &Arc<Self>) {
        self.apply_single_input(|state, now| {
            let input = self.queued_inputs.lock().pop_front();
            if let Some(input) = input {
                input(state, now);
            }
        });
    }

    fn apply_single_input<T>(
        self: &Arc<Self>,
        input: impl FnOnce(&mut DriverState, Duration) -> T,
    ) -> T {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let now = self.pool.process.start_time.elapsed();
        let output = input(state, now);
        if state.close_reason.is_some() {
            return output;
        }
        if state.coordinator.get_deadline() <= now {
            self.pool.process.exchange_latencies(&mut state.coordinator, &self.pool.links, now);
            state.coordinator.handle_tick(now);
        }

        let (mut events, acked_positions) =
            (Vec::new(), self.pool.process.saved_acked_positions.as_deref());
        let latencies = &self.pool.process.resync_latencies;
        while let Some(action) = state.poll_action(now) {
            match action {
                Action::Send { node, request } => {
                    let format = &self.pool.process.config.active_format;
                    let report = state.latency_reporter.poll_report(
                        latencies,
                        format,
                        (&node, &request),
                        now,
                    );
                    for request in [request].into_iter().chain(report) {
                        state
                            .link_wakers
                            .extend(self.pool.links.send_without_waking(&node, request));
                    }
                }
                Action::Complete { id, result, issue_time } => {
                    acked_positions
                        .inspect(|acked_positions| state.save_acked_position(acked_positions));
                    let finished = state.requests.complete_request(id, result);
                    state.samples.push(RequestSample::new(finished, issue_time, now));
                }
                Action::SwapRecord { expected_revision, record } => {
                    let known = StoredRecord {
                        revision: expected_revision,
                        record: state.coordinator.get_record().clone(),
                    };
                    let etcd_restart_id = state.coordinator.get_swap_etcd_restart_id();
                    tokio::spawn(self.clone().swap_record(known, record, etcd_restart_id));
                }
                Action::ReadRecord => _ = tokio::spawn(self.clone().read_record()),
                Action::QueryParent { id, query } => {
                    tokio::spawn(self.clone().query_parent(id, query));
                }
                Action::Report(event) => events.push(event),
                Action::Close(reason) => {
                    acked_positions.inspect(|acked_positions| {
                        state.update_final_acked_position(acked_positions, &reason)
                    });
                    state.requests.stop_forwarding();
                    state.close_reason = Some(reason);
                    break;
                }
            }
        }
        state.link_wakers.drain(..).for_each(Waker::wake);
        state.timer.set_deadline(state.coordinator.get_deadline(), !state.requests.is_busy(), now);
        state.polling_policy.record_state(state.requests.is_busy(), now);
        state.meter.record_requests(&state.samples);
        state.record_latencies(latencies, now);
        self.pool
            .process
            .slow_nodes
            .count_degraded_writes(state.coordinator.get_record(), &state.samples);
        self.pool.meter.record_requests(&mut state.samples);
        let status_change = self.publish_status(state);
        drop(guard);
        for event in events {
            self.pool.process.events.report_event(&self.name, event);
        }
        if let Some((previous, current)) = status_change {
            self.pool.process.events.report_status_change(&previous, &current);
        }
        output
    }

    pub fn inspect_coordinator<T>(&self, inspect: impl FnOnce(&Coordinator) -> T) -> T {
        inspect(&self.state.lock().coordinator)
    }

    pub fn get_links(&self) -> &mirrorvol_wire::LinkPool {
        &self.pool.links
    }

    /// Returns whether a request has been unanswered for `STALL_DURATION`.
    pub fn is_stalled(&self) -> bool {
        let time = self.pool.process.start_time.elapsed().saturating_sub(STALL_DURATION);
        self.state.lock().requests.has_request_from_before(time)
    }

    pub fn record_throttled_time(&self, duration: Duration) {
        self.state.lock().meter.record_throttled_time(duration);
    }

    pub fn take_load_sample(&self, gateway: &Name, interval: Duration) -> Option<VolumeSample> {
        self.state.lock().meter.take_sample(&self.name, gateway, interval)
    }

    /// Returns the previous and the new status if they differ.
    fn publish_status(&self, state: &DriverState) -> Option<(VolumeStatus, VolumeStatus)> {
        let published = self.status.borrow();
        let record = state.coordinator.get_record();
        let is_same_record = record.version == published.record.version;
        if is_same_record
            && published.close_reason == state.close_reason
            && published.availability == state.coordinator.get_availability()
            && published.is_settled == state.is_settled()
        {
            return None;
        }
        let record =
            if is_same_record { published.record.clone() } else { Arc::new(record.clone()) };
        drop(published);
        let status = state.build_status(record);
        Some((self.status.send_replace(status.clone()), status))
    }

    async fn swap_record(
        self: Arc<Self>,
        known: StoredRecord,
        record: Box<VolumeRecord>,
        etcd_restart_id: Option<u64>,
    ) {
        let StoredRecord { revision, record: known } = known;
        let metadata = &self.pool.process.metadata;
        let continuity = match select_swap_preparation(&known, &record) {
            SwapPreparation::CheckCluster => metadata.check_cluster().await.map(Some),
            SwapPreparation::RefreshContinuity => {
                metadata.refresh_continuity(&record).await.map(|()| metadata.get_continuity())
            }
            SwapPreparation::None => Ok(None),
        };
        let mut outcome = match continuity {
            Ok(continuity) if may_send_swap(&known, &record, etcd_restart_id, continuity) => {
                // A takeover omits the change if etcd has restarted before its swap.
                let list_change = self.list_change.as_deref().filter(|(list, _)| {
                    record.membership.epoch > known.membership.epoch
                        && record.attachments.build_list() == *list
                });
                let client = list_change.map_or(metadata, |(_, client)| client);
                client.replace_record(revision, &known, &record).await
            }
            Ok(_) => SwapOutcome::Unknown,
            Err(error) => {
                delay_if_outdated(&error).await;
                SwapOutcome::Unknown
            }
        };
        if let SwapOutcome::Conflict(stored) = &outcome
            && self.is_record_lost(&known, stored.as_deref()).await
        {
            outcome = SwapOutcome::Unknown;
        }
        // No write waits for the swap that acquires the record.
        if record.membership.epoch > known.membership.epoch
            && !matches!(outcome, SwapOutcome::Unknown | SwapOutcome::Refused)
        {
            let _ = metadata.refresh_continuity(&record).await;
        }
        self.apply_answer(|coordinator, now| coordinator.handle_swap_outcome(outcome, now));
    }

    async fn read_record(self: Arc<Self>) {
        let known = self.status.borrow().record.clone();
        let mut result =
            self.pool.process.metadata.read_record(&self.name).await.map_err(|error| {
                tracing::debug!(volume = %self.name, %error, "cannot read the volume record");
            });
        if let Ok(stored) = &result
            && self.is_record_lost(&known, stored.as_ref()).await
        {
            result = Err(());
        }
        if result.is_ok()
            && let Err(error) = self.pool.process.metadata.refresh_continuity(&known).await
        {
            delay_if_outdated(&error).await;
        }
        self.apply_answer(|coordinator, now| coordinator.handle_record_read(result, now));
    }

    fn get_parent_reader(&self) -> Arc<ParentReader> {
        let record = self.status.borrow().record.clone();
        let state = record.clone_state.as_ref().expect("only a clone reads a parent");
        OwnerPool(self.pool.clone()).get_parent_reader(&state.parent)
    }

    async fn query_parent(self: Arc<Self>, id: u64, query: ParentQuery) {
        let (reader, mut status) = (self.get_parent_reader(), self.status.subscribe());
        let result = tokio::select! {
            result = reader.answer_query(query) => result,
            _ = status.wait_for(|status| status.close_reason.is_some()) => return,
        };
        self.apply_input(|state, now| state.coordinator.handle_parent_reply(id, result, now));
    }

    /// Gives the coordinator an answer from etcd, after what is known of that etcd's history.
    fn apply_answer(self: &Arc<Self>, input: impl FnOnce(&mut Coordinator, Duration)) {
        self.apply_input(|state, now| {
            state.coordinator.set_continuity(self.pool.process.metadata.get_continuity());
            input(&mut state.coordinator, now);
        });
    }

    /// Reports a rollback that `stored` shows, and checks its requirements. If they fail, this delays
    /// the coordinator's next attempt.
    async fn is_record_lost(&self, known: &VolumeRecord, stored: Option<&StoredRecord>) -> bool {
        let stored = stored.map(|stored| &stored.record);
        if shows_rollback(known, stored) {
            self.rollback_report
                .call_once(|| self.pool.process.metadata.report_rolled_back_record(known));
        }
        let is_lost = match list_answer_requirements(known, stored) {
            Some(requirements) => self.check_requirements(known, requirements).await.is_err(),
            None => true,
        };
        if is_lost {
            sleep(LOST_RECORD_RETRY_DELAY).await;
        }
        is_lost
    }

    async fn check_requirements(
        &self,
        known: &VolumeRecord,
        requirements: &[AnswerRequirement],
    ) -> Result<(), MetadataError> {
        let metadata = &self.pool.process.metadata;
        for requirement in requirements {
            match requirement {
                AnswerRequirement::TrustedCluster => _ = metadata.check_cluster().await?,
                AnswerRequirement::DeletedVolume => {
                    metadata.check_deletion(&self.name, known.volume.id).await?
                }
            }
        }
        Ok(())
    }
}

/// The coordinator repeats its call until the cluster is rebuilt, which takes an operator.
async fn delay_if_outdated(error: &MetadataError) {
    if let MetadataError::Outdated(_) | MetadataError::Uninitialized = error {
        sleep(LOST_RECORD_RETRY_DELAY).await;
    }
}

impl DriverState {
    /// A bulk writer's latencies do not count, since its rate causes them.
    fn record_latencies(&mut self, latencies: &Mutex<ResyncLatencies>, now: Duration) {
        let samples =
            if self.coordinator.is_write_rate_limited() { &[] } else { &self.samples[..] };
        self.latency_reporter.record_requests(
            latencies,
            samples,
            self.coordinator.has_resync(),
            now,
        );
    }

    fn poll_action(&mut self, now: Duration) -> Option<Action> {
        self.coordinator.poll_action().or_else(|| {
            let has_new_requests = self.requests.poll_proof(&mut self.coordinator, now);
            let refused = self.requests.take_refused_writes().into_iter();
            self.samples.extend(refused.map(|request| RequestSample::new(request, None, now)));
            has_new_requests.then(|| self.coordinator.poll_action())?
        })
    }

    fn save_acked_position(&mut self, acked_positions: &SavedAckedPositions) {
        let VolumeRecord { volume, name, membership, .. } = self.coordinator.get_record();
        if let Some(position) = self.coordinator.get_acked_position()
            && self.saved_acked_position.is_none_or(|(saved, _)| saved != position)
        {
            self.saved_acked_position = Some((position, membership.epoch));
            acked_positions.save_acked_position(volume.id, name.clone(), position);
        }
    }

    /// A release publishes the acked position, unless a successor has acquired the record first.
    fn update_final_acked_position(
        &self,
        acked_positions: &SavedAckedPositions,
        reason: &CloseReason,
    ) {
        let record = self.coordinator.get_record();
        let Some((position, epoch)) = self.saved_acked_position else { return };
        match reason {
            CloseReason::Deleted => {
                acked_positions.remove_acked_position(record.volume.id, position)
            }
            CloseReason::Released if record.membership.epoch == epoch => {
                acked_positions.mark_recorded(record.volume.id, position)
            }
            _ => {}
        }
    }

    fn is_settled(&self) -> bool {
        self.owner_kind == OwnerKind::Controller && self.coordinator.is_settled()
    }

    fn build_status(&self, record: Arc<VolumeRecord>) -> VolumeStatus {
        VolumeStatus {
            record,
            availability: self.coordinator.get_availability(),
            is_settled: self.is_settled(),
            close_reason: self.close_reason.clone(),
        }
    }
}
