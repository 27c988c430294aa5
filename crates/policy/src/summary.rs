//! The status of nodes, racks and the whole cluster.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use mirrorvol_api::{
    ClusterStatus, DaemonRole, DaemonStatus, GatewayStatus, NodeSlowness, NodeState, NodeStatus,
    RackStatus, ReplicaState, ResyncSummary, VolumeCounts, VolumeState,
};
use mirrorvol_core::{
    id::Name,
    record::{self, REPLICA_COUNT, Slowness, VolumeRecord},
    store::space::SpaceThreshold,
};

use super::{
    assessment::Assessment,
    daemons::list_daemons,
    placement::Placer,
    repair::{find_drain_blocker, find_drain_delay},
    resync_meter::ResyncRates,
    slowness::find_slow_nodes,
    space::sum_space,
    status::describe_progress,
};
use crate::{
    observations::{find_report, has_changed_disk, is_marked_outdated},
    view::{DiskState, GatewayView, NodeView, View},
    wait_causes::WaitCounts,
};

const MAX_NAMES_PER_WARNING: usize = 5;

/// Returns the status of each node, sorted by name.
pub fn list_nodes(view: &View, overcommit_ratio: f64, now: Duration) -> Vec<NodeStatus> {
    let slow_nodes = find_slow_nodes(view);
    let mut nodes: HashMap<_, _> = view
        .nodes
        .iter()
        .map(|(name, node)| (name, describe_node(view, name, node, slow_nodes.get(name), now)))
        .collect();
    let is_any_draining = view.nodes.values().any(|node| node.is_draining);
    let placer = is_any_draining.then(|| Placer::new(view, overcommit_ratio, 0));
    for stored in view.volumes.values() {
        let assessment = Assessment::new(view, &stored.record);
        for (assignment, state) in assessment.iter_replicas() {
            let Some(node) = nodes.get_mut(&assignment.node) else { continue };
            node.replica_count += 1;
            node.allocated_bytes += stored.record.volume.size_bytes;
            node.in_sync_replica_count += usize::from(state == ReplicaState::InSync);
            node.resyncing_replica_count += usize::from(state == ReplicaState::Resyncing);
            if let Some(placer) = &placer
                && node.is_draining
                && node.drain_blocked_reason.is_none()
            {
                node.drain_blocked_reason =
                    find_drain_blocker(view, &assessment, &node.name, placer);
                node.drain_delay_reason = (node.drain_delay_reason.take())
                    .or_else(|| find_drain_delay(view, &assessment))
                    .filter(|_| node.drain_blocked_reason.is_none());
            }
        }
    }
    let mut nodes: Vec<_> = nodes.into_values().collect();
    nodes.sort_by(|first, second| first.name.cmp(&second.name));
    nodes
}

fn describe_node(
    view: &View,
    name: &Name,
    node: &NodeView,
    slowness: Option<&Slowness>,
    now: Duration,
) -> NodeStatus {
    NodeStatus {
        name: name.clone(),
        rack: node.rack.clone(),
        host: view.hosts.get(name).map(|host| host.name.clone()),
        state: get_node_state(node, slowness.is_some()),
        slowness: slowness.map(|&Slowness { latency_micros, peer_latency_micros }| NodeSlowness {
            latency_micros,
            peer_latency_micros,
        }),
        address: node.process.as_ref().map(|process| process.address.clone()),
        capacity_bytes: node.capacity_bytes,
        used_bytes: node.space.get_used_bytes(),
        free_bytes: node.space.free_bytes,
        allocated_bytes: 0,
        replica_count: 0,
        in_sync_replica_count: 0,
        resyncing_replica_count: 0,
        is_draining: node.is_draining,
        drain_blocked_reason: None,
        drain_delay_reason: None,
        is_in_maintenance: node.is_in_maintenance,
        down_seconds: node.down_since.map(|since| now.saturating_sub(since).as_secs()),
    }
}

pub fn get_node_state(node: &NodeView, is_slow: bool) -> NodeState {
    match node.process.as_ref().map(|process| process.disk_state) {
        _ if node.is_removed => NodeState::Removed,
        None => NodeState::Down,
        Some(DiskState::Working) if node.space.is_full() => NodeState::DiskFull,
        Some(DiskState::Working) if is_slow => NodeState::Slow,
        Some(DiskState::Working) => NodeState::Up,
        Some(DiskState::Full) => NodeState::DiskFull,
        Some(DiskState::Failed) => NodeState::DiskFailed,
    }
}

