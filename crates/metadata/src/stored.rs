//! The stored types of etcd values. `docs/internals/formats.md` has the rules for a change.
//!
//! A value holds fields by name. These types also decode every released format, so each field that
//! a later format has added has a default.

use std::{collections::BTreeMap, path::PathBuf};

use mirrorvol_api::{OperationLoad, VolumeLoad};
use mirrorvol_core::{
    format::{
        ActiveFormat, Feature, Gated,
        conversion::{
            StoredForm, Verbatim, build_default, define_stored_enum, define_stored_struct,
            serialize_as,
        },
        etcd::{StoredSpaceReport, StoredTermHistory, StoredWitnessCheck, StoredWitnesses},
        volume_record::StoredAttachment,
    },
    id::Name,
    store::space::SpaceReport,
    witness::WitnessCheck,
};
use mirrorvol_wire::credentials::Serial;

use crate::{
    ControllerRegistration, Event, EventLevel, GatewayLoad, GatewayRegistration, Host,
    MaintenanceQueue, NodeRecord, NodeRegistration, SnapshotAttachment, SnapshotSocket, Version,
    cluster::{
        record::{Attestation, ClusterRecord, EtcdHistory, LogPosition, Rollback},
        witness_round::WitnessRecord,
    },
    snapshot_attachments::SnapshotAttachments,
    witness::WitnessCounter,
};

serialize_as! {
    NodeRegistration => StoredNodeRegistration,
    NodeRecord => StoredNodeRecord,
    GatewayRegistration => StoredGatewayRegistration,
    ControllerRegistration => StoredControllerRegistration,
    Version => StoredVersion,
    ClusterRecord => StoredClusterRecord,
    WitnessRecord => StoredWitnessRecord,
    WitnessCounter => StoredWitnessCounter,
    Event => StoredEvent,
    MaintenanceQueue => StoredMaintenanceQueue,
    SnapshotSocket => StoredSnapshotSocket,
    SnapshotAttachments => StoredSnapshotAttachments,
}

define_stored_struct!(StoredNodeRegistration for NodeRegistration {
    name: Name,
    incarnation: u64,
    rack: Name,
    address: String,
    disk_id: u64,
    capacity_bytes: u64,
    data_dir: PathBuf,
    disk_error: Option<String>,
    is_disk_full: bool,
    #[serde(default = "build_default::<SpaceReport, _>")]
    space: StoredSpaceReport,
    #[serde(default)]
    max_file_bytes: Option<u64>,
    #[serde(default)]
    latency_target_micros: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    host: Option<Gated<StoredHost>>,
});

define_stored_struct!(StoredHost for Host {
    name: Name,
    may_run_etcd: bool,
});

define_stored_struct!(StoredNodeRecord for NodeRecord {
    last_registration: StoredNodeRegistration,
    is_draining: bool,
    is_in_maintenance: bool,
    is_removed: bool,
});

define_stored_struct!(StoredGatewayRegistration for GatewayRegistration {
    name: Name,
    incarnation: u64,
    load: StoredGatewayLoad,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    client_certificates: Vec<(Verbatim<Serial>, String)>,
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "floor_file_id")]
    acked_position_file_id: Option<u64>,
});

define_stored_struct!(StoredGatewayLoad for GatewayLoad {
    write_p99_us: u64,
    writes_per_second: u64,
    #[serde(default)]
    failed_requests_per_second: u64,
    #[serde(default)]
    stalled_volume_count: u64,
});

define_stored_struct!(StoredControllerRegistration for ControllerRegistration {
    name: Name,
    incarnation: u64,
    url: String,
});

define_stored_struct!(StoredVersion for Version {
    #[serde(rename = "etcd_format")]
    max_format: u8,
    min_format: Option<u8>,
    release: String,
    active_format: Option<u8>,
});

define_stored_struct!(StoredClusterRecord for ClusterRecord {
    rebuilt_at_ms: u64,
    rollback: Option<StoredRollback>,
    #[serde(default)]
    history: Option<StoredEtcdHistory>,
});

define_stored_struct!(StoredRollback for Rollback {
    evidence: String,
});

define_stored_struct!(StoredEtcdHistory for EtcdHistory {
    start: StoredLogPosition,
    terms: StoredTermHistory,
    #[serde(default, rename = "gap_id")]
    etcd_restart_id: u64,
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "gap_member_ids")]
    etcd_restart_member_ids: Option<Vec<u64>>,
    #[serde(default = "build_default::<WitnessCheck, _>")]
    witness_check: StoredWitnessCheck,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    waived_nodes: Vec<Name>,
    #[serde(default, skip_serializing_if = "Option::is_none", rename = "unchecked_gap_revision")]
    unchecked_etcd_restart_revision: Option<i64>,
    #[serde(default = "build_default::<Attestation, _>")]
    attestation: StoredAttestation,
});

