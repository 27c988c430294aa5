//! Waits until the replicas have a change of the record that a rebuild takes from them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{
    StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use mirrorvol_api::ErrorCode;
use mirrorvol_core::{
    format::Feature,
    id::Name,
    message::ReplicaDetails,
    record::{Availability, IoLimits, StoredRecord, VolumeRecord},
};
use mirrorvol_policy::assessment::is_marked_outdated;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    context::Context, failure::Failure, ownership::Ownership, reconciler::MAX_CONCURRENT_WRITES,
    replicas::query_replica,
};

const STORE_TIMEOUT: Duration = Duration::from_secs(10);
const CONVERSION_POLL_INTERVAL: Duration = Duration::from_secs(2);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);

fn has_former_limits(record: &VolumeRecord) -> bool {
    record.specification.properties.is_none()
        && record.specification.limits != IoLimits::default()
        && !is_marked_outdated(record)
}

pub fn list_unconverted_volumes(context: &Context) -> Vec<Arc<StoredRecord>> {
    let volumes = &context.watcher.read_state().view.volumes;
    volumes.values().filter(|stored| has_former_limits(&stored.record)).cloned().collect()
}

/// Completes a finalization that was interrupted, or that skipped a refused record. It never returns.
pub async fn convert_former_limits(context: Arc<Context>) {
    loop {
        context.leadership.wait_for_leadership(true).await;
        if let Err(failure) = store_former_limits(&context, Vec::new()).await {
            tracing::debug!(%failure, "cannot convert the I/O limits of format 5");
        }
        sleep(CONVERSION_POLL_INTERVAL).await;
    }
}

/// Gives the replicas the I/O limits that were set in format 5. A volume whose replicas do not answer
/// gets them from its next owner. It also waits for those of `volumes`, which another task may have
/// converted.
pub async fn store_former_limits(
    context: &Arc<Context>,
    mut volumes: Vec<Arc<StoredRecord>>,
) -> Result<(), Failure> {
    let active_format = context.metadata.get_active_format();
    volumes.extend(list_unconverted_volumes(context));
    volumes.sort_by_key(|stored| stored.record.volume.id);
    volumes.dedup_by_key(|stored| stored.record.volume.id);
    if volumes.is_empty() || !active_format.is_enabled(Feature::VolumeSettings) {
        return Ok(());
    }
    context.metadata.check_cluster().await?;
    let updates = stream::iter(volumes).map(|stored| async move {
        let change = |record: &mut VolumeRecord| {
            if has_former_limits(record) {
                record.edit_properties(active_format)?;
            }
            Ok::<_, Failure>(())
        };
        if let Some(stored) = context.metadata.update_record(&stored.record.name, change).await? {
            wait_for_stored_settings(context, &stored.record).await.ok();
        }
        Ok(())
    });
    updates.buffer_unordered(MAX_CONCURRENT_WRITES).try_collect().await
}

/// Waits until the replicas have the settings of `record`, or later ones. Format 5 stores none.
pub async fn wait_for_stored_settings(
    context: &Arc<Context>,
    record: &VolumeRecord,
) -> Result<(), Failure> {
    let Some(version) = record.get_settings_version() else { return Ok(()) };
    let is_stored = |it: &ReplicaDetails| it.label.get_settings_version() >= Some(version);
    wait_for_replicas(context, &record.name, "has changed", "its settings", is_stored).await
}

/// Waits until `is_stored` holds on as many replicas as a write needs. `change` and `subject` are
/// parts of the error's message.
pub async fn wait_for_replicas(
    context: &Arc<Context>,
    name: &Name,
    change: &str,
    subject: &str,
    is_stored: impl Fn(&ReplicaDetails) -> bool,
) -> Result<(), Failure> {
    let (deadline, mut retry_delay) = (Instant::now() + STORE_TIMEOUT, MIN_RETRY_DELAY);
    loop {
        let stored = context.read_volume(name).await?;
        // Each owner brings the replicas up to date with the record.
        if stored.record.membership.owner.is_none() {
            let ownership = Ownership::acquire(context, stored.clone());
            let _ = ownership
                .wait_for_step("the change", |status| status.availability != Availability::Starting)
                .await?;
            ownership.release().await;
        }
        let (record, is_stored) = (&stored.record, &is_stored);
        let required_count = record.specification.min_write_replicas;
        let query = |index: usize| async move {
            let answer = query_replica(
                context,
                &record.membership.assignments[index].node,
                record.volume.id,
            )
            .await;
            answer.get_details().is_some_and(is_stored)
        };
        let assignments = &record.membership.assignments;
        let count_racks =
            |indexes: &[usize]| record.count_racks(indexes.iter().map(|&it| &assignments[it].node));
        let stored_count =
            count_confirmations(assignments.len(), required_count, count_racks, query).await;
        if stored_count == required_count {
            return Ok(());
        }
        if Instant::now() >= deadline {
            let message = format!(
                "volume {name} {change}, but only {stored_count} of the required {required_count} \
                 replicas have stored {subject}, so a loss of etcd could revert it. See `mirrorvol \
                 volume status {name}`, start its nodes, and repeat this command"
            );
            return Err(Failure::new(ErrorCode::Unavailable, message));
        }
        sleep_until(deadline.min(Instant::now() + retry_delay)).await;
        retry_delay *= 2;
    }
}

/// Returns the number of racks, up to `required_count`, in which `query` returns true. It repeats the
/// others' queries while any node has yet to answer, so that a silent node delays no confirmation.
async fn count_confirmations<F: Future<Output = bool>>(
    node_count: usize,
    required_count: usize,
    count_racks: impl Fn(&[usize]) -> usize,
    query: impl Fn(usize) -> F,
) -> usize {
    let (query, answer_count) = (&query, &AtomicUsize::new(0));
    let polls = (0..node_count).map(|index| async move {
        let mut is_confirmed = query(index).await;
        answer_count.fetch_add(1, Relaxed);
        while !is_confirmed && answer_count.load(Relaxed) < node_count {
            sleep(MIN_RETRY_DELAY).await;
            is_confirmed = query(index).await;
        }
        is_confirmed.then_some(index)
    });
    let (mut polls, mut confirmed_indexes) = (FuturesUnordered::from_iter(polls), Vec::new());
    while count_racks(&confirmed_indexes) < required_count
        && let Some(index) = polls.next().await
    {
        confirmed_indexes.extend(index);
    }
    count_racks(&confirmed_indexes)
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeSet, future::ready};

    use super::*;

    #[tokio::test]
    async fn silent_node_delays_no_confirmation() {
        let query_counts = &[0, 0].map(AtomicUsize::new);
        let query = |index: usize| async move {
            match query_counts.get(index) {
                Some(query_count) => query_count.fetch_add(1, Relaxed) > 0,
                None => std::future::pending().await,
            }
        };
        let result =
            tokio::time::timeout(STORE_TIMEOUT, count_confirmations(3, 2, <[_]>::len, query)).await;
        assert_eq!(result, Ok(2), "the confirmations wait for the silent node");
        assert_eq!(count_confirmations(3, 2, <[_]>::len, |index| ready(index == 0)).await, 1);
    }

    #[tokio::test]
    async fn confirmations_of_one_rack_count_once() {
        let count_racks =
            |indexes: &[usize]| BTreeSet::from_iter(indexes.iter().map(|it| it / 2)).len();
        assert_eq!(count_confirmations(4, 2, count_racks, |index| ready(index < 2)).await, 1);
        assert_eq!(count_confirmations(4, 2, count_racks, |index| ready(index < 3)).await, 2);
    }
}
