//! A node's free space, and the thresholds that nodes and the controller apply to it.
//!
//! Every threshold is a multiple of the node's margin, which is 5% of its file system by default.

use crate::id::VolumeId;

/// A node with less than this above its margin refuses some writes of the largest size.
const FULL_TOLERANCE_BYTES: u64 = 1 << 20;

/// Returns whether a node with `free_bytes` refuses writes that allocate blocks.
pub fn is_margin_reached(free_bytes: u64, margin_bytes: u64) -> bool {
    free_bytes < margin_bytes.saturating_add(FULL_TOLERANCE_BYTES.min(margin_bytes / 4))
}

/// What reserved space is for. A replica has at most one reservation for each purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ReservationPurpose {
    /// Writes that the owner has not sequenced yet.
    Write,
    /// A sequenced write that the node has refused or deferred. Outside a resync it may use the
    /// margin, because the owner cannot withdraw it.
    Resend,
    /// The blocks of the next `Install` record.
    Install,
    /// Like `Install`, for a replica that has missed the writes which filled the other members'
    /// nodes. It may use half of the margin, since those nodes granted their last blocks to them.
    /// A volume that can still grow gets no margin: its next write would eject the replica again.
    CatchUp,
}

impl ReservationPurpose {
    pub const INSTALLS: [Self; 2] = [Self::Install, Self::CatchUp];
}

/// An amount of free space. The discriminant is the number of margins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SpaceThreshold {
    /// Below it the node allocates no blocks.
    Allocation = 1,
    /// Below it the node accepts no new replica, and stops copying one.
    NewReplica = 2,
    /// Below it the controller warns, and moves replicas away.
    Warning = 3,
    /// Below it the node is no target of rebalancing, and placement prefers other nodes.
    Preferred = 4,
}

impl SpaceThreshold {
    pub fn to_bytes(self, margin_bytes: u64) -> u64 {
        margin_bytes.saturating_mul(self as u64)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ReplicaUsage {
    pub volume: VolumeId,
    /// The space that the replica's files occupy.
    pub used_bytes: u64,
    /// The replica has no lineage, so its files are at most a partial copy.
    pub is_blank: bool,
}

/// A node's newest measurement. It does not include writes that are only in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SpaceReport {
    /// Equal for the nodes of one machine that share a file system.
    pub file_system_id: u64,
    pub size_bytes: u64,
    pub free_bytes: u64,
    pub margin_bytes: u64,
    /// Sorted by volume.
    pub replicas: Vec<ReplicaUsage>,
}

impl SpaceReport {
    pub fn has_same_replicas(&self, other: &Self) -> bool {
        let get_identity = |usage: &ReplicaUsage| (usage.volume, usage.is_blank);
        self.replicas.iter().map(get_identity).eq(other.replicas.iter().map(get_identity))
    }

    pub fn has_same_level(&self, other: &Self) -> bool {
        let get_level = |report: &Self| {
            let thresholds = [SpaceThreshold::NewReplica, SpaceThreshold::Warning];
            (report.is_full(), thresholds.map(|threshold| report.is_below(threshold)))
        };
        get_level(self) == get_level(other)
    }

    pub fn differs_only_in_usage(&self, other: &Self) -> bool {
        self.has_same_replicas(other) && self.has_same_level(other)
    }

    /// Includes the log, and the files of other programs on the same file system.
    pub fn get_used_bytes(&self) -> u64 {
        self.size_bytes.saturating_sub(self.free_bytes)
    }

    pub fn get_bytes_above(&self, threshold: SpaceThreshold) -> u64 {
        self.free_bytes.saturating_sub(threshold.to_bytes(self.margin_bytes))
    }

    pub fn is_below(&self, threshold: SpaceThreshold) -> bool {
        self.free_bytes < threshold.to_bytes(self.margin_bytes)
    }

    /// Returns whether writes that allocate blocks are being refused.
    pub fn is_full(&self) -> bool {
        is_margin_reached(self.free_bytes, self.margin_bytes)
    }

    pub fn find_replica(&self, volume: VolumeId) -> Option<&ReplicaUsage> {
        let index = self.replicas.binary_search_by_key(&volume, |usage| usage.volume).ok()?;
        Some(&self.replicas[index])
    }
}
