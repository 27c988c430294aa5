//! Volumes as NBD exports: lookup by name, and the submission of one connection's requests.

use std::{
    os::fd::{AsFd, OwnedFd},
    pin::pin,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use mirrorvol_core::{
    attachment::{Access, ClientConnection, ClientIdentity, WriterScope, check_selection},
    id::{Name, VolumeId},
    record::{IoLimits, VolumeRecord},
    snapshot::SnapshotName,
};
use mirrorvol_nbd::{Export, ExportInfo, ExportProvider, Refusal, ReplyQueue, Submission};
use mirrorvol_wire::{ConnectionSource, Identity, Role, credentials::Serial};
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{SetOnce, watch},
    time::{sleep_until, timeout},
};

use crate::{
    attachment_socket::AttachedExport,
    client_certificates::CertificateGuard,
    connection::{Connection, Transport},
    daemon::Gateway,
    process::{identify_peer, identify_process},
    quota::{ConnectionQuota, VolumeCharge},
    refusal::{describe_missing_volume, describe_refusal},
    snapshot_clients::BoundConnection,
    snapshot_export::{FoundSnapshot, SnapshotExport},
    volume::VolumeConnection,
    volume_list::VolumeList,
};

/// How soon a throttled connection notices new limits, or that its client is gone.
const MAX_THROTTLE_SLEEP: Duration = Duration::from_millis(100);

/// The exports that a listening socket offers.
#[derive(Clone)]
pub enum ExportScope {
    AllVolumes(Arc<VolumeList>),
    Attachment(Arc<AttachedExport>),
}

/// The exports of one connection.
pub struct VolumeProvider {
    pub gateway: Arc<Gateway>,
    pub socket: Arc<OwnedFd>,
    pub peer: ConnectionSource,
    pub transport: Transport,
    pub quota: ConnectionQuota,
    pub scope: ExportScope,
    /// The name in the client's certificate.
    pub certificate: OnceLock<Name>,
    /// With the `ROLE/NAME` in that certificate.
    pub certificate_serial: SetOnce<(Serial, String)>,
    /// Outlives the export, so that the volume's task learns why the connection ended.
    pub opened: OnceLock<Arc<VolumeConnection>>,
    /// One for each snapshot that the negotiation has opened by name.
    pub bound_connections: Mutex<Vec<BoundConnection>>,
}

