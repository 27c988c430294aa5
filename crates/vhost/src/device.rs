//! A device's settings, and the front end's messages that query and change them.

use std::{collections::BTreeMap, fs::File, sync::Arc};

use mirrorvol_core::block::BLOCK_LENGTH;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::UnixStream;
use vhost::vhost_user::message::{
    FrontendReq, VhostUserConfig, VhostUserLog, VhostUserMemory, VhostUserMemoryRegion,
    VhostUserProtocolFeatures, VhostUserU64, VhostUserVirtioFeatures, VhostUserVringAddr,
    VhostUserVringState,
};
use vm_memory::ByteValued;
use zerocopy::IntoBytes;

use crate::{
    channel::{Message, send_reply},
    error::DeviceError,
    memory::GuestMemory,
    migration::Migration,
    notifier::Notifier,
    protocol::*,
    queue::Queue,
};

const DEVICE_FEATURES: u64 = 1 << VIRTIO_BLK_F_SEG_MAX
    | 1 << VIRTIO_BLK_F_BLK_SIZE
    | 1 << VIRTIO_BLK_F_FLUSH
    | 1 << VIRTIO_BLK_F_TOPOLOGY
    | 1 << VIRTIO_BLK_F_CONFIG_WCE
    | 1 << VIRTIO_BLK_F_MQ
    | 1 << VIRTIO_BLK_F_DISCARD
    | 1 << VIRTIO_BLK_F_WRITE_ZEROES
    | 1 << VIRTIO_RING_F_INDIRECT_DESC
    | 1 << VIRTIO_RING_F_EVENT_IDX
    | 1 << VIRTIO_F_VERSION_1
    | VhostUserVirtioFeatures::LOG_ALL.bits()
    | VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits();
/// Without `CONFIGURE_MEM_SLOTS`, QEMU sends its whole memory table at each start of the device. Before
/// 9.1 it takes a connection that it made for a paused guest for the former one, and sends only changes.
/// Only with `STATUS` does QEMU before 8.2 wait for a reply after it has started the queues.
const PROTOCOL_FEATURES: VhostUserProtocolFeatures = VhostUserProtocolFeatures::MQ
    .union(VhostUserProtocolFeatures::LOG_SHMFD)
    .union(VhostUserProtocolFeatures::REPLY_ACK)
    .union(VhostUserProtocolFeatures::BACKEND_REQ)
    .union(VhostUserProtocolFeatures::CONFIG)
    .union(VhostUserProtocolFeatures::STATUS);
/// In the payload of a message that sets a notifier. The lower bits are the queue's index.
const NO_DESCRIPTOR_FLAG: u64 = 1 << 8;

/// One connection of a front end.
pub struct Device {
    pub(crate) socket: UnixStream,
    pub(crate) is_read_only: bool,
    pub(crate) has_event_index: bool,
    pub(crate) memory: GuestMemory,
    pub(crate) queues: Vec<Queue>,
    pub(crate) backend_channel: Option<Arc<File>>,
    /// The last message for each setting besides the memory table, by queue and request.
    pub(crate) settings: BTreeMap<(Option<usize>, FrontendReq), Message>,
    /// A `GET_CONFIG` that waits for the disk.
    pub(crate) deferred_message: Option<Message>,
    /// What the front end has last read on this connection.
    pub(crate) reported_size_bytes: Option<u64>,
    pub(crate) attachment_id: u64,
    /// The front end has reconnected, and its guest has not been seen running since. See `presence`.
    pub(crate) may_be_paused: bool,
    /// The guest has run in this front end at some time.
    pub(crate) has_run: bool,
    /// An earlier connection or another copy of the guest may have submitted the queues' first requests.
    pub(crate) has_inherited_requests: bool,
    pub(crate) migration: Migration,
    /// Without protocol features, no message enables a queue.
    enables_all_queues: bool,
    /// The front end has named a ring without a memory table.
    has_unknown_rings: bool,
}

