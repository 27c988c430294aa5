//! Measures overload by the time for which a request has waited for all replicas of its volume.
//!
//! A failed node or rack cannot cause such a wait, since the replicas are in different racks. A
//! saturated disk, link or processor that they share does, and it serves them very unevenly. The wait
//! is reported while it lasts, so the timeouts grow faster than any lag that the same overload causes.

use std::time::Duration;

/// One node may lag by this multiple of the wait that all replicas have shared.
const TOLERANCE_MULTIPLE: u32 = 8;
/// Longer queues answer steadily, and `QueueDelay` measures them.
const MAX_WAIT: Duration = Duration::from_millis(400);
/// A throttled disk stalls again and again, with fast periods in between.
const HALF_LIFE: Duration = Duration::from_secs(2);

/// The longest recent wait, which decays exponentially.
#[derive(Default)]
pub struct SharedWait {
    peak: Duration,
    peak_time: Duration,
}

impl SharedWait {
    pub fn record_wait(&mut self, wait: Duration, now: Duration) {
        let wait = wait.min(MAX_WAIT);
        if wait >= self.get_wait(now) {
            (self.peak, self.peak_time) = (wait, now);
        }
    }

    pub fn get_wait(&self, now: Duration) -> Duration {
        self.peak.mul_f64((-now.saturating_sub(self.peak_time).div_duration_f64(HALF_LIFE)).exp2())
    }

    pub fn get_tolerated_lag(&self, now: Duration) -> Duration {
        self.get_wait(now) * TOLERANCE_MULTIPLE
    }
}
