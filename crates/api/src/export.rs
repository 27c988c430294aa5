//! The stream of a replica export.
//!
//! Each frame is a 4-byte big-endian length and that many bytes of MessagePack. The stream starts
//! with `Start`, continues in ascending offsets, and ends with `End` or `Failed`. A stream without
//! `End` is incomplete. Bytes that no `Data` frame covers are zero.

use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};

const LENGTH_BYTES: usize = size_of::<u32>();
const MAX_FRAME_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ExportFrame {
    /// `warning` says why the image may not be a state that the volume ever had.
    Start {
        size_bytes: u64,
        warning: Option<String>,
    },
    /// Verified against the replica's checksums.
    Data {
        offset_bytes: u64,
        data: Bytes,
    },
    /// The block at this offset does not match its checksum. No `Data` frame covers it.
    Corrupt {
        offset_bytes: u64,
    },
    /// This replica's copy of a block whose valid copies disagreed. It may be old.
    Conflicting {
        offset_bytes: u64,
        data: Bytes,
    },
    /// Everything before this offset has been sent.
    Progress {
        offset_bytes: u64,
    },
    Failed {
        message: String,
    },
    End,
}

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("export frame of {0} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes")]
    TooLong(usize),
    #[error("malformed export frame: {0}")]
    Malformed(#[from] rmp_serde::decode::Error),
}

impl ExportFrame {
    pub fn encode_frame(&self) -> Bytes {
        let mut bytes = vec![0; LENGTH_BYTES];
        rmp_serde::encode::write_named(&mut bytes, self).expect("a Vec accepts every write");
        let length = u32::try_from(bytes.len() - LENGTH_BYTES).expect("frames are below 4 GiB");
        bytes[..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
        bytes.into()
    }

    /// Removes the first frame from `buffer`, or returns `None` if it is incomplete.
    pub fn decode_frame(buffer: &mut BytesMut) -> Result<Option<Self>, FrameError> {
        let Some((length, rest)) = buffer.split_first_chunk() else { return Ok(None) };
        let length = u32::from_be_bytes(*length) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(FrameError::TooLong(length));
        }
        let Some(body) = rest.get(..length) else { return Ok(None) };
        let frame = rmp_serde::from_slice(body)?;
        buffer.advance(LENGTH_BYTES + length);
        Ok(Some(frame))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_decode_from_single_byte_chunks() {
        let data = Bytes::from_static(b"block");
        let expected = [ExportFrame::Data { offset_bytes: 4096, data }, ExportFrame::End];
        let (mut buffer, mut decoded) = (BytesMut::new(), Vec::new());
        for byte in expected.iter().flat_map(ExportFrame::encode_frame) {
            buffer.extend([byte]);
            decoded.extend(ExportFrame::decode_frame(&mut buffer).unwrap());
        }
        assert_eq!(decoded, expected);
    }

    #[test]
    fn oversized_frame_is_refused() {
        let result = ExportFrame::decode_frame(&mut BytesMut::from(&[0xff; 4][..]));
        assert!(matches!(result, Err(FrameError::TooLong(_))));
    }
}
