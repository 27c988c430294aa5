//! The space that volumes use and that their copies need, from the nodes' reports.

use mirrorvol_core::{
    id::Name,
    record::VolumeRecord,
    store::space::{ReplicaUsage, SpaceThreshold},
};

use crate::view::View;

fn find_usage<'a>(view: &'a View, record: &VolumeRecord, node: &Name) -> Option<&'a ReplicaUsage> {
    view.nodes.get(node)?.space.find_replica(record.volume.id)
}

pub fn get_replica_bytes(view: &View, record: &VolumeRecord, node: &Name) -> u64 {
    find_usage(view, record, node).map_or(0, |usage| usage.used_bytes)
}

/// Returns the space that one replica needs: that of the head's largest member.
pub fn get_volume_bytes(view: &View, record: &VolumeRecord) -> u64 {
    let members = record.head.iter().flat_map(|head| &head.members);
    members.map(|member| get_replica_bytes(view, record, &member.node)).max().unwrap_or(0)
}

/// The resync that an assigned replica on a live node needs to become a member.
pub struct PendingCopy {
    /// The space that it has yet to allocate, at least.
    pub missing_bytes: u64,
    /// The replica has never been complete, so it holds no history.
    pub is_blank: bool,
    /// Its node refuses the copy, or will before the copy ends.
    pub lacks_space: bool,
}

pub fn find_pending_copy(view: &View, record: &VolumeRecord, node: &Name) -> Option<PendingCopy> {
    if record.head.as_ref()?.find_member(node).is_some() {
        return None;
    }
    view.find_live_process(node)?;
    let missing_bytes =
        get_volume_bytes(view, record).saturating_sub(get_replica_bytes(view, record, node));
    let is_blank = find_usage(view, record, node).is_none_or(|usage| usage.is_blank);
    let space = &view.nodes[node].space;
    let lacks_space = if is_blank {
        missing_bytes > space.get_bytes_above(SpaceThreshold::NewReplica)
    } else {
        space.is_full() || missing_bytes > space.get_bytes_above(SpaceThreshold::Allocation)
    };
    Some(PendingCopy { missing_bytes, is_blank, lacks_space })
}

pub fn lacks_space(view: &View, record: &VolumeRecord, node: &Name) -> bool {
    find_pending_copy(view, record, node).is_some_and(|copy| copy.lacks_space)
}
