//! A guest keeps the write access of its attachment's socket while it reconnects, and an upgrade gives
//! none to a fenced process.

use std::fs;

use serde_json::json;

use crate::{
    attachments_rebuild::{get_state_directory, start_tcp_cluster},
    attachments_revocation::{
        ClientKind, FIRST_BYTE, STALE_BYTE, SUCCESSOR_BYTE, Writer, assert_first_block,
    },
    harness::{Guest, wait_until},
};

#[test]
fn second_process_only_reads_until_the_interrupted_guest_has_exited() {
    let cluster = start_tcp_cluster();
    let Writer { guest, uri, .. } = Writer::start_with_volume(&cluster, "disk", ClientKind::Unix);
    // QEMU reconnects only for a request.
    cluster.restart_gateway("gateway-0");
    let reader =
        wait_until("a reader starts", || Guest::try_start(&uri, |it| it.arg("--read-only")));
    reader.verify_block(FIRST_BYTE);
    reader.disconnect();
    Guest::assert_read_only(&uri);
    guest.write_block(SUCCESSOR_BYTE);

    cluster.kill(&["gateway-0"]);
    cluster.start_processes(&["gateway-0"]);
    Guest::assert_read_only(&uri);
    drop(guest);
    let successor = wait_until("a successor starts", || Guest::try_start(&uri, |it| it));
    successor.verify_block(SUCCESSOR_BYTE);
    successor.write_block(FIRST_BYTE);
}

#[test]
fn process_that_format_4_has_fenced_stays_refused() {
    let cluster = start_tcp_cluster();
    let writer = Writer::start_with_volume(&cluster, "disk", ClientKind::ByName);
    cluster.stop(&["gateway-0"]);
    writer.detach_guest(&cluster);
    writer.guest.start_write(STALE_BYTE);

    // Format 4 has this file instead of the host's table.
    let table_path = cluster.get_host_table_path();
    let binding = fs::read_dir(table_path.join("disk")).unwrap().next().unwrap().unwrap();
    let file_name = binding.file_name().into_string().unwrap();
    let fields = Vec::from_iter(file_name.split('.'));
    let [pid, start_ticks] = [1, 2].map(|index| fields[index].parse::<u64>().unwrap());
    let process = json!({"boot_id": fields[0], "pid": pid, "start_ticks": start_ticks});
    let entry = json!({"id": 7, "client": {"Process": process}, "state": "Fenced"});
    let saved = json!({"clients": {"attachments": {"entries": [entry]}}});
    let path = get_state_directory(&cluster, "gateway-0").join("disk.clients");
    fs::write(path, saved.to_string()).unwrap();
    fs::remove_dir_all(table_path).unwrap();

    cluster.start_processes(&["gateway-0"]);
    writer.assert_locked_out(&cluster);
    assert_first_block(&cluster, "disk", FIRST_BYTE);
}
