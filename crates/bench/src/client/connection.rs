//! The transmission phase: one task per client sends requests, matches replies and reconnects.
//!
//! A request is recorded as outstanding before its first byte is sent, and stays so until its last
//! reply chunk, so a lost connection never loses one.

use std::{collections::BTreeMap, convert::Infallible, future::pending, mem, time::Duration};

use bytes::{Buf, BufMut, Bytes};
use mirrorvol_nbd::protocol as nbd;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout},
};

use super::{
    ClientError, MAX_PAYLOAD_BYTES, NbdUri,
    handshake::{NegotiatedStream, Reader, Writer, open_session},
};

pub const RECONNECT_INTERVAL: Duration = Duration::from_millis(20);
const CHUNK_ERROR_BIT: u16 = 1 << 15;

pub struct Request {
    pub command: u16,
    pub offset_bytes: u64,
    pub length_bytes: u32,
    pub payload: Bytes,
    pub completion: oneshot::Sender<Result<Bytes, ClientError>>,
}

impl Request {
    pub fn complete(self, result: Result<Bytes, ClientError>) {
        // The caller may have dropped its future.
        let _ = self.completion.send(result);
    }
}

/// A request with the part of its reply that has arrived.
struct Exchange {
    request: Request,
    data: Vec<u8>,
    received_bytes: u64,
    errno: u32,
}

impl Exchange {
    fn complete(self) {
        let is_short = self.request.command == nbd::CMD_READ
            && self.received_bytes != u64::from(self.request.length_bytes);
        self.request.complete(match self.errno {
            0 if is_short => Err(ClientError::Protocol("read chunks do not cover the request")),
            0 => Ok(self.data.into()),
            errno => Err(ClientError::Request { errno }),
        });
    }

    /// Stores a chunk of a read: `data`, or `length_bytes` of zeros if `data` is empty.
    fn store_chunk(
        &mut self,
        offset_bytes: u64,
        length_bytes: u32,
        data: Vec<u8>,
    ) -> Result<(), ClientError> {
        let total_bytes = self.request.length_bytes as usize;
        let start = offset_bytes
            .checked_sub(self.request.offset_bytes)
            .filter(|start| start.saturating_add(length_bytes.into()) <= total_bytes as u64)
            .ok_or(ClientError::Protocol("a read chunk is outside the request"))?
            as usize;
        if data.len() == total_bytes {
            self.data = data;
        } else {
            self.data.resize(total_bytes, 0);
            self.data[start..][..data.len()].copy_from_slice(&data);
        }
        self.received_bytes += u64::from(length_bytes);
        Ok(())
    }
}

/// Exchanges by cookie. Cookies ascend, so requests are resent in their original order.
type Outstanding = Mutex<BTreeMap<u64, Exchange>>;

pub async fn run_connection(
    mut session: NegotiatedStream,
    uri: NbdUri,
    reconnect_timeout: Duration,
    mut receiver: mpsc::Receiver<Request>,
) {
    let mut unsent = Vec::new();
    loop {
        let outstanding = Outstanding::default();
        let error = tokio::select! {
            biased;
            Err(error) = receive_replies(&mut session.reader, &outstanding) => error,
            () = send_requests(&mut session.writer, &outstanding, &mut unsent, &mut receiver) => return,
        };
        drop(session);
        unsent.extend(outstanding.into_inner().into_values().map(|exchange| exchange.request));
        if reconnect_timeout.is_zero() || has_disconnect(&unsent) {
            unsent.into_iter().for_each(|request| request.complete(Err(error.clone())));
            return;
        }
        match reconnect(&uri, reconnect_timeout, &mut unsent, &mut receiver).await {
            Some(new_session) => session = new_session,
            None => return,
        }
    }
}

fn has_disconnect(requests: &[Request]) -> bool {
    requests.iter().any(|request| request.command == nbd::CMD_DISC)
}

/// Returns `None` once the client is dropped or disconnects.
async fn reconnect(
    uri: &NbdUri,
    reconnect_timeout: Duration,
    unsent: &mut Vec<Request>,
    receiver: &mut mpsc::Receiver<Request>,
) -> Option<NegotiatedStream> {
    let deadline = Instant::now() + reconnect_timeout;
    while !receiver.is_closed() {
        let error = match timeout(reconnect_timeout, open_session(uri)).await {
            Ok(Ok(session)) => return Some(session),
            Ok(Err(error)) => error,
            Err(elapsed) => std::io::Error::from(elapsed).into(),
        };
        unsent.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
        if has_disconnect(unsent) {
            break;
        }
        if Instant::now() >= deadline {
            unsent.drain(..).for_each(|request| request.complete(Err(error.clone())));
        }
        sleep(RECONNECT_INTERVAL).await;
    }
    None
}

/// Returns once the client is dropped, after `NBD_CMD_DISC` if the socket has room for it.
async fn send_requests(
    writer: &mut Writer,
    outstanding: &Outstanding,
    unsent: &mut Vec<Request>,
    receiver: &mut mpsc::Receiver<Request>,
) {
    let mut cookie = 0;
    let mut messages = Vec::new();
    while !unsent.is_empty() || receiver.recv_many(unsent, super::QUEUE_CAPACITY).await > 0 {
        for request in unsent.drain(..) {
            cookie += 1;
            messages.push((encode_header(cookie, &request), request.payload.clone()));
            let exchange = Exchange { request, data: Vec::new(), received_bytes: 0, errno: 0 };
            outstanding.lock().insert(cookie, exchange);
        }
        if write_messages(writer, &mut messages).await.is_err() {
            // The receiving half consumes the remaining replies, and then reports the failure.
            pending::<()>().await;
        }
    }
    let (command, completion) = (nbd::CMD_DISC, tokio::sync::oneshot::channel().0);
    let request =
        Request { command, offset_bytes: 0, length_bytes: 0, payload: Bytes::new(), completion };
    messages.push((encode_header(cookie + 1, &request), Bytes::new()));
    timeout(Duration::ZERO, write_messages(writer, &mut messages)).await.ok();
}

