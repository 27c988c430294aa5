//! Reads and writes through io_uring.
//!
//! Invariant: a `Transfer` owns the file, the buffers and the `iovec`s of its system call, and
//! stays in `transfers` until the kernel has completed it.
#![expect(unsafe_code)]

use std::{
    collections::VecDeque,
    io,
    os::fd::{AsRawFd, OwnedFd},
    sync::Arc,
};

use bytes::{Buf, Bytes, BytesMut};
use io_uring::{Builder, IoUring, Probe, opcode, squeue, types::Fd};
use slab::Slab;

use super::{directory::MAX_BUFFER_COUNT, open_files::OpenFile};
use crate::{
    buffer::{PAGE_BYTES, allocate_aligned},
    disk::{Completion, DiskError, Operation, OperationId},
};

/// The most transfers in the kernel. Further ones wait in `queued_keys`.
const RING_ENTRIES: u32 = 256;

struct Vectors(Vec<libc::iovec>);

// SAFETY: the pointers refer to the heap memory of `Bytes` values that move along with them.
unsafe impl Send for Vectors {}
// SAFETY: a shared reference gives no access to the pointers.
unsafe impl Sync for Vectors {}

enum Direction {
    /// `buffer` has the bytes read so far, and the capacity for `length`.
    Read {
        buffer: BytesMut,
        length: usize,
        is_buffered: bool,
    },
    Write {
        buffers: VecDeque<Bytes>,
        vectors: Vectors,
        is_durable: bool,
    },
}

/// One contiguous read or write. It is issued again for the remainder after a short result.
struct Transfer {
    operation_key: usize,
    file: Arc<OpenFile>,
    offset: u64,
    direction: Direction,
}

struct RunningOperation {
    id: OperationId,
    transfer_count: usize,
    result: Result<Bytes, DiskError>,
}

pub struct Ring {
    ring: IoUring,
    operations: Slab<RunningOperation>,
    transfers: Slab<Transfer>,
    queued_keys: VecDeque<usize>,
}

impl Ring {
    /// Returns a ring whose completions make the eventfd `notifier` readable. They do not interrupt
    /// a running thread.
    pub fn with_notifier(notifier: &OwnedFd) -> io::Result<Self> {
        let ring = Self::build_ring(IoUring::builder().setup_coop_taskrun())?;
        ring.ring.submitter().register_eventfd(notifier.as_raw_fd())?;
        Ok(ring)
    }

    /// Returns a ring for `run_operation` in this thread only. It wakes the thread once for an
    /// operation, instead of once for each segment.
    pub fn for_current_thread() -> io::Result<Self> {
        Self::build_ring(IoUring::builder().setup_single_issuer().setup_defer_taskrun())
    }

    /// Kernels before 6.1 refuse some of `builder`'s flags, which only save CPU time.
    fn build_ring(builder: &Builder) -> io::Result<Self> {
        let ring = builder.build(RING_ENTRIES).or_else(|_| IoUring::new(RING_ENTRIES))?;
        // Kernels before 5.6 create a ring, and then fail each read with EINVAL.
        let mut probe = Probe::new();
        ring.submitter().register_probe(&mut probe)?;
        if !probe.is_supported(opcode::Read::CODE) || !probe.is_supported(opcode::Writev::CODE) {
            return Err(io::Error::other("the kernel lacks IORING_OP_READ or IORING_OP_WRITEV"));
        }
        let (operations, transfers, queued_keys) = Default::default();
        Ok(Self { ring, operations, transfers, queued_keys })
    }

    pub fn is_idle(&self) -> bool {
        self.operations.is_empty()
    }

    /// Queues a read, or a write with at least one segment.
    pub fn push_operation(&mut self, id: OperationId, file: Arc<OpenFile>, operation: Operation) {
        let operation_key = self.operations.vacant_key();
        let mut insert_transfer = |offset, direction| {
            self.transfers.insert(Transfer { operation_key, file: file.clone(), offset, direction })
        };
        let old_count = self.queued_keys.len();
        match operation {
            Operation::Read { file, range } => {
                let (length, is_buffered) =
                    ((range.end - range.start) as usize, file.is_buffered());
                let buffer = match is_buffered {
                    true => BytesMut::with_capacity(length),
                    false => allocate_aligned(length),
                };
                let direction = Direction::Read { buffer, length, is_buffered };
                self.queued_keys.push_back(insert_transfer(range.start, direction));
            }
            // A commit must not wait behind queued reads.
            Operation::Write { segments, is_durable, .. } => {
                for segment in segments.into_iter().rev() {
                    let (buffers, vectors) = (segment.buffers.into(), Vectors(Vec::new()));
                    let direction = Direction::Write { buffers, vectors, is_durable };
                    self.queued_keys.push_front(insert_transfer(segment.offset, direction));
                }
            }
            other => unreachable!("{other} is not a read or a write"),
        }
        let transfer_count = self.queued_keys.len() - old_count;
        self.operations.insert(RunningOperation { id, transfer_count, result: Ok(Bytes::new()) });
    }

    /// Runs one operation on an idle ring, and waits for it.
    pub fn run_operation(
        &mut self,
        file: Arc<OpenFile>,
        operation: Operation,
    ) -> Result<Bytes, DiskError> {
        self.push_operation(OperationId(0), file, operation);
        let mut completions = Vec::new();
        loop {
            self.submit_entries(self.transfers.len().min(RING_ENTRIES as usize));
            self.take_completions(&mut completions);
            if let Some(completion) = completions.pop() {
                return completion.result;
            }
        }
    }

