//! Scrubs of damage that no read reveals.

use mirrorvol_core::{
    block::{BLOCK_BYTES, BlockHasher, Blocks, Extent},
    counter::{Epoch, Sequence},
    id::VolumeId,
    message::OwnerRequest,
    node::Pacing,
    rebuild::{RebuildInput, rebuild_record},
    record::{Availability, VolumeRecord},
    replica::ReplicaRecord,
    snapshot::{SnapshotArea, request_creation},
    store::Store,
};
use mirrorvol_sim::{
    content::{BLOCK_SECTORS, Layout, Stamp},
    naming::{NodeIndex, get_node_name},
    oracle::{Operation, OperationKind},
    simulation::{Corruption, Fault},
};

use crate::script::{A, B, BLOCKS, C, D, FAR_BLOCKS, SECOND, Script, get_owner_request};

pub const BLOCK: u64 = BLOCKS[0];

/// Gives `node` an old `BLOCK` that its digest tree vouches for, as the migration of a disk that had
/// lost a write does.
pub fn install_verified_block(script: &mut Script, node: NodeIndex, stamp: Stamp) {
    install_verified_copy(script, node, BLOCK, stamp);
}

/// Like `install_verified_block`, for a copy of `BLOCK` at `address`.
pub fn install_verified_copy(script: &mut Script, node: NodeIndex, address: u64, stamp: Stamp) {
    let hasher = BlockHasher::new(script.get_replica(node).volume.checksum_key);
    let data = match stamp {
        Stamp::ZERO => vec![0; BLOCK_BYTES].into(),
        _ => stamp.encode_sectors(0..BLOCK_SECTORS),
    };
    let blocks = Blocks::from_data(&hasher, address, data);
    let extents = vec![Extent::from_block(address)];
    apply_as_resync(script, node, ReplicaRecord::Install { extents, blocks });
    script.simulation.cluster.get_oracle_mut(0).record_old_copy(node, address, stamp);
}

/// Changes the replica on `node` at its present position. The oracle does not observe that.
pub fn apply_as_resync(script: &mut Script, node: NodeIndex, record: ReplicaRecord) {
    let replica = script.get_replica(node).clone();
    let records = [
        ReplicaRecord::BeginResync { stream_start: replica.summary.sequence, generation: None },
        record,
        ReplicaRecord::FinishResync {
            lineage: replica.summary.lineage,
            acked_sequence: replica.summary.acked_sequence,
            source_base: replica.bitmap.get_base(),
            source_regions: replica.bitmap.get_regions(),
            covers_stream: true,
            source_peer_dirty_sets: Vec::new(),
        },
    ];
    let cluster = &mut script.simulation.cluster;
    let store = cluster.get_store_mut(node).expect("the node is running");
    records.into_iter().for_each(|record| store.append_record(replica.volume.id, record));
}

#[test]
fn scrub_does_not_outvote_the_only_current_copy() {
    let mut script = Script::start(1);
    let old = script.write_block(BLOCK);
    let current = script.write_block(BLOCK);
    script.run_for(3 * SECOND);
    [A, B].into_iter().for_each(|node| install_verified_block(&mut script, node, old));
    script.update_record(|record| record.specification.scrub_request = 1);
    script.wait_until("the scrub", |script| script.get_record().status.last_scrub.request == 1);
    let record = script.get_record();
    assert_eq!(
        (record.status.last_scrub.repaired_block_count, record.status.lost_blocks.block_count),
        (0, 1)
    );
    assert_eq!(script.list_marked_stamps()[C], Some(current));

    // No process can know that C has the current copy, so the oracle must accept a failed read.
    script.simulation.cluster.get_oracle_mut(0).record_corruption(C, BLOCK);
    assert_eq!(script.read_block(BLOCK), None);

    // A new owner must refuse the block before it has compared the copies itself.
    script.release_writer();
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[C]), Some(OwnerRequest::Inspect { .. }))
    });
    script.attach_writer();
    assert_eq!(script.read_block(BLOCK), None);
    script.release_messages();

    let rewritten = script.write_block(BLOCK);
    script.wait_until("the recovery", |script| {
        script.get_record().status.lost_blocks.block_count == 0
    });
    assert_eq!(script.read_block(BLOCK), Some(rewritten));
}

