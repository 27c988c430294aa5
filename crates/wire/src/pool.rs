//! The client's links: at most one connection per node, shared by all volumes.
//!
//! Invariant: a message is either delivered in its volume's order, or a `LinkEvent::Failed` for
//! its node follows. Messages sent between a failure and the caller's handling of that event go
//! to a new connection, on which the node knows no earlier session.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    task::Waker,
    time::Duration,
};

use futures_util::FutureExt;
use mirrorvol_core::{
    id::Name,
    message::{AdminReply, AdminRequest, Request},
};
use parking_lot::RwLock;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    runtime::Handle,
    sync::mpsc,
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Credentials,
    dialer::{Dialer, limit_duration},
    link::Link,
    link_context::{AdminCalls, AdminError, LinkConfig, LinkContext, LinkEvent},
    list_protocol_names,
    queue::{QueueSender, create_queue},
};

const PING_TIMEOUT: Duration = Duration::from_secs(1);

struct LinkHandle {
    queue: QueueSender<Request>,
    admin_calls: Arc<AdminCalls>,
    dialer: Arc<Dialer>,
    _task: AbortOnDropHandle<()>,
}

struct PoolState {
    context: Arc<LinkContext>,
    runtime: Handle,
    links: RwLock<HashMap<Name, LinkHandle>>,
    next_admin_id: AtomicU64,
}

/// Clones share the links. Dropping the last one closes them.
#[derive(Clone)]
pub struct LinkPool(Arc<PoolState>);

impl LinkPool {
    /// Must be called within a tokio runtime, which then runs the links.
    ///
    /// `resolve_address` returns a node's `host:port`, or `None` if it is unknown at present.
    /// `handle_event` runs on the node's link task, so one node's events never overlap. It must
    /// not block; it may call `send`.
    pub fn new<F: Future<Output = Option<String>> + Send + 'static>(
        credentials: &Credentials,
        config: LinkConfig,
        resolve_address: impl Fn(Name) -> F + Send + Sync + 'static,
        handle_event: impl Fn(&Name, LinkEvent) + Send + Sync + 'static,
    ) -> Self {
        let mut tls_config = credentials.build_client_config();
        tls_config.alpn_protocols = list_protocol_names();
        let context = LinkContext {
            config,
            connector: Arc::new(tls_config).into(),
            revocations: credentials.get_revocations().clone(),
            resolve_address: Arc::new(move |node| resolve_address(node).boxed()),
            handle_event: Box::new(handle_event),
        };
        Self(Arc::new(PoolState {
            context: Arc::new(context),
            runtime: Handle::current(),
            links: RwLock::default(),
            next_admin_id: AtomicU64::new(0),
        }))
    }

    /// Queues an owner or peer request, and connects if necessary. It never blocks.
    pub fn send(&self, node: &Name, request: Request) {
        self.access_link(node, |link| link.queue.push_message(request));
    }

    /// Like `send`. The caller wakes the result after its batch, so that the link sends it whole.
    #[must_use]
    pub fn send_without_waking(&self, node: &Name, request: Request) -> Option<Waker> {
        self.access_link(node, |link| link.queue.push_without_waking(request))
    }

    /// Resolves the address of `node` now, so that a later request needs no resolver. It sends nothing.
    pub fn cache_address(&self, node: &Name) {
        self.access_link(node, |_| {});
    }

    /// Returns whether `node` accepts a TCP connection. It costs no handshake, and causes no event.
    pub async fn probe_node(&self, node: &Name) -> bool {
        let dialer = self.access_link(node, |link| link.dialer.clone());
        dialer.open_socket().await.inspect_err(|_| dialer.refresh_address()).is_ok()
    }

    /// Returns whether the process of `node` runs: it closes a new connection that sends nothing. The
    /// queues of the link and of the node's disk do not delay that.
    pub async fn ping_node(&self, node: &Name) -> bool {
        let dialer = self.access_link(node, |link| link.dialer.clone());
        let socket = dialer.open_socket().await.inspect_err(|_| dialer.refresh_address());
        let Ok(mut socket) = socket else { return false };
        let exchange = async {
            socket.shutdown().await?;
            socket.read(&mut [0]).await
        };
        limit_duration(PING_TIMEOUT, exchange).await.is_ok()
    }

    /// Sends `body` and waits for its reply. Only `Refused` proves that it was not executed.
    pub async fn call_admin(
        &self,
        node: &Name,
        body: AdminRequest,
    ) -> Result<AdminReply, AdminError> {
        self.call_admin_with_timeout(node, body, self.0.context.config.admin_timeout).await
    }

    /// Each `AdminReply::Deferred` restarts the `timeout`.
    pub async fn call_admin_with_timeout(
        &self,
        node: &Name,
        body: AdminRequest,
        timeout: Duration,
    ) -> Result<AdminReply, AdminError> {
        let id = self.0.next_admin_id.fetch_add(1, Ordering::Relaxed);
        let (sender, mut receiver) = mpsc::unbounded_channel();
        self.access_link(node, |link| {
            let mut calls = link.admin_calls.lock();
            calls.retain(|_, sender| !sender.is_closed());
            calls.insert(id, sender);
            link.queue.push_message(Request::Admin { id, body });
        });
        loop {
            match tokio::time::timeout(timeout, receiver.recv()).await {
                Ok(Some(Ok(AdminReply::Deferred))) => {}
                Ok(Some(result)) => return result,
                _ => return Err(AdminError::Timeout { node: node.clone(), timeout }),
            }
        }
    }

    fn access_link<T>(&self, node: &Name, operation: impl FnOnce(&LinkHandle) -> T) -> T {
        if let Some(link) = self.0.links.read().get(node) {
            return operation(link);
        }
        operation(self.0.links.write().entry(node.clone()).or_insert_with(|| self.spawn_link(node)))
    }

    fn spawn_link(&self, node: &Name) -> LinkHandle {
        let context = self.0.context.clone();
        let (queue, receiver) = create_queue(context.config.queue_limit_bytes);
        let admin_calls = Arc::<AdminCalls>::default();
        let dialer = Arc::new(Dialer::new(node.clone(), context.resolve_address.clone()));
        let link = Link::new(node.clone(), context, receiver, admin_calls.clone(), dialer.clone());
        let _task = AbortOnDropHandle::new(self.0.runtime.spawn(link.run_link()));
        LinkHandle { queue, admin_calls, dialer, _task }
    }
}
