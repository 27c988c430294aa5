//! The replicas that stay out of sync without progress, whatever the cause.
//!
//! Attempts that keep failing each report some progress, so only a result that no earlier attempt has
//! reached counts. A node copies a few replicas at a time, so the progress of one counts for all its
//! replicas.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use mirrorvol_api::{ReplicaState, VolumeState};
use mirrorvol_core::{
    id::{Name, VolumeId},
    record::ResyncProgress,
};

use crate::{
    assessment::Assessment, observations::find_report, slowness::AVOIDANCE_TIME, view::View,
};

#[derive(Clone, Copy)]
struct Observation {
    max_finished_bytes: u64,
    min_remaining_bytes: u64,
    /// The time since the last progress in which a resync was possible.
    stalled_time: Duration,
}

impl Observation {
    const INITIAL: Self =
        Self { max_finished_bytes: 0, min_remaining_bytes: u64::MAX, stalled_time: Duration::ZERO };

    /// Returns whether `progress` is better than all earlier ones.
    fn record_progress(&mut self, progress: ResyncProgress) -> bool {
        let is_better = progress.finished_bytes > self.max_finished_bytes
            || progress.get_remaining_bytes() < self.min_remaining_bytes;
        // An attempt reports no remaining bytes until it has an estimate.
        if progress.total_bytes > 0 {
            self.max_finished_bytes = self.max_finished_bytes.max(progress.finished_bytes);
            self.min_remaining_bytes = self.min_remaining_bytes.min(progress.get_remaining_bytes());
        }
        is_better && progress.total_bytes > 0
    }
}

pub struct StalledResyncs {
    timeout: Duration,
    /// When a replica of each node was last stalled.
    stall_times: HashMap<Name, Duration>,
    observations: HashMap<(VolumeId, Name), Observation>,
    last_update: Duration,
}

impl StalledResyncs {
    pub fn new(timeout: Duration, now: Duration) -> Self {
        Self {
            timeout,
            stall_times: HashMap::new(),
            observations: HashMap::new(),
            last_update: now,
        }
    }

    pub fn update_observations(&mut self, view: &View, assessments: &[Assessment], now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.last_update, now));
        let previous = std::mem::take(&mut self.observations);
        let mut progressing_nodes = HashSet::new();
        for assessment in assessments {
            let record = assessment.record;
            let has_owner =
                record.membership.owner.as_ref().is_some_and(|owner| view.is_owner_live(owner));
            for (assignment, state) in assessment.iter_replicas() {
                if matches!(state, ReplicaState::InSync | ReplicaState::Quarantined) {
                    continue;
                }
                let node = &assignment.node;
                let (key, report) = ((record.volume.id, node.clone()), find_report(record, node));
                // `SlowReplicas` decides about a slow node, and has a rule for shared causes.
                let is_resync_possible = assessment.state != VolumeState::Unavailable
                    && view.find_live_process(node).is_some()
                    && !view.nodes[node].is_in_maintenance
                    && report.is_none_or(|report| report.slowness.is_none());
                let mut observation = match previous.get(&key) {
                    Some(&earlier) if is_resync_possible => {
                        Observation { stalled_time: earlier.stalled_time + elapsed, ..earlier }
                    }
                    Some(&earlier) => earlier,
                    // A detached volume may wait long for its first owner.
                    None if is_resync_possible && has_owner => Observation::INITIAL,
                    None => continue,
                };
                let progress = report.and_then(|report| report.progress);
                if progress.is_some_and(|progress| observation.record_progress(progress)) {
                    progressing_nodes.insert(node);
                }
                self.observations.insert(key, observation);
            }
        }
        for ((_, node), observation) in &mut self.observations {
            if progressing_nodes.contains(node) {
                observation.stalled_time = Duration::ZERO;
            } else if observation.stalled_time > self.timeout {
                self.stall_times.insert(node.clone(), now);
            }
        }
        self.stall_times.retain(|_, time| now < *time + AVOIDANCE_TIME);
    }

    pub fn get_stalled_time(&self, volume: VolumeId, node: &Name) -> Duration {
        self.observations.get(&(volume, node.clone())).map_or(Duration::ZERO, |it| it.stalled_time)
    }

    pub fn is_stalled(&self, volume: VolumeId, node: &Name) -> bool {
        self.get_stalled_time(volume, node) > self.timeout
    }

    /// Yields the nodes to which rebalancing would only repeat a move that has stalled.
    pub fn iter_avoided_nodes(&self) -> impl Iterator<Item = &Name> {
        self.stall_times.keys()
    }
}
