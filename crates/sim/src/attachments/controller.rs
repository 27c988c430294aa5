//! The controller: it runs an operator's commands, and creates, deletes and rebuilds the volume.

use std::time::Duration;

use mirrorvol_core::{
    attachment::{Command, CommandError},
    block::ChecksumKey,
    continuity::Term,
    id::{Incarnation, Name, OwnerId, VolumeId},
    message::ReplicaDetails,
    record::{Owner, OwnerKind, VolumeRecord},
    replica::VolumeDescriptor,
};

use super::{
    REPLICA_COUNT, World,
    oracle::GuestId,
    owner::{build_acquired_record, mark_outdated},
    replicas::Replicas,
};
use crate::{
    naming::create_name,
    violation::{CheckResult, ensure},
};

const COMMAND_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a gateway's takeover gets to store the list before the controller starts another.
const TAKEOVER_INTERVAL: Duration = Duration::from_millis(500);
pub const REBUILD_EPOCH_STEP: u64 = 1_000_000;

/// A command that has not returned yet.
pub struct PendingCommand {
    command: Command,
    /// Once the command has succeeded, these guests never reach the volume again.
    detached_guests: Vec<GuestId>,
    probed_gateway: Option<Name>,
    /// The term and the count of rebuilds at its start. It fails if either changes.
    history_id: (Term, u64),
    is_written: bool,
    takeover_time: Duration,
    deadline: Duration,
}

impl PendingCommand {
    pub fn is_attach(&self) -> bool {
        matches!(self.command, Command::Attach { .. })
    }
}

#[derive(Default)]
pub struct Controller {
    pub blocked_replicas: [bool; REPLICA_COUNT],
    /// A crash of the controller drops them.
    pub commands: Vec<PendingCommand>,
}

impl Controller {
    pub fn start_command(
        &mut self,
        command: Command,
        detached_guests: Vec<GuestId>,
        world: &World,
    ) {
        world.record_line(format_args!("{command:?}"));
        let (takeover_time, deadline) = (world.now, world.now + COMMAND_TIMEOUT);
        let (probed_gateway, is_written) = (None, false);
        let history_id = (world.metadata.term, world.rebuild_count);
        let pending = PendingCommand {
            command,
            detached_guests,
            probed_gateway,
            history_id,
            is_written,
            takeover_time,
            deadline,
        };
        self.commands.push(pending);
    }

    pub fn run_step(&mut self, world: &mut World) {
        for mut pending in std::mem::take(&mut self.commands) {
            if world.now >= pending.deadline
                || pending.history_id != (world.metadata.term, world.rebuild_count)
            {
                world.coverage.count_state("controller: command unconfirmed");
            } else if self.continue_command(&mut pending, world) {
                self.commands.push(pending);
            }
        }
    }

    /// Returns whether the command is still running.
    fn continue_command(&self, pending: &mut PendingCommand, world: &mut World) -> bool {
        let Some(record) = world.read_current_record() else { return false };
        let is_confirmed = world.metadata.is_confirmed();
        let changed = match record.apply_command(&pending.command, is_confirmed) {
            _ if pending.is_written => record.clone(),
            Ok(changed) => changed,
            Err(CommandError::Unconfirmed) => {
                self.repeat_takeover(pending, record, world);
                return true;
            }
            Err(_) => return false,
        };
        if let Some(gateway) = record.needs_owner_probe(&changed) {
            if pending.probed_gateway.replace(gateway.clone()).as_ref() != Some(gateway) {
                return world.metadata.update_record(|record| {
                    record.attachments.unconfirmed_gateways.insert(gateway.clone());
                });
            } else if record.attachments.unconfirmed_gateways.contains(gateway) {
                return true;
            }
        }
        pending.is_written = true;
        if changed.has_list_change() {
            pending.takeover_time = world.now + TAKEOVER_INTERVAL;
            let is_kept = |id| is_confirmed && changed.attachments.find_by_id(id).is_some();
            world.attached_ids.retain(|&id| is_kept(id));
            self.take_over_volume(changed, world);
        } else if changed != record {
            world.metadata.update_record(|record| *record = changed);
        } else if is_confirmed && record.is_list_durable(&self.query_replicas(&record, world)) {
            finish_command(pending, world);
            return false;
        } else {
            self.repeat_takeover(pending, record, world);
        }
        true
    }

    fn repeat_takeover(
        &self,
        pending: &mut PendingCommand,
        record: VolumeRecord,
        world: &mut World,
    ) {
        if world.now >= pending.takeover_time {
            pending.takeover_time = world.now + TAKEOVER_INTERVAL;
            self.take_over_volume(record, world);
        }
    }

    fn query_replicas(&self, record: &VolumeRecord, world: &World) -> Vec<ReplicaDetails> {
        let replicas = world.replicas[&record.volume.id].0.iter().zip(self.blocked_replicas);
        replicas.filter(|(_, is_blocked)| !is_blocked).map(|entry| entry.0.clone()).collect()
    }

