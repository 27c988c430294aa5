//! Changes a large share of every volume while the rack is away.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::{
    client::{Client, ClientError},
    load::{LoadError, Target},
    verified_volume::VerifiedVolume,
    verifier::Verifier,
};

const EXTENT_BYTES: u64 = 256 << 10;
const VOLUME_CONCURRENCY: usize = 2;

/// Writes each extent of each target with probability `share`, through a second connection.
pub fn rewrite_volumes(
    targets: &[Target],
    verifiers: &[Arc<Mutex<Verifier>>],
    share: f64,
    is_interrupted: &AtomicBool,
) -> Result<(), LoadError> {
    let is_running = || !is_interrupted.load(Ordering::Relaxed);
    let rewrite_volume = async |index: usize| -> Result<(), ClientError> {
        let client = Client::connect(&targets[index].uri, Duration::ZERO).await?;
        let (size_bytes, mut rng) =
            (client.get_size_bytes(), fastrand::Rng::with_seed(index as u64));
        let extents = (0..size_bytes)
            .step_by(EXTENT_BYTES as usize)
            .take_while(|_| is_running())
            .filter(|_| rng.f64() < share)
            .map(|start| start..size_bytes.min(start + EXTENT_BYTES));
        let volume = VerifiedVolume { client, verifier: verifiers[index].clone() };
        volume.write_ranges(extents).await?;
        volume.client.disconnect().await;
        Ok(())
    };
    let rewrites = stream::iter(0..targets.len()).map(async |index| {
        let uri = targets[index].uri.clone();
        rewrite_volume(index).await.map_err(|error| LoadError::Volume { uri, error })
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(rewrites.buffer_unordered(VOLUME_CONCURRENCY).try_collect())
}
