//! A volume's `SavedClients`, in `state_dir` and in a runtime copy beside `nbd_socket`.
//!
//! No Unix client survives a restart of the host, so either file suffices for it. A TCP client needs
//! the one in `state_dir`.

use std::time::{Duration, UNIX_EPOCH};

use mirrorvol_core::{
    attachment::{Access, Attachment, ClientIdentity, SavedClients},
    id::Name,
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{
    daemon::Gateway,
    state_directory::{CLIENT_FILE_SUFFIX, StateDirectory, StateFile, StateValue},
};

/// Bounds a new connection's wait for a change of the files that no fence depends on.
const OPTIONAL_SAVE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct VersionedClients {
    /// Selects the newer file. It is at least the Unix time in microseconds, so that it also exceeds
    /// that of a file which could not be read.
    version: u64,
    clients: SavedClients,
}

impl StateValue for VersionedClients {
    fn has_tcp_client(&self) -> bool {
        self.clients.has_tcp_client()
    }
}

#[derive(Clone)]
pub struct ClientFiles {
    durable: StateFile<VersionedClients>,
    runtime: Option<StateFile<VersionedClients>>,
    version: u64,
}

impl ClientFiles {
    pub fn load_files(gateway: &Gateway, volume: &Name) -> Self {
        let file_name = format!("{volume}{CLIENT_FILE_SUFFIX}");
        let load = |directory: &StateDirectory| directory.load_file(&file_name, &gateway.tasks);
        let runtime = gateway.socket_directory.runtime_state.as_ref().map(load);
        let files = Self { durable: load(&gateway.state_directory), runtime, version: 0 };
        let values = files.iter_files().map(StateFile::get_value);
        let newest = values.max_by_key(|value| value.version).unwrap_or_default();
        files.replace_values(&newest);
        Self { version: newest.version, ..files }
    }

    fn iter_files(&self) -> impl Iterator<Item = &StateFile<VersionedClients>> {
        self.runtime.iter().chain([&self.durable])
    }

    fn replace_values(&self, value: &VersionedClients) {
        self.iter_files().for_each(|file| file.edit_value(|it| it.clone_from(value)));
    }

    pub fn get_clients(&self) -> SavedClients {
        self.durable.get_value().clients
    }

    pub fn save_clients(&mut self, clients: SavedClients) {
        let now_micros = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        self.version = now_micros.max(self.version.saturating_add(1));
        let version = if clients == SavedClients::default() { 0 } else { self.version };
        self.replace_values(&VersionedClients { version, clients });
    }

    pub fn retry_writes(&self) {
        self.iter_files().for_each(|file| file.edit_value(|_| {}));
    }

    pub fn is_writing(&self) -> bool {
        self.iter_files().any(StateFile::is_writing)
    }

    pub fn is_outdated(&self) -> bool {
        self.iter_files().any(StateFile::is_outdated)
    }

    pub async fn wait_until_idle(&self) {
        for file in self.iter_files() {
            file.wait_until_idle().await;
        }
    }

    pub fn has_fence(&self, entry: &Attachment) -> bool {
        let runtime = self.runtime.iter().filter(|_| !entry.client.is_tcp());
        let mut files = runtime.chain([&self.durable]);
        files.any(|file| file.is_stored(|it| it.clients.has_fence(entry.id)))
    }

    /// Returns whether `client`, which `expected` has, can be served. That excludes a TCP client or a
    /// writer that the files lack, and a writer whose predecessor's fence `state_dir` lacks. A loss of
    /// etcd would leave either without a fence.
    pub async fn wait_for_client(
        &self,
        client: &ClientIdentity,
        access: Access,
        expected: &SavedClients,
    ) -> bool {
        self.retry_writes();
        timeout(OPTIONAL_SAVE_TIMEOUT, self.wait_until_idle()).await.ok();
        let has_client = |it: &VersionedClients| it.clients.iter_clients().any(|it| it == client);
        if let (ClientIdentity::Process(_), Access::ReadWrite, Some(runtime)) =
            (client, access, &self.runtime)
        {
            tokio::select! {
                true = runtime.wait_until_stored(has_client) => {}
                true = self.durable.wait_until_stored(has_client) => {}
                else => return false,
            }
        }
        let is_sufficient = |stored: &VersionedClients| {
            (!client.is_tcp() || has_client(stored))
                && (access == Access::ReadOnly || !stored.clients.lacks_fence_of(expected, client))
        };
        self.durable.wait_until_stored(is_sufficient).await
    }
}
