//! Disks that fill, with a volume that is much larger than a node's reserve file.

use std::{collections::BTreeSet, ops::Range};

use fastrand::Rng;
use mirrorvol_core::{
    block::BLOCK_BYTES,
    coordinator::{IoError, RequestId},
    message::OwnerRequest,
    record::{Availability, ReplicaState},
};
use mirrorvol_sim::{
    cluster::Process,
    content::{BLOCK_SECTORS, Layout},
    naming::NodeIndex,
    oracle::{Operation, OperationKind},
    simulation::{DISK_BYTES, Fault, Latency},
};
use mirrorvol_storage::FileId;

use crate::script::{A, B, C, D, SECOND, Script, get_owner_request};

const BLOCK_COUNT: u64 = 640;
/// The unit of all requests.
const CHUNK_BLOCKS: u64 = 16;
const CHUNK_COUNT: u64 = BLOCK_COUNT / CHUNK_BLOCKS;
const CHUNK_BYTES: u64 = CHUNK_BLOCKS * BLOCK_BYTES as u64;
const MARGIN_BYTES: u64 = DISK_BYTES / 20;
const TRIM: OperationKind = OperationKind::WriteZeros { keep_allocated: false };
const PREALLOCATE: OperationKind = OperationKind::WriteZeros { keep_allocated: true };

impl Script {
    fn start_tracking_all(seed: u64) -> Self {
        let mut script = Self::start_with_layout(seed, 2, 5, Layout::new(0..BLOCK_COUNT));
        script.attach_writer();
        script.wait_until_in_sync(&[A, B, C]);
        script
    }

    pub fn set_available_bytes(&mut self, nodes: &[NodeIndex], available_bytes: u64) {
        for &node in nodes {
            self.inject_fault(Fault::SetAvailableBytes(node, available_bytes));
            self.simulation.measure_space(node).unwrap();
        }
        self.run_for(SECOND / 10);
    }

    fn submit_chunks(&mut self, kind: OperationKind, chunks: Range<u64>) -> RequestId {
        let chunk_sectors = CHUNK_BLOCKS * BLOCK_SECTORS;
        let sectors = chunks.start * chunk_sectors..chunks.end * chunk_sectors;
        self.submit_operation(self.host, Operation { kind, sectors })
    }

    /// Returns false for ENOSPC, and panics if the request fails otherwise or hangs.
    fn wait_for_outcome(&mut self, id: RequestId) -> bool {
        match self.simulation.wait_for_reply(id).unwrap().expect("the request hangs") {
            Err(IoError::NoSpace) => false,
            result => result.map(|_| true).unwrap(),
        }
    }

    fn try_chunks(&mut self, kind: OperationKind, chunks: Range<u64>) -> bool {
        let id = self.submit_chunks(kind, chunks);
        self.wait_for_outcome(id)
    }

    /// Fills the disks while more writes are in flight than their reserve files hold.
    fn exceed_reserves(&mut self) {
        [A, B, C].into_iter().for_each(|node| self.inject_fault(Fault::SetAvailableBytes(node, 0)));
        let submit_write = |chunk| self.submit_chunks(OperationKind::Write, chunk..chunk + 1);
        let ids: Vec<_> = (2..CHUNK_COUNT).map(submit_write).collect();
        assert!(self.wait_for_outcome(ids[0]) && !self.wait_for_outcome(ids[ids.len() - 1]));
        assert_eq!(self.get_record().status.report.availability, Availability::ReadOnly);
    }

    fn write_chunks(&mut self, chunks: Range<u64>) {
        assert!(self.try_chunks(OperationKind::Write, chunks.clone()), "chunks {chunks:?}");
        self.run_for(SECOND);
    }
}

