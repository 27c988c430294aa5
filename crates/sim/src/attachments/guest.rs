//! A guest's NBD client. Like QEMU, it connects only when it has a request, and then resends
//! everything that has no reply.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, VecDeque},
    rc::Rc,
    time::Duration,
};

use mirrorvol_core::{
    attachment::{
        Access, Attachment, Client, ClientConnection, CloseCause, Principal, ProcessIdentity,
        WriterScope,
    },
    coordinator::{IoError, IoReply, IoRequest},
    id::AttachmentId,
};

use super::{
    World,
    gateway::Gateway,
    oracle::{GuestId, WriteId},
};
use crate::violation::{CheckResult, ensure};

const BLOCK_COUNT: u64 = 3;

#[derive(Clone, Copy, PartialEq)]
pub enum SocketRole {
    Guest,
    /// A second client of a guest's explicit attachment. It disconnects once it has an export.
    Duplicate,
    /// It has an attachment's id, but another certificate or gateway.
    Foreign,
}

/// One connection. A request's tag is its block.
pub struct Socket {
    pub guest: GuestId,
    pub client: Client,
    pub role: SocketRole,
    pub unread_requests: RefCell<VecDeque<(u64, IoRequest)>>,
    replies: RefCell<Vec<(u64, Result<IoReply, IoError>)>>,
    /// `Some` once the gateway has accepted the connection.
    pub access: Cell<Option<Access>>,
    pub close_cause: Cell<Option<CloseCause>>,
    pub is_abandoned: Cell<bool>,
    has_delivered_write: Cell<bool>,
    /// The attachment under which the gateway has accepted the connection.
    pub attachment_id: Cell<Option<AttachmentId>>,
}

pub fn build_process(pid: GuestId) -> ProcessIdentity {
    ProcessIdentity { boot_id: String::new(), pid, start_ticks: 0, parent: None }
}

/// Returns how process `pid` connects under the explicit `attachment`.
pub fn select_attachment(attachment: &Attachment, pid: GuestId) -> Client {
    let Attachment { id, principal, .. } = attachment.clone();
    let scope = match principal {
        Principal::Certificate { .. } => WriterScope::Connection,
        _ => WriterScope::Process(build_process(pid)),
    };
    Client::ById { id, principal, scope }
}

impl Socket {
    pub fn new(guest: GuestId, client: Client, role: SocketRole) -> Self {
        let (unread_requests, replies, access, close_cause, is_abandoned) = Default::default();
        Self {
            guest,
            client,
            role,
            unread_requests,
            replies,
            access,
            close_cause,
            is_abandoned,
            has_delivered_write: Cell::new(false),
            attachment_id: Cell::new(None),
        }
    }

    /// Returns whether the guest holds the connection, and may write on it.
    pub fn is_writable(&self) -> bool {
        self.access.get() == Some(Access::ReadWrite) && self.is_held()
    }

    pub fn is_held(&self) -> bool {
        !self.is_disconnected() && !self.is_abandoned.get()
    }

    pub fn take_requests(&self) -> VecDeque<(u64, IoRequest)> {
        let requests = self.unread_requests.take();
        let has_write = requests.iter().any(|(_, it)| matches!(it, IoRequest::Write { .. }));
        self.has_delivered_write.set(self.has_delivered_write.get() || has_write);
        requests
    }

    /// Returns the cause that the gateway sees after it has read all requests.
    pub fn get_close_cause(&self) -> Option<CloseCause> {
        Some(match self.close_cause.get()? {
            cause if self.has_delivered_write.get() => cause,
            CloseCause::Client => CloseCause::ClientWithoutWrites,
            cause => cause,
        })
    }

    pub fn close_socket(&self, cause: CloseCause) {
        self.close_cause.set(self.close_cause.get().or(Some(cause)));
    }
}

impl ClientConnection for Socket {
    fn complete_request(&self, tag: u64, result: Result<IoReply, IoError>) {
        self.replies.borrow_mut().push((tag, result));
    }

    fn is_disconnected(&self) -> bool {
        self.close_cause.get().is_some()
    }

    fn close_connection(&self, _: &str) {
        self.close_socket(CloseCause::Gateway);
    }
}

/// The offset tells the oracle who sent the request.
fn encode_request(guest: GuestId, block: u64, write_number: Option<u64>) -> IoRequest {
    let offset_bytes = guest as u64 * BLOCK_COUNT + block;
    match write_number {
        Some(number) => {
            IoRequest::Write { offset_bytes, data: number.to_le_bytes().to_vec().into() }
        }
        None => IoRequest::Read { offset_bytes, length_bytes: 1 },
    }
}

