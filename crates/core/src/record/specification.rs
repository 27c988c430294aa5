//! The part of a volume's record that states what is requested of the volume.

use std::collections::BTreeSet;

use crate::{format::Gated, id::Name, lineage::WriteQuorum, settings::VolumeProperties};

/// The controller writes it. An owner changes only the requests for scrubs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Specification {
    /// The replicas of one rack count as one.
    pub min_write_replicas: usize,
    /// The operator's choice. `select_quorum` decides what a generation gets.
    pub write_quorum: WriteQuorum,
    pub limits: IoLimits,
    /// `None` until the settings of a volume of format 5 change.
    pub properties: Option<Gated<VolumeProperties>>,
    /// A client that was told a smaller size is disconnected at its next request, so that it
    /// reconnects and learns the present size.
    pub min_connection_bytes: u64,
    /// How often sharing or a migration has been permitted. An export compares it to detect a
    /// permit that was revoked again.
    pub writer_permit_count: u64,
    /// `volume import` has not confirmed that the content is complete.
    pub is_importing: bool,
    /// A scrub is due while this exceeds `last_scrub.request`. It is a Unix time in milliseconds,
    /// but never decreases, so it stays in the future after a request from a wrong clock.
    pub scrub_request: u64,
    /// The Unix time of the last periodic request.
    pub periodic_scrub_millis: u64,
    /// It loses its assigned nodes when an assignment is added or changed, since others may then be surplus.
    /// The owner removes a node that becomes a member again.
    pub surplus_scrub: Option<SurplusScrub>,
    /// `lost_blocks` may be incomplete until `last_scrub.request` reaches this. A rebuild raises it,
    /// and so does an owner that finds a resync of an earlier one.
    pub required_scrub_request: u64,
}

/// Enforced by the gateway. `None` means unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct IoLimits {
    pub requests_per_second: Option<u64>,
    pub bytes_per_second: Option<u64>,
    /// Requires a lower `requests_per_second`.
    pub burst: Option<Gated<RequestBurst>>,
}

/// A volume that has been idle for long enough may have this rate for this long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RequestBurst {
    pub requests_per_second: u64,
    pub duration_seconds: u64,
}

/// The scrub that must finish before the replicas on `nodes` are unassigned or deleted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SurplusScrub {
    /// A value of `scrub_request` that was set after all of `nodes` had become surplus.
    pub request: u64,
    pub nodes: BTreeSet<Name>,
}
