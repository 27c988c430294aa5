//! Replaces each volume by a clone of itself, and injects other faults while the copies run.
//!
//! A clone starts with its parent's content, so the volume's history continues across the replacement.

use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Result, ensure};

use super::{Fault, FaultKind, FaultKind::*};
use crate::{cluster::RECOVERY_TIMEOUT, run::VolumeSlot, wait_until};

/// The faults that strike clones and parents alike. None deletes a volume or gives up writes.
const FAULTS_DURING_COPY: [FaultKind; 15] = [
    KillNode,
    KillGateway,
    KillControlPlane,
    ReloadGateway,
    PauseNode,
    PauseGateway,
    Partition,
    PowerLoss,
    HungDisk,
    FullDisk,
    ReadErrors,
    EmptyDisk,
    Takeover,
    Migration,
    Detach,
];

impl Fault<'_> {
    pub(super) fn replace_volumes_by_clones(&mut self) -> Result<()> {
        let (run, mut parents) = (self.run, Vec::new());
        let mut queue = Vec::from(FAULTS_DURING_COPY);
        queue.retain(|kind| !(run.options.no_fuse && kind.needs_fuse()));
        self.random.shuffle(&mut queue);
        // The second generation has parents that are clones themselves, and usually not flat yet.
        for slots in [&run.volumes[..], &run.volumes[..run.volumes.len().div_ceil(2)]] {
            for slot in slots {
                parents.push(self.replace_volume(slot, parents.len())?);
            }
            let round = run.plan_round(&mut queue, &mut self.random);
            run.inject_round(round, false)?;
            run.wait_for_writes()?;
        }
        for slot in &run.volumes {
            let status = run.retry_operation(|| run.get_status(&slot.name))?;
            let is_unfinished = status.clone.is_some_and(|clone| !clone.is_flat);
            run.count_effect("clones_copying_after_faults", is_unfinished.into());
        }
        // A deletion that succeeds too early makes the clients' reads fail for good.
        for parent in &parents {
            let result = run.cluster.run_command(&["volume", "delete", parent, "--force", "--yes"]);
            run.count_effect("refused_parent_deletions", result.is_err().into());
        }
        for slot in &run.volumes {
            self.retry_command(&["volume", "flatten", &slot.name, "--wait"])?;
        }
        for parent in parents.iter().rev() {
            self.run_until_listed(
                &["volume", "delete", parent, "--force", "--yes"],
                parent,
                false,
            )?;
        }
        run.parent_count.store(0, SeqCst);
        Ok(())
    }

    /// Returns the new name of the replaced volume.
    fn replace_volume(&mut self, slot: &VolumeSlot, parent_index: usize) -> Result<String> {
        let (run, name, parent) = (self.run, &slot.name, format!("parent-{parent_index}"));
        let source = format!("{parent}@image");
        self.record_note(format_args!("{name} becomes {parent}"));
        slot.stop_clients();
        self.retry_command(&["volume", "detach", name])?;
        self.run_until_listed(&["volume", "rename", name, &parent], &parent, true)?;
        wait_until("the snapshot exists", RECOVERY_TIMEOUT, || {
            // A failed creation may leave an unconfirmed snapshot, which cannot be cloned.
            let _ = run.cluster.run_command(&["snapshot", "delete", &source, "--yes"]);
            Ok(run.cluster.run_command(&["snapshot", "create", &source]).map(drop)?)
        })?;
        self.retry_command(&["volume", "create", name, "--from", &source, "--skip-existing"])?;
        run.parent_count.fetch_add(1, SeqCst);
        run.attach_gateways(name, slot.get_volume().index)?;
        slot.start_clients(&mut self.random);
        Ok(parent)
    }

    /// A failed command has an unknown outcome, so the listing of `name` decides.
    pub(super) fn run_until_listed(
        &self,
        arguments: &[&str],
        name: &str,
        is_expected: bool,
    ) -> Result<()> {
        wait_until("the command takes effect", RECOVERY_TIMEOUT, || {
            let result = self.run.cluster.run_command(arguments);
            let is_listed = self.run.list_volumes()?.iter().any(|it| it.name.as_str() == name);
            ensure!(is_listed == is_expected, "{arguments:?} returned {result:?}");
            Ok(())
        })
    }
}
