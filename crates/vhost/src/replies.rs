//! The results of a device's session, until its task writes them to the guest's memory.

use std::task::{Context, Poll, Waker};

use mirrorvol_core::coordinator::{IoError, IoReply};
use mirrorvol_session::ReplySink;
use parking_lot::{Mutex, MutexGuard};

use crate::error::DeviceError;

/// A request that was returned has no result.
pub(crate) type TaggedResult = (u64, Option<Result<IoReply, IoError>>);

#[derive(Default)]
pub struct ReplyQueue {
    state: Mutex<QueueState>,
    /// Held during each access to the guest's queues. So once `close_session` has returned, another
    /// connection of the same guest can continue them. It is locked before `state`.
    close_reason: Mutex<Option<String>>,
}

#[derive(Default)]
struct QueueState {
    results: Vec<TaggedResult>,
    is_closed: bool,
    waker: Option<Waker>,
}

impl ReplyQueue {
    fn update_state(&self, update: impl FnOnce(&mut QueueState)) {
        let mut state = self.state.lock();
        update(&mut state);
        let waker = state.waker.take();
        drop(state);
        waker.into_iter().for_each(Waker::wake);
    }

    /// The caller must not call its export while it holds the result.
    pub(crate) fn lock_open_session(&self) -> Result<MutexGuard<'_, Option<String>>, DeviceError> {
        let guard = self.close_reason.lock();
        guard.clone().map_or(Ok(guard), |reason| Err(DeviceError::SessionClosed(reason)))
    }

    /// Is ready while there are results, and once the session is closed.
    pub(crate) fn poll_results(&self, context: &mut Context) -> Poll<()> {
        let mut state = self.state.lock();
        if state.is_closed || !state.results.is_empty() {
            return Poll::Ready(());
        }
        state.waker = Some(context.waker().clone());
        Poll::Pending
    }

    /// Exchanges the results with the empty `results`.
    pub(crate) fn take_results(&self, results: &mut Vec<TaggedResult>) {
        std::mem::swap(&mut self.state.lock().results, results);
    }
}

impl ReplySink for ReplyQueue {
    fn complete_request(&self, tag: u64, result: Result<IoReply, IoError>) {
        self.update_state(|state| state.results.push((tag, Some(result))));
    }

    fn return_request(&self, tag: u64) {
        self.update_state(|state| state.results.push((tag, None)));
    }

    fn close_session(&self, reason: String) {
        self.close_reason.lock().get_or_insert(reason);
        self.update_state(|state| state.is_closed = true);
    }
}
