//! `volume attach` gives a guest a socket that reaches one volume and nothing else.

use std::path::Path;

use mirrorvol_api::AttachmentStatus;
use mirrorvol_bench::client::{Address, NbdUri};
use serde_json::Value;

use crate::{
    harness::{Guest, MIB, TestCluster, run_program, wait_until},
    metadata_loss::{back_up_etcd, rebuild_metadata},
};

impl TestCluster {
    /// Returns the attachment's id and URI.
    #[track_caller]
    pub fn create_attachment(
        &self,
        volume: &str,
        gateway: &str,
        options: &[&str],
    ) -> (String, NbdUri) {
        let arguments = [&["volume", "attach", volume, "--gateway", gateway], options].concat();
        let attachment: AttachmentStatus = self.query_json(&arguments).unwrap();
        (attachment.id, attachment.uri.unwrap().parse().unwrap())
    }

    /// Like `create_attachment`, for the gateway's TCP address.
    #[track_caller]
    pub fn create_tcp_attachment(
        &self,
        volume: &str,
        gateway: &str,
        options: &[&str],
    ) -> (String, NbdUri) {
        self.create_attachment(volume, gateway, &[&["--protocol=nbd-tcp"], options].concat())
    }
}

pub fn get_socket(uri: &NbdUri) -> &Path {
    let Address::Unix(path) = &uri.address else { panic!("{uri} names no Unix socket") };
    path
}

fn wait_for_removal(uri: &NbdUri) {
    wait_until("the socket is removed", || (!get_socket(uri).exists()).then_some(()).ok_or(uri));
}

#[test]
fn attachment_reaches_only_its_volume_and_only_until_it_is_detached() {
    let cluster = TestCluster::start_for_guests();
    cluster.create_volume("other", MIB);
    let (id, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let (_, other_uri) = cluster.create_attachment("other", "gateway-0", &[]);
    let list = run_program("nbdinfo", &["--json", "--list", &uri.to_string()]);
    let exports = serde_json::from_str::<Value>(&list).unwrap()["exports"].take();
    assert_eq!(
        (exports.as_array().unwrap().len(), &exports[0]["export-size"]),
        (1, &(16 * MIB).into())
    );
    for export in ["other", "vm", &other_uri.export] {
        Guest::assert_refused(
            &NbdUri::from_socket(get_socket(&uri), export),
            "has only the export",
        );
    }
    Guest::assert_refused(&cluster.get_uri("gateway-0", &uri.export), "does not exist");

    let guest = Guest::start(&uri);
    guest.write_block(1);
    cluster.run(&["volume", "detach", "vm", "--attachment", &id]);
    guest.start_write(2);
    wait_for_removal(&uri);
    Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1).verify_block(1);
    guest.assert_request_waits();
}

#[test]
fn attachment_excludes_other_writers_and_deletion_even_while_its_gateway_is_down() {
    let cluster = TestCluster::start_for_guests();
    let (id, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    cluster.assert_refused(&["volume", "attach", "vm", "--gateway=gateway-0"], "already writes");
    cluster.assert_refused(&["volume", "detach", "vm", "--attachment=1"], "has no attachment");
    cluster.assert_refused(&["volume", "detach", "vm", "--attachment="], "invalid attachment id");
    let (_, read_only_uri) = cluster.create_attachment("vm", "gateway-0", &["--read-only"]);
    for uri in [&read_only_uri, &cluster.get_uri("gateway-0", "vm")] {
        Guest::assert_read_only(uri);
    }
    let guest = Guest::start(&uri);
    guest.write_block(1);

    cluster.stop(&["gateway-0"]);
    guest.start_write(2);
    cluster.assert_refused(&["volume", "attach", "vm", "--gateway=gateway-0"], "is not running");
    cluster.assert_refused(&["volume", "attach", "vm", "--gateway=gateway-1"], &id);
    cluster.assert_refused(&["volume", "delete", "vm", "--yes"], &id);
    Guest::assert_refused(&cluster.get_uri("gateway-1", "vm"), "in use through gateway gateway-0");
    cluster.stop(&["controller"]);
    cluster.start_processes(&["gateway-0"]);
    let reader = Guest::try_start(&read_only_uri, |command| command.arg("--read-only")).unwrap();
    guest.finish_request();
    reader.verify_block(2);
}

#[test]
fn second_guest_on_one_socket_writes_only_if_the_volume_is_shared() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let guest = Guest::start(&uri);
    guest.write_block(1);
    Guest::assert_read_only(&uri);
    cluster.run(&["volume", "share", "vm"]);
    Guest::start(&uri).write_block(2);
    guest.verify_block(2);
}

