//! What follows from an answer of the metadata store: a swap, a takeover or a release.

use std::{sync::Arc, time::Duration};

use super::{
    Action, AttachmentManager, Call, Client, MetadataFailure, Observation, Ownership,
    POLL_INTERVAL,
    connections::{Opening, Stage},
};
use crate::{
    attachment::{
        Refusal,
        admission::{Applicant, TakeoverDecision, admit_process, check_selection, decide_takeover},
    },
    continuity::is_record_rolled_back,
    coordinator::CloseReason,
    record::{Availability, StoredRecord, SwapOutcome, VolumeRecord},
};

/// How long the gateway for which a volume was released gets to acquire it.
const HANDOVER_GRACE_PERIOD: Duration = Duration::from_secs(1);
/// The same for the gateway of a migration from which a controller has taken it.
const RETURN_GRACE_PERIOD: Duration = Duration::from_secs(3);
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

impl AttachmentManager {
    /// The record is `None` if no volume has the name.
    pub fn handle_read(
        &mut self,
        result: Result<(Option<Box<StoredRecord>>, Observation), MetadataFailure>,
        now: Duration,
    ) {
        let Call::Read { known } = std::mem::replace(&mut self.call, Call::None) else {
            panic!("no read is outstanding");
        };
        let (stored, observation) = match result {
            Ok((Some(stored), observation)) => (stored, observation),
            Ok((None, _)) => return self.handle_missing_volume(now),
            Err(failure) => return self.handle_failure(failure, now),
        };
        let is_marked = matches!(
            stored.record.status.report.availability,
            Availability::MetadataOutdated { .. }
        );
        let is_restored = known.is_some_and(|known| is_record_rolled_back(&known, &stored.record));
        // Such a record closes no connection, since its rebuild may list their attachments again.
        if is_marked || (is_restored && !matches!(self.ownership, Ownership::None)) {
            let message = CloseReason::MetadataOutdated.to_string();
            return self.handle_failure(MetadataFailure { message, is_transient: false }, now);
        }
        // The replicas refuse the next takeover if a restored record has an earlier list.
        self.record.take_if(|_| is_restored);
        self.reconcile_record(stored, observation, false, now);
    }

