//! Lost blocks: their ranges as text, and the export of a snapshot that has some.

use std::ops::Range;

use anyhow::{Result, bail};
use bytes::Bytes;
use mirrorvol_api::{ByteRange, VolumeStatus, routes};
use mirrorvol_bench::client::{Client, ClientError};
use mirrorvol_core::block::{BLOCK_LENGTH, split_bytes};
use rustix::io::Errno;

use super::{Context, format::format_count, volume_or_snapshot::VolumeOrSnapshot};

fn format_ranges(ranges: &[ByteRange]) -> String {
    let format_range =
        |it: &ByteRange| format!("\n{} bytes at offset {}", it.length_bytes, it.offset_bytes);
    ranges.iter().map(format_range).collect()
}

pub fn render_volume_losses(volume: &VolumeStatus) -> Option<String> {
    let ranges = &volume.lost_ranges;
    let listed_count: u64 = ranges.iter().map(|it| it.length_bytes.div_ceil(BLOCK_LENGTH)).sum();
    let remainder = match volume.lost_block_count.saturating_sub(listed_count) {
        0 => String::new(),
        count => {
            format!("\nand {count} more, listed once those above are overwritten and scrubbed")
        }
    };
    let blocks = format_count(volume.lost_block_count, "block");
    (volume.lost_block_count > 0).then(|| format!("{blocks}:{}{remainder}", format_ranges(ranges)))
}

pub fn render_snapshot_losses(volume: &VolumeStatus) -> Option<String> {
    let stored_count = volume.lost_snapshot_block_count;
    let summary = (stored_count > 0).then(|| format_count(stored_count, "stored block"));
    let snapshots = volume.unreadable_snapshots.iter().map(|it| {
        format!(
            "{}@{} is unreadable within:{}",
            volume.name,
            it.name,
            format_ranges(&it.lost_ranges)
        )
    });
    let lines = Vec::from_iter(summary.into_iter().chain(snapshots));
    (!lines.is_empty()).then(|| lines.join("\n"))
}

/// The ranges in which an export replaces an unreadable block by zeros. An outage also fails reads,
/// so a failure elsewhere ends the export.
#[derive(Default)]
pub struct SkippableRanges(Vec<ByteRange>);

impl SkippableRanges {
    pub async fn fetch_ranges(
        context: &Context,
        name: &VolumeOrSnapshot,
        skips_corrupt_blocks: bool,
    ) -> Result<Self> {
        match name {
            _ if !skips_corrupt_blocks => Ok(Self::default()),
            VolumeOrSnapshot::Volume(name) => bail!(
                "--skip-corrupt-blocks applies to a snapshot: for the volume itself, use `mirrorvol \
                 replica export {name} --node NODE --output FILE --skip-corrupt-blocks`"
            ),
            VolumeOrSnapshot::Snapshot(name) => {
                let status = context.api.fetch_value(routes::GET_VOLUME, &[&name.volume]).await?;
                let snapshots = status.unreadable_snapshots.into_iter();
                let ranges =
                    snapshots.filter(|it| it.name == name.snapshot).map(|it| it.lost_ranges);
                Ok(Self(ranges.flatten().collect()))
            }
        }
    }

    /// Returns whether a lost block can have caused `error` in a request for `bytes`.
    pub fn explains_error(&self, error: &ClientError, bytes: &Range<u64>) -> bool {
        let overlaps = |it: &ByteRange| {
            it.offset_bytes < bytes.end && bytes.start < it.offset_bytes + it.length_bytes
        };
        matches!(error, &ClientError::Request { errno } if errno == Errno::IO.raw_os_error() as u32)
            && self.0.iter().any(overlaps)
    }

    /// Returns `None` if the read has failed, and `bytes` overlap a lost range.
    async fn try_read(
        &self,
        client: &Client,
        bytes: &Range<u64>,
    ) -> Result<Option<Bytes>, ClientError> {
        match client.read(bytes.start, (bytes.end - bytes.start) as u32).await {
            Err(error) if self.explains_error(&error, bytes) => Ok(None),
            result => result.map(Some),
        }
    }

    pub async fn read_chunk(
        &self,
        client: &Client,
        chunk: Range<u64>,
    ) -> Result<Bytes, ClientError> {
        if let Some(data) = self.try_read(client, &chunk).await? {
            return Ok(data);
        }
        let mut data = Vec::new();
        for block in split_bytes(chunk.clone(), 1) {
            match self.try_read(client, &block).await? {
                Some(content) => data.extend_from_slice(&content),
                None => {
                    eprintln!(
                        "warning: the block at offset {} is lost, and saved as zeros",
                        block.start
                    );
                    data.resize((block.end - chunk.start) as usize, 0);
                }
            }
        }
        Ok(data.into())
    }
}
