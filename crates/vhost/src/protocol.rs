//! The layouts of a split virtqueue and of a block device, from the virtio specification 1.2,
//! sections 2.7 and 5.2.

pub use virtio_bindings::{
    virtio_blk::*,
    virtio_config::VIRTIO_F_VERSION_1,
    virtio_ring::{
        VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC, VRING_AVAIL_F_NO_INTERRUPT,
        VRING_DESC_F_INDIRECT, VRING_DESC_F_NEXT, VRING_DESC_F_WRITE,
    },
};
use zerocopy::{
    FromBytes, Immutable, IntoBytes,
    little_endian::{U16, U32, U64},
};

pub const SECTOR_BYTES: u64 = 512;
/// A queue's index has 8 bits in the messages that carry its notifiers.
pub const MAX_QUEUE_COUNT: usize = 256;
/// QEMU's limit.
pub const MAX_QUEUE_SIZE: u16 = 1024;
/// With its header and its status, a request then fits into QEMU's default queue of 128.
pub const MAX_SEGMENT_COUNT: u32 = 126;
/// Bounds the range of every kind of request.
pub const MAX_REQUEST_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Descriptor {
    pub address: U64,
    pub length: U32,
    pub flags: U16,
    pub next: U16,
}

#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct RequestHeader {
    pub request_type: U32,
    pub reserved: U32,
    pub sector: U64,
}

/// The data of a discard or write-zeroes request.
#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct SectorRange {
    pub sector: U64,
    pub sector_count: U32,
    pub flags: U32,
}

#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct BlockConfig {
    pub capacity: U64,
    pub size_max: U32,
    pub seg_max: U32,
    pub geometry: [u8; 4],
    pub blk_size: U32,
    pub physical_block_exp: u8,
    pub alignment_offset: u8,
    pub min_io_size: U16,
    pub opt_io_size: U32,
    pub writeback: u8,
    pub unused: u8,
    pub num_queues: U16,
    pub max_discard_sectors: U32,
    pub max_discard_seg: U32,
    pub discard_sector_alignment: U32,
    pub max_write_zeroes_sectors: U32,
    pub max_write_zeroes_seg: U32,
    pub write_zeroes_may_unmap: u8,
}
const _: () = assert!(size_of::<BlockConfig>() == 57);

/// The guest addresses of a queue's three areas. A position is a free-running 16-bit index.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RingLayout {
    /// A power of two.
    pub size: u16,
    pub descriptors: u64,
    pub available: u64,
    pub used: u64,
}

impl RingLayout {
    pub fn locate_available_index(&self) -> u64 {
        self.available.saturating_add(2)
    }

    pub fn locate_available_entry(&self, position: u16) -> u64 {
        self.available.saturating_add(4 + 2 * u64::from(position & (self.size - 1)))
    }

    pub fn locate_used_event(&self) -> u64 {
        self.available.saturating_add(4 + 2 * u64::from(self.size))
    }

    pub fn locate_used_index(&self) -> u64 {
        self.used.saturating_add(2)
    }

    pub fn locate_used_id(&self, position: u16) -> u64 {
        self.used.saturating_add(4 + 8 * u64::from(position & (self.size - 1)))
    }

    pub fn locate_used_length(&self, position: u16) -> u64 {
        self.locate_used_id(position).saturating_add(4)
    }

    pub fn locate_available_event(&self) -> u64 {
        self.used.saturating_add(4 + 8 * u64::from(self.size))
    }
}

/// Returns whether an index that has moved from `old` to `new` has passed the position `event`.
pub fn has_passed_event(event: u16, old: u16, new: u16) -> bool {
    event.wrapping_sub(old) < new.wrapping_sub(old)
}
