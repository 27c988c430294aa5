//! Disk faults whose effect depends on the state of a checkpoint or a commit.

use std::{cell::Cell, ops::Range, rc::Rc};

use fastrand::Rng;
use mirrorvol_core::{
    block::Extent,
    id::VolumeId,
    message::{MIN_BATCH_REQUEST_ID, OwnerReply, OwnerRequest, Reply, Request},
    record::OwnerKind,
};
use mirrorvol_sim::{
    cluster::{ClusterConfig, Message, Process, create_record},
    content::{BLOCK_SECTORS, Layout},
    oracle::{Operation, OperationKind},
    simulation::{Corruption, DISK_BYTES, Fault, Simulation, Timing},
    trace::Trace,
};
use mirrorvol_storage::FileId;

use crate::script::{A, B, BLOCKS, C, SECOND, Script, expect_no_violation};

const IMAGE: FileId = FileId::Image(VolumeId(0));
const SEEDS: Range<u64> = 0..8;

/// The checkpoint has moved space from the reserve file to an image that is not yet durable.
#[test]
fn power_loss_can_free_released_space_for_another_program() {
    let mut freed_count = 0;
    for seed in SEEDS {
        let mut script = Script::start(seed);
        let (kind, sectors) =
            (OperationKind::WriteZeros { keep_allocated: true }, 0..800 * BLOCK_SECTORS);
        let id = script.submit_operation(script.host, Operation { kind, sectors });
        assert!(script.wait_for_acknowledgement(id));
        script.inject_fault(Fault::SetAvailableBytes(C, 0));
        script.wait_until("the release", |it| it.simulation.get_available_bytes(C) > 2 << 20);
        script.wait_until("the retry", |it| it.simulation.get_available_bytes(C) < 1 << 20);
        script.cut_power(&[C]);
        freed_count += usize::from(script.simulation.get_available_bytes(C) > 2 << 20);
        script.inject_fault(Fault::SetAvailableBytes(C, 0));
        script.start_nodes(&[C]);
        script.run_for(2 * SECOND);
        script.inject_fault(Fault::SetAvailableBytes(C, DISK_BYTES));
        let stamp = script.write_block(BLOCKS[0]);
        script.assert_converged(&[(BLOCKS[0], stamp)]);
    }
    assert!(freed_count > 0, "no power loss undid the allocation");
}

/// From the growth of the image until the stamp is copied, the stamp is not in the last page.
#[test]
fn reverted_trailer_of_a_growing_image_damages_the_replica() {
    let recover_after_steps = |step_count| {
        let mut script = Script::start(1);
        script.write_block(BLOCKS[0]);
        script.run_for(SECOND);
        script.inject_fault(Fault::BackUpDisk(C));
        let stamp = script.write_block(BLOCKS[0]);
        script.run_for(SECOND);
        let block = script.get_replica(C).volume.get_block_count();
        script.update_record(|record| record.volume.size_bytes *= 2);
        script.wait_until("the resize", |it| it.get_replica(C).volume.get_block_count() > block);
        script.run_for(SECOND * 45 / 100);
        script.run_steps(step_count);
        let corruption = Corruption::Revert;
        script.inject_fault(Fault::CorruptBlock { node: C, volume: 0, block, corruption });
        script.inject_fault(Fault::KillNode(C));
        script.start_nodes(&[C]);
        let is_damaged = script.get_summary(C).is_damaged;
        script.assert_converged(&[(BLOCKS[0], stamp)]);
        is_damaged
    };
    assert!(recover_after_steps(0));
    assert!((1..200).any(|step_count| !recover_after_steps(step_count)), "the image did not grow");
}

#[test]
fn restored_image_from_an_abandoned_checkpoint_damages_every_replica() {
    let create_volume = |index| (create_record(index, 1 << 20, 2, &[A, B, C]), Layout::new([0]));
    let config = ClusterConfig {
        node_count: 3,
        volumes: vec![create_volume(0), create_volume(1)],
        hosts: vec![(OwnerKind::Gateway, 1), (OwnerKind::Gateway, 0)],
        coordinator: Default::default(),
        node: Default::default(),
    };
    let simulation = Simulation::new(config, Timing::default(), Rng::with_seed(1), Trace::new());
    let mut script = Script { simulation, host: 0 };
    script.start_nodes(&[A, B, C]);
    expect_no_violation(script.simulation.start_owner(0, None));
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.inject_fault(Fault::BackUpDisk(C));
    for _ in 0..10 {
        script.write_block(0);
        script.run_for(SECOND);
    }
    let mut node_files = script.simulation.list_files(C);
    node_files.retain(|file| file.get_volume().is_none());
    script.inject_fault(Fault::RestoreFiles(C, node_files));
    script.inject_fault(Fault::BackUpDisk(C));
    script.start_nodes(&[C]);
    script.run_for(2 * SECOND);
    let is_other_replica_damaged = |script: &Script| {
        script.simulation.cluster.get_replica(C, 1).expect("C runs").summary.is_damaged
    };
    assert!(!is_other_replica_damaged(&script));
    script.inject_fault(Fault::RestoreFiles(C, vec![IMAGE]));
    script.start_nodes(&[C]);
    assert!(is_other_replica_damaged(&script));
    script.wait_until("the resync", |script| !is_other_replica_damaged(script));
    script.wait_until_in_sync(&[A, B, C]);

    // A stamp from after the recovery explains no damage of the other replica.
    script.write_block(0);
    script.inject_fault(Fault::ShutDownNode(C));
    script.inject_fault(Fault::BackUpDisk(C));
    script.start_nodes(&[C]);
    script.wait_until_in_sync(&[A, B, C]);
    let is_other_replica_intact = |script: &Script| {
        script.simulation.cluster.get_oracle(1).iterate_intact_members().any(|node| node == C)
    };
    script.wait_until("the generation with C", is_other_replica_intact);
    script.inject_fault(Fault::RestoreFiles(C, vec![IMAGE]));
    assert!(is_other_replica_intact(&script));
}

/// The injected request is that of a snapshot's restoration, which the owner has abandoned.
#[test]
fn reply_for_a_corrupt_block_is_dropped_if_a_resync_begins_before_its_commit() {
    let mut script = Script::start(1);
    let stamp = script.write_block(0);
    script.corrupt_copies(&[(C, 0)], Corruption::DataBit);
    script.cut_power(&[C]);
    script.attach_writer();
    script.write_block(1);
    let opened_session = Rc::new(Cell::new(None));
    let recorded_session = opened_session.clone();
    script.hold_messages(move |_, message| match message {
        Message::Reply(Reply::Owner { session, body: OwnerReply::Opened { .. }, .. }) => {
            recorded_session.set(Some(*session));
            true
        }
        _ => false,
    });
    script.start_nodes(&[C]);
    script.wait_until("the session", |_| opened_session.get().is_some());
    let body = OwnerRequest::Read { id: MIN_BATCH_REQUEST_ID, extent: Extent::from_block(0) };
    let request =
        Request::Owner { volume: VolumeId(0), session: opened_session.get().unwrap(), body };
    script.simulation.cluster.network.send_request(Process::Host(script.host), C, true, request);
    script.wait_until("the read", |script| script.get_statistics(C).read_bytes > 0);
    script.inject_fault(Fault::SetDiskHung(C, true));
    script.release_messages();
    script.wait_until("the resync", |script| script.get_summary(C).resync_epoch.is_some());
    script.inject_fault(Fault::SetDiskHung(C, false));
    script.wait_until_in_sync(&[A, B, C]);
    assert_eq!(script.read_block(0), Some(stamp));
}
