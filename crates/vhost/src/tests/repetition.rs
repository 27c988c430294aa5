//! The order of overlapping requests while a write is repeated.

use std::{os::unix::fs::FileExt, time::Duration};

use mirrorvol_core::{
    clones::ParentError,
    coordinator::{IoError, IoReply, IoRequest},
};
use mirrorvol_session::{FirstAttempt, MemoryPool, SEGMENT_BYTES};
use zerocopy::IntoBytes;

use super::*;
use crate::{executor::Executor, request::DiskProperties};

/// Makes requests available, each with its type, its offset and its length.
fn write_requests(file: &File, requests: &[(u32, u64, u64)]) {
    for (position, &(request_type, offset_bytes, length_bytes)) in (0..).zip(requests) {
        let (head, header_address) = (3 * position, HEADERS_ADDRESS + 16 * u64::from(position));
        let header = [request_type.into(), offset_bytes / SECTOR_BYTES].map(u64::to_le);
        file.write_all_at(header.as_bytes(), header_address).unwrap();
        let direction = if request_type == VIRTIO_BLK_T_IN { VRING_DESC_F_WRITE } else { 0 };
        let buffers = [
            (header_address, 16, VRING_DESC_F_NEXT),
            (4096, length_bytes as u32, direction | VRING_DESC_F_NEXT),
            (0x400, 1, VRING_DESC_F_WRITE),
        ];
        for (index, (address, length, flags)) in (head..).zip(buffers) {
            let (flags, next) = ((flags as u16).into(), (index + 1_u16).into());
            let descriptor =
                Descriptor { address: address.into(), length: length.into(), flags, next };
            file.write_all_at(descriptor.as_bytes(), u64::from(index) * 16).unwrap();
        }
        file.write_all_at(&head.to_le_bytes(), LAYOUT.locate_available_entry(position)).unwrap();
        file.write_all_at(&(position + 1).to_le_bytes(), LAYOUT.locate_available_index()).unwrap();
    }
}

