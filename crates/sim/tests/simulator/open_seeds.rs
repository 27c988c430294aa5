//! Seeds that have no scenario yet. `journal/open-seeds.md` lists them.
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
#[should_panic(expected = "starts with Stamp(26) in sector 0 of block 253")]
fn generation_starts_with_every_acknowledged_write_after_disk_faults() {
    check_seed(94_416_446, Focus::DiskFaults, true);
}

#[test]
#[should_panic(expected = "starts with Stamp(8) in sector 0 of block 409")]
fn generation_starts_with_every_acknowledged_write_after_a_restore() {
    check_seed(94_536_083, Focus::Restores, true);
}

#[test]
#[should_panic(expected = "NoConvergence: the volume is unavailable")]
fn volume_with_an_unproven_member_recovers_after_disk_faults() {
    check_seed(94_512_606, Focus::DiskFaults, false);
}
