//! Storage nodes: the driver around each `Node`.

use std::collections::BTreeMap;

use mirrorvol_core::{
    format::{ActiveFormat, Format},
    id::{Incarnation, VolumeId},
    lineage::Member,
    message::{
        AdminReply, AdminRequest, MIN_BATCH_REQUEST_ID, NodeError, OwnerReply, PeerReply, Reply,
        Request,
    },
    node::{ConnectionId, Node, NodeAction, WriteVerifier},
    replica::Replica,
    store::Store,
};

use super::{Channel, Cluster, Connection, Message, Process, Volume};
use crate::{
    naming::{HostIndex, NodeIndex, VolumeIndex, get_node_index, get_node_name},
    observed_store::ObservedStore,
    oracle::ReplicaSnapshot,
    violation::{CheckResult, ensure},
};

#[derive(Clone, Hash)]
pub(super) struct NodeProcess<S: Store> {
    start_count: u64,
    node: Option<Node<ObservedStore<S>>>,
    verifier: WriteVerifier,
    audit_mismatch_count: u64,
    admin_request_count: u64,
    /// The replies that no controller has taken yet, by request id.
    admin_replies: BTreeMap<u64, Result<AdminReply, NodeError>>,
}

impl<S: Store> Default for NodeProcess<S> {
    fn default() -> Self {
        Self {
            start_count: 0,
            node: None,
            verifier: WriteVerifier::default(),
            audit_mismatch_count: 0,
            admin_request_count: 0,
            admin_replies: BTreeMap::new(),
        }
    }
}

impl<S: Store> NodeProcess<S> {
    pub fn is_running(&self) -> bool {
        self.node.is_some()
    }
}

impl<S: Store> Cluster<S> {
    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_node(&self, node: NodeIndex) -> Option<&Node<ObservedStore<S>>> {
        self.nodes[node].node.as_ref()
    }

    /// Returns whether the process that `member` names is still running.
    pub fn is_member_running(&self, member: &Member) -> bool {
        let node = get_node_index(&member.node);
        self.nodes[node].is_running() && self.get_incarnation(node) == member.incarnation
    }

    pub fn get_incarnation(&self, node: NodeIndex) -> Incarnation {
        Incarnation((node as u64) << 32 | self.nodes[node].start_count)
    }

    pub fn get_store_mut(&mut self, node: NodeIndex) -> Option<&mut S> {
        self.nodes[node].node.as_mut().map(|node| &mut node.get_store_mut().inner)
    }

    /// Returns the replica, if its node is running.
    pub fn get_replica(&self, node: NodeIndex, volume: VolumeIndex) -> Option<&Replica> {
        self.get_node(node)?.get_store().get_replica(VolumeId(volume as u64))
    }

    /// Starts a process on a recovered `store`. `recovered` has one entry per volume.
    pub fn start_node(
        &mut self,
        node: NodeIndex,
        store: S,
        recovered: Vec<Option<ReplicaSnapshot>>,
    ) -> CheckResult {
        let process = &mut self.nodes[node];
        assert!(!process.is_running(), "node {node} is already running");
        process.start_count += 1;
        let incarnation = self.get_incarnation(node);
        let process = &mut self.nodes[node];
        for (volume, snapshot) in self.volumes.iter_mut().zip(recovered) {
            volume.oracle.check_recovery(node, incarnation.0, snapshot)?;
        }
        let (config, store) = (self.node_config.clone(), ObservedStore::new(store));
        (process.node.insert(Node::new(config, get_node_name(node), incarnation, store)))
            .set_active_format(ActiveFormat::new(Format::NEWEST));
        process.audit_mismatch_count = 0;
        self.flush_node(node)
    }

    pub fn begin_handoff(&mut self, node: NodeIndex) {
        self.nodes[node].node.iter_mut().for_each(Node::begin_handoff);
    }

    /// Kills the process.
    pub fn stop_node(
        &mut self,
        node: NodeIndex,
        count_survivors: impl FnMut(usize) -> usize,
    ) -> CheckResult {
        self.check_store(node)?;
        self.nodes[node].node = None;
        self.network.disconnect_process(Process::Node(node), count_survivors);
        Ok(())
    }

    /// Sends a request as the controller on `host` does, and returns its id.
    pub fn send_admin_request(
        &mut self,
        host: HostIndex,
        node: NodeIndex,
        body: AdminRequest,
    ) -> u64 {
        let process = &mut self.nodes[node];
        process.admin_request_count += 1;
        let request = Request::Admin { id: process.admin_request_count, body };
        self.network.send_request(Process::Host(host), node, process.is_running(), request);
        process.admin_request_count
    }

