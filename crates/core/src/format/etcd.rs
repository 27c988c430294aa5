//! The stored types of this crate's parts of etcd values. `docs/internals/formats.md` has the rules for a change.

use std::collections::BTreeMap;

use super::conversion::{StoredForm, define_conversion, define_stored_enum, define_stored_struct};
use crate::{
    continuity::{Term, TermHistory, TermRange},
    id::Name,
    store::space::{ReplicaUsage, SpaceReport},
    witness::{WitnessCheck, WitnessSet, Witnesses},
};

define_stored_struct!(StoredTerm for Term {
    rebuilt_at_ms: u64,
    raft_term: u64,
});

define_stored_struct!(StoredTermRange for TermRange {
    first: StoredTerm,
    last: StoredTerm,
});

define_stored_struct!(StoredTermHistory for TermHistory {
    earlier: Vec<StoredTermRange>,
    latest: StoredTermRange,
});

define_stored_enum!(StoredWitnessCheck for WitnessCheck {
    Pending,
    Partial,
    Complete,
});

define_stored_struct!(StoredWitnesses for Witnesses {
    current: StoredWitnessSet,
    next: Option<StoredWitnessSet>,
});

/// The rack of each node.
type StoredWitnessSet = BTreeMap<Name, Name>;

define_conversion!(StoredWitnessSet, WitnessSet, |set| set.0.clone(), |racks| WitnessSet(racks));

define_stored_struct!(StoredSpaceReport for SpaceReport {
    file_system_id: u64,
    size_bytes: u64,
    free_bytes: u64,
    margin_bytes: u64,
    replicas: Vec<StoredReplicaUsage>,
});

define_stored_struct!(StoredReplicaUsage for ReplicaUsage {
    volume: u64,
    used_bytes: u64,
    is_blank: bool,
});
