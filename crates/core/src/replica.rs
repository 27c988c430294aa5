//! A replica's durable state, and the log records that change it.
//!
//! `Replica::apply_record` is the only transition. It runs when a record is appended and again
//! when recovery replays it, so the state is a function of a checkpoint and the log after it.

use std::{borrow::Cow, collections::VecDeque, sync::Arc};

use crate::{
    attachment::AttachmentList,
    bitmap::{IntentBitmap, PeerDirtySet, RegionSet, list_departed_members},
    block::{
        BLOCK_BYTES, Blocks, ChecksumKey, Checksums, Extent, MAX_MESSAGE_BLOCKS, MAX_VOLUME_BYTES,
        MAX_WRITE_BLOCKS,
    },
    counter::{Epoch, Sequence},
    format::Gated,
    id::{InstanceId, Name, OwnerId, VolumeId},
    lineage::{Generation, GenerationId, Lineage, Member, Position},
    settings::VolumeSettings,
    snapshot::SnapshotArea,
};

/// The most unacknowledged writes of one volume, and so the most that a replica retains.
pub const MAX_WINDOW_WRITES: usize = 1024;
/// The most data in those writes. It bounds what a bulk writer queues ahead of other volumes.
pub const MAX_WINDOW_BYTES: usize = 2 << 20;
/// The most writes that an owner has sent to a member without its confirmation: a full backlog, and the
/// window that filled it.
const MAX_MEMBER_LAG_WRITES: usize = 3 * MAX_WINDOW_WRITES;
/// The size of the bitmap's changed blocks is checked once in this many writes.
const SIZE_CHECK_WRITES: u64 = 4096;

/// Returns the length of an image file with `block_count` blocks and the store's stamp page.
pub fn compute_image_bytes(block_count: u64) -> u64 {
    block_count.saturating_add(1).saturating_mul(BLOCK_BYTES as u64)
}

/// What a node needs to create a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct VolumeDescriptor {
    pub id: VolumeId,
    /// A multiple of 512. The last block is padded with zeros.
    pub size_bytes: u64,
    pub checksum_key: ChecksumKey,
    /// The first snapshot adds it. Clients cannot address it.
    pub snapshot_area: Option<SnapshotArea>,
}

impl VolumeDescriptor {
    pub const fn new(id: VolumeId, size_bytes: u64, checksum_key: ChecksumKey) -> Self {
        Self { id, size_bytes, checksum_key, snapshot_area: None }
    }

    /// Returns the size of a replica, which includes the snapshot area.
    pub fn get_block_count(&self) -> u64 {
        self.snapshot_area.map_or(self.get_client_block_count(), |area| area.end_block)
    }

    pub fn get_image_bytes(&self) -> u64 {
        compute_image_bytes(self.get_block_count())
    }

    pub fn get_max_size_bytes(&self) -> u64 {
        self.snapshot_area.map_or(MAX_VOLUME_BYTES, |area| area.get_max_volume_bytes())
    }

    /// A volume only grows, and keeps its snapshot area. So a later record for which this is false
    /// derives from a restored one. Resyncs under it would omit blocks, and writes would change snapshots.
    pub fn can_follow(&self, earlier: &Self) -> bool {
        self.size_bytes >= earlier.size_bytes
            && earlier.snapshot_area.is_none_or(|area| self.snapshot_area == Some(area))
    }

    /// Checks a descriptor that came from another process.
    pub fn is_well_formed(&self) -> bool {
        self.snapshot_area.is_none_or(|area| area.is_well_formed())
            && (1..=self.get_max_size_bytes()).contains(&self.size_bytes)
    }

    pub fn get_client_block_count(&self) -> u64 {
        self.size_bytes.div_ceil(BLOCK_BYTES as u64)
    }

    pub fn contains_extent(&self, extent: Extent) -> bool {
        extent.block_count > 0 && extent.get_end() <= self.get_block_count()
    }
}

