//! Cancels the commits that got no answer, although a full etcd stores nothing.
//!
//! Only a later version of the record would otherwise keep such a commit from taking effect, and
//! its owner blocks writes until then. So every commit also requires that the key `commit-guard` has
//! the revision that its sender last saw. A full etcd still deletes that key, and its next creation
//! has a later revision.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use crate::{
    Client, Error,
    client::{MAX_UPDATE_ATTEMPTS, create_contention_error},
    etcd::messages::{Compare, DeleteRangeRequest, RequestOp, TxnRequest},
};

const GUARD_KEY: &str = "/mirrorvol/commit-guard";
/// No key that exists has this revision.
const UNKNOWN_REVISION: i64 = 0;

impl Client {
    /// Returns a commit's condition, which fails if the cached revision is outdated.
    pub(crate) async fn build_commit_condition(&self) -> Result<Compare, Error> {
        let mut revision = self.commit_guard_revision.load(Relaxed);
        if revision == UNKNOWN_REVISION {
            revision = self.read_or_create_commit_guard().await?;
            self.commit_guard_revision.store(revision, Relaxed);
        }
        Ok(Compare::new(GUARD_KEY, revision))
    }

    pub(crate) fn invalidate_commit_guard_cache(&self) {
        self.commit_guard_revision.store(UNKNOWN_REVISION, Relaxed);
    }

    /// Its writes bypass the batches, each of which could hold only one write of this key.
    async fn read_or_create_commit_guard(&self) -> Result<i64, Error> {
        for _ in 0..MAX_UPDATE_ATTEMPTS {
            if let (Some(guard), _) = self.read_key(GUARD_KEY).await? {
                return Ok(guard.mod_revision);
            }
            let creation = TxnRequest {
                compare: vec![Compare::new(GUARD_KEY, 0)],
                success: vec![RequestOp::new_put(GUARD_KEY, Bytes::new(), 0)],
                failure: Vec::new(),
            };
            self.transport.call_linearizable(creation, self.priority).await?;
        }
        Err(create_contention_error(GUARD_KEY))
    }

    /// Once it succeeds, no commit that any process sent before the call can still take effect.
    pub(crate) async fn cancel_pending_commits(&self) -> Result<(), Error> {
        if self.read_key(GUARD_KEY).await?.0.is_some() {
            let deletion = DeleteRangeRequest { key: GUARD_KEY.into(), range_end: String::new() };
            self.transport.call(deletion, self.priority).await?;
        }
        Ok(())
    }
}
