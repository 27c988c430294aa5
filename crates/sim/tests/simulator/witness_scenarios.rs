//! The witness quorum: what waits for a round, and what waits for the check after an etcd restart.

use mirrorvol_core::{
    message::OwnerRequest,
    record::{Assignment, StoredRecord},
    witness::WitnessCheck,
};
use mirrorvol_sim::{
    cluster::Process,
    naming::{NodeIndex, get_node_name},
    simulation::{Fault, switch_quorum},
    witnesses::WitnessBackup,
};

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script, get_owner_request};

const E: NodeIndex = 4;
const F: NodeIndex = 5;
const G: NodeIndex = 6;

fn back_up_metadata(script: &Script) -> (StoredRecord, WitnessBackup) {
    (script.simulation.cluster.read_record(0), script.simulation.witnesses.model.back_up_store())
}

/// No node marks the store, as if those with a later counter were slow to reach it.
fn restore_metadata(script: &mut Script, (record, witnesses): (StoredRecord, WitnessBackup)) {
    script.simulation.cluster.restore_record(0, record);
    script.simulation.witnesses.model.restore_store(witnesses);
}

/// Assigns `node` as the controller does.
fn assign_replacement(script: &mut Script, node: NodeIndex) {
    script.update_record(|record| {
        let previous = record.clone();
        record.membership.assignments.push(Assignment::new(get_node_name(node)));
        record.require_witnesses(&previous);
    });
}

fn is_confirmed(script: &Script) -> bool {
    script.simulation.cluster.continuity.covers_record(script.get_record())
}

/// Cuts the power of every process, and starts all nodes but `dead_nodes`.
fn cut_site_power(script: &mut Script, dead_nodes: &[NodeIndex]) {
    let mut nodes = Vec::from_iter(0..script.simulation.cluster.get_node_count());
    script.crash_writer();
    script.cut_power(&nodes);
    script.simulation.cluster.restart_metadata();
    nodes.retain(|node| !dead_nodes.contains(node));
    script.start_nodes(&nodes);
    script.attach_writer();
}

#[test]
fn volume_is_served_at_once_after_a_power_cut_unless_too_many_other_nodes_are_dead() {
    let rows: [(usize, &[NodeIndex], bool); 5] = [
        (4, &[D], false),
        (5, &[D], true),
        (5, &[D, E], false),
        (7, &[D, E], true),
        (7, &[D, E, F], false),
    ];
    for (node_count, dead_nodes, is_served) in rows {
        let mut script = Script::start_with(1, 2, node_count);
        let stamp = script.write_block(BLOCKS[0]);
        cut_site_power(&mut script, dead_nodes);
        if !is_served {
            script.run_for(20 * SECOND);
            script.assert_unavailable();
            script.start_nodes(&[D]);
        }
        script.run_for(SECOND);
        assert!(script.are_in_sync(&[A, B, C]), "node_count={node_count}, {dead_nodes:?}");
        assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
    }
}

#[test]
fn quorum_does_not_replace_an_assigned_node() {
    let mut script = Script::start_with(1, 2, 7);
    script.write_block(BLOCKS[0]);
    cut_site_power(&mut script, &[C]);
    script.assert_awaited(&[C]);
    assert_eq!(script.simulation.cluster.continuity.witness_check, WitnessCheck::Complete);
}

#[test]
fn replacement_waits_for_a_quorum_and_an_ejection_or_a_rejoin_does_not() {
    let mut script = Script::start_with(1, 2, 9);
    script.cut_power(&[C, E, F, G, 7, 8]);
    assign_replacement(&mut script, D);
    script.write_block(BLOCKS[0]);
    script.wait_until_in_sync(&[A, B]);
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    script.run_for(20 * SECOND);
    assert!(script.are_in_sync(&[A, B, C]));
    assert_eq!(script.get_summary(D).resync_epoch, None);

    script.start_nodes(&[E]);
    script.wait_until_in_sync(&[A, B, C, D]);
}

#[test]
fn first_generation_waits_for_the_round_of_a_replacement() {
    let mut script = Script::start_detached(1, 2, 7);
    script.cut_power(&[B, C, F, G]);
    assign_replacement(&mut script, D);
    script.attach_writer();
    script.run_for(20 * SECOND);
    assert_eq!(script.get_record().membership.head, None);
    script.start_nodes(&[F]);
    script.wait_until_in_sync(&[A, D]);
}

#[test]
fn removal_of_every_dead_node_lets_a_replacement_join_without_a_quorum() {
    let mut script = Script::start_with(1, 2, 5);
    script.cut_power(&[B, C, E]);
    assign_replacement(&mut script, D);
    for node in [B, C] {
        script.remove_node(node);
    }
    script.run_for(20 * SECOND);
    assert!(script.get_record().awaits_witnesses(&get_node_name(D)));
    script.remove_node(E);
    script.wait_until_in_sync(&[A, D]);
}

