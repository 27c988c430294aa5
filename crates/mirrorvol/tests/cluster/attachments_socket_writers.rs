//! A guest keeps the write access of its attachment's socket while it reconnects.

use crate::{
    attachments_rebuild::start_tcp_cluster,
    attachments_revocation::{ClientKind, FIRST_BYTE, SUCCESSOR_BYTE, Writer},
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