#[test]
fn only_requests_that_allocate_are_refused_while_disks_fill_and_nodes_restart() {
    let (mut refusal_count, mut overwrite_count) = (0, 0);
    for seed in 0..24 {
        let (mut script, mut rng) = (Script::start_tracking_all(seed), Rng::with_seed(seed));
        let mut allocated_chunks = BTreeSet::new();
        script.set_available_bytes(&[A, B, C], MARGIN_BYTES + rng.u64(4..14) * CHUNK_BYTES);
        let mut has_lost_space_while_behind = false;
        for _ in 0..40 {
            match rng.u8(..16) {
                0 => {
                    has_lost_space_while_behind |= !script.are_in_sync(&[A, B, C]);
                    script.set_available_bytes(&[A, B, C], 0);
                }
                1 => {
                    script.cut_power(&[A, B, C]);
                    script.start_nodes(&[A, B, C]);
                }
                2 => script.attach_writer(),
                _ => {}
            }
            let mut requests = Vec::new();
            for _ in 0..rng.usize(1..=4) {
                let kinds = [OperationKind::Write, OperationKind::Write, PREALLOCATE, TRIM];
                let (kind, chunk) = (kinds[rng.usize(..4)], rng.u64(..CHUNK_COUNT) >> rng.u32(..3));
                requests.push((script.submit_chunks(kind, chunk..chunk + 1), kind, chunk));
            }
            for (id, kind, chunk) in requests {
                let is_acknowledged = script.wait_for_outcome(id);
                let needs_space = kind != TRIM && !allocated_chunks.contains(&chunk);
                assert!(is_acknowledged || needs_space, "seed {seed}: {kind:?} of chunk {chunk}");
                refusal_count += u64::from(!is_acknowledged);
                overwrite_count += u64::from(kind != TRIM && !needs_space);
                match kind {
                    TRIM => allocated_chunks.remove(&chunk),
                    _ => is_acknowledged && allocated_chunks.insert(chunk),
                };
            }
        }
        assert!(script.try_chunks(OperationKind::Read, 0..CHUNK_COUNT));
        script.run_for(2 * SECOND);
        if has_lost_space_while_behind && !script.are_in_sync(&[A, B, C]) {
            // Another program took even the margin, so the missed blocks have nowhere to go.
            script.set_available_bytes(&[A, B, C], DISK_BYTES);
        }
        script.assert_converged(&[]);
    }
    assert!(refusal_count > 200 && overwrite_count > 200, "{refusal_count}, {overwrite_count}");
}

#[test]
fn writes_in_flight_when_the_disks_fill_are_acknowledged_only_if_they_can_be_applied() {
    let mut script = Script::start_tracking_all(1);
    script.exceed_reserves();
    script.run_for(2 * SECOND);
    script.set_available_bytes(&[A, B, C], DISK_BYTES);
    script.wait_until_in_sync(&[A, B, C]);
    script.write_chunks(0..CHUNK_COUNT);
    script.assert_converged(&[]);
}

#[test]
fn members_that_all_refuse_a_sequenced_write_are_sources_for_their_replacements() {
    let mut script = Script::start_tracking_all(8);
    script.write_chunks(0..2);
    script.exceed_reserves();
    let spare_nodes = [D, D + 1];
    spare_nodes.into_iter().for_each(|node| script.assign_node(node));
    script.run_for(2 * SECOND);
    assert_eq!(script.list_nodes(ReplicaState::InSync), spare_nodes);
    assert!(script.try_chunks(OperationKind::Read, 0..CHUNK_COUNT));
    script.write_chunks(0..CHUNK_COUNT);
}

#[test]
fn write_without_space_does_not_hold_up_the_requests_behind_it() {
    for kind in [OperationKind::Write, PREALLOCATE] {
        let mut script = Script::start_tracking_all(2);
        script.write_chunks(0..2);
        let room_bytes = if kind == PREALLOCATE { 18 * CHUNK_BYTES } else { 0 };
        script.set_available_bytes(&[A, B, C], MARGIN_BYTES + room_bytes);
        let generation = script.get_record().get_head_id();
        let requests = [(kind, 2..CHUNK_COUNT), (OperationKind::Write, 0..1), (TRIM, 1..2)];
        let ids = requests.map(|(kind, chunks)| script.submit_chunks(kind, chunks));
        assert_eq!(ids.map(|id| script.wait_for_outcome(id)), [false, true, true], "{kind:?}");
        assert_eq!(script.get_record().get_head_id(), generation);
    }
}

#[test]
fn write_behind_a_trim_of_its_blocks_is_no_overwrite() {
    let mut script = Script::start_tracking_all(9);
    script.write_chunks(0..2);
    script.set_available_bytes(&[A, B, C], 0);
    let write = OperationKind::Write;
    let requests = [(write, 0..1), (write, 0..1), (TRIM, 1..2), (write, 1..2)];
    let ids = requests.map(|(kind, chunks)| script.submit_chunks(kind, chunks));
    assert_eq!(ids.map(|id| script.wait_for_outcome(id)), [true, true, true, false]);
}

#[test]
fn writes_with_ample_space_need_no_reservation() {
    let mut script = Script::start_tracking_all(3);
    script.hold_messages(|channel, message| {
        let request = get_owner_request(channel, message, &[A, B, C]);
        assert!(!matches!(request, Some(OwnerRequest::Reserve { .. })), "{request:?}");
        false
    });
    script.write_chunks(0..CHUNK_COUNT);
}

