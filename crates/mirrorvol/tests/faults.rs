//! Short runs of the fault runner, which together have every kind of fault.
//!
//! Where this user cannot mount a FUSE file system, power loss and disk errors are omitted.

use std::fs;

use clap::{Parser, ValueEnum};
use mirrorvol_faults::{
    FaultKind,
    disk::FaultyDisk,
    options::Options,
    run::{Report, run_faults},
};

fn can_mount_fuse() -> bool {
    let directory = tempfile::tempdir().unwrap();
    let result = FaultyDisk::mount(directory.path()).map(drop);
    if let Err(error) = &result {
        eprintln!("omitting power loss and disk errors: cannot mount a FUSE file system: {error}");
    }
    result.is_ok()
}

fn run_with_arguments(arguments: &[&str], no_fuse: bool) -> Report {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("run");
    let common_arguments = [
        "run",
        concat!("--binary=", env!("CARGO_BIN_EXE_mirrorvol")),
        &format!("--directory={}", directory.display()),
        "--seed=1",
        "--max-fault-duration=3s",
        "--volume-mib=16",
    ];
    let options = Options::parse_from(common_arguments.iter().chain(arguments));
    run_faults(Options { no_fuse, ..options }).unwrap_or_else(|error| {
        // The images are large, and the logs and the history explain the failure.
        let _ = fs::remove_dir_all(directory.join("cluster/data"));
        panic!("{error:?}\nThe history and the logs are in {:?}", parent.keep());
    })
}

#[test]
fn promises_hold_under_every_kind_of_fault() {
    let no_fuse = !can_mount_fuse();
    let is_possible =
        |kind: &&FaultKind| kind.supports_rack_count(3) && !(no_fuse && kind.needs_fuse());
    let kind_count = FaultKind::value_variants().iter().filter(is_possible).count();
    let report =
        run_with_arguments(&["--volume-count=3", &format!("--fault-count={kind_count}")], no_fuse);
    assert_eq!(report.fault_counts.len(), kind_count, "{report:#?}");
}

#[test]
fn site_power_loss_stops_only_the_volumes_of_the_absent_machines() {
    if !can_mount_fuse() {
        return;
    }
    let arguments = [
        "--racks=4",
        "--faults=site-without-node,site-without-rack,site-without-gateway",
        "--fault-count=3",
        "--request-interval=30ms",
    ];
    let report = run_with_arguments(&arguments, false);
    assert_eq!((report.fault_counts.len(), report.site_recoveries.len()), (3, 3), "{report:#?}");
    assert!(report.effect_counts["lost_unsynced_sectors"] > 0, "{report:#?}");
    for recovery in report.site_recoveries {
        assert!(recovery.resync_bytes <= recovery.absent_replica_bytes / 2, "{recovery:#?}");
    }
}
