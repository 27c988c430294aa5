//! A power loss of the whole site, after which one node, rack or gateway does not start.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::atomic::Ordering,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use mirrorvol_api::{
    ClusterStatus, NodeState, NodeStatus, ReplicaState, VolumeLineage, VolumeState, VolumeStatus,
};
use mirrorvol_bench::{
    local_cluster::{Process, RESYNC_BYTES_METRIC},
    sector::SECTOR_BYTES,
};
use serde::Serialize;

use super::{Fault, FaultKind};
use crate::{
    cluster::{RECOVERY_TIMEOUT, get_names, simulate_reboot},
    disk::PowerCut,
    history::{Event, Operation, Time, read_history},
    run::{GATEWAY_COUNT, VolumeSlot},
    wait_until,
};

const BLOCK_BYTES: u64 = 4096;
/// Allows for the digests and checksums that a resync compares, and for framing.
const RESYNC_OVERHEAD_DIVISOR: u64 = 50;

/// The measurements of one site power loss.
#[derive(Clone, Debug, Serialize)]
pub struct SiteRecovery {
    /// The node, rack or gateway that did not start.
    pub absent: String,
    pub unaffected_volume_count: usize,
    pub waiting_volume_count: usize,
    /// From the start of the processes until every unaffected volume has acknowledged a write.
    pub unaffected_service_millis: u128,
    /// From the start of `cluster recover` until every volume has acknowledged a write.
    pub recover_service_millis: u128,
    /// What the absent nodes received after their return.
    pub resync_bytes: u64,
    /// The size of those nodes' replicas, which have no holes.
    pub absent_replica_bytes: u64,
}

/// The volumes for which a machine may know of a later write than all others, by the machine's name.
type Dependents<'a> = BTreeMap<&'a str, Vec<&'a VolumeSlot>>;

fn has_replica(volumes: &[VolumeStatus], slot: &VolumeSlot, node: &str) -> bool {
    let volumes = volumes.iter().filter(|volume| volume.name.as_str() == slot.name);
    volumes.flat_map(|volume| &volume.replicas).any(|replica| replica.node.as_str() == node)
}

impl<'a> Fault<'a> {
    pub(super) fn cut_site_power(&mut self) -> Result<()> {
        let (run, cluster) = (self.run, &self.run.cluster);
        let load_start = self.fill_volumes_and_pin_clients()?;
        let (absent_name, dependents) = self.choose_absent_machines()?;
        let is_waiting =
            |slot: &&VolumeSlot| dependents.values().flatten().any(|it| it.name == slot.name);
        let (waiting, unaffected): (Vec<_>, Vec<_>) = run.volumes.iter().partition(is_waiting);
        let (absent, returning): (Vec<_>, Vec<_>) =
            cluster.get_processes().iter().partition(|it| dependents.contains_key(&*it.name));

        let cut_start = run.recorder.read_clock();
        self.cut_power_to_all_processes()?;
        // Their clients try both gateways, so that neither may serve them.
        waiting.iter().for_each(|slot| set_pinned(slot, false));
        let (refusal_start, start) = (run.recorder.read_clock(), Instant::now());
        let unaffected_service_millis = thread::scope(|scope| {
            let starter = scope.spawn(|| cluster.start_processes(&returning));
            let result = self.wait_for_unaided_writes(&unaffected, refusal_start);
            let elapsed_millis = start.elapsed().as_millis();
            starter.join().expect("the start panicked").and(result).map(|()| elapsed_millis)
        })?;
        unaffected.iter().for_each(|slot| set_pinned(slot, false));
        let result = self.wait_for_awaited_machines(&dependents, &waiting);
        self.hold_fault();
        let (refusal_end, start) = (run.recorder.read_clock(), Instant::now());
        for slot in &waiting {
            slot.get_volume().record_required_refusal(refusal_start..refusal_end);
        }
        result?;

        self.record_note(format_args!("proceeds without {absent_name}"));
        cluster.run_command(&["cluster", "recover", "--without", absent_name, "--yes"])?;
        self.wait_for_unaided_writes(&Vec::from_iter(&run.volumes), refusal_end)?;
        let recover_service_millis = start.elapsed().as_millis();
        self.wait_for_awaited_machines(&Dependents::new(), &[])?;
        self.hold_fault();

        cluster.start_processes(&absent)?;
        for (name, slots) in dependents.iter().filter(|it| cluster.get_process(it.0).role == "node")
        {
            slots.iter().try_for_each(|slot| {
                self.discard_later_writes(slot, name, cut_start..refusal_start)
            })?;
        }
        let (resync_bytes, absent_replica_bytes) = self.check_resyncs(&dependents, load_start)?;
        let recovery = SiteRecovery {
            absent: absent_name.into(),
            unaffected_volume_count: unaffected.len(),
            waiting_volume_count: waiting.len(),
            unaffected_service_millis,
            recover_service_millis,
            resync_bytes,
            absent_replica_bytes,
        };
        self.record_note(format_args!("{recovery:?}"));
        run.site_recoveries.lock().push(recovery);
        Ok(())
    }

