//! Chooses each request's operation, offset and size.

use std::ops::Range;

use rand::{RngExt, rngs::SmallRng};
use rand_distr::{Distribution, Zipf, weighted::WeightedIndex};
use serde::Serialize;

use super::LoadError;
use crate::{
    client::MAX_PAYLOAD_BYTES, report::Operation, sector::SECTOR_BYTES, verifier::BLOCK_BYTES,
};

/// A prime above every block count, so multiplying by it permutes the blocks.
const SCATTER_PRIME: u128 = 11_400_714_819_323_198_549;
/// The log of [`Pattern::log_share`] is a ring at the start of the working set.
const LOG_BYTES: u64 = 4 << 20;
const LOG_APPEND_BYTES: [u32; 2] = [4 << 10, 8 << 10];
const TRIM_BYTES: u64 = 32 << 20;

#[derive(Clone, Debug, Serialize)]
pub struct Pattern {
    /// Request sizes in bytes, each with its weight.
    pub sizes: Vec<(u32, f64)>,
    pub read_share: f64,
    /// The share of requests that append 4 or 8 KiB to a log and flush it.
    pub log_share: f64,
    /// The share of requests that trim 32 MiB, or an extent if that is smaller.
    pub trim_share: f64,
    /// In an open loop, the other writes arrive in batches of 1 to this many.
    pub max_batch_count: u32,
    /// The share of requests that start 512 to 3,584 bytes into a block.
    pub misaligned_share: f64,
    /// The Zipf exponent within a volume. 0 is uniform.
    pub block_skew: f64,
    pub is_sequential: bool,
    /// The bytes of each volume that requests touch. `None` is the whole volume.
    pub working_set_bytes: Option<u64>,
    /// Splits the working set into extents of this size, spread evenly over the volume.
    pub extent_bytes: Option<u64>,
}

impl Default for Pattern {
    fn default() -> Self {
        Self {
            sizes: vec![(4096, 1.0)],
            read_share: 0.0,
            log_share: 0.0,
            trim_share: 0.0,
            max_batch_count: 1,
            misaligned_share: 0.0,
            block_skew: 0.0,
            is_sequential: false,
            working_set_bytes: None,
            extent_bytes: None,
        }
    }
}

impl Pattern {
    /// Returns the arrivals of each of [`REQUEST_KINDS`] for one request of any kind.
    fn get_arrival_weights(&self, max_batch_count: u32) -> [f64; 4] {
        let write_share = (1.0 - self.read_share - self.log_share - self.trim_share).max(0.0);
        let mean_batch_count = (1.0 + f64::from(max_batch_count)) / 2.0;
        [self.read_share, self.log_share, self.trim_share, write_share / mean_batch_count]
    }

    /// Returns the rate of [`RequestSource::generate_batch`] that yields `request_rate`.
    pub fn get_batch_rate(&self, request_rate: f64) -> f64 {
        request_rate * self.get_arrival_weights(self.max_batch_count).iter().sum::<f64>()
    }
}

#[derive(Clone, Copy, PartialEq)]
enum RequestKind {
    Read,
    LogAppend,
    Trim,
    Write,
}

const REQUEST_KINDS: [RequestKind; 4] =
    [RequestKind::Read, RequestKind::LogAppend, RequestKind::Trim, RequestKind::Write];

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub operation: Operation,
    pub offset_bytes: u64,
    pub length_bytes: u32,
    pub needs_flush: bool,
}

/// Equal, evenly spaced extents of whole blocks. No request crosses an extent's end.
#[derive(Clone, Copy)]
pub struct WorkingSet {
    extent_bytes: u64,
    extent_count: u64,
    stride_bytes: u64,
}

impl WorkingSet {
    pub fn list_extents(self) -> impl Iterator<Item = Range<u64>> {
        (0..self.extent_count).map(move |index| {
            index * self.stride_bytes..index * self.stride_bytes + self.extent_bytes
        })
    }

