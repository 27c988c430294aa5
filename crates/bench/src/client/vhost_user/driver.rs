//! A guest's memory and virtqueues, and the vhost-user front end that shares them as QEMU does.

use std::{
    fs::File,
    io,
    net::Shutdown,
    os::{fd::AsRawFd, unix::net::UnixStream},
    path::Path,
    sync::{
        Arc,
        atomic::{Ordering, fence},
    },
};

use mirrorvol_vhost::protocol::*;
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::{
    io::{Interest, unix::AsyncFd},
    task::spawn_blocking,
};
use vhost::{
    VhostBackend, VhostUserMemoryRegionInfo, VringConfigData,
    vhost_user::{
        Frontend, VhostUserFrontend, VhostUserVirtioFeatures,
        message::{VhostUserConfigFlags, VhostUserHeaderFlag},
    },
};
use vm_memory::{Bytes, FileOffset, MmapRegion, VolatileMemory, VolatileSlice};
use vmm_sys_util::eventfd::{EFD_CLOEXEC, EFD_NONBLOCK, EventFd};
use zerocopy::IntoBytes;

pub const QUEUE_COUNT: usize = 4;
pub const QUEUE_SIZE: u16 = 256;
const QUEUE_BYTES: u64 = 16 << 10;
/// The memory from this address on is the caller's.
pub const FREE_ADDRESS: u64 = QUEUE_COUNT as u64 * QUEUE_BYTES;
pub const DRIVER_FEATURES: u64 = 1 << VIRTIO_F_VERSION_1
    | 1 << VIRTIO_RING_F_EVENT_IDX
    | 1 << VIRTIO_RING_F_INDIRECT_DESC
    | VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits();

/// The front end's side of a socket.
pub struct ControlChannel {
    frontend: Frontend,
    socket: UnixStream,
}

impl ControlChannel {
    /// Also returns whether the device is read-only.
    pub async fn connect(path: &Path) -> io::Result<(Self, bool)> {
        Self::from_socket(tokio::net::UnixStream::connect(path).await?.into_std()?).await
    }

    /// Like `connect`, for a socket that is connected.
    pub async fn from_socket(socket: UnixStream) -> io::Result<(Self, bool)> {
        let frontend = Frontend::from_stream(socket.try_clone()?, QUEUE_COUNT as u64);
        let channel = Self { frontend, socket };
        let features = channel.call_backend(|frontend| {
            let features = frontend.get_features()?;
            let protocol_features = frontend.get_protocol_features()?;
            frontend.set_protocol_features(protocol_features)?;
            frontend.set_hdr_flags(VhostUserHeaderFlag::NEED_REPLY);
            frontend.set_owner()?;
            Ok(features)
        });
        let is_read_only = features.await? & 1 << VIRTIO_BLK_F_RO != 0;
        Ok((channel, is_read_only))
    }

    /// Runs the blocking `call` on another thread. Dropping the channel ends it.
    pub async fn call_backend<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Frontend) -> vhost::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.socket.set_nonblocking(false)?;
        let mut frontend = self.frontend.clone();
        spawn_blocking(move || call(&mut frontend)).await?.map_err(io::Error::other)
    }

    /// The back end answers once it has opened the volume, and otherwise closes the connection.
    pub async fn read_config(&self) -> io::Result<BlockConfig> {
        self.call_backend(|frontend| {
            let (mut config, flags) = (BlockConfig::default(), VhostUserConfigFlags::empty());
            let length = size_of::<BlockConfig>() as u32;
            let (_, bytes) = frontend.get_config(0, length, flags, config.as_bytes())?;
            config.as_mut_bytes().copy_from_slice(&bytes);
            Ok(config)
        })
        .await
    }

    /// Returns once the back end has finished or left the queues' requests.
    pub async fn stop_queues(&self) -> io::Result<()> {
        self.call_backend(|it| {
            (0..QUEUE_COUNT).try_for_each(|index| it.get_vring_base(index).map(drop))
        })
        .await
    }

    /// No call may run meanwhile.
    pub async fn wait_until_closed(&self) -> io::Result<()> {
        self.socket.set_nonblocking(true)?;
        let mut socket = tokio::net::UnixStream::from_std(self.socket.try_clone()?)?;
        tokio::io::copy(&mut socket, &mut tokio::io::sink()).await.map(drop)
    }

    /// Stops the queues, and returns once the back end has closed the connection.
    pub async fn disconnect(self) -> io::Result<()> {
        self.stop_queues().await?;
        self.socket.shutdown(Shutdown::Write)?;
        self.wait_until_closed().await
    }
}

