//! The task behind one node's link. It connects on demand, and reports replies and failures.

use std::{
    collections::HashSet,
    future::poll_fn,
    pin::pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use mirrorvol_core::{
    id::{Name, VolumeId},
    message::{AdminReply, OwnerReply, OwnerRequest, PeerReply, Reply, Request, SessionId},
};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    AdminError, LinkError, LinkEvent, Role,
    connection::{Connection, configure_socket},
    dialer::{Dialer, add_jitter, limit_duration},
    frame::Batch,
    link_context::{AdminCalls, LinkContext},
    offload::{record_written_bytes, run_movable},
    queue::{QueueReceiver, QueuedMessage},
    shard::run_on_worker,
};

/// Longer than a connect's timeout, because a node that has just started serves many at once.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Connects to one node start 0.5 to 1.5 times this far apart, or more.
const CONNECT_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Link {
    node: Name,
    context: Arc<LinkContext>,
    queue: QueueReceiver<Request>,
    admin_calls: Arc<AdminCalls>,
    dialer: Arc<Dialer>,
}

impl Link {
    pub fn new(
        node: Name,
        context: Arc<LinkContext>,
        queue: QueueReceiver<Request>,
        admin_calls: Arc<AdminCalls>,
        dialer: Arc<Dialer>,
    ) -> Self {
        Self { node, context, queue, admin_calls, dialer }
    }

    pub async fn run_link(self) {
        run_movable(self.run_connections()).await
    }

    async fn run_connections(mut self) {
        let mut next_connect_time = Instant::now();
        let mut last_logged_error = String::new();
        self.dialer.refresh_address();
        loop {
            // An overflow also ends the wait. The connection reports it.
            let _ = poll_fn(|context| self.queue.poll_backlog(context)).await;
            if Instant::now() < next_connect_time {
                sleep_until(next_connect_time).await;
            }
            next_connect_time = Instant::now() + add_jitter(CONNECT_INTERVAL);
            // Boxed, so that the handshake's state is not a permanent part of this task.
            let result = match Box::pin(self.connect_node()).await {
                Ok(connection) => {
                    last_logged_error.clear();
                    let (revocations, certificate) =
                        (self.context.revocations.clone(), connection.get_peer_certificate());
                    let exchange = revocations
                        .run_until_revoked(certificate, self.exchange_messages(connection));
                    exchange.await.unwrap_or(Err(LinkError::Revoked))
                }
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                let text = error.to_string();
                if text != last_logged_error {
                    tracing::warn!(node = %self.node, error = text, "link failed");
                    last_logged_error = text;
                }
                self.report_failure(error);
            }
        }
    }

    fn report_failure(&mut self, error: LinkError) {
        let cause = Arc::new(error);
        self.queue.reset_queue();
        for (_, sender) in self.admin_calls.lock().drain() {
            let error = AdminError::Unreachable { node: self.node.clone(), cause: cause.clone() };
            let _ = sender.send(Err(error));
        }
        (self.context.handle_event)(&self.node, LinkEvent::Failed(cause));
        self.dialer.refresh_address();
    }

    async fn connect_node(&mut self) -> Result<Box<Connection>, LinkError> {
        let socket = self.dialer.open_socket().await?;
        configure_socket(&socket)?;
        let handshake = self.context.connector.connect(Role::Node.get_server_name(), socket);
        let stream = run_on_worker(limit_duration(HANDSHAKE_TIMEOUT, handshake)).await;
        let (socket, tls) = stream.map_err(LinkError::from_handshake)?.into_inner();
        let (connection, actual) = Connection::from_handshake(socket, tls.into())?;
        if (actual.role, &actual.name) != (Role::Node, &self.node) {
            return Err(LinkError::WrongPeer { expected: self.node.clone(), actual });
        }
        Ok(Box::new(connection))
    }

    /// Returns `Ok` if the connection became unused. Closing it then loses nothing.
    async fn exchange_messages(
        &mut self,
        mut connection: Box<Connection>,
    ) -> Result<(), LinkError> {
        let idle_timeout = self.context.config.idle_timeout;
        let mut usage = LinkUsage::default();
        let mut idle_timer = pin!(sleep(idle_timeout));
        poll_fn(|context| {
            self.exchange_batches(context, &mut connection, &mut usage)?;
            while idle_timer.as_mut().poll(context).is_ready() {
                if !std::mem::take(&mut usage.has_recent_traffic) && usage.is_unused() {
                    return Poll::Ready(Ok(()));
                }
                idle_timer.as_mut().reset(Instant::now() + idle_timeout);
            }
            Poll::Pending
        })
        .await
    }

    fn exchange_batches(
        &mut self,
        context: &mut Context,
        connection: &mut Connection,
        usage: &mut LinkUsage,
    ) -> Result<(), LinkError> {
        if let Poll::Ready(batch) = connection.poll_receive(context)? {
            batch.messages.iter().for_each(|reply| usage.record_reply(reply));
            self.deliver_replies(batch);
        }
        connection.transmit_batch(context, &mut self.queue, |request| {
            record_written_bytes(request.get_payload().map_or(0, Bytes::len));
            usage.record_request(request);
        })?;
        // A batch has at most 128 KiB, so only the rest of the queue shows its depth.
        record_written_bytes(self.queue.get_backlog_bytes());
        Ok(())
    }

    fn deliver_replies(&self, Batch { messages: mut replies, frame_bytes }: Batch<Reply>) {
        for reply in replies.extract_if(.., |reply| matches!(reply, Reply::Admin { .. })) {
            if let Reply::Admin { id, result } = reply
                && let Some(sender) = self.admin_calls.lock().get(&id)
            {
                let wrap_error = |cause| AdminError::Refused { node: self.node.clone(), cause };
                let _ = sender.send(result.map_err(wrap_error));
            }
        }
        if !replies.is_empty() {
            (self.context.handle_event)(&self.node, LinkEvent::Replies { replies, frame_bytes });
        }
    }
}

/// What would be lost if a connection closed.
#[derive(Default)]
struct LinkUsage {
    open_sessions: HashSet<(VolumeId, SessionId)>,
    unanswered_request_count: u64,
    has_recent_traffic: bool,
}

impl LinkUsage {
    fn record_request(&mut self, request: &Request) {
        self.has_recent_traffic = true;
        match *request {
            Request::Owner { volume, session, body: OwnerRequest::Open { .. } } => {
                self.open_sessions.retain(|(other_volume, other)| {
                    (*other_volume, other.owner_id) != (volume, session.owner_id)
                        || other.number > session.number
                });
                self.open_sessions.insert((volume, session));
            }
            Request::Owner { volume, session, body: OwnerRequest::Close } => {
                self.open_sessions.remove(&(volume, session));
            }
            Request::Owner { .. } => {}
            Request::Peer { .. } | Request::Admin { .. } => self.unanswered_request_count += 1,
        }
    }

    fn record_reply(&mut self, reply: &Reply) {
        self.has_recent_traffic = true;
        match *reply {
            Reply::Owner { volume, session, body: OwnerReply::Closed(_) } => {
                self.open_sessions.remove(&(volume, session));
            }
            Reply::Owner { .. }
            | Reply::Peer { body: PeerReply::Deferred, .. }
            | Reply::Admin { result: Ok(AdminReply::Deferred), .. } => {}
            Reply::Peer { .. } | Reply::Admin { .. } => {
                self.unanswered_request_count = self.unanswered_request_count.saturating_sub(1);
            }
        }
    }

    fn is_unused(&self) -> bool {
        self.open_sessions.is_empty() && self.unanswered_request_count == 0
    }
}
