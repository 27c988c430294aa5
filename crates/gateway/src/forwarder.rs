//! Recognizes a process that forwards the connection of a guest, whose requests outlast its exit.
//!
//! A forwarder's worker holds a socket that a listener has accepted. A worker of any other forking
//! program is the client itself, so its exit ends its requests.

use std::{collections::HashSet, iter::successors};

use mirrorvol_core::attachment::ProcessIdentity;
use procfs::{
    ProcError, ProcResult,
    net::{TcpState, UnixState},
    process::{FDTarget, Process, Stat, StatFlags},
};

/// These count whether or not they fork, and whether or not `/proc` shows their descriptors. The kernel
/// truncates a name to 15 bytes.
const KNOWN_FORWARDERS: [&str; 13] = [
    "dropbear",
    "haproxy",
    "nc",
    "nc.openbsd",
    "ncat",
    "netcat",
    "nginx",
    "socat",
    "ssh",
    "sshd",
    "sshd-session",
    "stunnel",
    "systemd-socket-",
];
const MAX_FORK_DEPTH: usize = 8;

struct Forwarder {
    root: Stat,
    /// Otherwise `/proc` hides its descriptors, as it does another user's, and it may be a process pool.
    is_proven: bool,
}

fn has_forwarder_name(process: &Stat) -> bool {
    KNOWN_FORWARDERS.contains(&process.comm.as_str())
}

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
    forwarder: Option<&Stat>,
) -> ProcResult<bool> {
    let forwarder = forwarder.and_then(|it| Process::new(it.pid).ok());
    let get_stream = |fd| get_socket_inode(forwarder.as_ref()?.fd_from_fd(fd).ok()?.target);
    let streams = (0..=2).filter_map(get_stream);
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
fn find_forking_forwarder(worker: &Stat) -> Option<Forwarder> {
    let ancestors = successors(find_forking_parent(worker), find_forking_parent);
    let root = ancestors.take(MAX_FORK_DEPTH).last()?;
    let check_sockets = |it| has_accepted_socket(&it, list_socket_inodes(&it)?, Some(&root));
    let is_proven = match Process::new(worker.pid).and_then(check_sockets) {
        _ if has_forwarder_name(worker) => true,
        Ok(has_socket) => has_socket.then_some(true)?,
        Err(_) => false,
    };
    Some(Forwarder { root, is_proven })
}

/// Returns the forwarder that has started `client`, as a copy of itself or as a program whose standard
/// input is the connection.
fn find_forwarder(process: &Process, client: &Stat) -> Option<Forwarder> {
    find_forking_forwarder(client).or_else(|| {
        let input = process.fd_from_fd(0).map(|it| get_socket_inode(it.target));
        if matches!(input, Ok(None) | Err(ProcError::NotFound(_))) {
            return None;
        }
        let parent = find_session_parent(client)?;
        // A shell may be between the forked copy and the program. A subshell is a forked copy too.
        let find_proven = |worker: &Stat| find_forking_forwarder(worker).filter(|it| it.is_proven);
        let forking_forwarder =
            find_proven(&parent).or_else(|| find_proven(&find_session_parent(&parent)?));
        forking_forwarder.or_else(|| {
            let has_socket =
                has_accepted_socket(process, vec![input.ok()??], Some(&parent)).ok()?;
            has_socket.then_some(Forwarder { root: parent, is_proven: true })
        })
    })
}

/// A distribution or the option `-name` may have given the process another name.
fn is_qemu(process: &Process, client: &Stat) -> bool {
    let has_qemu_name = |name: &str| name.starts_with("qemu") || name == "kvm";
    let program = process.exe().ok();
    has_qemu_name(&client.comm)
        || program
            .is_some_and(|it| it.file_name().and_then(|it| it.to_str()).is_some_and(has_qemu_name))
}

/// Returns whether `client` is a worker whose forwarder has just exited. With `-daemonize`, QEMU is an
/// orphan too, and its monitor is an accepted connection.
fn is_orphaned_worker(process: &Process, client: &Stat) -> ProcResult<bool> {
    if find_session_parent(client).is_some_and(|parent| parent.pid != ProcessIdentity::HOST_PID)
        || is_qemu(process, client)
    {
        return Ok(false);
    }
    let inodes = match client.flags & StatFlags::PF_FORKNOEXEC.bits() {
        0 => Vec::from_iter(get_socket_inode(process.fd_from_fd(0)?.target)),
        _ => list_socket_inodes(process)?,
    };
    // A supervisor may have passed a socket as the standard output.
    let outputs = Vec::from_iter(
        (1..=2).filter_map(|fd| get_socket_inode(process.fd_from_fd(fd).ok()?.target)),
    );
    let inodes = Vec::from_iter(inodes.into_iter().filter(|it| !outputs.contains(it)));
    Ok(!inodes.is_empty() && has_accepted_socket(process, inodes, None)?)
}

/// Returns the `ProcessIdentity::parent` under which the workers of one forwarder are siblings.
pub fn find_own_parent(process: &Process, client: &Stat) -> Option<(i32, u64)> {
    find_forwarder(process, client).map(|Forwarder { root, .. }| (root.pid, root.starttime))
}

/// Like `find_own_parent`, but a proven forwarder gets a parent that lasts. So a binding outlasts the
/// restart of its forwarder, as the guest does.
pub fn find_shared_parent(process: &Process, client: &Stat) -> Option<(i32, u64)> {
    // A pid has 22 bits at most.
    let build_parent = |it: &Stat| (ProcessIdentity::HOST_PID, it.starttime << 22 | it.pid as u64);
    match find_forwarder(process, client) {
        Some(Forwarder { root, is_proven: false }) => Some((root.pid, root.starttime)),
        Some(Forwarder { root, .. }) => Some(build_parent(&root)),
        None => (has_forwarder_name(client)
            || is_orphaned_worker(process, client).unwrap_or(false))
        .then(|| build_parent(client)),
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader},
        process::{Command, Stdio},
    };

    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

    use super::*;

    /// Returns the pid of a program, and the shared parent of its forked worker, which has no socket.
    fn inspect_forked_worker(name: &str, is_hidden: bool) -> (i32, Option<i32>) {
        const SCRIPT: &str = "
import ctypes, os, sys

PR_SET_DUMPABLE, PR_SET_NAME = 4, 15
prctl = ctypes.CDLL(None).prctl
prctl(PR_SET_NAME, sys.argv[1].encode())
prctl(PR_SET_DUMPABLE, int(sys.argv[2] == 'false'))
if os.fork() == 0:
    print(os.getpid(), flush=True)
sys.stdin.read()
";
        let mut command = Command::new("python3");
        command.args(["-c", SCRIPT, name, &is_hidden.to_string()]);
        let mut program = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(program.stdout.take().unwrap()).lines().next();
        let worker = Process::new(line.unwrap().unwrap().parse().unwrap()).unwrap();
        let find_parent = move || {
            // The capabilities are those of this thread. Without them, root cannot inspect every process.
            let mut sets = capabilities(None).unwrap();
            if is_hidden {
                sets.effective = CapabilitySet::empty();
            }
            set_capabilities(None, sets).unwrap();
            find_shared_parent(&worker, &worker.stat().unwrap())
        };
        let parent = std::thread::spawn(find_parent).join().unwrap();
        program.wait().unwrap();
        (program.id() as i32, parent.map(|(pid, _)| pid))
    }

    #[test]
    fn qemu_is_recognized_under_the_name_kvm() {
        let process = Process::myself().unwrap();
        for (name, expected) in [("kvm", true), ("qemu-system-x86", true), ("kvmtool", false)] {
            let mut client = process.stat().unwrap();
            client.comm = name.into();
            assert_eq!(is_qemu(&process, &client), expected, "{name}");
        }
    }

    #[test]
    fn forked_worker_with_hidden_descriptors_counts_as_that_of_a_forwarder() {
        assert_eq!(inspect_forked_worker("program", false).1, None);
        let (program_pid, parent_pid) = inspect_forked_worker("program", true);
        assert_eq!(parent_pid, Some(program_pid));
        assert_eq!(inspect_forked_worker("sshd", true).1, Some(ProcessIdentity::HOST_PID));
    }
}