impl Drop for ControlChannel {
    fn drop(&mut self) {
        self.socket.shutdown(Shutdown::Both).ok();
    }
}

struct DriverQueue {
    layout: RingLayout,
    kick: Arc<EventFd>,
    available_index: u16,
    /// The available index that the device can see.
    published_index: u16,
    used_index: u16,
}

/// Its queues outlast a connection. It trusts the device, and panics at an invalid address.
pub struct GuestDriver {
    memory: MmapRegion,
    queues: Vec<DriverQueue>,
    /// The interrupt of all queues.
    call: Arc<EventFd>,
}

fn create_notifier() -> io::Result<Arc<EventFd>> {
    EventFd::new(EFD_CLOEXEC | EFD_NONBLOCK).map(Arc::new)
}

pub fn create_shared_file(size_bytes: u64) -> io::Result<File> {
    let file = File::from(memfd_create("guest", MemfdFlags::CLOEXEC)?);
    file.set_len(size_bytes).map(|()| file)
}

impl GuestDriver {
    pub fn new(memory_bytes: u64) -> io::Result<Self> {
        let file = FileOffset::new(create_shared_file(memory_bytes)?, 0);
        let memory =
            MmapRegion::from_file(file, memory_bytes as usize).map_err(io::Error::other)?;
        let create_queue = |index: usize| {
            let descriptors = index as u64 * QUEUE_BYTES;
            let (available, used) =
                (descriptors + QUEUE_BYTES / 2, descriptors + QUEUE_BYTES / 4 * 3);
            let layout = RingLayout { size: QUEUE_SIZE, descriptors, available, used };
            let (available_index, published_index, used_index) = (0, 0, 0);
            create_notifier().map(|kick| DriverQueue {
                layout,
                kick,
                available_index,
                published_index,
                used_index,
            })
        };
        let queues = (0..QUEUE_COUNT).map(create_queue).collect::<io::Result<_>>()?;
        Ok(Self { memory, queues, call: create_notifier()? })
    }

    /// Returns the same driver in a copy of the memory, as a migration does.
    pub fn copy_driver(&self) -> io::Result<Self> {
        let mut copy = Self::new(self.memory.size() as u64)?;
        copy.write_bytes(0, &self.read_bytes(0, self.memory.size()));
        for (queue, original) in copy.queues.iter_mut().zip(&self.queues) {
            *queue = DriverQueue { kick: queue.kick.clone(), ..*original };
        }
        Ok(copy)
    }

    pub fn get_layout(&self, queue_index: usize) -> RingLayout {
        self.queues[queue_index].layout
    }

    pub fn get_memory_file(&self) -> &Arc<File> {
        self.memory.file_offset().expect("it maps a file").arc()
    }

    /// Each interrupt makes the result readable again.
    #[expect(unsafe_code, reason = "tokio cannot know that the descriptor stays open")]
    pub fn watch_interrupts(&self) -> io::Result<AsyncFd<Arc<EventFd>>> {
        // SAFETY: the result holds the eventfd, which always has the same open descriptor.
        Ok(unsafe { AsyncFd::register_with_interest(self.call.clone(), Interest::READABLE) }?)
    }

