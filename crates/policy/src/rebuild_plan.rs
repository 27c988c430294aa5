//! Which records a rebuild writes, and under which names.
//!
//! A volume that cannot be rebuilt yet gets a record that is marked as outdated. That keeps it
//! unavailable and its name taken, while the other volumes return to service.

use std::collections::{BTreeMap, BTreeSet};

use mirrorvol_api::VolumeReference;
use mirrorvol_core::{
    continuity::Term,
    counter::Epoch,
    id::{DiskId, MAX_NAME_LENGTH, Name, OwnerId, VolumeId, join_names},
    lineage::{GenerationId, WriteQuorum},
    message::{AdminRequest, ReplicaDetails},
    rebuild::{
        RebuildInput, RebuildRefusal, check_former_disks, mark_replaced_disks, rebuild_record,
    },
    record::{Availability, OwnerReport, StoredRecord, VolumeRecord},
    replica::Fence,
    settings::find_newest_label,
};

use super::lineage::is_newer_than_record;
use crate::{observations::is_marked_outdated, rebuild_names::find_newer_name};

/// More than one volume can use, since each takeover is a write to etcd.
const EPOCHS_PER_MILLISECOND: u64 = 1000;

const NAME_REFUSAL: &str = "its name belongs to another volume's record, which is refused; resolve that refusal and rebuild again";

/// Returns `FleetSurvey::min_epoch` for a rebuild at the Unix time `rebuild_ms`.
pub fn compute_min_epoch(rebuild_ms: u64) -> Epoch {
    Epoch(rebuild_ms.saturating_mul(EPOCHS_PER_MILLISECOND))
}

pub struct FleetSurvey {
    /// The whole metadata store is known to be lost or restored, so no record is trusted.
    pub is_outdated: bool,
    pub records: Vec<StoredRecord>,
    /// Without the replicas of deleted volumes. No list is empty.
    pub replicas: BTreeMap<VolumeId, Vec<ReplicaDetails>>,
    pub answered_nodes: BTreeSet<Name>,
    /// The disks on which `answered_nodes` run.
    pub answered_disks: BTreeMap<Name, DiskId>,
    /// Includes the removed nodes: a restored etcd may have missed their return with a new disk.
    pub absent_nodes: BTreeSet<Name>,
    /// The nodes that the operator has named for this rebuild.
    pub lost_nodes: BTreeSet<Name>,
    /// See `RebuildInput::kept_generations`.
    pub kept_generations: Vec<GenerationId>,
    /// See `RebuildInput::min_epoch`.
    pub min_epoch: Epoch,
    /// etcd's term before the first node was asked.
    pub term: Term,
}

pub struct RebuildStep {
    pub volume: Name,
    /// The record to write, with the revision of the one that it replaces.
    pub write: Option<(Option<i64>, VolumeRecord)>,
    /// Requests to nodes that must succeed before another survey can rebuild the volume.
    pub fences: Vec<(Name, AdminRequest)>,
    /// What is done, or why the volume is refused.
    pub result: Result<String, String>,
}

/// Whether the replicas of other volumes carry the name of a volume.
#[derive(Clone, Copy, PartialEq)]
enum NameUse {
    Unique,
    /// One of them is not partly deleted, and so may be its successor.
    SharedWithWholeVolume,
    /// Each of them is partly deleted, so the volume may be their successor.
    Ambiguous,
    /// The volume has its id appended, and may get its name once another volume's refusal is resolved.
    AwaitsRefusal,
}

/// Returns the steps, and the number of records that need none.
pub fn plan_rebuild(survey: &FleetSurvey) -> (Vec<RebuildStep>, usize) {
    let claims = NameClaims::new(survey);
    let (steps, unchanged_count) = plan_steps(survey, &claims, &BTreeSet::new());
    // A rebuild under another name is final, and disconnects the clients that follow the name.
    let refused_steps = steps.iter().filter(|step| step.result.is_err());
    let refused_names = refused_steps.map(|step| claims.get_claimed_name(&step.volume));
    let awaited_names = BTreeSet::from_iter(refused_names.filter(|it| claims.is_contested(it)));
    match awaited_names.is_empty() {
        true => (steps, unchanged_count),
        false => plan_steps(survey, &claims, &awaited_names),
    }
}

/// The replicas of the volumes that have no record under their name, by that name.
struct NameClaims<'a> {
    orphans: BTreeMap<&'a Name, Vec<&'a [ReplicaDetails]>>,
    renamed: BTreeMap<&'a Name, Vec<&'a [ReplicaDetails]>>,
    /// The name of each of those volumes, by that name with its id appended.
    claimed_names: BTreeMap<Name, &'a Name>,
}

