//! Faults, operator commands, and guests that start and stop.

use mirrorvol_core::{
    attachment::{Access, Attachment, ClientIdentity, CommandError},
    id::{AttachmentId, VolumeId},
    record::VolumeRecord,
};

use super::{
    GATEWAY_COUNT, Run, World,
    controller::{Promise, permits_several_writers},
    guest::{Guest, Socket, build_process},
};
use crate::naming::create_name;

const MAX_GUEST_COUNT: usize = 4;
/// Guests on different addresses share this TCP client name.
const REUSED_CLIENT_NAME: &str = "guest";

#[derive(Clone, Copy, Debug)]
pub(super) enum Disruption {
    StartGuest,
    AttachGuest,
    JoinSocket,
    DuplicateTcpClient,
    MoveGuest,
    ChangeAddress,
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
    Unfence,
    ToggleSharing,
    ToggleMigration,
    DeleteVolume,
    CreateVolume,
}

const WEIGHTS: [(Disruption, u32); 28] = [
    (Disruption::ChangeAddress, 8),
    (Disruption::JoinSocket, 12),
    (Disruption::DuplicateTcpClient, 12),
    (Disruption::MoveGuest, 10),
    (Disruption::BlockNodes, 8),
    (Disruption::RestartController, 8),
    (Disruption::RepeatDetach, 4),
    (Disruption::StartGuest, 20),
    (Disruption::AttachGuest, 10),
    (Disruption::StopGuest, 16),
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
    (Disruption::DetachAll, 2),
    (Disruption::DetachOne, 3),
    (Disruption::Unfence, 1),
    (Disruption::ToggleSharing, 1),
    (Disruption::ToggleMigration, 2),
    (Disruption::DeleteVolume, 2),
    (Disruption::CreateVolume, 30),
];

impl Run {
    pub(super) fn heal_faults(&mut self) {
        for index in 0..GATEWAY_COUNT {
            self.apply_disruption(Disruption::HealGateway, index);
        }
        self.apply_disruption(Disruption::RestartController, 0);
        self.apply_disruption(Disruption::CreateVolume, 0);
    }

    pub(super) fn inject_disruption(&mut self) {
        let (rng, mut weight_sum) = (&mut self.world.rng, 0);
        let threshold = rng.u32(..WEIGHTS.iter().map(|(_, weight)| weight).sum::<u32>());
        let is_selected = |(_, weight): &(Disruption, u32)| {
            weight_sum += weight;
            weight_sum > threshold
        };
        let (disruption, _) = WEIGHTS.into_iter().find(is_selected).expect("the sum is reached");
        let gateway_index = rng.usize(..GATEWAY_COUNT);
        self.run_disruption(disruption, gateway_index);
    }

    pub(super) fn run_disruption(&mut self, disruption: Disruption, gateway_index: usize) {
        self.world.record_line(format_args!("{disruption:?}, gateway{gateway_index}"));
        self.apply_disruption(disruption, gateway_index);
        let world = &mut self.world;
        let Some(record) = world.metadata.get_record() else { return };
        let is_revoking = record.iter_pending_revocations(None).next().is_some();
        world.is_sharing_in_effect =
            record.attachments.is_shared() || (world.is_sharing_in_effect && is_revoking);
        if world.is_sharing_in_effect || permits_several_writers(record) {
            world.oracle.permit_running_writers();
        }
    }

