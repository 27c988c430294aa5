//! Import and export of raw images.

use std::{
    fs::{self, File},
    io,
    net::Shutdown,
    os::unix::{
        fs::{FileExt, MetadataExt},
        net::{UnixListener, UnixStream},
    },
    path::Path,
    process::{Child, Stdio},
    thread,
};

use mirrorvol_bench::{client::Address, images::find_first_difference};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{
    attachments_rebuild::{format_tcp_uri, start_tcp_cluster},
    clients::write_random_image,
    harness::{
        BINARY, MIB, NODES, TestCluster, Topology, VolumeState, run_program,
        scenario::assert_contains, wait_until,
    },
    metadata_loss::rebuild_metadata,
};

#[test]
fn large_sparse_image_stays_sparse_through_import_and_export() {
    const SIZE_BYTES: u64 = 200_000_000_000;
    let cluster = TestCluster::start(Topology::default());
    let [input, output] = ["input.raw", "output.raw"].map(|name| cluster.get_scratch_path(name));
    let file = File::create(&input).unwrap();
    for offset_bytes in [0, (4 << 30) - MIB / 2, SIZE_BYTES - MIB] {
        let mut data = vec![0; MIB as usize];
        fastrand::fill(&mut data);
        file.write_all_at(&data, offset_bytes).unwrap();
    }
    file.write_all_at(&vec![0; 16 * MIB as usize], 8 << 30).unwrap();

    for arguments in [
        ["volume", "import", "vm", "--input", &input],
        ["volume", "export", "vm", "--output", &output],
    ] {
        let summary: Value = cluster.query_json(&arguments).unwrap();
        assert_eq!([&summary["size_bytes"], &summary["data_bytes"]], [SIZE_BYTES, 3 * MIB]);
    }
    let image_path = cluster.get_image_path("vm", NODES[0]);
    cluster.stop(&["node"]);
    for path in [Path::new(&output), &image_path] {
        assert_eq!(find_first_difference([Path::new(&input), path], SIZE_BYTES).unwrap(), None);
        assert!(path.metadata().unwrap().blocks() * 512 < 8 * MIB, "{path:?} is not sparse");
    }
    let metadata = fs::metadata(&output).unwrap();
    assert_eq!((metadata.len(), metadata.mode() & 0o077), (SIZE_BYTES, 0));
}

#[test]
fn transfers_pad_an_unaligned_image_and_draw_progress_on_a_terminal() {
    let cluster = TestCluster::start(Topology::default());
    let [input, output] = ["input.raw", "output.raw"].map(|name| cluster.get_scratch_path(name));
    write_random_image(&input, 8 * MIB + 100);
    for command in
        [format!("import vm --input '{input}'"), format!("export vm --output '{output}'")]
    {
        let directory = cluster.get_directory().display();
        let command = format!("TERM=xterm '{BINARY}' --cluster '{directory}' volume {command}");
        let screen =
            run_program("script", &["--quiet", "--return", "--command", &command, "/dev/null"]);
        assert!(screen.contains(" of 8.00 MiB"), "{screen}");
    }
    assert!(fs::read(&output).unwrap() == [fs::read(&input).unwrap(), vec![0; 412]].concat());
}

/// Each shell command stores the raw image `disk.raw` in another format, as the file `$0`.
const ENCODING_COMMANDS: &[&str] = &[
    r#"qemu-img convert -O qcow disk.raw "$0""#,
    r#"qemu-img convert -O qcow2 disk.raw "$0""#,
    r#"qemu-img convert -O qed disk.raw "$0""#,
    r#"qemu-img convert -O vdi disk.raw "$0""#,
    r#"qemu-img convert -O vhdx disk.raw "$0""#,
    r#"qemu-img convert -O parallels disk.raw "$0""#,
    r#"qemu-img convert -O vpc -o force_size=on disk.raw "$0""#,
    r#"qemu-img convert -O vpc -o force_size=on,subformat=fixed disk.raw "$0""#,
    r#"qemu-img convert -O vmdk disk.raw "$0""#,
    r#"qemu-img convert -O vmdk -o subformat=streamOptimized disk.raw "$0""#,
    r#"qemu-img convert -O vmdk -o subformat=monolithicFlat disk.raw "$0""#,
    r#"gzip <disk.raw >"$0""#,
    r#"bzip2 <disk.raw >"$0""#,
    r#"xz -0 <disk.raw >"$0""#,
    r#"xz -0 --format=lzma <disk.raw >"$0""#,
    r#"zstd <disk.raw >"$0""#,
    r#"lz4 <disk.raw >"$0""#,
    r#"lz4 -l <disk.raw >"$0""#,
    r#"tar -c disk.raw >"$0""#,
    r#"zip -q - disk.raw >"$0""#,
];