impl<'a> NameClaims<'a> {
    fn new(survey: &'a FleetSurvey) -> Self {
        let records = survey.records.iter().map(|stored| &stored.record);
        let records = BTreeMap::from_iter(records.map(|record| (record.volume.id, record)));
        let (orphans, renamed, claimed_names) = Default::default();
        let mut claims = Self { orphans, renamed, claimed_names };
        for (id, replicas) in &survey.replicas {
            let (volumes, name) = match records.get(id) {
                Some(record) => (&mut claims.renamed, find_newer_name(survey, record)),
                None => (&mut claims.orphans, find_orphan_name(replicas)),
            };
            let Some(name) = name else { continue };
            volumes.entry(name).or_default().push(replicas);
            claims.claimed_names.insert(append_id(name, *id), name);
        }
        claims
    }

    fn get_claimed_name<'b>(&'b self, name: &'b Name) -> &'b Name {
        self.claimed_names.get(name).copied().unwrap_or(name)
    }

    fn is_contested(&self, name: &Name) -> bool {
        self.orphans.contains_key(name) || self.renamed.contains_key(name)
    }

    fn get_name_use(&self, survey: &FleetSurvey, name: &Name) -> NameUse {
        let mut volumes =
            self.orphans.get(name).into_iter().chain(self.renamed.get(name)).flatten();
        match volumes.any(|replicas| !is_partly_deleted(survey, replicas)) {
            true => NameUse::SharedWithWholeVolume,
            false if self.is_contested(name) => NameUse::Ambiguous,
            false => NameUse::Unique,
        }
    }
}

/// Returns `None` for replicas that have never had a generation.
fn find_orphan_name(replicas: &[ReplicaDetails]) -> Option<&Name> {
    let has_history = replicas.iter().any(|it| it.summary.lineage.get_last().is_some());
    find_newest_label(replicas).filter(|_| has_history).map(|label| &label.name)
}

/// A volume that would get one of `awaited_names` with its id appended is refused.
fn plan_steps(
    survey: &FleetSurvey,
    claims: &NameClaims,
    awaited_names: &BTreeSet<&Name>,
) -> (Vec<RebuildStep>, usize) {
    let find_wait = |name: &Name| {
        let claimed_name = claims.claimed_names.get(name)?;
        awaited_names.contains(claimed_name).then_some(NameUse::AwaitsRefusal)
    };
    let mut steps = Vec::from_iter(survey.records.iter().filter_map(|stored| {
        let name = &stored.record.name;
        let name_use = find_wait(name).unwrap_or_else(|| claims.get_name_use(survey, name));
        plan_recorded(survey, stored, name_use)
    }));
    let unchanged_count = survey.records.len() - steps.len();
    let recorded_names = BTreeSet::from_iter(survey.records.iter().map(|it| &it.record.name));
    let refused_steps = steps.iter().filter(|step| step.result.is_err());
    let refused_names = BTreeSet::from_iter(refused_steps.map(|step| step.volume.clone()));
    for (&name, volumes) in &claims.orphans {
        let whole_count = volumes.iter().filter(|it| !is_partly_deleted(survey, it)).count();
        for replicas in volumes {
            let keeps_name =
                volumes.len() == 1 || (whole_count == 1 && !is_partly_deleted(survey, replicas));
            steps.push(if refused_names.contains(name) {
                RebuildStep {
                    volume: name.clone(),
                    write: None,
                    fences: Vec::new(),
                    result: Err(NAME_REFUSAL.into()),
                }
            } else if recorded_names.contains(name) || !keeps_name {
                let name = append_id(name, replicas[0].volume.id);
                let name_use = find_wait(&name).unwrap_or(NameUse::Unique);
                plan_orphan(survey, name, replicas, name_use)
            } else {
                plan_orphan(survey, name.clone(), replicas, NameUse::Unique)
            });
        }
    }
    (steps, unchanged_count)
}

/// Changes `survey` as the `fences` of its steps would, so that a review shows the final outcome.
pub fn assume_fences(survey: &mut FleetSurvey) {
    for (node, request) in plan_rebuild(survey).0.into_iter().flat_map(|step| step.fences) {
        let AdminRequest::FenceReplica { volume, epoch } = request else { continue };
        let replicas = survey.replicas.get_mut(&volume).into_iter().flatten();
        for details in replicas.filter(|details| details.member.node == node) {
            details.fence = Fence { epoch, owner_id: OwnerId::NONE };
        }
    }
}

