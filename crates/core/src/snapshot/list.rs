//! The snapshots in a volume's record: the controller's requests, and the owner's answers.
//!
//! The directory on the replicas is the authority. The owner changes it only for a request, never
//! because it differs from `published`, so an outdated record cannot delete a snapshot.

use std::{collections::BTreeMap, fmt, str::FromStr};

use super::{GroupRequest, Revert, SnapshotArea};
use crate::{
    block::{Extent, cover_bytes},
    counter::Epoch,
    format::Gated,
    id::{Name, NameError, SnapshotId},
    record::{Availability, VolumeRecord},
    replica::ReplicaSummary,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Snapshot {
    pub id: SnapshotId,
    pub name: Name,
    pub size_bytes: u64,
    /// The Unix time of its request.
    pub created_millis: u64,
    /// The epoch of the owner that created it.
    pub epoch: Epoch,
    /// For an imported snapshot, the id of the one that it is a copy of.
    pub origin_id: Option<Gated<SnapshotId>>,
    /// The snapshots of one group share it. It is never 0.
    pub group_id: Option<Gated<u64>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum SnapshotRequest {
    Create {
        name: Name,
        created_millis: u64,
    },
    Delete(SnapshotId),
    /// Clears `DirectoryEntry::is_unconfirmed`.
    Confirm(SnapshotId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SnapshotList {
    /// The owner removes a request in the swap that publishes its result.
    pub requests: Vec<SnapshotRequest>,
    /// The area for the first snapshot, until `answer_area_request` gives it to the volume.
    pub requested_area: Option<SnapshotArea>,
    /// The time of the latest request for each name whose `Creation` is open.
    pub open_creations: BTreeMap<Name, u64>,
    /// The oldest comes first.
    pub published: Vec<Snapshot>,
    /// Deleted snapshots may still occupy blocks.
    pub is_reclaiming: bool,
    /// While a creation waits for those blocks, it changes as long as the owner frees some.
    pub reclaim_progress: Option<u64>,
    /// Those of `published` of which nothing is readable.
    pub damaged: Vec<SnapshotId>,
    /// Ascending extents that cover the unreadable blocks of the others, and maybe intact ones.
    pub lost_ranges: BTreeMap<SnapshotId, Vec<Extent>>,
    /// Writes wait to save a block for these snapshots, because no member can read that block or its
    /// map page, and another assigned replica may.
    pub blocking_snapshots: Vec<SnapshotId>,
    /// Writes wait to save a block, because each searched block of the pool is used or unreadable.
    pub is_pool_unreadable: bool,
    /// Writes wait for a block that the snapshots need. This node's disk fails to read it, and no other
    /// member has a valid copy.
    pub read_error_node: Option<Name>,
    /// An owner has yet to update `lost_ranges`.
    pub is_loss_scan_pending: bool,
    /// No owner has read the directory since a rebuild or a promotion, so `published` and `damaged`
    /// may lack snapshots.
    pub is_unconfirmed: bool,
    /// A read-only owner has published the list, so it may include an unacknowledged creation that a
    /// later owner drops.
    pub is_provisional: bool,
    /// Format 2 kept damage only here: the snapshots of earlier epochs are damaged. The first
    /// writable owner moves that to the directory and sets this to 0. Nothing raises it. It is always
    /// stored, since format 2 requires the field.
    pub format_2_damage_epoch: Epoch,
    /// The last promotion whose `format_2_damage_epoch` a rebuild could not recover. It applies only
    /// to a directory without a copy, which no later format has written. A writable owner clears it.
    pub unknown_damage_epoch: Option<Epoch>,
    pub revert: Option<Gated<Revert>>,
    /// While it is present, `published` omits its snapshot.
    pub group: Option<Gated<GroupRequest>>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum SnapshotError {
    #[error("invalid snapshot name {0:?}: use VOLUME@SNAPSHOT")]
    MissingSeparator(String),
    #[error(transparent)]
    InvalidName(#[from] NameError),
    #[error("the volume has no snapshot {0}")]
    NotFound(Name),
    #[error("the volume already has a snapshot {0}")]
    AlreadyExists(Name),
    #[error("the volume has the maximum of {0} snapshots; delete one first")]
    TooMany(u16),
    #[error("the volume has {size_bytes} bytes, and snapshots support at most {max_bytes}")]
    VolumeTooLarge { size_bytes: u64, max_bytes: u64 },
    #[error(
        "snapshot {0} is damaged, because an incomplete replica was promoted or the snapshot \
         directory was lost; see `mirrorvol volume status` before you delete it"
    )]
    Damaged(Name),
    #[error(
        "the volume's snapshots are unknown, because its record in etcd may be outdated; start all \
         nodes, then run `mirrorvol cluster rebuild`"
    )]
    OutdatedRecord,
    #[error(
        "no owner has read the volume's snapshots since a rebuild or a promotion; make the volume \
         readable as `mirrorvol volume status` advises"
    )]
    UnconfirmedList,
    #[error(
        "a revert or a backup import of the volume has not ended, as `mirrorvol volume status` shows"
    )]
    RevertRunning,
}

