//! Group snapshots of three volumes, while one guest sends each write after the acknowledgement of
//! its previous one, to any of them.

use std::{collections::BTreeMap, time::Duration};

use fastrand::Rng;
use mirrorvol_core::{
    block::{BLOCK_LENGTH, Extent},
    coordinator::{CoordinatorConfig, RequestId},
    format::{ActiveFormat, Feature, Format},
    node::NodeConfig,
    record::{OwnerKind, VolumeRecord},
    snapshot::{
        ConfirmationStep, GroupCreation, GroupPhase, GroupStep, SnapshotArea, SnapshotList,
        list_header_blocks,
    },
};
use mirrorvol_sim::{
    cluster::{ClusterConfig, Notification, Process, create_record},
    content::{Layout, Stamp},
    naming::{HostIndex, VolumeIndex},
    oracle::{Operation, OperationKind},
    simulation::{Fault, Latency, Query, Simulation, SnapshotReader, Timing},
    trace::Trace,
};
use rayon::prelude::*;

use crate::script::{A, B, C, SECOND, expect_no_violation};

const VOLUME_COUNT: usize = 3;
const BLOCK_COUNT: u64 = 8;
const AREA: SnapshotArea = SnapshotArea { first_block: 256, end_block: 1024, slot_count: 8 };
const MILLISECOND: Duration = Duration::from_millis(1);
const MAX_HOLD: Duration = Duration::from_millis(50);

struct PendingWrite {
    host: HostIndex,
    id: RequestId,
    start_time: Duration,
}

/// Volume `index` has the hosts `2 * index` and `2 * index + 1`.
struct GroupRun {
    simulation: Simulation,
    rng: Rng,
    /// The volume of each dependent write. The last one is unacknowledged.
    chain: Vec<VolumeIndex>,
    /// The index in `chain` of each request, including the resent ones.
    chain_indexes: BTreeMap<(VolumeIndex, Stamp), usize>,
    pending: Option<PendingWrite>,
    max_write_latency: Duration,
    /// The guest's pause after each acknowledgement.
    write_gap: Duration,
    next_write_time: Duration,
    creations: Vec<GroupCreation>,
}

impl GroupRun {
    fn start(seed: u64) -> Self {
        let create_volume = |index| {
            let record = create_record(index, AREA.first_block * BLOCK_LENGTH, 2, &[A, B, C]);
            (record, Layout::new(0..BLOCK_COUNT))
        };
        let config = ClusterConfig {
            node_count: 3,
            volumes: (0..VOLUME_COUNT).map(create_volume).collect(),
            hosts: (0..2 * VOLUME_COUNT).map(|host| (OwnerKind::Gateway, host / 2)).collect(),
            coordinator: CoordinatorConfig::default(),
            node: NodeConfig::default(),
        };
        let mut rng = Rng::with_seed(seed).fork();
        let timing = Timing { metadata: Latency::from_micros(500..6000), ..Timing::default() };
        let mut run = Self {
            simulation: Simulation::new(config, timing, rng.fork(), Trace::default()),
            rng,
            chain: vec![0],
            chain_indexes: BTreeMap::new(),
            pending: None,
            max_write_latency: Duration::ZERO,
            write_gap: Duration::ZERO,
            next_write_time: Duration::ZERO,
            creations: Vec::new(),
        };
        [A, B, C].into_iter().for_each(|node| run.inject_fault(Fault::StartNode(node)));
        run.run_for(100 * MILLISECOND);
        run.max_write_latency = Duration::ZERO;
        run
    }

    fn inject_fault(&mut self, fault: Fault) {
        expect_no_violation(self.simulation.inject_fault(fault));
    }

    fn list_records(&self) -> Vec<VolumeRecord> {
        (0..VOLUME_COUNT).map(|volume| self.simulation.cluster.get_record(volume).clone()).collect()
    }

