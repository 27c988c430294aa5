//! The exports of explicit attachments. Each has its own Unix socket, or a name on the TCP listener.

use std::{
    collections::{BTreeMap, HashMap, HashSet, btree_map::Entry},
    fs::{self, Permissions},
    io,
    os::unix::fs::{FileTypeExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use mirrorvol_core::{
    attachment::{Attachment, Principal, SocketState},
    id::{AttachmentId, Name, SnapshotId},
};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::{
    socket::{
        GROUP_SOCKET_MODE, InheritedConnection, InheritedListener, SocketError, SocketFile,
        SocketPath,
    },
    tcp_endpoint::TcpEndpoint,
};

/// Any user can reach a socket whose name it knows, but cannot list the others.
const DIRECTORY_MODE: u32 = 0o711;
/// An unprivileged gateway cannot give a file to another user, so it checks each peer's uid instead.
const OWNED_SOCKET_MODE: u32 = 0o666;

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
        (self.format_name(), &self.snapshot, &own.principal, own.access)
            == (other.format_name(), &other.snapshot, &theirs.principal, theirs.access)
    }

    pub fn is_vhost_user(&self) -> bool {
        matches!(self.attachment.principal, Principal::VhostUser(_))
    }

    /// File permissions do not apply to root either.
    pub fn is_user_allowed(&self, uid: u32) -> bool {
        uid == 0 || self.attachment.principal.get_owner_uid().is_none_or(|owner| owner == uid)
    }
}

pub struct AttachmentListener {
    pub socket: SocketFile,
    pub export: Arc<AttachedExport>,
    pub connections: Vec<InheritedConnection>,
}

/// The name in the client's certificate, and the export's name.
type TcpKey = (Option<Name>, String);
type InheritedSockets = (Option<SocketFile>, Vec<InheritedConnection>);
type TcpExports = Arc<Mutex<BTreeMap<TcpKey, Arc<AttachedExport>>>>;

pub struct ExportDirectory {
    /// `None` if the gateway has no `nbd_socket`.
    socket_directory: Option<PathBuf>,
    listeners: mpsc::UnboundedSender<AttachmentListener>,
    tcp_endpoint: Option<Arc<TcpEndpoint>>,
    tcp_exports: TcpExports,
    /// A predecessor's sockets, until their attachments are published or known to have ended.
    inherited: Mutex<HashMap<AttachmentId, InheritedSockets>>,
}

impl ExportDirectory {
    /// The caller listens on `nbd_socket`, so no other gateway uses the directory beside it. It
    /// accepts the connections of each listener that it receives.
    pub fn open(
        nbd_socket: Option<&Path>,
        tcp_endpoint: Option<Arc<TcpEndpoint>>,
        inherited: impl Iterator<Item = (AttachmentId, InheritedListener)>,
    ) -> Result<(Self, mpsc::UnboundedReceiver<AttachmentListener>), SocketError> {
        let mut adopted = HashMap::new();
        let path = nbd_socket.map(|nbd_socket| {
            let prepare = || {
                let directory = std::path::absolute(nbd_socket.with_added_extension("d"))?;
                let mut kept_paths = HashSet::new();
                for (id, InheritedListener { socket, connections }) in inherited {
                    let path = get_socket_path(&directory, id);
                    let socket = socket.and_then(|it| SocketFile::from_inherited(&path, it));
                    kept_paths.extend(socket.is_some().then_some(path));
                    adopted.insert(id, (socket, connections));
                }
                prepare_directory(&directory, &kept_paths).map(|()| directory)
            };
            prepare().map_err(|cause| SocketError::Io(nbd_socket.to_owned(), cause))
        });
        let (listeners, receiver) = mpsc::unbounded_channel();
        let (socket_directory, tcp_exports) = (path.transpose()?, TcpExports::default());
        let inherited = Mutex::new(adopted);
        Ok((Self { socket_directory, listeners, tcp_endpoint, tcp_exports, inherited }, receiver))
    }

    /// Closes the inherited sockets whose attachments have not been published.
    pub fn close_inherited_sockets(&self) {
        self.inherited.lock().clear();
    }

    pub fn get_socket_directory(&self) -> Option<&Path> {
        self.socket_directory.as_deref()
    }

    pub fn find_tcp_export(
        &self,
        certificate: Option<&Name>,
        name: &str,
    ) -> Option<Arc<AttachedExport>> {
        self.tcp_exports.lock().get(&(certificate.cloned(), name.to_owned())).cloned()
    }

    pub fn list_tcp_exports(&self, certificate: Option<&Name>) -> Arc<[String]> {
        let exports = self.tcp_exports.lock();
        let keys = exports.range((certificate.cloned(), String::new())..).map(|(key, _)| key);
        keys.take_while(|key| key.0.as_ref() == certificate).map(|key| key.1.clone()).collect()
    }

