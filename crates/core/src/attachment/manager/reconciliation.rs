//! What follows from an answer of the metadata store: a swap, a takeover or a release.

use std::{sync::Arc, time::Duration};

use super::{
    Action, AttachmentManager, Call, MetadataFailure, Observation, Ownership, POLL_INTERVAL,
    StoredVolume,
    cache::is_older,
    connections::{Connections, Stage},
};
use crate::{
    attachment::{
        Attachments, PendingRestoration, Refusal, WriteEvidence,
        admission::{
            Applicant, TakeoverDecision, admit_client, check_selection, decide_takeover,
            is_client_moving,
        },
        table::Preemption,
    },
    coordinator::CloseReason,
    counter::Epoch,
    id::{AttachmentId, Name, VolumeId},
    record::{Availability, StoredRecord, SwapOutcome, VolumeRecord},
};

/// How long the gateway for which a volume was released gets to acquire it.
const HANDOVER_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// Applies after a failure of the metadata store, unless a new connection waits.
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// How this gateway can serve connections.
#[derive(Clone, PartialEq)]
enum Plan {
    KeepOwnership,
    Acquire,
    /// The other gateway of a migration has the volume, or is about to acquire it.
    Follow {
        can_request_handover: bool,
    },
    Wait(Refusal),
}

/// Returns `record` with the attachments that the metadata store lost, or `None` if it lost none.
fn recover_attachments(
    record: &VolumeRecord,
    known: &VolumeRecord,
    gateway: &Name,
    connections: &Connections,
) -> Option<VolumeRecord> {
    let add_fences = || {
        let (mut fenced, mut clients) = (record.clone(), known.attachments.clone());
        clients.remove_entries(|entry| connections.has_disconnected(entry));
        fenced.attachments.fence_missing_clients(&clients, gateway);
        fenced
    };
    let is_same_volume = record.volume.id == known.volume.id;
    let is_rebuilt_successor =
        is_same_volume && record.can_restore_clients(known.epoch, known.get_head_id());
    if is_older(record, known) && record.attachments.has_given_up_writes() {
        Some(add_fences())
    } else if is_rebuilt_successor || is_older(record, known) {
        Some(VolumeRecord {
            attachments: known.attachments.clone(),
            migration_gateways: known.migration_gateways.clone(),
            reserved_gateway: known.reserved_gateway.clone(),
            ..record.clone()
        })
    } else if is_same_volume && record.attachments.last_rebuild_epoch > known.epoch {
        // The volume has had another owner or client, which may have displaced those of `gateway`.
        // Without a fence they would attach as new clients, and resend their old writes.
        Some(add_fences()).filter(|fenced| fenced != record)
    } else {
        None
    }
}

fn is_marked_outdated(record: &VolumeRecord) -> bool {
    matches!(record.report.availability, Availability::MetadataOutdated { .. })
}

impl AttachmentManager {
    pub fn handle_read(
        &mut self,
        result: Result<(StoredVolume, Observation), MetadataFailure>,
        now: Duration,
    ) {
        let Call::Read { known } = std::mem::replace(&mut self.call, Call::None) else {
            panic!("no read is outstanding");
        };
        let (volume, observation) = match result {
            Ok(answer) => answer,
            Err(failure) => return self.handle_failure(failure, now),
        };
        self.note_missing_clients(&observation);
        match volume {
            StoredVolume::Present(stored) => self.handle_record(stored, known, observation, now),
            StoredVolume::Missing(fences) => {
                let recovered = self.recover_inherited_fences(&fences, None, &observation);
                if recovered.is_none() {
                    self.restored_rebuild_ms = observation.rebuilt_at_ms;
                }
                self.history_id = observation.get_history_id();
                self.handle_missing_volume(recovered.unwrap_or(*fences), now);
            }
        }
    }

