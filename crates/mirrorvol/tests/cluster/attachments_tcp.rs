//! A TCP client reaches only the attachments of its certificate, and writes on one connection.

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    process::Stdio,
    time::Duration,
};

use mirrorvol_bench::client::{Address, Client, NbdUri};
use mirrorvol_core::{
    attachment::{Access, Attachment, Command, Principal},
    id::AttachmentId,
    record::VolumeRecord,
};
use mirrorvol_nbd::protocol::*;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use socket2::{SockFilter, SockRef};
use zerocopy::IntoBytes;

use crate::{
    attachments_rebuild::get_state_directory,
    harness::{Disk, Guest, MIB, TestCluster, Topology, run_program, wait_until},
    metadata_loss::rebuild_metadata,
    raw_nbd::{LOOPBACK_TCP_OPTION, RawClient},
};

const NO_ATTACHMENT: &str = "this client has no such attachment";

/// Returns a cluster with two gateways and the volume `vm`.
fn start_cluster(options: &[&str]) -> TestCluster {
    let topology = Topology { gateways: 2, ..Topology::default() };
    let options = [&[LOOPBACK_TCP_OPTION], options].concat();
    let cluster = TestCluster::start_with_options(topology, &options);
    cluster.create_volume("vm", 16 * MIB);
    cluster
}

/// Attaches `vm` to `gateway-0`.
fn attach_volume(cluster: &TestCluster, options: &[&str]) -> NbdUri {
    cluster.create_tcp_attachment("vm", "gateway-0", options).1
}

fn build_uri(cluster: &TestCluster, gateway: &str, export: &str) -> NbdUri {
    NbdUri {
        address: Address::Tcp(cluster.get_tcp_address(gateway).to_string()),
        export: export.into(),
    }
}

fn wait_for_release(cluster: &TestCluster) {
    cluster.wait_for_status("vm", "is released", |status| status.owner.is_none());
}

#[track_caller]
fn assert_detached(uri: &NbdUri) {
    let output = Guest::try_start(uri, |command| command.arg("--read-only")).err();
    let output = output.unwrap_or_else(|| panic!("{uri} is served"));
    assert!(output.contains(NO_ATTACHMENT), "{output}");
}

fn list_exports(uri: &NbdUri) -> Vec<String> {
    let list = run_program("nbdinfo", &["--json", "--list", &uri.to_string()]);
    let exports = serde_json::from_str::<Value>(&list).unwrap()["exports"].take();
    exports
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["export-name"].as_str().unwrap().into())
        .collect()
}

fn open_connection(address: SocketAddr, export: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).unwrap();
    let flags = u32::from(FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES).to_be_bytes();
    let option = OptionHeader {
        magic: OPTION_MAGIC.into(),
        option: OPT_EXPORT_NAME.into(),
        length: (export.len() as u32).into(),
    };
    stream.write_all(&[&flags, option.as_bytes(), export.as_bytes()].concat()).unwrap();
    stream.read_exact(&mut [0; size_of::<Greeting>() + size_of::<ExportDetails>()]).unwrap();
    stream
}

/// Opens `export` on a connection whose client drops every later packet, as in a network partition.
fn open_partitioned_connection(address: SocketAddr, export: &str) -> TcpStream {
    /// The classic BPF instruction that returns a constant: here 0 bytes of each packet to keep.
    const BPF_RETURN: u16 = 6;
    let stream = open_connection(address, export);
    // A delayed acknowledgement would be sent in the partition, and count as an answer.
    SockRef::from(&stream).set_tcp_quickack(true).unwrap();
    SockRef::from(&stream).attach_filter(&[SockFilter::new(BPF_RETURN, 0, 0, 0)]).unwrap();
    stream
}

#[test]
fn plain_names_are_refused_with_the_command_that_attaches_them() {
    let cluster = start_cluster(&[]);
    cluster.run(&["snapshot", "create", "vm@daily"]);
    let guest = Guest::start(&attach_volume(&cluster, &[]));
    for (export, target) in [("vm", "vm"), ("vm/guest", "vm"), ("vm@daily", "vm@daily")] {
        let command =
            format!("`mirrorvol volume attach {target} --gateway gateway-0 --protocol nbd-tcp`");
        Guest::assert_refused(&build_uri(&cluster, "gateway-0", export), &command);
    }
    guest.write_block(1);
}

