//! Keeps the `View` up to date from one watch of etcd, so that it always shows one revision.

use std::{
    borrow::Cow,
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use mirrorvol_api::{DaemonRole, ErrorCode};
use mirrorvol_core::{
    continuity::is_record_rolled_back,
    id::{DiskId, Incarnation, Name},
    record::{OwnerKind, StoredRecord, VolumeRecord},
};
use mirrorvol_metadata::{
    Change, Client, ControllerRecord, ControllerRegistration, Entry, EtcdHealth, GatewayRecord,
    GatewayRegistration, MaintenanceQueue, NodeRecord, NodeRegistration, SnapshotSocket,
    StoreUpdate, Stored, Version,
};
use mirrorvol_policy::{
    move_meter::MoveMeter,
    resync_meter::ResyncMeter,
    view::{DiskState, GatewayView, HostView, NodeProcess, NodeView, SnapshotAttachmentView, View},
};
use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::watch;

use crate::failure::Failure;

/// Covers the detection of a silent watch, and a new listing.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
const HEALTH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_UPDATES_PER_LOCK: usize = 256;

#[derive(Default)]
pub struct WatchedState {
    pub view: View,
    pub resync_meter: ResyncMeter,
    pub move_meter: MoveMeter,
    /// Nodes that started or lost an assignment since the garbage collector last took this set.
    pub changed_nodes: HashSet<Name>,
    /// Whether the last synchronization with etcd succeeded.
    pub is_etcd_available: bool,
    pub etcd_health: EtcdHealth,
    pub certificate_warning: Option<String>,
    /// By `ROLE/NAME`.
    pub daemon_versions: BTreeMap<String, Version>,
    /// Those whose record has `has_snapshot_leases`.
    pub leasing_gateways: HashSet<Name>,
    /// When this controller has noticed the last etcd restart.
    pub etcd_restart_time: Option<Instant>,
    /// The nodes and gateways that are registered, but have not answered since that restart.
    pub silent_processes: HashSet<Incarnation>,
    /// 0 until the view is loaded.
    revision: i64,
    /// How often the view was loaded.
    load_count: u64,
    /// A record that the update being applied has replaced with an older version.
    lost_record: Option<VolumeRecord>,
    node_records: HashMap<Name, NodeRecord>,
    node_registrations: HashMap<Name, NodeRegistration>,
    maintenance_queue: MaintenanceQueue,
}

#[derive(Clone, Copy)]
pub struct ViewPosition {
    revision: i64,
    load_count: u64,
}

pub struct Watcher {
    state: RwLock<WatchedState>,
    changes: watch::Sender<()>,
    start_time: Instant,
}

impl Watcher {
    pub fn new() -> Self {
        Self {
            state: RwLock::default(),
            changes: watch::Sender::new(()),
            start_time: Instant::now(),
        }
    }

    /// Returns the monotonic time that the view and the policies use.
    pub fn get_time(&self) -> Duration {
        self.start_time.elapsed()
    }

    pub fn read_state(&self) -> RwLockReadGuard<'_, WatchedState> {
        self.state.read()
    }

    pub fn edit_state<T>(&self, edit: impl FnOnce(&mut WatchedState) -> T) -> T {
        let result = edit(&mut self.state.write());
        self.changes.send_replace(());
        result
    }

    pub fn take_changed_nodes(&self) -> HashSet<Name> {
        std::mem::take(&mut self.state.write().changed_nodes)
    }

    pub fn subscribe_to_changes(&self) -> watch::Receiver<()> {
        self.changes.subscribe()
    }

    /// Returns whether `condition` held within `timeout`.
    pub async fn wait_until(
        &self,
        timeout: Duration,
        condition: impl Fn(&WatchedState) -> bool,
    ) -> bool {
        let mut changes = self.changes.subscribe();
        let wait = async {
            while !condition(&self.read_state()) {
                changes.changed().await.expect("self holds the sender");
            }
        };
        tokio::time::timeout(timeout, wait).await.is_ok()
    }

    /// Waits until the view shows every write up to `revision`.
    pub async fn wait_for_revision(&self, revision: i64) -> Result<(), Failure> {
        self.wait_for_watch(|state| state.revision >= revision).await
    }

    /// If etcd answered with `revision` after the view had a higher one, etcd lost writes. The view
    /// then shows entries that no longer exist, until it is loaded again.
    pub async fn wait_for_reload(
        &self,
        earlier: ViewPosition,
        revision: i64,
    ) -> Result<(), Failure> {
        self.wait_for_watch(|state| {
            revision >= earlier.revision || state.load_count > earlier.load_count
        })
        .await
    }

    async fn wait_for_watch(
        &self,
        condition: impl Fn(&WatchedState) -> bool,
    ) -> Result<(), Failure> {
        if self.wait_until(CATCH_UP_TIMEOUT, condition).await {
            return Ok(());
        }
        let message = format!(
            "the controller's watch of etcd lags by over {CATCH_UP_TIMEOUT:?}; check etcd, and try again"
        );
        Err(Failure::new(ErrorCode::Unavailable, message))
    }
}

