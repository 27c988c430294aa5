//! Times writes on their way through the node.
//!
//! It works on batches and commits, with the time of the current step, so a write costs no clock
//! read. A write counts as accepted when the last request of its batch is.

use std::{collections::VecDeque, time::Duration};

use mirrorvol_core::store::LogIndex;
use mirrorvol_storage::{Completion, FileId, Operation, OperationId};
use mirrorvol_telemetry::LatencyHistogram;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WriteStages {
    /// From a write's decoding until the engine accepts it.
    pub node_queue: LatencyHistogram,
    /// From then until it is durable, which includes the wait for earlier commits.
    pub commit: LatencyHistogram,
    /// From the submission of a write to the log until its completion is handled.
    pub device: LatencyHistogram,
}

struct AcceptedBatch {
    last_index: LogIndex,
    time: Duration,
    write_count: u64,
}

#[derive(Default)]
pub(crate) struct WriteStageTimer {
    pub stages: WriteStages,
    /// Those that are not yet durable, in the order of the log.
    accepted_batches: VecDeque<AcceptedBatch>,
    running_commits: Vec<(OperationId, Duration)>,
}

impl WriteStageTimer {
    pub fn record_accepted_batch(
        &mut self,
        write_count: u64,
        receive_time: Duration,
        last_index: LogIndex,
        now: Duration,
    ) {
        self.stages.node_queue.record_latency(now.saturating_sub(receive_time), write_count);
        self.accepted_batches.push_back(AcceptedBatch { last_index, time: now, write_count });
    }

    pub fn record_durable_index(&mut self, durable_index: LogIndex, now: Duration) {
        let is_durable = |batch: &mut AcceptedBatch| batch.last_index <= durable_index;
        while let Some(batch) = self.accepted_batches.pop_front_if(is_durable) {
            self.stages.commit.record_latency(now - batch.time, batch.write_count);
        }
    }

    pub fn record_submissions(&mut self, operations: &[(OperationId, Operation)], now: Duration) {
        for (id, operation) in operations {
            if let Operation::Write { file: FileId::Log, .. } = operation {
                self.running_commits.push((*id, now));
            }
        }
    }

    pub fn record_completions(&mut self, completions: &[Completion], now: Duration) {
        let is_complete = |(id, _): &mut (_, _)| completions.iter().any(|it| it.id == *id);
        for (_, time) in self.running_commits.extract_if(.., is_complete) {
            self.stages.device.record_latency(now - time, 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_stage_counts_its_own_wait() {
        let (mut timer, to_time) = (WriteStageTimer::default(), Duration::from_millis);
        timer.record_accepted_batch(2, to_time(0), LogIndex(2), to_time(1));
        timer.record_accepted_batch(1, to_time(2), LogIndex(3), to_time(2));
        let create_write = |id, file| {
            (OperationId(id), Operation::Write { file, segments: Vec::new(), is_durable: true })
        };
        let operations = [create_write(0, FileId::Log), create_write(1, FileId::Index)];
        timer.record_submissions(&operations, to_time(4));
        let completions =
            operations.map(|(id, _)| Completion { id, result: Ok(Default::default()) });
        timer.record_completions(&completions, to_time(9));
        timer.record_durable_index(LogIndex(2), to_time(9));

        let WriteStages { node_queue, commit, device } = timer.stages;
        assert_eq!(
            [node_queue, commit, device].map(|stage| (stage.get_count(), stage.get_total())),
            [(3, to_time(2)), (2, to_time(16)), (1, to_time(5))]
        );
    }
}
