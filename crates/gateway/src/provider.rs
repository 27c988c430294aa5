//! Which exports one connection may list and select, and as which client it opens them.

use std::{
    os::fd::{AsFd, OwnedFd},
    sync::{Arc, OnceLock},
    time::Duration,
};

use mirrorvol_core::{
    attachment::{
        self, Access, AttachmentState, Client, ClientConnection, OpenRequest, Principal,
        ProcessIdentity, WriterScope, check_selection,
    },
    id::{AttachmentId, Name, VolumeId},
    record::VolumeRecord,
    snapshot::SnapshotName,
};
use mirrorvol_nbd::{ExportProvider, ReplyQueue};
use mirrorvol_owner::find_record;
use mirrorvol_session::{Export, ExportInfo, Refusal, ReplySink};
use mirrorvol_wire::{
    ConnectionSource, Identity, Role,
    credentials::{CertificateSummary, generate_random_bytes},
};
use tokio::{
    sync::SetOnce,
    time::{sleep, timeout},
};

use crate::{
    attached_exports::AttachedExport,
    client_certificates::CertificateGuard,
    connection::{Connection, Transport},
    daemon::Gateway,
    export::{GatewayExport, VolumeExport},
    forwarder::{find_own_parent, find_shared_parent},
    process::{FindParent, identify_peer, identify_process},
    quota::{ConnectionQuota, VolumeCharge},
    refusal::{
        describe_missing_tcp_export, describe_missing_volume, describe_outage, describe_refusal,
        explain_refusal,
    },
    restart::{format::SnapshotState, suspender::Participant},
    snapshot_bindings::BoundConnection,
    snapshot_export::{FoundSnapshot, SnapshotExport, is_attachment_stored},
    volume::VolumeConnection,
    volume_list::VolumeList,
};

/// Bounds a TCP client's wait for a gateway that has just started.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
const RESTORATION_RETRY_DELAY: Duration = Duration::from_millis(250);

/// The exports that a listening socket offers.
#[derive(Clone)]
pub enum ExportScope {
    /// Every volume and snapshot, by its plain name.
    AllVolumes(Arc<VolumeList>),
    Attachment(Arc<AttachedExport>),
    /// The TCP attachments of the client's certificate.
    OwnAttachments,
}

impl ExportScope {
    /// Returns the export whose own socket this is.
    pub fn get_attached_export(&self) -> Option<&Arc<AttachedExport>> {
        if let Self::Attachment(export) = self { Some(export) } else { None }
    }
}

/// What an export name selects.
struct Selection {
    volume: Name,
    snapshot: Option<Name>,
    /// `None` for a plain name.
    attached: Option<Arc<AttachedExport>>,
    /// From the prefix `ID:`, which selects one volume of one cluster.
    expected_id: Option<VolumeId>,
}

impl Selection {
    fn check_volume_id(&self, record: &VolumeRecord) -> Result<(), Refusal> {
        check_selection(record, self.expected_id).map_err(|it| describe_refusal(&self.volume, it))
    }
}

/// The exports of one connection.
pub struct VolumeProvider {
    pub gateway: Arc<Gateway>,
    pub socket: Arc<OwnedFd>,
    pub peer: ConnectionSource,
    pub transport: Transport,
    pub quota: ConnectionQuota,
    /// `None` for a restored connection to a volume, which selects nothing.
    pub scope: Option<ExportScope>,
    /// `None` for TCP, whose clients reconnect after a restart.
    pub participant: Option<Participant>,
    /// The name in the client's certificate.
    pub certificate: OnceLock<Name>,
    /// With the `ROLE/NAME` in that certificate.
    pub certificate_summary: SetOnce<(CertificateSummary, String)>,
    /// Outlives the export, so that the volume's task learns why the connection ended.
    pub opened: OnceLock<(Name, Arc<VolumeConnection>)>,
    pub opened_snapshot: OnceLock<SnapshotState>,
}

fn split_volume_id(export_name: &str) -> Result<(Option<VolumeId>, &str), Refusal> {
    let Some((text, name)) = export_name.split_once(':') else { return Ok((None, export_name)) };
    let id = u64::from_str_radix(text, 16)
        .map_err(|_| Refusal::NotFound(format!("invalid volume id {text:?} in the export name")))?;
    Ok((Some(VolumeId(id)), name))
}

