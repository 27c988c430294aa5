//! What the links of one pool share, and what they report to it.

use std::{collections::HashMap, sync::Arc, time::Duration};

use mirrorvol_core::{
    id::Name,
    message::{AdminReply, NodeError, Reply},
};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio_rustls::TlsConnector;

use crate::{LinkError, credentials::Revocations, dialer::AddressResolver};

#[derive(Debug)]
pub enum LinkEvent {
    /// Owner and peer replies, in order. `frame_bytes` is the size of the batch on the wire.
    Replies { replies: Vec<Reply>, frame_bytes: u64 },
    /// A connect failed or the connection was lost. Queued messages were dropped.
    Failed(Arc<LinkError>),
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum AdminError {
    #[error("node {node} is unreachable: {cause}")]
    Unreachable { node: Name, cause: Arc<LinkError> },
    #[error("node {node} did not answer within {timeout:?}")]
    Timeout { node: Name, timeout: Duration },
    #[error("node {node} refused the request: {cause}")]
    Refused { node: Name, cause: NodeError },
}

pub(crate) type AdminCalls =
    Mutex<HashMap<u64, mpsc::UnboundedSender<Result<AdminReply, AdminError>>>>;

/// What all link tasks of one pool share.
pub(crate) struct LinkContext {
    pub config: LinkConfig,
    pub connector: TlsConnector,
    pub revocations: Arc<Revocations>,
    pub resolve_address: Arc<AddressResolver>,
    pub handle_event: Box<EventHandler>,
}

#[derive(Clone, Debug)]
pub struct LinkConfig {
    /// The most unsent bytes of one link. Past it the link fails.
    pub queue_limit_bytes: usize,
    /// A link without sessions and unanswered requests closes after one to two such periods.
    pub idle_timeout: Duration,
    pub admin_timeout: Duration,
}

impl Default for LinkConfig {
    fn default() -> Self {
        Self {
            queue_limit_bytes: 256 << 20,
            idle_timeout: Duration::from_secs(30),
            admin_timeout: Duration::from_secs(10),
        }
    }
}

type EventHandler = dyn Fn(&Name, LinkEvent) + Send + Sync;
