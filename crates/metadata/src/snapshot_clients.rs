//! The clients that have opened a snapshot by name. There is one entry for each client and name, so
//! any number of clients never contend, and an entry outlives the volume and the gateway.

use mirrorvol_core::{
    attachment::ClientIdentity,
    block::{BlockHasher, ChecksumKey},
    id::Name,
    snapshot::{SnapshotBinding, SnapshotName},
};
use serde::{Deserialize, Serialize};

use crate::Entry;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotClient {
    /// A hash of `volume`, `snapshot` and `client`.
    key: Name,
    pub volume: Name,
    pub snapshot: Name,
    pub client: ClientIdentity,
    /// The gateway that created the entry, and that can observe the exit of a client process.
    pub gateway: Name,
    pub binding: SnapshotBinding,
}

impl SnapshotClient {
    pub fn new(
        name: SnapshotName,
        client: ClientIdentity,
        gateway: Name,
        binding: SnapshotBinding,
    ) -> Self {
        let identity = match &client {
            ClientIdentity::Explicit { id, .. } => format!("attachment {id}"),
            ClientIdentity::Process(it) => {
                format!("process {} {} {}", it.boot_id, it.pid, it.start_ticks)
            }
            ClientIdentity::Network { address, certificate, client_name } => {
                let suffix = client_name.as_ref().map_or(String::new(), |name| format!("/{name}"));
                format!("host {address} {}{suffix}", certificate.as_ref().map_or("", Name::as_str))
            }
        };
        let hash = BlockHasher::new(ChecksumKey(0))
            .compute_digest(format!("{name} {identity}").as_bytes());
        let key = format!("{hash:032x}").parse().expect("32 hexadecimal digits are a name");
        Self { key, volume: name.volume, snapshot: name.snapshot, client, gateway, binding }
    }
}

impl Entry for SnapshotClient {
    const TABLE: &str = "snapshot-clients";

    fn get_name(&self) -> &Name {
        &self.key
    }
}
