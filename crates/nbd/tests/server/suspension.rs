//! Each server here lasts for 1 ms of paused time, and its successor gets only the socket and the state.

use std::{future::pending, sync::Arc, time::Duration};

use mirrorvol_nbd::{
    ConnectionError, ExportProvider, NegotiatedConnection, ReplyQueue, Server, Suspension,
    protocol::*,
    state::{ConnectionState, Phase},
};
use tokio::{
    io::{DuplexStream, duplex},
    sync::SetOnce,
    time::sleep,
};
use tokio_util::sync::CancellationToken;

use crate::{client::*, export::*};

const MIB: usize = 1 << 20;
const SERVER_LIFETIME: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Transfer {
    request: CancellationToken,
    state: SetOnce<ConnectionState>,
}

impl Suspension for Transfer {
    fn create_request_token(&self) -> CancellationToken {
        self.request.clone()
    }

    async fn hold_connection(&self, state: ConnectionState) {
        self.state.set(state).unwrap();
        pending().await
    }
}

async fn serve_until_suspended(
    fixture: &Fixture,
    socket: &mut DuplexStream,
    state: Option<ConnectionState>,
    transfer: &Transfer,
) -> Result<(), ConnectionError> {
    let connection = match state {
        Some(state @ ConnectionState { phase: Phase::Transmission(_), .. }) => {
            let replies = Arc::new(ReplyQueue::default());
            let (_, export) = fixture.open_export(DISK, &[], replies.clone()).await?;
            NegotiatedConnection::restore(socket, state, export, replies)
        }
        state => Server::negotiate_export(socket, state, None, fixture, transfer).await?,
    };
    fixture.server.serve_connection(connection.unwrap(), transfer).await
}

fn connect_client(fixture: &Arc<Fixture>, socket_bytes: usize) -> RawClient {
    let ((stream, mut socket), fixture) = (duplex(socket_bytes), fixture.clone());
    let server_task = tokio::spawn(async move {
        let mut state = None;
        loop {
            let transfer = Transfer::default();
            let suspend_server = async {
                sleep(SERVER_LIFETIME).await;
                transfer.request.cancel();
                transfer.state.wait().await.clone()
            };
            tokio::select! {
                result = serve_until_suspended(&fixture, &mut socket, state.take(), &transfer) => {
                    return result;
                }
                suspended = suspend_server => state = Some(suspended),
            }
        }
    });
    RawClient { stream, server_task }
}

impl RawClient {
    /// Each chunk goes to another server.
    async fn send_chunks(&mut self, bytes: &[u8], chunk_bytes: usize) {
        for chunk in bytes.chunks(chunk_bytes) {
            self.send_bytes(chunk).await;
            sleep(3 * SERVER_LIFETIME).await;
        }
    }

    async fn receive_chunks(&mut self, length: usize, chunk_bytes: usize) -> Vec<u8> {
        let mut bytes = Vec::new();
        while bytes.len() < length {
            bytes.extend(self.read_bytes(chunk_bytes.min(length - bytes.len())).await);
            sleep(3 * SERVER_LIFETIME).await;
        }
        bytes
    }
}

async fn open_disk(fixture: &Arc<Fixture>) -> RawClient {
    let mut client = connect_client(fixture, 50_000);
    client.read_bytes(18).await;
    client.send_bytes(&3u32.to_be_bytes()).await;
    client.expect_ack(OPT_GO, &encode_info_request(DISK)).await;
    client
}

fn generate_data(length: usize) -> Vec<u8> {
    std::iter::repeat_with(|| fastrand::u8(..)).take(length).collect()
}

