//! Whether a gateway may attach a client, and whether it may take the volume over.

use std::time::Duration;

use super::{
    PendingRestoration,
    table::{
        Access, Attachment, AttachmentState, ClientIdentity, MAX_ATTACHMENT_COUNT,
        MAX_INACTIVE_TCP_CLIENT_COUNT, Preemption,
    },
};
use crate::{
    coordinator::CloseReason,
    counter::Epoch,
    id::{AttachmentId, Incarnation, Name, VolumeId},
    lineage::GenerationId,
    record::{Availability, OwnerKind, VolumeRecord},
};

/// Why a connection is refused or closed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error("it does not exist")]
    MissingVolume,
    #[error(
        "it has id {actual}, not {expected}: the volume was replaced, or this gateway belongs to \
         another cluster"
    )]
    OtherVolume { expected: VolumeId, actual: VolumeId },
    #[error("its import has not finished")]
    Importing,
    #[error("this client is fenced, because it lost the volume and may resend old writes")]
    Fenced,
    #[error("the client's attachment has ended")]
    Detached,
    #[error("it is in use through gateway {0}")]
    InUse(Name),
    #[error("it is attached through gateway {0}, which may be restarting")]
    GatewayRestarting(Name),
    #[error(transparent)]
    Restoration(PendingRestoration),
    #[error("it is reserved for gateway {0}")]
    Reserved(Name),
    #[error("an earlier connection of this client neither answers nor has timed out")]
    EarlierConnection,
    #[error("another client is opening it for writing")]
    CompetingWriter,
    #[error("it is being handed to another gateway")]
    HandoverPending,
    #[error("it has {MAX_ATTACHMENT_COUNT} attachments and fenced clients, which is the limit")]
    TooManyAttachments,
    #[error(
        "it has {MAX_INACTIVE_TCP_CLIENT_COUNT} suspended and fenced TCP clients, which is the limit"
    )]
    TooManyInactiveClients,
    #[error("this client name is in use through gateway {0}")]
    ClientNameInUse(Name),
    #[error("this client is a writer of gateway {0}, and this gateway has another writer")]
    WriterOfOtherGateway(Name),
    #[error("this gateway is not registered in etcd")]
    NotRegistered,
    #[error("the takeover did not finish within {0:?}; check etcd and the nodes")]
    TakeoverTimeout(Duration),
    #[error("etcd did not answer within {0:?}; check that a majority of its members is running")]
    MetadataTimeout(Duration),
    #[error("it is unavailable")]
    Unavailable(Availability),
    #[error("{0}")]
    Metadata(String),
    #[error(transparent)]
    OwnershipEnded(CloseReason),
}

/// `expected_id` is from the export name `ID:NAME`, which an unfinished import requires.
pub fn check_selection(
    record: &VolumeRecord,
    expected_id: Option<VolumeId>,
) -> Result<(), Refusal> {
    match (expected_id, record.volume.id) {
        (Some(expected), actual) if expected != actual => {
            Err(Refusal::OtherVolume { expected, actual })
        }
        (None, _) if record.is_importing => Err(Refusal::Importing),
        _ => Ok(()),
    }
}

/// The registered gateways among `list_competitors`.
pub type LiveGateways = [(Name, Incarnation)];

/// Returns the other gateways whose registrations the decisions of gateway `name` depend on.
pub fn list_competitors<'a>(record: &'a VolumeRecord, name: &Name) -> Vec<&'a Name> {
    let mut names: Vec<_> = (get_owning_gateway(record).into_iter())
        .chain(&record.reserved_gateway)
        .chain(&record.handover_request)
        .chain(record.attachments.iter_active().map(|entry| &entry.gateway))
        .filter(|other| *other != name)
        .collect();
    names.sort();
    names.dedup();
    names
}

pub(super) fn get_owning_gateway(record: &VolumeRecord) -> Option<&Name> {
    record.owner.as_ref().filter(|owner| owner.kind == OwnerKind::Gateway).map(|owner| &owner.name)
}

fn is_live(live_gateways: &LiveGateways, gateway: &Name) -> bool {
    live_gateways.iter().any(|(name, _)| name == gateway)
}

/// Returns whether the two gateways may have active attachments at the same time.
pub(super) fn can_coexist(permit: &[Name], first: &Name, second: &Name) -> bool {
    first == second || (permit.contains(first) && permit.contains(second))
}

pub(super) struct Applicant<'a> {
    pub gateway: &'a Name,
    /// The boot id of the gateway's host.
    pub boot_id: &'a str,
    pub client: &'a ClientIdentity,
    /// The id of the attachment, if the client needs a new one.
    pub new_id: AttachmentId,
    /// A gateway that stopped cleanly has had the time to start again.
    pub has_awaited_restart: bool,
    /// A writable connection of this gateway has the applicant's TCP client name, and is alive.
    pub has_connected_rival: bool,
}

