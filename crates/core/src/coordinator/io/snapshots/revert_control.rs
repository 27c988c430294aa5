//! Decides the next step of a revert or an import from the record and the directory, and whether
//! clients may be served. `snapshot::revert` has the invariants.

use std::time::Duration;

use super::{
    catalog::{Catalog, RevertChange, Source},
    held_writes::HeldWrites,
    operations::SnapshotIo,
    reclaimer::Reclaimer,
    reverter::{PassMode, PassResult, Reverter},
};
use crate::{
    block::BLOCK_LENGTH,
    coordinator::interface::IoError,
    counter::Epoch,
    format::Gated,
    id::SnapshotId,
    record::VolumeRecord,
    snapshot::{
        DirectoryEntry, ImportedSnapshot, IntentState, Revert, RevertGoal, RevertIntent,
        RevertObstacle, RevertOutcome, RevertProgress, RevertStage, SnapshotList,
    },
};

/// Precedes another pass over the pages that have failed.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// Each change of the progress writes to etcd.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Default, PartialEq, Hash)]
enum Step {
    /// The directory may have an active intent.
    #[default]
    Load,
    /// A read-only owner has found that a revert may be unfinished.
    AwaitQuorum,
    CompareWithBase(SnapshotId),
    Change(RevertChange),
    Import,
    Rewrite(RevertIntent),
    /// The snapshot is damaged. The intent may have been lost with the directory.
    AwaitOperator,
    /// Only a takeover adds a request, so this owner starts no other.
    Serve,
}

#[derive(Clone, Default, Hash)]
pub struct RevertControl {
    step: Step,
    /// This owner may have sequenced a write for its own request.
    has_started: bool,
    /// The offset up to which the importer may write, or 0 if this owner has started no import.
    import_end_bytes: u64,
    reverter: Option<Reverter>,
    /// The result of the last pass for `step`.
    result: Option<PassResult>,
    /// The comparison has found that this block differs from the import's base.
    changed_block: Option<u64>,
    retry_time: Duration,
    progress: RevertProgress,
    progress_time: Duration,
}

fn find_own_request(record: &VolumeRecord) -> Option<&Revert> {
    record.snapshots.find_active_revert().filter(|revert| revert.epoch == record.membership.epoch)
}

fn choose_import_step(request: &Revert, import: &ImportedSnapshot) -> Step {
    match request.stage {
        RevertStage::Committing => {
            Step::Change(RevertChange::CommitImport(request.id, import.clone()))
        }
        _ => Step::Import,
    }
}

impl RevertControl {
    /// The importer is the only client of its owner, and none of its writes may follow the import.
    pub fn admits_clients(&self) -> bool {
        self.step == if self.import_end_bytes > 0 { Step::Import } else { Step::Serve }
    }

    pub fn get_import_end_bytes(&self) -> u64 {
        self.import_end_bytes
    }

    /// Returns whether this owner may still commit its import, which needs the blocks past the size.
    pub fn may_continue_import(&self) -> bool {
        matches!(
            self.step,
            Step::Load | Step::Import | Step::Change(RevertChange::CommitImport(..))
        )
    }

    pub fn get_change(&self) -> Option<&RevertChange> {
        if let Step::Change(change) = &self.step { Some(change) } else { None }
    }

    pub fn has_work(&self) -> bool {
        matches!(self.step, Step::CompareWithBase(_) | Step::Rewrite(_) | Step::Change(_))
    }

    /// Merges continue between two passes, since a deletion may free the space that the next one needs.
    pub fn excludes_merges(&self) -> bool {
        self.reverter.is_some() || (self.find_pass().is_some() && self.result.is_none())
    }

    fn find_pass(&self) -> Option<(SnapshotId, PassMode)> {
        match self.step {
            Step::CompareWithBase(id) => Some((id, PassMode::Compare)),
            Step::Rewrite(RevertIntent { snapshot_id, state, .. }) => {
                let skips_lost_blocks = state == IntentState::RevertingWithZeros;
                Some((snapshot_id, PassMode::Rewrite { skips_lost_blocks }))
            }
            _ => None,
        }
    }

    /// Requires a record that this owner has acquired.
    pub fn follow_record(&mut self, record: &VolumeRecord) {
        let list = &record.snapshots;
        if self.step == Step::Load && !list.is_unconfirmed && list.find_active_revert().is_none() {
            self.step = Step::Serve;
        }
    }

    /// A later owner may drop the end of an intent that a read-only one finds, so that ends nothing.
    pub fn follow_provisional_catalog(&mut self, io: &mut SnapshotIo, catalog: &Catalog) {
        if self.step == Step::Load {
            let is_active = catalog.revert_intent.is_some_and(|intent| intent.is_active())
                || io.volume.get_record().snapshots.find_active_revert().is_some();
            self.step = if is_active { Step::AwaitQuorum } else { Step::Serve };
            io.volume.get_context().request_io();
        }
    }

