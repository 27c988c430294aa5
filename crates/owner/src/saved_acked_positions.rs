//! The last acknowledged position of each volume of a gateway, kept outside its process.
//!
//! If the gateway crashes and every disk that stored a write returns without it, this is the only
//! evidence of that write. Each position is written to a runtime file before the client's reply, and
//! copied to a durable file in the background, so that no request waits for the host's disk.
//!
//! Both files have preallocated space. Any position that was ever acknowledged is a valid acked
//! position, so a failed write only loses evidence: it is reported, and stops no I/O. An unreadable file stops the start, since the gateway would report
//! that it has no acked position.
//!
//! The durable file has a random id, which each generation stores. A missing or incomplete file gets a
//! new id, so that the lack of an acked position in it proves nothing about earlier generations. So
//! does a file that a failed copy has left outdated.

use std::{
    collections::HashMap,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use mirrorvol_core::{
    counter::{Epoch, Sequence},
    id::{AckedPositionFileId, MAX_NAME_LENGTH, Name, VolumeId},
    lineage::GenerationId,
    saved_acked_position::SavedAckedPosition,
};
use mirrorvol_wire::{credentials::generate_random_bytes, durable_file};
use parking_lot::Mutex;
use prometheus_client::{metrics::gauge::Gauge, registry::Registry};
use twox_hash::XxHash3_128;

const FILE_NAME: &str = "floors";
/// Each file has space for this many bytes, or for twice its entries.
const MIN_CAPACITY_BYTES: usize = 256 * ENTRY_BYTES;
/// Divides the sector size. An entry has the little-endian generation id (16 bytes), seven fields of
/// 8 bytes, the zero-padded name, `last_forced_id` or zeros (16 bytes), and the XXH3-128 digest of those.
/// A free slot is all zeros.
const ENTRY_BYTES: usize = 256;
const NAME_OFFSET: usize = 72;
const FORCED_ID_OFFSET: usize = 224;
const DIGEST_OFFSET: usize = 240;
const _: () = assert!(NAME_OFFSET + MAX_NAME_LENGTH <= FORCED_ID_OFFSET);
/// Starts the first slot of the durable file. The file's id and its entry count follow, 8 bytes each.
const HEADER_MAGIC: &[u8; 16] = b"mirrorvol floors";
const COPY_INTERVAL: Duration = Duration::from_secs(1);
/// A copy that takes longer is reported as failed, until it ends.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);

struct Entry {
    volume: VolumeId,
    name: Name,
    position: SavedAckedPosition,
    /// Orders the entries of the two files. Positions do not, since a promotion lowers the sequence.
    version: u64,
    /// The record or its history has included `position`, so only a restore of etcd can lose it.
    is_recorded: bool,
}

fn encode_entry(entry: &Entry) -> [u8; ENTRY_BYTES] {
    let (mut bytes, name) = ([0; ENTRY_BYTES], entry.name.as_str().as_bytes());
    let SavedAckedPosition {
        generation,
        sequence,
        generation_number,
        epoch,
        last_forced_epoch,
        ..
    } = entry.position;
    let fields = [
        entry.volume.0,
        entry.version,
        entry.is_recorded.into(),
        sequence.0,
        generation_number,
        epoch.0,
        last_forced_epoch.0,
    ];
    bytes[..16].copy_from_slice(&generation.0.to_le_bytes());
    bytes[16..NAME_OFFSET].copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
    bytes[NAME_OFFSET..][..name.len()].copy_from_slice(name);
    let forced_id = entry.position.last_forced_id.unwrap_or(GenerationId::NONE);
    bytes[FORCED_ID_OFFSET..DIGEST_OFFSET].copy_from_slice(&forced_id.0.to_le_bytes());
    let digest = XxHash3_128::oneshot(&bytes[..DIGEST_OFFSET]);
    bytes[DIGEST_OFFSET..].copy_from_slice(&digest.to_le_bytes());
    bytes
}

fn decode_entry(bytes: &[u8]) -> Option<Entry> {
    let (generation, rest) = bytes.split_first_chunk()?;
    let [volume, version, is_recorded, sequence, generation_number, epoch, last_forced_epoch] =
        rest.as_chunks().0.first_chunk()?.map(u64::from_le_bytes);
    let name = str::from_utf8(bytes.get(NAME_OFFSET..FORCED_ID_OFFSET)?).ok()?;
    let forced_id = GenerationId(u128::from_le_bytes(*bytes[FORCED_ID_OFFSET..].first_chunk()?));
    let entry = Entry {
        volume: VolumeId(volume),
        name: name.trim_end_matches('\0').parse().ok()?,
        position: SavedAckedPosition {
            generation: GenerationId(u128::from_le_bytes(*generation)),
            sequence: Sequence(sequence),
            generation_number,
            epoch: Epoch(epoch),
            last_forced_epoch: Epoch(last_forced_epoch),
            last_forced_id: (forced_id != GenerationId::NONE).then_some(forced_id),
        },
        version,
        is_recorded: is_recorded != 0,
    };
    (encode_entry(&entry) == bytes).then_some(entry)
}

fn iterate_used_slots(content: &[u8]) -> impl Iterator<Item = &[u8]> {
    content.chunks(ENTRY_BYTES).filter(|it| *it != [0; ENTRY_BYTES])
}

fn encode_durable_file(id: AckedPositionFileId, content: &[u8]) -> Vec<u8> {
    let fields = [id.0, iterate_used_slots(content).count() as u64].map(u64::to_le_bytes);
    let mut bytes = [HEADER_MAGIC, fields.as_flattened()].concat();
    bytes.resize(ENTRY_BYTES, 0);
    bytes.extend(content);
    bytes
}

/// Returns the id, unless the header or an entry is missing, and the slots of the entries.
fn decode_durable_file(bytes: &[u8]) -> (Option<AckedPositionFileId>, &[u8]) {
    let Some(fields) = bytes.strip_prefix(HEADER_MAGIC) else { return (None, bytes) };
    let content = bytes.get(ENTRY_BYTES..).unwrap_or_default();
    let id = fields.first_chunk().map(|id| AckedPositionFileId(u64::from_le_bytes(*id)));
    (id.filter(|&id| encode_durable_file(id, content) == bytes), content)
}

fn build_read_error(path: &Path, cause: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!(
        "cannot read {path:?}: {cause}. Deleting that file gives up this gateway's record of its last writes"
    ))
}

