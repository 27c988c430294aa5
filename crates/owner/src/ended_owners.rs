//! Releases the records that name an ended owner of this process.

use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::Duration,
};

use mirrorvol_core::{
    coordinator::CloseReason,
    ended_owner::build_release,
    id::Name,
    record::{Owner, SwapOutcome},
};

use crate::OwnerProcess;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct EndedOwners {
    /// The volumes whose record can name an ended owner after a restore of etcd.
    volumes: BTreeSet<Name>,
    /// Those of `volumes` whose record is due to be read.
    unchecked_volumes: BTreeSet<Name>,
}

impl EndedOwners {
    pub fn record_close(&mut self, volume: &Name, reason: Option<&CloseReason>) {
        self.volumes.insert(volume.clone());
        if reason != Some(&CloseReason::Released) {
            self.unchecked_volumes.insert(volume.clone());
        }
    }
}

impl OwnerProcess {
    /// Never returns. It reads a record only after its owner has ended without a release, and after
    /// etcd has started another term.
    pub async fn release_ended_owners(self: Arc<Self>) {
        let mut checked_continuity = None;
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let continuity = self.metadata.get_continuity();
            let is_changed = std::mem::replace(&mut checked_continuity, continuity) != continuity;
            if continuity.is_none() {
                continue;
            }
            let due_volumes = {
                let mut ended_owners = self.ended_owners.lock();
                let unchecked_volumes = std::mem::take(&mut ended_owners.unchecked_volumes);
                if is_changed { ended_owners.volumes.clone() } else { unchecked_volumes }
            };
            for volume in due_volumes {
                if !self.try_release_record(&volume).await {
                    self.ended_owners.lock().unchecked_volumes.insert(volume);
                }
            }
        }
    }

    /// Returns `false` if the record of `volume` may still name an ended owner.
    async fn try_release_record(&self, volume: &Name) -> bool {
        let Ok(stored) = self.metadata.read_record(volume).await else { return false };
        let Some(stored) = stored else { return true };
        let Some(record) = build_release(&stored.record, |owner| self.has_owner_ended(owner))
        else {
            return true;
        };
        let outcome = self.metadata.replace_record(stored.revision, &stored.record, &record).await;
        let is_written = matches!(outcome, SwapOutcome::Written { .. });
        if is_written {
            tracing::info!(%volume, "released a record that named an ended owner");
        }
        is_written
    }

    /// A pool lists an owner's driver before its first swap, and until it has closed.
    fn has_owner_ended(&self, owner: &Owner) -> bool {
        let identity = &self.identity;
        (owner.kind, &owner.name, owner.incarnation)
            == (identity.kind, &identity.name, identity.incarnation)
            && (self.drivers.lock().iter().filter_map(Weak::upgrade))
                .all(|drivers| !drivers.read().contains_key(&owner.id))
    }
}
