//! TCP clients, which the gateway knows only by their address, certificate and client name.

use std::{
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    process::Stdio,
};

use mirrorvol_bench::client::NbdUri;
use mirrorvol_core::record::VolumeRecord;
use mirrorvol_nbd::protocol::*;
use rustix::process::{Pid, Signal, kill_process};
use socket2::{SockFilter, SockRef};
use zerocopy::IntoBytes;

use crate::{
    attachments_rebuild::get_state_directory,
    harness::{Disk, Guest, MIB, TestCluster, Topology, run_program, wait_until},
    raw_nbd::{LOOPBACK_TCP_OPTION, RawClient},
};

/// Returns a cluster with the volume `vm`, and the URI of its client `guest` on each of two gateways.
fn start_cluster(options: &[&str]) -> (TestCluster, [NbdUri; 2]) {
    let topology = Topology { gateways: 2, ..Topology::default() };
    let options = [&[LOOPBACK_TCP_OPTION], options].concat();
    let cluster = TestCluster::start_with_options(topology, &options);
    cluster.create_volume("vm", 16 * MIB);
    let format_uri = |gateway| format!("nbd://{}/vm/guest", cluster.get_tcp_address(gateway));
    let uris = ["gateway-0", "gateway-1"].map(|gateway| format_uri(gateway).parse().unwrap());
    (cluster, uris)
}

fn set_client_name(uri: &NbdUri, client_name: &str) -> NbdUri {
    NbdUri { export: format!("vm/{client_name}"), ..uri.clone() }
}

/// Opens `export` on a connection whose client drops every later packet, as in a network partition.
pub fn open_partitioned_connection(address: SocketAddr, export: &str) -> TcpStream {
    /// The classic BPF instruction that returns a constant: here 0 bytes of each packet to keep.
    const BPF_RETURN: u16 = 6;
    let mut stream = TcpStream::connect(address).unwrap();
    let flags = u32::from(FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES).to_be_bytes();
    let option = OptionHeader {
        magic: OPTION_MAGIC.into(),
        option: OPT_EXPORT_NAME.into(),
        length: (export.len() as u32).into(),
    };
    stream.write_all(&[&flags, option.as_bytes(), export.as_bytes()].concat()).unwrap();
    stream.read_exact(&mut [0; size_of::<Greeting>() + size_of::<ExportDetails>()]).unwrap();
    // A delayed acknowledgement would be sent in the partition, and count as an answer.
    SockRef::from(&stream).set_tcp_quickack(true).unwrap();
    SockRef::from(&stream).attach_filter(&[SockFilter::new(BPF_RETURN, 0, 0, 0)]).unwrap();
    stream
}

#[test]
fn fenced_tcp_client_is_refused_by_every_gateway() {
    let (cluster, uris) = start_cluster(&[]);
    let former = Guest::start(&uris[0]);
    former.write_block(1);
    cluster.run(&["volume", "takeover", "vm", "--gateway", "gateway-1"]);
    Guest::start(&cluster.get_uri("gateway-1", "vm")).write_block(2);
    cluster.wait_for_status("vm", "is detached", |status| status.attachments.is_empty());
    for uri in &uris {
        Guest::assert_refused(uri, "this client is fenced");
    }
    drop(former);
    cluster.run(&["volume", "unfence", "vm", "--yes"]);
    Guest::start(&uris[1]).verify_block(2);
}

#[test]
fn second_tcp_client_of_one_address_reads_until_the_first_has_left() {
    let (_cluster, [uri, _]) = start_cluster(&[]);
    let first = Guest::start(&uri);
    first.write_block(1);
    Guest::assert_read_only(&uri);
    let reader = Guest::start_reader(&uri);
    first.write_block(2);
    reader.verify_block(2);
    drop(first);
    Guest::start(&uri).write_block(3);
    reader.verify_block(3);
}

#[test]
fn tcp_client_that_lost_its_connection_gets_a_writable_one_after_that_has_ended() {
    check_lost_connection(&["--set=gateway.tcp_timeout=3s"]);
}

#[test]
fn lost_connection_delivers_no_old_write_if_multi_conn_is_advertised() {
    check_lost_connection(&["--set=gateway.tcp_timeout=20s", "--set=gateway.tcp_multi_conn=true"]);
}

