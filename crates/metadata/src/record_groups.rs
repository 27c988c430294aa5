//! Changes several volume records in one transaction.

use mirrorvol_core::record::{StoredRecord, VolumeRecord};

use crate::{
    Client, Error, Stored,
    entry::{decode_value, format_entry_key},
    etcd::messages::{Compare, TxnRequest},
    snapshot_lists::{EncodedValue, build_reads, join_responses},
};

impl Client {
    /// Replaces each of `previous` by the record at the same index, if all of them are still stored,
    /// and increments the versions. Returns a revision at which the outcome is visible. A conflict
    /// looks the same, so the caller must read the records to learn it.
    pub async fn replace_records(
        &self,
        previous: &[&StoredRecord],
        records: &[VolumeRecord],
    ) -> Result<i64, Error> {
        let mut txn = TxnRequest { compare: Vec::new(), success: Vec::new(), failure: Vec::new() };
        let mut value_conditions = Vec::new();
        for (stored, record) in previous.iter().zip(records) {
            let key = format_entry_key::<VolumeRecord>(&stored.record.name);
            txn.compare.push(Compare::new(&key, stored.revision));
            // A restored etcd uses the lost revisions again.
            let encode_record =
                |record: &_| EncodedValue::new(&key, record, self.get_active_format());
            value_conditions.extend(encode_record(&stored.record).build_conditions());
            txn.failure.extend(build_reads(&key));
            if *record != stored.record {
                let record = VolumeRecord { version: stored.record.version + 1, ..record.clone() };
                txn.success.extend(encode_record(&record).build_writes(None, 0));
            }
        }
        if let Some(write) = &self.tracked_write {
            write.extend_transaction(&mut txn.compare, &mut txn.success);
        }
        // A batch would leave room for only a few conditions.
        let first =
            TxnRequest { compare: [txn.compare.clone(), value_conditions].concat(), ..txn.clone() };
        let mut response = self.transport.call_linearizable(first, self.priority).await?.response;
        let pairs = join_responses(std::mem::take(&mut response.responses))?;
        let current: Vec<Stored<VolumeRecord>> = match response.succeeded {
            true => Vec::new(),
            false => pairs.iter().map(decode_value).collect::<Result<_, _>>()?,
        };
        let current = current.iter().map(|stored| (stored.revision, &stored.value));
        // A stored value has the encoding of an older format.
        if current.eq(previous.iter().map(|stored| (stored.revision, &stored.record))) {
            response = self.transport.call_linearizable(txn, self.priority).await?.response;
        }
        if !response.succeeded {
            self.check_tracked_write().await?;
        }
        Ok(response.header.revision)
    }
}
