//! NBD clients that record every request.
//!
//! Each volume has a client at every gateway, as during a live migration. One is the leader, and
//! another takes its role once no write succeeds. The former leader sends until its next write succeeds.
//! So a volume moves as soon as its owner fails, while the former owner still receives requests.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use fastrand::Rng;
use futures_util::{FutureExt, TryFutureExt, future::try_join_all};
use mirrorvol_bench::{
    client::{Client, ClientError, NbdUri},
    sector::SECTOR_BYTES,
};
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Runtime},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    cluster::RECOVERY_TIMEOUT,
    history::{DISCONNECTION_ERROR, Event, Operation, Recorder, Request, Time},
    wait_until,
};

/// Each slot of a client's queue has one request in flight at most.
const MIXED_SLOT_COUNT: usize = 6;
/// These slots only read, and rarely, so that reads continue while all writes are waiting.
const READER_SLOT_COUNT: usize = 20;
const READER_INTERVAL_FACTOR: u32 = 40;
/// Longer than a gateway's default `io_timeout`.
const REPLY_TIMEOUT: Duration = Duration::from_secs(40);
const DISCONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A client becomes the leader after this long without a successful write.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);
/// Requests go to a range of this size, so that they overlap and most regions stay clean.
const WINDOW_SECTOR_COUNT: u64 = 512;
const REQUESTS_PER_WINDOW: u64 = 100;
const SEQUENTIAL_SECTOR_COUNT: u64 = 2048;
const BULK_SLOT_COUNT: usize = 32;
/// Bounds the checker's time and memory.
const MAX_BULK_REQUESTS_PER_SLOT: usize = 500;

/// One volume, from its creation to its deletion.
pub struct Volume {
    pub index: u64,
    /// One for each gateway.
    pub uris: Vec<NbdUri>,
    pub recorder: Arc<Recorder>,
    /// The mean wait between a reply and the next request of each mixed slot.
    pub request_interval: Duration,
    pub progress: Progress,
}

#[derive(Default)]
pub struct Progress {
    request_count: AtomicU64,
    /// The start of the newest acknowledged write.
    last_write_start: AtomicU64,
    pub(crate) leader_index: AtomicUsize,
    /// The leader keeps its role, and ends no working connection.
    pub(crate) is_pinned: AtomicBool,
    /// All clients send, so the volume moves back and forth.
    pub is_migrating: AtomicBool,
}

impl Progress {
    pub fn has_written_since(&self, time: Time) -> bool {
        self.last_write_start.load(Ordering::Relaxed) > time
    }

    fn should_send(&self, gateway_index: usize) -> bool {
        self.leader_index.load(Ordering::Relaxed) == gateway_index
            || self.is_migrating.load(Ordering::Relaxed)
    }

    fn wait_until_sending(&self, gateway_index: usize, stop: &CancellationToken) {
        let (mut last_write_start, mut deadline) = (0, Instant::now() + STALL_TIMEOUT);
        while !self.should_send(gateway_index) && !stop.is_cancelled() {
            if self.has_written_since(last_write_start) || self.is_pinned.load(Ordering::Relaxed) {
                last_write_start = self.last_write_start.load(Ordering::Relaxed);
                deadline = Instant::now() + STALL_TIMEOUT;
            } else if Instant::now() >= deadline {
                self.leader_index.store(gateway_index, Ordering::Relaxed);
            }
            thread::sleep(RECONNECT_INTERVAL);
        }
    }
}

/// Dropping it stops the clients, and waits until their requests are recorded.
pub struct Clients {
    stop: CancellationToken,
    threads: Vec<JoinHandle<()>>,
}

impl Drop for Clients {
    fn drop(&mut self) {
        self.request_stop();
        self.threads.drain(..).for_each(|thread| thread.join().expect("a client panicked"));
    }
}

impl Clients {
    pub fn start(volume: &Arc<Volume>, random: &mut Rng) -> Self {
        let stop = CancellationToken::new();
        let spawn_client = |gateway_index| {
            let (volume, stop, mut random) = (volume.clone(), stop.clone(), random.fork());
            thread::spawn(move || {
                let mut unanswered = Vec::new();
                volume.progress.wait_until_sending(gateway_index, &stop);
                while !stop.is_cancelled() {
                    let session = WorkloadConnection::new(&volume, gateway_index);
                    build_runtime().block_on(session.run_load(&stop, &mut unanswered, &mut random));
                    let is_standby = session.standby.is_cancelled();
                    unanswered.extend(session.fail_outstanding_requests());
                    if is_standby {
                        volume.progress.wait_until_sending(gateway_index, &stop);
                    }
                    thread::sleep(RECONNECT_INTERVAL);
                }
            })
        };
        let threads = (0..volume.uris.len()).map(spawn_client).collect();
        Self { stop, threads }
    }

    pub fn request_stop(&self) {
        self.stop.cancel();
    }
}

/// A connection has a runtime of its own, because dropping that closes the socket synchronously.
pub(crate) fn build_runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().expect("cannot create a runtime")
}

