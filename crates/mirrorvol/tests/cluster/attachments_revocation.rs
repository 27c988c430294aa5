//! A client whose attachment has ended never writes again, whatever happens to its gateway and to etcd.

use std::fs;

use mirrorvol_bench::client::NbdUri;

use crate::{
    attachments_rebuild::{erase_gateway_state, get_state_directory, start_tcp_cluster},
    harness::{Guest, MIB, NODES, TestCluster, wait_until},
    metadata_loss::{DAEMONS, REBUILD_RESTORED, back_up_etcd, rebuild_metadata, replace_etcd},
};

pub const FIRST_BYTE: u8 = 1;
pub const STALE_BYTE: u8 = 2;
pub const SUCCESSOR_BYTE: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ClientKind {
    ByName,
    Unix,
    Tcp,
}

pub const CLIENT_KINDS: [ClientKind; 3] = [ClientKind::ByName, ClientKind::Unix, ClientKind::Tcp];

/// A guest and its attachment.
pub struct Writer {
    pub guest: Guest,
    pub id: String,
    pub volume: String,
    pub uri: NbdUri,
    pub kind: ClientKind,
}

impl Writer {
    /// Attaches `volume` with `options`, and starts a guest that has sent no request.
    #[track_caller]
    pub fn start(
        cluster: &TestCluster,
        volume: &str,
        gateway: &str,
        kind: ClientKind,
        options: &[&str],
    ) -> Self {
        let (id, uri) = match kind {
            ClientKind::ByName => (String::new(), cluster.get_uri(gateway, volume)),
            ClientKind::Unix => cluster.create_attachment(volume, gateway, options),
            ClientKind::Tcp => cluster.create_tcp_attachment(volume, gateway, options),
        };
        let guest = wait_until("the guest starts", || Guest::try_start(&uri, |it| it));
        let mut attachments = cluster.get_status(volume).attachments.into_iter();
        let attachment = attachments.find(|it| it.id == id || it.client == guest.describe_client());
        Self { guest, id: attachment.unwrap().id, volume: volume.into(), uri, kind }
    }

    /// Creates `volume`, and starts a guest on `gateway-0` that has written `FIRST_BYTE`.
    #[track_caller]
    pub fn start_with_volume(cluster: &TestCluster, volume: &str, kind: ClientKind) -> Self {
        cluster.create_volume(volume, MIB);
        let writer = Self::start(cluster, volume, "gateway-0", kind, &[]);
        writer.guest.write_block(FIRST_BYTE);
        writer
    }

    #[track_caller]
    pub fn detach_guest(&self, cluster: &TestCluster) {
        cluster.run(&["volume", "detach", &self.volume, "--attachment", &self.id]);
    }

    /// Requires a request of the guest. Checks that its gateway refuses it, and has not answered it.
    #[track_caller]
    pub fn assert_locked_out(&self, cluster: &TestCluster) {
        let Self { guest, volume, uri, .. } = self;
        wait_until(&format!("the guest of {volume} is refused"), || {
            guest.assert_request_waits();
            if self.kind != ClientKind::ByName {
                let result = Guest::try_start(uri, |it| it.arg("--read-only"));
                return result.err().map(drop).ok_or("a new client of its URI is served");
            }
            let logs = cluster.read_logs();
            let mut refusals = logs.lines().filter(|line| line.contains("this client is fenced"));
            let is_refused = refusals.any(|line| line.contains(&guest.describe_client()));
            is_refused.then_some(()).ok_or("no log has a refusal")
        });
        let attachments = cluster.get_status(volume).attachments;
        assert!(attachments.iter().all(|it| it.id != self.id), "{volume} has {attachments:?}");
        guest.assert_request_waits();
    }
}

