//! What an NBD connection reports when a restart has suspended it.

use mirrorvol_core::attachment::RetainedConnection;
use mirrorvol_nbd::{Suspension, state::ConnectionState};
use tokio_util::sync::CancellationToken;

use crate::{
    provider::{ExportScope, VolumeProvider},
    restart::{
        format::{ExportState, FrontendState, SocketRole, SocketState, VolumeState},
        suspender::Report,
    },
    snapshot_bindings::has_interruption,
    volume::NotWritable,
};

impl VolumeProvider {
    /// Returns `None` unless a connection to a volume is open.
    pub async fn describe_volume_connection(&self) -> Result<Option<RetainedConnection>, Report> {
        let Some((name, opened)) = self.opened.get() else { return Ok(None) };
        opened.describe_connection().await.map_err(|NotWritable| {
            Report::Refused(format!(
                "volume {name} is not writable, and a new owner may need more of its nodes than \
                 the present one; see `mirrorvol volume status {name}`"
            ))
        })
    }

    /// Returns `None` if the client has selected no export.
    async fn describe_opened_export(&self) -> Result<Option<ExportState>, Report> {
        if let Some(mut state) = self.opened_snapshot.get().cloned() {
            state.has_interruption = state.process.clone().is_some_and(|process| {
                has_interruption(&self.gateway, &state.get_full_name(), process.into())
            });
            return Ok(Some(ExportState::Snapshot(state)));
        }
        let Some((name, opened)) = self.opened.get() else { return Ok(None) };
        let retained = self.describe_volume_connection().await?;
        let (retained, open_index) = (retained.ok_or(Report::Closing)?, opened.connection.id.0);
        Ok(Some(ExportState::Volume(VolumeState::new(name.clone(), open_index, retained))))
    }
}

impl Suspension for VolumeProvider {
    fn create_request_token(&self) -> CancellationToken {
        let create_token = |_| self.gateway.suspender.create_request_token();
        self.participant.as_ref().map(create_token).unwrap_or_default()
    }

    async fn hold_connection(&self, state: ConnectionState) {
        let report = match self.describe_opened_export().await {
            Ok(export) => {
                let attached = self.scope.as_ref().and_then(ExportScope::get_attached_export);
                let attachment = attached.map(|export| export.attachment.id);
                let role = SocketRole::Connection { export, frontend: FrontendState::Nbd(state) };
                Report::Suspended(
                    self.socket.clone(),
                    SocketState { attachment, role }.into(),
                    Vec::new(),
                )
            }
            Err(report) => report,
        };
        self.participant.as_ref().expect("it was suspended").report_state(report).await;
    }
}
