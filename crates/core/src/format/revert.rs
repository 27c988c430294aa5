//! The stored type of the last revert or import, within a volume's record.

use super::conversion::{StoredForm, define_stored_enum, define_stored_struct};
use crate::{
    id::Name,
    snapshot::{
        ImportedSnapshot, Revert, RevertGoal, RevertObstacle, RevertOutcome, RevertProgress,
        RevertStage,
    },
};

define_stored_struct!(StoredRevert for Revert {
    id: u64,
    epoch: u64,
    goal: StoredRevertGoal,
    stage: StoredRevertStage,
});

define_stored_enum!(StoredRevertGoal for RevertGoal {
    Snapshot {
        id: u64,
        skips_lost_blocks: bool,
    },
    Import(snapshot: StoredImportedSnapshot),
});

define_stored_struct!(StoredImportedSnapshot for ImportedSnapshot {
    base_id: Option<u64>,
    origin_id: u64,
    name: Name,
    size_bytes: u64,
    created_millis: u64,
});

define_stored_enum!(StoredRevertStage for RevertStage {
    Requested {
        is_replacement: bool,
    },
    Importing,
    Committing,
    Reverting(progress: StoredRevertProgress),
    Ended(outcome: StoredRevertOutcome),
});

define_stored_struct!(StoredRevertProgress for RevertProgress {
    finished_page_count: u64,
    page_count: u64,
    obstacle: Option<StoredRevertObstacle>,
});

define_stored_enum!(StoredRevertObstacle for RevertObstacle {
    NoSpace,
    LostBlock(block: u64),
    DamagedSnapshot,
    FailedRequest,
});

define_stored_enum!(StoredRevertOutcome for RevertOutcome {
    Completed,
    Cancelled,
    BaseChanged(block: u64),
    Abandoned,
});