fn read_table(path: &Path) -> io::Result<Vec<u8>> {
    fs::read(path).or_else(|error| match error.kind() {
        ErrorKind::NotFound => Ok(Vec::new()),
        _ => Err(build_read_error(path, error)),
    })
}

fn compute_capacity(content: &[u8]) -> u64 {
    MIN_CAPACITY_BYTES.max(2 * content.len()) as u64
}

/// Stores the description of an error in `failure`, and logs the first of consecutive ones.
fn report_write_result(path: &Path, result: io::Result<()>, failure: &mut Option<String>) {
    if let (None, Err(error)) = (&failure, &result) {
        tracing::error!(?path, %error, "cannot save the acknowledged positions");
    }
    *failure = result
        .err()
        .map(|error| format!("cannot save the acknowledged positions in {path:?}: {error}"));
}

/// Gives the durable file an id that no generation has. That needs no block, and keeps its entries.
fn replace_file_id(path: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut magic = [0; HEADER_MAGIC.len()];
    file.read_exact_at(&mut magic, 0)?;
    if magic == *HEADER_MAGIC {
        file.write_all_at(&generate_random_bytes::<8>(), magic.len() as u64)?;
    }
    file.sync_data()
}

struct RuntimeFile {
    path: PathBuf,
    /// `None` until it has been opened.
    file: Option<File>,
    capacity_bytes: u64,
    failure: Option<String>,
}

impl RuntimeFile {
    fn new(path: PathBuf, content: &[u8]) -> Self {
        let mut file = Self { path, file: None, capacity_bytes: 0, failure: None };
        file.rewrite_content(content);
        file
    }

    fn rewrite_content(&mut self, content: &[u8]) {
        self.capacity_bytes = compute_capacity(content);
        let result = durable_file::open_for_overwrite(&self.path).and_then(|file| {
            durable_file::preallocate_file(&file, self.capacity_bytes);
            self.file.insert(file).write_all_at(content, 0)
        });
        report_write_result(&self.path, result, &mut self.failure);
    }

