use std::collections::BTreeMap;

use fastrand::Rng;

use super::*;

const FUZZ_SEED_COUNT: u64 = 20_000;

fn build_header(size_bytes: u64) -> BackupHeader {
    let build_snapshot =
        |id, name: &str| BackupSnapshot { id: SnapshotId(id), name: name.parse().unwrap() };
    BackupHeader {
        volume: "vm".parse().unwrap(),
        snapshot: build_snapshot(2, "tuesday"),
        base: Some(build_snapshot(1, "monday")),
        size_bytes,
        created_millis: 3,
        block_count: 1,
    }
}

/// Returns the frames of a stream with `blocks`, each of which repeats one byte.
fn encode_stream(
    header: &BackupHeader,
    blocks: &BTreeMap<u64, u8>,
    frame_blocks: usize,
) -> Vec<Bytes> {
    let (first_frame, mut position) = header.encode_header();
    let mut frames = vec![first_frame];
    for batch in Vec::from_iter(blocks).chunks(frame_blocks) {
        let data = Vec::from_iter(batch.iter().map(|(_, value)| [**value; BLOCK_BYTES]));
        let extents = Extent::merge_blocks(batch.iter().map(|(block, _)| **block));
        frames.push(position.encode_blocks(&extents, data.as_flattened()));
    }
    frames.push(position.encode_end());
    frames
}

fn decode_stream(bytes: &[u8], chunk_bytes: usize) -> Result<Vec<BackupFrame>, StreamError> {
    let (mut decoder, mut frames) = (BackupDecoder::default(), Vec::new());
    for chunk in bytes.chunks(chunk_bytes) {
        decoder.push_chunk(chunk);
        while let Some((frame, _)) = decoder.decode_frame()? {
            frames.push(frame);
        }
    }
    decoder.check_end().map(|()| frames)
}

fn iterate_runs(frames: &[BackupFrame]) -> impl Iterator<Item = &BlockRun> {
    frames
        .iter()
        .flat_map(|frame| if let BackupFrame::Blocks(runs) = frame { &runs[..] } else { &[] })
}

fn build_sample() -> Vec<Bytes> {
    encode_stream(&build_header(1 << 20), &BTreeMap::from([(0, 7), (1, 0), (9, 8)]), 2)
}

#[test]
fn random_streams_decode_from_chunks_of_any_length() {
    for seed in 0..200 {
        let mut rng = Rng::with_seed(seed);
        let blocks =
            BTreeMap::from_iter((0..rng.usize(..300)).map(|_| (rng.u64(..400), rng.u8(..3))));
        let header = build_header(400 * BLOCK_LENGTH);
        let bytes = encode_stream(&header, &blocks, rng.usize(1..=256)).concat();
        let frames = decode_stream(&bytes, 1 << rng.u32(3..22)).unwrap();
        assert_eq!(frames[0], BackupFrame::Header(header));
        let decoded = iterate_runs(&frames).flat_map(|BlockRun { extent, data }| {
            let get_value = |index| data.as_ref().map_or(0, |data| data[index * BLOCK_BYTES]);
            extent.to_range().enumerate().map(move |(index, block)| (block, get_value(index)))
        });
        assert_eq!(BTreeMap::from_iter(decoded), blocks, "seed={seed}");
    }
}

/// Stored backups must stay readable, so these bytes never change.
#[test]
fn version_1_has_fixed_bytes() {
    let bytes = encode_stream(&build_header(1 << 20), &BTreeMap::from([(5, 0)]), 1).concat();
    let text = String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}")));
    let expected = [
        "4d564241434b5550 01000000",
        "01 3a000000 0200000000000000 0100000000000000 0000100000000000 0300000000000000",
        "0100000000000000 02766d 0774756573646179 066d6f6e646179 a5bf40d340cb867c9399eaecbca44cff",
        "02 0d000000 0500000000000000 01000000 00 8d0f924a3aa0750ca184d43943a12eb5",
        "03 00000000 84958026bb10e6f53b0b31326353b60a",
    ];
    assert_eq!(text, expected.concat().replace(' ', ""));
}

#[test]
fn delta_of_scattered_blocks_adds_less_than_5_percent() {
    for block_count in [1, 10, 1000] {
        let blocks = BTreeMap::from_iter((0..block_count).map(|index| (2 * index, 1)));
        let length = encode_stream(&build_header(1 << 30), &blocks, 256).concat().len() as u64;
        assert!(
            length * 100 <= block_count * BLOCK_LENGTH * 105,
            "{length} bytes for {block_count} blocks"
        );
    }
}

#[test]
fn every_truncation_and_every_changed_byte_is_an_error() {
    let bytes = build_sample().concat();
    assert_eq!(decode_stream(&[], 1), Err(StreamError::Empty));
    for index in 1..bytes.len() {
        let expected = StreamError::Truncated { length_bytes: index as u64 };
        assert_eq!(decode_stream(&bytes[..index], 4096), Err(expected));
    }
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1 << (index % 8);
        assert!(decode_stream(&changed, 4096).is_err(), "index={index}");
    }
}

