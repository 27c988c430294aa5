//! The event loops of a device: one until its disk is open, and one that serves the disk.
//!
//! The front end's messages are answered in both. QEMU stops its whole guest while it waits for a
//! reply, and 7.2 never reconnects after a close during its handshake.

use std::{
    future::{pending, poll_fn},
    io,
    pin::pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use mirrorvol_session::{Export, SUSPENSION_TIMEOUT, Submission, Window};
use tokio::{
    sync::watch,
    time::{Instant, sleep_until, timeout},
};
use tokio_util::sync::CancellationToken;
use vhost::vhost_user::message::FrontendReq;

use crate::{
    channel::{Message, receive_message, send_config_change},
    device::Device,
    error::{DeviceError, GuestError},
    executor::Executor,
    queue::Queue,
    replies::{ReplyQueue, TaggedResult},
    request::DiskProperties,
};

/// A size is announced once the front end has been silent for this long, and again until it has read
/// it. QEMU ignores that while the device is stopped, and 7.2.0 also between a request and its reply.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_millis(250);

/// How long the stop of a queue waits for the requests at the export, before it withdraws them.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

/// An open session.
pub struct Disk<E> {
    pub export: E,
    /// The `ReplySink` of `export`.
    pub replies: Arc<ReplyQueue>,
    pub size_bytes: u64,
    /// The disk grows whenever this has a higher value.
    pub size_changes: watch::Receiver<u64>,
    /// What the guest reads as the disk's serial number, of which it gets 20 bytes at most.
    pub serial: String,
}

/// What ends the exchange of requests and results.
enum Interruption {
    Message,
    Suspension,
    Growth,
    Migration,
    Announcement,
}

struct Service<'a> {
    device: &'a mut Device,
    executor: Executor<'a>,
    replies: &'a ReplyQueue,
    /// Empty between two calls. It keeps its allocation.
    results: Vec<TaggedResult>,
}

async fn sleep_if_present(time: Option<Instant>) {
    match time {
        Some(time) => sleep_until(time).await,
        None => pending().await,
    }
}

impl Device {
    /// Answers the front end until `opening` has finished, and does not touch the guest's queues.
    /// Returns `None` after a `suspension`.
    pub async fn wait_for_disk<T>(
        &mut self,
        opening: impl Future<Output = T>,
        suspension: &CancellationToken,
    ) -> Result<Option<T>, DeviceError> {
        let mut opening = pin!(opening);
        loop {
            self.update_migration()?;
            let can_read = !self.is_awaiting_disk() && !self.is_awaiting_verdict();
            tokio::select! {
                biased;
                () = suspension.cancelled() => return Ok(None),
                output = &mut opening => return Ok(Some(output)),
                () = self.wait_for_migration_event() => continue,
                result = self.socket.readable(), if can_read => result?,
            }
            match receive_message(&mut self.socket).await? {
                Some(message) if message.request == FrontendReq::GET_CONFIG => {
                    self.deferred_message = Some(message);
                }
                Some(message) => {
                    self.apply_message(&message)?;
                    self.answer_message(&message, None).await?;
                }
                None => {}
            }
        }
    }

