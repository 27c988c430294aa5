//! The records that give an API request with an `Idempotency-Key` one effect, however often it is sent.
//!
//! `requests/ID/record` names the one **attempt** that may execute the request, and later holds the
//! response. Each write of an attempt requires that record, and stores `requests/ID/writes/...` in the
//! same transaction. So an attempt that replaces another sees all of its writes, and no further one
//! can follow.

mod attempt;
mod expiry;

use std::sync::Arc;

use bytes::Bytes;
use mirrorvol_core::{
    format::{Feature, Gated},
    id::{AttachmentId, DiskId, Incarnation, Name, SnapshotId, VolumeId},
};
use serde::{Deserialize, Serialize};

pub(crate) use self::attempt::{TrackedWrite, WriteKind};
pub use self::{
    attempt::{Attempt, find_attempt, run_in_attempt},
    expiry::{RequestExpiry, RequestRetention},
};
use crate::{
    Client, Error, WriteOutcome,
    entry::{HEADER_BYTES, encode_value, format_key},
    etcd::messages::{Compare, RequestOp},
};

const TABLE: &str = "requests";
/// Exists while the records that are too young to delete exceed their bound.
const OVERFLOW_KEY: &str = "/mirrorvol/request-overflow";
/// Makes a controller of format 6 refuse keys without a prefix, as later ones always do. That controller
/// deletes it 24 hours after its random value has changed.
const LOSS_KEY: &str = "/mirrorvol/request-loss";

/// The hash of an `Idempotency-Key`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RequestId(pub u128);

impl RequestId {
    fn format_prefix(self) -> String {
        format_key(TABLE, format_args!("{:032x}/", self.0))
    }

    fn format_record_key(self) -> String {
        self.format_prefix() + "record"
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestRecord {
    /// The hash of the caller, the method, the target, the preconditions and the body.
    pub fingerprint: u128,
    /// The Unix time of the first attempt.
    pub started_millis: u64,
    /// Identifies the last rebuild and the last etcd restart before the first attempt.
    pub history_id: u64,
    /// The volume that the request's path named at the first attempt.
    pub volume_id: Option<VolumeId>,
    /// Empty once the request has finished.
    pub targets: RequestTargets,
    pub state: RequestState,
}

/// What the request's names referred to at its first attempt. `None` means that nothing had the name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestTargets {
    /// One for each name of a volume, in the request's order. The names would exceed etcd's size limit.
    pub volume_ids: Vec<Option<VolumeId>>,
    pub snapshot_id: Option<SnapshotId>,
    /// The attachments that the snapshot or the evacuated gateway had.
    pub attachment_ids: Vec<AttachmentId>,
    /// The disk with which the node had last registered.
    pub disk_id: Option<DiskId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RequestState {
    /// `nonce` is random, and identifies the attempt.
    Running {
        controller: Name,
        incarnation: Incarnation,
        nonce: u64,
        since_millis: u64,
    },
    /// The attempt `nonce` has ended with a retryable error.
    Released {
        nonce: u64,
    },
    Finished {
        status: u16,
        body: Bytes,
    },
}

/// Requires that the request's record equals `record`.
fn build_record_conditions(id: RequestId, record: &Gated<RequestRecord>) -> Vec<Compare> {
    Compare::for_value_prefix(&id.format_record_key(), &encode_value(record)[..HEADER_BYTES])
}

impl Client {
    pub async fn read_request(&self, id: RequestId) -> Result<Option<Gated<RequestRecord>>, Error> {
        Ok(self.read_value(&id.format_record_key()).await?.map(|stored| stored.value))
    }

    /// Tells the controllers of format 6 that etcd may have lost records. They run only in that format.
    pub async fn mark_requests_lost(&self) -> Result<(), Error> {
        if self.get_active_format().get_format() != Feature::IdempotencyKeys.get_format() {
            return Ok(());
        }
        let value = Bytes::copy_from_slice(&fastrand::u64(..).to_le_bytes());
        self.write_unconditionally(RequestOp::new_put(LOSS_KEY, value, 0)).await
    }

    /// Writes `record` if the stored one equals `previous`. Returns the stored one after that.
    pub async fn swap_request(
        &self,
        id: RequestId,
        previous: Option<&Gated<RequestRecord>>,
        record: &Gated<RequestRecord>,
    ) -> Result<Option<Gated<RequestRecord>>, Error> {
        let key = id.format_record_key();
        let conditions = match previous {
            Some(previous) => build_record_conditions(id, previous),
            None => vec![Compare::new(&key, 0), Compare::new(OVERFLOW_KEY, 0)],
        };
        match self.create_idempotent_client().put_value(&key, record, 0, conditions).await? {
            WriteOutcome::Written { .. } => Ok(Some(record.clone())),
            WriteOutcome::Conflict(None) if previous.is_none() => Err(Error::TooManyRequests),
            WriteOutcome::Conflict(stored) => Ok(stored.map(|stored| stored.value)),
        }
    }

    /// `record` is the stored one, and names the new attempt. `is_resumed` means that it has replaced
    /// another.
    pub async fn start_attempt(
        &self,
        id: RequestId,
        record: Gated<RequestRecord>,
        is_resumed: bool,
    ) -> Result<Arc<Attempt>, Error> {
        let mut attempt = Attempt::new(id, record, is_resumed);
        if is_resumed {
            attempt.load_writes(self).await?;
        }
        Ok(Arc::new(attempt))
    }
}

#[cfg(test)]
mod fixture_tests {
    use mirrorvol_fixtures::{Encoding, check_fixtures};

    use super::*;

    #[test]
    fn etcd_values_match_their_format_fixtures() {
        check_fixtures::<Gated<RequestRecord>>("etcd-request", Encoding::Named);
        check_fixtures::<Gated<attempt::WriteRecord>>("etcd-request-write", Encoding::Named);
    }
}