/// Returns the offsets of each attempt's segments. The first attempt's segment `failed_index` times out.
async fn list_attempts(requests: &[(u32, u64, u64)], failed_index: usize) -> Vec<Vec<u64>> {
    let (file, pool) = (create_memory_file(), MemoryPool::default());
    let (mut device, windows) =
        (create_device(&file, true), [(); 2].map(|()| pool.open_window("test")));
    let disk = DiskProperties { size_bytes: DISK_BYTES, is_read_only: false, serial: [0; _] };
    let (mut executor, mut attempts) = (Executor::new(disk, &windows), Vec::new());
    device.has_inherited_requests = false;
    write_requests(&file, requests);
    loop {
        let mut batch = Vec::new();
        executor.take_heads(&mut device).unwrap();
        executor.fill_batch(&mut device, &mut batch).unwrap();
        if batch.is_empty() {
            assert!(!device.queues[0].ring.as_ref().unwrap().has_unanswered_requests());
            return attempts;
        }
        for (index, submission) in batch.iter().enumerate() {
            let result = match submission.request {
                _ if attempts.is_empty() && index == failed_index => Err(IoError::Timeout),
                IoRequest::Read { .. } => Ok(IoReply::Data(Vec::new())),
                _ => Ok(IoReply::Written),
            };
            executor.handle_result(&mut device, (submission.tag, Some(result))).unwrap();
        }
        attempts.push(batch.iter().map(|it| it.request.get_bytes().start).collect());
        tokio::time::advance(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn requests_that_overlap_a_repeated_write_follow_it() {
    let requests = [
        (VIRTIO_BLK_T_OUT, 0, 1024),
        (VIRTIO_BLK_T_OUT, 512, 1024),
        // It overlaps only the second write.
        (VIRTIO_BLK_T_IN, 1024, 512),
        (VIRTIO_BLK_T_OUT, 1536, 512),
    ];
    assert_eq!(list_attempts(&requests, 0).await, [&[0, 512, 1024, 1536][..], &[0, 512, 1024]]);
}

#[tokio::test(start_paused = true)]
async fn each_attempt_names_the_first_unless_it_is_the_first_of_its_attachment() {
    for is_new in [false, true] {
        let (file, pool) = (create_memory_file(), MemoryPool::default());
        let (mut device, windows) =
            (create_device(&file, true), [(); 2].map(|()| pool.open_window("test")));
        let disk = DiskProperties { size_bytes: DISK_BYTES, is_read_only: false, serial: [0; _] };
        let (mut executor, mut attempts) = (Executor::new(disk, &windows), Vec::new());
        let first = Some(FirstAttempt::NotBefore(tokio::time::Instant::now().into_std()));
        (device.has_inherited_requests, device.has_run) = (!is_new, true);
        write_requests(&file, &[(VIRTIO_BLK_T_OUT, 0, 512)]);
        for error in [IoError::Timeout, IoError::Timeout, IoError::Superseded] {
            let mut batch = Vec::new();
            executor.take_heads(&mut device).unwrap();
            executor.fill_batch(&mut device, &mut batch).unwrap();
            attempts.push(batch[0].first_attempt);
            executor.handle_result(&mut device, (batch[0].tag, Some(Err(error)))).unwrap();
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        let expected =
            if is_new { [None, first, first] } else { [Some(FirstAttempt::Inherited); 3] };
        assert_eq!(attempts, expected);
        assert!(!device.queues[0].ring.as_ref().unwrap().has_unanswered_requests());
    }
}

#[tokio::test(start_paused = true)]
async fn long_write_repeats_no_segment_before_the_failed_one() {
    let offsets = [0, SEGMENT_BYTES, 2 * SEGMENT_BYTES];
    let attempts = list_attempts(&[(VIRTIO_BLK_T_OUT, 0, 3 * SEGMENT_BYTES)], 1).await;
    assert_eq!(attempts, [&offsets[..], &offsets[1..]]);
}

#[tokio::test(start_paused = true)]
async fn successor_of_a_reload_repeats_only_the_writes_that_may_have_had_an_effect() {
    let (file, pool) = (create_memory_file(), MemoryPool::default());
    let windows = [(); 2].map(|()| pool.open_window("test"));
    let submit_requests = |device: &mut Device| {
        let disk = DiskProperties { size_bytes: DISK_BYTES, is_read_only: false, serial: [0; _] };
        let (mut executor, mut batch) = (Executor::new(disk, &windows), Vec::new());
        executor.take_heads(device).unwrap();
        executor.fill_batch(device, &mut batch).unwrap();
        (executor, batch)
    };
    let mut device = create_device(&file, true);
    device.has_inherited_requests = false;
    let offsets = [0, 1, 2, 3].map(|index| index * SEGMENT_BYTES);
    let requests = [(offsets[0], 512), (offsets[1], 2 * SEGMENT_BYTES), (offsets[3], 512)];
    write_requests(&file, &requests.map(|(offset, length)| (VIRTIO_BLK_T_OUT, offset, length)));
    let (mut executor, batch) = submit_requests(&mut device);
    let results = [Some(Err(IoError::Timeout)), Some(Ok(IoReply::Written)), None, None];
    for (submission, result) in batch.iter().zip(results) {
        executor.handle_result(&mut device, (submission.tag, result)).unwrap();
    }
    executor.stop_rings(&mut device, |_| true);

    let mut successor = create_device(&file, true);
    successor.has_run = true;
    successor.restore_started_requests(device.list_started_requests());
    let (_, batch) = submit_requests(&mut successor);
    let attempts = batch.iter().map(|it| (it.request.get_bytes().start, it.first_attempt));
    let expected = [(0, Some(FirstAttempt::Inherited)), (offsets[2], None), (offsets[3], None)];
    assert_eq!(Vec::from_iter(attempts), expected);
}

#[tokio::test(start_paused = true)]
async fn write_is_not_answered_before_an_earlier_long_write_that_it_overlaps() {
    let (file, pool) = (create_memory_file(), MemoryPool::default());
    let (mut device, windows) =
        (create_device(&file, true), [(); 2].map(|()| pool.open_window("test")));
    let disk = DiskProperties { size_bytes: DISK_BYTES, is_read_only: false, serial: [0; _] };
    let (mut executor, mut batch) = (Executor::new(disk, &windows), Vec::new());
    device.has_inherited_requests = false;
    write_requests(&file, &[(VIRTIO_BLK_T_OUT, 0, 2 * SEGMENT_BYTES), (VIRTIO_BLK_T_OUT, 0, 512)]);
    executor.take_heads(&mut device).unwrap();
    executor.fill_batch(&mut device, &mut batch).unwrap();
    for index in [0, 2] {
        executor
            .handle_result(&mut device, (batch[index].tag, Some(Ok(IoReply::Written))))
            .unwrap();
    }
    // After a crash the long write would replace the answered one.
    assert_eq!(device.queues[0].read_base(&device.memory), 0);
}

#[tokio::test(start_paused = true)]
async fn outage_of_a_clones_parent_delays_a_request_and_its_loss_fails_it() {
    let (file, pool) = (create_memory_file(), MemoryPool::default());
    let (mut device, windows) =
        (create_device(&file, true), [(); 2].map(|()| pool.open_window("test")));
    let disk = DiskProperties { size_bytes: DISK_BYTES, is_read_only: false, serial: [0; _] };
    let mut executor = Executor::new(disk, &windows);
    write_requests(&file, &[(VIRTIO_BLK_T_IN, 0, 512)]);
    for (error, expected_count) in
        [(ParentError::Unavailable("down".into()), 0), (ParentError::Lost("parent".into()), 1)]
    {
        let mut batch = Vec::new();
        executor.take_heads(&mut device).unwrap();
        executor.fill_batch(&mut device, &mut batch).unwrap();
        executor.handle_result(&mut device, (batch[0].tag, Some(Err(error.into())))).unwrap();
        assert_eq!(device.queues[0].read_base(&device.memory), expected_count);
        tokio::time::advance(Duration::from_secs(1)).await;
    }
}

#[tokio::test]
async fn evidence_of_a_running_guest_outlasts_a_move_of_its_ring_to_another_file() {
    let files = [create_memory_file(), create_memory_file()];
    let connect_device = |files: [&Arc<File>; 2]| {
        let mut device = create_device(files[0], true);
        let region = VhostUserMemoryRegion::new(MEMORY_BYTES, MEMORY_BYTES, MEMORY_BYTES, 0);
        device.memory.add_region(region, files[1].clone()).unwrap();
        device.read_presence_lock();
        device
    };
    let mut device = connect_device([&files[0], &files[1]]);
    assert_eq!(device.describe_inherited_request(), FirstAttempt::Unconfirmed);
    device.may_be_paused = false;
    device.update_presence();
    let successor = connect_device([&files[1], &files[0]]);
    assert_eq!(successor.describe_inherited_request(), FirstAttempt::Inherited);
}