    fn apply_disruption(&mut self, disruption: Disruption, gateway_index: usize) {
        let next_name = self.gateways[(gateway_index + 1) % GATEWAY_COUNT].name.clone();
        let Self { world, controller, gateways, guests, .. } = self;
        let gateway = &mut gateways[gateway_index];
        let (name, guest_index) = (gateway.name.clone(), world.rng.choice(0..guests.len()));
        match disruption {
            Disruption::StartGuest | Disruption::AttachGuest | Disruption::JoinSocket
                if guests.len() == MAX_GUEST_COUNT => {}
            Disruption::StartGuest => self.start_guest(gateway_index, None),
            Disruption::AttachGuest => {
                let id = world.generate_attachment_id();
                let access =
                    if world.rng.u8(..4) == 0 { Access::ReadOnly } else { Access::ReadWrite };
                let client = ClientIdentity::Explicit { id, owner_uid: None };
                let attachment = Attachment::new(id, name, client.clone(), access);
                if self.run_command(|record| record.add_explicit_attachment(attachment)) {
                    self.start_guest(gateway_index, Some(client));
                }
            }
            Disruption::JoinSocket => {
                let is_joinable =
                    |guest: &&Guest| matches!(guest.identity, ClientIdentity::Explicit { .. });
                if let Some(guest) = guest_index.map(|index| &guests[index]).filter(is_joinable) {
                    let (gateway_index, client) = (guest.gateway_index, guest.identity.clone());
                    self.start_guest(gateway_index, Some(client));
                }
            }
            Disruption::DuplicateTcpClient => {
                for guest in guests.iter().filter(|guest| guest.has_sockets()) {
                    if let ClientIdentity::Network { .. } = guest.identity {
                        let id = world.generate_id() as i32;
                        let socket = Socket::new(id, guest.identity.clone(), true);
                        gateways[guest.gateway_index].connect_socket(socket);
                    }
                }
            }
            // A client with several addresses tries the next one after a refusal.
            Disruption::MoveGuest => {
                let attachments = world.metadata.get_attachments();
                for guest in guests.iter_mut().filter(|guest| !guest.has_sockets()) {
                    let mut entries =
                        attachments.iter_all().filter(|it| it.client == guest.identity);
                    if entries.clone().any(|it| !it.is_explicit())
                        && !entries.any(|it| it.is_active())
                    {
                        guest.gateway_index = gateway_index;
                    }
                }
            }
            // With a reused name, a guest on a new address cannot be distinguished from a new guest.
            Disruption::ChangeAddress => {
                for guest in guests.iter_mut().filter(|guest| !guest.has_sockets()) {
                    if let ClientIdentity::Network { address, client_name: Some(name), .. } =
                        &mut guest.identity
                        && name.as_str() != REUSED_CLIENT_NAME
                    {
                        *address = (world.generate_id() as u32).to_be_bytes().into();
                    }
                }
            }
            Disruption::BlockNodes => controller.are_nodes_blocked = true,
            Disruption::RestartController => *controller = Default::default(),
            Disruption::RepeatDetach => {
                if let Some((id, access, promise)) = self.last_detach.clone() {
                    self.run_detach(id, access, promise);
                }
            }
            Disruption::StopGuest => {
                guest_index.into_iter().for_each(|index| self.stop_guest(index))
            }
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
            Disruption::ControllerTakeover => controller.fence_owner(world),
            Disruption::Takeover => {
                let incarnation = world.metadata.registrations.get(&name).copied();
                self.run_command(|record| {
                    let owner = record.owner.as_ref();
                    let is_owner =
                        owner.is_some_and(|owner| Some(owner.incarnation) == incarnation);
                    record.reserve_for_gateway(&name, is_owner);
                    Ok(())
                });
                self.controller.start_enforcement(None, None, Promise::None, &self.world);
            }
            Disruption::DetachAll => self.detach_clients(None),
            Disruption::DetachOne => {
                let ids: Vec<_> =
                    world.metadata.get_attachments().iter_all().map(|it| it.id).collect();
                let id = world.rng.choice(ids);
                self.detach_clients(id);
            }
            Disruption::Unfence => {
                world.oracle.note_unfence();
                world.metadata.update_record(VolumeRecord::remove_client_fences);
            }
            Disruption::ToggleSharing => {
                self.run_command(|record| {
                    record.set_shared(!record.attachments.is_shared());
                    Ok(())
                });
                if !self.world.metadata.get_attachments().is_shared() {
                    self.controller.start_enforcement(None, None, Promise::Unshared, &self.world);
                }
            }
            Disruption::ToggleMigration => {
                world.has_had_migration = true;
                self.run_command(|record| {
                    if record.migration_gateways.is_empty() {
                        return record.set_migration_permit(vec![name, next_name]);
                    }
                    match record.set_migration_permit(Vec::new()) {
                        Err(CommandError::AmbiguousMigration(candidates)) => {
                            let kept = candidates.iter().find(|entry| entry.gateway == name);
                            record.revoke_migration_keeping(kept.unwrap_or(&candidates[0]).id)
                        }
                        result => result,
                    }
                });
                self.controller.start_enforcement(None, None, Promise::None, &self.world);
            }
            Disruption::DeleteVolume => {
                self.detach_clients(None);
                let is_blocked = |world: &World| {
                    let record = world.metadata.get_record();
                    record.is_some_and(VolumeRecord::is_deletion_awaiting_revocation)
                };
                if is_blocked(&self.world) {
                    self.controller.fence_owner(&mut self.world);
                }
                if is_blocked(&self.world) {
                    return;
                }
                self.controller.commands.clear();
                if let Some((.., Promise::Detached(guests))) = self.last_detach.take() {
                    self.world.oracle.note_detach(&guests);
                }
                self.world.metadata.delete_volume();
            }
            Disruption::CreateVolume => {
                let id = VolumeId(world.generate_id());
                world.metadata.create_volume(id);
            }
        }
    }