#[test]
fn other_formats_are_refused_with_a_command_that_restores_the_raw_image() {
    let cluster = TestCluster::start(Topology::default());
    let original = cluster.get_scratch_path("original.raw");
    write_random_image(&original, MIB);
    let content = fs::read(&original).unwrap();
    for encoding_command in ENCODING_COMMANDS {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path().to_str().unwrap();
        let stem = format!("{directory}/guest's disk; $HOME");
        let [input, existing] = ["img", "raw"].map(|extension| format!("{stem}.{extension}"));
        fs::copy(&original, format!("{directory}/disk.raw")).unwrap();
        fs::write(&existing, "existing").unwrap();
        run_program("sh", &["-c", &format!("cd {directory} && {encoding_command}"), &input]);

        let error = cluster.run_failing(&["volume", "import", "vm", "--input", &input]);
        let command = error.lines().find_map(|line| line.strip_prefix("  "));
        run_program("sh", &["-c", command.unwrap_or_else(|| panic!("no command in {error}"))]);
        let converted = fs::read(format!("{stem}.1.raw"))
            .or_else(|_| fs::read(format!("{stem}.extracted/disk.raw")));
        assert!(converted.unwrap() == content, "{encoding_command}: {error}");
        assert_eq!(fs::read(&existing).unwrap(), b"existing");
    }
    assert_eq!(cluster.run(&["volume", "list", "--json"]).trim(), "[]");

    let [input, output] = ["input.tar", "output.raw"].map(|name| cluster.get_scratch_path(name));
    run_program("tar", &["-cf", &input, &original]);
    cluster.run(&["volume", "import", "vm", "--raw", "--input", &input]);
    cluster.run(&["volume", "export", "vm", "--output", &output]);
    assert!(fs::read(&output).unwrap() == fs::read(&input).unwrap());
}

#[test]
fn refused_and_interrupted_transfers_lose_nothing_and_leave_nothing() {
    let cluster = TestCluster::start(Topology::default());
    let directory = cluster.get_scratch_path("images");
    fs::create_dir(&directory).unwrap();
    let [input, qcow2, output] =
        ["input.raw", "input.qcow2", "output.raw"].map(|name| format!("{directory}/{name}"));
    write_random_image(&input, MIB);
    let content = fs::read(&input).unwrap();
    run_program("qemu-img", &["create", "-f", "qcow2", &qcow2, "1M"]);
    cluster.create_volume("vm", 64 * MIB);
    let disk = cluster.attach("vm");
    disk.write(0..8 * MIB);

    let cases: [(&[&str], _); 8] = [
        (&["import", "vm", "--input", &input], "already exists"),
        (&["import", "new", "--input", &output], "correct --input"),
        (&["import", "new", "--input", &directory], "neither a regular file"),
        (&["import", "new", "--input", &qcow2], "qemu-img convert"),
        (&["import", "new", "--input", &input, "--size=512"], "raise or omit --size"),
        (&["export", "vm", "--output", &input], "exists, and may be the only copy"),
        (&["export", "vm", "--output", &output], "disconnect its clients"),
        (&["export", "new", "--output", &output], "no volume new"),
    ];
    for (arguments, expected) in cases {
        cluster.assert_refused(&[&["volume"], arguments].concat(), expected);
    }
    disk.verify_writes();
    cluster.detach("vm", disk);

    // The limit keeps the export running until the signal arrives.
    cluster.run(&["volume", "limits", "vm", "--bandwidth=1KiB"]);
    let mut export =
        cluster.build_command(&["volume", "export", "vm", "--overwrite", "--output", &input]);
    let mut export = export.stderr(Stdio::null()).spawn().unwrap();
    cluster.wait_for_status("vm", "is being exported", |status| status.owner.is_some());
    kill_process(Pid::from_child(&export), Signal::INT).unwrap();
    assert_eq!(export.wait().unwrap().code(), Some(1));
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());

    cluster.stop(&["gateway"]);
    cluster.assert_refused(&["volume", "import", "new", "--input", &input], "was deleted");
    cluster.assert_refused(&["volume", "status", "new"], "no volume new");
    assert!(fs::read(&input).unwrap() == content);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
}

/// A transfer that has made its first API calls, and waits for the NBD greeting.
struct DelayedTransfer {
    process: Child,
    connection: UnixStream,
}

