//! Which process writes through a Unix socket: that of `volume attach`, or the shared one.

use std::{
    fs,
    io::{Read, Write},
    process::{Child, Command, Stdio},
    sync::atomic::Ordering,
    time::Duration,
};

use mirrorvol_bench::client::{Client, NbdUri};
use mirrorvol_core::{
    attachment::{self, Access, Attachment},
    record::VolumeRecord,
};
use mirrorvol_nbd::protocol::{CMD_DISC, CMD_WRITE_ZEROES};

use crate::{
    attachments::{assert_write_is_fenced, start_with_etcd_proxy},
    attachments_explicit::get_socket,
    attachments_rebuild::get_state_directory,
    harness::{Disk, Guest, TestCluster, VolumeState, run_program, wait_until},
    metadata_loss::read_first_byte,
    raw_nbd::RawClient,
};

#[test]
fn idle_guest_keeps_its_attachment_across_a_loss_of_all_files_of_its_gateway() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let guest = Guest::start(&uri);
    for (byte, stop_gateway) in [(1, TestCluster::stop as fn(&_, &[&str])), (2, TestCluster::kill)]
    {
        guest.write_block(byte);
        stop_gateway(&cluster, &["gateway-0"]);
        fs::remove_dir_all(get_socket(&uri).parent().unwrap()).unwrap();
        fs::remove_dir_all(cluster.get_host_table_path()).unwrap();
        fs::remove_dir_all(get_state_directory(&cluster, "gateway-0")).unwrap();
        cluster.start_processes(&["gateway-0"]);
        Guest::assert_read_only(&cluster.get_uri("gateway-0", "vm"));
        guest.verify_block(byte);
        Guest::assert_read_only(&uri);
    }
}

#[test]
fn reader_that_connects_before_the_guest_has_reconnected_leaves_it_writable() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let guest = Guest::start(&uri);
    guest.write_block(1);
    let (_, reader_uri) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
    cluster.restart_gateway("gateway-0");
    let readers = [&uri, &reader_uri, &cluster.get_uri("gateway-0", "vm")].map(Guest::start_reader);
    readers.iter().for_each(|reader| reader.verify_block(1));
    guest.write_block(2);
    readers.iter().for_each(|reader| reader.verify_block(2));
}

#[test]
fn guest_that_exited_without_a_connection_leaves_its_socket_to_the_next_process() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    for byte in 1..=2 {
        let guest = Guest::start(&uri);
        guest.verify_block(byte - 1);
        guest.write_block(byte);
        cluster.restart_gateway("gateway-0");
    }
}

#[test]
fn guest_that_started_while_etcd_was_down_stays_the_writer_across_a_crash_of_its_gateway() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let former = Guest::start(&uri);
    former.write_block(1);
    cluster.kill(&["etcd"]);
    drop(former);
    let guest = Guest::start(&uri);
    guest.write_block(2);
    cluster.kill(&["gateway-0"]);
    cluster.start_processes(&["etcd", "gateway-0"]);
    wait_until("the socket exists", || fs::metadata(get_socket(&uri)));
    Guest::assert_read_only(&uri);
    guest.verify_block(2);
    guest.write_block(3);
}

#[test]
fn revoking_the_sharing_ends_the_second_attachment() {
    let cluster = TestCluster::start_for_guests();
    cluster.run(&["volume", "share", "vm"]);
    let uris = [(); 2].map(|()| cluster.create_attachment("vm", "gateway-0", &[]).1);
    let [first, second] = uris.each_ref().map(Guest::start);
    second.write_block(1);
    cluster.run(&["volume", "share", "vm", "--revoke"]);
    second.start_write(2);
    first.verify_block(1);
    first.write_block(3);
    drop(first);
    Guest::start(&uris[0]).verify_block(3);
    assert!(!get_socket(&uris[1]).exists());
    second.assert_request_waits();
}

