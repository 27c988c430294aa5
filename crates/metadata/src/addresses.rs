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
    state: Arc<Mutex<ResolverState>>,
}

struct ResolverState {
    resolved_nodes: HashSet<Name>,
    refresh_time: Instant,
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
        let state = ResolverState { resolved_nodes: HashSet::new(), refresh_time: Instant::now() };
        Self {
            client: client.clone(),
            background_client: client.create_background_client(),
            state: Arc::new(Mutex::new(state)),
        }
    }

    pub async fn resolve_address(self, node: Name) -> Option<String> {
        let refresh_time = self.state.lock().schedule_refresh(&node, Instant::now());
        if let Some(refresh_time) = refresh_time {
            sleep_until(refresh_time).await;
            return self.background_client.resolve_node_address(node).await;
        }
        let address = self.client.resolve_node_address(node.clone()).await?;
        self.state.lock().resolved_nodes.insert(node);
        Some(address)
    }
}

impl ResolverState {
    /// Returns `None` if the caller has no address for `node` yet.
    fn schedule_refresh(&mut self, node: &Name, now: Instant) -> Option<Instant> {
        self.resolved_nodes.get(node)?;
        if self.refresh_time <= now {
            self.refresh_time = now + add_jitter(REFRESH_INTERVAL);
        }
        Some(self.refresh_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_queries_wait_and_they_share_one_time() {
        let [first, second, unknown] = ["a", "b", "c"].map(|it| it.parse::<Name>().unwrap());
        let now = Instant::now();
        let resolved_nodes = [first.clone(), second.clone()].into();
        let mut state = ResolverState { resolved_nodes, refresh_time: now };
        assert_eq!(state.schedule_refresh(&unknown, now), None);
        let time = state.schedule_refresh(&first, now).unwrap();
        assert_eq!(state.schedule_refresh(&second, now + REFRESH_INTERVAL / 4), Some(time));
        assert!(state.schedule_refresh(&first, time) > Some(time));
    }
}
