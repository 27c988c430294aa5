//! One process writes through the socket of `volume attach`, whether or not it is connected.

use std::{
    fs,
    io::Read,
    process::{Child, Command, Stdio},
    sync::atomic::Ordering,
    time::Duration,
};

use mirrorvol_bench::client::{Client, NbdUri};
use mirrorvol_core::{
    attachment::{Access, Attachment},
    id::AttachmentId,
    record::VolumeRecord,
};
use mirrorvol_nbd::protocol::CMD_WRITE_ZEROES;

use crate::{
    attachments::start_with_etcd_proxy,
    attachments_explicit::get_socket,
    harness::{Disk, Guest, TestCluster, VolumeState, run_program, wait_until},
    metadata_loss::read_first_byte,
    raw_nbd::RawClient,
};

#[test]
fn idle_guest_stays_the_writer_of_its_socket_across_a_restart_or_crash_of_its_gateway() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let guest = Guest::start(&uri);
    let description = guest.describe_client();
    cluster.wait_for_status("vm", "names its writer", |status| {
        status.attachments[0].client.ends_with(&description)
    });
    for (byte, stop_gateway) in [(1, TestCluster::stop as fn(&_, &[&str])), (2, TestCluster::kill)]
    {
        guest.write_block(byte);
        stop_gateway(&cluster, &["gateway-0"]);
        fs::remove_dir_all(get_socket(&uri).parent().unwrap()).unwrap();
        cluster.start_processes(&["gateway-0"]);
        Guest::assert_read_only(&uri);
        guest.verify_block(byte);
    }
}

#[test]
fn reader_that_connects_before_the_guest_has_reconnected_leaves_it_writable() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let guest = Guest::start(&uri);
    guest.write_block(1);
    cluster.restart_gateway("gateway-0");
    let reader = Guest::start_reader(&uri);
    reader.verify_block(1);
    guest.write_block(2);
    reader.verify_block(2);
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
fn revoking_the_sharing_fences_the_second_writer_of_a_socket() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    cluster.run(&["volume", "share", "vm"]);
    let (first, second) = (Guest::start(&uri), Guest::start(&uri));
    second.write_block(1);
    cluster.run(&["volume", "share", "vm", "--revoke"]);
    second.start_write(2);
    cluster.wait_for_refusal(&second);
    cluster.wait_for_status("vm", "lists the fenced writer", |status| {
        status.fenced_clients.iter().any(|it| it.client == second.describe_client())
    });
    first.verify_block(1);
    first.write_block(3);
    drop(first);
    cluster.wait_for_refusal(&second);
    Guest::start(&uri).verify_block(3);
}

