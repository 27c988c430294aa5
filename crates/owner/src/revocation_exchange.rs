//! Compares this process's revocation list with those of the nodes that it uses.
//!
//! Either side may have no connection to etcd. Only a node's reply starts an exchange, so an idle pool
//! sends nothing and opens no link.

use std::{
    sync::{
        Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use mirrorvol_core::{
    format::Feature,
    id::Name,
    message::{AdminReply, AdminRequest},
};
use mirrorvol_wire::add_jitter;
use tokio::{sync::mpsc, time::sleep};

use crate::pool::PoolState;

const EXCHANGE_INTERVAL: Duration = Duration::from_secs(2);

pub struct ExchangeTrigger {
    is_due: AtomicBool,
    nodes: mpsc::Sender<Name>,
}

impl ExchangeTrigger {
    pub fn create() -> (Self, mpsc::Receiver<Name>) {
        let (nodes, receiver) = mpsc::channel(1);
        (Self { is_due: true.into(), nodes }, receiver)
    }

    /// Costs one load unless an exchange is due.
    pub fn note_reply(&self, node: &Name) {
        if self.is_due.load(Ordering::Relaxed) && self.is_due.swap(false, Ordering::Relaxed) {
            let _ = self.nodes.try_send(node.clone());
        }
    }
}

/// Returns once the pool has been dropped.
pub async fn run_exchanges(pool: Weak<PoolState>, mut nodes: mpsc::Receiver<Name>) -> Option<()> {
    loop {
        let node = nodes.recv().await?;
        exchange_lists(&*pool.upgrade()?, &node).await;
        sleep(add_jitter(EXCHANGE_INTERVAL)).await;
        pool.upgrade()?.exchange_trigger.is_due.store(true, Ordering::Relaxed);
    }
}

/// After a failure, a later exchange has the same effect.
async fn exchange_lists(pool: &PoolState, node: &Name) -> Option<()> {
    let metadata = &pool.process.metadata;
    let send_offer = async |offer| {
        let offer = metadata.get_active_format().gate_value(Feature::RevocationExchange, offer);
        pool.links.call_admin(node, AdminRequest::ExchangeRevocations(offer.ok()?)).await.ok()
    };
    let credentials = metadata.get_credentials();
    let own_offer = credentials.get_revocations().build_offer(u64::MAX);
    let AdminReply::Revocations(node_offer) = send_offer(own_offer).await? else { return None };
    let answer = credentials.answer_revocation_offer(&node_offer);
    if !answer.der.is_empty() {
        send_offer(answer).await?;
    }
    Some(())
}
