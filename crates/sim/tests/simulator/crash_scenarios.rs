//! A crash after every step of an operation. A step is one disk operation, message or timer.

use mirrorvol_sim::{
    content::{BLOCK_SECTORS, Stamp},
    naming::NodeIndex,
    oracle::{Operation, OperationKind},
};
use mirrorvol_storage::Engine;
use rayon::prelude::*;

use crate::script::{A, B, BLOCKS, C, SECOND, Script};

/// The nodes that lose power, and whether the owner crashes.
const CRASHES: [(&[NodeIndex], bool); 5] =
    [(&[A], false), (&[B], false), (&[C], false), (&[], true), (&[A, B, C], true)];
const MAX_STEP_COUNT: usize = 1000;

fn iterate_engines(script: &Script) -> impl Iterator<Item = &Engine> {
    let nodes = [A, B, C].into_iter().filter_map(|node| script.simulation.cluster.get_node(node));
    nodes.map(|node| &node.get_store().inner)
}

/// Starts from a volume whose `BLOCKS[3]` has the returned stamp, and runs `start_operation`.
fn start_script(start_operation: fn(&mut Script)) -> (Script, Stamp) {
    let mut script = Script::start(1);
    let stamp = script.write_block(BLOCKS[3]);
    start_operation(&mut script);
    (script, stamp)
}

fn crash_at_every_step(start_operation: fn(&mut Script), is_finished: fn(&Script) -> bool) {
    let (mut script, _) = start_script(start_operation);
    assert!(!is_finished(&script));
    let is_busy = |engine: &Engine| engine.get_oldest_operation_time().is_some();
    let last_step = (1..MAX_STEP_COUNT).find(|_| {
        script.run_steps(1);
        is_finished(&script) && !iterate_engines(&script).any(is_busy)
    });
    for step_count in 0..=last_step.expect("the operation finishes") {
        for (nodes, does_owner_crash) in CRASHES {
            let (mut script, stamp) = start_script(start_operation);
            script.run_steps(step_count);
            script.cut_power(nodes);
            if does_owner_crash {
                script.crash_writer();
                // Its last swap may still take effect, and a script does not retry a takeover.
                script.run_for(SECOND / 100);
                script.attach_writer();
            }
            // A replica that misses this write needs a resync, which audits the bitmaps.
            let id = script.submit_write(BLOCKS[2]);
            script.run_for(SECOND / 10);
            script.start_nodes(&[A, B, C]);
            assert!(script.wait_for_acknowledgement(id), "{nodes:?} after {step_count} steps");
            script.assert_converged(&[(BLOCKS[2], Stamp::from_request(id)), (BLOCKS[3], stamp)]);
        }
    }
}

fn is_second_write_acknowledged(script: &Script) -> bool {
    script.get_count("request: write acknowledged") == 2
}

#[test]
fn crash_at_every_step_of_a_write() {
    crash_at_every_step(|script| _ = script.submit_write(BLOCKS[0]), is_second_write_acknowledged);
}

/// The first checkpoint has created the files, and the second one changes them.
#[test]
fn crash_at_every_step_of_a_checkpoint() {
    crash_at_every_step(
        |script| {
            script.run_for(3 * SECOND);
            script.write_block(BLOCKS[0]);
        },
        |script| iterate_engines(script).all(|engine| engine.get_statistics().checkpoint_count > 1),
    );
}

#[test]
fn crash_at_every_step_of_a_bitmap_clear() {
    crash_at_every_step(
        |script| script.run_for(SECOND * 3 / 4),
        |script| script.are_bitmaps_clear(&[A, B, C]),
    );
}

#[test]
fn crash_at_every_step_of_an_ejection() {
    crash_at_every_step(
        |script| {
            script.submit_write(BLOCKS[0]);
            script.cut_power(&[C]);
        },
        is_second_write_acknowledged,
    );
}

#[test]
fn crash_at_every_step_of_a_takeover() {
    crash_at_every_step(
        |script| {
            script.crash_writer();
            script.attach_writer();
        },
        |script| script.get_count("commit: owner changed") == 1,
    );
}

#[test]
fn crash_at_every_step_of_a_resync() {
    crash_at_every_step(
        |script| {
            script.cut_power(&[C]);
            script.write_block(BLOCKS[0]);
            script.start_nodes(&[C]);
            script.wait_until("the resync", |script| script.get_count("resync: started") == 1);
            script.submit_write(BLOCKS[1]);
        },
        |script| script.are_in_sync(&[A, B, C]),
    );
}

/// Overwrites 128 KiB of acknowledged data, and cuts the power while all three members write it in
/// place. Returns the number of damaged replicas and whether an unrelated block is then served, or
/// `None` if the three writes do not overlap in time.
fn interrupt_large_write(seed: u64) -> Option<(usize, bool)> {
    let write = Operation { kind: OperationKind::Write, sectors: 0..32 * BLOCK_SECTORS };
    let mut script = Script::start(seed);
    let stamp = script.write_block(BLOCKS[3]);
    let id = script.submit_operation(script.host, write.clone());
    assert!(script.wait_for_acknowledgement(id));
    script.run_for(3 * SECOND);
    let get_commit_count = |engine: &Engine| engine.get_statistics().commit_count;
    let commit_counts: Vec<_> = iterate_engines(&script).map(get_commit_count).collect();
    script.submit_operation(script.host, write);
    while !iterate_engines(&script).zip(&commit_counts).all(|(engine, &commit_count)| {
        get_commit_count(engine) > commit_count && engine.get_oldest_operation_time().is_some()
    }) {
        if script.get_count("request: write acknowledged") == 3 {
            return None;
        }
        script.run_steps(1);
    }
    script.cut_power(&[A, B, C]);
    script.crash_writer();
    script.start_nodes(&[A, B, C]);
    let is_damaged = |&node: &NodeIndex| script.get_summary(node).is_damaged;
    let damaged_count = [A, B, C].into_iter().filter(is_damaged).count();
    script.run_for(SECOND / 100);
    script.attach_writer();
    let is_served = script.read_block(BLOCKS[3]) == Some(stamp);
    if is_served {
        script.assert_converged(&[(BLOCKS[3], stamp)]);
    }
    Some((damaged_count, is_served))
}

/// With `BYPASS_CONTROLS=lenient` this prints the seeds by outcome.
#[test]
fn power_loss_on_all_members_during_a_large_write_keeps_the_volume_available() {
    let run_seed = |seed| Some((interrupt_large_write(seed)?, seed));
    let results: Vec<_> = (0..6000).into_par_iter().filter_map(run_seed).collect();
    let mut outcomes = std::collections::BTreeMap::<_, Vec<_>>::new();
    results.into_iter().for_each(|(outcome, seed)| outcomes.entry(outcome).or_default().push(seed));
    for ((damaged_count, is_served), seeds) in &outcomes {
        let (count, first) = (seeds.len(), &seeds[..seeds.len().min(5)]);
        println!("{damaged_count} damaged, served {is_served}: {count} seeds, first {first:?}");
    }
    assert!(outcomes.keys().all(|&(_, is_served)| is_served));
}
