use std::sync::Arc;

use super::*;
use crate::{
    block::{BLOCK_BYTES, Blocks, Checksum, Extent},
    counter::Sequence,
    message::SessionId,
    replica::{Content, Write},
};

const MILLISECOND: Duration = Duration::from_millis(1);

fn create_request(volume: u64, body: OwnerRequest, arrival_time: Duration) -> ReceivedRequest {
    let request = Request::Owner { volume: VolumeId(volume), session: SessionId::default(), body };
    ReceivedRequest { connection: ConnectionId(volume), checked: request.into(), arrival_time }
}

fn create_write(first_block: u64, block_count: u64) -> OwnerRequest {
    let blocks = (0..block_count).map(|_| (Checksum::LOST, &[1; BLOCK_BYTES][..]));
    let (extent, content) =
        (Extent { first_block, block_count }, Content::Data(Blocks::from_iter(blocks)));
    let write = Arc::new(Write { sequence: Sequence::ZERO, extent, content });
    OwnerRequest::Write { write, acked_sequence: Sequence::ZERO, latency_micros: 0 }
}

#[derive(Clone, Default)]
struct VolumeResult {
    committed_bytes: u64,
    /// In the second half of the run.
    max_latency: Duration,
}

/// Volume N keeps `loads[N].1` writes of `loads[N].0` blocks outstanding for 60 s. The disk commits all
/// that has been admitted at once, in `flush_time` plus its size over `bytes_per_second`.
fn run_writers(
    loads: &[(u64, usize)],
    flush_time: Duration,
    bytes_per_second: u64,
) -> Vec<VolumeResult> {
    let (mut admission, mut now, mut index) = (Admission::default(), Duration::ZERO, LogIndex(0));
    let writes = Vec::from_iter(loads.iter().map(|&(block_count, _)| create_write(0, block_count)));
    let mut results = vec![VolumeResult::default(); loads.len()];
    let queue_write = |admission: &mut Admission, volume: usize, now| {
        admission.queue_request(create_request(volume as u64, writes[volume].clone(), now));
    };
    for (volume, &(_, depth)) in loads.iter().enumerate() {
        (0..depth).for_each(|_| queue_write(&mut admission, volume, now));
    }
    while now < 60_000 * MILLISECOND {
        let mut batch = Vec::new();
        while let Some(request) = admission.poll_request(false, true, now) {
            let (owner, cost_bytes) = request.get_commit_cost().unwrap();
            index.0 += 1;
            admission.record_append(owner, cost_bytes, index, now);
            batch.push((owner.volume.0 as usize, cost_bytes, request.arrival_time));
        }
        let batch_bytes: u64 = batch.iter().map(|write| write.1).sum();
        now += flush_time + Duration::from_secs_f64(batch_bytes as f64 / bytes_per_second as f64);
        admission.record_commits(index, now);
        for (volume, cost_bytes, arrival_time) in batch {
            results[volume].committed_bytes += cost_bytes;
            if now > 30_000 * MILLISECOND {
                results[volume].max_latency = results[volume].max_latency.max(now - arrival_time);
            }
            queue_write(&mut admission, volume, now);
        }
    }
    results
}

#[test]
fn small_write_waits_for_one_bulk_write_on_a_slow_disk() {
    let loads = Vec::from_iter([(1, 1)].into_iter().chain([(64, 8); 60]));
    let latency = run_writers(&loads, MILLISECOND, 2 << 20)[0].max_latency;
    assert!(latency < 150 * MILLISECOND, "latency={latency:?}");
}

#[test]
fn bulk_writers_get_equal_bytes_whatever_their_sizes_and_depths() {
    let results = run_writers(&[(64, 8), (64, 32), (16, 32), (32, 64)], MILLISECOND, 50 << 20);
    let bytes = Vec::from_iter(results.iter().map(|result| result.committed_bytes));
    assert!(bytes.iter().all(|it| it.abs_diff(bytes[0]) < bytes[0] / 20), "bytes={bytes:?}");
}

#[test]
fn many_small_and_medium_writers_do_not_starve_a_bulk_writer() {
    let loads = [(64, 8)].into_iter().chain([(15, 1); 100]).chain([(32, 1); 20]);
    let results = run_writers(&Vec::from_iter(loads), MILLISECOND, 50 << 20);
    assert!(results[0].committed_bytes >= results[120].committed_bytes / 2);
}

#[test]
fn bulk_write_gets_a_turn_while_the_store_takes_few_requests() {
    let mut admission = Admission::default();
    admission.queue_request(create_request(0, create_write(0, 64), Duration::ZERO));
    (1..100).for_each(|it| {
        admission.queue_request(create_request(it, create_write(0, 8), Duration::ZERO))
    });
    let mut requests = std::iter::from_fn(|| admission.poll_request(false, true, Duration::ZERO));
    assert_eq!(requests.position(|request| request.connection == ConnectionId(0)), Some(8));
}

#[test]
fn bulk_writers_alone_keep_large_commits_on_a_disk_with_a_long_flush() {
    let results = run_writers(&[(64, 8); 2], 500 * MILLISECOND, u64::MAX);
    let committed_mib = (results[0].committed_bytes + results[1].committed_bytes) >> 20;
    assert_eq!(committed_mib, 240);
}

