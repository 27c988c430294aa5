//! Keeps what a gateway knows about the writers of its sockets across its own crash, in case etcd lacks it.
//!
//! No client of a Unix socket survives a restart of the host. So nothing is synced.

use std::{
    fs::{self, OpenOptions},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};

/// The files name attachments, whose ids other users must not learn.
const FILE_MODE: u32 = 0o600;

/// After a failure, the value is lost only if the gateway also stops while etcd lacks it.
pub struct HostFile(Option<PathBuf>);

impl HostFile {
    /// Without a `directory`, it stores nothing.
    pub fn new(directory: Option<&Path>, file_name: &str) -> Self {
        Self(directory.map(|directory| directory.join(file_name)))
    }

    pub fn load_value<T: DeserializeOwned + Default>(&self) -> T {
        self.0.as_ref().and_then(|path| read_file(path).ok()).unwrap_or_default()
    }

    /// The default value removes the file.
    pub fn save_value<T: Serialize + Default + PartialEq>(&self, value: &T) {
        let Some(path) = &self.0 else { return };
        let result =
            if *value == T::default() { fs::remove_file(path) } else { replace_file(path, value) };
        if let Err(error) = result {
            report_error("update", path, &error);
        }
    }
}

/// Returns the default value if `path` does not exist.
pub fn read_file<T: DeserializeOwned + Default>(path: &Path) -> io::Result<T> {
    let result = match fs::read(path) {
        Ok(bytes) => serde_json::from_slice(&bytes)
            .map_err(|error| io::Error::new(ErrorKind::InvalidData, error)),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        Err(error) => Err(error),
    };
    result.inspect_err(|error| report_error("read", path, error))
}

pub fn replace_file(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let temporary_path = path.with_added_extension("new");
    let mut options = OpenOptions::new();
    options.write(true).create(true).truncate(true).mode(FILE_MODE);
    options.open(&temporary_path)?.write_all(&serde_json::to_vec(value)?)?;
    fs::rename(temporary_path, path)
}

fn report_error(operation: &str, path: &Path, error: &io::Error) {
    if error.kind() != ErrorKind::NotFound {
        tracing::error!(?path, %error, "cannot {operation} a file of the gateway's clients");
    }
}
