//! A planned stop: the owners commit generations without this node while it still answers.
//!
//! The node serves every request until it exits, so a volume that needs it loses nothing by the wait.

use super::{Node, OwnerAddress};
use crate::{lineage::Generation, message::OwnerReply, replica::Replica, store::Store};

impl<S: Store> Node<S> {
    /// Asks the present and later owners to omit this process. It cannot be undone.
    pub fn begin_handoff(&mut self) {
        self.is_stopping = true;
        for owner in self.sessions.list_owners() {
            self.context.reply_to_owner(owner, OwnerReply::Stopping);
        }
    }

    /// Precedes `Opened`, so that a new owner's first generation can omit this process.
    pub(super) fn announce_stop(&mut self, owner: OwnerAddress) {
        if self.is_stopping {
            self.context.reply_to_owner(owner, OwnerReply::Stopping);
        }
    }

    /// Counts the open replicas whose writes would wait for a generation change after an exit.
    pub fn count_pending_handoffs(&self) -> usize {
        let replicas =
            self.sessions.list_owners().map(|it| self.context.store.get_replica(it.volume));
        replicas.flatten().filter(|replica| self.is_handoff_pending(replica)).count()
    }

    fn is_handoff_pending(&self, replica: &Replica) -> bool {
        let (member, summary) = (self.context.get_member(replica), &replica.summary);
        // A majority needs no change, and an owner omits no member that the write quorum needs.
        let can_omit_member = |entry: &Generation| {
            entry.members.contains(&member)
                && !entry.has_majority_quorum()
                && entry.members.len() > replica.label.min_write_replicas.max(2)
        };
        summary.lineage.get_last().into_iter().chain(&summary.prepared).any(can_omit_member)
    }
}
