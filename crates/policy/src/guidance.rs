//! Why a volume needs attention, and what the operator can do about it, the safest option first.

use std::cmp::Reverse;

use mirrorvol_api::{ReplicaState, VolumeState, VolumeStatus};
use mirrorvol_core::{
    counter::Sequence,
    id::{Name, join_names},
    lineage::{Generation, GenerationId, Position},
    record::{
        ABSENT_QUARANTINE_REASON, Branch, REPLICA_COUNT, ReplicaState as ReportedState,
        VolumeRecord,
    },
    store::space::SpaceThreshold,
};

use super::assessment::{Assessment, is_discarded, is_head_member};
use crate::{
    choice::format_export_command,
    lineage::MIXED_IMAGE_DESCRIPTION,
    losses::explain_losses,
    observations::{find_current_report, find_report, is_quarantined},
    prediction::find_wait,
    remedies::{list_nodes, list_remedies, needs_space},
    space::get_volume_bytes,
    view::View,
    wait_status::explain_wait,
};

/// Sets the `reason`, `waiting_for` and `options` of `status`.
pub fn explain_state(view: &View, assessment: &Assessment, status: &mut VolumeStatus) {
    let record = assessment.record;
    status.reason = Some(match assessment.state {
        VolumeState::Unavailable => {
            let (reason, can_proceed) = explain_wait(view, assessment, status);
            if !can_proceed {
                status.options.extend(list_promotion_options(view, assessment));
            }
            reason
        }
        VolumeState::ReadOnly => {
            status.waiting_for = list_unwritable_nodes(view, assessment);
            status.options = list_read_only_options(view, assessment, &status.waiting_for);
            let minimum = record.specification.min_write_replicas;
            let racks = if record.membership.has_shared_rack { " in distinct racks" } else { "" };
            format!("fewer than min_write_replicas ({minimum}) replicas{racks} can take writes")
        }
        VolumeState::Degraded if record.membership.head.is_none() => "it is being created".into(),
        VolumeState::Degraded => {
            status.options =
                list_remedies(view, assessment, &list_unwritable_nodes(view, assessment));
            let in_sync_count = assessment.count_replicas(ReplicaState::InSync);
            let full_nodes = list_nodes(assessment, |node, _| needs_space(view, assessment, node));
            let summary = format!("{in_sync_count} of {REPLICA_COUNT} replicas are in sync");
            let summary = match join_names(&full_nodes).as_str() {
                "" => summary,
                nodes => format!("{summary}; the file system is full on {nodes}"),
            };
            summary + &explain_awaited_disks(view, record, status).unwrap_or_default()
        }
        VolumeState::Healthy if assessment.has_lost_blocks() => {
            format!("{REPLICA_COUNT} replicas are in sync")
        }
        VolumeState::Healthy if assessment.lacks_rack_diversity(view) => {
            let option = "Start or add a node in a third rack. A replica then moves there.";
            status.options.push(option.into());
            format!("its replicas in sync are in fewer than {REPLICA_COUNT} racks")
        }
        VolumeState::Healthy if assessment.has_quarantined_replica() => {
            "a diverged replica is quarantined".into()
        }
        VolumeState::Healthy => format!("{REPLICA_COUNT} replicas are in sync"),
    });
    if !status.discarded_writes.is_empty() {
        explain_discarded_writes(status);
    }
    explain_losses(view, assessment, status);
    status.options.extend(list_quarantine_options(assessment));
    let needs_node = record.membership.assignments.len() < REPLICA_COUNT
        || record
            .membership
            .assignments
            .iter()
            .any(|entry| needs_space(view, assessment, &entry.node));
    let option = match assessment.state {
        VolumeState::ReadOnly => "Add a node in another rack. It then gets a new replica.",
        VolumeState::Degraded if needs_node => {
            "No other node can take a replica. Add a node with enough free space, or free some on \
             a node in the rack that needs one. A node in maintenance takes none until that is ended."
        }
        _ => return,
    };
    if !has_spare_node(view, assessment) {
        status.options.push(option.into());
    }
}

