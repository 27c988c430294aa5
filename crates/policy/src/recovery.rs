//! The plan of `cluster recover`: which volumes can proceed without which machines, and at what risk.
//!
//! It applies the waivers to a copy of each record, and asks `proof::find_current_replica` again. A
//! volume that would still have no proof gets no waiver, so it keeps waiting for its own machines.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use mirrorvol_api::{
    DaemonRole, RecoveryOutcome, RecoveryReport, RecoveryRisk, RiskKind, VolumeRecovery,
    VolumeState,
};
use mirrorvol_core::{
    continuity::Continuity,
    id::{Name, VolumeId, join_names},
    lineage::GenerationId,
    proof::{MissingProof, ProofKind, Wait},
    record::{Availability, ReplicaState, VolumeRecord},
};

use crate::{
    assessment::Assessment,
    observations::{find_report, is_metadata_outdated},
    prediction::{find_wait, iter_absent_witnesses, predict_proof_without},
    view::View,
    wait_causes::{WaitCounts, describe_cause},
};

/// The machines to proceed without. A running node stands for its former disk.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Machines {
    pub nodes: BTreeSet<Name>,
    pub gateways: BTreeSet<Name>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum NameError {
    #[error(
        "there is no node, rack or gateway {0}; `mirrorvol cluster recover` lists the awaited \
         machines"
    )]
    Unknown(Name),
    #[error(
        "{0} is running, and no volume waits for its former disk or state_dir; omit it, or stop it \
         first. `mirrorvol cluster recover` lists the awaited machines"
    )]
    Running(Name),
}

impl Machines {
    /// Selects what is absent of each name's node, rack and gateway.
    pub fn resolve_names(view: &View, names: &[Name]) -> Result<Self, NameError> {
        let records = || view.volumes.values().map(|stored| &stored.record);
        let is_node_absent = |node: &Name| {
            view.find_live_process(node).is_none_or(|process| {
                records().any(|record| record.awaits_former_disk(node, process.disk_id))
            })
        };
        let mut machines = Self::default();
        for name in names {
            let nodes = view.find_target_nodes(name);
            let gateway = view.gateways.get(name);
            let is_recorded = view.recorded_daemons.contains(&(DaemonRole::Gateway, name.clone()));
            let is_gateway_absent = (is_recorded && gateway.is_none())
                || records().any(|record| match gateway {
                    Some(process) => {
                        record.find_awaited_gateway() == Some(name)
                            && !record.matches_acked_position_file(process.acked_position_file_id)
                    }
                    None => is_gateway_of(record, name),
                });
            let absent_nodes = Vec::from_iter(nodes.iter().filter(|node| is_node_absent(node)));
            if absent_nodes.is_empty() && !is_gateway_absent {
                return Err(match nodes.is_empty() && gateway.is_none() {
                    true => NameError::Unknown(name.clone()),
                    false => NameError::Running(name.clone()),
                });
            }
            machines.nodes.extend(absent_nodes.into_iter().cloned());
            machines.gateways.extend(is_gateway_absent.then(|| name.clone()));
        }
        Ok(machines)
    }

    fn from_wait(wait: &Wait) -> Self {
        Self {
            nodes: wait.nodes.iter().chain(&wait.former_disks).cloned().collect(),
            gateways: wait.gateway.iter().cloned().collect(),
        }
    }

    fn is_empty(&self) -> bool {
        self.nodes.is_empty() && self.gateways.is_empty()
    }

    /// Ends the waits of `record` for these machines. A gateway that returns still adds its saved
    /// acked position.
    fn apply_to(&self, record: &mut VolumeRecord, continuity: Continuity) {
        self.nodes.iter().for_each(|node| record.waive_node(node, continuity));
        self.gateways.iter().for_each(|gateway| _ = record.add_final_acked_position(gateway, None));
    }
}

/// In format 5, etcd has no entry for a gateway that is down, apart from the records of its volumes.
fn is_gateway_of(record: &VolumeRecord, name: &Name) -> bool {
    record.membership.head.as_ref().is_some_and(|head| head.gateway.as_ref() == Some(name))
        || record.membership.owner.as_ref().is_some_and(|owner| owner.get_gateway() == Some(name))
        || record.attachments.iter_all().any(|attachment| attachment.gateway == *name)
}

