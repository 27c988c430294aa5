//! Volumes as text.

use mirrorvol_api::{ReplicaState, ReplicaStatus, ScrubStatus, VolumeStatus};

use super::attachment::render_attachments;
use super::clones::render_clone;
use super::losses::{render_snapshot_losses, render_volume_losses};
use super::{
    format::{
        build_row, build_state_cell, format_bytes, format_count, format_list, format_optional,
        format_percent, format_state, format_time, render_table,
    },
    labels::render_labels,
    limits::render_limits,
};

pub fn render_list(volumes: &[VolumeStatus]) -> String {
    let rows = volumes.iter().map(|volume| {
        let replicas = volume.replicas.iter().map(|replica| match replica.state {
            ReplicaState::InSync => replica.node.to_string(),
            state => format!("{} ({})", replica.node, format_state(state)),
        });
        build_row![
            &volume.name,
            format_bytes(volume.size_bytes),
            format_bytes(volume.used_bytes),
            build_state_cell(volume.state),
            format_optional(volume.owner.as_ref()),
            volume.generation,
            format_list(replicas),
            render_labels(&volume.labels),
        ]
    });
    render_table(
        &["NAME", "SIZE", "USED", "STATE", "OWNER", "GENERATION", "REPLICAS", "LABELS"],
        rows,
    )
}

pub fn render_status(volume: &VolumeStatus) -> String {
    let size = format!("{} ({} bytes)", format_bytes(volume.size_bytes), volume.size_bytes);
    let mut fields = vec![
        build_row!["Volume:", &volume.name],
        build_row!["State:", build_state_cell(volume.state)],
    ];
    let last_scrub = volume.last_scrub.as_ref().map(render_scrub);
    let optional_fields = [
        ("Reason:", volume.reason.clone()),
        ("Waiting for:", Some(format_list(&volume.waiting_for))),
        ("Lost blocks:", render_volume_losses(volume)),
        ("Lost in snapshots:", render_snapshot_losses(volume)),
        ("Id:", Some(volume.id.clone())),
        ("Created:", volume.created_millis.map(format_time)),
        ("Labels:", Some(render_labels(&volume.labels))),
        ("Size:", Some(size)),
        ("Used:", Some(format_bytes(volume.used_bytes))),
        ("Cloned from:", volume.clone.as_ref().map(render_clone)),
        ("Owner:", Some(format_optional(volume.owner.as_ref()))),
        ("Reserved for:", volume.reserved_gateway.as_ref().map(ToString::to_string)),
        ("Shared:", volume.is_shared.then(|| "several clients may write".into())),
        ("Generation:", Some(format!("{} (epoch {})", volume.generation, volume.epoch))),
        ("Writes need:", Some(format_count(volume.min_write_replicas, "replica"))),
        (
            "Write quorum:",
            Some(match (volume.write_quorum, volume.active_write_quorum) {
                (chosen, active) if chosen == active => chosen.to_string(),
                (chosen, active) => format!("{chosen} ({active} in this generation)"),
            }),
        ),
        ("Limits:", Some(render_limits(&volume.limits))),
        ("Scrub:", if volume.is_scrub_pending { Some("pending".into()) } else { last_scrub }),
    ];
    fields.extend(optional_fields.into_iter().filter_map(|(label, value)| {
        Some(build_row![label, value.filter(|value| !value.is_empty())?])
    }));

    let replicas = volume.replicas.iter().map(|replica| {
        let (rack, state) =
            (format_optional(replica.rack.as_ref()), build_state_cell(replica.state));
        build_row![&replica.node, rack, state, describe_replica(replica)]
    });
    let mut sections = vec![
        render_table(&[], fields),
        render_table(&["NODE", "RACK", "STATE", "DETAIL"], replicas),
    ];
    if !volume.attachments.is_empty() {
        sections.push(render_attachments(&volume.attachments));
    }
    if !volume.options.is_empty() {
        let lines = volume.options.iter().map(|option| format!("\n  - {option}"));
        sections.push(format!("Options, the safest first:{}", lines.collect::<String>()));
    }
    sections.join("\n\n")
}

fn describe_replica(replica: &ReplicaStatus) -> String {
    let progress = replica.progress.map(|progress| {
        let percent = format_percent(progress.finished_bytes, progress.total_bytes);
        format!("{percent} of {}", format_bytes(progress.total_bytes))
    });
    let retiring = replica.is_retiring.then(|| "being replaced".to_owned());
    let details = [progress, replica.reason.clone(), retiring];
    details.into_iter().flatten().collect::<Vec<_>>().join("; ")
}

pub fn render_scrub(scrub: &ScrubStatus) -> String {
    let counts = format!(
        "{} read, {} repaired, {} lost",
        format_count(scrub.replica_count, "replica"),
        format_count(scrub.repaired_block_count, "block"),
        scrub.lost_block_count
    );
    match scrub.unread_nodes.as_slice() {
        [] => counts,
        nodes => format!("{counts}; not read: {}", mirrorvol_core::id::join_names(nodes)),
    }
}
