//! Drives one volume's `AttachmentManager` against etcd, its owner, its sockets and time.

use std::{
    collections::BTreeMap,
    future::pending,
    pin::Pin,
    sync::Arc,
    time::{Duration, Instant},
};

use mirrorvol_core::{
    attachment::{
        Action, AttachmentManager, Client, ClientConnection, ConnectionId, MetadataFailure,
        OpenRequest, WriterScope,
    },
    id::Name,
    record::{StoredRecord, SwapOutcome, VolumeRecord},
};
use mirrorvol_metadata::{EntryWatch, Error, Stored};
use mirrorvol_owner::{OwnedVolumeHandle, VolumeStatus};
use mirrorvol_session::Refusal;
use tokio::{
    sync::{mpsc, watch},
    time::{sleep_until, timeout},
};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::{
    Message, NotWritable, OpenReply, OpenedVolume, VolumeHandle,
    observation::{VolumeState, observe_volume},
};
use crate::{
    attached_exports::{AttachedExport, PublishedExports},
    connection::Connection,
    daemon::Gateway,
    host_table::{HostTableError, list_exited_workers},
    refusal::{describe_refusal, explain_refusal},
};

/// How soon the exit of a client without a connection ends its implicit attachment.
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How soon a new TCP connection notices that an earlier one has answered a probe.
const PROBE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds a new connection's wait for the unread commands of closed connections.
const LAST_COMMAND_TIMEOUT: Duration = Duration::from_secs(1);

enum CallResult {
    Read(Result<VolumeState, Error>),
    Swap(Box<VolumeRecord>, SwapOutcome),
}

/// The volume's key in the gateway's index. It is deleted only after a read that began when the key
/// had `revision` already, since an earlier read may lack the attachment for which it was written.
struct IndexKey {
    revision: i64,
    is_read_started: bool,
    is_read_finished: bool,
    startup_token: Option<TaskTrackerToken>,
}

struct PendingOpen {
    reply: OpenReply,
    client_description: String,
}

pub struct VolumeTask {
    gateway: Arc<Gateway>,
    name: Name,
    handle: Arc<VolumeHandle>,
    messages: mpsc::UnboundedReceiver<Message>,
    manager: AttachmentManager,
    /// The origin of the manager's time.
    start_time: Instant,
    /// Each has its reply channel until it is accepted.
    connections: BTreeMap<ConnectionId, (Arc<Connection>, Option<PendingOpen>)>,
    ownership: Option<(OwnedVolumeHandle, watch::Receiver<VolumeStatus>)>,
    /// An ownership has its own watch, so this exists only without one.
    record_watch: Option<EntryWatch<VolumeRecord>>,
    call: Option<Pin<Box<dyn Future<Output = CallResult> + Send>>>,
    exports: PublishedExports,
    index_key: Option<IndexKey>,
    /// Held from the restoration of connections until their requests wait for no takeover.
    takeover_token: Option<TaskTrackerToken>,
    exit_poll_time: Instant,
    probe_time: Instant,
    /// The failure of an `Action::Bind`, until the `Action::Accept` that follows it.
    bind_error: Option<HostTableError>,
}

/// Waits forever if there is no `future`.
async fn wait_if_present<F: Future>(future: Option<F>) -> F::Output {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}

/// Names the client in the log.
fn describe_client(client: &Client) -> String {
    match client {
        Client::ByName(process) => format!("process {}", process.pid),
        Client::ById { id, scope: WriterScope::Process(process), .. } => {
            format!("process {} of attachment {id}", process.pid)
        }
        Client::ById { id, .. } => format!("attachment {id}"),
    }
}

impl VolumeTask {
    pub fn start(gateway: &Arc<Gateway>, name: &Name) -> Arc<VolumeHandle> {
        let (sender, messages) = mpsc::unbounded_channel();
        let shard = gateway.shards.assign_shard();
        let handle = Arc::new(VolumeHandle {
            messages: sender,
            clients: shard.state.create_clients(),
            shard,
            waiting_requests: Default::default(),
            record: Default::default(),
            size_bytes: Default::default(),
        });
        let task = Self {
            gateway: gateway.clone(),
            name: name.clone(),
            handle: handle.clone(),
            messages,
            manager: AttachmentManager::new(gateway.name.clone()),
            start_time: Instant::now(),
            connections: BTreeMap::new(),
            ownership: None,
            record_watch: None,
            call: None,
            exports: PublishedExports::default(),
            index_key: None,
            takeover_token: None,
            exit_poll_time: Instant::now() + EXIT_POLL_INTERVAL,
            probe_time: Instant::now(),
            bind_error: None,
        };
        gateway.tasks.spawn_on(task.run_until_finished(), &handle.shard.runtime);
        handle
    }