/// Returns what proceeding without every machine of `wait` risks, or why the volume would still wait.
pub(crate) fn assess_risks(
    view: &View,
    record: &VolumeRecord,
    wait: &Wait,
) -> Result<Vec<RiskKind>, Wait> {
    let mut waived = record.clone();
    Machines::from_wait(wait).apply_to(&mut waived, view.continuity);
    let witnesses = iter_absent_witnesses(view).filter(|_| wait.lacks_witnesses());
    let proof = predict_proof_without(view, &waived, &witnesses.cloned().collect())?;
    // No owner serves a volume before it has committed generation 1.
    let assigned = record.membership.assignments.iter().map(|assignment| &assignment.node);
    let remaining = assigned.filter(|node| !wait.nodes.contains(node));
    if proof.is_none() && !record.has_min_write_racks(remaining) {
        return Err(wait.clone());
    }
    let rollback_risk = wait.missing_proof.and(match proof {
        Some(ProofKind::SoleSurvivor) => Some(RiskKind::OneRollback),
        // A write may be on one remaining member and on the absent one.
        Some(ProofKind::HighestOfSeveral) if record.has_majority_head() => {
            Some(RiskKind::OneRollback)
        }
        Some(ProofKind::HighestOfSeveral) => Some(RiskKind::RollbackOfAllRemaining),
        Some(ProofKind::NotRestarted | ProofKind::ExactAckedPosition) | None => None,
    });
    // These proofs rest on registrations, which outlast a power cut. The waiver outlasts both.
    let rollback_risk = match proof {
        Some(ProofKind::NotRestarted | ProofKind::ExactAckedPosition) => {
            find_risk_after_restart(view, record, &Machines::from_wait(wait))
        }
        _ => rollback_risk,
    };
    let is_uncompared = wait.missing_proof == Some(MissingProof::UncomparedMember);
    let may_be_restored = wait.unconfirmed.is_some()
        || waived.get_min_takeover_sequence() < record.get_min_takeover_sequence();
    Ok((rollback_risk.into_iter())
        .chain(may_be_restored.then_some(RiskKind::RestoredEtcd))
        .chain(is_uncompared.then_some(RiskKind::UncomparedBlocks))
        .collect())
}

/// Returns what proceeding without `machines` risks if all other processes have restarted.
fn find_risk_after_restart(
    view: &View,
    record: &VolumeRecord,
    machines: &Machines,
) -> Option<RiskKind> {
    let head = record.membership.head.as_ref().filter(|_| !record.is_clean_release())?;
    let is_needed = record.iterate_evidence_nodes().any(|node| machines.nodes.contains(node))
        || record.find_awaited_gateway().is_some_and(|it| machines.gateways.contains(it));
    let waived_nodes = &machines.nodes | record.list_waived_nodes(Some(view.continuity));
    let remaining_count = (head.members.iter().map(|member| &member.node))
        .filter(|node| !waived_nodes.contains(node) && !record.is_member_removed(node))
        .count();
    is_needed.then_some(match remaining_count < 2 || head.has_majority_quorum() {
        true => RiskKind::OneRollback,
        false => RiskKind::RollbackOfAllRemaining,
    })
}

fn describe_risk(kind: RiskKind) -> &'static str {
    match kind {
        RiskKind::OneRollback => {
            "Recent writes are lost if the disk of one remaining replica was rolled back: restored \
             from a copy, or without writes that it had reported as durable. A power cut alone loses \
             none."
        }
        RiskKind::RollbackOfAllRemaining => {
            "Recent writes are lost only if the disks of all remaining replicas were rolled back: \
             restored from a copy, or without writes that they had reported as durable. A power cut \
             alone loses none."
        }
        RiskKind::RestoredEtcd => {
            "Old data may be served if etcd was restored from a backup, since an absent node may hold \
             the only later history. A restart of etcd alone loses nothing. After a restore, run \
             `mirrorvol cluster rebuild --restored` instead."
        }
        RiskKind::UncomparedBlocks => {
            "A block whose write a disk lost under version 0.1.0 stays old for good, since no second \
             replica is compared with the remaining one."
        }
    }
}

/// The change of one record.
#[derive(Clone, Debug, PartialEq)]
pub struct VolumeWaiver {
    volume_id: VolumeId,
    head_id: GenerationId,
    continuity: Continuity,
    machines: Machines,
}

