//! Unlogged installs: a resync's blocks are written once, to the image, and logged without data.
//!
//! The installs of one replica collect in a batch. Each step of a batch waits for the one before it:
//!
//! 1. Its `UnloggedInstall` entries are durable, and the earlier reads have completed. Those include
//!    the verification of its blocks' table pages.
//! 2. The install watermark covers those entries, so that an old copy of the log is detected.
//! 3. Its blocks are written in place.
//! 4. The image is synced, once for all of the replica's written batches.
//! 5. An `InstallEnd` entry is appended, and the overlay drops the data.
//!
//! No other entry waits for these steps. Where a batch cannot finish in time, its data is logged
//! instead. `recovery/installs.rs` resolves the installs that a crash interrupts.
//!
//! Invariants:
//! - An install's checksums are durable only through an entry or a checkpoint that follows its data.
//! - A replica with an unfinished install is resyncing, so nothing relies on those blocks.
//! - No install overwrites a block from which a wrong table page could still be rebuilt.
//! - No other write to a block of an unfinished install is in flight.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use mirrorvol_core::{
    block::{BLOCK_BYTES, BLOCK_LENGTH, Blocks, Checksum, Extent, iterate_blocks},
    id::VolumeId,
    replica::{Content, ReplicaRecord},
    store::{LogIndex, ReadResult, StoreHealth},
};

use super::{Engine, Purpose};
use crate::{
    arena::BlockArena,
    config::StorageConfig,
    disk::{DiskError, FileId, Operation, Segment},
    format::{
        log_entry::{InstallOutcome, LogEntry},
        stamp::{build_install_watermark_write, locate_blocks},
    },
    read::start_page_verification,
};

/// The open batches are closed after this time. Each takes a flush of the device.
const MAX_BATCH_DELAY: Duration = Duration::from_millis(50);
/// They are closed earlier once they hold this fraction of the install window.
const BATCHES_PER_WINDOW: u64 = 8;
/// A written batch waits this long for its sync, which commits the file system's journal.
const MAX_SYNC_DELAY: Duration = Duration::from_millis(400);
/// The written batches are synced earlier once they hold this fraction of the install window.
const SYNCS_PER_WINDOW: u64 = 4;
/// The writes in flight grow by half of the backlog for each such time that the oldest batch waits.
const WINDOW_GROWTH_TIME: Duration = Duration::from_millis(25);
const WRITTEN_BYTES_PER_CREDIT: i64 = 4;
const MAX_CREDIT_BYTES: i64 = 256 << 10;

/// Consecutive blocks, none of them zero, in aligned memory.
struct Run {
    first_block: u64,
    data: Bytes,
}

impl Run {
    fn get_extent(&self) -> Extent {
        Extent { first_block: self.first_block, block_count: self.data.len() as u64 / BLOCK_LENGTH }
    }
}

struct InstallBatch {
    volume: VolumeId,
    runs: Vec<Run>,
    data_bytes: u64,
    /// Of its last `UnloggedInstall` entry.
    last_index: LogIndex,
    /// The reads from this one on take its blocks from an overlay.
    first_read_number: u64,
    /// The number of `runs`, from the front, whose write has been submitted.
    submitted_count: usize,
    running_count: usize,
    /// When its first write was submitted.
    start_time: Option<Duration>,
    /// The data whose write has not completed.
    unwritten_bytes: u64,
    /// A checkpoint or the end of the resync waits for it.
    is_awaited: bool,
    /// Its data was logged or its replica deleted, so it only waits for its running operations.
    is_cancelled: bool,
}

/// What an operation does for the unlogged installs.
pub enum InstallStep {
    RaiseWatermark(LogIndex),
    Write { batch_number: u64, cost_bytes: u64, data_bytes: u64 },
    Sync { batch_numbers: Vec<u64> },
}

