//! Seeds that have no scenario. `journal/open-seeds.md` lists them.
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
#[should_panic(expected = "ContentMismatch")]
fn members_are_identical_after_a_power_loss_at_the_end_of_a_resync() {
    check_seed(94_824_112, Focus::General, false);
}

#[test]
#[should_panic(expected = "LostWrite")]
fn majority_generation_starts_with_every_acknowledged_write() {
    check_seed(96_004_267, Focus::Restores, false);
}

#[test]
#[should_panic(expected = "MissingSpace")]
fn node_has_space_to_apply_its_log() {
    check_seed(96_756_492, Focus::Restores, false);
}
