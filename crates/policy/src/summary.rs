//! The status of nodes, racks and the whole cluster.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    time::Duration,
};

use mirrorvol_api::{
    ClusterStatus, GatewayStatus, NodeSlowness, NodeState, NodeStatus, RackStatus, ReplicaState,
    ResyncSummary, VolumeCounts, VolumeState,
};
use mirrorvol_core::{
    id::{Name, join_names},
    record::{self, REPLICA_COUNT, Slowness, VolumeRecord},
    store::space::SpaceThreshold,
};

use super::{
    assessment::{Assessment, find_report, has_changed_disk, is_marked_outdated},
    placement::Placer,
    repair::find_drain_blocker,
    slowness::find_slow_nodes,
    space::sum_space,
};
use crate::view::{DiskState, NodeView, View};

const MAX_NAMES_PER_WARNING: usize = 5;

/// Returns the status of each node, sorted by name.
pub fn list_nodes(view: &View, overcommit_ratio: f64, now: Duration) -> Vec<NodeStatus> {
    let slow_nodes = find_slow_nodes(view);
    let mut nodes: HashMap<_, _> = view
        .nodes
        .iter()
        .map(|(name, node)| (name, describe_node(name, node, slow_nodes.get(name), now)))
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
            }
        }
    }
    let mut nodes: Vec<_> = nodes.into_values().collect();
    nodes.sort_by(|first, second| first.name.cmp(&second.name));
    nodes
}

fn describe_node(
    name: &Name,
    node: &NodeView,
    slowness: Option<&Slowness>,
    now: Duration,
) -> NodeStatus {
    NodeStatus {
        name: name.clone(),
        rack: node.rack.clone(),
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

/// The caller fills in `elected_controller`.
pub fn summarize_cluster(view: &View, rates: ResyncRates) -> ClusterStatus {
    let mut racks = summarize_racks(view);
    let (mut volumes, mut resync) = (VolumeCounts::default(), ResyncSummary::default());
    let mut attached_counts: HashMap<&Name, usize> = HashMap::new();
    let mut shared_rack_volumes = BTreeSet::new();
    // The running resyncs' unfinished fractions.
    let mut running_work = 0.0;
    for stored in view.volumes.values() {
        let assessment = Assessment::new(view, &stored.record);
        count_volume(&mut volumes, &assessment);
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
                resync.region_count += progress.region_count;
                resync.finished_region_count += progress.finished_region_count;
                resync.copied_bytes += progress.copied_bytes;
                running_work += 1.0 - get_finished_fraction(progress);
            }
        }
    }
    let remaining_work = running_work + resync.waiting_count as f64;
    resync.bytes_per_second = rates.bytes_per_second as u64;
    resync.remaining_seconds = (remaining_work > 0.0 && rates.replicas_per_second > 0.0)
        .then(|| (remaining_work / rates.replicas_per_second).ceil() as u64);

    let gateways: BTreeMap<_, _> = view.gateways.iter().collect();
    let gateways = gateways.into_iter().map(|(name, gateway)| GatewayStatus {
        name: name.clone(),
        volume_count: attached_counts.get(name).copied().unwrap_or(0),
        writes_per_second: gateway.writes_per_second,
        write_p99_micros: gateway.write_p99_micros,
    });
    let racks: Vec<_> = racks.into_values().collect();
    let (used_bytes, free_bytes) = sum_space(view);
    ClusterStatus {
        volumes,
        resync,
        gateways: gateways.collect(),
        controllers: view
            .controllers
            .keys()
            .cloned()
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect(),
        elected_controller: None,
        capacity_bytes: racks.iter().fold(0, |sum, rack| sum.saturating_add(rack.capacity_bytes)),
        used_bytes,
        free_bytes,
        allocated_bytes: racks.iter().map(|rack| rack.allocated_bytes).sum(),
        write_p99_micros: view.gateways.values().filter_map(|entry| entry.write_p99_micros).max(),
        warnings: list_warnings(view, &racks, shared_rack_volumes),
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
    *match assessment.state {
        VolumeState::Healthy => &mut counts.healthy,
        VolumeState::Degraded => &mut counts.degraded,
        VolumeState::ReadOnly => &mut counts.read_only,
        VolumeState::Unavailable => &mut counts.unavailable,
    } += 1;
    counts.quarantined += usize::from(assessment.has_quarantined_replica());
    counts.attached += usize::from(assessment.get_attached_gateway().is_some());
    counts.moving += usize::from(assessment.is_moving());
}

fn list_warnings<'a>(
    view: &'a View,
    racks: &[RackStatus],
    shared_rack_volumes: BTreeSet<&'a Name>,
) -> Vec<String> {
    let find_nodes = |state| {
        let nodes = view.nodes.iter().filter(|(_, node)| get_node_state(node, false) == state);
        nodes.map(|(name, _)| name).collect()
    };
    let records = view.volumes.values().map(|stored| &stored.record);
    let changed_nodes = records.clone().flat_map(|record| {
        let nodes = record.assignments.iter().map(|assignment| &assignment.node);
        nodes.filter(|node| has_changed_disk(view, record, node))
    });
    let outdated = records.clone().filter(|record| is_marked_outdated(record));
    let corrupt = records.filter(|record| record.lost_blocks.block_count > 0);
    let nearly_full_nodes = view.nodes.iter().filter(|(_, node)| {
        node.is_writable() && !node.space.is_full() && node.space.is_below(SpaceThreshold::Warning)
    });
    let findings: [(BTreeSet<&Name>, _); _] = [
        (
            outdated.map(|record| &record.name).chain(view.orphans.values().flatten()).collect(),
            "Volumes whose record in etcd is missing or older than their replicas; run `mirrorvol \
             cluster rebuild`",
        ),
        (corrupt.map(|record| &record.name).collect(), "Volumes with lost blocks"),
        (shared_rack_volumes, "Healthy volumes with two replicas in one rack"),
        (changed_nodes.collect(), "Nodes whose disk has changed; check that data_dir is mounted"),
        (find_nodes(NodeState::DiskFailed), "Nodes with a failed disk"),
        (find_nodes(NodeState::DiskFull), "Nodes with a full file system"),
        (nearly_full_nodes.map(|(name, _)| name).collect(), "Nodes that are nearly full"),
    ];
    let findings = findings.into_iter().filter(|(names, _)| !names.is_empty());
    let mut warnings: Vec<_> = findings
        .map(|(names, text)| {
            let listed = join_names(names.iter().copied().take(MAX_NAMES_PER_WARNING));
            match names.len().saturating_sub(MAX_NAMES_PER_WARNING) {
                0 => format!("{text}: {listed}."),
                omitted_count => format!("{text}: {listed} and {omitted_count} more."),
            }
        })
        .collect();
    let slow_nodes = find_slow_nodes(view);
    let listed_nodes = slow_nodes.iter().take(MAX_NAMES_PER_WARNING);
    warnings.extend(listed_nodes.map(|(node, slowness)| format!("{node} is slow: {slowness}.")));
    if slow_nodes.len() > MAX_NAMES_PER_WARNING {
        warnings.push(format!("{} nodes are slow; see `mirrorvol node list`.", slow_nodes.len()));
    }
    warnings.splice(..0, view.outdated_reason.clone());
    let rack_count = racks.iter().filter(|rack| rack.up_node_count > 0).count();
    if rack_count < REPLICA_COUNT {
        warnings
            .push(format!("{rack_count} racks have a live node; a volume needs {REPLICA_COUNT}."));
    }
    warnings
}