/// The sessions stay open, and only the inspections time out.
#[test]
fn scrub_names_each_replica_that_it_could_not_read() {
    let cases: [&[NodeIndex]; 3] = [&[], &[B], &[A, C]];
    for silent_nodes in cases {
        let mut script = Script::start_with(1, 1, 3);
        script.write_block(BLOCK);
        script.hold_messages(move |channel, message| {
            matches!(
                get_owner_request(channel, message, silent_nodes),
                Some(OwnerRequest::Inspect { .. })
            )
        });
        script.update_record(|record| record.specification.scrub_request = 1);
        script.run_for(61 * SECOND);
        script.release_messages();
        script.wait_until("the scrub", |script| script.get_record().status.last_scrub.request == 1);
        let expected = Vec::from_iter(silent_nodes.iter().copied().map(get_node_name));
        assert_eq!(script.get_record().status.last_scrub.unread_nodes, expected);
    }
}

/// Each timeout makes the volume read-only, which restarts the scrub once C has rejoined.
#[test]
fn scrub_fails_after_three_timeouts_on_one_node() {
    let mut script = Script::start_with(1, 3, 3);
    script.write_block(BLOCK);
    let is_inspection = |channel, message: &_| {
        matches!(get_owner_request(channel, message, &[C]), Some(OwnerRequest::Inspect { .. }))
    };
    script.hold_messages(is_inspection);
    script.update_record(|record| {
        (record.specification.scrub_request, record.specification.required_scrub_request) = (1, 1)
    });
    for _ in 0..3 {
        assert_eq!(script.get_record().status.last_scrub.request, 0);
        script.run_for(62 * SECOND);
        script.break_connection(script.host, C);
    }
    script.wait_until("the failure", |script| script.get_record().status.last_scrub.request == 1);
    let record = script.get_record();
    assert_eq!(record.status.last_scrub.unread_nodes, [A, B, C].map(get_node_name));
    assert_eq!(
        (record.status.last_scrub.replica_count, record.status.last_scrub.epoch),
        (0, Epoch::ZERO)
    );
    assert!(record.has_unknown_lost_blocks());

    script.release_messages();
    script.wait_until_in_sync(&[A, B, C]);
    script.update_record(|record| record.specification.scrub_request = 2);
    script.wait_until("the scrub", |script| script.get_record().status.last_scrub.request == 2);
    assert_eq!(script.get_record().status.last_scrub.replica_count, 3);
    assert!(!script.get_record().has_unknown_lost_blocks());
}

/// The takeover for the scrub finds a retired replica whose last generation does not include it.
#[test]
fn move_of_a_detached_volume_requires_one_scrub() {
    let mut script = Script::start_with(1, 2, 4);
    script.write_block(BLOCK);
    script.assign_node(D);
    script.update_record(|record| record.membership.assignments[C].is_retiring = true);
    script.wait_until_in_sync(&[A, B, D]);
    script.run_for(SECOND);
    script.release_writer();
    script.update_record(|record| record.specification.scrub_request = 1);
    script.attach_writer();
    script.wait_until("the scrub", |script| script.get_record().status.last_scrub.request == 1);
    assert_eq!(script.get_record().specification.required_scrub_request, 1);
}

#[test]
fn scrub_repairs_a_table_page_that_is_cached() {
    let count_invalid_pages = |script: &Script| {
        let node = script.simulation.cluster.get_node(A).expect("the node is running");
        node.get_store().inner.get_statistics().invalid_page_count
    };
    let scrub_volume = |script: &mut Script, request| {
        script.update_record(|record| record.specification.scrub_request = request);
        script.wait_until("the scrub", |script| {
            script.get_record().status.last_scrub.request == request
        });
    };
    let mut script = Script::start(1);
    script.write_block(BLOCK);
    // A clean stop merges the backlog of checksums into the table.
    script.inject_fault(Fault::ShutDownNode(A));
    script.start_nodes(&[A]);
    script.wait_until_in_sync(&[A, B, C]);
    // The reads rotate among the members, and cache the page on each.
    (0..6).for_each(|_| _ = script.read_block(BLOCK));
    let corruption = Corruption::ChecksumBit;
    script.inject_fault(Fault::CorruptBlock { node: A, volume: 0, block: BLOCK, corruption });
    (0..6).for_each(|_| _ = script.read_block(BLOCK));
    assert_eq!(count_invalid_pages(&script), 0, "the page is not cached");
    scrub_volume(&mut script, 1);
    assert!(count_invalid_pages(&script) > 0);

    script.run_for(30 * SECOND);
    script.cut_power(&[A]);
    script.start_nodes(&[A]);
    script.wait_until_in_sync(&[A, B, C]);
    scrub_volume(&mut script, 2);
    assert_eq!(count_invalid_pages(&script), 0);
}