    /// Returns the volume's owner, and starts one if it has none.
    fn find_host(&mut self, volume: VolumeIndex) -> HostIndex {
        let (cluster, hosts) = (&self.simulation.cluster, [2 * volume, 2 * volume + 1]);
        let is_running = |host: &HostIndex| cluster.get_coordinator(*host).is_some();
        cluster.find_owner(volume).or(hosts.into_iter().find(is_running)).unwrap_or_else(|| {
            let host = hosts[self.rng.usize(..2)];
            expect_no_violation(self.simulation.start_owner(host, None));
            host
        })
    }

    fn submit_write(&mut self, host: HostIndex, block: u64) -> RequestId {
        let operation = Operation::from_block(OperationKind::Write, block);
        expect_no_violation(self.simulation.submit_operation(host, 0, operation))
    }

    /// The dependent writes change block 0. Independent ones keep the owners saving other blocks.
    fn advance_guest(&mut self) {
        let now = self.simulation.get_time();
        for (host, notification) in self.simulation.take_notifications() {
            let Some(write) = self.pending.as_ref().filter(|it| it.host == host) else { continue };
            match notification {
                Notification::Completed { id, result } if id == write.id => {
                    self.max_write_latency = self.max_write_latency.max(now - write.start_time);
                    self.chain.extend(result.is_ok().then(|| self.rng.usize(..VOLUME_COUNT)));
                    (self.pending, self.next_write_time) = (None, now + self.write_gap);
                }
                Notification::Closed { .. } => self.pending = None,
                _ => {}
            }
        }
        let hosts = Vec::from_iter((0..VOLUME_COUNT).map(|volume| self.find_host(volume)));
        if self.pending.is_none() && now >= self.next_write_time {
            let index = self.chain.len() - 1;
            let (volume, block) = (self.chain[index], self.rng.u64(1..BLOCK_COUNT));
            let id = self.submit_write(hosts[volume], 0);
            self.chain_indexes.insert((volume, Stamp::from_request(id)), index);
            self.pending = Some(PendingWrite { host: hosts[volume], id, start_time: now });
            let other_host = hosts[self.rng.usize(..VOLUME_COUNT)];
            self.submit_write(other_host, block);
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let end_time = self.simulation.get_time() + duration;
        while self.simulation.get_time() < end_time {
            let limit = self.simulation.get_time() + MILLISECOND / 10 + self.write_gap / 10;
            while expect_no_violation(self.simulation.run_step(limit)) {}
            self.advance_guest();
            self.creations.iter().for_each(|creation| self.check_atomicity(creation));
        }
    }

    /// `snapshot list` shows the group on all volumes or on none, and as complete on all or on none.
    fn check_atomicity(&self, creation: &GroupCreation) {
        let (mut listed_count, mut complete_count) = (0, 0);
        for (volume, (_, name)) in creation.members.iter().enumerate() {
            let list = &self.simulation.cluster.get_record(volume).snapshots;
            let (exists, is_open) =
                (list.find_snapshot(name).is_ok(), list.open_creations.contains_key(name));
            listed_count += usize::from(exists || is_open);
            complete_count += usize::from(exists && !is_open);
        }
        assert!(listed_count % VOLUME_COUNT == 0, "{listed_count} volumes list {creation:?}");
        assert!(complete_count % VOLUME_COUNT == 0, "{complete_count} have completed {creation:?}");
    }

    fn begin_command(&mut self) {
        let number = self.creations.len() as u64 + 1;
        let group_id =
            ActiveFormat::new(Format::NEWEST).gate_value(Feature::GroupSnapshots, number);
        let name = format!("group{number}").parse().unwrap();
        let volumes = self.list_records().into_iter().map(|record| record.volume.id);
        let members = volumes.zip(std::iter::repeat(name)).collect();
        self.creations.push(GroupCreation::new(group_id.unwrap(), number, members));
    }

    fn change_records<T>(
        &mut self,
        change: impl FnOnce(&mut GroupCreation, &mut [VolumeRecord]) -> T,
    ) -> T {
        let (previous, mut records) = (self.list_records(), self.list_records());
        let step = change(self.creations.last_mut().unwrap(), &mut records);
        for (volume, record) in records.into_iter().enumerate().filter(|it| it.1 != previous[it.0])
        {
            expect_no_violation(self.simulation.update_record(volume, "group", |it| *it = record));
        }
        step
    }

    fn advance_command(&mut self) -> GroupStep {
        self.change_records(|creation, records| creation.advance_records(records, AREA).unwrap())
    }

    fn advance_confirmation(&mut self) -> ConfirmationStep {
        self.change_records(|creation, records| creation.confirm_records(records).unwrap())
    }

    fn run_confirmation_until(&mut self, expected: ConfirmationStep) {
        let deadline = self.simulation.get_time() + 60 * SECOND;
        while self.advance_confirmation() != expected {
            assert!(self.simulation.get_time() < deadline, "{:?}", self.list_records());
            self.run_for(MILLISECOND / 10 + self.write_gap);
        }
    }

    fn count_phase(&self, is_selected: impl Fn(&GroupPhase) -> bool) -> usize {
        let requests = self.list_records().into_iter().filter_map(|record| record.snapshots.group);
        requests.filter(|request| is_selected(&request.phase)).count()
    }

    /// Runs the last command until all records have a selected phase, or until its end.
    fn run_command_until(&mut self, is_selected: impl Fn(&GroupPhase) -> bool) {
        let deadline = self.simulation.get_time() + 60 * SECOND;
        while self.count_phase(&is_selected) < VOLUME_COUNT {
            assert!(self.simulation.get_time() < deadline, "{:?}", self.list_records());
            if self.advance_command() == GroupStep::Committed {
                return self.run_confirmation_until(ConfirmationStep::Confirmed);
            }
            if self.count_phase(&is_selected) < VOLUME_COUNT {
                self.run_for(MILLISECOND / 10);
            }
        }
    }

    /// Returns the fault that ends it, if it needs one.
    fn inject_random_fault(&mut self) -> Option<Fault> {
        let (volume, node) = (self.rng.usize(..VOLUME_COUNT), self.rng.usize(..3));
        let host = self.find_host(volume);
        let process = Process::Host(host);
        let links = vec![(process, Process::Metadata), (Process::Metadata, process)];
        let (fault, end) = match self.rng.u8(..6) {
            0 => (Fault::CrashHost(host), None),
            1 => (Fault::SetPaused(process, true), Some(Fault::SetPaused(process, false))),
            2 => (Fault::BlockLinks(links.clone()), Some(Fault::UnblockLinks(links))),
            3 => (Fault::CutPower(node), Some(Fault::StartNode(node))),
            4 => (Fault::SetDiskHung(node, true), Some(Fault::SetDiskHung(node, false))),
            _ => {
                if self.simulation.cluster.get_coordinator(host ^ 1).is_none() {
                    expect_no_violation(self.simulation.start_owner(host ^ 1, None));
                }
                return None;
            }
        };
        self.inject_fault(fault);
        end
    }

    /// Runs one command, with a fault after one of its steps. The requester may die then, too.
    fn run_faulty_command(&mut self) {
        self.begin_command();
        self.write_gap = Duration::ZERO;
        let (mut remaining_count, mut fault_end) = (self.rng.i32(1..=6), None);
        let is_requester_killed = self.rng.u8(..4) == 0;
        let deadline = self.simulation.get_time() + SECOND / 2;
        let mut is_committed = false;
        while self.simulation.get_time() < deadline {
            let step = self.advance_command();
            is_committed |= step == GroupStep::Committing;
            let has_changed = !matches!(step, GroupStep::Waiting { .. });
            remaining_count -= i32::from(has_changed);
            let delay = Duration::from_micros(self.rng.u64(100..4000));
            self.run_for(delay);
            if has_changed && remaining_count == 0 {
                let end_time = self.simulation.get_time() + self.rng.u32(..120) * MILLISECOND;
                fault_end = self.inject_random_fault().map(|fault| (end_time, fault));
            }
            let now = self.simulation.get_time();
            fault_end.take_if(|it| it.0 <= now).into_iter().for_each(|it| self.inject_fault(it.1));
            if step == GroupStep::Committed || (is_requester_killed && remaining_count <= 0) {
                break;
            }
        }
        fault_end.into_iter().for_each(|(_, fault)| self.inject_fault(fault));
        self.wait_for_cleanup();
        // A killed requester leaves unconfirmed snapshots until its request is resumed.
        if is_committed {
            self.run_confirmation_until(ConfirmationStep::Confirmed);
        }
    }

    fn wait_for_cleanup(&mut self) {
        let deadline = self.simulation.get_time() + 60 * SECOND;
        self.write_gap = 100 * MILLISECOND;
        while self.list_records().iter().any(|record| record.snapshots.has_work()) {
            assert!(self.simulation.get_time() < deadline, "{:?}", self.list_records());
            self.run_for(self.write_gap);
        }
    }

    /// Returns the number of groups, each of which is consistent. No replica has another snapshot.
    fn check_groups(&mut self) -> usize {
        self.wait_for_cleanup();
        self.run_for(10 * SECOND);
        let records = self.list_records();
        for (volume, record) in records.iter().enumerate() {
            let extents = Extent::merge_blocks(AREA.get_directory_blocks());
            let stored_ids = record.volume.snapshot_area.map(|_| {
                let (blocks, _) = self.simulation.probe_blocks(A, volume, |_| extents).unwrap();
                let copies = Vec::from_iter(blocks.iter().map(|it| Some(it.1.to_vec().into())));
                list_header_blocks(&AREA, &copies).unwrap().into_iter().map(|(id, _)| id)
            });
            assert!(
                stored_ids.into_iter().flatten().eq(record
                    .snapshots
                    .published
                    .iter()
                    .map(|it| it.id))
            );
            assert!(record.snapshots.open_creations.is_empty(), "{record:?}");
        }
        let group_count = records[0].snapshots.published.len();
        for group_index in 0..group_count {
            let last_indexes =
                Vec::from_iter(records.iter().enumerate().map(|(volume, record)| {
                    let snapshot = record.snapshots.published[group_index].clone();
                    let query = Query::Read(snapshot.clone(), Extent::from_range(0..BLOCK_COUNT));
                    let reader = SnapshotReader::new(
                        &mut self.simulation,
                        (volume, 2 * volume),
                        query,
                        None,
                    );
                    expect_no_violation(reader.wait_for_outcome(&mut self.simulation)).unwrap();
                    let oracle = self.simulation.cluster.get_oracle(volume);
                    let stamp = oracle.get_snapshot_block(snapshot.id, 0).unwrap()[0];
                    self.chain_indexes.get(&(volume, stamp)).copied()
                }));
            let end_index = last_indexes.iter().flatten().max().copied().unwrap_or(0);
            let missing = (0..end_index).find(|&it| last_indexes[self.chain[it]] < Some(it));
            assert_eq!(missing, None, "group {group_index} has the writes {last_indexes:?}");
        }
        group_count
    }
}

#[test]
fn groups_are_consistent_and_atomic_under_random_faults() {
    const COMMAND_COUNT: usize = 5;
    let seed_count = std::env::var("GROUP_SEED_COUNT").map_or(100, |it| it.parse().unwrap());
    let group_counts = (0..seed_count).into_par_iter().map(|seed| {
        let run_seed = || {
            let mut run = GroupRun::start(seed as u64);
            (0..COMMAND_COUNT).for_each(|_| run.run_faulty_command());
            run.check_groups()
        };
        std::panic::catch_unwind(run_seed).unwrap_or_else(|_| panic!("seed {seed} has failed"))
    });
    let (group_count, command_count) = (group_counts.sum::<usize>(), seed_count * COMMAND_COUNT);
    println!("{group_count} of {command_count} commands have created a group");
    assert!((command_count / 2..command_count).contains(&group_count), "{group_count}");
}

#[test]
fn requester_that_dies_in_any_phase_holds_writes_for_50_ms_at_most_and_leaves_nothing() {
    let phases: [fn(&GroupPhase) -> bool; 8] = [
        |phase| *phase == GroupPhase::Requested,
        |phase| *phase == GroupPhase::Writable,
        |phase| *phase == GroupPhase::Approved,
        |phase| *phase == GroupPhase::Ready,
        |phase| *phase == GroupPhase::HoldRequested,
        |phase| *phase == GroupPhase::Holding,
        |phase| *phase == GroupPhase::Released,
        |phase| matches!(phase, GroupPhase::Taken(_)),
    ];
    for (index, is_selected) in phases.into_iter().enumerate() {
        let mut run = GroupRun::start(1);
        run.begin_command();
        run.run_command_until(is_selected);
        run.run_for(4 * MAX_HOLD);
        assert_eq!(run.check_groups(), 0, "phase {index}");
        assert!(run.max_write_latency < MAX_HOLD, "phase {index}: {:?}", run.max_write_latency);
        let has_area = run.list_records().iter().any(|it| it.volume.snapshot_area.is_some());
        assert_eq!(has_area, index >= 2, "phase {index}");

        run.begin_command();
        run.run_command_until(|_| false);
        assert_eq!(run.check_groups(), 1, "phase {index}");
    }
}

#[test]
fn group_is_created_although_etcd_is_slower_than_the_first_hold() {
    let mut run = GroupRun::start(1);
    run.simulation.timing.metadata = Latency::from_micros(40_000..60_000);
    run.write_gap = 5 * MILLISECOND;
    run.begin_command();
    let start_time = run.simulation.get_time();
    run.run_command_until(|_| false);
    assert!(run.simulation.get_time() - start_time < 15 * SECOND);
    assert_eq!(run.check_groups(), 1);
}

/// The successor has acknowledged writes during the other volumes' hold.
#[test]
fn takeover_during_the_hold_aborts_the_attempt() {
    let mut run = GroupRun::start(1);
    run.begin_command();
    run.run_command_until(|phase| *phase == GroupPhase::Holding);
    run.run_for(2 * MILLISECOND);
    let host = run.find_host(0);
    run.inject_fault(Fault::CrashHost(host));
    assert_eq!(run.advance_command(), GroupStep::Advanced);
    run.run_for(4 * MAX_HOLD);
    assert_eq!(run.advance_command(), GroupStep::Aborted { member_index: 0 });
    assert_eq!(run.check_groups(), 0);
}

#[test]
fn snapshot_whose_request_a_rebuild_has_dropped_is_listed_as_unconfirmed() {
    let mut run = GroupRun::start(1);
    run.begin_command();
    run.run_command_until(|phase| matches!(phase, GroupPhase::Taken(_)));
    let creation = run.creations.pop().unwrap();
    let note_rebuild = |record: &mut VolumeRecord| record.snapshots.note_rebuild();
    expect_no_violation(run.simulation.update_record(0, "rebuild", note_rebuild));
    run.wait_for_cleanup();
    let record = &run.list_records()[0];
    assert_eq!((record.snapshots.published.len(), record.snapshots.open_creations.len()), (1, 1));
    assert!(!creation.shows_commit(record));
}

impl GroupRun {
    /// Stops once all owners have reported their snapshots. Returns a backup of the lists.
    fn start_before_commit() -> (Self, Vec<SnapshotList>) {
        let mut run = Self::start(1);
        run.begin_command();
        run.run_command_until(|phase| matches!(phase, GroupPhase::Taken(_)));
        let backup = run.list_records().into_iter().map(|record| record.snapshots).collect();
        (run, backup)
    }

