//! The garbage collection of one replica that the view does not show as assigned to its node.
//!
//! The absence of a record is never a reason to delete, since etcd may have lost it. A deleted
//! volume's replica is deleted because of its tombstone, and a surplus one by `decide_disposal`.

use std::collections::BTreeMap;

use mirrorvol_core::{
    forks::has_recorded_fork,
    id::Name,
    message::{AdminRequest, ReplicaDetails},
    proof::find_unproven_fork,
    record::{Assignment, Branch, StoredRecord, VolumeRecord},
};

use crate::{
    garbage::{Disposal, decide_disposal},
    lineage::{Answer, Survey, is_survey_consistent},
    planner::{RecordUpdate, update_racks},
    verification::request_surplus_scrub,
    view::View,
};

#[derive(Debug)]
pub enum Decision {
    /// The replica is assigned after all, or is blank and has no record.
    Keep,
    /// A later inventory decides.
    Postpone,
    /// The replica has a history, but neither a record nor a tombstone.
    ReportOrphan,
    Delete {
        request: AdminRequest,
        is_surplus: bool,
        /// Saves the writes that only this replica holds. `request` is sent only if this succeeds.
        save_request: Option<AdminRequest>,
        /// Replaces `request` if that has saved a write, which may then have been acknowledged.
        quarantine: Option<Box<RecordUpdate>>,
    },
    /// Assigns the replica again.
    Update(Box<RecordUpdate>),
}

pub enum Collection {
    Decided(Decision),
    /// The driver queries `SurplusReplica::list_nodes`, and then reads the record again.
    NeedsSurvey(Box<SurplusReplica>),
}

/// A replica that its volume's record does not assign.
pub struct SurplusReplica {
    details: ReplicaDetails,
    record: VolumeRecord,
}

/// `record` is stored under the volume's name. It and the tombstone were read after `details`.
pub fn start_collection(
    details: ReplicaDetails,
    record: Option<VolumeRecord>,
    has_tombstone: bool,
) -> Collection {
    Collection::Decided(match record.filter(|record| record.volume.id == details.volume.id) {
        Some(record) if record.find_assignment(&details.member.node).is_some() => Decision::Keep,
        Some(record) => return Collection::NeedsSurvey(SurplusReplica { details, record }.into()),
        None if has_tombstone => Decision::Delete {
            request: build_deletion(&details),
            is_surplus: false,
            save_request: None,
            quarantine: None,
        },
        None if details.summary.lineage.get_last().is_none() => Decision::Keep,
        None => Decision::ReportOrphan,
    })
}

impl SurplusReplica {
    pub fn list_nodes(&self) -> Vec<Name> {
        self.record
            .membership
            .assignments
            .iter()
            .map(|assignment| assignment.node.clone())
            .collect()
    }

    /// `stored` was read after `answers`.
    pub fn finish_collection(
        self,
        view: &View,
        mut answers: BTreeMap<Name, Answer>,
        stored: Option<StoredRecord>,
    ) -> Decision {
        let stored = stored.filter(|stored| is_survey_consistent(&self.record, &stored.record));
        let Some(StoredRecord { revision, mut record }) = stored else { return Decision::Postpone };
        let node = &self.details.member.node;
        answers.insert(node.clone(), Answer::Replica(Box::new(self.details.clone())));
        let survey = Survey::new(&record, answers);
        let settled = survey.answers[node].get_details().expect("the answer was just inserted");
        let branch = Branch::from_summary(node.clone(), &settled.summary);
        match decide_disposal(view, &survey, settled) {
            Disposal::Postpone => Decision::Postpone,
            Disposal::Delete => {
                let volume = record.volume.id;
                let fork_sequence = survey
                    .ancestry
                    .as_ref()
                    .and_then(|ancestry| find_unproven_fork(ancestry, &settled.summary));
                let save_request = fork_sequence.map(|fork_sequence| {
                    AdminRequest::SaveRetainedWrites { volume, fork_sequence }
                });
                let is_unproven =
                    save_request.is_some() && !has_recorded_fork(&record, node, &settled.summary);
                Decision::Delete {
                    request: build_deletion(&self.details),
                    is_surplus: true,
                    save_request,
                    quarantine: is_unproven
                        .then(|| self.build_assignment(view, revision, record, Some(branch))),
                }
            }
            Disposal::Scrub => {
                request_surplus_scrub(&mut record, [node.clone()]);
                let reason =
                    format!("scrub requested before the deletion of the replica on {node}");
                Decision::Update(build_update(revision, record, reason))
            }
            Disposal::Quarantine => {
                Decision::Update(self.build_assignment(view, revision, record, Some(branch)))
            }
            Disposal::Reassign => {
                Decision::Update(self.build_assignment(view, revision, record, None))
            }
        }
    }

    /// Assigns the replica again, as quarantined if it has `diverged_branch`.
    fn build_assignment(
        &self,
        view: &View,
        revision: i64,
        mut record: VolumeRecord,
        diverged_branch: Option<Branch>,
    ) -> Box<RecordUpdate> {
        let (node, is_retiring) = (&self.details.member.node, diverged_branch.is_some());
        let reason = match is_retiring {
            true => "it returned with a diverged history",
            false => "it returned with data that the volume may need",
        };
        record.membership.quarantined.extend(diverged_branch);
        let previous = record.clone();
        let target_disk_id = Some(self.details.member.disk_id);
        let assignment =
            Assignment { is_retiring, target_disk_id, ..Assignment::new(node.clone()) };
        record.membership.assignments.push(assignment);
        update_racks(view, &mut record.membership);
        record.require_witnesses(&previous);
        record.specification.surplus_scrub = None;
        build_update(revision, record, format!("assigned {node}: {reason}"))
    }
}

fn build_update(
    expected_revision: i64,
    mut record: VolumeRecord,
    reason: String,
) -> Box<RecordUpdate> {
    record.version += 1;
    RecordUpdate { expected_revision, record, reasons: vec![reason] }.into()
}

/// The node refuses the request if the replica has changed since `details`.
fn build_deletion(details: &ReplicaDetails) -> AdminRequest {
    let (instance, position) = (details.summary.instance, details.summary.get_position());
    AdminRequest::DeleteReplica { volume: details.volume.id, instance, position }
}