    pub fn handle_swap_outcome(&mut self, outcome: SwapOutcome, now: Duration) {
        let Call::Swap { record, observation } = std::mem::replace(&mut self.call, Call::None)
        else {
            panic!("no swap is outstanding");
        };
        match outcome {
            SwapOutcome::Written { revision } => {
                let stored = Box::new(StoredRecord { revision, record: *record });
                self.reconcile_record(stored, observation, true, now);
            }
            SwapOutcome::Conflict(_) => self.schedule_read(now),
            SwapOutcome::Unknown | SwapOutcome::Refused => self.schedule_read(now + POLL_INTERVAL),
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

    fn handle_missing_volume(&mut self, now: Duration) {
        self.adopt_record(None);
        let openings = self.connections.openings.values_mut();
        for opening in openings.filter(|opening| opening.stage != Stage::Arrived) {
            opening.note_decision(Err(Refusal::MissingVolume), now);
        }
        if let Ownership::Serving { .. } = self.ownership {
            self.release_volume();
        }
    }

    /// `is_written` is set if `stored` is the result of this gateway's swap.
    fn reconcile_record(
        &mut self,
        stored: Box<StoredRecord>,
        observation: Observation,
        is_written: bool,
        now: Duration,
    ) {
        let known = self.record.as_deref();
        if known.is_some_and(|known| is_record_rolled_back(known, &stored.record)) {
            return self.schedule_read(now);
        }
        let get_epoch = |record: &VolumeRecord| (record.volume.id, record.membership.epoch);
        let is_same_epoch = known.map(get_epoch) == Some(get_epoch(&stored.record));
        self.handover_deadline.take_if(|_| !is_same_epoch);
        self.adopt_record(Some(Arc::new(stored.record.clone())));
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
            self.connections.report_clients(attachments, &self.gateway);
            attachments.unconfirmed_gateways.remove(&self.gateway);
            for (id, state) in &observation.sockets {
                if let Some(entry) = attachments.edit_entry(*id) {
                    entry.socket = Some(state.clone());
                }
            }
        } else {
            self.schedule_read(now + POLL_INTERVAL);
        }
        let ids: Vec<_> = self.connections.openings.keys().copied().collect();
        for id in ids {
            let opening = &self.connections.openings[&id];
            if opening.stage != Stage::Arrived {
                let decision = self.admit_opening(opening, &mut record, &plan, &observation, now);
                let opening = self.connections.openings.get_mut(&id).expect("it was just listed");
                opening.note_decision(decision, now);
            }
        }
        // A full metadata store answers reads, and would refuse the takeover after a release.
        if plan == Plan::KeepOwnership
            && self.connections.has_accepted()
            && record.attachments.get_epoch() != stored.record.attachments.get_epoch()
            && !is_written
        {
            return self.swap_record(stored.record.clone(), stored, observation);
        }
        self.execute_plan(plan, stored, record, observation, now);
    }

    fn swap_record(
        &mut self,
        mut record: VolumeRecord,
        stored: Box<StoredRecord>,
        observation: Observation,
    ) {
        record.version += 1;
        let record = Box::new(record);
        self.call = Call::Swap { record: record.clone(), observation };
        self.actions.push_back(Action::SwapRecord { stored, record });
    }

    fn plan_takeover(
        &mut self,
        record: &VolumeRecord,
        observation: &Observation,
        now: Duration,
    ) -> Plan {
        match decide_takeover(record, &self.gateway, &observation.live_gateways) {
            TakeoverDecision::OwnedBy(owner) => Plan::Wait(Refusal::InUse(owner)),
            // Others would take an unregistered gateway for dead, and displace it.
            _ if !observation.is_registered => Plan::Wait(Refusal::NotRegistered),
            TakeoverDecision::Share => {
                Plan::Follow { can_request_handover: !observation.is_isolated }
            }
            TakeoverDecision::Yield
                if now < *self.handover_deadline.get_or_insert(now + HANDOVER_GRACE_PERIOD) =>
            {
                match record.attachments.is_migrating() {
                    true => Plan::Follow { can_request_handover: false },
                    false => Plan::Wait(Refusal::HandoverPending),
                }
            }
            _ if record.attachments.is_migrating() && self.must_defer(record, observation, now) => {
                Plan::Follow { can_request_handover: false }
            }
            TakeoverDecision::Acquire | TakeoverDecision::Yield => Plan::Acquire,
        }
    }

    /// Returns whether this gateway of a migration leaves the free volume to the other. Any write here,
    /// even for a snapshot, would fail the writes that the last owner has to repeat.
    fn must_defer(
        &mut self,
        record: &VolumeRecord,
        observation: &Observation,
        now: Duration,
    ) -> bool {
        let mut openings = self.connections.openings.values();
        let is_idle = !self.has_waiting_requests
            && !openings.any(|it| matches!(it.request.client, Client::ByName(_)));
        match &self.last_gateway_owner {
            Some((name, _)) if *name == self.gateway => false,
            // A controller has fenced it without a drain.
            Some((name, epoch))
                if *epoch < record.membership.epoch
                    && observation.live_gateways.iter().any(|(other, _)| other == name) =>
            {
                is_idle || now < *self.handover_deadline.get_or_insert(now + RETURN_GRACE_PERIOD)
            }
            _ => is_idle,
        }
    }

    /// Attaches the client of `opening` in `record`. A refusal leaves `record` unchanged.
    fn admit_opening(
        &self,
        opening: &Opening,
        record: &mut VolumeRecord,
        plan: &Plan,
        observation: &Observation,
        now: Duration,
    ) -> Result<(), Refusal> {
        let (client, gateway) = (&opening.request.client, &self.gateway);
        check_selection(record, opening.request.expected_volume)?;
        let changed = if let Client::ByName(process) = client {
            let applicant = Applicant {
                gateway,
                pid: process.pid,
                id: self.connections.get_process_id(process),
                is_returning: self.connections.find_binding(process).is_some(),
                has_awaited_restart: opening.has_awaited_restart(now),
            };
            admit_process(record, &applicant, &observation.live_gateways)?
        } else {
            let entry = self.connections.find_attachment(client, &record.attachments, gateway);
            entry.ok_or(Refusal::Detached)?;
            record.clone()
        };
        let has_list_change = changed.attachments.get_epoch() != record.attachments.get_epoch();
        match plan {
            Plan::Wait(refusal) => return Err(refusal.clone()),
            Plan::Follow { .. } if has_list_change => return Err(Refusal::HandoverPending),
            _ if has_list_change && !observation.is_confirmed => return Err(Refusal::Unconfirmed),
            _ if has_list_change
                && self.connections.has_accepted()
                && !self.can_retain_connections() =>
            {
                return Err(Refusal::Unavailable(record.status.report.availability.clone()));
            }
            _ => *record = changed,
        }
        Ok(())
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
        let is_needed = self.connections.has_accepted()
            || openings.values().any(|it| it.is_approved() || it.awaits_confirmation());
        let is_blocked = match plan {
            Plan::Follow { .. } => self.has_waiting_requests,
            Plan::Wait(_) => self.connections.has_accepted(),
            Plan::KeepOwnership | Plan::Acquire => false,
        };
        if is_blocked || openings.values().any(|opening| opening.last_refusal.is_some()) {
            self.schedule_read(now + POLL_INTERVAL);
        }
        if is_blocked && is_needed && plan == (Plan::Follow { can_request_handover: true }) {
            record.membership.handover_request = Some(self.gateway.clone());
        }

        if plan == Plan::Acquire && is_needed {
            self.ownership = Ownership::Acquiring;
            self.connections.note_succession(&stored.record.attachments, &record.attachments);
            self.actions.push_back(Action::Acquire { stored, record: record.into() });
        } else if record.attachments.get_epoch() != stored.record.attachments.get_epoch() {
            // Only the next ownership can change the list.
            return self.release_volume();
        } else if record != stored.record {
            return self.swap_record(record, stored, observation);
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
}
