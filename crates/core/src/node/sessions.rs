//! Replica sessions and fencing.
//!
//! Invariant: a replica has at most one open session, that of the owner named in its fence.

use std::{collections::BTreeMap, time::Duration};

use super::{Context, OwnerAddress, require};
use crate::{
    block::BlockHasher,
    counter::Epoch,
    format::Gated,
    id::{InstanceId, OwnerId, VolumeId},
    message::{NodeError, OwnerReply, SessionId},
    replica::{Fence, Replica, ReplicaRecord, VolumeDescriptor, VolumeLabel},
    settings::VolumeSettings,
    snapshot::{IntactSnapshots, find_intact_epoch},
    store::Store,
};

/// The fields of `OwnerRequest::Open`.
pub struct OpenRequest {
    pub descriptor: VolumeDescriptor,
    pub label: VolumeLabel,
    pub epoch: Epoch,
    pub intact_snapshots: Option<Box<IntactSnapshots>>,
}

const HEARTBEAT_VALIDITY: Duration = Duration::from_secs(4);

/// A full log ends no session for this. The command that changed `settings` reports that too few
/// replicas have them.
pub fn store_settings(
    context: &mut Context<impl Store>,
    volume: VolumeId,
    settings: Option<Box<Gated<VolumeSettings>>>,
) -> Result<(), NodeError> {
    let stored = &context.get_replica(volume)?.label.settings;
    if let Some(settings) = settings.filter(|settings| Some(settings) != stored.as_ref())
        && context.store.has_log_space()
    {
        context.store.append_record(volume, ReplicaRecord::SetSettings(settings));
    }
    Ok(())
}

#[derive(Clone, Hash)]
pub struct OwnerSession {
    owner: OwnerAddress,
    hasher: BlockHasher,
    heartbeat_time: Option<Duration>,
    is_full: bool,
}

impl OwnerSession {
    pub fn get_owner(&self) -> OwnerAddress {
        self.owner
    }

    /// Returns whether the owner was told that the replica takes no writes.
    pub fn is_full(&self) -> bool {
        self.is_full
    }
}

#[derive(Clone, Default, Hash)]
pub struct Sessions {
    open_sessions: BTreeMap<VolumeId, OwnerSession>,
    /// The newest session of each replica, so that a delayed `Open` cannot displace it.
    newest_sessions: BTreeMap<VolumeId, SessionId>,
}

impl Sessions {
    /// Returns the owner of `session`, if that is the open session of `volume`.
    pub fn find_owner(&self, volume: VolumeId, session: SessionId) -> Option<OwnerAddress> {
        let owner = self.open_sessions.get(&volume)?.owner;
        (owner.session == session).then_some(owner)
    }

    pub fn is_open(&self, owner: OwnerAddress) -> bool {
        self.find_owner(owner.volume, owner.session) == Some(owner)
    }

    pub fn has_session(&self, volume: VolumeId) -> bool {
        self.open_sessions.contains_key(&volume)
    }

    pub fn note_heartbeat(&mut self, volume: VolumeId, now: Duration) {
        self.open_sessions.get_mut(&volume).expect("the session is open").heartbeat_time =
            Some(now);
    }

    /// Returns the owner of the open session, if its last heartbeat is recent.
    pub fn find_heard_owner(&self, volume: VolumeId, now: Duration) -> Option<OwnerId> {
        let session = self.open_sessions.get(&volume)?;
        (now < session.heartbeat_time? + HEARTBEAT_VALIDITY)
            .then_some(session.owner.session.owner_id)
    }

    /// Requires an open session.
    pub fn get_hasher(&self, volume: VolumeId) -> &BlockHasher {
        &self.open_sessions[&volume].hasher
    }

    pub fn list_owners(&self) -> impl Iterator<Item = OwnerAddress> {
        self.open_sessions.values().map(OwnerSession::get_owner)
    }

    pub fn select_volumes(&self, is_selected: impl Fn(&OwnerSession) -> bool) -> Vec<VolumeId> {
        let selected = self.open_sessions.iter().filter(|(_, session)| is_selected(session));
        selected.map(|(&volume, _)| volume).collect()
    }

    pub fn explain_closed_session(
        &self,
        context: &Context<impl Store>,
        owner: OwnerAddress,
    ) -> NodeError {
        match self.newest_sessions.get(&owner.volume).zip(context.store.get_replica(owner.volume)) {
            Some((newest, replica)) if newest.owner_id != owner.session.owner_id => {
                NodeError::Fenced { epoch: replica.fence.epoch }
            }
            _ => NodeError::SessionClosed,
        }
    }

