//! The faults of the metadata store's members that leave its log intact: stale reads and lost watch
//! events. A host's watch is audited, by the production code, from its first such fault on.

use std::time::Duration;

use mirrorvol_core::{
    metadata_trust::{AUDIT_INTERVAL, ReadPath, WatchAudit},
    record::StoredRecord,
    store::Store,
};

use super::{Channel, Cluster, Message};
use crate::naming::HostIndex;

/// The runs' faults and timeouts are shorter than in production.
const AUDIT_SPEEDUP: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MemberFault {
    /// The host's member is a deposed leader. It sends no event, and answers reads on the ReadIndex
    /// path from its old state. Entries of the log reach the new leader.
    Deposed,
    /// The member is current, and drops the events of the host's watch.
    DroppedEvents,
}

/// The member that one host uses, and that host's watch.
#[derive(Clone)]
pub(super) struct FaultyMember {
    /// Counts the changes of the host's record. Unlike the record's revision, it includes a deletion.
    revision: i64,
    /// The `revision` and the record at which the member was deposed.
    stale_state: Option<(i64, Option<Box<StoredRecord>>)>,
    drops_events: bool,
    audit: WatchAudit<()>,
    audit_time: Duration,
}

fn start_audit(revision: i64) -> WatchAudit<()> {
    WatchAudit::new(revision, [((), revision)], false)
}

impl<S: Store> Cluster<S> {
    /// `None` ends the fault. The lost events stay lost.
    pub fn set_member_fault(&mut self, host: HostIndex, fault: Option<MemberFault>) {
        let stored = self.read_by_name(self.get_host_volume(host));
        let member = self.faulty_members.entry(host).or_insert_with(|| FaultyMember {
            revision: 0,
            stale_state: None,
            drops_events: false,
            audit: start_audit(0),
            audit_time: self.now,
        });
        member.stale_state =
            (fault == Some(MemberFault::Deposed)).then_some((member.revision, stored));
        member.drops_events = fault.is_some();
    }

    pub fn end_member_faults(&mut self) {
        for host in Vec::from_iter(self.faulty_members.keys().copied()) {
            self.set_member_fault(host, None);
        }
    }

    pub(super) fn read_on_path(
        &self,
        host: HostIndex,
        path: ReadPath,
    ) -> Option<Box<StoredRecord>> {
        match self.faulty_members.get(&host).and_then(|member| member.stale_state.as_ref()) {
            Some((_, stored)) if path == ReadPath::ReadIndex => stored.clone(),
            _ => self.read_by_name(self.get_host_volume(host)),
        }
    }

    /// Records a change of the record of `host`, and returns whether its watch receives the event.
    pub(super) fn record_watched_change(&mut self, host: HostIndex) -> bool {
        let Some(member) = self.faulty_members.get_mut(&host) else { return true };
        member.revision += 1;
        !member.drops_events
            && member.audit.record_events(member.revision, [((), false)]) == Ok(true)
    }

    pub(super) fn get_audit_time(&self, host: HostIndex) -> Option<Duration> {
        self.faulty_members.get(&host).map(|member| member.audit_time)
    }

    /// Starts the watch of `host` again, if its audit is due and finds a lost event.
    pub(super) fn audit_watch(&mut self, host: HostIndex) {
        let member = self.faulty_members.get_mut(&host);
        let Some(member) = member.filter(|member| member.audit_time <= self.now) else { return };
        member.audit_time = self.now + AUDIT_INTERVAL / AUDIT_SPEEDUP;
        let listed_revision = member.stale_state.as_ref().map_or(member.revision, |state| state.0);
        if member.audit.compare_listing(listed_revision, [((), listed_revision)]).is_err() {
            member.audit = start_audit(member.revision);
            let stored = self.read_by_name(self.get_host_volume(host));
            self.network.push_message(Channel::Watch(host), Message::Record(stored));
        }
    }
}