/// No process can know which copy is current, so the oracle must accept a failed read.
pub fn record_conflict(script: &mut Script) {
    for node in [A, B, C] {
        script.simulation.cluster.get_oracle_mut(0).record_corruption(node, BLOCK);
    }
}

/// Returns a large, detached volume of an earlier format, whose `node` has lost a write to `BLOCK`.
/// Also returns the stamp of `FAR_BLOCKS[1]`.
pub fn start_with_migrated_volume(node: NodeIndex) -> (Script, Stamp) {
    let mut script = Script::start(1);
    let size_bytes = (FAR_BLOCKS[2] + 1) * BLOCK_BYTES as u64;
    script.update_record(|record| record.volume.size_bytes = size_bytes);
    let old = script.write_block(BLOCK);
    script.write_block(BLOCK);
    script.run_for(SECOND);
    let far = script.write_block(FAR_BLOCKS[1]);
    script.run_for(3 * SECOND);
    script.release_writer();
    install_verified_block(&mut script, node, old);
    record_conflict(&mut script);
    script.update_record(|record| record.membership.are_members_compared = false);
    (script, far)
}

fn hold_comparisons(script: &mut Script, node: NodeIndex) {
    script.hold_messages(move |channel, message| {
        let request = get_owner_request(channel, message, &[node]);
        matches!(request, Some(OwnerRequest::Inspect { verify: None, .. }))
    });
}

#[test]
fn no_read_precedes_the_comparison_of_migrated_members() {
    for node in [A, B, C] {
        let (mut script, far) = start_with_migrated_volume(node);
        script.attach_writer();
        assert_eq!(script.read_block(BLOCK), None, "node={node}");
        assert_eq!(script.read_block(FAR_BLOCKS[1]), Some(far));
        script.wait_until("the comparison", |script| {
            script.get_record().membership.are_members_compared
        });
        assert_eq!(script.get_record().status.lost_blocks.block_count, 1);
    }
}

#[test]
fn member_that_does_not_answer_the_comparison_stops_no_read() {
    let (mut script, far) = start_with_migrated_volume(A);
    hold_comparisons(&mut script, C);
    script.attach_writer();
    script
        .wait_until("the comparison", |script| script.get_record().membership.are_members_compared);
    assert_eq!((script.read_block(BLOCK), script.read_block(FAR_BLOCKS[1])), (None, Some(far)));
}

#[test]
fn ejected_member_is_compared_when_it_rejoins_by_replay() {
    let (mut script, _) = start_with_migrated_volume(C);
    script.update_record(|record| record.membership.are_members_compared = true);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.hold_writes([(C, Sequence::ZERO)]);
    script.write_block(BLOCKS[1]);
    script.update_record(|record| record.membership.are_members_compared = false);
    script.run_for(SECOND / 10);
    script.release_messages();
    script.wait_until_in_sync(&[A, B, C]);
    script
        .wait_until("the comparison", |script| script.get_record().membership.are_members_compared);
    assert_eq!((script.get_count("resync: started"), script.read_block(BLOCK)), (0, None));
}

#[test]
fn no_snapshot_precedes_the_comparison_of_migrated_members() {
    let mut script = Script::start(1);
    script.write_block(BLOCK);
    hold_comparisons(&mut script, C);
    script.update_record(|record| record.membership.are_members_compared = false);
    script.run_for(SECOND / 10);
    script.request_snapshot("first");
    script.wait_for_snapshot_count(1);
    assert!(script.get_record().membership.are_members_compared);
}