    async fn run_until_finished(mut self) {
        loop {
            let deadline = self.perform_actions();
            let is_finished = self.manager.is_finished()
                && self.index_key.as_ref().is_none_or(|key| key.is_read_finished);
            let is_stopped = self.gateway.shutdown.is_cancelled() && self.manager.is_released();
            if (is_finished || is_stopped) && self.remove_handle() {
                if let Some(IndexKey { revision, .. }) = self.index_key.filter(|_| is_finished) {
                    // After a failure, the gateway's next start deletes the key.
                    let key = Stored { revision, value: self.name };
                    self.gateway
                        .metadata
                        .delete_gateway_volume(&self.gateway.name, &key)
                        .await
                        .ok();
                }
                return;
            }
            self.handle_next_input(deadline).await;
        }
    }

    /// Returns false if a message has arrived.
    fn remove_handle(&self) -> bool {
        let mut volumes = self.gateway.volumes.lock();
        self.messages.is_empty() && volumes.remove(&self.name).is_some()
    }

    fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    async fn handle_next_input(&mut self, deadline: Option<Instant>) {
        let has_unconnected = self.manager.needs_binding_poll();
        let has_rivals = !self.manager.list_rivals().is_empty();
        let can_stop = self.manager.is_released();
        tokio::select! {
            biased;
            _ = wait_if_present(self.ownership.as_mut().map(|(_, status)| status.changed())) => {
                self.handle_owner_status();
            }
            result = wait_if_present(self.call.as_mut()) => self.handle_call_result(result).await,
            Some(message) = self.messages.recv() => self.handle_message(message).await,
            Some(entry) = wait_if_present(self.record_watch.as_mut().map(EntryWatch::recv)) => {
                let record = entry.map(|entry| entry.value);
                self.manager.handle_record_change(record.as_ref(), self.get_time());
            }
            () = sleep_until(self.exit_poll_time.into()), if has_unconnected => {
                self.refresh_bindings().await.ok();
            }
            () = sleep_until(self.probe_time.into()), if has_rivals => self.probe_rivals().await,
            () = self.handle.waiting_requests.notified() => {}
            () = wait_if_present(deadline.map(|time| sleep_until(time.into()))) => {}
            () = self.gateway.shutdown.cancelled(), if can_stop => {}
        }
    }

    async fn refresh_bindings(&mut self) -> Result<(), HostTableError> {
        self.exit_poll_time = Instant::now() + EXIT_POLL_INTERVAL;
        if let Some(table) = &self.gateway.host_table {
            let bindings = table.list_running(self.name.as_str()).await?;
            self.manager.handle_exited_workers(list_exited_workers(&bindings).await);
            self.manager.handle_bindings(bindings, self.get_time());
        }
        Ok(())
    }

    async fn probe_rivals(&mut self) {
        self.probe_time = Instant::now() + PROBE_POLL_INTERVAL;
        for id in self.manager.list_rivals() {
            let now = self.get_time();
            match self.connections[&id].0.probe_client() {
                Ok(age) => self.manager.handle_probe_answer(id, now.saturating_sub(age)),
                Err(error) => tracing::warn!(volume = %self.name, %error, "cannot probe a client"),
            }
        }
        // The packet that closes a connection is an answer too.
        self.remove_predecessors().await;
    }

    async fn handle_message(&mut self, message: Message) {
        match message {
            Message::Open(connection, request, reply) => {
                self.open_connection(connection, request, reply).await;
            }
            Message::Close(id) => self.remove_connection(id),
            Message::Describe(id, reply) => {
                let retained = self.manager.describe_connection(id);
                let can_retain = retained.is_none() || self.manager.can_retain_connections();
                reply.send(if can_retain { Ok(retained) } else { Err(NotWritable) }).ok();
            }
            Message::Restore(connections, takeover_token) => {
                for (connection, retained) in connections {
                    self.manager.restore_connection(connection.id, retained, self.get_time());
                    self.connections.insert(connection.id, (connection, None));
                }
                self.takeover_token = Some(takeover_token);
            }
            Message::Indexed(revision, startup_token) => {
                let (is_read_started, is_read_finished) = (false, false);
                let startup_token = startup_token.filter(|_| self.ownership.is_none());
                self.index_key =
                    Some(IndexKey { revision, is_read_started, is_read_finished, startup_token });
                // An owner follows the record, and its close starts a read.
                if self.ownership.is_none() {
                    self.manager.schedule_read(self.get_time());
                }
            }
        }
    }