fn choose_operation(random: &mut Rng) -> Operation {
    match random.u8(..100) {
        0..40 => Operation::Read,
        40..97 => Operation::Write,
        97..99 => Operation::WriteZeroes,
        _ => Operation::Trim,
    }
}

impl Volume {
    /// Reads and records every sector, and returns the data.
    pub fn read_all_sectors(&self) -> Result<Vec<u8>> {
        let mut attempt_count = 0;
        wait_until(&format!("volume {} is readable", self.index), RECOVERY_TIMEOUT, || {
            attempt_count += 1;
            self.access_all_sectors(attempt_count % self.uris.len(), Operation::Read)
        })
    }

    /// Writes and records every sector, through the leader's gateway.
    pub(crate) fn write_all_sectors(&self) -> Result<()> {
        let gateway_index = self.progress.leader_index.load(Ordering::Relaxed);
        wait_until(&format!("volume {} is writable", self.index), RECOVERY_TIMEOUT, || {
            self.access_all_sectors(gateway_index, Operation::Write).map(drop)
        })
    }

    /// Sends large requests without pauses through the leader's gateway, until `duration` has passed,
    /// the connection fails or another client leads.
    pub(crate) fn run_bulk_load(&self, duration: Duration, random: &mut Rng) {
        let gateway_index = self.progress.leader_index.load(Ordering::Relaxed);
        let session = WorkloadConnection::new(self, gateway_index);
        // The history has every failure.
        build_runtime().block_on(session.run_bulk_load(Instant::now() + duration, random)).ok();
        session.fail_outstanding_requests();
    }

    fn access_all_sectors(&self, gateway_index: usize, operation: Operation) -> Result<Vec<u8>> {
        let session = WorkloadConnection::new(self, gateway_index);
        let result = build_runtime().block_on(session.access_all_sectors(operation));
        session.fail_outstanding_requests();
        result
    }

    pub(crate) fn record_required_refusal(&self, interval: Range<Time>) {
        self.recorder.record_event(&Event::RequiredRefusal { volume_index: self.index, interval });
    }

    fn choose_sectors(
        &self,
        operation: Operation,
        sector_count: u64,
        random: &mut Rng,
    ) -> Range<u64> {
        let request_index = self.progress.request_count.fetch_add(1, Ordering::Relaxed);
        let mut window = request_index / REQUESTS_PER_WINDOW;
        if operation == Operation::Read && random.bool() {
            window = window.saturating_sub(1 << random.u8(..7));
        }
        let window_start = Rng::with_seed(window ^ self.index << 32).u64(..sector_count / 8) * 8;
        let (alignment, length) = match random.u8(..100) {
            0..55 => (8, 8),
            55..80 => (1, random.u64(1..24)),
            80..99 => (8, 8 * random.u64(2..=16)),
            // A gateway splits these.
            _ => (1, random.u64(513..800)),
        };
        let offset = random.u64(..WINDOW_SECTOR_COUNT / alignment) * alignment;
        let start = (window_start + offset) % sector_count;
        start..sector_count.min(start + length)
    }
}

/// One connection.
struct WorkloadConnection<'a> {
    volume: &'a Volume,
    gateway_index: usize,
    connection_id: u64,
    outstanding: Mutex<BTreeMap<Time, Request>>,
    /// Cancelled when a write succeeds although another client is the leader.
    standby: CancellationToken,
}

impl<'a> WorkloadConnection<'a> {
    fn new(volume: &'a Volume, gateway_index: usize) -> Self {
        let connection_id = volume.recorder.read_clock();
        let (outstanding, standby) = Default::default();
        Self { volume, gateway_index, connection_id, outstanding, standby }
    }

    async fn connect_client(&self) -> Result<Client> {
        let uri = &self.volume.uris[self.gateway_index];
        Ok(timeout(REPLY_TIMEOUT, Client::connect(uri, Duration::ZERO)).await??)
    }

    /// Ends with a failure, or after a random time with or without a clean disconnect.
    async fn run_load(
        &self,
        stop: &CancellationToken,
        unanswered: &mut Vec<Request>,
        random: &mut Rng,
    ) {
        let Some(Ok(client)) = stop.run_until_cancelled(self.connect_client()).await else {
            return;
        };
        let sector_count = client.get_size_bytes() / SECTOR_BYTES as u64;
        let (lifetime, is_clean) = (Duration::from_millis(random.u64(..40_000)), random.bool());
        let is_ending = CancellationToken::new();
        let run_slot = async |is_reader: bool,
                              mut random: Rng,
                              mut resent: Option<Request>|
               -> Result<()> {
            let interval =
                self.volume.request_interval * if is_reader { READER_INTERVAL_FACTOR } else { 1 };
            while !is_ending.is_cancelled() {
                let (operation, sectors) = match resent.take() {
                    Some(request) => (request.operation, request.sectors),
                    None => {
                        let operation =
                            if is_reader { Operation::Read } else { choose_operation(&mut random) };
                        (
                            operation,
                            self.volume.choose_sectors(operation, sector_count, &mut random),
                        )
                    }
                };
                self.send_request(&client, operation, sectors).await?;
                sleep(interval.mul_f64(2.0 * random.f64())).await;
            }
            Ok(())
        };
        let slots = try_join_all(
            (0..MIXED_SLOT_COUNT + READER_SLOT_COUNT)
                .map(|index| run_slot(index >= MIXED_SLOT_COUNT, random.fork(), unanswered.pop())),
        );
        let await_lifetime = async {
            sleep(lifetime).await;
            while self.volume.progress.is_pinned.load(Ordering::Relaxed) {
                sleep(RECONNECT_INTERVAL).await;
            }
        };
        let run_timer = async {
            stop.run_until_cancelled(self.standby.run_until_cancelled(await_lifetime)).await;
            if is_clean {
                is_ending.cancel();
                sleep(DISCONNECT_TIMEOUT).await;
            }
        };
        tokio::select! {
            _ = slots.and_then(|_| client.disconnect().map(Ok)) => {}
            () = run_timer => {}
        }
        client.abort_connection();
    }