    /// Returns `Ok` after a `suspension`, once no request is at the export. It can be called again.
    /// Reads use one of `windows`, and writes the other.
    pub async fn serve_disk(
        &mut self,
        disk: &mut Disk<impl Export>,
        windows: &[Window<'_>; 2],
        suspension: &CancellationToken,
    ) -> Result<(), DeviceError> {
        let Disk { export, replies, size_bytes, size_changes, serial } = disk;
        let serial =
            std::array::from_fn(|index| serial.as_bytes().get(index).copied().unwrap_or(0));
        let properties = DiskProperties { size_bytes: 0, is_read_only: self.is_read_only, serial };
        let executor = Executor::new(properties, windows);
        let mut service = Service { device: self, executor, replies, results: Vec::new() };
        let (mut batch, mut silence_time) = (Vec::new(), Instant::now());
        loop {
            service.device.update_migration()?;
            *size_bytes = (*size_bytes).max(*size_changes.borrow_and_update());
            service.executor.disk.size_bytes = *size_bytes;
            if let Some(message) = service.device.deferred_message.take() {
                service.handle_message(&message, export, &mut batch).await?;
            }
            let announcement_time = (service.device.needs_announcement(*size_bytes))
                .then(|| silence_time + ANNOUNCEMENT_DELAY);
            let migration_event = service.device.wait_for_migration_event();
            let other_interruption = async {
                tokio::select! {
                    biased;
                    () = suspension.cancelled() => Interruption::Suspension,
                    Ok(()) = size_changes.changed() => Interruption::Growth,
                    () = sleep_if_present(announcement_time) => Interruption::Announcement,
                    () = migration_event => Interruption::Migration,
                }
            };
            let interruption = tokio::select! {
                biased;
                interruption = other_interruption => interruption,
                result = service.exchange_requests(export, &mut batch) => result?,
            };
            match interruption {
                Interruption::Message => {
                    if let Some(message) = receive_message(&mut service.device.socket).await? {
                        service.handle_message(&message, export, &mut batch).await?;
                    }
                }
                Interruption::Suspension => {
                    return service
                        .stop_rings(export, &mut batch, SUSPENSION_TIMEOUT, |_| true)
                        .await;
                }
                Interruption::Growth => {}
                Interruption::Migration => continue,
                Interruption::Announcement => {
                    if let Some(backend_channel) = &service.device.backend_channel {
                        send_config_change(backend_channel, &[]);
                    }
                }
            }
            silence_time = Instant::now();
        }
    }

    /// Follows `DeviceError::StaleMemory`, since the guest would run once the connection has closed.
    /// Returns `Ok` after a `suspension`, and an error once the front end has exited.
    pub async fn discard_messages(
        &mut self,
        suspension: &CancellationToken,
    ) -> Result<(), DeviceError> {
        while let Some(result) = suspension.run_until_cancelled(self.socket.readable()).await {
            result?;
            receive_message(&mut self.socket).await?;
        }
        Ok(())
    }

    fn needs_announcement(&self, size_bytes: u64) -> bool {
        self.reported_size_bytes != Some(size_bytes)
            && self.backend_channel.is_some()
            && self.has_active_queue()
            && !self.is_awaiting_verdict()
    }
}

impl Service<'_> {
    /// Returns when a message may have arrived. If it is dropped, `batch` has what was not submitted.
    async fn exchange_requests(
        &mut self,
        export: &mut impl Export,
        batch: &mut Vec<Submission>,
    ) -> Result<Interruption, DeviceError> {
        loop {
            self.access_guest(|executor, device| {
                executor.take_heads(device)?;
                if batch.is_empty() { executor.fill_batch(device, batch) } else { Ok(()) }
            })?;
            // A throttled batch keeps its turn at the limiter while results arrive.
            let (mut submission, mut is_submitted) = (pin!(export.submit_batch(batch)), false);
            loop {
                tokio::select! {
                    biased;
                    () = &mut submission, if !is_submitted => is_submitted = true,
                    has_message = self.wait_for_event(is_submitted) => {
                        if has_message? {
                            return Ok(Interruption::Message);
                        } else if is_submitted {
                            break;
                        }
                        self.access_guest(|executor, device| executor.take_heads(device))?;
                    }
                }
            }
        }
    }

    /// Answers the finished requests, runs `access`, and interrupts the drivers that want it.
    fn access_guest(
        &mut self,
        access: impl FnOnce(&mut Executor, &mut Device) -> Result<(), GuestError>,
    ) -> Result<(), DeviceError> {
        let _session = self.replies.lock_open_session()?;
        // Under logging, a change needs `update_migration`, which polls.
        if self.device.may_be_paused && !self.device.memory.is_logging {
            self.device.update_presence();
        }
        if self.device.can_store() {
            self.handle_results()?;
        }
        self.send_interrupts()?;
        access(&mut self.executor, self.device)?;
        self.send_interrupts()
    }

    fn handle_results(&mut self) -> Result<(), GuestError> {
        self.replies.take_results(&mut self.results);
        let mut results = self.results.drain(..);
        results.try_for_each(|result| self.executor.handle_result(self.device, result))
    }

