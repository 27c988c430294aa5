//! Reads a test cluster's logs, manifest and error messages.

use std::{
    fs,
    path::{Path, PathBuf},
};

use serde_json::Value;

use crate::harness::{TestCluster, wait_until};

impl TestCluster {
    /// Runs a `mirrorvol` command that must fail with `expected` in its message.
    #[track_caller]
    pub fn assert_refused(&self, arguments: &[&str], expected: &str) {
        let stderr = self.run_failing(arguments);
        assert!(stderr.contains(expected), "{arguments:?} lacks {expected:?}: {stderr}");
    }

    #[track_caller]
    pub fn wait_for_log(&self, process: &str, expected: &str) {
        wait_until(&format!("{process} logs {expected:?}"), || {
            let log = fs::read_to_string(&self.get_process(process).log_file).unwrap();
            log.contains(expected).then_some(()).ok_or(())
        });
    }

    /// Returns a text field of the entry of `process` in `cluster.json`.
    #[track_caller]
    pub fn read_manifest_field(&self, process: &str, field: &str) -> String {
        let bytes = fs::read(self.get_directory().join("cluster.json")).unwrap();
        let manifest: Value = serde_json::from_slice(&bytes).unwrap();
        let mut entries = manifest["processes"].as_array().unwrap().iter();
        let entry = entries.find(|entry| entry["name"] == process).unwrap();
        entry[field].as_str().unwrap_or_else(|| panic!("{entry} lacks {field}")).to_owned()
    }

    /// `subject` is `ROLE/NAME`, or empty for the whole tree.
    pub fn get_credentials_dir(&self, subject: &str) -> PathBuf {
        self.get_directory().join("credentials").join(subject)
    }
}

/// Returns `path` and everything below it.
pub fn list_tree(path: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries.flat_map(|entry| list_tree(&entry.path())).chain([path.to_owned()]).collect()
}
