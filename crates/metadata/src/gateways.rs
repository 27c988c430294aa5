//! The gateways that may hold clients and fences, and those that have yet to restore them after a rebuild.

use std::collections::BTreeSet;

use mirrorvol_core::id::Name;
use serde::{Deserialize, Serialize};

use crate::Entry;

/// A gateway that has run in this cluster. Every node saves its name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KnownGateway {
    pub name: Name,
    /// Set if the gateway has replaced its saved clients by those of an etcd that may have been
    /// restored. The value is that etcd's `rebuilt_at_ms`, so a later one shows that it was outdated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub adoption_rebuild_ms: Option<u64>,
}

impl Entry for KnownGateway {
    const TABLE: &str = "known-gateways";

    fn get_name(&self) -> &Name {
        &self.name
    }
}

/// `cluster rebuild` writes it before it declares etcd trustworthy. The gateway narrows and deletes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AwaitedGateway {
    pub name: Name,
    /// The gateway has run before the rebuild, and has not shown that it still has its `state_dir`.
    pub is_state_missing: bool,
    /// The volumes whose clients it has not restored. `None`, until its first report, stands for all
    /// volumes and snapshots.
    pub pending_volumes: Option<BTreeSet<Name>>,
}

impl Entry for AwaitedGateway {
    const TABLE: &str = "awaited-gateways";

    fn get_name(&self) -> &Name {
        &self.name
    }
}
