//! One pass over all volumes that decides repairs, moves and periodic scrubs.
//!
//! The planner's only state is a set of timers. They start again when another controller is
//! elected, which can delay a replacement but never causes one.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    time::Duration,
};

use mirrorvol_api::{ReplicaState, VolumeState};
use mirrorvol_core::{
    id::Name,
    record::{Assignment, Membership, REPLICA_COUNT, VolumeRecord},
};

use super::{
    assessment::{Assessment, is_scrub_pending},
    evacuation::plan_evacuations,
    move_budget::{MoveBudget, compute_move_cost},
    outages::{ReplicaOutages, ReturningNodes},
    placement::Placer,
    reachability::UnreachableReplicas,
    rebalance::plan_moves,
    repair::{Outage, Reassignment, TargetRules, plan_repair},
    slowness::SlowReplicas,
    space::lacks_space,
    stalled_resyncs::StalledResyncs,
};
use crate::{
    observations::is_metadata_outdated,
    settings::Policy,
    verification::request_surplus_scrub,
    view::{DiskState, View},
};

/// A replica that is unusable for less than this does not cause an urgent repair.
const URGENT_DELAY: Duration = Duration::from_secs(3);
/// The same for a detached volume's replica that was unusable in the first pass, as all are while
/// a cluster starts.
const STARTUP_DELAY: Duration = Duration::from_secs(120);
/// A node that does not answer takes an urgent replica only after this long. By then a dead node has
/// lost its registration, so only its link to one process may have failed.
const UNREACHABLE_TARGET_DELAY: Duration = Duration::from_secs(15);
/// A read-only volume stops counting on a resync that has made no progress for this long.
const URGENT_STALL_DELAY: Duration = Duration::from_secs(15);
/// A replica on a full node gets this long for a resync that needs no new blocks.
const FULL_NODE_DELAY: Duration = Duration::from_secs(10);
/// If replacements stall too, the cause is not in their nodes. The remaining assignments are kept for
/// other repairs.
const MAX_STALLED_ASSIGNMENTS: usize = 6;
const NODES_PER_SCRUB: usize = 30;

/// A record to write if the stored one still has `expected_revision`.
#[derive(Debug)]
pub struct RecordUpdate {
    pub expected_revision: i64,
    pub record: VolumeRecord,
    pub reasons: Vec<String>,
}

impl RecordUpdate {
    fn new(view: &View, previous: &VolumeRecord, plan: Reassignment) -> Self {
        let Reassignment { assignments, reasons, unverified_nodes } = plan;
        let is_subset =
            assignments.iter().all(|entry| previous.membership.assignments.contains(entry));
        let members =
            previous.membership.head.iter().flat_map(|head| &head.members).map(|it| &it.node);
        let removed = members.filter(|&node| assignments.iter().all(|it| it.node != *node));
        let mut record = VolumeRecord { version: previous.version + 1, ..previous.clone() };
        record.membership.removed_members.extend(removed.cloned());
        record.membership.assignments = assignments;
        update_racks(view, &mut record.membership);
        record.require_witnesses(previous);
        if let Some(scrub) = record.specification.surplus_scrub.as_mut().filter(|_| !is_subset) {
            scrub.nodes.retain(|node| {
                record.membership.assignments.iter().all(|entry| entry.node != *node)
            });
        }
        if !unverified_nodes.is_empty() {
            request_surplus_scrub(&mut record, unverified_nodes);
        }
        Self { expected_revision: view.volumes[&record.name].revision, record, reasons }
    }
}

/// Must accompany each change of the assignments, since an owner counts every node as its own rack
/// without it.
pub fn update_racks(view: &View, membership: &mut Membership) {
    membership.has_shared_rack = has_shared_rack(view, &membership.assignments);
    membership.racks = list_racks(view, &membership.assignments);
}

fn has_shared_rack(view: &View, assignments: &[Assignment]) -> bool {
    view.select_distinct_racks(assignments.iter()).len() < assignments.len()
}

/// The owner needs them only to count racks: if a replica is retiring, or two nodes share one.
fn list_racks(view: &View, assignments: &[Assignment]) -> BTreeMap<Name, Name> {
    if !has_shared_rack(view, assignments) && !assignments.iter().any(|entry| entry.is_retiring) {
        return BTreeMap::new();
    }
    let nodes = assignments.iter().filter_map(|entry| view.nodes.get_key_value(&entry.node));
    nodes.map(|(name, node)| (name.clone(), node.rack.clone())).collect()
}