#[tokio::test(start_paused = true)]
async fn negotiation_continues_after_any_byte() {
    let mut client = connect_client(&Arc::default(), 5);
    assert_eq!(client.receive_chunks(18, 1).await, b"NBDMAGICIHAVEOPT\x00\x03");
    client.send_chunks(&3u32.to_be_bytes(), 1).await;
    client.send_chunks(&encode_option(OPT_STRUCTURED_REPLY, &[]), 1).await;
    assert_eq!(client.receive_chunks(20, 1).await[12..16], REP_ACK.to_be_bytes());
    let request = encode_context_request(DISK, &[BASE_ALLOCATION]);
    client.expect_ack(OPT_SET_META_CONTEXT, &request).await;
    client.send_chunks(&encode_option(OPT_EXPORT_NAME, DISK.as_bytes()), 1).await;
    assert_eq!(client.receive_chunks(10, 1).await[..8], SIZE_BYTES.to_be_bytes());
    client.send_chunks(&encode_request(CMD_BLOCK_STATUS, 0, 1, 0, 4096), 1).await;
    assert_eq!(client.read_reply(0).await.extents, [(4096, STATE_HOLE | STATE_ZERO)]);
}

#[tokio::test(start_paused = true)]
async fn oversized_option_is_discarded_across_suspensions() {
    let mut client = connect_client(&Arc::default(), 50_000);
    client.read_bytes(18).await;
    client.send_bytes(&3u32.to_be_bytes()).await;
    client.send_chunks(&encode_option(OPT_GO, &[7; 300_000]), 9_999).await;
    let header = client.read_bytes(20).await;
    assert_eq!(header[12..16], REP_ERR_TOO_BIG.to_be_bytes());
    client.read_bytes(u32::from_be_bytes(header.as_chunks().0[4]) as usize).await;
    client.expect_ack(OPT_GO, &encode_info_request(DISK)).await;
}

#[tokio::test(start_paused = true)]
async fn partly_sent_writes_and_partly_read_replies_continue() {
    let mut client = open_disk(&Arc::default()).await;
    for (offset, length, chunk_bytes) in [(3, 100, 1), (512, 40_000, 999), (777, 5 * MIB, 333_333)]
    {
        let data = generate_data(length);
        let header = encode_request(CMD_WRITE, 0, 1, offset, length as u32);
        client.send_chunks(&[header, data.clone()].concat(), chunk_bytes).await;
        assert_eq!(client.read_reply(0).await, Reply { cookie: 1, ..Reply::default() });
        let requests = [(CMD_READ, 2, length as u32), (CMD_FLUSH, 3, 0)]
            .map(|(command, cookie, length)| encode_request(command, 0, cookie, offset, length));
        client.send_chunks(&requests.concat(), 28).await;
        assert!(client.receive_chunks(16 + length, chunk_bytes).await[16..] == data);
        assert_eq!(client.read_reply(0).await, Reply { cookie: 3, ..Reply::default() });
    }
}

#[tokio::test(start_paused = true)]
async fn write_whose_first_part_has_failed_gets_one_error() {
    let fixture = Arc::<Fixture>::default();
    let mut client = open_disk(&fixture).await;
    fixture.state.lock().failing_offset = Some(0);
    for (offset, error) in [(0, EIO), (SIZE_BYTES - 512, ENOSPC)] {
        let header = encode_request(CMD_WRITE, 0, 1, offset, 5 * MIB as u32);
        client.send_chunks(&[header, generate_data(5 * MIB)].concat(), 333_333).await;
        assert_eq!(client.read_reply(0).await, Reply { cookie: 1, error, ..Reply::default() });
        client.expect_working_io().await;
    }
}

#[tokio::test(start_paused = true)]
async fn replies_before_a_disconnect_command_are_sent() {
    let mut client = open_disk(&Arc::default()).await;
    let requests =
        [encode_request(CMD_READ, 0, 1, 0, 200_000), encode_request(CMD_DISC, 0, 2, 0, 0)];
    client.send_chunks(&requests.concat(), 56).await;
    client.receive_chunks(16 + 200_000, 10_000).await;
    client.expect_end().await.unwrap();
}