    /// Restores what `stored` has lost, and then reconciles it. See `Call::Read` for `known`.
    fn handle_record(
        &mut self,
        stored: Box<StoredRecord>,
        known: Option<Arc<VolumeRecord>>,
        observation: Observation,
        now: Duration,
    ) {
        // The record of a refused volume would replace the clients that a later rebuild needs.
        let has_trusted_clients = match self.cache.get_record() {
            Some(record) => !is_marked_outdated(record),
            None => !self.cache.is_filled() && self.saved_clients.get_volume_id().is_some(),
        };
        if is_marked_outdated(&stored.record) && has_trusted_clients {
            return self.handle_outdated_record(now);
        }
        self.note_adopted_entries(&stored.record.attachments);
        let untrusted_ids = self.list_untrusted_entries(&stored.record.attachments, &observation);
        let mut record = stored.record.clone();
        if !self.cache.is_filled() {
            self.saved_clients.remove_backup_fences(&mut record, &self.gateway);
        }
        record.attachments.verify_backup_entries(&self.gateway, |id| {
            match self.get_known_attachments().find_by_id(id) {
                Some(entry) => self.connections.has_disconnected(entry),
                None => observation.has_complete_state,
            }
        });
        let saved = (!self.cache.is_filled())
            .then(|| self.saved_clients.merge_into(&record, &self.gateway));
        let volume_id = Some(record.volume.id);
        let mut known_epoch = None;
        if let Some(attachments) = (saved.flatten())
            .or_else(|| self.recover_inherited_fences(&record.attachments, volume_id, &observation))
        {
            (record.attachments, known_epoch) = (attachments, Some(Epoch::ZERO));
        } else if let Some(known) = known
            && let Some(recovered) =
                recover_attachments(&record, &known, &self.gateway, &self.connections)
        {
            (record, known_epoch) = (recovered, Some(known.epoch));
        }
        let attachments = &mut record.attachments;
        attachments.fence_entries(|entry| untrusted_ids.contains(&entry.id));
        self.missing_clients.add_fences(attachments, &self.gateway, observation.rebuilt_at_ms);
        if let Some(known_epoch) = known_epoch {
            self.restore_attachments(stored, record, known_epoch, observation, now);
        } else if record != stored.record {
            self.swap_record(stored, record, observation);
        } else {
            self.reconcile_record(stored, observation, now);
        }
    }

    fn note_missing_clients(&mut self, observation: &Observation) {
        if let Some(saved_id @ (rebuilt_at_ms, _)) = self.history_id
            && !self.cache.is_filled()
            && observation.get_history_id() != Some(saved_id)
        {
            self.missing_clients.add_clients(&self.saved_clients.attachments, rebuilt_at_ms);
        }
        let attachments = &mut self.missing_clients.attachments;
        attachments.remove_entries(|entry| entry.has_exited(&observation.exited_processes));
    }

    fn note_adopted_entries(&mut self, stored: &Attachments) {
        if !self.cache.is_filled() {
            let entries = stored.iter_on_gateway(&self.gateway).filter(|entry| {
                !entry.is_explicit()
                    && self.saved_clients.attachments.find_by_id(entry.id).is_none()
            });
            self.adopted_ids.extend(entries.map(|entry| entry.id));
        }
    }

    /// Returns the entries that only a backup shows, and whose fences may have been in the lost files.
    fn list_untrusted_entries(
        &self,
        stored: &Attachments,
        observation: &Observation,
    ) -> Vec<AttachmentId> {
        let is_from_backup = |id| stored.find_by_id(id).is_some_and(|entry| entry.is_from_backup);
        let is_untrusted = |&id: &AttachmentId| {
            observation.has_lost_state || (!observation.has_complete_state && is_from_backup(id))
        };
        self.adopted_ids.iter().copied().filter(is_untrusted).collect()
    }

    /// Returns the `stored` entries of `volume_id` with the fences of a deleted volume of its name, if a rebuild
    /// lost those. They stay in the cache until a new volume's record can hold them.
    fn recover_inherited_fences(
        &mut self,
        stored: &Attachments,
        volume_id: Option<VolumeId>,
        observation: &Observation,
    ) -> Option<Attachments> {
        let rebuilt_at_ms = observation.rebuilt_at_ms.filter(|&it| it != self.rebuilt_at_ms)?;
        let known_id = match self.cache.is_filled() {
            true => self.cache.get_record().map(|record| record.volume.id),
            false => self.saved_clients.get_volume_id(),
        };
        let is_deleted = volume_id.is_none() || volume_id != known_id;
        let (mut attachments, mut known) = (stored.clone(), self.get_known_attachments().clone());
        known.remove_entries(|entry| {
            entry.has_exited(&observation.exited_processes)
                || self.connections.has_disconnected(entry)
        });
        if is_deleted
            && attachments.fence_missing_clients(&known.build_inherited_fences(), &self.gateway)
        {
            return Some(attachments);
        }
        self.rebuilt_at_ms = rebuilt_at_ms;
        None
    }