    fn get_size_bytes(self) -> u64 {
        self.extent_bytes * self.extent_count
    }
}

pub struct RequestSource {
    pattern: Pattern,
    pub working_set: WorkingSet,
    size_distribution: WeightedIndex<f64>,
    rank_distribution: Zipf<f64>,
    /// The next sequential position within the working set.
    cursor_bytes: u64,
    log_cursor_bytes: u64,
    rng: SmallRng,
}

fn round_down_to_block(bytes: u64) -> u64 {
    bytes - bytes % BLOCK_BYTES
}

impl RequestSource {
    pub fn new(pattern: &Pattern, volume_bytes: u64, rng: SmallRng) -> Result<Self, LoadError> {
        let total_bytes =
            round_down_to_block(pattern.working_set_bytes.unwrap_or(u64::MAX).min(volume_bytes));
        let extent_bytes =
            round_down_to_block(pattern.extent_bytes.unwrap_or(u64::MAX).min(total_bytes));
        let misalignment_bytes = if pattern.misaligned_share > 0.0 { BLOCK_BYTES } else { 0 };
        for &(size_bytes, _) in &pattern.sizes {
            if !(1..=MAX_PAYLOAD_BYTES).contains(&size_bytes)
                || !size_bytes.is_multiple_of(SECTOR_BYTES as u32)
            {
                return Err(LoadError::Invalid(format!(
                    "request size {size_bytes} is not a multiple of 512 between 512 bytes and 32 MiB"
                )));
            }
            if u64::from(size_bytes) + misalignment_bytes > extent_bytes {
                return Err(LoadError::Invalid(format!(
                    "request size {size_bytes} does not fit into a volume, working set or extent of {extent_bytes} bytes"
                )));
            }
        }
        for (name, share) in [
            ("read share", pattern.read_share),
            ("log share", pattern.log_share),
            ("trim share", pattern.trim_share),
            ("misaligned share", pattern.misaligned_share),
            ("sum of shares", pattern.read_share + pattern.log_share + pattern.trim_share),
        ] {
            if !(0.0..=1.0).contains(&share) {
                return Err(LoadError::Invalid(format!("{name} {share} is not between 0 and 1")));
            }
        }
        if pattern.log_share > 0.0 && extent_bytes < 4 * BLOCK_BYTES {
            return Err(LoadError::Invalid(format!(
                "a log does not fit into a volume, working set or extent of {extent_bytes} bytes"
            )));
        }
        let size_distribution = WeightedIndex::new(pattern.sizes.iter().map(|(_, weight)| weight))
            .map_err(|error| LoadError::Invalid(format!("size weights: {error}")))?;
        let extent_count = total_bytes / extent_bytes;
        let working_set = WorkingSet {
            extent_bytes,
            extent_count,
            stride_bytes: round_down_to_block(volume_bytes / extent_count),
        };
        let rank_distribution =
            Zipf::new((working_set.get_size_bytes() / BLOCK_BYTES) as f64, pattern.block_skew)
                .map_err(|error| {
                    LoadError::Invalid(format!("block skew {}: {error}", pattern.block_skew))
                })?;
        Ok(Self {
            pattern: pattern.clone(),
            working_set,
            size_distribution,
            rank_distribution,
            cursor_bytes: 0,
            log_cursor_bytes: 0,
            rng,
        })
    }

    pub fn generate_request(&mut self) -> Request {
        self.build_request(None)
    }

    /// Returns the requests of one arrival of an open loop.
    pub fn generate_batch(&mut self) -> Vec<Request> {
        let max_batch_count = self.pattern.max_batch_count;
        if max_batch_count <= 1 {
            return vec![self.generate_request()];
        }
        let kind = self.choose_kind(max_batch_count);
        let request_count = match kind {
            RequestKind::Write => self.rng.random_range(1..=max_batch_count),
            _ => 1,
        };
        (0..request_count).map(|_| self.build_request(Some(kind))).collect()
    }