/// A node's rack can change without any change of the assignments.
fn plan_rack_update(view: &View, record: &VolumeRecord) -> Option<Reassignment> {
    let is_shared = has_shared_rack(view, &record.membership.assignments);
    let mut plan = Reassignment::new(record);
    if is_shared != record.membership.has_shared_rack {
        let count = if is_shared { "two" } else { "no two" };
        plan.reasons.push(format!("{count} of its nodes are in one rack"));
    } else if list_racks(view, &record.membership.assignments) != record.membership.racks {
        plan.reasons.push("the racks of its nodes are recorded".into());
    }
    (!plan.reasons.is_empty()).then_some(plan)
}

pub struct Planner {
    policy: Policy,
    start_time: Duration,
    replica_outages: ReplicaOutages,
    returning_nodes: ReturningNodes,
    slow_replicas: SlowReplicas,
    stalled_resyncs: StalledResyncs,
    unreachable_replicas: UnreachableReplicas,
    /// When each rack last had most of its nodes down.
    rack_outage_times: HashMap<Name, Duration>,
    /// The nodes that accept replicas, and when that set last changed.
    candidates: (BTreeSet<Name>, Duration),
    random: fastrand::Rng,
}

impl Planner {
    /// The first call of `plan_updates` has the same `now`.
    pub fn new(policy: Policy, seed: u64, now: Duration) -> Self {
        Self {
            stalled_resyncs: StalledResyncs::new(policy.node_replacement_delay, now),
            replica_outages: ReplicaOutages::new(policy.node_replacement_delay),
            returning_nodes: ReturningNodes::default(),
            policy,
            start_time: now,
            slow_replicas: SlowReplicas::default(),
            unreachable_replicas: UnreachableReplicas::default(),
            rack_outage_times: HashMap::new(),
            candidates: (BTreeSet::new(), now),
            random: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn plan_updates(
        &mut self,
        view: &View,
        now: Duration,
        unix_millis: u64,
    ) -> Vec<RecordUpdate> {
        let records = view.volumes.values().map(|stored| &stored.record);
        let records = records.filter(|record| !is_metadata_outdated(view, record));
        let assessments: Vec<_> = records.map(|record| Assessment::new(view, record)).collect();
        self.update_timers(view, &assessments, now);
        let mut placer = Placer::new(view, self.policy.overcommit_ratio, self.random.u64(..));

        let node_count = placer.get_candidates().len();
        let mut budget = MoveBudget::new(node_count);

        let mut updates = Vec::new();
        let (mut idle_volumes, mut busy_nodes) = (Vec::new(), HashSet::new());
        let mut immovable_volumes = Vec::new();
        let (mut busy_count, mut scrub_count) = (0, 0);
        let mut returning_nodes = std::mem::take(&mut self.returning_nodes);
        for assessment in &assessments {
            let record = assessment.record;
            let get_outage = |node: &Name| self.get_outage(view, assessment, node, now);
            let rules = TargetRules {
                returning_nodes: &mut returning_nodes,
                accepts_unreachable_node: &|| self.accepts_unreachable_node(record, now),
            };
            let plan = plan_repair(view, assessment, get_outage, rules, &mut placer)
                .or_else(|| plan_rack_update(view, record));
            let copying = assessment.iter_replicas().filter(|(assignment, state)| match state {
                ReplicaState::Behind | ReplicaState::Resyncing => {
                    assessment.state != VolumeState::Unavailable
                        && view.nodes[&assignment.node].is_writable()
                        && !lacks_space(view, record, &assignment.node)
                        && !self
                            .unreachable_replicas
                            .is_unreachable(record.volume.id, &assignment.node)
                }
                ReplicaState::InSync => assignment.is_retiring && !record.requires_all_replicas(),
                _ => false,
            });
            let copying: Vec<_> = copying.map(|(assignment, _)| assignment.node.clone()).collect();
            if plan.is_some() || !copying.is_empty() {
                busy_count += 1;
                busy_nodes.extend(copying.iter().cloned());
                if assessment.is_moving() && assessment.state == VolumeState::Healthy {
                    budget.add_move(compute_move_cost(view, record), copying);
                } else {
                    budget.add_repair(copying);
                }
                updates.extend(plan.map(|plan| RecordUpdate::new(view, record, plan)));
            } else if assessment.count_replicas(ReplicaState::InSync) >= REPLICA_COUNT {
                if is_scrub_pending(record) {
                    scrub_count += 1;
                } else if record.membership.assignments.len() == REPLICA_COUNT
                    && view.continuity.covers_record(record)
                {
                    idle_volumes.push(record);
                } else {
                    immovable_volumes.push(record);
                }
            }
        }

        self.returning_nodes = returning_nodes;

        busy_nodes.extend(placer.get_unreachable_nodes().iter().cloned());
        let mut moves = plan_evacuations(view, &idle_volumes, &mut busy_nodes, &mut placer);
        remove_moved_volumes(&mut idle_volumes, &moves);
        busy_count += moves.len();
        for (record, plan) in &moves {
            let changed =
                plan.assignments.iter().filter(|it| !record.membership.assignments.contains(it));
            budget.add_repair(changed.map(|assignment| assignment.node.clone()));
        }
        // Repairs count against both limits, so optional work pauses during a mass resync.
        if now >= self.candidates.1 + self.policy.rebalance_delay {
            let slow_nodes =
                self.slow_replicas.iter_avoided_nodes(self.policy.node_replacement_delay);
            let avoided_nodes = slow_nodes.chain(self.stalled_resyncs.iter_avoided_nodes());
            budget.exclude_nodes(avoided_nodes.chain(placer.get_unreachable_nodes()).cloned());
            moves.extend(plan_moves(view, &idle_volumes, budget, &mut placer));
            remove_moved_volumes(&mut idle_volumes, &moves);
        }
        updates
            .extend(moves.into_iter().map(|(record, plan)| RecordUpdate::new(view, record, plan)));
        let scrub_count = node_count.div_ceil(NODES_PER_SCRUB).saturating_sub(scrub_count);
        idle_volumes.extend(immovable_volumes);
        updates.extend(self.plan_scrubs(view, idle_volumes, scrub_count, busy_count, unix_millis));
        updates
    }

    /// Each busy volume replaces one scrub, except those that are a whole interval late.
    fn plan_scrubs(
        &self,
        view: &View,
        mut volumes: Vec<&VolumeRecord>,
        scrub_count: usize,
        busy_count: usize,
        unix_millis: u64,
    ) -> Vec<RecordUpdate> {
        let interval = self.policy.scrub_interval;
        let get_age = |record: &VolumeRecord| {
            // The volume's bitmaps grow until that scrub has ended.
            if record.has_unverified_replacement() {
                return Duration::MAX;
            }
            let (now, times) = (
                Duration::from_millis(unix_millis),
                [record.specification.scrub_request, record.specification.periodic_scrub_millis],
            );
            // A time far in the future is from a wrong clock.
            let times = times
                .map(Duration::from_millis)
                .into_iter()
                .filter(|time| time.saturating_sub(now) < interval);
            now.saturating_sub(times.max().unwrap_or_default())
        };
        volumes.retain(|record| get_age(record) > interval);
        volumes.sort_by_key(|record| Reverse(get_age(record)));
        let overdue_count = volumes.partition_point(|record| get_age(record) / 2 > interval);
        let scrub_count = overdue_count.clamp(scrub_count.saturating_sub(busy_count), scrub_count);
        let updates = volumes.into_iter().take(scrub_count).map(|record| {
            let mut update = RecordUpdate::new(view, record, Reassignment::new(record));
            update.record.specification.scrub_request =
                unix_millis.max(record.specification.scrub_request + 1);
            update.record.specification.periodic_scrub_millis = unix_millis;
            update.reasons.push("periodic scrub requested".into());
            update
        });
        updates.collect()
    }

    fn update_timers(&mut self, view: &View, assessments: &[Assessment], now: Duration) {
        self.unreachable_replicas.update_observations(view, assessments);
        let mut unusable = HashSet::new();
        for assessment in assessments {
            let id = assessment.record.volume.id;
            for (assignment, state) in assessment.iter_replicas() {
                if matches!(state, ReplicaState::Offline | ReplicaState::Quarantined)
                    || self.unreachable_replicas.is_unreachable(id, &assignment.node)
                    || !view.nodes[&assignment.node].is_writable()
                    || lacks_space(view, assessment.record, &assignment.node)
                {
                    unusable.insert((id, assignment.node.clone()));
                }
            }
        }
        self.replica_outages.update_series(unusable, now);
        self.returning_nodes.update_nodes(view, now);
        self.slow_replicas.update_periods(view, now);
        self.stalled_resyncs.update_observations(view, assessments, now);

        let mut down_excess: HashMap<&Name, isize> = HashMap::new();
        for node in view.nodes.values().filter(|node| !node.is_removed) {
            *down_excess.entry(&node.rack).or_default() +=
                if node.process.is_some() { -1 } else { 1 };
        }
        let down_racks = down_excess.into_iter().filter(|&(_, excess)| excess > 0);
        self.rack_outage_times.extend(down_racks.map(|(rack, _)| (rack.clone(), now)));

        let candidates = view.nodes.iter().filter(|(_, node)| node.accepts_replicas());
        let candidates: BTreeSet<_> = candidates.map(|(name, _)| name.clone()).collect();
        if candidates != self.candidates.0 {
            self.candidates = (candidates, now);
        }
    }

    /// Such a node is tried once the volume's outages are old. A replacement that has failed is tried
    /// for the replacement delay first, so that a rack without a network collects no assignments.
    fn accepts_unreachable_node(&self, record: &VolumeRecord, now: Duration) -> bool {
        record.membership.assignments.iter().enumerate().all(|(index, entry)| {
            let start =
                self.replica_outages.find_outage_start(&(record.volume.id, entry.node.clone()));
            let delay = match index < REPLICA_COUNT {
                true => UNREACHABLE_TARGET_DELAY,
                false => self.policy.node_replacement_delay.max(UNREACHABLE_TARGET_DELAY),
            };
            start.is_none_or(|start| now >= start + delay)
        })
    }

    fn get_outage(
        &self,
        view: &View,
        assessment: &Assessment,
        node: &Name,
        now: Duration,
    ) -> Outage {
        let key = (assessment.record.volume.id, node.clone());
        if self.slow_replicas.is_replacement_due(
            key.0,
            node,
            self.policy.node_replacement_delay,
            now,
        ) && !view.nodes[node].is_in_maintenance
        {
            return Outage::Expired;
        }
        let outage = self.get_unusable_outage(view, assessment, node, now);
        let is_stalled = self.stalled_resyncs.is_stalled(key.0, node);
        let is_flapping = self.replica_outages.is_flapping(&key);
        let is_replaceable = || {
            outage < Outage::Expired
                && assessment.record.membership.assignments.len() < MAX_STALLED_ASSIGNMENTS
                && !view.nodes[node].is_in_maintenance
        };
        match (is_flapping, is_stalled) {
            (true, _) if is_replaceable() => Outage::Flapping,
            (_, true) if is_replaceable() => Outage::Stalled,
            _ if assessment.state == VolumeState::ReadOnly
                && self.stalled_resyncs.get_stalled_time(key.0, node) > URGENT_STALL_DELAY
                && assessment
                    .record
                    .find_assignment(node)
                    .is_some_and(|it| it.unwitnessed_version.is_none())
                && is_replaceable() =>
            {
                Outage::Awaited
            }
            _ => outage,
        }
    }

    fn get_unusable_outage(
        &self,
        view: &View,
        assessment: &Assessment,
        node: &Name,
        now: Duration,
    ) -> Outage {
        let key = (assessment.record.volume.id, node.clone());
        let Some(since) = self.replica_outages.find_outage_start(&key) else { return Outage::None };
        // A full node does not recover by waiting, unlike one that is down.
        let is_full = view.get_disk_state(node) == Some(DiskState::Full)
            || lacks_space(view, assessment.record, node);
        let node = view.nodes.get(node);
        // A rack's nodes return one by one, so the last of them get the node delay from the moment
        // at which most were back.
        let rack_outage_time = node.and_then(|node| self.rack_outage_times.get(&node.rack));
        let node_deadline = rack_outage_time.map_or(since, |&time| time.max(since))
            + self.policy.node_replacement_delay;
        let max_delay = if is_full { FULL_NODE_DELAY } else { self.policy.rack_replacement_delay };
        let deadline = node_deadline.min(since + max_delay);
        let is_cluster_starting =
            since == self.start_time && assessment.get_attached_gateway().is_none();
        if now >= deadline && !node.is_some_and(|node| node.is_in_maintenance) {
            Outage::Expired
        } else if now >= since + if is_cluster_starting { STARTUP_DELAY } else { URGENT_DELAY } {
            Outage::Awaited
        } else {
            Outage::None
        }
    }
}

fn remove_moved_volumes(volumes: &mut Vec<&VolumeRecord>, moves: &[(&VolumeRecord, Reassignment)]) {
    let moved: HashSet<_> = moves.iter().map(|(record, _)| record.volume.id).collect();
    volumes.retain(|record| !moved.contains(&record.volume.id));
}

#[cfg(test)]
#[path = "planner_tests.rs"]
mod tests;
