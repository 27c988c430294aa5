//! Blocks without a valid copy on the members: their record, and their recovery.

use std::{cell::Cell, rc::Rc};

use mirrorvol_core::{
    block::Extent,
    digest::DigestLevel,
    message::{OwnerReply, PeerReply, PeerRequest, Reply, Request},
    record::ReplicaState,
    store::Store,
};
use mirrorvol_policy::{
    planner::Planner,
    settings::Policy,
    view::{DiskState, GatewayView, NodeProcess, NodeView, View},
};
use mirrorvol_sim::{
    cluster::Message,
    content::Stamp,
    naming::get_node_name,
    simulation::{Corruption, Fault},
};

use crate::script::{A, B, BLOCKS, C, D, SECOND, Script};

const BLOCK: u64 = BLOCKS[0];

/// Writes `BLOCK`, waits until the bitmaps no longer include it, and corrupts it on C.
fn start_with_corrupt_copy() -> (Script, Stamp) {
    let mut script = Script::start_with(1, 2, 4);
    let stamp = script.write_block(BLOCK);
    script.run_for(3 * SECOND);
    script.inject_fault(Fault::CorruptBlock {
        node: C,
        volume: 0,
        block: BLOCK,
        corruption: Corruption::DataBit,
    });
    (script, stamp)
}

/// The restart empties the caches of C.
fn restart_with_read_errors(script: &mut Script) {
    script.inject_fault(Fault::ShutDownNode(C));
    script.start_nodes(&[C]);
    script.inject_fault(Fault::SetReadErrorPercent(C, 100));
}

fn wait_for_recovery(script: &mut Script) {
    script.wait_until("the recovery", |script| {
        script.get_record().status.lost_blocks == Default::default()
    });
}

#[test]
fn lost_block_is_recorded_with_the_generation_that_adds_an_incomplete_replica() {
    let (mut script, stamp) = start_with_corrupt_copy();
    script.cut_power(&[A, B]);
    script.assign_node(D);
    script.wait_until("D is a member", |script| script.count_members() == 2);
    let lost_blocks = script.get_record().status.lost_blocks.clone();
    assert_eq!(
        (lost_blocks.block_count, lost_blocks.extents),
        (1, vec![Extent::from_block(BLOCK)])
    );
    script.write_block(BLOCK + 1);

    script.crash_writer();
    script.attach_writer();
    script.wait_until_in_sync(&[C, D]);
    assert_eq!(script.get_record().status.lost_blocks.block_count, 1);
    script.start_nodes(&[A]);
    wait_for_recovery(&mut script);
    assert_eq!([A, C, D].map(|node| script.get_stored_stamp(node, BLOCK)), [stamp; 3]);
}

#[test]
fn retiring_replica_is_resynced_to_recover_a_lost_block() {
    let (mut script, stamp) = start_with_corrupt_copy();
    script.cut_power(&[A]);
    script.write_block(BLOCK + 1);
    script.inject_fault(Fault::WipeDisk(B));
    script.start_nodes(&[B]);
    script.assign_node(D);
    script.update_record(|record| record.membership.assignments[A].is_retiring = true);
    script.wait_until_in_sync(&[B, C, D]);
    script.start_nodes(&[A]);
    wait_for_recovery(&mut script);
    script.wait_until_in_sync(&[B, C, D]);
    assert_eq!(script.read_block(BLOCK), Some(stamp));
}

/// Returns the controller's view of four running nodes in four racks, and of the owner's gateway.
fn build_view(script: &Script) -> View {
    let (cluster, mut view) = (&script.simulation.cluster, View::default());
    for node in [A, B, C, D] {
        let process = NodeProcess {
            disk_id: cluster.get_node(node).unwrap().get_store().get_disk_id(),
            incarnation: cluster.get_incarnation(node),
            disk_state: DiskState::Working,
            address: String::new(),
        };
        let node_view = NodeView {
            rack: get_node_name(node),
            capacity_bytes: 1 << 40,
            space: Default::default(),
            data_dir: Default::default(),
            process: Some(process),
            down_since: None,
            is_draining: false,
            is_in_maintenance: false,
            is_removed: false,
        };
        view.nodes.insert(get_node_name(node), node_view);
    }
    let owner = script.get_record().membership.owner.clone().unwrap();
    let gateway = GatewayView { incarnation: owner.incarnation, ..GatewayView::default() };
    view.gateways.insert(owner.name, gateway);
    view.volumes.insert(script.get_record().name.clone(), cluster.read_record(0).into());
    View { continuity: cluster.continuity, ..view }
}

