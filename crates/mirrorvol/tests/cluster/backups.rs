//! Backup streams: through files, pipes and a second cluster, and with bad input and interruptions.

use std::{
    env, fs,
    io::{Read, Write},
    path::Path,
    process::{Child, Command, Output, Stdio},
    thread,
    time::Duration,
};

use mirrorvol_api::{RevertState, SnapshotStatus};
use mirrorvol_bench::local_cluster::LocalCluster;

use crate::{
    harness::{
        BINARY, MIB, ReplicaState, TestCluster, Topology, VolumeState,
        scenario::{VOLUME, assert_contains, assert_same_content},
        wait_until,
    },
    metadata_loss::{REBUILD, rebuild_metadata, replace_etcd, wait_for_nodes},
};

/// Runs commands in the cluster's scratch directory. `$SOCKET` is that of `gateway-0`.
pub struct Shell<'a>(pub &'a TestCluster);

impl Shell<'_> {
    fn build_command(&self, script: &str) -> Command {
        let binaries = Path::new(BINARY).parent().unwrap().display();
        let write = r#"write() { local v=$1; shift; qemu-io -f raw -d unmap "${@/#/--cmd=}" "nbd+unix:///$v?socket=$SOCKET" >/dev/null; }"#;
        let mut command = Command::new("bash");
        command
            .args(["-eo", "pipefail", "-c", &format!("{write}\n{script}")])
            .current_dir(self.0.get_scratch_path(""))
            .env("PATH", format!("{binaries}:{}", env::var("PATH").unwrap()))
            .env("MIRRORVOL_CLUSTER", self.0.get_directory())
            .env("SOCKET", self.0.get_process("gateway-0").nbd_socket.as_ref().unwrap());
        command
    }

    #[track_caller]
    pub fn run_script(&self, script: &str) -> Vec<u8> {
        let Output { status, stdout, stderr } = self.build_command(script).output().unwrap();
        assert!(status.success(), "{script}: {}", String::from_utf8_lossy(&stderr));
        stdout
    }

    #[track_caller]
    pub fn assert_failure(&self, script: &str, expected: &str) {
        let Output { status, stdout, stderr } = self.build_command(script).output().unwrap();
        let text = String::from_utf8_lossy(&[stdout, stderr].concat()).into_owned();
        assert_eq!(status.code(), Some(1), "{script}: {text}");
        assert_contains(&text, expected);
    }

    #[track_caller]
    pub fn read_image(&self, name: &str) -> Vec<u8> {
        self.run_script(&format!("mirrorvol volume export {name} --output -"))
    }

    #[track_caller]
    pub fn assert_same_images(&self, actual: &str, expected: &str) {
        assert_same_content(&self.read_image(actual), &self.read_image(expected));
    }

    #[track_caller]
    pub fn list_snapshot_names(&self, volume: &str) -> Vec<String> {
        let snapshots: Vec<SnapshotStatus> =
            self.0.query_json(&["snapshot", "list", volume]).unwrap();
        snapshots.iter().map(|snapshot| snapshot.name.to_string()).collect()
    }

    /// Starts an import of all but the last byte of `file`, and returns once it has written `byte` at offset 0.
    fn start_partial_import(&self, volume: &str, file: &str, byte: u8) -> Child {
        let mut command =
            self.build_command(&format!("exec mirrorvol backup import {volume} --input -"));
        let mut child = command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let stream = fs::read(self.0.get_scratch_path(file)).unwrap();
        child.stdin.as_mut().unwrap().write_all(&stream[..stream.len() - 1]).unwrap();
        wait_until("the import has written its first block", || {
            let export = format!("mirrorvol replica export {volume} --node node-0-0 --output -");
            let first_byte = self.build_command(&export).output().unwrap().stdout.first().copied();
            (first_byte == Some(byte)).then_some(()).ok_or(first_byte)
        });
        child
    }
}

