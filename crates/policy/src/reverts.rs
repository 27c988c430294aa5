//! The status of a volume's revert or backup import.

use mirrorvol_api::{RevertState, RevertStatus, VolumeStatus};
use mirrorvol_core::{
    block::BLOCK_LENGTH,
    id::Name,
    record::VolumeRecord,
    snapshot::{Revert, RevertGoal, RevertObstacle, RevertOutcome, RevertStage},
};

use crate::observations::is_marked_outdated;

fn find_target_name(record: &VolumeRecord) -> Option<&Name> {
    let id = record.snapshots.revert.as_ref()?.goal.get_snapshot_id()?;
    record.snapshots.published.iter().find(|snapshot| snapshot.id == id).map(|it| &it.name)
}

pub fn describe_revert(record: &VolumeRecord) -> Option<RevertStatus> {
    let revert = record.snapshots.revert.as_ref()?;
    let (state, percent) = match revert.stage {
        RevertStage::Requested { .. } => (RevertState::Starting, 0),
        RevertStage::Importing | RevertStage::Committing => (RevertState::Importing, 0),
        RevertStage::Reverting(progress) => {
            let percent = (100 * progress.finished_page_count).checked_div(progress.page_count);
            let state = progress.obstacle.map_or(RevertState::Reverting, |_| RevertState::Blocked);
            (state, percent.unwrap_or(0) as u8)
        }
        RevertStage::Ended(RevertOutcome::Completed) => (RevertState::Completed, 100),
        RevertStage::Ended(RevertOutcome::Abandoned) => (RevertState::Abandoned, 0),
        RevertStage::Ended(_) => (RevertState::Cancelled, 0),
    };
    let (is_import, snapshot) = match &revert.goal {
        RevertGoal::Import(import) => (true, Some(import.name.clone())),
        RevertGoal::Snapshot { .. } => (false, find_target_name(record).cloned()),
    };
    Some(RevertStatus { id: format!("{:016x}", revert.id), is_import, snapshot, state, percent })
}

/// Returns whether the volume was created for a full backup whose import has not stored its snapshot.
/// No other import gives a volume a snapshot area, which unlike its `Revert` survives a rebuild.
pub fn lacks_backup_content(record: &VolumeRecord) -> bool {
    record.specification.is_importing
        && record.volume.snapshot_area.is_some()
        && record.snapshots.published.is_empty()
}

/// Returns the import of a full backup that has created this volume, and has not stored its snapshot.
pub fn find_full_import(record: &VolumeRecord) -> Option<&Revert> {
    let revert = record.snapshots.revert.as_deref().filter(|_| lacks_backup_content(record))?;
    revert.goal.get_snapshot_id().is_none().then_some(revert)
}

/// Returns whether an owner has found that this import can never finish. No command has then succeeded
/// with the volume's content, unless another history has it.
pub fn is_import_abandoned(record: &VolumeRecord) -> bool {
    let has_failed = |import: &Revert| matches!(import.stage, RevertStage::Ended(outcome) if outcome != RevertOutcome::Completed);
    find_full_import(record).is_some_and(has_failed)
        && !record.snapshots.is_unconfirmed
        && !is_marked_outdated(record)
        && record.membership.last_forced_id.is_none()
        && record.membership.quarantined.is_empty()
}

pub fn find_obstacle(record: &VolumeRecord) -> Option<RevertObstacle> {
    match record.snapshots.find_active_revert()?.stage {
        RevertStage::Reverting(progress) => progress.obstacle,
        _ => None,
    }
}

/// Adds the reason for which clients are refused, and what ends a blocked revert.
pub fn explain_revert(record: &VolumeRecord, status: &mut VolumeStatus) {
    let (Some(revert), Some(target)) =
        (record.snapshots.find_active_revert(), find_target_name(record))
    else {
        return;
    };
    let (name, percent) = (&record.name, status.revert.as_ref().map_or(0, |it| it.percent));
    let mut reason = match (&revert.goal, revert.stage) {
        (RevertGoal::Snapshot { .. }, _) => {
            format!("its revert to snapshot {target} is {percent}% done")
        }
        (RevertGoal::Import(_), RevertStage::Reverting(_)) => {
            format!(
                "a backup import has failed, and its revert to snapshot {target} is {percent}% done"
            )
        }
        (RevertGoal::Import(import), _) => {
            format!("the backup of snapshot {} is being imported", import.name)
        }
    } + ", so it accepts no client";
    match find_obstacle(record) {
        None => {}
        Some(RevertObstacle::FailedRequest) => {
            reason += "; a read or write of the revert has failed"
        }
        Some(RevertObstacle::NoSpace) => {
            reason += "; the revert waits for space on its nodes";
            status.options.push(format!(
                "Free space on its nodes, or delete its snapshots after {target}. The revert then continues."
            ));
        }
        Some(RevertObstacle::LostBlock(block)) => {
            let offset_bytes = block * BLOCK_LENGTH;
            reason +=
                &format!("; no replica can read the snapshot's block at offset {offset_bytes}");
            status.options.extend([
                format!("Start its absent nodes, and run `mirrorvol volume scrub {name}`."),
                "Revert it to another snapshot.".into(),
                format!(
                    "Accept zeros in place of the lost blocks: `mirrorvol snapshot revert \
                     {name}@{target} --skip-corrupt-blocks --yes`."
                ),
            ]);
        }
        Some(RevertObstacle::DamagedSnapshot) => {
            reason += "; that snapshot is damaged";
            status.options.push(format!(
                "If no replica can restore it, accept a volume that is partly reverted: `mirrorvol \
                 snapshot delete {name}@{target} --yes`."
            ));
        }
    }
    status.reason =
        Some(status.reason.take().into_iter().fold(reason, |it, other| it + "; " + &other));
}
