//! Multiplexes all of a process's watches on one stream.
//!
//! Nothing is resumed here. When the stream fails or stays silent, its start revision is compacted,
//! its consumer lags, or its audit finds a lost event, a subscription simply ends; its consumer reads
//! again and resubscribes.

use std::{pin::pin, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use mirrorvol_core::metadata_trust::AUDIT_INTERVAL;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until, timeout},
};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::{Status, codegen::http::uri::PathAndQuery};
use tonic_prost::ProstCodec;

use super::{
    add_jitter, align_to_slot,
    messages::{KeyValue, RangeRequest, WATCH_PATH, WatchEvent, WatchResponse},
    subscribers::{Subscribers, Subscription, WatchedKeys},
    transport::{PROBE_KEY, Priority, Transport, require_leader},
};

/// A stream with an urgent subscription is probed after this much silence, and fails after as much
/// again. Others rely on the connection's pings: probes from every node would double etcd's load.
const PROBE_INTERVAL: Duration = Duration::from_millis(2500);
const MAX_QUEUED_RESPONSES: usize = 4096;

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

    /// Returns the changes after `revision`, at which the subscriber has read `pairs`, in the order of
    /// their revisions. If etcd loses one, the receiver yields `None` within two `AUDIT_INTERVAL`s.
    pub fn subscribe_to_keys(
        &self,
        keys: WatchedKeys,
        pairs: &[KeyValue],
        revision: i64,
        priority: Priority,
    ) -> mpsc::Receiver<Vec<WatchEvent>> {
        let (sender, receiver) = mpsc::channel(MAX_QUEUED_RESPONSES);
        let _ = self.subscriptions.send(Subscription::new(keys, pairs, revision, priority, sender));
        receiver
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
    let mut subscribers = Subscribers::new(transport, requests);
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
    // The first interval spreads the audits of processes that start together.
    let mut audit_time = Instant::now() + add_jitter(AUDIT_INTERVAL / 2);
    let mut audits = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            _ = regressions.changed() => return Err(Status::aborted("etcd was rolled back")),
            () = &mut member_stall => return Err(Status::unavailable("the member serves no read")),
            () = sleep_until(audit_time), if audits.is_empty() => {
                audits.push(subscribers.read_listings());
            }
            Some(listings) = audits.next() => {
                subscribers.compare_listings(listings);
                audit_time = align_to_slot(Instant::now() + AUDIT_INTERVAL);
            }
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
