//! Volumes as NBD exports: lookup by name, and the submission of one connection's requests.

use std::{
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
    time::{Duration, Instant},
};

use mirrorvol_core::{
    id::Name,
    record::{IoLimits, VolumeRecord},
};
use mirrorvol_nbd::{Export, ExportInfo, ExportProvider, Refusal, ReplyQueue, Submission};
use mirrorvol_owner::{ClientConnection, OwnedVolume, SubmitError, VolumeClient, VolumeStatus};
use tokio::sync::watch;

use crate::{
    attachment::AttachedConnection,
    connection::{Connection, Transport},
    daemon::Gateway,
    quota::ConnectionQuota,
    takeover::{describe_missing_volume, describe_refusal},
    volume_list::VolumeList,
};

/// How soon a throttled connection notices new limits, or that its client is gone.
const MAX_THROTTLE_SLEEP: Duration = Duration::from_millis(100);

/// The exports of one connection.
pub struct VolumeProvider {
    pub gateway: Arc<Gateway>,
    pub socket: Arc<OwnedFd>,
    pub transport: Transport,
    pub quota: ConnectionQuota,
    pub volume_list: Arc<VolumeList>,
}

fn parse_name(name: &str) -> Result<Name, Refusal> {
    name.parse().map_err(|error| Refusal::NotFound(format!("select a volume by name: {error}")))
}

impl ExportProvider for VolumeProvider {
    type Export = VolumeExport;

    async fn list_exports(&self) -> Result<Arc<[String]>, Refusal> {
        self.volume_list.list_names(&self.gateway.metadata).await
    }

    async fn describe_export(&self, name: &str) -> Result<ExportInfo, Refusal> {
        let name = parse_name(name)?;
        let stored = self.gateway.metadata.read_record(&name).await;
        let stored = stored.map_err(|error| describe_refusal(&name, error))?;
        let size_bytes =
            stored.ok_or_else(|| describe_missing_volume(&name))?.record.volume.size_bytes;
        Ok(ExportInfo { size_bytes, can_multi_conn: self.transport.can_multi_conn() })
    }

    async fn open_export(
        &self,
        name: &str,
        replies: Arc<ReplyQueue>,
    ) -> Result<(ExportInfo, VolumeExport), Refusal> {
        let connection = Arc::new(Connection::new(self.socket.clone(), self.transport, replies));
        let (attached, opened) =
            AttachedConnection::open_volume(&self.gateway, parse_name(name)?, connection).await?;
        self.quota.charge_volume(name, self.socket.as_fd())?;
        let volume_name = name.to_owned();
        let mut export =
            VolumeExport { volume_name, ownership: None, attached, size_bytes: opened.size_bytes };
        export.ownership = opened.ownership.map(|volume| export.join_ownership(&volume));
        let can_multi_conn = self.transport.can_multi_conn();
        Ok((ExportInfo { size_bytes: opened.size_bytes, can_multi_conn }, export))
    }
}

pub struct VolumeExport {
    volume_name: String,
    /// `None` while the other gateway of a migration owns the volume. It is dropped first, so that
    /// a release does not wait for this connection's requests.
    ownership: Option<JoinedOwnership>,
    attached: AttachedConnection,
    /// The size that the client was told.
    size_bytes: u64,
}

struct JoinedOwnership {
    client: VolumeClient,
    status: watch::Receiver<VolumeStatus>,
    record: Arc<VolumeRecord>,
}

impl JoinedOwnership {
    fn get_record(&mut self) -> &VolumeRecord {
        if self.status.has_changed().unwrap_or(false) {
            self.record = self.status.borrow_and_update().record.clone();
        }
        &self.record
    }
}

impl VolumeExport {
    fn join_ownership(&self, volume: &OwnedVolume) -> JoinedOwnership {
        let mut status = volume.watch_status();
        let record = status.borrow_and_update().record.clone();
        JoinedOwnership {
            client: volume.add_client(self.attached.connection.clone()),
            status,
            record,
        }
    }

    /// Submits a prefix of `batch`, or waits for what prevents that.
    async fn submit_prefix(&mut self, batch: &mut Vec<Submission>) {
        let result = match &mut self.ownership {
            None => Err(SubmitError::OwnershipEnded),
            Some(ownership) => {
                let VolumeRecord { limits, min_connection_bytes, .. } = *ownership.get_record();
                if self.size_bytes < min_connection_bytes {
                    // Not earlier: QEMU reconnects only for a request, and an idle guest would
                    // leave its volume without an owner.
                    let reason = "`volume resize --reconnect` asked its client to reconnect";
                    return self.attached.connection.close_connection(reason);
                }
                let admission = if limits == IoLimits::default() {
                    Ok(batch.len())
                } else {
                    self.attached.get_limiter().lock().admit_prefix(limits, batch, Instant::now())
                };
                match admission {
                    Ok(count) => ownership.client.submit_batch(|| {
                        batch.drain(..count).map(|submission| (submission.tag, submission.request))
                    }),
                    Err(ready_time) => {
                        let deadline = ready_time.min(Instant::now() + MAX_THROTTLE_SLEEP);
                        tokio::time::sleep_until(deadline.into()).await;
                        return self.check_connection();
                    }
                }
            }
        };
        // The previous client stays until the next ownership begins: it may still get results.
        if result == Err(SubmitError::OwnershipEnded)
            && let Some(volume) = self.attached.request_ownership().await
        {
            self.ownership = Some(self.join_ownership(&volume));
        }
    }
}

impl Export for VolumeExport {
    fn get_volume_name(&self) -> &str {
        &self.volume_name
    }

    async fn submit_batch(&mut self, batch: &mut Vec<Submission>) {
        while !batch.is_empty() && !self.attached.connection.is_closed() {
            self.submit_prefix(batch).await;
        }
        batch.clear();
    }

    fn check_connection(&self) {
        if self.attached.connection.is_disconnected() {
            self.attached.connection.close_connection("the client closed the connection");
        }
    }
}