#[test]
fn revoking_the_sharing_stops_the_second_writer_of_a_socket() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    cluster.run(&["volume", "share", "vm"]);
    let first = Guest::start(&uri);
    let second = Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();
    Disk::block_on(second.write(0, vec![1; 4096].into())).unwrap();
    cluster.run(&["volume", "share", "vm", "--revoke"]);
    Disk::block_on(second.write(0, vec![2; 4096].into())).unwrap_err();
    let second = Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();
    Disk::block_on(second.write(0, vec![2; 4096].into())).unwrap_err();
    first.verify_block(1);
    first.write_block(3);
    first.disconnect();
    cluster.restart_gateway("gateway-0");
    let second =
        wait_until("it reconnects", || Disk::block_on(Client::connect(&uri, Duration::ZERO)));
    Disk::block_on(second.write(0, vec![2; 4096].into())).unwrap_err();
    Guest::start(&uri).verify_block(3);
}

#[test]
fn attachment_that_reuses_an_id_has_its_own_options() {
    let cluster = TestCluster::start_for_guests();
    let (id, uri) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
    // The paused gateway sees both commands as one change.
    cluster.pause_all_threads("gateway-0");
    let replace = |record: &mut VolumeRecord| {
        let former = record.attachments.iter_all().next().unwrap().clone();
        let attachment = Attachment { access: Access::ReadWrite, socket: None, ..former };
        *record = record.apply_command(&attachment::Command::Detach(None), true)?;
        *record = record.apply_command(
            &attachment::Command::Attach { attachment, is_migration: false },
            true,
        )?;
        record.membership.epoch = record.attachments.get_epoch();
        Ok::<_, anyhow::Error>(())
    };
    Disk::block_on(cluster.connect_etcd().update_record(&"vm".parse().unwrap(), replace)).unwrap();
    cluster.resume(&["gateway-0"]);
    cluster.wait_for_status("vm", "has a socket", |status| status.attachments[0].uri.is_some());
    let guest = Guest::start(&uri);
    guest.write_block(1);
    Guest::assert_read_only(&uri);
    assert_eq!(cluster.get_status("vm").attachments[0].id, id);
}

#[test]
fn running_process_that_closes_without_a_disconnect_command_is_fenced_by_a_successor() {
    let cluster = TestCluster::start_for_guests();
    let mut client = RawClient::open_export(&cluster, "vm");
    client.send_request(CMD_WRITE_ZEROES, 0, 0, 4096);
    drop(client);
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    // A later connection without writes does not show that the first one's was answered.
    drop(RawClient::open_export(&cluster, "vm"));
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    let successor = Guest::start(&cluster.get_uri("gateway-0", "vm"));
    successor.write_block(1);
    successor.disconnect();
    let error = cluster.try_attach("gateway-0", "vm").err().expect("the process was admitted");
    assert!(error.to_string().contains("this client is fenced"), "{error}");
}

/// Reads through a connection of the test's process, and closes it without `NBD_CMD_DISC`.
fn probe_volume(cluster: &TestCluster, uri: &NbdUri) {
    let client = Disk::block_on(Client::connect(uri, Duration::ZERO)).unwrap();
    Disk::block_on(client.read(0, 512)).unwrap();
    client.abort_connection();
    Disk::block_on(client.read(0, 512)).unwrap_err();
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
}

/// fio's parent process reads the size in this way, and its job then connects.
#[test]
fn running_process_that_closes_without_a_write_leaves_the_volume_to_the_next_one() {
    check_each_socket(|cluster, uri| {
        probe_volume(cluster, uri);
        for byte in [1, 2] {
            let guest = Guest::start(uri);
            guest.write_block(byte);
            guest.disconnect();
        }
    });
}

/// The test's process acts as a forwarder to the Unix socket, such as `ssh -L`. It closes
/// before its guest's first write reaches the gateway, and forwards the resent write after a successor's.
#[test]
fn forwarder_that_drops_the_first_write_of_its_guest_is_fenced_by_a_successor() {
    let cluster = TestCluster::start_for_guests();
    let wait_for_release =
        || cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    let mut forwarder = RawClient::open_export(&cluster, "vm");
    assert_eq!(forwarder.read_data(0, 4096), [0; 4096]);
    drop(forwarder);
    wait_for_release();
    cluster.run(&["volume", "detach", "vm"]);
    let successor = Guest::start(&cluster.get_uri("gateway-1", "vm"));
    successor.write_block(3);
    successor.disconnect();
    wait_for_release();

    match cluster.try_attach("gateway-0", "vm") {
        Ok(forwarder) => {
            forwarder.fill_range(0..4096, 2);
            cluster.detach("vm", forwarder);
        }
        Err(error) => assert!(error.to_string().contains("this client is fenced"), "{error}"),
    }
    Guest::start_reader(&cluster.get_uri("gateway-0", "vm")).verify_block(3);
}

