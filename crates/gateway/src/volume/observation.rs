//! Reads what the attachment manager decides on from etcd: the record and the registrations.

use std::{sync::Arc, time::Duration};

use mirrorvol_core::{
    attachment::{Observation, list_competitors},
    id::{Name, VolumeId},
    record::{Owner, StoredRecord},
};
use mirrorvol_metadata::{Error, GatewayRegistration};
use tokio::time::timeout;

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
    observation.is_registered = registration.is_registered();
    Ok((Some(stored.into()), observation))
}
