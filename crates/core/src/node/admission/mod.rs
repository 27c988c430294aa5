//! Decides in which order the requests of different volumes reach the log.
//!
//! The log commits in order, so the backlog of an overloaded disk waits here, where a quiet volume can
//! pass it, and not in the log or in the sockets. Weighted fair queueing shares the disk's bytes equally
//! among the volumes with bulk writes. See `journal/fair-admission.md`.
//!
//! Invariant: a volume's requests run in the order of their arrival, whichever connections they came
//! on. The only exception is a pair of which one changes nothing, and has the same answer in both orders.

mod budget;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::{Hash, Hasher},
    time::Duration,
};

use self::budget::{Class, CommitBudget};
use super::{CheckedRequest, ConnectionId, OwnerAddress};
use crate::{
    id::VolumeId,
    message::{AdminRequest, MIN_PACED_WRITE_BYTES, OwnerRequest, Request},
    store::LogIndex,
};

/// Charged to every request, on top of its data.
const REQUEST_OVERHEAD_BYTES: u64 = 512;
/// A volume's writes are `Class::Light` up to this many uncommitted bytes.
const MAX_LIGHT_BYTES: u64 = MIN_PACED_WRITE_BYTES as u64;
/// After this much a bulk write goes first, or a store with little capacity would take none of them.
const MAX_PASSING_BYTES: u64 = 256 << 10;
/// An owner whose volume has had no commit for this long is told that the disk works.
const NOTICE_INTERVAL: Duration = Duration::from_millis(200);
const SCAN_INTERVAL: Duration = Duration::from_millis(50);

/// `None` stands for the requests of controllers and of other nodes, which no session orders.
type FlowKey = Option<VolumeId>;

#[derive(Clone, Hash)]
pub struct ReceivedRequest {
    pub connection: ConnectionId,
    pub checked: CheckedRequest,
    pub arrival_time: Duration,
}

impl ReceivedRequest {
    fn get_owner_request(&self) -> Option<(OwnerAddress, &OwnerRequest)> {
        let Request::Owner { volume, session, ref body } = self.checked.request else {
            return None;
        };
        Some((OwnerAddress { volume, session, connection: self.connection }, body))
    }

    fn get_flow_key(&self) -> FlowKey {
        self.get_owner_request().map(|(owner, _)| owner.volume)
    }

    pub fn is_write(&self) -> bool {
        matches!(self.get_owner_request(), Some((_, OwnerRequest::Write { .. })))
    }

    /// Returns whether the request may start a read that no background queue limits.
    pub fn is_read(&self) -> bool {
        matches!(
            self.checked.request,
            Request::Owner { body: OwnerRequest::Read { .. } | OwnerRequest::Inspect { .. }, .. }
                | Request::Admin { body: AdminRequest::ReadIntact { .. }, .. }
        )
    }

    fn get_cost_bytes(&self) -> u64 {
        let data_bytes = match self.get_owner_request() {
            Some((_, OwnerRequest::Write { write, .. })) => write.get_data_bytes(),
            _ => 0,
        };
        REQUEST_OVERHEAD_BYTES + data_bytes as u64
    }

    /// Returns the owner and the cost of a request whose reply follows the commit of its record.
    pub fn get_commit_cost(&self) -> Option<(OwnerAddress, u64)> {
        use OwnerRequest::{Abandon, FinishResync, Open, Prepare, Probe, Write};
        let (owner, request) = self.get_owner_request()?;
        let is_awaited = matches!(
            request,
            Write { .. } | Open { .. } | Prepare(_) | Abandon | Probe { .. } | FinishResync { .. }
        );
        is_awaited.then(|| (owner, self.get_cost_bytes()))
    }

    /// Returns whether the request appends nothing, and so needs no capacity of the store.
    fn is_query(&self) -> bool {
        use OwnerRequest::{Confirm, Heartbeat, Read};
        matches!(self.get_owner_request(), Some((_, Read { .. } | Confirm { .. } | Heartbeat)))
    }

    /// Returns whether a query's answer is the same before and after `earlier`.
    fn is_independent_of(&self, earlier: &Self) -> bool {
        let requests = self.get_owner_request().zip(earlier.get_owner_request());
        requests.is_some_and(|((owner, query), (earlier_owner, request))| {
            owner == earlier_owner
                && match (query, request) {
                    (OwnerRequest::Read { extent, .. }, OwnerRequest::Write { write, .. }) => {
                        !extent.overlaps(write.extent)
                    }
                    (
                        _,
                        OwnerRequest::Write { .. }
                        | OwnerRequest::Advance { .. }
                        | OwnerRequest::Probe { .. }
                        | OwnerRequest::ReportLatencies(_),
                    ) => true,
                    _ => earlier.is_query(),
                }
        })
    }
}

