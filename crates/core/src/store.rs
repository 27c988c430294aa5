//! What the node's protocol requires of its storage.

pub mod space;

use std::ops::Range;

use bytes::Bytes;

use self::space::ReservationPurpose;
use crate::{
    bitmap::BlockSet,
    block::{Blocks, Checksums, Extent},
    digest::DigestLevel,
    id::{DiskId, VolumeId},
    replica::{Replica, ReplicaRecord, Write},
};

/// Counts appended records. Records become durable in order, and a crash keeps a prefix of them.
///
/// The exception is the data of an `Install` in a resync. Until the record that ends that resync is
/// durable, a crash may leave each of its blocks with the earlier content, or with `Checksum::LOST`
/// if the earlier content was another and was not zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LogIndex(pub u64);

/// The data of a write that is already in the store's memory, with its digest for the log.
#[derive(Clone, Hash)]
pub struct StagedBlocks {
    pub data: Bytes,
    pub digest: u128,
}

/// Chosen by the caller, and returned with the result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReadToken(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum StoreHealth {
    Ready,
    /// A checkpoint has used up the reserved space. Reads and records without blocks still work,
    /// within `has_log_space`. The store becomes `Ready` again once space is free.
    Full,
    /// A write or a sync failed. Nothing completes until the process restarts.
    Failed(String),
}

#[derive(Clone, Debug, Hash)]
pub enum ReadResult {
    /// `corrupt_blocks` were unreadable or did not match their checksums. In `blocks` they have
    /// the image's bytes, if readable. Every checksum but `Checksum::LOST` is verified.
    /// With `has_read_error`, the disk has failed a read, so `corrupt_blocks` may be intact.
    /// `other_checksums` are those of the `checksum_extents` of `Store::read_sample`.
    Blocks {
        blocks: Blocks,
        corrupt_blocks: Vec<u64>,
        has_read_error: bool,
        other_checksums: Checksums,
    },
    /// An entry that the digest tree cannot verify is `Checksum::LOST`.
    Checksums(Checksums),
    /// The first block that may not be zero, or the replica's block count.
    NextData(u64),
}

/// The replicas of one disk, after recovery.
///
/// A change is visible to `get_replica` and to new reads as soon as its call returns, and durable
/// once `get_durable_index` reaches `get_appended_index` as of that time. A read returns the
/// content as of its start, whatever is appended while it runs. The caller has validated all
/// arguments, and checks `has_capacity` before each message that may append records.
pub trait Store {
    fn get_disk_id(&self) -> DiskId;

    fn get_health(&self) -> &StoreHealth;

    /// Returns whether there is log space and memory for a few more records of the largest size.
    fn has_capacity(&self) -> bool;

    /// A record with these blocks is then appended without a copy or a pass over its bytes.
    fn set_staged_blocks(&mut self, _staged: Option<StagedBlocks>) {}

    /// Returns whether `Install` records can be appended without soon using up `has_capacity`,
    /// which would stall foreground writes. It becomes true without further appends.
    fn has_background_capacity(&self) -> bool;

    /// Returns whether the blocks of every `Install` of `volume` are durable with the log. If not, it
    /// becomes true without further appends. A record that ends the resync before then has those
    /// blocks written a second time.
    fn poll_install_durability(&mut self, _volume: VolumeId) -> bool {
        true
    }

    /// Called for each read that serves a resync. The store then leaves the disk to the resync, for
    /// as long as its log and memory allow.
    fn defer_checkpoints(&mut self) {}

    /// Returns the data of the installs that wait for their write. Those that the store still
    /// collects into a batch do not count.
    fn count_unfinished_install_bytes(&self) -> u64 {
        0
    }

    /// Returns whether records may be appended. A `Full` store keeps the end of its log for
    /// `delete_replica`, which is the only way to free space then.
    fn has_log_space(&self) -> bool;

    /// Returns whether checkpoints are replacing the files that the last recovery found damaged. Until
    /// they end, the next recovery marks those replicas again. A `Full` store may never end them.
    fn is_replacing_damaged_files(&self) -> bool {
        false
    }