/// The settings that a replica keeps so that a lost volume record can be rebuilt.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VolumeLabel {
    pub name: Name,
    pub min_write_replicas: usize,
    /// As the owner in the replica's fence has it.
    pub attachments: AttachmentList,
    pub settings: Option<Box<Gated<VolumeSettings>>>,
}

impl VolumeLabel {
    /// Returns the label of a volume that has never had an attachment.
    pub fn new(name: Name, min_write_replicas: usize) -> Self {
        Self { name, min_write_replicas, attachments: AttachmentList::default(), settings: None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Content {
    Data(Blocks),
    /// Zeros. They become a hole unless `keep_allocated` is set.
    Zeros {
        keep_allocated: bool,
    },
    /// Each replica keeps its own bytes, and replaces their checksums with `Checksum::CONFLICT`.
    ConflictMark,
}

/// One entry in a volume's total order of writes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Write {
    pub sequence: Sequence,
    pub extent: Extent,
    pub content: Content,
}

impl Write {
    pub fn get_data_bytes(&self) -> usize {
        match &self.content {
            Content::Data(blocks) => blocks.data.len(),
            Content::Zeros { .. } | Content::ConflictMark => 0,
        }
    }

    /// Checks a write that came from another process, except for its checksums.
    pub fn is_well_formed(&self, volume: &VolumeDescriptor) -> bool {
        let block_count = self.extent.block_count;
        volume.contains_extent(self.extent)
            && match &self.content {
                Content::Data(blocks) => {
                    block_count <= MAX_WRITE_BLOCKS && blocks.has_block_count(block_count)
                }
                Content::Zeros { .. } => true,
                Content::ConflictMark => block_count <= MAX_MESSAGE_BLOCKS,
            }
    }
}

/// The newest owner that a replica has seen. It refuses all earlier ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Fence {
    pub epoch: Epoch,
    /// Tells apart two owners with one epoch, which only restored metadata can produce.
    pub owner_id: OwnerId,
}

/// Everything that classification needs to know about a replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReplicaSummary {
    pub instance: InstanceId,
    /// Empty for a blank replica.
    pub lineage: Lineage,
    /// Committed if it is in the head's ancestry, and torn otherwise. The writes after its start
    /// belong to it if it is committed, and to its parent otherwise.
    pub prepared: Option<Generation>,
    pub sequence: Sequence,
    pub acked_sequence: Sequence,
    /// Set while the content may not match the position: the epoch in which that began.
    pub resync_epoch: Option<Epoch>,
    /// The image, the checksum table and the bitmap may not describe each other.
    pub is_damaged: bool,
    pub is_quarantined: bool,
    /// What the owner of `resync_epoch` had acknowledged during the unfinished resync, or 0.
    pub stream_acked_sequence: Sequence,
    /// That owner's head when the resync began. Epochs repeat after a restore, so only this names the
    /// copy's history. `None` without a resync, and for one that began before disk format 3.
    pub stream_generation: Option<GenerationId>,
    /// A generation on these nodes alone would be in no lineage of this one's members, so a rebuild
    /// waits for them.
    pub copy_targets: Vec<CopyTarget>,
    /// No promotion of format 2 in this history has damaged a snapshot of this epoch or a later one.
    pub intact_snapshot_epoch: Option<Epoch>,
    /// The entry that was prepared when the damage was found, if any.
    pub entry_before_damage: Option<GenerationId>,
}

/// A node that has begun a resync from this replica, and has not been a member since.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CopyTarget {
    pub node: Name,
    /// Of the resync's owner.
    pub epoch: Epoch,
}

impl ReplicaSummary {
    pub fn get_position(&self) -> Position {
        Position { generation: self.lineage.get_last_id(), sequence: self.sequence }
    }

    /// Returns whether the content is that of the position, and may be served or extended.
    pub fn is_intact(&self) -> bool {
        self.resync_epoch.is_none() && !self.is_quarantined
    }

