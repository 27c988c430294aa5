//! The files that keep the writes which a resync discards. `docs/runbook.md` describes them.

use std::{
    fs::{self, File},
    io::{self, Write as _},
    path::PathBuf,
};

use base64::{Engine as _, engine::general_purpose::STANDARD};
use mirrorvol_core::{
    block::BLOCK_BYTES,
    counter::Sequence,
    id::VolumeId,
    node::DiscardedWrites,
    replica::{Content, Write},
};
use mirrorvol_storage::PinnedDirectory;
use serde::Serialize;
use tempfile::NamedTempFile;

const NAME_PREFIX: &str = "discarded-";

#[derive(Serialize)]
struct SavedWrite {
    sequence: Sequence,
    offset_bytes: u64,
    length_bytes: u64,
    /// `None` stands for zeros.
    data_base64: Option<String>,
}

impl From<&Write> for SavedWrite {
    fn from(write: &Write) -> Self {
        Self {
            sequence: write.sequence,
            offset_bytes: write.extent.first_block * BLOCK_BYTES as u64,
            length_bytes: write.extent.block_count * BLOCK_BYTES as u64,
            data_base64: match &write.content {
                Content::Data(blocks) => Some(STANDARD.encode(blocks.to_data())),
                Content::Zeros { .. } | Content::ConflictMark => None,
            },
        }
    }
}

/// Stores one line of JSON for each write durably, and returns the file's path.
pub(crate) fn save_writes(
    data_dir: &PinnedDirectory,
    discarded: &DiscardedWrites,
) -> io::Result<PathBuf> {
    let DiscardedWrites { volume, position, resync_epoch, writes, .. } = discarded;
    // A resync target keeps one position through several streams, whose files must not share a name.
    let stream_suffix = resync_epoch
        .zip(writes.first())
        .map_or_else(String::new, |(epoch, first)| format!("-resync-{epoch}-{}", first.sequence));
    let name = format!(
        "{NAME_PREFIX}{volume}-{:?}-{}{stream_suffix}.jsonl",
        position.generation, position.sequence
    );
    let path = data_dir.as_ref().join(&name);
    // An existing file is complete, because `persist` gives it its name atomically.
    if !path.try_exists()? {
        let mut file = NamedTempFile::new_in(data_dir)?;
        // A mark changes no data, and its line would stand for zeros.
        for write in writes.iter().filter(|write| write.content != Content::ConflictMark) {
            writeln!(file, "{}", serde_json::to_string(&SavedWrite::from(&**write))?)?;
        }
        file.as_file().sync_all()?;
        file.persist(&path)?;
    }
    File::open(data_dir)?.sync_all()?;
    Ok(data_dir.get_display_path().join(name))
}

/// Returns the volume and the path of each file that `save_writes` has created, oldest first.
pub(crate) fn list_saved_files(data_dir: &PinnedDirectory) -> io::Result<Vec<(VolumeId, String)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(data_dir)? {
        let entry = entry?;
        if let Some(volume) = entry.file_name().to_str().and_then(parse_volume_id) {
            let path = data_dir.get_display_path().join(entry.file_name());
            files.push((entry.metadata()?.modified()?, volume, path));
        }
    }
    files.sort();
    Ok(files.into_iter().map(|(_, volume, path)| (volume, path.display().to_string())).collect())
}

fn parse_volume_id(file_name: &str) -> Option<VolumeId> {
    let (id, _) = file_name.strip_prefix(NAME_PREFIX)?.strip_suffix(".jsonl")?.split_once('-')?;
    u64::from_str_radix(id, 16).ok().map(VolumeId)
}
