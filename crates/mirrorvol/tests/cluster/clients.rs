//! Standard NBD clients work over the Unix socket and TCP, and the gateway follows the protocol.

use std::{fs, io::Write, time::Duration};

use mirrorvol_bench::client::Client;

use mirrorvol_nbd::protocol::*;
use serde_json::Value;

use crate::{
    harness::{Disk, MIB, TestCluster, Topology, run_program},
    raw_nbd::{LOOPBACK_TCP_OPTION, RawClient},
};

/// The last block is incomplete.
const SIZE_BYTES: u64 = 16 * MIB + 1536;

/// Calls `test` with the URI of a new volume for each transport, then compares the replicas.
fn run_on_each_transport(test: impl Fn(&TestCluster, &str)) {
    let cluster = TestCluster::start_with_options(Topology::default(), &[LOOPBACK_TCP_OPTION]);
    cluster.create_volumes(&["unix", "tcp"], SIZE_BYTES).unwrap();
    test(&cluster, &cluster.get_uri("gateway-0", "unix").to_string());
    test(&cluster, &cluster.create_tcp_attachment("tcp", "gateway-0", &[]).1.to_string());
    cluster.assert_images_converge(&["unix", "tcp"]);
}

/// Writes an image of random and zero runs, whose lengths are multiples of 512 bytes.
pub fn write_random_image(path: &str, size_bytes: u64) {
    let mut content = vec![0; size_bytes as usize];
    let mut rest = content.as_mut_slice();
    while !rest.is_empty() {
        let run_bytes = (512 * fastrand::usize(1..1200)).min(rest.len());
        let run = rest.split_off_mut(..run_bytes).unwrap();
        if fastrand::bool() {
            fastrand::fill(run);
        }
    }
    fs::File::create(path).unwrap().write_all(&content).unwrap();
}

fn run_qemu_io(uri: &str, commands: &[&str]) {
    let mut arguments = vec!["--format=raw", "--discard=unmap", uri];
    arguments.extend(commands.iter().flat_map(|command| ["-c", command]));
    run_program("qemu-io", &arguments);
}

#[test]
fn qemu_img_converts_and_compares_images() {
    run_on_each_transport(|cluster, uri| {
        let [image, copy] = ["image.raw", "copy.qcow2"].map(|name| cluster.get_scratch_path(name));
        // The second image's zero runs must erase the first image's data.
        for _ in 0..2 {
            write_random_image(&image, SIZE_BYTES);
            run_program(
                "qemu-img",
                &["convert", "-n", "-W", "-f", "raw", "-O", "raw", &image, uri],
            );
            run_program("qemu-img", &["compare", "-f", "raw", "-F", "raw", &image, uri]);
        }
        run_program("qemu-img", &["convert", "-f", "raw", "-O", "qcow2", uri, &copy]);
        run_program("qemu-img", &["compare", "-f", "raw", "-F", "qcow2", &image, &copy]);
    });
}

#[test]
fn nbdcopy_copies_in_both_directions() {
    run_on_each_transport(|cluster, uri| {
        let [image, copy] = ["image.raw", "copy.raw"].map(|name| cluster.get_scratch_path(name));
        for option in ["--flush", "--allocated", "--request-size=4096", "--no-extents"] {
            write_random_image(&image, SIZE_BYTES);
            run_program("nbdcopy", &[option, &image, uri]);
            run_program("nbdcopy", &[option, uri, &copy]);
            assert!(fs::read(&image).unwrap() == fs::read(&copy).unwrap(), "{option} to {uri}");
        }
    });
}

#[test]
fn qemu_io_writes_trims_and_zeroes_parts_of_blocks() {
    run_on_each_transport(|_, uri| {
        let [write_end, read_end] =
            ["write", "read"].map(|verb| format!("{verb} -P 0x44 {} 512", SIZE_BYTES - 512));
        run_qemu_io(
            uri,
            &[
                "write -P 0x11 0 4M",
                "write -P 0x22 512 512",
                "write -f -P 0x33 4093 7",
                "write -z 8704 512",
                "write -z -u 12800 1M",
                "discard 2097664 1M",
                "write -z -u -n 3584k 4k",
                &write_end,
                "flush",
            ],
        );
        run_qemu_io(
            uri,
            &[
                "read -P 0x11 0 512",
                "read -P 0x22 512 512",
                "read -P 0x11 1024 3069",
                "read -P 0x33 4093 7",
                "read -P 0x11 4100 4604",
                "read -P 0 8704 512",
                "read -P 0x11 9216 3584",
                "read -P 0 12800 1M",
                "read -P 0x11 1061376 1036288",
                "read -P 0 2097664 1M",
                "read -P 0x11 3146240 523776",
                "read -P 0 3584k 4k",
                "read -P 0x11 3588k 508k",
                "read -P 0 4M 12M",
                &read_end,
            ],
        );
    });
}

