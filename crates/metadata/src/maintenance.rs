//! Keeps etcd's size bounded: compacts its history and trims the events.

use std::{collections::VecDeque, time::Duration};

use tokio::time::sleep;

use crate::{Client, Error, Leadership};

const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(30);
/// History is kept for this many maintenance intervals.
const RETAINED_INTERVAL_COUNT: usize = 2;

impl Client {
    /// Never returns, and works only while this controller is elected.
    pub async fn maintain_etcd(self, leadership: Leadership) {
        let client = self.create_background_client();
        let mut revisions = VecDeque::new();
        loop {
            leadership.wait_for_leadership(true).await;
            if let Err(error) = client.run_maintenance(&mut revisions).await {
                tracing::warn!(%error, "cannot compact etcd");
            }
            sleep(MAINTENANCE_INTERVAL).await;
        }
    }

    async fn run_maintenance(&self, revisions: &mut VecDeque<i64>) -> Result<(), Error> {
        revisions.push_back(self.get_revision().await?);
        if revisions.len() > RETAINED_INTERVAL_COUNT
            && let Some(revision) = revisions.pop_front()
        {
            self.compact_history(revision).await?;
        }
        self.trim_events().await
    }
}