#[test]
fn read_passes_only_the_queued_writes_of_its_session_that_it_does_not_overlap() {
    let mut admission = Admission::default();
    let can_read = |admission: &Admission, block| {
        let read = OwnerRequest::Read { id: 1, extent: Extent::from_block(block) };
        admission.can_skip_queue(&create_request(1, read, Duration::ZERO), true)
    };
    admission.queue_request(create_request(1, create_write(8, 8), Duration::ZERO));
    assert_eq!([7, 8, 15, 16].map(|it| can_read(&admission, it)), [true, false, false, true]);
    for (connection, body) in [(1, OwnerRequest::Close), (2, create_write(8, 8))] {
        let (mut admission, connection) = (admission.clone(), ConnectionId(connection));
        let request = ReceivedRequest { connection, ..create_request(1, body, Duration::ZERO) };
        admission.queue_request(request);
        assert!(!can_read(&admission, 7), "{connection:?}");
    }
}

#[test]
fn connection_ends_after_its_queued_requests() {
    let mut admission = Admission::default();
    admission.queue_request(create_request(1, OwnerRequest::Close, Duration::ZERO));
    admission.close_connection(ConnectionId(1));
    assert_eq!(admission.poll_closed_connection(), None);
    assert!(admission.poll_request(false, true, Duration::ZERO).is_some());
    assert_eq!(admission.poll_closed_connection(), Some(ConnectionId(1)));
    assert!(admission.flows.is_empty() && admission.get_queued_bytes() == 0);
}

#[test]
fn waiting_owner_is_told_of_commits_and_not_of_a_hung_disk() {
    let mut admission = Admission::default();
    admission.queue_request(create_request(1, create_write(0, 64), Duration::ZERO));
    for (millis, index, expected_count) in [(100, 1, 0), (900, 1, 0), (950, 2, 1), (1050, 3, 0)] {
        let owners = admission.record_commits(LogIndex(index), millis * MILLISECOND);
        assert_eq!(owners.len(), expected_count, "millis={millis}");
    }
}

#[test]
fn reads_that_wait_for_capacity_delay_only_the_writes_that_overlap_them() {
    let (mut admission, now) = (Admission::default(), Duration::ZERO);
    let read = OwnerRequest::Read { id: 1, extent: Extent::from_block(8) };
    (1..=60).for_each(|volume| admission.queue_request(create_request(volume, read.clone(), now)));
    for (volume, block, expected) in [(0, 8, true), (1, 7, true), (1, 8, false)] {
        let write = create_request(volume, create_write(block, 1), now);
        assert_eq!(
            admission.can_skip_queue(&write, true),
            expected,
            "volume={volume} block={block}"
        );
    }
    assert!(!admission.can_skip_queue(&create_request(1, OwnerRequest::Close, now), true));
    admission.queue_request(create_request(0, create_write(8, 1), now));
    assert!(admission.poll_request(false, false, now).unwrap().is_write());
    assert!(admission.poll_request(false, false, now).is_none());
    assert!(admission.poll_request(false, true, now).unwrap().is_read());
}

#[test]
fn successor_is_told_of_the_commits_of_the_former_owner() {
    let mut admission = Admission::default();
    let write = create_request(1, create_write(0, 1), Duration::ZERO);
    let (former_owner, cost_bytes) = write.get_commit_cost().unwrap();
    let connection = ConnectionId(2);
    admission.queue_request(ReceivedRequest { connection, ..write });
    let notified = (1..=3).flat_map(|index| {
        let now = index as u32 * 90 * MILLISECOND;
        admission.record_append(former_owner, cost_bytes, LogIndex(index), now);
        admission.record_commits(LogIndex(index), now)
    });
    assert_eq!(Vec::from_iter(notified.map(|owner| owner.connection)), [connection]);
}

#[test]
fn queued_writes_pass_a_hung_read_and_one_that_overlaps_it_gets_no_notice() {
    let (mut admission, now) = (Admission::default(), Duration::ZERO);
    let read = OwnerRequest::Read { id: 1, extent: Extent::from_block(8) };
    let advance = OwnerRequest::Advance { acked_sequence: Sequence::ZERO, base_limit: None };
    for body in [read, advance, create_write(7, 1), create_write(8, 1)] {
        admission.queue_request(create_request(1, body, now));
    }
    assert_eq!(admission.record_commits(LogIndex(1), 300 * MILLISECOND).len(), 1);
    let poll_kinds = |admission: &mut Admission, has_read_capacity| {
        let requests = std::iter::from_fn(|| admission.poll_request(false, has_read_capacity, now));
        Vec::from_iter(requests.map(|request| request.is_write()))
    };
    assert_eq!(poll_kinds(&mut admission, false), [false, true]);
    assert_eq!(admission.record_commits(LogIndex(2), 600 * MILLISECOND).len(), 0);
    assert_eq!(poll_kinds(&mut admission, true), [false, true]);
    assert!(admission.flows.is_empty());
}
