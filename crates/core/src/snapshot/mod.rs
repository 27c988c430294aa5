//! Snapshots: their layout on a replica, their list in the volume record, and their readers.
//!
//! A snapshot consists of ordinary blocks in the replica's snapshot area, which the owner writes in
//! the volume's order of writes. So every mechanism that protects blocks protects snapshots.
//!
//! Invariant, at every position: block `b` of a snapshot is given by the first entry for `b` in its
//! own map and those of the later directory entries, or by the volume's block `b` if there is none.

mod area;
mod creation;
mod directory;
mod format_2;
mod group;
mod list;
mod map;
mod map_cache;
mod map_index;
mod query;
mod read;
mod revert;
mod runner;
mod scan;
#[cfg(test)]
mod tests;

pub use self::{
    area::SnapshotArea,
    creation::{Creation, answer_area_request},
    directory::{DAMAGE_MARKER, decode_header, list_header_blocks},
    format_2::{IntactSnapshots, find_intact_epoch},
    group::{
        ConfirmationStep, GroupCreation, GroupPhase, GroupRequest, GroupStep,
        MAX_GROUP_VOLUME_COUNT,
    },
    list::{
        Snapshot, SnapshotError, SnapshotList, SnapshotName, SnapshotRequest, request_creation,
        request_deletion,
    },
    map::MAP_PAGE_ENTRIES,
    map_cache::{CacheKey, MapCache, PageAddress},
    map_index::PageIndex,
    query::{QueryError, SnapshotQuery},
    read::SnapshotRead,
    revert::{
        ImportedSnapshot, IntentState, Revert, RevertError, RevertGoal, RevertIntent,
        RevertObstacle, RevertOutcome, RevertProgress, RevertStage,
    },
    runner::{
        QueryRunner, ReadPriority, RecordRead, RunnerStep, SnapshotReadError, request_repair,
    },
    scan::SnapshotScan,
};
pub(crate) use self::{
    directory::{Directory, DirectoryEntry, encode_header},
    map::{LayerPages, MapPage, SavedBlock},
    query::{ReplicaRead, Sample},
};
