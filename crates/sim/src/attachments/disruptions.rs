//! Faults, operator commands, and guests that start and stop.

use mirrorvol_core::{
    attachment::{Access, Attachment, Client, Command, Principal, WriterScope},
    record::VolumeRecord,
};

use super::{
    GATEWAY_COUNT, REPLICA_COUNT, Run,
    controller::{create_volume, rebuild_volume},
    guest::{Guest, Socket, SocketRole, build_process, select_attachment},
};
use crate::{naming::create_name, violation::CheckResult};

const MAX_GUEST_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
pub(super) enum Disruption {
    StartGuest,
    AttachGuest,
    MigrateGuest,
    RestartGuest,
    DuplicateClient,
    UseForeignCertificate,
    MoveGuest,
    BlockNodes,
    RestartController,
    RepeatDetach,
    StopGuest,
    ToggleIdleGuest,
    AbandonConnection,
    KillGateway,
    RestartGateway,
    PauseGateway,
    BlockMetadata,
    HealGateway,
    ExpireLease,
    DeliverDelayedSwaps,
    ControllerTakeover,
    Takeover,
    DetachAll,
    DetachOne,
    Evacuate,
    ToggleSharing,
    DeleteVolume,
    CreateVolume,
    RestartMetadata,
    BackUpMetadata,
    RestoreMetadata,
    LoseMetadata,
    Rebuild,
    RebuildWithoutNode,
}

const WEIGHTS: [(Disruption, u32); 34] = [
    (Disruption::StartGuest, 20),
    (Disruption::AttachGuest, 12),
    (Disruption::MigrateGuest, 3),
    (Disruption::RestartGuest, 8),
    (Disruption::DuplicateClient, 20),
    (Disruption::UseForeignCertificate, 4),
    (Disruption::MoveGuest, 10),
    (Disruption::BlockNodes, 8),
    (Disruption::RestartController, 10),
    (Disruption::RepeatDetach, 4),
    (Disruption::StopGuest, 18),
    (Disruption::ToggleIdleGuest, 8),
    (Disruption::AbandonConnection, 20),
    (Disruption::KillGateway, 4),
    (Disruption::RestartGateway, 8),
    (Disruption::PauseGateway, 6),
    (Disruption::BlockMetadata, 10),
    (Disruption::HealGateway, 50),
    (Disruption::ExpireLease, 20),
    (Disruption::DeliverDelayedSwaps, 10),
    (Disruption::ControllerTakeover, 6),
    (Disruption::Takeover, 4),
    (Disruption::DetachAll, 3),
    (Disruption::DetachOne, 5),
    (Disruption::Evacuate, 2),
    (Disruption::ToggleSharing, 2),
    (Disruption::DeleteVolume, 6),
    (Disruption::CreateVolume, 30),
    (Disruption::RestartMetadata, 2),
    (Disruption::BackUpMetadata, 8),
    (Disruption::RestoreMetadata, 4),
    (Disruption::LoseMetadata, 1),
    (Disruption::Rebuild, 16),
    (Disruption::RebuildWithoutNode, 3),
];

impl Run {
    pub(super) fn heal_faults(&mut self) -> CheckResult {
        (0..GATEWAY_COUNT).try_for_each(|it| self.run_disruption(Disruption::HealGateway, it))?;
        [Disruption::RestartController, Disruption::CreateVolume, Disruption::Rebuild]
            .into_iter()
            .try_for_each(|disruption| self.run_disruption(disruption, 0))
    }

    pub(super) fn inject_disruption(&mut self) -> CheckResult {
        let (rng, mut weight_sum) = (&mut self.world.rng, 0);
        let threshold = rng.u32(..WEIGHTS.iter().map(|(_, weight)| weight).sum::<u32>());
        let is_selected = |(_, weight): &(Disruption, u32)| {
            weight_sum += weight;
            weight_sum > threshold
        };
        let (disruption, _) = WEIGHTS.into_iter().find(is_selected).expect("the sum is reached");
        let gateway_index = rng.usize(..GATEWAY_COUNT);
        self.run_disruption(disruption, gateway_index)
    }

    pub(super) fn run_disruption(&mut self, disruption: Disruption, index: usize) -> CheckResult {
        self.world.record_line(format_args!("{disruption:?}, gateway{index}"));
        self.apply_disruption(disruption, index)?;
        self.world.note_permits();
        Ok(())
    }

