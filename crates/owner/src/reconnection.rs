//! Finds the nodes that have returned, and reopens their sessions at a bounded rate.
//!
//! A volume that works without an unreachable node stops reconnecting to it. The process probes
//! that node once for all its volumes. Each reopened session costs a handshake, a comparison and a
//! generation change, so those of a whole rack would saturate the cores if they started together.
//! See `journal/rack-failure-and-return.md`.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};

use mirrorvol_core::id::Name;
use mirrorvol_wire::{LinkPool, add_jitter};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::driver::Driver;

/// The mean time between two probes of one node.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const ADMISSION_INTERVAL: Duration = Duration::from_millis(100);
/// Each interval admits one session, or as many as empty the queue in this many intervals.
const MAX_ADMISSION_INTERVAL_COUNT: usize = 20;

/// The node, and the volume that waits for it.
type SuspendedSession = (Name, Weak<Driver>);

#[derive(Default)]
pub struct Reconnector {
    /// The volumes that wait for each unreachable node. Each entry has one task that probes it.
    suspended: Mutex<HashMap<Name, Vec<Weak<Driver>>>>,
    /// `Some` while a task admits the sessions.
    admissions: Mutex<Option<AdmissionQueue<SuspendedSession>>>,
}

impl Reconnector {
    /// `driver` has suspended its session with `node`, and is told when to resume it.
    pub fn add_suspended_session(self: &Arc<Self>, node: &Name, driver: &Arc<Driver>) {
        let mut suspended = self.suspended.lock();
        let drivers = suspended.entry(node.clone()).or_insert_with(|| {
            tokio::spawn(self.clone().probe_node(node.clone(), driver.get_links().clone()));
            Vec::new()
        });
        drivers.push(Arc::downgrade(driver));
    }

    async fn probe_node(self: Arc<Self>, node: Name, links: LinkPool) {
        // A volume that was closed, or whose replica was replaced, needs no further probe.
        let is_waiting = |driver: &Weak<Driver>| {
            driver.upgrade().is_some_and(|driver| {
                driver.inspect_coordinator(|coordinator| coordinator.is_session_suspended(&node))
            })
        };
        loop {
            sleep(add_jitter(PROBE_INTERVAL)).await;
            let is_reachable = links.probe_node(&node).await;
            let mut suspended = self.suspended.lock();
            let drivers = suspended.get_mut(&node).expect("only this task removes the entry");
            drivers.retain(is_waiting);
            if is_reachable || drivers.is_empty() {
                let drivers = suspended.remove(&node).into_iter().flatten();
                return self.queue_admissions(drivers.map(|driver| (node.clone(), driver)));
            }
        }
    }

    fn queue_admissions(self: &Arc<Self>, sessions: impl Iterator<Item = SuspendedSession>) {
        let mut admissions = self.admissions.lock();
        let queue = admissions.get_or_insert_with(|| {
            tokio::spawn(self.clone().admit_sessions());
            AdmissionQueue::default()
        });
        queue.push_items(sessions);
    }

    async fn admit_sessions(self: Arc<Self>) {
        while let Some(sessions) = self.take_admissions() {
            for (node, driver) in sessions {
                if let Some(driver) = driver.upgrade() {
                    driver.apply_input(|state, now| state.coordinator.resume_session(&node, now));
                }
            }
            sleep(ADMISSION_INTERVAL).await;
        }
    }

    fn take_admissions(&self) -> Option<Vec<SuspendedSession>> {
        let mut admissions = self.admissions.lock();
        admissions.take_if(|queue| queue.items.is_empty());
        admissions.as_mut().map(AdmissionQueue::take_batch)
    }
}

struct AdmissionQueue<T> {
    /// Each with its index among those of its node, by which they are sorted.
    items: VecDeque<(usize, T)>,
    batch_size: usize,
}

impl<T> Default for AdmissionQueue<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), batch_size: 0 }
    }
}

impl<T> AdmissionQueue<T> {
    /// Adds one node's sessions. Each node copies only a few replicas at a time, so the nodes alternate.
    fn push_items(&mut self, items: impl Iterator<Item = T>) {
        self.items.extend(items.enumerate());
        self.items.make_contiguous().sort_by_key(|(index, _)| *index);
        self.batch_size =
            self.batch_size.max(self.items.len().div_ceil(MAX_ADMISSION_INTERVAL_COUNT));
    }

    fn take_batch(&mut self) -> Vec<T> {
        self.items.drain(..self.batch_size.min(self.items.len())).map(|(_, item)| item).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sessions_of_different_nodes_alternate() {
        let mut queue = AdmissionQueue::default();
        ["aa", "bb"].into_iter().for_each(|sessions| queue.push_items(sessions.chars()));
        assert_eq!([(); 4].map(|()| queue.take_batch()).concat(), ['a', 'b', 'a', 'b']);
    }

    #[test]
    fn queue_of_any_length_is_admitted_evenly_within_the_interval_limit() {
        for (item_count, expected_batch_size) in [(1, 1), (20, 1), (600, 30)] {
            let mut queue = AdmissionQueue::default();
            queue.push_items(0..item_count);
            let batches = [(); MAX_ADMISSION_INTERVAL_COUNT].map(|()| queue.take_batch());
            assert_eq!(batches.iter().map(Vec::len).max(), Some(expected_batch_size));
            assert_eq!(batches.concat(), Vec::from_iter(0..item_count));
        }
    }
}
