//! The parameters of one seed. Each seed enables only a few kinds of fault, so that one kind does
//! not keep another from reaching its rare states.

use std::time::Duration;

use fastrand::Rng;
use mirrorvol_core::{
    bitmap::REGION_BLOCKS,
    block::{BLOCK_BYTES, MAX_MESSAGE_BLOCKS},
    coordinator::CoordinatorConfig,
    format::{ActiveFormat, Format},
    lineage::WriteQuorum,
    node::{NodeConfig, Pacing},
    record::{OwnerKind, VolumeRecord},
    replica::MAX_WINDOW_WRITES,
};
use mirrorvol_policy::settings::Policy;
use mirrorvol_storage::StorageConfig;

use super::disruptions::Disruption;
use crate::{
    cluster::{ClusterConfig, create_record},
    content::{Layout, SECTOR_BYTES},
    simulation::{Latency, Timing},
};

/// Volumes grow up to this many regions.
pub const MAX_REGION_COUNT: u64 = 4;
/// Clients stop writing this block early, so that no write hides the loss of its copies.
pub const COLD_BLOCK: u64 = REGION_BLOCKS - 3;

#[derive(Clone, Debug)]
pub struct Profile {
    /// With repetitions, as weights.
    pub disruptions: Vec<Disruption>,
    pub disruption_count: u32,
    pub max_disruption_gap: Duration,
    pub max_fault_duration: Duration,
    /// The share of disruptions that strike in the middle of a takeover, change or resync.
    pub targeted_percent: u8,
    /// Whether a fault may destroy data while the head lacks an intact spare member.
    pub allows_total_loss: bool,
    pub clients_per_volume: usize,
    pub queue_depth: usize,
    pub max_request_gap: Duration,
    pub read_percent: u8,
    pub misaligned_percent: u8,
    /// One node stays faulty for a while after the other faults have ended.
    pub keeps_one_fault: bool,
    /// The disruptions end with `recover_from_power_cut`.
    pub ends_with_power_cut: bool,
    /// The controller, not a gateway, owns the volumes while they converge.
    pub converges_detached: bool,
    pub policy: Policy,
    /// The controller's delays are seconds to hours, so its clock runs this many times as fast.
    pub controller_clock_rate: u32,
    pub lease_duration: Duration,
}

fn choose_millis(rng: &mut Rng, choices: &[u64]) -> Duration {
    Duration::from_millis(choices[rng.usize(..choices.len())])
}

impl Profile {
    pub fn generate(rng: &mut Rng) -> Self {
        let mut disruptions = Vec::new();
        for _ in 0..rng.usize(2..=8) {
            let disruption = Disruption::ALL[rng.usize(..Disruption::ALL.len())];
            for companion in disruption.list_companions().iter().chain([&disruption]) {
                disruptions.extend(std::iter::repeat_n(*companion, rng.usize(1..=3)));
            }
        }
        let max_disruption_gap = choose_millis(rng, &[10, 50, 200, 200, 800, 2500]);
        Self {
            disruptions,
            disruption_count: rng.u32(4..=24),
            max_disruption_gap,
            max_fault_duration: max_disruption_gap * rng.u32(1..=8),
            targeted_percent: [0, 30, 70][rng.usize(..3)],
            allows_total_loss: rng.u8(..8) == 0,
            clients_per_volume: rng.usize(1..=2),
            queue_depth: if rng.u32(..2000) == 0 {
                MAX_WINDOW_WRITES * 2
            } else {
                rng.usize(1..=6)
            },
            max_request_gap: max_disruption_gap / rng.u32(1..=3),
            read_percent: rng.u8(15..60),
            misaligned_percent: [0, 20, 80][rng.usize(..3)],
            keeps_one_fault: rng.bool(),
            ends_with_power_cut: false,
            converges_detached: rng.u8(..3) == 0,
            policy: Policy {
                node_replacement_delay: choose_millis(rng, &[4000, 15_000, 1_800_000]),
                rack_replacement_delay: choose_millis(rng, &[4000, 15_000, 1_800_000]),
                rebalance_delay: choose_millis(rng, &[1000, 60_000]),
                ..Policy::default()
            },
            controller_clock_rate: (3000 << rng.u32(..4)) / max_disruption_gap.as_millis() as u32,
            lease_duration: max_disruption_gap * rng.u32(..3) / 2,
        }
    }
}

