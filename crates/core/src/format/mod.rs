//! Format versions, and the features that need each. `docs/internals/formats.md` describes how to add one.
//!
//! Invariant: a daemon reads every format up to `Format::NEWEST`, and writes none above its
//! `ActiveFormat`. A format only adds to its predecessor, so a value that uses no addition has the
//! same bytes in both.

pub mod conversion;
pub mod etcd;
mod gate;
mod revert;
pub mod stored;
pub mod volume_record;
mod wire;

use std::{
    fmt,
    hash::{Hash, Hasher},
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering},
    },
};

use serde::{Deserialize, Serialize};

pub use self::gate::{Gated, measure_format};

/// One version of everything that outlives or leaves a process: etcd values, wire messages, files
/// and the inputs of generation ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Format(pub u8);

impl Format {
    /// The oldest format that this build writes.
    pub const OLDEST: Self = Self(5);
    /// The newest format that this build reads and writes, and that of a new cluster.
    pub const NEWEST: Self = Self(7);
    pub const SUPPORTED: RangeInclusive<Self> = Self::OLDEST..=Self::NEWEST;
}

impl fmt::Display for Format {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

macro_rules! define_features {
    ($($(#[$doc:meta])* $name:ident = $format:literal, $description:literal;)*) => {
        /// A behavior that writes something which the former format lacks.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Feature {
            $($(#[$doc])* $name,)*
        }

        impl Feature {
            pub const ALL: &[Self] = &[$(Self::$name),*];

            pub const fn get_format(self) -> Format {
                match self {
                    $(Self::$name => Format($format),)*
                }
            }

            pub const fn get_description(self) -> &'static str {
                match self {
                    $(Self::$name => $description,)*
                }
            }
        }
    };
}

define_features! {
    /// A resync target writes copied blocks to its image only, and not to its log first.
    UnloggedInstalls = 6, "unlogged installs";
    /// A node tells a bulk writer's owner the rate that keeps other volumes within the latency target.
    BulkRates = 6, "rates for bulk writers";
    /// Labels, the creation time and renaming. The replicas store them, and the I/O limits.
    VolumeSettings = 6, "labels and renaming";
    /// The record and the snapshot directory hold the state of a revert or an import.
    Reverts = 6, "reverts and backup imports";
    /// A read of a snapshot confirms cached map pages by their checksums, and can be foreground I/O.
    SnapshotIndexReads = 6, "indexed snapshot reads";
    /// An attachment has the protocol vhost-user-blk.
    VhostUser = 6, "vhost-user attachments";
    /// etcd stores a record for each API request that has one.
    IdempotencyKeys = 6, "Idempotency-Key";
    /// Burst limits, and the throttled time in load reports.
    BurstCredits = 6, "burst credits";
    /// One point in time on several volumes.
    GroupSnapshots = 6, "group snapshots";
    /// A volume reads its unset blocks from a snapshot of another.
    Clones = 6, "clones";
    /// A node's registration names its host, and etcd has a record of each gateway and controller.
    Inventory = 6, "hosts and lists of stopped daemons";
    /// A write's log record can have `MAX_WRITE_BLOCKS` blocks. Earlier releases refuse more than 64.
    UnalignedRecords = 7, "atomic unaligned writes of 256 KiB";
    /// A long list of snapshots has its own key in etcd, beside its volume's record.
    SeparateSnapshotLists = 7, "separate lists of snapshots";
    /// A gateway tells the nodes the latencies of all its volumes with resyncs.
    LatencyReports = 7, "reports of latencies during resyncs";
    /// Gateways and controllers compare their revocation lists with those of the nodes.
    RevocationExchange = 7, "revocations without etcd";
    /// A clone's record shows that its copy can restart without the cursor.
    CompleteZeroMarks = 7, "restarts of a clone's copy";
    /// An attachment lists the sources of a migration whose dirty page logs QEMU may not have read.
    UnreadLogs = 7, "records of unread dirty page logs";
    /// The replicas store a reader's attachment with the settings, so its changes need no takeover.
    UnlistedReaders = 7, "readers without a takeover";
    /// A new snapshot area has more slots than snapshots. Earlier releases refuse more than 256.
    SpareSnapshotSlots = 7, "spare slots for deleted snapshots";
    /// A node reads a snapshot's attachment from etcd for a gateway.
    SnapshotLeaseRelay = 7, "leases of snapshot attachments through a node";
    /// A checkpoint stores a large bitmap as its difference from a base, which it rarely rewrites.
    BitmapBases = 7, "incremental bitmaps in checkpoints";
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the feature \"{}\" needs format {}, and the active format is {active_format}: upgrade every \
     daemon, then run `mirrorvol cluster upgrade finalize`",
    feature.get_description(),
    feature.get_format()
)]
pub struct FeatureDisabled {
    pub feature: Feature,
    pub active_format: Format,
}

/// The format that a daemon writes. Clones share it. It can rise at any moment, and never falls.
#[derive(Clone, Debug)]
pub struct ActiveFormat(Arc<AtomicU8>);

impl Default for ActiveFormat {
    fn default() -> Self {
        Self::new(Format::OLDEST)
    }
}

impl Hash for ActiveFormat {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_format().hash(hasher);
    }
}

impl ActiveFormat {
    pub fn new(format: Format) -> Self {
        Self(Arc::new(format.0.into()))
    }

    pub fn get_format(&self) -> Format {
        Format(self.0.load(Ordering::Acquire))
    }

    /// Has no effect unless `format` is higher. Returns whether it is.
    pub fn raise(&self, format: Format) -> bool {
        self.0.fetch_max(format.0, Ordering::AcqRel) < format.0
    }

    pub fn is_enabled(&self, feature: Feature) -> bool {
        self.require_feature(feature).is_ok()
    }

    /// For a request that has no equivalent in the former format.
    pub fn require_feature(&self, feature: Feature) -> Result<(), FeatureDisabled> {
        let active_format = self.get_format();
        (feature.get_format() <= active_format)
            .then_some(())
            .ok_or(FeatureDisabled { feature, active_format })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn raise_enables_a_feature_in_every_clone_and_is_never_reverted() {
        let active = ActiveFormat::new(Format(5));
        let clone = active.clone();
        let message = clone.require_feature(Feature::UnloggedInstalls).unwrap_err().to_string();
        assert!(message.contains("needs format 6, and the active format is 5"), "{message}");
        assert!(active.raise(Format(6)));
        assert!(!active.raise(Format(5)));
        assert!(clone.is_enabled(Feature::UnloggedInstalls));
    }
}
