//! Decides, sector by sector, whether a read returned what may legally be there.
//!
//! Each written block has a list of candidates: the writes whose data a read that starts now may
//! return. A read may also return any write that starts while it runs. One rule removes candidates:
//! an operation that wrote or observed write W on a sector proves that every other write which was
//! acknowledged before the operation started is gone from that sector.
//!
//! So overlapping writes may land in any order, but must then stay in it. A write that was never
//! acknowledged remains a candidate forever. A resent write may be applied several times before its
//! acknowledgement, and never after it. Memory is proportional to the number of written blocks.

use std::{collections::BTreeMap, ops::Range};

use smallvec::{SmallVec, smallvec};

use crate::sector::{SECTOR_BYTES, SectorLabel};

pub const BLOCK_BYTES: u64 = 4096;
const SECTORS_PER_BLOCK: u64 = BLOCK_BYTES / SECTOR_BYTES as u64;
/// Stands for the content from before the first write.
const INITIAL_WRITE_ID: u64 = 0;
const UNACKNOWLEDGED: u64 = u64::MAX;

/// What a sector holds until it is first written.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum InitialContent {
    /// Anything but this run's data. Such sectors are counted as unverified.
    Unknown,
    Zeros,
    /// The data of [`Verifier::generate_prefill`].
    Prefilled,
}

#[derive(Clone, Copy, Debug)]
struct Candidate {
    /// The logical time at which the write started.
    write_id: u64,
    acknowledged_at: u64,
    sector_mask: u8,
}

type Candidates = SmallVec<[Candidate; 1]>;

const INITIAL_CANDIDATE: Candidate =
    Candidate { write_id: INITIAL_WRITE_ID, acknowledged_at: 0, sector_mask: u8::MAX };

/// A started write. Dropping it leaves its outcome unknown.
pub struct PendingWrite {
    write_id: u64,
    sectors: Range<u64>,
}

pub struct PendingRead {
    started_at: u64,
    sectors: Range<u64>,
    /// The candidates of each block when the read started.
    snapshot: SmallVec<[Candidates; 1]>,
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error(
    "the sector at offset {offset_bytes} holds {actual}; expected one of writes {expected:?} (0 is the initial content)"
)]
pub struct WrongAnswer {
    pub offset_bytes: u64,
    pub expected: Vec<u64>,
    pub actual: SectorContent,
}

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum SectorContent {
    #[error("zeros")]
    Zeros,
    #[error("write {0}")]
    Write(u64),
    #[error("data of volume {volume_index}, sector {sector_index}")]
    Misdirected { volume_index: u64, sector_index: u64 },
    #[error("a corrupted copy of write {0}")]
    Corrupted(u64),
    #[error("data that this run did not write")]
    Foreign,
}

/// The history of one volume. Offsets and lengths are multiples of 512 bytes.
pub struct Verifier {
    run_id: u64,
    volume_index: u64,
    initial_content: InitialContent,
    clock: u64,
    /// Not a hash map, because growing one would stall the load generator.
    blocks: BTreeMap<u64, Candidates>,
    /// The sectors of each trim, by its write id. A trim is a write of zeros.
    trims: BTreeMap<u64, Range<u64>>,
    change_count_start: u64,
    changed_block_count: u64,
    acknowledged_write_count: u64,
    unverified_sector_count: u64,
}

fn get_sectors(offset_bytes: u64, length_bytes: u32) -> Range<u64> {
    let (sector_bytes, length_bytes) = (SECTOR_BYTES as u64, u64::from(length_bytes));
    assert!(
        (offset_bytes | length_bytes).is_multiple_of(sector_bytes),
        "offset_bytes={offset_bytes} and length_bytes={length_bytes} must be multiples of 512"
    );
    offset_bytes / sector_bytes..(offset_bytes + length_bytes) / sector_bytes
}