    pub fn take_admin_reply(
        &mut self,
        node: NodeIndex,
        id: u64,
    ) -> Option<Result<AdminReply, NodeError>> {
        self.nodes[node].admin_replies.remove(&id)
    }

    pub(super) fn deliver_to_node(&mut self, index: NodeIndex, channel: Channel, message: Message) {
        let NodeProcess { node, verifier, .. } = &mut self.nodes[index];
        let node = node.as_mut().expect("a stopped node has no messages");
        let now = self.now;
        match (channel, message) {
            (Channel::Requests(connection), Message::Request(request)) => {
                node.handle_request(connection.to_id(), verifier.check_request(request), now);
            }
            (Channel::Requests(connection), Message::Closed) => {
                node.handle_connection_closed(connection.to_id());
            }
            (Channel::Replies(connection), Message::Reply(reply)) => {
                node.handle_peer_reply(&get_node_name(connection.node), reply, now);
            }
            (Channel::Replies(connection), Message::Closed) => {
                node.handle_link_failure(&get_node_name(connection.node), now);
            }
            (channel, message) => unreachable!("node {index} received {message:?} on {channel:?}"),
        }
    }

    pub(super) fn flush_node(&mut self, index: NodeIndex) -> CheckResult {
        let Some(node) = &mut self.nodes[index].node else { return Ok(()) };
        node.advance(self.now);
        self.check_store(index)?;
        while let Some(saved) =
            self.nodes[index].node.as_mut().and_then(Node::poll_discarded_writes)
        {
            self.volumes[saved.volume.0 as usize].oracle.record_saved_writes(&saved.writes);
            let reply = saved.build_reply(Ok(format!("a file of {} writes", saved.writes.len())));
            self.send_reply(index, saved.connection, reply)?;
        }
        while let Some(action) = self.nodes[index].node.as_mut().and_then(Node::poll_action) {
            match action {
                NodeAction::Reply { connection, reply } => {
                    self.send_reply(index, connection, reply)?
                }
                NodeAction::Send { node, request } => {
                    let peer = get_node_index(&node);
                    let is_running = self.nodes[peer].is_running();
                    self.network.send_request(Process::Node(index), peer, is_running, request);
                }
            }
        }
        Ok(())
    }

    fn send_reply(
        &mut self,
        node: NodeIndex,
        connection: ConnectionId,
        reply: Reply,
    ) -> CheckResult {
        self.check_reply(node, &reply)?;
        match reply {
            Reply::Admin { id, result } => _ = self.nodes[node].admin_replies.insert(id, result),
            _ => self.network.send_reply(Connection::from_id(connection, node), reply),
        }
        Ok(())
    }

    fn check_reply(&mut self, node: NodeIndex, reply: &Reply) -> CheckResult {
        if let Reply::Owner { volume, body, .. } = reply {
            self.get_oracle_mut(volume.0 as usize).check_space_reply(node, body)?;
        }
        let (volume, reading_owner) = match reply {
            // The restoration of a snapshot reads a replica that is intact, but not current.
            Reply::Owner { volume, session, body: OwnerReply::Read { id, .. } } => {
                (volume, (*id < MIN_BATCH_REQUEST_ID).then_some(session.owner_id))
            }
            Reply::Peer { volume, body, .. } if !matches!(body, PeerReply::Refused(_)) => {
                (volume, None)
            }
            _ => return Ok(()),
        };
        self.get_oracle(volume.0 as usize).check_source(node, reading_owner)
    }

    fn check_store(&mut self, index: NodeIndex) -> CheckResult {
        let NodeProcess { node: Some(node), audit_mismatch_count, .. } = &mut self.nodes[index]
        else {
            return Ok(());
        };
        for change in node.get_store_mut().changes.drain(..) {
            let Volume { oracle, is_deleted, .. } = &mut self.volumes[change.volume.0 as usize];
            if change.replica.is_none() && !*is_deleted {
                oracle.check_removal(index)?;
            }
            oracle.check_change(index, change)?;
        }
        for volume in &mut self.volumes {
            volume.oracle.record_durable_index(index, node.get_store().get_durable_index());
        }
        let count = node.get_statistics().bitmap_audit_mismatch_count;
        if std::mem::replace(audit_mismatch_count, count) < count {
            let is_explained =
                self.volumes.iter().any(|volume| volume.oracle.may_have_wrong_checksums());
            ensure!(is_explained, BitmapAudit, "node {index} counts {count} mismatches");
        }
        Ok(())
    }
}
