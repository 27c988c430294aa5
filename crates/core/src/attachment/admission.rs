//! Whether a process may open a volume by name, and whether its gateway may take the volume over.

use std::time::Duration;

use super::{Access, Attachment, AttachmentState, Principal, table::MAX_ATTACHMENT_COUNT};
use crate::{
    coordinator::CloseReason,
    id::{AttachmentId, Incarnation, Name, VolumeId},
    record::{Availability, Owner, VolumeRecord},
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
    #[error("a revert or a backup import of it has not ended")]
    Reverting,
    /// The process opened the volume by name, and its attachment is not listed any more.
    #[error("this client is fenced, because it lost the volume and may resend old writes")]
    Fenced,
    /// It does not tell a client whether another principal has an attachment with that id.
    #[error("this client has no such attachment on this gateway")]
    Detached,
    #[error("it is in use through gateway {0}")]
    InUse(Name),
    #[error("it is attached through gateway {0}, which may be restarting")]
    GatewayRestarting(Name),
    #[error("it is reserved for gateway {0}")]
    Reserved(Name),
    #[error("another connection of this attachment is writing to it")]
    EarlierConnection,
    #[error("it is being handed to another gateway")]
    HandoverPending,
    #[error("it has {MAX_ATTACHMENT_COUNT} attachments, which is the limit")]
    TooManyAttachments,
    #[error("this gateway is not registered in etcd")]
    NotRegistered,
    #[error("its nodes have not confirmed its record since etcd restarted")]
    Unconfirmed,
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

impl Refusal {
    /// Returns whether an outage or a handover causes it, so that the same client can succeed later.
    pub fn is_temporary(&self) -> bool {
        use Refusal::*;
        match self {
            GatewayRestarting(_) | HandoverPending | NotRegistered | Unconfirmed
            | TakeoverTimeout(_) | MetadataTimeout(_) | Unavailable(_) | Metadata(_)
            | OwnershipEnded(_) => true,
            MissingVolume
            | OtherVolume { .. }
            | Importing
            | Reverting
            | Fenced
            | Detached
            | InUse(_)
            | Reserved(_)
            | EarlierConnection
            | TooManyAttachments => false,
        }
    }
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
        (None, _) if record.specification.is_importing => Err(Refusal::Importing),
        _ => Ok(()),
    }
}

/// The registered gateways among `list_competitors`.
pub type LiveGateways = [(Name, Incarnation)];

/// Returns the other gateways whose registrations the decisions of gateway `name` depend on.
pub fn list_competitors<'a>(record: &'a VolumeRecord, name: &Name) -> Vec<&'a Name> {
    let mut names = record.attachments.list_gateways();
    names.extend(get_owning_gateway(record));
    names.extend(
        record.membership.reserved_gateway.iter().chain(&record.membership.handover_request),
    );
    names.into_iter().filter(|other| *other != name).collect()
}

pub(super) fn get_owning_gateway(record: &VolumeRecord) -> Option<&Name> {
    record.membership.owner.as_ref().and_then(Owner::get_gateway)
}

fn is_live(live_gateways: &LiveGateways, gateway: &Name) -> bool {
    live_gateways.iter().any(|(name, _)| name == gateway)
}

/// A process that opens the volume by name.
pub(super) struct Applicant<'a> {
    pub gateway: &'a Name,
    pub pid: i32,
    pub id: AttachmentId,
    /// The process has been served under `id`, and may resend writes.
    pub is_returning: bool,
    /// A gateway that stopped cleanly has had the time to start again.
    pub has_awaited_restart: bool,
}

/// Returns `record` with an implicit attachment for the applicant, which writes if no other client does.
pub(super) fn admit_process(
    record: &VolumeRecord,
    applicant: &Applicant,
    live_gateways: &LiveGateways,
) -> Result<VolumeRecord, Refusal> {
    let Applicant { gateway, pid, id, is_returning, .. } = *applicant;
    let (previous, mut changed) = (&record.attachments, record.clone());
    let attachments = &mut changed.attachments;
    let existing = previous.find_by_id(id);
    if is_returning && existing.is_none() {
        return Err(Refusal::Fenced);
    }
    if existing.is_none() && record.snapshots.find_active_revert().is_some() {
        return Err(Refusal::Reverting);
    }
    if existing.is_none_or(|entry| entry.gateway != *gateway) {
        if let Some(reserved) =
            changed.membership.reserved_gateway.take_if(|other| other != gateway)
            && (is_returning || is_live(live_gateways, &reserved))
        {
            return Err(Refusal::Reserved(reserved));
        }
        if !previous.has_gateway(gateway) {
            check_displacement(record, applicant, live_gateways)?;
            attachments.entries.clear();
        } else if let Some(entry) = existing {
            // The gateways of a migration each have their own writer.
            return Err(Refusal::InUse(entry.gateway.clone()));
        } else if attachments.is_full() {
            return Err(Refusal::TooManyAttachments);
        }
        let principal = Principal::Process { pid };
        attachments.entries.push(Attachment::new(id, gateway.clone(), principal, Access::ReadOnly));
    }
    // A reader that returns from the same outage as the writer must not replace it.
    let is_blocking = |entry: &Attachment| {
        entry.id != id && !previous.is_shared && (is_returning || !entry.is_disconnected())
    };
    let can_write = !attachments.is_migrating() && !attachments.iter_writers().any(is_blocking);
    if can_write && !attachments.is_shared {
        attachments
            .remove_entries(|entry| entry.id != id && entry.is_writer() && entry.is_disconnected());
    }
    let entry = attachments.edit_entry(id).expect("the process is attached");
    entry.state = AttachmentState::Active;
    if can_write {
        entry.access = Access::ReadWrite;
    }
    changed.note_list_change(previous);
    Ok(changed)
}

