//! Assembles the data of one read from the answers of several members.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::block::{BLOCK_BYTES, BlockHasher, Blocks, Checksum};

#[derive(Clone, Default, Hash)]
pub struct ReadAssembly {
    /// Empty until an answer has an invalid block.
    data: Vec<u8>,
    /// The blocks that are invalid in every answer so far, with the checksum and data of each.
    missing_blocks: BTreeMap<u64, Vec<(Checksum, Bytes)>>,
}

impl ReadAssembly {
    pub fn get_missing_block(&self) -> Option<u64> {
        self.missing_blocks.keys().next().copied()
    }

    /// Returns the data once all of it is valid. `unusable_blocks`, a subset of `invalid_blocks`,
    /// stay missing whatever their checksums say.
    pub fn add_answer(
        &mut self,
        hasher: &BlockHasher,
        first_block: u64,
        blocks: &Blocks,
        invalid_blocks: &[u64],
        unusable_blocks: &[u64],
    ) -> Option<Bytes> {
        if invalid_blocks.is_empty() {
            return Some(blocks.to_data());
        }
        if self.data.is_empty() {
            self.data = blocks.to_data().into();
            self.missing_blocks = invalid_blocks.iter().map(|&block| (block, Vec::new())).collect();
        }
        let answers = (first_block..).zip(blocks.iter());
        for ((block, (checksum, data)), output) in
            answers.zip(self.data.chunks_exact_mut(BLOCK_BYTES))
        {
            let valid_data = match self.missing_blocks.get_mut(&block) {
                _ if !invalid_blocks.contains(&block) => Some(data),
                Some(copies) if !unusable_blocks.contains(&block) => {
                    let copy = (checksum, Bytes::copy_from_slice(data));
                    if !copies.contains(&copy) {
                        copies.push(copy);
                    }
                    find_matching_data(hasher, block, copies)
                }
                _ => None,
            };
            if let Some(valid_data) = valid_data {
                output.copy_from_slice(valid_data);
                self.missing_blocks.remove(&block);
            }
        }
        self.missing_blocks.is_empty().then(|| std::mem::take(&mut self.data).into())
    }
}

/// Finds the data of a member that lost its checksum, if it matches the checksum of a member that
/// lost its data. A zero checksum on an invalid block proves nothing.
fn find_matching_data<'a>(
    hasher: &BlockHasher,
    block: u64,
    copies: &'a [(Checksum, Bytes)],
) -> Option<&'a [u8]> {
    let candidates = copies.iter().filter(|(checksum, _)| *checksum == Checksum::LOST);
    candidates.map(|(_, data)| &data[..]).find(|data| {
        let actual = hasher.compute_checksum(block, data);
        actual != Checksum::ZERO && copies.iter().any(|&(expected, _)| expected == actual)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::ChecksumKey;

    #[test]
    fn data_without_a_checksum_is_valid_only_with_the_checksum_of_another_member() {
        let hasher = BlockHasher::new(ChecksumKey(1));
        let [current, old, corrupt] = [1, 2, 3].map(|byte| [byte; BLOCK_BYTES]);
        let mut assembly = ReadAssembly::default();
        let mut add_copy = |checksum, data: &[u8]| {
            assembly.add_answer(&hasher, 7, &Blocks::from_iter([(checksum, data)]), &[7], &[])
        };
        assert_eq!(add_copy(Checksum::LOST, &old), None);
        assert_eq!(add_copy(Checksum::LOST, &current), None);
        assert_eq!(add_copy(hasher.compute_checksum(7, &current), &corrupt).unwrap(), current[..]);
    }
}
