//! The metadata store: one linearizable register per volume, with compare-and-swap and watches.

use mirrorvol_core::{
    continuity::{Continuity, Term, TermRange},
    metadata_trust::{
        AnswerRequirement, DECISION_READ_PATH, list_answer_requirements, may_send_swap,
        shows_rollback,
    },
    record::{StoredRecord, SwapOutcome, VolumeRecord},
    store::Store,
    witness::WitnessCheck,
};

use super::{Call, Channel, Cluster, Message, Volume};
use crate::{
    naming::{VolumeIndex, get_node_index},
    oracle::DataLoss,
    violation::{CheckResult, ensure},
};

impl<S: Store> Cluster<S> {
    pub fn get_record(&self, volume: VolumeIndex) -> &VolumeRecord {
        let Volume { oracle, outdated_record, .. } = &self.volumes[volume];
        outdated_record.as_ref().unwrap_or(oracle.get_record())
    }

    /// Restores a backup of the metadata store. The connections to the store
    /// end, and the oracle keeps checking against a lost head.
    pub fn restore_record(&mut self, volume: VolumeIndex, backup: StoredRecord) {
        let state = &mut self.volumes[volume];
        state.oracle.record_restore(&backup.record);
        (state.revision, state.outdated_record) = (backup.revision, Some(backup.record));
        for channel in Vec::from_iter(self.network.iterate_channels()) {
            if let Channel::MetadataRequest(_) | Channel::Watch(_) = channel {
                while self.network.pop_message(channel).is_some() {}
            }
        }
        self.restart_metadata();
        self.notify_watchers(volume);
    }

    /// A rebuild has checked or marked every record, so no earlier etcd restart matters.
    pub fn finish_rebuild(&mut self) {
        self.is_marked_outdated = false;
        self.continuity.witness_check = WitnessCheck::Complete;
        self.continuity.terms.last.rebuilt_at_ms += 1;
        self.continuity.terms.first = Term::default();
        self.volumes.iter_mut().for_each(|volume| volume.oracle.record_rebuild());
    }

    /// Starts a term after an etcd restart.
    pub fn restart_metadata(&mut self) {
        let last = self.continuity.terms.last;
        let term = Term { raft_term: last.raft_term + 1, ..last };
        let etcd_restart_id = self.continuity.etcd_restart_id + 1;
        self.continuity = Continuity {
            terms: TermRange { first: term, last: term },
            etcd_restart_id,
            witness_check: WitnessCheck::Pending,
        };
    }

    /// A real watch repeats its record after an etcd restart, which makes an idle owner confirm
    /// that record.
    pub fn resume_watches(&mut self) {
        for volume in self.list_existing_volumes() {
            if !self.continuity.covers_record(self.get_record(volume)) {
                self.notify_watchers(volume);
            }
        }
    }

    /// Returns what a check of the cluster record gives an owner.
    pub(super) fn check_continuity(&self) -> Option<Continuity> {
        (!self.is_marked_outdated).then_some(self.continuity)
    }

    pub fn read_record(&self, volume: VolumeIndex) -> StoredRecord {
        let revision = self.volumes[volume].revision;
        StoredRecord { revision, record: self.get_record(volume).clone() }
    }

    /// Returns the record that is stored under the name of `volume`.
    pub fn read_by_name(&self, volume: VolumeIndex) -> Option<Box<StoredRecord>> {
        let Volume { is_deleted, successor, .. } = self.volumes[volume];
        let named_volume = if is_deleted { successor } else { Some(volume) };
        named_volume
            .filter(|&it| !self.is_deleted(it))
            .map(|volume| self.read_record(volume).into())
    }

    /// `read_record` keeps returning the last record, as the view of a lagging controller does.
    pub fn delete_record(&mut self, volume: VolumeIndex, successor: Option<VolumeIndex>) {
        let state = &mut self.volumes[volume];
        (state.is_deleted, state.successor) = (true, successor);
        self.notify_watchers(volume);
    }

    /// Changes the record atomically, as the controller does for an operator.
    pub fn update_record(
        &mut self,
        volume: VolumeIndex,
        update: impl FnOnce(&mut VolumeRecord),
    ) -> CheckResult {
        if self.is_deleted(volume) {
            return Ok(());
        }
        let mut record = self.get_record(volume).clone();
        update(&mut record);
        record.version += 1;
        let members = record.membership.head.iter().flat_map(|head| &head.members);
        for member in members.filter(|member| record.find_assignment(&member.node).is_none()) {
            let oracle = &mut self.volumes[volume].oracle;
            oracle.record_data_loss(get_node_index(&member.node), DataLoss::Detectable);
        }
        self.write_record(volume, &record)
    }

