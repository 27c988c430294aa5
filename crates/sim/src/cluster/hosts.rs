//! Gateways and controllers: the driver around each `Coordinator`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mirrorvol_core::{
    clones::{ParentError, ParentReply},
    continuity::Term,
    coordinator::{Action, CloseReason, Coordinator, RequestId},
    counter::Epoch,
    health::Health,
    id::{Incarnation, OwnerId},
    lineage::Position,
    message::{OwnerRequest, Reply, Request},
    metadata_trust::filter_watch_event,
    record::{Availability, Owner, OwnerKind, SwapOutcome, VolumeRecord},
    saved_acked_position::SavedAckedPosition,
    store::Store,
};

use super::{Call, Channel, Cluster, Message, Notification, ParentCall, Process, Volume};
use crate::{
    naming::{HostIndex, NodeIndex, VolumeIndex, get_host_name, get_node_index, get_node_name},
    oracle::{Operation, OwnerKnowledge},
    violation::{CheckResult, ensure},
};

#[derive(Clone, Copy, Debug, Hash)]
enum CallKind {
    Swap,
    Read,
}

#[derive(Clone, Hash)]
struct ActiveOwner {
    coordinator: Coordinator,
    id: OwnerId,
    /// The epoch that it has acquired or tries to acquire.
    epoch: Epoch,
    /// The metadata store's term at its start. Only an etcd restart or a rebuild starts another.
    first_term: Term,
    /// `Term::rebuilt_at_ms` at its start, or at its last successful swap.
    last_rebuild_ms: u64,
    is_releasing: bool,
    /// The version from which its first swap's change derives, if it has one.
    changed_version: Option<u64>,
    awaited_calls: BTreeMap<u32, CallKind>,
    requests: BTreeSet<RequestId>,
    /// Clients that have left. The coordinator may still complete their requests.
    departed_clients: BTreeSet<u64>,
    knowledge: OwnerKnowledge,
}

/// Returns whether only an owner that has proved a member current sends `request`.
fn implies_proof(request: &Request) -> bool {
    use OwnerRequest::{BeginResync, Inspect, Prepare, Read, Write};
    match request {
        // A promotion gives up writes only once it is committed.
        Request::Owner { body: Prepare(entry), .. } => !entry.is_forced(),
        Request::Owner { body, .. } => {
            matches!(body, Write { .. } | Read { .. } | Inspect { .. } | BeginResync(_))
        }
        _ => false,
    }
}

#[derive(Clone, Hash)]
pub(super) struct Host {
    kind: OwnerKind,
    volume: VolumeIndex,
    incarnation: u64,
    owner_count: u64,
    call_count: u32,
    owner: Option<ActiveOwner>,
    /// The acknowledged position at the last reply to a client. It survives a crash of the process.
    saved_acked_position: Option<SavedAckedPosition>,
    /// Otherwise it answers an acked position request without `saved_acked_position`, as after a
    /// loss of its files. Other owners' proofs then depend on the replicas' evidence alone.
    is_acked_position_published: bool,
}

impl Host {
    pub fn new(kind: OwnerKind, volume: VolumeIndex) -> Self {
        Self {
            kind,
            volume,
            incarnation: 1,
            owner_count: 0,
            call_count: 0,
            owner: None,
            saved_acked_position: None,
            is_acked_position_published: false,
        }
    }
}

impl<S: Store> Cluster<S> {
    pub fn get_host_volume(&self, host: HostIndex) -> VolumeIndex {
        self.hosts[host].volume
    }

    pub fn get_host_identity(&self, host: HostIndex) -> (OwnerKind, Incarnation) {
        (self.hosts[host].kind, Incarnation(self.hosts[host].incarnation))
    }

    pub fn list_hosts(&self, volume: VolumeIndex, kind: OwnerKind) -> Vec<HostIndex> {
        let is_match = |host: &Host| host.volume == volume && host.kind == kind;
        (0..self.hosts.len()).filter(|&host| is_match(&self.hosts[host])).collect()
    }

    pub fn get_coordinator(&self, host: HostIndex) -> Option<&Coordinator> {
        self.hosts[host].owner.as_ref().map(|owner| &owner.coordinator)
    }

    pub fn get_coordinator_mut(&mut self, host: HostIndex) -> Option<&mut Coordinator> {
        self.hosts[host].owner.as_mut().map(|owner| &mut owner.coordinator)
    }

