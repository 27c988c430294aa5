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
        "gateway {0} has not restored its fences since `cluster rebuild`; start it, or stop its \
         clients and run `mirrorvol cluster rebuild --yes --lost-gateway {0}`"
    )]
    Stopped(Name),
    #[error(
        "etcd and the state_dir of gateway {0} have both lost its fences; stop its clients, and \
         run `mirrorvol cluster rebuild --yes --lost-gateway {0}`"
    )]
    StateLost(Name),
}

impl ClientIdentity {
    /// Returns whether the client may have a fence or a snapshot binding that the metadata store has
    /// lost. `rebuild_ticks` is the time of the last rebuild, in the unit of `start_ticks`.
    pub fn may_precede_rebuild(&self, rebuild_ticks: u64) -> bool {
        self.is_tcp() || self.get_process().is_some_and(|it| it.start_ticks < rebuild_ticks)
    }
}

impl PendingRestoration {
    /// Applies to a client without an attachment on the caller's gateway. One that started after the
    /// rebuild displaces a stopped gateway's clients as it does without a rebuild.
    pub(super) fn check_new_client(
        &self,
        may_precede_rebuild: bool,
        attachments: &Attachments,
        has_awaited_restart: bool,
    ) -> Result<(), Refusal> {
        let is_blocked = match self {
            Self::Running(_) => true,
            Self::Stopped(_) if attachments.may_lack_clients() && !has_awaited_restart => true,
            Self::Stopped(_) | Self::StateLost(_) => may_precede_rebuild,
        };
        if is_blocked { Err(Refusal::Restoration(self.clone())) } else { Ok(()) }
    }
}