    fn send_interrupts(&mut self) -> Result<(), DeviceError> {
        let Device { queues, memory, .. } = self.device;
        for queue in queues {
            if queue.access_ring(|ring| ring.take_interrupt(memory))? == Some(true)
                || queue.needs_interrupt
            {
                queue.interrupt_driver();
            }
        }
        Ok(())
    }

    /// Returns whether a message may have arrived. It always yields to the shard's other tasks first.
    async fn wait_for_event(&mut self, can_submit: bool) -> io::Result<bool> {
        let (can_store, can_read) = (self.device.can_store(), !self.device.is_awaiting_verdict());
        let (mut retry, mut has_yielded) =
            (pin!(sleep_if_present(self.executor.retry_time.filter(|_| can_store))), false);
        let mut has_work = (can_submit && self.executor.can_fill_batch(self.device))
            || self.device.queues.iter().any(|queue| queue.needs_interrupt);
        poll_fn(|context| {
            let has_message = can_read && self.device.socket.poll_read_ready(context)?.is_ready();
            if can_store {
                has_work = has_work
                    || self.poll_kicks(context)?
                    || self.replies.poll_results(context).is_ready()
                    || retry.as_mut().poll(context).is_ready();
            }
            let may_return = std::mem::replace(&mut has_yielded, true);
            if !has_message && !has_work {
                return Poll::Pending;
            } else if may_return {
                return Poll::Ready(Ok(has_message));
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await
    }

    fn poll_kicks(&mut self, context: &mut Context) -> io::Result<bool> {
        let (thread, mut has_kick) = (std::thread::current().id(), false);
        for Queue { kick, ring, is_kicked, .. } in &mut self.device.queues {
            if let (Some(kick), Some(_)) = (kick, ring) {
                *is_kicked |= kick.poll_notification(thread, context)?;
                has_kick |= *is_kicked;
            }
        }
        Ok(has_kick)
    }

    async fn handle_message(
        &mut self,
        message: &Message,
        export: &mut impl Export,
        batch: &mut Vec<Submission>,
    ) -> Result<(), DeviceError> {
        self.device.apply_message(message)?;
        let has_event_index = self.device.has_event_index;
        // A paused guest leaves without a stop of its queues.
        let may_leave = self.device.may_be_paused && self.device.memory.is_logging;
        let is_outdated = |queue: &Queue| {
            queue.ring.as_ref().is_some_and(|ring| {
                may_leave
                    || (Some(ring.layout), ring.has_event_index)
                        != (queue.get_active_layout(), has_event_index)
            })
        };
        if self.device.queues.iter().any(is_outdated) {
            self.stop_rings(export, batch, STOP_TIMEOUT, is_outdated).await?;
            self.device.queues.iter_mut().for_each(Queue::forget_finished_prefixes);
        }
        self.device.answer_message(message, Some(self.executor.disk.size_bytes)).await
    }

    /// Waits for the requests at the export, for `duration` at most. All others stay unanswered in the
    /// guest's memory, so neither a limit nor an outage blocks a guest's pause for long.
    async fn stop_rings(
        &mut self,
        export: &mut impl Export,
        batch: &mut Vec<Submission>,
        duration: Duration,
        is_selected: impl Fn(&Queue) -> bool,
    ) -> Result<(), DeviceError> {
        self.access_guest(|executor, device| executor.interrupt_requests(device, batch))?;
        if let Ok(result) = timeout(duration, self.finish_segments()).await {
            result?;
        } else {
            export.withdraw_requests();
            self.finish_segments().await?;
        }
        self.executor.stop_rings(self.device, is_selected);
        Ok(())
    }

    /// A result that the device cannot store leaves its request unanswered.
    async fn finish_segments(&mut self) -> Result<(), DeviceError> {
        while self.executor.has_outstanding_segments() {
            poll_fn(|context| self.replies.poll_results(context)).await;
            let _session = self.replies.lock_open_session()?;
            self.handle_results()?;
            self.send_interrupts()?;
        }
        Ok(())
    }
}
