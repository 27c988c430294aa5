//! Finds members of a majority that lack writes although they are reported in sync.
//!
//! A majority acknowledges without etcd, so an owner that is cut off from etcd cannot report them.
//! Status and the approval of a stop therefore ask the members, with one request for each node.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, stream};
use mirrorvol_core::{
    counter::Sequence,
    id::{Name, VolumeId},
    message::{AdminReply, AdminRequest},
    record::{ReplicaState, StoredRecord, VolumeRecord},
};
use mirrorvol_policy::assessment::find_report;
use tokio::time::{sleep, timeout};

use crate::{
    context::Context,
    replicas::{MAX_CONCURRENT_NODES, call_node},
};

/// A member that follows its owner reaches another member's position within this time.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(250);
/// The longest delay of a status by a silent node.
const STATUS_QUERY_TIMEOUT: Duration = Duration::from_secs(1);
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);

type ReplicaKey = (VolumeId, Name);

/// Updates `View::unconfirmed_members` for the volumes that `is_selected` accepts.
pub async fn survey_members(context: &Context, is_selected: impl Fn(&VolumeRecord) -> bool) {
    let records = list_owned_majorities(context, is_selected);
    let unconfirmed = list_unconfirmed_members(context, &records, STATUS_QUERY_TIMEOUT).await;
    let surveyed: BTreeSet<_> = records.iter().map(|stored| stored.record.volume.id).collect();
    let is_surveyed = |(volume, _): &&ReplicaKey| surveyed.contains(volume);
    let is_unchanged = (context.watcher.read_state().view.unconfirmed_members.iter())
        .filter(is_surveyed)
        .eq(&unconfirmed);
    if !is_unchanged {
        context.watcher.edit_state(|state| {
            state.view.unconfirmed_members.retain(|member| !is_surveyed(&member));
            state.view.unconfirmed_members.extend(unconfirmed);
        });
    }
}

/// Removes each entry of `View::unconfirmed_members` once it is obsolete. It never returns.
pub async fn recheck_unconfirmed_members(context: Arc<Context>) {
    loop {
        sleep(RECHECK_INTERVAL).await;
        let members = context.watcher.read_state().view.unconfirmed_members.clone();
        let mut volumes: BTreeSet<_> = members.into_iter().map(|(volume, _)| volume).collect();
        if volumes.is_empty() {
            continue;
        }
        survey_members(&context, |record| volumes.contains(&record.volume.id)).await;
        for stored in list_owned_majorities(&context, |_| true) {
            volumes.remove(&stored.record.volume.id);
        }
        context.watcher.edit_state(|state| {
            state.view.unconfirmed_members.retain(|(volume, _)| !volumes.contains(volume));
        });
    }
}

/// Returns the nodes with an unconfirmed member, among the volumes of `nodes`.
pub async fn list_lagging_nodes(
    context: &Context,
    nodes: &BTreeSet<Name>,
    query_timeout: Duration,
) -> BTreeSet<Name> {
    let records = list_owned_majorities(context, |record| {
        record.membership.assignments.iter().any(|assignment| nodes.contains(&assignment.node))
    });
    let members = list_unconfirmed_members(context, &records, query_timeout).await;
    members.into_iter().map(|(_, node)| node).collect()
}

fn list_owned_majorities(
    context: &Context,
    is_selected: impl Fn(&VolumeRecord) -> bool,
) -> Vec<Arc<StoredRecord>> {
    (context.watcher.read_state().view.volumes.values())
        .filter(|stored| {
            stored.record.has_majority_head() && stored.record.membership.owner.is_some()
        })
        .filter(|stored| is_selected(&stored.record))
        .cloned()
        .collect()
}

fn iterate_members(record: &VolumeRecord) -> impl Iterator<Item = ReplicaKey> {
    let members = record.membership.head.iter().flat_map(|head| &head.members);
    members.map(|member| (record.volume.id, member.node.clone()))
}

/// Returns the members that are reported in sync, and do not show every write that was acknowledged
/// before this call.
async fn list_unconfirmed_members(
    context: &Context,
    records: &[Arc<StoredRecord>],
    query_timeout: Duration,
) -> BTreeSet<ReplicaKey> {
    let members = records.iter().flat_map(|stored| iterate_members(&stored.record)).collect();
    let sequences = query_sequences(context, members, query_timeout).await;
    let mut unconfirmed = BTreeSet::new();
    let mut required_sequences = HashMap::new();
    for StoredRecord { record, .. } in records.iter().map(Arc::as_ref) {
        let answers: Vec<_> = iterate_members(record).filter_map(|it| sequences.get(&it)).collect();
        // With fewer answers, only silent members may have the last acknowledged write.
        let has_quorum = record
            .membership
            .head
            .as_ref()
            .is_some_and(|head| answers.len() >= head.count_takeover_quorum());
        let max_sequence = answers.into_iter().max().filter(|_| has_quorum);
        for member in iterate_members(record) {
            if find_report(record, &member.1).is_none_or(|it| it.state != ReplicaState::InSync) {
                continue;
            }
            match sequences.get(&member).zip(max_sequence) {
                Some((sequence, required)) if sequence >= required => {}
                Some((_, &required)) => drop(required_sequences.insert(member, required)),
                None => drop(unconfirmed.insert(member)),
            }
        }
    }
    if !required_sequences.is_empty() {
        sleep(CATCH_UP_TIMEOUT).await;
        let members = required_sequences.keys().cloned().collect();
        let sequences = query_sequences(context, members, query_timeout).await;
        required_sequences.retain(|member, required| sequences.get(member) < Some(required));
        unconfirmed.extend(required_sequences.into_keys());
    }
    unconfirmed
}

/// Omits the replicas whose nodes are down, or do not answer within `query_timeout`.
async fn query_sequences(
    context: &Context,
    replicas: Vec<ReplicaKey>,
    query_timeout: Duration,
) -> HashMap<ReplicaKey, Sequence> {
    let mut volumes_by_node: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (volume, node) in replicas {
        if context.watcher.read_state().view.find_live_process(&node).is_some() {
            volumes_by_node.entry(node).or_default().push(volume);
        }
    }
    let query_node = |(node, volumes): (Name, Vec<VolumeId>)| async move {
        let call = call_node(context, &node, AdminRequest::QuerySequences { volumes });
        let sequences = match timeout(query_timeout, call).await {
            Ok(Ok(AdminReply::Sequences(sequences))) => sequences,
            _ => Vec::new(),
        };
        stream::iter(sequences).map(move |(volume, sequence)| ((volume, node.clone()), sequence))
    };
    let answers = stream::iter(volumes_by_node).map(query_node);
    answers.buffer_unordered(MAX_CONCURRENT_NODES).flatten().collect().await
}
