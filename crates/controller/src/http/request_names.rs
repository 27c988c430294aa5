//! The names of existing objects in a request. They are resolved once, and the first write of a request
//! with an `Idempotency-Key` stores the ids for its later attempts.

use axum::{extract::RawPathParams, http::Method};
use mirrorvol_api::{
    CreateSnapshotGroup, CreateVolumes, DeleteVolumes,
    routes::{
        CREATE_SNAPSHOT_GROUP, CREATE_VOLUMES, DELETE_VOLUMES, DETACH_SNAPSHOT, MAX_DELETE_COUNT,
    },
};
use mirrorvol_core::{id::Name, snapshot::SnapshotName};
use mirrorvol_metadata::RequestTargets;
use serde_json::from_slice;

use super::volume_pin::find_parameter;
use crate::{context::Context, failure::Failure};

pub struct RequestNames {
    pub volumes: Vec<Name>,
    /// A snapshot of the only volume.
    snapshot: Option<Name>,
    selects_snapshot_attachments: bool,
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
        Self { volumes, snapshot, selects_snapshot_attachments, node: find_name("node") }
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
        let state = context.watcher.read_state();
        let find_record = |name| state.view.volumes.get(name).map(|stored| &stored.record);
        let find_snapshot =
            |name| find_record(self.volumes.first()?)?.snapshots.find_snapshot(name).ok();
        Ok(RequestTargets {
            volume_ids: self.volumes.iter().map(|it| Some(find_record(it)?.volume.id)).collect(),
            snapshot_id: self.snapshot.as_ref().and_then(find_snapshot).map(|it| it.id),
            attachment_ids: attachments.map(|it| it.attachment.id).collect(),
            disk_id: self.node.as_ref().and_then(|node| state.find_disk_id(node)),
        })
    }
}
