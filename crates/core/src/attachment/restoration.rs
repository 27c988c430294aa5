//! Whether a new client must wait for the gateways that restore their clients after a rebuild.
//!
//! Only gateways know the attachments and fences that the metadata store has lost. Until they have
//! restored those, a new client could displace a connected one, or be a fenced one.

use super::{Attachments, ClientIdentity, Refusal};
use crate::id::Name;

/// A gateway whose clients of a volume the metadata store may lack. The least value decides.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum PendingRestoration {
    #[error("gateway {0} is still restoring its clients after `cluster rebuild`; try again")]
    Running(Name),
    #[error(
        "gateway {0} has not restored its fences since `cluster rebuild`; start it, or stop its TCP \
         clients and run `mirrorvol cluster rebuild --yes --lost-gateway {0}`"
    )]
    Stopped(Name),
    #[error(
        "etcd and the state_dir of gateway {0} have both lost its fences; stop its TCP clients, and \
         run `mirrorvol cluster rebuild --yes --lost-gateway {0}`"
    )]
    StateLost(Name),
}

impl PendingRestoration {
    /// Applies to a `client` without an attachment on the caller's gateway. A Unix client can reach only
    /// its own host, so it displaces a stopped gateway's clients as it does without a rebuild.
    pub(super) fn check_new_client(
        &self,
        client: &ClientIdentity,
        attachments: &Attachments,
        has_awaited_restart: bool,
    ) -> Result<(), Refusal> {
        let is_blocked = match self {
            Self::Running(_) => true,
            Self::Stopped(_) if attachments.may_lack_clients() && !has_awaited_restart => true,
            Self::Stopped(_) | Self::StateLost(_) => client.is_tcp(),
        };
        if is_blocked { Err(Refusal::Restoration(self.clone())) } else { Ok(()) }
    }
}
