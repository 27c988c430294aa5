//! The task of a shard or of the engine thread: it passes requests and its ring's completions to the
//! node, and submits the disk operations of the steps that it runs.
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
use mirrorvol_storage::{Disk, FileDisk};
use mirrorvol_wire::LinkEvent;
use tokio::{
    io::{Interest, unix::AsyncFd},
    runtime::Handle,
    sync::mpsc,
    task::JoinHandle,
    time::{Sleep, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::{handover::NodeCell, requests::RequestSource, shared_node::Step};

pub(crate) struct Driver {
    pub runtime: Handle,
    pub disk: FileDisk,
    disk_notifier: AsyncFd<Arc<OwnedFd>>,
    /// The engine thread has no connections.
    requests: Option<RequestSource>,
    /// Only the shard that runs the links to other nodes has it. It is bounded by the peer requests
    /// in flight, which the node limits.
    pub link_events: Option<mpsc::UnboundedReceiver<(Name, LinkEvent)>>,
    step: Step,
    timer: Pin<Box<Sleep>>,
}

impl Driver {
    /// Must be called within the thread's runtime.
    pub fn new(disk: FileDisk, requests: Option<RequestSource>) -> io::Result<Self> {
        Ok(Self {
            runtime: Handle::current(),
            disk_notifier: register_notifier(&disk)?,
            disk,
            requests,
            link_events: None,
            step: Step::default(),
            timer: Box::pin(sleep(Duration::ZERO)),
        })
    }

    /// The task returns the disk after `shutdown`, with its operations still running.
    pub fn spawn_task(
        mut self,
        node: Arc<NodeCell>,
        shutdown: CancellationToken,
    ) -> JoinHandle<FileDisk> {
        self.runtime.clone().spawn(async move {
            let run_steps = poll_fn(|context| {
                self.run_step(&node, context);
                Poll::<()>::Pending
            });
            // An exhausted budget would keep the timer from registering its waker.
            shutdown.run_until_cancelled(tokio::task::coop::unconstrained(run_steps)).await;
            self.disk
        })
    }

    fn run_step(&mut self, node: &NodeCell, context: &mut Context) {
        let step = &mut self.step;
        // Cleared before the completions are taken, so that none is missed.
        while let Poll::Ready(Ok(mut readiness)) = self.disk_notifier.poll_read_ready(context) {
            readiness.clear_ready();
        }
        self.disk.take_completions(&mut step.disk.completions);
        while let Some(events) = &mut self.link_events
            && let Poll::Ready(Some(event)) = events.poll_recv(context)
        {
            step.link_events.push(event);
        }
        if let Some(requests) = &mut self.requests {
            requests.forward_batch(context);
            node.run_or_delegate_step(step);
        } else {
            node.run_delegated_step(step, context.waker());
        }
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
