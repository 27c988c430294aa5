//! What the request handlers and the background tasks share.

use std::{collections::HashMap, sync::Arc, time::Instant};

use mirrorvol_api::{ErrorCode, VolumeStatus};
use mirrorvol_core::{
    continuity::{Continuity, Term},
    id::{Incarnation, Name, VolumeId},
    record::{StoredRecord, VolumeRecord},
    witness::WitnessCheck,
};
use mirrorvol_metadata::{self as metadata, Client, Event, EventLevel, Leadership};
use mirrorvol_owner::OwnerPool;
use mirrorvol_policy::{
    assessment::{Assessment, is_metadata_outdated},
    placement::check_file_size_limits,
    status::describe_volume,
};
use mirrorvol_telemetry::Health;
use parking_lot::Mutex;
use tokio_util::task::TaskTracker;

use crate::{
    Policy,
    actor::{edit_effects, get_actor_name},
    counters::Counters,
    failure::Failure,
    pin::check_pinned_id,
    snapshot_space::SnapshotSpace,
    watcher::Watcher,
};

pub struct Context {
    pub name: Name,
    pub incarnation: Incarnation,
    pub policy: Policy,
    pub metadata: Client,
    pub owners: OwnerPool,
    pub leadership: Leadership,
    pub watcher: Arc<Watcher>,
    pub counters: Counters,
    /// The number of `ownership::Claim`s on each volume.
    pub claims: Mutex<HashMap<VolumeId, usize>>,
    /// This controller's part of `allocation::lock_allocations`.
    pub allocation_lock: tokio::sync::Mutex<()>,
    /// The node processes without a clone that etcd has lost, and etcd's first term and last rebuild then.
    pub surveyed_nodes: Mutex<HashMap<Name, (Incarnation, Term, u64)>>,
    /// The `etcd_restart_time` for which `silent_processes::survey_processes` has run.
    pub surveyed_restart_time: tokio::sync::Mutex<Option<Instant>>,
    pub releases: TaskTracker,
    pub snapshot_space: SnapshotSpace,
}

impl Context {
    pub fn check_health(&self) -> Health {
        let state = self.watcher.read_state();
        if state.is_etcd_available
            && state.view.controllers.get(&self.name) == Some(&self.incarnation)
        {
            Ok(())
        } else if let Some(error) = self.metadata.get_format_error() {
            Err(error.to_string())
        } else {
            Err("the controller is not registered in etcd; check that etcd is running".into())
        }
    }

    /// Waits until the view shows every write that was committed before this call.
    pub async fn synchronize_view(&self) -> Result<(), Failure> {
        let earlier_position = self.watcher.read_state().get_position();
        let revision = self.metadata.get_revision().await;
        if self.watcher.read_state().is_etcd_available != revision.is_ok() {
            self.watcher.edit_state(|state| state.is_etcd_available = revision.is_ok());
        }
        let revision = revision?;
        self.watcher.wait_for_reload(earlier_position, revision).await?;
        self.watcher.wait_for_revision(revision).await
    }

    /// Like `synchronize_view`, and also updates `View::outdated_reason`.
    pub async fn refresh_view(&self) -> Result<(), Failure> {
        self.synchronize_view().await?;
        let (outdated_reason, continuity) = match self.metadata.check_cluster().await {
            Ok(continuity) => (None, continuity),
            Err(error @ (metadata::Error::Uninitialized | metadata::Error::Outdated(_))) => {
                (Some(error.to_string()), Continuity::default())
            }
            Err(error) => return Err(error.into()),
        };
        if self.watcher.read_state().view.outdated_reason != outdated_reason {
            self.watcher.edit_state(|state| state.view.outdated_reason = outdated_reason);
        }
        let waived_witnesses = match continuity.witness_check {
            WitnessCheck::Complete => Default::default(),
            _ => self.metadata.list_waived_witnesses().await?,
        };
        if self.watcher.read_state().view.waived_witnesses != waived_witnesses {
            self.watcher.edit_state(|state| state.view.waived_witnesses = waived_witnesses);
        }
        if self.watcher.read_state().view.continuity != continuity {
            self.watcher.edit_state(|state| {
                if state.view.continuity.etcd_restart_id != continuity.etcd_restart_id {
                    state.etcd_restart_time = (continuity.etcd_restart_id != 0).then(Instant::now);
                }
                state.view.continuity = continuity;
            });
        }
        Ok(())
    }

    /// Reads the record from etcd, not from the view.
    pub async fn read_volume(&self, name: &Name) -> Result<StoredRecord, Failure> {
        let stored = self.metadata.read_record(name).await?;
        let stored = stored.ok_or_else(|| self.explain_missing_volume(name))?;
        check_pinned_id(&stored.record)?;
        Ok(stored)
    }

