//! NBD clients, and the gateways' policy on whom they serve.

use std::time::Duration;

use mirrorvol_core::{
    coordinator::{Coordinator, RequestId},
    record::{Availability, OwnerKind},
};

use super::{Run, Timer, profile::COLD_BLOCK};
use crate::{
    cluster::{Notification, Process},
    content::{BLOCK_SECTORS, SECTOR_BYTES},
    naming::{HostIndex, VolumeIndex},
    oracle::{Operation, OperationKind},
    violation::CheckResult,
};

/// Bounds the time of a run with a deep queue.
const MAX_REQUEST_COUNT: usize = 5000;

pub(super) struct Client {
    pub volume: VolumeIndex,
    /// The gateway, and the connection's id.
    pub connection: Option<(HostIndex, u64)>,
    /// The requests to resend after a reconnect.
    pub unanswered: Vec<Operation>,
}

impl Run {
    /// Connects, or sends a burst of requests.
    pub(super) fn run_client(&mut self, index: usize) -> CheckResult {
        let gap = self.sample_duration(self.profile.max_request_gap);
        self.set_timer(gap + Duration::from_micros(100), Timer::Client(index));
        let Client { volume, connection, .. } = self.clients[index];
        let Some((host, client)) = connection else {
            if self.simulation.get_time() < self.attach_time {
                return Ok(());
            }
            let gateway = self.choose_gateway(volume);
            return self.connect_client(index, gateway, false);
        };
        if self.simulation.cluster.is_releasing(host) {
            return Ok(());
        }
        let free_count = self
            .profile
            .queue_depth
            .saturating_sub(self.simulation.cluster.count_requests(host, client));
        for _ in 0..self.simulation.rng.usize(1..=self.profile.queue_depth).min(free_count) {
            if self.simulation.cluster.get_coordinator(host).is_none()
                || self.request_count == MAX_REQUEST_COUNT
            {
                break;
            }
            self.request_count += 1;
            let operation = self.generate_operation(host);
            self.simulation.submit_operation(host, client, operation)?;
        }
        Ok(())
    }

    pub(super) fn choose_gateway(&mut self, volume: VolumeIndex) -> HostIndex {
        let gateways = self.simulation.cluster.list_hosts(volume, OwnerKind::Gateway);
        gateways[self.simulation.rng.usize(..gateways.len())]
    }

    /// Returns the gateway that owns the volume and whose lease is valid.
    pub(super) fn find_live_gateway(&self, volume: VolumeIndex) -> Option<HostIndex> {
        let cluster = &self.simulation.cluster;
        let is_gateway =
            cluster.get_record(volume).membership.owner.as_ref()?.kind == OwnerKind::Gateway;
        cluster.find_owner(volume).filter(|&host| {
            is_gateway && !self.simulation.is_link_blocked(Process::Metadata, Process::Host(host))
        })
    }

    /// Connects through `gateway`. Without `is_takeover`, it connects through a live owner instead.
    pub(super) fn connect_client(
        &mut self,
        index: usize,
        gateway: HostIndex,
        is_takeover: bool,
    ) -> CheckResult {
        let live_gateway = self.find_live_gateway(self.clients[index].volume);
        let host = live_gateway.filter(|_| !is_takeover).unwrap_or(gateway);
        let simulation = &mut self.simulation;
        if simulation.is_paused(Process::Host(host)) {
            return Ok(());
        }
        simulation.cluster.cancel_departed_clients(host)?;
        self.handle_notifications();
        let is_outdated = self.is_metadata_outdated(self.clients[index].volume);
        let simulation = &mut self.simulation;
        if simulation.cluster.get_coordinator(host).is_none() {
            if is_outdated {
                return Ok(());
            }
            simulation.start_owner(host, None)?;
        }
        if simulation.cluster.is_releasing(host) {
            return Ok(());
        }
        self.connection_count += 1;
        let client = &mut self.clients[index];
        client.connection = Some((host, self.connection_count));
        let size_bytes = self.get_size_bytes(host);
        for operation in std::mem::take(&mut self.clients[index].unanswered) {
            // An owner that missed a resize is already fenced.
            if operation.sectors.end * SECTOR_BYTES <= size_bytes {
                self.simulation.coverage.count_state("request: resent");
                self.simulation.submit_operation(host, self.connection_count, operation)?;
            }
        }
        Ok(())
    }

