//! The kinds of faults, and their seeded schedule.
//!
//! A round is one scenario, or up to three overlapping faults on different targets. Each fault
//! ends by itself, and then the cluster must recover without an operator. To stay within the
//! fault model, a round starts from three replicas in sync if it destroys data.

mod clones;
mod divergence;
mod operator;
mod processes;
mod restarts;
mod resyncs;
mod reverts;
mod scenarios;
mod site;
mod storage;

use std::{
    sync::atomic::Ordering,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use clap::ValueEnum;
use fastrand::Rng;
use mirrorvol_bench::local_cluster::Process;
use serde::Serialize;

pub use self::site::SiteRecovery;
use crate::{
    cluster::get_names,
    disk::DiskFault,
    run::{Run, VolumeSlot},
};

/// Later resyncs and scrubs repair a difference between replicas, and would hide it.
const FAULTS_PER_COMPARISON: usize = 25;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    KillNode,
    KillGateway,
    /// SIGKILL to the controller, or to some or all etcd members
    KillControlPlane,
    /// SIGTERM to a gateway or to nodes
    Stop,
    /// SIGTERM to nodes, and SIGKILL during their handoff
    InterruptedStop,
    ReloadGateway,
    /// SIGKILL to the old or the new process during a gateway's reload
    InterruptedReload,
    PauseNode,
    PauseGateway,
    PauseControlPlane,
    Partition,
    OneWayPartition,
    /// Of one node, of a rack or of all nodes, during a disk operation
    PowerLoss,
    /// The disks of some nodes, or the links to them, are 10 ms to 2 s slower
    SlowNode,
    HungDisk,
    FullDisk,
    ReadErrors,
    WriteErrors,
    SyncErrors,
    EmptyDisk,
    /// A copy of a whole data directory is restored
    OldDisk,
    /// One file of a node is restored from a copy, deleted or corrupted
    DamagedFile,
    RemoveNode,
    Takeover,
    Migration,
    Resize,
    /// Every volume gets a random write quorum
    SwitchQuorum,
    Scrub,
    Drain,
    /// A volume's clients disconnect for a while
    Detach,
    /// A volume is deleted and created again
    Recreate,
    /// A further connection sends large writes, reads and trims without pauses
    BulkLoad,
    // This kind and all later ones are scenarios.
    /// Only a rack that missed writes is running
    StaleRackAlone,
    /// Only a rack that was restored from a copy inside the head generation is running
    OldRackAlone,
    /// A gateway and a rack are cut off together, and the other gateway takes over
    SplitBrain,
    /// A stale replica is promoted; the others must be quarantined intact until a choice
    Divergence,
    /// Two racks lose their disks
    TwoRacksWiped,
    /// A rack loses power while it prepares generations, and returns to resync all its replicas
    GenerationPowerLoss,
    /// While a rack is down, a node loses power between the files of a checkpoint
    BitmapPowerLoss,
    /// The targets and sources of a rack's resyncs are killed, lose power or are slow during installs
    InterruptedResync,
    /// The owner, the command or the nodes fail during reverts and a delta import
    InterruptedRevert,
    /// Each rack restarts and the gateways are reloaded. No client may lose its connection
    RollingRestart,
    /// Each volume is replaced by a clone of itself, and other faults strike during the copies
    CloneCopy,
    // This kind and all later ones are power losses of the whole site.
    /// The site loses power, and one node stays down until `cluster recover`. Needs --racks 4 or more
    SiteWithoutNode,
    /// The same with one rack
    SiteWithoutRack,
    /// The same with one gateway
    SiteWithoutGateway,
}

use FaultKind::*;

impl FaultKind {
    pub fn needs_fuse(self) -> bool {
        matches!(self, PowerLoss | HungDisk | FullDisk | ReadErrors | WriteErrors | SyncErrors)
            || matches!(self, GenerationPowerLoss | BitmapPowerLoss | InterruptedResync)
            || self == InterruptedRevert
            || self.is_site_power_loss()
    }

    /// A site power loss needs volumes that lack a replica in some rack. The other scenarios need
    /// a replica of each volume in every rack.
    pub fn supports_rack_count(self, rack_count: u8) -> bool {
        !self.is_scenario() || self.is_site_power_loss() == (rack_count > 3)
    }

    fn is_site_power_loss(self) -> bool {
        self >= SiteWithoutNode
    }

    fn is_scenario(self) -> bool {
        self >= StaleRackAlone
    }

    fn destroys_data(self) -> bool {
        matches!(self, EmptyDisk | OldDisk | DamagedFile | RemoveNode)
    }
}

/// One fault with its targets, which no other fault of its round has.
struct Fault<'a> {
    run: &'a Run,
    kind: FaultKind,
    targets: Vec<&'a Process>,
    volume: &'a VolumeSlot,
    random: Rng,
}