/// Takes `monday`, `tuesday` and the larger `wednesday`, and exports them as a chain. Each size has a partial block.
fn start_with_chain() -> TestCluster {
    let cluster = TestCluster::start(Topology::default());
    Shell(&cluster).run_script(
        "mirrorvol volume create vm --size $((10 * 1024 * 1024 + 512))
        write vm 'write -P 1 0 6M' 'write -P 2 10M 512'
        mirrorvol snapshot create vm@monday
        write vm 'write -P 3 0 2M' 'discard 3M 1M' 'write -P 4 7M 4k' 'write -P 5 5000k 512'
        mirrorvol snapshot create vm@tuesday
        mirrorvol volume resize vm --size $((20 * 1024 * 1024 + 1024))
        write vm 'write -P 6 0 4k' 'write -P 7 10M 2M' 'write -P 8 20M 1k'
        mirrorvol snapshot create vm@wednesday
        write vm 'write -P 9 0 20M'
        mirrorvol backup export vm@monday --output 1
        mirrorvol backup export vm@tuesday --since monday --output 2
        mirrorvol backup export vm@wednesday --since vm@tuesday --output 3",
    );
    cluster
}

#[test]
fn chain_of_deltas_reaches_a_second_cluster_and_returns_from_it() {
    let cluster = start_with_chain();
    let (shell, directory) = (Shell(&cluster), cluster.get_scratch_path("second"));
    let options = ["--set", "node.log_bytes=16MiB"];
    let second = LocalCluster::start(
        Path::new(BINARY),
        Path::new(&directory),
        Topology::default(),
        &options,
    )
    .unwrap();
    shell.run_script(
        "for arguments in monday 'tuesday --since monday' 'wednesday --since tuesday'; do
            mirrorvol backup export vm@$arguments --output - | zstd | zstd -d |
                mirrorvol --cluster second backup import copy --input -
        done",
    );
    for (copy, original) in
        [("copy@monday", "vm@monday"), ("copy@tuesday", "vm@tuesday"), ("copy", "vm@wednesday")]
    {
        assert_same_content(
            &shell.read_image(&format!("{copy} --cluster second")),
            &shell.read_image(original),
        );
    }
    let (data_bytes, stream_bytes) = (2 * MIB + 2 * 4096, shell.run_script("cat 2").len() as u64);
    assert!((data_bytes..data_bytes + 1000).contains(&stream_bytes), "stream_bytes={stream_bytes}");

    // After a failover, the copy's changes apply to the original, once that is unchanged again.
    let socket = second.get_process("gateway-0").nbd_socket.as_ref().unwrap();
    shell.run_script(&format!(
        "SOCKET={socket:?} write copy 'write -P 10 1M 8k'
        mirrorvol --cluster second snapshot create copy@thursday
        mirrorvol --cluster second backup export copy@thursday --since wednesday --output 4"
    ));
    shell.assert_failure(
        "mirrorvol backup import vm --input 4",
        "mirrorvol snapshot revert vm@wednesday --yes",
    );
    assert_eq!(shell.read_image(VOLUME)[..20 * MIB as usize], vec![9; 20 * MIB as usize]);
    shell.run_script(
        "mirrorvol snapshot revert vm@wednesday --yes; mirrorvol backup import vm --input 4",
    );
    shell.assert_same_images(VOLUME, "copy@thursday --cluster second");

    let manual = include_str!("../../../../docs/backups.md");
    let commands = &manual[manual.find("mirrorvol backup export vm@monday").unwrap()..];
    shell.run_script(commands.split_once("```").unwrap().0);
    shell.assert_same_images("restored", "vm@tuesday");
}

