//! The controller: it enforces the revocations of an operator's command, with the production plan.

use std::time::Duration;

use mirrorvol_core::{
    attachment::{Access, Enforcement},
    id::AttachmentId,
    record::{Availability, VolumeRecord},
};

use super::{World, oracle::GuestId};
use crate::violation::{CheckResult, ensure};

const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// What the operator may assume once the command has succeeded.
#[derive(Clone)]
pub enum Promise {
    None,
    /// These guests never reach the volume again.
    Detached(Vec<GuestId>),
    /// Only one guest writes.
    Unshared,
}

/// A command that has changed the record, and has not returned yet.
pub struct PendingCommand {
    id: Option<AttachmentId>,
    promise: Promise,
    /// The command ends only a reader.
    is_for_reader: bool,
    confirmation_deadline: Duration,
}

#[derive(Default)]
pub struct Controller {
    pub are_nodes_blocked: bool,
    /// A crash of the controller drops them.
    pub commands: Vec<PendingCommand>,
}

impl Controller {
    pub fn start_enforcement(
        &mut self,
        id: Option<AttachmentId>,
        ended_access: Option<Access>,
        promise: Promise,
        world: &World,
    ) {
        let is_for_reader = ended_access == Some(Access::ReadOnly);
        let confirmation_deadline = world.now + CONFIRMATION_TIMEOUT;
        self.commands.push(PendingCommand { id, promise, is_for_reader, confirmation_deadline });
    }

    pub fn run_step(&mut self, world: &mut World) -> CheckResult {
        for command in std::mem::take(&mut self.commands) {
            let Some(record) = world.metadata.get_record() else { continue };
            match record.plan_enforcement(command.id) {
                Enforcement::AwaitGateway { .. } if world.now < command.confirmation_deadline => {
                    self.commands.push(command);
                    continue;
                }
                Enforcement::Complete | Enforcement::AwaitGateway { can_fence: false } => {}
                Enforcement::FenceOwner | Enforcement::AwaitGateway { can_fence: true } => {
                    let has_writer =
                        record.attachments.iter_active().any(|it| it.access == Access::ReadWrite);
                    ensure!(
                        !(command.is_for_reader && has_writer),
                        Unavailable,
                        "the detach of reader {:?} interrupts a writer",
                        command.id
                    );
                    self.fence_owner(world);
                }
            }
            finish_command(command, world);
        }
        Ok(())
    }

    /// Acquires the volume, fences the replicas that it can reach, and releases the volume.
    pub fn fence_owner(&self, world: &mut World) {
        world.record_line(format_args!("takeover, are_nodes_blocked={}", self.are_nodes_blocked));
        world.metadata.update_record(|record| {
            (record.epoch, record.owner, record.handover_request) =
                (record.epoch.get_next(), None, None);
            let availability = if self.are_nodes_blocked {
                let nodes = record.assignments.iter().map(|assignment| assignment.node.clone());
                Availability::Unavailable { waiting_for: nodes.collect() }
            } else {
                world.oracle.raise_fence(record.volume.id, record.epoch);
                Availability::ReadOnly
            };
            if record.has_fenced_former_owners(&availability) {
                record.attachments.confirm_revocations_before(record.epoch);
            }
        });
    }
}

fn finish_command(command: PendingCommand, world: &mut World) {
    let record = world.metadata.get_record().expect("the volume exists");
    if record.iter_pending_revocations(command.id).next().is_some() {
        return world.coverage.count_state("controller: revocation unconfirmed");
    }
    world.record_line(format_args!("the command for {:?} succeeds", command.id));
    match command.promise {
        Promise::Detached(guests) => world.oracle.note_detach(&guests),
        Promise::Unshared if !permits_several_writers(record) && !world.has_had_migration => {
            world.is_sharing_in_effect = false;
            world.oracle.forget_permits();
        }
        Promise::Unshared | Promise::None => {}
    }
}

pub fn permits_several_writers(record: &VolumeRecord) -> bool {
    record.attachments.is_shared() || !record.migration_gateways.is_empty()
}
