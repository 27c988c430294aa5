//! Reports a link's failure to the volumes that have a session on it.
//!
//! A rack's failure ends hundreds of sessions, of which few have a request. Each end costs messages to
//! the other replicas, an event and a reconnection. So an idle volume learns of the failure at its next
//! input, or within 200 ms. See `journal/fleet-cpu.md`.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use mirrorvol_core::id::Name;

use crate::{
    driver::{Driver, Drivers},
    paced_queue::PacedQueue,
    reconnection::Reconnector,
};

const DELIVERY_INTERVAL: Duration = Duration::from_millis(10);

pub struct LinkFailureReporter {
    reconnector: Arc<Reconnector>,
    /// The drivers with a deferred failure.
    idle_drivers: Arc<PacedQueue<Weak<Driver>>>,
}

impl LinkFailureReporter {
    pub fn new(reconnector: Arc<Reconnector>) -> Self {
        let idle_drivers = PacedQueue::new(DELIVERY_INTERVAL, |driver: Weak<Driver>| {
            driver.upgrade().inspect(Driver::apply_queued_inputs);
        });
        Self { reconnector, idle_drivers }
    }

    pub fn report_failure(&self, drivers: &Drivers, node: &Name) {
        let mut recipients: Vec<_> = drivers.read().values().cloned().collect();
        recipients.retain(|driver| {
            driver.inspect_coordinator(|it| it.find_live_session(node).is_some())
                && self.submit_failure(driver, node.clone())
        });
        self.idle_drivers.push_items(recipients.iter().map(Arc::downgrade));
    }

    /// Returns whether `driver` has deferred it.
    fn submit_failure(&self, driver: &Arc<Driver>, node: Name) -> bool {
        let (reconnector, recipient) = (self.reconnector.clone(), Arc::downgrade(driver));
        driver.defer_input_if_idle(move |state, now| {
            state.coordinator.handle_link_failure(&node, now);
            if state.coordinator.suspend_session(&node)
                && let Some(driver) = recipient.upgrade()
            {
                // The reconnector is locked before a driver, and this runs under the driver's lock.
                tokio::spawn(async move { reconnector.add_suspended_session(&node, &driver) });
            }
        })
    }
}
