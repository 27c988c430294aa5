//! Recognizes a process that a forwarder has started for one connection of its guest.
//!
//! Such a worker holds a socket that a listener has accepted. A worker of any other forking program
//! is the client itself, so its exit ends its requests.

use std::{collections::HashSet, iter::successors};

use procfs::{
    ProcError, ProcResult,
    net::{TcpState, UnixState},
    process::{FDTarget, Process, Stat, StatFlags},
};

/// The only forwarder that is recognized if `/proc` hides its descriptors, as it does another user's.
const KNOWN_FORWARDER: &str = "socat";
const MAX_FORK_DEPTH: usize = 8;

/// A daemon starts its own session.
fn find_session_parent(child: &Stat) -> Option<Stat> {
    let parent = Process::new(child.ppid).and_then(|it| it.stat()).ok()?;
    (parent.session == child.session).then_some(parent)
}

/// Returns the parent of a process that has forked without `exec`. The adopter of an orphan runs
/// another program.
fn find_forking_parent(child: &Stat) -> Option<Stat> {
    let is_forked = child.flags & StatFlags::PF_FORKNOEXEC.bits() != 0;
    is_forked.then(|| find_session_parent(child))?.filter(|parent| parent.comm == child.comm)
}

fn get_socket_inode(target: FDTarget) -> Option<u64> {
    if let FDTarget::Socket(inode) = target { Some(inode) } else { None }
}

/// Returns the Unix and TCP sockets that are known not to be accepted connections.
fn list_unaccepted_sockets(process: &Process) -> ProcResult<HashSet<u64>> {
    // An accepted Unix socket has the path of its listener.
    let mut unix_sockets = process.unix()?;
    unix_sockets.retain(|it| it.path.is_none() || it.state != UnixState::CONNECTED);
    let tcp_sockets = [process.tcp()?, process.tcp6().unwrap_or_default()].concat();
    let (listeners, mut connections): (Vec<_>, Vec<_>) =
        tcp_sockets.into_iter().partition(|it| it.state == TcpState::Listen);
    let ports: HashSet<_> = listeners.iter().map(|it| it.local_address.port()).collect();
    connections.retain(|it| !ports.contains(&it.local_address.port()));
    let tcp_inodes = listeners.iter().chain(&connections).map(|it| it.inode);
    Ok(unix_sockets.iter().map(|it| it.inode).chain(tcp_inodes).collect())
}

/// The standard streams of `forwarder` may be sockets too, which its workers inherit.
fn has_accepted_socket(
    process: &Process,
    mut inodes: Vec<u64>,
    forwarder: &Stat,
) -> ProcResult<bool> {
    let forwarder = Process::new(forwarder.pid)?;
    let streams = (0..=2).filter_map(|fd| get_socket_inode(forwarder.fd_from_fd(fd).ok()?.target));
    let mut other_inodes = list_unaccepted_sockets(process)?;
    other_inodes.extend(streams);
    inodes.retain(|inode| !other_inodes.contains(inode));
    Ok(!inodes.is_empty())
}

fn list_socket_inodes(process: &Process) -> ProcResult<Vec<u64>> {
    // This needs the same permission as each descriptor, which the iterator would skip.
    process.exe()?;
    Ok(process.fd()?.flatten().filter_map(|it| get_socket_inode(it.target)).collect())
}

/// Returns the forwarder of which `worker` is a forked copy.
fn find_forking_forwarder(worker: &Stat) -> Option<Stat> {
    let ancestors = successors(find_forking_parent(worker), find_forking_parent);
    let root = ancestors.take(MAX_FORK_DEPTH).last()?;
    let check_sockets = |it| has_accepted_socket(&it, list_socket_inodes(&it)?, &root);
    let is_forwarding = match Process::new(worker.pid).and_then(check_sockets) {
        Err(ProcError::PermissionDenied(_)) => worker.comm == KNOWN_FORWARDER,
        result => result.unwrap_or(true),
    };
    is_forwarding.then_some(root)
}

/// Returns the forwarder that has started `client`, as a copy of itself or as a program whose standard
/// input is the connection.
pub fn find_forwarder(process: &Process, client: &Stat) -> Option<Stat> {
    find_forking_forwarder(client).or_else(|| {
        let input = process.fd_from_fd(0).map(|it| get_socket_inode(it.target));
        if matches!(input, Ok(None) | Err(ProcError::NotFound(_))) {
            return None;
        }
        let parent = find_session_parent(client)?;
        // A shell may be between the forked copy and the program.
        let forking_forwarder = find_forking_forwarder(&parent)
            .or_else(|| find_forking_forwarder(&find_session_parent(&parent)?));
        forking_forwarder.or_else(|| {
            has_accepted_socket(process, vec![input.ok()??], &parent).ok()?.then_some(parent)
        })
    })
}
