//! The random choice of faults and operator commands.

use std::time::Duration;

use mirrorvol_storage::FileId;

use super::{Run, Timer};
use crate::{
    cluster::{MemberFault, Process},
    naming::{HostIndex, NodeIndex, VolumeIndex, get_node_index},
    simulation::{DISK_BYTES, Fault, NodeDelay, switch_quorum},
    violation::CheckResult,
};

macro_rules! define_disruptions {
    ($($(#[$doc:meta])* $name:ident,)* ; $($(#[$focused_doc:meta])* $focused:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Disruption { $($(#[$doc])* $name,)* $($(#[$focused_doc])* $focused,)* }

        impl Disruption {
            pub const ALL: &[Self] = &[$(Self::$name,)*];

            fn get_name(self) -> &'static str {
                match self {
                    $(Self::$name => concat!("injected: ", stringify!($name)),)*
                    $(Self::$focused => concat!("injected: ", stringify!($focused)),)*
                }
            }
        }
    };
}

define_disruptions! {
    CutPower,
    KillNode,
    ShutDownNode,
    /// The node is killed, and loses power during or soon after its recovery.
    CrashTwice,
    /// Nearly all nodes, and perhaps the owner, at one instant.
    CutPowerEverywhere,
    CrashOwner,
    PauseNode,
    PauseOwner,
    BreakConnection,
    /// Between the owner and one node, in one direction or both.
    StallLink,
    /// Two random sides, in one direction or both.
    Partition,
    /// The owner and its client keep a subset of the nodes, and another gateway takes over.
    SplitOwners,
    CutOffMetadata,
    /// All members of etcd restart, and lose nothing.
    RestartMetadata,
    RestoreMetadata,
    LoseMetadata,
    /// Its disk or its link.
    SlowNode,
    HangDisk,
    FillDisk,
    FailDisk,
    FailReads,
    CorruptBlock,
    /// Blocks and their checksums return to an earlier content.
    RevertBlocks,
    /// The disk confirms writes, and loses, misdirects or later reverts them.
    LoseWrites,
    IsolateLastCopy,
    RollBackMembers,
    WipeDisk,
    RestoreDisk,
    /// One file, or any subset of them.
    RestoreFiles,
    DamageFile,
    Reconnect,
    Takeover,
    /// The owner releases while its clients have requests outstanding.
    Handover,
    ForcePromote,
    Resolve,
    RemoveNode,
    DrainNode,
    Resize,
    SwitchQuorum,
    Scrub,
    /// The second volume, if there is one. The first one may then have its name.
    DeleteVolume,
    // Only a focus enables the following ones. An addition to `ALL` changes the run of every seed.
    ;
    /// Like `SplitOwners`, and the owner keeps a deposed leader of etcd.
    DeposeMetadataLeader,
    DropWatchEvents,
}

impl Disruption {
    /// Returns the disruptions without which this one rarely matters.
    pub fn list_companions(self) -> &'static [Self] {
        match self {
            Self::RestoreDisk | Self::RestoreFiles => &[Self::CrashOwner, Self::StallLink],
            Self::ForcePromote => &[Self::CutPower, Self::Resolve],
            Self::Resolve => &[Self::ForcePromote, Self::StallLink],
            Self::SplitOwners => &[Self::DrainNode],
            Self::IsolateLastCopy | Self::RevertBlocks => &[Self::Scrub],
            Self::LoseWrites => &[Self::KillNode],
            _ => &[],
        }
    }
}

