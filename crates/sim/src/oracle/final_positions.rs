//! The check of the record's final position, on which the modelled operator relies to excuse a wait.

use std::collections::BTreeSet;

use mirrorvol_core::{
    counter::{Epoch, Sequence},
    lineage::GenerationId,
    replica::Replica,
};

use super::Oracle;
use crate::violation::{CheckResult, ensure};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct FinalPositions {
    /// The epochs of the owners that have received a client's read.
    pub reading_epochs: BTreeSet<Epoch>,
    /// Each fence, with the last write of a replica or of its stream at that time.
    fenced_sequences: BTreeSet<(Epoch, Sequence)>,
    checked_positions: BTreeSet<(GenerationId, Sequence)>,
}

impl FinalPositions {
    pub fn record_fence(&mut self, replica: &Replica) {
        let sequences = [replica.summary.sequence, replica.stream_sequence];
        self.fenced_sequences.extend(sequences.map(|sequence| (replica.fence.epoch, sequence)));
    }
}

impl Oracle {
    /// The head's owner may end the head only after its last write. Another one needs a client's read,
    /// and a replica that has shown it exactly that position. A rebuild needs a later owner's entry there.
    pub(super) fn check_final_position(&mut self) -> CheckResult {
        let (membership, model) = (&self.record.membership, &mut self.final_positions);
        let (Some(head), Some(sequence)) =
            (&membership.head, self.record.get_max_takeover_sequence())
        else {
            return Ok(());
        };
        if !model.checked_positions.insert((head.id, sequence)) {
            return Ok(());
        }
        let is_explained = if head.epoch == membership.epoch {
            membership.owner.is_none() && !self.history.has_stored_write(head, sequence.get_next())
        } else if membership.owner.is_none() {
            self.nodes.iter().filter_map(|node| node.replica.get_latest()).any(|snapshot| {
                let entry = snapshot.replica.summary.prepared.as_ref();
                entry.is_some_and(|it| it.start_sequence == sequence && it.epoch >= head.epoch)
            })
        } else {
            model.reading_epochs.contains(&membership.epoch)
                && model.fenced_sequences.contains(&(membership.epoch, sequence))
        };
        ensure!(is_explained, Unavailable, "nothing explains the final position {sequence}");
        Ok(())
    }
}
