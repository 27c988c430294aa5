//! The connections to one volume, and the task that acquires and releases it for them.
//!
//! Invariants:
//! - At most one coordinator per volume exists in this process.
//! - When an ownership is lost, its connections are closed before another takeover starts. Their
//!   clients may have resent the requests through another gateway.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use mirrorvol_core::{
    coordinator::CloseReason,
    id::{Name, VolumeId},
    record::{Availability, VolumeRecord},
};
use mirrorvol_metadata::EntryWatch;
use mirrorvol_nbd::Refusal;
use mirrorvol_owner::{ClientConnection, OwnedVolume, describe_availability};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::{sleep, sleep_until, timeout},
};

use crate::{
    admission::is_handover_requested,
    connection::Connection,
    daemon::Gateway,
    limiter::RateLimiter,
    takeover::{Purpose, Takeover, TakeoverOutcome, describe_refusal, wait_until_started},
};

/// A new connection to an owned volume waits this long for the present record.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(10);
const RELEASE_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Lets the requests that waited for a takeover start before the volume is handed back.
const MIN_OWNERSHIP_DURATION: Duration = Duration::from_millis(20);

/// The queue holds at most two messages per connection.
#[derive(Clone)]
pub struct AttachmentHandle {
    messages: mpsc::UnboundedSender<Message>,
    limiter: Arc<Mutex<RateLimiter>>,
}

pub type Attachments = Mutex<HashMap<Name, AttachmentHandle>>;

enum Message {
    Open(Arc<Connection>, oneshot::Sender<Result<OpenedVolume, Refusal>>),
    RequestOwnership(Arc<Connection>, oneshot::Sender<OwnedVolume>),
    Close(Arc<Connection>),
}

pub struct OpenedVolume {
    pub size_bytes: u64,
    /// `None` while the other gateway of a migration owns the volume.
    pub ownership: Option<OwnedVolume>,
}

/// Keeps the volume attached until it is dropped.
pub struct AttachedConnection {
    pub connection: Arc<Connection>,
    handle: AttachmentHandle,
}

impl AttachedConnection {
    pub async fn open_volume(
        gateway: &Arc<Gateway>,
        name: Name,
        connection: Arc<Connection>,
    ) -> Result<(Self, OpenedVolume), Refusal> {
        let (sender, receiver) = oneshot::channel();
        let handle = {
            // The task ends only under this lock and with an empty queue, so it gets the message.
            let mut attachments = gateway.attachments.lock();
            let entry = attachments.entry(name);
            let handle = entry.or_insert_with_key(|name| Attachment::start(gateway, name.clone()));
            handle.messages.send(Message::Open(connection.clone(), sender)).ok();
            handle.clone()
        };
        let attached = Self { connection, handle };
        Ok((attached, receiver.await.expect("the task answers every open")?))
    }

    /// Waits until this gateway owns the volume. Otherwise it closes the connection.
    pub async fn request_ownership(&self) -> Option<OwnedVolume> {
        let (sender, receiver) = oneshot::channel();
        self.handle.messages.send(Message::RequestOwnership(self.connection.clone(), sender)).ok();
        let volume = receiver.await.ok();
        if volume.is_none() {
            self.connection.close_connection("this gateway no longer owns the volume");
        }
        volume
    }

    pub fn get_limiter(&self) -> &Mutex<RateLimiter> {
        &self.handle.limiter
    }
}

impl Drop for AttachedConnection {
    fn drop(&mut self) {
        self.handle.messages.send(Message::Close(self.connection.clone())).ok();
    }
}

enum State {
    Detached,
    Owning {
        volume: OwnedVolume,
        start_time: Instant,
    },
    Releasing(OwnedVolume),
    /// Clients are connected, but the other gateway of a migration owns the volume.
    Sharing(EntryWatch<VolumeRecord>),
}

enum StateChange {
    OwnershipEnded,
    ReleaseDue,
    SharedRecordChanged,
}

struct Attachment {
    gateway: Arc<Gateway>,
    name: Name,
    /// The volume that `connections` opened. A name can be reused.
    volume_id: VolumeId,
    connections: Vec<Arc<Connection>>,
    state: State,
}

