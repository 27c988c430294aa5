//! Volume records, in the types that the coordinator uses.

use std::{borrow::Cow, time::Duration};

use mirrorvol_core::{
    continuity::needs_continuity,
    id::{Name, VolumeId},
    record::{Availability, Owner, OwnerKind, StoredRecord, SwapOutcome, VolumeRecord},
};
use tokio::time::{Instant, sleep};

use crate::{
    Client, ControllerRegistration, Error, GatewayRegistration, NodeRecord, Registered, Stored,
    WriteOutcome,
    client::{MAX_UPDATE_ATTEMPTS, create_contention_error},
    entry::{format_entry_key, format_entry_prefix},
    etcd::messages::Compare,
};

/// How long an owner gets to publish the snapshots after a rebuild or a promotion.
const SNAPSHOT_LIST_TIMEOUT: Duration = Duration::from_secs(8);
const SNAPSHOT_LIST_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl From<Stored<VolumeRecord>> for StoredRecord {
    fn from(stored: Stored<VolumeRecord>) -> Self {
        Self { revision: stored.revision, record: stored.value }
    }
}

impl Client {
    /// Returns the names in order, without transferring the records.
    pub async fn list_volume_names(&self) -> Result<Vec<String>, Error> {
        let prefix = format_entry_prefix::<VolumeRecord>();
        let (pairs, _) = self.list_prefix(&prefix, true).await?;
        Ok(pairs.iter().map(|pair| pair.key[prefix.len()..].to_owned()).collect())
    }

    /// Transfers every record, since no key has the id.
    pub async fn find_volume_name(&self, id: VolumeId) -> Result<Option<Name>, Error> {
        let mut records = self.list_entries::<VolumeRecord>().await?.into_iter();
        Ok(records.find(|stored| stored.value.volume.id == id).map(|stored| stored.value.name))
    }

    pub async fn read_record(&self, name: &Name) -> Result<Option<StoredRecord>, Error> {
        Ok(self.get_entry(name).await?.map(StoredRecord::from))
    }

    /// The caller has incremented `record.version`.
    pub async fn swap_record(&self, expected_revision: i64, record: &VolumeRecord) -> SwapOutcome {
        convert_outcome(record, self.swap_entry(expected_revision, record).await)
    }

    /// Reads a record for `VolumeRecord::resolve_snapshot`. Waits up to `SNAPSHOT_LIST_TIMEOUT` while
    /// its list is unconfirmed, and fails if the metadata is outdated.
    pub async fn read_snapshot_record(&self, name: &Name) -> Result<Option<StoredRecord>, Error> {
        let deadline = Instant::now() + SNAPSHOT_LIST_TIMEOUT;
        let awaits_owner = |StoredRecord { record, .. }: &StoredRecord| {
            record.snapshots.is_unconfirmed
                && !matches!(
                    record.status.report.availability,
                    Availability::MetadataOutdated { .. }
                )
        };
        loop {
            // A rebuild rewrites the records before it clears the cluster's mark.
            self.check_cluster().await?;
            let stored = self.read_record(name).await?;
            if !stored.as_ref().is_some_and(awaits_owner) || Instant::now() >= deadline {
                return Ok(stored);
            }
            sleep(SNAPSHOT_LIST_POLL_INTERVAL).await;
        }
    }

    /// Like `swap_record`, if no `NodeRecord` of `nodes` has changed after `view_revision`.
    pub async fn swap_assignments(
        &self,
        expected_revision: i64,
        record: &VolumeRecord,
        nodes: &[Name],
        view_revision: i64,
    ) -> SwapOutcome {
        let key = format_entry_key::<VolumeRecord>(&record.name);
        let conditions = (nodes.iter().map(format_entry_key::<NodeRecord>))
            .map(|node_key| Compare::for_unmodified_key(&node_key, view_revision))
            .chain([Compare::new(&key, expected_revision)]);
        convert_outcome(record, self.put_value(&key, record, 0, conditions.collect()).await)
    }

