//! The replicas whose node is registered, but does not answer the volume's owners.
//!
//! The controller owns a detached volume only briefly, so a finding must outlast its owner. It holds
//! until an owner reaches the node or finds the volume unavailable, or the node restarts.

use std::collections::HashMap;

use mirrorvol_api::ReplicaState;
use mirrorvol_core::{
    counter::Epoch,
    id::{Incarnation, Name, VolumeId},
    record::Availability,
};

use crate::{
    assessment::Assessment,
    observations::{find_current_report, find_unanswered_report},
    view::View,
};

#[derive(Clone, Copy)]
struct Observation {
    incarnation: Incarnation,
    /// The volume's epoch when that process was first seen. Its report may describe an earlier one.
    first_epoch: Epoch,
    is_unreachable: bool,
}

#[derive(Default)]
pub struct UnreachableReplicas(HashMap<(VolumeId, Name), Observation>);

impl UnreachableReplicas {
    pub fn update_observations(&mut self, view: &View, assessments: &[Assessment]) {
        let previous = std::mem::take(&mut self.0);
        for assessment in assessments {
            let record = assessment.record;
            // A replacement would have no source, although the registrations predict one.
            let has_no_source =
                matches!(record.status.report.availability, Availability::Unavailable { .. });
            for (assignment, state) in assessment.iter_replicas() {
                let node = &assignment.node;
                let Some(process) = view.find_live_process(node) else { continue };
                if state == ReplicaState::InSync
                    || find_current_report(view, record, node).is_some()
                {
                    continue;
                }
                let (key, incarnation) = ((record.volume.id, node.clone()), process.incarnation);
                let initial = Observation {
                    incarnation,
                    first_epoch: record.membership.epoch,
                    is_unreachable: false,
                };
                let earlier = previous.get(&key).filter(|it| it.incarnation == incarnation);
                let mut observation = earlier.copied().unwrap_or(initial);
                observation.is_unreachable |= record.membership.epoch > observation.first_epoch
                    && find_unanswered_report(record, node).is_some();
                observation.is_unreachable &= !has_no_source;
                self.0.insert(key, observation);
            }
        }
    }

    pub fn is_unreachable(&self, volume: VolumeId, node: &Name) -> bool {
        self.0.get(&(volume, node.clone())).is_some_and(|observation| observation.is_unreachable)
    }
}
