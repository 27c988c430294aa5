//! The frame codec, with valid, damaged and random input.

use mirrorvol_core::message::{OwnerRequest, Reply, Request};
use mirrorvol_wire::frame::{Batch, FrameDecoder, FrameError, MAX_BODY_BYTES, encode_frame};
use proptest::{collection::vec, prelude::*, sample::Index};

use crate::fixture::{build_request, build_write};

fn encode_requests(requests: &[Request]) -> Vec<u8> {
    let mut stream = Vec::new();
    requests.iter().for_each(|request| encode_frame(request, &mut stream).unwrap());
    stream
}

fn decode_requests(stream: &[u8], chunk_bytes: usize) -> Result<Batch<Request>, FrameError> {
    let (mut decoder, mut batch) = (FrameDecoder::default(), Batch::default());
    stream.chunks(chunk_bytes).try_for_each(|chunk| decoder.decode_frames(chunk, &mut batch))?;
    Ok(batch)
}

fn add_header(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

#[test]
fn encoding_matches_documented_example() {
    let frame = encode_requests(&[build_request(7, OwnerRequest::Confirm { round: 3 })]);
    assert_eq!(frame, b"\x17\0\0\0\x81\xa5Owner\x93\x07\x92\0\0\x81\xa7Confirm\x91\x03");
}

#[test]
fn oversized_frame_is_refused_at_its_header() {
    let header = (MAX_BODY_BYTES as u32 + 1).to_le_bytes();
    for chunk_bytes in 1..=4 {
        assert!(matches!(decode_requests(&header, chunk_bytes), Err(FrameError::TooLarge(_))));
    }
    let mut output = vec![1];
    let result = encode_frame(&bytes::Bytes::from(vec![0; MAX_BODY_BYTES]), &mut output);
    assert!(matches!(result, Err(FrameError::TooLarge(_))));
    assert_eq!(output, [1]);
}

#[test]
fn empty_body_deep_nesting_and_false_lengths_are_errors() {
    let nested = [&b"\x81\xa5Owner\x81\xa7unknown"[..], &[0x91; 100_000]].concat();
    let false_length = b"\x81\xa4Peer\x95\0\x92\0\0\0\0\x81\xa4Pull\x91\xdd\xff\xff\xff\xff";
    for body in [&[][..], &nested, false_length] {
        assert!(matches!(decode_requests(&add_header(body), 1000), Err(FrameError::Malformed(_))));
    }
}

proptest! {
    #[test]
    fn any_fragmentation_yields_the_same_messages(
        block_counts in vec(0..4u64, 0..8),
        chunk_bytes in prop_oneof![1..10usize, 10..40_000usize],
    ) {
        let expected: Vec<_> = block_counts.iter().map(|&count| build_write(1, 2, count)).collect();
        let stream = encode_requests(&expected);
        let batch = decode_requests(&stream, chunk_bytes).unwrap();
        prop_assert_eq!(batch.messages, expected);
        prop_assert_eq!(batch.frame_bytes, stream.len() as u64);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn damaged_stream_decodes_independently_of_fragmentation(
        mutations in vec(any::<(Index, u8)>(), 1..5),
        chunk_bytes in 1..64usize,
    ) {
        let close = build_request(1, OwnerRequest::Close);
        let mut stream = encode_requests(&[build_write(1, 2, 0), close, build_write(3, 4, 0)]);
        for (index, byte) in mutations {
            *index.get_mut(&mut stream) = byte;
        }
        let [whole, fragmented] = [stream.len(), chunk_bytes]
            .map(|size| decode_requests(&stream, size).map(|batch| batch.messages).ok());
        prop_assert_eq!(whole, fragmented);
    }

    #[test]
    fn random_reply_body_yields_one_message_or_an_error(
        variant in prop::sample::select(&["Opened", "Read", "RetainedWrites", "Closed", "Inspected"]),
        tail in vec(prop_oneof![0..4u8, 0x90..0x98u8, 0xc0..0xe0u8, any::<u8>()], 0..48),
    ) {
        let prefix = b"\x81\xa5Owner\x93\0\x92\0\0\x81";
        let body = [&prefix[..], &[0xa0 + variant.len() as u8], variant.as_bytes(), &tail].concat();
        let mut batch = Batch::<Reply>::default();
        let result = FrameDecoder::default().decode_frames(&add_header(&body), &mut batch);
        prop_assert_eq!(batch.messages.len(), usize::from(result.is_ok()));
    }
}
