//! Creates a record for each registered gateway and controller, so that the status shows its absence.

use std::{sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use mirrorvol_api::DaemonRole;
use mirrorvol_core::{format::Feature, id::Name};
use mirrorvol_metadata::{ControllerRecord, DaemonRecord, Error, GatewayRecord, WriteOutcome};
use tokio::time::sleep;

use crate::context::Context;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_secs(5);

pub async fn record_daemons(context: Arc<Context>) {
    loop {
        context.leadership.wait_for_leadership(true).await;
        let result = create_missing_records(&context).await;
        if let Err(error) = &result {
            tracing::debug!(%error, "cannot record the gateways and controllers");
        }
        sleep(if result.is_ok() { POLL_INTERVAL } else { RETRY_DELAY }).await;
    }
}

/// Also adds `has_snapshot_leases` to the record of each registered gateway that holds those.
pub async fn create_missing_records(context: &Context) -> Result<(), Error> {
    let format = context.metadata.get_active_format();
    let missing: Vec<_> = {
        let state = context.watcher.read_state();
        let build_missing_record = |(role, name): (DaemonRole, &Name)| {
            let gate = format.gate_value(Feature::SnapshotLeaseRelay, true).ok();
            let has_snapshot_leases = gate.filter(|_| {
                role == DaemonRole::Gateway
                    && (state.daemon_versions.get(&format!("{role}/{name}")))
                        .is_some_and(|it| it.max_format >= Feature::SnapshotLeaseRelay.get_format())
            });
            let is_missing = !state.view.recorded_daemons.contains(&(role, name.clone()))
                || (has_snapshot_leases.is_some() && !state.leasing_gateways.contains(name));
            let record =
                is_missing.then(|| DaemonRecord { name: name.clone(), has_snapshot_leases })?;
            Some((role, format.gate_value(Feature::Inventory, record).ok()?))
        };
        state.view.iter_live_daemons().filter_map(build_missing_record).collect()
    };
    if missing.is_empty() {
        return Ok(());
    }
    context.metadata.check_cluster().await?;
    let metadata = &context.metadata.create_idempotent_client();
    let creations = missing.into_iter().map(|(role, record)| async move {
        if role == DaemonRole::Controller {
            return metadata.create_entry(&ControllerRecord(record)).await.map(drop);
        }
        let outcome = metadata.create_entry(&GatewayRecord(record.clone())).await?;
        if record.has_snapshot_leases.is_some() && matches!(outcome, WriteOutcome::Conflict(_)) {
            let add_leases = |stored: &mut GatewayRecord| {
                stored.0.has_snapshot_leases = record.has_snapshot_leases;
                Ok::<_, Error>(())
            };
            metadata.update_entry(&record.name, add_leases).await?;
        }
        Ok(())
    });
    try_join_all(creations).await.map(drop)
}