/// Returns whether a member of the newest generation in `replicas` has its disk, but no replica.
fn is_partly_deleted(survey: &FleetSurvey, replicas: &[ReplicaDetails]) -> bool {
    let entries = replicas.iter().filter_map(|details| details.summary.lineage.get_last());
    entries.max_by_key(|entry| entry.number).iter().flat_map(|entry| &entry.members).any(|member| {
        survey.answered_disks.get(&member.node) == Some(&member.disk_id)
            && replicas.iter().all(|details| details.member.node != member.node)
    })
}

/// Returns whether a member of the volume of `record` has its disk, but no replica.
fn has_deleted_replica(survey: &FleetSurvey, record: &VolumeRecord) -> bool {
    if let Some(replicas) = survey.replicas.get(&record.volume.id) {
        return is_partly_deleted(survey, replicas);
    }
    let mut members = record.membership.head.iter().flat_map(|head| &head.members);
    members.any(|member| survey.answered_disks.get(&member.node) == Some(&member.disk_id))
}

/// Returns the only advice to delete a refused volume. It names the id, since a review shows names that
/// etcd does not have yet. The volume may be the live successor of the one that the operator has deleted.
fn advise_deletion(
    survey: &FleetSurvey,
    record: &VolumeRecord,
    refusal: &RebuildRefusal,
    name_use: NameUse,
) -> String {
    let has_history = !matches!(refusal, RebuildRefusal::NoHistory | RebuildRefusal::NoReplica);
    // A move deletes a replica too, and only an absent node may have the generation that shows it.
    let have_all_answered = if has_history {
        matches!(refusal, RebuildRefusal::BlankMembers(_))
    } else {
        (record.membership.assignments.iter().map(|entry| &entry.node).chain(&survey.absent_nodes))
            .all(|node| survey.answered_nodes.contains(node) || survey.lost_nodes.contains(node))
    };
    let command = format!(
        "`mirrorvol volume delete {} --force --yes`",
        VolumeReference::Id(record.volume.id)
    );
    let is_unique = matches!(name_use, NameUse::Unique | NameUse::AwaitsRefusal);
    let lacks_replica = have_all_answered && has_deleted_replica(survey, record);
    let may_be_empty = have_all_answered && !has_history;
    let mut nodes = record.membership.assignments.iter().map(|entry| &entry.node);
    if is_unique && lacks_replica {
        format!(
            ". A member's disk lacks its replica: if it was deleted, and no volume of its name was \
             created since, run {command}"
        )
    } else if name_use == NameUse::SharedWithWholeVolume && lacks_replica {
        format!(
            ". A member's disk lacks its replica, and a whole volume has its name: if this one was \
             deleted after the backup, delete it again with {command} and rebuild again"
        )
    } else if is_unique && may_be_empty {
        format!(". If it was never written, or all its disks are lost for good, run {command}")
    } else if is_unique {
        String::new()
    } else if !may_be_empty {
        ". Another volume has its name, but a deletion by name would erase this one, which may be live"
            .into()
    } else if nodes.all(|node| survey.lost_nodes.contains(node)) {
        format!(
            ". All its nodes are named as lost, and another volume has its name: delete this one with \
             {command}, and rebuild again without --lost-node"
        )
    } else {
        ". Another volume has its name, but this one may be live on unmounted disks. If those are \
         gone, review a rebuild without --yes that names its nodes with --lost-node"
            .into()
    }
}

/// Nothing shows which of several volumes had a name last, so each gets a distinct one.
pub(crate) fn append_id(name: &Name, id: VolumeId) -> Name {
    let suffix = format!(".{id}");
    let prefix = &name.as_str()[..name.as_str().len().min(MAX_NAME_LENGTH - suffix.len())];
    format!("{prefix}{suffix}").parse().expect("a shortened name and an id form a valid name")
}

fn derive_record(
    survey: &FleetSurvey,
    record: Option<&VolumeRecord>,
    replicas: &[ReplicaDetails],
) -> Result<VolumeRecord, RebuildRefusal> {
    let input = RebuildInput {
        record,
        replicas,
        answered_nodes: &survey.answered_nodes,
        absent_nodes: &survey.absent_nodes,
        lost_nodes: &survey.lost_nodes,
        kept_generations: &survey.kept_generations,
        term: survey.term,
        min_epoch: survey.min_epoch,
    };
    let mut rebuilt = rebuild_record(&input)?;
    check_former_disks(&input, &rebuilt, &survey.answered_disks)?;
    mark_replaced_disks(&input, &mut rebuilt, &survey.answered_disks);
    // No replica shows a change to `all` that no generation has followed.
    rebuilt.specification.write_quorum = WriteQuorum::All;
    Ok(rebuilt)
}

