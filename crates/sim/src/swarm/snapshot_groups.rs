//! An operator who takes group snapshots of all volumes, among the other commands and faults.

use mirrorvol_core::{
    format::Feature,
    snapshot::{GroupCreation, GroupStep},
};

use super::{Run, snapshots::AREA};
use crate::{naming::create_name, violation::CheckResult};

impl Run {
    /// Takes one step of the running command. That may die at any step.
    pub(super) fn advance_group_command(&mut self) -> CheckResult {
        let volumes = self.simulation.cluster.list_existing_volumes();
        if volumes.iter().any(|&volume| self.is_metadata_outdated(volume)) {
            return Ok(());
        }
        let previous = Vec::from_iter(
            volumes.iter().map(|&it| self.simulation.cluster.get_record(it).clone()),
        );
        let number = self.timer_count;
        let format = &self.simulation.storage_config.active_format;
        let Ok(group_id) = format.gate_value(Feature::GroupSnapshots, number) else {
            return Ok(());
        };
        let name = create_name(format!("snapshot{}", self.simulation.rng.u8(..6)));
        let members = Vec::from_iter(previous.iter().map(|it| (it.volume.id, name.clone())));
        let running = self.group_command.take().filter(|it| it.members.len() == members.len());
        let command =
            running.unwrap_or(GroupCreation { group_id, created_millis: number, members });
        let mut records = previous.clone();
        match command.advance_records(&mut records, AREA) {
            Err(_) => return Ok(()),
            Ok(GroupStep::Committed) => self.simulation.coverage.count_state("group: committed"),
            Ok(step) => {
                if let GroupStep::Aborted { .. } = step {
                    self.simulation.coverage.count_state("group: aborted");
                }
                self.group_command = Some(command).filter(|_| self.simulation.rng.u8(..100) > 0);
            }
        }
        for ((volume, previous), record) in volumes.into_iter().zip(previous).zip(records) {
            if record != previous {
                self.simulation
                    .update_record(volume, "group snapshot", |stored| *stored = record)?;
            }
        }
        Ok(())
    }
}