impl Attachment {
    fn start(gateway: &Arc<Gateway>, name: Name) -> AttachmentHandle {
        let (messages, receiver) = mpsc::unbounded_channel();
        let attachment = Self {
            gateway: gateway.clone(),
            name,
            volume_id: VolumeId::default(),
            connections: Vec::new(),
            state: State::Detached,
        };
        gateway.tasks.spawn(attachment.run_until_detached(receiver));
        AttachmentHandle { messages, limiter: Arc::default() }
    }

    async fn run_until_detached(mut self, mut messages: mpsc::UnboundedReceiver<Message>) {
        loop {
            tokio::select! {
                biased;
                Some(message) = messages.recv() => self.handle_message(message).await,
                change = self.wait_for_change() => self.handle_change(change).await,
            }
            if self.connections.is_empty()
                && matches!(self.state, State::Detached | State::Sharing(_))
            {
                self.state = State::Detached;
                let mut attachments = self.gateway.attachments.lock();
                if messages.is_empty() {
                    attachments.remove(&self.name);
                    return;
                }
            }
        }
    }

    async fn wait_for_change(&mut self) -> StateChange {
        let Self { gateway, name, connections, .. } = self;
        match &mut self.state {
            State::Detached => std::future::pending().await,
            State::Owning { volume, .. } if connections.is_empty() => tokio::select! {
                _ = volume.wait_until_closed() => StateChange::OwnershipEnded,
                () = wait_for_metadata(gateway, name) => StateChange::ReleaseDue,
            },
            State::Owning { volume, start_time } => {
                let request = volume
                    .wait_until(|status| is_handover_requested(&status.record, &gateway.name));
                if request.await.is_err() {
                    return StateChange::OwnershipEnded;
                }
                sleep_until((*start_time + MIN_OWNERSHIP_DURATION).into()).await;
                StateChange::ReleaseDue
            }
            State::Releasing(volume) => {
                volume.wait_until_closed().await;
                StateChange::OwnershipEnded
            }
            State::Sharing(watch) => {
                watch.recv().await;
                StateChange::SharedRecordChanged
            }
        }
    }

    async fn handle_change(&mut self, change: StateChange) {
        match (change, &self.state) {
            (StateChange::ReleaseDue, State::Owning { volume, .. }) => {
                volume.release();
                self.state = State::Releasing(volume.clone());
            }
            (StateChange::SharedRecordChanged, _) => self.resume_ownership(Purpose::Follow).await,
            _ => self.handle_ended_ownership(),
        }
    }

    async fn handle_message(&mut self, message: Message) {
        match message {
            // The client has left already. A refusal can take seconds, and others may be queued.
            Message::Open(connection, reply)
                if reply.is_closed() || connection.is_disconnected() =>
            {
                reply.send(Err(describe_refusal(&self.name, "the client disconnected"))).ok();
            }
            Message::Open(connection, reply) => {
                let result = self.open_volume().await;
                match &result {
                    Ok(_) => self.connections.push(connection),
                    Err(refusal) => {
                        tracing::warn!(volume = %self.name, "refused a client: {refusal}")
                    }
                }
                reply.send(result).ok();
            }
            Message::RequestOwnership(connection, reply) => {
                if let Err(refusal) = self.finish_release().await {
                    self.close_connections(&refusal.to_string());
                }
                if !connection.is_closed() && !matches!(self.state, State::Owning { .. }) {
                    self.resume_ownership(Purpose::Submit).await;
                }
                if let (false, State::Owning { volume, .. }) = (connection.is_closed(), &self.state)
                {
                    reply.send(volume.clone()).ok();
                }
            }
            Message::Close(connection) => {
                self.connections.retain(|other| !Arc::ptr_eq(other, &connection));
            }
        }
    }