/// Returns the entries from which the client moves to the applicant's gateway and address.
fn list_former_entries(record: &VolumeRecord, applicant: &Applicant) -> Vec<AttachmentId> {
    let is_vacated = |entry: &Attachment| match entry.gateway == *applicant.gateway {
        _ if !entry.is_active() => true,
        true => entry.access == Access::ReadWrite && !applicant.has_connected_rival,
        false => {
            !can_coexist(&record.migration_gateways, &entry.gateway, applicant.gateway)
                || entry.may_belong_to(applicant.client, applicant.boot_id)
        }
    };
    let client = applicant.client;
    (record.attachments.iter_unfenced())
        .filter(|entry| entry.client == *client || entry.client.has_same_client_name(client))
        .filter(|entry| is_vacated(entry))
        .map(|entry| entry.id)
        .collect()
}

/// Returns whether the applicant's new entry may become the only trace of an earlier connection.
pub(super) fn is_client_moving(record: &VolumeRecord, applicant: &Applicant) -> bool {
    record.attachments.has_former_entry(applicant.client, applicant.boot_id)
        || !list_former_entries(record, applicant).is_empty()
}

/// Gives the applicant an active attachment in `record`. A refusal leaves `record` unchanged.
pub(super) fn admit_client(
    record: &mut VolumeRecord,
    applicant: &Applicant,
    live_gateways: &LiveGateways,
) -> Result<(), Refusal> {
    let Applicant { gateway, boot_id, client, new_id, .. } = *applicant;
    let is_explicit = matches!(client, ClientIdentity::Explicit { .. });
    let reserved = record.reserved_gateway.clone().filter(|other| other != gateway);
    let existing = record.attachments.find_by_client(gateway, client);
    let id = existing.map_or(new_id, |entry| entry.id);
    // A writer that `volume takeover` has suspended stays fenced.
    let suspended_ids: Vec<_> = (record.attachments.iter_suspended_writers())
        .filter(|entry| record.reserved_gateway.as_ref().is_none_or(|it| *it == entry.gateway))
        .map(|entry| entry.id)
        .collect();
    let is_preempted = record.attachments.has_preemption(client, Preemption::Preempted);
    match (existing.map(|entry| entry.state), reserved) {
        (Some(AttachmentState::Fenced), _) => return Err(Refusal::Fenced),
        (Some(AttachmentState::Active), _) => {}
        (Some(AttachmentState::Suspended), Some(other)) => return Err(Refusal::Reserved(other)),
        (Some(AttachmentState::Suspended), None) => {
            record.attachments.resume_entries(|entry| entry.id == id);
        }
        (None, _) if record.attachments.is_fenced(client, boot_id) => return Err(Refusal::Fenced),
        (None, _) if is_explicit => return Err(Refusal::Detached),
        (None, Some(other)) if is_live(live_gateways, &other) => {
            return Err(Refusal::Reserved(other));
        }
        (None, _) if record.attachments.is_full() => return Err(Refusal::TooManyAttachments),
        (None, _)
            if client.is_tcp()
                && record.attachments.count_inactive_tcp_clients()
                    >= MAX_INACTIVE_TCP_CLIENT_COUNT =>
        {
            return Err(Refusal::TooManyInactiveClients);
        }
        (None, _) => {
            check_displacement(record, applicant, live_gateways)?;
            let former_ids = list_former_entries(record, applicant);
            check_move(record, gateway, &former_ids)?;
            record.revoke_attachments(|it| it.supersede_entries(&former_ids, client, boot_id));
            let attachment = Attachment::new(id, gateway.clone(), client.clone(), Access::ReadOnly);
            record.insert_attachment(attachment);
        }
    }
    // A reader that returns from the same outage must not displace the writer.
    let is_awaiting_writer =
        id != new_id && record.attachments.iter_suspended_writers().next().is_some();
    let can_become_writer = !is_explicit
        && !is_awaiting_writer
        && !is_preempted
        && !client.is_anonymous()
        && !record.attachments.is_fenced(client, boot_id);
    let is_writer =
        can_become_writer && record.attachments.find_exclusive_writer(gateway).is_none();
    let entry = record.attachments.edit_entry(id).expect("the client is attached");
    if is_writer {
        entry.access = Access::ReadWrite;
    } else if is_preempted && id == new_id {
        entry.preemption = Preemption::Preempted;
    }
    if matches!(client, ClientIdentity::Network { address, .. } if address.is_loopback()) {
        entry.loopback_boot_id = Some(boot_id.to_owned());
    }
    let VolumeRecord { attachments, migration_gateways: permit, .. } = record;
    attachments.fence_displaced_entries(permit);
    for suspended_id in suspended_ids.into_iter().filter(|_| id == new_id) {
        if let Some(entry) = attachments.edit_entry(suspended_id)
            && (entry.state == AttachmentState::Fenced || entry.preemption == Preemption::Preempted)
            && !entry.is_superseded
        {
            entry.displaced_by = Some(id);
        }
    }
    Ok(())
}

