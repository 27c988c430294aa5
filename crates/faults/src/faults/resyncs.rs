//! Bulk load, and failures of a resync's targets and sources while blocks are being installed.

use std::{fs, time::Duration};

use anyhow::{Result, ensure};
use mirrorvol_bench::local_cluster::Process;

use super::Fault;
use crate::{
    disk::{OperationFilter, PowerCut},
    wait_until,
};

const COPIED_BYTES_METRIC: &str = "mirrorvol_resync_copied_bytes_total";
const REMAINING_BYTES_METRIC: &str = "mirrorvol_resync_remaining_bytes";
const INSTALL_TIMEOUT: Duration = Duration::from_secs(5);
const POWER_CUT_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_BULK_LOAD_DURATION: Duration = Duration::from_secs(1);
/// The steps of an unlogged install, each with the most operations that precede the power cut.
const INSTALL_STEP_FILTERS: [(OperationFilter, u64); 4] = [
    (|name, _| name.ends_with(".wal"), 20),
    (|name, _| name.ends_with(".watermark"), 2),
    (|name, data| name.ends_with(".img") && !data.is_empty(), 20),
    (|name, data| name.ends_with(".img") && data.is_empty(), 4),
];

#[derive(Clone, Copy, Debug)]
enum Interruption {
    KillTargets,
    CutPowerOfTargets,
    DelayTargets,
    KillSources,
    CutPowerOfSources,
}

fn sum_metric(nodes: &[&Process], metric: &str) -> Result<u64> {
    nodes.iter().map(|node| Ok(node.read_metric(metric)?)).sum()
}

/// Recovery repairs an install that was not durable by treating its image as rolled back.
fn count_old_image_reports(nodes: &[&Process]) -> Result<usize> {
    let count_reports = |node: &&Process| {
        let log = fs::read(&node.log_file)?;
        Ok(String::from_utf8_lossy(&log).matches(".img is an old copy").count())
    };
    nodes.iter().map(count_reports).sum()
}

fn has_offload_thread(process: &&Process) -> bool {
    let tasks =
        process.read_pid().ok().and_then(|it| fs::read_dir(format!("/proc/{it}/task")).ok());
    tasks.into_iter().flatten().flatten().any(|task| {
        fs::read_to_string(task.path().join("comm")).is_ok_and(|it| it.starts_with("offload"))
    })
}

impl<'a> Fault<'a> {
    pub(super) fn run_bulk_load(&mut self) -> Result<()> {
        let duration = MIN_BULK_LOAD_DURATION + self.choose_duration();
        self.volume.get_volume().run_bulk_load(duration, &mut self.random);
        let processes = self.run.cluster.get_processes().iter();
        let process_count = processes.filter(has_offload_thread).count();
        self.run.count_effect("daemons_with_offload_threads", process_count as u64);
        Ok(())
    }

    /// Every block of the returning rack is outdated and not zero, so that installs overwrite data.
    pub(super) fn interrupt_resyncs(&mut self) -> Result<()> {
        use Interruption::*;
        let (run, cluster) = (self.run, &self.run.cluster);
        let (targets, other_nodes) = self.choose_rack();
        let source_rack = &self.random.choice(&other_nodes).expect("other racks have nodes").rack;
        let sources = cluster.select_processes(source_rack.as_deref().unwrap_or_default());
        let fill_volumes =
            || run.volumes.iter().try_for_each(|slot| slot.get_volume().write_all_sectors());
        let initial_report_count = count_old_image_reports(&targets)?;
        fill_volumes()?;
        cluster.stop_processes(&targets)?;
        fill_volumes()?;
        cluster.start_processes(&targets)?;

        let mut interruptions =
            [KillTargets, CutPowerOfTargets, DelayTargets, KillSources, CutPowerOfSources];
        self.random.shuffle(&mut interruptions);
        for interruption in [CutPowerOfTargets, interruptions[0], interruptions[1]] {
            let is_copying = self.wait_for_installs(&targets)?;
            self.record_note(format_args!("{interruption:?}, is_copying={is_copying}"));
            run.count_effect("faults_during_installs", is_copying.into());
            match interruption {
                KillTargets => self.kill_and_start_nodes(&targets)?,
                KillSources => self.kill_and_start_nodes(&sources)?,
                CutPowerOfTargets => self.cut_power_and_start_nodes(&targets)?,
                CutPowerOfSources => self.cut_power_and_start_nodes(&sources)?,
                DelayTargets => self.delay_disks_under_bulk_load(&targets)?,
            }
        }
        // A replica that is reported in sync must have made its installs durable.
        run.wait_until_healthy()?;
        let cut = PowerCut::new(0, |_, _| true);
        self.complete_power_cut(&targets, &cut, Duration::ZERO)?;
        cluster.start_processes(&targets)?;
        run.compare_replicas_and_resume(&mut self.random)?;
        let report_count = count_old_image_reports(&targets)? - initial_report_count;
        ensure!(report_count == 0, "{report_count} images lacked a finished install");
        Ok(())
    }

    /// Returns false if the resyncs have finished, or install nothing within `INSTALL_TIMEOUT`.
    fn wait_for_installs(&self, targets: &[&Process]) -> Result<bool> {
        let initial_bytes = sum_metric(targets, COPIED_BYTES_METRIC)?;
        let result = wait_until("a block is installed", INSTALL_TIMEOUT, || {
            ensure!(sum_metric(targets, COPIED_BYTES_METRIC)? > initial_bytes, "none is");
            sum_metric(targets, REMAINING_BYTES_METRIC)
        });
        Ok(result.is_ok_and(|remaining_bytes| remaining_bytes > 0))
    }

    fn kill_and_start_nodes(&self, nodes: &[&Process]) -> Result<()> {
        self.run.cluster.kill_processes(nodes)?;
        self.run.cluster.start_processes(nodes)
    }

    fn cut_power_and_start_nodes(&mut self, nodes: &[&Process]) -> Result<()> {
        let (filter, max_count) =
            INSTALL_STEP_FILTERS[self.random.usize(..INSTALL_STEP_FILTERS.len())];
        let cut = PowerCut::new(self.random.u64(1..=max_count), filter);
        self.schedule_power_cut(nodes, &cut)?;
        self.complete_power_cut(nodes, &cut, POWER_CUT_TIMEOUT)?;
        self.run.cluster.start_processes(nodes)
    }

    /// Overflows the backlog of each target's stream.
    fn delay_disks_under_bulk_load(&mut self, nodes: &[&'a Process]) -> Result<()> {
        let delay = Duration::from_millis(self.random.u64(50..500));
        nodes.iter().for_each(|node| self.get_disk(node).set_delay(delay));
        let result = self.run_bulk_load();
        nodes.iter().for_each(|node| self.get_disk(node).set_delay(Duration::ZERO));
        result
    }
}