fn check_lost_connection(options: &[&str]) {
    let (cluster, [uri, _]) = start_cluster(options);
    let address = cluster.get_tcp_address("gateway-0");
    let mut lost_stream = open_partitioned_connection(address, &uri.export);
    let guest = wait_until("the client reconnects", || {
        let result = Guest::try_start(&uri, |command| command);
        result.inspect_err(|output| assert!(output.contains("earlier connection"), "{output}"))
    });
    guest.write_block(1);
    // The socket drops only the packets that it receives, so this write reaches the gateway's host.
    let header = RawClient::build_request(CMD_WRITE, 0, 0, 512);
    lost_stream.write_all(&[header.as_bytes(), &[2; 512]].concat()).unwrap();
    wait_until("the lost connection is closed", || {
        let count = cluster.read_metric("gateway-0", "mirrorvol_nbd_connections");
        (count == 1).then_some(()).ok_or(count)
    });
    guest.verify_block(1);
}

#[test]
fn anonymous_client_only_reads_and_does_not_displace_a_suspended_writer() {
    let (cluster, [uri, _]) = start_cluster(&[]);
    let anonymous_uri = NbdUri { export: "vm".into(), ..uri.clone() };
    Guest::assert_read_only(&anonymous_uri);
    Guest::start(&uri).write_block(1);
    cluster.wait_for_status("vm", "is detached", |status| status.attachments.is_empty());
    let reader = Guest::start_reader(&anonymous_uri);
    Guest::start(&uri).write_block(2);
    reader.verify_block(2);
}

#[test]
fn writer_without_a_disconnect_command_is_fenced_by_a_detach() {
    for option in ["--set=gateway.tcp_multi_conn=false", "--set=gateway.tcp_multi_conn=true"] {
        let (cluster, [uri, _]) = start_cluster(&[option]);
        Guest::start(&uri).write_block(1);
        cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
        cluster.run(&["volume", "detach", "vm"]);
        Guest::assert_refused(&uri, "this client is fenced");
    }
}

#[test]
fn named_writer_keeps_its_volume_across_a_restart_of_its_gateway() {
    let (cluster, [uri, _]) = start_cluster(&[]);
    let first = Guest::start(&set_client_name(&uri, "first"));
    first.write_block(1);
    cluster.restart_tcp_gateway("gateway-0");
    Guest::assert_read_only(&set_client_name(&uri, "second"));
    first.write_block(2);
    first.verify_block(2);
    assert_eq!(cluster.get_status("vm").attachments[0].client, "client first of host 127.0.0.1");
    Guest::assert_refused(&set_client_name(&uri, "a/b"), "correct the client name");
}

#[test]
fn named_writer_resumes_after_a_hangup_until_another_client_attaches() {
    let (cluster, [uri, _]) = start_cluster(&[]);
    let first_uri = set_client_name(&uri, "first");
    for byte in [1, 2] {
        Guest::start(&first_uri).write_block(byte);
        cluster.wait_for_status("vm", "is detached", |status| status.attachments.is_empty());
    }
    let second = Guest::start(&set_client_name(&uri, "second"));
    second.write_block(3);
    second.disconnect();
    Guest::assert_refused(&first_uri, "this client is fenced");
}

#[test]
fn named_writer_resumes_through_another_gateway() {
    let (cluster, uris) = start_cluster(&[]);
    for (byte, uri) in [(1, &uris[0]), (2, &uris[1]), (3, &uris[0])] {
        Guest::start(uri).write_block(byte);
        cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    }
    let guest = Guest::start(&uris[0]);
    guest.verify_block(3);
    cluster.kill(&["gateway-0"]);
    let returned =
        wait_until("gateway-1 admits the client", || Guest::try_start(&uris[1], |command| command));
    returned.write_block(4);
    assert_eq!(cluster.get_status("vm").fenced_clients, []);
}

#[test]
fn reader_that_timed_out_does_not_reach_a_later_volume() {
    let (cluster, [uri, _]) = start_cluster(&["--set=gateway.tcp_timeout=3s"]);
    let _lost_stream = open_partitioned_connection(cluster.get_tcp_address("gateway-0"), "vm");
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    cluster.run(&["volume", "delete", "vm", "--yes", "--force"]);
    cluster.create_volume("vm", 16 * MIB);
    Guest::assert_refused(&NbdUri { export: "vm".into(), ..uri }, "this client is fenced");
}

