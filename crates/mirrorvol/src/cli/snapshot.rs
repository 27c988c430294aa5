//! `mirrorvol snapshot`.

use anyhow::{Result, ensure};
use clap::Subcommand;
use mirrorvol_api::{
    ByteRange, CreateGroupMember, CreateSnapshot, CreateSnapshotGroup, CreationState,
    DiffSnapshots, Empty, MAX_DIFF_RANGE_COUNT, SnapshotStatus, routes,
};
use mirrorvol_core::{id::Name, snapshot::SnapshotName};

use super::{
    Context,
    format::{build_row, format_bytes, format_list, format_time, render_table},
    snapshot_list::{describe_state, format_used_bytes, print_all_snapshots},
};

#[derive(Subcommand)]
pub enum SnapshotCommand {
    /// Take a snapshot. Every gateway exports it read-only under this name
    Create {
        /// Several form a group: one point in time, on all their volumes or on none
        #[arg(value_name = "NAME@SNAPSHOT", required = true)]
        names: Vec<SnapshotName>,
    },
    /// List a volume's snapshots, oldest first, or those of all volumes
    List {
        name: Option<Name>,
        /// Only the snapshots of volumes with this label. Repeat it to require several
        #[arg(long, value_name = "KEY[=VALUE]", conflicts_with = "name")]
        label: Vec<String>,
    },
    /// List the ranges that changed between two snapshots of a volume
    Diff {
        #[arg(value_name = "NAME@OLD")]
        old: SnapshotName,
        #[arg(value_name = "NAME@NEW")]
        new: SnapshotName,
    },
    /// Give a detached volume the content of its snapshot. All snapshots remain
    Revert(super::revert::RevertOptions),
    /// Delete a snapshot. Its clients' reads then fail
    Delete {
        #[arg(value_name = "NAME@SNAPSHOT")]
        name: SnapshotName,
        /// Confirm the deletion
        #[arg(long)]
        yes: bool,
    },
}

pub async fn run_command(context: &Context, command: SnapshotCommand) -> Result<()> {
    let api = &context.api;
    match command {
        SnapshotCommand::Create { names } => {
            let [name] = &names[..] else { return create_group(context, &names).await };
            let request = CreateSnapshot { name: name.snapshot.clone() };
            let status = api.call_route(routes::CREATE_SNAPSHOT, &[&name.volume], &request).await?;
            context.print_result(&status, |_| format!("Created {name}."))
        }
        SnapshotCommand::List { name: None, label } => print_all_snapshots(context, label).await,
        SnapshotCommand::List { name: Some(name), .. } => {
            let snapshots = api.fetch_value(routes::LIST_SNAPSHOTS, &[&name]).await?;
            context.print_result(&snapshots, |snapshots| render_snapshots(snapshots))
        }
        SnapshotCommand::Diff { old, new } => {
            context.print_result(&fetch_changes(context, old, new).await?, |ranges| {
                let rows = ranges.iter().map(|it| build_row![it.offset_bytes, it.length_bytes]);
                render_table(&["OFFSET", "LENGTH"], rows)
            })
        }
        SnapshotCommand::Revert(options) => super::revert::revert_volume(context, options).await,
        SnapshotCommand::Delete { name, yes } => {
            ensure!(
                yes,
                "this would permanently delete {name}. Nothing was changed: add --yes to confirm"
            );
            let names = [&name.volume, &name.snapshot];
            let response = api.call_route(routes::DELETE_SNAPSHOT, &names, &Empty {}).await?;
            context.print_result(&response, |_| format!("Deleted {name}."))
        }
    }
}

async fn create_group(context: &Context, names: &[SnapshotName]) -> Result<()> {
    let members = names.iter().cloned().map(|SnapshotName { volume, snapshot }| {
        CreateGroupMember { volume, volume_id: None, name: snapshot }
    });
    let request = CreateSnapshotGroup { snapshots: members.collect() };
    let group = context.api.call_route(routes::CREATE_SNAPSHOT_GROUP, &[], &request).await?;
    let names = format_list(names.iter().map(ToString::to_string));
    context.print_result(&group, |_| format!("Created {names} at one point in time."))
}

fn render_snapshots(snapshots: &[SnapshotStatus]) -> String {
    let rows = snapshots.iter().map(|it| {
        let attachments = it.attachments.iter().map(|it| format!("{} on {}", it.id, it.gateway));
        let state = describe_state(it);
        let prefix = if it.creation == CreationState::Complete { "" } else { "after " };
        let (size, time) =
            (format_bytes(it.size_bytes), format!("{prefix}{}", format_time(it.created_millis)));
        let used = format_used_bytes(it);
        let group = format_list(it.group_snapshots.iter().cloned());
        build_row![&it.name, size, used, time, state, group, format_list(attachments)]
    });
    let mut text =
        render_table(&["NAME", "SIZE", "USED", "CREATED", "STATE", "GROUP", "ATTACHMENTS"], rows);
    for snapshot in snapshots.iter().filter(|it| !it.is_damaged && !it.lost_ranges.is_empty()) {
        text += &format!("\n\nSnapshot {} has unreadable blocks within:", snapshot.name);
        for ByteRange { offset_bytes, length_bytes } in &snapshot.lost_ranges {
            text += &format!("\n  {length_bytes} bytes at offset {offset_bytes}");
        }
    }
    text
}

async fn fetch_changes(
    context: &Context,
    old: SnapshotName,
    new: SnapshotName,
) -> Result<Vec<ByteRange>> {
    ensure!(old.volume == new.volume, "{old} and {new} belong to different volumes");
    let snapshots = context.api.fetch_value(routes::LIST_SNAPSHOTS, &[&new.volume]).await?;
    let [base_id, snapshot_id] = [&old.snapshot, &new.snapshot].map(|name| {
        let found = snapshots.iter().find(|it| it.name == *name);
        Some(found.map(|it| it.id.clone()).unwrap_or_default())
    });
    let mut query = DiffSnapshots { base: old.snapshot, offset_bytes: 0, base_id, snapshot_id };
    let (names, mut ranges) = ([&new.volume, &new.snapshot], Vec::new());
    loop {
        let page = context.api.call_route(routes::DIFF_SNAPSHOTS, &names, &query).await?;
        let last = page.get(MAX_DIFF_RANGE_COUNT - 1);
        let next_offset = last.map(|range| range.offset_bytes + range.length_bytes);
        ranges.extend(page);
        match next_offset {
            Some(offset_bytes) => query.offset_bytes = offset_bytes,
            None => return Ok(ranges),
        }
    }
}
