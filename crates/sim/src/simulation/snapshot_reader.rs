//! Drives the production `QueryRunner`, and gives its results to the oracle.

use std::{cell::RefCell, rc::Rc, time::Duration};

use mirrorvol_core::{
    block::{BLOCK_LENGTH, Extent},
    clones::{CloneQuery, copy_blocks, list_parent_runs},
    format::{ActiveFormat, Feature},
    message::AdminReply,
    record::{Assignment, VolumeRecord},
    snapshot::{
        MAP_PAGE_ENTRIES, MapCache, PageAddress, QueryError, QueryRunner, ReadPriority, RecordRead,
        RunnerStep, Snapshot, SnapshotQuery, SnapshotRead, SnapshotReadError, SnapshotScan,
        request_repair,
    },
};

use super::Simulation;
use crate::{
    naming::{HostIndex, NodeIndex, VolumeIndex, get_node_index, get_node_name},
    oracle::Oracle,
    violation::{CheckResult, fail},
};

/// Simulated nodes are slower than real ones, so the runner's timeouts are multiplied by this.
const TIMEOUT_FACTOR: u32 = 5;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Debug)]
pub enum Query {
    Read(Snapshot, Extent),
    FindData(Snapshot),
    FindChanges(Snapshot, Snapshot),
}

pub type QueryOutcome = Result<(), SnapshotReadError>;

trait RunningQuery {
    fn poll_query(&mut self, simulation: &mut Simulation) -> CheckResult<Option<QueryOutcome>>;
}

pub type SharedMapCache = Rc<RefCell<MapCache>>;

pub struct SnapshotReader(Box<dyn RunningQuery>);

impl SnapshotReader {
    /// With `only_node`, the reader has a record that assigns only that node, makes one round, and
    /// requests no repair. Otherwise it makes two rounds, and reads the record after each.
    pub fn new(
        simulation: &mut Simulation,
        reader: (VolumeIndex, HostIndex),
        query: Query,
        only_node: Option<NodeIndex>,
    ) -> Self {
        Self::with_cache(simulation, reader, query, only_node, None)
    }

    /// With a `cache`, a read starts from what earlier ones have left there, and has either priority.
    pub fn with_cache(
        simulation: &mut Simulation,
        (volume, host): (VolumeIndex, HostIndex),
        query: Query,
        only_node: Option<NodeIndex>,
        cache: Option<SharedMapCache>,
    ) -> Self {
        let mut record = simulation.cluster.get_record(volume).clone();
        if let Some(node) = only_node {
            record.membership.assignments = vec![Assignment::new(get_node_name(node))];
        }
        let blocks = 0..record.get_max_size_bytes() / BLOCK_LENGTH;
        let first_index = simulation.rng.usize(..record.membership.assignments.len().max(1));
        let is_foreground = cache.is_some() && first_index % 2 == 1;
        let priority =
            if is_foreground { ReadPriority::Foreground } else { ReadPriority::Background };
        let format = simulation.storage_config.active_format.clone();
        let uses_summaries = cache.is_some() && format.is_enabled(Feature::SnapshotIndexReads);
        let is_restricted = only_node.is_some();
        let origin = Origin { volume, host, first_index, is_restricted, format, priority };
        match query {
            Query::Read(snapshot, extent) => {
                let page_index = extent.first_block / MAP_PAGE_ENTRIES;
                let address =
                    PageAddress { volume: record.volume.id, snapshot: snapshot.id, page_index };
                let index = cache.as_ref().map(|it| it.borrow_mut().load_index(address));
                let index = index.unwrap_or_default();
                let query = SnapshotRead::new(&record, snapshot.id, extent)
                    .with_index(index.clone(), uses_summaries);
                let query = CloneQuery::new(query, &record, snapshot.id, extent.to_range());
                origin.start_query(
                    query,
                    record,
                    vec![snapshot.clone()],
                    "snapshot: read",
                    move |oracle, query, data| {
                        if let Some(cache) = &cache {
                            cache.borrow_mut().store_index(
                                address,
                                &index,
                                query.get_query().get_index(),
                            );
                        }
                        let Some((data, unset_blocks)) = data else { return Ok(()) };
                        let (blocks, mut data) = (Vec::from_iter(extent.to_range()), data.to_vec());
                        for (index, run) in list_parent_runs(&blocks, &data, &unset_blocks) {
                            copy_blocks(&mut data, index, &oracle.read_parent(run));
                        }
                        oracle.check_snapshot_read(&snapshot, extent, &data)
                    },
                )
            }
            Query::FindData(snapshot) => {
                let (id, query) =
                    (snapshot.id, SnapshotScan::for_data(&record, snapshot.id, blocks.clone()));
                let query = CloneQuery::new(query, &record, id, blocks.clone());
                origin.start_query(
                    query,
                    record,
                    vec![snapshot],
                    "snapshot: scanned",
                    move |oracle, _, found| {
                        let Some((mut found, mut unset_blocks)) = found else { return Ok(()) };
                        unset_blocks.retain_all(&oracle.find_parent_data(blocks.clone()));
                        found.insert_all(&unset_blocks);
                        oracle.check_snapshot_scan(id, None, &found)
                    },
                )
            }
            Query::FindChanges(old, new) => {
                let (old_id, new_id) = (old.id, new.id);
                let query = SnapshotScan::for_changes(&record, old_id, new_id, blocks);
                origin.start_query(
                    query,
                    record,
                    vec![old, new],
                    "snapshot: scanned",
                    move |oracle, _, found| {
                        found.map_or(Ok(()), |it| {
                            oracle.check_snapshot_scan(old_id, Some(new_id), &it)
                        })
                    },
                )
            }
        }
    }