impl Run {
    pub(super) fn inject_disruption(&mut self) -> CheckResult {
        let rng = &mut self.simulation.rng;
        let disruption = *rng.choice(&self.profile.disruptions).expect("a profile has disruptions");
        let volume = rng.usize(..self.simulation.cluster.get_volume_count());
        let (node, owner) = (self.choose_node(volume), self.choose_owner(volume));
        let mut files = self.simulation.list_files(node);
        let file = *self.simulation.rng.choice(&files).unwrap_or(&FileId::Log);
        let is_first_variant = self.simulation.rng.bool();
        self.simulation.coverage.count_state(disruption.get_name());
        let entry = self.schedule.record_disruption(disruption);
        self.simulation
            .trace
            .record_line(self.simulation.get_time(), format_args!("DISRUPTION {entry}"));
        match disruption {
            Disruption::CutPower => self.stop_node(Fault::CutPower(node), node),
            Disruption::KillNode => self.stop_node(Fault::KillNode(node), node),
            Disruption::ShutDownNode => self.hand_off_and_stop_node(node),
            Disruption::CrashTwice => {
                self.simulation.inject_fault(Fault::KillNode(node))?;
                if is_first_variant {
                    let operation_count = self.simulation.rng.u64(..24);
                    return self.stop_node(Fault::InterruptRecovery(node, operation_count), node);
                }
                self.simulation.inject_fault(Fault::StartNode(node))?;
                self.stop_node(Fault::CutPower(node), node)
            }
            Disruption::CutPowerEverywhere => {
                self.cut_power_everywhere(is_first_variant.then_some(owner))
            }
            Disruption::CrashOwner => self.simulation.inject_fault(Fault::CrashHost(owner)),
            Disruption::PauseNode => self.pause_process(Process::Node(node)),
            Disruption::PauseOwner => self.pause_process(Process::Host(owner)),
            Disruption::BreakConnection => {
                let connections: Vec<_> =
                    self.simulation.cluster.network.iterate_connections().collect();
                let fault = self.simulation.rng.choice(connections).map(Fault::BreakConnection);
                fault.map_or(Ok(()), |fault| self.simulation.inject_fault(fault))
            }
            Disruption::StallLink => {
                self.block_links(&[Process::Host(owner)], &[Process::Node(node)])
            }
            Disruption::Partition => {
                let processes =
                    self.simulation.cluster.iterate_processes().chain([Process::Metadata]);
                let (first, second): (Vec<_>, Vec<_>) =
                    processes.partition(|_| self.simulation.rng.bool());
                self.block_links(&first, &second)
            }
            Disruption::SplitOwners => self.split_owners(volume, owner),
            Disruption::CutOffMetadata => {
                let processes = self.simulation.cluster.iterate_processes();
                let hosts: Vec<_> = processes
                    .filter(|&process| is_first_variant || process == Process::Host(owner))
                    .collect();
                self.block_links(&hosts, &[Process::Metadata])
            }
            Disruption::DeposeMetadataLeader => {
                self.inject_member_fault(owner, MemberFault::Deposed)?;
                let nodes = (0..self.simulation.cluster.get_node_count()).filter(|&it| it != node);
                self.block_links(
                    &[Process::Host(owner)],
                    &Vec::from_iter(nodes.map(Process::Node)),
                )?;
                let hosts = self.simulation.cluster.iterate_processes();
                let hosts = hosts.filter(|&it| matches!(it, Process::Host(host) if host != owner));
                self.block_links(&Vec::from_iter(hosts), &[Process::Node(node)])?;
                self.take_over(volume)
            }
            Disruption::DropWatchEvents => {
                self.inject_member_fault(owner, MemberFault::DroppedEvents)
            }
            Disruption::RestartMetadata => {
                self.simulation.cluster.restart_metadata();
                Ok(())
            }
            Disruption::RestoreMetadata => self.schedule_restore(volume),
            Disruption::LoseMetadata => self.lose_metadata(),
            Disruption::SlowNode => {
                let duration = self.sample_duration(self.profile.max_fault_duration) / 16;
                let delay = if is_first_variant {
                    NodeDelay::from_disk(duration)
                } else {
                    NodeDelay::from_link(duration)
                };
                self.inject_temporary_fault(
                    Fault::SetNodeDelay(node, delay),
                    Fault::SetNodeDelay(node, NodeDelay::default()),
                )
            }
            Disruption::HangDisk => self.inject_temporary_fault(
                Fault::SetDiskHung(node, true),
                Fault::SetDiskHung(node, false),
            ),
            Disruption::FillDisk if is_first_variant => self.take_free_space(node),
            Disruption::FillDisk => self.inject_temporary_fault(
                Fault::SetDiskFull(node, true),
                Fault::SetDiskFull(node, false),
            ),
            Disruption::FailDisk if is_first_variant => {
                self.stop_node(Fault::FailNextWrite(node), node)
            }
            Disruption::FailDisk => self.stop_node(Fault::FailNextSync(node), node),
            Disruption::FailReads => self.inject_temporary_fault(
                Fault::SetReadErrorPercent(node, 30),
                Fault::SetReadErrorPercent(node, 0),
            ),
            Disruption::CorruptBlock => {
                let block = self.choose_block(volume);
                let fault = self.generate_corruption(node, volume, block);
                self.simulation.inject_fault(fault)
            }
            Disruption::RevertBlocks => self.revert_blocks(node, volume),
            Disruption::LoseWrites => self.lose_writes(node),
            Disruption::IsolateLastCopy => self.isolate_last_copy(volume),
            Disruption::RollBackMembers => self.schedule_rollbacks(volume),
            Disruption::RestoreDisk => self.restore_backup(node, Fault::RestoreDisk(node)),
            Disruption::RestoreFiles => {
                files.retain(|&other| {
                    other == file || is_first_variant && self.simulation.rng.bool()
                });
                self.restore_backup(node, Fault::RestoreFiles(node, files))
            }
            Disruption::WipeDisk => self.destroy_data(node, Fault::WipeDisk(node)),
            Disruption::DamageFile if is_first_variant => {
                self.destroy_data(node, Fault::CorruptFile(node, file))
            }
            Disruption::DamageFile => self.destroy_data(node, Fault::RemoveFile(node, file)),
            Disruption::Reconnect => {
                let index = self.simulation.rng.usize(..self.clients.len());
                self.disconnect_client(index, is_first_variant)
            }
            Disruption::Takeover => self.take_over(volume),
            Disruption::Handover if self.simulation.is_paused(Process::Host(owner)) => Ok(()),
            Disruption::Handover => self.simulation.release_owner(owner),
            Disruption::ForcePromote => self.force_promote(volume, node),
            Disruption::Resolve => {
                let kept =
                    self.simulation.cluster.get_record(volume).membership.quarantined.first();
                match kept.map(|branch| get_node_index(&branch.node)).filter(|_| is_first_variant) {
                    Some(node) => self.force_promote(volume, node),
                    None => self.resolve_divergence(volume),
                }
            }
            Disruption::RemoveNode => {
                if self.may_lose_node(node) {
                    self.remove_node(node);
                }
                Ok(())
            }
            Disruption::DrainNode => {
                self.drain_node(node);
                Ok(())
            }
            Disruption::SwitchQuorum => {
                self.simulation.update_record(volume, "switch quorum", switch_quorum)
            }
            Disruption::Resize => self.grow_volume(volume),
            Disruption::Scrub => self.simulation.request_scrub(volume),
            Disruption::DeleteVolume => {
                if self.simulation.cluster.get_volume_count() > 1 {
                    self.simulation.delete_volume(1, is_first_variant.then_some(0));
                }
                Ok(())
            }
        }
    }

