//! What clients, gateways and operators do. Each command is traced.

use std::time::Duration;

use mirrorvol_core::{
    coordinator::{IoError, IoReply, RequestId},
    ended_owner::build_release,
    lineage::WriteQuorum,
    record::{Owner, OwnerKind, VolumeRecord},
};

use mirrorvol_policy::assessment::is_marked_outdated;

use super::Simulation;
use crate::{
    cluster::{Notification, Process},
    descriptions::describe_record,
    naming::{HostIndex, NodeIndex, VolumeIndex, get_host_name},
    oracle::Operation,
    violation::CheckResult,
};

/// The connection id of `execute_operation`.
pub const SCRIPT_CLIENT: u64 = 0;
pub const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

pub fn switch_quorum(record: &mut VolumeRecord) {
    record.specification.write_quorum = match record.specification.write_quorum {
        WriteQuorum::All => WriteQuorum::Majority,
        WriteQuorum::Majority => WriteQuorum::All,
    };
}

impl Simulation {
    pub fn start_owner(
        &mut self,
        host: HostIndex,
        promoted_node: Option<NodeIndex>,
    ) -> CheckResult {
        let line = format_args!("host{host} starts a takeover, promoting {promoted_node:?}");
        self.trace.record_line(self.cluster.now, line);
        self.cluster.start_owner(host, promoted_node)
    }

    pub fn start_owner_with_change(
        &mut self,
        host: HostIndex,
        changed: VolumeRecord,
    ) -> CheckResult {
        let line = format_args!("host{host} starts a takeover with {:?}", changed.snapshots.revert);
        self.trace.record_line(self.cluster.now, line);
        self.cluster.start_owner_with_change(host, changed)
    }

    pub fn release_owner(&mut self, host: HostIndex) -> CheckResult {
        self.trace.record_line(self.cluster.now, format_args!("host{host} releases"));
        self.cluster.release_owner(host)
    }

    /// Runs the gateways' periodic check for a record that names one of their ended owners.
    pub fn release_ended_owner(&mut self, volume: VolumeIndex) -> CheckResult {
        let cluster = &self.cluster;
        let has_ended = |owner: &Owner| {
            cluster.find_owner(volume).is_none()
                && cluster.list_hosts(volume, OwnerKind::Gateway).into_iter().any(|host| {
                    owner.name == get_host_name(host)
                        && (owner.kind, owner.incarnation) == cluster.get_host_identity(host)
                        && self.reaches_metadata(Process::Host(host))
                })
        };
        match build_release(cluster.get_record(volume), has_ended) {
            Some(released) if !cluster.is_marked_outdated && !cluster.is_metadata_full => self
                .update_record(volume, "release ended owner", |record| {
                    *record = VolumeRecord { version: record.version, ..released };
                }),
            _ => Ok(()),
        }
    }

    /// Has the gateways answer the acked position requests. An answer without an acked position is
    /// the least safe one, so no fault delays it.
    pub(super) fn answer_acked_position_requests(&mut self) -> CheckResult {
        for volume in 0..self.cluster.get_volume_count() {
            if let Some((host, acked_position)) = self.cluster.find_acked_position_answer(volume)
                && let process = Process::Host(host)
                && (acked_position.is_none()
                    || (self.reaches_metadata(process) && !self.is_paused(process)))
            {
                self.update_record(volume, "answer acked position request", |record| {
                    record.add_final_acked_position(&get_host_name(host), acked_position);
                })?;
            }
        }
        Ok(())
    }

    /// Has each gateway without an owner add its saved acked position to the record.
    pub fn publish_saved_acked_positions(&mut self, volume: VolumeIndex) -> CheckResult {
        for host in self.cluster.list_hosts(volume, OwnerKind::Gateway) {
            if self.cluster.get_coordinator(host).is_none()
                && self.reaches_metadata(Process::Host(host))
                && !self.cluster.is_marked_outdated
                && !self.cluster.is_metadata_full
                && !is_marked_outdated(self.cluster.get_record(volume))
                && let Some(acked_position) = self.cluster.take_saved_acked_position(host)
                && self.cluster.get_record(volume).clone().add_saved_acked_position(acked_position)
            {
                self.update_record(volume, "publish acked position", |it| {
                    _ = it.add_saved_acked_position(acked_position)
                })?;
            }
        }
        Ok(())
    }

    pub fn update_record(
        &mut self,
        volume: VolumeIndex,
        command: &str,
        update: impl FnOnce(&mut VolumeRecord),
    ) -> CheckResult {
        let result = self.cluster.update_record(volume, update);
        let record = describe_record(self.cluster.get_record(volume));
        self.trace.record_line(self.cluster.now, format_args!("COMMAND {command}: {record}"));
        result
    }

    /// With a `successor`, the deleted volume's owners find that volume's record under their name.
    pub fn delete_volume(&mut self, volume: VolumeIndex, successor: Option<VolumeIndex>) {
        self.trace.record_line(self.cluster.now, format_args!("COMMAND delete v{volume}"));
        self.cluster.delete_record(volume, successor);
    }

    pub fn request_scrub(&mut self, volume: VolumeIndex) -> CheckResult {
        self.update_record(volume, "scrub", |record| record.specification.scrub_request += 1)
    }

    /// Resolves a divergence in favor of the head.
    pub fn discard_quarantined(&mut self, volume: VolumeIndex) -> CheckResult {
        self.update_record(volume, "resolve", |record| {
            record.membership.discards = record.membership.quarantined.clone()
        })
    }

    pub fn submit_operation(
        &mut self,
        host: HostIndex,
        client: u64,
        operation: Operation,
    ) -> CheckResult<RequestId> {
        let id = self.cluster.submit_operation(host, client, operation.clone());
        self.trace
            .record_line(self.cluster.now, format_args!("host{host}: {id:?} is {operation:?}"));
        self.request_flush(Process::Host(host))?;
        Ok(id)
    }

    /// Returns `None` if the request is still outstanding after five seconds, or was dropped.
    pub fn wait_for_reply(
        &mut self,
        id: RequestId,
    ) -> CheckResult<Option<Result<IoReply, IoError>>> {
        let limit = self.cluster.now + REPLY_TIMEOUT;
        loop {
            self.collect_outputs();
            let reply =
                self.notifications.iter().find_map(|(_, notification)| match notification {
                    Notification::Completed { id: completed, result } if *completed == id => {
                        Some(result)
                    }
                    _ => None,
                });
            if let Some(result) = reply {
                return Ok(Some(result.clone()));
            }
            if !self.run_step(limit)? {
                return Ok(None);
            }
        }
    }

    pub fn execute_operation(
        &mut self,
        host: HostIndex,
        operation: Operation,
    ) -> CheckResult<Option<Result<IoReply, IoError>>> {
        let id = self.submit_operation(host, SCRIPT_CLIENT, operation)?;
        self.wait_for_reply(id)
    }

    pub fn take_notifications(&mut self) -> Vec<(HostIndex, Notification)> {
        self.collect_outputs();
        std::mem::take(&mut self.notifications)
    }
}
