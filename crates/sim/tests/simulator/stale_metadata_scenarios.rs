//! Answers of the metadata store that an owner must not trust.

use mirrorvol_sim::{
    cluster::{MemberFault, Process},
    simulation::Fault,
};

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script};

#[test]
fn deposed_leader_confirms_no_read_of_a_former_owner() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    let former_host = script.host;
    script.cut_off_host(former_host, &[Process::Node(B), Process::Node(C)]);
    assert!(script.read_block(BLOCKS[0]).is_some(), "the store confirms a read of the owner");
    // The owner reports the absent nodes first, since a conflict of that swap would end it.
    script.run_for(20 * SECOND);

    script.inject_fault(Fault::SetMemberFault(former_host, Some(MemberFault::Deposed)));
    script.cut_off_host(former_host + 1, &[Process::Node(A)]);
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    assert!(script.simulation.cluster.get_coordinator(former_host).is_some());
    assert_eq!(script.read_block_on(former_host, BLOCKS[0]), None);
}

/// Each generation change reads the record, which the owner has changed since the leader was deposed.
#[test]
fn deposed_leader_is_not_taken_for_a_restore() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.inject_fault(Fault::SetMemberFault(script.host, Some(MemberFault::Deposed)));
    script.cut_power(&[C]);
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
}

#[test]
fn idle_owner_finds_an_assignment_whose_event_was_dropped() {
    let mut script = Script::start_with(1, 2, 4);
    script.write_block(BLOCKS[0]);
    // The acked position is published first, since a conflict of that swap would return the new record.
    script.run_for(20 * SECOND);
    script.inject_fault(Fault::SetMemberFault(script.host, Some(MemberFault::DroppedEvents)));
    script.assign_node(D);
    script.inject_fault(Fault::SetMemberFault(script.host, None));
    script.wait_until("the owner has the assignment", |script| {
        let owner = script.simulation.cluster.get_coordinator(script.host).unwrap();
        owner.get_record().membership.assignments.len() == 4
    });
}

#[test]
fn missing_record_ends_the_ownership_only_once_the_store_is_trusted() {
    let mut script = Script::start(1);
    script.write_block(BLOCKS[0]);
    script.simulation.cluster.is_marked_outdated = true;
    script.simulation.cluster.delete_record(0, None);
    script.run_for(5 * SECOND);
    assert!(script.simulation.cluster.get_coordinator(script.host).is_some());

    script.simulation.cluster.finish_rebuild();
    script.wait_until("the close", |it| it.simulation.cluster.get_coordinator(it.host).is_none());
}