#[test]
fn ejected_member_that_stays_silent_does_not_stop_the_comparison() {
    let mut script = Script::start(1);
    script.write_block(BLOCK);
    script.hold_writes([(C, Sequence(1))]);
    script.write_block(BLOCKS[1]);
    script.update_record(|record| record.membership.are_members_compared = false);
    script
        .wait_until("the comparison", |script| script.get_record().membership.are_members_compared);
}

#[test]
fn comparison_keeps_its_progress_when_an_ejected_member_rejoins_by_replay() {
    let (mut script, _) = start_with_migrated_volume(A);
    script.hold_messages(|channel, message| {
        let request = get_owner_request(channel, message, &[C]);
        matches!(request, Some(OwnerRequest::Inspect { extent, verify: None, .. })
            if extent.to_range().contains(&FAR_BLOCKS[1]))
    });
    script.attach_writer();
    script.run_for(SECOND / 10);
    script.write_block(BLOCKS[1]);
    assert_eq!(
        (script.count_members(), script.get_record().membership.are_members_compared),
        (2, false)
    );
    script.hold_messages(|channel, message| {
        let request = get_owner_request(channel, message, &[A, B, C]);
        let is_repeated = matches!(request, Some(OwnerRequest::Inspect { extent, verify: None, .. })
            if extent.first_block == 0);
        assert!(!is_repeated, "the scan has restarted at block 0");
        false
    });
    script
        .wait_until("the comparison", |script| script.get_record().membership.are_members_compared);
    assert_eq!((script.count_members(), script.get_count("resync: started")), (3, 0));
}

#[test]
fn scrub_repairs_its_blocks_while_client_reads_fill_the_repair_queue() {
    const BLOCK_COUNT: u64 = 1216;
    let mut script = Script::start_with_layout(1, 2, 3, Layout::new(0..BLOCK_COUNT));
    script.update_record(|record| record.volume.size_bytes = BLOCK_COUNT * BLOCK_BYTES as u64);
    script.attach_writer();
    let submit_operations = |script: &mut Script, kind, first_block| {
        for block in (first_block..BLOCK_COUNT).step_by(64) {
            let sectors = block * BLOCK_SECTORS..(block + 64) * BLOCK_SECTORS;
            script.submit_operation(script.host, Operation { kind, sectors });
        }
    };
    script.wait_until_in_sync(&[A, B, C]);
    submit_operations(&mut script, OperationKind::Write, 0);
    script.run_for(15 * SECOND);
    for (node, block) in (0..BLOCK_COUNT).flat_map(|block| [(A, block), (B, block)]) {
        let corruption = Corruption::DataBit;
        script.inject_fault(Fault::CorruptBlock { node, volume: 0, block, corruption });
    }
    // The reads precede the scrub's first inspections, and are answered after those have started.
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B, C]), Some(OwnerRequest::Read { .. }))
    });
    (0..2).for_each(|_| submit_operations(&mut script, OperationKind::Read, 128));
    script.update_record(|record| record.specification.scrub_request = 1);
    script.run_for(SECOND / 100);
    script.release_messages();
    script.wait_until("the scrub", |script| script.get_record().status.last_scrub.request == 1);

    script.update_record(|record| record.specification.scrub_request = 2);
    script.wait_until("the second scrub", |script| {
        script.get_record().status.last_scrub.request == 2
    });
    assert_eq!(script.get_record().status.last_scrub.repaired_block_count, 0);
}

#[test]
fn single_migrated_member_serves_nothing_until_another_answers_or_all_are_removed() {
    for is_removed in [false, true] {
        let (mut script, far) = start_with_migrated_volume(A);
        script.cut_power(&[B, C]);
        script.attach_writer();
        script.run_for(20 * SECOND);
        assert_eq!(script.read_block(FAR_BLOCKS[1]), None);
        let waiting_for = [B, C].map(get_node_name).into();
        let availability = &script.get_record().status.report.availability;
        assert_eq!(*availability, Availability::Unavailable { waiting_for });
        if is_removed {
            [B, C].into_iter().for_each(|node| script.remove_node(node));
        } else {
            script.start_nodes(&[B]);
            assert_eq!(script.read_block(BLOCK), None);
        }
        assert_eq!(script.read_block(FAR_BLOCKS[1]), Some(far));
    }
}