/// A majority keeps serving after an etcd restart, but adds no member before the record is confirmed.
/// Returns the end of the reason, if that confirmation needs a former disk.
fn explain_awaited_disks(
    view: &View,
    record: &VolumeRecord,
    status: &mut VolumeStatus,
) -> Option<String> {
    if view.continuity.covers_record(record) {
        return None;
    }
    let wait = find_wait(view, record).filter(|wait| !wait.former_disks.is_empty())?;
    let nodes = join_names(&wait.former_disks);
    let removals = (wait.former_disks.iter())
        .map(|node| format!("`mirrorvol node remove {node} --former-disk`"));
    status.options.push(format!(
        "Mount the former disk at the data_dir of {nodes}, and restart each node. If that disk is \
         lost for good, run {}.",
        Vec::from_iter(removals).join(" and ")
    ));
    status.waiting_for = wait.former_disks;
    Some(format!(
        "; all of etcd has restarted, and no resync ends until the former disk of {nodes} has \
         excluded a restore"
    ))
}

/// Returns a sentence to append if a client would make the controller refuse a choice of history.
fn describe_client_precondition(record: &VolumeRecord) -> &'static str {
    let has_client = !record.attachments.is_empty();
    if has_client { " Stop the guest first, and detach it." } else { "" }
}

fn list_quarantine_options(assessment: &Assessment) -> Vec<String> {
    let (record, volume) = (assessment.record, &assessment.record.name);
    let (discarded, undecided): (Vec<_>, Vec<_>) =
        (list_nodes(assessment, |node, _| is_quarantined(record, node)).into_iter())
            .partition(|node| is_discarded(record, node));
    let mut options = Vec::new();
    if !undecided.is_empty() {
        options.push(format!(
            "Choose between the volume's history and the quarantined one on {}. `mirrorvol volume \
             lineage {volume}` shows the writes of each since the fork.{}",
            join_names(&undecided),
            if record.attachments.is_empty() {
                ""
            } else {
                " To keep the quarantined one, stop the guest first, and detach it."
            }
        ));
        for node in undecided.iter().filter(|node| lacks_quarantined_replica(record, node)) {
            options.push(format!(
                "The present disk of {node} lacks its quarantined replica. Mount the former disk, and \
                 restart the node. If that disk is lost for good, keep the volume's history."
            ));
        }
        options.extend(list_resolution_steps(assessment, &undecided));
    }
    if !discarded.is_empty() {
        options.push(format!(
            "The quarantined history on {} was discarded, and is erased when its node starts. To \
             save it, copy that node's data_dir before you start the node.",
            join_names(&discarded)
        ));
    }
    options
}

fn lacks_quarantined_replica(record: &VolumeRecord, node: &Name) -> bool {
    find_report(record, node)
        .is_some_and(|it| it.reason.as_deref() == Some(ABSENT_QUARANTINE_REASON))
}

/// Returns the quarantined replica with the latest position, or the nodes that must start before it
/// can be determined and read. Sequences order only the replicas of one generation.
fn select_quarantined_replica(assessment: &Assessment, nodes: &[Name]) -> Result<Name, Vec<Name>> {
    let record = assessment.record;
    let find_branch =
        |node: &Name| record.membership.quarantined.iter().find(|it| it.node == *node);
    let branches: Vec<_> = nodes.iter().filter_map(find_branch).collect();
    let is_online = |node: &Name| {
        assessment.get_replica_state(node) != Some(ReplicaState::Offline)
            && !lacks_quarantined_replica(record, node)
    };
    let find_generation_number = |branch: &Branch| {
        let peers =
            branches.iter().filter(|it| it.position.generation == branch.position.generation);
        let number =
            peers.clone().find_map(|it| find_report(record, &it.node)?.last_generation_number);
        let needs_no_number =
            peers.count() == branches.len() || branch.position.generation == GenerationId::NONE;
        number.or(needs_no_number.then_some(0))
    };
    let unordered = branches.iter().filter(|branch| find_generation_number(branch).is_none());
    let unordered: Vec<_> = unordered.map(|branch| branch.node.clone()).collect();
    let latest = branches.iter().rev().max_by_key(|branch| {
        let is_intact = branch.resync_epoch.is_none();
        (
            find_generation_number(branch),
            is_intact,
            branch.position.sequence,
            is_online(&branch.node),
        )
    });
    match latest.filter(|_| unordered.is_empty()) {
        Some(branch) if is_online(&branch.node) => Ok(branch.node.clone()),
        Some(branch) => Err(vec![branch.node.clone()]),
        None => Err(unordered),
    }
}