    /// Prefers the nodes that hold the volume.
    pub(super) fn choose_node(&mut self, volume: VolumeIndex) -> NodeIndex {
        let (cluster, rng) = (&self.simulation.cluster, &mut self.simulation.rng);
        match rng.choice(&cluster.get_record(volume).membership.assignments) {
            Some(assignment) if rng.u8(..10) > 0 => get_node_index(&assignment.node),
            _ => rng.usize(..cluster.get_node_count()),
        }
    }

    pub(super) fn choose_owner(&mut self, volume: VolumeIndex) -> HostIndex {
        self.simulation.cluster.find_owner(volume).unwrap_or_else(|| self.choose_gateway(volume))
    }

    pub(super) fn inject_temporary_fault(&mut self, fault: Fault, end: Fault) -> CheckResult {
        let duration = self.sample_duration(self.profile.max_fault_duration);
        self.set_timer(duration, Timer::Inject(end));
        self.simulation.inject_fault(fault)
    }

    pub(super) fn stop_node(&mut self, fault: Fault, node: NodeIndex) -> CheckResult {
        self.inject_temporary_fault(fault, Fault::StartNode(node))
    }

    /// The stop comes at any point of the handoff, as when its timeout expires.
    fn hand_off_and_stop_node(&mut self, node: NodeIndex) -> CheckResult {
        let max_millis = [0, 5, 50, 2000][self.simulation.rng.usize(..4)];
        let stop_delay = self.sample_duration(Duration::from_millis(max_millis));
        let start_delay = stop_delay + self.sample_duration(self.profile.max_fault_duration);
        self.set_timer(stop_delay, Timer::Inject(Fault::ShutDownNode(node)));
        self.set_timer(start_delay, Timer::Inject(Fault::StartNode(node)));
        self.simulation.inject_fault(Fault::BeginHandoff(node))
    }

    /// Leaves `first_node`, and some others, with no space or with a few blocks above the margin.
    fn take_free_space(&mut self, first_node: NodeIndex) -> CheckResult {
        for node in 0..self.simulation.cluster.get_node_count() {
            let rng = &mut self.simulation.rng;
            if node == first_node || rng.bool() {
                let available_bytes = rng.u64(..2) * (DISK_BYTES / 20 + rng.u64(..64 << 10));
                let [fault, end] =
                    [available_bytes, u64::MAX].map(|bytes| Fault::SetAvailableBytes(node, bytes));
                self.inject_temporary_fault(fault, end)?;
                self.simulation.measure_space(node)?;
            }
        }
        Ok(())
    }