impl DelayedTransfer {
    fn start_transfer(cluster: &TestCluster, arguments: &[&str]) -> Self {
        let path = cluster.get_scratch_path("proxy.sock");
        let listener = UnixListener::bind(&path).unwrap();
        listener.set_nonblocking(true).unwrap();
        let option = format!("--gateway-uri=nbd+unix:///?socket={path}");
        let mut command = cluster.build_command(&[&["volume"], arguments, &[&option]].concat());
        let process = command.stderr(Stdio::piped()).spawn().unwrap();
        let (connection, _) = wait_until("the transfer connects", || listener.accept());
        fs::remove_file(path).unwrap();
        Self { process, connection }
    }

    /// Forwards the connection to the gateway, and requires the transfer to fail with `expected`.
    #[track_caller]
    fn assert_failure(self, cluster: &TestCluster, expected: &str) {
        let Address::Unix(path) = cluster.get_uri("gateway-0", "vm").address else {
            unreachable!()
        };
        let gateway = UnixStream::connect(path).unwrap();
        let output = thread::scope(|scope| {
            for (mut source, mut target) in
                [(&gateway, &self.connection), (&self.connection, &gateway)]
            {
                scope.spawn(move || {
                    io::copy(&mut source, &mut target).ok();
                    target.shutdown(Shutdown::Write).ok();
                });
            }
            self.process.wait_with_output().unwrap()
        });
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && stderr.contains(expected), "{output:?}");
    }
}

#[test]
fn delayed_transfers_do_not_reach_a_later_volume_of_their_name() {
    let cluster = TestCluster::start(Topology::default());
    let [input, output] = ["input.raw", "output.raw"].map(|name| cluster.get_scratch_path(name));
    write_random_image(&input, MIB);
    for arguments in [
        ["import", "vm", "--input", &input],
        ["export", "vm", "--output", &output],
        ["export", "vm@first", "--output", &output],
    ] {
        let transfer = DelayedTransfer::start_transfer(&cluster, &arguments);
        cluster.run(&["volume", "delete", "vm", "--yes", "--force"]);
        cluster.create_volume("vm", MIB);
        let has_snapshot = arguments[0] == "export";
        if has_snapshot {
            cluster.run(&["snapshot", "create", "vm@first"]);
        }
        transfer.assert_failure(&cluster, "has id");
        let uri = cluster.get_uri("gateway-0", "vm").to_string();
        run_program("qemu-io", &["-f", "raw", "-c", "read -P 0 0 1M", &uri]);
        assert!(!Path::new(&output).exists());
    }
}

#[test]
fn export_fails_unless_it_excludes_all_writers() {
    let cluster = TestCluster::start(Topology::default());
    let output = cluster.get_scratch_path("output.raw");
    let arguments = ["export", "vm", "--output", &output];
    cluster.create_volume("vm", MIB);

    let transfer = DelayedTransfer::start_transfer(&cluster, &arguments);
    cluster.run(&["volume", "share", "vm"]);
    cluster.assert_refused(&["volume", "export", "vm", "--output", &output], "second writer");
    cluster.run(&["volume", "share", "vm", "--revoke"]);
    transfer.assert_failure(&cluster, "was permitted during the export");

    let transfer = DelayedTransfer::start_transfer(&cluster, &arguments);
    cluster.run(&["volume", "attach", "vm", "--gateway", "gateway-0"]);
    transfer.assert_failure(&cluster, "a writer has opened vm");
    assert!(!Path::new(&output).exists());
}

#[test]
fn interrupted_import_leaves_no_usable_volume() {
    let cluster = TestCluster::start(Topology::default());
    let [input, output] = ["input.raw", "output.raw"].map(|name| cluster.get_scratch_path(name));
    write_random_image(&input, MIB);
    let interrupt_import = |signal| {
        let mut import =
            DelayedTransfer::start_transfer(&cluster, &["import", "vm", "--input", &input]);
        kill_process(Pid::from_child(&import.process), signal).unwrap();
        // The import inherits an ignored SIGHUP if the tests run under `nohup`.
        drop(import.connection);
        import.process.wait().unwrap();
    };
    interrupt_import(Signal::HUP);
    cluster.assert_refused(&["volume", "status", "vm"], "no volume vm");

    interrupt_import(Signal::KILL);
    assert_eq!(cluster.get_status("vm").state, VolumeState::Unavailable);
    assert!(cluster.run(&["volume", "list", "--needs-attention"]).contains("vm"));
    let uri = cluster.get_uri("gateway-0", "vm").to_string();
    let arguments = ["-f", "raw", "-c", "read 0 1M", &uri];
    let refusal = std::process::Command::new("qemu-io").args(arguments).output().unwrap();
    let expected = "import has not finished";
    assert!(String::from_utf8_lossy(&refusal.stderr).contains(expected), "{refusal:?}");
    cluster.assert_refused(&["volume", "export", "vm", "--output", &output], expected);
    cluster.assert_refused(&["snapshot", "create", "vm@first"], expected);
    cluster.assert_refused(&["volume", "create", "vm", "--size=1MiB", "--skip-existing"], "exists");

    cluster.run(&["volume", "confirm-import", "vm", "--yes"]);
    run_program("qemu-io", &arguments);
}

