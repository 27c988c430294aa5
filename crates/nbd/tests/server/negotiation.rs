use std::sync::Arc;

use mirrorvol_nbd::{ConnectionError, protocol::*};

use crate::{client::*, export::*};

const OPT_EXTENDED_HEADERS: u32 = 11;

#[tokio::test]
async fn f13_unknown_option_is_consumed_and_negotiation_continues() {
    let fixture = Arc::default();
    let mut client = RawClient::connect(&fixture, 3).await;
    client.expect_error(0xbeef, b"IHAVEOPT in a payload", REP_ERR_UNSUP).await;
    client.expect_error(OPT_EXTENDED_HEADERS, &[], REP_ERR_UNSUP).await;
    client.expect_ack(OPT_GO, &encode_info_request(DISK)).await;
    client.expect_working_io().await;

    let mut client = RawClient::connect(&fixture, 3).await;
    client.expect_error(0xbeef, &[7; 1 << 20], REP_ERR_UNSUP).await;
    client.send_bytes(&encode_option(OPT_EXPORT_NAME, DISK.as_bytes())).await;
    assert_eq!(client.read_bytes(10).await[..8], SIZE_BYTES.to_be_bytes());
    client.expect_working_io().await;
}

#[tokio::test]
async fn export_name_is_padded_unless_the_client_sets_no_zeroes() {
    let mut client = RawClient::connect(&Arc::default(), 1).await;
    client.send_bytes(&encode_option(OPT_EXPORT_NAME, DISK.as_bytes())).await;
    assert_eq!(client.read_bytes(134).await[10..], [0; 124]);
    client.expect_working_io().await;
}

#[tokio::test]
async fn export_name_of_a_missing_export_ends_the_connection() {
    let mut client = RawClient::connect(&Arc::default(), 3).await;
    client.send_bytes(&encode_option(OPT_EXPORT_NAME, b"missing")).await;
    assert!(matches!(client.expect_end().await, Err(ConnectionError::Refused(_))));
}

#[tokio::test]
async fn info_and_list_describe_exports_without_opening_them() {
    let fixture = Arc::<Fixture>::default();
    let mut client = RawClient::connect(&fixture, 3).await;
    assert_eq!(client.expect_ack(OPT_LIST, &[]).await, [DISK, STALLED].map(encode_string));
    let info = client.expect_ack(OPT_INFO, &encode_info_request(DISK)).await;
    assert_eq!(info[0], [&[0, 0][..], &SIZE_BYTES.to_be_bytes(), &[0x09, 0x6d]].concat());
    assert_eq!(info[1], [0, 3, 0, 0, 0, 1, 0, 0, 0x10, 0, 2, 0, 0, 0]);
    assert_eq!(fixture.state.lock().open_count, 0);
    assert_eq!(client.expect_ack(OPT_GO, &encode_info_request(DISK)).await, info);
}

#[tokio::test]
async fn refusals_carry_their_reason() {
    let mut client = RawClient::connect(&Arc::default(), 3).await;
    let message = client.expect_error(OPT_GO, &encode_info_request(BUSY), REP_ERR_POLICY).await;
    assert_eq!(message, "another gateway owns it");
    let long_name = "é".repeat(5000);
    let request = encode_info_request(&long_name);
    assert!(client.expect_error(OPT_GO, &request, REP_ERR_UNKNOWN).await.len() <= 4096);
    client.expect_error(OPT_STARTTLS, &[], REP_ERR_POLICY).await;
    client.expect_ack(OPT_ABORT, b"ignored").await;
    client.expect_end().await.unwrap();
}

#[tokio::test]
async fn malformed_options_get_errors_and_negotiation_continues() {
    let mut client = RawClient::connect(&Arc::default(), 3).await;
    let valid = encode_info_request(DISK);
    for length in 0..valid.len() {
        client.expect_error(OPT_GO, &valid[..length], REP_ERR_INVALID).await;
    }
    for option in [OPT_LIST, OPT_STRUCTURED_REPLY, OPT_STARTTLS] {
        client.expect_error(option, &[0], REP_ERR_INVALID).await;
    }
    client.expect_error(OPT_GO, &[&valid[..], &[0]].concat(), REP_ERR_INVALID).await;
    client.expect_error(OPT_GO, &[0, 0, 0, 1, 0xff, 0, 0], REP_ERR_INVALID).await;
    let huge_query_count = [0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff];
    client.expect_error(OPT_LIST_META_CONTEXT, &huge_query_count, REP_ERR_INVALID).await;
    client.expect_error(OPT_GO, &[0; 100_000], REP_ERR_TOO_BIG).await;
    client.expect_ack(OPT_GO, &valid).await;
    client.expect_working_io().await;
}

#[tokio::test]
async fn metadata_contexts_are_listed_by_query() {
    let mut client = RawClient::connect(&Arc::default(), 3).await;
    let cases: [(&[&str], _); 4] =
        [(&[], 1), (&["base:"], 1), (&["qemu:x", BASE_ALLOCATION], 1), (&["qemu:"], 0)];
    for (queries, expected_count) in cases {
        let request = encode_context_request(DISK, queries);
        let contexts = client.expect_ack(OPT_LIST_META_CONTEXT, &request).await;
        assert_eq!(contexts, vec![b"\0\0\0\0base:allocation"; expected_count]);
    }
    let request = encode_context_request(DISK, &[BASE_ALLOCATION]);
    client.expect_error(OPT_SET_META_CONTEXT, &request, REP_ERR_INVALID).await;
}

#[tokio::test]
async fn only_the_last_context_selection_for_the_opened_export_counts() {
    let other_export = encode_context_request(STALLED, &[BASE_ALLOCATION]);
    for last_request in [other_export, encode_context_request(DISK, &["base:"]), vec![0]] {
        let mut client = RawClient::connect(&Arc::default(), 3).await;
        client.expect_ack(OPT_STRUCTURED_REPLY, &[]).await;
        let selection = encode_context_request(DISK, &[BASE_ALLOCATION]);
        assert_eq!(client.expect_ack(OPT_SET_META_CONTEXT, &selection).await.len(), 1);
        client.call_option(OPT_SET_META_CONTEXT, &last_request).await;
        client.expect_ack(OPT_GO, &encode_info_request(DISK)).await;
        assert_eq!(client.call_command(CMD_BLOCK_STATUS, 0, 0, 512).await.error, EINVAL);
    }
}

#[tokio::test(start_paused = true)]
async fn protocol_violations_and_silence_end_the_connection() {
    let result = RawClient::connect(&Arc::default(), 7).await.expect_end().await;
    assert!(matches!(result, Err(ConnectionError::UnknownClientFlags(7))));

    let mut client = RawClient::connect(&Arc::default(), 3).await;
    client.send_bytes(b"GET / HTTP/1.1\r\n").await;
    assert!(matches!(client.expect_end().await, Err(ConnectionError::InvalidMagic { .. })));

    let result = RawClient::connect(&Arc::default(), 3).await.expect_end().await;
    assert!(matches!(result, Err(ConnectionError::NegotiationTimeout(_))));
}