    pub fn advance_revert(
        &mut self,
        io: &mut SnapshotIo,
        catalog: &Catalog,
        held: &mut HeldWrites,
        reclaimer: Option<&Reclaimer>,
        may_start: bool,
    ) {
        if self.step == Step::Serve {
            if !catalog.revert_intent.is_some_and(|intent| intent.is_active()) {
                return;
            }
            // A lost directory was repaired. No write has passed since, and the revert would replace these.
            while let Some((serial, _)) = held.pop_write() {
                io.requests.fail_request(serial, IoError::Timeout, io.volume.get_context());
            }
        }
        let may_start = may_start && catalog.is_directory_stored();
        if let Some(reverter) = &mut self.reverter {
            let result = reverter.poll_pass(io, held, may_start);
            self.update_progress(io, result.as_ref());
            if result.is_none() {
                return;
            }
            self.changed_block = result.as_ref().and_then(|result| result.changed_block);
            (self.reverter, self.result) = (None, result);
            self.retry_time = io.volume.get_time() + RETRY_DELAY;
        }
        let step = self.choose_step(io.volume.get_record(), catalog);
        if step != self.step {
            self.has_started |= matches!(step, Step::Change(_) | Step::Import);
            if let (Step::Import, Some(Revert { goal: RevertGoal::Import(import), .. })) =
                (&step, find_own_request(io.volume.get_record()))
            {
                self.import_end_bytes = import.size_bytes.next_multiple_of(BLOCK_LENGTH);
            }
            (self.step, self.result) = (step, None);
            io.volume.get_context().request_control();
            io.volume.get_context().request_io();
        }
        let Some((id, mode)) = self.find_pass().filter(|_| may_start) else { return };
        let is_due = self.result.is_none()
            || (io.volume.get_context().poll_deadline(self.retry_time)
                && reclaimer.is_none_or(|it| it.is_finished() || it.is_retrying()));
        let snapshot = catalog.list_snapshots().iter().find(|snapshot| snapshot.id == id);
        if let Some((layers, snapshot)) = catalog.directory.find_layers(id).zip(snapshot)
            && is_due
            && reclaimer.is_none_or(Reclaimer::is_idle)
        {
            let block_count = snapshot.size_bytes.div_ceil(BLOCK_LENGTH);
            let pages = self.result.as_ref().map(|result| result.failed_pages.clone());
            self.reverter = Some(Reverter::new(io, mode, layers, block_count, pages));
            io.volume.get_context().request_io();
        }
    }

    fn update_progress(&mut self, io: &mut SnapshotIo, result: Option<&PassResult>) {
        let now = io.volume.get_time();
        if (now >= self.progress_time || result.is_some())
            && let Some((unfinished_count, page_count)) =
                self.reverter.as_ref().and_then(Reverter::count_pages)
        {
            let obstacle = result.map_or(self.progress.obstacle, |result| result.obstacle);
            let finished_page_count = page_count - unfinished_count;
            self.progress = RevertProgress { finished_page_count, page_count, obstacle };
            self.progress_time = now + PROGRESS_INTERVAL;
            io.volume.get_context().request_control();
        }
    }

    fn is_pass_complete(&self) -> bool {
        self.result.as_ref().is_some_and(|result| result.failed_pages.is_empty())
    }

    fn choose_step(&self, record: &VolumeRecord, catalog: &Catalog) -> Step {
        let (intent, listed) = (catalog.revert_intent, record.snapshots.find_active_revert());
        let is_waiting_for_repair =
            catalog.source == Source::Stored && !catalog.is_directory_stored();
        if is_waiting_for_repair && (listed.is_some() || intent.is_some_and(|it| it.is_active())) {
            return Step::Load;
        }
        if let Some(step) =
            find_own_request(record).and_then(|it| self.choose_own_step(it, catalog))
        {
            return step;
        }
        match (intent.filter(RevertIntent::is_active), listed) {
            (Some(intent), _) if catalog.directory.find_layers(intent.snapshot_id).is_none() => {
                Step::AwaitOperator
            }
            (Some(intent), _) => {
                let state = match intent.state {
                    IntentState::Importing => IntentState::Undone,
                    _ => IntentState::Completed,
                };
                let end = Step::Change(RevertChange::SetIntent(RevertIntent { state, ..intent }));
                let is_rewritten = self.step == Step::Rewrite(intent) && self.is_pass_complete();
                if is_rewritten || self.step == end { end } else { Step::Rewrite(intent) }
            }
            (None, Some(revert)) if self.may_have_lost_intent(record, revert, catalog) => {
                Step::AwaitOperator
            }
            (None, _) => Step::Serve,
        }
    }

