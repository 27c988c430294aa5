//! A gateway: the driver around the production `AttachmentManager` and `RequestTable`.

use std::{
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    time::Duration,
};

use mirrorvol_core::{
    attachment::{
        Access, Action, Attachment, AttachmentManager, CloseCause, ConnectionId, MetadataFailure,
        Observation, ProcessIdentity, Refusal, RequestSink, RequestTable, SavedClients,
        SocketState, StoredVolume, WriterChange, list_competitors,
    },
    coordinator::IoReply,
    id::{Incarnation, Name, OwnerId, VolumeId},
    record::{Owner, OwnerKind, SwapOutcome, VolumeRecord},
};

use super::{
    World,
    guest::Socket,
    is_attached,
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
    ReadAnswer(StoredVolume, Box<Observation>),
    Swap(i64, Box<VolumeRecord>),
    SwapAnswer(SwapOutcome),
}

pub struct Gateway {
    pub name: Name,
    pub is_paused: bool,
    pub is_metadata_blocked: bool,
    process: Option<GatewayProcess>,
    /// The files on the gateway's host, while no process runs.
    saved_writer_changes: Vec<WriterChange>,
    saved_clients: SavedClients,
}

struct GatewayProcess {
    name: Name,
    incarnation: Incarnation,
    manager: AttachmentManager,
    requests: RequestTable<Rc<Socket>>,
    backlog: VecDeque<Rc<Socket>>,
    sockets: BTreeMap<ConnectionId, Rc<Socket>>,
    owner: Option<ModelOwner>,
    call: Option<Call>,
    watched_revision: i64,
    saved_clients: SavedClients,
    saved_writer_changes: Vec<WriterChange>,
}