    fn mark_damaged(&mut self, fence_epoch: Epoch) {
        self.is_damaged = true;
        self.resync_epoch.get_or_insert(fence_epoch);
    }

    /// Moves the prepared entry, which is known to be committed, into the lineage.
    pub fn activate_prepared(&mut self) {
        let Some(entry) = self.prepared.take() else { return };
        if entry.is_forced() {
            self.is_quarantined = false;
            if self.is_damaged && self.entry_before_damage == Some(entry.id) {
                // A promotion accepts the content as of its prepare, so it must not clear later damage.
                self.resync_epoch = self.resync_epoch.max(Some(entry.epoch));
            } else if self.resync_epoch < Some(entry.epoch) {
                (self.resync_epoch, self.is_damaged) = (None, false);
                (self.stream_acked_sequence, self.stream_generation) = (Sequence::ZERO, None);
            }
        }
        // A later owner starts each resync again.
        self.copy_targets
            .retain(|it| it.epoch >= entry.epoch && entry.find_member(&it.node).is_none());
        self.lineage.append_generation(entry);
    }
}

/// One atomic change to a replica.
#[derive(Clone, Debug, PartialEq)]
pub enum ReplicaRecord {
    /// Changes blocks. `acked_sequence` is the owner's.
    Write {
        write: Arc<Write>,
        acked_sequence: Sequence,
    },
    /// Changes blocks, outside the order of writes. A replica that is not resyncing gets only
    /// blocks of its snapshot area, with the checksums that they have.
    Install {
        extents: Vec<Extent>,
        blocks: Blocks,
    },
    /// Like `Install`, but keeps the blocks' bytes, which are then valid only if they match. No
    /// checksum is `Checksum::ZERO`.
    SetChecksums {
        extents: Vec<Extent>,
        checksums: Checksums,
    },
    Fence(Fence),
    Prepare(Generation),
    Activate,
    /// `base_limit` is a sequence that every assigned replica has reached.
    Advance {
        acked_sequence: Sequence,
        base_limit: Option<Sequence>,
    },
    /// Grows the volume. The new blocks are zero.
    Resize {
        size_bytes: u64,
    },
    /// The stream of writes continues after `stream_start`, in `generation`.
    BeginResync {
        stream_start: Sequence,
        generation: Option<GenerationId>,
    },
    FinishResync {
        lineage: Lineage,
        acked_sequence: Sequence,
        source_base: Sequence,
        source_regions: RegionSet,
        /// `source_regions` includes the streamed writes, so the replica's own bits are dropped. They
        /// mark every copied block, and would keep a third replica from proving its copy current.
        /// It is false only in a log of disk format 1.
        covers_stream: bool,
        /// They include the streamed writes.
        source_peer_dirty_sets: Vec<PeerDirtySet>,
    },
    Quarantine,
    /// Makes the replica blank. Its blocks stay, so that the resync copies only differences.
    DiscardHistory,
    /// `MarkFileDamaged` in a log of disk format 3 or earlier. The activation of a prepared promotion can
    /// clear it, and the later records of such a log depend on that.
    MarkDamaged,
    /// Grows the replica to the end of the area. The new blocks are zero.
    AddSnapshotArea(SnapshotArea),
    /// Drops the prepared entry, which will never be committed.
    Abandon,
    AddCopyTarget(CopyTarget),
    /// The volume's name has changed, and the next rebuild must keep it.
    Rename(Name),
    SetIntactSnapshotEpoch(Epoch),
    /// Storage found a damaged, missing or outdated file.
    MarkFileDamaged,
    /// A fence and the changed list of its owner. No crash separates them.
    FenceWithList(Fence, Box<AttachmentList>),
    SetSettings(Box<Gated<VolumeSettings>>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    pub volume: VolumeDescriptor,
    pub label: VolumeLabel,
    pub fence: Fence,
    pub summary: ReplicaSummary,
    pub bitmap: IntentBitmap,
    /// The last write received. It differs from `summary.sequence` only during a resync.
    pub stream_sequence: Sequence,
    /// Consecutive writes, ending at `stream_sequence`, that may be unacknowledged. The next owner
    /// replays them to the other members.
    pub retained_writes: VecDeque<Arc<Write>>,
    /// The extents of the consecutive writes before `retained_writes`, if a majority has acknowledged
    /// them and the third member may lack them.
    pub majority_writes: VecDeque<Extent>,
}

impl Replica {
    pub fn new(volume: VolumeDescriptor, label: VolumeLabel, instance: InstanceId) -> Self {
        Self {
            volume,
            label,
            fence: Fence::default(),
            summary: ReplicaSummary { instance, ..ReplicaSummary::default() },
            bitmap: IntentBitmap::default(),
            stream_sequence: Sequence::ZERO,
            retained_writes: VecDeque::new(),
            majority_writes: VecDeque::new(),
        }
    }