/// Reads by name, through the gateway of the volume's attachments or else through `gateway-1`.
#[track_caller]
pub fn assert_first_block(cluster: &TestCluster, volume: &str, expected: u8) {
    let attachments = cluster.get_status(volume).attachments;
    let uri =
        cluster.get_uri(attachments.first().map_or("gateway-1", |it| it.gateway.as_str()), volume);
    let reader =
        wait_until("a reader starts", || Guest::try_start(&uri, |it| it.arg("--read-only")));
    reader.verify_block(expected);
    reader.disconnect();
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Ending {
    /// No other client follows, so only the command changes the replicas.
    Detach,
    DetachWithSuccessor,
    Takeover,
    EndOfSharing,
    EndOfMigration,
}

/// Where `gateway-0` is while the attachments end, and until etcd is rebuilt.
#[derive(Clone, Copy, PartialEq)]
enum GatewayFault {
    None,
    Paused,
    Killed,
    /// It also loses its `state_dir`, and its host restarts. A process would not outlive that, so no
    /// guest opens a volume by name.
    Erased,
}

#[derive(Clone, Copy, PartialEq)]
enum EtcdFault {
    None,
    Lost,
    /// From a backup that has all the attachments.
    Restored,
}

struct Case {
    ending: Ending,
    former: Writer,
    /// The writer that was attached beside `former`, and stays.
    survivor: Option<Writer>,
}

impl Case {
    fn start(cluster: &TestCluster, ending: Ending, kind: ClientKind) -> Self {
        let volume = format!("{ending:?}-{kind:?}");
        let first = Writer::start_with_volume(cluster, &volume, kind);
        let (former, survivor) = match ending {
            Ending::EndOfSharing => {
                cluster.run(&["volume", "share", &volume]);
                (Writer::start(cluster, &volume, "gateway-0", kind, &[]), Some(first))
            }
            Ending::EndOfMigration => {
                let kind = ClientKind::Unix;
                (first, Some(Writer::start(cluster, &volume, "gateway-1", kind, &["--migrate"])))
            }
            _ => (first, None),
        };
        former.guest.write_block(FIRST_BYTE);
        Self { ending, former, survivor }
    }

    /// Returns the byte that the volume then holds.
    fn end_attachment(&self, cluster: &TestCluster) -> u8 {
        let volume = &self.former.volume;
        match self.ending {
            Ending::Takeover => {
                _ = cluster.run(&["volume", "takeover", volume, "--gateway=gateway-1"])
            }
            Ending::EndOfSharing => _ = cluster.run(&["volume", "share", volume, "--revoke"]),
            _ => self.former.detach_guest(cluster),
        }
        match (self.ending, &self.survivor) {
            (Ending::Detach | Ending::EndOfSharing, _) => return FIRST_BYTE,
            (_, Some(destination)) => destination.guest.write_block(SUCCESSOR_BYTE),
            (_, None) => {
                let successor =
                    Writer::start(cluster, volume, "gateway-1", ClientKind::ByName, &[]);
                successor.guest.write_block(SUCCESSOR_BYTE);
                successor.guest.disconnect();
            }
        }
        SUCCESSOR_BYTE
    }
}

/// Ends an attachment of each kind in each way, while its guest has or sends an unanswered write.
fn check_ended_attachments(gateway_fault: GatewayFault, etcd_fault: EtcdFault) {
    use Ending::*;
    let cluster = start_tcp_cluster();
    let mut cases = Vec::new();
    for ending in [Detach, DetachWithSuccessor, Takeover, EndOfSharing, EndOfMigration] {
        let kinds = &CLIENT_KINDS[usize::from(gateway_fault == GatewayFault::Erased)..];
        cases.extend(kinds.iter().map(|&kind| Case::start(&cluster, ending, kind)));
    }
    let backup = (etcd_fault == EtcdFault::Restored).then(|| back_up_etcd(&cluster, "etcd-0"));
    let start_writes = || cases.iter().for_each(|it| it.former.guest.start_write(STALE_BYTE));
    match gateway_fault {
        GatewayFault::None => {}
        GatewayFault::Paused => cluster.pause_all_threads("gateway-0"),
        GatewayFault::Killed | GatewayFault::Erased => cluster.kill(&["gateway-0"]),
    }
    if gateway_fault != GatewayFault::None {
        start_writes();
    }
    let expected_bytes = Vec::from_iter(cases.iter().map(|case| case.end_attachment(&cluster)));
    if gateway_fault == GatewayFault::None {
        start_writes();
    }
    if gateway_fault == GatewayFault::Erased {
        erase_gateway_state(&cluster, "gateway-0");
    }
    if etcd_fault != EtcdFault::None {
        rebuild_metadata(&cluster, backup.as_deref());
    }
    match gateway_fault {
        GatewayFault::None => {}
        GatewayFault::Paused => cluster.resume(&["gateway-0"]),
        GatewayFault::Killed | GatewayFault::Erased => cluster.start_processes(&["gateway-0"]),
    }
    for (Case { former, survivor, ending }, expected) in cases.iter().zip(expected_bytes) {
        if *ending == EndOfMigration {
            survivor.as_ref().unwrap().guest.verify_block(expected);
        }
        former.assert_locked_out(&cluster);
        assert_first_block(&cluster, &former.volume, expected);
        assert!(!cluster.get_status(&former.volume).is_shared, "{} is shared", former.volume);
        survivor.iter().for_each(|it| it.guest.write_block(SUCCESSOR_BYTE));
    }
    cases.iter().for_each(|case| case.former.guest.assert_request_waits());
}

macro_rules! define_tests {
    ($($name:ident: $gateway_fault:ident, $etcd_fault:ident;)*) => {$(
        #[test]
        fn $name() {
            check_ended_attachments(GatewayFault::$gateway_fault, EtcdFault::$etcd_fault);
        }
    )*};
}

define_tests! {
    guests_of_a_running_gateway_stay_detached: None, None;
    guests_of_a_running_gateway_stay_detached_after_a_restore_of_etcd: None, Restored;
    guests_of_a_paused_gateway_stay_detached: Paused, None;
    guests_of_a_paused_gateway_stay_detached_after_a_loss_of_etcd: Paused, Lost;
    guests_of_a_paused_gateway_stay_detached_after_a_restore_of_etcd: Paused, Restored;
    guests_of_a_killed_gateway_stay_detached: Killed, None;
    guests_of_a_killed_gateway_stay_detached_after_a_loss_of_etcd: Killed, Lost;
    guests_of_a_killed_gateway_stay_detached_after_a_restore_of_etcd: Killed, Restored;
    guests_of_an_erased_gateway_stay_detached_after_a_loss_of_etcd: Erased, Lost;
    guests_of_an_erased_gateway_stay_detached_after_a_restore_of_etcd: Erased, Restored;
}

fn start_writer_of_each_kind(cluster: &TestCluster) -> [Writer; 3] {
    CLIENT_KINDS.map(|kind| Writer::start_with_volume(cluster, &format!("{kind:?}"), kind))
}

#[test]
fn guests_of_deleted_volumes_do_not_reach_later_ones_after_a_loss_of_etcd() {
    let cluster = start_tcp_cluster();
    let writers = start_writer_of_each_kind(&cluster);
    cluster.kill(&["gateway-0"]);
    for Writer { guest, volume, .. } in &writers {
        let replicas = cluster.get_status(volume).replicas;
        let wait_for_images = |should_exist| {
            wait_until(&format!("the images exist: {should_exist}"), || {
                let mut paths = replicas.iter().flat_map(|replica| &replica.image_path);
                paths.find(|path| fs::exists(path).unwrap() != should_exist).map_or(Ok(()), Err)
            })
        };
        guest.start_write(STALE_BYTE);
        // A rebuild would recreate the volume from a replica that is not deleted yet. An image is
        // created after its replica, so only its removal shows the deletion.
        wait_for_images(true);
        cluster.run(&["volume", "delete", volume, "--yes", "--force"]);
        wait_for_images(false);
    }
    rebuild_metadata(&cluster, None);
    writers.iter().for_each(|writer| cluster.create_volume(&writer.volume, MIB));
    cluster.start_processes(&["gateway-0"]);
    for writer in &writers {
        writer.assert_locked_out(&cluster);
        assert_first_block(&cluster, &writer.volume, 0);
    }
}

#[test]
fn evacuation_ends_the_attachments_of_one_gateway_only() {
    const EVACUATION: [&str; 4] = ["gateway", "evacuate", "gateway-0", "--yes"];
    for is_killed in [false, true] {
        let cluster = start_tcp_cluster();
        let writers = start_writer_of_each_kind(&cluster);
        cluster.run(&["snapshot", "create", "vm@daily"]);
        let (_, snapshot_uri) = cluster.create_attachment("vm@daily", "gateway-0", &[]);
        cluster.create_attachment("vm", "gateway-0", &[]);
        let destination =
            Writer::start(&cluster, "vm", "gateway-1", ClientKind::Unix, &["--migrate"]);
        if is_killed {
            cluster.kill(&["gateway-0"]);
        }
        cluster.assert_refused(&EVACUATION[..3], "--yes");
        let expected = "Detached 4 volumes from gateway-0, and ended 1 snapshot attachment.";
        assert_eq!(cluster.run(&EVACUATION).trim(), expected);
        assert!(cluster.run(&EVACUATION).contains("no attachment"));

        writers.iter().for_each(|writer| writer.guest.start_write(STALE_BYTE));
        cluster.start_processes(&["gateway-0"]);
        for writer in &writers {
            writer.assert_locked_out(&cluster);
            assert_first_block(&cluster, &writer.volume, FIRST_BYTE);
        }
        assert!(Guest::try_start(&snapshot_uri, |it| it.arg("--read-only")).is_err());
        assert_eq!(cluster.get_status("vm").attachments.len(), 1);
        destination.guest.write_block(SUCCESSOR_BYTE);
    }
}

#[test]
fn detached_process_is_refused_by_another_gateway_of_its_host_after_a_loss_of_etcd() {
    let cluster = start_tcp_cluster();
    let disk = cluster.attach("vm");
    disk.write(0..MIB);
    cluster.run(&["volume", "detach", "vm"]);
    cluster.stop(&["gateway-0"]);
    fs::remove_dir_all(get_state_directory(&cluster, "gateway-0")).unwrap();
    rebuild_metadata(&cluster, None);
    wait_until("gateway-1 refuses the process", || match cluster.try_attach("gateway-1", "vm") {
        Ok(_) => panic!("the detached process is served"),
        Err(error) => error.to_string().contains("is fenced").then_some(()).ok_or(error),
    });
}

/// No witness counter and no gateway's file shows the restore, and the record lists both guests.
#[test]
fn unreported_restore_does_not_admit_the_detached_guests_of_an_erased_gateway() {
    let cluster = start_tcp_cluster();
    let writers = [ClientKind::Unix, ClientKind::Tcp]
        .map(|kind| Writer::start_with_volume(&cluster, &format!("{kind:?}"), kind));
    let backup = back_up_etcd(&cluster, "etcd-0");
    writers.iter().for_each(|writer| writer.detach_guest(&cluster));
    cluster.kill(&DAEMONS);
    writers.iter().for_each(|writer| writer.guest.start_write(STALE_BYTE));
    erase_gateway_state(&cluster, "gateway-0");
    for node in NODES {
        fs::remove_file(cluster.get_process(node).get_data_dir().join("etcd-witness.json")).ok();
    }
    replace_etcd(&cluster, Some(&backup));
    cluster.start_processes(&["node", "gateway"]);
    for Writer { uri, .. } in &writers {
        wait_until("the replicas refuse the record", || match Guest::try_start(uri, |it| it) {
            Ok(_) => panic!("the detached client of {uri} is served"),
            Err(output) => output.contains("cluster rebuild").then_some(()).ok_or(output),
        });
    }
    cluster.start_processes(&["controller"]);
    wait_until("the rebuild succeeds", || cluster.run_command(&REBUILD_RESTORED));
    for writer in &writers {
        writer.assert_locked_out(&cluster);
        assert_first_block(&cluster, &writer.volume, FIRST_BYTE);
    }
}
