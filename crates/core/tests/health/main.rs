//! The verdicts of `Health` on whole fleets. Times are simulated, and so are exact.

mod fleet;
mod verdicts;

use std::{f64::consts::TAU, ops::Range, time::Duration};

use fastrand::Rng;
use fleet::{Counts, Fleet, NodeLatency, Shape, draw_interval};
use mirrorvol_core::lineage::WriteQuorum;

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
/// Replies keep their order, which raises the percentiles to a p50 of about 5 ms and a p99 of 25 ms.
const FLEET_MEDIAN: Duration = Duration::from_micros(4500);
const FLEET_SIGMA: f64 = 0.69;
const SEEDS: Range<u64> = 0..4;

/// One of nine gateways of 90 machines.
const LARGE_FLEET: Shape = Shape {
    node_count: 90,
    rack_count: 10,
    volume_count: 67,
    writes_per_second: 3300.0,
    metadata_millis: (10, 40),
    quorum: WriteQuorum::All,
};
const ONE_MACHINE: Shape = Shape {
    node_count: 6,
    rack_count: 3,
    volume_count: 60,
    writes_per_second: 2000.0,
    metadata_millis: (3, 10),
    quorum: WriteQuorum::All,
};
const ONE_VOLUME: Shape =
    Shape { node_count: 3, volume_count: 1, writes_per_second: 250.0, ..ONE_MACHINE };

