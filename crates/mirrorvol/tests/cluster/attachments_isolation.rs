//! Guests that run as users of their own reach their own sockets, and cannot find the others.

use std::{
    fs::{self, Permissions},
    net::TcpListener,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    process::Command,
};

use crate::{
    attachments_explicit::get_socket,
    harness::{Guest, TestCluster},
};

#[test]
fn loopback_listener_requires_tls_from_other_users() {
    for host in ["127.0.0.1", "[::1]"] {
        // A machine may lack IPv6.
        if TcpListener::bind(format!("{host}:0")).is_err() {
            continue;
        }
        let cluster =
            TestCluster::start_with_volume(&[&format!("--set=gateway.nbd_address={host}:0")]);
        let uri = cluster.create_tcp_attachment("vm", "gateway-0", &["--read-only"]).1.to_string();
        for (uid, is_served) in [(60_000, false), (0, true)] {
            let mut command = Command::new("qemu-io");
            command.uid(uid).args(["-r", "-f", "raw", "-c", "read 0 4k", &uri]);
            let output = command.output().unwrap();
            assert_eq!(output.status.success(), is_served, "uid={uid}: {output:?}");
            assert_eq!(String::from_utf8_lossy(&output.stderr).contains("TLS"), !is_served);
        }
    }
}

#[test]
fn only_its_owner_can_use_an_attachment() {
    let cluster = TestCluster::start_for_guests();
    // Root may use every socket, so it runs the guests as an unprivileged user.
    let uid = Some(rustix::process::getuid().as_raw()).filter(|&uid| uid != 0).unwrap_or(60_000);
    // The test created this directory, and `local up` those below it.
    fs::set_permissions(cluster.get_scratch_path(""), Permissions::from_mode(0o711)).unwrap();
    for (owner_uid, is_served) in [(uid, true), (uid + 1, false)] {
        let (_, uri) =
            cluster.create_attachment("vm", "gateway-0", &["--owner", &owner_uid.to_string()]);
        // Other users may search the directories, and may not list them.
        for directory in get_socket(&uri).ancestors().skip(1).take(2) {
            let mode = fs::metadata(directory).unwrap().permissions().mode();
            assert_eq!(mode & 0o777, 0o711, "{directory:?}");
        }
        let result = Guest::try_start(&uri, |command| command.uid(uid)).map(|it| it.write_block(1));
        assert_eq!(result.is_ok(), is_served, "owner_uid={owner_uid}: {result:?}");
        cluster.run(&["volume", "detach", "vm"]);
    }
}

#[test]
fn socket_table_of_the_kernel_does_not_show_the_name_of_an_attachment() {
    let cluster = TestCluster::start_for_guests();
    let (id, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let guest = Guest::start(&uri);
    guest.write_block(1);
    let table = fs::read_to_string("/proc/net/unix").unwrap();
    assert!(table.contains(get_socket(&uri).parent().unwrap().to_str().unwrap()));
    assert!(!table.contains(&id));
}

/// AppArmor checks the path of the listener's `bind` call, and not the one that a client connects to.
#[test]
fn apparmor_rule_covers_the_path_to_which_the_socket_of_an_attachment_is_bound() {
    let rules = include_str!("../../../../packaging/apparmor/mirrorvol");
    let pattern = rules.lines().find_map(|line| line.strip_prefix("/run/mirrorvol/nbd.sock.d/*"));
    let suffix = pattern.unwrap().strip_suffix(" rw,").unwrap();
    let cluster = TestCluster::start_for_guests();
    let (_, uri) = cluster.create_attachment("vm", "gateway-0", &[]);
    let directory = get_socket(&uri).parent().unwrap().to_str().unwrap();
    let table = fs::read_to_string("/proc/net/unix").unwrap();
    let row = table.lines().find(|row| row.contains(directory)).unwrap();
    assert!(row.ends_with(suffix), "{row}");
}