#[test]
fn guest_restarts_on_its_attachment_while_etcd_is_down() {
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let guest = Guest::start(&uri);
    guest.write_block(1);
    cluster.kill(&["etcd"]);
    drop(guest);
    let guest = Guest::start(&uri);
    guest.verify_block(1);
    guest.write_block(2);
}

#[test]
fn live_migration_moves_a_volume_between_two_attachments() {
    let cluster = TestCluster::start_for_guests();
    let (source_id, source_uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let source = Guest::start(&source_uri);
    let destination = Guest::start(&cluster.create_attachment("vm", "gateway-1", &["--migrate"]).1);
    // A failed migration returns to the source, so the volume moves in both directions.
    source.write_block(1);
    destination.verify_block(1);
    source.write_block(2);

    // The destination has sent no request yet, so the source's gateway is still the owner.
    cluster.run(&["volume", "detach", "vm", "--attachment", &source_id]);
    source.start_write(3);
    wait_for_removal(&source_uri);
    destination.verify_block(2);
    destination.write_block(4);
    source.assert_request_waits();
}

#[test]
fn backup_of_etcd_does_not_revive_an_attachment_that_was_detached_since() {
    let cluster = TestCluster::start_for_guests();
    let former = Guest::start(&cluster.create_attachment("vm", "gateway-0", &[]).1);
    let backup = back_up_etcd(&cluster, "etcd-0");
    cluster.run(&["volume", "detach", "vm"]);
    former.start_write(1);
    let (id, uri) = cluster.create_attachment("vm", "gateway-1", &[]);
    let successor = Guest::start(&uri);
    successor.write_block(2);
    cluster.kill(&["gateway"]);
    rebuild_metadata(&cluster, Some(&backup));
    cluster.start_processes(&["gateway"]);
    let attachments = cluster.get_status("vm").attachments;
    assert_eq!(Vec::from_iter(attachments.iter().map(|it| &it.id)), [&id]);
    successor.verify_block(2);
    former.assert_request_waits();
}

#[test]
fn attach_with_an_id_can_be_repeated_and_restores_an_ended_attachment() {
    let cluster = TestCluster::start_for_guests();
    let attachment = cluster.create_attachment("vm", "gateway-0", &["--id=abc"]);
    let guest = Guest::start(&attachment.1);
    guest.write_block(1);
    assert_eq!(cluster.create_attachment("vm", "gateway-0", &["--id=abc"]), attachment);
    let other = ["volume", "attach", "vm", "--gateway=gateway-0", "--id=abc", "--read-only"];
    cluster.assert_refused(&other, "already has");
    cluster.run(&["volume", "detach", "vm"]);
    guest.start_write(2);
    assert_eq!(cluster.create_attachment("vm", "gateway-0", &["--id=abc"]), attachment);
    guest.finish_request();
}

#[test]
fn attach_that_cannot_be_served_is_refused_and_leaves_no_attachment() {
    let cluster = TestCluster::start_for_guests();
    cluster.run(&["snapshot", "create", "vm@daily"]);
    for target in ["vm", "vm@daily"] {
        for (options, expected) in [
            ("--protocol=nbd-tcp", "nbd_address"),
            ("--protocol=nbd-tcp --owner=7", "owner_uid applies only to nbd-unix"),
            ("--certificate=guest", "certificate applies only to nbd-tcp"),
            ("--protocol=iscsi", "vhost-user, nbd-unix, nbd-tcp"),
            ("--protocol=vhost-user --certificate=guest", "certificate applies only to nbd-tcp"),
            ("--id=+1", "invalid attachment id"),
        ] {
            let command = format!("volume attach {target} --gateway=gateway-0 {options}");
            cluster.assert_refused(&Vec::from_iter(command.split(' ')), expected);
        }
    }
    assert_eq!(cluster.get_status("vm").attachments, []);
    cluster.assert_refused(&["volume", "detach", "vm@daily"], "no such attachment");

    cluster.stop(&["gateway-0"]);
    let token = cluster.read_token("operator/admin");
    let url =
        format!("{}/v1/volumes/vm/attachments", cluster.read_manifest_field("controller-0", "url"));
    let headers =
        [format!("Authorization: Bearer {token}"), "Content-Type: application/json".into()];
    let body = r#"{"gateway": "gateway-0"}"#;
    let response =
        run_program("curl", &["-si", "-H", &headers[0], "-H", &headers[1], "-d", body, &url]);
    assert!(response.starts_with("HTTP/1.1 503"), "{response}");
}
