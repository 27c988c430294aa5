//! The cluster's metadata in etcd: its schema, transactions, watches and registrations.
//!
//! Every read is linearizable, and every write of an entry is a compare-and-swap. A request may
//! therefore be sent to several etcd members at once, and a delayed copy of it has no effect.

mod addresses;
mod allocation_token;
mod attachments;
mod certificates;
mod client;
mod cluster;
mod cluster_format;
mod commit_guard;
mod compaction;
mod daemon_records;
mod deletions;
mod election;
mod entry;
mod error;
mod etcd;
mod event_queue;
mod events;
mod host;
mod load_reports;
mod maintenance;
mod maintenance_queue;
mod node_names;
mod record_groups;
mod registration;
mod requests;
mod revocation_parts;
mod schema;
mod snapshot_attachments;
mod snapshot_lists;
mod stored;
mod version;
mod volumes;
mod watch;
mod witness;

pub use addresses::AddressResolver;
pub use certificates::DaemonCertificate;
pub use client::{Client, WriteOutcome};
pub use cluster::WitnessRound;
pub use cluster_format::FormatFileState;
pub use daemon_records::{ControllerRecord, DaemonRecord, GatewayRecord};
pub use deletions::{DeletionUpdate, TOMBSTONE_TABLE};
pub use election::Leadership;
pub use entry::{Entry, Stored};
pub use error::Error;
pub use events::{Event, EventLevel, EventPosition, MAX_EVENT_COUNT, MAX_EVENTS_PER_SUBJECT};
pub use host::Host;
pub use maintenance::EtcdHealth;
pub use maintenance_queue::MaintenanceQueue;
pub use registration::{Registered, Registration};
pub use requests::{
    Attempt, RequestExpiry, RequestId, RequestRecord, RequestRetention, RequestState,
    RequestTargets, find_attempt, run_in_attempt,
};
pub use schema::{
    ControllerRegistration, GatewayLoad, GatewayRegistration, NodeRecord, NodeRegistration,
    get_unix_time_ms,
};
pub use snapshot_attachments::{SnapshotAttachment, SnapshotSocket};
pub use version::Version;
pub use watch::{Change, EncodedChange, EntryWatch, StoreUpdate};
pub use witness::Witness;