fn plan_recorded(
    survey: &FleetSurvey,
    stored: &StoredRecord,
    name_use: NameUse,
) -> Option<RebuildStep> {
    let record = &stored.record;
    let is_marked = is_marked_outdated(record);
    if !survey.is_outdated && !is_marked {
        return None;
    }
    let replicas = survey.replicas.get(&record.volume.id).map_or(&[][..], Vec::as_slice);
    let result = match replicas {
        [] => Err(RebuildRefusal::NoReplica),
        _ => derive_record(survey, Some(record), replicas),
    };
    // A running owner may know a later version of the record, and then cannot use this one.
    if !is_marked
        && name_use != NameUse::AwaitsRefusal
        && record.membership.owner.is_none()
        && record.specification.write_quorum == WriteQuorum::All
        && result.as_ref().is_ok_and(|rebuilt| {
            rebuilt.membership.head == record.membership.head && !has_given_up_writes(rebuilt)
        })
        && !replicas.iter().any(|details| is_newer_than_record(record, details))
    {
        return None;
    }
    let fallback = VolumeRecord { version: record.version + 1, ..record.clone() };
    Some(build_step(survey, Some(stored.revision), result, fallback, replicas, name_use))
}

fn has_given_up_writes(rebuilt: &VolumeRecord) -> bool {
    rebuilt.membership.min_acked_position_epoch == Some(rebuilt.membership.epoch)
}

fn plan_orphan(
    survey: &FleetSurvey,
    name: Name,
    replicas: &[ReplicaDetails],
    name_use: NameUse,
) -> RebuildStep {
    let ReplicaDetails { volume, label, .. } = &replicas[0];
    let nodes = replicas.iter().map(|details| details.member.node.clone());
    let mut record = VolumeRecord::new(name, *volume, label.min_write_replicas, nodes);
    // A refusal stores this record, which must then pin the parent of a clone.
    record.rebuild_clone_state(replicas);
    // The lost record may have been one whose comparison had not finished.
    let mut fallback = record;
    fallback.membership.are_members_compared = false;
    fallback.membership.is_origin_unknown = true;
    let result = derive_record(survey, Some(&fallback), replicas);
    build_step(survey, None, result, fallback, replicas, name_use)
}

fn build_step(
    survey: &FleetSurvey,
    expected_revision: Option<i64>,
    result: Result<VolumeRecord, RebuildRefusal>,
    mut fallback: VolumeRecord,
    replicas: &[ReplicaDetails],
    name_use: NameUse,
) -> RebuildStep {
    let mut fences = Vec::new();
    if let Err(RebuildRefusal::UnfencedOwner { epoch }) = result {
        let request = AdminRequest::FenceReplica { volume: fallback.volume.id, epoch };
        let unfenced = replicas.iter().filter(|details| details.fence.epoch < epoch);
        fences.extend(unfenced.map(|details| (details.member.node.clone(), request.clone())));
    }
    let volume = fallback.name.clone();
    let result = result.map_err(|refusal| {
        describe_refusal(&refusal, replicas)
            + &advise_deletion(survey, &fallback, &refusal, name_use)
    });
    let result = result.and_then(|record| match name_use {
        NameUse::AwaitsRefusal => Err(NAME_REFUSAL.into()),
        _ => Ok(record),
    });
    let (record, result) = match result {
        Ok(record) => {
            let description = describe_rebuild(&fallback, &record, replicas);
            (Some(record), Ok(description))
        }
        Err(cause) if is_marked_outdated(&fallback) => (None, Err(cause)),
        Err(cause) => {
            let node = fallback
                .membership
                .assignments
                .first()
                .map_or(&volume, |entry| &entry.node)
                .clone();
            let availability = Availability::MetadataOutdated { node };
            (fallback.membership.owner, fallback.status.report) =
                (None, OwnerReport { availability, ..Default::default() });
            (Some(fallback), Err(cause))
        }
    };
    RebuildStep { volume, write: record.map(|record| (expected_revision, record)), fences, result }
}

fn describe_refusal(refusal: &RebuildRefusal, replicas: &[ReplicaDetails]) -> String {
    let quarantined = replicas.iter().filter(|details| details.summary.is_quarantined);
    let nodes = join_names(quarantined.map(|details| &details.member.node));
    match refusal {
        RebuildRefusal::DivergentBranches(_) if !nodes.is_empty() => format!(
            "{refusal}. Already quarantined: {nodes}; to keep such a history, select another, and \
             then run `mirrorvol volume resolve`"
        ),
        _ => refusal.to_string(),
    }
}