    fn choose_kind(&mut self, max_batch_count: u32) -> RequestKind {
        let distribution = WeightedIndex::new(self.pattern.get_arrival_weights(max_batch_count));
        REQUEST_KINDS[distribution.expect("the shares are valid").sample(&mut self.rng)]
    }

    fn build_request(&mut self, kind: Option<RequestKind>) -> Request {
        let has_other_kinds = self.pattern.log_share + self.pattern.trim_share > 0.0;
        let kind = kind.or_else(|| has_other_kinds.then(|| self.choose_kind(1)));
        let WorkingSet { extent_bytes, stride_bytes, .. } = self.working_set;
        let length_bytes = match kind {
            Some(RequestKind::LogAppend) => LOG_APPEND_BYTES[self.rng.random_range(0..2)],
            Some(RequestKind::Trim) => TRIM_BYTES.min(extent_bytes) as u32,
            _ => self.pattern.sizes[self.size_distribution.sample(&mut self.rng)].0,
        };
        let is_misaligned = self.rng.random_bool(self.pattern.misaligned_share);
        let misalignment_bytes = match is_misaligned && kind != Some(RequestKind::Trim) {
            true => self.rng.random_range(1..8) * SECTOR_BYTES as u64,
            false => 0,
        };
        let position_bytes = match kind {
            Some(RequestKind::LogAppend) => {
                let next_bytes = self.log_cursor_bytes + u64::from(length_bytes);
                let next_bytes = next_bytes % LOG_BYTES.min(extent_bytes);
                std::mem::replace(&mut self.log_cursor_bytes, next_bytes)
            }
            Some(RequestKind::Trim) => self.choose_random_position(),
            _ => self.choose_position(length_bytes),
        };
        let last_start_bytes = extent_bytes - u64::from(length_bytes) - misalignment_bytes;
        let mut start_bytes = position_bytes % extent_bytes;
        if start_bytes > last_start_bytes {
            start_bytes = round_down_to_block(last_start_bytes);
        }
        Request {
            operation: match kind {
                Some(RequestKind::Read) => Operation::Read,
                Some(RequestKind::Trim) => Operation::Trim,
                None if self.rng.random_bool(self.pattern.read_share) => Operation::Read,
                _ => Operation::Write,
            },
            offset_bytes: position_bytes / extent_bytes * stride_bytes
                + start_bytes
                + misalignment_bytes,
            length_bytes,
            needs_flush: kind == Some(RequestKind::LogAppend),
        }
    }

    fn choose_position(&mut self, length_bytes: u32) -> u64 {
        let total_bytes = self.working_set.get_size_bytes();
        if self.pattern.is_sequential {
            let next_bytes = (self.cursor_bytes + u64::from(length_bytes)) % total_bytes;
            return std::mem::replace(&mut self.cursor_bytes, next_bytes);
        }
        self.choose_random_position()
    }

