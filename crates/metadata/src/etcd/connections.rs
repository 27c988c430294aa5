//! Which members this process has a connection to.
//!
//! Only a connection that outlasts an election shows that the election was no etcd restart. A channel
//! reconnects only for a request, so a restart of the followers would leave none but the leader's.

use std::{io, time::Duration};

use rustix::net::sockopt;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::watch,
};
use tokio_util::io::InspectReader;

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct ConnectionCounts(watch::Sender<Vec<MemberCounts>>);

#[derive(Clone, Default)]
struct MemberCounts {
    open_count: usize,
    /// Includes the closed connections.
    total_count: u64,
}

struct ConnectionGuard {
    counts: ConnectionCounts,
    member_index: usize,
}

impl Drop for ConnectionGuard {
    fn drop(&mut self) {
        self.counts.0.send_modify(|counts| counts[self.member_index].open_count -= 1);
    }
}

impl ConnectionCounts {
    pub fn new(member_count: usize) -> Self {
        Self(watch::Sender::new(vec![MemberCounts::default(); member_count]))
    }

    /// Counts `stream` until the result is dropped.
    pub fn track_stream<S: AsyncRead + AsyncWrite>(
        &self,
        member_index: usize,
        stream: S,
    ) -> impl AsyncRead + AsyncWrite + use<S> {
        self.0.send_modify(|counts| {
            counts[member_index].open_count += 1;
            counts[member_index].total_count += 1;
        });
        let guard = ConnectionGuard { counts: self.clone(), member_index };
        // The callback only owns the guard.
        InspectReader::new(stream, move |_| _ = &guard)
    }

    /// Identifies the latest connection to the member, unless none is open.
    pub fn get_connection_number(&self, member_index: usize) -> Option<u64> {
        let counts = &self.0.borrow()[member_index];
        (counts.open_count > 0).then_some(counts.total_count)
    }

    pub async fn wait_for_disconnection(&self, member_index: usize) {
        let _ = self.0.subscribe().wait_for(|counts| counts[member_index].open_count == 0).await;
    }

    pub async fn wait_for_any_connection(&self) {
        let _ =
            self.0.subscribe().wait_for(|counts| counts.iter().any(|it| it.open_count > 0)).await;
    }
}

/// Ends an idle connection whose member has lost power. etcd permits no HTTP/2 ping on an idle one.
pub fn enable_keepalive(stream: &TcpStream) -> io::Result<()> {
    sockopt::set_tcp_keepidle(stream, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(stream, KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_socket_keepalive(stream, true)?)
}
