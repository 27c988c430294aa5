//! The checks on client requests and their replies: P2, and P1 at each acknowledgement.

use std::ops::Range;

use mirrorvol_core::{
    coordinator::{AllocationRun, IoError, IoReply, IoRequest, RequestId},
    counter::{Epoch, Sequence},
};

use super::{
    Oracle, OwnerKnowledge,
    register::{Instant, Register},
};
use crate::{
    content::{BLOCK_SECTORS, Layout, SECTOR_BYTES, Stamp},
    violation::{CheckResult, ensure, fail},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum OperationKind {
    Read,
    ReadAllocation,
    Write,
    WriteZeros { keep_allocated: bool },
}

/// A client request. A `Write` must cover only tracked sectors.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Operation {
    pub kind: OperationKind,
    pub sectors: Range<u64>,
}

impl Operation {
    pub fn from_block(kind: OperationKind, block: u64) -> Self {
        Self { kind, sectors: block * BLOCK_SECTORS..(block + 1) * BLOCK_SECTORS }
    }
}

#[derive(Clone, Debug, Hash)]
pub(super) struct PendingRequest {
    pub operation: Operation,
    start: Instant,
    /// The epoch of the owner that received it.
    pub epoch: Epoch,
}

impl PendingRequest {
    /// Adds the request to the registers of its sectors, if it is a write.
    pub fn register_write(&self, stamp: Stamp, layout: &Layout, registers: &mut [Register]) {
        let value = match self.operation.kind {
            OperationKind::Read | OperationKind::ReadAllocation => return,
            OperationKind::Write => stamp,
            OperationKind::WriteZeros { .. } => Stamp::ZERO,
        };
        for register in &mut registers[layout.find_indexes(self.operation.sectors.clone())] {
            register.start_write(stamp, value, self.start);
        }
    }
}

impl Oracle {
    /// Returns the request's tag, which is also a write's stamp, and the request.
    pub fn start_request(&mut self, operation: Operation, epoch: Epoch) -> (u64, IoRequest) {
        let start = self.advance_clock();
        self.request_count += 1;
        let stamp = Stamp(self.request_count);
        let sectors = operation.sectors.clone();
        let offset_bytes = sectors.start * SECTOR_BYTES;
        let length_bytes = (sectors.end - sectors.start) * SECTOR_BYTES;
        let request = match operation.kind {
            OperationKind::Read => IoRequest::Read { offset_bytes, length_bytes },
            OperationKind::ReadAllocation => {
                IoRequest::ReadAllocation { offset_bytes, length_bytes }
            }
            OperationKind::Write => {
                IoRequest::Write { offset_bytes, data: stamp.encode_sectors(sectors) }
            }
            OperationKind::WriteZeros { keep_allocated } => {
                IoRequest::WriteZeros { offset_bytes, length_bytes, keep_allocated }
            }
        };
        if let OperationKind::WriteZeros { .. } = operation.kind {
            self.parent.record_zeroing(self.layout.find_indexes(operation.sectors.clone()));
        }
        if operation.kind == OperationKind::Read {
            self.final_positions.reading_epochs.insert(epoch);
        }
        self.record_atomic_write(stamp, &operation);
        let pending = PendingRequest { operation, start, epoch };
        pending.register_write(stamp, &self.layout, &mut self.registers);
        self.requests.insert(stamp, pending);
        (stamp.0.into(), request)
    }

    /// The client has disconnected and will get no reply. Returns what it has to resend.
    pub fn abandon_request(&mut self, id: RequestId) -> Operation {
        let stamp = Stamp::from_request(id);
        let request = self.requests.remove(&stamp).expect("the request is pending");
        let now = self.advance_clock();
        self.record_abandoned_write(&request, now);
        let operation = request.operation;
        for register in &mut self.registers[self.layout.find_indexes(operation.sectors.clone())] {
            register.abandon_write(stamp, now);
        }
        self.snapshots.record_unfinished_operation(&operation);
        operation
    }

    pub fn check_reply(
        &mut self,
        knowledge: &OwnerKnowledge,
        id: RequestId,
        result: &Result<IoReply, IoError>,
    ) -> CheckResult {
        let stamp = Stamp::from_request(id);
        let Some(request) = self.requests.get(&stamp).cloned() else {
            fail!(UnexpectedError, "{id:?} is not outstanding, but completed");
        };
        if let Err(error) = result {
            self.check_error(knowledge, id, &request, error)?;
        }
        // A forced promotion voids the promises of the owners before it.
        let is_void = request.epoch < self.record.membership.last_forced_epoch
            || self.precedes_promotion(knowledge)
            || self.is_superseded(knowledge, request.start);
        let reply = result.as_ref().ok().filter(|_| !is_void);
        let Some(reply) = reply else {
            self.abandon_request(id);
            return Ok(());
        };
        self.check_revert_reply(request.epoch)?;
        self.requests.remove(&stamp);
        let now = self.advance_clock();
        match reply {
            IoReply::Written => self.check_acknowledgement(stamp, &request, now),
            IoReply::Data(parts) => self.check_data(&request, &parts.concat()),
            IoReply::Allocation(runs) => self.check_allocation(&request, runs),
        }
    }