    pub fn iterate_saved_acked_positions(
        &self,
        volume: VolumeIndex,
    ) -> impl Iterator<Item = SavedAckedPosition> {
        self.hosts
            .iter()
            .filter(move |host| host.volume == volume)
            .filter_map(|it| it.saved_acked_position)
    }

    pub fn take_saved_acked_position(&mut self, host: HostIndex) -> Option<SavedAckedPosition> {
        self.hosts[host].saved_acked_position.take()
    }

    pub fn enable_acked_position_publication(&mut self) {
        self.hosts.iter_mut().for_each(|host| host.is_acked_position_published = true);
    }

    /// Returns the gateway without an owner whose saved acked position the record of `volume`
    /// requests, and the acked position of its answer.
    pub fn find_acked_position_answer(
        &self,
        volume: VolumeIndex,
    ) -> Option<(HostIndex, Option<SavedAckedPosition>)> {
        let gateway = self.get_record(volume).find_requested_gateway()?;
        let index = (0..self.hosts.len()).find(|&host| get_host_name(host) == *gateway)?;
        let host = &self.hosts[index];
        let can_write =
            !self.is_marked_outdated && !self.is_metadata_full && !self.is_deleted(volume);
        (host.owner.is_none() && can_write).then_some((
            index,
            host.saved_acked_position.filter(|_| host.is_acked_position_published),
        ))
    }

    pub fn is_releasing(&self, host: HostIndex) -> bool {
        self.hosts[host].owner.as_ref().is_some_and(|owner| owner.is_releasing)
    }

    pub fn count_requests(&self, host: HostIndex, client: u64) -> usize {
        let requests = self.hosts[host].owner.iter().flat_map(|owner| &owner.requests);
        requests.filter(|id| id.client == client).count()
    }

    /// Returns the host whose running coordinator the record names as the owner.
    pub fn find_owner(&self, volume: VolumeIndex) -> Option<HostIndex> {
        let id = self.get_record(volume).membership.owner.as_ref()?.id;
        self.hosts.iter().position(|host| host.owner.as_ref().is_some_and(|owner| owner.id == id))
    }

    /// Starts a takeover on a host without a coordinator. It force-promotes `promoted_node`.
    pub fn start_owner(
        &mut self,
        host: HostIndex,
        promoted_node: Option<NodeIndex>,
    ) -> CheckResult {
        self.create_owner(host, promoted_node);
        self.flush_host(host)
    }

    /// Starts a takeover whose first swap writes `changed`, which derives from the stored record.
    pub fn start_owner_with_change(
        &mut self,
        host: HostIndex,
        changed: VolumeRecord,
    ) -> CheckResult {
        self.create_owner(host, None);
        let owner = self.hosts[host].owner.as_mut().expect("the host has a coordinator");
        owner.changed_version = Some(changed.version);
        owner.coordinator = owner.coordinator.clone().with_record_change(changed.into());
        self.flush_host(host)
    }

    fn create_owner(&mut self, host: HostIndex, promoted_node: Option<NodeIndex>) {
        let (stored, continuity) =
            (self.read_record(self.hosts[host].volume), self.check_continuity());
        let state = &mut self.hosts[host];
        assert!(state.owner.is_none(), "host {host} already has a coordinator");
        state.owner_count += 1;
        let id = OwnerId((host as u64) << 32 | state.owner_count);
        let name = get_host_name(host);
        let incarnation = Incarnation(state.incarnation);
        let owner = Owner { kind: state.kind, name, incarnation, id };
        let (config, epoch) =
            (self.coordinator_config.clone(), stored.record.membership.epoch.get_next());
        let mut coordinator = match promoted_node.map(get_node_name) {
            Some(node) => Coordinator::new_promotion(config, owner, stored, node, self.now),
            None => Coordinator::new(config, owner, stored, self.now),
        };
        coordinator.set_continuity(continuity);
        if promoted_node.is_none() {
            coordinator.enable_clone_copy(self.now);
        }
        coordinator.set_saved_acked_position(state.saved_acked_position);
        state.owner = Some(ActiveOwner {
            coordinator,
            id,
            epoch,
            first_term: self.continuity.terms.last,
            last_rebuild_ms: self.continuity.terms.last.rebuilt_at_ms,
            is_releasing: false,
            changed_version: None,
            awaited_calls: BTreeMap::new(),
            requests: BTreeSet::new(),
            departed_clients: BTreeSet::new(),
            knowledge: OwnerKnowledge::from_continuity(continuity),
        });
    }

