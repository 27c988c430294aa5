mod model;

use self::model::{Conditions, MIB, Measurement, Model};
use super::*;

const TARGET_COUNT: usize = 10;
const SEEDS: [u64; 2] = [0, 1];

/// Returns the p99 without a resync, and the measurement of a resync of 25 s that follows.
fn measure_resync(conditions: Conditions, seed: u64) -> (f64, Measurement) {
    let mut model = Model::new(TARGET_COUNT, seed);
    let healthy_p99_ms = model.run_load(5.0, conditions, false).p99_ms;
    (healthy_p99_ms, model.run_load(25.0, conditions, true))
}

/// A few volumes have most of the writes, and a third of those arrive in batches.
const BURSTY_GUESTS: Conditions = Conditions {
    disk_rate: 900.0 * MIB,
    foreground_rate: 240.0 * MIB,
    volume_skew: 0.9,
    batch_share: 0.3,
    burst_share: 0.3,
    base_p99_ms: 2.5,
    commit_share: 0.5,
    install_delay: Duration::from_millis(50),
    ..Conditions::FAST_DISK
};

/// Returns the measurements of eight racks that return with `total_mib` to copy.
fn measure_returns(conditions: Conditions, total_mib: f64) -> impl Iterator<Item = Measurement> {
    (0..8).map(move |seed| {
        let mut model = Model::new(TARGET_COUNT, seed);
        model.run_load(2.0 + seed as f64 / 2.0, conditions, false);
        model.restart_targets();
        model.limit_resyncs(total_mib * MIB, conditions);
        model.run_load(60.0, conditions, true)
    })
}

#[test]
fn resync_beside_bursty_guests_ends_within_the_latency_target() {
    for resync in measure_returns(BURSTY_GUESTS, 2000.0) {
        assert!(resync.p99_ms < 10.0 && resync.seconds < 40.0, "{resync:?}");
    }
}

/// The stalls of an overshoot must not count as the guests' own.
#[test]
fn resync_beside_bursty_guests_on_a_throttled_disk_ends_near_the_latency_target() {
    let conditions = Conditions {
        disk_rate: 430.0 * MIB,
        device_rate: 1000.0 * MIB,
        slice_seconds: Some(0.1),
        bucket_seconds: 0.1,
        ..BURSTY_GUESTS
    };
    for resync in measure_returns(conditions, 2400.0) {
        assert!(resync.p99_ms < 12.0 && resync.seconds < 35.0, "{resync:?}");
    }
}

/// The first target's writes are a tenth of the reports.
#[test]
fn target_with_a_slow_disk_gets_a_lower_rate_than_the_others() {
    let conditions = Conditions {
        disk_rate: 9000.0 * MIB,
        first_disk_share: Some(0.15),
        batch_share: 0.0,
        volume_skew: 0.0,
        ..BURSTY_GUESTS
    };
    let (_, resync) = measure_resync(conditions, 0);
    let mean_mib_per_second = resync.total_mib_per_second / TARGET_COUNT as f64;
    assert!(resync.p99_ms < 10.0, "{resync:?}");
    assert!(mean_mib_per_second > 3.0 * resync.min_mib_per_second, "{resync:?}");
}

#[test]
fn own_writes_decide_without_reports() {
    let conditions = Conditions { has_reports: false, ..Conditions::THROTTLED_DISK };
    let (_, resync) = measure_resync(conditions, 0);
    assert!(resync.p99_ms < 10.0 && resync.total_mib_per_second > 50.0, "{resync:?}");
}

#[test]
fn rate_is_found_within_a_second() {
    for writes_per_second in [170.0, 2000.0] {
        let conditions = Conditions { writes_per_second, ..Conditions::FAST_DISK };
        let conditions = Conditions { foreground_rate: writes_per_second * 150e3, ..conditions };
        let mut model = Model::new(TARGET_COUNT, 0);
        let first = model.run_load(1.0, conditions, true);
        let second = model.run_load(0.5, conditions, true);
        assert!(first.p99_ms < 10.0 && second.p99_ms < 10.0, "{first:?}, {second:?}");
        assert!(second.total_mib_per_second > 1300.0, "{second:?}");
    }
}

#[test]
fn targets_share_the_spare_rate_of_a_throttled_disk_within_the_latency_target() {
    for seed in SEEDS {
        let (_, resync) = measure_resync(Conditions::THROTTLED_DISK, seed);
        assert!(resync.p99_ms < 10.0 && resync.total_mib_per_second > 50.0, "{resync:?}");
        assert!(resync.min_mib_per_second > 3.0, "{resync:?}");
    }
}

/// Such a throttle adds no latency below its rate, so only an excess shows that rate.
#[test]
fn throttle_with_time_slices_keeps_the_p99_near_the_target() {
    for (seed, slice_seconds) in SEEDS.into_iter().zip([0.02, 0.1]) {
        let conditions =
            Conditions { slice_seconds: Some(slice_seconds), ..Conditions::THROTTLED_DISK };
        let (_, resync) = measure_resync(conditions, seed);
        assert!(resync.p99_ms < 12.0 && resync.total_mib_per_second > 50.0, "{resync:?}");
    }
}