    /// Writes every entry again after a failure, and keeps space for further ones.
    fn maintain_file(&mut self, content: &[u8]) {
        if self.failure.is_some() || self.capacity_bytes < compute_capacity(content) {
            self.rewrite_content(content);
        }
    }

    fn write_entry(&mut self, offset: usize, entry: &[u8]) {
        if let Some(Err(error)) = self.file.as_ref().map(|it| it.write_all_at(entry, offset as u64))
        {
            report_write_result(&self.path, Err(error), &mut self.failure);
        }
    }
}

#[derive(Default)]
struct Table {
    content: Vec<u8>,
    /// The offset of each volume's entry in `content`.
    offsets: HashMap<VolumeId, usize>,
    free_offsets: Vec<usize>,
    runtime_file: Option<RuntimeFile>,
    /// No entry of either file has a higher version.
    max_version: u64,
}

impl Table {
    fn find_entry(&self, volume: VolumeId) -> Option<Entry> {
        decode_entry(&self.content[*self.offsets.get(&volume)?..][..ENTRY_BYTES])
    }

    fn iterate_entries(&self) -> impl Iterator<Item = Entry> {
        self.content.chunks(ENTRY_BYTES).filter_map(decode_entry)
    }

    fn save_entry(&mut self, entry: &Entry) {
        let allocate_slot = || self.free_offsets.pop().unwrap_or(self.content.len());
        let offset = *self.offsets.entry(entry.volume).or_insert_with(allocate_slot);
        self.write_entry(offset, encode_entry(entry));
    }

    fn write_entry(&mut self, offset: usize, entry: [u8; ENTRY_BYTES]) {
        self.content.resize(self.content.len().max(offset + ENTRY_BYTES), 0);
        self.content[offset..][..ENTRY_BYTES].copy_from_slice(&entry);
        if let Some(file) = &mut self.runtime_file {
            file.write_entry(offset, &entry);
        }
    }
}

pub struct SavedAckedPositions {
    table: Mutex<Table>,
    /// The content of the last copy, unless that failed. It is locked throughout a copy, so that an
    /// older one cannot replace a later one.
    copied_content: Mutex<Option<Vec<u8>>>,
    copy_failure: Mutex<Option<String>>,
    is_failing: Gauge,
    durable_path: PathBuf,
    file_id: AckedPositionFileId,
}

impl SavedAckedPositions {
    /// No other process may use the directories. `runtime_dir` should be in memory, as `/run` is.
    pub fn open(runtime_dir: Option<&Path>, state_dir: &Path) -> io::Result<Self> {
        let mut table = Table::default();
        if let Some(path) = runtime_dir.map(|directory| directory.join(FILE_NAME)) {
            // The entries keep their slots, so that a crash during the start loses none.
            table.content = read_table(&path)?;
            table.content.truncate(table.content.len() / ENTRY_BYTES * ENTRY_BYTES);
            for (index, entry) in table.content.chunks_mut(ENTRY_BYTES).enumerate() {
                match decode_entry(entry) {
                    Some(entry) => _ = table.offsets.insert(entry.volume, index * ENTRY_BYTES),
                    None => {
                        entry.fill(0);
                        table.free_offsets.push(index * ENTRY_BYTES);
                    }
                }
            }
            table.runtime_file = Some(RuntimeFile::new(path, &table.content));
        }
        let durable_path = state_dir.join(FILE_NAME);
        let durable_bytes = read_table(&durable_path)?;
        let (file_id, durable_content) = decode_durable_file(&durable_bytes);
        // Unlike the runtime file, this one is replaced atomically, so no entry is torn.
        for bytes in iterate_used_slots(durable_content) {
            let entry = decode_entry(bytes)
                .ok_or_else(|| build_read_error(&durable_path, "an entry is corrupt"))?;
            if table.find_entry(entry.volume).is_none_or(|it| it.version < entry.version) {
                table.save_entry(&entry);
            }
        }
        // The clock orders the new entries after those of a durable file that is not mounted.
        let time_micros = UNIX_EPOCH.elapsed().map_or(0, |time| time.as_micros() as u64);
        table.max_version =
            table.iterate_entries().map(|it| it.version).fold(time_micros, u64::max);
        let positions = Self {
            table: Mutex::new(table),
            copied_content: Mutex::default(),
            copy_failure: Mutex::default(),
            is_failing: Gauge::default(),
            durable_path,
            file_id: file_id.unwrap_or_else(|| {
                AckedPositionFileId(u64::from_le_bytes(generate_random_bytes()))
            }),
        };
        if file_id.is_none() {
            positions.write_durable_file();
        }
        Ok(positions)
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let help = "1 while the gateway cannot save its acknowledged positions";
        registry.register("acked_positions_unsaved", help, self.is_failing.clone());
    }

