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
        let key = format_key(&name, &client, false);
        Self { key, volume: name.volume, snapshot: name.snapshot, client, gateway, binding }
    }

    /// Returns the key that format 3 gave this client, if it differs: its hash included the address.
    pub fn find_former_key(&self) -> Option<Name> {
        let name = SnapshotName { volume: self.volume.clone(), snapshot: self.snapshot.clone() };
        Some(format_key(&name, &self.client, true)).filter(|key| *key != self.key)
    }
}

/// A TCP client with a name keeps its key when its address changes, unless `has_address` is set.
fn format_key(name: &SnapshotName, client: &ClientIdentity, has_address: bool) -> Name {
    let identity = match client {
        ClientIdentity::Explicit { id, .. } => format!("attachment {id}"),
        ClientIdentity::Process(it) => {
            format!("process {} {} {}", it.boot_id, it.pid, it.start_ticks)
        }
        ClientIdentity::Network { certificate, client_name: Some(name), .. } if !has_address => {
            format!("client {}/{name}", certificate.as_ref().map_or("", Name::as_str))
        }
        ClientIdentity::Network { address, certificate, client_name } => {
            let suffix = client_name.as_ref().map_or(String::new(), |name| format!("/{name}"));
            format!("host {address} {}{suffix}", certificate.as_ref().map_or("", Name::as_str))
        }
    };
    let hash =
        BlockHasher::new(ChecksumKey(0)).compute_digest(format!("{name} {identity}").as_bytes());
    format!("{hash:032x}").parse().expect("32 hexadecimal digits are a name")
}

impl Entry for SnapshotClient {
    const TABLE: &str = "snapshot-clients";

    fn get_name(&self) -> &Name {
        &self.key
    }
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::id::SnapshotId;

    use super::*;

    fn build_entry(host: u8, client_name: Option<&str>) -> SnapshotClient {
        let client_name = client_name.map(|name| name.parse().unwrap());
        let client = ClientIdentity::Network {
            address: [10, 0, 0, host].into(),
            certificate: None,
            client_name,
        };
        let (name, gateway) = ("vm@daily".parse().unwrap(), "gateway".parse().unwrap());
        SnapshotClient::new(name, client, gateway, SnapshotBinding::new(SnapshotId(1)))
    }

    #[test]
    fn only_a_named_client_keeps_its_key_on_another_address() {
        assert_eq!(build_entry(1, Some("job")).key, build_entry(2, Some("job")).key);
        assert_ne!(build_entry(1, Some("job")).key, build_entry(1, Some("other")).key);
        assert_ne!(build_entry(1, None).key, build_entry(2, None).key);
        assert!(build_entry(1, Some("job")).find_former_key().is_some());
        assert_eq!(build_entry(1, None).find_former_key(), None);
    }
}