    async fn run_bulk_load(&self, deadline: Instant, random: &mut Rng) -> Result<()> {
        let client = self.connect_client().await?;
        let sector_count = client.get_size_bytes() / SECTOR_BYTES as u64;
        let run_slot = async |mut random: Rng| -> Result<()> {
            for _ in 0..MAX_BULK_REQUESTS_PER_SLOT {
                if Instant::now() >= deadline || self.standby.is_cancelled() {
                    break;
                }
                let (operation, max_length) = match random.u8(..100) {
                    0..40 => (Operation::Read, 512),
                    40..96 => (Operation::Write, 512),
                    96..99 => (Operation::Trim, 4096),
                    _ => (Operation::WriteZeroes, 4096),
                };
                let start = random.u64(..sector_count);
                let end = sector_count.min(start + random.u64(1..=max_length));
                self.send_request(&client, operation, start..end).await?;
            }
            Ok(())
        };
        try_join_all((0..BULK_SLOT_COUNT).map(|_| run_slot(random.fork()))).await?;
        Ok(timeout(REPLY_TIMEOUT, client.disconnect()).await?)
    }

    async fn access_all_sectors(&self, operation: Operation) -> Result<Vec<u8>> {
        let client = self.connect_client().await?;
        let sector_count = client.get_size_bytes() / SECTOR_BYTES as u64;
        let mut data = Vec::new();
        for start in (0..sector_count).step_by(SEQUENTIAL_SECTOR_COUNT as usize) {
            let sectors = start..sector_count.min(start + SEQUENTIAL_SECTOR_COUNT);
            match self.send_request(&client, operation, sectors).await? {
                Some(part) => data.extend(part),
                None => bail!("{operation:?} at sector {start} failed"),
            }
        }
        timeout(REPLY_TIMEOUT, client.disconnect()).await?;
        Ok(data)
    }

    /// Returns the reply's data, `None` for an error reply, and `Err` if no reply arrived.
    async fn send_request(
        &self,
        client: &Client,
        operation: Operation,
        sectors: Range<u64>,
    ) -> Result<Option<Vec<u8>>> {
        let Volume { recorder, progress, .. } = self.volume;
        let mut request = Request {
            volume_index: self.volume.index,
            gateway_index: self.gateway_index,
            connection_id: self.connection_id,
            operation,
            sectors,
            start: recorder.read_clock(),
            end: 0,
            error: None,
            contents: Vec::new(),
        };
        self.outstanding.lock().insert(request.start, request.clone());
        let (offset, length) = (request.get_offset_bytes(), request.get_length_bytes());
        let exchange = async {
            match operation {
                Operation::Read => return client.read(offset, length).await.map(Vec::from),
                Operation::Write => client.write(offset, request.generate_data().into()).await?,
                Operation::WriteZeroes => client.write_zeroes(offset, length).await?,
                Operation::Trim => client.trim(offset, length).await?,
            }
            Ok(Vec::new())
        };
        let result = timeout(REPLY_TIMEOUT, exchange).await?;
        request.end = recorder.read_clock();
        match &result {
            Ok(data) if operation == Operation::Read => request.decode_contents(data),
            Ok(_) => {
                progress.last_write_start.fetch_max(request.start, Ordering::Relaxed);
                if !progress.should_send(self.gateway_index) {
                    self.standby.cancel();
                }
            }
            Err(ClientError::Request { errno }) => request.error = Some(format!("errno {errno}")),
            // The checker rejects a successful read without contents.
            Err(ClientError::Protocol(_)) => request.operation = Operation::Read,
            Err(error) => return Err(error.clone().into()),
        }
        self.outstanding.lock().remove(&request.start);
        recorder.record_event(&Event::Request(request));
        Ok(result.ok())
    }

    /// The connection must be closed.
    fn fail_outstanding_requests(self) -> Vec<Request> {
        let mut requests: Vec<_> = self.outstanding.into_inner().into_values().collect();
        for request in &mut requests {
            request.end = self.volume.recorder.read_clock();
            request.error = Some(DISCONNECTION_ERROR.into());
            self.volume.recorder.record_event(&Event::Request(request.clone()));
        }
        requests
    }
}
