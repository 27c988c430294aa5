//! The subscriptions of one watch stream, and the audit of their events.

use std::collections::HashMap;

use mirrorvol_core::metadata_trust::{LostEvent, WatchAudit};
use tokio::sync::mpsc;

use super::{
    batch::MAX_BATCH_OPERATIONS,
    messages::{
        KeyValue, RangeRequest, RangeResponse, RequestOp, TxnRequest, WatchCancelRequest,
        WatchCreateRequest, WatchEvent, WatchRequest, WatchResponse, get_prefix_end,
    },
    transport::{PROBE_KEY, Priority, Transport},
};

/// As both the start and the end of a range, it selects every key.
const ALL_KEYS: &str = "\0";

#[derive(Clone, Copy)]
pub enum WatchedKeys<'a> {
    Key(&'a str),
    Prefix(&'a str),
    /// The keys under a prefix, which neither the subscriber nor the audit lists.
    Unlisted(&'a str),
    /// Every key of etcd, so that a skipped revision ends the watch at once. The subscriber has listed
    /// only those under `listed_prefix`.
    All {
        listed_prefix: &'a str,
    },
}

impl<'a> WatchedKeys<'a> {
    pub fn get_listed_prefix(self) -> Option<&'a str> {
        match self {
            Self::Prefix(prefix) | Self::All { listed_prefix: prefix } => Some(prefix),
            Self::Key(_) | Self::Unlisted(_) => None,
        }
    }

    fn build_watched_range(self) -> (String, String) {
        match self {
            Self::Key(key) => (key.into(), String::new()),
            Self::Prefix(prefix) | Self::Unlisted(prefix) => {
                (prefix.into(), get_prefix_end(prefix))
            }
            Self::All { .. } => (ALL_KEYS.into(), ALL_KEYS.into()),
        }
    }

    fn build_listing(self) -> Option<RangeRequest> {
        let (key, range_end) = match self {
            Self::Unlisted(_) => return None,
            Self::All { listed_prefix } => Self::Prefix(listed_prefix).build_watched_range(),
            Self::Key(_) | Self::Prefix(_) => self.build_watched_range(),
        };
        Some(RangeRequest { key, range_end, keys_only: true, ..RangeRequest::default() })
    }
}

pub struct Subscription {
    request: WatchCreateRequest,
    /// Selects the keys that `audit` compares.
    listing: Option<RangeRequest>,
    audit: WatchAudit<String>,
    sender: mpsc::Sender<Vec<WatchEvent>>,
    priority: Priority,
}

impl Subscription {
    pub fn new(
        keys: WatchedKeys,
        pairs: &[KeyValue],
        revision: i64,
        priority: Priority,
        sender: mpsc::Sender<Vec<WatchEvent>>,
    ) -> Self {
        let (key, range_end) = keys.build_watched_range();
        let has_all_keys = matches!(keys, WatchedKeys::All { .. });
        let key_revisions = pairs.iter().map(|pair| (pair.key.clone(), pair.mod_revision));
        Self {
            request: WatchCreateRequest {
                key,
                range_end,
                start_revision: revision + 1,
                watch_id: 0,
            },
            listing: keys.build_listing(),
            audit: WatchAudit::new(revision, key_revisions, has_all_keys),
            sender,
            priority,
        }
    }

    /// Returns `events` without those that were already delivered.
    fn audit_events(
        &mut self,
        events: Vec<WatchEvent>,
    ) -> Result<Vec<WatchEvent>, LostEvent<String>> {
        let mut new_events = Vec::with_capacity(events.len());
        for transaction in events.chunk_by(|a, b| a.kv.mod_revision == b.kv.mod_revision) {
            let is_listed = |key| self.listing.as_ref().is_some_and(|it| it.contains_key(key));
            let listed = transaction.iter().filter(|event| is_listed(&event.kv.key));
            let changes = listed.map(|event| (event.kv.key.clone(), event.is_deletion));
            if self.audit.record_events(transaction[0].kv.mod_revision, changes)? {
                new_events.extend_from_slice(transaction);
            }
        }
        Ok(new_events)
    }
}

pub struct Subscribers<'a> {
    transport: &'a Transport,
    /// Holds at most two requests for each subscription and for one probe.
    requests: mpsc::UnboundedSender<WatchRequest>,
    /// By watch id.
    subscriptions: HashMap<i64, Subscription>,
    last_watch_id: i64,
    /// Some subscription has been urgent.
    pub is_probed: bool,
}