    /// Like `swap_record`, if the stored record equals `previous`. `record` may add attachments.
    /// A swap that `needs_continuity` is not sent unless the last check of the cluster covers `record`.
    pub async fn replace_record(
        &self,
        expected_revision: i64,
        previous: &VolumeRecord,
        record: &VolumeRecord,
    ) -> SwapOutcome {
        let client = match needs_continuity(previous, record) {
            true => self.create_continuous_client(record).map(Cow::Owned),
            false => Some(Cow::Borrowed(self)),
        };
        let Some(client) = client else { return SwapOutcome::Unknown };
        let is_commit = record.membership.head != previous.membership.head;
        let result = match is_commit {
            true => {
                // A takeover's commit is an ordinary write, so that a mass attachment fills its batches.
                let is_serving = previous
                    .membership
                    .head
                    .as_ref()
                    .is_some_and(|it| it.epoch == record.membership.epoch);
                let client = client.create_expedited_client(is_serving);
                client.commit_record(expected_revision, previous, record).await
            }
            false if record.differs_only_in_status(previous) => {
                let client = client.create_status_client();
                client.replace_entry(expected_revision, previous, record, None).await
            }
            false => client.replace_entry(expected_revision, previous, record, None).await,
        };
        // The owner repeats this swap until it sees a later version of the record.
        if let Err(Error::AttemptSuperseded) = result {
            let next = VolumeRecord { version: previous.version + 1, ..previous.clone() };
            let client = client.replace_tracked_write(None);
            client.replace_entry(expected_revision, previous, &next, None).await.ok();
        }
        // etcd applies the transaction that exceeds its quota, and fails it nevertheless. Only a
        // commit can be cancelled, so an unanswered attempt of any other swap stays unknown.
        let is_refused = (result.as_ref().err()).is_some_and(|it| {
            matches!(it, Error::NoSpace) || (is_commit && it.is_caused_by_quota())
        }) && client.cancel_pending_commits().await.is_ok()
            && (client.get_entry::<VolumeRecord>(&record.name).await)
                .is_ok_and(|stored| stored.is_some_and(|stored| stored.value == *previous));
        let outcome = convert_outcome(record, result);
        if is_refused { SwapOutcome::Refused } else { outcome }
    }

    /// Like `replace_entry`, and `cancel_pending_commits` can cancel it.
    async fn commit_record(
        &self,
        expected_revision: i64,
        previous: &VolumeRecord,
        record: &VolumeRecord,
    ) -> Result<WriteOutcome<VolumeRecord>, Error> {
        for _ in 0..MAX_UPDATE_ATTEMPTS {
            let condition = Some(self.build_commit_condition().await?);
            match self.replace_entry(expected_revision, previous, record, condition).await {
                Ok(WriteOutcome::Conflict(Some(current))) if current.value == *previous => {
                    self.invalidate_commit_guard_cache();
                }
                // A repeated request does not report its conflict.
                Err(error) if !error.is_caused_by_quota() => {
                    self.invalidate_commit_guard_cache();
                    return Err(error);
                }
                result => return result,
            }
        }
        Err(create_contention_error(record.name.as_str()))
    }

    /// Like `update_entry`, and increments the record's version if `change` modifies it.
    pub async fn update_record<E: From<Error>>(
        &self,
        name: &Name,
        mut change: impl FnMut(&mut VolumeRecord) -> Result<(), E>,
    ) -> Result<Option<StoredRecord>, E> {
        let change_with_version = |record: &mut VolumeRecord| {
            let original = record.clone();
            change(record)?;
            if *record != original {
                record.version = original.version + 1;
            }
            Ok::<(), E>(())
        };
        Ok(self.update_entry(name, change_with_version).await?.map(StoredRecord::from))
    }

    /// Returns whether the owner's process is registered.
    pub async fn is_owner_live(&self, owner: &Owner) -> Result<bool, Error> {
        match owner.kind {
            OwnerKind::Gateway => self.is_registered::<GatewayRegistration>(owner).await,
            OwnerKind::Controller => self.is_registered::<ControllerRegistration>(owner).await,
        }
    }

    async fn is_registered<T: Registered>(&self, owner: &Owner) -> Result<bool, Error> {
        let registration = self.get_entry::<T>(&owner.name).await?;
        Ok(registration.is_some_and(|stored| stored.value.get_incarnation() == owner.incarnation))
    }
}

fn convert_outcome(
    record: &VolumeRecord,
    result: Result<WriteOutcome<VolumeRecord>, Error>,
) -> SwapOutcome {
    match result {
        Ok(WriteOutcome::Written { revision }) => SwapOutcome::Written { revision },
        Ok(WriteOutcome::Conflict(current)) => {
            SwapOutcome::Conflict(current.map(|stored| Box::new(stored.into())))
        }
        Err(error) => {
            tracing::warn!(volume = %record.name, %error, "cannot update the volume record");
            SwapOutcome::Unknown
        }
    }
}
