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
        Action, AttachmentManager, ClientConnection, CloseCause, ConnectionId, MetadataFailure,
        Observation, StoredVolume, WriterScope,
    },
    id::{AttachmentId, Name},
    record::{StoredRecord, SwapOutcome, VolumeRecord},
};
use mirrorvol_metadata::{EntryWatch, Stored};
use mirrorvol_owner::{OwnedVolume, VolumeStatus};
use mirrorvol_wire::credentials::generate_random_bytes;
use tokio::{
    sync::{mpsc, watch},
    time::{sleep, sleep_until, timeout},
};
use tokio_util::task::task_tracker::TaskTrackerToken;

use super::{
    Message, OpenReply, OpenedVolume, VolumeHandle, client_files::ClientFiles,
    observation::observe_volume,
};
use crate::{
    attachment_socket::{AttachedExport, VolumeSockets},
    connection::Connection,
    daemon::Gateway,
    process::list_exited,
    refusal::{describe_refusal, explain_refusal},
    state_directory::{SAVE_RETRY_INTERVAL, UNSAVED_CLIENT},
};

/// How soon the exit of a client without a connection ends its attachment or fence.
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How soon a new TCP connection notices that an earlier one has answered a probe.
const PROBE_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds a new connection's wait for the unread commands of closed TCP connections.
const LAST_COMMAND_TIMEOUT: Duration = Duration::from_secs(1);

enum CallResult {
    Read(Result<Box<(StoredVolume, Observation)>, MetadataFailure>),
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
    /// Names the client in the log.
    client_description: String,
}

pub struct VolumeTask {
    gateway: Arc<Gateway>,
    name: Name,
    handle: Arc<VolumeHandle>,
    messages: mpsc::UnboundedReceiver<Message>,
    manager: AttachmentManager,
    client_files: ClientFiles,
    /// The origin of the manager's time.
    start_time: Instant,
    /// Each has its reply channel until it is accepted.
    connections: BTreeMap<ConnectionId, (Arc<Connection>, Option<PendingOpen>)>,
    ownership: Option<(OwnedVolume, watch::Receiver<VolumeStatus>)>,
    /// An ownership has its own watch, so this exists only without one.
    record_watch: Option<EntryWatch<VolumeRecord>>,
    call: Option<Pin<Box<dyn Future<Output = CallResult> + Send>>>,
    sockets: VolumeSockets,
    index_key: Option<IndexKey>,
    exit_poll_time: Instant,
    probe_time: Instant,
    save_retry_time: Instant,
}

/// Waits forever if there is no `future`.
async fn wait_if_present<F: Future>(future: Option<F>) -> F::Output {
    match future {
        Some(future) => future.await,
        None => pending().await,
    }
}