#[test]
fn attachment_that_reuses_an_id_has_its_own_options() {
    let cluster = TestCluster::start_for_guests();
    let (id, uri) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
    // One swap ends the attachment and creates it again, as a gateway that was paused sees it.
    let (client, name) = (cluster.connect_etcd(), "vm".parse().unwrap());
    let replace = |record: &mut VolumeRecord| {
        let former = record.attachments.iter_all().next().unwrap().clone();
        record.detach_clients(None).unwrap();
        let attachment = Attachment { access: Access::ReadWrite, socket: None, ..former };
        record.add_explicit_attachment(attachment).unwrap();
        record.version += 1;
        Ok::<_, mirrorvol_metadata::Error>(())
    };
    Disk::block_on(client.update_entry(&name, replace)).unwrap();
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
    let cluster = TestCluster::start_for_guests();
    let check_socket = |uri: &NbdUri| {
        for byte in [1, 2] {
            probe_volume(&cluster, uri);
            let guest = Guest::start(uri);
            guest.write_block(byte);
            guest.disconnect();
        }
        cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    };
    check_socket(&cluster.get_uri("gateway-0", "vm"));
    check_socket(&cluster.create_attachment("vm", "gateway-0", &[]).1);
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

/// Forwards each connection to a Unix socket in a new process, as `socat` does with `fork`.
struct ForkingForwarder(Child);

impl ForkingForwarder {
    const SCRIPT: &str = "
import contextlib, select, socket, socketserver, sys

class Handler(socketserver.BaseRequestHandler):
    def handle(self):
        with socket.socket(socket.AF_UNIX) as target, contextlib.suppress(OSError):
            target.connect(sys.argv[2])
            peers = {self.request: target, target: self.request}
            while True:
                for source in select.select(list(peers), [], [])[0]:
                    data = source.recv(65536)
                    if not data:
                        return
                    peers[source].sendall(data)

class Server(socketserver.ForkingMixIn, socketserver.UnixStreamServer):
    pass

server = Server(sys.argv[1], Handler)
print(flush=True)
server.serve_forever()
";

    /// Returns once `listen_path` accepts connections.
    fn start(listen_path: &str, target: &NbdUri) -> Self {
        let mut command = Command::new("python3");
        command.args(["-c", Self::SCRIPT, listen_path]).arg(get_socket(target));
        let mut forwarder = Self(command.stdout(Stdio::piped()).spawn().unwrap());
        forwarder.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        forwarder
    }
}

impl Drop for ForkingForwarder {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

#[test]
#[should_panic(expected = "the detached guest overwrote its successor")]
fn guest_behind_a_forking_forwarder_does_not_overwrite_its_successor() {
    let cluster = TestCluster::start_for_guests();
    let listen_path = cluster.get_scratch_path("forwarder.sock");
    let _forwarder = ForkingForwarder::start(&listen_path, &cluster.get_uri("gateway-0", "vm"));
    let former = Guest::start(&format!("nbd+unix:///vm?socket={listen_path}").parse().unwrap());
    former.write_block(1);
    cluster.stop(&["gateway-0"]);
    former.start_write(2);
    cluster.run(&["volume", "detach", "vm"]);
    let successor = Guest::start(&cluster.get_uri("gateway-1", "vm"));
    successor.write_block(3);
    successor.disconnect();
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());

    cluster.start_processes(&["gateway-0"]);
    wait_until("the former guest is answered or refused", || {
        let is_refused = cluster.read_logs().contains("this client is fenced");
        (is_refused || former.poll_request().is_some()).then_some(()).ok_or(())
    });
    let byte = cluster.attach("vm").read_range(0..4096)[0];
    assert_ne!(byte, 2, "the detached guest overwrote its successor");
    assert_eq!(byte, 3);
}

/// Runs `check` on the shared socket, and then on the socket of an attachment.
fn check_each_socket(check: impl Fn(&TestCluster, &NbdUri)) {
    let cluster = TestCluster::start_for_guests();
    check(&cluster, &cluster.get_uri("gateway-0", "vm"));
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    check(&cluster, &cluster.create_attachment("vm", "gateway-0", &[]).1);
}

/// Returns whether the test's process can write. Its connection ends with `NBD_CMD_DISC`.
fn try_write(cluster: &TestCluster, uri: &NbdUri, byte: u8) -> bool {
    let is_written = Disk::block_on(async {
        let client = Client::connect(uri, Duration::ZERO).await.unwrap();
        client.write(0, vec![byte; 4096].into()).await.is_ok()
    });
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    is_written
}

#[test]
fn forwarder_only_reads_after_a_successor_on_its_own_socket() {
    check_each_socket(|cluster, uri| {
        probe_volume(cluster, uri);
        let successor = Guest::start(uri);
        successor.write_block(3);
        successor.disconnect();
        for _ in 0..2 {
            assert!(!try_write(cluster, uri, 2), "the resent write replaced the successor's");
        }
        cluster.run(&["volume", "unfence", "vm", "--yes"]);
        assert!(try_write(cluster, uri, 2));
    });
}

#[test]
fn forwarder_writes_after_a_client_that_has_only_read() {
    check_each_socket(|cluster, uri| {
        probe_volume(cluster, uri);
        run_program("qemu-img", &["info", &uri.to_string()]);
        cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
        assert!(try_write(cluster, uri, 2));
    });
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

#[test]
fn client_of_an_isolated_gateway_is_not_served_after_a_failed_detach() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    guest.write_block(1);
    let reader = cluster.attach("vm");
    let id = cluster.get_status("vm").attachments[1].id.clone();
    is_reachable.store(false, Ordering::SeqCst);
    cluster.assert_refused(&["volume", "detach", "vm", "--attachment", &id], "may still use");
    wait_until("the detached client is not served", || {
        read_first_byte(&reader).map_or(Ok(()), Err)
    });
    assert!(cluster.try_attach("gateway-0", "vm").is_err(), "the detached client has reconnected");
    guest.write_block(2);
}

/// Returns the writer and a reader of a gateway without etcd, and the id of the reader's attachment.
fn start_isolated_reader() -> (TestCluster, Guest, Disk, String) {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let guest = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    guest.write_block(1);
    let reader = cluster.attach("vm");
    cluster.wait_for_state("vm", VolumeState::Healthy);
    let status = cluster.wait_for_status("vm", "has the reader", |it| it.attachments.len() == 2);
    guest.write_block(2);
    is_reachable.store(false, Ordering::SeqCst);
    (cluster, guest, reader, status.attachments[1].id.clone())
}

/// Leaves the state of a `volume detach` whose controller crashed directly after its swap.
fn interrupt_detach(cluster: &TestCluster, id: &str) {
    cluster.kill(&["controller"]);
    let id = AttachmentId(u64::from_str_radix(id, 16).unwrap());
    let detach =
        |record: &mut VolumeRecord| record.detach_clients(Some(id)).map_err(anyhow::Error::from);
    Disk::block_on(cluster.connect_etcd().update_record(&"vm".parse().unwrap(), detach)).unwrap();
}

#[test]
fn restarted_controller_completes_the_interrupted_detach_of_an_isolated_gateways_client() {
    let (cluster, guest, reader, id) = start_isolated_reader();
    interrupt_detach(&cluster, &id);
    cluster.start_processes(&["controller"]);
    wait_until("the detached client is not served", || {
        read_first_byte(&reader).map_or(Ok(()), Err)
    });
    guest.write_block(3);
}

/// Known issue: no running process knows of the detach.
#[test]
#[should_panic(expected = "the detached client is still served")]
fn client_of_an_isolated_gateway_is_not_served_after_an_interrupted_detach() {
    let (cluster, _guest, reader, id) = start_isolated_reader();
    interrupt_detach(&cluster, &id);
    assert_eq!(read_first_byte(&reader), None, "the detached client is still served");
}
