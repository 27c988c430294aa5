use std::sync::Arc;

use mirrorvol_nbd::{ConnectionError, ReplySink, protocol::*};

use crate::{client::*, export::*};

#[tokio::test]
async fn reads_return_written_data_at_any_size_and_alignment() {
    let mut random = fastrand::Rng::with_seed(1);
    for is_structured in [false, true] {
        let mut client = RawClient::open(&Arc::default(), DISK, is_structured).await;
        for length in [1, 512, 4096, 32_769, 262_144, 262_145, 1_000_000, MAX_PAYLOAD_BYTES] {
            let offset = random.u64(..=SIZE_BYTES - u64::from(length));
            let mut data = vec![0; length as usize];
            random.fill(&mut data);
            client.write_data(offset, &data).await;
            assert!(client.read_data(offset, length).await == data, "{length} bytes at {offset}");
        }
    }
}

#[tokio::test]
async fn dont_fragment_yields_one_chunk() {
    let mut client = RawClient::open(&Arc::default(), DISK, true).await;
    assert_eq!(client.call_command(CMD_READ, 0, 0, 1 << 20).await.chunks.len(), 4);
    let reply = client.call_command(CMD_READ, CMD_FLAG_DF, 512, 1 << 20).await;
    assert!(reply.chunks == [(512, vec![0; 1 << 20])]);
}

#[tokio::test]
async fn zeroing_and_trim_may_exceed_the_payload_limit() {
    let mut client = RawClient::open(&Arc::default(), DISK, false).await;
    let all_flags = CMD_FLAG_NO_HOLE | CMD_FLAG_FAST_ZERO | CMD_FLAG_FUA;
    for (command, flags) in [(CMD_TRIM, 0), (CMD_WRITE_ZEROES, all_flags)] {
        client.write_data(0, &[1; 4]).await;
        assert_eq!(client.call_command(command, flags, 2, SIZE_BYTES as u32 - 2).await.error, 0);
        assert_eq!(client.read_data(0, 4).await, [1, 1, 0, 0]);
    }
}

#[tokio::test]
async fn block_status_reports_holes_and_honors_req_one() {
    let mut client = RawClient::open(&Arc::default(), DISK, true).await;
    client.write_data(4096, &[1; 8192]).await;
    let reply = client.call_command(CMD_BLOCK_STATUS, 0, 0, 16384).await;
    assert_eq!(reply.extents, [(4096, 3), (8192, 0), (4096, 3)]);
    let reply = client.call_command(CMD_BLOCK_STATUS, CMD_FLAG_REQ_ONE, 8192, 16384).await;
    assert_eq!(reply.extents, [(4096, 0)]);
}

#[tokio::test]
async fn invalid_commands_get_errors_and_change_nothing() {
    for is_structured in [false, true] {
        let mut client = RawClient::open(&Arc::default(), DISK, is_structured).await;
        let long_read_error = if is_structured { EOVERFLOW } else { EINVAL };
        let cases = [
            (CMD_READ, 0, SIZE_BYTES - 511, 512, EINVAL),
            (CMD_READ, 0, u64::MAX, 512, EINVAL),
            (CMD_READ, 0, 0, MAX_PAYLOAD_BYTES + 1, long_read_error),
            (CMD_READ, CMD_FLAG_NO_HOLE, 0, 512, EINVAL),
            (CMD_READ, CMD_FLAG_FUA, 0, 0, 0),
            (CMD_WRITE, 0, SIZE_BYTES - 511, 512, ENOSPC),
            (CMD_WRITE, 0, u64::MAX - 100, 512, ENOSPC),
            (CMD_WRITE, 0, 0, MAX_PAYLOAD_BYTES + 1, EINVAL),
            (CMD_WRITE, 1 << 15, 0, 512, EINVAL),
            (CMD_WRITE, 0, 0, 0, 0),
            (CMD_WRITE_ZEROES, 0, SIZE_BYTES, 1, ENOSPC),
            (CMD_TRIM, 0, SIZE_BYTES, 1, EINVAL),
            (CMD_BLOCK_STATUS, 0, SIZE_BYTES, 1, EINVAL),
            (CMD_BLOCK_STATUS, 0, 0, 0, EINVAL),
            (CMD_FLUSH, CMD_FLAG_FUA, 0, 0, 0),
            (99, 0, 0, 512, EINVAL),
        ];
        for case @ (command, flags, offset, length, expected) in cases {
            let reply = client.call_command(command, flags, offset, length).await;
            assert_eq!(reply.error, expected, "{case:?}");
            assert!(command != CMD_READ || reply.is_structured == is_structured, "{case:?}");
        }
        assert_eq!(client.read_data(0, 512).await, [0; 512]);
        assert_eq!(client.read_data(SIZE_BYTES - 512, 512).await, [0; 512]);
    }
}