/// What a `ForkingForwarder` runs for each connection.
#[derive(Clone, Copy, Debug)]
enum Worker {
    Copy,
    /// It runs until the forwarder exits.
    LastingCopy,
    /// Its standard input is the connection, as with `inetd`.
    Program,
    /// A copy starts that program, as with the `EXEC` address of `socat`.
    ProgramOfForkedCopy,
    /// A copy that kills its forwarder before it connects.
    Orphan,
    /// The forwarder itself serves one connection at a time.
    Parent,
    /// The same, and the process has the name `sshd`.
    NamedParent,
}

/// Forwards each connection to a Unix socket in a new process, as `socat` does with `fork`.
struct ForkingForwarder(Child);

impl ForkingForwarder {
    const SCRIPT: &str = "
import os, pathlib, socketserver, subprocess, sys, time

RELAY = '''
import contextlib, select, socket, sys

with socket.socket(socket.AF_UNIX) as target, contextlib.suppress(OSError):
    target.connect(path)
    peers, data = {guest: target, target: guest}, True
    while data:
        source = select.select(list(peers), [], [])[0][0]
        peers[source].sendall(data := source.recv(65536))
'''
PROGRAM = [sys.executable, '-c', f'import socket; guest, path = socket.socket(fileno=0), {sys.argv[2]!r}' + RELAY]

class Handler(socketserver.BaseRequestHandler):
    def handle(self):
        while sys.argv[3] == 'Orphan' and os.getppid() == parent_pid:
            os.kill(parent_pid, 9)
            time.sleep(0.01)
        if sys.argv[3] == 'Program':
            print(flush=True)
            os.dup2(self.request.fileno(), 0)
            os.execv(PROGRAM[0], PROGRAM)
        elif sys.argv[3] == 'ProgramOfForkedCopy':
            subprocess.run(PROGRAM, stdin=self.request)
        else:
            exec(RELAY, {'guest': self.request, 'path': sys.argv[2]})

    def finish(self):
        print(flush=True)
        self.request.close()
        while sys.argv[3] == 'LastingCopy' and os.getppid() == parent_pid:
            time.sleep(0.1)

class Server(socketserver.ForkingMixIn, socketserver.UnixStreamServer):
    pass

parent_pid = os.getpid()
if sys.argv[3] == 'NamedParent':
    pathlib.Path('/proc/self/comm').write_text('sshd')
server_type = socketserver.UnixStreamServer if sys.argv[3].endswith('Parent') else Server
server = server_type(sys.argv[1], Handler)
print(flush=True)
server.serve_forever()
";

    /// Returns once `listen_path` accepts connections.
    fn start(listen_path: &str, target: &NbdUri) -> Self {
        Self::start_with_worker(listen_path, target, Worker::Copy)
    }

    fn start_with_worker(listen_path: &str, target: &NbdUri, worker: Worker) -> Self {
        let mut command = Command::new("python3");
        command
            .args(["-c", Self::SCRIPT, listen_path])
            .arg(get_socket(target))
            .arg(format!("{worker:?}"));
        let mut forwarder = Self(command.stdout(Stdio::piped()).spawn().unwrap());
        forwarder.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        forwarder
    }

    /// Waits until a connection that starts after this call has ended.
    fn wait_for_next_connection(&self) {
        let stdout = self.0.stdout.as_ref().unwrap();
        let count_connections = || rustix::io::ioctl_fionread(stdout).unwrap();
        let expected_count = count_connections() + 2;
        wait_until("the guest has connected again", || {
            (count_connections() >= expected_count).then_some(()).ok_or(expected_count)
        });
    }
}