    /// Fails if a rebuild has refused `record`, or has yet to check it. It may then lack any part of the
    /// volume's state, and no running owner follows it.
    pub fn check_record_current(&self, record: &VolumeRecord) -> Result<(), Failure> {
        if !is_metadata_outdated(&self.watcher.read_state().view, record) {
            return Ok(());
        }
        let message = format!(
            "the clients and snapshots of volume {} are unknown, because its record in etcd may be \
             outdated; start all nodes, then run `mirrorvol cluster rebuild`",
            record.name
        );
        Err(Failure::new(ErrorCode::NeedsRebuild, message))
    }

    /// Applies `check_record_current` to all records, since a refused one may lack any node or gateway.
    pub fn check_all_records_current(&self) -> Result<(), Failure> {
        let volumes = Vec::from_iter(self.watcher.read_state().view.volumes.values().cloned());
        volumes.iter().try_for_each(|stored| self.check_record_current(&stored.record))
    }

    /// Changes a record, and returns once the view shows it. Refuses a record that is not current, and
    /// a change that extends the images beyond a node's maximum file size.
    pub async fn update_volume(
        &self,
        name: &Name,
        change: impl FnMut(&mut VolumeRecord) -> Result<(), Failure>,
    ) -> Result<StoredRecord, Failure> {
        self.update_volume_with(&self.metadata, name, change).await
    }

    /// Like `update_volume`, and writes through `metadata`.
    pub async fn update_volume_with(
        &self,
        metadata: &Client,
        name: &Name,
        mut change: impl FnMut(&mut VolumeRecord) -> Result<(), Failure>,
    ) -> Result<StoredRecord, Failure> {
        let change_current = |record: &mut VolumeRecord| {
            self.check_record_current(record)?;
            change(record)
        };
        self.update_unchecked_volume(metadata, name, change_current).await
    }

    /// Like `update_volume_with`, also for a record that is not current. No command may use it.
    pub async fn update_unchecked_volume(
        &self,
        metadata: &Client,
        name: &Name,
        mut change: impl FnMut(&mut VolumeRecord) -> Result<(), Failure>,
    ) -> Result<StoredRecord, Failure> {
        let apply_change = |record: &mut VolumeRecord| -> Result<(), Failure> {
            check_pinned_id(record)?;
            let previous_bytes = record.volume.get_image_bytes();
            change(record)?;
            if record.volume.get_image_bytes() > previous_bytes {
                check_file_size_limits(&self.watcher.read_state().view, record)?;
            }
            edit_effects(|effects| effects.has_record_write = true);
            Ok(())
        };
        let stored = metadata.update_record(name, apply_change).await?;
        let stored = stored.ok_or_else(|| self.explain_missing_volume(name))?;
        self.watcher.wait_for_revision(stored.revision).await?;
        Ok(stored)
    }

    pub fn find_volume_name(&self, id: VolumeId) -> Option<Name> {
        let volumes = &self.watcher.read_state().view.volumes;
        volumes
            .iter()
            .find(|(_, stored)| stored.record.volume.id == id)
            .map(|(name, _)| name.clone())
    }

    pub fn describe_volume(&self, record: &VolumeRecord) -> VolumeStatus {
        let state = self.watcher.read_state();
        let view = &state.build_status_view();
        describe_volume(view, &Assessment::new(view, &state.build_status_record(record)))
    }

    /// Logs `message`, and adds it to the volume's history.
    pub fn publish_volume_event(&self, volume: &Name, message: String) {
        self.publish_event(Some(volume), None, message);
    }

    /// Logs `message`, and adds it to the node's history.
    pub fn publish_node_event(&self, node: &Name, message: String) {
        self.publish_event(None, Some(node), message);
    }

    pub fn publish_event(&self, volume: Option<&Name>, node: Option<&Name>, message: String) {
        let actor = get_actor_name();
        tracing::info!(
            volume = volume.map(display),
            node = node.map(display),
            actor = actor.as_ref().map(display),
            "{message}"
        );
        let event = Event::new(EventLevel::Info, self.name.clone(), message);
        let event = Event { volume: volume.cloned(), node: node.cloned(), actor, ..event };
        match event.actor {
            Some(_) => edit_effects(|effects| effects.events.push(event)),
            None => self.metadata.publish_event(event),
        }
    }

    pub fn explain_missing_volume(&self, name: &Name) -> Failure {
        match &self.watcher.read_state().view.outdated_reason {
            Some(reason) => Failure::new(ErrorCode::NeedsRebuild, reason),
            None => Failure::from_unknown_name("volume", name),
        }
    }
}