pub async fn follow_metadata(watcher: Arc<Watcher>, metadata: Client) {
    let (mut watch, mut updates) = (metadata.watch_store(), Vec::new());
    while watch.recv_many(&mut updates, MAX_UPDATES_PER_LOCK).await > 0 {
        let now = watcher.get_time();
        watcher.edit_state(|state| {
            for update in updates.drain(..) {
                state.apply_update::<VolumeRecord>(&update, now);
                state.apply_update::<MaintenanceQueue>(&update, now);
                state.apply_update::<NodeRecord>(&update, now);
                state.apply_update::<NodeRegistration>(&update, now);
                state.apply_update::<GatewayRegistration>(&update, now);
                state.apply_update::<ControllerRegistration>(&update, now);
                state.apply_update::<GatewayRecord>(&update, now);
                state.apply_update::<ControllerRecord>(&update, now);
                state.apply_update::<SnapshotSocket>(&update, now);
                update.apply_to_versions(&mut state.daemon_versions);
                state.revision = update.revision;
                state.load_count += u64::from(update.is_snapshot);
            }
            if let Some(record) = state.lost_record.take() {
                metadata.report_rolled_back_record(&record);
            }
        });
    }
}

pub async fn follow_etcd_health(watcher: Arc<Watcher>, metadata: Client) {
    loop {
        let health = metadata.read_etcd_health().await;
        if watcher.read_state().etcd_health != health {
            health.list_warnings().for_each(|warning| tracing::warn!("{warning}"));
            watcher.edit_state(|state| {
                state.view.has_metadata_alarm = !health.alarms.is_empty();
                state.etcd_health = health;
            });
        }
        tokio::time::sleep(HEALTH_INTERVAL).await;
    }
}

