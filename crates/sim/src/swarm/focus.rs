//! The profiles of `sim run --profile`. Each one raises the rate of a few related faults.
//!
//! To add a profile, add a variant and its arms here. The command line, the test suite and
//! `planted-bugs/run` enumerate the variants.

use std::fmt;

use clap::ValueEnum;
use fastrand::Rng;
use mirrorvol_core::lineage::WriteQuorum;

use super::{disruptions::Disruption, power_cut::LOSSLESS_DISRUPTIONS, profile::Profile};
use crate::cluster::ClusterConfig;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Focus {
    /// A few kinds of disruption for each seed, out of all kinds.
    #[default]
    General,
    /// Restores of etcd, forced promotions and split owners.
    Restores,
    /// Acknowledgement on a majority, with crashes, lagging members and old disks.
    Majority,
    /// Full disks, during resyncs and resizes.
    Space,
    /// Corrupt, lost and reverted writes, and damaged files.
    DiskFaults,
    /// Stale reads and lost watch events of etcd, during takeovers and changes of the record.
    StaleMetadata,
    /// Seven to nine nodes, with replacements, restores of etcd and old disks.
    Witnesses,
    /// Faults that destroy no data, and then a power cut after which one node stays down.
    PowerCut,
    /// Resyncs whose targets fall behind their streams, with takeovers and old disks.
    SlowTargets,
    /// Reverts and imports, with crashes, full disks, corruption, promotions and restores of etcd.
    Reverts,
    /// Requests that wait in the nodes' queues, during takeovers, crashes and reconnections.
    Queues,
}

impl Focus {
    /// Returns the disruptions that every seed enables, and those that it enables at random.
    fn list_disruptions(self) -> (&'static [Disruption], &'static [Disruption]) {
        use Disruption::*;
        match self {
            Self::General | Self::PowerCut => (&[], &[]),
            Self::Restores => (
                &[RestoreMetadata, ForcePromote, SplitOwners],
                &[CutOffMetadata, RestartMetadata, LoseMetadata, DrainNode, WipeDisk, Resolve],
            ),
            Self::Majority => (
                &[StallLink, CrashOwner],
                &[SlowNode, CutPowerEverywhere, RollBackMembers, RestoreDisk, WipeDisk, Handover],
            ),
            Self::Space => (&[FillDisk, FillDisk], &[KillNode, CutPower, WipeDisk, Resize]),
            Self::DiskFaults => (
                &[CorruptBlock, LoseWrites],
                &[IsolateLastCopy, RevertBlocks, DamageFile, RestoreFiles, DrainNode, Scrub],
            ),
            Self::StaleMetadata => (
                &[DeposeMetadataLeader, DropWatchEvents],
                &[KillNode, Takeover, DrainNode, Resize, Scrub, DeleteVolume],
            ),
            Self::SlowTargets => (
                &[SlowNode, KillNode],
                &[StallLink, WipeDisk, DrainNode, CrashOwner, RollBackMembers, CutPowerEverywhere],
            ),
            Self::Reverts => (
                &[CrashOwner],
                &[
                    CutPowerEverywhere,
                    FillDisk,
                    IsolateLastCopy,
                    ForcePromote,
                    RestoreMetadata,
                    LoseMetadata,
                    Resize,
                ],
            ),
            Self::Queues => {
                (&[SlowNode, Takeover], &[CrashOwner, KillNode, Reconnect, StallLink, SplitOwners])
            }
            Self::Witnesses => (
                &[RestoreMetadata, DrainNode, RestoreDisk],
                &[ForcePromote, RestartMetadata, CutPowerEverywhere, KillNode, WipeDisk],
            ),
        }
    }

    /// Changes the generated parameters of a seed. Its own disruptions stay, as a minority.
    pub(super) fn adjust_parameters(
        self,
        rng: &mut Rng,
        config: &mut ClusterConfig,
        profile: &mut Profile,
    ) {
        if self == Self::PowerCut {
            profile.disruptions = rng.choose_multiple(LOSSLESS_DISRUPTIONS.iter().copied(), 4);
            profile.ends_with_power_cut = true;
        }
        let (required, optional) = self.list_disruptions();
        if required.is_empty() {
            return;
        }
        let mut focused = required.to_vec();
        focused.extend(optional.iter().filter(|_| rng.bool()));
        let weight = (2 * profile.disruptions.len()).div_ceil(focused.len());
        profile.disruptions.extend(focused.repeat(weight));
        if self == Self::Witnesses {
            config.node_count = rng.usize(7..=9);
        }
        if self == Self::SlowTargets {
            config.coordinator.max_target_lag_count = rng.u64(1..=8);
        }
        if self == Self::Queues {
            config.node.max_queued_bytes = 16 << rng.u32(10..=20);
            profile.queue_depth = profile.queue_depth.max(6);
        }
        if self == Self::Majority {
            for (record, _) in &mut config.volumes {
                record.specification.write_quorum = WriteQuorum::Majority;
            }
        }
    }
}

impl fmt::Display for Focus {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no variant is skipped").get_name())
    }
}
