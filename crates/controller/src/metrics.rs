//! The controller's gauges, which are computed from the view at each scrape.

use std::{fmt, sync::Arc};

use mirrorvol_api::{DaemonRole, NodeState, ReplicaState};
use mirrorvol_policy::{
    assessment::{Assessment, is_marked_outdated},
    resync_meter::ResyncRates,
    slowness::find_slow_nodes,
    summary::{get_node_state, summarize_cluster},
};
use prometheus_client::{
    collector::Collector, encoding::DescriptorEncoder, metrics::MetricType, registry::Registry,
};

use crate::context::Context;

pub fn register_gauges(registry: &mut Registry, context: Arc<Context>) {
    registry.register_collector(Box::new(FleetGauges(context)));
}

struct FleetGauges(Arc<Context>);

impl fmt::Debug for FleetGauges {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("FleetGauges")
    }
}

impl Collector for FleetGauges {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let is_elected = self.0.leadership.is_leader();
        let state = self.0.watcher.read_state();
        let help = "1 while the controller's last request to etcd succeeded";
        let mut gauge =
            encoder.encode_descriptor("metadata_available", help, None, MetricType::Gauge)?;
        gauge.encode_gauge(&u64::from(state.is_etcd_available))?;
        for (name, help, value) in [
            (
                "etcd_alarms",
                "Kinds of alarm that etcd has raised",
                state.etcd_health.alarms.len() as u64,
            ),
            (
                "controller_elected",
                "1 on the elected controller",
                (is_elected && state.is_etcd_available).into(),
            ),
        ] {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        // Alerts take the maximum over the controllers, so one stale view would keep them firing.
        if !state.is_loaded() || !state.is_etcd_available {
            return Ok(());
        }
        let view = &state.build_status_view();
        let cluster = summarize_cluster(view, ResyncRates::default());
        let records = view.volumes.values().map(|stored| &stored.record);

        let volumes = cluster.volumes;
        let volume_counts = [
            ("healthy", volumes.healthy),
            ("degraded", volumes.degraded),
            ("read_only", volumes.read_only),
            ("unavailable", volumes.unavailable - volumes.importing),
            ("importing", volumes.importing),
        ];
        encode_states(&mut encoder, "volumes", "Volumes by state", &volume_counts)?;

        let assessments: Vec<_> =
            records.clone().map(|record| Assessment::new(view, record)).collect();
        let replica_counts = [
            ("in_sync", ReplicaState::InSync),
            ("behind", ReplicaState::Behind),
            ("resyncing", ReplicaState::Resyncing),
            ("unproven", ReplicaState::Unproven),
            ("offline", ReplicaState::Offline),
            ("quarantined", ReplicaState::Quarantined),
        ]
        .map(|(label, state)| (label, assessments.iter().map(|it| it.count_replicas(state)).sum()));
        encode_states(&mut encoder, "replicas", "Replicas by state", &replica_counts)?;

        let slow_nodes = find_slow_nodes(view);
        let node_states = view
            .nodes
            .iter()
            .map(|(name, node)| get_node_state(node, slow_nodes.contains_key(name)));
        let node_counts = [
            ("up", NodeState::Up),
            ("slow", NodeState::Slow),
            ("disk_full", NodeState::DiskFull),
            ("disk_failed", NodeState::DiskFailed),
            ("down", NodeState::Down),
            ("removed", NodeState::Removed),
        ]
        .map(|(label, state)| {
            (label, node_states.clone().filter(|&actual| actual == state).count())
        });
        encode_states(&mut encoder, "nodes", "Nodes by state", &node_counts)?;

        for (role, name, help) in [
            (DaemonRole::Gateway, "gateways", "Gateways by state"),
            (DaemonRole::Controller, "controllers", "Controllers by state"),
        ] {
            let counts = [("up", true), ("down", false)].map(|(label, is_up)| {
                let daemons = cluster.daemons.iter();
                (label, daemons.filter(|it| it.role == role && it.is_up == is_up).count())
            });
            encode_states(&mut encoder, name, help, &counts)?;
        }

        let is_outdated = view.outdated_reason.is_some() || records.clone().any(is_marked_outdated);
        let lost_counts = records.map(|record| record.status.lost_blocks.block_count);
        let corrupt_count = lost_counts.clone().filter(|&count| count > 0).count();
        let orphans: std::collections::HashSet<_> = view.orphans.values().flatten().collect();
        let down_gateways = cluster.daemons.iter().filter(|it| !it.is_up && it.has_attachments());
        for (name, help, value) in [
            (
                "down_gateways_with_attachments",
                "Gateways with attached clients that are down or cut off from etcd",
                down_gateways.count() as u64,
            ),
            (
                "stalled_volumes",
                "Volumes with a request that is unanswered after 1 s",
                cluster.gateways.iter().map(|it| it.stalled_volume_count).sum(),
            ),
            (
                "quarantined_volumes",
                "Volumes with a quarantined replica",
                volumes.quarantined as u64,
            ),
            (
                "volumes_with_lost_blocks",
                "Volumes with a block that has no valid copy",
                corrupt_count as u64,
            ),
            (
                "volumes_with_discarded_writes",
                "Volumes with discarded writes that no operator has acknowledged",
                volumes.with_discarded_writes as u64,
            ),
            ("lost_blocks", "Blocks without a valid copy on a replica in sync", lost_counts.sum()),
            (
                "volumes_in_shared_racks",
                "Healthy volumes with two replicas in one rack",
                assessments.iter().filter(|it| it.lacks_rack_diversity(view)).count() as u64,
            ),
            ("moving_volumes", "Volumes with a replica that is being moved", volumes.moving as u64),
            ("orphan_volumes", "Volumes with a replica but no record", orphans.len() as u64),
            ("metadata_outdated", "1 if etcd is older than the replicas", is_outdated.into()),
            ("capacity_bytes", "The sum of the nodes' capacities", cluster.capacity_bytes),
            ("used_bytes", "The used space of the nodes' file systems", cluster.used_bytes),
            ("free_bytes", "Their free space", cluster.free_bytes),
            ("allocated_bytes", "The sum of the replicas' sizes", cluster.allocated_bytes),
        ] {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        Ok(())
    }
}

fn encode_states(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    counts: &[(&str, usize)],
) -> fmt::Result {
    let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
    counts.iter().try_for_each(|&(state, count)| {
        family.encode_family(&[("state", state)])?.encode_gauge(&(count as u64))
    })
}
