//! The causes of volumes' waits, in words and counted over the cluster.

use std::collections::BTreeMap;

use mirrorvol_api::{AwaitedKind, AwaitedMachine};
use mirrorvol_core::{
    id::Name,
    proof::{MissingProof, Unconfirmed, Wait},
};

use crate::{assessment::Assessment, prediction::iter_absent_witnesses, view::View};

/// Returns why the volume waits, without the names.
pub fn describe_cause(wait: Option<&Wait>) -> String {
    let Some(wait) = wait else { return "no owner has proved a replica yet".into() };
    let proof_cause = wait.missing_proof.map(|cause| match cause {
        MissingProof::NoMemberAtAckedPosition => "no reachable member has every acknowledged write",
        MissingProof::LostAckedPosition => {
            "its history lacks a write that a gateway has acknowledged"
        }
        MissingProof::LaterWriteUnavailable => {
            "no reachable replica can supply a write that may have been acknowledged"
        }
        MissingProof::ReadPositionUnavailable => {
            "every reachable member has an unacknowledged write that may replace a block that a \
             client has read since"
        }
        MissingProof::UncomparedMember => {
            "it is from an earlier format, and no second member can be compared"
        }
        MissingProof::MissingAnswers => {
            "its members have restarted, and an absent machine may know of a later write"
        }
        MissingProof::TooFewMembers => {
            "its members have restarted, and too few still hold the head to exclude a rollback"
        }
        MissingProof::NoFirstGeneration => "too few of its nodes are up to finish its creation",
    });
    let record_cause = wait.unconfirmed.map(|cause| match cause {
        Unconfirmed { lacks_answers: true, .. } => {
            "all of etcd has restarted, and only its absent nodes can exclude a restore"
        }
        Unconfirmed { lacks_histories: true, .. } => {
            "all of etcd has restarted, and too few replicas are intact to exclude a restore"
        }
        _ => "all of etcd has restarted, and too few of all nodes are up to exclude a restore",
    });
    Vec::from_iter(proof_cause.into_iter().chain(record_cause)).join("; ")
}

/// A sentence lists at most this many machines.
pub const MAX_LISTED_NAMES: usize = 10;

pub fn abbreviate_names(names: impl ExactSizeIterator<Item: ToString>) -> String {
    let omitted_count = names.len().saturating_sub(MAX_LISTED_NAMES);
    let listed = Vec::from_iter(names.take(MAX_LISTED_NAMES).map(|it| it.to_string())).join(", ");
    if omitted_count == 0 { listed } else { format!("{listed} and {omitted_count} more") }
}

/// Counts the volumes that wait for each machine.
#[derive(Default)]
pub struct WaitCounts {
    /// A volume that `lacks_witnesses` is not counted for its absent nodes here.
    by_machine: BTreeMap<(AwaitedKind, Name), usize>,
    /// The volumes that wait for every absent node.
    witness_wait_count: usize,
    volume_count: usize,
}

impl WaitCounts {
    pub fn add_volume(&mut self, view: &View, assessment: &Assessment) {
        let Some(wait) = &assessment.wait else { return };
        let nodes = (wait.nodes.iter())
            .filter(|node| !wait.lacks_witnesses() || view.find_live_process(node).is_some());
        let machines = (nodes.map(|name| (AwaitedKind::Node, name)))
            .chain(wait.former_disks.iter().map(|name| (AwaitedKind::FormerDisk, name)))
            .chain(wait.gateway.iter().map(|name| (AwaitedKind::Gateway, name)));
        for (kind, name) in machines {
            *self.by_machine.entry((kind, name.clone())).or_default() += 1;
        }
        self.witness_wait_count += usize::from(wait.lacks_witnesses());
        self.volume_count +=
            usize::from(wait.lacks_witnesses() || wait.iterate_names().next().is_some());
    }

    /// Returns the awaited machines, those with the most volumes first.
    pub fn list_machines(&self, view: &View) -> Vec<AwaitedMachine> {
        let mut counts = self.by_machine.clone();
        for node in iter_absent_witnesses(view).filter(|_| self.witness_wait_count > 0) {
            *counts.entry((AwaitedKind::Node, node.clone())).or_default() +=
                self.witness_wait_count;
        }
        let machines = counts.into_iter().map(|((kind, name), volume_count)| {
            let node = view.nodes.get(&name).filter(|_| kind != AwaitedKind::Gateway);
            AwaitedMachine { rack: node.map(|node| node.rack.clone()), name, kind, volume_count }
        });
        let mut machines = Vec::from_iter(machines);
        machines.sort_by_key(|machine| std::cmp::Reverse(machine.volume_count));
        machines
    }

    /// `machines` is the result of `list_machines`.
    pub fn build_warning(&self, machines: &[AwaitedMachine]) -> Option<String> {
        let volumes = match self.volume_count {
            0 => return None,
            1 => "1 unavailable volume waits".into(),
            count => format!("{count} unavailable volumes wait"),
        };
        let names = abbreviate_names(machines.iter().map(|machine| match machine.kind {
            AwaitedKind::FormerDisk => format!("the former disk of {}", machine.name),
            AwaitedKind::Node | AwaitedKind::Gateway => machine.name.to_string(),
        }));
        Some(format!(
            "{volumes} for {names}. Bring those back, or run `mirrorvol cluster recover` to see what \
             proceeding without them risks."
        ))
    }
}