/// `VOLUME@SNAPSHOT`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SnapshotName {
    pub volume: Name,
    pub snapshot: Name,
}

impl FromStr for SnapshotName {
    type Err = SnapshotError;

    fn from_str(text: &str) -> Result<Self, SnapshotError> {
        let (volume, snapshot) =
            text.split_once('@').ok_or_else(|| SnapshotError::MissingSeparator(text.into()))?;
        Ok(Self { volume: volume.parse()?, snapshot: snapshot.parse()? })
    }
}

impl fmt::Display for SnapshotName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}@{}", self.volume, self.snapshot)
    }
}

impl SnapshotList {
    pub fn is_unused(&self) -> bool {
        *self == Self::default()
    }

    /// Returns whether the volume needs an owner.
    pub fn has_work(&self) -> bool {
        self.is_reclaiming
            || self.is_unconfirmed
            || self.is_loss_scan_pending
            || self.format_2_damage_epoch > Epoch::ZERO
            || !self.requests.is_empty()
            || self.group.is_some()
            || self.find_active_revert().is_some()
            || self.iterate_pending().next().is_some()
    }

    pub fn is_damaged(&self, snapshot: &Snapshot) -> bool {
        self.damaged.contains(&snapshot.id) || self.is_damaged_in_format_2(snapshot)
    }

    /// Returns whether `snapshot` may be an import whose commit was not acknowledged, so that a later
    /// owner drops it. Any other creation is open until then, and none starts before the former's end.
    pub fn may_drop_import(&self, snapshot: &Snapshot) -> bool {
        self.is_provisional
            && snapshot.origin_id.is_some()
            && self.published.last() == Some(snapshot)
    }

    pub fn is_damaged_in_format_2(&self, snapshot: &Snapshot) -> bool {
        snapshot.epoch < self.format_2_damage_epoch
    }

    /// Returns extents that cover the blocks of `snapshot` that no member can read.
    pub fn list_lost_extents(&self, snapshot: &Snapshot) -> Vec<Extent> {
        if self.is_damaged(snapshot) {
            return vec![cover_bytes(&(0..snapshot.size_bytes))];
        }
        self.lost_ranges.get(&snapshot.id).cloned().unwrap_or_default()
    }

    pub fn find_snapshot(&self, name: &Name) -> Result<&Snapshot, SnapshotError> {
        let found = self.published.iter().find(|snapshot| snapshot.name == *name);
        found.ok_or_else(|| SnapshotError::NotFound(name.clone()))
    }

    pub fn find_readable(&self, name: &Name) -> Result<&Snapshot, SnapshotError> {
        let snapshot = self.find_snapshot(name)?;
        if self.is_damaged(snapshot) {
            return Err(SnapshotError::Damaged(name.clone()));
        }
        Ok(snapshot)
    }

    /// Drops the requests, which may have been answered since a backup.
    pub fn note_rebuild(&mut self) {
        self.requests.clear();
        self.group = None;
        self.request_confirmation();
    }

