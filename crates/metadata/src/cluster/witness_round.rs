//! A round, in which the nodes record that etcd has reached a revision, and the set of witnesses.
//!
//! No write of a round reaches an etcd that may have been restored since the round's start.

use std::collections::BTreeSet;

use mirrorvol_core::{
    id::Name,
    witness::{PendingDecisions, WitnessCheck, WitnessSet, Witnesses},
};

use super::{CLUSTER_KEY, ClusterRecord, require_trusted};
use crate::{Client, Error, Stored, WriteOutcome, etcd::messages::Compare, witness::ROUND_KEY};

const WITNESSES_KEY: &str = "/mirrorvol/witness-set";

#[derive(Clone)]
pub struct WitnessRecord {
    /// From the cluster record. A rebuild discards the set, which may have come from a backup.
    pub(crate) rebuilt_at_ms: u64,
    pub(crate) witnesses: Witnesses,
}

pub struct WitnessRound {
    client: Client,
    change_count: u64,
    witnesses: Witnesses,
    witnesses_revision: i64,
    /// The round covers every write up to this revision.
    start_revision: i64,
}

impl Client {
    /// Makes every node advance its counter. If the last etcd restart is checked, the round also
    /// makes `nodes` the witnesses. `change_count` precedes the read of the decisions that the
    /// round is to cover.
    pub async fn start_witness_round(
        &self,
        change_count: u64,
        nodes: &WitnessSet,
    ) -> Result<WitnessRound, Error> {
        let client = self.create_guarded_client(change_count);
        let cluster = require_trusted(self.update_cluster_record(|_| {}).await?)?;
        let (stored, mut witnesses_revision) = self.read_witnesses(&cluster.value).await?;
        // A check without a stored set awaits every node, so it meets any quorum of `nodes`.
        let first = || Witnesses { current: nodes.clone(), next: Some(nodes.clone()) };
        let mut witnesses = stored.unwrap_or_else(first);
        if let Some(proposed) = witnesses.propose_nodes(nodes)
            && let Some(revision) =
                client.store_witnesses(&cluster, witnesses_revision, &proposed).await?
        {
            (witnesses, witnesses_revision) = (proposed, revision);
        }
        let conditions = vec![
            Compare::new(WITNESSES_KEY, witnesses_revision),
            Compare::new(CLUSTER_KEY, cluster.revision),
        ];
        let outcome = client.put_value(ROUND_KEY, &fastrand::u64(..), 0, conditions).await?;
        let start_revision = require_written(outcome)?;
        Ok(WitnessRound { client, change_count, witnesses, witnesses_revision, start_revision })
    }

    /// Lets `decisions` take effect in the volume `name`, unless etcd has changed since `change_count`.
    pub async fn mark_witnessed(
        &self,
        change_count: u64,
        name: &Name,
        decisions: &PendingDecisions,
    ) -> Result<(), Error> {
        let client = self.create_guarded_client(change_count).create_idempotent_client();
        let mark_record = |record: &mut _| {
            decisions.mark_witnessed(record);
            Ok::<(), Error>(())
        };
        client.update_record(name, mark_record).await.map(drop)
    }

    /// Returns `None` until the first round after an initialization, an upgrade or a rebuild.
    pub async fn get_witnesses(&self) -> Result<Option<Witnesses>, Error> {
        let cluster = require_trusted(self.update_cluster_record(|_| {}).await?)?;
        Ok(self.read_witnesses(&cluster.value).await?.0)
    }

    /// Returns the witnesses, if they were stored since the last rebuild, and their key's revision.
    pub(super) async fn read_witnesses(
        &self,
        cluster: &ClusterRecord,
    ) -> Result<(Option<Witnesses>, i64), Error> {
        let Some(stored) = self.read_value::<WitnessRecord>(WITNESSES_KEY).await? else {
            return Ok((None, 0));
        };
        let is_current = stored.value.rebuilt_at_ms == cluster.rebuilt_at_ms;
        Ok((is_current.then_some(stored.value.witnesses), stored.revision))
    }

    /// Returns the write's revision, or `None` without a write while the last etcd restart is being
    /// checked.
    async fn store_witnesses(
        &self,
        cluster: &Stored<ClusterRecord>,
        expected_revision: i64,
        witnesses: &Witnesses,
    ) -> Result<Option<i64>, Error> {
        if cluster
            .value
            .get_continuity()
            .is_none_or(|it| it.witness_check != WitnessCheck::Complete)
        {
            return Ok(None);
        }
        let record = WitnessRecord {
            rebuilt_at_ms: cluster.value.rebuilt_at_ms,
            witnesses: witnesses.clone(),
        };
        let conditions = vec![
            Compare::new(WITNESSES_KEY, expected_revision),
            Compare::new(CLUSTER_KEY, cluster.revision),
        ];
        require_written(self.put_value(WITNESSES_KEY, &record, 0, conditions).await?).map(Some)
    }
}

impl WitnessRound {
    /// Returns the nodes of which the round needs a quorum.
    pub fn get_nodes(&self) -> &WitnessSet {
        &self.witnesses.current
    }

    /// Returns the nodes whose disks show the loss of any write from before the round.
    pub async fn list_recording_nodes(&self) -> Result<BTreeSet<Name>, Error> {
        let counters = self.client.list_witness_counters().await?;
        if self.client.get_change_count() != self.change_count {
            return Err(Error::Unavailable(
                "its connections changed during a witness round".into(),
            ));
        }
        let recording =
            counters.into_iter().filter(|it| it.1.durable_revision > self.start_revision);
        Ok(recording.map(|(node, _)| node).collect())
    }

    /// Finishes any change of the witnesses, and returns them. Call this once the round has a quorum.
    pub async fn finish_change(self) -> Result<Witnesses, Error> {
        let Some(changed) = self.witnesses.finish_change() else { return Ok(self.witnesses) };
        let cluster = require_trusted(self.client.update_cluster_record(|_| {}).await?)?;
        let revision =
            self.client.store_witnesses(&cluster, self.witnesses_revision, &changed).await?;
        Ok(if revision.is_some() { changed } else { self.witnesses })
    }
}

fn require_written<T>(outcome: WriteOutcome<T>) -> Result<i64, Error> {
    match outcome {
        WriteOutcome::Written { revision } => Ok(revision),
        WriteOutcome::Conflict(_) => {
            Err(Error::Rejected(format!("{WITNESSES_KEY} or {CLUSTER_KEY} changed concurrently")))
        }
    }
}
