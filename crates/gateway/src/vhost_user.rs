//! The connections of vhost-user attachments. Each outlasts failed attempts to open its export.
//!
//! The guest's memory shows its unanswered requests. So a restart passes on only the device, and the
//! successor opens the export like a guest that has reconnected.

use std::{io, os::fd::OwnedFd, sync::Arc, time::Duration};

use mirrorvol_core::attachment::CloseCause;
use mirrorvol_session::{Export, MemoryPool, Refusal};
use mirrorvol_vhost::{Device, DeviceError, DeviceState, Disk, ReplyQueue, prepare_signals};
use mirrorvol_wire::run_movable;
use tokio::{net::UnixStream, sync::watch, time::sleep};
use tokio_util::task::{AbortOnDropHandle, task_tracker::TaskTrackerToken};

use crate::{
    attached_exports::AttachedExport,
    dirty_logs::DirtyLogs,
    export::GatewayExport,
    provider::VolumeProvider,
    refusal::describe_refusal,
    restart::{
        format::{FrontendState, SocketRole, SocketState},
        suspender::Report,
    },
};

const OPEN_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What a predecessor has passed on with a connection.
pub struct InheritedDevice {
    pub state: DeviceState,
    pub descriptors: Vec<OwnedFd>,
    /// Delays the end of the restart until the first attempt to open the export has ended.
    pub takeover_token: TaskTrackerToken,
}

pub struct DeviceConnection {
    pub provider: Arc<VolumeProvider>,
    pub attached: Arc<AttachedExport>,
    pub memory: Arc<MemoryPool>,
}

impl DeviceConnection {
    pub async fn serve_device(
        self,
        socket: UnixStream,
        inherited: Option<InheritedDevice>,
    ) -> Result<(), DeviceError> {
        let attachment = &self.attached.attachment;
        if inherited.is_some() {
            self.provider.quota.mark_inherited();
        }
        let (mut device, takeover_token) = match inherited {
            Some(InheritedDevice { state, descriptors, takeover_token }) => (
                Device::restore_device(socket, attachment.id.0, state, descriptors)?,
                Some(takeover_token),
            ),
            None => (Device::new(socket, attachment.id.0, !attachment.is_writer()), None),
        };
        let pid = self.provider.get_peer_pid();
        let logs = DirtyLogs::follow_device(&self.provider.gateway, &self.attached, &device, pid);
        let opening = self.open_disk(&mut device, takeover_token);
        let disk = match self.attached.removal.run_until_cancelled(opening).await {
            Some(Ok(disk)) => disk,
            Some(Err(error)) => return Err(self.end_connection(device, logs, error).await),
            None => {
                let error = DeviceError::SessionClosed("the guest's attachment has ended".into());
                return Err(self.end_connection(device, logs, error).await);
            }
        };
        let runtime = disk.export.get_runtime().clone();
        let service = runtime.spawn(run_movable(self.serve_disk(device, logs, disk)));
        AbortOnDropHandle::new(service).await.map_err(io::Error::from)?
    }

    /// A permanent refusal fails the start of a new guest. After any other, the guest waits.
    async fn open_disk(
        &self,
        device: &mut Device,
        mut takeover_token: Option<TaskTrackerToken>,
    ) -> Result<Disk<GatewayExport>, DeviceError> {
        let mut delay = Duration::ZERO;
        loop {
            let opening = async {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                self.open_session().await
            };
            let suspension_request = self.provider.gateway.suspender.create_request_token();
            match device.wait_for_disk(opening, &suspension_request).await? {
                Some(Ok(disk)) => return Ok(disk),
                Some(Err(Refusal::Unavailable(_))) if !device.has_hangup() => {
                    delay = OPEN_RETRY_DELAY
                }
                Some(Err(refusal)) if device.is_awaiting_disk() => {
                    return Err(DeviceError::SessionClosed(refusal.to_string()));
                }
                Some(Err(_)) => delay = OPEN_RETRY_DELAY,
                None => self.hold_device(device).await,
            }
            takeover_token.take();
        }
    }