    /// Full volumes tell a resync by bitmaps from a complete copy. Pinned clients keep each volume
    /// open at a known gateway. Returns a time at which all replicas were equal.
    pub(super) fn fill_volumes_and_pin_clients(&mut self) -> Result<Time> {
        let run = self.run;
        run.stop_all_clients();
        for (index, slot) in run.volumes.iter().enumerate() {
            let volume = slot.get_volume();
            volume.progress.leader_index.store(index % GATEWAY_COUNT, Ordering::Relaxed);
            volume.write_all_sectors()?;
            set_pinned(slot, true);
        }
        run.wait_until_healthy()?;
        let load_start = run.recorder.read_clock();
        run.volumes.iter().for_each(|slot| slot.start_clients(&mut self.random));
        run.wait_for_writes()?;
        self.hold_fault();
        Ok(load_start)
    }

    /// Returns a node, rack or gateway that some volumes depend on, and others do not.
    fn choose_absent_machines(&mut self) -> Result<(&'a str, Dependents<'a>)> {
        let (run, cluster) = (self.run, &self.run.cluster);
        let volumes = run.wait_until_healthy()?;
        let list_dependents = |process: &'a Process| {
            let is_dependent = |slot: &&VolumeSlot| {
                let leader_index = slot.get_volume().progress.leader_index.load(Ordering::Relaxed);
                process.name == format!("gateway-{leader_index}")
                    || has_replica(&volumes, slot, &process.name)
            };
            (process.name.as_str(), run.volumes.iter().filter(is_dependent).collect())
        };
        let nodes = cluster.select_processes("node");
        let mut names = match self.kind {
            FaultKind::SiteWithoutNode => get_names(&nodes),
            FaultKind::SiteWithoutRack => nodes.iter().flat_map(|it| it.rack.as_deref()).collect(),
            _ => get_names(&cluster.select_processes("gateway")),
        };
        self.random.shuffle(&mut names);
        let mut candidates = names.into_iter().map(|name| {
            let machines = cluster.select_processes(name).into_iter();
            (name, machines.map(list_dependents).collect::<Dependents>())
        });
        let candidate = candidates.find(|(_, dependents)| {
            let names = BTreeSet::from_iter(dependents.values().flatten().map(|slot| &slot.name));
            (1..volumes.len()).contains(&names.len())
        });
        candidate.context("no machine holds only some of the volumes: raise --volume-count")
    }

    fn cut_power_to_all_processes(&mut self) -> Result<()> {
        let cluster = &self.run.cluster;
        // etcd is killed first, so that it stores no reaction to the end of another process.
        let roles = ["etcd", "gateway", "controller", "node"];
        let processes = roles.map(|role| cluster.select_processes(role)).concat();
        let cut = PowerCut::new(self.random.u64(1..100), |_, _| true);
        self.schedule_power_cut(&cluster.select_processes("node"), &cut)?;
        self.complete_power_cut(&processes, &cut, Duration::from_secs(2))?;
        processes.iter().try_for_each(|process| simulate_reboot(process))?;
        self.record_note("all processes are killed");
        Ok(())
    }

    /// Unlike `wait_for_writes`, this takes no step of an operator.
    fn wait_for_unaided_writes(&self, slots: &[&VolumeSlot], time: Time) -> Result<()> {
        let find_stalled =
            || slots.iter().find(|slot| !slot.get_volume().progress.has_written_since(time));
        let result = wait_until("the volumes acknowledge a write", RECOVERY_TIMEOUT, || {
            find_stalled().is_none().then_some(()).context("one has not")
        });
        result.with_context(|| {
            format!("{:?}", find_stalled().map(|it| self.run.get_status(&it.name)))
        })
    }

    /// Waits until status shows exactly these machines as awaited, and `waiting` as unavailable.
    fn wait_for_awaited_machines(
        &self,
        dependents: &Dependents,
        waiting: &[&VolumeSlot],
    ) -> Result<()> {
        let counts = dependents.iter().map(|(name, slots)| (*name, slots.len()));
        let expected = BTreeMap::from_iter(counts.filter(|(_, count)| *count > 0));
        let expected_volumes = BTreeSet::from_iter(waiting.iter().map(|slot| slot.name.as_str()));
        wait_until(&format!("the awaited machines are {expected:?}"), RECOVERY_TIMEOUT, || {
            let status: ClusterStatus = self.run.cluster.query_json(&["cluster", "status"])?;
            let actual = status.awaited.iter().map(|it| (it.name.as_str(), it.volume_count));
            ensure!(BTreeMap::from_iter(actual) == expected, "they are {:?}", status.awaited);
            let mut volumes = self.run.list_volumes()?;
            volumes.retain(|volume| volume.state == VolumeState::Unavailable);
            let actual_volumes = BTreeSet::from_iter(volumes.iter().map(|it| it.name.as_str()));
            ensure!(actual_volumes == expected_volumes, "the unavailable volumes are {volumes:?}");
            Ok(())
        })
    }

    /// Ends the quarantine of the returned `node`, if it has one, while the clients keep running. Only a
    /// write that was in flight at the power loss, and that reached no other replica, may cause it.
    fn discard_later_writes(&self, slot: &VolumeSlot, node: &str, cut: Range<Time>) -> Result<()> {
        let run = self.run;
        let kept_node = wait_until(&format!("{node} is classified"), RECOVERY_TIMEOUT, || {
            let replicas = run.get_status(&slot.name)?.replicas;
            let member = replicas.iter().find(|it| it.state == ReplicaState::InSync);
            match (replicas.iter().find(|it| it.node.as_str() == node).map(|it| it.state), member) {
                (Some(ReplicaState::InSync), _) => Ok(None),
                (Some(ReplicaState::Quarantined), Some(member)) => Ok(Some(member.node.clone())),
                _ => bail!("{replicas:?}"),
            }
        })?;
        let Some(kept_node) = kept_node else { return Ok(()) };
        let lineage: VolumeLineage = run.cluster.query_json(&["volume", "lineage", &slot.name])?;
        let is_explained = lineage.replicas.iter().any(|replica| {
            replica.node.as_str() == node && replica.reason.contains("writes past the fork")
        });
        run.recorder.flush_file()?;
        let was_interrupted = |event: &Event| {
            matches!(event, Event::Request(request) if request.volume_index == slot.get_volume().index
                && request.operation != Operation::Read
                && request.error.is_some()
                && request.start < cut.end
                && cut.start < request.end)
        };
        ensure!(
            read_history(&run.options.get_history_path())?.iter().any(was_interrupted),
            "{node} is quarantined, but the power loss interrupted no write to {}",
            slot.name
        );
        ensure!(is_explained, "{node} is quarantined without a later write: {lineage:?}");
        run.cluster.run_command(&[
            "volume",
            "resolve",
            &slot.name,
            "--keep",
            kept_node.as_str(),
            "--yes",
        ])?;
        run.count_effect("resolved_quarantines", 1);
        Ok(())
    }

    /// Checks that each returned node is up with its former replicas, and has received no more than
    /// the blocks written since `load_start`. Returns the received bytes and the replicas' size.
    fn check_resyncs(&mut self, dependents: &Dependents, load_start: Time) -> Result<(u64, u64)> {
        let (run, cluster) = (self.run, &self.run.cluster);
        let volumes = run.wait_until_healthy()?;
        wait_until("every node is up", RECOVERY_TIMEOUT, || {
            let nodes: Vec<NodeStatus> = cluster.query_json(&["node", "list"])?;
            let up_count = nodes.iter().filter(|node| node.state == NodeState::Up).count();
            ensure!(up_count == cluster.select_processes("node").len(), "{nodes:?}");
            Ok(())
        })?;
        run.stop_all_clients();
        let written_blocks = self.collect_written_blocks(load_start)?;
        let (mut total_resync_bytes, mut total_replica_bytes) = (0, 0);
        for (name, slots) in dependents {
            let node = cluster.get_process(name);
            if node.role != "node" || slots.is_empty() {
                continue;
            }
            let (mut written_bytes, mut replica_bytes) = (0, 0);
            for slot in slots {
                ensure!(has_replica(&volumes, slot, name), "{name} has lost {}", slot.name);
                let index = slot.get_volume().index;
                written_bytes +=
                    written_blocks.range((index, 0)..(index + 1, 0)).count() as u64 * BLOCK_BYTES;
                replica_bytes += run.get_status(&slot.name)?.size_bytes;
            }
            let resync_bytes = node.read_metric(RESYNC_BYTES_METRIC)?;
            let max_bytes = written_bytes + replica_bytes / RESYNC_OVERHEAD_DIVISOR;
            ensure!(
                (1..=max_bytes).contains(&resync_bytes),
                "{name} has {RESYNC_BYTES_METRIC} {resync_bytes}; expected 1 to {max_bytes}"
            );
            total_resync_bytes += resync_bytes;
            total_replica_bytes += replica_bytes;
        }
        run.volumes.iter().for_each(|slot| slot.start_clients(&mut self.random));
        Ok((total_resync_bytes, total_replica_bytes))
    }

    /// Returns the volume index and block index of all that was written since `time`.
    fn collect_written_blocks(&self, time: Time) -> Result<BTreeSet<(u64, u64)>> {
        const SECTORS_PER_BLOCK: u64 = BLOCK_BYTES / SECTOR_BYTES as u64;
        self.run.recorder.flush_file()?;
        let mut blocks = BTreeSet::new();
        for event in read_history(&self.run.options.get_history_path())? {
            let Event::Request(request) = event else { continue };
            if request.operation != Operation::Read && request.start > time {
                let (start, end) = (request.sectors.start, request.sectors.end);
                let indexes = start / SECTORS_PER_BLOCK..end.div_ceil(SECTORS_PER_BLOCK);
                blocks.extend(indexes.map(|index| (request.volume_index, index)));
            }
        }
        Ok(blocks)
    }
}

pub(super) fn set_pinned(slot: &VolumeSlot, is_pinned: bool) {
    slot.get_volume().progress.is_pinned.store(is_pinned, Ordering::Relaxed);
}