#[test]
fn bad_streams_are_explained_and_change_nothing() {
    let cluster = start_with_chain();
    let shell = Shell(&cluster);
    shell.run_script(
        "mirrorvol backup import copy --input 1
        mirrorvol volume create other --size 16M; mirrorvol snapshot create other@monday
        for file in 1 2; do cp $file corrupt$file; printf x | dd of=corrupt$file bs=1 seek=1500000 conv=notrunc status=none; done
        zstd -q 2 -o 2.zst; qemu-img create -q -f qcow2 image 1M; head -c 1M /dev/zero >raw",
    );
    for (input, volume, expected) in [
        ("head -c -1 2", "copy", "is truncated"),
        ("cat corrupt2", "copy", "fails its checksum"),
        ("cat 2 3", "copy", "import one backup at a time"),
        ("cat 3", "copy", "import the earlier backups first"),
        ("cat 1", "copy", "already has this backup, as snapshot monday"),
        ("cat 1", "other", "a full backup needs a new one"),
        ("cat 2", "other", "another snapshot of that name"),
        ("cat 2", "new", "import its full backup first"),
        ("head -c 3M 1", "new", "Volume new was not created"),
        ("cat corrupt1", "new", "fails its checksum"),
        ("cat 2.zst", "copy", "is a Zstandard file, not a backup stream"),
        ("cat image", "copy", "is a qcow2 image, not a backup stream"),
        ("cat raw", "copy", "is no backup stream"),
        ("true", "copy", "the input is empty"),
    ] {
        shell.assert_failure(
            &format!("mirrorvol backup import {volume} --input - < <({input})"),
            expected,
        );
    }
    shell.assert_same_images("copy", "vm@monday");
    assert_eq!(shell.list_snapshot_names("copy"), ["monday"]);
    shell.assert_failure("mirrorvol volume status new", "there is no volume new");

    // The blocks of the failed imports are equal to the base's again. A failed growth leaves no trace.
    shell.run_script("mirrorvol backup import copy --input 2");
    shell.assert_failure(
        "head -c -1 3 | mirrorvol backup import copy --input -",
        "has its former content",
    );
    shell.assert_same_images("copy", "vm@tuesday");
    shell.run_script("mirrorvol volume resize copy --size 32M");
    assert!(shell.read_image("copy")[(10 * MIB + 512) as usize..].iter().all(|&byte| byte == 0));
    shell.run_script("mirrorvol backup import copy --input 3");
    shell.assert_same_images("copy@wednesday", "vm@wednesday");

    for (command, expected) in [
        (
            "mirrorvol backup export vm@monday --since tuesday --output new",
            "is not older than monday",
        ),
        (
            "mirrorvol backup export vm@monday --since copy@monday --output new",
            "must be a snapshot of vm",
        ),
        ("mirrorvol backup export vm@monday --output 1", "may be the only copy"),
        ("mirrorvol backup export vm@monday --output - | true", "the export is incomplete"),
        ("mirrorvol volume import new --input 1", "mirrorvol backup import"),
        (
            "true | mirrorvol volume import new --input -",
            "neither a regular file nor a block device",
        ),
        ("script -qec 'mirrorvol backup export vm@monday --output -' /dev/null", "is a terminal"),
        ("script -qec 'mirrorvol volume export vm@monday --output -' /dev/null", "is a terminal"),
        ("script -qec 'mirrorvol backup import new --input -' /dev/null", "is a terminal"),
    ] {
        shell.assert_failure(command, expected);
    }
    assert_eq!(
        shell.run_script("find . -maxdepth 1 -name - -o -name new -o -name '*.partial'"),
        b""
    );
}