impl VolumeWaiver {
    /// Has no effect on another volume of that name, or after a commit.
    pub fn apply_to(&self, record: &mut VolumeRecord) {
        if (record.volume.id, record.get_head_id()) == (self.volume_id, self.head_id) {
            self.machines.apply_to(record, self.continuity);
        }
    }
}

impl fmt::Display for VolumeWaiver {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&join_names(self.machines.nodes.iter().chain(&self.machines.gateways)))
    }
}

#[derive(Clone, Debug)]
pub struct VolumePlan {
    pub status: VolumeRecovery,
    /// Empty unless the volume may proceed without a selected machine, now or later.
    pub risks: Vec<RiskKind>,
    pub waiver: Option<VolumeWaiver>,
}

pub struct RecoveryPlan {
    /// One for each volume that is unavailable or may yet wait, in the order of their names.
    pub volumes: Vec<VolumePlan>,
    /// The selected nodes whose witness checks are awaited.
    pub waived_witnesses: BTreeSet<Name>,
    pub counts: WaitCounts,
}

/// `selected` is `None` for all the awaited machines.
pub fn plan_recovery(view: &View, selected: Option<&Machines>) -> RecoveryPlan {
    let is_selected = |node: &&Name| selected.is_none_or(|it| it.nodes.contains(*node));
    let witnesses = iter_absent_witnesses(view).filter(is_selected).cloned().collect();
    let (mut volumes, mut counts) = (Vec::new(), WaitCounts::default());
    for stored in view.volumes.values() {
        let assessment = Assessment::new(view, &stored.record);
        if assessment.state == VolumeState::Unavailable {
            counts.add_volume(view, &assessment);
            let plan =
                selected.and_then(|it| plan_unreached_volume(view, &assessment, it, &witnesses));
            volumes.push(plan.unwrap_or_else(|| {
                plan_volume(view, &stored.record, assessment.wait.as_ref(), selected, &witnesses)
            }));
        } else if let Some(selected) = selected {
            volumes.extend(plan_undecided_volume(view, &stored.record, selected, &witnesses));
        }
    }
    RecoveryPlan { volumes, waived_witnesses: witnesses, counts }
}

/// Covers a volume that may yet wait for `selected`. It appears available if its owner has kept its
/// members, and also until the registrations from before a power cut have expired.
fn plan_undecided_volume(
    view: &View,
    record: &VolumeRecord,
    selected: &Machines,
    witnesses: &BTreeSet<Name>,
) -> Option<VolumePlan> {
    let is_confirmed = view.continuity.covers_record(record);
    let awaits_witnesses = !is_confirmed && !witnesses.is_empty();
    let is_reported_in_sync = |node| {
        find_report(record, node).is_some_and(|it| it.state == ReplicaState::InSync)
            && view.find_live_process(node).is_none()
    };
    let is_undecided = (record.membership.assignments.iter().map(|assignment| &assignment.node))
        .filter(|node| selected.nodes.contains(node))
        .any(|node| !is_confirmed || (!record.is_clean_release() && is_reported_in_sync(node)));
    let is_stopped = |it: &Name| selected.gateways.contains(it) && !view.gateways.contains_key(it);
    let awaits_gateway = record.find_awaited_gateway().is_some_and(is_stopped)
        && record.status.report.availability != Availability::ReadOnly;
    let needs_other_witnesses =
        !is_confirmed && iter_absent_witnesses(view).any(|node| !witnesses.contains(node));
    let may_be_restored = awaits_witnesses || (is_undecided && !is_confirmed);
    (awaits_witnesses || is_undecided || awaits_gateway).then(|| VolumePlan {
        status: VolumeRecovery {
            name: record.name.clone(),
            outcome: match needs_other_witnesses {
                true => RecoveryOutcome::Waiting,
                false => RecoveryOutcome::Pending,
            },
            is_affected: true,
            waiting_for: Vec::new(),
            reason: "no owner has confirmed it since the outage".into(),
        },
        risks: (find_risk_after_restart(view, record, selected).into_iter())
            .chain(may_be_restored.then_some(RiskKind::RestoredEtcd))
            .collect(),
        waiver: None,
    })
}

