//! Messages on a Unix socket. Each has a 32-bit little-endian length, and at most one descriptor.

use std::{
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::{Path, PathBuf},
};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, Interest},
    net::UnixStream,
};

use super::format::Message;

const LENGTH_BYTES: usize = size_of::<u32>();
const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(1));

pub fn get_control_socket_path(nbd_socket: &Path) -> PathBuf {
    nbd_socket.with_added_extension("ctl")
}

pub struct Channel(pub UnixStream);

impl Channel {
    pub fn from_descriptor(descriptor: OwnedFd) -> io::Result<Self> {
        let stream = std::os::unix::net::UnixStream::from(descriptor);
        stream.set_nonblocking(true)?;
        UnixStream::from_std(stream).map(Self)
    }

    pub async fn send_message(
        &mut self,
        message: &Message,
        descriptor: Option<BorrowedFd<'_>>,
    ) -> io::Result<()> {
        let mut frame = vec![0; LENGTH_BYTES];
        rmp_serde::encode::write_named(&mut frame, message).map_err(io::Error::other)?;
        let length = u32::try_from(frame.len() - LENGTH_BYTES).map_err(io::Error::other)?;
        frame[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        let send_start = || {
            let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
            let mut control = SendAncillaryBuffer::new(&mut space);
            if descriptor.is_some() {
                control.push(SendAncillaryMessage::ScmRights(descriptor.as_slice()));
            }
            Ok(sendmsg(self.0.as_fd(), &[IoSlice::new(&frame)], &mut control, SendFlags::NOSIGNAL)?)
        };
        let sent_bytes = self.0.async_io(Interest::WRITABLE, send_start).await?;
        self.0.write_all(&frame[sent_bytes..]).await
    }

    /// The descriptor is missing if the process has no free one.
    pub async fn receive_message(&mut self) -> io::Result<(Message, Option<OwnedFd>)> {
        let mut length = [0; LENGTH_BYTES];
        let receive_start = || {
            let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let buffers = &mut [IoSliceMut::new(&mut length)];
            let received = recvmsg(self.0.as_fd(), buffers, &mut control, RecvFlags::CMSG_CLOEXEC)?;
            let descriptor = control.drain().find_map(|message| match message {
                RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next(),
                _ => None,
            });
            Ok((received.bytes, descriptor))
        };
        let (received_bytes, descriptor) =
            self.0.async_io(Interest::READABLE, receive_start).await?;
        self.0.read_exact(&mut length[received_bytes..]).await?;
        let (length, mut body) = (u32::from_le_bytes(length), Vec::new());
        if (&mut self.0).take(length.into()).read_to_end(&mut body).await? < length as usize {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok((rmp_serde::from_slice(&body).map_err(io::Error::other)?, descriptor))
    }
}