/// Returns the volume, and the snapshot's name if there is one.
fn parse_plain_name(text: &str) -> Result<(Name, Option<Name>), Refusal> {
    if text.contains('@') {
        let name = text.parse::<SnapshotName>().map_err(|it| Refusal::NotFound(it.to_string()))?;
        return Ok((name.volume, Some(name.snapshot)));
    }
    let volume = text.parse::<Name>();
    Ok((volume.map_err(|it| Refusal::NotFound(format!("select a volume by name: {it}")))?, None))
}

impl VolumeProvider {
    fn get_scope(&self) -> &ExportScope {
        self.scope.as_ref().expect("the connection is negotiating")
    }

    async fn select_export(&self, export_name: &str) -> Result<Selection, Refusal> {
        let (expected_id, name) = split_volume_id(export_name)?;
        let attached = match self.get_scope() {
            ExportScope::AllVolumes(_) => {
                let (volume, snapshot) = parse_plain_name(name)?;
                return Ok(Selection { volume, snapshot, attached: None, expected_id });
            }
            ExportScope::Attachment(export) if export.format_name() == name => export.clone(),
            ExportScope::Attachment(export) => {
                let expected = export.format_name();
                return Err(Refusal::NotFound(format!(
                    "this socket has only the export {expected}"
                )));
            }
            ExportScope::OwnAttachments => self.find_tcp_export(name).await?,
        };
        let (volume, snapshot) =
            (attached.volume.clone(), attached.snapshot.clone().map(|it| it.0));
        Ok(Selection { volume, snapshot, attached: Some(attached), expected_id })
    }

    async fn find_tcp_export(&self, name: &str) -> Result<Arc<AttachedExport>, Refusal> {
        let (gateway, certificate) = (&self.gateway, self.certificate.get());
        let find_export = || gateway.export_directory.find_tcp_export(certificate, name);
        if find_export().is_none() {
            self.wait_for_initial_reads().await?;
        }
        find_export().ok_or_else(|| {
            let refusal = describe_missing_tcp_export(name, &gateway.name, certificate);
            tracing::warn!(peer = ?self.peer, export = ?name, "refused a client: {refusal}");
            refusal
        })
    }

    async fn wait_for_initial_reads(&self) -> Result<(), Refusal> {
        timeout(STARTUP_TIMEOUT, self.gateway.initial_reads.wait()).await.map_err(|_| {
            let message = "the gateway has not read its attachments from etcd since its start; \
                           see `mirrorvol cluster status`";
            Refusal::Denied(message.into())
        })
    }

    /// Returns `None` unless `selection` is a snapshot.
    async fn find_snapshot(&self, selection: &Selection) -> Result<Option<FoundSnapshot>, Refusal> {
        let Some(snapshot) = selection.snapshot.clone() else { return Ok(None) };
        let name = SnapshotName { volume: selection.volume.clone(), snapshot };
        let found = FoundSnapshot::find_snapshot(&self.gateway, &name).await?;
        let attached = selection.attached.as_ref().and_then(|it| it.snapshot.as_ref());
        if attached.is_some_and(|(_, id)| *id != found.snapshot.id) {
            return Err(Refusal::NotFound(format!("the attached snapshot {name} was deleted")));
        }
        selection.check_volume_id(&found.record)?;
        if let Some(export) = &selection.attached {
            let result = is_attachment_stored(&self.gateway.metadata, export).await;
            // After a rebuild, this gateway stores the entry again.
            if !result.map_err(|error| describe_outage(&name.volume, error))? {
                return Err(describe_outage(&name.volume, "etcd does not list this attachment"));
            }
        }
        Ok(Some(found))
    }

    pub fn get_peer_pid(&self) -> i32 {
        match self.peer {
            ConnectionSource::Process(Some(pid)) => pid,
            ConnectionSource::Process(None) | ConnectionSource::Address(_) => 0,
        }
    }