pub fn generate_timing(rng: &mut Rng) -> Timing {
    let mut generate_latency = |min_micros: u64, spike_intervals: [u32; 4]| Latency {
        usual_micros: min_micros..min_micros << rng.u32(1..=6),
        spike_interval: spike_intervals[rng.usize(..4)],
    };
    Timing {
        network: generate_latency(50, [0, 0, 500, 60]),
        disk: generate_latency(50, [0, 0, 500, 60]),
        metadata: generate_latency(300, [0, 0, 20, 4]),
        batching_percent: [0, 20, 70][rng.usize(..3)],
    }
}

/// A slow checkpoint spans many faults, and a large overlay lets the log fill first.
pub fn generate_storage_config(rng: &mut Rng) -> StorageConfig {
    let config = StorageConfig::for_simulation();
    StorageConfig {
        overlay_bytes: config.overlay_bytes << [0, 0, 4][rng.usize(..3)],
        commit_depth: rng.usize(1..=3),
        active_format: ActiveFormat::new(
            [Format::OLDEST, Format::NEWEST][usize::from(!rng.get_seed().is_multiple_of(5))],
        ),
        min_apply_bytes_per_second: config.min_apply_bytes_per_second >> [0, 5][rng.usize(..2)],
        ..config
    }
}

fn generate_volume(rng: &mut Rng, volume: usize, node_count: usize) -> (VolumeRecord, Layout) {
    let region_count = rng.u64(2..=MAX_REGION_COUNT);
    let block_count = region_count * REGION_BLOCKS - rng.u64(..2) * rng.u64(..REGION_BLOCKS);
    let size_bytes = block_count * BLOCK_BYTES as u64 - rng.u64(..2) * rng.u64(..8) * SECTOR_BYTES;
    // The last block, a pair across a region boundary, and short runs in random regions.
    let mut blocks = vec![block_count - 1, REGION_BLOCKS - 1, REGION_BLOCKS, COLD_BLOCK];
    for _ in 0..rng.usize(1..=4) {
        let first_block = rng.u64(..MAX_REGION_COUNT * REGION_BLOCKS - 2);
        blocks.extend(first_block..first_block + rng.u64(1..=2));
    }
    if rng.u8(..100) == 0 {
        blocks.extend(0..MAX_MESSAGE_BLOCKS + 2);
    }
    let min_write_replicas = [1, 2, 2, 2, 2, 3][rng.usize(..6)];
    let mut nodes: Vec<_> = (0..node_count).collect();
    rng.shuffle(&mut nodes);
    let mut record = create_record(volume, size_bytes, min_write_replicas, &nodes[..3]);
    if rng.u8(..3) == 0 {
        record.specification.write_quorum = WriteQuorum::Majority;
    }
    (record, Layout::new(blocks))
}

pub fn generate_cluster(rng: &mut Rng) -> ClusterConfig {
    let node_count = rng.usize(3..=5);
    let volume_count = if rng.u8(..5) == 0 { 2 } else { 1 };
    let kinds = [OwnerKind::Controller, OwnerKind::Gateway, OwnerKind::Gateway, OwnerKind::Gateway];
    ClusterConfig {
        node_count,
        volumes: (0..volume_count).map(|volume| generate_volume(rng, volume, node_count)).collect(),
        hosts: (0..volume_count).flat_map(|volume| kinds.map(|kind| (kind, volume))).collect(),
        coordinator: CoordinatorConfig {
            io_timeout: choose_millis(rng, &[500, 3000, 30_000]),
            eject_timeout: choose_millis(rng, &[3, 20, 150]),
            takeover_timeout: choose_millis(rng, &[20, 100, 500]),
            acked_position_interval: choose_millis(rng, &[100, 10_000]),
            ..CoordinatorConfig::default()
        },
        node: NodeConfig {
            // A low rate stretches a resync over many writes and faults.
            pacing: if rng.u8(..3) == 0 {
                Pacing::FixedRate { bytes_per_second: 2 << 20 }
            } else {
                NodeConfig::default().pacing
            },
            resync_slot_count: rng.usize(1..=2),
            // Requests then wait in their links, except in `Focus::Queues` and from `FIRST_QUEUE_SEED` on.
            max_queued_bytes: 0,
            ..NodeConfig::default()
        },
    }
}
