//! Uploads and request targets that a controller must refuse, and survive.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use mirrorvol_api::RevertState;
use serde_json::Value;

use super::{Api, Request};
use crate::{
    backups::Shell,
    harness::{MIB, TIMEOUT, TestCluster, Topology, scenario::assert_contains},
};

/// Sends the header of an import of `length_bytes`, with `extra_header` and without `Content-Type`.
fn start_upload(api: &Api, length_bytes: usize, extra_header: &str) -> TcpStream {
    let mut stream = TcpStream::connect(api.url.trim_start_matches("http://")).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    let header = format!(
        "PUT /v1/volumes/copy/backup HTTP/1.1\r\nHost: controller\r\nAuthorization: Bearer {}\r\n\
         Connection: close\r\n{extra_header}Content-Length: {length_bytes}\r\n\r\n",
        api.token
    );
    stream.write_all(header.as_bytes()).unwrap();
    stream
}

fn read_response(mut stream: TcpStream) -> String {
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn upload_with_a_key_is_refused_before_its_body_arrives() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, "controller-0");
    let header = format!("Idempotency-Key: {}key-1\r\n", api.read_key_prefix());
    let response = read_response(start_upload(&api, 1 << 40, &header));
    assert_contains(&response, "takes no Idempotency-Key");
    assert_eq!(api.query("/v1/volumes/copy")["code"], "not_found");
}

#[test]
fn full_backup_for_the_id_of_a_deleted_volume_creates_none() {
    let cluster = TestCluster::start(Topology::default());
    let api = Api::new(&cluster, "controller-0");
    cluster.create_volume("copy", MIB);
    let header = format!("If-Match: \"{}\"\r\n", cluster.get_status("copy").id);
    let backup = Shell(&cluster).run_script(
        "mirrorvol snapshot create copy@monday >&2; mirrorvol backup export copy@monday --output -
        mirrorvol volume delete copy --force --yes >&2",
    );
    let mut stream = start_upload(&api, backup.len(), &header);
    stream.write_all(&backup).unwrap();
    assert_contains(&read_response(stream), "precondition_failed");
    assert_eq!(api.query("/v1/volumes/copy")["code"], "not_found");
}

#[test]
fn target_that_is_too_long_with_the_name_of_its_volume_is_refused() {
    let cluster = TestCluster::start(Topology::default());
    let (api, name) = (Api::new(&cluster, "controller-0"), "v".repeat(63));
    cluster.create_volume(&name, MIB);
    let target = format!("/v1/volumes/id:{}?padding=", cluster.get_status(&name).id);
    let mut stream = TcpStream::connect(api.url.trim_start_matches("http://")).unwrap();
    let request = format!(
        "GET {target:a<65500} HTTP/1.1\r\nAuthorization: Bearer {}\r\nConnection: close\r\n\r\n",
        api.token
    );
    stream.write_all(request.as_bytes()).unwrap();
    // The server may apply its own limit on a header first.
    let mut status_line = [0; 10];
    stream.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 4");
    assert_eq!(api.send(&Request::new("GET", target, Value::Null)).status, 200);
}

#[test]
fn revocation_ends_and_undoes_a_running_import() {
    let cluster = TestCluster::start(Topology::default());
    let shell = Shell(&cluster);
    let delta = shell.run_script(
        "mirrorvol credentials issue --dir cluster/credentials --operator alice >&2
        mirrorvol volume create vm --size 4M >&2; mirrorvol snapshot create vm@monday >&2
        write vm 'write -P 1 0 2M'; mirrorvol snapshot create vm@tuesday >&2
        mirrorvol backup export vm@monday --output - | mirrorvol backup import copy --input - >&2
        mirrorvol backup export vm@tuesday --since monday --output -",
    );
    let api = Api::for_operator(&cluster, "controller-0", "alice");
    let mut stream = start_upload(&api, delta.len(), "");
    stream.write_all(&delta[..delta.len() - 1]).unwrap();
    let wait_for_state = |state| {
        cluster.wait_for_status("copy", "has the expected import state", |status| {
            status.revert.as_ref().is_some_and(|revert| revert.state == state)
        })
    };
    wait_for_state(RevertState::Importing);
    shell.run_script("mirrorvol credentials revoke --dir cluster/credentials operator/alice --yes");

    assert_contains(&read_response(stream), "revoked during the upload");
    wait_for_state(RevertState::Cancelled);
    assert_eq!(shell.list_snapshot_names("copy"), ["monday"]);
    shell.assert_same_images("copy", "vm@monday");
}
