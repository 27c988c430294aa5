//! Open-loop arrival times: a Poisson process whose rate may alternate between two levels.

use std::time::Duration;

use rand::{RngExt, rngs::SmallRng};
use rand_distr::Exp1;
use serde::Serialize;

/// A bursty volume keeps its mean rate. Between bursts it runs at half of that rate.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Bursts {
    pub volume_share: f64,
    /// A burst's rate relative to the volume's mean. Above 1.
    pub rate_factor: f64,
    pub mean_duration: Duration,
}

const BASE_RATE_FACTOR: f64 = 0.5;

#[derive(Clone, Copy)]
struct Level {
    rate: f64,
    mean_duration_seconds: f64,
}

pub struct Arrivals {
    /// The current level comes first.
    levels: [Level; 2],
    time_seconds: f64,
    level_end_seconds: f64,
    rng: SmallRng,
}

impl Arrivals {
    pub fn new(mean_rate: f64, bursts: Option<Bursts>, mut rng: SmallRng) -> Self {
        let mut levels = [Level { rate: mean_rate, mean_duration_seconds: f64::INFINITY }; 2];
        if let Some(bursts) = bursts.filter(|bursts| rng.random_bool(bursts.volume_share)) {
            let burst_seconds = bursts.mean_duration.as_secs_f64();
            let gap_seconds = burst_seconds * (bursts.rate_factor - 1.0) / (1.0 - BASE_RATE_FACTOR);
            levels = [
                Level { rate: mean_rate * BASE_RATE_FACTOR, mean_duration_seconds: gap_seconds },
                Level {
                    rate: mean_rate * bursts.rate_factor,
                    mean_duration_seconds: burst_seconds,
                },
            ];
        }
        let level_end_seconds = levels[0].mean_duration_seconds * rng.sample::<f64, _>(Exp1);
        Self { levels, time_seconds: 0.0, level_end_seconds, rng }
    }

    /// Returns the next arrival's time since the start of the run, capped at about a year.
    pub fn generate_arrival(&mut self) -> Duration {
        const MAX_SECONDS: f64 = 3e7;
        loop {
            self.time_seconds += self.rng.sample::<f64, _>(Exp1) / self.levels[0].rate;
            if self.time_seconds.min(MAX_SECONDS) <= self.level_end_seconds {
                return Duration::from_secs_f64(self.time_seconds.min(MAX_SECONDS));
            }
            // The process has no memory, so it restarts at the boundary with the other rate.
            self.time_seconds = self.level_end_seconds;
            self.levels.swap(0, 1);
            self.level_end_seconds +=
                self.levels[0].mean_duration_seconds * self.rng.sample::<f64, _>(Exp1);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn bursts_raise_the_peak_rate_and_keep_the_mean() {
        let bursts = Bursts {
            volume_share: 1.0,
            rate_factor: 20.0,
            mean_duration: Duration::from_millis(100),
        };
        for (bursts, expected_peaks) in [(None, 100..160), (Some(bursts), 800..2200)] {
            let mut arrivals = Arrivals::new(100.0, bursts, SmallRng::seed_from_u64(1));
            let mut counts = [0_u32; 10_000];
            while let Some(count) = counts.get_mut(arrivals.generate_arrival().as_secs() as usize) {
                *count += 1;
            }
            assert!(counts.iter().sum::<u32>().abs_diff(1_000_000) < 50_000);
            assert!(expected_peaks.contains(counts.iter().max().unwrap()));
        }
    }
}
