//! Clones: the parent of a volume, and the copy that makes the volume independent of it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CloneStatus {
    /// The snapshot that the volume was created from, as `VOLUME@SNAPSHOT`. It may be deleted once
    /// the clone is flat, and its name reused.
    pub source: String,
    /// That snapshot's id.
    pub source_id: String,
    /// The volume and its snapshots no longer need the source.
    pub is_flat: bool,
    /// The source's size.
    pub total_bytes: u64,
    /// The part of it that the copy has passed, holes included. It is null after a rebuild or a
    /// promotion, until the volume is writable.
    pub finished_bytes: Option<u64>,
    /// An operator has requested the copy, so no rate limits it.
    pub is_urgent: bool,
    /// Why the copy cannot finish at present.
    pub error: Option<String>,
}
