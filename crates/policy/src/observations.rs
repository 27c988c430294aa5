//! What a volume's record and the registrations show about its replicas.

use mirrorvol_core::{
    id::Name,
    record::{self, Availability, ReplicaReport, VolumeRecord},
};

use crate::view::View;

pub fn is_quarantined(record: &VolumeRecord, node: &Name) -> bool {
    record.membership.quarantined.iter().any(|branch| branch.node == *node)
}

/// Returns whether `node` runs on another disk than the one with which it joined the head.
pub fn has_changed_disk(view: &View, record: &VolumeRecord, node: &Name) -> bool {
    let member = record.membership.head.as_ref().and_then(|head| head.find_member(node));
    let pair = member.zip(view.find_live_process(node));
    pair.is_some_and(|(member, process)| member.disk_id != process.disk_id)
}

pub fn is_metadata_outdated(view: &View, record: &VolumeRecord) -> bool {
    is_marked_outdated(record) || view.outdated_reason.is_some()
}

/// Returns the last owner's report on `node`, if that owner stopped waiting for the node's answer.
pub fn find_unanswered_report<'a>(
    record: &'a VolumeRecord,
    node: &Name,
) -> Option<&'a ReplicaReport> {
    find_report(record, node).filter(|report| {
        (report.state, report.incarnation) == (record::ReplicaState::Offline, None)
            && record.status.report.availability != Availability::Starting
    })
}

/// Returns the owner's report on `node`, if it describes the process that runs now.
pub fn find_current_report<'a>(
    view: &View,
    record: &'a VolumeRecord,
    node: &Name,
) -> Option<&'a ReplicaReport> {
    let incarnation = view.find_live_process(node)?.incarnation;
    find_report(record, node).filter(|report| report.incarnation == Some(incarnation))
}

pub fn is_marked_outdated(record: &VolumeRecord) -> bool {
    matches!(record.status.report.availability, Availability::MetadataOutdated { .. })
}

pub fn find_report<'a>(record: &'a VolumeRecord, node: &Name) -> Option<&'a ReplicaReport> {
    record.status.report.replicas.iter().find(|report| report.node == *node)
}
