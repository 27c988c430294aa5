//! A volume's status as the API reports it, with the reason for each replica's state.

use mirrorvol_api::{
    AttachmentStatus, BurstLimit, DiscardedWrites, Protocol, ReplicaState, ReplicaStatus,
    ResyncProgress, ScrubStatus, VolumeLimits, VolumeQuery, VolumeReference, VolumeState,
    VolumeStatus,
};
use mirrorvol_core::{
    attachment::{Attachment, Principal, SocketState},
    id::Name,
    labels::has_labels,
    record::{self, Assignment, IoLimits, VolumeRecord},
};
use mirrorvol_storage::get_image_path;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use super::{
    assessment::{Assessment, is_discarded, is_scrub_pending, may_have_unreported_lag},
    clones::{describe_clone, explain_copy_error, explain_inherited_losses},
    guidance::explain_state,
    lineage::MIXED_IMAGE_DESCRIPTION,
    losses, reverts,
    space::{get_volume_bytes, lacks_space},
};
use crate::{
    observations::{
        find_current_report, find_report, find_unanswered_report, has_changed_disk,
        is_metadata_outdated, is_quarantined,
    },
    view::{DiskState, View},
};

/// Returns the volumes that `query` selects, and their number without its `limit`.
pub fn list_volumes(view: &View, query: &VolumeQuery) -> (Vec<VolumeStatus>, usize) {
    let search = query.search.as_deref().unwrap_or_default().to_ascii_lowercase();
    // A record can name a node that etcd has lost.
    let nodes = query.node.as_ref().map(|it| &view.find_target_nodes(it) | &[it.clone()].into());
    let records = view.volumes.values().map(|stored| &stored.record).filter(|record| {
        query.after.as_deref().is_none_or(|after| record.name.as_str() > after)
            && nodes.as_ref().is_none_or(|nodes| {
                record.membership.assignments.iter().any(|it| nodes.contains(&it.node))
            })
            && query.gateway.as_ref().is_none_or(|gateway| record.attachments.has_gateway(gateway))
            && has_labels(record.get_labels(), &query.label)
            && (search.is_empty() || record.name.as_str().to_ascii_lowercase().contains(&search))
            && (!query.needs_attention || Assessment::new(view, record).needs_attention(view))
    });
    // An assessment of every match would make a listing in pages quadratic in the volumes.
    let mut records: Vec<_> = records.collect();
    if query.after.is_none() {
        records.sort_by_cached_key(|record| {
            let urgency = query.needs_attention.then(|| {
                let assessment = Assessment::new(view, record);
                (
                    assessment.state != VolumeState::Unavailable,
                    !assessment.has_lost_blocks(),
                    record.status.discarded_writes.is_empty(),
                    !assessment.has_quarantined_replica(),
                    assessment.state,
                )
            });
            (!record.name.as_str().eq_ignore_ascii_case(&search), urgency)
        });
    }
    let page = records.iter().take(query.limit.unwrap_or(usize::MAX));
    let statuses = page.map(|record| describe_volume(view, &Assessment::new(view, record)));
    (statuses.collect(), records.len())
}

