//! The entries that describe processes and nodes.

use std::{
    path::PathBuf,
    time::{SystemTime, UNIX_EPOCH},
};

use mirrorvol_core::{
    format::Gated,
    id::{AckedPositionFileId, DiskId, Incarnation, Name},
    record::VolumeRecord,
    store::space::SpaceReport,
};
use mirrorvol_wire::credentials::Serial;

use crate::{Entry, Host, Registered};

/// Present while the node process is running.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeRegistration {
    pub name: Name,
    pub incarnation: Incarnation,
    pub rack: Name,
    /// `HOST:PORT` of the node's listener.
    pub address: String,
    pub disk_id: DiskId,
    pub capacity_bytes: u64,
    /// Absolute.
    pub data_dir: PathBuf,
    /// How the disk has failed or hung, or `None` while it works.
    pub disk_error: Option<String>,
    /// The node has used up its reserved space. It serves reads, but takes no writes.
    pub is_disk_full: bool,
    /// Empty in the node records of format 1.
    pub space: SpaceReport,
    /// The largest image that the file system allows. `None` in the node records of format 1.
    pub max_file_bytes: Option<u64>,
    /// `None` if the node resyncs at a fixed rate.
    pub latency_target_micros: Option<u64>,
    /// `Client::register_node` sets it, once the format allows that.
    pub host: Option<Gated<Host>>,
}

/// A node that has registered at some time. The node updates `last_registration` when it
/// registers, and the controller changes the other fields.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeRecord {
    pub last_registration: NodeRegistration,
    pub is_draining: bool,
    pub is_in_maintenance: bool,
    /// An operator declared the node lost.
    pub is_removed: bool,
}

impl NodeRecord {
    pub fn new(last_registration: NodeRegistration) -> Self {
        Self { last_registration, is_draining: false, is_in_maintenance: false, is_removed: false }
    }
}

/// A gateway's recent foreground requests. The write figures leave out failed writes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct GatewayLoad {
    pub write_p99_us: u64,
    pub writes_per_second: u64,
    pub failed_requests_per_second: u64,
    /// Volumes with a request that has been unanswered for a second.
    pub stalled_volume_count: u64,
}

/// Present while the gateway process is running.
#[derive(Clone, Debug, PartialEq)]
pub struct GatewayRegistration {
    pub name: Name,
    pub incarnation: Incarnation,
    pub load: GatewayLoad,
    /// The certificates of open NBD connections, each with its `ROLE/NAME`.
    pub client_certificates: Vec<(Serial, String)>,
    pub acked_position_file_id: Option<AckedPositionFileId>,
}

/// Present while the controller process is running.
#[derive(Clone, Debug, PartialEq)]
pub struct ControllerRegistration {
    pub name: Name,
    pub incarnation: Incarnation,
    pub url: String,
}

macro_rules! define_registrations {
    ($($registration:ty => $table:literal { $($method:item)* },)*) => {$(
        impl Entry for $registration {
            const TABLE: &str = $table;

            fn get_name(&self) -> &Name {
                &self.name
            }
        }

        impl Registered for $registration {
            fn get_incarnation(&self) -> Incarnation {
                self.incarnation
            }

            $($method)*
        }
    )*};
}

define_registrations! {
    NodeRegistration => "live-nodes" {
        fn is_covered_by(&self, earlier: &Self) -> bool {
            self.space.differs_only_in_usage(&earlier.space)
                && *earlier == Self { space: earlier.space.clone(), ..self.clone() }
        }
    },
    GatewayRegistration => "live-gateways" {},
    ControllerRegistration => "live-controllers" {},
}

impl Entry for NodeRecord {
    const TABLE: &str = "nodes";

    fn get_name(&self) -> &Name {
        &self.last_registration.name
    }
}

impl Entry for VolumeRecord {
    const TABLE: &str = "volumes";

    fn get_name(&self) -> &Name {
        &self.name
    }

    fn list_index_keys(&self, previous: &Self) -> Vec<String> {
        crate::attachments::list_index_keys(self, Some(previous))
    }
}

pub fn get_unix_time_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_millis() as u64)
}
