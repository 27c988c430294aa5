//! What status, logs and images must show.

use std::{collections::BTreeSet, fs, io::Read, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use mirrorvol_api::{ReplicaState, VolumeState, VolumeStatus};

use crate::{run::Run, wait_until};

/// Detects a stuck volume. It is not a performance requirement.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

impl Run {
    /// No volume under load is ever force-promoted, so a quarantine is an error. It is reported by `check_quarantines`.
    pub(crate) fn list_volumes(&self) -> Result<Vec<VolumeStatus>> {
        let volumes: Vec<VolumeStatus> = self.cluster.query_json(&["volume", "list"])?;
        let is_quarantined = |volume: &&VolumeStatus| {
            volume.replicas.iter().any(|replica| replica.state == ReplicaState::Quarantined)
        };
        if let Some(volume) = volumes.iter().find(is_quarantined) {
            self.quarantined_volume.lock().get_or_insert_with(|| volume.clone());
        }
        Ok(volumes)
    }

    pub(crate) fn check_quarantines(&self) -> Result<()> {
        match &*self.quarantined_volume.lock() {
            Some(volume) => {
                bail!("a replica was quarantined without a forced promotion: {volume:?}")
            }
            None => Ok(()),
        }
    }

    /// Waits until every volume acknowledges a write that starts from now on.
    pub(crate) fn wait_for_writes(&self) -> Result<()> {
        let time = self.recorder.read_clock();
        wait_until("every volume acknowledges a write", RECOVERY_TIMEOUT, || {
            self.volumes.iter().try_for_each(|slot| {
                let has_written = slot.get_volume().progress.has_written_since(time);
                ensure!(has_written, "{} has not: {:?}", slot.name, self.get_status(&slot.name));
                Ok(())
            })
        })
    }

    pub(crate) fn retry_command(&self, arguments: &[&str]) -> Result<()> {
        let run_command = || Ok(self.cluster.run_command(arguments).map(drop)?);
        wait_until("the command succeeds", RECOVERY_TIMEOUT, run_command)
    }

    pub(crate) fn get_status(&self, name: &str) -> Result<VolumeStatus> {
        Ok(self.cluster.query_json(&["volume", "status", name])?)
    }

    /// Waits until every volume has exactly three replicas, in three racks and in sync.
    pub(crate) fn wait_until_healthy(&self) -> Result<Vec<VolumeStatus>> {
        let result = wait_until("every volume is healthy", RECOVERY_TIMEOUT, || {
            let volumes = self.list_volumes()?;
            ensure!(volumes.len() == self.volumes.len(), "{} volumes are listed", volumes.len());
            for volume in &volumes {
                let racks: BTreeSet<_> =
                    volume.replicas.iter().map(|replica| &replica.rack).collect();
                let is_spread = racks.len() == 3 && volume.replicas.len() == 3;
                ensure!(volume.state == VolumeState::Healthy && is_spread, "{volume:?}");
            }
            Ok(volumes)
        });
        self.check_quarantines().and(result)
    }

    /// Stops the cluster, and compares each image with what a client read. No client may be running.
    pub(crate) fn compare_final_images(&self) -> Result<usize> {
        let mut contents = Vec::new();
        for slot in &self.volumes {
            contents.push(slot.get_volume().read_all_sectors()?);
        }
        let volumes = self.wait_until_healthy()?;
        for role in ["gateway", "controller", "node"] {
            self.cluster.stop_processes(&self.cluster.select_processes(role))?;
        }
        for (slot, expected) in self.volumes.iter().zip(contents) {
            let volume = volumes.iter().find(|volume| volume.name.as_str() == slot.name);
            for replica in &volume.context("a volume is not listed")?.replicas {
                let path = replica.image_path.as_deref().context("a replica has no image_path")?;
                let mut actual = vec![0; expected.len()];
                fs::File::open(path)
                    .and_then(|mut file| file.read_exact(&mut actual))
                    .with_context(|| format!("cannot read {path}"))?;
                if actual != expected {
                    let offset = actual.iter().zip(&expected).take_while(|(a, b)| a == b).count();
                    bail!("{path} is in sync, but differs from {} at offset {offset}", slot.name);
                }
            }
        }
        Ok(volumes.len() * 3)
    }

    pub(crate) fn check_logs(&self) -> Result<()> {
        for process in self.cluster.get_processes() {
            let log = fs::read(&process.log_file)?;
            if let Some((_, rest)) = String::from_utf8_lossy(&log).split_once("panicked at") {
                bail!(
                    "{} panicked at{}",
                    process.name,
                    rest.lines().take(3).collect::<Vec<_>>().join("\n")
                );
            }
        }
        Ok(())
    }
}
