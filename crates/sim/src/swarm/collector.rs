//! The driver around the controller's garbage collection. Each pass takes one step of it, so that
//! other events come between the queries, the reads of the record and the deletion.

use std::{collections::BTreeMap, time::Duration};

use mirrorvol_core::{
    id::{Name, VolumeId},
    message::{AdminReply, AdminRequest, NodeError},
};
use mirrorvol_policy::{
    collection::{Collection, Decision, SurplusReplica, start_collection},
    lineage::Answer,
    planner::RecordUpdate,
    view::View,
};

use super::{Run, controller::Controller};
use crate::{
    cluster::Process,
    naming::{NodeIndex, VolumeIndex, get_node_index, get_node_name},
    violation::CheckResult,
};

const QUERY_TIMEOUT: Duration = Duration::from_millis(500);

/// `AdminRequest::QueryReplica` requests to several nodes.
pub(super) struct Queries {
    /// Each node, and the id of the request to it.
    outstanding: Vec<(NodeIndex, u64)>,
    answers: BTreeMap<Name, Answer>,
    deadline: Duration,
}

pub(super) enum CollectionState {
    QueryingReplica(Queries),
    QueryingMembers(Queries, Box<SurplusReplica>),
    SavingWrites {
        id: u64,
        deadline: Duration,
        deletion: AdminRequest,
        quarantine: Option<Box<RecordUpdate>>,
    },
}

impl Run {
    pub(super) fn collect_replicas(
        &mut self,
        volume: VolumeIndex,
        controller: &mut Controller,
        view: &View,
    ) -> CheckResult {
        let mut running = BTreeMap::from_iter(controller.collections.drain(..));
        for node in 0..self.simulation.cluster.get_node_count() {
            let state = match running.remove(&node) {
                Some(state) => self.advance_collection(volume, node, state, controller, view)?,
                None => self.begin_collection(volume, node, view),
            };
            controller.collections.extend(state.map(|state| (node, state)));
        }
        Ok(())
    }

    fn begin_collection(
        &mut self,
        volume: VolumeIndex,
        node: NodeIndex,
        view: &View,
    ) -> Option<CollectionState> {
        let (cluster, name) = (&self.simulation.cluster, get_node_name(node));
        view.find_live_process(&name)?;
        cluster.get_replica(node, volume)?;
        let is_assigned = cluster.get_record(volume).find_assignment(&name).is_some();
        (cluster.is_deleted(volume) || !is_assigned)
            .then(|| CollectionState::QueryingReplica(self.send_queries(volume, &[name])))
    }

    /// Returns `None` once the collection has ended.
    fn advance_collection(
        &mut self,
        volume: VolumeIndex,
        node: NodeIndex,
        state: CollectionState,
        controller: &mut Controller,
        view: &View,
    ) -> CheckResult<Option<CollectionState>> {
        let stored = self.simulation.cluster.read_by_name(volume).map(|stored| *stored);
        let (host, now) = (self.get_controller(volume), self.simulation.get_time());
        let decision = match state {
            CollectionState::QueryingReplica(mut queries) => {
                let Some(answers) = self.poll_queries(volume, &mut queries) else {
                    return Ok(Some(CollectionState::QueryingReplica(queries)));
                };
                let Some(Answer::Replica(details)) = answers.into_values().next() else {
                    return Ok(None);
                };
                let record = stored.map(|stored| stored.record);
                match start_collection(*details, record, self.simulation.cluster.is_deleted(volume))
                {
                    Collection::Decided(decision) => decision,
                    Collection::NeedsSurvey(surplus) => {
                        let queries = self.send_queries(volume, &surplus.list_nodes());
                        return Ok(Some(CollectionState::QueryingMembers(queries, surplus)));
                    }
                }
            }
            CollectionState::QueryingMembers(mut queries, surplus) => {
                match self.poll_queries(volume, &mut queries) {
                    Some(answers) => surplus.finish_collection(view, answers, stored),
                    None => return Ok(Some(CollectionState::QueryingMembers(queries, surplus))),
                }
            }
            CollectionState::SavingWrites { id, deadline, deletion, quarantine } => {
                match (self.simulation.cluster.take_admin_reply(node, id), quarantine) {
                    (Some(Ok(AdminReply::RetainedWritesSaved { path: Some(_) })), Some(update)) => {
                        Decision::Update(update)
                    }
                    (Some(Ok(_)), _) => Decision::Delete {
                        request: deletion,
                        is_surplus: true,
                        save_request: None,
                        quarantine: None,
                    },
                    (_, quarantine) => {
                        let state =
                            CollectionState::SavingWrites { id, deadline, deletion, quarantine };
                        return Ok((now < deadline).then_some(state));
                    }
                }
            }
        };
        match decision {
            Decision::Delete {
                request: deletion, save_request: Some(request), quarantine, ..
            } => {
                self.simulation.coverage.count_state("controller: writes saved before a deletion");
                let id = self.simulation.cluster.send_admin_request(host, node, request);
                return Ok(Some(CollectionState::SavingWrites {
                    id,
                    deadline: now + QUERY_TIMEOUT,
                    deletion,
                    quarantine,
                }));
            }
            Decision::Delete { request, is_surplus, save_request: None, .. } => {
                if is_surplus {
                    self.simulation.cluster.get_oracle(volume).check_deletion(node)?;
                    self.simulation.coverage.count_state("controller: surplus replica deleted");
                }
                self.simulation.cluster.send_admin_request(host, node, request);
            }
            Decision::Update(update) => controller.planned_update = Some(*update),
            Decision::Keep | Decision::Postpone | Decision::ReportOrphan => {}
        }
        Ok(None)
    }

    fn send_queries(&mut self, volume: VolumeIndex, nodes: &[Name]) -> Queries {
        let host = self.get_controller(volume);
        let outstanding = nodes.iter().map(get_node_index).map(|node| {
            let request = AdminRequest::QueryReplica { volume: VolumeId(volume as u64) };
            (node, self.simulation.cluster.send_admin_request(host, node, request))
        });
        let timeouts = nodes.iter().map(|node| (node.clone(), Answer::Unreachable(String::new())));
        Queries {
            outstanding: outstanding.collect(),
            answers: timeouts.collect(),
            deadline: self.simulation.get_time() + QUERY_TIMEOUT,
        }
    }

    /// Returns the answers once all have arrived or timed out.
    fn poll_queries(
        &mut self,
        volume: VolumeIndex,
        queries: &mut Queries,
    ) -> Option<BTreeMap<Name, Answer>> {
        let host = Process::Host(self.get_controller(volume));
        queries.outstanding.retain(|&(node, id)| {
            if self.simulation.is_link_blocked(Process::Node(node), host) {
                return true;
            }
            let answer = match self.simulation.cluster.take_admin_reply(node, id) {
                None => return true,
                Some(Ok(AdminReply::Replica(details))) => Answer::Replica(details),
                Some(Err(NodeError::NoSuchReplica)) => Answer::Missing,
                Some(reply) => Answer::Unreachable(format!("{reply:?}")),
            };
            queries.answers.insert(get_node_name(node), answer);
            false
        });
        (queries.outstanding.is_empty() || self.simulation.get_time() >= queries.deadline)
            .then(|| std::mem::take(&mut queries.answers))
    }
}