    fn start_guest(&mut self, gateway_index: usize, explicit_client: Option<ClientIdentity>) {
        let pid = self.world.generate_id() as i32;
        let identity = explicit_client.unwrap_or(match self.world.rng.u8(..3) {
            0 => ClientIdentity::Network {
                address: pid.to_be_bytes().into(),
                certificate: None,
                client_name: match self.world.rng.u8(..8) {
                    0 => None,
                    1..4 => Some(create_name(REUSED_CLIENT_NAME.into())),
                    _ => Some(create_name(format!("guest-{pid}"))),
                },
            },
            _ => ClientIdentity::Process(build_process(pid)),
        });
        self.world.record_line(format_args!("guest {pid} starts as {identity:?}"));
        self.world.oracle.running_guests.insert(pid);
        self.guests.push(Guest::new(pid, identity, gateway_index, &mut self.world));
    }

    pub(super) fn stop_guest(&mut self, index: usize) {
        let mut guest = self.guests.swap_remove(index);
        self.world.record_line(format_args!("guest {} exits", guest.id));
        guest.close_sockets();
        self.world.oracle.running_guests.remove(&guest.id);
        self.world.oracle.exited_guests.insert(guest.id);
    }

    pub(super) fn detach_clients(&mut self, id: Option<AttachmentId>) {
        let attachments = self.world.metadata.get_attachments();
        let entry = id.and_then(|id| attachments.find_by_id(id));
        let guests = match entry {
            None => self.world.oracle.list_served_guests(),
            Some(entry) => {
                let mut others = attachments.iter_all().filter(|other| other.id != entry.id);
                let is_sole_entry = !others.any(|other| other.client == entry.client);
                let guests = self.guests.iter().filter(|guest| guest.identity == entry.client);
                guests.map(|guest| guest.id).filter(|_| is_sole_entry).collect()
            }
        };
        self.run_detach(id, entry.map(|entry| entry.access), Promise::Detached(guests));
    }

    fn run_detach(&mut self, id: Option<AttachmentId>, access: Option<Access>, promise: Promise) {
        if self.run_command(|record| record.detach_clients(id)) {
            self.last_detach = Some((id, access, promise.clone()));
            self.controller.start_enforcement(id, access, promise, &self.world);
        }
    }

    /// Changes the record as the controller does, and returns whether that succeeded.
    fn run_command(
        &mut self,
        command: impl FnOnce(&mut VolumeRecord) -> Result<(), CommandError>,
    ) -> bool {
        let list_permits = |world: &World| {
            world.metadata.get_record().map_or([false; 2], |record| {
                [record.attachments.is_shared(), !record.migration_gateways.is_empty()]
            })
        };
        let former_permits = list_permits(&self.world);
        let result = self.world.metadata.update_record(command);
        if std::iter::zip(former_permits, list_permits(&self.world)).any(|it| it == (true, false)) {
            self.world.oracle.note_permit_end();
        }
        self.world
            .record_line(format_args!("{result:?}: {:?}", self.world.metadata.get_attachments()));
        result == Some(Ok(()))
    }
}