#[test]
fn interrupted_imports_are_undone() {
    let cluster = start_with_chain();
    let shell = Shell(&cluster);
    shell.start_partial_import("copy", "1", 1).kill().unwrap();
    wait_until("the incomplete volume is deleted", || {
        cluster.run_command(&["volume", "status", "copy"]).err().ok_or("it exists")
    });
    shell.run_script("mirrorvol backup import copy --input 1");
    let wait_for_cancellation = || {
        cluster.wait_for_status("copy", "has its import undone", |status| {
            status.revert.as_ref().is_some_and(|revert| revert.state == RevertState::Cancelled)
        });
        shell.assert_same_images("copy", "vm@monday");
    };

    let mut import = shell.start_partial_import("copy", "2", 3);
    for command in [
        "volume attach copy --gateway gateway-0",
        "snapshot create copy@half",
        "snapshot delete copy@monday --yes",
    ] {
        shell.assert_failure(&format!("mirrorvol {command}"), "has not ended");
    }
    shell.assert_failure("write copy 'read 0 4k'", "has not ended");
    let has_export_warning = || {
        let export = "mirrorvol replica export copy --node node-0-0 --output - 2>&1 >/dev/null";
        let output = wait_until("the replica is idle", || {
            let output = shell.build_command(export).output().unwrap();
            if output.status.success() { Ok(output.stdout) } else { Err(output) }
        });
        String::from_utf8_lossy(&output).contains("a revert or an import has not ended")
    };
    assert!(has_export_warning(), "a partly imported replica was exported without a warning");
    import.kill().unwrap();
    import.wait().unwrap();
    wait_for_cancellation();
    assert!(!has_export_warning());

    // Only the replicas know of this import.
    let import = shell.start_partial_import("copy", "2", 3);
    cluster.kill(&["controller"]);
    let output = import.wait_with_output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stderr), "wholly or not at all");
    replace_etcd(&cluster, None);
    cluster.start_processes(&["controller"]);
    wait_for_nodes(&cluster, 3);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD));
    wait_for_cancellation();
    shell.run_script("mirrorvol backup import copy --input 2");
    shell.assert_same_images("copy", "vm@tuesday");
}

#[test]
fn volume_does_not_grow_over_the_data_of_an_unfinished_import() {
    let cluster = start_with_chain();
    let shell = Shell(&cluster);
    shell.run_script("for file in 1 2; do mirrorvol backup import copy --input $file; done");
    let mut import = shell.start_partial_import("copy", "3", 6);
    let resize = ["volume", "resize", "copy", "--size=32M"];
    cluster.assert_refused(&resize, "has not ended");
    import.kill().unwrap();
    import.wait().unwrap();
    wait_until("the import is undone", || cluster.run_command(&resize));
    assert!(shell.read_image("copy")[(10 * MIB + 512) as usize..].iter().all(|&byte| byte == 0));
}

#[test]
fn full_import_that_a_crash_has_interrupted_cannot_be_used_or_confirmed() {
    let cluster = start_with_chain();
    let shell = Shell(&cluster);
    let import = shell.start_partial_import("copy", "1", 1);
    let assert_refusals = |expected_state| {
        let status = cluster.wait_for_status("copy", "has an unfinished import", |status| {
            status.revert.as_ref().map(|revert| revert.state) == expected_state
                && status.replicas.iter().all(|replica| replica.state == ReplicaState::InSync)
        });
        assert_eq!((status.state, status.is_importing), (VolumeState::Unavailable, true));
        assert!(!status.options.concat().contains("confirm-import"), "{:?}", status.options);
        for script in [
            "write copy 'read 0 4k'",
            "mirrorvol volume confirm-import copy --yes",
            "mirrorvol volume attach copy --gateway gateway-0",
            "mirrorvol volume export copy --output -",
            "mirrorvol volume rename copy other",
            "mirrorvol snapshot create copy@half",
            "mirrorvol snapshot create copy@half vm@half",
            "mirrorvol backup import copy --input 1",
            "mirrorvol backup import copy --input 2",
        ] {
            let is_running = expected_state.is_some();
            shell.assert_failure(script, if is_running { "import" } else { "has not finished" });
        }
    };
    assert_refusals(Some(RevertState::Importing));
    cluster.kill(&["controller"]);
    assert!(!import.wait_with_output().unwrap().status.success());
    // With its record, the next controller would delete the volume.
    replace_etcd(&cluster, None);
    cluster.start_processes(&["controller"]);
    rebuild_metadata(&cluster, None);
    assert_refusals(None);
    shell.run_script(
        "mirrorvol volume delete copy --force --yes; mirrorvol backup import copy --input 1",
    );
    shell.assert_same_images("copy", "vm@monday");
}