#[test]
fn surplus_replica_supplies_a_block_that_is_corrupt_and_unread_on_all_members() {
    let mut script = Script::start_with(1, 2, 4);
    let stamp = script.write_block(BLOCK);
    script.assign_node(D);
    script.wait_until_in_sync(&[A, B, C, D]);
    script.run_for(3 * SECOND);
    for node in [B, C, D] {
        let corruption = Corruption::DataBit;
        script.inject_fault(Fault::CorruptBlock { node, volume: 0, block: BLOCK, corruption });
    }
    script.update_record(|record| record.membership.assignments[A].is_retiring = true);
    let mut planner = Planner::new(Policy::default(), 1, script.simulation.get_time());
    for _ in 0..20 {
        let now = script.simulation.get_time();
        for update in planner.plan_updates(&build_view(&script), now, 0) {
            script.update_record(|record| *record = update.record);
        }
        script.run_for(SECOND);
    }
    assert_eq!(script.get_record().find_assignment(&get_node_name(A)), None);
    script.simulation.cluster.get_oracle(0).check_deletion(A).unwrap();
    script.inject_fault(Fault::WipeDisk(A));
    assert_eq!(script.read_block(BLOCK), Some(stamp));
}

/// C is the only source and can read nothing, not even checksums. A has missed `BLOCK + 1`.
#[test]
fn target_of_an_unreadable_source_serves_only_the_blocks_that_the_bitmaps_prove_current() {
    let mut script = Script::start(1);
    let unchanged = script.write_block(BLOCK);
    script.write_block(BLOCK + 1);
    script.cut_power(&[A]);
    script.run_for(SECOND / 100);
    let missed = script.write_block(BLOCK + 1);
    script.run_for(SECOND);
    script.inject_fault(Fault::WipeDisk(B));
    restart_with_read_errors(&mut script);
    script.start_nodes(&[A]);
    script.wait_until("A is in sync", |script| script.list_nodes(ReplicaState::InSync) == [A, C]);
    script.cut_power(&[C]);
    assert_eq!(script.read_block(BLOCK), Some(unchanged));
    assert_eq!(script.read_block(BLOCK + 1), None);

    script.inject_fault(Fault::SetReadErrorPercent(C, 0));
    script.start_nodes(&[B, C]);
    wait_for_recovery(&mut script);
    script.assert_converged(&[(BLOCK, unchanged), (BLOCK + 1, missed)]);
}

/// The node asserts that a finished resync holds no permit of the scheduler.
#[test]
fn resync_waits_for_the_proof_of_a_region_that_the_stream_has_overwritten() {
    let mut script = Script::start_with(1, 1, 3);
    script.write_block(BLOCK);
    script.cut_power(&[A]);
    script.run_for(SECOND / 100);
    script.write_block(BLOCK);
    script.run_for(SECOND);
    script.inject_fault(Fault::WipeDisk(B));
    restart_with_read_errors(&mut script);
    let is_proof_held = Rc::new(Cell::new(false));
    let is_held = is_proof_held.clone();
    script.hold_messages(move |_, message| {
        let Message::Request(Request::Peer { body, .. }) = message else { return false };
        let is_proof = matches!(
            body,
            PeerRequest::CompareDigests { level: DigestLevel::Region, indexes, .. }
                if *indexes == (0..1)
        );
        is_held.set(is_held.get() || is_proof);
        is_proof
    });
    script.start_nodes(&[A]);
    script.wait_until("the proof", |_| is_proof_held.get());
    let stamp = script.write_block(BLOCK);
    script.run_for(SECOND);
    script.release_messages();
    script.wait_until("A is in sync", |script| script.list_nodes(ReplicaState::InSync) == [A, C]);
    assert_eq!(script.get_stored_stamp(A, BLOCK), stamp);
}

