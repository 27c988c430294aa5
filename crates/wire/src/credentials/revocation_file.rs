//! Keeps the revocation list in a daemon's `data_dir` or `state_dir`.
//!
//! The daemon thereby enforces it before etcd answers, and writes it back to an etcd that has lost it.

use std::{fs, io::ErrorKind, path::Path, sync::Arc};

use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use super::{Credentials, REVOCATION_FILE};
use crate::durable_file::replace_file;

/// Enforces the saved list, and saves each later one until the result is dropped.
pub fn start_revocation_file(
    credentials: &Credentials,
    directory: impl AsRef<Path> + Send + Sync + 'static,
) -> AbortOnDropHandle<()> {
    load_list(credentials, &directory.as_ref().join(REVOCATION_FILE));
    let (revocations, directory) = (credentials.get_revocations().clone(), Arc::new(directory));
    let mut changes = revocations.subscribe_to_list();
    AbortOnDropHandle::new(tokio::spawn(async move {
        while changes.changed().await.is_ok() {
            let (list, directory) = (revocations.get_list(), directory.clone());
            let save_list = move || {
                let path = (*directory).as_ref().join(REVOCATION_FILE);
                if let Err(error) = replace_file(&path, list.get_der()) {
                    tracing::warn!(%error, "cannot save {REVOCATION_FILE}");
                }
            };
            let _ = spawn_blocking(save_list).await;
        }
    }))
}

/// An unreadable file does not stop the daemon, because etcd and every other daemon have the list.
fn load_list(credentials: &Credentials, path: &Path) {
    let result = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return,
        Err(error) => Err(error.to_string()),
        Ok(der) => credentials.verify_revocation_list(der).map_err(|error| error.to_string()),
    };
    match result {
        Ok(list) => drop(credentials.get_revocations().extend_list(list)),
        Err(error) => tracing::warn!(error, "ignoring the saved {REVOCATION_FILE}"),
    }
}