impl Drop for ForkingForwarder {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

/// Detaches a guest that has an unanswered write of 2 to `uri`, through a forking forwarder. Its
/// successor writes 3 and leaves. Returns the former guest, which can reach its gateway again.
fn replace_forwarded_guest(cluster: &TestCluster, uri: &NbdUri) -> (Guest, ForkingForwarder) {
    let listen_path = cluster.get_scratch_path("forwarder.sock");
    let forwarder = ForkingForwarder::start(&listen_path, uri);
    let former = Guest::start(&NbdUri::from_socket(listen_path, &uri.export));
    replace_interrupted_guest(cluster, &former);
    (former, forwarder)
}

fn start_forwarded_guest(cluster: &TestCluster, worker: Worker) -> (Guest, ForkingForwarder) {
    let listen_path = cluster.get_scratch_path("forwarder.sock");
    let target = cluster.get_uri("gateway-0", "vm");
    let forwarder = ForkingForwarder::start_with_worker(&listen_path, &target, worker);
    (Guest::start(&NbdUri::from_socket(listen_path, "vm")), forwarder)
}

fn replace_interrupted_guest(cluster: &TestCluster, former: &Guest) {
    former.write_block(1);
    cluster.stop(&["gateway-0"]);
    former.start_write(2);
    cluster.run(&["volume", "detach", "vm"]);
    let successor = Guest::start(&cluster.get_uri("gateway-1", "vm"));
    successor.write_block(3);
    successor.disconnect();
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    cluster.start_processes(&["gateway-0"]);
}

#[test]
fn guest_that_started_beside_another_client_of_its_forwarder_is_fenced_on_a_plain_name() {
    let cluster = TestCluster::start_for_guests();
    let listen_path = cluster.get_scratch_path("forwarder.sock");
    let _forwarder = ForkingForwarder::start(&listen_path, &cluster.get_uri("gateway-0", "vm"));
    let uri = NbdUri::from_socket(listen_path, "vm");
    // The reader gets no writable export while another client writes.
    let earlier_writer = Guest::start(&cluster.get_uri("gateway-0", "vm"));
    earlier_writer.write_block(1);
    let reader = Guest::start_reader(&uri);
    earlier_writer.disconnect();
    let former = wait_until("the guest can write", || Guest::try_start(&uri, |command| command));
    reader.disconnect();
    replace_interrupted_guest(&cluster, &former);
    assert_forwarded_guest_is_fenced(&cluster, &former);
}

fn assert_forwarded_guest_is_fenced(cluster: &TestCluster, former: &Guest) {
    cluster.wait_for_logged_refusal(former, "this client is fenced", "process");
    Guest::start_reader(&cluster.get_uri("gateway-0", "vm")).verify_block(3);
}

#[test]
fn guest_behind_a_program_for_each_connection_is_fenced_on_a_plain_name() {
    for worker in [Worker::Program, Worker::ProgramOfForkedCopy] {
        let cluster = TestCluster::start_for_guests();
        let (former, _forwarder) = start_forwarded_guest(&cluster, worker);
        replace_interrupted_guest(&cluster, &former);
        assert_forwarded_guest_is_fenced(&cluster, &former);
    }
}

/// Each job is a forked worker that opens the volume, and exits without `NBD_CMD_DISC`.
#[test]
fn later_job_of_a_forking_program_opens_a_plain_name_after_a_detach() {
    const SCRIPT: &str = "
import os, socket, struct, sys

OPT_EXPORT_NAME, CLIENT_FLAGS, FLAG_READ_ONLY = 1, 3, 2
while sys.stdin.readline():
    if os.fork() == 0:
        with socket.socket(socket.AF_UNIX) as client:
            client.connect(sys.argv[1])
            client.recv(18, socket.MSG_WAITALL)
            client.sendall(struct.pack('>I8sII2s', CLIENT_FLAGS, b'IHAVEOPT', OPT_EXPORT_NAME, 2, b'vm'))
            export = client.recv(10, socket.MSG_WAITALL)
            os._exit(len(export) < 10 or export[9] & FLAG_READ_ONLY)
    print(int(os.wait()[1] == 0), end='', flush=True)
";
    let cluster = TestCluster::start_for_guests();
    let mut command = Command::new("python3");
    command.args(["-c", SCRIPT]).arg(get_socket(&cluster.get_uri("gateway-0", "vm")));
    let mut program = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    for job_index in 0..2 {
        let mut result = [0];
        program.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
        program.stdout.as_mut().unwrap().read_exact(&mut result).unwrap();
        assert_eq!(&result, b"1", "job {job_index} has no writable export");
        cluster.run(&["volume", "detach", "vm"]);
    }
    program.wait().unwrap();
}

#[test]
fn guest_behind_a_forking_forwarder_is_fenced_on_a_plain_name() {
    let cluster = TestCluster::start_for_guests();
    let uri = cluster.get_uri("gateway-0", "vm");
    let (former, _forwarder) = replace_forwarded_guest(&cluster, &uri);
    assert_forwarded_guest_is_fenced(&cluster, &former);
}

#[test]
fn guest_behind_a_restarted_forwarder_is_fenced_on_a_plain_name() {
    for worker in [Worker::Copy, Worker::Program, Worker::NamedParent] {
        let cluster = TestCluster::start_for_guests();
        let (former, forwarder) = start_forwarded_guest(&cluster, worker);
        replace_interrupted_guest(&cluster, &former);
        drop(forwarder);
        let listen_path = cluster.get_scratch_path("forwarder.sock");
        fs::remove_file(&listen_path).unwrap();
        let target = cluster.get_uri("gateway-0", "vm");
        let forwarder = ForkingForwarder::start_with_worker(&listen_path, &target, worker);
        forwarder.wait_for_next_connection();
        former.assert_request_waits();
        Guest::start(&target).verify_block(3);
    }
}

/// Known issue: such a process looks exactly like a guest that was restarted.
#[test]
#[should_panic(expected = "the former guest has written")]
fn guest_behind_a_restarted_unrecognized_forwarder_is_fenced_on_a_plain_name() {
    let cluster = TestCluster::start_for_guests();
    let (former, forwarder) = start_forwarded_guest(&cluster, Worker::Parent);
    replace_interrupted_guest(&cluster, &former);
    drop(forwarder);
    let listen_path = cluster.get_scratch_path("forwarder.sock");
    fs::remove_file(&listen_path).unwrap();
    let target = cluster.get_uri("gateway-0", "vm");
    let _forwarder = ForkingForwarder::start_with_worker(&listen_path, &target, Worker::Parent);
    let is_written = wait_until("the write has a result", || former.poll_request().ok_or(()));
    assert!(!is_written, "the former guest has written");
}

#[test]
fn guest_whose_worker_outlasts_its_forwarder_is_fenced_on_a_plain_name() {
    let cluster = TestCluster::start_for_guests();
    let (former, forwarder) = start_forwarded_guest(&cluster, Worker::Copy);
    replace_interrupted_guest(&cluster, &former);
    drop(former);
    drop(forwarder);
    let listen_path = cluster.get_scratch_path("other.sock");
    let target = cluster.get_uri("gateway-0", "vm");
    let _forwarder = ForkingForwarder::start_with_worker(&listen_path, &target, Worker::Orphan);
    let uri = NbdUri::from_socket(listen_path, "vm");
    let result = Disk::block_on(Client::connect(&uri, Duration::ZERO));
    let error = result.err().expect("the guest was admitted");
    assert!(error.to_string().contains("this client is fenced"), "{error}");
}

/// Known issue: the guest equals a successor behind another forwarder, and so replaces itself.
#[test]
#[should_panic(expected = "the only guest is refused")]
fn only_guest_keeps_reconnecting_after_a_restart_of_its_forwarder() {
    let cluster = TestCluster::start_for_guests();
    let target = cluster.get_uri("gateway-0", "vm");
    let paths = ["first.sock", "second.sock"].map(|name| cluster.get_scratch_path(name));
    for (path, connection_count) in paths.into_iter().zip([1, 2]) {
        let _forwarder = ForkingForwarder::start(&path, &target);
        let uri = NbdUri::from_socket(path, "vm");
        for _ in 0..connection_count {
            let result = Disk::block_on(Client::connect(&uri, Duration::ZERO));
            let client = result.expect("the only guest is refused");
            Disk::block_on(client.write(0, vec![1; 512].into())).unwrap();
            client.abort_connection();
            Disk::block_on(client.read(0, 512)).unwrap_err();
            cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
        }
    }
}

#[test]
fn guest_is_fenced_by_a_successor_behind_another_forwarder() {
    let cluster = TestCluster::start_for_guests();
    let paths = ["first.sock", "second.sock"].map(|name| cluster.get_scratch_path(name));
    let target = cluster.get_uri("gateway-0", "vm");
    let _forwarders = paths.each_ref().map(|path| ForkingForwarder::start(path, &target));
    let [former_uri, successor_uri] = paths.map(|path| NbdUri::from_socket(path, "vm"));
    probe_volume(&cluster, &former_uri);
    let successor = Guest::start(&successor_uri);
    successor.write_block(3);
    successor.disconnect();
    let result = Disk::block_on(Client::connect(&former_uri, Duration::ZERO));
    let error = result.err().expect("the former guest was admitted");
    assert!(error.to_string().contains("this client is fenced"), "{error}");
}

/// Known issue: the successor's worker looks exactly like that of the former guest's next connection.
#[test]
#[should_panic(expected = "the former guest can overwrite its successor")]
fn guest_is_fenced_by_a_successor_behind_the_same_forwarder() {
    let cluster = TestCluster::start_for_guests();
    let listen_path = cluster.get_scratch_path("forwarder.sock");
    let _forwarder = ForkingForwarder::start(&listen_path, &cluster.get_uri("gateway-0", "vm"));
    let uri = NbdUri::from_socket(listen_path, "vm");
    probe_volume(&cluster, &uri);
    let successor = Guest::start(&uri);
    successor.write_block(3);
    successor.disconnect();
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    let is_written = Disk::block_on(async {
        let Ok(former) = Client::connect(&uri, Duration::ZERO).await else { return false };
        former.write(0, vec![2; 4096].into()).await.is_ok()
    });
    assert!(!is_written, "the former guest can overwrite its successor");
}

#[test]
fn guest_whose_former_worker_still_runs_is_fenced_on_a_plain_name() {
    let cluster = TestCluster::start_for_guests();
    let (former, _forwarder) = start_forwarded_guest(&cluster, Worker::LastingCopy);
    replace_interrupted_guest(&cluster, &former);
    assert_forwarded_guest_is_fenced(&cluster, &former);
}

/// Known issue: such a worker looks exactly like that of the former guest's next connection.
#[test]
#[should_panic(expected = "the new guest is refused")]
fn worker_of_a_new_guest_opens_a_plain_name_after_the_detach_of_its_sibling() {
    let cluster = TestCluster::start_for_guests();
    let (former, _forwarder) =
        replace_forwarded_guest(&cluster, &cluster.get_uri("gateway-0", "vm"));
    cluster.wait_for_logged_refusal(&former, "this client is fenced", "process");
    drop(former);
    let uri = NbdUri::from_socket(cluster.get_scratch_path("forwarder.sock"), "vm");
    assert!(
        Disk::block_on(Client::connect(&uri, Duration::ZERO)).is_ok(),
        "the new guest is refused"
    );
}

/// Each worker keeps running after its connection has ended, as those of a process pool do.
#[test]
fn running_sibling_of_an_interrupted_writer_only_reads() {
    for is_attached in [false, true] {
        let cluster = TestCluster::start_for_guests();
        let target = match is_attached {
            true => cluster.create_attachment("vm", "gateway-0", &[]).1,
            false => cluster.get_uri("gateway-0", "vm"),
        };
        let listen_path = cluster.get_scratch_path("forwarder.sock");
        let _forwarder =
            ForkingForwarder::start_with_worker(&listen_path, &target, Worker::LastingCopy);
        let uri = NbdUri::from_socket(listen_path, &target.export);
        let connect = || Disk::block_on(Client::connect(&uri, Duration::ZERO));
        let first = connect().unwrap();
        assert!(!first.is_read_only());
        assert!(connect().unwrap().is_read_only());
        cluster.kill(&["gateway-0"]);
        cluster.start_processes(&["gateway-0"]);
        let second = wait_until("the gateway accepts a connection", connect);
        assert!(second.is_read_only(), "is_attached={is_attached}");
    }
}

#[test]
fn reader_behind_a_forking_forwarder_does_not_reach_a_later_snapshot_of_its_name() {
    let cluster = TestCluster::start_for_guests();
    cluster.run(&["snapshot", "create", "vm@daily"]);
    let listen_path = cluster.get_scratch_path("forwarder.sock");
    let _forwarder =
        ForkingForwarder::start(&listen_path, &cluster.get_uri("gateway-0", "vm@daily"));
    let uri = NbdUri::from_socket(listen_path, "vm@daily");
    let reader = Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();
    cluster.restart_gateway("gateway-0");
    drop(reader);
    cluster.run(&["snapshot", "delete", "vm@daily", "--yes"]);
    wait_until("the name is reused", || cluster.run_command(&["snapshot", "create", "vm@daily"]));
    let result = Disk::block_on(Client::connect(&uri, Duration::ZERO));
    let error = result.err().expect("the reader has reached the later snapshot");
    assert!(error.to_string().contains("an earlier snapshot of that name"), "{error}");
}

#[test]
fn attached_guest_behind_a_forking_forwarder_does_not_overwrite_its_successor() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let (former, forwarder) = replace_forwarded_guest(&cluster, &uri);
    forwarder.wait_for_next_connection();
    former.assert_request_waits();
    assert!(!get_socket(&uri).exists());
    Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1).verify_block(3);
}

