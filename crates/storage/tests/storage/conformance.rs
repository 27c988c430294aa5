//! The simulated disk and each real backend give the same results for the same operations.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
    thread,
};

use bytes::{Buf, Bytes, BytesMut};
use fastrand::Rng;
use mirrorvol_core::id::VolumeId;
use mirrorvol_storage::{
    Disk, DiskError, FileDisk, FileId, Operation, OperationId, Segment, SimulatedDisk,
};

use crate::backends::run_with_each_backend;

const PAGE: u64 = 4096;
/// One file of each I/O path: direct through a worker, buffered, and direct through the ring.
const FILES: [FileId; 3] = [FileId::Image(VolumeId(1)), FileId::Table(VolumeId(1)), FileId::Log];
const MAX_PAGE_COUNT: u64 = 160;

fn build_segment(pages: Range<u64>, byte: u8) -> Segment {
    let length = ((pages.end - pages.start) * PAGE) as usize;
    let mut buffer = BytesMut::zeroed(length + PAGE as usize);
    buffer.advance(buffer.as_ptr().align_offset(PAGE as usize));
    buffer.truncate(length);
    buffer.fill(byte);
    Segment::from_buffer(pages.start * PAGE, buffer.freeze())
}

fn choose_pages(random: &mut Rng) -> Range<u64> {
    let start = random.u64(0..MAX_PAGE_COUNT);
    start..start + (random.u64(0..64) >> random.u32(0..6)) + 1
}

fn generate_operation(random: &mut Rng) -> Operation {
    let (file, pages) = (random.choice(FILES).unwrap(), choose_pages(random));
    let range = pages.start * PAGE..pages.end * PAGE;
    match random.u8(0..32) {
        0..9 => {
            let mut segments = vec![build_segment(pages.clone(), random.u8(0..4))];
            for index in 0..random.u64(0..3) {
                let start = pages.end + 3 * index + 1;
                segments.push(build_segment(start..start + 2, random.u8(..)));
            }
            Operation::Write { file, segments, is_durable: random.u8(0..16) == 0 }
        }
        9..13 => Operation::Zero { file, range, keep_allocated: random.bool() },
        13..16 => {
            // A table ends at a multiple of its entry size.
            let tail_bytes = if file.is_buffered() { 16 * random.u64(0..256) } else { 0 };
            let (length, discard) = (range.end + tail_bytes, random.u8(0..4) == 0);
            Operation::SetLength { file, length, discard }
        }
        16..20 => Operation::Read { file, range },
        20..22 => Operation::ReadUncached { file, range },
        22..25 => Operation::FindData { file, offset: range.start },
        25..28 => Operation::FindNonZeroPages { file, ranges: vec![range] },
        28 => Operation::Sync(file),
        29 => random.choice([Operation::SyncDirectory, Operation::Yield]).unwrap(),
        _ => random.choice([Operation::Remove(file), Operation::Orphan(file)]).unwrap(),
    }
}

/// Submits all `operations` at once, and returns their results in the same order.
fn run_concurrently(
    disk: &mut impl Disk,
    operations: &[Operation],
) -> Vec<Result<Bytes, DiskError>> {
    disk.submit_operations((0..).map(OperationId).zip(operations.iter().cloned()));
    let mut completions = Vec::new();
    loop {
        disk.take_completions(&mut completions);
        if completions.len() == operations.len() {
            let results = completions.into_iter().map(|it| (it.id, it.result));
            return results.collect::<BTreeMap<_, _>>().into_values().collect();
        }
        disk.submit_operations(std::iter::empty());
        disk.wait_for_completion();
    }
}