/// The caller fills in `moves`, `elected_controller` and `latency_target_micros`.
pub fn summarize_cluster(view: &View, rates: ResyncRates) -> ClusterStatus {
    let mut racks = summarize_racks(view);
    let (mut volumes, mut resync) = (VolumeCounts::default(), ResyncSummary::default());
    let mut attached_counts: HashMap<&Name, usize> = HashMap::new();
    let mut shared_rack_volumes = BTreeSet::new();
    let mut remaining_bytes: BTreeMap<&Name, u64> = BTreeMap::new();
    let snapshot_attachments = view.snapshot_attachments.values();
    let with_attached_snapshot: BTreeSet<_> = snapshot_attachments.map(|it| &it.volume).collect();
    let mut wait_counts = WaitCounts::default();
    for stored in view.volumes.values() {
        let assessment = Assessment::new(view, &stored.record);
        count_volume(&mut volumes, &assessment);
        wait_counts.add_volume(view, &assessment);
        volumes.needing_attention += usize::from(assessment.needs_attention(view));
        volumes.with_attachments += usize::from(
            assessment.get_attached_gateway().is_some()
                || !stored.record.attachments.is_empty()
                || with_attached_snapshot.contains(&stored.record.name),
        );
        if assessment.lacks_rack_diversity(view) {
            shared_rack_volumes.insert(&stored.record.name);
        }
        if let Some(gateway) = assessment.get_attached_gateway() {
            *attached_counts.entry(gateway).or_default() += 1;
        }
        for (assignment, state) in assessment.iter_replicas() {
            let node = view.nodes.get(&assignment.node);
            if let Some(rack) = node.and_then(|node| racks.get_mut(&node.rack)) {
                rack.replica_count += 1;
                rack.in_sync_replica_count += usize::from(state == ReplicaState::InSync);
                rack.allocated_bytes += stored.record.volume.size_bytes;
            }
            resync.waiting_count += usize::from(state == ReplicaState::Behind);
            if state == ReplicaState::Resyncing {
                let progress = get_progress(&stored.record, &assignment.node);
                resync.running_count += 1;
                *remaining_bytes.entry(&assignment.node).or_default() +=
                    progress.get_remaining_bytes();
                let progress = describe_progress(progress);
                resync.total_bytes += progress.total_bytes;
                resync.finished_bytes += progress.finished_bytes;
                resync.region_count += progress.region_count;
                resync.finished_region_count += progress.finished_region_count;
                resync.copied_bytes += progress.copied_bytes;
            }
        }
    }
    resync.bytes_per_second = rates.get_copied_bytes_per_second();
    resync.remaining_seconds = rates.estimate_seconds(&remaining_bytes);

    let gateways: BTreeMap<_, _> = view.gateways.iter().collect();
    let gateways = gateways.into_iter().map(|(name, gateway)| GatewayStatus {
        name: name.clone(),
        volume_count: attached_counts.get(name).copied().unwrap_or(0),
        writes_per_second: gateway.writes_per_second,
        write_p99_micros: gateway.write_p99_micros,
        failed_requests_per_second: gateway.failed_requests_per_second,
        stalled_volume_count: gateway.stalled_volume_count,
    });
    let racks: Vec<_> = racks.into_values().collect();
    let (used_bytes, free_bytes) = sum_space(view);
    let awaited = wait_counts.list_machines(view);
    let daemons = list_daemons(view);
    let mut warnings = list_warnings(view, &racks, &daemons, shared_rack_volumes);
    warnings.splice(..0, wait_counts.build_warning(&awaited));
    ClusterStatus {
        volumes,
        resync,
        moves: Default::default(),
        gateways: gateways.collect(),
        controllers: view
            .controllers
            .keys()
            .cloned()
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect(),
        elected_controller: None,
        daemons,
        latency_target_micros: None,
        versions: Vec::new(),
        upgrade: Default::default(),
        capacity_bytes: racks.iter().fold(0, |sum, rack| sum.saturating_add(rack.capacity_bytes)),
        used_bytes,
        free_bytes,
        allocated_bytes: racks.iter().map(|rack| rack.allocated_bytes).sum(),
        write_p99_micros: view.gateways.values().filter_map(|entry| entry.write_p99_micros).max(),
        awaited,
        warnings,
        advisories: Vec::new(),
        racks,
    }
}