    fn choose_random_position(&mut self) -> u64 {
        let total_bytes = self.working_set.get_size_bytes();
        let rank = self.rank_distribution.sample(&mut self.rng) as u128;
        (rank * SCATTER_PRIME % u128::from(total_bytes / BLOCK_BYTES)) as u64 * BLOCK_BYTES
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::SeedableRng;

    use super::*;

    fn create_source(pattern: &Pattern, volume_bytes: u64) -> Result<RequestSource, LoadError> {
        RequestSource::new(pattern, volume_bytes, SmallRng::seed_from_u64(1))
    }

    #[test]
    fn requests_stay_inside_the_working_set_and_follow_the_shares() {
        let pattern = Pattern {
            sizes: vec![(512, 1.0), (32 << 10, 3.0)],
            read_share: 0.2,
            misaligned_share: 0.5,
            working_set_bytes: Some(1 << 20),
            extent_bytes: Some(64 << 10),
            ..Pattern::default()
        };
        let mut source = create_source(&pattern, 200_000_000_000).unwrap();
        let extents: Vec<_> = source.working_set.list_extents().collect();
        assert!(extents[15].start > 187_000_000_000);
        let requests: Vec<_> = (0..10_000).map(|_| source.generate_request()).collect();
        for request in &requests {
            let end_bytes = request.offset_bytes + u64::from(request.length_bytes);
            assert!(
                extents
                    .iter()
                    .any(|extent| extent.start <= request.offset_bytes && end_bytes <= extent.end),
                "{request:?}"
            );
        }
        let count_requests = |filter: fn(&&Request) -> bool| requests.iter().filter(filter).count();
        assert!(
            count_requests(|request| request.operation == Operation::Read).abs_diff(2000) < 200
        );
        assert!(count_requests(|request| request.offset_bytes % 4096 != 0).abs_diff(5000) < 200);
        assert!(count_requests(|request| request.length_bytes == 512).abs_diff(2500) < 200);
    }

    #[test]
    fn skew_concentrates_requests_and_every_block_is_reachable() {
        // The first of 100 ranks has probability 1 / H(100) = 0.193 at exponent 1.
        for (block_skew, expected_max_count) in [(0.0, 1000), (1.0, 19_300)] {
            let mut source =
                create_source(&Pattern { block_skew, ..Pattern::default() }, 100 * 4096).unwrap();
            let mut counts: BTreeMap<u64, u32> = BTreeMap::new();
            for _ in 0..100_000 {
                *counts.entry(source.generate_request().offset_bytes).or_default() += 1;
            }
            assert_eq!(counts.len(), 100);
            assert!(counts.values().max().unwrap().abs_diff(expected_max_count) < 500);
        }
    }

    #[test]
    fn batches_keep_the_request_rate_and_the_shares() {
        let pattern = Pattern {
            read_share: 0.2,
            log_share: 0.3,
            trim_share: 0.1,
            max_batch_count: 15,
            ..Pattern::default()
        };
        let mut source = create_source(&pattern, 1 << 30).unwrap();
        let batch_count = pattern.get_batch_rate(100_000.0) as usize;
        let batches: Vec<_> = (0..batch_count).map(|_| source.generate_batch()).collect();
        assert_eq!(batches.iter().map(Vec::len).max(), Some(15));
        for (operation, needs_flush, expected_count) in [
            (Operation::Read, false, 20_000),
            (Operation::Write, true, 30_000),
            (Operation::Trim, false, 10_000),
            (Operation::Write, false, 40_000),
        ] {
            let requests = batches.iter().flatten();
            let request_count = requests
                .filter(|it| (it.operation, it.needs_flush) == (operation, needs_flush))
                .count();
            assert!(request_count.abs_diff(expected_count) < expected_count / 20, "{operation:?}");
        }
    }

    #[test]
    fn sequential_requests_wrap_around() {
        let pattern = Pattern { is_sequential: true, ..Pattern::default() };
        let mut source = create_source(&pattern, 3 * 4096).unwrap();
        assert_eq!([(); 4].map(|()| source.generate_request().offset_bytes), [0, 4096, 8192, 0]);
    }

    #[test]
    fn invalid_patterns_are_rejected() {
        for pattern in [
            Pattern { sizes: vec![(1000, 1.0)], ..Pattern::default() },
            Pattern { sizes: Vec::new(), ..Pattern::default() },
            Pattern { working_set_bytes: Some(0), ..Pattern::default() },
            Pattern { read_share: 20.0, ..Pattern::default() },
            Pattern { read_share: 0.6, log_share: 0.6, ..Pattern::default() },
            Pattern { block_skew: -1.0, ..Pattern::default() },
        ] {
            assert!(create_source(&pattern, 1 << 30).is_err(), "{pattern:?}");
        }
    }
}