#[test]
fn named_client_does_not_reach_its_successor_on_another_gateway() {
    let (cluster, uris) = start_cluster(&[]);
    let first = Guest::start(&set_client_name(&uris[0], "first"));
    first.write_block(1);
    cluster.kill(&["gateway-0"]);
    cluster.run(&["volume", "takeover", "vm", "--gateway", "gateway-1"]);
    let second = Guest::start(&set_client_name(&uris[1], "second"));
    second.write_block(2);
    let uri = set_client_name(&uris[1], "first");
    let output = Guest::try_start(&uri, |command| command.arg("--read-only")).err();
    assert!(output.expect("the reader started").contains("this client is fenced"));
    second.verify_block(2);
}

#[test]
fn multi_conn_applies_only_to_read_only_exports() {
    let (_cluster, [uri, _]) = start_cluster(&["--set=gateway.tcp_multi_conn=true"]);
    let anonymous_uri = NbdUri { export: "vm".into(), ..uri.clone() };
    for (uri, expected) in [(&anonymous_uri, true), (&uri, false)] {
        let output = run_program("nbdinfo", &["--json", "--no-content", &uri.to_string()]);
        let export = &serde_json::from_str::<serde_json::Value>(&output).unwrap()["exports"][0];
        assert_eq!(export["is_read_only"], expected);
        assert_eq!(export["can_multi_conn"], expected);
    }
    let guest = Guest::start(&uri);
    Guest::assert_read_only(&uri);
    guest.write_block(1);
}

/// `volume delete`, `force-promote` and `resolve` share this check.
#[test]
fn suspended_writer_counts_as_a_client() {
    let (cluster, [uri, _]) = start_cluster(&[]);
    Guest::start(&uri).write_block(1);
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    let delete = std::panic::AssertUnwindSafe(|| cluster.run(&["volume", "delete", "vm", "--yes"]));
    assert!(std::panic::catch_unwind(delete).is_err(), "the check ignored a suspended writer");
    let error = cluster.run_failing(&["volume", "delete", "vm", "--yes"]);
    assert!(error.contains("has a client on gateway-0"), "{error}");
    let output = cluster.get_scratch_path("output.raw");
    cluster.assert_refused(&["volume", "export", "vm", "--output", &output], "is attached at");
}

#[test]
fn stored_anonymous_writer_outlasts_a_reader_of_its_host() {
    let (cluster, [uri, _]) = start_cluster(&[]);
    let (etcd, name) = (cluster.connect_etcd(), "vm".parse().unwrap());
    let add_writer = |record: &mut VolumeRecord| {
        let text = concat!(
            r#"{"entries":[{"id":7,"gateway":"gateway-0","client":{"Network":{"address":"#,
            r#""127.0.0.1","certificate":null}},"access":"ReadWrite","state":"Active"}],"#,
            r#""is_shared":false}"#
        );
        record.attachments = serde_json::from_str(text).unwrap();
        Ok::<_, mirrorvol_metadata::Error>(())
    };
    Disk::block_on(etcd.update_record(&name, add_writer)).unwrap();
    let uri = NbdUri { export: "vm".into(), ..uri };
    run_program("qemu-img", &["info", &uri.to_string()]);
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    let guest = Guest::start(&uri);
    guest.write_block(1);
    guest.disconnect();
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    Guest::assert_read_only(&uri);
}

#[test]
fn interrupted_export_over_tcp_leaves_no_client() {
    let (cluster, [uri, _]) = start_cluster(&[]);
    let disk = cluster.attach("vm");
    disk.write(0..8 * MIB);
    cluster.detach("vm", disk);
    // The limit keeps the export running until the signal arrives.
    cluster.run(&["volume", "limits", "vm", "--bandwidth=1KiB"]);
    let (output, gateway_uri) = (cluster.get_scratch_path("output.raw"), uri.to_string());
    let arguments = ["volume", "export", "vm", "--output", &output, "--gateway-uri", &gateway_uri];
    let mut export = cluster.build_command(&arguments).stderr(Stdio::null()).spawn().unwrap();
    wait_until("the export has written data", || {
        let parent = std::path::Path::new(&output).parent().unwrap();
        let mut files = std::fs::read_dir(parent).unwrap().flatten();
        files.any(|it| it.metadata().is_ok_and(|it| it.len() == 16 * MIB)).then_some(()).ok_or(())
    });
    kill_process(Pid::from_child(&export), Signal::INT).unwrap();
    assert_eq!(export.wait().unwrap().code(), Some(1));
    wait_until("the volume is deleted", || {
        cluster.run_command(&["volume", "delete", "vm", "--yes"])
    });
}

