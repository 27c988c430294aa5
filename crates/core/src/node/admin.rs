//! A controller's requests, which need no session.

use super::{
    ConnectionId, DurableAction, Node,
    interface::SaveRequester,
    read_job::{ReadJob, Requester},
    require,
};
use crate::{
    block::Extent,
    counter::{Epoch, Sequence},
    id::{InstanceId, OwnerId, VolumeId},
    lineage::Position,
    message::{AdminReply, AdminRequest, NodeError, Priority, ReplicaDetails, Reply},
    replica::{Fence, ReplicaRecord},
    store::Store,
};

impl<S: Store> Node<S> {
    pub(super) fn handle_admin_request(
        &mut self,
        connection: ConnectionId,
        id: u64,
        request: AdminRequest,
    ) {
        match self
            .context
            .check_disk()
            .and_then(|()| self.run_admin_request(connection, id, request))
        {
            Ok(None) => {}
            Ok(Some(body)) => {
                let reply = Box::new(Reply::Admin { id, result: Ok(body) });
                self.context.await_durability(DurableAction::SendReply(connection, reply));
            }
            Err(error) => {
                self.context.send_reply(connection, Reply::Admin { id, result: Err(error) })
            }
        }
    }

    /// Returns `None` if a read supplies the reply.
    fn run_admin_request(
        &mut self,
        connection: ConnectionId,
        id: u64,
        request: AdminRequest,
    ) -> Result<Option<AdminReply>, NodeError> {
        let reply = match request {
            AdminRequest::ListReplicas => {
                let replicas = self.context.store.list_replicas();
                AdminReply::Replicas(
                    replicas.map(|replica| (replica.volume.id, replica.summary.instance)).collect(),
                )
            }
            AdminRequest::ListSavedFiles
            | AdminRequest::ListKnownNodes
            | AdminRequest::QuerySnapshotAttachment(_)
            | AdminRequest::ExchangeRevocations(_) => {
                let reason = format!("{request:?} is answered by the daemon, which owns the files");
                return Err(NodeError::InvalidRequest(reason));
            }
            AdminRequest::QueryHeartbeat { volume } => AdminReply::Heartbeat(
                self.sessions.find_heard_owner(volume, self.context.get_time()),
            ),
            AdminRequest::QueryReplica { volume } => {
                AdminReply::Replica(Box::new(self.describe_replica(volume)?))
            }
            AdminRequest::QuerySequences { volumes } => {
                let replicas = volumes.iter().filter_map(|&id| self.context.get_replica(id).ok());
                AdminReply::Sequences(
                    replicas.map(|replica| (replica.volume.id, replica.summary.sequence)).collect(),
                )
            }
            AdminRequest::FenceReplica { volume, epoch } => {
                self.fence_replica(volume, epoch)?;
                AdminReply::Replica(Box::new(self.describe_replica(volume)?))
            }
            AdminRequest::SaveRetainedWrites { volume, fork_sequence } => {
                let requester = SaveRequester::Admin { id };
                self.context.save_retained_writes(connection, requester, volume, fork_sequence)?;
                return Ok(None);
            }
            AdminRequest::DeleteReplica { volume, instance, position } => {
                self.delete_replica(volume, instance, position)?;
                AdminReply::Deleted
            }
            AdminRequest::ReadBlocks { volume, extent }
            | AdminRequest::ReadChecksums { volume, extent } => {
                let is_table_read = matches!(request, AdminRequest::ReadChecksums { .. });
                let requester =
                    Requester::Admin { id, is_table_read, head_epoch: None, options: None };
                self.queue_admin_read(connection, volume, vec![extent], requester);
                return Ok(None);
            }
            AdminRequest::ReadIntact { volume, head_epoch, extents, is_table_read, options } => {
                let is_foreground = options.as_ref().is_some_and(|it| it.is_foreground);
                let requester =
                    Requester::Admin { id, is_table_read, head_epoch: Some(head_epoch), options };
                if is_foreground {
                    let job = ReadJob { volume, session: None, connection, extents, requester };
                    job.check_start(&self.context, &self.sessions)?;
                    self.reads.start_foreground(&mut self.context, job);
                } else {
                    self.queue_admin_read(connection, volume, extents, requester);
                }
                return Ok(None);
            }
        };
        Ok(Some(reply))
    }

    fn queue_admin_read(
        &mut self,
        connection: ConnectionId,
        volume: VolumeId,
        extents: Vec<Extent>,
        requester: Requester,
    ) {
        let job = ReadJob { volume, session: None, connection, extents, requester };
        self.reads.queue_background(&mut self.context, job, Priority::Normal, Sequence::ZERO);
    }

    pub fn describe_replica(&self, volume: VolumeId) -> Result<ReplicaDetails, NodeError> {
        let replica = self.context.get_replica(volume)?;
        Ok(ReplicaDetails {
            member: self.context.get_member(replica),
            volume: replica.volume,
            label: replica.label.clone(),
            fence: replica.fence,
            summary: replica.summary.clone(),
        })
    }

    fn fence_replica(&mut self, volume: VolumeId, epoch: Epoch) -> Result<(), NodeError> {
        let present_epoch = self.context.get_replica(volume)?.fence.epoch;
        require(
            (present_epoch.get_next()..Epoch::LIMIT).contains(&epoch),
            "the epoch must exceed the fence",
        )?;
        if !self.context.store.has_log_space() {
            return Err(NodeError::DiskFull);
        }
        self.close_session(volume, Some(NodeError::Fenced { epoch }));
        self.context
            .store
            .append_record(volume, ReplicaRecord::Fence(Fence { epoch, owner_id: OwnerId::NONE }));
        Ok(())
    }

    fn delete_replica(
        &mut self,
        volume: VolumeId,
        instance: InstanceId,
        position: Position,
    ) -> Result<(), NodeError> {
        let summary = &self.context.get_replica(volume)?.summary;
        if summary.instance != instance {
            return Err(NodeError::NoSuchReplica);
        }
        require(
            summary.get_position() == position && !self.sessions.has_session(volume),
            "the replica must be at the given position and have no session",
        )?;
        self.sessions.forget_replica(volume);
        self.context.store.delete_replica(volume);
        Ok(())
    }
}