    /// Handles at most one reply, and returns the outcome once there is one.
    pub fn poll_query(&mut self, simulation: &mut Simulation) -> CheckResult<Option<QueryOutcome>> {
        self.0.poll_query(simulation)
    }

    pub fn wait_for_outcome(mut self, simulation: &mut Simulation) -> CheckResult<QueryOutcome> {
        loop {
            if let Some(outcome) = self.poll_query(simulation)? {
                return Ok(outcome);
            }
            let limit = simulation.get_time() + POLL_INTERVAL;
            while simulation.run_step(limit)? {}
        }
    }
}

struct Origin {
    volume: VolumeIndex,
    host: HostIndex,
    first_index: usize,
    is_restricted: bool,
    format: ActiveFormat,
    priority: ReadPriority,
}

impl Origin {
    fn start_query<Q: SnapshotQuery + 'static>(
        self,
        query: Q,
        record: VolumeRecord,
        snapshots: Vec<Snapshot>,
        success_state: &'static str,
        check_output: impl Fn(&mut Oracle, &Q, Option<Q::Output>) -> CheckResult + 'static,
    ) -> SnapshotReader {
        let runner = QueryRunner::new(query, record.into(), snapshots, self.first_index)
            .with_options(&self.format, self.priority);
        let is_last_round = self.is_restricted;
        let origin = self;
        SnapshotReader(Box::new(Driver {
            origin,
            runner,
            check_output,
            success_state,
            is_last_round,
            call: None,
        }))
    }
}

struct Driver<Q: SnapshotQuery, F> {
    origin: Origin,
    runner: QueryRunner<Q>,
    check_output: F,
    success_state: &'static str,
    is_last_round: bool,
    call: Option<Call>,
}

/// An outstanding request. A deferral restarts its timeout.
#[derive(Clone, Copy)]
struct Call {
    node: NodeIndex,
    id: u64,
    start_time: Duration,
    timeout: Duration,
}

impl<Q: SnapshotQuery, F: Fn(&mut Oracle, &Q, Option<Q::Output>) -> CheckResult> RunningQuery
    for Driver<Q, F>
{
    fn poll_query(&mut self, simulation: &mut Simulation) -> CheckResult<Option<QueryOutcome>> {
        let Origin { volume, host, is_restricted, .. } = self.origin;
        let (now, cluster) = (simulation.get_time(), &mut simulation.cluster);
        let mut step = match self.call {
            None => self.runner.start_round(),
            Some(Call { node, id, start_time, timeout }) => {
                match cluster.take_admin_reply(node, id) {
                    Some(Ok(AdminReply::Deferred)) => {
                        self.call = Some(Call { node, id, start_time: now, timeout });
                        return Ok(None);
                    }
                    None if now < start_time + timeout => return Ok(None),
                    None => self.runner.handle_reply(Err("timeout".into())),
                    Some(reply) => {
                        self.runner.handle_reply(reply.map_err(|error| error.to_string()))
                    }
                }
            }
        };
        loop {
            match step {
                RunnerStep::CallNode { node, request, timeout } => {
                    let node = get_node_index(&node);
                    let id = cluster.send_admin_request(host, node, request);
                    let timeout = timeout * TIMEOUT_FACTOR;
                    self.call = Some(Call { node, id, start_time: now, timeout });
                    return Ok(None);
                }
                RunnerStep::ReadRecord => {
                    let read = match is_restricted {
                        true => RecordRead::Failed,
                        false => RecordRead::Found(cluster.get_record(volume).clone().into()),
                    };
                    let is_last_round = std::mem::replace(&mut self.is_last_round, true);
                    step = self.runner.handle_record(read, is_last_round);
                }
                RunnerStep::Finish(result) => {
                    return self.finish_query(simulation, result).map(Some);
                }
            }
        }
    }
}

impl<Q: SnapshotQuery, F: Fn(&mut Oracle, &Q, Option<Q::Output>) -> CheckResult> Driver<Q, F> {
    fn finish_query(
        &mut self,
        simulation: &mut Simulation,
        result: Result<Q::Output, SnapshotReadError>,
    ) -> CheckResult<QueryOutcome> {
        let Origin { volume, is_restricted, .. } = self.origin;
        for (_, error) in self.runner.list_failures() {
            simulation.coverage.count_state(match error {
                QueryError::NotFound => "snapshot: not on the replica",
                QueryError::Corrupt { .. } => "snapshot: corrupt on the replica",
                QueryError::Interrupted => "snapshot: scan interrupted",
                QueryError::Node(_) => "snapshot: refused or unanswered",
                QueryError::InvalidReply | QueryError::Conflict { .. } => {
                    fail!(UnexpectedError, "{error}")
                }
            });
        }
        let blocks = Vec::from_iter(self.runner.take_corrupt_copies().into_iter().map(|it| it.1));
        if !is_restricted && !blocks.is_empty() {
            simulation.coverage.count_state("snapshot: repair requested");
            simulation
                .update_record(volume, "repair", |record| request_repair(record, &blocks, 0))?;
        }
        let (output, outcome) = match result {
            Ok(output) => (Some(output), Ok(())),
            Err(error) => (None, Err(error)),
        };
        output.iter().for_each(|_| simulation.coverage.count_state(self.success_state));
        let oracle = simulation.cluster.get_oracle_mut(volume);
        (self.check_output)(oracle, self.runner.get_query(), output).map(|()| outcome)
    }
}
