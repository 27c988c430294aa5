//! Translates FUSE requests.

use std::{
    ffi::OsStr,
    io,
    sync::Arc,
    thread,
    time::{Duration, SystemTime},
};

use fuser::{
    Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation,
    INodeNo, InitFlags, KernelConfig, LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr,
    ReplyCreate, ReplyData, ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyLseek, ReplyOpen,
    ReplyStatfs, ReplyWrite, Request, SecurityContext, SetAttr, Whence, WriteFlags,
};
use parking_lot::Mutex;
use rustix::fs::OFlags;

use super::{DiskFault, file::PAGE_BYTES, state::State};

const CAPACITY_PAGE_COUNT: u64 = (64 << 30) / PAGE_BYTES;
/// The kernel must cache nothing, because a power loss changes the files without its knowledge.
const NO_CACHING: Duration = Duration::ZERO;
const OPEN_FLAGS: FopenFlags =
    FopenFlags::FOPEN_DIRECT_IO.union(FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES);

pub struct Handler(pub Arc<Mutex<State>>);

fn get_attributes(state: &mut State, inode: u64) -> FileAttr {
    let is_root = INodeNo(inode) == INodeNo::ROOT;
    let (file, time) = (state.get_file(inode), SystemTime::UNIX_EPOCH);
    FileAttr {
        ino: INodeNo(inode),
        size: file.get_length_bytes(),
        blocks: file.get_allocated_bytes() / 512,
        atime: time,
        mtime: time,
        ctime: time,
        crtime: time,
        kind: if is_root { FileType::Directory } else { FileType::RegularFile },
        perm: if is_root { 0o700 } else { 0o600 },
        nlink: 1,
        uid: rustix::process::geteuid().as_raw(),
        gid: rustix::process::getegid().as_raw(),
        rdev: 0,
        blksize: PAGE_BYTES as u32,
        flags: 0,
    }
}

impl Handler {
    /// A delayed operation waits on a thread of its own, so that the delays of several overlap.
    fn submit_operation<T: 'static>(
        &self,
        operation: impl FnOnce(&mut State) -> Result<T, Errno> + Send + 'static,
        reply: impl FnOnce(Result<T, Errno>) + Send + 'static,
    ) {
        let (state, delay) = (self.0.clone(), self.0.lock().delay);
        let submit = move || {
            thread::sleep(delay);
            state.lock().submit_operation(operation, reply);
        };
        if delay.is_zero() { submit() } else { drop(thread::spawn(submit)) }
    }
}

/// Runs `$operation` through `Handler::submit_operation`, and `$success` on its value.
macro_rules! submit {
    ($handler:expr, $reply:ident, $operation:expr, |$value:pat_param| $success:expr) => {
        $handler.submit_operation($operation, move |result| match result {
            Ok($value) => $success,
            Err(errno) => $reply.error(errno),
        })
    };
}