pub(super) struct Installs {
    /// Its chunks are reused within milliseconds, so they must not hold logged blocks.
    pub arena: BlockArena,
    /// The unfinished batches by number. Those from `first_open_number` on take further installs.
    batches: BTreeMap<u64, InstallBatch>,
    first_open_number: u64,
    /// The batch of each running verification of table pages, by the number of that read.
    page_verifications: BTreeMap<u64, u64>,
    next_number: u64,
    open_bytes: u64,
    close_deadline: Option<Duration>,
    sync_deadline: Option<Duration>,
    /// The data of the batches that are not cancelled.
    pub unfinished_bytes: u64,
    in_flight_cost_bytes: u64,
    /// The install watermark covers the entries up to here.
    watermark_index: LogIndex,
    is_raising_watermark: bool,
    /// While it is positive, installs continue although writers keep a checkpoint behind its schedule.
    pub credit_bytes: i64,
}

impl Installs {
    pub fn new(config: &StorageConfig) -> Self {
        Self {
            arena: BlockArena::new(config.overlay_bytes),
            batches: BTreeMap::new(),
            first_open_number: 0,
            page_verifications: BTreeMap::new(),
            next_number: 0,
            open_bytes: 0,
            close_deadline: None,
            sync_deadline: None,
            unfinished_bytes: 0,
            in_flight_cost_bytes: 0,
            watermark_index: LogIndex(0),
            is_raising_watermark: false,
            credit_bytes: 0,
        }
    }

    /// Gives installs a share of the written bytes. Overload would otherwise stop every resync.
    pub fn update_credit(&mut self, entry: &LogEntry) {
        let data_bytes = entry.get_data().len() as i64;
        let change = match entry {
            LogEntry::Record(_, ReplicaRecord::Write { .. }) => {
                data_bytes / WRITTEN_BYTES_PER_CREDIT
            }
            LogEntry::Record(_, ReplicaRecord::Install { .. }) => -data_bytes,
            _ => 0,
        };
        self.credit_bytes = (self.credit_bytes + change).clamp(-MAX_CREDIT_BYTES, MAX_CREDIT_BYTES);
    }

    /// Returns the log space that the unfinished installs take if their data is logged.
    pub fn get_reserved_log_bytes(&self) -> u64 {
        self.unfinished_bytes + self.unfinished_bytes / 4
    }

    /// Returns the unwritten data of the closed batches.
    pub fn count_closed_bytes(&self) -> u64 {
        let closed = self.batches.range(..self.first_open_number).map(|(_, batch)| batch);
        closed.filter(|batch| !batch.is_cancelled).map(|batch| batch.unwritten_bytes).sum()
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.close_deadline.into_iter().chain(self.sync_deadline).min()
    }

    /// Returns the cost that the image writes may have in flight. A commit waits behind all of it,
    /// so it starts at one step of a checkpoint, and grows only if that does not keep up.
    fn choose_window(&self, config: &StorageConfig, now: Duration) -> u64 {
        let unwritten =
            self.batches.values().filter(|it| !it.is_cancelled && it.unwritten_bytes > 0);
        let start_time = unwritten.filter_map(|batch| batch.start_time).min().unwrap_or(now);
        let growth = now.saturating_sub(start_time).div_duration_f64(WINDOW_GROWTH_TIME);
        let step_bytes = config.get_step_bytes();
        let growth_bytes = growth * (self.count_closed_bytes() / 2).max(step_bytes) as f64;
        (step_bytes + growth_bytes.min(4.0 * config.apply_window_bytes as f64) as u64).max(1)
    }

    /// Returns whether an install up to `index` may still change an image.
    pub fn has_batches_up_to(&self, index: LogIndex) -> bool {
        self.batches.values().any(|batch| batch.last_index <= index)
    }

    /// Returns the numbers of the batches that `is_selected` accepts and that are not cancelled.
    fn list_batches(&self, is_selected: impl Fn(&InstallBatch) -> bool) -> Vec<u64> {
        let batches = self.batches.iter().filter(|(_, it)| !it.is_cancelled && is_selected(it));
        batches.map(|(&number, _)| number).collect()
    }
}

