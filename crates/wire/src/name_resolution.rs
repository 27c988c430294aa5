//! Resolves host names outside the timeouts of connections, and keeps each name's last addresses.
//!
//! A lookup takes 5 s for each name server that does not answer. So only a name without known
//! addresses waits for one, and a lookup outlasts a caller that stops waiting.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    sync::{Arc, LazyLock},
    thread,
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    net::TcpStream,
    sync::watch,
    time::{Instant, sleep, timeout_at},
};

/// For this long after a lookup's start, its result is preferred to the known addresses.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(50);
/// A connection to a name's next address starts after this long without an answer.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(150);

static RESOLVER: LazyLock<Resolver> =
    LazyLock::new(|| Resolver::new(|host| Ok((host, 0).to_socket_addrs()?.collect())));

type LookUpHost = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

#[derive(Default)]
struct HostState {
    /// Of the last lookup that succeeded.
    addresses: Vec<SocketAddr>,
    last_error: String,
    /// `Some` while a lookup runs.
    lookup_start: Option<Instant>,
}

struct Resolver {
    look_up_host: Arc<LookUpHost>,
    hosts: Mutex<HashMap<String, watch::Sender<HostState>>>,
}

impl Resolver {
    fn new(
        look_up_host: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Self {
        Self { look_up_host: Arc::new(look_up_host), hosts: Mutex::default() }
    }

    /// Returns the start time of the running lookup.
    fn start_lookup(&self, host: &str, state: &watch::Sender<HostState>) -> io::Result<Instant> {
        let mut result = Ok(Instant::now());
        state.send_modify(|current| {
            if let Some(start_time) = current.lookup_start {
                return result = Ok(start_time);
            }
            let (host, state, look_up_host) =
                (host.to_owned(), state.clone(), self.look_up_host.clone());
            // A slow lookup of each node would exhaust the runtime's threads for file I/O.
            let thread = thread::Builder::new().name("lookup".into()).spawn(move || {
                let addresses = look_up_host(&host);
                state.send_modify(|current| {
                    current.lookup_start = None;
                    match addresses {
                        Ok(addresses) => current.addresses = addresses,
                        Err(error) => current.last_error = error.to_string(),
                    }
                });
            });
            result = thread.map(|_| *current.lookup_start.insert(Instant::now()));
        });
        result
    }

    async fn resolve_host(&self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host.trim_matches(['[', ']']).parse::<IpAddr>() {
            return Ok(vec![(address, port).into()]);
        }
        let state = self.hosts.lock().entry(host.into()).or_default().clone();
        let start_time = self.start_lookup(host, &state)?;
        let has_addresses = !state.borrow().addresses.is_empty();
        let mut changes = state.subscribe();
        let lookup = async { _ = changes.wait_for(|it| it.lookup_start != Some(start_time)).await };
        match has_addresses {
            true => _ = timeout_at(start_time + REFRESH_TIMEOUT, lookup).await,
            false => lookup.await,
        }
        let HostState { addresses, last_error, .. } = &*state.borrow();
        if addresses.is_empty() {
            return Err(io::Error::other(format!("cannot resolve {host}: {last_error}")));
        }
        let mut addresses = addresses.clone();
        addresses.iter_mut().for_each(|address| address.set_port(port));
        Ok(addresses)
    }
}

/// `host` is a name or an IP address. The result is not empty.
pub async fn resolve_host(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    RESOLVER.resolve_host(host, port).await
}

/// Like `resolve_host`, for `HOST:PORT`.
pub(crate) async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    let parts = address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
    match (address.parse(), parts) {
        (Ok(address), _) => Ok(vec![address]),
        (_, Some((host, port))) => resolve_host(host, port).await,
        _ => Err(io::Error::other("the address is not HOST:PORT")),
    }
}

/// Returns the first connection that succeeds, so that a silent address does not hide the others.
pub async fn connect_to_any_address(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let (mut remaining, mut attempts) = (addresses.iter(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(remaining.next().map(TcpStream::connect));
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = sleep(NEXT_ADDRESS_DELAY), if remaining.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{net::Ipv4Addr, sync::mpsc};

    use futures_util::FutureExt;
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    fn build_addresses(last_byte: u8, port: u16) -> Vec<SocketAddr> {
        vec![(Ipv4Addr::new(127, 0, 0, last_byte), port).into()]
    }

    #[tokio::test]
    async fn known_addresses_are_used_while_a_lookup_hangs_or_fails() {
        // Each lookup blocks until the test sends its result.
        let (results, receiver) = mpsc::channel();
        let receiver = Mutex::new(receiver);
        let resolver = Resolver::new(move |_| receiver.lock().recv().map_err(io::Error::other)?);
        let resolve_store = || resolver.resolve_host("store", 7810);
        let wait_for_lookup = async |result| {
            let mut changes = resolver.hosts.lock()["store"].subscribe();
            results.send(result).unwrap();
            changes.wait_for(|state| state.lookup_start.is_none()).await.unwrap();
        };

        results.send(Err(io::Error::other("no such name"))).unwrap();
        let error = resolve_store().await.unwrap_err();
        assert_eq!(error.to_string(), "cannot resolve store: no such name");

        assert!(resolve_store().now_or_never().is_none());
        wait_for_lookup(Ok(build_addresses(1, 0))).await;
        assert_eq!(resolve_store().await.unwrap(), build_addresses(1, 7810));
        wait_for_lookup(Err(io::Error::other("timed out"))).await;
        assert_eq!(resolve_store().await.unwrap(), build_addresses(1, 7810));
        wait_for_lookup(Ok(build_addresses(2, 0))).await;
        assert_eq!(resolve_store().await.unwrap(), build_addresses(2, 7810));
    }

    #[tokio::test]
    async fn silent_first_address_does_not_prevent_a_connection() {
        // A listener with a full backlog drops each further SYN.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(build_addresses(1, 0)[0]).unwrap();
        let silent_listener = socket.listen(0).unwrap();
        let silent_address = silent_listener.local_addr().unwrap();
        let _queued_stream = TcpStream::connect(silent_address).await.unwrap();
        let listener = TcpListener::bind(build_addresses(1, 0)[0]).await.unwrap();
        let address = listener.local_addr().unwrap();
        let stream = connect_to_any_address(&[silent_address, address]).await.unwrap();
        assert_eq!(stream.peer_addr().unwrap(), address);
    }
}
