//! Releases the records that name an ended owner of this process, and publishes the saved acked
//! positions.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Weak},
    time::Duration,
};

use mirrorvol_core::{
    continuity::Continuity,
    ended_owner::build_release,
    id::{Name, VolumeId},
    record::{Availability, Owner, SwapOutcome, VolumeRecord},
    saved_acked_position::SavedAckedPosition,
};
use mirrorvol_metadata::{DeletionUpdate, Error, Stored};
use tokio::task::JoinSet;

use crate::OwnerProcess;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Published acked positions are checked at this multiple of `CHECK_INTERVAL`.
const ACKED_POSITION_CHECK_MULTIPLE: u64 = 60;
const MAX_CONCURRENT_CHECKS: usize = 64;

#[derive(Default)]
pub struct EndedOwners {
    /// The volumes whose record can name an ended owner, or lack a saved acked position, after a
    /// restore of etcd.
    volumes: BTreeSet<Name>,
    /// The volumes whose record is due to be read.
    unchecked_volumes: BTreeSet<Name>,
    /// The saved acked positions that are pending in their records, each with etcd's continuity at
    /// that time.
    published_acked_positions: BTreeMap<Name, (SavedAckedPosition, Continuity)>,
    /// The revision of each unanswered acked position request.
    acked_position_requests: BTreeMap<Name, i64>,
}

impl EndedOwners {
    /// `is_recorded` means that the owner's release has left nothing to write.
    pub fn record_close(&mut self, volume: &Name, is_recorded: bool) {
        self.volumes.insert(volume.clone());
        if !is_recorded {
            self.unchecked_volumes.insert(volume.clone());
        }
    }
}

impl OwnerProcess {
    /// Tries once to publish the acked positions that an earlier process has saved.
    /// `release_ended_owners` repeats the attempts that fail.
    pub async fn publish_saved_acked_positions(self: &Arc<Self>) {
        let volumes = self
            .saved_acked_positions
            .iter()
            .flat_map(|acked_positions| acked_positions.list_volume_names());
        let volumes = BTreeSet::from_iter(volumes);
        if !volumes.is_empty() && self.metadata.check_cluster().await.is_ok() {
            self.check_volumes(volumes).await;
        } else {
            self.ended_owners.lock().unchecked_volumes.extend(volumes);
        }
    }

    /// Never returns. It reads a record only after its owner has ended without a release, after
    /// etcd has started another term, on an acked position request or a deletion, and while a
    /// published acked position is pending.
    pub async fn release_ended_owners(self: Arc<Self>) {
        let mut checked_continuity = None;
        let mut request_watch = self.metadata.watch_acked_position_requests(&self.identity.name);
        let mut deletion_watch = self.metadata.watch_deletions();
        for check_count in 1u64.. {
            tokio::select! {
                Some(update) = deletion_watch.receive_update() => self.note_deletions(update),
                () = tokio::time::sleep(CHECK_INTERVAL) => {}
                Some(requests) = request_watch.receive_volumes() => {
                    let mut ended_owners = self.ended_owners.lock();
                    for Stored { revision, value: volume } in requests {
                        ended_owners.unchecked_volumes.insert(volume.clone());
                        ended_owners.acked_position_requests.insert(volume, revision);
                    }
                }
            }
            let continuity = self.metadata.get_continuity();
            let is_changed = std::mem::replace(&mut checked_continuity, continuity) != continuity;
            if continuity.is_none() {
                continue;
            }
            let due_volumes = {
                let mut ended_owners = self.ended_owners.lock();
                let mut volumes = std::mem::take(&mut ended_owners.unchecked_volumes);
                if is_changed {
                    volumes.extend(ended_owners.volumes.iter().cloned());
                }
                if check_count.is_multiple_of(ACKED_POSITION_CHECK_MULTIPLE) {
                    volumes.extend(ended_owners.published_acked_positions.keys().cloned());
                }
                volumes
            };
            self.check_volumes(due_volumes).await;
        }
    }

    async fn check_volumes(self: &Arc<Self>, volumes: BTreeSet<Name>) {
        let mut checks = JoinSet::new();
        for volume in volumes {
            if checks.len() == MAX_CONCURRENT_CHECKS {
                checks.join_next().await;
            }
            let process = self.clone();
            checks.spawn(async move {
                let request_revision =
                    process.ended_owners.lock().acked_position_requests.get(&volume).copied();
                if !process.try_update_record(&volume).await {
                    process.ended_owners.lock().unchecked_volumes.insert(volume);
                } else if let Some(revision) = request_revision
                    && process.ended_owners.lock().acked_position_requests.remove(&volume).is_some()
                {
                    let request = Stored { revision, value: volume };
                    // A remaining key costs the next process one read.
                    process
                        .metadata
                        .delete_acked_position_request(&process.identity.name, &request)
                        .await
                        .ok();
                }
            });
        }
        while checks.join_next().await.is_some() {}
    }

