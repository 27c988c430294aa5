//! The handle of one ownership of a volume, from its takeover until it closes.

use std::sync::Arc;

use mirrorvol_core::{
    coordinator::CloseReason,
    record::{Availability, StoredRecord, VolumeRecord},
};
use tokio::sync::watch;

use crate::driver::Driver;

#[derive(Clone, Debug)]
pub struct VolumeStatus {
    /// The newest record that the owner knows.
    pub record: Arc<VolumeRecord>,
    pub availability: Availability,
    /// No resync, scrub or generation change is running or possible now. Always false in a gateway,
    /// where every write would change it twice and wake the watchers.
    pub is_settled: bool,
    pub close_reason: Option<CloseReason>,
}

/// The ownership outlives its handles. It ends by `release`, or when it is lost.
#[derive(Clone)]
pub struct OwnedVolumeHandle(pub(crate) Arc<Driver>);

impl OwnedVolumeHandle {
    /// Stops accepting requests, answers the outstanding ones, and records a clean release.
    pub fn release(&self) {
        self.0.apply_input(|state, now| {
            state.requests.stop_forwarding();
            state.coordinator.release(now);
        });
    }

    /// Makes a controller copy a clone's parent, and counts that in `VolumeStatus::is_settled`.
    pub fn enable_clone_copy(&self) {
        self.0.apply_input(|state, now| state.coordinator.enable_clone_copy(now));
    }

    /// Supplies a record that the caller has read, and that the watch may not have delivered yet.
    pub fn update_record(&self, stored: Option<StoredRecord>) {
        self.0.apply_input(|state, now| state.coordinator.handle_record_change(stored, now));
    }

    pub fn get_status(&self) -> VolumeStatus {
        self.0.status.borrow().clone()
    }

    pub fn watch_status(&self) -> watch::Receiver<VolumeStatus> {
        self.0.status.subscribe()
    }

    /// Waits until `condition` holds, unless the ownership ends first.
    pub async fn wait_until(
        &self,
        mut condition: impl FnMut(&VolumeStatus) -> bool,
    ) -> Result<VolumeStatus, CloseReason> {
        let mut receiver = self.watch_status();
        let status = receiver.wait_for(|status| status.close_reason.is_some() || condition(status));
        let status = status.await.expect("this handle keeps the sender").clone();
        status.close_reason.clone().map_or(Ok(status), Err)
    }

    pub async fn wait_until_closed(&self) -> CloseReason {
        self.wait_until(|_| false).await.expect_err("only closing ends the wait")
    }
}
