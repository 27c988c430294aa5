//! What a gateway reads of the tombstones that controllers write.

use mirrorvol_core::{
    counter::Epoch,
    id::{Name, VolumeId},
};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::{Change, Client, Entry, Error, StoreUpdate, entry::format_entry_prefix};

pub const TOMBSTONE_TABLE: &str = "tombstones";

/// A subset of a tombstone's fields. It is never written.
#[derive(Clone, Serialize, Deserialize)]
struct Deletion {
    /// The volume's id, in hexadecimal.
    key: Name,
    #[serde(default)]
    epoch: Epoch,
}

impl Entry for Deletion {
    const TABLE: &str = TOMBSTONE_TABLE;

    fn get_name(&self) -> &Name {
        &self.key
    }
}

pub enum DeletionUpdate {
    /// The watch has started or was interrupted, so any volume may have been deleted.
    Unknown,
    Deleted(Vec<VolumeId>),
}

pub struct DeletionWatch(mpsc::Receiver<StoreUpdate>);

impl DeletionWatch {
    pub async fn receive_update(&mut self) -> Option<DeletionUpdate> {
        let StoreUpdate { is_snapshot, changes, .. } = self.0.recv().await?;
        let ids = changes.iter().filter_map(|change| match change.decode_as::<Deletion>()? {
            Change::Put(stored) => u64::from_str_radix(stored.value.key.as_str(), 16).ok(),
            Change::Delete(_) => None,
        });
        Some(match is_snapshot {
            true => DeletionUpdate::Unknown,
            false => DeletionUpdate::Deleted(ids.map(VolumeId).collect()),
        })
    }
}

impl Client {
    pub fn watch_deletions(&self) -> DeletionWatch {
        DeletionWatch(self.watch_changes(format_entry_prefix::<Deletion>()))
    }

    /// Returns the last epoch of volume `id`, if it has a tombstone.
    pub async fn find_deletion_epoch(&self, id: VolumeId) -> Result<Option<Epoch>, Error> {
        let key = id.to_string().parse().expect("hexadecimal digits are a valid name");
        Ok(self.get_entry::<Deletion>(&key).await?.map(|stored| stored.value.epoch))
    }
}

#[cfg(test)]
mod fixture_tests {
    use mirrorvol_fixtures::{Encoding, check_fixtures};

    use super::*;

    #[test]
    fn etcd_value_matches_its_format_fixtures() {
        check_fixtures::<Deletion>("etcd-deletion", Encoding::Named);
    }
}
