//! A gateway: the driver around the production `AttachmentManager` and `RequestTable`.

use std::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    time::Duration,
};

use mirrorvol_core::{
    attachment::{
        Access, Action, AttachmentManager, Client, CloseCause, ConnectionId, MetadataFailure,
        Observation, OpenRequest, Refusal, RequestSink, RequestTable, SocketState, WriterScope,
        list_competitors,
    },
    coordinator::IoReply,
    id::{AttachmentId, Incarnation, Name, OwnerId},
    record::{Owner, OwnerKind, StoredRecord, SwapOutcome, VolumeRecord},
};

use super::{
    World,
    guest::{Socket, SocketRole},
    owner::{ModelOwner, OwnerEvent},
};
use crate::{
    naming::create_name,
    violation::{CheckResult, ensure},
};

const IO_TIMEOUT: Duration = Duration::from_secs(5);

/// A request to the metadata store, or its answer in transit.
enum Call {
    Read,
    ReadAnswer(Option<Box<StoredRecord>>, Observation),
    Swap(i64, Box<VolumeRecord>),
    SwapAnswer(SwapOutcome),
}

pub struct Gateway {
    pub name: Name,
    /// The index into `World::host_bindings`.
    pub host: usize,
    pub is_paused: bool,
    pub is_metadata_blocked: bool,
    process: Option<GatewayProcess>,
}

struct GatewayProcess {
    name: Name,
    host: usize,
    incarnation: Incarnation,
    manager: AttachmentManager,
    requests: RequestTable<Rc<Socket>>,
    backlog: VecDeque<Rc<Socket>>,
    sockets: BTreeMap<ConnectionId, Rc<Socket>>,
    owner: Option<ModelOwner>,
    call: Option<Call>,
    watched_revision: i64,
    /// From the `Action::Bind` that precedes an `Action::Accept`.
    last_bound_id: Option<AttachmentId>,
}

impl Gateway {
    /// Two gateways share each host.
    pub fn new(index: usize) -> Self {
        let (name, host) = (create_name(format!("gateway{index}")), index / 2);
        Self { name, host, is_paused: false, is_metadata_blocked: false, process: None }
    }

    pub fn has_sockets(&self) -> bool {
        self.process.as_ref().is_some_and(|it| !it.sockets.is_empty() || !it.backlog.is_empty())
    }

    pub fn is_idle(&self) -> bool {
        self.process.as_ref().is_none_or(|process| process.manager.is_finished())
    }

    pub fn start_process(&mut self, world: &mut World) {
        world.metadata.notified_gateways.insert(self.name.clone());
        self.process.get_or_insert_with(|| GatewayProcess {
            name: self.name.clone(),
            incarnation: Incarnation(world.generate_id()),
            host: self.host,
            manager: AttachmentManager::new(self.name.clone()),
            requests: RequestTable::default(),
            backlog: VecDeque::new(),
            sockets: BTreeMap::new(),
            owner: None,
            call: None,
            last_bound_id: None,
            watched_revision: world.metadata.revision,
        });
    }

    pub fn kill_process(&mut self, world: &mut World) {
        let Some(process) = self.process.take() else { return };
        let sockets = process.sockets.values().chain(&process.backlog);
        sockets.for_each(|socket| socket.close_socket(CloseCause::Gateway));
        if let Some(Call::Swap(revision, record)) = process.call {
            world.metadata.delayed_swaps.push((revision, *record));
        }
        if let Some(ModelOwner { expected_revision: Some(revision), record, .. }) = process.owner {
            world.metadata.delayed_swaps.push((revision, record));
        }
    }

    pub fn connect_socket(&mut self, socket: Socket) -> Option<Rc<Socket>> {
        let backlog = &mut self.process.as_mut()?.backlog;
        backlog.push_back(socket.into());
        backlog.back().cloned()
    }