/// Returns a replica that has all of the volume's history, or the nodes that must start first.
fn select_current_replica(assessment: &Assessment) -> Result<Name, Vec<Name>> {
    let record = assessment.record;
    // A read-only volume commits no generation, so a restarted member follows the owner as `Behind`.
    let is_restarted_follower = |node: &Name| {
        assessment.state == VolumeState::ReadOnly
            && is_head_member(record, node)
            && find_report(record, node).is_some_and(|report| {
                report.state == ReportedState::Behind && report.last_sequence.is_none()
            })
    };
    let in_sync = list_nodes(assessment, |_, state| state == ReplicaState::InSync);
    let restarted = list_nodes(assessment, |node, state| {
        state == ReplicaState::Behind && is_restarted_follower(node)
    });
    let list_members = |expected| {
        list_nodes(assessment, |node, state| {
            state == expected && is_head_member(record, node) && !is_quarantined(record, node)
        })
    };
    let offline = list_members(ReplicaState::Offline);
    let latest_unproven = list_members(ReplicaState::Unproven).into_iter().max_by_key(|node| {
        find_report(record, node)
            .map(|it| (!it.is_mixed, it.state == ReportedState::InSync, it.last_sequence))
    });
    let latest_unproven = latest_unproven.filter(|_| offline.is_empty());
    in_sync.into_iter().chain(restarted).chain(latest_unproven).next().ok_or(offline)
}

/// Returns the last position that `record` knows of the quarantined or current replica on `node`.
fn find_position(record: &VolumeRecord, node: &Name) -> Position {
    let branch = record.membership.quarantined.iter().find(|branch| branch.node == *node);
    let sequence = record
        .get_head_acked_position()
        .map_or(Sequence::ZERO, |acked_position| acked_position.position.sequence);
    branch.map_or(Position { generation: record.get_head_id(), sequence }, |branch| branch.position)
}

fn list_resolution_steps(assessment: &Assessment, quarantined_nodes: &[Name]) -> Vec<String> {
    let volume = &assessment.record.name;
    let member = select_current_replica(assessment);
    let quarantined = select_quarantined_replica(assessment, quarantined_nodes);
    let (mut preconditions, mut steps) = (Vec::new(), Vec::new());
    if let Ok(latest) = &quarantined {
        preconditions.extend(describe_other_branches(assessment, quarantined_nodes, latest));
    }
    for (side, kept, erased) in
        [("volume's", &member, &quarantined), ("quarantined", &quarantined, &member)]
    {
        let describe_resolution = |kept: &Name| {
            format!(
                "`mirrorvol volume resolve {volume} --keep {kept}` shows which writes and snapshots \
                 are erased, and how to confirm it."
            )
        };
        match (kept, erased) {
            (Err(nodes), _) if nodes.is_empty() => {}
            (Err(nodes), _) => preconditions.push(format!(
                "Start or reconnect {} first, to compare, save or keep the {side} history.",
                join_names(nodes)
            )),
            (Ok(kept), Ok(erased)) => steps.push(format!(
                "To keep the {side} history, save the other with {}. Then {}",
                format_export_command(volume, erased, find_position(assessment.record, erased)),
                describe_resolution(kept)
            )),
            (Ok(kept), Err(_)) => steps.push(format!(
                "To keep the {side} history without a copy of the other: {}",
                describe_resolution(kept)
            )),
        }
    }
    [preconditions, steps].concat()
}

/// Replicas whose last generations differ may be on different branches, which the record does not show.
fn describe_other_branches(
    assessment: &Assessment,
    nodes: &[Name],
    latest: &Name,
) -> Option<String> {
    let branches = &assessment.record.membership.quarantined;
    let generation = branches.iter().find(|it| it.node == *latest)?.position.generation;
    let others = branches
        .iter()
        .filter(|it| nodes.contains(&it.node) && it.position.generation != generation);
    let others = join_names(others.map(|it| &it.node));
    (!others.is_empty()).then(|| {
        format!(
            "{others} ended in another generation than {latest}, and may hold writes that it lacks. \
             Start their nodes. The preview of `volume resolve` then names each history to save."
        )
    })
}