impl VolumeProvider {
    /// Splits the TCP export name `TARGET/CLIENT`. NBD has no other field that identifies a client.
    fn split_export_name<'a>(&self, text: &'a str) -> Result<(&'a str, Option<Name>), Refusal> {
        let parts = text.split_once('/').filter(|_| self.transport != Transport::Unix);
        let Some((target, client_name)) = parts else { return Ok((text, None)) };
        let client_name = client_name.parse::<Name>().map_err(|error| {
            Refusal::NotFound(format!("correct the client name in {target}/CLIENT: {error}"))
        })?;
        Ok((target, Some(client_name)))
    }

    /// Returns the volume that `export_name` selects, and the client that selects it.
    async fn resolve_export(&self, export_name: &str) -> Result<(Name, ClientIdentity), Refusal> {
        if let ExportScope::Attachment(export) = &self.scope {
            let expected = export.format_name();
            if export_name != expected {
                return Err(Refusal::NotFound(format!(
                    "this socket has only the export {expected}"
                )));
            }
            return Ok((export.volume.clone(), export.attachment.client.clone()));
        }
        let (target, client_name) = self.split_export_name(export_name)?;
        let name = target.parse::<Name>();
        let name =
            name.map_err(|error| Refusal::NotFound(format!("select a volume by name: {error}")))?;
        Ok((name.clone(), self.identify_client(&name, client_name).await?))
    }

    /// Returns `None` unless `export_name` selects a snapshot.
    async fn resolve_snapshot(&self, export_name: &str) -> Result<Option<FoundSnapshot>, Refusal> {
        let (name, expected_id) = match &self.scope {
            ExportScope::AllVolumes(_) if export_name.contains('@') => {
                let name = self.split_export_name(export_name)?.0.parse::<SnapshotName>();
                (name.map_err(|error| Refusal::NotFound(error.to_string()))?, None)
            }
            ExportScope::AllVolumes(_) => return Ok(None),
            ExportScope::Attachment(export) => {
                let Some((snapshot, id)) = export.snapshot.clone() else { return Ok(None) };
                let (volume, _) = self.resolve_export(export_name).await?;
                (SnapshotName { volume, snapshot }, Some(id))
            }
        };
        let found = FoundSnapshot::find_snapshot(&self.gateway, &name).await?;
        if expected_id.is_some_and(|id| id != found.snapshot.id) {
            return Err(Refusal::NotFound(format!("the attached snapshot {name} was deleted")));
        }
        Ok(Some(found))
    }

    async fn identify_client(
        &self,
        name: &Name,
        client_name: Option<Name>,
    ) -> Result<ClientIdentity, Refusal> {
        Ok(match self.peer {
            ConnectionSource::Address(address) => ClientIdentity::Network {
                address: address.to_canonical(),
                certificate: self.certificate.get().cloned(),
                client_name,
            },
            ConnectionSource::Process(pid) => {
                let process = identify_process(pid.unwrap_or(0)).await.map_err(|cause| {
                    let next_step = "use a socket of `mirrorvol volume attach`";
                    describe_refusal(
                        name,
                        format!("cannot identify the client: {cause}; {next_step}"),
                    )
                });
                ClientIdentity::Process(process?)
            }
        })
    }

    async fn select_writer_scope(&self, name: &Name) -> Result<WriterScope, Refusal> {
        Ok(match (&self.scope, self.peer) {
            (ExportScope::Attachment(export), _)
                if export.attachment.access == Access::ReadOnly =>
            {
                WriterScope::Attachment
            }
            (ExportScope::Attachment(_), ConnectionSource::Process(pid)) => {
                let process = identify_peer(pid.unwrap_or(0)).await.map_err(|cause| {
                    describe_refusal(name, format!("cannot identify the client: {cause}"))
                });
                WriterScope::Process(process?)
            }
            _ if self.transport == Transport::Unix => WriterScope::Attachment,
            _ => WriterScope::Connection,
        })
    }

    async fn open_snapshot(
        &self,
        export_name: &str,
        found: FoundSnapshot,
        bitmap_names: &[String],
        replies: Arc<ReplyQueue>,
    ) -> Result<GatewayExport, Refusal> {
        let FoundSnapshot { record, snapshot } = &found;
        let name = SnapshotName { volume: record.name.clone(), snapshot: snapshot.name.clone() };
        let snapshot_id = snapshot.id;
        let client = match &self.scope {
            ExportScope::Attachment(attached) => attached.attachment.client.clone(),
            ExportScope::AllVolumes(_) => {
                self.identify_client(&name.volume, self.split_export_name(export_name)?.1).await?
            }
        };
        let connection =
            Connection::new(client.clone(), self.socket.clone(), self.transport, replies);
        let removal = match &self.scope {
            ExportScope::Attachment(attached) => attached.removal.clone(),
            ExportScope::AllVolumes(_) => Default::default(),
        };
        let export = SnapshotExport::new(&self.gateway, found, bitmap_names, connection, removal)?;
        let charge = self.quota.charge_volume(export.get_volume_name(), self.socket.as_fd())?;
        // An attachment's socket reaches only one snapshot, so it needs no binding.
        if let ExportScope::AllVolumes(_) = self.scope {
            let bound =
                BoundConnection::bind_client(&self.gateway, name, snapshot_id, client).await?;
            self.bound_connections.lock().push(bound);
        }
        Ok(GatewayExport::Snapshot { export, _charge: charge })
    }

    fn build_info(&self, size_bytes: u64, is_read_only: bool) -> ExportInfo {
        let can_multi_conn = self.transport.can_multi_conn(is_read_only);
        ExportInfo { size_bytes, can_multi_conn, is_read_only }
    }
}

impl VolumeProvider {
    /// Publishes the client's certificate, and ends the connection once that is revoked. It never
    /// returns.
    pub async fn close_on_revocation<T>(&self) -> T {
        let (serial, subject) = self.certificate_serial.wait().await.clone();
        let _guard = CertificateGuard::new(&self.gateway, serial.clone(), subject);
        self.gateway.metadata.get_credentials().get_revocations().wait_for_revocation(serial).await;
        tracing::warn!(peer = ?self.peer, "closed an NBD connection: its certificate was revoked");
        let _ = rustix::net::shutdown(&self.socket, rustix::net::Shutdown::Both);
        std::future::pending().await
    }
}

impl ExportProvider for VolumeProvider {
    type Export = GatewayExport;

