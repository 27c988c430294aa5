//! Reverts and delta imports of an extra volume are interrupted, while the other volumes are under
//! load. The first client afterwards must read exactly the former or the requested content.

use std::{
    fs,
    io::Write,
    process::{Child, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use mirrorvol_api::{ReplicaState, ReplicaStatus, RevertState};
use mirrorvol_bench::client::Client;

use super::Fault;
use crate::{cluster::RECOVERY_TIMEOUT, disk::PowerCut, wait_until, workload::build_runtime};

const VOLUME: &str = "reverting";
const BLOCK_BYTES: usize = 4096;
const CHUNK_BYTES: usize = 1 << 20;
const OLD_BYTES: usize = 12 << 20;
/// The volume grows between its snapshots `old` and `new`.
const NEW_BYTES: usize = 16 << 20;
const POWER_CUT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Interruption {
    /// The controller is the volume's owner.
    KillController,
    KillCommand,
    KillNodes,
    CutPowerOfRack,
    CutPowerOfOwnerAndNodes,
}

impl Fault<'_> {
    pub(super) fn interrupt_reverts(&mut self) -> Result<()> {
        let run = self.run;
        if run.options.cluster_format.is_some() {
            run.finalize_upgrade()?;
        }
        run.cluster.run_command(&["volume", "create", VOLUME, &format!("--size={OLD_BYTES}")])?;
        let mut old_content = vec![0; OLD_BYTES];
        self.write_snapshot("old", &mut old_content)?;
        old_content.resize(NEW_BYTES, 0);
        self.retry_command(&["volume", "resize", VOLUME, &format!("--size={NEW_BYTES}")])?;
        let mut new_content = old_content.clone();
        self.write_snapshot("new", &mut new_content)?;

        let (old, new) = (format!("{VOLUME}@old"), format!("{VOLUME}@new"));
        let path = run.options.directory.join("delta.backup");
        let file = path.to_string_lossy();
        self.retry_command(&["backup", "export", &new, "--since=old", "--output", &file])?;
        for (snapshot, former, requested) in [
            (&old, &new_content, &old_content),
            (&new, &old_content, &new_content),
            (&old, &new_content, &old_content),
        ] {
            let arguments = ["snapshot", "revert", snapshot, "--yes"];
            if !self.interrupt_command(&arguments, &[], former, requested)? {
                self.retry_command(&arguments)?;
            }
        }
        self.retry_command(&["snapshot", "delete", &new, "--yes"])?;
        let (arguments, delta) = (["backup", "import", VOLUME, "--input=-"], fs::read(&path)?);
        if !self.interrupt_command(&arguments, &delta, &old_content, &new_content)? {
            self.retry_command(&["backup", "import", VOLUME, "--input", &file])?;
        }
        ensure!(self.read_content()? == new_content, "the import has the wrong content");
        fs::remove_file(&path)?;
        self.retry_command(&["volume", "delete", VOLUME, "--force", "--yes"])
    }

    /// Overwrites or zeroes most blocks, in the volume and in `content`, and creates the snapshot `name`.
    fn write_snapshot(&mut self, name: &str, content: &mut [u8]) -> Result<()> {
        for block in content.chunks_mut(BLOCK_BYTES) {
            match self.random.u8(..4) {
                0 => {}
                1 => block.fill(0),
                _ => self.random.fill(block),
            }
        }
        self.use_client(async |client| {
            for (index, chunk) in content.chunks(CHUNK_BYTES).enumerate() {
                client.write((index * CHUNK_BYTES) as u64, chunk.to_vec().into()).await?;
            }
            Ok(())
        })?;
        self.retry_command(&["snapshot", "create", &format!("{VOLUME}@{name}")])
    }

    /// Returns whether the volume has the `requested` content. Otherwise it has the `former` one.
    fn interrupt_command(
        &mut self,
        arguments: &[&str],
        input: &[u8],
        former: &[u8],
        requested: &[u8],
    ) -> Result<bool> {
        self.wait_for_release()?;
        let find_revert = || Ok::<_, anyhow::Error>(self.run.get_status(VOLUME)?.revert);
        let former_id = find_revert()?.map(|revert| revert.id);
        let mut command = self.run.cluster.build_command(arguments);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let mut child = command.spawn()?;
        let mut stdin = child.stdin.take().context("the command has no standard input")?;
        // The other half of the streams stay incomplete until after the interruption.
        let sent_bytes = self.random.usize(..=2 * input.len()).min(input.len());
        // A command that has failed closes the pipe.
        let _ = stdin.write_all(&input[..sent_bytes]);
        let stdin = (sent_bytes < input.len()).then_some(stdin);
        let state = wait_until("the command has started or ended", RECOVERY_TIMEOUT, || {
            let revert = find_revert()?.filter(|revert| Some(&revert.id) != former_id.as_ref());
            let state = revert.map(|revert| revert.state);
            let has_started = state.is_some_and(|state| state != RevertState::Starting);
            ensure!(has_started || child.try_wait()?.is_some(), "the state is {state:?}");
            Ok(state)
        })?;
        let is_running = matches!(state, Some(RevertState::Reverting | RevertState::Importing));
        self.run.count_effect("faults_during_reverts", is_running.into());
        self.inject_interruption(&mut child)?;
        drop(stdin);

        let content = self.read_content()?;
        let has_succeeded = child.wait()?.success();
        self.record_note(format_args!("{arguments:?} in {state:?}, has_succeeded={has_succeeded}"));
        ensure!(content == former || content == requested, "a client has read a blend");
        let is_applied = content == requested;
        let is_durable = has_succeeded || state == Some(RevertState::Reverting) && input.is_empty();
        ensure!(is_applied || !is_durable, "a command that was reported as durable has no effect");
        ensure!(!is_applied || sent_bytes == input.len(), "a truncated stream was applied");
        self.check_replicas(&content)?;
        Ok(is_applied)
    }

    fn inject_interruption(&mut self, command: &mut Child) -> Result<()> {
        use Interruption::*;
        let cluster = &self.run.cluster;
        let kinds =
            [KillController, KillCommand, KillNodes, CutPowerOfRack, CutPowerOfOwnerAndNodes];
        let interruption = kinds[self.random.usize(..kinds.len())];
        self.record_note(format_args!("{interruption:?}"));
        let (controllers, nodes) =
            (cluster.select_processes("controller"), cluster.select_processes("node"));
        let (killed, unpowered) = match interruption {
            KillCommand => return Ok(command.kill()?),
            KillController => (controllers, Vec::new()),
            KillNodes => (nodes, Vec::new()),
            CutPowerOfRack => (Vec::new(), self.choose_rack().0),
            CutPowerOfOwnerAndNodes => (controllers, nodes),
        };
        let cut = PowerCut::new(self.random.u64(1..=20), |_, _| true);
        if !unpowered.is_empty() {
            self.schedule_power_cut(&unpowered, &cut)?;
            self.complete_power_cut(&unpowered, &cut, POWER_CUT_TIMEOUT)?;
        }
        if !killed.is_empty() {
            cluster.kill_processes(&killed)?;
        }
        cluster.start_processes(&[killed, unpowered].concat())
    }

    /// Repeats `operation` on a new connection until it succeeds.
    fn use_client<T>(&self, operation: impl AsyncFn(&Client) -> Result<T>) -> Result<T> {
        let uri = self.run.cluster.get_uri("gateway-0", VOLUME);
        let attempt = async || {
            let client = Client::connect(&uri, Default::default()).await?;
            let result = operation(&client).await;
            client.disconnect().await;
            result
        };
        wait_until("a client is served", RECOVERY_TIMEOUT, || build_runtime().block_on(attempt()))
    }

    fn read_content(&self) -> Result<Vec<u8>> {
        self.use_client(async |client| {
            let mut content = Vec::new();
            for offset in (0..NEW_BYTES).step_by(CHUNK_BYTES) {
                content.extend(client.read(offset as u64, CHUNK_BYTES as u32).await?);
            }
            Ok(content)
        })
    }

    /// Waits until the volume has no owner and three replicas in sync, and returns those.
    fn wait_for_release(&self) -> Result<Vec<ReplicaStatus>> {
        wait_until("the volume is released and in sync", RECOVERY_TIMEOUT, || {
            let status = self.run.get_status(VOLUME)?;
            let synced = status.replicas.iter().filter(|it| it.state == ReplicaState::InSync);
            ensure!(synced.count() == 3 && status.owner.is_none(), "{status:?}");
            Ok(status.replicas)
        })
    }

    fn check_replicas(&self, expected: &[u8]) -> Result<()> {
        for node in self.wait_for_release()?.iter().map(|replica| replica.node.as_str()) {
            let content = self.run.export_replica(VOLUME, node)?;
            ensure!(content == expected, "the replica on {node} has the wrong content");
        }
        Ok(())
    }
}
