//! The smallest bounds. `docs/internals/testing.md` lists larger ones.

use mirrorvol_sim::search::{Bounds, Start, run_search};

fn check_bounds(bounds: Bounds) {
    let counts = run_search(bounds)
        .unwrap_or_else(|failure| panic!("{}{}", failure.trace, failure.violation));
    assert!(counts.state_count > 1000 && counts.recovery_count > 1, "{counts:?}");
    assert_eq!(counts.documented_limit_count, 0);
}

#[test]
fn takeover_races_with_a_write() {
    check_bounds(Bounds { takeovers: 1, writes: 1, delayed_replies: 1, ..Bounds::default() });
}

#[test]
fn takeover_races_with_a_rollback() {
    check_bounds(Bounds { takeovers: 1, rollbacks: 1, ..Bounds::default() });
}

#[test]
fn rejoin_races_with_a_write_and_an_unknown_commit() {
    let start = Start::OneBehind;
    check_bounds(Bounds {
        start,
        writes: 1,
        metadata_timeouts: 1,
        delayed_replies: 1,
        ..Bounds::default()
    });
}

#[test]
fn rebuild_follows_a_write_during_a_rejoin() {
    let start = Start::OneBehind;
    check_bounds(Bounds { start, writes: 1, rebuilds: 1, ..Bounds::default() });
}

#[test]
fn any_replica_can_be_promoted() {
    check_bounds(Bounds { promotions: 1, ..Bounds::default() });
}

#[test]
fn takeover_races_with_a_write_on_a_majority() {
    check_bounds(Bounds { majority: true, takeovers: 1, writes: 1, ..Bounds::default() });
}

#[test]
fn quorum_switches_race_with_a_write_and_a_read() {
    check_bounds(Bounds { quorum_switches: 2, writes: 1, reads: 1, ..Bounds::default() });
}