    /// Fences the replica, and replaces its session. A missing replica is created blank.
    pub fn open_session(
        &mut self,
        context: &mut Context<impl Store>,
        owner: OwnerAddress,
        OpenRequest { descriptor, label, epoch, intact_snapshots }: OpenRequest,
        is_full: bool,
    ) -> Result<(), NodeError> {
        let OwnerAddress { volume, session: id, .. } = owner;
        require(descriptor.id == volume, "the volume ids must be equal")?;
        context.check_disk()?;
        require(epoch < Epoch::LIMIT, "the epoch must leave room for later owners")?;
        if context.store.get_replica(volume).is_none() {
            context.check_space()?;
            let instance = InstanceId(context.allocate_serial());
            context.store.create_replica(Replica::new(descriptor, label.clone(), instance));
        }
        let replica = context.get_replica(volume)?;
        if replica.volume.checksum_key != descriptor.checksum_key {
            return Err(NodeError::Unrelated);
        }
        let fence = Fence { epoch, owner_id: id.owner_id };
        let is_same_owner = fence == replica.fence;
        let is_outdated = epoch <= replica.fence.epoch
            || !descriptor.can_follow(&replica.volume)
            || label.has_outdated_readers(&replica.label)
            || !label.attachments.can_replace(&replica.label.attachments, &replica.summary);
        if !is_same_owner && is_outdated {
            return Err(NodeError::Fenced { epoch: replica.fence.epoch });
        }
        let newest = self.newest_sessions.get(&volume);
        if is_same_owner && newest.is_some_and(|newest| newest.number >= id.number) {
            return Err(NodeError::SessionClosed);
        }
        if !is_same_owner && !context.store.has_log_space() {
            return Err(NodeError::DiskFull);
        }
        let is_renamed = replica.label.name != label.name;
        let fence_record = match replica.label.attachments == label.attachments {
            true => ReplicaRecord::Fence(fence),
            false => ReplicaRecord::FenceWithList(fence, label.attachments.into()),
        };
        let needs_intact_epoch = replica.volume.snapshot_area.is_some()
            && replica.summary.intact_snapshot_epoch.is_none();
        let intact_epoch = needs_intact_epoch
            .then(|| find_intact_epoch(&replica.summary, intact_snapshots.as_deref()))
            .flatten();
        let mut summary = Box::new(replica.summary.clone());
        // An owner that has committed an unforced generation knows all earlier ones.
        let last = replica.summary.lineage.get_last();
        if is_same_owner && last.is_some_and(|last| last.epoch == epoch && !last.is_forced()) {
            summary.lineage = summary.lineage.copy_suffix(last);
        }
        let (member, stream_sequence) = (context.get_member(replica), replica.stream_sequence);
        let body = OwnerReply::Opened { member, summary, stream_sequence, is_full };

        self.close_session(
            context,
            volume,
            (!is_same_owner).then_some(NodeError::Fenced { epoch }),
        );
        if !is_same_owner {
            if is_renamed {
                context.store.append_record(volume, ReplicaRecord::Rename(label.name));
            }
            if let Some(epoch) = intact_epoch {
                context.store.append_record(volume, ReplicaRecord::SetIntactSnapshotEpoch(epoch));
            }
        }
        // A rebuild takes the settings from the highest fence, and the name with the newest settings.
        store_settings(context, volume, label.settings)?;
        if !is_same_owner {
            context.store.append_record(volume, fence_record);
        }
        let hasher = BlockHasher::new(descriptor.checksum_key);
        self.open_sessions
            .insert(volume, OwnerSession { owner, heartbeat_time: None, hasher, is_full });
        self.newest_sessions.insert(volume, id);
        context.reply_when_durable(owner, body);
        Ok(())
    }

    /// Ends the replica's session, if any. `error` is sent to its owner.
    pub fn close_session(
        &mut self,
        context: &mut Context<impl Store>,
        volume: VolumeId,
        error: Option<NodeError>,
    ) {
        if let Some((session, error)) = self.open_sessions.remove(&volume).zip(error) {
            context.reply_to_owner(session.owner, OwnerReply::Closed(error));
        }
    }

    pub fn forget_replica(&mut self, volume: VolumeId) {
        self.newest_sessions.remove(&volume);
    }
}