type Header = [u8; 28];

fn encode_header(cookie: u64, request: &Request) -> Header {
    let mut header: Header = Default::default();
    let mut cursor = &mut header[..];
    cursor.put_u32(nbd::REQUEST_MAGIC);
    cursor.put_u16(0);
    cursor.put_u16(request.command);
    cursor.put_u64(cookie);
    cursor.put_u64(request.offset_bytes);
    cursor.put_u32(request.length_bytes);
    header
}

async fn write_messages(
    writer: &mut Writer,
    messages: &mut Vec<(Header, Bytes)>,
) -> std::io::Result<()> {
    for (header, payload) in messages.drain(..) {
        writer.write_all(&header).await?;
        writer.write_all(&payload).await?;
    }
    writer.flush().await
}

const UNKNOWN_COOKIE: ClientError = ClientError::Protocol("a reply has an unknown cookie");

async fn receive_replies(
    reader: &mut Reader,
    outstanding: &Outstanding,
) -> Result<Infallible, ClientError> {
    loop {
        let mut header = [0; 16];
        reader.read_exact(&mut header).await?;
        let mut header = &header[..];
        let (magic, status, cookie) = (header.get_u32(), header.get_u32(), header.get_u64());
        let is_done = match magic {
            nbd::SIMPLE_REPLY_MAGIC => {
                receive_simple_reply(reader, outstanding, cookie, status).await?;
                true
            }
            nbd::STRUCTURED_REPLY_MAGIC => {
                let (flags, chunk_type) = ((status >> 16) as u16, status as u16);
                receive_chunk(reader, outstanding, cookie, chunk_type).await?;
                flags & nbd::REPLY_FLAG_DONE != 0
            }
            _ => return Err(ClientError::Protocol("a reply has an invalid magic number")),
        };
        if is_done {
            outstanding.lock().remove(&cookie).ok_or(UNKNOWN_COOKIE)?.complete();
        }
    }
}

async fn receive_simple_reply(
    reader: &mut Reader,
    outstanding: &Outstanding,
    cookie: u64,
    errno: u32,
) -> Result<(), ClientError> {
    let (offset_bytes, length_bytes) = {
        let mut outstanding = outstanding.lock();
        let exchange = outstanding.get_mut(&cookie).ok_or(UNKNOWN_COOKIE)?;
        exchange.errno = errno;
        if errno != 0 || exchange.request.command != nbd::CMD_READ {
            return Ok(());
        }
        (exchange.request.offset_bytes, exchange.request.length_bytes)
    };
    let data = read_payload(reader, length_bytes).await?;
    let mut outstanding = outstanding.lock();
    outstanding.get_mut(&cookie).ok_or(UNKNOWN_COOKIE)?.store_chunk(
        offset_bytes,
        length_bytes,
        data,
    )
}

async fn receive_chunk(
    reader: &mut Reader,
    outstanding: &Outstanding,
    cookie: u64,
    chunk_type: u16,
) -> Result<(), ClientError> {
    const TRUNCATED: ClientError = ClientError::Protocol("a reply chunk is truncated");
    let mut length_bytes = reader.read_u32().await?;
    let mut offset_bytes = 0;
    if matches!(chunk_type, nbd::REPLY_TYPE_OFFSET_DATA | nbd::REPLY_TYPE_OFFSET_HOLE) {
        length_bytes = length_bytes.checked_sub(8).ok_or(TRUNCATED)?;
        offset_bytes = reader.read_u64().await?;
    }
    let mut payload = read_payload(reader, length_bytes).await?;
    let first_word = payload.as_slice().try_get_u32().map_err(|_| TRUNCATED);

    let mut outstanding = outstanding.lock();
    let exchange = outstanding.get_mut(&cookie).ok_or(UNKNOWN_COOKIE)?;
    match chunk_type {
        nbd::REPLY_TYPE_NONE => {}
        nbd::REPLY_TYPE_OFFSET_DATA => exchange.store_chunk(offset_bytes, length_bytes, payload)?,
        nbd::REPLY_TYPE_OFFSET_HOLE => {
            exchange.store_chunk(offset_bytes, first_word?, Vec::new())?
        }
        nbd::REPLY_TYPE_BLOCK_STATUS => {
            // The first word identifies the metadata context, and only one was negotiated.
            payload.drain(..mem::size_of_val(&first_word?));
            exchange.data = payload;
        }
        _ if chunk_type & CHUNK_ERROR_BIT != 0 => match first_word? {
            0 => return Err(ClientError::Protocol("an error chunk has error number 0")),
            errno => exchange.errno = errno,
        },
        _ => return Err(ClientError::Protocol("a reply chunk has an unknown type")),
    }
    Ok(())
}

async fn read_payload(reader: &mut Reader, length_bytes: u32) -> Result<Vec<u8>, ClientError> {
    if length_bytes > MAX_PAYLOAD_BYTES {
        return Err(ClientError::Protocol("a reply payload exceeds 32 MiB"));
    }
    let mut payload = vec![0; length_bytes as usize];
    reader.read_exact(&mut payload).await?;
    Ok(payload)
}
