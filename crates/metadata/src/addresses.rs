//! Finds the addresses of nodes, for the links of one `LinkPool`.
//!
//! A link repeats its query for as long as its node is unreachable, in case the node has moved. When a
//! rack fails, every gateway has such links, so the repetitions of one process share a transaction.

use std::{collections::HashSet, sync::Arc, time::Duration};

use mirrorvol_core::id::Name;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{Client, NodeRecord, etcd::add_jitter};

/// The first repeated query waits 0.5 to 1.5 times this long, and later ones join it.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct AddressResolver {
    client: Client,
    background_client: Client,
    /// The nodes for which the pool has an address.
    resolved_nodes: Arc<Mutex<HashSet<Name>>>,
    refresh_time: Arc<Mutex<Instant>>,
}

impl Client {
    /// Returns the `HOST:PORT` at which the node last registered.
    pub async fn resolve_node_address(self, node: Name) -> Option<String> {
        let record = self.get_entry::<NodeRecord>(&node).await.ok()??;
        Some(record.value.last_registration.address)
    }
}

impl AddressResolver {
    pub fn new(client: &Client) -> Self {
        Self {
            client: client.clone(),
            background_client: client.create_background_client(),
            resolved_nodes: Arc::default(),
            refresh_time: Arc::new(Mutex::new(Instant::now())),
        }
    }

    /// Returns a resolver for another pool, whose repeated queries join those of `self`.
    pub fn clone_for_pool(&self) -> Self {
        Self { resolved_nodes: Arc::default(), ..self.clone() }
    }

    pub async fn resolve_address(self, node: Name) -> Option<String> {
        if self.resolved_nodes.lock().contains(&node) {
            let refresh_time = schedule_refresh(&mut self.refresh_time.lock(), Instant::now());
            sleep_until(refresh_time).await;
            return self.background_client.resolve_node_address(node).await;
        }
        let address = self.client.resolve_node_address(node.clone()).await?;
        self.resolved_nodes.lock().insert(node);
        Some(address)
    }
}

fn schedule_refresh(refresh_time: &mut Instant, now: Instant) -> Instant {
    if *refresh_time <= now {
        *refresh_time = now + add_jitter(REFRESH_INTERVAL);
    }
    *refresh_time
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_queries_share_one_time() {
        let now = Instant::now();
        let mut refresh_time = now;
        let time = schedule_refresh(&mut refresh_time, now);
        assert_eq!(schedule_refresh(&mut refresh_time, now + REFRESH_INTERVAL / 4), time);
        assert!(schedule_refresh(&mut refresh_time, time) > time);
    }
}
