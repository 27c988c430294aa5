//! The requests of one resync to the current replicas. They share the load, and the requests of a
//! source that fails go to the others.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{
    counter::Sequence,
    id::{Name, VolumeId},
    message::{NodeError, PeerReply, PeerRequest, Priority, Request, ResyncPlan, ResyncSource},
    node::Context,
    store::Store,
};

/// A source that has neither answered nor deferred a request for this long is no longer used.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(5);
/// Applies instead to the only remaining source, whose failure ends the attempt.
const LAST_SOURCE_TIMEOUT: Duration = Duration::from_secs(10);
/// Writes wait for an urgent resync, so it repeats a silent source's requests elsewhere this early.
const URGENT_STALL_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Hash)]
struct PendingRequest {
    body: PeerRequest,
    avoided_nodes: Vec<Name>,
}

#[derive(Clone, Hash)]
struct Source {
    address: ResyncSource,
    /// The unanswered requests, by id.
    requests: BTreeMap<u64, PendingRequest>,
    last_activity: Duration,
    /// It has exceeded `URGENT_STALL_TIMEOUT`. It stays a source, since it may hold a last copy.
    is_stalled: bool,
}

#[derive(Clone, Hash)]
pub struct SourceReply {
    pub node: Name,
    pub id: u64,
    /// The source's position when it read `body`.
    pub sequence: Sequence,
    pub body: PeerReply,
}

#[derive(Clone, Hash)]
pub struct Sources {
    volume: VolumeId,
    /// No source reads at an earlier position.
    pub min_sequence: Sequence,
    priority: Priority,
    /// The least recently used first.
    sources: Vec<Source>,
    replies: VecDeque<SourceReply>,
    /// Why the last source failed.
    failure: Option<String>,
}

pub fn report_malformed_reply() -> NodeError {
    NodeError::SourceFailed("its reply is malformed".into())
}

impl Sources {
    pub fn new(volume: VolumeId, plan: &ResyncPlan) -> Self {
        let sources = plan.sources.iter().map(|address| Source {
            address: address.clone(),
            requests: BTreeMap::new(),
            last_activity: Duration::ZERO,
            is_stalled: false,
        });
        Self {
            volume,
            min_sequence: plan.stream_start,
            priority: plan.priority,
            sources: sources.collect(),
            replies: VecDeque::new(),
            failure: None,
        }
    }

    pub fn get_priority(&self) -> Priority {
        self.priority
    }

    pub fn set_priority(&mut self, priority: Priority) {
        self.priority = priority;
    }

    pub fn has_source_except(&self, nodes: &[Name]) -> bool {
        self.sources.iter().any(|source| !nodes.contains(&source.address.node))
    }

    /// Sends `body` to the least busy source, if possible outside `avoided_nodes`. Returns its id.
    pub fn send_request(
        &mut self,
        context: &mut Context<impl Store>,
        body: PeerRequest,
        avoided_nodes: &[Name],
    ) -> u64 {
        let id = context.allocate_serial();
        self.route_request(context, id, body, avoided_nodes);
        id
    }

    fn route_request(
        &mut self,
        context: &mut Context<impl Store>,
        id: u64,
        body: PeerRequest,
        avoided_nodes: &[Name],
    ) {
        let best = self.sources.iter().enumerate().min_by_key(|(_, source)| {
            (avoided_nodes.contains(&source.address.node), source.is_stalled, source.requests.len())
        });
        // Without a source, `check_progress` ends the attempt.
        let Some((index, _)) = best else { return };
        let source = &mut self.sources[index];
        if source.requests.is_empty() {
            source.last_activity = context.get_time();
        }
        let request = PendingRequest { body: body.clone(), avoided_nodes: avoided_nodes.to_vec() };
        source.requests.insert(id, request);
        // The source's answer must cover every write that the stream does not deliver.
        let (volume, min_sequence) = (self.volume, self.min_sequence);
        let priority = self.priority;
        let ResyncSource { node, session } = source.address.clone();
        context.send_request(
            node,
            Request::Peer { volume, session, id, min_sequence, priority, body },
        );
        self.sources[index..].rotate_left(1);
    }

    fn find_source(&self, node: &Name) -> Option<usize> {
        self.sources.iter().position(|source| source.address.node == *node)
    }

    pub fn handle_reply(&mut self, context: &mut Context<impl Store>, reply: SourceReply) {
        let index = self.find_source(&reply.node);
        let Some(index) =
            index.filter(|&index| self.sources[index].requests.contains_key(&reply.id))
        else {
            return;
        };
        self.sources[index].last_activity = context.get_time();
        match &reply.body {
            PeerReply::Deferred => {}
            PeerReply::Refused(error) => self.remove_source(context, index, error.to_string()),
            _ => {
                self.sources[index].requests.remove(&reply.id);
                self.sources[index].is_stalled = false;
                self.replies.push_back(reply);
            }
        }
    }

    pub fn handle_link_failure(&mut self, context: &mut Context<impl Store>, node: &Name) {
        if let Some(index) = self.find_source(node)
            && !self.sources[index].requests.is_empty()
        {
            self.remove_source(context, index, "the link failed".into());
        }
    }

    fn remove_source(&mut self, context: &mut Context<impl Store>, index: usize, reason: String) {
        for (id, request) in self.sources.remove(index).requests {
            self.route_request(context, id, request.body, &[]);
        }
        if self.sources.is_empty() {
            self.failure = Some(reason);
        }
    }

    /// Moves each request of a stalled source to one that is neither stalled nor avoided, if any is.
    fn reroute_stalled_requests(&mut self, context: &mut Context<impl Store>) {
        for source in self.sources.iter_mut().filter(|source| !source.requests.is_empty()) {
            source.is_stalled |= context.get_time() >= source.last_activity + URGENT_STALL_TIMEOUT;
        }
        let responsive = self.sources.iter().filter(|source| !source.is_stalled);
        let responsive_nodes: Vec<_> = responsive.map(|it| it.address.node.clone()).collect();
        let is_movable = |_: &u64, request: &mut PendingRequest| {
            responsive_nodes.iter().any(|node| !request.avoided_nodes.contains(node))
        };
        let stalled = self.sources.iter_mut().filter(|source| source.is_stalled);
        let requests: Vec<_> =
            stalled.flat_map(|source| source.requests.extract_if(.., is_movable)).collect();
        for (id, request) in requests {
            self.route_request(context, id, request.body, &request.avoided_nodes);
        }
    }

    /// Stops using a source that has timed out. Fails if none remains.
    pub fn check_progress(&mut self, context: &mut Context<impl Store>) -> Result<(), NodeError> {
        let timeout = if self.sources.len() > 1 { SOURCE_TIMEOUT } else { LAST_SOURCE_TIMEOUT };
        let is_silent = |source: &Source| {
            !source.requests.is_empty() && context.get_time() >= source.last_activity + timeout
        };
        if let Some(index) = self.sources.iter().position(is_silent) {
            self.remove_source(context, index, format!("no progress for {timeout:?}"));
        }
        if self.priority == Priority::Urgent {
            self.reroute_stalled_requests(context);
        }
        self.failure.take().map_or(Ok(()), |reason| Err(NodeError::SourceFailed(reason)))
    }

    /// Returns the oldest reply once the stream has delivered every write that it may contain.
    pub fn peek_reply(&self, stream_sequence: Sequence) -> Option<&SourceReply> {
        self.replies.front().filter(|reply| reply.sequence <= stream_sequence)
    }

    pub fn pop_reply(&mut self) -> SourceReply {
        self.replies.pop_front().expect("peek_reply has returned a reply")
    }
}
