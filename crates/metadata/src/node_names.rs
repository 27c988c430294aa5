//! The names of all nodes that have registered.
//!
//! Every node follows them. A watch of the `NodeRecord`s would also deliver each space report to each
//! node, so the creation of a record writes `ADDITION_KEY`, and only that key is watched.

use std::{collections::BTreeSet, time::Duration};

use mirrorvol_core::id::Name;
use tokio::time::sleep;

use crate::{
    Client, Entry, Error, NodeRecord,
    entry::{encode_value, format_entry_prefix},
    etcd::{add_jitter, messages::RequestOp},
};

const ADDITION_KEY: &str = "/mirrorvol/node-addition";
/// The pause after a listing, for each listed node. It bounds the listings per second of a whole fleet.
const PAUSE_PER_NODE: Duration = Duration::from_millis(20);

impl Client {
    /// Does nothing if the node has a record already.
    pub(crate) async fn create_node_record(&self, record: &NodeRecord) -> Result<(), Error> {
        let addition = RequestOp::new_put(ADDITION_KEY, encode_value(&fastrand::u64(..)), 0);
        self.attempt_creation(record, Vec::new(), vec![addition]).await.map(drop)
    }

    pub(crate) async fn list_node_names(&self) -> Result<BTreeSet<Name>, Error> {
        self.list_names::<NodeRecord>().await
    }

    pub async fn list_names<T: Entry>(&self) -> Result<BTreeSet<Name>, Error> {
        let prefix = format_entry_prefix::<T>();
        let (pairs, _) = self.list_prefix(&prefix, true).await?;
        Ok(pairs.iter().filter_map(|pair| pair.key[prefix.len()..].parse().ok()).collect())
    }

    /// Calls `handle_names` at the start and after each addition. It never returns.
    pub async fn follow_node_names(&self, handle_names: impl Fn(BTreeSet<Name>)) {
        let mut additions = self.create_background_client().watch_value::<u64>(ADDITION_KEY.into());
        let mut listed_addition = None;
        while let Some(mut addition) = additions.recv().await {
            while let Ok(later_addition) = additions.try_recv() {
                addition = later_addition;
            }
            while listed_addition.as_ref() != Some(&addition) {
                let Ok(names) = self.list_node_names().await else {
                    self.wait_for_renewal().await;
                    continue;
                };
                let pause = PAUSE_PER_NODE * names.len() as u32;
                handle_names(names);
                listed_addition = Some(addition.clone());
                sleep(add_jitter(pause)).await;
            }
        }
        // The watch ends only when the runtime stops.
        std::future::pending().await
    }
}
