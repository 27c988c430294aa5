//! The assignments that one volume should have: replacement, drain and removal of the surplus.
//!
//! A replica is unassigned only if it is outside the head, is not quarantined, and three others in
//! three racks are in sync and scrubbed; or if an operator removed its node. A replacement is added
//! beside the replica that it replaces, so whichever of the two is in sync first is kept.
//! A blank replica is unassigned too, if its copy lacks space, or if it has failed and the record is full.
//! Only an operator's removal applies to a record that is unconfirmed after an etcd restart.

use mirrorvol_api::{ReplicaState, VolumeState};
use mirrorvol_core::{
    id::{Name, join_names},
    record::{Assignment, REPLICA_COUNT, VolumeRecord},
};

use super::{
    assessment::{Assessment, is_head_member, is_scrub_pending},
    outages::ReturningNodes,
    placement::{Placer, ReplicaSize},
    space::{find_pending_copy, has_no_history},
};
use crate::{
    observations::is_quarantined,
    verification::are_members_verified,
    view::{Location, View},
};

/// Bounds the record's size when replacements fail one after the other.
const MAX_ASSIGNMENTS: usize = 8;

/// For how long a replica has been unable to take writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outage {
    /// It can take writes, or stopped doing so only moments ago.
    None,
    Awaited,
    /// Its replacement delay has passed.
    Expired,
    /// Its node runs, but its resyncs have made no progress for that delay.
    Stalled,
    /// It has failed again and again for that delay, although it may be in sync now.
    Flapping,
}

/// Restricts the nodes that take a replacement.
pub struct TargetRules<'a> {
    pub returning_nodes: &'a mut ReturningNodes,
    pub accepts_unreachable_node: &'a dyn Fn() -> bool,
}

/// New assignments for a volume, with the reason for each difference.
#[derive(Debug)]
pub struct Reassignment {
    pub assignments: Vec<Assignment>,
    pub reasons: Vec<String>,
    /// The surplus replicas for which a scrub of the members must be requested.
    pub unverified_nodes: Vec<Name>,
}

impl Reassignment {
    pub fn new(record: &VolumeRecord) -> Self {
        Self {
            assignments: record.membership.assignments.clone(),
            reasons: Vec::new(),
            unverified_nodes: Vec::new(),
        }
    }

    pub fn assign_node(&mut self, view: &View, node: Name, reason: &str) {
        self.reasons.push(format!("assigned {node}: {reason}"));
        let target_disk_id = view.find_live_process(&node).map(|process| process.disk_id);
        self.assignments.push(Assignment { target_disk_id, ..Assignment::new(node) });
    }

    pub fn retire_node(&mut self, node: &Name, reason: &str) {
        let mut assignments = self.assignments.iter_mut();
        if let Some(entry) = assignments.find(|entry| entry.node == *node && !entry.is_retiring) {
            entry.is_retiring = true;
            self.reasons.push(format!("retiring {node}: {reason}"));
        }
    }

    fn unassign_node(&mut self, node: &Name, reason: &str) {
        self.assignments.retain(|assignment| assignment.node != *node);
        self.reasons.push(format!("unassigned {node}: {reason}"));
    }
}

/// `get_outage` describes the replica on a node. Returns `None` if nothing should change.
pub fn plan_repair(
    view: &View,
    assessment: &Assessment,
    get_outage: impl Fn(&Name) -> Outage,
    rules: TargetRules,
    placer: &mut Placer,
) -> Option<Reassignment> {
    let record = assessment.record;
    let mut plan = Reassignment::new(record);
    for Assignment { node, .. } in &record.membership.assignments {
        if view.nodes.get(node).is_some_and(|node| node.is_removed) {
            plan.unassign_node(node, "an operator removed the node");
        } else if assessment.state != VolumeState::Unavailable
            // In a restored record, the replica may be a member of the lost head.
            && view.continuity.covers_record(record)
            && !record.requires_all_replicas()
            && !is_quarantined(record, node)
            && find_pending_copy(view, record, node).is_some_and(|it| it.is_blank && it.lacks_space)
        {
            plan.unassign_node(node, "the node has too little free space to finish the copy");
        }
    }
    // Without a source, a new replica would stay blank. Generation 1 needs no source, and would
    // never be committed if removed nodes were not replaced.
    let lacks_first_members = record.membership.head.is_none()
        && record.count_racks(record.membership.assignments.iter().map(|it| &it.node))
            < REPLICA_COUNT;
    // In a restored record, a surplus replica may be a member of the lost head. And a blank
    // replacement would look like a member that has lost that head, and so prevent the confirmation.
    let awaits_confirmation = !view.continuity.covers_record(record);
    if plan.reasons.is_empty()
        && ((assessment.state != VolumeState::Unavailable && !awaits_confirmation)
            || lacks_first_members)
    {
        let substitutes = assessment
            .iter_substitutes()
            .filter(|entry| is_staying(view, entry) && get_outage(&entry.node) != Outage::Flapping);
        let retained = view.select_distinct_racks(substitutes);
        if retained.len() >= REPLICA_COUNT {
            remove_surplus(record, &retained[..REPLICA_COUNT], &mut plan);
        } else {
            add_replicas(view, record, get_outage, rules, placer, &mut plan);
        }
    }
    (!plan.reasons.is_empty()).then_some(plan)
}

