use std::{sync::Arc, time::Duration};

use mirrorvol_core::coordinator::IoRequest;
use mirrorvol_nbd::{ConnectionError, protocol::*};
use tokio::{io::AsyncWriteExt, time::timeout};

use crate::{client::*, export::*};

#[tokio::test(start_paused = true)]
async fn stalled_connections_hold_bounded_memory_and_block_no_other() {
    let fixture = Arc::<Fixture>::default();
    let mut write = encode_request(CMD_WRITE, 0, 1, 0, MAX_PAYLOAD_BYTES);
    write.resize(write.len() + MAX_PAYLOAD_BYTES as usize, 1);
    let mut stalled_clients = Vec::new();
    for index in 0..200 {
        let mut client = RawClient::open(&fixture, STALLED, false).await;
        if index % 2 == 0 {
            let send = timeout(Duration::from_millis(1), client.stream.write_all(&write));
            send.await.expect_err("the server stops reading");
        } else {
            client.send_bytes(&encode_request(CMD_READ, 0, 1, 0, MAX_PAYLOAD_BYTES)).await;
        }
        stalled_clients.push(client);
    }
    wait_until_idle().await;
    let get_length = |request: &IoRequest| match request {
        IoRequest::Write { data, .. } => data.len() as u64,
        IoRequest::Read { length_bytes, .. } => *length_bytes,
        other => panic!("unexpected {other:?}"),
    };
    let held_bytes: u64 =
        fixture.state.lock().held.iter().map(|(_, held)| get_length(&held.request)).sum();
    assert!((96 << 20..160 << 20).contains(&held_bytes), "{held_bytes} bytes are held");

    for is_structured in [false, true] {
        let mut client = RawClient::open(&fixture, DISK, is_structured).await;
        assert_eq!(client.call_command(CMD_WRITE, 0, 0, MAX_PAYLOAD_BYTES).await.error, 0);
        assert!(client.read_data(0, MAX_PAYLOAD_BYTES).await.iter().all(|&byte| byte == 0xab));
    }

    // The blocked readers cannot see the end of their streams, and must ask the export.
    fixture.state.lock().is_client_disconnected = true;
    for RawClient { stream, server_task } in stalled_clients {
        drop(stream);
        server_task.await.unwrap().unwrap_err();
    }
    fixture.state.lock().held.clear();
    assert_eq!(fixture.server.get_reserved_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn paused_client_holds_one_window_and_stays_connected() {
    let fixture = Arc::<Fixture>::default();
    let mut client = RawClient::open(&fixture, DISK, true).await;
    client.send_bytes(&encode_request(CMD_READ, 0, 1, 0, MAX_PAYLOAD_BYTES).repeat(4)).await;
    tokio::time::sleep(Duration::from_secs(600)).await;
    assert!((1..=16 << 20).contains(&fixture.server.get_reserved_bytes()));
    for _ in 0..4 {
        let chunks = client.read_reply(0).await.chunks;
        assert_eq!(
            chunks.iter().map(|(_, data)| data.len() as u32).sum::<u32>(),
            MAX_PAYLOAD_BYTES
        );
    }
}

#[tokio::test(start_paused = true)]
async fn client_that_does_not_read_a_contiguous_reply_is_disconnected() {
    let fixture = Arc::<Fixture>::default();
    let mut client = RawClient::open(&fixture, DISK, false).await;
    client.send_bytes(&encode_request(CMD_READ, 0, 1, 0, MAX_PAYLOAD_BYTES)).await;
    assert!(matches!(client.server_task.await.unwrap(), Err(ConnectionError::ReplyTimeout(_))));
    assert_eq!(fixture.server.get_reserved_bytes(), 0);
}
