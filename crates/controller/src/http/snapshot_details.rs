//! The fields of a `SnapshotStatus` that its volume's record does not have: its space, its group, and
//! the losses of a clone's ancestors.

use std::collections::HashMap;

use futures_util::future::join_all;
use mirrorvol_api::SnapshotStatus;
use mirrorvol_core::{id::Name, snapshot::Snapshot};
use mirrorvol_policy::clones::list_unreadable_snapshots;

use crate::context::Context;

pub fn format_group_id(group_id: &u64) -> String {
    format!("{group_id:016x}")
}

/// Fills in `used_bytes`, `group_snapshots` and a clone's `lost_ranges`. Each of `snapshots` has its
/// volume's name.
pub async fn add_details(
    context: &Context,
    mut snapshots: Vec<(&Name, &mut SnapshotStatus)>,
    is_paged: bool,
) {
    add_group_snapshots(context, &mut snapshots);
    let volumes = snapshots.chunk_by_mut(|left, right| left.0 == right.0).map(async |snapshots| {
        let stored = context.watcher.read_state().view.volumes.get(snapshots[0].0).cloned();
        let Some(stored) = stored else { return };
        if stored.record.needs_parent() {
            for it in list_unreadable_snapshots(&context.watcher.read_state().view, &stored.record)
            {
                let found = snapshots.iter_mut().find(|(_, status)| status.name == it.name);
                found
                    .into_iter()
                    .for_each(|(_, status)| status.lost_ranges.clone_from(&it.lost_ranges));
            }
        }
        let mut statuses = HashMap::<_, _>::from_iter(
            snapshots.iter_mut().map(|(_, status)| (status.id.clone(), &mut status.used_bytes)),
        );
        let is_selected = |snapshot: &Snapshot| statuses.contains_key(&snapshot.id.to_string());
        for (id, used_bytes) in
            context.snapshot_space.measure_snapshots(&stored.record, is_selected, is_paged).await
        {
            statuses.get_mut(&id.to_string()).into_iter().for_each(|it| **it = Some(used_bytes));
        }
    });
    join_all(Vec::from_iter(volumes)).await;
}

pub fn add_group_snapshots(context: &Context, snapshots: &mut [(&Name, &mut SnapshotStatus)]) {
    let group_ids = snapshots.iter().filter_map(|(_, status)| status.group_id.as_deref());
    let group_ids = group_ids.filter_map(|id| u64::from_str_radix(id, 16).ok());
    let mut groups = HashMap::<_, _>::from_iter(group_ids.map(|id| (id, Vec::new())));
    if groups.is_empty() {
        return;
    }
    for (volume, stored) in &context.watcher.read_state().view.volumes {
        for snapshot in &stored.record.snapshots.published {
            let group = snapshot.group_id.and_then(|id| groups.get_mut(&id));
            group.into_iter().for_each(|it| it.push((volume.clone(), snapshot.name.clone())));
        }
    }
    let groups =
        HashMap::<_, _>::from_iter(groups.iter().map(|(id, it)| (format_group_id(id), it)));
    for (own_volume, status) in snapshots {
        let members = status.group_id.iter().flat_map(|id| groups[id]);
        let others = members.filter(|(volume, _)| volume != *own_volume);
        status.group_snapshots = others.map(|(volume, name)| format!("{volume}@{name}")).collect();
    }
}