    async fn open_session(&self) -> Result<Disk<GatewayExport>, Refusal> {
        prepare_signals().map_err(|error| {
            let reason = format!(
                "vhost-user needs Linux AIO, and io_setup failed: {error}; raise fs.aio-max-nr, \
                 or use NBD"
            );
            tracing::error!(volume = %self.attached.volume, "refused a client: {reason}");
            describe_refusal(&self.attached.volume, reason)
        })?;
        let (provider, replies) = (&self.provider, Arc::new(ReplyQueue::default()));
        let (info, export) =
            provider.open_session(&self.attached.format_name(), &[], replies.clone()).await?;
        let (size_changes, serial) = match (provider.opened.get(), provider.opened_snapshot.get()) {
            (Some((_, opened)), _) => {
                let id = opened.volume.record.borrow().as_ref().map(|it| it.volume.id.to_string());
                (opened.volume.size_bytes.subscribe(), id.unwrap_or_default())
            }
            (None, snapshot) => {
                let id = snapshot.expect("the export is open").id;
                (watch::channel(info.size_bytes).1, id.to_string())
            }
        };
        Ok(Disk { export, replies, size_bytes: info.size_bytes, size_changes, serial })
    }

    async fn serve_disk(
        self,
        mut device: Device,
        logs: DirtyLogs,
        mut disk: Disk<GatewayExport>,
    ) -> Result<(), DeviceError> {
        let windows = [(); 2].map(|()| self.memory.open_window(disk.export.get_volume_name()));
        let error = loop {
            let suspension_request = self.provider.gateway.suspender.create_request_token();
            match device.serve_disk(&mut disk, &windows, &suspension_request).await {
                Ok(()) => self.hold_device(&device).await,
                Err(error) => break error,
            }
        };
        // Any other guest may return with its requests, so no other process writes until it exits.
        if error.is_disconnect() && device.is_stopped() {
            disk.export.note_disconnect_command(device.has_had_queues());
        }
        if let Some((_, opened)) = self.provider.opened.get() {
            opened.connection.note_end(CloseCause::Gateway);
        }
        Err(self.end_connection(device, logs, error).await)
    }

    /// Returns `error`. If the guest's memory may be stale, it first keeps the connection until the
    /// front end has exited, since the guest would run after a close.
    async fn end_connection(
        &self,
        mut device: Device,
        logs: DirtyLogs,
        error: DeviceError,
    ) -> DeviceError {
        let AttachedExport { volume, attachment, removal, .. } = &*self.attached;
        // QEMU may have read the log just before its exit.
        let is_stale = matches!(device.update_migration(), Err(DeviceError::StaleMemory));
        if error.is_disconnect() {
            device.note_hangup();
        }
        if is_stale || (device.is_awaiting_verdict() && removal.is_cancelled()) {
            device.block_front_end();
            tracing::error!(%volume, attachment = %attachment.id, peer = ?self.provider.peer, "{error}");
            tokio::spawn(logs.end_attachment());
            let suspender = &self.provider.gateway.suspender;
            while device.discard_messages(&suspender.create_request_token()).await.is_ok() {
                self.hold_device(&device).await;
            }
        }
        error
    }

    /// Returns if the restart has failed.
    async fn hold_device(&self, device: &Device) {
        let (state, files) = device.describe_state();
        let role =
            SocketRole::Connection { export: None, frontend: FrontendState::VhostUser(state) };
        let state = SocketState { attachment: Some(self.attached.attachment.id), role };
        let refusal = self.provider.describe_volume_connection().await.err();
        let report =
            refusal.unwrap_or(Report::Suspended(self.provider.socket.clone(), state.into(), files));
        self.provider
            .participant
            .as_ref()
            .expect("it has a Unix socket")
            .report_state(report)
            .await;
    }
}