#[test]
fn fio_verifies_concurrent_small_writes_and_trims() {
    run_on_each_transport(|_, uri| {
        // fio closes each connection without `NBD_CMD_DISC`.
        let uri = format!("--uri={uri}");
        let common =
            ["--name=job", "--ioengine=nbd", &uri, "--iodepth=32", "--verify_state_save=0"];
        let jobs: [&[&str]; 5] = [
            &["--rw=randwrite", "--bs=512", "--size=2M", "--verify=crc32c"],
            &["--rw=write", "--bs=512", "--size=1M", "--verify=crc32c", "--fsync=64"],
            &["--rw=randwrite", "--bsrange=512-300k", "--size=16M", "--verify=crc32c"],
            &["--rw=randtrim", "--bs=1536", "--size=3M"],
            &["--rw=read", "--bs=64k", "--size=3M", "--verify=pattern", "--verify_pattern=0x00"],
        ];
        for job in jobs {
            run_program("fio", &[&common, job].concat());
        }
    });
}

#[test]
fn nbdinfo_shows_capabilities_and_allocation() {
    run_on_each_transport(|_, uri| {
        let read_json =
            |arguments| serde_json::from_str::<Value>(&run_program("nbdinfo", arguments));
        let (list_arguments, map_arguments) = (["--json", "--list", uri], ["--json", "--map", uri]);
        let list = read_json(&list_arguments).unwrap();
        let expected_count = if uri.starts_with("nbd+unix") { 2 } else { 1 };
        assert_eq!(list["exports"].as_array().unwrap().len(), expected_count, "{list}");
        let export = &list["exports"][0];
        assert_eq!(export["export-size"], SIZE_BYTES);
        assert_eq!(export["block_size_maximum"], MAX_PAYLOAD_BYTES);
        assert_eq!(export["can_multi_conn"], uri.starts_with("nbd+unix"));
        assert_eq!(export["is_read_only"], false);
        for flag in ["can_flush", "can_fua", "can_trim", "can_zero", "can_fast_zero", "can_df"] {
            assert_eq!(export[flag], true, "{flag}");
        }

        run_qemu_io(uri, &["write 1M 3M", "discard 2M 1M"]);
        let map = read_json(&map_arguments).unwrap();
        let data_extents = map.as_array().unwrap().iter().filter(|extent| extent["type"] == 0);
        let data_extents: Vec<_> =
            data_extents.map(|it| (it["offset"].as_u64(), it["length"].as_u64())).collect();
        assert_eq!(data_extents, [(Some(MIB), Some(MIB)), (Some(3 * MIB), Some(MIB))]);
    });
}

#[test]
fn f13_unknown_option_is_consumed_and_negotiation_continues() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", SIZE_BYTES);
    for (option, offset) in [(OPT_GO, 512), (OPT_EXPORT_NAME, 8192)] {
        let mut client = RawClient::start_negotiation(&cluster);
        assert_eq!(client.call_option(0x7fff, &[0xa5; 1000]).0, REP_ERR_UNSUP);
        if option == OPT_GO {
            assert_eq!(client.call_go("vm").0, REP_ACK);
        } else {
            client.send_option(option, b"vm");
            assert_eq!(client.read_value::<ExportDetails>().size_bytes, SIZE_BYTES);
        }
        assert_eq!(client.call_command(CMD_WRITE, 0, offset, 512), 0);
        assert_eq!(client.read_data(offset - 512, 1024), [[0; 512], [0xee; 512]].concat());
    }
}

#[test]
fn longest_requests_work_and_disconnect_completes_outstanding_writes() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", 8 << 30);
    let (mut client, offset) = (RawClient::open_export(&cluster, "vm"), (4 << 30) - 512);
    assert_eq!(client.call_command(CMD_WRITE, CMD_FLAG_FUA, offset, MAX_PAYLOAD_BYTES), 0);
    assert!(client.read_data(offset, MAX_PAYLOAD_BYTES).iter().all(|&byte| byte == 0xee));
    assert_eq!(client.call_command(CMD_TRIM, 0, offset + 512, u32::MAX), 0);
    let data = client.read_data(offset, MAX_PAYLOAD_BYTES);
    assert!(data[..512] == [0xee; 512] && data[512..].iter().all(|&byte| byte == 0));

    client.send_request(CMD_WRITE, 0, 512, 512);
    client.send_bytes(&[0x77; 512]);
    client.send_request(CMD_DISC, 0, 0, 0);
    assert_eq!(client.read_value::<SimpleReplyHeader>().error, 0);
    client.assert_closed();
    assert_eq!(RawClient::open_export(&cluster, "vm").read_data(512, 512), [0x77; 512]);
}