/// Fails if a new entry on `gateway` would free a client from a fence that its entries `former_ids`
/// have, or will get at the end of a migration.
fn check_move(
    record: &VolumeRecord,
    gateway: &Name,
    former_ids: &[AttachmentId],
) -> Result<(), Refusal> {
    let has_other_writer = !record.attachments.is_shared()
        && record.attachments.iter_unfenced_writers().any(|it| {
            it.gateway == *gateway && it.preemption.is_disabled() && !former_ids.contains(&it.id)
        });
    for entry in record.attachments.iter_all().filter(|entry| former_ids.contains(&entry.id)) {
        if entry.client.is_tcp() && record.has_attachment_ended(entry.id) {
            return Err(Refusal::Fenced);
        }
        if entry.access == Access::ReadWrite && has_other_writer {
            return Err(Refusal::WriterOfOtherGateway(entry.gateway.clone()));
        }
    }
    Ok(())
}

/// Fails unless the applicant may displace the clients of all other gateways.
fn check_displacement(
    record: &VolumeRecord,
    applicant: &Applicant,
    live_gateways: &LiveGateways,
) -> Result<(), Refusal> {
    for entry @ Attachment { gateway, client, .. } in record.attachments.iter_active() {
        let is_permitted = can_coexist(&record.migration_gateways, gateway, applicant.gateway);
        match client {
            _ if gateway == applicant.gateway => {}
            _ if is_permitted && !entry.may_belong_to(applicant.client, applicant.boot_id) => {}
            // A connection that the applicant has lost could still deliver an old write there.
            _ if is_permitted && is_live(live_gateways, gateway) => {
                return Err(Refusal::ClientNameInUse(gateway.clone()));
            }
            ClientIdentity::Process(_) if client == applicant.client => {}
            ClientIdentity::Explicit { .. } => return Err(Refusal::InUse(gateway.clone())),
            _ if is_live(live_gateways, gateway) => return Err(Refusal::InUse(gateway.clone())),
            // An owner loses its registration only when its lease expires. Any other gateway may
            // have deregistered a moment ago, for a restart.
            _ if get_owning_gateway(record) == Some(gateway) || applicant.has_awaited_restart => {}
            _ => return Err(Refusal::GatewayRestarting(gateway.clone())),
        }
    }
    Ok(())
}

impl VolumeRecord {
    /// Returns whether the clients of a record with `epoch` and `head` may resume after its rebuild.
    /// A promotion since may have selected another history.
    pub(super) fn can_restore_clients(&self, epoch: Epoch, head: GenerationId) -> bool {
        self.attachments.is_rebuilt_from(epoch, head) && self.last_forced_epoch <= epoch
    }

    /// Fences the clients that only the reservation kept from resuming.
    pub(super) fn end_reservation(&mut self) {
        if let Some(reserved) = self.reserved_gateway.take() {
            self.attachments.fence_entries(|entry| !entry.is_active() && entry.gateway != reserved);
        }
    }

    /// Adds an active attachment, and fences the clients that cannot coexist with it.
    pub(super) fn insert_attachment(&mut self, attachment: Attachment) {
        let gateway = attachment.gateway.clone();
        if self.reserved_gateway.as_ref() != Some(&gateway) {
            self.end_reservation();
        }
        let permit = &self.migration_gateways.clone();
        self.revoke_attachments(|attachments| {
            attachments.insert_entry(attachment);
            attachments.fence_entries(|entry| !can_coexist(permit, &entry.gateway, &gateway));
        });
    }
}

/// This is policy: the replicas' fences make any takeover safe.
#[derive(Clone, Debug, PartialEq)]
pub(super) enum TakeoverDecision {
    Acquire,
    /// The other gateway of a migration owns the volume, and hands it over on request.
    Share,
    /// The volume was released for the other gateway of a migration, which has yet to acquire it.
    Yield,
    OwnedBy(Name),
}

pub(super) fn decide_takeover(
    record: &VolumeRecord,
    name: &Name,
    live_gateways: &LiveGateways,
) -> TakeoverDecision {
    if record.reserved_gateway.as_ref() == Some(name) {
        return TakeoverDecision::Acquire;
    }
    let live_owner = record.owner.as_ref().filter(|owner| {
        owner.kind == OwnerKind::Gateway
            && live_gateways.contains(&(owner.name.clone(), owner.incarnation))
    });
    let requester = record.handover_request.as_ref().filter(|other| is_live(live_gateways, other));
    match (live_owner, requester) {
        (Some(owner), _) if can_coexist(&record.migration_gateways, name, &owner.name) => {
            TakeoverDecision::Share
        }
        (Some(owner), _) => TakeoverDecision::OwnedBy(owner.name.clone()),
        (None, Some(_)) => TakeoverDecision::Yield,
        (None, None) => TakeoverDecision::Acquire,
    }
}

/// Returns whether the other gateway of a migration asks the owner `name` to release the volume.
pub(super) fn is_handover_requested(record: &VolumeRecord, name: &Name) -> bool {
    let requester = record.handover_request.as_ref();
    requester
        .is_some_and(|other| other != name && can_coexist(&record.migration_gateways, name, other))
}