/// What the faults of a round have not taken yet.
struct FreeTargets<'a> {
    processes: Vec<&'a Process>,
    volumes: Vec<&'a VolumeSlot>,
}

impl<'a> FreeTargets<'a> {
    /// Returns `None` if `kind` lacks a free target.
    fn plan_fault(&mut self, run: &'a Run, kind: FaultKind, random: &mut Rng) -> Option<Fault<'a>> {
        let rack = format!("rack-{}", random.u8(..run.options.racks));
        let nodes =
            [("node", 1), ("node", 1), ("node", 2), (&rack, usize::MAX), ("node", usize::MAX)];
        let control_plane = [("controller", 1), ("etcd", 1), ("etcd", 2), ("etcd", 3)];
        let selections = match kind {
            KillNode | PauseNode | SlowNode | PowerLoss | InterruptedStop => &nodes[..],
            HungDisk | FullDisk | WriteErrors | SyncErrors => &nodes[..],
            KillGateway | PauseGateway | ReloadGateway => {
                &[("gateway", 1), ("gateway", 1), ("gateway", 2)]
            }
            InterruptedReload => &[("gateway", 1)],
            KillControlPlane | PauseControlPlane => &control_plane,
            Stop => &[("gateway", 1), ("node", 1), (&rack, usize::MAX)],
            ReadErrors | EmptyDisk | OldDisk | DamagedFile | RemoveNode | Drain => &nodes[..1],
            _ => &[("", 0)],
        };
        let (selector, count) = *random.choice(selections)?;
        let mut targets = self.processes.clone();
        targets.retain(|it| it.role == selector || it.rack.as_deref() == Some(selector));
        random.shuffle(&mut targets);
        targets.truncate(count);
        if targets.is_empty() && count > 0 {
            return None;
        }
        let volume = self.volumes.pop()?;
        self.processes.retain(|process| !get_names(&targets).contains(&process.name.as_str()));
        Some(Fault { run, kind, targets, volume, random: random.fork() })
    }
}

impl Run {
    pub(crate) fn inject_rounds(&self, random: &mut Rng) -> Result<()> {
        let (options, start) = (&self.options, Instant::now());
        let mut kinds = options.list_fault_kinds()?;
        // After file damage the audit counters prove nothing, so it is confined to the last third.
        let mut late_kind = kinds
            .iter()
            .position(|it| *it == DamagedFile)
            .filter(|_| kinds.len() > 1)
            .map(|index| kinds.remove(index));
        let (mut queue, mut fault_count, mut last_comparison) = (Vec::new(), 0, 0);
        let mut former_format = options.cluster_format;
        self.wait_for_writes()?;
        loop {
            let progress = (fault_count as f64 / options.fault_count as f64)
                .min(start.elapsed().div_duration_f64(options.duration));
            if progress >= 1.0 {
                return self.wait_for_recovery();
            }
            if let Some(kind) = late_kind.take_if(|_| progress > 0.66) {
                kinds.push(kind);
                queue.push(kind);
                self.compare_replicas_and_resume(random)?;
            }
            if fault_count >= last_comparison + FAULTS_PER_COMPARISON {
                self.compare_replicas_and_resume(random)?;
                last_comparison = fault_count;
            }
            if queue.is_empty() {
                queue = kinds.clone();
                random.shuffle(&mut queue);
            }
            let round = self.plan_round(&mut queue, random);
            fault_count += round.len();
            let finalizes = former_format.take_if(|_| progress > 0.4).is_some();
            thread::scope(|scope| {
                let finalization = finalizes.then(|| scope.spawn(|| self.finalize_upgrade()));
                self.inject_round(round, random.bool())?;
                finalization.map_or(Ok(()), |it| it.join().expect("the finalization panicked"))
            })?;
        }
    }

    /// Takes at least one kind from the end of `queue`.
    fn plan_round(&self, queue: &mut Vec<FaultKind>, random: &mut Rng) -> Vec<Fault<'_>> {
        let processes = self.cluster.get_processes().iter().collect();
        let mut free = FreeTargets { processes, volumes: self.volumes.iter().collect() };
        random.shuffle(&mut free.volumes);
        let mut round: Vec<Fault> = Vec::new();
        for _ in 0..random.u8(1..=3).max(random.u8(1..=3)) {
            let Some(&kind) = queue.last() else { break };
            let has_conflict = round.iter().any(|Fault { kind: other, .. }| {
                kind.is_scenario()
                    || other.is_scenario()
                    || kind.destroys_data() && other.destroys_data()
            });
            let fault = if has_conflict { None } else { free.plan_fault(self, kind, random) };
            let Some(fault) = fault else { break };
            round.push(fault);
            queue.pop();
        }
        round
    }

