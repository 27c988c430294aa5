//! Multiplexes all of a process's watches on one stream.
//!
//! Nothing is resumed here. When the stream fails or stays silent, its start revision is compacted,
//! or its consumer lags, a subscription simply ends; its consumer reads again and resubscribes.

use std::{collections::HashMap, pin::pin, sync::Arc, time::Duration};

use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Status, codegen::http::uri::PathAndQuery};
use tonic_prost::ProstCodec;

use super::{
    messages::{
        RangeRequest, WATCH_PATH, WatchCancelRequest, WatchCreateRequest, WatchEvent, WatchRequest,
        WatchResponse,
    },
    transport::{Priority, Transport, require_leader},
};

/// A stream with an urgent subscription is probed after this much silence, and fails after as much
/// again. Others rely on the connection's pings: probes from every node would double etcd's load.
const PROBE_INTERVAL: Duration = Duration::from_millis(2500);
/// Nothing writes this key.
const PROBE_KEY: &str = "/mirrorvol/probe";
const MAX_QUEUED_RESPONSES: usize = 4096;

struct Subscription {
    request: WatchCreateRequest,
    sender: mpsc::Sender<Vec<WatchEvent>>,
    priority: Priority,
}

pub struct WatchStream {
    /// Holds at most one entry per watch of this process.
    subscriptions: mpsc::UnboundedSender<Subscription>,
}

impl WatchStream {
    pub fn start(transport: Arc<Transport>) -> Self {
        let (subscriptions, mut receiver) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            while let Some(first) = receiver.recv().await {
                if let Err(status) = run_stream(&transport, first, &mut receiver).await {
                    transport.metrics.watch_failures.inc();
                    tracing::debug!(cause = status.message(), "the etcd watch stream failed");
                }
            }
        });
        Self { subscriptions }
    }

    /// Returns the changes after `revision`, without gaps, until the receiver yields `None`.
    pub fn subscribe_to_range(
        &self,
        key: String,
        range_end: String,
        revision: i64,
        priority: Priority,
    ) -> mpsc::Receiver<Vec<WatchEvent>> {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_RESPONSES);
        let request =
            WatchCreateRequest { key, range_end, start_revision: revision + 1, watch_id: 0 };
        let _ = self.subscriptions.send(Subscription { request, sender, priority });
        receiver
    }
}

/// The subscriptions of one stream, by watch id.
struct Subscribers {
    /// Holds at most two requests for each subscription and for one probe.
    requests: mpsc::UnboundedSender<WatchRequest>,
    senders: HashMap<i64, mpsc::Sender<Vec<WatchEvent>>>,
    last_watch_id: i64,
    is_probed: bool,
}

impl Subscribers {
    fn send_request(&self, request: WatchRequest) {
        // A closed stream is reported by its response side.
        let _ = self.requests.send(request);
    }

    fn add_subscription(&mut self, Subscription { mut request, sender, priority }: Subscription) {
        self.is_probed |= matches!(priority, Priority::Urgent);
        let closed = self.senders.iter().filter(|(_, sender)| sender.is_closed());
        for watch_id in closed.map(|(watch_id, _)| *watch_id).collect::<Vec<_>>() {
            self.cancel_subscription(watch_id);
        }
        self.last_watch_id += 1;
        request.watch_id = self.last_watch_id;
        self.senders.insert(request.watch_id, sender);
        self.send_request(WatchRequest { create: Some(request), ..WatchRequest::default() });
    }

    /// Creates and cancels a watch, which etcd always confirms. Its recent releases do not answer a
    /// progress request while any watch of the stream starts after the present revision.
    fn send_probe(&mut self) {
        self.last_watch_id += 1;
        let create = WatchCreateRequest {
            key: PROBE_KEY.into(),
            watch_id: self.last_watch_id,
            ..Default::default()
        };
        self.send_request(WatchRequest { create: Some(create), ..WatchRequest::default() });
        self.cancel_subscription(self.last_watch_id);
    }

    fn cancel_subscription(&mut self, watch_id: i64) {
        self.senders.remove(&watch_id);
        let cancel = Some(WatchCancelRequest { watch_id });
        self.send_request(WatchRequest { cancel, ..WatchRequest::default() });
    }

    fn handle_response(&mut self, WatchResponse { watch_id, canceled, events }: WatchResponse) {
        if let Some(sender) = self.senders.get(&watch_id)
            && (canceled || (!events.is_empty() && sender.try_send(events).is_err()))
        {
            self.cancel_subscription(watch_id);
        }
    }
}

/// A member whose disk hangs applies no write, but still confirms probes and keep-alives. Only a
/// linearizable read shows that. The lease's renewal sends those to the preferred member.
async fn wait_for_stall(transport: &Transport, member_index: usize) {
    loop {
        sleep(PROBE_INTERVAL).await;
        if transport.get_preferred_index() != member_index {
            let read = transport.call_member(member_index, build_probe_read());
            if !matches!(timeout(PROBE_INTERVAL, read).await, Ok(Some(_))) {
                return;
            }
        }
    }
}

pub fn build_probe_read() -> RangeRequest {
    RangeRequest { key: PROBE_KEY.into(), ..RangeRequest::default() }
}

async fn run_stream(
    transport: &Transport,
    first: Subscription,
    subscriptions: &mut mpsc::UnboundedReceiver<Subscription>,
) -> Result<(), Status> {
    let (requests, request_receiver) = mpsc::unbounded_channel();
    let mut subscribers =
        Subscribers { requests, senders: HashMap::new(), last_watch_id: 0, is_probed: false };
    subscribers.add_subscription(first);
    let mut regressions = transport.regressions.subscribe_to_regressions();
    // The subscriber has just read from the preferred member.
    let member_index = transport.get_preferred_index();
    let mut member_stall = pin!(wait_for_stall(transport, member_index));
    let open = async {
        let mut grpc = transport.prepare_call(member_index, WATCH_PATH).await?;
        let request = require_leader(UnboundedReceiverStream::new(request_receiver));
        grpc.streaming(request, PathAndQuery::from_static(WATCH_PATH), ProstCodec::default()).await
    };
    let silent = || Status::deadline_exceeded("the member is silent");
    let mut responses = timeout(PROBE_INTERVAL, open).await.map_err(|_| silent())??.into_inner();
    let mut deadline = Instant::now() + PROBE_INTERVAL;
    let mut is_probing = false;
    loop {
        tokio::select! {
            biased;
            _ = regressions.changed() => return Err(Status::aborted("etcd was rolled back")),
            () = &mut member_stall => return Err(Status::unavailable("the member serves no read")),
            subscription = subscriptions.recv() => match subscription {
                Some(subscription) => subscribers.add_subscription(subscription),
                None => return Ok(()),
            },
            response = responses.message() => {
                let response: WatchResponse =
                    response?.ok_or_else(|| Status::unavailable("the member ended the stream"))?;
                transport.metrics.watch_events.inc_by(response.events.len() as u64);
                subscribers.handle_response(response);
                (deadline, is_probing) = (Instant::now() + PROBE_INTERVAL, false);
            }
            () = sleep_until(deadline), if subscribers.is_probed => {
                if is_probing {
                    return Err(silent());
                }
                subscribers.send_probe();
                (deadline, is_probing) = (Instant::now() + PROBE_INTERVAL, true);
            }
        }
    }
}
