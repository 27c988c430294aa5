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
