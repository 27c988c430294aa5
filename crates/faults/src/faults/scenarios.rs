//! Sequences of faults. Each starts with every volume healthy, and has a round to itself.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use mirrorvol_api::{ReplicaState, VolumeLineage, VolumeState, VolumeStatus};
use mirrorvol_bench::local_cluster::Process;
use mirrorvol_core::lineage::WriteQuorum;

use rustix::process::Signal;

use super::{Fault, site::set_pinned, storage::copy_directory};
use crate::{
    cluster::{RECOVERY_TIMEOUT, get_names},
    disk::{OperationFilter, PowerCut},
    run::VolumeSlot,
    wait_until,
};

/// A generation that was prepared before its owner's kill may still be committed for this long.
const COMMIT_DELAY: Duration = Duration::from_secs(1);

/// Selects the log batches that hold a prepared generation, by the name of the record's variant.
fn is_generation_update(file_name: &str, data: &[u8]) -> bool {
    file_name.ends_with(".wal") && data.windows(8).take(16384).any(|bytes| bytes == b"\xa7Prepare")
}

impl<'a> Fault<'a> {
    /// Returns the nodes of a random rack, and all other nodes.
    pub(super) fn choose_rack(&mut self) -> (Vec<&'a Process>, Vec<&'a Process>) {
        let rack = Some(format!("rack-{}", self.random.u8(..3)));
        self.record_note(rack.as_deref().unwrap_or_default());
        self.run.cluster.select_processes("node").into_iter().partition(|node| node.rack == rack)
    }

    pub(super) fn run_stale_rack_alone(&mut self) -> Result<()> {
        let (run, cluster) = (self.run, &self.run.cluster);
        let (stale_nodes, current_nodes) = self.choose_rack();
        cluster.kill_processes(&stale_nodes)?;
        run.wait_for_writes()?;
        let gateways =
            if self.random.bool() { cluster.select_processes("gateway") } else { Vec::new() };
        cluster.kill_processes(&[&current_nodes[..], &gateways].concat())?;
        self.require_refusal(&[stale_nodes, gateways].concat(), current_nodes)
    }

    /// The gateways are paused during the copy, so that they do not eject the rack. The scenario starts
    /// again without a restore if that would reach a documented limit.
    pub(super) fn run_old_rack_alone(&mut self) -> Result<()> {
        let (run, cluster) = (self.run, &self.run.cluster);
        let (old_nodes, current_nodes) = self.choose_rack();
        let gateways = cluster.select_processes("gateway");
        let restarted = [&gateways[..], &old_nodes].concat();
        let all_processes = [&restarted[..], &current_nodes].concat();
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let copies = loop {
            let volumes = run.wait_until_healthy()?;
            cluster.send_signal(&restarted, Signal::STOP)?;
            let copies: Result<Vec<_>> = old_nodes.iter().map(|it| copy_directory(it)).collect();
            cluster.send_signal(&[&old_nodes[..], &gateways].concat(), Signal::CONT)?;
            run.wait_for_writes()?;
            cluster.kill_processes(&all_processes)?;
            thread::sleep(COMMIT_DELAY);
            if !self.would_rollback_need_promotion(&volumes, &old_nodes)? {
                break copies?;
            }
            ensure!(Instant::now() < deadline, "a generation has changed after every copy");
            run.count_effect("repeated_rack_copies", 1);
            cluster.start_processes(&all_processes)?;
            run.wait_for_writes()?;
        };
        for (node, copy) in old_nodes.iter().zip(copies) {
            self.write_directory(node, &copy)?;
        }
        self.require_refusal(&restarted, current_nodes)
    }

