//! One queue of a device: what the front end has set, and its ring while that runs.

use std::collections::BTreeMap;

use mirrorvol_session::FirstAttempt;

use crate::{
    error::GuestError,
    memory::GuestMemory,
    notifier::Notifier,
    protocol::RingLayout,
    ring::{RingMemory, SplitRing},
};

/// What the export has had of an unanswered request.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// `None` until the export may have had it. `Inherited` stands for `Unconfirmed` too.
    pub first_attempt: Option<FirstAttempt>,
    /// The length of the prefix that earlier attempts have finished.
    pub finished_bytes: u64,
    /// Nothing after that prefix has had an effect, so the rest is no repetition.
    pub is_rest_new: bool,
}

impl Progress {
    /// Returns what the export is told about the rest of the request.
    pub fn get_repeated_attempt(&self) -> Option<FirstAttempt> {
        self.first_attempt.filter(|_| !self.is_rest_new)
    }
}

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
    /// The last interrupt has failed.
    pub needs_interrupt: bool,
    /// The device takes and answers no request until the front end has restarted the queue.
    pub is_broken: bool,
    /// The last ring was stopped with unanswered requests, which its successor repeats.
    pub has_abandoned_requests: bool,
    /// The front end has started it on this connection.
    pub was_started: bool,
    /// The available index and the used event at its last start.
    pub start_indexes: Option<[u16; 2]>,
    /// This process has taken the requests that the queue had before this connection.
    pub has_had_ring: bool,
    /// By head, for the requests of the last ring that the export may have had.
    pub progress: BTreeMap<u16, Progress>,
    /// Of the used ring that has a marker. See `log_marker`.
    pub marker_address: Option<u64>,
    /// Its used ring had `COMPLETION_FLAGS` at its start, and still has.
    pub has_completion_marker: bool,
}

impl Queue {
    pub fn get_layout(&self) -> Option<RingLayout> {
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

    /// Returns the values for `start_indexes`. Only a running driver changes them.
    pub fn read_driver_indexes(&self, memory: &GuestMemory, has_event: bool) -> Option<[u16; 2]> {
        let layout = self.get_layout()?;
        let event_address =
            if has_event { layout.locate_used_event() } else { layout.locate_available_index() };
        let [index, event] =
            [layout.locate_available_index(), event_address].map(|it| memory.load_u16(it).ok());
        Some([index?, event?])
    }

    /// A new ring is zeroed, and an index can wrap.
    pub fn has_had_requests(&self, memory: &GuestMemory) -> bool {
        self.has_had_answers(memory)
            || (self.get_layout())
                .is_some_and(|layout| memory.load_u16(layout.locate_available_index()) != Ok(0))
    }

    /// An answer has a status byte, so its length is not 0.
    pub fn has_had_answers(&self, memory: &GuestMemory) -> bool {
        self.get_layout().is_some_and(|it| memory.load_u32(it.locate_used_length(0)) != Ok(0))
    }

    /// Returns the number of unanswered requests that the queue had at its last start.
    pub fn count_initial_requests(&self, memory: &GuestMemory) -> u16 {
        self.start_indexes.map_or(u16::MAX, |[index, _]| index.wrapping_sub(self.read_base(memory)))
    }

    pub fn interrupt_driver(&mut self) {
        self.needs_interrupt = self.call.as_ref().is_some_and(|call| !call.send_notification());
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
        self.error.as_ref().map(Notifier::send_notification);
        Ok(())
    }

    /// Follows a stop by the front end, after which a head may have another request.
    pub fn forget_finished_prefixes(&mut self) {
        for progress in self.progress.values_mut() {
            *progress = Progress { first_attempt: progress.first_attempt, ..Progress::default() };
        }
    }

    /// Requires that none of the ring's requests is at the export.
    pub fn stop_ring(&mut self) {
        self.has_abandoned_requests =
            self.ring.take().is_some_and(|it| it.has_unanswered_requests());
    }
}
