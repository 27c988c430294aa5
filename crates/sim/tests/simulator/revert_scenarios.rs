//! Reverts and imports: interrupted at every step, and blocked by faults.

use std::{cell::Cell, rc::Rc};

use mirrorvol_core::{
    bitmap::BlockSet,
    block::{BLOCK_LENGTH, Extent},
    coordinator::IoReply,
    format::{ActiveFormat, Format},
    id::SnapshotId,
    message::{OwnerRequest, Request},
    snapshot::{
        GroupPhase, ImportedSnapshot, MAP_PAGE_ENTRIES, RevertGoal, RevertObstacle, RevertOutcome,
        RevertProgress, RevertStage, SnapshotArea, SnapshotError, SnapshotRequest,
        request_creation, request_deletion,
    },
};
use mirrorvol_sim::{
    cluster::{Message, Process},
    content::{BLOCK_SECTORS, Layout, SECTOR_BYTES, Stamp},
    oracle::{Operation, OperationKind},
    simulation::{Corruption, DISK_BYTES, Fault, Query, SCRIPT_CLIENT},
    swarm::{Focus, Workload, run_seeds},
};
use rayon::prelude::*;

use crate::{
    aborted_group_scenarios::take_group_snapshot,
    script::{A, B, C, SECOND, Script, expect_no_violation, get_owner_request},
};

/// Two map pages of the volume, and one that only a larger import has.
const BLOCKS: [u64; 5] = [0, 1, 2, 1500, 2500];
const VOLUME_BLOCKS: u64 = 2000;
const AREA: SnapshotArea = SnapshotArea { first_block: 3072, end_block: 8192, slot_count: 4 };
const SEED_COUNT: u64 = 500;

/// One stamp for each of the volume's `BLOCKS`.
type Content = [Stamp; 4];

impl Script {
    fn take_snapshot(&mut self, name: &str, area: SnapshotArea) -> Content {
        self.update_record(|it| request_creation(it, name.parse().unwrap(), 0, area).unwrap());
        self.wait_until("the snapshot", |script| !script.get_record().snapshots.has_work());
        self.get_stored_content()
    }

    fn get_stored_content(&self) -> Content {
        std::array::from_fn(|index| self.get_stored_stamp(A, BLOCKS[index]))
    }

    fn read_content(&mut self) -> Content {
        std::array::from_fn(|index| self.read_block(BLOCKS[index]).expect("the read is served"))
    }

    /// Starts a takeover on the next host.
    fn request_revert(&mut self, goal: RevertGoal) {
        let (active_format, id) = (ActiveFormat::new(Format::NEWEST), self.host as u64);
        let changed = self.get_record().request_revert(&active_format, id, goal).unwrap();
        self.host += 1;
        expect_no_violation(self.simulation.start_owner_with_change(self.host, changed));
    }

    fn request_first_snapshot(&mut self, skips_lost_blocks: bool) {
        self.request_revert(RevertGoal::Snapshot {
            id: self.get_snapshot(0).id,
            skips_lost_blocks,
        });
    }

    /// The base is the second snapshot.
    fn request_import(&mut self) {
        self.request_revert(RevertGoal::Import(ImportedSnapshot {
            base_id: Some(self.get_snapshot(1).id),
            origin_id: SnapshotId(7),
            name: "imported".parse().unwrap(),
            size_bytes: AREA.get_max_volume_bytes(),
            created_millis: 1,
        }));
    }

    fn find_stage(&self) -> Option<RevertStage> {
        self.get_record().snapshots.revert.as_ref().map(|revert| revert.stage)
    }

    fn wait_for_revert(&mut self, expected: RevertOutcome) {
        self.wait_until("the outcome", |it| it.find_stage() == Some(RevertStage::Ended(expected)));
    }

    fn wait_for_obstacle(&mut self, expected: RevertObstacle) {
        self.wait_until("the obstacle", |script| {
            matches!(script.find_stage(), Some(RevertStage::Reverting(it)) if it.obstacle == Some(expected))
        });
        assert_eq!(self.read_block(BLOCKS[1]), None, "a client is served");
    }

