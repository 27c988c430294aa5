//! The release of a record that names an ended owner of a running gateway.
//!
//! The controller takes a volume only from a process that is gone, so such a record would stay owned.
//! A restore of etcd can bring it back, or erase the successor whose fence then ends the owner.

use crate::record::{Owner, OwnerReport, VolumeRecord};

/// Returns the next version of `record`, if `has_ended` holds for its owner. The acked position is
/// unchanged, so the next owner needs the same proof as after a crash of the gateway.
pub fn build_release(
    record: &VolumeRecord,
    has_ended: impl FnOnce(&Owner) -> bool,
) -> Option<VolumeRecord> {
    record.membership.owner.as_ref().is_some_and(has_ended).then(|| {
        let mut released = VolumeRecord { version: record.version + 1, ..record.clone() };
        released.membership.owner = None;
        released.status.report = OwnerReport::default();
        released
    })
}
