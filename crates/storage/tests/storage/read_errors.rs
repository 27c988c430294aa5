//! Reads that fail during recovery, although the files are intact.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use mirrorvol_core::id::VolumeId;
use mirrorvol_storage::{
    Completion, Disk, DiskError, Engine, FileId, OpenError, Operation, OperationId, RecoveryReport,
    SimulatedDisk,
};

use crate::model::{TestStore, build_identity, build_small_config};

const VOLUME: VolumeId = VolumeId(0);
const NODE_FILES: [FileId; 5] =
    [FileId::Log, FileId::Index, FileId::Watermark, FileId::Checkpoint(0), FileId::Checkpoint(1)];

/// Fails the reads of `file` whose zero-based indexes are in `failing_reads`.
struct FailingDisk {
    inner: SimulatedDisk,
    file: FileId,
    failing_reads: Range<usize>,
    read_count: usize,
}

impl Disk for FailingDisk {
    fn list_files(&mut self) -> Result<BTreeMap<FileId, u64>, DiskError> {
        self.inner.list_files()
    }

    fn execute_operation(&mut self, operation: Operation) -> Result<Bytes, DiskError> {
        if let Operation::Read { file, .. } | Operation::ReadUncached { file, .. } = operation
            && file == self.file
        {
            self.read_count += 1;
            if self.failing_reads.contains(&(self.read_count - 1)) {
                return Err(DiskError::Device);
            }
        }
        self.inner.execute_operation(operation)
    }

    fn submit_operations(&mut self, operations: impl Iterator<Item = (OperationId, Operation)>) {
        self.inner.submit_operations(operations);
    }

    fn take_completions(&mut self, completions: &mut Vec<Completion>) {
        self.inner.take_completions(completions);
    }

    fn wait_for_completion(&mut self) {
        self.inner.wait_for_completion();
    }
}

/// Runs one recovery for each read of `file`, in which `error_count` reads fail from that one on.
/// Requires the following recovery to find every write. Returns the results of the former.
fn recover_with_read_errors(
    file: FileId,
    error_count: usize,
) -> Vec<Result<RecoveryReport, OpenError>> {
    let mut store = TestStore::format(1);
    store.create_replica(VOLUME, 16);
    store.write_blocks(VOLUME, 0..2);
    store.run_checkpoint();
    store.write_blocks(VOLUME, 1..4);
    store.complete_operations();
    let mut results = Vec::new();
    for index in 0usize.. {
        let failing_reads = index..index.saturating_add(error_count);
        let mut disk =
            FailingDisk { inner: store.crash_copy(), file, failing_reads, read_count: 0 };
        let result = Engine::open(&mut disk, build_small_config(), &build_identity(), 1);
        if disk.read_count <= index {
            break;
        }
        results.push(result.map(|(mut engine, report)| {
            engine.shut_down(&mut disk.inner).unwrap();
            report
        }));
        let mut recovered =
            TestStore::recover(disk.inner, build_small_config(), 2, &[store.get_state().clone()]);
        recovered.verify_shutdown();
    }
    assert!(!results.is_empty(), "recovery has not read {file}");
    results
}

#[test]
fn recovery_repeats_a_failed_read() {
    for file in NODE_FILES.into_iter().chain([FileId::Image(VOLUME), FileId::Table(VOLUME)]) {
        for result in recover_with_read_errors(file, 1) {
            assert_eq!(result.unwrap().faults, [], "file={file}");
        }
    }
}

#[test]
fn recovery_refuses_an_unreadable_node_file_and_discards_nothing() {
    for expected_file in NODE_FILES {
        for result in recover_with_read_errors(expected_file, usize::MAX) {
            let message = result.unwrap_err().to_string();
            assert!(message.starts_with(&format!("cannot read {expected_file}")), "{message}");
        }
    }
}
