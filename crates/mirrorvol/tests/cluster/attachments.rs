//! A volume belongs to the client that opened it by name, whatever happens to its connection.

use std::{
    fs,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use mirrorvol_api::AttachmentStatus;
use mirrorvol_core::{
    attachment::Command,
    id::AttachmentId,
    record::{OwnerKind, VolumeRecord},
};
use mirrorvol_nbd::protocol::*;

use crate::{
    attachments_rebuild::get_state_directory,
    harness::{Disk, Guest, MIB, TestCluster, Topology, wait_until},
    metadata_loss::{REBUILD, rebuild_metadata, replace_etcd, wait_for_nodes},
    raw_nbd::RawClient,
};

impl TestCluster {
    /// Starts two gateways, and creates the volume `vm`.
    pub fn start_for_guests() -> Self {
        let cluster = Self::start(Topology { gateways: 2, ..Topology::default() });
        cluster.create_volume("vm", 16 * MIB);
        cluster
    }

    #[track_caller]
    fn start_guest(&self, gateway: &str) -> Guest {
        let uri = self.get_uri(gateway, "vm");
        wait_until("the guest starts", || Guest::try_start(&uri, |command| command))
    }

    /// The test's own process outlives a simulated power loss, and so would keep its attachment.
    pub fn forget_clients(&self, volume: &str) {
        // The command cannot confirm its change without the volume's nodes.
        if let Err(error) = self.run_command(&["volume", "detach", volume]) {
            assert!(error.to_string().contains("client may still use it"), "{error}");
        }
        assert_eq!(self.get_status(volume).attachments, []);
        self.forget_bindings();
    }

    /// Makes the test's own process a new client of every name, as its restart would.
    pub fn forget_bindings(&self) {
        let pid = std::process::id().to_string();
        for path in self.list_bindings() {
            if path.file_name().unwrap().to_str().unwrap().split('.').nth(1) == Some(&pid) {
                // A gateway may have removed it meanwhile.
                fs::remove_file(path).ok();
            }
        }
    }

    pub fn get_host_table_path(&self) -> PathBuf {
        let socket = self.get_process("gateway-0").nbd_socket.as_ref().unwrap();
        socket.with_file_name("mirrorvol-bindings")
    }

    fn list_bindings(&self) -> Vec<PathBuf> {
        let names = fs::read_dir(self.get_host_table_path()).into_iter().flatten().flatten();
        let files = names.flat_map(|name| fs::read_dir(name.path())).flatten().flatten();
        files.map(|file| file.path()).collect()
    }

    #[track_caller]
    pub fn wait_for_binding_count(&self, expected: usize) {
        wait_until(&format!("the host has {expected} bindings"), || {
            let bindings = self.list_bindings();
            if bindings.len() == expected { Ok(()) } else { Err(bindings) }
        });
    }

    /// Leaves the record of a `volume detach` whose controller crashed between its swap and its fence.
    pub fn interrupt_detach(&self, id: Option<&str>) {
        let id = id.map(|id| AttachmentId(u64::from_str_radix(id, 16).unwrap()));
        let detach = |record: &mut VolumeRecord| {
            *record = record.apply_command(&Command::Detach(id), true)?;
            record.membership.epoch = record.attachments.get_epoch();
            let owner = record.membership.owner.as_mut().expect("a gateway owns the volume");
            (owner.kind, owner.name) = (OwnerKind::Controller, "crashed".parse()?);
            Ok::<_, anyhow::Error>(())
        };
        Disk::block_on(self.connect_etcd().update_record(&"vm".parse().unwrap(), detach)).unwrap();
    }

    pub fn restart_gateway(&self, gateway: &str) {
        self.stop(&[gateway]);
        self.start_processes(&[gateway]);
    }

    /// SIGSTOP is asynchronous, and a thread that still ran would serve the next request.
    pub fn pause_all_threads(&self, name: &str) {
        self.pause(&[name]);
        let directory = format!("/proc/{}/task", self.get_process(name).read_pid().unwrap());
        wait_until("all threads have stopped", || {
            let threads = fs::read_dir(&directory).unwrap().flatten();
            let mut statuses = threads.flat_map(|it| fs::read_to_string(it.path().join("status")));
            statuses.find(|status| !status.contains("T (stopped)")).map_or(Ok(()), Err)
        });
    }

    /// Waits until `gateway-0` next refuses `guest` as fenced.
    #[track_caller]
    pub fn wait_for_refusal(&self, guest: &Guest) {
        self.wait_for_logged_refusal(guest, "this client is fenced", &guest.describe_client());
    }

    /// Waits until `gateway-0` next logs `reason` for `client`, while the request of `guest` waits.
    #[track_caller]
    pub fn wait_for_logged_refusal(&self, guest: &Guest, reason: &str, client: &str) {
        let count_refusals = || {
            let log = fs::read_to_string(&self.get_process("gateway-0").log_file).unwrap();
            let refusals = log.lines().filter(|line| line.contains(reason));
            refusals.filter(|line| line.contains(client)).count()
        };
        let initial_count = count_refusals();
        wait_until("the guest is refused", || {
            guest.assert_request_waits();
            (count_refusals() > initial_count).then_some(()).ok_or(initial_count)
        });
    }
}

#[test]
fn displaced_guest_stays_fenced_if_etcd_lost_the_fence_before_its_gateway_read_it() {
    let cluster = TestCluster::start_for_guests();
    let former = cluster.start_guest("gateway-0");
    former.write_block(1);
    cluster.pause_all_threads("gateway-0");
    former.start_write(2);
    cluster.run(&["volume", "takeover", "vm", "--gateway", "gateway-1"]);
    let successor = cluster.start_guest("gateway-1");
    successor.write_block(3);
    cluster.kill(&["gateway-1"]);
    replace_etcd(&cluster, None);
    wait_for_nodes(&cluster, cluster.select_processes("node").len());
    cluster.run(&REBUILD);
    cluster.start_processes(&["gateway-1"]);
    cluster.resume(&["gateway-0"]);
    cluster.wait_for_refusal(&former);
    successor.verify_block(3);
}

#[test]
fn guest_of_a_deleted_volume_stays_fenced_if_etcd_loses_the_fence() {
    let cluster = TestCluster::start_for_guests();
    let former = cluster.start_guest("gateway-0");
    cluster.run(&["volume", "delete", "vm", "--yes", "--force"]);
    former.start_write(2);
    // A rebuild would recreate the volume from a replica that is not deleted yet.
    cluster.kill(&["node"]);
    let nodes = cluster.select_processes("node");
    nodes.iter().for_each(|node| cluster.wipe_data_dir(&node.name));
    replace_etcd(&cluster, None);
    cluster.start_processes(&["node"]);
    wait_for_nodes(&cluster, nodes.len());
    cluster.run(&REBUILD);
    cluster.create_volume("vm", MIB);
    cluster.wait_for_refusal(&former);
    cluster.start_guest("gateway-0").verify_block(0);
}

#[test]
fn displaced_guest_never_resends_its_write_over_that_of_its_successor() {
    for uses_command in [true, false] {
        let cluster = TestCluster::start_for_guests();
        let former = cluster.start_guest("gateway-0");
        former.write_block(1);
        cluster.pause_all_threads("gateway-0");
        former.start_write(2);
        if uses_command {
            cluster.run(&["volume", "takeover", "vm", "--gateway", "gateway-1"]);
        }
        let successor = cluster.start_guest("gateway-1");
        successor.write_block(3);
        cluster.restart_gateway("gateway-1");
        cluster.resume(&["gateway-0"]);
        cluster.wait_for_refusal(&former);
        successor.verify_block(3);

        // The fence depends on neither the successor nor the memory of a gateway.
        drop(successor);
        cluster.wait_for_status("vm", "is detached", |status| status.attachments.is_empty());
        cluster.restart_gateway("gateway-0");
        cluster.wait_for_refusal(&former);
        cluster.start_guest("gateway-0").verify_block(3);
        drop(former);
        cluster.wait_for_binding_count(0);
    }
}

#[test]
fn idle_guest_keeps_its_volume_across_a_restart_or_crash_of_its_gateway() {
    let cluster = TestCluster::start_for_guests();
    let guest = cluster.start_guest("gateway-0");
    for (byte, stop_gateway) in [(1, TestCluster::stop as fn(&_, &[&str])), (2, TestCluster::kill)]
    {
        guest.write_block(byte);
        stop_gateway(&cluster, &["gateway-0"]);
        cluster.start_processes(&["gateway-0"]);
        for arguments in [
            &["volume", "delete", "vm", "--yes"][..],
            &["volume", "force-promote", "vm", "--node=node-0-0", "--accept-data-loss"],
        ] {
            cluster.assert_refused(arguments, &guest.describe_client());
        }
        Guest::assert_refused(
            &cluster.get_uri("gateway-1", "vm"),
            "in use through gateway gateway-0",
        );
        Guest::assert_read_only(&cluster.get_uri("gateway-0", "vm"));
        let (id, _) = cluster.create_attachment("vm", "gateway-1", &["--migrate"]);
        cluster.run(&["volume", "detach", "vm", "--attachment", &id]);
        guest.verify_block(byte);
    }
}

#[test]
fn attachment_of_a_client_that_exited_while_its_gateway_was_down_ends_without_a_controller() {
    let cluster = TestCluster::start_for_guests();
    let guest = cluster.start_guest("gateway-0");
    guest.write_block(1);
    cluster.kill(&["gateway-0", "controller"]);
    drop(guest);
    cluster.start_processes(&["gateway-0"]);
    cluster.start_guest("gateway-1").verify_block(1);
}

#[test]
fn guest_of_a_deleted_volume_reaches_no_later_one_of_that_name() {
    let cluster = TestCluster::start_for_guests();
    let guest = cluster.start_guest("gateway-0");
    guest.write_block(1);
    cluster.restart_gateway("gateway-0");
    for _ in 0..2 {
        cluster.run(&["volume", "delete", "vm", "--yes", "--force"]);
        cluster.create_volume("vm", 16 * MIB);
    }
    guest.start_write(2);
    cluster.wait_for_refusal(&guest);
    cluster.start_guest("gateway-0").verify_block(0);

    cluster.run(&["volume", "delete", "vm", "--yes", "--force"]);
    cluster.wait_for_binding_count(1);
    drop(guest);
    cluster.wait_for_binding_count(0);
    let etcd = cluster.connect_etcd();
    wait_until("the gateway's index is empty", || {
        let gateway = "gateway-0".parse().unwrap();
        let listing = async { etcd.watch_gateway_volumes(&gateway).receive_volumes().await };
        Disk::block_on(listing).unwrap().pop().map_or(Ok(()), Err)
    });
}

#[test]
fn second_client_of_a_gateway_writes_only_while_the_volume_is_shared() {
    let cluster = TestCluster::start_for_guests();
    let uri = cluster.get_uri("gateway-0", "vm");
    let first = Guest::start(&uri);
    first.write_block(1);
    Guest::assert_read_only(&uri);
    let reader = Guest::try_start(&uri, |command| command.arg("--read-only")).unwrap();
    let mut raw_client = RawClient::open_export(&cluster, "vm");
    for command in [CMD_WRITE, CMD_TRIM, CMD_WRITE_ZEROES] {
        assert_eq!(raw_client.call_command(command, 0, 0, 512), EPERM);
    }
    reader.verify_block(1);
    let attachments = cluster.get_status("vm").attachments;
    assert_eq!(
        attachments.iter().map(|it| it.is_read_only).collect::<Vec<_>>(),
        [false, true, true]
    );

    cluster.run(&["volume", "share", "vm"]);
    let second = Guest::start(&uri);
    second.write_block(2);
    first.verify_block(2);
    cluster.run(&["volume", "share", "vm", "--revoke"]);
    second.start_write(3);
    cluster.wait_for_refusal(&second);
    // This client cannot reconnect, so its connection has outlasted the controller's takeover.
    assert_eq!(raw_client.read_data(0, 512), [2; 512]);
    first.write_block(4);
}

/// Returns a cluster, and the switch of the link from `gateway-0` to etcd.
pub fn start_with_etcd_proxy() -> (TestCluster, Arc<AtomicBool>) {
    let cluster = TestCluster::start_for_guests();
    let is_reachable = Arc::new(AtomicBool::new(true));
    let endpoint = cluster.start_etcd_proxy({
        let is_reachable = is_reachable.clone();
        move || is_reachable.load(Ordering::SeqCst)
    });
    cluster.redirect_etcd_endpoint("gateway-0", &endpoint);
    (cluster, is_reachable)
}

#[test]
fn repeated_detach_fences_the_gateway_if_the_first_was_interrupted() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let guest = cluster.start_guest("gateway-0");
    guest.write_block(1);
    is_reachable.store(false, Ordering::SeqCst);
    cluster.interrupt_detach(None);
    cluster.run(&["volume", "detach", "vm"]);
    assert_write_is_fenced(&cluster, &guest);
}