    /// Returns `false` if the record of `volume` may still name an ended owner, or lack its acked
    /// position.
    async fn try_update_record(&self, volume: &Name) -> bool {
        let Ok(stored) = self.metadata.read_record(volume).await else { return false };
        let continuity = self.metadata.get_continuity();
        let published = self.ended_owners.lock().published_acked_positions.remove(volume);
        let is_outdated = (stored.as_ref()).is_some_and(|it| {
            matches!(it.record.status.report.availability, Availability::MetadataOutdated { .. })
        });
        let current_id = stored.as_ref().map(|it| it.record.volume.id);
        if continuity.is_some()
            && !is_outdated
            && self.forget_deleted_volumes(volume, current_id).await.is_err()
        {
            return false;
        }
        let Some(stored) = stored else { return continuity.is_some() };
        let (previous, id) = (&stored.record, stored.record.volume.id);
        // A running owner checks the acked position itself, and `record_close` follows its end.
        let may_publish = !self.has_running_owner(volume) && !is_outdated;
        let (gateway, acked_positions) =
            (&self.identity.name, self.saved_acked_positions.as_ref().filter(|_| may_publish));
        let has_acked_position_file =
            previous.matches_acked_position_file(self.config.acked_position_file_id);
        if !has_acked_position_file && previous.find_awaited_gateway() == Some(gateway) {
            // The request stays in etcd for a later process that has the file.
            self.ended_owners.lock().acked_position_requests.remove(volume);
        } else if acked_positions.is_none() && previous.find_requested_gateway() == Some(gateway) {
            return false;
        }
        let acked_position =
            acked_positions.and_then(|acked_positions| acked_positions.find_acked_position(id));
        let release = build_release(previous, |owner| self.has_owner_ended(owner));
        let is_release = release.is_some();
        let mut record = release
            .unwrap_or_else(|| VolumeRecord { version: previous.version + 1, ..previous.clone() });
        let is_published = (published.is_some() && published == acked_position.zip(continuity))
            || (acked_positions
                .is_some_and(|acked_positions| !acked_positions.has_unrecorded_acked_position(id))
                && acked_position
                    .is_some_and(|it| record.may_descend_from(it) || record.may_have_given_up(it)));
        let has_new_acked_position = (acked_positions.is_some()
            && has_acked_position_file
            && record.add_final_acked_position(gateway, acked_position))
            || (!is_published
                && acked_position
                    .is_some_and(|acked_position| record.add_saved_acked_position(acked_position)));
        if is_release || has_new_acked_position {
            let outcome = self.metadata.replace_record(stored.revision, previous, &record).await;
            if !matches!(outcome, SwapOutcome::Written { .. }) {
                return false;
            }
            tracing::info!(%volume, is_release, has_new_acked_position, "recorded the end of an owner");
        }
        let Some((acked_positions, acked_position)) = acked_positions.zip(acked_position) else {
            return true;
        };
        let Some(continuity) = continuity else { return false };
        self.ended_owners.lock().volumes.insert(volume.clone());
        if record.is_acked_position_pending(acked_position) {
            self.ended_owners
                .lock()
                .published_acked_positions
                .insert(volume.clone(), (acked_position, continuity));
        } else if record.may_have_given_up(acked_position) {
            acked_positions.remove_acked_position(id, acked_position);
        } else {
            acked_positions.mark_recorded(id, acked_position);
        }
        true
    }

    fn note_deletions(&self, update: DeletionUpdate) {
        let Some(acked_positions) = &self.saved_acked_positions else { return };
        let volumes = match update {
            DeletionUpdate::Unknown => acked_positions.list_volume_names(),
            DeletionUpdate::Deleted(ids) => {
                ids.into_iter().filter_map(|id| acked_positions.find_volume_name(id)).collect()
            }
        };
        self.ended_owners.lock().unchecked_volumes.extend(volumes);
    }

    /// Removes what this process keeps for the volumes named `name`, except for `current_id`. An
    /// acked position that no record has included needs a tombstone, since a restore of etcd also
    /// removes records. That of a renamed volume is published under the new name.
    async fn forget_deleted_volumes(
        &self,
        name: &Name,
        current_id: Option<VolumeId>,
    ) -> Result<(), Error> {
        if let Some(acked_positions) = &self.saved_acked_positions {
            let all_acked_positions = acked_positions.list_acked_positions(name).into_iter();
            for (id, acked_position) in
                all_acked_positions.filter(|&(id, _)| Some(id) != current_id)
            {
                if !acked_positions.has_unrecorded_acked_position(id)
                    || self.metadata.find_deletion_epoch(id).await? >= Some(acked_position.epoch)
                {
                    acked_positions.remove_acked_position(id, acked_position);
                } else if let Some(new_name) = self.metadata.find_volume_name(id).await? {
                    acked_positions.rename_volume(id, new_name.clone());
                    self.ended_owners.lock().unchecked_volumes.insert(new_name);
                }
            }
        }
        let has_acked_position =
            self.saved_acked_positions.iter().any(|it| !it.list_acked_positions(name).is_empty());
        let mut ended_owners = self.ended_owners.lock();
        // `record_close` may have followed the read, for a later volume of this name.
        if current_id.is_none()
            && !has_acked_position
            && !ended_owners.unchecked_volumes.contains(name)
        {
            ended_owners.volumes.remove(name);
        }
        Ok(())
    }

    fn has_running_owner(&self, volume: &Name) -> bool {
        (self.drivers.lock().iter().filter_map(Weak::upgrade))
            .any(|drivers| drivers.read().values().any(|driver| driver.name == *volume))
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
