//! Proxies that delay the bytes between two processes of the cluster. They change and reorder none.

use std::{
    collections::HashMap,
    fs,
    io::{self, Read, Write},
    net::{Shutdown, SocketAddr, TcpListener, TcpStream},
    sync::{Arc, OnceLock, mpsc},
    thread,
    time::Instant,
};

use parking_lot::{Condvar, Mutex};
use rustix::process::Pid;

/// A sender and a receiver, by process name.
type Link = (String, String);

#[derive(Default)]
pub struct Links {
    /// The processes that the proxies can identify as the origin of a connection.
    pids: Mutex<HashMap<String, Pid>>,
    /// A listed link delivers only the bytes that it received before that time.
    cutoff_times: Mutex<HashMap<Link, Instant>>,
    cutoff_change: Condvar,
}

impl Links {
    pub fn add_process(&self, name: &str, pid: Pid) {
        self.pids.lock().insert(name.into(), pid);
    }

    /// Holds the bytes that `sender` sends to `receiver` from `cutoff_time` on. `None` releases them.
    pub fn set_cutoff(&self, sender: &str, receiver: &str, cutoff_time: Option<Instant>) {
        let (link, mut cutoff_times) = ((sender.into(), receiver.into()), self.cutoff_times.lock());
        match cutoff_time {
            Some(time) => cutoff_times.insert(link, time),
            None => cutoff_times.remove(&link),
        };
        self.cutoff_change.notify_all();
    }

    pub fn release_all(&self) {
        self.cutoff_times.lock().clear();
        self.cutoff_change.notify_all();
    }

    /// Forwards the connections of `listener` to `address`, where the process `server` listens.
    pub fn start_proxy(self: &Arc<Self>, listener: TcpListener, server: &str, address: String) {
        let (links, server) = (self.clone(), server.to_owned());
        thread::spawn(move || {
            for inbound in listener.incoming().flatten() {
                let Ok(outbound) = TcpStream::connect(&address) else { continue };
                let (links, server) = (links.clone(), server.clone());
                thread::spawn(move || {
                    // A process can connect before `add_process`, so the search waits for the first cutoff.
                    let client = OnceLock::new();
                    let get_client = || {
                        client
                            .get_or_init(|| links.find_client(&inbound).unwrap_or_default())
                            .clone()
                    };
                    let get_request_link = || (get_client(), server.clone());
                    let get_reply_link = || (server.clone(), get_client());
                    thread::scope(|scope| {
                        scope.spawn(|| links.forward_bytes(&inbound, &outbound, get_request_link));
                        links.forward_bytes(&outbound, &inbound, get_reply_link).ok();
                    })
                });
            }
        });
    }

    /// Returns the name of the process that has opened the accepted connection `stream`.
    fn find_client(&self, stream: &TcpStream) -> Option<String> {
        let format_port = |address: SocketAddr| format!(":{:04X}", address.port());
        let client_port = format_port(stream.peer_addr().ok()?);
        let proxy_port = format_port(stream.local_addr().ok()?);
        let socket = fs::read_to_string("/proc/net/tcp").ok()?.lines().find_map(|line| {
            let fields = Vec::from_iter(line.split_whitespace());
            (fields[1].ends_with(&client_port) && fields[2].ends_with(&proxy_port))
                .then(|| format!("socket:[{}]", fields[9]))
        })?;
        let has_socket = |pid: Pid| {
            let descriptors = fs::read_dir(format!("/proc/{}/fd", pid.as_raw_nonzero()));
            let mut descriptors = descriptors.into_iter().flatten().flatten();
            descriptors.any(|it| fs::read_link(it.path()).is_ok_and(|target| target == socket))
        };
        let pids = self.pids.lock().clone();
        pids.into_iter().find(|(_, pid)| has_socket(*pid)).map(|(name, _)| name)
    }

    fn forward_bytes(
        &self,
        mut source: &TcpStream,
        mut target: &TcpStream,
        get_link: impl Fn() -> Link,
    ) -> io::Result<()> {
        target.set_nodelay(true)?;
        let (sender, chunks) = mpsc::channel();
        thread::scope(|scope| {
            scope.spawn(move || {
                let mut buffer = vec![0; 64 << 10];
                while let Ok(length @ 1..) = source.read(&mut buffer) {
                    sender.send((Instant::now(), buffer[..length].to_vec())).ok();
                }
            });
            for (arrival_time, chunk) in chunks {
                if !self.cutoff_times.lock().is_empty() {
                    let link = get_link();
                    self.cutoff_change.wait_while(&mut self.cutoff_times.lock(), |cutoff_times| {
                        cutoff_times.get(&link).is_some_and(|&time| arrival_time >= time)
                    });
                }
                if target.write_all(&chunk).is_err() {
                    break;
                }
            }
            source.shutdown(Shutdown::Both).ok();
            target.shutdown(Shutdown::Both)
        })
    }
}