/// Starts a write of `guest`, whose gateway cannot reach etcd, and waits until the replicas refuse it.
#[track_caller]
pub fn assert_write_is_fenced(cluster: &TestCluster, guest: &Guest) {
    guest.start_write(2);
    wait_until("the gateway is fenced", || {
        guest.assert_request_waits();
        let count = cluster.read_metric("gateway-0", "mirrorvol_owned_volumes");
        (count == 0).then_some(()).ok_or(count)
    });
}

#[test]
fn detach_stops_a_guest_whose_gateway_cannot_reach_etcd() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let guest = cluster.start_guest("gateway-0");
    guest.write_block(1);
    let reader = cluster.attach("vm");
    let id = cluster.get_status("vm").attachments[0].id.clone();

    is_reachable.store(false, Ordering::SeqCst);
    cluster.run(&["volume", "detach", "vm", "--attachment", &id]);
    assert_write_is_fenced(&cluster, &guest);
    is_reachable.store(true, Ordering::SeqCst);
    cluster.wait_for_refusal(&guest);
    assert_eq!(reader.read_range(0..4096), vec![1; 4096]);
}

#[test]
fn gateway_takes_its_volume_back_from_the_controller_without_closing_connections() {
    let (cluster, is_reachable) = start_with_etcd_proxy();
    let disk = cluster.attach("vm");
    cluster.run(&["volume", "share", "vm"]);
    let (first_epoch, is_finished) = (cluster.get_status("vm").epoch, AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::SeqCst) {
                disk.write_blocks((0..64).map(|index| index % 16));
                disk.verify_writes();
            }
        });
        // The controller fences a gateway that does not confirm the detach of a writer.
        let commands = scope.spawn(|| {
            for _ in 0..5 {
                // The gateway's lease may have expired in the previous round.
                let attach = ["volume", "attach", "vm", "--gateway=gateway-0"];
                let AttachmentStatus { id, .. } =
                    wait_until("the gateway is registered", || cluster.query_json(&attach));
                is_reachable.store(false, Ordering::SeqCst);
                cluster.run(&["volume", "detach", "vm", "--attachment", &id]);
                is_reachable.store(true, Ordering::SeqCst);
                disk.write(MIB..MIB + 512);
            }
        });
        let result = commands.join();
        is_finished.store(true, Ordering::SeqCst);
        result.unwrap();
    });
    assert!(cluster.get_status("vm").epoch >= first_epoch + 10);
    cluster.assert_images_converge(&["vm"]);
}

#[test]
fn process_gets_no_export_unless_the_host_has_stored_its_binding() {
    let cluster = TestCluster::start_for_guests();
    let (path, uri) =
        (cluster.get_host_table_path().join("vm"), cluster.get_uri("gateway-0", "vm"));
    // A dangling link lists as empty, and no file can be created in it.
    std::os::unix::fs::symlink("missing", &path).unwrap();
    Guest::assert_refused(&uri, "mirrorvol-bindings");
    cluster.wait_for_status("vm", "is detached", |status| status.attachments.is_empty());
    fs::remove_file(path).unwrap();
    Guest::start(&uri).write_block(1);
}

#[test]
fn displaced_guest_stays_fenced_after_a_loss_of_etcd_and_of_the_state_dir() {
    let cluster = TestCluster::start_for_guests();
    let former = cluster.start_guest("gateway-0");
    former.write_block(1);
    cluster.stop(&["gateway-0"]);
    former.start_write(2);
    let successor = cluster.start_guest("gateway-1");
    successor.write_block(3);
    successor.disconnect();
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    fs::remove_dir_all(get_state_directory(&cluster, "gateway-0")).unwrap();
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);
    cluster.wait_for_refusal(&former);
    cluster.start_guest("gateway-0").verify_block(3);
}
