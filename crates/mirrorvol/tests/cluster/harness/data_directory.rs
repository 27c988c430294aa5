//! Copies, restores and damages the files of a node or an etcd member.

use std::{fs, os::unix::fs::FileExt, path::Path, process::Command};

use super::{BLOCK_BYTES, TestCluster, run_program};

impl TestCluster {
    /// Copies the process's data directory, and returns the path of the copy.
    /// A running process may replace a file meanwhile, so that copy is repeated.
    pub fn back_up_data_dir(&self, process: &str) -> String {
        let backup = self.get_scratch_path(&format!("{process}-{}", fastrand::u64(..)));
        super::wait_until(&format!("the data_dir of {process} is copied"), || {
            let mut command = Command::new("cp");
            command.arg("-aT").arg(self.get_process(process).get_data_dir()).arg(&backup);
            let output = command.output().unwrap();
            if output.status.success() { Ok(()) } else { Err(output) }
        });
        backup
    }

    /// Replaces the data directory of a stopped process.
    pub fn restore_data_dir(&self, process: &str, backup: &str) {
        self.wipe_data_dir(process);
        let data_dir = self.get_process(process).get_data_dir();
        run_program("cp", &["-aT", backup, data_dir.to_str().unwrap()]);
    }

    /// Deletes the data directory of a stopped process.
    pub fn wipe_data_dir(&self, process: &str) {
        self.get_process(process).wipe_data_dir().unwrap();
    }
}

/// Inverts one byte of a block of the image.
pub fn corrupt_block(image_path: &Path, block_index: u64) {
    let file = fs::File::options().read(true).write(true).open(image_path).unwrap();
    let (offset_bytes, mut byte) = (block_index * BLOCK_BYTES + 100, [0]);
    file.read_exact_at(&mut byte, offset_bytes).unwrap();
    file.write_all_at(&[!byte[0]], offset_bytes).unwrap();
    file.sync_all().unwrap();
}
