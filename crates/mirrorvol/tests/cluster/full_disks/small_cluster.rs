//! A cluster whose nodes have small file systems. Mounting them needs root.

use std::{
    fs, io,
    ops::{Deref, RangeInclusive},
    path::Path,
    process::Command,
};

use mirrorvol_bench::client::ClientError;
use rustix::{fs::FallocateFlags, io::Errno};

use crate::harness::{Disk, MIB, TestCluster, Topology, run_program, scenario::VOLUME, wait_until};

#[derive(Clone, Copy)]
pub enum FileSystem {
    Tmpfs,
    Ext4,
    Btrfs,
    /// One tmpfs, with the size of all nodes together.
    SharedTmpfs,
}

pub struct SmallCluster {
    cluster: TestCluster,
    mount_points: Vec<String>,
}

impl SmallCluster {
    pub fn start(
        topology: Topology,
        file_system: FileSystem,
        size_bytes: u64,
        settings: &[&str],
    ) -> Self {
        let defaults = ["node.log_bytes=4MiB", "controller.policy.overcommit_ratio=2"];
        let cluster = TestCluster::start_with_settings(topology, &[&defaults, settings].concat());
        let nodes: Vec<_> =
            cluster.list_node_statuses().iter().map(|it| it.name.to_string()).collect();
        cluster.stop(&["node"]);
        let mut small = Self { cluster, mount_points: Vec::new() };
        let (shared_path, mut size_bytes) = (small.get_scratch_path("shared"), size_bytes);
        if let FileSystem::SharedTmpfs = file_system {
            size_bytes *= nodes.len() as u64;
            small.mount_tmpfs(size_bytes, &shared_path);
        }
        for node in &nodes {
            let data_dir = small.get_data_dir(node).to_str().unwrap().to_owned();
            match file_system {
                FileSystem::Tmpfs => small.mount_tmpfs(size_bytes, &data_dir),
                FileSystem::Ext4 => small.mount_ext4(node, size_bytes, 4096),
                FileSystem::Btrfs => {
                    let image = small.get_scratch_path(&format!("{node}.btrfs"));
                    fs::File::create(&image).unwrap().set_len(size_bytes).unwrap();
                    run_program("mkfs.btrfs", &["-q", &image]);
                    small.mount_directory(&["-o", "loop", &image], &data_dir);
                }
                FileSystem::SharedTmpfs => {
                    let source = format!("{shared_path}/{node}");
                    fs::create_dir(&source).unwrap();
                    small.mount_directory(&["--bind", &source], &data_dir);
                }
            }
        }
        small.start_processes(&["node"]);
        wait_until("the nodes report their new file systems", || {
            let nodes = small.list_node_statuses();
            let is_ready =
                nodes.iter().all(|it| it.address.is_some() && it.capacity_bytes <= size_bytes);
            is_ready.then_some(()).ok_or(nodes)
        });
        small
    }

    /// Mounts an empty file system on the data directory of the stopped `node`.
    pub fn mount_ext4(&mut self, node: &str, size_bytes: u64, block_bytes: u64) {
        let data_dir = self.get_data_dir(node).to_str().unwrap().to_owned();
        let image = self.get_scratch_path(&format!("{node}.ext4"));
        let block_count = (size_bytes / block_bytes).to_string();
        run_program("mkfs.ext4", &["-q", &format!("-b{block_bytes}"), "-m0", &image, &block_count]);
        self.mount_directory(&["-o", "loop", &image], &data_dir);
    }

    pub fn mount_tmpfs(&mut self, size_bytes: u64, path: &str) {
        self.mount_directory(&["-t", "tmpfs", "-o", &format!("size={size_bytes}"), "tmpfs"], path);
    }

    fn mount_directory(&mut self, arguments: &[&str], path: &str) {
        fs::create_dir_all(path).unwrap();
        run_program("mount", &[arguments, &[path]].concat());
        self.mount_points.push(path.into());
    }

    pub fn get_data_dir(&self, node: &str) -> &Path {
        self.get_process(node).get_data_dir()
    }

