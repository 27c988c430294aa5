//! An operator who takes group snapshots of all volumes, among the other commands and faults.

use mirrorvol_core::{
    format::Feature,
    snapshot::{ConfirmationStep, GroupCreation, GroupStep},
};

use super::{Run, snapshots::AREA};
use crate::{naming::create_name, violation::CheckResult};

impl Run {
    /// The command may die at any step.
    fn continue_group_command(&mut self, command: GroupCreation) {
        self.group_command = Some(command).filter(|_| self.simulation.rng.u8(..100) > 0);
    }

    /// Takes one step of the running command.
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
        let mut command = running.unwrap_or(GroupCreation::new(group_id, number, members));
        let mut records = previous.clone();
        match command.advance_records(&mut records, AREA) {
            Err(_) => return Ok(()),
            Ok(GroupStep::Committed) => match command.confirm_records(&mut records) {
                Err(_) => return Ok(()),
                Ok(ConfirmationStep::Waiting { .. }) => self.continue_group_command(command),
                Ok(_) => self.simulation.coverage.count_state("group: committed"),
            },
            Ok(step) => {
                if let GroupStep::Aborted { .. } = step {
                    self.simulation.coverage.count_state("group: aborted");
                }
                self.continue_group_command(command);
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
