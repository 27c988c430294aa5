//! The deferred `Advance`: what it costs, how late it is, and what a takeover does without it.

use mirrorvol_core::{coordinator::MAX_ANNOUNCEMENT_DELAY, counter::Sequence, store::Store};
use mirrorvol_sim::{
    content::Stamp,
    naming::{NodeIndex, get_node_name},
    simulation::Fault,
};

use crate::{
    script::{A, B, BLOCKS, C, SECOND, Script},
    scrub_scenarios::rebuild_from_replicas,
};

impl Script {
    /// Waits until each of `nodes` durably knows that its last write was acknowledged.
    pub fn wait_for_announcement(&mut self, nodes: &[NodeIndex]) {
        self.wait_until("the announcement", |script| {
            nodes.iter().all(|&node| {
                script.get_replica(node).retained_writes.is_empty() && script.is_log_durable(node)
            })
        });
    }

    fn get_store(&self, node: NodeIndex) -> &impl Store {
        self.simulation.cluster.get_node(node).expect("the node is running").get_store()
    }

    pub fn is_log_durable(&self, node: NodeIndex) -> bool {
        self.get_store(node).get_durable_index() == self.get_store(node).get_appended_index()
    }
}

#[test]
fn sparse_writes_carry_every_announcement_and_clearing() {
    let mut script = Script::start(1);
    for _ in 0..5 {
        script.write_block(BLOCKS[0]);
        script.run_for(SECOND / 100);
        let expected_index = script.get_store(A).get_appended_index();
        script.run_for(MAX_ANNOUNCEMENT_DELAY * 3 / 4);
        assert_eq!(script.get_store(A).get_appended_index(), expected_index);
    }
    let replica = script.get_replica(A);
    assert_eq!((replica.summary.acked_sequence, replica.bitmap.base), (Sequence(4), Sequence(4)));
}

#[test]
fn idle_volume_announces_its_last_write_in_time_and_without_a_prompt_commit() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.run_for(MAX_ANNOUNCEMENT_DELAY + SECOND / 2);
    assert!([A, B, C].iter().all(|&node| script.get_summary(node).acked_sequence == Sequence(1)));
    assert!(script.are_bitmaps_clear(&[A, B, C]) && !script.is_log_durable(A));
    script.run_for(SECOND * 6 / 10);
    assert!(script.is_log_durable(A));
}

#[test]
fn takeover_does_not_wait_for_the_deferred_commit_of_an_announcement() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.wait_until("the announcement", |it| it.get_summary(A).acked_sequence == Sequence(1));
    script.break_connection(script.host, A);
    script.run_for(SECOND / 10);
    assert!(script.is_log_durable(A));
}

/// Stops everything after an acknowledged write that only C keeps, and that is not announced.
fn start_with_unannounced_write() -> Script {
    let mut script = Script::start(1);
    [A, B].into_iter().for_each(|node| script.inject_fault(Fault::BackUpDisk(node)));
    script.write_block(BLOCKS[0]);
    script.abandon_writer();
    script.cut_power(&[A, B, C]);
    [A, B].into_iter().for_each(|node| script.restart_from_backup(node));
    script.start_nodes(&[C]);
    assert_eq!(script.get_summary(C).acked_sequence, Sequence::ZERO);
    script
}

#[test]
fn write_that_a_rebuild_has_seen_stops_a_later_inexact_proof() {
    let mut script = start_with_unannounced_write();
    rebuild_from_replicas(&mut script, None);
    script.inject_fault(Fault::WipeDisk(C));
    script.start_nodes(&[C]);
    script.replace_disk(C);
    script.attach_writer();
    script.assert_unavailable();
}

#[test]
fn write_that_only_a_failed_member_has_shown_does_not_stop_an_exact_proof() {
    let mut script = Script::start(1);
    script.hold_writes([(A, Sequence::ZERO), (B, Sequence::ZERO)]);
    script.submit_write(BLOCKS[0]);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    let position = script.get_summary(C).get_position();
    script.update_record(|it| {
        _ = it.membership.stored_positions.raise_position(&get_node_name(C), position)
    });
    script.cut_power(&[C]);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::ZERO));
}