fn summarize_racks(view: &View) -> BTreeMap<&Name, RackStatus> {
    let mut racks = BTreeMap::new();
    for node in view.nodes.values().filter(|node| !node.is_removed) {
        let rack = racks.entry(&node.rack).or_insert_with(|| RackStatus {
            name: node.rack.clone(),
            node_count: 0,
            up_node_count: 0,
            replica_count: 0,
            in_sync_replica_count: 0,
            capacity_bytes: 0,
            allocated_bytes: 0,
        });
        rack.node_count += 1;
        rack.up_node_count += usize::from(node.get_live_process().is_some());
        rack.capacity_bytes = rack.capacity_bytes.saturating_add(node.capacity_bytes);
    }
    racks
}

fn count_volume(counts: &mut VolumeCounts, assessment: &Assessment) {
    counts.total += 1;
    counts.importing += usize::from(assessment.record.specification.is_importing);
    *match assessment.state {
        _ if assessment.record.specification.is_importing => &mut counts.unavailable,
        VolumeState::Healthy => &mut counts.healthy,
        VolumeState::Degraded => &mut counts.degraded,
        VolumeState::ReadOnly => &mut counts.read_only,
        VolumeState::Unavailable => &mut counts.unavailable,
    } += 1;
    counts.quarantined += usize::from(assessment.has_quarantined_replica());
    counts.with_lost_blocks += usize::from(assessment.has_lost_blocks());
    counts.with_discarded_writes +=
        usize::from(!assessment.record.status.discarded_writes.is_empty());
    counts.attached += usize::from(assessment.get_attached_gateway().is_some());
    counts.moving += usize::from(assessment.is_moving());
}

/// Joins the first few of `names`, and counts the others.
pub fn abbreviate_names<'a>(mut names: impl Iterator<Item = &'a str>) -> String {
    let listed = names.by_ref().take(MAX_NAMES_PER_WARNING).collect::<Vec<_>>().join(", ");
    match names.count() {
        0 => listed,
        omitted_count => format!("{listed} and {omitted_count} more"),
    }
}