    /// The oracle checks the content.
    fn read_all_snapshots(&mut self) {
        for snapshot in self.get_record().snapshots.published.clone() {
            for block in BLOCKS {
                let query = Query::Read(snapshot.clone(), Extent::from_block(block));
                assert_eq!(self.run_query(query, None), Ok(()));
            }
        }
    }
}

/// Returns a detached volume that equals its second snapshot, and the content of both snapshots.
fn start_with_two_snapshots() -> (Script, [Content; 2]) {
    start_with_size(VOLUME_BLOCKS * BLOCK_LENGTH)
}

fn start_with_size(size_bytes: u64) -> (Script, [Content; 2]) {
    let mut script = Script::start_with_layout(1, 2, 3, Layout::new(BLOCKS));
    script.update_record(|record| record.volume.size_bytes = size_bytes);
    script.attach_writer();
    script.wait_until_in_sync(&[A, B, C]);
    let write_blocks = |script: &mut Script, blocks: [u64; 3]| {
        for block in blocks {
            let end_sector = ((block + 1) * BLOCK_SECTORS).min(size_bytes / SECTOR_BYTES);
            let write = Operation {
                kind: OperationKind::Write,
                sectors: block * BLOCK_SECTORS..end_sector,
            };
            let id = script.submit_operation(script.host, write);
            assert!(script.wait_for_acknowledgement(id));
        }
    };
    write_blocks(&mut script, [0, 2, 1500]);
    let first = script.take_snapshot("first", AREA);
    write_blocks(&mut script, [0, 1, 1500]);
    let second = script.take_snapshot("second", AREA);
    script.release_writer();
    (script, [first, second])
}

/// Seed 741063591. The snapshot has the writes that the revert has restored, although later ones had
/// replaced them before the group's request.
#[test]
fn oracle_lets_a_group_follow_a_revert_that_its_rebuilt_record_did_not_show() {
    let (mut script, [first, _]) = start_with_two_snapshots();
    script.hold_messages(|channel, message| {
        matches!(get_owner_request(channel, message, &[A, B, C]),
            Some(OwnerRequest::Write { write, .. }) if write.extent.first_block < AREA.first_block)
    });
    script.request_first_snapshot(false);
    script
        .wait_until("the intent", |it| matches!(it.find_stage(), Some(RevertStage::Reverting(_))));
    script.abandon_writer();
    script.rebuild_lost_record();
    script.release_messages();
    take_group_snapshot(&mut script, "third", AREA);
    assert_eq!(script.find_stage(), Some(RevertStage::Ended(RevertOutcome::Completed)));
    assert_eq!(script.get_stored_content(), first);
    let group = script.get_record().snapshots.group.clone().unwrap();
    let GroupPhase::Taken(snapshot) = group.phase.clone() else { panic!("{group:?}") };
    assert_eq!(script.run_query(Query::Read(snapshot, Extent::from_block(0)), None), Ok(()));
}

#[test]
fn oracle_lets_a_diff_list_an_equal_block_only_if_a_revert_between_its_snapshots_wrote_it() {
    let (mut script, _) = start_with_two_snapshots();
    script.request_first_snapshot(false);
    script.wait_for_revert(RevertOutcome::Completed);
    script.take_snapshot("third", AREA);
    script.take_snapshot("fourth", AREA);
    let is_accepted = |old, new, block| {
        let mut found = BlockSet::default();
        found.insert_range(block..block + 1);
        let (old, new) = (script.get_snapshot(old).id, script.get_snapshot(new).id);
        script.simulation.cluster.get_oracle(0).check_snapshot_scan(old, Some(new), &found).is_ok()
    };
    assert!(is_accepted(0, 2, BLOCKS[0]));
    assert!(!is_accepted(0, 2, BLOCKS[2]));
    assert!(!is_accepted(2, 3, BLOCKS[0]));
}

