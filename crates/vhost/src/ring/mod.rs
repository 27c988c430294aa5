//! The device's side of a split virtqueue, which any later process can continue at any moment.
//!
//! Requests complete in any order, so the available ring does not show which are unanswered: the
//! driver may even have overwritten their entries. This module records them in the used ring, which
//! only the device writes, and whose elements past its index the driver does not read.
//!
//! **The used elements from the used index up to `avail_event` hold the unanswered heads.** A
//! completion first swaps its head into the first of them:
//!
//! | store | a successor then finds |
//! | --- | --- |
//! | the first element's length describes the swap | the first id unchanged, so there is no swap |
//! | the first id is the completed head | it changed, and finishes the swap |
//! | the other id is the displaced head | the same |
//! | the first length is that of the reply | the request unanswered, and repeats it |
//! | the used index | the request answered |
//!
//! A driver without `VIRTIO_RING_F_EVENT_IDX`, such as a BIOS, has no `avail_event`. Its requests
//! are answered in order, so the available ring suffices. See `journal/vhost-user-blk.md`.

use std::{
    collections::VecDeque,
    sync::atomic::{Ordering, fence},
};

use crate::{
    error::GuestError,
    memory::GuestMemory,
    protocol::{MAX_REQUEST_BYTES, RingLayout, VRING_AVAIL_F_NO_INTERRUPT, has_passed_event},
};

/// The length of a recorded element. No reply is that long.
const UNANSWERED: u32 = 0x7fff_ffff;
/// In a length, with the displaced head in bits 16 to 30 and the distance of the swap below those.
const SWAP_FLAG: u32 = 1 << 31;
const _: () = assert!(MAX_REQUEST_BYTES < UNANSWERED as u64);

/// Aligned little-endian values. Each access is atomic, and they take effect in order.
pub trait RingMemory {
    fn load_u16(&self, address: u64) -> Result<u16, GuestError>;
    fn load_u32(&self, address: u64) -> Result<u32, GuestError>;
    fn store_u16(&self, address: u64, value: u16) -> Result<(), GuestError>;
    fn store_u32(&self, address: u64, value: u32) -> Result<(), GuestError>;
}

impl RingMemory for GuestMemory {
    fn load_u16(&self, address: u64) -> Result<u16, GuestError> {
        self.load_value(address).map(u16::from_le)
    }

    fn load_u32(&self, address: u64) -> Result<u32, GuestError> {
        self.load_value(address).map(u32::from_le)
    }

    fn store_u16(&self, address: u64, value: u16) -> Result<(), GuestError> {
        self.store_value(address, value.to_le())
    }

    fn store_u32(&self, address: u64, value: u32) -> Result<(), GuestError> {
        self.store_value(address, value.to_le())
    }
}

struct UnansweredRequest {
    head: u16,
    /// Set while the reply waits for those of earlier requests.
    reply_length: Option<u32>,
}

pub struct SplitRing {
    pub layout: RingLayout,
    pub has_event_index: bool,
    used_index: u16,
    /// The used index at the last decision about an interrupt.
    notified_index: u16,
    /// By position, from `used_index` on. The guest can change the record, so it is read only once.
    unanswered: VecDeque<UnansweredRequest>,
}

impl SplitRing {
    /// Calls `start_request` with each head that an earlier process has left unanswered.
    pub fn recover_ring(
        memory: &impl RingMemory,
        layout: RingLayout,
        has_event_index: bool,
        mut start_request: impl FnMut(u16),
    ) -> Result<Self, GuestError> {
        let used_index = memory.load_u16(layout.locate_used_index())?;
        let unanswered = VecDeque::new();
        let mut ring =
            Self { layout, has_event_index, used_index, notified_index: used_index, unanswered };
        if has_event_index {
            ring.read_record(memory)?;
        }
        ring.unanswered.iter().for_each(|request| start_request(request.head));
        Ok(ring)
    }

    fn read_record(&mut self, memory: &impl RingMemory) -> Result<(), GuestError> {
        const CHANGED: GuestError = GuestError::Malformed("the driver has changed the used ring");
        let (layout, first) = (self.layout, self.used_index);
        let count = memory.load_u16(layout.locate_available_event())?.wrapping_sub(first);
        if count > self.count_available(memory)? {
            return Err(CHANGED);
        }
        for distance in 0..count {
            let position = first.wrapping_add(distance);
            let head = memory.load_u32(layout.locate_used_id(position))?;
            let length = memory.load_u32(layout.locate_used_length(position))?;
            if head >= layout.size.into() || (distance > 0 && length != UNANSWERED) {
                return Err(CHANGED);
            }
            let displaced_head = (length & !SWAP_FLAG) >> 16;
            if length & SWAP_FLAG != 0 && displaced_head != head {
                let other = first.wrapping_add(length as u16);
                memory.store_u32(layout.locate_used_id(other), displaced_head)?;
            }
            self.unanswered.push_back(UnansweredRequest { head: head as u16, reply_length: None });
        }
        Ok(())
    }

