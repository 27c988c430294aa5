//! Random messages and random guest memory cause no panic, and no invalid request to the export.

use std::{fs::File, os::unix::fs::FileExt};

use fastrand::Rng;
use mirrorvol_core::coordinator::{IoError, IoReply, IoRequest};
use mirrorvol_session::{MemoryPool, SEGMENT_BYTES, Submission};
use vhost::vhost_user::message::FrontendReq;
use zerocopy::IntoBytes;

use super::*;
use crate::{
    channel::{Message, decode_request},
    error::GuestError,
    executor::Executor,
    request::DiskProperties,
};

/// Returns `usual` most of the time, and otherwise a boundary value.
fn distort_number(random: &mut Rng, usual: u64) -> u64 {
    let boundaries = [0, 1, 511, MEMORY_BYTES - 1, MEMORY_BYTES, 1 << 31, 1 << 63, u64::MAX];
    if random.u8(..24) > 0 { usual } else { random.choice(boundaries).unwrap() }
}

/// Rewrites the descriptors of head 0 or 4, even if it is unanswered, and makes it available.
fn write_request(file: &File, random: &mut Rng, position: u16) {
    let head = 4 * random.u16(..2);
    let header_address = HEADERS_ADDRESS + u64::from(head) * 16;
    let request_type = random.choice([0, 0, 1, 1, 4, 8, 11, 13, 99]).unwrap();
    let sector = random.u64(..DISK_BYTES / SECTOR_BYTES);
    let words =
        [request_type, sector, sector, random.u64(..9000)].map(|it| distort_number(random, it));
    file.write_all_at(words.as_bytes(), header_address).unwrap();
    let data = match request_type {
        11 | 13 => (header_address + 16, 16, 0),
        _ => {
            (4096, random.u64(..1500) * 512, if request_type == 1 { 0 } else { VRING_DESC_F_WRITE })
        }
    };
    let buffers = [(header_address, 16, 0), data, (0x400, 1, VRING_DESC_F_WRITE)];
    for (index, (address, length, flags)) in (head..).zip(buffers) {
        let flags = flags | if index < head + 2 { VRING_DESC_F_NEXT } else { 0 };
        let descriptor = Descriptor {
            address: distort_number(random, address).into(),
            length: (distort_number(random, length) as u32).into(),
            flags: (if random.u8(..40) > 0 { flags as u16 } else { random.u16(..8) }).into(),
            next: (distort_number(random, (index + 1).into()) as u16).into(),
        };
        file.write_all_at(descriptor.as_bytes(), u64::from(index) * 16).unwrap();
    }
    for (address, value) in [
        (LAYOUT.locate_available_entry(position), head),
        (LAYOUT.locate_available_index(), position + 1),
    ] {
        file.write_all_at((distort_number(random, value.into()) as u16).as_bytes(), address)
            .unwrap();
    }
}

/// Returns the number of requests that have reached the export.
fn run_guest(random: &mut Rng) -> Result<usize, GuestError> {
    let (file, is_read_only) = (create_memory_file(), random.u8(..4) == 0);
    let mut device = create_device(&file, random.bool());
    let pool = MemoryPool::default();
    let windows = [(); 2].map(|()| pool.open_window("fuzz"));
    let disk = DiskProperties { size_bytes: DISK_BYTES, is_read_only, serial: [1; _] };
    let (mut executor, mut batch, mut request_count) =
        (Executor::new(disk, &windows), Vec::new(), 0);
    for position in 0..12 {
        write_request(&file, random, position);
        device.queues[0].is_kicked = true;
        executor.take_heads(&mut device)?;
        executor.fill_batch(&mut device, &mut batch)?;
        let is_stopping = random.u8(..6) == 0;
        let mut unsubmitted =
            batch.split_off(if is_stopping { batch.len() / 2 } else { batch.len() });
        if is_stopping {
            executor.interrupt_requests(&mut device, &mut unsubmitted)?;
        }
        random.shuffle(&mut batch);
        for Submission { tag, request, .. } in batch.drain(..) {
            let range = request.get_bytes();
            assert!(!range.is_empty() && range.end <= DISK_BYTES, "{range:?}");
            let length = range.end - range.start;
            assert!(matches!(request, IoRequest::WriteZeros { .. }) || length <= SEGMENT_BYTES);
            assert!(matches!(request, IoRequest::Read { .. }) || !is_read_only);
            let result = match (request, random.u8(..12)) {
                (_, 0) => Err(IoError::Timeout),
                (_, 1) => Err(IoError::Corrupt { block: 0 }),
                (IoRequest::Read { .. }, _) => {
                    Ok(IoReply::Data(vec![vec![1; length as usize].into()]))
                }
                _ => Ok(IoReply::Written),
            };
            executor.handle_result(&mut device, (tag, Some(result)))?;
            request_count += 1;
        }
        assert!(windows.iter().all(|window| window.is_empty()));
        if is_stopping {
            executor.stop_rings(&mut device, |_| true);
            device.queues[0].is_broken = false;
        }
    }
    Ok(request_count)
}

#[tokio::test]
async fn random_requests_reach_the_export_only_if_they_are_valid() {
    let run_seed = |seed| run_guest(&mut Rng::with_seed(seed)).unwrap();
    assert!((0..1000).map(run_seed).sum::<usize>() > 2000);
}

#[tokio::test]
async fn random_messages_leave_a_state_that_a_successor_restores() {
    let (files, mut random) = ([create_memory_file(), create_notifier_file()], Rng::with_seed(1));
    for _ in 0..200 {
        let mut device = Device::new(UnixStream::pair().unwrap().0, 1, false);
        for _ in 0..100 {
            let request = decode_request(random.u32(1..=FrontendReq::SET_CONFIG.into())).unwrap();
            let words: Vec<_> = (0..random.usize(..7))
                .map(|_| random.choice([0, 1, 1, 4096, 8 << 32]).unwrap())
                .collect();
            let words = Vec::from_iter(words.into_iter().map(|it| distort_number(&mut random, it)));
            let files = Vec::from_iter(files.get(random.usize(..3)).cloned());
            let payload = words.as_bytes().to_vec();
            device
                .apply_message(&Message { request, needs_acknowledgement: false, payload, files })
                .ok();
        }
        let (state, files) = device.describe_state();
        let descriptors = files.iter().map(|file| file.try_clone().unwrap().into()).collect();
        let successor =
            Device::restore_device(UnixStream::pair().unwrap().0, 1, state, descriptors).unwrap();
        assert_eq!(successor.memory.iter_regions().count(), device.memory.iter_regions().count());
        assert_eq!(successor.is_stopped(), device.is_stopped());
    }
}