#[test]
fn oracle_lets_a_diff_list_a_block_that_an_interrupted_revert_has_only_saved() {
    let (mut script, _) = start_with_two_snapshots();
    script.hold_messages(|channel, message| {
        let request = get_owner_request(channel, message, &[A, B, C]);
        matches!(request, Some(OwnerRequest::Write { write, .. }) if write.extent.first_block < VOLUME_BLOCKS)
    });
    script.request_first_snapshot(false);
    script.run_for(SECOND / 10);
    script.abandon_writer();
    script.update_record(|record| {
        let revert = record.snapshots.revert.as_deref_mut().unwrap();
        revert.stage = RevertStage::Reverting(RevertProgress::default());
    });
    let second_id = script.get_snapshot(1).id;
    script.request_revert(RevertGoal::Snapshot { id: second_id, skips_lost_blocks: false });
    script.wait_for_revert(RevertOutcome::Completed);
    script.take_snapshot("third", AREA);
    let query = Query::FindChanges(script.get_snapshot(1), script.get_snapshot(2));
    assert_eq!(script.run_query(query, None), Ok(()));
}

#[test]
fn oracle_lets_a_deferred_write_follow_the_revert_although_its_client_has_left() {
    let (mut script, _) = start_with_two_snapshots();
    script.request_first_snapshot(false);
    let id = script.submit_write(BLOCKS[0]);
    script.simulation.cluster.disconnect_client(script.host, SCRIPT_CLIENT);
    script.wait_for_revert(RevertOutcome::Completed);
    script.run_for(SECOND);
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), Some(Stamp::from_request(id)));
}

#[derive(Clone, Copy, Debug)]
enum Interruption {
    Crash,
    PowerLoss,
    LostRecord,
    /// The former owner keeps running.
    Takeover,
}

/// Runs `run_step` until it returns true. For each shorter number of steps and each interruption, it
/// then gives `check` the script with a new owner, and the content that a client reads at once.
fn interrupt_at_every_step(
    start: fn(&mut Script),
    run_step: fn(&mut Script) -> bool,
    check: impl Fn(&mut Script, [Content; 2], Content) -> bool + Sync,
) {
    use Interruption::*;
    let (mut script, _) = start_with_two_snapshots();
    start(&mut script);
    let step_count = (1..).find(|_| run_step(&mut script)).unwrap();
    let cases = (0..=step_count)
        .flat_map(|it| [Crash, PowerLoss, LostRecord, Takeover].map(|kind| (it, kind)));
    let run_case = |(step_index, interruption)| {
        let (mut script, contents) = start_with_two_snapshots();
        start(&mut script);
        (0..step_index).for_each(|_| _ = run_step(&mut script));
        script.simulation.trace.record_line(
            script.simulation.get_time(),
            format_args!("{interruption:?} at {step_index}"),
        );
        match interruption {
            Crash | PowerLoss | LostRecord => script.crash_writer(),
            Takeover => {}
        }
        if let PowerLoss = interruption {
            script.cut_power(&[A, B, C]);
            script.start_nodes(&[A, B, C]);
        }
        // A swap of the former owner may be in transit, and would end this one's takeover.
        script.run_for(SECOND / 100 * u32::from(!matches!(interruption, Takeover)));
        if let LostRecord = interruption {
            script.rebuild_lost_record();
        }
        let first_stamp = loop {
            if !matches!(interruption, LostRecord) {
                script.attach_writer();
            }
            if let Some(stamp) = script.read_block(BLOCKS[0]) {
                break stamp;
            }
            assert!(matches!(interruption, Takeover), "the read is not served");
        };
        let content = script.read_content();
        assert_eq!(first_stamp, content[0]);
        script.wait_until("the end", |script| !script.get_record().snapshots.has_work());
        script.read_all_snapshots();
        check(&mut script, contents, content)
    };
    let results: Vec<_> = Vec::from_iter(cases).into_par_iter().map(run_case).collect();
    assert!(results.contains(&true) && results.contains(&false), "both outcomes must occur");
}