impl Engine {
    /// Returns whether an install of `blocks` can bypass the log. If only the lack of an image
    /// prevents that, a checkpoint will create one.
    pub(super) fn choose_unlogged_install(
        &mut self,
        volume: VolumeId,
        extents: &[Extent],
        blocks: &Blocks,
    ) -> bool {
        let state = self.replicas.states.get_mut(&volume).expect("a record has a replica");
        let summary = &state.stored.replica.summary;
        if !self.config.has_unlogged_installs()
            || blocks.data.is_empty()
            || self.health != StoreHealth::Ready
            || summary.resync_epoch.is_none()
            || summary.is_damaged
            || summary.prepared.as_ref().is_some_and(|entry| entry.is_forced())
        {
            return false;
        }
        let end_block = extents.last().map_or(0, |extent| extent.get_end());
        let is_in_image = state.stored.files.is_some_and(|files| end_block <= files.block_count);
        if is_in_image {
            self.pacer.record_resync_io();
            return true;
        }
        state.bytes_outside_image += blocks.data.len() as u64;
        if state.bytes_outside_image >= self.config.get_early_checkpoint_bytes() {
            self.is_checkpoint_requested |=
                state.frozen.as_ref().is_none_or(|it| it.files.block_count < end_block);
            self.running.iter_mut().for_each(|running| running.is_awaited = true);
        }
        false
    }

    pub(super) fn append_unlogged_install(
        &mut self,
        volume: VolumeId,
        extents: &[Extent],
        blocks: &Blocks,
    ) {
        let mut data = self.installs.arena.copy_blocks(&blocks.data);
        let entry = LogEntry::UnloggedInstall(volume, extents.to_vec(), blocks.checksums.clone());
        self.replicas.apply_aligned_entry(&entry, data.clone());
        self.log.append_entry(&entry, Bytes::new());

        let state = self.replicas.states.get_mut(&volume).expect("a record has a replica");
        let stored = iterate_blocks(extents).zip(blocks.checksums.iter());
        let stored = stored.filter(|&(_, checksum)| checksum != Checksum::ZERO);
        let mut runs = Vec::new();
        for extent in Extent::merge_blocks(stored.map(|(block, _)| block)) {
            let data = data.split_to(extent.block_count as usize * BLOCK_BYTES);
            let frozen = state.frozen.as_ref();
            // The running checkpoint, a punch or an earlier install could overwrite it. Nor could
            // recovery tell the unpunched bytes in an old copy of the image from corruption.
            if frozen.is_some_and(|frozen| frozen.overlay.has_changes(extent.to_range()))
                || state.stored.unpunched_blocks.count_in_range(extent.to_range()) > 0
                || state.installing_blocks.overlaps(&extent.to_range())
            {
                self.replicas.active_bytes += data.len() as u64;
                self.log.append_entry(&LogEntry::InstallData(volume, extent, data.clone()), data);
            } else {
                state.installing_blocks.insert(extent.to_range());
                runs.push(Run { first_block: extent.first_block, data });
            }
        }
        if !runs.is_empty() {
            self.add_runs(volume, runs);
        }
    }

    fn add_runs(&mut self, volume: VolumeId, mut runs: Vec<Run>) {
        let installs = &mut self.installs;
        let mut open = installs.batches.range(installs.first_open_number..);
        let number = open.find(|(_, it)| it.volume == volume && !it.is_cancelled).map(|it| *it.0);
        let number = number.unwrap_or(installs.next_number);
        installs.next_number = installs.next_number.max(number + 1);
        let batch = installs.batches.entry(number).or_insert_with(|| InstallBatch {
            volume,
            runs: Vec::new(),
            data_bytes: 0,
            last_index: LogIndex(0),
            first_read_number: 0,
            submitted_count: 0,
            running_count: 0,
            start_time: None,
            unwritten_bytes: 0,
            is_awaited: false,
            is_cancelled: false,
        });
        let data_bytes: u64 = runs.iter().map(|run| run.data.len() as u64).sum();
        let extents = runs.iter().map(Run::get_extent).collect();
        batch.runs.append(&mut runs);
        batch.data_bytes += data_bytes;
        batch.unwritten_bytes += data_bytes;
        batch.last_index = self.log.get_appended_index();
        batch.first_read_number = self.next_read_number + 1;
        installs.page_verifications.insert(self.next_read_number, number);
        installs.unfinished_bytes += data_bytes;
        installs.open_bytes += data_bytes;
        if installs.open_bytes >= self.config.get_install_window_bytes() / BATCHES_PER_WINDOW {
            self.close_open_batches();
        }
        self.begin_read(None, start_page_verification(&self.replicas.states[&volume], extents));
    }