impl WatchedState {
    /// Returns the view without the registrations of `silent_processes`. Repairs rely on leases alone,
    /// since only this controller may be unable to reach those processes.
    pub fn build_status_view(&self) -> Cow<'_, View> {
        if self.silent_processes.is_empty() {
            return Cow::Borrowed(&self.view);
        }
        let mut view = self.view.clone();
        for node in view.nodes.values_mut() {
            node.process.take_if(|it| self.silent_processes.contains(&it.incarnation));
        }
        view.gateways.retain(|_, it| !self.silent_processes.contains(&it.incarnation));
        for stored in view.volumes.values_mut() {
            if let Cow::Owned(record) = self.build_status_record(&stored.record) {
                Arc::make_mut(stored).record = record;
            }
        }
        Cow::Owned(view)
    }

    /// No probe reaches another controller. So while any process is silent, a controller counts as the
    /// owner only of a record that was confirmed since the etcd restart.
    pub fn build_status_record<'a>(&self, record: &'a VolumeRecord) -> Cow<'a, VolumeRecord> {
        let mut record = Cow::Borrowed(record);
        if !self.silent_processes.is_empty()
            && record.membership.owner.as_ref().is_some_and(|it| it.kind == OwnerKind::Controller)
            && !self.view.continuity.covers_record(&record)
        {
            record.to_mut().membership.owner = None;
        }
        record
    }

    /// Returns the lowest `latency_target` of the running nodes.
    pub fn find_latency_target_micros(&self) -> Option<u64> {
        self.node_registrations.values().filter_map(|node| node.latency_target_micros).min()
    }

    /// Returns it also if the node is down.
    pub fn find_last_registration(&self, node: &Name) -> Option<&NodeRegistration> {
        let recorded = self.node_records.get(node).map(|record| &record.last_registration);
        self.node_registrations.get(node).or(recorded)
    }

    pub fn find_disk_id(&self, node: &Name) -> Option<DiskId> {
        Some(self.find_last_registration(node)?.disk_id)
    }

    pub fn get_position(&self) -> ViewPosition {
        ViewPosition { revision: self.revision, load_count: self.load_count }
    }

    pub fn get_revision(&self) -> i64 {
        self.revision
    }

    pub fn is_loaded(&self) -> bool {
        self.revision > 0
    }

    fn apply_update<T: WatchedEntry>(&mut self, update: &StoreUpdate, now: Duration) {
        let mut removed_names =
            if update.is_snapshot { T::list_names(self) } else { HashSet::new() };
        for change in update.changes.iter().filter_map(|change| change.decode_as::<T>()) {
            let (name, entry) = match change {
                Change::Put(entry) => (entry.value.get_name().clone(), Some(entry)),
                Change::Delete(name) => (name, None),
            };
            removed_names.remove(&name);
            T::store_entry(self, name, entry, now);
        }
        removed_names.into_iter().for_each(|name| T::store_entry(self, name, None, now));
    }

    /// Derives a node's view from its record, its registration and the maintenance of its host or rack.
    fn update_node(&mut self, name: Name, now: Duration) {
        let record = self.node_records.get(&name);
        let live = self.node_registrations.get(&name);
        let previous = self.view.nodes.remove(&name);
        self.view.max_file_bytes.remove(&name);
        self.view.hosts.remove(&name);
        let Some(latest) = live.or(record.map(|record| &record.last_registration)) else { return };
        self.view.max_file_bytes.extend(latest.max_file_bytes.map(|bytes| (name.clone(), bytes)));
        if let Some(host) = &latest.host {
            let host = HostView { name: host.name.clone(), may_run_etcd: host.may_run_etcd };
            self.view.hosts.insert(name.clone(), host);
        }
        let mut node = NodeView {
            rack: latest.rack.clone(),
            capacity_bytes: latest.capacity_bytes,
            space: latest.space.clone(),
            data_dir: latest.data_dir.clone(),
            process: live.map(describe_process),
            down_since: None,
            is_draining: record.is_some_and(|record| record.is_draining),
            is_in_maintenance: record.is_some_and(|record| record.is_in_maintenance),
            is_removed: record.is_some_and(|record| record.is_removed),
        };
        // One write opens or closes a request, so the flags of a half-finished one show no change.
        node.is_in_maintenance |= !node.is_removed && self.maintenance_queue.nodes.contains(&name);
        node.is_in_maintenance |= (self.maintenance_queue.iter_targets())
            .any(|target| self.view.is_group_member(target, &name, &node));
        if node.get_live_process().is_none() {
            node.down_since = previous.and_then(|previous| previous.down_since).or(Some(now));
        } else if previous.as_ref().and_then(NodeView::get_live_process) != node.get_live_process()
        {
            self.changed_nodes.insert(name.clone());
        }
        self.view.nodes.insert(name, node);
    }
}

fn describe_process(registration: &NodeRegistration) -> NodeProcess {
    let NodeRegistration { disk_id, incarnation, .. } = *registration;
    let disk_state = match registration.disk_error {
        Some(_) => DiskState::Failed,
        None if registration.is_disk_full => DiskState::Full,
        None => DiskState::Working,
    };
    NodeProcess { disk_id, incarnation, disk_state, address: registration.address.clone() }
}

/// A table that is part of the view.
trait WatchedEntry: Entry {
    fn list_names(state: &WatchedState) -> HashSet<Name>;
    /// `None` removes the entry.
    fn store_entry(
        state: &mut WatchedState,
        name: Name,
        entry: Option<Stored<Self>>,
        now: Duration,
    );
}

fn replace_value<T>(map: &mut HashMap<Name, T>, name: &Name, value: Option<T>) {
    match value {
        Some(value) => map.insert(name.clone(), value),
        None => map.remove(name),
    };
}

impl WatchedEntry for VolumeRecord {
    fn list_names(state: &WatchedState) -> HashSet<Name> {
        state.view.volumes.keys().cloned().collect()
    }

    fn store_entry(
        state: &mut WatchedState,
        name: Name,
        entry: Option<Stored<Self>>,
        now: Duration,
    ) {
        let new = entry.map(|entry| Arc::new(StoredRecord::from(entry)));
        let old = match &new {
            Some(new) => state.view.volumes.insert(name, new.clone()),
            None => state.view.volumes.remove(&name),
        };
        if let Some(StoredRecord { record, .. }) = new.as_deref() {
            state.move_meter.record_change(record.volume.id, Some(record), now);
        }
        let Some(old) = old.as_ref().map(|old| &old.record) else { return };
        let new = new.as_ref().map(|new| &new.record).filter(|new| new.volume.id == old.volume.id);
        let nodes = old.membership.assignments.iter().map(|assignment| &assignment.node);
        let unassigned =
            nodes.filter(|node| new.is_none_or(|new| new.find_assignment(node).is_none()));
        state.changed_nodes.extend(unassigned.cloned());
        if let Some(new) = new {
            state.resync_meter.record_change(old, new, now);
            if is_record_rolled_back(old, new) {
                state.lost_record = Some(old.clone());
            }
        } else {
            state.move_meter.record_change(old.volume.id, None, now);
        }
    }
}

