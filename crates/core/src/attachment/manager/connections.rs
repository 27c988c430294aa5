//! A volume's connections on one gateway, and the attachments that have lost their last one.

use std::{collections::BTreeMap, time::Duration};

use super::{CloseCause, ConnectionId};
use crate::{
    attachment::{Attachment, AttachmentState, Attachments, ClientIdentity, Refusal},
    id::{AttachmentId, Name},
};

/// Bounds the wait for etcd and for the replicas when a client opens a volume.
pub const OPEN_TIMEOUT: Duration = Duration::from_secs(10);
/// An attached client of an owned volume waits this long for the present record.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);
/// How long another live gateway gets to release a volume whose last client may just have left.
const RELEASE_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// How long a gateway that stopped cleanly gets to start again before its clients are displaced.
const RESTART_GRACE_PERIOD: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    /// No read has started since the connection arrived.
    Arrived,
    /// The next answer of the metadata store decides.
    Deciding,
    /// It is accepted once this gateway serves the volume.
    Admitted,
    /// It is accepted while the other gateway of a migration keeps the volume.
    AdmittedWithoutOwnership,
}

/// A connection that is neither accepted nor refused yet.
pub struct Opening {
    pub client: ClientIdentity,
    pub new_id: AttachmentId,
    pub stage: Stage,
    /// From this time on, the cached record may stand in for a read.
    pub refresh_deadline: Duration,
    /// When the connection is refused, with `last_refusal` if there is one.
    pub deadline: Duration,
    pub last_refusal: Option<Refusal>,
    start_time: Duration,
    restart_deadline: Option<Duration>,
}

impl Opening {
    pub fn new(client: ClientIdentity, new_id: AttachmentId, now: Duration) -> Self {
        Self {
            client,
            new_id,
            stage: Stage::Arrived,
            refresh_deadline: now + REFRESH_TIMEOUT,
            deadline: now + OPEN_TIMEOUT,
            last_refusal: None,
            start_time: now,
            restart_deadline: None,
        }
    }

    pub fn has_awaited_restart(&self, now: Duration) -> bool {
        self.restart_deadline.is_some_and(|deadline| deadline <= now)
    }

    /// Sets `deadline` by how long the cause of a refusal may take to end.
    pub fn note_decision(&mut self, decision: Result<(), Refusal>, now: Duration) {
        let timeout = match &decision {
            Err(Refusal::GatewayRestarting(_)) => {
                self.restart_deadline.get_or_insert(now + RESTART_GRACE_PERIOD);
                OPEN_TIMEOUT
            }
            Ok(()) | Err(Refusal::NotRegistered | Refusal::HandoverPending) => OPEN_TIMEOUT,
            Err(Refusal::InUse(_)) => RELEASE_GRACE_PERIOD,
            Err(_) => Duration::ZERO,
        };
        self.deadline = self.start_time + timeout;
        (self.stage, self.last_refusal) = (Stage::Deciding, decision.err());
    }

    pub fn is_approved(&self) -> bool {
        self.stage != Stage::Arrived && self.last_refusal.is_none()
    }
}

#[derive(Default)]
pub struct Connections {
    pub openings: BTreeMap<ConnectionId, Opening>,
    accepted: BTreeMap<ConnectionId, AttachmentId>,
    /// Attachments without a connection that the record still has to end or suspend.
    departures: BTreeMap<AttachmentId, CloseCause>,
}

impl Connections {
    pub fn is_empty(&self) -> bool {
        self.openings.is_empty() && self.accepted.is_empty()
    }

    pub fn has_accepted(&self) -> bool {
        !self.accepted.is_empty()
    }

    pub fn is_connected(&self, attachment: &Attachment) -> bool {
        self.accepted.values().any(|&id| id == attachment.id)
            || self.openings.values().any(|opening| opening.client == attachment.client)
    }

    pub fn accept_connection(&mut self, connection: ConnectionId, id: AttachmentId) {
        self.openings.remove(&connection);
        self.accepted.insert(connection, id);
        self.departures.remove(&id);
    }

    /// Returns whether the record may need a change.
    pub fn remove_connection(&mut self, connection: ConnectionId, cause: CloseCause) -> bool {
        if let Some(opening) = self.openings.remove(&connection) {
            // If an attachment was created for this connection, its client never got the volume.
            return self.note_departure(opening.new_id, CloseCause::Client);
        }
        self.accepted.remove(&connection).is_some_and(|id| self.note_departure(id, cause))
    }

    fn note_departure(&mut self, id: AttachmentId, cause: CloseCause) -> bool {
        let is_last = self.accepted.values().all(|&other| other != id);
        if is_last {
            self.departures.entry(id).or_insert(cause);
        }
        is_last
    }

    /// Removes and returns the accepted connections whose attachments are no longer active.
    pub fn remove_detached(&mut self, attachments: &Attachments) -> Vec<(ConnectionId, Refusal)> {
        let find_state = |id| attachments.find_by_id(id).map(|entry| entry.state);
        let detached =
            self.accepted.extract_if(.., |_, id| find_state(*id) != Some(AttachmentState::Active));
        let find_refusal = |id| find_state(id).map_or(Refusal::Detached, |_| Refusal::Fenced);
        detached.map(|(connection, id)| (connection, find_refusal(id))).collect()
    }

    /// Requires that no swap can still add an attachment to `attachments`.
    pub fn forget_departures(&mut self, attachments: &Attachments) {
        self.departures.retain(|&id, _| attachments.find_by_id(id).is_some());
    }

    /// Ends the attachments of clients that have left, and drops the fences of exited clients.
    pub fn apply_departures(
        &self,
        attachments: &mut Attachments,
        gateway: &Name,
        exited_ids: &[AttachmentId],
    ) {
        // `nbd-client` exits once the kernel has its sockets, so a connection outweighs an exit.
        let is_idle = |entry: &Attachment| {
            entry.gateway == *gateway && !entry.is_explicit() && !self.is_connected(entry)
        };
        let has_left = |entry: &Attachment, cause| {
            entry.state != AttachmentState::Fenced && self.departures.get(&entry.id) == Some(&cause)
        };
        attachments.remove_entries(|entry| {
            is_idle(entry)
                && (exited_ids.contains(&entry.id) || has_left(entry, CloseCause::Client))
        });
        attachments.suspend_entries(|entry| is_idle(entry) && has_left(entry, CloseCause::Timeout));
    }
}