pub fn describe_volume(view: &View, assessment: &Assessment) -> VolumeStatus {
    let record = assessment.record;
    let replicas = assessment.iter_replicas();
    let replicas = replicas.map(|(entry, state)| describe_replica(view, assessment, entry, state));
    let scrub = &record.status.last_scrub;
    let has_scrub = scrub.replica_count > 0 || !scrub.unread_nodes.is_empty();
    let mut status = VolumeStatus {
        name: record.name.clone(),
        id: record.volume.id.to_string(),
        created_millis: record.specification.properties.as_ref().and_then(|it| it.created_millis),
        labels: record.get_labels().clone(),
        size_bytes: record.volume.size_bytes,
        used_bytes: get_volume_bytes(view, record),
        state: assessment.state,
        owner: assessment.get_attached_gateway().cloned(),
        generation: record.membership.head.as_ref().map_or(0, |head| head.number),
        epoch: record.membership.epoch,
        min_write_replicas: record.specification.min_write_replicas,
        write_quorum: record.specification.write_quorum,
        active_write_quorum: record
            .membership
            .head
            .as_ref()
            .map(|head| head.quorum)
            .unwrap_or_default(),
        replicas: replicas.collect(),
        reason: None,
        waiting_for: Vec::new(),
        options: Vec::new(),
        needs_attention: assessment.needs_attention(view),
        limits: describe_limits(record.specification.limits),
        reserved_gateway: record.membership.reserved_gateway.clone(),
        attachments: record
            .attachments
            .iter_all()
            .map(|it| describe_attachment(&record.name, it))
            .collect(),
        is_shared: record.attachments.is_shared(),
        writer_permit_count: record.specification.writer_permit_count,
        is_importing: record.specification.is_importing,
        revert: reverts::describe_revert(record),
        clone: describe_clone(view, record),
        lost_block_count: losses::count_volume_blocks(record),
        lost_ranges: losses::list_volume_ranges(record),
        lost_snapshot_block_count: losses::count_snapshot_blocks(record),
        unreadable_snapshots: losses::list_unreadable_snapshots(view, record),
        is_loss_check_pending: losses::is_check_pending(record),
        discarded_writes: (record.status.discarded_writes.get_files().iter())
            .map(|file| DiscardedWrites { node: file.node.clone(), path: file.path.clone() })
            .collect(),
        is_scrub_pending: is_scrub_pending(record),
        last_scrub: has_scrub.then(|| ScrubStatus {
            request: scrub.request,
            replica_count: scrub.replica_count,
            unread_nodes: scrub.unread_nodes.clone(),
            repaired_block_count: scrub.repaired_block_count,
            lost_block_count: scrub.lost_block_count,
        }),
    };
    if is_metadata_outdated(view, record) {
        status.reason = Some("its record in etcd may be older than its replicas".into());
        status.options.push("Start all nodes, then run `mirrorvol cluster rebuild`.".into());
    } else if status.needs_attention {
        explain_state(view, assessment, &mut status);
    }
    reverts::explain_revert(record, &mut status);
    explain_copy_error(&mut status);
    explain_inherited_losses(view, record, &mut status);
    if record.specification.is_importing {
        explain_import(record, &mut status);
    }
    status
}

fn explain_import(record: &VolumeRecord, status: &mut VolumeStatus) {
    let name = &status.name;
    let other_reason = status.reason.take().map(|reason| format!("; {reason}")).unwrap_or_default();
    status.state = VolumeState::Unavailable;
    status.reason = Some(format!("its import has not finished{other_reason}"));
    status.options.push("Wait for the import, if it is still running.".into());
    if !reverts::lacks_backup_content(record) {
        status.options.push(format!(
            "If the import succeeded and etcd was restored since, run `mirrorvol volume \
             confirm-import {name}`."
        ));
    }
    status.options.push(format!(
        "If it was interrupted, run `mirrorvol volume delete {} --force`, and repeat it.",
        VolumeReference::Id(record.volume.id)
    ));
}

pub fn describe_limits(limits: IoLimits) -> VolumeLimits {
    let IoLimits { requests_per_second, bytes_per_second, burst } = limits;
    let burst = burst.map(|burst| BurstLimit {
        requests_per_second: burst.requests_per_second,
        duration_seconds: burst.duration_seconds,
    });
    VolumeLimits { requests_per_second, bytes_per_second, burst }
}

pub fn describe_attachment(volume: &Name, attachment: &Attachment) -> AttachmentStatus {
    const ESCAPED: &AsciiSet =
        &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');
    let export = attachment.format_export_name(volume);
    let address = match &attachment.socket {
        Some(SocketState::Listening { address }) => Some(address),
        _ => None,
    };
    let uri = address.map(|address| match &attachment.principal {
        Principal::Certificate { name: Some(_) } => format!("nbds://{address}/{export}"),
        Principal::Certificate { name: None } => format!("nbd://{address}/{export}"),
        Principal::VhostUser(_) => {
            format!("vhost-user://{}", utf8_percent_encode(address, ESCAPED))
        }
        _ => format!("nbd+unix:///{export}?socket={}", utf8_percent_encode(address, ESCAPED)),
    });
    let protocol = match attachment.principal {
        Principal::Process { .. } | Principal::User { .. } => Protocol::NbdUnix,
        Principal::Certificate { .. } => Protocol::NbdTcp,
        Principal::VhostUser(_) => Protocol::VhostUser,
    };
    AttachmentStatus {
        id: attachment.id.to_string(),
        gateway: attachment.gateway.clone(),
        client: attachment.principal.to_string(),
        protocol,
        is_read_only: !attachment.is_writer(),
        is_explicit: attachment.is_explicit(),
        uri,
        socket: address.filter(|_| protocol != Protocol::NbdTcp).cloned(),
        export: address.and(Some(export)).filter(|_| protocol != Protocol::VhostUser),
    }
}