    /// Applies `record` to everything but the blocks, which are the store's responsibility.
    pub fn apply_record(&mut self, record: &ReplicaRecord) {
        let summary = &mut self.summary;
        match record {
            ReplicaRecord::Write { write, acked_sequence } => {
                let expected_sequence = self.stream_sequence.get_next();
                assert_eq!(write.sequence, expected_sequence, "gap in the order of writes");
                self.stream_sequence = write.sequence;
                if summary.resync_epoch.is_none() {
                    summary.sequence = write.sequence;
                    // Only the owner of the last generation sends writes behind an entry. Any other
                    // has activated a committed one, and a rebuild must not take a torn one for the head.
                    let last_epoch = || summary.lineage.get_last().map(|last| last.epoch);
                    summary.prepared.take_if(|_| last_epoch() != Some(self.fence.epoch));
                }
                self.bitmap.mark_extent(write.extent);
                if write.sequence.0.is_multiple_of(SIZE_CHECK_WRITES) {
                    self.bitmap.limit_changed_blocks();
                }
                self.retained_writes.push_back(write.clone());
                self.store_acked_sequence(*acked_sequence);
            }
            ReplicaRecord::Install { extents, .. }
            | ReplicaRecord::SetChecksums { extents, .. } => {
                let is_repair = matches!(record, ReplicaRecord::Install { .. })
                    && self.volume.snapshot_area.is_some_and(|area| {
                        extents.iter().all(|extent| extent.first_block >= area.first_block)
                    });
                assert!(
                    is_repair || summary.resync_epoch.is_some(),
                    "blocks installed outside a resync"
                );
                extents.iter().for_each(|&extent| self.bitmap.mark_extent(extent));
                self.bitmap.limit_changed_blocks();
            }
            ReplicaRecord::Fence(fence) => self.fence = *fence,
            ReplicaRecord::FenceWithList(fence, list) => {
                (self.fence, self.label.attachments) = (*fence, AttachmentList::clone(list))
            }
            ReplicaRecord::Prepare(entry) => summary.prepared = Some(entry.clone()),
            ReplicaRecord::Abandon => summary.prepared = None,
            ReplicaRecord::Rename(name) => self.label.name = name.clone(),
            ReplicaRecord::SetSettings(settings) => self.label.settings = Some(settings.clone()),
            ReplicaRecord::SetIntactSnapshotEpoch(epoch) => {
                summary.intact_snapshot_epoch = Some(*epoch)
            }
            ReplicaRecord::AddCopyTarget(target) => {
                summary.copy_targets.retain(|other| other.node != target.node);
                summary.copy_targets.push(target.clone());
            }
            ReplicaRecord::Activate => {
                self.record_peer_dirty_sets();
                let summary = &mut self.summary;
                let ordinary_entry = summary.prepared.as_ref().filter(|entry| !entry.is_forced());
                let last_dropped = ordinary_entry.map_or(Sequence::MAX, |it| it.start_sequence);
                summary.activate_prepared();
                if summary.resync_epoch.is_none() {
                    // Writes before a generation's start are never replayed.
                    self.stream_sequence = summary.sequence;
                    self.release_writes(last_dropped);
                }
            }
            ReplicaRecord::Advance { acked_sequence, base_limit } => {
                if let (Some(limit), None) = (*base_limit, summary.resync_epoch) {
                    self.bitmap.advance_base(limit, summary.sequence);
                    self.record_member_lag(limit);
                }
                self.store_acked_sequence(*acked_sequence);
            }
            ReplicaRecord::Resize { size_bytes } => self.volume.size_bytes = *size_bytes,
            ReplicaRecord::AddSnapshotArea(area) => self.volume.snapshot_area = Some(*area),
            ReplicaRecord::BeginResync { stream_start, generation } => {
                // The bitmap then shows what a later attempt must not take for the old content.
                let is_first_attempt = summary.resync_epoch.is_none()
                    || (summary.is_damaged && summary.stream_generation.is_none());
                if is_first_attempt && generation.is_some() {
                    self.add_peer_dirty_set(None);
                }
                let summary = &mut self.summary;
                // As for a write, the owner has activated the prepared entry if it was committed.
                (summary.resync_epoch, summary.prepared) = (Some(self.fence.epoch), None);
                summary.stream_acked_sequence = *stream_start;
                summary.stream_generation = *generation;
                self.stream_sequence = *stream_start;
                self.release_writes(Sequence::MAX);
            }
            ReplicaRecord::FinishResync {
                lineage,
                acked_sequence,
                source_base,
                source_regions,
                covers_stream,
                source_peer_dirty_sets,
            } => {
                let sequence = self.stream_sequence;
                summary.lineage.apply_suffix(lineage);
                *summary = ReplicaSummary {
                    instance: summary.instance,
                    lineage: std::mem::take(&mut summary.lineage),
                    sequence,
                    ..ReplicaSummary::default()
                };
                if *covers_stream {
                    self.bitmap = IntentBitmap::default();
                }
                self.bitmap.adopt_source(
                    *source_base,
                    source_regions,
                    source_peer_dirty_sets,
                    sequence,
                );
                self.store_acked_sequence(*acked_sequence);
            }
            ReplicaRecord::Quarantine => summary.is_quarantined = true,
            ReplicaRecord::DiscardHistory => {
                let ReplicaSummary { instance, is_damaged, .. } = *summary;
                *summary = ReplicaSummary { instance, is_damaged, ..ReplicaSummary::default() };
                self.bitmap = IntentBitmap::default();
                self.stream_sequence = Sequence::ZERO;
                self.release_writes(Sequence::MAX);
            }
            ReplicaRecord::MarkDamaged => summary.mark_damaged(self.fence.epoch),
            ReplicaRecord::MarkFileDamaged => {
                if !summary.is_damaged {
                    summary.entry_before_damage = summary.prepared.as_ref().map(|entry| entry.id);
                }
                summary.mark_damaged(self.fence.epoch);
            }
        }
    }

