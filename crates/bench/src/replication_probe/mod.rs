//! The lowest latency that a durable three-way write can have on a set of machines.
//!
//! An open-loop client sends each write over plain TCP to three servers. Each makes one synchronous
//! write for all the blocks that a connection has delivered, and answers each block with one byte.
//! If this is as slow as the cluster, the machines are the limit.

mod client;
mod server;

use std::{
    io,
    net::{Ipv4Addr, TcpListener},
    path::Path,
    thread::{self, JoinHandle},
};

use tokio::sync::oneshot;

pub use self::{
    client::{ALL_GROUP, MAJORITY_GROUP, ReplicaAddresses, run_client},
    server::Server,
};
use crate::{cores::Cores, load::LoadConfig, report::Report};

const BLOCK_BYTES: usize = 4096;

/// A client and its three servers in this process. Dropping it stops its threads.
pub struct LocalProbe {
    /// The client stops when this is dropped.
    stop_sender: oneshot::Sender<()>,
    client: JoinHandle<io::Result<Report>>,
}

impl LocalProbe {
    /// Writes `rate` blocks per second to new files in `directory`. The client inherits the
    /// caller's cores.
    pub fn start(directory: &Path, rate: f64, server_cores: Cores) -> io::Result<Self> {
        let mut addresses = ReplicaAddresses::default();
        for address in &mut addresses {
            let server = Server::new(directory)?;
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
            *address = listener.local_addr()?.to_string();
            // A server's error closes its connection, which fails the client.
            server_cores.run_pinned(|| {
                thread::spawn(move || server.serve_connection(listener.accept()?.0))
            })?;
        }
        let (stop_sender, stop_receiver) = oneshot::channel();
        let config = LoadConfig { rate: Some(rate), ..LoadConfig::default() };
        let client = thread::spawn(move || run_client(&[addresses], &config, stop_receiver));
        Ok(Self { stop_sender, client })
    }

    pub fn stop(self) -> io::Result<Report> {
        drop(self.stop_sender);
        self.client.join().expect("the probe's client panicked")
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        time::Duration,
    };

    use super::*;
    use crate::{load::Pattern, report::Operation};

    /// Returns a server that answers `block_count` blocks, and reads the others without an answer.
    fn start_mock_server(block_count: usize, on_limit: impl FnOnce() + Send + 'static) -> String {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        thread::spawn(move || -> io::Result<u64> {
            let mut stream = listener.accept()?.0;
            for _ in 0..block_count {
                stream.read_exact(&mut [0; BLOCK_BYTES])?;
                stream.write_all(&[0])?;
            }
            on_limit();
            io::copy(&mut stream, &mut io::sink())
        });
        address
    }

    #[test]
    fn write_counts_once_every_block_is_answered_by_enough_servers() {
        let directory = tempfile::tempdir().unwrap();
        let server = Server::new(directory.path()).unwrap();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        thread::spawn(move || server.serve_listener(&listener));
        let (stop_sender, stop_receiver) = oneshot::channel::<()>();
        // Each write has two blocks, so these answer 10 and 3 writes completely.
        let addresses =
            [address, start_mock_server(21, || drop(stop_sender)), start_mock_server(7, || ())];
        let config = LoadConfig {
            rate: Some(1000.0),
            pattern: Pattern { sizes: vec![(8192, 1.0)], ..Pattern::default() },
            timeout: Duration::from_secs(2),
            ..LoadConfig::default()
        };
        let report = run_client(&[addresses], &config, stop_receiver).unwrap();
        let [majority, all] = [MAJORITY_GROUP, ALL_GROUP]
            .map(|group| report.summarize(&(0..u64::MAX), Some(group), Operation::Write));
        assert_eq!((majority.completed_count, all.completed_count), (10, 3));
        assert_eq!(all.failed_count, majority.failed_count + 7);
        assert!(report.check_success().is_err());
    }
}