/// A and D acknowledge a write after a round of A, D, E and F. Then etcd and the disk of A are restored.
#[test]
fn restore_that_erases_a_replacement_is_not_served_whichever_nodes_are_down() {
    for running_nodes in [&[][..], &[G], &[E, G], &[E, F, G]] {
        let mut script = Script::start_with(1, 2, 7);
        script.write_block(BLOCKS[0]);
        script.run_for(20 * SECOND);
        let backup = back_up_metadata(&script);
        script.inject_fault(Fault::BackUpDisk(A));
        script.cut_power(&[B, C, G]);
        assign_replacement(&mut script, D);
        script.wait_until_in_sync(&[A, D]);
        script.write_block(BLOCKS[0]);
        script.crash_writer();
        script.cut_power(&[D, E, F]);

        script.restart_from_backup(A);
        restore_metadata(&mut script, backup);
        script.start_nodes(&[&[B, C], running_nodes].concat());
        script.attach_writer();
        script.run_for(20 * SECOND);
        script.assert_unavailable();
        assert!(!is_confirmed(&script), "running_nodes={running_nodes:?}");
    }
}

/// The backup does not know D, so no check awaits it. The others have recorded its addition.
#[test]
fn write_on_an_absent_node_that_joined_after_the_backup_survives_a_restore() {
    let mut script = Script::start_with(1, 2, 5);
    let nodes = script.simulation.witnesses.model.nodes.clone();
    script.simulation.witnesses.remove_node(D);
    script.write_block(BLOCKS[0]);
    script.run_for(20 * SECOND);
    let backup = back_up_metadata(&script);
    script.inject_fault(Fault::BackUpDisk(A));
    script.simulation.witnesses.set_nodes(nodes);
    script.run_for(SECOND);
    script.cut_power(&[B, C]);
    assign_replacement(&mut script, D);
    script.wait_until_in_sync(&[A, D]);
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    script.cut_power(&[D]);

    script.restart_from_backup(A);
    restore_metadata(&mut script, backup);
    script.start_nodes(&[B, C]);
    script.attach_writer();
    script.run_for(20 * SECOND);
    script.assert_unavailable();
}

/// A restore erases the promotion of C, and the disk of C is rolled back with it. Without a quorum, that
/// is the documented limit: no stored state differs from that of a power loss before the promotion.
#[test]
fn rollback_of_a_promoted_replica_hides_a_restore_only_without_a_quorum() {
    for has_quorum in [true, false] {
        let mut script = Script::start_with(1, 2, 5);
        script.cut_power(&[C]);
        let stamp = script.write_block(BLOCKS[0]);
        script.release_writer();
        let backup = back_up_metadata(&script);
        script.inject_fault(Fault::BackUpDisk(C));
        script.cut_power(if has_quorum { &[A, B] } else { &[A, B, D, E] });
        script.start_nodes(&[C]);
        script.force_promote(C);
        script.run_for(SECOND);
        script.crash_writer();

        script.restart_from_backup(C);
        restore_metadata(&mut script, backup);
        script.start_nodes(&[A, B, D, E]);
        script.attach_writer();
        script.run_for(20 * SECOND);
        assert_eq!(script.read_block(BLOCKS[0]), (!has_quorum).then_some(stamp));
    }
}

/// Generation 1 is on the replacements D and E, and the three original nodes are blank.
#[test]
fn blank_nodes_do_not_confirm_a_record_that_lacks_its_replacements() {
    let mut script = Script::start_detached(1, 2, 7);
    let backup = back_up_metadata(&script);
    script.cut_power(&[A, B, C]);
    [D, E].into_iter().for_each(|node| assign_replacement(&mut script, node));
    script.attach_writer();
    script.write_block(BLOCKS[0]);
    script.crash_writer();
    restore_metadata(&mut script, backup);
    script.start_nodes(&[A, B, C]);
    script.attach_writer();
    script.run_for(20 * SECOND);
    script.assert_unavailable();
    assert_eq!(script.get_record().membership.head, None);
}

#[test]
fn serving_owner_confirms_its_record_at_a_partial_check() {
    let mut script = Script::start_with(1, 2, 7);
    script.cut_power(&[C, D, E, F]);
    script.write_block(BLOCKS[0]);
    script.simulation.cluster.restart_metadata();
    script.simulation.cluster.resume_watches();
    script.run_for(20 * SECOND);
    assert!(!is_confirmed(&script));
    script.write_block(BLOCKS[0]);

    script.start_nodes(&[D]);
    script.run_for(SECOND);
    assert!(is_confirmed(&script));
    assert_eq!(script.simulation.cluster.continuity.witness_check, WitnessCheck::Partial);
}

/// The former owner keeps B and C while an operator promotes A. Then a restore erases the promotion.
/// Without `has_quorum`, B and C do not reach etcd during the promotion.
fn restore_beside_a_former_owner(has_quorum: bool) -> Script {
    let mut script = Script::start(1);
    script.update_record(switch_quorum);
    script.wait_until("the quorum change", |script| script.get_record().has_majority_head());
    script.run_for(SECOND);
    let (former_host, backup) = (script.host, back_up_metadata(&script));
    script.cut_off_host(former_host, &[Process::Node(A), Process::Metadata]);
    script.write_block(BLOCKS[0]);
    script.cut_off_host(former_host + 1, &[B, C].map(Process::Node));
    let links = [B, C].map(|node| (Process::Node(node), Process::Metadata));
    let links = if has_quorum { Vec::new() } else { links.to_vec() };
    script.inject_fault(Fault::BlockLinks(links.clone()));
    script.force_promote(A);
    script.run_for(SECOND);
    script.crash_writer();

    restore_metadata(&mut script, backup);
    script.inject_fault(Fault::UnblockLinks(links));
    script.reconnect_host(former_host, &[Process::Metadata]);
    script
}