#[test]
fn revert_that_is_interrupted_at_any_step_happens_wholly_or_not_at_all() {
    let run_step = |script: &mut Script| {
        script.run_steps(1);
        script.find_stage() == Some(RevertStage::Ended(RevertOutcome::Completed))
    };
    interrupt_at_every_step(
        |it| it.request_first_snapshot(false),
        run_step,
        |script, contents, content| {
            assert!(contents.contains(&content), "{content:?} is none of {contents:?}");
            let expected = if content == contents[0] {
                RevertOutcome::Completed
            } else {
                RevertOutcome::Cancelled
            };
            assert!(script.find_stage().is_none_or(|stage| stage == RevertStage::Ended(expected)));
            // No later owner repeats it.
            let stamp = script.write_block(BLOCKS[0]);
            script.crash_writer();
            script.attach_writer();
            assert_eq!(script.read_block(BLOCKS[0]), Some(stamp));
            content == contents[0]
        },
    );
}

/// Writes the first and the last two of `BLOCKS`, and then commits.
fn run_import_step(script: &mut Script) -> bool {
    let is_open = |stage| stage == RevertStage::Importing;
    let cluster = &script.simulation.cluster;
    if script.find_stage().is_some_and(is_open) && cluster.count_requests(script.host, 0) == 0 {
        if script.get_stored_stamp(A, BLOCKS[4]) == Stamp::ZERO {
            [0, 3, 4].into_iter().for_each(|index| _ = script.submit_write(BLOCKS[index]));
        } else {
            script.update_record(|record| {
                record.volume.size_bytes = AREA.get_max_volume_bytes();
                assert!(record.request_import_commit(record.snapshots.revert.as_ref().unwrap().id));
            });
        }
    }
    script.run_steps(1);
    script.find_stage() == Some(RevertStage::Ended(RevertOutcome::Completed))
}

#[test]
fn import_that_is_interrupted_at_any_step_happens_wholly_or_not_at_all() {
    interrupt_at_every_step(
        Script::request_import,
        run_import_step,
        |script, [_, base], content| {
            let imported =
                script.get_record().snapshots.published.get(2).map(|it| it.get_content_id());
            let changes = [
                content[0] != base[0],
                content[3] != base[3],
                script.get_stored_stamp(A, BLOCKS[4]) != Stamp::ZERO,
            ];
            assert_eq!(changes, [imported == Some(SnapshotId(7)); 3]);
            assert_eq!(content[1..3], base[1..3]);
            imported.is_some()
        },
    );
}

#[test]
fn import_needs_the_content_of_its_base_but_not_its_history() {
    let (mut script, _) = start_with_two_snapshots();
    script.attach_writer();
    script.write_block(BLOCKS[3]);
    script.release_writer();
    script.request_import();
    script.wait_for_revert(RevertOutcome::BaseChanged(BLOCKS[3]));

    script.release_writer();
    script.request_revert(RevertGoal::Snapshot {
        id: script.get_snapshot(1).id,
        skips_lost_blocks: false,
    });
    script.wait_for_revert(RevertOutcome::Completed);
    script.release_writer();
    script.request_import();
    script.wait_until("the import", |script| script.find_stage() == Some(RevertStage::Importing));
    while !run_import_step(&mut script) {}
    let late_write = script.submit_write(BLOCKS[0]);
    assert!(!script.wait_for_acknowledgement(late_write), "the importer writes after its commit");
}