    /// Returns the bitmap for a resync. Its request can overtake an `Activate`, so the result includes
    /// the peer dirty sets of the prepared entry. Any member of a majority may lag without such an
    /// entry.
    pub fn get_source_bitmap(&self) -> Cow<'_, IntentBitmap> {
        let Some(last) = self.summary.lineage.get_last() else {
            return Cow::Borrowed(&self.bitmap);
        };
        let entry = self.summary.prepared.iter().filter(|entry| !entry.is_forced());
        let members = Vec::from_iter(entry.flat_map(|entry| list_departed_members(last, entry)));
        if members.is_empty() && !self.is_majority_source() {
            return Cow::Borrowed(&self.bitmap);
        }
        let mut replica = self.clone();
        if self.is_majority_source() {
            replica.add_peer_dirty_set(None);
            // That replaces the peer dirty set of the last `Advance`, which may reach back further.
            if let Some(mut earlier) =
                self.bitmap.peer_dirty_sets.iter().find(|it| it.node.is_none()).cloned()
            {
                earlier.changes.insert_all(&self.bitmap.list_changes_since(self.bitmap.split));
                replica
                    .bitmap
                    .peer_dirty_sets
                    .insert(replica.bitmap.peer_dirty_sets.len() - 1, earlier);
            }
        }
        for departed_member in members {
            replica.add_peer_dirty_set(Some(departed_member));
        }
        Cow::Owned(replica.bitmap)
    }