    fn authorize_client(&self, connection: &rustls::ServerConnection) -> Result<(), Refusal> {
        let serial = Serial::from_peer(connection).expect("the handshake verified a certificate");
        if self.gateway.metadata.get_credentials().get_revocations().is_revoked(&serial) {
            return Err(Refusal::Denied(format!("the certificate {serial} was revoked")));
        }
        match Identity::from_peer(connection) {
            Some(Identity { role: role @ (Role::NbdClient | Role::Operator), name, .. }) => {
                let _ = self.certificate_serial.set((serial, format!("{role}/{name}")));
                self.certificate.get_or_init(|| name);
                Ok(())
            }
            _ => {
                Err(Refusal::Denied("the certificate's role must be nbd-client or operator".into()))
            }
        }
    }

    async fn list_exports(&self) -> Result<Arc<[String]>, Refusal> {
        match &self.scope {
            ExportScope::AllVolumes(list) => list.list_names(&self.gateway.metadata).await,
            ExportScope::Attachment(export) => Ok([export.format_name()].into()),
        }
    }

    async fn describe_export(&self, export_name: &str) -> Result<ExportInfo, Refusal> {
        if let Some(found) = self.resolve_snapshot(export_name).await? {
            return Ok(self.build_info(found.snapshot.size_bytes, true));
        }
        let (name, client) = self.resolve_export(export_name).await?;
        let stored = self.gateway.metadata.read_record(&name).await;
        let stored = stored.map_err(|error| describe_refusal(&name, error))?;
        let record = stored.ok_or_else(|| describe_missing_volume(&name))?.record;
        let writer = record.attachments.find_exclusive_writer(&self.gateway.name);
        let is_read_only = match &self.scope {
            ExportScope::AllVolumes(_) => {
                writer.map_or(client.is_anonymous(), |writer| writer.client != client)
            }
            ExportScope::Attachment(export) => export.attachment.access == Access::ReadOnly,
        };
        Ok(self.build_info(record.volume.size_bytes, is_read_only))
    }

    async fn list_dirty_bitmaps(&self, export_name: &str) -> Result<Vec<String>, Refusal> {
        let found = self.resolve_snapshot(export_name).await?;
        let bases = found.iter().flat_map(FoundSnapshot::list_earlier_snapshots);
        Ok(bases.map(|base| base.name.to_string()).collect())
    }

    async fn open_export(
        &self,
        export_name: &str,
        bitmap_names: &[String],
        replies: Arc<ReplyQueue>,
    ) -> Result<(ExportInfo, GatewayExport), Refusal> {
        let (expected_id, export_name) = split_volume_id(export_name)?;
        if let Some(found) = self.resolve_snapshot(export_name).await? {
            check_selection(&found.record, expected_id)
                .map_err(|refusal| describe_refusal(&found.record.name, refusal))?;
            let info = self.build_info(found.snapshot.size_bytes, true);
            return Ok((
                info,
                self.open_snapshot(export_name, found, bitmap_names, replies).await?,
            ));
        }
        let (name, client) = self.resolve_export(export_name).await?;
        let mut connection = Connection::new(client, self.socket.clone(), self.transport, replies);
        connection.certificate_serial = self.certificate_serial.get().map(|(it, _)| it.to_string());
        let scope = self.select_writer_scope(&name).await?;
        // Every other refusal precedes the admission, which changes the volume's attachments.
        let charge = self.quota.charge_volume(name.as_str(), self.socket.as_fd())?;
        let (opened, volume) = VolumeConnection::open_volume(
            &self.gateway,
            &name,
            connection.into(),
            scope,
            expected_id,
        )
        .await?;
        let client = &opened.connection.client;
        if client.is_anonymous() && volume.access == Access::ReadOnly {
            tracing::info!(volume = %name, %client, "the export is read-only; a TCP writer must open {name}/CLIENT");
        }
        let record = opened.volume.record.subscribe();
        let info = self.build_info(volume.size_bytes, volume.access == Access::ReadOnly);
        let opened = self.opened.get_or_init(|| opened.into()).clone();
        let export = VolumeExport { name, opened, record, size_bytes: volume.size_bytes };
        Ok((info, GatewayExport::Volume { export, _charge: charge }))
    }
}

/// Splits the export name `ID:NAME`, which selects one volume of one cluster.
fn split_volume_id(export_name: &str) -> Result<(Option<VolumeId>, &str), Refusal> {
    let Some((text, name)) = export_name.split_once(':') else { return Ok((None, export_name)) };
    let id = u64::from_str_radix(text, 16)
        .map_err(|_| Refusal::NotFound(format!("invalid volume id {text:?} in the export name")))?;
    Ok((Some(VolumeId(id)), name))
}