    /// Returns whether owners must reserve space before they sequence writes.
    fn is_space_low(&self) -> bool;

    /// Returns `SpaceReport::is_full` for the newest measurement.
    fn is_space_exhausted(&self) -> bool;

    /// Returns whether the store holds the space to apply `write`. If not, it must not be appended.
    fn can_store_write(&self, volume: VolumeId, write: &Write) -> bool;

    /// Reserves the space to write `extents`, which are disjoint. Repeat the call until it returns
    /// whether each extent is granted. A grant lasts until a record uses it, or until the next
    /// reservation or cancellation with this `volume` and `purpose`. `zero_blocks` are those that
    /// the writes fill with zeros, which allocates nothing.
    fn poll_reservation(
        &mut self,
        volume: VolumeId,
        purpose: ReservationPurpose,
        extents: &[Extent],
        zero_blocks: &BlockSet,
    ) -> Option<Vec<bool>>;

    fn cancel_reservation(&mut self, volume: VolumeId, purpose: ReservationPurpose);

    /// Returns a number that grows while the disk completes operations, and so is not hung.
    fn get_completion_count(&self) -> u64;

    fn get_replica(&self, volume: VolumeId) -> Option<&Replica>;

    /// Returns whether each readable block of the replica has the content that its records have
    /// stored, even if it is damaged.
    fn has_exact_digests(&self, volume: VolumeId) -> bool;

    /// Returns the space that the replica's files occupied when they were last measured.
    fn get_used_bytes(&self, volume: VolumeId) -> u64;

    fn list_replicas(&self) -> impl Iterator<Item = &Replica>;

    /// Adds a replica whose blocks are all zero.
    fn create_replica(&mut self, replica: Replica);

    /// Removes a replica and frees its space. Reads that have started still complete.
    fn delete_replica(&mut self, volume: VolumeId);

    /// Logs `record`, passes it to `Replica::apply_record`, and stores its blocks.
    fn append_record(&mut self, volume: VolumeId, record: ReplicaRecord);

    /// Says that something waits for the records appended so far. Without this call, an `Advance`
    /// may wait a second for a commit of other records.
    fn limit_deferral(&mut self);

    fn get_appended_index(&self) -> LogIndex;

    fn get_durable_index(&self) -> LogIndex;

    /// Reads and verifies the blocks of `extents`, which are ascending and disjoint.
    fn read_blocks(&mut self, token: ReadToken, volume: VolumeId, extents: &[Extent]);

    /// Like `read_blocks`, and also reads the checksum table entries of `checksum_extents`.
    fn read_sample(
        &mut self,
        token: ReadToken,
        volume: VolumeId,
        extents: &[Extent],
        checksum_extents: &[Extent],
    );

    /// Like `read_blocks`, but reads the checksums from their files even if they are cached.
    fn verify_blocks(&mut self, token: ReadToken, volume: VolumeId, extents: &[Extent]) {
        self.read_blocks(token, volume, extents);
    }

    /// Reads the checksum table entries of `extents`, which are ascending and disjoint.
    fn read_checksums(&mut self, token: ReadToken, volume: VolumeId, extents: &[Extent]);

    /// Reads at most `MAX_DIGEST_COUNT` digests, as `ReadResult::Checksums`. Equal digests mean
    /// equal checksums, except that a digest is `Checksum::LOST` if it covers a lost checksum.
    fn read_digests(
        &mut self,
        token: ReadToken,
        volume: VolumeId,
        level: DigestLevel,
        indexes: Range<u64>,
    );

    /// Finds the end of the hole that starts at `first_block`, which may be empty. The image and
    /// the checksum table both have the hole, so its blocks are zero and need no verification.
    fn find_data(&mut self, token: ReadToken, volume: VolumeId, first_block: u64);

    fn poll_read(&mut self) -> Option<(ReadToken, ReadResult)>;
}