    fn pause_first_owner(&mut self) {
        let host = self.find_host(0);
        self.inject_fault(Fault::SetPaused(Process::Host(host), true));
    }

    /// No process detects the restore, and the requester ends. Returns the counts of each volume's
    /// snapshots, and of its unconfirmed ones.
    fn restore_lists(&mut self, backup: Vec<SnapshotList>) -> Vec<(usize, usize)> {
        self.creations.clear();
        for (volume, list) in backup.into_iter().enumerate() {
            let host = self.find_host(volume);
            self.inject_fault(Fault::CrashHost(host));
            let restore = |record: &mut VolumeRecord| record.snapshots = list;
            expect_no_violation(self.simulation.update_record(volume, "restore", restore));
        }
        self.wait_for_cleanup();
        let lists = self.list_records().into_iter().map(|record| record.snapshots);
        lists.map(|list| (list.published.len(), list.open_creations.len())).collect()
    }
}

#[test]
fn undetected_restore_between_the_confirmations_of_a_group_keeps_all_its_snapshots() {
    let (mut run, backup) = GroupRun::start_before_commit();
    assert_eq!(run.advance_command(), GroupStep::Committing);
    run.run_confirmation_until(ConfirmationStep::Confirming);
    run.pause_first_owner();
    run.run_for(4 * MAX_HOLD);
    assert_eq!(run.advance_confirmation(), ConfirmationStep::Waiting { member_index: 0 });
    assert_eq!(run.restore_lists(backup), [(1, 1), (1, 0), (1, 0)]);
}

#[test]
fn undetected_restore_deletes_no_listed_snapshot_and_completes_no_partial_group() {
    let (mut run, backup) = GroupRun::start_before_commit();
    run.pause_first_owner();
    assert_eq!(run.advance_command(), GroupStep::Committing);
    run.run_for(4 * MAX_HOLD);
    assert_eq!(run.advance_confirmation(), ConfirmationStep::Waiting { member_index: 0 });
    let counts = Vec::from_iter(run.list_records().iter().map(|it| it.snapshots.published.len()));
    assert_eq!(counts, [0, 1, 1]);
    assert_eq!(run.restore_lists(backup), [(0, 0), (1, 1), (1, 1)]);
}

#[test]
fn requester_that_dies_after_the_commit_leaves_unconfirmed_snapshots_until_it_is_resumed() {
    let (mut run, _) = GroupRun::start_before_commit();
    assert_eq!(run.advance_command(), GroupStep::Committing);
    run.wait_for_cleanup();
    for VolumeRecord { snapshots: list, .. } in run.list_records() {
        assert_eq!((list.published.len(), list.open_creations.len()), (1, 1));
    }
    let GroupCreation { group_id, created_millis, members, .. } = run.creations.pop().unwrap();
    run.creations.push(GroupCreation::new(group_id, created_millis, members));
    run.run_confirmation_until(ConfirmationStep::Confirmed);
    assert_eq!(run.check_groups(), 1);
}

#[test]
fn command_that_fails_after_the_commit_leaves_no_snapshot() {
    let (mut run, _) = GroupRun::start_before_commit();
    let process = Process::Host(run.find_host(0));
    run.pause_first_owner();
    assert_eq!(run.advance_command(), GroupStep::Committing);
    run.run_for(4 * MAX_HOLD);
    assert!(run.change_records(|creation, records| creation.withdraw_snapshots(records)));
    run.creations.clear();
    run.inject_fault(Fault::SetPaused(process, false));
    assert_eq!(run.check_groups(), 0);
}

/// Known issue: an owner that has missed the commit deletes its snapshot, and the others list theirs.
#[test]
#[should_panic(expected = "the group is on only some volumes")]
fn undetected_restore_after_the_commit_leaves_a_group_on_all_volumes_or_none() {
    let is_group_atomic = |is_owner_paused| {
        let (mut run, backup) = GroupRun::start_before_commit();
        if is_owner_paused {
            run.pause_first_owner();
        }
        assert_eq!(run.advance_command(), GroupStep::Committing);
        run.run_for(4 * MAX_HOLD);
        let counts = run.restore_lists(backup);
        counts.iter().all(|(snapshot_count, _)| *snapshot_count == counts[0].0)
    };
    assert!(is_group_atomic(false));
    assert!(is_group_atomic(true), "the group is on only some volumes");
}
