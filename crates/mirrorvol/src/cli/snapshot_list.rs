//! `mirrorvol snapshot list` without a volume.

use anyhow::Result;
use mirrorvol_api::{CreationState, SnapshotQuery, SnapshotStatus, VolumeSnapshot, routes};

use super::{
    Context,
    format::{build_row, format_bytes, format_time, render_table},
};

fn format_name(entry: &VolumeSnapshot) -> String {
    format!("{}@{}", entry.volume, entry.snapshot.name)
}

pub async fn print_all_snapshots(context: &Context, label: Vec<String>) -> Result<()> {
    let (mut query, mut entries) = (SnapshotQuery { label, ..Default::default() }, Vec::new());
    loop {
        let page = context.api.call_route(routes::LIST_ALL_SNAPSHOTS, &[], &query).await?;
        let is_last_page = page.len() < query.limit;
        query.after = page.last().map(format_name);
        entries.extend(page);
        if is_last_page {
            break;
        }
    }
    context.print_result(&entries, |entries| {
        let rows = entries.iter().map(|entry @ VolumeSnapshot { snapshot, .. }| {
            let (created, size) =
                (format_time(snapshot.created_millis), format_bytes(snapshot.size_bytes));
            build_row![
                format_name(entry),
                created,
                size,
                format_used_bytes(snapshot),
                describe_state(snapshot)
            ]
        });
        render_table(&["NAME", "CREATED", "SIZE", "USED", "STATE"], rows)
    })
}

pub fn describe_state(snapshot: &SnapshotStatus) -> &'static str {
    match snapshot.creation {
        _ if snapshot.is_damaged => "damaged",
        _ if !snapshot.lost_ranges.is_empty() => "incomplete",
        CreationState::Complete => "ready",
        CreationState::Pending => "pending",
        CreationState::Unconfirmed => "unconfirmed",
    }
}

pub fn format_used_bytes(snapshot: &SnapshotStatus) -> String {
    snapshot.used_bytes.map_or("-".into(), format_bytes)
}