    async fn open_connection(
        &mut self,
        connection: Arc<Connection>,
        request: OpenRequest,
        reply: OpenReply,
    ) {
        let pending = PendingOpen { reply, client_description: describe_client(&request.client) };
        if request.client.needs_bindings()
            && let Err(error) = self.refresh_bindings().await
        {
            return self.send_refusal(pending, describe_refusal(&self.name, error));
        }
        self.manager.open_connection(connection.id, request, self.get_time());
        self.connections.insert(connection.id, (connection, Some(pending)));
        // Without etcd no read would show that the new client's predecessor is gone.
        self.remove_predecessors().await;
    }

    fn send_refusal(
        &self,
        PendingOpen { reply, client_description }: PendingOpen,
        refusal: Refusal,
    ) {
        tracing::warn!(volume = %self.name, client = %client_description, "refused a client: {refusal}");
        reply.send(Err(refusal)).ok();
    }

    /// The task learns of a refusal here as of any other end of the connection.
    fn accept_connection(&mut self, id: ConnectionId, opened: OpenedVolume) {
        let (connection, pending) = self.connections.get_mut(&id).expect("it is opening");
        let (connection, pending) = (connection.clone(), pending.take().expect("it is opening"));
        if let Some(error) = self.bind_error.take() {
            self.send_refusal(pending, describe_refusal(&self.name, error));
        } else if !connection.is_disconnected() {
            connection.note_export();
            self.handle.clients.add_connection(id, connection);
            pending.reply.send(Ok(opened)).ok();
        }
    }

    fn remove_connection(&mut self, id: ConnectionId) {
        if let Some((connection, _)) = self.connections.remove(&id) {
            self.manager.close_connection(id, connection.get_close_cause(), self.get_time());
            self.handle.clients.remove_connection(id);
            connection.close_connection("the client closed the connection");
        }
    }

    fn handle_owner_status(&mut self) {
        let Some((_, receiver)) = &mut self.ownership else { return };
        let VolumeStatus { record, availability, close_reason, .. } =
            receiver.borrow_and_update().clone();
        if let Some(reason) = close_reason {
            self.ownership = None;
            self.handle.clients.recall_requests();
            self.manager.handle_owner_close(reason, self.get_time());
        } else {
            self.manager.handle_owner_status(record, availability, self.get_time());
        }
    }

    /// The owner's watch may not have delivered `stored` yet, and a client must not be told a size
    /// that the owner does not know.
    fn update_owner(&self, stored: StoredRecord) {
        if let Some((volume, _)) = &self.ownership {
            volume.update_record(Some(stored));
        }
    }

    async fn handle_call_result(&mut self, result: CallResult) {
        self.call = None;
        match result {
            CallResult::Swap(record, outcome) => {
                if let SwapOutcome::Written { revision } = outcome {
                    self.update_owner(StoredRecord { revision, record: *record });
                }
                self.manager.handle_swap_outcome(outcome, self.get_time());
            }
            CallResult::Read(Ok(state)) => {
                let result = self.complete_observation(state).await;
                let result = result
                    .map_err(|it| MetadataFailure { message: it.to_string(), is_transient: true });
                self.manager.handle_read(result, self.get_time());
            }
            CallResult::Read(Err(error)) => {
                let is_transient = matches!(error, Error::Unavailable(_));
                if let Some(key) = self.index_key.as_mut().filter(|_| !is_transient) {
                    key.startup_token = None;
                }
                let failure = MetadataFailure { message: error.to_string(), is_transient };
                self.manager.handle_read(Err(failure), self.get_time());
            }
        }
    }

    /// Exports the record's explicit attachments, and tells the manager of this host's clients.
    async fn complete_observation(
        &mut self,
        (stored, mut observation): VolumeState,
    ) -> Result<VolumeState, HostTableError> {
        if let Some(stored) = &stored {
            self.update_owner(StoredRecord::clone(stored));
            let Gateway { name: gateway, export_directory, .. } = &*self.gateway;
            let entries = stored.record.attachments.iter_on_gateway(gateway);
            for entry in entries.filter(|entry| entry.is_explicit()).collect::<Vec<_>>() {
                let export = AttachedExport::new(&self.name, entry);
                let state = self.exports.publish_export(export_directory, export).await;
                observation.sockets.push((entry.id, state));
            }
        }
        self.remove_predecessors().await;
        self.refresh_bindings().await?;
        if let Some(key) = self.index_key.as_mut().filter(|key| key.is_read_started) {
            (key.is_read_finished, key.startup_token) = (true, None);
        }
        Ok((stored, observation))
    }

