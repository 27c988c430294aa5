//! Ninety virtual machines whose hosts steal their CPU time, as in `journal/noisy-fleets.md`.

use std::{ops::Range, time::Duration};

use crate::{
    LARGE_FLEET, MILLISECOND, SECOND, SEEDS, add_delay, create_quiet_latency, draw_log_normal,
    fleet::{Fleet, NodeLatency, Shape, draw_interval},
    print_counts,
};

const NOISY_FLEET: Shape = Shape { rack_count: 30, ..LARGE_FLEET };

/// A tenth of the machines lose 40 to 56% of their time, and the others 2 to 18%. The slices have a
/// heavy tail, and are longer on a busier host. A request waits for the end of one.
fn create_stolen_latency() -> NodeLatency {
    let mut slices = vec![Range::<Duration>::default(); NOISY_FLEET.node_count];
    Box::new(move |node, now, rng| {
        let stolen_share = (node / 10) as f64 * 0.02 + if node % 10 == 7 { 0.4 } else { 0.02 };
        let slice = &mut slices[node];
        while slice.end <= now {
            let length = draw_log_normal((20 * MILLISECOND).mul_f64(stolen_share), 0.8, rng);
            let start = slice.end + draw_interval(0.0275 * (1.0 - stolen_share), rng);
            *slice = start..start + length;
        }
        let wait = if slice.contains(&now) { slice.end - now } else { Duration::ZERO };
        wait + draw_log_normal((3 * MILLISECOND).mul_f64(1.0 + 2.0 * stolen_share), 0.3, rng)
    })
}

#[test]
fn noisy_fleet_keeps_its_redundancy_and_ejects_a_silent_rack_in_time() {
    for seed in SEEDS {
        let mut fleet = Fleet::start(NOISY_FLEET, create_stolen_latency(), seed);
        let counts = fleet.run_for(40 * SECOND);
        print_counts("noisy fleet", &counts);
        assert!(counts.degraded_share <= 0.02, "seed={seed}");
        add_delay(&mut fleet, |node, _| 60 * SECOND * u32::from(node % 30 == 0));
        fleet.run_for(SECOND);
        assert_eq!(
            [0, 30, 60].map(|it| fleet.count_volumes_with_member(it)),
            [0; 3],
            "seed={seed}"
        );
    }
}

#[test]
fn node_that_is_far_slower_than_the_noisy_ones_is_ejected_and_rejoins() {
    for (seed, millis) in SEEDS.zip([60, 100, 200, 2000]) {
        let mut fleet = Fleet::start(NOISY_FLEET, create_stolen_latency(), seed);
        let volume_count = fleet.count_volumes_with_member(0);
        add_delay(&mut fleet, move |node, time| {
            millis * MILLISECOND * u32::from(node == 0 && time < 8 * SECOND)
        });
        fleet.run_for(2 * SECOND);
        for _ in 0..6 {
            assert_eq!(
                fleet.count_volumes_with_member(0),
                0,
                "millis={millis} now={:?}",
                fleet.now
            );
            fleet.run_for(SECOND);
        }
        fleet.run_for(6 * SECOND);
        assert_eq!(fleet.count_volumes_with_member(0), volume_count, "millis={millis}");
    }
}

#[test]
fn slow_rack_of_a_quiet_fleet_is_not_taken_for_noise() {
    let mut fleet = Fleet::start(NOISY_FLEET, create_quiet_latency(), 0);
    add_delay(&mut fleet, |node, _| 10 * MILLISECOND * u32::from(node % 30 == 0));
    fleet.run_for(20 * SECOND);
    assert_eq!(fleet.list_slow_nodes(), [0, 30, 60]);
}
