//! One established TLS connection, as both ends use it.
//!
//! Each poll moves at most one batch in its direction, and wakes its own task if more is left.
//! That yields to the consumer and to the shard's other connections.
//! Scratch buffers belong to the thread, so an idle connection holds only its TLS state.

use std::{
    cell::RefCell,
    io::{self, BufRead, IoSlice, Write},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use mirrorvol_core::{
    format::Format,
    id::Name,
    message::{Reply, Request},
};
use serde::{Serialize, de::DeserializeOwned};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::TcpStream,
};

use crate::{
    Identity, MovableSocket,
    credentials::CertificateSummary,
    frame::{Batch, FrameDecoder, FrameEncoder, FrameError},
    queue::{QueueReceiver, QueuedMessage},
};

/// Returns the ALPN names of the formats that this build supports, newest first. Two daemons
/// connect if they share one.
pub fn list_protocol_names() -> Vec<Vec<u8>> {
    let formats = (Format::OLDEST.0..=Format::NEWEST.0).rev();
    formats.map(|format| format!("mirrorvol/{format}").into()).collect()
}

const RECEIVE_BATCH_BYTES: usize = 256 << 10;
/// A batch ends with the message that reaches this size.
const SEND_BATCH_BYTES: usize = 128 << 10;
/// Bytes in the socket cannot be overtaken, so the backlog stays in the fair queue.
const MAX_UNSENT_SOCKET_BYTES: u32 = 128 << 10;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(5);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// How long data or keepalive probes may stay unacknowledged, or the peer's window closed.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(8);

thread_local! {
    static RECEIVE_BUFFER: RefCell<Vec<u8>> = RefCell::new(Vec::with_capacity(RECEIVE_BATCH_BYTES));
    static ENCODING_BUFFER: RefCell<Vec<u8>> = RefCell::default();
}

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("the node's address is unknown: it is not registered, or etcd did not answer")]
    UnknownAddress,
    #[error("cannot connect to {address}: {cause}")]
    Connect { address: String, cause: io::Error },
    #[error("the TLS handshake failed: {0}")]
    Handshake(io::Error),
    #[error(
        "the peer supports none of the formats {} to {}: run the same or an adjacent mirrorvol \
         release on all machines",
        Format::OLDEST,
        Format::NEWEST
    )]
    WrongProtocol,
    #[error("the peer's certificate has no mirrorvol identity")]
    MissingIdentity,
    #[error("expected node {expected}, but its address belongs to {actual}")]
    WrongPeer { expected: Name, actual: Identity },
    #[error("the role of {0} does not permit this request")]
    Forbidden(Identity),
    #[error("the peer's certificate was revoked")]
    Revoked,
    #[error("the send queue exceeded {limit_bytes} bytes: the peer reads too slowly")]
    QueueFull { limit_bytes: usize },
    #[error("the connection was closed")]
    Closed,
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("TLS error: {0}")]
    Tls(#[from] rustls::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl LinkError {
    pub(crate) fn from_handshake(error: io::Error) -> Self {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(
                rustls::Error::NoApplicationProtocol
                | rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol),
            ) => Self::WrongProtocol,
            _ => Self::Handshake(error),
        }
    }
}

pub(crate) fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(socket);
    let keepalive =
        TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME).with_interval(KEEPALIVE_INTERVAL);
    socket.set_tcp_nodelay(true)?;
    // Where BBR is the default, its pacing throttles bursts. Linux permits Reno to every user, and
    // at data center round-trip times CUBIC acts like it. See `journal/threading-and-transport.md`.
    socket.set_tcp_congestion(b"reno")?;
    socket.set_tcp_keepalive(&keepalive)?;
    socket.set_tcp_user_timeout(Some(TCP_USER_TIMEOUT))?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_SOCKET_BYTES)
}

pub(crate) struct Connection {
    socket: MovableSocket<TcpStream>,
    tls: rustls::Connection,
    decoder: FrameDecoder,
    /// The handshake may have read application data along with its last message.
    has_handshake_remainder: bool,
}

impl Connection {
    /// Takes over after a completed handshake, and returns the peer's identity too.
    pub fn from_handshake(
        socket: TcpStream,
        mut tls: rustls::Connection,
    ) -> Result<(Self, Identity), LinkError> {
        // TLS refuses a name that this side has not listed, but accepts a peer without ALPN.
        if tls.alpn_protocol().is_none() {
            return Err(LinkError::WrongProtocol);
        }
        let peer = Identity::from_peer(&tls).ok_or(LinkError::MissingIdentity)?;
        // `poll_transmit` encrypts a batch only when the previous one has been written.
        tls.set_buffer_limit(None);
        let (socket, decoder) = (MovableSocket::new(socket), FrameDecoder::default());
        Ok((Self { socket, tls, decoder, has_handshake_remainder: true }, peer))
    }