/// Returns why the replica on the draining `node` cannot move until the cluster changes.
pub fn find_drain_blocker(
    view: &View,
    assessment: &Assessment,
    node: &Name,
    placer: &Placer,
) -> Option<String> {
    let record = assessment.record;
    // A retiring replica stays after all if no other node can replace it.
    let staying = assessment.iter_replicas();
    let staying = staying.filter(|(entry, _)| {
        !is_draining(view, &entry.node) && !is_quarantined(record, &entry.node)
    });
    let (offline, staying): (Vec<_>, Vec<_>) =
        staying.partition(|(_, state)| *state == ReplicaState::Offline);
    let staying = view.select_distinct_racks(staying.into_iter().map(|(entry, _)| entry));
    // A replica is not replaced while its node is in maintenance.
    let awaits_maintenance = offline.iter().any(|(entry, _)| {
        !entry.is_retiring && view.nodes.get(&entry.node).is_some_and(|it| it.is_in_maintenance)
    });
    let reason = if is_quarantined(record, node) {
        "is quarantined on this node; choose a history with `mirrorvol volume resolve`"
    } else if assessment.state == VolumeState::Unavailable {
        "is unavailable; see `mirrorvol volume status`"
    } else if record.status.lost_blocks.block_count > 0 {
        "has lost blocks, so all its replicas are kept; see `mirrorvol volume status`"
    } else if record.iter_unreadable_snapshots().next().is_some() {
        "has a damaged or incomplete snapshot, so all its replicas are kept; see `mirrorvol volume \
         status`"
    } else if staying.len() >= REPLICA_COUNT
        || (!awaits_maintenance
            && find_target(
                view,
                record,
                &staying,
                &record.membership.assignments,
                |_| true,
                placer,
            )
            .is_some())
    {
        return None;
    } else if !offline.is_empty() {
        &format!(
            "waits for {}, whose replica is offline and has no replacement; start that node, check \
             that its address is reachable, or add one",
            join_names(offline.iter().map(|(entry, _)| &entry.node))
        )
    } else {
        "has no other node to move to, in a rack without one of its replicas and with enough free \
         space; add a node"
    };
    Some(format!("volume {} {reason}", record.name))
}

/// Names the unusable replicas whose return or replacement a drain of the volume waits for.
pub fn find_drain_delay(view: &View, assessment: &Assessment) -> Option<String> {
    let staying = assessment.iter_replicas().filter(|(entry, _)| is_staying(view, entry));
    let (unusable, usable): (Vec<_>, Vec<_>) = staying
        .partition(|(_, state)| matches!(state, ReplicaState::Offline | ReplicaState::Quarantined));
    let rack_count = view.select_distinct_racks(usable.into_iter().map(|(entry, _)| entry)).len();
    (rack_count < REPLICA_COUNT && !unusable.is_empty()).then(|| {
        format!(
            "volume {} waits until its replica on {} is in sync again, or is replaced after \
             node_replacement_delay or rack_replacement_delay; see `mirrorvol volume status`",
            assessment.record.name,
            join_names(unusable.iter().map(|(entry, _)| &entry.node))
        )
    })
}

fn is_draining(view: &View, node: &Name) -> bool {
    view.nodes.get(node).is_some_and(|node| node.is_draining)
}

fn is_staying(view: &View, assignment: &Assignment) -> bool {
    !assignment.is_retiring && !is_draining(view, &assignment.node)
}

/// A rack in which an assigned node does not answer is a late choice: the cause may be its network.
fn find_target(
    view: &View,
    record: &VolumeRecord,
    occupied: &[Location],
    assignments: &[Assignment],
    is_accepted: impl Fn(&Name) -> bool,
    placer: &Placer,
) -> Option<Name> {
    let is_unreachable = |node: &Name| placer.get_unreachable_nodes().contains(node);
    let is_allowed =
        |node: &Name| assignments.iter().all(|entry| entry.node != *node) && is_accepted(node);
    let size = ReplicaSize::from_record(view, record);
    let racks: Vec<_> = occupied.iter().map(|location| location.1).collect();
    let unreachable = assignments.iter().filter(|entry| is_unreachable(&entry.node));
    let avoided_racks = unreachable.map(|entry| &view.nodes[&entry.node].rack);
    let avoided_racks: Vec<_> = avoided_racks.chain(racks.iter().copied()).collect();
    let preferred = (avoided_racks.len() > racks.len()).then(|| {
        placer.find_node(size, &avoided_racks, |it| is_allowed(it) && !is_unreachable(it))
    });
    let found = preferred.flatten().or_else(|| placer.find_node(size, &racks, is_allowed));
    found.map(|node| node.name.clone())
}