fn get_progress(record: &VolumeRecord, node: &Name) -> record::ResyncProgress {
    find_report(record, node).and_then(|report| report.progress).unwrap_or_default()
}

fn get_finished_fraction(progress: record::ResyncProgress) -> f64 {
    (progress.finished_region_count as f64 / progress.region_count.max(1) as f64).min(1.0)
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ResyncRates {
    pub bytes_per_second: f64,
    pub replicas_per_second: f64,
}

/// Derives the resync rates from the successive reports in the volume records.
#[derive(Debug, Default)]
pub struct ResyncMeter {
    /// Per second with progress: that second, the bytes, and the replicas' finished fractions.
    samples: VecDeque<(u64, u64, f64)>,
}

impl ResyncMeter {
    const WINDOW_SECONDS: u64 = 10;

    pub fn record_change(&mut self, old: &VolumeRecord, new: &VolumeRecord, now: Duration) {
        use record::ReplicaState::{Behind, InSync, Resyncing};
        for report in &new.report.replicas {
            let Some(previous) = find_report(old, &report.node) else { continue };
            let before = previous.progress.unwrap_or_default();
            let after = report.progress.unwrap_or_default();
            let fraction = match (previous.state, report.state) {
                (Behind | Resyncing, InSync) => 1.0,
                (_, Resyncing) => get_finished_fraction(after),
                _ => continue,
            };
            if self.samples.back().is_none_or(|sample| sample.0 != now.as_secs()) {
                self.samples.retain(|sample| sample.0 + Self::WINDOW_SECONDS > now.as_secs());
                self.samples.push_back((now.as_secs(), 0, 0.0));
            }
            let sample = self.samples.back_mut().expect("the present second has a sample");
            sample.1 += after.copied_bytes.saturating_sub(before.copied_bytes);
            sample.2 += (fraction - get_finished_fraction(before)).max(0.0);
        }
    }

    pub fn get_rates(&self, now: Duration) -> ResyncRates {
        let recent = self.samples.iter();
        let recent = recent.filter(|sample| sample.0 + Self::WINDOW_SECONDS > now.as_secs());
        let Some(first) = recent.clone().next() else { return ResyncRates::default() };
        let seconds = (now.as_secs_f64() - first.0 as f64).max(1.0);
        ResyncRates {
            bytes_per_second: recent.clone().map(|sample| sample.1 as f64).sum::<f64>() / seconds,
            replicas_per_second: recent.map(|sample| sample.2).sum::<f64>() / seconds,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::Fleet;

    #[test]
    fn remaining_time_follows_the_reported_progress() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.attach_gateway();
        let old = fleet.get_record().clone();
        let report = &mut fleet.edit_record().report.replicas[0];
        report.state = record::ReplicaState::Resyncing;
        report.progress = Some(record::ResyncProgress {
            region_count: 8,
            finished_region_count: 2,
            copied_bytes: 8000,
        });
        let mut meter = ResyncMeter::default();
        meter.record_change(&old, fleet.get_record(), Duration::from_secs(100));
        let rates = meter.get_rates(Duration::from_secs(102));
        let resync = summarize_cluster(&fleet.view, rates).resync;
        assert_eq!((resync.bytes_per_second, resync.remaining_seconds), (4000, Some(6)));
        assert_eq!(meter.get_rates(Duration::from_secs(110)), ResyncRates::default());
    }
}
