//! Requests that wait for the store, and the requests behind them.
//!
//! An owner reserves an allocating zero write before it sequences it. A replica that begins a resync,
//! rejoins or gets a new owner later receives it from the window, and its size may exceed the reserve
//! file. So the node reserves the space itself, while the session's requests wait in their order.
//!
//! The promotion of a damaged replica waits too, so that a crash does not bring its damage mark back.

use std::collections::{BTreeMap, VecDeque};

use super::{Context, OwnerAddress};
use crate::{
    bitmap::BlockSet,
    block::{ChecksumKey, Extent},
    id::VolumeId,
    message::{NodeError, OwnerRequest},
    replica::{Content, MAX_WINDOW_WRITES},
    store::{Store, space::ReservationPurpose},
};

/// An owner gives up on a replica that has half as many unconfirmed writes.
const MAX_REQUEST_COUNT: usize = 4 * MAX_WINDOW_WRITES;

#[derive(Clone, Hash)]
pub struct SessionRequest {
    pub owner: OwnerAddress,
    pub request: OwnerRequest,
    pub verified_key: Option<ChecksumKey>,
}

impl SessionRequest {
    fn is_premature_promotion(&self, context: &Context<impl Store>) -> bool {
        matches!(&self.request, OwnerRequest::Prepare(entry) if entry.is_forced())
            && context.store.is_replacing_damaged_files()
            && context.store.get_replica(self.owner.volume).is_some_and(|it| it.summary.is_damaged)
    }

    /// Returns the extent of an allocating zero write for which the store holds no space.
    fn find_unreserved_extent(&self, context: &Context<impl Store>) -> Option<Extent> {
        let OwnerRequest::Write { write, .. } = &self.request else { return None };
        let is_unreserved = matches!(write.content, Content::Zeros { keep_allocated: true })
            && write.is_well_formed(&context.store.get_replica(self.owner.volume)?.volume)
            && !context.store.can_store_write(self.owner.volume, write);
        is_unreserved.then_some(write.extent)
    }
}

#[derive(Clone, Default, Hash)]
pub struct DeferredRequests {
    /// No queue is empty.
    queues: BTreeMap<VolumeId, VecDeque<SessionRequest>>,
}

impl DeferredRequests {
    /// Returns `request` if it need not wait.
    pub fn admit_request(
        &mut self,
        context: &Context<impl Store>,
        request: SessionRequest,
    ) -> Result<Option<SessionRequest>, NodeError> {
        let volume = request.owner.volume;
        if !self.queues.contains_key(&volume)
            && request.find_unreserved_extent(context).is_none()
            && !request.is_premature_promotion(context)
        {
            return Ok(Some(request));
        }
        let queue = self.queues.entry(volume).or_default();
        if queue.len() >= MAX_REQUEST_COUNT {
            return Err(NodeError::DiskFull);
        }
        queue.push_back(request);
        Ok(None)
    }

    /// Returns a request that need not wait any longer. A write's reservation may have been refused.
    pub fn poll_request(&mut self, context: &mut Context<impl Store>) -> Option<SessionRequest> {
        let (&volume, queue) = self.queues.iter_mut().find(|(volume, queue)| {
            !queue[0].is_premature_promotion(context)
                && queue[0].find_unreserved_extent(context).is_none_or(|extent| {
                    let purpose = ReservationPurpose::Resend;
                    context
                        .store
                        .poll_reservation(**volume, purpose, &[extent], &BlockSet::default())
                        .is_some()
                })
        })?;
        let request = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&volume);
        }
        request
    }

    /// Ends the reservation for a polled request, which may not have needed it after all.
    pub fn finish_request(&self, context: &mut Context<impl Store>, volume: VolumeId) {
        context.store.cancel_reservation(volume, ReservationPurpose::Resend);
    }

    pub fn cancel_requests(&mut self, context: &mut Context<impl Store>, volume: VolumeId) {
        if self.queues.remove(&volume).is_some() {
            self.finish_request(context, volume);
        }
    }
}
