//! `local restart` of a gateway keeps its Unix connections. No client here can reconnect.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
    process::{Command, Stdio},
    thread,
};

use mirrorvol_core::record::Availability;
use mirrorvol_nbd::protocol::*;
use rustix::process::Signal;

use crate::{
    attachments_explicit::get_socket,
    harness::{
        BINARY, BLOCK_BYTES, Disk, Guest, MIB, TestCluster, Topology, VolumeState, wait_until,
    },
    raw_nbd::RawClient,
};

impl TestCluster {
    fn build_restart_command(&self, binary: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(["local", "restart", "gateway-0", "--binary", binary, "--dir"]);
        command.arg(self.get_directory()).stderr(Stdio::piped());
        command
    }

    /// Returns the error message. The process is replaced only without one.
    fn try_restart_gateway(&self, binary: &str) -> Result<(), String> {
        let read_pid = || self.get_process("gateway-0").read_pid().unwrap();
        let (pid, output) = (read_pid(), self.build_restart_command(binary).output().unwrap());
        let message = String::from_utf8(output.stderr).unwrap();
        assert_eq!(read_pid() != pid, output.status.success(), "{message}");
        if output.status.success() { Ok(()) } else { Err(message) }
    }

    #[track_caller]
    fn restart_gateway_in_place(&self) {
        self.try_restart_gateway(BINARY).unwrap();
    }

    #[track_caller]
    fn assert_restart_fails(&self, binary: &str, expected: &str) {
        let message = self.try_restart_gateway(binary).unwrap_err();
        assert!(message.contains(expected) && message.contains("gateway continues"), "{message}");
    }

    /// Returns a program that runs the shell `commands` before it starts a daemon.
    fn write_wrapper(&self, commands: &str) -> String {
        let path = self.get_scratch_path("wrapper");
        let script =
            format!("#!/bin/sh\n[ $1 != serve ] || {{ {commands}; }}\nexec {BINARY} \"$@\"\n");
        // A descriptor of this process could leak into a concurrent fork, and cause `ETXTBSY`.
        let mut writer = Command::new("sh");
        assert!(
            writer
                .args(["-c", "printf %s \"$1\" >\"$0\"", &path, &script])
                .status()
                .unwrap()
                .success()
        );
        fs::set_permissions(&path, Permissions::from_mode(0o755)).unwrap();
        path
    }

