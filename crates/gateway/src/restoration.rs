//! Reports which clients this gateway has restored after a rebuild, and reads the other gateways' reports.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use mirrorvol_core::{attachment::PendingRestoration, continuity::Term, id::Name};
use mirrorvol_metadata::{
    AwaitedGateway, Error, GatewayRegistration, KnownGateway, Stored, get_unix_time_ms,
};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

use crate::{daemon::Gateway, process::compute_start_ticks};

const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// Applies while no client waits for this gateway's report.
const RETRY_DELAY: Duration = Duration::from_secs(2);
/// Bounds the effect of a difference between this host's clock and that of the rebuild's controller.
const MAX_REBUILD_AGE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Restoration {
    /// The last rebuild after which no gateway was awaited any more.
    finished_rebuild_ms: AtomicU64,
    /// Notified when a volume's task has restored its clients, or has ended.
    pub progress: Notify,
    /// The last argument and result of `get_rebuild_ticks`.
    rebuild_time: Mutex<(u64, u64)>,
    /// The last rebuild for which `verify_marker` has succeeded.
    verified_rebuild_ms: tokio::sync::Mutex<u64>,
    /// etcd did not know this gateway, so its incomplete `state_dir` replaces no earlier one.
    is_first_start: AtomicBool,
}

impl Restoration {
    /// Returns the time of the rebuild in the unit of `ProcessIdentity::start_ticks`, or a later one.
    pub fn get_rebuild_ticks(&self, rebuilt_at_ms: u64) -> u64 {
        let mut rebuild_time = self.rebuild_time.lock();
        if rebuild_time.0 != rebuilt_at_ms {
            let age = Duration::from_millis(get_unix_time_ms().saturating_sub(rebuilt_at_ms));
            *rebuild_time = (rebuilt_at_ms, compute_start_ticks(age.min(MAX_REBUILD_AGE)));
        }
        rebuild_time.1
    }
}

/// Marks `state_dir` as incomplete if it was filled from an etcd that has needed a rebuild since.
async fn verify_marker(gateway: &Gateway, rebuilt_at_ms: u64) -> Result<(), Error> {
    let mut verified_rebuild_ms = gateway.restoration.verified_rebuild_ms.lock().await;
    if *verified_rebuild_ms != rebuilt_at_ms {
        let stored = gateway.metadata.get_entry::<KnownGateway>(&gateway.name).await?;
        if stored.and_then(|it| it.value.adoption_rebuild_ms).is_some_and(|it| it < rebuilt_at_ms) {
            gateway.state_directory.remove_marker();
        }
        *verified_rebuild_ms = rebuilt_at_ms;
    }
    Ok(())
}

/// Returns whether the rebuild awaits a `state_dir` that this gateway no longer has.
pub async fn is_state_lost(gateway: &Gateway, rebuilt_at_ms: u64) -> Result<bool, Error> {
    verify_marker(gateway, rebuilt_at_ms).await?;
    if gateway.state_directory.is_complete() {
        return Ok(false);
    }
    let stored = gateway.metadata.get_entry::<AwaitedGateway>(&gateway.name).await?;
    Ok(stored.is_some_and(|stored| stored.value.is_state_missing))
}

/// Marks `state_dir` as complete once it has etcd's clients. Returns whether the call must be repeated.
async fn complete_state_directory(gateway: &Gateway, rebuilt_at_ms: u64) -> Result<bool, Error> {
    gateway.initial_reads.wait().await;
    let continuity = gateway.metadata.check_cluster().await?;
    // Until every node has checked etcd, it may be a restored one that lacks clients.
    if continuity.has_unchecked_nodes || continuity.terms.last.rebuilt_at_ms != rebuilt_at_ms {
        return Ok(true);
    }
    // The nodes do not notice every restore.
    let may_lack_clients = continuity.terms.first != Term::default()
        && !gateway.restoration.is_first_start.load(Ordering::SeqCst);
    let set_adoption = |entry: &mut KnownGateway| {
        entry.adoption_rebuild_ms = may_lack_clients.then_some(rebuilt_at_ms);
        Ok::<_, Error>(())
    };
    gateway.metadata.update_entry(&gateway.name, set_adoption).await?;
    // A later rebuild may have been verified before that write.
    let mut verified_rebuild_ms = gateway.restoration.verified_rebuild_ms.lock().await;
    *verified_rebuild_ms = rebuilt_at_ms;
    gateway.restoration.is_first_start.store(false, Ordering::SeqCst);
    gateway.state_directory.mark_complete();
    Ok(false)
}

