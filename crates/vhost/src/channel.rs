//! The messages on a device's Unix socket.
//!
//! rust-vmm's request handler blocks its thread, and hides the state that a restart must pass on.
//! So only the payload types are its own.
//!
//! Every call passes `DONTWAIT`. QEMU clears `O_NONBLOCK` on each descriptor that it receives, and one of
//! those can be the socket itself.

use std::{
    fs::File,
    io::{self, IoSlice, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, BorrowedFd},
    sync::Arc,
    time::Duration,
};

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recv, recvmsg, send, sendmsg,
};
use tokio::{io::Interest, net::UnixStream, time::timeout};
use vhost::vhost_user::message::{
    BackendReq, FrontendReq, MAX_ATTACHED_FD_ENTRIES, MAX_MSG_SIZE, VhostUserHeaderFlag,
    VhostUserMsgValidator,
};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::error::DeviceError;

const PROTOCOL_VERSION: u32 = 1;
/// A front end sends each message at once, and waits for its reply. A restart waits for both.
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Header {
    request: u32,
    flags: u32,
    size: u32,
}

#[derive(Clone)]
pub struct Message {
    pub request: FrontendReq,
    pub needs_acknowledgement: bool,
    pub payload: Vec<u8>,
    pub files: Vec<Arc<File>>,
}

impl Message {
    pub fn build_error(&self, reason: &str) -> DeviceError {
        DeviceError::InvalidMessage(format!("{:?} {reason}", self.request))
    }

    /// Decodes the value at `offset` of the payload.
    pub fn decode_value<T: VhostUserMsgValidator + Default>(
        &self,
        offset: usize,
    ) -> Result<T, DeviceError> {
        let mut value = T::default();
        let bytes = self.payload.get(offset..offset + size_of::<T>());
        value
            .as_mut_slice()
            .copy_from_slice(bytes.ok_or_else(|| self.build_error("is too short"))?);
        value.is_valid().then_some(value).ok_or_else(|| self.build_error("has an invalid value"))
    }

    pub fn get_file(&self, index: usize) -> Result<Arc<File>, DeviceError> {
        self.files.get(index).cloned().ok_or_else(|| self.build_error("lacks a file descriptor"))
    }
}

pub fn decode_request(code: u32) -> Result<FrontendReq, DeviceError> {
    code.try_into().map_err(|()| DeviceError::InvalidMessage(format!("unknown request {code}")))
}

async fn limit_transfer<T>(transfer: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(TRANSFER_TIMEOUT, transfer).await?
}

async fn receive_exact(socket: &UnixStream, mut buffer: &mut [u8]) -> io::Result<()> {
    while !buffer.is_empty() {
        let receive_part = || Ok(recv(socket, &mut *buffer, RecvFlags::DONTWAIT)?.0);
        match socket.async_io(Interest::READABLE, receive_part).await? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            byte_count => buffer = &mut buffer[byte_count..],
        }
    }
    Ok(())
}

async fn send_all(socket: &UnixStream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        let send_part = || Ok(send(socket, bytes, SendFlags::DONTWAIT | SendFlags::NOSIGNAL)?);
        bytes = &bytes[socket.async_io(Interest::WRITABLE, send_part).await?..];
    }
    Ok(())
}

/// Returns `None` unless a message has begun to arrive.
pub async fn receive_message(socket: &mut UnixStream) -> Result<Option<Message>, DeviceError> {
    let (mut header, mut files) = (Header::default(), Vec::new());
    let receive_start = || {
        let mut space =
            [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_ATTACHED_FD_ENTRIES))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let buffers = &mut [IoSliceMut::new(header.as_mut_bytes())];
        let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
        let received = recvmsg(socket.as_fd(), buffers, &mut control, flags)?;
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(descriptors) = message {
                files.extend(descriptors.map(|descriptor| Arc::new(File::from(descriptor))));
            }
        }
        if received.flags.contains(ReturnFlags::CTRUNC) {
            return Err(io::Error::other("cannot receive all file descriptors of a message"));
        }
        Ok(received.bytes)
    };
    let received_bytes = match socket.try_io(Interest::READABLE, receive_start) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
        result => result?,
    };
    limit_transfer(receive_exact(socket, &mut header.as_mut_bytes()[received_bytes..])).await?;
    let Header { request, flags, size } = header;
    let acknowledgement_flag = VhostUserHeaderFlag::NEED_REPLY.bits();
    if flags & !acknowledgement_flag != PROTOCOL_VERSION || size as usize > MAX_MSG_SIZE {
        return Err(DeviceError::InvalidMessage(format!(
            "request {request:#x} has the flags {flags:#x} and {size} bytes"
        )));
    }
    let (request, mut payload) = (decode_request(request)?, vec![0; size as usize]);
    limit_transfer(receive_exact(socket, &mut payload)).await?;
    let needs_acknowledgement = flags & acknowledgement_flag != 0;
    Ok(Some(Message { request, needs_acknowledgement, payload, files }))
}

pub async fn send_reply(
    socket: &mut UnixStream,
    request: FrontendReq,
    payload: &[u8],
) -> io::Result<()> {
    let flags = PROTOCOL_VERSION | VhostUserHeaderFlag::REPLY.bits();
    let header = Header { request: request.into(), flags, size: payload.len() as u32 };
    limit_transfer(send_all(socket, &[header.as_bytes(), payload].concat())).await
}

/// Asks the front end to read the configuration again. The caller repeats that until it has.
///
/// `descriptors` stay open until the front end reads this message, and then discards them.
pub fn send_config_change(backend_channel: &File, descriptors: &[BorrowedFd]) {
    let request = BackendReq::CONFIG_CHANGE_MSG.into();
    let header = Header { request, flags: PROTOCOL_VERSION, size: 0 };
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(descriptors));
    let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
    sendmsg(backend_channel, &[IoSlice::new(header.as_bytes())], &mut control, flags).ok();
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use rustix::net::sockopt::{Timeout, set_socket_timeout};

    use super::*;

    /// The timeout turns a hang into a failure.
    #[tokio::test]
    async fn socket_that_the_front_end_has_made_blocking_does_not_block_the_thread() {
        let (mut front_end, socket) = std::os::unix::net::UnixStream::pair().unwrap();
        socket.set_nonblocking(true).unwrap();
        let mut socket = UnixStream::from_std(socket).unwrap();
        rustix::io::ioctl_fionbio(&socket, false).unwrap();
        set_socket_timeout(&socket, Timeout::Recv, Some(Duration::from_secs(60))).unwrap();
        let request = FrontendReq::GET_FEATURES.into();
        front_end
            .write_all(Header { request, flags: PROTOCOL_VERSION, size: 0 }.as_bytes())
            .unwrap();
        socket.readable().await.unwrap();
        assert!(receive_message(&mut socket).await.unwrap().is_some());
        let start_time = std::time::Instant::now();
        assert!(receive_message(&mut socket).await.unwrap().is_none());
        assert!(start_time.elapsed() < Duration::from_secs(60), "the call blocked its thread");
    }
}
