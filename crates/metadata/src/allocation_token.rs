//! The fencing token of the check against the overcommit limit.
//!
//! A controller replaces the token before it reads the allocations, and its own writes require that
//! token. So a delayed write either precedes the next check, or has no effect.

use crate::{
    Client, Error, WriteOutcome,
    client::{MAX_UPDATE_ATTEMPTS, create_contention_error},
    entry::{HEADER_BYTES, encode_value},
    etcd::messages::Compare,
};

const TOKEN_KEY: &str = "/mirrorvol/allocation-token";

impl Client {
    /// Returns a client whose conditional writes fail with `AllocationSuperseded` once any process has
    /// called this again.
    pub async fn start_allocation(&self) -> Result<Self, Error> {
        // It is random, because a restored etcd uses the lost revisions again.
        let token = fastrand::u64(..);
        let client = self.create_idempotent_client();
        let mut current = self.read_value::<u64>(TOKEN_KEY).await?;
        for _ in 0..MAX_UPDATE_ATTEMPTS {
            let revision = current.map_or(0, |stored| stored.revision);
            match client.swap_value(TOKEN_KEY, revision, &token).await? {
                WriteOutcome::Written { .. } => return Ok(self.create_allocation_client(token)),
                WriteOutcome::Conflict(latest) => current = latest,
            }
        }
        Err(create_contention_error(TOKEN_KEY))
    }

    pub(crate) fn build_allocation_conditions(&self) -> Vec<Compare> {
        self.allocation_token.map_or_else(Vec::new, |token| {
            Compare::for_value_prefix(TOKEN_KEY, &encode_value(&token)[..HEADER_BYTES])
        })
    }

    /// Fails if this client has a token, and etcd has another one.
    pub(crate) async fn check_allocation_token(&self) -> Result<(), Error> {
        let Some(token) = self.allocation_token else { return Ok(()) };
        match self.read_value::<u64>(TOKEN_KEY).await? {
            Some(stored) if stored.value == token => Ok(()),
            _ => Err(Error::AllocationSuperseded),
        }
    }
}