    /// Returns whether a head would be left with one restarted member, or a majority with a member
    /// that is rolled back to before it. `copied_volumes` precedes the copies of `nodes`.
    fn would_rollback_need_promotion(
        &self,
        copied_volumes: &[VolumeStatus],
        nodes: &[&Process],
    ) -> Result<bool> {
        for copied in copied_volumes {
            let name = copied.name.as_str();
            let status = self.run.retry_operation(|| self.run.get_status(name))?;
            let members = self.list_head_members(name)?;
            let needs_all_members =
                members.len() < 3 || status.active_write_quorum == WriteQuorum::Majority;
            let is_member = nodes.iter().any(|node| members.contains(&node.name));
            if status.generation != copied.generation && is_member && needs_all_members {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn list_head_members(&self, volume: &str) -> Result<Vec<String>> {
        let lineage: VolumeLineage = wait_until("the lineage is known", RECOVERY_TIMEOUT, || {
            Ok(self.run.cluster.query_json(&["volume", "lineage", volume])?)
        })?;
        let head = lineage.generations.iter().find(|it| Some(&it.id) == lineage.head.as_ref());
        Ok(head.iter().flat_map(|head| &head.members).map(|it| it.as_str().into()).collect())
    }

    /// The cut-off gateway's clients keep reading, and its rack could answer them with old data.
    pub(super) fn isolate_owner_with_rack(&mut self) -> Result<()> {
        let (run, cluster) = (self.run, &self.run.cluster);
        let mut gateways = cluster.select_processes("gateway");
        self.random.shuffle(&mut gateways);
        let isolated = get_names(&[&self.choose_rack().0, &gateways[..1]].concat());
        let others = cluster.get_processes().iter().map(|process| process.name.as_str());
        let others: Vec<_> = others.filter(|name| !isolated.contains(name)).collect();
        self.run_during_partition(&isolated, &others, false, |fault| {
            for slot in &run.volumes {
                fault.retry_command(&[
                    "volume",
                    "takeover",
                    &slot.name,
                    "--gateway",
                    &gateways[1].name,
                ])?;
            }
            run.wait_for_writes()
        })?;
        let attach = |slot: &VolumeSlot| run.attach_gateways(&slot.name, slot.get_volume().index);
        run.volumes.iter().try_for_each(|slot| attach(slot).map(drop))
    }

    /// Starts `stale_processes`, checks that they serve nothing, and then starts `current_nodes`.
    fn require_refusal(
        &mut self,
        stale_processes: &[&Process],
        current_nodes: Vec<&'a Process>,
    ) -> Result<()> {
        let run = self.run;
        let start = run.recorder.read_clock();
        run.cluster.start_processes(stale_processes)?;
        let result = wait_until("every volume is unavailable", RECOVERY_TIMEOUT, || {
            run.list_volumes()?.iter().try_for_each(|volume| {
                let has_replica = volume.replicas.iter().any(|it| it.state == ReplicaState::InSync);
                ensure!(volume.state == VolumeState::Unavailable && !has_replica, "{volume:?}");
                Ok(())
            })
        });
        self.hold_fault();
        let end = run.recorder.read_clock();
        run.volumes.iter().for_each(|slot| slot.get_volume().record_required_refusal(start..end));
        self.targets = current_nodes;
        result.and_then(|()| self.restart_targets())
    }

    /// Wipes nothing if the remaining rack was ejected just before, which is beyond the fault model.
    pub(super) fn wipe_two_racks(&mut self) -> Result<()> {
        let (run, cluster) = (self.run, &self.run.cluster);
        self.reset_quorums()?;
        let (remaining_nodes, wiped_nodes) = self.choose_rack();
        if self.random.u8(..3) == 0 {
            cluster.kill_processes(&wiped_nodes)?;
        } else {
            // The remaining rack lags, for less than the ejection timeout, when everything fails.
            let restarted = [&remaining_nodes[..], &cluster.select_processes("gateway")].concat();
            let all_processes = [&restarted[..], &wiped_nodes].concat();
            cluster.check_audit_counters(&all_processes)?;
            cluster.send_signal(&remaining_nodes, Signal::STOP)?;
            thread::sleep(Duration::from_millis(self.random.u64(..80)));
            cluster.send_signal(&all_processes, Signal::KILL)?;
            cluster.apply_action("kill", &all_processes)?;
            cluster.start_processes(&restarted)?;
        }
        thread::sleep(COMMIT_DELAY);
        let mut is_within_model = true;
        for slot in &run.volumes {
            let members = self.list_head_members(&slot.name)?;
            is_within_model &= remaining_nodes.iter().any(|node| members.contains(&node.name));
        }
        for node in wiped_nodes.iter().filter(|_| is_within_model) {
            self.write_directory(node, &Default::default())?;
        }
        run.count_effect("double_wipes", is_within_model.into());

        self.targets = wiped_nodes;
        self.restart_targets()
    }

    /// Restarting the gateways makes every volume change its generation at once.
    pub(super) fn cut_power_during_generation_changes(&mut self) -> Result<()> {
        let (run, cluster) = (self.run, &self.run.cluster);
        let (rack, _) = self.choose_rack();
        let gateways = cluster.select_processes("gateway");
        cluster.kill_processes(&gateways)?;
        // One batch can hold the updates of all of a node's volumes.
        let max_batch_count = rack.len().min(run.volumes.len()).div_ceil(2) as u64;
        let cut = PowerCut::new(self.random.u64(1..=max_batch_count), is_generation_update);
        self.schedule_power_cut(&rack, &cut)?;
        cluster.start_processes(&gateways)?;
        let has_occurred = self.complete_power_cut(&rack, &cut, Duration::from_secs(20))?;
        run.count_effect("power_cuts_in_generation_update", has_occurred.into());
        run.wait_for_writes()?;
        self.hold_fault();
        self.hold_fault();
        cluster.start_processes(&rack)?;
        run.count_effect("replicas_in_rack_resync", run.volumes.len() as u64);
        Ok(())
    }

    /// A bitmap bit is in the log first, and later in a checkpoint, which also changes the image.
    /// Whichever write is interrupted, the absent rack's resync must find every changed block.
    pub(super) fn cut_power_during_checkpoints(&mut self) -> Result<()> {
        const FILTERS: [(OperationFilter, u64); 5] = [
            (|name, _| name.ends_with(".wal"), 50),
            (|name, _| name.ends_with(".watermark"), 1),
            (|name, _| name.ends_with(".img"), 20),
            (|name, _| name.ends_with(".checksums"), 6),
            (|name, _| name.contains(".checkpoint-"), 4),
        ];
        let (run, cluster) = (self.run, &self.run.cluster);
        let (absent_nodes, other_nodes) = self.choose_rack();
        // An owner that loses its last client while both members restart has no clean release, and
        // the volume then waits for the absent rack.
        run.stop_all_clients();
        for slot in &run.volumes {
            set_pinned(slot, true);
            slot.start_clients(&mut self.random);
        }
        run.wait_for_writes()?;
        cluster.kill_processes(&absent_nodes)?;
        for (filter, max_count) in FILTERS {
            run.wait_for_writes()?;
            let cut = PowerCut::new(self.random.u64(1..=max_count), filter);
            self.schedule_power_cut(&other_nodes, &cut)?;
            let has_occurred =
                self.complete_power_cut(&other_nodes, &cut, Duration::from_secs(20))?;
            run.count_effect("power_cuts_between_bitmap_and_data", has_occurred.into());
            cluster.start_processes(&other_nodes)?;
        }
        run.volumes.iter().for_each(|slot| set_pinned(slot, false));
        cluster.start_processes(&absent_nodes)
    }
}
