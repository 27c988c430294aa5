//! The files and the directory of a faulty disk, and the effect of each fault on an operation.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use fastrand::Rng;
use fuser::{Errno, INodeNo};

use super::{DiskFault, PowerCut, file::VolatileFile};

type HeldOperation = Box<dyn FnOnce(&mut State) + Send>;

#[derive(Default)]
pub struct State {
    pub fault: Option<DiskFault>,
    pub delay: Duration,
    pub power_cut: Option<Arc<PowerCut>>,
    pub entries: BTreeMap<String, u64>,
    durable_entries: BTreeMap<String, u64>,
    files: BTreeMap<u64, VolatileFile>,
    /// An inode is listed once for each open handle.
    open_inodes: Vec<u64>,
    created_file_count: u64,
    held_operations: Vec<HeldOperation>,
    /// Lets killed processes exit: the kernel waits for the replies to their operations.
    is_failing_operations: bool,
}

impl State {
    /// Runs `operation` when the disk allows it. If the power fails meanwhile, `reply` is withheld.
    pub fn submit_operation<T: 'static>(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<T, Errno> + Send + 'static,
        reply: impl FnOnce(Result<T, Errno>) + Send + 'static,
    ) {
        if self.is_failing_operations {
            return reply(Err(Errno::EIO));
        }
        if self.fault == Some(DiskFault::Hang) || !self.has_power() {
            let retry = |state: &mut Self| state.submit_operation(operation, reply);
            return self.held_operations.push(Box::new(retry));
        }
        let result = operation(self);
        if self.has_power() {
            reply(result);
        } else {
            self.held_operations.push(Box::new(|_| reply(Err(Errno::EIO))));
        }
    }

    pub fn run_held_operations(&mut self) {
        mem::take(&mut self.held_operations).into_iter().for_each(|operation| operation(self));
    }

    pub fn fail_held_operations(&mut self) {
        self.is_failing_operations = true;
        self.run_held_operations();
    }

    pub fn restore_power(&mut self, random: &mut Rng) -> u64 {
        let keep_ratio = random.choice([0.0, 0.0, 0.5, 0.95, 1.0]).unwrap_or_default();
        let names: BTreeSet<_> = self.entries.keys().chain(self.durable_entries.keys()).collect();
        let mut inodes = BTreeSet::new();
        let entries = names.into_iter().filter_map(|name| {
            let is_kept = random.f64() < keep_ratio;
            let inode = *if is_kept { &self.entries } else { &self.durable_entries }.get(name)?;
            inodes.insert(inode).then(|| (name.clone(), inode))
        });
        self.entries = entries.collect();
        self.sync_directory();
        (self.power_cut, self.is_failing_operations) = (None, false);
        self.files.values_mut().map(|file| file.lose_unsynced_changes(keep_ratio, random)).sum()
    }

    /// A file that no longer exists is empty.
    pub fn get_file(&mut self, inode: u64) -> &mut VolatileFile {
        self.files.entry(inode).or_default()
    }

    pub fn create_file(&mut self, name: &str) -> u64 {
        self.created_file_count += 1;
        let inode = INodeNo::ROOT.0 + self.created_file_count;
        self.entries.insert(name.into(), inode);
        inode
    }

    pub fn open_file(&mut self, inode: u64) {
        self.open_inodes.push(inode);
    }

    pub fn close_file(&mut self, inode: u64) {
        if let Some(index) = self.open_inodes.iter().position(|open| *open == inode) {
            self.open_inodes.swap_remove(index);
        }
    }

    pub fn has_open_files(&self) -> bool {
        !self.open_inodes.is_empty()
    }

    pub fn read_range(&mut self, inode: u64, range: Range<u64>) -> Result<Vec<u8>, Errno> {
        self.check_fault(DiskFault::ReadErrors, Errno::EIO)?;
        Ok(self.get_file(inode).read_range(range))
    }

    pub fn write_data(
        &mut self,
        inode: u64,
        offset: u64,
        data: &[u8],
        is_synced: bool,
    ) -> Result<(), Errno> {
        let range = offset..offset + data.len() as u64;
        self.check_writable(inode, &range)?;
        self.get_file(inode).write_data(offset, data);
        if self.count_operation(inode, data) && is_synced {
            self.check_sync(inode)?;
            self.get_file(inode).sync_range(&range);
        }
        Ok(())
    }

    pub fn sync_file(&mut self, inode: u64) -> Result<(), Errno> {
        if self.count_operation(inode, &[]) {
            self.check_sync(inode)?;
            self.get_file(inode).sync_all();
        }
        Ok(())
    }

    pub fn sync_directory(&mut self) {
        self.durable_entries = self.entries.clone();
        let used: BTreeSet<_> = self.entries.values().chain(&self.open_inodes).collect();
        self.files.retain(|inode, _| used.contains(inode));
    }

    pub fn sync_everything(&mut self) {
        self.sync_directory();
        self.files.values_mut().for_each(VolatileFile::sync_all);
    }

    pub fn check_writable(&mut self, inode: u64, range: &Range<u64>) -> Result<(), Errno> {
        self.check_fault(DiskFault::WriteErrors, Errno::EIO)?;
        let is_allocated = self.get_file(inode).is_allocated(range);
        if is_allocated { Ok(()) } else { self.check_fault(DiskFault::Full, Errno::ENOSPC) }
    }

    fn check_sync(&mut self, inode: u64) -> Result<(), Errno> {
        self.check_fault(DiskFault::SyncErrors, Errno::EIO).inspect_err(|_| {
            let file = self.get_file(inode);
            let length_bytes = file.get_length_bytes();
            file.lose_unsynced_changes(0.5, &mut Rng::with_seed(inode));
            file.set_length(length_bytes);
        })
    }

    fn check_fault(&self, fault: DiskFault, errno: Errno) -> Result<(), Errno> {
        if self.fault == Some(fault) { Err(errno) } else { Ok(()) }
    }

    fn has_power(&self) -> bool {
        !self.power_cut.as_ref().is_some_and(|cut| cut.has_occurred())
    }

    /// Returns false if the power fails during this write or sync.
    fn count_operation(&self, inode: u64, data: &[u8]) -> bool {
        if let Some(cut) = &self.power_cut
            && let Some((name, _)) = self.entries.iter().find(|(_, other)| **other == inode)
        {
            cut.count_operation(name, data);
        }
        self.has_power()
    }
}
