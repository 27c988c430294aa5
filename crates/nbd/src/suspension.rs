//! Stops a connection between two messages, whatever its client is doing.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes, BytesMut};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_util::sync::{CancellationToken, WaitForCancellationFutureOwned};

use crate::state::ConnectionState;

/// Decides when a connection stops, and whether it continues. One with TLS cannot be suspended.
pub trait Suspension: Send + Sync {
    /// Returns a token whose cancellation requests the next call of `hold_connection`.
    fn create_request_token(&self) -> CancellationToken;

    /// The server does not use the socket until this returns.
    fn hold_connection(&self, state: ConnectionState) -> impl Future<Output = ()> + Send;
}

/// Never suspends.
impl Suspension for () {
    fn create_request_token(&self) -> CancellationToken {
        CancellationToken::new()
    }

    async fn hold_connection(&self, _: ConnectionState) {}
}

/// Once a suspension is requested, it keeps what `socket` does not accept, so no write waits.
pub struct SuspendableStream<S> {
    pub socket: S,
    unsent: BytesMut,
    request: Pin<Box<WaitForCancellationFutureOwned>>,
}

impl<S> SuspendableStream<S> {
    /// The next write or flush sends `unsent` first.
    pub fn new(socket: S, unsent: &[u8]) -> Self {
        let request = Box::pin(CancellationToken::new().cancelled_owned());
        Self { socket, unsent: unsent.into(), request }
    }

    /// Returns the token of the next suspension.
    pub fn follow_suspension(&mut self, suspension: &impl Suspension) -> CancellationToken {
        let token = suspension.create_request_token();
        self.request = Box::pin(token.clone().cancelled_owned());
        token
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn copy_unsent(&self) -> Bytes {
        Bytes::copy_from_slice(&self.unsent)
    }
}

impl<S: AsyncWrite + Unpin> SuspendableStream<S> {
    fn poll_unsent(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                length if length == self.unsent.len() => self.unsent = BytesMut::new(),
                length => self.unsent.advance(length),
            }
        }
        Poll::Ready(Ok(()))
    }

    fn poll_write_or_keep(
        &mut self,
        context: &mut Context,
        buffers: &[IoSlice],
        write: impl FnOnce(Pin<&mut S>, &mut Context) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        if self.poll_unsent(context)?.is_ready()
            && let Poll::Ready(result) = write(Pin::new(&mut self.socket), context)
        {
            return Poll::Ready(result);
        }
        ready!(self.request.as_mut().poll(context));
        buffers.iter().for_each(|buffer| self.unsent.extend_from_slice(buffer));
        Poll::Ready(Ok(buffers.iter().map(|buffer| buffer.len()).sum()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for SuspendableStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for SuspendableStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_or_keep(context, &[IoSlice::new(buffer)], |socket, context| {
            socket.poll_write(context, buffer)
        })
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffers: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_or_keep(context, buffers, |socket, context| {
            socket.poll_write_vectored(context, buffers)
        })
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        match self.poll_unsent(context)? {
            Poll::Ready(()) => Pin::new(&mut self.socket).poll_flush(context),
            Poll::Pending => self.request.as_mut().poll(context).map(Ok),
        }
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_unsent(context))?;
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
