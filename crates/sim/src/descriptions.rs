//! One-line descriptions of replicas and records, for traces and failure messages.

use mirrorvol_core::{record::VolumeRecord, replica::ReplicaSummary, snapshot::SnapshotList};

pub fn describe_summary(summary: &ReplicaSummary) -> String {
    let ReplicaSummary {
        sequence, acked_sequence, resync_epoch, is_damaged, is_quarantined, ..
    } = summary;
    format!(
        "{:?}:{sequence}, acked {acked_sequence}, prepared {:?}, resync {resync_epoch:?}, \
         damaged {is_damaged}, quarantined {is_quarantined}",
        summary.lineage.get_last_id(),
        summary.prepared.as_ref().map(|entry| entry.id),
    )
}

pub fn describe_record(record: &VolumeRecord) -> String {
    let members = record.membership.head.iter().flat_map(|head| &head.members);
    let members: String = members.map(|member| member.node.as_str()).collect();
    let assigned: String =
        record.membership.assignments.iter().map(|entry| entry.node.as_str()).collect();
    let states: Vec<_> =
        record.status.report.replicas.iter().map(|entry| (&entry.node, entry.state)).collect();
    format!(
        "v{} epoch {}, owned {}, head {:?} [{members}], assigned [{assigned}], acked_position {:?}:{}, \
         cleanly_released {}, {:?} {states:?}{}{}",
        record.volume.id.0,
        record.membership.epoch,
        record.membership.owner.is_some(),
        record.get_head_id(),
        record.membership.acked_position.position.generation,
        record.membership.acked_position.position.sequence,
        record.membership.acked_position.is_clean_release,
        record.status.report.availability,
        record
            .snapshots
            .revert
            .as_ref()
            .map_or_else(String::new, |it| format!(", revert {} {:?}", it.id, it.stage)),
        describe_snapshots(&record.snapshots),
    )
}

fn describe_snapshots(list: &SnapshotList) -> String {
    if list.is_unused() {
        return String::new();
    }
    let ids = Vec::from_iter(list.published.iter().map(|it| (&it.name, it.id)));
    let group = list.group.as_deref().map(|it| (it.group_id, &it.phase));
    format!(
        ", snapshots {ids:?}, damaged {:?}, unconfirmed {}, requests {:?}, group {group:?}",
        list.damaged, list.is_unconfirmed, list.requests
    )
}
