//! The listening Unix socket and its file.

use std::{
    fs::{self, Permissions},
    io::{self, ErrorKind},
    os::{
        fd::OwnedFd,
        unix::{
            fs::{FileTypeExt, MetadataExt, PermissionsExt},
            net::SocketAddr,
        },
    },
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use tokio::net::{UnixListener, UnixSocket, UnixStream};

use crate::listener::FrontendStart;

/// An accept fails for as long as the process has no free file descriptor.
pub const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The owner and its group can connect.
pub const GROUP_SOCKET_MODE: u32 = 0o660;
const LISTEN_BACKLOG: u32 = 4096;

#[derive(Debug, thiserror::Error)]
pub enum SocketError {
    #[error("another process listens on nbd_socket {0:?}: stop it, or choose another path")]
    InUse(PathBuf),
    #[error("nbd_socket {0:?} exists and is not a socket: choose another path")]
    NotASocket(PathBuf),
    #[error("cannot listen on nbd_socket {0:?} ({1}): use a short path in a writable directory")]
    Io(PathBuf, io::Error),
}

/// Removes the file when it is dropped.
pub struct SocketPath(PathBuf);

pub struct SocketFile {
    pub listener: UnixListener,
    /// That of the file.
    pub inode: u64,
    /// `None` once the caller has taken over the removal of the file.
    pub path: Option<SocketPath>,
}

/// A connection that continues through its listener, which is any but that of an NBD volume.
pub type InheritedConnection = (OwnedFd, FrontendStart);

/// What a predecessor has passed on for one socket file.
#[derive(Default)]
pub struct InheritedListener {
    /// With the inode of its file.
    pub socket: Option<(OwnedFd, u64)>,
    pub connections: Vec<InheritedConnection>,
}

impl SocketFile {
    /// Returns `None` unless `path` is still the file of `socket`.
    pub fn from_inherited(path: &Path, (socket, inode): (OwnedFd, u64)) -> Option<Self> {
        fs::symlink_metadata(path).ok().filter(|metadata| metadata.ino() == inode)?;
        let listener = UnixListener::from_std(socket.into()).ok()?;
        Some(Self { listener, inode, path: Some(SocketPath(path.to_owned())) })
    }

    /// Like `bind`, and keeps the file's name out of `/proc/net/unix`, which every user can read.
    /// That table shows the name at the time of the `bind` call.
    pub async fn bind_unlisted(path: &Path, mode: u32) -> Result<Self, SocketError> {
        static NEXT_NUMBER: AtomicU64 = AtomicU64::new(0);
        let wrap_error = |cause| SocketError::Io(path.to_owned(), cause);
        // A client could not connect to a longer path than `bind` accepts.
        SocketAddr::from_pathname(path).map_err(wrap_error)?;
        // AppArmor checks a client's rule against this name, so it needs the suffix of `path`.
        let temporary_name = format!("new-{}.sock", NEXT_NUMBER.fetch_add(1, Ordering::Relaxed));
        let temporary_path = path.with_file_name(temporary_name);
        let mut socket = Self::bind(&temporary_path, mode).await?;
        // Unlike a rename, this fails if another listener has `path`.
        fs::hard_link(&temporary_path, path).map_err(wrap_error)?;
        // This drops the guard of `temporary_path`.
        socket.path = Some(SocketPath(path.to_owned()));
        Ok(socket)
    }

    /// Replaces a socket file on which nothing listens.
    pub async fn bind(path: &Path, mode: u32) -> Result<Self, SocketError> {
        let wrap_error = |cause| SocketError::Io(path.to_owned(), cause);
        if let Ok(metadata) = fs::symlink_metadata(path) {
            if !metadata.file_type().is_socket() {
                return Err(SocketError::NotASocket(path.to_owned()));
            }
            match UnixStream::connect(path).await {
                Ok(_) => return Err(SocketError::InUse(path.to_owned())),
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                    fs::remove_file(path).map_err(wrap_error)?;
                }
                Err(error) => return Err(wrap_error(error)),
            }
        }
        let socket = UnixSocket::new_stream().map_err(wrap_error)?;
        socket.bind(path).map_err(wrap_error)?;
        // Nobody can connect before `listen`, so the mode that the umask gave is never usable.
        fs::set_permissions(path, Permissions::from_mode(mode)).map_err(wrap_error)?;
        let listener = socket.listen(LISTEN_BACKLOG).map_err(wrap_error)?;
        let inode = fs::symlink_metadata(path).map_err(wrap_error)?.ino();
        Ok(Self { listener, inode, path: Some(SocketPath(path.to_owned())) })
    }
}

impl Drop for SocketPath {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_file(&self.0) {
            tracing::warn!(path = ?self.0, %error, "cannot remove the NBD socket");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_stale_socket_file_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("nbd.sock");
        fs::write(&path, "data").unwrap();
        assert!(matches!(SocketFile::bind(&path, 0o660).await, Err(SocketError::NotASocket(_))));
        fs::remove_file(&path).unwrap();

        drop(UnixListener::bind(&path).unwrap());
        let socket = SocketFile::bind(&path, 0o660).await.unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o660);
        assert!(matches!(SocketFile::bind(&path, 0o660).await, Err(SocketError::InUse(_))));
        UnixStream::connect(&path).await.unwrap();
        drop(socket);
        assert!(!path.exists());
    }
}