impl Device {
    pub fn new(socket: UnixStream, attachment_id: u64, is_read_only: bool) -> Self {
        Self {
            socket,
            is_read_only,
            has_event_index: false,
            memory: GuestMemory::default(),
            queues: Vec::new(),
            backend_channel: None,
            settings: BTreeMap::new(),
            deferred_message: None,
            reported_size_bytes: None,
            attachment_id,
            may_be_paused: true,
            has_run: false,
            has_inherited_requests: true,
            migration: Migration::default(),
            enables_all_queues: false,
            has_unknown_rings: false,
        }
    }

    /// Returns whether the front end has stopped all queues, and so has no request to resend.
    pub fn is_stopped(&self) -> bool {
        self.queues.iter().all(|queue| queue.kick.is_none() && !queue.has_abandoned_requests)
    }

    /// Returns whether the guest has had a queue on this connection.
    pub fn has_had_queues(&self) -> bool {
        self.queues.iter().any(|queue| queue.addresses.is_some())
    }

    /// Returns whether the front end waits for the disk's size, as it does only for a new device.
    pub fn is_awaiting_disk(&self) -> bool {
        self.deferred_message.is_some()
    }

    pub fn has_hangup(&self) -> bool {
        // `poll` always reports a hangup.
        let mut descriptors = [PollFd::new(&self.socket, PollFlags::empty())];
        poll(&mut descriptors, Some(&Timespec::default())) == Ok(1)
    }

    pub(crate) fn has_active_queue(&self) -> bool {
        self.queues.iter().any(|queue| queue.get_active_layout().is_some())
    }

    /// Makes the change that `message` asks for, if any.
    pub(crate) fn apply_message(&mut self, message: &Message) -> Result<(), DeviceError> {
        use FrontendReq::*;
        let mut queue_index = None;
        match message.request {
            // The used ring has the position. The write cache is fixed, since there is none.
            GET_FEATURES
            | GET_PROTOCOL_FEATURES
            | GET_QUEUE_NUM
            | GET_STATUS
            | SET_OWNER
            | RESET_OWNER
            | SET_PROTOCOL_FEATURES
            | SET_VRING_BASE
            | SET_CONFIG => return Ok(()),
            GET_CONFIG => {
                // Only a new device reads the configuration before it has queues.
                if !self.has_had_queues() {
                    (self.may_be_paused, self.has_inherited_requests) = (false, false);
                    self.migration.is_new_device = true;
                }
                return Ok(());
            }
            SET_MEM_TABLE => return self.replace_memory(message),
            SET_FEATURES => self.set_features(message.decode_value::<VhostUserU64>(0)?.value),
            // QEMU clears the status at each pause, so that resets nothing.
            SET_STATUS => _ = message.decode_value::<VhostUserU64>(0)?,
            SET_BACKEND_REQ_FD => self.backend_channel = Some(message.get_file(0)?),
            SET_LOG_BASE => {
                let log: VhostUserLog = message.decode_value(0)?;
                self.memory.set_log(message.get_file(0)?, log.mmap_offset, log.mmap_size)?;
            }
            // QEMU before 9.1 can take this connection for its former one, and so sends no memory table.
            // It aborts if this message fails at the start of a migration.
            SET_VRING_ADDR if self.memory.iter_regions().next().is_none() => {
                self.has_unknown_rings = true;
                return Ok(());
            }
            // After a failure, QEMU reads the position from the ring itself.
            GET_VRING_BASE if self.has_unknown_rings && !self.has_had_queues() => {
                return Err(message.build_error("stops a queue of an earlier connection"));
            }
            SET_VRING_NUM | SET_VRING_ADDR | SET_VRING_ENABLE | SET_VRING_KICK | SET_VRING_CALL
            | SET_VRING_ERR => queue_index = Some(self.change_queue(message)?),
            GET_VRING_BASE => {
                let index = self.select_queue(message)?;
                (self.queues[index].kick, self.queues[index].is_broken) = (None, false);
                self.settings.remove(&(Some(index), SET_VRING_KICK));
                self.queues[index].forget_finished_prefixes();
                // Only a running guest makes the front end start them again.
                self.may_be_paused &= self.queues.iter().any(|queue| queue.kick.is_some());
                return Ok(());
            }
            _ => return Err(message.build_error("is not supported")),
        }
        let files = message.files.first().cloned().into_iter().collect();
        self.settings.insert((queue_index, message.request), Message { files, ..message.clone() });
        Ok(())
    }