    /// Every error but a timeout needs the injected fault that explains it.
    fn check_error(
        &mut self,
        knowledge: &OwnerKnowledge,
        id: RequestId,
        request: &PendingRequest,
        error: &IoError,
    ) -> CheckResult {
        let Operation { kind, sectors } = &request.operation;
        let is_write = matches!(kind, OperationKind::Write | OperationKind::WriteZeros { .. });
        let is_explained = match *error {
            IoError::Timeout => true,
            IoError::Parent(_) => self.parent.has_failed,
            IoError::NoSpace => is_write && self.has_space_refusal(request.epoch, request.start),
            IoError::Corrupt { block } => {
                self.check_unreadable_reply(knowledge, id, request.start, block)?;
                self.record_unanswered_commit(knowledge);
                let (start, end) = (block * BLOCK_SECTORS, (block + 1) * BLOCK_SECTORS);
                let is_overwritten = is_write && sectors.start <= start && end <= sectors.end;
                let is_needed = start < sectors.end && sectors.start < end && !is_overwritten;
                let blocks = sectors.start / BLOCK_SECTORS..sectors.end.div_ceil(BLOCK_SECTORS);
                (is_needed || self.may_clone_need_block(block, blocks)) && self.may_be_lost(block)
            }
            IoError::FormerDiskNeeded { block, .. } => {
                let blocks = sectors.start / BLOCK_SECTORS..sectors.end.div_ceil(BLOCK_SECTORS);
                is_write
                    && blocks.contains(&block)
                    && (self.may_be_lost(block) || self.may_have_lost_page(block))
            }
            _ => false,
        };
        ensure!(is_explained, UnexpectedError, "{:?} failed: {error}", request.operation);
        Ok(())
    }

    fn check_acknowledgement(
        &mut self,
        stamp: Stamp,
        request: &PendingRequest,
        now: Instant,
    ) -> CheckResult {
        let indexes = self.layout.find_indexes(request.operation.sectors.clone());
        for register in &mut self.registers[indexes.clone()] {
            register.acknowledge_write(stamp, request.start, now);
        }
        self.acknowledged_writes.insert(stamp);
        self.check_intact_members(indexes)
    }

    fn check_data(&mut self, request: &PendingRequest, data: &[u8]) -> CheckResult {
        let sectors = request.operation.sectors.clone();
        let expected_bytes = (sectors.end - sectors.start) * SECTOR_BYTES;
        let length_bytes = data.len() as u64;
        ensure!(length_bytes == expected_bytes, StaleRead, "{request:?} got {length_bytes} bytes");
        for (sector, content) in sectors.zip(data.chunks_exact(SECTOR_BYTES as usize)) {
            let value = Stamp::decode_sector(sector, content);
            let indexes = self.layout.find_indexes(sector..sector + 1);
            let is_valid = !indexes.is_empty() || value == Stamp::ZERO;
            ensure!(is_valid, StaleRead, "sector {sector} was never written, but holds {value:?}");
            self.check_read(request, indexes, value)?;
        }
        // Returned data must be on a write quorum, apart from members that no takeover may start from.
        let min_sequence = self.record.get_required_sequence().unwrap_or_default();
        let indexes = self.layout.find_indexes(request.operation.sectors.clone());
        self.check_members_from(min_sequence, indexes.clone())?;
        if min_sequence > Sequence::ZERO {
            self.check_holder_racks(indexes)?;
        }
        Ok(())
    }

    /// A run that is not reported as zero may hold anything.
    fn check_allocation(
        &mut self,
        request: &PendingRequest,
        runs: &[AllocationRun],
    ) -> CheckResult {
        let Range { start, end } = request.operation.sectors;
        let mut sector = start;
        for run in runs {
            let sectors = sector..sector + run.length_bytes / SECTOR_BYTES;
            sector = sectors.end;
            if run.is_zero {
                self.check_read(request, self.layout.find_indexes(sectors), Stamp::ZERO)?;
            }
        }
        ensure!(start < sector && sector <= end, StaleRead, "{request:?} got the runs {runs:?}");
        Ok(())
    }

    fn check_read(
        &mut self,
        request: &PendingRequest,
        indexes: Range<usize>,
        value: Stamp,
    ) -> CheckResult {
        for index in indexes {
            if let Some(write) = self.registers[index].identify_write(value, request.start) {
                self.check_atomic_read(index, write, request.start)?;
                ensure!(
                    self.registers[index].check_read_order(write, request.start, self.clock),
                    StaleRead,
                    "the abandoned {write:?} has replaced what a later read had returned from {}",
                    self.layout.describe_sector(index)
                );
            }
            let register = &mut self.registers[index];
            ensure!(
                register.observe_value(value, request.start, self.clock),
                StaleRead,
                "{request:?} read {value:?} from {}",
                self.layout.describe_sector(index)
            );
        }
        Ok(())
    }
}
