//! Runs the jobs of `read.rs`. Reads are numbered in the order of their start.

use mirrorvol_core::store::ReadToken;

use super::{Engine, Purpose};
use crate::{
    disk::{DiskError, Operation},
    job::OperationResult,
    read::ReadJob,
};

/// A guest reads one extent. A read with more operations at once is background work.
const MAX_FOREGROUND_OPERATIONS: usize = 8;

pub(super) struct RunningRead {
    /// A read without a token serves a reservation or an unlogged install.
    token: Option<ReadToken>,
    job: ReadJob,
}

impl Engine {
    pub(super) fn begin_read(&mut self, token: Option<ReadToken>, job: ReadJob) {
        self.reads.insert(self.next_read_number, RunningRead { token, job });
        self.next_read_number += 1;
        self.continue_read(self.next_read_number - 1);
    }

    /// Every earlier read has completed.
    pub(super) fn get_oldest_read_number(&self) -> u64 {
        self.reads.first_key_value().map_or(self.next_read_number, |(&number, _)| number)
    }

    pub(super) fn has_reads_before(&self, read_number: u64) -> bool {
        self.get_oldest_read_number() < read_number
    }

    pub(super) fn handle_read(&mut self, number: u64, key: usize, result: OperationResult) {
        self.statistics.read_error_count += u64::from(result.is_err());
        // The node commits a record before it reports unreadable blocks, so that a disk which fails
        // every operation reports none. Without log space, a probe takes the place of that commit.
        if result == Err(DiskError::Device) && !self.can_log_record() {
            return self.submit_operation(Operation::Probe, Purpose::FailedRead { number, key });
        }
        self.deliver_read_result(number, key, result);
    }

    pub(super) fn deliver_read_result(&mut self, number: u64, key: usize, result: OperationResult) {
        let read = self.reads.get_mut(&number).expect("a read outlives its operations");
        read.job.complete_operation(key, result);
        self.continue_read(number);
    }

    fn continue_read(&mut self, number: u64) {
        let read = self.reads.get_mut(&number).expect("the read is running");
        let (token, mut operations) = (read.token, Vec::new());
        if let Some(result) = read.job.poll_result(|key, next| operations.push((key, next))) {
            self.reads.remove(&number);
            self.complete_read(number, token, result);
        }
        let is_background = operations.len() > MAX_FOREGROUND_OPERATIONS;
        for (key, operation) in operations {
            self.submit_operation(operation, Purpose::Read { number, key, is_background });
        }
    }
}
