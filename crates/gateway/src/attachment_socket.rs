//! The sockets of explicit attachments, in a directory beside the shared socket.

use std::{
    collections::BTreeMap,
    fs::{self, Permissions},
    io,
    os::unix::fs::{FileTypeExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use mirrorvol_core::{
    attachment::{Attachment, ClientIdentity, SocketState},
    id::{AttachmentId, Name, SnapshotId},
};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::{
    host_file::HostFile,
    socket::{GROUP_SOCKET_MODE, SocketError, SocketFile, SocketPath},
    state_directory::StateDirectory,
};

/// Any user can reach a socket whose name it knows, but cannot list the others.
const DIRECTORY_MODE: u32 = 0o711;
/// An unprivileged gateway cannot give a file to another user, so it checks each peer's uid instead.
const OWNED_SOCKET_MODE: u32 = 0o666;

/// The one export of an attachment's socket.
pub struct AttachedExport {
    pub volume: Name,
    pub attachment: Attachment,
    /// Set if the export is this snapshot of the volume.
    pub snapshot: Option<(Name, SnapshotId)>,
    /// Cancelled when the attachment ends.
    pub removal: CancellationToken,
}

impl AttachedExport {
    pub fn new(volume: &Name, attachment: &Attachment) -> Self {
        let (snapshot, removal) = Default::default();
        Self { volume: volume.clone(), attachment: attachment.clone(), snapshot, removal }
    }

    pub fn format_name(&self) -> String {
        self.attachment.format_export_name(&self.volume)
    }

    /// `volume attach --id` can give an id other options.
    fn has_same_options(&self, other: &Self) -> bool {
        let (own, theirs) = (&self.attachment, &other.attachment);
        (&self.volume, &self.snapshot, &own.client, own.access)
            == (&other.volume, &other.snapshot, &theirs.client, theirs.access)
    }

    fn get_owner_uid(&self) -> Option<u32> {
        match self.attachment.client {
            ClientIdentity::Explicit { owner_uid, .. } => owner_uid,
            ClientIdentity::Process(_) | ClientIdentity::Network { .. } => None,
        }
    }

    /// File permissions do not apply to root either.
    pub fn is_user_allowed(&self, uid: u32) -> bool {
        uid == 0 || self.get_owner_uid().is_none_or(|owner_uid| owner_uid == uid)
    }
}

pub struct AttachmentListener {
    pub socket: SocketFile,
    pub export: Arc<AttachedExport>,
}

pub struct SocketDirectory {
    /// `None` if the gateway has no `nbd_socket`.
    path: Option<PathBuf>,
    /// The copies of the files in `state_dir`, in the same directory.
    pub runtime_state: Option<StateDirectory>,
    listeners: mpsc::UnboundedSender<AttachmentListener>,
}

impl SocketDirectory {
    /// The caller listens on `nbd_socket`, so no other gateway uses the directory. It accepts the
    /// connections of each listener that it receives.
    pub fn open(
        nbd_socket: Option<&Path>,
    ) -> Result<(Self, mpsc::UnboundedReceiver<AttachmentListener>), SocketError> {
        let path = nbd_socket.map(|socket| {
            prepare_directory(socket).map_err(|cause| SocketError::Io(socket.to_owned(), cause))
        });
        let (listeners, receiver) = mpsc::unbounded_channel();
        let path = path.transpose()?;
        let runtime_state = path.as_deref().map(StateDirectory::from_runtime_directory);
        Ok((Self { path, runtime_state, listeners }, receiver))
    }

    pub fn get_path(&self) -> Option<&Path> {
        self.path.as_deref()
    }

    pub fn get_writer_file(&self, volume: &Name) -> HostFile {
        HostFile::new(self.path.as_deref(), &format!("{volume}.writers"))
    }

    async fn start_listener(&self, export: AttachedExport) -> Result<BoundSocket, String> {
        let directory = self.path.as_ref().ok_or("the gateway has no nbd_socket")?;
        let path = directory.join(format!("{}.sock", export.attachment.id));
        let mode = export.get_owner_uid().map_or(GROUP_SOCKET_MODE, |_| OWNED_SOCKET_MODE);
        let mut socket =
            SocketFile::bind_unlisted(&path, mode).await.map_err(|error| error.to_string())?;
        let (export, _file) = (Arc::new(export), socket.path.take());
        self.listeners.send(AttachmentListener { socket, export: export.clone() }).ok();
        Ok(BoundSocket { path: path.to_string_lossy().into_owned(), export, _file })
    }
}

/// Creates `NBD_SOCKET.d`, and removes the sockets that a killed gateway left in it.
fn prepare_directory(nbd_socket: &Path) -> io::Result<PathBuf> {
    let directory = std::path::absolute(nbd_socket.with_added_extension("d"))?;
    fs::create_dir_all(&directory)?;
    fs::set_permissions(&directory, Permissions::from_mode(DIRECTORY_MODE))?;
    for entry in fs::read_dir(&directory)? {
        let entry = entry?;
        if entry.file_type()?.is_socket() {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(directory)
}

/// Dropping it removes the file at once, so that the path can be bound again.
struct BoundSocket {
    path: String,
    export: Arc<AttachedExport>,
    _file: Option<SocketPath>,
}

impl Drop for BoundSocket {
    fn drop(&mut self) {
        self.export.removal.cancel();
    }
}

/// The listening sockets of one volume.
#[derive(Default)]
pub struct VolumeSockets(BTreeMap<AttachmentId, BoundSocket>);

impl VolumeSockets {
    /// Listens for `export`, unless that has happened already.
    pub async fn bind_socket(
        &mut self,
        directory: &SocketDirectory,
        export: AttachedExport,
    ) -> SocketState {
        let (volume, attachment) = (export.volume.clone(), export.attachment.clone());
        if !self.0.get(&attachment.id).is_some_and(|it| it.export.has_same_options(&export)) {
            self.0.remove(&attachment.id);
            match directory.start_listener(export).await {
                Ok(socket) => self.0.insert(attachment.id, socket),
                Err(reason) => {
                    tracing::error!(%volume, "cannot listen for {attachment}: {reason}");
                    return SocketState::Failed { reason };
                }
            };
        }
        SocketState::Listening { path: self.0[&attachment.id].path.clone() }
    }

    pub fn retain_sockets(&mut self, is_kept: impl Fn(AttachmentId) -> bool) {
        self.0.retain(|&id, _| is_kept(id));
    }
}
