//! The scrub that must finish before a surplus replica is unassigned or deleted.
//!
//! A member is in sync even if a block that nobody has read is corrupt, so the surplus replica may
//! hold the last valid copy. The scrub adds such a block to `lost_blocks`, which retains the replica.

use mirrorvol_core::{
    id::Name,
    record::{REPLICA_COUNT, SurplusScrub, VolumeRecord},
};

/// Returns whether a scrub has read the members since the replica on `node` became surplus.
pub fn are_members_verified(record: &VolumeRecord, node: &Name) -> bool {
    // An assigned surplus replica can rejoin the head, and a scrub of only those proves nothing.
    let surplus_count = record.membership.assignments.len().saturating_sub(REPLICA_COUNT);
    let min_replica_count = REPLICA_COUNT.min(surplus_count + 1);
    record.specification.surplus_scrub.as_ref().is_some_and(|scrub| {
        scrub.nodes.contains(node)
            && record.status.last_scrub.request >= scrub.request
            && record.status.last_scrub.replica_count >= min_replica_count as u64
    })
}

/// Requests a new scrub on behalf of the surplus replicas on `nodes`.
pub fn request_surplus_scrub(record: &mut VolumeRecord, nodes: impl IntoIterator<Item = Name>) {
    let next_request = record.specification.scrub_request.max(record.status.last_scrub.request) + 1;
    record.specification.scrub_request =
        next_request.max(record.specification.required_scrub_request);
    let scrub = record.specification.surplus_scrub.get_or_insert_with(SurplusScrub::default);
    scrub.request = record.specification.scrub_request;
    scrub.nodes.extend(nodes);
}
