//! Messages in transit. Each channel is a queue, and the scheduler decides when it delivers.
//!
//! A connection delivers in order until it breaks. Each end learns of the break separately, so a
//! node can receive requests from an old connection after those from its successor.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use mirrorvol_core::{
    message::{Reply, Request},
    node::ConnectionId,
    record::{StoredRecord, SwapOutcome, VolumeRecord},
};

use crate::naming::{HostIndex, NodeIndex};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Process {
    Host(HostIndex),
    Node(NodeIndex),
    Metadata,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Connection {
    pub client: Process,
    pub node: NodeIndex,
    number: u32,
}

impl Connection {
    pub fn to_id(self) -> ConnectionId {
        let client = match self.client {
            Process::Host(host) => 2 * host,
            Process::Node(node) => 2 * node + 1,
            Process::Metadata => unreachable!("the metadata store connects to no node"),
        };
        ConnectionId(u64::from(self.number) << 8 | client as u64)
    }

    pub fn from_id(id: ConnectionId, node: NodeIndex) -> Self {
        let index = (id.0 & 0xff) as usize / 2;
        let client = if id.0 & 1 == 0 { Process::Host(index) } else { Process::Node(index) };
        Self { client, node, number: (id.0 >> 8) as u32 }
    }
}

/// One request to the metadata store. Calls are not ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Call {
    pub host: HostIndex,
    pub number: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Channel {
    Requests(Connection),
    Replies(Connection),
    MetadataRequest(Call),
    MetadataReply(Call),
    Watch(HostIndex),
}

impl Channel {
    /// Returns the sender and the receiver.
    pub fn get_ends(self) -> (Process, Process) {
        match self {
            Self::Requests(connection) => (connection.client, Process::Node(connection.node)),
            Self::Replies(connection) => (Process::Node(connection.node), connection.client),
            Self::MetadataRequest(call) => (Process::Host(call.host), Process::Metadata),
            Self::MetadataReply(Call { host, .. }) | Self::Watch(host) => {
                (Process::Metadata, Process::Host(host))
            }
        }
    }
}

#[derive(Clone, Debug, Hash)]
pub enum Message {
    Request(Request),
    Reply(Reply),
    /// The last message in each direction of a broken connection.
    Closed,
    SwapRecord {
        expected: Box<VolumeRecord>,
        record: Box<VolumeRecord>,
    },
    ReadRecord,
    SwapOutcome(SwapOutcome),
    Record(Option<Box<StoredRecord>>),
    ReadFailed,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Network {
    /// No queue is empty.
    queues: BTreeMap<Channel, VecDeque<Message>>,
    /// The number of each client's present or next connection, and whether it exists.
    links: BTreeMap<(Process, NodeIndex), (u32, bool)>,
    unbroken: BTreeSet<Connection>,
    /// One entry per message enqueued since the scheduler last drained this.
    pub enqueued: Vec<Channel>,
}

impl Network {
    pub fn iterate_channels(&self) -> impl Iterator<Item = Channel> {
        self.queues.keys().copied()
    }

    pub fn iterate_connections(&self) -> impl Iterator<Item = Connection> {
        self.unbroken.iter().copied()
    }

    pub fn peek_message(&self, channel: Channel) -> Option<&Message> {
        self.queues.get(&channel)?.front()
    }

    pub fn peek_message_mut(&mut self, channel: Channel) -> Option<&mut Message> {
        self.queues.get_mut(&channel)?.front_mut()
    }

    pub fn push_message(&mut self, channel: Channel, message: Message) {
        self.queues.entry(channel).or_default().push_back(message);
        self.enqueued.push(channel);
    }

    pub fn pop_message(&mut self, channel: Channel) -> Option<Message> {
        let queue = self.queues.get_mut(&channel)?;
        let message = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&channel);
        }
        if let (Channel::Replies(connection), Some(Message::Closed)) = (channel, &message) {
            self.forget_connection(connection.client, connection.node);
        }
        message
    }

    fn forget_connection(&mut self, client: Process, node: NodeIndex) {
        if let Some((number, exists @ true)) = self.links.get_mut(&(client, node)) {
            (*number, *exists) = (*number + 1, false);
        }
    }

    /// Sends on the link from `client` to `node`, and connects if necessary.
    pub fn send_request(
        &mut self,
        client: Process,
        node: NodeIndex,
        is_node_running: bool,
        request: Request,
    ) {
        let (number, exists) = self.links.entry((client, node)).or_default();
        let connection = Connection { client, node, number: *number };
        if !std::mem::replace(exists, true) {
            if is_node_running {
                self.unbroken.insert(connection);
            } else {
                self.push_message(Channel::Replies(connection), Message::Closed);
            }
        }
        if self.unbroken.contains(&connection) {
            self.push_message(Channel::Requests(connection), Message::Request(request));
        }
    }

    pub fn send_reply(&mut self, connection: Connection, reply: Reply) {
        if self.unbroken.contains(&connection) {
            self.push_message(Channel::Replies(connection), Message::Reply(reply));
        }
    }

    /// Breaks `connection`. `count_survivors` maps the length of each direction's queue to the
    /// number of its messages that still arrive.
    pub fn break_connection(
        &mut self,
        connection: Connection,
        mut count_survivors: impl FnMut(usize) -> usize,
    ) {
        if !self.unbroken.remove(&connection) {
            return;
        }
        for channel in [Channel::Requests(connection), Channel::Replies(connection)] {
            if let Some(queue) = self.queues.get_mut(&channel) {
                queue.truncate(count_survivors(queue.len()));
            }
            self.push_message(channel, Message::Closed);
        }
    }

    /// Breaks the connections of a process that has ended, and drops the messages to it.
    pub fn disconnect_process(
        &mut self,
        process: Process,
        mut count_survivors: impl FnMut(usize) -> usize,
    ) {
        for connection in self.unbroken.clone() {
            if connection.client == process || Process::Node(connection.node) == process {
                self.break_connection(connection, &mut count_survivors);
            }
        }
        self.queues.retain(|channel, _| channel.get_ends().1 != process);
        let links: Vec<_> = self.links.keys().filter(|link| link.0 == process).copied().collect();
        links.into_iter().for_each(|(client, node)| self.forget_connection(client, node));
    }
}
