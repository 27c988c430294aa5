//! Failing seeds that have no scenario yet. `journal/open-seeds.md` has their causes.
//!
//! A change of the protocol can alter a seed's run, so a seed that passes here is not proven fixed.

use mirrorvol_sim::{
    swarm::{Focus, Outcome, Workload},
    trace::Trace,
};

fn check_seed(seed: u64, focus: Focus, has_snapshots: bool) {
    let (outcome, _) = Workload { focus, has_snapshots }.run_seed(seed, Trace::default());
    if let Outcome::Failed(violation) = outcome {
        panic!("{violation}");
    }
}

#[test]
#[should_panic(expected = "sectors: 2024..2032 } ended with None")]
fn final_write_needs_no_former_disk() {
    check_seed(90_456_119, Focus::Space, true);
}
