//! Opens TCP connections to one node, for its link and for probes, and caches the node's address.

use std::{io, sync::Arc, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use mirrorvol_core::id::Name;
use tokio::{
    net::TcpStream,
    sync::Mutex,
    time::{Instant, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{LinkError, connect_to_any_address, name_resolution::resolve_address};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RESOLVE_TIMEOUT: Duration = Duration::from_secs(3);
/// Address queries, which load etcd, start 0.5 to 1.5 times this far apart, or more.
const RESOLVE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) type AddressResolver = dyn Fn(Name) -> BoxFuture<'static, Option<String>> + Send + Sync;

pub(crate) struct Dialer {
    node: Name,
    resolve_address: Arc<AddressResolver>,
    /// It stays locked across a query only while no address is cached.
    cache: Mutex<AddressCache>,
}

struct AddressCache {
    /// Kept until a query returns another one, so that links work while etcd is down.
    address: Option<String>,
    query: Option<AbortOnDropHandle<Option<String>>>,
    next_query_time: Instant,
}

impl AddressCache {
    /// The query stays in the cache until it ends. A cancelled caller would otherwise abort it, and
    /// every connect would fail until `next_query_time`.
    async fn finish_query(&mut self) {
        if let Some(query) = &mut self.query
            && let Ok(Some(address)) = query.await
        {
            self.address = Some(address);
        }
        self.query = None;
    }
}

impl Dialer {
    pub fn new(node: Name, resolve_address: Arc<AddressResolver>) -> Self {
        let cache = AddressCache { address: None, query: None, next_query_time: Instant::now() };
        Self { node, resolve_address, cache: Mutex::new(cache) }
    }

    pub async fn open_socket(&self) -> Result<TcpStream, LinkError> {
        let address = self.get_address().await.ok_or(LinkError::UnknownAddress)?;
        let socket = async {
            let addresses = resolve_address(&address).await?;
            limit_duration(CONNECT_TIMEOUT, connect_to_any_address(&addresses)).await
        };
        socket.await.map_err(|cause| LinkError::Connect { address, cause })
    }

    /// Starts a query in the background, unless one is outstanding or recent.
    pub fn refresh_address(&self) {
        if let Ok(mut cache) = self.cache.try_lock() {
            self.start_query(&mut cache);
        }
    }

    fn start_query(&self, cache: &mut AddressCache) {
        if cache.query.is_none() && Instant::now() >= cache.next_query_time {
            cache.next_query_time = Instant::now() + add_jitter(RESOLVE_INTERVAL);
            let query = timeout(RESOLVE_TIMEOUT, (self.resolve_address)(self.node.clone()));
            let task = tokio::spawn(query.map(|result| result.ok().flatten()));
            cache.query = Some(AbortOnDropHandle::new(task));
        }
    }

    /// Waits for the resolver only if no address is cached.
    async fn get_address(&self) -> Option<String> {
        let cache = &mut *self.cache.lock().await;
        if cache.query.as_ref().is_some_and(AbortOnDropHandle::is_finished) {
            cache.finish_query().await;
        }
        if cache.address.is_none() {
            self.start_query(cache);
            cache.finish_query().await;
        }
        cache.address.clone()
    }
}

/// Returns 0.5 to 1.5 times `interval`, so that processes that failed together do not retry together.
pub fn add_jitter(interval: Duration) -> Duration {
    interval.mul_f64(0.5 + fastrand::f64())
}

pub(crate) async fn limit_duration<T>(
    duration: Duration,
    operation: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    timeout(duration, operation).await.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into()))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use tokio::time::sleep;

    use super::*;

    const ADDRESS: &str = "node.invalid:1";
    const QUERY_DURATION: Duration = Duration::from_millis(10);

    fn create_dialer(is_first_query_failing: bool) -> Dialer {
        let is_failing = AtomicBool::new(is_first_query_failing);
        let resolve_address = move |_| {
            let address = (!is_failing.swap(false, Relaxed)).then(|| ADDRESS.to_owned());
            sleep(QUERY_DURATION).map(|()| address).boxed()
        };
        Dialer::new("node-0".parse().unwrap(), Arc::new(resolve_address))
    }

    #[tokio::test]
    async fn cancelled_caller_does_not_abort_the_address_query() {
        let dialer = create_dialer(false);
        assert_eq!(dialer.get_address().now_or_never(), None);
        assert_eq!(dialer.get_address().await.as_deref(), Some(ADDRESS));
    }

    #[tokio::test]
    async fn earlier_failure_of_a_background_query_fails_no_connect() {
        let dialer = create_dialer(true);
        dialer.refresh_address();
        sleep(2 * RESOLVE_INTERVAL).await;
        assert_eq!(dialer.get_address().await.as_deref(), Some(ADDRESS));
    }
}
