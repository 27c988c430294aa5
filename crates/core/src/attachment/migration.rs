//! The migration permit, and which clients outlast it.
//!
//! The record does not show which guest runs, or which wrote last: a source stays active through its
//! gateway's crash, a destination is suspended by a reset, and the owner may only have read. So if a
//! permit has had competing writers, a writer outlasts it only if the operator names it, or if its
//! gateway answers a probe with `WriteEvidence::LastWriter` while no other gateway has an active
//! writer. Otherwise the command fails.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    CommandError,
    admission::get_owning_gateway,
    table::{Access, Attachment, Attachments},
};
use crate::{
    id::{AttachmentId, Name},
    record::VolumeRecord,
};

/// What an open connection shows about its client's writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriteEvidence {
    /// The present ownership has acknowledged one, so no other gateway has written since.
    LastWriter,
    /// Counts as `Unknown`, because a connection may have lost its client's first write. No gateway
    /// gives this answer, but stored records may contain it.
    NoWrites,
    /// Another client may have written later.
    Unknown,
}

impl Attachments {
    pub(super) fn iter_unfenced_writers(&self) -> impl Iterator<Item = &Attachment> {
        self.iter_unfenced().filter(|entry| entry.access == Access::ReadWrite)
    }

    fn list_writer_gateways(&self) -> BTreeSet<&Name> {
        self.iter_unfenced_writers().map(|entry| &entry.gateway).collect()
    }

    /// Returns the writers that `revert_displacement` could suspend again.
    fn list_displaced_ids(&self) -> Vec<AttachmentId> {
        self.iter_all().filter(|entry| entry.displaced_by.is_some()).map(|entry| entry.id).collect()
    }

    /// Asks each gateway with an active attachment for its `WriteEvidence`, and drops earlier answers.
    pub fn start_probes(&mut self) {
        self.probes = self.iter_active().map(|entry| (entry.gateway.clone(), None)).collect();
    }

    pub fn has_pending_probe(&self) -> bool {
        self.probes.values().any(Option::is_none)
    }

    pub fn is_probe_pending(&self, gateway: &Name) -> bool {
        self.probes.get(gateway) == Some(&None)
    }

    pub(super) fn answer_probe(&mut self, gateway: &Name, evidence: WriteEvidence) {
        if evidence == WriteEvidence::LastWriter {
            let outdated = self.probes.values_mut().filter(|answer| **answer == Some(evidence));
            outdated.for_each(|answer| *answer = Some(WriteEvidence::Unknown));
        }
        self.probes.insert(gateway.clone(), Some(evidence));
    }

    /// A `WriteEvidence::LastWriter` holds only for the writers and states of the record that got it.
    fn repeat_outdated_probes(&mut self, previous: &Self) {
        let get_state = |entry: &Attachment| (entry.id, entry.state);
        let previous_states = previous.iter_unfenced_writers().map(get_state);
        if self.iter_unfenced_writers().map(get_state).ne(previous_states) {
            for answer in self.probes.values_mut() {
                answer.take_if(|evidence| *evidence == WriteEvidence::LastWriter);
            }
        }
    }

    pub fn find_probe_answer(&self, gateway: &Name) -> Option<WriteEvidence> {
        *self.probes.get(gateway)?
    }
}

impl VolumeRecord {
    /// Returns whether the permit may have let another client write after an unfenced writer.
    /// `volume detach` ends the competition, because the operator selects the client that loses.
    pub fn has_competing_writers(&self) -> bool {
        let gateway_count = self.attachments.list_writer_gateways().len();
        !self.migration_gateways.is_empty()
            && gateway_count + usize::from(self.attachments.has_departed_writer) > 1
    }

    /// Follows each change from `previous` that may affect a writer's attachment, except `volume detach`.
    pub(super) fn note_departed_writers(
        &mut self,
        previous: &Attachments,
        may_have_written: impl Fn(AttachmentId) -> bool,
    ) {
        let list_ids = |it: &Attachments| it.iter_unfenced_writers().map(|it| it.id).collect();
        let [previous_ids, ids]: [BTreeSet<_>; 2] = [previous, &self.attachments].map(list_ids);
        let has_remaining_writer =
            !ids.is_empty() || !self.attachments.list_displaced_ids().is_empty();
        self.attachments.has_departed_writer = !self.migration_gateways.is_empty()
            && has_remaining_writer
            && (previous.has_departed_writer
                || previous_ids.difference(&ids).any(|&id| may_have_written(id)));
        if !self.migration_gateways.is_empty() {
            self.attachments.repeat_outdated_probes(previous);
        }
    }

    /// `volume migration`, with two `gateways` or none.
    pub fn set_migration_permit(&mut self, gateways: Vec<Name>) -> Result<(), CommandError> {
        if self.is_permit_ended_by(&gateways) {
            let kept = self.select_kept_gateway()?;
            self.end_permit(kept.as_ref());
            self.fence_other_gateways(kept.as_ref());
        }
        if !gateways.is_empty() {
            self.end_reservation();
        }
        self.attachments.fence_displaced_entries(&gateways);
        self.handover_request.take_if(|gateway| !gateways.contains(gateway));
        self.migration_gateways = gateways;
        Ok(())
    }