    fn inject_member_fault(&mut self, host: HostIndex, fault: MemberFault) -> CheckResult {
        let [fault, end] = [Some(fault), None].map(|fault| Fault::SetMemberFault(host, fault));
        self.inject_temporary_fault(fault, end)
    }

    fn pause_process(&mut self, process: Process) -> CheckResult {
        self.inject_temporary_fault(
            Fault::SetPaused(process, true),
            Fault::SetPaused(process, false),
        )
    }

    fn cut_power_everywhere(&mut self, owner: Option<HostIndex>) -> CheckResult {
        for node in 0..self.simulation.cluster.get_node_count() {
            if self.simulation.rng.u8(..6) > 0 {
                self.stop_node(Fault::CutPower(node), node)?;
            }
        }
        owner.map_or(Ok(()), |host| self.simulation.inject_fault(Fault::CrashHost(host)))
    }

    fn block_links(&mut self, first: &[Process], second: &[Process]) -> CheckResult {
        let pairs = first.iter().flat_map(|&left| second.iter().map(move |&right| (left, right)));
        let links: Vec<_> = match self.simulation.rng.u8(..4) {
            0 => pairs.collect(),
            1 => pairs.map(|(left, right)| (right, left)).collect(),
            _ => pairs.flat_map(|(left, right)| [(left, right), (right, left)]).collect(),
        };
        self.inject_temporary_fault(Fault::BlockLinks(links.clone()), Fault::UnblockLinks(links))
    }

    fn split_owners(&mut self, volume: VolumeIndex, owner: HostIndex) -> CheckResult {
        let processes = self.simulation.cluster.iterate_processes().chain([Process::Metadata]);
        let (first, second): (Vec<_>, Vec<_>) = processes.partition(|&process| match process {
            Process::Node(_) => self.simulation.rng.u8(..3) == 0,
            _ => process == Process::Host(owner),
        });
        self.block_links(&first, &second)?;
        self.take_over(volume)
    }

    /// Moves the volume's last client to a gateway that displaces even a live owner.
    pub(super) fn take_over(&mut self, volume: VolumeIndex) -> CheckResult {
        let index = self.clients.iter().rposition(|client| client.volume == volume);
        let index = index.expect("each volume has a client");
        self.disconnect_client(index, false)?;
        let gateway = self.choose_gateway(volume);
        self.connect_client(index, gateway, true)
    }

    /// Returns whether every volume keeps an intact member without `node`.
    pub(super) fn may_lose_node(&self, node: NodeIndex) -> bool {
        let cluster = &self.simulation.cluster;
        self.profile.allows_total_loss
            || cluster.list_existing_volumes().into_iter().all(|volume| {
                let members = cluster
                    .get_record(volume)
                    .membership
                    .head
                    .iter()
                    .flat_map(|head| &head.members);
                let mut intact_members =
                    Vec::from_iter(cluster.get_oracle(volume).iterate_intact_members());
                intact_members.retain(|&member| !self.simulation.has_pending_loss(member));
                intact_members != [node] && intact_members.len() == members.count()
            })
    }

    fn restore_backup(&mut self, node: NodeIndex, restore: Fault) -> CheckResult {
        let delay = self.sample_duration(self.profile.max_fault_duration);
        self.set_timer(delay, Timer::DestroyData(node, restore));
        self.simulation.inject_fault(Fault::BackUpDisk(node))
    }

    /// The owner sometimes crashes too, so that nobody remembers the node's position.
    pub(super) fn destroy_data(&mut self, node: NodeIndex, fault: Fault) -> CheckResult {
        if !self.may_lose_node(node) {
            return Ok(());
        }
        self.stop_node(fault, node)?;
        for _ in 0..self.simulation.rng.u8(..3) {
            let operation_count = self.simulation.rng.u64(..32);
            self.simulation.inject_fault(Fault::InterruptRecovery(node, operation_count))?;
        }
        if self.simulation.rng.u8(..3) == 0 {
            let (owner, other) = (self.choose_owner(0), self.choose_node(0));
            self.simulation.inject_fault(Fault::CrashHost(owner))?;
            self.stop_node(Fault::KillNode(other), other)?;
            self.simulation.inject_fault(Fault::StartNode(node))?;
        }
        Ok(())
    }
}
