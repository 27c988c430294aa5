//! Rules that need a node's load or role. `tests/health` has the behaviour of whole fleets.

use super::{budget::Budget, *};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Reports back-to-back commits of nine nodes for 3 s, of which the first `late_count` lag by 30 ms.
/// `template` applies to those. Returns the count of slow nodes, and the last assessment of node 0.
fn run_commits(health: &mut Health, late_count: u32, template: &NodeReport) -> (usize, Assessment) {
    let mut assessment = None;
    for step in 1..=75 {
        for index in (0..9).rev() {
            let latency = if index < late_count { 31 * MILLISECOND } else { MILLISECOND };
            let (kind, start_time) = (RequestKind::Commit, step * 40 * MILLISECOND);
            let samples = &[LatencySample { kind, start_time, latency, peer_latency: MILLISECOND }];
            let base = if index < late_count { template } else { &NodeReport::default() };
            let (node, now) = (index.to_string().parse().unwrap(), start_time + 35 * MILLISECOND);
            assessment = Some(health.assess_node(&node, &NodeReport { samples, ..*base }, now));
        }
    }
    (health.list_slow_nodes().count(), assessment.unwrap())
}

fn create_health(kind: OwnerKind) -> Health {
    Health::new(kind, 20 * MILLISECOND)
}

#[test]
fn at_most_a_third_of_the_nodes_are_slow_and_their_lags_raise_no_timeout() {
    for (late_count, expected_count) in [(1, 1), (2, 2), (4, 3)] {
        let (slow_count, assessment) =
            run_commits(&mut create_health(OwnerKind::Gateway), late_count, &NodeReport::default());
        assert_eq!((slow_count, assessment.stall_timeout), (expected_count, 20 * MILLISECOND));
    }
}

#[test]
fn controller_marks_no_node_as_slow() {
    let health = &mut create_health(OwnerKind::Controller);
    assert_eq!(run_commits(health, 1, &NodeReport::default()).0, 0);
}

#[test]
fn saturated_node_is_not_slow_and_has_a_longer_timeout() {
    let report = NodeReport { load: 80 * MILLISECOND, ..NodeReport::default() };
    let (slow_count, assessment) = run_commits(&mut create_health(OwnerKind::Gateway), 1, &report);
    assert_eq!((slow_count, assessment.stall_timeout), (0, 160 * MILLISECOND));
}

#[test]
fn resync_target_is_not_slow() {
    let report = NodeReport { is_resyncing: true, ..NodeReport::default() };
    assert_eq!(run_commits(&mut create_health(OwnerKind::Gateway), 1, &report).0, 0);
}

#[test]
fn no_node_becomes_slow_while_the_metadata_store_is_slow() {
    let health = &mut create_health(OwnerKind::Gateway);
    (0..2).for_each(|_| health.record_metadata_latency(300 * MILLISECOND, 200 * MILLISECOND));
    let (slow_count, assessment) = run_commits(health, 1, &NodeReport::default());
    assert_eq!((slow_count, assessment.stall_timeout), (0, 300 * MILLISECOND));
}

#[test]
fn budget_doubles_its_multiple_after_a_burst_and_refills() {
    let (interval, mut now) = (Duration::from_secs(10), Duration::ZERO);
    let mut budget = Budget::new(interval);
    for expected_multiple in [1, 1, 1, 1, 2, 4, 8, 16, 32, 32] {
        assert_eq!(budget.get_multiple(now), expected_multiple);
        (0..3).for_each(|_| budget.charge_verdict(now));
        assert_eq!(budget.get_multiple(now), expected_multiple, "one episode is one verdict");
        now += 200 * MILLISECOND;
    }
    assert_eq!(budget.get_multiple(now + 6 * interval), 1);
}

#[test]
fn node_with_a_bulk_queue_is_slow_only_if_its_peers_answer_in_time() {
    for (peer_latency, expected_count) in [(MILLISECOND, 1), (20 * MILLISECOND, 0)] {
        let (mut health, latency) = (create_health(OwnerKind::Gateway), 700 * MILLISECOND);
        for step in 0..150 {
            let (kind, start_time) = (RequestKind::Commit, step * 20 * MILLISECOND);
            let time = start_time + latency;
            let samples = &[LatencySample { kind, start_time, latency, peer_latency }];
            let answer = Answer {
                time,
                queue_start: Some(start_time),
                shared_queue_start: None,
                is_notice: false,
            };
            let report = NodeReport { samples, answer: Some(answer), ..NodeReport::default() };
            health.assess_node(&"node".parse().unwrap(), &report, time);
        }
        assert_eq!(health.list_slow_nodes().count(), expected_count, "{peer_latency:?}");
    }
}

#[test]
fn rack_that_is_found_node_by_node_exhausts_no_budget_unless_its_nodes_resume() {
    for (do_nodes_resume, expected_timeout) in
        [(false, 20 * MILLISECOND), (true, 640 * MILLISECOND)]
    {
        let mut health = create_health(OwnerKind::Gateway);
        let mut stall_timeout = Duration::ZERO;
        for index in 1..=14_u32 {
            let (node, now) = (index.to_string().parse().unwrap(), index * 150 * MILLISECOND);
            let report = NodeReport { stall_start: Some(now), ..NodeReport::default() };
            stall_timeout = health.assess_node(&node, &report, now).stall_timeout;
            if do_nodes_resume && index > 2 {
                let (kind, start_time) = (RequestKind::Commit, now + MILLISECOND);
                let (latency, peer_latency) = (MILLISECOND, MILLISECOND);
                let samples = &[LatencySample { kind, start_time, latency, peer_latency }];
                let report = NodeReport { samples, ..NodeReport::default() };
                health.assess_node(&node, &report, start_time + latency);
            }
        }
        assert_eq!(stall_timeout, expected_timeout, "do_nodes_resume={do_nodes_resume}");
    }
}

#[test]
fn very_late_answers_of_five_nodes_lengthen_the_timeouts_of_all_for_a_while() {
    for (late_count, expected_lag) in [(4, Duration::ZERO), (5, 600 * MILLISECOND)] {
        let (mut health, now) = (create_health(OwnerKind::Gateway), 201 * MILLISECOND);
        let (kind, start_time) = (RequestKind::Commit, Duration::ZERO);
        let samples =
            &[LatencySample { kind, start_time, latency: now, peer_latency: MILLISECOND }];
        for index in 0..late_count {
            let report = NodeReport { samples, ..NodeReport::default() };
            health.assess_node(&index.to_string().parse().unwrap(), &report, now);
        }
        let lags = [now, now + 1000 * MILLISECOND].map(|time| {
            health
                .assess_node(&"other".parse().unwrap(), &NodeReport::default(), time)
                .tolerated_lag
        });
        assert_eq!(lags, [expected_lag, Duration::ZERO], "late_count={late_count}");
    }
}
