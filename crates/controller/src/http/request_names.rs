//! The names of existing objects in a request. They are resolved once, and the first write of a request
//! with an `Idempotency-Key` stores the ids for its later attempts.

use axum::{extract::RawPathParams, http::Method};
use mirrorvol_api::{
    CreateSnapshotGroup, CreateVolumes, DeleteVolumes,
    routes::{
        CREATE_SNAPSHOT_GROUP, CREATE_VOLUMES, DELETE_VOLUMES, DETACH_SNAPSHOT, EVACUATE_GATEWAY,
        MAX_DELETE_COUNT,
    },
};
use mirrorvol_core::{
    id::{AttachmentId, Name},
    snapshot::SnapshotName,
};
use mirrorvol_metadata::RequestTargets;
use serde_json::from_slice;

use super::volume_pin::find_parameter;
use crate::{context::Context, failure::Failure, pin::COMPLETE_LIST_MARKER};

/// The request's record must fit into one transaction.
const MAX_ATTACHMENT_IDS: usize = 50_000;

pub struct RequestNames {
    pub volumes: Vec<Name>,
    /// A snapshot of the only volume.
    snapshot: Option<Name>,
    selects_snapshot_attachments: bool,
    evacuated_gateway: Option<Name>,
    node: Option<Name>,
}

impl RequestNames {
    /// Omits invalid names, which the handler refuses.
    pub fn parse(method: &Method, route: &str, parameters: &RawPathParams, body: &[u8]) -> Self {
        let find_name = |key| find_parameter(parameters, key)?.parse::<Name>().ok();
        let mut volumes = Vec::from_iter(find_name("volume"));
        let mut snapshot = find_name("snapshot");
        if route == DELETE_VOLUMES.path
            && let Ok(request) = from_slice::<DeleteVolumes>(body)
        {
            volumes.extend(request.volumes.iter().filter_map(|text| text.parse().ok()));
        } else if route == CREATE_SNAPSHOT_GROUP.path
            && let Ok(request) = from_slice::<CreateSnapshotGroup>(body)
        {
            volumes.extend(request.snapshots.into_iter().map(|member| member.volume));
        } else if route == CREATE_VOLUMES.path
            && let Ok(CreateVolumes { source: Some(text), .. }) = from_slice(body)
            && let Ok(source) = text.parse::<SnapshotName>()
        {
            (volumes, snapshot) = (vec![source.volume], Some(source.snapshot));
        }
        // No route accepts more, and the record must fit into one transaction.
        volumes.truncate(MAX_DELETE_COUNT);
        let selects_snapshot_attachments =
            (method, route) == (&Method::DELETE, DETACH_SNAPSHOT.path);
        let evacuated_gateway = find_name("gateway").filter(|_| route == EVACUATE_GATEWAY.path);
        Self {
            volumes,
            snapshot,
            selects_snapshot_attachments,
            evacuated_gateway,
            node: find_name("node"),
        }
    }

    /// The view must show every write that preceded the request.
    pub async fn resolve_targets(&self, context: &Context) -> Result<RequestTargets, Failure> {
        let sockets = match self.selects_snapshot_attachments {
            true => context.metadata.list_snapshot_sockets(None).await?,
            false => Vec::new(),
        };
        let attachments = sockets.iter().map(|stored| &stored.value.target).filter(|it| {
            self.volumes.contains(&it.volume) && self.snapshot.as_ref() == Some(&it.snapshot)
        });
        let attachment_ids = match &self.evacuated_gateway {
            Some(gateway) => list_attachment_ids(context, gateway).await?,
            None => attachments.map(|it| it.attachment.id).collect(),
        };
        let state = context.watcher.read_state();
        let find_record = |name| state.view.volumes.get(name).map(|stored| &stored.record);
        let find_snapshot =
            |name| find_record(self.volumes.first()?)?.snapshots.find_snapshot(name).ok();
        Ok(RequestTargets {
            volume_ids: self.volumes.iter().map(|it| Some(find_record(it)?.volume.id)).collect(),
            snapshot_id: self.snapshot.as_ref().and_then(find_snapshot).map(|it| it.id),
            attachment_ids,
            disk_id: self.node.as_ref().and_then(|node| state.find_disk_id(node)),
        })
    }
}

/// Returns none if they are too many, or a record may lack some. A resumed evacuation then ends all.
async fn list_attachment_ids(
    context: &Context,
    gateway: &Name,
) -> Result<Vec<AttachmentId>, Failure> {
    if context.check_all_records_current().is_err() {
        return Ok(Vec::new());
    }
    let sockets = context.metadata.list_snapshot_sockets(Some(gateway)).await?;
    let volumes = &context.watcher.read_state().view.volumes;
    let attachments =
        (volumes.values().flat_map(|it| it.record.attachments.iter_on_gateway(gateway)))
            .chain(sockets.iter().map(|stored| &stored.value.target.attachment));
    let ids = Vec::from_iter(attachments.map(|it| it.id).chain([COMPLETE_LIST_MARKER]));
    Ok(if ids.len() <= MAX_ATTACHMENT_IDS { ids } else { Vec::new() })
}
