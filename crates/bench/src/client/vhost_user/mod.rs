//! The client's task for a vhost-user-blk socket. It is both the front end and the guest's driver.
//!
//! Its requests stay in the queues while it reconnects, and the next back end continues them.

pub mod driver;

use std::{collections::VecDeque, io, path::PathBuf, time::Duration};

use bytes::Bytes;
use mirrorvol_nbd::protocol as nbd;
use mirrorvol_vhost::protocol::*;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};
use zerocopy::IntoBytes;

use self::driver::{
    ControlChannel, DRIVER_FEATURES, FREE_ADDRESS, GuestDriver, QUEUE_COUNT, QUEUE_SIZE,
};
use super::{
    ClientError, MAX_PAYLOAD_BYTES, QUEUE_CAPACITY,
    connection::{RECONNECT_INTERVAL, Request},
};

/// Each request occupies a slot: one head of one queue, and a fixed part of the sparse memory.
const SLOT_COUNT: usize = QUEUE_COUNT * QUEUE_SIZE as usize;
/// The last slots hold the requests above `SMALL_DATA_BYTES`.
const FIRST_LARGE_SLOT: usize = SLOT_COUNT - 32;
const SMALL_DATA_BYTES: u64 = 64 << 10;
/// An indirect table of three descriptors, and then these.
const CONTROL_BYTES: u64 = 128;
const HEADER_OFFSET: u64 = 48;
const RANGE_OFFSET: u64 = 64;
const STATUS_OFFSET: u64 = 80;

fn locate_control(slot: usize) -> u64 {
    FREE_ADDRESS + slot as u64 * CONTROL_BYTES
}

fn locate_data(slot: usize) -> u64 {
    locate_control(SLOT_COUNT)
        + slot.min(FIRST_LARGE_SLOT) as u64 * SMALL_DATA_BYTES
        + slot.saturating_sub(FIRST_LARGE_SLOT) as u64 * u64::from(MAX_PAYLOAD_BYTES)
}

pub struct Guest {
    path: PathBuf,
    driver: GuestDriver,
    /// By slot.
    outstanding: Vec<Option<Request>>,
    /// The small ones and the large ones.
    free_slots: [Vec<usize>; 2],
    unsent: VecDeque<Request>,
}

impl Guest {
    fn new(path: PathBuf) -> io::Result<Self> {
        let free_slots =
            [0..FIRST_LARGE_SLOT, FIRST_LARGE_SLOT..SLOT_COUNT].map(|it| it.rev().collect());
        let outstanding = (0..SLOT_COUNT).map(|_| None).collect();
        let driver = GuestDriver::new(locate_data(SLOT_COUNT))?;
        Ok(Self { path, driver, outstanding, free_slots, unsent: VecDeque::new() })
    }

    /// Also returns the disk's size, and whether it is read-only.
    pub async fn connect(path: PathBuf) -> Result<(Self, ControlChannel, u64, bool), ClientError> {
        let (channel, is_read_only) = ControlChannel::connect(&path).await?;
        let config = channel.read_config().await.map_err(|error| {
            ClientError::Refused(format!("{error}; the gateway's log has the reason"))
        })?;
        let guest = Self::new(path)?;
        guest.driver.start_queues(&channel, DRIVER_FEATURES).await?;
        Ok((guest, channel, config.capacity.get() * SECTOR_BYTES, is_read_only))
    }

    pub async fn run_connection(
        mut self,
        mut channel: ControlChannel,
        reconnect_timeout: Duration,
        mut receiver: mpsc::Receiver<Request>,
    ) {
        loop {
            let error = match self.exchange_requests(&channel, &mut receiver).await {
                Ok(()) if self.has_disconnect() => return drop(channel.disconnect().await),
                Ok(()) => return,
                Err(error) => error,
            };
            drop(channel);
            self.complete_answered();
            if reconnect_timeout.is_zero() {
                return drop(self.fail_requests(error.into()));
            }
            match self.reconnect(reconnect_timeout, &mut receiver).await {
                Some(new_channel) => channel = new_channel,
                None => return,
            }
        }
    }

    fn has_disconnect(&self) -> bool {
        self.unsent.iter().any(|request| request.command == nbd::CMD_DISC)
    }

    /// Returns `Ok` once the client is dropped, or its disconnection is the only request.
    async fn exchange_requests(
        &mut self,
        channel: &ControlChannel,
        receiver: &mut mpsc::Receiver<Request>,
    ) -> io::Result<()> {
        let interrupts = self.driver.watch_interrupts()?;
        let (mut close, mut arrived) = (std::pin::pin!(channel.wait_until_closed()), Vec::new());
        loop {
            self.complete_answered();
            self.send_requests()?;
            if self.free_slots.iter().map(Vec::len).sum::<usize>() == SLOT_COUNT
                && self.has_disconnect()
            {
                return Ok(());
            }
            tokio::select! {
                biased;
                count = receiver.recv_many(&mut arrived, QUEUE_CAPACITY), if self.unsent.is_empty() => {
                    if count == 0 {
                        return Ok(());
                    }
                    self.unsent.extend(arrived.drain(..));
                }
                readiness = interrupts.readable() => readiness?.clear_ready(),
                result = &mut close => return result.and(Err(io::ErrorKind::UnexpectedEof.into())),
            }
        }
    }

