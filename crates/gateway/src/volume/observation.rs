//! Reads what the attachment manager decides on: the record, registrations and clients' exits.

use std::{collections::HashSet, sync::Arc, time::Duration};

use mirrorvol_core::{
    attachment::{
        Attachment, Attachments, MetadataFailure, Observation, ProcessIdentity, StoredVolume,
        list_competitors,
    },
    id::{Name, VolumeId},
    record::Owner,
};
use mirrorvol_metadata::{Error, GatewayRegistration, OrphanedFences, Stored, WriteOutcome};
use tokio::time::timeout;

use crate::{
    daemon::Gateway,
    process::{get_boot_id, list_exited},
    restoration::{find_pending_restoration, is_state_lost},
};

/// Just after a start, the registration completes sooner than the manager would read again.
const REGISTRATION_TIMEOUT: Duration = Duration::from_millis(250);

pub type ReadResult = Result<(StoredVolume, Observation), MetadataFailure>;

/// `owner` is this gateway's present ownership of the volume, if it has one. `known` are the
/// processes that its manager knows, and `known_id` is from its cached record. `has_opening` tells
/// whether a new connection waits.
pub async fn observe_volume(
    gateway: Arc<Gateway>,
    name: Name,
    owner: Option<Owner>,
    known: Vec<ProcessIdentity>,
    known_id: Option<VolumeId>,
    has_opening: bool,
) -> ReadResult {
    read_volume(&gateway, &name, owner, known, known_id, has_opening).await.map_err(|error| {
        MetadataFailure {
            is_transient: matches!(error, Error::Unavailable(_)),
            message: error.to_string(),
        }
    })
}

async fn read_volume(
    gateway: &Gateway,
    name: &Name,
    owner: Option<Owner>,
    known: Vec<ProcessIdentity>,
    known_id: Option<VolumeId>,
    has_opening: bool,
) -> Result<(StoredVolume, Observation), Error> {
    let Gateway { metadata, registration, .. } = gateway;
    timeout(REGISTRATION_TIMEOUT, registration.wait_until_registered()).await.ok();
    // The two reads share a transaction.
    let (stored, cluster_check) =
        tokio::join!(metadata.read_record(name), metadata.check_cluster());
    let stored = stored?;
    let rebuilt_at_ms = cluster_check.as_ref().ok().map(|it| it.terms.last.rebuilt_at_ms);
    let gap_id = cluster_check.as_ref().map_or(0, |it| it.gap_id);
    // A record that names the present ownership cannot lead to a takeover.
    if owner.is_none() || stored.as_ref().is_none_or(|stored| stored.record.owner != owner) {
        cluster_check?;
    }
    let boot_id = get_boot_id().to_owned();
    let mut observation = Observation { rebuilt_at_ms, gap_id, boot_id, ..Observation::default() };
    let Some(stored) = stored else {
        if let Some(id) = known_id {
            metadata.check_deletion(name, id).await?;
        }
        observation.exited_processes = list_exited(known).await;
        return Ok((
            StoredVolume::Missing(prune_orphaned_fences(gateway, name).await?.into()),
            observation,
        ));
    };
    if let Some(rebuilt_at_ms) = rebuilt_at_ms {
        observation.rebuild_ticks = gateway.restoration.get_rebuild_ticks(rebuilt_at_ms);
        observation.has_lost_state = is_state_lost(gateway, rebuilt_at_ms).await?;
        if has_opening {
            observation.pending_restoration =
                find_pending_restoration(gateway, Some(name), rebuilt_at_ms).await?;
        }
    }
    for competitor in list_competitors(&stored.record, &gateway.name) {
        let entry = metadata.get_entry::<GatewayRegistration>(competitor).await?;
        observation.live_gateways.extend(entry.map(|it| (it.value.name, it.value.incarnation)));
    }
    observation.exited_processes =
        list_own_exited(gateway, &stored.record.attachments, known).await;
    observation.has_complete_state = gateway.state_directory.is_complete();
    observation.is_registered = registration.is_registered();
    Ok((StoredVolume::Present(stored.into()), observation))
}

async fn list_own_exited(
    gateway: &Gateway,
    attachments: &Attachments,
    known: Vec<ProcessIdentity>,
) -> Vec<ProcessIdentity> {
    let recorded = attachments.iter_on_gateway(&gateway.name).flat_map(Attachment::iter_processes);
    let processes: HashSet<_> = recorded.cloned().chain(known).collect();
    list_exited(Vec::from_iter(processes)).await
}

/// Removes this gateway's exited clients from a deleted volume's fences, and returns the rest.
async fn prune_orphaned_fences(gateway: &Gateway, name: &Name) -> Result<Attachments, Error> {
    let metadata = &gateway.metadata;
    let Some(Stored { revision, value }) = metadata.get_entry::<OrphanedFences>(name).await? else {
        return Ok(Attachments::default());
    };
    let exited = list_own_exited(gateway, &value.fences, Vec::new()).await;
    let mut pruned = value.clone();
    pruned
        .fences
        .remove_entries(|entry| entry.gateway == gateway.name && entry.has_exited(&exited));
    let outcome = match () {
        () if exited.is_empty() || !gateway.registration.is_registered() => {
            return Ok(value.fences);
        }
        () if pruned.is_empty() => metadata.delete_entry(name, revision).await?,
        () => metadata.swap_entry(revision, &pruned).await?,
    };
    Ok(if let WriteOutcome::Written { .. } = outcome { pruned.fences } else { value.fences })
}