    pub fn clear_data_dir(&self, node: &str) {
        let path = self.get_data_dir(node).to_str().unwrap();
        run_program("find", &[path, "-mindepth", "1", "-delete"]);
    }

    /// Resizes a foreign file on the file system of `node`, so that at most `available_bytes` remain.
    pub fn set_available_bytes(&self, node: &str, available_bytes: u64) {
        const STEP_BYTES: u64 = 16 << 10;
        let file = fs::File::create(self.get_data_dir(node).join("foreign")).unwrap();
        for offset in (0..).step_by(STEP_BYTES as usize) {
            let statistics = rustix::fs::fstatvfs(&file).unwrap();
            if statistics.f_bavail * statistics.f_frsize <= available_bytes {
                return;
            }
            match rustix::fs::fallocate(&file, FallocateFlags::empty(), offset, STEP_BYTES) {
                Err(Errno::NOSPC) => return,
                result => result.unwrap(),
            }
        }
    }

    /// Appends to a foreign file until the file system of `node` has no free block.
    pub fn take_free_blocks(&self, node: &str) {
        let path = self.get_data_dir(node).join("foreign");
        let mut file = fs::File::options().create(true).append(true).open(path).unwrap();
        let error = io::copy(&mut io::repeat(1), &mut file).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    }

    /// Waits until the percentage that `df` shows for `node` is in `expected`.
    #[track_caller]
    pub fn wait_for_usage(&self, node: &str, expected: RangeInclusive<u64>) {
        wait_until(&format!("{node} is {expected:?} percent full"), || {
            let statistics = rustix::fs::statvfs(self.get_data_dir(node)).unwrap();
            let used_count = statistics.f_blocks - statistics.f_bfree;
            let percent = used_count * 100 / (used_count + statistics.f_bavail);
            expected.contains(&percent).then_some(()).ok_or(percent)
        });
    }

    #[track_caller]
    pub fn wait_for_warning(&self, expected: &str) {
        self.wait_for_cluster(expected, |it| {
            it.warnings.iter().any(|text| text.contains(expected))
        });
    }

    /// Runs one command on `VOLUME`. The error is its output.
    pub fn run_qemu_io(&self, command: &str) -> Result<(), String> {
        let uri = self.get_uri("gateway-0", VOLUME).to_string();
        let output = Command::new("qemu-io")
            .args(["-f", "raw", "-d", "unmap", "-c", command, &uri])
            .output()
            .unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        self.wait_for_status(VOLUME, "has no owner", |status| status.owner.is_none());
        if output.status.success() { Ok(()) } else { Err(text) }
    }
}

impl Deref for SmallCluster {
    type Target = TestCluster;

    fn deref(&self) -> &TestCluster {
        &self.cluster
    }
}

impl Drop for SmallCluster {
    fn drop(&mut self) {
        let _ = self.cluster.control_processes("kill", &["node"]);
        let _ = Command::new("umount").arg("--lazy").args(self.mount_points.iter().rev()).status();
    }
}

/// Writes 1 MiB outside the verified history. Returns false for ENOSPC, and panics for other errors.
fn try_write(disk: &Disk, offset_bytes: u64) -> bool {
    match Disk::block_on(disk.volume.client.write(offset_bytes, vec![1; MIB as usize].into())) {
        Err(ClientError::Request { errno }) if errno as i32 == Errno::NOSPC.raw_os_error() => false,
        result => result.map(|()| true).unwrap(),
    }
}

#[track_caller]
pub fn assert_no_space(disk: &Disk, offset_bytes: u64) {
    assert!(!try_write(disk, offset_bytes), "the write at {offset_bytes} was acknowledged");
}

/// Writes from `start_bytes` on, and returns the offset of the first write that gets ENOSPC.
pub fn fill_volume(disk: &Disk, start_bytes: u64) -> u64 {
    let mut offsets = (start_bytes..).step_by(MIB as usize);
    offsets.find(|&offset| !try_write(disk, offset)).expect("a write past the end panics")
}
