//! Warns before a daemon's certificate expires, after which that daemon can open no connection.

use std::{sync::Arc, time::Duration};

use mirrorvol_metadata::{DaemonCertificate, get_unix_time_ms};
use tokio::time::sleep;

use crate::context::Context;

const CHECK_INTERVAL: Duration = Duration::from_secs(20);
const WARNING_DAYS: i64 = 60;
const DAY_SECONDS: i64 = 24 * 3600;

pub async fn follow_expiries(context: Arc<Context>) {
    loop {
        if let Ok(daemons) = context.metadata.list_daemon_certificates().await {
            let warning = describe_expiries(&daemons, get_unix_time_ms() as i64 / 1000);
            context.watcher.edit_state(|state| state.certificate_warning = warning);
        }
        sleep(CHECK_INTERVAL).await;
    }
}

fn describe_expiries(daemons: &[DaemonCertificate], now_seconds: i64) -> Option<String> {
    let count_days = |daemon: &&DaemonCertificate| {
        (daemon.certificate.expiry_seconds - now_seconds).max(0) / DAY_SECONDS
    };
    let expiring = daemons.iter().filter(|daemon| count_days(daemon) < WARNING_DAYS);
    let first = expiring.clone().min_by_key(count_days)?;
    Some(format!(
        "The certificate of {} expires in {} days, and {} others within {WARNING_DAYS}. Run \
         `mirrorvol credentials renew --dir DIR`, and install the new files.",
        first.subject,
        count_days(&first),
        expiring.count() - 1
    ))
}