    pub fn release_owner(&mut self, host: HostIndex) -> CheckResult {
        if let Some(owner) = self.hosts[host].owner.as_mut().filter(|owner| !owner.is_releasing) {
            owner.is_releasing = true;
            owner.coordinator.release(self.now);
        }
        self.flush_host(host)
    }

    /// Kills the process. The next `start_owner` runs in a new one.
    pub fn crash_host(&mut self, host: HostIndex, count_survivors: impl FnMut(usize) -> usize) {
        self.hosts[host].incarnation += 1;
        self.network.disconnect_process(Process::Host(host), count_survivors);
        self.close_owner(host, None);
    }

    fn close_owner(&mut self, host: HostIndex, reason: Option<CloseReason>) {
        let Some(owner) = self.hosts[host].owner.take() else { return };
        let oracle = &mut self.volumes[self.hosts[host].volume].oracle;
        let requests = owner.requests.into_iter();
        let unanswered = requests.map(|id| (id, oracle.abandon_request(id))).collect();
        self.notifications.push((host, Notification::Closed { reason, unanswered }));
    }

    /// Requires a coordinator on `host`. `flush_process` must follow.
    pub fn submit_operation(
        &mut self,
        host: HostIndex,
        client: u64,
        operation: Operation,
    ) -> RequestId {
        let Host { volume, owner, .. } = &mut self.hosts[host];
        let owner = owner.as_mut().expect("the host has a coordinator");
        let (tag, request) = self.volumes[*volume].oracle.start_request(operation, owner.epoch);
        let id = RequestId { client, tag };
        owner.requests.insert(id);
        owner.coordinator.set_contended(tag % 2 == 1);
        owner.coordinator.submit_request(id, request, self.now);
        id
    }

    /// The client leaves, unnoticed by its gateway. Returns the requests that it has to resend.
    pub fn disconnect_client(&mut self, host: HostIndex, client: u64) -> Vec<Operation> {
        let Host { volume, owner: Some(owner), .. } = &mut self.hosts[host] else {
            return Vec::new();
        };
        owner.departed_clients.insert(client);
        let oracle = &mut self.volumes[*volume].oracle;
        let requests = owner.requests.extract_if(.., |id| id.client == client);
        requests.map(|id| oracle.abandon_request(id)).collect()
    }

    /// The gateway notices the clients that have left, as it must before it accepts another.
    pub fn cancel_departed_clients(&mut self, host: HostIndex) -> CheckResult {
        self.flush_host(host)?;
        if let Some(owner) = &mut self.hosts[host].owner {
            for client in std::mem::take(&mut owner.departed_clients) {
                owner.coordinator.cancel_client(client);
            }
        }
        self.flush_host(host)
    }

    /// `flush_process` must follow.
    pub fn answer_parent_call(
        &mut self,
        call: &ParentCall,
        result: Result<ParentReply, ParentError>,
    ) {
        if let Some(owner) =
            self.hosts[call.host].owner.as_mut().filter(|it| it.id == call.owner_id)
        {
            owner.coordinator.handle_parent_reply(call.id, result, self.now);
        }
    }

    pub fn is_call_awaited(&self, call: Call) -> bool {
        let owner = self.hosts[call.host].owner.as_ref();
        owner.is_some_and(|owner| owner.awaited_calls.contains_key(&call.number))
    }

    /// The caller holds the record, so no earlier rebuild explains its end.
    pub(super) fn record_successful_swap(&mut self, call: Call) {
        let owner = self.hosts[call.host].owner.as_mut();
        if let Some(owner) = owner.filter(|owner| owner.awaited_calls.contains_key(&call.number)) {
            owner.last_rebuild_ms = self.continuity.terms.last.rebuilt_at_ms;
        }
    }

    /// Reports a timeout to the caller. A request that is still in transit stays there.
    pub fn time_out_call(&mut self, call: Call) -> CheckResult {
        let Some(owner) = &mut self.hosts[call.host].owner else { return Ok(()) };
        self.network.pop_message(Channel::MetadataReply(call));
        match owner.awaited_calls.remove(&call.number) {
            Some(CallKind::Swap) => {
                owner.coordinator.handle_swap_outcome(SwapOutcome::Unknown, self.now)
            }
            Some(CallKind::Read) => owner.coordinator.handle_record_read(Err(()), self.now),
            None => {}
        }
        self.flush_host(call.host)
    }