#[test]
fn converted_client_keeps_its_export_name_until_a_detach() {
    let cluster = start_cluster(&[]);
    let add_converted_client = |record: &mut VolumeRecord| {
        let principal = Principal::Certificate { name: None };
        let mut attachment =
            Attachment::new(AttachmentId(7), "gateway-0".parse()?, principal, Access::ReadWrite);
        attachment.alias = Some("guest".parse()?);
        *record =
            record.apply_command(&Command::Attach { attachment, is_migration: false }, true)?;
        record.membership.epoch = record.attachments.get_epoch();
        Ok::<_, anyhow::Error>(())
    };
    let (etcd, name) = (cluster.connect_etcd(), "vm".parse().unwrap());
    Disk::block_on(etcd.update_record(&name, add_converted_client)).unwrap();
    cluster.wait_for_status("vm", "is exported", |status| status.attachments[0].uri.is_some());
    let uri = build_uri(&cluster, "gateway-0", "vm/guest");
    assert_eq!(list_exports(&uri), ["vm/guest"]);
    Guest::start(&uri).write_block(1);
    assert_detached(&build_uri(&cluster, "gateway-0", "vm/other"));
    assert_detached(&build_uri(&cluster, "gateway-1", "vm/guest"));
    cluster.run(&["volume", "detach", "vm"]);
    wait_for_release(&cluster);
    assert_detached(&uri);
}

#[test]
fn certificate_reaches_and_lists_only_its_own_attachments() {
    for option in ["--set=gateway.nbd_tls=auto", "--set=gateway.nbd_tls=required"] {
        let cluster = start_cluster(&[option]);
        cluster.create_volume("other", MIB);
        cluster.run(&["snapshot", "create", "vm@daily"]);
        let tree = cluster.get_credentials_dir("");
        let tree = tree.to_str().unwrap();
        cluster.run(&[
            "credentials",
            "issue",
            "--dir",
            tree,
            "--nbd-client=first",
            "--nbd-client=second",
            "--nbd-client=third",
        ]);
        let build_tls_uri = |certificate: &str, export: &str| {
            let address = cluster.get_tcp_address("gateway-0").to_string();
            let credentials_dir = Some(cluster.get_credentials_dir(certificate));
            NbdUri { address: Address::Tls { address, credentials_dir }, export: export.into() }
        };
        let attach = |target, certificate| {
            cluster
                .create_tcp_attachment(target, "gateway-0", &["--certificate", certificate])
                .1
                .export
        };
        let first_exports = vec![attach("vm", "first"), attach("vm@daily", "first")];
        let second_exports = vec![attach("other", "second")];
        let unix_export = cluster.create_attachment("vm", "gateway-0", &["--read-only"]).1.export;
        let all_exports = [&first_exports[..], &second_exports, &[unix_export]].concat();
        let owners = [
            ("nbd-client/first", first_exports),
            ("nbd-client/second", second_exports),
            ("nbd-client/third", vec![]),
        ];
        for (certificate, mut own_exports) in owners {
            own_exports.sort();
            assert_eq!(list_exports(&build_tls_uri(certificate, "")), own_exports);
            for export in &all_exports {
                let uri = build_tls_uri(certificate, export);
                match own_exports.contains(export) {
                    true => Guest::start_reader(&uri).verify_block(0),
                    false => assert_detached(&uri),
                }
            }
        }
        Guest::start(&build_tls_uri("nbd-client/first", &all_exports[0])).write_block(1);
        let expected = if option.ends_with("auto") { NO_ATTACHMENT } else { "TLS" };
        Guest::assert_refused(&build_uri(&cluster, "gateway-0", &all_exports[0]), expected);
    }
}

