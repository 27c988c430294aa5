//! Creates a record for each registered gateway and controller, so that the status shows its absence.

use std::{sync::Arc, time::Duration};

use futures_util::future::try_join_all;
use mirrorvol_api::DaemonRole;
use mirrorvol_core::format::Feature;
use mirrorvol_metadata::{ControllerRecord, DaemonRecord, Error, GatewayRecord};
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

async fn create_missing_records(context: &Context) -> Result<(), Error> {
    let format = context.metadata.get_active_format();
    let missing: Vec<_> = {
        let view = &context.watcher.read_state().view;
        (view.iter_live_daemons().map(|(role, name)| (role, name.clone())))
            .filter(|daemon| !view.recorded_daemons.contains(daemon))
            .filter_map(|(role, name)| {
                Some((role, format.gate_value(Feature::Inventory, DaemonRecord { name }).ok()?))
            })
            .collect()
    };
    if missing.is_empty() {
        return Ok(());
    }
    context.metadata.check_cluster().await?;
    let metadata = &context.metadata.create_idempotent_client();
    let creations = missing.into_iter().map(|(role, record)| async move {
        match role {
            DaemonRole::Gateway => metadata.create_entry(&GatewayRecord(record)).await.map(drop),
            DaemonRole::Controller => {
                metadata.create_entry(&ControllerRecord(record)).await.map(drop)
            }
        }
    });
    try_join_all(creations).await.map(drop)
}
