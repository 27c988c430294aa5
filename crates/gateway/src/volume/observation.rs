//! Reads what the attachment manager decides on from etcd: the record and the registrations.

use std::{sync::Arc, time::Duration};

use mirrorvol_core::{
    attachment::{Observation, list_competitors},
    id::{Name, VolumeId},
    record::{Availability, Owner, StoredRecord, VolumeRecord},
};
use mirrorvol_metadata::{Error, GatewayRegistration};
use mirrorvol_wire::LinkPool;
use tokio::{task::JoinSet, time::timeout};

use crate::daemon::Gateway;

/// Just after a start, the registration completes sooner than the manager would read again.
const REGISTRATION_TIMEOUT: Duration = Duration::from_millis(250);

/// The record is `None` if no volume has the name.
pub type VolumeState = (Option<Box<StoredRecord>>, Observation);

/// `owner` is this gateway's present ownership of the volume, if it has one. `known_id` is from the
/// manager's cached record.
pub async fn observe_volume(
    gateway: Arc<Gateway>,
    name: Name,
    owner: Option<Owner>,
    known_id: Option<VolumeId>,
    links: LinkPool,
) -> Result<VolumeState, Error> {
    let Gateway { metadata, registration, .. } = &*gateway;
    let registered = timeout(REGISTRATION_TIMEOUT, registration.wait_until_registered());
    // The two reads share a transaction.
    let (stored, continuity, _) =
        tokio::join!(metadata.read_record(&name), metadata.check_cluster(), registered);
    let stored = stored?;
    let is_confirmed = matches!((&continuity, &stored), (Ok(it), Some(stored)) if it.covers_record(&stored.record));
    // A record that names the present ownership cannot lead to a takeover.
    if owner.is_none()
        || stored.as_ref().is_none_or(|stored| stored.record.membership.owner != owner)
    {
        continuity?;
    }
    let mut observation = Observation { is_confirmed, ..Observation::default() };
    let Some(stored) = stored else {
        if let Some(id) = known_id {
            metadata.check_deletion(&name, id).await?;
        }
        return Ok((None, observation));
    };
    for competitor in list_competitors(&stored.record, &gateway.name) {
        let entry = metadata.get_entry::<GatewayRegistration>(competitor).await?;
        observation.live_gateways.extend(entry.map(|it| (it.value.name, it.value.incarnation)));
    }
    let record = &stored.record;
    let owning_gateway = record.membership.owner.as_ref().and_then(Owner::get_gateway);
    if record.attachments.is_migrating() && owning_gateway.is_some_and(|it| *it != gateway.name) {
        observation.is_isolated = !can_reach_members(&links, record).await;
    }
    observation.is_registered = registration.is_registered();
    Ok((Some(stored.into()), observation))
}

/// Returns whether enough members accept a connection to match the service of the present owner.
async fn can_reach_members(links: &LinkPool, record: &VolumeRecord) -> bool {
    let Some(head) = &record.membership.head else { return true };
    let required_count = match record.status.report.availability {
        Availability::Writable => record.specification.min_write_replicas.min(head.members.len()),
        _ => 1,
    };
    let mut probes = JoinSet::new();
    for member in &head.members {
        let (links, node) = (links.clone(), member.node.clone());
        probes.spawn(async move { links.probe_node(&node).await });
    }
    let mut reached_count = 0;
    while reached_count < required_count
        && let Some(result) = probes.join_next().await
    {
        reached_count += usize::from(result.unwrap_or(false));
    }
    reached_count >= required_count
}