    /// Logs the batch of the read `read_number` if that has found a wrong page. A checkpoint stores
    /// the rebuilt page before it overwrites any of that page's blocks.
    pub(super) fn finish_page_verification(&mut self, read_number: u64, result: &ReadResult) {
        if let Some(number) = self.installs.page_verifications.remove(&read_number)
            && matches!(result, ReadResult::Checksums(lost) if lost.iter().next().is_some())
            && self.installs.batches.get(&number).is_some_and(|batch| !batch.is_cancelled)
        {
            self.log_batch_data(number);
        }
    }

    /// Makes every batch finish without further delays.
    pub(super) fn close_install_batches(&mut self) {
        self.installs.batches.values_mut().for_each(|batch| batch.is_awaited = true);
        self.close_open_batches();
    }

    /// Starts the steps of the open batches.
    fn close_open_batches(&mut self) {
        let installs = &mut self.installs;
        let mut open = installs.batches.range(installs.first_open_number..);
        if open.any(|(_, batch)| batch.last_index > self.log.get_durable_index()) {
            self.log.request_commit();
        }
        (installs.first_open_number, installs.open_bytes) = (installs.next_number, 0);
        installs.close_deadline = None;
    }

    pub(super) fn poll_finished_installs(&mut self, volume: VolumeId) -> bool {
        let numbers = self.installs.list_batches(|batch| batch.volume == volume);
        if numbers.last().is_some_and(|&number| number >= self.installs.first_open_number) {
            self.close_open_batches();
        }
        // Its sync covers the earlier batches too.
        if let Some(batch) = numbers.last().and_then(|it| self.installs.batches.get_mut(it)) {
            batch.is_awaited = true;
        }
        numbers.is_empty()
    }

    /// Ends the unfinished installs that must not outlast `entry`, before that is appended.
    pub(super) fn end_installs_before(&mut self, entry: &LogEntry) {
        match *entry {
            LogEntry::Record(volume, ref record) if !allows_unfinished_installs(record) => {
                let numbers = self.installs.list_batches(|batch| batch.volume == volume);
                numbers.into_iter().for_each(|number| self.log_batch_data(number));
            }
            LogEntry::Delete(volume) => {
                let numbers = self.installs.list_batches(|batch| batch.volume == volume);
                numbers.into_iter().for_each(|number| self.cancel_batch(number));
                self.close_install_batches();
            }
            _ => {}
        }
    }

    /// The overlay keeps the data, so a checkpoint writes it like that of a logged install.
    fn log_batch_data(&mut self, number: u64) {
        let batch = &self.installs.batches[&number];
        for run in &batch.runs {
            let entry = LogEntry::InstallData(batch.volume, run.get_extent(), run.data.clone());
            self.log.append_entry(&entry, run.data.clone());
        }
        self.replicas.active_bytes += batch.data_bytes;
        self.cancel_batch(number);
    }

    fn cancel_batch(&mut self, number: u64) {
        let batch = self.installs.batches.get_mut(&number).expect("the batch is unfinished");
        batch.is_cancelled = true;
        self.installs.unfinished_bytes -= batch.data_bytes;
        if batch.running_count == 0 {
            self.remove_batch(number);
        }
    }

    fn remove_batch(&mut self, number: u64) -> InstallBatch {
        let batch = self.installs.batches.remove(&number).expect("the batch is unfinished");
        // A later replica of the volume has no image, and so no such blocks, until this point.
        if let Some(state) = self.replicas.states.get_mut(&batch.volume) {
            batch
                .runs
                .iter()
                .for_each(|it| state.installing_blocks.remove(it.get_extent().to_range()));
        }
        batch
    }

    /// Closes the open batches once they are due. It precedes the commit that they may request.
    pub(super) fn schedule_installs(&mut self, now: Duration) {
        if self.installs.open_bytes > 0
            && *self.installs.close_deadline.get_or_insert(now + MAX_BATCH_DELAY) <= now
        {
            self.close_open_batches();
        }
    }

