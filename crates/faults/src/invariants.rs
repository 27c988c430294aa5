//! What status, logs and images must show.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::fs::FileExt,
    sync::atomic::Ordering::SeqCst,
};

use anyhow::{Context, Result, bail, ensure};
use mirrorvol_api::{ReplicaState, ReplicaStatus, VolumeState, VolumeStatus};

use crate::{cluster::RECOVERY_TIMEOUT, run::Run, wait_until};

impl Run {
    /// No volume under load is ever force-promoted, and a site's power loss resolves its own
    /// quarantines. So any other is an error, which `check_quarantines` reports.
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
                if slot.get_volume().progress.has_written_since(time) {
                    return Ok(());
                }
                let status = self.get_status(&slot.name);
                status.iter().for_each(|status| self.remove_former_disks(status));
                bail!("{} has not: {status:?}", slot.name)
            })
        })
    }

    pub(crate) fn retry_command(&self, arguments: &[&str]) -> Result<()> {
        self.retry_operation(|| Ok(self.cluster.run_command(arguments).map(drop)?))
    }

    pub(crate) fn retry_operation<T>(&self, operation: impl Fn() -> Result<T>) -> Result<T> {
        wait_until("the command succeeds", RECOVERY_TIMEOUT, || {
            operation().inspect_err(|_| {
                self.list_volumes().iter().flatten().for_each(|it| self.remove_former_disks(it));
            })
        })
    }

    /// Only an operator can tell a wiped disk from one that is not mounted. A volume waits for that if
    /// its other members and its owner, or all of etcd, have restarted too. The caller retries.
    fn remove_former_disks(&self, volume: &VolumeStatus) {
        let restarted = self.cluster.restarted_servers.lock().clone();
        let is_awaited = |replica: &&ReplicaStatus| {
            // One wiped node alone must need no operator.
            restarted.contains(replica.node.as_str())
                && restarted.len() > 1
                && volume.state == VolumeState::Unavailable
                && replica.state != ReplicaState::Offline
                && volume.waiting_for.contains(&replica.node)
        };
        for ReplicaStatus { node, .. } in volume.replicas.iter().filter(is_awaited) {
            let command = ["node", "remove", node.as_str(), "--former-disk", "--yes"];
            self.count_effect(
                "removed_former_disks",
                self.cluster.run_command(&command).is_ok().into(),
            );
        }
    }

    pub(crate) fn get_status(&self, name: &str) -> Result<VolumeStatus> {
        Ok(self.cluster.query_json(&["volume", "status", name])?)
    }

    /// Waits until every volume has exactly three replicas, in three racks and in sync.
    pub(crate) fn wait_until_healthy(&self) -> Result<Vec<VolumeStatus>> {
        let result = wait_until("every volume is healthy", RECOVERY_TIMEOUT, || {
            let volumes = self.list_volumes()?;
            let expected_count = self.volumes.len() + self.parent_count.load(SeqCst);
            ensure!(volumes.len() == expected_count, "{} volumes are listed", volumes.len());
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

    /// Returns the number of replicas that were compared with what a client reads. With
    /// `is_final`, stops the cluster and compares the image files; otherwise compares exports.
    pub(crate) fn compare_replicas(&self, is_final: bool) -> Result<u64> {
        self.stop_all_clients();
        let mut contents = BTreeMap::new();
        for slot in &self.volumes {
            contents.insert(&*slot.name, slot.get_volume().read_all_sectors()?);
        }
        let volumes = self.wait_until_healthy()?;
        for role in ["gateway", "controller", "node"].into_iter().filter(|_| is_final) {
            self.cluster.stop_processes(&self.cluster.select_processes(role))?;
        }
        for volume in &volumes {
            let (name, expected) = (volume.name.as_str(), &contents[volume.name.as_str()]);
            for ReplicaStatus { node, image_path, .. } in &volume.replicas {
                let actual = if is_final {
                    let path = image_path.as_deref().context("a replica has no image_path")?;
                    let mut content = vec![0; expected.len()];
                    let read =
                        fs::File::open(path).and_then(|it| it.read_exact_at(&mut content, 0));
                    read.map(|()| content).with_context(|| format!("cannot read {path}"))?
                } else {
                    self.export_replica(name, node.as_str())?
                };
                if !actual.starts_with(expected) {
                    let offset = actual.iter().zip(expected).take_while(|(a, b)| a == b).count();
                    bail!("{node} is in sync, but differs from {name} at offset {offset}");
                }
            }
        }
        Ok(volumes.len() as u64 * 3)
    }

    pub(crate) fn export_replica(&self, volume: &str, node: &str) -> Result<Vec<u8>> {
        let path = self.options.directory.join("export.img");
        let output = format!("--output={}", path.display());
        self.retry_command(&["replica", "export", volume, "--node", node, &output])?;
        let content = fs::read(&path)?;
        fs::remove_file(path)?;
        Ok(content)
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