fn explain_discarded_writes(status: &mut VolumeStatus) {
    let reason = status.reason.take().unwrap_or_default();
    status.reason =
        Some(format!("{reason}; writes that the guest may have flushed were discarded"));
    let files = status.discarded_writes.iter().map(|it| format!("{} on {}", it.path, it.node));
    status.options.push(format!(
        "Check the guest's data, and then run `mirrorvol volume acknowledge {}`. The discarded \
         writes are saved in {}. Do not replay them: they would replace later writes (runbook: \
         \"Discarded writes\").",
        status.name,
        files.collect::<Vec<_>>().join(", ")
    ));
}

fn list_unwritable_nodes(view: &View, assessment: &Assessment) -> Vec<Name> {
    list_nodes(assessment, |node, state| {
        let is_full = needs_space(view, assessment, node);
        (is_full || state == ReplicaState::Offline) && !is_quarantined(assessment.record, node)
    })
}

/// Returns whether a node outside the racks of the volume's usable replicas accepts a new one.
fn has_spare_node(view: &View, assessment: &Assessment) -> bool {
    let usable = assessment
        .iter_replicas()
        .filter(|&(entry, state)| is_usable(state) && !needs_space(view, assessment, &entry.node));
    let used_bytes = get_volume_bytes(view, assessment.record);
    let locations = view.select_distinct_racks(usable.map(|(assignment, _)| assignment));
    view.nodes.iter().any(|(name, node)| {
        node.accepts_replicas()
            && node.space.get_bytes_above(SpaceThreshold::NewReplica) > used_bytes
            && assessment.record.find_assignment(name).is_none()
            && locations.iter().all(|&(_, rack)| *rack != node.rack)
    })
}

fn is_usable(state: ReplicaState) -> bool {
    !matches!(state, ReplicaState::Offline | ReplicaState::Quarantined)
}

fn list_read_only_options(view: &View, assessment: &Assessment, awaited: &[Name]) -> Vec<String> {
    let returning = list_nodes(assessment, |node, state| {
        matches!(state, ReplicaState::Behind | ReplicaState::Resyncing) && !awaited.contains(node)
    });
    // A resync starts only if it leads to a generation with `min_write_replicas` members.
    let usable = list_nodes(assessment, |node, state| is_usable(state) && !awaited.contains(node));
    let mut options = list_remedies(view, assessment, awaited);
    if assessment.record.membership.head.as_ref().is_some_and(Generation::is_forced) {
        let warning = " A replica with writes that the promoted one lacks is quarantined.";
        options.iter_mut().for_each(|option| option.push_str(warning));
    }
    if !returning.is_empty() && assessment.record.has_min_write_racks(usable.iter()) {
        options.insert(0, format!("Wait for the resync of {}.", join_names(&returning)));
    } else if has_spare_node(view, assessment) {
        options.push("Wait for a new replica, which the controller adds in another rack.".into());
    }
    options
}