#[tokio::test]
async fn failure_of_any_segment_fails_the_command() {
    for is_structured in [false, true] {
        let fixture = Arc::<Fixture>::default();
        let mut client = RawClient::open(&fixture, DISK, is_structured).await;
        for failing_offset in [0, 500_000, 999_999] {
            fixture.state.lock().failing_offset = Some(failing_offset);
            for command in [CMD_READ, CMD_WRITE] {
                assert_eq!(client.call_command(command, 0, 0, 1_000_000).await.error, EIO);
            }
        }
        client.expect_working_io().await;
    }
}

#[tokio::test(start_paused = true)]
async fn disconnect_waits_for_outstanding_commands_which_complete_in_any_order() {
    let fixture = Arc::<Fixture>::default();
    let mut client = RawClient::open(&fixture, STALLED, false).await;
    for cookie in 0..100 {
        client
            .send_bytes(&[encode_request(CMD_WRITE, 0, cookie, cookie, 1), vec![1]].concat())
            .await;
    }
    client.send_bytes(&encode_request(CMD_DISC, 0, 0, 0, 0)).await;
    wait_until_idle().await;
    fixture.state.lock().complete_held();
    for cookie in (0..100).rev() {
        assert_eq!(client.read_reply(0).await, Reply { cookie, ..Reply::default() });
    }
    client.expect_end().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn closed_export_ends_the_connection_without_replies() {
    let fixture = Arc::<Fixture>::default();
    let mut client = RawClient::open(&fixture, STALLED, true).await;
    client.send_bytes(&encode_request(CMD_READ, 0, 1, 0, 512)).await;
    wait_until_idle().await;
    fixture.state.lock().held[0].0.close_session("fenced".to_owned());
    fixture.state.lock().complete_held();
    assert_eq!(client.expect_end().await.unwrap_err().to_string(), "fenced");
}

#[tokio::test]
async fn invalid_request_magic_ends_the_connection() {
    let mut client = RawClient::open(&Arc::default(), DISK, true).await;
    client.send_bytes(&[0; 28]).await;
    assert!(matches!(client.expect_end().await, Err(ConnectionError::InvalidMagic { .. })));
}

#[tokio::test(start_paused = true)]
async fn block_status_fails_if_any_context_fails() {
    for failing_index in 0..2 {
        let fixture = Arc::<Fixture>::default();
        let mut client =
            RawClient::connect(&fixture, (FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES).into()).await;
        client.expect_ack(OPT_STRUCTURED_REPLY, &[]).await;
        let contexts =
            encode_context_request(WITH_BITMAP, &["base:allocation", "qemu:dirty-bitmap:old"]);
        client.expect_ack(OPT_SET_META_CONTEXT, &contexts).await;
        client.expect_ack(OPT_GO, &encode_info_request(WITH_BITMAP)).await;
        client.send_bytes(&encode_request(CMD_BLOCK_STATUS, 0, 1, 0, 4096)).await;
        wait_until_idle().await;
        let held = std::mem::take(&mut fixture.state.lock().held);
        assert_eq!(held.len(), 2);
        for (index, request) in held.into_iter().enumerate() {
            let mut state = fixture.state.lock();
            state.failing_offset = (index == failing_index).then_some(0);
            state.held.push(request);
            state.complete_held();
        }
        assert_eq!(client.read_reply(0).await.error, EIO, "failing_index={failing_index}");
    }
}
