//! Invalid requests and memory tables fail only their own guest.

use std::{fs::File, io::Write, os::fd::AsRawFd, os::unix::net::UnixStream};

use mirrorvol_bench::client::{
    Address,
    vhost_user::driver::{GuestDriver, create_shared_file},
};
use mirrorvol_vhost::protocol::*;
use vhost::{VhostBackend, VhostUserMemoryRegionInfo};
use zerocopy::IntoBytes;

use super::{attach_guest, scripted_guest::*};
use crate::harness::{Disk, MIB, TestCluster, Topology};

type BufferChange = fn(&mut [(u64, u32, bool)]);

/// The load's gateway would log a panic, and its client would wait for a new one.
fn run_beside_load(test: impl FnOnce(&TestCluster)) {
    let cluster =
        TestCluster::start_with_options(Topology::default(), &["--set=gateway.shard_count=1"]);
    cluster.create_volume("vm", MIB);
    cluster.create_volume("neighbor", 16 * MIB);
    let uri = attach_guest(&cluster, "neighbor", "gateway-0", &[]);
    let load = cluster.start_load_on_uris(&[("neighbor", uri)]);
    test(&cluster);
    load.wait_for_progress();
    load.finish();
}

#[test]
fn invalid_request_fails_or_stops_only_its_queue() {
    run_beside_load(|cluster| {
        let uri = attach_guest(cluster, "vm", "gateway-0", &[]);
        let mut guest = ScriptedGuest::start(&uri);
        guest.write_block(0, 1);
        let answered: [(u64, BufferChange); 7] = [
            (0, |buffers| buffers[1].0 = MEMORY_BYTES - 512),
            (0, |buffers| buffers[1].0 = u64::MAX - 511),
            (0, |buffers| buffers[1].1 = 511),
            (0, |buffers| buffers[1].2 = true),
            (0, |buffers| (buffers[0].1, buffers[1].1) = (8, 0)),
            (MIB - 512, |_| {}),
            (u64::MAX, |_| {}),
        ];
        for (offset_bytes, damage_buffers) in answered {
            let mut buffers = guest.prepare_request(1, VIRTIO_BLK_T_OUT, offset_bytes);
            damage_buffers(&mut buffers);
            guest.send_buffers(1, &buffers);
            assert_eq!(guest.wait_for_answer(), (1, VIRTIO_BLK_S_IOERR), "{buffers:?}");
        }
        guest.send_buffers(1, &guest.prepare_request(1, 99, 0));
        assert_eq!(guest.wait_for_answer(), (1, VIRTIO_BLK_S_UNSUPP));
        guest.verify_block(0, 1);

        // Each replaces the last descriptor of a write's table.
        let unanswerable = [
            (locate_status(1), VRING_DESC_F_WRITE | VRING_DESC_F_NEXT, 2, "chain is too long"),
            (locate_status(1), VRING_DESC_F_WRITE | VRING_DESC_F_NEXT, 3, "outside its table"),
            (locate_status(1), VRING_DESC_F_WRITE | VRING_DESC_F_NEXT, 0, "follows a writable one"),
            (locate_status(1), 0, 0, "has no status byte"),
            (locate_table(1), VRING_DESC_F_INDIRECT, 0, "has an indirect descriptor"),
            (u64::MAX, VRING_DESC_F_WRITE, 0, "outside the guest's memory"),
        ];
        for (address, flags, next, expected) in unanswerable {
            let buffers = guest.prepare_request(1, VIRTIO_BLK_T_OUT, 0);
            let table = guest.driver.write_table(locate_table(1), &buffers);
            let (address, flags) = (address.into(), (flags as u16).into());
            let last = Descriptor { address, length: 1.into(), flags, next: next.into() };
            guest
                .driver
                .write_bytes(locate_table(1) + 2 * size_of::<Descriptor>() as u64, last.as_bytes());
            guest.send_descriptor(1, table);
            cluster.wait_for_log("gateway-0", expected);
            // A reset of the device makes the queue usable again.
            Disk::block_on(guest.channel.stop_queues()).unwrap();
            guest.driver = GuestDriver::new(MEMORY_BYTES).unwrap();
            guest.start_queues();
            guest.verify_block(0, 1);
        }
    });
}

#[test]
fn truncated_or_invalid_memory_closes_only_its_connection() {
    run_beside_load(|cluster| {
        let uri = attach_guest(cluster, "vm", "gateway-0", &[]);
        let mut guest = ScriptedGuest::start(&uri);
        guest.write_block(0, 1);
        let buffers = guest.prepare_request(1, VIRTIO_BLK_T_OUT, 0);
        guest.driver.get_memory_file().set_len(locate_data(1)).unwrap();
        guest.send_buffers(1, &buffers);
        guest.wait_until_closed();
        cluster.wait_for_log("gateway-0", "has truncated shared memory");
        ScriptedGuest::start(&uri).verify_block(0, 1);

        let (small, huge) =
            (create_shared_file(MIB).unwrap(), create_shared_file(1 << 46).unwrap());
        let pipe = File::from(std::os::fd::OwnedFd::from(std::io::pipe().unwrap().0));
        let describe_region =
            |file: &File, guest_phys_addr, memory_size| VhostUserMemoryRegionInfo {
                guest_phys_addr,
                memory_size,
                mmap_handle: file.as_raw_fd(),
                ..Default::default()
            };
        for (regions, expected) in [
            (vec![describe_region(&small, 0, 2 * MIB)], "are not within its"),
            (
                vec![describe_region(&small, 4096, MIB), describe_region(&small, 0, MIB)],
                "overlaps another",
            ),
            (vec![describe_region(&small, u64::MAX, MIB)], "has an invalid value"),
            (vec![describe_region(&huge, 0, 1 << 46)], "much larger than this host"),
            (vec![describe_region(&pipe, 0, MIB)], "is not in a memfd"),
        ] {
            let guest = ScriptedGuest::start(&uri);
            let call = guest.channel.call_backend(move |frontend| frontend.set_mem_table(&regions));
            Disk::block_on(call).unwrap_err();
            cluster.wait_for_log("gateway-0", expected);
        }

        let Address::VhostUser(path) = &uri.address else { unreachable!() };
        let mut socket = UnixStream::connect(path).unwrap();
        socket.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        cluster.wait_for_log("gateway-0", "invalid vhost-user message");
    });
}