    /// `volume migration --revoke --keep`.
    pub fn revoke_migration_keeping(&mut self, id: AttachmentId) -> Result<(), CommandError> {
        let kept = (self.attachments.iter_unfenced())
            .find(|entry| entry.id == id && !self.has_attachment_ended(id))
            .ok_or(CommandError::UnknownAttachment(id))?
            .clone();
        if !self.migration_gateways.is_empty() {
            if !self.attachments.is_shared() || kept.access == Access::ReadOnly {
                let is_rival = |it: &Attachment| it.access == Access::ReadWrite && it.id != id;
                self.revoke_attachments(|attachments| attachments.fence_entries(is_rival));
            }
            self.end_permit(Some(&kept.gateway));
            self.fence_other_gateways(Some(&kept.gateway));
            (self.migration_gateways, self.handover_request) = (Vec::new(), None);
        }
        Ok(())
    }

    pub fn is_permit_ended_by(&self, gateways: &[Name]) -> bool {
        self.migration_gateways.iter().any(|gateway| !gateways.contains(gateway))
    }

    /// Fails unless the permit may end in favor of `gateway`. A job that only reads may have displaced
    /// the guest, which resumes after the job's exit, so a displaced writer needs evidence too.
    pub fn check_kept_writers(&self, gateway: &Name) -> Result<(), CommandError> {
        let attachments = &self.attachments;
        let mut displaced = attachments.iter_all().filter(|entry| entry.displaced_by.is_some());
        let needs_evidence = match attachments.list_writer_gateways().contains(gateway) {
            true => self.has_competing_writers() || displaced.next().is_some(),
            false => {
                !self.migration_gateways.is_empty() && displaced.any(|it| it.gateway == *gateway)
            }
        };
        // An active writer can write after the answer, and may be the only guest that still runs.
        let has_active_rival =
            attachments.iter_all().any(|it| it.is_active_writer() && it.gateway != *gateway);
        let has_evidence = !has_active_rival
            && attachments.find_probe_answer(gateway) == Some(WriteEvidence::LastWriter);
        if needs_evidence && !has_evidence { Err(self.build_ambiguity()) } else { Ok(()) }
    }

    /// Returns the gateway with the only writers, or else with the last one. Among readers it is the
    /// owner, and `None` if they are on one gateway.
    fn select_kept_gateway(&self) -> Result<Option<Name>, CommandError> {
        let find_answer = |gateway| self.attachments.find_probe_answer(gateway);
        let kept = match Vec::from_iter(self.attachments.list_writer_gateways())[..] {
            [] if !self.attachments.list_displaced_ids().is_empty() => None,
            [] if self.find_unpermitted_gateways(&[]).is_none() => return Ok(None),
            [] => get_owning_gateway(self).filter(|&owner| find_answer(owner).is_some()),
            [gateway] => Some(gateway),
            ref gateways => (gateways.iter().copied())
                .find(|&gateway| find_answer(gateway) == Some(WriteEvidence::LastWriter)),
        };
        let kept = kept.ok_or_else(|| self.build_ambiguity())?;
        self.check_kept_writers(kept)?;
        Ok(Some(kept.clone()))
    }

    fn build_ambiguity(&self) -> CommandError {
        let attachments = &self.attachments;
        let mut candidates: Vec<_> = attachments.iter_unfenced_writers().cloned().collect();
        if candidates.is_empty() {
            let is_candidate = |entry: &&Attachment| {
                entry.is_active()
                    || attachments.iter_all().any(|it| it.displaced_by == Some(entry.id))
            };
            candidates.extend(attachments.iter_unfenced().filter(is_candidate).cloned());
        }
        CommandError::AmbiguousMigration(candidates)
    }

    fn fence_other_gateways(&mut self, kept: Option<&Name>) {
        let is_other = |entry: &Attachment| kept.is_some_and(|kept| entry.gateway != *kept);
        self.revoke_attachments(|attachments| attachments.fence_entries(is_other));
    }

    /// The caller then ends the other gateways' active attachments, and replaces `migration_gateways`.
    pub(super) fn end_permit(&mut self, kept: Option<&Name>) {
        let has_competition = self.has_competing_writers();
        self.revoke_attachments(|attachments| {
            attachments.fence_suspended_writers_except(kept);
            attachments.fence_entries(|entry| {
                has_competition && entry.is_active_writer() && Some(&entry.gateway) != kept
            });
        });
        for id in self.attachments.list_displaced_ids() {
            self.attachments.edit_entry(id).expect("it was just listed").displaced_by = None;
        }
        self.attachments.probes.clear();
        self.attachments.has_departed_writer = false;
    }

    /// Returns the gateways with active attachments, unless they can coexist under `permit`.
    pub fn find_unpermitted_gateways(&self, permit: &[Name]) -> Option<BTreeSet<Name>> {
        let attached: BTreeSet<_> =
            self.attachments.iter_active().map(|entry| entry.gateway.clone()).collect();
        (attached.len() > 1 && !attached.iter().all(|name| permit.contains(name)))
            .then_some(attached)
    }
}
