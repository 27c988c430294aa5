//! The old content of a clone's blocks that its layer could not fill before a client's write.
//!
//! Invariant: a snapshot never saves the zeros of such a block, since they may stand for the parent's
//! content. The block is lost like any other while its cause is unreadable, and is filled otherwise.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{
    block_read::Contents, copy_obstacles::Claims, held_writes::HeldWrites, operations::SnapshotIo,
};
use crate::{block::ZERO_BLOCK, coordinator::interface::IoError};

/// Returns the blocks of the clone's map that have prevented a fill of a claimed block, in ascending
/// order. The copy reads them after the claimed blocks, and so asks the same replicas.
pub fn list_clone_map_blocks(held: &mut HeldWrites, claims: &Claims) -> Vec<u64> {
    let mut map_blocks = Vec::new();
    for (serial, blocks) in claims {
        let Some(write) = held.find_write(*serial) else { continue };
        let causes = write.unfilled_blocks.range(blocks.clone());
        map_blocks.extend(causes.filter(|(block, cause)| block != cause).map(|(_, &cause)| cause));
    }
    map_blocks.sort_unstable();
    map_blocks.dedup();
    map_blocks
}

/// `contents` has the claimed blocks, and then `map_blocks`. Returns the claimed ones, of which the
/// unfilled zero blocks are lost. Fails the write of such a block if its cause is readable again.
pub fn discard_unfilled_zeros(
    io: &mut SnapshotIo,
    held: &mut HeldWrites,
    claims: &Claims,
    map_blocks: &[u64],
    mut contents: Contents,
) -> Contents {
    let map_contents = contents.split_off(contents.len() - map_blocks.len());
    let map_contents: BTreeMap<u64, Option<Bytes>> =
        map_blocks.iter().copied().zip(map_contents).collect();
    let claimed = claims.iter().flat_map(|(serial, it)| it.clone().map(|it| (*serial, it)));
    for ((serial, block), content) in claimed.zip(&mut contents) {
        let cause = held.find_write(serial).and_then(|write| write.unfilled_blocks.get(&block));
        let Some(cause) = cause.filter(|_| content.as_deref() == Some(&ZERO_BLOCK)) else {
            continue;
        };
        match map_contents.get(cause) {
            Some(None) => *content = None,
            _ => held.fail_write(io, serial, &IoError::Corrupt { block }),
        }
    }
    contents
}
