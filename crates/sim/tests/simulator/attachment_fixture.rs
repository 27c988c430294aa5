//! The production managers of one host's gateways, over a record and an owner that answer at once.

use std::{collections::BTreeMap, time::Duration};

use mirrorvol_core::{
    attachment::{
        Access, Action, Attachment, AttachmentManager, Binding, Client, CloseCause, Command,
        CommandError, ConnectionId, MetadataFailure, Observation, OpenRequest, Principal,
        ProcessIdentity, Refusal, SocketState, WriterScope,
    },
    block::ChecksumKey,
    coordinator::CloseReason,
    id::{AttachmentId, Incarnation, Name, OwnerId, VolumeId},
    record::{Availability, Owner, OwnerKind, StoredRecord, SwapOutcome, VolumeRecord},
    replica::VolumeDescriptor,
};

pub type GatewayIndex = usize;
/// The latest answer to a connection: its export, or why it was refused or closed.
pub type Answer = Result<Access, Refusal>;

pub const WRITABLE: Answer = Ok(Access::ReadWrite);
pub const READ_ONLY: Answer = Ok(Access::ReadOnly);
pub const FENCED: Answer = Err(Refusal::Fenced);
pub const DETACHED: Answer = Err(Refusal::Detached);
const TIME_STEP: Duration = Duration::from_millis(100);

pub fn get_gateway_name(index: GatewayIndex) -> Name {
    format!("gateway{index}").parse().unwrap()
}

pub fn build_process(pid: i32) -> ProcessIdentity {
    ProcessIdentity { boot_id: String::new(), pid, start_ticks: 1, parent: None }
}

pub fn build_certificate(name: &str) -> Principal {
    Principal::Certificate { name: Some(name.parse().unwrap()) }
}

pub fn build_volume(id: u64) -> VolumeRecord {
    let volume = VolumeDescriptor::new(VolumeId(id), 4096, ChecksumKey(1));
    VolumeRecord::new("volume".parse().unwrap(), volume, 2, [])
}

/// Returns how process `pid` connects under `attachment`.
pub fn select_attachment(attachment: &Attachment, pid: i32) -> Client {
    let scope = match attachment.principal {
        Principal::Certificate { .. } => WriterScope::Connection,
        _ => WriterScope::Process(build_process(pid)),
    };
    Client::ById { id: attachment.id, principal: attachment.principal.clone(), scope }
}

pub struct Fixture {
    pub record: VolumeRecord,
    pub is_confirmed: bool,
    pub is_metadata_down: bool,
    /// The metadata store answers reads, and refuses plain swaps.
    pub is_metadata_full: bool,
    /// It reaches no node.
    pub isolated_gateway: Option<GatewayIndex>,
    /// What each new owner reports. It confirms the record unless that is `Unavailable`.
    pub availability: Availability,
    /// The gateways that are registered and running.
    pub managers: BTreeMap<GatewayIndex, AttachmentManager>,
    pub now: Duration,
    bindings: Vec<Binding>,
    /// Their forwarders run.
    pub exited_workers: Vec<ProcessIdentity>,
    connections: BTreeMap<ConnectionId, (GatewayIndex, Option<Answer>)>,
    last_id: u64,
}

impl Fixture {
    pub fn start() -> Self {
        let create_manager = |index| (index, AttachmentManager::new(get_gateway_name(index)));
        Self {
            record: build_volume(1),
            is_confirmed: true,
            is_metadata_down: false,
            is_metadata_full: false,
            isolated_gateway: None,
            availability: Availability::Writable,
            managers: (0..3).map(create_manager).collect(),
            now: Duration::ZERO,
            bindings: Vec::new(),
            exited_workers: Vec::new(),
            connections: BTreeMap::new(),
            last_id: 0,
        }
    }

    fn generate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn restart_gateway(&mut self, index: GatewayIndex) {
        self.managers.insert(index, AttachmentManager::new(get_gateway_name(index)));
        self.notify_gateways();
    }