/// Bursts that exceed the throttle by themselves give the nodes baselines, which must excuse few stalls.
#[test]
fn bursts_on_a_throttled_disk_do_not_excuse_the_stalls_of_a_resync() {
    for seed in SEEDS {
        let conditions =
            Conditions { slice_seconds: Some(0.1), burst_share: 0.4, ..Conditions::THROTTLED_DISK };
        let (_, resync) = measure_resync(conditions, seed);
        assert!(resync.p99_ms < 22.0 && resync.total_mib_per_second > 30.0, "{resync:?}");
    }
}

#[test]
fn resync_on_a_nearly_saturated_disk_continues_at_its_minimum_and_reports_that() {
    for seed in SEEDS {
        let conditions = Conditions { foreground_rate: 370.0 * MIB, ..Conditions::THROTTLED_DISK };
        let (healthy_p99_ms, resync) = measure_resync(conditions, seed);
        assert!(resync.p99_ms < 2.0 * healthy_p99_ms, "{resync:?} after {healthy_p99_ms} ms");
        assert!(resync.min_mib_per_second > 0.9 && resync.throttled_share > 0.5, "{resync:?}");
    }
}

#[test]
fn rate_follows_a_disk_that_is_throttled_during_the_resync() {
    let mut model = Model::new(TARGET_COUNT, 0);
    assert_eq!(model.run_load(5.0, Conditions::FAST_DISK, true).throttled_share, 0.0);
    let transition = model.run_load(2.0, Conditions::THROTTLED_DISK, true);
    assert!(transition.p99_ms < 100.0, "{transition:?}");
    let throttled = model.run_load(15.0, Conditions::THROTTLED_DISK, true);
    assert!(throttled.p99_ms < 10.0, "{throttled:?}");
    model.run_load(4.0, Conditions::FAST_DISK, true);
    let recovered = model.run_load(2.0, Conditions::FAST_DISK, true);
    assert!(recovered.total_mib_per_second > 1000.0, "{recovered:?}");
}

#[test]
fn work_continues_if_the_foreground_alone_misses_the_target() {
    let slow_disk = Conditions { base_p99_ms: 25.0, ..Conditions::FAST_DISK };
    let stalling_disk = Conditions { stalls_per_second: 3.0, ..Conditions::FAST_DISK };
    let throttled_disk = Conditions { base_p99_ms: 25.0, ..Conditions::THROTTLED_DISK };
    for (conditions, min_rate) in
        [(slow_disk, 800.0), (stalling_disk, 200.0), (throttled_disk, 50.0)]
    {
        let (healthy_p99_ms, resync) = measure_resync(conditions, 0);
        assert!(resync.p99_ms < 1.25 * healthy_p99_ms, "{resync:?} after {healthy_p99_ms} ms");
        assert!(resync.total_mib_per_second > min_rate, "{resync:?}");
    }
}

#[test]
fn work_continues_if_the_foreground_alone_nearly_reaches_the_target() {
    let (_, resync) = measure_resync(Conditions { base_p99_ms: 9.0, ..Conditions::FAST_DISK }, 0);
    assert!(resync.p99_ms < 10.0 && resync.total_mib_per_second > 250.0, "{resync:?}");
}

#[test]
fn stalls_that_the_resync_causes_lower_its_rate() {
    let conditions = Conditions { stalls_per_gib: 2.0, ..Conditions::FAST_DISK };
    let (_, resync) = measure_resync(conditions, 0);
    assert!(resync.total_mib_per_second < 400.0, "{resync:?}");
}

/// The nodes measure their baselines during the overload, which must not outlive it.
#[test]
fn overload_at_the_start_of_a_resync_neither_raises_its_p99_nor_lowers_its_rate() {
    for (conditions, min_rate) in
        [(Conditions::FAST_DISK, 1300.0), (Conditions::THROTTLED_DISK, 40.0)]
    {
        let mut model = Model::new(TARGET_COUNT, 0);
        model.run_load(1.0, Conditions { base_p99_ms: 40.0, ..conditions }, true);
        model.run_load(0.2, conditions, true);
        let resync = model.run_load(20.0, conditions, true);
        assert!(resync.p99_ms < 10.0 && resync.total_mib_per_second > min_rate, "{resync:?}");
    }
}

#[test]
fn installs_that_wait_for_the_disk_count_as_in_flight() {
    let (mut scheduler, now) = (Scheduler::new(&NodeConfig::default()), Duration::ZERO);
    scheduler.expect_foreground_load(now);
    for (bytes, expected) in [(1 << 20, false), (0, true)] {
        scheduler.set_unfinished_install_bytes(bytes);
        assert_eq!(scheduler.can_start(Direction::Incoming, Priority::Normal, now), expected);
    }
}

#[test]
fn urgent_work_starts_whatever_the_latency() {
    let mut scheduler = Scheduler::new(&NodeConfig::default());
    for millis in 0..2000 {
        let now = Duration::from_millis(millis);
        scheduler.record_latency(Duration::from_secs(1), now);
        scheduler.update_rate(now);
        assert!(scheduler.can_start(Direction::Incoming, Priority::Urgent, now), "now={now:?}");
        let permit = scheduler.take_permit(Direction::Incoming, 1 << 20);
        scheduler.return_permit(permit);
    }
}