    pub fn exchange_latencies(
        &mut self,
        host: HostIndex,
        monitors: &mut BTreeMap<HostIndex, Health>,
    ) {
        let kind = self.hosts[host].kind;
        if let Some(owner) = &mut self.hosts[host].owner {
            let create_monitor = || Health::new(kind, self.coordinator_config.eject_timeout);
            let health = monitors.entry(host).or_insert_with(create_monitor);
            owner.coordinator.exchange_latencies(health, self.now);
            // A host has one volume, which has adopted the verdicts.
            health.take_events();
        }
    }

    pub(super) fn get_host_deadline(&self, host: HostIndex) -> Option<Duration> {
        let owner = self.hosts[host].owner.as_ref()?;
        let deadlines = self.get_audit_time(host).into_iter();
        Some(deadlines.fold(owner.coordinator.get_deadline(), Duration::min))
    }

    pub(super) fn tick_host(&mut self, host: HostIndex) {
        self.audit_watch(host);
        let Some(owner) = &mut self.hosts[host].owner else { return };
        owner.coordinator.handle_tick(self.now);
    }

    pub(super) fn deliver_to_host(&mut self, host: HostIndex, channel: Channel, message: Message) {
        let continuity = self.check_continuity();
        let oracle = &self.volumes[self.hosts[host].volume].oracle;
        let Some(ActiveOwner { coordinator, awaited_calls, knowledge, .. }) =
            &mut self.hosts[host].owner
        else {
            return;
        };
        let now = self.now;
        if channel.get_ends().0 == Process::Metadata {
            coordinator.set_continuity(continuity);
            knowledge.record_continuity(continuity);
        }
        match (channel, message) {
            (Channel::Replies(connection), Message::Reply(Reply::Owner { session, body, .. })) => {
                knowledge.record_reply(oracle, connection.node, session, &body);
                if self.continuity.covers_record(coordinator.get_record()) {
                    knowledge.record_confirmed_answers();
                }
                coordinator.handle_reply(&get_node_name(connection.node), session, body, now);
            }
            (Channel::Replies(connection), Message::Closed) => {
                knowledge.end_session(connection.node);
                coordinator.handle_link_failure(&get_node_name(connection.node), now);
            }
            (Channel::Watch(_), Message::Record(stored)) => {
                let stored = filter_watch_event(coordinator.get_record(), stored.map(|it| *it));
                coordinator.handle_record_change(stored, now);
            }
            (Channel::MetadataReply(call), message) => {
                match (awaited_calls.remove(&call.number), message) {
                    (Some(_), Message::SwapOutcome(outcome)) => {
                        coordinator.handle_swap_outcome(outcome, now)
                    }
                    (Some(_), Message::Record(stored)) => {
                        coordinator.handle_record_read(Ok(stored.map(|stored| *stored)), now)
                    }
                    (Some(_), Message::ReadFailed) => coordinator.handle_record_read(Err(()), now),
                    _ => {}
                }
            }
            (channel, message) => unreachable!("host {host} received {message:?} on {channel:?}"),
        }
    }

    pub(super) fn flush_host(&mut self, host: HostIndex) -> CheckResult {
        while let Some(action) =
            self.hosts[host].owner.as_mut().and_then(|owner| owner.coordinator.poll_action())
        {
            self.perform_action(host, action)?;
        }
        Ok(())
    }

    /// Returns what the other running owners of its volume have acknowledged, and the saved acked
    /// positions that are published on request, until `host` has a proof.
    fn list_live_positions(&self, host: HostIndex) -> Vec<Position> {
        if self.hosts[host].owner.as_ref().is_none_or(|owner| owner.knowledge.has_proof()) {
            return Vec::new();
        }
        (0..self.hosts.len())
            .filter(|&other| other != host && self.hosts[other].volume == self.hosts[host].volume)
            .filter_map(|other| {
                let Host { saved_acked_position, is_acked_position_published, .. } =
                    self.hosts[other];
                let position =
                    self.get_coordinator(other).and_then(Coordinator::get_acked_position);
                position
                    .or(saved_acked_position.filter(|_| is_acked_position_published))
                    .map(SavedAckedPosition::get_position)
            })
            .collect()
    }

