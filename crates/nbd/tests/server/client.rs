//! A client that sends any bytes. It encodes fields one by one, independently of the server's
//! layouts.

use std::{sync::Arc, time::Duration};

use mirrorvol_nbd::{ConnectionError, protocol::*};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex},
    task::JoinHandle,
};

use crate::export::Fixture;

pub struct RawClient {
    pub stream: DuplexStream,
    pub server_task: JoinHandle<Result<(), ConnectionError>>,
}

#[derive(Debug, Default, PartialEq)]
pub struct Reply {
    pub cookie: u64,
    pub error: u32,
    pub is_structured: bool,
    /// Each data chunk with its offset.
    pub chunks: Vec<(u64, Vec<u8>)>,
    /// Each block status descriptor's length and flags.
    pub extents: Vec<(u32, u32)>,
}

/// With the clock paused, this returns once every other task is blocked.
pub async fn wait_until_idle() {
    tokio::time::sleep(Duration::from_millis(1)).await;
}

pub fn encode_string(text: &str) -> Vec<u8> {
    [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat()
}

pub fn encode_info_request(name: &str) -> Vec<u8> {
    [encode_string(name), vec![0, 1, 0, 3]].concat()
}

pub fn encode_context_request(name: &str, queries: &[&str]) -> Vec<u8> {
    let mut data = [encode_string(name), (queries.len() as u32).to_be_bytes().into()].concat();
    data.extend(queries.iter().flat_map(|query| encode_string(query)));
    data
}

pub fn encode_option(option: u32, data: &[u8]) -> Vec<u8> {
    [&b"IHAVEOPT"[..], &option.to_be_bytes(), &(data.len() as u32).to_be_bytes(), data].concat()
}

pub fn encode_request(command: u16, flags: u16, cookie: u64, offset: u64, length: u32) -> Vec<u8> {
    let fields: [&[u8]; 6] = [
        &[0x25, 0x60, 0x95, 0x13],
        &flags.to_be_bytes(),
        &command.to_be_bytes(),
        &cookie.to_be_bytes(),
        &offset.to_be_bytes(),
        &length.to_be_bytes(),
    ];
    fields.concat()
}

impl RawClient {
    pub async fn connect(fixture: &Arc<Fixture>, client_flags: u32) -> Self {
        let (stream, server_stream) = duplex(50_000);
        let fixture = fixture.clone();
        let server_task = tokio::spawn(async move {
            match mirrorvol_nbd::Server::negotiate_export(server_stream, None, None, &*fixture, &())
                .await?
            {
                Some(connection) => fixture.server.serve_connection(connection, &()).await,
                None => Ok(()),
            }
        });
        let mut client = Self { stream, server_task };
        assert_eq!(client.read_bytes(18).await, b"NBDMAGICIHAVEOPT\x00\x03");
        client.send_bytes(&client_flags.to_be_bytes()).await;
        client
    }

    /// Connects and enters the transmission phase.
    pub async fn open(fixture: &Arc<Fixture>, name: &str, is_structured: bool) -> Self {
        let mut client = Self::connect(fixture, 3).await;
        if is_structured {
            client.expect_ack(OPT_STRUCTURED_REPLY, &[]).await;
            let request = encode_context_request(name, &[BASE_ALLOCATION]);
            client.expect_ack(OPT_SET_META_CONTEXT, &request).await;
        }
        client.expect_ack(OPT_GO, &encode_info_request(name)).await;
        client
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        self.stream.write_all(bytes).await.unwrap();
    }

    pub async fn read_bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.stream.read_exact(&mut bytes).await.unwrap();
        bytes
    }

    /// Returns the type and data of each reply.
    pub async fn call_option(&mut self, option: u32, data: &[u8]) -> Vec<(u32, Vec<u8>)> {
        self.send_bytes(&encode_option(option, data)).await;
        let mut replies = Vec::new();
        loop {
            assert_eq!(self.stream.read_u64().await.unwrap(), 0x3e889045565a9);
            assert_eq!(self.stream.read_u32().await.unwrap(), option);
            let reply_type = self.stream.read_u32().await.unwrap();
            let length = self.stream.read_u32().await.unwrap();
            replies.push((reply_type, self.read_bytes(length as usize).await));
            if reply_type == REP_ACK || reply_type & REP_FLAG_ERROR != 0 {
                return replies;
            }
        }
    }

    /// Returns the data of the replies before the acknowledgement.
    pub async fn expect_ack(&mut self, option: u32, data: &[u8]) -> Vec<Vec<u8>> {
        let mut replies = self.call_option(option, data).await;
        assert_eq!(replies.pop(), Some((REP_ACK, Vec::new())));
        replies.into_iter().map(|(_, data)| data).collect()
    }

    /// Returns the error's message.
    pub async fn expect_error(&mut self, option: u32, data: &[u8], expected: u32) -> String {
        let [(reply_type, message)] = self.call_option(option, data).await.try_into().unwrap();
        assert_eq!(reply_type, expected, "option {option}");
        String::from_utf8(message).unwrap()
    }

    /// Reads one whole reply. A successful simple reply has `simple_length` bytes of data.
    pub async fn read_reply(&mut self, simple_length: usize) -> Reply {
        let mut reply = Reply::default();
        loop {
            let magic = self.stream.read_u32().await.unwrap();
            let status = self.stream.read_u32().await.unwrap();
            reply.cookie = self.stream.read_u64().await.unwrap();
            if magic == 0x67446698 {
                reply.error = status;
                if status == 0 && simple_length > 0 {
                    reply.chunks.push((0, self.read_bytes(simple_length).await));
                }
                return reply;
            }
            assert_eq!(magic, 0x668e33ef);
            reply.is_structured = true;
            let length = self.stream.read_u32().await.unwrap() as usize;
            let data = self.read_bytes(length).await;
            let get_field = |index: usize| u32::from_be_bytes(data.as_chunks().0[index]);
            match status as u16 {
                REPLY_TYPE_NONE => assert_eq!(length, 0),
                REPLY_TYPE_OFFSET_DATA => {
                    let (offset, content) = data.split_first_chunk().unwrap();
                    reply.chunks.push((u64::from_be_bytes(*offset), content.to_vec()));
                }
                REPLY_TYPE_BLOCK_STATUS => {
                    // The extents of the dirty bitmaps follow those of the allocation.
                    assert_eq!(get_field(0) == BASE_ALLOCATION_ID, reply.extents.is_empty());
                    let indexes = (1..length / 4).step_by(2);
                    reply.extents.extend(indexes.map(|i| (get_field(i), get_field(i + 1))));
                }
                REPLY_TYPE_ERROR => {
                    reply.error = get_field(0);
                    assert_eq!(usize::from(u16::from_be_bytes([data[4], data[5]])), length - 6);
                }
                unknown => panic!("unknown chunk type {unknown}"),
            }
            if status >> 16 == u32::from(REPLY_FLAG_DONE) {
                return reply;
            }
        }
    }

    /// The payload of a write consists of `0xab`.
    pub async fn call_command(
        &mut self,
        command: u16,
        flags: u16,
        offset: u64,
        length: u32,
    ) -> Reply {
        let cookie = offset ^ 0x0123_4567_89ab_cdef;
        self.send_bytes(&encode_request(command, flags, cookie, offset, length)).await;
        if command == CMD_WRITE {
            self.send_bytes(&vec![0xab; length as usize]).await;
        }
        let reply = self.read_reply(if command == CMD_READ { length as usize } else { 0 }).await;
        assert_eq!(reply.cookie, cookie);
        reply
    }

    pub async fn write_data(&mut self, offset: u64, data: &[u8]) {
        self.send_bytes(&encode_request(CMD_WRITE, 0, 7, offset, data.len() as u32)).await;
        self.send_bytes(data).await;
        assert_eq!(self.read_reply(0).await, Reply { cookie: 7, ..Reply::default() });
    }

    /// Also checks that the chunks cover the range without overlap.
    pub async fn read_data(&mut self, offset: u64, length: u32) -> Vec<u8> {
        let mut reply = self.call_command(CMD_READ, 0, offset, length).await;
        assert_eq!(reply.error, 0);
        reply.chunks.sort();
        let mut data = Vec::new();
        for (chunk_offset, content) in reply.chunks {
            assert!(!reply.is_structured || chunk_offset == offset + data.len() as u64);
            data.extend(content);
        }
        assert_eq!(data.len(), length as usize);
        data
    }

    pub async fn expect_working_io(&mut self) {
        self.write_data(4096, &[0x5a; 512]).await;
        assert_eq!(self.read_data(4096, 512).await, [0x5a; 512]);
    }

    /// Checks that the server sends nothing more, and returns its result.
    pub async fn expect_end(mut self) -> Result<(), ConnectionError> {
        assert_eq!(self.stream.read(&mut [0]).await.unwrap(), 0);
        self.server_task.await.unwrap()
    }
}