impl Gateway {
    pub fn new(index: usize) -> Self {
        let name = create_name(format!("gateway{index}"));
        Self {
            name,
            is_paused: false,
            is_metadata_blocked: false,
            process: None,
            saved_writer_changes: Vec::new(),
            saved_clients: SavedClients::default(),
        }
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
            manager: AttachmentManager::new(
                self.name.clone(),
                self.saved_writer_changes.clone(),
                self.saved_clients.clone(),
            ),
            saved_clients: self.saved_clients.clone(),
            saved_writer_changes: self.saved_writer_changes.clone(),
            requests: RequestTable::default(),
            backlog: VecDeque::new(),
            sockets: BTreeMap::new(),
            owner: None,
            call: None,
            watched_revision: world.metadata.revision,
        });
    }

    pub fn kill_process(&mut self, world: &mut World) {
        let Some(process) = self.process.take() else { return };
        self.saved_writer_changes = process.saved_writer_changes;
        self.saved_clients = process.saved_clients;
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
            _ if self.is_metadata_blocked => process.fail_call(world),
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
            self.manager.open_connection(
                id,
                socket.client.clone(),
                socket.get_writer_scope(),
                new_id,
                None,
                world.now,
            );
            self.sockets.insert(id, socket);
            self.report_exits(world);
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
                socket.get_close_cause().or(is_abandoned.then_some(CloseCause::Timeout))
            {
                if (cause, socket.access.get())
                    == (CloseCause::HangupWithoutWrites, Some(Access::ReadWrite))
                {
                    world.oracle.exports_with_hangup.insert((socket.guest, self.name.clone()));
                }
                self.manager.close_connection(id, cause, world.now);
                self.remove_socket(id);
            }
        }
    }

    fn report_exits(&mut self, world: &World) {
        let exited_processes = select_exited(self.manager.list_unconnected_processes(), world);
        self.manager.handle_process_exits(&exited_processes, world.now);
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
                let has_answered_read = self.requests.recall_requests();
                self.manager.handle_owner_close(reason, has_answered_read, world.now);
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
                self.call = Some(Call::ReadAnswer(
                    metadata.volume.clone(),
                    self.observe_volume(world).into(),
                ));
            }
            Some(Call::Swap(revision, record)) => {
                self.call = Some(Call::SwapAnswer(metadata.swap_record(revision, *record)));
            }
            Some(Call::ReadAnswer(volume, observation)) => {
                // A watch that starts now first delivers the present record.
                self.watched_revision = 0;
                self.manager.handle_read(Ok((volume, *observation)), now);
            }
            Some(Call::SwapAnswer(outcome)) => self.manager.handle_swap_outcome(outcome, now),
        }
        if self.call.is_none() {
            self.report_exits(world);
        }
    }

    fn observe_volume(&self, world: &World) -> Observation {
        let metadata = &world.metadata;
        let competitors = metadata.get_record().map(|record| list_competitors(record, &self.name));
        let find_registration =
            |name: &Name| Some((name.clone(), *metadata.registrations.get(name)?));
        let iter_own = || metadata.get_attachments().iter_on_gateway(&self.name);
        let mut processes = self.manager.list_known_processes();
        processes.extend(iter_own().flat_map(Attachment::iter_processes).cloned());
        let socket = SocketState::Listening { path: String::new() };
        Observation {
            rebuilt_at_ms: Some(0),
            gap_id: 0,
            pending_restoration: None,
            has_complete_state: true,
            has_lost_state: false,
            rebuild_ticks: 0,
            boot_id: String::new(),
            is_registered: true,
            certificate_serials: Vec::new(),
            write_evidence: self.requests.list_write_evidence(),
            live_gateways: competitors
                .into_iter()
                .flatten()
                .filter_map(find_registration)
                .collect(),
            exited_processes: select_exited(processes, world),
            sockets: iter_own()
                .filter(|it| it.is_explicit())
                .map(|it| (it.id, socket.clone()))
                .collect(),
        }
    }

    fn perform_actions(&mut self, world: &mut World) -> CheckResult {
        self.requests.expire_requests(IO_TIMEOUT, world.now);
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
            Action::SaveWriterChanges(changes) => self.saved_writer_changes = changes,
            Action::SaveClients(clients) => self.saved_clients = *clients,
            Action::Accept { connection, access, .. } => {
                let socket = self.sockets[&connection].clone();
                world.record_line(format_args!("{name}: accept {} {access:?}", socket.guest));
                world.oracle.check_export(socket.guest, &name, access)?;
                if access == Access::ReadWrite {
                    self.check_exclusive_writer(&socket, world)?;
                }
                socket.access.set(Some(access));
                socket.was_opened_while_shared.set(self.is_cached_record_shared());
                socket.admitting_record.set(self.get_cached_version());
                if socket.is_duplicate {
                    // With a writable export it took the guest's role, which the gateway cannot notice.
                    let is_second = access == Access::ReadOnly
                        && self
                            .sockets
                            .values()
                            .any(|it| it.client == socket.client && it.is_writable());
                    if is_second {
                        world.coverage.count_state("guest: second TCP client");
                    }
                    socket.close_socket(if is_second {
                        CloseCause::Client
                    } else {
                        CloseCause::Gateway
                    });
                }
                self.edit_requests(|table, sink| table.add_connection(connection, socket, sink));
            }
            Action::Close { connection, refusal } => {
                self.check_closure(&self.sockets[&connection], &refusal, world)?;
                self.remove_socket(connection);
            }
        }
        Ok(())
    }

    fn check_exclusive_writer(&self, socket: &Socket, world: &World) -> CheckResult {
        // A duplicate shares its guest's permits to write beside other clients.
        let writers = (self.sockets.values().filter(|other| other.is_writable()))
            .filter(|other| !socket.is_duplicate || other.client == socket.client)
            .map(|other| other.guest);
        let is_owner_fenced = self.owner.as_ref().is_some_and(|ModelOwner { record, .. }| {
            world.oracle.fence_epochs.get(&record.volume.id) > Some(&record.epoch)
        });
        let is_revocation_unknown = is_owner_fenced && self.is_cached_record_shared();
        world.oracle.check_exclusive_writer(socket.guest, writers, is_revocation_unknown)
    }

    fn is_cached_record_shared(&self) -> bool {
        self.manager.get_record().is_some_and(|record| record.attachments.is_shared())
    }

    fn get_cached_version(&self) -> Option<(VolumeId, u64)> {
        self.manager.get_record().map(|record| (record.volume.id, record.version))
    }

    /// No fault of the metadata store or the controller may close an attached client's connection.
    fn check_closure(&self, socket: &Socket, refusal: &Refusal, world: &mut World) -> CheckResult {
        let (name, client) = (&self.name, &socket.client);
        world.record_line(format_args!("{name}: close {}: {refusal}", socket.guest));
        if *refusal == Refusal::Fenced {
            world.coverage.count_state("guest: fenced");
        }
        let is_attached_in = |attachments| is_attached(attachments, name, client, socket.guest);
        let is_accepted = socket.access.get().is_some();
        // A refusal closes the read-only connections of a writing process too.
        let mut writable_sockets = (self.sockets.values())
            .filter(|it| it.guest == socket.guest && it.access.get() == Some(Access::ReadWrite));
        let entry = world.metadata.get_attachments().find_by_client(name, client);
        let is_unrecorded = entry.is_some_and(|entry| {
            entry.is_explicit() && entry.iter_processes().all(|it| it.pid != socket.guest)
        });
        // `volume share --revoke` preempts a suspended writer whose return the record lacks.
        let is_preempted = (entry.iter().flat_map(|entry| &entry.writers))
            .any(|it| it.process.pid == socket.guest && it.has_lost_write_access());
        // The gateway may see a fence after its end, or only that `volume unfence` removed a writer.
        let was_revoked = socket.admitting_record.get().is_some_and(|first| {
            let mut records = world.metadata.attachment_history.range(first..=(first.0, u64::MAX));
            records.any(|(_, attachments)| !is_attached_in(attachments))
        });
        let is_explained = match refusal {
            // The gateway fences a second writer of a socket itself if the record did not name it yet.
            Refusal::Fenced => {
                was_revoked
                    || (is_unrecorded || is_preempted)
                        && !self.is_cached_record_shared()
                        && writable_sockets.any(|it| it.was_opened_while_shared.get())
                        && world.oracle.has_other_writer(socket.guest, name)
            }
            Refusal::Detached => {
                was_revoked && is_unrecorded && socket.access.get() == Some(Access::ReadWrite)
            }
            _ => false,
        };
        ensure!(
            !(is_accepted && is_attached_in(world.metadata.get_attachments())) || is_explained,
            Unavailable,
            "{name} closed {client}: {refusal}"
        );
        Ok(())
    }
}

fn select_exited(mut processes: Vec<ProcessIdentity>, world: &World) -> Vec<ProcessIdentity> {
    processes.retain(|process| !world.oracle.running_guests.contains(&process.pid));
    processes
}
