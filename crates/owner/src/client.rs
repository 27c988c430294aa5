//! The connections to one volume, across successive ownerships of it.

use std::{sync::Arc, time::Instant};

use mirrorvol_core::{
    attachment::{
        ClientConnection, ClientRequest, ConnectionId, GuestCopies, RequestSink, RequestTable,
    },
    coordinator::IoRequest,
};
use mirrorvol_wire::{is_offload_thread, record_written_bytes};
use parking_lot::Mutex;

use crate::{OwnedVolumeHandle, driver::Driver, metrics::RequestSample, pool::PoolState};

pub type SharedConnection = Arc<dyn ClientConnection + Send + Sync>;
pub(crate) type Requests = RequestTable<SharedConnection>;

/// A driver holds the table while it owns the volume, so that a completion takes only its lock.
enum Location {
    Unowned(Requests),
    Owned(Arc<Driver>),
}

/// It is locked before the driver, never after.
pub struct VolumeClients {
    pool: Arc<PoolState>,
    location: Mutex<Location>,
}

impl VolumeClients {
    pub(crate) fn new(pool: Arc<PoolState>) -> Self {
        Self { pool, location: Mutex::new(Location::Unowned(Requests::default())) }
    }

    pub fn add_connection(&self, id: ConnectionId, connection: SharedConnection) {
        self.edit_requests(|requests, sink, _| requests.add_connection(id, connection, sink));
    }

    /// Withdraws the connection's unsequenced requests, and discards its later ones.
    pub fn remove_connection(&self, id: ConnectionId) {
        self.edit_requests(|requests, sink, _| requests.remove_connection(id, sink));
    }

    /// Fails the connection's requests with `Timeout` at once.
    pub fn withdraw_requests(&self, id: ConnectionId) {
        self.edit_requests(|requests, sink, _| requests.withdraw_requests(id, sink));
    }

    pub fn set_migration_state(&self, guest_copies: GuestCopies, trusts_own_writes: bool) {
        self.edit_requests(|it, _, _| it.set_migration_state(guest_copies, trusts_own_writes));
    }

    /// Submits tagged requests in order. Returns false if they wait for an ownership.
    pub fn submit_batch(
        &self,
        id: ConnectionId,
        batch: impl Iterator<Item: Into<ClientRequest>>,
    ) -> bool {
        let batch = batch.map(Into::into).inspect(|ClientRequest { request, .. }| {
            if let IoRequest::Write { data, .. } = request {
                record_written_bytes(data.len());
            }
        });
        if is_offload_thread()
            && let Location::Owned(driver) = &*self.location.lock()
        {
            // If the ownership has closed, `recall_requests` has yet to run, and applies this first.
            let batch = Vec::from_iter(batch).into_iter();
            driver.submit_input(move |state, now| {
                state.requests.submit_batch(id, batch, &mut state.coordinator, now);
            });
            return true;
        }
        self.edit_requests(|requests, sink, now| {
            requests.submit_batch(id, batch, sink, now);
            requests.is_forwarding()
        })
    }

    /// Returns `time` as the time of a `ClientRequest::first_attempt`.
    pub fn convert_time(&self, time: Instant) -> std::time::Duration {
        time.saturating_duration_since(self.pool.process.start_time)
    }

    /// Counts a wait for the volume's limits in the present ownership's load.
    pub fn record_throttled_time(&self, duration: std::time::Duration) {
        if let Location::Owned(driver) = &*self.location.lock() {
            driver.record_throttled_time(duration);
        }
    }

    /// Gives the unanswered and all further requests to `volume`.
    pub fn start_forwarding(&self, volume: &OwnedVolumeHandle) {
        let mut location = self.location.lock();
        let previous = std::mem::replace(&mut *location, Location::Owned(volume.0.clone()));
        let Location::Unowned(requests) = previous else { panic!("the volume has two owners") };
        volume.0.apply_input(|state, now| {
            state.requests = requests;
            state.requests.start_forwarding(&mut state.coordinator, now);
        });
    }

    /// Takes the unanswered requests back from an ownership that has closed.
    pub fn recall_requests(&self) {
        let mut location = self.location.lock();
        let Location::Owned(driver) = &*location else { return };
        let mut requests = driver.apply_input(|state, _| std::mem::take(&mut state.requests));
        requests.recall_requests();
        *location = Location::Unowned(requests);
    }

    /// Fails the requests that have waited for an ownership for the I/O timeout. Returns when the
    /// next one expires, or `None` if no request waits.
    pub fn expire_requests(&self) -> Option<Instant> {
        let timeout = self.pool.process.config.io_timeout;
        self.edit_requests(|requests, sink, now| {
            let expired = requests.expire_requests(sink, timeout, now).into_iter();
            let mut samples =
                expired.map(|request| RequestSample::new(request, None, now)).collect();
            self.pool.meter.record_requests(&mut samples);
            requests
                .find_first_waiting_time()
                .map(|time| self.pool.process.start_time + time + timeout)
        })
    }

    fn edit_requests<T>(
        &self,
        edit: impl FnOnce(&mut Requests, &mut dyn RequestSink, std::time::Duration) -> T,
    ) -> T {
        match &mut *self.location.lock() {
            Location::Unowned(requests) => {
                edit(requests, &mut (), self.pool.process.start_time.elapsed())
            }
            Location::Owned(driver) => driver
                .apply_input(|state, now| edit(&mut state.requests, &mut state.coordinator, now)),
        }
    }
}