/// Yields each block that `sectors` touches, with the touched sectors' indexes.
fn split_into_blocks(sectors: &Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> + use<> {
    let Range { start, end } = *sectors;
    (start / SECTORS_PER_BLOCK..end.div_ceil(SECTORS_PER_BLOCK)).map(move |block| {
        (block, start.max(block * SECTORS_PER_BLOCK)..end.min((block + 1) * SECTORS_PER_BLOCK))
    })
}

fn get_sector_mask(sectors: Range<u64>) -> u8 {
    sectors.fold(0, |mask, sector| mask | 1 << (sector % SECTORS_PER_BLOCK))
}

/// Applies the module's rule for an operation that started at `started_at`.
fn remove_superseded(candidates: &mut Candidates, sector_mask: u8, write_id: u64, started_at: u64) {
    candidates.retain(|candidate| {
        if candidate.write_id != write_id && candidate.acknowledged_at < started_at {
            candidate.sector_mask &= !sector_mask;
        }
        candidate.sector_mask != 0
    });
    if candidates.len() == 1 {
        candidates.shrink_to_fit();
    }
}

impl Verifier {
    /// `run_id` is random, and `volume_index` is unique among the verifiers that share it.
    pub fn new(run_id: u64, volume_index: u64, initial_content: InitialContent) -> Self {
        Self {
            run_id,
            volume_index,
            initial_content,
            clock: 0,
            blocks: BTreeMap::new(),
            trims: BTreeMap::new(),
            change_count_start: 0,
            changed_block_count: 0,
            acknowledged_write_count: 0,
            unverified_sector_count: 0,
        }
    }

    pub fn generate_prefill(&self, offset_bytes: u64, length_bytes: u32) -> Vec<u8> {
        self.generate_data(get_sectors(offset_bytes, length_bytes), INITIAL_WRITE_ID)
    }

    /// Returns the data to write.
    pub fn begin_write(&mut self, offset_bytes: u64, length_bytes: u32) -> (PendingWrite, Vec<u8>) {
        let write = self.add_candidates(offset_bytes, length_bytes);
        let data = self.generate_data(write.sectors.clone(), write.write_id);
        (write, data)
    }

    pub fn begin_trim(&mut self, offset_bytes: u64, length_bytes: u32) -> PendingWrite {
        let trim = self.add_candidates(offset_bytes, length_bytes);
        self.trims.insert(trim.write_id, trim.sectors.clone());
        trim
    }

    fn add_candidates(&mut self, offset_bytes: u64, length_bytes: u32) -> PendingWrite {
        let write_id = self.advance_clock();
        let sectors = get_sectors(offset_bytes, length_bytes);
        for (block, block_sectors) in split_into_blocks(&sectors) {
            let candidates =
                self.blocks.entry(block).or_insert_with(|| smallvec![INITIAL_CANDIDATE]);
            if candidates.iter().all(|candidate| candidate.write_id <= self.change_count_start) {
                self.changed_block_count += 1;
            }
            let sector_mask = get_sector_mask(block_sectors);
            candidates.push(Candidate { write_id, acknowledged_at: UNACKNOWLEDGED, sector_mask });
        }
        PendingWrite { write_id, sectors }
    }

    pub fn acknowledge_write(&mut self, PendingWrite { write_id, sectors }: PendingWrite) {
        let now = self.advance_clock();
        self.acknowledged_write_count += 1;
        for (block, block_sectors) in split_into_blocks(&sectors) {
            let candidates = self.blocks.get_mut(&block).expect("begin_write inserted the block");
            let candidate = candidates.iter_mut().find(|candidate| candidate.write_id == write_id);
            candidate.expect("an unacknowledged write stays a candidate").acknowledged_at = now;
            remove_superseded(candidates, get_sector_mask(block_sectors), write_id, write_id);
        }
    }

    pub fn begin_read(&mut self, offset_bytes: u64, length_bytes: u32) -> PendingRead {
        let sectors = get_sectors(offset_bytes, length_bytes);
        let snapshot = split_into_blocks(&sectors)
            .map(|(block, _)| {
                self.blocks.get(&block).cloned().unwrap_or(smallvec![INITIAL_CANDIDATE])
            })
            .collect();
        PendingRead { started_at: self.advance_clock(), sectors, snapshot }
    }

    pub fn verify_read(&mut self, read: PendingRead, data: &[u8]) -> Result<(), WrongAnswer> {
        let data = data.as_chunks::<SECTOR_BYTES>().0;
        assert_eq!(
            data.len() as u64,
            read.sectors.end - read.sectors.start,
            "sector count of data"
        );
        for ((block, block_sectors), snapshot) in
            split_into_blocks(&read.sectors).zip(&read.snapshot)
        {
            for sector_index in block_sectors {
                let sector_mask = get_sector_mask(sector_index..sector_index + 1);
                let expected = snapshot
                    .iter()
                    .filter(|candidate| candidate.sector_mask & sector_mask != 0)
                    .map(|candidate| candidate.write_id);
                let actual = self.identify_content(
                    sector_index,
                    &data[(sector_index - read.sectors.start) as usize],
                );
                // Zeros do not identify their trim, so they remove no candidate.
                if actual == SectorContent::Zeros
                    && (expected.clone().any(|id| self.trims.contains_key(&id))
                        || (self.trims.range(read.started_at..))
                            .any(|(_, sectors)| sectors.contains(&sector_index)))
                {
                    continue;
                }
                let is_legal = |write_id: &u64| {
                    *write_id > read.started_at || expected.clone().any(|id| id == *write_id)
                };
                let Some(write_id) = self.get_write_id(actual).filter(is_legal) else {
                    let offset_bytes = sector_index * SECTOR_BYTES as u64;
                    return Err(WrongAnswer { offset_bytes, expected: expected.collect(), actual });
                };
                if write_id == INITIAL_WRITE_ID && self.initial_content == InitialContent::Unknown {
                    self.unverified_sector_count += 1;
                }
                let has_alternative = expected.clone().any(|id| id != write_id);
                if has_alternative && let Some(candidates) = self.blocks.get_mut(&block) {
                    remove_superseded(candidates, sector_mask, write_id, read.started_at);
                }
            }
        }
        Ok(())
    }

    /// Returns the byte ranges of all blocks that any write has touched, merged and in order.
    pub fn get_written_ranges(&self) -> Vec<Range<u64>> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for offset_bytes in self.blocks.keys().map(|block| block * BLOCK_BYTES) {
            match ranges.last_mut() {
                Some(range) if range.end == offset_bytes => range.end += BLOCK_BYTES,
                _ => ranges.push(offset_bytes..offset_bytes + BLOCK_BYTES),
            }
        }
        ranges
    }

    /// Returns the size of the distinct blocks that were written since the previous call.
    pub fn take_changed_bytes(&mut self) -> u64 {
        self.change_count_start = self.clock;
        std::mem::take(&mut self.changed_block_count) * BLOCK_BYTES
    }

    pub fn get_acknowledged_write_count(&self) -> u64 {
        self.acknowledged_write_count
    }

    pub fn get_unverified_sector_count(&self) -> u64 {
        self.unverified_sector_count
    }

    fn advance_clock(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    fn generate_data(&self, sectors: Range<u64>, write_id: u64) -> Vec<u8> {
        let mut data = vec![0; (sectors.end - sectors.start) as usize * SECTOR_BYTES];
        for (sector, sector_index) in data.as_chunks_mut().0.iter_mut().zip(sectors) {
            SectorLabel {
                run_id: self.run_id,
                volume_index: self.volume_index,
                sector_index,
                write_id,
            }
            .fill_sector(sector);
        }
        data
    }

    fn identify_content(&self, sector_index: u64, sector: &[u8; SECTOR_BYTES]) -> SectorContent {
        let label = SectorLabel::decode(sector);
        if *sector == [0; SECTOR_BYTES] {
            SectorContent::Zeros
        } else if label.run_id != self.run_id {
            SectorContent::Foreign
        } else if !label.matches_sector(sector) {
            SectorContent::Corrupted(label.write_id)
        } else if (label.volume_index, label.sector_index) != (self.volume_index, sector_index) {
            SectorContent::Misdirected {
                volume_index: label.volume_index,
                sector_index: label.sector_index,
            }
        } else {
            SectorContent::Write(label.write_id)
        }
    }

    fn get_write_id(&self, content: SectorContent) -> Option<u64> {
        match (content, self.initial_content) {
            (SectorContent::Write(write_id), _) => Some(write_id),
            (SectorContent::Zeros, InitialContent::Zeros | InitialContent::Unknown)
            | (SectorContent::Foreign, InitialContent::Unknown) => Some(INITIAL_WRITE_ID),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests;