    pub fn run_step(&mut self, world: &mut World) -> CheckResult {
        let Some(process) = self.process.as_mut().filter(|_| !self.is_paused) else {
            return Ok(());
        };
        match (world.rng.u8(..10), &mut process.owner) {
            (0..2, _) => process.serve_sockets(world),
            (2..6, Some(owner)) if owner.expected_revision.is_none() => {
                let event = owner.contact_replicas(world)?;
                process.handle_owner_event(event, world);
            }
            _ if self.is_metadata_blocked || world.metadata.is_lost => process.fail_call(world),
            (6, Some(owner)) => {
                let event = owner.contact_metadata(world);
                process.handle_owner_event(event, world);
            }
            _ => process.contact_metadata(world),
        }
        process.perform_actions(world)
    }
}

impl GatewayProcess {
    fn edit_requests(
        &mut self,
        edit: impl FnOnce(&mut RequestTable<Rc<Socket>>, &mut dyn RequestSink),
    ) {
        match &mut self.owner {
            Some(owner) => edit(&mut self.requests, owner),
            None => edit(&mut self.requests, &mut ()),
        }
    }

    /// Accepts a connection, or reads from one. The end of a stream follows its unread requests.
    fn serve_sockets(&mut self, world: &mut World) {
        if let Some(socket) = self.backlog.pop_front() {
            let (id, new_id) = (ConnectionId(world.generate_id()), world.generate_attachment_id());
            let (client, expected_volume, certificate_serial) = (socket.client.clone(), None, None);
            self.report_bindings(world);
            let request = OpenRequest { client, new_id, expected_volume, certificate_serial };
            self.manager.open_connection(id, request, world.now);
            self.sockets.insert(id, socket);
        }
        for id in self.manager.list_rivals().into_iter().filter(|id| self.sockets[id].is_held()) {
            self.manager.handle_probe_answer(id, world.now);
        }
        for (id, socket) in self.sockets.clone() {
            // The requests in an abandoned socket arrive late, after their resent copies.
            let is_abandoned = socket.is_abandoned.get();
            if world.rng.u8(..if is_abandoned { 40 } else { 2 }) > 0 {
                continue;
            }
            let batch = socket.take_requests();
            if !batch.is_empty() {
                self.edit_requests(|table, sink| {
                    table.submit_batch(id, batch.into_iter(), sink, world.now)
                });
            } else if let Some(cause) =
                socket.get_close_cause().or(is_abandoned.then_some(CloseCause::Hangup))
            {
                self.manager.close_connection(id, cause, world.now);
                self.remove_socket(id);
            }
        }
    }

    fn report_bindings(&mut self, world: &World) {
        self.manager.handle_bindings(world.host_bindings[self.host].clone(), world.now);
    }

    fn remove_socket(&mut self, id: ConnectionId) {
        self.sockets.remove(&id).expect("the connection is open").close_socket(CloseCause::Gateway);
        self.edit_requests(|table, sink| table.remove_connection(id, sink));
    }

    fn handle_owner_event(&mut self, event: OwnerEvent, world: &mut World) {
        let owner = self.owner.as_ref().expect("the event is this owner's");
        match event {
            OwnerEvent::Status => {
                let (record, availability) = (owner.record.clone(), owner.availability.clone());
                self.manager.handle_owner_status(record.into(), availability, world.now);
            }
            OwnerEvent::Completed(id) => {
                _ = self.requests.complete_request(id, Ok(IoReply::Written))
            }
            OwnerEvent::Closed(reason) => {
                world.record_line(format_args!("{}: {reason}", self.name));
                if owner.is_busy() {
                    world.coverage.count_state("gateway: requests recalled");
                }
                self.owner = None;
                self.requests.recall_requests();
                self.manager.handle_owner_close(reason, world.now);
            }
        }
    }

    fn fail_call(&mut self, world: &mut World) {
        match self.call.take() {
            None => {}
            Some(Call::Read | Call::ReadAnswer(..)) => {
                let failure = MetadataFailure { message: "timeout".into(), is_transient: true };
                self.manager.handle_read(Err(failure), world.now);
            }
            Some(call) => {
                if let Call::Swap(revision, record) = call {
                    world.metadata.delayed_swaps.push((revision, *record));
                }
                self.manager.handle_swap_outcome(SwapOutcome::Unknown, world.now);
            }
        }
    }