    fn may_have_lost_intent(
        &self,
        record: &VolumeRecord,
        revert: &Revert,
        catalog: &Catalog,
    ) -> bool {
        let is_damaged = |entry: &DirectoryEntry| {
            Some(entry.id) == revert.goal.get_snapshot_id() && entry.is_damaged && !entry.is_deleted
        };
        catalog.directory.0.iter().any(is_damaged)
            && catalog.revert_intent.is_none_or(|intent| intent.revert_id != revert.id)
            && !self.is_unstarted(record.membership.epoch, revert)
    }

    /// Returns whether `revert` is the request of this owner, of `epoch`, and no block can have changed.
    fn is_unstarted(&self, epoch: Epoch, revert: &Revert) -> bool {
        revert.stage == (RevertStage::Requested { is_replacement: false })
            && revert.epoch == epoch
            && !self.has_started
    }

    /// The record may have gained `revert` after this owner found the directory without an active intent.
    fn find_outcome(&self, revert: &Revert, catalog: &Catalog) -> RevertOutcome {
        let intent = catalog.revert_intent.filter(|intent| intent.revert_id == revert.id);
        match (intent.map(|intent| intent.state), revert.stage) {
            (Some(IntentState::Completed), _) => RevertOutcome::Completed,
            (Some(_), _) => RevertOutcome::Cancelled,
            (None, RevertStage::Requested { .. }) => {
                self.changed_block.map_or(RevertOutcome::Cancelled, RevertOutcome::BaseChanged)
            }
            (None, _) => RevertOutcome::Abandoned,
        }
    }

    /// Returns `None` once the directory alone determines the next step, or if `request` cannot start.
    fn choose_own_step(&self, request: &Revert, catalog: &Catalog) -> Option<Step> {
        let stored = catalog.revert_intent.filter(|intent| intent.revert_id == request.id);
        let snapshot_id = match (&request.goal, request.goal.get_snapshot_id()) {
            (RevertGoal::Import(import), None) => {
                return stored.is_none().then(|| choose_import_step(request, import));
            }
            (_, id) => id.filter(|&id| catalog.directory.find_layers(id).is_some())?,
        };
        let set_intent = |state| {
            let intent = RevertIntent { revert_id: request.id, snapshot_id, state };
            Step::Change(RevertChange::SetIntent(intent))
        };
        Some(match (&request.goal, stored.map(|intent| intent.state)) {
            (RevertGoal::Import(import), Some(IntentState::Importing)) => {
                choose_import_step(request, import)
            }
            (_, Some(_)) => return None,
            (RevertGoal::Snapshot { skips_lost_blocks: false, .. }, None) => {
                set_intent(IntentState::Reverting)
            }
            (RevertGoal::Snapshot { .. }, None) => set_intent(IntentState::RevertingWithZeros),
            (RevertGoal::Import(_), None) if self.changed_block.is_some() => return None,
            (RevertGoal::Import(_), None) if self.has_started || self.is_pass_complete() => {
                set_intent(IntentState::Importing)
            }
            (RevertGoal::Import(_), None) => Step::CompareWithBase(snapshot_id),
        })
    }

    /// Must accompany each publication of the catalog, which ends `SnapshotList::is_unconfirmed`.
    pub fn publish_revert(&self, list: &mut SnapshotList, catalog: &Catalog) {
        // An own request that is about to replace the intent stays.
        let is_replaced =
            matches!(&self.step, Step::Change(RevertChange::SetIntent(it)) if it.is_active());
        if let Some(intent) = catalog.revert_intent.filter(|it| it.is_active() && !is_replaced)
            && list.find_active_revert().is_none_or(|revert| revert.id != intent.revert_id)
        {
            let skips_lost_blocks = intent.state == IntentState::RevertingWithZeros;
            list.revert = Some(Gated::from_decoded(Revert {
                id: intent.revert_id,
                epoch: Epoch::ZERO,
                goal: RevertGoal::Snapshot { id: intent.snapshot_id, skips_lost_blocks },
                stage: RevertStage::Reverting(RevertProgress::default()),
            }));
        }
        let Some(revert) = list.revert.as_deref_mut() else { return };
        revert.stage = match (&self.step, revert.stage) {
            (_, RevertStage::Ended(_)) => return,
            (Step::Import, RevertStage::Requested { .. }) => RevertStage::Importing,
            (Step::Rewrite(_), _) => RevertStage::Reverting(self.progress),
            (Step::AwaitOperator, _) => RevertStage::Reverting(RevertProgress {
                obstacle: Some(RevertObstacle::DamagedSnapshot),
                ..self.progress
            }),
            (Step::Serve, _) => RevertStage::Ended(self.find_outcome(revert, catalog)),
            _ => return,
        };
    }

    /// Ends the request of an owner that is releasing the volume without having started it. Only a
    /// writable successor could tell that, and clients would wait for one.
    pub fn withdraw_request(&self, record: &mut VolumeRecord) {
        if let Some(revert) = record.snapshots.revert.as_deref_mut()
            && self.is_unstarted(record.membership.epoch, revert)
        {
            revert.stage = RevertStage::Ended(RevertOutcome::Cancelled);
        }
    }
}
