//! Continues the connections that a predecessor has suspended.

use std::{collections::BTreeMap, io, os::fd::OwnedFd, sync::Arc};

use mirrorvol_core::id::{AttachmentId, Name};
use mirrorvol_nbd::{
    Refusal, ReplyQueue,
    state::{ConnectionState, Phase},
};
use mirrorvol_wire::ConnectionSource;
use tokio::net::UnixStream;
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

use crate::{
    connection::{Connection, Transport},
    listener::{Acceptor, ConnectionStart, FrontendStart},
    restart::{
        format::{ExportState, FrontendState, SocketRole, VolumeState},
        successor::InheritedSockets,
    },
    socket::InheritedListener,
    vhost_user::InheritedDevice,
    volume::VolumeConnection,
};

pub struct VolumeSocket {
    socket: OwnedFd,
    volume: VolumeState,
    state: ConnectionState,
}

/// Returns the listeners by attachment, and the NBD connections to volumes, which need no listener.
pub fn group_sockets(
    sockets: InheritedSockets,
    takeovers: &TaskTracker,
) -> (BTreeMap<Option<AttachmentId>, InheritedListener>, Vec<VolumeSocket>) {
    let (mut listeners, mut volume_sockets) = (BTreeMap::<_, InheritedListener>::new(), Vec::new());
    for (socket, state, descriptors) in sockets {
        let listener = listeners.entry(state.attachment).or_default();
        match state.role {
            SocketRole::Listener { inode } => listener.socket = Some((socket, inode)),
            SocketRole::Connection { export, frontend: FrontendState::Nbd(state) } => {
                match export {
                    Some(ExportState::Volume(volume)) => {
                        volume_sockets.push(VolumeSocket { socket, volume, state });
                    }
                    Some(ExportState::Snapshot(snapshot)) => {
                        let start = ConnectionStart::Snapshot(snapshot, state);
                        listener.connections.push((socket, FrontendStart::Nbd(start)));
                    }
                    None => {
                        let start = ConnectionStart::Negotiation(None, Some(state));
                        listener.connections.push((socket, FrontendStart::Nbd(start)));
                    }
                }
            }
            SocketRole::Connection { frontend: FrontendState::VhostUser(state), .. } => {
                let device =
                    InheritedDevice { state, descriptors, takeover_token: takeovers.token() };
                listener.connections.push((socket, FrontendStart::VhostUser(Some(device))));
            }
        }
    }
    (listeners, volume_sockets)
}

/// Returns before any volume is read, so that no attachment ends for lack of a connection.
/// `takeover_token` has a clone for each volume, until its takeover has ended.
pub async fn restore_volume_connections(
    acceptor: &Arc<Acceptor>,
    mut sockets: Vec<VolumeSocket>,
    takeover_token: TaskTrackerToken,
) {
    sockets.sort_by_key(|socket| socket.volume.open_index);
    let mut volumes = BTreeMap::<Name, (Vec<_>, Vec<_>)>::new();
    for VolumeSocket { socket, volume, state } in sockets {
        let result = async {
            let stream = UnixStream::from_std(socket.into())?;
            let peer = ConnectionSource::Process(stream.peer_cred()?.pid());
            let provider = acceptor.create_provider(&stream, peer, Transport::Unix, None).await?;
            let Some(provider) = provider else { return Ok(()) };
            let (connections, services) = volumes.entry(volume.name.clone()).or_default();
            let replies = Arc::new(ReplyQueue::default());
            let connection =
                Connection::new(provider.socket.clone(), Transport::Unix, replies.clone());
            connections.push((Arc::new(connection), volume.to_retained_connection()));
            services.push((stream, provider, state, replies));
            io::Result::Ok(())
        };
        if let Err(error) = result.await {
            tracing::warn!(volume = %volume.name, %error, "cannot restore a connection");
        }
    }
    for (name, (connections, services)) in volumes {
        let token = takeover_token.clone();
        let opened = VolumeConnection::restore_volume(&acceptor.gateway, &name, connections, token);
        for (opened, (stream, provider, state, replies)) in opened.into_iter().zip(services) {
            let export = match &state.phase {
                Phase::Transmission(it) | Phase::Continuation(it, _) => {
                    provider.restore_volume(name.clone(), opened, it.parameters.size_bytes)
                }
                Phase::Negotiation(_) => Err(Refusal::Denied("it has selected no export".into())),
            };
            match export {
                Ok(export) => {
                    let start = ConnectionStart::Volume(export.into(), replies, state);
                    acceptor.spawn_connection(stream, provider, start);
                }
                Err(error) => tracing::warn!(volume = %name, %error, "cannot restore a connection"),
            }
        }
    }
}