impl WatchedEntry for NodeRecord {
    fn list_names(state: &WatchedState) -> HashSet<Name> {
        state.node_records.keys().cloned().collect()
    }

    fn store_entry(
        state: &mut WatchedState,
        name: Name,
        entry: Option<Stored<Self>>,
        now: Duration,
    ) {
        replace_value(&mut state.node_records, &name, entry.map(|entry| entry.value));
        state.update_node(name, now);
    }
}

impl WatchedEntry for NodeRegistration {
    fn list_names(state: &WatchedState) -> HashSet<Name> {
        state.node_registrations.keys().cloned().collect()
    }

    fn store_entry(
        state: &mut WatchedState,
        name: Name,
        entry: Option<Stored<Self>>,
        now: Duration,
    ) {
        replace_value(&mut state.node_registrations, &name, entry.map(|entry| entry.value));
        state.update_node(name, now);
    }
}

impl WatchedEntry for MaintenanceQueue {
    fn list_names(state: &WatchedState) -> HashSet<Name> {
        HashSet::from([state.maintenance_queue.get_name().clone()])
    }

    fn store_entry(state: &mut WatchedState, _: Name, entry: Option<Stored<Self>>, now: Duration) {
        state.maintenance_queue = entry.map(|entry| entry.value).unwrap_or_default();
        for name in Vec::from_iter(state.view.nodes.keys().cloned()) {
            state.update_node(name, now);
        }
    }
}

impl WatchedEntry for GatewayRegistration {
    fn list_names(state: &WatchedState) -> HashSet<Name> {
        state.view.gateways.keys().cloned().collect()
    }

    fn store_entry(state: &mut WatchedState, name: Name, entry: Option<Stored<Self>>, _: Duration) {
        let gateway = entry.map(
            |Stored { value: Self { incarnation, load, acked_position_file_id, .. }, .. }| {
                GatewayView {
                    incarnation,
                    acked_position_file_id,
                    writes_per_second: load.writes_per_second,
                    write_p99_micros: (load.write_p99_us > 0).then_some(load.write_p99_us),
                    failed_requests_per_second: load.failed_requests_per_second,
                    stalled_volume_count: load.stalled_volume_count,
                }
            },
        );
        replace_value(&mut state.view.gateways, &name, gateway);
    }
}

impl WatchedEntry for ControllerRegistration {
    fn list_names(state: &WatchedState) -> HashSet<Name> {
        state.view.controllers.keys().cloned().collect()
    }

    fn store_entry(state: &mut WatchedState, name: Name, entry: Option<Stored<Self>>, _: Duration) {
        replace_value(
            &mut state.view.controllers,
            &name,
            entry.map(|entry| entry.value.incarnation),
        );
    }
}

macro_rules! watch_daemon_records {
    ($($record:ty => $role:expr,)*) => {$(
        impl WatchedEntry for $record {
            fn list_names(state: &WatchedState) -> HashSet<Name> {
                let daemons = state.view.recorded_daemons.iter().filter(|(role, _)| *role == $role);
                daemons.map(|(_, name)| name.clone()).collect()
            }

            fn store_entry(state: &mut WatchedState, name: Name, entry: Option<Stored<Self>>, _: Duration) {
                if entry.as_ref().is_some_and(|it| it.value.0.has_snapshot_leases.is_some()) {
                    state.leasing_gateways.insert(name.clone());
                } else if $role == DaemonRole::Gateway {
                    state.leasing_gateways.remove(&name);
                }
                match entry {
                    Some(_) => state.view.recorded_daemons.insert(($role, name)),
                    None => state.view.recorded_daemons.remove(&($role, name)),
                };
            }
        }
    )*};
}

watch_daemon_records! {
    GatewayRecord => DaemonRole::Gateway,
    ControllerRecord => DaemonRole::Controller,
}

impl WatchedEntry for SnapshotSocket {
    fn list_names(state: &WatchedState) -> HashSet<Name> {
        state.view.snapshot_attachments.keys().cloned().collect()
    }

    fn store_entry(state: &mut WatchedState, name: Name, entry: Option<Stored<Self>>, _: Duration) {
        let target = entry.filter(|it| !it.value.is_detached()).map(|it| it.value.target);
        let attachment = target
            .map(|it| SnapshotAttachmentView { volume: it.volume, gateway: it.attachment.gateway });
        replace_value(&mut state.view.snapshot_attachments, &name, attachment);
    }
}