    fn set_features(&mut self, features: u64) {
        self.has_event_index = features & 1 << VIRTIO_RING_F_EVENT_IDX != 0;
        let features = VhostUserVirtioFeatures::from_bits_truncate(features);
        let is_logging = features.contains(VhostUserVirtioFeatures::LOG_ALL);
        let was_logging = std::mem::replace(&mut self.memory.is_logging, is_logging);
        // QEMU postpones the end of logging until the guest runs.
        self.may_be_paused &= is_logging || !was_logging;
        self.enables_all_queues = !features.contains(VhostUserVirtioFeatures::PROTOCOL_FEATURES);
    }

    fn replace_memory(&mut self, message: &Message) -> Result<(), DeviceError> {
        self.memory.clear_regions();
        for index in 0..message.decode_value::<VhostUserMemory>(0)?.num_regions as usize {
            let offset = size_of::<VhostUserMemory>() + index * size_of::<VhostUserMemoryRegion>();
            self.memory.add_region(message.decode_value(offset)?, message.get_file(index)?)?;
        }
        Ok(())
    }

    /// Returns the index of the queue that `message` names.
    fn select_queue(&mut self, message: &Message) -> Result<usize, DeviceError> {
        use FrontendReq::{SET_VRING_CALL, SET_VRING_ERR, SET_VRING_KICK};
        let index = match message.request {
            SET_VRING_KICK | SET_VRING_CALL | SET_VRING_ERR => {
                message.decode_value::<VhostUserU64>(0)?.value & !NO_DESCRIPTOR_FLAG
            }
            _ => message.decode_value::<VhostUserVringState>(0)?.index.into(),
        } as usize;
        if index >= MAX_QUEUE_COUNT {
            return Err(message.build_error(&format!("names the queue {index}")));
        } else if index >= self.queues.len() {
            self.queues.resize_with(index + 1, Queue::default);
        }
        Ok(index)
    }

    /// Returns the queue's index.
    fn change_queue(&mut self, message: &Message) -> Result<usize, DeviceError> {
        let index = self.select_queue(message)?;
        let (queue, value) =
            (&mut self.queues[index], message.decode_value::<VhostUserVringState>(0)?.num);
        let take_notifier = || message.files.first().cloned().map(Notifier::from_file).transpose();
        match message.request {
            FrontendReq::SET_VRING_NUM
                if value.is_power_of_two() && value <= MAX_QUEUE_SIZE.into() =>
            {
                queue.size = Some(value as u16);
            }
            FrontendReq::SET_VRING_NUM => {
                return Err(message.build_error(&format!("has the queue size {value}")));
            }
            FrontendReq::SET_VRING_ADDR => {
                let VhostUserVringAddr { descriptor, available, used, .. } =
                    message.decode_value(0)?;
                let translate = |address| {
                    let translated = self.memory.translate_address(address);
                    translated.ok_or_else(|| message.build_error("is outside the memory table"))
                };
                queue.addresses =
                    Some([translate(descriptor)?, translate(available)?, translate(used)?]);
            }
            FrontendReq::SET_VRING_ENABLE => queue.is_enabled = value != 0,
            FrontendReq::SET_VRING_KICK => {
                queue.kick = Some(Notifier::from_file(message.get_file(0)?)?);
                queue.is_enabled |= self.enables_all_queues;
                // The last process may have ended between an answer and its interrupt.
                (queue.is_kicked, queue.needs_interrupt) = (true, true);
                queue.start_indexes = queue.read_driver_indexes(&self.memory, self.has_event_index);
                let was_started = std::mem::replace(&mut queue.was_started, true);
                self.read_presence_lock();
                self.read_completion_marker(index);
                if !was_started {
                    self.check_log_marker(index)?;
                }
            }
            FrontendReq::SET_VRING_ERR => queue.error = take_notifier()?,
            _ => {
                queue.call = take_notifier()?;
                // The front end may no longer read the notifier that has the last interrupt.
                queue.needs_interrupt |= queue.kick.is_some();
            }
        }
        Ok(index)
    }

