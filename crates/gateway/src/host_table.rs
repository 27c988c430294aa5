//! The id that each process of this host has got for a plain volume or snapshot name, and the writers
//! of the attachments' sockets.
//!
//! Each binding is the empty file `NAME/BOOT_ID.PID.START_TICKS.ID.GATEWAY`, with a suffix for a socket's
//! writer, and `+from-PID.START_TICKS` for a forked worker. So every change is one atomic system call, and the gateways of a host share the table without
//! a lock, which a paused one could hold.
//!
//! No process survives a restart of the host, so nothing is synced.

mod forked_workers;

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    time::Duration,
};

use mirrorvol_core::{
    attachment::{Binding, BindingKind, ProcessIdentity},
    id::{AttachmentId, Name},
};
use parking_lot::Mutex;
use rustix::process::geteuid;

use self::forked_workers::WorkerConnection;
pub use self::forked_workers::list_exited_workers;
use crate::process::list_exited;

const DIRECTORY_NAME: &str = "mirrorvol-bindings";
/// A gateway's name has no `+`.
const KIND_SUFFIXES: [(BindingKind, &str); 3] = [
    (BindingKind::SocketWriter, "+writer"),
    (BindingKind::DisconnectedSocketWriter, "+disconnected-writer"),
    (BindingKind::FormerSocketWriter, "+former-writer"),
];
const PARENT_PREFIX: &str = "+from-";
const DIRECTORY_MODE: u32 = 0o700;
/// How soon an exit removes the binding of a name that no client uses any more.
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error(
    "cannot use {path:?} ({cause}): the gateway's user must own that directory and have space in it"
)]
pub struct HostTableError {
    path: PathBuf,
    cause: io::Error,
}

/// A `name` argument is a valid `VOLUME` or `VOLUME@SNAPSHOT`, and so one component of a path.
pub struct HostTable {
    directory: PathBuf,
    gateway: Name,
    /// The names that may have a binding of this gateway. Sweeping the others would make a host's
    /// work grow with the square of its gateways.
    swept_names: Mutex<BTreeSet<String>>,
    worker_connections: Mutex<Vec<WorkerConnection>>,
}

fn format_binding(Binding { process, id, gateway, kind }: &Binding) -> String {
    let suffix = KIND_SUFFIXES.iter().find(|it| it.0 == *kind).map_or("", |it| it.1);
    let ProcessIdentity { boot_id, pid, start_ticks, parent } = process;
    let parent =
        parent.map_or(String::new(), |(pid, ticks)| format!("{PARENT_PREFIX}{pid}.{ticks}"));
    format!("{boot_id}.{pid}.{start_ticks}.{id}.{gateway}{suffix}{parent}")
}

fn parse_binding(file_name: &str) -> Option<Binding> {
    let (file_name, parent) = match file_name.split_once(PARENT_PREFIX) {
        Some((stem, parent)) => {
            let (pid, start_ticks) = parent.split_once('.')?;
            (stem, Some((pid.parse().ok()?, start_ticks.parse().ok()?)))
        }
        None => (file_name, None),
    };
    let strip_suffix = |(kind, suffix)| Some((kind, file_name.strip_suffix(suffix)?));
    let (kind, stem) =
        KIND_SUFFIXES.into_iter().find_map(strip_suffix).unwrap_or((BindingKind::Name, file_name));
    let mut fields = stem.splitn(5, '.');
    let process = ProcessIdentity {
        boot_id: fields.next()?.to_owned(),
        pid: fields.next()?.parse().ok()?,
        start_ticks: fields.next()?.parse().ok()?,
        parent,
    };
    let id = AttachmentId(u64::from_str_radix(fields.next()?, 16).ok()?);
    Some(Binding { process, id, gateway: fields.next()?.parse().ok()?, kind })
}

fn create_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(path)
}

/// A missing directory is empty.
fn list_directory(path: &Path) -> io::Result<Vec<String>> {
    let entries = fs::read_dir(path).and_then(|entries| {
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    });
    entries.or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(Vec::new()) } else { Err(it) })
}

