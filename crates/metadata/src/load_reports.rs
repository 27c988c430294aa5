//! The exchange by which a controller collects the gateways' per-volume load.
//!
//! Gateways have no listener for controllers, so the exchange passes through etcd. A controller
//! writes one key, and each gateway answers with one key. Nothing is written while nobody asks.

use std::{collections::BTreeSet, time::Duration};

use mirrorvol_api::VolumeLoad;
use mirrorvol_core::id::Name;
use tokio::time::{Instant, sleep};

use crate::{
    Client, Error,
    entry::{decode_value, encode_value, format_key, format_prefix},
    etcd::messages::{KeyValue, RequestOp},
    stored::StoredVolumeLoad,
};

const REQUEST_TABLE: &str = "load-requests";
const REQUEST_NAME: &str = "latest";
const REPORT_TABLE: &str = "load-reports";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Bounds a gateway's writes, however many controllers ask.
const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);

impl Client {
    /// Answers each request with the result of `build_report`. It never returns.
    pub async fn answer_load_requests(
        &self,
        gateway: &Name,
        build_report: impl Fn() -> Vec<VolumeLoad>,
    ) {
        let client = self.create_background_client();
        let mut requests = client.watch_value::<()>(format_key(REQUEST_TABLE, REQUEST_NAME));
        let mut answered_request = None;
        while let Some(first) = requests.recv().await {
            let request = std::iter::from_fn(|| requests.try_recv().ok()).last().unwrap_or(first);
            if request.is_none() || request == answered_request {
                continue;
            }
            answered_request = request;
            let encode_load = |load| StoredVolumeLoad::from_load(load, self.get_active_format());
            let report: Vec<_> = build_report().into_iter().map(encode_load).collect();
            let (key, value) = (format_key(REPORT_TABLE, gateway), encode_value(&report));
            if let Err(error) =
                client.write_unconditionally(RequestOp::new_put(&key, value, 0)).await
            {
                tracing::debug!(%error, "cannot store the load report");
            }
            sleep(MIN_REPORT_INTERVAL).await;
        }
    }

    /// Returns new reports, and removes each gateway that answered from `gateways`. It deletes the
    /// old reports of gateways that did not.
    pub async fn collect_load_reports(
        &self,
        gateways: &mut BTreeSet<Name>,
    ) -> Result<Vec<Vec<VolumeLoad>>, Error> {
        let (prefix, revision) = (format_prefix(REPORT_TABLE), self.get_revision().await?);
        let is_new = |pair: &&KeyValue| pair.mod_revision > revision;
        let key = format_key(REQUEST_TABLE, REQUEST_NAME);
        self.write_unconditionally(RequestOp::new_put(&key, encode_value(&()), 0)).await?;
        let deadline = Instant::now() + REPORT_TIMEOUT;
        while Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
            if self.list_prefix(&prefix, true).await?.0.iter().filter(is_new).count()
                >= gateways.len()
            {
                break;
            }
        }
        let mut reports = Vec::new();
        for pair in &self.list_prefix(&prefix, false).await?.0 {
            if is_new(&pair) {
                gateways.retain(|gateway| *gateway.as_str() != pair.key[prefix.len()..]);
                let report = decode_value::<Vec<StoredVolumeLoad>>(pair)?.value;
                reports.push(report.into_iter().map(StoredVolumeLoad::into_load).collect());
            } else {
                self.write_unconditionally(RequestOp::new_delete(&pair.key)).await?;
            }
        }
        Ok(reports)
    }
}
