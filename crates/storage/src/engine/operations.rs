//! The engine's unfinished disk operations.

use std::time::Duration;

use slab::Slab;

use crate::{
    checkpoint::Step,
    disk::{Disk, FileId, Operation, OperationId},
};

/// Why an operation was submitted. A `key` identifies it within its job.
pub enum Purpose {
    Commit { end_position: u64 },
    Read { number: u64, key: usize },
    Checkpoint(Step),
    TableJob { job_key: usize, key: usize },
    Removal(FileId),
    Reserve,
}

#[derive(Default)]
pub struct Operations {
    /// Each has the time at which the disk received it.
    unfinished: Slab<(Purpose, Option<Duration>)>,
    queued: Vec<(OperationId, Operation)>,
}

impl Operations {
    /// The next `flush_queue` passes it to the disk.
    pub fn submit_operation(&mut self, operation: Operation, purpose: Purpose) {
        self.queued.push((OperationId(self.unfinished.insert((purpose, None))), operation));
    }

    pub fn flush_queue(&mut self, disk: &mut impl Disk, now: Duration) {
        self.queued.iter().for_each(|(id, _)| self.unfinished[id.0].1 = Some(now));
        disk.submit_operations(self.queued.drain(..));
    }

    /// The dropped operations never finish.
    pub fn drop_queue(&mut self) {
        self.queued.clear();
    }

    pub fn finish_operation(&mut self, id: OperationId) -> Purpose {
        self.unfinished.remove(id.0).0
    }

    pub fn is_empty(&self) -> bool {
        self.unfinished.is_empty()
    }

    pub fn iterate_steps(&self) -> impl Iterator<Item = &Step> {
        self.unfinished.iter().filter_map(|(_, (purpose, _))| match purpose {
            Purpose::Checkpoint(step) => Some(step),
            _ => None,
        })
    }

    pub fn get_oldest_time(&self) -> Option<Duration> {
        self.unfinished.iter().filter_map(|(_, &(_, time))| time).min()
    }
}
