//! The part of a volume's record that holds its owners' observations.

use crate::{
    continuity::Term,
    counter::{Epoch, Sequence},
    discarded_writes::SavedFiles,
    id::{Incarnation, Name},
    lineage::Member,
    lost_blocks::LostBlocks,
    proof::ReportedEvidence,
};

/// The `ReplicaReport::reason` of a node that `VolumeRecord::has_absent_quarantine`.
pub const ABSENT_QUARANTINE_REASON: &str = "its node's present disk lacks the quarantined replica";

/// The state of the replicas, and the data that they have lost. The owner writes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Status {
    pub report: OwnerReport,
    pub last_scrub: ScrubResult,
    pub scrub_progress: Option<ScrubProgress>,
    pub lost_blocks: LostBlocks,
    /// The guest may have lost these writes. The controller adds and removes files too.
    pub discarded_writes: SavedFiles,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReplicaState {
    InSync,
    Behind,
    Resyncing,
    Unproven,
    Offline,
    Quarantined,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ResyncProgress {
    /// The size of the blocks that differ. It is an estimate until the comparison has ended.
    pub total_bytes: u64,
    /// The part of `total_bytes` that no longer differs.
    pub finished_bytes: u64,
    /// The data received from sources. Zero blocks have none.
    pub copied_bytes: u64,
}

impl ResyncProgress {
    pub fn get_remaining_bytes(&self) -> u64 {
        self.total_bytes.saturating_sub(self.finished_bytes)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReplicaReport {
    pub node: Name,
    pub state: ReplicaState,
    /// The node process that the state describes, if one answered.
    pub incarnation: Option<Incarnation>,
    /// Why the replica is not in sync.
    pub reason: Option<String>,
    pub progress: Option<ResyncProgress>,
    /// The replica's last generation, if it has one and neither follows the owner nor is resynced.
    pub last_generation_number: Option<u64>,
    /// The replica's last write, if it neither follows the owner nor is resynced.
    pub last_sequence: Option<Sequence>,
    /// Set while the owner finds the node slow.
    pub slowness: Option<Slowness>,
    /// The replica is not classified yet, or has diverged. `quarantined` may not have it yet.
    pub may_have_diverged: bool,
    /// The replica is idle, and partly resynced or damaged, so its position does not give its content.
    pub is_mixed: bool,
}

/// The latency of one recent request on a slow node, and on the fastest other replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Slowness {
    pub latency_micros: u64,
    pub peer_latency_micros: u64,
}

impl std::fmt::Display for Slowness {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let [own_millis, peer_millis] =
            [self.latency_micros, self.peer_latency_micros].map(|micros| micros as f64 / 1000.0);
        write!(formatter, "{own_millis:.1} ms where its peers take {peer_millis:.1} ms")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub enum Availability {
    /// The takeover is in progress.
    #[default]
    Starting,
    Writable,
    /// A replica is proven current, but fewer than `min_write_replicas` can take writes.
    ReadOnly,
    /// No reachable replica is proven current. `waiting_for` are the absent nodes that a proof needs.
    Unavailable {
        waiting_for: Vec<Name>,
    },
    /// A replica has seen a later epoch or generation than the record: the metadata is outdated.
    MetadataOutdated {
        node: Name,
    },
}

/// The view of the present owner or, if there is none, the final view of the last one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct OwnerReport {
    pub availability: Availability,
    pub replicas: Vec<ReplicaReport>,
    /// Set while the volume is unavailable. It stays until the next owner has decided, so that status
    /// predicts no service during each repeated takeover.
    pub evidence: Option<ReportedEvidence>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ScrubResult {
    /// The value of `scrub_request` at the start of the scrub.
    pub request: u64,
    /// The epoch of the owner that started it. Earlier formats have 0.
    pub epoch: Epoch,
    /// The fewest replicas on which any block was read.
    pub replica_count: u64,
    /// The assigned replicas on which some block was not read. A retiring one counts only if fewer
    /// than `REPLICA_COUNT` others were read whole.
    pub unread_nodes: Vec<Name>,
    pub repaired_block_count: u64,
    /// Blocks without a valid copy, or whose valid copies disagree.
    pub lost_block_count: u64,
}

/// An unfinished scrub, at a point where every block before `next_block` was verified and repaired.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ScrubProgress {
    pub result: ScrubResult,
    pub next_block: u64,
    /// The replicas that were assigned at the start, and have answered every inspection since.
    pub read_nodes: Vec<Name>,
    /// The head's members and the record's `confirmed_term` at that point. Another owner resumes
    /// the scrub only if both are unchanged.
    pub members: Vec<Member>,
    pub confirmed_term: Term,
}