/// Runs `check` on the shared socket, and then on the socket of an attachment.
fn check_each_socket(check: impl Fn(&TestCluster, &NbdUri)) {
    let cluster = TestCluster::start_for_guests();
    check(&cluster, &cluster.get_uri("gateway-0", "vm"));
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    check(&cluster, &cluster.create_attachment("vm", "gateway-0", &[]).1);
}

#[test]
fn forwarder_is_fenced_by_any_later_writer_of_the_shared_socket() {
    let cluster = TestCluster::start_for_guests();
    let uri = cluster.get_uri("gateway-0", "vm");
    probe_volume(&cluster, &uri);
    let successor = Guest::start(&uri);
    successor.write_block(3);
    successor.disconnect();
    for gateway in ["gateway-0", "gateway-0", "gateway-1"] {
        let error = cluster.try_attach(gateway, "vm").err().expect("the process was admitted");
        assert!(error.to_string().contains("mirrorvol volume attach vm --gateway"), "{error}");
    }
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let client = Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();
    assert_eq!(Disk::block_on(client.read(0, 4096)).unwrap(), vec![3; 4096]);
}

#[test]
fn forwarder_that_closed_its_connection_does_not_overwrite_a_later_writer_of_its_socket() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    probe_volume(&cluster, &uri);
    let successor = Guest::start(&uri);
    successor.write_block(3);
    successor.disconnect();
    let forwarder = Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();
    assert!(forwarder.is_read_only());
    Guest::start_reader(&uri).verify_block(3);
}