#[test]
fn revert_waits_for_space_and_continues_after_the_deletion_of_a_later_snapshot() {
    let (mut script, [first, _]) = start_with_two_snapshots();
    script.set_available_bytes(&[A, B, C], DISK_BYTES / 100);
    script.request_first_snapshot(false);
    script.wait_for_obstacle(RevertObstacle::NoSpace);

    let mut record = script.get_record().clone();
    let refusals = [
        request_deletion(&mut record, &"first".parse().unwrap()).map(drop),
        request_creation(&mut record, "third".parse().unwrap(), 0, AREA),
    ];
    assert_eq!(refusals, [Err(SnapshotError::RevertRunning), Err(SnapshotError::RevertRunning)]);
    // Requests that have passed those checks wait for its end.
    let deletion = SnapshotRequest::Delete(script.get_snapshot(0).id);
    let creation = SnapshotRequest::Create { name: "third".parse().unwrap(), created_millis: 1 };
    script.update_record(|record| record.snapshots.requests.extend([deletion, creation]));
    script.run_for(3 * SECOND);
    assert_eq!(script.get_record().snapshots.requests.len(), 2);

    script.request_snapshot_deletion("second");
    script.wait_for_revert(RevertOutcome::Completed);
    assert_eq!(script.read_content(), first);
}

#[test]
fn revert_waits_for_a_lost_block_until_an_operator_accepts_zeros() {
    let (mut script, [first, _]) = start_with_two_snapshots();
    let saved_block = script.get_first_saved_block();
    script.corrupt_idle_copies(&[A, B, C].map(|node| (node, saved_block)), Corruption::DataBit);
    script.request_first_snapshot(false);
    script.wait_for_obstacle(RevertObstacle::LostBlock(0));
    script.rebuild_lost_record();
    script.wait_for_obstacle(RevertObstacle::LostBlock(0));

    script.release_writer();
    script.request_first_snapshot(true);
    script.wait_for_revert(RevertOutcome::Completed);
    assert_eq!(script.read_content(), [Stamp::ZERO, first[1], first[2], first[3]]);
}

/// Leaves every process idle, after the revert has rewritten some blocks.
fn start_with_unfinished_revert() -> Script {
    let (mut script, [_, second]) = start_with_two_snapshots();
    script.request_first_snapshot(false);
    script.wait_until("a change", |script| script.get_stored_content() != second);
    script.crash_writer();
    script.run_for(SECOND);
    script
}

#[test]
fn read_only_owner_serves_no_read_of_an_unfinished_revert() {
    let mut script = start_with_unfinished_revert();
    script.inject_fault(Fault::KillNode(B));
    script.inject_fault(Fault::KillNode(C));
    script.attach_writer();
    assert_eq!(script.read_block(BLOCKS[0]), None);
    script.rebuild_lost_record();
    assert_eq!(script.read_block(BLOCKS[0]), None);
    assert!(script.get_record().snapshots.find_active_revert().is_some());
    script.start_nodes(&[B, C]);
    script.wait_for_revert(RevertOutcome::Completed);
}

#[test]
fn revert_whose_directory_is_lost_waits_for_the_deletion_of_its_snapshot() {
    let mut script = start_with_unfinished_revert();
    let copies = AREA.get_directory_blocks().map(|block| [A, B, C].map(|node| (node, block)));
    script.corrupt_idle_copies(copies.as_flattened(), Corruption::DataBit);
    script.attach_writer();
    script.wait_for_obstacle(RevertObstacle::DamagedSnapshot);
    script.request_snapshot_deletion("first");
    script.wait_until("the end", |script| {
        script.get_record().snapshots.find_active_revert().is_none()
    });
    assert_eq!(script.find_stage(), Some(RevertStage::Ended(RevertOutcome::Abandoned)));
    script.read_content();
}

/// From seed 511004984. The first owner's last swap is lost, and a read-only one lists the damage.
#[test]
fn revert_is_not_reported_as_cancelled_if_its_damaged_snapshot_is_deleted_at_once() {
    let mut script = start_with_unfinished_revert();
    let copies = AREA.get_directory_blocks().map(|block| [A, B, C].map(|node| (node, block)));
    script.corrupt_idle_copies(copies.as_flattened(), Corruption::DataBit);
    script.update_record(|record| {
        let list = &mut record.snapshots;
        list.revert.as_mut().unwrap().stage = RevertStage::Requested { is_replacement: false };
        list.damaged = list.published.iter().map(|snapshot| snapshot.id).collect();
    });
    script.request_snapshot_deletion("first");
    let head_id = script.get_record().get_head_id();
    script.attach_writer();
    script.wait_until("the commit", |script| script.get_record().get_head_id() != head_id);
    script.inject_fault(Fault::BlockLinks(vec![(Process::Host(script.host), Process::Metadata)]));
    script.run_for(SECOND / 10);
    script.crash_writer();
    script.attach_writer();
    script.wait_for_revert(RevertOutcome::Abandoned);
}

