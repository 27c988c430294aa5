//! The volumes that have a connection or an attachment on this gateway. Each has one task.

mod observation;
mod task;

use std::{collections::HashMap, sync::Arc};

use mirrorvol_core::{
    attachment::{Access, Client, ConnectionId, OpenRequest, RetainedConnection, WriterScope},
    id::Name,
    record::VolumeRecord,
};
use mirrorvol_owner::{OwnerPool, VolumeClients};
use mirrorvol_session::Refusal;
use mirrorvol_wire::Shard;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio_util::task::task_tracker::TaskTrackerToken;

use self::task::VolumeTask;
use crate::{connection::Connection, daemon::Gateway, refusal::describe_refusal};

pub type Volumes = Mutex<HashMap<Name, Arc<VolumeHandle>>>;

/// What a volume's connections share with its task.
pub struct VolumeHandle {
    /// Holds at most two messages per connection, and one per new attachment.
    messages: mpsc::UnboundedSender<Message>,
    /// Runs the task, the connections and the links of this volume.
    pub shard: Arc<Shard<OwnerPool>>,
    pub clients: VolumeClients,
    /// Tells the task that requests wait for an ownership.
    pub waiting_requests: Notify,
    /// The newest record that the task knows.
    pub record: watch::Sender<Option<Arc<VolumeRecord>>>,
    /// The size in `record`, or 0 without one.
    pub size_bytes: watch::Sender<u64>,
}

type OpenReply = oneshot::Sender<Result<OpenedVolume, Refusal>>;

enum Message {
    Open(Arc<Connection>, OpenRequest, OpenReply),
    Close(ConnectionId),
    /// Asks how a successor of this process can continue the connection.
    Describe(ConnectionId, oneshot::Sender<Result<Option<RetainedConnection>, NotWritable>>),
    /// Is the task's first message. The token is dropped once the takeover has ended.
    Restore(Vec<(Arc<Connection>, RetainedConnection)>, TaskTrackerToken),
    /// The volume's key in this gateway's index has this revision. The token is dropped after the
    /// next read of the volume, which exports its attachments.
    Indexed(i64, Option<TaskTrackerToken>),
}

/// The volume is not writable, and a new owner may be unable to prove its replicas.
pub struct NotWritable;

pub struct OpenedVolume {
    pub size_bytes: u64,
    pub access: Access,
}

fn send_message(gateway: &Arc<Gateway>, name: Name, message: Message) -> Arc<VolumeHandle> {
    // A task ends only under this lock and with an empty queue, so it gets the message.
    let mut volumes = gateway.volumes.lock();
    let handle = volumes.entry(name).or_insert_with_key(|name| VolumeTask::start(gateway, name));
    handle.messages.send(message).ok();
    handle.clone()
}

/// Starts the task of each volume that has an attachment on this gateway.
pub async fn follow_index(gateway: Arc<Gateway>) {
    let mut watch = gateway.metadata.watch_gateway_volumes(&gateway.name);
    let startup = &gateway.initial_reads;
    while let Some(volumes) = watch.receive_volumes().await {
        for volume in volumes {
            let token = (!startup.is_closed()).then(|| startup.token());
            send_message(&gateway, volume.value, Message::Indexed(volume.revision, token));
        }
        startup.close();
    }
}

/// Dropping it tells the volume's task that the connection has ended.
pub struct VolumeConnection {
    pub connection: Arc<Connection>,
    pub volume: Arc<VolumeHandle>,
}

impl VolumeConnection {
    pub async fn open_volume(
        gateway: &Arc<Gateway>,
        name: &Name,
        connection: Arc<Connection>,
        request: OpenRequest,
    ) -> Result<(Self, OpenedVolume), Refusal> {
        if let Client::ByName(process) | Client::ById { scope: WriterScope::Process(process), .. } =
            &request.client
        {
            gateway.get_host_table().wait_for_siblings(name.as_str(), process, &connection).await;
        }
        let (sender, receiver) = oneshot::channel();
        let volume =
            send_message(gateway, name.clone(), Message::Open(connection.clone(), request, sender));
        let connection = Self { connection, volume };
        let reply = receiver.await.map_err(|_| describe_refusal(name, "the client disconnected"));
        Ok((connection, reply??))
    }

    /// Requires that the volume has no task yet. The connections' requests wait for its takeover.
    pub fn restore_volume(
        gateway: &Arc<Gateway>,
        name: &Name,
        retained: Vec<(Arc<Connection>, RetainedConnection)>,
        takeover_token: TaskTrackerToken,
    ) -> Vec<Self> {
        let connections: Vec<_> = retained.iter().map(|it| it.0.clone()).collect();
        connections.iter().for_each(|connection| connection.note_export());
        let volume =
            send_message(gateway, name.clone(), Message::Restore(retained, takeover_token));
        let add_connection = |connection: Arc<Connection>| {
            volume.clients.add_connection(connection.id, connection.clone());
            Self { connection, volume: volume.clone() }
        };
        connections.into_iter().map(add_connection).collect()
    }

    /// Returns `None` if the connection is closed.
    pub async fn describe_connection(&self) -> Result<Option<RetainedConnection>, NotWritable> {
        let (sender, receiver) = oneshot::channel();
        self.volume.messages.send(Message::Describe(self.connection.id, sender)).ok();
        receiver.await.unwrap_or(Ok(None))
    }
}

impl Drop for VolumeConnection {
    fn drop(&mut self) {
        self.volume.clients.remove_connection(self.connection.id);
        self.volume.messages.send(Message::Close(self.connection.id)).ok();
    }
}