impl Filesystem for Handler {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        // Without it, a thread has only one operation in flight.
        let _ = config.add_capabilities(InitFlags::FUSE_ASYNC_DIO);
        Ok(())
    }
    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let mut state = self.0.lock();
        match state.entries.get(&*name.to_string_lossy()).copied() {
            Some(inode) => {
                reply.entry(&NO_CACHING, &get_attributes(&mut state, inode), Generation(0))
            }
            None => reply.error(Errno::ENOENT),
        }
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&NO_CACHING, &get_attributes(&mut self.0.lock(), inode.0));
    }

    fn setattr(
        &self,
        _: &Request,
        inode: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        let set_length = move |state: &mut State| {
            changes.size.into_iter().for_each(|size| state.get_file(inode.0).set_length(size));
            Ok(get_attributes(state, inode.0))
        };
        submit!(self, reply, set_length, |attributes| reply.attr(&NO_CACHING, &attributes));
    }

    fn unlink(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        let name = name.to_string_lossy().into_owned();
        let remove = move |state: &mut State| state.entries.remove(&name).ok_or(Errno::ENOENT);
        submit!(self, reply, remove, |_| reply.ok());
    }

    fn rename(
        &self,
        _: &Request,
        _: INodeNo,
        name: &OsStr,
        _: INodeNo,
        new_name: &OsStr,
        flags: RenameFlags,
        _: Option<Owner>,
        reply: ReplyEmpty,
    ) {
        let [name, new_name] = [name, new_name].map(|name| name.to_string_lossy().into_owned());
        let rename = move |state: &mut State| {
            let inode = *state.entries.get(&name).ok_or(Errno::ENOENT)?;
            if flags.contains(RenameFlags::RENAME_EXCHANGE) {
                let other_inode = *state.entries.get(&new_name).ok_or(Errno::ENOENT)?;
                state.entries.insert(name, other_inode);
            } else {
                state.entries.remove(&name);
            }
            Ok(state.entries.insert(new_name, inode))
        };
        submit!(self, reply, rename, |_| reply.ok());
    }

    fn create(
        &self,
        _: &Request,
        _: INodeNo,
        name: &OsStr,
        _: Mode,
        _: Mode,
        _: OpenFlags,
        _: bool,
        _: Owner,
        _: &[SecurityContext],
        reply: ReplyCreate,
    ) {
        let name = name.to_string_lossy().into_owned();
        let mut state = self.0.lock();
        let inode = state.create_file(&name);
        state.open_file(inode);
        let attributes = get_attributes(&mut state, inode);
        reply.created(&NO_CACHING, &attributes, Generation(0), FileHandle(0), OPEN_FLAGS);
    }

    fn open(&self, _: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        self.0.lock().open_file(inode.0);
        reply.opened(FileHandle(0), OPEN_FLAGS);
    }

    fn release(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.0.lock().close_file(inode.0);
        reply.ok();
    }

    fn read(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let read =
            move |state: &mut State| state.read_range(inode.0, offset..offset + u64::from(size));
        submit!(self, reply, read, |data| reply.data(&data));
    }

    fn write(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        // The kernel reports `RWF_DSYNC` as `O_DSYNC`, whose bit is part of `O_SYNC`.
        let is_synced = OFlags::from_bits_retain(flags.0 as u32).intersects(OFlags::SYNC);
        let (length_bytes, data) = (data.len() as u32, data.to_vec());
        let write = move |state: &mut State| state.write_data(inode.0, offset, &data, is_synced);
        submit!(self, reply, write, |()| reply.written(length_bytes));
    }

    fn fsync(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        submit!(self, reply, move |state: &mut State| state.sync_file(inode.0), |()| reply.ok());
    }

    fn fsyncdir(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let sync = |state: &mut State| {
            state.sync_directory();
            Ok(())
        };
        submit!(self, reply, sync, |()| reply.ok());
    }

    fn fallocate(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let range = offset..offset + length;
        let allocate = move |state: &mut State| {
            if mode.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE) {
                state.get_file(inode.0).punch_hole(range);
                return Ok(());
            }
            state.check_writable(inode.0, &range)?;
            let file = state.get_file(inode.0);
            if mode.contains(FallocateFlags::FALLOC_FL_ZERO_RANGE) {
                file.punch_hole(range.clone());
            }
            if !mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE)
                && range.end > file.get_length_bytes()
            {
                file.set_length(range.end);
            }
            file.allocate_range(&range);
            Ok(())
        };
        submit!(self, reply, allocate, |()| reply.ok());
    }

    fn lseek(
        &self,
        _: &Request,
        inode: INodeNo,
        _: FileHandle,
        offset: u64,
        whence: Whence,
        reply: ReplyLseek,
    ) {
        let mut state = self.0.lock();
        let file = state.get_file(inode.0);
        match if matches!(whence, Whence::Data) {
            file.find_data(offset)
        } else {
            file.find_hole(offset)
        } {
            Some(offset) => reply.offset(offset),
            None => reply.error(Errno::ENXIO),
        }
    }

    fn readdir(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        mut reply: ReplyDirectory,
    ) {
        // Inode numbers are the offsets, so that removing entries during a listing skips none.
        let state = self.0.lock();
        let mut entries: Vec<_> =
            state.entries.iter().filter(|(_, inode)| **inode > offset).collect();
        entries.sort_by_key(|(_, inode)| **inode);
        for (name, inode) in entries {
            if reply.add(INodeNo(*inode), *inode, FileType::RegularFile, name) {
                break;
            }
        }
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let is_full = self.0.lock().fault == Some(DiskFault::Full);
        let free_count = if is_full { 0 } else { CAPACITY_PAGE_COUNT };
        let page_bytes = PAGE_BYTES as u32;
        reply.statfs(
            CAPACITY_PAGE_COUNT,
            free_count,
            free_count,
            0,
            0,
            page_bytes,
            255,
            page_bytes,
        );
    }
}
