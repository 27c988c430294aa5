//! The answer to `NBD_OPT_LIST`, at a bounded cost to etcd and to the gateway.

use std::{sync::Arc, time::Duration};

use mirrorvol_metadata::Client;
use mirrorvol_session::Refusal;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, sleep_until},
};

/// The least time from the end of one listing in etcd to the start of the next.
const FETCH_INTERVAL: Duration = Duration::from_millis(500);
/// The least time between two answers. A worker thread encodes each.
const ANSWER_INTERVAL: Duration = Duration::from_millis(5);

type Listing = Result<Arc<[String]>, Refusal>;

#[derive(Default)]
pub struct VolumeList(Mutex<Option<Fetch>>);

struct Fetch {
    start_time: Instant,
    end_time: Instant,
    listing: Listing,
}

impl VolumeList {
    /// The result includes every volume that was created before this call. Calls that wait at the
    /// same time share one listing in etcd.
    pub async fn list_names(&self, metadata: &Client) -> Listing {
        let arrival_time = Instant::now();
        let mut last_fetch = self.0.lock().await;
        sleep(ANSWER_INTERVAL).await;
        match &*last_fetch {
            Some(fetch) if fetch.start_time > arrival_time => return fetch.listing.clone(),
            Some(fetch) => sleep_until(fetch.end_time + FETCH_INTERVAL).await,
            None => {}
        }
        let start_time = Instant::now();
        let names = metadata.list_volume_names().await;
        let listing = names.map(Arc::from).map_err(|error| Refusal::Denied(error.to_string()));
        // Clients that do not read their answer then share one copy of an unchanged list.
        let unchanged = last_fetch.take().map(|fetch| fetch.listing).filter(|old| *old == listing);
        let listing = unchanged.unwrap_or(listing);
        last_fetch.insert(Fetch { start_time, end_time: Instant::now(), listing }).listing.clone()
    }
}