    /// Follows `apply_message`, and the end of the rings that it has stopped. `GET_CONFIG` requires
    /// `size_bytes`.
    pub(crate) async fn answer_message(
        &mut self,
        message: &Message,
        size_bytes: Option<u64>,
    ) -> Result<(), DeviceError> {
        match message.request {
            FrontendReq::GET_VRING_BASE => self.finish_queue_stop().await?,
            _ => self.update_migration()?,
        }
        let encode_number = |value: u64| value.to_ne_bytes().to_vec();
        let payload = match message.request {
            FrontendReq::GET_FEATURES => {
                encode_number(DEVICE_FEATURES | u64::from(self.is_read_only) << VIRTIO_BLK_F_RO)
            }
            FrontendReq::GET_PROTOCOL_FEATURES => encode_number(PROTOCOL_FEATURES.bits()),
            FrontendReq::GET_QUEUE_NUM => encode_number(MAX_QUEUE_COUNT as u64),
            FrontendReq::GET_STATUS => {
                let status = self.settings.get(&(None, FrontendReq::SET_STATUS));
                status.map_or_else(|| encode_number(0), |it| it.payload.clone())
            }
            FrontendReq::GET_VRING_BASE => {
                let index = self.select_queue(message)?;
                let base = self.queues[index].read_base(&self.memory);
                VhostUserVringState::new(index as u32, base.into()).as_slice().to_vec()
            }
            FrontendReq::GET_CONFIG => {
                self.reported_size_bytes = size_bytes;
                let range: VhostUserConfig = message.decode_value(0)?;
                let mut config =
                    build_config(size_bytes.expect("the disk is open")).as_bytes().to_vec();
                config.resize((range.offset + range.size) as usize, 0);
                [range.as_slice(), &config[range.offset as usize..]].concat()
            }
            request if request == FrontendReq::SET_LOG_BASE || message.needs_acknowledgement => {
                encode_number(0)
            }
            _ => return Ok(()),
        };
        Ok(send_reply(&mut self.socket, message.request, &payload).await?)
    }
}

/// The cache mode is write-through, so a guest sends no flushes unless its user changes that.
fn build_config(size_bytes: u64) -> BlockConfig {
    let block_sectors = (BLOCK_LENGTH / SECTOR_BYTES) as u32;
    let max_sectors = (MAX_REQUEST_BYTES / SECTOR_BYTES) as u32;
    BlockConfig {
        capacity: (size_bytes / SECTOR_BYTES).into(),
        seg_max: MAX_SEGMENT_COUNT.into(),
        blk_size: (SECTOR_BYTES as u32).into(),
        physical_block_exp: block_sectors.ilog2() as u8,
        min_io_size: (block_sectors as u16).into(),
        num_queues: (MAX_QUEUE_COUNT as u16).into(),
        max_discard_sectors: max_sectors.into(),
        max_discard_seg: 1.into(),
        discard_sector_alignment: block_sectors.into(),
        max_write_zeroes_sectors: max_sectors.into(),
        max_write_zeroes_seg: 1.into(),
        write_zeroes_may_unmap: 1,
        ..BlockConfig::default()
    }
}