    /// Lists the damage that this promotion causes, and forgets that of promotions which are not in
    /// the promoted replica's `lineage`.
    pub fn note_promotion(
        &mut self,
        ReplicaSummary { lineage, resync_epoch, .. }: &ReplicaSummary,
    ) {
        // The replica may lack the write that kept a listed snapshot, so no abort may delete that.
        self.abort_group();
        self.group = None;
        if resync_epoch.is_some() {
            self.damaged = self.published.iter().map(|snapshot| snapshot.id).collect();
        }
        // Any generation before the retained history may have been forced.
        let truncated = lineage.get_first().filter(|first| first.number > 1);
        let forced = lineage.iter().filter(|entry| entry.is_forced()).chain(truncated);
        let epochs = Vec::from_iter(forced.map(|entry| entry.epoch));
        let find_epoch = |limit: Epoch| {
            let is_truncated = truncated.is_some_and(|first| first.epoch > limit);
            let earlier = epochs.iter().copied().filter(|&epoch| epoch <= limit);
            earlier.max().or(is_truncated.then_some(limit))
        };
        self.format_2_damage_epoch = find_epoch(self.format_2_damage_epoch).unwrap_or_default();
        self.unknown_damage_epoch = self.unknown_damage_epoch.and_then(find_epoch);
    }

    /// Requests an owner to publish the directory and the lost ranges.
    pub fn request_confirmation(&mut self) {
        (self.is_unconfirmed, self.is_loss_scan_pending) = (true, true);
    }

    /// The previous owner may have written a `SavedBlock::Lost` without publishing its range.
    pub fn note_takeover_without_clean_release(&mut self) {
        self.is_loss_scan_pending |= !self.published.is_empty() || self.has_work();
    }

    pub fn list_requested_names(&self) -> impl Iterator<Item = &Name> {
        let names = self.requests.iter().filter_map(|request| match request {
            SnapshotRequest::Create { name, .. } => Some(name),
            SnapshotRequest::Delete(_) | SnapshotRequest::Confirm(_) => None,
        });
        names.chain(self.find_active_group().map(|request| &request.name))
    }
}

impl VolumeRecord {
    /// Resolves `name` for a new reader. A list from a backup may give it to a deleted snapshot, which
    /// a replica that has missed the deletion would serve.
    pub fn resolve_snapshot(&self, name: &Name) -> Result<&Snapshot, SnapshotError> {
        if matches!(self.status.report.availability, Availability::MetadataOutdated { .. }) {
            return Err(SnapshotError::OutdatedRecord);
        }
        if self.snapshots.is_unconfirmed {
            return Err(SnapshotError::UnconfirmedList);
        }
        self.snapshots.find_readable(name)
    }
}

/// Adds the request to `record`, and requests `new_area` unless the volume has an area.
pub fn request_creation(
    record: &mut VolumeRecord,
    name: Name,
    created_millis: u64,
    new_area: SnapshotArea,
) -> Result<(), SnapshotError> {
    let (list, area) = (&record.snapshots, record.volume.snapshot_area.unwrap_or(new_area));
    let max_bytes = area.get_max_volume_bytes().min(record.get_max_size_bytes());
    let size_bytes = record.volume.size_bytes;
    let list_names = || list.published.iter().map(|it| &it.name).chain(list.list_requested_names());
    if size_bytes > max_bytes {
        return Err(SnapshotError::VolumeTooLarge { size_bytes, max_bytes });
    }
    if list.find_active_revert().is_some() {
        return Err(SnapshotError::RevertRunning);
    }
    if list_names().any(|other| *other == name) {
        return Err(SnapshotError::AlreadyExists(name));
    }
    if list_names().count() >= area.get_max_snapshot_count().into() {
        return Err(SnapshotError::TooMany(area.get_max_snapshot_count()));
    }
    if let Some(damaged) = list.published.iter().find(|snapshot| list.is_damaged(snapshot)) {
        return Err(SnapshotError::Damaged(damaged.name.clone()));
    }
    record.snapshots.requested_area = record.volume.snapshot_area.is_none().then_some(area);
    record.snapshots.requests.push(SnapshotRequest::Create { name, created_millis });
    Ok(())
}

/// Adds the request to `record`, and returns the snapshot's id.
pub fn request_deletion(
    record: &mut VolumeRecord,
    name: &Name,
) -> Result<SnapshotId, SnapshotError> {
    let id = record.snapshots.find_snapshot(name)?.id;
    if record.refuses_deletion(id) {
        return Err(SnapshotError::RevertRunning);
    }
    if !record.snapshots.requests.contains(&SnapshotRequest::Delete(id)) {
        record.snapshots.requests.push(SnapshotRequest::Delete(id));
    }
    Ok(id)
}