    fn send_requests(&mut self) -> io::Result<()> {
        while let Some(request) = self.unsent.front().filter(|it| it.command != nbd::CMD_DISC) {
            let has_data = matches!(request.command, nbd::CMD_READ | nbd::CMD_WRITE);
            let length_bytes = u64::from(request.length_bytes);
            let is_valid = (request.offset_bytes | length_bytes).is_multiple_of(SECTOR_BYTES)
                && !(has_data && request.length_bytes > MAX_PAYLOAD_BYTES);
            let slot = self.free_slots[usize::from(has_data && length_bytes > SMALL_DATA_BYTES)]
                .pop_if(|_| is_valid);
            if is_valid && slot.is_none() {
                break;
            }
            let request = self.unsent.pop_front().expect("it is the first");
            match slot {
                Some(slot) => self.send_request(slot, request),
                None => request.complete(Err(ClientError::Request { errno: nbd::EINVAL })),
            }
        }
        self.driver.publish_requests()
    }

    fn send_request(&mut self, slot: usize, mut request: Request) {
        let (control, sector) =
            (locate_control(slot), (request.offset_bytes / SECTOR_BYTES).into());
        let write_range = |flags: u32| {
            let sector_count = (request.length_bytes / SECTOR_BYTES as u32).into();
            let range = SectorRange { sector, sector_count, flags: flags.into() };
            self.driver.write_bytes(control + RANGE_OFFSET, range.as_bytes());
            (control + RANGE_OFFSET, size_of::<SectorRange>() as u32, false)
        };
        let (request_type, data) = match request.command {
            nbd::CMD_READ => (VIRTIO_BLK_T_IN, (locate_data(slot), request.length_bytes, true)),
            nbd::CMD_WRITE => {
                self.driver.write_bytes(locate_data(slot), &std::mem::take(&mut request.payload));
                (VIRTIO_BLK_T_OUT, (locate_data(slot), request.length_bytes, false))
            }
            nbd::CMD_TRIM => (VIRTIO_BLK_T_DISCARD, write_range(0)),
            nbd::CMD_WRITE_ZEROES => {
                (VIRTIO_BLK_T_WRITE_ZEROES, write_range(VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP))
            }
            nbd::CMD_FLUSH => (VIRTIO_BLK_T_FLUSH, (0, 0, false)),
            command => unreachable!("virtio-blk has no equivalent of the command {command}"),
        };
        let header =
            RequestHeader { request_type: request_type.into(), reserved: 0.into(), sector };
        self.driver.write_bytes(control + HEADER_OFFSET, header.as_bytes());
        self.driver.write_bytes(control + STATUS_OFFSET, &[u8::MAX]);
        let header = (control + HEADER_OFFSET, size_of::<RequestHeader>() as u32, false);
        let table =
            self.driver.write_table(control, &[header, data, (control + STATUS_OFFSET, 1, true)]);
        let queue_size = usize::from(QUEUE_SIZE);
        self.driver.add_request(slot / queue_size, (slot % queue_size) as u16, table);
        self.outstanding[slot] = Some(request);
    }

    fn complete_answered(&mut self) {
        for queue_index in 0..QUEUE_COUNT {
            while let Some(head) = self.driver.take_answer(queue_index) {
                let slot = queue_index * usize::from(QUEUE_SIZE) + usize::from(head);
                let request =
                    self.outstanding[slot].take().expect("the device answers a request once");
                let status = self.driver.read_bytes(locate_control(slot) + STATUS_OFFSET, 1)[0];
                let result = match (status.into(), request.command) {
                    (VIRTIO_BLK_S_OK, nbd::CMD_READ) => Ok(self
                        .driver
                        .read_bytes(locate_data(slot), request.length_bytes as usize)
                        .into()),
                    (VIRTIO_BLK_S_OK, _) => Ok(Bytes::new()),
                    (VIRTIO_BLK_S_IOERR, _) => Err(ClientError::Request { errno: nbd::EIO }),
                    _ => Err(ClientError::Protocol("an answer has an unexpected status")),
                };
                request.complete(result);
                self.free_slots[usize::from(slot >= FIRST_LARGE_SLOT)].push(slot);
            }
        }
    }

    /// Resets the device, so that no later back end finds the requests.
    fn fail_requests(&mut self, error: ClientError) -> io::Result<()> {
        let Self { outstanding, unsent, .. } =
            std::mem::replace(self, Self::new(self.path.clone())?);
        outstanding
            .into_iter()
            .flatten()
            .chain(unsent)
            .for_each(|it| it.complete(Err(error.clone())));
        Ok(())
    }

    /// Returns `None` once the client is dropped or disconnects.
    async fn reconnect(
        &mut self,
        reconnect_timeout: Duration,
        receiver: &mut mpsc::Receiver<Request>,
    ) -> Option<ControlChannel> {
        let deadline = Instant::now() + reconnect_timeout;
        while !receiver.is_closed() && !self.has_disconnect() {
            let attempt = async {
                let (channel, _) = ControlChannel::connect(&self.path).await?;
                self.driver.start_queues(&channel, DRIVER_FEATURES).await.map(|()| channel)
            };
            let error = match timeout(reconnect_timeout, attempt).await {
                Ok(Ok(channel)) => return Some(channel),
                Ok(Err(error)) => error,
                Err(elapsed) => elapsed.into(),
            };
            self.unsent.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
            if Instant::now() >= deadline && !self.has_disconnect() {
                self.fail_requests(error.into()).ok()?;
            }
            sleep(RECONNECT_INTERVAL).await;
        }
        None
    }
}
