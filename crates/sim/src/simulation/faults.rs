//! The faults that can be injected, and their ends.

use mirrorvol_core::store::{Store, StoreHealth};
use mirrorvol_storage::{FileId, SimulatedDisk, simulated::SilentFaults};

use super::{Corruption, NodeDelay, Simulation};
use crate::{
    cluster::{Connection, MemberFault, Process},
    naming::{HostIndex, NodeIndex, VolumeIndex},
    oracle::DataLoss,
    violation::CheckResult,
};

#[derive(Clone, Debug)]
pub enum Fault {
    /// Unsynced sectors are lost, torn or reordered.
    CutPower(NodeIndex),
    /// Unsynced sectors stay visible, and unsynced.
    KillNode(NodeIndex),
    /// Starts a planned stop, which `ShutDownNode` or another fault must end.
    BeginHandoff(NodeIndex),
    /// Stops the node cleanly, and checks that its raw images are complete.
    ShutDownNode(NodeIndex),
    /// Starts a stopped node, and cuts its power after this many disk operations of its recovery.
    InterruptRecovery(NodeIndex, u64),
    /// Also restarts a node whose disk has failed.
    StartNode(NodeIndex),
    CrashHost(HostIndex),
    SetPaused(Process, bool),
    /// Stalls the messages from each first process to each second one.
    BlockLinks(Vec<(Process, Process)>),
    UnblockLinks(Vec<(Process, Process)>),
    BreakConnection(Connection),
    SetMemberFault(HostIndex, Option<MemberFault>),
    SetNodeDelay(NodeIndex, NodeDelay),
    SetDiskHung(NodeIndex, bool),
    /// The disk completes only reads, so the node answers them although no new write is durable.
    SetWritesHung(NodeIndex, bool),
    /// Another program takes all free space, and every byte that the node frees.
    SetDiskFull(NodeIndex, bool),
    /// Another program takes or returns space once, so that at most this much is left.
    SetAvailableBytes(NodeIndex, u64),
    FailNextWrite(NodeIndex),
    FailNextSync(NodeIndex),
    SetReadErrorPercent(NodeIndex, u8),
    CorruptBlock {
        node: NodeIndex,
        volume: VolumeIndex,
        block: u64,
        corruption: Corruption,
    },
    StartSilentFaults(NodeIndex, SilentFaults),
    /// Also reverts the writes that were selected for that.
    EndSilentFaults(NodeIndex),
    /// Takes a crash-consistent copy of the disk.
    BackUpDisk(NodeIndex),
    /// This and the following faults cut the node's power first.
    RestoreDisk(NodeIndex),
    /// Like `RestoreDisk`, and the replaced disk becomes the copy.
    SwapDisk(NodeIndex),
    RestoreFiles(NodeIndex, Vec<FileId>),
    CorruptFile(NodeIndex, FileId),
    RemoveFile(NodeIndex, FileId),
    WipeDisk(NodeIndex),
}