    /// Identifies a client that opens `volume`, or one of its snapshots, by the plain name.
    async fn identify_process(
        &self,
        volume: &Name,
        find_parent: FindParent,
    ) -> Result<ProcessIdentity, Refusal> {
        identify_process(self.get_peer_pid(), find_parent).await.map_err(|cause| {
            let next_step =
                format!("run `mirrorvol volume attach {volume} --gateway {}`", self.gateway.name);
            describe_refusal(volume, format!("cannot identify the client: {cause}; {next_step}"))
        })
    }

    async fn identify_client(
        &self,
        Selection { volume, attached, .. }: &Selection,
    ) -> Result<Client, Refusal> {
        let Some(attachment) = attached.as_ref().map(|export| &export.attachment) else {
            return Ok(Client::ByName(self.identify_process(volume, find_shared_parent).await?));
        };
        let scope = if self.transport.is_unix_socket() && attachment.is_writer() {
            WriterScope::Process(identify_peer(self.get_peer_pid()).await.map_err(|cause| {
                describe_refusal(volume, format!("cannot identify the client: {cause}"))
            })?)
        } else {
            WriterScope::Connection
        };
        Ok(Client::ById { id: attachment.id, principal: attachment.principal.clone(), scope })
    }

    /// Opens an export for any frontend. It can be repeated after a refusal.
    pub async fn open_session(
        &self,
        export_name: &str,
        bitmap_names: &[String],
        replies: Arc<dyn ReplySink>,
    ) -> Result<(ExportInfo, GatewayExport), Refusal> {
        let selection = self.select_export(export_name).await?;
        let connection = Connection::new(self.socket.clone(), self.transport, replies);
        match self.find_snapshot(&selection).await? {
            Some(found) => self.open_snapshot(selection, found, bitmap_names, connection).await,
            None => self.open_volume(selection, connection).await,
        }
    }

    async fn open_snapshot(
        &self,
        selection: Selection,
        found: FoundSnapshot,
        bitmap_names: &[String],
        connection: Connection,
    ) -> Result<(ExportInfo, GatewayExport), Refusal> {
        // An attachment reaches only one snapshot, so it needs no binding.
        let process = match selection.attached {
            Some(_) => None,
            None => Some(self.identify_process(&selection.volume, find_own_parent).await?),
        };
        let parent =
            process.as_ref().filter(|it| it.parent.is_some()).map(ProcessIdentity::get_client);
        let earlier_snapshots = found.list_earlier_snapshots();
        let find_base_id = |name: &String| {
            let base = earlier_snapshots.iter().find(|base| base.name.as_str() == name);
            base.map(|base| base.id)
                .ok_or_else(|| Refusal::NotFound(format!("snapshot {name} was deleted")))
        };
        let state = SnapshotState {
            volume: selection.volume,
            volume_id: found.record.volume.id,
            name: found.snapshot.name.clone(),
            id: found.snapshot.id,
            base_ids: bitmap_names.iter().map(find_base_id).collect::<Result<_, _>>()?,
            process: process.map(Into::into),
            has_interruption: false,
        };
        let info = self.build_info(found.snapshot.size_bytes, true);
        Ok((
            info,
            self.export_snapshot(state, found, selection.attached, connection, parent, None)?,
        ))
    }

    /// Waits for etcd for as long as the client does.
    pub async fn restore_snapshot(
        &self,
        state: SnapshotState,
        replies: Arc<ReplyQueue>,
    ) -> Result<GatewayExport, Refusal> {
        let connection = Connection::new(self.socket.clone(), self.transport, replies);
        let attached = self.get_scope().get_attached_export().cloned();
        let mut selection = Selection {
            volume: state.volume.clone(),
            snapshot: Some(state.name.clone()),
            attached: attached.clone(),
            expected_id: None,
        };
        let removal = attached.as_ref().map(|it| it.removal.clone()).unwrap_or_default();
        let found = loop {
            let metadata = &self.gateway.metadata;
            // The volume may have been renamed.
            let record = find_record(metadata, &state.volume, state.volume_id, |_| true).await;
            if let Ok(Some(record)) = record {
                selection.volume = record.name;
            }
            match self.find_snapshot(&selection).await {
                Err(Refusal::Denied(_) | Refusal::Unavailable(_))
                    if !connection.is_disconnected() && !removal.is_cancelled() => {}
                result => break result?.expect("the selection is a snapshot"),
            }
            sleep(RESTORATION_RETRY_DELAY).await;
        };
        if (found.record.volume.id, found.snapshot.id) != (state.volume_id, state.id)
            || attached.as_ref().is_some_and(|export| export.snapshot.is_none())
        {
            return Err(Refusal::NotFound(format!("snapshot {} was replaced", state.name)));
        }
        self.quota.mark_inherited();
        let was_interrupted = Some(state.has_interruption);
        self.export_snapshot(state, found, attached, connection, None, was_interrupted)
    }

