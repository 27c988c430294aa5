//! An NBD client that writes self-describing data and verifies every read.

use std::{ops::Range, sync::Arc};

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::{
    client::{Client, ClientError},
    verifier::{Verifier, WrongAnswer},
};

const BULK_REQUEST_BYTES: u64 = 256 << 10;
const BULK_DEPTH: usize = 16;

#[derive(Clone, Debug, thiserror::Error)]
pub enum VerifiedIoError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error("wrong answer: {0}")]
    WrongAnswer(#[from] WrongAnswer),
}

/// Several of these may share one `verifier`, to follow a volume across connections.
#[derive(Clone)]
pub struct VerifiedVolume {
    pub client: Client,
    pub verifier: Arc<Mutex<Verifier>>,
}

/// Runs `request(offset_bytes, length_bytes)` over `ranges`, pipelined, until the first error.
async fn run_bulk_requests<E, F: Future<Output = Result<(), E>>>(
    ranges: impl IntoIterator<Item = Range<u64>>,
    request: impl Fn(u64, u32) -> F,
) -> Result<(), E> {
    let parts = ranges.into_iter().flat_map(|range| {
        let end = range.end;
        range
            .step_by(BULK_REQUEST_BYTES as usize)
            .map(move |start| (start, (end - start).min(BULK_REQUEST_BYTES) as u32))
    });
    stream::iter(parts)
        .map(|(offset_bytes, length_bytes)| request(offset_bytes, length_bytes))
        .buffer_unordered(BULK_DEPTH)
        .try_collect()
        .await
}

impl VerifiedVolume {
    pub async fn write(&self, offset_bytes: u64, length_bytes: u32) -> Result<(), ClientError> {
        let (write, data) = self.verifier.lock().begin_write(offset_bytes, length_bytes);
        self.client.write(offset_bytes, data.into()).await?;
        self.verifier.lock().acknowledge_write(write);
        Ok(())
    }

    /// Expects zeros afterwards, which mirrorvol promises and NBD does not.
    pub async fn trim(&self, offset_bytes: u64, length_bytes: u32) -> Result<(), ClientError> {
        let trim = self.verifier.lock().begin_trim(offset_bytes, length_bytes);
        self.client.trim(offset_bytes, length_bytes).await?;
        self.verifier.lock().acknowledge_write(trim);
        Ok(())
    }

    pub async fn read(&self, offset_bytes: u64, length_bytes: u32) -> Result<(), VerifiedIoError> {
        let read = self.verifier.lock().begin_read(offset_bytes, length_bytes);
        let data = self.client.read(offset_bytes, length_bytes).await?;
        Ok(self.verifier.lock().verify_read(read, &data)?)
    }

    pub async fn write_ranges(
        &self,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> Result<(), ClientError> {
        run_bulk_requests(ranges, |offset_bytes, length_bytes| {
            self.write(offset_bytes, length_bytes)
        })
        .await
    }

    pub async fn read_ranges(
        &self,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> Result<(), VerifiedIoError> {
        run_bulk_requests(ranges, |offset_bytes, length_bytes| {
            self.read(offset_bytes, length_bytes)
        })
        .await
    }

    /// Writes the initial content that `InitialContent::Prefilled` expects, using no memory.
    pub async fn prefill_ranges(
        &self,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> Result<(), ClientError> {
        run_bulk_requests(ranges, |offset_bytes, length_bytes| {
            let data = self.verifier.lock().generate_prefill(offset_bytes, length_bytes);
            self.client.write(offset_bytes, data.into())
        })
        .await?;
        self.client.flush().await
    }
}