/// Returns whether only a promotion can make a replica of the head of `rebuilt` serve.
fn is_head_quarantined(rebuilt: &VolumeRecord, replicas: &[ReplicaDetails]) -> bool {
    let Some(head) = &rebuilt.membership.head else { return false };
    let mut summaries = replicas.iter().map(|details| &details.summary);
    summaries.clone().any(|it| it.lineage.contains(head))
        && summaries.all(|it| {
            it.is_quarantined || (!it.lineage.contains(head) && it.prepared.as_ref() != Some(head))
        })
}

fn describe_rebuild(
    previous: &VolumeRecord,
    rebuilt: &VolumeRecord,
    replicas: &[ReplicaDetails],
) -> String {
    let number = rebuilt.membership.head.as_ref().map_or(0, |head| head.number);
    let mut description =
        format!("rebuilt at generation {number}, epoch {}", rebuilt.membership.epoch);
    if has_given_up_writes(rebuilt) {
        description += "; other histories and writes that only its lost nodes hold are given up";
        let entries =
            find_newest_label(replicas).into_iter().flat_map(|it| &it.attachments.entries);
        let ended =
            Vec::from_iter(entries.map(|entry| format!("{} on {}", entry.id, entry.gateway)));
        if rebuilt.attachments.is_empty() && !ended.is_empty() {
            description += &format!(
                ", and its attachments have ended ({}): stop their guests, and run `mirrorvol volume \
                 attach {} --id ID` for each that is still needed",
                ended.join(", "),
                rebuilt.name
            );
        }
    }
    if is_head_quarantined(rebuilt, replicas) {
        description += &format!(
            "; only a quarantined history remains, so it is unavailable until `mirrorvol volume \
             resolve {} --keep NODE`",
            rebuilt.name
        );
    }
    if previous.specification.write_quorum != rebuilt.specification.write_quorum
        || rebuilt.has_majority_head()
    {
        description += &format!(
            "; its write quorum is `all` until `mirrorvol volume quorum {} majority`",
            rebuilt.name
        );
    }
    description
}

#[cfg(test)]
mod tests {
    use mirrorvol_core::{
        counter::Sequence,
        format::{ActiveFormat, Format},
        lineage::{ChangeReason, Generation},
        record::{Assignment, Branch},
    };

    use super::*;
    use crate::fixture::Fleet;

    /// Returns the survey of one healthy volume whose record was restored from a backup.
    fn build_survey() -> FleetSurvey {
        let fleet = Fleet::with_one_volume(3, 1);
        let record = fleet.get_record().clone();
        let answers = fleet.view.nodes.keys().map(|node| {
            fleet.build_answer(node.as_str(), record.membership.head.as_slice(), Sequence::ZERO).1
        });
        let replicas = answers.map(|answer| answer.get_details().unwrap().clone()).collect();
        let members = record.membership.head.iter().flat_map(|head| &head.members);
        let answered_disks = members.map(|it| (it.node.clone(), it.disk_id)).collect();
        FleetSurvey {
            is_outdated: true,
            replicas: BTreeMap::from([(record.volume.id, replicas)]),
            records: vec![StoredRecord { revision: 1, record }],
            answered_nodes: fleet.view.nodes.keys().cloned().collect(),
            answered_disks,
            absent_nodes: BTreeSet::new(),
            lost_nodes: BTreeSet::new(),
            kept_generations: Vec::new(),
            min_epoch: Epoch::ZERO,
            term: Term::default(),
        }
    }

    fn edit_replicas(survey: &mut FleetSurvey) -> &mut Vec<ReplicaDetails> {
        survey.replicas.values_mut().next().unwrap()
    }

    #[test]
    fn record_is_rewritten_only_if_a_replica_is_newer() {
        let mut survey = build_survey();
        assert_eq!(plan_rebuild(&survey).1, 1);
        edit_replicas(&mut survey)[0].fence.epoch = Epoch(7);
        let (revision, record) = plan_rebuild(&survey).0.remove(0).write.unwrap();
        assert_eq!(
            (revision, record.membership.epoch, record.is_clean_release()),
            (Some(1), Epoch(1_000_007), false)
        );
    }

