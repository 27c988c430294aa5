//! One queue of a device: what the front end has set, and its ring while that runs.

use crate::{
    error::GuestError,
    memory::GuestMemory,
    notifier::Notifier,
    protocol::RingLayout,
    ring::{RingMemory, SplitRing},
};

#[derive(Default)]
pub struct Queue {
    pub size: Option<u16>,
    /// The guest addresses of the descriptor table, the available ring and the used ring.
    pub addresses: Option<[u64; 3]>,
    /// Set from the queue's start until its stop.
    pub kick: Option<Notifier>,
    pub call: Option<Notifier>,
    pub error: Option<Notifier>,
    pub is_enabled: bool,
    /// `None` until the device has a disk.
    pub ring: Option<SplitRing>,
    /// The ring may have new requests.
    pub is_kicked: bool,
    /// The device takes and answers no request until the front end has restarted the queue.
    pub is_broken: bool,
    /// The last ring was stopped with unanswered requests, which its successor repeats.
    pub has_abandoned_requests: bool,
    /// The front end has started it on this connection.
    pub was_started: bool,
    /// Its next ring is the first since the front end created the device, as at a migration's destination.
    pub is_new: bool,
    /// Of the used ring that has a marker. See `log_marker`.
    pub marker_address: Option<u64>,
}

impl Queue {
    fn get_layout(&self) -> Option<RingLayout> {
        let (size, [descriptors, available, used]) = self.size.zip(self.addresses)?;
        Some(RingLayout { size, descriptors, available, used })
    }

    /// Returns `None` unless the front end wants the queue to be served.
    pub fn get_active_layout(&self) -> Option<RingLayout> {
        self.get_layout().filter(|_| self.kick.is_some() && self.is_enabled)
    }

    /// Returns the position at which a successor starts. Requires that no ring runs.
    pub fn read_base(&self, memory: &GuestMemory) -> u16 {
        let read_index = |layout: RingLayout| memory.load_u16(layout.locate_used_index()).ok();
        self.get_layout().and_then(read_index).unwrap_or(0)
    }

    pub fn interrupt_driver(&self) {
        self.call.iter().for_each(Notifier::send_notification);
    }

    /// Runs `access` on a running ring. An error of the guest breaks the queue, and gives `None`.
    pub fn access_ring<T>(
        &mut self,
        access: impl FnOnce(&mut SplitRing) -> Result<T, GuestError>,
    ) -> Result<Option<T>, GuestError> {
        let Some(ring) = self.ring.as_mut().filter(|_| !self.is_broken) else { return Ok(None) };
        access(ring).map(Some).or_else(|error| self.break_queue(error).map(|()| None))
    }

    pub fn break_queue(&mut self, error: GuestError) -> Result<(), GuestError> {
        let error = error.require_recoverable()?;
        tracing::warn!(%error, "stopped a queue until the guest resets its device");
        self.is_broken = true;
        self.error.iter().for_each(Notifier::send_notification);
        Ok(())
    }

    /// Requires that none of the ring's requests is at the export.
    pub fn stop_ring(&mut self) {
        self.has_abandoned_requests =
            self.ring.take().is_some_and(|it| it.has_unanswered_requests());
    }
}
