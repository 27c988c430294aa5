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
#[should_panic(expected = "failed: block 253 has no valid copy")]
fn read_awaits_a_lagging_member_that_has_the_only_valid_copy() {
    check_seed(90_700_971, Focus::DiskFaults, true);
}

#[test]
#[should_panic(expected = "starts with Stamp(18) in sector 0 of block 343")]
fn reset_after_a_lost_promotion_acknowledges_no_write_that_the_members_lack() {
    check_seed(90_672_157, Focus::Restores, false);
}

#[test]
#[should_panic(expected = "failed: block 253 has no valid copy")]
fn read_uses_an_added_member_before_its_owner_knows_of_the_commit() {
    check_seed(90_539_128, Focus::General, false);
}

#[test]
#[should_panic(expected = "sectors: 2024..2032 } ended with None")]
fn final_write_needs_no_former_disk() {
    check_seed(90_456_119, Focus::Space, true);
}

#[test]
#[should_panic(expected = "LastCopyRemoved: a resync invalidates block")]
fn resync_keeps_an_unchanged_block_under_the_quorum_all() {
    check_seed(90_907_385, Focus::DiskFaults, false);
}

#[test]
#[should_panic(expected = "was deleted, or belongs to another history")]
fn no_snapshot_is_deleted_or_from_another_history() {
    check_seed(90_941_126, Focus::DiskFaults, true);
}

#[test]
#[should_panic(expected = "NoConvergence: the members are not the assigned replicas")]
fn members_converge_to_the_assigned_replicas() {
    check_seed(90_855_785, Focus::General, false);
}
