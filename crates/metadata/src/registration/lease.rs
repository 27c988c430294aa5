//! Keeps one etcd lease alive, independently of the writes that use it.
//!
//! An unanswered keep-alive never ends a lease here: a new etcd leader extends all leases, so they
//! outlast a loss of quorum.

use std::{future::pending, time::Duration};

use futures_util::FutureExt;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

use super::ErrorLog;
use crate::{
    Error,
    etcd::{
        add_jitter, align_to_slot,
        messages::{LeaseGrantRequest, LeaseKeepAliveRequest},
        transport::{Priority, Transport},
        watch_stream::build_probe_read,
    },
};

/// A dead process is deregistered this long after its last keep-alive, or after an etcd election.
const LEASE_TTL: Duration = Duration::from_secs(7);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(2500);
/// A lease whose last renewal is this old may expire before the next one.
const OVERDUE_AGE: Duration = Duration::from_secs(4);
const RETRY_DELAY: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Default)]
pub struct LeaseState {
    pub id: Option<i64>,
    /// When the last grant or renewal started, if it succeeded.
    pub renewal_time: Option<Instant>,
    /// The process's entry is attached to lease `id`, as far as this process knows.
    pub is_registered: bool,
}

impl LeaseState {
    pub fn is_at_risk(&self) -> bool {
        !self.is_registered || self.renewal_time.is_none_or(|time| time.elapsed() >= OVERDUE_AGE)
    }
}

/// Makes `keep_lease_alive` grant a new lease at once, unless it has already replaced `id`.
pub fn report_expiry(transport: &Transport, state: &watch::Sender<LeaseState>, id: Option<i64>) {
    state.send_if_modified(|state| {
        let is_current = id.is_some() && state.id == id;
        if is_current {
            tracing::warn!("the etcd lease expired; registering again");
            transport.metrics.expired_leases.inc();
            (state.id, state.is_registered) = (None, false);
        }
        is_current
    });
}

/// Never returns.
pub async fn keep_lease_alive(transport: &Transport, state: &watch::Sender<LeaseState>) {
    let (mut changes, mut error_log) = (state.subscribe(), ErrorLog::default());
    loop {
        let (start_time, known_id) = (Instant::now(), state.borrow().id);
        let result = renew_lease(transport, known_id).await;
        error_log.log_result(&result);
        match result {
            Ok(id) => {
                state.send_modify(|state| {
                    state.renewal_time = Some(start_time);
                    // Otherwise an expiry was reported during the renewal.
                    if state.id == known_id {
                        state.id = Some(id);
                    }
                });
                // The first interval spreads the renewals of processes that start together.
                let interval =
                    known_id.map_or(add_jitter(KEEP_ALIVE_INTERVAL / 2), |_| KEEP_ALIVE_INTERVAL);
                let expiry = changes.wait_for(|state| state.id.is_none());
                // A deposed leader whose disk hangs confirms keep-alives that its successor never
                // sees. It answers no read, which makes the next keep-alive go to another member.
                let read = transport.read_monotonically(build_probe_read());
                tokio::select! {
                    _ = timeout_at(align_to_slot(start_time + interval), expiry) => {}
                    () = read.then(|_| pending()) => {}
                }
            }
            Err(Error::LeaseExpired) => report_expiry(transport, state, known_id),
            Err(error) => {
                state.send_modify(|state| state.renewal_time = None);
                let is_full = matches!(error, Error::NoSpace);
                sleep(add_jitter(if is_full { KEEP_ALIVE_INTERVAL } else { RETRY_DELAY })).await;
            }
        }
    }
}

/// Renews lease `id`, or grants one if there is none.
async fn renew_lease(transport: &Transport, id: Option<i64>) -> Result<i64, Error> {
    let (ttl_seconds, priority) = (LEASE_TTL.as_secs() as i64, Priority::Background);
    let lease = match id {
        Some(id) => transport.call(LeaseKeepAliveRequest { id }, priority).await?.response,
        None => transport.call(LeaseGrantRequest { ttl_seconds }, priority).await?.response,
    };
    if lease.ttl_seconds > 0 { Ok(lease.id) } else { Err(Error::LeaseExpired) }
}
