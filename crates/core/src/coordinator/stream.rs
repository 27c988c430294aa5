//! The owner's state for a replica that is being resynced.

use std::time::Duration;

use super::{Coordinator, replica::Role};
use crate::{
    id::join_names,
    lineage::GenerationId,
    message::{Priority, ResyncPlan, ResyncSource},
    record::ResyncProgress,
};

/// The writes sent to a resync target. Acknowledgements do not wait for them.
#[derive(Clone, Hash)]
pub struct Stream {
    pub sources: Vec<ResyncSource>,
    /// The head when the resync began.
    pub generation: GenerationId,
    /// What the target was last told.
    pub priority: Priority,
    pub progress: Option<ResyncProgress>,
    pub start_time: Duration,
    pub last_report: Duration,
    /// When the resync started, or `progress` last changed.
    pub last_advance: Duration,
    pub is_copied: bool,
}

impl Stream {
    pub fn new(plan: &ResyncPlan, now: Duration) -> Self {
        Self {
            sources: plan.sources.clone(),
            generation: plan.generation,
            priority: plan.priority,
            progress: None,
            start_time: now,
            last_report: now,
            last_advance: now,
            is_copied: false,
        }
    }

    pub fn note_progress(&mut self, progress: ResyncProgress, now: Duration) {
        if self.progress.replace(progress).unwrap_or_default() != progress {
            self.last_advance = now;
        }
        self.last_report = now;
    }

    pub fn describe_sources(&self) -> String {
        join_names(self.sources.iter().map(|source| &source.node))
    }
}

impl Coordinator {
    /// Returns whether a replica receives a stream.
    pub fn has_resync(&self) -> bool {
        self.volume.sessions.iter().any(|it| matches!(it.get_role(), Some(Role::Resyncing(_))))
    }

    /// Returns whether the writes wait for the rate of a bulk writer.
    pub fn is_write_rate_limited(&mut self) -> bool {
        self.io.get_bulk_pacer().is_rate_limited(self.volume.context.get_time())
    }
}