    fn apply_disruption(&mut self, disruption: Disruption, gateway_index: usize) -> CheckResult {
        let Self { world, controller, gateways, guests, .. } = self;
        let gateway = &mut gateways[gateway_index];
        let (name, guest_index) = (gateway.name.clone(), world.rng.choice(0..guests.len()));
        match disruption {
            Disruption::StartGuest | Disruption::AttachGuest | Disruption::MigrateGuest
                if guests.len() == MAX_GUEST_COUNT => {}
            Disruption::StartGuest => self.start_guest(gateway_index, None),
            Disruption::AttachGuest => self.attach_guest(gateway_index, false),
            Disruption::MigrateGuest => self.attach_guest(gateway_index, true),
            // Its successor uses the same explicit attachment, or the same name.
            Disruption::RestartGuest => {
                if let Some(index) = guest_index {
                    let Guest { gateway_index, attachment, .. } = self.stop_guest(index);
                    self.start_guest(gateway_index, attachment);
                }
            }
            Disruption::DuplicateClient | Disruption::UseForeignCertificate => {
                for guest in guests.iter() {
                    let Some(mut attachment) = guest.attachment.clone() else { continue };
                    let mut role = SocketRole::Duplicate;
                    if let Disruption::UseForeignCertificate = disruption {
                        let name = Some(create_name("foreign".into()));
                        (attachment.principal, role) =
                            (Principal::Certificate { name }, SocketRole::Foreign);
                    }
                    let id = world.generate_id() as i32;
                    let socket = Socket::new(id, select_attachment(&attachment, id), role);
                    gateways[guest.gateway_index].connect_socket(socket);
                }
            }
            // A client with several addresses tries the next one after a refusal. A process that opens
            // the volume by name reaches only the gateways of its host.
            Disruption::MoveGuest => {
                for guest in guests.iter_mut().filter(|guest| !guest.has_sockets()) {
                    let is_local =
                        gateways[guest.gateway_index].host == gateways[gateway_index].host;
                    if guest.attachment.is_none() && is_local {
                        guest.gateway_index = gateway_index;
                    } else if let Client::ById { scope: WriterScope::Connection, .. } = guest.client
                    {
                        let socket =
                            Socket::new(guest.id, guest.client.clone(), SocketRole::Foreign);
                        if guest.gateway_index != gateway_index {
                            gateways[gateway_index].connect_socket(socket);
                        }
                    }
                }
            }
            Disruption::BlockNodes => {
                controller.blocked_replicas = std::array::from_fn(|_| world.rng.u8(..4) > 0);
            }
            Disruption::RestartController => *controller = Default::default(),
            Disruption::RepeatDetach => {
                if let Some((command, guests)) = self.last_detach.clone() {
                    controller.start_command(command, guests, world);
                }
            }
            Disruption::StopGuest => _ = guest_index.map(|index| self.stop_guest(index)),
            Disruption::ToggleIdleGuest => {
                guest_index.into_iter().for_each(|index| guests[index].is_idle ^= true);
            }
            Disruption::AbandonConnection => guests.iter_mut().for_each(Guest::abandon_connection),
            Disruption::KillGateway => gateway.kill_process(world),
            Disruption::RestartGateway => {
                gateway.kill_process(world);
                gateway.start_process(world);
            }
            Disruption::PauseGateway => gateway.is_paused = true,
            Disruption::BlockMetadata => gateway.is_metadata_blocked = true,
            Disruption::HealGateway => {
                (gateway.is_paused, gateway.is_metadata_blocked) = (false, false);
                gateway.start_process(world);
            }
            Disruption::ExpireLease => _ = world.metadata.registrations.remove(&name),
            Disruption::DeliverDelayedSwaps => {
                for (revision, record) in std::mem::take(&mut world.metadata.delayed_swaps) {
                    world.metadata.swap_record(revision, record);
                }
            }
            Disruption::ControllerTakeover => {
                if let Some(record) = world.read_current_record() {
                    controller.take_over_volume(record, world);
                }
            }
            Disruption::Takeover => self.run_command(Command::TakeOver(name)),
            Disruption::DetachAll => self.run_command(Command::Detach(None)),
            Disruption::DetachOne => {
                let ids: Vec<_> = world.metadata.iter_attachments().map(|it| it.id).collect();
                let id = world.rng.choice(ids);
                self.run_command(Command::Detach(id));
            }
            Disruption::Evacuate => self.run_command(Command::Evacuate(name)),
            Disruption::ToggleSharing => {
                let record = world.metadata.get_record();
                let is_shared = record.is_some_and(|record| record.attachments.is_shared());
                self.run_command(Command::Share(!is_shared));
            }
            Disruption::DeleteVolume => {
                if world.rng.u8(..3) == 0 {
                    self.run_command(Command::Detach(None));
                }
                self.controller.delete_volume(&mut self.world);
            }
            Disruption::CreateVolume => create_volume(world),
            Disruption::RestartMetadata => world.metadata.restart_members(),
            Disruption::BackUpMetadata => {
                world.metadata.backup =
                    world.read_current_record().or(world.metadata.backup.take());
            }
            Disruption::RestoreMetadata => {
                if let Some(record) = world.metadata.backup.clone() {
                    world.metadata.restart_members();
                    world.metadata.replace_record(Some(record));
                    (world.metadata.is_lost, world.metadata.is_restored) = (false, true);
                }
            }
            Disruption::LoseMetadata => {
                world.metadata.restart_members();
                world.metadata.is_lost = world.metadata.get_record().is_some();
            }
            Disruption::Rebuild => rebuild_volume(world, None)?,
            Disruption::RebuildWithoutNode => {
                let index = world.rng.usize(..REPLICA_COUNT);
                rebuild_volume(world, Some(index))?;
            }
        }
        Ok(())
    }

