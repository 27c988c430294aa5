//! The renames that a restored record lacks. A rebuild repeats them first, because the former name may
//! belong to another volume by now.

use std::collections::BTreeMap;

use mirrorvol_core::{id::Name, message::ReplicaDetails, record::VolumeRecord};

use crate::{
    observations::is_marked_outdated,
    rebuild_plan::{FleetSurvey, append_id},
};

/// Returns the name that the volume of an untrusted `record` got after etcd's backup.
pub(crate) fn find_newer_name<'a>(
    survey: &'a FleetSurvey,
    record: &VolumeRecord,
) -> Option<&'a Name> {
    let replicas = survey.replicas.get(&record.volume.id)?;
    record.find_newer_name(replicas).filter(|_| survey.is_outdated || is_marked_outdated(record))
}

/// Returns the newer name in `replicas`, unless a rebuild has given it to `record` with the id appended.
pub fn find_unapplied_name<'a>(
    record: &VolumeRecord,
    replicas: &'a [ReplicaDetails],
) -> Option<&'a Name> {
    record.find_newer_name(replicas).filter(|name| append_id(name, record.volume.id) != record.name)
}

/// Returns indexes of `survey.records`, each with the name that the record gets at that step. No step's
/// name is taken after the earlier steps. A volume whose name stays taken gets its id appended.
pub fn plan_renames(survey: &FleetSurvey) -> Vec<(usize, Name)> {
    let records = Vec::from_iter(survey.records.iter().map(|stored| &stored.record));
    let newer_names = Vec::from_iter(records.iter().map(|record| find_newer_name(survey, record)));
    let mut claim_counts = BTreeMap::<_, usize>::new();
    for (record, newer_name) in records.iter().zip(&newer_names) {
        *claim_counts.entry(newer_name.unwrap_or(&record.name)).or_default() += 1;
    }
    let (mut steps, mut final_steps) = (Vec::new(), Vec::new());
    for (index, (record, name)) in records.iter().zip(newer_names).enumerate() {
        let Some(name) = name else { continue };
        // Volumes may have exchanged their names, so each first frees its former one.
        let unique_name = append_id(name, record.volume.id);
        steps.extend((unique_name != record.name).then_some((index, unique_name)));
        final_steps.extend((claim_counts[name] == 1).then(|| (index, name.clone())));
    }
    steps.extend(final_steps);
    steps
}