/// Returns a gateway that may know a client of `volume`, or with `None` of a snapshot, which etcd lacks.
/// The caller restores this gateway's own clients.
pub async fn find_pending_restoration(
    gateway: &Gateway,
    volume: Option<&Name>,
    rebuilt_at_ms: u64,
) -> Result<Option<PendingRestoration>, Error> {
    let Gateway { metadata, restoration, .. } = gateway;
    if restoration.finished_rebuild_ms.load(Ordering::SeqCst) == rebuilt_at_ms {
        return Ok(None);
    }
    let entries = metadata.list_entries::<AwaitedGateway>().await?;
    if entries.is_empty() {
        restoration.finished_rebuild_ms.store(rebuilt_at_ms, Ordering::SeqCst);
        return Ok(None);
    }
    verify_marker(gateway, rebuilt_at_ms).await?;
    let live_gateways = metadata.list_names::<GatewayRegistration>().await?;
    let classify_entry = |AwaitedGateway { name, is_state_missing, pending_volumes }| {
        let is_own = name == gateway.name;
        let is_pending = !is_own
            && pending_volumes.is_none_or(|names| volume.is_some_and(|it| names.contains(it)));
        match is_pending {
            true if live_gateways.contains(&name) => Some(PendingRestoration::Running(name)),
            true => Some(PendingRestoration::Stopped(name)),
            false if is_own && gateway.state_directory.is_complete() => None,
            false => is_state_missing.then_some(PendingRestoration::StateLost(name)),
        }
    };
    Ok(entries.into_iter().filter_map(|stored| classify_entry(stored.value)).min())
}

/// Requires that the tasks of the saved volumes have started. It never returns.
pub async fn report_restoration(gateway: Arc<Gateway>) {
    tokio::join!(follow_own_entry(&gateway), gateway.state_directory.retry_marker_writes());
}

async fn follow_own_entry(gateway: &Gateway) {
    let mut watch = gateway.metadata.watch_entry::<AwaitedGateway>(&gateway.name);
    let (mut is_awaited, mut needs_retry) = (false, false);
    loop {
        tokio::select! {
            entry = watch.recv() => {
                let Some(entry) = entry else { return };
                is_awaited = entry.is_some();
            }
            () = gateway.restoration.progress.notified(), if is_awaited => {}
            () = sleep(if is_awaited { Duration::ZERO } else { RETRY_DELAY }), if needs_retry => {}
        }
        needs_retry = update_own_entry(gateway).await.unwrap_or(true);
        sleep(MIN_REPORT_INTERVAL).await;
    }
}

/// Returns whether the call must be repeated. After a conflict, the watch causes another call.
async fn update_own_entry(gateway: &Gateway) -> Result<bool, Error> {
    let name = &gateway.name;
    let metadata = gateway.metadata.create_idempotent_client();
    let (rebuilt_at_ms, stored) = loop {
        let rebuilt_at_ms = gateway.snapshot_bindings.restore_connections(&metadata).await?;
        let stored = metadata.get_entry::<AwaitedGateway>(name).await?;
        if metadata.read_last_rebuild().await? == rebuilt_at_ms {
            break (rebuilt_at_ms, stored);
        }
    };
    // The first call for a rebuild determines the result, so it must not wait for a client.
    gateway.restoration.get_rebuild_ticks(rebuilt_at_ms);
    verify_marker(gateway, rebuilt_at_ms).await?;
    let mut needs_retry = false;
    if stored.as_ref().is_none_or(|stored| !stored.value.is_state_missing) {
        let is_known = metadata.get_entry::<KnownGateway>(name).await?.is_some();
        if !gateway.state_directory.is_complete() {
            gateway.restoration.is_first_start.fetch_or(!is_known, Ordering::SeqCst);
            needs_retry = complete_state_directory(gateway, rebuilt_at_ms).await?;
        }
        if !is_known {
            metadata.add_known_gateway(name.clone()).await?;
        }
    }
    let Some(Stored { revision, value }) = stored else { return Ok(needs_retry) };
    // A report without the former `state_dir` lacks that directory's volumes.
    let reported_volumes = value.pending_volumes.as_ref().filter(|_| !value.is_state_missing);
    let pending_volumes: BTreeSet<_> = (gateway.volumes.lock().iter())
        .filter(|(volume, _)| reported_volumes.is_none_or(|it| it.contains(volume)))
        .filter(|(_, handle)| !handle.poll_restoration(rebuilt_at_ms))
        .map(|(volume, _)| volume.clone())
        .collect();
    let is_state_missing = value.is_state_missing && !gateway.state_directory.is_complete();
    if pending_volumes.is_empty() && !is_state_missing {
        return metadata.delete_entry::<AwaitedGateway>(name, revision).await.map(|_| needs_retry);
    }
    let entry = AwaitedGateway {
        name: name.clone(),
        is_state_missing,
        pending_volumes: Some(pending_volumes),
    };
    if entry != value {
        metadata.swap_entry(revision, &entry).await?;
    }
    Ok(needs_retry)
}
