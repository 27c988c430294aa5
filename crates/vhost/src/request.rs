//! Reads a descriptor chain once, and validates it as a block request.

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;
use zerocopy::IntoBytes;

use crate::{error::GuestError, memory::GuestMemory, protocol::*};

/// Twice what the device announces. It also ends a chain that loops.
const MAX_DESCRIPTOR_COUNT: usize = 2 * (MAX_SEGMENT_COUNT as usize + 2);
const DESCRIPTOR_BYTES: u64 = size_of::<Descriptor>() as u64;

/// Consecutive parts of a request, each with its guest address and its length.
#[derive(Default)]
pub struct Buffers(SmallVec<[(u64, u32); 2]>);

impl Buffers {
    fn count_bytes(&self) -> u64 {
        self.0.iter().map(|&(_, length)| u64::from(length)).sum()
    }

    /// Yields the address and the length of each part of `range`.
    fn iter_parts(&self, range: Range<u64>) -> impl Iterator<Item = (u64, usize)> {
        let mut buffer_end = 0;
        self.0.iter().filter_map(move |&(address, length)| {
            let buffer_start = buffer_end;
            buffer_end += u64::from(length);
            let (start, end) = (range.start.max(buffer_start), range.end.min(buffer_end));
            (start < end).then(|| (address + (start - buffer_start), (end - start) as usize))
        })
    }

    fn check_ranges(&self, memory: &GuestMemory) -> Result<(), GuestError> {
        self.0
            .iter()
            .try_for_each(|&(address, length)| memory.check_range(address, length as usize))
    }

    fn read_bytes(
        &self,
        memory: &GuestMemory,
        offset: u64,
        output: &mut [u8],
    ) -> Result<(), GuestError> {
        let mut read_bytes = 0;
        for (address, length) in self.iter_parts(offset..offset + output.len() as u64) {
            memory.read_bytes(address, &mut output[read_bytes..][..length])?;
            read_bytes += length;
        }
        if read_bytes < output.len() {
            return Err(GuestError::Malformed("the request is too short"));
        }
        Ok(())
    }