#[test]
fn rebuild_keeps_the_state_of_an_import() {
    let cluster = TestCluster::start(Topology::default());
    let input = cluster.get_scratch_path("input.raw");
    write_random_image(&input, MIB);
    let mut import =
        DelayedTransfer::start_transfer(&cluster, &["import", "vm", "--input", &input]);
    import.process.kill().unwrap();
    import.process.wait().unwrap();
    rebuild_metadata(&cluster, None);
    assert!(cluster.get_status("vm").is_importing, "the killed import counts as finished");

    cluster.run(&["volume", "confirm-import", "vm", "--yes"]);
    rebuild_metadata(&cluster, None);
    assert!(!cluster.get_status("vm").is_importing, "the confirmation is lost");
}

#[test]
fn replica_export_warns_of_an_unfinished_import() {
    let cluster = TestCluster::start(Topology::default());
    let [input, output] = ["input.raw", "output.raw"].map(|name| cluster.get_scratch_path(name));
    write_random_image(&input, MIB);
    let mut import =
        DelayedTransfer::start_transfer(&cluster, &["import", "vm", "--input", &input]);
    import.process.kill().unwrap();
    import.process.wait().unwrap();
    let arguments = ["replica", "export", "vm", "--node", NODES[0], "--output", &output];
    let stderr = wait_until("the replica is exported", || {
        let result = cluster.build_command(&arguments).output().unwrap();
        if result.status.success() { Ok(result.stderr) } else { Err(result) }
    });
    assert_contains(&String::from_utf8_lossy(&stderr), "import has not finished");
}

#[test]
fn repetition_of_a_killed_tcp_export_names_the_command_that_ends_its_attachment() {
    let cluster = start_tcp_cluster();
    cluster.write_detached(0..8 * MIB);
    // The limit keeps the export running until the signal arrives.
    cluster.run(&["volume", "limits", "vm", "--bandwidth=1KiB"]);
    let output = cluster.get_scratch_path("output.raw");
    let uri = format_tcp_uri(&cluster, "gateway-0", "vm").to_string();
    let arguments = [
        "volume",
        "export",
        "vm",
        "--output",
        &output,
        "--gateway=gateway-0",
        "--gateway-uri",
        &uri,
    ];
    let mut export = cluster.build_command(&arguments).spawn().unwrap();
    wait_until("the export has sized its output", || {
        let mut files = fs::read_dir(Path::new(&output).parent().unwrap()).unwrap().flatten();
        files.any(|it| it.metadata().is_ok_and(|it| it.len() == 16 * MIB)).then_some(()).ok_or(())
    });
    export.kill().unwrap();
    export.wait().unwrap();
    cluster.run(&["volume", "limits", "vm", "--bandwidth=1GiB"]);

    let error = cluster.run_failing(&arguments);
    let command = error.split('`').nth(1).unwrap_or_else(|| panic!("no command in {error}"));
    cluster.run(&Vec::from_iter(command.split(' ').skip(1)));
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    cluster.run(&arguments);
}

#[test]
fn transfers_over_tcp_end_their_attachments() {
    let cluster = start_tcp_cluster();
    let [input, output] = ["input.raw", "output.raw"].map(|name| cluster.get_scratch_path(name));
    write_random_image(&input, MIB);
    let option = format!("--gateway-uri=nbd://{}", cluster.get_tcp_address("gateway-1"));
    let import = ["volume", "import", "new", "--input", &input, &option];
    cluster.assert_refused(&import, "as --gateway");
    cluster.assert_refused(&[&import[..], &["--gateway=gateway-0"]].concat(), "was deleted");
    cluster.run(&[&import[..], &["--gateway=gateway-1"]].concat());
    cluster.run(&["snapshot", "create", "new@first"]);
    for name in ["new", "new@first"] {
        cluster.run(&[
            "volume",
            "export",
            name,
            "--output",
            &output,
            &option,
            "--gateway=gateway-1",
        ]);
        assert!(fs::read(&output).unwrap() == fs::read(&input).unwrap(), "{name} differs");
        fs::remove_file(&output).unwrap();
    }
    assert_eq!(cluster.get_status("new").attachments, []);
    cluster.assert_refused(&["volume", "detach", "new@first"], "no such attachment");
}