#[test]
fn named_reader_that_was_reset_neither_fences_the_writer_nor_reaches_a_later_volume() {
    let (cluster, [uri, _]) = start_cluster(&[]);
    let wait_for_release =
        || cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    let job_uri = set_client_name(&uri, "job");
    drop((Guest::start(&uri), Guest::start_reader(&job_uri)));
    wait_for_release();
    let job = Guest::start_reader(&job_uri);
    Guest::start(&uri).write_block(1);
    drop(job);
    wait_for_release();
    cluster.run(&["volume", "delete", "vm", "--yes", "--force"]);
    cluster.create_volume("vm", 16 * MIB);
    Guest::assert_refused(&job_uri, "this client is fenced");
}

#[test]
fn anonymous_reader_that_was_reset_does_not_reach_a_later_volume() {
    let (cluster, [uri, _]) = start_cluster(&[]);
    let uri = NbdUri { export: "vm".into(), ..uri };
    Guest::start_reader(&uri).verify_block(0);
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    cluster.run(&["volume", "delete", "vm", "--yes", "--force"]);
    cluster.create_volume("vm", 16 * MIB);
    let reader = Guest::try_start(&uri, |command| command.arg("--read-only"));
    assert!(reader.is_err(), "the anonymous reader reached a later volume");
}

#[test]
fn anonymous_reader_that_disconnected_leaves_no_fence_for_a_later_volume() {
    let (cluster, [uri, _]) = start_cluster(&[]);
    let uri = NbdUri { export: "vm".into(), ..uri };
    Guest::start_reader(&uri).disconnect();
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    cluster.run(&["volume", "delete", "vm", "--yes"]);
    cluster.create_volume("vm", 16 * MIB);
    Guest::start_reader(&uri).verify_block(0);
}

#[test]
fn interrupted_named_reader_does_not_reach_a_later_volume_after_another_has_disconnected() {
    let (cluster, [uri, _]) = start_cluster(&[]);
    let wait_for_release =
        || cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    let wait_for_sole_attachment =
        || cluster.wait_for_status("vm", "has one attachment", |it| it.attachments.len() == 1);
    let job_uri = set_client_name(&uri, "job");
    // A named client gets a read-only attachment only while the volume has a writer.
    let writer = Guest::start(&uri);
    Guest::start_reader(&job_uri).verify_block(0);
    wait_for_sole_attachment();
    Guest::start_reader(&job_uri).disconnect();
    wait_for_sole_attachment();
    writer.disconnect();
    wait_for_release();
    cluster.run(&["volume", "delete", "vm", "--yes", "--force"]);
    cluster.create_volume("vm", 16 * MIB);
    let reader = Guest::try_start(&job_uri, |command| command.arg("--read-only"));
    assert!(reader.is_err(), "the interrupted reader reached a later volume");
}

#[test]
#[should_panic(expected = "the later volume fences anonymous clients")]
fn interrupted_anonymous_reader_that_disconnected_leaves_no_fence_for_a_later_volume() {
    let (cluster, [uri, _]) = start_cluster(&[]);
    let uri = NbdUri { export: "vm".into(), ..uri };
    let interrupted = Guest::start_reader(&uri);
    interrupted.verify_block(0);
    cluster.restart_tcp_gateway("gateway-0");
    interrupted.verify_block(0);
    interrupted.disconnect();
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    cluster.run(&["volume", "delete", "vm", "--yes"]);
    cluster.create_volume("vm", 16 * MIB);
    let reader = Guest::try_start(&uri, |command| command.arg("--read-only"));
    let is_fenced = reader.as_ref().is_err_and(|output| output.contains("this client is fenced"));
    assert!(!is_fenced, "the later volume fences anonymous clients");
    reader.unwrap().verify_block(0);
}

#[test]
fn named_reader_whose_reconnect_was_refused_does_not_reach_a_later_volume() {
    let (cluster, uris) = start_cluster(&[]);
    let source = Guest::start(&uris[1]);
    let reader = Guest::start_reader(&set_client_name(&uris[1], "job"));
    cluster.run(&["volume", "migration", "vm", "--gateway", "gateway-0"]);
    let destination = Guest::start(&set_client_name(&uris[0], "destination"));
    destination.write_block(1);
    source.disconnect();
    drop(reader);
    cluster.wait_for_status("vm", "has one attachment and the owner gateway-0", |status| {
        status.attachments.len() == 1
            && status.owner.as_ref().is_some_and(|owner| owner.as_str() == "gateway-0")
    });
    destination.write_block(2);

    let job_uri = set_client_name(&uris[0], "job");
    let (directory, moved_directory) =
        (get_state_directory(&cluster, "gateway-0"), cluster.get_scratch_path("state"));
    std::fs::rename(&directory, &moved_directory).unwrap();
    Guest::assert_refused(&job_uri, "cannot save this client in its state_dir");
    std::fs::rename(&moved_directory, &directory).unwrap();
    destination.disconnect();
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    cluster.run(&["volume", "delete", "vm", "--yes", "--force"]);
    cluster.create_volume("vm", 16 * MIB);
    let reader = Guest::try_start(&job_uri, |command| command.arg("--read-only"));
    assert!(reader.is_err(), "the refused reader reached a later volume");
}