#[test]
fn last_migrated_member_serves_and_copies_no_block_that_was_not_compared() {
    let (mut script, _) = start_with_migrated_volume(A);
    script.hold_messages(|channel, message| {
        let request = get_owner_request(channel, message, &[B, C]);
        matches!(request, Some(OwnerRequest::Inspect { verify: None, .. }))
    });
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.cut_power(&[B, C]);
    script.inject_fault(Fault::WipeDisk(C));
    script.release_messages();
    script.start_nodes(&[C]);
    script.run_for(20 * SECOND);
    assert_eq!((script.read_block(BLOCK), script.get_count("resync: started")), (None, 0));
    script.cut_power(&[C]);
    script.start_nodes(&[B]);
    script.wait_until("the conflict", |script| {
        script.get_record().status.lost_blocks.block_count == 1
    });
}

#[test]
fn single_migrated_member_serves_nothing_after_a_loss_of_the_metadata() {
    let (mut script, _) = start_with_migrated_volume(A);
    // Like a generation of an earlier format, this one starts before any comparison.
    hold_comparisons(&mut script, B);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.run_for(SECOND / 100);
    script.abandon_writer();
    rebuild_from_replicas(&mut script, None);
    script.cut_power(&[B, C]);
    script.attach_writer();
    script.assert_awaited(&[B, C]);
}

pub fn rebuild_from_replicas(script: &mut Script, record: Option<&VolumeRecord>) {
    let cluster = &script.simulation.cluster;
    let describe_replica = |node| cluster.get_node(node).unwrap().describe_replica(VolumeId(0));
    let rebuilt = rebuild_record(&RebuildInput {
        record,
        replicas: &[A, B, C].map(|node| describe_replica(node).unwrap()),
        answered_nodes: &[A, B, C].map(get_node_name).into(),
        absent_nodes: &Default::default(),
        lost_nodes: &Default::default(),
        kept_generations: &[],
        term: cluster.continuity.terms.last,
        min_epoch: Epoch::ZERO,
    });
    script.simulation.cluster.finish_rebuild();
    script.update_record(|record| *record = rebuilt.unwrap());
}

/// Each snapshot's map is one page, followed by a hole of 4 GiB.
#[test]
fn paced_scrub_is_not_charged_for_the_holes_between_the_maps_of_snapshots() {
    const SNAPSHOT_COUNT: u64 = 16;
    let mut script = Script::start(1);
    (0..SNAPSHOT_COUNT).for_each(|block| _ = script.write_block(block));
    for index in 0..SNAPSHOT_COUNT {
        let name = format!("s{index}").parse().unwrap();
        script.update_record(|it| request_creation(it, name, 0, SnapshotArea::DEFAULT).unwrap());
        script.wait_for_snapshot_count(index as usize + 1);
        script.write_block(index);
    }
    script.simulation.cluster.node_config.pacing = Pacing::FixedRate { bytes_per_second: 1 << 20 };
    // Restarts the nodes with that rate.
    script.corrupt_copies(&[], Corruption::DataBit);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    script.update_record(|record| record.specification.scrub_request += 1);
    let elapsed_seconds = (1..120).find(|_| {
        script.run_for(SECOND);
        script.get_record().status.last_scrub.request
            == script.get_record().specification.scrub_request
    });
    // An inspection with data costs 256 KiB, so the maps need 4 s.
    assert!(matches!(elapsed_seconds, Some(4..=10)), "the scrub took {elapsed_seconds:?} s");
}

/// A node reads its image while it commits later writes, so the answer can follow their acknowledgement.
#[test]
fn read_that_is_answered_after_a_conflict_mark_returns_no_copy() {
    for seed in 0..200 {
        let (mut script, _) = start_with_migrated_volume([A, B, C][seed % 3]);
        script.simulation.rng.seed(seed as u64);
        script.attach_writer();
        assert_eq!(script.read_block(BLOCK), None, "seed={seed}");
    }
}