    /// Restarts the gateway, and calls `act` after the predecessor's exit, before the successor runs.
    fn act_between_processes(&self, act: impl FnOnce()) {
        let gateway = self.get_process("gateway-0");
        // The successor reads its saved positions from this FIFO, and so waits until it is closed.
        let positions =
            gateway.nbd_socket.as_ref().unwrap().with_added_extension("d").join("floors");
        let saved = positions.with_extension("saved");
        fs::rename(&positions, &saved).unwrap();
        assert!(Command::new("mkfifo").arg(&positions).status().unwrap().success());
        let restart = self.build_restart_command(BINARY).spawn().unwrap();
        let fifo = fs::File::options().write(true).open(&positions).unwrap();
        act();
        fs::rename(&saved, &positions).unwrap();
        drop(fifo);
        let output = restart.wait_with_output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

fn start_cluster(volumes: &[&str]) -> TestCluster {
    let cluster = TestCluster::start(Topology { gateways: 2, ..Topology::default() });
    cluster.create_volumes(volumes, 16 * MIB).unwrap();
    cluster
}

#[track_caller]
fn assert_write_fails(disk: &Disk) {
    assert!(Disk::block_on(disk.volume.client.write(0, vec![0xff; 4096].into())).is_err());
}

#[test]
fn busy_clients_keep_their_connections_and_attachments() {
    let cluster = start_cluster(&["named", "attached", "throttled"]);
    cluster.run(&["volume", "limits", "throttled", "--iops", "200"]);
    let (_, uri) = cluster.create_attachment("attached", "gateway-0", &[]);
    let attached = cluster.try_attach_uri(&uri, "attached").unwrap();
    let disks = [cluster.attach("named"), attached, cluster.attach("throttled")];
    let list_ids = || {
        let list_attachments = |volume| cluster.get_status(volume).attachments;
        ["named", "attached"]
            .map(|it| Vec::from_iter(list_attachments(it).into_iter().map(|it| it.id)))
    };
    let ids = list_ids();
    thread::scope(|scope| {
        let restarts = scope.spawn(|| (0..5).for_each(|_| cluster.restart_gateway_in_place()));
        let restarts = std::sync::Arc::new(restarts);
        for disk in &disks {
            let restarts = restarts.clone();
            scope.spawn(move || {
                while !restarts.is_finished() {
                    disk.write_blocks(0..16);
                    disk.write(MIB + 512..4 * MIB);
                    disk.verify_writes();
                }
            });
        }
    });
    assert_eq!(list_ids(), ids);
    Guest::assert_read_only(&uri);
    Guest::assert_read_only(&cluster.get_uri("gateway-0", "named"));
    let [named, ..] = disks;
    cluster.detach("named", named);
    Guest::start(&cluster.get_uri("gateway-1", "named")).write_block(1);
}

#[test]
fn clients_continue_within_the_handshake_a_request_and_a_reply() {
    let cluster = start_cluster(&["vm"]);
    let mut client = RawClient::start_negotiation(&cluster);
    cluster.restart_gateway_in_place();
    assert_eq!(client.call_go("vm").0, REP_ACK);
    let data: Vec<_> = std::iter::repeat_with(|| fastrand::u8(..)).take(8 << 20).collect();
    client.send_request(CMD_WRITE, 0, 512, data.len() as u32);
    client.send_bytes(&data[..5_000_000]);
    cluster.restart_gateway_in_place();
    client.send_bytes(&data[5_000_000..]);
    assert_eq!(client.read_value::<SimpleReplyHeader>().error, 0);
    assert_eq!(client.call_command(CMD_READ, 0, 512, data.len() as u32), 0);
    cluster.restart_gateway_in_place();
    assert!(client.read_bytes(data.len() as u32) == data);
    assert_eq!(client.call_command(CMD_FLUSH, 0, 0, 0), 0);
}

#[test]
fn snapshot_readers_keep_their_connections() {
    let cluster = start_cluster(&["vm"]);
    let writer = cluster.attach("vm");
    writer.fill_range(0..BLOCK_BYTES, 1);
    cluster.run(&["snapshot", "create", "vm@a"]);
    writer.fill_range(0..BLOCK_BYTES, 2);
    let (id, uri) = cluster.create_attachment("vm@a", "gateway-0", &[]);
    let readers = [&uri, &cluster.get_uri("gateway-0", "vm@a")]
        .map(|uri| cluster.try_attach_uri(uri, "vm@a").unwrap());
    for _ in 0..2 {
        cluster.restart_gateway_in_place();
        readers.iter().for_each(|it| assert_eq!(it.read_range(0..512), vec![1; 512]));
    }
    cluster.run(&["volume", "detach", "vm@a", "--attachment", &id]);
    assert!(Disk::block_on(readers[0].volume.client.read(0, 512)).is_err());

    cluster.act_between_processes(|| {
        cluster.run(&["volume", "takeover", "vm", "--gateway", "gateway-1"]);
        cluster.run(&["snapshot", "delete", "vm@a", "--yes"]);
        cluster.run(&["snapshot", "create", "vm@a"]);
    });
    assert!(Disk::block_on(readers[1].volume.client.read(0, 512)).is_err());
}

/// `nbd-client` exits once the kernel has its socket.
#[test]
fn connection_outlasts_the_process_that_opened_it() {
    let cluster = start_cluster(&["vm"]);
    let mut client = RawClient::open_in_other_process(&cluster, "vm");
    for _ in 0..2 {
        cluster.restart_gateway_in_place();
        assert_eq!(client.call_command(CMD_WRITE, 0, 0, 4096), 0);
    }
    Guest::assert_read_only(&cluster.get_uri("gateway-0", "vm"));
}

#[test]
fn attachments_that_end_during_the_restart_do_not_write() {
    let cluster = start_cluster(&["named", "attached", "replaced", "kept"]);
    let (_, uri) = cluster.create_attachment("attached", "gateway-0", &[]);
    let (id, replaced_uri) = cluster.create_attachment("replaced", "gateway-0", &[]);
    let attached = cluster.try_attach_uri(&uri, "attached").unwrap();
    let replaced = cluster.try_attach_uri(&replaced_uri, "replaced").unwrap();
    let (named, kept) = (cluster.attach("named"), cluster.attach("kept"));
    [&named, &attached, &replaced].iter().for_each(|disk| disk.fill_range(0..BLOCK_BYTES, 1));
    let mut writes = Vec::new();
    cluster.act_between_processes(|| {
        cluster.run(&["volume", "detach", "named"]);
        cluster.run(&["volume", "detach", "attached"]);
        cluster.run(&["volume", "delete", "replaced", "--yes", "--force"]);
        cluster.create_volume("replaced", 16 * MIB);
        // The gateway cannot report the socket yet.
        let attach = ["volume", "attach", "replaced", "--gateway", "gateway-0", "--id", &id];
        let mut command = cluster.build_command(&attach).spawn().unwrap();
        cluster.wait_for_status("replaced", "is attached", |it| !it.attachments.is_empty());
        command.kill().and_then(|()| command.wait()).unwrap();
        writes.extend([&named, &attached, &replaced].map(|it| it.spawn_write(0..BLOCK_BYTES)));
    });
    writes.into_iter().for_each(|write| assert!(Disk::block_on(write).unwrap().is_err()));
    kept.write_blocks([0]);
    wait_until("the socket is removed", || (!get_socket(&uri).exists()).then_some(()).ok_or(&uri));
    for (volume, expected) in [("named", 1), ("attached", 1)] {
        Guest::start(&cluster.get_uri("gateway-1", volume)).verify_block(expected);
    }
    Guest::start_reader(&cluster.get_uri("gateway-0", "replaced")).verify_block(0);
}

#[test]
fn requests_wait_for_an_etcd_that_fails_during_the_restart() {
    let cluster = start_cluster(&["vm"]);
    let disk = cluster.attach("vm");
    thread::scope(|scope| {
        cluster.act_between_processes(|| {
            cluster.kill(&["etcd"]);
            scope.spawn(|| disk.write_blocks([0]));
            scope.spawn(|| {
                cluster.wait_for_metric("gateway-0", "mirrorvol_nbd_connections", 1);
                cluster.start_processes(&["etcd"]);
            });
        });
    });
    disk.verify_writes();
}

#[test]
fn gateway_continues_after_each_failure_of_its_successor() {
    let cluster = start_cluster(&["vm"]);
    let (disk, mut negotiating) = (cluster.attach("vm"), RawClient::start_negotiation(&cluster));
    cluster.assert_restart_fails(&cluster.write_wrapper("exit 3"), "exit status: 3");
    disk.write_blocks([0]);
    for (key, value, expected) in [
        ("tcp_timeout", toml::Value::from("1s"), "tcp_timeout must be"),
        ("nbd_address", "127.0.0.1:0".into(), "only a stop and a start"),
        // This one fails while the connections are suspended.
        ("max_connections", 1.into(), "below the 2 open connections"),
    ] {
        cluster.edit_config("gateway-0", |it| drop(it.insert(key.into(), value.clone())));
        cluster.assert_restart_fails(BINARY, expected);
        cluster.edit_config("gateway-0", |it| drop(it.remove(key)));
        disk.write_blocks([1]);
    }
    cluster.kill(&["etcd"]);
    cluster.assert_restart_fails(BINARY, "etcd");
    disk.write_blocks([2]);
    assert_eq!(negotiating.call_option(OPT_STRUCTURED_REPLY, &[]).0, REP_ACK);
    cluster.start_processes(&["etcd"]);
    wait_until("the restart succeeds", || cluster.try_restart_gateway(BINARY));
    disk.verify_writes();
}

#[test]
fn restart_passes_on_a_stalled_request_and_is_refused_if_it_would_lose_a_proof() {
    let cluster = start_cluster(&["vm"]);
    let disk = cluster.attach("vm");
    disk.write_blocks([0]);
    cluster.pause(&["node"]);
    let write = disk.spawn_write(0..BLOCK_BYTES);
    cluster.restart_gateway_in_place();
    cluster.resume(&["node"]);
    Disk::block_on(write).unwrap().unwrap();
    cluster.wait_for_state("vm", VolumeState::Healthy);
    cluster.kill(&["node-0-0", "node-1-0"]);
    cluster.restart_gateway_in_place();
    disk.verify_writes();
    wait_until("the second reload succeeds", || cluster.try_restart_gateway(BINARY));
    disk.verify_writes();
    // Only the running owner can prove a member that restarts.
    cluster.kill(&["node-2-0"]);
    let (etcd, name) = (cluster.connect_etcd(), "vm".parse().unwrap());
    wait_until("the owner has lost its last member", || {
        let record = Disk::block_on(etcd.read_record(&name)).unwrap().unwrap().record;
        let availability = record.status.report.availability;
        matches!(availability, Availability::Unavailable { .. }).then_some(()).ok_or(availability)
    });
    cluster.assert_restart_fails(BINARY, "volume vm is not writable");
}

#[test]
fn restart_of_a_nearly_full_gateway_closes_no_connection() {
    let cluster =
        TestCluster::start_with_options(Topology::default(), &["--set=gateway.max_connections=12"]);
    // The restoration is in the order of the names.
    let names = ["z", "z", "z", "z", "a", "b", "c", "d", "e", "f"];
    names[3..].iter().for_each(|name| cluster.create_volume(name, MIB));
    let disks = names.map(|name| cluster.attach(name));
    cluster.restart_gateway_in_place();
    disks.iter().for_each(|disk| disk.write_blocks([0]));
}

#[test]
fn crash_of_the_predecessor_closes_the_connections_and_ends_its_successor() {
    let cluster = start_cluster(&["vm"]);
    let disk = cluster.attach("vm");
    disk.write_blocks([1]);
    let marker = cluster.get_scratch_path("started");
    let wrapper = format!("touch {marker}; while [ -e {marker} ]; do sleep 0.01; done");
    let restart = cluster.build_restart_command(&cluster.write_wrapper(&wrapper)).spawn().unwrap();
    wait_until("the successor has started", || fs::metadata(&marker));
    cluster.get_process("gateway-0").send_signal(Signal::KILL).unwrap();
    assert_write_fails(&disk);
    fs::remove_file(&marker).unwrap();
    let message = String::from_utf8(restart.wait_with_output().unwrap().stderr).unwrap();
    assert!(message.contains("start it unless it is running"), "{message}");
    wait_until("the successor has ended", || {
        cluster.read_logs().contains("is not the parent process").then_some(()).ok_or(())
    });
    cluster.start_processes(&["gateway-0"]);
    cluster.attach("vm").verify_writes();
}
