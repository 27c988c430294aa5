//! Self-describing sectors.
//!
//! A sector is a pure function of its [`SectorLabel`], so no written data has to be kept. Its first
//! 32 bytes hold the label, masked with the next 32 so that it does not compress. The rest is a
//! pseudorandom stream seeded by the label.

use twox_hash::XxHash3_128;

pub const SECTOR_BYTES: usize = 512;
const LABEL_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SectorLabel {
    pub run_id: u64,
    pub volume_index: u64,
    pub sector_index: u64,
    pub write_id: u64,
}

impl SectorLabel {
    pub fn fill_sector(self, sector: &mut [u8; SECTOR_BYTES]) {
        let label = [self.run_id, self.volume_index, self.sector_index, self.write_id]
            .map(u64::to_le_bytes);
        let label = label.as_flattened();
        let (header, stream) = sector.split_at_mut(LABEL_BYTES);
        fastrand::Rng::with_seed(XxHash3_128::oneshot(label) as u64).fill(stream);
        for index in 0..LABEL_BYTES {
            header[index] = label[index] ^ stream[index];
        }
    }

    /// Returns the label that `sector` claims. Any bytes decode to some label.
    pub fn decode(sector: &[u8; SECTOR_BYTES]) -> Self {
        let words = sector.as_chunks::<8>().0;
        let [run_id, volume_index, sector_index, write_id] = std::array::from_fn(|index| {
            u64::from_le_bytes(words[index]) ^ u64::from_le_bytes(words[index + LABEL_BYTES / 8])
        });
        Self { run_id, volume_index, sector_index, write_id }
    }

    pub fn matches_sector(self, sector: &[u8; SECTOR_BYTES]) -> bool {
        let mut expected = [0; SECTOR_BYTES];
        self.fill_sector(&mut expected);
        expected == *sector
    }
}
