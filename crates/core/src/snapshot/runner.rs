//! Runs one query against a volume's replicas: it chooses the nodes, replaces corrupt blocks by
//! other replicas' copies, and decides when the query fails.
//!
//! A **round** tries each assigned replica. Only after a failed round does the runner need the
//! record, to learn of a move, a promotion or the snapshot's deletion.

use std::{sync::Arc, time::Duration};

use super::{
    QueryError, Snapshot, SnapshotError, SnapshotQuery,
    query::{BlockSelection, ReplicaRead, Sample},
};
use crate::{
    block::Extent,
    clones::ParentError,
    counter::Epoch,
    format::{ActiveFormat, Feature, Gated},
    id::Name,
    message::{AdminReply, AdminRequest, IntactReadOptions},
    record::VolumeRecord,
};

/// A silent node is skipped after this long. Each round waits that much longer.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// Replaces `REPLY_TIMEOUT` if the query needs all replicas. It equals the owner's timeout for a
/// member's part in a comparison.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum SnapshotReadError {
    #[error(transparent)]
    Removed(#[from] SnapshotError),
    #[error("block {block} is corrupt on every replica")]
    Corrupt { block: u64 },
    #[error("no replica served the snapshot: {}", format_failures(.0))]
    Unavailable(Vec<(Name, QueryError)>),
    /// The snapshot is a clone's, and needs blocks of that clone's parent.
    #[error(transparent)]
    Parent(#[from] ParentError),
}

fn format_failures(failures: &[(Name, QueryError)]) -> String {
    Vec::from_iter(failures.iter().map(|(node, error)| format!("{node}: {error}"))).join("; ")
}

pub enum RunnerStep<T> {
    /// Requires one call of `handle_reply`.
    CallNode {
        node: Name,
        request: AdminRequest,
        timeout: Duration,
    },
    /// Requires one call of `handle_record`, after a delay that limits the rate of rounds.
    ReadRecord,
    Finish(Result<T, SnapshotReadError>),
}

pub enum RecordRead {
    Found(Arc<VolumeRecord>),
    Missing,
    Failed,
}

/// How nodes schedule a query's reads.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum ReadPriority {
    /// They are paced like a resync.
    #[default]
    Background,
    /// A guest waits for them. Format 5 serves them as `Background`.
    Foreground,
}

/// A reply that lacks a block which the query needs.
struct IncompleteSample {
    sample: Sample,
    /// The distance in `assignments` from its replica to the one that is asked for copies.
    donor_offset: usize,
}

pub struct QueryRunner<Q: SnapshotQuery> {
    query: Q,
    record: Arc<VolumeRecord>,
    /// The snapshots that `query` reads.
    snapshots: Vec<Snapshot>,
    first_index: usize,
    /// `None` in format 5, whose requests have no options.
    priority: Option<Gated<ReadPriority>>,
    reply_timeout: Duration,
    /// The replicas that this round has tried.
    attempt_count: usize,
    failures: Vec<(Name, QueryError)>,
    /// The latest output of this round, if the query needs all replicas.
    output: Option<Q::Output>,
    incomplete: Option<IncompleteSample>,
    corrupt_copies: Vec<(Name, u64)>,
}

impl<Q: SnapshotQuery> QueryRunner<Q> {
    /// Each round begins with assignment `first_index`, modulo their count.
    pub fn new(
        query: Q,
        record: Arc<VolumeRecord>,
        snapshots: Vec<Snapshot>,
        first_index: usize,
    ) -> Self {
        let (failures, incomplete, corrupt_copies) = Default::default();
        let reply_timeout =
            if query.needs_all_replicas() { COMPARISON_TIMEOUT } else { REPLY_TIMEOUT };
        Self {
            query,
            record,
            snapshots,
            first_index,
            priority: None,
            reply_timeout,
            attempt_count: 0,
            failures,
            output: None,
            incomplete,
            corrupt_copies,
        }
    }

    /// Uses the requests of `format`, if it has better ones than the oldest.
    pub fn with_options(self, format: &ActiveFormat, priority: ReadPriority) -> Self {
        Self { priority: format.gate_value(Feature::SnapshotIndexReads, priority).ok(), ..self }
    }

    pub fn get_query(&self) -> &Q {
        &self.query
    }

    pub fn get_record(&self) -> &Arc<VolumeRecord> {
        &self.record
    }

    pub fn get_snapshots(&self) -> &[Snapshot] {
        &self.snapshots
    }