    /// Submits the watermark's write, the image writes that fit in the window, and the due syncs.
    pub(super) fn continue_installs(&mut self, now: Duration) {
        self.installs.sync_deadline = None;
        if self.installs.batches.is_empty() {
            return;
        }
        self.sync_written_batches(now);
        let oldest_read_number = self.get_oldest_read_number();
        let Self { installs, operations, log, label, config, seek_cost_bytes, .. } = self;
        let window_bytes = installs.choose_window(config, now);
        let max_cost_bytes = (window_bytes / 2).max(config.get_step_bytes());
        for (&batch_number, batch) in installs.batches.range_mut(..installs.first_open_number) {
            if batch.is_cancelled || batch.last_index > log.get_durable_index() {
                continue;
            }
            if batch.last_index > installs.watermark_index {
                if !std::mem::replace(&mut installs.is_raising_watermark, true) {
                    let write = build_install_watermark_write(label, log.get_durable_cursor());
                    let step = InstallStep::RaiseWatermark(log.get_durable_index());
                    operations.submit_operation(write, Purpose::Install(step));
                }
                continue;
            }
            while batch.submitted_count < batch.runs.len()
                && batch.first_read_number <= oldest_read_number
                && installs.in_flight_cost_bytes < window_bytes
            {
                batch.start_time.get_or_insert(now);
                let (segments, cost_bytes) = batch.take_segments(*seek_cost_bytes, max_cost_bytes);
                installs.in_flight_cost_bytes += cost_bytes;
                let data_bytes = segments.iter().map(Segment::get_length).sum();
                let step = InstallStep::Write { batch_number, cost_bytes, data_bytes };
                let file = FileId::Image(batch.volume);
                let write = Operation::Write { file, segments, is_durable: false };
                operations.submit_operation(write, Purpose::Install(step));
            }
        }
    }

    /// Syncs each image that has a due batch, for all of its written batches.
    fn sync_written_batches(&mut self, now: Duration) {
        let installs = &mut self.installs;
        let mut written = BTreeMap::<_, Vec<_>>::new();
        let mut written_bytes = 0;
        for (&number, batch) in installs.batches.iter().filter(|(_, it)| it.needs_sync()) {
            written.entry(batch.volume).or_default().push(number);
            written_bytes += batch.data_bytes;
        }
        let is_full = written_bytes >= self.config.get_install_window_bytes() / SYNCS_PER_WINDOW;
        for (volume, batch_numbers) in written {
            let get_due_time = |number| match installs.batches[number] {
                InstallBatch { is_awaited: false, start_time: Some(time), .. } => {
                    time + MAX_SYNC_DELAY
                }
                _ => now,
            };
            let due_time = batch_numbers.iter().map(get_due_time).min().unwrap_or(now);
            if due_time > now && !is_full {
                installs.sync_deadline = installs.sync_deadline.into_iter().chain([due_time]).min();
                continue;
            }
            for number in &batch_numbers {
                installs.batches.get_mut(number).expect("the batch is unfinished").running_count =
                    1;
            }
            let (file, step) = (FileId::Image(volume), InstallStep::Sync { batch_numbers });
            self.operations.submit_operation(Operation::Sync(file), Purpose::Install(step));
        }
    }

    pub(super) fn handle_install_step(&mut self, step: InstallStep, error: Option<DiskError>) {
        match step {
            InstallStep::RaiseWatermark(index) => self.handle_watermark(index, error),
            InstallStep::Write { batch_number, cost_bytes, data_bytes } => {
                self.installs.in_flight_cost_bytes -= cost_bytes;
                self.finish_batch_operation(batch_number, Some(data_bytes), error.as_ref());
            }
            InstallStep::Sync { batch_numbers } => {
                for number in batch_numbers {
                    self.finish_batch_operation(number, None, error.as_ref());
                }
            }
        }
    }