    /// Notes in the bitmap the members that the prepared entry adds and removes.
    fn record_peer_dirty_sets(&mut self) {
        let Some(entry) = &self.summary.prepared else { return };
        // A promoted replica may be damaged or partly resynced, and its history replaces the others'.
        if entry.is_forced() || self.summary.resync_epoch.is_some() {
            return self.bitmap.peer_dirty_sets.clear();
        }
        let has_rejoined =
            |it: &PeerDirtySet| entry.members.iter().any(|member| it.is_of_member(member));
        self.bitmap.peer_dirty_sets.retain(|peer_dirty_set| !has_rejoined(peer_dirty_set));
        let parent = self.summary.lineage.get_last();
        let members = parent.into_iter().flat_map(|parent| list_departed_members(parent, entry));
        Vec::from_iter(members.cloned())
            .iter()
            .for_each(|member| self.add_peer_dirty_set(Some(member)));
    }

    fn is_majority_source(&self) -> bool {
        self.summary.resync_epoch.is_none()
            && self.summary.lineage.get_last().is_some_and(Generation::has_majority_quorum)
    }

    /// Every member has reached `base_limit`. If this is the last such `Advance`, a member's session has
    /// ended, and a majority can acknowledge any number of writes before a generation removes it.
    fn record_member_lag(&mut self, base_limit: Sequence) {
        let lag_count = self.summary.sequence.count_writes_since(base_limit) as usize;
        let known_count = self.majority_writes.len() + self.retained_writes.len();
        let Some(excess_count) = known_count.checked_sub(lag_count) else { return };
        self.majority_writes.drain(..excess_count.min(self.majority_writes.len()));
        if self.is_majority_source() {
            self.add_peer_dirty_set(None);
        }
    }

    /// Requires that the replica is not resyncing, so that its retained writes end at its position.
    fn add_peer_dirty_set(&mut self, member: Option<&Member>) {
        let retained_extents = self.retained_writes.iter().map(|write| write.extent);
        let last_writes = self.majority_writes.iter().copied().chain(retained_extents).collect();
        self.bitmap.add_peer_dirty_set(member, last_writes, self.summary.sequence);
    }

    /// A resyncing replica keeps its old `acked_sequence`, which belongs to its old position.
    fn store_acked_sequence(&mut self, acked_sequence: Sequence) {
        let summary = &mut self.summary;
        if summary.resync_epoch.is_none() {
            summary.acked_sequence =
                summary.acked_sequence.max(acked_sequence.min(summary.sequence));
        } else {
            summary.stream_acked_sequence = summary.stream_acked_sequence.max(acked_sequence);
        }
        self.release_writes(acked_sequence);
    }

    /// Drops the retained writes up to `last_sequence`.
    fn release_writes(&mut self, last_sequence: Sequence) {
        while let Some(write) = self.retained_writes.pop_front_if(|it| it.sequence <= last_sequence)
        {
            self.majority_writes.push_back(write.extent);
        }
        let max_count = if self.is_majority_source() { MAX_MEMBER_LAG_WRITES } else { 0 };
        self.majority_writes.drain(..self.majority_writes.len().saturating_sub(max_count));
    }
}
