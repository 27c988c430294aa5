//! Each server here lasts for 1 ms of paused time, and its successor gets only the socket and the state.

use std::{future::pending, sync::Arc, time::Duration};

use mirrorvol_nbd::{
    ConnectionError, ExportProvider, NegotiatedConnection, ReplyQueue, Server, Suspension,
    protocol::*,
    state::{ConnectionState, Phase},
};
use mirrorvol_session::MemoryPool;
use tokio::{
    io::{DuplexStream, duplex},
    sync::SetOnce,
    time::{sleep, timeout},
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
        Some(
            state @ ConnectionState {
                phase: Phase::Transmission(_) | Phase::Continuation(..), ..
            },
        ) => {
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
                let state = transfer.state.wait().await.clone();
                let max_bytes = &mut fixture.state.lock().max_suspended_bytes;
                *max_bytes = (state.input.len() + state.output.len()).max(*max_bytes);
                state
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

#[tokio::test(start_paused = true)]
async fn stalled_commands_pass_to_the_successor_and_are_answered_once() {
    let fixture = Arc::<Fixture>::default();
    let mut client = open_disk(&fixture).await;
    // The segments after the stalled one finish, and the last write exceeds the window.
    fixture.state.lock().stalled_offsets = vec![0, MIB as u64 + 300_000, 8 * MIB as u64];
    let writes = [(1, 0, 4096), (2, MIB, MIB), (3, 8 * MIB, 17 * MIB)]
        .map(|(cookie, offset, length)| (cookie, offset as u64, generate_data(length)));
    let encode_write = |(cookie, offset, data): &(u64, u64, Vec<u8>)| {
        [encode_request(CMD_WRITE, 0, *cookie, *offset, data.len() as u32), data.clone()].concat()
    };
    let input = writes.iter().flat_map(encode_write).collect::<Vec<_>>();
    let end_stall = async {
        while fixture.state.lock().max_suspended_bytes < 12 * MIB {
            sleep(SERVER_LIFETIME).await;
        }
        fixture.state.lock().stalled_offsets.clear();
    };
    tokio::join!(client.send_bytes(&input), end_stall);

    let mut replies = Vec::new();
    for _ in &writes {
        let Reply { cookie, error, .. } = client.read_reply(0).await;
        replies.push((cookie, error));
    }
    replies.sort();
    assert_eq!(replies, [(1, 0), (2, 0), (3, 0)]);
    for (_, offset, data) in &writes {
        assert!(fixture.state.lock().content[*offset as usize..][..data.len()] == *data);
    }
    client.expect_working_io().await;
}

#[tokio::test(start_paused = true)]
async fn replies_for_a_paused_client_do_not_grow_with_each_suspension() {
    let fixture = Arc::<Fixture>::default();
    let mut client = open_disk(&fixture).await;
    for cookie in 0..4 {
        client.send_bytes(&encode_request(CMD_READ, 0, cookie, 0, 10 * MIB as u32)).await;
    }
    sleep(8 * SERVER_LIFETIME).await;
    assert!(fixture.state.lock().max_suspended_bytes <= 16 * MIB);
}

/// Lets several successive servers withdraw the stalled request, and then calls `end_stall`.
async fn outlast_withdrawals(fixture: &Fixture, end_stall: impl FnOnce(&mut State)) {
    let expected_count = fixture.state.lock().withdrawn_count + 3;
    let withdrawals = async {
        while fixture.state.lock().withdrawn_count < expected_count {
            sleep(SERVER_LIFETIME).await;
        }
    };
    timeout(Duration::from_secs(60), withdrawals).await.expect("the request is not withdrawn");
    end_stall(&mut fixture.state.lock());
}

#[tokio::test(start_paused = true)]
async fn block_status_with_a_stalled_context_passes_to_the_successor() {
    const EXPORT: &str = "disk-bitmap";
    let fixture = Arc::<Fixture>::default();
    let mut client = connect_client(&fixture, 50_000);
    client.read_bytes(18).await;
    client.send_bytes(&3u32.to_be_bytes()).await;
    client.expect_ack(OPT_STRUCTURED_REPLY, &[]).await;
    let contexts = encode_context_request(EXPORT, &[BASE_ALLOCATION, "qemu:dirty-bitmap:old"]);
    client.expect_ack(OPT_SET_META_CONTEXT, &contexts).await;
    client.expect_ack(OPT_GO, &encode_info_request(EXPORT)).await;
    fixture.state.lock().is_bitmap_stalled = true;

    client.send_bytes(&encode_request(CMD_BLOCK_STATUS, 0, 1, 0, 4096)).await;
    outlast_withdrawals(&fixture, |state| state.is_bitmap_stalled = false).await;
    let Reply { error, extents, .. } = client.read_reply(0).await;
    assert_eq!((error, extents.len()), (0, 2));
}

#[tokio::test(start_paused = true)]
async fn streamed_read_is_suspended_between_and_within_its_segments() {
    let memory = Arc::<MemoryPool>::default();
    let fixture = Arc::new(Fixture { server: Server::new(memory.clone()), ..Fixture::default() });
    let mut client = open_disk(&fixture).await;
    let data = generate_data(SIZE_BYTES as usize);
    fixture.state.lock().content = data.clone();
    fixture.state.lock().stalled_offsets = vec![3 * MIB as u64, 512];
    let windows = Vec::from_iter((0..40).map(|index| memory.open_window(&index.to_string())));
    windows.iter().for_each(|window| while window.try_reserve(MIB) {});

    client.send_bytes(&encode_request(CMD_READ, 0, 1, 512, 8 * MIB as u32)).await;
    let end_stalls = async {
        for _ in 0..2 {
            outlast_withdrawals(&fixture, |state| _ = state.stalled_offsets.pop()).await;
        }
    };
    let (reply, ()) = tokio::join!(client.receive_chunks(16 + 8 * MIB, MIB), end_stalls);
    assert!(reply[16..] == data[512..][..8 * MIB]);
    assert!(fixture.state.lock().max_suspended_bytes < MIB);
    client.expect_working_io().await;
}
