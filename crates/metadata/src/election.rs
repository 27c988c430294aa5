//! The election of one controller, which also maintains etcd.
//!
//! The leader is the registered controller whose registration is oldest. Leadership only avoids
//! duplicate work: a paused former leader may still act, so its writes must be conditional.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use mirrorvol_core::id::Name;
use tokio::{sync::watch, time::sleep};

use crate::{Client, ControllerRegistration, Error, Registration};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(30);
const LEADERSHIP_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// History is kept for this many maintenance intervals.
const RETAINED_INTERVAL_COUNT: usize = 2;

/// One controller's view of the election. Dropping all clones ends its etcd maintenance.
#[derive(Clone)]
pub struct Leadership {
    candidate: ControllerRegistration,
    leader: watch::Receiver<Option<ControllerRegistration>>,
}

impl Leadership {
    pub fn is_leader(&self) -> bool {
        self.leader.borrow().as_ref() == Some(&self.candidate)
    }

    pub fn get_leader(&self) -> Option<Name> {
        self.leader.borrow().as_ref().map(|leader| leader.name.clone())
    }

    /// Returns once `is_leader()` equals `expected`.
    pub async fn wait_for_leadership(&self, expected: bool) {
        let mut leader = self.leader.clone();
        let _ = leader.wait_for(|it| (it.as_ref() == Some(&self.candidate)) == expected).await;
    }
}

impl Registration<ControllerRegistration> {
    /// Follows the election. While this controller leads, it compacts etcd and trims the events.
    /// The registration must not be updated, since that would make it the newest.
    pub fn join_election(&self) -> Leadership {
        let (sender, leader) = watch::channel(None);
        let candidate = self.value.borrow().clone();
        let (client, own) = (self.client.create_background_client(), candidate.clone());
        tokio::spawn(async move {
            let is_leader = || sender.borrow().as_ref() == Some(&own);
            tokio::select! {
                () = sender.closed() => {}
                () = follow_election(&client, &sender) => {}
                () = maintain_etcd(&client, is_leader) => {}
            }
        });
        Leadership { candidate, leader }
    }
}

async fn follow_election(client: &Client, leader: &watch::Sender<Option<ControllerRegistration>>) {
    let mut updates = client.watch_entries::<ControllerRegistration>();
    let mut candidates = BTreeMap::new();
    while let Some(update) = updates.recv().await {
        update.apply_to_table::<ControllerRegistration>(&mut candidates);
        let oldest = candidates.values().min_by_key(|stored| stored.revision);
        leader.send_replace(oldest.map(|stored| stored.value.clone()));
    }
}

async fn maintain_etcd(client: &Client, is_leader: impl Fn() -> bool) {
    let mut revisions = VecDeque::new();
    loop {
        while !is_leader() {
            sleep(LEADERSHIP_POLL_INTERVAL).await;
        }
        if let Err(error) = run_maintenance(client, &mut revisions).await {
            tracing::warn!(%error, "cannot compact etcd");
        }
        sleep(MAINTENANCE_INTERVAL).await;
    }
}

async fn run_maintenance(client: &Client, revisions: &mut VecDeque<i64>) -> Result<(), Error> {
    revisions.push_back(client.get_revision().await?);
    if revisions.len() > RETAINED_INTERVAL_COUNT
        && let Some(revision) = revisions.pop_front()
    {
        client.compact_history(revision).await?;
    }
    client.trim_events().await
}
