//! The options that the operator gives to `cluster rebuild`.

use std::time::Duration;

use mirrorvol_core::{
    counter::Sequence,
    id::VolumeId,
    lineage::{GenerationId, Position},
    replica::Replica,
};
use mirrorvol_policy::rebuild_plan::{FleetSurvey, plan_rebuild};

use super::Run;
use crate::{
    naming::{NodeIndex, VolumeIndex},
    violation::CheckResult,
};

const PROMOTION_TIME: Duration = Duration::from_millis(50);

/// A step that only waits for its fences is no refusal.
fn count_refusals(survey: &FleetSurvey) -> usize {
    let (steps, _) = plan_rebuild(survey);
    steps.iter().filter(|step| step.result.is_err() && step.fences.is_empty()).count()
}

impl Run {
    /// Gives up only the nodes that are already removed.
    pub(super) fn rebuild_metadata(&mut self) -> CheckResult {
        let survey = self.survey_fleet();
        self.apply_rebuild(plan_rebuild(&survey).0, &survey.lost_nodes)
    }

    /// Follows the refusals: keeps a generation where the rebuild asks for one, and names as few
    /// running nodes as lost as it requires.
    pub(super) fn rebuild_with_choices(&mut self) -> CheckResult {
        let mut survey = self.survey_fleet();
        survey.lost_nodes.extend(survey.answered_nodes.clone());
        let mut refusal_count = count_refusals(&survey);
        let mut chosen_volumes = Vec::new();
        for volume in self.simulation.cluster.list_existing_volumes() {
            for generation in self.rank_generations(volume, &survey) {
                survey.kept_generations.push(generation);
                if refusal_count > 0 && count_refusals(&survey) < refusal_count {
                    self.simulation.coverage.count_state("operator: history chosen for a rebuild");
                    refusal_count -= 1;
                    chosen_volumes.push(volume);
                    break;
                }
                survey.kept_generations.pop();
            }
        }
        for node in survey.answered_nodes.clone() {
            survey.lost_nodes.remove(&node);
            if count_refusals(&survey) > refusal_count {
                survey.lost_nodes.insert(node);
            }
        }
        let resolutions = Vec::from_iter(chosen_volumes.into_iter().map(|volume| {
            (volume, self.get_committed_head(volume), self.count_stale_sectors(volume))
        }));
        for oracle in self.simulation.cluster.iterate_oracles_mut() {
            oracle.record_kept_generations(&survey.kept_generations);
        }
        self.apply_rebuild(plan_rebuild(&survey).0, &survey.lost_nodes)?;
        for (volume, committed_head, stale_counts) in resolutions {
            self.resolve_to_newest_history(volume, committed_head, &stale_counts)?;
        }
        Ok(())
    }

    fn get_committed_head(&self, volume: VolumeIndex) -> GenerationId {
        self.simulation.cluster.get_oracle(volume).get_record().get_head_id()
    }

    /// Returns the newest generations of the replicas. Those in the history that the operator has last
    /// seen in service come first.
    fn rank_generations(&self, volume: VolumeIndex, survey: &FleetSurvey) -> Vec<GenerationId> {
        let replicas = survey.replicas.get(&VolumeId(volume as u64)).into_iter().flatten();
        let entries = replicas.flat_map(|details| {
            details.summary.prepared.iter().chain(details.summary.lineage.get_last())
        });
        let mut generations = Vec::from_iter(entries.map(|entry| entry.id));
        generations.sort_by_key(|&it| !self.is_in_committed_history(volume, it));
        generations
    }

    /// Returns whether `generation` precedes, is or follows the head of the last commit.
    fn is_in_committed_history(&self, volume: VolumeIndex, generation: GenerationId) -> bool {
        let (oracle, head) =
            (self.simulation.cluster.get_oracle(volume), self.get_committed_head(volume));
        let start = |generation| Position { generation, sequence: Sequence::ZERO };
        oracle.precedes_generation(start(generation), head)
            || oracle.precedes_generation(start(head), generation)
    }

    /// Returns, for each whole replica, how many of its sectors an acknowledged write has replaced.
    fn count_stale_sectors(&self, volume: VolumeIndex) -> Vec<(usize, NodeIndex)> {
        let cluster = &self.simulation.cluster;
        Vec::from_iter((0..cluster.get_node_count()).filter_map(|node| {
            let summary = &cluster.get_replica(node, volume)?.summary;
            let is_whole = summary.resync_epoch.is_none() && summary.lineage.get_last().is_some();
            is_whole.then(|| (cluster.get_oracle(volume).count_stale_sectors(node), node))
        }))
    }

    /// If no replica had `committed_head`, compares the histories as with `replica export`. Runs
    /// `volume resolve --keep` for one that has more acknowledged writes than the rebuilt head.
    fn resolve_to_newest_history(
        &mut self,
        volume: VolumeIndex,
        committed_head: GenerationId,
        stale_counts: &[(usize, NodeIndex)],
    ) -> CheckResult {
        let cluster = &self.simulation.cluster;
        let Some(head) = &cluster.get_record(volume).membership.head else { return Ok(()) };
        let committed = Position { generation: committed_head, sequence: Sequence::ZERO };
        let can_serve = |node| {
            cluster.get_replica(node, volume).is_some_and(|Replica { summary, .. }| {
                summary.prepared.as_ref() == Some(head)
                    || (summary.lineage.contains(head) && !summary.is_quarantined)
            })
        };
        let newest = stale_counts.iter().min_by_key(|&&(count, node)| (count, !can_serve(node)));
        let Some(&(_, node)) = newest.filter(|&&(_, node)| !can_serve(node)) else { return Ok(()) };
        if self.is_metadata_outdated(volume)
            || cluster.get_oracle(volume).precedes_generation(committed, head.id)
        {
            return Ok(());
        }
        self.simulation.coverage.count_state("operator: history resolved after a rebuild");
        self.force_promote(volume, node)?;
        self.run_for(PROMOTION_TIME)
    }
}
