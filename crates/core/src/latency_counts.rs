//! Counts of requests by their latency, which an owner reports to the nodes.

use std::time::Duration;

/// The lower bound of the first bucket, which also counts all shorter latencies.
const MIN_SECONDS: f64 = 0.000_125;
const BUCKETS_PER_DOUBLING: f64 = 4.0;
/// The last bucket ends at 2 s, and also counts all longer latencies.
const BUCKET_COUNT: usize = 56;

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct LatencyCounts {
    /// By bucket. A missing bucket is empty.
    pub counts: Vec<u32>,
}

impl LatencyCounts {
    pub fn is_empty(&self) -> bool {
        self.counts.iter().all(|&count| count == 0)
    }

    pub fn record_latency(&mut self, latency: Duration) {
        let index = ((latency.as_secs_f64() / MIN_SECONDS).log2() * BUCKETS_PER_DOUBLING) as usize;
        self.add_count(index.min(BUCKET_COUNT - 1), 1);
    }

    /// A count wraps around, which `subtract_counts` undoes.
    fn add_count(&mut self, index: usize, count: u32) {
        self.counts.resize(self.counts.len().max(index + 1), 0);
        self.counts[index] = self.counts[index].wrapping_add(count);
    }

    pub fn add_counts(&mut self, other: &Self) {
        other.counts.iter().enumerate().for_each(|(index, &count)| self.add_count(index, count));
    }

    /// Returns what was recorded since this histogram equalled `earlier`.
    pub fn subtract_counts(&self, earlier: &Self) -> Self {
        let earlier_counts = earlier.counts.iter().chain(std::iter::repeat(&0));
        let pairs = self.counts.iter().zip(earlier_counts);
        let mut counts: Vec<_> = pairs.map(|(new, &old)| new.wrapping_sub(old)).collect();
        while counts.pop_if(|count| *count == 0).is_some() {}
        Self { counts }
    }

    /// Yields the middle latency and the count of each bucket that is not empty.
    pub fn iterate_buckets(&self) -> impl Iterator<Item = (Duration, u32)> {
        let buckets = self.counts.iter().take(BUCKET_COUNT).enumerate();
        buckets.filter(|&(_, &count)| count > 0).map(|(index, &count)| {
            let doubling_count = (index as f64 + 0.5) / BUCKETS_PER_DOUBLING;
            (Duration::from_secs_f64(MIN_SECONDS * doubling_count.exp2()), count)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bucket_is_within_a_tenth_of_its_latencies_up_to_the_bounds() {
        for (micros, expected_micros) in
            [(0, 130), (700, 700), (9_999, 9_999), (1 << 40, 2_000_000)]
        {
            let mut histogram = LatencyCounts::default();
            histogram.record_latency(Duration::from_micros(micros));
            let (latency, _) = histogram.iterate_buckets().next().unwrap();
            let ratio = latency.div_duration_f64(Duration::from_micros(expected_micros));
            assert!((0.9..1.1).contains(&ratio), "micros={micros}, latency={latency:?}");
        }
    }

    #[test]
    fn difference_is_exact_although_a_count_has_wrapped_around() {
        let earlier = LatencyCounts { counts: vec![u32::MAX, 7, 1] };
        let mut histogram = earlier.clone();
        histogram.add_counts(&LatencyCounts { counts: vec![3, 1] });
        assert_eq!(histogram.subtract_counts(&earlier).counts, [3, 1]);
    }

    #[test]
    fn buckets_beyond_the_last_one_are_ignored() {
        let histogram = LatencyCounts { counts: vec![1; 100_000] };
        assert_eq!(histogram.iterate_buckets().count(), BUCKET_COUNT);
    }
}
