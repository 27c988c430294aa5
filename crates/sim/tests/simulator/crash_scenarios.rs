//! A crash after every step of an operation. A step is one disk operation, message or timer.

use mirrorvol_sim::{
    content::Stamp,
    naming::NodeIndex,
    simulation::{Corruption, Fault},
};
use mirrorvol_storage::Engine;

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
    let is_busy = |engine: &Engine| engine.has_running_operations();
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

/// The block has data under the checksum of zeros. A recovery undoes its install by zeroing it.
#[test]
fn power_loss_during_an_install_over_stray_data_leaves_the_logged_zeros() {
    let block = BLOCKS[0] + 1;
    let is_zeroed_after = |step_count| {
        let mut script = Script::start(1);
        script.write_block(BLOCKS[0]);
        script.run_for(3 * SECOND);
        let corruption = Corruption::DataBit;
        script.inject_fault(Fault::CorruptBlock { node: C, volume: 0, block, corruption });
        script.cut_power(&[C]);
        let stamp = script.write_block(block);
        script.start_nodes(&[C]);
        script.wait_until("the install", |script| script.get_stored_stamp(C, block) == stamp);
        // Its commit makes the install's intent durable.
        script.submit_write(BLOCKS[1]);
        script.run_steps(step_count);
        script.cut_power(&[C]);
        script.start_nodes(&[C]);
        let is_zeroed = script.get_stored_stamp(C, block) == Stamp::ZERO;
        script.assert_converged(&[(block, stamp)]);
        is_zeroed
    };
    assert_ne!((0..60).filter(|&step_count| is_zeroed_after(step_count)).count(), 0);
}