/// The requests of one volume. It exists while one of them is queued or uncommitted.
#[derive(Clone, Default)]
struct Flow {
    /// The reads that have left `queue`, and wait only for the node's running reads.
    reads: VecDeque<ReceivedRequest>,
    /// The entry in `Admission::ready_flows`, unless `reads` is empty.
    read_rank: Option<(Class, u64)>,
    queue: VecDeque<ReceivedRequest>,
    /// The entry in `Admission::ready_flows`, unless `queue` is empty or waits for `reads`.
    rank: Option<(Class, u64)>,
    uncommitted_bytes: u64,
    /// The virtual time at which its last admitted bulk write ends.
    finish_time: u64,
    /// The sender of its last request, and when that owner last had a sign of the disk's progress.
    waiting_owner: Option<(OwnerAddress, Duration)>,
    /// The sender of its last appended record. A commit is no sign of progress to any other owner.
    appending_owner: Option<OwnerAddress>,
}

impl Flow {
    fn iter_requests(&self) -> impl Iterator<Item = &ReceivedRequest> {
        self.reads.iter().chain(&self.queue)
    }

    fn can_pass_reads(&self, request: &ReceivedRequest) -> bool {
        self.reads.iter().all(|read| read.is_query() && read.is_independent_of(request))
    }

    /// Commits show nothing about a disk's reads, which may hang.
    fn is_waiting_for_commits(&self) -> bool {
        self.reads.is_empty() || self.rank.is_some()
    }

    fn classify_request(&self, request: &ReceivedRequest) -> Class {
        if request.is_write() {
            self.classify_write(request.get_cost_bytes())
        } else if request.is_read() {
            Class::Read
        } else {
            Class::Control
        }
    }

    fn classify_write(&self, cost_bytes: u64) -> Class {
        if self.uncommitted_bytes + cost_bytes <= MAX_LIGHT_BYTES {
            Class::Light
        } else {
            Class::Bulk
        }
    }
}

#[derive(Clone, Default)]
pub struct Admission {
    flows: BTreeMap<FlowKey, Flow>,
    /// For each class, the flows whose first request has it. Bulk flows are ordered by the virtual time
    /// at which that request would end, and the others by when they got there.
    ready_flows: [BTreeSet<(u64, FlowKey)>; Class::ALL.len()],
    ranking_count: u64,
    /// The bytes that a flow would have been served if it had always had bulk writes queued.
    virtual_time: u64,
    /// The queued requests that have run since the last queued bulk write.
    passing_bytes: u64,
    budget: CommitBudget,
    queued_bytes: u64,
    /// The connections that have closed, and how many of their requests are still queued.
    closed_connections: BTreeMap<ConnectionId, usize>,
    durable_index: LogIndex,
    next_scan_time: Duration,
}

/// The rest only orders different volumes, which an exhaustive search does in every way anyway.
impl Hash for Admission {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.flows.values().flat_map(Flow::iter_requests).for_each(|request| request.hash(state));
        self.closed_connections.hash(state);
    }
}

impl Admission {
    pub fn get_queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    /// Returns whether `request` has no reason to wait for another one, or for a commit. While the store
    /// has no capacity, a volume with queued writes gets no reads, from which it may make further writes.
    pub fn can_skip_queue(&self, request: &ReceivedRequest, has_store_capacity: bool) -> bool {
        let (key, idle_flow) = (request.get_flow_key(), Flow::default());
        let flow = self.flows.get(&key).unwrap_or(&idle_flow);
        if request.is_query() {
            return flow
                .iter_requests()
                .all(|it| has_store_capacity && request.is_independent_of(it));
        }
        let class = flow.classify_request(request);
        has_store_capacity
            && flow.queue.is_empty()
            && flow.can_pass_reads(request)
            && self.ready_flows[..=class as usize].iter().all(BTreeSet::is_empty)
            && self.budget.has_room(class, key, request.arrival_time)
    }

    pub fn queue_request(&mut self, request: ReceivedRequest) {
        let key = request.get_flow_key();
        let flow = self.flows.entry(key).or_default();
        if let Some((owner, _)) = request.get_owner_request() {
            flow.waiting_owner.get_or_insert((owner, request.arrival_time)).0 = owner;
        }
        self.queued_bytes += request.get_cost_bytes();
        flow.queue.push_back(request);
        self.rank_flow(key);
    }