/// Runs `operations`, whose order must not matter, on both disks and compares the results.
#[track_caller]
fn assert_same_results(real: &mut impl Disk, model: &mut SimulatedDisk, operations: &[Operation]) {
    let results = run_concurrently(real, operations).into_iter();
    let expected_results = run_concurrently(model, operations);
    for ((actual, expected), operation) in results.zip(expected_results).zip(operations) {
        if let (&Operation::FindData { file, offset }, Ok(actual)) = (operation, &actual) {
            // A file system chooses which zeros it reports as holes.
            let (data_offset, length) = (actual.clone().get_u64_le(), 4 * MAX_PAGE_COUNT * PAGE);
            assert!(data_offset >= offset && expected.is_ok(), "{operation}");
            let skipped = model.read_bytes(file, offset..data_offset.min(length));
            assert!(skipped.iter().all(|&byte| byte == 0), "{operation} skipped data");
        } else {
            assert!(actual == expected, "{operation}: {:?}, {:?}", actual.err(), expected.err());
        }
    }
    assert_eq!(real.list_files(), model.list_files());
}

#[test]
fn random_operations_give_the_same_results() {
    run_with_each_backend(|_, open_disk| {
        let (mut real, mut model) = (open_disk(), SimulatedDisk::new(1));
        let mut random = Rng::with_seed(1);
        for _ in 0..3000 {
            assert_same_results(&mut real, &mut model, &[generate_operation(&mut random)]);
        }
    });
}

#[test]
fn concurrent_writes_into_holes_do_not_undo_the_growth_of_a_file() {
    const WRITER_COUNT: u64 = 8;
    const WRITE_COUNT: u64 = 400;
    /// A shorter write is allocated by `fallocate`, which reserves nothing.
    const WRITE_PAGES: u64 = 33;
    const INITIAL_PAGES: u64 = 2 * WRITE_COUNT * WRITE_PAGES;
    let build_write = |file, pages| {
        let segments = vec![build_segment(pages, 1)];
        Operation::Write { file, segments, is_durable: false }
    };
    run_with_each_backend(|path, open_disk| {
        let mut disk = open_disk();
        for (file, sets_length) in [(FILES[0], true), (FILES[1], true), (FILES[1], false)] {
            let length = INITIAL_PAGES * PAGE;
            disk.execute_operation(Operation::SetLength { file, length, discard: true }).unwrap();
            let (page_count, path) = (AtomicU64::new(INITIAL_PAGES), path.join(file.to_string()));
            let write_holes = |mut disk: FileDisk, first_index| {
                for index in (first_index..WRITE_COUNT).step_by(WRITER_COUNT as usize) {
                    let start = 2 * index * WRITE_PAGES;
                    disk.execute_operation(build_write(file, start..start + WRITE_PAGES)).unwrap();
                    let min_length = page_count.load(Ordering::SeqCst) * PAGE;
                    assert!(path.metadata().unwrap().len() >= min_length, "{file} was truncated");
                }
            };
            thread::scope(|scope| {
                let start_writer = |first_index| {
                    let handle = disk.create_handle().unwrap();
                    scope.spawn(move || write_holes(handle, first_index))
                };
                let writers: Vec<_> = (0..WRITER_COUNT).map(start_writer).collect();
                let is_writing = |_: &u64| !writers.iter().all(|writer| writer.is_finished());
                for count in (INITIAL_PAGES + 1..2 * INITIAL_PAGES).take_while(is_writing) {
                    let growth = match sets_length {
                        true => Operation::SetLength { file, length: count * PAGE, discard: false },
                        false => build_write(file, count - 1..count),
                    };
                    disk.execute_operation(growth).unwrap();
                    page_count.store(count, Ordering::SeqCst);
                }
            });
        }
    });
}

#[test]
fn file_that_is_read_during_its_removal_can_be_created_again() {
    run_with_each_backend(|_, open_disk| {
        let (mut real, mut model, file) = (open_disk(), SimulatedDisk::new(1), FILES[0]);
        for _ in 0..500 {
            let creation = Operation::SetLength { file, length: PAGE, discard: false };
            assert_same_results(&mut real, &mut model, &[creation]);
            let mut operations = vec![Operation::FindData { file, offset: 0 }; 8];
            operations[2] = Operation::Remove(file);
            run_concurrently(&mut real, &operations);
            run_concurrently(&mut model, &operations);
        }
    });
}