fn describe_replica(
    view: &View,
    assessment: &Assessment,
    assignment: &Assignment,
    state: ReplicaState,
) -> ReplicaStatus {
    let record = assessment.record;
    let node = view.nodes.get(&assignment.node);
    let report = find_current_report(view, record, &assignment.node);
    let progress = report.and_then(|report| report.progress);
    let image_path = node.map(|node| get_image_path(&node.data_dir, record.volume.id));
    ReplicaStatus {
        node: assignment.node.clone(),
        rack: node.map(|node| node.rack.clone()),
        state,
        image_path: image_path.map(|path| path.to_string_lossy().into_owned()),
        is_retiring: assignment.is_retiring,
        is_quarantined: is_quarantined(record, &assignment.node),
        is_discarded: is_discarded(record, &assignment.node),
        reason: explain_replica(view, assessment, &assignment.node, state),
        progress: progress.filter(|_| state == ReplicaState::Resyncing).map(describe_progress),
    }
}

pub fn describe_progress(progress: record::ResyncProgress) -> ResyncProgress {
    let record::ResyncProgress { total_bytes, finished_bytes, copied_bytes } = progress;
    let (region_count, finished_region_count) =
        (total_bytes.div_ceil(1 << 20), finished_bytes >> 20);
    ResyncProgress {
        total_bytes,
        finished_bytes,
        region_count,
        finished_region_count,
        copied_bytes,
    }
}

fn explain_replica(
    view: &View,
    assessment: &Assessment,
    node: &Name,
    state: ReplicaState,
) -> Option<String> {
    let record = assessment.record;
    let report = find_current_report(view, record, node);
    let reported = report.and_then(|entry| entry.reason.as_deref());
    let unanswered = find_unanswered_report(record, node);
    let is_interrupted = report.is_some_and(|entry| entry.state == record::ReplicaState::Resyncing);
    let reason = match (state, view.get_disk_state(node)) {
        (ReplicaState::InSync, _) => return None,
        (_, None) if is_discarded(record, node) => {
            "its node is down, and it is erased when the node starts"
        }
        (_, None) if is_quarantined(record, node) => "its node is down, and it is quarantined",
        (_, None) => "its node is down",
        (_, Some(DiskState::Failed)) => "its node's disk has failed",
        (ReplicaState::Quarantined, _) => reported.unwrap_or("its history has diverged"),
        (_, Some(DiskState::Full)) => "its node's file system is full",
        (ReplicaState::Behind, _) if lacks_space(view, record, node) => {
            "its node's file system is too full for its resync"
        }
        (ReplicaState::Offline, _) => find_report(record, node)
            .and_then(|report| report.reason.as_deref())
            .unwrap_or("the volume's owner cannot reach its node"),
        (ReplicaState::Behind, _) if has_changed_disk(view, record, node) => {
            "its node's disk has changed: data_dir is unmounted, emptied or replaced"
        }
        (ReplicaState::Behind | ReplicaState::Unproven, _) if unanswered.is_some() => {
            let cause = unanswered.and_then(|report| report.reason.as_ref());
            let cause = cause.map(|cause| format!(": {cause}")).unwrap_or_default();
            return Some(format!(
                "its node is registered, but did not answer the volume's last owner{cause}"
            ));
        }
        (ReplicaState::Behind, _) if report.is_some_and(|report| report.is_mixed) => {
            let prefix = reported.map(|reason| format!("{reason}; ")).unwrap_or_default();
            return Some(format!("{prefix}{MIXED_IMAGE_DESCRIPTION}"));
        }
        (ReplicaState::Behind, _) if is_interrupted => "its resync waits for the next owner",
        (ReplicaState::Behind, _) => {
            reported.unwrap_or("it is not a member of the head generation")
        }
        (ReplicaState::Resyncing, _) => return reported.map(str::to_owned),
        (ReplicaState::Unproven, _) if may_have_unreported_lag(view, record) => {
            reported.unwrap_or("etcd has an alarm, so the owner cannot report a member that lags")
        }
        (ReplicaState::Unproven, _) => {
            reported.unwrap_or("no live owner has confirmed it in the head generation")
        }
    };
    Some(reason.to_owned())
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::id::join_names;

    use super::*;
    use crate::fixture::Fleet;

    #[test]
    fn wait_after_an_etcd_restart_names_an_unassigned_node_with_a_hung_disk() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.add_node(3, 0);
        fleet.set_disk_state("node-3-0", DiskState::Failed);
        fleet.stop_node("node-0-0");
        fleet.start_node("node-0-0");
        fleet.view.continuity.terms.first.raft_term += 1;
        fleet.view.continuity.witness_check = mirrorvol_core::witness::WitnessCheck::Pending;
        let status =
            describe_volume(&fleet.view, &Assessment::new(&fleet.view, fleet.get_record()));
        assert_eq!(join_names(&status.waiting_for), "node-3-0");
    }
}