#[test]
fn attached_forwarder_writes_after_a_client_that_has_only_read() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    probe_volume(&cluster, &uri);
    for tool_uri in [&uri, &cluster.get_uri("gateway-0", "vm")] {
        run_program("qemu-img", &["info", &tool_uri.to_string()]);
    }
    let client = Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();
    Disk::block_on(client.write(0, vec![2; 4096].into())).unwrap();
}

#[test]
fn writer_of_a_plain_name_returns_after_clients_that_have_only_read_until_a_detach() {
    let cluster = TestCluster::start_for_guests();
    let uri = cluster.get_uri("gateway-0", "vm");
    let run_tool = || {
        run_program("qemu-img", &["info", &uri.to_string()]);
        cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    };
    probe_volume(&cluster, &uri);
    (0..2).for_each(|_| run_tool());
    let client = Disk::block_on(Client::connect(&uri, Duration::ZERO)).unwrap();
    wait_until("the reload succeeds", || cluster.control_processes("restart", &["gateway-0"]));
    Disk::block_on(client.write(0, vec![2; 4096].into())).unwrap();
    client.abort_connection();
    Disk::block_on(client.read(0, 512)).unwrap_err();
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());

    run_tool();
    cluster.run(&["volume", "detach", "vm"]);
    let error = cluster.try_attach("gateway-0", "vm").err().expect("the process was admitted");
    assert!(error.to_string().contains("this client is fenced"), "{error}");
}

