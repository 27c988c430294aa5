//! Scripted revocations of a shared socket, whose closed connections the oracle must accept.

use super::{Run, disruptions::Disruption};
use crate::trace::Trace;

/// Each seed varies the order of the steps.
const SEED_COUNT: u64 = 50;
/// Suffices for a guest's admission, and for the swap that records it.
const STEP_COUNT: usize = 1500;

/// Applies each group of disruptions to the first gateway at once, and then runs `STEP_COUNT` steps.
fn check_script(groups: &[&[Disruption]]) {
    for seed in 0..SEED_COUNT {
        let mut run = Run::new(seed, Trace::default());
        run.heal_faults();
        for group in groups {
            group.iter().for_each(|&disruption| run.run_disruption(disruption, 0));
            assert_eq!((0..STEP_COUNT).try_for_each(|_| run.run_step()), Ok(()), "seed={seed}");
        }
        assert_eq!(run.check_recovery(), Ok(()), "seed={seed}");
    }
}

#[test]
fn writer_that_was_fenced_and_unfenced_during_an_outage_is_disconnected() {
    check_script(&[
        &[Disruption::ToggleSharing, Disruption::AttachGuest],
        &[Disruption::JoinSocket],
        &[
            Disruption::BlockMetadata,
            Disruption::ToggleSharing,
            Disruption::Unfence,
            Disruption::HealGateway,
        ],
    ]);
}

#[test]
fn fence_of_an_unrecorded_writer_closes_its_read_only_connection() {
    check_script(&[
        &[Disruption::AttachGuest],
        &[Disruption::JoinSocket],
        &[Disruption::ToggleSharing],
        &[Disruption::BlockMetadata, Disruption::AbandonConnection],
        &[Disruption::ToggleSharing, Disruption::HealGateway],
    ]);
}
