//! The requests of one resync to the current replicas. They share the load, and the requests of a
//! source that fails go to the others.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use crate::{
    id::{Name, VolumeId},
    message::{NodeError, PeerReply, PeerRequest, Priority, Request, ResyncPlan, ResyncSource},
    node::Context,
    store::Store,
};

/// A source that has neither answered nor deferred a request for this long is no longer used.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(5);
/// Applies instead to the only remaining source, whose failure ends the attempt.
const LAST_SOURCE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Hash)]
struct Source {
    address: ResyncSource,
    /// The unanswered requests, by id.
    requests: BTreeMap<u64, PeerRequest>,
    last_activity: Duration,
}

#[derive(Clone, Hash)]
pub struct SourceReply {
    pub node: Name,
    pub id: u64,
    /// The source's position when it read `body`.
    pub sequence: u64,
    pub body: PeerReply,
}

#[derive(Clone, Hash)]
pub struct Sources {
    volume: VolumeId,
    stream_start: u64,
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
        });
        Self {
            volume,
            stream_start: plan.stream_start,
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
            (avoided_nodes.contains(&source.address.node), source.requests.len())
        });
        // Without a source, `check_progress` ends the attempt.
        let Some((index, _)) = best else { return };
        let source = &mut self.sources[index];
        if source.requests.is_empty() {
            source.last_activity = context.get_time();
        }
        source.requests.insert(id, body.clone());
        // The source's answer must cover every write that the stream does not deliver.
        let (volume, min_sequence) = (self.volume, self.stream_start);
        let priority = context.scheduler.choose_request_priority(self.priority);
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
        for (id, body) in self.sources.remove(index).requests {
            self.route_request(context, id, body, &[]);
        }
        if self.sources.is_empty() {
            self.failure = Some(reason);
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
        self.failure.take().map_or(Ok(()), |reason| Err(NodeError::SourceFailed(reason)))
    }

    /// Returns the oldest reply once the stream has delivered every write that it may contain.
    pub fn peek_reply(&self, stream_sequence: u64) -> Option<&SourceReply> {
        self.replies.front().filter(|reply| reply.sequence <= stream_sequence)
    }

    pub fn pop_reply(&mut self) -> SourceReply {
        self.replies.pop_front().expect("peek_reply has returned a reply")
    }
}