#[test]
fn migration_permit_gives_one_client_name_no_second_writable_connection() {
    let (cluster, uris) = start_cluster(&[]);
    let source = Guest::start(&uris[0]);
    cluster.run(&["volume", "migration", "vm", "--gateway", "gateway-1"]);
    Guest::assert_refused(&uris[1], "this client name is in use through gateway gateway-0");
    source.write_block(1);
    Guest::start(&set_client_name(&uris[1], "destination")).write_block(2);
}

#[test]
fn writer_resumes_beside_a_permitted_writer_until_that_permit_ends() {
    let (cluster, uris) = start_cluster(&[]);
    let migration = ["volume", "migration", "vm", "--gateway", "gateway-1"];
    for (command, other_uri) in [(&migration[..], &uris[1]), (&["volume", "share", "vm"], &uris[0])]
    {
        let uri = set_client_name(&uris[0], command[1]);
        let mut guest = Guest::start(&uri);
        cluster.run(command);
        let other = Guest::start(&set_client_name(other_uri, "other"));
        let suspend_guest = |guest| {
            drop(guest);
            cluster.wait_for_status("vm", "has one attachment", |it| it.attachments.len() == 1);
        };
        suspend_guest(guest);
        guest = Guest::start(&uri);
        guest.write_block(1);
        suspend_guest(guest);
        if command == migration {
            crate::attachments_migration::revoke_keeping(&cluster, "other");
        } else {
            cluster.run(&["volume", "share", "vm", "--revoke"]);
        }
        other.write_block(2);
        other.disconnect();
        cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
        Guest::assert_refused(&uri, "this client is fenced");
    }
}

#[test]
fn suspended_writer_resumes_after_clients_that_sent_no_write() {
    let (cluster, uris) = start_cluster(&[]);
    let wait_for_release =
        || cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    let tool_uris = [
        cluster.get_uri("gateway-0", "vm"),
        cluster.get_uri("gateway-1", "vm"),
        set_client_name(&uris[0], "tool"),
        NbdUri { export: "vm".into(), ..uris[1].clone() },
    ];
    Guest::start(&uris[0]).write_block(1);
    for tool_uri in &tool_uris {
        wait_for_release();
        run_program("qemu-img", &["info", &tool_uri.to_string()]);
        wait_for_release();
        Guest::start(&uris[0]).write_block(2);
    }
}

#[test]
fn suspended_writer_stays_fenced_after_a_write_or_a_detach() {
    let (cluster, [uri, _]) = start_cluster(&[]);
    let wait_for_release =
        || cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
    let get_tool_uri = |client_name| set_client_name(&uri, &format!("tool-{client_name}"));
    let check_fence = |client_name, interfere: &dyn Fn(Guest, &str) -> Guest| {
        let writer_uri = set_client_name(&uri, client_name);
        Guest::start(&writer_uri).write_block(1);
        let suspended = wait_for_release().fenced_clients.into_iter().find(|it| it.is_suspended);
        interfere(Guest::start(&get_tool_uri(client_name)), &suspended.unwrap().id).disconnect();
        wait_for_release();
        Guest::assert_refused(&writer_uri, "this client is fenced");
    };
    check_fence("before-hangup", &|tool, _| {
        tool.write_block(2);
        drop(tool);
        Guest::start(&get_tool_uri("before-hangup"))
    });
    check_fence("before-restart", &|tool, _| {
        tool.write_block(2);
        cluster.restart_tcp_gateway("gateway-0");
        tool.verify_block(2);
        tool
    });
    check_fence("before-detach", &|tool, id| {
        cluster.run(&["volume", "detach", "vm", "--attachment", id]);
        tool
    });
    check_fence("before-sharing", &|tool, _| {
        cluster.run(&["volume", "share", "vm"]);
        let other = Guest::start(&set_client_name(&uri, "other"));
        other.write_block(2);
        other.disconnect();
        tool
    });
}