    fn export_snapshot(
        &self,
        state: SnapshotState,
        found: FoundSnapshot,
        attached: Option<Arc<AttachedExport>>,
        connection: Connection,
        parent: Option<ProcessIdentity>,
        was_interrupted: Option<bool>,
    ) -> Result<GatewayExport, Refusal> {
        let (gateway, name) = (&self.gateway, state.get_full_name());
        let mut export = SnapshotExport::new(gateway, found, &state.base_ids, connection, attached);
        let charge = self.quota.charge_volume(export.get_volume_name(), self.socket.as_fd())?;
        for process in parent.into_iter().chain(state.process.clone().map(ProcessIdentity::from)) {
            export.bindings.push(BoundConnection::bind_process(
                gateway,
                &name,
                state.id,
                process,
                was_interrupted,
            )?);
        }
        self.participant.iter().for_each(|it| it.set_description(format!("snapshot {name}")));
        self.opened_snapshot.get_or_init(|| state);
        Ok(GatewayExport::Snapshot { export, _charge: charge })
    }

    async fn open_volume(
        &self,
        selection: Selection,
        connection: Connection,
    ) -> Result<(ExportInfo, GatewayExport), Refusal> {
        let request = OpenRequest {
            client: self.identify_client(&selection).await?,
            new_id: AttachmentId(u64::from_le_bytes(generate_random_bytes())),
            expected_volume: selection.expected_id,
            certificate_serial: self.certificate_summary.get().map(|(it, _)| it.serial.to_string()),
        };
        let name = selection.volume;
        // Every other refusal precedes the admission, which changes the volume's attachments.
        let charge = self.quota.charge_volume(name.as_str(), self.socket.as_fd())?;
        let (opened, volume) =
            VolumeConnection::open_volume(&self.gateway, &name, connection.into(), request).await?;
        // A device's access is fixed before its export is open.
        if self.transport == Transport::VhostUser
            && selection.attached.is_some_and(|export| export.attachment.access != volume.access)
        {
            let reason = "another process writes through this attachment; give each guest its own";
            tracing::warn!(volume = %name, peer = ?self.peer, "refused a client: {reason}");
            return Err(describe_refusal(&name, reason));
        }
        let info = self.build_info(volume.size_bytes, volume.access == Access::ReadOnly);
        Ok((info, self.export_volume(name, opened, volume.size_bytes, charge)))
    }

    pub fn restore_volume(
        &self,
        name: Name,
        opened: VolumeConnection,
        size_bytes: u64,
    ) -> Result<GatewayExport, Refusal> {
        self.quota.mark_inherited();
        let charge = self.quota.charge_volume(name.as_str(), self.socket.as_fd())?;
        Ok(self.export_volume(name, opened, size_bytes, charge))
    }

    fn export_volume(
        &self,
        name: Name,
        opened: VolumeConnection,
        size_bytes: u64,
        charge: VolumeCharge,
    ) -> GatewayExport {
        self.participant.iter().for_each(|it| it.set_description(format!("volume {name}")));
        let (name, opened) = self.opened.get_or_init(|| (name, opened.into())).clone();
        let fixed_size_bytes = (self.transport != Transport::VhostUser).then_some(size_bytes);
        let export = VolumeExport::new(
            name,
            opened,
            fixed_size_bytes,
            self.gateway.suspender.clone(),
            self.gateway.metadata.get_active_format().clone(),
            self.gateway.limiters.clone(),
        );
        GatewayExport::Volume { export, _charge: charge }
    }

