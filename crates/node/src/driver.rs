//! One shard's task: it passes its connections' requests and its ring's completions to the node.
//!
//! Each poll is one step. The shard that receives a request also submits its disk operation, gets
//! the completion and sends the reply. Only a commit that covers the writes of several shards wakes
//! another thread. The task yields after a step, so the connections that it woke run next.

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
use parking_lot::Mutex;
use tokio::{
    io::{Interest, unix::AsyncFd},
    runtime::Handle,
    sync::mpsc,
    task::JoinHandle,
    time::{Sleep, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::{
    requests::RequestSource,
    shared_node::{SharedNode, Step},
};

pub(crate) struct Driver {
    shard_index: usize,
    pub runtime: Handle,
    disk: FileDisk,
    disk_notifier: AsyncFd<Arc<OwnedFd>>,
    requests: RequestSource,
    /// Only the shard that runs the links to other nodes has it. It is bounded by the peer requests
    /// in flight, which the node limits.
    pub link_events: Option<mpsc::UnboundedReceiver<(Name, LinkEvent)>>,
    step: Step,
    timer: Pin<Box<Sleep>>,
}

impl Driver {
    /// Must be called within the shard's runtime.
    pub fn new(shard_index: usize, disk: FileDisk, requests: RequestSource) -> io::Result<Self> {
        Ok(Self {
            shard_index,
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
        node: Arc<Mutex<SharedNode>>,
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

    fn run_step(&mut self, node: &Mutex<SharedNode>, context: &mut Context) {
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
        let has_more_inputs = self.requests.poll_inputs(context, &mut step.inputs).is_ready();

        node.lock().run_step(self.shard_index, step, context.waker());

        self.disk.submit_operations(step.disk.operations.drain(..));
        step.wakers.drain(..).for_each(Waker::wake);
        let is_due = step.deadline.is_some_and(|deadline| {
            self.timer.as_mut().reset(deadline.into());
            self.timer.as_mut().poll(context).is_ready()
        });
        if is_due || has_more_inputs && step.inputs.is_empty() {
            context.waker().wake_by_ref();
        }
    }
}

#[expect(unsafe_code, reason = "tokio has no safe way to register a file descriptor")]
fn register_notifier(disk: &FileDisk) -> io::Result<AsyncFd<Arc<OwnedFd>>> {
    // SAFETY: the `AsyncFd` owns the `Arc`, which keeps the descriptor open and unchanged.
    Ok(unsafe { AsyncFd::register_with_interest(disk.get_notifier(), Interest::READABLE) }?)
}