impl<'a> Subscribers<'a> {
    pub fn new(transport: &'a Transport, requests: mpsc::UnboundedSender<WatchRequest>) -> Self {
        Self {
            transport,
            requests,
            subscriptions: HashMap::new(),
            last_watch_id: 0,
            is_probed: false,
        }
    }

    fn send_request(&self, request: WatchRequest) {
        // A closed stream is reported by its response side.
        let _ = self.requests.send(request);
    }

    fn create_watch(&mut self, request: WatchCreateRequest) -> i64 {
        self.last_watch_id += 1;
        let create = Some(WatchCreateRequest { watch_id: self.last_watch_id, ..request });
        self.send_request(WatchRequest { create, ..WatchRequest::default() });
        self.last_watch_id
    }

    pub fn add_subscription(&mut self, subscription: Subscription) {
        self.is_probed |= matches!(subscription.priority, Priority::Urgent);
        self.cancel_closed_subscriptions();
        let watch_id = self.create_watch(subscription.request.clone());
        self.subscriptions.insert(watch_id, subscription);
    }

    /// Creates and cancels a watch, which etcd always confirms. Its recent releases do not answer a
    /// progress request while any watch of the stream starts after the present revision.
    pub fn send_probe(&mut self) {
        let watch_id =
            self.create_watch(WatchCreateRequest { key: PROBE_KEY.into(), ..Default::default() });
        self.cancel_subscription(watch_id);
    }

    fn cancel_closed_subscriptions(&mut self) {
        let closed = self.subscriptions.iter().filter(|(_, it)| it.sender.is_closed());
        for watch_id in Vec::from_iter(closed.map(|(watch_id, _)| *watch_id)) {
            self.cancel_subscription(watch_id);
        }
    }

    fn cancel_subscription(&mut self, watch_id: i64) {
        self.subscriptions.remove(&watch_id);
        let cancel = Some(WatchCancelRequest { watch_id });
        self.send_request(WatchRequest { cancel, ..WatchRequest::default() });
    }

    fn report_loss(&mut self, watch_id: i64, loss: LostEvent<String>) {
        tracing::warn!("an etcd watch starts again, because {loss}");
        self.transport.metrics.watch_failures.inc();
        self.cancel_subscription(watch_id);
    }

    pub fn handle_response(&mut self, WatchResponse { watch_id, canceled, events }: WatchResponse) {
        let Some(subscription) = self.subscriptions.get_mut(&watch_id) else { return };
        match subscription.audit_events(events) {
            Ok(events) => {
                if canceled || (!events.is_empty() && subscription.sender.try_send(events).is_err())
                {
                    self.cancel_subscription(watch_id);
                }
            }
            Err(loss) => self.report_loss(watch_id, loss),
        }
    }

    /// Lists the keys of each subscription, by watch id. The result omits those without an answer.
    /// The audit accepts an old revision, so these reads stay out of etcd's log.
    pub fn read_listings(&mut self) -> impl Future<Output = Vec<(i64, RangeResponse)>> + use<'a> {
        self.cancel_closed_subscriptions();
        let transport = self.transport;
        let build_read = |(watch_id, subscription): (&i64, &Subscription)| {
            Some((*watch_id, RequestOp::new_range(subscription.listing.clone()?)))
        };
        let reads = Vec::from_iter(self.subscriptions.iter().filter_map(build_read));
        async move {
            let mut listings = Vec::new();
            for batch in reads.chunks(MAX_BATCH_OPERATIONS) {
                let (watch_ids, success): (Vec<_>, _) = batch.iter().cloned().unzip();
                let request = TxnRequest { success, ..TxnRequest::default() };
                let Ok(answer) = transport.call(request, Priority::Background).await else { break };
                let responses = watch_ids.into_iter().zip(answer.response.responses);
                listings.extend(responses.filter_map(|(id, it)| Some((id, it.range?))));
            }
            listings
        }
    }

    pub fn compare_listings(&mut self, listings: Vec<(i64, RangeResponse)>) {
        for (watch_id, RangeResponse { header, kvs, .. }) in listings {
            let keys = kvs.into_iter().map(|pair| (pair.key, pair.mod_revision));
            if let Some(subscription) = self.subscriptions.get_mut(&watch_id)
                && let Err(loss) = subscription.audit.compare_listing(header.revision, keys)
            {
                self.report_loss(watch_id, loss);
            }
        }
    }
}
