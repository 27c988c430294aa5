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

#[cfg(test)]
mod tests {
    use mirrorvol_core::{
        block::ChecksumKey,
        id::{OwnerId, VolumeId},
        record::Owner,
        replica::VolumeDescriptor,
    };

    use super::*;

    fn parse_name(text: &str) -> Name {
        text.parse().unwrap()
    }

    fn build_record(owner: Option<(OwnerKind, &str, u64)>) -> VolumeRecord {
        let volume =
            VolumeDescriptor { id: VolumeId(1), size_bytes: 4096, checksum_key: ChecksumKey(1) };
        let owner = owner.map(|(kind, name, incarnation)| Owner {
            kind,
            name: parse_name(name),
            incarnation: Incarnation(incarnation),
            id: OwnerId(1),
        });
        VolumeRecord { owner, ..VolumeRecord::new(parse_name("volume"), volume, 2, []) }
    }

    /// Every gateway but `dead` is registered with incarnation 1.
    fn decide_for_local(record: &VolumeRecord) -> Admission {
        let name = parse_name("local");
        let live = list_competitors(record, &name).filter(|name| name.as_str() != "dead");
        let competitors: Vec<_> = live.map(|name| (name.clone(), Incarnation(1))).collect();
        decide_admission(record, &name, &competitors)
    }

    #[test]
    fn only_another_live_gateway_keeps_its_volume() {
        let cases = [
            (None, Admission::Acquire),
            (Some((OwnerKind::Controller, "other", 1)), Admission::Acquire),
            (Some((OwnerKind::Gateway, "local", 1)), Admission::Acquire),
            (Some((OwnerKind::Gateway, "dead", 1)), Admission::Acquire),
            (Some((OwnerKind::Gateway, "other", 0)), Admission::Acquire),
            (Some((OwnerKind::Gateway, "other", 1)), Admission::OwnedBy(parse_name("other"))),
        ];
        for (owner, expected) in cases {
            assert_eq!(decide_for_local(&build_record(owner)), expected, "{owner:?}");
        }
    }

    #[test]
    fn reservation_counts_while_its_gateway_is_live() {
        let cases = [
            (None, "other", Admission::ReservedFor(parse_name("other"))),
            (None, "dead", Admission::Acquire),
            (Some((OwnerKind::Gateway, "other", 1)), "local", Admission::Acquire),
        ];
        for (owner, reserved, expected) in cases {
            let reserved_gateway = Some(parse_name(reserved));
            let record = VolumeRecord { reserved_gateway, ..build_record(owner) };
            assert_eq!(decide_for_local(&record), expected, "{reserved}");
        }
    }

    #[test]
    fn handover_needs_a_permit_for_both_gateways() {
        let mut record = build_record(Some((OwnerKind::Gateway, "other", 1)));
        record.handover_request = Some(parse_name("local"));
        for (permit, is_permitted) in
            [(["local", "other"], true), (["local", "third"], false), (["other", "third"], false)]
        {
            record.migration_gateways = permit.map(parse_name).into();
            assert_eq!(decide_for_local(&record) == Admission::Share, is_permitted);
            assert_eq!(is_handover_requested(&record, &parse_name("other")), is_permitted);
        }
        record.owner = None;
        assert_eq!(decide_for_local(&record), Admission::Acquire);
        record.handover_request = Some(parse_name("other"));
        assert_eq!(decide_for_local(&record), Admission::Yield);
    }
}
