//! The lost blocks of a volume and of its snapshots, and what an operator can do about them.
//!
//! Invariant: an option that writes the volume names only ranges that have no intact block, and one
//! that deletes a snapshot first says how to save it.

use mirrorvol_api::{ByteRange, ReplicaState, UnreadableSnapshot, VolumeStatus};
use mirrorvol_core::{
    block::{BLOCK_LENGTH, Extent},
    id::{Name, join_names},
    record::VolumeRecord,
    snapshot::Snapshot,
};

use crate::{
    assessment::Assessment,
    clones::{list_dependent_clones, list_inherited_losses},
    remedies::list_nodes,
    view::View,
};

pub fn count_volume_blocks(record: &VolumeRecord) -> u64 {
    record.status.lost_blocks.count_client_blocks(record.volume.get_client_block_count())
}

pub fn count_snapshot_blocks(record: &VolumeRecord) -> u64 {
    record.status.lost_blocks.block_count - count_volume_blocks(record)
}

pub fn is_check_pending(record: &VolumeRecord) -> bool {
    record.status.lost_blocks.is_check_pending || record.snapshots.is_loss_scan_pending
}

pub fn list_volume_ranges(record: &VolumeRecord) -> Vec<ByteRange> {
    convert_extents(&record.status.lost_blocks.client_runs, record.volume.size_bytes)
}

/// Includes the blocks that a clone's snapshots need from an ancestor which has lost them.
pub fn list_unreadable_snapshots(view: &View, record: &VolumeRecord) -> Vec<UnreadableSnapshot> {
    let inherited_losses = list_inherited_losses(view, record);
    let describe_snapshot = |snapshot: &Snapshot| {
        let mut extents = record.snapshots.list_lost_extents(snapshot);
        if !inherited_losses.is_empty() {
            let mut losses = inherited_losses.clone();
            extents.iter().for_each(|extent| losses.insert_range(extent.to_range()));
            extents = losses.iterate_ranges(0..u64::MAX).map(Extent::from_range).collect();
        }
        let lost_ranges = convert_extents(&extents, snapshot.size_bytes);
        (!lost_ranges.is_empty())
            .then(|| UnreadableSnapshot { name: snapshot.name.clone(), lost_ranges })
    };
    record.snapshots.published.iter().filter_map(describe_snapshot).collect()
}

fn convert_extents(extents: &[Extent], size_bytes: u64) -> Vec<ByteRange> {
    let convert_extent = |extent: &Extent| {
        let [offset_bytes, end_bytes] = [extent.first_block, extent.get_end()]
            .map(|block| size_bytes.min(block.saturating_mul(BLOCK_LENGTH)));
        ByteRange { offset_bytes, length_bytes: end_bytes - offset_bytes }
    };
    extents.iter().map(convert_extent).collect()
}

/// Adds the reasons and options for lost blocks, and for the writes that wait because of them.
pub fn explain_losses(view: &View, assessment: &Assessment, status: &mut VolumeStatus) {
    if assessment.has_lost_blocks() || !status.unreadable_snapshots.is_empty() {
        status.options.extend(list_recovery_options(assessment));
    }
    if status.lost_block_count > 0 {
        explain_volume_losses(assessment.record, status);
    }
    explain_snapshot_losses(view, assessment.record, status);
    explain_waiting_writes(assessment, status);
    if assessment.record.snapshots.is_pool_unreadable {
        explain_unreadable_pool(status);
    }
    if let Some(node) = &assessment.record.snapshots.read_error_node {
        explain_read_errors(node, status);
    }
}

fn append_reason(status: &mut VolumeStatus, reason: &str) {
    status.reason = Some(format!("{}; {reason}", status.reason.take().unwrap_or_default()));
}

/// These options change no data.
fn list_recovery_options(assessment: &Assessment) -> Vec<String> {
    let absent = list_nodes(assessment, |_, state| {
        !matches!(state, ReplicaState::InSync | ReplicaState::Quarantined)
    });
    let start_option = (!absent.is_empty()).then(|| {
        format!(
            "Start {} and wait for the resync. A lost block is recovered if one of them has it.",
            join_names(&absent)
        )
    });
    let scrub_option = assessment.has_lost_blocks().then(|| {
        format!(
            "Fix any read errors of the replicas' disks, and run `mirrorvol volume scrub {} --wait`. \
             It recovers each block that has a valid copy.",
            assessment.record.name
        )
    });
    start_option.into_iter().chain(scrub_option).collect()
}

fn explain_volume_losses(record: &VolumeRecord, status: &mut VolumeStatus) {
    let block_count = status.lost_block_count;
    append_reason(
        status,
        &format!("{block_count} block(s) have no valid copy on a replica in sync"),
    );
    // The guest may have overwritten the ranges that an earlier owner listed.
    if record.status.lost_blocks.is_check_pending {
        return;
    }
    status.options.push(format!(
        "Restore the files in the volume's own lost ranges from a backup: a write or trim of a whole \
         block makes it readable, and gives up its old copies. Until then no replica is deleted, and \
         `mirrorvol replica export {} --node NODE --output FILE --skip-corrupt-blocks` saves the \
         other blocks, and that node's copy of each block on which the replicas disagreed.",
        status.name
    ));
}