/// Covers a volume whose owner has not reached a registered node that is not `selected`. The owner
/// repeats that attempt, so the plan expects the answer, and does not count the node as lost too.
fn plan_unreached_volume(
    view: &View,
    assessment: &Assessment,
    selected: &Machines,
    witnesses: &BTreeSet<Name>,
) -> Option<VolumePlan> {
    let wait = assessment.wait.as_ref()?;
    let is_unreached =
        |node: &&Name| view.find_live_process(node).is_some() && !selected.nodes.contains(*node);
    let nodes = Some(Vec::from_iter(wait.nodes.iter().filter(is_unreached)));
    let nodes = nodes.filter(|nodes| !nodes.is_empty())?;
    let mut record = assessment.record.clone();
    record.status.report.replicas.retain(|report| !nodes.contains(&&report.node));
    let remaining_wait = find_wait(view, &record);
    let mut plan = plan_volume(view, &record, remaining_wait.as_ref(), Some(selected), witnesses);
    plan.status.waiting_for = wait.iterate_names().cloned().collect();
    if matches!(plan.status.outcome, RecoveryOutcome::Recoverable | RecoveryOutcome::Pending) {
        plan.status.outcome = RecoveryOutcome::Pending;
        plan.status.reason = format!("its owner has not reached {}", join_names(nodes));
    }
    Some(plan)
}

/// `witnesses` are the selected nodes that are down.
fn plan_volume(
    view: &View,
    record: &VolumeRecord,
    wait: Option<&Wait>,
    selected: Option<&Machines>,
    witnesses: &BTreeSet<Name>,
) -> VolumePlan {
    let status = VolumeRecovery {
        name: record.name.clone(),
        outcome: RecoveryOutcome::Pending,
        is_affected: false,
        waiting_for: wait.into_iter().flat_map(Wait::iterate_names).cloned().collect(),
        reason: describe_cause(wait),
    };
    let mut plan = VolumePlan { status, risks: Vec::new(), waiver: None };
    if is_metadata_outdated(view, record) {
        plan.status.outcome = RecoveryOutcome::Unrecoverable;
        plan.status.reason = "its record needs `mirrorvol cluster rebuild`".into();
    }
    let Some(wait) = wait else { return plan };
    let mut machines = Machines::from_wait(wait);
    if let Some(selected) = selected {
        machines.nodes.retain(|node| selected.nodes.contains(node));
        machines.gateways.retain(|gateway| selected.gateways.contains(gateway));
    }
    let waives_witnesses = wait.lacks_witnesses() && !witnesses.is_empty();
    plan.status.is_affected = !machines.is_empty() || waives_witnesses;
    match assess_risks(view, record, wait) {
        Err(remaining) => {
            plan.status.outcome = RecoveryOutcome::Unrecoverable;
            plan.status.reason = describe_cause(Some(&remaining));
            // All volumes share the witness check, so this one relies on it when its own nodes return.
            plan.risks.extend(waives_witnesses.then_some(RiskKind::RestoredEtcd));
        }
        Ok(risks) => {
            let mut waived = record.clone();
            machines.apply_to(&mut waived, view.continuity);
            plan.status.outcome = match predict_proof_without(view, &waived, witnesses) {
                Ok(_) => RecoveryOutcome::Recoverable,
                Err(_) => RecoveryOutcome::Waiting,
            };
            plan.risks = if plan.status.is_affected { risks } else { Vec::new() };
            let (volume_id, head_id) = (record.volume.id, record.get_head_id());
            let waiver = VolumeWaiver { volume_id, head_id, continuity: view.continuity, machines };
            plan.waiver = (waived != *record).then_some(waiver);
        }
    }
    plan
}

pub fn build_report(
    view: &View,
    counts: &WaitCounts,
    volumes: impl IntoIterator<Item = VolumePlan>,
) -> RecoveryReport {
    let mut report = RecoveryReport { awaited: counts.list_machines(view), ..Default::default() };
    let mut volumes_by_risk: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for VolumePlan { status, risks, .. } in volumes {
        for kind in risks {
            volumes_by_risk.entry(kind).or_default().push(status.name.clone());
        }
        report.volumes.push(status);
    }
    report.risks.extend(volumes_by_risk.into_iter().map(|(kind, volumes)| RecoveryRisk {
        kind,
        description: describe_risk(kind).into(),
        volumes,
    }));
    report
}

#[cfg(test)]
mod tests;
