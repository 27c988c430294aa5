//! A forced promotion gives an extra volume two histories, while the other volumes are under load.

use anyhow::{Context, Result, ensure};
use mirrorvol_api::ReplicaState;
use mirrorvol_bench::{client::Client, local_cluster::Process};

use super::Fault;
use crate::{cluster::RECOVERY_TIMEOUT, wait_until, workload::build_runtime};

const VOLUME: &str = "diverging";
const VOLUME_BYTES: usize = 4 << 20;
const WRITE_BYTES: usize = 64 << 10;

impl Fault<'_> {
    pub(super) fn force_divergence(&mut self) -> Result<()> {
        let (run, cluster) = (self.run, &self.run.cluster);
        let size = format!("--size={VOLUME_BYTES}");
        cluster.run_command(&["volume", "create", VOLUME, &size, "--min-write-replicas=1"])?;
        let mut majority_content = vec![0; VOLUME_BYTES];
        self.write_pattern(&mut majority_content, 1)?;
        let mut minority_content = majority_content.clone();
        let (minority, majority) = self.choose_rack();
        let replicas = self.wait_for_states(|_| ReplicaState::InSync)?;
        let find_replica = |nodes: &[&Process]| {
            let replica = replicas.iter().find(|name| nodes.iter().any(|node| node.name == **name));
            replica.context("a rack has no replica")
        };
        let (promoted, quarantined) = (find_replica(&minority)?, find_replica(&majority)?);

        cluster.kill_processes(&minority)?;
        self.write_pattern(&mut majority_content, 2)?;
        cluster.kill_processes(&majority)?;
        cluster.start_processes(&minority)?;
        self.retry_command(&[
            "volume",
            "force-promote",
            VOLUME,
            "--node",
            promoted,
            "--accept-data-loss",
        ])?;
        self.write_pattern(&mut minority_content, 3)?;
        cluster.start_processes(&majority)?;
        let get_expected_state = |node: &str| {
            if node == promoted { ReplicaState::InSync } else { ReplicaState::Quarantined }
        };
        self.wait_for_states(get_expected_state)?;
        cluster.kill_processes(&majority)?;
        cluster.start_processes(&majority)?;
        run.wait_for_writes()?;
        self.wait_for_states(get_expected_state)?;
        self.check_replica(promoted, &minority_content)?;
        self.check_replica(quarantined, &majority_content)?;

        let (kept, expected) = if self.random.bool() {
            (promoted, minority_content)
        } else {
            (quarantined, majority_content)
        };
        self.retry_command(&["volume", "resolve", VOLUME, "--keep", kept, "--yes"])?;
        for node in self.wait_for_states(|_| ReplicaState::InSync)? {
            self.check_replica(&node, &expected)?;
        }
        self.retry_command(&["volume", "delete", VOLUME, "--yes"])
    }

    /// Writes `byte` to a region of its own, in the volume and in `content`.
    fn write_pattern(&self, content: &mut [u8], byte: u8) -> Result<()> {
        let offset = usize::from(byte) << 20;
        content[offset..][..WRITE_BYTES].fill(byte);
        let uri = self.run.cluster.get_uri("gateway-0", VOLUME);
        let write = async || {
            let client = Client::connect(&uri, Default::default()).await?;
            client.write(offset as u64, vec![byte; WRITE_BYTES].into()).await?;
            client.disconnect().await;
            Ok(())
        };
        wait_until("a write succeeds", RECOVERY_TIMEOUT, || build_runtime().block_on(write()))
    }

    /// Returns the replicas' nodes.
    fn wait_for_states(&self, get_expected: impl Fn(&str) -> ReplicaState) -> Result<Vec<String>> {
        wait_until("the replicas have the expected states", RECOVERY_TIMEOUT, || {
            let status = self.run.get_status(VOLUME)?;
            let mut replicas = status.replicas.iter();
            let is_expected = replicas.all(|it| it.state == get_expected(it.node.as_str()));
            ensure!(is_expected && status.replicas.len() == 3, "{status:?}");
            Ok(status.replicas.iter().map(|replica| replica.node.to_string()).collect())
        })
    }

    fn check_replica(&self, node: &str, expected: &[u8]) -> Result<()> {
        ensure!(self.run.export_replica(VOLUME, node)? == expected, "{node} has the wrong history");
        Ok(())
    }
}