    pub fn get_peer_certificate(&self) -> CertificateSummary {
        CertificateSummary::from_peer(&self.tls).expect("the handshake verified a certificate")
    }

    // Instantiates the codec in this crate, and not in each user of the generic listener.
    #[inline(never)]
    pub fn poll_requests(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<Batch<Request>, LinkError>> {
        self.poll_receive(context)
    }

    #[inline(never)]
    pub fn transmit_replies(
        &mut self,
        context: &mut Context,
        queue: &mut QueueReceiver<Reply>,
    ) -> Result<(), LinkError> {
        self.transmit_batch(context, queue, |_| {})
    }

    /// Reads once. The batch may be empty. The task is woken when there is more to read.
    pub fn poll_receive<T: DeserializeOwned>(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<Batch<T>, LinkError>> {
        let mut batch = Batch::default();
        if std::mem::take(&mut self.has_handshake_remainder) {
            self.decode_plaintext(&mut batch)?;
        } else {
            ready!(RECEIVE_BUFFER.with_borrow_mut(|buffer| {
                let mut buffer = ReadBuf::uninit(buffer.spare_capacity_mut());
                ready!(Pin::new(&mut self.socket).poll_read(context, &mut buffer))?;
                Poll::Ready(self.decrypt_records(buffer.filled(), &mut batch))
            }))?;
        }
        if self.socket.get_local().poll_read_ready(context).is_ready() {
            context.waker().wake_by_ref();
        }
        Poll::Ready(Ok(batch))
    }

    fn decrypt_records<T: DeserializeOwned>(
        &mut self,
        mut ciphertext: &[u8],
        batch: &mut Batch<T>,
    ) -> Result<(), LinkError> {
        loop {
            if self.tls.read_tls(&mut ciphertext)? == 0 {
                return Err(LinkError::Closed);
            }
            self.tls.process_new_packets()?;
            self.decode_plaintext(batch)?;
            if ciphertext.is_empty() {
                return Ok(());
            }
        }
    }

    fn decode_plaintext<T: DeserializeOwned>(
        &mut self,
        batch: &mut Batch<T>,
    ) -> Result<(), LinkError> {
        let mut reader = self.tls.reader();
        // An error means that no plaintext is buffered. The next read reports a closed stream.
        while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
            let byte_count = plaintext.len();
            self.decoder.decode_frames(plaintext, batch)?;
            reader.consume(byte_count);
        }
        Ok(())
    }

    /// Sends one batch from `queue`, passing each message to `observe_message`. The task is woken
    /// when there is more to send.
    pub fn transmit_batch<T: QueuedMessage + Serialize>(
        &mut self,
        context: &mut Context,
        queue: &mut QueueReceiver<T>,
        mut observe_message: impl FnMut(&T),
    ) -> Result<(), LinkError> {
        // The queue comes first, so that an overflow is detected while the socket is blocked.
        let has_backlog = queue.poll_backlog(context)?.is_ready();
        if self.poll_flush(context)?.is_pending() || !has_backlog {
            return Ok(());
        }
        let (mut messages, backlog_bytes) = (Vec::new(), queue.get_backlog_bytes());
        while backlog_bytes - queue.get_backlog_bytes() < SEND_BATCH_BYTES
            && let Some(message) = queue.pop_message()
        {
            observe_message(&message);
            messages.push(message);
        }
        let mut encoder = FrameEncoder::new(ENCODING_BUFFER.take());
        for message in &messages {
            encoder.add_frame(message, message.get_payload().map(|payload| &payload[..]))?;
        }
        // The TLS buffer has no limit, so only a closed connection takes less.
        if self.tls.writer().write_vectored(&encoder.list_slices())? < encoder.get_length() {
            return Err(LinkError::Closed);
        }
        ENCODING_BUFFER.set(encoder.into_buffer());
        if self.poll_flush(context)?.is_ready() && queue.get_backlog_bytes() > 0 {
            context.waker().wake_by_ref();
        }
        Ok(())
    }

    fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while self.tls.wants_write() {
            ready!(self.socket.get_local().poll_write_ready(context))?;
            match self.tls.write_tls(&mut SocketWriter(self.socket.get_local())) {
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                    return Poll::Ready(Err(error));
                }
                _ => {}
            }
        }
        Poll::Ready(Ok(()))
    }
}

struct SocketWriter<'a>(&'a TcpStream);

impl Write for SocketWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        self.0.try_write_vectored(slices)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