async fn wait_for_disconnection(connection: &Connection) {
    while !connection.is_disconnected() {
        sleep(PROBE_POLL_INTERVAL).await;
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
            limiter: Default::default(),
            restored_rebuild_ms: Default::default(),
            announced_rebuild_ms: Default::default(),
        });
        let writer_changes = gateway.socket_directory.get_writer_file(name).load_value();
        let client_files = ClientFiles::load_files(gateway, name);
        let saved_clients = client_files.get_clients();
        let task = Self {
            gateway: gateway.clone(),
            name: name.clone(),
            handle: handle.clone(),
            messages,
            manager: AttachmentManager::new(gateway.name.clone(), writer_changes, saved_clients),
            client_files,
            start_time: Instant::now(),
            connections: BTreeMap::new(),
            ownership: None,
            record_watch: None,
            call: None,
            sockets: VolumeSockets::default(),
            index_key: None,
            exit_poll_time: Instant::now() + EXIT_POLL_INTERVAL,
            probe_time: Instant::now(),
            save_retry_time: Instant::now(),
        };
        gateway.tasks.spawn_on(task.run_until_finished(), &handle.shard.runtime);
        handle
    }

    async fn run_until_finished(mut self) {
        loop {
            let deadline = self.perform_actions();
            let (is_writing, now) = (self.client_files.is_writing(), self.get_time());
            if !is_writing
                && self.manager.handle_finished_save(|it| self.client_files.has_fence(it), now)
            {
                continue;
            }
            let is_finished = self.manager.is_finished()
                && self.index_key.as_ref().is_none_or(|key| key.is_read_finished);
            let is_stopped = self.gateway.shutdown.is_cancelled() && self.manager.is_released();
            // The volume's next task loads the file.
            if (is_finished || is_stopped) && !is_writing && self.remove_handle() {
                self.gateway.restoration.progress.notify_one();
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
            self.handle_next_input(deadline, is_writing).await;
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

    async fn handle_next_input(&mut self, deadline: Option<Instant>, is_writing: bool) {
        let has_unconnected = !self.manager.list_unconnected_processes().is_empty();
        let has_rivals = !self.manager.list_rivals().is_empty();
        let can_stop = self.manager.is_released() && !is_writing;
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
                self.report_exits().await;
            }
            () = sleep_until(self.probe_time.into()), if has_rivals => self.probe_rivals().await,
            () = sleep_until(self.save_retry_time.into()), if self.client_files.is_outdated() => {
                self.save_retry_time = Instant::now() + SAVE_RETRY_INTERVAL;
                self.client_files.retry_writes();
            }
            () = self.handle.waiting_requests.notified() => {}
            () = wait_if_present(deadline.map(|time| sleep_until(time.into()))) => {}
            () = self.gateway.shutdown.cancelled(), if can_stop => {}
            () = self.client_files.wait_until_idle(), if is_writing => {}
        }
    }

    async fn report_exits(&mut self) {
        self.exit_poll_time = Instant::now() + EXIT_POLL_INTERVAL;
        let exited_processes = list_exited(self.manager.list_unconnected_processes()).await;
        self.manager.handle_process_exits(&exited_processes, self.get_time());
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
            Message::Open(connection, scope, expected_id, reply) => {
                let new_id = AttachmentId(u64::from_le_bytes(generate_random_bytes()));
                let (id, client) = (connection.id, connection.client.clone());
                let client_description = match &scope {
                    WriterScope::Process(process) => format!("process {} on {client}", process.pid),
                    WriterScope::Attachment | WriterScope::Connection => client.to_string(),
                };
                self.manager.open_connection(
                    id,
                    client,
                    scope,
                    new_id,
                    expected_id,
                    self.get_time(),
                );
                self.connections
                    .insert(id, (connection, Some(PendingOpen { reply, client_description })));
                // Without etcd no read would show that the new client's predecessor is gone.
                self.remove_predecessors().await;
                self.report_exits().await;
            }
            Message::Close(id) => self.remove_connection(id),
            Message::Rebuilt => self.manager.schedule_read(self.get_time()),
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

    fn remove_connection(&mut self, id: ConnectionId) {
        if let Some((connection, _)) = self.connections.remove(&id) {
            self.manager.close_connection(id, connection.get_close_cause(), self.get_time());
            self.handle.clients.remove_connection(id);
            connection.close_connection("the client closed the connection");
            // The attachment lists the certificates of its remaining connections.
            if connection.certificate_serial.is_some() {
                self.manager.schedule_read(self.get_time());
            }
        }
    }

    fn handle_owner_status(&mut self) {
        let Some((_, receiver)) = &mut self.ownership else { return };
        let VolumeStatus { record, availability, close_reason, revocation_notice, .. } =
            receiver.borrow_and_update().clone();
        self.manager.handle_revocation_notice(revocation_notice);
        if let Some(reason) = close_reason {
            self.ownership = None;
            let has_answered_read = self.handle.clients.recall_requests();
            self.manager.handle_owner_close(reason, has_answered_read, self.get_time());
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
            CallResult::Read(Err(failure)) => {
                if let Some(key) = self.index_key.as_mut().filter(|_| !failure.is_transient) {
                    key.startup_token = None;
                }
                self.manager.handle_read(Err(failure), self.get_time());
            }
            CallResult::Read(Ok(answer)) => {
                let (volume, mut observation) = *answer;
                if let StoredVolume::Present(stored) = &volume {
                    self.update_owner(StoredRecord::clone(stored));
                }
                let Gateway { name: gateway, socket_directory, .. } = &*self.gateway;
                for entry in volume.get_attachments().iter_on_gateway(gateway) {
                    if entry.is_explicit() {
                        let state = self
                            .sockets
                            .bind_socket(socket_directory, AttachedExport::new(&self.name, entry))
                            .await;
                        observation.sockets.push((entry.id, state));
                    }
                }
                if let Some(key) = self.index_key.as_mut().filter(|key| key.is_read_started) {
                    (key.is_read_finished, key.startup_token) = (true, None);
                }
                self.remove_predecessors().await;
                observation.certificate_serials = (self.connections.values())
                    .filter_map(|(it, _)| Some((it.client.clone(), it.certificate_serial.clone()?)))
                    .collect();
                observation.write_evidence = self.handle.clients.list_write_evidence();
                self.manager.handle_read(Ok((volume, observation)), self.get_time());
            }
        }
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
        while let Some(action) = self.manager.poll_action(now) {
            self.perform_action(action);
        }
        let rebuild_ms = self.manager.get_restored_rebuild();
        if std::mem::replace(&mut *self.handle.restored_rebuild_ms.lock(), rebuild_ms) != rebuild_ms
        {
            self.gateway.restoration.progress.notify_one();
        }
        self.sockets
            .retain_sockets(|id| self.manager.iter_attachments().any(|entry| entry.id == id));
        if self.ownership.is_some() {
            self.record_watch = None;
        } else if self.call.is_none() && !self.manager.is_finished() {
            self.record_watch.get_or_insert_with(|| self.gateway.metadata.watch_entry(&self.name));
        }
        let deadline = self.manager.get_deadline(now).map(|time| self.start_time + time);
        deadline.into_iter().chain(expiry_time).min()
    }

    fn reply_after_save(
        &self,
        connection: Arc<Connection>,
        reply: OpenReply,
        opened: OpenedVolume,
    ) {
        let (files, name) = (self.client_files.clone(), self.name.clone());
        let expected = files.get_clients();
        tokio::spawn(async move {
            let client = &connection.client;
            let is_saved = tokio::select! {
                is_saved = files.wait_for_client(client, opened.access, &expected) => is_saved,
                () = wait_for_disconnection(&connection) => false,
            };
            let result = if connection.is_disconnected() {
                Err(describe_refusal(&name, "the connection has ended"))
            } else if is_saved {
                connection.note_export();
                Ok(opened)
            } else {
                tracing::warn!(volume = %name, %client, "refused a client: {UNSAVED_CLIENT}");
                connection.note_close_cause(CloseCause::Refused);
                Err(describe_refusal(&name, UNSAVED_CLIENT))
            };
            reply.send(result).ok();
        });
    }

    fn perform_action(&mut self, action: Action) {
        let (gateway, name, handle) = (&self.gateway, &self.name, &self.handle);
        let volume = self.ownership.as_ref().map(|(volume, _)| volume);
        match action {
            Action::ReadVolume => {
                self.index_key.iter_mut().for_each(|key| key.is_read_started = true);
                let owner = volume.and_then(|volume| volume.get_status().record.owner.clone());
                let known = self.manager.list_known_processes();
                let known_id = self.manager.get_record().map(|record| record.volume.id);
                let has_opening = self.connections.values().any(|(_, reply)| reply.is_some());
                let read = observe_volume(
                    gateway.clone(),
                    name.clone(),
                    owner,
                    known,
                    known_id,
                    has_opening,
                );
                self.call = Some(Box::pin(async { CallResult::Read(read.await.map(Box::new)) }));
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
                handle.clients.start_forwarding(volume.expect("it is owned"))
            }
            Action::Release => volume.expect("it is owned").release(),
            Action::SaveWriterChanges(changes) => {
                gateway.socket_directory.get_writer_file(name).save_value(&changes);
            }
            Action::SaveClients(clients) => self.client_files.save_clients(*clients),
            Action::Accept { connection: id, size_bytes, access } => {
                let (connection, reply) = self.connections.get_mut(&id).expect("it is opening");
                handle.clients.add_connection(id, connection.clone());
                let PendingOpen { reply, .. } = reply.take().expect("it is opening");
                let connection = connection.clone();
                self.reply_after_save(connection, reply, OpenedVolume { size_bytes, access });
            }
            Action::Close { connection: id, refusal } => {
                let (connection, reply) = self.connections.remove(&id).expect("it is open");
                connection.close_connection(&refusal.to_string());
                handle.clients.remove_connection(id);
                if let Some(PendingOpen { reply, client_description }) = reply {
                    let refusal =
                        explain_refusal(name, &gateway.name, &connection.client, &refusal);
                    tracing::warn!(volume = %name, client = %client_description, "refused a client: {refusal}");
                    reply.send(Err(refusal)).ok();
                }
            }
        }
    }
}
