//! The status of the gateways and controllers, including those that are down.

use std::collections::BTreeMap;

use mirrorvol_api::{DaemonRole, DaemonStatus};
use mirrorvol_core::id::Name;

use crate::view::View;

impl View {
    pub fn iter_live_daemons(&self) -> impl Iterator<Item = (DaemonRole, &Name)> {
        let controllers = self.controllers.keys().map(|name| (DaemonRole::Controller, name));
        controllers.chain(self.gateways.keys().map(|name| (DaemonRole::Gateway, name)))
    }
}

/// Returns those that are registered, have a record or have an attachment. Those that are down come first.
pub fn list_daemons(view: &View) -> Vec<DaemonStatus> {
    let mut daemons: BTreeMap<_, (bool, usize, usize)> = BTreeMap::new();
    for (role, name) in &view.recorded_daemons {
        daemons.entry((*role, name)).or_default();
    }
    view.iter_live_daemons().for_each(|key| daemons.entry(key).or_default().0 = true);
    for attachment in view.volumes.values().flat_map(|it| it.record.attachments.iter_all()) {
        daemons.entry((DaemonRole::Gateway, &attachment.gateway)).or_default().1 += 1;
    }
    for attachment in view.snapshot_attachments.values() {
        daemons.entry((DaemonRole::Gateway, &attachment.gateway)).or_default().2 += 1;
    }
    let mut daemons = Vec::from_iter(daemons.into_iter().map(
        |((role, name), (is_up, attachment_count, snapshot_attachment_count))| DaemonStatus {
            role,
            name: name.clone(),
            is_up,
            attachment_count,
            snapshot_attachment_count,
        },
    ));
    daemons.sort_by_key(|daemon| daemon.is_up);
    daemons
}
