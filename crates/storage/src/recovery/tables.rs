//! Loads each replica's digest tree, or builds one: for format 1, and after the loss of a journal.
//!
//! Building a tree changes no file but the index, and only in space that the loaded checkpoint does
//! not need. So a crash before the next checkpoint just repeats it.

use mirrorvol_core::block::CHECKSUM_BYTES;

use super::{Fault, OpenError, Recovery, find_read_file, stamps::StampSurvey};
use crate::{
    buffer::PAGE_BYTES,
    config::StorageConfig,
    disk::{Disk, DiskError, FileId, Operation},
    job::Job,
    replicas::{ReplicaMap, StampPolicy},
    table::TableAccess,
};

impl<D: Disk> Recovery<'_, D> {
    pub(super) fn open_tables(
        &mut self,
        config: &StorageConfig,
        replicas: &mut ReplicaMap,
        survey: &mut StampSurvey,
    ) -> Result<(), OpenError> {
        if !self.lengths.contains_key(&FileId::Index) {
            self.create_index()?;
        }
        let mut rebuilds = Vec::new();
        for (&volume, state) in &mut replicas.states {
            let Some(files) = state.stored.files else { continue };
            let build_access = || TableAccess::new(state.table.clone(), files.block_count);
            let (access, journal) = (build_access(), state.stored.journal.take());
            let has_journal = journal.is_some();
            let is_trusted = has_journal && files.merged_number <= files.stamp.number;
            let result = self.run_job(Job::new(access.disk.clone(), async move {
                access.load_journal(&journal.unwrap_or_default(), is_trusted).await
            }))?;
            let Some(backlogs) = result.map_err(|error| OpenError::UnsupportedFormat {
                file: FileId::Index,
                reason: error.to_string(),
            })?
            else {
                continue;
            };
            rebuilds.push((build_access(), backlogs));
            state.stored.has_exact_digests = false;
            self.report.migrated_replica_count += usize::from(!has_journal);
            if survey.damaged_volumes.contains(&volume) {
                continue;
            }
            state.stamp_policy = StampPolicy::Always;
            if has_journal {
                self.report.faults.push(Fault::DamagedIndex(volume));
                state.stamp_policy = StampPolicy::Defer;
                survey.damaged_volumes.push(volume);
            }
        }

        // An interrupted checkpoint of format 1 can leave each block of the log without its entry.
        let max_backlog_bytes = config.table_backlog_bytes
            + config.log_bytes / PAGE_BYTES as u64 * 4 * CHECKSUM_BYTES as u64;
        for (access, backlogs) in rebuilds {
            let file = FileId::Table(access.table.volume);
            if self.lengths.contains_key(&file) {
                // A killed process may have left pages that a power loss would revert.
                self.run_operation(Operation::Sync(file))?;
            }
            let result = self.run_job(Job::new(access.disk.clone(), async move {
                access.build_tree(&backlogs, max_backlog_bytes).await
            }))?;
            let operation = format!("write to {}", FileId::Index);
            result.map_err(|error| OpenError::Disk { operation, error })?;
        }
        Ok(())
    }

    pub(super) fn create_index(&mut self) -> Result<(), OpenError> {
        self.run_operation(Operation::SetLength { file: FileId::Index, length: 0, discard: true })
            .map(drop)
    }

    pub(super) fn run_job<T>(&mut self, mut job: Job<T>) -> Result<T, OpenError> {
        loop {
            let mut operations = Vec::new();
            if let Some(result) = job.poll_result(|key, next| operations.push((key, next))) {
                return Ok(result);
            }
            for (key, operation) in operations {
                let result = self.execute_with_reserve(&operation);
                // The job would treat the checksums in that range as lost.
                if let (Err(DiskError::Device), Some(file)) = (&result, find_read_file(&operation))
                {
                    return Err(OpenError::UnreadableFile(file));
                }
                match result {
                    // It says nothing about the stored data, so it must not count as damage.
                    Err(error @ DiskError::Other(_)) => {
                        return Err(OpenError::Disk { operation: operation.to_string(), error });
                    }
                    result => job.complete_operation(key, result),
                }
            }
        }
    }
}