    fn contact_metadata(&mut self, world: &mut World) {
        let (metadata, now) = (&mut world.metadata, world.now);
        metadata.registrations.insert(self.name.clone(), self.incarnation);
        if self.owner.is_none() && world.rng.bool() {
            if metadata.notified_gateways.remove(&self.name) {
                self.manager.schedule_read(now);
            }
            let revision = std::mem::replace(&mut self.watched_revision, metadata.revision);
            if revision != metadata.revision && !self.manager.is_finished() {
                self.manager.handle_record_change(metadata.get_record(), now);
            }
        }
        match self.call.take() {
            None => {}
            Some(Call::Read) => {
                self.call =
                    Some(Call::ReadAnswer(metadata.read_record(), self.observe_volume(world)));
            }
            Some(Call::Swap(revision, record)) => {
                self.call = Some(Call::SwapAnswer(metadata.swap_record(revision, *record)));
            }
            Some(Call::ReadAnswer(volume, observation)) => {
                // A watch that starts now first delivers the present record.
                self.watched_revision = 0;
                self.report_bindings(world);
                self.manager.handle_read(Ok((volume, observation)), now);
            }
            Some(Call::SwapAnswer(outcome)) => self.manager.handle_swap_outcome(outcome, now),
        }
        if self.manager.needs_binding_poll() {
            self.report_bindings(world);
        }
    }

    fn observe_volume(&self, world: &World) -> Observation {
        let metadata = &world.metadata;
        let competitors = metadata.get_record().map(|record| list_competitors(record, &self.name));
        let find_registration =
            |name: &Name| Some((name.clone(), *metadata.registrations.get(name)?));
        let explicit =
            metadata.iter_attachments().filter(|it| it.is_explicit() && it.gateway == self.name);
        let socket = SocketState::Listening { address: String::new() };
        Observation {
            is_isolated: false,
            is_registered: true,
            is_confirmed: metadata.is_confirmed(),
            live_gateways: competitors
                .into_iter()
                .flatten()
                .filter_map(find_registration)
                .collect(),
            sockets: explicit.map(|entry| (entry.id, socket.clone())).collect(),
        }
    }

    /// A socket's writer is its first connected process. So the connections of an exited process end
    /// before its successor's are decided, and a duplicate leaves while the guest is reconnecting.
    fn remove_predecessors(&mut self, world: &World) {
        let get_socket_id = |socket: &Socket| match socket.client {
            Client::ById { id, scope: WriterScope::Process(_), .. } => Some(id),
            _ => None,
        };
        let is_opening =
            |it: &&Rc<Socket>| it.role == SocketRole::Guest && it.access.get().is_none();
        let opening = self.sockets.values().filter(is_opening);
        let socket_ids: Vec<_> = opening.filter_map(|socket| get_socket_id(socket)).collect();
        for (id, socket) in self.sockets.clone() {
            if get_socket_id(&socket).is_some_and(|it| socket_ids.contains(&it))
                && !world.oracle.running_guests.contains(&socket.guest)
            {
                self.manager.close_connection(id, CloseCause::Client, world.now);
                self.remove_socket(id);
            }
        }
    }

    fn perform_actions(&mut self, world: &mut World) -> CheckResult {
        self.remove_predecessors(world);
        self.requests.expire_requests(&(), IO_TIMEOUT, world.now);
        self.manager
            .set_requests_waiting(self.requests.find_first_waiting_time().is_some(), world.now);
        while let Some(action) = self.manager.poll_action(world.now) {
            self.perform_action(action, world)?;
        }
        Ok(())
    }