/// Fails unless the applicant may replace all attachments, which are on other gateways.
fn check_displacement(
    record: &VolumeRecord,
    applicant: &Applicant,
    live_gateways: &LiveGateways,
) -> Result<(), Refusal> {
    for entry @ Attachment { gateway, .. } in record.attachments.iter_all() {
        if entry.id == applicant.id || entry.is_disconnected() {
            continue;
        }
        if entry.is_explicit() || is_live(live_gateways, gateway) {
            return Err(Refusal::InUse(gateway.clone()));
        }
        // An owner loses its registration only when its lease expires. Any other gateway may have
        // deregistered a moment ago, for a restart.
        if get_owning_gateway(record) != Some(gateway) && !applicant.has_awaited_restart {
            return Err(Refusal::GatewayRestarting(gateway.clone()));
        }
    }
    Ok(())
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
    if record.membership.reserved_gateway.as_ref() == Some(name) {
        return TakeoverDecision::Acquire;
    }
    let live_owner = record.membership.owner.as_ref().filter(|owner| {
        owner.get_gateway().is_some()
            && live_gateways.contains(&(owner.name.clone(), owner.incarnation))
    });
    let requester =
        record.membership.handover_request.as_ref().filter(|other| is_live(live_gateways, other));
    let attachments = &record.attachments;
    match (live_owner, requester) {
        (Some(owner), _)
            if attachments.has_gateway(name) && attachments.has_gateway(&owner.name) =>
        {
            TakeoverDecision::Share
        }
        (Some(owner), _) => TakeoverDecision::OwnedBy(owner.name.clone()),
        (None, Some(_)) => TakeoverDecision::Yield,
        (None, None) => TakeoverDecision::Acquire,
    }
}

/// Returns whether the other gateway of a migration asks the owner `name` to release the volume.
pub(super) fn is_handover_requested(record: &VolumeRecord, name: &Name) -> bool {
    let requester = record.membership.handover_request.as_ref();
    requester.is_some_and(|other| other != name && record.attachments.has_gateway(other))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{block::ChecksumKey, id::OwnerId, record::OwnerKind, replica::VolumeDescriptor};

    fn parse_name(text: &str) -> Name {
        text.parse().unwrap()
    }

    fn build_record(owner: Option<(OwnerKind, &str, u64)>) -> VolumeRecord {
        let volume = VolumeDescriptor::new(VolumeId(1), 4096, ChecksumKey(1));
        let owner = owner.map(|(kind, name, incarnation)| Owner {
            kind,
            name: parse_name(name),
            incarnation: Incarnation(incarnation),
            id: OwnerId(1),
        });
        let mut record = VolumeRecord::new(parse_name("volume"), volume, 2, []);
        record.membership.owner = owner;
        record
    }

    /// Every gateway but `dead` is registered with incarnation 1.
    fn decide_for_local(record: &VolumeRecord) -> TakeoverDecision {
        let name = parse_name("local");
        let live = list_competitors(record, &name).into_iter().filter(|it| it.as_str() != "dead");
        decide_takeover(record, &name, &Vec::from_iter(live.map(|it| (it.clone(), Incarnation(1)))))
    }

    #[test]
    fn only_another_live_gateway_keeps_its_ownership() {
        for (owner, expected) in [
            (None, TakeoverDecision::Acquire),
            (Some((OwnerKind::Controller, "other", 1)), TakeoverDecision::Acquire),
            (Some((OwnerKind::Gateway, "local", 1)), TakeoverDecision::Acquire),
            (Some((OwnerKind::Gateway, "dead", 1)), TakeoverDecision::Acquire),
            (Some((OwnerKind::Gateway, "other", 0)), TakeoverDecision::Acquire),
            (
                Some((OwnerKind::Gateway, "other", 1)),
                TakeoverDecision::OwnedBy(parse_name("other")),
            ),
        ] {
            assert_eq!(decide_for_local(&build_record(owner)), expected, "{owner:?}");
        }
    }

    #[test]
    fn handover_needs_attachments_on_both_gateways() {
        let mut record = build_record(Some((OwnerKind::Gateway, "other", 1)));
        record.membership.handover_request = Some(parse_name("local"));
        let build_entry = |name| {
            let principal = Principal::User { uid: None };
            Attachment::new(AttachmentId(1), parse_name(name), principal, Access::ReadWrite)
        };
        for (gateways, is_shared, is_requested) in [
            (["local", "other"], true, true),
            (["local", "third"], false, true),
            (["other", "third"], false, false),
        ] {
            record.attachments.entries = gateways.map(build_entry).into();
            assert_eq!(decide_for_local(&record) == TakeoverDecision::Share, is_shared);
            assert_eq!(is_handover_requested(&record, &parse_name("other")), is_requested);
        }
        record.membership.owner = None;
        assert_eq!(decide_for_local(&record), TakeoverDecision::Acquire);
        record.membership.handover_request = Some(parse_name("other"));
        assert_eq!(decide_for_local(&record), TakeoverDecision::Yield);
    }
}