/// B is rebuilt from C, which can read nothing. So B has no digest that could prove the copy on A.
#[test]
fn bitmap_of_a_rebuilt_replica_proves_a_returning_copy_current() {
    let mut script = Script::start(1);
    let unchanged = script.write_block(BLOCK);
    script.run_for(3 * SECOND);
    script.cut_power(&[A]);
    script.run_for(SECOND / 100);
    script.write_block(BLOCKS[1]);
    script.inject_fault(Fault::WipeDisk(B));
    restart_with_read_errors(&mut script);
    script.wait_until("the loss of B", |script| {
        !script.list_nodes(ReplicaState::InSync).contains(&B)
    });
    for (joining, leaving, members) in [(B, C, [B, C]), (A, B, [A, B])] {
        script.start_nodes(&[joining]);
        script
            .wait_until("the resync", |script| script.list_nodes(ReplicaState::InSync) == members);
        script.cut_power(&[leaving]);
    }
    assert_eq!(script.read_block(BLOCK), Some(unchanged));
}

/// C was rebuilt while A was absent. It is the only source when A returns, and can read nothing.
#[test]
fn bitmap_of_a_rebuilt_replica_covers_the_streamed_writes() {
    let mut script = Script::start_with(1, 2, 4);
    let unchanged = script.write_block(BLOCK);
    script.write_block(BLOCKS[1]);
    script.run_for(3 * SECOND);
    script.cut_power(&[A]);
    script.write_block(BLOCKS[2]);
    script.run_for(SECOND);

    // C receives a write through the stream after it has read the bitmap.
    script.inject_fault(Fault::WipeDisk(C));
    script.assign_node(D);
    script.wait_until_in_sync(&[B, D]);
    script.hold_messages(|_, message| {
        matches!(message, Message::Reply(Reply::Peer { body: PeerReply::Pulled { .. }, .. }))
    });
    script.start_nodes(&[C]);
    script.run_for(3 * SECOND);
    script.write_block(BLOCKS[1]);
    script.release_messages();
    script.wait_until_in_sync(&[B, C, D]);
    // The region of `BLOCK` was only copied, and the next one has the streamed write.
    let regions = script.get_replica(C).bitmap.get_regions();
    assert_eq!([regions.contains(0), regions.contains(1)], [false, true]);

    script.cut_power(&[B, D]);
    restart_with_read_errors(&mut script);
    script.start_nodes(&[A]);
    script.wait_until("A is in sync", |script| script.list_nodes(ReplicaState::InSync) == [A, C]);
    script.cut_power(&[C]);
    assert_eq!(script.read_block(BLOCK), Some(unchanged));
    assert_eq!(script.read_block(BLOCKS[1]), None);
}

#[test]
fn write_does_not_wait_for_the_repair_of_another_block() {
    let (mut script, _) = start_with_corrupt_copy();
    script.hold_messages(|_, message| {
        matches!(message, Message::Reply(Reply::Owner { body: OwnerReply::Read { .. }, .. }))
    });
    script.update_record(|record| record.specification.scrub_request = 1);
    script.wait_until("the repair", |script| script.get_count("corruption: found") > 0);
    let sequence = script.get_summary(C).sequence;
    script.submit_write(BLOCKS[1]);
    script.run_for(SECOND / 50);
    assert_eq!(script.get_summary(C).sequence, sequence.get_next());
}

/// The drain ends with the commit, so this owner never starts the check of the new members.
#[test]
fn release_during_a_commit_leaves_the_check_of_the_new_members_pending() {
    let mut script = Script::start(1);
    script.write_block(BLOCK);
    script.release_writer();
    script.cut_power(&[C]);
    script.update_record(|record| {
        record.status.lost_blocks.extents = vec![Extent::from_block(BLOCK)]
    });
    script.attach_writer();
    script.wait_until_in_sync(&[A, B]);
    script.run_for(SECOND);
    // Two members cannot verify a suspect block.
    let lost_blocks = &script.get_record().status.lost_blocks;
    assert!(lost_blocks.contains_block(BLOCK) && !lost_blocks.is_check_pending);
    script.start_nodes(&[C]);
    script.wait_until("C is a member", |script| script.count_members() == 3);
    script.release_writer();
    assert!(script.get_record().status.lost_blocks.is_check_pending);
}