    /// If the gateway notices, it releases the volume after its last client.
    pub(super) fn disconnect_client(&mut self, index: usize, is_noticed: bool) -> CheckResult {
        let Some((host, id)) = self.clients[index].connection.take() else { return Ok(()) };
        self.simulation
            .trace
            .record_line(self.simulation.get_time(), format_args!("client {id} leaves"));
        self.clients[index].unanswered = self.simulation.cluster.disconnect_client(host, id);
        // A gateway completes a handshake only after it has fenced the previous owner. Until then,
        // only a migration's destination has requests queued, and it does not resend them elsewhere.
        let availability =
            self.simulation.cluster.get_coordinator(host).map(Coordinator::get_availability);
        let has_fenced =
            matches!(availability, Some(Availability::Writable | Availability::ReadOnly));
        if !has_fenced || (is_noticed && !self.simulation.is_paused(Process::Host(host))) {
            self.simulation.cluster.cancel_departed_clients(host)?;
            let is_served =
                |client: &Client| client.connection.is_some_and(|(other, _)| other == host);
            if !self.clients.iter().any(is_served) {
                self.simulation.release_owner(host)?;
            }
        }
        Ok(())
    }

    pub(super) fn handle_notifications(&mut self) {
        for (host, notification) in self.simulation.take_notifications() {
            let Notification::Closed { unanswered, .. } = notification else { continue };
            for client in &mut self.clients {
                if let Some((_, id)) = client.connection.take_if(|(other, _)| *other == host) {
                    let is_own = |(request, _): &&(RequestId, Operation)| request.client == id;
                    let operations = unanswered.iter().filter(is_own);
                    client.unanswered =
                        operations.map(|(_, operation)| operation.clone()).collect();
                }
            }
        }
    }

    fn get_size_bytes(&self, host: HostIndex) -> u64 {
        let coordinator = self.simulation.cluster.get_coordinator(host);
        coordinator.map_or(0, |coordinator| coordinator.get_record().volume.size_bytes)
    }

    fn generate_operation(&mut self, host: HostIndex) -> Operation {
        let sector_count = self.get_size_bytes(host) / SECTOR_BYTES;
        let (cluster, rng) = (&self.simulation.cluster, &mut self.simulation.rng);
        let layout = cluster.get_oracle(cluster.get_host_volume(host)).get_layout();
        let extents = layout.list_extents(sector_count.div_ceil(BLOCK_SECTORS));
        let extent = extents[rng.usize(..extents.len())];
        let kind = match rng.u8(..100) {
            percent if percent < self.profile.read_percent => OperationKind::Read,
            88..92 => OperationKind::ReadAllocation,
            92.. => OperationKind::WriteZeros { keep_allocated: rng.bool() },
            _ => OperationKind::Write,
        };
        let unit = if rng.u8(..100) < self.profile.misaligned_percent { 1 } else { BLOCK_SECTORS };
        let units = extent.first_block * BLOCK_SECTORS / unit
            ..(extent.get_end() * BLOCK_SECTORS).min(sector_count).div_ceil(unit);
        let mut start = if rng.bool() { units.start } else { rng.u64(units.clone()) };
        let mut end = if rng.bool() { units.end } else { rng.u64(start..units.end) + 1 };
        if kind != OperationKind::Write && rng.u8(..8) == 0 {
            let max_extra_count =
                if kind == OperationKind::Read { 40 } else { 400 } * BLOCK_SECTORS / unit;
            start = start.saturating_sub(rng.u64(..max_extra_count));
            end += rng.u64(..max_extra_count);
        }
        let sectors = start * unit..(end * unit).min(sector_count);
        let is_cold = sectors.start < (COLD_BLOCK + 1) * BLOCK_SECTORS
            && COLD_BLOCK * BLOCK_SECTORS < sectors.end
            && self.remaining_disruption_count < self.profile.disruption_count * 3 / 4;
        match kind {
            OperationKind::Write | OperationKind::WriteZeros { .. } if is_cold => {
                Operation { kind: OperationKind::Read, sectors }
            }
            _ if self.request_count == 1 => Operation::from_block(OperationKind::Write, COLD_BLOCK),
            _ => Operation { kind, sectors },
        }
    }
}