    /// Passes queued transfers to the kernel, and waits for `wait_count` completions.
    pub fn submit_entries(&mut self, wait_count: usize) {
        while self.transfers.len() - self.queued_keys.len() < RING_ENTRIES as usize
            && let Some(key) = self.queued_keys.pop_front()
        {
            let entry = self.transfers[key].build_entry().user_data(key as u64);
            // SAFETY: the entry points into heap memory that the transfer owns, and the transfer
            // is neither changed nor dropped until its completion has been taken.
            unsafe { self.ring.submission().push(&entry) }
                .expect("the queue has RING_ENTRIES slots");
        }
        let mut wait_count = wait_count;
        while wait_count > 0 || !self.ring.submission().is_empty() {
            match self.ring.submit_and_wait(std::mem::take(&mut wait_count)) {
                Ok(_) => {}
                // A signal, or a temporary lack of kernel memory.
                Err(error) if matches!(error.raw_os_error(), Some(libc::EINTR | libc::EAGAIN)) => {}
                Err(error) => panic!("io_uring_enter failed: {error}"),
            }
        }
    }

    pub fn take_completions(&mut self, completions: &mut Vec<Completion>) {
        for entry in self.ring.completion() {
            let key = entry.user_data() as usize;
            let Some(result) = self.transfers[key].handle_result(entry.result()) else {
                self.queued_keys.push_front(key);
                continue;
            };
            let operation_key = self.transfers.remove(key).operation_key;
            let operation = &mut self.operations[operation_key];
            // Any other error outranks a full disk, which would be retried.
            if matches!(
                (&operation.result, &result),
                (Ok(_), _) | (Err(DiskError::NoSpace), Err(_))
            ) {
                operation.result = result;
            }
            operation.transfer_count -= 1;
            if operation.transfer_count == 0 {
                let RunningOperation { id, result, .. } = self.operations.remove(operation_key);
                completions.push(Completion { id, result });
            }
        }
    }
}

impl Drop for Ring {
    /// The owner drains the ring. During a panic it may not have, and the kernel still has pointers.
    fn drop(&mut self) {
        if !self.transfers.is_empty() {
            std::mem::forget(std::mem::take(&mut self.transfers));
        }
    }
}

impl Transfer {
    fn build_entry(&mut self) -> squeue::Entry {
        let file = Fd(self.file.as_raw_fd());
        match &mut self.direction {
            Direction::Read { buffer, length, .. } => {
                let remaining_bytes = *length - buffer.len();
                let remainder = &mut buffer.spare_capacity_mut()[..remaining_bytes];
                opcode::Read::new(file, remainder.as_mut_ptr().cast(), remainder.len() as u32)
                    .offset(self.offset)
                    .build()
            }
            Direction::Write { buffers, vectors: Vectors(vectors), is_durable } => {
                vectors.clear();
                for buffer in buffers.iter().take(MAX_BUFFER_COUNT) {
                    let (iov_base, iov_len) = (buffer.as_ptr().cast_mut().cast(), buffer.len());
                    // The kernel pins each vector's pages separately, so adjacent ones are merged.
                    match vectors.last_mut() {
                        Some(last) if last.iov_base.wrapping_byte_add(last.iov_len) == iov_base => {
                            last.iov_len += iov_len;
                        }
                        _ => vectors.push(libc::iovec { iov_base, iov_len }),
                    }
                }
                opcode::Writev::new(file, vectors.as_ptr(), vectors.len() as u32)
                    .offset(self.offset)
                    .rw_flags(if *is_durable { libc::RWF_DSYNC } else { 0 })
                    .build()
            }
        }
    }

    /// Returns `None` if the transfer must be issued again.
    fn handle_result(&mut self, result: i32) -> Option<Result<Bytes, DiskError>> {
        let Ok(mut count) = usize::try_from(result) else {
            // The kernel cancels a thread's queued requests when that thread exits.
            let is_transient = matches!(-result, libc::EINTR | libc::EAGAIN | libc::ECANCELED);
            return (!is_transient).then(|| Err(io::Error::from_raw_os_error(-result).into()));
        };
        self.offset += count as u64;
        match &mut self.direction {
            Direction::Read { buffer, length, is_buffered } => {
                assert!(count <= *length - buffer.len(), "a read returned count={count}");
                // SAFETY: the kernel has filled that many bytes of the spare capacity.
                unsafe { buffer.set_len(buffer.len() + count) };
                if count == 0 || !*is_buffered && count % PAGE_BYTES != 0 {
                    buffer.resize(*length, 0);
                }
                (buffer.len() == *length).then(|| Ok(std::mem::take(buffer).freeze()))
            }
            Direction::Write { .. } if count == 0 => {
                Some(Err(io::Error::from(io::ErrorKind::WriteZero).into()))
            }
            Direction::Write { buffers, .. } => {
                while let Some(buffer) = buffers.pop_front_if(|buffer| buffer.len() <= count) {
                    count -= buffer.len();
                }
                match buffers.front_mut() {
                    Some(buffer) => buffer.advance(count),
                    None => return Some(Ok(Bytes::new())),
                }
                None
            }
        }
    }
}