    fn perform_action(&mut self, host: HostIndex, action: Action) -> CheckResult {
        let live_positions = self.list_live_positions(host);
        let Host { volume, owner, saved_acked_position, .. } = &mut self.hosts[host];
        let owner = owner.as_mut().expect("the action came from this coordinator");
        let Volume { oracle, is_deleted, outdated_record, .. } = &mut self.volumes[*volume];
        let availability = owner.coordinator.get_availability();
        if matches!(availability, Availability::Writable | Availability::ReadOnly)
            || matches!(&action, Action::Send { request, .. } if implies_proof(request))
        {
            oracle.record_proof(
                &mut owner.knowledge,
                owner.coordinator.get_record(),
                outdated_record.as_ref().unwrap_or(oracle.get_record()).get_head_id(),
                &live_positions,
            );
        }
        match action {
            Action::Send { node, request } => {
                let node = get_node_index(&node);
                if let Request::Owner { session, body, .. } = &request {
                    owner.knowledge.record_request(node, *session, body);
                }
                let is_running = self.nodes[node].is_running();
                self.network.send_request(Process::Host(host), node, is_running, request);
            }
            Action::SwapRecord { record, .. } => {
                let expected = Box::new(owner.coordinator.get_record().clone());
                owner.knowledge.check_confirmation(&expected, &record)?;
                self.start_call(host, CallKind::Swap, Message::SwapRecord { expected, record });
            }
            Action::ReadRecord => self.start_call(host, CallKind::Read, Message::ReadRecord),
            Action::QueryParent { id, query } => {
                self.parent_calls.push(ParentCall { host, owner_id: owner.id, id, query });
            }
            Action::Complete { id, .. } if owner.departed_clients.contains(&id.client) => {}
            Action::Complete { id, result, .. } => {
                *saved_acked_position =
                    owner.coordinator.get_acked_position().or(*saved_acked_position);
                owner.requests.remove(&id);
                oracle.check_reply(&owner.knowledge, id, &result)?;
                self.notifications.push((host, Notification::Completed { id, result }));
            }
            Action::Report(event) => {
                oracle.record_event(&mut owner.knowledge, &event);
                self.notifications.push((host, Notification::Reported(event)));
            }
            Action::Close(reason) => {
                let is_explained = match reason {
                    // A restored record reuses epochs, and may name an older head than the replicas.
                    CloseReason::Contended
                    | CloseReason::Fenced
                    | CloseReason::MetadataOutdated
                        if oracle.is_affected_by_restore(owner.epoch) =>
                    {
                        true
                    }
                    // A rebuild fences the owner or marks its record before it raises the epoch.
                    CloseReason::Contended
                    | CloseReason::Fenced
                    | CloseReason::MetadataOutdated
                        if owner.last_rebuild_ms < self.continuity.terms.last.rebuilt_at_ms =>
                    {
                        true
                    }
                    CloseReason::MetadataOutdated => {
                        oracle.has_lost_growth(owner.coordinator.get_record())
                    }
                    CloseReason::MetadataRestarted => {
                        owner.first_term != self.continuity.terms.last
                    }
                    CloseReason::Released => owner.is_releasing,
                    CloseReason::Contended => {
                        let record = outdated_record.as_ref().unwrap_or(oracle.get_record());
                        record.membership.epoch >= owner.epoch
                            || owner.changed_version.is_some_and(|it| it < record.version)
                    }
                    CloseReason::Fenced => oracle.get_record().membership.epoch > owner.epoch,
                    CloseReason::Deleted => *is_deleted,
                    CloseReason::NewerReplicaFound { ref node } => {
                        // A rebuild, too, can give up writes of which an unfinished copy knows.
                        owner.knowledge.is_exempt()
                            || (owner.knowledge.has_pre_reset_answer(get_node_index(node))
                                && oracle.is_affected_by_restore(owner.epoch))
                    }
                    CloseReason::SavedAckedPositionMissing { sequence } => {
                        let record = owner.coordinator.get_record();
                        let acked_sequence = match record.membership.head {
                            // An owner without a generation of its own stays at the position of its proof.
                            Some(_) => {
                                (owner.coordinator.get_acked_position().map(|it| it.sequence))
                                    .or(owner.knowledge.get_adopted_sequence())
                            }
                            None => Some(Default::default()),
                        };
                        oracle.has_reset_below(sequence)
                            || acked_sequence.is_some_and(|it| {
                                oracle.lacks_erased_acked_position(record, it, sequence)
                            })
                    }
                    CloseReason::PromotionFailed { .. } => true,
                };
                ensure!(is_explained, UnexpectedError, "host {host} closed: {reason}");
                self.close_owner(host, Some(reason));
            }
        }
        Ok(())
    }

    fn start_call(&mut self, host: HostIndex, kind: CallKind, message: Message) {
        let Host { call_count, owner, .. } = &mut self.hosts[host];
        *call_count += 1;
        owner.as_mut().expect("the caller is running").awaited_calls.insert(*call_count, kind);
        let call = Call { host, number: *call_count };
        self.network.push_message(Channel::MetadataRequest(call), message);
    }
}