/// Returns the guest, the block and the write, if the request is one.
pub fn decode_request(request: &IoRequest) -> (GuestId, u64, Option<WriteId>) {
    let (offset_bytes, data) = match request {
        IoRequest::Write { offset_bytes, data } => (offset_bytes, data.first_chunk()),
        IoRequest::Read { offset_bytes, .. } => (offset_bytes, None),
        other => unreachable!("no guest sends {other:?}"),
    };
    let guest = (offset_bytes / BLOCK_COUNT) as GuestId;
    let write = data.map(|bytes| WriteId { guest, number: u64::from_le_bytes(*bytes) });
    (guest, offset_bytes % BLOCK_COUNT, write)
}

pub struct Guest {
    pub id: GuestId,
    /// `None` if it opens the volume by name.
    pub attachment: Option<Attachment>,
    pub client: Client,
    pub gateway_index: usize,
    pub is_idle: bool,
    pub last_reply_time: Duration,
    /// The first carries the requests. A second is a spare, as the kernel's client may have.
    sockets: VecDeque<Rc<Socket>>,
    /// The unanswered request of each block, and whether the first socket has carried it.
    unanswered: BTreeMap<u64, (IoRequest, bool)>,
    can_lose_connection: bool,
    connection_count: usize,
}

impl Guest {
    pub fn new(
        id: GuestId,
        attachment: Option<Attachment>,
        gateway_index: usize,
        world: &mut World,
    ) -> Self {
        let client = match &attachment {
            Some(attachment) => select_attachment(attachment, id),
            None => Client::ByName(build_process(id)),
        };
        let principal = attachment.as_ref().map(|attachment| &attachment.principal);
        let can_lose_connection = matches!(principal, Some(Principal::Certificate { .. }));
        Self {
            id,
            attachment,
            client,
            gateway_index,
            is_idle: false,
            last_reply_time: Duration::ZERO,
            sockets: VecDeque::new(),
            unanswered: BTreeMap::new(),
            can_lose_connection,
            connection_count: if can_lose_connection { 1 } else { world.rng.usize(1..=2) },
        }
    }

    pub fn has_sockets(&self) -> bool {
        self.sockets.iter().any(|socket| socket.is_held())
    }

    pub fn close_sockets(&mut self) {
        self.sockets.drain(..).for_each(|socket| socket.close_socket(CloseCause::Client));
    }

    /// Gives the first connection up, as after a timeout.
    pub fn abandon_connection(&mut self) {
        if let Some(socket) = self.remove_first_socket()
            && !self.can_lose_connection
        {
            // Half of the guests connect through a proxy, which drops the requests in transit.
            if self.id % 2 == 1 {
                socket.unread_requests.take();
            }
            socket.close_socket(CloseCause::Hangup);
        }
    }

    fn remove_first_socket(&mut self) -> Option<Rc<Socket>> {
        self.unanswered.values_mut().for_each(|(_, is_sent)| *is_sent = false);
        self.sockets.pop_front().inspect(|socket| socket.is_abandoned.set(true))
    }

    pub fn run_step(&mut self, gateway: &mut Gateway, world: &mut World) -> CheckResult {
        while self.sockets.front().is_some_and(|socket| socket.is_disconnected()) {
            if self.unanswered.values().any(|(_, is_sent)| *is_sent) {
                world.coverage.count_state("guest: requests resent");
            }
            self.remove_first_socket();
        }
        if self.is_idle && self.unanswered.is_empty() {
            return Ok(());
        }
        let needs_spare = self.sockets.len() < self.connection_count && world.rng.u8(..50) == 0;
        if self.sockets.is_empty() || needs_spare {
            let socket = Socket::new(self.id, self.client.clone(), SocketRole::Guest);
            self.sockets.extend(gateway.connect_socket(socket));
        }
        let Some(socket) = self.sockets.front().cloned() else { return Ok(()) };
        let Some(access) = socket.access.get() else { return Ok(()) };
        for (block, result) in socket.replies.take() {
            let request = self.unanswered.remove(&block);
            ensure!(request.is_some(), UnexpectedError, "guest {} got a second reply", self.id);
            if result.is_ok() {
                self.last_reply_time = world.now;
            }
        }
        if !self.is_idle {
            let (block, is_write) = (world.rng.u64(..BLOCK_COUNT), world.rng.u8(..4) > 0);
            let request = encode_request(self.id, block, is_write.then(|| world.generate_id()));
            self.unanswered.entry(block).or_insert((request, false));
        }
        if access == Access::ReadOnly {
            world.coverage.count_state("guest: read-only");
            self.unanswered.retain(|_, (request, _)| matches!(request, IoRequest::Read { .. }));
        }
        for (&block, (request, is_sent)) in &mut self.unanswered {
            if !std::mem::replace(is_sent, true) {
                socket.unread_requests.borrow_mut().push_back((block, request.clone()));
            }
        }
        Ok(())
    }
}
