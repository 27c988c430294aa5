//! The short log, which replaces a lost log while the file system cannot hold the labelled size.
//!
//! Its file has `MIN_LOG_BYTES` of batches, then a marker page, and never the labelled length. The
//! marker contains the secret `digest_key`, so no truncated log has one.

use bytes::Bytes;

use super::{Fault, OpenError, RecoveredState, Recovery, build_unused_chunk};
use crate::{
    buffer::{PAGE_BYTES, copy_to_pages},
    config::MIN_LOG_BYTES,
    disk::{Disk, FileId, Operation},
    format::DiskLabel,
};

const MARKER_MAGIC: &[u8] = b"mirrorvol short log";
const SHORT_FILE_BYTES: u64 = MIN_LOG_BYTES + PAGE_BYTES as u64;

fn encode_marker(label: &DiskLabel) -> Bytes {
    let mut page = [MARKER_MAGIC, &label.digest_key.0.to_le_bytes()].concat();
    page.resize(PAGE_BYTES, 0);
    copy_to_pages(&[&page])
}

fn build_resize(length: u64) -> Operation {
    Operation::SetLength { file: FileId::Log, length, discard: false }
}

impl<D: Disk> Recovery<'_, D> {
    /// Returns the size of the circular part of the log file.
    pub(super) fn read_log_size(&mut self, label: &DiskLabel) -> Result<u64, OpenError> {
        let is_short = self.lengths.get(&FileId::Log).is_some_and(|&it| it != label.log_bytes)
            && self.read_range(FileId::Log, MIN_LOG_BYTES..SHORT_FILE_BYTES)?
                == Some(encode_marker(label));
        Ok(if is_short { MIN_LOG_BYTES } else { label.log_bytes })
    }

    /// Creates an empty log of the labelled size if that fits, and otherwise a short one.
    pub(super) fn replace_log(&mut self, state: &mut RecoveredState) -> Result<(), OpenError> {
        self.run_operation(build_resize(0))?;
        let space = self.measure_space(Vec::new())?;
        // Half of the reserve must remain for the checkpoint that stores the damage marks.
        let max_bytes = (space.available_bytes + space.reserve_bytes / 2).max(2 * MIN_LOG_BYTES);
        match state.config.validate_for_log(MIN_LOG_BYTES) {
            Ok(config) if state.label.log_bytes > max_bytes => state.config = config,
            _ => return self.create_log(&state.label),
        }
        self.preallocate_file(FileId::Log, SHORT_FILE_BYTES, &build_unused_chunk(&state.label))?;
        let marker = encode_marker(&state.label);
        self.run_operation(Operation::from_buffer(FileId::Log, MIN_LOG_BYTES, marker, true))
            .map(drop)
    }

    /// Gives a short log the labelled size if possible, and otherwise reports it.
    ///
    /// The batches after the checkpoint are copied to their new offsets, which must be outside the
    /// short log. That therefore stays valid until the last change of the length replaces it.
    pub(super) fn extend_short_log(&mut self, state: &mut RecoveredState) -> Result<(), OpenError> {
        let (file, log_bytes) = (FileId::Log, state.label.log_bytes);
        if state.config.log_bytes == log_bytes {
            return Ok(());
        }
        self.run_operation(build_resize(SHORT_FILE_BYTES))?;
        let positions = (state.tail_position..state.head.position).step_by(PAGE_BYTES);
        if self.measure_space(Vec::new())?.available_bytes < 2 * log_bytes
            || positions.clone().any(|position| position % log_bytes < SHORT_FILE_BYTES)
        {
            self.report.faults.push(Fault::ShortLog { log_bytes });
            return Ok(());
        }
        let batches = self.run_operation(Operation::Read { file, range: 0..MIN_LOG_BYTES })?;
        let chunk = copy_to_pages(&[&build_unused_chunk(&state.label)]);
        let unused_parts = (SHORT_FILE_BYTES..log_bytes)
            .step_by(chunk.len())
            .map(|offset| (offset, chunk.slice(..chunk.len().min((log_bytes - offset) as usize))));
        let used_parts = positions.map(|position| {
            let start = (position % MIN_LOG_BYTES) as usize;
            (position % log_bytes, copy_to_pages(&[&batches[start..start + PAGE_BYTES]]))
        });
        self.run_operation(build_resize(log_bytes + PAGE_BYTES as u64))?;
        self.run_operation(Operation::Sync(file))?;
        for (offset, data) in unused_parts.chain(used_parts) {
            self.run_operation(Operation::from_buffer(file, offset, data, false))?;
        }
        self.run_operation(Operation::Sync(file))?;
        self.run_operation(build_resize(log_bytes))?;
        self.run_operation(Operation::Sync(file))?;
        state.config = state.config.validate_for_log(log_bytes)?;
        self.erase_header(file, MIN_LOG_BYTES)
    }
}
