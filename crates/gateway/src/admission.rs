//! Whether this gateway may take a volume over. This is policy: fencing makes any takeover safe.

use mirrorvol_core::{
    id::{Incarnation, Name},
    record::{OwnerKind, VolumeRecord},
};

#[derive(Clone, Debug, PartialEq)]
pub enum Admission {
    Acquire,
    /// The other gateway of a migration owns the volume, and hands it over on request.
    Share,
    /// The volume was released for the other gateway of a migration, which has yet to acquire it.
    Yield,
    OwnedBy(Name),
    ReservedFor(Name),
}

/// Returns the other gateways whose liveness `decide_admission` needs.
pub fn list_competitors<'a>(
    record: &'a VolumeRecord,
    name: &'a Name,
) -> impl Iterator<Item = &'a Name> {
    let owner = record.owner.iter().filter(|owner| owner.kind == OwnerKind::Gateway);
    let names = owner.map(|owner| &owner.name);
    names
        .chain(&record.reserved_gateway)
        .chain(&record.handover_request)
        .filter(move |other| *other != name)
}

/// `competitors` holds the incarnation of each one of `list_competitors` that is registered.
pub fn decide_admission(
    record: &VolumeRecord,
    name: &Name,
    competitors: &[(Name, Incarnation)],
) -> Admission {
    let is_live = |gateway: &&Name| competitors.iter().any(|(name, _)| name == *gateway);
    if record.reserved_gateway.as_ref() == Some(name) {
        return Admission::Acquire;
    }
    if let Some(reserved) = record.reserved_gateway.as_ref().filter(is_live) {
        return Admission::ReservedFor(reserved.clone());
    }
    let live_owner = record.owner.as_ref().filter(|owner| {
        owner.kind == OwnerKind::Gateway
            && competitors.contains(&(owner.name.clone(), owner.incarnation))
    });
    match (live_owner, record.handover_request.as_ref().filter(is_live)) {
        (Some(owner), _) if is_migration_permitted(record, name, &owner.name) => Admission::Share,
        (Some(owner), _) => Admission::OwnedBy(owner.name.clone()),
        (None, Some(_)) => Admission::Yield,
        (None, None) => Admission::Acquire,
    }
}

/// Returns whether the other gateway of a migration asks the owner `name` to release the volume.
pub fn is_handover_requested(record: &VolumeRecord, name: &Name) -> bool {
    let requester = record.handover_request.as_ref();
    requester.is_some_and(|other| other != name && is_migration_permitted(record, name, other))
}

fn is_migration_permitted(record: &VolumeRecord, first: &Name, second: &Name) -> bool {
    [first, second].iter().all(|name| record.migration_gateways.contains(name))
}
