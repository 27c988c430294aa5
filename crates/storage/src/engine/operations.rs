//! The engine's unfinished disk operations.

use std::{collections::VecDeque, time::Duration};

use slab::Slab;

use super::installs::InstallStep;
use crate::{
    checkpoint::Step,
    disk::{DiskBatch, FileId, Operation, OperationId},
    traffic::DiskTraffic,
};

/// Further background reads wait here, so that no commit or foreground read waits behind them.
const MAX_BACKGROUND_READS: usize = 32;

/// Why an operation was submitted. A `key` identifies it within its job.
pub enum Purpose {
    Commit {
        end_position: u64,
    },
    Read {
        number: u64,
        key: usize,
        is_background: bool,
    },
    Checkpoint(Step),
    Install(InstallStep),
    TableJob {
        job_key: usize,
        key: usize,
    },
    Punch,
    DropBlocks,
    Removal(FileId),
    Reserve,
    Probe,
    /// A probe after which an operation of a read gets its error.
    FailedRead {
        number: u64,
        key: usize,
    },
}

impl Purpose {
    fn is_background(&self) -> bool {
        matches!(self, Self::Read { is_background: true, .. })
    }
}

#[derive(Default)]
pub struct Operations {
    /// Each has the time at which the disk received it.
    unfinished: Slab<(Purpose, Option<Duration>)>,
    queued: Vec<(OperationId, Operation)>,
    background_queue: VecDeque<(OperationId, Operation)>,
    /// The background reads that the disk has received.
    background_count: usize,
    pub traffic: DiskTraffic,
}

impl Operations {
    /// The next `flush_queue` passes it to the disk, or a later one for a background read.
    pub fn submit_operation(&mut self, operation: Operation, purpose: Purpose) {
        self.traffic.record_operation(&operation);
        let is_background = purpose.is_background();
        let entry = (OperationId(self.unfinished.insert((purpose, None))), operation);
        if is_background { self.background_queue.push_back(entry) } else { self.queued.push(entry) }
    }

    pub fn flush_queue(&mut self, batch: &mut DiskBatch, now: Duration) {
        let count = self.background_queue.len().min(MAX_BACKGROUND_READS - self.background_count);
        self.queued.extend(self.background_queue.drain(..count));
        self.background_count += count;
        self.queued.iter().for_each(|(id, _)| self.unfinished[id.0].1 = Some(now));
        batch.operations.append(&mut self.queued);
    }

    /// The dropped operations never finish.
    pub fn drop_queue(&mut self) {
        self.queued.clear();
    }

    /// Also returns when the disk received it.
    pub fn finish_operation(&mut self, id: OperationId) -> (Purpose, Duration) {
        let (purpose, time) = self.unfinished.remove(id.0);
        self.background_count -= usize::from(purpose.is_background());
        (purpose, time.expect("only a submitted operation completes"))
    }

    pub fn is_empty(&self) -> bool {
        self.unfinished.is_empty()
    }

    pub fn has_probe(&self) -> bool {
        self.unfinished.iter().any(|(_, (purpose, _))| matches!(purpose, Purpose::Probe))
    }

    pub fn iterate_steps(&self) -> impl Iterator<Item = &Step> {
        self.unfinished.iter().filter_map(|(_, (purpose, _))| match purpose {
            Purpose::Checkpoint(step) => Some(step),
            _ => None,
        })
    }

    /// Yields the operations that the disk has received, each with the time of that.
    pub fn iterate_running(&self) -> impl Iterator<Item = (&Purpose, Duration)> {
        self.unfinished.iter().filter_map(|(_, (purpose, time))| Some((purpose, (*time)?)))
    }
}
