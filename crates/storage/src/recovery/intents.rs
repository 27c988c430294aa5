//! Experiment: recovery of writes that bypassed the log.
//!
//! | the blocks of an intent that no later batch declares complete | result |
//! | --- | --- |
//! | all have their new checksums | it is kept |
//! | all have their old checksums, as do those of every later intent | the log is cut before it |
//! | anything else | the replica is damaged, and the checksums are computed from the image |

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use mirrorvol_core::{
    block::{BLOCK_BYTES, BlockHasher, Blocks, Extent},
    id::VolumeId,
    replica::{Content, ReplicaRecord, Write},
};

use super::{Fault, OpenError, Recovery};
use crate::{
    disk::{Disk, FileId, Operation},
    format::{
        batch::{LogEntry, Resolution},
        stamp::locate_blocks,
    },
    replicas::ReplicaMap,
};

struct ListedEntry {
    batch_position: u64,
    entry: LogEntry,
    is_torn: bool,
}

/// The entries to replay, without those that a resolution discarded.
#[derive(Default)]
pub struct EntryList(Vec<ListedEntry>);

impl EntryList {
    pub fn push_entry(&mut self, batch_position: u64, entry: LogEntry) {
        if let LogEntry::Resolution(resolution) = &entry {
            self.0.truncate(self.0.len().saturating_sub(resolution.discarded_count));
            for &distance in &resolution.torn_distances {
                if let Some(listed) = self.0.iter_mut().nth_back(distance) {
                    listed.is_torn = true;
                }
            }
        }
        self.0.push(ListedEntry { batch_position, entry, is_torn: false });
    }
}

impl<D: Disk> Recovery<'_, D> {
    /// Examines the intents from `complete_position` on. If one is incomplete, this adds a
    /// resolution to `list` and returns it.
    pub(super) fn resolve_intents(
        &mut self,
        list: &mut EntryList,
        complete_position: u64,
        replicas: &ReplicaMap,
    ) -> Result<Option<Resolution>, OpenError> {
        let states = replicas.states.iter();
        let mut keys: BTreeMap<_, _> =
            states.map(|(&id, state)| (id, state.stored.replica.volume.checksum_key)).collect();
        let (mut incomplete_indexes, mut last_changed_index) = (Vec::new(), None);
        for (index, ListedEntry { batch_position, entry, .. }) in list.0.iter().enumerate() {
            if let LogEntry::Create(replica) = entry {
                keys.insert(replica.volume.id, replica.volume.checksum_key);
            }
            let LogEntry::Intent(volume, ReplicaRecord::Write { write, .. }) = entry else {
                continue;
            };
            if *batch_position < complete_position {
                continue;
            }
            let (image, table) = (FileId::Image(*volume), FileId::Table(*volume));
            if self.lengths.contains_key(&image) {
                self.run_operation(Operation::Sync(image))?;
            }
            let hasher = BlockHasher::new(keys[volume]);
            let data = self.read_range(image, locate_blocks(image, write.extent.to_range()))?;
            let actual =
                data.map(|data| Blocks::from_data(&hasher, write.extent.first_block, data));
            let actual = actual.map(|blocks| blocks.checksums.0);
            let old = self.read_range(table, locate_blocks(table, write.extent.to_range()))?;
            if actual.is_none() || actual != old {
                last_changed_index = Some(index);
            }
            if !matches!(&write.content, Content::Data(new) if actual.as_ref() == Some(&new.checksums.0))
            {
                incomplete_indexes.push(index);
            }
        }
        if incomplete_indexes.is_empty() {
            return Ok(None);
        }
        let torn_count =
            incomplete_indexes.partition_point(|&index| Some(index) <= last_changed_index);
        let kept_count = incomplete_indexes.get(torn_count).copied().unwrap_or(list.0.len());
        let torn_indexes = incomplete_indexes[..torn_count].iter();
        let resolution = Resolution {
            discarded_count: list.0.len() - kept_count,
            torn_distances: torn_indexes.map(|index| kept_count - 1 - index).collect(),
        };
        list.push_entry(u64::MAX, LogEntry::Resolution(resolution.clone()));
        Ok(Some(resolution))
    }

    /// Applies `list`, with the data of intents from the images, and calls `visit` after each entry.
    pub(super) fn apply_entries(
        &mut self,
        list: EntryList,
        has_new_resolution: bool,
        replicas: &mut ReplicaMap,
        mut visit: impl FnMut(&LogEntry, &ReplicaMap),
    ) -> Result<(), OpenError> {
        let (mut torn_volumes, mut marked_volumes) = (BTreeSet::new(), BTreeSet::new());
        for ListedEntry { mut entry, is_torn, .. } in list.0 {
            match entry.clone() {
                LogEntry::Intent(volume, ReplicaRecord::Write { write, acked_sequence }) => {
                    let data = self.read_image(volume, write.extent)?;
                    entry = if is_torn {
                        torn_volumes.insert(volume);
                        let key = replicas.states[&volume].stored.replica.volume.checksum_key;
                        let blocks = Blocks::from_data(
                            &BlockHasher::new(key),
                            write.extent.first_block,
                            data,
                        );
                        let write = Arc::new(Write { content: Content::Data(blocks), ..*write });
                        LogEntry::Record(volume, ReplicaRecord::Write { write, acked_sequence })
                    } else {
                        entry.replace_data(data).expect("an intent has blocks")
                    };
                }
                LogEntry::Delete(volume) => _ = torn_volumes.remove(&volume),
                LogEntry::Resolution(_) => {
                    marked_volumes = std::mem::take(&mut torn_volumes);
                    for &volume in &marked_volumes {
                        replicas.apply_entry(&LogEntry::Record(volume, ReplicaRecord::MarkDamaged));
                    }
                }
                _ => {}
            }
            replicas.apply_entry(&entry);
            visit(&entry, replicas);
        }
        for volume in marked_volumes.into_iter().filter(|_| has_new_resolution) {
            self.report.faults.push(Fault::TornWrite(FileId::Image(volume)));
            self.report.damaged_volumes.push(volume);
        }
        Ok(())
    }

    /// Unreadable blocks are zeros, which fail the intent's checksums when they are read.
    fn read_image(&mut self, volume: VolumeId, extent: Extent) -> Result<Bytes, OpenError> {
        let file = FileId::Image(volume);
        let data = self.read_range(file, locate_blocks(file, extent.to_range()))?;
        Ok(data.unwrap_or_else(|| vec![0; extent.block_count as usize * BLOCK_BYTES].into()))
    }
}