pub enum GatewayExport {
    Volume { export: VolumeExport, _charge: VolumeCharge },
    Snapshot { export: SnapshotExport, _charge: VolumeCharge },
}

/// Calls a method that both variants of `GatewayExport` have.
macro_rules! delegate_call {
    ($value:expr, $export:ident => $call:expr) => {
        match $value {
            GatewayExport::Volume { $export, .. } => $call,
            GatewayExport::Snapshot { $export, .. } => $call,
        }
    };
}

impl GatewayExport {
    pub fn get_runtime(&self) -> &Handle {
        delegate_call!(self, export => export.get_runtime())
    }
}

impl Export for GatewayExport {
    fn get_volume_name(&self) -> &str {
        delegate_call!(self, export => export.get_volume_name())
    }

    async fn submit_batch(&mut self, batch: &mut Vec<Submission>) {
        delegate_call!(self, export => export.submit_batch(batch).await)
    }

    fn check_connection(&self) {
        delegate_call!(self, export => export.check_connection())
    }

    fn note_disconnect_command(&self) {
        delegate_call!(self, export => export.note_disconnect_command())
    }

    fn note_end_without_writes(&self) {
        delegate_call!(self, export => export.note_end_without_writes())
    }
}

pub struct VolumeExport {
    name: Name,
    opened: Arc<VolumeConnection>,
    record: watch::Receiver<Option<Arc<VolumeRecord>>>,
    /// The size that the client was told.
    size_bytes: u64,
}

impl VolumeExport {
    /// Returns the runtime of the volume's shard.
    pub fn get_runtime(&self) -> &Handle {
        &self.opened.volume.shard.runtime
    }

    /// Returns the volume's `limits` and `min_connection_bytes`.
    fn get_settings(&self) -> (IoLimits, u64) {
        let select_settings = |record: &VolumeRecord| (record.limits, record.min_connection_bytes);
        self.record.borrow().as_deref().map(select_settings).unwrap_or_default()
    }

    /// Submits the prefix of `batch` that the volume's limits permit next. It may be empty.
    async fn submit_prefix(&mut self, batch: &mut Vec<Submission>) {
        let VolumeConnection { connection, volume } = &*self.opened;
        let (limits, min_connection_bytes) = self.get_settings();
        if self.size_bytes < min_connection_bytes {
            let reason = "`volume resize --reconnect` asked its client to reconnect";
            return connection.close_connection(reason);
        }
        let count = if limits == IoLimits::default() {
            batch.len()
        } else {
            self.wait_for_admission(batch).await
        };
        let requests = batch.drain(..count).map(|it| (it.tag, it.request));
        if count > 0 && !volume.clients.submit_batch(connection.id, requests) {
            volume.waiting_requests.notify_one();
        }
    }

    /// Charges the limiter once, after every connection that began to wait earlier. Returns the
    /// number of requests of `batch` that are paid for.
    async fn wait_for_admission(&self, batch: &[Submission]) -> usize {
        let VolumeConnection { connection, volume } = &*self.opened;
        let mut acquisition = pin!(volume.limiter.lock());
        let mut limiter = loop {
            match timeout(MAX_THROTTLE_SLEEP, &mut acquisition).await {
                Ok(limiter) => break limiter,
                Err(_) if connection.is_closed() => return 0,
                Err(_) => self.check_connection(),
            }
        };
        while !connection.is_closed() {
            let ((limits, _), now) = (self.get_settings(), Instant::now());
            let Some(ready_time) = limiter.find_ready_time(limits, &batch[0], now) else {
                return limiter.admit_prefix(limits, batch, now).unwrap_or(0);
            };
            sleep_until(ready_time.min(now + MAX_THROTTLE_SLEEP).into()).await;
            self.check_connection();
        }
        0
    }
}

impl Export for VolumeExport {
    fn get_volume_name(&self) -> &str {
        self.name.as_str()
    }

    async fn submit_batch(&mut self, batch: &mut Vec<Submission>) {
        while !batch.is_empty() && !self.opened.connection.is_closed() {
            self.submit_prefix(batch).await;
        }
        batch.clear();
    }

    fn check_connection(&self) {
        self.opened.connection.close_if_disconnected();
    }

    fn note_disconnect_command(&self) {
        self.opened.connection.note_disconnect_command();
    }

    fn note_end_without_writes(&self) {
        self.opened.connection.note_end_without_writes();
    }
}
