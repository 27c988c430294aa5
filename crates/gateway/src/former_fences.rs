//! Keeps the processes refused that a release of etcd format 4 has fenced.
//!
//! That release saved them in `state_dir/VOLUME.clients`. Each gets a binding, whose id no record lists.

use std::{fs, path::Path};

use mirrorvol_core::{
    attachment::{Binding, BindingKind},
    id::Name,
};
use serde::Deserialize;
use serde_json::Value;

use crate::host_table::{HostTable, HostTableError};

/// Returns `None` unless `entry` is a process that has lost its volume.
fn parse_fence(entry: &Value, gateway: &Name) -> Option<Binding> {
    let binding = Binding {
        process: Deserialize::deserialize(&entry["client"]["Process"]).ok()?,
        id: Deserialize::deserialize(&entry["id"]).ok()?,
        gateway: gateway.clone(),
        kind: BindingKind::Name,
    };
    (entry["state"] != "Active").then_some(binding)
}

/// Returns the volume's name and the file's entries, or `None` for any other file.
fn read_entries(path: &Path) -> Option<(Name, Vec<Value>)> {
    let volume = path.file_name()?.to_str()?.strip_suffix(".clients")?.parse().ok()?;
    let saved: Value = serde_json::from_slice(&fs::read(path).ok()?).ok()?;
    Some((volume, saved["clients"]["attachments"]["entries"].as_array()?.clone()))
}

/// It is idempotent. The table removes the bindings of exited processes.
pub fn import_fences(
    state_dir: &Path,
    table: &HostTable,
    gateway: &Name,
) -> Result<(), HostTableError> {
    let files = fs::read_dir(state_dir).into_iter().flatten().flatten();
    for (volume, entries) in files.filter_map(|file| read_entries(&file.path())) {
        for binding in entries.iter().filter_map(|entry| parse_fence(entry, gateway)) {
            table.replace_binding(volume.as_str(), &binding)?;
        }
    }
    Ok(())
}