    /// Starts a connection, without waiting for its answer.
    pub fn start_connection(&mut self, gateway: GatewayIndex, client: Client) -> ConnectionId {
        let (id, new_id) = (ConnectionId(self.generate_id()), AttachmentId(self.generate_id()));
        let request =
            OpenRequest { client, new_id, expected_volume: None, certificate_serial: None };
        let manager = self.managers.get_mut(&gateway).unwrap();
        manager.handle_exited_workers(self.exited_workers.clone());
        manager.handle_bindings(self.bindings.clone(), self.now);
        manager.open_connection(id, request, self.now);
        self.connections.insert(id, (gateway, None));
        self.run_managers();
        id
    }

    pub fn is_waiting(&self, id: ConnectionId) -> bool {
        self.connections[&id].1.is_none()
    }

    pub fn wait_for_answer(&mut self, id: ConnectionId) -> Answer {
        self.run_managers();
        while self.is_waiting(id) {
            self.now += TIME_STEP;
            self.run_managers();
        }
        self.connections[&id].1.clone().unwrap()
    }

    /// Leaves an accepted connection open.
    pub fn connect_client(&mut self, gateway: GatewayIndex, client: Client) -> Answer {
        let id = self.start_connection(gateway, client);
        self.wait_for_answer(id)
    }

    pub fn connect_by_name(&mut self, gateway: GatewayIndex, pid: i32) -> Answer {
        self.connect_client(gateway, Client::ByName(build_process(pid)))
    }

    /// Requires that process `pid` gets `expected`.
    #[track_caller]
    pub fn open_by_name(
        &mut self,
        gateway: GatewayIndex,
        pid: i32,
        expected: Answer,
    ) -> ConnectionId {
        self.open_connection(gateway, Client::ByName(build_process(pid)), expected)
    }

    #[track_caller]
    pub fn open_connection(
        &mut self,
        gateway: GatewayIndex,
        client: Client,
        expected: Answer,
    ) -> ConnectionId {
        let id = self.start_connection(gateway, client);
        assert_eq!(self.wait_for_answer(id), expected);
        id
    }

    pub fn close_connection(&mut self, id: ConnectionId, cause: CloseCause) {
        let gateway = self.connections[&id].0;
        self.managers.get_mut(&gateway).unwrap().close_connection(id, cause, self.now);
        self.run_managers();
    }

    /// Leaves a writer whose process may reconnect and resend.
    #[track_caller]
    pub fn add_disconnected_writer(&mut self, gateway: GatewayIndex, pid: i32) {
        let id = self.open_by_name(gateway, pid, WRITABLE);
        self.close_connection(id, CloseCause::Hangup);
    }

    pub fn exit_process(&mut self, pid: i32) {
        self.bindings.retain(|binding| binding.process.pid != pid);
        for manager in self.managers.values_mut().filter(|manager| manager.needs_binding_poll()) {
            manager.handle_bindings(self.bindings.clone(), self.now);
        }
        self.run_managers();
    }

    pub fn build_attachment(
        &mut self,
        gateway: GatewayIndex,
        principal: Principal,
        access: Access,
    ) -> Attachment {
        Attachment::new(
            AttachmentId(self.generate_id()),
            get_gateway_name(gateway),
            principal,
            access,
        )
    }

    /// Adds an explicit writer.
    pub fn attach_writer(
        &mut self,
        gateway: GatewayIndex,
        principal: Principal,
        is_migration: bool,
    ) -> Result<Attachment, CommandError> {
        let attachment = self.build_attachment(gateway, principal, Access::ReadWrite);
        self.run_command(Command::Attach { attachment: attachment.clone(), is_migration })?;
        Ok(attachment)
    }

    pub fn run_command(&mut self, command: Command) -> Result<(), CommandError> {
        self.record = self.record.apply_command(&command, self.is_confirmed)?;
        self.record.version += 1;
        if self.record.has_list_change() {
            self.record.membership.epoch += 1;
            self.fence_owner();
        }
        self.notify_gateways();
        Ok(())
    }

