//! A restore erases the commit of an entry that its members have prepared, but not activated.

use mirrorvol_core::{lineage::WriteQuorum, message::OwnerRequest};
use mirrorvol_sim::{cluster::Process, content::Stamp, naming::NodeIndex};

use crate::script::{A, B, BLOCKS, C, SECOND, Script, get_owner_request};

/// Acknowledges a write on `members` by the commit that ejects the other nodes, which keep running.
/// Then erases that commit. No replica knows of the acknowledgement. Returns the write's stamp.
fn erase_ejection(script: &mut Script, members: &[NodeIndex]) -> Stamp {
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    let backup = script.simulation.cluster.read_record(0);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B, C]), Some(OwnerRequest::Activate(_)))
    });
    let ejected_nodes = [A, B, C].into_iter().filter(|node| !members.contains(node));
    script.cut_off_host(script.host, &Vec::from_iter(ejected_nodes.clone().map(Process::Node)));
    let id = script.submit_write(BLOCKS[0]);
    ejected_nodes.for_each(|node| script.break_connection(script.host, node));
    assert!(script.wait_for_acknowledgement(id));
    script.wait_until("the commit", |script| script.count_members() == members.len());
    script.abandon_writer();
    assert_eq!(script.get_summary(A).prepared, script.get_record().head);
    script.simulation.cluster.restore_record(0, backup);
    Stamp::from_request(id)
}

/// Stops before the new owner learns that its confirmation is stored.
fn confirm_record(script: &mut Script) {
    script.attach_writer();
    script.wait_until("the confirmation", |script| {
        script.simulation.cluster.continuity.covers_record(script.get_record())
    });
    assert_eq!(script.count_members(), 3);
}

/// Cuts the power of `nodes`, and expects no service until they return.
fn assert_nodes_are_required(script: &mut Script, nodes: &[NodeIndex], stamp: Stamp) {
    script.cut_power(nodes);
    script.run_for(10 * SECOND);
    script.assert_unavailable();
    script.start_nodes(nodes);
    script.assert_converged(&[(BLOCKS[0], stamp)]);
}

#[test]
fn ejected_member_does_not_serve_alone_after_the_confirming_owner_crashes() {
    let mut script = Script::start(1);
    let stamp = erase_ejection(&mut script, &[A, B]);
    confirm_record(&mut script);
    script.abandon_writer();
    script.attach_writer();
    assert_nodes_are_required(&mut script, &[A, B], stamp);
}

#[test]
fn ejected_member_does_not_serve_alone_for_the_confirming_owner() {
    let mut script = Script::start(1);
    let stamp = erase_ejection(&mut script, &[A, B]);
    confirm_record(&mut script);
    script.cut_power(&[A, B]);
    [A, B].into_iter().for_each(|node| script.break_connection(script.host, node));
    assert_nodes_are_required(&mut script, &[A, B], stamp);
}

#[test]
fn ejected_member_does_not_serve_alone_after_a_confirmation_by_two_nodes() {
    let mut script = Script::start(1);
    let stamp = erase_ejection(&mut script, &[A, B]);
    script.cut_power(&[B]);
    script.remove_node(B);
    confirm_record(&mut script);
    script.abandon_writer();
    script.assign_node(B);
    script.attach_writer();
    assert_nodes_are_required(&mut script, &[A, B], stamp);
}

#[test]
fn two_ejected_members_do_not_serve_without_the_only_member() {
    for write_quorum in [WriteQuorum::All, WriteQuorum::Majority] {
        let mut script = Script::start_with(1, 1, 3);
        script.update_record(|record| record.write_quorum = write_quorum);
        script.run_for(SECOND);
        let stamp = erase_ejection(&mut script, &[A]);
        confirm_record(&mut script);
        script.abandon_writer();
        script.attach_writer();
        assert_nodes_are_required(&mut script, &[A], stamp);
    }
}

#[test]
fn one_member_of_the_erased_generation_supplies_its_writes() {
    let mut script = Script::start(1);
    let stamp = erase_ejection(&mut script, &[A, B]);
    confirm_record(&mut script);
    script.abandon_writer();
    script.cut_power(&[A]);
    script.attach_writer();
    script.wait_until_in_sync(&[B, C]);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}