    pub fn handle_swap_outcome(&mut self, outcome: SwapOutcome, now: Duration) {
        let Call::Swap { record, observation } = std::mem::replace(&mut self.call, Call::None)
        else {
            panic!("no swap is outstanding");
        };
        match outcome {
            SwapOutcome::Written { revision } => {
                let stored = Box::new(StoredRecord { revision, record: *record });
                self.reconcile_record(stored, *observation, now);
            }
            SwapOutcome::Conflict(_) => self.schedule_read(now),
            SwapOutcome::Unknown => self.schedule_read(now + POLL_INTERVAL),
            SwapOutcome::Refused => {
                self.cache.forget_last_swap();
                self.schedule_read(now + POLL_INTERVAL);
            }
        }
    }

    fn handle_failure(&mut self, failure: MetadataFailure, now: Duration) {
        for opening in self.connections.openings.values_mut() {
            opening.refresh_deadline = now;
            opening.last_refusal = Some(Refusal::Metadata(failure.message.clone()));
            if !failure.is_transient {
                opening.deadline = now;
            }
        }
        let delay = if self.connections.openings.is_empty() { RETRY_DELAY } else { POLL_INTERVAL };
        self.schedule_read(now + delay);
    }

    fn handle_missing_volume(&mut self, fences: Attachments, now: Duration) {
        self.cache.store_fences(fences);
        self.close_detached_connections();
        let openings = self.connections.openings.values_mut();
        for opening in openings.filter(|opening| opening.stage != Stage::Arrived) {
            opening.note_decision(Err(Refusal::MissingVolume), now);
        }
        if let Ownership::Serving { .. } = self.ownership {
            self.release_volume();
        }
    }

    /// Writes the recovered `record`, so that guests keep their sockets, connections and fences.
    fn restore_attachments(
        &mut self,
        stored: Box<StoredRecord>,
        record: VolumeRecord,
        known_epoch: Epoch,
        observation: Observation,
        now: Duration,
    ) {
        match self.ownership {
            Ownership::None => {
                if record == stored.record {
                    self.adopt_record(Arc::new(record));
                    self.reconcile_record(stored, observation, now);
                } else {
                    self.swap_record(stored, record, observation);
                }
            }
            Ownership::Serving { .. } if stored.record.epoch > known_epoch => self.release_volume(),
            _ => self.handle_outdated_record(now),
        }
    }

    fn handle_outdated_record(&mut self, now: Duration) {
        let message = CloseReason::MetadataOutdated.to_string();
        self.handle_failure(MetadataFailure { message, is_transient: false }, now);
    }