    fn write_record(&mut self, volume: VolumeIndex, record: &VolumeRecord) -> CheckResult {
        let state = &mut self.volumes[volume];
        state.revision += 1;
        state.oracle.record_write(record);
        state.oracle.record_snapshot_deletions(record);
        let is_outdated = state.oracle.is_restored() && state.oracle.is_outdated(record);
        state.outdated_record = is_outdated.then(|| record.clone());
        if !is_outdated {
            state.oracle.check_record(record)?;
        }
        self.notify_watchers(volume);
        Ok(())
    }

    fn notify_watchers(&mut self, volume: VolumeIndex) {
        for host in 0..self.hosts.len() {
            if self.get_host_volume(host) == volume
                && self.record_watched_change(host)
                && self.get_coordinator(host).is_some()
            {
                let stored = self.read_by_name(volume);
                self.network.push_message(Channel::Watch(host), Message::Record(stored));
            }
        }
    }

    /// Models the deletion of the key `commit-guard`.
    fn cancel_pending_commits(&mut self) {
        for channel in Vec::from_iter(self.network.iterate_channels()) {
            if let Some(Message::SwapRecord { expected, record }) =
                self.network.peek_message(channel)
                && expected.membership.head != record.membership.head
            {
                self.network.pop_message(channel);
            }
        }
    }

    /// A call takes effect even if its caller has timed out or crashed. A swap compares values,
    /// because a restored store reuses revisions.
    pub(super) fn execute_call(&mut self, call: Call, message: Message) -> CheckResult {
        let volume = self.get_host_volume(call.host);
        let owner = self.get_coordinator(call.host);
        let etcd_restart_id =
            owner.map_or(Some(self.continuity.etcd_restart_id), |it| it.get_swap_etcd_restart_id());
        let reply = match message {
            Message::SwapRecord { expected, record }
                if !may_send_swap(&expected, &record, etcd_restart_id, self.check_continuity()) =>
            {
                Message::SwapOutcome(SwapOutcome::Unknown)
            }
            Message::SwapRecord { .. } if self.is_metadata_full => {
                self.cancel_pending_commits();
                Message::SwapOutcome(SwapOutcome::Refused)
            }
            Message::SwapRecord { expected, record }
                if *expected == *self.get_record(volume) && !self.is_deleted(volume) =>
            {
                self.write_record(volume, &record)?;
                self.record_successful_swap(call);
                Message::SwapOutcome(SwapOutcome::Written {
                    revision: self.volumes[volume].revision,
                })
            }
            _ if !self.is_call_awaited(call) => return Ok(()),
            Message::SwapRecord { .. } => {
                let stored = self.read_by_name(volume);
                Message::SwapOutcome(match self.check_answer(call, stored.as_deref())? {
                    true => SwapOutcome::Conflict(stored),
                    false => SwapOutcome::Unknown,
                })
            }
            _ => {
                let stored = self.read_on_path(call.host, DECISION_READ_PATH);
                match self.check_answer(call, stored.as_deref())? {
                    true => Message::Record(stored),
                    false => Message::ReadFailed,
                }
            }
        };
        if self.is_call_awaited(call) {
            self.network.push_message(Channel::MetadataReply(call), reply);
        }
        Ok(())
    }

    /// Returns whether the caller's coordinator may be given `stored`. The report of a rollback can take
    /// any time to reach the store, so the scheduler decides when that is marked.
    fn check_answer(&self, call: Call, stored: Option<&StoredRecord>) -> CheckResult<bool> {
        let volume = self.get_host_volume(call.host);
        let known = self.get_coordinator(call.host).expect("the call is awaited").get_record();
        let stored = stored.map(|stored| &stored.record);
        ensure!(
            !shows_rollback(known, stored) || self.get_oracle(volume).is_restored(),
            UnexpectedError,
            "host {} reports a rollback of a store that has lost no write",
            call.host
        );
        let is_met = |requirement: &AnswerRequirement| match requirement {
            AnswerRequirement::TrustedCluster => self.check_continuity().is_some(),
            AnswerRequirement::DeletedVolume => self.is_deleted(volume),
        };
        Ok(list_answer_requirements(known, stored).is_some_and(|it| it.iter().all(is_met)))
    }
}
