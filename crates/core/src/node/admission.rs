//! Admission of resyncs: a node receives a few at a time, the least redundant volume first.

use std::time::Duration;

use super::Node;
use crate::{id::VolumeId, message::OwnerReply, store::Store};

/// For how long a slot stays reserved for an owner that has not begun its resync.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);

/// Whether the volume can take writes, its current replicas, and the writes that this one missed.
/// The lowest goes first.
pub type Priority = (bool, usize, u64);

#[derive(Clone, Copy, PartialEq, Hash)]
pub enum Admission {
    None,
    Requested(Priority),
    Reserved { deadline: Duration },
}

impl<S: Store> Node<S> {
    pub(super) fn request_admission(&mut self, volume: VolumeId, priority: Priority) {
        self.set_admission(volume, Admission::Requested(priority));
        self.has_admission_requests = true;
    }

    pub(super) fn set_admission(&mut self, volume: VolumeId, admission: Admission) {
        self.sessions.get_mut(&volume).expect("the session is open").admission = admission;
    }

    fn list_admission_requests(&self) -> impl Iterator<Item = (Priority, VolumeId)> {
        self.sessions.iter().filter_map(|(&volume, session)| match session.admission {
            Admission::Requested(priority) => Some((priority, volume)),
            _ => None,
        })
    }

    pub(super) fn count_queued_resyncs(&self) -> usize {
        self.list_admission_requests().count()
    }

    pub(super) fn admit_resyncs(&mut self) {
        while self.has_admission_requests {
            let Some(((is_writable, ..), volume)) = self.list_admission_requests().min() else {
                self.has_admission_requests = false;
                return;
            };
            let reservations =
                self.sessions.values().filter_map(|session| match session.admission {
                    Admission::Reserved { deadline } if deadline > self.now => Some(deadline),
                    _ => None,
                });
            let copying_count = self.resyncs.values().filter(|resync| !resync.is_copied()).count();
            if is_writable
                && reservations.clone().count() + copying_count >= self.config.resync_slot_count
            {
                if let Some(deadline) = reservations.min() {
                    self.schedule_advance(deadline);
                }
                return;
            }
            self.set_admission(
                volume,
                Admission::Reserved { deadline: self.now + RESERVATION_TIMEOUT },
            );
            self.reply_to_owner(volume, OwnerReply::ResyncAdmitted);
        }
    }
}
