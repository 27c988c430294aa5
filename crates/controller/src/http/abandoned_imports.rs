//! Deletes the volume of a full backup whose importer has ended without doing so.

use std::time::Duration;

use mirrorvol_core::{id::Name, record::VolumeRecord};
use mirrorvol_policy::reverts::{find_full_import, is_import_abandoned};
use tokio::time::sleep;

use super::deletion::delete_record;
use crate::{
    context::Context,
    failure::Failure,
    ownership::{OwnerLiveness, STEP_TIMEOUT, read_owner_liveness},
};

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The elected controller runs this. It never returns.
pub async fn collect_abandoned_imports(context: &Context) {
    loop {
        sleep(POLL_INTERVAL).await;
        let names = {
            let volumes = &context.watcher.read_state().view.volumes;
            let abandoned = volumes.values().filter(|stored| is_import_abandoned(&stored.record));
            Vec::from_iter(abandoned.map(|stored| stored.record.name.clone()))
        };
        for name in names {
            if let Err(failure) = delete_abandoned_import(context, &name).await {
                tracing::debug!(volume = %name, %failure, "cannot delete an abandoned import");
            }
        }
    }
}

/// Returns false if the name still belongs to a volume.
async fn delete_abandoned_import(context: &Context, name: &Name) -> Result<bool, Failure> {
    loop {
        let continuity = context.metadata.check_cluster().await?;
        let Some(stored) = context.metadata.read_record(name).await? else { return Ok(true) };
        if !is_import_abandoned(&stored.record) || !continuity.covers_record(&stored.record) {
            return Ok(false);
        }
        if delete_record(context, &stored).await? {
            let message = "its backup import was interrupted, and must be repeated";
            context.publish_volume_event(name, message.into());
            return Ok(true);
        }
    }
}

/// Deletes the volume of `record` if it is an incomplete import whose controller has ended. Returns
/// whether its name is free.
pub async fn remove_interrupted_import(
    context: &Context,
    record: &VolumeRecord,
) -> Result<bool, Failure> {
    let Some(import) = find_full_import(record) else { return Ok(false) };
    if import.epoch == record.membership.epoch
        && read_owner_liveness(context, record).await? != OwnerLiveness::Absent
    {
        return Ok(false);
    }
    // The next owner finds out whether the import has stored its snapshot.
    let is_running = |it: &VolumeRecord| {
        it.volume.id == record.volume.id && it.snapshots.find_active_revert().is_some()
    };
    let wait = context.watcher.wait_until(STEP_TIMEOUT, |state| {
        !state.view.volumes.get(&record.name).is_some_and(|stored| is_running(&stored.record))
    });
    wait.await;
    delete_abandoned_import(context, &record.name).await
}
