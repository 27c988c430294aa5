//! The space that volumes use and that their copies need, from the nodes' reports.

use mirrorvol_core::{
    id::Name,
    record::VolumeRecord,
    store::space::{ReplicaUsage, SpaceThreshold},
};

use crate::view::{DiskState, View};

fn find_usage<'a>(view: &'a View, record: &VolumeRecord, node: &Name) -> Option<&'a ReplicaUsage> {
    view.nodes.get(node)?.space.find_replica(record.volume.id)
}

pub fn get_replica_bytes(view: &View, record: &VolumeRecord, node: &Name) -> u64 {
    find_usage(view, record, node).map_or(0, |usage| usage.used_bytes)
}

/// Returns the space that one replica needs: that of the head's largest member.
pub fn get_volume_bytes(view: &View, record: &VolumeRecord) -> u64 {
    find_volume_bytes(view, record).unwrap_or(0)
}

/// Returns `None` if no member has reported its usage.
pub fn find_volume_bytes(view: &View, record: &VolumeRecord) -> Option<u64> {
    let members = record.membership.head.iter().flat_map(|head| &head.members);
    members.filter_map(|member| Some(find_usage(view, record, &member.node)?.used_bytes)).max()
}

/// Returns whether `node` is up, and refuses writes that allocate blocks.
pub fn is_node_full(view: &View, node: &Name) -> bool {
    view.find_live_process(node).is_some_and(|process| {
        process.disk_state == DiskState::Full || view.nodes[node].space.is_full()
    })
}

/// Returns the used and the free bytes of all file systems. A shared one counts once.
pub fn sum_space(view: &View) -> (u64, u64) {
    let mut nodes: Vec<_> = view.nodes.iter().filter(|(_, node)| !node.is_removed).collect();
    nodes.sort_by_key(|&(name, node)| (node.space.file_system_id, node.process.is_none(), name));
    nodes.dedup_by_key(|(_, node)| node.space.file_system_id);
    nodes.iter().map(|(_, node)| &node.space).fold((0, 0), |(used_bytes, free_bytes), space| {
        (
            used_bytes.saturating_add(space.get_used_bytes()),
            free_bytes.saturating_add(space.free_bytes),
        )
    })
}

/// Returns the space that the replica on `node` needs beyond what the node has reported. That
/// includes a copy that has finished since the report.
pub fn get_missing_bytes(view: &View, record: &VolumeRecord, node: &Name) -> u64 {
    get_volume_bytes(view, record).saturating_sub(get_replica_bytes(view, record, node))
}

/// The resync that an assigned replica on a live node needs to become a member.
pub struct PendingCopy {
    /// Its node reports that the replica holds no history.
    pub is_blank: bool,
    /// Its node refuses the copy, or will before the copy ends.
    pub lacks_space: bool,
}

pub fn find_pending_copy(view: &View, record: &VolumeRecord, node: &Name) -> Option<PendingCopy> {
    if record.membership.head.as_ref()?.find_member(node).is_some() {
        return None;
    }
    view.find_live_process(node)?;
    let missing_bytes = get_missing_bytes(view, record, node);
    let is_blank = find_usage(view, record, node).is_some_and(|usage| usage.is_blank);
    let space = &view.nodes[node].space;
    let lacks_space = if is_blank {
        missing_bytes > space.get_bytes_above(SpaceThreshold::NewReplica)
    } else {
        space.is_full() || missing_bytes > space.get_bytes_above(SpaceThreshold::Allocation)
    };
    Some(PendingCopy { is_blank, lacks_space })
}

pub fn lacks_space(view: &View, record: &VolumeRecord, node: &Name) -> bool {
    find_pending_copy(view, record, node).is_some_and(|copy| copy.lacks_space)
}

/// Returns whether `node` is outside the head, is up, and reports a blank replica or none.
pub fn has_no_history(view: &View, record: &VolumeRecord, node: &Name) -> bool {
    find_pending_copy(view, record, node).is_some()
        && find_usage(view, record, node).is_none_or(|usage| usage.is_blank)
}