fn explain_snapshot_losses(view: &View, record: &VolumeRecord, status: &mut VolumeStatus) {
    let names = join_names(record.iter_unreadable_snapshots().map(|it| &it.name));
    if !names.is_empty() {
        append_reason(status, &format!("these snapshots are damaged or incomplete: {names}"));
    } else if status.lost_snapshot_block_count > 0 {
        let block_count = status.lost_snapshot_block_count;
        append_reason(
            status,
            &format!("{block_count} block(s) of the snapshots' storage are lost"),
        );
    }
    let volume = &record.name;
    status.options.extend(record.iter_unreadable_snapshots().map(|snapshot| {
        let name = format!("{volume}@{}", snapshot.name);
        let consequence = if record.snapshots.is_damaged(snapshot) {
            "Nothing of it is readable, but a replica that is behind or quarantined may hold it whole. \
             To give that up,"
                .into()
        } else {
            format!(
                "Its other blocks stay readable. To give it up, save them with `mirrorvol volume \
                 export {name} --output {volume}-{}.img --skip-corrupt-blocks`, and then",
                snapshot.id
            )
        };
        let clones = list_dependent_clones(view, |parent| {
            parent.volume_id == record.volume.id && parent.snapshot_id == snapshot.id
        });
        let condition = clones.first().map_or_else(String::new, |clone| {
            format!(
                " That is refused while a clone needs it: delete its {} clone(s), or give up the lost \
                 blocks in each, as `mirrorvol volume status {clone}` describes.",
                clones.len()
            )
        });
        format!(
            "No write to the volume repairs {name}, and no replica is deleted while it exists. \
             {consequence} run `mirrorvol snapshot delete {name}`.{condition}"
        )
    }));
}

/// Returns a sentence for an option that deletes snapshots.
fn describe_snapshot_export(volume: &Name) -> String {
    format!(
        "Before you delete a snapshot, save it with `mirrorvol volume export {volume}@SNAPSHOT \
         --output FILE --skip-corrupt-blocks`."
    )
}

fn explain_waiting_writes(assessment: &Assessment, status: &mut VolumeStatus) {
    let list = &assessment.record.snapshots;
    let snapshots = list.published.iter().filter(|it| list.blocking_snapshots.contains(&it.id));
    let commands = Vec::from_iter(
        snapshots.map(|it| format!("`mirrorvol snapshot delete {}@{}`", status.name, it.name)),
    );
    let has_replaced_disk = |node: &Name, _| {
        assessment.record.find_assignment(node).is_some_and(|it| it.has_replaced_disk)
    };
    let nodes = join_names(&list_nodes(assessment, |node, state| {
        has_replaced_disk(node, state)
            || !matches!(state, ReplicaState::InSync | ReplicaState::Quarantined)
    }));
    if commands.is_empty() || nodes.is_empty() {
        return;
    }
    append_reason(status, &format!("writes to a snapshot's lost blocks wait for {nodes}"));
    status.options.push(format!(
        "The waiting writes would replace what may be the last copy. They continue once each replica \
         on {nodes} is in sync or removed, or after {}. {}",
        commands.join(" and "),
        describe_snapshot_export(&status.name)
    ));
    status.options.extend(list_nodes(assessment, has_replaced_disk).iter().map(|node| {
        format!(
            "For {node}, that means the replica on its former disk. Restart the node on that disk, \
             or give it up with `mirrorvol node remove {node} --former-disk`."
        )
    }));
}

fn explain_read_errors(node: &Name, status: &mut VolumeStatus) {
    let reason = format!(
        "writes wait, because the disk of {node} fails to read a block that a snapshot needs"
    );
    append_reason(status, &reason);
    let volume = &status.name;
    status.options.push(format!(
        "No other member can read that block either, and the writes continue once one can. If the \
         errors persist, give up all replicas of that node with `mirrorvol node remove {node}`, or \
         run `mirrorvol snapshot delete {volume}@SNAPSHOT` for all snapshots concurrently. {}",
        describe_snapshot_export(volume)
    ));
}

fn explain_unreadable_pool(status: &mut VolumeStatus) {
    append_reason(status, "writes wait, because the snapshots' free blocks are unreadable");
    let volume = &status.name;
    status.options.push(format!(
        "The waiting writes cannot save their old blocks. Start the volume's absent nodes and run \
         `mirrorvol volume scrub {volume}`, or remove every snapshot with `mirrorvol snapshot \
         delete {volume}@SNAPSHOT`. {}",
        describe_snapshot_export(volume)
    ));
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::snapshot::SnapshotArea;

    use super::*;
    use crate::{fixture::Fleet, status::describe_volume};

    #[test]
    fn overwrite_is_not_advised_until_the_owner_has_checked_the_ranges() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        for is_check_pending in [true, false] {
            let losses = &mut fleet.edit_record().status.lost_blocks;
            (losses.block_count, losses.is_check_pending) = (1, is_check_pending);
            losses.extents = vec![Extent::from_block(0)];
            let status =
                describe_volume(&fleet.view, &Assessment::new(&fleet.view, fleet.get_record()));
            assert_eq!(status.options.iter().any(|it| it.contains("Restore")), !is_check_pending);
        }
    }

    #[test]
    fn snapshot_loss_in_a_record_of_format_4_is_not_reported_for_the_volume() {
        let mut fleet = Fleet::with_one_volume(3, 1);
        let record = fleet.edit_record();
        record.volume.snapshot_area = Some(SnapshotArea::DEFAULT);
        record.status.lost_blocks.block_count = 1;
        record
            .status
            .lost_blocks
            .extents
            .push(Extent::from_block(SnapshotArea::DEFAULT.get_pool().start));
        let status =
            describe_volume(&fleet.view, &Assessment::new(&fleet.view, fleet.get_record()));
        assert_eq!((status.lost_block_count, status.lost_snapshot_block_count), (0, 1));
        assert!(status.options.iter().all(|it| !it.contains("Restore")), "{:?}", status.options);
    }
}
