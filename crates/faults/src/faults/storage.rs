//! Faults of disks.

use std::{
    collections::BTreeMap,
    ffi::OsString,
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use mirrorvol_bench::local_cluster::Process;
use rustix::{
    fs::{SeekFrom, seek},
    io::Errno,
    process::Signal,
};

use super::Fault;
use crate::{
    cluster::RECOVERY_TIMEOUT,
    disk::{DiskFault, FaultyDisk, PowerCut},
    wait_until,
};

const PAGE_BYTES: usize = 4096;

#[derive(PartialEq)]
pub(super) struct FileCopy {
    length_bytes: u64,
    /// The pages that are not zero, by offset.
    pages: BTreeMap<u64, Vec<u8>>,
}

/// The content of a data directory, by file name.
type DirectoryCopy = BTreeMap<OsString, FileCopy>;

fn read_directory(node: &Process) -> io::Result<DirectoryCopy> {
    let read_entry = |entry: io::Result<fs::DirEntry>| {
        entry.and_then(|entry| Ok((entry.file_name(), FileCopy::read_file(&entry.path())?)))
    };
    fs::read_dir(node.get_data_dir())?.map(read_entry).collect()
}

/// The node must be stopped or paused. A paused one completes the I/O that the kernel has accepted.
pub(super) fn copy_directory(node: &Process) -> Result<DirectoryCopy> {
    wait_until("the files stop changing", RECOVERY_TIMEOUT, || {
        let copy = read_directory(node)?;
        ensure!(copy == read_directory(node)?, "two copies differ");
        Ok(copy)
    })
}

impl FileCopy {
    /// Skips the holes, since the image of a clone has 15 TiB.
    fn read_file(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let mut copy = Self { length_bytes: file.metadata()?.len(), pages: BTreeMap::new() };
        let mut offset_bytes = 0;
        while offset_bytes < copy.length_bytes {
            let start = match seek(&file, SeekFrom::Data(offset_bytes)) {
                Err(Errno::NXIO) => break,
                start => start? / PAGE_BYTES as u64 * PAGE_BYTES as u64,
            };
            offset_bytes = seek(&file, SeekFrom::Hole(start))?.min(copy.length_bytes);
            let mut data = vec![0; offset_bytes.saturating_sub(start) as usize];
            file.read_exact_at(&mut data, start)?;
            let pages = (start..).step_by(PAGE_BYTES).zip(data.chunks(PAGE_BYTES));
            let pages = pages.filter(|(_, page)| page.iter().any(|byte| *byte != 0));
            copy.pages.extend(pages.map(|(offset_bytes, page)| (offset_bytes, page.to_vec())));
        }
        Ok(copy)
    }

    /// Keeps the replicas' files sparse, and the node's own, such as the log, allocated.
    fn write_file(&self, path: &Path) -> io::Result<()> {
        let mut file = File::create(path)?;
        if path.file_stem().is_some_and(|stem| stem == "mirrorvol") {
            file.write_all(&vec![0; self.length_bytes as usize])?;
        }
        file.set_len(self.length_bytes)?;
        self.pages
            .iter()
            .try_for_each(|(&offset_bytes, page)| file.write_all_at(page, offset_bytes))
    }
}

impl<'a> Fault<'a> {
    pub(super) fn get_disk(&self, node: &Process) -> &'a FaultyDisk {
        self.run.cluster.get_disk(node).expect("without FUSE this kind of fault is excluded")
    }

    /// The node must be stopped.
    pub(super) fn write_directory(&self, node: &Process, copy: &DirectoryCopy) -> Result<()> {
        for entry in fs::read_dir(node.get_data_dir())? {
            fs::remove_file(entry?.path())?;
        }
        for (name, data) in copy {
            data.write_file(&node.get_data_dir().join(name))?;
        }
        self.run.cluster.get_disk(node).into_iter().for_each(FaultyDisk::sync_all_files);
        Ok(())
    }

    pub(super) fn schedule_power_cut(&self, nodes: &[&Process], cut: &Arc<PowerCut>) -> Result<()> {
        self.run.cluster.check_audit_counters(nodes)?;
        nodes.iter().for_each(|node| self.get_disk(node).schedule_power_cut(cut.clone()));
        Ok(())
    }

    /// Waits for `cut`, and kills `processes`. Returns false if it had to be forced after `timeout`.
    pub(super) fn complete_power_cut(
        &mut self,
        processes: &[&Process],
        cut: &PowerCut,
        timeout: Duration,
    ) -> Result<bool> {
        let nodes = Vec::from_iter(processes.iter().filter(|process| process.role == "node"));
        let probe = || cut.has_occurred().then_some(()).context("too few operations matched");
        let has_occurred = wait_until("the power is cut", timeout, probe).is_ok();
        nodes
            .iter()
            .for_each(|node| self.get_disk(node).schedule_power_cut(PowerCut::new(0, |_, _| true)));
        let signal_result = self.run.cluster.send_signal(processes, Signal::KILL);
        for node in nodes {
            let lost_sector_count = self.get_disk(node).restore_power(&mut self.random)?;
            self.run.count_effect("lost_unsynced_sectors", lost_sector_count);
        }
        self.run.cluster.apply_action("kill", processes)?;
        signal_result.map(|()| has_occurred)
    }

    pub(super) fn interrupt_power(&mut self) -> Result<()> {
        let cut = if self.random.bool() {
            PowerCut::new(self.random.u64(1..100), |_, _| true)
        } else {
            PowerCut::new(self.random.u64(1..100), |name, _| !name.ends_with(".wal"))
        };
        let targets = self.targets.clone();
        self.schedule_power_cut(&targets, &cut)?;
        self.complete_power_cut(&targets, &cut, Duration::from_secs(2))?;
        self.restart_targets()
    }

    /// After an I/O error a node may consider its disk failed, until it is restarted.
    pub(super) fn impair_disks(&mut self, fault: DiskFault) -> Result<()> {
        let (targets, ends_with_power_loss) = (self.targets.clone(), self.random.u8(..3) == 0);
        self.run.cluster.check_audit_counters(&targets)?;
        targets.iter().for_each(|node| self.get_disk(node).set_fault(Some(fault)));
        self.hold_fault();
        if ends_with_power_loss {
            self.complete_power_cut(&targets, &PowerCut::new(0, |_, _| true), Duration::ZERO)?;
        }
        targets.iter().for_each(|node| self.get_disk(node).set_fault(None));
        match fault {
            _ if ends_with_power_loss => self.restart_targets(),
            DiskFault::Hang | DiskFault::Full => Ok(()),
            _ if self.random.bool() => self.stop_targets(),
            _ => self.kill_targets(),
        }
    }

    pub(super) fn replace_disk(&mut self, is_removed: bool) -> Result<()> {
        let node = self.targets[0];
        self.run.cluster.kill_processes(&[node])?;
        self.write_directory(node, &DirectoryCopy::new())?;
        if is_removed {
            self.retry_command(&["node", "remove", &node.name, "--yes"])?;
        }
        self.restart_targets()
    }

    /// Copies the paused or stopped node, lets it run on, and kills or stops it.
    fn copy_directory_and_stop_later(&mut self) -> Result<DirectoryCopy> {
        let (cluster, node) = (&self.run.cluster, self.targets[0]);
        let end_process = |is_clean| {
            if is_clean { cluster.stop_processes(&[node]) } else { cluster.kill_processes(&[node]) }
        };
        let variant = self.random.u8(..3);
        if variant == 0 {
            cluster.send_signal(&[node], Signal::STOP)?;
        } else {
            end_process(variant == 1)?;
        }
        let copy = copy_directory(node)?;
        cluster.start_processes(&[node])?;
        self.hold_fault();
        end_process(self.random.bool())?;
        Ok(copy)
    }

    pub(super) fn restore_old_disk(&mut self) -> Result<()> {
        let copy = self.copy_directory_and_stop_later()?;
        self.write_directory(self.targets[0], &copy)?;
        self.restart_targets()
    }

    pub(super) fn damage_file(&mut self) -> Result<()> {
        let mut old_copy = self.copy_directory_and_stop_later()?;
        self.run.cluster.has_damaged_files.store(true, Ordering::SeqCst);
        let mut copy = read_directory(self.targets[0])?;
        let names: Vec<_> = copy.keys().collect();
        let images = names.iter().filter(|name| name.as_encoded_bytes().ends_with(b".img"));
        let names: Vec<_> = names.iter().chain(images.clone()).chain(images).collect();
        let name = (**self.random.choice(names).context("the data directory is empty")?).clone();
        let action = match (self.random.u8(..5), old_copy.remove(&name), copy.remove(&name)) {
            (0 | 1, Some(old_data), _) => {
                copy.insert(name.clone(), old_data);
                "restored"
            }
            (2 | 3, _, Some(mut data)) => {
                for page in data.pages.values_mut().step_by(1 << self.random.u8(..7)) {
                    let index = self.random.usize(..page.len());
                    page[index] ^= 1;
                }
                copy.insert(name.clone(), data);
                "corrupted"
            }
            _ => "deleted",
        };
        self.record_note(format_args!("{name:?} is {action}"));
        self.write_directory(self.targets[0], &copy)?;
        self.restart_targets()?;
        // Clients get time to read the damage before a scrub repairs it.
        self.hold_fault();
        self.run.has_latent_corruption.store(true, Ordering::SeqCst);
        Ok(())
    }
}