impl Simulation {
    pub fn inject_fault(&mut self, fault: Fault) -> CheckResult {
        self.trace.record_line(self.cluster.now, format_args!("FAULT {fault:?}"));
        self.verify_changed_blocks();
        match fault {
            Fault::CutPower(node) => self.cut_power(node)?,
            Fault::KillNode(node) => self.kill_node(node)?,
            Fault::BeginHandoff(node) => {
                self.cluster.begin_handoff(node);
                self.drive_node(node)?;
            }
            Fault::ShutDownNode(node) => {
                self.shut_down_storage(node)?;
                self.kill_node(node)?;
            }
            Fault::InterruptRecovery(node, operation_count) => {
                self.interrupt_recovery(node, operation_count)
            }
            Fault::StartNode(node) => {
                if self.has_failed_disk(node) {
                    self.kill_node(node)?;
                }
                self.start_node(node)?;
            }
            Fault::CrashHost(host) => {
                self.monitors.remove(&host);
                self.paused_processes.remove(&Process::Host(host));
                self.cluster.crash_host(host, |count| self.rng.usize(..=count));
            }
            Fault::SetPaused(process, true) => _ = self.paused_processes.insert(process),
            Fault::SetPaused(process, false) => _ = self.paused_processes.remove(&process),
            Fault::BlockLinks(links) => self.blocked_links.extend(links),
            Fault::UnblockLinks(links) => self.blocked_links.retain(|link| !links.contains(link)),
            Fault::BreakConnection(connection) => {
                self.cluster.network.break_connection(connection, |count| self.rng.usize(..=count));
            }
            Fault::SetMemberFault(host, fault) => self.cluster.set_member_fault(host, fault),
            Fault::SetNodeDelay(node, delay) => self.machines[node].delay = delay,
            Fault::SetDiskHung(node, is_hung) => self.machines[node].is_disk_hung = is_hung,
            Fault::SetWritesHung(node, is_hung) => self.machines[node].are_writes_hung = is_hung,
            Fault::SetDiskFull(node, is_full) => {
                self.machines[node].disk.faults.is_full = is_full;
                self.machines[node].has_lost_reserve |= is_full;
                self.update_space_shortage(node);
            }
            Fault::SetAvailableBytes(node, available_bytes) => {
                let machine = &mut self.machines[node];
                machine.has_lost_reserve |= machine.disk.is_released_space_unused()
                    && available_bytes < machine.disk.get_available_bytes();
                machine.disk.set_available_bytes(available_bytes);
                machine.has_foreign_data = available_bytes < u64::MAX;
                self.update_space_shortage(node);
            }
            Fault::FailNextWrite(node) => self.machines[node].disk.faults.fail_next_write = true,
            Fault::FailNextSync(node) => self.machines[node].disk.faults.fail_next_sync = true,
            Fault::SetReadErrorPercent(node, percent) => {
                self.machines[node].disk.faults.read_error_percent = percent;
                self.cluster
                    .iterate_oracles_mut()
                    .for_each(|it| it.set_read_errors(node, percent > 0));
            }
            Fault::CorruptBlock { node, volume, block, corruption } => {
                self.corrupt_block(node, volume, block, corruption);
                self.record_silent_damage(node);
            }
            Fault::StartSilentFaults(node, faults) => {
                self.machines[node].disk.faults.silent = Some(faults)
            }
            Fault::EndSilentFaults(node) => {
                let disk = &mut self.machines[node].disk;
                disk.faults.silent = None;
                disk.revert_writes();
                self.record_silent_damage(node);
            }
            Fault::BackUpDisk(node) => {
                self.witnesses.model.back_up_disk(node);
                let machine = &mut self.machines[node];
                let backup = machine.backup.insert(machine.disk.clone());
                backup.faults.silent = None;
                backup.cut_power();
            }
            Fault::SwapDisk(node) => {
                let backup = self.machines[node].backup.take();
                self.inject_fault(Fault::BackUpDisk(node))?;
                let replaced = std::mem::replace(&mut self.machines[node].backup, backup);
                self.inject_fault(Fault::RestoreDisk(node))?;
                self.machines[node].backup = replaced;
            }
            Fault::RestoreDisk(node) => {
                if let Some(backup) = self.machines[node].backup.clone() {
                    self.lose_data(node, DataLoss::Rollback)?;
                    self.replace_disk(node, backup);
                    self.witnesses.model.restore_disk(node);
                }
            }
            Fault::RestoreFiles(node, files) => {
                if let Some(backup) = self.machines[node].backup.clone() {
                    for file in files {
                        self.restore_file(node, file, &backup)?;
                    }
                }
            }
            Fault::CorruptFile(node, file) => {
                self.damage_file(node, file, |disk| _ = disk.corrupt_file(file))?
            }
            Fault::RemoveFile(node, file) => {
                self.damage_file(node, file, |disk| disk.remove_file(file))?
            }
            Fault::WipeDisk(node) => {
                self.lose_data(node, DataLoss::Detectable)?;
                let disk = super::machine::create_disk(self.rng.u64(..), self.disk_bytes);
                self.replace_disk(node, disk);
                self.witnesses.model.wipe_disk(node);
            }
        }
        self.unpark_steps();
        Ok(())
    }

    /// Ends every fault, and starts every node. A disk that the engine refuses is replaced.
    pub fn heal_faults(&mut self) -> CheckResult {
        self.trace.record_line(self.cluster.now, format_args!("ALL FAULTS END"));
        self.blocked_links.clear();
        self.paused_processes.clear();
        self.cluster.end_member_faults();
        self.hold_messages(None);
        self.end_delays();
        for node in 0..self.machines.len() {
            let machine = &mut self.machines[node];
            (machine.is_disk_hung, machine.delay, machine.disk.faults) = Default::default();
            machine.disk.set_available_bytes(u64::MAX);
            (machine.are_writes_hung, machine.has_foreign_data) = (false, false);
            self.measure_space(node)?;
            self.inject_fault(Fault::StartNode(node))?;
            if self.cluster.get_node(node).is_none() {
                self.inject_fault(Fault::WipeDisk(node))?;
                self.inject_fault(Fault::StartNode(node))?;
            }
        }
        Ok(())
    }

    pub fn list_files(&self, node: NodeIndex) -> Vec<FileId> {
        self.machines[node].disk.get_file_ids()
    }

    pub fn has_failed_disk(&self, node: NodeIndex) -> bool {
        let health = self.cluster.get_node(node).map(|node| node.get_store().get_health());
        matches!(health, Some(StoreHealth::Failed(_)))
    }

    fn kill_node(&mut self, node: NodeIndex) -> CheckResult {
        self.paused_processes.remove(&Process::Node(node));
        self.machines[node].disk.kill_process();
        self.cluster.stop_node(node, |count| self.rng.usize(..=count))?;
        self.record_silent_damage(node);
        Ok(())
    }

    pub(super) fn cut_power(&mut self, node: NodeIndex) -> CheckResult {
        self.kill_node(node)?;
        self.machines[node].disk.cut_power();
        Ok(())
    }

    fn lose_data(&mut self, node: NodeIndex, loss: DataLoss) -> CheckResult {
        self.cut_power(node)?;
        self.cluster.iterate_oracles_mut().for_each(|oracle| oracle.record_data_loss(node, loss));
        Ok(())
    }

    fn replace_disk(&mut self, node: NodeIndex, mut disk: SimulatedDisk) {
        disk.faults = Default::default();
        disk.set_available_bytes(u64::MAX);
        self.machines[node].disk = disk;
        self.machines[node].is_disk_new = true;
        self.machines[node].has_foreign_data = false;
    }
}
