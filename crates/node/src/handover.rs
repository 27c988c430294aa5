//! Decides which thread runs the node's next step.
//!
//! While the node is free, a shard runs the step itself, and a request passes through one thread.
//! A shard never waits for it: each contended hand-over of the lock would cost a wake-up and the
//! engine's cache lines. Once two shards collide, all of them leave the steps to the engine thread
//! for a while. See `journal/shards.md`.

use std::{
    task::Waker,
    time::{Duration, Instant},
};

use mirrorvol_storage::{DiskBatch, Engine};
use parking_lot::{Mutex, MutexGuard};

use crate::shared_node::{SharedNode, Step};

/// For how long after a collision the engine thread runs all steps.
const DELEGATION_TIME: Duration = Duration::from_millis(4);

#[derive(Default)]
struct Delegation {
    /// The shards' completions and link events, which wait for the engine thread.
    step: Step,
    end_time: Option<Instant>,
    /// `None` while the engine thread is about to take `step`.
    waker: Option<Waker>,
}

pub(crate) struct NodeCell {
    node: Mutex<SharedNode>,
    delegation: Mutex<Delegation>,
}

impl NodeCell {
    pub fn new(node: SharedNode) -> Self {
        Self { node: node.into(), delegation: Mutex::default() }
    }

    /// Also returns the completions that the engine thread had yet to take. Without them the engine
    /// would wait forever for their operations.
    pub fn into_engine(self) -> (Engine, DiskBatch) {
        (self.node.into_inner().into_engine(), self.delegation.into_inner().step.disk)
    }

    /// For rare calls from outside a step.
    pub fn lock_node(&self) -> MutexGuard<'_, SharedNode> {
        self.node.lock()
    }

    pub fn run_or_delegate_step(&self, step: &mut Step) {
        let now = Instant::now();
        let mut delegation = self.delegation.lock();
        if delegation.end_time <= Some(now) {
            if let Some(mut node) = self.node.try_lock() {
                drop(delegation);
                return node.run_step(step);
            }
            delegation.end_time = Some(now + DELEGATION_TIME);
        }
        delegation.step.take_events(step);
        step.wakers.extend(delegation.waker.take());
    }

    /// `waker` is woken when a shard next delegates a step.
    pub fn run_delegated_step(&self, step: &mut Step, waker: &Waker) {
        let mut delegation = self.delegation.lock();
        step.take_events(&mut delegation.step);
        delegation.waker = Some(waker.clone());
        drop(delegation);
        self.node.lock().run_step(step);
    }
}