#[test]
fn member_whose_disk_hangs_during_a_reservation_is_ejected() {
    let mut script = Script::start_tracking_all(4);
    script.write_chunks(0..2);
    script.set_available_bytes(&[C], MARGIN_BYTES);
    script.inject_fault(Fault::SetDiskHung(C, true));
    let id = script.submit_chunks(OperationKind::Write, 2..3);
    script.run_for(SECOND);
    assert_eq!(script.list_nodes(ReplicaState::InSync), [A, B]);
    assert!(script.wait_for_outcome(id));
}

#[test]
fn hung_member_is_ejected_although_no_single_reservation_lasts_long_enough() {
    let mut script = Script::start_tracking_all(4);
    script.write_chunks(0..2);
    script.set_available_bytes(&[C], MARGIN_BYTES);
    script.inject_fault(Fault::SetPaused(Process::Node(C), true));
    for _ in 0..5 {
        let id = script.submit_chunks(OperationKind::Write, 2..3);
        script.run_for(SECOND / 4);
        script.simulation.cluster.disconnect_client(script.host, id.client);
        script.simulation.cluster.cancel_departed_clients(script.host).unwrap();
    }
    assert_eq!(script.list_nodes(ReplicaState::InSync), [A, B]);
}

#[test]
fn member_that_runs_a_slow_checkpoint_for_a_reservation_is_not_ejected() {
    let mut script = Script::start_tracking_all(7);
    script.write_chunks(0..8);
    script.set_available_bytes(&[C], MARGIN_BYTES);
    script.simulation.timing.disk = Latency::from_micros(100_000..100_001);
    let (generation, start_time) =
        (script.get_record().get_head_id(), script.simulation.get_time());
    script.submit_chunks(TRIM, 0..8);
    assert!(script.try_chunks(OperationKind::Write, 8..9));
    assert!(script.simulation.get_time() - start_time > SECOND, "the checkpoint was not slow");
    assert_eq!(script.get_record().get_head_id(), generation);
}

#[test]
fn full_member_is_ejected_and_rejoins_once_a_trim_has_made_room() {
    let mut script = Script::start_tracking_all(5);
    script.write_chunks(20..CHUNK_COUNT);
    script.set_available_bytes(&[C], MARGIN_BYTES);
    script.write_chunks(0..16);
    script.run_for(10 * SECOND);
    assert_eq!(script.list_nodes(ReplicaState::InSync), [A, B]);
    assert!(script.simulation.get_available_bytes(C) > MARGIN_BYTES - CHUNK_BYTES);
    assert!(script.try_chunks(TRIM, 20..CHUNK_COUNT));
    script.assert_converged(&[]);
}

#[test]
fn replica_that_misses_the_writes_which_fill_its_peers_rejoins() {
    let mut script = Script::start_tracking_all(5);
    script.write_chunks(0..2);
    script.run_for(5 * SECOND);
    script.set_available_bytes(&[A, B], MARGIN_BYTES + 12 * CHUNK_BYTES);
    script.set_available_bytes(&[C], MARGIN_BYTES + 9 * CHUNK_BYTES);
    script.cut_power(&[C]);
    let refused_chunk =
        (2..CHUNK_COUNT).find(|&chunk| !script.try_chunks(OperationKind::Write, chunk..chunk + 1));
    assert!(refused_chunk > Some(2 + 9), "refused_chunk={refused_chunk:?}");
    script.start_nodes(&[C]);
    script.assert_converged(&[]);
    assert!(script.simulation.get_available_bytes(C) >= MARGIN_BYTES / 2);
}

#[test]
fn node_without_log_and_reserve_starts_once_its_file_system_has_space() {
    let mut script = Script::start_tracking_all(7);
    script.write_chunks(0..2);
    script.inject_fault(Fault::RemoveFile(C, FileId::Log));
    script.inject_fault(Fault::SetDiskFull(C, true));
    script.start_nodes(&[C]);
    script.inject_fault(Fault::SetDiskFull(C, false));
    script.set_available_bytes(&[C], 0);
    script.start_nodes(&[C]);
    assert_eq!(script.get_count("node: refused to start"), 2);
    script.set_available_bytes(&[C], DISK_BYTES);
    script.start_nodes(&[C]);
    script.assert_converged(&[]);
}

#[test]
fn new_copy_leaves_two_margins_free() {
    let mut script = Script::start_tracking_all(6);
    script.write_chunks(0..CHUNK_COUNT);
    script.set_available_bytes(&[D], 3 * MARGIN_BYTES);
    script.assign_node(D);
    script.run_for(10 * SECOND);
    let available_bytes = script.simulation.get_available_bytes(D);
    let expected = 2 * MARGIN_BYTES - CHUNK_BYTES..2 * MARGIN_BYTES + 5 * CHUNK_BYTES;
    assert!(expected.contains(&available_bytes), "{available_bytes} bytes are free");
    assert_eq!(script.list_nodes(ReplicaState::InSync), [A, B, C]);
}