    #[test]
    fn members_are_compared_again_only_if_no_record_shows_a_comparison() {
        let mut survey = build_survey();
        edit_replicas(&mut survey)[0].fence.epoch = Epoch(7);
        let is_compared = |survey: &FleetSurvey| {
            plan_rebuild(survey).0.remove(0).write.unwrap().1.membership.are_members_compared
        };
        for expected in [false, true] {
            survey.records[0].record.membership.are_members_compared = expected;
            assert_eq!(is_compared(&survey), expected);
        }
        survey.records.clear();
        assert!(!is_compared(&survey));
    }

    #[test]
    fn record_is_marked_if_an_absent_node_could_be_newer() {
        let mut survey = build_survey();
        let absent = edit_replicas(&mut survey).remove(0).member.node;
        survey.answered_nodes.remove(&absent);
        let step = plan_rebuild(&survey).0.remove(0);
        assert!(step.result.unwrap_err().starts_with(absent.as_str()));
        assert!(is_marked_outdated(&step.write.unwrap().1));
    }

    #[test]
    fn record_that_agrees_with_the_remaining_replica_is_rewritten_if_nodes_are_lost() {
        let mut survey = build_survey();
        for details in edit_replicas(&mut survey).split_off(1) {
            survey.answered_nodes.remove(&details.member.node);
            survey.lost_nodes.insert(details.member.node);
        }
        let step = plan_rebuild(&survey).0.remove(0);
        assert!(step.write.is_some() && step.result.unwrap().contains("are given up"));
    }

    #[test]
    fn restored_majority_is_reset_and_reported_although_no_replica_is_newer() {
        let mut survey = build_survey();
        survey.records[0].record.specification.write_quorum = WriteQuorum::Majority;
        let step = plan_rebuild(&survey).0.remove(0);
        assert_eq!(step.write.unwrap().1.specification.write_quorum, WriteQuorum::All);
        assert!(step.result.unwrap().contains("volume quorum volume-0 majority"));
    }

    #[test]
    fn review_shows_the_record_that_follows_the_fences() {
        let mut survey = build_survey();
        let head = survey.records[0].record.membership.head.clone().unwrap();
        let (members, reason) = (head.members.clone(), ChangeReason::MemberRestarted);
        let child = Generation::new(Some(&head), Sequence::ZERO, head.epoch, members, reason, 0);
        for details in edit_replicas(&mut survey) {
            (details.summary.prepared, details.fence.owner_id) = (Some(child.clone()), OwnerId(1));
        }
        assert!(plan_rebuild(&survey).0[0].result.is_err());
        assume_fences(&mut survey);
        assert_eq!(plan_rebuild(&survey).0.remove(0).write.unwrap().1.membership.head, Some(child));
    }

    /// Promotes replicas 0 and 1 separately, and quarantines replica 0. Returns their generation ids.
    fn add_divergent_promotions(survey: &mut FleetSurvey) -> [GenerationId; 2] {
        [0, 1].map(|index| {
            let ReplicaDetails { member, summary, .. } = &mut edit_replicas(survey)[index];
            let (parent, members) = (summary.lineage.get_last(), vec![member.clone()]);
            let entry =
                Generation::new(parent, Sequence::ZERO, Epoch(5), members, ChangeReason::Forced, 0);
            summary.lineage.append_generation(entry);
            summary.is_quarantined = index == 0;
            summary.lineage.get_last_id()
        })
    }

    #[test]
    fn quarantined_history_is_not_kept_beside_one_that_can_serve() {
        let mut survey = build_survey();
        let [quarantined_id, live_id] = add_divergent_promotions(&mut survey);
        survey.kept_generations = vec![quarantined_id];
        let cause = plan_rebuild(&survey).0.remove(0).result.unwrap_err();
        assert!(cause.contains("Already quarantined: node-"), "{cause}");
        survey.kept_generations = vec![live_id];
        assert_eq!(plan_rebuild(&survey).0.remove(0).write.unwrap().1.get_head_id(), live_id);
    }

    #[test]
    fn lost_node_does_not_select_a_quarantined_history() {
        let mut survey = build_survey();
        let [quarantined_id, _] = add_divergent_promotions(&mut survey);
        assert!(plan_rebuild(&survey).0[0].result.is_err());
        let live_node = edit_replicas(&mut survey)[1].member.node.clone();
        survey.lost_nodes.insert(live_node);
        let step = plan_rebuild(&survey).0.remove(0);
        let head_id = step.result.ok().and(step.write).map(|(_, record)| record.get_head_id());
        assert_ne!(head_id, Some(quarantined_id), "lost_nodes selected the quarantined history");
    }