    async fn open_volume(&mut self) -> Result<OpenedVolume, Refusal> {
        if let State::Owning { volume, .. } = &self.state {
            // The watch may not have delivered a resize or a takeover yet. If etcd is down, the
            // volume continues to serve.
            let read = timeout(REFRESH_TIMEOUT, self.gateway.metadata.read_record(&self.name));
            if let Ok(Ok(stored)) = read.await {
                volume.update_record(stored);
            }
        }
        self.finish_release().await?;
        if !matches!(self.state, State::Owning { .. }) {
            let record = self.take_over(Purpose::Open).await?;
            if let State::Sharing(_) = self.state {
                return Ok(OpenedVolume { size_bytes: record.volume.size_bytes, ownership: None });
            }
        }
        let State::Owning { volume, .. } = &self.state else {
            unreachable!("the takeover succeeded")
        };
        // An earlier open may have timed out during the takeover. Until the former owner is fenced,
        // this client could resend a queued write there, and overwrite it before it takes effect.
        let status = wait_until_started(&self.name, volume)
            .await?
            .map_err(|reason| describe_refusal(&self.name, reason))?;
        match status.availability {
            Availability::Writable | Availability::ReadOnly => {
                let size_bytes = status.record.volume.size_bytes;
                Ok(OpenedVolume { size_bytes, ownership: Some(volume.clone()) })
            }
            availability => {
                let (reason, name) = (describe_availability(&availability), &self.name);
                Err(describe_refusal(
                    name,
                    format_args!("{reason}; see `mirrorvol volume status {name}`"),
                ))
            }
        }
    }

    /// Continues for the existing connections, or closes them.
    async fn resume_ownership(&mut self, purpose: Purpose) {
        if let Err(refusal) = self.take_over(purpose).await {
            self.close_connections(&refusal.to_string());
        }
    }

    /// Ends in `Owning` or `Sharing` if it succeeds.
    async fn take_over(&mut self, purpose: Purpose) -> Result<Arc<VolumeRecord>, Refusal> {
        let mut takeover = Takeover::new(self.gateway.clone(), self.name.clone(), purpose);
        loop {
            let (record, outcome) = takeover.start_attempt().await?;
            if std::mem::replace(&mut self.volume_id, record.volume.id) != record.volume.id {
                self.close_connections(&CloseReason::Deleted.to_string());
            }
            let volume = match outcome {
                TakeoverOutcome::Started(volume) => volume,
                TakeoverOutcome::Shared => {
                    self.start_sharing();
                    return Ok(record);
                }
            };
            self.state = State::Owning { volume: volume.clone(), start_time: Instant::now() };
            match wait_until_started(&self.name, &volume).await? {
                Ok(_) => {
                    self.state = State::Owning { volume, start_time: Instant::now() };
                    return Ok(record);
                }
                Err(reason) => {
                    self.handle_ended_ownership();
                    takeover.check_retry(&reason)?;
                }
            }
        }
    }

    /// Afterwards the state is not `Releasing`, and an ownership that has ended is handled.
    async fn finish_release(&mut self) -> Result<(), Refusal> {
        if let State::Releasing(volume) = &self.state
            && timeout(RELEASE_TIMEOUT, volume.wait_until_closed()).await.is_err()
        {
            return Err(describe_refusal(&self.name, "its release is waiting for etcd"));
        }
        self.handle_ended_ownership();
        Ok(())
    }

    fn handle_ended_ownership(&mut self) {
        let (State::Owning { volume, .. } | State::Releasing(volume)) = &self.state else { return };
        match volume.get_status().close_reason {
            None => {}
            Some(CloseReason::Released | CloseReason::Contended)
                if !self.connections.is_empty() =>
            {
                self.start_sharing();
            }
            Some(reason) => {
                self.close_connections(&reason.to_string());
                self.state = State::Detached;
            }
        }
    }

    fn start_sharing(&mut self) {
        if !matches!(self.state, State::Sharing(_)) {
            self.state = State::Sharing(self.gateway.metadata.watch_entry(&self.name));
        }
    }

    fn close_connections(&mut self, reason: &str) {
        for connection in self.connections.drain(..) {
            connection.close_connection(reason);
        }
    }
}

/// A release cannot be undone, and cannot finish without etcd. So the volume stays owned while etcd
/// is down, and a client that reconnects meanwhile is served.
async fn wait_for_metadata(gateway: &Gateway, name: &Name) {
    while gateway.metadata.read_record(name).await.is_err() {
        sleep(RELEASE_RETRY_DELAY).await;
    }
}