fn draw_log_normal(median: Duration, sigma: f64, rng: &mut Rng) -> Duration {
    let normal = (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (TAU * rng.f64()).cos();
    median.mul_f64((sigma * normal).exp())
}

fn create_quiet_latency() -> NodeLatency {
    Box::new(|_, _, rng| draw_log_normal(MILLISECOND, 0.4, rng))
}

/// Returns the episode that contains or follows `now`.
fn advance_episode(
    episode: &mut Range<Duration>,
    mean_gap_seconds: f64,
    millis: Range<u64>,
    now: Duration,
    rng: &mut Rng,
) {
    while episode.end <= now {
        let start = episode.end + draw_interval(mean_gap_seconds, rng);
        *episode = start..start + Duration::from_millis(rng.u64(millis.clone()));
    }
}

/// A node has a p50 of 5 ms and a p99 of 25 ms. Once a minute it pauses for 50 to 100 ms, and once a
/// minute it is three times slower for 100 to 500 ms. One node in ten does both five times as often.
fn create_heavy_tailed_latency() -> NodeLatency {
    let mut episodes = vec![<[Range<Duration>; 2]>::default(); LARGE_FLEET.node_count];
    Box::new(move |node, now, rng| {
        let ([pause, slowdown], mean_gap_seconds) =
            (&mut episodes[node], if node % 10 == 7 { 12.0 } else { 60.0 });
        advance_episode(pause, mean_gap_seconds, 50..100, now, rng);
        advance_episode(slowdown, mean_gap_seconds, 100..500, now, rng);
        let latency = draw_log_normal(FLEET_MEDIAN, FLEET_SIGMA, rng);
        let wait = if pause.contains(&now) { pause.end - now } else { Duration::ZERO };
        wait + latency * if slowdown.contains(&now) { 3 } else { 1 }
    })
}

/// `get_delay` takes a node's index and the time since this call.
fn add_delay(fleet: &mut Fleet, get_delay: impl Fn(usize, Duration) -> Duration + 'static) {
    let (mut get_latency, start) =
        (std::mem::replace(&mut fleet.node_latency, create_quiet_latency()), fleet.now);
    fleet.node_latency =
        Box::new(move |node, now, rng| get_latency(node, now, rng) + get_delay(node, now - start));
}

/// Each of `group_count` groups of nodes pauses in turn.
fn add_rotating_pauses(fleet: &mut Fleet, group_count: usize, pause_millis: u64) {
    add_delay(fleet, move |node, time| {
        let millis = time.as_millis() as u64;
        let is_paused = (millis / pause_millis) as usize % group_count == node % group_count;
        Duration::from_millis(u64::from(is_paused) * (pause_millis - millis % pause_millis))
    });
}

fn print_counts(label: &str, counts: &Counts) {
    let [p50, p99, max] = [50, 99, 100].map(|percent| counts.get_percentile(percent));
    let per_write = |count| count as f64 / counts.latencies.len() as f64;
    println!(
        "{label}: p50={p50:.1?} p99={p99:.1?} max={max:.1?} generations={} slow={} degraded={:.3}% timers/write={:.3} reports/write={:.3} pings/write={:.4}",
        counts.generation_count,
        counts.slow_verdict_count,
        counts.degraded_share * 100.0,
        per_write(counts.timer_count),
        per_write(counts.report_count),
        per_write(counts.ping_count),
    );
}

#[test]
fn heavy_tailed_fleet_keeps_its_redundancy_and_ejects_a_silent_rack_in_time() {
    for seed in SEEDS {
        let mut fleet = Fleet::start(LARGE_FLEET, create_heavy_tailed_latency(), seed);
        let counts = fleet.run_for(120 * SECOND);
        print_counts("fleet", &counts);
        assert!(counts.degraded_share <= 0.002, "seed={seed}");
        // A peer's pause would add its own length to the wait.
        fleet.node_latency = Box::new(|_, _, rng| draw_log_normal(FLEET_MEDIAN, FLEET_SIGMA, rng));
        add_delay(&mut fleet, |node, _| 60 * SECOND * u32::from(node % 10 == 0));
        let counts = fleet.run_for(SECOND / 4);
        print_counts("fleet, silent rack", &counts);
        assert!(counts.get_percentile(100) <= 150 * MILLISECOND, "seed={seed}");
    }
}

#[test]
fn silent_rack_on_one_machine_is_ejected_from_idle_volumes_too() {
    for shape in [ONE_MACHINE, Shape { volume_count: 600, ..ONE_MACHINE }] {
        let mut fleet = Fleet::start(shape, create_quiet_latency(), 0);
        add_delay(&mut fleet, |node, _| 60 * SECOND * u32::from(node % 3 == 0));
        let counts = fleet.run_for(SECOND / 4);
        print_counts("one machine, silent rack", &counts);
        assert!(counts.get_percentile(100) <= 50 * MILLISECOND);
        assert_eq!([0, 3].map(|node| fleet.count_volumes_with_member(node)), [0, 0]);
    }
}

#[test]
fn short_pause_changes_only_the_volumes_that_wait_and_is_no_slowness() {
    let mut fleet =
        Fleet::start(Shape { volume_count: 600, ..ONE_MACHINE }, create_quiet_latency(), 0);
    let volume_count = fleet.count_volumes_with_member(0);
    add_delay(&mut fleet, |node, time| {
        (60 * MILLISECOND).saturating_sub(time) * u32::from(node == 0)
    });
    let counts = fleet.run_for(SECOND / 2);
    print_counts("one pause", &counts);
    assert!(counts.generation_count < volume_count / 2);
    assert_eq!(fleet.count_volumes_with_member(0), volume_count);
}

#[test]
fn slow_node_is_ejected_within_a_second_and_rejoins() {
    for (shape, create_latency, min_millis) in [
        (LARGE_FLEET, create_heavy_tailed_latency as fn() -> _, 20),
        (ONE_MACHINE, create_quiet_latency, 10),
        (ONE_VOLUME, create_quiet_latency, 10),
    ] {
        for (seed, millis) in (0..).zip([min_millis, 30, 60, 200, 2000]) {
            let mut fleet = Fleet::start(shape, create_latency(), seed);
            let volume_count = fleet.count_volumes_with_member(0);
            add_delay(&mut fleet, move |node, time| {
                millis * MILLISECOND * u32::from(node == 0 && time < 8 * SECOND)
            });
            fleet.run_for(SECOND);
            for _ in 0..70 {
                assert_eq!(
                    fleet.count_volumes_with_member(0),
                    0,
                    "millis={millis} seed={seed} now={:?}",
                    fleet.now
                );
                fleet.run_for(SECOND / 10);
            }
            assert!(fleet.list_slow_nodes().contains(&0), "millis={millis} seed={seed}");
            fleet.run_for(6 * SECOND);
            assert_eq!(
                fleet.count_volumes_with_member(0),
                volume_count,
                "millis={millis} seed={seed}"
            );
        }
    }
}

#[test]
fn rotating_pauses_cause_few_generations_and_no_slow_node() {
    for shape in [ONE_VOLUME, ONE_MACHINE] {
        for pause_millis in [40, 120, 300] {
            let mut fleet = Fleet::start(shape, create_quiet_latency(), 0);
            add_rotating_pauses(&mut fleet, 3, pause_millis);
            let counts = fleet.run_for(30 * SECOND);
            print_counts(&format!("rotating pauses of {pause_millis} ms"), &counts);
            assert!(counts.generation_count <= 24 * shape.volume_count);
            assert_eq!(fleet.list_slow_nodes(), [0; 0]);
        }
    }
}

#[test]
fn stall_of_all_nodes_causes_few_generations() {
    for shape in
        [ONE_VOLUME, ONE_MACHINE, Shape { node_count: 30, volume_count: 600, ..ONE_MACHINE }]
    {
        let mut fleet = Fleet::start(shape, create_quiet_latency(), 0);
        // A request whose sync has not ended when the disk stalls waits for the stall's end.
        let start = fleet.now;
        fleet.node_latency = Box::new(move |_, now, rng| {
            let latency = draw_log_normal(MILLISECOND, 0.4, rng);
            let phase =
                Duration::from_micros((now + latency - start).as_micros() as u64 % 1_000_000);
            latency + (150 * MILLISECOND).saturating_sub(phase)
        });
        let counts = fleet.run_for(30 * SECOND);
        print_counts("shared stalls", &counts);
        // Each of the 30 stalls could cost each volume two generations.
        assert!(counts.generation_count <= 4 + shape.volume_count);
    }
}

#[test]
fn overload_causes_few_generations() {
    for seed in SEEDS {
        let mut fleet = Fleet::start(LARGE_FLEET, create_heavy_tailed_latency(), seed);
        fleet.node_latency = Box::new(|_, _, rng| draw_log_normal(40 * MILLISECOND, 0.5, rng));
        let counts = fleet.run_for(30 * SECOND);
        print_counts("overload", &counts);
        assert!(counts.generation_count <= 2 * LARGE_FLEET.volume_count);
        assert_eq!(counts.slow_verdict_count, 0);
    }
}

#[test]
fn slow_metadata_store_is_not_asked_to_eject_for_pauses() {
    let mut fleet = Fleet::start(ONE_MACHINE, create_quiet_latency(), 0);
    fleet.shape.metadata_millis = (300, 400);
    fleet.run_for(11 * SECOND);
    add_delay(&mut fleet, |node, time| {
        let phase = Duration::from_millis(time.as_millis() as u64 % 2000);
        (100 * MILLISECOND).saturating_sub(phase) * u32::from(node == 0)
    });
    let counts = fleet.run_for(30 * SECOND);
    print_counts("slow etcd", &counts);
    assert_eq!(counts.generation_count, 0);
}

#[test]
fn member_that_lags_stays_in_a_majority() {
    for millis in [10, 60, 2000] {
        let mut fleet = Fleet::start(
            Shape { quorum: WriteQuorum::Majority, ..ONE_MACHINE },
            create_quiet_latency(),
            0,
        );
        add_delay(&mut fleet, move |node, _| millis * MILLISECOND * u32::from(node == 0));
        let counts = fleet.run_for(20 * SECOND);
        assert_eq!(
            (counts.generation_count, fleet.list_slow_nodes()),
            (0, vec![0]),
            "millis={millis}"
        );
        assert!(counts.get_percentile(100) < 10 * MILLISECOND);
    }
}

#[test]
fn healthy_writes_need_no_timer() {
    let mut fleet = Fleet::start(ONE_MACHINE, create_quiet_latency(), 0);
    let counts = fleet.run_for(10 * SECOND);
    print_counts("one machine", &counts);
    // Each volume has one periodic control pass a second, and a second for its bitmap.
    assert!(counts.timer_count <= 21 * ONE_MACHINE.volume_count);
}

/// That is less than the scatter of the fleet's latencies, so some runs need more samples.
#[test]
fn node_that_is_10_ms_slower_in_a_heavy_tailed_fleet_is_usually_ejected_within_a_second() {
    let mut times = Vec::from_iter((0..9).map(|seed| {
        let mut fleet = Fleet::start(LARGE_FLEET, create_heavy_tailed_latency(), seed);
        let start = fleet.now;
        add_delay(&mut fleet, |node, _| 10 * MILLISECOND * u32::from(node == 0));
        while fleet.count_volumes_with_member(0) > 0 && fleet.now < start + 10 * SECOND {
            fleet.run_for(10 * MILLISECOND);
        }
        fleet.now - start
    }));
    times.sort_unstable();
    println!("10 ms slower: times={times:?}");
    assert!(times[4] <= SECOND && times[8] <= 3 * SECOND);
}

/// The pauses are too rare to raise the p99 lag, but among 90 nodes one begins every second.
#[test]
fn rare_short_pauses_of_many_nodes_cause_no_generations_and_a_small_rack_is_ejected_in_time() {
    let mut pauses = vec![Range::default(); LARGE_FLEET.node_count];
    let node_latency: NodeLatency = Box::new(move |node, now, rng| {
        let pause = &mut pauses[node];
        advance_episode(pause, 90.0, 20..50, now, rng);
        let wait = if pause.contains(&now) { pause.end - now } else { Duration::ZERO };
        wait + draw_log_normal(3 * MILLISECOND, 0.4, rng)
    });
    let mut fleet = Fleet::start(Shape { rack_count: 30, ..LARGE_FLEET }, node_latency, 0);
    let counts = fleet.run_for(60 * SECOND);
    print_counts("rare pauses", &counts);
    assert_eq!(counts.generation_count, 0);
    add_delay(&mut fleet, |node, _| 60 * SECOND * u32::from(node % 30 == 0));
    let counts = fleet.run_for(SECOND / 4);
    print_counts("rare pauses, silent rack", &counts);
    assert!(counts.get_percentile(100) <= 150 * MILLISECOND);
}

/// A disk that all nodes share throttles from this call on. Its queue grows to `max_wait` within a
/// second and then drains, and a commit passes it one to four times.
fn add_throttled_disk(fleet: &mut Fleet, max_wait: Duration) {
    let start = fleet.now;
    fleet.is_responsive = |_| true;
    fleet.node_latency = Box::new(move |node, now, rng| {
        let seconds = (now - start).as_secs_f64();
        let pass_count = Rng::with_seed((seconds * 5.0) as u64 * 1000 + node as u64).u32(1..=4);
        let wait = max_wait.mul_f64((1.0 - (seconds % 3.0 - 1.0).abs()).max(0.0));
        wait * pass_count + draw_log_normal(MILLISECOND, 0.4, rng)
    });
}

const ONE_DISK: Shape =
    Shape { node_count: 30, volume_count: 200, writes_per_second: 700.0, ..ONE_MACHINE };

#[test]
fn throttled_disk_that_all_nodes_share_ejects_none() {
    for (seed, max_wait_millis) in SEEDS.zip([30, 100, 300, 1000]) {
        let mut fleet = Fleet::start(ONE_DISK, create_quiet_latency(), seed);
        add_throttled_disk(&mut fleet, max_wait_millis * MILLISECOND);
        let counts = fleet.run_for(30 * SECOND);
        print_counts("throttled disk", &counts);
        assert_eq!(counts.generation_count, 0, "max_wait_millis={max_wait_millis}");
    }
}

#[test]
fn silent_rack_is_ejected_soon_although_overload_tolerates_long_lags() {
    let mut fleet = Fleet::start(ONE_DISK, create_quiet_latency(), 0);
    fleet.is_responsive = |_| true;
    // The queue grows to 2 s, and stays.
    add_delay(&mut fleet, |_, time| (time / 4).min(2 * SECOND));
    assert_eq!(fleet.run_for(12 * SECOND).generation_count, 0);
    fleet.is_responsive = |node| node % 3 != 0;
    add_delay(&mut fleet, |node, _| 60 * SECOND * u32::from(node % 3 == 0));
    let start = fleet.now;
    while fleet.count_volumes_with_member(0) > 0 && fleet.now < start + 30 * SECOND {
        fleet.run_for(10 * MILLISECOND);
    }
    println!("overload, silent rack: {:?}", fleet.now - start);
    // The queue delays both the evidence and the generation change by 2 s.
    assert!(fleet.now - start < 6 * SECOND);
}

/// Returns the counts of 2 s of 1 MiB writes, while the nodes report a rate of 30 MiB/s.
fn run_bulk_writer(writes_per_second: f64) -> Counts {
    let shape = Shape { writes_per_second, ..ONE_VOLUME };
    let mut fleet = Fleet::start(shape, create_quiet_latency(), 0);
    fleet.bulk_rate = Some(30 << 20);
    fleet.run_for(SECOND / 4);
    fleet.write_bytes = 1 << 20;
    fleet.run_for(SECOND);
    fleet.run_for(2 * SECOND)
}

#[test]
fn bulk_writer_keeps_to_the_rate_that_its_nodes_report_and_ejects_none() {
    let counts = run_bulk_writer(400.0);
    assert!((58..=61).contains(&counts.completed_count), "{}", counts.completed_count);
    assert_eq!(counts.generation_count, 0);
}

#[test]
fn bulk_writer_with_idle_periods_is_not_held_to_that_rate_and_ejects_none() {
    let counts = run_bulk_writer(60.0);
    assert!((100..=140).contains(&counts.completed_count), "{}", counts.completed_count);
    assert!(counts.get_percentile(100) < 20 * MILLISECOND);
    assert_eq!(counts.generation_count, 0);
}