    #[test]
    fn outcome_names_the_resolution_if_only_a_quarantined_history_remains() {
        for (lost_index, is_expected) in [(0, false), (1, true)] {
            let mut survey = build_survey();
            survey.kept_generations = add_divergent_promotions(&mut survey).into();
            let lost_node = edit_replicas(&mut survey).remove(lost_index).member.node;
            survey.answered_nodes.remove(&lost_node);
            survey.lost_nodes.insert(lost_node);
            let message = plan_rebuild(&survey).0.remove(0).result.unwrap();
            assert_eq!(message.contains("volume resolve volume-0"), is_expected, "{message}");
        }
    }

    #[test]
    fn two_volumes_with_one_name_both_get_their_id_appended() {
        let mut survey = build_survey();
        let mut replicas = edit_replicas(&mut survey).clone();
        replicas.iter_mut().for_each(|details| details.volume.id = VolumeId(0xabc));
        survey.replicas.insert(VolumeId(0xabc), replicas);
        survey.records.clear();
        let names: Vec<_> =
            plan_rebuild(&survey).0.iter().map(|step| step.volume.to_string()).collect();
        assert_eq!(names, ["volume-0.0000000000000000", "volume-0.0000000000000abc"]);
    }

    /// The recorded volume has one replica left, and a later volume of its name has three.
    fn build_survey_with_deleted_predecessor() -> FleetSurvey {
        let mut survey = build_survey();
        let mut replicas = edit_replicas(&mut survey).clone();
        replicas.iter_mut().for_each(|details| details.volume.id = VolumeId(0xabc));
        edit_replicas(&mut survey).truncate(1);
        survey.replicas.insert(VolumeId(0xabc), replicas);
        survey
    }

    #[test]
    fn refused_record_of_a_deleted_volume_does_not_rename_its_successor() {
        let steps = plan_rebuild(&build_survey_with_deleted_predecessor()).0;
        assert!(steps[1].write.is_none(), "the successor is written as {}", steps[1].volume);
        assert!(steps[0].result.as_ref().unwrap_err().contains("delete it again"));
        assert!(steps[1].result.as_ref().unwrap_err().contains("resolve that refusal"));
    }

    #[test]
    fn refusal_of_a_live_successor_advises_no_deletion() {
        for answered_count in [2, 0] {
            let mut survey = build_survey_with_deleted_predecessor();
            survey.records[0].record.volume.id = VolumeId(0xabc);
            let replicas = survey.replicas.get_mut(&VolumeId(0xabc)).unwrap();
            for details in replicas.split_off(answered_count) {
                survey.answered_nodes.remove(&details.member.node);
                survey.answered_disks.remove(&details.member.node);
            }
            let steps = plan_rebuild(&survey).0;
            assert_eq!(steps.len(), 2);
            for cause in steps.into_iter().map(|step| step.result.unwrap_err()) {
                assert!(!cause.contains("--force"), "the advice deletes a live volume: {cause}");
            }
        }
    }

    #[test]
    fn refusal_for_an_unmounted_disk_advises_no_deletion() {
        let mut survey = build_survey();
        let node = edit_replicas(&mut survey).remove(0).member.node;
        survey.answered_disks.insert(node, DiskId(77));
        let cause = plan_rebuild(&survey).0.remove(0).result.unwrap_err();
        assert!(!cause.contains("--force"), "the advice deletes a live volume: {cause}");
    }

    #[test]
    fn refusal_advises_no_deletion_while_the_replicas_may_have_moved_to_absent_nodes() {
        let mut survey = build_survey_with_deleted_predecessor();
        survey.replicas.remove(&survey.records[0].record.volume.id);
        survey.absent_nodes.insert("node-3-0".parse().unwrap());
        for cause in plan_rebuild(&survey).0.into_iter().map(|step| step.result.unwrap_err()) {
            assert!(!cause.contains("--force"), "the advice deletes a live volume: {cause}");
        }
    }

    #[test]
    fn refusal_of_a_predecessor_whose_disks_were_replaced_names_its_remedy() {
        let mut survey = build_survey_with_deleted_predecessor();
        survey.replicas.remove(&survey.records[0].record.volume.id);
        survey.answered_disks.values_mut().for_each(|disk_id| *disk_id = DiskId(77));
        let cause = plan_rebuild(&survey).0.remove(0).result.unwrap_err();
        assert!(cause.contains("--lost-node") && !cause.contains("--force"), "{cause}");
        survey.lost_nodes = survey.answered_nodes.clone();
        let cause = plan_rebuild(&survey).0.remove(0).result.unwrap_err();
        assert!(cause.contains("--force"), "{cause}");
    }

