//! The nodes that are registered but do not answer, and the replicas that their owners cannot reach.
//!
//! The controller owns a detached volume only briefly, so a finding must outlast its owner. It holds
//! until an owner reaches the node or finds the volume unavailable, or the node restarts.

use std::collections::{HashMap, HashSet};

use mirrorvol_api::ReplicaState;
use mirrorvol_core::{
    counter::Epoch,
    id::{Incarnation, Name, VolumeId},
    record::{self, Availability},
};

use crate::{
    assessment::Assessment,
    observations::{find_current_report, find_unanswered_report},
    view::View,
};

/// Returns the registered nodes that do not answer this controller, or a volume's live owner.
pub fn list_unreachable_nodes(view: &View) -> HashSet<Name> {
    let mut nodes: HashSet<_> =
        HashSet::from_iter(view.silent_nodes.keys().filter(|it| view.is_node_silent(it)));
    for record in view.volumes.values().map(|stored| &stored.record) {
        let report = &record.status.report;
        // An owner that reaches no replica may be the one that is cut off.
        if matches!(report.availability, Availability::Writable | Availability::ReadOnly)
            && record.membership.owner.as_ref().is_some_and(|owner| view.is_owner_live(owner))
        {
            let offline =
                report.replicas.iter().filter(|it| it.state == record::ReplicaState::Offline);
            nodes.extend(
                offline
                    .map(|it| &it.node)
                    .filter(|node| find_unanswered_report(record, node).is_some()),
            );
        }
    }
    nodes.into_iter().filter(|node| view.find_live_process(node).is_some()).cloned().collect()
}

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