fn list_promotion_options(view: &View, assessment: &Assessment) -> Vec<String> {
    let (record, volume, mut options) = (assessment.record, &assessment.record.name, Vec::new());
    let snapshot_risk = match join_names(record.snapshots.published.iter().map(|it| &it.name)) {
        names if names.is_empty() => names,
        names => format!(" It also names which of these snapshots are lost: {names}."),
    };
    let precondition = snapshot_risk + describe_client_precondition(record);
    // A replica without a generation cannot be promoted. A later generation loses fewer writes.
    let live_nodes = list_nodes(assessment, |_, state| is_usable(state));
    let reports = live_nodes.iter().map(|node| find_current_report(view, record, node));
    let Some(reports) = reports.collect::<Option<Vec<_>>>() else {
        options.push(format!(
            "Choose a replica from `mirrorvol volume lineage {volume}`, and give up the writes that \
             it lacks. `mirrorvol volume force-promote {volume} --node NODE` shows the loss, and how \
             to confirm it.{precondition}"
        ));
        return options;
    };
    let mut candidates: Vec<_> = (reports.into_iter())
        .filter_map(|report| Some((report.last_generation_number?, report.last_sequence, report)))
        .collect();
    candidates
        .sort_by_key(|&(number, sequence, report)| (report.is_mixed, Reverse((number, sequence))));
    let start_sequence =
        record.membership.head.as_ref().map_or(Sequence::ZERO, |head| head.start_sequence);
    let acked_sequence =
        record.get_head_acked_position().map_or(start_sequence, |it| it.position.sequence);
    let stored_write =
        record.membership.stored_positions.find_write_after(record.get_head_id(), acked_sequence);
    let known_sequence = stored_write.map_or(acked_sequence, |(_, sequence)| sequence);
    options.extend(candidates.iter().map(|&(number, sequence, report)| {
        let node = &report.node;
        let loss = match sequence.map(|sequence| known_sequence.count_writes_since(sequence)) {
            // A resync installs later blocks, and snapshots add writes of their own.
            Some(write_count @ 1..) if !report.is_mixed && record.volume.snapshot_area.is_none() => {
                format!("at least {write_count}")
            }
            _ => "their number is unknown".into(),
        };
        let risk = match report.is_mixed {
            true => format!(" It is {MIXED_IMAGE_DESCRIPTION}, which can corrupt a file system."),
            false => String::new(),
        };
        format!(
            "Give up the writes that {node} (generation {number}) lacks: {loss}.{risk} `mirrorvol volume \
             force-promote {volume} --node {node}` shows the loss, and how to confirm it.{precondition}"
        )
    }));
    let awaits_node = assessment.wait.as_ref().is_some_and(|wait| !wait.nodes.is_empty());
    if candidates.is_empty() && !awaits_node && !assessment.has_quarantined_replica() {
        options.push(format!(
            "If its disks are lost for good, and `mirrorvol volume lineage {volume}` shows that no \
             replica holds its data, delete the volume and restore it from a backup."
        ));
    }
    options
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixture::{Divergence, Fleet},
        status::describe_volume,
    };
    use mirrorvol_core::{
        block::Extent, counter::Epoch, id::SnapshotId, lineage::WriteQuorum, snapshot::Snapshot,
    };

    #[test]
    fn unavailable_volume_names_the_awaited_nodes_and_only_replicas_with_a_history() {
        let mut fleet = Fleet::with_only_ejected_replica();
        for (last_generation_number, option_count) in [(Some(1), 2), (None, 1)] {
            let node: Name = "node-0-0".parse().unwrap();
            let incarnation = fleet.view.find_live_process(&node).map(|it| it.incarnation);
            let report = &mut fleet.edit_record().status.report.replicas[0];
            (report.node, report.incarnation) = (node, incarnation);
            report.last_generation_number = last_generation_number;
            let assessment = Assessment::new(&fleet.view, fleet.get_record());
            let status = describe_volume(&fleet.view, &assessment);
            assert_eq!(join_names(&status.waiting_for), "node-1-0, node-2-0");
            assert!(status.options[0].starts_with("Start or reconnect node-1-0, node-2-0"));
            assert_eq!(status.options.len(), option_count, "{:?}", status.options);
        }
    }

    #[test]
    fn restarted_members_wait_for_a_replica_outside_the_head_and_for_a_former_disk() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.attach_gateway();
        fleet.view.gateways.clear();
        fleet.start_node("node-0-0");
        fleet.start_node("node-1-0");
        fleet.start_node("node-2-0");
        let assert_awaited = |fleet: &Fleet, arguments: &str| {
            let status =
                describe_volume(&fleet.view, &Assessment::new(&fleet.view, fleet.get_record()));
            assert_eq!(status.state, VolumeState::Unavailable);
            assert_eq!(join_names(&status.waiting_for), "node-2-0");
            let command = format!("`mirrorvol node remove {arguments}`");
            assert!(status.options[2].contains(&command), "{:?}", status.options);
        };
        fleet.edit_record().membership.head.as_mut().unwrap().members[2].disk_id.0 += 1;
        assert_awaited(&fleet, "node-2-0 --former-disk");
        fleet.edit_record().membership.head.as_mut().unwrap().members.truncate(2);
        fleet.stop_node("node-2-0");
        assert_awaited(&fleet, "node-2-0");
    }

    #[test]
    fn degraded_majority_names_the_former_disk_that_its_confirmation_needs() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.attach_gateway();
        fleet.start_node("node-2-0");
        fleet.edit_node("node-2-0").process.as_mut().unwrap().disk_id.0 += 1;
        let incarnation = fleet.edit_node("node-2-0").process.as_ref().map(|it| it.incarnation);
        let record = fleet.edit_record();
        record.specification.min_write_replicas = 1;
        record.membership.head.as_mut().unwrap().quorum = WriteQuorum::Majority;
        let mut reports = record.status.report.replicas.iter_mut();
        let report = reports.find(|it| it.node.to_string() == "node-2-0").unwrap();
        (report.state, report.incarnation) = (ReportedState::Resyncing, incarnation);
        for (raft_term, awaited_nodes) in [(0, ""), (1, "node-2-0")] {
            fleet.view.continuity.terms.first.raft_term = raft_term;
            let assessment = Assessment::new(&fleet.view, fleet.get_record());
            let status = describe_volume(&fleet.view, &assessment);
            assert_eq!(status.state, VolumeState::Degraded);
            assert_eq!(join_names(&status.waiting_for), awaited_nodes);
        }
        assert!(join_options(&fleet).contains("`mirrorvol node remove node-2-0 --former-disk`"));
    }

    fn join_options(fleet: &Fleet) -> String {
        let assessment = Assessment::new(&fleet.view, fleet.get_record());
        describe_volume(&fleet.view, &assessment).options.join("\n")
    }

    #[test]
    fn status_suggests_unmounting_if_all_members_have_changed_disks() {
        let mut fleet = Fleet::with_only_ejected_replica();
        for node in ["node-1-0", "node-2-0"] {
            fleet.start_node(node);
            fleet.edit_node(node).process.as_mut().unwrap().disk_id.0 += 1;
        }
        let options = join_options(&fleet).to_lowercase();
        assert!(options.contains("former disk at the data_dir of node-1-0, node-2-0"), "{options}");
        assert!(options.contains("unmount"), "no option mentions unmounting data_dir: {options}");
    }

    #[test]
    fn mixed_replica_is_not_offered_as_merely_behind() {
        let mut fleet = Fleet::with_only_ejected_replica();
        let node: Name = "node-0-0".parse().unwrap();
        let incarnation = fleet.view.find_live_process(&node).map(|it| it.incarnation);
        let record = fleet.edit_record();
        record.membership.acked_position.position.sequence = Sequence(9);
        let report = &mut record.status.report.replicas[0];
        (report.node, report.incarnation) = (node, incarnation);
        (report.last_generation_number, report.last_sequence) = (Some(1), Some(Sequence(2)));
        assert!(join_options(&fleet).contains("lacks: at least 7. `"));

        fleet.edit_record().volume.snapshot_area =
            Some(mirrorvol_core::snapshot::SnapshotArea::DEFAULT);
        assert!(join_options(&fleet).contains("lacks: their number is unknown. `"));
        fleet.edit_record().status.report.replicas[0].is_mixed = true;
        assert!(join_options(&fleet).contains("its image is mixed"));
    }

    #[test]
    fn removal_is_advised_only_if_the_remaining_members_have_a_proof() {
        use mirrorvol_core::lineage::WriteQuorum;
        for (quorum, stopped_count, expected) in [
            (WriteQuorum::All, 2, true),
            (WriteQuorum::Majority, 1, true),
            (WriteQuorum::Majority, 2, false),
        ] {
            let mut fleet = Fleet::with_one_volume(3, 1);
            fleet.edit_record().membership.head.as_mut().unwrap().quorum = quorum;
            fleet.attach_gateway();
            fleet.view.gateways.clear();
            let nodes = ["node-0-0", "node-1-0", "node-2-0"];
            nodes.iter().for_each(|node| fleet.start_node(node));
            nodes[..stopped_count].iter().for_each(|node| fleet.stop_node(node));
            let options = join_options(&fleet);
            assert_eq!(options.contains("node remove"), expected, "{quorum}: {options}");
        }
    }

    #[test]
    fn resolution_steps_name_the_latest_quarantined_replica() {
        let mut fleet = Divergence::new().fleet;
        fleet.edit_record().membership.quarantined[0].position.sequence = Sequence(12);
        let options = join_options(&fleet);
        assert!(options.contains("--keep node-1-0") && options.contains("--node node-1-0"));

        fleet.stop_node("node-1-0");
        let options = join_options(&fleet);
        assert!(options.contains("Start or reconnect node-1-0 first"), "{options}");
        assert!(!options.contains("--node") && !options.contains("--keep node-0-0"), "{options}");
    }

    #[test]
    fn later_quarantined_generation_outranks_a_higher_sequence() {
        let mut fleet = Divergence::new().fleet;
        let position = &mut fleet.edit_record().membership.quarantined[1].position;
        (position.generation, position.sequence) = (GenerationId(3), Sequence(25));
        assert!(join_options(&fleet).contains("Start or reconnect node-0-0, node-1-0 first"));
        for (node, number) in [("node-0-0", 2), ("node-1-0", 3)] {
            let reports = &mut fleet.edit_record().status.report.replicas;
            let mut report = reports[0].clone();
            (report.node, report.last_generation_number) = (node.parse().unwrap(), Some(number));
            reports.push(report);
        }
        let options = join_options(&fleet);
        assert!(options.contains("--keep node-1-0"), "{options}");
        assert!(
            options.contains("node-0-0 ended in another generation than node-1-0"),
            "{options}"
        );
    }

    #[test]
    fn incomplete_snapshot_is_named_with_its_remedy() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        let (id, name, epoch) = (SnapshotId(1), "monday".parse().unwrap(), Epoch(1));
        let list = &mut fleet.edit_record().snapshots;
        list.published.push(Snapshot {
            id,
            name,
            size_bytes: 8192,
            created_millis: 0,
            epoch,
            origin_id: None,
            group_id: None,
        });
        list.lost_ranges.insert(id, vec![Extent::from_block(1)]);
        let options = join_options(&fleet);
        assert!(options.contains("delete volume-0@monday`"), "{options}");
    }

    #[test]
    fn snapshot_for_which_writes_wait_is_named_with_the_absent_node() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.stop_node("node-2-0");
        let list = &mut fleet.edit_record().snapshots;
        for (id, name) in [(1, "sunday"), (2, "monday"), (3, "tuesday")] {
            let (id, name, epoch) = (SnapshotId(id), name.parse().unwrap(), Epoch(1));
            list.published.push(Snapshot {
                id,
                name,
                size_bytes: 8192,
                created_millis: 0,
                epoch,
                origin_id: None,
                group_id: None,
            });
        }
        list.blocking_snapshots = vec![SnapshotId(2), SnapshotId(3)];
        let options = join_options(&fleet);
        assert!(options.contains("@tuesday`") && !options.contains("@sunday"), "{options}");
        assert!(options.contains("on node-2-0 is") && options.contains("@monday`"), "{options}");

        fleet.edit_record().membership.assignments[0].has_replaced_disk = true;
        let options = join_options(&fleet);
        assert!(options.contains("--former-disk`"), "{options}");
    }

    #[test]
    fn resolution_steps_save_and_keep_an_unproven_member() {
        let mut fleet = Divergence::new().fleet;
        fleet.settle_volumes();
        fleet.view.continuity.terms.first.raft_term = 7;
        let options = join_options(&fleet);
        assert!(
            options.contains("--keep node-2-0") && options.contains("--node node-2-0 --output"),
            "{options}"
        );
        assert!(!options.contains("without a copy"), "{options}");
    }

    #[test]
    fn node_whose_read_errors_delay_writes_is_named() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.edit_record().status.lost_blocks.block_count = 1;
        fleet.edit_record().snapshots.read_error_node = Some("node-2-0".parse().unwrap());
        let options = join_options(&fleet);
        assert!(options.contains("`mirrorvol node remove node-2-0`"), "{options}");
    }

    #[test]
    fn unreadable_pool_is_explained_while_all_replicas_are_in_sync() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        fleet.edit_record().snapshots.is_pool_unreadable = true;
        let options = join_options(&fleet);
        assert!(options.contains("cannot save their old blocks"), "{options}");
    }

    #[test]
    fn resolution_steps_name_no_stopped_member() {
        let mut fleet = Divergence::new().fleet;
        fleet.stop_node("node-2-0");
        let options = join_options(&fleet);
        assert!(options.contains("Start or reconnect node-2-0 first"), "{options}");
        assert!(!options.contains("--node node-2-0") && !options.contains("--keep node-2-0"));
    }

    #[test]
    fn read_only_volume_names_its_stopped_node_beside_a_pending_resync() {
        let fleet = Fleet::with_one_volume(3, 1);
        let mut assessment = Assessment::new(&fleet.view, fleet.get_record());
        assessment.replica_states[0] = ReplicaState::Behind;
        assessment.replica_states[1] = ReplicaState::Offline;
        let awaited = [fleet.get_record().membership.assignments[1].node.clone()];
        let options = list_read_only_options(&fleet.view, &assessment, &awaited).join(" ");
        assert!(options.starts_with("Wait for the resync"), "{options}");
        assert!(options.contains(&format!("Start or reconnect {}", awaited[0])), "{options}");
    }
}
