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
        let mut client = RawClient::open(&fixture, &format!("{STALLED}-{index}"), false).await;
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
    assert!(
        (160 << 20..=(192 << 20) + 200 * (256 << 10)).contains(&held_bytes),
        "{held_bytes} bytes are held"
    );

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
async fn connections_of_one_volume_share_one_limit() {
    let fixture = Arc::<Fixture>::default();
    let _clients = start_stalled_reads(&fixture, vec![STALLED.to_owned(); 20]).await;
    assert!(fixture.server.get_reserved_bytes() <= 48 << 20);
}

/// Returns a client for each of `names`, whose window is full.
async fn start_stalled_reads(fixture: &Arc<Fixture>, names: Vec<String>) -> Vec<RawClient> {
    let mut clients = Vec::new();
    for name in names {
        let mut client = RawClient::open(fixture, &name, true).await;
        client.send_bytes(&encode_request(CMD_READ, 0, 1, 0, MAX_PAYLOAD_BYTES)).await;
        clients.push(client);
    }
    wait_until_idle().await;
    clients
}

#[tokio::test(start_paused = true)]
async fn unread_contiguous_replies_delay_no_other_client() {
    let fixture = Arc::<Fixture>::default();
    let content: Vec<u8> = (0..SIZE_BYTES as u32 / 4).flat_map(u32::to_le_bytes).collect();
    fixture.state.lock().content = content.clone();
    let mut clients = Vec::new();
    for flags in [0, 0, 0, 0, CMD_FLAG_DF] {
        let mut client = RawClient::open(&fixture, DISK, flags != 0).await;
        client.send_bytes(&encode_request(CMD_READ, flags, 1, 1000, MAX_PAYLOAD_BYTES)).await;
        client.send_bytes(&encode_request(CMD_FLUSH, 0, 2, 0, 0)).await;
        clients.push(client);
    }
    tokio::time::sleep(Duration::from_secs(600)).await;
    for client in clients.iter_mut().rev() {
        let read = client.read_reply(MAX_PAYLOAD_BYTES as usize);
        let reply = timeout(Duration::from_millis(1), read).await.unwrap();
        let [(_, data)] = &reply.chunks[..] else { panic!("expected one chunk") };
        assert!(data[..] == content[1000..][..MAX_PAYLOAD_BYTES as usize]);
        assert_eq!(client.read_reply(0).await, Reply { cookie: 2, ..Reply::default() });
    }
}

#[tokio::test(start_paused = true)]
async fn streamed_read_reports_an_early_error_and_disconnects_after_a_late_one() {
    let fixture = Arc::<Fixture>::default();
    let names = (0..8).map(|index| format!("{STALLED}-{index}")).collect();
    let _clients = start_stalled_reads(&fixture, names).await;
    let mut client = RawClient::open(&fixture, DISK, false).await;
    fixture.state.lock().failing_offset = Some(1 << 20);
    assert_eq!(client.call_command(CMD_READ, 0, 1 << 20, MAX_PAYLOAD_BYTES).await.error, EIO);
    client.expect_working_io().await;

    client.send_bytes(&encode_request(CMD_READ, 0, 1, 0, MAX_PAYLOAD_BYTES)).await;
    assert_eq!(client.read_reply(1 << 20).await.error, 0);
    assert!(matches!(client.expect_end().await, Err(ConnectionError::ExportClosed(_))));
}

#[tokio::test(start_paused = true)]
async fn unaligned_requests_are_charged_for_their_partial_blocks() {
    for (command, length) in [(CMD_TRIM, 5000), (CMD_WRITE_ZEROES, 2), (CMD_READ, 2)] {
        let fixture = Arc::<Fixture>::default();
        let mut client = RawClient::open(&fixture, STALLED, true).await;
        let requests = encode_request(command, 0, 1, 4095, length).repeat(5000);
        timeout(Duration::from_secs(1), client.send_bytes(&requests)).await.ok();
        wait_until_idle().await;
        let block_bytes = fixture.state.lock().held.len() * 2 * 4096;
        assert!(
            (1..=16 << 20).contains(&block_bytes),
            "command={command} block_bytes={block_bytes}"
        );
    }
}