    fn write_bytes(
        &self,
        memory: &GuestMemory,
        offset: u64,
        mut data: &[u8],
    ) -> Result<(), GuestError> {
        for (address, length) in self.iter_parts(offset..offset + data.len() as u64) {
            memory.write_bytes(address, &data[..length])?;
            data = &data[length..];
        }
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Operation {
    Read,
    Write,
    WriteZeros { keep_allocated: bool },
}

pub enum Command {
    /// The range is not empty, and is within the disk.
    Transfer(Operation, Range<u64>),
    /// It needs no request to the export, and has succeeded with this many bytes of data.
    Finished(u32),
    Unsupported,
}

/// What a request is validated against.
#[derive(Clone, Copy)]
pub struct DiskProperties {
    pub size_bytes: u64,
    pub is_read_only: bool,
    pub serial: [u8; VIRTIO_BLK_ID_BYTES as usize],
}

pub struct DescriptorChain {
    /// Starts with the header.
    readable: Buffers,
    /// Without the status byte.
    writable: Buffers,
    pub status_address: u64,
}

impl DescriptorChain {
    /// Fails if the chain has no status byte, and so cannot be answered.
    pub fn read_chain(
        memory: &GuestMemory,
        layout: &RingLayout,
        head: u16,
    ) -> Result<Self, GuestError> {
        let fail = |reason| Err(GuestError::Malformed(reason));
        let (mut readable, mut writable) = (Buffers::default(), Buffers::default());
        let (mut table, mut table_size) = (layout.descriptors, u64::from(layout.size));
        let (mut index, mut is_indirect) = (u64::from(head), false);
        for _ in 0..MAX_DESCRIPTOR_COUNT {
            if index >= table_size {
                return fail("a descriptor is outside its table");
            }
            let mut descriptor = Descriptor::default();
            let location = table.saturating_add(index * DESCRIPTOR_BYTES);
            memory.read_bytes(location, descriptor.as_mut_bytes())?;
            let (address, length) = (descriptor.address.get(), descriptor.length.get());
            let has_flag = |flag| u32::from(descriptor.flags.get()) & flag != 0;
            if has_flag(VRING_DESC_F_INDIRECT) {
                if std::mem::replace(&mut is_indirect, true) {
                    return fail("an indirect table has an indirect descriptor");
                }
                (table, table_size, index) = (address, u64::from(length) / DESCRIPTOR_BYTES, 0);
                continue;
            } else if has_flag(VRING_DESC_F_WRITE) {
                writable.0.push((address, length));
            } else if writable.0.is_empty() {
                readable.0.push((address, length));
            } else {
                return fail("a readable descriptor follows a writable one");
            }
            if has_flag(VRING_DESC_F_NEXT) {
                index = descriptor.next.get().into();
                continue;
            }
            let Some((address, length @ 1..)) = writable.0.last_mut() else {
                return fail("a request has no status byte");
            };
            *length -= 1;
            let status_address = address.saturating_add((*length).into());
            memory.check_range(status_address, 1)?;
            return Ok(Self { readable, writable, status_address });
        }
        fail("a descriptor chain is too long")
    }

    /// An error fails only this request.
    pub fn decode_command(
        &self,
        memory: &GuestMemory,
        disk: &DiskProperties,
    ) -> Result<Command, GuestError> {
        let fail = |reason| Err(GuestError::Malformed(reason));
        self.readable.check_ranges(memory)?;
        self.writable.check_ranges(memory)?;
        let mut header = RequestHeader::default();
        self.readable.read_bytes(memory, 0, header.as_mut_bytes())?;
        let input_bytes = self.readable.count_bytes() - size_of::<RequestHeader>() as u64;
        let (operation, sector, length) = match header.request_type.get() {
            VIRTIO_BLK_T_IN => (Operation::Read, header.sector, self.writable.count_bytes()),
            VIRTIO_BLK_T_OUT => (Operation::Write, header.sector, input_bytes),
            // Every answered write is durable.
            VIRTIO_BLK_T_FLUSH => return Ok(Command::Finished(0)),
            VIRTIO_BLK_T_GET_ID => {
                self.writable.write_bytes(memory, 0, &disk.serial)?;
                let length = self.writable.count_bytes().min(disk.serial.len() as u64);
                return Ok(Command::Finished(length as u32));
            }
            request_type @ (VIRTIO_BLK_T_DISCARD | VIRTIO_BLK_T_WRITE_ZEROES) => {
                let mut range = SectorRange::default();
                let offset = size_of::<RequestHeader>() as u64;
                self.readable.read_bytes(memory, offset, range.as_mut_bytes())?;
                let keep_allocated = match (request_type, range.flags.get()) {
                    _ if input_bytes > size_of::<SectorRange>() as u64 => None,
                    (VIRTIO_BLK_T_WRITE_ZEROES, 0) => Some(true),
                    (VIRTIO_BLK_T_WRITE_ZEROES, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP)
                    | (VIRTIO_BLK_T_DISCARD, 0) => Some(false),
                    _ => None,
                };
                let Some(keep_allocated) = keep_allocated else { return Ok(Command::Unsupported) };
                let length = u64::from(range.sector_count.get()) * SECTOR_BYTES;
                (Operation::WriteZeros { keep_allocated }, range.sector, length)
            }
            _ => return Ok(Command::Unsupported),
        };
        let has_misdirected_data = match operation {
            Operation::Read => input_bytes > 0,
            _ => self.writable.count_bytes() > 0,
        };
        let start = sector.get().saturating_mul(SECTOR_BYTES);
        if has_misdirected_data {
            fail("a data buffer has the wrong direction")
        } else if disk.is_read_only && operation != Operation::Read {
            fail("the disk is read-only")
        } else if !length.is_multiple_of(SECTOR_BYTES) || length > MAX_REQUEST_BYTES {
            fail("the request's length is invalid")
        } else if start.saturating_add(length) > disk.size_bytes {
            fail("the request exceeds the disk's size")
        } else if length == 0 {
            Ok(Command::Finished(0))
        } else {
            Ok(Command::Transfer(operation, start..start + length))
        }
    }

    /// Copies `range` of a write's data, which the guest can change at any time.
    pub fn copy_input(&self, memory: &GuestMemory, range: Range<u64>) -> Result<Bytes, GuestError> {
        let header_bytes = size_of::<RequestHeader>() as u64;
        let mut data = Vec::with_capacity((range.end - range.start) as usize);
        for (address, length) in
            self.readable.iter_parts(header_bytes + range.start..header_bytes + range.end)
        {
            memory.append_bytes(address, length, &mut data)?;
        }
        Ok(data.into())
    }

    /// Stores consecutive `parts` of a read's data, from `offset` on.
    pub fn store_output(
        &self,
        memory: &GuestMemory,
        mut offset: u64,
        parts: &[Bytes],
    ) -> Result<(), GuestError> {
        for part in parts {
            self.writable.write_bytes(memory, offset, part)?;
            offset += part.len() as u64;
        }
        Ok(())
    }
}
