//! Disruptions that damage stored data without an error, alone and in the combinations that leave
//! one valid copy.

use std::time::Duration;

use mirrorvol_core::block::iterate_blocks;
use mirrorvol_storage::{
    FileId,
    simulated::{SilentFaultKind, SilentFaults},
};

use super::{Run, Timer, profile::COLD_BLOCK};
use crate::{
    naming::{NodeIndex, VolumeIndex},
    simulation::{Corruption, Fault},
    violation::CheckResult,
};

impl Run {
    pub(super) fn choose_block(&mut self, volume: VolumeIndex) -> u64 {
        let layout = self.simulation.cluster.get_oracle(volume).get_layout();
        let mut blocks = Vec::from_iter(iterate_blocks(&layout.list_extents(u64::MAX)));
        blocks.extend(self.simulation.cluster.get_oracle(volume).list_snapshot_blocks());
        let rng = &mut self.simulation.rng;
        if rng.bool() { COLD_BLOCK } else { blocks[rng.usize(..blocks.len())] }
    }

    pub(super) fn generate_corruption(
        &mut self,
        node: NodeIndex,
        volume: VolumeIndex,
        block: u64,
    ) -> Fault {
        let corruption = match self.simulation.rng.u8(..9) {
            0 => Corruption::ChecksumBit,
            1 => Corruption::ChecksumSector,
            2 => Corruption::ChecksumValue(0),
            3 => Corruption::ChecksumValue(self.simulation.rng.u128(..)),
            _ => Corruption::DataBit,
        };
        Fault::CorruptBlock { node, volume, block, corruption }
    }

    pub(super) fn revert_blocks(&mut self, node: NodeIndex, volume: VolumeIndex) -> CheckResult {
        let delay = self.sample_duration(self.profile.max_fault_duration);
        for _ in 0..self.simulation.rng.u8(1..=8) {
            let (block, corruption) = (self.choose_block(volume), Corruption::Revert);
            let fault = Fault::CorruptBlock { node, volume, block, corruption };
            self.set_timer(delay, Timer::Inject(fault));
        }
        self.simulation.inject_fault(Fault::BackUpDisk(node))
    }

    /// Affects one write or many, to one file, a few or all.
    pub(super) fn lose_writes(&mut self, node: NodeIndex) -> CheckResult {
        use SilentFaultKind::{Lost, Misdirected, Reverted};
        let mut files = self.simulation.list_files(node);
        if !self.may_lose_node(node) {
            files.retain(|file| matches!(file, FileId::Image(_)));
        }
        let rng = &mut self.simulation.rng;
        rng.shuffle(&mut files);
        files.truncate([1, 2, 4, usize::MAX][rng.usize(..4)]);
        let faults = SilentFaults {
            kind: [Lost, Misdirected, Reverted][rng.usize(..3)],
            files,
            percent: [20, 100][rng.usize(..2)],
            remaining_count: [1, 4, u64::MAX][rng.usize(..3)],
        };
        self.inject_temporary_fault(
            Fault::StartSilentFaults(node, faults),
            Fault::EndSilentFaults(node),
        )
    }

    /// One member is absent for long, and each other one loses its disk or the cold block.
    pub(super) fn isolate_last_copy(&mut self, volume: VolumeIndex) -> CheckResult {
        let Some([absent, corrupt, third]) = self.shuffle_members(volume) else { return Ok(()) };
        let delay = self.sample_duration(self.profile.max_disruption_gap);
        let fault = self.generate_corruption(corrupt, volume, COLD_BLOCK);
        self.set_timer(delay, Timer::Inject(fault));
        let timer = match self.simulation.rng.u8(..3) {
            0 => Timer::Inject(self.generate_corruption(third, volume, COLD_BLOCK)),
            _ => Timer::DestroyData(third, Fault::WipeDisk(third)),
        };
        self.set_timer(delay, timer);
        let absence = delay + self.sample_duration(self.profile.max_disruption_gap * 8);
        self.set_timer(absence, Timer::Inject(Fault::StartNode(absent)));
        self.simulation.inject_fault(Fault::KillNode(absent))
    }

    /// Takes the copies of the disks to which `roll_back_members` later returns.
    pub(super) fn schedule_rollbacks(&mut self, volume: VolumeIndex) -> CheckResult {
        let delay = self.sample_duration(self.profile.max_disruption_gap);
        self.set_timer(delay, Timer::RollBackMembers(volume));
        // A majority continues without this member, which then lags as if it were an old copy.
        if self.simulation.cluster.get_record(volume).has_majority_head()
            && self.simulation.rng.bool()
        {
            let node = self.choose_node(volume);
            self.stop_node(Fault::KillNode(node), node)?;
        }
        (0..self.simulation.cluster.get_node_count())
            .try_for_each(|node| self.simulation.inject_fault(Fault::BackUpDisk(node)))
    }

    /// The owner and all members crash. One member keeps its writes, and starts last or damaged.
    pub(super) fn roll_back_members(&mut self, volume: VolumeIndex) -> CheckResult {
        let Some([first, second, survivor]) = self.shuffle_members(volume) else { return Ok(()) };
        let owner = self.choose_owner(volume);
        let files = self.simulation.list_files(survivor);
        let rng = &mut self.simulation.rng;
        let faults = [
            Fault::CrashHost(owner),
            Fault::RestoreDisk(first),
            if rng.bool() { Fault::RestoreDisk(second) } else { Fault::WipeDisk(second) },
            match rng.choice(files).filter(|_| rng.bool()) {
                Some(file) => Fault::CorruptFile(survivor, file),
                None => Fault::CutPower(survivor),
            },
            Fault::StartNode(first),
            Fault::StartNode(second),
        ];
        let delay =
            self.sample_duration(self.profile.max_fault_duration.max(Duration::from_secs(1)));
        self.set_timer(delay, Timer::Inject(Fault::StartNode(survivor)));
        faults.into_iter().try_for_each(|fault| self.simulation.inject_fault(fault))
    }

    /// Returns `None` unless the head has three intact members.
    pub(super) fn shuffle_members(&mut self, volume: VolumeIndex) -> Option<[NodeIndex; 3]> {
        let oracle = self.simulation.cluster.get_oracle(volume);
        let mut members = Vec::from_iter(oracle.iterate_intact_members());
        self.simulation.rng.shuffle(&mut members);
        members.try_into().ok()
    }
}