define_stored_struct!(StoredAttestation for Attestation {
    #[serde(rename = "gap_revision")]
    etcd_restart_revision: i64,
    racks: Vec<Name>,
    has_all_nodes: bool,
});

define_stored_struct!(StoredLogPosition for LogPosition {
    raft_index: i64,
    revision: i64,
});

define_stored_struct!(StoredWitnessRecord for WitnessRecord {
    rebuilt_at_ms: u64,
    witnesses: StoredWitnesses,
});

define_stored_struct!(StoredWitnessCounter for WitnessCounter {
    counter: u64,
    #[serde(rename = "checked_gap_id")]
    checked_etcd_restart_id: Option<u64>,
    is_blank: bool,
    durable_revision: i64,
});

define_stored_struct!(StoredEvent for Event {
    time_ms: u64,
    level: StoredEventLevel,
    source: Name,
    volume: Option<Name>,
    node: Option<Name>,
    message: String,
    #[serde(default)]
    actor: Option<Name>,
});

define_stored_enum!(#[serde(rename_all = "snake_case")] StoredEventLevel for EventLevel {
    Info,
    Warning,
    Error,
});

define_stored_struct!(StoredMaintenanceQueue for MaintenanceQueue {
    name: Name,
    nodes: Vec<Name>,
    #[serde(default)]
    requests: BTreeMap<Name, Vec<Name>>,
});

define_stored_struct!(StoredSnapshotSocket for SnapshotSocket {
    key: Name,
    target: StoredSnapshotAttachment,
});

define_stored_struct!(StoredSnapshotAttachments for SnapshotAttachments {
    gateway: Name,
    entries: Vec<StoredSnapshotAttachment>,
});

define_stored_struct!(StoredSnapshotAttachment for SnapshotAttachment {
    volume: Name,
    snapshot: Name,
    snapshot_id: u64,
    attachment: StoredAttachment,
});

#[derive(serde::Serialize, serde::Deserialize)]
pub struct StoredVolumeLoad {
    name: Name,
    gateway: Name,
    read: StoredOperationLoad,
    write: StoredOperationLoad,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    throttled_percent: Option<Gated<u8>>,
}

impl StoredVolumeLoad {
    /// Omits what `format` lacks.
    pub fn from_load(load: VolumeLoad, format: &ActiveFormat) -> Self {
        let VolumeLoad { name, gateway, read, write, throttled_percent } = load;
        let [read, write] = [&read, &write].map(StoredForm::from_domain);
        let throttled_percent =
            throttled_percent.and_then(|it| format.gate_value(Feature::BurstCredits, it).ok());
        Self { name, gateway, read, write, throttled_percent }
    }

    pub fn into_load(self) -> VolumeLoad {
        let Self { name, gateway, read, write, throttled_percent } = self;
        let [read, write] = [read, write].map(StoredForm::into_domain);
        VolumeLoad {
            name,
            gateway,
            read,
            write,
            throttled_percent: throttled_percent.map(|it| *it),
        }
    }
}

define_stored_struct!(StoredOperationLoad for OperationLoad {
    requests_per_second: u64,
    bytes_per_second: u64,
    errors_per_second: u64,
    mean_latency_micros: u64,
    p99_latency_micros: u64,
});

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use mirrorvol_core::record::VolumeRecord;
    use mirrorvol_fixtures::{Encoding::Named, check_fixtures};

    use super::*;

    #[test]
    fn etcd_values_match_their_format_fixtures() {
        check_fixtures::<VolumeRecord>("etcd-volume", Named);
        check_fixtures::<NodeRecord>("etcd-node", Named);
        check_fixtures::<ClusterRecord>("etcd-cluster", Named);
        check_fixtures::<WitnessRecord>("etcd-witnesses", Named);
        check_fixtures::<WitnessCounter>("etcd-witness-counter", Named);
        check_fixtures::<Event>("etcd-event", Named);
        check_fixtures::<MaintenanceQueue>("etcd-maintenance-queue", Named);
        check_fixtures::<SnapshotSocket>("etcd-snapshot-socket", Named);
        check_fixtures::<SnapshotAttachments>("etcd-snapshot-attachments", Named);
        check_fixtures::<Vec<StoredVolumeLoad>>("etcd-load-report", Named);
        check_fixtures::<Bytes>("etcd-revocations", Named);
    }
}
