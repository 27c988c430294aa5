//! The election of one controller.
//!
//! The leader is the registered controller whose registration is oldest. Leadership only avoids
//! duplicate work: a paused former leader may still act, so its writes must be conditional.

use std::collections::BTreeMap;

use mirrorvol_core::{format::Format, id::Name};
use tokio::sync::watch;

use crate::{Client, ControllerRegistration, Registration};

/// One controller's view of the election.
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
    /// The registration must not be updated afterwards, since that would make it the newest.
    pub fn join_election(&self) -> Leadership {
        let (sender, leader) = watch::channel(None);
        let candidate = self.value.borrow().clone();
        let client = self.client.create_background_client();
        tokio::spawn(async move {
            tokio::select! {
                () = sender.closed() => {}
                () = follow_election(&client, &sender) => {}
            }
        });
        Leadership { candidate, leader }
    }
}

async fn follow_election(client: &Client, leader: &watch::Sender<Option<ControllerRegistration>>) {
    let mut updates = client.watch_entries::<ControllerRegistration>();
    let (mut candidates, mut versions) = (BTreeMap::new(), BTreeMap::new());
    while let Some(update) = updates.recv().await {
        update.apply_to_table::<ControllerRegistration>(&mut candidates);
        update.apply_to_versions(&mut versions);
        // A controller of an older format can register while the format is raised, but cannot work.
        let is_eligible = |name| {
            versions
                .get(&format!("controller/{name}"))
                .is_some_and(|it| it.max_format >= Format::OLDEST)
        };
        let eligible = candidates.values().filter(|stored| is_eligible(&stored.value.name));
        let oldest = eligible.min_by_key(|stored| stored.revision);
        leader.send_replace(oldest.map(|stored| stored.value.clone()));
    }
}