#[test]
fn attachment_that_no_client_could_use_is_refused() {
    let attach = ["volume", "attach", "vm", "--gateway=gateway-0", "--protocol=nbd-tcp"];
    let cases = [
        (&[][..], None, "no nbd_address"),
        (&[LOOPBACK_TCP_OPTION, "--set=gateway.nbd_tls=required"], None, "requires TLS"),
        (
            &[LOOPBACK_TCP_OPTION, "--set=gateway.nbd_tls=disabled"],
            Some("--certificate=admin"),
            "nbd_tls is disabled",
        ),
    ];
    for (options, certificate, expected) in cases {
        let cluster = TestCluster::start_with_volume(options);
        cluster.assert_refused(&[&attach[..], certificate.as_slice()].concat(), expected);
        assert_eq!(cluster.get_status("vm").attachments, []);
    }
}

#[test]
fn displaced_client_is_refused_by_every_gateway() {
    for is_gateway_killed in [false, true] {
        let cluster = start_cluster(&[]);
        let uri = attach_volume(&cluster, &[]);
        let former = Guest::start(&uri);
        former.write_block(1);
        cluster.pause_all_threads("gateway-0");
        former.start_write(2);
        cluster.run(&["volume", "takeover", "vm", "--gateway", "gateway-1"]);
        let successor = Guest::start(&cluster.create_tcp_attachment("vm", "gateway-1", &[]).1);
        successor.write_block(3);
        match is_gateway_killed {
            true => cluster.restart_tcp_gateway("gateway-0"),
            false => cluster.resume(&["gateway-0"]),
        }
        cluster.wait_for_logged_refusal(&former, NO_ATTACHMENT, &uri.export);
        assert_detached(&build_uri(&cluster, "gateway-1", &uri.export));
        successor.verify_block(3);
        drop(successor);
        cluster.run(&["volume", "detach", "vm"]);
        cluster.wait_for_logged_refusal(&former, NO_ATTACHMENT, &uri.export);
        Guest::start(&attach_volume(&cluster, &[])).verify_block(3);
    }
}