impl HostTable {
    /// Creates the table in the directory of `nbd_socket`, unless another gateway has.
    pub fn open(nbd_socket: &Path, gateway: &Name) -> Result<Self, HostTableError> {
        let directory = nbd_socket.with_file_name(DIRECTORY_NAME);
        let swept_names = Mutex::new(list_directory(&directory).into_iter().flatten().collect());
        let table = Self {
            directory,
            gateway: gateway.clone(),
            swept_names,
            worker_connections: Mutex::default(),
        };
        let result = create_directory(&table.directory).and_then(|()| {
            let is_own = fs::symlink_metadata(&table.directory)?.uid() == geteuid().as_raw();
            is_own.then_some(()).ok_or(ErrorKind::PermissionDenied.into())
        });
        table.wrap_error(result).map(|()| table)
    }

    fn wrap_error<T>(&self, result: io::Result<T>) -> Result<T, HostTableError> {
        result.map_err(|cause| HostTableError { path: self.directory.clone(), cause })
    }

    fn get_path(&self, name: &str, binding: &Binding) -> PathBuf {
        self.directory.join(name).join(format_binding(binding))
    }

    /// Includes those of exited processes.
    fn list_stored(&self, name: &str) -> Result<Vec<Binding>, HostTableError> {
        let file_names = self.wrap_error(list_directory(&self.directory.join(name)))?;
        Ok(file_names.iter().filter_map(|file_name| parse_binding(file_name)).collect())
    }

    pub fn list_for_process(
        &self,
        name: &str,
        process: &ProcessIdentity,
    ) -> Result<Vec<Binding>, HostTableError> {
        Ok(self.list_stored(name)?.into_iter().filter(|it| it.process == *process).collect())
    }

    /// Returns the bindings of running processes, and removes this gateway's others. Another gateway
    /// may have another PID namespace.
    pub async fn list_running(&self, name: &str) -> Result<Vec<Binding>, HostTableError> {
        let mut bindings = self.list_stored(name)?;
        let exited = list_exited(bindings.iter().map(|it| it.process.clone()).collect()).await;
        for binding in bindings.extract_if(.., |binding| exited.contains(&binding.process)) {
            if binding.gateway == self.gateway {
                self.remove_binding(name, &binding);
            }
        }
        Ok(bindings)
    }

    pub fn add_binding(&self, name: &str, binding: &Binding) -> Result<(), HostTableError> {
        let path = self.get_path(name, binding);
        let create_file = || {
            create_directory(&self.directory.join(name))?;
            File::create(&path).map(drop)
        };
        // The removal of another binding may remove the directory between the two calls.
        let attempts = std::iter::repeat_with(create_file).take(3);
        let mut results =
            attempts.filter(|it| !matches!(it, Err(error) if error.kind() == ErrorKind::NotFound));
        let result = results.next().unwrap_or(Err(ErrorKind::NotFound.into()));
        self.swept_names.lock().insert(name.to_owned());
        self.wrap_error(result)
    }

    /// Stores `binding` instead of the one that it replaces.
    pub fn replace_binding(&self, name: &str, binding: &Binding) -> Result<(), HostTableError> {
        let former_bindings = self.list_stored(name)?;
        for former in
            former_bindings.iter().filter(|it| *it != binding && binding.replaces_binding(it))
        {
            // Its gateway may have removed it meanwhile.
            fs::rename(self.get_path(name, former), self.get_path(name, binding)).ok();
        }
        self.add_binding(name, binding)
    }

    /// After a failure, the process stays bound until it exits.
    pub fn remove_binding(&self, name: &str, binding: &Binding) {
        let path = self.get_path(name, binding);
        if let Err(error) = fs::remove_file(&path)
            && error.kind() != ErrorKind::NotFound
        {
            tracing::warn!(?path, %error, "cannot remove a client's binding");
        }
        // This fails while the name has other bindings.
        fs::remove_dir(self.directory.join(name)).ok();
    }

    /// Never returns. It skips each name that `is_polled` by its volume's task.
    pub async fn sweep_periodically(&self, is_polled: impl Fn(&str) -> bool) {
        loop {
            self.sweep_names(&is_polled).await;
            tokio::time::sleep(SWEEP_INTERVAL).await;
        }
    }