    /// Offsets in it are guest addresses.
    fn get_memory(&self) -> VolatileSlice<'_> {
        self.memory.as_volatile_slice()
    }

    pub fn write_bytes(&self, address: u64, data: &[u8]) {
        self.get_memory().write_slice(data, address as usize).expect("it is in the memory");
    }

    pub fn read_bytes(&self, address: u64, length: usize) -> Vec<u8> {
        let mut data = vec![0; length];
        self.get_memory().read_slice(&mut data, address as usize).expect("it is in the memory");
        data
    }

    fn load_index(&self, address: u64) -> u16 {
        u16::from_le(
            self.get_memory().load(address as usize, Ordering::Acquire).expect("it is aligned"),
        )
    }

    fn store_index(&self, address: u64, value: u16) {
        self.get_memory()
            .store(value.to_le(), address as usize, Ordering::Release)
            .expect("it is aligned");
    }

    /// Shares the memory and starts all queues at their used indexes, like QEMU after a reconnection.
    pub async fn start_queues(&self, channel: &ControlChannel, features: u64) -> io::Result<()> {
        let (file, memory_size) = (self.get_memory_file().clone(), self.memory.size() as u64);
        let describe_queue = |queue: &DriverQueue| {
            (queue.layout, self.load_index(queue.layout.locate_used_index()), queue.kick.clone())
        };
        let (queues, call): (Vec<_>, _) =
            (self.queues.iter().map(describe_queue).collect(), self.call.clone());
        let userspace_addr = self.memory.as_ptr() as u64;
        let start = move |frontend: &mut Frontend| {
            frontend.set_features(features)?;
            let mmap_handle = file.as_raw_fd();
            let region = VhostUserMemoryRegionInfo {
                memory_size,
                userspace_addr,
                mmap_handle,
                ..Default::default()
            };
            frontend.set_mem_table(&[region])?;
            for (index, (layout, base, kick)) in queues.into_iter().enumerate() {
                let addresses = VringConfigData {
                    desc_table_addr: userspace_addr + layout.descriptors,
                    used_ring_addr: userspace_addr + layout.used,
                    avail_ring_addr: userspace_addr + layout.available,
                    ..Default::default()
                };
                frontend.set_vring_num(index, layout.size)?;
                frontend.set_vring_base(index, base)?;
                frontend.set_vring_addr(index, &addresses)?;
                frontend.set_vring_call(index, &call)?;
                frontend.set_vring_kick(index, &kick)?;
                frontend.set_vring_enable(index, true)?;
            }
            Ok(())
        };
        channel.call_backend(start).await
    }

    /// Adds a request of one descriptor. The device sees it after `publish_requests`.
    pub fn add_request(&mut self, queue_index: usize, head: u16, descriptor: Descriptor) {
        let DriverQueue { layout, available_index, .. } = self.queues[queue_index];
        let address = layout.descriptors + u64::from(head) * size_of::<Descriptor>() as u64;
        self.write_bytes(address, descriptor.as_bytes());
        self.store_index(layout.locate_available_entry(available_index), head);
        self.queues[queue_index].available_index = available_index.wrapping_add(1);
    }

    pub fn publish_requests(&mut self) -> io::Result<()> {
        for index in 0..QUEUE_COUNT {
            let DriverQueue { layout, available_index, published_index, .. } = self.queues[index];
            if available_index == published_index {
                continue;
            }
            self.queues[index].published_index = available_index;
            self.store_index(layout.locate_available_index(), available_index);
            fence(Ordering::SeqCst);
            let event = self.load_index(layout.locate_available_event());
            if has_passed_event(event, published_index, available_index) {
                self.queues[index].kick.write(1)?;
            }
        }
        Ok(())
    }

    /// Returns the head of the next answer. Without one, it asks for an interrupt.
    pub fn take_answer(&mut self, queue_index: usize) -> Option<u16> {
        let DriverQueue { layout, used_index, .. } = self.queues[queue_index];
        if self.load_index(layout.locate_used_index()) == used_index {
            self.store_index(layout.locate_used_event(), used_index);
            fence(Ordering::SeqCst);
            if self.load_index(layout.locate_used_index()) == used_index {
                return None;
            }
        }
        self.queues[queue_index].used_index = used_index.wrapping_add(1);
        Some(self.load_index(layout.locate_used_id(used_index)))
    }

    /// Writes an indirect table at `table_address`, and returns the descriptor that refers to it. Each
    /// buffer has its address, its length and whether the device writes it.
    pub fn write_table(&self, table_address: u64, buffers: &[(u64, u32, bool)]) -> Descriptor {
        for (index, &(address, length, is_writable)) in buffers.iter().enumerate() {
            let flags = if is_writable { VRING_DESC_F_WRITE } else { 0 }
                | if index + 1 < buffers.len() { VRING_DESC_F_NEXT } else { 0 };
            let (flags, next) = ((flags as u16).into(), (index as u16 + 1).into());
            let descriptor =
                Descriptor { address: address.into(), length: length.into(), flags, next };
            self.write_bytes(
                table_address + (index * size_of::<Descriptor>()) as u64,
                descriptor.as_bytes(),
            );
        }
        let length = ((buffers.len() * size_of::<Descriptor>()) as u32).into();
        let flags = (VRING_DESC_F_INDIRECT as u16).into();
        Descriptor { address: table_address.into(), length, flags, next: 0.into() }
    }
}