#[test]
fn finished_urgent_work_delays_other_work_only_briefly() {
    let pacing = Pacing::FixedRate { bytes_per_second: 8 << 20 };
    let mut scheduler = Scheduler::new(&NodeConfig { pacing, ..NodeConfig::default() });
    for _ in 0..64 {
        assert!(scheduler.can_start(Direction::Outgoing, Priority::Urgent, Duration::ZERO));
        let permit = scheduler.take_permit(Direction::Outgoing, 256 << 10);
        scheduler.return_permit(permit);
    }
    assert!(!scheduler.can_start(Direction::Outgoing, Priority::Normal, Duration::ZERO));
    let now = Duration::from_millis(150);
    scheduler.update_rate(now);
    assert!(scheduler.can_start(Direction::Outgoing, Priority::Normal, now));
}

/// The disk is fast until its bucket is empty, so nothing warns the nodes.
#[test]
fn resync_that_empties_a_token_bucket_keeps_the_p99_near_the_target() {
    for seed in SEEDS {
        let conditions = Conditions {
            bucket_seconds: 5.0,
            max_target_rate: 35.0 * MIB,
            ..Conditions::THROTTLED_DISK
        };
        let (_, resync) = measure_resync(conditions, seed);
        assert!(resync.p99_ms < 12.0 && resync.total_mib_per_second > 90.0, "{resync:?}");
    }
}

/// The disk has a token bucket of 100 ms, and each bulk byte that exceeds it delays the small writes.
#[test]
fn bulk_writer_gets_most_of_the_spare_rate_within_the_latency_target() {
    for spare_mib_per_second in [60.0, 400.0] {
        let (mut scheduler, step) = (Scheduler::new(&NodeConfig::default()), 0.001);
        let (mut rate, mut queue_seconds, mut total_bytes) = (0.0, 0.0, 0.0);
        let mut latencies = Vec::new();
        for now in (0..60_000).map(Duration::from_millis) {
            let service_seconds = rate * step / (spare_mib_per_second * MIB);
            queue_seconds = f64::max(queue_seconds + service_seconds - step, -0.1);
            let latency = Duration::from_secs_f64(0.002 + queue_seconds.max(0.0));
            scheduler.record_latency(latency, now);
            scheduler.record_local_latency(latency);
            scheduler.update_rate(now);
            total_bytes += rate * step;
            rate = scheduler.record_bulk_write((rate * step) as usize, now) as f64;
            latencies.push(latency);
        }
        latencies.sort();
        let (p99, mib_per_second) =
            (latencies[latencies.len() * 99 / 100], total_bytes / MIB / 60.0);
        assert!(
            p99 < DEFAULT_LATENCY_TARGET && mib_per_second > 0.6 * spare_mib_per_second,
            "p99={p99:?}, mib_per_second={mib_per_second}"
        );
    }
}

const NOISY_NETWORK: Conditions = Conditions {
    foreground_rate: 50.0 * MIB,
    base_p99_ms: 2.0,
    network_median_ms: 24.0,
    ..Conditions::FAST_DISK
};

#[test]
fn noisy_network_does_not_slow_the_resync_down() {
    for (seed, network_median_ms) in [(0, 2.0), (1, 3.0), (2, 24.0)] {
        let (healthy_p99_ms, resync) =
            measure_resync(Conditions { network_median_ms, ..NOISY_NETWORK }, seed);
        assert!(
            resync.min_mib_per_second > 8.0 && resync.total_mib_per_second > 350.0,
            "{resync:?}"
        );
        assert!(
            resync.p99_ms < 1.3 * healthy_p99_ms.max(10.0),
            "{resync:?} after {healthy_p99_ms} ms"
        );
    }
}

#[test]
fn resync_beside_a_noisy_network_yields_to_a_link_or_a_disk_that_it_saturates() {
    for network_median_ms in [3.0, 24.0] {
        let noisy = Conditions { network_median_ms, ..NOISY_NETWORK };
        for conditions in [
            Conditions { spare_link_rate: 200.0 * MIB, ..noisy },
            Conditions { disk_rate: 250.0 * MIB, ..noisy },
            Conditions { disk_rate: 250.0 * MIB, slice_seconds: Some(0.1), ..noisy },
        ] {
            let (healthy_p99_ms, resync) = measure_resync(conditions, 0);
            assert!(resync.p99_ms < 1.6 * healthy_p99_ms, "{resync:?} after {healthy_p99_ms} ms");
        }
    }
}

#[test]
fn resync_beside_a_noisy_network_starts_above_the_minimum_rate() {
    let mut model = Model::new(TARGET_COUNT, 0);
    model.run_load(5.0, NOISY_NETWORK, false);
    let first = model.run_load(1.0, NOISY_NETWORK, true);
    assert!(first.total_mib_per_second > 100.0, "{first:?}");
}