    /// Describes why a file lacks a position, for as long as it does.
    pub fn find_failure(&self) -> Option<String> {
        let copy_failure = self.copy_failure.lock().clone();
        copy_failure.or_else(|| self.table.lock().runtime_file.as_ref()?.failure.clone())
    }

    pub fn get_file_id(&self) -> AckedPositionFileId {
        self.file_id
    }

    pub(crate) fn list_volume_names(&self) -> Vec<Name> {
        self.table.lock().iterate_entries().map(|entry| entry.name).collect()
    }

    pub(crate) fn find_volume_name(&self, volume: VolumeId) -> Option<Name> {
        self.table.lock().find_entry(volume).map(|entry| entry.name)
    }

    pub(crate) fn find_acked_position(&self, volume: VolumeId) -> Option<SavedAckedPosition> {
        self.table.lock().find_entry(volume).map(|entry| entry.position)
    }

    pub(crate) fn save_acked_position(
        &self,
        volume: VolumeId,
        name: Name,
        position: SavedAckedPosition,
    ) {
        let table = &mut *self.table.lock();
        table.max_version += 1;
        table.save_entry(&Entry {
            volume,
            name,
            position,
            version: table.max_version,
            is_recorded: false,
        });
    }

    pub(crate) fn has_unrecorded_acked_position(&self, volume: VolumeId) -> bool {
        self.table.lock().find_entry(volume).is_some_and(|entry| !entry.is_recorded)
    }

    /// Has no effect if the entry has changed from `position`.
    pub(crate) fn mark_recorded(&self, volume: VolumeId, position: SavedAckedPosition) {
        let table = &mut *self.table.lock();
        if let Some(entry) =
            table.find_entry(volume).filter(|it| it.position == position && !it.is_recorded)
        {
            table.max_version += 1;
            table.save_entry(&Entry { version: table.max_version, is_recorded: true, ..entry });
        }
    }

    pub(crate) fn rename_volume(&self, volume: VolumeId, name: Name) {
        let table = &mut *self.table.lock();
        if let Some(entry) = table.find_entry(volume) {
            table.max_version += 1;
            table.save_entry(&Entry { version: table.max_version, name, ..entry });
        }
    }

    /// Returns the acked positions of the volumes named `name`.
    pub(crate) fn list_acked_positions(&self, name: &Name) -> Vec<(VolumeId, SavedAckedPosition)> {
        // The digests take too long to verify while the shards wait for the lock.
        let has_name = |bytes: &&[u8]| bytes[NAME_OFFSET..].starts_with(name.as_str().as_bytes());
        let table = self.table.lock();
        let entries = table.content.chunks(ENTRY_BYTES).filter(has_name).filter_map(decode_entry);
        entries.filter(|it| it.name == *name).map(|it| (it.volume, it.position)).collect()
    }

    /// Removes the entry unless it has changed from `position`.
    pub(crate) fn remove_acked_position(&self, volume: VolumeId, position: SavedAckedPosition) {
        let table = &mut *self.table.lock();
        if table.find_entry(volume).is_some_and(|entry| entry.position == position)
            && let Some(offset) = table.offsets.remove(&volume)
        {
            table.write_entry(offset, [0; ENTRY_BYTES]);
            table.free_offsets.push(offset);
        }
    }

