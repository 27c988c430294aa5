//! Verifies the checksums of writes before they reach the node, on the thread that received them.
//!
//! Invariant: the node skips its own verification only for a write that was verified with the key
//! of its replica.

use std::{
    collections::BTreeMap,
    hash::{Hash, Hasher},
};

use crate::{
    block::{BlockHasher, ChecksumKey},
    id::VolumeId,
    message::{OwnerRequest, Request},
    replica::{Content, Write},
    store::StagedBlocks,
};

/// Sessions that end without a `Close` leave their keys behind. At this count all are dropped.
const MAX_KEY_COUNT: usize = 16 << 10;

#[derive(Clone, Hash)]
pub struct CheckedRequest {
    pub(super) request: Request,
    /// The request is a write whose blocks match their checksums under this key.
    pub(super) verified_key: Option<ChecksumKey>,
    pub staged: Option<StagedBlocks>,
}

impl From<Request> for CheckedRequest {
    fn from(request: Request) -> Self {
        Self { request, verified_key: None, staged: None }
    }
}

/// It takes each volume's key from the last `Open`, which the node may have refused.
#[derive(Clone, Default)]
pub struct WriteVerifier(BTreeMap<VolumeId, (ChecksumKey, BlockHasher)>);

/// The keys change no reply, so the model checker does not distinguish states by them.
impl Hash for WriteVerifier {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl WriteVerifier {
    pub fn check_request(&mut self, request: Request) -> CheckedRequest {
        let Request::Owner { volume: id, body, .. } = &request else { return request.into() };
        let mut verified_key = None;
        match body {
            OwnerRequest::Open { volume, .. } => {
                if self.0.len() >= MAX_KEY_COUNT {
                    self.0.clear();
                }
                self.0.insert(*id, (volume.checksum_key, BlockHasher::new(volume.checksum_key)));
            }
            OwnerRequest::Close => _ = self.0.remove(id),
            OwnerRequest::Write { write, .. } => {
                let entry = self.0.get(id).filter(|(_, hasher)| has_valid_blocks(write, hasher));
                verified_key = entry.map(|&(key, _)| key);
            }
            _ => {}
        }
        CheckedRequest { request, verified_key, staged: None }
    }
}

pub(super) fn has_valid_blocks(write: &Write, hasher: &BlockHasher) -> bool {
    let Content::Data(blocks) = &write.content else { return true };
    blocks.has_block_count(write.extent.block_count)
        && blocks.find_mismatches(hasher, write.extent.to_range()).is_empty()
}
