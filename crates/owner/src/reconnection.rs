//! Finds the nodes that have returned, and reopens their sessions at a bounded rate.
//!
//! A volume that works without an unreachable node stops reconnecting to it. The process probes
//! that node once for all its volumes. Each reopened session costs a handshake, a comparison and a
//! generation change, so those of a whole rack would saturate the cores if they started together.
//! See `journal/rack-failure-and-return.md`.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use mirrorvol_core::id::Name;
use mirrorvol_wire::{LinkPool, add_jitter};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{driver::Driver, paced_queue::PacedQueue};

/// The mean time between two probes of one node.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const ADMISSION_INTERVAL: Duration = Duration::from_millis(100);

/// The node, and the volume that waits for it.
type SuspendedSession = (Name, Weak<Driver>);

pub struct Reconnector {
    /// The volumes that wait for each unreachable node. Each entry has one task that probes it.
    suspended: Mutex<HashMap<Name, Vec<Weak<Driver>>>>,
    /// Each node copies only a few replicas at a time, so the nodes' sessions alternate.
    admissions: Arc<PacedQueue<SuspendedSession>>,
}

impl Default for Reconnector {
    fn default() -> Self {
        let admissions = PacedQueue::new(ADMISSION_INTERVAL, resume_session);
        Self { suspended: Mutex::default(), admissions }
    }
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
                return self.admissions.push_items(drivers.map(|driver| (node.clone(), driver)));
            }
        }
    }
}

fn resume_session((node, driver): SuspendedSession) {
    if let Some(driver) = driver.upgrade() {
        driver.apply_input(|state, now| state.coordinator.resume_session(&node, now));
    }
}