    /// Keeps the durable file at most `COPY_INTERVAL`, and the duration of a sync, behind.
    pub async fn copy_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(COPY_INTERVAL).await;
            let mut copy = std::pin::pin!(self.clone().copy_to_durable_file());
            if tokio::time::timeout(COPY_TIMEOUT, &mut copy).await.is_err() {
                self.report_copy_result(Err(ErrorKind::TimedOut.into()));
                copy.await;
                // The copy may have ended just before that report.
                *self.copied_content.lock() = None;
            }
        }
    }

    pub async fn copy_to_durable_file(self: Arc<Self>) {
        tokio::task::spawn_blocking(move || self.write_durable_file()).await.ok();
    }

    fn write_durable_file(&self) {
        let mut copied_content = self.copied_content.lock();
        let content = {
            let Table { content, runtime_file, .. } = &mut *self.table.lock();
            runtime_file.iter_mut().for_each(|file| file.maintain_file(content));
            content.clone()
        };
        let mut result = Ok(());
        if copied_content.as_ref() != Some(&content) {
            let (path, bytes) = (&self.durable_path, encode_durable_file(self.file_id, &content));
            result =
                durable_file::replace_preallocated_file(path, &bytes, compute_capacity(&bytes));
            *copied_content = result.is_ok().then_some(content);
            if result.is_err() {
                replace_file_id(path).ok();
            }
        }
        self.report_copy_result(result);
    }

    fn report_copy_result(&self, result: io::Result<()>) {
        report_write_result(&self.durable_path, result, &mut self.copy_failure.lock());
        self.is_failing.set(self.find_failure().is_some().into());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_position(sequence: u64) -> SavedAckedPosition {
        SavedAckedPosition {
            generation: GenerationId(7),
            sequence: Sequence(sequence),
            generation_number: 4,
            epoch: Epoch(3),
            last_forced_epoch: Epoch(2),
            last_forced_id: Some(GenerationId(5)),
        }
    }

    fn save_acked_position(
        acked_positions: &SavedAckedPositions,
        id: u64,
        position: SavedAckedPosition,
    ) {
        acked_positions.save_acked_position(
            VolumeId(id),
            "v".repeat(MAX_NAME_LENGTH).parse().unwrap(),
            position,
        );
    }

    #[test]
    fn entry_of_a_release_without_the_promotion_id_is_decoded() {
        let fields = [7, 0, 1, 9, 0, 6, 4, 3, 2].map(u64::to_le_bytes);
        let mut bytes = [fields.as_flattened(), b"vm-17"].concat();
        bytes.resize(DIGEST_OFFSET, 0);
        bytes.extend(XxHash3_128::oneshot(&bytes).to_le_bytes());
        let expected = SavedAckedPosition { last_forced_id: None, ..build_position(6) };
        assert_eq!(decode_entry(&bytes).map(|entry| entry.position), Some(expected));
    }

    #[test]
    fn unreadable_or_corrupt_durable_file_is_an_error() {
        for is_corrupt in [false, true] {
            let state_dir = tempfile::tempdir().unwrap();
            let path = state_dir.path().join(FILE_NAME);
            if is_corrupt { fs::write(path, [1; ENTRY_BYTES]) } else { fs::create_dir(path) }
                .unwrap();
            assert!(
                SavedAckedPositions::open(None, state_dir.path()).is_err(),
                "is_corrupt={is_corrupt}"
            );
        }
    }

    #[test]
    fn durable_file_keeps_its_id_only_with_every_entry() {
        let state_dir = tempfile::tempdir().unwrap();
        let open_acked_positions = || SavedAckedPositions::open(None, state_dir.path()).unwrap();
        let acked_positions = open_acked_positions();
        assert_eq!(open_acked_positions().file_id, acked_positions.file_id);
        (1..=2).for_each(|id| save_acked_position(&acked_positions, id, build_position(id)));
        let bytes =
            encode_durable_file(acked_positions.file_id, &acked_positions.table.lock().content);
        for intact_bytes in (0..=bytes.len()).step_by(ENTRY_BYTES) {
            for length in [intact_bytes, bytes.len()] {
                let mut content = bytes[..intact_bytes].to_vec();
                content.resize(length, 0);
                fs::write(&acked_positions.durable_path, &content).unwrap();
                let has_same_id = open_acked_positions().file_id == acked_positions.file_id;
                assert_eq!(
                    has_same_id,
                    content == bytes,
                    "intact_bytes={intact_bytes} length={length}"
                );
            }
        }
    }

    #[test]
    fn failed_copy_is_reported_and_leaves_the_outdated_file_without_its_id() {
        let state_dir = tempfile::tempdir().unwrap();
        let open_acked_positions = || SavedAckedPositions::open(None, state_dir.path()).unwrap();
        let acked_positions = open_acked_positions();
        save_acked_position(&acked_positions, 1, build_position(1));
        acked_positions.write_durable_file();
        let spare_path = state_dir.path().join("floors.spare");
        fs::remove_file(&spare_path).unwrap();
        fs::create_dir(&spare_path).unwrap();

        save_acked_position(&acked_positions, 1, build_position(2));
        acked_positions.write_durable_file();
        assert!(acked_positions.find_failure().unwrap().contains("floors"));
        assert_eq!(acked_positions.is_failing.get(), 1);
        let outdated = open_acked_positions();
        assert_ne!(outdated.file_id, acked_positions.file_id);
        assert_eq!(outdated.find_acked_position(VolumeId(1)), Some(build_position(1)));

        fs::remove_dir(&spare_path).unwrap();
        acked_positions.write_durable_file();
        assert_eq!((acked_positions.find_failure(), acked_positions.is_failing.get()), (None, 0));
        let current = open_acked_positions();
        assert_eq!(current.file_id, acked_positions.file_id);
        assert_eq!(current.find_acked_position(VolumeId(1)), Some(build_position(2)));
    }

    #[test]
    fn entry_that_was_saved_without_the_durable_file_outlasts_its_return() {
        let [runtime_dir, state_dir, mount_point] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let acked_positions = SavedAckedPositions::open(None, state_dir.path()).unwrap();
        (1..=2).for_each(|sequence| {
            save_acked_position(&acked_positions, 1, build_position(sequence))
        });
        let bytes =
            encode_durable_file(acked_positions.file_id, &acked_positions.table.lock().content);
        fs::write(&acked_positions.durable_path, bytes).unwrap();
        let open_acked_positions =
            |path| SavedAckedPositions::open(Some(runtime_dir.path()), path).unwrap();
        save_acked_position(&open_acked_positions(mount_point.path()), 1, build_position(3));
        assert_eq!(
            open_acked_positions(state_dir.path()).find_acked_position(VolumeId(1)),
            Some(build_position(3))
        );
    }

    /// The runtime file is the older one if it is on a disk, and the host has lost power.
    #[test]
    fn later_entry_outlasts_one_from_before_a_promotion_in_either_file() {
        for is_runtime_file_older in [false, true] {
            let [runtime_dir, state_dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let mut paths = [&runtime_dir, &state_dir].map(|it| it.path().join(FILE_NAME));
            let open_acked_positions =
                || SavedAckedPositions::open(Some(runtime_dir.path()), state_dir.path()).unwrap();
            let expected = SavedAckedPosition { generation: GenerationId(8), ..build_position(1) };
            let contents = [build_position(50), expected].map(|position| {
                save_acked_position(&open_acked_positions(), 1, position);
                fs::read(&paths[0]).unwrap()
            });
            if !is_runtime_file_older {
                paths.reverse();
            }
            paths.iter().zip(contents).for_each(|(path, it)| fs::write(path, it).unwrap());
            let actual = open_acked_positions().find_acked_position(VolumeId(1));
            assert_eq!(actual, Some(expected), "is_runtime_file_older={is_runtime_file_older}");
        }
    }

    #[test]
    fn reopened_table_has_the_valid_entries_and_reuses_the_other_slots() {
        let [runtime_dir, state_dir] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open_acked_positions =
            || SavedAckedPositions::open(Some(runtime_dir.path()), state_dir.path()).unwrap();
        let acked_positions = open_acked_positions();
        (1..=3).for_each(|id| save_acked_position(&acked_positions, id, build_position(id)));
        (1..=2)
            .for_each(|id| acked_positions.remove_acked_position(VolumeId(id), build_position(2)));
        let path = runtime_dir.path().join(FILE_NAME);
        let mut content = fs::read(&path).unwrap();
        content[2 * ENTRY_BYTES + 9] ^= 1;
        fs::write(&path, content).unwrap();

        (4..=5).for_each(|id| save_acked_position(&open_acked_positions(), id, build_position(id)));
        let actual =
            [1, 2, 3, 4, 5].map(|id| open_acked_positions().find_acked_position(VolumeId(id)));
        assert_eq!(
            actual,
            [Some(1), None, None, Some(4), Some(5)].map(|it| it.map(build_position))
        );
        assert_eq!(fs::read(&path).unwrap().len(), 3 * ENTRY_BYTES);
    }
}