#[test]
fn second_client_of_an_attachment_is_refused_until_the_first_has_left() {
    let cluster = start_cluster(&[]);
    let (uri, reader_uri) =
        (attach_volume(&cluster, &[]), attach_volume(&cluster, &["--read-only"]));
    let first = Guest::start(&uri);
    first.write_block(1);
    Guest::assert_refused(&uri, "another connection of this attachment");
    Guest::assert_read_only(&reader_uri);
    let readers = [(); 2].map(|()| Guest::start_reader(&reader_uri));
    first.write_block(2);
    readers[0].verify_block(2);
    drop(first);
    Guest::start(&uri).write_block(3);
    readers[1].verify_block(3);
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
    let cluster = start_cluster(options);
    let (uri, address) = (attach_volume(&cluster, &[]), cluster.get_tcp_address("gateway-0"));
    let mut lost_stream = open_partitioned_connection(address, &uri.export);
    let guest = wait_until("the client reconnects", || {
        let result = Guest::try_start(&uri, |command| command);
        result.inspect_err(|output| assert!(output.contains("another connection"), "{output}"))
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

/// The close is queued behind the unsent writes, so the former connection still answers probes.
#[test]
fn writer_that_reconnects_behind_its_own_backlog_gets_no_read_only_export() {
    let cluster = start_cluster(&[]);
    let uri = attach_volume(&cluster, &[]);
    let mut stream = open_connection(cluster.get_tcp_address("gateway-0"), &uri.export);
    cluster.pause(&["node-0-0", "node-1-0"]);
    stream.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    let header = RawClient::build_request(CMD_WRITE, 0, MIB, 1 << 18);
    while stream.write_all(&[header.as_bytes(), &[2; 1 << 18]].concat()).is_ok() {}
    drop(stream);
    let error = Disk::block_on(Client::connect(&uri, Duration::ZERO)).err();
    let error = error.expect("the former connection can still deliver writes").to_string();
    assert!(error.contains("another connection"), "{error}");
    cluster.resume(&["node-0-0", "node-1-0"]);
    wait_until("the client reconnects", || Guest::try_start(&uri, |command| command))
        .write_block(1);
}

#[test]
fn client_that_dies_with_an_unacknowledged_reply_keeps_its_attachment_until_a_detach() {
    let cluster = start_cluster(&["--set=gateway.tcp_timeout=3s"]);
    let (uri, address) = (attach_volume(&cluster, &[]), cluster.get_tcp_address("gateway-0"));
    let mut stream = open_partitioned_connection(address, &uri.export);
    stream.write_all(RawClient::build_request(CMD_READ, 0, 0, 4096).as_bytes()).unwrap();
    wait_for_release(&cluster);
    Guest::assert_read_only(&cluster.get_uri("gateway-0", "vm"));
    cluster.run(&["volume", "detach", "vm"]);
    Guest::start(&cluster.get_uri("gateway-0", "vm")).write_block(1);
    assert_detached(&uri);
}

#[test]
fn unconnected_writer_keeps_its_volume_until_a_detach() {
    for option in ["--set=gateway.tcp_multi_conn=false", "--set=gateway.tcp_multi_conn=true"] {
        let cluster = start_cluster(&[option]);
        let (uri, reader_uri) =
            (attach_volume(&cluster, &[]), attach_volume(&cluster, &["--read-only"]));
        let shared_uri = cluster.get_uri("gateway-0", "vm");
        Guest::start(&uri).write_block(1);
        wait_for_release(&cluster);
        for tool_uri in [&shared_uri, &reader_uri] {
            run_program("qemu-img", &["info", &tool_uri.to_string()]);
        }
        Guest::assert_read_only(&shared_uri);
        Guest::assert_refused(
            &cluster.get_uri("gateway-1", "vm"),
            "in use through gateway gateway-0",
        );
        cluster
            .assert_refused(&["volume", "attach", "vm", "--gateway=gateway-0"], "already writes");
        cluster.assert_refused(&["volume", "delete", "vm", "--yes"], "gateway-0");
        let output = cluster.get_scratch_path("output.raw");
        cluster.assert_refused(&["volume", "export", "vm", "--output", &output], "is attached");
        let reader = Guest::start_reader(&reader_uri);
        Guest::start(&uri).write_block(2);
        reader.verify_block(2);
        cluster.run(&["volume", "detach", "vm"]);
        [&uri, &reader_uri].into_iter().for_each(assert_detached);
    }
}

#[test]
fn attachments_outlast_a_crash_of_their_gateway_and_a_loss_of_etcd_and_of_the_state_dir() {
    let cluster = start_cluster(&[]);
    let (detached_id, detached_uri) = cluster.create_tcp_attachment("vm", "gateway-0", &[]);
    let former = Guest::start(&detached_uri);
    cluster.run(&["volume", "detach", "vm", "--attachment", &detached_id]);
    former.start_write(9);
    let guest = Guest::start(&attach_volume(&cluster, &[]));
    let reader = Guest::start_reader(&attach_volume(&cluster, &["--read-only"]));
    guest.write_block(1);
    cluster.restart_tcp_gateway("gateway-0");
    Guest::assert_read_only(&cluster.get_uri("gateway-0", "vm"));
    guest.write_block(2);

    cluster.stop(&["gateway-0"]);
    fs::remove_dir_all(get_state_directory(&cluster, "gateway-0")).unwrap();
    rebuild_metadata(&cluster, None);
    cluster.start_processes(&["gateway-0"]);
    cluster.wait_for_logged_refusal(&former, NO_ATTACHMENT, &detached_uri.export);
    guest.verify_block(2);
    guest.write_block(3);
    reader.verify_block(3);
}

#[test]
fn no_client_reaches_a_later_volume_of_the_name_or_blocks_its_attachments() {
    let cluster = start_cluster(&["--set=gateway.tcp_timeout=3s"]);
    let (uri, reader_uri) =
        (attach_volume(&cluster, &[]), attach_volume(&cluster, &["--read-only"]));
    // These readers time out, are reset, disconnect, and stay connected across a restart.
    let _lost_stream =
        open_partitioned_connection(cluster.get_tcp_address("gateway-0"), &reader_uri.export);
    drop(Guest::start_reader(&reader_uri));
    Guest::start_reader(&reader_uri).disconnect();
    wait_for_release(&cluster);
    let (writer, reader) = (Guest::start(&uri), Guest::start_reader(&reader_uri));
    writer.write_block(1);
    cluster.restart_tcp_gateway("gateway-0");
    reader.verify_block(1);
    cluster.run(&["volume", "delete", "vm", "--yes", "--force"]);
    cluster.create_volume("vm", 16 * MIB);
    let later_uris = [attach_volume(&cluster, &[]), attach_volume(&cluster, &["--read-only"])];
    writer.start_write(2);
    cluster.wait_for_logged_refusal(&writer, NO_ATTACHMENT, &uri.export);
    reader.start_read(0);
    cluster.wait_for_logged_refusal(&reader, NO_ATTACHMENT, &reader_uri.export);
    later_uris.iter().for_each(|uri| Guest::start_reader(uri).verify_block(0));
}

#[test]
fn multi_conn_applies_only_to_read_only_exports() {
    let cluster = start_cluster(&["--set=gateway.tcp_multi_conn=true"]);
    let (uri, reader_uri) =
        (attach_volume(&cluster, &[]), attach_volume(&cluster, &["--read-only"]));
    for (uri, expected) in [(&reader_uri, true), (&uri, false)] {
        let output = run_program("nbdinfo", &["--json", "--no-content", &uri.to_string()]);
        let export = &serde_json::from_str::<Value>(&output).unwrap()["exports"][0];
        assert_eq!(export["is_read_only"], expected);
        assert_eq!(export["can_multi_conn"], expected);
    }
    let guest = Guest::start(&uri);
    Guest::assert_refused(&uri, "another connection");
    guest.write_block(1);
}

#[test]
fn interrupted_export_over_tcp_leaves_no_client() {
    let cluster = start_cluster(&[]);
    let disk = cluster.attach("vm");
    disk.write(0..8 * MIB);
    cluster.detach("vm", disk);
    // The limit keeps the export running until the signal arrives.
    cluster.run(&["volume", "limits", "vm", "--bandwidth=1KiB"]);
    let output = cluster.get_scratch_path("output.raw");
    let gateway_uri = format!("nbd://{}", cluster.get_tcp_address("gateway-0"));
    let arguments = [
        "volume",
        "export",
        "vm",
        "--output",
        &output,
        "--gateway=gateway-0",
        "--gateway-uri",
        &gateway_uri,
    ];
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
fn each_side_of_a_migration_reaches_only_its_own_gateway() {
    let cluster = start_cluster(&[]);
    let source_uri = attach_volume(&cluster, &[]);
    let source = Guest::start(&source_uri);
    let (_, destination_uri) = cluster.create_tcp_attachment("vm", "gateway-1", &["--migrate"]);
    assert_detached(&build_uri(&cluster, "gateway-1", &source_uri.export));
    assert_detached(&build_uri(&cluster, "gateway-0", &destination_uri.export));
    source.write_block(1);
    Guest::start(&destination_uri).write_block(2);
    source.verify_block(2);
}

#[test]
fn writer_resumes_beside_a_second_writer_until_the_migration_or_sharing_ends() {
    let cluster = start_cluster(&[]);
    let (_, kept_uri) = cluster.create_tcp_attachment("vm", "gateway-1", &[]);
    let kept = Guest::start(&kept_uri);
    for is_migration in [true, false] {
        let (id, uri) = if is_migration {
            cluster.create_tcp_attachment("vm", "gateway-0", &["--migrate"])
        } else {
            cluster.run(&["volume", "share", "vm"]);
            cluster.create_tcp_attachment("vm", "gateway-1", &[])
        };
        for byte in [1, 2] {
            Guest::start(&uri).write_block(byte);
            kept.verify_block(byte);
        }
        match is_migration {
            true => cluster.run(&["volume", "detach", "vm", "--attachment", &id]),
            false => cluster.run(&["volume", "share", "vm", "--revoke"]),
        };
        kept.write_block(3);
        assert_detached(&uri);
    }
}
