//! Keeps the revocation list in the data directory.
//!
//! A node thereby enforces it before etcd answers, and writes it back to an etcd that has lost it.

use std::{fs, io::ErrorKind, path::Path, sync::Arc};

use mirrorvol_wire::{Credentials, credentials::REVOCATION_FILE, durable_file::replace_file};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

/// Enforces the saved list, and saves each later one until the result is dropped.
pub(crate) fn start_revocation_file(
    credentials: &Credentials,
    data_dir: impl AsRef<Path> + Send + Sync + 'static,
) -> AbortOnDropHandle<()> {
    load_list(credentials, &data_dir.as_ref().join(REVOCATION_FILE));
    let (revocations, data_dir) = (credentials.get_revocations().clone(), Arc::new(data_dir));
    let mut changes = revocations.subscribe_to_list();
    AbortOnDropHandle::new(tokio::spawn(async move {
        while changes.changed().await.is_ok() {
            let (list, data_dir) = (revocations.get_list(), data_dir.clone());
            let save_list = move || {
                let path = (*data_dir).as_ref().join(REVOCATION_FILE);
                if let Err(error) = replace_file(&path, list.get_der()) {
                    tracing::warn!(%error, "cannot write {REVOCATION_FILE} in data_dir");
                }
            };
            let _ = spawn_blocking(save_list).await;
        }
    }))
}

/// An unreadable file does not stop the node, because etcd and every other node have the list.
fn load_list(credentials: &Credentials, path: &Path) {
    let result = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return,
        Err(error) => Err(error.to_string()),
        Ok(der) => credentials.verify_revocation_list(der).map_err(|error| error.to_string()),
    };
    match result {
        Ok(list) => drop(credentials.get_revocations().extend_list(list)),
        Err(error) => tracing::warn!(error, "ignoring {REVOCATION_FILE} in data_dir"),
    }
}