    /// `written_bytes` is `None` for a sync.
    fn finish_batch_operation(
        &mut self,
        number: u64,
        written_bytes: Option<u64>,
        error: Option<&DiskError>,
    ) {
        let batch =
            self.installs.batches.get_mut(&number).expect("a batch outlives its operations");
        batch.running_count -= 1;
        batch.unwritten_bytes -= written_bytes.unwrap_or(0);
        let is_sync = written_bytes.is_none();
        let file = FileId::Image(batch.volume);
        match error {
            // A failed sync may have dropped dirty pages, also those of a checkpoint.
            Some(error) if is_sync || *error != DiskError::NoSpace => {
                self.health = StoreHealth::Failed(format!("install in {file}: {error}"));
            }
            _ if batch.is_cancelled && batch.running_count == 0 => _ = self.remove_batch(number),
            _ if batch.is_cancelled => {}
            // A checkpoint can take the space from the reserve file.
            Some(_) => self.log_batch_data(number),
            None if is_sync => self.confirm_batch(number),
            None => {}
        }
    }

    fn handle_watermark(&mut self, index: LogIndex, error: Option<DiskError>) {
        self.installs.is_raising_watermark = false;
        match error {
            None => self.installs.watermark_index = index,
            Some(DiskError::NoSpace) => {
                let numbers = self.installs.list_batches(|batch| batch.last_index <= index);
                numbers.into_iter().for_each(|number| self.log_batch_data(number));
            }
            Some(error) => {
                self.health =
                    StoreHealth::Failed(format!("write to {}: {error}", FileId::Watermark));
            }
        }
    }

    fn confirm_batch(&mut self, number: u64) {
        let InstallBatch { volume, runs, data_bytes, .. } = self.remove_batch(number);
        let state = self.replicas.states.get_mut(&volume).expect("a deletion cancels the batch");
        for run in &runs {
            state.active.release_data(run.get_extent().to_range(), &run.data);
        }
        let extents = runs.iter().map(Run::get_extent).collect();
        let entry = LogEntry::InstallEnd(volume, extents, InstallOutcome::Written);
        self.log.append_entry(&entry, Bytes::new());
        self.installs.unfinished_bytes -= data_bytes;
        self.statistics.applied_bytes += data_bytes;
        self.statistics.direct_bytes += data_bytes;
    }
}

impl InstallBatch {
    fn needs_sync(&self) -> bool {
        self.unwritten_bytes == 0 && self.running_count == 0 && !self.is_cancelled
    }

    /// Returns the segments of the next runs, at least one, and their cost.
    fn take_segments(&mut self, seek_cost_bytes: u64, max_cost_bytes: u64) -> (Vec<Segment>, u64) {
        let (file, mut segments, mut cost_bytes) = (FileId::Image(self.volume), Vec::new(), 0);
        for run in &self.runs[self.submitted_count..] {
            let offset = locate_blocks(file, run.get_extent().to_range()).start;
            let old_count = segments.len();
            Segment::append_buffer(&mut segments, offset, run.data.clone());
            let seek_count = (segments.len() - old_count) as u64;
            cost_bytes += run.data.len() as u64 + seek_count * (seek_cost_bytes - BLOCK_LENGTH);
            self.submitted_count += 1;
            if cost_bytes >= max_cost_bytes {
                break;
            }
        }
        self.running_count += 1;
        // The allocation of holes expects ascending segments, and a second attempt starts again.
        segments.sort_by_key(|segment| segment.offset);
        (segments, cost_bytes)
    }
}

/// Returns whether the replica is still resyncing after `record`, and `record` keeps no bytes of a
/// block whose checksum it changes.
fn allows_unfinished_installs(record: &ReplicaRecord) -> bool {
    match record {
        ReplicaRecord::Write { write, .. } => write.content != Content::ConflictMark,
        ReplicaRecord::Prepare(entry) => !entry.is_forced(),
        // No install is unlogged while a promotion is prepared.
        ReplicaRecord::Activate
        | ReplicaRecord::Abandon
        | ReplicaRecord::Install { .. }
        | ReplicaRecord::Advance { .. }
        | ReplicaRecord::Fence(_)
        | ReplicaRecord::FenceWithList(..)
        | ReplicaRecord::Resize { .. }
        | ReplicaRecord::BeginResync { .. } => true,
        _ => false,
    }
}