fn list_warnings<'a>(
    view: &'a View,
    racks: &[RackStatus],
    daemons: &'a [DaemonStatus],
    shared_rack_volumes: BTreeSet<&'a Name>,
) -> Vec<String> {
    let find_nodes = |state| {
        let nodes = view.nodes.iter().filter(|(_, node)| get_node_state(node, false) == state);
        nodes.map(|(name, _)| name).collect()
    };
    let records = view.volumes.values().map(|stored| &stored.record);
    let changed_nodes = records.clone().flat_map(|record| {
        let nodes = record.membership.assignments.iter().map(|assignment| &assignment.node);
        nodes.filter(|node| has_changed_disk(view, record, node))
    });
    let find_gateways = |predicate: fn(&GatewayView) -> bool| {
        view.gateways.iter().filter(|(_, load)| predicate(load)).map(|(name, _)| name).collect()
    };
    let find_down_daemons = |role, has_attachments| {
        let down = daemons.iter().filter(|it| !it.is_up && it.role == role);
        down.filter(|it| it.has_attachments() == has_attachments).map(|it| &it.name).collect()
    };
    let importing = records.clone().filter(|record| record.specification.is_importing);
    let with_unreadable_snapshot =
        records.clone().filter(|record| record.iter_unreadable_snapshots().next().is_some());
    let outdated = records.clone().filter(|record| is_marked_outdated(record));
    let discarding = records.clone().filter(|record| !record.status.discarded_writes.is_empty());
    let corrupt = records.filter(|record| record.status.lost_blocks.block_count > 0);
    let nearly_full_nodes = view.nodes.iter().filter(|(_, node)| {
        node.is_writable() && !node.space.is_full() && node.space.is_below(SpaceThreshold::Warning)
    });
    let silent_nodes = (view.silent_nodes.keys())
        .filter(|node| view.find_live_process(node).is_some() && view.is_node_silent(node));
    let findings: [(BTreeSet<&Name>, _); _] = [
        (
            outdated.map(|record| &record.name).chain(view.orphans.values().flatten()).collect(),
            "Volumes whose record in etcd is missing or older than their replicas; run `mirrorvol \
             cluster rebuild`",
        ),
        (corrupt.map(|record| &record.name).collect(), "Volumes with lost blocks"),
        (
            with_unreadable_snapshot.map(|record| &record.name).collect(),
            "Volumes with a damaged or incomplete snapshot",
        ),
        (importing.map(|record| &record.name).collect(), "Volumes whose import has not finished"),
        (
            discarding.map(|record| &record.name).collect(),
            "Volumes with discarded writes; see `mirrorvol volume status`",
        ),
        (
            find_down_daemons(DaemonRole::Gateway, true),
            "Gateways with attached clients that are down or cut off from etcd",
        ),
        (
            find_down_daemons(DaemonRole::Gateway, false),
            "Gateways without attachments that are down; start them, or run `mirrorvol gateway \
             remove NAME`",
        ),
        (
            find_down_daemons(DaemonRole::Controller, false),
            "Controllers that are down; start them, or run `mirrorvol controller remove NAME`",
        ),
        (
            find_gateways(|gateway| gateway.stalled_volume_count > 0),
            "Gateways with stalled requests",
        ),
        (
            find_gateways(|gateway| gateway.failed_requests_per_second > 0),
            "Gateways with failed requests",
        ),
        (shared_rack_volumes, "Healthy volumes with two replicas in one rack"),
        (changed_nodes.collect(), "Nodes whose disk has changed; check that data_dir is mounted"),
        (
            silent_nodes.collect(),
            "Nodes that reach etcd, but do not answer at their address; check its name, the \
             firewall and the network",
        ),
        (find_nodes(NodeState::DiskFailed), "Nodes with a failed disk"),
        (find_nodes(NodeState::DiskFull), "Nodes with a full file system"),
        (nearly_full_nodes.map(|(name, _)| name).collect(), "Nodes that are nearly full"),
    ];
    let findings = findings.into_iter().filter(|(names, _)| !names.is_empty());
    let mut warnings: Vec<_> = findings
        .map(|(names, text)| {
            format!("{text}: {}.", abbreviate_names(names.iter().map(|it| it.as_str())))
        })
        .collect();
    let slow_nodes = find_slow_nodes(view);
    let listed_nodes = slow_nodes.iter().take(MAX_NAMES_PER_WARNING);
    warnings.extend(listed_nodes.map(|(node, slowness)| format!("{node} is slow: {slowness}.")));
    if slow_nodes.len() > MAX_NAMES_PER_WARNING {
        warnings.push(format!("{} nodes are slow; see `mirrorvol node list`.", slow_nodes.len()));
    }
    warnings.splice(..0, view.outdated_reason.clone());
    if view.gateways.is_empty() && !view.volumes.is_empty() {
        warnings.push("No gateway is running, so no client can reach a volume.".into());
    }
    let rack_count = racks.iter().filter(|rack| rack.up_node_count > 0).count();
    if rack_count < REPLICA_COUNT {
        warnings.push(format!(
            "{rack_count} racks have a live node; creating a volume, or keeping one at full \
             redundancy, needs {REPLICA_COUNT}."
        ));
    }
    warnings
}

fn get_progress(record: &VolumeRecord, node: &Name) -> record::ResyncProgress {
    find_report(record, node).and_then(|report| report.progress).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::Fleet;

    fn summarize_fleet(fleet: &Fleet) -> (VolumeCounts, String) {
        let status = summarize_cluster(&fleet.view, ResyncRates::default());
        (status.volumes, status.warnings.join("\n"))
    }

    #[test]
    fn unfinished_import_is_counted_as_unavailable() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.edit_record().specification.is_importing = true;
        let (counts, warnings) = summarize_fleet(&fleet);
        assert_eq!((counts.healthy, counts.unavailable, counts.importing), (0, 1, 1));
        assert!(warnings.contains("import has not finished: volume-0"), "{warnings}");
    }

    #[test]
    fn volume_with_lost_blocks_is_counted_as_needing_attention() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        assert_eq!(summarize_fleet(&fleet).0.needing_attention, 0);
        fleet.edit_record().status.lost_blocks.block_count = 1;
        assert_eq!(summarize_fleet(&fleet).0.needing_attention, 1);
    }

    #[test]
    fn stopped_rack_is_not_said_to_stop_volumes() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.stop_node("node-0-0");
        let (counts, warnings) = summarize_fleet(&fleet);
        assert_eq!(counts.degraded, 1);
        assert!(warnings.contains("2 racks have a live node; creating a volume"), "{warnings}");
    }
}
