//! A short run of the fault runner, with every kind of fault.
//!
//! Where this user cannot mount a FUSE file system, power loss and disk errors are omitted.

use std::fs;

use clap::{Parser, ValueEnum};
use mirrorvol_faults::{
    FaultKind,
    disk::FaultyDisk,
    run::{Options, run_faults},
};

#[test]
fn promises_hold_under_every_kind_of_fault() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("run");
    let mut options = Options::parse_from([
        "run",
        concat!("--binary=", env!("CARGO_BIN_EXE_mirrorvol")),
        &format!("--directory={}", directory.display()),
        "--seed=1",
        "--max-fault-duration=3s",
        "--volume-count=3",
        "--volume-mib=16",
    ]);
    if let Err(error) = FaultyDisk::mount(&parent.path().join("probe")) {
        eprintln!("omitting power loss and disk errors: cannot mount a FUSE file system: {error}");
        options.no_fuse = true;
    }
    let is_possible = |kind: &&FaultKind| !(options.no_fuse && kind.needs_fuse());
    let kind_count = FaultKind::value_variants().iter().filter(is_possible).count();
    options.fault_count = kind_count as u64;

    match run_faults(options) {
        Ok(report) => assert_eq!(report.fault_counts.len(), kind_count, "{report:#?}"),
        Err(error) => {
            // The images are large, and the logs and the history explain the failure.
            let _ = fs::remove_dir_all(directory.join("cluster/data"));
            panic!("{error:?}\nThe history and the logs are in {:?}", parent.keep());
        }
    }
}