    /// Without `waits_for_recovery`, the round may start while the last one's resyncs are running.
    fn inject_round(&self, round: Vec<Fault>, waits_for_recovery: bool) -> Result<()> {
        let needs_redundancy =
            |fault: &Fault| fault.kind.is_scenario() || fault.kind.destroys_data();
        if waits_for_recovery || round.iter().any(needs_redundancy) {
            self.wait_for_recovery()?;
        }
        thread::scope(|scope| {
            let threads: Vec<_> =
                round.into_iter().map(|fault| scope.spawn(|| fault.inject_and_log())).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a fault panicked"))
        })
    }

    fn compare_replicas_and_resume(&self, random: &mut Rng) -> Result<()> {
        self.wait_for_recovery()?;
        self.count_effect("compared_exports", self.compare_replicas(false)?);
        self.volumes.iter().for_each(|slot| slot.start_clients(random));
        Ok(())
    }

    fn wait_for_recovery(&self) -> Result<()> {
        let start = Instant::now();
        self.wait_for_writes()?;
        self.wait_until_healthy()?;
        self.cluster.restarted_servers.lock().clear();
        // A corrupt block of an image is found only when it is read.
        if self.has_latent_corruption.swap(false, Ordering::SeqCst) {
            for slot in &self.volumes {
                self.retry_command(&["volume", "scrub", &slot.name, "--wait"])?;
            }
            return self.wait_for_recovery();
        }
        self.recorder.record_note(format!("recovered in {} ms", start.elapsed().as_millis()));
        Ok(())
    }
}

impl Fault<'_> {
    fn inject_and_log(mut self) -> Result<()> {
        thread::sleep(self.choose_duration() / 4);
        let description = format!("{:?} {:?}", self.kind, get_names(&self.targets));
        self.record_note(format_args!("starts on {:?}", get_names(&self.targets)));
        self.inject_fault().with_context(|| description)?;
        self.record_note("ends");
        *self.run.fault_counts.lock().entry(self.kind).or_default() += 1;
        Ok(())
    }

    fn inject_fault(&mut self) -> Result<()> {
        match self.kind {
            KillNode | KillGateway | KillControlPlane => self.kill_targets(),
            Stop => self.stop_targets(),
            InterruptedStop => self.interrupt_stop(),
            ReloadGateway => self.reload_targets(),
            InterruptedReload => self.interrupt_reload(),
            PauseNode | PauseGateway | PauseControlPlane => self.pause_targets(),
            Partition => self.partition_network(false),
            OneWayPartition => self.partition_network(true),
            PowerLoss => self.interrupt_power(),
            SlowNode => self.delay_targets(),
            HungDisk => self.impair_disks(DiskFault::Hang),
            FullDisk => self.impair_disks(DiskFault::Full),
            ReadErrors => self.impair_disks(DiskFault::ReadErrors),
            WriteErrors => self.impair_disks(DiskFault::WriteErrors),
            SyncErrors => self.impair_disks(DiskFault::SyncErrors),
            EmptyDisk => self.replace_disk(false),
            RemoveNode => self.replace_disk(true),
            OldDisk => self.restore_old_disk(),
            DamagedFile => self.damage_file(),
            Takeover => self.take_over_volume(),
            Migration => self.migrate_volume(),
            SwitchQuorum => self.switch_quorums(),
            Resize => self.resize_volume(),
            Scrub => self.scrub_volume(),
            Drain => self.drain_node(),
            Detach => self.detach_volume(),
            Recreate => self.recreate_volume(),
            BulkLoad => self.run_bulk_load(),
            StaleRackAlone => self.run_stale_rack_alone(),
            OldRackAlone => self.run_old_rack_alone(),
            SplitBrain => self.isolate_owner_with_rack(),
            Divergence => self.force_divergence(),
            TwoRacksWiped => self.wipe_two_racks(),
            GenerationPowerLoss => self.cut_power_during_generation_changes(),
            BitmapPowerLoss => self.cut_power_during_checkpoints(),
            InterruptedResync => self.interrupt_resyncs(),
            InterruptedRevert => self.interrupt_reverts(),
            RollingRestart => self.restart_all_daemons(),
            CloneCopy => self.replace_volumes_by_clones(),
            SiteWithoutNode | SiteWithoutRack | SiteWithoutGateway => self.cut_site_power(),
        }
    }

    /// Most are around the ejection timeout, and some outlast a registration.
    fn choose_duration(&mut self) -> Duration {
        let ratio = if self.random.u8(..6) == 0 {
            1.0 - 0.3 * self.random.f64()
        } else {
            0.4 * self.random.f64().powi(2)
        };
        self.run.options.max_fault_duration.mul_f64(ratio)
    }

    fn hold_fault(&mut self) {
        thread::sleep(self.choose_duration());
    }

    fn record_note(&self, text: impl std::fmt::Display) {
        self.run.recorder.record_note(format!("{:?}: {text}", self.kind));
    }
}
