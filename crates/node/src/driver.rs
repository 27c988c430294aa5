//! The shard's task that runs the node: it supplies requests and the disk's completions, and submits
//! the disk operations of each step.
//!
//! Each poll is one step. The task then yields, so the connections that it woke run next.

use std::{
    future::poll_fn,
    io,
    os::fd::OwnedFd,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use mirrorvol_core::id::Name;
use mirrorvol_storage::{Disk, Engine, FileDisk};
use mirrorvol_wire::{LinkEvent, measure_load};
use parking_lot::Mutex;
use tokio::{
    io::{Interest, unix::AsyncFd},
    sync::mpsc,
    time::{Sleep, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::{
    node_state::{NodeState, Step},
    planned_stop::hand_off_replicas,
};

pub(crate) struct Driver {
    disk: FileDisk,
    disk_notifier: AsyncFd<Arc<OwnedFd>>,
    /// It is bounded by the peer requests in flight, which the node limits.
    link_events: mpsc::UnboundedReceiver<(Name, LinkEvent)>,
    step: Step,
    timer: Pin<Box<Sleep>>,
}

impl Driver {
    /// Must be called within the shard's runtime.
    pub fn new(
        disk: FileDisk,
        link_events: mpsc::UnboundedReceiver<(Name, LinkEvent)>,
    ) -> io::Result<Self> {
        Ok(Self {
            disk_notifier: register_notifier(&disk)?,
            disk,
            link_events,
            step: Step::default(),
            timer: Box::pin(sleep(Duration::ZERO)),
        })
    }

    /// After `shutdown`, it hands off the replicas and cancels `service_end`. The disk's operations
    /// are still running when it returns.
    pub async fn run_steps(
        mut self,
        node: NodeState,
        shutdown: CancellationToken,
        service_end: CancellationToken,
    ) -> (Engine, FileDisk) {
        // Only this task locks it.
        let node = Mutex::new(node);
        let steps = poll_fn(|context| {
            measure_load(|| self.run_step(&mut node.lock(), context));
            Poll::<()>::Pending
        });
        let stop = async {
            shutdown.cancelled().await;
            hand_off_replicas(&node).await;
        };
        tokio::select! {
            biased;
            // An exhausted budget would keep the timer from registering its waker.
            () = tokio::task::coop::unconstrained(steps) => {}
            () = stop => service_end.cancel(),
        }
        (node.into_inner().into_engine(), self.disk)
    }

    fn run_step(&mut self, node: &mut NodeState, context: &mut Context) {
        let step = &mut self.step;
        // Cleared before the completions are taken, so that none is missed.
        while let Poll::Ready(Ok(mut readiness)) = self.disk_notifier.poll_read_ready(context) {
            readiness.clear_ready();
        }
        self.disk.take_completions(&mut step.disk.completions);
        while let Poll::Ready(Some(event)) = self.link_events.poll_recv(context) {
            step.link_events.push(event);
        }
        node.run_step(step, context);
        self.disk.submit_operations(step.disk.operations.drain(..));
        step.wakers.drain(..).for_each(Waker::wake);
        let is_due = step.deadline.take().is_some_and(|deadline| {
            self.timer.as_mut().reset(deadline.into());
            self.timer.as_mut().poll(context).is_ready()
        });
        if std::mem::take(&mut step.has_more_inputs) || is_due {
            context.waker().wake_by_ref();
        }
    }
}

#[expect(unsafe_code, reason = "tokio has no safe way to register a file descriptor")]
fn register_notifier(disk: &FileDisk) -> io::Result<AsyncFd<Arc<OwnedFd>>> {
    // SAFETY: the `AsyncFd` owns the `Arc`, which keeps the descriptor open and unchanged.
    Ok(unsafe { AsyncFd::register_with_interest(disk.get_notifier(), Interest::READABLE) }?)
}
