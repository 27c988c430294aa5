//! What a command leaves behind if its controller crashes.

use std::{fs, io::Write, process::Stdio, sync::Arc};

use mirrorvol_api::RevertState;
use mirrorvol_core::{format::Format, record::VolumeRecord};
use parking_lot::Mutex;
use rustix::process::{Signal, kill_process};

use crate::{
    backups::Shell,
    harness::{
        Disk, MIB, TestCluster, Topology, VolumeState,
        scenario::{VOLUME, VOLUME_BYTES},
        wait_until,
    },
    metadata_loss::{back_up_etcd, rebuild_metadata},
};

/// Has the files `full`, of 2 MiB, and `delta`, which grows the volume to 4 MiB.
fn start_with_backups() -> TestCluster {
    let cluster = TestCluster::start(Topology::default());
    Shell(&cluster).run_script(
        "mirrorvol volume create vm --size 2M
        write vm 'write -P 1 0 2M'; mirrorvol snapshot create vm@monday
        mirrorvol volume resize vm --size 4M
        write vm 'write -P 2 0 4M'; mirrorvol snapshot create vm@tuesday
        mirrorvol backup export vm@monday --output full
        mirrorvol backup export vm@tuesday --since monday --output delta",
    );
    cluster
}

/// Restarts the controller during an import of the file `full` into the volume `copy`.
fn interrupt_full_import(cluster: &TestCluster) {
    let mut command = cluster.build_command(&["backup", "import", "copy", "--input", "-"]);
    let mut process = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let stream = fs::read(cluster.get_scratch_path("full")).unwrap();
    process.stdin.as_mut().unwrap().write_all(&stream[..stream.len() - 1]).unwrap();
    cluster.wait_for_status("copy", "is being imported", |status| {
        status.revert.as_ref().is_some_and(|revert| revert.state == RevertState::Importing)
    });
    cluster.kill(&["controller"]);
    process.kill().unwrap();
    process.wait().unwrap();
    cluster.start_processes(&["controller"]);
}

#[test]
fn volume_of_a_full_import_is_deleted_after_a_crash_of_its_controller() {
    let cluster = start_with_backups();
    interrupt_full_import(&cluster);
    wait_until("the interrupted import has no volume", || {
        let listing = cluster.run_command(&["volume", "list"]).map_err(|it| it.to_string())?;
        (!listing.contains("copy")).then_some(()).ok_or(listing)
    });
}

#[test]
fn full_import_can_be_repeated_after_a_crash_of_its_controller() {
    let cluster = start_with_backups();
    interrupt_full_import(&cluster);
    let import = ["backup", "import", "copy", "--input", &cluster.get_scratch_path("full")];
    wait_until("the import succeeds", || {
        cluster.run_command(&import).inspect_err(|error| {
            let is_name_taken =
                error.to_string().contains("an import of volume copy has not finished");
            assert!(!is_name_taken, "the interrupted import has left its volume: {error}");
        })
    });
}

/// Known issue: the undo of an import restores the content, and not the size.
#[test]
#[should_panic(expected = "the undone import has left its growth")]
fn incremental_import_whose_controller_crashes_leaves_the_size_unchanged() {
    let cluster = start_with_backups();
    cluster.run(&["backup", "import", "copy", "--input", &cluster.get_scratch_path("full")]);
    // The controller dies before it reads any answer from an etcd that has stored the growth.
    let (etcd, name) = (cluster.connect_etcd(), "copy".parse().unwrap());
    let controller_pid = Arc::new(Mutex::new(None));
    let pending_pid = controller_pid.clone();
    let endpoint = cluster.start_etcd_proxy(move || {
        let has_grown = |_: &mut _| {
            let stored = wait_until("etcd answers", || Disk::block_on(etcd.read_record(&name)));
            stored.unwrap().record.volume.size_bytes > 2 * MIB
        };
        pending_pid
            .lock()
            .take_if(has_grown)
            .inspect(|&it| kill_process(it, Signal::KILL).unwrap());
        true
    });
    cluster.redirect_etcd_endpoint("controller-0", &endpoint);
    *controller_pid.lock() = Some(cluster.get_process("controller-0").read_pid().unwrap());
    let import = ["backup", "import", "copy", "--input", &cluster.get_scratch_path("delta")];
    wait_until("the import has grown the volume", || {
        let mut process = cluster.build_command(&import).stderr(Stdio::null()).spawn().unwrap();
        let has_crashed = || controller_pid.lock().is_none();
        wait_until("the import ends", || {
            (has_crashed() || process.try_wait().unwrap().is_some()).then_some(()).ok_or(())
        });
        process.kill().ok();
        process.wait().unwrap();
        has_crashed().then_some(()).ok_or(())
    });
    cluster.kill(&["controller"]);
    cluster.start_processes(&["controller"]);

    let status = cluster.wait_for_status("copy", "has undone the import", |status| {
        status.revert.as_ref().is_some_and(|revert| revert.state == RevertState::Cancelled)
    });
    assert_eq!(status.size_bytes, 2 * MIB, "the undone import has left its growth");
}

#[test]
fn snapshot_stays_confirmed_after_the_restore_of_a_backup_from_during_its_creation() {
    let cluster = start_with_backups();
    let (etcd, name) = (cluster.connect_etcd(), VOLUME.parse().unwrap());
    let reopen_creation = |record: &mut VolumeRecord| {
        let snapshot = record.snapshots.published[0].clone();
        record.snapshots.open_creations.insert(snapshot.name, snapshot.created_millis);
        Ok::<_, mirrorvol_metadata::Error>(())
    };
    wait_until("etcd stores it", || Disk::block_on(etcd.update_record(&name, reopen_creation)));
    let backup = back_up_etcd(&cluster, "etcd-0");
    cluster.write_detached(0..MIB);
    rebuild_metadata(&cluster, Some(&backup));
    cluster.wait_for_state(VOLUME, VolumeState::Healthy);
    let output = cluster.get_scratch_path("second");
    let export = ["backup", "export", "vm@monday", "--output", &output];
    wait_until("the snapshot is exported", || cluster.run_command(&export));
}

#[test]
fn limit_survives_a_loss_of_etcd_after_an_interrupted_finalization() {
    let cluster = TestCluster::start_with_options(Topology::default(), &["--cluster-format=5"]);
    cluster.create_volume(VOLUME, VOLUME_BYTES);
    cluster.run(&["volume", "limits", VOLUME, "--iops=5000"]);
    // This is the handler's first step, which its controller does not survive.
    wait_until("the format is raised", || {
        Disk::block_on(cluster.connect_etcd().raise_format(Format::NEWEST))
    });
    cluster.kill(&["controller"]);
    cluster.start_processes(&["controller"]);
    cluster.wait_for_cluster("has the new format on every daemon", |status| {
        status.upgrade.active_format == Format::NEWEST.0
            && status.upgrade.pending_daemons.is_empty()
    });
    let (etcd, name) = (cluster.connect_etcd(), VOLUME.parse().unwrap());
    wait_until("the elected controller has converted the record", || {
        let stored = Disk::block_on(etcd.read_record(&name)).ok().flatten();
        stored.and_then(|stored| stored.record.get_settings_version()).ok_or(())
    });
    cluster.write_detached(0..MIB);

    rebuild_metadata(&cluster, None);
    let limits = cluster.wait_for_state(VOLUME, VolumeState::Healthy).limits;
    assert_eq!(limits.requests_per_second, Some(5000), "the rebuild has lost the limit");
}
