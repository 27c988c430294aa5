//! vhost-user-blk attachments, through the load generator's driver and through a scripted one.

mod dirty_logs;
mod incoming_qemu;
mod outages;
mod recovery;
mod repetition;
mod scripted_guest;
mod untrusted_guests;

use std::io::Read;

use futures_util::future::try_join_all;
use mirrorvol_api::Protocol;
use mirrorvol_bench::client::{Address, Client, ClientError, NbdUri};
use mirrorvol_vhost::protocol::SECTOR_BYTES;
use vhost::vhost_user::message::BackendReq;

use self::scripted_guest::ScriptedGuest;
use crate::harness::{Disk, MIB, TIMEOUT, TestCluster, Topology, scenario::assert_contains};

fn attach_guest(cluster: &TestCluster, volume: &str, gateway: &str, options: &[&str]) -> NbdUri {
    cluster.create_attachment(volume, gateway, &[&["--protocol=vhost-user"], options].concat()).1
}

#[test]
fn every_request_type_works_on_all_queues_and_matches_nbd() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", 64 * MIB);
    let uri = attach_guest(&cluster, "vm", "gateway-0", &[]);
    let attachment = &cluster.get_status("vm").attachments[0];
    assert_eq!((attachment.protocol, &attachment.export), (Protocol::VhostUser, &None));
    assert_eq!(uri.address, Address::VhostUser(attachment.socket.clone().unwrap().into()));

    let disk = cluster.try_attach_uri(&uri, "vm").unwrap();
    let client = &disk.volume.client;
    assert_eq!((client.get_size_bytes(), client.is_read_only()), (64 * MIB, false));
    // They exceed the slots of all queues, and share blocks.
    let writes = (0..2000).map(|index| disk.spawn_write(index * 1536..(index + 1) * 1536));
    Disk::block_on(try_join_all(writes)).unwrap().into_iter().for_each(Result::unwrap);
    disk.verify_writes();

    // It exceeds the connection's window.
    let large = 8 * MIB + 512..40 * MIB + 512;
    let mut expected: Vec<u8> = large.clone().map(|offset| (offset % 251) as u8).collect();
    Disk::block_on(client.write(large.start, expected.clone().into())).unwrap();
    Disk::block_on(client.trim(large.start + 512, MIB as u32)).unwrap();
    Disk::block_on(client.write_zeroes(large.end - 1024, 512)).unwrap();
    Disk::block_on(client.flush()).unwrap();
    expected[512..][..MIB as usize].fill(0);
    expected[32 * MIB as usize - 1024..][..512].fill(0);
    assert!(disk.read_range(large.clone()) == expected);
    assert!(cluster.attach("vm").read_range(large.clone()) == expected);
    let result = Disk::block_on(client.read(64 * MIB - 512, 1024));
    assert!(matches!(result, Err(ClientError::Request { .. })), "{result:?}");

    cluster.run(&["snapshot", "create", "vm@first"]);
    for (name, options) in [("vm", &["--read-only"][..]), ("vm@first", &[])] {
        let uri = attach_guest(&cluster, name, "gateway-0", options);
        let reader = cluster.try_attach_uri(&uri, "vm").unwrap();
        assert!(reader.volume.client.is_read_only());
        Disk::block_on(reader.volume.client.write(0, vec![1; 512].into())).unwrap_err();
        Disk::block_on(reader.volume.client.trim(0, 512)).unwrap_err();
        reader.verify_writes();
    }
}

#[test]
fn growth_is_announced_and_closes_no_connection() {
    let cluster = TestCluster::start(Topology::default());
    cluster.create_volume("vm", MIB);
    let mut guest = ScriptedGuest::start(&attach_guest(&cluster, "vm", "gateway-0", &[]));
    let mut announcements = guest.open_backend_channel();
    // The channel passes to the new process too.
    cluster.control_processes("restart", &["gateway-0"]).unwrap();
    cluster.run(&["volume", "resize", "vm", "--size=2MiB", "--reconnect"]);

    let mut header = [0; 12];
    announcements.read_exact(&mut header).unwrap();
    assert_eq!(header[..4], u32::from(BackendReq::CONFIG_CHANGE_MSG).to_ne_bytes());
    let config = Disk::block_on(guest.channel.read_config()).unwrap();
    assert_eq!(config.capacity.get() * SECTOR_BYTES, 2 * MIB);
    guest.write_block(2 * MIB - 4096, 1);
    guest.verify_block(2 * MIB - 4096, 1);
}

#[test]
fn attachment_is_refused_before_the_finalization() {
    let cluster = TestCluster::start_with_options(Topology::default(), &["--cluster-format=5"]);
    cluster.create_volume("vm", MIB);
    let attach = ["volume", "attach", "vm", "--gateway=gateway-0", "--protocol=vhost-user"];
    assert_contains(&cluster.run_failing(&attach), "cluster upgrade finalize");
    cluster.run(&["cluster", "upgrade", "finalize", "--yes"]);
    let uri = attach_guest(&cluster, "vm", "gateway-0", &[]);
    let client = Disk::block_on(Client::connect(&uri, TIMEOUT)).unwrap();
    Disk::block_on(client.write(0, vec![1; 512].into())).unwrap();
}

#[test]
fn import_through_a_vhost_user_socket_is_refused_and_leaves_its_volume_unchanged() {
    let settings = ["--set=gateway.nbd_address=127.0.0.1:0"];
    let cluster = TestCluster::start_with_options(Topology::default(), &settings);
    cluster.create_volume("vm", MIB);
    let (uri, image) =
        (attach_guest(&cluster, "vm", "gateway-0", &[]), cluster.get_scratch_path("image"));
    std::fs::write(&image, vec![1; MIB as usize]).unwrap();
    let options = [format!("--input={image}"), format!("--gateway-uri={uri}")];
    let import = ["volume", "import", "other", "--gateway=gateway-0", &options[0], &options[1]];
    assert_contains(&cluster.run_failing(&import), "cannot select an export");
    ScriptedGuest::start(&uri).verify_block(0, 0);
}