    fn build_info(&self, size_bytes: u64, is_read_only: bool) -> ExportInfo {
        let can_multi_conn = self.transport.can_multi_conn(is_read_only);
        ExportInfo { size_bytes, can_multi_conn, is_read_only }
    }

    /// Publishes the client's certificate, and ends the connection once that is revoked. It never
    /// returns.
    pub async fn close_on_revocation<T>(&self) -> T {
        let (summary, subject) = self.certificate_summary.wait().await.clone();
        let _guard = CertificateGuard::new(&self.gateway, summary.serial.clone(), subject);
        self.gateway
            .metadata
            .get_credentials()
            .get_revocations()
            .wait_for_revocation(summary)
            .await;
        tracing::warn!(peer = ?self.peer, "closed an NBD connection: its certificate was revoked");
        let _ = rustix::net::shutdown(&self.socket, rustix::net::Shutdown::Both);
        std::future::pending().await
    }
}

impl ExportProvider for VolumeProvider {
    type Export = GatewayExport;

    fn authorize_client(&self, connection: &rustls::ServerConnection) -> Result<(), Refusal> {
        let summary = CertificateSummary::from_peer(connection)
            .expect("the handshake verified a certificate");
        if self.gateway.metadata.get_credentials().get_revocations().is_revoked(&summary) {
            return Err(Refusal::Denied(format!("the certificate {} was revoked", summary.serial)));
        }
        match Identity::from_peer(connection) {
            Some(Identity { role: role @ (Role::NbdClient | Role::Operator), name, .. }) => {
                let _ = self.certificate_summary.set((summary, format!("{role}/{name}")));
                self.certificate.get_or_init(|| name);
                Ok(())
            }
            _ => {
                Err(Refusal::Denied("the certificate's role must be nbd-client or operator".into()))
            }
        }
    }

    async fn list_exports(&self) -> Result<Arc<[String]>, Refusal> {
        match self.get_scope() {
            ExportScope::AllVolumes(list) => list.list_names(&self.gateway.metadata).await,
            ExportScope::Attachment(export) => Ok([export.format_name()].into()),
            ExportScope::OwnAttachments => {
                self.wait_for_initial_reads().await?;
                Ok(self.gateway.export_directory.list_tcp_exports(self.certificate.get()))
            }
        }
    }

    async fn describe_export(&self, export_name: &str) -> Result<ExportInfo, Refusal> {
        let (selection, gateway) = (self.select_export(export_name).await?, &self.gateway);
        if let Some(found) = self.find_snapshot(&selection).await? {
            return Ok(self.build_info(found.snapshot.size_bytes, true));
        }
        let name = &selection.volume;
        let stored = gateway.metadata.read_record(name).await;
        let stored = stored.map_err(|error| describe_refusal(name, error))?;
        let record = stored.ok_or_else(|| describe_missing_volume(name))?.record;
        if selection.expected_id.is_some() {
            selection.check_volume_id(&record)?;
        }
        let attachments = &record.attachments;
        let is_writable = if let Some(export) = &selection.attached {
            let refuse_client =
                || explain_refusal(name, &gateway.name, &attachment::Refusal::Detached);
            attachments.find_by_id(export.attachment.id).ok_or_else(refuse_client)?.is_writer()
        } else {
            let own_principal = Principal::Process { pid: self.get_peer_pid() };
            let mut writers = attachments.iter_writers().filter(|it| it.gateway == gateway.name);
            attachments.is_shared()
                || writers
                    .all(|it| it.principal == own_principal || it.state != AttachmentState::Active)
        };
        Ok(self.build_info(record.volume.size_bytes, !is_writable))
    }

    async fn list_dirty_bitmaps(&self, export_name: &str) -> Result<Vec<String>, Refusal> {
        let found = self.find_snapshot(&self.select_export(export_name).await?).await?;
        let bases = found.iter().flat_map(FoundSnapshot::list_earlier_snapshots);
        Ok(bases.map(|base| base.name.to_string()).collect())
    }

    async fn open_export(
        &self,
        export_name: &str,
        bitmap_names: &[String],
        replies: Arc<ReplyQueue>,
    ) -> Result<(ExportInfo, GatewayExport), Refusal> {
        self.open_session(export_name, bitmap_names, replies).await
    }
}