/// Makes room for one more assignment, if a replacement has failed before it stored anything.
fn unassign_failed_replacement(
    view: &View,
    record: &VolumeRecord,
    get_outage: impl Fn(&Name) -> Outage,
    plan: &mut Reassignment,
) -> bool {
    let failed = plan.assignments.iter().map(|entry| &entry.node).find(|node| {
        get_outage(node) != Outage::None
            && has_no_history(view, record, node)
            && !is_quarantined(record, node)
            && !record.requires_all_replicas()
    });
    let Some(node) = failed.cloned() else { return false };
    plan.unassign_node(&node, "its replica is still blank, and another node is tried instead");
    true
}

fn remove_surplus(record: &VolumeRecord, retained: &[Location], plan: &mut Reassignment) {
    const REASON: &str = "three other replicas are in sync";
    if record.requires_all_replicas() {
        return;
    }
    for Assignment { node, .. } in &record.membership.assignments {
        if retained.iter().any(|location| location.0 == node) {
            continue;
        }
        if is_head_member(record, node) || is_quarantined(record, node) {
            plan.retire_node(node, REASON);
        } else if are_members_verified(record, node) {
            plan.unassign_node(node, REASON);
        } else {
            // The owner does not resync a retiring replica, which would delay the scrub.
            plan.retire_node(node, REASON);
            if !is_scrub_pending(record) {
                plan.unverified_nodes.push(node.clone());
            }
        }
    }
    if !plan.unverified_nodes.is_empty() {
        let nodes = join_names(&plan.unverified_nodes);
        plan.reasons.push(format!("scrub requested before the removal of the replica on {nodes}"));
    }
}

fn add_replicas(
    view: &View,
    record: &VolumeRecord,
    get_outage: impl Fn(&Name) -> Outage,
    rules: TargetRules,
    placer: &mut Placer,
    plan: &mut Reassignment,
) {
    // Adds replicas until those that `is_counted` span `count` racks. Returns whether they do.
    let mut fill_racks =
        |placer: &mut Placer, count, reason, is_counted: &dyn Fn(&Assignment) -> bool| loop {
            let counted = plan.assignments.iter().filter(|assignment| is_counted(assignment));
            let occupied = view.select_distinct_racks(counted);
            if occupied.len() >= count {
                return true;
            }
            let is_accepted = |node: &Name| {
                record.find_assignment(node).is_none()
                    && rules.returning_nodes.accepts_replica(node)
                    && (!placer.get_unreachable_nodes().contains(node)
                        || (rules.accepts_unreachable_node)())
            };
            let target =
                find_target(view, record, &occupied, &plan.assignments, is_accepted, placer);
            let Some(node) = target else { return false };
            if plan.assignments.len() >= MAX_ASSIGNMENTS
                && !unassign_failed_replacement(view, record, &get_outage, plan)
            {
                return false;
            }
            rules.returning_nodes.add_replica(&node);
            placer.add_replica(&node, ReplicaSize::from_record(view, record));
            plan.assign_node(view, node, reason);
        };
    let is_writable = |entry: &Assignment| get_outage(&entry.node) == Outage::None;
    let reason = "the volume is below min_write_replicas";
    if !fill_racks(placer, record.specification.min_write_replicas, reason, &is_writable)
        && let Some(placer) = placer.get_maintenance_placer()
    {
        fill_racks(placer, record.specification.min_write_replicas, reason, &is_writable);
    }
    let is_expected =
        |entry: &Assignment| is_staying(view, entry) && get_outage(&entry.node) < Outage::Expired;
    let staying = record.membership.assignments.iter().filter(|entry| is_staying(view, entry));
    let reason = match staying.map(|entry| get_outage(&entry.node)).max() {
        Some(Outage::Flapping) => "it replaces a replica that keeps failing after each resync",
        Some(Outage::Stalled) => "it replaces a replica whose resyncs make no progress",
        _ => "it replaces a lost, draining or missing replica",
    };
    if fill_racks(placer, REPLICA_COUNT, reason, &is_expected) {
        for entry in
            record.membership.assignments.iter().filter(|entry| is_draining(view, &entry.node))
        {
            plan.retire_node(&entry.node, "its node is draining");
        }
        return;
    }
    // No node can take over from a retiring replica, so it stays after all.
    for entry in &mut plan.assignments {
        if entry.is_retiring && is_writable(entry) && !is_draining(view, &entry.node) {
            entry.is_retiring = false;
            plan.reasons.push(format!("keeping {}: no node can replace it", entry.node));
        }
    }
}
