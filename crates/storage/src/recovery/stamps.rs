//! Compares the stamps in images and tables with those that the checkpoint expects.

use mirrorvol_core::{block::BlockHasher, id::VolumeId};

use super::{Fault, OpenError, Recovery, check_frame, replay::Replay};
use crate::{
    disk::{Disk, FileId, Operation},
    format::{
        Stamp,
        checkpoint::FileState,
        stamp::{FileStamp, decode_stamp, get_file_length, locate_stamp},
    },
    replicas::{ReplicaMap, StampPolicy},
};

#[derive(Default)]
pub struct StampSurvey {
    /// Written by later checkpoints than the loaded one. The log must cover them.
    pub newer_stamps: Vec<Stamp>,
    pub damaged_volumes: Vec<VolumeId>,
}

impl<D: Disk> Recovery<'_, D> {
    pub(super) fn check_stamps(
        &mut self,
        hasher: &BlockHasher,
        replay: &Replay,
        replicas: &mut ReplicaMap,
    ) -> Result<StampSurvey, OpenError> {
        let mut survey = StampSurvey::default();
        for (&volume, state) in &mut replicas.states {
            let Some(files) = &mut state.stored.files else { continue };
            let expected = *files;
            let later_counts = replay.block_counts.get(&volume).map_or(&[][..], Vec::as_slice);
            let fault_count = self.report.faults.len();
            for file in FileId::list_for_volume(volume) {
                let expected_stamp = expected.get_stamp(file);
                let is_newer = |stamp: &Stamp| stamp.number > expected_stamp.number;
                match self.read_stamp(hasher, file, expected, later_counts)? {
                    Some(FileStamp { applied, pending, merged_number })
                        if applied == expected_stamp || is_newer(&applied) =>
                    {
                        if file == FileId::Table(volume) {
                            files.merged_number = files.merged_number.max(merged_number);
                        }
                        let known_count = survey.newer_stamps.len();
                        for stamp in pending.into_iter().chain([applied]).filter(is_newer) {
                            survey.newer_stamps.push(stamp);
                            state.stamp_policy = StampPolicy::Always;
                        }
                        if survey.newer_stamps.len() > known_count {
                            // A killed checkpoint may have left this stamp only in a volatile cache.
                            self.run_operation(Operation::Sync(file))?;
                        }
                    }
                    Some(_) => self.report.faults.push(Fault::OldFile(file)),
                    None => self.report.faults.push(Fault::DamagedFile(file)),
                }
            }
            if self.report.faults.len() > fault_count {
                state.stamp_policy = StampPolicy::Defer;
                survey.damaged_volumes.push(volume);
            }
        }
        Ok(survey)
    }

    /// Returns the newest stamp at the end for `expected` or for any of `later_counts`.
    fn read_stamp(
        &mut self,
        hasher: &BlockHasher,
        file: FileId,
        expected: FileState,
        later_counts: &[u64],
    ) -> Result<Option<FileStamp>, OpenError> {
        if self.lengths.get(&file) < Some(&get_file_length(file, expected.block_count)) {
            return Ok(None);
        }
        let mut stamps = Vec::new();
        for &block_count in later_counts.iter().chain([&expected.block_count]) {
            let page = self.read_range(file, locate_stamp(file, block_count))?.unwrap_or_default();
            stamps.extend(check_frame(file, decode_stamp(hasher, file, &page))?);
        }
        Ok(stamps.into_iter().max_by_key(|stamp| stamp.pending.unwrap_or(stamp.applied).number))
    }
}