    async fn publish_export(&self, export: Arc<AttachedExport>) -> Result<PublishedExport, String> {
        let (address, route) = match &export.attachment.principal {
            Principal::User { .. } | Principal::VhostUser(_) => {
                self.start_listener(&export).await?
            }
            Principal::Certificate { name } => self.add_tcp_export(&export, name.as_ref())?,
            Principal::Process { .. } => unreachable!("{} is implicit", export.attachment),
        };
        Ok(PublishedExport { address, export, route })
    }

    async fn start_listener(
        &self,
        export: &Arc<AttachedExport>,
    ) -> Result<(String, Route), String> {
        let directory = self.socket_directory.as_ref();
        let directory =
            directory.ok_or("it has no nbd_socket; set that, or use --protocol nbd-tcp")?;
        let path = get_socket_path(directory, export.attachment.id);
        let owner_uid = export.attachment.principal.get_owner_uid();
        let mode = owner_uid.map_or(GROUP_SOCKET_MODE, |_| OWNED_SOCKET_MODE);
        let (socket, connections) =
            self.inherited.lock().remove(&export.attachment.id).unwrap_or_default();
        // `volume attach --id` may have given the id another owner.
        let set_mode = |_: &_| fs::set_permissions(&path, Permissions::from_mode(mode)).is_ok();
        let mut socket = match socket.filter(set_mode) {
            Some(socket) => socket,
            None => SocketFile::bind_unlisted(&path, mode).await.map_err(|it| it.to_string())?,
        };
        let route = Route::Socket { _file: socket.path.take() };
        self.listeners
            .send(AttachmentListener { socket, export: export.clone(), connections })
            .ok();
        Ok((path.to_string_lossy().into_owned(), route))
    }

    fn add_tcp_export(
        &self,
        export: &Arc<AttachedExport>,
        certificate: Option<&Name>,
    ) -> Result<(String, Route), String> {
        let endpoint = self.tcp_endpoint.as_ref();
        let endpoint =
            endpoint.ok_or("it has no nbd_address; set that, or use --protocol nbd-unix")?;
        endpoint.check_authentication(certificate.is_some())?;
        let key = (certificate.cloned(), export.format_name());
        match self.tcp_exports.lock().entry(key.clone()) {
            Entry::Vacant(entry) => entry.insert(export.clone()),
            Entry::Occupied(_) => return Err(format!("it already has the export {}", key.1)),
        };
        Ok((endpoint.client_address.clone(), Route::Tcp(self.tcp_exports.clone(), key)))
    }
}

fn get_socket_path(directory: &Path, id: AttachmentId) -> PathBuf {
    directory.join(format!("{id}.sock"))
}

/// Creates `NBD_SOCKET.d`, and removes the sockets that a killed gateway left in it.
fn prepare_directory(directory: &Path, kept_paths: &HashSet<PathBuf>) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    fs::set_permissions(directory, Permissions::from_mode(DIRECTORY_MODE))?;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_socket() && !kept_paths.contains(&entry.path()) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

enum Route {
    Socket { _file: Option<SocketPath> },
    Tcp(TcpExports, TcpKey),
}

/// Dropping it removes the socket or the name at once, so that the id can be published again.
struct PublishedExport {
    address: String,
    export: Arc<AttachedExport>,
    route: Route,
}

impl Drop for PublishedExport {
    fn drop(&mut self) {
        if let Route::Tcp(exports, key) = &self.route {
            exports.lock().remove(key);
        }
        self.export.removal.cancel();
    }
}

/// The exports of one volume's attachments, or of all snapshot attachments.
#[derive(Default)]
pub struct PublishedExports(BTreeMap<AttachmentId, PublishedExport>);

impl PublishedExports {
    /// Lets clients select `export`, unless they already can.
    pub async fn publish_export(
        &mut self,
        directory: &ExportDirectory,
        export: AttachedExport,
    ) -> SocketState {
        let (id, export) = (export.attachment.id, Arc::new(export));
        if !self.0.get(&id).is_some_and(|it| it.export.has_same_options(&export)) {
            self.0.remove(&id);
            match directory.publish_export(export.clone()).await {
                Ok(published) => self.0.insert(id, published),
                Err(reason) => {
                    let AttachedExport { volume, attachment, .. } = &*export;
                    tracing::error!(%volume, "the gateway cannot export {attachment}: {reason}");
                    return SocketState::Failed { reason };
                }
            };
        }
        SocketState::Listening { address: self.0[&id].address.clone() }
    }

    pub fn retain_exports(&mut self, is_kept: impl Fn(AttachmentId) -> bool) {
        self.0.retain(|&id, _| is_kept(id));
    }
}