#[test]
fn missing_repeated_or_reordered_frames_are_errors() {
    let frames = build_sample();
    for indexes in [&[0, 2, 3][..], &[0, 1, 3], &[0, 3], &[0, 2, 1, 3], &[0, 1, 1, 2, 3]] {
        let bytes = Vec::from_iter(indexes.iter().map(|&index| frames[index].clone())).concat();
        let result = decode_stream(&bytes, 4096);
        assert!(matches!(result, Err(StreamError::Corrupt { .. })), "{indexes:?}: {result:?}");
    }
    let offset_bytes = frames.concat().len() as u64;
    let result = decode_stream(&frames.concat().repeat(2), 100);
    assert_eq!(result, Err(StreamError::TrailingData { offset_bytes }));
}

#[test]
fn other_files_and_later_versions_are_named() {
    assert_eq!(decode_stream(b"\x28\xb5\x2f\xfd", 1), Err(StreamError::WrongMagic));
    assert_eq!(decode_stream(b"MVBACKUP\x02\0\0\0", 1), Err(StreamError::UnknownVersion(2)));
}

#[test]
fn data_past_the_size_is_an_error() {
    for (size_bytes, block) in [(BLOCK_LENGTH, 1), (512, 0)] {
        let bytes =
            encode_stream(&build_header(size_bytes), &BTreeMap::from([(block, 1)]), 1).concat();
        assert!(matches!(decode_stream(&bytes, 4096), Err(StreamError::Corrupt { .. })));
    }
}

#[test]
fn position_continues_an_interrupted_stream() {
    let (frames, mut decoder) = (build_sample(), BackupDecoder::default());
    decoder.push_chunk(&frames.concat()[..frames[0].len() + frames[1].len() + 100]);
    while decoder.decode_frame().unwrap().is_some() {}
    let text = decoder.discard_partial_frame().unwrap().to_string();
    let mut position: StreamPosition = text.parse().unwrap();
    assert_eq!(position.next_block, 2);
    assert_eq!(position.encode_blocks(&[Extent::from_block(9)], &[8; BLOCK_BYTES]), frames[2]);
    decoder.push_chunk(&frames[2..].concat());
    while decoder.decode_frame().unwrap().is_some() {}
    assert_eq!(decoder.check_end(), Ok(()));
}

fn mutate_payload(rng: &mut Rng, payload: &mut Vec<u8>) {
    let index = rng.usize(..=payload.len().min(64));
    match rng.u8(..5) {
        0 => payload.truncate(index),
        1 => payload.insert(index, rng.u8(..)),
        2 => payload.extend_from_within(..index),
        _ => {
            let value = [0, 1, 255, 257, 1 << 30, 1 << 42, u64::MAX, rng.u64(..)][rng.usize(..8)];
            let bytes = value.to_le_bytes().into_iter().take(1 << rng.u32(..4));
            payload[index..].iter_mut().zip(bytes).for_each(|(old, new)| *old = new);
        }
    }
}

/// The checksums are recomputed, so that the mutations reach the parser behind them.
#[test]
fn mutated_streams_with_valid_checksums_fail_or_stay_within_the_snapshot() {
    let sample = build_sample();
    let seed_count =
        std::env::var("FUZZ_SEED_COUNT").map_or(FUZZ_SEED_COUNT, |it| it.parse().unwrap());
    let mut accepted_count = 0;
    for seed in 0..seed_count {
        let mut rng = Rng::with_seed(seed).fork();
        let (mut stream, mut checksum) = (Vec::new(), 0);
        for (index, frame) in sample.iter().enumerate() {
            let (preamble, frame) = frame.split_at(if index == 0 { PREAMBLE_BYTES } else { 0 });
            let mut payload = frame[PREFIX_BYTES..frame.len() - CHECKSUM_BYTES].to_vec();
            while rng.u8(..3) == 0 {
                mutate_payload(&mut rng, &mut payload);
            }
            let (kind, mut bytes) =
                (if rng.u8(..30) == 0 { rng.u8(..5) } else { frame[0] }, preamble.into());
            checksum = append_frame(&mut bytes, checksum, kind, |it| it.put_slice(&payload));
            stream.extend(bytes);
        }
        let Ok(frames) = decode_stream(&stream, 1 << rng.u32(6..14)) else { continue };
        let [BackupFrame::Header(header), .., BackupFrame::End] = &frames[..] else {
            panic!("seed={seed}: the frames are {frames:?}");
        };
        let mut end_bytes = 0;
        for BlockRun { extent, data } in iterate_runs(&frames) {
            let start_bytes = extent.first_block * BLOCK_LENGTH;
            assert!(end_bytes <= start_bytes && extent.block_count > 0, "seed={seed}");
            end_bytes = extent.get_end() * BLOCK_LENGTH;
            assert!(data.as_ref().is_none_or(|it| it.len() as u64 == end_bytes - start_bytes));
        }
        assert!(
            end_bytes < header.size_bytes + BLOCK_LENGTH && header.size_bytes <= 4 << 40,
            "seed={seed}"
        );
        accepted_count += 1;
    }
    assert!(
        (seed_count / 10..seed_count / 2).contains(&accepted_count),
        "{accepted_count} accepted"
    );
}
