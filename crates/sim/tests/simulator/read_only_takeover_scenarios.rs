//! A new owner serves reads without a generation of its own, while an absent member has a later write.

use mirrorvol_core::counter::Sequence;
use mirrorvol_sim::{content::Stamp, simulation::Fault};

use crate::{
    protocol_scenarios::is_copy_report,
    script::{A, B, BLOCKS, C, SECOND, Script},
};

/// Only the stopped C has the former owner's last write, and the new owner has served that block from A.
/// Returns the stamps of the served and of the last write.
fn start_with_late_write(min_write_replicas: usize) -> (Script, [Stamp; 2]) {
    let mut script = Script::start_with(1, min_write_replicas, 3);
    let served_stamp = script.write_block(BLOCKS[0]);
    script.run_for(3 * SECOND);
    let limit = script.get_summary(A).sequence;
    script.hold_writes([(A, limit), (B, limit)]);
    let late_stamp = Stamp::from_request(script.submit_write(BLOCKS[0]));
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.inject_fault(Fault::ShutDownNode(C));
    script.cut_power(&[B]);
    assert_eq!(script.get_stored_stamp(C, BLOCKS[0]), late_stamp);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(served_stamp));
    (script, [served_stamp, late_stamp])
}

#[test]
fn late_member_does_not_change_a_block_that_was_read() {
    for min_write_replicas in [2, 3] {
        for has_next_owner in [false, true] {
            let (mut script, [served_stamp, _]) = start_with_late_write(min_write_replicas);
            if has_next_owner {
                script.crash_writer();
                script.cut_power(&[A]);
                script.start_nodes(&[A, C]);
                script.attach_writer();
            }
            script.start_nodes(&[C]);
            script.run_for(SECOND);
            assert_eq!(script.read_block(BLOCKS[0]), Some(served_stamp));
            script.start_nodes(&[B]);
            script.assert_converged(&[(BLOCKS[0], served_stamp)]);
        }
    }
}

#[test]
fn later_write_is_adopted_only_once_no_member_can_have_the_position_that_was_read() {
    for is_removed in [false, true] {
        let (mut script, [served_stamp, late_stamp]) = start_with_late_write(2);
        script.crash_writer();
        script.cut_power(&[A]);
        script.inject_fault(Fault::WipeDisk(B));
        script.start_nodes(&[B, C]);
        script.replace_disk(B);
        script.attach_writer();
        script.assert_awaited(&[A]);
        if is_removed {
            script.inject_fault(Fault::WipeDisk(A));
            script.replace_disk(A);
        }
        script.start_nodes(&[A]);
        script.assert_converged(&[(BLOCKS[0], if is_removed { late_stamp } else { served_stamp })]);
    }
}

#[test]
fn running_owner_gives_up_the_position_that_was_read_once_its_holders_are_removed() {
    let (mut script, _) = start_with_late_write(2);
    script.cut_power(&[A]);
    script.start_nodes(&[C]);
    script.run_for(5 * SECOND);
    assert!(script.get_record().membership.owner.is_some());
    [A, B].into_iter().for_each(|node| script.remove_node(node));
    script.wait_until("the release", |script| script.get_record().membership.owner.is_none());
    script.attach_writer();
    assert!(script.read_block(BLOCKS[1]).is_some());
    script.run_for(5 * SECOND);
    assert!(script.get_record().membership.owner.is_some());
}

#[test]
fn members_with_later_writes_are_resynced_one_at_a_time() {
    let mut script = Script::start_with(1, 3, 3);
    script.hold_writes([(A, Sequence::ZERO)]);
    script.submit_write(BLOCKS[0]);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    script.cut_power(&[B, C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::ZERO));
    script.hold_messages(|_, message| is_copy_report(message));
    script.start_nodes(&[B, C]);
    script.run_for(SECOND);
    assert_eq!(script.get_count("resync: started"), 1);
    let target = if script.get_summary(B).resync_epoch.is_some() { B } else { C };
    script.cut_power(&[target]);
    script.run_for(SECOND);
    assert_eq!(script.get_count("resync: started"), 1);
    script.start_nodes(&[target]);
    script.release_messages();
    script.assert_converged(&[(BLOCKS[0], Stamp::ZERO)]);
}

/// Known issue: the replicas have not learned that the write was acknowledged.
#[test]
#[should_panic(expected = "the acknowledged block is unreadable")]
fn read_only_volume_serves_a_block_that_was_acknowledged_just_before_a_crash() {
    let mut script = Script::start_with(1, 3, 3);
    let earlier_stamp = script.write_block(BLOCKS[1]);
    script.run_for(10 * SECOND);
    let stamp = script.write_block(BLOCKS[0]);
    script.abandon_writer();
    script.cut_power(&[C]);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[1]), Some(earlier_stamp));
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp), "the acknowledged block is unreadable");
}