    /// Returns a block for which a replica has failed the latest round.
    pub fn find_corrupt_block(&self) -> Option<u64> {
        self.failures.iter().find_map(|(_, error)| match *error {
            QueryError::Corrupt { block } => Some(block),
            _ => None,
        })
    }

    /// Returns the index of the assignment that runs the query, or that has answered it.
    pub fn get_assignment_index(&self) -> usize {
        (self.first_index + self.attempt_count) % self.record.membership.assignments.len().max(1)
    }

    /// Returns the replicas that have failed in the latest round.
    pub fn list_failures(&self) -> &[(Name, QueryError)] {
        &self.failures
    }

    /// Returns the nodes and blocks that replies have shown to be corrupt since the last call.
    pub fn take_corrupt_copies(&mut self) -> Vec<(Name, u64)> {
        std::mem::take(&mut self.corrupt_copies)
    }

    pub fn start_round(&mut self) -> RunnerStep<Q::Output> {
        self.failures.clear();
        (self.attempt_count, self.output) = (0, None);
        self.start_attempt()
    }

    /// The error describes a refusal, a failed link or a timeout.
    pub fn handle_reply(&mut self, reply: Result<AdminReply, String>) -> RunnerStep<Q::Output> {
        match self.apply_reply(reply) {
            Ok(None) => return self.build_call(),
            Ok(Some(output)) if self.query.needs_all_replicas() => self.output = Some(output),
            Ok(Some(output)) => return RunnerStep::Finish(Ok(output)),
            // The requested scrub gives the volume an owner, which records the conflict.
            Err(QueryError::Conflict { block }) => {
                let node = self.get_called_node();
                self.corrupt_copies.push((node, block));
                return RunnerStep::Finish(Err(SnapshotReadError::Corrupt { block }));
            }
            Err(error) => {
                self.incomplete = None;
                self.failures.push((self.get_called_node(), error));
            }
        }
        self.attempt_count += 1;
        self.start_attempt()
    }

    /// `is_last_round` ends the query, with the most specific error that `read` allows.
    pub fn handle_record(
        &mut self,
        read: RecordRead,
        is_last_round: bool,
    ) -> RunnerStep<Q::Output> {
        if let Err(error) = self.adopt_record(read) {
            return RunnerStep::Finish(Err(error.into()));
        }
        if is_last_round {
            return RunnerStep::Finish(Err(SnapshotReadError::Unavailable(self.failures.clone())));
        }
        self.reply_timeout += REPLY_TIMEOUT;
        self.start_round()
    }

    /// Compares ids, so that a reused name never leads to other content.
    fn adopt_record(&mut self, read: RecordRead) -> Result<(), SnapshotError> {
        let record = match read {
            RecordRead::Failed => return Ok(()),
            RecordRead::Found(record) if record.volume.id == self.record.volume.id => Some(record),
            RecordRead::Found(_) | RecordRead::Missing => None,
        };
        for snapshot in &self.snapshots {
            let found = record.as_ref().map(|it| it.snapshots.find_readable(&snapshot.name));
            if found.transpose()?.is_none_or(|found| found.id != snapshot.id) {
                return Err(SnapshotError::NotFound(snapshot.name.clone()));
            }
        }
        self.record = record.unwrap_or_else(|| self.record.clone());
        Ok(())
    }

    fn start_attempt(&mut self) -> RunnerStep<Q::Output> {
        if self.attempt_count < self.record.membership.assignments.len() {
            self.query.restart_query();
            return self.build_call();
        }
        // An interrupted replica is present, so the next round must compare it. A single answer
        // may be the old one, and suffices only if no other member could contradict it.
        let is_single_answer = self.failures.len() + 1 == self.attempt_count;
        let is_member = |node: &Name| {
            self.record.membership.head.iter().any(|it| it.find_member(node).is_some())
        };
        let is_awaited = |(node, error): &(Name, QueryError)| match error {
            QueryError::Node(_) => {
                is_single_answer && is_member(node) && self.record.needs_second_member()
            }
            error => *error == QueryError::Interrupted,
        };
        if !self.failures.iter().any(is_awaited)
            && let Some(output) = self.output.take()
        {
            return RunnerStep::Finish(Ok(output));
        }
        let is_corrupt = |(_, error): &(_, _)| matches!(error, QueryError::Corrupt { .. });
        match self.failures.last() {
            Some(&(_, QueryError::Corrupt { block })) if self.failures.iter().all(is_corrupt) => {
                RunnerStep::Finish(Err(SnapshotReadError::Corrupt { block }))
            }
            _ => RunnerStep::ReadRecord,
        }
    }