    pub fn fence_owner(&mut self) {
        let Some(owner) = self.record.membership.owner.take() else { return };
        let mut managers = self.managers.iter_mut();
        if let Some((_, manager)) =
            managers.find(|(index, _)| get_gateway_name(**index) == owner.name)
        {
            manager.handle_owner_close(CloseReason::Fenced, self.now);
        }
    }

    pub fn notify_gateways(&mut self) {
        self.managers.values_mut().for_each(|manager| manager.schedule_read(self.now));
        self.run_managers();
    }

    pub fn run_managers(&mut self) {
        loop {
            let mut managers = self.managers.iter_mut();
            let next = managers.find_map(|(&index, it)| Some((index, it.poll_action(self.now)?)));
            let Some((index, action)) = next else { return };
            let version = self.record.version;
            self.perform_action(index, action);
            for manager in self.managers.values_mut().filter(|_| self.record.version != version) {
                manager.schedule_read(self.now);
            }
        }
    }

    fn perform_action(&mut self, index: GatewayIndex, action: Action) {
        let (name, now) = (get_gateway_name(index), self.now);
        let others = self.managers.keys().filter(|&&other| other != index);
        let live_gateways = others.map(|&it| (get_gateway_name(it), Incarnation(1))).collect();
        if let Action::Acquire { .. } = action {
            self.record.membership.owner.take_if(|owner| owner.name == name);
            self.fence_owner();
        }
        let Self { record, managers, bindings, connections, .. } = self;
        let manager = managers.get_mut(&index).unwrap();
        match action {
            Action::ReadVolume if self.is_metadata_down => {
                let failure = MetadataFailure { message: "timeout".into(), is_transient: true };
                manager.handle_read(Err(failure), now);
            }
            Action::ReadVolume => {
                let own = record.attachments.iter_on_gateway(&name).filter(|it| it.is_explicit());
                let state = SocketState::Listening { address: String::new() };
                let observation = Observation {
                    is_registered: true,
                    is_confirmed: self.is_confirmed,
                    live_gateways,
                    is_isolated: self.isolated_gateway == Some(index),
                    sockets: own.map(|entry| (entry.id, state.clone())).collect(),
                };
                let stored = StoredRecord { revision: 1, record: record.clone() };
                manager.handle_bindings(bindings.clone(), now);
                manager.handle_read(Ok((Some(stored.into()), observation)), now);
            }
            Action::SwapRecord { .. } if self.is_metadata_full => {
                manager.handle_swap_outcome(SwapOutcome::Refused, now);
            }
            Action::SwapRecord { record: next, .. } => {
                assert_eq!(next.attachments.build_list(), record.attachments.build_list());
                *record = *next;
                manager.handle_swap_outcome(SwapOutcome::Written { revision: 1 }, now);
            }
            Action::Acquire { record: next, .. } => {
                assert!(self.is_confirmed || !next.needs_confirmed_record(record));
                *record = *next;
                record.membership.reserved_gateway.take_if(|reserved| *reserved == name);
                let (kind, incarnation, id) = (OwnerKind::Gateway, Incarnation(1), OwnerId(1));
                (record.version, record.membership.epoch) =
                    (record.version + 1, record.membership.epoch.get_next());
                (record.membership.owner, record.membership.handover_request) =
                    (Some(Owner { kind, name, incarnation, id }), None);
                record.status.report.availability = self.availability.clone();
                self.is_confirmed |= !matches!(self.availability, Availability::Unavailable { .. });
                manager.handle_owner_status(record.clone().into(), self.availability.clone(), now);
            }
            Action::Release => {
                record.membership.owner.take_if(|owner| owner.name == name);
                record.version += 1;
                manager.handle_owner_close(CloseReason::Released, now);
            }
            Action::StartForwarding => {}
            Action::Bind(binding) => {
                bindings.retain(|other| !binding.replaces_binding(other));
                bindings.push(binding);
            }
            Action::Unbind(binding) => bindings.retain(|other| *other != binding),
            Action::Accept { connection, access, .. } => {
                connections.insert(connection, (index, Some(Ok(access))));
            }
            Action::Close { connection, refusal } => {
                connections.insert(connection, (index, Some(Err(refusal))));
            }
        }
    }
}