    /// Returns the next request to run. A failed store commits nothing, so it `ignores_budget`.
    pub fn poll_request(
        &mut self,
        ignores_budget: bool,
        has_read_capacity: bool,
        now: Duration,
    ) -> Option<ReceivedRequest> {
        let classes = match self.passing_bytes < MAX_PASSING_BYTES {
            true => [Class::Read, Class::Control, Class::Light, Class::Bulk],
            false => [Class::Read, Class::Bulk, Class::Control, Class::Light],
        };
        let (class, (order, key)) = classes.into_iter().find_map(|class| {
            let &first = self.ready_flows[class as usize].first()?;
            let has_room = match class {
                Class::Read => has_read_capacity,
                _ => self.budget.has_room(class, first.1, now),
            };
            (ignores_budget || has_room).then_some((class, first))
        })?;
        let flow = self.flows.get_mut(&key).expect("a ready flow exists");
        let (queue, rank) = match class {
            Class::Read => (&mut flow.reads, &mut flow.read_rank),
            _ => (&mut flow.queue, &mut flow.rank),
        };
        let request = queue.pop_front().expect("a ready flow has a request");
        *rank = None;
        let (cost_bytes, ready_flows) =
            (request.get_cost_bytes(), &mut self.ready_flows[class as usize]);
        if class == Class::Bulk {
            let share_bytes = cost_bytes.div_ceil(ready_flows.len() as u64);
            self.virtual_time = (self.virtual_time + share_bytes).max(order - cost_bytes);
            (flow.finish_time, self.passing_bytes) = (order, 0);
        } else if class != Class::Read {
            self.passing_bytes += cost_bytes;
        }
        ready_flows.remove(&(order, key));
        self.queued_bytes -= cost_bytes;
        self.closed_connections.entry(request.connection).and_modify(|count| *count -= 1);
        self.rank_flow(key);
        Some(request)
    }

    /// Notes that a record for which `owner` waits was appended at `index`.
    pub fn record_append(
        &mut self,
        owner: OwnerAddress,
        cost_bytes: u64,
        index: LogIndex,
        now: Duration,
    ) {
        let flow = self.flows.entry(Some(owner.volume)).or_default();
        flow.waiting_owner.get_or_insert((owner, now));
        flow.appending_owner = Some(owner);
        let class = flow.classify_write(cost_bytes);
        flow.uncommitted_bytes += cost_bytes;
        self.budget.add_write(index, owner.volume, class, cost_bytes, now);
        if !flow.queue.is_empty() {
            self.rank_flow(Some(owner.volume));
        }
    }

    /// Returns the owners that have waited long while the disk committed other requests.
    pub fn record_commits(&mut self, durable_index: LogIndex, now: Duration) -> Vec<OwnerAddress> {
        if std::mem::replace(&mut self.durable_index, durable_index) == durable_index {
            return Vec::new();
        }
        while let Some((volume, cost_bytes)) = self.budget.pop_durable_write(durable_index, now) {
            let flow = self.flows.get_mut(&Some(volume)).expect("an uncommitted write has a flow");
            flow.uncommitted_bytes -= cost_bytes;
            if let Some((owner, time)) = &mut flow.waiting_owner
                && flow.appending_owner == Some(*owner)
            {
                *time = now;
            }
            self.rank_flow(Some(volume));
        }
        if now < self.next_scan_time {
            return Vec::new();
        }
        self.next_scan_time = now + SCAN_INTERVAL;
        let waiting_owners = (self.flows.values_mut().filter(|flow| flow.is_waiting_for_commits()))
            .filter_map(|flow| flow.waiting_owner.as_mut());
        let overdue_owners = waiting_owners.filter(|(_, time)| now >= *time + NOTICE_INTERVAL);
        Vec::from_iter(overdue_owners.map(|(owner, time)| {
            *time = now;
            *owner
        }))
    }

    /// The requests that the connection has delivered still run, as they would without a queue.
    pub fn close_connection(&mut self, connection: ConnectionId) {
        let requests = self.flows.values().flat_map(Flow::iter_requests);
        let count = requests.filter(|request| request.connection == connection).count();
        self.closed_connections.insert(connection, count);
    }

    /// Returns a connection that has closed, once none of its requests is queued.
    pub fn poll_closed_connection(&mut self) -> Option<ConnectionId> {
        Some(self.closed_connections.extract_if(.., |_, count| *count == 0).next()?.0)
    }

    /// Must follow each change of the flow. It keeps its rank while its class is unchanged.
    fn rank_flow(&mut self, key: FlowKey) {
        let flow = self.flows.get_mut(&key).expect("the flow exists");
        while let Some(read) = flow.queue.pop_front_if(|request| request.is_read()) {
            flow.reads.push_back(read);
        }
        if !flow.reads.is_empty() && flow.read_rank.is_none() {
            self.ranking_count += 1;
            flow.read_rank = Some((Class::Read, self.ranking_count));
            self.ready_flows[Class::Read as usize].insert((self.ranking_count, key));
        }
        let Some(request) = flow.queue.front().filter(|request| flow.can_pass_reads(request))
        else {
            if flow.uncommitted_bytes == 0 && flow.reads.is_empty() {
                self.flows.remove(&key);
            }
            return;
        };
        let class = flow.classify_request(request);
        if let Some((old_class, order)) = flow.rank {
            if old_class == class {
                return;
            }
            self.ready_flows[old_class as usize].remove(&(order, key));
        }
        self.ranking_count += 1;
        let order = match class {
            Class::Bulk => self.virtual_time.max(flow.finish_time) + request.get_cost_bytes(),
            _ => self.ranking_count,
        };
        flow.rank = Some((class, order));
        self.ready_flows[class as usize].insert((order, key));
    }
}
