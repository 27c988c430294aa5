//! Keeps the changes to a volume's writers across a crash of the gateway, until etcd holds them.
//!
//! They describe processes, which no restart of the host leaves running. So nothing is synced.

use std::{
    fs::{self, OpenOptions},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use mirrorvol_core::{attachment::WriterChange, id::Name};

/// The file names attachments, whose ids other users must not learn.
const FILE_MODE: u32 = 0o600;

/// After a failure, the changes are lost only if the gateway also crashes before etcd answers.
pub struct WriterFile(PathBuf);

impl WriterFile {
    pub fn new(directory: &Path, volume: &Name) -> Self {
        Self(directory.join(format!("{volume}.writers")))
    }

    pub fn load_changes(&self) -> Vec<WriterChange> {
        let result = fs::read(&self.0).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
        result.inspect_err(|error| self.report_error("read", error)).unwrap_or_default()
    }

    pub fn save_changes(&self, changes: &[WriterChange]) {
        let result =
            if changes.is_empty() { fs::remove_file(&self.0) } else { self.replace_file(changes) };
        if let Err(error) = result {
            self.report_error("update", &error);
        }
    }

    fn replace_file(&self, changes: &[WriterChange]) -> io::Result<()> {
        let temporary_path = self.0.with_added_extension("new");
        let mut options = OpenOptions::new();
        options.write(true).create(true).truncate(true).mode(FILE_MODE);
        options.open(&temporary_path)?.write_all(&serde_json::to_vec(changes)?)?;
        fs::rename(temporary_path, &self.0)
    }

    fn report_error(&self, operation: &str, error: &io::Error) {
        if error.kind() != ErrorKind::NotFound {
            tracing::error!(path = ?self.0, %error, "cannot {operation} the file of pending writers");
        }
    }
}
