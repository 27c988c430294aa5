//! The last acknowledged position of each volume of a gateway, kept outside its process.
//!
//! If the gateway crashes and every disk that stored a write returns without it, this is the only
//! evidence of that write. Each position is written to a runtime file before the client's reply, and
//! copied to a durable file in the background, so that no request waits for the host's disk.
//!
//! Any position that was ever acknowledged is a valid floor. So a missing, old or invalid entry only
//! loses evidence, and no error here stops I/O.

use std::{
    collections::HashMap,
    fs::{self, File, OpenOptions},
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use mirrorvol_core::{
    counter::Sequence,
    id::VolumeId,
    lineage::{GenerationId, Position},
};
use mirrorvol_wire::durable_file;
use parking_lot::Mutex;
use twox_hash::XxHash3_128;

const FILE_NAME: &str = "floors";
const FILE_MODE: u32 = 0o600;
/// Divides the sector size. An entry has the little-endian volume id (8 bytes), sequence (8) and
/// generation id (16), then the XXH3-128 digest of those, then zeros. A free slot is all zeros.
const ENTRY_BYTES: usize = 64;
const COPY_INTERVAL: Duration = Duration::from_secs(1);

fn encode_entry(volume: VolumeId, position: Position) -> [u8; ENTRY_BYTES] {
    let mut entry = [0; ENTRY_BYTES];
    entry[..8].copy_from_slice(&volume.0.to_le_bytes());
    entry[8..16].copy_from_slice(&position.sequence.0.to_le_bytes());
    entry[16..32].copy_from_slice(&position.generation.0.to_le_bytes());
    let digest = XxHash3_128::oneshot(&entry[..32]);
    entry[32..48].copy_from_slice(&digest.to_le_bytes());
    entry
}

fn decode_entry(entry: &[u8]) -> Option<(VolumeId, Position)> {
    let (volume, rest) = entry.split_first_chunk()?;
    let (sequence, rest) = rest.split_first_chunk()?;
    let volume = VolumeId(u64::from_le_bytes(*volume));
    let position = Position {
        generation: GenerationId(u128::from_le_bytes(*rest.first_chunk()?)),
        sequence: Sequence(u64::from_le_bytes(*sequence)),
    };
    (encode_entry(volume, position) == entry).then_some((volume, position))
}

fn read_table(path: &Path) -> Vec<u8> {
    fs::read(path).unwrap_or_else(|error| {
        if error.kind() != ErrorKind::NotFound {
            tracing::error!(?path, %error, "cannot read the acknowledged positions");
        }
        Vec::new()
    })
}

/// Logs the first of consecutive failures.
fn report_write_result(path: &Path, result: io::Result<()>, is_failing: &mut bool) {
    if let (false, Err(error)) = (std::mem::replace(is_failing, result.is_err()), result) {
        tracing::error!(?path, %error, "cannot save the acknowledged positions");
    }
}

struct RuntimeFile {
    path: PathBuf,
    file: File,
    is_failing: bool,
}

impl RuntimeFile {
    fn open(path: PathBuf) -> Option<Self> {
        let mut options = OpenOptions::new();
        let result = options.write(true).create(true).truncate(false).mode(FILE_MODE).open(&path);
        let file = result.map_err(|error| report_write_result(&path, Err(error), &mut false));
        Some(Self { file: file.ok()?, path, is_failing: false })
    }
}

#[derive(Default)]
struct Table {
    content: Vec<u8>,
    /// The offset of each volume's entry in `content`.
    offsets: HashMap<VolumeId, usize>,
    free_offsets: Vec<usize>,
    runtime_file: Option<RuntimeFile>,
}

impl Table {
    fn find_floor(&self, volume: VolumeId) -> Option<Position> {
        Some(decode_entry(&self.content[*self.offsets.get(&volume)?..][..ENTRY_BYTES])?.1)
    }

    fn save_floor(&mut self, volume: VolumeId, position: Position) {
        let allocate_slot = || self.free_offsets.pop().unwrap_or(self.content.len());
        let offset = *self.offsets.entry(volume).or_insert_with(allocate_slot);
        self.write_entry(offset, encode_entry(volume, position));
    }

    fn write_entry(&mut self, offset: usize, entry: [u8; ENTRY_BYTES]) {
        self.content.resize(self.content.len().max(offset + ENTRY_BYTES), 0);
        self.content[offset..][..ENTRY_BYTES].copy_from_slice(&entry);
        if let Some(RuntimeFile { path, file, is_failing }) = &mut self.runtime_file {
            report_write_result(path, file.write_all_at(&entry, offset as u64), is_failing);
        }
    }
}

pub struct SavedFloors {
    table: Mutex<Table>,
    durable_path: PathBuf,
}

impl SavedFloors {
    /// No other process may use the directories. `runtime_dir` should be in memory, as `/run` is.
    pub fn open(runtime_dir: Option<&Path>, state_dir: &Path) -> Self {
        let mut table = Table::default();
        if let Some(path) = runtime_dir.map(|directory| directory.join(FILE_NAME)) {
            // The entries keep their slots, so that a crash during the start loses none.
            table.content = read_table(&path);
            table.content.truncate(table.content.len() / ENTRY_BYTES * ENTRY_BYTES);
            for (index, entry) in table.content.chunks(ENTRY_BYTES).enumerate() {
                match decode_entry(entry) {
                    Some((volume, _)) => _ = table.offsets.insert(volume, index * ENTRY_BYTES),
                    None => table.free_offsets.push(index * ENTRY_BYTES),
                }
            }
            table.runtime_file = RuntimeFile::open(path);
        }
        let durable_path = state_dir.join(FILE_NAME);
        let durable_content = read_table(&durable_path);
        for (volume, position) in durable_content.chunks(ENTRY_BYTES).filter_map(decode_entry) {
            if table.find_floor(volume).is_none_or(|floor| floor.sequence < position.sequence) {
                table.save_floor(volume, position);
            }
        }
        Self { table: Mutex::new(table), durable_path }
    }

    pub(crate) fn find_floor(&self, volume: VolumeId) -> Option<Position> {
        self.table.lock().find_floor(volume)
    }

    pub(crate) fn save_floor(&self, volume: VolumeId, position: Position) {
        self.table.lock().save_floor(volume, position);
    }

    /// Removes the entry unless it has changed from `position`, which the record has made redundant.
    pub(crate) fn remove_floor(&self, volume: VolumeId, position: Position) {
        let table = &mut *self.table.lock();
        if table.find_floor(volume) == Some(position)
            && let Some(offset) = table.offsets.remove(&volume)
        {
            table.write_entry(offset, [0; ENTRY_BYTES]);
            table.free_offsets.push(offset);
        }
    }

    /// Keeps the durable file at most `COPY_INTERVAL`, and the duration of a sync, behind.
    pub async fn copy_periodically(self: Arc<Self>) {
        let (mut stored, mut is_failing) = (Vec::new(), false);
        loop {
            tokio::time::sleep(COPY_INTERVAL).await;
            let content = self.table.lock().content.clone();
            if content == stored {
                continue;
            }
            let path = self.durable_path.clone();
            let write_file = move || durable_file::replace_file(&path, &content).map(|()| content);
            let Ok(result) = tokio::task::spawn_blocking(write_file).await else { return };
            let result = result.map(|content| stored = content);
            report_write_result(&self.durable_path, result, &mut is_failing);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_position(sequence: u64) -> Position {
        Position { generation: GenerationId(7), sequence: Sequence(sequence) }
    }

    #[test]
    #[should_panic(expected = "the durable entry replaced a later runtime entry")]
    fn runtime_entry_outlasts_a_durable_entry_from_before_a_promotion() {
        let [runtime_dir, state_dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open_floors = || SavedFloors::open(Some(runtime_dir.path()), state_dir.path());
        let expected = Position { generation: GenerationId(8), sequence: Sequence(1) };
        open_floors().save_floor(VolumeId(1), expected);
        let former_entry = encode_entry(VolumeId(1), build_position(50));
        fs::write(state_dir.path().join(FILE_NAME), former_entry).unwrap();
        let actual = open_floors().find_floor(VolumeId(1));
        assert_eq!(actual, Some(expected), "the durable entry replaced a later runtime entry");
    }

    #[test]
    fn reopened_table_has_the_valid_entries_and_reuses_the_other_slots() {
        let [runtime_dir, state_dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open_floors = || SavedFloors::open(Some(runtime_dir.path()), state_dir.path());
        let floors = open_floors();
        (1..=3).for_each(|id| floors.save_floor(VolumeId(id), build_position(id)));
        (1..=2).for_each(|id| floors.remove_floor(VolumeId(id), build_position(2)));
        let path = runtime_dir.path().join(FILE_NAME);
        let mut content = fs::read(&path).unwrap();
        content[2 * ENTRY_BYTES + 9] ^= 1;
        fs::write(&path, content).unwrap();

        (4..=5).for_each(|id| open_floors().save_floor(VolumeId(id), build_position(id)));
        let actual = [1, 2, 3, 4, 5].map(|id| open_floors().find_floor(VolumeId(id)));
        assert_eq!(
            actual,
            [Some(1), None, None, Some(4), Some(5)].map(|it| it.map(build_position))
        );
        assert_eq!(fs::read(&path).unwrap().len(), 3 * ENTRY_BYTES);
    }
}
