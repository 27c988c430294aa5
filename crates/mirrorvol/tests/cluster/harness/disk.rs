//! A blocking NBD connection whose reads are verified against the volume's whole history.

use std::{
    ops::Range,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use mirrorvol_bench::{
    client::{Client, ClientError, NbdUri},
    verified_volume::VerifiedVolume,
    verifier::{InitialContent, Verifier},
};
use parking_lot::Mutex;
use tokio::{runtime::Runtime, task::JoinHandle};

use super::{BLOCK_BYTES, TIMEOUT, TestCluster, wait_until};

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
});

/// It never reconnects. Dropping it closes the connection.
pub struct Disk {
    pub volume: VerifiedVolume,
}

impl TestCluster {
    /// Connects through `gateway-0`, and retries until the volume is served.
    #[track_caller]
    pub fn attach(&self, volume: &str) -> Disk {
        wait_until(&format!("{volume} is attached"), || self.try_attach("gateway-0", volume))
    }

    /// Makes one attempt. The history assumes that only `Disk` and `Load` write to the volume.
    pub fn try_attach(&self, gateway: &str, volume: &str) -> Result<Disk, ClientError> {
        self.try_attach_uri(&self.get_uri(gateway, volume), volume)
    }

    /// Like `try_attach`, through any export of `volume`.
    pub fn try_attach_uri(&self, uri: &NbdUri, volume: &str) -> Result<Disk, ClientError> {
        let client = Disk::block_on(Client::connect(uri, Duration::ZERO))?;
        let create_verifier =
            || Arc::new(Mutex::new(Verifier::new(fastrand::u64(..), 0, InitialContent::Zeros)));
        let verifier =
            self.verifiers.lock().entry(volume.to_owned()).or_insert_with(create_verifier).clone();
        Ok(Disk { volume: VerifiedVolume { client, verifier } })
    }

    /// Disconnects, and waits until the gateway has released the volume.
    #[track_caller]
    pub fn detach(&self, volume: &str, disk: Disk) {
        Disk::block_on(disk.volume.client.disconnect());
        self.wait_for_status(volume, "has no owner", |status| status.owner.is_none());
    }
}

impl Disk {
    #[track_caller]
    pub fn block_on<T>(future: impl Future<Output = T>) -> T {
        RUNTIME
            .block_on(async { tokio::time::timeout(TIMEOUT, future).await })
            .expect("the NBD request hung")
    }

    /// Writes fresh, self-describing data.
    #[track_caller]
    pub fn write(&self, range: Range<u64>) {
        Self::block_on(self.volume.write_ranges([range])).unwrap();
    }

    /// Writes the listed blocks, pipelined.
    #[track_caller]
    pub fn write_blocks(&self, block_indexes: impl IntoIterator<Item = u64>) {
        let get_range = |index| index * BLOCK_BYTES..(index + 1) * BLOCK_BYTES;
        Self::block_on(self.volume.write_ranges(block_indexes.into_iter().map(get_range))).unwrap();
    }

    /// Starts `write` in the background. Pass the result to `block_on`.
    pub fn spawn_write(&self, range: Range<u64>) -> JoinHandle<Result<(), ClientError>> {
        let volume = self.volume.clone();
        RUNTIME.spawn(async move { volume.write_ranges([range]).await })
    }

    #[track_caller]
    pub fn verify_range(&self, range: Range<u64>) {
        Self::block_on(self.volume.read_ranges([range])).unwrap();
    }

    /// Reads and verifies every block that any connection has written.
    #[track_caller]
    pub fn verify_writes(&self) {
        let ranges = self.volume.verifier.lock().get_written_ranges();
        assert!(!ranges.is_empty(), "nothing was written");
        Self::block_on(self.volume.read_ranges(ranges)).unwrap();
    }

    /// Writes a constant byte, outside the verified history.
    #[track_caller]
    pub fn fill_range(&self, range: Range<u64>, byte: u8) {
        let data = vec![byte; (range.end - range.start) as usize];
        Self::block_on(self.volume.client.write(range.start, data.into())).unwrap();
    }

    /// Reads without verification.
    #[track_caller]
    pub fn read_range(&self, range: Range<u64>) -> Bytes {
        Self::block_on(self.volume.client.read(range.start, (range.end - range.start) as u32))
            .unwrap()
    }
}