    fn reconcile_record(
        &mut self,
        stored: Box<StoredRecord>,
        observation: Observation,
        now: Duration,
    ) {
        let known = self.cache.get_record();
        if known.is_some_and(|known| is_older(&stored.record, known)) {
            return self.schedule_read(now);
        }
        let get_epoch = |record: &VolumeRecord| (record.volume.id, record.epoch);
        let is_same_epoch =
            known.is_some_and(|known| get_epoch(known) == get_epoch(&stored.record));
        self.handover_deadline.take_if(|_| !is_same_epoch);
        self.adopt_record(Arc::new(stored.record.clone()));
        self.restored_rebuild_ms = observation.rebuilt_at_ms.or(self.restored_rebuild_ms);
        self.history_id = observation.get_history_id().or(self.history_id);
        let plan = match self.ownership {
            Ownership::None => self.plan_takeover(&stored.record, &observation, now),
            Ownership::Serving { .. } if is_same_epoch => Plan::KeepOwnership,
            // The release shows the owner that it is fenced. Its close starts the next read.
            Ownership::Serving { .. } => return self.release_volume(),
            Ownership::Acquiring | Ownership::Releasing => return self.schedule_read(now),
        };

        let mut record = stored.record.clone();
        // An unregistered process may run on a clone of this gateway's machine, where none of the
        // clients' processes exists.
        if observation.is_registered {
            let attachments = &mut record.attachments;
            let exited_processes = &observation.exited_processes;
            self.connections.apply_departures(attachments, &self.gateway, exited_processes);
            attachments.fence_displaced_entries(&record.migration_gateways);
            self.connections.note_writer_exits(attachments, &self.gateway, exited_processes);
            if self.cache.is_settled() {
                self.connections.forget_recorded_changes(&stored.record.attachments);
            }
            self.connections.writer_changes.apply_changes(attachments);
            attachments.confirm_revocations(&self.gateway);
            attachments.unsaved_revocations.retain(|it| !self.saved_revocations.contains(it));
            for (id, state) in &observation.sockets {
                if let Some(entry) = attachments.edit_entry(*id) {
                    entry.socket = Some(state.clone());
                }
            }
        } else {
            self.schedule_read(now + POLL_INTERVAL);
        }
        self.admit_openings(&mut record, &plan, &observation, now);
        record.attachments.note_certificates(&self.gateway, &observation.certificate_serials);
        let may_have_written = |id| self.connections.may_have_written(id);
        record.note_departed_writers(&stored.record.attachments, may_have_written);
        if observation.is_registered && record.attachments.is_probe_pending(&self.gateway) {
            let (attachments, gateway) = (&mut record.attachments, &self.gateway);
            let evidence = &observation.write_evidence;
            let answer = match self.connections.merge_evidence(attachments, gateway, evidence) {
                WriteEvidence::LastWriter if plan != Plan::KeepOwnership => WriteEvidence::Unknown,
                answer => answer,
            };
            attachments.answer_probe(gateway, answer);
        }
        self.execute_plan(plan, stored, record, observation, now);
    }

    fn plan_takeover(
        &mut self,
        record: &VolumeRecord,
        observation: &Observation,
        now: Duration,
    ) -> Plan {
        if is_marked_outdated(record) {
            return Plan::Wait(Refusal::OwnershipEnded(CloseReason::MetadataOutdated));
        }
        match decide_takeover(record, &self.gateway, &observation.live_gateways) {
            TakeoverDecision::OwnedBy(owner) => Plan::Wait(Refusal::InUse(owner)),
            // Others would take an unregistered gateway for dead, and displace it.
            _ if !observation.is_registered => Plan::Wait(Refusal::NotRegistered),
            TakeoverDecision::Share => Plan::Follow { can_request_handover: true },
            TakeoverDecision::Yield
                if now < *self.handover_deadline.get_or_insert(now + HANDOVER_GRACE_PERIOD) =>
            {
                match record.migration_gateways.contains(&self.gateway) {
                    true => Plan::Follow { can_request_handover: false },
                    false => Plan::Wait(Refusal::HandoverPending),
                }
            }
            TakeoverDecision::Acquire | TakeoverDecision::Yield => Plan::Acquire,
        }
    }