    /// Acquires the volume with `record`, fences the replicas that it can reach, and releases it.
    pub fn take_over_volume(&self, record: VolumeRecord, world: &mut World) {
        let (kind, name) = (OwnerKind::Controller, create_name("controller".into()));
        let id = OwnerId(world.generate_id());
        let record =
            build_acquired_record(record, Owner { kind, name, incarnation: Incarnation(1), id });
        world.record_line(format_args!(
            "controller: epoch {}, blocked_replicas={:?}, {:?}",
            record.membership.epoch, self.blocked_replicas, record.attachments
        ));
        let version = record.version - 1;
        if !world.metadata.update_record(|it| *it = VolumeRecord { version, ..record.clone() }) {
            return;
        }
        let mut reachable = (0..REPLICA_COUNT).filter(|&index| !self.blocked_replicas[index]);
        let is_accepted = reachable.all(|index| world.open_session(index, &record));
        let (term, has_all_answers) = (world.metadata.term, !self.blocked_replicas.contains(&true));
        world.metadata.update_record(|record| {
            record.membership.owner = None;
            if !is_accepted {
                mark_outdated(record);
            } else if has_all_answers {
                record.membership.confirmed_term = term;
            }
        });
        world.note_permits();
    }

    /// Deletes a volume without attachments, once no former owner can serve a client.
    pub fn delete_volume(&mut self, world: &mut World) {
        if let Some(record) = world.read_current_record()
            && record.attachments.is_empty()
            && world.metadata.is_confirmed()
            && record.is_list_stored(&self.query_replicas(&record, world))
        {
            world.oracle.note_detach(&world.oracle.list_served_guests());
            self.commands.clear();
            world.metadata.replace_record(None);
            (world.metadata.backup, world.metadata.is_restored) = (None, false);
        }
    }
}

fn finish_command(pending: &PendingCommand, world: &mut World) {
    world.record_line(format_args!("success: {:?}", pending.command));
    world.oracle.note_detach(&pending.detached_guests);
    // A later command may have reverted this one.
    let attachments = &world.metadata.get_record().expect("the volume exists").attachments;
    match &pending.command {
        Command::Attach { attachment, .. } => {
            world.attached_ids.extend(attachments.find_by_id(attachment.id).map(|entry| entry.id))
        }
        Command::Share(false) if !attachments.is_shared() && !world.has_had_migration => {
            world.oracle.forget_permits()
        }
        _ => {}
    }
}

pub fn create_volume(world: &mut World) {
    if world.metadata.get_record().is_none() {
        let volume = VolumeDescriptor::new(VolumeId(world.generate_id()), 1 << 20, ChecksumKey(1));
        let nodes = (0..REPLICA_COUNT).map(|index| create_name(format!("node{index}")));
        let mut record = VolumeRecord::new(create_name("volume".into()), volume, 2, nodes);
        record.membership.confirmed_term = world.metadata.term;
        world.replicas.insert(volume.id, Replicas::new(&record));
        world.metadata.replace_record(Some(record));
    }
}

/// `lost_index` is a replica that the operator gives up.
pub fn rebuild_volume(world: &mut World, lost_index: Option<usize>) -> CheckResult {
    let is_refused = world.has_missed_list && world.read_current_record().is_none();
    let metadata = &mut world.metadata;
    let is_needed = metadata.is_lost || metadata.is_restored || is_refused;
    let Some(mut record) = metadata.get_record().filter(|_| is_needed).cloned() else {
        return Ok(());
    };
    world.has_missed_list = false;
    let replicas = world.replicas.get_mut(&record.volume.id).expect("the volume has replicas");
    world.rebuild_count += 1;
    record.membership.epoch.0 = world.rebuild_count * REBUILD_EPOCH_STEP;
    (
        record.membership.owner,
        record.membership.reserved_gateway,
        record.membership.handover_request,
    ) = (None, None, None);
    (record.membership.confirmed_term, record.status.report) = (metadata.term, Default::default());
    if let Some(index) = lost_index {
        replicas.replace_disk(index, &record);
    }
    if replicas.has_replaced_disk() {
        world.attached_ids.clear();
    }
    record.rebuild_attachments(&replicas.0, replicas.has_replaced_disk());
    for &id in &world.attached_ids {
        let is_kept = record.attachments.find_by_id(id).is_some();
        ensure!(is_kept, Unavailable, "the rebuild has lost explicit attachment {id}");
        world.coverage.count_state("controller: attachment rebuilt");
    }
    (metadata.is_lost, metadata.is_restored) = (false, false);
    metadata.notified_gateways.extend(record.attachments.list_gateways().into_iter().cloned());
    metadata.replace_record(Some(record));
    Ok(())
}