#[test]
fn export_continues_after_a_restart_of_its_controller_but_not_on_another_snapshot() {
    let cluster = TestCluster::start(Topology::default());
    let shell = Shell(&cluster);
    // It exceeds the buffers of the sockets, the pipe and the command.
    shell.run_script("mirrorvol volume create vm --size 64M; write vm 'write -P 1 0 64M'; mirrorvol snapshot create vm@monday");
    let expected = shell.run_script("mirrorvol backup export vm@monday --output -");
    for script in
        ["true", "mirrorvol snapshot delete vm@monday --yes; mirrorvol snapshot create vm@monday"]
    {
        let mut command = shell.build_command("exec mirrorvol backup export vm@monday --output -");
        let mut export = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut prefix = [0; 4096];
        export.stdout.as_mut().unwrap().read_exact(&mut prefix).unwrap();
        // Otherwise it may resume between the snapshot's deletion and its creation.
        shell.run_script(&format!("kill -STOP {}", export.id()));
        cluster.kill(&["controller"]);
        cluster.start_processes(&["controller"]);
        shell.run_script(&format!("{script}; kill -CONT {}", export.id()));
        let Output { status, stdout, stderr } = export.wait_with_output().unwrap();
        assert_eq!(status.success(), script == "true", "{}", String::from_utf8_lossy(&stderr));
        if status.success() {
            assert_same_content(&[&prefix, &stdout[..]].concat(), &expected);
        } else {
            assert_contains(&String::from_utf8_lossy(&stderr), "was replaced during the export");
        }
    }
}

#[test]
fn export_continues_after_a_restart_of_its_controller_during_the_scan() {
    let cluster = TestCluster::start(Topology::default());
    let shell = Shell(&cluster);
    shell.run_script("mirrorvol volume create vm --size 1M; write vm 'write -P 1 0 4k'; mirrorvol snapshot create vm@monday");
    let script = "exec mirrorvol backup export vm@monday --output -";
    let expected = shell.run_script(script);
    cluster.pause(&["node"]);
    let export = shell.build_command(script).stdout(Stdio::piped()).spawn().unwrap();
    wait_until("the controller has accepted the request", || {
        let events = cluster.run_command(&["cluster", "events"]).unwrap_or_default();
        events.contains("/backup has started").then_some(()).ok_or(events)
    });
    cluster.kill(&["controller"]);
    cluster.resume(&["node"]);
    cluster.start_processes(&["controller"]);
    let output = export.wait_with_output().unwrap();
    assert!(output.status.success(), "the export did not resume");
    assert_same_content(&output.stdout, &expected);
}

#[test]
fn export_continues_after_a_controller_has_hung_for_longer_than_the_resume_timeout() {
    let cluster = TestCluster::start(Topology::default());
    let shell = Shell(&cluster);
    shell.run_script("mirrorvol volume create vm --size 64M; write vm 'write -P 1 0 64M'; mirrorvol snapshot create vm@monday");
    let script = "exec mirrorvol backup export vm@monday --output -";
    let expected = shell.run_script(script);
    let mut export = shell.build_command(script).stdout(Stdio::piped()).spawn().unwrap();
    let (mut stdout, mut actual) = (export.stdout.take().unwrap(), vec![0; 4096]);
    stdout.read_exact(&mut actual).unwrap();
    cluster.pause(&["controller"]);
    let reader = thread::spawn(move || stdout.read_to_end(&mut actual).map(|_| actual));
    thread::sleep(Duration::from_secs(65));
    cluster.kill(&["controller"]);
    cluster.start_processes(&["controller"]);
    assert!(export.wait().unwrap().success(), "the export did not resume");
    assert_same_content(&reader.join().unwrap().unwrap(), &expected);
}