    async fn sweep_names(&self, is_polled: impl Fn(&str) -> bool) {
        let has_own_binding =
            |bindings: Vec<Binding>| bindings.iter().any(|it| it.gateway == self.gateway);
        let names = std::mem::take(&mut *self.swept_names.lock());
        for name in names {
            if is_polled(&name) || self.list_running(&name).await.map_or(true, has_own_binding) {
                self.swept_names.lock().insert(name);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::process::identify_process;

    async fn build_binding(gateway: &str) -> Binding {
        let process = identify_process(std::process::id() as i32, |_, _| None).await.unwrap();
        Binding {
            process,
            id: AttachmentId(7),
            gateway: gateway.parse().unwrap(),
            kind: BindingKind::Name,
        }
    }

    fn open_table(directory: &Path, Binding { gateway, .. }: &Binding) -> HostTable {
        HostTable::open(&directory.join(format!("{gateway}.sock")), gateway).unwrap()
    }

    #[tokio::test]
    async fn former_gateway_does_not_remove_the_binding_that_another_has_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let (former, later) = (build_binding("a.0").await, build_binding("a.1").await);
        let tables = [&former, &later].map(|binding| open_table(directory.path(), binding));
        tables[0].replace_binding("vm", &former).unwrap();
        tables[1].replace_binding("vm", &later).unwrap();
        assert_eq!(tables[0].list_running("vm").await.unwrap(), std::slice::from_ref(&later));
        tables[0].remove_binding("vm", &former);
        assert_eq!(tables[0].list_running("vm").await.unwrap(), std::slice::from_ref(&later));
        tables[1].remove_binding("vm", &later);
        assert_eq!(list_directory(&tables[0].directory).unwrap(), [""; 0]);
    }

    #[tokio::test]
    async fn binding_ends_with_its_process_or_its_boot() {
        let directory = tempfile::tempdir().unwrap();
        let running = build_binding("gateway").await;
        let table = open_table(directory.path(), &running);
        let (mut reused_pid, mut earlier_boot) = (running.clone(), running.clone());
        reused_pid.process.start_ticks += 1;
        earlier_boot.process.boot_id = "earlier".into();
        for binding in [&running, &reused_pid, &earlier_boot] {
            table.add_binding("vm", binding).unwrap();
        }
        assert_eq!(table.list_running("vm").await.unwrap(), std::slice::from_ref(&running));
        assert_eq!(table.list_stored("vm").unwrap(), [running]);
    }

    #[tokio::test]
    async fn binding_of_a_forked_worker_lasts_while_it_or_its_parent_runs() {
        let directory = tempfile::tempdir().unwrap();
        let mut binding = build_binding("gateway").await;
        let table = open_table(directory.path(), &binding);
        let ProcessIdentity { pid, start_ticks, .. } = binding.process;
        for (name, own_offset, parent_offset, is_kept) in
            [("a", 1, 0, true), ("b", 0, 1, true), ("c", 1, 2, false)]
        {
            binding.process.start_ticks = start_ticks + own_offset;
            binding.process.parent = Some((pid, start_ticks + parent_offset));
            table.add_binding(name, &binding).unwrap();
            let expected = Vec::from_iter(is_kept.then(|| binding.clone()));
            assert_eq!(table.list_running(name).await.unwrap(), expected, "name={name}");
        }
    }

    #[tokio::test]
    async fn sweep_visits_only_the_names_of_its_own_bindings() {
        let directory = tempfile::tempdir().unwrap();
        let (own, foreign) = (build_binding("a.0").await, build_binding("a.1").await);
        let mut exited = own.clone();
        exited.process.start_ticks += 1;
        open_table(directory.path(), &own).add_binding("before-restart", &exited).unwrap();
        open_table(directory.path(), &foreign).add_binding("foreign", &foreign).unwrap();
        let table = open_table(directory.path(), &own);
        table.add_binding("own", &own).unwrap();

        table.sweep_names(|_| false).await;
        assert_eq!(table.list_stored("before-restart").unwrap(), []);
        let visited_names = Mutex::new(Vec::new());
        table
            .sweep_names(|name| {
                visited_names.lock().push(name.to_owned());
                false
            })
            .await;
        assert_eq!(visited_names.into_inner(), ["own"]);
    }

    #[tokio::test]
    async fn unreadable_table_is_not_taken_for_an_empty_one() {
        let directory = tempfile::tempdir().unwrap();
        let binding = build_binding("gateway").await;
        let table = open_table(directory.path(), &binding);
        fs::write(table.directory.join("vm"), "").unwrap();
        assert!(table.list_running("vm").await.is_err());
        assert!(table.replace_binding("vm", &binding).is_err());
    }
}