    fn get_called_node(&self) -> Name {
        let offset = self.incomplete.as_ref().map_or(0, |it| it.donor_offset);
        let assignments = &self.record.membership.assignments;
        assignments[(self.get_assignment_index() + offset) % assignments.len()].node.clone()
    }

    fn get_next_read(&self) -> ReplicaRead {
        let mut read = match &self.incomplete {
            Some(IncompleteSample { sample, .. }) => {
                ReplicaRead::Blocks(BlockSelection::from_indexes(sample.list_corrupt_blocks()))
            }
            None => self.query.get_next_read(),
        };
        if let (ReplicaRead::Blocks(selection), None) = (&mut read, self.priority) {
            selection.indexes.append(&mut selection.checksum_indexes);
            selection.sort_indexes();
        }
        read
    }

    fn build_call(&self) -> RunnerStep<Q::Output> {
        let (node, timeout) = (self.get_called_node(), self.reply_timeout);
        let volume = self.record.volume.id;
        let (extents, checksum_indexes, is_table_read) = match self.get_next_read() {
            ReplicaRead::Blocks(it) => {
                (Extent::merge_blocks(it.indexes), it.checksum_indexes, false)
            }
            ReplicaRead::Checksums(extents) => (extents, Vec::new(), true),
            ReplicaRead::Lineage => {
                let request = AdminRequest::QueryReplica { volume };
                return RunnerStep::CallNode { node, request, timeout };
            }
        };
        let options = self.priority.map(|priority| {
            priority.map(|priority| IntactReadOptions {
                checksum_extents: Extent::merge_blocks(checksum_indexes),
                is_foreground: priority == ReadPriority::Foreground,
            })
        });
        let head_epoch =
            self.record.membership.head.as_ref().map_or(Epoch::ZERO, |head| head.epoch);
        let request =
            AdminRequest::ReadIntact { volume, head_epoch, extents, is_table_read, options };
        RunnerStep::CallNode { node, request, timeout }
    }

    fn apply_reply(
        &mut self,
        reply: Result<AdminReply, String>,
    ) -> Result<Option<Q::Output>, QueryError> {
        if let Ok(AdminReply::Replica(details)) = &reply {
            return self.query.handle_lineage(&details.summary.lineage).map(|()| None);
        }
        let reply = reply.map_err(QueryError::Node).and_then(|reply| match reply {
            AdminReply::Intact { position, content, checksums } => {
                Ok((position, *content, checksums.as_deref().cloned().unwrap_or_default()))
            }
            _ => Err(QueryError::InvalidReply),
        });
        let ReplicaRead::Blocks(selection) = self.get_next_read() else {
            let (position, content, _) = reply?;
            return self.query.handle_checksums(position, content).map(|()| None);
        };
        let received = reply.and_then(|(position, content, checksums)| {
            Sample::decode_reply(&self.record, &selection, position, content, checksums)
        });
        for block in received.iter().flat_map(Sample::list_corrupt_blocks) {
            self.corrupt_copies.push((self.get_called_node(), block));
        }
        let (sample, donor_offset) = match self.incomplete.take() {
            None => (received?, 1),
            Some(IncompleteSample { mut sample, donor_offset }) => {
                received.into_iter().for_each(|copies| sample.replace_corrupt_blocks(copies));
                (sample, donor_offset + 1)
            }
        };
        let has_donor = donor_offset < self.record.membership.assignments.len();
        match self.query.handle_blocks(&sample) {
            Err(QueryError::Corrupt { block })
                if has_donor && sample.list_corrupt_blocks().contains(&block) =>
            {
                self.incomplete = Some(IncompleteSample { sample, donor_offset });
                Ok(None)
            }
            result => result,
        }
    }
}

/// Requests a scrub, unless all of `corrupt_blocks` are known to be lost. Only the volume's owner
/// can rewrite a block, and a scrub also finds the other corrupt blocks of that disk.
pub fn request_repair(record: &mut VolumeRecord, corrupt_blocks: &[u64], unix_millis: u64) {
    if !corrupt_blocks.iter().all(|&block| record.status.lost_blocks.contains_block(block)) {
        record.specification.scrub_request =
            unix_millis.max(record.specification.scrub_request + 1);
    }
}
