//! A guest whose test decides each request and each message.

use std::os::{fd::AsRawFd, unix::net::UnixStream};

use mirrorvol_bench::client::{
    Address, NbdUri,
    vhost_user::driver::{ControlChannel, DRIVER_FEATURES, FREE_ADDRESS, GuestDriver},
};
use mirrorvol_vhost::protocol::*;
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use zerocopy::IntoBytes;

use crate::harness::{BLOCK_BYTES, Disk, MIB, TIMEOUT, wait_until};

pub const MEMORY_BYTES: u64 = MIB;
/// Each head has a page for its table and header, one for its status, and one for its data.
const PAGE_BYTES: u64 = 4096;

pub fn locate_table(head: u16) -> u64 {
    FREE_ADDRESS + u64::from(head) * 3 * PAGE_BYTES
}

pub fn locate_header(head: u16) -> u64 {
    locate_table(head) + PAGE_BYTES / 2
}

pub fn locate_status(head: u16) -> u64 {
    locate_table(head) + PAGE_BYTES
}

pub fn locate_data(head: u16) -> u64 {
    locate_table(head) + 2 * PAGE_BYTES
}

/// All its requests are on the first queue.
pub struct ScriptedGuest {
    pub driver: GuestDriver,
    pub channel: ControlChannel,
}

pub fn connect_channel(uri: &NbdUri) -> ControlChannel {
    let Address::VhostUser(path) = &uri.address else { panic!("{uri} has another protocol") };
    wait_until("the socket accepts", || Disk::block_on(ControlChannel::connect(path))).0
}

impl ScriptedGuest {
    pub fn start(uri: &NbdUri) -> Self {
        let guest =
            Self { driver: GuestDriver::new(MEMORY_BYTES).unwrap(), channel: connect_channel(uri) };
        Disk::block_on(guest.channel.read_config()).unwrap();
        guest.start_queues();
        guest
    }

    /// Keeps the memory, as a reconnection and a migration do.
    pub fn reconnect(&mut self, uri: &NbdUri) {
        self.channel = connect_channel(uri);
        self.start_queues();
    }

    /// Returns a new front end on `uri`, with a copy of the memory. It has started no queue.
    pub fn copy_guest(&self, uri: &NbdUri) -> Self {
        let guest =
            Self { driver: self.driver.copy_driver().unwrap(), channel: connect_channel(uri) };
        Disk::block_on(guest.channel.read_config()).unwrap();
        guest
    }

    /// Returns the socket on which the gateway announces its size.
    pub fn open_backend_channel(&self) -> UnixStream {
        let (announcements, backend_end) = UnixStream::pair().unwrap();
        self.call_backend(move |frontend| {
            frontend.set_backend_request_fd(&backend_end.as_raw_fd())
        });
        announcements.set_read_timeout(Some(TIMEOUT)).unwrap();
        announcements
    }

    pub fn stop_queues(&self) {
        Disk::block_on(self.channel.stop_queues()).unwrap();
    }

    pub fn start_queues(&self) {
        Disk::block_on(self.driver.start_queues(&self.channel, DRIVER_FEATURES)).unwrap();
    }

    #[track_caller]
    pub fn call_backend(
        &self,
        call: impl FnOnce(&mut Frontend) -> vhost::Result<()> + Send + 'static,
    ) {
        Disk::block_on(self.channel.call_backend(call)).unwrap();
    }

    #[track_caller]
    pub fn wait_until_closed(&self) {
        Disk::block_on(self.channel.wait_until_closed()).ok();
    }

    /// Returns the buffers of a request for one block.
    pub fn prepare_request(
        &self,
        head: u16,
        request_type: u32,
        offset_bytes: u64,
    ) -> Vec<(u64, u32, bool)> {
        let (request_type, sector) = (request_type.into(), (offset_bytes / SECTOR_BYTES).into());
        let header = RequestHeader { request_type, reserved: 0.into(), sector };
        self.driver.write_bytes(locate_header(head), header.as_bytes());
        self.driver.write_bytes(locate_status(head), &[u8::MAX]);
        vec![
            (locate_header(head), size_of::<RequestHeader>() as u32, false),
            (locate_data(head), BLOCK_BYTES as u32, request_type != VIRTIO_BLK_T_OUT),
            (locate_status(head), 1, true),
        ]
    }

    pub fn send_buffers(&mut self, head: u16, buffers: &[(u64, u32, bool)]) {
        self.send_descriptor(head, self.driver.write_table(locate_table(head), buffers));
    }

    pub fn send_descriptor(&mut self, head: u16, descriptor: Descriptor) {
        self.driver.add_request(0, head, descriptor);
        self.driver.publish_requests().unwrap();
    }

    pub fn start_write(&mut self, head: u16, offset_bytes: u64, byte: u8) {
        self.driver.write_bytes(locate_data(head), &[byte; BLOCK_BYTES as usize]);
        self.send_buffers(head, &self.prepare_request(head, VIRTIO_BLK_T_OUT, offset_bytes));
    }

    /// Returns the head and the status of the next answer.
    #[track_caller]
    pub fn wait_for_answer(&mut self) -> (u16, u32) {
        let interrupts = Disk::block_on(async { self.driver.watch_interrupts() }).unwrap();
        loop {
            if let Some(head) = self.driver.take_answer(0) {
                return (head, self.driver.read_bytes(locate_status(head), 1)[0].into());
            }
            Disk::block_on(interrupts.readable()).unwrap().clear_ready();
        }
    }

    /// Uses head 0.
    #[track_caller]
    pub fn write_block(&mut self, offset_bytes: u64, byte: u8) {
        self.start_write(0, offset_bytes, byte);
        assert_eq!(self.wait_for_answer(), (0, VIRTIO_BLK_S_OK));
    }

    /// Uses head 0.
    #[track_caller]
    pub fn verify_block(&mut self, offset_bytes: u64, expected: u8) {
        self.driver.write_bytes(locate_data(0), &[!expected; BLOCK_BYTES as usize]);
        self.send_buffers(0, &self.prepare_request(0, VIRTIO_BLK_T_IN, offset_bytes));
        assert_eq!(self.wait_for_answer(), (0, VIRTIO_BLK_S_OK));
        let data = self.driver.read_bytes(locate_data(0), BLOCK_BYTES as usize);
        assert_eq!(data.iter().find(|&&byte| byte != expected), None, "expected {expected}");
    }
}
