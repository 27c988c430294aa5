//! Volume records, in the types that the coordinator uses.

use std::borrow::Cow;

use mirrorvol_core::{
    continuity::needs_continuity,
    id::Name,
    record::{Owner, OwnerKind, StoredRecord, SwapOutcome, VolumeRecord},
};

use crate::{
    Client, ControllerRegistration, Error, GatewayRegistration, Registered, Stored, WriteOutcome,
    entry::format_entry_prefix,
};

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

    pub async fn read_record(&self, name: &Name) -> Result<Option<StoredRecord>, Error> {
        Ok(self.get_entry(name).await?.map(StoredRecord::from))
    }

    /// The caller has incremented `record.version`.
    pub async fn swap_record(&self, expected_revision: i64, record: &VolumeRecord) -> SwapOutcome {
        convert_outcome(record, self.swap_entry(expected_revision, record).await)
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
        let result = client.replace_entry(expected_revision, previous, record).await;
        // etcd applies the transaction that exceeds its quota, and fails it nevertheless.
        let is_refused = matches!(result, Err(Error::NoSpace))
            && (client.get_entry::<VolumeRecord>(&record.name).await)
                .is_ok_and(|stored| stored.is_some_and(|stored| stored.value == *previous));
        let outcome = convert_outcome(record, result);
        if is_refused { SwapOutcome::Refused } else { outcome }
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