    /// Returns the number of requests from the used index on.
    fn count_available(&self, memory: &impl RingMemory) -> Result<u16, GuestError> {
        let index = memory.load_u16(self.layout.locate_available_index())?;
        let count = index.wrapping_sub(self.used_index);
        if count > self.layout.size || usize::from(count) < self.unanswered.len() {
            return Err(GuestError::Malformed("the available index is out of range"));
        }
        Ok(count)
    }

    /// Calls `start_request` with each new head. The driver then notifies the device of its next one.
    pub fn take_heads(
        &mut self,
        memory: &impl RingMemory,
        mut start_request: impl FnMut(u16),
    ) -> Result<(), GuestError> {
        loop {
            let distances = self.unanswered.len() as u16..self.count_available(memory)?;
            if distances.is_empty() {
                return Ok(());
            }
            for position in distances.clone().map(|it| self.used_index.wrapping_add(it)) {
                let head = memory.load_u16(self.layout.locate_available_entry(position))?;
                if head >= self.layout.size {
                    return Err(GuestError::Malformed("a head is outside the descriptor table"));
                }
                if self.has_event_index {
                    memory.store_u32(self.layout.locate_used_id(position), head.into())?;
                    memory.store_u32(self.layout.locate_used_length(position), UNANSWERED)?;
                }
                self.unanswered.push_back(UnansweredRequest { head, reply_length: None });
                start_request(head);
            }
            if self.has_event_index {
                let end = self.used_index.wrapping_add(distances.end);
                memory.store_u16(self.layout.locate_available_event(), end)?;
                // The driver reads that after it has stored the available index.
                fence(Ordering::SeqCst);
            }
        }
    }

    /// Requires a head that this ring has started. `length` is the number of bytes written for it.
    pub fn answer_request(
        &mut self,
        memory: &impl RingMemory,
        head: u16,
        length: u32,
    ) -> Result<(), GuestError> {
        let is_selected = |it: &UnansweredRequest| it.head == head && it.reply_length.is_none();
        let distance = self.unanswered.iter().position(is_selected).expect("it is unanswered");
        self.unanswered[distance].reply_length = Some(length);
        if self.has_event_index && distance > 0 {
            let (first, displaced_head) = (self.used_index, u32::from(self.unanswered[0].head));
            let swap = SWAP_FLAG | displaced_head << 16 | distance as u32;
            memory.store_u32(self.layout.locate_used_length(first), swap)?;
            memory.store_u32(self.layout.locate_used_id(first), head.into())?;
            let other = first.wrapping_add(distance as u16);
            memory.store_u32(self.layout.locate_used_id(other), displaced_head)?;
            self.unanswered.swap(0, distance);
        }
        while let Some(&UnansweredRequest { head, reply_length: Some(length) }) =
            self.unanswered.front()
        {
            memory.store_u32(self.layout.locate_used_id(self.used_index), head.into())?;
            memory.store_u32(self.layout.locate_used_length(self.used_index), length)?;
            self.unanswered.pop_front();
            self.used_index = self.used_index.wrapping_add(1);
            memory.store_u16(self.layout.locate_used_index(), self.used_index)?;
        }
        Ok(())
    }

    /// Returns whether the driver wants an interrupt for the answers since the previous call.
    pub fn take_interrupt(&mut self, memory: &impl RingMemory) -> Result<bool, GuestError> {
        let previous = std::mem::replace(&mut self.notified_index, self.used_index);
        if previous == self.used_index {
            return Ok(false);
        }
        // The driver reads the used index after it has enabled interrupts.
        fence(Ordering::SeqCst);
        if self.has_event_index {
            let event = memory.load_u16(self.layout.locate_used_event())?;
            return Ok(has_passed_event(event, previous, self.used_index));
        }
        Ok(u32::from(memory.load_u16(self.layout.available)?) & VRING_AVAIL_F_NO_INTERRUPT == 0)
    }

    pub fn has_unanswered_requests(&self) -> bool {
        !self.unanswered.is_empty()
    }
}

#[cfg(test)]
mod tests;