/// Leaves every process idle, after an import has written the volume's partial last block, and a
/// block past its end. Then loses the blocks that `list_lost_blocks` returns.
fn start_with_unfinished_import(list_lost_blocks: fn() -> Vec<u64>) -> Script {
    let (mut script, _) = start_with_size(BLOCKS[3] * BLOCK_LENGTH + SECTOR_BYTES);
    script.request_import();
    script.wait_until("the import", |script| script.find_stage() == Some(RevertStage::Importing));
    script.write_block(BLOCKS[3]);
    script.write_block(BLOCKS[4]);
    script.crash_writer();
    let copies = list_lost_blocks().into_iter().flat_map(|it| [A, B, C].map(|node| (node, it)));
    script.corrupt_idle_copies(&Vec::from_iter(copies), Corruption::DataBit);
    script.attach_writer();
    script
}

fn assert_growth_adds_zeros(script: &mut Script) {
    script.update_record(|record| record.volume.size_bytes = AREA.get_max_volume_bytes());
    script.run_for(SECOND);
    assert_eq!(script.read_block(BLOCKS[4]), Some(Stamp::ZERO));
    let sectors = BLOCKS[3] * BLOCK_SECTORS + 1..(BLOCKS[3] + 1) * BLOCK_SECTORS;
    let id = script.submit_operation(script.host, Operation { kind: OperationKind::Read, sectors });
    let reply = expect_no_violation(script.simulation.wait_for_reply(id));
    let Some(Ok(IoReply::Data(parts))) = reply else { panic!("the read returns {reply:?}") };
    assert!(parts.concat().iter().all(|&byte| byte == 0), "the last block has the import's data");
}

#[test]
fn growth_after_an_abandoned_import_adds_zeros() {
    let mut script = start_with_unfinished_import(|| AREA.get_directory_blocks().into());
    script.wait_for_obstacle(RevertObstacle::DamagedSnapshot);
    script.request_snapshot_deletion("second");
    script.wait_for_revert(RevertOutcome::Abandoned);
    assert_growth_adds_zeros(&mut script);
}

#[test]
fn growth_after_an_import_of_which_no_record_or_header_remains_adds_zeros() {
    let list_lost_blocks = || {
        AREA.get_directory_blocks()
            .into_iter()
            .chain((0..2).map(|it| AREA.get_header_block(it)))
            .collect()
    };
    let mut script = start_with_unfinished_import(list_lost_blocks);
    script.rebuild_lost_record();
    script.wait_for_snapshot_count(0);
    assert_growth_adds_zeros(&mut script);
}

#[test]
fn growth_after_an_import_that_was_undone_without_its_last_map_page_adds_zeros() {
    let list_lost_blocks = || vec![AREA.get_map_block(1, BLOCKS[4] / MAP_PAGE_ENTRIES)];
    let mut script = start_with_unfinished_import(list_lost_blocks);
    script.wait_for_revert(RevertOutcome::Cancelled);
    assert_growth_adds_zeros(&mut script);
}

#[test]
fn request_that_finds_no_write_quorum_is_withdrawn_and_blocks_no_read() {
    let (mut script, [_, second]) = start_with_two_snapshots();
    script.cut_off_host(script.host + 1, &[Process::Node(B), Process::Node(C)]);
    script.request_first_snapshot(false);
    script.run_for(SECOND);
    script.release_writer();
    assert_eq!(script.find_stage(), Some(RevertStage::Ended(RevertOutcome::Cancelled)));
    script.attach_writer();
    assert_eq!(script.read_content(), second);
}

