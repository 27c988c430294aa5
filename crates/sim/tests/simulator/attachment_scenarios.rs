//! Guests that reconnect and resend, under random faults and operator commands.

use mirrorvol_sim::{attachments::run_attachment_seed, swarm::run_seeds};

const SEED_COUNT: u64 = 4000;

#[test]
fn no_guest_reaches_a_volume_that_it_has_lost() {
    let (failures, coverage) = run_seeds(run_attachment_seed, 0..SEED_COUNT, 1);
    if let Some((seed, violation)) = failures.first() {
        panic!(
            "seed {seed}: {violation}. `mirrorvol-sim trace --attachments {seed}` prints the trace"
        );
    }
    for state in [
        "controller: attachment rebuilt",
        "controller: command unconfirmed",
        "guest: second client of an attachment",
        "gateway: requests recalled",
        "guest: fenced",
        "guest: read-only",
        "guest: requests resent",
    ] {
        assert!(coverage.get_count(state) > SEED_COUNT / 10, "too few seeds reached {state:?}");
    }
}

/// A gateway acquires a restored record that is still shared. Its epoch equals the replicas' fence.
#[test]
fn owner_of_a_restored_record_does_not_revert_the_end_of_sharing() {
    let (failures, _) = run_seeds(run_attachment_seed, 500_006_090..500_006_091, 1);
    assert!(failures.is_empty(), "{failures:?}");
}

/// Known issue: an owner that a restore has erased reaches the replicas only after an attach on the
/// restored record. Its epoch is higher, so its list replaces theirs.
#[test]
#[should_panic(expected = "the rebuild has lost explicit attachment")]
fn erased_owner_does_not_end_a_later_attachment() {
    let (failures, _) = run_seeds(run_attachment_seed, 700_100_036..700_100_037, 1);
    assert!(failures.is_empty(), "{failures:?}");
}
