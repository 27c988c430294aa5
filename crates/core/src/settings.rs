//! The settings that replicas store besides a volume's data, so that a rebuild restores them.
//!
//! The record is their source. An owner sends them when it opens a session and whenever their
//! `version` changes, so a change interrupts no client.

use crate::{
    attachment::{ListVersion, UnlistedState},
    clones::{CloneParent, CloneState},
    format::{ActiveFormat, Feature, FeatureDisabled, Gated},
    id::{Name, OwnerId},
    labels::Labels,
    message::ReplicaDetails,
    record::{IoLimits, VolumeRecord},
    replica::VolumeLabel,
};

/// The part of the settings for which a record of format 5 has no field.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct VolumeProperties {
    /// Increases with each change of the settings or the name.
    pub version: u64,
    /// A Unix time. `None` for a volume of format 5.
    pub created_millis: Option<u64>,
    pub labels: Labels,
    /// The last changes of the unlisted readers, newest first. Each `epoch` is the count of such changes.
    pub reader_versions: Option<Gated<Vec<ListVersion>, 7>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VolumeSettings {
    pub properties: VolumeProperties,
    pub limits: IoLimits,
    /// Of a clone. It never changes.
    pub parent: Option<CloneParent>,
    /// Present together with `VolumeProperties::reader_versions`.
    pub unlisted: Option<Gated<UnlistedState, 7>>,
}

impl VolumeLabel {
    pub fn get_parent(&self) -> Option<&CloneParent> {
        self.settings.as_ref()?.parent.as_ref()
    }

    pub fn get_settings_version(&self) -> Option<u64> {
        self.settings.as_ref().map(|settings| settings.properties.version)
    }
}

/// Returns the last label of the latest owner. A rebuild's fence replaces the owner's epoch without
/// changing the label, so up to its epoch only the versions order the labels.
pub fn find_newest_label(replicas: &[ReplicaDetails]) -> Option<&VolumeLabel> {
    let ownerless_fences = replicas.iter().filter(|it| it.fence.owner_id == OwnerId::NONE);
    let min_epoch = ownerless_fences.map(|it| it.fence.epoch).max().unwrap_or_default();
    let newest = (replicas.iter())
        .max_by_key(|it| (it.fence.epoch.max(min_epoch), it.label.get_settings_version()));
    newest.map(|details| &details.label)
}

impl VolumeRecord {
    pub fn get_settings_version(&self) -> Option<u64> {
        self.specification.properties.as_ref().map(|properties| properties.version)
    }

    pub fn get_labels(&self) -> &Labels {
        static NO_LABELS: Labels = Labels::new();
        self.specification.properties.as_ref().map_or(&NO_LABELS, |properties| &properties.labels)
    }

    /// Raises the version, so it must accompany each change of a field of `VolumeSettings`.
    pub fn edit_properties(
        &mut self,
        active_format: &ActiveFormat,
    ) -> Result<&mut VolumeProperties, FeatureDisabled> {
        let initial = active_format.gate_value(Feature::VolumeSettings, Default::default())?;
        let properties = self.specification.properties.get_or_insert(initial);
        properties.version += 1;
        Ok(properties)
    }

    pub fn build_settings(&self) -> Option<Box<Gated<VolumeSettings>>> {
        let parent = self.clone_state.as_ref().map(|state| state.parent.clone());
        let (limits, unlisted) = (self.specification.limits, self.build_unlisted_state());
        let build_settings = |properties| VolumeSettings { properties, limits, parent, unlisted };
        Some(self.specification.properties.clone()?.map(build_settings).into())
    }

    /// Returns what each replica stores of this record.
    pub fn build_label(&self) -> VolumeLabel {
        VolumeLabel {
            name: self.name.clone(),
            min_write_replicas: self.specification.min_write_replicas,
            attachments: self.attachments.build_list(),
            settings: self.build_settings(),
        }
    }

    /// Returns the label of the latest owner, if it has a change that this restored record lacks.
    fn find_newer_label<'a>(&self, replicas: &'a [ReplicaDetails]) -> Option<&'a VolumeLabel> {
        find_newest_label(replicas)
            .filter(|it| it.get_settings_version() > self.get_settings_version())
    }

    /// Returns the volume's name, if it was renamed after the backup that holds this record.
    pub fn find_newer_name<'a>(&self, replicas: &'a [ReplicaDetails]) -> Option<&'a Name> {
        Some(&self.find_newer_label(replicas)?.name).filter(|name| **name != self.name)
    }

    /// Adopts the parent that `replicas` store. Only their map shows the progress of the copy, which
    /// a rebuild may have reverted.
    pub fn rebuild_clone_state(&mut self, replicas: &[ReplicaDetails]) {
        let mut all_settings = replicas.iter().filter_map(|it| it.label.settings.as_deref());
        self.clone_state = all_settings.find_map(|settings| {
            let state = CloneState::new(settings.parent.clone()?);
            Some(settings.clone().map(|_| state))
        });
    }

    /// Replaces the settings of a rebuilt record by any newer ones of `replicas`.
    pub fn rebuild_settings(&mut self, replicas: &[ReplicaDetails]) {
        self.rebuild_clone_state(replicas);
        let label = self.find_newer_label(replicas);
        let Some(settings) = label.and_then(|label| label.settings.clone()) else { return };
        self.specification.limits = settings.limits;
        self.specification.properties = Some(settings.map(|settings| settings.properties));
    }
}