    /// Removes the connections that their clients have closed, although their tasks have not read
    /// to the end yet. Otherwise a new client would get a read-only export because of them.
    async fn remove_predecessors(&mut self) {
        if self.connections.values().any(|(_, reply)| reply.is_some()) {
            let (closed, accepted): (Vec<_>, Vec<_>) = (self.connections.values())
                .filter(|(connection, _)| connection.is_disconnected())
                .map(|(it, reply)| (it.id, reply.is_none().then(|| it.clone())))
                .unzip();
            let last_commands = async {
                for connection in accepted.into_iter().flatten() {
                    connection.wait_for_last_command().await;
                }
            };
            timeout(LAST_COMMAND_TIMEOUT, last_commands).await.ok();
            closed.into_iter().for_each(|id| self.remove_connection(id));
        }
    }

    /// Returns when the next call is due.
    fn perform_actions(&mut self) -> Option<Instant> {
        let (expiry_time, now) = (self.handle.clients.expire_requests(), self.get_time());
        self.manager.set_requests_waiting(expiry_time.is_some(), now);
        self.handle.record.send_replace(self.manager.get_record().cloned());
        let size_bytes = self.manager.get_record().map_or(0, |record| record.volume.size_bytes);
        self.handle
            .size_bytes
            .send_if_modified(|it| std::mem::replace(it, size_bytes) != size_bytes);
        while let Some(action) = self.manager.poll_action(now) {
            self.perform_action(action);
        }
        self.exports
            .retain_exports(|id| self.manager.iter_attachments().any(|entry| entry.id == id));
        if self.ownership.is_some() {
            self.record_watch = None;
        } else if self.call.is_none() && !self.manager.is_finished() {
            self.record_watch.get_or_insert_with(|| self.gateway.metadata.watch_entry(&self.name));
        }
        let is_migrating =
            self.manager.get_record().is_some_and(|it| it.attachments.is_migrating());
        self.takeover_token.take_if(|_| is_migrating || self.connections.is_empty());
        let deadline = self.manager.get_deadline(now).map(|time| self.start_time + time);
        deadline.into_iter().chain(expiry_time).min()
    }

    fn perform_action(&mut self, action: Action) {
        let (gateway, name, handle) = (&self.gateway, &self.name, &self.handle);
        let volume = self.ownership.as_ref().map(|(volume, _)| volume);
        match action {
            Action::ReadVolume => {
                self.index_key.iter_mut().for_each(|key| key.is_read_started = true);
                let owner =
                    volume.and_then(|volume| volume.get_status().record.membership.owner.clone());
                let known_id = self.manager.get_record().map(|record| record.volume.id);
                let links = handle.shard.state.get_links().clone();
                let read = observe_volume(gateway.clone(), name.clone(), owner, known_id, links);
                self.call = Some(Box::pin(async { CallResult::Read(read.await) }));
            }
            Action::SwapRecord { stored, record } => {
                let metadata = gateway.metadata.clone();
                self.call = Some(Box::pin(async move {
                    let swap = metadata.replace_record(stored.revision, &stored.record, &record);
                    let outcome = swap.await;
                    CallResult::Swap(record, outcome)
                }));
            }
            Action::Acquire { stored, record } => {
                let volume = handle.shard.state.acquire_with_change(*stored, *record);
                let mut status = volume.watch_status();
                status.mark_changed();
                self.ownership = Some((volume, status));
            }
            Action::StartForwarding => {
                self.takeover_token = None;
                handle.clients.start_forwarding(volume.expect("it is owned"))
            }
            Action::Release => volume.expect("it is owned").release(),
            Action::Bind(binding) => {
                let result = gateway.get_host_table().replace_binding(name.as_str(), &binding);
                self.bind_error = result.err().or(self.bind_error.take());
            }
            // The binding that it has passed to is not stored.
            Action::Unbind(binding)
                if binding.process.parent.is_some() && self.bind_error.is_some() => {}
            Action::Unbind(binding) => {
                gateway.get_host_table().remove_binding(name.as_str(), &binding)
            }
            Action::Accept { connection: id, size_bytes, access } => {
                self.accept_connection(id, OpenedVolume { size_bytes, access });
            }
            Action::Close { connection: id, refusal } => {
                let (connection, reply) = self.connections.remove(&id).expect("it is open");
                connection.close_connection(&refusal.to_string());
                handle.clients.remove_connection(id);
                if let Some(pending) = reply {
                    self.send_refusal(pending, explain_refusal(name, &gateway.name, &refusal));
                }
            }
        }
    }
}