    #[test]
    fn refusal_of_a_fully_deleted_predecessor_advises_its_deletion() {
        let mut survey = build_survey_with_deleted_predecessor();
        survey.replicas.remove(&survey.records[0].record.volume.id);
        let cause = plan_rebuild(&survey).0.remove(0).result.unwrap_err();
        assert!(cause.contains("delete it again"), "{cause}");
    }

    #[test]
    fn remaining_replica_of_a_deleted_volume_does_not_rename_its_successor() {
        let mut survey = build_survey_with_deleted_predecessor();
        survey.records.clear();
        let list_names = |survey: &FleetSurvey| {
            Vec::from_iter(plan_rebuild(survey).0.iter().map(|step| step.volume.to_string()))
        };
        assert_eq!(list_names(&survey), ["volume-0.0000000000000000", "volume-0"]);
        // A replica that is missing from a new disk shows no deletion.
        survey.answered_disks.clear();
        assert_eq!(list_names(&survey)[1], "volume-0.0000000000000abc");
    }

    #[test]
    fn orphan_is_not_renamed_while_its_namesake_is_refused() {
        let mut survey = build_survey_with_deleted_predecessor();
        survey.records.clear();
        survey.answered_disks.clear();
        let step = plan_rebuild(&survey).0.remove(1);
        assert_eq!(step.result, Err(NAME_REFUSAL.into()));
        assert!(is_marked_outdated(&step.write.unwrap().1));
    }

    #[test]
    fn orphan_gets_its_newest_name_whichever_replicas_a_rebuild_has_fenced() {
        let mut survey = build_survey();
        let mut record = survey.records.remove(0).record;
        record.name = "renamed".parse().unwrap();
        record.edit_properties(&ActiveFormat::new(Format::NEWEST)).unwrap();
        edit_replicas(&mut survey)[..2].iter_mut().for_each(|it| it.label = record.build_label());
        for index in [2, 1, 0] {
            let fence = Fence { epoch: Epoch(7), owner_id: OwnerId::NONE };
            edit_replicas(&mut survey)[index].fence = fence;
            assert_eq!(plan_rebuild(&survey).0[0].volume, record.name, "index={index}");
        }
    }

    #[test]
    fn refusal_of_a_deleted_volume_names_the_forced_deletion() {
        let mut survey = build_survey();
        edit_replicas(&mut survey).truncate(1);
        survey.records.clear();
        let cause = plan_rebuild(&survey).0.remove(0).result.unwrap_err();
        assert!(cause.contains("volume delete id:0000000000000000 --force"), "{cause}");
    }

    /// Assigns a fourth node, which answers from `DiskId(7)` without a replica.
    fn build_survey_with_blank_node() -> (FleetSurvey, Name) {
        let (mut survey, node) = (build_survey(), "node-3-0".parse::<Name>().unwrap());
        edit_replicas(&mut survey)[0].fence.epoch = Epoch(7);
        survey.records[0].record.membership.assignments.push(Assignment::new(node.clone()));
        survey.answered_nodes.insert(node.clone());
        survey.answered_disks.insert(node.clone(), DiskId(7));
        (survey, node)
    }

    fn assert_disk_is_awaited(mut survey: FleetSurvey, node: Name) {
        let expected = RebuildRefusal::MissingDisks([node.clone()].into()).to_string();
        assert_eq!(plan_rebuild(&survey).0[0].result, Err(expected));
        survey.lost_nodes.insert(node);
        assert!(plan_rebuild(&survey).0[0].result.is_ok());
    }

    #[test]
    fn recorded_quarantine_of_an_unmounted_disk_survives_a_rebuild() {
        let (mut survey, node) = build_survey_with_blank_node();
        let branch = Branch::from_summary(node.clone(), &edit_replicas(&mut survey)[0].summary);
        survey.records[0].record.membership.quarantined.push(branch.clone());
        let step = plan_rebuild(&survey).0.remove(0);
        assert_eq!(
            step.write.unwrap().1.membership.quarantined,
            [branch],
            "the rebuild has ended the quarantine"
        );
        assert_disk_is_awaited(survey, node);
    }

    #[test]
    fn rebuild_waits_for_the_unmounted_disk_of_a_recorded_resync_target() {
        let (mut survey, node) = build_survey_with_blank_node();
        survey.records[0].record.membership.assignments[3].target_disk_id = Some(DiskId(7));
        assert!(plan_rebuild(&survey).0[0].result.is_ok());
        survey.records[0].record.membership.assignments[3].target_disk_id = Some(DiskId(8));
        assert_disk_is_awaited(survey, node);
    }
}