/// Known issue: the gateway cannot know that the close follows `NBD_CMD_DISC` until it has read that.
#[test]
#[should_panic(expected = "the write is dropped")]
fn write_before_a_disconnect_command_takes_effect_although_the_socket_is_closed() {
    let cluster = TestCluster::start_for_guests();
    let other = cluster.attach("vm");
    other.fill_range(0..4096, 1);
    let mut client = RawClient::open_export(&cluster, "vm");
    cluster.pause_all_threads("gateway-0");
    client.send_request(CMD_WRITE_ZEROES, 0, 0, 4096);
    client.send_request(CMD_DISC, 0, 0, 0);
    drop(client);
    cluster.resume(&["gateway-0"]);
    cluster.detach("vm", other);
    assert_eq!(read_first_byte(&cluster.attach("vm")), Some(0), "the write is dropped");
}

#[test]
fn consecutive_fio_jobs_write_as_processes_and_as_threads() {
    check_each_socket(|_, uri| {
        let uri = format!("--uri={uri}");
        let common = ["--ioengine=nbd", &uri, "--rw=write", "--size=64k"];
        let jobs = ["--name=first", "--name=second", "--stonewall", "--loops=2"];
        for mode in [&[][..], &["--thread"]] {
            run_program("fio", &[&common[..], mode, &jobs].concat());
        }
    });
}