#[test]
fn revert_misses_no_entry_that_a_merge_moves() {
    // A pass reads the last page long after its search, and only the deleted snapshot has that page.
    const PAGE_COUNT: u64 = 130;
    let blocks = Vec::from_iter((0..PAGE_COUNT).map(|index| index * MAP_PAGE_ENTRIES));
    let first_block = PAGE_COUNT * MAP_PAGE_ENTRIES;
    let area = SnapshotArea { first_block, end_block: first_block + 4096, slot_count: 3 };
    (0..16).into_par_iter().for_each(|index| {
        let mut script = Script::start_with_layout(1, 2, 3, Layout::new(blocks.clone()));
        script.update_record(|record| record.volume.size_bytes = first_block * BLOCK_LENGTH);
        script.attach_writer();
        let (earlier_blocks, last_block) = blocks.split_at(blocks.len() - 1);
        for (name, blocks) in [("first", earlier_blocks), ("second", last_block), ("third", &[])] {
            script
                .update_record(|it| request_creation(it, name.parse().unwrap(), 0, area).unwrap());
            script.wait_until("the snapshot", |script| !script.get_record().snapshots.has_work());
            for &block in blocks {
                let write = Operation::from_block(OperationKind::Write, block);
                let id = script.submit_operation(script.host, write);
                assert!(script.wait_for_acknowledgement(id));
            }
        }
        script.release_writer();
        script.request_first_snapshot(false);
        script.wait_until("the takeover", |script| script.find_stage().is_some());
        script.run_steps(index * 20);
        script.request_snapshot_deletion("second");
        script.wait_for_revert(RevertOutcome::Completed);
        assert_eq!(script.get_stored_stamp(A, last_block[0]), Stamp::ZERO);
    });
}

#[test]
fn requests_of_a_revert_depend_on_its_changes_and_not_on_the_size() {
    let count_requests = |block_count: u64| {
        let mut script = Script::start_with_layout(1, 2, 3, Layout::new([0, block_count - 1]));
        script.update_record(|record| record.volume.size_bytes = block_count * BLOCK_LENGTH);
        script.attach_writer();
        script.write_block(0);
        script.update_record(|it| {
            request_creation(it, "first".parse().unwrap(), 0, SnapshotArea::DEFAULT).unwrap()
        });
        script.wait_for_snapshot_count(1);
        for block in [0, block_count - 1] {
            let id = script
                .submit_operation(script.host, Operation::from_block(OperationKind::Write, block));
            assert!(script.wait_for_acknowledgement(id));
        }
        script.release_writer();
        let count = Rc::new(Cell::new(0));
        let counter = count.clone();
        script.hold_messages(move |_, message| {
            use OwnerRequest::{Inspect, Read, Write};
            if let Message::Request(Request::Owner {
                body: Read { .. } | Inspect { .. } | Write { .. },
                ..
            }) = message
            {
                counter.set(counter.get() + 1);
            }
            false
        });
        script.request_first_snapshot(false);
        script.wait_for_revert(RevertOutcome::Completed);
        count.get()
    };
    let [small_count, large_count] = [2048, 1 << 30].map(count_requests);
    assert!(
        large_count < 2 * small_count,
        "{large_count} requests for 4 TiB, {small_count} for 8 MiB"
    );
}

#[test]
fn reverts_and_imports_stay_atomic_under_random_faults() {
    let workload = Workload { focus: Focus::Reverts, has_snapshots: true, has_clones: false };
    let (failures, coverage) =
        run_seeds(|seed, trace| workload.run_seed(seed, trace), 0..SEED_COUNT, 1);
    assert_eq!(failures, [], "`mirrorvol-sim trace SEED {workload}` prints the trace");
    for state in ["base changed", "cancelled", "completed", "import committed"] {
        assert!(coverage.get_count(&format!("revert: {state}")) > 0, "no seed reached {state:?}");
    }
}
