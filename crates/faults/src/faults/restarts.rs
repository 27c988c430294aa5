//! Gateway reloads, planned stops of nodes, and the finalization of an upgrade.

use std::{
    fs,
    os::fd::OwnedFd,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use mirrorvol_bench::local_cluster::{ClusterError, Process};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

use super::{Fault, site::set_pinned};
use crate::{
    cluster::{RECOVERY_TIMEOUT, SHORT_TIMEOUT_GATEWAY},
    history::Event,
    run::Run,
    wait_until,
};

const MAX_HANDOFF_KILL_DELAY: Duration = Duration::from_millis(100);

fn open_child_process(parent: Pid) -> Option<OwnedFd> {
    fs::read_dir(format!("/proc/{parent}/task")).ok()?.flatten().find_map(|task| {
        let children = fs::read_to_string(task.path().join("children")).ok()?;
        let pid = Pid::from_raw(children.split(' ').next()?.parse().ok()?)?;
        pidfd_open(pid, PidfdFlags::empty()).ok()
    })
}

impl Run {
    /// Returns false if the gateway has refused the reload and continues.
    fn reload_gateway(&self, gateway: &Process) -> Result<bool> {
        match self.cluster.run_local_command("restart", &[&gateway.name]) {
            Ok(()) => self.count_effect("gateway_reloads", 1),
            Err(ClusterError::Command { stderr, .. }) if stderr.contains("gateway continues") => {
                self.recorder.record_note(stderr);
                self.count_effect("refused_gateway_reloads", 1);
                return Ok(false);
            }
            Err(error) => return Err(error.into()),
        }
        Ok(true)
    }

    pub(super) fn finalize_upgrade(&self) -> Result<()> {
        self.recorder.record_note("the upgrade's finalization starts".into());
        self.retry_command(&["cluster", "upgrade", "finalize", "--yes"])?;
        self.count_effect("finalizations", 1);
        Ok(())
    }
}

impl Fault<'_> {
    /// The other faults of the round can fail the command, but must not end the gateway.
    pub(super) fn reload_targets(&mut self) -> Result<()> {
        for gateway in self.targets.clone().repeat(3) {
            if let Err(error) = self.run.reload_gateway(gateway) {
                self.record_note(error);
            }
            self.run.cluster.send_signal(&[gateway], Signal::CONT)?;
            self.hold_fault();
        }
        Ok(())
    }

    /// Kills the old or the new process at a random time within the duration of a reload.
    pub(super) fn interrupt_reload(&mut self) -> Result<()> {
        let (run, gateway) = (self.run, self.targets[0]);
        let reload = || run.cluster.run_local_command("restart", &[&gateway.name]);
        let start = Instant::now();
        let reload_duration = reload().map(|()| start.elapsed()).unwrap_or_default();
        for kills_successor in [true, false] {
            let pid = gateway.read_pid()?;
            let predecessor = pidfd_open(pid, PidfdFlags::empty())?;
            let delay = reload_duration.mul_f64(self.random.f64().powi(2));
            thread::scope(|scope| {
                let command = scope.spawn(reload);
                let mut successor = None;
                while successor.is_none() && !command.is_finished() {
                    thread::sleep(Duration::from_millis(1));
                    successor = open_child_process(pid);
                }
                thread::sleep(delay);
                if let Some(successor) = &successor {
                    let victim = if kills_successor { successor } else { &predecessor };
                    // The process may have exited.
                    pidfd_send_signal(victim, Signal::KILL).ok();
                }
                let result = command.join().expect("the reload panicked");
                self.record_note(format_args!("kills_successor={kills_successor}: {result:?}"));
                run.count_effect("interrupted_gateway_reloads", result.is_err().into());
            });
            // A killed process counts as running until the kernel has closed its files.
            wait_until("the gateway answers", RECOVERY_TIMEOUT, || {
                run.cluster.start_processes(&[gateway])?;
                Ok(gateway.scrape_metrics()?)
            })?;
        }
        Ok(())
    }

    pub(super) fn interrupt_stop(&mut self) -> Result<()> {
        let cluster = &self.run.cluster;
        cluster.check_audit_counters(&self.targets)?;
        cluster.send_signal(&self.targets, Signal::TERM)?;
        thread::sleep(MAX_HANDOFF_KILL_DELAY.mul_f64(self.random.f64().powi(2)));
        cluster.apply_action("kill", &self.targets)?;
        self.restart_targets()
    }

    /// Restarts each rack and the controller, and reloads both gateways while each is stopped.
    pub(super) fn restart_all_daemons(&mut self) -> Result<()> {
        let (run, cluster) = (self.run, &self.run.cluster);
        let start = self.fill_volumes_and_pin_clients()?;
        for selector in ["rack-0", "rack-1", "rack-2", "controller"] {
            let processes = cluster.select_processes(selector);
            cluster.stop_processes(&processes)?;
            for gateway in cluster.select_processes("gateway") {
                wait_until("the gateway is reloaded", RECOVERY_TIMEOUT, || {
                    ensure!(run.reload_gateway(gateway)?, "{} has refused", gateway.name);
                    Ok(())
                })?;
            }
            run.wait_for_writes()?;
            cluster.start_processes(&processes)?;
            run.wait_until_healthy()?;
        }
        run.wait_for_writes()?;
        let end = run.recorder.read_clock();
        run.recorder.record_event(&Event::RequiredService {
            interval: start..end,
            short_timeout_gateway_index: SHORT_TIMEOUT_GATEWAY,
        });
        run.volumes.iter().for_each(|slot| set_pinned(slot, false));
        Ok(())
    }
}