/// Returns the writer of a gateway without etcd, a reader of it, and the id of the writer's attachment.
fn start_isolated_clients() -> (TestCluster, Guest, Disk, String) {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    guest.write_block(1);
    let reader = cluster.attach("vm");
    cluster.wait_for_state("vm", VolumeState::Healthy);
    let status = cluster.wait_for_status("vm", "has the reader", |it| it.attachments.len() == 2);
    guest.write_block(3);
    is_reachable.store(false, Ordering::SeqCst);
    (cluster, guest, reader, status.attachments[0].id.clone())
}

#[test]
fn detach_of_an_isolated_gateways_reader_changes_nothing_until_the_gateway_reaches_etcd() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    guest.write_block(1);
    let reader = cluster.attach("vm");
    let id = cluster.get_status("vm").attachments[1].id.clone();
    is_reachable.store(false, Ordering::SeqCst);
    cluster.assert_refused(&["volume", "detach", "vm", "--attachment", &id], "gateway-0");
    guest.write_block(2);
    assert_eq!(cluster.get_status("vm").attachments.len(), 2);
    is_reachable.store(true, Ordering::SeqCst);
    wait_until("the detach succeeds", || {
        cluster.run_command(&["volume", "detach", "vm", "--attachment", &id])
    });
    assert_eq!(read_first_byte(&reader), None, "the detached client is served");
    assert!(cluster.try_attach("gateway-0", "vm").is_err(), "the detached client has reconnected");
    guest.write_block(3);
}

#[test]
fn restarted_controller_completes_the_interrupted_detach_of_an_isolated_gateways_client() {
    let (cluster, guest, _reader, writer_id) = start_isolated_clients();
    cluster.kill(&["controller"]);
    cluster.interrupt_detach(Some(&writer_id));
    cluster.start_processes(&["controller"]);
    let (etcd, name) = (cluster.connect_etcd(), "vm".parse().unwrap());
    wait_until("the controller has taken the volume over and released it", || {
        let stored = Disk::block_on(etcd.read_record(&name)).unwrap().unwrap();
        stored.record.membership.owner.map_or(Ok(()), Err)
    });
    assert_write_is_fenced(&cluster, &guest);
}

/// The rule of docs/attachments.md for a failed detach. No running process knows of this one.
#[test]
fn client_of_an_isolated_gateway_is_served_until_an_interrupted_detach_is_repeated() {
    let (cluster, _guest, reader, _) = start_isolated_clients();
    cluster.kill(&["controller"]);
    cluster.interrupt_detach(None);
    assert_eq!(read_first_byte(&reader), Some(3));
    cluster.start_processes(&["controller"]);
    wait_until("the detach succeeds", || cluster.run_command(&["volume", "detach", "vm"]));
    assert_eq!(read_first_byte(&reader), None, "the detached client is still served");
}