/// A client resends such requests on a new connection, and may then overwrite their blocks.
#[test]
fn waiting_requests_of_a_closed_connection_never_take_effect() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", SIZE_BYTES);
    cluster.run(&["volume", "limits", "vm", "--iops=1"]);
    let [mut old_client, mut new_client] = [(); 2].map(|()| RawClient::open_export(&cluster, "vm"));
    // The limit holds the last write back for longer than the harness waits.
    (0..100).for_each(|_| old_client.send_request(CMD_TRIM, 0, MIB, 512));
    old_client.send_request(CMD_WRITE, 0, 0, 512);
    old_client.send_bytes(&[0x77; 512]);
    drop(old_client);
    assert_eq!(new_client.call_command(CMD_WRITE, 0, 0, 512), 0);
    cluster.run(&["volume", "limits", "vm", "--iops=unlimited"]);
    drop(new_client);
    cluster.wait_for_status("vm", "has no connection", |status| status.owner.is_none());
    assert_eq!(RawClient::open_export(&cluster, "vm").read_data(0, 512), [0xee; 512]);
}

#[test]
fn only_one_tcp_connection_of_a_client_writes_at_a_time() {
    let cluster = TestCluster::start_with_options(Topology::default(), &[LOOPBACK_TCP_OPTION]);
    cluster.create_volume("vm", SIZE_BYTES);
    let uri = cluster.create_tcp_attachment("vm", "gateway-0", &[]).1;
    Disk::block_on(async {
        let old_client = Client::connect(&uri, Duration::ZERO).await.unwrap();
        let error =
            Client::connect(&uri, Duration::ZERO).await.err().expect("two connections write");
        assert!(error.to_string().contains("another connection"), "{error}");
        old_client.write(0, vec![1; 512].into()).await.unwrap();
        old_client.disconnect().await;
        let new_client = Client::connect(&uri, Duration::ZERO).await.unwrap();
        assert_eq!(new_client.read(0, 512).await.unwrap(), vec![1; 512]);
    });
}

#[test]
fn go_succeeds_after_one_that_was_refused_for_a_deleted_bitmap() {
    let cluster = TestCluster::start_with_options(Topology::default(), &[]);
    cluster.create_volume("vm", SIZE_BYTES);
    cluster.run(&["snapshot", "create", "vm@old"]);
    cluster.run(&["snapshot", "create", "vm@new"]);
    let mut client = RawClient::start_negotiation(&cluster);
    let select_context = |client: &mut RawClient, context: &str| {
        let encode_string =
            |text: &str| [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat();
        let data = [encode_string("vm@new"), 1u32.to_be_bytes().into(), encode_string(context)];
        assert_eq!(client.call_option(OPT_SET_META_CONTEXT, &data.concat()).0, REP_ACK);
    };
    assert_eq!(client.call_option(OPT_STRUCTURED_REPLY, &[]).0, REP_ACK);
    select_context(&mut client, "qemu:dirty-bitmap:old");
    cluster.run(&["snapshot", "delete", "vm@old", "--yes"]);
    assert_eq!(client.call_go("vm@new").1, "snapshot old was deleted");
    select_context(&mut client, "base:allocation");
    assert_eq!(client.call_go("vm@new").0, REP_ACK);
}

#[test]
fn throttled_reader_does_not_starve_another_connection() {
    const READ_COUNT: u64 = 1000;
    let cluster = TestCluster::start_with_options(Topology::default(), &[]);
    cluster.create_volume("vm", SIZE_BYTES);
    cluster.run(&["volume", "limits", "vm", "--iops=20"]);
    let [mut reader, mut writer] = [(); 2].map(|()| RawClient::open_export(&cluster, "vm"));
    let request = RawClient::build_request(CMD_READ, 0, 0, 1);
    reader.send_bytes(&zerocopy::IntoBytes::as_bytes(&request).repeat(READ_COUNT as usize));
    let reply_bytes = size_of::<SimpleReplyHeader>() as u64 + 1;
    for _ in 0..20 {
        let start_bytes = reader.count_unread_bytes();
        assert_eq!(writer.call_command(CMD_WRITE, 0, 4096, 4096), 0);
        let read_count = (reader.count_unread_bytes() - start_bytes) / reply_bytes;
        assert!(read_count < READ_COUNT / 4, "{read_count} reads passed one waiting write");
    }
}