    fn perform_action(&mut self, action: Action, world: &mut World) -> CheckResult {
        let name = self.name.clone();
        match action {
            Action::ReadVolume => self.call = Some(Call::Read),
            Action::SwapRecord { stored, record } => {
                world.record_line(format_args!("{name}: swap to {:?}", record.attachments));
                self.call = Some(Call::Swap(stored.revision, record));
            }
            Action::Acquire { stored, record } => {
                world.record_line(format_args!("{name}: acquire with {:?}", record.attachments));
                let (incarnation, id) = (self.incarnation, OwnerId(world.generate_id()));
                let owner = Owner { kind: OwnerKind::Gateway, name, incarnation, id };
                let former = self.owner.replace(ModelOwner::new(owner, stored.revision, *record));
                assert!(former.is_none(), "{} has two owners", self.name);
            }
            Action::StartForwarding => {
                for socket in self.sockets.values().filter(|socket| socket.is_writable()) {
                    self.check_exclusive_writer(socket, world)?;
                }
                self.edit_requests(|table, sink| table.start_forwarding(sink, world.now));
            }
            Action::Release => {
                self.requests.stop_forwarding();
                self.owner.as_mut().expect("the volume is owned").is_releasing = true;
            }
            Action::Bind(binding) => {
                let bindings = &mut world.host_bindings[self.host];
                bindings.retain(|other| !binding.replaces_binding(other));
                let is_running = world.oracle.running_guests.contains(&binding.process.pid);
                self.last_bound_id = Some(binding.id);
                bindings.extend(is_running.then_some(binding));
            }
            Action::Unbind(binding) => world.host_bindings[self.host].retain(|it| *it != binding),
            Action::Accept { connection, access, .. } => {
                self.accept_connection(connection, access, world)?
            }
            Action::Close { connection, refusal } => {
                self.check_closure(&self.sockets[&connection], &refusal, world)?;
                self.remove_socket(connection);
            }
        }
        Ok(())
    }

    fn accept_connection(
        &mut self,
        id: ConnectionId,
        access: Access,
        world: &mut World,
    ) -> CheckResult {
        let (socket, name) = (self.sockets[&id].clone(), &self.name);
        let guest = socket.guest;
        world.record_line(format_args!("{name}: accept {guest} {access:?}"));
        ensure!(
            socket.role != SocketRole::Foreign,
            ForeignAccess,
            "{name} accepted {:?}",
            socket.client
        );
        world.oracle.check_export(guest, name, access)?;
        socket.attachment_id.set(match &socket.client {
            Client::ByName(_) => self.last_bound_id.take(),
            Client::ById { id, .. } => Some(*id),
        });
        if access == Access::ReadWrite {
            self.check_exclusive_writer(&socket, world)?;
        }
        socket.access.set(Some(access));
        self.edit_requests(|table, sink| table.add_connection(id, socket.clone(), sink));
        if socket.role == SocketRole::Duplicate {
            world.coverage.count_state("guest: second client of an attachment");
            self.manager.close_connection(id, CloseCause::ClientWithoutWrites, world.now);
            self.remove_socket(id);
        }
        Ok(())
    }

    fn check_exclusive_writer(&self, socket: &Socket, world: &World) -> CheckResult {
        // A duplicate shares its guest's permits to write beside other clients.
        let writers = (self.sockets.values().filter(|other| other.is_writable()))
            .filter(|other| {
                socket.role == SocketRole::Guest
                    || (other.attachment_id == socket.attachment_id
                        && !(self.is_cached_record_shared() && other.client != socket.client))
            })
            .map(|other| other.guest);
        let is_owner_fenced = self.owner.as_ref().is_some_and(|ModelOwner { record, .. }| {
            world.replicas[&record.volume.id].is_owner_refused(record)
        });
        let is_revocation_unknown = is_owner_fenced && self.is_cached_record_shared();
        world.oracle.check_exclusive_writer(socket.guest, writers, is_revocation_unknown)
    }

    fn is_cached_record_shared(&self) -> bool {
        self.manager.get_record().is_some_and(|record| record.attachments.is_shared())
    }

    /// No fault of the metadata store or the controller may close an attached client's connection.
    fn check_closure(&self, socket: &Socket, refusal: &Refusal, world: &mut World) -> CheckResult {
        let (name, client) = (&self.name, &socket.client);
        world.record_line(format_args!("{name}: close {}: {refusal}", socket.guest));
        if *refusal == Refusal::Fenced {
            world.coverage.count_state("guest: fenced");
        }
        let can_write = socket.access.get() == Some(Access::ReadWrite);
        let has_ended =
            |id| world.metadata.ended_attachments.contains(&(id, name.clone(), can_write));
        let is_attached = socket.attachment_id.get().is_some_and(|id| !has_ended(id));
        ensure!(!is_attached, Unavailable, "{name} closed {client:?}: {refusal}");
        Ok(())
    }
}