#[test]
fn former_owner_commits_no_generation_after_a_restore_has_erased_a_promotion() {
    let mut script = restore_beside_a_former_owner(true);
    let head = script.get_record().membership.head.clone();
    script.run_for(20 * SECOND);
    assert_eq!(script.get_record().membership.head, head);
    assert!(!is_confirmed(&script));
    assert_eq!(script.get_count("witnesses: promotion forced without a quorum"), 0);
}

/// Only A has a trace of the promotion and of the write, and the former owner does not reach A.
#[test]
fn former_owner_waits_for_a_node_that_may_have_acknowledged_writes_after_an_unwitnessed_promotion()
{
    let mut script = Script::start_with(1, 1, 3);
    let former_host = script.host;
    script.cut_off_host(former_host, &[Process::Node(A)]);
    script.write_block(BLOCKS[0]);
    script.run_for(SECOND);
    let backup = back_up_metadata(&script);
    script.cut_off_host(former_host, &[Process::Metadata]);
    script.cut_off_host(former_host + 1, &[B, C].map(Process::Node));
    let links = [B, C].map(|node| (Process::Node(node), Process::Metadata)).to_vec();
    script.inject_fault(Fault::BlockLinks(links.clone()));
    script.force_promote(A);
    script.write_block(BLOCKS[1]);
    script.crash_writer();
    assert_eq!(script.get_count("witnesses: promotion forced without a quorum"), 1);

    script.inject_fault(Fault::BlockLinks(vec![(Process::Node(A), Process::Metadata)]));
    restore_metadata(&mut script, backup);
    script.inject_fault(Fault::UnblockLinks(links));
    script.reconnect_host(former_host, &[Process::Metadata]);
    script.run_for(20 * SECOND);
    assert!(!is_confirmed(&script));
}

/// A alone is below `min_write_replicas`, so the promotion that the restore reverts acknowledged nothing.
#[test]
fn former_owner_confirms_a_record_without_a_promotion_that_no_quorum_recorded() {
    let mut script = restore_beside_a_former_owner(false);
    assert_eq!(script.get_count("witnesses: promotion forced without a quorum"), 1);
    script.wait_until("the confirmation", is_confirmed);
    assert!(script.simulation.witnesses.model.has_later_counter(), "A can still mark the store");
    assert!(script.get_summary(A).lineage.get_last().is_some_and(|entry| entry.is_forced()));
}

#[test]
fn promotion_is_prepared_only_after_its_round() {
    let mut script = Script::start_with(1, 2, 7);
    script.crash_writer();
    script.host += 1;
    script.simulation.start_owner(script.host, Some(A)).unwrap();
    script.wait_until("the acquisition", |it| {
        it.get_record().membership.unwitnessed_promotion.is_some()
    });
    // No round runs on a full store.
    script.simulation.cluster.is_metadata_full = true;
    let limit = script.simulation.get_time() + 5 * SECOND;
    script.wait_until("the limit", |script| {
        assert_eq!(script.get_summary(A).prepared, None);
        script.simulation.get_time() >= limit
    });
    script.simulation.cluster.is_metadata_full = false;
    script.wait_until("the promotion", |it| {
        it.get_record().membership.last_forced_epoch == it.get_record().membership.epoch
    });
    assert_eq!(script.get_count("witnesses: round finished"), 1);
}

/// B restarts with the prepared entry that would have added C, and C is wiped.
#[test]
fn owner_confirms_its_record_without_the_members_of_its_abandoned_entry() {
    let mut script = Script::start_with(1, 1, 3);
    script.cut_power(&[C]);
    let stamp = script.write_block(BLOCKS[0]);
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A]), Some(OwnerRequest::Prepare(_)))
    });
    script.start_nodes(&[C]);
    script.wait_until("the prepared entry", |script| {
        script.get_summary(B).prepared.as_ref().is_some_and(|entry| entry.members.len() == 3)
    });
    script.run_for(SECOND / 500);
    script.cut_off_host(script.host, &[Process::Metadata]);
    script.inject_fault(Fault::KillNode(B));
    script.inject_fault(Fault::WipeDisk(C));
    script.simulation.cluster.restart_metadata();
    script.simulation.cluster.resume_watches();
    script.reconnect_host(script.host, &[Process::Metadata]);
    script.run_for(SECOND / 100);
    script.release_messages();
    script.start_nodes(&[B, C]);
    assert!(script.get_summary(B).prepared.is_some());
    script.wait_until("the confirmation", is_confirmed);
    assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
}