    fn attach_guest(&mut self, gateway_index: usize, is_migration: bool) {
        let world = &mut self.world;
        let (id, gateway) = (world.generate_attachment_id(), &self.gateways[gateway_index].name);
        let access = if world.rng.u8(..4) == 0 { Access::ReadOnly } else { Access::ReadWrite };
        let principal = match world.rng.bool() {
            true => Principal::User { uid: None },
            false => Principal::Certificate { name: Some(create_name("guests".into())) },
        };
        let attachment = Attachment::new(id, gateway.clone(), principal, access);
        let command = Command::Attach { attachment: attachment.clone(), is_migration };
        world.has_had_migration |= is_migration;
        let is_possible = |it: &VolumeRecord| it.apply_command(&command, true).is_ok();
        if world.metadata.get_record().is_some_and(is_possible) {
            self.start_guest(gateway_index, Some(attachment));
            self.run_command(command);
        }
    }

    fn start_guest(&mut self, gateway_index: usize, attachment: Option<Attachment>) {
        let pid = self.world.generate_id() as i32;
        let guest = Guest::new(pid, attachment, gateway_index, &mut self.world);
        self.world.record_line(format_args!("guest {pid} starts as {:?}", guest.client));
        self.world.oracle.running_guests.insert(pid);
        self.guests.push(guest);
    }

    pub(super) fn stop_guest(&mut self, index: usize) -> Guest {
        let mut guest = self.guests.swap_remove(index);
        self.world.record_line(format_args!("guest {} exits", guest.id));
        guest.close_sockets();
        self.world.oracle.running_guests.remove(&guest.id);
        self.world.oracle.exited_guests.insert(guest.id);
        for bindings in &mut self.world.host_bindings {
            bindings.retain(|binding| binding.process != build_process(guest.id));
        }
        guest
    }

    /// Starts `command`, and runs its first step.
    pub(super) fn run_command(&mut self, command: Command) {
        let served_guests = self.world.oracle.list_served_guests();
        let is_detached = |guest: &&Guest| match &command {
            Command::Detach(Some(id)) => self.find_attachment_id(guest) == Some(*id),
            Command::Evacuate(name) => {
                guest.attachment.as_ref().is_some_and(|it| it.gateway == *name)
            }
            Command::TakeOver(name) => {
                guest.attachment.as_ref().is_some_and(|it| it.gateway != *name)
            }
            _ => false,
        };
        let mut guests: Vec<_> = self.guests.iter().filter(is_detached).map(|it| it.id).collect();
        match command {
            Command::Detach(None) => guests = served_guests,
            Command::Detach(Some(_)) => {}
            _ => guests.retain(|guest| served_guests.contains(guest)),
        }
        // An attach that is still running would add its id again.
        self.controller.commands.retain(|it| !it.is_attach() || guests.is_empty());
        if let Command::Detach(_) = command {
            self.last_detach = Some((command.clone(), guests.clone()));
        }
        self.controller.start_command(command, guests, &self.world);
        self.controller.run_step(&mut self.world);
    }
}
