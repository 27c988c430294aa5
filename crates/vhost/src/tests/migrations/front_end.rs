//! One QEMU process, and the device that its gateway runs for it.

use std::{fs::File, io::IoSlice, mem::MaybeUninit, os::fd::AsFd, sync::Arc};

use mirrorvol_core::id::AttachmentId;
use mirrorvol_session::MemoryPool;
use parking_lot::Mutex;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::{io::AsyncReadExt, net::UnixStream, sync::watch, task::JoinHandle};
use tokio_util::sync::CancellationToken;
use vhost::vhost_user::message::{FrontendReq, VhostUserVirtioFeatures};
use zerocopy::IntoBytes;

use super::volume::{Volume, VolumeExport};
use crate::{
    Device, Disk, LogEvidence, LogState, MigrationDecisions, ReplyQueue, protocol::*, tests::*,
};

struct Connection {
    socket: UnixStream,
    suspension: CancellationToken,
    service: JoinHandle<Device>,
}

pub struct FrontEnd {
    pub gateway_index: usize,
    pub id: AttachmentId,
    pub memory: Arc<File>,
    pub kick: Arc<File>,
    pub has_event_index: bool,
    /// The memory holds a guest, whose queue a reconnection starts.
    pub has_guest: bool,
    is_logging: bool,
    is_started: bool,
    volume: Arc<Mutex<Volume>>,
    connection: Option<Connection>,
}

impl FrontEnd {
    pub async fn start_process(
        volume: &Arc<Mutex<Volume>>,
        gateway_index: usize,
        id: AttachmentId,
        has_event_index: bool,
    ) -> Self {
        volume.lock().attach_guest(gateway_index, id);
        let mut front_end = Self {
            gateway_index,
            id,
            memory: create_memory_file(),
            kick: create_notifier_file(),
            has_event_index,
            has_guest: false,
            is_logging: false,
            is_started: false,
            volume: volume.clone(),
            connection: None,
        };
        front_end.reconnect_socket().await;
        front_end.send_message(FrontendReq::GET_CONFIG, [0_u32, 4, 0, 0].as_bytes(), None).await;
        front_end
    }

    fn serve_device(&mut self, socket: UnixStream, mut device: Device) {
        self.volume.lock().restart_gateway(self.gateway_index);
        let (replies, suspension) = (Arc::new(ReplyQueue::default()), CancellationToken::new());
        let export =
            VolumeExport::open_export(self.volume.clone(), self.gateway_index, replies.clone());
        let (size_changes, serial) = (watch::channel(0).1, String::new());
        let mut disk = Disk { export, replies, size_bytes: DISK_BYTES, size_changes, serial };
        // The schedule's copies are atomic, so none is stale.
        let ((mut status, decisions), request) = (device.follow_migrations(), suspension.clone());
        tokio::spawn(async move {
            while status.changed().await.is_ok() {
                let permit = match status.borrow_and_update().log {
                    LogState::Storing(number) => Some((number, LogEvidence::Record)),
                    _ => None,
                };
                decisions.send_replace(MigrationDecisions {
                    permit,
                    is_memory_current: Some(true),
                    accepts_markers: true,
                    ..MigrationDecisions::default()
                });
            }
        });
        let service = tokio::spawn(async move {
            let pool = MemoryPool::default();
            let windows = [(); 2].map(|()| pool.open_window("volume"));
            device.serve_disk(&mut disk, &windows, &request).await.unwrap();
            device
        });
        self.connection = Some(Connection { socket, suspension, service });
    }

    pub async fn kill_gateway(&mut self) {
        if let Some(Connection { service, socket: _socket, .. }) = self.connection.take() {
            service.abort();
            assert!(service.await.is_err_and(|error| error.is_cancelled()));
            self.volume.lock().restart_gateway(self.gateway_index);
        }
        self.is_started = false;
    }

    pub async fn reload_gateway(&mut self) {
        let Some(Connection { socket, suspension, service }) = self.connection.take() else {
            return;
        };
        suspension.cancel();
        let device = service.await.unwrap();
        let (state, files) = device.describe_state();
        let descriptors = files.iter().map(|file| file.try_clone().unwrap().into()).collect();
        let Device { socket: device_socket, .. } = { device };
        let successor = Device::restore_device(device_socket, self.id.0, state, descriptors);
        self.serve_device(socket, successor.unwrap());
    }

    /// QEMU then starts the queue even of a paused guest.
    pub async fn reconnect_socket(&mut self) {
        if self.connection.is_none() {
            let (socket, device_socket) = UnixStream::pair().unwrap();
            self.serve_device(socket, Device::new(device_socket, self.id.0, false));
            self.start_queue().await;
        }
    }

    async fn send_message(&mut self, request: FrontendReq, payload: &[u8], file: Option<&File>) {
        let Some(Connection { socket, .. }) = &mut self.connection else { return };
        let (mut header, descriptors) =
            ([request.into(), 0b1001, payload.len() as u32], Vec::from_iter(file.map(AsFd::as_fd)));
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(&descriptors)));
        let buffers = [header.as_bytes(), payload].map(IoSlice::new);
        sendmsg(&*socket, &buffers, &mut control, SendFlags::empty()).unwrap();
        socket.read_exact(header.as_mut_bytes()).await.unwrap();
        socket.read_exact(&mut vec![0; header[2] as usize]).await.unwrap();
    }

    async fn send_features(&mut self) {
        let mut features = VhostUserVirtioFeatures::PROTOCOL_FEATURES;
        features.set(VhostUserVirtioFeatures::LOG_ALL, self.is_logging);
        let features = features.bits() | u64::from(self.has_event_index) << VIRTIO_RING_F_EVENT_IDX;
        self.send_message(FrontendReq::SET_FEATURES, features.as_bytes(), None).await;
    }

    async fn send_log(&mut self) {
        if self.is_logging {
            let (payload, log) = ([4096_u64, 0], create_memory_file());
            self.send_message(FrontendReq::SET_LOG_BASE, payload.as_bytes(), Some(&log)).await;
        }
    }

    pub async fn start_queue(&mut self) {
        use FrontendReq::*;
        if self.is_started || !self.has_guest || self.connection.is_none() {
            return;
        }
        self.is_started = true;
        let (memory, kick) = (self.memory.clone(), self.kick.clone());
        self.send_features().await;
        self.send_message(SET_MEM_TABLE, [1, 0, MEMORY_BYTES, 0, 0].as_bytes(), Some(&memory))
            .await;
        self.send_message(SET_VRING_NUM, [0, u32::from(LAYOUT.size)].as_bytes(), None).await;
        let addresses = [0, LAYOUT.descriptors, LAYOUT.used, LAYOUT.available, 0];
        self.send_message(SET_VRING_ADDR, addresses.as_bytes(), None).await;
        self.send_message(SET_VRING_KICK, &[0; 8], Some(&kick)).await;
        self.send_log().await;
        self.send_message(SET_VRING_ENABLE, [0_u32, 1].as_bytes(), None).await;
    }

    pub async fn stop_queue(&mut self) {
        if std::mem::take(&mut self.is_started) {
            self.send_message(FrontendReq::SET_VRING_ENABLE, &[0; 8], None).await;
            self.send_message(FrontendReq::GET_VRING_BASE, &[0; 8], None).await;
        }
    }

    pub async fn set_logging(&mut self, is_logging: bool) {
        if std::mem::replace(&mut self.is_logging, is_logging) != is_logging && self.is_started {
            self.send_log().await;
            self.send_features().await;
        }
    }
}
