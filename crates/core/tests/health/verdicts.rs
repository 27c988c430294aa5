//! The verdicts of `Health` on scripted lags, without coordinators.

use std::time::Duration;

use mirrorvol_core::{
    health::{Assessment, Health, LatencySample, NodeReport, RequestKind},
    id::Name,
    record::OwnerKind,
};

const MIN_TIMEOUT: Duration = Duration::from_millis(20);
const WRITE_INTERVAL_MILLIS: usize = 2;

/// Every pair of nodes shares a volume. Each node has one timed write outstanding at a time.
struct Fleet {
    health: Health,
    names: Vec<Name>,
    outstanding_samples: Vec<Option<LatencySample>>,
    load: Duration,
    now_millis: u64,
}

impl Fleet {
    fn new(node_count: usize) -> Self {
        Self {
            health: Health::new(OwnerKind::Gateway, MIN_TIMEOUT),
            names: (0..node_count).map(|index| index.to_string().parse().unwrap()).collect(),
            outstanding_samples: vec![None; node_count],
            load: Duration::ZERO,
            now_millis: 0,
        }
    }

    /// `get_lag_millis` takes a node's index and the time in milliseconds.
    fn run_writes(&mut self, duration_millis: u64, get_lag_millis: impl Fn(usize, u64) -> u64) {
        let times = self.now_millis..self.now_millis + duration_millis;
        for now_millis in times.step_by(WRITE_INTERVAL_MILLIS) {
            self.now_millis = now_millis;
            let (now, peer_latency) = (Duration::from_millis(now_millis), Duration::from_millis(1));
            for index in 0..self.names.len() {
                let outstanding = &mut self.outstanding_samples[index];
                let ended = outstanding.take_if(|sample| sample.start_time + sample.latency <= now);
                let latency =
                    peer_latency + Duration::from_millis(get_lag_millis(index, now_millis));
                outstanding.get_or_insert(LatencySample {
                    kind: RequestKind::Commit,
                    start_time: now,
                    latency,
                    peer_latency,
                });
                self.assess_node(index, ended.as_slice());
            }
        }
    }

    fn assess_node(&mut self, index: usize, samples: &[LatencySample]) -> Assessment {
        let now = Duration::from_millis(self.now_millis);
        let report = NodeReport { samples, load: self.load, ..NodeReport::default() };
        self.health.assess_node(&self.names[index], &report, now)
    }

    fn list_slow_indexes(&self) -> Vec<usize> {
        self.health.list_slow_nodes().map(|node| node.as_str().parse().unwrap()).collect()
    }
}

/// Makes 0.4% to 0.8% of a node's writes 8 ms late, and a tenth of those 30 ms.
fn generate_noise_millis(index: usize, now_millis: u64) -> u64 {
    let hash = blake3::hash(&(now_millis * 100 + index as u64).to_le_bytes());
    let random = u32::from_le_bytes(*hash.as_bytes().first_chunk().unwrap());
    match random % (2500 - 150 * index as u32) {
        0 => 30,
        1..10 => 8,
        _ => 0,
    }
}

#[test]
fn noise_makes_no_node_slow_and_does_not_hide_one() {
    let mut fleet = Fleet::new(9);
    fleet.run_writes(120_000, generate_noise_millis);
    assert_eq!(fleet.health.take_events(), []);
    fleet.run_writes(1000, |index, time| {
        generate_noise_millis(index, time) + 10 * u64::from(index == 4)
    });
    assert_eq!(fleet.list_slow_indexes(), [4]);
}

#[test]
fn isolated_short_lags_of_one_node_do_not_make_it_slow() {
    let mut fleet = Fleet::new(3);
    fleet.run_writes(10_000, |index, time| 12 * u64::from(index == 0 && time % 200 == 0));
    assert_eq!(fleet.health.take_events(), []);
}

#[test]
fn one_pause_makes_no_node_slow() {
    let mut fleet = Fleet::new(3);
    fleet
        .run_writes(8000, |index, time| if index == 0 { 5000_u64.saturating_sub(time) } else { 0 });
    assert_eq!(fleet.health.take_events(), []);
}

#[test]
fn two_slow_nodes_are_found_but_at_most_a_third_of_all() {
    for (slow_count, expected) in [(2, vec![0, 1]), (4, vec![0, 1, 2])] {
        let mut fleet = Fleet::new(9);
        fleet.run_writes(3000, |index, _| 50 * u64::from(index < slow_count));
        assert_eq!(fleet.list_slow_indexes(), expected);
    }
}

#[test]
fn saturated_node_is_not_slow() {
    let mut fleet = Fleet { load: Duration::from_millis(10), ..Fleet::new(3) };
    fleet.run_writes(3000, |index, _| 30 * u64::from(index == 0));
    assert_eq!(fleet.assess_node(0, &[]).stall_timeout, Duration::from_millis(160));
    assert_eq!(fleet.health.take_events(), []);
}

#[test]
fn timeout_follows_the_peers_and_not_the_node_itself() {
    let mut fleet = Fleet::new(3);
    fleet.run_writes(3000, |index, _| 500 * u64::from(index == 0));
    assert_eq!([0, 1].map(|index| fleet.assess_node(index, &[]).stall_timeout), [MIN_TIMEOUT; 2]);
    fleet.run_writes(3000, |_, _| 12);
    // Three times the p99 lag, whose estimate moves in steps of a tenth.
    let timeout_millis = fleet.assess_node(0, &[]).stall_timeout.as_millis();
    assert!((36..40).contains(&timeout_millis), "timeout_millis={timeout_millis}");
}

#[test]
fn each_flap_doubles_the_hold_time_up_to_its_maximum() {
    let mut fleet = Fleet::new(3);
    for hold_millis in [1000, 2000, 4000, 8000, 16_000, 32_000, 64_000, 64_000] {
        fleet.run_writes(1000, |index, _| 20 * u64::from(index == 0));
        fleet.run_writes(hold_millis - 100, |_, _| 0);
        assert_eq!(fleet.list_slow_indexes(), [0]);
        fleet.run_writes(200, |_, _| 0);
        assert_eq!(fleet.list_slow_indexes(), [0; 0]);
    }
}

#[test]
fn rare_pauses_do_not_keep_a_node_slow_that_has_recovered() {
    let mut fleet = Fleet::new(3);
    fleet.run_writes(1000, |index, _| 20 * u64::from(index == 0));
    assert_eq!(fleet.list_slow_indexes(), [0]);
    fleet.run_writes(60_000, |index, time| {
        100_u64.saturating_sub(time % 5000) * u64::from(index == 0)
    });
    assert_eq!(fleet.health.take_events().len(), 2, "one verdict and one recovery");
}
