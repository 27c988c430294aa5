//! Property tests: a decoder returns the encoded value or an error, whatever the bytes are.

use std::sync::Arc;

use bytes::Bytes;
use fastrand::Rng;
use mirrorvol_core::{
    block::{BLOCK_BYTES, BlockHasher, Blocks, ChecksumKey, Extent},
    counter::Sequence,
    id::{ClusterId, DiskId, InstanceId, VolumeId},
    replica::{Content, Replica, ReplicaRecord, VolumeDescriptor, VolumeLabel, Write},
};

use super::{
    DiskLabel, LogCursor, NodeIdentity, Stamp,
    batch::{BatchBuilder, BatchHeader},
    checkpoint::{CheckpointHeader, StoredReplica},
    conversion::StoredForm,
    frame::{self, FrameError, UNKEYED_HASHER},
    log_entry::LogEntry,
    stored::StoredEntry,
};

const CASE_COUNT: u64 = 20_000;

fn build_entries() -> (Replica, Vec<LogEntry>) {
    let volume = VolumeDescriptor::new(VolumeId(1), 1 << 30, ChecksumKey(2));
    let label = VolumeLabel::new("disk".parse().unwrap(), 2);
    let mut replica = Replica::new(volume, label, InstanceId(3));
    let blocks = Blocks::from_data(&UNKEYED_HASHER, 9, vec![7; BLOCK_BYTES].into());
    let write = Write {
        sequence: Sequence(1),
        extent: Extent::from_block(9),
        content: Content::Data(blocks),
    };
    let record = ReplicaRecord::Write { write: Arc::new(write), acked_sequence: Sequence::ZERO };
    let create = LogEntry::Create(Box::new(replica.clone()));
    replica.apply_record(&record);
    (replica, vec![create, LogEntry::Record(volume.id, record), LogEntry::Delete(volume.id)])
}

/// Changes a few bytes, mostly near the start of a page, and sometimes truncates.
fn mutate_bytes(original: &[u8], random: &mut Rng) -> Vec<u8> {
    let mut bytes = original.to_vec();
    for _ in 0..random.u8(1..4) {
        let page_offset = random.usize(0..bytes.len()) / BLOCK_BYTES * BLOCK_BYTES;
        let span = if random.bool() { 400 } else { BLOCK_BYTES };
        let offset = random.usize(page_offset..bytes.len().min(page_offset + span));
        bytes[offset] ^= random.u8(1..);
    }
    if random.u8(0..8) == 0 {
        bytes.truncate(random.usize(0..bytes.len()));
    }
    bytes
}

/// Requires `decode` to return `expected` for `encoded`, and no other value for any mutation.
fn check_mutations<T: PartialEq>(
    encoded: &[u8],
    expected: T,
    decode: impl Fn(&[u8]) -> Result<T, FrameError>,
) {
    assert!(decode(encoded).as_ref() == Ok(&expected));
    let mut rejected_count = 0;
    for seed in 0..CASE_COUNT {
        match decode(&mutate_bytes(encoded, &mut Rng::with_seed(seed))) {
            // Only padding changed.
            Ok(value) => assert!(value == expected, "seed {seed}"),
            Err(error) => {
                assert_eq!(error, FrameError::Invalid, "seed {seed}");
                rejected_count += 1;
            }
        }
    }
    assert!(rejected_count > CASE_COUNT / 2);
}

#[test]
fn batch_decoder_accepts_no_changed_batch() {
    let (hasher, (_, entries)) = (BlockHasher::new(ChecksumKey(5)), build_entries());
    let mut builder = BatchBuilder::default();
    for entry in &entries {
        builder.add_entry(&hasher, entry, Bytes::copy_from_slice(entry.get_data()));
    }
    let start = LogCursor { position: 1 << 62, digest: u128::MAX };
    let (buffers, end) = builder.finish_batch(&hasher, start, u64::MAX, u64::MAX);
    let batch = buffers.concat();
    assert_eq!(BatchHeader::decode_header(&UNKEYED_HASHER, &batch), Err(FrameError::Invalid));
    check_mutations(&batch, (end, entries), |bytes| {
        let (header, end) = BatchHeader::decode_header(&hasher, bytes)?;
        Ok((end, header.decode_entries(&hasher, bytes)?))
    });
}

#[test]
fn checkpoint_decoder_accepts_no_changed_checkpoint() {
    let identity = NodeIdentity { cluster: ClusterId(1), node: "node".parse().unwrap() };
    let label =
        DiskLabel { identity, disk_id: DiskId(2), digest_key: ChecksumKey(3), log_bytes: 4096 };
    let replicas = vec![StoredReplica::from(build_entries().0); 2];
    let mut header = CheckpointHeader::new(label, Stamp::default());
    let (frames, digests): (Vec<_>, Vec<_>) =
        replicas.iter().map(StoredReplica::encode_frame).unzip();
    frames.iter().zip(digests).for_each(|(pages, digest)| header.add_frame(pages.len(), digest));
    let file = [header.encode_header(), frames.concat().into()].concat();
    check_mutations(&file, (header, replicas), |bytes| {
        let header = CheckpointHeader::decode_header(bytes)?;
        header.decode_replicas(bytes).map(|replicas| (header, replicas))
    });
}

/// The digest keeps most mutations from the MessagePack decoder, so this one bypasses it.
#[test]
fn malformed_payload_is_an_unsupported_format() {
    let payload = rmp_serde::to_vec(&Vec::<StoredEntry>::from_domain(&build_entries().1)).unwrap();
    let results = (0..CASE_COUNT).map(|seed| {
        frame::take_value::<Vec<StoredEntry>>(
            &mut &mutate_bytes(&payload, &mut Rng::with_seed(seed))[..],
        )
    });
    let errors: Vec<_> = results.filter_map(Result::err).collect();
    assert!(!errors.is_empty());
    assert!(errors.iter().all(|error| matches!(error, FrameError::Unsupported(_))));
}

#[test]
fn frame_of_a_later_version_is_not_taken_for_damage() {
    let version = frame::MAX_READABLE_VERSION + 1;
    let (bytes, _) = frame::encode_frame(&UNKEYED_HASHER, b"MVOLCKPT", version, &[]);
    let error = CheckpointHeader::decode_header(&bytes).unwrap_err();
    assert!(error.to_string().contains(&format!("format version {version}")), "{error}");
}