    /// Attaches the clients of the new connections in `record`, or notes why they are refused.
    fn admit_openings(
        &mut self,
        record: &mut VolumeRecord,
        plan: &Plan,
        observation: &Observation,
        now: Duration,
    ) {
        let rival_checks: Vec<_> = (self.connections.openings.values())
            .map(|opening| self.connections.check_rivals(opening))
            .collect();
        let unserved_ids = self.connections.list_unserved_attachments(&record.attachments);
        let openings = self.connections.openings.values_mut().zip(rival_checks);
        for (opening, rival_check) in openings.filter(|(it, _)| it.stage != Stage::Arrived) {
            let entry = record.attachments.find_by_client(&self.gateway, &opening.client);
            let is_new = entry.is_none();
            // The preemption is reverted if that client gets no export.
            let may_regain_access = entry.is_some_and(|it| {
                it.preemption == Preemption::Preempted
                    && it.displaced_by.is_some_and(|id| unserved_ids.contains(&id))
            });
            let selection = check_selection(record, opening.expected_volume);
            let has_awaited_restart = opening.has_awaited_restart(now);
            let restoration = observation.pending_restoration.as_ref().filter(|_| is_new);
            let restoration_check = restoration.map_or(Ok(()), |it| {
                let may_precede_rebuild =
                    opening.client.may_precede_rebuild(observation.rebuild_ticks);
                it.check_new_client(may_precede_rebuild, &record.attachments, has_awaited_restart)
            });
            let precondition = match restoration {
                // That gateway may remove a fence that would refuse this client.
                Some(PendingRestoration::Running(_)) => restoration_check.clone(),
                _ if may_regain_access => Err(Refusal::CompetingWriter),
                _ if is_new => rival_check.clone().map(drop),
                _ => Ok(()),
            };
            if let Err(refusal) = selection.and(precondition) {
                opening.note_decision(Err(refusal), now);
                continue;
            }
            opening.is_preemptible |=
                record.attachments.has_preemption(&opening.client, Preemption::Enabled);
            let applicant = Applicant {
                gateway: &self.gateway,
                boot_id: &observation.boot_id,
                client: &opening.client,
                new_id: opening.new_id,
                has_awaited_restart,
                has_connected_rival: rival_check != Ok(false),
            };
            if is_new {
                opening.is_moving = is_client_moving(record, &applicant);
            }
            let admit = |record| admit_client(record, &applicant, &observation.live_gateways);
            let mut discarded_record;
            let decision = match (&restoration_check, plan) {
                (Err(refusal), _) | (_, Plan::Wait(refusal)) => {
                    discarded_record = record.clone();
                    admit(&mut discarded_record).and(Err(refusal.clone()))
                }
                _ => admit(record),
            };
            opening.note_decision(decision, now);
        }
    }

    /// `record` is `stored` with this gateway's changes.
    fn execute_plan(
        &mut self,
        plan: Plan,
        stored: Box<StoredRecord>,
        mut record: VolumeRecord,
        observation: Observation,
        now: Duration,
    ) {
        let openings = &self.connections.openings;
        let is_needed =
            self.connections.has_accepted() || openings.values().any(|it| it.is_approved());
        let is_blocked = match plan {
            Plan::Follow { .. } => self.has_waiting_requests,
            Plan::Wait(_) => self.connections.has_accepted(),
            Plan::KeepOwnership | Plan::Acquire => false,
        };
        if is_blocked || openings.values().any(|opening| opening.last_refusal.is_some()) {
            self.schedule_read(now + POLL_INTERVAL);
        }
        if is_blocked && is_needed && plan == (Plan::Follow { can_request_handover: true }) {
            record.handover_request = Some(self.gateway.clone());
        }

        if plan == Plan::Acquire && is_needed {
            self.cache.note_swap(&record.attachments);
            self.ownership = Ownership::Acquiring;
            self.actions.push_back(Action::Acquire { stored, record: record.into() });
        } else if record != stored.record || !self.cache.is_settled() {
            // Only a write shows that an earlier swap with an unknown outcome can no longer succeed.
            return self.swap_record(stored, record, observation);
        } else if plan == Plan::KeepOwnership && self.connections.is_empty() {
            // A release cannot be undone, and cannot finish without the metadata store. So it starts
            // only after an answer, and a client that reconnects during an outage is still served.
            self.release_volume();
        }
        let stage = match plan {
            Plan::Follow { .. } => Stage::AdmittedWithoutOwnership,
            _ => Stage::Admitted,
        };
        for opening in self.connections.openings.values_mut().filter(|it| it.is_approved()) {
            opening.stage = stage;
        }
    }

    fn swap_record(
        &mut self,
        stored: Box<StoredRecord>,
        mut record: VolumeRecord,
        observation: Observation,
    ) {
        record.version += 1;
        self.cache.note_swap(&record.attachments);
        let record = Box::new(record);
        self.call = Call::Swap { record: record.clone(), observation: observation.into() };
        self.actions.push_back(Action::SwapRecord { stored, record });
    }
}
